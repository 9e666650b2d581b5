//! One source that floods with many keys, and an honest stranger at another.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::join_all;
use sectionstore_net::{Config, Incoming};
use sectionstore_protocol::io::NetOp;
use sectionstore_protocol::notice::{List, StewardNotice};
use sectionstore_protocol::release::PROTOCOL;
use sectionstore_protocol::testing::{Cast, impostor, key, steward_notice};
use sectionstore_protocol::wire::{self, Request, Response};
use sectionstore_protocol::{Grant, Params, Peer};
use tokio::time::{sleep, timeout};

use crate::hostile::{dial, frame, rogue_with};
use crate::party::*;

fn flooder(number: u32) -> Config {
    Config { listen: ([127, 0, 0, 2], 0).into(), ..config(100 + number) }
}

#[tokio::test]
async fn keys_that_each_hold_a_little_do_not_keep_a_reader_or_a_writer_out() {
    let (mut node, mut held) = (Party::node(0).await, Vec::new());
    for number in 0..80 {
        let rogue = rogue_with(flooder(number)).await;
        let connection = dial(&rogue, &node.peer, PROTOCOL).await.unwrap();
        for len in [wire::MAX_CONTROL_BYTES].into_iter().chain([16_000; 30]) {
            let (mut to, from) = connection.open_bi().await.unwrap();
            to.write_all(&frame(0, len, 0, &[])).await.unwrap();
            held.push((rogue.clone(), to, from));
        }
    }
    until(|| node.transport.stats().refused > 0).await;
    let (peer, mut honest) = (node.peer.clone(), Party::node(1).await);
    let calls = async {
        assert_eq!(honest.call(&peer, write(MIB)).await.unwrap().response, PONG);
        let read = honest.call(&peer, read(MIB)).await.unwrap();
        assert!(read.response == wire::Response::Whole(bytes(MIB)));
    };
    node.serve_during(calls).await;
}

/// None of them holds as much as the reader asks for.
#[tokio::test]
async fn many_sources_that_each_hold_a_little_do_not_keep_a_reader_out() {
    let (mut node, mut held) = (Party::node(0).await, Vec::new());
    for number in 1..=80 {
        let listen = ([127, 0, 1, number], 0).into();
        let rogue = rogue_with(Config { listen, ..flooder(number.into()) }).await;
        let connection = dial(&rogue, &node.peer, PROTOCOL).await.unwrap();
        for _ in 0..30 {
            let (mut to, from) = connection.open_bi().await.unwrap();
            to.write_all(&frame(0, 16_000, 0, &[])).await.unwrap();
            held.push((rogue.clone(), to, from));
        }
    }
    until(|| node.transport.stats().refused > 0).await;
    let (peer, mut honest) = (node.peer.clone(), Party::node(1).await);
    let read = node.serve_during(honest.call(&peer, read(MIB))).await;
    let is_served = read.is_ok_and(|read| read.response == Response::Whole(bytes(MIB)));
    assert!(is_served, "the reader is refused");
}

/// Each does just what a reader on a slow link does.
#[tokio::test]
async fn many_sources_that_each_read_one_chunk_slowly_do_not_keep_a_reader_out() {
    let (mut node, mut held) = (Party::node(0).await, Vec::new());
    for number in 1..=40 {
        let (listen, download) = (([127, 0, 1, number], 0).into(), Some(1000));
        let mut slow = Party::new(Config { listen, download, ..flooder(number.into()) }).await;
        slow.begin_within(&node.peer, read(MIB), 100 * PATIENCE);
        let (id, request) = node.request().await;
        node.answer(id, &request);
        held.push(slow);
    }
    until(|| node.transport.stats().refused > 0).await;
    let (peer, mut honest) = (node.peer.clone(), Party::node(1).await);
    let read = node.serve_during(honest.call(&peer, read(MIB))).await;
    let is_served = read.is_ok_and(|read| read.response == Response::Whole(bytes(MIB)));
    assert!(is_served, "the reader is refused");
}

