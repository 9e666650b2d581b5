//! What is measured in a large run.

use std::collections::BTreeMap;
use std::time::Duration;

use sectionstore_protocol::client::Stats;
use sectionstore_protocol::history::{Change, Observation, Section};
use sectionstore_protocol::{Address, Prefix, Time};

use crate::{Count, HostId, Kind, Op, Tally, Traffic, World, secs};

/// A large chunk costs the simulator more, and the protocol nothing. `sim storm` has their weight.
pub const CHUNK_BYTES: usize = 1024;

/// What each running node had sent at some moment, and whether it had a seat.
pub struct Sent {
    at: Time,
    all: Traffic,
    nodes: Vec<(HostId, bool, Count)>,
}

impl Sent {
    pub fn so_far(world: &World) -> Self {
        let sent = |node| (node, world.is_elder(node), world.sent_by(node).total());
        Self {
            at: world.now(),
            all: world.traffic(),
            nodes: world.nodes().into_iter().map(sent).collect(),
        }
    }

    /// The cost since then of the average adult and elder that still runs. Chunks are left out.
    pub fn since(&self, world: &World) -> Tally {
        let (mut tally, seconds) = (Tally::default(), (world.now() - self.at).as_secs().max(1));
        for (role, seated) in [("an adult", false), ("an elder", true)] {
            let nodes = self.nodes.iter().filter(|n| n.1 == seated && world.node(n.0).is_some());
            let count = nodes.clone().count().max(1) as u64;
            let sent: Count = nodes.clone().map(|n| world.sent_by(n.0).total() - n.2).sum();
            let peers = nodes.map(|n| world.peers_of(n.0) as u64);
            let mut add = |what, figure| tally.add(format!("{role}: {what}"), figure);
            add("messages sent a minute", sent.messages * 60 / seconds / count);
            add("bytes sent a second", (sent.bytes - sent.chunk_bytes) / seconds / count);
            add("peers", (peers.clone().sum::<u64>() + count / 2) / count);
            add("peers, at most", peers.max().unwrap_or(0));
        }
        let copied = world.traffic().since(&self.all).of(Kind::Custody).chunk_bytes;
        tally.add("copies sent between nodes", copied / CHUNK_BYTES as u64);
        tally
    }
}

/// How close sections have come to losing their quorum, by a look every second.
#[derive(Default)]
pub struct Quorums {
    most_down: usize,
    seconds_lost: BTreeMap<Prefix, u64>,
}

impl Quorums {
    pub fn look(&mut self, world: &World) {
        for section in world.history().sections() {
            let down = world.elders(section).iter().filter(|e| world.node(**e).is_none()).count();
            self.most_down = self.most_down.max(down);
            if down > section.authority.tolerated() {
                *self.seconds_lost.entry(section.prefix()).or_default() += 1;
            }
        }
    }

    pub fn count(self, tally: &mut Tally) {
        tally.add("quorum: most elders down in one section", self.most_down as u64);
        tally.add("quorum: sections that lost it", self.seconds_lost.len() as u64);
        tally.add(
            "quorum: most seconds without",
            self.seconds_lost.into_values().max().unwrap_or(0),
        );
    }
}

/// A split and a handover *overlap* if both are due in one generation, so that either entry is
/// valid and the elders could decide each.
pub fn count_overlaps(
    world: &World,
    start: Time,
    gone: &BTreeMap<HostId, Time>,
    tally: &mut Tally,
) {
    /// A split this soon after a member has gone was prepared while the section dealt with that.
    const SOON: Duration = secs(20);
    let params = world.network().params();
    for decision in world.history().since(start) {
        let before: &Section = &decision.before;
        if let Change::Handover { .. } = decision.change() {
            tally.add("handover: while a split was due", before.due_split(params).is_some().into());
        } else if let Change::Split { .. } = decision.change() {
            let after_departure = gone.iter().any(|(node, at)| {
                (*at..*at + SOON).contains(&decision.at)
                    && before.prefix().covers(&world.address(*node))
            });
            tally.add(
                "split: while a handover was due",
                before.due_handover(params).is_some().into(),
            );
            tally.add("split: within 20 s of a member's going", after_departure.into());
        }
    }
}

/// How long the dead stayed members.
pub fn time_removals(world: &World, start: Time, gone: &BTreeMap<HostId, Time>, tally: &mut Tally) {
    let mut waits = BTreeMap::<&str, Vec<Duration>>::new();
    for decision in world.history().since(start) {
        let Change::Batch(batch) = decision.change() else { continue };
        for observation in &batch.observations {
            if let Observation::Unreachable(address) = observation
                && let Some(died) = gone.get(&world.node_at(address))
            {
                let seated = decision.before.authority.seats.iter().any(|s| s.address == *address);
                let role = if seated { "an elder" } else { "an adult" };
                waits.entry(role).or_default().push(decision.at - *died);
            }
        }
    }
    for (role, mut waits) in waits {
        waits.sort_unstable();
        for (name, wait) in [("median", waits[waits.len() / 2]), ("most", waits[waits.len() - 1])] {
            tally.add(format!("ms from death to removal, {role}: {name}"), wait.as_millis() as u64);
        }
    }
}

/// The reads of one phase.
pub struct Readers {
    pub name: String,
    /// With their counters at the start.
    gateways: Vec<(HostId, Stats)>,
    /// With the second of the phase in which each began.
    reads: Vec<(u64, Op)>,
}

impl Readers {
    pub fn new(world: &World, gateways: &[HostId]) -> Self {
        let gateways = gateways.iter().map(|host| (*host, world.client(*host).stats())).collect();
        Self { name: String::new(), gateways, reads: Vec::new() }
    }

    /// Reads any of `chunks`. Popular ones would come from a gateway's cache.
    pub fn begin(&mut self, world: &mut World, chunks: &[Address], second: u64) {
        let (gateway, _) = self.gateways[self.reads.len() % self.gateways.len()];
        let chunk = chunks[world.dice.usize(..chunks.len())];
        self.reads.push((second, world.begin_read(gateway, chunk, None)));
    }

    pub fn count_messages(&self, world: &World, tally: &mut Tally) {
        let added = |counter: fn(&Stats) -> u64| -> u64 {
            let since = |(host, was): &(HostId, Stats)| {
                counter(&world.client(*host).stats()) - counter(was)
            };
            self.gateways.iter().map(since).sum()
        };
        let reads = self.reads.len().max(1) as u64;
        tally.add("reads: requests for each 1,000", added(|stats| stats.messages) * 1000 / reads);
        tally.add("reads: bytes of proofs for each", added(|stats| stats.proof_bytes) / reads);
    }

    pub fn finish(&self, world: &mut World) {
        self.reads.iter().for_each(|(_, read)| drop(world.finish(*read)));
    }

    /// *Full speed* is the first second in which nine reads in ten are within the `calm` 99%.
    pub fn times(&self, world: &World, calm: &Self) -> Tally {
        let ops = |reads: &[(u64, Op)]| reads.iter().map(|(_, op)| *op).collect::<Vec<_>>();
        let slowest = |reads, thousandths| world.percentile(&ops(reads), thousandths);
        let (mut tally, usual) = (Tally::default(), slowest(&calm.reads, 990));
        tally.add_reads(world, &ops(&self.reads));
        let seconds = self.reads.chunk_by(|a, b| a.0 == b.0);
        let slow = seconds.take_while(|reads| slowest(reads, 900) > usual);
        tally.add("reads: seconds until full speed", slow.count() as u64);
        tally
    }
}
