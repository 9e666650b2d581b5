//! A copy goes, by deletion or with a leaver, only when enough others are sure to keep theirs.
//! Each test takes away one of the conditions.

use std::collections::{BTreeMap, BTreeSet};

use sectionstore_protocol::chunk::footprint;
use sectionstore_protocol::disk::DiskOp;
use sectionstore_protocol::wire::Response;
use sectionstore_protocol::wire::custody::{self, Request};
use sectionstore_protocol::{Address, Prefix};
use sectionstore_sim::liar::{Corrupter, Pretender};
use sectionstore_sim::{Envelope, Fate, HostId, Kind, Setup, World, secs};

use crate::words::*;

fn is_prove(envelope: &Envelope) -> bool {
    matches!(envelope.message.custody(), Some(Request::Prove { .. }))
}

fn is_has(envelope: &Envelope) -> bool {
    matches!(envelope.message.custody(), Some(Request::Has { .. }))
}

#[test]
fn a_leaver_does_not_leave_an_extra_copy_to_three_that_may_all_lie() {
    let (mut world, _, old, new) = displaced_copies(60);
    let (leaver, unheard) = (old[0], new[3..].to_vec());
    // What the holders have said before it began to leave does not count.
    world.run_for(secs(10));
    let cut = world.drop_messages(move |e| (is_has(e) || is_prove(e)) && unheard.contains(&e.to));
    world.leave(leaver);
    world.run_for(secs(60));
    assert!(world.is_member(leaver));
    world.unfilter(cut);
    await_removal(&mut world, &[leaver]);
}

#[test]
fn no_copy_is_deleted_unless_five_that_are_ahead_and_stay_prove_theirs() {
    let spoilers: [fn(&mut World, HostId); 4] = [
        |world, holder| world.corrupt(holder, Pretender),
        |world, holder| world.corrupt(holder, Corrupter),
        |world, holder| _ = world.drop_messages(move |e| is_proof(e) && e.from == holder),
        |world, holder| world.leave(holder),
    ];
    for spoil in spoilers {
        let (mut world, chunk, old, new) = displaced_copies(61);
        world.drop_messages(|e| e.kind == Kind::Consensus);
        spoil(&mut world, new[0]);
        world.set_capacity(old[0], footprint(1024));
        world.run_for(secs(1));
        assert!(world.disk(old[0]).has(&chunk));
        world.run_for(secs(30));
        assert_eq!(world.node(old[0]).unwrap().custody().deleted, 0);
    }
}

#[test]
fn a_prover_cannot_foresee_which_kilobyte_it_is_asked_for() {
    let mut world = one_section(62, 4, 8);
    let chunk = world.stock(1, 256 * 1024)[0];
    let asked = world.record(is_prove);
    let leaver = world.holders(&chunk)[0];
    see_off(&mut world, &[leaver]);
    let starts =
        BTreeSet::from_iter(asked.take().iter().filter_map(|e| match e.message.custody() {
            Some(Request::Prove { range, .. }) => Some(range.start),
            _ => None,
        }));
    assert!(starts.len() > 1);
}

#[test]
fn a_leaver_needs_four_proofs_and_needs_them_again_if_a_prover_goes_first() {
    assert_needs_four_proofs(first_layout(63), |_, _, _| {});
    // In most layouts it is then waiting for a dropped proof, for up to a minute.
    assert_needs_four_proofs(Setup::new(63), |world, leaver, prover| {
        let asks = world.record(move |e| {
            (e.from, e.to) == (leaver, prover)
                && matches!(e.message.custody(), Some(Request::Prove { .. }))
        });
        world.step_until("it asks again", secs(65), |_| asks.count() > 0);
    });
}

/// Open: journal/leaving.md.
#[test]
#[should_panic(expected = "its chunk is safe")]
fn a_leaver_has_its_proofs_within_30_s_once_a_mute_holder_answers() {
    (63..75).for_each(|seed| assert_needs_four_proofs(Setup::new(seed), |_, _, _| {}));
}

