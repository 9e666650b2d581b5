//! A member's place among the adults: its share, whom it shares it with, and which of them
//! are usable.

use std::collections::BTreeMap;
use std::time::Duration;

use super::catalog::{Catalog, Known};
use super::flags::{Flag, Flags};
use super::verdict::LONGEST_ROUND_TRIP;
pub use super::verdict::Neighbour;
use crate::abroad::{Abroad, COPIES_ABROAD};
use crate::history::{Generation, Role, State};
use crate::io::{Context, time_under};
use crate::network::HOLDERS;
use crate::share::{Place, Share, overlapping_adults};
use crate::wire::custody::Suspicion;
use crate::{Address, Prefix, PublicKey, Radius, Time};

/// How long an adult that is no neighbour is kept in view after someone has suspected it.
const SUSPICION_LASTS: Duration = Duration::from_secs(90);
/// A neighbour that has been silent for this long should have been removed.
const OVERDUE: Duration = Duration::from_secs(60);
/// The most suspicions in one message: one for each member of the largest section. With fewer,
/// the dead of a section without a quorum would take them all, and nobody would hear who is full.
pub const MAX_SUSPICIONS: usize = State::CROWDED_AT;
/// A leaver that goes soon would only have to hand over what it had fetched in another's place. One that
/// is still here at the first round after this may wait long, and nobody else may be left to stand in.
const LEAVER_STANDS_IN_AFTER: Duration = Duration::from_secs(40);
/// The most leavers that another stands in for: as many as may lie. With no limit, each of many would
/// fetch every new chunk before it had heard that the others have it.
const FALSE_LEAVERS: usize = 3;

/// The node's widest radius, and each doubted neighbour with whether it is abroad.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Doubts(Radius, Vec<(Address, Radius, Flag, bool)>);

#[derive(Clone, Debug)]
pub struct Neighbours {
    own: Address,
    copies: usize,
    abroad: Abroad,
    table: BTreeMap<Address, Neighbour>,
    /// See [`Neighbour::least_round_trip`].
    least_round_trip: Duration,
    /// The generation that gave this node its radius as an adult, if it is one.
    adult_since: Option<Generation>,
    /// An adult's signed radius, or the one that a newcomer aims at.
    radius: Radius,
    /// The radius that suits its disk.
    aim: Radius,
    /// The addresses for which the signed state makes this node a keeper.
    assigned_share: Share,
    /// The addresses for which it is a keeper if only the usable adults are counted, within the
    /// larger of `radius` and `aim`. This is wider while it stands in for others.
    share: Share,
    /// What is left of `share` once all newcomers are adults, if there are any.
    settled_share: Option<Share>,
    /// A newcomer's section and radius, and all that `share` has counted since the last hearing began.
    heard_among: (Prefix, Radius, Vec<Place>),
    /// How often all neighbours have had to be heard anew.
    pub hearings: u64,
    leaving: bool,
    /// The first refresh at which it was leaving, and whether that is long ago.
    leaving_since: Option<Time>,
    lingers: bool,
    /// Whether it lingers where too few stay to be a chunk's holders. A liar can say that it is leaving,
    /// and only a leaver is left to stand in for it then.
    doubts_leavers: bool,
    /// Whether a verdict has changed since the last refresh, and whether one has changed for the worse.
    dirty: bool,
    has_news: bool,
}

impl Neighbours {
    /// The place of a node that knows nobody yet, until [`Self::refresh`].
    pub fn new(cx: &Context) -> Self {
        let (copies, radius) = (cx.network.params().copies(), Radius::UNLIMITED);
        let nowhere = Prefix::of(&cx.address, Prefix::MAX_DEPTH);
        let nothing = Share::new((cx.address, radius), nowhere, [], copies);
        Self {
            own: cx.address,
            copies,
            abroad: Abroad::default(),
            table: BTreeMap::new(),
            least_round_trip: Duration::ZERO,
            adult_since: None,
            radius,
            aim: radius,
            assigned_share: nothing.clone(),
            share: nothing,
            settled_share: None,
            heard_among: (nowhere, radius, Vec::new()),
            hearings: 0,
            leaving: false,
            leaving_since: None,
            lingers: false,
            doubts_leavers: false,
            dirty: true,
            has_news: false,
        }
    }

