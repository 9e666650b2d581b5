//! Calls and notes between honest parties.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use sectionstore_net::Incoming;
use sectionstore_protocol::io::{CallError, NetOp};
use sectionstore_protocol::wire::{Request, Response};

use crate::party::*;

#[tokio::test]
async fn a_request_arrives_whole_with_its_origin() {
    let (mut caller, mut callee) = (Party::node(0).await, Party::node(1).await);
    for len in [0, 1, MIB] {
        caller.begin(&callee.peer, write(len));
        let Incoming::Request(_, origin, call) = callee.next().await else { panic!() };
        assert_eq!((origin.key, origin.ip), (caller.peer.key, Some(Ipv4Addr::LOCALHOST.into())));
        assert_eq!(call.request, write(len));
    }
}

#[tokio::test]
async fn a_client_with_more_calls_than_streams_gets_every_reply() {
    let node = Party::node(1).await.serve();
    let mut client = Party::client(&node).await;
    assert!(client.transport.sockets().iter().all(|socket| socket.ip().is_loopback()));
    for _ in 0..500 {
        client.begin(&node, read(20_000));
    }
    for _ in 0..500 {
        assert_eq!(client.result().await.1.unwrap().response, Response::Whole(bytes(20_000)));
    }
    assert_eq!(client.transport.stats().dials, 1);
    assert!(client.transport.stats().bytes_received > 500 * 20_000);
}

#[tokio::test]
async fn calls_get_their_own_bytes_while_others_are_cancelled() {
    let node = Party::node(1).await.serve();
    let mut client = Party::client(&node).await;
    for round in 0..20 {
        let lens = (0..8).map(|call| MIB - 8 * round - call);
        let mut calls: HashMap<_, _> = lens.map(|l| (client.begin(&node, read(l)), l)).collect();
        let mut cancels = 3;
        while !calls.is_empty() {
            let (id, result) = client.result().await;
            let Some(len) = calls.remove(&id) else { continue };
            assert!(result.unwrap().response == Response::Whole(bytes(len)));
            for (id, _) in calls.extract_if(|_, _| true).take(std::mem::take(&mut cancels)) {
                client.transport.execute(NetOp::Cancel(id));
            }
        }
    }
}

#[tokio::test]
async fn a_party_can_call_itself() {
    let mut party = Party::node(0).await;
    party.begin(&party.peer.clone(), Request::Ping);
    let (id, request) = party.request().await;
    party.answer(id, &request);
    assert_eq!(party.result().await.1.unwrap().response, PONG);
}

#[tokio::test]
async fn a_call_that_gets_no_answer_times_out() {
    let (mut caller, silent) = (Party::node(0).await, Party::node(1).await);
    let id = caller.begin_within(&silent.peer, Request::Ping, Duration::from_millis(300));
    assert_eq!(caller.result().await, (id, Err(CallError::TimedOut)));
}

#[tokio::test]
async fn notes_to_a_dead_peer_are_bounded_and_hold_up_no_others() {
    let (mut sender, mut live) = (Party::node(0).await, Party::node(1).await);
    let hole = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let dead = peer_at(2, vec![hole.local_addr().unwrap()]);
    for number in 0..1000 {
        sender.transport.execute(NetOp::Notify { to: dead.clone(), note: numbered_note(number) });
    }
    assert!(sender.transport.stats().refused > 500);
    sender.transport.execute(NetOp::Notify { to: live.peer.clone(), note: note() });
    let Incoming::Note(from, received) = live.next().await else { panic!() };
    assert_eq!((from, received), (sender.peer.key, note()));
}

#[tokio::test]
async fn copies_of_a_note_that_is_on_its_way_are_not_sent() {
    let (mut sender, mut receiver) = (Party::node(0).await, Party::node(1).await);
    let to = receiver.peer.clone();
    for _ in 0..100 {
        sender.transport.execute(NetOp::Notify { to: to.clone(), note: numbered_note(1) });
    }
    for number in [1, 2] {
        let Incoming::Note(_, received) = receiver.next().await else { panic!() };
        assert_eq!(received, numbered_note(number));
        sender.transport.execute(NetOp::Notify { to: to.clone(), note: numbered_note(2) });
    }
}
