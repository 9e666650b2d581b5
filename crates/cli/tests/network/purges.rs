//! What a withdrawal and a purge must leave alone, whatever publishers do to steer them.

mod catalog;
mod churn;
mod copies;
mod doubts;
mod histories;
mod lasting;
mod missed;
mod nameless;
mod old_copies;
mod outages;
mod published;
mod refused;
mod repeated;
mod rough_histories;
mod stolen;
mod undone;

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Context, Result};
use sectionstore_client::Link;
use sectionstore_lab::{Network, Node, wait_for, wait_until};
use sectionstore_protocol::notice::{List, StewardKey};
use sectionstore_protocol::{Address, Grant, Ticket, codec};
use serde_json::json;

use crate::shell::Shell;
use crate::{crafted, start};

struct Archive {
    network: Network,
    shell: Shell,
}

impl Archive {
    /// With a file `NAME.grant` for each of `names`.
    fn new(names: &[&str]) -> Result<Self> {
        Self::of(start("--nodes 5 --elders 4 --gateways 0 --chunk-kib 4"), names)
    }

    fn of(network: Network, names: &[&str]) -> Result<Self> {
        let shell = Shell::of(&network);
        std::os::unix::fs::symlink(network.dir().join("steward"), shell.path("steward"))?;
        for name in names {
            shell.write(
                &format!("{name}.grant"),
                shell.run(&format!("steward grant --name {name}"))?,
            );
        }
        Ok(Self { network, shell })
    }

    /// Makes a file of random bytes, and the folders on the way.
    fn scan(&self, path: &str, bytes: usize) -> Result<()> {
        let make = format!("mkdir -p $(dirname {path}); head -c {bytes} /dev/urandom > {path}");
        self.shell.script(&make).map(drop)
    }

    /// Puts a folder at the same path of `name`, and gives the new version's link.
    fn add(&self, name: &str, folder: &str) -> Result<String> {
        self.shell.run(&format!("put {folder} --into {name}/{folder} --grant {name}.grant"))
    }

    /// As if the withdrawals so far were a minute old, so that no purge waits for gateways' notes.
    fn age(&self) -> Result<()> {
        let file = self.shell.path("steward/withdrawals.json");
        if let Ok(noted) = fs::read_to_string(&file) {
            fs::write(file, noted.replace("\"signed_at", "\"was_signed_at"))?;
        }
        Ok(())
    }

    /// The withdrawals are [old](Self::age) before it and after it.
    fn steward(&self, line: &str) -> Result<String> {
        self.age()?;
        let said = self.shell.run(&format!("steward {line} --yes"));
        self.age().and(said)
    }

    /// All that a steward's command prints, which must end with this `code`.
    fn says(&self, line: &str, code: u8) -> Result<String> {
        self.age()?;
        self.shell.script(&format!(
            "code=0; sectionstore steward {line} --yes 2>&1 || code=$?; [[ $code == {code} ]]"
        ))
    }

    /// What a withdrawal prints that is signed, and fails as a path stays readable.
    fn withdraw_in_vain(&self, what: &str) -> Result<String> {
        let said =
            self.shell.script(&format!("! sectionstore steward withdraw {what} --yes 2>&1"))?;
        assert!(said.contains("is signed, but") && said.contains("stays readable"), "{said}");
        Ok(said)
    }

    /// The chunks that a withdrawal has `which`: withdrawn or purged.
    fn chunks(&self, number: u64, which: &str) -> Result<BTreeSet<String>> {
        let listed = self.shell.json("steward withdraw --list")?;
        let all = listed["withdrawals"].as_array().context("no list")?;
        let it = all.iter().find(|it| it["number"] == number).context("no such withdrawal")?;
        Ok(serde_json::from_value(it[which].clone())?)
    }

    /// Purges a withdrawal, waits until the copies are gone, and gives back what is left of it.
    fn purge(&self, number: u64, flags: &str) -> Result<BTreeSet<String>> {
        self.steward(&format!("purge {number} {flags}"))?;
        let purged = self.await_deletion(number)?;
        self.steward(&format!("withdraw --undo {number}"))?;
        Ok(purged)
    }

