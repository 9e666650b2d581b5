//! Writes whose holders fail, refuse, are full or cannot be reached.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use sectionstore_protocol::chunk::{Chunk, footprint};
use sectionstore_protocol::client::{WriteError, WriteOptions};
use sectionstore_protocol::custody::Limits;
use sectionstore_protocol::wire::{
    Confirmation, Forwarded, Receipt, Refusal, Reply, Request, Response, custody,
};
use sectionstore_protocol::{Address, Hash, Prefix, PublicKey, Time};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{
    Bandwidth, Envelope, Fate, HostId, Kind, Message, Setup, World, millis, secs,
};

use crate::words::{chunk_under, elders, one_section, root};

/// Freezes so many elders of 16 nodes under 50 writes a second. Gives the time until they were
/// removed, and when each write began and how long it took.
fn write_while_frozen(seed: u32, frozen: usize) -> (Duration, Vec<(Duration, Duration)>) {
    let mut world = one_section(seed, 13, 16);
    let client = world.add_client();
    world.save(client, 1);
    elders(&world)[..frozen].iter().for_each(|elder| world.pause(*elder));
    let (start, mut removed, mut writes) = (world.now(), Duration::ZERO, Vec::new());
    while world.now() - start < secs(15) {
        let chunk = world.new_chunk(100);
        writes.push((world.now() - start, world.begin_write(client, chunk)));
        world.run_for(millis(20));
        if root(&world).adults().count() > 16 - frozen {
            removed = world.now() - start;
        }
    }
    assert_eq!(root(&world).adults().count(), 16 - frozen);
    let times = writes.into_iter().map(|(began, write)| {
        world.finish(write);
        assert!(world.succeeded(write));
        (began, world.latency(write).unwrap())
    });
    (removed, times.collect())
}

#[test]
fn one_frozen_holder_and_elder_hardly_slows_writes() {
    let p99 = |frozen| {
        let mut times =
            Vec::from_iter(write_while_frozen(1, frozen).1.iter().map(|(_, took)| *took));
        times.sort_unstable();
        times[times.len() * 99 / 100]
    };
    assert!(p99(1) <= 2 * p99(0));
}

#[test]
fn writes_that_lack_two_holders_end_soon_after_their_removal() {
    let (removed, writes) = write_while_frozen(2, 2);
    let stalled = writes.iter().filter(|(_, took)| *took > secs(1));
    let last = stalled.map(|(began, took)| *began + *took).max().expect("some lack two holders");
    assert!(last < removed + millis(1200), "removed after {removed:?}, last write after {last:?}");
}

/// A new chunk of which no elder is a holder.
fn chunk_of_plain_adults(world: &mut World) -> (Address, Chunk) {
    loop {
        let chunk = world.new_chunk(1024);
        if world.holders(&chunk.0).iter().all(|holder| !world.is_elder(*holder)) {
            return chunk;
        }
    }
}

fn copies(world: &World, chunk: &Address) -> usize {
    world.nodes().into_iter().filter(|node| world.disk(*node).has(chunk)).count()
}

#[test]
fn s43_a_write_whose_copies_are_destroyed_while_it_waits_for_a_quorum_is_stored_again() {
    let destructions: [fn(&mut World, HostId, Address); 2] =
        [|world, node, chunk| world.damage(node, chunk), |world, node, _| world.kill(node)];
    for destroy in destructions {
        let mut setup = Setup::new(43).one_section(7);
        setup.params.spares = 0;
        let mut world = World::grown(setup, 30);
        let (client, chunk) = (world.add_client(), chunk_of_plain_adults(&mut world));
        let (address, holders, asleep) = (chunk.0, world.holders(&chunk.0), elders(&world));
        world.locate(client, address).unwrap();
        asleep[..5].iter().for_each(|elder| world.pause(*elder));
        let write = world.begin_write(client, chunk);
        world.run_for(secs(1));
        assert_eq!(copies(&world, &address), 5);
        holders.iter().for_each(|holder| destroy(&mut world, *holder, address));
        world.run_for(secs(10));
        assert!(world.outcome(write).is_none() && copies(&world, &address) == 0);
        asleep[..5].iter().for_each(|elder| world.resume(*elder));
        world.finish(write);
        assert!(copies(&world, &address) >= 4, "{:?}", world.succeeded(write));
        assert!(world.succeeded(write));
    }
}

