//! Random runs. `sim sweep` runs many more.

use sectionstore_sim::liar::NeverReady;
use sectionstore_sim::{Batch, Detail, Load, Scale, Setup, Tally, World, chaos, millis, secs};

/// Runs the seeds side by side, and demands that all pass.
fn sweep(seeds: impl IntoIterator<Item = u32, IntoIter: Send>) -> Tally {
    let batch = Batch { arguments: "sweep".into(), jobs: None, patience: secs(1800) };
    let tally = batch.run(seeds.into_iter(), |seed| chaos::run(seed, Detail::Nothing));
    assert_eq!(tally.get(Batch::FAILED), 0, "{tally}");
    tally
}

#[test]
fn random_faults_break_no_promise_and_reach_the_rare_paths() {
    let mut tally = sweep(0..24);
    // Few seeds pick a liar who must be ranked last, so some runs are given one.
    for seed in 24..28 {
        tally.merge(chaos::run_after(seed, Detail::Nothing, |world| {
            let elders = world.sections().into_iter().map(|section| world.elders(&section)[0]);
            elders
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|elder| world.corrupt(elder, NeverReady));
        }));
    }
    for path in ["entry: split", "entry: absorb", "member: removed", "member: ranked last"] {
        assert!(tally.get(path) > 0, "no run reached {path}");
    }
}

/// journal/bugs.md says what each of them found.
#[test]
fn seeds_that_once_failed() {
    sweep([
        22, 99, 119, 141, 163, 248, 278, 281, 285, 327, 329, 555, 576, 844, 968, 1046, 1094, 1257,
        1271, 1562, 1936, 11407, 21202, 23123, 25021, 1000000843, 1000001104, 1000003313,
        1000005509, 1000006965, 1000011138, 1000013063, 5241, 5265, 1000143, 2002561, 3003301,
        1200833, 1500087, 2007505, 3006345, 2012574, 1310232, 1472609, 1001111439, 7200528,
        1007100123, 1001373830, 5000383, 1001215531,
    ]);
}

#[test]
fn a_growing_network_under_churn_breaks_no_promise() {
    let (elders, split_at, merge_at) = (13, 20, 16);
    let scale =
        Scale { nodes: 240, minutes: 1, joins: 4, storm: 3, reads: 20, elders, split_at, merge_at };
    // One seed has only a handful of splits, and may have no overlap among them.
    let overlaps = |seed| {
        let tally = scale.run(seed, Detail::Nothing);
        tally.get("11 all of the churn: split: while a handover was due")
    };
    assert!((0..3).map(overlaps).sum::<u64>() > 0);
}

#[test]
fn one_seed_gives_one_trace() {
    let trace = |seed| {
        let mut world = World::grown(Setup { seed, ..Setup::new(0) }, 30);
        world.setup.conditions.loss = 0.02;
        let mut load = Load::new(&mut world, 2);
        for tick in 0..200 {
            if tick % 50 == 0 {
                let node = world.dice.choice(world.nodes()).unwrap();
                world.kill(node);
                world.add_node();
            }
            load.begin_one(&mut world);
            world.run_for(millis(200));
        }
        world.trace_hash()
    };
    assert_eq!(trace(1), trace(1));
    assert_ne!(trace(1), trace(2));
    assert_eq!(sweep([3]), sweep([3]));
}

#[test]
fn the_number_of_threads_does_not_change_the_trace() {
    let trace = |threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| {
            let mut world = World::grown(Setup { beat: Some(millis(5)), ..Setup::new(1) }, 40);
            let client = world.add_client();
            let chunk = world.save(client, 20)[0];
            world.kill(world.holders(&chunk)[0]);
            world.settle();
            world.trace_hash()
        })
    };
    assert_eq!(trace(1), trace(3));
}
