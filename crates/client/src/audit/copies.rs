//! Counting copies.
//!
//! Every member lists its chunks, and then proves each one with a range that it could not
//! foresee. A holder is also asked for the chunks that only others listed, so that a write which
//! lands between two listings raises no alarm. A chunk that nobody lists is found missing only if
//! the scope names it. Every list is held in memory, so a very large archive is audited link by link.
//!
//! Nodes prove no withdrawn chunk to a stranger, so for those their word counts. Purged ones are left out.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};

use futures_util::stream::{self, StreamExt};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::network::HOLDERS;
use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::wire::{Request, Response, custody};
use sectionstore_protocol::{Address, Params, Prefix, PublicKey};

use super::{NODES_AT_ONCE, Nodes};

/// Up to this many chunks are asked after one by one, rather than in a node's whole list.
const FEW: usize = 16;
/// Ends a liar's list. It is 4 TiB of full chunks.
const MAX_LISTED: usize = 1 << 22;
/// Hides the round trips, and leaves the node's disk to its readers.
const PROOFS_AT_ONCE: usize = 4;

/// What to count.
#[derive(Clone, Debug)]
pub struct CountScope {
    /// These chunks, or else all that any member has.
    pub chunks: Option<BTreeSet<Address>>,
    /// Whether a copy counts only once it is proved.
    pub proved: bool,
}

/// How many copies there are, and where.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Copies {
    /// The chunks that were counted.
    pub chunks: usize,
    /// For each number of copies, how many chunks have it.
    pub chunks_by_copies: BTreeMap<usize, usize>,
    /// The chunks that are not on all five of their holders.
    pub short: Vec<UnderReplicated>,
    /// Copies that spares have yet to fetch. That breaks no promise.
    pub missing_spares: usize,
    /// Copies on nodes that are neither holders nor spares. Nor does that.
    pub surplus: usize,
    /// The members that stopped answering. Their copies do not count.
    pub silent: Vec<Address>,
}

/// A chunk that is not at full replication.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnderReplicated {
    /// Its address.
    pub chunk: Address,
    /// Its copies, anywhere.
    pub copies: usize,
    /// The holders that have none.
    pub lacking: Vec<Address>,
}

/// One member's copies, with their lengths.
struct Holdings<'a> {
    section: &'a Section,
    key: PublicKey,
    /// None once it has failed to answer.
    chunks: Option<BTreeMap<Address, u32>>,
}

pub(super) async fn count(
    nodes: &impl Nodes,
    params: &Params,
    sections: &[Section],
    (scope, takedowns): (&CountScope, &Takedowns),
) -> Copies {
    let members =
        sections.iter().flat_map(|section| section.members.iter().map(move |m| (section, m)));
    let mut all_holdings: BTreeMap<Address, Holdings> = stream::iter(members)
        .map(async |(section, (address, member))| {
            let mut chunks = list(nodes, section, member.key, scope).await;
            chunks.iter_mut().for_each(|chunks| chunks.retain(|c, _| !takedowns.is_purged(c)));
            (*address, Holdings { section, key: member.key, chunks })
        })
        .buffer_unordered(NODES_AT_ONCE)
        .collect()
        .await;

    let named = scope.chunks.iter().flatten().map(|chunk| (*chunk, 0));
    let mut lengths: BTreeMap<Address, u32> = named.collect();
    lengths.retain(|chunk, _| !takedowns.is_purged(chunk));
    lengths.extend(all_holdings.values().filter_map(|holdings| holdings.chunks.as_ref()).flatten());
    let mut unlisted = BTreeMap::<Address, Vec<_>>::new();
    for (chunk, len) in &lengths {
        for holder in keepers(sections, chunk, HOLDERS) {
            if !all_holdings[&holder].has(chunk) {
                unlisted.entry(holder).or_default().push((*chunk, *len));
            }
        }
    }
    let must_prove = &|chunk: &Address| scope.proved && takedowns.of(chunk).is_none();
    stream::iter(&mut all_holdings)
        .for_each_concurrent(NODES_AT_ONCE, |(address, holdings)| {
            let unlisted = unlisted.remove(address).unwrap_or_default();
            async { holdings.chunks = holdings.confirm(nodes, unlisted, must_prove).await }
        })
        .await;
    tally(params, sections, lengths.into_keys(), &all_holdings)
}

pub(super) async fn stored(nodes: &impl Nodes, sections: &[Section]) -> Vec<Address> {
    let (all, mut stored) = (&CountScope { chunks: None, proved: false }, Vec::new());
    for section in sections {
        let lists = section.members.values().map(|member| list(nodes, section, member.key, all));
        let (mut lists, mut own) =
            (stream::iter(lists).buffer_unordered(NODES_AT_ONCE), BTreeSet::new());
        while let Some(listed) = lists.next().await {
            own.extend(listed.into_iter().flat_map(BTreeMap::into_keys));
        }
        stored.extend(own.range(section.prefix().range()));
    }
    stored
}