/// They hold whole chunks, or pieces, and ask anew whenever they lose their room.
#[tokio::test]
async fn slow_sources_that_keep_asking_do_not_keep_a_gateways_reads_out() {
    let mut node = Party::node(1).await;
    let peer = node.peer.clone();
    for number in 1..=100 {
        let (listen, download) = (([127, 0, 1, number], 0).into(), Some(1000));
        let (mut slow, peer) =
            (Party::new(Config { listen, download, ..flooder(number.into()) }).await, peer.clone());
        tokio::spawn(async move {
            loop {
                slow.begin_within(&peer, read(MIB), 100 * PATIENCE);
                slow.transport.next().await;
            }
        });
        let (id, request) = node.request().await;
        node.answer(id, &request);
    }
    let reads = async {
        let mut gateway = Party::client(&peer).await;
        for len in [MIB, MIB / 2, 96 * 1024] {
            let read = gateway.call(&peer, read(len)).await.unwrap();
            assert!(read.response == Response::Whole(bytes(len)), "the reader is refused");
        }
        // Of those that it makes at once, it may be told to try another copy for all but one.
        (0..8).for_each(|_| _ = gateway.begin(&peer, read(MIB)));
        let mut served = 0;
        for _ in 0..8 {
            served += u32::from(
                gateway.result().await.1.unwrap().response == Response::Whole(bytes(MIB)),
            );
        }
        assert!(served > 0, "the reader is refused");
    };
    node.serve_during(reads).await;
}

/// A piece takes its room from a whole chunk, whose reader must then be offered pieces too.
#[tokio::test]
async fn a_reader_whose_room_is_taken_for_others_pieces_goes_on_in_pieces() {
    let mut node = Party::node(0).await;
    let peer = node.peer.clone();
    // Of equals, the highest address gives way.
    let (listen, download) = (([127, 0, 2, 1], 0).into(), Some(40_000));
    let mut honest = Party::new(Config { listen, download, ..config(1) }).await;
    honest.begin_within(&peer, read(MIB), 100 * PATIENCE);
    let (id, request) = node.request().await;
    node.answer(id, &request);
    let flood = async {
        let mut held = Vec::new();
        for number in 1..=60 {
            let (listen, download) = (([127, 0, 1, number], 0).into(), Some(1000));
            let mut slow = Party::new(Config { listen, download, ..flooder(number.into()) }).await;
            slow.begin_within(&peer, read(MIB), 100 * PATIENCE);
            held.push(slow);
        }
        honest.transport.next().await
    };
    let Incoming::Result(_, read) = node.serve_during(flood).await else { unreachable!() };
    assert!(read.unwrap().response == Response::Whole(bytes(MIB)), "the reader is refused");
}

/// Each does what a publisher does whose link has stalled, with a copied stamp, and shows `grant` if there is one.
async fn write_beside_slow_writers(mut node: Party, grant: Option<Grant>) {
    let peer = node.peer.clone();
    for number in 1..=40 {
        let (listen, upload) = (([127, 0, 1, number], 0).into(), Some(4000));
        let config = Config { listen, upload, ..flooder(number.into()) };
        grant.iter().for_each(|grant| config.publishing.set(grant.clone()));
        let mut slow = Party::new(config).await;
        slow.begin_within(&peer, write(MIB), 100 * PATIENCE);
        tokio::spawn(async move { drop(slow.transport.next().await) });
    }
    let refused = |node: &Party| node.transport.stats().refused;
    let filled = async {
        while refused(&node) < 12 {
            node.serve_during(sleep(Duration::from_millis(10))).await;
        }
    };
    timeout(PATIENCE, filled).await.expect("the node is full");
    let mut writer = Party::publisher(config(1), Cast::new(Params::default()).grant()).await;
    let written = node.serve_during(writer.call(&peer, write(MIB))).await;
    assert!(written.is_ok_and(|reply| reply.response == PONG), "the writer is refused");
    // These share one narrow window.
    (0..4).for_each(|_| _ = writer.begin(&peer, write(MIB)));
    for _ in 0..4 {
        let (_, written) = node.serve_during(writer.result()).await;
        assert!(written.is_ok_and(|reply| reply.response == PONG), "its next are refused");
    }
}

#[tokio::test]
async fn many_sources_that_each_write_one_chunk_slowly_do_not_keep_a_writer_out() {
    write_beside_slow_writers(Party::node(0).await, None).await;
}

