//! The steps that a large run is made of.

use std::collections::BTreeMap;

use sectionstore_protocol::{Address, Time};

use super::figures::{self, CHUNK_BYTES, Quorums, Readers, Sent};
use super::{SHORT_PHASE, Scale, burst};
use crate::{HostId, Load, Op, Tally, World, secs};

/// Writes a second while the network is stocked.
const STOCKING: u32 = 2000;
const GATEWAYS: usize = 8;
const NEW_CLIENTS: usize = 20;
/// The reads that each begins at once, as in the lab's load.
const BURST: usize = 16;
const READS_FOR_A_WRITE: usize = 20;
/// From this size on, a node goes each second while the network grows, so that splits race churn.
const CHURN_FROM: usize = 1000;

pub struct Run {
    pub world: World,
    scale: Scale,
    /// The saved chunks.
    chunks: Vec<Address>,
    writer: HostId,
    writes: Vec<(Address, Op)>,
    /// Those that have asked to leave, and still run.
    leaving: Vec<HostId>,
    /// When each node was killed or asked to leave.
    gone: BTreeMap<HostId, Time>,
    quorums: Quorums,
    /// Those of each phase so far.
    readers: Vec<Readers>,
    tally: Tally,
    /// The steps so far, whose numbers keep their figures in order.
    steps: usize,
}

impl Run {
    pub fn new(scale: Scale, mut world: World) -> Self {
        let (chunks, writes, leaving, gone, quorums, readers, tally, steps) = Default::default();
        let writer = world.add_client();
        Self { world, scale, chunks, writer, writes, leaving, gone, quorums, readers, tally, steps }
    }

    /// Lets nodes join as fast as they are promoted. All at once, they would make one huge section.
    pub fn grow(&mut self) {
        loop {
            let nodes = self.world.nodes();
            let adults = nodes.iter().filter(|node| self.world.is_adult(**node)).count();
            if adults >= self.scale.nodes {
                break;
            }
            let wanted = (2 * adults + 8).min(self.scale.nodes);
            (nodes.len()..wanted).for_each(|_| _ = self.world.add_node());
            if (CHURN_FROM..self.scale.nodes).contains(&wanted) {
                self.lose_one();
            }
            self.world.run_for(secs(1));
            self.look_around();
            assert!(self.world.now().0 < secs(3600), "the network has stopped growing");
        }
        let mut tally = Tally::default();
        tally.add("seconds until all are adults", self.world.now().0.as_secs());
        self.world.calm_down();
        tally.add("seconds until calm", self.world.now().0.as_secs());
        self.count_history(Time::default(), &mut tally);
        self.report("growth", tally);
    }

    /// Saves a chunk for each node, which then keeps seven on average.
    pub fn stock(&mut self) {
        self.writer = self.world.add_client();
        for _ in 0..self.scale.nodes {
            self.begin_write();
            self.world.run_for(secs(1) / STOCKING);
        }
        self.world.run_for(secs(SHORT_PHASE));
        self.look_around();
        let mut tally = Tally::default();
        tally.add("chunks saved", self.chunks.len() as u64);
        self.report("stock", tally);
    }

    /// Measures what nodes cost when nothing happens.
    pub fn idle(&mut self) {
        let sent = Sent::so_far(&self.world);
        self.world.run_for(secs(SHORT_PHASE));
        self.report("idle", sent.since(&self.world));
    }

    /// Times the first reads of new clients.
    pub fn bursts(&mut self) {
        let (world, mut reads, mut tally) = (&mut self.world, Vec::new(), Tally::default());
        for _ in 0..NEW_CLIENTS {
            let chunks = world.dice.choose_multiple(self.chunks.iter().copied(), BURST);
            let client = world.add_client();
            reads.extend(burst(world, client, &chunks));
        }
        tally.add_reads(world, &reads);
        eprint!("new clients:\n{tally}");
        self.tally.merge_as("new clients", tally);
    }

    /// Clients that know every section.
    pub fn warm_gateways(&mut self) -> Vec<HostId> {
        let world = &mut self.world;
        let gateways: Vec<_> = (0..GATEWAYS).map(|_| world.add_client()).collect();
        let mut lookups = Vec::new();
        for section in world.sections() {
            lookups
                .extend(gateways.iter().map(|g| world.begin_locate(*g, section.prefix().first())));
        }
        lookups.into_iter().for_each(|lookup| drop(world.finish(lookup)));
        gateways
    }