    /// The flag that names each record which `withdraw --list` shows for a withdrawal.
    fn all_links(&self, number: u64) -> Result<&'static str> {
        self.shell.write("links", self.shell.run(&format!("steward withdraw --list {number}"))?);
        Ok("--links links")
    }

    /// Waits until no node has what a withdrawal has had purged, and gives that.
    fn await_deletion(&self, number: u64) -> Result<BTreeSet<String>> {
        let purged = self.chunks(number, "purged")?;
        wait_until("no copy", || {
            Ok(!self.network.census()?.chunks().iter().any(|c| purged.contains(&c.to_string())))
        })?;
        Ok(purged)
    }

    /// Waits until `what` can be read, and has the bytes of `file`.
    fn has(&self, what: &str, file: &str) -> Result<()> {
        let get = format!("sectionstore get {what} -o - | cmp - {file}");
        wait_for(what, || self.shell.script(&get)).map(drop)
    }

    fn address(&self, file: &str) -> Result<String> {
        Ok(Address::of_chunk(&fs::read(self.shell.path(file))?).to_string())
    }
}

fn copy(node: &Node, chunk: &str) -> std::path::PathBuf {
    node.dir.join("chunks").join(chunk)
}

/// A folder whose one entry is a folder that was never saved.
fn unreadable_folder(archive: &Archive) -> Result<Link> {
    let memory = sectionstore_client::testing::Memory::new(4096);
    let link = memory.save_repetitive(&[1, 3]);
    archive.shell.write("page", &memory.state().chunks[&link.top()[0]]);
    archive.shell.run("put page")?;
    Ok(link)
}

/// No command here names `archive`, or a link of anything in it.
#[test]
fn purge_takes_another_name() -> Result<()> {
    let archive = Archive::new(&["archive", "drafts", "oops"])?;
    for year in ["1911", "1912", "1913"] {
        archive.scan(&format!("{year}/page"), 20_000)?;
        archive.add("archive", year)?;
    }
    archive.shell.run("cp archive/1912 drafts/1912 --grant drafts.grant")?;
    archive.shell.run("cp archive/1913 oops --grant oops.grant")?;
    archive.scan("strangers/illegal", 3000)?;
    archive.shell.script("cp -r 1911 strangers/")?;
    let strangers = format!("{}/1911", archive.shell.run("put strangers")?);
    let ways = [("drafts/1912", "1912"), ("oops", "1913"), (&strangers, "1911")];
    for (number, (what, year)) in (1..).zip(ways) {
        let said = archive.withdraw_in_vain(what)?;
        assert!(said.contains("covers 0 chunks, and spares 7"), "{said}");
        assert_eq!(archive.purge(number, "")?, BTreeSet::new());
        archive.has(&format!("archive/{year}/page"), &format!("{year}/page"))?;
    }
    Ok(())
}

#[test]
fn purge_takes_earlier_versions() -> Result<()> {
    let archive = Archive::new(&["archive", "letters"])?;
    archive.scan("1912/page", 20_000)?;
    archive.scan("1913/page", 20_000)?;
    let top = archive.add("archive", "1912")?.parse::<Link>()?.top()[0].to_string();
    archive.add("archive", "1913")?;
    // A small file in a stranger's junk has the bytes of the first version's top manifest.
    let node = archive.network.nodes()?.remove(0);
    let stored = wait_for("a copy", || Ok(fs::read(copy(&node, &top))?))?;
    let is_top = |bytes: &&[u8]| Address::of_chunk(bytes).to_string() == top;
    archive.scan("junk/illegal", 3000)?;
    archive
        .shell
        .write("junk/thumbs", (0..stored.len()).map(|n| &stored[..n]).find(is_top).unwrap());
    archive.steward(&format!("withdraw {}", archive.shell.run("put junk")?))?;
    let purged = archive.purge(1, "")?;
    assert!(!purged.contains(&top) && purged.contains(&archive.address("junk/illegal")?));
    archive.has("archive@1/1912/page", "1912/page")?;

    // The guide's steps for the staff's own grant, if that is stolen.
    for folder in ["box-1", "box-2", "loot"] {
        archive.scan(&format!("{folder}/scan"), 3000)?;
        archive.add("letters", folder)?;
    }
    archive.shell.write("new", archive.shell.run("steward grant --name letters")?);
    archive.steward("revoke letters.grant")?;
    archive.shell.run("restore letters@2 --grant new --yes")?;
    archive.steward("withdraw --written-by letters.grant")?;
    let said = archive.steward("purge 2 --versions 2")?;
    assert!(said.contains("deletes 0 chunks"), "{said}");
    let loot = archive.address("loot/scan")?;
    assert!(!archive.chunks(2, "purged")?.contains(&loot));
    // What the thief's version has goes once that is named.
    archive.steward("purge 2 --versions 3")?;
    assert!(archive.chunks(2, "purged")?.contains(&loot));
    archive.steward("withdraw --undo 2")?;
    archive.has("letters@1/box-1/scan", "box-1/scan")
}

