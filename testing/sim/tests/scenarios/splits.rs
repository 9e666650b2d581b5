//! Sections split and merge.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sectionstore_protocol::Prefix;
use sectionstore_protocol::crypto::{Hash, PublicKey, Scheme, SecretKey, Signature};
use sectionstore_protocol::history::{Change, Invalid, Observation, Report, Section, VoteKind};
use sectionstore_protocol::map::Correction;
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::wire::{Note, NoteBody, Reply, Request, Response};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{Fate, FilterId, HostId, Kind, Message, Setup, World, millis, secs};

use crate::words::*;

fn prefixes(world: &World) -> Vec<Prefix> {
    world.history().sections().map(|section| section.prefix()).collect()
}

fn is_commit_merge(change: &Change) -> bool {
    matches!(change, Change::CommitMerge { .. })
}

/// A calm network with so many nodes under each of these prefixes. Halves of 12 split.
fn shaped(seed: u32, shape: &[(&str, usize)]) -> World {
    let mut world = World::new(Setup::new(seed).sections(7, 12, 9));
    shape.iter().for_each(|(bits, count)| fill(&mut world, prefix(bits), *count));
    world.calm_down();
    world
}

/// Lets all but 8 of the nodes under `prefix` leave, which is too few for a section.
fn shrink(world: &mut World, prefix: Prefix) {
    let leavers = nodes_under(world, prefix).split_off(8);
    leavers.iter().for_each(|node| world.leave(*node));
}

#[test]
fn s03_a_split_happens_amid_a_handover_and_removals() {
    let mut world = shaped(3, &[("0", 11), ("10", 40), ("11", 0)]);
    let (start, params) = (world.now(), world.setup.params);
    let mut spare = nodes_under(&world, prefix("10"));
    spare.sort_by_key(|node| !world.is_elder(*node));
    let dead = [spare[0], spare.pop().unwrap()];

    // The entry that makes the split due makes a handover due too. Deciding then stalls until
    // the elders have also found the dead.
    add_ranked(&mut world, prefix("0"), true);
    world.step_until("a split is due", secs(10), |w| root(w).due_split(&params).is_some());
    let stall = world.drop_messages(|e| e.kind == Kind::Consensus);
    let reports = world.record(|e| e.kind == Kind::Report);
    dead.iter().for_each(|node| world.kill(*node));
    for second in 0..25 {
        if second == 15 {
            let observation = Observation::Unreachable(world.address(dead[0]));
            let finds = |e| matches!(body(e), Some(NoteBody::Report(r)) if r.observations.contains(&observation));
            assert!(reports.take().iter().any(finds));
            assert!(root(&world).due_handover(&params).is_some() && world.is_member(dead[0]));
            world.unfilter(stall);
        }
        world.leave(spare.pop().unwrap());
        world.run_for(secs(1));
    }
    assert_eq!(entries(&world, start, is_split).len(), 1);
    assert_works(&mut world);
    assert_eq!(prefixes(&world), [prefix("0"), prefix("1")]);
    assert!(dead.iter().all(|node| !world.is_member(*node)));
}

#[test]
fn s03_a_split_does_not_wait_for_an_elder_that_keeps_its_seat_and_has_just_died() {
    let mut world = shaped(3, &[("0", 11), ("1", 14)]);
    let dead = elders(&world)[0];
    add_ranked(&mut world, prefix("0"), false);
    let params = world.setup.params;
    world.step_until("a split is due", secs(10), |w| root(w).due_split(&params).is_some());
    world.kill(dead);
    world.step_until("it splits", secs(30), |w| prefixes(w).len() == 2);
    assert!(world.is_member(dead) && world.is_elder(dead));
    await_removal(&mut world, &[dead]);
    assert_works(&mut world);
}

/// A fifth of the members are dead at any time, so some successor nearly always is.
#[test]
fn s03_a_split_happens_although_an_adult_dies_every_second() {
    let wait = |seed| {
        let mut world = shaped(seed, &[("0", 11), ("1", 30)]);
        let mut due = None;
        for second in 0..300 {
            let mut living = adults(&world);
            living.retain(|node| world.node(*node).is_some());
            let victim = world.dice.choice(living).unwrap();
            world.kill(victim);
            world.add_node_under(Prefix::of(&world.address(victim), 1));
            if second == 15 {
                (0..4).for_each(|_| _ = world.add_node_under(prefix("0")));
            }
            world.run_for(secs(1));
            if prefixes(&world).len() > 1 {
                return second - due.unwrap_or(second);
            }
            due = due.or(root(&world).due_split(&world.setup.params).map(|_| second));
        }
        300
    };
    let mut waits = Vec::from_iter((0..6).map(wait));
    waits.sort_unstable();
    println!("seconds until the split: {waits:?}");
    assert!(waits.iter().all(|wait| *wait < 180));
}

