//! A purge waits for nodes that may have all that shows an unlisted record.

use anyhow::Result;
use sectionstore_client::Link;
use sectionstore_lab::wait_for;

use super::{Archive, copy};
use crate::by_hand::await_adults;
use crate::start;

#[test]
fn a_purge_spares_an_unlisted_record_whose_top_page_alone_is_away() -> Result<()> {
    let archive = Archive::of(start("--nodes 9 --elders 1 --gateways 0 --chunk-kib 4"), &[])?;
    let Archive { network, shell } = &archive;
    ["box/deed", "box/junk", "more/junk"].iter().try_for_each(|it| archive.scan(it, 3000))?;
    shell.script("mkdir old; cp box/deed old/")?;
    let old = archive.save_unlisted("old")?;
    let top = old.parse::<Link>()?.top()[0];
    for folder in ["box", "more"] {
        archive.steward(&format!("withdraw {}", shell.run(&format!("put {folder}"))?))?;
    }
    archive.scan("small", 3000)?;
    archive.steward(&format!("withdraw {}", shell.run("put small")?))?;
    network.await_repair("every copy", || shell.run("audit"))?;
    network.await_copies(&[top.to_string().parse()?].into(), 5)?;

    // Four holders go, and the others' copies of the page with them.
    let (elders, ticket) = (network.settle_seats()?.elders(), network.dev()?.ticket);
    let (page, mut away) = (top.to_string(), network.nodes()?);
    away.sort_by_key(|node| (elders.contains(&node.address), !copy(node, &page).exists()));
    let rest = away.split_off(4);
    away.iter().try_for_each(|node| network.kill(node))?;
    await_adults(shell, &ticket, 5)?;
    network.await_repair("every copy", || shell.run("audit"))?;
    rest.iter().try_for_each(|node| network.kill(node))?;
    for node in &rest {
        shell.script(&format!("find {}/ -name {page} -delete", node.dir.display()))?;
    }
    network.restart(&rest)?;
    await_adults(shell, &ticket, 5)?;

    // Nodes that have just started may be a reason to refuse too.
    let is_refused = wait_for("a verdict", || match archive.steward("purge 1") {
        Err(it) if it.to_string().contains("4 nodes of section / have lately gone") => Ok(true),
        ended => ended.map(|_| false),
    })?;
    assert!(is_refused, "the absent record loses a file");
    // A file of one chunk may lie in that record too.
    sectionstore_lab::wait_until("a refusal", || {
        Ok(archive.steward("purge 3").unwrap_err().to_string().contains("have lately gone"))
    })?;
    assert_eq!(archive.purge(2, "--without-absent-nodes")?.len(), 2);
    network.restart(&away)?;
    await_adults(shell, &ticket, 9)?;
    network.await_copies(&[top.to_string().parse()?].into(), 5)?;
    assert!(archive.purge(1, "")?.contains(&archive.address("box/junk")?));
    archive.has(&format!("{old}/deed"), "box/deed")
}
