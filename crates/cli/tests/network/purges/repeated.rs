//! A second purge finishes what the first has left, although that has deleted the pages above it.

use anyhow::Result;

use super::Archive;

#[test]
fn earlier_states_are_purged_after_a_plain_purge() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    for file in ["box/in/first", "box/in/second"] {
        archive.scan(file, 3000)?;
        archive.edit("put box --into letters/box")?;
    }
    archive.steward("withdraw letters/box")?;
    assert!(archive.steward("purge 1")?.contains("--versions letters@A..B"));
    archive.await_deletion(1)?;
    assert!(archive.purge(1, "--versions 1..2")?.contains(&archive.address("box/in/first")?));
    Ok(())
}

#[test]
fn a_thiefs_file_is_purged_once_no_other_withdrawal_has_it() -> Result<()> {
    let archive = Archive::new(&["stolen"])?;
    archive.scan("junk/scan", 3000)?;
    let junk = archive.shell.run("put junk --grant stolen.grant --listing-patience 360")?;
    archive.network.await_repair("every copy", || archive.shell.run("audit"))?;
    archive.steward("withdraw --written-by stolen.grant")?;
    archive.steward(&format!("withdraw {junk}/scan"))?;
    archive.steward(&format!("purge 1 {}", archive.all_links(1)?))?;
    assert_eq!(archive.await_deletion(1)?.len(), 1);
    archive.steward("withdraw --undo 2")?;
    assert!(archive.purge(1, archive.all_links(1)?)?.contains(&archive.address("junk/scan")?));
    Ok(())
}
