//! Splits of a section in which chunks were saved across the middle.

use sectionstore_protocol::client::ReadError;
use sectionstore_protocol::history::{Change, Invalid, Ready, Seat};
use sectionstore_protocol::wire::{Reply, Request, Response, custody};
use sectionstore_protocol::{Address, Prefix};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{Envelope, FilterId, HostId, Kind, World, secs};

use crate::words::*;

/// Saves a chunk of the empty half just before seven newcomers are promoted there, which makes a
/// split due. They get no chunks from the old adults until the filter is removed.
fn strand(world: &mut World, away: Prefix) -> (Address, FilterId) {
    let (old, client) = (world.nodes(), world.add_client());
    let chunk = chunk_under(world, away);
    let petitions = world.drop_messages(Envelope::is_petition);
    fill(world, away, 7);
    world.run_for(secs(4));
    let cut = world.drop_messages(move |e| {
        e.kind == Kind::Custody && old.contains(&e.from) != old.contains(&e.to)
    });
    let (address, wave) = (chunk.0, nodes_under(world, away));
    world.write(client, chunk).unwrap();
    world.unfilter(petitions);
    world.run_until("they are promoted", secs(30), |w| wave.iter().all(|n| w.is_adult(*n)));
    world.run_for(secs(10));
    assert!(wave.iter().all(|node| !world.disk(*node).has(&address)));
    (address, cut)
}

/// Reads `chunk` for a while, then lets it through, and expects the split.
fn assert_never_denied(world: &mut World, client: HostId, (chunk, cut): (Address, FilterId)) {
    for _ in 0..5 {
        world.run_for(secs(4));
        assert_ne!(world.read(client, chunk), Err(ReadError::NotFound));
    }
    world.unfilter(cut);
    world.settle();
    assert_eq!(world.sections().len(), 2);
    world.read(client, chunk).unwrap();
}

#[test]
fn s25_keepers_that_restart_around_a_split_never_deny_a_saved_chunk() {
    let (mut world, away) = lopsided(25);
    let stranded = strand(&mut world, away);
    nodes_under(&world, away).into_iter().for_each(|node| world.restart(node));
    let client = world.add_client();
    assert_never_denied(&mut world, client, stranded);
}

#[test]
fn s25_keepers_that_come_once_a_split_is_due_never_deny_a_saved_chunk() {
    let (mut world, away) = lopsided(25);
    let stranded = strand(&mut world, away);
    for _ in 0..7 {
        world.add_node_under(Prefix::of(&stranded.0, 8));
    }
    let client = world.add_client();
    assert_never_denied(&mut world, client, stranded);
}

#[test]
fn s25_a_split_never_gives_up_on_all_the_old_holders_of_a_chunk() {
    let (mut world, away) = lopsided(25);
    let stranded = strand(&mut world, away);
    world.run_for(secs(600));
    let client = world.add_client();
    assert_ne!(world.read(client, stranded.0), Err(ReadError::NotFound));
    nodes_under(&world, away).into_iter().for_each(|node| world.restart(node));
    assert_never_denied(&mut world, client, stranded);
}

#[test]
fn a_split_that_waits_for_chunks_holds_nothing_else_up_and_blames_nobody() {
    let (mut world, away) = lopsided(1);
    strand(&mut world, away);
    let elder = elders(&world)[0];
    world.kill(elder);
    world.add_node_under(Prefix::of(&world.address(elder), 1));
    await_removal(&mut world, &[elder]);
    world.run_for(secs(60));
    let (section, params) = (root(&world), world.setup.params);
    assert!(section.due_split(&params).is_some() && section.due_handover(&params).is_none());
    assert!(section.unfit.is_empty());

    // Nor can an elder who does not care to wait propose it.
    let [(_, zero), (_, one)] = section.due_split(&params).unwrap();
    let sign = |seat: &Seat| {
        let key = world.secret_key(world.node_at(&seat.address));
        (seat.address, world.network().sign(key, &Ready(section.slot())))
    };
    let ready = zero.iter().chain(&one).map(sign).map(|(at, said)| (at, Some(said))).collect();
    let split = Change::Split { ready, reports: Default::default() };
    assert_eq!(section.draft(world.network(), split.into()).err(), Some(Invalid::NoEvidence));
}

