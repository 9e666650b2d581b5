//! Stale maps, routes and checkpoints.

use std::collections::{BTreeMap, BTreeSet};

use sectionstore_protocol::client::OpOutcome;
use sectionstore_protocol::contact::NodeInfo;
use sectionstore_protocol::lookup::LookupError;
use sectionstore_protocol::wire::{Reply, Request, Response};
use sectionstore_protocol::{Address, Prefix, PublicKey, Ticket};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{Direction, Envelope, HostId, Kind, Message, Setup, World, secs};

use crate::words::{adults, fill, see_off};

/// A calm root that is a few nodes short of a split.
fn before_split(seed: u32) -> World {
    let world = World::grown(Setup::new(seed), 20);
    assert_eq!(world.sections().len(), 1);
    world
}

/// Adds nodes, and stops at the very moment at which the root's split is decided.
fn split(world: &mut World) {
    for child in Prefix::ROOT.children().unwrap() {
        fill(world, child, 12);
    }
    world.step_until("the root splits", secs(120), |world| world.history().sections().len() == 2);
}

/// About 25 sections of four elders.
fn many_sections(seed: u32) -> World {
    let mut world = World::grown(Setup::new(seed).sections(4, 8, 7), 30);
    (0..3).for_each(|_| _ = world.grow(world.nodes().len()));
    // An unlucky draw of addresses splits less.
    for _ in 0..4 {
        if world.sections().len() < 16 {
            world.grow(15);
        }
    }
    assert!(world.sections().len() >= 16);
    world
}

/// The messages that correct maps, among all hosts, in the next `seconds`.
fn corrections_during(world: &mut World, seconds: u64) -> u64 {
    let before = world.traffic();
    world.run_for(secs(seconds));
    let traffic = world.traffic().since(&before);
    traffic.of(Kind::Map).messages + traffic.of(Kind::Ahead).messages
}

fn client_of(world: &mut World, peers: &[HostId]) -> HostId {
    let peers = peers.iter().map(|peer| world.peer(*peer)).collect();
    world.add_client_with(&Ticket { peers, ..world.cast().ticket() }, None)
}

#[track_caller]
fn assert_reaches_every_section(world: &mut World, contact: HostId) {
    for section in world.sections() {
        let client = client_of(world, &[contact]);
        let found = world.locate(client, section.prefix().last()).map(|found| found.prefix());
        assert_eq!(found, Ok(section.prefix()), "from {contact:?}");
    }
}

#[test]
fn s18_messages_from_before_a_split_start_no_loop_in_the_sibling() {
    let mut world = before_split(18);
    let recording = world.record(|envelope| envelope.message.response().is_none());
    split(&mut world);
    let old = recording.take();
    world.calm_down();
    let sections = world.sections();

    let mut sent = 0;
    for envelope in old.into_iter().filter(|envelope| envelope.kind != Kind::Map) {
        let own = world.section_of(envelope.from).prefix();
        let sibling = sections.iter().find(|section| section.prefix() != own).unwrap();
        let members = world.members(sibling);
        let to = world.dice.choice(members).unwrap();
        world.inject(envelope.from, to, envelope.message);
        sent += 1;
    }
    assert!(sent > 500);
    assert!(corrections_during(&mut world, 5) <= sent, "at most one for each message");
    assert_eq!(corrections_during(&mut world, 60), 0);
    assert_eq!(world.sections(), sections);
}

/// Says that the other is the one to ask, for whatever address.
#[derive(Debug)]
struct PointsAt(NodeInfo);

impl Liar for PointsAt {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let (Request::Map { address, .. } | Request::FindNode(address)) = message.request()? else {
            return None;
        };
        let routes = vec![NodeInfo { address: *address, ..self.0.clone() }];
        Some(Reply { tip: cx.tip(), response: Response::Nodes(routes) })
    }
}

#[test]
fn s19_two_nodes_that_point_at_each_other_are_asked_once_each() {
    let mut world = before_split(19);
    let [a, b, honest] = adults(&world)[..3].try_into().unwrap();
    for (node, other) in [(a, b), (b, a)] {
        let info = NodeInfo { address: world.address(other), peer: world.peer(other) };
        world.corrupt(node, PointsAt(info));
    }
    let trapped = client_of(&mut world, &[a]);
    assert_eq!(world.locate(trapped, Address([7; 32])), Err(LookupError::NoRoute));
    assert_eq!(world.client(trapped).stats().messages, 2);

    let client = client_of(&mut world, &[a, b, honest]);
    assert!(world.locate(client, Address([7; 32])).is_ok());
    assert!(world.client(client).stats().messages <= 3);
}

