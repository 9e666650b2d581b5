//! Peers that break the rules or flood.

use iroh::dns::DnsResolver;
use iroh::endpoint::{Connection, NetReportConfig, presets};
use iroh::{Endpoint, EndpointAddr, EndpointId};
use sectionstore_net::{Config, Incoming};
use sectionstore_protocol::history::Tip;
use sectionstore_protocol::io::{CallError, NetOp};
use sectionstore_protocol::release::PROTOCOL;
use sectionstore_protocol::wire::{
    self, Call, Note, NoteBody, Priority, Refusal, Request, Response,
};
use sectionstore_protocol::{Address, Peer, codec};
use tokio::net::UdpSocket;

use crate::party::*;

const BUSY: Response = Response::Refused(Refusal::Busy);

pub fn alpn(version: u32) -> Vec<u8> {
    format!("sectionstore/{version}/{}", config(0).network.id()).into_bytes()
}

/// A bare endpoint, which can send anything.
async fn rogue(number: u32) -> Endpoint {
    rogue_with(config(number)).await
}

pub async fn rogue_with(Config { key, listen, .. }: Config) -> Endpoint {
    let builder = Endpoint::builder(presets::Minimal)
        .secret_key(iroh::SecretKey::from_bytes(&key.into()))
        .alpns(vec![alpn(PROTOCOL)])
        .net_report_config(NetReportConfig::minimal())
        .dns_resolver(DnsResolver::builder().disable_fallback().build())
        .clear_ip_transports();
    builder.bind_addr(listen).unwrap().bind().await.unwrap()
}

pub async fn dial(from: &Endpoint, to: &Peer, version: u32) -> Option<Connection> {
    let address = EndpointAddr::new(EndpointId::from_bytes(&to.key.0).unwrap());
    from.connect(address.with_ip_addr(to.reach.sockets[0]), &alpn(version)).await.ok()
}

pub fn frame(priority: u8, message_len: usize, payload_len: usize, rest: &[u8]) -> Vec<u8> {
    let lens = [message_len, payload_len].map(|len| (len as u32).to_le_bytes());
    [&[priority], lens.as_flattened(), rest].concat()
}

fn bad_frames() -> Vec<Vec<u8>> {
    let call = |request| codec::encode(&Call { known: Tip::default(), request });
    let (ping, read) = (call(Request::Ping), call(read(1)));
    let padded = [&ping[..], &[0]].concat();
    vec![
        vec![],
        vec![0; 4],
        frame(9, ping.len(), 0, &ping),
        frame(0, 5, 0, &[0xff; 5]),
        frame(0, ping.len() + 1, 0, &ping),
        frame(0, ping.len(), 0, &padded),
        frame(0, ping.len(), 1, &padded),
        frame(Priority::Agreement as u8, read.len(), 0, &read),
        frame(0, wire::MAX_CONTROL_BYTES + 1, 0, &[]),
        frame(1, 0, 2 * MIB, &[]),
        frame(1, u32::MAX as usize, u32::MAX as usize, &[]),
    ]
}

#[tokio::test]
#[ignore = "slow: .ci/run runs it"]
async fn another_wire_version_fails_the_handshake() {
    let (rogue, node) = (rogue(0).await, Party::node(1).await.serve());
    assert!(dial(&rogue, &node, PROTOCOL + 1).await.is_none());
    assert!(dial(&rogue, &node, PROTOCOL).await.is_some());
}

#[tokio::test]
async fn malformed_and_oversized_requests_never_reach_the_machine() {
    let (rogue, mut node) = (rogue(0).await, Party::node(1).await);
    let connection = dial(&rogue, &node.peer, PROTOCOL).await.unwrap();
    for frame in bad_frames() {
        let (mut to, mut from) = connection.open_bi().await.unwrap();
        to.write_all(&frame).await.unwrap();
        drop(to);
        assert!(from.read_to_end(100).await.is_err(), "{frame:?}");
    }
    until(|| node.transport.stats().malformed == bad_frames().len() as u64).await;
    assert!(node.transport.try_next().is_none());
    Party::node(2).await.ping(&node.serve()).await;
}

