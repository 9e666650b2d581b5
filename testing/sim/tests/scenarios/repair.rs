//! Making copies again, and deleting them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use sectionstore_protocol::custody::Limits;
use sectionstore_protocol::wire::{Priority, Request, Response, custody};
use sectionstore_protocol::{Address, Prefix};
use sectionstore_sim::{
    Bandwidth, Detail, Envelope, Fate, HostId, Kind, Setup, Storm, World, millis, secs,
};

use crate::words::*;

const STORM: Storm = Storm {
    nodes: 300,
    chunks_each: 150,
    kills: 30,
    together: 0,
    elders: 13,
    spares: 2,
    reads: 10,
};

/// Whether each chunk is on its holders and spares.
fn is_placed(world: &World, chunks: &[Address]) -> bool {
    chunks.iter().all(|chunk| {
        let due = world.history().section(chunk).closest(chunk, world.setup.params.copies());
        due.iter().all(|(keeper, _)| world.disk(world.node_at(keeper)).has(chunk))
    })
}

/// The same, and nowhere else. That holds only where no adult has stood in or been displaced.
fn is_placed_exactly(world: &World, chunks: &[Address]) -> bool {
    let copies = world.setup.params.copies();
    is_placed(world, chunks) && chunks.iter().all(|chunk| world.keepers(chunk).len() == copies)
}

fn fetched_by(world: &World, nodes: &[HostId]) -> u64 {
    nodes.iter().map(|node| world.node(*node).unwrap().custody().fetched_chunks).sum()
}

