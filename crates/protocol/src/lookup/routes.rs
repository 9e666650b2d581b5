//! A node's live leads for each bit of its prefix.
//!
//! For each bit there is a *bucket*: the addresses that share the bits before it with the node,
//! and differ in that one. Any node in it is at least one bit closer to every address in it, so
//! one live contact reaches any section in as many hops as a prefix has bits, and mostly fewer.
//!
//! A bucket has a few *routes*. Each aims at a random address in the bucket, and is checked by
//! asking its lead for leads to that aim. A closer one takes over once it has answered too, so
//! leads spread evenly over the bucket instead of piling onto the network's first nodes. A route
//! whose lead is silent starts again from a member of the section or from another route. It keeps
//! the silent lead until it has a better one, or a partition would leave nobody to call afterwards.
//!
//! Routes are checked in turn, at one rate however many there are, and sooner when the node's own
//! section shows that members come and go fast, though never all at once. Leads are taken only from
//! nodes that were asked, so a stranger cannot plant one, and a lying lead can pass on only its
//! own route or one that has no live lead.
//!
//! Each route also has a *reserve* of a few more nodes, which costs no call while its lead answers.
//! It is stored too, as a section that has dwindled has no other members to ask.
//!
//! A whole section can still lose a bucket, if every node that it knew there goes at once. The
//! bucket's new nodes then still call *us*. So the node asks such a caller to prove a section in
//! the bucket ([`Routes::lost`]), and takes leads from the proved members and not from the caller.

use std::time::Duration;

use super::walk::CALL_TIMEOUT;
use crate::contact::{Book, Lead};
use crate::disk::{DiskOp, Record};
use crate::history::{Mark, Section};
use crate::io::{CallId, CallResult, Context, back_off};
use crate::wire::{Reply, Request, Response};
use crate::{Address, Prefix, Time};

/// At 4% churn an hour, all three are dead together about once in a million lookups.
const ROUTES_PER_BIT: usize = 3;
/// With the leads, a bucket then has up to 21 nodes: as many as a section has when it merges.
const RESERVE_PER_ROUTE: usize = 6;
/// The time between checks. Each may cost both ends a new connection, or 0.06% of a core in all.
const CHECK_EVERY: Duration = Duration::from_secs(15);
/// Under heavy churn, each route is checked at least this often in a node's lifetime.
const CHECKS_PER_LIFETIME: u32 = 8;
/// But those with a live lead take turns. When a zone goes, they are all due at once in every node,
/// and so many handshakes would starve the machines just as they must repair.
const CHECK_AT_MOST_EVERY: Duration = Duration::from_secs(5);
/// Between any two checks. That is a moment, unless the network is starved.
const ROUND_TRIPS_APART: u32 = 4;
/// The first pause of a route without a live lead. It doubles, up to the route's usual turn.
const RETRY_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug)]
struct Route {
    bucket: Prefix,
    aim: Address,
    /// In the bucket.
    lead: Option<Lead>,
    /// Whether the lead has not been found silent.
    live: bool,
    /// A node that is said to be closer to the aim, and is asked next.
    closer: Option<Lead>,
    /// Another node of the bucket from the lead's last answer, asked first if the lead falls silent.
    standby: Option<Lead>,
    /// More nodes of the bucket, the latest heard of first. Silence drops none: it may be a partition.
    reserve: Vec<Lead>,
    /// Checks since the route last had a live lead.
    tries: u32,
    due: Time,
    call: Option<(CallId, Lead)>,
}

impl Route {
    /// Puts those of `leads` that are in the bucket in the reserve, and says whether any is new.
    fn remember(&mut self, leads: &[Lead]) -> bool {
        let mut is_new = false;
        for lead in leads.iter().filter(|lead| self.bucket.covers(&lead.address)) {
            is_new |= !self.reserve.contains(lead);
            self.reserve.retain(|old| old.address != lead.address);
            self.reserve.insert(0, lead.clone());
        }
        self.reserve.truncate(RESERVE_PER_ROUTE);
        is_new
    }
}

