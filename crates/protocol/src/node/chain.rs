//! The node's own section, and the verified history behind it.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::archive::KEEP_ENTRIES;
use super::directory::contacts_of;
use crate::contact::Book;
use crate::disk::{Identity, Journal, Record};
use crate::history::{
    Certified, Change, Entry, Generation, Invalid, JUMP, Seat, Section, Slot, Tip,
};
use crate::io::{Context, Outbox};
use crate::lookup::{ProofChain, Resolver, RoutingTable, end_after_founding};
use crate::map::{Anchor, Correction, Map};
use crate::wire::{MAX_CONFLICTS, NoteBody, Response, fitting};
use crate::{Address, Contact, Network, Notices, Peer, PublicKey, Release, Time, codec};

/// Members of its other half that a node asks first, if it expects news and knows nobody outside.
const OTHER_HALF: usize = 2;
/// One entry in seven is a step with 19 elders, and one in four with 43. Steps stay in memory, so there
/// a proof lasts for three weeks and 5 MB, and not for the entries' month.
pub const ENTRIES_PER_STEP: u32 = 6;
const KEEP_STEPS: usize = (KEEP_ENTRIES / ENTRIES_PER_STEP) as usize;
/// With a version a second for four hours a day, a proof then lasts ten days. It takes 50 MB at most.
const FULL_TERMS_PER_STEP: usize = 8;

/// Who the node is and what it has verified: all that goes into a [`Context`].
pub struct Chain {
    pub network: Network,
    pub identity: Identity,
    pub address: Address,
    pub section: Section,
    pub resolver: Resolver,
    pub notices: Notices,
    pub out: Outbox,
    /// How many steps of each proof to keep, at least.
    pub keep_steps: usize,
    proof_chain: ProofChain,
    /// How many terms the proof chain must have before it is next trimmed.
    trim_at: usize,
    /// How many fork alarms the map had when it was last stored.
    stored_alarms: usize,
    release: Release,
}

impl Chain {
    pub fn new(
        network: Network,
        identity: Identity,
        release: Release,
        journal: &Journal,
        rng: fastrand::Rng,
    ) -> Self {
        let (mut proof_chain, mut book) = (ProofChain::default(), Book::default());
        let mut map = journal.base.clone().unwrap_or_else(|| Map::new(&network));
        journal.old_steps.iter().for_each(|step| _ = proof_chain.insert(step));
        // The base has forgotten old terms, and may be ahead of the head. What it therefore refuses,
        // the node's first lookup makes up for.
        for step in &journal.steps {
            map.adopt_step(step).ok();
            proof_chain.insert(step);
        }
        let section = journal.head.clone().unwrap_or_else(|| Section::genesis(&network));
        map.adopt(&section).ok();
        map.take_steps();
        for contact in &journal.contacts {
            book.learn(&network, contact.clone());
        }
        let stored = journal.routes.iter().map(|node| &node.peer);
        let fallback = identity.invite.ticket.peers.iter().chain(stored).cloned().collect();
        let stored_alarms = map.forks().count();
        let resolver = Resolver::new(network.clone(), map, book, fallback, rng);
        let mut notices = journal.notices.clone();
        for other in [&identity.invite.ticket.notices, &section.notices] {
            notices.merge_under(&network, other, &section.notices);
        }
        let mut out = Outbox::default();
        out.tip = section.tip();
        Self {
            address: identity.invite.invitation().address(&network),
            resolver: resolver.owned_by(identity.key.public()),
            notices,
            network,
            identity,
            section,
            out,
            keep_steps: KEEP_STEPS,
            proof_chain,
            trim_at: 0,
            stored_alarms,
            release,
        }
    }

