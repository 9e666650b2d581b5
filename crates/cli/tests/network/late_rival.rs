//! An edit is meant for the version that was newest when its command began.

use anyhow::{Result, ensure};
use rustix::process::Signal;
use sectionstore_client::{Client, Edit, Grant, Link, Name};
use sectionstore_lab::{wait_for, wait_until};
use sectionstore_protocol::release::PROTOCOL;

use crate::shell::Shell;
use crate::start;

#[test]
fn an_edit_does_not_undo_a_version_that_was_dated_before_its_start_and_decided_after() -> Result<()>
{
    let network = start("--nodes 5 --elders 4");
    let shell = Shell::of(&network);
    wait_until("the newest rules", || {
        Ok(shell.json("status")?["sections"][0]["protocol"] == PROTOCOL)
    })?;
    let grant = shell
        .run(&format!("steward grant --name maps --dir {}/steward", network.dir().display()))?;
    shell.write("grant", &grant);
    let theirs = shell.script(
        "mkdir theirs; for it in first ours theirs/page; do echo $it > $it; done
         sectionstore put first --into maps/page --grant grant --no-wait > /dev/null
         sectionstore put theirs",
    )?;
    let (ticket, grant): (_, Grant) = (network.dev()?.ticket.parse()?, grant.parse()?);
    let runtime = tokio::runtime::Runtime::new()?;
    let (client, saved) = runtime.block_on(async {
        let client = Client::connect(&ticket, None).await?;
        let previous = client.newest(&"maps".parse::<Name>()?).await?;
        let edit = Edit::new(&client.reader(), Some(&theirs.parse::<Link>()?));
        let publisher = client.record_publisher(grant.clone())?;
        let saved = client.save_version((&grant, &publisher), previous.as_ref(), &edit).await?;
        anyhow::Ok((client, saved))
    })?;

    // Ours begins, and hears nothing until theirs is decided.
    let put = |maps| format!("put ours --into maps/page --grant grant --no-wait --map-dir {maps}");
    let nodes = network.nodes()?;
    nodes.iter().try_for_each(|node| network.pause(node))?;
    let ours = shell.spawn(&put("maps"), "ours.log");
    wait_for("its start", || shell.script("ls maps/*.start"))?;
    ours.signal(Signal::STOP)?;
    nodes.iter().try_for_each(|node| network.resume(node))?;
    runtime.block_on(client.decide(saved))?;
    ours.signal(Signal::CONT)?;
    ours.says("another publisher has changed the same part")?;
    ensure!(shell.run("get maps/page -o -")? == "theirs/page");

    // A command that begins later needs no saved map to know that it does.
    shell.run(&put("other-maps"))?;
    ensure!(shell.run("get maps/page -o -")? == "ours");
    Ok(())
}

#[test]
fn an_edit_blames_no_other_publisher_if_all_elders_have_restarted_since_it_began() -> Result<()> {
    let network = start("--nodes 5 --elders 4");
    let shell = Shell::of(&network);
    wait_until("the newest rules", || {
        Ok(shell.json("status")?["sections"][0]["protocol"] == PROTOCOL)
    })?;
    shell.script(
        "echo first > first; echo ours > ours; sectionstore put first --into sample/page --no-wait",
    )?;
    let (put, nodes) = ("put ours --into sample/page --no-wait --map-dir maps", network.nodes()?);
    nodes.iter().try_for_each(|node| network.kill(node))?;
    let ours = shell.spawn(put, "ours.log");
    wait_for("its start", || shell.script("ls maps/*.start"))?;
    ours.signal(Signal::STOP)?;
    network.restart(&nodes)?;
    wait_for("a quorum", || shell.run("get sample/page -o -"))?;
    // A run that fails hands its start on to the next.
    drop(ours);
    let refusal = shell.run(put).unwrap_err().to_string();
    ensure!(refusal.contains("have restarted") && !refusal.contains("publisher"), "{refusal}");
    shell.run(put)?;
    ensure!(shell.run("get sample/page -o -")? == "ours");
    Ok(())
}