/// `wait` gets the leaver and a mute prover, just before that one's proofs get through.
fn assert_needs_four_proofs(setup: Setup, wait: fn(&mut World, HostId, HostId)) {
    let (mut world, _, old, new) = displaced_copies_in(setup);
    // Two of the five next holders send no proofs, and then one.
    let mute = |node| move |e: &Envelope| is_proof(e) && e.from == node;
    let [first, _] = [new[1], new[2]].map(|node| world.drop_messages(mute(node)));
    world.leave(new[0]);
    world.run_for(secs(40));
    wait(&mut world, new[0], new[1]);
    assert!(world.is_member(new[0]) && is_owing(&world, new[0]));

    let undecided = world.drop_messages(|e| e.kind == Kind::Consensus);
    world.unfilter(first);
    world.run_until("its chunk is safe", secs(30), |w| !is_owing(w, new[0]));
    world.drop_messages(is_proof);
    world.kill(old[0]);
    world.run_for(secs(30));
    world.unfilter(undecided);
    await_removal(&mut world, &[old[0]]);
    world.run_for(secs(30));
    assert!(is_owing(&world, new[0]));
}

fn is_owing(world: &World, leaver: HostId) -> bool {
    world.node(leaver).unwrap().owed().is_some()
}

#[test]
fn a_leaver_sees_to_what_is_written_while_it_leaves_and_then_takes_no_more() {
    let mut world = one_section(64, 4, 8);
    let first = world.stock(1, 1024)[0];
    let leaver = world.holders(&first)[0];
    let [second, third] = [(); 2].map(|()| chunk_under(&mut world, Prefix::of(&first, 8)));
    let unproved = |world: &mut World, chunk| {
        world.drop_messages(move |e| {
            matches!(e.message.custody(), Some(Request::Prove { address, .. }) if *address == chunk)
        })
    };
    let held_back = [first, second.0].map(|chunk| unproved(&mut world, chunk));
    world.leave(leaver);
    let client = world.add_client();
    world.write(client, second.clone()).unwrap();
    world.unfilter(held_back[0]);
    world.run_for(secs(40));
    assert!(world.disk(leaver).has(&second.0) && is_owing(&world, leaver));

    world.write(client, third.clone()).unwrap();
    world.run_for(secs(5));
    assert!(!world.disk(leaver).has(&third.0));
    world.unfilter(held_back[1]);
    await_removal(&mut world, &[leaver]);
}

#[test]
fn a_leaver_does_not_count_a_prover_that_has_gone_before_the_last_proof_came() {
    let (mut world, _, _, new) = displaced_copies(65);
    let (leaver, slow, gone) = (new[0], new[1], new[2]);
    world.filter(move |e| match is_proof(e) && (e.from, e.to) == (slow, leaver) {
        true => Fate::Delay(secs(8)),
        false => Fate::Deliver,
    });
    let proofs = world.record(move |e| is_proof(e) && e.to == leaver);
    world.leave(leaver);
    world.run_until("four have sent proofs", secs(10), |_| proofs.count() == 4);
    world.drop_messages(move |e| is_prove(e) && e.from == leaver);
    let member_requests = world.record(move |e| e.is_member_request() && e.from == leaver);
    world.leave(gone);
    world.run_until("a prover has gone", secs(7), |w| !w.is_member(gone));
    world.run_for(secs(20));
    assert!(member_requests.count() == 0 && is_owing(&world, leaver));
}

#[test]
fn a_leaver_sees_to_a_chunk_that_is_on_its_way_to_its_disk() {
    let mut world = one_section(66, 4, 8);
    let (client, leaver) = (world.add_client(), adults(&world)[0]);
    let near = Prefix::of(&world.address(leaver), 8);
    let chunk = chunk_under(&mut world, near);
    world.slow_disk(leaver, Some(secs(2)));
    world.drop_messages(is_prove);
    world.begin_write(client, chunk);
    let is_storing = |w: &World| w.is_writing(leaver, |op| matches!(op, DiskOp::Put { .. }));
    world.step_until("it stores the chunk", secs(20), is_storing);
    world.leave(leaver);
    world.run_for(secs(20));
    assert!(world.is_member(leaver) && is_owing(&world, leaver));
}