    /// Allows for the queues under a limit of `rate` bytes a second.
    pub fn with_limit(self, rate: Option<u64>) -> Self {
        /// A short message from each member of a section.
        const QUEUED_BYTES: u64 = 32_000;
        Self { least_round_trip: time_under(rate, (QUEUED_BYTES, LONGEST_ROUND_TRIP)), ..self }
    }

    /// What a list or a new chunk may take to arrive under the owner's limit. A node that gave its neighbours
    /// less would look into each delay, and that takes the links for longer still.
    pub fn transfer_time(&self) -> Duration {
        self.least_round_trip * 20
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

    /// The silent neighbours that the elders should have removed by now.
    pub fn overdue(&self, now: Time) -> Vec<Address> {
        let is_overdue = |n: &Neighbour| n.silent_since.is_some_and(|since| now - since >= OVERDUE);
        self.iter().filter(|(_, n)| is_overdue(n)).map(|(address, _)| *address).collect()
    }

    /// An adult that is not in view is taken to be usable.
    pub fn is_usable(&self, adult: &Address) -> bool {
        self.get(adult).is_none_or(Neighbour::takes_copies)
    }

    /// Whether an adult is taken to have all its chunks, without a look at them.
    fn is_relied_on(&self, adult: &Address) -> bool {
        self.get(adult).is_none_or(|n| n.takes_copies() && !n.is_doubted())
    }

    /// Whether the neighbour's copies are ahead of this node's. Leavers count each other, or each of
    /// many would fetch the chunks of all.
    fn counts(&self, n: &Neighbour) -> bool {
        n.copies_count() || self.leaving && n.serves()
    }

    /// Whether the share is worked out as if the neighbour had all its chunks.
    fn has_all(&self, n: &Neighbour) -> bool {
        self.counts(n) && !n.full && !n.is_doubted()
    }

    /// The other holders of `chunk` that lack it, have no room for so many `bytes` from a publisher,
    /// and may be unable to make any.
    ///
    /// Where radii can shrink, none counts. The elders there demote a holder that goes on refusing,
    /// so two liars could have an honest one demoted.
    pub fn holders_without_room(
        &self,
        cx: &Context,
        catalog: &Catalog,
        (chunk, bytes): (&Address, u64),
    ) -> Vec<Address> {
        let has = |n: &Neighbour| catalog.get(chunk).is_some_and(|known| known.claims.has(n.flag));
        let lacks_room = |n: &Neighbour| n.room < bytes && n.copies_count() && !has(n);
        if !self.table.values().any(lacks_room) || !cx.section.is_tight(cx.network.params()) {
            return Vec::new();
        }
        let holders = cx.section.holders(chunk).into_iter().map(|(holder, _)| holder);
        holders.filter(|holder| self.get(holder).is_some_and(lacks_room)).collect()
    }

    pub fn is_leaver(&self, adult: &Address) -> bool {
        self.get(adult).is_some_and(|neighbour| neighbour.leaving)
    }

    pub fn with_key(&self, key: &PublicKey) -> Option<(&Address, &Neighbour)> {
        self.iter().find(|(_, neighbour)| neighbour.peer.key == *key)
    }

    /// No flag for one that is not in view.
    pub fn flag(&self, address: &Address) -> Option<Flag> {
        self.get(address).map(|neighbour| neighbour.flag)
    }

    pub fn flags(&self, chosen: impl Fn(&Neighbour) -> bool) -> Flags {
        self.table.values().filter(|n| chosen(n)).map(|n| n.flag).collect()
    }

    /// Records something that has been found out about a neighbour.
    pub fn note(&mut self, address: &Address, change: impl FnOnce(&mut Neighbour)) {
        let Some(neighbour) = self.table.get_mut(address) else { return };
        let before = (neighbour.verdict(), neighbour.full);
        change(neighbour);
        self.dirty |= before != (neighbour.verdict(), neighbour.full);
        self.has_news |= neighbour.verdict() < before.0;
    }

    /// Takes a suspected adult into view, if it still is an adult.
    pub fn suspect(&mut self, cx: &Context, address: Address) -> bool {
        self.admit(cx, address).map(|n| n.watched_until = cx.now + SUSPICION_LASTS).is_some()
    }

    pub fn leave(&mut self) {
        if !std::mem::replace(&mut self.leaving, true) {
            (self.dirty, self.has_news) = (true, true);
        }
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving
    }

    /// The adults that this node finds unusable, itself included if it is leaving. Its neighbours
    /// are told, as they may have to stand in for them.
    pub fn suspicions(&self) -> Vec<Suspicion> {
        let unusable = self.iter().filter(|(_, neighbour)| !neighbour.takes_copies());
        let own = self.leaving.then_some(Suspicion { member: self.own, chunk: None });
        let others = unusable.map(|(address, n)| Suspicion { member: *address, chunk: n.unproved });
        // Only what it has seen itself, or a false report would go round for ever.
        let shirkers = self.iter().filter(|(_, n)| n.is_doubted() && n.shirked.is_some());
        let shirkers =
            shirkers.map(|(address, n)| Suspicion { member: *address, chunk: n.shirked });
        own.into_iter().chain(others).chain(shirkers).collect()
    }

    pub fn is_adult(&self) -> bool {
        self.adult_since.is_some()
    }

    /// Whether the node is a holder or spare of `chunk`, or will be once it is promoted.
    pub fn is_keeper(&self, chunk: &Address) -> bool {
        self.assigned_share.covers(chunk)
    }

    pub fn radius(&self) -> Radius {
        self.radius
    }

    pub fn aim(&self) -> Radius {
        self.aim
    }

    /// Whether `chunk` is in the radius that an adult aims at, and not in the one that it has.
    pub fn is_growing_into(&self, chunk: &Address) -> bool {
        self.aim.covers(&self.own, chunk) && !self.radius.covers(&self.own, chunk)
    }

    pub fn set_aim(&mut self, aim: Radius) {
        let least = if self.is_adult() { self.radius } else { aim.min(self.aim) };
        self.dirty |= aim.max(least) != self.aim.max(least);
        self.aim = aim;
    }

    /// All that the node may want.
    pub fn share(&self) -> &Share {
        &self.share
    }

    /// Whether the node, at this `rank`, wants `chunk` only until all newcomers are adults, and is no holder
    /// of it while the leavers are still here.
    pub fn is_passing(&self, chunk: &Address, known: &Known, rank: usize) -> bool {
        let leavers = self.iter().filter(|it| {
            let is_left_out = self.stands_in() && it.1.serves() && !self.counts(it.1);
            is_left_out && known.claims.has(it.1.flag) && self.is_behind(chunk, *it)
        });
        self.is_unsettled(chunk) && rank + leavers.count() >= HOLDERS
    }

    /// Whether there are newcomers, and the node is no keeper of `chunk` once they are all adults.
    pub fn is_unsettled(&self, chunk: &Address) -> bool {
        self.settled_share.as_ref().is_some_and(|share| !share.covers(chunk))
    }

    /// The node's share by the signed state alone.
    pub fn assigned_share(&self) -> &Share {
        &self.assigned_share
    }

    /// The same for another adult.
    pub fn assigned_share_of(&self, cx: &Context, other: Address) -> Share {
        let radius = cx.section.members.get(&other).map(|member| member.radius).unwrap_or_default();
        Share::assigned(cx, (other, radius), self.copies)
    }

    /// **The rule for fetching.** Gives a function that counts the usable adults that are ahead of
    /// this node in a chunk's order, if they are few enough for the node to want it.
    pub fn wants(&self) -> impl Fn(&Address, &Known) -> Option<usize> {
        self.ranks(false)
    }

    /// Gives a function that says whether the node wants a chunk as a holder only because it doubts
    /// some adult, for a larger radius, or as a leaver that stands in. That is as little pressing as a spare.
    pub fn can_wait(&self) -> impl Fn(&Address, &Known) -> bool {
        let trusting = self.table.values().any(Neighbour::is_doubted).then(|| self.ranks(true));
        move |chunk, known| {
            let rank = trusting.as_ref().map_or(Some(0), |rank| rank(chunk, known));
            let rank = if self.lingers { self.assigned_share.rank(chunk) } else { rank };
            self.is_growing_into(chunk) || rank.is_none_or(|rank| rank >= HOLDERS)
        }
    }

    /// Gives a function that says whether a chunk is in the share, other than by a doubt that its
    /// claims have settled. Or else false reports would make extra copies take the room of spares.
    pub fn keeps(&self) -> impl Fn(&Address, &Known) -> bool {
        let doubted =
            Vec::from_iter(self.iter().filter(|(_, n)| self.stands_in() && n.is_doubted()));
        move |chunk, known| {
            let has = |it: &&(&Address, &Neighbour)| {
                known.claims.has(it.1.flag) && self.is_behind(chunk, **it)
            };
            let ahead = || doubted.iter().filter(has).map(|(address, _)| *address);
            self.share.rank_near(chunk).is_some_and(|rank| rank + ahead().count() < self.copies)
                || self.keeps_abroad(chunk, ahead())
        }
    }

    /// All that [`Self::keeps`] goes by, other than the share.
    pub fn doubts(&self) -> Doubts {
        let doubted = self.iter().filter(|(_, n)| self.stands_in() && n.is_doubted());
        let doubted = doubted.map(|(at, n)| (*at, n.radius, n.flag, self.abroad.has(at)));
        Doubts(self.radius.max(self.aim), doubted.collect())
    }

    /// Whether the node keeps a copy of `chunk` abroad, with these adults `ahead` that the share leaves out.
    fn keeps_abroad<'a>(&self, chunk: &Address, ahead: impl Iterator<Item = &'a Address>) -> bool {
        let ahead = ahead.filter(|adult| self.abroad.has(adult));
        self.share.rank_abroad(chunk).is_some_and(|rank| rank + ahead.count() < COPIES_ABROAD)
    }

