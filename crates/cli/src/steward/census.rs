//! Which invites and grants are in use, as the network itself shows.
//!
//! A section's state has only today's members, and a third of the volunteers may be asleep. But each of those has
//! joined lately, so the latest entries have their invites, with the terms.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use sectionstore_client::Client;
use sectionstore_protocol::history::{Change, Entry, Section, Tip};
use sectionstore_protocol::notice::{Credential, Item};
use sectionstore_protocol::wire::{Call, Reply, Request, Response};
use sectionstore_protocol::{Address, Hash, Name, Notices, PublicKey, Stamp, Zone};

use super::ledger::Issued;
use crate::console::note;

/// About ten days of a real section.
const LATEST_ENTRIES: usize = 1024;
const SECTIONS_AT_ONCE: usize = 16;
const PAGE_BYTES: u32 = 256 << 10;
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// The ledger's label for what is found here.
const LABEL: &str = "found in the network";

/// The live invites and grants that the network shows, as lines for the ledger.
pub type Census = BTreeMap<Item, Issued>;

/// Asks every section. It fails if one does not answer, unless the result `may_be_partial`.
/// To `lift` the steward's revocations, it also finds what those have ended.
pub async fn take(client: &Client, may_be_partial: bool, lift: bool) -> Result<Census> {
    let (theirs, scan) = (client.notices_of_network().await?, client.scan_network().await?);
    let lifted =
        BTreeSet::from_iter(theirs.items(&theirs.steward().revoked).copied().filter(|_| lift));
    let notices = if lift { theirs.root_alone() } else { theirs };
    let mut gaps = Vec::from_iter(scan.unreached.keys().map(|it| format!("the members of /{it}")));
    gaps.extend((!notices.has_revocations()).then(|| "the lists of what is revoked".into()));
    let mut parts = stream::iter(&scan.sections)
        .map(|section| of_section(client, &notices, &lifted, section))
        .buffer_unordered(SECTIONS_AT_ONCE);
    let mut census = Census::new();
    while let Some((found, unread)) = parts.next().await {
        gaps.extend(unread);
        for entry in found {
            // A grant's register does not show which name the grant has.
            if census.get(&entry.item()).is_none_or(|known| known.name.is_none()) {
                census.insert(entry.item(), entry);
            }
        }
    }
    if let Some(first) = gaps.first() {
        ensure!(
            may_be_partial,
            "nothing is done, as no node gives {first}: try again, or add --partial to do without"
        );
        note(format_args!("warning: no node gives {}", gaps.join(", ")));
    }
    Ok(census)
}

/// What one section shows, the surest last, and what no node gives.
async fn of_section(
    client: &Client,
    notices: &Notices,
    lifted: &BTreeSet<Item>,
    section: &Section,
) -> (Vec<Issued>, Vec<String>) {
    let (network, mut found, mut unread) = (client.network(), Vec::new(), Vec::new());
    // Nothing says under which key a departed member was invited, and the present one may have.
    let epoch = notices.steward_key(network).epoch;
    let departed = section.departures.iter().map(|it| (it.address, epoch, it.key, Zone::Unknown));
    let members = section.members.iter().map(|(address, it)| (*address, it.epoch, it.key, it.zone));
    let entries =
        entries_until(client, std::slice::from_ref(section), section.head(), LATEST_ENTRIES).await;
    let next = entries.last().map_or(section.head(), |entry| entry.header().parent);
    if next != network.id() && weighed(&entries) < LATEST_ENTRIES {
        unread.push(format!("the earlier entries of /{}, which show who sleeps", section.prefix()));
    }
    let batches = entries.iter().rev().filter_map(|entry| match &*entry.change {
        Change::Batch(batch) => Some(batch),
        _ => None,
    });
    let mut expelled = BTreeSet::from_iter(batches.clone().flat_map(|batch| batch.revoked()));
    expelled.retain(|address| !lifted.contains(&address.0));
    for (address, epoch, key, zone) in
        departed.filter(|it| !expelled.contains(&it.0)).chain(members)
    {
        let zone = Some(zone).filter(|zone| matches!(zone, Zone::Label(_)));
        let entry = Issued { used_by: Some(key.to_string()), ..invite(address, zone, None) };
        found.push((Credential::invite(epoch, address), entry));
    }
    for batch in batches {
        for it in batch.joins.iter().map(|join| join.invitation) {
            found.push((it.credential(network), invite(it.address(network), it.zone, it.node)));
        }
        found.extend(batch.versions.iter().map(|it| grant(&it.stamp, &it.version.name)));
    }
    for (name, head) in &section.names {
        match client.stamp(head.record).await {
            Ok(stamp) => found.push(grant(&stamp, name)),
            // That is how a revoked grant's register ends.
            Err(_) if notices.contains(notices.withdrawn(), &head.record.0) == Some(true) => {}
            Err(_) => unread.push(format!("the publisher of {name}")),
        }
    }
    let is_void = |it: &Credential| notices.has_revoked(Credential::new(it.epoch, it.item));
    let void = BTreeSet::from_iter(found.iter().filter(|it| is_void(&it.0)).map(|it| it.0.item));
    found.retain(|(it, _)| !void.contains(&it.item) && !notices.has_revoked(*it));
    (found.into_iter().map(|(_, entry)| entry).collect(), unread)
}