/// Every step takes longer than a receipt stays fresh, so asking until all is fresh would never end.
#[test]
fn s43_slow_holders_are_asked_once_more_and_are_sent_the_bytes_once() {
    let mut world = one_section(43, 7, 30);
    let (client, chunk) = (world.add_client(), chunk_of_plain_adults(&mut world));
    world.locate(client, chunk.0).unwrap();
    let is_ours = move |e: &Envelope| e.from == client && e.kind == Kind::Write;
    world.filter(move |e| if is_ours(e) { Fate::Delay(secs(5)) } else { Fate::Deliver });
    let confirmations = world.record(move |e| e.from == client && e.kind == Kind::Confirm);
    world.write(client, chunk).unwrap();
    assert_eq!(confirmations.count(), 7);
    assert_eq!(world.sent_by(client).of(Kind::Write).chunk_bytes, 5 * 1024);
}

#[test]
fn a_publisher_that_cannot_reach_some_nodes_saves_everything() {
    // 15% of the nodes; and then three of seven elders besides, which leaves no quorum in reach.
    for hidden_elders in [0, 3] {
        let mut world = one_section(15, 7, 40);
        let (client, start) = (world.add_client(), world.now());
        let mut hidden = world.dice.choose_multiple(world.plain_adults(&root(&world)), 6);
        hidden.extend(&elders(&world)[..hidden_elders]);
        world.drop_messages(move |e| e.from == client && hidden.contains(&e.to));
        let chunks = world.save(client, 200);
        assert!(chunks.iter().all(|chunk| copies(&world, chunk) >= 4));
        assert!(world.history().since(start).is_empty(), "nobody is at fault");
    }
}

/// With no elder in reach there is no signer to ask through. Nor is there if the only one lies.
#[test]
fn a_publisher_that_cannot_reach_the_elders_saves_through_other_members() {
    for (seed, in_reach) in [(15, 0), (16, 0), (17, 1), (18, 2)] {
        let mut world = one_section(seed, 7, 30);
        let (client, start) = (world.add_client(), world.now());
        world.locate(client, Address([0; 32])).unwrap();
        let (elders, plain) = (elders(&world), world.plain_adults(&root(&world)));
        let mut hidden = world.dice.choose_multiple(plain, 6);
        hidden.extend(&elders[in_reach..]);
        world.drop_messages(move |e| {
            let is_forward = matches!(e.message.request(), Some(Request::Forward { .. }));
            e.from == client && (hidden.contains(&e.to) || is_forward && elders.contains(&e.to))
        });
        let chunks = world.save(client, 50);
        assert!(chunks.iter().all(|chunk| copies(&world, chunk) >= 4));
        assert!(world.history().since(start).is_empty(), "nobody is at fault");
    }
}

/// Those that have just answered still seem to be in reach, and have given credit for the bytes.
#[test]
fn a_publisher_that_loses_the_elders_after_it_has_written_saves_through_other_members() {
    for (seed, in_reach) in [(15, 0), (16, 0), (17, 1), (18, 2)] {
        for written in [1, 50] {
            let mut world = one_section(seed, 7, 30);
            let (client, start) = (world.add_client(), world.now());
            world.save(client, written);
            let (elders, plain) = (elders(&world), world.plain_adults(&root(&world)));
            let mut hidden = world.dice.choose_multiple(plain, 6);
            hidden.extend(&elders[in_reach..]);
            world.drop_messages(move |e| {
                let is_forward = matches!(e.message.request(), Some(Request::Forward { .. }));
                e.from == client && (hidden.contains(&e.to) || is_forward && elders.contains(&e.to))
            });
            let chunks = world.save(client, 50);
            assert!(chunks.iter().all(|chunk| copies(&world, chunk) >= 4));
            assert!(world.history().since(start).is_empty(), "nobody is at fault");
        }
    }
}