/// The way from one node to every other section.
#[derive(Debug)]
pub struct Routes {
    /// [`ROUTES_PER_BIT`] for each bit, in order.
    routes: Vec<Route>,
    /// From the last run, until the node has a prefix to sort them by.
    saved: Vec<Lead>,
    due: Option<Time>,
    /// When a live lead may next be checked.
    next_check: Time,
    /// When anyone may.
    next_call: Time,
    /// When a caller may next be asked the way.
    next_appeal: Time,
    rng: fastrand::Rng,
}

impl Routes {
    /// Starts from the last [`Record::Leads`].
    pub fn new(saved: Vec<Lead>, rng: fastrand::Rng) -> Self {
        let (routes, due, next_check, next_call, next_appeal) = Default::default();
        Self { routes, saved, due, next_check, next_call, next_appeal, rng }
    }

    /// Follows splits and merges. The members of `before` that a split has taken away are the
    /// first leads into their side, so the book must still know them.
    pub fn handle_section(&mut self, cx: &mut Context, before: Option<&Section>) {
        let count = usize::from(cx.section.prefix().depth()) * ROUTES_PER_BIT;
        if count != self.routes.len() {
            self.resize(cx, count, before);
        } else if let Some(before) = before {
            let gone = before.members.keys().filter(|at| !cx.section.members.contains_key(at));
            let lifetimes = gone.count() as f32 / before.members.len().max(1) as f32;
            let aged = (self.turn() * CHECKS_PER_LIFETIME).mul_f32(lifetimes);
            for route in self.routes.iter_mut().filter(|route| route.live) {
                route.due = route.due.min(cx.now + (route.due - cx.now).saturating_sub(aged));
            }
        }
        self.schedule();
    }

    fn resize(&mut self, cx: &mut Context, count: usize, before: Option<&Section>) {
        self.routes.truncate(count);
        let parted = before.into_iter().flat_map(|section| section.adults());
        let mut known: Vec<_> = parted.filter_map(|(a, m)| Lead::to(*a, &m.key, cx.book)).collect();
        self.rng.shuffle(&mut known);
        // In the stored order, which has the leads before the reserves.
        known.append(&mut self.saved);
        let first_new = self.routes.len();
        for index in first_new..count {
            let bit = (index / ROUTES_PER_BIT) as u8;
            let bucket = Prefix::of(&cx.address.flip(bit), bit + 1);
            let lead = known.extract_if(.., |lead| bucket.covers(&lead.address)).next();
            let pause = match lead {
                Some(_) => (CHECK_EVERY * count as u32).mul_f32(self.rng.f32()),
                // The first answer usually fills the whole bucket.
                None => 2 * RETRY_AFTER * (index % ROUTES_PER_BIT) as u32,
            };
            let (aim, live, due) = (self.address_in(bucket), lead.is_some(), cx.now + pause);
            self.routes.push(Route {
                bucket,
                aim,
                lead,
                live,
                closer: None,
                standby: None,
                reserve: Vec::new(),
                tries: 0,
                due,
                call: None,
            });
        }
        for route in &mut self.routes[first_new..] {
            let rest = known.extract_if(.., |lead| route.bucket.covers(&lead.address));
            route.reserve = rest.take(RESERVE_PER_ROUTE).collect();
        }
        self.save(cx);
    }

    /// The closest nodes to `target` that this node knows, its section's adults included.
    pub fn leads(&self, section: &Section, book: &Book, target: &Address) -> Vec<Lead> {
        let adults = section.closest(target, Lead::PER_ANSWER).into_iter();
        let mut leads: Vec<_> = adults.filter_map(|(at, key)| Lead::to(at, &key, book)).collect();
        for bucket in self.routes.chunks(ROUTES_PER_BIT) {
            let all_silent = !bucket.iter().any(|route| route.live);
            leads.extend(
                bucket.iter().filter(|r| r.live || all_silent).flat_map(|r| r.lead.clone()),
            );
        }
        leads.extend_from_slice(&self.saved);
        leads.sort_by_key(|lead| lead.address.distance(target));
        leads.dedup();
        leads.truncate(Lead::PER_ANSWER);
        leads
    }

