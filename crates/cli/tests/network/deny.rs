//! The deny list on real processes, under load and faults.

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result};
use sectionstore_lab::wait_until;

use crate::shell::Shell;
use crate::start;
use crate::transfer::{destroy, random};

#[test]
#[ignore = "slow: .ci/run runs it"]
fn nothing_denied_is_served_and_nothing_spared_refused_while_the_list_changes_and_nodes_stop()
-> Result<()> {
    let network = start("--nodes 7 --elders 4 --chunk-kib 4");
    let (shell, scan) = (Shell::of(&network), random(100_000));
    for (bag, scan) in [("a", &scan[..]), ("b", &scan[1..])] {
        fs::create_dir_all(shell.path(&format!("hostile/real/{bag}")))?;
        shell.write(&format!("hostile/real/{bag}/bagit.txt"), "BagIt-Version: 1.0\n");
        shell.write(&format!("hostile/real/{bag}/scan"), scan);
    }
    shell.write("longer", [&scan[..], b"!"].concat());
    let put = |path: &str| shell.run(&format!("put {path}"));
    let (root, hostile) = (put("hostile/real")?, put("hostile")?);
    let denied = [format!("{root}/a/scan"), put("hostile/real/a/scan")?, put("longer")?];
    let spared = [format!("{root}/b/bagit.txt"), format!("{root}/b/scan")];
    let shared = put("hostile/real/b/bagit.txt")?;

    shell.write("denied", format!("{root}/a"));
    let options = format!("--listen 127.0.0.1:0 --cache-mib 0 --collection {root}");
    let gateway = shell.spawn(&format!("gateway {options} --deny-list denied"), "log");
    let url = gateway.says("http://")?;
    gateway.says("covers 27 chunks, and spares 1 that the collection reaches by other paths")?;
    gateway.says("\"/b/bagit.txt\"")?;
    let status = |place: &str| {
        shell.script(&format!("curl -s -o /dev/null -w '%{{http_code}}' {url}/a/{place} || true"))
    };
    // Replaces the list, and waits until the gateway has acted on it.
    let list = |lines: String, says: &str| {
        let before = gateway.count(says);
        shell.write("draft", lines);
        fs::rename(shell.path("draft"), shell.path("denied"))?;
        wait_until(says, || Ok(gateway.count(says) > before))
    };
    let faults = || {
        let nodes = network.nodes()?;
        list(format!("{root}/a\n{hostile}"), "line 2 of")?;
        nodes[..2].iter().try_for_each(|node| network.kill(node))?;
        list(format!("{root}/aa\n{hostile}"), "does not have")?;
        nodes[2..].iter().try_for_each(|node| network.pause(node))?;
        list(format!("{root}/a"), "cannot be read")?;
        nodes[2..].iter().try_for_each(|node| network.resume(node))?;
        list(format!("#\n#\n{root}/a"), "line 3 of")?;
        wait_until("the shared file", || Ok(status(&shared)? == "200"))
    };

    let is_over = AtomicBool::new(false);
    let read = |place: &str| {
        let statuses = std::iter::from_fn(|| (!is_over.load(Relaxed)).then(|| status(place)));
        statuses.collect::<Result<BTreeSet<_>>>()
    };
    std::thread::scope(|scope| {
        let places = denied.iter().map(|at| (at, "451")).chain(spared.iter().map(|at| (at, "200")));
        let readers = Vec::from_iter(places.map(|(at, due)| (at, due, scope.spawn(|| read(at)))));
        let ended = faults();
        is_over.store(true, Relaxed);
        for (place, due, reader) in readers {
            let mut statuses = reader.join().unwrap()?;
            statuses.remove("503");
            assert!(statuses.iter().eq([due]), "{place}: {statuses:?}");
        }
        ended
    })
}

#[test]
fn a_restarted_gateway_refuses_a_denied_folders_files_although_it_cannot_read_the_folder()
-> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell.script("mkdir box; echo private > box/letter")?;
    let (folder, letter) = (shell.run("put box")?, shell.run("put box/letter")?);
    shell.write("denied", &folder);
    let line = "gateway --listen 127.0.0.1:0 --cache-mib 0 --map-dir map --deny-list denied";
    let status = |url: &str| {
        shell.script(&format!("curl -s -o /dev/null -w '%{{http_code}}' {url}/a/{letter}"))
    };
    let gateway = shell.spawn(line, "first.log");
    let url = gateway.says("http://")?;
    wait_until("the refusal", || Ok(status(&url)? == "451"))?;
    wait_until("the record of that", || Ok(shell.script("ls map/*.denied").is_ok()))?;
    drop(gateway);

    let manifest = folder.parse::<sectionstore_client::Link>()?.top()[0];
    let manifest = [manifest.into()].into();
    network.await_copies(&manifest, 5)?;
    destroy(&network, &manifest)?;
    let gateway = shell.spawn(line, "second.log");
    let url = gateway.says("http://")?;
    assert_eq!(status(&url)?, "451");
    gateway.says("a part cannot be read yet")?;
    assert_eq!(status(&url)?, "451");
    shell.write("denied", "");
    wait_until("the letter", || Ok(status(&url)? == "200"))
}

/// The staff's guide advises this order before the steward's key is replaced.
#[test]
fn deny_line_under_withdrawal() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell
        .script("mkdir -p box/private; echo private > box/private/letter; echo public > box/map")?;
    let put = |path: &str| shell.run(&format!("put {path}"));
    let (root, map) = (put("box")?, put("box/map")?);
    // Saved by itself too, it would be a record that a withdrawal of its folder spares.
    let letter = shell.json(&format!("ls {root}/private"))?["entries"][0]["link"].clone();
    let letter = letter.as_str().context("no link")?.to_owned();
    shell.write("denied", "");
    let gateway = shell.spawn("gateway --listen 127.0.0.1:0 --deny-list denied", "log");
    let url = gateway.says("http://")?;
    let status = |link: &str| {
        shell.script(&format!("curl -s -o /dev/null -w '%{{http_code}}' {url}/a/{link}"))
    };
    let dir = network.dir().join("steward");
    let withdraw =
        |what: &str| shell.run(&format!("steward withdraw {what} --yes --dir {}", dir.display()));
    withdraw(&format!("{root}/private"))?;
    wait_until("the withdrawal", || Ok(status(&letter)? == "451"))?;
    shell.write("denied", format!("{root}/private"));
    gateway.says("line 1 of the deny list")?;
    wait_until("other records", || Ok(status(&map)? == "200"))?;

    withdraw("--undo 1")?;
    // Once the gateway refuses this, it has heard of the undoing too.
    withdraw(&map)?;
    let is_refused = || {
        let status = status(&letter)?;
        assert_ne!(status, "200", "a file of the denied folder is served");
        anyhow::Ok(status == "451")
    };
    wait_until("the undoing", || is_refused().and_then(|_| Ok(status(&map)? == "451")))?;
    wait_until("the refusal", is_refused)
}
