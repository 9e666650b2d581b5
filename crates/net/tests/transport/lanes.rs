//! Chunk bytes over TCP, and what happens when that goes wrong.

use std::collections::HashMap;
use std::net::Ipv4Addr;

use sectionstore_net::Config;
use sectionstore_protocol::io::NetOp;
use sectionstore_protocol::wire::{self, Call, Priority, Response};
use sectionstore_protocol::{Peer, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::hostile::{dial, frame, rogue_with};
use crate::party::*;

/// A node's port is chosen for UDP, and another program may have that number for TCP.
async fn node_with_tcp_port() -> (Config, TcpListener) {
    loop {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let listen = listener.local_addr().unwrap();
        if std::net::UdpSocket::bind(listen).is_ok() {
            return (Config { listen, ..config(1) }, listener);
        }
    }
}

/// A lane and its name, if the node gives one.
async fn take_lane(node: &Peer) -> Option<(u64, TcpStream)> {
    let mut lane = TcpStream::connect(node.reach.sockets[0]).await.ok()?;
    lane.set_zero_linger().ok()?;
    Some((lane.read_u64().await.ok()?, lane))
}

/// Passes over the results of calls that were given up.
async fn read_rightly(client: &mut Party, node: &Peer) {
    let call = client.begin(node, read(MIB));
    loop {
        let (id, result) = client.result().await;
        if id == call {
            return assert!(result.unwrap().response == Response::Whole(bytes(MIB)));
        }
    }
}

/// Reads until that has gone over a lane once more.
async fn read_over_a_lane(client: &mut Party, node: &Peer) {
    let before = client.transport.stats().lane_calls;
    let reads = async {
        while client.transport.stats().lane_calls == before {
            read_rightly(client, node).await;
        }
    };
    timeout(PATIENCE, reads).await.expect("a lane is used");
}

#[tokio::test]
async fn calls_get_their_own_bytes_while_others_on_lanes_are_cancelled() {
    let config = node_with_tcp_port().await.0;
    let node = Party::new(config).await.serve();
    let mut client = Party::client(&node).await;
    for round in 0..20 {
        read_over_a_lane(&mut client, &node).await;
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
async fn a_write_arrives_whole_over_a_lane() {
    let config = node_with_tcp_port().await.0;
    let mut node = Party::new(config).await;
    let (peer, mut client) = (node.peer.clone(), Party::client(&node.peer).await);
    let writes = async {
        while client.transport.stats().lane_calls == 0 {
            client.begin(&peer, write(MIB));
            let (id, request) = node.request().await;
            assert!(request == write(MIB));
            node.answer(id, &request);
            client.result().await.1.unwrap();
        }
    };
    timeout(PATIENCE, writes).await.expect("a lane is used");
}

#[tokio::test]
async fn a_call_whose_lane_leads_nowhere_goes_without() {
    let (config, stranger) = node_with_tcp_port().await;
    let node = Party::new(config).await.serve();
    let mut client = Party::client(&node).await;
    let dialled = async {
        let (mut lane, _) = stranger.accept().await.unwrap();
        lane.write_u64(7).await.unwrap();
        // The client ends it once it has tried it.
        lane.read_u8().await.unwrap_err();
    };
    let reads = async {
        loop {
            read_rightly(&mut client, &node).await;
        }
    };
    tokio::select! {
        ended = timeout(PATIENCE, dialled) => ended.expect("the lane is tried"),
        () = reads => {}
    }
    read_rightly(&mut client, &node).await;
    assert_eq!(client.transport.stats().lane_calls, 0);
}

#[tokio::test]
async fn a_stranger_who_takes_every_lane_only_makes_others_go_without() {
    let config = node_with_tcp_port().await.0;
    let node = Party::new(config).await.serve();
    let lane = async || take_lane(&node).await;
    let mut taken = Vec::new();
    while let Some(lane) = lane().await {
        taken.push(lane);
        assert!(taken.len() <= 128);
    }
    read_rightly(&mut Party::client(&node).await, &node).await;
    drop(taken);
    timeout(PATIENCE, async { while lane().await.is_none() {} }).await.expect("they are freed");
}

#[tokio::test]
async fn a_node_with_a_limit_offers_none() {
    let config = Config { upload: Some(1 << 30), ..node_with_tcp_port().await.0 };
    let node = Party::new(config).await;
    TcpStream::connect(node.peer.reach.sockets[0]).await.unwrap_err();
}

#[tokio::test]
async fn lanes_that_only_calls_still_hold_count_against_the_bound() {
    let config = node_with_tcp_port().await.0;
    let mut node = Party::new(config).await;
    let (rogue, mut held) = (rogue_with(crate::party::config(2)).await, Vec::new());
    let lines = [(); 2].map(|()| dial(&rogue, &node.peer, wire::VERSION));
    let lines = futures_util::future::join_all(lines).await;
    let call = codec::encode(&Call { known: Default::default(), request: read(1) });
    let call = frame(Priority::Reader as u8, call.len(), 0, &call);
    // Each is dropped while its call waits for the machine, but stays an open file in the node.
    while let Some((name, _lane)) = take_lane(&node.peer).await {
        let (mut to, from) = lines[held.len() % 2].as_ref().unwrap().open_bi().await.unwrap();
        to.write_all(&[&[0xff][..], &name.to_le_bytes(), &call].concat()).await.unwrap();
        to.finish().unwrap();
        node.request().await;
        held.push((to, from));
        assert!(held.len() <= 128);
    }
    assert_eq!(held.len(), 128);
}
