//! Which invites and grants are in use, as the network itself shows.
//!
//! A section's state has only today's members, and a third of the volunteers may be asleep. But each of those has
//! gone lately, so the section's [`past`] shows them. Whoever is overlooked here is expelled for good, so only a
//! state that a quorum confirms is believed.

mod entries;
mod past;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use sectionstore_client::Client;
use sectionstore_protocol::history::Section;
use sectionstore_protocol::notice::{Credential, Item};
use sectionstore_protocol::{Address, Name, Notices, PublicKey, Stamp, Zone};

use self::entries::Pages;
pub use self::entries::{entries_until, weighed};
use self::past::Past;
use super::ledger::Issued;
use super::rivals::WITNESS;
use crate::console::note;

const SECTIONS_AT_ONCE: usize = 16;
/// The ledger's label for what is found here.
const LABEL: &str = "found in the network";

/// The live invites and grants that the network shows.
#[derive(Default)]
pub struct Census {
    /// As lines for the ledger.
    pub found: BTreeMap<Item, Issued>,
    /// The invites among those whose zone and node's key are not known.
    pub unsure: BTreeSet<Item>,
}

/// The nodes that `section` has lately removed as unreachable, and that are neither back nor revoked.
pub async fn absent(client: &Client, section: &Section) -> BTreeSet<Address> {
    let mut pages = Pages::new(client, std::slice::from_ref(section));
    let past = Past::read(client.network(), section, async |last| pages.until(last).await).await;
    let mut absent = &past.silent() - &past.expelled;
    absent.retain(|it| section.prefix().covers(it) && !section.members.contains_key(it));
    absent
}

/// Every section, and notices that are as late as any that those have adopted. It fails if a quorum does not
/// confirm each, unless the result `may_be_partial`.
async fn confirmed(client: &Client, may_be_partial: bool) -> Result<(Vec<Section>, Notices)> {
    let scan = client.scan_and_confirm().await?;
    let mut gaps = Vec::from_iter(scan.unreached.keys().map(|it| format!("the members of /{it}")));
    gaps.extend(
        scan.unconfirmed.iter().map(|it| format!("a state of /{it} that a quorum confirms")),
    );
    let given = client.notices_of_network().await?;
    let adopted = scan.sections.iter().map(|section| &section.notices);
    let notices = Notices::newest(client.network(), adopted.chain([&given]));
    allow(&gaps, may_be_partial).map(|()| (scan.sections, notices))
}

/// The notices that the first section has adopted, without which no command has ended well. It fails if no
/// quorum confirms those, unless the result `may_be_partial`.
pub async fn adopted(client: &Client, may_be_partial: bool) -> Result<Notices> {
    let first = client.confirmed(WITNESS).await.ok().filter(|(_, is_confirmed)| *is_confirmed);
    let gap = first.is_none().then(|| "a state of the first section that a quorum confirms".into());
    allow(gap.as_slice(), may_be_partial)?;
    Ok(first.map(|(section, _)| section.notices.clone()).unwrap_or_default())
}

/// Asks every section, and gives the notices too. It fails if a part is missing, unless the result
/// `may_be_partial`. To `lift` the steward's revocations, it leaves those out, and finds what they have ended.
pub async fn take(client: &Client, may_be_partial: bool, lift: bool) -> Result<(Census, Notices)> {
    let (sections, theirs) = confirmed(client, may_be_partial).await?;
    let lifted =
        BTreeSet::from_iter(theirs.items(&theirs.steward().revoked).copied().filter(|_| lift));
    let notices = if lift { theirs.root_alone() } else { theirs };
    let mut gaps =
        Vec::from_iter((!notices.has_revocations()).then(|| "the lists of what is revoked".into()));
    let parts = stream::iter(&sections)
        .map(|section| of_section(client, &notices, &lifted, section))
        .buffer_unordered(SECTIONS_AT_ONCE);
    let mut census = Census::default();
    for (found, unsure, unread) in parts.collect::<Vec<_>>().await {
        gaps.extend(unread);
        census.unsure.extend(unsure);
        for entry in found {
            // A grant's register does not show which name the grant has.
            if census.found.get(&entry.item()).is_none_or(|known| known.name.is_none()) {
                census.found.insert(entry.item(), entry);
            }
        }
    }
    census.unsure.retain(|item| census.found.contains_key(item));
    allow(&gaps, may_be_partial).map(|()| (census, notices))
}

/// Fails if there are `gaps`, each of which is something that no node gives, unless the steward allows them.
pub fn allow(gaps: &[String], may_be_partial: bool) -> Result<()> {
    if let Some(first) = gaps.first() {
        ensure!(
            may_be_partial,
            "nothing is done, as no node gives {first}: try again, or add --partial to do without, which \
             can expel members and lift what was revoked or withdrawn"
        );
        note(format_args!("warning: no node gives {}", gaps.join(", ")));
    }
    Ok(())
}

/// What one section shows, the surest last; which of that is [`Census::unsure`]; and what no node gives.
async fn of_section(
    client: &Client,
    notices: &Notices,
    lifted: &BTreeSet<Item>,
    section: &Section,
) -> (Vec<Issued>, Vec<Item>, Vec<String>) {
    let (network, mut found, mut unread) = (client.network(), Vec::new(), Vec::new());
    let (prefix, mut pages) = (section.prefix(), Pages::new(client, std::slice::from_ref(section)));
    let past = Past::read(network, section, async |last| pages.until(last).await).await;
    if past.has_gap {
        unread.push(format!("the earlier entries of /{prefix}, which show who sleeps"));
    } else if past.may_have_dropped {
        unread.push(format!("the last members of /{prefix} before it was re-founded"));
    }
    // Nothing says under which key a departed member was invited, and the present one may have.
    let epoch = notices.steward_key(network).epoch;
    let gone = past.gone.iter().map(|address| (*address, None));
    let departed = gone.chain(section.departures.iter().map(|it| (it.address, Some(it.key))));
    let departed = departed
        .filter(|(address, _)| !past.expelled.contains(address) || lifted.contains(&address.0))
        .map(|(address, key)| (address, epoch, key, Zone::Unknown));
    let members =
        past.members.iter().map(|(address, it)| (*address, it.epoch, Some(it.key), it.zone));
    for (address, epoch, key, zone) in departed.chain(members).filter(|it| prefix.covers(&it.0)) {
        let zone = Some(zone).filter(|zone| matches!(zone, Zone::Label(_)));
        let entry = Issued { used_by: key.map(|it| it.to_string()), ..invite(address, zone, None) };
        found.push((Credential::invite(epoch, address), entry));
    }
    for (address, it) in &past.invites {
        found.push((it.credential(network), invite(*address, it.zone, it.node)));
    }
    found.extend(past.publishers.iter().map(|((_, name), stamp)| grant(stamp, name)));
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
    let unsure = past.gone.iter().filter(|it| prefix.covers(it)).map(|it| it.0).collect();
    (found.into_iter().map(|(_, entry)| entry).collect(), unsure, unread)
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
