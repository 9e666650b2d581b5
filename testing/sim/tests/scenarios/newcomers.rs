//! Newcomers become adults as fast as the links allow, however many there are.

use std::time::Duration;

use sectionstore_protocol::{Address, Params, Prefix};
use sectionstore_sim::{Bandwidth, Fate, HostId, Kind, Setup, World, secs};

use crate::words::*;

const LEN: usize = 16 << 10;
const LINK: Bandwidth = Bandwidth { up: 30_000, ..Bandwidth::HOME };

/// Thirty adults with 1,200 chunks, whose owners limit them to the [`LINK`].
fn thirty(setup: Setup) -> (World, Vec<Address>) {
    let mut setup = setup.one_section(13);
    setup.limits.upload = Some(LINK.up);
    (setup.params.spares, setup.params.chunk_kib) = (Params::default().spares, 16);
    let mut world = World::grown(setup, 30);
    let chunks = world.stock(1200, LEN);
    world.run_for(secs(30));
    (world, chunks)
}

/// Kills the first seven keepers of a chunk 25 s from now, but leaves a quorum.
fn lose_seven(world: &mut World, chunks: &[Address]) {
    let mut lost = chunks.iter().map(|chunk| nearest(world, chunk, 7));
    let lost = lost.find(|near| near.iter().filter(|node| world.is_elder(**node)).count() <= 3);
    world.run_for(secs(25));
    lost.unwrap().into_iter().for_each(|node| world.kill(node));
}

/// The [`thirty`], and fifty newcomers. Each has a slow [`LINK`].
fn crowd(setup: Setup) -> (World, Vec<Address>, Vec<HostId>) {
    let (mut world, chunks) = thirty(setup);
    let early = world.drop_messages(|e| e.kind == Kind::Custody);
    let mut newcomers = vec![world.add_node()];
    world.step_until("the oldest is admitted", secs(60), |world| world.is_member(newcomers[0]));
    newcomers.extend((1..50).map(|_| world.add_node()));
    world
        .step_until("they are admitted", secs(60), |w| newcomers.iter().all(|it| w.is_member(*it)));
    world.unfilter(early);
    for node in world.nodes() {
        world.set_bandwidth(node, LINK);
    }
    (world, chunks, newcomers)
}

/// How long each of the `newcomers` takes to become an adult, the quickest first. None may then lack
/// a chunk of which it is a holder.
fn promotions(world: &mut World, chunks: &[Address], mut newcomers: Vec<HostId>) -> Vec<Duration> {
    let (start, mut times) = (world.now(), Vec::new());
    while !newcomers.is_empty() {
        assert!(world.now() - start < secs(900), "{} are still newcomers", newcomers.len());
        world.run_for(secs(1));
        for adult in newcomers.extract_if(.., |node| world.is_adult(*node)) {
            let mut lacked = chunks.iter().filter(|chunk| !world.disk(adult).has(chunk));
            assert!(!lacked.any(|chunk| world.holders(chunk).contains(&adult)));
            times.push(world.now() - start);
        }
    }
    println!("{} fetches, and promotions after {times:?}", world.fetched_chunks());
    times
}

/// How long so many uplinks need for what the `newcomers` keep, once they are adults.
fn link_time(world: &World, chunks: &[Address], newcomers: &[HostId], links: u64) -> Duration {
    let keepers = chunks.iter().flat_map(|chunk| nearest(world, chunk, 11));
    secs((keepers.filter(|node| newcomers.contains(node)).count() * LEN) as u64 / links)
}

/// Open: journal/bugs/joiners.md. Most layouts keep to it.
#[test]
#[should_panic(expected = "they take over three halves")]
fn fifty_newcomers_are_adults_within_three_halves_of_the_time_that_the_links_need() {
    for seed in 1..20 {
        let ratio = promote_fifty(Setup::new(seed));
        assert!(ratio < 1.5, "they take over three halves: {ratio}");
    }
}

#[test]
fn fifty_newcomers_keep_to_three_halves_in_the_first_layout() {
    let ratio = promote_fifty(first_layout(1));
    assert!(ratio < 1.5, "{ratio}");
}

/// They take seven quarters of it if they do not serve each other.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn fifty_newcomers_are_adults_within_twice_the_time_that_the_links_need() {
    let ratios = [1, 2, 3].map(Setup::new).map(promote_fifty);
    assert!(ratios.iter().all(|ratio| *ratio < 2.0), "{ratios:?}");
    assert!(ratios.iter().sum::<f64>() / 3.0 < 1.5, "{ratios:?}");
}

/// Gives the time of the last promotion, as a multiple of what the links need.
fn promote_fifty(setup: Setup) -> f64 {
    let (mut world, chunks, newcomers) = crowd(setup);
    lose_seven(&mut world, &chunks);
    let repair = world.await_repair();
    let waiting = Vec::from_iter(newcomers.iter().copied().filter(|node| !world.is_adult(*node)));
    let last =
        secs(25) + repair + promotions(&mut world, &chunks, waiting).pop().unwrap_or_default();
    let needed = link_time(&world, &chunks, &newcomers, 30 * LINK.up);
    println!("repair took {repair:?}, the last promotion {last:?}, and the links need {needed:?}");
    world.run_until("every keeper has its copies", secs(180), |world| {
        let has = |chunk| nearest(world, chunk, 11).iter().all(|node| world.disk(*node).has(chunk));
        chunks.iter().all(has)
    });
    last.div_duration_f64(needed)
}