#[test]
fn s04_a_child_with_none_of_the_old_elders_learns_its_authority() {
    let mut world = World::new(Setup::new(4).sections(7, 12, 9));
    let old_side = Prefix::of(&world.network().founder(), 1);
    let new_side = old_side.sibling().unwrap();
    fill(&mut world, old_side, 14);
    world.calm_down();
    let start = world.now();
    (0..12).for_each(|_| _ = add_ranked(&mut world, new_side, false));
    world.calm_down();

    let [split] = &entries(&world, start, is_split)[..] else { panic!("there is no one split") };
    assert!(split.before.authority.seats.iter().all(|seat| old_side.covers(&seat.address)));
    for side in [old_side, new_side] {
        let joiner = world.add_node_under(side);
        world.run_until("each child admits a node", secs(10), |w| w.is_adult(joiner));
    }
    assert_works(&mut world);
}

/// The split is announced to nobody, and all of its elders are on one side.
fn survives_an_unannounced_split(just_after: fn(&mut World)) {
    let mut world = World::new(Setup::new(4).sections(7, 12, 9));
    let old_side = Prefix::of(&world.network().founder(), 1);
    let new_side = old_side.sibling().unwrap();
    fill(&mut world, old_side, 14);
    world.calm_down();
    world.drop_messages(|envelope| {
        matches!(body(envelope), Some(NoteBody::Decided { entry, .. }) if is_split(&entry.change))
    });
    (0..12).for_each(|_| _ = add_ranked(&mut world, new_side, false));
    world.run_until("the section splits", secs(60), |w| prefixes(w).len() == 2);
    just_after(&mut world);
    world.calm_down();

    assert_eq!(prefixes(&world).len(), 2);
    let joiner = world.add_node_under(new_side);
    world.run_until("the child admits a node", secs(10), |w| w.is_adult(joiner));
}

#[test]
fn s04_a_child_that_hears_nothing_of_its_split_learns_of_it_later() {
    survives_an_unannounced_split(|_| {});
}

#[test]
fn s04_a_child_learns_of_its_split_after_every_node_has_restarted() {
    survives_an_unannounced_split(|world| world.nodes().into_iter().for_each(|n| world.restart(n)));
}

#[test]
fn s14_a_section_shrinks_while_its_sibling_has_split() {
    for (small, large) in [("0", ["10", "11"]), ("1", ["00", "01"])] {
        let mut world = shaped(14, &[(small, 13), (large[0], 13), (large[1], 13)]);
        let (start, client) = (world.now(), world.add_client());
        let chunks = world.save(client, 40);
        assert_eq!(prefixes(&world).len(), 3);

        shrink(&mut world, prefix(small));
        world.run_until("all have merged", secs(120), |w| prefixes(w) == [Prefix::ROOT]);
        assert_eq!(entries(&world, start, is_commit_merge).len(), 2);
        assert_works(&mut world);
        world.save(client, 16);
        assert!(chunks.into_iter().all(|chunk| world.read(client, chunk).is_ok()));
    }
}

#[test]
fn s14_a_section_shrinks_while_its_sibling_is_splitting() {
    for (small, large) in [("0", ["10", "11"]), ("1", ["00", "01"])] {
        let mut world = shaped(14, &[(small, 13), (large[0], 13), (large[1], 11)]);
        let (start, client, sibling) = (world.now(), world.add_client(), prefix(large[0]).first());
        let chunks = world.save(client, 40);

        // The sibling's split is proposed, and stays undecided until it has been asked to merge.
        let splitting = world.record(|e| proposed(e).is_some_and(|change| is_split(change)));
        fill(&mut world, prefix(large[1]), 12);
        world.step_until("the split is proposed", secs(30), |_| splitting.count() > 0);
        let deciding = world.history().section(&sibling).slot();
        let stall = world.drop_messages(move |e| votes(e).iter().any(|v| v.vote.slot == deciding));
        let asks = world.record(|e| e.kind == Kind::Merge);
        shrink(&mut world, prefix(small));
        world.run_until("the sibling is asked", secs(30), |_| asks.count() > 0);
        world.run_for(secs(1));
        assert_eq!(prefixes(&world).len(), 2);
        world.unfilter(stall);

        world.run_until("all have merged", secs(120), |w| prefixes(w) == [Prefix::ROOT]);
        assert_eq!(entries(&world, start, is_split).len(), 1);
        assert_works(&mut world);
        world.save(client, 16);
        assert!(chunks.into_iter().all(|chunk| world.read(client, chunk).is_ok()));
    }
}

