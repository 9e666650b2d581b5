//! Writes that have to wait.

use std::fs;
use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::{Context, Result};
use sectionstore_lab::map::HOLDERS;
use sectionstore_lab::{Content, Network, Node, wait_until};

use crate::shell::Shell;
use crate::start;
use crate::transfer::destroy;

/// A small file, and two of the four elders, neither of which is among its holders.
fn file_and_elders(network: &Network) -> Result<(Content, Vec<Node>)> {
    let map = network.settle()?;
    let choose = |content: Content| {
        let (mut elders, holders) = (map.elders(), map.holders(&content.address()));
        elders.retain(|elder| !holders.contains(elder));
        (elders.len() >= 2).then_some((content, elders))
    };
    let found = Content::series(43, 1000, 1000).into_iter().find_map(choose);
    let (content, elders) = found.context("elders hold every chunk")?;
    Ok((content, elders.iter().take(2).map(|elder| network.node(elder)).collect::<Result<_>>()?))
}

#[test]
fn s43_an_upload_whose_copies_are_destroyed_while_it_waits_for_a_quorum_is_stored_again()
-> Result<()> {
    let network = start("--nodes 12 --elders 4 --spares 0");
    let ((content, elders), gateway) = (file_and_elders(&network)?, network.gateway()?);
    let chunk = content.address();
    elders.iter().try_for_each(|elder| network.pause(elder))?;
    let record = scope(|scope| -> Result<_> {
        let upload = scope.spawn(|| gateway.save(content));
        wait_until("five copies", || Ok(network.census()?.copies(&chunk).len() >= HOLDERS))?;
        // By then the receipts have arrived, and are more than a few seconds old.
        sleep(Duration::from_secs(4));
        destroy(&network, &[chunk].into())?;
        assert!(!upload.is_finished());
        elders.iter().try_for_each(|elder| network.resume(elder))?;
        Ok(upload.join().unwrap()?)
    })?;
    assert!(network.census()?.copies(&chunk).len() >= 4);
    assert_eq!(gateway.check(&[record]), []);
    Ok(())
}

#[test]
fn a_put_says_what_it_waits_for_and_gives_up_only_when_its_patience_ends() -> Result<()> {
    let network = start("--nodes 12 --elders 4 --spares 0");
    let ((content, elders), shell) = (file_and_elders(&network)?, Shell::of(&network));
    shell.write("scan", content.bytes());
    elders.iter().try_for_each(|elder| network.pause(elder))?;
    let put = shell.spawn("put scan", "put.log");
    put.says("waiting for the root section: too few of the section's elders answer")?;
    shell.spawn("put scan --patience 1", "hasty.log").says("error: not saved")?;
    elders.iter().try_for_each(|elder| network.resume(elder))?;
    put.says("link1")?;
    Ok(())
}

/// Every node must take in 24 MiB, which takes it twice as long as any one write may last.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn many_puts_at_once_on_slow_nodes_all_finish() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --download-limit 200KB");
    let (shell, scans) = (Shell::of(&network), Content::series(8, 12, 2 << 20));
    scans.iter().enumerate().for_each(|(n, scan)| shell.write(&n.to_string(), scan.bytes()));
    let shell = &shell;
    let links: Vec<_> = scope(|scope| {
        let puts = (0..scans.len()).map(|n| scope.spawn(move || shell.run(&format!("put {n}"))));
        Vec::from_iter(puts).into_iter().map(|put| put.join().unwrap()).collect::<Result<_>>()
    })?;
    for (link, scan) in links.iter().zip(&scans) {
        shell.run(&format!("get {link} -o copy"))?;
        assert!(fs::read(shell.path("copy"))? == scan.bytes());
    }
    Ok(())
}
