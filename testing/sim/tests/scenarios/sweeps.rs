//! Random runs. `sim sweep` runs many more.

use std::collections::BTreeMap;

use sectionstore_protocol::crypto::Ed25519;
use sectionstore_protocol::wire::{NoteBody, Request};
use sectionstore_sim::liar::{NeverReady, Silent};
use sectionstore_sim::{
    Batch, Detail, Fate, Load, Scale, Setup, Tally, World, chaos, exodus, millis, secs,
};

use crate::words::*;

/// Runs the seeds side by side, and demands that all pass.
fn sweep(seeds: impl IntoIterator<Item = u32, IntoIter: Send>) -> Tally {
    let batch = Batch { arguments: "sweep".into(), jobs: None, patience: secs(1800) };
    let tally = batch.run(seeds.into_iter(), |seed| chaos::run(seed, Detail::Nothing));
    assert_eq!(tally.get(Batch::FAILED), 0, "{tally}");
    tally
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn random_faults_break_no_promise_and_reach_the_rare_paths() {
    let mut tally = sweep(0..24);
    // Few seeds pick an elder who is never ready, or one who must be ranked last for its silence,
    // so some runs are given one.
    for seed in 24..32 {
        tally.merge(chaos::run_after(seed, Detail::Nothing, |world| {
            let elders = world.sections().into_iter().map(|section| world.elders(&section)[0]);
            for elder in Vec::from_iter(elders) {
                match seed {
                    ..28 => world.corrupt(elder, NeverReady),
                    _ => world.corrupt(elder, Silent),
                }
            }
        }));
    }
    // Even then the faults mostly remove it first, so in one more run they wait for its ranking.
    tally.merge(chaos::run_after(32, Detail::Nothing, |world| {
        world.corrupt(world.elders(&world.sections()[0])[0], Silent);
        let is_ranked =
            |w: &World| w.sections().iter().any(|section| !section.ranked_last.is_empty());
        world.run_until("it is ranked last", secs(900), is_ranked);
    }));
    for path in ["entry: split", "entry: absorb", "member: removed", "member: ranked last"] {
        assert!(tally.get(path) > 0, "no run reached {path}");
    }
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn the_rules_for_very_many_chunks_break_no_promise_on_cramped_disks() {
    let batch = Batch { arguments: "large".into(), jobs: None, patience: secs(1800) };
    let tally = batch.run(0..3, |seed| chaos::run_cramped_as_large(seed, Detail::Nothing));
    assert_eq!(tally.get(Batch::FAILED), 0, "{tally}");
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn no_forgery_is_accepted_while_sections_split_and_merge() {
    let once_failed = [27, 40, 41, 115, 1700108010, 1700170102, 1700426074];
    let batch = Batch { arguments: "forgery".into(), jobs: None, patience: secs(1800) };
    let tally = batch
        .run((0..24).chain(once_failed), |seed| chaos::run_with_forgers(seed, Detail::Nothing));
    assert_eq!(tally.get(Batch::FAILED), 0, "{tally}");
    for path in ["fault: Forge", "entry: handover", "entry: split", "entry: absorb"] {
        assert!(tally.get(path) > 0, "no run reached {path}");
    }
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn no_forgery_is_accepted_with_real_signatures_either() {
    assert!(chaos::run_with_forgers_and(&Ed25519, 0, Detail::Nothing).get("fault: Forge") > 0);
}

/// journal/bugs.md says what each of them found.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn seeds_that_once_failed() {
    sweep([
        22, 99, 119, 141, 163, 248, 278, 281, 285, 327, 329, 555, 576, 844, 968, 1046, 1094, 1257,
        1271, 1562, 1936, 11407, 21202, 23123, 25021, 1000000843, 1000001104, 1000003313,
        1000005509, 1000006965, 1000011138, 1000013063, 5241, 5265, 1000143, 2002561, 3003301,
        1200833, 1500087, 2007505, 3006345, 2012574, 1310232, 1472609, 1001111439, 7200528,
        1007100123, 1001373830, 5000383, 1001215531, 1009300207, 1009300338, 1008800354,
        1009900876, 11101035, 700022162, 700364142, 1700332074,
    ]);
}

/// The simulator once dropped the proofs from before the merge.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_proof_counts_across_a_merge_and_a_split_that_leave_its_prover_ahead() {
    sweep([1041000730, 1041000528]);
}

/// The simulator once checked it against the new key.
#[test]
fn a_fifth_receipt_is_no_forgery_when_its_holder_comes_back_with_a_new_key() {
    sweep([1041002661]);
}

/// A limit: see journal/release-sweep.md.
#[test]
#[should_panic(expected = "it is still leaving")]
fn a_leaver_goes_although_every_copy_of_a_failed_write_is_torn() {
    let mut world = one_section(1, 4, 10);
    let (address, chunk) = world.new_chunk(1024);
    let (holders, repair) = (world.holders(&address), world.drop_messages(|e| e.is_fetch()));
    for &holder in &holders[..3] {
        let nonce = sectionstore_protocol::Hash([0; 32]);
        world.ask(holder, Request::Write { address, nonce, chunk: Some(chunk.clone()) }).unwrap();
        world.damage(holder, address);
    }
    world.unfilter(repair);
    world.leave(holders[0]);
    world.run_for(secs(600));
    assert!(!world.is_member(holders[0]), "it is still leaving");
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn every_chunk_returns_after_whole_neighbourhoods_have_come_and_gone() {
    let batch = Batch { arguments: "exodus".into(), jobs: None, patience: secs(1800) };
    for run in [exodus::run, exodus::run_without_contact, exodus::run_unhindered] {
        let tally = batch.run(0..4, move |seed| run(seed, Detail::Nothing));
        assert_eq!(tally.get(Batch::FAILED), 0, "{tally}");
    }
}

/// Each write fails at its first try, on links that count as lossy.
#[test]
#[should_panic(expected = "a calm network does not take")]
fn the_sweep_demands_that_a_calm_network_takes_a_write_at_once() {
    let mut world = one_section(1, 4, 8);
    world.setup.conditions.loss = f64::MIN_POSITIVE;
    let mut first_nonces = BTreeMap::new();
    let mut is_first = move |address, nonce| *first_nonces.entry(address).or_insert(nonce) == nonce;
    world.filter(move |e| match e.message.request() {
        Some(&Request::Write { address, nonce, .. }) if is_first(address, nonce) => Fate::Drop,
        Some(Request::Forward { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    Load::new(&mut world, 1).demand_service(&mut world);
}

/// Has one promotion make both a split and a handover due, and holds the "ready" that both need
/// back until the rest of their evidence is in.
fn race_a_split_and_a_handover(world: &mut World) {
    let (params, section) = (world.setup.params, world.sections().remove(0));
    let mut halves = section.prefix().children().unwrap();
    halves.sort_by_key(|half| nodes_under(world, *half).len());
    fill(world, halves[0], usize::from(params.split_at) - 1);
    fill(world, halves[1], params.split_at.into());
    world.calm_down();
    let section = world.sections().remove(0);
    let last = world.add_node_where(|a| halves[0].covers(a) && would_sit(&section, &params, a));
    let held_back =
        world.drop_messages(move |e| e.from == last && matches!(body(e), Some(NoteBody::Ready(_))));
    world.run_until("it is promoted", secs(10), |w| w.is_adult(last));
    world.run_for(millis(1500));
    world.unfilter(held_back);
    world.run_until("it has a seat", secs(10), |w| w.is_elder(last));
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_growing_network_under_churn_breaks_no_promise() {
    let (nodes, minutes, joins, storm, reads) = (240, 1, 4, 3, 20);
    let (elders, split_at, merge_at, within_f) = (13, 20, 16, true);
    let scale = Scale {
        nodes,
        minutes,
        joins,
        storm,
        reads,
        drops: 0,
        worst_of: 1,
        elders,
        split_at,
        merge_at,
        within_f,
    };
    for seed in 0..3 {
        let tally = scale.run_after(seed, Detail::Nothing, race_a_split_and_a_handover);
        assert!(tally.get("11 all of the churn: split: while a handover was due") > 0);
    }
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
