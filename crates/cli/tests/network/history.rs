//! Scenarios of membership, on real processes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use sectionstore_client::Client;
use sectionstore_lab::{
    Address, Content, Load, Network, Victims, Workload, sleep_until, wait_until,
};
use sectionstore_protocol::Params;
use sectionstore_protocol::history::Section;
use tokio::runtime::Runtime;

use crate::start;

/// Starts a light load of records that are one chunk each.
fn load(network: &Network) -> Load {
    let workload = Workload::with("--rate 10 --writes 0.5 --records 10 --kib 4");
    let mut load = Load::start(network.gateways().unwrap(), &workload, Duration::ZERO).unwrap();
    load.phase("faults");
    load
}

/// Once the network has settled, every acknowledged record must be on its holders' disks and read
/// back, no read may have broken a promise, a new write must be saved, and `audit` must pass.
fn assert_whole(network: &Network, load: Load) {
    network.settle().unwrap();
    let (report, mut saved) = load.finish().unwrap();
    assert!(report.violations.is_empty(), "{report}");
    let gateway = network.gateway().unwrap();
    saved.extend(gateway.save_all(&Content::series(1, 10, 1000)).unwrap());
    network.await_copies(&saved.iter().map(|r| r.content.address()).collect(), 5).unwrap();
    assert_eq!(gateway.check(&saved), []);
    network.audit(&[]).unwrap();
}

/// Adds nodes, a few at a time, until the map has at least this many sections.
fn grow(network: &Network, sections: usize) -> Result<()> {
    while network.settle_seats()?.sections.len() < sections {
        network.add(3)?;
    }
    Ok(())
}