    fn is_behind(&self, chunk: &Address, (address, other): (&Address, &Neighbour)) -> bool {
        other.radius.order(address, chunk) < self.radius.max(self.aim).order(&self.own, chunk)
    }

    /// The share leaves out the full and the doubted. This counts them for the chunks that they have,
    /// and the doubted for all if it `trusts` them. A few doubted leavers do not count for what they lack.
    fn ranks(&self, trusts: bool) -> impl Fn(&Address, &Known) -> Option<usize> {
        let counts =
            |n: &Neighbour| self.stands_in() && (self.counts(n) && n.full || n.is_doubted());
        let full: Vec<_> = self.iter().filter(|(_, neighbour)| counts(neighbour)).collect();
        let is_suspect =
            |n: &Neighbour| self.doubts_leavers && n.leaving && n.heard && self.has_all(n);
        let leavers = Vec::from_iter(self.iter().filter(|(_, neighbour)| is_suspect(neighbour)));
        move |chunk, known| {
            let lacks = |it: &&(&Address, &Neighbour)| {
                !known.claims.has(it.1.flag) && self.is_behind(chunk, **it)
            };
            let usable = |(address, full): &&(&Address, &Neighbour)| {
                (!full.heard || known.claims.has(full.flag) || trusts && full.is_doubted())
                    && self.is_behind(chunk, (address, full))
            };
            let ahead = || full.iter().filter(usable).map(|(address, _)| *address);
            let near = self.share.rank_near(chunk).map(|rank| {
                let false_leavers = leavers.iter().filter(lacks).take(FALSE_LEAVERS);
                (rank + ahead().count()).saturating_sub(false_leavers.count())
            });
            let far = || self.keeps_abroad(chunk, ahead()).then_some(HOLDERS);
            near.filter(|rank| *rank < self.copies).or_else(far)
        }
    }