#[test]
fn withdrawal_grows_unseen() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    for file in ["box-18/scan", "box-19/scan", "junk/bad", "junk2/bad", "unrelated", "cited", "one"]
    {
        archive.scan(file, 3000)?;
    }
    archive.shell.script("cp box-18/scan junk/copy; cp cited junk2/copy")?;
    archive.add("letters", "box-18")?;
    archive.add("letters", "box-19")?;
    let put = |what| archive.shell.run(&format!("put {what}"));
    archive.steward(&format!("withdraw {}", put("junk")?))?;
    let approved = archive.chunks(1, "withdrawn")?;
    archive.shell.run("rm letters/box-18 --grant letters.grant --yes")?;
    archive.steward(&format!("withdraw {}", put("unrelated")?))?;
    archive.steward("withdraw --again")?;
    assert_eq!(archive.chunks(1, "withdrawn")?, approved);
    assert_eq!(archive.purge(1, "")?, approved);
    archive.has("letters@1/box-18/scan", "box-18/scan")?;

    // Undoing a withdrawal drops its --spare.
    let cited = put("cited")?;
    archive.steward(&format!("withdraw {} --spare {cited}", put("one")?))?;
    archive.steward(&format!("withdraw {}", put("junk2")?))?;
    archive.steward("withdraw --undo 3")?;
    assert!(!archive.purge(4, "")?.contains(&archive.address("cited")?));
    archive.has(&cited, "cited")
}

/// The first withdrawal may be undone, and must then give back all that it has.
#[test]
fn a_purge_spares_what_lies_under_a_withdrawal_that_is_not_chosen() -> Result<()> {
    let archive = Archive::new(&["letters", "junk"])?;
    archive.scan("box/scan", 3000)?;
    archive.shell.script("cp -r box loot; echo more > loot/more")?;
    archive.add("letters", "box")?;
    archive.add("junk", "loot")?;
    archive.steward("withdraw letters/box")?;
    archive.steward("withdraw junk/loot")?;
    assert!(archive.chunks(2, "withdrawn")?.contains(&archive.address("box/scan")?));
    assert!(!archive.purge(2, "")?.contains(&archive.address("box/scan")?));
    archive.steward("withdraw --undo 1")?;
    archive.has("letters/box/scan", "box/scan")
}

/// A purge notes its chunks in the folder before it signs. It ended in between, and a version has come since.
#[test]
fn a_purge_that_was_never_signed_does_not_ride_on_the_next() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    let Archive { shell, .. } = &archive;
    archive.scan("box/scan", 3000)?;
    archive.scan("illegal", 3000)?;
    archive.add("letters", "box")?;
    shell.script("mkdir moved; cp -r box moved/kept")?;
    archive.steward("withdraw letters/box/scan")?;
    archive.steward(&format!("withdraw {}", shell.run("put illegal")?))?;
    let moved = archive.save_unlisted("moved")?;
    let file = shell.path("steward/withdrawals.json");
    let mut noted: serde_json::Value = serde_json::from_slice(&fs::read(&file)?)?;
    noted["all"][0]["purged"] = std::mem::replace(&mut noted["all"][0]["withdrawn"], json!([]));
    fs::write(&file, noted.to_string())?;
    let grant = fs::read_to_string(shell.path("letters.grant"))?;
    crafted::publish(&archive.network, &grant, "letters", &moved.parse()?)?;

    assert_eq!(archive.purge(2, "")?, [archive.address("illegal")?].into());
    let copies = archive.network.census()?.chunks();
    assert!(copies.contains(&archive.address("box/scan")?.parse()?), "the scan is gone");
    assert_eq!(archive.purge(1, "")?, BTreeSet::new());
    archive.has("letters/kept/scan", "box/scan")
}

