//! The folders that a small network has left in `testing/fixtures`, used by this build.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use sectionstore_fixtures::{ADVICE, is_rewriting};
use sectionstore_lab::{wait_for, wait_until};
use sectionstore_node::{Status, Store};
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::{Peer, Reach, Ticket};

use crate::shell::{Job, Shell, free_port};
use crate::start;

static ARCHIVE: LazyLock<PathBuf> = LazyLock::new(|| {
    let path = sectionstore_fixtures::path("folders.tar.gz");
    if is_rewriting() {
        fs::write(&path, make().unwrap()).unwrap();
    }
    path
});

/// Runs a network, and packs its elder's folder with what its staff and its readers have kept.
fn make() -> Result<Vec<u8>> {
    let network = start("--nodes 5 --elders 1 --gateways 0 --chunk-kib 32");
    let shell = Shell::of(&network);
    fs::rename(network.dir().join("steward"), shell.path("steward"))?;
    shell.write("ticket", network.dev()?.ticket);
    shell.script(
        "umask 077; mkdir -p census/box; seq 9000 > census/book; echo a page > census/box/page
         sectionstore steward grant --name census > grant
         sectionstore steward invite --label spare > invite
         sectionstore steward grant --label leaked; sectionstore steward revoke leaked --yes
         sectionstore steward withdraw $(echo withdrawn | sectionstore put -) --yes
         sectionstore put census/box --into census/box --grant grant
         sectionstore put census --into census --grant grant > link
         sectionstore checkpoint --once --key steward/service-key --map-dir map",
    )?;
    network.await_repair("five copies", || shell.run("audit --keep kept --map-dir map"))?;
    let gateway = shell.spawn("gateway --listen 127.0.0.1:0 --map-dir map", "log");
    read_page(&shell, &gateway)?;
    let cached = || shell.script("find map/gateway-cache -type f -size +0 | wc -l");
    wait_until("the cache", || Ok(cached()?.parse::<u32>()? >= 3))?;
    gateway.end(Signal::TERM)?;

    let elder = network.node(network.settle()?.elders().first().context("no elder")?)?;
    network.run(&["dev", "down", "--dir", &network.dir().to_string_lossy()])?;
    fs::rename(elder.dir, shell.path("node"))?;
    // The reserve is only space, and the status is written anew at each start.
    shell.script("rm -f node/reserve node/status.json")?;
    let parts = "census grant invite kept link map node steward ticket";
    shell.script(&format!("tar -czf all --owner 0 --group 0 --numeric-owner {parts}"))?;
    Ok(fs::read(shell.path("all"))?)
}

fn unpack() -> Result<Shell> {
    let shell = Shell::new();
    shell.script(&format!("tar -xzopf {:?}", *ARCHIVE))?;
    Ok(shell)
}

fn read_page(shell: &Shell, gateway: &Job) -> Result<()> {
    let url = gateway.says("http://")?;
    shell.script(&format!("curl -sSf {url}/a/$(cat link)/box/page | cmp - census/box/page"))?;
    Ok(())
}

/// Starts the node on a port that is free today, and has the ticket lead there.
fn start_node(shell: &Shell) -> Result<Job> {
    // It has been unpacked, and is the only node of its network.
    shell.run("node vouch --dir node")?;
    // From another copy: a process that another test is just starting would share this one's lock.
    let key = Store::open(&unpack()?.path("node"), None)?.identity.key.public();
    let socket = ([127, 0, 0, 1], free_port()).into();
    let mut ticket: Ticket = fs::read_to_string(shell.path("ticket"))?.parse()?;
    ticket.peers =
        vec![Peer { key, reach: Arc::new(Reach { sockets: vec![socket], relay: None }) }];
    shell.write("ticket", ticket.to_string());
    Ok(shell.spawn(&format!("node --dir node --listen {socket}"), "node.log"))
}

#[test]
fn a_node_starts_from_the_committed_folder_and_serves_its_chunks_and_history() -> Result<()> {
    let check = |shell: Shell| {
        let _node = start_node(&shell)?;
        wait_for("the node", || shell.run("get census -o got --ticket ticket"))?;
        shell.script("diff -r census got")?;
        ensure!(shell.run("get census@1/box/page -o - --ticket ticket")? == "a page");

        // The kept entries are replayed, and then those that the node has.
        for options in ["--keep kept", "--map-dir empty"] {
            let line = format!("audit --histories-only --from-start --ticket ticket {options}");
            let histories = shell.json(&line)?["histories"].take();
            ensure!(histories["gaps"] == serde_json::json!([]), "{histories}");
        }
        // What cannot be read of these would only be warned of, and dropped.
        let said = shell.script(
            "sectionstore audit --histories-only --keep kept --map-dir map --ticket ticket 2>&1
             sectionstore checkpoint --once --key steward/service-key --map-dir map --ticket ticket 2>&1",
        )?;
        ensure!(!said.contains("WARN") && said.contains("Signed checkpoint 2,"), "{said}");

        let ledger = shell.run("steward ledger")?;
        ensure!(ledger.contains("spare") && ledger.contains("REVOKED"), "{ledger}");
        ensure!(shell.run("steward withdraw --list --ticket ticket")?.contains("link1"));
        let _joiner = shell.spawn("node --dir joiner --invite invite --ticket ticket", "log");
        let is_member =
            |standing| matches!(standing, Standing::Newcomer | Standing::Adult | Standing::Elder);
        wait_until("the old invite to be taken", || {
            Ok(is_member(Status::read(&shell.path("joiner"))?.standing))
        })
    };
    unpack().and_then(check).context(ADVICE)
}

#[test]
fn a_gateway_serves_from_the_committed_cache_what_no_node_has() -> Result<()> {
    let shell = unpack()?;
    // A gateway serves nothing until a node has told it what is withdrawn.
    shell.script("find node/chunks -type f -delete")?;
    let _node = start_node(&shell)?;
    let gateway = shell.spawn("gateway --listen 127.0.0.1:0 --map-dir map --ticket ticket", "log");
    gateway.says("the cache in map/gateway-cache holds").context(ADVICE)?;
    let url = gateway.says("http://")?;
    wait_for("the gateway", || shell.script(&format!("curl -sf {url}/readyz"))).context(ADVICE)?;
    read_page(&shell, &gateway).context(ADVICE)?;
    let metrics = shell.script(&format!("curl -sf {url}/metrics"))?;
    ensure!(metrics.contains("sectionstore_fetched_bytes_total 0\n"), "{metrics}");
    Ok(())
}

#[test]
fn the_committed_chunk_files_are_written_again_byte_for_byte() -> Result<()> {
    let check = |shell: Shell| {
        let old = Store::open(&shell.path("node"), None)?;
        let new = Store::create(&shell.path("new"), &old.identity)?;
        let mut lengths = BTreeSet::new();
        for (address, length) in old.chunks.list()? {
            let chunk = old.chunks.get(address)?;
            chunk.verify(&old.network, address)?;
            new.chunks.put(address, &chunk)?;
            lengths.insert(length);
        }
        ensure!(lengths.last() > Some(&(16 << 10)), "no chunk has a tree of hashes: {lengths:?}");
        shell.script("diff -r node/chunks new/chunks >&2").map(drop)
    };
    unpack().and_then(check).context(ADVICE)
}