    /// Whether this node fetches chunks in the place of unusable adults. A newcomer, or a node
    /// that has just begun to leave, does not: it goes by the signed state alone.
    pub fn stands_in(&self) -> bool {
        self.is_adult() && (!self.leaving || self.lingers)
    }

    /// Whether [`Self::refresh`] is due, apart from changes of the section.
    pub fn is_dirty(&self) -> bool {
        self.dirty
    }

    /// Works the node's place out afresh, `with_newcomers` if they are expected to be adults soon.
    /// Says whether there is reason to ask all neighbours.
    pub fn refresh(&mut self, cx: &Context, catalog: &mut Catalog, with_newcomers: bool) -> bool {
        self.dirty = false;
        // The others may have to stand in for a neighbour, but need no newcomer to tell them.
        let has_news = std::mem::take(&mut self.has_news) && self.is_adult();
        let replaced = |address: &Address, neighbour: &Neighbour| {
            !cx.section.is_adult(address) || !cx.section.is_member(address, &neighbour.peer.key)
        };
        let orphans = catalog.orphans();
        self.dismiss(catalog, replaced);
        // If the last known source of a missing chunk has gone, the others must be asked again: one
        // of them may have fetched it meanwhile.
        let has_moved = catalog.orphans() > orphans;
        let has_forgotten = catalog.shed(&self.flags(Neighbour::copies_count));
        let (has_grown, is_unknown) = self.measure(cx, with_newcomers);
        let is_unknown = is_unknown || has_moved || has_forgotten;
        self.hearings += u64::from(is_unknown);
        for (address, neighbour) in &mut self.table {
            neighbour.radius = cx.section.members[address].radius;
            neighbour.heard &= !is_unknown;
        }
        self.choose(cx, catalog);
        catalog.forget(|chunk, _| !self.share.covers(chunk));
        has_grown || is_unknown || has_news
    }

