//! What an elder says between coming back with an old disk and catching up, and what commands make of it.
//!
//! A storm seldom asks a node in that moment, as it is short. Here all others are paused, so it lasts.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use sectionstore_client::Client;
use sectionstore_lab::{Network, Node, Section, wait_for, wait_until};
use sectionstore_node::Status;
use sectionstore_protocol::node::{Stall, Standing};
use sectionstore_protocol::wire::{Call, Request, Response};
use sectionstore_protocol::{Address, Hash};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::shell::{Shell, free_port};
use crate::start;

/// Well beyond the 3 s for which a starting node waits for its neighbours.
const ALONE: Duration = Duration::from_secs(15);

fn backup(network: &Network, node: &Node) -> PathBuf {
    network.dir().join(format!("backup-{}", node.index))
}

/// Starts a node that has been killed from its backup.
fn restore(network: &Network, node: &Node) -> Result<()> {
    fs::remove_dir_all(&node.dir)?;
    fs::rename(backup(network, node), &node.dir)?;
    network.restart(std::slice::from_ref(node)).map(drop)
}

/// Restarts an elder of seven from a backup, and pauses all others. Gives those, and the latest section.
fn leave_one_with_an_old_disk(network: &Network) -> Result<(Node, Vec<Node>, Section)> {
    let dev = network.dev()?;
    // All seven are elders, and one join can unseat only one of them.
    for node in &dev.nodes[..2] {
        network.pause(node)?;
        let copied =
            Command::new("cp").arg("-pR").arg(&node.dir).arg(backup(network, node)).status()?;
        assert!(copied.success());
        network.resume(node)?;
    }
    network.add(1)?;
    let new = network.settle_seats()?.sections.remove(0);
    let elder = dev.nodes[..2].iter().find(|node| new.elders.contains(&node.address)).unwrap();

    network.kill(elder)?;
    let others = network.nodes()?;
    others.iter().try_for_each(|node| network.pause(node))?;
    restore(network, elder)?;
    Ok((elder.clone(), others, new))
}

#[test]
fn an_elder_with_an_old_disk_confirms_nothing_until_it_has_caught_up() -> Result<()> {
    let (network, runtime) = (start("--nodes 7 --elders 7"), Runtime::new()?);
    network.settle()?;
    let dev = network.dev()?;
    let client = runtime.block_on(Client::connect(&dev.ticket.parse()?, None))?;
    let old = runtime.block_on(client.locate(Address([0; 32])))?;

    let (elder, others, new) = leave_one_with_an_old_disk(&network)?;
    assert!(new.generation > old.generation);

    let key = old.members[&elder.address.to_string().parse()?].key;
    let ask = |request| {
        let call = Call { known: old.tip(), request };
        runtime.block_on(client.call(key, call, Duration::from_secs(2)))
    };
    let confirm = || ask(Request::Confirm { nonce: Hash([1; 32]) });
    let is_stale = || Ok(ask(Request::Ping)?.tip.generation < new.generation);
    assert!(wait_for("the elder to run", is_stale)?);
    let since = Instant::now();
    while since.elapsed() < ALONE {
        assert!(!confirm().is_ok_and(|reply| matches!(reply.response, Response::Confirmed(_))));
        sleep(Duration::from_millis(100));
    }

    others.iter().try_for_each(|node| network.resume(node))?;
    let first = wait_for("a confirmation", || {
        let reply = confirm()?;
        ensure!(matches!(reply.response, Response::Confirmed(_)), "{reply:?}");
        Ok(reply.tip.generation)
    })?;
    assert!(first >= new.generation);
    network.settle()?;
    network.audit(&["--histories-only"]).map(drop)
}

#[test]
fn a_map_from_an_old_disk_is_never_shown_as_current() -> Result<()> {
    let network = start("--nodes 7 --elders 7");
    let shell = Shell::of(&network);
    network.settle()?;
    let (elder, mut others, new) = leave_one_with_an_old_disk(&network)?;
    wait_until("the elder to run", || Ok(elder.status()?["standing"] == "Elder"))?;
    assert!(!shell.command("status").output()?.status.success(), "it has met nobody, and answers");

    // Another comes back with a disk that is as old, and each takes the other for up to date.
    let twin = others.iter().position(|node| backup(&network, node).exists());
    let twin = others.remove(twin.expect("two were backed up"));
    network.kill(&twin)?;
    restore(&network, &twin)?;

    let status = wait_for("the elder to answer", || shell.json("status"))?;
    let shown = &status["sections"][0];
    assert!(shown["generation"].as_u64().unwrap() < new.generation, "{status}");
    assert_eq!((&shown["confirmed"], &status["unconfirmed"]), (&json!(false), &json!([""])));
    assert!(shell.run("status")?.contains("UNCONFIRMED"));
    for line in ["status --fresh-ticket --json", "audit --histories-only --json"] {
        let output = shell.command(line).output()?;
        assert_eq!(serde_json::from_slice::<Value>(&output.stdout)?["unconfirmed"], json!([""]));
        assert!(String::from_utf8(output.stderr)?.contains("may be out of date"), "{line}");
    }
    let key = network.dir().join("steward/service-key");
    shell.refuses(&format!("checkpoint --once --key {}", key.display()), "may be out of date");

    // The saved map is the old one, and so is that of the node that gave it.
    others.iter().try_for_each(|node| network.resume(node))?;
    let status = wait_for("a confirmed map", || {
        let status = shell.json("status")?;
        ensure!(status["sections"][0]["confirmed"] == true, "{status}");
        Ok(status)
    })?;
    assert!(status["sections"][0]["generation"].as_u64().unwrap() >= new.generation, "{status}");
    assert_eq!(status["unconfirmed"], json!([]));
    Ok(())
}