/// If all advanced in step, the first would be an adult no sooner than the last.
#[test]
fn the_oldest_newcomer_is_served_first() {
    let (mut world, chunks, newcomers) = crowd(Setup::new(2));
    let took = promotions(&mut world, &chunks, vec![newcomers[0]])[0];
    assert!(took < secs(60), "{took:?}");
}

/// A newcomer that takes four chunks a second, as on a busy machine, has 200 s beside so many `writes` a second.
fn assert_promoted_beside(writes: usize) {
    let mut setup = Setup::new(4).one_section(4);
    setup.params.chunk_kib = 16;
    let mut world = World::grown(setup, 6);
    world.stock(100, LEN);
    let (client, slow) = (world.add_client(), world.add_node());
    world.set_bandwidth(slow, Bandwidth { down: 4 * LEN as u64, ..Bandwidth::HOME });
    for _ in 0..200 {
        for _ in 0..writes {
            let chunk = world.new_chunk(LEN);
            let _steady = world.begin_write(client, chunk);
        }
        world.run_for(secs(1));
    }
    assert!(world.is_member(slow), "it is not admitted");
    assert!(world.is_adult(slow), "it is still a newcomer");
}

#[test]
fn a_slow_newcomer_is_promoted_beside_writes_that_it_keeps_up_with() {
    assert_promoted_beside(1);
}

/// Open: journal/bugs/newcomers-hold-each-other-up.md.
#[test]
#[should_panic(expected = "it is still a newcomer")]
fn a_newcomer_is_promoted_although_writes_outrun_it() {
    assert_promoted_beside(8);
}

/// Each departure widens its share, and it is too slow to hear all its neighbours between two.
#[test]
fn churn_does_not_keep_a_slow_newcomer_waiting() {
    let mut setup = Setup::new(3).one_section(7);
    setup.params.spares = Params::default().spares;
    let mut world = World::grown(setup, 12);
    world.stock(100, 64);
    let slow = add_ranked(&mut world, Prefix::ROOT, false);
    world.filter(move |e| match e.from == slow && e.kind == Kind::Custody {
        true => Fate::Delay(secs(4)),
        false => Fate::Deliver,
    });
    let start = world.now();
    while !world.is_adult(slow) {
        assert!(world.now() - start < secs(90), "it is still a newcomer");
        let passer = add_ranked(&mut world, Prefix::ROOT, false);
        world.step_until("it is promoted", secs(60), |world| world.is_adult(passer));
        world.leave(passer);
        world.step_until("it has left", secs(60), |world| !world.is_member(passer));
        world.kill(passer);
    }
    println!("{:?}, {} entries", world.now() - start, world.history().since(start).len());
}

/// An honest newcomer leaves to them the spares that they would take, and adults fetch those last.
#[test]
fn newcomers_that_never_finish_cost_no_spares() {
    let mut setup = Setup::new(4).one_section(7);
    setup.params.spares = Params::default().spares;
    let mut world = World::grown(setup, 20);
    let chunks = world.stock(300, 64);
    let idlers = Vec::from_iter((0..20).map(|_| world.add_node()));
    let stuck = idlers.clone();
    world.drop_messages(move |e| e.kind == Kind::Custody && stuck.contains(&e.from));
    for _ in 0..3 {
        let (honest, lost) = (world.add_node(), adults(&world)[0]);
        promotions(&mut world, &chunks, vec![honest]);
        remove(&mut world, &[lost]);
    }
    world.run_until("every keeper has its copies", secs(60), |world| {
        let has = |chunk| nearest(world, chunk, 11).iter().all(|node| world.disk(*node).has(chunk));
        chunks.iter().all(has)
    });
    assert!(idlers.iter().all(|node| world.is_member(*node) && !world.is_adult(*node)));
}

/// A draft with their joins was once given up before it had reached the other elders, in every round.
#[test]
fn fifty_who_ask_to_join_over_slow_links_do_not_keep_the_dead_in() {
    let (mut world, chunks) = thirty(Setup::new(1));
    let old = world.nodes();
    (0..50).for_each(|_| _ = world.add_node());
    world.nodes().into_iter().for_each(|node| world.set_bandwidth(node, LINK));
    lose_seven(&mut world, &chunks);
    world.run_until("the dead are removed", secs(170), |world| {
        old.iter().filter(|node| world.is_member(**node)).count() == 23
    });
    world.await_repair();
}

/// Half of them offer their chunks and answer no request for one.
#[test]
fn newcomers_that_withhold_what_they_offer_keep_no_other_waiting() {
    let (mut world, chunks) = thirty(Setup::new(4));
    let [liars, honest] = [(); 2].map(|()| Vec::from_iter((0..6).map(|_| world.add_node())));
    world.nodes().into_iter().for_each(|node| world.set_bandwidth(node, LINK));
    let asked = liars.clone();
    let unanswered = world.record(move |e| e.is_fetch() && asked.contains(&e.to));
    world.drop_messages(move |e| {
        e.is_fetch() && liars.contains(&e.to) || e.is_member_request() && liars.contains(&e.from)
    });
    let last = promotions(&mut world, &chunks, honest).pop().unwrap();
    assert!(last < secs(180), "{last:?}");
    // Each of the eleven others asks each liar once at most.
    assert!((1..=6 * 11).contains(&unanswered.count()), "{}", unanswered.count());
}
