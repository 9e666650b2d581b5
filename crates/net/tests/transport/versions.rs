//! Parties of different releases.

use sectionstore_net::Config;
use sectionstore_protocol::Release;
use sectionstore_protocol::io::CallError;
use sectionstore_protocol::release::PROTOCOL;
use sectionstore_protocol::wire::Request;

use crate::party::*;

async fn ahead_by(protocols: u32) -> Party {
    let release = Release { protocol: PROTOCOL + protocols, ..Release::OWN };
    Party::new(Config { release, ..config(protocols) }).await
}

#[tokio::test]
async fn a_release_and_the_next_talk_whichever_dials() {
    for (caller, callee) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
        let (mut caller, callee) = (ahead_by(caller).await, ahead_by(callee).await.serve());
        caller.ping(&callee).await;
        let stats = caller.transport.stats();
        assert_eq!((stats.newer_peers, stats.older_peers), (0, 0));
    }
}

#[tokio::test]
async fn a_party_that_is_two_protocols_behind_is_told_so_whichever_dials() {
    for old_dials in [true, false] {
        let (mut old, mut new) = (ahead_by(0).await, ahead_by(2).await);
        let (caller, callee) = if old_dials { (&mut old, &mut new) } else { (&mut new, &mut old) };
        let peer = callee.peer.clone();
        let result = callee.serve_during(caller.call(&peer, Request::Ping)).await;
        assert_eq!(result, Err(CallError::Unreachable));
        until(|| old.transport.stats().newer_peers > 0 && new.transport.stats().older_peers > 0)
            .await;
        assert_eq!(old.transport.stats().older_peers + new.transport.stats().newer_peers, 0);
        assert_eq!(old.transport.stats().requests + new.transport.stats().requests, 0);
    }
}
