//! Disks that fail reads, and the room that chunks take on them, on real processes.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use sectionstore_lab::map::HOLDERS;
use sectionstore_lab::{Address, Content, Node, wait_until};

use crate::shell::{Shell, free_port};
use crate::start;

const FIVE: &str = "--nodes 5 --elders 4 --merge-at 5 --spares 0 --cache-mib 0";

fn file_of(node: &Node, chunk: &Address) -> PathBuf {
    node.dir.join("chunks").join(chunk.to_string())
}

/// Makes reads of `file` fail with an error from the system, until there is a file at `sector`.
/// A real EIO needs root and a device of our own. The node treats a loop of links the same way.
fn break_reads(file: &Path, sector: &Path) -> Result<()> {
    symlink(sector, sector)?;
    let link = sector.with_extension("link");
    symlink(sector, &link)?;
    Ok(fs::rename(link, file)?)
}

fn set_aside(node: &Node) -> Result<usize> {
    Ok(fs::read_dir(node.dir.join("damaged"))?.count())
}

#[test]
fn s42_a_copy_that_cannot_be_read_is_mended_without_a_reader() -> Result<()> {
    let network = start(FIVE);
    let (_, chunks) = network.fill(3, 1000, HOLDERS)?;
    let node = &network.nodes()?[0];
    let file = file_of(node, chunks.first().unwrap());
    let sound = fs::read(&file)?;
    break_reads(&file, &node.dir.join("sector"))?;
    wait_until("the copy to be replaced", || {
        Ok(fs::read(&file).is_ok_and(|now| now == sound) && set_aside(node)? == 0)
    })
}

#[test]
fn node_leave_ends_with_3_and_names_the_file_if_every_copy_of_a_chunk_is_rotten() -> Result<()> {
    let network = start("--nodes 6 --elders 4 --merge-at 6 --spares 1 --cache-mib 0");
    let (shell, nodes) = (Shell::of(&network), network.nodes()?);
    let (_, chunks) = network.fill(3, 1000, nodes.len())?;
    let rotten = chunks.first().unwrap();
    nodes.iter().try_for_each(|node| network.pause(node))?;
    for node in &nodes {
        let mut bytes = fs::read(file_of(node, rotten))?;
        bytes[0] ^= 1;
        fs::write(file_of(node, rotten), bytes)?;
    }
    nodes.iter().try_for_each(|node| network.resume(node))?;
    wait_until("the copy to be set aside", || Ok(set_aside(&nodes[0])? == 1))?;
    let file = fs::read_dir(nodes[0].dir.join("damaged"))?.next().unwrap()?.path();

    let dir = nodes[0].dir.display();
    let plain = shell.command(&format!("node leave --dir {dir}")).output()?;
    assert_eq!(plain.status.code(), Some(3), "{plain:?}");
    assert_eq!(String::from_utf8(plain.stdout)?.trim(), file.to_str().unwrap());
    let json = shell.command(&format!("node leave --json --dir {dir}")).output()?;
    let report: serde_json::Value = serde_json::from_slice(&json.stdout)?;
    let expected = serde_json::json!({ "left": false, "unreadable": [file] });
    assert_eq!((json.status.code(), report), (Some(3), expected));
    let status = shell.command(&format!("node status --dir {dir}")).output()?;
    let status = String::from_utf8(status.stdout)?;
    assert!(status.contains("the node has not left: it cannot read 1 file"), "{status}");
    assert!(file.exists());
    Ok(())
}

#[test]
fn s42_a_last_copy_is_set_aside_and_counts_again_once_it_reads_well_after_a_restart() -> Result<()>
{
    let (network, content) = (start(FIVE), Content { seed: 42, len: 1000 });
    let (gateway, chunk) = (network.gateway()?, content.address());
    let saved = gateway.save(content).unwrap();
    network.await_copies(&[chunk].into(), HOLDERS)?;
    let nodes = network.nodes()?;
    let (last, sector) = (&nodes[0], nodes[0].dir.join("sector"));
    let sound = fs::read(file_of(last, &chunk))?;
    nodes.iter().try_for_each(|node| network.pause(node))?;
    nodes[1..].iter().try_for_each(|node| fs::remove_file(file_of(node, &chunk)))?;
    break_reads(&file_of(last, &chunk), &sector)?;
    nodes.iter().try_for_each(|node| network.resume(node))?;
    wait_until("the copy to be set aside", || Ok(set_aside(last)? == 1))?;
    assert!(network.census()?.copies(&chunk).is_empty());

    network.kill(last)?;
    fs::remove_file(&sector)?;
    fs::write(&sector, sound)?;
    network.restart(&nodes[..1])?;
    network.await_copies(&[chunk].into(), HOLDERS)?;
    assert_eq!(gateway.check(&[saved]), []);
    wait_until("the old file to be removed", || Ok(set_aside(last)? == 0))
}

#[test]
fn tiny_chunks_take_no_more_of_a_disk_than_the_capacity() -> Result<()> {
    let network = start(&format!("{FIVE} --capacity 200kB"));
    let gateway = network.gateway()?;
    let saves = |seed: &u64| gateway.save(Content { seed: *seed, len: 40 }).is_ok();
    // The sample collection has taken some of the room.
    assert!((1..50).contains(&(0..100).take_while(saves).count()));
    for node in network.nodes()? {
        let files = fs::read_dir(node.dir.join("chunks"))?;
        let used = files.map(|file| Ok(file?.metadata()?.blocks() * 512)).sum::<Result<u64>>()?;
        assert!(used <= 200_000, "{used} bytes");
    }
    Ok(())
}

