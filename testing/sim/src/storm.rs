//! Loaded nodes on home links drop within a minute, while readers read.
//!
//! Each chunk is 1 KiB, and weighs 1 MiB on the links. The nodes' limits are scaled to match.

use std::time::Duration;

use sectionstore_protocol::custody::Limits;
use sectionstore_protocol::network::HOLDERS;
use sectionstore_protocol::{Address, Params};

use crate::{Bandwidth, Detail, HostId, Kind, Op, Setup, Tally, World, millis, secs};

const CHUNK_BYTES: usize = 1024;
const WEIGHT: u64 = 1024;
/// Reads begin this often, and repair is looked at every second.
const TICK: Duration = millis(100);
/// Repair that takes longer than this is stuck.
const LONGEST: Duration = secs(3600);

/// The size of a run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Storm {
    /// Nodes, in sections of the default size.
    #[arg(long, default_value_t = 1000)]
    pub nodes: usize,
    /// Chunks of 1 MiB on the average node.
    #[arg(long, default_value_t = 2000)]
    pub chunks_each: usize,
    /// Nodes that are killed, evenly over a minute.
    #[arg(long, default_value_t = 30)]
    pub kills: usize,
    /// So many of them are keepers of one chunk. The rest are drawn at random.
    #[arg(long, default_value_t = 0)]
    pub together: usize,
    /// Elders in a section.
    #[arg(long, default_value_t = Params::default().elders)]
    pub elders: u8,
    /// Spares for each chunk.
    #[arg(long, default_value_t = Params::default().spares)]
    pub spares: u8,
    /// Chunks read each second. The default is these nodes' part of 4 GiB/s among 25,000.
    #[arg(long, default_value_t = 160)]
    pub reads: usize,
}

impl Storm {
    /// A calm network with all its chunks in place.
    pub fn world(&self, seed: u32, detail: Detail) -> (World, Vec<Address>) {
        self.world_of(Setup { seed, detail, ..Setup::new(seed) })
    }

    /// The same, with `setup` for all that a storm does not set.
    pub fn world_of(&self, setup: Setup) -> (World, Vec<Address>) {
        let Self { elders, spares, .. } = *self;
        let params = Params { elders, spares, chunk_kib: 1, ..Params::default() };
        let Bandwidth { up, down } = Bandwidth::HOME;
        let limits =
            Limits { capacity: None, upload: Some(up / WEIGHT), download: Some(down / WEIGHT) };
        let mut world = World::new(Setup { params, limits, chunk_weight: WEIGHT, ..setup });
        // All at once, they would make one huge section before it could split.
        while let running = world.nodes().len()
            && running < self.nodes
        {
            world.grow((running / 2 + 8).min(self.nodes - running));
        }
        let chunks = world.stock(self.nodes * self.chunks_each / params.copies(), CHUNK_BYTES);
        world.run_for(secs(30));
        (world, chunks)
    }

    /// Runs the seed until every holder and spare has every chunk. Panics if one is lost within
    /// the promise.
    pub fn run(&self, seed: u32, detail: Detail) -> Tally {
        let (mut world, chunks) = self.world(seed, detail);
        let mut victims = world.nodes();
        world.dice.shuffle(&mut victims);
        let neighbours = &world.keepers(&chunks[0])[..self.together];
        victims.sort_by_key(|node| !neighbours.contains(node));
        victims.truncate(self.kills);
        let mut readers = Readers::new(&mut world, &chunks, self.reads);
        let to_holders = missing(&world, &chunks, &victims, HOLDERS);
        let to_all = missing(&world, &chunks, &victims, world.setup.params.copies());
        let mut tally = Tally::default();
        tally.add("copies: missing from holders", to_holders.len() as u64);
        tally.add("copies: missing from holders and spares", to_all.len() as u64);
        tally.add("seconds: what the links allow", links_allow(&world, &to_holders, &victims));

        let (start, sent) = (world.now(), world.traffic());
        for (killed, victim) in victims.iter().enumerate() {
            let pause = if killed > 0 { secs(60) / self.kills as u32 } else { Duration::ZERO };
            readers.read_for(&mut world, pause);
            world.kill(*victim);
        }
        let last_kill = world.now();
        readers.read_until_copied(&mut world, to_holders);
        tally.add("seconds: last kill to five holders", (world.now() - last_kill).as_secs());
        readers.read_until_copied(&mut world, to_all);
        tally.add("seconds: last kill to full spares", (world.now() - last_kill).as_secs());
        world.calm_down();

        let moved = world.traffic().since(&sent).of(Kind::Custody);
        tally.add("copies: sent by repair", moved.chunk_bytes / CHUNK_BYTES as u64);
        tally.add("KiB: repair's other messages", (moved.bytes - moved.chunk_bytes) / 1024);
        tally.add(
            "chunks: lost",
            chunks.iter().filter(|c| world.keepers(c).is_empty()).count() as u64,
        );
        tally.add_evictions(&world, start, |node| victims.contains(&node));
        readers.report(&mut world, &mut tally);
        tally
    }
}