    /// An address in a bucket without any live lead, which a caller from outside the section
    /// should be asked to prove. There is at most one for each usual check.
    pub fn lost(&mut self, now: Time) -> Option<Address> {
        if now < self.next_appeal {
            return None;
        }
        let buckets = self.routes.chunks(ROUTES_PER_BIT);
        let lost = buckets.filter(|bucket| bucket.iter().all(|route| route.tries > 1));
        let aim = self.rng.choice(lost.collect::<Vec<_>>())?[0].aim;
        self.next_appeal = now + CHECK_EVERY;
        Some(aim)
    }

    /// Takes leads from a section that a lookup has just proved, for routes that have no live one.
    pub fn handle_located(&mut self, cx: &Context, section: &Section) {
        let needy = |r: &&mut Route| !r.live && r.bucket.contains(section.prefix());
        for route in self.routes.iter_mut().filter(needy) {
            let member = self.rng.choice(&section.members);
            route.closer = member.and_then(|(address, m)| Lead::to(*address, &m.key, cx.book));
            route.due = cx.now;
        }
        self.schedule();
    }

    /// Whether the call is a route's.
    pub fn awaits(&self, id: CallId) -> bool {
        self.caller(id).is_some()
    }

    /// Takes the result of a check.
    pub fn handle_reply(&mut self, cx: &mut Context, id: CallId, result: CallResult) {
        let Some(index) = self.caller(id) else { return };
        let Some((_, asked)) = self.routes[index].call.take() else { return };
        let changed = match result {
            Ok(Reply { mark, response: Response::Leads(leads) })
                if mark.prefix.covers(&asked.address) =>
            {
                self.answered(cx, index, asked, Lead::screen(leads).collect())
            }
            _ => {
                self.silent(cx.now, index, &asked);
                false
            }
        };
        let (turn, route) = (self.turn(), &mut self.routes[index]);
        route.tries = if route.live { 0 } else { route.tries.saturating_add(1) };
        let pause = if route.live { turn } else { back_off((RETRY_AFTER, turn), route.tries / 2) };
        route.due = cx.now + pause.mul_f32(0.9 + self.rng.f32() / 5.0);
        if changed {
            self.save(cx);
        }
        self.schedule();
    }