    /// Finds the shares, and says whether the node may want more than before, and whether it must hear of that.
    fn measure(&mut self, cx: &Context, with_newcomers: bool) -> (bool, bool) {
        let own = cx.member().filter(|member| member.role == Role::Adult);
        let since = own.map(|member| member.since);
        let has_changed = std::mem::replace(&mut self.adult_since, since) != since;
        if has_changed {
            self.aim = own.map_or(Radius::UNLIMITED, |member| member.radius);
        }
        self.radius = own.map_or(self.aim, |member| member.radius);
        if self.leaving {
            let since = *self.leaving_since.get_or_insert(cx.now);
            self.lingers = cx.now - since >= LEAVER_STANDS_IN_AFTER;
            let stay =
                cx.section.adults().filter(|(at, _)| **at != self.own && self.is_relied_on(at));
            self.doubts_leavers = self.lingers && self.is_adult() && stay.count() < HOLDERS;
        }
        self.abroad = cx.section.abroad(cx.notices);
        let prefix = cx.section.prefix();
        let newcomers = cx.section.members.iter().filter(|(_, it)| it.role != Role::Adult);
        let newcomers = Vec::from_iter(newcomers.map(|(address, it)| (*address, it.radius)));
        let mut usable = Vec::from_iter(cx.section.places());
        usable.retain(|(at, _)| !self.stands_in() || self.get(at).is_none_or(|n| self.has_all(n)));
        let all = [&usable[..], &newcomers].concat();
        let mut usable = if with_newcomers { all.clone() } else { usable };
        let copies = self.copies.max(if self.doubts_leavers { HOLDERS + FALSE_LEAVERS } else { 0 });
        let widest = self.radius.max(self.aim);
        let among =
            |others| Share::with_abroad((self.own, widest), prefix, others, copies, &self.abroad);
        let share = among(usable.clone());
        self.settled_share = (!newcomers.is_empty()).then(|| among(all));
        self.assigned_share = Share::assigned(cx, (self.own, self.radius), self.copies);
        let before = std::mem::replace(&mut self.share, share);
        // After a promotion or a change of radius it asks everyone again. Chunks that were written
        // while it was fetching have not been offered to it, as it was not yet their keeper.
        let has_grown = has_changed || self.share.may_exceed(&before);
        // A newcomer has heard of all that it would hold until more adults have gone than there are
        // spares. If it began anew at each departure, churn could keep it waiting for ever.
        let (section, radius, others) = &self.heard_among;
        let is_gone = |was: &&Place| !usable.iter().any(|it| it.0 == was.0 && it.1 >= was.1);
        let is_near = || others.iter().filter(is_gone).count() <= self.copies - HOLDERS;
        let is_same = !has_changed && *section == prefix && widest <= *radius;
        let is_unknown = has_grown && (self.is_adult() || !is_same || !is_near());
        if is_unknown {
            self.heard_among.2.clear();
        }
        // It forgets what has left its share, so the narrowest since then is what it knows.
        usable.retain(|place| !self.heard_among.2.contains(place));
        usable.append(&mut self.heard_among.2);
        self.heard_among = (prefix, widest, if self.is_adult() { Vec::new() } else { usable });
        (has_grown, is_unknown)
    }