/// A merge commit of `sealed` that every elder of `section` vouches for.
fn absorb_vouched_for(world: &World, section: &Section, sealed: Section) -> Change {
    let observations = [Observation::SiblingSealed(sealed.head())];
    let reports: BTreeMap<_, _> = (0..)
        .zip(world.elders(section))
        .map(|(seat, elder)| {
            let key = world.secret_key(elder);
            (seat, Report::new(world.network(), key, section.slot(), observations.into()))
        })
        .collect();
    Change::CommitMerge { sealed, reports }
}

#[test]
fn s15_seals_and_requests_from_an_earlier_life_are_rejected() {
    let (zero, one) = (prefix("0"), prefix("1"));
    let mut world = shaped(15, &[("0", 12), ("1", 12)]);
    let start = world.now();
    let first_life = world.record(|e| matches!(e.kind, Kind::Merge | Kind::Report | Kind::Decided));
    shrink(&mut world, one);
    world.run_until("they merge", secs(60), |w| prefixes(w) == [Prefix::ROOT]);
    let mut first_life = first_life.take();
    first_life.dedup_by(|a, b| a.message.note() == b.message.note());
    assert!(first_life.iter().any(|envelope| envelope.kind == Kind::Merge));
    let Change::CommitMerge { sealed, .. } =
        entries(&world, start, is_commit_merge)[0].change().clone()
    else {
        unreachable!()
    };
    (0..4).for_each(|_| _ = world.add_node_under(one));
    world.calm_down();

    let (second_life, everyone) = (world.sections(), world.nodes());
    assert_eq!(prefixes(&world), [zero, one]);
    replay(&mut world, &first_life, &everyone);
    world.run_for(secs(20));
    assert_eq!(world.sections(), second_life);

    // Now the 0-child does wait for a seal, while its sibling lives on and has not been asked.
    let unasked = world.drop_messages(move |e| {
        e.kind == Kind::Merge && e.message.note().is_some_and(|n| n.tip.prefix == zero)
    });
    shrink(&mut world, zero);
    world.run_until("it prepares to merge", secs(30), |w| w.sections()[0].prepared_merge.is_some());
    replay(&mut world, &first_life, &everyone);
    world.run_for(secs(20));
    let waiting = world.sections()[0].clone();
    assert_eq!(entries(&world, start, is_commit_merge).len(), 1);
    let absorb = absorb_vouched_for(&world, &waiting, sealed);
    assert_eq!(waiting.draft(world.network(), absorb.into()), Err(Invalid::Stale));

    world.unfilter(unasked);
    assert_works(&mut world);
    assert_eq!(prefixes(&world), [Prefix::ROOT]);
}

#[test]
fn nodes_that_return_together_find_a_section_that_has_turned_over() {
    let mut world = shaped(39, &[("0", 12), ("1", 12)]);
    let (side, old) = (prefix("1"), world.sections()[1].clone());
    let away = &world.plain_adults(&old)[..3];
    away.iter().for_each(|node| world.cut_power(*node));
    (0..10).for_each(|_| _ = world.add_node_under(side));
    world.calm_down();
    let others: Vec<_> = world.members(&old).into_iter().filter(|n| !away.contains(n)).collect();
    see_off(&mut world, &others);
    assert!(world.sections()[1].keys().is_disjoint(&old.keys()));

    away.iter().for_each(|node| world.restart(*node));
    world.run_until("they are back", secs(120), |w| away.iter().all(|node| w.is_adult(*node)));
}

#[test]
fn the_history_of_an_absorbed_side_outlives_all_of_its_members() {
    for seed in 0..4 {
        let mut world = shaped(seed, &[("0", 12), ("1", 12)]);
        let mut leavers = nodes_under(&world, prefix("1"));
        leavers.iter().for_each(|node| world.leave(*node));
        while !leavers.is_empty() {
            let has_left = |w: &World, node| w.standing(node) == Some(Standing::Left);
            world
                .step_until("one has left", secs(120), |w| leavers.iter().any(|n| has_left(w, *n)));
            let left: Vec<_> = leavers.extract_if(.., |node| has_left(&world, *node)).collect();
            left.into_iter().for_each(|node| world.kill(node));
        }
        assert_eq!(prefixes(&world), [Prefix::ROOT]);
        world.run_until("every node has the whole history", secs(300), |w| {
            let mut entries = w.history().decisions().iter().map(|d| d.entry.header().hash());
            entries.all(|hash| w.nodes().iter().all(|node| w.disk(*node).has_entry(&hash)))
        });
    }
}

