//! No copy of the steward's folder passes for the newest if it lacks a withdrawal, an undo or a spared link.

use anyhow::Result;
use sectionstore_protocol::notice::StewardKey;
use sectionstore_protocol::{Address, Network, Notices, Ticket, codec};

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

#[test]
fn a_backup_that_lifts_purges_nothing_until_it_is_told_what_to_spare() -> Result<()> {
    for action in ["revoke other.grant", "replace-key steward"] {
        let archive = Archive::new(&["other"])?;
        let put = |text: &str| archive.shell.script(&format!("echo {text} | sectionstore put -"));
        archive.steward(&format!("withdraw {}", put("junk")?))?;
        archive.shell.script("cp -aL steward backup")?;
        let again = format!("withdraw --again --spare {}", put("deed")?);
        archive.steward(&again)?;
        archive.steward(&format!("{action} --lift --dir backup"))?;
        archive.shell.refuses("steward purge 1 --yes --dir backup", "with each --spare");
        archive.steward(&format!("{again} --dir backup"))?;
        archive.steward("purge 1 --dir backup")?;
    }
    Ok(())
}

/// An archive with one withdrawal, whose folder has then signed and delivered a notice as 0.4.0 does.
fn signed_by_an_earlier_release() -> Result<Archive> {
    let archive = Archive::new(&["other"])?;
    let Archive { network, shell } = &archive;
    archive.steward(&format!("withdraw {}", shell.script("echo junk | sectionstore put -")?))?;
    let id = Network::new(network.dev()?.ticket.parse::<Ticket>()?.genesis)?;
    let key: StewardKey = codec::from_word("stewardkey", &shell.script("cat steward/key")?)?;
    let mut notices: Notices = codec::from_word("notice", &shell.script("cat steward/notice")?)?;
    notices.amend_steward(&id, &key.secret, |notice| notice.revision = 0)?;
    shell.write("notice", codec::to_word("notice", &notices));
    shell.script("sectionstore steward announce notice --lift; cp notice steward/")?;
    Ok(archive)
}

#[test]
fn a_folder_in_which_an_earlier_release_has_signed_may_be_a_backup() -> Result<()> {
    let archive = signed_by_an_earlier_release()?;
    archive.shell.refuses("steward purge 1 --yes", "with each --spare");
    archive.steward("withdraw --again")?;
    assert_eq!(archive.purge(1, "")?.len(), 1);
    Ok(())
}

#[test]
fn a_folder_in_which_an_earlier_release_has_purged_asks_for_that_purges_spares() -> Result<()> {
    let archive = Archive::new(&[])?;
    archive.scan("box/deed", 3000)?;
    archive.scan("box/letter", 3000)?;
    archive.steward(&format!("withdraw {}", archive.shell.run("put box")?))?;
    let deed = archive.save_unlisted("box/deed")?;
    archive.steward(&format!("purge 1 --spare {deed}"))?;
    // Such a release has noted neither of these.
    archive.shell.script(
        r#"sed -i 's/asked_after/unknown/; s/"spare"/"forgotten"/' steward/withdrawals.json"#,
    )?;
    archive.shell.refuses("steward purge 1 --yes", "with each --spare");
    archive.steward(&format!("withdraw --again --spare {deed}"))?;
    archive.purge(1, "")?;
    archive.has(&deed, "box/deed")
}

/// Leaves the record of withdrawals as 0.4.0 has it.
const UNCOUNT: &str = r#"sed -i 's/"revision":1,//' steward/withdrawals.json"#;

#[test]
fn so_may_a_folder_of_an_earlier_release_that_signs_offline() -> Result<()> {
    let Archive { shell, network: _network } = signed_by_an_earlier_release()?;
    shell.script(UNCOUNT)?;
    shell.script(
        "env -u SECTIONSTORE_TICKET sectionstore steward revoke other.grant --yes
         cp steward/notice .; sectionstore steward announce notice",
    )?;
    shell.refuses("steward purge 1 --yes", "with each --spare");
    Ok(())
}

#[test]
fn a_backup_whose_notice_is_lifted_into_place_on_another_machine_purges_nothing() {
    let archive = Archive::new(&["one", "two"]).unwrap();
    let script = "sectionstore steward withdraw $(echo junk | sectionstore put -) --yes
        cp -aL steward backup
        sectionstore steward withdraw --again --spare $(echo deed | sectionstore put -) --yes
        for it in one two; do
            env -u SECTIONSTORE_TICKET sectionstore steward revoke $it.grant --yes --dir backup
        done
        cp backup/notice .; sectionstore steward announce notice --lift";
    archive.shell.script(script).unwrap();
    assert!(archive.steward("purge 1 --dir backup").is_err(), "the backup passes for the newest");
    archive.steward("withdraw --again --dir backup").unwrap();
    archive.steward("purge 1 --dir backup").unwrap();
}