#[tokio::test]
async fn slow_writers_with_a_homemade_or_a_revoked_grant_do_not_keep_a_writer_out() {
    let cast = Cast::new(Params::default());
    let (network, thief) = (&cast.network, key("thief", 0));
    let homemade = Grant::issue(network, &impostor(network, &thief), thief.clone());
    write_beside_slow_writers(Party::node(0).await, Some(homemade)).await;

    let stolen = Grant::issue(network, cast.steward(), thief);
    let (revoked, pieces) = List::new([stolen.credential().item]);
    let notice = StewardNotice { revoked, ..StewardNotice::default() };
    let mut notices = steward_notice(network, &cast.steward().secret, (0, 1), &notice);
    notices.add_pieces(&pieces);
    write_beside_slow_writers(Party::new(Config { notices, ..config(0) }).await, Some(stolen))
        .await;
}

#[tokio::test]
async fn an_upload_takes_over_from_one_that_gave_up_waiting_for_the_answer_to_the_pass() {
    let mut node = Party::node(0).await;
    let mut writer = Party::publisher(config(1), Cast::new(Params::default()).grant()).await;
    let first = writer.begin_within(&node.peer, write(MIB), 100 * PATIENCE);
    assert_eq!(node.request().await.1, Request::Ping);
    let second = writer.begin(&node.peer, write(MIB));
    sleep(Duration::from_millis(100)).await;
    writer.transport.execute(NetOp::Cancel(first));
    let (id, written) = node.serve_during(writer.result()).await;
    assert_eq!((id, written.unwrap().response), (second, PONG));
}

#[tokio::test]
async fn a_publisher_shows_its_pass_again_to_a_node_that_has_restarted() {
    let mut writer = Party::publisher(config(1), Cast::new(Params::default()).grant()).await;
    for _ in 0..2 {
        let mut node = Party::node(0).await;
        writer.begin(&node.peer, write(MIB));
        let (id, request) = node.request().await;
        assert_eq!(request, Request::Ping);
        node.answer(id, &request);
        assert_eq!(node.serve_during(writer.result()).await.1.unwrap().response, PONG);
        node.transport.close().await;
    }
}

/// Their own room is small, and they must not take it from each other while there is other room.
#[tokio::test]
async fn publishers_share_the_strangers_room_too() {
    let (mut node, mut publishers, mut waiting) = (Party::node(0).await, Vec::new(), Vec::new());
    for number in 1..=3 {
        let mut publisher =
            Party::publisher(config(number), Cast::new(Params::default()).grant()).await;
        (0..6).for_each(|_| _ = publisher.begin(&node.peer, write(MIB)));
        publishers.push(publisher);
    }
    while waiting.len() < 18 {
        match node.request().await {
            (id, Request::Ping) => node.answer(id, &Request::Ping),
            (id, _) => waiting.push(id),
        }
    }
    assert_eq!(node.transport.stats().refused, 0);
}

#[tokio::test]
async fn a_request_does_not_wait_behind_a_flood() {
    let (mut node, mut flooders) = (Party::node(0).await, Vec::new());
    let heard = |node: &Party| node.transport.stats().messages_received.agreement;
    let mut honest = Party::node(1).await;
    honest.begin(&node.peer, Request::Ping);
    node.request().await;
    let ping_bytes = heard(&node);
    for number in 0..10 {
        let mut flooder = Party::new(flooder(number)).await;
        (0..100).for_each(|_| _ = flooder.begin(&node.peer, Request::Ping));
        flooders.push(flooder);
    }
    until(|| heard(&node) == 1001 * ping_bytes).await;
    honest.begin(&node.peer, Request::Ping);
    until(|| heard(&node) == 1002 * ping_bytes).await;
    // It waits for the 64 that are queued already, and a turn.
    for _ in 0..70 {
        if matches!(node.next().await, Incoming::Request(_, from, _) if from.key == honest.peer.key)
        {
            return;
        }
    }
    panic!("the flood went first");
}

#[tokio::test]
async fn a_stranger_can_leave_only_a_narrow_window_of_bytes_unread() {
    let (rogue, node) = (rogue_with(flooder(0)).await, Party::node(0).await);
    let connection = dial(&rogue, &node.peer, PROTOCOL).await.unwrap();
    // A write takes what the windows allow, before the node has had a chance to read.
    let (mut to, _from) = connection.open_bi().await.unwrap();
    let taken = timeout(Duration::from_secs(5), to.write(&vec![0; MIB])).await.unwrap().unwrap();
    assert!(taken <= 64 * 1024, "{taken}");
}

