//! Withdrawing and purging on real processes, as `docs/takedowns.md` says.

use std::collections::BTreeSet;
use std::fs;

use anyhow::Result;
use sectionstore_lab::{Address, Network, wait_for, wait_until};

use crate::BINARY;
use crate::guide::Guide;
use crate::shell::{Job, Shell};

/// The collection `letters`, of two bags, in its second version.
struct Archive {
    network: Network,
    shell: Shell,
    guide: Guide,
}

impl Archive {
    fn new() -> Result<Self> {
        let network = Network::start(BINARY, "--nodes 8 --elders 4 --chunk-kib 4")?;
        let (shell, mut guide) = (Shell::of(&network), Guide::open("docs/takedowns.md"));
        std::os::unix::fs::symlink(network.dir().join("steward"), shell.path("steward"))?;
        shell.write("grant", shell.run("steward grant --name letters")?);
        guide.fill("sectionstore rm", "sectionstore rm --grant grant");
        for bag in ["box-17", "box-18"] {
            shell.script(&format!("mkdir {bag}; head -c 100000 /dev/urandom > {bag}/scan"))?;
            shell.write(&format!("{bag}/bagit.txt"), "BagIt-Version: 1.0\n");
            shell.run(&format!("put {bag} --into letters/{bag} --grant grant"))?;
        }
        Ok(Self { network, shell, guide })
    }

    fn follow(&mut self, command: &str) -> Result<String> {
        self.shell.script(&self.guide.take(command))
    }

    /// Waits until the gateway gives this status for each of the paths.
    fn gives(&self, status: &str, paths: &[&str]) -> Result<()> {
        let url = &self.network.dev()?.gateways[0].url;
        paths.iter().try_for_each(|path| {
            let curl = format!("curl -sL -o /dev/null -w '%{{http_code}}' '{url}{path}'");
            wait_until(&format!("{status} for {path}"), || Ok(self.shell.script(&curl)? == status))
        })
    }

    fn is_refused(&self, what: &str) -> Result<()> {
        wait_until("the nodes' refusal", || {
            let get = format!("rm -rf got; ! sectionstore get {what} -o got 2>&1");
            Ok(self.shell.script(&get).is_ok_and(|said| said.contains("taken down")))
        })
    }

    /// A `put` would give the same, but make it a record of its own, which spares.
    fn link(&self, what: &str) -> Result<String> {
        self.shell.script("rm -rf got")?;
        let got = self.shell.json(&format!("get {what} -o got"))?;
        Ok(serde_json::from_value(got["link"].clone())?)
    }

    fn chunks(&self, file: &str) -> Result<BTreeSet<Address>> {
        let address = |chunk| sectionstore_protocol::Address::of_chunk(chunk).to_string().parse();
        let bytes = fs::read(self.shell.path(file))?;
        bytes.chunks(4096).map(address).collect()
    }
}

#[test]
fn a_withdrawn_bag_is_refused_to_all_repaired_meanwhile_and_comes_back_whole() -> Result<()> {
    let mut archive = Archive::new()?;
    let own = format!("/a/{}", archive.link("letters/box-17/scan")?);
    let scan = ["/c/letters/box-17/scan", "/c/letters@1/box-17/scan?view", &own];
    archive.gives("200", &scan)?;
    let shown = archive.shell.script("! sectionstore steward withdraw letters/box-17 2>&1")?;
    assert!(shown.contains("covers 27 chunks") && shown.contains("add --yes"), "{shown}");
    assert_eq!(archive.shell.run("steward withdraw --list")?, "Nothing is withdrawn.");
    let said = archive.follow("withdraw letters")?;
    assert!(said.contains(archive.guide.fenced("text").trim()), "{said}");
    archive.gives("451", &scan)?;
    archive.gives("200", &["/c/letters/box-18/bagit.txt", "/c/letters/box-18/scan"])?;
    archive.is_refused("letters/box-17/scan")?;
    let said = archive.shell.script("! sectionstore get letters -o rest 2>&1")?;
    assert!(said.contains("taken down") && said.ends_with("rest/box-17\""), "{said}");
    archive.shell.script("diff -r box-18 rest/box-18 && test ! -e rest/box-17/scan")?;
    assert!(archive.shell.refuses("put box-17", "taken down").contains("box-17/scan"));
    assert!(archive.shell.run("audit letters")?.contains("TAKEN DOWN \"box-17/\""));

    // Once no other bag needs the file that they share, it goes too. It comes back with either.
    let shared = format!("/a/{}", archive.link("letters/box-18/bagit.txt")?);
    archive.shell.run("steward withdraw letters/box-18 --yes")?;
    archive.gives("451", &[&shared])?;
    archive.shell.run("steward withdraw --undo 2 --yes")?;
    archive.gives("200", &[&shared, "/c/letters/box-18/scan"])?;
    archive.follow(" rm ")?;
    archive.follow("--again")?;
    let purge = archive.guide.take("purge 1");

    archive.network.kill(&archive.network.nodes()?[7])?;
    archive.network.add(2)?;
    archive.network.await_copies(&archive.chunks("box-17/scan")?, 5)?;
    archive.network.await_repair("a sound audit", || archive.shell.run("audit"))?;
    archive.is_refused("letters@2/box-17/scan")?;
    assert!(archive.follow("--list")?.contains("letters@2/box-17: 27 chunks withdrawn"));
    archive.shell.script("sed -i s/signed_at/was_signed_at/g steward/withdrawals.json")?;
    assert!(wait_for("the purge", || archive.shell.script(&purge))?.contains("deletes 27 chunks"));
    archive.follow("purge --undo")?;
    archive.follow("purge --forget")?;
    archive.gives("451", &scan[1..])?;
    archive.follow("withdraw --undo")?;
    archive.gives("200", &scan[1..])?;
    wait_until("the bag", || Ok(archive.shell.run("get letters@2/box-17 -o back").is_ok()))?;
    archive.shell.script("diff -r box-17 back").map(drop)
}

