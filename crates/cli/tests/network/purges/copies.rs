//! A purge is a copy first, so a mistaken one loses nothing until that is deleted.

use anyhow::Result;
use sectionstore_client::Link;
use sectionstore_lab::{wait_for, wait_until};
use sectionstore_protocol::notice::List;
use sectionstore_protocol::{Notices, SecretKey, Ticket, codec};

use super::{Archive, copy};
use crate::start;

impl Archive {
    /// With `letters/box` withdrawn as 1, and a `backup` of the steward's folder.
    fn with_a_withdrawn_box(self) -> Result<Self> {
        self.scan("box/small", 3000)?;
        self.scan("box/in/large", 30_000)?;
        self.add("letters", "box")?;
        self.steward("withdraw letters/box")?;
        self.steward("withdraw --list")?;
        self.shell.script("cp -aL steward backup")?;
        Ok(self)
    }

    fn has_the_box(&self) -> Result<()> {
        let get = "rm -rf got; sectionstore get letters/box -o got; diff -r got box";
        wait_for("the box", || self.shell.script(get)).map(drop)
    }

    fn refuses_the_box(&self) {
        self.shell.refuses("get letters/box/small -o -", "taken down");
    }

    fn has_purged_nothing(&self) -> Result<()> {
        let theirs = self.shell.run("status --fresh-ticket")?.parse::<Ticket>()?.notices;
        assert_eq!(theirs.root().purged, List::default());
        assert!(self.chunks(1, "purged")?.is_empty());
        Ok(())
    }
}

#[test]
fn a_purged_folder_is_rescued_from_its_copy_and_comes_back_withdrawn_to_nodes_and_gateways()
-> Result<()> {
    let archive = Archive::of(start("--nodes 5 --elders 4 --chunk-kib 4"), &["letters"])?
        .with_a_withdrawn_box()?;
    let Archive { network, shell } = &archive;
    let url = format!("{}/c/letters/box/in/large", network.dev()?.gateways[0].url);
    let status = || shell.script(&format!("curl -sL -o /dev/null -w '%{{http_code}}' {url}"));
    assert!(archive.steward("purge 1")?.contains("a copy in "));
    let purged = archive.await_deletion(1)?;
    shell.script("sectionstore rescue steward.purged -o out; diff -r out/link1* box")?;
    assert!(
        shell
            .script("sectionstore steward withdraw --list 2>&1")?
            .contains("has a copy of withdrawal 1")
    );
    assert_eq!(shell.script("stat -c %a steward.purged")?, "700");
    wait_until("the gateway's refusal", || Ok(status()? == "451"))?;

    for _twice in 0..2 {
        assert!(archive.steward("purge --undo 1")?.contains("gets 12 chunks back"));
        assert_eq!(archive.chunks(1, "withdrawn")?, purged);
        archive.refuses_the_box();
        assert_eq!(status()?, "451");
    }
    network.await_copies(&purged.iter().map(|it| it.parse()).collect::<Result<_>>()?, 5)?;
    archive.steward("purge --forget 1")?;
    assert!(!shell.path("steward.purged").exists());
    archive.steward("withdraw --undo 1")?;
    archive.has_the_box()?;
    wait_for("the gateway", || shell.script(&format!("curl -sfL {url} | cmp - box/in/large")))?;
    network.await_repair("a sound audit", || shell.run("audit"))?;

    archive.steward("withdraw letters/box")?;
    archive.steward("purge 2 --no-copy")?;
    assert_eq!(archive.await_deletion(2)?, purged);
    assert!(!shell.path("steward.purged").exists());
    shell.refuses("steward purge --undo 2 --yes", "has no copy of withdrawal 2");
    Ok(())
}

/// Nothing shows the record while its page is away, as after an outage that is older than the sections' entries.
#[test]
fn a_record_that_the_purge_could_not_see_stops_forgetting_and_is_mended_by_an_undo() -> Result<()> {
    let archive = Archive::new(&[])?;
    let Archive { network, shell } = &archive;
    ["box/deed", "box/junk"].iter().try_for_each(|it| archive.scan(it, 3000))?;
    shell.script("mkdir old; cp box/deed old/")?;
    let old = archive.save_unlisted("old")?;
    let page = old.parse::<Link>()?.top()[0].to_string();
    let link = shell.run("put box")?;
    network.await_copies(&[page.parse()?].into(), 5)?;
    let (nodes, away) = (network.nodes()?, shell.path("away"));
    std::fs::copy(copy(&nodes[0], &page), &away)?;
    crate::transfer::destroy(network, &[page.parse()?].into())?;
    archive.steward(&format!("withdraw {link}"))?;
    wait_for("a purge", || archive.steward("purge 1"))?;
    assert!(archive.await_deletion(1)?.contains(&archive.address("box/deed")?));

    network.kill(&nodes[0])?;
    std::fs::copy(&away, copy(&nodes[0], &page))?;
    network.restart(&nodes[..1])?;
    network.await_copies(&[page.parse()?].into(), 5)?;
    let said = shell.refuses("steward purge --forget 1 --yes", "other records need 1 chunk");
    assert!(said.contains(&format!("--give-up {old}")), "{said}");
    let asked =
        shell.script(&format!("! sectionstore steward purge --forget 1 --give-up {old} 2>&1"))?;
    assert!(asked.contains("the last of 3 chunks") && asked.contains("add --yes"), "{asked}");

    archive.steward("purge --undo 1")?;
    assert_eq!(archive.purge(1, "")?.len(), 2);
    archive.steward("purge --forget 1")?;
    archive.has(&format!("{old}/deed"), "box/deed")
}