/// The `count` adults of its section that are closest to `chunk`.
fn keepers(sections: &[Section], chunk: &Address, count: usize) -> Vec<Address> {
    let owners = sections.iter().filter(|section| section.prefix().covers(chunk));
    owners.flat_map(|section| section.closest(chunk, count)).map(|(address, _)| address).collect()
}

/// What a member says that it has of `scope`.
async fn list(
    nodes: &impl Nodes,
    section: &Section,
    key: PublicKey,
    scope: &CountScope,
) -> Option<BTreeMap<Address, u32>> {
    let mut prefixes = vec![Prefix::ROOT];
    if let Some(chunks) = &scope.chunks {
        let own = chunks.range(section.prefix().range());
        if own.clone().nth(FEW).is_none() {
            prefixes = own.map(|chunk| Prefix::of(chunk, Prefix::MAX_DEPTH)).collect();
        }
    }
    let mut listed = BTreeMap::new();
    for prefix in prefixes {
        let mut after = None;
        for _ in 0..MAX_LISTED / custody::PAGE {
            let request = Request::Custody(custody::Request::List { prefix, after });
            let Response::Custody(custody::Response::List { chunks, more }) =
                nodes.ask(section, key, request).await?
            else {
                return None;
            };
            after = chunks.last().map(|(chunk, _)| *chunk);
            listed.extend(chunks.into_iter().take(custody::PAGE).filter(|(chunk, _)| {
                scope.chunks.as_ref().is_none_or(|named| named.contains(chunk))
            }));
            if !more {
                break;
            }
        }
    }
    Some(listed)
}

impl Holdings<'_> {
    fn has(&self, chunk: &Address) -> bool {
        self.chunks.as_ref().is_some_and(|chunks| chunks.contains_key(chunk))
    }

    /// The member's copies that count. One of `unproved` counts only if the member proves it. One
    /// that it has listed counts on its word, unless `must_prove` picks it.
    async fn confirm(
        &mut self,
        nodes: &impl Nodes,
        mut unproved: Vec<(Address, u32)>,
        must_prove: &impl Fn(&Address) -> bool,
    ) -> Option<BTreeMap<Address, u32>> {
        let mut counted = self.chunks.take()?;
        unproved.extend(counted.extract_if(.., |chunk, _| must_prove(chunk)));
        let mut proofs = stream::iter(unproved)
            .map(async |(chunk, len)| Some((chunk, len, self.proves(nodes, chunk, len).await?)))
            .buffer_unordered(PROOFS_AT_ONCE);
        while let Some(answer) = proofs.next().await {
            let (chunk, len, proved) = answer?;
            counted.extend(proved.then_some((chunk, len)));
        }
        Some(counted)
    }

    async fn proves(&self, nodes: &impl Nodes, address: Address, len: u32) -> Option<bool> {
        let start = RandomState::new().hash_one(address) as u32 % len.max(1);
        let range = start..start + 1;
        let request = Request::Custody(custody::Request::Prove { address, range: range.clone() });
        let response = nodes.ask(self.section, self.key, request).await?;
        Some(matches!(response, Response::Custody(custody::Response::Proof(slice))
            if slice.verify(address, &range).is_ok()))
    }
}

fn tally(
    params: &Params,
    sections: &[Section],
    chunks: impl Iterator<Item = Address>,
    all_holdings: &BTreeMap<Address, Holdings>,
) -> Copies {
    let mut counts: BTreeMap<Address, usize> = chunks.map(|chunk| (chunk, 0)).collect();
    for (chunk, _) in
        all_holdings.values().filter_map(|holdings| holdings.chunks.as_ref()).flatten()
    {
        *counts.entry(*chunk).or_default() += 1;
    }
    let silent = all_holdings.iter().filter(|(_, holdings)| holdings.chunks.is_none());
    let silent = silent.map(|(address, _)| *address).collect();
    let mut found = Copies { chunks: counts.len(), silent, ..Copies::default() };
    for (chunk, copies) in counts {
        let keepers = keepers(sections, &chunk, params.copies());
        let (holders, spares) = keepers.split_at(keepers.len().min(HOLDERS));
        let lacks = |node: &&Address| !all_holdings[*node].has(&chunk);
        let lacking: Vec<_> = holders.iter().filter(lacks).copied().collect();
        let missing_spares = spares.iter().filter(lacks).count();
        *found.chunks_by_copies.entry(copies).or_default() += 1;
        found.missing_spares += missing_spares;
        found.surplus += copies - (keepers.len() - lacking.len() - missing_spares);
        if holders.len() - lacking.len() < HOLDERS {
            found.short.push(UnderReplicated { chunk, copies, lacking });
        }
    }
    found
}
