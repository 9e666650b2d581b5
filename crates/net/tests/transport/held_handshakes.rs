//! A stranger that begins handshakes and never finishes them, and a member that needs a new connection.

use std::time::Duration;

use iroh::dns::DnsResolver;
use iroh::endpoint::{NetReportConfig, presets};
use iroh::{Endpoint, EndpointAddr, EndpointId};
use sectionstore_protocol::Peer;
use sectionstore_protocol::release::PROTOCOL;
use sectionstore_protocol::wire::Request;
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep, timeout};

use crate::party::*;

/// Begins `count` handshakes with `node` from 127.0.0.`host`, proves that address if asked, and falls silent.
async fn begin_handshakes(node: Peer, host: u8, count: usize) {
    let rogue = Endpoint::builder(presets::Minimal)
        .net_report_config(NetReportConfig::minimal())
        .dns_resolver(DnsResolver::builder().disable_fallback().build())
        .clear_ip_transports();
    let rogue = rogue.bind_addr("127.0.0.1:0").unwrap().bind().await.unwrap();
    let between = UdpSocket::bind(format!("127.0.0.{host}:0")).await.unwrap();
    let alpn = format!("sectionstore/{PROTOCOL}/{}", config(0).network.id()).into_bytes();
    let to = EndpointAddr::new(EndpointId::from_bytes(&node.key.0).unwrap())
        .with_ip_addr(between.local_addr().unwrap());
    let mut dials = tokio::task::JoinSet::new();
    let (node, own, mut packet) = (node.reach.sockets[0], rogue.bound_sockets()[0], [0; 2000]);
    let dial = async {
        for _ in 0..count {
            let (rogue, to, alpn) = (rogue.clone(), to.clone(), alpn.clone());
            dials.spawn(async move { rogue.connect(to, &alpn).await.is_ok() });
            sleep(Duration::from_millis(2)).await;
        }
        sleep(Duration::from_millis(1500)).await;
    };
    let pass_on = async {
        while let Ok((len, from)) = between.recv_from(&mut packet).await {
            let is_retry = packet[0] & 0xb0 == 0xb0;
            if from != node || is_retry {
                between.send_to(&packet[..len], if from == node { own } else { node }).await.ok();
            }
        }
    };
    tokio::select! { () = dial => {}, () = pass_on => {} }
}

/// How long a member of the section takes to get a ping answered, trying again and again, up to `limit`.
async fn a_member_gets_in(member: &mut Party, node: &Peer, limit: Duration) -> Option<Duration> {
    let began = Instant::now();
    let ping = async { while member.call(node, Request::Ping).await.is_err() {} };
    timeout(limit, ping).await.ok().map(|()| began.elapsed())
}

/// Handshakes get longer after our own have been slow, and then outlast the period of a source's ration.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_slow_dials_one_source_does_not_keep_a_member_out() {
    let (mut node, mut member) = (Party::node(0).await, Party::node(1).await);
    node.transport.set_members([member.peer.key].into());
    for number in 2..8 {
        let slow = slow_to_answer(Party::node(number).await.serve()).await;
        node.ping(&slow).await;
    }
    let node = node.serve();
    let target = node.clone();
    tokio::spawn(async move {
        for _ in 0..40 {
            tokio::spawn(begin_handshakes(target.clone(), 2, 140));
            sleep(Duration::from_secs(11)).await;
        }
    });
    sleep(Duration::from_secs(1)).await;
    let took = a_member_gets_in(&mut member, &node, Duration::from_secs(40)).await;
    // The stranger's handshakes last for 18 s and more.
    assert!(took.is_some_and(|took| took < Duration::from_secs(10)), "it took {took:?}");
}

/// `peer` at another socket, which holds back the first packet for 3 s.
async fn slow_to_answer(peer: Peer) -> Peer {
    let (between, real) = (UdpSocket::bind("127.0.0.1:0").await.unwrap(), peer.reach.sockets[0]);
    let reach = peer_at(0, vec![between.local_addr().unwrap()]).reach;
    tokio::spawn(async move {
        let (mut packet, mut caller) = ([0; 2000], None);
        while let Ok((len, from)) = between.recv_from(&mut packet).await {
            if from != real && caller.replace(from).is_none() {
                sleep(Duration::from_secs(3)).await;
            }
            between
                .send_to(&packet[..len], if from == real { caller.unwrap() } else { real })
                .await
                .ok();
        }
    });
    Peer { reach, ..peer }
}
