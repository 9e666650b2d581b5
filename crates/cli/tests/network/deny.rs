//! The deny list on real processes, under load and faults.

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result};
use sectionstore_lab::{wait_for, wait_until};
use serde_json::json;

use crate::shell::Shell;
use crate::start;
use crate::transfer::{destroy, random};

const GATEWAY: &str = "gateway --listen 127.0.0.1:0 --cache-mib 0 --map-dir map --deny-list denied";

fn status(shell: &Shell, url: &str) -> Result<String> {
    shell.script(&format!("curl -s -o /dev/null -w '%{{http_code}}' {url} || true"))
}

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

    let deny = |what: &str| shell.run(&format!("deny add {what} --deny-list denied"));
    let said = deny(&format!("{root}/a"))?;
    assert!(said.contains("1 file and 27 chunks") && said.contains("/b/bagit.txt"), "{said}");
    let options = format!("--listen 127.0.0.1:0 --cache-mib 0 --collection {root}");
    let gateway = shell.spawn(&format!("gateway {options} --deny-list denied"), "log");
    let url = gateway.says("http://")?;
    let status = |place: &str| status(&shell, &format!("{url}/a/{place}"));
    let faults = || {
        let nodes = network.nodes()?;
        let slip = deny(&format!("{hostile} --collection smaple")).unwrap_err().to_string();
        assert!(slip.contains("--collection is wrong"), "{slip}");
        let doubt = deny(&format!("{hostile} --collection {root}")).unwrap_err().to_string();
        assert!(doubt.contains("--spare-collection"), "{doubt}");
        deny(&format!("{hostile} --collection {root} --spare-collection"))?;
        wait_until("the new denial", || Ok(status(&hostile)? == "451"))?;
        nodes[..2].iter().try_for_each(|node| network.kill(node))?;
        assert!(deny(&format!("{root}/aa")).unwrap_err().to_string().contains("is not denied"));
        nodes[2..].iter().try_for_each(|node| network.pause(node))?;
        shell.script("cp denied sound; head -c 300 sound > denied")?;
        gateway.says("is damaged")?;
        shell.script("mv sound denied")?;
        shell.run("deny remove 2 --deny-list denied")?;
        nodes[2..].iter().try_for_each(|node| network.resume(node))?;
        wait_until("the lifted denial", || Ok(status(&hostile)? == "200"))?;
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
fn a_gateway_refuses_a_denied_folders_files_although_nobody_can_read_the_folder() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell.script("mkdir box; echo private > box/letter")?;
    let (folder, letter) = (shell.run("put box")?, shell.run("put box/letter")?);
    shell.run(&format!("deny add {folder} --deny-list denied --note Complaint"))?;
    let manifest = folder.parse::<sectionstore_client::Link>()?.top()[0];
    let manifest = [manifest.into()].into();
    network.await_copies(&manifest, 5)?;
    destroy(&network, &manifest)?;
    let refusal = shell.run(&format!("deny add {folder} --deny-list denied")).unwrap_err();
    assert!(refusal.to_string().contains("cannot be read"), "{refusal}");
    let listed = shell.json("deny list --deny-list denied")?;
    let row = json!({"number": 1, "record": folder, "note": "Complaint", "complete": true, "files": 1, "chunks": 2});
    assert_eq!(listed["denials"], json!([row]));

    let gateway = shell.spawn(GATEWAY, "log");
    let letter = format!("{}/a/{letter}", gateway.says("http://")?);
    assert_eq!(status(&shell, &letter)?, "451");
    assert!(shell.run("deny remove 1 2 --deny-list denied").is_err());
    shell.run(&format!("deny remove {folder} --deny-list denied"))?;
    wait_until("the letter", || Ok(status(&shell, &letter)? == "200"))?;
    drop(gateway);
    shell.write("denied", "");
    assert!(shell.run(GATEWAY).unwrap_err().to_string().contains("is damaged"));
    Ok(())
}

