//! Gathering the entries that lead up to the verified heads.
//!
//! The walk goes back by hash, so no member can alter or leave out an entry. It can only
//! withhold one, and then another member is asked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, FuturesUnordered, StreamExt};
use sectionstore_protocol::history::{Certified, Change, Entry, Section};
use sectionstore_protocol::wire::{Request, Response};
use sectionstore_protocol::{Hash, Network, Prefix, PublicKey};
use tokio::time::sleep;

use super::{NODES_AT_ONCE, Nodes};

/// How long a member has before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(500);
/// How often all members are asked for an entry. Young ones may still be fetching it themselves.
const ROUNDS: u32 = 5;
const BETWEEN_ROUNDS: Duration = Duration::from_secs(2);

/// An entry that is known to exist.
#[derive(Clone, Copy)]
struct Wanted {
    hash: Hash,
    /// Addresses that it covers. Whoever owns them now descends from it.
    prefix: Prefix,
    /// The member that had the entry after it.
    ask_first: Option<PublicKey>,
}

/// Every ancestor of `heads` by its hash, those on sealed branches too, as far back as any member
/// gives them.
pub(super) async fn entries(
    nodes: &impl Nodes,
    network: &Network,
    heads: &[Section],
) -> BTreeMap<Hash, Entry> {
    let (mut entries, mut asked) = (BTreeMap::new(), BTreeSet::from([network.id()]));
    let mut pages = FuturesUnordered::new();
    let mut wanted = Vec::from_iter(heads.iter().map(|head| last_of(head, None)));
    loop {
        for want in wanted.drain(..) {
            if !entries.contains_key(&want.hash) && asked.insert(want.hash) {
                pages.push(page(nodes, network, heads, want));
            }
        }
        let Some(page) = pages.next().await else { return entries };
        let Some((source, page)) = page else { continue };
        for entry in page {
            let (header, ask_first) = (entry.header(), Some(source));
            wanted.push(Wanted { hash: header.parent, prefix: header.authority.prefix, ask_first });
            if let Change::Absorb { sealed, .. } = &*entry.change {
                wanted.push(last_of(sealed, ask_first));
            }
            entries.insert(header.hash(), entry);
        }
    }
}

/// The last entry of `section` and some before it, newest first.
pub(super) async fn latest(
    nodes: &impl Nodes,
    network: &Network,
    section: &Section,
) -> Option<Vec<Entry>> {
    Some(page(nodes, network, std::slice::from_ref(section), last_of(section, None)).await?.1)
}

fn last_of(section: &Section, ask_first: Option<PublicKey>) -> Wanted {
    Wanted { hash: section.head(), prefix: section.prefix(), ask_first }
}

/// The wanted entry and some before it, and who had them.
async fn page(
    nodes: &impl Nodes,
    network: &Network,
    heads: &[Section],
    want: Wanted,
) -> Option<(PublicKey, Vec<Entry>)> {
    let heirs = heads.iter().filter(|head| head.prefix().overlaps(want.prefix));
    let mut members: Vec<_> =
        heirs.flat_map(|head| head.members.values().map(move |member| (head, member))).collect();
    members.sort_by_key(|(_, member)| (Some(member.key) != want.ask_first, member.since));
    let ask = async |section, key| {
        let request = Request::Entries { last: want.hash, max_bytes: u32::MAX };
        let Response::Entries(page) = nodes.ask(section, key, request).await? else { return None };
        Some((key, genuine(network, want.hash, page))).filter(|(_, page)| !page.is_empty())
    };
    for round in 0..ROUNDS {
        sleep(BETWEEN_ROUNDS * round.min(1)).await;
        let (mut unasked, mut answers) = (members.iter(), FuturesUnordered::new());
        loop {
            answers.extend(unasked.next().map(|(section, member)| ask(section, member.key)));
            match tokio::time::timeout(HEAD_START, answers.next()).await {
                Ok(Some(Some(page))) => return Some(page),
                Ok(None) => break,
                Ok(Some(None)) | Err(_) => {}
            }
        }
    }
    None
}

/// As much of `page` as is the certified chain that ends in `last`. Certificates are not hashed,
/// so unchecked, one liar could make a sound history look broken.
fn genuine(network: &Network, mut last: Hash, page: Vec<Entry>) -> Vec<Entry> {
    let follows = |entry: &Entry| {
        let expected = std::mem::replace(&mut last, entry.header().parent);
        entry.header().hash() == expected && entry.verify(network).is_ok()
    };
    page.into_iter().take_while(follows).collect()
}

/// The latest entries that the members themselves have accepted, unverified. Each head came from
/// one member, so only this shows a member that has followed another history.
pub(super) async fn witnessed(nodes: &impl Nodes, heads: &[Section]) -> Vec<Arc<Certified>> {
    let members = heads.iter().flat_map(|head| head.members.iter().map(move |m| (head, m)));
    let mut answers = stream::iter(members)
        .map(|(head, (address, member))| {
            let request = Request::Map { address: *address, since: head.authority.since };
            nodes.ask(head, member.key, request)
        })
        .buffer_unordered(NODES_AT_ONCE);
    let mut seen: BTreeMap<Hash, Arc<Certified>> = BTreeMap::new();
    while let Some(answer) = answers.next().await {
        if let Some(Response::Map(correction)) = answer {
            let last = correction.section.and_then(|section| section.certified);
            // The first step is the only one that a term in the known history can have signed.
            for certified in correction.steps.into_iter().take(1).chain(last) {
                seen.insert(Hash::of("witnessed", &certified), certified);
            }
        }
    }
    seen.into_values().collect()
}
