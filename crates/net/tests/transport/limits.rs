//! Limits, priorities and cancellation. Times are only ever asserted to be long enough.

use std::time::{Duration, Instant};

use sectionstore_net::Config;
use sectionstore_protocol::allowance::{Allowance, LEAST_BYTES};
use sectionstore_protocol::io::{NetOp, Source};
use sectionstore_protocol::notice::List;
use sectionstore_protocol::release::PROTOCOL;
use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::wire::{
    Note, NoteBody, Priority, Refusal, Reply, Request, Response, custody,
};
use sectionstore_protocol::{Address, Hash, Notices, Params, Peer, codec};
use tokio::time::timeout;

use crate::hostile::{dial, frame, rogue_with};
use crate::party::*;

const RATE: u64 = 200_000;

/// Moves two seconds' worth in four calls.
async fn assert_kept(caller: Config, callee: Config, request: fn(usize) -> Request) {
    let (mut caller, callee) = (Party::new(caller).await, Party::new(callee).await.serve());
    let start = Instant::now();
    for _ in 0..4 {
        caller.begin(&callee, request(RATE as usize / 2));
    }
    while start.elapsed() < Duration::from_secs(1) {
        let stats = caller.transport.stats();
        // Each of the four senders may be a window of an eighth of a second ahead.
        let allowed = RATE as f64 * (start.elapsed().as_secs_f64() + 0.7);
        assert!((stats.bytes_sent.max(stats.bytes_received) as f64) < allowed, "{stats:?}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    for _ in 0..4 {
        caller.result().await.1.unwrap();
    }
    assert!(start.elapsed() > Duration::from_secs(2));
}

#[tokio::test]
async fn both_limits_hold_for_requests_and_for_replies() {
    let up = |number| Config { upload: Some(RATE), ..config(number) };
    let down = |number| Config { download: Some(RATE), ..config(number) };
    tokio::join!(
        assert_kept(up(0), config(1), write),
        assert_kept(config(0), down(1), write),
        assert_kept(config(0), up(1), read),
        assert_kept(down(0), config(1), read),
    );
}

/// The node sees only what the whole connection has brought, so the first sends the bytes for all.
#[tokio::test]
async fn uploads_that_break_off_are_charged_their_window() {
    let node = Party::new(Config { download: Some(RATE), ..config(0) }).await;
    let rogue = rogue_with(config(2)).await;
    let connection = dial(&rogue, &node.peer, PROTOCOL).await.unwrap();
    let break_off = async |sent: &[u8]| {
        let (mut to, mut from) = connection.open_bi().await.unwrap();
        to.write_all(&frame(Priority::Reader as u8, 100, MIB, sent)).await.unwrap();
        to.finish().unwrap();
        from.read_to_end(100).await.unwrap_err();
    };
    break_off(&vec![0; RATE as usize / 8 * 11]).await;
    let start = Instant::now();
    for _ in 0..10 {
        break_off(&[]).await;
    }
    // Each has waited for the window before it, which is an eighth of a second.
    assert!(start.elapsed() > Duration::from_secs(1), "{:?}", start.elapsed());
}

/// Each window of the writes takes a packet back, so the writes must wait.
#[tokio::test]
async fn acknowledgments_count_against_an_upload_limit() {
    const SLOW: u64 = 20_000;
    let mut member = Party::node(0).await;
    let mut limited = Party::new(Config { upload: Some(SLOW), ..config(1) }).await;
    limited.transport.set_members([member.peer.key].into());
    let peer = limited.peer.clone();
    limited.serve_during(member.ping(&peer)).await;
    let (before, start) = (limited.transport.stats().bytes_sent, Instant::now());
    let chunk = write(MIB);
    while start.elapsed() < Duration::from_secs(20) {
        limited.serve_during(member.call(&peer, chunk.clone())).await.unwrap();
    }
    // Loopback brings so many acknowledgments before they are counted.
    let allowed = SLOW * start.elapsed().as_secs() + 100_000;
    let sent = limited.transport.stats().bytes_sent - before;
    assert!(sent <= allowed, "acknowledgments have passed the limit: {sent}");
}

#[tokio::test]
async fn a_probe_overtakes_minutes_of_bulk_on_the_same_connection() {
    let slow = Config { upload: Some(20_000), download: Some(20_000), ..config(1) };
    let (mut caller, callee) = (Party::node(0).await, Party::new(slow).await.serve());
    let chunk = write(MIB);
    for _ in 0..8 {
        caller.begin(&callee, read(MIB));
    }
    for _ in 0..200 {
        caller.begin(&callee, chunk.clone());
    }
    until(|| caller.transport.stats().bytes_received > 20_000).await;
    caller.ping(&callee).await;
}

#[tokio::test]
async fn a_cancelled_transfer_stops_and_frees_the_link() {
    // The last call is the longest, so it would wait a minute for the others if they went on.
    let slow = Config { upload: Some(20_000), ..config(1) };
    let (mut caller, mut callee) = (Party::node(0).await, Party::new(slow).await);
    let peer = callee.peer.clone();
    let cancelled = async {
        let calls: Vec<_> = (0..40).map(|_| caller.begin(&peer, read(30_000))).collect();
        until(|| caller.transport.stats().bytes_received > 10_000).await;
        calls.into_iter().for_each(|id| caller.transport.execute(NetOp::Cancel(id)));
        let id = caller.begin(&peer, read(40_000));
        while let (ended, Ok(_)) = caller.result().await {
            if ended == id {
                return;
            }
        }
        panic!("the last call waited behind the cancelled ones");
    };
    callee.serve_during(cancelled).await;
    assert!(callee.transport.stats().messages_sent.reader < 300_000);
}

/// A node whose allowance has nothing left for strangers.
async fn low_node(limit: u64) -> Party {
    let config = config(0);
    let used = Allowance::new(Some(limit), 0, 1).usable() / 100 * 75;
    let allowance = Allowance::new(Some(limit), used, 31 * 24);
    config.meter.update(|books| (books.allowance, books.credit) = (allowance, u64::MAX));
    Party::new(config).await
}

/// How many of sixteen such calls `node` makes before it closes a connection.
async fn calls_until_closed(node: &mut Party, to: &Peer, request: Request) -> usize {
    for made in 0..16 {
        let result = node.call(to, request.clone()).await;
        node.transport.read_meter();
        if result.is_err() || node.transport.stats().dials > 1 {
            return made;
        }
    }
    16
}

#[tokio::test]
async fn a_low_allowance_does_not_shut_out_those_whom_the_node_asks_the_way() {
    let (mut node, other) = (low_node(LEAST_BYTES).await, Party::node(1).await.serve());
    assert_eq!(calls_until_closed(&mut node, &other, read(50_000)).await, 16);
}

/// A table of zones is megabytes, and a joiner fetches it before it knows any member.
#[tokio::test]
async fn a_low_allowance_does_not_shut_out_those_from_whom_a_node_fetches_the_stewards_lists() {
    let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
    let (list, pieces) = List::new((0..250_000u32).map(|n| Hash::of("item", &n.to_le_bytes()).0));
    notices.amend_steward(&cast.network, &cast.steward().secret, |n| n.zones = list).unwrap();
    notices.add_pieces(&pieces);
    let mut node = low_node(LEAST_BYTES).await;
    node.transport.learn(&notices.brief());
    let other = Party::new(Config { notices, ..config(1) }).await.serve();
    node.ping(&other).await;
    until(|| {
        node.transport.read_meter();
        let is_whole = node.transport.notices().borrow().missing().next().is_none();
        is_whole || node.transport.stats().connections == 0
    })
    .await;
    assert_eq!(calls_until_closed(&mut node, &other, read(50_000)).await, 16);
}

/// Any stranger can have a node dial it, by claiming a later generation and naming its own nodes.
#[tokio::test]
async fn being_dialled_does_not_let_a_stranger_use_the_allowance_up() {
    let (mut node, other) = (low_node(LEAST_BYTES).await, Party::node(1).await.serve());
    assert!(calls_until_closed(&mut node, &other, read(MIB)).await <= 5);
}

#[tokio::test]
async fn a_low_allowance_does_not_hold_back_a_hand_over_to_another_section() {
    let (mut node, other) = (low_node(10 * LEAST_BYTES).await, Party::node(1).await.serve());
    let Request::Write { address, chunk: Some(chunk), .. } = write(MIB) else { unreachable!() };
    let store = custody::Request::Store { address, chunk: chunk.into(), join: None };
    assert_eq!(calls_until_closed(&mut node, &other, store.into()).await, 16);
}

/// A node that allows one source 0.8 MB of rubbish in this hour, and 5 MB of chunks.
async fn modest_node() -> Party {
    let (config, allowance) = (config(0), Allowance::new(Some(100 * LEAST_BYTES), 0, 720));
    config.meter.update(|books| (books.allowance, books.credit) = (allowance, u64::MAX));
    Party::new(config).await
}

#[tokio::test]
async fn a_strangers_uploads_are_rubbish_only_if_they_are_not_stored() {
    let receipt = Response::Receipt(codec::decode(&[0; 64]).unwrap());
    for (response, is_stored) in [(receipt, true), (Response::Refused(Refusal::Nonsense), false)] {
        let (mut node, mut publisher) = (modest_node().await, Party::node(1).await);
        let mut is_shut_out = false;
        for _ in 0..12 {
            publisher.begin(&node.peer, write(MIB / 4));
            let Ok((id, _)) = timeout(PATIENCE / 4, node.request()).await else {
                is_shut_out = true;
                break;
            };
            let reply = Reply { tip: Default::default(), response: response.clone() };
            node.transport.execute(NetOp::Reply { id, reply });
            publisher.result().await.1.ok();
            node.transport.read_meter();
        }
        assert_eq!(is_shut_out, !is_stored);
    }
}

/// It costs a stranger nine bytes to announce one.
#[tokio::test]
async fn uploads_that_are_only_announced_leave_a_publisher_its_trust() {
    let mut node = modest_node().await;
    let rogue = rogue_with(Config { listen: ([127, 0, 0, 2], 0).into(), ..config(2) }).await;
    let connection = dial(&rogue, &node.peer, PROTOCOL).await.unwrap();
    for _ in 0..10 {
        let (mut to, mut from) = connection.open_bi().await.unwrap();
        to.write_all(&frame(Priority::Reader as u8, 100, MIB, &[])).await.unwrap();
        to.finish().unwrap();
        from.read_to_end(100).await.unwrap_err();
    }
    let mut publisher = Party::publisher(config(1), Cast::new(Params::default()).grant()).await;
    (0..3).for_each(|_| _ = publisher.begin(&node.peer, write(MIB)));
    let mut uploads = 0;
    while uploads < 3 {
        match timeout(PATIENCE, node.request()).await.expect("the publisher is shut out") {
            (id, Request::Ping) => node.answer(id, &Request::Ping),
            _ => uploads += 1,
        }
        node.transport.read_meter();
    }
    assert_eq!(node.transport.stats().connections, 2, "the publisher is shut out");
}

/// One chunk is more than the rubbish that the node allows.
#[tokio::test]
async fn a_publisher_is_not_shut_out_for_chunks_that_are_still_on_their_way() {
    let (mut node, mut publisher) = (modest_node().await, Party::node(1).await);
    (0..3).for_each(|_| _ = publisher.begin(&node.peer, write(MIB)));
    let mut waiting = Vec::new();
    for _ in 0..3 {
        let request = timeout(PATIENCE, node.request()).await;
        waiting.push(request.expect("the publisher is shut out").0);
        node.transport.read_meter();
    }
    let response = Response::Receipt(codec::decode(&[0; 64]).unwrap());
    for id in waiting {
        let reply = Reply { tip: Default::default(), response: response.clone() };
        node.transport.execute(NetOp::Reply { id, reply });
        assert_eq!(publisher.result().await.1.unwrap().response, response);
        node.transport.read_meter();
    }
    assert_eq!(publisher.transport.stats().dials, 1);
}

/// Their handshakes are more than the rubbish that the node allows, and less than their share.
#[tokio::test]
async fn new_clients_of_one_address_are_not_shut_out_while_it_has_a_share() {
    let (config, allowance) = (config(0), Allowance::new(Some(30 * LEAST_BYTES), 0, 720));
    config.meter.update(|books| (books.allowance, books.credit) = (allowance, u64::MAX));
    let mut node = Party::new(config).await;
    let peer = node.peer.clone();
    for number in 1..=90 {
        let listen = ([127, 0, 0, 2], 0).into();
        let mut client = Party::new(Config { listen, ..self::config(number) }).await;
        let result = node.serve_during(client.call(&peer, read(1000))).await;
        node.transport.read_meter();
        assert!(result.is_ok(), "client {number} is shut out");
    }
}

#[tokio::test]
async fn an_address_that_is_shut_out_learns_that_without_a_handshake() {
    let (config, mut allowance) = (config(0), Allowance::new(Some(100 * LEAST_BYTES), 0, 720));
    allowance.count(Some(Source::of(Some([127, 0, 0, 2].into()))), LEAST_BYTES);
    config.meter.update(|books| (books.allowance, books.credit) = (allowance, u64::MAX));
    let mut node = Party::new(config).await;
    let peer = node.peer.clone();
    for (host, is_shut_out) in [(2, true), (3, false)] {
        let listen = ([127, 0, 0, host], 0).into();
        let mut client = Party::new(Config { listen, ..self::config(host.into()) }).await;
        let result = node.serve_during(client.call(&peer, read(1))).await;
        assert_eq!([result.is_err(), client.transport.is_shut_out()], [is_shut_out; 2]);
    }
    assert_eq!(node.transport.stats().accepted, 1);
}

#[tokio::test]
async fn a_member_still_gets_in_once_all_strangers_are_shut_out() {
    let config = config(0);
    let mut allowance = Allowance::new(Some(100 * LEAST_BYTES), 0, 720);
    for host in 0..20 {
        allowance.count(Some(Source::of(Some([10, 0, 0, host].into()))), LEAST_BYTES);
    }
    config.meter.update(|books| (books.allowance, books.credit) = (allowance, u64::MAX));
    let at =
        |host: u8| Config { listen: ([127, 0, 0, host], 0).into(), ..self::config(host.into()) };
    let (mut node, mut member, mut stranger) =
        tokio::join!(Party::new(config), Party::new(at(2)), Party::new(at(3)));
    node.transport.set_members([member.peer.key].into());
    let node = node.serve();
    assert!(stranger.call(&node, read(1)).await.is_err());
    member.ping(&node).await;
}

/// All the answers would take ten minutes, so it watches them for a while.
#[tokio::test]
async fn a_members_probes_do_not_pass_an_upload_limit() {
    const SLOW: u64 = 100;
    let mut member = Party::node(0).await;
    let mut limited = Party::new(Config { upload: Some(SLOW), ..config(1) }).await;
    limited.transport.set_members([member.peer.key].into());
    let (limited, start) = (limited.serve(), Instant::now());
    for answered in (1..=6000).take_while(|_| start.elapsed() < PATIENCE) {
        member.ping(&limited).await;
        // No answer is shorter than ten bytes, and a limit allows a burst.
        let allowed = SLOW * start.elapsed().as_secs() + 20_000;
        assert!(answered * 10 <= allowed, "a member's probes have passed the limit");
    }
}

/// Any stranger can have a member pass those on. In their turn, the probes would take a minute.
#[tokio::test]
async fn confirmations_do_not_use_up_the_ration_for_a_members_probes() {
    let mut member = Party::node(0).await;
    let mut limited = Party::new(Config { upload: Some(100), ..config(1) }).await;
    limited.transport.set_members([member.peer.key].into());
    let (peer, confirm) = (limited.peer.clone(), Request::Confirm { nonce: Hash([0; 32]) });
    while limited.transport.stats().messages_sent.agreement < 16 * 1024 + 100 {
        limited.serve_during(member.call(&peer, confirm.clone())).await.unwrap();
    }
    let probes = async {
        for _ in 0..400 {
            member.ping(&peer).await;
        }
    };
    timeout(PATIENCE, limited.serve_during(probes)).await.expect("the probes wait their turn");
}

/// A node answers a note from behind with one of its own, whoever has sent it.
#[tokio::test]
async fn the_notes_that_a_stranger_draws_do_not_use_up_the_ration_for_a_members_probes() {
    const SLOW: u64 = 100;
    let mut limited = Party::new(Config { upload: Some(SLOW), ..config(0) }).await;
    let (mut stranger, start) = (Party::node(1).await, Instant::now());
    for answered in 1..=100 {
        let note = numbered_note(answered);
        limited.transport.execute(NetOp::Notify { to: stranger.peer.clone(), note });
        stranger.next().await;
        let allowed = SLOW * start.elapsed().as_secs() + 500;
        assert!(answered * 10 <= allowed, "a stranger's notes have passed the limit");
    }
}

#[tokio::test]
async fn a_members_votes_do_not_pass_a_download_limit() {
    const SLOW: u64 = 50_000;
    let mut limited = Party::new(Config { download: Some(SLOW), ..config(0) }).await;
    let (mut member, start) = (Party::node(1).await, Instant::now());
    limited.transport.set_members([member.peer.key].into());
    for heard in 1..=12 {
        let body = NoteBody::Suspect(vec![Address([0; 32]); 8000]);
        let note = Note { body, ..numbered_note(heard) };
        member.transport.execute(NetOp::Notify { to: limited.peer.clone(), note });
        limited.next().await;
        let allowed = (SLOW + SLOW / 8) * start.elapsed().as_secs() + 2_400_000;
        assert!(heard * 256_000 <= allowed, "a member's notes have passed the limit");
    }
}

/// Each handshake would take more of the limit, and make more requests wait.
#[tokio::test]
async fn a_request_that_waits_for_our_own_limit_causes_no_new_handshake() {
    let mut caller = Party::new(Config { upload: Some(20_000), ..config(0) }).await;
    let callees = [Party::node(1).await.serve(), Party::node(2).await.serve()];
    for callee in &callees {
        caller.ping(callee).await;
    }
    // The last packets of a handshake would count as signs of life.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    caller.begin(&callees[0], write(30_000));
    caller.begin(&callees[1], write(40_000));
    for _ in &callees {
        caller.result().await.1.unwrap();
    }
    assert_eq!(caller.transport.stats().dials, 2);
}
