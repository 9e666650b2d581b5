//! A node's routing table: a few live nodes for each bit of its prefix, as in Kademlia.
//!
//! For each bit there is a *bucket*: the addresses that share the bits before it with the node,
//! and differ in that one. Any node in it is at least one bit closer to every address in it, so
//! one live contact reaches any section in as many hops as a prefix has bits, and mostly fewer.
//!
//! A bucket has three routes. Each has a random target in the bucket, and is *refreshed* by asking
//! its node for the nodes closest to that. A closer one takes over once it has answered too, so
//! routes spread evenly over the bucket instead of piling onto the network's first nodes. The rest
//! go into the route's *replacement cache*, which costs no call while its node answers. A silent
//! node changes places with its replacements, round and round, until some node of the bucket answers.
//! None is dropped for its silence, or a partition would leave nobody to call afterwards.
//! Meanwhile those who ask the way are also told of nodes there that are alive, and refuse as they are cut off.
//! In a blackout those are all that is left of their section.
//!
//! Unlike Kademlia's, the table learns only from nodes that it has asked, and each route only from
//! its own questions. So a stranger cannot plant a node, and a liar can choose the next node only
//! for its own route or for an empty one.
//!
//! Routes are refreshed in turn, at one rate however many there are, and sooner when the node's
//! own section shows that members come and go fast, though never all at once.
//!
//! A whole section can still lose a bucket, if every node that it knew there goes at once. The
//! bucket's new nodes then still call *us*. So the node asks such a caller to prove a section in
//! the bucket ([`RoutingTable::lost`]), and turns to the proved members and not to the caller.
//!
//! Without relays, a power cut can give nearly all nodes new addresses, and then nobody calls. So a node that has
//! moved trusts none of its routes, and looks lost buckets up by itself ([`RoutingTable::astray`]). It tells those
//! who answer that it has moved, and they then test their own routes to its part ([`RoutingTable::doubt`]).

use std::time::Duration;

use super::walk::CALL_TIMEOUT;
use crate::contact::{Book, NodeInfo};
use crate::disk::{DiskOp, Record};
use crate::history::{Section, Tip};
use crate::io::{CallId, CallResult, Context, Part, back_off};
use crate::wire::{Refusal, Reply, Request, Response};
use crate::{Address, Peer, Prefix, Time};

/// At 4% churn an hour, all three are dead together about once in a million lookups.
const BUCKET_SIZE: usize = 3;
/// For each route. A bucket then has up to 21 nodes: as many as a section has when it merges.
const REPLACEMENTS: usize = 6;
/// The time between refreshes. Each may cost both ends a new connection, or 0.06% of a core in all.
const REFRESH_EVERY: Duration = Duration::from_secs(15);
/// Under heavy churn, each route is refreshed at least this often in a node's lifetime.
const REFRESHES_PER_LIFETIME: u32 = 8;
/// The least time between two refreshes of live routes. When a whole zone goes, they all become due
/// at once in every node, and so many handshakes would starve the machines just when they must
/// repair.
const REFRESH_AT_MOST_EVERY: Duration = Duration::from_secs(5);
/// Between any two refreshes. That is a moment, unless the network is starved.
const ROUND_TRIPS_APART: u32 = 4;
/// The first pause of a route that is not live. It doubles, up to the route's usual turn.
const RETRY_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug)]
struct Route {
    bucket: Prefix,
    target: Address,
    /// In the bucket.
    node: Option<NodeInfo>,
    /// Whether the node has answered, or has been taken on trust, and has not been silent since.
    live: bool,
    /// More nodes of the bucket, the latest heard of first.
    replacements: Vec<NodeInfo>,
    /// The best of the last answer. It is asked next if it is closer than `node`, or that is silent.
    next: Option<NodeInfo>,
    /// The last node of the bucket that has refused since the route was live, and has not been silent since.
    survivor: Option<NodeInfo>,
    /// Refreshes since the route was last live.
    failures: u32,
    due: Time,
    /// When a stranger's word may next put it in doubt.
    next_doubt: Time,
    call: Option<(CallId, NodeInfo)>,
}

/// The way from one node to every other section.
#[derive(Debug)]
pub struct RoutingTable {
    /// [`BUCKET_SIZE`] for each bit, in order.
    routes: Vec<Route>,
    due: Option<Time>,
    /// When a live route may next be refreshed.
    next_refresh: Time,
    /// When any may.
    next_call: Time,
    /// When a caller may next be asked the way.
    next_lookup: Time,
    /// When the node moved, and when it last looked a bucket up. None once every bucket has a live route again.
    moved: Option<(Time, Time)>,
    rng: fastrand::Rng,
}

impl RoutingTable {
    /// Without any bucket, until [`Self::resize`].
    pub fn new(rng: fastrand::Rng) -> Self {
        let (routes, due, next_refresh, next_call, next_lookup, moved) = Default::default();
        Self { routes, due, next_refresh, next_call, next_lookup, moved, rng }
    }

