//! A member's place among the adults: its share, whom it shares it with, and which of them
//! are usable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::catalog::{Catalog, Flags, Known};
use crate::history::{Generation, Role};
use crate::io::{CallId, Context};
use crate::share::{Share, companions};
use crate::wire::Request;
use crate::wire::custody::Doubt;
use crate::{Address, Peer, Prefix, PublicKey, Time};

/// How long a spare's place is kept for an adult that has gone. Many are back within two minutes,
/// and noticing that one has gone takes some seconds more.
const RETURN_WAIT: Duration = Duration::from_secs(135);
/// How long an adult that is no neighbour is kept in view after someone has doubted it.
pub const DOUBT_LASTS: Duration = Duration::from_secs(90);
/// The most doubts in one message.
pub const MAX_DOUBTS: usize = 16;

/// An adult that this node keeps in view.
#[derive(Debug)]
pub struct Neighbour {
    peer: Peer,
    /// Its bit in the catalog.
    pub flag: Flags,
    /// Whether it may want some of the chunks that this node wants.
    pub close: bool,
    /// Whether it must be heard before this node denies a chunk.
    pub witness: bool,
    /// Whether it has told all that it has in the share, since that last grew.
    pub heard: bool,
    /// When it stopped answering.
    pub silent_since: Option<Time>,
    /// Whether it has been caught with a claim that it could not prove, and has proved none since.
    pub failing: bool,
    /// A claim that it has not proved when asked, while it keeps it up.
    pub unproved: Option<Address>,
    /// Its own word, as is `leaving`.
    pub full: bool,
    pub leaving: bool,
    /// When it last passed a challenge, or came into view.
    pub proved_at: Time,
    doubted_at: Option<Time>,
}

impl Neighbour {
    pub fn call(&self, cx: &mut Context, request: impl Into<Request>, timeout: Duration) -> CallId {
        let known = cx.book.get(&self.peer.key).map(|contact| &contact.peer);
        let peer = known.unwrap_or(&self.peer).clone();
        cx.out.call(peer, cx.section.mark(), request.into(), timeout)
    }

    pub fn answers(&self) -> bool {
        self.silent_since.is_none()
    }

    /// Whether its copies count.
    pub fn is_sound(&self) -> bool {
        self.answers() && !self.failing && !self.leaving
    }

    pub fn takes_copies(&self) -> bool {
        self.is_sound() && !self.full
    }
}

#[derive(Debug)]
pub struct Neighbours {
    own: Address,
    copies: usize,
    table: BTreeMap<Address, Neighbour>,
    /// The generation that made this node an adult, if it is one.
    adult_since: Option<Generation>,
    /// Its share by membership alone.
    duty: Share,
    /// Its share among the adults that take copies. This contains `duty`.
    share: Share,
    /// What `share` would be if all who are `away` were back.
    patient: Share,
    /// The other adults that are not known to be unsound.
    present: BTreeSet<Address>,
    /// Those that have lately gone, and until when they are waited for.
    away: BTreeMap<Address, Time>,
    /// The generation at which `share` last grew.
    grown_at: Generation,
    /// Whether every witness has been heard since `duty` last grew.
    reconciled: bool,
    leaving: bool,
    /// Whether a neighbour's state has changed since the last review.
    stirred: bool,
}

impl Neighbours {
    /// The place of a node that knows nobody yet, until [`Self::review`]. One that has `returned`
    /// with chunks waits for those that may have gone with it, and not only for later losses.
    pub fn new(cx: &Context, returned: bool) -> Self {
        let copies = cx.network.params().copies();
        let nothing =
            Share::new(cx.address, Prefix::of(&cx.address, Prefix::MAX_DEPTH), [], copies);
        let newcomers = cx.section.members.iter().filter(|(_, m)| m.role == Role::Newcomer);
        let departed = cx.section.departures.iter().map(|departure| &departure.address);
        let away = newcomers.map(|(address, _)| address).chain(departed).filter(|_| returned);
        Self {
            own: cx.address,
            copies,
            table: BTreeMap::new(),
            adult_since: None,
            duty: nothing.clone(),
            share: nothing.clone(),
            patient: nothing,
            present: BTreeSet::new(),
            away: away.map(|address| (*address, cx.now + RETURN_WAIT)).collect(),
            grown_at: 0,
            reconciled: false,
            leaving: false,
            stirred: true,
        }
    }