/// A transfer that gets no answer may only be slow, and a whole chunk is given 50 s.
#[test]
fn a_publisher_that_loses_the_elders_after_it_has_written_saves_large_chunks_too() {
    let mut world = one_section(15, 7, 30);
    let client = world.add_client();
    world.save(client, 50);
    let mut hidden = world.dice.choose_multiple(world.plain_adults(&root(&world)), 6);
    hidden.extend(elders(&world));
    world.drop_messages(move |e| e.from == client && hidden.contains(&e.to));
    let chunks = Vec::from_iter((0..50).map(|_| world.new_chunk(1 << 20)));
    for write in Vec::from_iter(chunks.into_iter().map(|chunk| world.begin_write(client, chunk))) {
        let outcome = world.finish(write);
        assert!(world.succeeded(write), "a write has used up its minute: {outcome:?}");
    }
}

/// Behaves towards members, and gives everyone else's writes this answer, or none.
#[derive(Clone, Debug)]
struct Snob {
    answer: Option<Response>,
    /// Whether it lets a publisher send the bytes first.
    invites: bool,
    /// Whether only elders are good enough.
    elders_only: bool,
}

impl Liar for Snob {
    fn hear(&mut self, cx: &mut Lies, from: PublicKey, message: &Message) -> Option<Reply> {
        let Request::Write { chunk, .. } = message.request()? else { return None };
        let section = cx.section?;
        if if self.elders_only { section.authority.has(&from) } else { section.knows(&from) } {
            return None;
        }
        let response = match &self.answer {
            _ if self.invites && chunk.is_none() => {
                Response::Lacks { room: u64::MAX, makes_room: false, in_outage: false }
            }
            Some(answer) => answer.clone(),
            None => {
                cx.delay = secs(600);
                Response::Noted
            }
        };
        Some(Reply { tip: cx.tip(), response })
    }
}

#[test]
fn s32_two_holders_that_refuse_only_publishers_do_not_block_a_write() {
    let refusals = [Refusal::DiskFailed, Refusal::Full, Refusal::Busy].map(Response::Refused);
    let answers = refusals
        .into_iter()
        .chain([false, true].map(|makes_room| Response::Lacks {
            room: 0,
            makes_room,
            in_outage: false,
        }))
        .map(Some);
    for answer in answers.chain([None]) {
        for (invites, elders_only) in [(false, false), (true, false), (false, true), (true, true)] {
            let mut world = one_section(32, 7, 20);
            let (client, chunk) = (world.add_client(), world.new_chunk(1024));
            let (address, snob) = (chunk.0, Snob { answer: answer.clone(), invites, elders_only });
            for holder in &world.holders(&address)[1..3] {
                world.corrupt(*holder, snob.clone());
            }
            assert_eq!(world.write(client, chunk).err(), None, "{snob:?}");
            assert!(copies(&world, &address) >= 4);
        }
    }
}

/// Passes nothing on, and makes up the answers.
#[derive(Debug)]
struct FalseForwarder;

impl Liar for FalseForwarder {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let Request::Forward { request, .. } = message.request()? else { return None };
        let response = match *request {
            Forwarded::Write { address, nonce, .. } => {
                Response::Receipt(cx.network.sign(cx.key, &Receipt { address, nonce }))
            }
            Forwarded::Confirm { nonce } => {
                let slot = cx.section?.slot();
                Response::Confirmed(cx.network.sign(cx.key, &Confirmation { slot, nonce }))
            }
            Forwarded::Publish(_) => Response::Noted,
        };
        Some(Reply { tip: cx.tip(), response })
    }
}