    /// Decides who is kept in view. That can be every adult: one that is alone in its half of the
    /// section shares chunks with all of the other half.
    fn choose(&mut self, cx: &Context, catalog: &mut Catalog) {
        let (mut takers, idle): (Vec<_>, Vec<_>) =
            cx.section.places().partition(|(adult, _)| self.is_relied_on(adult));
        takers.retain(|(adult, _)| *adult != self.own || !self.leaving);
        let mut close =
            overlapping_adults(&self.own, cx.section.prefix(), &takers, self.copies, &self.abroad);
        // Those that take no copies stay in view, so that their recovery is noticed.
        close.extend(idle.into_iter().map(|(adult, _)| adult));
        close.sort_unstable_by_key(|adult| adult.distance(&self.own));

        let owed = Flags::union(catalog.missing().map(|(_, known)| &known.claims));
        self.dismiss(catalog, |address, n| {
            !(close.contains(address) || cx.now < n.watched_until || owed.has(n.flag))
        });
        for address in &close {
            self.admit(cx, *address);
        }
        self.table.iter_mut().for_each(|(address, n)| n.close = close.contains(address));
    }

    fn admit(&mut self, cx: &Context, address: Address) -> Option<&mut Neighbour> {
        if address != self.own && !self.table.contains_key(&address) {
            let adult = cx.section.members.get(&address).filter(|m| m.role == Role::Adult)?;
            let taken = self.flags(|_| true);
            let flag = (0..=u16::MAX).map(Flag).find(|flag| !taken.has(*flag))?;
            let neighbour = Neighbour::new(cx.now, cx.book.peer(adult.key), adult.radius, flag);
            let least_round_trip = self.least_round_trip;
            self.table.insert(address, Neighbour { least_round_trip, ..neighbour });
        }
        self.table.get_mut(&address)
    }

    fn dismiss(&mut self, catalog: &mut Catalog, goes: impl Fn(&Address, &Neighbour) -> bool) {
        let gone = self.table.extract_if(.., |address, neighbour| goes(address, neighbour));
        let flags = Flags::from_iter(gone.map(|(_, neighbour)| neighbour.flag));
        if !flags.is_empty() && catalog.dismiss(&flags) {
            self.table.values_mut().for_each(|neighbour| neighbour.heard = false);
        }
    }
}