/// A backup with one withdrawal, from after its offline notice was lifted over a `--spare`.
fn lifted_before_its_first_takedown() -> Archive {
    let archive = Archive::new(&["one", "two"]).unwrap();
    let script = "cp -aL steward backup
        sectionstore steward withdraw --again --spare $(echo deed | sectionstore put -) --yes
        for it in one two; do
            env -u SECTIONSTORE_TICKET sectionstore steward revoke $it.grant --yes --dir backup
        done
        cp backup/notice .; sectionstore steward announce notice --lift
        sectionstore steward withdraw $(echo junk | sectionstore put -) --yes --dir backup";
    archive.shell.script(script).unwrap();
    archive
}

#[test]
fn nor_does_one_that_had_no_takedown_when_it_signed_that_notice() {
    let archive = lifted_before_its_first_takedown();
    archive.shell.refuses("steward purge 1 --yes --dir backup", "has signed offline");
    archive.steward("withdraw --again --dir backup").unwrap();
    archive.steward("purge 1 --dir backup").unwrap();
}

#[test]
fn nor_does_one_that_has_since_announced_a_notice_itself() -> Result<()> {
    let archive = lifted_before_its_first_takedown();
    archive.shell.run("steward announce backup/notice")?;
    archive.shell.refuses("steward purge 1 --yes --dir backup", "has signed offline");
    archive.shell.script(
        "sectionstore steward grant --dir backup > three.grant
         env -u SECTIONSTORE_TICKET sectionstore steward revoke three.grant --yes --dir backup
         sectionstore steward announce backup/notice",
    )?;
    archive.shell.refuses("steward purge 1 --yes --dir backup", "has signed offline");
    Ok(())
}

/// Open: journal/bugs/old-copy-purges-what-a-purge-spared.md. 0.4.0 counts no revisions, so a backup whose notice it has
/// put in place is exactly the folder that would be the newest, had no other copy spared anything.
#[test]
#[should_panic(expected = "the backup passes for the newest")]
fn a_backup_in_which_only_an_earlier_release_has_signed_purges_nothing() {
    let archive = signed_by_an_earlier_release().unwrap();
    let path = archive.shell.path("steward/withdrawals.json");
    let mut file: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    file["revision"] = 0.into();
    std::fs::write(&path, file.to_string()).unwrap();
    assert!(archive.steward("purge 1").is_err(), "the backup passes for the newest");
}

#[test]
fn a_folder_that_has_announced_its_own_offline_notice_purges_at_once() -> Result<()> {
    let archive = Archive::new(&["one"])?;
    archive.shell.script(
        "sectionstore steward withdraw $(echo junk | sectionstore put -) --yes
         env -u SECTIONSTORE_TICKET sectionstore steward revoke one.grant --yes
         sectionstore steward announce steward/notice",
    )?;
    assert_eq!(archive.purge(1, "")?.len(), 1);
    Ok(())
}

#[test]
fn a_backup_that_overrules_withdraws_nothing_again_unless_it_names_that() -> Result<()> {
    let archive = Archive::new(&["letters", "other"])?;
    archive.scan("box/deed", 3000)?;
    archive.add("letters", "box")?;
    archive.steward("withdraw letters/box")?;
    archive.shell.script("cp -aL steward backup; cp -aL steward rekeyed")?;
    archive.steward("withdraw --undo 1")?;
    archive.steward("revoke other.grant --overrule --dir backup")?;
    let notices: Notices = codec::from_word("notice", &archive.shell.script("cat backup/notice")?)?;
    assert_eq!(notices.withdrawn().pieces(), []);
    archive.has("letters/box/deed", "box/deed")?;
    for line in ["withdraw --again --dir backup", "replace-key steward --overrule --dir rekeyed"] {
        let asked = archive.shell.script(&format!("! sectionstore steward {line} --yes 2>&1"))?;
        assert!(asked.contains("withdrawal 1 (letters@1/box)"), "{asked}");
        assert!(asked.contains("add --take-down all"), "{asked}");
    }
    Ok(())
}