#[test]
fn a_forwarder_cannot_sign_for_those_behind_it() {
    let mut world = one_section(15, 7, 30);
    let (client, chunk) = (world.add_client(), chunk_of_plain_adults(&mut world));
    world.nodes().into_iter().for_each(|node| world.corrupt(node, FalseForwarder));
    let cases = [
        (world.holders(&chunk.0)[..2].to_vec(), WriteError::TooFewReceipts(3)),
        (elders(&world)[..3].to_vec(), WriteError::NoQuorum),
    ];
    for (hidden, error) in cases {
        let filter = world.drop_messages(move |e| e.from == client && hidden.contains(&e.to));
        assert_eq!(world.write(client, chunk.clone()).err(), Some(error));
        world.unfilter(filter);
    }
}

#[test]
fn a_write_that_lacks_room_is_stored_by_nobody() {
    let shortages: [fn(&mut World, HostId); 2] = [
        |world, node| world.fill_disk(node, Some(1023)),
        |world, node| {
            world.set_limits(
                node,
                Limits { capacity: Some(footprint(1024) - 1), ..Limits::default() },
            );
            world.restart(node);
        },
    ];
    for shortage in shortages {
        let mut world = one_section(31, 4, 5);
        world.nodes()[..2].iter().for_each(|node| shortage(&mut world, *node));
        world.run_for(secs(10));
        let client = world.add_client();
        for _ in 0..5 {
            let chunk = world.new_chunk(1024);
            assert_eq!(world.write(client, chunk).err(), Some(WriteError::Full));
        }
        assert_eq!(world.sent_by(client).total().chunk_bytes, 0);
        assert!(world.nodes().iter().all(|node| world.disk(*node).used_bytes() == 0));
    }
}

#[test]
fn a_publisher_that_fills_disks_leaves_no_copy_of_a_refused_chunk() {
    let mut world = one_section(31, 4, 5);
    for node in world.nodes().into_iter().take(2) {
        let capacity = Some(200 * footprint(1024));
        world.set_limits(node, Limits { capacity, ..Limits::default() });
        world.restart(node);
    }
    world.run_for(secs(10));
    let client = world.add_client();
    let mut saved = 0;
    for _ in 0..205 {
        let chunk = world.new_chunk(1024);
        let (address, result) = (chunk.0, world.write(client, chunk));
        assert_eq!(copies(&world, &address) > 0, result.is_ok());
        saved += usize::from(result.is_ok());
    }
    // A tenth of the room is kept for repair.
    assert_eq!(saved, 180);
}

/// Radii shrink and extra copies are deleted on the way, so holders are often about to have room.
#[test]
fn a_section_that_fills_up_keeps_no_copy_of_a_refused_chunk() {
    let mut world = one_section(41, 7, 16);
    world.nodes().into_iter().for_each(|node| world.set_capacity(node, 100 * footprint(16)));
    let (client, mut refused) = (world.add_client(), Vec::new());
    while refused.len() < 100 {
        let chunk = world.new_chunk(16);
        refused.extend(world.write(client, chunk.clone()).err().map(|_| chunk.0));
    }
    refused.retain(|chunk| copies(&world, chunk) > 0);
    assert_eq!(refused, []);
}

#[test]
fn holders_with_plenty_of_room_are_not_asked_before_each_chunk() {
    let mut setup = Setup::new(31).one_section(4);
    setup.limits.capacity = Some(1 << 30);
    let mut world = World::grown(setup, 5);
    let client = world.add_client();
    world.save(client, 1);
    let asks = world.record(move |e| {
        e.from == client && matches!(e.message.request(), Some(Request::Write { chunk: None, .. }))
    });
    world.save(client, 200);
    assert_eq!(asks.count(), 0);
}