/// The nodes of which one more death would take the quorum from elders who sit, or are due to. A successor
/// that has said "ready" is seated even if it dies before the entry is decided.
fn needed_elders(sections: &[Section], params: &Params, up: &BTreeSet<Address>) -> Vec<Address> {
    let sets = sections.iter().flat_map(|section| {
        let halves = section.due_split(params).into_iter().flatten().map(|(_, seats)| seats);
        halves.chain(section.due_handover(params)).chain([section.authority.seats.clone()])
    });
    let sets = sets.map(|seats| BTreeSet::from_iter(seats.iter().map(|seat| seat.address.into())));
    sets.filter(|set| set.difference(up).count() >= (set.len() - 1) / 3).flatten().collect()
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn s03_a_split_happens_amid_handovers_and_a_death_every_second() {
    // Thirteen nodes cannot split. Each second, one dies and three join.
    let network = start("--nodes 13 --elders 7 --split-at 9 --merge-at 7");
    let (mut victims, first) = (Victims::new(&network, 3), network.settle().unwrap());
    victims.kill(&first, |node| first.elders().contains(node)).unwrap().unwrap();
    let (runtime, ticket) = (Runtime::new().unwrap(), network.dev().unwrap().ticket);
    let client = runtime.block_on(Client::connect(&ticket.parse().unwrap(), None)).unwrap();
    let mut due = Instant::now();
    wait_until("a split", || {
        due += Duration::from_secs(1);
        sleep_until(due);
        network.add(40usize.saturating_sub(network.nodes()?.len()).clamp(1, 3))?;
        let map = network.map()?;
        let (up, sections) = (network.addresses()?, runtime.block_on(client.sections())?);
        let needed = needed_elders(&sections, client.network().params(), &up);
        victims.kill(&map, |node| !needed.contains(node))?;
        Ok(map.sections.len() > 1)
    })
    .unwrap();

    network.settle().unwrap();
    let gateway = network.gateway().unwrap();
    assert_eq!(gateway.check(&gateway.save_all(&Content::series(3, 20, 1000)).unwrap()), []);
    network.audit(&["--histories-only"]).unwrap();
}

#[test]
fn s10_elders_that_die_one_by_one_are_each_replaced() {
    let network = start("--nodes 11 --elders 4");
    let load = load(&network);
    for elder in network.settle().unwrap().elders() {
        network.await_copies(&network.census().unwrap().chunks(), 5).unwrap();
        network.kill(&network.node(&elder).unwrap()).unwrap();
        let elders = network.settle().unwrap().elders();
        assert!(elders.len() == 4 && !elders.contains(&elder), "{elders:?}");
    }
    assert_whole(&network, load);
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn the_default_section_has_19_elders_and_outlives_six_of_them_dying_at_once() -> Result<()> {
    let network = start("--nodes 25 --spares 4");
    let (load, elders) = (load(&network), network.settle()?.elders());
    assert_eq!(elders.len(), 19);
    // Neighbours keep the same chunks, and this is not about losing those.
    for elder in elders.iter().step_by(3).take(6) {
        network.kill(&network.node(elder)?)?;
    }
    assert_eq!(network.settle()?.elders(), network.addresses()?);
    assert_whole(&network, load);
    Ok(())
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_grown_default_section_has_43_elders_and_outlives_14_of_them_dying_at_once() -> Result<()> {
    let network = start("--nodes 66 --spares 6");
    let (load, elders) = (load(&network), network.settle_seats()?.elders());
    assert_eq!(elders.len(), 43);
    for elder in elders.iter().step_by(3).take(14) {
        network.kill(&network.node(elder)?)?;
    }
    assert_eq!(network.settle_seats()?.elders().len(), 34);
    assert_whole(&network, load);
    Ok(())
}

/// Killing a process drops nothing that it has written, so only the simulator tests the fsyncs.
#[test]
fn s12_a_section_that_dies_all_at_once_comes_back_with_every_saved_chunk() {
    let network = start("--nodes 9 --elders 7");
    let (before, load) = (network.settle().unwrap(), load(&network));
    wait_until("writes under way", || Ok(network.census()?.chunks().len() > 30)).unwrap();

    let nodes = network.nodes().unwrap();
    nodes.iter().for_each(|node| network.kill(node).unwrap());
    network.restart(&nodes).unwrap();
    // A join shows that the elders decide again, and in the same history.
    network.add(1).unwrap();
    let after = network.settle().unwrap();
    assert!(after.sections[0].generation > before.sections[0].generation);
    assert_whole(&network, load);
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn s14_a_small_section_merges_with_a_sibling_that_has_split() {
    let network = start("--nodes 20 --elders 4 --split-at 6 --merge-at 6 --spares 1");
    grow(&network, 3).unwrap();
    let map = network.settle().unwrap();
    let deepest = map.sections.iter().map(|section| &section.prefix).max_by_key(|p| p.len());
    let other_half = if deepest.unwrap().starts_with('0') { "1" } else { "0" };

    let load = load(&network);
    let chunks = network.census().unwrap().chunks();
    Victims::new(&network, 14).shrink(other_half, 5, &chunks).unwrap();
    wait_until("one section", || Ok(network.settle()?.sections.len() == 1)).unwrap();
    assert_whole(&network, load);
}

#[test]
fn an_elder_that_is_held_up_says_why_in_its_status_and_its_log() -> Result<()> {
    let network = start("--nodes 5 --elders 4");
    let elders = network.settle()?.elders();
    let elders: Vec<_> = elders.iter().map(|elder| network.node(elder).unwrap()).collect();
    elders[1..3].iter().try_for_each(|node| network.kill(node))?;
    network.restart(&elders[..1])?;
    let status = |format: &[&str]| -> Result<String> {
        let mut command = network.command();
        command.args(["node", "status", "--dir"]).arg(&elders[0].dir).args(format);
        Ok(String::from_utf8(command.output()?.stdout)?)
    };
    let why = "waits for a quorum of elders to say how it has voted";
    wait_until("the reason", || Ok(status(&[])?.contains(why)))?;
    let json: serde_json::Value = serde_json::from_str(&status(&["--json"])?)?;
    assert_eq!(json["stall"], "recalling");
    let log = network.dir().join("logs").join(format!("node-{}.log", elders[0].index));
    assert!(std::fs::read_to_string(log)?.contains(why));

    network.restart(&elders[1..3])?;
    wait_until("it to vote again", || Ok(status(&[])?.contains("serves them and votes")))
}
