//! Checking the promises from outside, with nothing but a ticket.
//!
//! [`histories`] checks that each address has one signed history, and [`copies`] that each chunk
//! is on its holders. Neither takes a node's word for anything that can be proved.

mod copies;
mod fetch;
mod fixity;
pub mod glance;
mod published;
mod records;
mod replay;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

pub use copies::{Copies, CountScope, UnderReplicated};
pub use fixity::{Fixity, Inventory, InventoryItem};
use futures_util::{StreamExt, stream};
pub use records::Records;
use replay::{Bookmark, End, Miss, Replay, Unread};
pub use replay::{Gap, Histories, HistoryFault};
use sectionstore_protocol::history::{Entry, Section};
use sectionstore_protocol::lookup::LookupError;
use sectionstore_protocol::map::{Map, tiles};
use sectionstore_protocol::notice::{Checkpoint, Point};
use sectionstore_protocol::wire::{Call, Refusal, Request, Response};
use sectionstore_protocol::{Address, Hash, Network, Notices, Prefix, PublicKey};

use crate::{Client, Error};

/// An audit's requests stand last on a node's link, which may be slow and busy.
const TIMEOUT: Duration = Duration::from_secs(15);
/// How often a busy node is asked. With the pause, that gives it about as long as [`TIMEOUT`].
const ATTEMPTS: u32 = 16;
/// Grows by this much with each attempt.
const PAUSE: Duration = Duration::from_millis(100);
/// Nodes that are asked at once. Most of the time goes on waiting for those that are gone.
const NODES_AT_ONCE: usize = 256;
/// Sections whose entries are fetched at once. A month of one takes some 15 MB of memory.
const SECTIONS_AT_ONCE: usize = 8;
/// Open gaps that are asked for at once. Nearly all answers are empty, or never come.
const GAPS_AT_ONCE: usize = 32;
/// Names whose versions are walked at once.
const NAMES_AT_ONCE: usize = 4;

/// Fetches every section's entries since the last audit in `records`, and replays them. A fork that
/// this finds raises the client's alarm.
pub async fn histories(client: &Client, records: &Records) -> Result<Histories, Error> {
    let _scan = client.scanning.begin();
    let heads = client.sections().await?;
    let map = client.map().await?;
    let found = check_histories(client, client.network(), (&map, &heads), records).await?;
    if let Some(fork) = found.alarm.clone() {
        client.look(|driver| driver.raise_alarm(fork)).await?;
    }
    Ok(found)
}

/// Counts the copies of the chunks in `scope`, and compares them with where they should be.
pub async fn copies(client: &Client, scope: &CountScope) -> Result<Copies, Error> {
    let sections = client.sections().await?;
    let takedowns = client.fresh_takedowns().await?;
    let (mut published, mut unwalked) = (Vec::new(), Vec::new());
    let heads =
        sections.iter().flat_map(|section| &section.names).filter(|_| scope.chunks.is_none());
    let (reader, takedowns) = (&client.reader(), &takedowns);
    let mut walks = stream::iter(heads)
        .map(async |(name, head)| (name, published::chunks(reader, head, takedowns).await))
        .buffered(NAMES_AT_ONCE);
    while let Some((name, (chunks, walked))) = walks.next().await {
        published.extend(chunks);
        match walked {
            Err(Error::Closed) => return Err(Error::Closed),
            Err(_) => unwalked.push(name.clone()),
            Ok(()) => {}
        }
    }
    let found = copies::count(client, client.network(), &sections, (scope, &published, takedowns));
    Ok(Copies { unwalked, ..found.await })
}

/// Every chunk that some member says it has, and the sections in which so many are silent that some may be missing.
pub async fn stored(client: &Client) -> Result<(Vec<Address>, Vec<Prefix>), Error> {
    Ok(copies::stored(client, &client.sections().await?).await)
}

/// The same with any `nodes`. `heads` are those of `map`, in the order of their prefixes.
pub async fn check_histories(
    nodes: &impl Nodes,
    network: &Network,
    (map, heads): (&Map, &[Section]),
    records: &Records,
) -> Result<Histories, Error> {
    let start = &records.bookmark(network).await?;
    if heads.iter().any(|head| start.has_reached(head.prefix(), head.generation + 1)) {
        return Err(Error::Lookup(LookupError::Behind));
    }
    let old = records.old();
    let mut writer = records.begin(network, start)?;
    let mut shown = fetch::shown(nodes, heads).await.ok_or(Error::Lookup(LookupError::NoAnswer))?;
    shown.retain(|seen| !map.is_retired(&seen.header));
    let mut replay = Replay::new(network, start, old, shown);
    let keep = |head: &Section, entries: &[Entry]| writer.append(head, entries);
    let ends = Vec::from_iter(heads.iter().map(End::at));
    follow((nodes, network, heads), &mut replay, (start, &ends, old), keep).await?;
    let mut unread = Vec::from_iter(replay.take_unread());
    let (mut found, end) = replay.finish();
    let Ok(end) = end else { return Ok(found) };

    let earlier = records.unread(network, start);
    let retries = stream::iter(gaps_of(&earlier))
        .map(async |gap| (gap, fetch::retry(nodes, network, heads, gap).await))
        .buffer_unordered(GAPS_AT_ONCE);
    let retries = retries.collect::<BTreeMap<_, _>>().await;
    for mut earlier in earlier {
        earlier.gaps.retain(|gap| retries[gap] != Err(Miss::AllLack));
        if earlier.gaps.iter().all(|gap| retries[gap].is_err()) {
            unread.extend((!earlier.gaps.is_empty()).then_some(earlier));
            continue;
        }
        let (mut ends, mut met) =
            (Vec::from_iter(earlier.heads.iter().map(End::at)), BTreeSet::new());
        loop {
            // By now, any of these entries may have been dropped.
            let mut replay = Replay::new(network, &earlier.start, 0, Vec::new());
            let meet = |_: &Section, entries: &[Entry]| {
                met.extend(entries.iter().map(|entry| entry.header().hash()));
                Ok(())
            };
            follow((nodes, network, heads), &mut replay, (&earlier.start, &ends, 0), meet).await?;
            if let Histories { fault: Some(fault), alarm, .. } = replay.found().clone() {
                return Ok(Histories { fault: Some(fault), alarm, ..found });
            }
            met.extend(replay.found().gaps.iter().map(|gap| gap.entry));
            unread.extend(replay.take_unread());
            // A later gap may have stopped the walk short of an open one, which then gets its own.
            earlier.gaps.retain(|(hash, _)| !met.contains(hash));
            let Some(last) = earlier.gaps.pop() else { break };
            let heir = heads.iter().find(|head| head.prefix().overlaps(last.1));
            ends = Vec::from_iter(heir.map(|head| End { head, last }));
        }
    }
    found.open_gaps = gaps_of(&unread).len();
    writer.finish(&end, &Unread::joined(unread))?;
    Ok(found)
}

