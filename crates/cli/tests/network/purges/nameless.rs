//! Records without a name, listed or not, and what the steward is told.

use anyhow::Result;
use sectionstore_client::{Client, Grant};
use sectionstore_lab::wait_until;
use serde_json::json;

use super::Archive;
use crate::start;

impl Archive {
    /// Makes a folder with a scan of its own, and the `bagit.txt` that all have.
    fn bag(&self, name: &str) -> Result<()> {
        self.scan(&format!("{name}/data/scan"), 20_000)?;
        self.shell.write(&format!("{name}/bagit.txt"), "BagIt-Version: 1.0\n");
        Ok(())
    }

    /// Saves as the library does, and as 0.3.0 did: nothing lists the link.
    pub(super) fn save_unlisted(&self, path: &str) -> Result<String> {
        self.save_unlisted_as(&self.network.dev()?.grant, path)
    }

    pub(super) fn save_unlisted_as(&self, grant: &str, path: &str) -> Result<String> {
        let dev = self.network.dev()?;
        tokio::runtime::Runtime::new()?.block_on(async {
            let client = Client::connect(&dev.ticket.parse()?, None).await?;
            let publisher = client.record_publisher(grant.parse::<Grant>()?)?.draft();
            let link = publisher.put(&self.shell.path(path), |_| {}).await?;
            client.close().await;
            Ok(link.to_string())
        })
    }

    fn has_bag(&self, link: &str, name: &str) -> Result<()> {
        self.has(&format!("{link}/bagit.txt"), &format!("{name}/bagit.txt"))?;
        self.has(&format!("{link}/data/scan"), &format!("{name}/data/scan"))
    }
}

#[test]
fn a_withdrawal_and_a_purge_spare_a_file_that_a_listed_or_unlisted_record_shares() -> Result<()> {
    let archive = Archive::new(&[])?;
    for (number, is_listed) in [(1, true), (2, false)] {
        let save = |name: &str| {
            archive.bag(name)?;
            archive.shell.write(&format!("{name}/bagit.txt"), number.to_string());
            if is_listed {
                archive.shell.run(&format!("put {name}"))
            } else {
                archive.save_unlisted(name)
            }
        };
        let (a, b) = (save("a")?, save("b")?);
        let said = archive.steward(&format!("withdraw {a}"))?;
        let spares = format!(
            "covers 8 chunks, and spares 1 that other records have too, as at \"{b}/bagit.txt\""
        );
        assert!(said.contains(&spares), "{said}");
        assert_eq!(archive.purge(number, "")?.len(), 8);
        archive.has_bag(&b, "b")?;
    }
    Ok(())
}

#[test]
fn a_purge_spares_a_record_that_was_saved_after_the_withdrawal() -> Result<()> {
    let archive = Archive::new(&[])?;
    ["a", "b"].into_iter().try_for_each(|name| archive.bag(name))?;
    archive.steward(&format!("withdraw {}", archive.shell.run("put a")?))?;
    let b = archive.save_unlisted("b")?;
    assert_eq!(archive.chunks(1, "withdrawn")?.len(), 9);
    let said = archive.steward("purge 1")?;
    let way_back =
        format!("{b}/bagit.txt\". Readers get those only after `steward withdraw --undo 1`");
    assert!(said.contains(&way_back) && !said.contains("no publisher has listed"), "{said}");
    assert_eq!(archive.purge(1, "")?.len(), 8);
    archive.has_bag(&b, "b")
}

/// One example would not do: it may be the `bagit.txt` that the steward expects.
#[test]
fn a_withdrawal_names_each_record_that_keeps_a_part_readable() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    ["all/a", "all/b"].into_iter().try_for_each(|name| archive.bag(name))?;
    archive.scan("all/a/letter", 5000)?;
    archive.edit("put all --into letters")?;
    archive.shell.script("mkdir x y; cp all/a/data/scan x/copy; cp all/a/letter y")?;
    let (x, y) = (archive.save_unlisted("x")?, archive.shell.run("put y")?);
    let said = archive.steward("withdraw letters/a")?;
    assert!(said.contains(&format!("links:\n  {x} (6 chunks)\n  {y} (2 chunks)")), "{said}");
    let said = archive.steward(&format!("withdraw letters/a {x} {y}"))?;
    assert!(said.contains("covers 10 chunks, and spares 1 that collections reach"), "{said}");
    Ok(())
}

