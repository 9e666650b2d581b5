//! No copy of the steward's folder passes for the newest if it lacks a withdrawal or an undo, and each spares what
//! another has been told to.

use anyhow::Result;
use sectionstore_protocol::notice::StewardKey;
use sectionstore_protocol::{Address, Notices, Ticket, codec};

use super::Archive;

/// With `box` withdrawn, an unlisted record that lies inside it, and a `backup` that is never told of that record.
fn with_a_record_that_only_its_link_shows() -> Result<(Archive, String)> {
    let archive = Archive::new(&["one", "two", "three"])?;
    archive.scan("box/deed", 3000)?;
    let deed = archive.save_unlisted("box/deed")?;
    archive.steward(&format!("withdraw {}", archive.shell.run("put box")?))?;
    archive.steward("withdraw --list")?;
    archive.shell.script("cp -aL steward backup")?;
    Ok((archive, deed))
}

impl Archive {
    /// Purges in the backup with no copy, and has it give the deed back.
    fn backup_spares(&self, deed: &str) -> Result<()> {
        let said = self.steward("purge 1 --no-copy --dir backup")?;
        assert!(said.contains(". 1 stay withdrawn") && said.contains(deed), "{said}");
        self.steward("withdraw --undo 1 --dir backup")?;
        self.has(deed, "box/deed")
    }
}

#[test]
fn a_backup_cannot_purge_what_a_later_purge_has_spared() -> Result<()> {
    let (archive, deed) = with_a_record_that_only_its_link_shows()?;
    archive.steward(&format!("purge 1 --spare {deed}"))?;
    archive.backup_spares(&deed)
}

#[test]
fn a_backup_that_overrules_purges_only_once_it_has_the_later_withdrawals() -> Result<()> {
    let (archive, deed) = with_a_record_that_only_its_link_shows()?;
    let shell = &archive.shell;
    shell.script("cp -aL steward offline")?;
    archive.steward(&format!("withdraw --again --spare {deed}"))?;
    shell.refuses("steward purge 1 --yes --dir backup", "not signed in this folder");

    shell.outnumber("offline")?;
    shell.script(
        "unset SECTIONSTORE_TICKET
         for name in one two three; do sectionstore steward revoke $name.grant --yes --dir offline; done",
    )?;
    shell.refuses("steward announce offline/notice", "a later withdrawal, undo or --spare");
    archive.steward("revoke one.grant --overrule --dir backup")?;
    shell.refuses("steward purge 1 --yes --dir backup", "lacks a later withdrawal");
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
fn a_backup_that_lifts_a_later_notice_still_spares_what_that_has_spared() -> Result<()> {
    for lift in [
        "sectionstore steward revoke one.grant --lift --yes --dir backup",
        "sectionstore steward replace-key steward --lift --yes --dir backup",
        "for it in one two; do env -u SECTIONSTORE_TICKET sectionstore steward revoke $it.grant --yes --dir backup; done
         cp backup/notice .; sectionstore steward announce notice --lift",
    ] {
        let (archive, deed) = with_a_record_that_only_its_link_shows()?;
        archive.steward(&format!("withdraw --again --spare {deed}"))?;
        if lift.contains("announce") {
            archive.shell.outnumber("backup")?;
        }
        archive.shell.script(lift)?;
        archive.backup_spares(&deed)?;
    }
    Ok(())
}

/// 0.4.0 and 0.5.0 have kept such links only in the folder.
#[test]
fn a_link_that_an_earlier_release_has_spared_is_known_to_a_backup_after_the_next_takedown()
-> Result<()> {
    let (archive, deed) = with_a_record_that_only_its_link_shows()?;
    let link = serde_json::to_string(&deed.parse::<super::Link>()?)?;
    let file = archive.shell.script("cat steward/withdrawals.json")?;
    let old = file.replace(r#""spare":[],"bookmarked":[]"#, &format!(r#""spare":[{link}]"#));
    assert_ne!(old, file);
    archive.shell.write("steward/withdrawals.json", old);
    archive.steward("purge 1")?;
    archive.backup_spares(&deed)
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
fn the_only_folder_purges_after_it_has_delivered_its_own_offline_revocation() {
    let archive = Archive::new(&["one"]).unwrap();
    let script = "env -u SECTIONSTORE_TICKET sectionstore steward revoke one.grant --yes
        sectionstore steward withdraw $(echo junk | sectionstore put -) --yes";
    archive.shell.script(script).unwrap();
    archive.steward("purge 1").unwrap();
}

/// A thief's notice looks like that of a newer copy of the folder, whose note alone knows what is purged.
#[test]
#[should_panic(expected = "the thief's note is taken over")]
fn overruling_takes_no_thiefs_note_for_s3s_times() {
    let note = || -> Result<Vec<u8>> {
        let archive = Archive::new(&["one"])?;
        let read = |file| archive.shell.script(&format!("cat steward/{file}"));
        let id = sectionstore_protocol::Network::new(read("ticket")?.parse::<Ticket>()?.genesis)?;
        let key: StewardKey = codec::from_word("stewardkey", &read("key")?)?;
        let mut notices: Notices = codec::from_word("notice", &read("notice")?)?;
        notices.amend_steward(&id, &key.secret, |it| {
            (it.revision, it.hidden_changes) = (9, vec![7])
        })?;
        archive.shell.write("notice", codec::to_word("notice", &notices));
        archive.shell.run("steward announce notice")?;
        archive.steward("revoke one.grant --overrule")?;
        Ok(codec::from_word::<Notices>("notice", &read("notice")?)?
            .steward()
            .hidden_changes
            .clone())
    };
    assert_ne!(note().unwrap(), [7], "the thief's note is taken over");
}
