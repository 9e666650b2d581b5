//! What more elders cost, in a section of 49 on home links.
//!
//!     cargo run --profile sim -p sectionstore-sim --example elders
//!
//! In each of five seeds the section idles for ten minutes, takes 200 writes of 16 KiB, and then has 40 of its
//! nodes replaced, one every half minute.

use std::time::Duration;

use sectionstore_protocol::history::Change;
use sectionstore_protocol::{Params, codec};
use sectionstore_sim::{Setup, World, millis, secs};

const SEEDS: u32 = 5;
const ADULTS: usize = 49;
const REPLACED: usize = 40;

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

fn run(seed: u32, elders: u8, figures: &mut Figures) {
    let mut setup = Setup::new(seed).one_section(elders);
    setup.params.spares = Params::default().spares;
    let mut world = World::grown(setup, ADULTS);
    world.run_for(secs(60));

    let (before, seated) = (world.traffic(), world.elders(&world.sections()[0]));
    let sent = |world: &World| seated.iter().map(|e| world.sent_by(*e).total().bytes).sum::<u64>();
    let by_elders = sent(&world);
    world.run_for(secs(600));
    let idle = world.traffic().since(&before).total();
    figures.add("idle: the section's messages a second", idle.messages as f64 / 600.0);
    figures.add(
        "idle: an elder's bytes a second",
        (sent(&world) - by_elders) as f64 / 600.0 / f64::from(elders),
    );

    let client = world.add_client();
    world.save(client, 1);
    for _ in 0..200 {
        let chunk = world.new_chunk(16 << 10);
        let (write, before) = (world.begin_write(client, chunk), world.now());
        world.finish(write);
        assert!(world.succeeded(write));
        figures.add("a write, ms", ms(world.now() - before));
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
}

fn main() {
    println!("| elders | figure | median | 99th percentile |");
    for elders in [13, 19] {
        let mut figures = Figures::default();
        (0..SEEDS).for_each(|seed| run(seed, elders, &mut figures));
        for (name, mut values) in figures.0 {
            values.sort_by(f64::total_cmp);
            let at = |hundredths: usize| values[values.len() * hundredths / 100];
            println!("| {elders} | {name} | {:.0} | {:.0} |", at(50), at(99));
        }
    }
}
