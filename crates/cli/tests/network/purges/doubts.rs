//! A purge deletes only what it knows that nothing else needs, and only a command that names a withdrawal ends it.

use std::fs;

use anyhow::Result;
use sectionstore_protocol::notice::List;
use sectionstore_protocol::{Address, Notices, SecretKey, Ticket, codec};
use serde_json::{Value, json};

use super::Archive;

impl Archive {
    /// Leaves the folder as a purge of this `file` does that has stored its notice, and has then failed.
    fn store_a_purge_of(&self, file: &str) -> Result<()> {
        let shell = &self.shell;
        let id = sectionstore_protocol::Network::new(
            self.network.dev()?.ticket.parse::<Ticket>()?.genesis,
        )?;
        let root: SecretKey = codec::from_word("rootkey", &shell.script("cat steward/root-key")?)?;
        let mut notices: Notices =
            codec::from_word("notice", &shell.script("cat steward/notice")?)?;
        let (list, pieces) = List::new(
            notices
                .items(&notices.root().purged)
                .copied()
                .chain([self.address(file)?.parse::<Address>()?.0]),
        );
        notices.amend_root(&id, &root, |notice| notice.purged = list)?;
        notices.add_pieces(&pieces);
        shell.write("steward/notice", codec::to_word("notice", &notices));
        Ok(())
    }
}

#[test]
fn a_link_stays_spared_whichever_command_took_it_until_it_is_withdrawn_itself() -> Result<()> {
    let archive = Archive::new(&["stolen"])?;
    let put = |name: &str| {
        archive.scan(&format!("{name}/scan"), 3000)?;
        archive.shell.run(&format!("put {name} --grant stolen.grant"))
    };
    let (a, b, _junk) = (put("a")?, put("b")?, put("junk")?);
    archive.steward("revoke stolen.grant")?;
    archive.steward("withdraw --written-by stolen.grant")?;
    archive.steward("withdraw --list")?;
    archive.shell.script("cp -aL steward backup")?;
    let said = archive.steward(&format!("withdraw --again --spare {a}"))?;
    assert!(said.contains("still hides it") && said.contains("--undo 1"), "{said}");
    archive
        .shell
        .refuses("steward purge 1 --versions 1 --yes --dir backup", "not signed in this folder");

    let is_purged = |name| -> Result<bool> {
        Ok(archive.chunks(1, "purged")?.contains(&archive.address(&format!("{name}/scan"))?))
    };
    let all = archive.all_links(1)?;
    archive.steward(&format!("purge 1 {all} --spare {b}"))?;
    archive.steward(&format!("purge 1 {all}"))?;
    assert_eq!([is_purged("a")?, is_purged("b")?, is_purged("junk")?], [false, false, true]);
    archive.steward(&format!("withdraw {b}"))?;
    archive.steward(&format!("purge 1 2 {all}"))?;
    assert_eq!([is_purged("a")?, is_purged("b")?], [false, true]);
    Ok(())
}

#[test]
fn a_spared_folder_keeps_a_box_that_was_withdrawn_by_its_own_link() -> Result<()> {
    let archive = Archive::new(&[])?;
    archive.scan("year/box/scan", 3000)?;
    let (year, inner) = (archive.shell.run("put year")?, archive.shell.run("put year/box")?);
    archive.steward(&format!("withdraw {inner}"))?;
    let said = archive.steward(&format!("purge 1 --spare {year}"))?;
    assert!(said.contains("deletes 0 chunks") && said.contains(&year), "{said}");
    archive.steward(&format!("withdraw {year}/box"))?;
    assert_eq!(archive.purge(1, "2")?.len(), 2);
    Ok(())
}