#[test]
fn s41_a_running_node_gets_below_a_halved_capacity_and_every_chunk_keeps_five_copies() -> Result<()>
{
    let network = start("--nodes 16 --elders 4 --chunk-kib 16");
    let gateway = network.gateway()?;
    let saved = gateway.save(Content { seed: 41, len: 8 << 20 })?;
    let chunks = network.census()?.chunks();
    network.follow_copies(&chunks, HOLDERS + 2)?;
    let (census, nodes) = (network.census()?, network.nodes()?);
    let node = nodes.iter().max_by_key(|node| census.held_by(&node.address)).context("no node")?;
    let used = || {
        let files = fs::read_dir(node.dir.join("chunks"))?.flatten();
        anyhow::Ok(files.filter_map(|file| Some(file.metadata().ok()?.blocks() * 512)).sum::<u64>())
    };
    let limit = used()? / 2;
    let dir = node.dir.to_str().context("not UTF-8")?;
    let set =
        network.command().args(["node", "capacity", &limit.to_string(), "--dir", dir]).status()?;
    assert!(set.success());
    network.await_repair("the node to get below its limit", || {
        let census = network.census()?;
        assert!(chunks.iter().all(|chunk| census.copies(chunk).len() >= HOLDERS));
        anyhow::ensure!(used()? <= limit);
        Ok(())
    })?;
    assert!(used()? > limit / 2 && node.status()?["capacity"] == limit);
    assert_eq!(gateway.check(&[saved]), []);
    network.audit(&[]).map(drop)
}

#[test]
fn a_node_whose_chunks_are_deleted_says_so_and_fetches_them_again() -> Result<()> {
    let network = start(FIVE);
    let (_, chunks) = network.fill(20, 1000, HOLDERS)?;
    let node = &network.nodes()?[1];
    fs::remove_dir_all(node.dir.join("chunks"))?;
    wait_until("every copy", || Ok(chunks.iter().all(|chunk| file_of(node, chunk).exists())))?;
    assert_eq!(node.status()?["pid"], node.pid);
    assert!(
        fs::read_to_string(network.dir().join("logs/node-1.log"))?.contains("chunks/ is missing")
    );
    network.audit(&[]).map(drop)
}

/// The folder is moved as `mv` does between two disks: once slowly, and once between two of the node's looks.
#[cfg(target_os = "linux")]
#[test]
fn paused_node_keeps_a_deleted_journal() -> Result<()> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    let node = shell.spawn("node --dir founder", "log");
    node.says("Elder")?;
    let pid = sectionstore_node::Status::read(&shell.path("founder"))?.pid;
    for (round, gap) in [(1, 5), (2, 0)] {
        let (starts, rests) = (node.count("driver: starting"), node.count("keeps off the network"));
        shell.run("node pause --dir founder")?;
        wait_until("the pause", || Ok(node.count("keeps off the network") > rests))?;
        shell.script(&format!(
            "sleep 1; cp -pR founder/ disk-{round}; rm -rf founder disk-{}; sleep {gap}; ln -s disk-{round} founder",
            round - 1
        ))?;
        shell.run("node resume --dir founder")?;
        wait_until("the node to resume", || Ok(node.count("driver: starting") > starts))?;
        let open = shell.script(&format!("ls -l /proc/{pid}/fd || true"))?;
        assert!(open.contains(&format!("disk-{round}/journal.redb")), "{open}");
        assert!(!open.contains("journal.redb (deleted)"), "{open}");
        shell.refuses("node --dir founder", "another node is using");
    }
    Ok(())
}

/// A settings file that holds the invite gives it at every start.
#[test]
fn start_without_the_disk() {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port())).unwrap();
    let start = format!("node --dir usb/node --invite {}", shell.run("steward invite").unwrap());
    shell.spawn(&start, "first.log").says("driver: starting").unwrap();
    shell.script("mv usb unplugged && mkdir usb").unwrap();

    let second = shell.spawn(&start, "second.log");
    let has_decided = || Ok(second.count("driver: starting") + second.count("plug") > 0);
    wait_until("it to start, or to ask for its disk", has_decided).unwrap();
    let is_set_up = shell.path("usb/node/journal.redb").exists();
    assert!(!is_set_up, "a second node has been set up in the empty mount point");
}

#[test]
fn a_node_is_set_up_anew_if_its_folder_was_deleted_or_its_owner_gives_the_disk_up() -> Result<()> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    let start = format!("node --dir usb/node --invite {}", shell.run("steward invite")?);
    let runs = |log| shell.spawn(&start, log).says("driver: starting");
    runs("first.log")?;
    shell.script("rm -r usb/node")?;
    runs("wiped.log")?;

    shell.script("mv usb unplugged && mkdir usb")?;
    let refusal = String::from_utf8(shell.command(&start).output()?.stderr)?;
    let note = refusal.split_once("delete ").and_then(|(_, rest)| rest.split_once(" to set"));
    std::fs::remove_file(note.expect(&refusal).0)?;
    runs("replaced.log").map(drop)
}

#[test]
fn a_node_that_has_left_is_not_started_by_its_unit() -> Result<()> {
    let unit = include_str!("../../../../dist/sectionstore-node.service");
    let line =
        unit.lines().find_map(|it| it.strip_prefix("ExecStart=/usr/local/bin/sectionstore "));
    let line = line.context("the unit starts nothing")?.replace("%d", ".").replace("%S", "state");
    let shell = Shell::new();
    shell.write("settings.toml", "");
    fs::create_dir_all(shell.path("state/sectionstore"))?;
    shell.write("state/sectionstore/status.json", r#"{"standing": "Left", "leaving": true}"#);
    shell.run(&line)?;
    shell.run("node resume --dir state/sectionstore")?;
    shell.refuses(&line, "holds no node yet");
    Ok(())
}