/// Nothing else shows that the letter was saved by itself, or that the first scan has a chunk of the second.
#[test]
fn a_purge_keeps_what_another_grant_had_saved_first() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    archive.scan("one", 6000)?;
    archive.scan("box/letter", 6000)?;
    archive.scan("box/bad", 3000)?;
    archive.shell.script("cp one two; echo more >> two")?;
    let (one, letter) = (archive.save_unlisted("one")?, archive.save_unlisted("box/letter")?);
    archive.network.await_repair("every copy", || archive.shell.run("audit"))?;
    let two = archive.shell.run("put two --grant letters.grant")?;
    archive.edit("put box --into letters/box")?;
    archive.steward(&format!("withdraw {two} letters/box"))?;
    assert!(archive.steward("purge 1")?.contains("deletes 1 chunk."));
    let gone = archive.chunks(1, "purged")?;
    wait_until("no copy", || {
        Ok(!archive.network.census()?.chunks().iter().any(|c| gone.contains(&c.to_string())))
    })?;
    assert_eq!(archive.purge(1, "")?.len(), 1, "also once the chunk that showed its grant is gone");
    archive.has(&one, "one")?;
    let said = archive.steward("purge 2")?;
    assert!(said.contains("deletes 2 chunks") && said.contains("not delete 2 chunks"), "{said}");
    archive.steward("withdraw --undo 2")?;
    archive.has(&letter, "box/letter")?;

    archive.steward(&format!("withdraw {}", archive.shell.run("put box/letter")?))?;
    assert!(archive.steward("purge 3")?.contains("other withdrawals (2) have too"));
    archive.steward("purge --forget 2 --despite-unlisted")?;
    assert_eq!(archive.purge(3, "")?.len(), 2, "by its own link");
    archive.shell.script("mkdir junk; cp one junk")?;
    archive
        .steward(&format!("withdraw {}", archive.shell.run("put junk --grant letters.grant")?))?;
    assert!(archive.steward("purge 4")?.contains("deletes 1 chunk."));
    assert_eq!(archive.purge(4, "--whoever-saved")?.len(), 2, "the listed scan spares a third");
    Ok(())
}

#[test]
fn a_purge_says_before_it_signs_that_unlisted_small_files_are_at_risk() -> Result<()> {
    let archive = Archive::new(&[])?;
    archive.scan("one", 6000)?;
    archive.shell.script("cp one two; echo more >> two")?;
    let (one, two) = (archive.save_unlisted("one")?, archive.save_unlisted("two")?);
    archive.network.await_repair("every copy", || archive.shell.run("audit"))?;
    archive.steward(&format!("withdraw {one}"))?;
    archive.steward("withdraw --list")?;
    for _ in ["loose", "adopted"] {
        let shown = archive.shell.script("! sectionstore steward purge 1 2>&1")?;
        assert!(
            shown.contains("has 1 chunk of files of up to 16.0 KiB that no publisher"),
            "{shown}"
        );
        archive.steward("adopt")?;
    }
    assert_eq!(archive.purge(1, &format!("--spare {two}"))?.len(), 1);
    archive.has(&two, "two")
}

#[test]
fn a_purge_waits_for_the_note_of_a_small_upload() -> Result<()> {
    let archive = Archive::of(start("--nodes 5 --elders 4 --chunk-kib 4"), &[])?;
    let (shell, dev) = (&archive.shell, archive.network.dev()?);
    archive.bag("a")?;
    // As a gateway of 0.4.0 has acknowledged it, with no bookmark.
    archive.scan("a/letter", 3000)?;
    let (letter, a) = (archive.save_unlisted("a/letter")?, shell.run("put a")?);
    let (url, token) = (&dev.gateways[0].url, &dev.token);
    let upload = format!("curl -sf -H 'Authorization: Bearer {token}' {url}/upload -T");
    shell.script(&format!("echo first | {upload} - -X POST"))?;
    let uploaded = shell.script(&format!("{upload} a/bagit.txt -X POST"))?;
    let uploaded: serde_json::Value = serde_json::from_str(&uploaded)?;
    shell.run(&format!("steward withdraw {a} --yes"))?;
    // The clock is put forwards.
    shell.script(
        r#"sed -i 's/"secs_since_epoch":[0-9]*/"secs_since_epoch":1/' steward/withdrawals.json"#,
    )?;
    let purge = "sectionstore steward purge 1 --yes || echo failed; echo ended";
    let purge = shell.start(shell.bash(purge), "log");
    purge.says("Waiting 35 s")?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = Client::connect(&dev.ticket.parse()?, None).await?;
        // A purge that did not wait would have signed by then.
        tokio::time::sleep(std::time::Duration::from_secs(8)).await;
        anyhow::Ok(client.list(&dev.grant.parse()?, &[letter.parse()?]).await?)
    })?;
    purge.says("ended")?;
    let said = shell.script("cat log")?;
    assert!(said.contains("deletes 8 chunks") && !said.contains("failed"), "{said}");
    archive.steward("withdraw --undo 1")?;
    archive.has(&letter, "a/letter")?;
    archive.has(uploaded["address"].as_str().unwrap(), "a/bagit.txt")
}