#[test]
fn a_purge_that_cannot_tell_who_saved_a_chunk_keeps_it() -> Result<()> {
    let archive = Archive::new(&["junk"])?;
    for file in ["box/sub/deed", "box/sub/junk", "box/junk"] {
        archive.scan(file, 3000)?;
    }
    let deed = archive.save_unlisted("box/sub/deed")?;
    archive.network.await_repair("every copy", || archive.shell.run("audit"))?;
    let link = archive.shell.run("put box --grant junk.grant")?;
    archive.steward(&format!("withdraw {link} {link}/sub"))?;
    archive.steward("withdraw --list")?;
    archive.shell.script("cp -aL steward backup")?;
    assert!(archive.steward("purge 1")?.contains("deletes 2 chunks"));
    archive.await_deletion(1)?;
    let shown = archive.shell.script("! sectionstore steward purge 1 2 --dir backup 2>&1")?;
    assert!(shown.contains("not delete 3 chunks that another grant may have saved"), "{shown}");
    assert_eq!(archive.purge(2, "1")?.len(), 2);
    archive.steward("withdraw --undo 1")?;
    archive.has(&deed, "box/sub/deed")
}

#[test]
fn a_put_that_could_not_list_its_link_is_spared() -> Result<()> {
    let archive = Archive::new(&[])?;
    for (file, bytes) in [("box/small", 3000), ("box/large", 30_000), ("box/bad", 3000)] {
        archive.scan(file, bytes)?;
    }
    let link = archive.shell.run("put box")?;
    let put = |file| archive.shell.json(&format!("put {file} --listing-patience 0"));
    let saved = [("box/small", put("box/small")?), ("box/large", put("box/large")?)];
    archive.steward(&format!("withdraw {link}"))?;
    assert_eq!(archive.purge(1, "")?.len(), 2);
    saved.iter().try_for_each(|(file, put)| {
        assert_eq!(put["listed"], false);
        archive.has(put["link"].as_str().unwrap(), file)
    })
}

/// The purge has stored its notice, and has been killed before it sent that.
#[test]
fn no_other_command_delivers_a_purge() -> Result<()> {
    let archive = Archive::new(&[])?;
    let Archive { network, shell } = &archive;
    archive.scan("deed", 3000)?;
    let (link, chunk) = (shell.run("put deed")?, archive.address("deed")?);
    archive.steward(&format!("withdraw {link}"))?;
    let id = sectionstore_protocol::Network::new(network.dev()?.ticket.parse::<Ticket>()?.genesis)?;
    let root: SecretKey = codec::from_word("rootkey", &shell.script("cat steward/root-key")?)?;
    let mut dropped = Notices::default();
    for line in ["relays --none", "withdraw --again --yes"] {
        let mut notices: Notices =
            codec::from_word("notice", &shell.script("cat steward/notice")?)?;
        let (list, pieces) = List::new([chunk.parse::<Address>()?.0]);
        notices.amend_root(&id, &root, |notice| notice.purged = list)?;
        notices.add_pieces(&pieces);
        shell.write("steward/notice", codec::to_word("notice", &notices));
        dropped = notices.root_alone();
        shell.refuses("steward announce steward/notice", "never delivered");
        shell.run(&format!("steward {line}"))?;
        let theirs = shell.run("status --fresh-ticket")?.parse::<Ticket>()?.notices;
        assert_eq!(theirs.root().purged, List::default(), "{line}");
    }

    // A node that is off may have it all the same.
    shell.refuses("steward withdraw --undo 1 --yes", "void it with `steward purge --undo 1`");
    archive.steward("purge --undo 1")?;
    archive.steward("withdraw --undo 1")?;
    let mut theirs = shell.run("status --fresh-ticket")?.parse::<Ticket>()?.notices;
    theirs.merge(&id, &dropped);
    assert_eq!(theirs.root().purged, List::default());
    archive.has(&link, "deed")
}

#[test]
fn a_dropped_purge_is_voided_although_an_earlier_one_has_left_no_copy() -> Result<()> {
    let archive = Archive::new(&[])?;
    ["box/deed", "box/junk"].iter().try_for_each(|it| archive.scan(it, 3000))?;
    let (deed, link) = (archive.shell.run("put box/deed")?, archive.shell.run("put box")?);
    archive.steward(&format!("withdraw {link} {deed}"))?;
    archive.steward("purge 1 --no-copy")?;
    archive.store_a_purge_of("box/deed")?;
    assert!(archive.says("purge --undo 1", 0)?.contains("This voids a purge"));
    for number in [1, 2] {
        archive.steward(&format!("withdraw --undo {number}"))?;
    }
    archive.has(&deed, "box/deed")
}