    pub fn get(&self, address: &Address) -> Option<&Neighbour> {
        self.table.get(address)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Address, &Neighbour)> + Clone {
        self.table.iter()
    }

    /// The close neighbours that answer.
    pub fn within_reach(&self) -> impl Iterator<Item = (&Address, &Neighbour)> {
        self.iter().filter(|(_, neighbour)| neighbour.close && neighbour.answers())
    }

    /// An adult that is not in view is taken to be usable.
    pub fn is_usable(&self, adult: &Address) -> bool {
        self.get(adult).is_none_or(Neighbour::takes_copies)
    }

    pub fn with_key(&self, key: &PublicKey) -> Option<(&Address, &Neighbour)> {
        self.iter().find(|(_, neighbour)| neighbour.peer.key == *key)
    }

    /// No flag for one that is not in view.
    pub fn flag(&self, address: &Address) -> Flags {
        self.get(address).map_or(0, |neighbour| neighbour.flag)
    }

    pub fn flags(&self, chosen: impl Fn(&Neighbour) -> bool) -> Flags {
        self.table.values().filter(|n| chosen(n)).fold(0, |flags, n| flags | n.flag)
    }

    /// Records something that has been found out about a neighbour.
    pub fn note(&mut self, address: &Address, change: impl FnOnce(&mut Neighbour)) {
        let Some(neighbour) = self.table.get_mut(address) else { return };
        let state = |n: &Neighbour| (n.answers(), n.is_sound(), n.full);
        let before = state(neighbour);
        change(neighbour);
        self.stirred |= before != state(neighbour);
        self.check_reconciled();
    }

    /// Takes a doubted adult into view, if it still is an adult and there is room.
    pub fn doubt(&mut self, cx: &Context, address: Address) -> bool {
        self.admit(cx, address).map(|doubted| doubted.doubted_at = Some(cx.now)).is_some()
    }

    pub fn leave(&mut self) {
        (self.leaving, self.stirred) = (true, true);
    }

    /// What to tell the others, who may have to stand in.
    pub fn doubts(&self) -> Vec<Doubt> {
        let unusable = self.iter().filter(|(_, neighbour)| !neighbour.takes_copies());
        let own = self.leaving.then_some(Doubt { member: self.own, chunk: None });
        let others = unusable.map(|(address, n)| Doubt { member: *address, chunk: n.unproved });
        own.into_iter().chain(others).take(MAX_DOUBTS).collect()
    }

    pub fn is_adult(&self) -> bool {
        self.adult_since.is_some()
    }

    /// Whether the node is a holder or spare of `chunk`, or will be once it is promoted.
    pub fn is_keeper(&self, chunk: &Address) -> bool {
        self.duty.covers(chunk)
    }

    pub fn is_reconciled(&self) -> bool {
        self.reconciled
    }

    /// Whether it knows of every chunk in its share, and none of their sources has fallen silent.
    pub fn is_informed(&self) -> bool {
        self.reconciled && self.table.values().all(|n| n.answers() || !n.close)
    }

    /// All that the node may want.
    pub fn share(&self) -> &Share {
        &self.share
    }

    /// The node's share by membership alone.
    pub fn duty(&self) -> &Share {
        &self.duty
    }

    /// The share of another adult, by membership alone.
    pub fn duty_of(&self, cx: &Context, other: Address) -> Share {
        Share::new(other, cx.section.prefix(), cx.section.adults().map(|(a, _)| a), self.copies)
    }