    /// Checks the routes whose turn it is. `lag` is what a call takes just now.
    pub fn handle_timeout(&mut self, cx: &mut Context, lag: Duration) {
        while let Some((_, index)) = self.next().filter(|(due, _)| *due <= cx.now) {
            let (whom, route) = (self.whom(cx, index), &mut self.routes[index]);
            self.next_call = cx.now + lag * ROUND_TRIPS_APART;
            if route.live {
                self.next_check = cx.now + CHECK_AT_MOST_EVERY;
            }
            route.due = cx.now + CHECK_EVERY;
            // Having nobody to ask is a failed try too, or a lone member would never appeal.
            route.tries = route.tries.saturating_add(whom.is_none().into());
            route.call = whom.map(|lead| {
                let request = Request::Leads(route.aim);
                (cx.out.call(lead.peer.clone(), Mark::default(), request, CALL_TIMEOUT), lead)
            });
        }
        self.schedule();
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<Time> {
        self.due
    }

    fn whom(&mut self, cx: &Context, index: usize) -> Option<Lead> {
        let route = &mut self.routes[index];
        if route.closer.is_some() || route.live {
            return route.closer.take().or_else(|| route.lead.clone());
        }
        if route.standby.is_some() {
            return route.standby.take();
        }
        let known: Vec<_> = route.lead.iter().chain(&route.reserve).collect();
        let known = self.rng.choice(known).cloned();
        // Mostly a member. But they may all have lost the bucket, or it may have come back.
        let stranger = match self.rng.u8(..4) {
            _ if route.tries < 2 => None,
            0 => known.clone(),
            1 => self.rng.choice(&self.routes).and_then(|other| other.lead.clone()),
            _ => None,
        };
        let member = || {
            let others = cx.section.adults().filter(|(address, _)| **address != cx.address);
            let others: Vec<_> = others.collect();
            let (address, member) = self.rng.choice(others)?;
            Lead::to(*address, &member.key, cx.book)
        };
        stranger.or_else(member).or(known)
    }

    /// Says whether there is anything new to store.
    fn answered(&mut self, cx: &Context, index: usize, asked: Lead, mut leads: Vec<Lead>) -> bool {
        leads.retain(|lead| !cx.section.prefix().covers(&lead.address));
        leads.retain(|lead| self.routes.iter().all(|route| route.lead.as_ref() != Some(lead)));
        self.rng.shuffle(&mut leads);
        let route = &mut self.routes[index];
        let (bucket, aim) = (route.bucket, route.aim);
        let mut changed = false;
        if bucket.covers(&asked.address) {
            changed = route.lead.replace(asked.clone()).as_ref() != Some(&asked);
            route.live = true;
        }
        leads.sort_by_key(|lead| !bucket.covers(&lead.address));
        let closer = |lead: &mut Lead| lead.address.distance(&aim) < asked.address.distance(&aim);
        route.closer = leads.extract_if(.., closer).next();
        route.standby = leads.first().filter(|lead| bucket.covers(&lead.address)).cloned();
        changed |= route.remember(&leads);

        // A node that has just joined takes a member's leads on trust, and checks them in turn.
        let (turn, mut spare) = (self.turn(), leads.into_iter());
        let unfilled = |r: &&mut Route| r.bucket == bucket && r.lead.is_none();
        for route in self.routes.iter_mut().filter(unfilled) {
            route.lead = route.closer.take_if(|lead| bucket.covers(&lead.address));
            route.lead = route.lead.take().or_else(|| spare.find(|l| bucket.covers(&l.address)));
            if route.lead.is_some() {
                (route.live, route.due) = (true, cx.now + turn.mul_f32(self.rng.f32()));
                changed = true;
            }
        }
        changed
    }

    /// Nodes fail together, so the death of a lead brings forward the checks of its bucket.
    fn silent(&mut self, now: Time, index: usize, asked: &Lead) {
        let route = &mut self.routes[index];
        if route.live && route.lead.as_ref() == Some(asked) {
            route.live = false;
            let bucket = route.bucket;
            for route in self.routes.iter_mut().filter(|r| r.bucket == bucket && r.live) {
                (route.closer, route.due) = (None, now);
            }
        }
    }

    /// The time between two checks of one route.
    fn turn(&self) -> Duration {
        CHECK_EVERY * self.routes.len() as u32
    }

    fn address_in(&mut self, bucket: Prefix) -> Address {
        let (first, last) = (bucket.first().0, bucket.last().0);
        Address(std::array::from_fn(|i| first[i] | (last[i] & self.rng.u8(..))))
    }

    fn caller(&self, id: CallId) -> Option<usize> {
        self.routes.iter().position(|route| route.call.as_ref().is_some_and(|call| call.0 == id))
    }

    /// When the next check may begin, and whose it is.
    fn next(&self) -> Option<(Time, usize)> {
        let begins = |r: &Route| if r.live { r.due.max(self.next_check) } else { r.due };
        let idle = self.routes.iter().enumerate().filter(|(_, route)| route.call.is_none());
        let first = idle.min_by_key(|(_, route)| (begins(route), route.due));
        first.map(|(index, route)| (begins(route).max(self.next_call), index))
    }

    fn schedule(&mut self) {
        self.due = self.next().map(|(due, _)| due);
    }

    /// Nothing waits for the write: leads are only hints.
    fn save(&self, cx: &mut Context) {
        let reserves = self.routes.iter().flat_map(|route| &route.reserve);
        let leads =
            self.routes.iter().flat_map(|route| &route.lead).chain(reserves).cloned().collect();
        cx.out.disk(DiskOp::Append(vec![Record::Leads(leads)]));
    }
}