fn invite(address: Address, zone: Option<Zone>, node: Option<PublicKey>) -> Issued {
    let (zone, node) = (zone.map(|it| it.to_string()), node.map(|it| it.to_string()));
    Issued { zone, node, ..line("invite", address.0) }
}

fn grant(stamp: &Stamp, name: &Name) -> (Credential, Issued) {
    let (any, name) = (stamp.credential(), Some(name).filter(|name| !name.is_register()));
    let entry = Issued { name: name.map(Name::to_string), ..line("grant", any.item) };
    (name.map_or(any, |name| any.publishing(name)), entry)
}

/// A line for the ledger about `item`, which was found in the network.
pub fn line(kind: &str, item: Item) -> Issued {
    let (id, label) = (Address(item).to_string(), Some(LABEL.into()));
    Issued { kind: kind.into(), id, label, ..Issued::default() }
}

/// What an entry weighs. One that only publishes weighs its bytes, as a busy name makes one each second.
const ENTRY_WEIGHT: usize = 64 << 10;

fn weight(entry: &Entry) -> usize {
    if entry.change.only_publishes() {
        sectionstore_protocol::codec::encoded_len(entry)
    } else {
        ENTRY_WEIGHT
    }
}

/// How many `entries` count as.
pub fn weighed(entries: &[Entry]) -> usize {
    entries.iter().map(weight).sum::<usize>() / ENTRY_WEIGHT
}

/// The entry `last` and those before it, until they count as `enough`, or no member of `sections` gives more.
pub async fn entries_until(
    client: &Client,
    sections: &[Section],
    last: Hash,
    enough: usize,
) -> Vec<Entry> {
    let mut members = Vec::from_iter(sections.iter().flat_map(|it| it.members.values()));
    members.sort_by_key(|member| member.since);
    let (network, mut entries, mut wanted) = (client.network(), Vec::new(), last);
    let (mut members, mut total) = (members.into_iter().peekable(), 0);
    while wanted != network.id()
        && total / ENTRY_WEIGHT < enough
        && let Some(member) = members.peek()
    {
        let before = entries.len();
        for entry in page(client, member.key, wanted).await {
            if entry.header().hash() == wanted && entry.verify(network).is_ok() {
                wanted = entry.header().parent;
                total += weight(&entry);
                entries.push(entry);
            }
        }
        members.next_if(|_| entries.len() == before);
    }
    entries
}

async fn page(client: &Client, from: PublicKey, last: Hash) -> Vec<Entry> {
    let request = Request::Entries { last, max_bytes: PAGE_BYTES };
    match client.call(from, Call { known: Tip::default(), request }, PAGE_TIMEOUT).await {
        Ok(Reply { response: Response::Entries(entries), .. }) => entries,
        _ => Vec::new(),
    }
}
