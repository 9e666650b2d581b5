//! How connections begin, are shared, and are replaced.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use sectionstore_net::{Config, Transport};
use sectionstore_protocol::io::CallError;
use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::wire::{Request, custody};
use sectionstore_protocol::{Params, Peer};
use tokio::runtime::{Builder, Runtime};

use crate::party::*;

/// Stands for a process: when the runtime is dropped, its party goes without a word.
fn process(config: Config) -> (Runtime, Peer) {
    // A second thread could still send a goodbye while the first drops the tasks.
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let peer = runtime.block_on(async { Party::new(config).await.serve() });
    (runtime, peer)
}

fn reach_again(same_port: bool) {
    let runtime = Runtime::new().unwrap();
    let mut caller = runtime.block_on(Party::node(0));
    let (first, peer) = process(config(1));
    runtime.block_on(caller.ping(&peer));
    drop(first);
    let listen = if same_port { peer.reach.sockets[0] } else { config(1).listen };
    let (_second, peer) = process(Config { listen, ..config(1) });
    assert_eq!(caller.transport.stats().connections, 1, "the caller has not been told");
    runtime.block_on(caller.ping(&peer));
    runtime.block_on(until(|| caller.transport.stats().connections == 1));
}

#[test]
fn a_peer_that_restarts_is_reached_by_the_first_call() {
    reach_again(true);
}

#[test]
fn a_peer_that_restarts_elsewhere_is_reached_by_the_first_call() {
    reach_again(false);
}

/// Each call ends before the silence is long enough for a new dial.
#[test]
fn a_peer_that_restarts_after_a_slow_handshake_is_reached_by_repeated_short_calls() {
    let runtime = Runtime::new().unwrap();
    let mut caller = runtime.block_on(Party::node(0));
    let (first, peer) = process(config(1));
    first.spawn(async { std::thread::sleep(Duration::from_secs(1)) });
    runtime.block_on(caller.ping(&peer));
    drop(first);
    let (_second, peer) = process(Config { listen: peer.reach.sockets[0], ..config(1) });
    let is_reached = (0..16).any(|_| {
        runtime.block_on(async {
            caller.begin_within(&peer, Request::Ping, Duration::from_millis(400));
            caller.result().await.1.is_ok()
        })
    });
    assert!(is_reached, "it is not dialled again");
}

/// A node that is paused, or has lost its disk, binds its port again in the same process.
#[tokio::test]
async fn a_node_that_closes_while_a_peer_is_silent_frees_its_port() {
    let silent = tokio::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let (mut node, live) = (Party::node(0).await, Party::node(2).await.serve());
    node.ping(&live).await;
    node.begin(&peer_at(1, vec![silent.local_addr().unwrap()]), Request::Ping);
    silent.recv(&mut [0; 2048]).await.unwrap();
    node.transport.close().await;
    std::net::UdpSocket::bind(node.peer.reach.sockets[0]).expect("its port is free");
}

#[tokio::test]
async fn an_empty_reach_uses_only_the_connection_that_the_peer_dialled() {
    let (mut first, mut second) = (Party::node(0).await, Party::node(1).await);
    let nowhere = peer_at(0, vec![]);
    assert_eq!(second.call(&nowhere, Request::Ping).await, Err(CallError::Unreachable));
    let peer = second.peer.clone();
    second.serve_during(first.ping(&peer)).await;
    first.serve_during(second.ping(&nowhere)).await;
    let stats = second.transport.stats();
    assert_eq!((stats.dials, stats.connections), (0, 1));
}

#[tokio::test]
async fn crossed_dials_lose_no_call() {
    let (mut first, mut second) = (Party::node(0).await, Party::node(1).await);
    first.begin(&second.peer, Request::Ping);
    second.begin(&first.peer, Request::Ping);
    let (at_first, at_second) = (first.request().await, second.request().await);
    first.answer(at_first.0, &at_first.1);
    second.answer(at_second.0, &at_second.1);
    assert!(first.result().await.1.is_ok() && second.result().await.1.is_ok());
}

#[tokio::test]
async fn another_network_or_another_key_is_unreachable() {
    let network = Cast::new(Params { spares: 1, ..Params::default() }).network;
    let foreign = Party::new(Config { network, ..config(1) }).await.serve();
    let impostor = peer_at(3, Party::node(2).await.serve().reach.sockets.clone());
    let mut caller = Party::node(0).await;
    for peer in [foreign, impostor] {
        assert_eq!(caller.call(&peer, Request::Ping).await, Err(CallError::Unreachable));
    }
}

#[tokio::test]
async fn a_port_in_use_is_a_clear_error() {
    let taken = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let listen = taken.local_addr().unwrap();
    let error = Transport::bind(Config { listen, ..config(0) }).await.err().unwrap().to_string();
    assert!(error.contains(&listen.to_string()) && error.contains("in use"), "{error}");
}

#[tokio::test]
#[ignore = "slow: .ci/run runs it"]
async fn an_unused_connection_is_closed_and_dialled_again_when_needed() {
    let (mut caller, peer) = (Party::node(0).await, Party::node(1).await.serve());
    caller.ping(&peer).await;
    tokio::time::sleep(2 * PATIENCE).await;
    until(|| caller.transport.stats().connections == 0).await;
    caller.ping(&peer).await;
    assert_eq!(caller.transport.stats().dials, 2);
}

#[tokio::test]
async fn a_client_keeps_a_connection_that_it_has_read_from_and_not_one_for_a_glance() {
    let (holder, other) = (Party::node(1).await.serve(), Party::node(2).await.serve());
    let mut client = Party::client(&holder).await;
    client.call(&holder, read(1)).await.unwrap();
    client.call(&other, Request::Custody(custody::Request::Stock)).await.unwrap();
    until(|| client.transport.stats().connections == 1).await;
    client.call(&holder, read(1)).await.unwrap();
    assert_eq!(client.transport.stats().dials, 2);
}

#[tokio::test]
async fn a_kept_connection_outlasts_others_and_its_end_is_reported() {
    let (mut kept, other) = (Party::node(1).await, Party::node(2).await.serve());
    let (mut client, peer) = (Party::client(&other).await, kept.peer.clone());
    let (keys, glance) = (BTreeSet::from([peer.key]), Request::Custody(custody::Request::Stock));
    assert!(client.transport.keep(keys.clone()).is_empty(), "keeping dials nobody");
    kept.serve_during(client.call(&peer, glance.clone())).await.unwrap();
    client.call(&other, glance).await.unwrap();
    until(|| client.transport.stats().connections == 1).await;
    assert_eq!(client.transport.keep(keys.clone()), keys);
    kept.transport.close().await;
    until(|| client.transport.keep(keys.clone()).is_empty()).await;
}
