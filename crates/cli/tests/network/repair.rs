//! Scenarios of writes and repair, on real processes, with copies counted from the files on disk.

use std::collections::BTreeSet;
use std::time::Instant;
use std::{fs, thread};

use anyhow::{Result, ensure};
use sectionstore_lab::map::{HOLDERS, SURVIVABLE};
use sectionstore_lab::{
    Address, Census, Content, Failure, Gateway, Map, Network, Node, Routes, wait_for_repair,
};

use crate::start;

/// Holders and spares, by default.
const COPIES: usize = 7;

fn nodes<'a>(network: &Network, addresses: impl IntoIterator<Item = &'a Address>) -> Vec<Node> {
    addresses.into_iter().map(|address| network.node(address).unwrap()).collect()
}

/// Thirty adults whose death the promises cover: no chunk loses more than three of its holders,
/// and the section no more than f elders. Crowding them together leaves the most chunks with two
/// copies, but in about one network in thirty only a scattered choice finds enough.
fn thirty_victims(map: &Map, chunks: &BTreeSet<Address>) -> BTreeSet<Address> {
    let section = &map.sections[0];
    let pick = |order: Vec<Address>| {
        let mut victims = BTreeSet::new();
        for adult in order {
            victims.insert(adult);
            let dead = |chunk| map.holders(chunk).iter().filter(|n| victims.contains(n)).count();
            if victims.len() > 30
                || victims.intersection(&section.elders).count() > section.tolerated()
                || chunks.iter().any(|chunk| dead(chunk) > SURVIVABLE)
            {
                victims.remove(&adult);
            }
        }
        victims
    };
    let crowded = Vec::from_iter(section.adults.iter().copied());
    let mut scattered = crowded.clone();
    scattered.sort_by_cached_key(|adult| Address::of(adult.to_string().as_bytes()));
    [crowded, scattered].into_iter().map(pick).find(|victims| victims.len() == 30).unwrap()
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn s26_thirty_loaded_nodes_drop_and_repair_evicts_nobody() {
    let network = start("--nodes 80 --elders 13 --split-at 80 --spares 0 --upload-limit 65536");
    let (saved, chunks) = network.fill(1000, 16 * 1024, HOLDERS).unwrap();
    let map = network.settle().unwrap();
    let victims = thirty_victims(&map, &chunks);
    let dead = |chunk| map.holders(chunk).iter().filter(|node| victims.contains(node)).count();
    assert_eq!(
        chunks.iter().map(dead).max(),
        Some(SURVIVABLE),
        "some must be left with two copies"
    );
    nodes(&network, &victims).iter().for_each(|victim| network.kill(victim).unwrap());
    wait_for_repair("every chunk to have five copies", Instant::now(), || {
        let census = network.census()?;
        ensure!(chunks.iter().all(|chunk| census.copies(chunk).len() >= HOLDERS), "some have not");
        Ok(())
    })
    .unwrap();

    network.settle().unwrap();
    network.await_copies(&chunks, HOLDERS).unwrap();
    assert_eq!(network.evicted_since(&map).unwrap(), BTreeSet::new());
    assert_eq!(network.gateway().unwrap().check(&saved), []);
    for node in network.nodes().unwrap().iter().filter(|_| cfg!(target_os = "linux")) {
        assert!(node.process().peak_rss_mib().unwrap() < 64.0, "{node:?}");
    }
    network.audit(&[]).unwrap();
}

/// Only chunks that wait for the same links have an order. Deaths leave some neighbourhoods with
/// all the last copies and others idle, so here copies are taken evenly from five nodes' disks.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn s26_chunks_with_two_copies_go_before_those_with_four() {
    let network = start("--nodes 5 --elders 4 --merge-at 5 --spares 0 --upload-limit 65536");
    let (_, chunks) = network.fill(400, 16 * 1024, HOLDERS).unwrap();
    let [rare, common] = [0, 1].map(|first| chunks.iter().skip(first).step_by(2));
    let nodes = network.nodes().unwrap();
    nodes.iter().for_each(|node| network.kill(node).unwrap());
    for (chunks, left) in [(rare.clone(), 2), (common.clone(), 4)] {
        for (turn, chunk) in chunks.enumerate() {
            for node in nodes.iter().cycle().skip(turn).take(HOLDERS - left) {
                fs::remove_file(node.dir.join("chunks").join(chunk.to_string())).unwrap();
            }
        }
    }
    // The chunks that have no third copy yet, and the fifth copies that have been made.
    let look = || -> Result<(usize, usize)> {
        let census = Census::take(&nodes)?;
        let waiting = rare.clone().filter(|chunk| census.copies(chunk).len() < 3).count();
        Ok((waiting, common.clone().filter(|chunk| census.copies(chunk).len() == HOLDERS).count()))
    };
    let mut last = look().unwrap();
    assert_eq!(last, (rare.len(), 0));

    // Repair begins before `restart` returns, so the disks are watched meanwhile.
    thread::scope(|scope| {
        scope.spawn(|| network.restart(&nodes).unwrap());
        wait_for_repair("every chunk to have three copies", Instant::now(), || {
            let now @ (waiting, _) = look()?;
            last = if waiting > 0 { now } else { last };
            ensure!(waiting == 0, "{waiting} have two");
            Ok(())
        })
        .unwrap();
    });
    let (waiting, early) = last;
    println!("{early} of {} were early, when {waiting} still waited", common.len());
    assert!(waiting * 4 <= rare.len(), "the repair was not seen, so neither was its order");
    // A node that has not yet heard all the others cannot count copies, so some may be early.
    assert!(early * 4 <= common.len());
    network.await_copies(&chunks, HOLDERS).unwrap();
}