    pub fn grown_at(&self) -> Generation {
        self.grown_at
    }

    /// **The rule for keeping.** Gives a function that counts the usable adults that are closer to
    /// a chunk than this node, if they are few enough for the node to want it.
    pub fn wants(&self) -> impl Fn(&Address, &Known) -> Option<usize> {
        let counts = |n: &Neighbour| self.is_adult() && n.is_sound() && n.full;
        let full: Vec<_> = self.iter().filter(|(_, neighbour)| counts(neighbour)).collect();
        move |chunk, known| {
            let usable = |(address, full): &&(&Address, &Neighbour)| {
                (!full.heard || known.claims & full.flag != 0)
                    && address.distance(chunk) < self.own.distance(chunk)
            };
            let rank = self.share.rank(chunk)? + full.iter().filter(usable).count();
            (rank < self.copies).then_some(rank)
        }
    }

    /// Whether the node would not want `chunk` if those who have lately gone came back.
    pub fn is_reserved(&self, chunk: &Address) -> bool {
        !self.patient.covers(chunk)
    }

    /// When [`Self::review`] is next due, apart from changes of the section.
    pub fn review_at(&self) -> Option<Time> {
        if self.stirred { Some(Time::default()) } else { self.away.values().min().copied() }
    }

    /// Works the node's place out afresh. Says whether there is reason to ask all neighbours.
    pub fn review(&mut self, cx: &Context, catalog: &mut Catalog) -> bool {
        let stirred = std::mem::take(&mut self.stirred);
        let replaced = |address: &Address, neighbour: &Neighbour| {
            let member = cx.section.members.get(address).filter(|m| m.role == Role::Adult);
            cx.section.prefix().covers(address)
                && member.is_none_or(|m| m.key != neighbour.peer.key)
        };
        let orphans = catalog.orphans();
        self.dismiss(catalog, replaced);
        // Others may have got a chunk from its last known source, or be a leaver's heirs.
        let bequeathed = cx.section.bequeathed(self.duty.prefix());
        let has_moved = catalog.orphans() > orphans || bequeathed > Some(self.grown_at);
        let has_forgotten = catalog.shed(self.flags(Neighbour::is_sound));
        let grown = self.measure(cx, has_moved || has_forgotten);
        self.choose(cx, catalog);
        catalog.forget(|chunk, _| !self.share.covers(chunk));
        self.check_reconciled();
        grown || stirred
    }

    /// Finds the shares, and says whether the neighbours must be heard anew.
    fn measure(&mut self, cx: &Context, has_lost_track: bool) -> bool {
        let prefix = cx.section.prefix();
        let adults = || cx.section.adults().map(|(address, _)| address);
        let own = cx.member().filter(|member| member.role == Role::Adult);
        let promoted = std::mem::replace(&mut self.adult_since, own.map(|member| member.since))
            != self.adult_since;
        // A newcomer or a leaver goes by membership alone: it stands in for nobody.
        let passes = |address: &Address, test: fn(&Neighbour) -> bool| {
            own.is_none() || self.leaving || self.table.get(address).is_none_or(test)
        };
        let present: BTreeSet<_> =
            adults().filter(|a| passes(a, Neighbour::is_sound)).copied().collect();
        let usable: Vec<_> = adults().filter(|a| passes(a, Neighbour::takes_copies)).collect();
        for gone in self.present.difference(&present) {
            self.away.insert(*gone, cx.now + RETURN_WAIT);
        }
        self.away.retain(|a, until| *until > cx.now && prefix.covers(a) && !present.contains(a));
        self.present = present;

        let duty = Share::new(self.own, prefix, adults(), self.copies);
        let share = Share::new(self.own, prefix, usable.iter().copied(), self.copies);
        let hoped = usable.into_iter().chain(self.away.keys());
        self.patient = Share::new(self.own, prefix, hoped, self.copies);
        let gained = promoted || has_lost_track || duty.may_exceed(&self.duty);
        let grown = gained || share.may_exceed(&self.share);
        (self.duty, self.share) = (duty, share);
        self.reconciled &= !gained;
        if grown {
            self.grown_at = cx.section.generation;
            self.table.values_mut().for_each(|neighbour| neighbour.heard = false);
        }
        grown
    }