/// A purge may have had its last look at any moment, and would then delete what the new path has.
#[test]
fn no_command_gives_a_withdrawn_chunk_a_new_path() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    let edit = |line: &str| format!("{line} --grant letters.grant --yes");
    for file in ["box/in/scan", "box/other", "more/scan"] {
        archive.scan(file, 3000)?;
    }
    archive.add("letters", "box")?;
    archive.add("letters", "more")?;
    archive.steward("withdraw letters/box/in/scan letters@1")?;
    let is_refused = |link| archive.shell.run(&format!("get {link} -o -")).is_err();
    wait_until("the withdrawal", || Ok(is_refused("letters/box/in/scan")))?;
    for line in
        ["mv letters/box/in/scan letters/a", "mv letters/box letters/a", "restore letters@1"]
    {
        let said = archive.shell.run(&edit(line)).expect_err(line).to_string();
        assert!(said.contains("taken down"), "{said}");
    }
    archive.shell.run(&edit("mv letters/box/other letters/other"))?;

    // What is gone for good stands in nobody's way.
    assert!(archive.purge(1, "2")?.contains(&archive.address("box/in/scan")?));
    archive.shell.run(&edit("mv letters/box letters/a")).map(drop)
}

impl Archive {
    fn edit(&self, line: &str) -> Result<String> {
        self.shell.run(&format!("{line} --grant letters.grant --yes --no-wait"))
    }

    /// All paths to the scan are withdrawn, as 1 to 3. The folders of `letters@1` are spared, as the newest
    /// version has them all under `old`.
    fn with_a_withdrawn_version_whose_top_is_spared() -> Result<Self> {
        let archive = Self::new(&["letters"])?;
        archive.scan("old/box/scan", 3000)?;
        archive.scan("old/box/other", 3000)?;
        archive.edit("put old --into letters")?;
        archive.edit("put old --into letters/old")?;
        archive.edit("rm letters/box")?;
        // Without this, restoring a part would make the withdrawn top page of the second version again.
        archive.edit("put old/box/other --into letters/more")?;
        archive.withdraw_in_vain("letters/old/box/scan letters@1 letters@2")?;
        assert!(archive.chunks(1, "withdrawn")?.contains(&archive.address("old/box/scan")?));
        let is_refused = || archive.shell.run("get letters@1/box/scan -o -").is_err();
        wait_until("the withdrawal", || Ok(is_refused()))?;
        Ok(archive)
    }

    /// What a purge of the withdrawals 1 to `last` says, unless it has taken the scan.
    fn purge_sparing(&self, last: u64, scan: &str) -> Result<String> {
        let numbers = String::from_iter((1..=last).map(|number| format!(" {number}")));
        let said = self.steward(&format!("purge{numbers}"))?;
        for number in 1..=last {
            let is_purged = self.chunks(number, "purged")?.contains(&self.address(scan)?);
            assert!(!is_purged, "the scan is purged, although a command can give it a new path");
        }
        Ok(said)
    }
}

#[test]
fn restoring_a_spared_part_gives_no_withdrawn_chunk_a_new_path() -> Result<()> {
    let archive = Archive::with_a_withdrawn_version_whose_top_is_spared()?;
    let said = archive.edit("restore letters@1/box").expect_err("the scan has a new path");
    assert!(said.to_string().contains("taken down"), "{said}");
    archive.edit("restore letters@1/box/other").map(drop)
}

/// No publisher can tell that the version is withdrawn whole, as its top page is not. A `restore` that
/// comes after the purge is one that comes after its last look.
#[test]
fn a_withdrawn_version_that_can_still_be_restored_spares() -> Result<()> {
    let archive = Archive::with_a_withdrawn_version_whose_top_is_spared()?;
    let said = archive.purge_sparing(3, "old/box/scan")?;
    assert!(said.contains("(letters@1) purges nothing that a version has"), "{said}");
    archive.edit("restore letters@1")?;
    archive.steward("withdraw --undo 1")?;
    archive.has("letters/box/scan", "old/box/scan")
}