#[test]
fn what_a_thief_has_written_is_purged_but_for_what_a_collection_uses() -> Result<()> {
    let mut archive = Archive::new()?;
    let shell = &archive.shell;
    shell.write("stolen-grant", shell.run("steward grant")?);
    shell.script(
        "mkdir loot; for f in loot/junk loot/used honest; do head -c 9000 /dev/urandom > $f; done",
    )?;
    shell.script("cp box-18/scan loot/")?;
    let (loot, honest) = (shell.run("put loot --grant stolen-grant")?, shell.run("put honest")?);
    let used = shell.run("put loot/used --grant stolen-grant")?;
    shell.run(&format!("cp {used} letters/used --grant grant"))?;
    shell.run("rm letters/used --grant grant --yes")?;
    shell.run("steward withdraw letters/box-17 --yes")?;
    let said = archive.follow("--written-by")?;
    assert!(said.contains("no collection uses) covers 7 chunks"), "{said}");
    archive.gives("451", &[&format!("/a/{loot}/"), &format!("/a/{used}")])?;

    // A version that comes between the withdrawal and the purge has one of the files.
    archive.shell.run("restore letters@3 --grant grant --yes")?;
    let (off, junk) = (archive.network.nodes()?.remove(7), archive.chunks("loot/junk")?);
    archive.network.kill(&off)?;
    archive.guide.fill("--versions 3..4", "--versions letters@1");
    archive.follow("--list 2")?;
    let said = archive.follow("purge 2")?;
    assert!(said.contains("deletes 4 chunks. 3 stay withdrawn"), "{said}");
    archive.network.restart(&[off])?;
    wait_until("no copy", || Ok(archive.network.census()?.chunks().is_disjoint(&junk)))?;
    archive.shell.refuses("put loot/junk", "taken down");

    archive.shell.run("steward withdraw --undo 2 --yes")?;
    archive
        .gives("200", &["/c/letters/used", "/c/letters/box-18/scan", &format!("/a/{honest}")])?;
    archive.gives("451", &[&format!("/a/{loot}/junk"), "/c/letters/box-17/scan"])?;
    archive.network.await_repair("a sound audit", || archive.shell.run("audit")).map(drop)
}

#[test]
fn a_stolen_grant_is_revoked_its_version_undone_and_its_files_withdrawn() -> Result<()> {
    let mut archive = Archive::new()?;
    let shell = &archive.shell;
    shell.write("loot", shell.run("steward grant --name letters --label stolen-grant")?);
    shell.script("head -c 9000 /dev/urandom > junk; echo more > more")?;
    shell.run("put junk --into letters/box-18 --grant loot")?;
    let bare = format!("/a/{}", shell.run("put more --grant loot")?);
    archive.gives("200", &["/c/letters/box-18/junk", &bare])?;
    let said = shell.script("! sectionstore steward withdraw --written-by stolen-grant 2>&1")?;
    for words in ["has not revoked", "the newest version of letters", "covers 1 chunk."] {
        assert!(said.contains(words), "{said}");
    }

    archive.follow("steward revoke")?;
    let thief = archive.follow("log letters")?.split_whitespace().nth(3).unwrap().to_owned();
    wait_until("the revocation", || {
        let said =
            archive.shell.script("date +%s%N > new; ! sectionstore put new --grant loot 2>&1");
        Ok(said.is_ok_and(|said| said.contains("revoked")))
    })?;
    let said = archive.shell.script("! sectionstore rm letters/box-17 --grant loot --yes 2>&1")?;
    assert!(said.contains("has been revoked"), "{said}");
    archive.shell.write("new-grant", archive.shell.run("steward grant --name letters")?);
    archive.follow("restore letters")?;
    let listed = format!("! sectionstore steward withdraw --written-by {thief} --json");
    let listed: serde_json::Value = serde_json::from_str(&archive.shell.script(&listed)?)?;
    let listed = listed["withdrawals"][0]["withdrawn"].as_array().unwrap();
    assert!(archive.chunks("junk")?.iter().all(|chunk| listed.contains(&chunk.to_string().into())));
    assert!(archive.follow("--written-by")?.contains(&format!("covers {} chunks", listed.len())));
    archive.gives("451", &["/c/letters@3/box-18/junk", &bare])?;
    archive.gives("200", &["/c/letters/box-18/scan", "/c/letters@2/box-17/scan"])?;
    assert_eq!(archive.shell.run("log letters")?.lines().count(), 4);
    archive.shell.script("sectionstore get letters -o back && diff -r box-18 back/box-18").map(drop)
}

