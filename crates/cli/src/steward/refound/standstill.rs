//! Whether stopped sections have decided nothing that their last states lack. Only then may a re-founding
//! leave their names' numbers open. journal/bug-refounding-drops-versions.md has the reasons and the limits.

use futures_util::future::join_all;
use sectionstore_client::Client;
use sectionstore_protocol::history::{Authority, Section};
use sectionstore_protocol::wire::{Confirmation, Reply, Request, Response};
use sectionstore_protocol::{Contact, Hash, Peer, Prefix};

use super::gather::ask;
use crate::secret;

/// Whether the states `stopped` are the last of all of `prefix`, by what those of their elders who are among
/// `contacts` confirm now. That binds no elder, so it soon goes out of date.
pub async fn is_confirmed(
    client: &Client,
    prefix: Prefix,
    stopped: &[Section],
    contacts: &[Contact],
) -> bool {
    let Ok(nonce) = secret::entropy().map(Hash) else { return false };
    let is_last = async |part: &Section| {
        let peers = contacts.iter().map(|contact| contact.peer.clone());
        let elders = Vec::from_iter(peers.filter(|peer| part.authority.has(&peer.key)));
        let statement = Confirmation { slot: part.slot(), nonce };
        let confirms = |(peer, reply): &&(Peer, Reply)| {
            matches!(&reply.response, Response::Confirmed(signature)
                if client.network().verify(&peer.key, &statement, signature))
        };
        let replies = ask(client, &elders, &Request::Confirm { nonce }).await;
        are_enough(&part.authority, replies.iter().filter(confirms).count())
    };
    // A sealed section's names go on under its sibling's elders.
    let open = Vec::from_iter(stopped.iter().filter(|part| !part.sealed).map(|part| part.prefix()));
    is_tiled(prefix, &open) && !join_all(stopped.iter().map(is_last)).await.contains(&false)
}

/// The others must be short of a quorum. To ask for half of all leaves room for liars among those who
/// confirm: with 19 elders, for three.
fn are_enough(authority: &Authority, confirmations: usize) -> bool {
    2 * confirmations >= authority.seats.len()
}

fn is_tiled(prefix: Prefix, parts: &[Prefix]) -> bool {
    let halves = prefix.children().filter(|_| parts.iter().any(|part| prefix.contains(*part)));
    parts.contains(&prefix) || halves.is_some_and(|it| it.iter().all(|half| is_tiled(*half, parts)))
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Address;
    use sectionstore_protocol::history::Seat;

    use super::*;

    /// The fewest liars among those who confirm with whom the others are a quorum, and the most that we assume.
    fn liars(elders: usize) -> (usize, usize) {
        let key = sectionstore_protocol::SecretKey::from([1; 32]).public();
        let seats = std::iter::repeat_n(Seat { address: Address([0; 32]), key }, elders).collect();
        let authority = Authority { prefix: Prefix::ROOT, since: 0, origin: Hash([0; 32]), seats };
        let fewest = (0..=elders).find(|count| are_enough(&authority, *count)).unwrap();
        (authority.quorum().saturating_sub(elders - fewest), authority.tolerated())
    }

    #[test]
    fn the_elders_who_have_not_confirmed_are_no_quorum() {
        assert_eq!([1, 2, 3, 4, 7, 13, 19].map(|elders| liars(elders).0), [1, 1, 2, 1, 2, 3, 4]);
        assert!((1..=64).all(|elders| liars(elders).0 > 0));
    }

    #[test]
    #[should_panic(expected = "4 liars can hide a decided version")]
    fn liars_who_confirm_cannot_hide_a_version_that_they_have_decided_with_the_absent() {
        let (needed, assumed) = liars(19);
        assert!(needed > assumed, "{needed} liars can hide a decided version");
    }

    #[test]
    fn every_part_of_the_prefix_needs_a_state() {
        let [zero, one] = Prefix::ROOT.children().unwrap();
        let [left, right] = one.children().unwrap();
        let cases: [&[Prefix]; 5] =
            [&[], &[zero], &[zero, left], &[zero, left, right], &[Prefix::ROOT]];
        assert_eq!(cases.map(|it| is_tiled(Prefix::ROOT, it)), [false, false, false, true, true]);
    }
}
