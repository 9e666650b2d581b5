//! Relays on loopback. Real NAT is in the system tests.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sectionstore_net::{Config, Incoming};
use sectionstore_protocol::notice::{Checkpoint, List, Point, StewardNotice, Swap};
use sectionstore_protocol::relays::Relay;
use sectionstore_protocol::release::PROTOCOL;
use sectionstore_protocol::testing::steward_notice;
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::wire::Request;
use sectionstore_protocol::{Hash, Notices, Params, Peer, Prefix, Reach};
use sectionstore_relay::{self as relay, Limits};
use tokio::time::timeout;

use crate::hostile::{dial, rogue_with};
use crate::party::{Party, config, until};

/// Runs until the test ends.
async fn relay_of(network: Hash, limits: Limits) -> (Relay, Arc<relay::RelayServer>) {
    static STARTED: AtomicU32 = AtomicU32::new(0);
    let (key, listen) =
        (key("relay", STARTED.fetch_add(1, Relaxed)), SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0));
    let config = relay::Config { network, key: key.clone(), listen, limits };
    // The port that TCP draws may be another test's for UDP.
    let running = loop {
        if let Ok(running) = relay::RelayServer::bind(config.clone()).await {
            break Arc::new(running);
        }
    };
    let (socket, served) =
        (SocketAddrV4::new(*listen.ip(), running.port().unwrap()), running.clone());
    tokio::spawn(async move { served.run(std::future::pending()).await });
    (Relay { socket, key: key.public() }, running)
}

async fn relay(limits: Limits) -> (Relay, Arc<relay::RelayServer>) {
    relay_of(config(0).network.id(), limits).await
}

fn named(last: Option<&Notices>, list: &[Relay]) -> Notices {
    let (cast, mut notices) = (Cast::new(Params::default()), last.cloned().unwrap_or_default());
    let name = |notice: &mut StewardNotice| notice.name_relays(list.to_vec());
    notices.amend_steward(&cast.network, &cast.steward().secret, name).unwrap();
    notices
}

pub async fn party(number: u32, notices: &Notices) -> Party {
    Party::new(Config { notices: notices.clone(), ..config(number) }).await
}

#[tokio::test]
async fn a_list_of_many_pieces_goes_from_a_client_to_one_node_and_on_to_another() {
    let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
    let (list, pieces) = List::new((0..10_000u32).map(|number| Hash::of("item", &number).0));
    notices.amend_root(&cast.network, cast.root(), |notice| notice.kept = list).unwrap();
    notices.add_pieces(&pieces);
    let (first, mut second) = (Party::node(0).await, Party::node(1).await);
    second.begin(&first.peer, Request::Ping);
    until(|| first.transport.stats().connections > 0).await;
    let steward =
        Config { notices: notices.clone(), ..Config::client(cast.network, key("k", 0), &[]) };
    let steward = sectionstore_net::Transport::bind(steward).await.unwrap();
    assert!(steward.swap_notices(first.peer.clone()).await);
    steward.close().await;
    until(|| *second.transport.notices().borrow() == notices).await;
}

/// A piece that was given up after ten seconds was begun again from nothing, and so never came.
#[tokio::test]
async fn a_list_gets_through_a_link_on_which_a_piece_takes_over_ten_seconds() {
    let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
    let (list, pieces) = List::new((0..4000u32).map(|number| Hash::of("item", &number).0));
    notices.amend_root(&cast.network, cast.root(), |notice| notice.purged = list).unwrap();
    notices.add_pieces(&pieces);
    let node = Party::new(Config { download: Some(10_000), ..config(0) }).await;
    let mut member = party(1, &notices).await;
    member.begin(&node.peer, Request::Ping);
    let mut changes = node.transport.notices();
    let whole = changes.wait_for(|its| *its == notices);
    assert!(timeout(Duration::from_secs(60), whole).await.is_ok(), "the list never comes");
}

/// A slow call was dropped whenever another list had gone missing meanwhile.
#[tokio::test]
async fn later_notices_do_not_make_a_slow_piece_begin_again() {
    let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
    let (list, pieces) = List::new((0..4000u32).map(|number| Hash::of("item", &number).0));
    notices.amend_root(&cast.network, cast.root(), |notice| notice.purged = list).unwrap();
    notices.add_pieces(&pieces);
    let node = Party::new(Config { download: Some(8_000), ..config(0) }).await;
    let mut member = party(1, &notices).await;
    member.begin(&node.peer, Request::Ping);
    // The piece takes 16 s.
    for round in 1..=20 {
        tokio::time::sleep(Duration::from_secs(3)).await;
        if node.transport.notices().borrow().piece(&pieces[0].hash()).is_some() {
            return;
        }
        let (key, (list, _)) = (&cast.steward().secret, List::new([[round; 32]]));
        notices.amend_steward(&cast.network, key, |notice| notice.withdrawn = list).unwrap();
        member.transport.learn(&notices);
        node.transport.learn(&notices.brief());
    }
    panic!("the list never comes");
}