#[test]
fn a_purge_spares_an_upload_whose_gateway_was_killed_before_it_listed_that() -> Result<()> {
    let archive = Archive::new(&[])?;
    archive.scan("box/bad", 3000)?;
    archive.shell.write("box/letter", "letter");
    let link = archive.shell.run("put box")?;
    let (gateway, upload) = crate::registers::gateway(&archive.shell, "log")?;
    let letter = upload("letter")?;
    drop(gateway);
    archive.steward(&format!("withdraw {link}"))?;
    assert_eq!(archive.purge(1, "")?.len(), 2);
    archive.has(&letter, "box/letter")
}

#[test]
fn adopted_records_spare_even_from_inside_and_can_be_purged_themselves() -> Result<()> {
    let archive = Archive::new(&[])?;
    archive.bag("all/b")?;
    archive.scan("letter", 9000)?;
    let (b, letter) = (archive.save_unlisted("all/b")?, archive.save_unlisted("letter")?);
    archive.network.await_repair("every copy", || archive.shell.run("audit"))?;
    assert!(archive.shell.script("! sectionstore steward adopt 2>&1")?.contains("add --yes"));
    let found = archive.shell.json("steward adopt --yes")?;
    assert_eq!((&found["records"], found["loose"].as_array().unwrap().len()), (&json!([b]), 3));
    let found = archive.shell.json("steward adopt")?;
    assert_eq!((&found["records"], &found["loose"]), (&json!([]), &json!([])));

    archive.scan("all/bad", 3000)?;
    archive.steward(&format!("withdraw {}", archive.shell.run("put all")?))?;
    assert_eq!(archive.purge(1, "")?.len(), 2);
    archive.has_bag(&b, "all/b")?;
    archive.steward(&format!("withdraw {letter}"))?;
    assert_eq!(archive.purge(2, "")?.len(), 3);
    Ok(())
}

/// The parts are saved as those of a multipart upload are, before the file has a manifest.
#[test]
fn parts_that_were_adopted_during_an_upload_are_hidden_with_its_file_and_purged_once_named()
-> Result<()> {
    let archive = Archive::new(&["letters"])?;
    let Archive { network, shell } = &archive;
    archive.scan("film", 8 * 4096)?;
    let (film, grant) =
        (std::fs::read(shell.path("film"))?, shell.script("cat letters.grant")?.parse()?);
    crate::registers::with_client(network, async |client| {
        Ok(client.record_publisher(grant)?.put_part(&film[..], 4096).await?)
    })?;
    network.await_repair("every copy", || shell.run("audit"))?;
    let parts: Vec<String> =
        serde_json::from_value(shell.json("steward adopt --yes")?["loose"].take())?;
    assert_eq!(parts.len(), 8);
    archive.edit("put film --into letters/box")?;

    let said = archive.steward("withdraw letters/box")?;
    assert!(said.contains("also hides 8 chunks"), "{said}");
    for part in &parts {
        assert!(said.contains(part), "{said}");
        wait_until("the part's refusal", || {
            Ok(shell.script(&format!("rm -f got; sectionstore get {part} -o got")).is_err())
        })?;
    }
    assert!(archive.steward("purge 1")?.contains("deletes 1 chunk. 8 stay withdrawn"));
    assert_eq!(archive.purge(1, archive.all_links(1)?)?.len(), 9);
    Ok(())
}

#[test]
fn a_replaced_key_adopts_no_more_and_what_it_has_adopted_still_spares() -> Result<()> {
    let archive = Archive::new(&[])?;
    let save = |name: &str| {
        archive.bag(name)?;
        let link = archive.save_unlisted(name)?;
        archive.network.await_repair("every copy", || archive.shell.run("audit")).map(|_| link)
    };
    let b = save("all/b")?;
    archive.steward("adopt")?;
    archive.shell.script("cp -rL steward stolen")?;
    archive.steward("replace-key steward")?;
    let c = save("c")?;
    let said = archive.shell.script("! sectionstore steward adopt --yes --dir stolen 2>&1")?;
    assert!(said.contains("the grant has been revoked"), "{said}");
    assert_eq!(archive.shell.json("steward adopt --yes")?["records"], json!([c]));

    archive.scan("all/bad", 3000)?;
    archive.steward(&format!("withdraw {}", archive.shell.run("put all")?))?;
    assert_eq!(archive.purge(1, "")?.len(), 2);
    archive.has_bag(&b, "all/b")
}

