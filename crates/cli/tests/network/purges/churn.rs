//! The main job goes on through a takedown and its undo, while volunteers come and go.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use sectionstore_lab::wait_for;
use sectionstore_node::Status;
use sectionstore_protocol::node::Standing;

use super::Archive;
use crate::start;

/// A purge refuses after four have gone for good.
const GONE_FOR_GOOD: usize = 3;

#[test]
#[ignore = "slow: .ci/run runs it"]
fn readers_get_every_other_record_while_one_is_purged_and_brought_back_under_churn() -> Result<()> {
    let network = start("--nodes 10 --elders 4 --chunk-kib 4 --cache-mib 0");
    let archive = Archive::of(network, &["letters"])?;
    let Archive { network, shell } = &archive;
    let mut others = Vec::new();
    archive.scan("shared", 20_000)?;
    for folder in ["before", "box", "after", "listed", "unlisted"] {
        archive.scan(&format!("{folder}/scan"), 100_000)?;
        shell.script(&format!("cp shared {folder}/"))?;
        let path = match folder {
            "listed" => format!("a/{}", shell.run("put listed")?),
            "unlisted" => format!("a/{}", archive.save_unlisted(folder)?),
            _ => archive.add("letters", folder).map(|_| format!("c/letters/{folder}"))?,
        };
        others.extend((folder != "box").then_some((folder, path)));
    }
    network.await_repair("every copy", || shell.run("audit"))?;
    let (url, is_over) = (network.dev()?.gateways.remove(0).url, AtomicBool::new(false));
    let read = |(folder, path): &(&str, String)| {
        shell.script(&format!(
            "rm -rf got; sectionstore get {} -o got; diff -r got {folder}
             for it in scan shared; do curl -sSfL --retry 9 {url}/{path}/$it -o got/$it; done; diff -r got {folder}",
            &path[2..]
        ))
    };
    let until_over = |step: &(dyn Fn(usize) -> Result<()> + Sync)| {
        (0..)
            .take_while(|_| !is_over.load(Ordering::Relaxed))
            .try_fold(0, |n, at| step(at).map(|()| n + 1))
    };
    let churn = |round: usize| {
        let node = network.nodes()?.remove(round % 5);
        network.kill(&node)?;
        if round < GONE_FOR_GOOD {
            network.add(1)?;
            network.await_repair("the repair", || shell.run("audit"))?;
        } else {
            network.restart(std::slice::from_ref(&node))?;
            // Or else most of the elders could be starting at any moment, and no promise holds then.
            wait_for("its vote", || {
                let status = Status::read(&node.dir)?;
                let is_back = matches!(status.standing, Standing::Adult | Standing::Elder);
                ensure!(
                    status.pid != node.pid as u32 && is_back && status.stall.is_none(),
                    "{status:?}"
                );
                Ok(())
            })?;
        }
        network.settle().map(drop)
    };
    // A command may refuse while a section changes, and is then run again.
    let steward = |line| wait_for(line, || archive.steward(line));
    let takedown = || {
        steward("withdraw letters/box")?;
        steward("purge 1")?;
        let (purged, scan) = (archive.chunks(1, "purged")?, "get letters/box/scan -o -");
        ensure!(purged.len() == 27, "{} are purged", purged.len());
        wait_for("no copy on a running node", || {
            let copies = |node: &_| purged.iter().any(|it| super::copy(node, it).exists());
            ensure!(!network.nodes()?.iter().any(copies));
            Ok(())
        })?;
        steward("purge --undo 1")?;
        ensure!(shell.run(scan).is_err(), "an undone purge is served");
        steward("withdraw --undo 1").map(drop)
    };
    std::thread::scope(|threads| {
        let reads = threads.spawn(|| until_over(&|at| read(&others[at % others.len()]).map(drop)));
        let faults = threads.spawn(|| until_over(&churn));
        let done = threads.spawn(takedown).join();
        is_over.store(true, Ordering::Relaxed);
        let (reads, faults) = (reads.join().unwrap()?, faults.join().unwrap()?);
        done.unwrap()?;
        ensure!(reads > 0 && faults > 0, "{reads} reads and {faults} faults");
        Ok(())
    })?;
    others.push(("box", "c/letters/box".into()));
    network.await_repair("a sound audit", || shell.run("audit"))?;
    others.iter().try_for_each(|record| wait_for(record.0, || read(record)).map(drop))
}