#[test]
fn a_copy_of_the_founder_admits_nobody_until_its_owner_vouches_for_it() -> Result<()> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    shell.script("cp -pR founder copy")?;
    let copy = shell.spawn("node --dir copy", "copy.log");
    let join = format!("node --dir volunteer --invite {}", shell.run("steward invite")?);
    let _volunteer = shell.spawn(&join, "log");
    copy.says("seems to be a copy")?;
    let status = |dir| Status::read(&shell.path(dir));
    wait_until("it to say why it waits", || Ok(status("copy")?.stall == Some(Stall::Copied)))?;
    sleep(ALONE);
    assert_eq!(status("copy")?.generation, 0);

    shell.run("node vouch --dir copy")?;
    wait_until("the admission", || is_promoted(&shell, "volunteer"))
}

/// A second name for the word's file brings that very file back, as an image from before the first start would.
#[test]
fn a_founder_that_restarts_admits_nobody_until_its_owner_vouches_for_it() -> Result<()> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    shell.script("ln founder/no-backup image")?;
    let status = |dir| Status::read(&shell.path(dir));
    let first = shell.spawn("node --dir founder", "first.log");
    wait_until("its seat", || Ok(status("founder")?.standing == Standing::Elder))?;
    drop(first);
    shell.script("mv image founder/no-backup")?;

    let founder = shell.spawn("node --dir founder", "log");
    let join = format!("node --dir volunteer --invite {}", shell.run("steward invite")?);
    let _volunteer = shell.spawn(&join, "others.log");
    founder.says("`node vouch`")?;
    sleep(ALONE);
    let said = shell.command("node status --dir founder").output()?;
    assert!(String::from_utf8(said.stdout)?.contains("Run `node vouch` now"));
    // A founder decides one entry 200 ms after its first start, so the kill may come before it or after.
    assert_eq!(founder.count("driver: accepted"), 1, "it has gone past the state that it had");

    // The inner half alone, as when the node is a service under another user.
    shell.script("touch founder/no-backup")?;
    wait_until("the admission", || is_promoted(&shell, "volunteer"))
}

/// As with `sudo`, for a service. A word that the node could not read kept it from starting.
#[test]
fn a_word_can_be_read_by_the_nodes_user_whatever_the_umask_of_its_giver() -> Result<()> {
    let (shell, program) = (Shell::new(), env!("CARGO_BIN_EXE_sectionstore"));
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    shell.script(&format!("umask 077; '{program}' node vouch --dir founder"))?;
    assert_eq!(fs::metadata(shell.path("founder/no-backup"))?.mode() & 0o777, 0o644);
    Ok(())
}

/// A network's second adult may take the founder's seat a moment after its promotion.
fn is_promoted(shell: &Shell, dir: &str) -> Result<bool> {
    Ok(matches!(Status::read(&shell.path(dir))?.standing, Standing::Adult | Standing::Elder))
}

/// The files keep their places, so the node's looks at its folder show nothing.
#[test]
fn a_backup_that_is_written_over_a_paused_node_is_a_copy() -> Result<()> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    let (node, mut volunteers) = (shell.spawn("node --dir founder", "log"), Vec::new());
    for (round, during) in ["cp -pR founder backup", "cp -R backup/. founder"].iter().enumerate() {
        let (dir, invite) = (format!("volunteer-{round}"), shell.run("steward invite")?);
        volunteers.push(shell.spawn(&format!("node --dir {dir} --invite {invite}"), "others.log"));
        let standing = || is_promoted(&shell, &dir);
        wait_until("the admission", standing)?;
        shell.run("node pause --dir founder")?;
        wait_until("the pause", || Ok(node.count("keeps off the network") > round))?;
        assert_eq!(node.count("seems to be a copy"), 0);
        shell.script(during)?;
        shell.run("node resume --dir founder")?;
        wait_until("it to resume", || Ok(node.count("driver: starting") > round + 1))?;
    }
    assert_eq!(node.count("seems to be a copy"), 1);
    Ok(())
}

#[test]
fn a_backup_that_is_written_over_a_running_node_or_just_after_a_pause_is_a_copy() -> Result<()> {
    let pause = "sectionstore node pause --dir founder && grep -q '\"Paused\"' founder/status.json && \
                 cp -R backup/. founder && sectionstore node resume --dir founder";
    for restore in ["cp -R backup/. founder", pause] {
        let shell = Shell::new();
        shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
        shell.script("cp -pR founder backup")?;
        let join = |dir: &str| -> Result<_> {
            let invite = shell.run("steward invite")?;
            Ok(shell.spawn(&format!("node --dir {dir} --invite {invite}"), "others.log"))
        };
        let (node, _first) = (shell.spawn("node --dir founder", "log"), join("first")?);
        let standing = || is_promoted(&shell, "first");
        wait_until("the admission", standing)?;
        shell.script(restore)?;
        // That has it write to its journal.
        let _second = join("second")?;
        node.says("seems to be a copy")?;
        assert_eq!(node.count("panicked"), 0);
    }
    Ok(())
}