/// Its rivals used up turns, so that among two, three or six peers the next was its own again.
#[tokio::test]
#[ignore = "slow: .ci/run runs it"]
async fn a_peer_that_trickles_a_piece_loses_its_turn() {
    let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
    let (list, pieces) = List::new((0..4000u32).map(|number| Hash::of("item", &number).0));
    notices.amend_root(&cast.network, cast.root(), |notice| notice.purged = list).unwrap();
    notices.add_pieces(&pieces);
    let case = async |slow, honest| {
        let node = Party::new(Config { download: Some(20_000), ..config(0) }).await;
        let slow = Config { notices: notices.clone(), upload: Some(1500), ..config(slow) };
        let (mut slow, mut honest) = (Party::new(slow).await, party(honest, &notices).await);
        slow.begin(&node.peer, Request::Ping);
        tokio::time::sleep(Duration::from_secs(5)).await;
        honest.begin(&node.peer, Request::Ping);
        let mut changes = node.transport.notices();
        let whole = changes.wait_for(|its| *its == notices);
        assert!(timeout(Duration::from_secs(110), whole).await.is_ok(), "the list never comes");
    };
    // Either may be the first in the node's order.
    tokio::join!(case(1, 2), case(2, 1));
}

/// Notices that name a list of purges, with so many pieces.
pub fn purging(pieces: u32) -> Notices {
    let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
    let (list, pieces) = List::new((0..4000 * pieces).map(|number| Hash::of("item", &number).0));
    notices.amend_root(&cast.network, cast.root(), |notice| notice.purged = list).unwrap();
    notices.add_pieces(&pieces);
    notices
}

/// A node that had a member to ask never asked anyone else.
#[tokio::test]
async fn a_list_is_fetched_from_a_node_of_another_section() {
    let notices = purging(1);
    let (mut node, member) = (party(0, &notices.brief()).await, Party::node(1).await);
    node.transport.set_members([member.peer.key].into());
    node.begin(&member.peer, Request::Ping);
    until(|| node.transport.stats().connections > 0).await;
    let outsider = party(2, &notices).await;
    node.begin(&outsider.peer, Request::Ping);
    until(|| *member.transport.notices().borrow() == notices).await;
}

/// Each new notice left the turn where it was, also with a peer that had no list.
#[tokio::test]
async fn a_stream_of_the_services_notices_holds_up_no_list() {
    let (cast, notices) = (Cast::new(Params::default()), purging(1));
    let case = async |idle, source| {
        let node = Party::node(0).await;
        let idle = Party::new(Config { fetches_lists: false, ..config(idle) }).await;
        let source = Config { fetches_lists: false, ..config(source) };
        let mut peers = [idle, Party::new(source).await];
        peers.iter_mut().for_each(|peer| _ = peer.begin(&node.peer, Request::Ping));
        until(|| node.transport.stats().connections == 2).await;
        let mut stream = notices.brief();
        peers[1].transport.learn(&notices);
        until(|| {
            stream.amend_service(&cast.network, cast.service(), |_| {}).unwrap();
            node.transport.learn(&stream);
            node.transport.notices().borrow().has_takedown_lists()
        })
        .await;
    };
    // Either may be the first in the node's order.
    tokio::join!(case(1, 2), case(2, 1));
}

/// Whoever gave a piece was asked for the next, however long it had taken.
#[tokio::test]
#[ignore = "slow: .ci/run runs it"]
async fn a_peer_that_gives_each_piece_late_holds_up_only_its_share() {
    let (notices, node, mut others) = (purging(8), Party::node(0).await, Vec::new());
    for number in 2..=8 {
        let mut other = Party::new(Config { fetches_lists: false, ..config(number) }).await;
        other.begin(&node.peer, Request::Ping);
        others.push(other);
    }
    // Each piece takes it 8 s, which is too little for a rival to be asked.
    let slow = Config { notices: notices.clone(), upload: Some(16_000), ..config(1) };
    let (mut slow, mut changes) = (Party::new(slow).await, node.transport.notices());
    slow.begin(&node.peer, Request::Ping);
    let begun = changes.wait_for(|its| its.items(&notices.root().purged).next().is_some());
    assert!(timeout(Duration::from_secs(90), begun).await.is_ok(), "no piece comes");
    others.iter().for_each(|other| other.transport.learn(&notices));
    let whole = changes.wait_for(|its| *its == notices);
    assert!(timeout(Duration::from_secs(45), whole).await.is_ok(), "one peer holds the list up");
}