/// The five copies share the link, so each takes about 100 s.
#[test]
fn a_patient_write_gets_through_a_slow_link_and_sends_each_copy_once() {
    let mut world = one_section(8, 4, 12);
    let (client, chunk) = (world.add_client(), world.new_chunk(1 << 20));
    world.set_bandwidth(client, Bandwidth { up: 50_000, ..Bandwidth::UNLIMITED });
    let write =
        world.begin_write_with(client, chunk, WriteOptions { ask_first: true, patient: true });
    world.finish(write);
    assert!(world.succeeded(write) && world.latency(write) > Some(secs(90)));
    assert_eq!(world.sent_by(client).total().chunk_bytes, 5 << 20);
}

/// The same as `s43_a_write_whose_copies_are_destroyed`, but the elders wake within 3 s.
#[test]
fn a_quick_write_is_not_acknowledged_two_seconds_after_its_last_copy_has_gone() {
    let mut setup = Setup::new(43).one_section(7);
    setup.params.spares = 4;
    let mut world = World::grown(setup, 30);
    let (client, chunk) = (world.add_client(), chunk_of_plain_adults(&mut world));
    let (address, asleep) = (chunk.0, elders(&world));
    world.locate(client, address).unwrap();
    asleep[..5].iter().for_each(|elder| world.pause(*elder));
    let write = world.begin_write(client, chunk);
    world.run_for(millis(400));
    assert_eq!(world.keepers(&address).len(), 5);
    world.holders(&address).into_iter().for_each(|holder| world.kill(holder));
    world.run_for(millis(2000));
    asleep[..5].iter().for_each(|elder| world.resume(*elder));
    world.finish(write);
    let copies = world.keepers(&address).len();
    assert!(!world.succeeded(write) || copies >= 4, "it is acknowledged with {copies} copies");
}

/// No rule can prevent this: the publisher gets the same messages as if the holders had lived.
#[test]
#[should_panic(expected = "it is acknowledged with 0 copies")]
fn a_write_is_not_acknowledged_if_its_holders_die_as_their_last_receipts_leave() {
    let mut setup = Setup::new(43).one_section(7);
    setup.params.spares = 0;
    let mut world = World::grown(setup, 30);
    let (client, chunk) = (world.add_client(), chunk_of_plain_adults(&mut world));
    let address = chunk.0;
    world.locate(client, address).unwrap();
    let write = world.begin_write(client, chunk);
    let confirmations = world.record(move |e| e.from == client && e.kind == Kind::Confirm);
    world.step_until("four receipts are in", secs(1), |_| confirmations.count() > 0);
    world.holders(&address).into_iter().for_each(|holder| world.kill(holder));
    world.finish(write);
    let copies = copies(&world, &address);
    assert!(!world.succeeded(write) || copies >= 4, "it is acknowledged with {copies} copies");
}

fn refusal(cx: &Lies) -> Reply {
    Reply { tip: cx.tip(), response: Response::Refused(Refusal::DiskFailed) }
}

/// Refuses every write with a nonce that a stranger has shown it, whoever brings it.
#[derive(Debug, Default)]
struct KnowsNonces(BTreeSet<Hash>);

impl Liar for KnowsNonces {
    fn hear(&mut self, cx: &mut Lies, from: PublicKey, message: &Message) -> Option<Reply> {
        let Request::Write { nonce, .. } = message.request()? else { return None };
        if !cx.section?.knows(&from) {
            self.0.insert(*nonce);
        }
        self.0.contains(nonce).then(|| refusal(cx))
    }
}

#[test]
fn two_holders_that_know_a_write_by_its_nonce_do_not_block_it() {
    let mut world = one_section(32, 7, 20);
    let (client, chunk, start) = (world.add_client(), world.new_chunk(1024), world.now());
    for holder in &world.holders(&chunk.0)[1..3] {
        world.corrupt(*holder, KnowsNonces::default());
    }
    while let Err(error) = world.write(client, chunk.clone()) {
        assert!(world.now() - start < secs(900), "the write is blocked for good: {error}");
    }
}