#[test]
fn denying_a_withdrawn_folder_holds_after_the_undo_and_can_then_be_finished() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell
        .script("mkdir -p box/private; echo private > box/private/letter; echo public > box/map")?;
    shell.write("other", "withdrawn too");
    let (root, map) = (shell.run("put box")?, shell.run("put box/map")?);
    let other = shell.run("put other")?;
    // Saved by itself too, it would be a record that a withdrawal of its folder spares.
    let letter = shell.json(&format!("ls {root}/private"))?["entries"][0]["link"].clone();
    let letter = letter.as_str().context("no link")?.to_owned();
    shell.write("denied", "");
    let gateway = shell.spawn(GATEWAY, "log");
    let url = gateway.says("http://")?;
    let status = |link: &str| status(&shell, &format!("{url}/a/{link}"));
    let dir = network.dir().join("steward");
    let withdraw =
        |what: &str| shell.run(&format!("steward withdraw {what} --yes --dir {}", dir.display()));
    let deny = || shell.json(&format!("deny add {root}/private --deny-list denied"));
    withdraw(&other)?;
    withdraw(&format!("{root}/private"))?;
    wait_until("the withdrawal", || {
        let trial = format!("rm -f trial; sectionstore deny add {root}/private --deny-list trial");
        Ok(shell.script(&trial).is_err_and(|it| it.to_string().contains("while it is withdrawn")))
    })?;
    assert!(deny().unwrap_err().to_string().contains("all that is withdrawn now"));
    gateway.says("the deny list now has 1 links and 3 chunks")?;
    wait_until("other records", || Ok(status(&map)? == "200"))?;

    withdraw("--undo 2")?;
    withdraw("--undo 1")?;
    // Only the chunks of a file that is asked for by its own link are denied.
    shell.script("mkdir later; cp other later")?;
    let later = wait_for("the undoing", || shell.run("put later"))?;
    wait_until("the gateway", || Ok(status(&format!("{later}/other"))? == "200"))?;
    for way in [&letter, &format!("{root}/private/letter"), &other] {
        assert_eq!(status(way)?, "451", "{way}");
    }
    wait_until("the whole denial", || Ok(deny().is_ok_and(|it| it["denials"][0]["number"] == 1)))?;
    wait_until("the other record", || Ok(status(&other)? == "200"))?;
    assert_eq!(status(&letter)?, "451");
    Ok(())
}

#[test]
fn the_stewards_key_denies_a_withdrawn_folder_whole_with_the_file_that_was_spared() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    shell.script("mkdir -p box/in; echo private > box/in/letter; echo 1884 > box/scan")?;
    let (folder, letter) = (shell.run("put box")?, shell.run("put box/in/letter")?);
    shell.run(&format!("deny add {folder} --deny-list before"))?;
    shell.run(&format!("steward withdraw {folder} --yes --dir {}", dir.display()))?;
    wait_until("the withdrawal", || {
        let trial = format!("rm -f trial; sectionstore deny add {folder} --deny-list trial");
        Ok(shell.script(&trial).is_err_and(|it| it.to_string().contains("--steward")))
    })?;
    shell.run(&format!("deny add {folder} --deny-list after --steward {}", dir.display()))?;
    let list = fs::read_to_string(shell.path("after"))?;
    assert!(list.contains(&letter) && list == fs::read_to_string(shell.path("before"))?, "{list}");
    Ok(())
}

