//! Whom to ask next on the way to an address.
//!
//! A walk starts from nodes that its owner has some reason to believe in, and goes on to the nodes
//! that they name, closest first. Those are unproved, so a liar can name any number that seem closer
//! than all honest ones. The walk therefore keeps *disjoint paths*, as S/Kademlia does: one from each
//! starting point. A path that is slow or long makes way for the next, so a liar can waste its own
//! path, and no other.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use crate::contact::NodeInfo;
use crate::{Address, Peer, Time};

/// A new connection and an answer take four round trips, or 240 ms on a home link.
const HEDGE_AFTER: Duration = Duration::from_millis(500);
/// The same in round trips.
pub const ROUND_TRIPS: u32 = 8;
/// A node that is silent for this long is given up. Nobody waits for that, thanks to the hedge.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Time for two or three paths of liars who answer just before each hedge.
pub const MAX_TIME: Duration = Duration::from_secs(20);
/// Each late node that is alive puts the next hedge off by so long.
const PATIENCE: Duration = Duration::from_secs(2);
/// But they may all be liars. So the last part of a walk has a hedge every second.
const LAST_PART: (Duration, Duration) = (Duration::from_secs(8), Duration::from_secs(1));
/// Each honest hop gains at least one bit, and 400 sections have nine or ten.
const ASKS_PER_PATH: usize = 12;
/// Enough for four wasted paths and a good one.
const MAX_ASKS: usize = 64;
/// If nobody has answered by the last part, so many more starting points are tried at each hedge's pace. That gets
/// through the members of two sections in time.
const WIDER_BY: usize = 12;

/// A node that is being asked.
#[derive(Clone, Debug)]
pub struct Hop {
    pub peer: Peer,
    /// The path that has led to it.
    pub path: usize,
}

#[derive(Debug, Default)]
struct Path {
    /// Not asked yet; the closest last.
    nodes: Vec<NodeInfo>,
    asks: usize,
}

/// One bounded search.
#[derive(Debug)]
pub struct Walk {
    target: Address,
    starts: VecDeque<Peer>,
    /// Those that it has begun with all stay, as it may have to widen.
    most_starts: usize,
    paths: Vec<Path>,
    /// With their reach, or a liar could hide a node by naming it at a wrong one.
    asked: Vec<Peer>,
    asks_left: usize,
    /// Whether only the paths that are under way go on.
    is_closed: bool,
    /// The path that named nodes last.
    latest_path: usize,
    asked_at: Time,
    hedge_at: Time,
    widen_at: Option<Time>,
    deadline: Time,
}

impl Walk {
    pub fn new(now: Time, target: Address, starts: Vec<Peer>) -> Self {
        Self {
            target,
            most_starts: starts.len() + MAX_ASKS,
            starts: starts.into(),
            paths: Vec::new(),
            asked: Vec::new(),
            asks_left: MAX_ASKS,
            is_closed: false,
            latest_path: 0,
            asked_at: now,
            hedge_at: now + HEDGE_AFTER,
            widen_at: Some(now + (MAX_TIME - LAST_PART.0)),
            deadline: now + MAX_TIME,
        }
    }

    /// Lets `peers` be asked a second time.
    pub fn forget(&mut self, peers: &[Peer]) {
        self.asked.retain(|asked| !peers.contains(asked));
    }

    /// Makes `peer` the next starting point.
    pub fn prefer(&mut self, peer: Peer) {
        self.starts.retain(|start| *start != peer);
        self.starts.push_front(peer);
        self.starts.truncate(self.most_starts);
    }

    /// Takes the nodes that `hop` has named.
    pub fn learn(&mut self, hop: &Hop, nodes: impl IntoIterator<Item = NodeInfo>) {
        let known = &mut self.paths[hop.path].nodes;
        known.extend(NodeInfo::screen(nodes).filter(|node| !self.asked.contains(&node.peer)));
        known.sort_by_key(|node| Reverse(node.address.distance(&self.target)));
        known.drain(..known.len().saturating_sub(ASKS_PER_PATH));
        self.latest_path = hop.path;
    }

    /// Whom to ask now that `hop` has answered without success, or has failed.
    pub fn after(&mut self, now: Time, hop: &Hop) -> Option<Hop> {
        let short = self.paths[hop.path].asks < ASKS_PER_PATH;
        short.then(|| self.follow(now, hop.path)).flatten().or_else(|| self.elsewhere(now))
    }