#[test]
fn a_rebuilt_folder_ends_the_adopters_grant_and_withdraws_an_adopted_file() -> Result<()> {
    let archive = Archive::new(&[])?;
    let save = |name: &str, bytes| {
        archive.scan(name, bytes)?;
        let link = archive.save_unlisted(name)?;
        archive.network.await_repair("every copy", || archive.shell.run("audit")).map(|_| link)
    };
    let scan = save("scan", 10_000)?;
    archive.steward("adopt")?;
    save("note", 100)?;
    archive.steward("replace-key steward --overrule --dir rebuilt --root-key steward/root-key")?;
    archive.has(&scan, "scan")?;
    let said = archive.shell.script("! sectionstore steward adopt --yes 2>&1")?;
    assert!(said.contains("the grant has been revoked"), "{said}");
    let done = archive.shell.json(&format!("steward withdraw {scan} --yes --dir rebuilt"))?;
    assert_eq!(done["withdrawn_chunks"], 3);
    Ok(())
}

#[test]
fn what_mv_and_rm_leave_behind_spares_nothing() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    ["all/a", "all/b", "all/c", "all/d"].into_iter().try_for_each(|name| archive.bag(name))?;
    for line in ["put all --into letters", "mv letters/b letters/e", "rm letters/c letters/d"] {
        archive.edit(line)?;
    }
    archive.steward("withdraw letters/a")?;
    assert_eq!(archive.purge(1, "")?.len(), 8);
    assert_eq!(archive.shell.json("steward adopt")?["records"], json!([]));
    Ok(())
}

#[test]
fn a_purge_is_refused_while_the_holders_of_a_record_may_all_be_silent() -> Result<()> {
    let archive = Archive::of(start("--nodes 9 --elders 1 --gateways 0"), &[])?;
    let Archive { network, shell } = &archive;
    archive.scan("illegal", 3000)?;
    archive.steward(&format!("withdraw {}", shell.run("put illegal")?))?;
    let (elders, mut off) = (network.settle()?.elders(), network.nodes()?);
    off.retain(|node| !elders.contains(&node.address));
    off[..4].iter().try_for_each(|node| network.kill(node))?;
    shell.refuses("steward purge 1 --yes", "too many members");
    network.restart(&off[..4])?;
    wait_until("a purge", || Ok(archive.steward("purge 1").is_ok()))
}

#[test]
fn a_backup_lists_what_only_the_network_knows_to_be_taken_down() -> Result<()> {
    let archive = Archive::new(&[])?;
    let shell = &archive.shell;
    shell.script("cp -aL steward backup; echo one > one; echo two > two")?;
    archive.steward(&format!("withdraw {} {}", shell.run("put one")?, shell.run("put two")?))?;
    archive.steward("purge 2")?;
    let expected =
        json!({ "withdrawn": [archive.address("one")?], "purged": [archive.address("two")?] });
    let list = "steward withdraw --list --dir backup";
    wait_until("both", || Ok(shell.json(list)?["unrecorded"] == expected))?;
    let row = "-  chunks that were withdrawn with another copy of this folder: 1 chunk withdrawn, 1 purged";
    assert_eq!(shell.run(list)?.trim(), row);
    assert_eq!(shell.run("steward withdraw --list")?.lines().count(), 2);
    Ok(())
}

#[test]
fn ordinary_repair_under_a_revoked_grant_makes_no_suspect() -> Result<()> {
    let archive = Archive::new(&["fired"])?;
    archive.bag("a")?;
    archive.shell.run("put a --grant fired.grant")?;
    archive.steward("revoke fired.grant")?;
    archive.network.add(1)?;
    archive.network.await_repair("every copy", || archive.shell.run("audit"))?;
    let found = archive.shell.json("steward suspects")?;
    assert_eq!(found["silent"], 0);
    assert!(
        found["suspects"].as_array().unwrap().iter().all(|it| it["borne_out"] == false),
        "{found}"
    );
    Ok(())
}
