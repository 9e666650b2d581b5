//! What a withdrawal could not see, as a page was away or purged, does not stay public unnoticed.

use anyhow::{Context, Result};
use sectionstore_client::Link;

use super::{Archive, copy};

#[test]
fn a_purge_refuses_until_the_withdrawal_covers_what_lay_below_a_page_that_was_away() -> Result<()> {
    let archive = Archive::new(&[])?;
    let Archive { network, shell } = &archive;
    archive.scan("box/in/scan", 3000)?;
    let link = shell.run("put box")?;
    let inner = shell.json(&format!("ls {link}"))?["entries"][0]["link"].clone();
    let page = inner.as_str().context("no link")?.parse::<Link>()?.top()[0].to_string();
    network.await_copies(&[page.parse()?].into(), 5)?;
    let (nodes, away) = (network.nodes()?, shell.path("away"));
    std::fs::copy(copy(&nodes[0], &page), &away)?;
    crate::transfer::destroy(network, &[page.parse()?].into())?;
    assert!(archive.steward(&format!("withdraw {link}"))?.contains("may have more chunks"));
    sectionstore_lab::wait_until("a refusal", || {
        Ok(archive.says("purge 1", 1)?.contains(&format!("add --give-up {link}")))
    })?;

    network.kill(&nodes[0])?;
    std::fs::copy(&away, copy(&nodes[0], &page))?;
    network.restart(&nodes[..1])?;
    network.await_copies(&[page.parse()?].into(), 5)?;
    let said = archive.says("purge 1", 1)?;
    let advice = said.split('`').nth(1).and_then(|it| it.strip_prefix("steward "));
    archive.says(advice.context(said.clone())?, 0)?;
    assert!(archive.purge(1, "")?.contains(&archive.address("box/in/scan")?));
    Ok(())
}

#[test]
fn a_folder_that_is_given_back_stays_down_if_its_box_was_withdrawn_while_it_was_purged()
-> Result<()> {
    for steps in [
        &["purge 1 --versions 1..", "withdraw letters/box", "purge --undo 1"][..],
        &["purge 1", "withdraw letters/box"],
    ] {
        let archive = Archive::new(&["letters"])?;
        archive.scan("box/letter", 3000)?;
        for file in ["box/in/first", "box/in/second"] {
            archive.scan(file, 3000)?;
            archive.edit("put box --into letters/box")?;
        }
        archive.steward("withdraw letters/box/in")?;
        steps.iter().try_for_each(|line| archive.steward(line).map(drop))?;
        archive.steward("withdraw --undo 1")?;
        assert!(archive.chunks(2, "withdrawn")?.contains(&archive.address("box/in/first")?));
        let said = archive.shell.run("get letters@1/box/in/first -o -").unwrap_err().to_string();
        assert!(said.contains("taken down"), "{said}");
    }
    Ok(())
}

#[test]
fn a_box_that_is_given_back_lacks_a_folder_that_was_withdrawn_by_its_link_while_it_was_purged()
-> Result<()> {
    let archive = Archive::new(&[])?;
    ["box/letter", "box/in/scan"].iter().try_for_each(|it| archive.scan(it, 3000))?;
    let link = archive.shell.run("put box")?;
    let inner = archive.shell.json(&format!("ls {link}"))?["entries"][0]["link"].clone();
    archive.steward(&format!("withdraw {link}"))?;
    archive.steward("purge 1")?;
    archive.steward(&format!("withdraw {}", inner.as_str().context("no link")?))?;
    archive.steward("purge --undo 1")?;
    archive.steward("withdraw --undo 1")?;
    assert!(archive.chunks(2, "withdrawn")?.contains(&archive.address("box/in/scan")?));
    archive.has(&format!("{link}/letter"), "box/letter")
}

#[test]
fn a_long_scan_that_is_given_back_stays_down_under_its_purged_box() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    archive.scan("box/scan", 30_000)?;
    archive.add("letters", "box")?;
    let steps = ["withdraw letters/box/scan", "purge 1", "withdraw letters/box", "purge 2"];
    for line in steps.into_iter().chain(["purge --undo 1"]) {
        archive.steward(line)?;
    }
    assert!(archive.steward("withdraw --undo 1")?.contains("gives back 0 chunks"));
    Ok(())
}

#[test]
fn a_record_that_is_given_back_stays_down_under_the_withdrawal_of_its_grants_work() -> Result<()> {
    for is_purged in [true, false] {
        let archive = Archive::new(&["ada"])?;
        archive.scan("box/scan", 3000)?;
        let link = archive.shell.run("put box --grant ada.grant --listing-patience 360")?;
        archive.network.await_repair("every copy", || archive.shell.run("audit"))?;
        archive.steward(&format!("withdraw {link}"))?;
        if is_purged {
            archive.steward("purge 1")?;
            archive.await_deletion(1)?;
        }
        archive.steward("withdraw --written-by ada.grant")?;
        match is_purged {
            true => archive.steward("purge --undo 1")?,
            // As 0.6.0 has left it.
            false => {
                archive.shell.script("sed -i s/listed_until/unknown/g steward/withdrawals.json")?
            }
        };
        assert!(archive.steward("withdraw --undo 1")?.contains("gives back 0 chunks"));
    }
    Ok(())
}

#[test]
fn no_version_is_purged_before_its_changes_are_noted_for_s3() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    for folder in ["box", "more"] {
        archive.scan(&format!("{folder}/scan"), 3000)?;
        archive.add("letters", folder)?;
    }
    // The note is saved under a grant that must first be in the ledger.
    archive.shell.script("rm -f steward/ledger.lock; mkdir steward/ledger.lock")?;
    assert!(archive.says("withdraw letters@1", 0)?.contains("is not noted"));
    archive.shell.script("rmdir steward/ledger.lock")?;
    assert!(archive.says("purge 1", 1)?.contains("run `steward withdraw --again` first"));
    archive.steward("withdraw --again")?;
    assert_eq!(archive.purge(1, "")?.len(), 1);
    Ok(())
}