#[test]
fn s29_a_write_passes_one_hung_holder_and_waits_for_four_when_two_hang() {
    // With thirteen elders, any three nodes may hang.
    let network = start("--nodes 13");
    let (gateway, map) = (network.gateway().unwrap(), network.settle().unwrap());
    let stored_by_holders = |content: Content| {
        let (census, map) = (network.census().unwrap(), network.map().unwrap());
        let chunk = content.address();
        assert!(census.lacking(&map, &chunk, HOLDERS).len() <= 1, "{:?}", census.copies(&chunk));
        map.holders(&chunk)
    };

    let first = Content { seed: 1, len: 1000 };
    let hung = network.node(&map.holders(&first.address())[0]).unwrap();
    network.pause(&hung).unwrap();
    let mut saved = vec![gateway.save(first).unwrap()];
    assert!(stored_by_holders(first).contains(&hung.address), "the write waited for a removal");
    network.resume(&hung).unwrap();

    let second = Content { seed: 2, len: 1000 };
    let hung = nodes(&network, &network.settle().unwrap().holders(&second.address())[..2]);
    hung.iter().for_each(|node| network.pause(node).unwrap());
    saved.extend(gateway.save_all(&[second]).unwrap());
    // The two that hang have no copy, so this holds only if one of them has been replaced.
    stored_by_holders(second);
    assert_eq!(gateway.check(&saved), []);
}

#[test]
fn s30_three_holders_die_right_after_an_acknowledgment_by_four() {
    let network = start("--nodes 14");
    let (gateway, content) = (network.gateway().unwrap(), Content { seed: 30, len: 100_000 });
    let chunk = content.address();
    let closest = nodes(&network, &network.settle().unwrap().closest(&chunk, COPIES));
    let (doomed, absent) = (&closest[..SURVIVABLE], &closest[HOLDERS - 1..]);

    // The fifth holder and the spares are down for the write, so that they cannot get it late.
    absent.iter().for_each(|node| network.kill(node).unwrap());
    let saved = gateway.save(content).unwrap();
    doomed.iter().for_each(|node| network.kill(node).unwrap());
    let census = Census::take(&closest[SURVIVABLE..]).unwrap();
    assert_eq!(census.copies(&chunk), [closest[SURVIVABLE].address].into());
    network.restart(absent).unwrap();

    assert_eq!(gateway.check(&[saved]), []);
    network.settle().unwrap();
    network.await_copies(&[chunk].into(), HOLDERS).unwrap();
    network.audit(&[]).unwrap();
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn s33_a_section_without_quorum_stays_readable_and_copies_again() {
    let network = start("--nodes 14 --elders 4 --merge-at 5 --spares 0");
    let (saved, chunks) = network.fill(100, 1000, HOLDERS).unwrap();
    let (gateway, map) = (network.gateway().unwrap(), network.come_to_rest().unwrap());
    let elders = map.elders().into_iter().take(2);
    let others = Vec::from_iter(&map.adults() - &map.elders());

    // Eight deaths in all, which would take every copy of some chunks if no new ones were made.
    let victims = Vec::from_iter(elders.chain(others.into_iter().take(6)));
    let survivors = map.clone().only(&(&map.adults() - &victims.iter().copied().collect()));
    let short = network.census().unwrap().short(&survivors, &chunks, HOLDERS);
    assert!(!short.is_empty(), "the deaths must leave something to repair");
    for pair in victims.chunks(2) {
        nodes(&network, pair).iter().for_each(|node| network.kill(node).unwrap());
        assert_eq!(gateway.check(&saved), []);
        network.await_copies(&chunks, HOLDERS).unwrap();
    }
    assert_eq!(gateway.check(&saved), []);
    assert_eq!(network.map().unwrap(), map, "the section changed without a quorum");

    let dev = network.dev().unwrap();
    let brief = Routes { timeout: 10.0, ..Routes::default() };
    let write = Gateway::new(&dev.gateways[0].url, Some(&dev.token), brief)
        .save(Content { seed: 33, len: 1000 });
    assert!(matches!(write, Err(Failure::Miss(_))), "{write:?}");
}