/// The newest version is withdrawn whole, or a folder in it, while another name has that folder too. Or the
/// scan is named by way of a folder's link. An edit beside the scan takes it out from under each.
#[test]
fn a_purge_spares_what_an_edit_beside_it_would_uncover() -> Result<()> {
    for what in ["letters maps/all/box/scan", "letters/box maps/all/box/scan", "LINK/box/scan"] {
        let archive = Archive::new(&["letters", "maps"])?;
        archive.scan("all/box/scan", 3000)?;
        archive.scan("all/box/other", 3000)?;
        let link = archive.edit("put all --into letters")?;
        archive.add("maps", "all")?;
        match what.strip_prefix("LINK") {
            Some(path) => archive.steward(&format!("withdraw {link}{path}"))?,
            None => archive.withdraw_in_vain(what)?,
        };
        let last = what.split(' ').count() as u64;
        archive.purge_sparing(last, "all/box/scan")?;
        archive.edit("rm letters/box/other")?;

        // The steward has a way out, which no publisher can bar.
        archive.steward("withdraw letters/box/scan maps/all/box/scan")?;
        let all = archive.shell.json("steward withdraw --list")?["withdrawals"].clone();
        let numbers = all.as_array().context("no list")?.iter().map(|it| it["number"].to_string());
        archive.steward(&format!("purge {}", Vec::from_iter(numbers).join(" ")))?;
        assert!(archive.chunks(1, "purged")?.contains(&archive.address("all/box/scan")?), "{what}");
    }
    Ok(())
}

/// Nobody can edit a collection that has no name.
#[test]
fn a_part_of_a_collection_without_a_name_is_purged_by_its_path() -> Result<()> {
    let archive = Archive::new(&[])?;
    archive.scan("box/scan", 3000)?;
    archive.scan("box/other", 3000)?;
    let link = archive.shell.run("put box")?;
    archive.steward(&format!("withdraw {link}/scan --spare {link}"))?;
    assert_eq!(archive.purge(1, "")?, [archive.address("box/scan")?].into());
    Ok(())
}

/// The command has read the version's top page before that was withdrawn.
#[test]
fn no_edit_is_published_of_a_version_that_was_purged_while_the_command_waited() -> Result<()> {
    let archive = Archive::new(&["maps"])?;
    let Archive { shell, .. } = &archive;
    archive.scan("all/north/scan", 3000)?;
    shell.script("mkdir all/south; touch all/south/{1..200}; mkfifo answer")?;
    shell.run("put all --into maps --grant maps.grant")?;
    let line = "script -qec 'sectionstore rm maps/south --grant maps.grant' /dev/null <>answer";
    let edit = shell.start(shell.bash(&format!("{line} || true; echo ended")), "log");
    edit.says("Type yes")?;
    archive.steward("withdraw maps@1")?;
    assert!(archive.purge(1, "")?.contains(&archive.address("all/north/scan")?));
    shell.script("echo yes > answer")?;
    edit.says("ended")?;
    let said = shell.script("cat log")?;
    assert!(!said.contains("Published") && said.contains("taken down"), "{said}");
    Ok(())
}

#[test]
fn no_version_is_restored_that_was_purged_while_the_command_waited() -> Result<()> {
    let archive = Archive::new(&["maps"])?;
    let Archive { shell, .. } = &archive;
    archive.scan("north/scan", 3000)?;
    archive.add("maps", "north")?;
    shell.script("mkdir south; touch south/{1..200}; mkfifo answer")?;
    archive.add("maps", "south")?;
    let line = "script -qec 'sectionstore restore maps@1 --grant maps.grant' /dev/null <>answer";
    let edit = shell.start(shell.bash(&format!("{line} || true; echo ended")), "log");
    edit.says("Type yes")?;
    archive.steward("withdraw maps@1")?;
    assert_eq!(archive.purge(1, "")?.len(), 1, "the top page");
    shell.script("echo yes > answer")?;
    edit.says("ended")?;
    let said = shell.script("cat log")?;
    assert!(!said.contains("Published") && said.contains("taken down"), "{said}");
    archive.has("maps/north/scan", "north/scan")
}