/// Like [`KnowsNonces`], but it gives any `answer` or none, perhaps only to the bytes, and may relent just
/// after an impatient write would have given up.
#[derive(Clone, Debug)]
struct Stalls {
    answer: Option<Response>,
    invites: bool,
    relents: bool,
    now: Rc<Cell<Time>>,
    shown: BTreeMap<Hash, Time>,
}

impl Liar for Stalls {
    fn hear(&mut self, cx: &mut Lies, from: PublicKey, message: &Message) -> Option<Reply> {
        let Request::Write { nonce, chunk, .. } = message.request()? else { return None };
        if !cx.section?.knows(&from) {
            self.shown.entry(*nonce).or_insert(self.now.get());
        }
        self.shown
            .get(nonce)
            .filter(|since| !self.relents || self.now.get() - **since < secs(62))?;
        let response = match &self.answer {
            _ if self.invites && chunk.is_none() => {
                Response::Lacks { room: u64::MAX, makes_room: false, in_outage: false }
            }
            Some(answer) => answer.clone(),
            None => {
                cx.delay = secs(600);
                Response::Noted
            }
        };
        Some(Reply { tip: cx.tip(), response })
    }
}

#[test]
fn no_excuse_lets_two_holders_that_pass_inquiries_block_a_patient_write() {
    let refusals = [Refusal::DiskFailed, Refusal::Full, Refusal::Busy].map(Response::Refused);
    let no_room = Response::Lacks { room: 0, makes_room: true, in_outage: false };
    for answer in refusals.into_iter().chain([no_room]).map(Some).chain([None]) {
        for (invites, relents) in [(false, false), (true, false), (false, true), (true, true)] {
            let mut world = one_section(32, 7, 20);
            let (client, chunk, start) = (world.add_client(), world.new_chunk(1024), world.now());
            let (answer, now) = (answer.clone(), Rc::new(Cell::new(start)));
            let liar = Stalls { answer, invites, relents, now, shown: BTreeMap::new() };
            let liars = world.holders(&chunk.0)[1..3].to_vec();
            liars.iter().for_each(|holder| world.corrupt(*holder, liar.clone()));
            let options = WriteOptions { ask_first: true, patient: true };
            let write = world.begin_write_with(client, chunk, options);
            while world.outcome(write).is_none() {
                world.run_for(secs(1));
                liar.now.set(world.now());
            }
            assert!(world.succeeded(write), "{:?} with {liar:?}", world.outcome(write));
            assert!(world.now() - start < secs(300));
            assert!(world.nodes().iter().all(|it| liars.contains(it) || world.is_adult(*it)));
        }
    }
}

/// Each try ends after 3 s, long before it would appeal. Open: journal/bugs/two-refusers.md.
#[test]
#[should_panic(expected = "the write is blocked for good")]
fn two_holders_that_say_they_are_full_do_not_block_an_impatient_write() {
    let mut world = one_section(32, 7, 20);
    let (client, chunk, start) = (world.add_client(), world.new_chunk(1024), world.now());
    let (answer, now) = (Some(Response::Refused(Refusal::Full)), Rc::new(Cell::new(start)));
    let liar = Stalls { answer, invites: false, relents: false, now, shown: BTreeMap::new() };
    for holder in &world.holders(&chunk.0)[1..3] {
        world.corrupt(*holder, liar.clone());
    }
    while let Err(error) = world.write(client, chunk.clone()) {
        assert!(world.now() - start < secs(900), "the write is blocked for good: {error}");
    }
}