/// Proves its section as it was just before the seal, for ever.
#[derive(Debug, Default)]
struct HidesTheSeal(Option<Correction>);

impl Liar for HidesTheSeal {
    fn reply(&mut self, _: &mut Lies, _: &Request, mut reply: Reply) -> Option<Reply> {
        if let Response::Map(correction) = &mut reply.response {
            if correction.section.as_ref().is_some_and(|section| !section.sealed) {
                self.0 = Some(correction.clone());
            }
            *correction = self.0.clone()?;
        }
        Some(reply)
    }
}

#[test]
fn one_member_cannot_hide_a_seal_from_its_merge_target() {
    let mut world = shaped(41, &[("0", 12), ("1", 12)]);
    let one = world.sections()[1].clone();
    let liar = world.plain_adults(&one)[0];
    world.corrupt(liar, HidesTheSeal::default());
    shrink(&mut world, prefix("0"));
    // Whoever last asked for the merge is the first to be asked about it.
    let (ask, start) = (Note { tip: one.tip(), body: NoteBody::Merge }, world.now());
    while prefixes(&world) != [Prefix::ROOT] {
        assert!(world.now() - start < secs(120), "the seal is never absorbed");
        let sitting = world.elders(&world.sections()[0]);
        sitting.into_iter().for_each(|to| world.inject(liar, to, Message::Note(ask.clone())));
        world.run_for(millis(100));
    }
}

#[test]
fn nodes_that_have_outlived_their_section_do_not_hide_it() {
    let mut world = shaped(39, &[("0", 12), ("1", 12)]);
    let (outside, old) = (nodes_under(&world, prefix("0")), nodes_under(&world, prefix("1")));
    let away = world.plain_adults(&world.sections()[1])[..2].to_vec();
    away.iter().for_each(|node| world.cut_power(*node));
    // The other side hears of no newcomer, so that its routes can settle on those who return.
    let known = [outside.clone(), old.clone()].concat();
    let addresses = Vec::from_iter(known.iter().map(|node| world.address(*node)));
    let blindfold = world.drop_messages(move |e| match e.message.response() {
        Some(Response::Nodes(nodes)) => {
            outside.contains(&e.to) && nodes.iter().any(|node| !addresses.contains(&node.address))
        }
        _ => outside.contains(&e.from) && !known.contains(&e.to) && e.message.request().is_some(),
    });
    (0..10).for_each(|_| _ = world.add_node_under(prefix("1")));
    world.calm_down();
    see_off(&mut world, &old.into_iter().filter(|n| !away.contains(n)).collect::<Vec<_>>());
    away.iter().for_each(|node| world.restart(*node));
    world.run_for(secs(300));
    assert!(!away.iter().any(|node| world.is_member(*node)));

    world.unfilter(blindfold);
    world.run_until("they are back", secs(180), |w| away.iter().all(|node| w.is_adult(*node)));
}

/// A section whose split is due and held up, with all but one of a quorum of its elders in the
/// half that it gives.
fn about_to_split(draw: u16) -> Option<(World, Prefix, FilterId)> {
    let mut world = sides(redrawn(Setup::new(1).sections(7, 12, 9), draw), [11, 12]);
    let held = world.drop_messages(|e| e.kind == Kind::Ready);
    add_ranked(&mut world, prefix("0"), false);
    let params = world.setup.params;
    world.run_until("a split is due", secs(30), |w| root(w).due_split(&params).is_some());
    let seats = root(&world).authority.clone();
    let has_four =
        |half: &Prefix| seats.seats.iter().filter(|s| half.covers(&s.address)).count() == 4;
    let half = ["0", "1"].map(prefix).into_iter().find(has_four)?;
    Some((world, half, held))
}