/// Saving a version's own chunks can wait for ten minutes, which is time for a withdrawal and a purge.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn nothing_is_published_that_was_withdrawn_while_its_version_waited_to_be_saved() -> Result<()> {
    let archive = Archive::new(&["maps"])?;
    let Archive { network, shell } = &archive;
    archive.scan("north/scan", 3000)?;
    archive.add("maps", "north")?;
    shell.script("mkdir south; touch south/{1..200}; mkfifo answer")?;
    archive.add("maps", "south")?;
    // This makes the top page of `maps@1` again. Its question holds it up until the quorum is gone.
    let line = "script -qec 'sectionstore rm maps/south --grant maps.grant' /dev/null <>answer";
    let edit = shell.start(shell.bash(&format!("{line} || true; echo ended")), "log");
    edit.says("Type yes")?;
    let elders = network.settle()?.elders().into_iter().take(2);
    let off = elders.map(|elder| network.node(&elder)).collect::<Result<Vec<_>>>()?;
    off.iter().try_for_each(|node| network.kill(node))?;
    shell.script("echo yes > answer")?;
    edit.says("waiting for the root section")?;
    shell.delivers("steward withdraw maps@1 --yes")?;
    wait_until("the withdrawal", || Ok(shell.run("get maps@1/north/scan -o -").is_err()))?;
    network.restart(&off)?;
    edit.says("ended")?;
    let said = shell.script("cat log")?;
    assert!(!said.contains("Published") && said.contains("taken down"), "{said}");
    archive.has("maps/north/scan", "north/scan")
}

/// Publishers keep away only from what the network has withdrawn.
#[test]
fn a_purge_deletes_nothing_that_the_network_still_serves() -> Result<()> {
    let archive = Archive::new(&[])?;
    archive.scan("scan", 3000)?;
    let link = archive.shell.run("put scan")?;
    archive.shell.script("cp -aL steward backup")?;
    archive.steward(&format!("withdraw {link}"))?;
    archive.shell.run("steward relays --none --dir backup --lift")?;
    archive.has(&link, "scan")?;
    archive.shell.refuses("steward purge 1 --yes", "withdraw --again");
    archive.steward("withdraw --again --overrule --take-down all")?;
    assert_eq!(archive.purge(1, "")?.len(), 1);
    Ok(())
}

/// As if the version had been decided just after the steward had withdrawn its record, unsaved, as junk.
#[test]
fn a_name_stays_open_although_a_versions_record_is_withdrawn() -> Result<()> {
    let archive = Archive::of(start("--nodes 5 --elders 4 --chunk-kib 4"), &["maps"])?;
    let Archive { network, shell } = &archive;
    archive.scan("box/scan", 3000)?;
    archive.scan("junk", 300)?;
    archive.add("maps", "box")?;
    let second = shell.json("mv maps/box maps/moved --grant maps.grant")?;
    let record: Address = second["record"].as_str().context("no record")?.parse()?;
    let junk = shell.run("put junk")?;

    let ticket: Ticket = network.dev()?.ticket.parse()?;
    let (id, mut notices) = (sectionstore_protocol::Network::new(ticket.genesis)?, ticket.notices);
    let key: StewardKey = codec::from_word("stewardkey", &shell.script("cat steward/key")?)?;
    let (list, pieces) = List::new([record.0, archive.address("junk")?.parse::<Address>()?.0]);
    notices.amend_steward(&id, &key.secret, |notice| notice.withdrawn = list)?;
    notices.add_pieces(&pieces);
    shell.write("notice", codec::to_word("notice", &notices));
    shell.run("steward announce notice")?;
    let url = network.dev()?.gateways.remove(0).url;
    let status = format!("curl -sL -o /dev/null -w '%{{http_code}}' {url}/a/{junk}");
    wait_until("the withdrawal", || Ok(shell.script(&status)? == "451"))?;

    archive.has("maps@1/box/scan", "box/scan")?;
    shell.run("mv maps/moved maps/box --grant maps.grant")?;
    for path in ["maps/box", "maps@2/moved", "maps@1/box"] {
        shell.script(&format!("curl -sfL {url}/c/{path}/scan | cmp - box/scan"))?;
    }
    Ok(())
}

