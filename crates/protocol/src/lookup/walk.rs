//! Whom to ask next on the way to an address.
//!
//! A walk starts from *seeds*, which its owner has some reason to believe in, and follows the
//! leads that they give, closest first. Leads are unproved, so a liar can name any number of
//! nodes that seem closer than all honest ones. Each seed's leads therefore form a *trail* of
//! their own, and a trail that is slow or long makes way for the next seed: a liar can waste its
//! own trail, and no other.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use crate::contact::Lead;
use crate::{Address, Peer, Time};

/// A new connection and an answer take four round trips, or 240 ms on a home link.
const HEDGE_AFTER: Duration = Duration::from_millis(500);
/// The same in round trips.
const ROUND_TRIPS: u32 = 8;
/// Lets a page of proof through a busy home uplink. Nobody waits for it, thanks to the hedge.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Time for two or three trails of liars who answer just before each hedge.
const MAX_TIME: Duration = Duration::from_secs(20);
/// Each honest hop gains at least one bit, and 400 sections have nine or ten.
const ASKS_PER_TRAIL: usize = 12;
/// Enough for four wasted trails and a good one.
const MAX_ASKS: usize = 64;

/// A node that is being asked.
#[derive(Clone, Debug)]
pub struct Hop {
    pub peer: Peer,
    /// Counts the seeds, and names the one that this node was reached from.
    pub trail: usize,
}

#[derive(Debug, Default)]
struct Trail {
    /// Not asked yet; the closest last.
    leads: Vec<Lead>,
    asks: usize,
}

/// One bounded search.
#[derive(Debug)]
pub struct Walk {
    target: Address,
    seeds: VecDeque<Peer>,
    trails: Vec<Trail>,
    /// With their reach, or a liar could hide a node by naming it at a wrong one.
    asked: Vec<Peer>,
    asks_left: usize,
    /// The trail that gave leads last.
    hottest: usize,
    asked_at: Time,
    hedge_at: Time,
    deadline: Time,
}

impl Walk {
    pub fn new(now: Time, target: Address, seeds: Vec<Peer>) -> Self {
        Self {
            target,
            seeds: seeds.into(),
            trails: Vec::new(),
            asked: Vec::new(),
            asks_left: MAX_ASKS,
            hottest: 0,
            asked_at: now,
            hedge_at: now + HEDGE_AFTER,
            deadline: now + MAX_TIME,
        }
    }

    /// Lets `peers` be asked a second time.
    pub fn forget(&mut self, peers: &[Peer]) {
        self.asked.retain(|asked| !peers.contains(asked));
    }

    /// Makes `peer` the next seed.
    pub fn prefer(&mut self, peer: Peer) {
        self.seeds.retain(|seed| *seed != peer);
        self.seeds.push_front(peer);
        self.seeds.truncate(MAX_ASKS);
    }

    /// Takes the leads that `hop` gave.
    pub fn learn(&mut self, hop: &Hop, leads: impl IntoIterator<Item = Lead>) {
        let known = &mut self.trails[hop.trail].leads;
        known.extend(Lead::screen(leads).filter(|lead| !self.asked.contains(&lead.peer)));
        known.sort_by_key(|lead| Reverse(lead.address.distance(&self.target)));
        known.drain(..known.len().saturating_sub(ASKS_PER_TRAIL));
        self.hottest = hop.trail;
    }

    /// Whom to ask now that `hop` has answered without success, or has failed.
    pub fn after(&mut self, now: Time, hop: &Hop) -> Option<Hop> {
        let short = self.trails[hop.trail].asks < ASKS_PER_TRAIL;
        short.then(|| self.follow(now, hop.trail)).flatten().or_else(|| self.elsewhere(now))
    }

    /// The next seed; or, when none is left, the best lead of the least used trail.
    pub fn elsewhere(&mut self, now: Time) -> Option<Hop> {
        while let Some(seed) = self.seeds.pop_front() {
            if !self.asked.contains(&seed) {
                self.trails.push(Trail::default());
                return self.visit(now, seed, self.trails.len() - 1);
            }
        }
        let mut trails: Vec<_> = (0..self.trails.len()).collect();
        trails.sort_by_key(|trail| self.trails[*trail].asks);
        trails.into_iter().find_map(|trail| self.follow(now, trail))
    }

    /// Puts the hedge off, and says so, if the last question is not late when each round trip takes
    /// `lag`. Where all are slow, more handshakes make them slower.
    pub fn allow_for(&mut self, now: Time, lag: Duration) -> bool {
        self.hedge_at = self.hedge_at.max(self.asked_at + lag * ROUND_TRIPS);
        self.hedge_at > now
    }

    /// Whom to ask besides those who are late: the next on the trail, and someone off it.
    pub fn hedge(&mut self, now: Time) -> Vec<Hop> {
        self.hedge_at = now + HEDGE_AFTER;
        let short = self.trails.get(self.hottest).is_some_and(|t| t.asks < ASKS_PER_TRAIL);
        let onward = short.then(|| self.follow(now, self.hottest)).flatten();
        onward.into_iter().chain(self.elsewhere(now)).collect()
    }

    /// Counts a further question to `hop`, and says whether it may be put.
    pub fn repeat(&mut self, hop: &Hop) -> bool {
        let trail = &mut self.trails[hop.trail];
        trail.asks += 1;
        trail.asks <= ASKS_PER_TRAIL
    }

    /// `hop` has brought verified progress, which earns it and the walk a fresh start.
    pub fn renew(&mut self, now: Time, hop: &Hop) {
        self.trails[hop.trail].asks = 0;
        (self.hedge_at, self.deadline) = (now + HEDGE_AFTER, now + MAX_TIME);
    }

    /// When to call [`Self::hedge`], unless the walk [`Self::is_over`] by then.
    pub fn due(&self) -> Time {
        self.hedge_at.min(self.deadline)
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.deadline
    }

    fn follow(&mut self, now: Time, trail: usize) -> Option<Hop> {
        let leads = &mut self.trails[trail].leads;
        let lead = std::iter::from_fn(|| leads.pop()).find(|l| !self.asked.contains(&l.peer))?;
        self.visit(now, lead.peer, trail)
    }

    fn visit(&mut self, now: Time, peer: Peer, trail: usize) -> Option<Hop> {
        self.asks_left = self.asks_left.checked_sub(1)?;
        self.trails[trail].asks += 1;
        self.asked.push(peer.clone());
        (self.asked_at, self.hedge_at) = (now, now + HEDGE_AFTER);
        Some(Hop { peer, trail })
    }
}