/// The purge has saved its copy and stored its notice. A node that is off now may have heard of that.
#[test]
fn the_copy_of_a_dropped_purge_stays_until_an_offline_root_has_voided_that() -> Result<()> {
    let archive = Archive::new(&[])?;
    let shell = &archive.shell;
    archive.scan("deed", 3000)?;
    let link = shell.run("put deed")?;
    archive.steward(&format!("withdraw {link}"))?;
    archive.steward("purge 1 --gather file")?;
    archive.store_a_purge_of("deed")?;

    assert!(archive.says("purge --forget 1", 1)?.contains("may have reached a node that is off"));
    for line in ["purge --undo 1 --gather file", "sign file", "purge --undo 1 --deliver file"] {
        archive.steward(line)?;
    }
    archive.steward("purge --forget 1")?;
    archive.steward("withdraw --undo 1")?;
    archive.has(&link, "deed")
}

#[test]
fn undoing_a_box_ends_no_withdrawal_of_a_letter_in_it() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    for file in ["all/box/by-url", "all/box/twice", "all/box/late", "all/box/other"] {
        archive.scan(file, 3000)?;
    }
    archive.shell.script("cp all/box/twice all/")?;
    let link = archive.edit("put all --into letters")?;
    archive.steward(&format!("withdraw {link}/box/by-url"))?;
    archive.edit("put all/box/other --into letters/new")?;
    archive.steward("withdraw letters/box")?;
    archive.steward("withdraw letters/twice")?;
    let said = archive.steward("withdraw --undo 2")?;
    assert_eq!(said.matches("keeps 1 chunk of this record").count(), 2, "{said}");
    assert_eq!(archive.chunks(1, "withdrawn")?, [archive.address("all/box/by-url")?].into());
    assert_eq!(archive.chunks(3, "withdrawn")?, [archive.address("all/twice")?].into());

    // Nor does it in a backup, which knows nothing of the letter.
    archive.steward("withdraw letters/box")?;
    archive.shell.script("cp -aL steward backup")?;
    archive.steward("withdraw letters/box/late")?;
    archive.steward("withdraw --undo 4 --overrule --dir backup")?;
    let left = archive.shell.run("steward withdraw --list --json --dir backup")?;
    assert!(left.contains(&archive.address("all/box/late")?), "{left}");
    Ok(())
}

/// Those releases read `last_number`, and take a missing file for an empty one.
#[test]
fn earlier_releases_cannot_read_the_withdrawals_of_a_folder_that_this_one_has_made_or_opened()
-> Result<()> {
    let archive = Archive::new(&[])?;
    let read = || -> Result<Value> {
        Ok(serde_json::from_slice(&fs::read(archive.shell.path("steward/withdrawals.json"))?)?)
    };
    assert_eq!(read()?.get("last_number"), None);
    let link: sectionstore_client::Link =
        archive.shell.script("echo a | sectionstore put -")?.parse()?;
    let old = json!({ "number": 7, "what": "it", "place": null, "spare": [link], "withdrawn": [], "purged": [] });
    archive
        .shell
        .write("steward/withdrawals.json", json!({ "last_number": 8, "all": [old] }).to_string());
    archive.shell.run("steward grant")?;
    let new = read()?;
    assert_eq!((new.get("last_number"), &new["numbered"]), (None, &json!(8)));
    assert_eq!((&new["spare"], &new["all"][0]["number"]), (&json!([link]), &json!(7)));
    Ok(())
}

#[test]
fn a_link_that_was_spared_in_gathering_stays_spared_if_that_file_is_dropped() -> Result<()> {
    let archive = Archive::new(&[])?;
    archive.scan("box/deed", 3000)?;
    let deed = archive.save_unlisted("box/deed")?;
    archive.steward(&format!("withdraw {}", archive.shell.run("put box")?))?;
    archive.shell.script("cp -aL steward backup")?;
    archive.steward(&format!("purge 1 --spare {deed} --gather file"))?;
    for step in ["purge 1 --gather file", "sign file", "purge 1 --deliver file"] {
        archive.steward(step)?;
    }
    assert_eq!(archive.chunks(1, "withdrawn")?, [archive.address("box/deed")?].into());
    assert!(archive.steward("purge 1 --dir backup")?.contains(". 1 stay withdrawn"));
    Ok(())
}