/// So many adults without a seat that are next to each other.
fn neighbourhood(world: &World, count: usize) -> Vec<HostId> {
    let (mut nodes, centre) = (adults(world), Address([0; 32]));
    nodes.sort_by_key(|node| world.address(*node).distance(&centre));
    nodes[..count].to_vec()
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn s26_a_storm_loses_nothing_evicts_nobody_and_moves_little_more_than_is_missing() {
    for (spares, together) in [(2, 0), (2, 3), (0, 0)] {
        let tally = Storm { spares, together, ..STORM }.run(26, Detail::Nothing);
        // Spares may cover all who die at random, but not three neighbours.
        let uncovered = tally.get("copies: missing from holders");
        assert!(uncovered > 100 || usize::from(spares) > together, "{tally}");
        assert!(tally.get("seconds: last kill to five holders") <= 180, "{tally}");
        let missing = tally.get("copies: missing from holders and spares");
        assert!(tally.get("copies: sent by repair") * 10 <= missing * 11, "{tally}");
        for harm in ["chunks: lost", "nodes: healthy ones removed or demoted", "reads: failed"] {
            assert_eq!(tally.get(harm), 0, "{tally}");
        }
    }
}

#[test]
fn s26_last_copies_go_first_and_few_chunks_are_in_flight() {
    last_copies_go_first(Setup::new(26)).unwrap();
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn last_copies_go_first_in_twenty_layouts() {
    let tried = (20..).filter_map(|seed| last_copies_go_first(Setup::new(seed)));
    assert_eq!(tried.take(20).count(), 20);
}

/// None if the layout has no survivor that suits.
fn last_copies_go_first(setup: Setup) -> Option<()> {
    let storm = Storm { nodes: 40, chunks_each: 400, spares: 0, ..STORM };
    let (mut world, chunks) = storm.world_of(setup);
    let (in_flight, most) = (Rc::new(RefCell::new(BTreeMap::<_, i32>::new())), 16);
    world.filter(move |e| {
        let mut in_flight = in_flight.borrow_mut();
        if e.is_fetch() {
            *in_flight.entry(e.from).or_default() += 1;
            assert!(in_flight[&e.from] <= most, "{:?} fetches too much at once", e.from);
        } else if let Some(Response::Custody(custody::Response::Chunk(_)) | Response::Refused(_)) =
            e.message.response().filter(|_| e.kind == Kind::Custody)
        {
            *in_flight.entry(e.to).or_default() -= 1;
        }
        Fate::Deliver
    });
    // A survivor that is left with some last copies, and many more that others lack too.
    let short_of = |holders: &[HostId], dead: usize| -> Vec<_> {
        let fits = |keepers: Vec<HostId>| {
            keepers.contains(&holders[4])
                && holders[..4].iter().filter(|h| keepers.contains(h)).count() == dead
        };
        chunks.iter().copied().filter(|chunk| fits(world.keepers(chunk))).collect()
    };
    let mut candidates = chunks.iter().map(|chunk| world.holders(chunk));
    let (holders, last) = candidates.find_map(|holders| {
        let (last, lesser) = (short_of(&holders, 4), short_of(&holders, 3));
        ((50..200).contains(&last.len()) && lesser.len() > last.len()).then_some((holders, last))
    })?;
    holders[..4].iter().for_each(|node| world.kill(*node));

    let sent = world.record(move |e| e.from == holders[4]);
    let copied = |w: &World| last.iter().all(|chunk| w.keepers(chunk).len() > 1);
    world.run_until("the last copies are copied", secs(180), copied);
    let mut sent: Vec<_> = sent.take().iter().filter_map(copied_chunk).collect();
    let all = sent.len();
    sent.retain(|chunk| !last.contains(chunk));
    println!("{} of {all} went before the last copies", sent.len());
    assert!(sent.len() * 4 <= all);
    Some(())
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn s26_after_thirty_crowded_deaths_few_fifth_copies_take_a_link_from_last_ones() {
    (26..46).step_by(4).for_each(|first| assert_few_fifth_copies_are_early(first..first + 4));
}

fn assert_few_fifth_copies_are_early(seeds: std::ops::Range<u32>) {
    let (mut last, mut early) = (0, 0);
    for seed in seeds {
        let storm = Storm { nodes: 80, spares: 0, ..STORM };
        let (mut world, chunks) = storm.world_of(Setup { seed, ..Setup::new(seed) });
        crowded_victims(&world, &chunks).into_iter().for_each(|node| world.kill(node));
        let left_with = |world: &World, copies| {
            Vec::from_iter(chunks.iter().copied().filter(|c| world.keepers(c).len() == copies))
        };
        last += left_with(&world, 2).len();
        let (sent, deadline) =
            (world.record(|e| copied_chunk(e).is_some()), world.now() + secs(180));
        while !left_with(&world, 2).is_empty() {
            assert!(world.now() < deadline, "some chunks still have two copies");
            let common = left_with(&world, 4);
            world.run_for(secs(1));
            let pressed =
                Vec::from_iter(left_with(&world, 2).iter().flat_map(|c| world.keepers(c)));
            let sent = sent.take().into_iter().filter(|e| pressed.contains(&e.from));
            early += sent.filter(|e| copied_chunk(e).is_some_and(|c| common.contains(&c))).count();
        }
    }
    // Some are early: not everybody learns of a death at once.
    println!("{early} fifth copies were sent by nodes that had some of the {last} last ones");
    assert!(early * 7 < last, "too many are early");
}

/// Up to thirty adults without a seat, as close together as leaves each chunk two copies.
fn crowded_victims(world: &World, chunks: &[Address]) -> Vec<HostId> {
    let mut victims = Vec::new();
    for node in neighbourhood(world, adults(world).len()) {
        victims.push(node);
        let dead = |chunk| world.keepers(chunk).iter().filter(|n| victims.contains(n)).count();
        if victims.len() > 30 || chunks.iter().any(|chunk| dead(chunk) > 3) {
            victims.pop();
        }
    }
    victims
}

fn copied_chunk(envelope: &Envelope) -> Option<Address> {
    let Response::Custody(custody::Response::Chunk(chunk)) = envelope.message.response()? else {
        return None;
    };
    Some(Address::of_chunk(&chunk.bytes))
}

#[test]
fn s27_the_last_copy_is_handed_over_before_it_is_deleted() {
    for nearly_full in [true, false] {
        displace_the_last_copy(nearly_full, None);
    }
}

/// It searches for extra copies with a pause after each that is none.
#[test]
fn a_node_with_very_many_chunks_hands_over_the_last_copy_too() {
    displace_the_last_copy(true, Some(1));
}

/// With a disk that is `nearly_full`, the node need not delete that very copy. With no room, it must.
fn displace_the_last_copy(nearly_full: bool, short_walk: Option<u64>) {
    let mut world = one_section(27, 4, 12);
    let client = world.add_client();
    let chunk = world.save(client, 40)[0];
    world.run_for(secs(5));
    let last = *world.holders(&chunk).iter().find(|node| !world.is_elder(**node)).unwrap();
    remove(&mut world, &[last]);
    world.keepers(&chunk).into_iter().for_each(|node| world.damage(node, chunk));
    let distance = world.address(last).distance(&chunk);
    (0..7).for_each(|_| _ = world.add_node_where(|address| address.distance(&chunk) < distance));
    world.calm_down();
    assert!(world.keepers(&chunk).is_empty());

    let limit = world.disk(last).used_bytes() + 100;
    let capacity = Some(if nearly_full { limit } else { 0 });
    world.set_limits(last, Limits { capacity, ..Limits::default() });
    world.setup.short_walk = short_walk.or(world.setup.short_walk);
    world.restart(last);
    let is_back = |w: &World| w.holders(&chunk).iter().all(|holder| w.disk(*holder).has(&chunk));
    world.step_until("the displaced copy is handed over", secs(180), |w| {
        assert!(w.disk(last).used_bytes() <= limit);
        assert!(w.disk(last).has(&chunk) || w.keepers(&chunk).len() >= 5);
        is_back(w) && (nearly_full || !w.disk(last).has(&chunk))
    });
    world.read(client, chunk).unwrap();
}

#[test]
fn s27_a_displaced_copy_stays_until_five_adults_ahead_can_prove_theirs() {
    let mut world = one_section(27, 4, 12);
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    world.run_for(secs(5));
    let old = world.keepers(&chunk);
    let new: Vec<_> = (0..7).map(|_| world.add_node_under(Prefix::of(&chunk, 7))).collect();
    world.run_for(secs(300));
    assert_eq!(world.keepers(&chunk).len(), old.len() + new.len(), "there is room for all");

    let heard = nearest(&world, &chunk, 5).split_off(1);
    let cut = world.drop_messages(move |e| {
        let is_proof =
            matches!(e.message.response(), Some(Response::Custody(custody::Response::Proof(_))));
        !heard.contains(&e.from) && is_proof
    });
    old.iter().for_each(|node| world.set_capacity(*node, 0));
    world.run_for(secs(300));
    assert_eq!(world.keepers(&chunk).len(), old.len() + new.len());
    world.unfilter(cut);
    world.run_until("the displaced copies are deleted", secs(300), |w| {
        is_placed_exactly(w, &[chunk])
    });
}

#[test]
fn s30_three_holders_die_right_after_a_bare_acknowledgment() {
    let mut world = one_section(30, 10, 24);
    let (client, chunk) = (world.add_client(), world.new_chunk(1024));
    let (address, holders) = (chunk.0, world.holders(&chunk.0));
    let missed = holders[1];
    world.drop_messages(move |e| e.kind == Kind::Write && e.to == missed);
    world.write(client, chunk).unwrap();
    [0, 2, 3].into_iter().for_each(|rank| world.cut_power(holders[rank]));
    assert_eq!(world.keepers(&address), [holders[4]]);
    world.read(client, address).unwrap();
    world.settle();
}

#[test]
fn s33_without_a_quorum_chunks_stay_readable_and_are_copied_again() {
    for spares in [2, 0] {
        let mut setup = Setup::new(33).one_section(7);
        setup.params.spares = spares;
        let mut world = World::grown(setup, 30);
        let client = world.add_client();
        let chunks = world.save(client, 200);
        world.run_for(secs(5));
        let generation = root(&world).generation;
        let plain = neighbourhood(&world, 9);
        for victims in [&elders(&world)[..3]].into_iter().chain(plain.chunks(3)) {
            victims.iter().for_each(|node| world.kill(*node));
            world.await_repair();
            read_all(&mut world, client, &chunks);
        }
        assert_eq!(root(&world).generation, generation);
        assert!(world.fetched_chunks() > 200);
    }
}

#[test]
fn without_a_quorum_the_dead_do_not_use_up_the_time_to_repair() {
    for seed in 100..106 {
        let mut setup = Setup::new(seed).one_section(7);
        setup.params.spares = 0;
        let mut world = World::grown(setup, 30);
        world.stock(200, 1024);
        let plain = neighbourhood(&world, 9);
        for victims in [&elders(&world)[..3]].into_iter().chain(plain.chunks(3)) {
            victims.iter().for_each(|node| world.kill(*node));
            assert!(world.await_repair() < secs(120));
        }
    }
}

#[test]
fn s37_a_neighbourhood_that_returns_is_not_fetched_anew() {
    for count in [2, 4] {
        let mut world = one_section(37, 7, 40);
        let chunks = world.stock(2000, 64);
        let away = neighbourhood(&world, count);
        away.iter().for_each(|node| world.cut_power(*node));
        let copies = |chunk| world.keepers(chunk).len() as u64;
        let missing: u64 = chunks.iter().map(|chunk| 7 - copies(chunk)).sum();
        assert_eq!(chunks.iter().any(|chunk| copies(chunk) < 5), count > 2);
        world.run_for(secs(115));
        assert!(away.iter().all(|node| !world.is_member(*node)));
        away.iter().for_each(|node| world.restart(*node));
        world.settle();
        world.run_for(secs(300));
        assert!(is_placed(&world, &chunks));
        assert_eq!(fetched_by(&world, &away), 0);
        // Those who stood in have fetched each missing copy once, and still have it.
        assert_eq!(world.fetched_chunks(), missing);
        away.iter().for_each(|node| world.cut_power(*node));
        let before = world.fetched_chunks();
        world.run_for(secs(115));
        assert!(away.iter().all(|node| !world.is_member(*node)));
        assert_eq!(world.fetched_chunks(), before, "a second absence costs nothing");
    }
}

#[test]
fn a_split_moves_nothing() {
    let mut world = sides(Setup::new(4).sections(4, 8, 7), [10, 7]);
    let (chunks, old) = (world.stock(1000, 64), world.nodes());
    let newcomer = world.add_node_under(prefix("1"));
    world.run_until("it is promoted", secs(60), |w| w.is_adult(newcomer));
    world.run_for(secs(300));
    assert!(world.sections().len() == 2 && is_placed(&world, &chunks));
    let is_keeper = |chunk: &&Address| {
        let keepers = world.history().section(chunk).closest(chunk, 7);
        keepers.iter().any(|(keeper, _)| *keeper == world.address(newcomer))
    };
    let share = chunks.iter().filter(is_keeper).count() as u64;
    assert_eq!((fetched_by(&world, &old), fetched_by(&world, &[newcomer])), (0, share));
    assert_eq!(world.disk(newcomer).files().count() as u64, share);
}

#[test]
fn a_written_chunk_reaches_its_spares_within_seconds() {
    let mut world = one_section(5, 7, 30);
    let victim = adults(&world)[0];
    remove(&mut world, &[victim]);
    let client = world.add_client();
    let chunks = world.save(client, 100);
    world.run_until("every chunk has seven copies", secs(5), |w| is_placed_exactly(w, &chunks));
}

#[test]
fn neighbours_that_agree_on_30_000_chunks_find_that_out_in_2_kib() {
    let mut world = one_section(6, 4, 7);
    world.stock(30_000, 16);
    world.run_for(secs(5));
    let [one, other, ..] = adults(&world)[..] else { unreachable!() };
    let between = world.record(move |e| {
        e.kind == Kind::Custody && [(one, other), (other, one)].contains(&(e.from, e.to))
    });
    world.restart(one);
    world.run_for(secs(5));
    let compares =
        |e: &Envelope| matches!(e.message.custody(), Some(custody::Request::Compare { .. }));
    let between = between.take();
    assert!(between.iter().any(|e| e.from == one && compares(e)), "it has not asked");
    assert!(between.iter().any(|e| e.from == other && e.message.response().is_some()));
    assert_eq!(world.node(one).unwrap().custody().wanted, 0);
    let bytes: usize = between.iter().map(|e| e.message.encoded_len()).sum();
    println!("{bytes} bytes");
    assert!((1..2048).contains(&bytes));
}

#[test]
fn rot_is_found_and_mended_without_a_reader() {
    let mut world = one_section(7, 4, 10);
    let chunks = world.stock(1000, 64);
    let node = adults(&world)[0];
    let rotten: Vec<_> = world.disk(node).files().step_by(10).collect();
    rotten.iter().for_each(|(chunk, _)| world.damage(node, *chunk));
    world.run_until("every copy is sound", secs(180), |w| is_placed_exactly(w, &chunks));
    assert_eq!(world.fetched_chunks(), rotten.len() as u64);
}

#[test]
fn a_dead_neighbour_does_not_hold_a_newcomer_up() {
    let mut world = one_section(8, 4, 7);
    let chunks = world.stock(100, 64);
    let dead = adults(&world)[0];
    world.kill(dead);
    let newcomer = world.add_node();
    world.run_until("it is promoted", secs(60), |w| w.is_adult(newcomer));
    let held = Vec::from_iter(chunks.iter().filter(|c| world.holders(c).contains(&newcomer)));
    assert!(world.is_member(dead) && held.len() > 20);
    assert!(held.iter().all(|chunk| world.disk(newcomer).has(chunk)));
    assert!(world.disk(newcomer).files().count() > 50);
}

#[test]
fn holders_that_leave_together_hand_their_chunks_over_first() {
    let storm = Storm { nodes: 30, chunks_each: 40, ..STORM };
    let (mut world, chunks) = storm.world(9, Detail::Nothing);
    let leavers = world.keepers(&chunks[0]);
    leavers.iter().for_each(|node| world.leave(*node));
    let mut running = leavers.clone();
    while !running.is_empty() {
        world.run_until("one has left", secs(180), |w| {
            running.iter().any(|n| !w.is_member(*n) && !w.is_elder(*n))
        });
        let left = running.extract_if(.., |n| !world.is_member(*n) && !world.is_elder(*n));
        left.collect::<Vec<_>>().into_iter().for_each(|node| world.kill(node));
        assert!(chunks.iter().all(|chunk| world.keepers(chunk).len() >= 4));
    }
    world.settle();
}

/// A table of 128 neighbours once filled up with far adults, and left the near ones out.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn in_a_section_of_150_every_adult_fetches_from_its_real_neighbours() {
    let mut setup = Setup::new(11).one_section(4);
    setup.params.spares = 0;
    let mut world = World::grown(setup, 150);
    // Where nobody's radius spans the section, anybody might be a neighbour.
    let chunks = world.stock(3000, 16);
    for node in world.nodes() {
        world.set_capacity(node, world.disk(node).used_bytes() * 11 / 10);
    }
    world.run_for(secs(60));
    world.nodes().into_iter().for_each(|node| world.set_capacity(node, 1 << 30));
    let victims = neighbourhood(&world, adults(&world).len()).split_off(143);
    see_off(&mut world, &victims[..1]);
    remove(&mut world, &victims[1..]);
    world.await_repair();
    assert!(is_placed(&world, &chunks));
}

#[test]
fn a_spare_that_is_on_its_way_is_asked_for_anew_once_a_holder_needs_it() {
    let mut world = one_section(14, 7, 30);
    world.stock(200, 64);
    // Links that are full of more pressing things never get round to a spare.
    world.drop_messages(|envelope| {
        let Some(Request::Custody(request)) = envelope.message.request() else { return false };
        matches!(request.fetch(), Some((_, custody::Need::Spare)))
    });
    for node in neighbourhood(&world, 3) {
        remove(&mut world, &[node]);
    }
    assert!(world.await_repair() < secs(60));
}

/// Each request that is lost makes a node more patient with the next, up to ten minutes.
#[test]
fn a_holder_whose_fetches_were_lost_for_long_has_its_chunks_soon_after_that_ends() {
    for (chunks, lost_for) in [(1, 1500), (1, 2300), (200, 2000)] {
        let mut setup = Setup::new(67).one_section(4);
        setup.params.spares = 0;
        let mut world = World::grown(setup, 12);
        let chunk = world.stock(chunks, 1024)[0];
        let lost = world.drop_messages(Envelope::is_copy);
        let holder = world.holders(&chunk)[0];
        remove(&mut world, &[holder]);
        world.run_for(secs(lost_for));
        world.unfilter(lost);
        world.await_repair();
    }
}

/// On a busy uplink that is no fault of the source, and the challenges would go ahead of holders' copies.
#[test]
fn a_spare_that_is_late_causes_no_challenge() {
    let mut world = one_section(26, 4, 12);
    world.stock(100, 1024);
    let is_spare = |e: &Envelope| e.is_fetch() && e.priority == Priority::Spare;
    let (spares, _) = (world.record(is_spare), world.drop_messages(is_spare));
    let reads = world.record(|e| e.kind == Kind::Read && e.message.request().is_some());
    let lost = adults(&world)[0];
    remove(&mut world, &[lost]);
    reads.take();
    // A node makes all routine challenges of a round at one moment, and its rounds are 20 s apart.
    let mut rounds = BTreeMap::new();
    for _ in 0..1200 {
        world.run_for(millis(100));
        for challenger in BTreeSet::from_iter(reads.take().iter().map(|e| e.from)) {
            let last = rounds.insert(challenger, world.now());
            assert!(
                last.is_none_or(|at| world.now() - at > secs(19)),
                "sources are challenged for spares"
            );
        }
    }
    assert!(spares.count() > 10 && rounds.len() == 11);
}

/// The lone adult of one half is a holder of all of that half's chunks. Their other keepers are
/// anywhere in the other half, also among the adults that are farthest from it.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn an_adult_that_is_alone_in_its_half_gets_chunks_that_only_far_adults_have() {
    let mut world = World::new(Setup::new(74).one_section(4));
    let home = Prefix::of(&world.address(world.nodes()[0]), 1);
    fill(&mut world, home, 150);
    world.calm_down();
    world.stock(200, 16);
    let lone = world.add_node_under(home.sibling().unwrap());
    world.run_until("it is promoted", secs(180), |w| w.is_adult(lone));
    world.await_repair();
}

/// A source goes by a chunk's real length, so small chunks with a weight never fill its window.
/// Gives the time, and how long the busiest source's link has needed for its part. Last comes that time for a plan in
/// which each copy is sent by the least busy of the survivors, which does not depend on what the nodes do.
fn repair_full_chunks(setup: Setup, link: Bandwidth) -> (Duration, Duration, Duration) {
    let mut setup = setup.one_section(7);
    setup.params.spares = 6;
    let mut world = World::grown(setup, 40);
    let chunks = world.stock(400, 1 << 20);
    world.run_for(secs(60));
    let mut lost = adults(&world);
    lost.sort_by_key(|node| world.address(*node).distance(&chunks[0]));
    world.nodes().into_iter().for_each(|node| world.set_bandwidth(node, link));
    let had = Vec::from_iter(chunks.iter().map(|chunk| world.keepers(chunk)));
    remove(&mut world, &lost[..9]);
    let mut loads = BTreeMap::<HostId, u64>::new();
    let mut owed = Vec::from_iter(chunks.iter().zip(had).map(|(chunk, mut had)| {
        had.retain(|node| !lost[..9].contains(node));
        (world.holders(chunk).iter().filter(|it| !had.contains(it)).count(), had)
    }));
    owed.sort_by_key(|(_, had)| had.len());
    for had in owed.iter().flat_map(|(copies, had)| std::iter::repeat_n(had, *copies)) {
        let idlest = *had.iter().min_by_key(|node| loads.get(node)).unwrap();
        *loads.entry(idlest).or_default() += 1;
    }
    let even = loads.into_values().max().unwrap_or(0);
    let sent = world.record(|e| copied_chunk(e).is_some());
    let took = world.run_until("every holder has its chunks", World::REPAIR_TIME, |world| {
        let has = |chunk| world.holders(chunk).iter().all(|node| world.disk(*node).has(chunk));
        chunks.iter().all(has)
    });
    let sent = sent.take();
    let by = |node| sent.iter().filter(|e| e.from == node).count() as u64;
    let most = world.nodes().into_iter().map(by).max().unwrap();
    let [needed, planned] = [most, even].map(|chunks| millis(chunks * (1000 << 20) / link.up));
    println!("repair took {took:?}, its busiest link {needed:?}, and the plan {planned:?}");
    (took, needed, planned)
}

/// Sources that send all that they are asked for at once keep the busiest link full. The addresses decide
/// whether that takes 2 s or 40.
#[test]
fn the_order_at_a_source_does_not_slow_the_repair_of_full_chunks() {
    let (took, ..) = repair_full_chunks(first_layout(1), Bandwidth::HOME);
    assert!(took <= secs(15), "{took:?}");
    for seed in 1..6 {
        let (took, needed, planned) = repair_full_chunks(Setup::new(seed), Bandwidth::HOME);
        assert!(took <= needed * 15 / 11, "{took:?}, where the link needs {needed:?}");
        assert!(took <= planned * 11 / 10, "{took:?}, where the plan takes {planned:?}");
    }
}

/// Without a limit, a source does not know how fast its link is.
#[test]
fn the_order_at_a_source_does_not_slow_the_repair_on_links_of_320_mbit() {
    for setup in [first_layout(1), Setup::new(1)] {
        let (took, ..) = repair_full_chunks(setup, Bandwidth { up: 40_000_000, down: 40_000_000 });
        assert!(took <= secs(4), "{took:?}");
    }
}
