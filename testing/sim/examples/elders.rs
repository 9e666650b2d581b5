//! What more elders cost, in one section on home links.
//!
//!     cargo run --profile sim -p sectionstore-sim --example elders -- ELDERS ADULTS
//!
//! In each of three seeds the section idles for a minute, takes 50 writes of 16 KiB and 10 of 1 MiB, has 12 of its
//! nodes replaced one by one, and then loses a fifth of them at once. Signatures take no time.

use std::time::Duration;

use sectionstore_protocol::history::Change;
use sectionstore_protocol::{Params, codec};
use sectionstore_sim::{Bandwidth, Setup, World, millis, secs};

const SEEDS: u32 = 3;
const REPLACED: usize = 12;

#[derive(Default)]
struct Figures(Vec<(&'static str, Vec<f64>)>);

impl Figures {
    fn add(&mut self, name: &'static str, value: f64) {
        match self.0.iter_mut().find(|(known, _)| *known == name) {
            Some((_, values)) => values.push(value),
            None => self.0.push((name, vec![value])),
        }
    }
}

fn ms(time: Duration) -> f64 {
    time.as_secs_f64() * 1000.0
}

fn run(seed: u32, elders: u8, adults: usize, figures: &mut Figures) {
    let mut setup = Setup::new(seed).one_section(elders);
    setup.params.spares = Params::default().spares;
    let mut world = World::grown(setup, adults);
    world.run_for(secs(30));

    let (before, seated) = (world.traffic(), world.elders(&world.sections()[0]));
    let sent = |world: &World| seated.iter().map(|e| world.sent_by(*e).total().bytes).sum::<u64>();
    let by_elders = sent(&world);
    world.run_for(secs(60));
    let idle = world.traffic().since(&before).total();
    figures.add("idle: the section's messages a second", idle.messages as f64 / 60.0);
    figures.add(
        "idle: an elder's bytes a second",
        (sent(&world) - by_elders) as f64 / 60.0 / f64::from(elders),
    );

    let client = world.add_client();
    world.set_bandwidth(client, Bandwidth::HOME);
    world.save(client, 1);
    let (small, large) = ((16, "a write of 16 KiB, ms"), (1024, "a write of 1 MiB, ms"));
    for (kib, name) in [small; 50].into_iter().chain([large; 10]) {
        let chunk = world.new_chunk(kib << 10);
        let (write, before) = (world.begin_write(client, chunk), world.now());
        world.finish(write);
        assert!(world.succeeded(write));
        figures.add(name, ms(world.now() - before));
        world.run_for(millis(100));
    }

    let (start, before) = (world.now(), world.traffic());
    for _ in 0..REPLACED {
        let (nodes, began) = (world.nodes(), world.now());
        let newcomer = world.add_node();
        world.step_until("it is admitted", secs(30), |world| world.is_member(newcomer));
        figures.add("from a node's start to its admission, ms", ms(world.now() - began));
        world.run_for(secs(10));
        let victim = nodes[world.dice.usize(..nodes.len())];
        world.kill(victim);
        world.run_for(secs(20));
    }
    let (decisions, traffic) = (world.history().since(start), world.traffic().since(&before));
    let mut proof = 0;
    for [before, decision] in decisions.array_windows() {
        if matches!(decision.change(), Change::Handover { .. }) {
            figures.add(
                "from the entry before a handover to the handover, ms",
                ms(decision.at - before.at),
            );
            let step = codec::encoded_len(&decision.entry.certified);
            figures.add("a step of proof, bytes", step as f64);
            proof += step;
        }
    }
    let votes = traffic.of(sectionstore_sim::Kind::Consensus);
    figures.add("consensus messages for an entry", votes.messages as f64 / decisions.len() as f64);
    figures.add("consensus bytes for an entry", votes.bytes as f64 / decisions.len() as f64);
    figures.add("proof for each node replaced, bytes", proof as f64 / REPLACED as f64);
    let history: usize = decisions.iter().map(|decision| codec::encoded_len(&decision.entry)).sum();
    figures.add("history for each node replaced, bytes", history as f64 / REPLACED as f64);
    figures.add("entries for ten nodes replaced", decisions.len() as f64 * 10.0 / REPLACED as f64);
    let sent = traffic.total().bytes - traffic.total().chunk_bytes;
    figures.add("all that is sent for each node replaced, bytes", sent as f64 / REPLACED as f64);
    lose_a_fifth(&mut world, figures);
}

/// The dead are drawn again if they would take the quorum with them.
fn lose_a_fifth(world: &mut World, figures: &mut Figures) {
    let (nodes, tolerated) = (world.nodes(), world.sections()[0].authority.tolerated());
    let dead = loop {
        let dead = world.dice.choose_multiple(nodes.iter().copied(), nodes.len() / 5);
        if dead.iter().filter(|node| world.is_elder(**node)).count() <= tolerated {
            break dead;
        }
    };
    let before = world.traffic();
    dead.iter().for_each(|node| world.kill(*node));
    let are_gone = |w: &World| !dead.iter().any(|node| w.is_member(*node) || w.is_elder(*node));
    let time = world.run_until("all are replaced", secs(180), are_gone);
    figures.add("a fifth dies: until all are replaced, ms", ms(time));
    let sent = world.traffic().since(&before).total();
    figures.add("a fifth dies: all that is sent, bytes", (sent.bytes - sent.chunk_bytes) as f64);
}

#[derive(clap::Parser)]
struct Arguments {
    elders: u8,
    adults: usize,
}

fn main() {
    let Arguments { elders, adults } = clap::Parser::parse();
    let mut figures = Figures::default();
    (0..SEEDS).for_each(|seed| run(seed, elders, adults, &mut figures));
    println!("| {elders} of {adults} | mean | most |");
    for (name, values) in figures.0 {
        let mean = values.iter().sum::<f64>() / values.len() as f64;
        println!("| {name} | {mean:.0} | {:.0} |", values.into_iter().fold(0.0, f64::max));
    }
}