/// One elder is at fault. It alone gets all precommits for the split, shows the state of its own
/// child to that child's members, gives the entry to nobody, and goes.
fn a_child_learns_of_its_split(delay: Duration, restarts: bool) {
    let (mut world, stranded, held) = (1..50).find_map(about_to_split).unwrap();
    let (before, other) = (root(&world), stranded.sibling().unwrap());
    let mut unaware: Vec<HostId> = elders(&world);
    unaware.retain(|elder| other.covers(&world.address(*elder)));
    // The first proposer must take part, as no later round could begin without the decider's precommit.
    let proposer = elders(&world)[before.generation as usize % before.authority.seats.len()];
    unaware.sort_by_key(|elder| *elder == proposer);
    let decider = unaware.pop().unwrap();
    assert_eq!(unaware.len(), 2);

    let faults = world.drop_messages(move |e| {
        let precommits = votes(e).iter().any(|v| v.vote.kind == VoteKind::Precommit);
        let withheld = precommits || matches!(e.kind, Kind::Decided | Kind::Entries);
        let missed = matches!(e.kind, Kind::Consensus | Kind::Ready) && unaware.contains(&e.to);
        missed || e.from == decider && withheld
    });
    world.unfilter(held);
    world.run_until("it splits", secs(30), |w| w.sections().len() == 2);
    let informed = nodes_under(&world, other);
    world.run_until("one child knows", secs(30), |w| informed.iter().all(|n| w.is_up_to_date(*n)));
    world.kill(decider);
    if restarts {
        world
            .nodes()
            .into_iter()
            .filter(|node| *node != decider)
            .for_each(|node| world.restart(node));
    }
    world.unfilter(faults);
    world.filter(move |_| Fate::Delay(delay));

    world.run_for(secs(3600));
    let members = nodes_under(&world, stranded);
    let is_behind = |node: &&HostId| {
        world.node(**node).unwrap().section().unwrap().generation == before.generation
    };
    let behind = members.iter().filter(is_behind).count();
    let (client, chunk) = (world.add_client(), chunk_under(&mut world, stranded));
    let write = world.write(client, chunk).map(drop);
    assert!(
        behind == 0 && write.is_ok(),
        "an hour later, {behind} of the {} nodes of {stranded:?} are still before the split: \
         write {write:?}",
        members.len()
    );
}

#[test]
fn a_child_learns_of_its_split_although_the_only_elder_that_had_the_entry_is_gone() {
    a_child_learns_of_its_split(Duration::ZERO, false);
}

/// The answer from the other child then comes while the node is looking its own section up.
#[test]
fn a_child_learns_of_such_a_split_over_slow_links_too() {
    a_child_learns_of_its_split(millis(150), false);
}

/// The draft is then only in the elders' logs.
#[test]
fn a_child_learns_of_such_a_split_although_every_node_restarts() {
    a_child_learns_of_its_split(Duration::ZERO, true);
}

/// Counts the signatures that are verified.
#[derive(Debug)]
struct Counting(AtomicUsize);

impl Scheme for Counting {
    fn sign(&self, key: &SecretKey, digest: &Hash) -> Signature {
        World::SCHEME.sign(key, digest)
    }

    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        self.0.fetch_add(1, Relaxed);
        World::SCHEME.verify(key, digest, signature)
    }
}

/// With 43 elders that took more processor time than modest machines have, and the merge never ended.
#[test]
fn elders_do_not_verify_a_merges_commit_again_for_each_report_that_is_repeated() {
    static SCHEME: Counting = Counting(AtomicUsize::new(0));
    let mut world = World::new(Setup { scheme: &SCHEME, ..Setup::new(3).sections(7, 12, 9) });
    ["0", "1"].into_iter().for_each(|bits| fill(&mut world, prefix(bits), 12));
    world.calm_down();
    let is_commit = |e: &sectionstore_sim::Envelope| {
        proposed(e).is_some_and(|it| matches!(**it, Change::CommitMerge { .. }))
    };
    let (commits, mut is_held) = (world.record(is_commit), false);
    let held = world.filter(move |e| {
        is_held |= is_commit(e);
        if is_held && e.kind == Kind::Consensus { Fate::Drop } else { Fate::Deliver }
    });
    shrink(&mut world, prefix("1"));
    world.run_until("the commit is proposed", secs(120), |_| commits.count() > 0);
    world.run_for(secs(2));
    SCHEME.0.store(0, Relaxed);
    world.run_for(secs(10));
    let verified = SCHEME.0.load(Relaxed);
    assert!(verified < 7 * 7 * 10, "{verified} signatures are more than one for each report");
    world.unfilter(held);
    world.run_until("they have merged", secs(60), |w| prefixes(w).len() == 1);
}
