//! On full links, an answer that is late must not cause more load.

use sectionstore_protocol::history::VoteKind;
use sectionstore_protocol::wire::{NoteBody, Priority, Response, custody};
use sectionstore_protocol::{Address, Params};
use sectionstore_sim::{Bandwidth, Fate, HostId, Kind, Setup, World, secs};

use crate::words::*;

/// Thirty adults on uplinks of so many bytes a second. Their state and contacts take 8 KB.
fn section(up: u64, chunks: usize) -> World {
    let mut setup = Setup::new(1).one_section(13);
    setup.params.spares = Params::default().spares;
    let mut world = World::grown(setup, 30);
    world.stock(chunks, 16);
    for node in world.nodes() {
        world.set_bandwidth(node, Bandwidth { up, ..Bandwidth::HOME });
    }
    world
}

fn add_adult(world: &mut World) -> HostId {
    let node = world.add_node();
    world.run_until("it is promoted", secs(120), |world| world.is_adult(node));
    node
}

#[test]
fn a_client_gets_a_proof_that_takes_ten_seconds_and_asks_few_nodes_for_it() {
    let mut world = section(1000, 0);
    let client = world.add_client();
    let found = world.locate(client, Address([0; 32]));
    assert_eq!(found.as_ref(), Ok(&world.sections()[0]));
    let asked = world.sent_by(client).of(Kind::Map).messages;
    assert!(asked <= 5, "{asked}");
}

#[test]
fn a_node_does_not_hedge_a_proof_that_takes_a_live_node_a_second() {
    let mut world = section(10_000, 0);
    let node = world.add_node();
    world.step_until("it knows its section", secs(5), |world| {
        world.node(node).is_some_and(|it| it.section().is_some())
    });
    assert_eq!(world.sent_by(node).of(Kind::Map).messages, 1);
}

/// The first so many nodes that `host` asks for a proof answer only pings.
fn withhold_proofs(world: &mut World, host: HostId, nodes: u32) {
    let mut asked = 0;
    world.filter(move |e| {
        let is_ask = e.from == host && e.kind == Kind::Map;
        asked += u32::from(is_ask);
        if is_ask && asked <= nodes { Fate::Drop } else { Fate::Deliver }
    });
}

#[test]
fn three_nodes_that_answer_only_pings_delay_a_lookup_by_seconds() {
    let mut world = section(Bandwidth::HOME.up, 0);
    let (client, start) = (world.add_client(), world.now());
    withhold_proofs(&mut world, client, 3);
    world.locate(client, Address([0; 32])).unwrap();
    assert!(world.now() - start < secs(7));
}

/// Each chunk has eleven keepers, and each of those used to list it.
#[test]
fn a_newcomer_is_not_told_of_each_chunk_by_every_keeper() {
    let mut world = section(Bandwidth::HOME.up, 1200);
    world.run_for(secs(120));
    let replies = world.record(|e| e.kind == Kind::Custody);
    let node = add_adult(&mut world);
    let mut listed = Vec::new();
    for reply in replies.take().iter().filter(|e| e.to == node) {
        if let Some(Response::Custody(custody::Response::List { chunks, .. })) =
            reply.message.response()
        {
            listed.extend(chunks.iter().map(|(chunk, _)| *chunk));
        }
    }
    let kept = world.disk(node).files().count();
    assert!(kept > 200 && listed.len() <= 4 * kept, "{} for {kept}", listed.len());
}

/// A newcomer stands in for nobody. Each of a crowd would take itself for one of the four nearest.
#[test]
fn a_newcomer_challenges_only_one_neighbour_in_each_round() {
    let mut world = section(Bandwidth::HOME.up, 300);
    let node = world.add_node();
    world.drop_messages(move |e| e.from == node && e.is_member_request());
    world.run_for(secs(600));
    assert!(world.is_member(node) && !world.is_adult(node));
    let challenges = world.sent_by(node).of(Kind::Read).messages;
    assert!((25..=30).contains(&challenges), "{challenges}");
}

/// A third of the elders may lie, so four in a row would come in one lookup of a hundred.
#[test]
fn many_nodes_that_answer_only_pings_do_not_use_up_a_lookup() {
    let mut world = section(Bandwidth::HOME.up, 0);
    let mut ticket = world.ticket();
    ticket.peers = world.nodes()[..9].iter().map(|node| world.peer(*node)).collect();
    let (client, node) = (world.add_client_with(&ticket, None), world.add_node());
    withhold_proofs(&mut world, client, 8);
    withhold_proofs(&mut world, node, 4);
    let lookup = world.begin_locate(client, Address([0; 32]));
    world.run_for(secs(19));
    assert!(world.succeeded(lookup));
    assert!(world.node(node).is_some_and(|it| it.section().is_some()));
}