    /// The next starting point; or, when none is left, the best node of the least used path.
    pub fn elsewhere(&mut self, now: Time) -> Option<Hop> {
        // A starting point must not be used up in vain, as the walk may yet widen.
        if self.is_closed || self.asks_left == 0 {
            return None;
        }
        while let Some(start) = self.starts.pop_front() {
            if !self.asked.contains(&start) {
                self.paths.push(Path::default());
                return self.visit(now, start, self.paths.len() - 1);
            }
        }
        let mut paths: Vec<_> = (0..self.paths.len()).collect();
        paths.sort_by_key(|path| self.paths[*path].asks);
        paths.into_iter().find_map(|path| self.follow(now, path))
    }

    /// Begins a path at each of `peers` that has not been asked, whatever the walk's limits.
    pub fn ask_all(&mut self, now: Time, mut peers: Vec<Peer>) -> Vec<Hop> {
        peers.retain(|peer| !self.asked.contains(peer));
        self.asks_left += peers.len();
        self.deadline = self.deadline.max(now + 2 * CALL_TIMEOUT);
        let begin = |peer| {
            self.paths.push(Path::default());
            self.visit(now, peer, self.paths.len() - 1)
        };
        peers.into_iter().filter_map(begin).collect()
    }

    /// Begins no more paths.
    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// Puts the hedge off, and says so, if the last question is not late when each round trip takes
    /// `lag`, or while so many `slow` nodes owe an answer. Where all are slow, more questions make them slower.
    pub fn allow_for(&mut self, now: Time, lag: Duration, slow: u32) -> bool {
        let to_spare = (self.deadline - self.asked_at).saturating_sub(LAST_PART.0);
        let patience = (PATIENCE * slow).min(to_spare.max(LAST_PART.1));
        self.hedge_at = self.hedge_at.max(self.asked_at + patience.max(lag * ROUND_TRIPS));
        self.hedge_at > now
    }

    /// Whom to ask besides those who are late: the next on the path, and someone off it.
    pub fn hedge(&mut self, now: Time) -> Vec<Hop> {
        self.hedge_at = now + HEDGE_AFTER;
        let short = self.paths.get(self.latest_path).is_some_and(|t| t.asks < ASKS_PER_PATH);
        let onward = short.then(|| self.follow(now, self.latest_path)).flatten();
        onward.into_iter().chain(self.elsewhere(now)).collect()
    }

    /// Whom to ask beyond the walk's limits, while it `is_lost`. Nearly all of its starting points may have gone.
    pub fn widen(&mut self, now: Time, is_lost: bool) -> Vec<Hop> {
        if self.widen_at.take_if(|at| *at <= now).is_none() || !is_lost {
            return Vec::new();
        }
        self.widen_at = Some(now + HEDGE_AFTER);
        self.widen_now(now)
    }

    /// The same at once, as all whom it has asked have failed.
    pub fn widen_now(&mut self, now: Time) -> Vec<Hop> {
        let more = WIDER_BY.min(self.starts.len());
        self.asks_left += more;
        (0..more).map_while(|_| self.elsewhere(now)).collect()
    }

    /// Counts a further question to `hop`, and says whether it may be put.
    pub fn repeat(&mut self, hop: &Hop) -> bool {
        let path = &mut self.paths[hop.path];
        path.asks += 1;
        path.asks <= ASKS_PER_PATH
    }

    /// `hop` has brought verified progress, which earns it and the walk a fresh start.
    pub fn renew(&mut self, now: Time, hop: &Hop) {
        self.paths[hop.path].asks = 0;
        (self.asked_at, self.hedge_at, self.deadline) = (now, now + HEDGE_AFTER, now + MAX_TIME);
    }

    /// When to call [`Self::hedge`] and [`Self::widen`], unless the walk [`Self::is_over`] by then.
    pub fn due(&self) -> Time {
        self.widen_at.into_iter().fold(self.hedge_at.min(self.deadline), Time::min)
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.deadline
    }

    fn follow(&mut self, now: Time, path: usize) -> Option<Hop> {
        let nodes = &mut self.paths[path].nodes;
        let node = std::iter::from_fn(|| nodes.pop()).find(|n| !self.asked.contains(&n.peer))?;
        self.visit(now, node.peer, path)
    }

    fn visit(&mut self, now: Time, peer: Peer, path: usize) -> Option<Hop> {
        self.asks_left = self.asks_left.checked_sub(1)?;
        self.paths[path].asks += 1;
        self.asked.push(peer.clone());
        (self.asked_at, self.hedge_at) = (now, now + HEDGE_AFTER);
        Some(Hop { peer, path })
    }
}
