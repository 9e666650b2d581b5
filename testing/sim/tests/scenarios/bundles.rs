//! Spares fetch small chunks in bundles.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::wire::custody::{self, MAX_COMPANIONS, bundle_bytes};
use sectionstore_protocol::wire::{Reply, Request, Response};
use sectionstore_protocol::{Address, Params};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{Bandwidth, Envelope, Setup, World, secs};

use crate::takedowns::withdrawing;
use crate::words::*;

type Spoiler = fn(&mut Vec<(Address, Chunk)>);

/// Changes the companions that its node sends, and never the first chunk.
#[derive(Debug)]
pub struct SpoilsCompanions(pub Spoiler);

impl Liar for SpoilsCompanions {
    fn reply(&mut self, _: &mut Lies, _: &Request, mut reply: Reply) -> Option<Reply> {
        if let Response::Custody(custody::Response::Chunks { more, .. }) = &mut reply.response {
            self.0(more);
        }
        Some(reply)
    }

    fn sends_bundles(&self) -> bool {
        true
    }
}

/// Notes the companions that its node sends. A long reply to an injected call does not travel.
#[derive(Clone, Debug, Default)]
struct NotesCompanions(Rc<RefCell<Vec<Address>>>);

impl Liar for NotesCompanions {
    fn reply(&mut self, _: &mut Lies, _: &Request, reply: Reply) -> Option<Reply> {
        self.0.borrow_mut().extend(companions(Some(&reply.response)));
        Some(reply)
    }

    fn sends_bundles(&self) -> bool {
        true
    }
}

fn companions(response: Option<&Response>) -> Vec<Address> {
    let Some(Response::Custody(custody::Response::Chunks { more, .. })) = response else {
        return Vec::new();
    };
    more.iter().map(|(address, _)| *address).collect()
}

/// Writes so many chunks at once, and waits until all of their keepers have them.
pub fn write_and_spread(world: &mut World, count: usize, len: usize) -> Vec<Address> {
    let (client, chunks) =
        (world.add_client(), Vec::from_iter((0..count).map(|_| world.new_chunk(len))));
    let writes = Vec::from_iter(chunks.iter().map(|it| world.begin_write(client, it.clone())));
    let (chunks, copies) =
        (Vec::from_iter(chunks.iter().map(|it| it.0)), world.setup.params.copies());
    let copies = copies.min(world.nodes().len());
    world.run_until("all keepers have them", secs(60), |world| {
        writes.iter().all(|write| world.succeeded(*write))
            && chunks.iter().all(|chunk| world.keepers(chunk).len() >= copies)
    });
    chunks
}

#[test]
fn spares_fetch_each_small_chunk_once_in_few_calls_and_large_ones_singly() {
    let mut world = one_section(1, 4, 12);
    let (calls, before) = (world.record(Envelope::is_fetch), world.fetched_chunks());
    let sent = world.record(|e| e.message.response().is_some() && e.message.chunk_bytes() > 0);
    write_and_spread(&mut world, 300, 1000);
    let fetched = world.fetched_chunks() - before;
    let bytes: usize = sent.take().iter().map(|e| e.message.chunk_bytes()).sum();
    let calls = calls.take().len() as u64;
    assert!(
        fetched >= 300 * u64::from(world.setup.params.spares) && calls * 5 < fetched,
        "{calls}"
    );
    // The rest are challenges.
    assert!((bytes as u64) < 1100 * fetched, "{bytes} for {fetched}");

    let bundles = world.record(|e| !companions(e.message.response()).is_empty());
    let len = bundle_bytes(&world.setup.params) as usize / 2 + 1;
    write_and_spread(&mut world, 20, len);
    assert_eq!(bundles.count(), 0);
}