/// It asks every elder to pass writes on for ten minutes, while a tenth of those to the holder are lost.
#[test]
fn a_stranger_cannot_have_a_holder_demoted_by_appealing() {
    let mut world = one_section(33, 7, 20);
    let (stranger, chunk) = (world.add_client(), world.new_chunk(1024));
    let (holder, before, mut calls) = (world.holders(&chunk.0)[0], root(&world), 0);
    world.filter(move |e| {
        calls += usize::from(e.to == holder && e.kind == Kind::Write);
        let is_lost = e.to == holder && e.kind == Kind::Write && calls % 10 == 0;
        if is_lost { Fate::Drop } else { Fate::Deliver }
    });
    for _ in 0..300 {
        for elder in elders(&world) {
            let request = Forwarded::Write { address: chunk.0, nonce: Hash([0; 32]), chunk: None };
            world.inject_call(stranger, elder, Request::Forward { to: world.key(holder), request });
        }
        world.run_for(secs(2));
    }
    assert_eq!(root(&world).members, before.members);
}

/// Open: journal/bugs/publisher-demotes-a-slow-holder.md. The elders' transfers share the holder's
/// link, so each of them times out.
#[test]
#[should_panic(expected = "an honest holder is demoted")]
fn a_publisher_cannot_have_a_holder_on_a_slow_link_demoted() {
    let mut setup = Setup::new(33).one_section(19);
    setup.params.chunk_kib = 1024;
    let mut world = World::grown(setup, 30);
    let (publisher, (address, chunk)) = (world.add_client(), world.new_chunk(1 << 20));
    let holder = world.holders(&address)[0];
    world.set_bandwidth(publisher, Bandwidth::UNLIMITED);
    world.set_bandwidth(holder, Bandwidth { down: 100_000, ..Bandwidth::HOME });
    let request = Forwarded::Write { address, nonce: Hash([0; 32]), chunk: Some(chunk) };
    let forward = Request::Forward { to: world.key(holder), request };
    for _ in 0..30 {
        for elder in elders(&world) {
            world.inject_call(publisher, elder, forward.clone());
        }
        world.run_for(secs(20));
        assert!(world.is_adult(holder), "an honest holder is demoted");
    }
}

/// Refuses this chunk to everyone, elders too.
#[derive(Debug)]
struct RefusesOne(Address);

impl Liar for RefusesOne {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let Request::Write { address, .. } = message.request()? else { return None };
        (*address == self.0).then(|| refusal(cx))
    }
}

/// Each keeps complaining of the other about a chunk that it has. An elder that has cleared a holder
/// hears no complaint of it for a minute, whatever the chunk.
#[test]
fn two_holders_that_have_each_other_cleared_do_not_block_a_write() {
    (32..44).for_each(write_beside_holders_with_alibis);
}

fn write_beside_holders_with_alibis(seed: u32) {
    let mut world = one_section(seed, 7, 20);
    let (client, chunk, start) = (world.add_client(), world.new_chunk(1024), world.now());
    let liars = world.holders(&chunk.0)[1..3].to_vec();
    let alibi = chunk_under(&mut world, Prefix::of(&chunk.0, 10));
    world.write(client, alibi.clone()).unwrap();
    liars.iter().for_each(|liar| world.corrupt(*liar, RefusesOne(chunk.0)));
    let mut write = None;
    // The elders' verdicts end at different times, or one true complaint could get in at all of them.
    let (first, elders) = (world.now(), elders(&world));
    let has_begun = |world: &World, elder: usize| world.now() - first >= secs(5 * elder as u64);
    while !write.is_some_and(|write| world.succeeded(write)) {
        assert!(world.now() - start < secs(900), "the write is blocked for good");
        for (liar, other) in [(liars[0], liars[1]), (liars[1], liars[0])] {
            let complaint =
                custody::Request::Complain { holder: world.address(other), chunk: alibi.0 };
            for (at, elder) in elders.iter().enumerate() {
                if has_begun(&world, at) {
                    world.inject_call(liar, *elder, complaint.clone().into());
                }
            }
        }
        world.run_for(secs(1) / 4);
        let has_failed = |write| world.outcome(write).is_some() && !world.succeeded(write);
        if has_begun(&world, elders.len()) && write.is_none_or(has_failed) {
            write = Some(world.begin_write(client, chunk.clone()));
        }
    }
}