/// As options on the command line.
impl std::fmt::Display for Storm {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { nodes, chunks_each, kills, together, elders, spares, reads } = self;
        write!(f, "--nodes {nodes} --chunks-each {chunks_each} --kills {kills} ")?;
        write!(f, "--together {together} --elders {elders} --spares {spares} --reads {reads}")
    }
}

/// The copies that the `count` closest survivors will lack, of chunks that survive.
fn missing(
    world: &World,
    chunks: &[Address],
    dead: &[HostId],
    count: usize,
) -> Vec<(Address, HostId)> {
    let mut missing = Vec::new();
    for chunk in chunks {
        let keepers = world.keepers(chunk);
        let deaths = keepers.iter().filter(|keeper| dead.contains(keeper)).count();
        if (1..keepers.len()).contains(&deaths) {
            let closest = world.history().section(chunk).closest(chunk, count + dead.len());
            let nodes = closest.iter().map(|(address, _)| world.node_at(address));
            let survivors = nodes.filter(|node| !dead.contains(node)).take(count);
            missing.extend(survivors.filter(|n| !keepers.contains(n)).map(|node| (*chunk, node)));
        }
    }
    missing
}

/// The seconds that the busiest link needs for the `missing` copies.
fn links_allow(world: &World, missing: &[(Address, HostId)], dead: &[HostId]) -> u64 {
    let alive = |chunk| world.keepers(chunk).into_iter().filter(|n| !dead.contains(n)).collect();
    let copies: Vec<_> = missing.iter().map(|(chunk, node)| (alive(chunk), *node)).collect();
    Bandwidth::HOME.least_time(&copies, CHUNK_BYTES as u64 * WEIGHT).as_secs()
}

struct Readers<'a> {
    clients: Vec<HostId>,
    chunks: &'a [Address],
    each_tick: usize,
    reads: Vec<Op>,
}

impl<'a> Readers<'a> {
    fn new(world: &mut World, chunks: &'a [Address], each_second: usize) -> Self {
        let clients = (0..8).map(|_| world.add_client()).collect();
        let each_tick = each_second.div_ceil(secs(1).div_duration_f64(TICK) as usize);
        Self { clients, chunks, each_tick, reads: Vec::new() }
    }

    fn read_for(&mut self, world: &mut World, duration: Duration) {
        let end = world.now() + duration;
        while world.now() < end {
            for _ in 0..self.each_tick {
                let client = self.clients[world.dice.usize(..self.clients.len())];
                let chunk = self.chunks[world.dice.usize(..self.chunks.len())];
                self.reads.push(world.begin_read(client, chunk, None));
            }
            world.run_for(TICK);
        }
    }

    fn read_until_copied(&mut self, world: &mut World, mut missing: Vec<(Address, HostId)>) {
        let start = world.now();
        loop {
            missing.retain(|(chunk, node)| !world.disk(*node).has(chunk));
            let Some((chunk, node)) = missing.first() else { return };
            assert!(world.now() - start < LONGEST, "{chunk:?} never reaches {node:?}");
            self.read_for(world, secs(1));
        }
    }

    fn report(&self, world: &mut World, tally: &mut Tally) {
        self.reads.iter().for_each(|read| drop(world.finish(*read)));
        tally.add_reads(world, &self.reads);
    }
}