#[test]
fn a_purge_whose_copy_cannot_be_saved_deletes_nothing_and_leaves_other_folders_alone() -> Result<()>
{
    let archive = Archive::new(&["letters"])?.with_a_withdrawn_box()?;
    let Archive { network, shell } = &archive;
    let node = network.nodes()?.remove(0).dir;
    for dir in [node.to_str().unwrap(), "steward", "box"] {
        shell.refuses(&format!("steward purge 1 --yes --copy {dir}"), "has other files");
    }
    let said = archive.steward("purge 1 --copy box/small/copy").unwrap_err().to_string();
    assert!(said.contains("cannot make the folder"), "{said}");
    // The index fits, and the small file's chunk, but no whole chunk does.
    let limited = "trap '' XFSZ; ulimit -f 4; ! sectionstore steward purge 1 --yes 2>&1";
    let said = shell.script(limited)?;
    assert!(said.contains("nothing is purged, as the copy cannot be saved"), "{said}");
    assert!(!shell.path("steward.purged").exists());
    archive.has_purged_nothing()?;

    archive.steward("purge 1 --copy disk/copies")?;
    archive.await_deletion(1)?;
    shell.refuses("steward purge --undo 1 --yes --dir backup", "name its folder with --copy");
    archive.steward("purge --undo 1")?;
    archive.steward("withdraw --undo 1")?;
    archive.has_the_box()
}

#[test]
fn an_offline_root_signs_a_purge_only_beside_a_sound_copy_and_can_undo_it() -> Result<()> {
    let archive = Archive::new(&["letters"])?.with_a_withdrawn_box()?;
    let shell = &archive.shell;
    archive.steward("purge 1 --gather file")?;
    let small = archive.address("box/small")?;
    shell.script(&format!(
        "mv steward.purged carried; cp -a carried bad; echo rot 1<> bad/chunks/{small}"
    ))?;
    shell.refuses("steward sign file --yes", "lacks 12 chunks");
    shell.refuses("steward sign file --yes --copy bad", "lacks 1 chunk ");
    archive.has_purged_nothing()?;
    archive.steward("sign file --copy carried")?;
    archive.steward("purge 1 --deliver file --copy carried")?;
    archive.await_deletion(1)?;

    archive.steward("purge --undo 1 --gather file")?;
    shell.refuses("steward purge --forget 1 --yes", "an undo has not put all of it back");
    let said = shell.script("sectionstore steward sign file --yes 2>&1")?;
    assert!(said.contains("UNDOES the purge of 12 chunks"), "{said}");
    archive.steward("purge --undo 1 --deliver file")?;
    archive.refuses_the_box();
    archive.steward("withdraw --undo 1")?;
    archive.has_the_box()
}

#[test]
fn a_backup_undoes_a_purge_whose_withdrawal_is_off_the_record_with_all_that_is_sound() -> Result<()>
{
    let archive = Archive::new(&["letters"])?.with_a_withdrawn_box()?;
    let shell = &archive.shell;
    archive.purge(1, "")?;
    shell.script("echo junk | sectionstore steward withdraw $(sectionstore put -) --yes")?;
    let small = archive.address("box/small")?;
    shell.script(&format!("cp -a steward.purged bad; echo rot 1<> bad/chunks/{small}"))?;
    let undo = "steward purge --undo 1 --yes --dir backup --copy";
    shell.refuses(&format!("{undo} bad"), "not signed in this folder");
    archive.steward("withdraw --again --overrule --dir backup")?;
    shell.script(&format!("! sectionstore {undo} bad 2> said; grep '1 chunk of it' said"))?;
    shell.run(&format!("{undo} steward.purged"))?;
    archive.refuses_the_box();
    archive.steward("withdraw --undo 1 --dir backup")?;
    archive.has_the_box()
}

