//! An undone withdrawal gives its records back whole, also the files that another withdrawal has too.

use anyhow::Result;

use super::Archive;

/// With the folders `a` and `b`, which have one file in common. Only the first is saved.
fn with_two_bags() -> Result<Archive> {
    let archive = Archive::new(&["bags", "ada"])?;
    for bag in ["a", "b"] {
        archive.scan(&format!("{bag}/scan"), 3000)?;
        archive.shell.write(&format!("{bag}/bagit.txt"), "BagIt-Version: 1.0");
    }
    archive.add("bags", "a")?;
    Ok(archive)
}

#[test]
fn a_bag_comes_back_that_an_earlier_release_has_withdrawn_with_another() -> Result<()> {
    let archive = with_two_bags()?;
    archive.add("bags", "b")?;
    archive.steward("withdraw bags/a bags/b")?;
    archive.shell.script("sed -i s/asked_after/unknown/g steward/withdrawals.json")?;
    archive.steward("withdraw --again")?;
    archive.steward("withdraw --undo 2")?;
    assert!(!archive.chunks(1, "withdrawn")?.contains(&archive.address("b/bagit.txt")?));
    archive.has("bags/b/bagit.txt", "b/bagit.txt")
}

#[test]
fn a_grants_bag_comes_back_although_another_was_withdrawn_meanwhile() -> Result<()> {
    let archive = with_two_bags()?;
    let link = archive.shell.run("put b --grant ada.grant --listing-patience 360")?;
    archive.steward("revoke ada.grant")?;
    archive.steward("withdraw --written-by ada.grant")?;
    archive.steward("withdraw bags/a")?;
    archive.steward("withdraw --undo 1")?;
    let left = archive.chunks(2, "withdrawn")?;
    assert!(left.contains(&archive.address("a/scan")?));
    assert!(!left.contains(&archive.address("b/bagit.txt")?));
    archive.has(&format!("{link}/bagit.txt"), "b/bagit.txt")
}