#[tokio::test]
async fn an_oversized_frame_is_refused_on_its_header_alone() {
    let (rogue, node) = (rogue(0).await, Party::node(1).await);
    let connection = dial(&rogue, &node.peer, PROTOCOL).await.unwrap();
    let mut held = Vec::new();
    for (priority, message_len, payload_len) in [(1, 100, 2 * MIB), (1, MIB, 0), (0, 100, MIB)] {
        let (mut to, from) = connection.open_bi().await.unwrap();
        to.write_all(&frame(priority, message_len, payload_len, &[])).await.unwrap();
        held.push((to, from));
    }
    until(|| node.transport.stats().malformed == 3).await;
}

/// The datagram that copies the call on the stream with this number.
fn copy(stream: u64, frame: &[u8]) -> bytes::Bytes {
    [&stream.to_le_bytes(), frame].concat().into()
}

#[tokio::test]
async fn a_request_whose_stream_brings_nothing_is_read_from_its_copy_and_only_once() {
    let (rogue, mut node) = (rogue(0).await, Party::node(1).await);
    let connection = dial(&rogue, &node.peer, PROTOCOL).await.unwrap();
    let call = codec::encode(&Call { known: Tip::default(), request: read(100) });
    let request = frame(Priority::Reader as u8, call.len(), 0, &call);
    let (mut to, mut from) = connection.open_bi().await.unwrap();
    for stream in [0, 0, 7] {
        connection.send_datagram(copy(stream, &request)).unwrap();
    }
    to.finish().unwrap();
    assert!(node.serve_during(from.read_to_end(200)).await.unwrap().ends_with(&bytes(100)));
    assert_eq!(node.transport.stats().requests, 1);
}

#[tokio::test]
async fn malformed_copies_never_reach_the_machine() {
    let (rogue, mut node) = (rogue(0).await, Party::node(1).await);
    let connection = dial(&rogue, &node.peer, PROTOCOL).await.unwrap();
    for (stream, frame) in (0..).zip(bad_frames()) {
        let (to, mut from) = connection.open_bi().await.unwrap();
        connection.send_datagram(copy(stream, &frame)).unwrap();
        drop(to);
        assert!(from.read_to_end(100).await.is_err(), "{frame:?}");
    }
    assert!(node.transport.try_next().is_none());
}

#[tokio::test]
async fn a_malformed_or_oversized_reply_is_an_error() {
    let (rogue, mut caller) = (rogue(1).await, Party::node(0).await);
    let peer = peer_at(1, rogue.bound_sockets());
    tokio::spawn(async move {
        let connection = rogue.accept().await.unwrap().await.unwrap();
        for frame in bad_frames() {
            let (mut to, mut from) = connection.accept_bi().await.unwrap();
            from.read_to_end(100).await.unwrap();
            to.write_all(&frame).await.unwrap();
        }
        connection.closed().await;
    });
    for _ in bad_frames() {
        assert_eq!(caller.call(&peer, Request::Ping).await, Err(CallError::Malformed));
    }
}