#[test]
fn s19_a_sender_newer_than_its_receivers_causes_few_bounces() {
    let mut world = before_split(19);
    let client = world.add_client();
    let chunk = world.save(client, 1)[0];
    let stale: Vec<_> = world.holders(&chunk)[..2].to_vec();
    // They hear of no entry and get no proof, except from each other.
    let deaf = stale.clone();
    let filter = world.drop_messages(move |envelope| {
        let news = [Kind::Decided, Kind::Map, Kind::Consensus].contains(&envelope.kind);
        let is_call = envelope.message.request().is_some();
        news && !is_call && deaf.contains(&envelope.to) && !deaf.contains(&envelope.from)
    });
    world.add_node();
    world.run_for(secs(10));
    let known = world.locate(client, chunk).unwrap().generation;
    assert!(stale.iter().all(|node| !world.is_up_to_date(*node)));

    let (before, asked) = (world.sent_by(client).clone(), world.sent_by(stale[0]).of(Kind::Map));
    let began = world.now();
    (0..200).for_each(|_| assert!(world.read(client, chunk).is_ok()));
    let sent = world.sent_by(client).since(&before);
    let gained = world.client(client).map().tip(&chunk).generation.checked_sub(known).unwrap();
    assert_eq!(sent.of(Kind::Read).messages, 200);
    assert!(sent.total().messages <= 200 + gained, "only a later generation is worth a lookup");
    let pulls = (world.sent_by(stale[0]).of(Kind::Map) - asked).messages;
    assert!(pulls <= 5 * (world.now() - began).as_secs(), "{pulls} pulls");

    world.unfilter(filter);
    world.calm_down();
    for _ in 0..60 {
        let corrections = corrections_during(&mut world, 1);
        let decided = world.now() - world.history().decisions().last().unwrap().at < secs(2);
        assert!(corrections == 0 || decided, "{corrections} corrections without a cause");
    }
}

#[test]
fn s20_a_thousand_stale_writers_get_small_corrections_and_no_echo() {
    const CHUNK_BYTES: usize = 16 * 1024;
    let mut world = before_split(20);
    let (first, ticket) = (world.add_client(), world.ticket());
    world.save(first, 1);
    let saved = world.client(first).saved();
    split(&mut world);

    let clients: Vec<_> =
        (0..1000).map(|_| world.add_client_with(&ticket, Some(saved.clone()))).collect();
    let large = world.record(|envelope| {
        envelope.message.response().is_some()
            && envelope.kind != Kind::Custody
            && envelope.kind != Kind::Entries
            && envelope.message.encoded_len() > CHUNK_BYTES / 2
    });
    let transfers = world.record(|envelope| envelope.kind == Kind::Write);
    let mut writes = Vec::new();
    for client in &clients {
        let chunk = world.new_chunk(CHUNK_BYTES);
        writes.push(world.begin_write(*client, chunk));
    }
    for (client, write) in clients.into_iter().zip(writes) {
        let outcome = world.finish(write);
        assert!(matches!(outcome, OpOutcome::Written(Ok(_))), "{outcome:?}");
        let stats = world.client(client).stats();
        assert!((1..=3).contains(&stats.corrections), "{stats:?}");
    }
    let (mut unrefused, mut receivers) = (BTreeSet::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for Envelope { from, to, message, .. } in transfers.take() {
        if message.chunk_bytes() > 0 {
            receivers.entry(from).or_default().insert(to);
            assert!(unrefused.insert((from, to)), "{from:?} sent {to:?} its chunk twice");
        } else if let Some(Response::Refused(_)) = message.response() {
            unrefused.remove(&(to, from));
        }
    }
    assert!(receivers.values().all(|nodes| nodes.len() <= 10), "only old and new holders get it");
    assert_eq!(large.count(), 0);
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn one_contact_reaches_every_section_after_every_first_node_has_gone() {
    let mut world = many_sections(1);
    let first = world.nodes();
    assert_reaches_every_section(&mut world, first[0]);
    for node in first {
        let fresh = world.add_node_under(world.section_of(node).prefix());
        world.run_until("it is a member", secs(120), |world| world.is_member(fresh));
        world.leave(node);
        world.run_until("it has left", secs(120), |world| !world.is_member(node));
        world.run_for(secs(1));
        world.kill(node);
    }
    world.calm_down();
    for contact in world.nodes().into_iter().step_by(25) {
        assert_reaches_every_section(&mut world, contact);
    }
}

#[test]
fn a_section_finds_its_sibling_again_after_all_that_it_knew_there_have_gone_at_once() {
    let mut world = before_split(5);
    split(&mut world);
    world.calm_down();
    let [zero, one] = world.sections().try_into().unwrap();
    // The sibling is replaced behind the section's back, and never grows enough to split.
    let side = world.members(&zero);
    let blind = world.drop_messages({
        let side = side.clone();
        move |envelope| envelope.kind == Kind::FindNode && side.contains(&envelope.to)
    });
    for node in world.members(&one) {
        world.add_node_under(one.prefix());
        world.calm_down();
        see_off(&mut world, &[node]);
    }
    world.unfilter(blind);
    world.run_for(secs(120));
    side.into_iter().for_each(|contact| assert_reaches_every_section(&mut world, contact));
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn routes_come_back_after_a_long_partition() {
    let mut world = many_sections(2);
    let side = world.members(&world.sections()[3]);
    world.partition(&side, Direction::Both);
    world.run_for(secs(900));
    world.heal();
    assert_reaches_every_section(&mut world, side[0]);
    let outsider = world.members(&world.sections()[12])[0];
    assert_reaches_every_section(&mut world, outsider);
}

#[test]
fn a_client_with_a_checkpoint_fetches_no_older_proof() {
    let mut world = many_sections(3);
    world.sign_checkpoint();
    let ticket = world.ticket();
    let steps = world.record(|envelope| {
        matches!(envelope.message.response(), Some(Response::Map(map)) if !map.steps.is_empty())
    });
    for section in world.sections() {
        let client = world.add_client_with(&ticket, None);
        assert_eq!(world.locate(client, section.prefix().first()).unwrap().head(), section.head());
    }
    assert_eq!(steps.count(), 0);
}