    /// Follows splits and merges. The members of `before` that a split has taken away fill the
    /// bucket of their side, so the book must still know them.
    pub fn handle_section(&mut self, cx: &mut Context, before: &Section) {
        if cx.section.prefix().depth() != (self.routes.len() / BUCKET_SIZE) as u8 {
            let adults = before.adults().filter_map(|(at, m)| NodeInfo::to(*at, &m.key, cx.book));
            let mut known = Vec::from_iter(adults);
            self.rng.shuffle(&mut known);
            return self.resize(cx, known);
        }
        let gone = before.members.keys().filter(|at| !cx.section.members.contains_key(at));
        let lifetimes = gone.count() as f32 / before.members.len().max(1) as f32;
        let aged = (self.turn() * REFRESHES_PER_LIFETIME).mul_f32(lifetimes);
        for route in self.routes.iter_mut().filter(|route| route.live) {
            route.due = route.due.min(cx.now + (route.due - cx.now).saturating_sub(aged));
        }
        self.schedule();
    }

    /// Makes a bucket for each bit of the prefix, and fills the new ones from `known`, in its order.
    pub fn resize(&mut self, cx: &mut Context, mut known: Vec<NodeInfo>) {
        let count = usize::from(cx.section.prefix().depth()) * BUCKET_SIZE;
        let kept = count.min(self.routes.len());
        self.routes.truncate(kept);
        for index in kept..count {
            let bit = (index / BUCKET_SIZE) as u8;
            let bucket = Prefix::of(&cx.address.flip(bit), bit + 1);
            let (first, last) = (bucket.first().0, bucket.last().0);
            let target = Address(std::array::from_fn(|i| first[i] | (last[i] & self.rng.u8(..))));
            // The first answer usually fills the whole bucket.
            let due = cx.now + 2 * RETRY_AFTER * (index % BUCKET_SIZE) as u32;
            let (node, live, replacements, next, survivor, failures, call) = Default::default();
            let route = Route {
                bucket,
                target,
                node,
                live,
                replacements,
                next,
                survivor,
                failures,
                due,
                next_doubt: cx.now,
                call,
            };
            self.routes.push(route);
        }
        self.fill(cx.now, &mut known);
        for route in &mut self.routes[kept..] {
            let rest = known.extract_if(.., |node| route.bucket.covers(&node.address));
            route.replacements = rest.take(REPLACEMENTS).collect();
        }
        self.save(cx);
        self.schedule();
    }

    /// The closest nodes to `target` that this node knows, its section's adults included.
    pub fn closest(&self, section: &Section, book: &Book, target: &Address) -> Vec<NodeInfo> {
        let adults = section.closest(target, NodeInfo::PER_ANSWER).into_iter();
        let mut nodes: Vec<_> =
            adults.filter_map(|(at, key)| NodeInfo::to(at, &key, book)).collect();
        for bucket in self.routes.chunks(BUCKET_SIZE) {
            let all_silent = !bucket.iter().any(|route| route.live);
            nodes.extend(
                bucket.iter().filter(|r| r.live || all_silent).flat_map(|r| r.node.clone()),
            );
            nodes.extend(bucket.iter().filter(|_| all_silent).flat_map(|r| r.survivor.clone()));
        }
        nodes.sort_by_key(|node| node.address.distance(target));
        nodes.dedup();
        nodes.truncate(NodeInfo::PER_ANSWER);
        nodes
    }

    /// The nodes of other sections that have not been silent since they last answered.
    pub fn live(&self) -> impl Iterator<Item = &Peer> {
        self.routes.iter().filter(|route| route.live).flat_map(|route| &route.node).map(|n| &n.peer)
    }

    /// An address in a bucket without any live route, which a caller from outside the section
    /// should be asked to prove. There is at most one for each usual refresh.
    pub fn lost(&mut self, now: Time) -> Option<Address> {
        if now < self.next_lookup {
            return None;
        }
        let target = self.in_a_lost_bucket()?;
        self.next_lookup = now + REFRESH_EVERY;
        Some(target)
    }

    fn in_a_lost_bucket(&mut self) -> Option<Address> {
        let buckets = self.routes.chunks(BUCKET_SIZE);
        let lost = buckets.filter(|bucket| bucket.iter().all(|route| route.failures > 1));
        Some(self.rng.choice(lost.collect::<Vec<_>>())?[0].target)
    }

    /// The node has other sockets. Whatever has caused that may have moved the nodes of its routes too.
    pub fn handle_move(&mut self, cx: &Context) {
        if cx.notices.steward().relays.is_empty() && !self.routes.is_empty() {
            self.moved = Some((cx.now, cx.now));
            self.routes.iter_mut().for_each(|route| (route.live, route.due) = (false, cx.now));
            self.schedule();
        }
    }