/// A backup that has withdrawn `letters/box` and `letters/other`, and knows nothing of the first one's undo.
fn with_an_undo_since_the_backup() -> Result<Archive> {
    let archive = Archive::new(&["letters"])?;
    for folder in ["box", "other", "junk"] {
        archive.scan(&format!("{folder}/scan"), 3000)?;
        archive.shell.write(&format!("{folder}/bagit.txt"), "BagIt-Version: 1.0");
        archive.add("letters", folder)?;
    }
    archive.steward("withdraw letters/box letters/other")?;
    archive.shell.script("cp -aL steward backup")?;
    archive.steward("withdraw --undo 1").map(|_| archive)
}

fn withdraws(archive: &Archive, file: &str) -> Result<bool> {
    let notices: Notices = codec::from_word("notice", &archive.shell.script("cat backup/notice")?)?;
    let chunk: Address = archive.address(file)?.parse()?;
    Ok(notices.items(notices.withdrawn()).any(|item| *item == chunk.0))
}

#[test]
fn only_again_takes_a_record_down_in_a_backup_whose_withdrawal_was_undone_since() -> Result<()> {
    let archive = with_an_undo_since_the_backup()?;
    let down = || {
        let files = ["box/scan", "box/bagit.txt", "other/scan", "junk/scan"];
        files.map(|file| withdraws(&archive, file).unwrap())
    };
    let said = archive.steward("withdraw letters/junk --overrule --dir backup")?;
    assert_eq!(down(), [false, false, true, true], "{said}");
    assert!(said.contains("/box). That stays so"), "{said}");
    archive.steward("withdraw --undo 3 --dir backup")?;
    assert_eq!(down(), [false, false, true, false]);
    assert!(
        archive.steward("withdraw --list --dir backup")?.contains("/box: undone from elsewhere")
    );
    assert!(archive.steward("withdraw --again --dir backup").is_err());
    archive.steward("withdraw --again --take-down 1 --dir backup")?;
    assert_eq!(down(), [true, false, true, false]);
    Ok(())
}

/// A thief's undo looks the same, so only the steward can say.
#[test]
fn a_new_key_in_a_backup_takes_down_only_the_undone_withdrawals_that_it_is_told_to() -> Result<()> {
    for (flags, down) in [
        ("--overrule --take-down none", [false, false]),
        ("--overrule --take-down 2", [false, true]),
        ("--lift --take-down all", [true, true]),
    ] {
        let archive = with_an_undo_since_the_backup()?;
        archive.steward("withdraw --undo 2")?;
        let check = || ["box/scan", "other/scan"].map(|it| withdraws(&archive, it).unwrap());
        assert!(archive.steward("replace-key steward --overrule --dir backup").is_err());
        archive.steward(&format!("replace-key steward {flags} --dir backup"))?;
        assert_eq!(check(), down, "{flags}");
        // The answer stands.
        archive.steward("withdraw --again --dir backup")?;
        assert_eq!(check(), down, "{flags}");
    }
    Ok(())
}

#[test]
fn no_lift_in_a_backup_takes_an_undone_withdrawal_down_unasked() -> Result<()> {
    let archive = with_an_undo_since_the_backup()?;
    let shell = &archive.shell;
    shell.refuses("steward put-via --none --lift --dir backup", "has undone some");
    shell.script(
        "env -u SECTIONSTORE_TICKET sectionstore steward replace-key steward --yes --dir backup",
    )?;
    shell.refuses("steward announce backup/notice --lift", "add --take-down all");
    archive.has("letters/box/scan", "box/scan")?;
    shell.run("steward announce backup/notice --lift --take-down all").map(drop)
}

#[test]
fn only_a_backup_is_told_of_another_copy_after_a_purge_and_an_undo() -> Result<()> {
    let archive = Archive::new(&[])?;
    let shell = &archive.shell;
    archive.steward(&format!("withdraw {}", shell.script("echo junk | sectionstore put -")?))?;
    shell.script("cp -aL steward backup")?;
    archive.steward(&format!("withdraw {}", shell.script("echo more | sectionstore put -")?))?;
    assert_eq!(archive.purge(2, "")?.len(), 1);
    let blames = |dir| {
        let said = shell.script(&format!("sectionstore steward withdraw --list --dir {dir} 2>&1"));
        said.unwrap().contains("another copy")
    };
    assert_eq!(["steward", "backup"].map(blames), [false, true]);
    archive.steward("withdraw --again --overrule")?;
    assert!(!blames("steward"));
    Ok(())
}