/// One copy goes missing, and the thief writes it again before repair does. The other holders are off.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn written_by_one_answer() -> Result<()> {
    let network = start("--nodes 7 --elders 1 --gateways 0 --chunk-kib 4");
    let (archive, mut copies) = (Archive::of(network, &[])?, Vec::new());
    let Archive { network, shell } = &archive;
    shell.write("stolen", shell.run("steward grant")?);
    let (map, nodes) = (network.settle()?, network.nodes()?);
    // Without its one elder, the section cannot replace the silent holders.
    let mut draws = 0..200;
    let holders = loop {
        // An elder that is alone in its half of the addresses is first or last for every chunk.
        if draws.next().is_none() {
            drop(archive);
            return written_by_one_answer();
        }
        archive.scan("letter", 3000)?;
        let holders = map.holders(&archive.address("letter")?.parse()?);
        if holders[1..].iter().any(|holder| map.elders().contains(holder)) {
            break holders.iter().map(|holder| network.node(holder)).collect::<Result<Vec<_>>>()?;
        }
    };
    let chunk = archive.address("letter")?;
    // The thief's copy is made first, so that there is no race to win.
    for grant in ["--grant stolen", ""] {
        shell.run(&format!("put letter {grant}"))?;
        network.await_copies(&[chunk.parse()?].into(), nodes.len())?;
        copies.push(fs::read(copy(&holders[0], &chunk))?);
        if copies.len() == 1 {
            network.nodes()?.iter().try_for_each(|node| network.kill(node))?;
            nodes.iter().try_for_each(|node| fs::remove_file(copy(node, &chunk)))?;
            network.restart(&nodes)?;
            network.settle()?;
        }
    }
    assert_ne!(copies[0], copies[1]);
    fs::write(copy(&holders[0], &chunk), &copies[0])?;
    holders[1..].iter().try_for_each(|holder| network.kill(&network.node(&holder.address)?))?;
    let withdraw = "steward withdraw --written-by stolen --force --yes";
    let said = shell.delivers(withdraw)?;
    assert!(said.contains("covers 0 chunks") && said.contains("leaves out"), "{said}");

    // Nor is one holder enough if no spare contradicts it.
    for spare in nodes.iter().filter(|node| holders.iter().all(|it| it.address != node.address)) {
        fs::write(copy(spare, &chunk), &copies[0])?;
    }
    let said = shell.delivers(withdraw)?;
    assert!(said.contains("covers 0 chunks") && said.contains("leaves out"), "{said}");
    Ok(())
}

#[test]
fn purge_bans_empty_folders() -> Result<()> {
    let archive = Archive::new(&["letters"])?;
    archive.shell.script("mkdir -p bad/empty box/not-yet-scanned; echo 19 > box/index")?;
    for file in ["bad/scan", "box/blank"] {
        archive.scan(file, 4096)?;
        let white = "head -c 4096 /dev/zero | tr '\\0' '\\377'";
        archive.shell.script(&format!("({white}; head -c 6000 /dev/zero) >> {file}"))?;
    }
    archive.steward(&format!("withdraw {}", archive.shell.run("put bad")?))?;
    assert_eq!(archive.purge(1, "")?.len(), 2, "only the folder's page and the random bytes");
    archive.add("letters", "box")?;
    archive.has("letters/box/blank", "box/blank")
}

/// Every edit that makes a folder also saves the page of an empty one, which no version uses.
#[test]
fn empty_folder_taken_down() -> Result<()> {
    let archive = Archive::new(&["letters", "maps"])?;
    let Archive { network, shell } = &archive;
    // `dev` has made a name already, so that page would otherwise bear its stamp.
    let memory = sectionstore_client::testing::Memory::new(4096);
    let (empty, nodes) = (memory.save_folder([]).top()[0].to_string(), network.nodes()?);
    nodes.iter().try_for_each(|node| network.kill(node))?;
    nodes.iter().for_each(|node| drop(fs::remove_file(copy(node, &empty))));
    network.restart(&nodes)?;
    network.settle()?;
    shell.script("mkdir -p box-1 junk/empty new/to-do; echo a | tee box-1/a > new/c")?;
    archive.add("letters", "box-1")?;
    shell.run("put junk --grant letters.grant")?;
    archive.steward("withdraw --written-by letters.grant")?;
    assert!(!archive.chunks(1, "withdrawn")?.contains(&empty));
    archive.steward(&format!("purge 1 {}", archive.all_links(1)?))?;
    archive.add("maps", "new")?;
    shell.run("rm letters/box-1/a --grant letters.grant --yes").map(drop)
}