/// Three next holders prove the chunk, and the other two cannot fetch it.
#[test]
fn a_leaver_soon_sends_an_extra_copy_that_its_provers_do_not_pass_on() {
    let (mut world, chunk, old, new) = displaced_copies(60);
    world.drop_messages(|e| e.is_fetch());
    for &holder in &new[3..] {
        world.kill(holder);
        world.delete_file(holder, chunk);
        world.restart(holder);
    }
    world.leave(old[0]);
    world.run_until("it has left", secs(90), |world| !world.is_member(old[0]));
    assert!(new.iter().filter(|holder| world.disk(**holder).has(&chunk)).count() >= 4);
}

/// Such proofs once filled every link, and made each other late.
#[test]
fn a_member_calls_off_a_late_proof_that_would_bring_no_news() {
    let mut world = section(Bandwidth::HOME.up, 0);
    // Without a quorum the dead stay, and whoever watches one keeps asking for news.
    world.elders(&world.sections()[0])[..5].iter().for_each(|elder| world.kill(*elder));
    world.run_for(secs(300));
    world.drop_messages(|e| matches!(e.message.response(), Some(Response::Map(_))));
    let asks = world.record(|e| e.kind == Kind::Map && e.message.request().is_some());
    world.step_until("a member asks", secs(120), |_| asks.count() > 0);
    world.run_for(secs(20));
    let asks = asks.take();
    let asked = asks.iter().filter(|e| e.from == asks[0].from).count();
    assert!(asked <= 3 + 5, "it has asked {asked} nodes for the same state");
}

/// Reports wait for no limit. One each second to all others took most of such an uplink.
#[test]
fn an_elder_repeats_its_report_less_often_under_a_low_limit() {
    let mut setup = Setup::new(1).one_section(19);
    setup.limits.upload = Some(10_000);
    let mut world = World::grown(setup, 22);
    let (elder, dead) = (elders(&world)[0], adults(&world)[0]);
    world.drop_messages(|e| matches!(body(e), Some(NoteBody::Consensus(_))));
    world.kill(dead);
    let reports =
        world.record(move |e| e.from == elder && matches!(body(e), Some(NoteBody::Report(_))));
    world.step_until("it reports", secs(60), |_| reports.count() > 0);
    reports.take();
    world.run_for(secs(12));
    assert!((2 * 18..=6 * 18).contains(&reports.count()), "{}", reports.count());
}

/// Each copy that was given up had taken its part of the source's link, so that hardly any arrived.
#[test]
fn a_holder_under_a_low_limit_waits_for_a_copy_that_is_queued_behind_others() {
    let mut setup = Setup::new(1).one_section(4);
    (setup.params.spares, setup.params.chunk_kib, setup.limits.upload) = (0, 16, Some(10_000));
    let mut world = World::grown(setup, 12);
    let chunk = world.stock(1, 16 << 10)[0];
    world.filter(|e| if e.is_copy() { Fate::Delay(secs(50)) } else { Fate::Deliver });
    let fetches = world.record(|e| e.is_fetch());
    world.kill(world.holders(&chunk)[0]);
    world.await_repair();
    assert_eq!(fetches.count(), 1);
}

/// Votes wait for no limit either. While a round lasted, their repeats alone passed it.
#[test]
fn an_elders_repeated_votes_take_under_half_of_a_low_limit() {
    let mut setup = Setup::new(1).one_section(19);
    setup.limits.upload = Some(10_000);
    let mut world = World::grown(setup, 22);
    let (elder, dead) = (elders(&world)[0], adults(&world)[0]);
    let sent = world.record(move |e| e.from == elder && !votes(e).is_empty());
    world.drop_messages(|e| votes(e).iter().any(|it| it.vote.kind == VoteKind::Precommit));
    world.kill(dead);
    world.step_until("it votes", secs(60), |_| sent.count() > 0);
    world.run_for(secs(1));
    sent.take();
    world.run_for(secs(9));
    let bytes: usize = sent.take().iter().map(|e| e.message.encoded_len()).sum();
    assert!((1..9 * 5_000).contains(&bytes), "{bytes}");
}

/// Open: journal/bugs/drops.md. Proposals, first votes and entries wait for no limit.
#[test]
#[should_panic(expected = "an elder passes its limit")]
fn an_elder_keeps_to_a_low_limit_while_members_die() {
    let mut setup = Setup::new(1).one_section(19);
    setup.limits.upload = Some(10_000);
    let mut world = World::grown(setup, 75);
    let (sent, mut most) = (world.record(|e| e.priority == Priority::Agreement), 0);
    for lost in adults(&world)[..15].chunks(3) {
        for node in lost {
            world.kill(*node);
            world.run_for(secs(4));
        }
        let sent = sent.take();
        for elder in elders(&world) {
            let its = sent.iter().filter(|e| e.from == elder);
            most = most.max(its.map(|e| e.message.encoded_len()).sum::<usize>() / 12);
        }
    }
    assert!(most <= 30_000, "it is worse than is known: {most} bytes a second");
    assert!(most <= 10_000, "an elder passes its limit: {most} bytes a second");
}
