//! What maps cost in a large network: in the background, when stale, and from a checkpoint.
//!
//! A client's map and a checkpoint are taken, and the network churns for some minutes. While it
//! goes on churning, clients read with that old map and with a current one, and new clients start
//! from the checkpoint. The figures of one seed are meant to be read alone, and not summed.

use std::time::Duration;

use sectionstore_protocol::client::Saved;
use sectionstore_protocol::wire::Response;
use sectionstore_protocol::{Address, Ticket};

use crate::churn::stop_leavers;
use crate::{Churn, Detail, HostId, Kind, Op, Tally, World, millis, secs};

/// The size that background traffic is compared with.
const FEW_SECTIONS: usize = 4;
/// For the work that follows growth to die down, and then to measure.
const IDLE: Duration = secs(120);
/// The requests of each client, each for another chunk.
const REQUESTS: usize = 2000;
/// Requests a second: a gateway's usual load, and ten times that.
const RATES: [usize; 2] = [200, 2000];
/// Requests are begun, and corrections counted, this often.
const TICKS_PER_SECOND: usize = 200;

/// Measures one seed. `churn.operations` is not used.
pub fn run(churn: &Churn, seed: u32, detail: Detail) -> Tally {
    let mut tally = Tally::default();
    background(&mut Churn { sections: FEW_SECTIONS, ..*churn }.grown(seed, detail), &mut tally);
    let mut world = churn.grown(seed, detail);
    background(&mut world, &mut tally);

    let mut bench = Bench { churn, world, leaving: Vec::new(), ticks: 0, tally };
    let writer = bench.world.add_client();
    let chunks = bench.world.save(writer, REQUESTS);
    let (checkpoint, old) = (bench.world.checkpoint().checkpoint, bench.current_map());
    (0..churn.minutes as usize * 60 * TICKS_PER_SECOND).for_each(|_| bench.tick());

    for rate in RATES {
        bench.read(&format!("old map, {rate:>4} reads/s"), old.clone(), &chunks, rate);
        let current = bench.current_map();
        bench.read(&format!("current map, {rate:>4} reads/s"), current, &chunks, rate);
    }
    bench.reach_all("new client, old checkpoint", checkpoint);
    bench.reach_all("new client, no checkpoint", Vec::new());
    bench.tally
}

/// What an idle node sends.
fn background(world: &mut World, tally: &mut Tally) {
    world.run_for(IDLE);
    let before = world.traffic();
    world.run_for(IDLE);
    let sent = world.traffic().since(&before);
    let (sections, nodes) = (world.sections().len(), world.nodes().len() as u64);
    let hourly = |count: u64| count * 3600 / IDLE.as_secs() / nodes;
    let name = format!("idle, {sections:>3} sections of {nodes} nodes: a node's hourly");
    tally.add(format!("{name} bytes"), hourly(sent.total().bytes));
    tally.add(format!("{name} bytes for routes"), hourly(sent.of(Kind::Leads).bytes));
    tally.add(format!("{name} messages"), hourly(sent.total().messages));
}

struct Bench<'a> {
    churn: &'a Churn,
    world: World,
    leaving: Vec<HostId>,
    ticks: usize,
    tally: Tally,
}

impl Bench<'_> {
    /// Lets a little time pass, under churn.
    fn tick(&mut self) {
        if self.ticks.is_multiple_of(TICKS_PER_SECOND) {
            stop_leavers(&mut self.world, &mut self.leaving);
            self.churn.turn_over(&mut self.world, &mut self.leaving);
        }
        self.ticks += 1;
        self.world.run_for(millis(1000 / TICKS_PER_SECOND as u64));
    }

    fn finish(&mut self, ops: &[Op]) {
        for op in ops {
            while self.world.outcome(*op).is_none() {
                self.tick();
            }
        }
    }

    fn targets(&self) -> Vec<Address> {
        self.world.history().sections().map(|section| section.prefix().first()).collect()
    }

    fn current_map(&mut self) -> Saved {
        let (client, targets) = (self.world.add_client(), self.targets());
        let ops: Vec<_> = targets.iter().map(|at| self.world.begin_locate(client, *at)).collect();
        self.finish(&ops);
        self.world.client(client).saved()
    }

    /// A correction counts for every unfinished read in the section that the client knew at first.
    fn read(&mut self, name: &str, map: Saved, chunks: &[Address], rate: usize) {
        let ticket = self.world.ticket();
        let client = self.world.add_client_with(&ticket, Some(map));
        let first_map = self.world.client(client).map().clone();
        let replies = self.world.record(move |e| e.to == client && e.kind == Kind::Map);
        let (mut unasked, mut open, mut ended) = (chunks.iter(), Vec::new(), Vec::new());
        while ended.len() < chunks.len() {
            for chunk in unasked.by_ref().take(rate / TICKS_PER_SECOND) {
                open.push((self.world.begin_read(client, *chunk, None), *chunk, 0));
            }
            self.tick();
            for envelope in replies.take() {
                if let Some(Response::Map(_)) = envelope.message.response() {
                    let prefix = first_map.anchor(&self.world.address(envelope.from)).0;
                    open.iter_mut().filter(|(_, at, _)| prefix.covers(at)).for_each(|o| o.2 += 1);
                }
            }
            ended.extend(open.extract_if(.., |(op, ..)| self.world.outcome(*op).is_some()));
        }
        let (world, stats) = (&self.world, self.world.client(client).stats());
        let mut times: Vec<_> = ended.iter().filter_map(|(op, ..)| world.latency(*op)).collect();
        times.sort_unstable();
        let figures = [
            ("messages", stats.messages),
            ("corrections", stats.corrections),
            ("reads with over 2 corrections", ended.iter().filter(|o| o.2 > 2).count() as u64),
            ("reads failed", ended.iter().filter(|o| !world.succeeded(o.0)).count() as u64),
            ("p99 ms", times[times.len() * 99 / 100].as_millis() as u64),
        ];
        figures.into_iter().for_each(|(what, n)| self.tally.add(format!("{name}: {what}"), n));
    }

    /// Has a new client for each section look it up.
    fn reach_all(&mut self, name: &str, checkpoint: Vec<Address>) {
        let (mut clients, mut ops) = (Vec::new(), Vec::new());
        for target in self.targets() {
            let ticket = Ticket { checkpoint: checkpoint.clone(), ..self.world.ticket() };
            let client = self.world.add_client_with(&ticket, None);
            ops.push(self.world.begin_locate(client, target));
            clients.push(client);
            self.tick();
        }
        self.finish(&ops);
        let stats: Vec<_> = clients.iter().map(|c| self.world.client(*c).stats()).collect();
        let messages = stats.iter().map(|stats| stats.messages);
        let figures = [
            ("most bytes", stats.iter().map(|stats| stats.proof_bytes).max().unwrap_or(0)),
            ("most messages", messages.clone().max().unwrap_or(0)),
            ("mean messages", messages.sum::<u64>() / stats.len() as u64),
            ("failed", ops.iter().filter(|op| !self.world.succeeded(**op)).count() as u64),
        ];
        figures.into_iter().for_each(|(what, n)| self.tally.add(format!("{name}: {what}"), n));
    }
}