/// Audits from the start may each have found the same gap.
fn gaps_of(unread: &[Unread]) -> BTreeSet<(Hash, Prefix)> {
    unread.iter().flat_map(|it| &it.gaps).copied().collect()
}

/// Fetches the entries between `start` and the `ends` from the members of the `heads`, and replays them.
async fn follow(
    (nodes, network, heads): (&impl Nodes, &Network, &[Section]),
    replay: &mut Replay<'_>,
    (start, ends, old): (&Bookmark, &[End<'_>], u32),
    mut keep: impl FnMut(&Section, &[Entry]) -> Result<(), Error>,
) -> Result<(), Error> {
    let junctions = &Mutex::new(start.heads());
    let mut fetched = stream::iter(ends)
        .map(async |end| {
            fetch::entries(nodes, network, (heads, end.last), (start, junctions), old).await
        })
        .buffered(SECTIONS_AT_ONCE);
    for end in ends {
        let entries = if replay.found().fault.is_some() { None } else { fetched.next().await };
        keep(end.head, &replay.follow(*end, entries.unwrap_or_default()))?;
        junctions.lock().expect("nothing panics under it").clone_from(replay.junctions());
    }
    Ok(())
}

/// The notices that the verified `section` has adopted since it was `before`, newest first. None if its
/// members do not give the entries between the two, as after a re-founding.
pub async fn adopted_since(
    client: &Client,
    before: &Section,
    section: &Section,
) -> Option<Vec<Notices>> {
    fetch::adopted_since(client, client.network(), before, section).await
}

/// The first section of `proposed` that is not at a recent point, since the `last` checkpoint, in the history
/// of each `confirmed` section that has addresses of it. One that has others too can only be as in `last`.
pub(crate) async fn first_unfounded(
    nodes: &impl Nodes,
    network: &Network,
    confirmed: &[Section],
    last: Option<&Checkpoint>,
    proposed: &Checkpoint,
) -> Option<Prefix> {
    /// About four days' entries. A proposal is checked within minutes.
    const RECENT: usize = 512;
    let last = last.map(Checkpoint::points);
    let floor = &BTreeSet::from_iter(last.iter().flat_map(|it| it.values()).map(|it| it.head));
    let is_founded = async |prefix: Prefix, point: Point| {
        let heirs = || confirmed.iter().filter(move |section| section.prefix().overlaps(prefix));
        // Captured elders can invent their past, so each section speaks only for its own addresses.
        for heir in heirs() {
            let claim = (proposed, prefix, point);
            if !fetch::has_stood_at(nodes, network, heir, claim, (floor, RECENT)).await {
                return false;
            }
        }
        heirs().any(|heir| heir.prefix().contains(prefix))
            || tiles(prefix, heirs().map(|heir| heir.prefix()))
            || last.is_some_and(|last| last.get(&prefix) == Some(&point))
    };
    let mut verdicts = stream::iter(proposed.points())
        .map(async |(prefix, point)| (*prefix, is_founded(*prefix, *point).await))
        .buffered(SECTIONS_AT_ONCE);
    while let Some((prefix, is_founded)) = verdicts.next().await {
        if !is_founded {
            return Some(prefix);
        }
    }
    None
}

/// The members, as an audit reaches them.
#[allow(async_fn_in_trait, reason = "an audit runs on one task")]
pub trait Nodes {
    /// One attempt. None if the node does not answer.
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response>;

    /// The same, with patience for a node that is busy or has just started.
    async fn ask(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        for attempt in 1..=ATTEMPTS {
            match self.call(section, node, request.clone()).await? {
                Response::Refused(Refusal::Busy | Refusal::Starting) => {
                    tokio::time::sleep(PAUSE * attempt).await
                }
                response => return Some(response),
            }
        }
        None
    }
}

impl Nodes for Client {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let reply = Self::call(self, node, Call { known: section.tip(), request }, TIMEOUT).await;
        reply.ok().map(|reply| reply.response)
    }
}
