//! Undoing a purge with what earlier releases have left. The nodes and the gateway of 0.5.0 know of no undo.

use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use sectionstore_client::{ChunkSource, Client};
use sectionstore_lab::{Network, wait_for, wait_until};
use sectionstore_protocol::Address;

use crate::shell::{Shell, printed};

/// Asks nodes for `chunk`, without a look at the lists, and the gateway for its file. Gives how often.
fn ask_until(
    is_over: &AtomicBool,
    (network, shell): (&Network, &Shell),
    chunk: Address,
) -> Result<usize> {
    let (dev, mut asked) = (network.dev()?, 0);
    let curl = format!("curl -sfL -m 5 {}/c/sample/box/scan", dev.gateways[0].url);
    tokio::runtime::Runtime::new()?.block_on(async {
        while !is_over.load(Ordering::Relaxed) {
            let client = Client::connect(&dev.ticket.parse()?, None).await?;
            let read = tokio::time::timeout(Duration::from_secs(1), client.read(chunk, None, 0));
            ensure!(!matches!(read.await, Ok(Ok(_))), "a node serves what was purged");
            ensure!(
                shell.script(&format!("{curl} > /dev/null")).is_err(),
                "the gateway serves what was purged"
            );
            client.close().await;
            asked += 1;
        }
        Ok(asked)
    })
}

/// A network of the release with this `commit`, whose program is `./old`.
fn of_release(commit: &str, flags: &str) -> Result<(Network, Shell)> {
    let mut build =
        Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/upgrade/build"));
    build.arg(commit);
    let old = Path::new(&printed(build)?).join("sectionstore");
    let network = Network::start(&old, flags)?;
    let shell = Shell::of(&network);
    std::os::unix::fs::symlink(old, shell.path("old"))?;
    std::os::unix::fs::symlink(network.dir().join("steward"), shell.path("steward"))?;
    Ok((network, shell))
}

#[test]
fn nothing_purged_is_served_while_killed_commands_undo_that_and_old_nodes_lag() -> Result<()> {
    let (network, shell) = of_release("b6394a00", "--nodes 9 --elders 4 --chunk-kib 4")?;
    shell.script(
        "mkdir box; head -c 3000 /dev/urandom > box/scan; head -c 90000 /dev/urandom > box/film
         ./old put box --into sample/box
         ./old steward withdraw $(echo junk | ./old put -) --yes; ./old steward purge 1 --yes",
    )?;
    let chunk = Address::of_chunk(&std::fs::read(shell.path("box/scan"))?);
    network.await_repair("every copy", || shell.run("audit"))?;
    let (elders, mut laggers) = (network.settle_seats()?.elders(), network.nodes()?);
    let has_it =
        |node: &sectionstore_lab::Node| node.dir.join("chunks").join(chunk.to_string()).exists();
    laggers.retain(|node| !elders.contains(&node.address) && has_it(node));
    let [early, late, paused, ..] = &laggers[..] else { panic!("too few adults have the chunk") };

    // Two sleep with the bytes: one from before the withdrawal, and one from before the purge.
    network.kill(early)?;
    shell.script("./old steward withdraw sample/box --yes; sed -i s/signed_at/was_signed_at/g steward/withdrawals.json")?;
    network.kill(late)?;
    wait_for("the purge", || shell.run("steward purge 2 --yes"))?;
    wait_until("no copy", || Ok(!network.nodes()?.iter().any(has_it)))?;
    // The steward's list now leaves the purged chunks out, and the third hears of no later one.
    shell.run("steward withdraw --again --yes")?;
    network.pause(paused)?;

    let is_over = AtomicBool::new(false);
    let undo = || {
        for millis in (0..24).map(|round| 20.0 * 1.2f64.powi(round)) {
            let _killed = shell.spawn("steward purge --undo 2 --yes", "log");
            std::thread::sleep(Duration::from_millis(millis as u64));
        }
        network.restart(std::slice::from_ref(late))?;
        wait_for("the undo", || shell.run("steward purge --undo 2 --yes"))?;
        network.resume(paused)?;
        network.restart(std::slice::from_ref(early))?;
        network.settle()?;
        network.await_repair("a sound audit", || shell.run("audit"))
    };
    std::thread::scope(|threads| {
        let asked = threads.spawn(|| ask_until(&is_over, (&network, &shell), chunk));
        let undone = threads.spawn(undo).join();
        is_over.store(true, Ordering::Relaxed);
        ensure!(asked.join().unwrap()? > 0);
        undone.unwrap()
    })?;

    shell.run("steward purge --forget 2 --yes")?;
    shell.run("steward withdraw --undo 2 --yes")?;
    let curl =
        format!("curl -sfL {}/c/sample/box/film | cmp - box/film", network.dev()?.gateways[0].url);
    wait_for("the gateway", || shell.script(&curl))?;
    wait_for("the box", || {
        shell.script("rm -rf got; ./old get sample/box -o got; diff -r got box")
    })?;
    // What 0.5.0 has purged stays so.
    shell.script("echo junk > junk")?;
    shell.refuses("put junk", "taken down");
    Ok(())
}

/// 0.6.0 has noted a copy only in its withdrawal, and has kept neither shared chunks nor who saved the others.
#[test]
fn the_copies_and_the_folder_of_0_6_0_undo_and_forget_rightly() -> Result<()> {
    let (_network, shell) =
        of_release("0da80a8d", "--nodes 5 --elders 4 --gateways 0 --chunk-kib 4")?;
    let age = "sed -i 's/\"signed_at/\"was_signed_at/g' steward/withdrawals.json";
    shell.script(&format!(
        "for it in a b c d; do mkdir $it; head -c 9000 /dev/urandom > $it/scan; done; echo 1.0 | tee {{a,d}}/bagit.txt
         for it in a b c d; do ./old put $it > $it.link; done
         for it in a b c; do ./old steward withdraw $(< $it.link) --yes; done; {age}
         ./old steward purge 1 --copy disk --yes; mv disk safe; ./old steward purge 2 3 --yes
         ./old steward withdraw --undo 3 --yes"
    ))?;
    let is_whole = |it| {
        let get = format!("rm -rf got; sectionstore get $(< {it}.link) -o got; diff -r got {it}");
        wait_for(it, || shell.script(&get)).map(drop)
    };
    shell.script(&format!("sectionstore steward withdraw $(< d.link) --yes; {age}"))?;
    assert!(
        shell.run("steward purge 4 --no-copy --yes")?.contains("other withdrawals (1) have too")
    );
    shell.refuses("steward purge --undo 1 --yes", "bring it back");
    for line in
        ["purge --undo 1 --copy safe", "withdraw --undo 4", "withdraw --undo 1", "purge --forget 1"]
    {
        shell.run(&format!("steward {line} --yes"))?;
    }
    is_whole("a")?;

    shell.run("steward purge --forget 2 --yes")?;
    shell.refuses("steward purge --forget 3 --yes", "name its folder with --copy");
    for line in ["purge --undo 3", "withdraw --undo 3", "purge --forget 3"] {
        shell.run(&format!("steward {line} --yes"))?;
    }
    assert!(!shell.path("safe").exists() && !shell.path("steward.purged").exists());
    is_whole("c")
}