    pub fn cx(&mut self, now: Time) -> Context<'_> {
        self.cx_and_map(now).0
    }

    pub fn cx_and_map(&mut self, now: Time) -> (Context<'_>, &Map) {
        let Self { network, identity, address, section, resolver, notices, out, .. } = self;
        let (key, book) = (&identity.key, resolver.book());
        (
            Context { now, network, key, address: *address, section, book, notices, out },
            resolver.map(),
        )
    }

    pub fn key(&self) -> PublicKey {
        self.identity.key.public()
    }

    pub fn is_member(&self) -> bool {
        self.section.is_member(&self.address, &self.key())
    }

    /// Whether it has a seat in which it can vote. Under rules that it does not know, it would
    /// vote for entries that are invalid, and so count among the f.
    pub fn is_seated(&self) -> bool {
        !self.section.sealed
            && self.section.authority.has(&self.key())
            && self.knows_rules()
            && self.bypassed_refounding().is_none()
    }

    /// The re-founding that has [stopped](Map::bypassed_refounding) the section, if one has.
    pub fn bypassed_refounding(&self) -> Option<&Arc<Certified>> {
        self.resolver.map().bypassed_refounding(&self.address)
    }

    /// If `peer` is in a section that contains this one, it may have merged without a re-founding that
    /// this one comes from. So may one that has split again, and is past a later re-founding.
    /// Nobody there would ever ask, so it is told.
    pub fn show_refounding(&mut self, peer: Peer, theirs: Tip) {
        let own = self.section.prefix();
        let is_wider = !own.contains(theirs.prefix);
        let is_past = theirs.generation / JUMP > self.section.generation / JUMP;
        if self.section.was_refounded() && theirs.prefix.overlaps(own) && (is_wider || is_past) {
            let proof = self.proof_chain.proof(own, self.section.authority.id());
            // The latest may be for a prefix that only this branch has had, and so mean nothing there.
            for order in proof.filter(|step| step.approval.is_some()) {
                self.out.notify(peer.clone(), NoteBody::Refounded(order.clone()));
            }
        }
    }

    /// Whether it is its network's only node.
    pub fn is_alone(&self) -> bool {
        let section = &self.section;
        section.prefix().depth() == 0 && self.is_member() && section.keys().len() == 1
    }

    /// Whether it has the only seat, in a network that is meant to have more.
    pub fn is_sole_elder(&self) -> bool {
        let authority = &self.section.authority;
        authority.seats.len() == 1 && authority.has(&self.key()) && self.network.params().elders > 1
    }

    pub fn knows_rules(&self) -> bool {
        self.release.knows_rules(self.section.protocol)
    }

    /// Puts the outcome of the next entry on the map.
    pub fn apply(&mut self, entry: &Entry) -> Result<(), Invalid> {
        let sections = self.section.advance(&self.network, entry)?;
        if let Change::CommitMerge { sealed, .. } = &*entry.change {
            let section = Some(sealed.clone());
            self.take_proof(&Correction { steps: Vec::new(), section, contacts: Vec::new() });
        }
        let map = self.resolver.map_mut();
        // The map refuses a conflicting entry, which it keeps as an alarm, and a merge commit if it
        // does not know the elders who have sealed.
        sections.iter().try_for_each(|section| map.adopt(section)).map_err(|_| Invalid::Stale)
    }

    /// Puts a re-founding on the map, if it is genuine and concerns this node or its sibling.
    pub fn obey(&mut self, entry: &Entry) -> Option<()> {
        let section = entry.refounded()?;
        let near = section.prefix().parent().unwrap_or(section.prefix()).covers(&self.address);
        (near && entry.verify(&self.network).is_ok()).then_some(())?;
        self.resolver.map_mut().adopt(&section).ok()
    }

    /// Shows the map an entry that is not the next, in case it conflicts with one that it has.
    pub fn compare(&mut self, entry: &Arc<Certified>) {
        let steps = vec![entry.clone()];
        self.take_proof(&Correction { steps, section: None, contacts: Vec::new() });
    }

    /// Puts on the map as much of `proof` as holds.
    pub fn take_proof(&mut self, proof: &Correction) {
        // The map keeps a conflicting entry as an alarm, and any other fault is of no concern.
        self.resolver.map_mut().correct(&self.network, proof).ok();
    }

    /// The records of the steps that the map has accepted since the last call.
    /// If steps are dropped, or the map has moved without one or has other alarms, they replace all that was stored.
    pub fn take_steps(&mut self) -> Vec<Record> {
        let steps = self.resolver.map_mut().take_steps();
        steps.iter().for_each(|step| _ = self.proof_chain.insert(step));
        let terms = self.proof_chain.terms();
        if terms >= self.trim_at && self.resolver.map().checkpoint().is_some() {
            // A lower limit than the default is an exact count.
            let full_terms = if self.keep_steps < KEEP_STEPS { 1 } else { FULL_TERMS_PER_STEP };
            self.proof_chain.trim(self.resolver.map(), self.keep_steps, full_terms);
            self.trim_at = self.proof_chain.terms() + 1 + self.keep_steps / 8;
        }
        let has_dropped = self.proof_chain.terms() < terms;
        let alarms = self.resolver.map().forks().count();
        let has_other_alarms = std::mem::replace(&mut self.stored_alarms, alarms) != alarms;
        if !self.resolver.map_mut().take_moved() && !has_dropped && !has_other_alarms {
            return steps.into_iter().map(Record::Step).collect();
        }
        let base = Record::Base(self.resolver.map().outline(&self.address).into());
        [base]
            .into_iter()
            .chain(self.proof_chain.steps().into_iter().map(Record::OldStep))
            .chain(self.resolver.map().late_orders().cloned().map(Record::Step))
            .collect()
    }

    /// Adds the steps among `entries`, which are ancestors of the section. A node that has joined
    /// from yesterday's checkpoint gets the rest of the month's proof in this way.
    pub fn keep_old_steps(&mut self, entries: &[Entry]) -> Vec<Record> {
        let mut steps = Vec::from_iter(entries.iter().map(|entry| entry.certified.clone()));
        steps.retain(|step| step.header.is_step() && self.proof_chain.insert(step));
        steps.into_iter().map(Record::OldStep).collect()
    }

    /// Shows the map the newest notices.
    pub fn follow_notices(&mut self) {
        // A map at the genesis counts as blank, and would jump to the checkpoint. The founder's
        // must not, as the genesis really is its section.
        if !self.is_member() || self.section.generation > 0 {
            self.resolver.map_mut().handle_notices(&self.notices);
        }
        self.recheck(false);
        self.trim_at = 0;
    }

    /// Whether the section may be a false one, from the checkpoint of a key that has been replaced.
    pub fn rests_on_replaced_key(&self) -> bool {
        self.resolver.map().rests_on_replaced_key(&self.address)
    }

    /// Replaces what rests on such a checkpoint and is not borne out by the new key's. The node's own
    /// section may only be a little behind that, so it is spared until the node `has_looked`.
    pub fn recheck(&mut self, has_looked: bool) {
        let map = self.resolver.map_mut();
        let (prefix, Anchor { authority, .. }) = map.anchor(&self.address);
        let passes = |address: Address| {
            let point = map.checkpoint().map(|checkpoint| checkpoint.point(&address).1.authority);
            self.proof_chain
                .proof(prefix, *authority)
                .any(|s| Some(s.header.authority.id()) == point)
        };
        // After a merge, the elders come from the side with the first address.
        if map.rests_on_replaced_key(&self.address)
            && passes(self.address)
            && passes(prefix.first())
        {
            map.vouch(&self.address);
        }
        map.recheck((!has_looked && self.section.generation > 0).then_some(&self.address));
    }

    /// Moves to the map's section if that is a later one, and gives the one before.
    pub fn advance(&mut self) -> Option<Section> {
        let latest = self.resolver.map().section(&self.address)?;
        if latest.generation <= self.section.generation {
            return None;
        }
        self.out.tip = latest.tip();
        Some(std::mem::replace(&mut self.section, latest.clone()))
    }

    /// Whether a proof has shown a later generation without its state.
    pub fn is_superseded(&self) -> bool {
        self.resolver.map().anchor(&self.address).1.generation > self.section.generation
    }

    /// Where the section's next entry will come from: itself, or if it is sealed its merge target.
    pub fn successor(&self) -> Address {
        let sibling = self.section.prefix().sibling();
        let waits = self.section.sealed && !self.is_superseded();
        sibling.filter(|_| waits).map_or(self.address, |sibling| sibling.first())
    }

    /// Looks the section of `address` up: first at `claimant`, who says that there is news of it.
    pub fn locate(
        &mut self,
        now: Time,
        routes: &RoutingTable,
        address: Address,
        at_least: Generation,
        claimant: Option<PublicKey>,
    ) {
        let Self { section, resolver, out, .. } = self;
        let mut ask_first = Vec::from_iter(claimant.map(|key| resolver.book().peer(key)));
        // If the node expects news and no member claims to have any, the members may all be as
        // stale. So it asks other sections first.
        let outside = section.prefix().sibling().filter(|_| at_least > 0 && claimant.is_none());
        let abroad = Some(address).filter(|address| !section.prefix().covers(address));
        if let Some(towards) = abroad.or(outside.map(|sibling| sibling.first())) {
            let nodes = routes.closest(section, resolver.book(), &towards);
            ask_first.extend(nodes.into_iter().map(|node| node.peer));
        }
        // The root section has no other to ask. A lookup would begin among the nodes closest to
        // this one, which may have been away with it, and could end there every time. So it begins
        // in the other half.
        if at_least > 0 && ask_first.is_empty() {
            ask_first = resolver.starting_points(&address.flip(section.prefix().depth()));
            ask_first.truncate(OTHER_HALF);
        }
        resolver.refresh(now, out, address, at_least, ask_first);
    }

    /// Begins a lookup of news at one of the ticket's peers. Members come first otherwise, and those
    /// that have been away with this node would end every lookup before it got to a fresh ticket.
    pub fn ask_ticket(&mut self, now: Time, rng: &mut fastrand::Rng) {
        let peers = &self.identity.invite.ticket.peers;
        // A member hears of the other members' news anyway.
        if !self.is_member() || peers.iter().any(|peer| !self.section.knows(&peer.key)) {
            let (address, news) = (self.successor(), self.section.generation + 1);
            let peer = Vec::from_iter(rng.choice(peers).cloned());
            self.resolver.refresh(now, &mut self.out, address, news, peer);
        }
    }

    /// Asks a `caller` from another section the way, if the routing table has lost a part of the network.
    pub fn ask_the_way(&mut self, now: Time, routes: &mut RoutingTable, caller: PublicKey) {
        if !self.section.knows(&caller)
            && let Some(address) = routes.lost(now)
        {
            let caller = vec![self.resolver.book().peer(caller)];
            self.resolver.refresh(now, &mut self.out, address, 0, caller);
        }
    }

    /// Looks up a part of the network that the node has not found since it moved.
    pub fn seek_the_way(&mut self, now: Time, routes: &mut RoutingTable) {
        if let Some(address) = routes.astray(now) {
            let outsiders = routes.live().cloned().collect();
            self.resolver.refresh(now, &mut self.out, address, 0, outsiders);
        }
    }

    /// The entries that conflict with the section. A re-founding that conflicts is in a proof of its own.
    pub fn conflicts(&self) -> impl Iterator<Item = &Arc<Certified>> {
        let forks =
            self.resolver.map().forks().filter(|it| it.prefix.overlaps(self.section.prefix()));
        forks.map(|fork| &fork.conflicting).filter(|it| it.approval.is_none())
    }

    /// Tells `peer` if the section has forked. A node looks up only those who claim to be ahead, so
    /// the branch that is further on would never see the other.
    pub fn warn_of_fork(&mut self, peer: PublicKey) {
        if self.conflicts().next().is_some() {
            self.out.notify(self.resolver.book().peer(peer), NoteBody::Forked);
        }
    }

    /// The proof of the section, with the entries that conflict with it.
    pub fn answer_lookup(&self, address: Address, since: Generation) -> Response {
        let contacts = || contacts_of(&self.section, self.resolver.book());
        let mut correction = self.proof_chain.correction(&self.section, since, contacts);
        // Every new client asks its ticket's nodes just this, to compare how their histories begin. Once there
        // are several sections, it seldom has any use for the rest.
        let prefix = self.section.prefix();
        if since == 0 && address == prefix.first() && prefix.depth() > 0 {
            end_after_founding(&mut correction);
        }
        let mut conflicts = Vec::from_iter(self.conflicts().take(MAX_CONFLICTS).cloned());
        if !conflicts.is_empty() {
            conflicts = fitting(conflicts, codec::encoded_len(&correction));
        }
        match conflicts.is_empty() {
            true => Response::Map(correction),
            false => Response::Forked { correction, conflicts },
        }
    }

    /// The step that filled `slot`, if the node has followed it.
    pub fn step_in(&self, slot: Slot) -> Option<&Arc<Certified>> {
        self.proof_chain.step_in(slot)
    }

    /// Keeps those of `contacts` that are members' and newer, and says whether there were any.
    pub fn learn(&mut self, contacts: Vec<Contact>) -> bool {
        let mut keys = self.section.keys();
        let book = self.resolver.book_mut();
        let news = contacts.into_iter().filter(|contact| keys.remove(&contact.peer.key));
        news.map(|contact| book.learn(&self.network, contact)).fold(false, |any, new| any | new)
    }

    /// Pushes `entry`, which has been applied but not yet advanced to, to some of the members. The
    /// elders divide them up: each member hears from the closest elder that decided the entry,
    /// which keeps connections few and lasting. A member that is missed sees a later tip in the
    /// answers to its next probes.
    pub fn announce(&mut self, entry: &Entry, contacts: &[Contact]) {
        let Self { section: before, resolver, out, .. } = self;
        let outcomes = entry.header().outcomes.iter();
        let after: Vec<_> =
            outcomes.filter_map(|o| resolver.map().section(&o.prefix.first())).collect();
        let stays = |seat: &&Seat| after.iter().any(|section| section.is_present(seat));
        let mut announcers: Vec<_> = before.authority.seats.iter().filter(stays).collect();
        if announcers.is_empty() {
            announcers = before.authority.seats.iter().collect();
        }
        let audience: BTreeSet<_> = (after.iter().copied().chain([&*before]))
            .flat_map(|section| section.members.iter().map(|(address, m)| (*address, m.key)))
            .collect();
        let own = self.identity.key.public();
        // Members swap the contacts that are left out.
        let sent = fitting(contacts.to_vec(), codec::encoded_len(entry));
        for (address, key) in audience {
            let others = announcers.iter().filter(|seat| seat.key != key);
            if others
                .min_by_key(|seat| seat.address.distance(&address))
                .is_some_and(|s| s.key == own)
            {
                let fresh = contacts.iter().find(|contact| contact.peer.key == key);
                let peer = fresh.map_or_else(|| resolver.book().peer(key), |c| c.peer.clone());
                out.notify(
                    peer,
                    NoteBody::Decided { entry: entry.clone(), contacts: sent.clone() },
                );
            }
        }
    }
}