/// All adults in the order of `chunk`, the dead ones too.
fn order(world: &World, chunk: &Address) -> Vec<HostId> {
    let adults = world.sections()[0].closest(chunk, usize::MAX);
    adults.iter().map(|(adult, _)| world.node_at(adult)).collect()
}

/// Without a quorum the first `dead` of a chunk's order die in turn, and stay members. The last
/// spare then needs the room, and six running adults ahead of it have the chunk.
fn assert_the_last_spare_deletes(dead: usize) {
    let mut world = World::grown(Setup::new(1).one_section(7), 24);
    let chunk = world.stock(1, 1000)[0];
    world.drop_messages(|e| e.kind == Kind::Consensus);
    let order = order(&world, &chunk);
    for node in &order[..dead] {
        world.kill(*node);
        world.run_for(secs(90));
    }
    let keepers = &order[dead..dead + 7];
    // So many dead are an outage, in which the spares fetch nothing.
    let fetch = Request::Fetch { address: chunk, need: custody::Need::Spare };
    let copy = world.ask(keepers[0], fetch.into()).unwrap().response;
    let Response::Custody(custody::Response::Chunk(copy)) = copy else { panic!("{copy:?}") };
    let store = Request::Store { address: chunk, chunk: copy, join: None };
    keepers[5..].iter().for_each(|spare| _ = world.ask(*spare, store.clone().into()).unwrap());
    world.run_for(secs(90));
    assert!(keepers.iter().all(|node| world.disk(*node).has(&chunk)), "the scenario needs this");

    world.set_capacity(keepers[6], footprint(1000) - 1);
    world.run_until("it is below its limit", secs(600), |w| !w.disk(keepers[6]).has(&chunk));
}

#[test]
fn a_copy_is_deleted_behind_eleven_dead_adults() {
    assert_the_last_spare_deletes(10);
    assert_the_last_spare_deletes(11);
}

/// What that costs: a nearly full section loses its quorum and 19 of its 40 adults.
#[test]
fn no_chunk_stays_short_for_copies_that_could_be_deleted() {
    let mut setup = Setup::new(1).one_section(7);
    setup.params.spares = 4;
    let mut world = World::grown(setup, 40);
    let (chunks, size) = (world.stock(1000, 100), footprint(100));
    // In chunks: 6, 8, 10 and 14 parts, which the nine copies of each fill to 90%.
    let rooms = world.nodes().into_iter().zip([158, 210, 263, 368].into_iter().cycle());
    let rooms = BTreeMap::from_iter(rooms);
    rooms.iter().for_each(|(node, room)| world.set_capacity(*node, room * size));
    world.run_for(secs(120));

    let section = world.sections()[0].clone();
    let (mut elders, mut adults) = (world.elders(&section), world.plain_adults(&section));
    world.dice.shuffle(&mut adults);
    world.dice.shuffle(&mut elders);
    elders[..3].iter().chain(&adults[..16]).for_each(|node| world.kill(*node));
    world.run_for(World::REPAIR_TIME);

    // A copy may go if five running adults ahead of its node have the chunk.
    let (running, mut must_keep, mut short) = (world.nodes(), BTreeMap::<_, u64>::new(), 0);
    for chunk in &chunks {
        let mut keepers = order(&world, chunk);
        keepers.retain(|node| running.contains(node) && world.disk(*node).has(chunk));
        keepers.iter().take(5).for_each(|node| *must_keep.entry(*node).or_default() += 1);
        short += usize::from((1..5).contains(&keepers.len()));
    }
    let idle = must_keep.iter().filter(|(node, kept)| **kept * 100 < rooms[*node] * 90);
    let idle = Vec::from_iter(idle.map(|(node, kept)| (*node, *kept * 100 / rooms[node])));
    assert!(
        short == 0 || idle.is_empty(),
        "{short} chunks are short after 180 s, while these need only so many percent of their disks: {idle:?}"
    );
}