    /// Reads through `gateways` and writes for so many seconds. `upset` begins each of them.
    pub fn phase(
        &mut self,
        name: &str,
        seconds: u64,
        gateways: &[HostId],
        mut upset: impl FnMut(&mut Self, u64),
    ) {
        let (sent, mut readers) = (Sent::so_far(&self.world), Readers::new(&self.world, gateways));
        for second in 0..seconds {
            upset(self, second);
            for turn in 0..self.scale.reads {
                readers.begin(&mut self.world, &self.chunks, second);
                if turn % READS_FOR_A_WRITE == 0 {
                    self.begin_write();
                }
                self.world.run_for(secs(1) / self.scale.reads as u32);
            }
            self.look_around();
        }
        let mut tally = sent.since(&self.world);
        readers.count_messages(&self.world, &mut tally);
        readers.name = self.report(name, tally);
        self.readers.push(readers);
    }

    fn begin_write(&mut self) {
        let chunk = self.world.new_chunk(CHUNK_BYTES);
        self.writes.push((chunk.0, self.world.begin_write(self.writer, chunk)));
    }

    /// One second's comings and goings.
    pub fn turn_over(&mut self) {
        self.lose_one();
        (0..self.scale.joins).for_each(|_| _ = self.world.add_node());
    }

    pub fn lose_one(&mut self) {
        let node = self.any_node();
        if self.world.dice.bool() {
            self.kill(node);
        } else {
            self.world.leave(node);
            self.leaving.push(node);
            self.gone.insert(node, self.world.now());
        }
    }

    pub fn any_node(&mut self) -> HostId {
        let nodes = self.world.nodes();
        self.world.dice.choice(nodes).expect("some node runs")
    }

    pub fn kill(&mut self, node: HostId) {
        if self.scale.within_f && self.world.is_elder(node) {
            let section = self.world.section_of(node);
            let elders = self.world.elders(section).into_iter();
            let dead = elders.filter(|elder| self.world.node(*elder).is_none());
            if dead.count() >= section.authority.tolerated() {
                return;
            }
        }
        self.world.kill(node);
        self.gone.insert(node, self.world.now());
    }

    /// What is done after every second: stopping those that have left, and taking stock.
    fn look_around(&mut self) {
        let world = &mut self.world;
        world.stop_departed(&mut self.leaving);
        let ended = self.writes.extract_if(.., |(_, op)| world.outcome(*op).is_some());
        self.chunks.extend(ended.filter(|(_, op)| world.succeeded(*op)).map(|(chunk, _)| chunk));
        self.quorums.look(world);
    }

    /// The churn that began at `start` is over. Demands repair on time, calm, and full service.
    pub fn settle(&mut self, start: Time) {
        let (mut tally, stopped) = (Tally::default(), self.world.now());
        tally.add(
            "seconds until five holders have every chunk",
            self.world.await_repair().as_secs(),
        );
        self.world.settle();
        tally.add("seconds until calm", (self.world.now() - stopped).as_secs());
        self.count_history(start, &mut tally);
        let lost = self.chunks.iter().filter(|chunk| self.world.keepers(chunk).is_empty());
        tally.add("chunks lost", lost.count() as u64);
        self.report("all of the churn", tally);

        self.readers.iter().for_each(|readers| readers.finish(&mut self.world));
        for readers in &self.readers {
            self.tally.merge_as(&readers.name, readers.times(&self.world, &self.readers[0]));
        }
        Load::demand_service_of(&mut self.world, self.chunks.clone());
    }

    fn count_history(&mut self, start: Time, tally: &mut Tally) {
        let world = &self.world;
        tally.add_entries(world.history().since(start));
        tally.add_evictions(world, start, |node| self.gone.contains_key(&node));
        figures::count_overlaps(world, start, &self.gone, tally);
        figures::time_removals(world, start, &self.gone, tally);
        std::mem::take(&mut self.quorums).count(tally);
        tally.add("sections at the end", world.sections().len() as u64);
    }

    /// Keeps a step's figures, and gives the name that they are kept under.
    pub fn report(&mut self, step: &str, tally: Tally) -> String {
        self.steps += 1;
        let name = format!("{:>2} {step}", self.steps);
        let (now, events) = (self.world.now().0.as_secs(), self.world.events());
        eprint!("{name}: done after {now} simulated seconds and {events} events\n{tally}");
        self.tally.merge_as(&name, tally);
        name
    }

    pub fn end(mut self) -> Tally {
        self.tally.add_operations(&self.world);
        self.tally.add("simulated: seconds", self.world.now().0.as_secs());
        self.tally.add("simulated: events", self.world.events());
        self.tally
    }
}