/// The undo has stored the root's notice, and has been killed before it sent that.
#[test]
fn no_other_command_delivers_an_undo_or_takes_its_chunks_off_the_stewards_list() -> Result<()> {
    let archive = Archive::new(&["letters"])?.with_a_withdrawn_box()?;
    let Archive { network, shell } = &archive;
    archive.steward("purge 1")?;
    archive.await_deletion(1)?;
    archive.steward("purge --undo 1 --gather file")?;
    let stored = || -> Result<Notices> {
        Ok(codec::from_word("notice", &shell.script("cat steward/notice")?)?)
    };
    let id = sectionstore_protocol::Network::new(network.dev()?.ticket.parse::<Ticket>()?.genesis)?;
    let root: SecretKey = codec::from_word("rootkey", &shell.script("cat steward/root-key")?)?;
    for line in ["relays --none", "withdraw --again --yes"] {
        let mut notices = stored()?;
        notices.amend_root(&id, &root, |notice| notice.purged = List::default())?;
        shell.write("steward/notice", codec::to_word("notice", &notices));
        shell.refuses("steward announce steward/notice", "would undo a purge");
        shell.run(&format!("steward {line}"))?;
        assert_eq!(archive.chunks(1, "purged")?.len(), 12, "{line}");
        assert_eq!(stored()?.items(stored()?.withdrawn()).count(), 12, "{line}");
    }
    archive.steward("purge --undo 1")?;
    archive.steward("withdraw --undo 1")?;
    archive.has_the_box()
}

/// The first purge has deleted the page that showed this file in the first box.
#[test]
fn a_later_purge_leaves_a_shared_file_that_the_undo_of_an_earlier_one_needs() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    archive.scan("box/bagit.txt", 100)?;
    archive.shell.script("cp -r box other")?;
    archive.add("letters", "other")?;
    let archive = archive.with_a_withdrawn_box()?;
    archive.steward("purge 1")?;
    archive.await_deletion(1)?;
    archive.shell.script("mv steward.purged safe")?;
    archive.steward("withdraw letters/other")?;
    assert!(archive.steward("purge 2 --no-copy")?.contains("other withdrawals (1) have too"));
    archive.steward("purge --undo 1 --copy safe")?;
    archive.steward("withdraw --undo 1")?;
    archive.has_the_box()
}

#[test]
fn forgetting_names_the_copy_of_an_undone_purge_that_has_the_same_chunks() -> Result<()> {
    let archive = Archive::new(&["letters"])?.with_a_withdrawn_box()?;
    for line in
        ["purge 1", "purge --undo 1", "withdraw --undo 1", "withdraw letters/box", "purge 2"]
    {
        archive.steward(line)?;
    }
    let said = archive.shell.script("sectionstore steward purge --forget 2 --yes 2>&1")?;
    assert!(said.contains("until `steward purge --forget 1`"), "{said}");
    archive.steward("purge --forget 1")?;
    assert!(!archive.shell.path("steward.purged").exists());
    Ok(())
}

/// The first copy lies in a safe, so the second purge makes another.
#[test]
fn an_undo_and_forgetting_tell_of_the_part_that_another_folder_has() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    archive.scan("box/first", 3000)?;
    archive.add("letters", "box")?;
    let archive = archive.with_a_withdrawn_box()?;
    let shell = &archive.shell;
    let purge = |line| shell.script(&format!("sectionstore steward purge 1 {line} --yes 2>&1"));
    archive.steward("purge 1")?;
    shell.script("mv steward.purged safe")?;
    archive.steward("purge 1 --versions 1..")?;
    let said = purge("--forget --copy safe")?;
    assert!(said.contains("this copy lacks 1 chunk "), "{said}");
    let said = purge("--undo")?;
    assert!(said.contains("this copy lacks 12 chunks") && said.contains("only a part"), "{said}");
    Ok(())
}

#[test]
fn a_purge_without_a_copy_names_the_copy_that_an_earlier_one_has_made() -> Result<()> {
    let archive = Archive::new(&["letters"])?.with_a_withdrawn_box()?;
    archive.steward("purge 1")?;
    archive.steward("purge --undo 1")?;
    let said = archive.shell.script("sectionstore steward purge 1 --no-copy --yes 2>&1")?;
    assert!(said.contains("until `steward purge --forget 1`"), "{said}");
    Ok(())
}

#[test]
fn a_backup_replaces_the_stewards_key_although_its_purge_has_been_undone_since() -> Result<()> {
    for is_given_back in [false, true] {
        let archive = Archive::new(&["letters"])?.with_a_withdrawn_box()?;
        archive.steward("purge 1")?;
        // This takes the purged chunks off the steward's list.
        archive.steward("withdraw --again")?;
        archive.shell.script("cp -aL steward later")?;
        archive.steward("purge --undo 1")?;
        let replace = "replace-key steward --lift --dir later";
        if is_given_back {
            archive.steward("withdraw --undo 1")?;
            let said = archive.steward(replace).unwrap_err().to_string();
            assert!(said.contains("Undone in the network: withdrawal 1 "), "{said}");
        }
        archive.steward(&format!("{replace} --take-down all"))?;
        archive.refuses_the_box();
        archive.steward("withdraw --undo 1 --dir later")?;
        archive.has_the_box()?;
    }
    Ok(())
}
