//! No copy of the steward's folder passes for the newest if it lacks a withdrawal, an undo or a spared link.

use anyhow::Result;
use sectionstore_protocol::notice::StewardKey;
use sectionstore_protocol::{Network, Notices, Ticket, codec};

use super::Archive;

#[test]
fn a_backup_cannot_purge_what_a_later_purge_has_spared() -> Result<()> {
    let archive = Archive::new(&["one", "two", "three"])?;
    let shell = &archive.shell;
    archive.scan("box/deed", 3000)?;
    let deed = archive.save_unlisted("box/deed")?;
    archive.steward(&format!("withdraw {}", shell.run("put box")?))?;
    archive.steward("withdraw --list")?;
    shell.script("for copy in backup offline rekeyed; do cp -aL steward $copy; done")?;
    archive.steward(&format!("purge 1 --spare {deed}"))?;
    shell.refuses("steward purge 1 --yes --dir backup", "not signed in this folder");

    // This gives its notice the highest number.
    shell.script(
        "unset SECTIONSTORE_TICKET
         for name in one two three; do sectionstore steward revoke $name.grant --yes --dir offline; done",
    )?;
    shell.refuses("steward announce offline/notice", "a later withdrawal, undo or --spare");
    for (line, dir) in [("revoke one.grant", "backup"), ("replace-key steward", "rekeyed")] {
        archive.steward(&format!("{line} --overrule --dir {dir}"))?;
        shell.refuses(&format!("steward purge 1 --yes --dir {dir}"), "lacks a later withdrawal");
    }

    // A further withdrawal does not bring the spared links back. Only the steward can.
    archive.steward(&format!(
        "withdraw {} --dir rekeyed",
        shell.script("echo junk | sectionstore put -")?
    ))?;
    shell.refuses("steward purge 2 --yes --dir rekeyed", "with each --spare");
    archive.steward(&format!("withdraw --again --spare {deed} --dir rekeyed"))?;
    archive.steward("purge 2 --dir rekeyed").map(drop)
}

#[test]
fn a_backup_that_overrules_an_earlier_releases_notice_purges_nothing() -> Result<()> {
    let archive = Archive::new(&["other"])?;
    let Archive { network, shell } = &archive;
    archive.steward(&format!("withdraw {}", shell.script("echo deed | sectionstore put -")?))?;
    let id = Network::new(network.dev()?.ticket.parse::<Ticket>()?.genesis)?;
    let key: StewardKey = codec::from_word("stewardkey", &shell.script("cat steward/key")?)?;
    let mut notices: Notices = codec::from_word("notice", &shell.script("cat steward/notice")?)?;
    notices.amend_steward(&id, &key.secret, |notice| notice.revision = 0)?;
    shell.write("notice", codec::to_word("notice", &notices));
    shell.run("steward announce notice --lift")?;
    archive.steward("revoke other.grant --overrule")?;
    shell.refuses("steward purge 1 --yes", "lacks a later withdrawal");
    Ok(())
}

#[test]
fn a_backup_that_has_overruled_by_another_command_ends_no_later_withdrawal() -> Result<()> {
    let archive = Archive::new(&["letters", "other"])?;
    archive.scan("box/private", 3000)?;
    archive.add("letters", "box")?;
    archive.steward("withdraw letters/box")?;
    archive.shell.script("cp -aL steward backup")?;
    archive.steward("withdraw letters/box/private")?;
    archive.steward("revoke other.grant --overrule --dir backup")?;
    archive.steward("withdraw --undo 1 --dir backup")?;
    let left = archive.shell.run("steward withdraw --list --json --dir backup")?;
    assert!(left.contains(&archive.address("box/private")?), "{left}");

    // From then on it is the newest.
    archive.steward("withdraw --undo 2 --dir backup")?;
    archive.has("letters/box/private", "box/private")
}