    /// Decides who is kept in view.
    fn choose(&mut self, cx: &Context, catalog: &mut Catalog) {
        let by_age: Vec<_> = cx.section.adults().map(|(a, member)| (*a, member.since)).collect();
        let usable = |address: &_| self.is_usable(address);
        let (takers, idle): (Vec<_>, Vec<_>) = by_age.iter().map(|(a, _)| *a).partition(usable);
        let stays = |address: &Address| *address != self.own || !self.leaving;
        let takers: Vec<_> = takers.into_iter().filter(stays).map(|address| (address, 0)).collect();
        // Those that take no copies stay in view, so that their recovery is noticed.
        let close = [companions(&self.own, &takers, self.copies), idle].concat();
        let mut witnesses = Vec::new();
        if self.is_adult() && !self.reconciled {
            witnesses = match cx.section.bequeathed(self.duty.prefix()) {
                Some(_) => by_age.iter().map(|(address, _)| *address).collect(),
                None => companions(&self.own, &by_age, self.copies),
            };
        }

        let owed = catalog.missing().fold(0, |flags, (_, known)| flags | known.claims);
        let reconciled = self.reconciled;
        self.dismiss(catalog, |address, n| {
            let has_more = owed & n.flag != 0;
            if cx.section.prefix().covers(address) {
                let doubted = n.doubted_at.is_some_and(|at| cx.now - at < DOUBT_LASTS);
                !(close.contains(address) || witnesses.contains(address) || doubted || has_more)
            } else {
                // Split off. Its own section may have removed it, and this one would never hear.
                reconciled && !has_more || n.silent_since.is_some_and(|t| cx.now - t > RETURN_WAIT)
            }
        });
        for address in witnesses.iter().chain(&close) {
            self.admit(cx, *address);
        }
        for (address, neighbour) in &mut self.table {
            let split_off = !cx.section.prefix().covers(address);
            neighbour.close = close.contains(address);
            neighbour.witness = witnesses.contains(address) || split_off && !reconciled;
        }
    }

    fn admit(&mut self, cx: &Context, address: Address) -> Option<&mut Neighbour> {
        if address != self.own && !self.table.contains_key(&address) {
            let adult = cx.section.members.get(&address).filter(|m| m.role == Role::Adult)?;
            let neighbour = Neighbour {
                peer: cx.book.peer(adult.key),
                flag: Flags::checked_shl(1, self.flags(|_| true).trailing_ones())?,
                close: false,
                witness: false,
                heard: false,
                silent_since: None,
                failing: false,
                unproved: None,
                full: false,
                leaving: false,
                proved_at: cx.now,
                doubted_at: None,
            };
            self.table.insert(address, neighbour);
        }
        self.table.get_mut(&address)
    }

    fn dismiss(&mut self, catalog: &mut Catalog, goes: impl Fn(&Address, &Neighbour) -> bool) {
        let gone = self.table.extract_if(.., |address, neighbour| goes(address, neighbour));
        let flags = gone.fold(0, |flags, (_, neighbour)| flags | neighbour.flag);
        if flags != 0 {
            catalog.disclaim_all(flags, Prefix::ROOT);
        }
    }

    fn check_reconciled(&mut self) {
        // A full table may have left a witness out.
        self.reconciled |= self.is_adult()
            && self.table.len() < Flags::BITS as usize
            && self.table.values().all(|neighbour| neighbour.heard || !neighbour.witness);
    }
}