#[test]
fn a_purge_whose_copy_does_not_fit_its_disk_deletes_nothing_and_leaves_no_part() -> Result<()> {
    let archive = Archive::new()?;
    let shell = &archive.shell;
    shell.run("steward withdraw letters/box-17 --yes")?;
    shell.script("sed -i s/signed_at/was_signed_at/g steward/withdrawals.json; mkdir stick")?;
    let said = shell.script(
        "unshare -m sh -ec 'mount -t tmpfs -o size=64k none stick
         ! sectionstore steward purge 1 --copy stick --yes 2>&1; test -z \"$(ls -A stick)\"'",
    )?;
    assert!(said.contains("nothing is purged, as the copy cannot be saved in"), "{said}");
    shell.run("steward withdraw --undo 1 --yes")?;
    wait_for("the bag", || {
        shell.script("rm -rf got; sectionstore get letters/box-17 -o got; diff -r got box-17")
    })
    .map(drop)
}

/// `--overrule` takes over what the network's notice withdraws, and that may be a thief's.
#[test]
fn what_another_copy_of_the_stewards_folder_has_withdrawn_is_not_purged() -> Result<()> {
    let archive = Archive::new()?;
    let shell = &archive.shell;
    shell.script("cp -rL steward thief; head -c 9000 /dev/urandom > cited")?;
    let cited = shell.run("put cited")?;
    shell.run(&format!("steward withdraw {cited} --dir thief --yes"))?;
    shell.run("steward withdraw letters/box-17 --overrule --yes")?;
    assert!(shell.run("steward withdraw --list")?.contains("2  chunks that were withdrawn with"));
    shell.refuses("steward purge 2 --yes", "may be a thief's");
    shell.run("steward withdraw --undo 2 --yes")?;
    wait_until("the record", || Ok(shell.run(&format!("get {cited} -o back")).is_ok()))
}

/// Runs a command in a terminal. "Yes" is typed once there is a file `go`, and then it prints "ended".
fn until_it_asks(shell: &Shell, line: &str) -> Result<Job> {
    let types_yes = "timeout 600 sh -c 'until [ -e go ]; do sleep 0.1; done; echo yes'";
    let line = format!("{types_yes} | script -qec 'sectionstore {line}' /dev/null || true");
    let job = shell.start(shell.bash(&format!("{line}; echo; echo ended")), "log");
    job.says("Type yes")?;
    Ok(job)
}

/// A stranger's folder has a folder that a long `put` has saved too, but not yet published.
#[test]
fn a_put_publishes_nothing_that_was_purged_while_it_ran() -> Result<()> {
    let archive = Archive::new()?;
    let shell = &archive.shell;
    shell.script("mkdir new; head -c 3000 /dev/urandom > new/scan")?;
    // So that it removes enough to ask.
    shell.script("mkdir many; touch many/{a..z}")?;
    shell.run("put many --into letters/many --grant grant")?;
    let put = until_it_asks(shell, "put new --into letters --grant grant")?;
    shell.script("mkdir junk; cp -r new junk/; echo bad > junk/bad")?;
    shell.run(&format!("steward withdraw {} --yes", shell.run("put junk")?))?;
    assert!(shell.run("steward purge 1 --yes --whoever-saved")?.contains("deletes 4 chunks"));
    let scan = archive.chunks("new/scan")?;
    wait_until("no copy", || Ok(archive.network.census()?.chunks().is_disjoint(&scan)))?;
    shell.write("go", "");
    put.says("ended")?;
    assert_eq!(shell.run("log letters")?.lines().count(), 3, "a version lacks its scan");
    assert_eq!(put.count("taken down"), 1);
    Ok(())
}

/// The command waits for "yes" as long as the steward likes.
#[test]
fn purge_races_a_version() -> Result<()> {
    let archive @ Archive { network, shell, .. } = &Archive::new()?;
    shell.script("mkdir -p draft/in; head -c 9000 /dev/urandom > draft/in/scan")?;
    shell.script("echo bad > draft/bad")?;
    let draft = shell.run("put draft")?;
    let saved = archive.link(&format!("{draft}/in"))?;
    shell.run(&format!("steward withdraw {draft} --yes"))?;
    let purge = until_it_asks(shell, "steward purge 1")?;
    // As by a `put --into` that had sent these chunks before they were withdrawn.
    let grant = shell.run("steward grant --name drafts")?;
    crate::crafted::publish(network, &grant, "drafts", &saved.parse()?)?;
    shell.write("go", "");
    purge.says("ended")?;
    assert_eq!(purge.count("has been published meanwhile"), 1);
    shell.run("steward withdraw --undo 1 --yes")?;
    wait_until("the scan", || {
        Ok(shell.script("sectionstore get drafts/scan -o - | cmp - draft/in/scan").is_ok())
    })
}