#[tokio::test]
#[ignore = "slow: .ci/run runs it"]
async fn strangers_who_hold_all_their_room_crowd_out_neither_member_nor_stranger() {
    let (mut node, mut member) = (Party::node(0).await, Party::node(1).await);
    node.transport.set_members([member.peer.key].into());
    let (peer, mut held) = (node.peer.clone(), Vec::new());
    for number in 10..14 {
        let rogue = rogue(number).await;
        let connection = dial(&rogue, &peer, PROTOCOL).await.unwrap();
        for _ in 0..100 {
            let (mut to, from) = connection.open_bi().await.unwrap();
            to.write_all(&frame(0, wire::MAX_CONTROL_BYTES, 0, &[])).await.unwrap();
            held.push((rogue.clone(), to, from));
        }
    }
    until(|| node.transport.stats().refused > 300).await;

    let body = NoteBody::Suspect(vec![Address([1; 32]); 10_000]);
    member.transport.execute(NetOp::Notify { to: peer.clone(), note: Note { body, ..note() } });
    assert!(matches!(node.next().await, Incoming::Note(..)));
    let mut stranger = Party::node(2).await;
    let calls = async {
        assert_eq!(member.call(&peer, write(MIB)).await.unwrap().response, PONG);
        assert_eq!(stranger.call(&peer, write(MIB)).await.unwrap().response, PONG);
        stranger.ping(&peer).await;
    };
    node.serve_during(calls).await;
    // Senders that have stalled are cut off, and their room is free again.
    for (_, _, from) in &mut held {
        assert!(from.read_to_end(100).await.is_err());
    }
    assert_eq!(node.serve_during(stranger.call(&peer, write(MIB))).await.unwrap().response, PONG);
}

#[tokio::test]
async fn replies_that_cannot_leave_are_bounded() {
    let slow = Config { upload: Some(20_000), ..config(1) };
    let (mut reader, node) = (Party::node(0).await, Party::new(slow).await.serve());
    for _ in 0..60 {
        reader.begin(&node, read(MIB));
    }
    for _ in 0..30 {
        assert_eq!(reader.result().await.1.unwrap().response, BUSY);
    }
}

#[tokio::test]
async fn a_member_is_heard_before_strangers_who_asked_first() {
    let (mut node, mut member, mut stranger) =
        (Party::node(0).await, Party::node(1).await, Party::node(2).await);
    node.transport.set_members([member.peer.key].into());
    let heard = |node: &Party| node.transport.stats().messages_received.agreement;
    member.begin(&node.peer, Request::Ping);
    until(|| heard(&node) > 0).await;
    let ping_bytes = heard(&node);
    node.request().await;
    for _ in 0..100 {
        stranger.begin(&node.peer, Request::Ping);
    }
    until(|| heard(&node) == 101 * ping_bytes).await;
    member.begin(&node.peer, Request::Ping);
    until(|| heard(&node) == 102 * ping_bytes).await;
    let Incoming::Request(_, origin, _) = node.next().await else { panic!() };
    assert_eq!(origin.key, member.peer.key);
}

/// A relay is handed the same packets as this forwarder is.
#[tokio::test]
async fn whoever_carries_the_packets_can_neither_read_nor_change_them() {
    let mut node = Party::node(0).await;
    let (between, real) =
        (UdpSocket::bind("127.0.0.1:0").await.unwrap(), node.peer.reach.sockets[0]);
    let peer = peer_at(0, vec![between.local_addr().unwrap()]);
    let (secret, mut changed) = (bytes(16), 0);
    let carry = async {
        let (mut packet, mut caller) = ([0; 2000], None);
        for count in 1u32.. {
            let (len, from) = between.recv_from(&mut packet).await.unwrap();
            assert!(!packet[..len].windows(secret.len()).any(|it| it == secret), "it can read");
            // Those of the handshake are left alone, as repeating them takes seconds.
            if count % 5 == 0 && packet[0] & 0x80 == 0 {
                packet[len / 2] ^= 1;
                changed += 1;
            }
            let to = if from == real { caller.unwrap() } else { real };
            caller = caller.or(Some(from));
            between.send_to(&packet[..len], to).await.unwrap();
        }
    };
    let mut reader = Party::node(1).await;
    let reply = tokio::select! {
        reply = node.serve_during(reader.call(&peer, read(50_000))) => reply.unwrap(),
        () = carry => unreachable!(),
    };
    assert!(reply.response == Response::Whole(bytes(50_000)) && changed > 0);
}
