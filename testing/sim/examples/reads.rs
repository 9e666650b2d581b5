//! Times reads on several kinds of link, calm and under faults, to compare ways of choosing copies.
//!
//!     cargo run --profile sim -p sectionstore-sim --example reads
//!
//! In each row, one client reads 20 chunks a second from 40 nodes, for two minutes in each of six seeds.

use std::collections::BTreeMap;
use std::time::Duration;

use rayon::prelude::*;
use sectionstore_protocol::network::Params;
use sectionstore_sim::{Bandwidth, Conditions, Fate, Kind, Setup, World, millis};

const SEEDS: u32 = 6;
const READS: usize = 2400;
/// Under faults, a node is frozen or killed after so many reads, and the one before is back.
const READS_PER_FAULT: usize = 200;
/// The uplinks of each ten mixed homes, in Mbit/s.
const MIXED: [u64; 10] = [2, 5, 5, 10, 10, 20, 20, 20, 50, 100];

#[derive(Clone, Copy, Debug)]
enum Links {
    Home,
    Mixed,
    Fast,
}

fn main() {
    println!("| links | KiB | faults | p50 ms | p99 | p99.9 | failed | bytes |");
    for links in [Links::Home, Links::Mixed, Links::Fast] {
        for (kib, faults) in [(16, false), (16, true), (1024, false), (1024, true)] {
            let runs = (0..SEEDS).into_par_iter().map(|seed| run(seed, links, kib << 10, faults));
            let (times, sent): (Vec<_>, Vec<_>) = runs.unzip();
            let mut times = times.concat();
            times.sort();
            let ms = |thousandths: usize| times[times.len() * thousandths / 1000].as_millis();
            let (p50, p99, p999) = (ms(500), ms(990), ms(999));
            let failed = times.iter().filter(|time| **time == Duration::MAX).count();
            let bytes = sent.iter().sum::<u64>() as f64 / (times.len() * (kib << 10)) as f64;
            print!("| {links:?} | {kib} | {faults} ");
            println!("| {p50} | {p99} | {p999} | {failed} | {bytes:.3} |");
        }
    }
}

/// The time of each read, and the bytes sent for all.
fn run(seed: u32, links: Links, len: usize, faults: bool) -> (Vec<Duration>, u64) {
    let mut setup = Setup::new(seed).one_section(13);
    setup.params.spares = Params::default().spares;
    if let Links::Fast = links {
        setup.conditions = Conditions { delay: millis(1), jitter: millis(1), ..Conditions::HOME };
        setup.bandwidth = Bandwidth { up: 125_000_000, down: 1_250_000_000 };
    }
    let mut world = World::grown(setup, 40);
    let (chunks, nodes) = (world.stock(60, len), world.nodes());
    if let Links::Mixed = links {
        for (node, mbit) in nodes.iter().zip(MIXED.iter().cycle()) {
            world.set_bandwidth(*node, Bandwidth { up: mbit * 125_000, ..Bandwidth::HOME });
        }
        // A tenth are 50 ms further, and a tenth 140 ms. Each ten give that to other uplinks.
        let further = |(at, node)| match (at + at / 10 * 3) % 10 {
            1 => Some((node, millis(50))),
            4 => Some((node, millis(140))),
            _ => None,
        };
        let far = BTreeMap::from_iter(nodes.iter().copied().enumerate().filter_map(further));
        world.filter(move |sent| far.get(&sent.from).copied().map_or(Fate::Deliver, Fate::Delay));
    }
    let client = world.add_client();
    world.set_bandwidth(client, Bandwidth::UNLIMITED);
    world.locate(client, chunks[0]).expect("the network is calm");
    let (before, mut reads, mut away) = (world.traffic(), Vec::new(), None);
    for number in 0..READS {
        if faults && number % READS_PER_FAULT == 0 {
            let victim = nodes[number / READS_PER_FAULT * 3];
            away.replace(victim).into_iter().for_each(|node| world.restart(node));
            if world.dice.bool() { world.pause(victim) } else { world.kill(victim) }
        }
        let chunk = chunks[world.dice.usize(..chunks.len())];
        reads.push(world.begin_read(client, chunk, None));
        let pause = millis(world.dice.u64(..=100));
        world.run_for(pause);
    }
    let time = |read| {
        world.finish(read);
        world.latency(read).filter(|_| world.succeeded(read)).unwrap_or(Duration::MAX)
    };
    let times = reads.into_iter().map(time).collect();
    (times, world.traffic().since(&before).of(Kind::Read).bytes)
}