#[test]
fn an_old_list_stops_a_gateway_which_prints_the_command_that_converts_it() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell.script(
        "mkdir -p t/a t/b; echo = | tee t/a/same > t/b/same; echo 1 > t/a/x; echo 2 > t/y",
    )?;
    shell.run("put t --into sample --no-wait --yes")?;
    let old = "\u{feff}# Complaint: sample/y\r\nhttps://archive.example/c/sample/a?view\r\n";
    let faulty =
        format!("{old}sample/y # reported\nsample\nlink1abc\n/c/sample/a?view/c/sample/y\n");
    shell.write("denied", &faulty);
    let refusal = shell.run(GATEWAY).unwrap_err().to_string();
    let command = refusal.split_once("convert them with: ").context("no command")?.1.trim();
    let said = shell.script(&format!("! {command} 2>&1"))?;
    assert!(said.contains("nothing is written, as 4 lines"), "{said}");
    assert_eq!(fs::read_to_string(shell.path("denied"))?, faulty);
    assert!(shell.run("deny add sample/y --deny-list denied").is_err());

    shell.write("denied", old);
    let said = shell.script(&format!("{command} 2>&1"))?;
    assert!(said.contains("line 1 is a comment") && said.contains("sample/b/same"), "{said}");
    assert_eq!(fs::read_to_string(shell.path("denied.old"))?, old);
    let gateway = shell.spawn(GATEWAY, "log");
    let url = gateway.says("http://")?;
    let status = |path: &str| status(&shell, &format!("-L {url}/c/sample/{path}"));
    wait_until("the spared file", || Ok(status("b/same")? == "200"))?;
    assert_eq!([status("a/x")?, status("y")?], ["451", "200"]);

    // As a script from before may do.
    shell.script("echo sample/y >> denied")?;
    gateway.says("deny import")?;
    shell.script(command)?;
    wait_until("the appended line", || Ok(status("y")? == "451"))?;
    assert_eq!(status("a/x")?, "451");
    Ok(())
}

#[test]
fn a_folder_that_is_denied_while_purged_is_not_called_complete_and_stays_denied_after_the_undo()
-> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    shell.script("mkdir -p box/in; echo private > box/in/letter")?;
    let folder = shell.run("put box")?;
    let letter = shell.json(&format!("ls {folder}/in"))?["entries"][0]["link"].clone();
    let letter = letter.as_str().context("no link")?;
    let steward = |what: &str| shell.run(&format!("steward {what} --yes --dir {}", dir.display()));
    let deny = |rest: &str| shell.json(&format!("deny add {folder}{rest}"));
    deny(" --deny-list before")?;
    steward(&format!("withdraw {folder}"))?;
    steward("purge 1")?;
    let refusal = wait_for("the purge", || {
        let said = shell.script(&format!(
            "rm -f denied; ! sectionstore deny add {folder} --deny-list denied 2>&1"
        ))?;
        said.contains("while it is purged").then_some(said).context("not yet")
    })?;
    assert!(refusal.contains("INCOMPLETE") && refusal.contains("NOT denied"), "{refusal}");
    let inner = deny("/in --deny-list other").unwrap_err().to_string();
    assert!(inner.contains("is not denied") && inner.contains("while it is purged"), "{inner}");
    let gone = deny(" --deny-list other --purged-for-good")?;
    assert_eq!(gone["denials"][0]["complete"], true);

    steward("purge --undo 1")?;
    steward("withdraw --undo 1")?;
    let gateway = shell.spawn(GATEWAY, "log");
    gateway.says("denial 1 is incomplete")?;
    let url = gateway.says("http://")?;
    shell.script("mkdir later; cp box/in/letter later/copy")?;
    let later = wait_for("the undoing", || shell.run("put later"))?;
    let status = |link: &str| status(&shell, &format!("{url}/a/{link}"));
    // That is what the command has said that it does not deny.
    wait_until("the gateway", || Ok(status(&format!("{later}/copy"))? == "200"))?;
    assert_eq!([status(letter)?, status(&format!("{folder}/in/letter"))?], ["451"; 2]);
    wait_for("the whole denial", || deny(" --deny-list denied"))?;
    wait_until("the copy", || Ok(status(&format!("{later}/copy"))? == "451"))?;
    assert_eq!(fs::read(shell.path("denied"))?, fs::read(shell.path("before"))?);
    Ok(())
}