#[test]
fn pages_of_strays_that_their_holders_have_do_not_hold_a_split_up() {
    let (mut world, away) = lopsided(2);
    world.stock(3 * custody::PAGE, 16);
    // The old adults get no proofs, so they keep their strays.
    world.drop_messages(|e| matches!(e.message.custody(), Some(custody::Request::Prove { .. })));
    let later_pages = world.record(|e| {
        let Some(Request::Custody(request)) = e.message.request() else { return false };
        matches!(request, custody::Request::List { after: Some(_), .. })
    });
    fill(&mut world, away, 7);
    world.run_until("the split", secs(300), |w| w.sections().len() == 2);
    assert!(later_pages.count() > 0);
}

/// Always lists a chunk that does not exist.
#[derive(Debug)]
struct Hoarder;

impl Liar for Hoarder {
    fn reply(&mut self, _: &mut Lies, request: &Request, mut reply: Reply) -> Option<Reply> {
        if let Request::Custody(custody::Request::List { prefix, .. }) = request {
            let chunks = vec![(prefix.last(), 1)];
            reply.response = Response::Custody(custody::Response::List { chunks, more: true });
        }
        Some(reply)
    }
}

#[test]
fn an_adult_that_lies_about_strays_does_not_stop_a_split_for_good() {
    let (mut world, away) = lopsided(3);
    world.corrupt(adults(&world)[0], Hoarder);
    fill(&mut world, away, 7);
    world.run_for(secs(180));
    assert!(root(&world).due_split(&world.setup.params).is_some());
    assert_works(&mut world);
    assert_eq!(world.sections().len(), 2);
}

/// Neither those who pass it nor those who give up on it are a quorum.
#[test]
fn an_adult_that_lists_its_strays_to_only_half_of_the_elders_does_not_stop_a_split() {
    let (mut world, away) = lopsided(3);
    let (senior, snubbed) = (adults(&world)[0], elders(&world)[..2].to_vec());
    world.drop_messages(move |e| {
        let asks = matches!(e.message.custody(), Some(custody::Request::List { .. }));
        asks && e.to == senior && snubbed.contains(&e.from)
    });
    (0..7).for_each(|_| _ = add_ranked(&mut world, away, false));
    world.run_until("the split", secs(1200), |w| w.sections().len() == 2);
}

#[test]
fn a_dead_adult_stops_a_split_only_until_it_is_removed() {
    let (mut world, away) = lopsided(4);
    world.kill(adults(&world)[0]);
    fill(&mut world, away, 7);
    world.run_until("the split", secs(60), |w| w.sections().len() == 2);
}

#[test]
fn any_number_of_adults_that_lie_about_strays_do_not_stop_a_split_for_good() {
    let (mut world, away) = lopsided(3);
    adults(&world).into_iter().for_each(|node| world.corrupt(node, Hoarder));
    fill(&mut world, away, 7);
    world.run_until("the split", secs(1200), |w| w.sections().len() == 2);
    assert_works(&mut world);
}

/// Always says that it lacks chunks, so that no vacancy near it is ever mended.
#[derive(Debug)]
struct Incomplete(Hoarder);

impl Liar for Incomplete {
    fn reply(&mut self, cx: &mut Lies, request: &Request, mut reply: Reply) -> Option<Reply> {
        if let Response::Custody(custody::Response::Complete(generation)) = &mut reply.response {
            *generation = 0;
        }
        self.0.reply(cx, request, reply)
    }
}

#[test]
fn one_adult_that_keeps_vacancies_open_does_not_stop_a_split_for_good() {
    let (mut world, away) = lopsided(3);
    let liar = adults(&world)[0];
    world.corrupt(liar, Incomplete(Hoarder));
    let near = Prefix::of(&world.address(liar), 6);
    for _ in 0..3 {
        let passer_by = add_ranked(&mut world, near, false);
        world.calm_down();
        remove(&mut world, &[passer_by]);
    }
    fill(&mut world, away, 7);
    world.run_until("the split", secs(1200), |w| w.sections().len() == 2);
}