/// A publisher signs his next version, and lists its record among his junk, whether or not he saves it.
/// One elder can have it decided at any time, and all earlier versions are then found through it.
#[test]
fn what_could_be_a_versions_record_is_never_purged() -> Result<()> {
    let archive = Archive::new(&["maps"])?;
    let Archive { network, shell } = &archive;
    let id = sectionstore_protocol::Network::new(network.dev()?.ticket.parse::<Ticket>()?.genesis)?;
    let grant: Grant = fs::read_to_string(shell.path("maps.grant"))?.parse()?;
    let record = |time| grant.version(&id, None, "link".into(), time).unwrap().version.encode();
    archive.scan("junk/illegal", 3000)?;
    shell.write("junk/saved", record(1));
    archive.steward(&format!("withdraw {}", shell.run("put junk")?))?;
    assert!(!archive.chunks(1, "withdrawn")?.contains(&archive.address("junk/saved")?));
    assert_eq!(archive.purge(1, "")?.len(), 2);

    // This link claims that it is a whole chunk of a file.
    let unsaved = Address::of_chunk(&record(2));
    let link = codec::to_word("link", &(0u8, 4096u64, vec![unsaved]));
    archive.steward(&format!("withdraw {link}"))?;
    shell.refuses("steward purge 2 --yes", "what cannot be read is not purged");
    assert_eq!(archive.chunks(2, "purged")?, BTreeSet::new());
    Ok(())
}

#[test]
fn a_purge_waits_for_a_version_that_cannot_be_read_until_the_steward_gives_it_up() -> Result<()> {
    let archive = Archive::new(&["mine"])?;
    let grant = fs::read_to_string(archive.shell.path("mine.grant"))?;
    crafted::publish(&archive.network, &grant, "mine", &unreadable_folder(&archive)?)?;
    archive.scan("box/scan", 3000)?;
    archive.shell.run("put box --into mine --grant mine.grant --yes")?;
    archive.scan("illegal", 3000)?;
    archive.steward(&format!("withdraw {}", archive.shell.run("put illegal")?))?;
    archive.shell.refuses("steward purge 1 --yes", "add --give-up mine@1 (");
    archive.shell.refuses("steward purge 1 --yes --give-up mine@2", "add --give-up mine@1 (");
    assert_eq!(archive.purge(1, "--give-up mine@1")?, [archive.address("illegal")?].into());

    // A version whose manifests have been purged holds up no later purge.
    archive.steward("withdraw mine@2")?;
    archive.purge(2, "--give-up mine")?;
    archive.scan("illegal", 3000)?;
    archive.steward(&format!("withdraw {}", archive.shell.run("put illegal")?))?;
    assert_eq!(archive.purge(3, "--give-up mine@1")?.len(), 1);
    Ok(())
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_purge_is_refused_without_a_quorum_and_after_a_re_founding() -> Result<()> {
    let archive = Archive::of(start("--nodes 8 --elders 4 --gateways 0 --refound-after 10"), &[])?;
    let Archive { network, shell } = &archive;
    archive.scan("illegal", 3000)?;
    archive.steward(&format!("withdraw {}", shell.run("put illegal")?))?;
    for elder in network.settle()?.elders().into_iter().take(2) {
        network.kill(&network.node(&elder)?)?;
    }
    shell.refuses("steward purge 1 --yes", "too few elders answer");
    wait_until("a re-founding", || Ok(archive.steward("refound /").is_ok()))?;
    network.settle()?;
    shell.refuses("steward purge 1 --yes", "add --after-refounding");
    assert_eq!(archive.purge(1, "--after-refounding")?.len(), 1);
    Ok(())
}