    /// Whether some bucket has had no live route since the node moved.
    pub fn is_astray(&self) -> bool {
        self.moved.is_some()
    }

    /// An address that such a node should look up now. The pauses grow, as the bucket may be dark.
    pub fn astray(&mut self, now: Time) -> Option<Address> {
        let (moved, last) = self.moved?;
        let is_due = now - last >= REFRESH_AT_MOST_EVERY.max((last - moved) / 16);
        let target = is_due.then(|| self.in_a_lost_bucket())??;
        self.moved = Some((moved, now));
        Some(target)
    }

    /// A stranger says that it has moved, and is in `section`. Brings forward the refreshes of that
    /// bucket. Says whether a route there is silent, so that the stranger should prove its section.
    pub fn doubt(&mut self, now: Time, section: Prefix) -> bool {
        let mut is_needy = false;
        let in_doubt = |r: &&mut Route| r.bucket.contains(section) && r.next_doubt <= now;
        for route in self.routes.iter_mut().filter(in_doubt) {
            route.next_doubt = now + if route.live { REFRESH_EVERY } else { REFRESH_AT_MOST_EVERY };
            route.due = route.due.min(now);
            is_needy |= !route.live;
        }
        self.schedule();
        is_needy
    }

    /// Has the routes that are not live try the members of a section that a lookup has just proved.
    pub fn handle_located(&mut self, cx: &Context, section: &Section) {
        let needy = |r: &&mut Route| !r.live && r.bucket.contains(section.prefix());
        for route in self.routes.iter_mut().filter(needy) {
            let member = self.rng.choice(&section.members);
            route.next = member.and_then(|(address, m)| NodeInfo::to(*address, &m.key, cx.book));
            route.due = cx.now;
        }
        self.schedule();
    }

    /// Takes the result of a refresh.
    pub fn handle_reply(&mut self, cx: &mut Context, id: CallId, result: CallResult) {
        let Some(index) = self.caller(id) else { return };
        let Some((_, asked)) = self.routes[index].call.take() else { return };
        let route = &mut self.routes[index];
        route.survivor.take_if(|it| route.live || *it == asked);
        if let Ok(Reply { response: Response::Refused(Refusal::Starting), .. }) = result
            && route.bucket.covers(&asked.address)
        {
            route.survivor = Some(asked.clone());
        }
        match result {
            Ok(Reply { tip, response: Response::Nodes(nodes) })
                if tip.prefix.covers(&asked.address) =>
            {
                self.answered(cx, index, asked, NodeInfo::screen(nodes).collect());
            }
            _ => self.silent(cx.now, index, &asked),
        }
        let (turn, route) = (self.turn(), &mut self.routes[index]);
        // Those who ask us the way are then not sent to the same dead nodes for ever.
        if !route.live && !route.replacements.is_empty() {
            let replacement = route.replacements.remove(0);
            route.replacements.extend(route.node.replace(replacement));
        }
        route.failures = if route.live { 0 } else { route.failures.saturating_add(1) };
        let pause =
            if route.live { turn } else { back_off((RETRY_AFTER, turn), route.failures / 2) };
        route.due = cx.now + pause.mul_f32(0.9 + self.rng.f32() / 5.0);
        let mut buckets = self.routes.chunks(BUCKET_SIZE);
        self.moved.take_if(|_| buckets.all(|bucket| bucket.iter().any(|route| route.live)));
        self.schedule();
    }

