//! Scenarios of kept copies and unequal disks, on real processes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use sectionstore_lab::map::HOLDERS;
use sectionstore_lab::{Address, Content, Gateway, Network, Node, Record};

use crate::start;

/// The holders and two spares.
const COPIES: usize = HOLDERS + 2;

/// The bytes that repair has brought to these nodes since each was started.
fn fetched(network: &Network, nodes: &BTreeSet<Address>) -> Result<u64> {
    let count = |address| -> Result<u64> {
        network.node(address)?.status()?["custody"]["fetched_bytes"].as_u64().context("no count")
    };
    nodes.iter().map(count).sum()
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn s39_half_of_the_nodes_are_off_each_night_and_the_second_night_costs_next_to_nothing()
-> Result<()> {
    const LEN: u64 = 16 * 1024;
    /// Long enough for a node that deletes what it no longer needs to have done so.
    const DAY: Duration = Duration::from_secs(45);
    let network = start("--nodes 16 --elders 7 --spares 2");
    let (saved, chunks) = network.fill(300, LEN, COPIES)?;
    let all = network.settle()?.adults();
    let sleepers = Vec::from_iter(all.iter().step_by(2).copied());

    let night_and_day = || -> Result<u64> {
        let before = fetched(&network, &all)?;
        // A node's count ends with its process, so it is read just before that.
        let (mut off, mut counted) = (Vec::new(), 0);
        // Two at a time, which leaves a quorum.
        for pair in sleepers.chunks(2) {
            counted += fetched(&network, &pair.iter().copied().collect())?;
            for address in pair {
                let node = network.node(address)?;
                network.kill(&node)?;
                off.push(node);
            }
            network.settle()?;
            network.await_copies(&chunks, HOLDERS)?;
        }
        // The night lasts until the spares are refilled too.
        network.follow_copies(&chunks, COPIES)?;
        assert_eq!(network.gateway()?.check(&saved), []);

        let morning = Instant::now();
        network.restart(&off)?;
        assert_eq!(network.settle()?.adults(), all);
        assert!(morning.elapsed() < Duration::from_secs(60), "{:?}", morning.elapsed());
        network.await_copies(&chunks, HOLDERS)?;
        sleep(DAY);
        Ok(counted + fetched(&network, &all)? - before)
    };
    let (first, second) = (night_and_day()?, night_and_day()?);
    println!("fetched on the first day: {first} bytes; on the second: {second}");
    assert!(first >= chunks.len() as u64 * LEN, "the first night must have something to copy");
    assert!(second * 20 <= first);
    assert_eq!(network.gateway()?.check(&saved), []);
    network.audit(&[]).map(drop)
}

/// What the chunk files of `node` take of its disk.
fn used(node: &Node) -> Result<u64> {
    // Listing first and measuring afterwards never counts a file and the one that replaced it.
    let files = Vec::from_iter(fs::read_dir(node.dir.join("chunks"))?.flatten());
    Ok(files.iter().filter_map(|file| file.metadata().ok()).map(|file| file.blocks() * 512).sum())
}

/// Saves `batch`, unless it is refused for half a minute. The test fills in seconds what takes a
/// real section months, so a write may have to wait for a radius to shrink.
fn insist(gateway: &Gateway, batch: &[Content]) -> Option<Vec<Record>> {
    let start = Instant::now();
    loop {
        match gateway.save_all(batch) {
            Ok(saved) => return Some(saved),
            Err(_) if start.elapsed() > Duration::from_secs(30) => return None,
            Err(_) => sleep(Duration::from_secs(2)),
        }
    }
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn s40_writes_go_on_past_the_small_disks_and_no_disk_passes_its_limit() -> Result<()> {
    const LARGE: u64 = 100_000_000;
    const SMALL: u64 = LARGE / 10;
    const LEN: u64 = 256 * 1024;
    const BATCH: usize = 16;
    let network = start(&format!("--nodes 10 --elders 4 --spares 2 --capacity {LARGE}"));
    network.add_with(5, &format!("--capacity {SMALL}"))?;
    network.await_repair("the small nodes to be adults", || network.settle())?;
    let (gateway, nodes) = (network.gateway()?, network.nodes()?);
    let limit = |node: &Node| if node.index < 10 { LARGE } else { SMALL };
    // The chunks that would fill every disk, with none kept for repair and nothing else on them.
    let most = (nodes.iter().map(limit).sum::<u64>() / LEN) as usize / COPIES;
    let contents = Content::series(40, 2 * most, LEN);

    let (is_over, mut saved) = (AtomicBool::new(false), Vec::new());
    let peaks = thread::scope(|scope| {
        let watcher = scope.spawn(|| -> Result<_> {
            let mut peaks = BTreeMap::new();
            while !is_over.load(Relaxed) {
                for node in &nodes {
                    let peak = peaks.entry(node.index).or_default();
                    *peak = used(node)?.max(*peak);
                }
                sleep(Duration::from_millis(100));
            }
            Ok(peaks)
        });
        saved.extend(contents.chunks(BATCH).map_while(|batch| insist(&gateway, batch)).flatten());
        is_over.store(true, Relaxed);
        watcher.join().unwrap()
    })?;

    println!("saved {} of at most {most} chunks; the peaks: {peaks:?}", saved.len());
    assert!(nodes.iter().all(|node| peaks[&node.index] <= limit(node)));
    // Four fifths, less the third that is kept for a night's repair.
    assert!(saved.len() * 2 >= most, "writes stopped early");
    assert!(saved.len() < contents.len(), "no write was ever refused");
    network
        .await_copies(&saved.iter().map(|record| record.content.address()).collect(), HOLDERS)?;
    assert!(!network.map()?.sections[0].radii.is_empty(), "no radius has shrunk");
    assert_eq!(gateway.check(&saved), []);
    network.audit(&["--histories-only"]).map(drop)
}