#[test]
fn a_backup_keeps_a_withdrawal_of_which_an_undo_has_freed_only_a_shared_file() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    ["all/a/scan", "all/b/scan", "all/c/scan"].iter().try_for_each(|it| archive.scan(it, 3000))?;
    archive.shell.script("echo 1.0 | tee all/{a,b}/bagit.txt")?;
    archive.edit("put all --into letters")?;
    archive.steward("withdraw letters/a letters/b")?;
    archive.shell.script("cp -aL steward backup")?;
    archive.steward("withdraw --undo 1")?;
    archive.steward("withdraw letters/c --overrule --dir backup")?;
    // That has all that the network had withdrawn.
    archive.steward("withdraw --undo 4 --dir backup")?;
    let down = || {
        ["all/a/scan", "all/a/bagit.txt", "all/b/scan"].map(|it| withdraws(&archive, it).unwrap())
    };
    assert_eq!(down(), [false, false, true]);
    let said =
        archive.shell.script("! sectionstore steward replace-key steward --dir backup 2>&1")?;
    assert!(said.contains("Partly undone in the network: withdrawal 2"), "{said}");
    archive.steward("withdraw --again --take-down all --dir backup")?;
    assert_eq!(down(), [true; 3]);
    Ok(())
}

#[test]
fn a_backup_lifts_nothing_while_the_network_has_only_the_roots_half_of_a_change_of_key()
-> Result<()> {
    let archive = Archive::new(&[])?;
    archive.shell.script(
        "cp -aL steward backup
         sectionstore steward withdraw $(echo junk | sectionstore put -) --yes
         env -u SECTIONSTORE_TICKET sectionstore steward replace-key steward --yes",
    )?;
    for line in ["replace-key service --yes", "clear-alarm --yes"] {
        let said = archive.shell.script(&format!("! sectionstore steward {line} 2>&1"))?;
        assert!(said.contains("run `steward announce`"), "{said}");
    }
    // No command delivers that half alone, but any program could.
    let notices: Notices =
        codec::from_word("notice", &archive.shell.script("cat steward/notice")?)?;
    let ticket: Ticket = archive.network.dev()?.ticket.parse()?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = sectionstore_client::Client::connect(&ticket, None).await?;
        anyhow::Ok(client.announce(notices.root_and_service()).await?)
    })?;
    let error = archive.steward("replace-key steward --overrule --dir backup").unwrap_err();
    assert!(error.to_string().contains("a list that no node has given"), "{error}");
    archive.steward("withdraw --again").map(drop)
}

#[test]
fn a_new_key_names_an_undone_withdrawal_although_another_is_set_aside() {
    let archive = Archive::new(&[]).unwrap();
    let script = "for it in 1 2; do
            sectionstore steward withdraw $(echo $it | sectionstore put -) --overrule --yes
            cp -aL steward other-$it; sectionstore steward withdraw --undo $it --yes --dir other-$it
        done
        ! sectionstore steward replace-key steward --overrule 2>&1";
    let said = archive.shell.script(script).unwrap();
    for number in [1, 2] {
        assert!(said.contains(&format!("Undone in the network: withdrawal {number} (")), "{said}");
    }
}

#[test]
fn a_backup_tells_that_its_withdrawal_has_been_purged_since() -> Result<()> {
    let archive = Archive::new(&[])?;
    archive.steward(&format!(
        "withdraw {}",
        archive.shell.script("echo junk | sectionstore put -")?
    ))?;
    archive.shell.script("cp -aL steward backup")?;
    archive.steward("purge 1")?;
    archive.await_deletion(1)?;
    let listed = archive.steward("withdraw --list --dir backup")?;
    assert!(listed.contains("0 chunks withdrawn, 1 purged"), "{listed}");
    let undone = archive.steward("withdraw --undo 1 --dir backup")?;
    assert!(undone.contains("and 1 are purged"), "{undone}");
    Ok(())
}

#[test]
#[should_panic(expected = "has signed offline")]
fn the_only_folder_purges_after_it_has_delivered_its_own_offline_revocation() {
    let archive = Archive::new(&["one"]).unwrap();
    let script = "env -u SECTIONSTORE_TICKET sectionstore steward revoke one.grant --yes
        sectionstore steward withdraw $(echo junk | sectionstore put -) --yes";
    archive.shell.script(script).unwrap();
    archive.steward("purge 1").unwrap();
}
