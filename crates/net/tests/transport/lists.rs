//! Lists whose delivery is cut short, or that come long after their notices.

use std::time::Duration;

use sectionstore_net::Config;
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::wire::Request;
use sectionstore_protocol::{Notices, Params};
use tokio::time::{sleep, timeout};

use crate::party::{Party, config, until};
use crate::relays::{party, purging};

async fn client(notices: &Notices) -> Party {
    let config = Config::client(config(0).network, key("client", 0), &[]);
    Party::new(Config { notices: notices.clone(), ..config }).await
}

/// A node with these `notices`, and a member that it is connected to.
async fn pair(notices: &Notices) -> (Party, Party) {
    let (mut node, member) = (party(0, notices).await, party(1, notices).await);
    node.transport.set_members([member.peer.key].into());
    node.begin_within(&member.peer, Request::Ping, Duration::from_secs(600));
    until(|| node.transport.stats().connections > 0).await;
    (node, member)
}

/// So the steward may be killed at any moment.
#[tokio::test]
async fn a_node_never_has_the_stewards_notice_without_its_long_list() {
    let (notices, (node, _member)) = (purging(8), pair(&Notices::default()).await);
    let (mut steward, mut changes) = (client(&notices).await, node.transport.notices());
    steward.transport.hold_notices_back(true);
    steward.begin(&node.peer, Request::Ping);
    let first = async {
        changes.wait_for(|its| its.versions() == notices.versions()).await.unwrap().clone()
    };
    let (first, has_all) = tokio::join!(first, steward.transport.swap_notices(node.peer.clone()));
    assert!(first.has_takedown_lists() && has_all, "the list is missing");
}

#[tokio::test]
async fn a_purge_that_was_only_offered_never_takes_effect_and_holds_up_no_other() {
    let (killed, node) = (purging(1), Party::node(0).await);
    let offer = Request::Notices(killed.first_offer(Default::default()).unwrap().into());
    client(&Notices::default()).await.call(&node.peer, offer).await.unwrap();
    assert_eq!(*node.transport.notices().borrow(), Notices::default());
    // Of two notices with one number, this is the one that would lose.
    let next = (2..).map(purging).find(|it| killed.versions().is_ahead_of(it.versions())).unwrap();
    let steward = client(&next).await;
    steward.transport.hold_notices_back(true);
    assert!(steward.transport.swap_notices(node.peer.clone()).await);
    assert_eq!(*node.transport.notices().borrow(), next);
}

/// A node keeps the pieces of one offer, and whoever has stolen a key can make others.
#[tokio::test]
async fn a_thiefs_offers_keep_no_notice_of_the_roots_from_a_node() {
    let (cast, mut stolen) = (Cast::new(Params::default()), Notices::default());
    stolen.amend_steward(&cast.network, &cast.steward().secret, |_| {}).unwrap();
    let (notices, node) = (purging(8), Party::node(0).await);
    let (root, mut thief) = (client(&notices).await, Party::node(1).await);
    root.transport.hold_notices_back(true);
    let mut offer = async || {
        thief.call(&node.peer, Request::Notices(stolen.offer(&[]).into())).await.unwrap();
    };
    offer().await;
    tokio::select! {
        () = async { loop { offer().await } } => {}
        has_all = root.transport.swap_notices(node.peer.clone()) => assert!(has_all, "it is not delivered"),
    }
    assert_eq!(*node.transport.notices().borrow(), notices);
}

/// After 86 s without it, a node has just asked in vain, and would next ask 19 s later.
#[tokio::test]
#[ignore = "slow: .ci/run runs it"]
async fn a_list_that_comes_long_after_its_notice_spreads_at_once() {
    let notices = purging(1);
    let (node, member) = pair(&notices.brief()).await;
    sleep(Duration::from_secs(86)).await;
    member.transport.learn(&notices);
    until(|| *node.transport.notices().borrow() == notices).await;
}

/// A reader or gateway that reaches both sides of a partition is then enough for a takedown.
#[tokio::test]
async fn nodes_that_are_cut_off_together_get_a_list_from_a_client() {
    let (notices, (node, member)) = (purging(1), pair(&Notices::default()).await);
    let (mut reader, mut changes) = (client(&notices).await, member.transport.notices());
    reader.begin_within(&node.peer, Request::Ping, Duration::from_secs(600));
    let whole = changes.wait_for(|its| *its == notices);
    assert!(timeout(Duration::from_secs(40), whole).await.is_ok(), "the list never comes");
}
