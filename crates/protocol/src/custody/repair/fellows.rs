//! Newcomers pass chunks on to each other.
//!
//! A crowd of newcomers needs more than the adults' uplinks carry in minutes, while its own uplinks are idle. So a
//! newcomer that has been fetching for a while offers what it has to its *fellows*, the other newcomers, and takes
//! from them what they offer. That goes on beside its transfers from adults.
//!
//! A fellow's offer is no claim: it counts as no copy, and makes no chunk known or wanted. It only names another
//! source for a chunk that is planned anyway. So a liar can hold up one chunk for one timeout, and is then
//! asked no more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::custody::catalog::Catalog;
use crate::history::Role;
use crate::io::{Context, Part};
use crate::network::HOLDERS;
use crate::share::Share;
use crate::wire::custody::{PAGE, Request};
use crate::{Address, PublicKey, Time};

/// From the first chunk to the first offers, and between later ones. On good links a small share has come by
/// then, and each offer would cost a handshake.
const GATHER: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(2));
/// A lost offer is not repeated, as the adults have its chunks too.
const OFFER_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a busy fellow is left alone. A plan comes sooner, so the adults get their turn at the chunk.
const REST: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
struct Fellow {
    key: PublicKey,
    /// What it has offered, and the node may still want.
    offered: BTreeSet<Address>,
    /// Whether it has been offered what the node had before the last gathering.
    is_told: bool,
    rests_until: Time,
    has_failed: bool,
}

/// Empty while the node is no newcomer.
#[derive(Clone, Debug, Default)]
pub struct Fellows {
    table: BTreeMap<Address, Fellow>,
    /// What has been fetched since the last offers.
    fresh: Vec<Address>,
    offer_at: Option<Time>,
}

impl Fellows {
    pub fn handle_section(&mut self, cx: &Context) {
        let is_newcomer = cx.member().is_some_and(|own| own.role == Role::Newcomer);
        let mut before = std::mem::take(&mut self.table);
        for (address, member) in &cx.section.members {
            if is_newcomer && member.role == Role::Newcomer && *address != cx.address {
                let (key, (offered, is_told, rests_until, has_failed)) =
                    (member.key, Default::default());
                let known = before.remove(address).filter(|known| known.key == key);
                let new = Fellow { key, offered, is_told, rests_until, has_failed };
                self.table.insert(*address, known.unwrap_or(new));
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    /// A fetched chunk is on disk.
    pub fn stored(&mut self, now: Time, chunk: Address) {
        self.table.values_mut().for_each(|fellow| _ = fellow.offered.remove(&chunk));
        if !self.is_empty() && self.fresh.len() < PAGE {
            let has_begun = self.table.values().any(|fellow| fellow.is_told);
            self.offer_at.get_or_insert(now + if has_begun { GATHER.1 } else { GATHER.0 });
            self.fresh.push(chunk);
        }
    }

    pub fn poll_timeout(&self, now: Time) -> Option<Time> {
        let rests = self.table.values().map(|fellow| fellow.rests_until);
        rests.filter(|until| now < *until).chain(self.offer_at).min()
    }

    /// Offers each fellow the chunks that it will keep once all are adults, or would hold if it were the first.
    pub fn send_due(&mut self, cx: &mut Context, catalog: &Catalog) {
        if self.offer_at.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        let (fresh, copies) = (std::mem::take(&mut self.fresh), cx.network.params().copies());
        let (section, abroad) = (cx.section, cx.section.abroad(cx.notices));
        for (address, fellow) in &mut self.table {
            let place = (*address, section.members[address].radius);
            let all = section.members.iter().map(|(address, member)| (*address, member.radius));
            let settled = Share::with_abroad(place, section.prefix(), all, copies, &abroad);
            let held = Share::new(place, section.prefix(), section.places(), HOLDERS);
            let is_wanted = |chunk: &&Address| settled.covers(chunk) || held.covers(chunk);
            let sized = |chunk: &Address| Some((*chunk, catalog.copy(chunk)?.len));
            let chunks: Vec<_> = if std::mem::replace(&mut fellow.is_told, true) {
                fresh.iter().filter(is_wanted).filter_map(sized).collect()
            } else {
                let all = catalog.held(None).map(|(chunk, _)| chunk);
                all.filter(is_wanted).filter_map(sized).take(PAGE).collect()
            };
            if !chunks.is_empty() {
                cx.call(Part::Custody, fellow.key, Request::Offer { chunks }.into(), OFFER_TIMEOUT);
            }
        }
    }

    /// Takes an offer, if it is a fellow's.
    pub fn handle_offer(&mut self, from: &PublicKey, chunks: impl Iterator<Item = Address>) {
        if let Some(fellow) = self.table.values_mut().find(|it| it.key == *from && !it.has_failed) {
            fellow.offered.extend(chunks.take(PAGE - fellow.offered.len()));
        }
    }

    /// Forgets the offers that are of no use any more.
    pub fn retain(&mut self, is_of_use: impl Fn(&Address) -> bool) {
        self.table.values_mut().for_each(|fellow| fellow.offered.retain(&is_of_use));
    }

    /// One of the `planned` chunks, and the fellow to ask for it. That is the one that has been left alone longest,
    /// of those that are not being asked already.
    pub fn next(
        &mut self,
        cx: &Context,
        planned: &BTreeSet<Address>,
        is_asked: impl Fn(&Address) -> bool,
    ) -> Option<(Address, (Address, PublicKey))> {
        let free = self.table.iter_mut().filter(|(address, fellow)| {
            fellow.rests_until <= cx.now
                && !is_asked(address)
                && !fellow.offered.is_disjoint(planned)
        });
        let (address, fellow) =
            free.min_by_key(|(address, it)| (it.rests_until, address.distance(&cx.address)))?;
        // Those who have had the same offer begin with different chunks, and then serve each other.
        let chunk =
            *fellow.offered.intersection(planned).min_by_key(|it| it.0[31] ^ cx.address.0[31])?;
        fellow.rests_until = cx.now;
        Some((chunk, (*address, fellow.key)))
    }

    pub fn handle_busy(&mut self, now: Time, fellow: &Address) {
        self.table.entry(*fellow).and_modify(|fellow| fellow.rests_until = now + REST);
    }

    /// It has not given what it had offered.
    pub fn handle_failure(&mut self, fellow: &Address) {
        self.table
            .entry(*fellow)
            .and_modify(|it| (it.has_failed, it.offered) = (true, BTreeSet::new()));
    }
}