    /// Refreshes the routes whose turn it is. `lag` is what a call takes just now.
    pub fn handle_timeout(&mut self, cx: &mut Context, lag: Duration) {
        while let Some((_, index)) = self.next().filter(|(due, _)| *due <= cx.now) {
            let (whom, route) = (self.whom(cx, index), &mut self.routes[index]);
            self.next_call = cx.now + lag * ROUND_TRIPS_APART;
            if route.live {
                self.next_refresh = cx.now + REFRESH_AT_MOST_EVERY;
            }
            route.due = cx.now + REFRESH_EVERY;
            // Having nobody to ask is a failure too, or a lone member would never ask a caller.
            route.failures = route.failures.saturating_add(whom.is_none().into());
            route.call = whom.map(|node| {
                let request = Request::FindNode(route.target);
                (
                    cx.out.call(
                        Part::Routes,
                        node.peer.clone(),
                        Tip::default(),
                        request,
                        CALL_TIMEOUT,
                    ),
                    node,
                )
            });
        }
        self.schedule();
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<Time> {
        self.due
    }

    fn whom(&mut self, cx: &Context, index: usize) -> Option<NodeInfo> {
        let Route { target, node, live, next, failures, .. } = &mut self.routes[index];
        let in_use = node.as_ref().filter(|_| *live);
        let distance = |node: &NodeInfo| node.address.distance(target);
        let better = next.take_if(|next| in_use.is_none_or(|node| distance(next) < distance(node)));
        if let Some(node) = better.or(in_use.cloned()) {
            return Some(node);
        }
        let known = node.clone();
        // Usually it asks a member of its own section for a node in the bucket. But they may all
        // have lost the bucket too, or the old node may have come back, so after some failures it
        // also tries outsiders.
        let outsider = match self.rng.u8(..4) {
            _ if *failures < 2 => None,
            0 => known.clone(),
            1 => self.rng.choice(&self.routes).and_then(|other| other.node.clone()),
            _ => None,
        };
        let member = || {
            let others = cx.section.adults().filter(|(address, _)| **address != cx.address);
            let (address, member) = self.rng.choice(Vec::from_iter(others))?;
            NodeInfo::to(*address, &member.key, cx.book)
        };
        outsider.or_else(member).or(known)
    }

    fn answered(
        &mut self,
        cx: &mut Context,
        index: usize,
        asked: NodeInfo,
        mut nodes: Vec<NodeInfo>,
    ) {
        let before = self.stored();
        nodes.retain(|node| !cx.section.prefix().covers(&node.address));
        nodes.retain(|node| self.routes.iter().all(|route| route.node.as_ref() != Some(node)));
        let route @ &mut Route { bucket, target, .. } = &mut self.routes[index];
        // One outside the bucket is of use only as a step towards it.
        let is_closer =
            |node: &NodeInfo| node.address.distance(&target) < asked.address.distance(&target);
        nodes.retain(|node| bucket.covers(&node.address) || is_closer(node));
        self.rng.shuffle(&mut nodes);
        nodes.sort_by_key(|node| (!bucket.covers(&node.address), !is_closer(node)));
        if bucket.covers(&asked.address) {
            (route.node, route.live) = (Some(asked), true);
        }
        self.fill(cx.now, &mut nodes);
        let route = &mut self.routes[index];
        route.next = nodes.first().cloned();
        for node in nodes.into_iter().filter(|node| bucket.covers(&node.address)) {
            route.replacements.retain(|old| old.address != node.address);
            route.replacements.insert(0, node);
        }
        route.replacements.truncate(REPLACEMENTS);
        if self.stored().iter().any(|node| !before.contains(node)) {
            self.save(cx);
        }
    }

    /// Gives empty routes the first of `known` in their buckets, on trust until their turn comes.
    fn fill(&mut self, now: Time, known: &mut Vec<NodeInfo>) {
        let turn = self.turn();
        for route in self.routes.iter_mut().filter(|route| route.node.is_none()) {
            route.node = known.extract_if(.., |node| route.bucket.covers(&node.address)).next();
            if route.node.is_some() {
                (route.live, route.due) = (true, now + turn.mul_f32(self.rng.f32()));
            }
        }
    }

    /// Nodes fail together, so the death of one brings forward the refreshes of its bucket.
    fn silent(&mut self, now: Time, index: usize, asked: &NodeInfo) {
        let route = &mut self.routes[index];
        if route.live && route.node.as_ref() == Some(asked) {
            route.live = false;
            let bucket = route.bucket;
            for route in self.routes.iter_mut().filter(|r| r.bucket == bucket && r.live) {
                (route.next, route.due) = (None, now);
            }
        }
    }

    /// The time between two refreshes of one route.
    fn turn(&self) -> Duration {
        REFRESH_EVERY * self.routes.len() as u32
    }

    fn caller(&self, id: CallId) -> Option<usize> {
        self.routes.iter().position(|route| route.call.as_ref().is_some_and(|call| call.0 == id))
    }

    /// When the next refresh may begin, and whose it is.
    fn next(&self) -> Option<(Time, usize)> {
        let begins = |r: &Route| if r.live { r.due.max(self.next_refresh) } else { r.due };
        let idle = self.routes.iter().enumerate().filter(|(_, route)| route.call.is_none());
        let first = idle.min_by_key(|(_, route)| (begins(route), route.due));
        first.map(|(index, route)| (begins(route).max(self.next_call), index))
    }

    fn schedule(&mut self) {
        self.due = self.next().map(|(due, _)| due);
    }

    /// All nodes in the table. The replacements come last, so that a restart takes up the same nodes. They are stored too, as
    /// a section that has dwindled has no other members to ask.
    pub fn stored(&self) -> Vec<NodeInfo> {
        let replacements = self.routes.iter().flat_map(|route| &route.replacements);
        self.routes.iter().flat_map(|route| &route.node).chain(replacements).cloned().collect()
    }

    /// Nothing waits for the write: the table has only hints.
    fn save(&self, cx: &mut Context) {
        cx.out.disk(DiskOp::Append(vec![Record::Routes(self.stored())]));
    }
}