/// The world itself checks that no forgery is stored.
#[test]
fn a_bad_or_missing_companion_harms_neither_the_others_nor_itself() {
    let spoilers: [Spoiler; 4] = [
        |more| more.iter_mut().step_by(2).for_each(|it| it.1.bytes = "forgery".into()),
        |more| more.iter_mut().step_by(2).for_each(|it| it.1.stamp.signature = it.1.stamp.grant),
        |more| more.iter_mut().step_by(2).for_each(|it| it.0 = Address([7; 32])),
        |more| more.truncate(more.len() / 2),
    ];
    for spoil in spoilers {
        let mut world = one_section(2, 4, 12);
        let liars = world.plain_adults(world.section_of(world.nodes()[0]));
        liars.iter().for_each(|liar| world.corrupt(*liar, SpoilsCompanions(spoil)));
        let is_spoilt = move |e: &Envelope| {
            liars.contains(&e.from) && companions(e.message.response()).len() > 2
        };
        let spoilt = world.record(is_spoilt);
        write_and_spread(&mut world, 200, 1000);
        assert!(spoilt.count() > 0);
    }
}

#[test]
fn a_bundle_is_for_members_keeps_to_its_size_and_leaves_out_what_is_damaged_or_withdrawn() {
    let mut world = one_section(3, 4, 5);
    let len = bundle_bytes(&world.setup.params) as usize / 4;
    let (chunks, nodes) = (world.stock(MAX_COMPANIONS, len), world.nodes());
    let request = |more: &[Address]| -> Request {
        custody::Request::FetchSpares { address: chunks[0], more: more.to_vec() }.into()
    };
    let strangers = world.ask(nodes[0], request(&chunks[1..])).unwrap().response;
    assert!(matches!(strangers, Response::Custody(custody::Response::Chunk(_))));

    let noted = NotesCompanions::default();
    world.corrupt(nodes[0], noted.clone());
    let given = |world: &mut World, more: &[Address]| {
        world.inject_call(nodes[4], nodes[0], request(more));
        world.run_for(secs(1));
        noted.0.take()
    };
    assert_eq!(given(&mut world, &chunks[1..]), chunks[1..4]);
    let notices =
        withdrawing(&world, world.node(nodes[0]).unwrap().notices().clone(), &chunks[3..4]);
    world.hand_notices(nodes[0], &notices);
    world.damage(nodes[0], chunks[1]);
    assert_eq!(
        given(&mut world, &[chunks[1], Address([7; 32]), chunks[3], chunks[2]]),
        [chunks[2]]
    );
}

/// Kills three adults of twenty that have 1,500 chunks of 16 KiB. Gives the time until all copies are back, and
/// how many of them have come as companions.
fn restore_spares(link: Bandwidth) -> (Duration, usize) {
    let mut setup = Setup::new(1).one_section(4);
    setup.params.spares = Params::default().spares;
    let mut world = World::grown(setup, 20);
    let chunks = world.stock(1500, 16 << 10);
    world.run_for(secs(30));
    world.nodes().into_iter().for_each(|node| world.set_bandwidth(node, link));
    let mut lost = nearest(&world, &chunks[0], 8);
    lost.retain(|node| !world.is_elder(*node));
    let (sent, start) =
        (world.record(|e| !companions(e.message.response()).is_empty()), world.now());
    lost[..3].iter().for_each(|node| world.kill(*node));
    while chunks.iter().any(|chunk| world.keepers(chunk).len() < setup.params.copies()) {
        assert!(world.now() - start < secs(600), "spares are missing");
        world.run_for(secs(2));
    }
    (world.now() - start, sent.take().iter().map(|e| companions(e.message.response()).len()).sum())
}

/// Without bundles these take 218 s and 174 s. Full ones would be given up half sent, and take 536 s and 474 s.
#[test]
fn bundles_do_not_delay_spares_on_slow_links_and_bring_most_on_fast_ones() {
    let home = Bandwidth::HOME;
    let (took, _) = restore_spares(Bandwidth { up: 15_000, ..home });
    assert!(took < secs(270), "{took:?}");
    let (took, _) = restore_spares(Bandwidth { down: 30_000, ..home });
    assert!(took < secs(220), "{took:?}");
    // Of 2,500.
    let (_, companions) = restore_spares(home);
    assert!(companions > 1750, "{companions}");
}