/// Every reader would push the same piece at once, and on a slow link none would get through.
#[tokio::test]
async fn a_client_pushes_a_list_only_when_it_is_told_to() {
    let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
    let (list, pieces) = List::new([[1; 32]]);
    notices.amend_root(&cast.network, cast.root(), |notice| notice.purged = list).unwrap();
    notices.add_pieces(&pieces);
    // With a member to ask, the node pulls nothing from a client.
    let (mut node, mut member) = (Party::node(0).await, Party::node(1).await);
    node.transport.set_members([member.peer.key].into());
    member.begin(&node.peer, Request::Ping);
    until(|| node.transport.stats().connections > 0).await;
    let reader =
        Config { notices: notices.clone(), ..Config::client(cast.network, key("k", 0), &[]) };
    let mut reader = Party::new(reader).await;
    reader.begin(&node.peer, Request::Ping);
    until(|| node.transport.notices().borrow().versions() == notices.versions()).await;
    // What is shown is that nothing happens, so there is no condition to wait for.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert!(!node.transport.notices().borrow().has_takedown_lists(), "a reader has pushed a list");
    assert!(reader.transport.swap_notices(node.peer.clone()).await);
    assert!(node.transport.notices().borrow().has_takedown_lists());
}

/// In a section that has just lost its quorum, a third of a node's connections are to the dead.
#[tokio::test]
async fn a_list_is_not_held_up_by_peers_that_have_fallen_silent() {
    let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
    let (list, pieces) = List::new([[1; 32]]);
    notices.amend_steward(&cast.network, &cast.steward().secret, |n| n.revoked = list).unwrap();
    notices.add_pieces(&pieces);
    // The one that has the list comes last in the node's order.
    let (node, mut numbers) = (Party::node(0).await, Vec::from_iter(1..=6));
    let place = |key| (key <= node.peer.key, key);
    numbers.sort_by_key(|number| place(key("node", *number).public()));
    let mut silent = Vec::new();
    for number in &numbers[..5] {
        let rogue = rogue_with(config(*number)).await;
        silent.push((dial(&rogue, &node.peer, PROTOCOL).await.unwrap(), rogue));
    }
    let mut live = Party::node(numbers[5]).await;
    live.begin(&node.peer, Request::Ping);
    until(|| node.transport.stats().connections == 6).await;
    live.transport.learn(&notices);
    until(|| *node.transport.notices().borrow() == notices).await;
}

#[tokio::test]
async fn a_node_is_dialled_at_its_relay_and_learns_where_the_stranger_is() {
    let relays = named(None, &[relay(Limits::default()).await.0]);
    let (mut node, mut stranger) = (party(0, &relays).await, party(1, &relays).await);
    until(|| node.transport.relay().is_some()).await;
    let reach = Arc::new(Reach { sockets: vec![], relay: node.transport.relay() });
    stranger.begin(&Peer { reach, ..node.peer.clone() }, Request::Ping);
    let Incoming::Request(_, origin, _) = node.next().await else { panic!("no request") };
    assert_eq!(origin.ip, Some(Ipv4Addr::LOCALHOST.into()));
}

#[tokio::test]
async fn only_the_stewards_later_list_spreads_and_it_does_so_in_both_directions() {
    let (network, relay) = (config(0).network, relay(Limits::default()).await.0);
    let first = named(None, &[relay]);
    let second = named(Some(&first), &[]);
    let forged = steward_notice(&network, &key("forger", 0), (0, 3), first.steward());
    let (node, mut old) = (Party::node(0).await, party(1, &first).await);
    old.begin(&node.peer, Request::Ping);
    until(|| node.transport.relay() == Some(relay.socket)).await;

    let (mut forger, mut new) = (Party::node(2).await, party(3, &second).await);
    let swap = Swap { has: forged.versions(), gives: forged, ..Swap::default() };
    forger.call(&node.peer, Request::Notices(swap.into())).await.unwrap();
    assert_eq!(*node.transport.notices().borrow(), first);
    new.begin(&node.peer, Request::Ping);
    until(|| *old.transport.notices().borrow() == second).await;
}

#[tokio::test]
async fn a_relay_with_another_key_is_passed_over() {
    let (impostor, watched) = relay(Limits::default()).await;
    let sound = relay(Limits::default()).await.0;
    let relays = named(None, &[Relay { key: key("stolen", 0).public(), ..impostor }, sound]);
    let mut parties = Vec::new();
    // Each tries the impostor first with even odds.
    for number in 0..12 {
        parties.push(party(number, &relays).await);
    }
    until(|| parties.iter().all(|party| party.transport.relay() == Some(sound.socket))).await;
    assert_eq!(watched.stats().guests, 0);
}