#[tokio::test]
async fn a_connection_on_which_call_after_call_fails_is_closed() {
    let (rogue, node) = (rogue_with(flooder(0)).await, Party::node(0).await);
    let connection = dial(&rogue, &node.peer, PROTOCOL).await.unwrap();
    for _ in 0..3000 {
        let Ok((to, mut from)) = connection.open_bi().await else { return };
        drop(to);
        assert!(from.read_to_end(100).await.is_err());
    }
    panic!("each failed call leaves a little memory behind, and there is no end to them");
}

#[tokio::test]
async fn endless_new_keys_replace_the_endpoint_and_no_call_fails() {
    let mut node = Party::new(Config { handshakes: 4, ..config(0) }).await;
    let (peer, mut member) = (node.peer.clone(), Party::node(1).await);
    node.transport.set_members([member.peer.key].into());
    let answered = Cell::new(0);
    let flood = async {
        for number in 0..12 {
            Party::new(flooder(number)).await.ping(&peer).await;
            // Or the flood could use up an endpoint between two packets of the member's dial, which would not count it.
            let before = answered.get();
            until(|| answered.get() > before).await;
        }
    };
    let busy = async {
        loop {
            let reply = member.call(&peer, read(MIB)).await.unwrap();
            assert_eq!(reply.response, Response::Whole(bytes(MIB)));
            answered.set(answered.get() + 1);
        }
    };
    node.serve_during(async {
        tokio::select! {
            () = flood => {}
            () = busy => {}
        }
    })
    .await;
    // Only a dropped endpoint frees the port for the next, so its tables have gone too.
    assert!(member.transport.stats().dials >= 4, "the endpoint was not replaced three times");
}

#[tokio::test]
async fn calls_that_wait_for_the_upload_limit_do_not_keep_the_port_taken() {
    let mut node = Party::new(Config { handshakes: 2, upload: Some(5000), ..config(0) }).await;
    let (peer, member) = (node.peer.clone(), Party::node(1).await.serve());
    node.ping(&member).await;
    for _ in 0..90 {
        node.begin_within(&member, write(2000), 100 * PATIENCE);
    }
    node.serve_during(async {
        for number in 0..3 {
            Party::new(flooder(number)).await.ping(&peer).await;
        }
    })
    .await;
    until(|| node.transport.stats().dials >= 2).await;
}

/// Keeps eight of `request` open at `node` for as long as the test runs, once one is answered.
async fn keep_asking(config: Config, node: &Peer, request: Request) {
    let (mut flooder, node) = (Party::new(config).await, node.clone());
    (0..8).for_each(|_| _ = flooder.begin(&node, request.clone()));
    flooder.result().await.1.unwrap();
    tokio::spawn(async move {
        loop {
            flooder.begin(&node, request.clone());
            flooder.next().await;
        }
    });
}

#[tokio::test]
async fn short_reads_under_many_keys_do_not_starve_a_long_one_from_another_source() {
    let node = Party::new(Config { upload: Some(250_000), ..config(0) }).await.serve();
    // With a share for each key, the long read would take 21 s.
    join_all((0..20).map(|number| keep_asking(flooder(number), &node, read(1000)))).await;
    let reply = Party::node(1).await.call(&node, read(250_000)).await.unwrap();
    assert!(reply.response == Response::Whole(bytes(250_000)));
}

#[tokio::test]
async fn short_reads_do_not_starve_a_long_one_of_another_key_at_the_same_source() {
    let node = Party::new(Config { upload: Some(250_000), ..config(0) }).await.serve();
    keep_asking(flooder(0), &node, read(16_384)).await;
    let reply = Party::new(flooder(1)).await.call(&node, read(250_000)).await.unwrap();
    assert!(reply.response == Response::Whole(bytes(250_000)));
}

#[tokio::test]
async fn short_writes_do_not_starve_a_long_one() {
    let node = Party::new(Config { download: Some(250_000), ..config(0) }).await.serve();
    keep_asking(flooder(0), &node, write(16_384)).await;
    assert_eq!(Party::node(1).await.call(&node, write(250_000)).await.unwrap().response, PONG);
}

#[tokio::test]
async fn a_strangers_probes_do_not_use_up_a_limit() {
    let node = Party::new(Config { upload: Some(10_000), ..config(0) }).await.serve();
    keep_asking(flooder(0), &node, Request::Ping).await;
    let reply = Party::node(1).await.call(&node, read(10_000)).await.unwrap();
    assert!(reply.response == Response::Whole(bytes(10_000)));
}