#[tokio::test]
async fn a_relay_refuses_other_networks_and_more_guests_than_it_allows() {
    let (foreign, watched) = relay_of(Hash([0; 32]), Limits::default()).await;
    let _lost = party(0, &named(None, &[foreign])).await;
    until(|| watched.stats().refused > 0).await;
    assert_eq!(watched.stats().guests, 0);

    let usual = Limits::default();
    for limits in [Limits { guests: 2, ..usual }, Limits { guests_per_source: 2, ..usual }] {
        let (small, watched) = relay(limits).await;
        let relays = named(None, &[small]);
        let admitted = [party(1, &relays).await, party(2, &relays).await];
        until(|| watched.stats().guests == 2).await;
        let _third = party(3, &relays).await;
        until(|| watched.stats().refused > 0).await;
        assert_eq!(watched.stats().guests, 2);
        for party in admitted {
            party.transport.close().await;
        }
        until(|| watched.stats().guests < 2).await;
    }
}

/// Asks for the upgrade to a WebSocket, and never says who it is. None if it is turned away.
async fn silent_connection(relay: Relay) -> Option<reqwest::Upgraded> {
    // The first one in the process is used, and they are all the same.
    _ = iroh::tls::default_provider().as_ref().clone().install_default();
    let client = reqwest::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true);
    let request = (client.build().unwrap().get(format!("https://{}/any/relay", relay.socket)))
        .header("connection", "upgrade")
        .header("upgrade", "websocket")
        .header("sec-websocket-version", "13")
        .header("sec-websocket-protocol", "iroh-relay-v1, iroh-relay-v2")
        .header("sec-websocket-key", "AAAAAAAAAAAAAAAAAAAAAA==");
    request.send().await.ok()?.upgrade().await.ok()
}

#[tokio::test]
async fn relay_keeps_silent_connections() {
    let (relay, watched) = relay(Limits { guests_per_source: 4, ..Limits::default() }).await;
    let _guest = party(0, &named(None, &[relay])).await;
    until(|| watched.stats().guests == 1).await;
    let mut held = Vec::new();
    // With the guest's own, these are within the ration of new connections.
    for _ in 0..12 {
        held.extend(silent_connection(relay).await);
    }
    let count = held.len();
    for mut connection in held {
        let mut sink = tokio::io::sink();
        let end = timeout(Duration::from_secs(60), tokio::io::copy(&mut connection, &mut sink));
        assert!(end.await.is_ok(), "the relay keeps a silent connection");
    }
    assert!((1..=8).contains(&count), "one address has held {count} connections");
    assert_eq!(watched.stats().guests, 1);
    assert!(silent_connection(relay).await.is_some());
}

// Only Linux gives loopback more than one address.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn under_load_a_relayed_stranger_gets_in_once_the_relay_has_named_its_source() {
    let limits = Limits { guests_per_source: 1000, ..Limits::default() };
    let relays = named(None, &[relay(limits).await.0]);
    // Those at a node's own address would not be counted.
    let listen = ([127, 0, 0, 2], 0).into();
    let node = Party::new(Config { listen, notices: relays.clone(), ..config(0) }).await;
    until(|| node.transport.relay().is_some()).await;
    let reach = Arc::new(Reach { sockets: vec![], relay: node.transport.relay() });
    let peer = Peer { reach, ..node.serve() };
    // The handshake limiter takes 128 in ten seconds without proof.
    for number in 1..=140 {
        party(number, &relays).await.ping(&peer).await;
    }
}

/// The first three to answer keep the newest checkpoint back. They show none, or an earlier one.
#[tokio::test]
async fn a_new_party_gets_the_newest_checkpoint_from_the_last_of_its_tickets_nodes() {
    let (cast, mut notices) = (Cast::new(Params::default()), vec![Notices::default()]);
    for generation in [1, 2] {
        let point = Point { authority: Hash([1; 32]), generation, head: Hash([2; 32]) };
        let checkpoint = Checkpoint::new([(Prefix::ROOT, point)].into()).unwrap();
        let mut next = notices.last().unwrap().clone();
        cast.sign_checkpoint(&mut next, cast.service(), checkpoint).unwrap();
        notices.push(next);
    }
    let newest = notices.pop().unwrap();
    for shown in notices {
        let mut peers = Vec::new();
        for number in 1..=3 {
            peers.push(party(number, &shown).await.serve());
        }
        let (honest, (named, name)) = (newest.clone(), tokio::sync::oneshot::channel());
        let (_running, ended) = tokio::sync::oneshot::channel::<()>();
        std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async {
                let node = party(4, &honest).await;
                named.send(node.peer.clone()).unwrap();
                // This holds up its transport, as a long way would.
                std::thread::sleep(Duration::from_millis(300));
                ended.await.ok();
            });
        });
        peers.push(name.await.unwrap());
        let client = Party::client(&peers[0]).await.transport;
        client.seek_checkpoint(peers).await;
        assert_eq!(client.notices().borrow().service(), newest.service());
    }
}
