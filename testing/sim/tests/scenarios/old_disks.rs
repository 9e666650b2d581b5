//! Nodes come back with old disks: copies, which they notice, and snapshots, which they cannot.

mod alarms;
mod snapshots;

use std::collections::BTreeMap;
use std::time::Duration;

use sectionstore_protocol::history::{SignedVote, Tip, VoteKind};
use sectionstore_protocol::node::Stall;
use sectionstore_protocol::wire::{Refusal, Reply, Request, Response, custody};
use sectionstore_protocol::{Hash, Prefix, PublicKey};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{
    Direction, Disk, Fate, FilterId, HostId, Kind, Message, Setup, World, millis, secs,
};

use crate::refounding::{approve, approve_as, deliver};
use crate::words::*;

type Restore = fn(&mut World, HostId, Disk);

fn backups(world: &World, nodes: &[HostId]) -> Vec<(HostId, Disk)> {
    nodes.iter().map(|node| (*node, world.disk(*node).clone())).collect()
}

/// Restarts the nodes with their own disks, which they take for copies.
fn false_alarm(world: &mut World, nodes: &[HostId]) {
    nodes.iter().for_each(|node| world.cut_power(*node));
    backups(world, nodes).into_iter().for_each(|(node, disk)| world.restart_from_copy(node, disk));
}

fn is_trusted(world: &World, node: HostId) -> bool {
    !world.disk(node).journal.is_copy
}

fn stall(world: &World, node: HostId) -> Option<Stall> {
    world.node(node).unwrap().stall(world.now())
}

/// Has an entry decided that changes no seat.
fn decide_something(world: &mut World) {
    let (before, node) = (root(world).generation, adults(world)[0]);
    see_off(world, &[node]);
    assert!(root(world).generation > before);
}

/// f elders are cut off, and miss an entry. Then f + 1 others come up beside them, with disks from
/// before it, and from before `earlier` entries which all have seen. Together they are a quorum.
fn restore_beside_those_cut_off(seats: u8, earlier: usize, restore: Restore) -> World {
    let mut world = one_section(10, seats, 2 * usize::from(seats) + 2);
    let (sitting, f) = (elders(&world), root(&world).authority.tolerated());
    let (apart, side) = (&sitting[..f], &sitting[..=2 * f]);
    let old = backups(&world, &side[f..]);
    (0..earlier).for_each(|_| decide_something(&mut world));
    world.partition(apart, Direction::Both);
    decide_something(&mut world);

    side[f..].iter().for_each(|node| world.kill(*node));
    world.heal();
    world.partition(side, Direction::Both);
    old.into_iter().for_each(|(node, disk)| restore(&mut world, node, disk));
    world.run_for(secs(60));
    // A restart does not make them forget what their disks are.
    side[f..].iter().for_each(|node| world.restart(*node));
    world.run_for(secs(60));
    for &node in &side[f..] {
        let reply = world.ask(node, Request::Confirm { nonce: Hash([7; 32]) });
        assert!(!matches!(reply.map(|reply| reply.response), Ok(Response::Confirmed(_))));
    }
    world
}

#[test]
fn a_quorum_that_has_forgotten_with_it_does_not_clear_an_elder_with_an_old_disk() {
    for (seats, earlier) in [(7, 0), (7, 2), (19, 0)] {
        let mut world = restore_beside_those_cut_off(seats, earlier, World::restart_from_copy);
        world.heal();
        assert_works(&mut world);
        assert!(world.nodes().into_iter().all(|node| is_trusted(&world, node)));
    }
}

#[test]
fn more_than_f_elders_that_come_back_from_snapshots_fork_nothing() {
    restore_beside_those_cut_off(7, 0, World::restart_from);
}

/// The old elders were only cut off, and are a quorum. Two of the four new ones come back among them with
/// copies from before the re-founding. They then hear of it from a third, which has missed the next entry.
#[test]
fn copies_that_the_old_elders_of_a_re_founded_section_have_cleared_contradict_no_vote() {
    let mut world = one_section(3, 4, 13);
    let (section, new) = (root(&world), adults(&world).split_off(5));
    let (copies, behind) = (&new[..2], new[2]);
    let old = backups(&world, copies);
    let away = Vec::from_iter(world.nodes().into_iter().filter(|node| !new.contains(node)));
    world.partition(&away, Direction::Both);
    await_removal(&mut world, &new);
    let order = approve(&mut world, &section, &new);
    deliver(&mut world, order, behind);
    await_removal(&mut world, &away);
    world.run_for(secs(10));
    world.partition(&[behind], Direction::Both);
    let missed = root(&world).generation;
    world.add_node();
    world.run_until("an entry", secs(60), |w| root(w).generation > missed);

    let informed = world.nodes().into_iter().filter(|node| !away.contains(node) && *node != behind);
    Vec::from_iter(informed).into_iter().for_each(|node| world.kill(node));
    world.heal();
    world.partition(&[behind], Direction::Both);
    old.into_iter().for_each(|(node, disk)| world.restart_from_copy(node, disk));
    world.run_until("they are cleared", secs(300), |w| copies.iter().all(|it| is_trusted(w, *it)));
    world.heal();
    world.run_for(secs(600));
}

/// Re-founds a section while its old elders are cut off. The four new elders have had false alarms, and
/// restart after their consents. Gives them, and the nodes that are away.
fn refound_with_former_copies(is_entry_since: bool) -> (World, Vec<HostId>, Vec<HostId>) {
    let mut world = one_section(3, 4, 13);
    let new = adults(&world).split_off(5);
    false_alarm(&mut world, &new);
    world.run_until("they are cleared", secs(60), |w| new.iter().all(|it| is_trusted(w, *it)));
    if is_entry_since {
        decide_something(&mut world);
    }
    let section = root(&world);
    let away = Vec::from_iter(world.nodes().into_iter().filter(|node| !new.contains(node)));
    world.partition(&away, Direction::Both);
    await_removal(&mut world, &new);
    let order = approve(&mut world, &section, &new);
    new.iter().for_each(|node| world.restart(*node));
    new.iter().for_each(|node| deliver(&mut world, order.clone(), *node));
    world.run_for(secs(1));
    (world, new, away)
}

/// An earlier run's consent from the slot in which they were cleared could be their originals'.
#[test]
fn former_copies_wait_in_a_re_founded_section_unless_its_order_is_younger_than_their_restore() {
    for is_entry_since in [true, false] {
        let (mut world, new, away) = refound_with_former_copies(is_entry_since);
        for &node in &new {
            assert!(world.disk(node).journal.head.as_ref().unwrap().was_refounded());
            assert_eq!(is_trusted(&world, node), is_entry_since);
        }
        await_removal(&mut world, &away);
        world.run_until("they are cleared", secs(60), |w| new.iter().all(|it| is_trusted(w, *it)));
        world.heal();
        assert_works(&mut world);
    }
}

/// Four adults have had false alarms since the last entry, and all the other nodes die.
fn survivors_that_were_copies(seed: u32) -> (World, Vec<HostId>) {
    let mut world = one_section(seed, 4, 13);
    let new = adults(&world).split_off(5);
    false_alarm(&mut world, &new);
    world.run_until("they are cleared", secs(60), |w| new.iter().all(|it| is_trusted(w, *it)));
    let away = Vec::from_iter(world.nodes().into_iter().filter(|node| !new.contains(node)));
    away.iter().for_each(|node| world.kill(*node));
    (world, new)
}

/// Re-founds their section, and one of the four dies. The others may `restart` before they hear of the order.
fn refound_without_one_former_copy(restart: bool) {
    let (mut world, new) = survivors_that_were_copies(3);
    let section = root(&world);
    let order = approve(&mut world, &section, &new);
    world.kill(new[3]);
    new[..3].iter().filter(|_| restart).for_each(|node| world.restart(*node));
    new[..3].iter().for_each(|node| deliver(&mut world, order.clone(), *node));
    let generation = root(&world).generation;
    world.run_for(secs(1800));
    assert!(root(&world).generation > generation, "the former copies wait for ever");
}

/// Each of the three knows its consent from any that its original may have given.
#[test]
fn a_re_founded_section_of_former_copies_goes_on_although_one_of_them_dies() {
    refound_without_one_former_copy(false);
}

/// Nothing shows the three that their consents are their own, and the fourth will never answer.
#[test]
#[should_panic(expected = "the former copies wait for ever")]
fn a_re_founded_section_goes_on_after_a_death_if_its_elders_have_restarted_since_consenting() {
    refound_without_one_former_copy(true);
}

/// The power fails while they take each of two orders, and while they are cleared again.
#[test]
fn former_copies_stay_copies_through_power_cuts_until_the_new_section_clears_them() {
    for seed in 0..40 {
        let (mut world, new) = survivors_that_were_copies(seed);
        for number in 1..=2 {
            let section = root(&world);
            new.iter().for_each(|node| world.refound_after(*node, secs(0)));
            let order = approve_as(&mut world, &section, &new, number);
            let consented = root(&world).generation;
            // They no longer know their consents for their own.
            new.iter().for_each(|node| world.restart(*node));
            new.iter().for_each(|node| world.slow_disk(*node, Some(millis(40))));
            deliver(&mut world, order.clone(), new[0]);
            for _ in 0..4 {
                let (wait, node) = (world.dice.u64(..80), new[world.dice.usize(..4)]);
                world.run_for(millis(wait));
                world.cut_power(node);
                let journal = &world.disk(node).journal;
                let has_order = journal.head.as_ref().unwrap().refounding_number() == number;
                assert!(!has_order || journal.is_copy || journal.cleared_at < Some(consented));
                world.restart(node);
            }
            world.run_for(secs(2));
            new.iter().for_each(|node| deliver(&mut world, order.clone(), *node));
            for _ in 0..4 {
                let (wait, node) = (world.dice.u64(..6000), new[world.dice.usize(..4)]);
                world.run_for(millis(wait));
                world.cut_power(node);
                world.restart(node);
            }
            world.run_until("they are cleared", secs(300), |w| {
                new.iter().all(|it| is_trusted(w, *it))
            });
        }
        let generation = root(&world).generation;
        world.add_node();
        world.run_until("an entry", secs(120), |w| root(w).generation > generation);
    }
}

/// The old elders confirm for an elder that is a copy, and decide nothing. An entry that comes after
/// that confirmation would clear it, but a re-founding is none.
#[test]
fn a_re_founding_is_no_entry_that_was_decided_without_a_copy() {
    let mut world = one_section(3, 7, 16);
    let (section, copy) = (root(&world), elders(&world)[0]);
    let new = [&[copy], &adults(&world)[..6]].concat();
    new.iter().for_each(|node| world.refound_after(*node, secs(0)));
    let order = approve(&mut world, &section, &new);
    let old = backups(&world, &[copy]).remove(0).1;
    world.drop_messages(|e| e.kind == Kind::Consensus);
    world.restart_from_copy(copy, old);
    world.run_for(secs(10));
    deliver(&mut world, order, copy);
    world.run_for(secs(10));
    assert!(!is_trusted(&world, copy));
}

#[test]
fn elders_that_all_have_old_disks_wait_for_the_other_members() {
    let mut world = one_section(10, 7, 16);
    let sitting = elders(&world);
    let old = backups(&world, &sitting);
    decide_something(&mut world);
    sitting.iter().for_each(|node| world.kill(*node));
    world.partition(&sitting, Direction::Both);
    old.into_iter().for_each(|(node, disk)| world.restart_from_copy(node, disk));
    world.run_for(secs(120));
    assert!(sitting.iter().all(|node| stall(&world, *node) == Some(Stall::Copied)));
    world.heal();
    assert_works(&mut world);
}

/// The members that are copies too bear nobody out.
#[test]
fn most_of_a_section_that_is_restored_together_forks_nothing() {
    let mut world = one_section(10, 7, 16);
    let side = [elders(&world), adults(&world)[4..].to_vec()].concat();
    let old = backups(&world, &side);
    decide_something(&mut world);
    side.iter().for_each(|node| world.kill(*node));
    world.partition(&side, Direction::Both);
    // They notice. But they count as faulty, or the judge would stop at their first false confirmation.
    for (node, mut disk) in old {
        disk.journal.is_copy = true;
        world.restart_from(node, disk);
    }
    world.run_for(secs(120));
}

#[test]
fn the_founder_does_not_vote_alone_a_second_time() {
    let mut world = World::new(Setup::new(10).one_section(4));
    let founder = world.nodes()[0];
    let (backup, first_ticket) = (world.disk(founder).clone(), world.ticket());
    world.grow(7);
    remove(&mut world, &[founder]);

    let mut invite = world.cast().invite(1_000_000, None);
    invite.ticket = first_ticket;
    let volunteer = world.add_node_with(invite);
    world.partition(&[founder, volunteer], Direction::Both);
    world.restart_from_copy(founder, backup);
    world.run_for(secs(120));
    assert_eq!(stall(&world, founder), Some(Stall::Copied));
    assert!(world.node(volunteer).unwrap().section().is_none());
}

/// The founder is a quorum by itself, so it may have gone on while its only member was switched off.
#[test]
fn a_member_that_was_switched_off_does_not_clear_a_copy_of_the_founder() {
    let mut world = World::new(Setup::new(10).one_section(4));
    let founder = world.nodes()[0];
    let held = world.drop_messages(|e| e.kind == Kind::Ready);
    let member = world.add_node();
    world.run_until("it is an adult", secs(30), |w| w.is_adult(member) && w.is_up_to_date(member));
    world.run_for(secs(1));
    let backup = world.disk(founder).clone();
    assert_eq!(root(&world).authority.seats.len(), 1);
    remove(&mut world, &[member]);
    world.unfilter(held);
    world.grow(7);
    remove(&mut world, &[founder]);

    world.partition(&[founder, member], Direction::Both);
    world.restart(member);
    world.restart_from_copy(founder, backup);
    world.run_for(secs(120));
    assert_eq!(stall(&world, founder), Some(Stall::Copied));
}

/// Says that it holds no vote of whoever asks.
#[derive(Debug)]
struct HidesVotes;

impl Liar for HidesVotes {
    fn reply(&mut self, _: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        let hides = matches!(request, Request::OwnVotes);
        Some(if hides { Reply { response: Response::OwnVotes(vec![]), ..reply } } else { reply })
    }
}

/// An elder casts a vote that only a liar gets, and is restored. The liar's own votes reach nobody.
/// Gives whether the elder may vote in that slot again within `wait`.
fn may_contradict_itself(seats: u8, wait: Duration) -> bool {
    let mut world = one_section(10, seats, 2 * usize::from(seats) + 2);
    let [elder, liar] = elders(&world)[..2].try_into().unwrap();
    let (backup, section, key) = (world.disk(elder).clone(), root(&world), world.key(elder));
    world.corrupt(liar, HidesVotes);
    let two = [elder, liar];
    world.drop_messages(move |e| {
        two.contains(&e.from) && !two.contains(&e.to) && !votes(e).is_empty()
    });
    let cast = world.record(move |e| e.from == elder && votes(e).iter().any(|v| v.voter == key));
    // The slot is still open when the elder is back.
    let held = world.drop_messages(move |e| !two.contains(&e.from) && !votes(e).is_empty());
    world.leave(adults(&world)[0]);
    world.run_until("it has voted", secs(10), |_| cast.count() > 0);

    world.drop_messages(move |e| e.from == liar && !votes(e).is_empty());
    world.kill(elder);
    world.run_for(secs(1));
    world.restart_from_copy(elder, backup);
    let may_vote = |w: &World| stall(w, elder).is_none();
    let is_over = |w: &World, end| may_vote(w) || w.now() >= end;
    let (soon, end) = (world.now() + secs(10), world.now() + wait);
    world.step_until("it may vote, or has asked", secs(20), |w| is_over(w, soon));
    assert_eq!(root(&world), section);
    world.unfilter(held);
    world.step_until("it may vote, or has waited", wait + secs(10), |w| is_over(w, end));
    may_vote(&world) && root(&world) == section
}

#[test]
fn a_copy_contradicts_no_vote_that_only_a_liar_holds() {
    for (seats, wait) in [(4, secs(30)), (7, secs(600))] {
        let may = may_contradict_itself(seats, wait);
        assert!(!may, "it may vote again where it has forgotten a vote");
    }
}

/// The restored elder sees just what it would after a false alarm, and would then have to vote.
#[test]
#[should_panic(expected = "it may vote again where it has forgotten a vote")]
fn a_copy_that_its_section_cannot_do_without_contradicts_no_vote_that_only_a_liar_holds() {
    let may = may_contradict_itself(4, secs(600));
    assert!(!may, "it may vote again where it has forgotten a vote");
}

/// An idle section decides an entry for it.
#[test]
fn a_false_alarm_costs_an_elder_seconds_if_the_others_are_a_quorum() {
    let mut world = one_section(10, 7, 16);
    let (elder, generation) = (elders(&world)[0], root(&world).generation);
    false_alarm(&mut world, &[elder]);
    world.step_until("the elder is trusted", secs(10), |w| is_trusted(w, elder));
    assert_eq!(root(&world).generation, generation + 1);
    // One more shows the others that it votes again.
    world.run_for(secs(120));
    assert!(root(&world).generation <= generation + 2);
}

#[test]
fn a_false_alarm_ends_when_an_entry_is_decided_without_the_elder() {
    let mut world = one_section(10, 7, 16);
    let (sitting, adult) = (elders(&world), adults(&world)[0]);
    world.kill(sitting[0]);
    let generation = root(&world).generation;
    false_alarm(&mut world, &[sitting[1], adult]);
    world.step_until("the elder is trusted", secs(60), |w| is_trusted(w, sitting[1]));
    assert!(root(&world).generation > generation);
    assert_works(&mut world);
    assert!(is_trusted(&world, adult) && world.is_adult(sitting[1]));
}

/// The four others are no quorum, and one elder will never answer.
#[test]
fn a_section_goes_on_after_one_elder_has_died_and_f_have_come_back_from_backups() {
    let mut world = one_section(10, 7, 16);
    let sitting = elders(&world);
    let old = backups(&world, &sitting[1..3]);
    decide_something(&mut world);
    let generation = root(&world).generation;
    sitting[..3].iter().for_each(|node| world.kill(*node));
    old.into_iter().for_each(|(node, disk)| world.restart_from_copy(node, disk));
    world.run_for(secs(600));
    assert!(sitting[1..].iter().all(|node| world.is_up_to_date(*node)));
    assert!(root(&world).generation > generation, "the copies wait for ever");
}

#[test]
fn false_alarms_cost_no_quorum_for_good_while_more_than_f_elders_confirm() {
    for (seats, dead, copies) in [(4, 1, 1), (7, 2, 2), (7, 1, 3), (19, 6, 1)] {
        let mut world = one_section(10, seats, 2 * usize::from(seats) + 2);
        let (sitting, generation) = (elders(&world), root(&world).generation);
        sitting[..dead].iter().for_each(|node| world.kill(*node));
        false_alarm(&mut world, &sitting[dead..dead + copies]);
        world.run_until("an entry", secs(240), |w| root(w).generation > generation);
        assert_works(&mut world);
    }
}

/// They are restored while the section waits for a quorum, and so have each forgotten a prevote.
#[test]
fn copies_that_have_forgotten_a_prevote_cast_it_again() {
    for first in 0..7 {
        let mut world = one_section(10, 7, 16);
        let (mut sitting, generation) = (elders(&world), root(&world).generation);
        sitting.rotate_left(first);
        let old = backups(&world, &sitting[3..5]);
        sitting[..3].iter().for_each(|node| world.kill(*node));
        let cast = world.record(|e| !votes(e).is_empty());
        world.leave(adults(&world)[0]);
        world.run_for(secs(20));
        let cast = Vec::from_iter(cast.take().iter().flat_map(votes).map(|vote| vote.voter));
        assert!(sitting[3..5].iter().all(|node| cast.contains(&world.key(*node))));
        old.into_iter().for_each(|(node, disk)| world.restart_from_copy(node, disk));
        world.run_for(secs(10));
        sitting[1..3].iter().for_each(|node| world.restart(*node));
        world.run_for(secs(240));
        assert!(root(&world).generation > generation, "the copies abstain for ever");
        assert_works(&mut world);
    }
}

/// It may have lost a lock with the votes of earlier rounds, and the two others are no quorum.
#[test]
#[should_panic(expected = "the copy abstains for ever")]
fn a_section_goes_on_although_a_copy_that_it_needs_has_forgotten_a_later_round() {
    let mut world = one_section(10, 4, 10);
    let (sitting, generation) = (elders(&world), root(&world).generation);
    let (backup, key) = (world.disk(sitting[0]).clone(), world.key(sitting[0]));
    let held = world.drop_messages(|e| e.kind == Kind::Consensus && votes(e).is_empty());
    let cast = world.record(move |e| votes(e).iter().any(|v| v.voter == key && v.vote.round > 1));
    world.leave(adults(&world)[0]);
    world.run_until("it has voted in a later round", secs(60), |_| cast.count() > 0);
    world.kill(sitting[3]);
    world.run_for(secs(1));
    world.restart_from_copy(sitting[0], backup);
    world.run_for(secs(10));
    world.unfilter(held);
    world.run_for(secs(1800));
    assert!(root(&world).generation > generation, "the copy abstains for ever");
}

/// Two copies, two liars and one other elder decide an entry. That one is then cut off for minutes.
fn hide_a_decision(members_miss_it: bool) -> World {
    let mut world = one_section(10, 7, 16);
    let (sitting, generation) = (elders(&world), root(&world).generation);
    let (forgetful, liars) = (&sitting[2..6], &sitting[4..6]);
    let (old, members) = (backups(&world, forgetful), adults(&world));
    let members = if members_miss_it { &members[..] } else { &[] };
    world.partition(&[&sitting[..2], members].concat(), Direction::Both);
    world.step_until("an entry", secs(60), |w| root(w).generation > generation);
    world.run_for(secs(1));

    forgetful.iter().for_each(|node| world.kill(*node));
    world.heal();
    world.partition(&[&sitting[..6], members].concat(), Direction::Both);
    // The lie is to act as if nothing had happened since. The copies count as faulty too, or the judge
    // would stop at their first false confirmation.
    for (node, mut disk) in old {
        disk.journal.is_copy = !liars.contains(&node);
        world.restart_from(node, disk);
    }
    world.run_for(secs(300));
    world
}

#[test]
fn liars_hide_no_decision_from_copies_if_the_members_have_heard_of_it() {
    let world = hide_a_decision(false);
    assert_eq!(world.nodes().into_iter().filter(|node| !is_trusted(&world, *node)).count(), 2);
}

/// The copies see just what they would if the silent elder had died, and nobody lied.
#[test]
#[should_panic(expected = "fork: ")]
fn liars_hide_no_decision_from_copies_although_its_only_witness_is_cut_off() {
    hide_a_decision(true);
}

/// The same after a failed round, with f liars and f copies. The honest elders that missed the decision show each copy
/// its precommit of that round. So it knows that it may have lost a lock, and must not take the liars' word for that.
#[test]
fn liars_hide_no_decision_from_copies_that_are_shown_a_forgotten_round() {
    for seats in [4, 7] {
        let mut world = one_section(10, seats, 2 * usize::from(seats) + 2);
        let (sitting, section, members) = (elders(&world), root(&world), adults(&world));
        let f = section.authority.tolerated();
        let (unaware, copies, liars) = (&sitting[..f], &sitting[f..2 * f], &sitting[2 * f..3 * f]);
        let old = backups(&world, copies);
        let held = world.drop_messages(|e| proposed(e).is_some());
        let cast = world.record(|e| votes(e).iter().any(|v| v.vote.round > 0));
        world.leave(members[0]);
        world.step_until("a round has failed", secs(60), |_| cast.count() > 0);
        world.partition(&[unaware, &members].concat(), Direction::Both);
        let story = backups(&world, liars);
        world.unfilter(held);
        world.step_until("an entry", secs(60), |w| root(w).generation > section.generation);
        world.run_for(secs(1));

        sitting[f..3 * f].iter().for_each(|node| world.kill(*node));
        world.heal();
        world.partition(&[sitting[3 * f]], Direction::Both);
        // The lie is to act as if nothing had happened since the failed round.
        story.into_iter().for_each(|(node, disk)| world.restart_from(node, disk));
        old.into_iter().for_each(|(node, disk)| restore_as_faulty(&mut world, node, disk));
        world.leave(members[1]);
        world.run_for(secs(600));
        for &node in unaware {
            let head = world.disk(node).journal.head.as_ref().unwrap();
            assert_eq!(head.generation, section.generation);
        }
        world.heal();
        world.run_until("they catch up", secs(120), |w| {
            unaware.iter().all(|it| w.is_up_to_date(*it))
        });
    }
}

/// Nobody lies. Three elders precommit a value with the proposer, which is then cut off, and they are restored.
/// The other three confirm. Then one of those loses sight of the copies, and decides with the proposer.
#[test]
fn copies_fork_nothing_by_precommits_that_only_a_silent_elder_holds() {
    for switch_after in [20, 170] {
        let mut world = one_section(10, 7, 16);
        let (mut sitting, section) = (elders(&world), root(&world));
        sitting.rotate_left(section.generation as usize % 7);
        let (proposer, copies, late) = (sitting[0], &sitting[1..4], sitting[6]);
        let (old, unaware) = (backups(&world, copies), [sitting[4], sitting[5]]);
        let held = world.drop_messages(move |e| {
            unaware.contains(&e.to) && matches!(e.kind, Kind::Consensus | Kind::MemberRequest)
                || e.to == late && !votes(e).is_empty()
        });
        let is_lock = |v: &SignedVote| v.vote.kind == VoteKind::Precommit && v.vote.value.is_some();
        let locks = world.record(move |e| e.to == proposer && votes(e).iter().any(is_lock));
        let [first, second] = adults(&world)[..2].try_into().unwrap();
        world.leave(first);
        world.run_until("three have precommitted", secs(10), |_| locks.count() >= 3);
        world.run_for(secs(1));
        world.partition(&[proposer], Direction::Both);
        copies.iter().for_each(|node| world.kill(*node));
        world.run_for(secs(1));
        world.unfilter(held);
        // They notice. But they count as faulty, or the judge would stop at their first nil vote.
        for (node, mut disk) in old {
            disk.journal.is_copy = true;
            world.restart_from(node, disk);
        }
        world.leave(second);
        world.run_for(secs(switch_after));
        assert_eq!(root(&world), section);

        world.heal();
        world.partition(&[proposer, late], Direction::Both);
        world.run_for(secs(600));
        assert!(root(&world).generation > section.generation);
        world.heal();
        assert_works(&mut world);
    }
}

/// Nobody lies. Two elders stay in the first round, with the prevote that a third has cast there. That one goes on
/// to the second round with the rest, of whom three are restored. All that those hear of it is its confirmation.
#[test]
fn copies_echo_no_round_that_its_voters_have_left() {
    let mut world = one_section(10, 7, 16);
    let (mut sitting, section) = (elders(&world), root(&world));
    sitting.rotate_left(section.generation as usize % 7);
    let (proposer, copies, third, last) = (sitting[0], &sitting[1..4], sitting[5], sitting[6]);
    let [first, second] = adults(&world)[..2].try_into().unwrap();
    let (old, behind) = (backups(&world, copies), [proposer, sitting[4], first]);
    let key = world.key(third);
    let held = world.drop_messages(move |e| {
        let is_own = |v: &SignedVote| v.voter == key && v.vote.round == 0;
        let passes = (e.from, e.to) == (proposer, third) && proposed(e).is_some()
            || e.to == proposer && !votes(e).is_empty() && votes(e).iter().all(is_own);
        let crosses = behind.contains(&e.from) != behind.contains(&e.to);
        crosses && matches!(e.kind, Kind::Consensus | Kind::MemberRequest) && !passes
            || e.to == third && votes(e).iter().any(|v| v.vote.round > 0)
    });
    let is_lock = |v: &SignedVote| v.vote.kind == VoteKind::Precommit && v.vote.value.is_some();
    let locks = world.record(move |e| e.to == last && votes(e).iter().any(is_lock));
    [first, second].into_iter().for_each(|node| world.leave(node));
    world.run_until("three have precommitted", secs(30), |_| locks.count() >= 3);
    world.run_for(secs(1));
    world.partition(&[last], Direction::Both);
    copies.iter().for_each(|node| world.kill(*node));
    world.run_for(secs(1));
    world.unfilter(held);
    let faint = world.drop_messages(move |e| {
        e.from == third && e.to != last && matches!(e.kind, Kind::Consensus | Kind::OwnVotes)
    });
    old.into_iter().for_each(|(node, disk)| restore_as_faulty(&mut world, node, disk));
    world.run_for(secs(20));
    assert_eq!(root(&world), section);

    world.heal();
    world.partition(&[third, last], Direction::Both);
    world.run_for(secs(600));
    assert!(root(&world).generation > section.generation);
    world.unfilter(faint);
    world.heal();
    assert_works(&mut world);
}

/// Nobody lies. The backups hold the first round's proposal, so the copies need no echo to see it. Two elders
/// stay in that round. The rest go on to the second, where three precommit another value and are restored.
#[test]
fn copies_finish_no_round_that_their_backups_had_begun() {
    let mut world = one_section(10, 7, 16);
    let (mut sitting, section) = (elders(&world), root(&world));
    sitting.rotate_left(section.generation as usize % 7);
    let (proposer, third, last) = (sitting[0], sitting[5], sitting[6]);
    let copies = [sitting[1], sitting[2], sitting[3]];
    let [first, second] = adults(&world)[..2].try_into().unwrap();
    let behind = [proposer, sitting[4], first];
    let held = world.drop_messages(move |e| {
        let passes = e.from == proposer && copies.contains(&e.to) && proposed(e).is_some();
        let crosses = behind.contains(&e.from) != behind.contains(&e.to);
        crosses && matches!(e.kind, Kind::Consensus | Kind::MemberRequest) && !passes
            || e.to == third && votes(e).iter().any(|v| v.vote.round > 0)
    });
    let cast =
        world.record(move |e| copies.contains(&e.from) && e.to == last && !votes(e).is_empty());
    let is_lock = |v: &SignedVote| v.vote.kind == VoteKind::Precommit && v.vote.value.is_some();
    let locks = world.record(move |e| e.to == last && votes(e).iter().any(is_lock));
    [first, second].into_iter().for_each(|node| world.leave(node));
    world.step_until("three have prevoted", secs(30), |_| cast.count() >= 3);
    let old = copies.map(|node| (node, world.disk(node).clone()));
    world.run_until("three have precommitted", secs(30), |_| locks.count() >= 3);
    world.run_for(secs(1));
    world.partition(&[last], Direction::Both);
    copies.iter().for_each(|node| world.kill(*node));
    world.run_for(secs(1));
    world.unfilter(held);
    let faint = world.drop_messages(move |e| {
        e.from == third && e.to != last && matches!(e.kind, Kind::Consensus | Kind::OwnVotes)
    });
    old.into_iter().for_each(|(node, disk)| restore_as_faulty(&mut world, node, disk));
    world.run_for(secs(20));
    assert_eq!(root(&world), section);

    world.heal();
    world.partition(&[third, last], Direction::Both);
    world.run_for(secs(600));
    assert!(root(&world).generation > section.generation);
    world.unfilter(faint);
    world.heal();
    assert_works(&mut world);
}

/// It has confirmed, and is then restored too. The copies reach only two other elders, and it reaches three.
#[test]
fn copies_echo_no_elder_that_has_since_become_a_copy() {
    let mut world = one_section(10, 7, 16);
    let (sitting, generation) = (elders(&world), root(&world).generation);
    let (copies, late, far) = ([sitting[0], sitting[1], sitting[2]], sitting[3], sitting[4]);
    let cut = world.drop_messages(move |e| {
        e.from == far && copies.contains(&e.to)
            || (e.from, e.to, e.kind) == (copies[0], late, Kind::OwnVotes)
    });
    let held = world.drop_messages(|e| e.kind == Kind::Consensus);
    false_alarm(&mut world, &copies);
    world.run_for(secs(20));
    false_alarm(&mut world, &[late]);
    world.unfilter(held);
    world.leave(adults(&world)[0]);
    world.run_for(secs(600));
    assert_eq!(root(&world).generation, generation, "the copies have echoed a copy");
    world.unfilter(cut);
    world.run_until("an entry", secs(600), |w| root(w).generation > generation);
    assert_works(&mut world);
}

/// Nobody lies, and every elder answers. Two elders have precommitted with three others, who are restored. Only one of
/// those got all the precommits, and it told only one member. The two hold no more of the three than their prevotes.
#[test]
fn copies_that_every_elder_answers_keep_the_lock_of_those_that_have_precommitted() {
    let mut world = one_section(10, 7, 16);
    let (mut sitting, section) = (elders(&world), root(&world));
    sitting.rotate_left(section.generation as usize % 7);
    let (copies, unaware) = ([sitting[1], sitting[2], sitting[3]], [sitting[5], sitting[6]]);
    let [first, second] = adults(&world)[..2].try_into().unwrap();
    // A member hears of an entry from the elder that is closest to it.
    let pairs = adults(&world).into_iter().skip(2).map(|adult| {
        let distance = |elder: &&HostId| world.address(**elder).distance(&world.address(adult));
        (adult, *sitting.iter().min_by_key(distance).unwrap())
    });
    let (told, decider) = pairs.into_iter().find(|(_, elder)| copies.contains(elder)).unwrap();
    let (old, proposer) = (backups(&world, &copies), sitting[0]);
    let is_lock = |v: &SignedVote| v.vote.kind == VoteKind::Precommit && v.vote.value.is_some();
    let deaf = world.drop_messages(move |e| {
        e.from == proposer && unaware.contains(&e.to) && proposed(e).is_some()
    });
    let held = world.drop_messages(move |e| {
        let is_news = e.kind != Kind::Consensus && [decider, told].contains(&e.from);
        is_news && e.to != told || e.to != decider && votes(e).iter().any(is_lock)
    });
    world.leave(first);
    let knows =
        |w: &World| w.node(told).unwrap().section().unwrap().generation > section.generation;
    world.step_until("one member knows of the entry", secs(10), knows);
    world.partition(&[told], Direction::Both);
    copies.iter().for_each(|node| world.kill(*node));
    world.run_for(secs(1));
    world.unfilter(held);
    old.into_iter().for_each(|(node, disk)| restore_as_faulty(&mut world, node, disk));
    world.leave(second);
    world.run_for(secs(300));
    assert!(root(&world).generation > section.generation + 1, "the copies wait for ever");
    world.unfilter(deaf);
    world.heal();
    assert_works(&mut world);
}

/// Five elders of seven decide an entry by themselves, may tell one member, and are restored while that is cut off.
fn restore_a_quorum_after_its_decision(is_told: bool) -> World {
    let mut world = one_section(10, 7, 16);
    let (copies, witness) = (&elders(&world)[..5], adults(&world)[0]);
    let (old, generation) = (backups(&world, copies), root(&world).generation);
    let told = if is_told { witness } else { copies[0] };
    world.partition(&[copies, &[told]].concat(), Direction::Both);
    let knows = |w: &World| w.node(told).unwrap().section().unwrap().generation > generation;
    world.step_until("the member knows of an entry", secs(60), knows);
    copies.iter().for_each(|node| world.kill(*node));
    world.run_for(secs(1));
    world.heal();
    if is_told {
        world.partition(&[witness], Direction::Both);
    }
    old.into_iter().for_each(|(node, disk)| restore_as_faulty(&mut world, node, disk));
    world.run_for(secs(120));
    world
}

#[test]
fn a_quorum_of_copies_forks_nothing_although_only_a_silent_member_knows_what_they_decided() {
    let mut world = restore_a_quorum_after_its_decision(true);
    world.heal();
    assert_works(&mut world);
}

/// No disk has the entry any more, so the five see just what they would after false alarms.
#[test]
#[should_panic(expected = "fork: ")]
fn a_quorum_of_copies_forks_nothing_although_no_member_knows_what_they_decided() {
    decide_something(&mut restore_a_quorum_after_its_decision(false));
}

/// Nobody lies. The copy's forgotten prevote has reached only the proposer, which nobody hears until the copy votes again.
#[test]
#[should_panic(expected = "an honest elder is banned")]
fn a_copy_that_its_section_needs_is_not_banned_for_a_vote_that_only_a_silent_elder_holds() {
    let mut world = one_section(10, 4, 10);
    let mut sitting = elders(&world);
    sitting.rotate_left(root(&world).generation as usize % 4);
    let two @ [proposer, copy] = [sitting[0], sitting[1]];
    let backup = world.disk(copy).clone();
    let held = world.drop_messages(move |e| {
        e.kind == Kind::Consensus && two.contains(&e.from) != two.contains(&e.to)
    });
    let cast = world.record(move |e| e.from == copy && !votes(e).is_empty());
    world.leave(adults(&world)[0]);
    world.run_for(secs(3));
    let silence = world.drop_messages(move |e| e.from == proposer);
    world.kill(copy);
    world.run_for(secs(1));
    assert!(!cast.take().is_empty());
    world.unfilter(held);
    restore_as_faulty(&mut world, copy, backup);
    world.run_until("it votes again", secs(600), |_| cast.count() > 0);
    world.unfilter(silence);
    world.run_for(secs(120));
    assert!(root(&world).banned.is_empty(), "an honest elder is banned");
}

/// It notices. But it counts as faulty, or the judge would stop at its first nil vote.
fn restore_as_faulty(world: &mut World, node: HostId, mut disk: Disk) {
    disk.journal.is_copy = true;
    world.restart_from(node, disk);
}

/// Of the four that are left as they were, two have precommitted, and so only two can confirm.
#[test]
fn copies_go_on_although_only_some_of_the_others_have_precommitted() {
    let mut world = one_section(10, 7, 16);
    let (mut sitting, generation) = (elders(&world), root(&world).generation);
    sitting.rotate_left(generation as usize % 7);
    let unaware = [sitting[5], sitting[6]];
    let is_lock = |v: &SignedVote| v.vote.kind == VoteKind::Precommit && v.vote.value.is_some();
    let held = world.drop_messages(move |e| {
        votes(e).iter().any(is_lock) || unaware.contains(&e.to) && proposed(e).is_some()
    });
    world.leave(adults(&world)[0]);
    world.run_for(secs(10));
    world.kill(sitting[0]);
    false_alarm(&mut world, &sitting[1..3]);
    world.unfilter(held);
    world.run_for(secs(600));
    assert!(root(&world).generation > generation, "the copies wait for ever");
    assert_works(&mut world);
}

/// Only two confirm. So the slot may have been filled before the restore, and the copies may have voted in the next.
#[test]
fn copies_stay_copies_for_another_slot_unless_more_than_f_have_confirmed() {
    let mut world = one_section(10, 7, 16);
    let (mut sitting, generation) = (elders(&world), root(&world).generation);
    sitting.rotate_left(generation as usize % 7);
    let unaware = [sitting[5], sitting[6]];
    let is_lock = |v: &SignedVote| v.vote.kind == VoteKind::Precommit && v.vote.value.is_some();
    let held = world.drop_messages(move |e| {
        votes(e).iter().any(is_lock) || unaware.contains(&e.to) && proposed(e).is_some()
    });
    world.leave(adults(&world)[0]);
    world.run_for(secs(10));
    world.kill(sitting[0]);
    false_alarm(&mut world, &sitting[1..3]);
    world.unfilter(held);
    let trusted = |w: &World| sitting[1..3].iter().any(|node| is_trusted(w, *node));
    world.step_until("one is trusted", secs(600), trusted);
    assert!(root(&world).generation > generation + 1, "it may contradict itself in this slot");
}

/// Drops some of what elders say about votes: all of one kind on one link, until it is called again.
fn garble(world: &mut World, last: Option<FilterId>, percent: u8) -> Option<FilterId> {
    last.into_iter().for_each(|id| world.unfilter(id));
    let (mut dice, mut fates) = (world.dice.fork(), BTreeMap::new());
    Some(world.filter(move |e| {
        let step = votes(e).first().map(|v| (v.vote.round, v.vote.kind));
        let is_lost = fates.entry((e.from, e.to, e.kind, step)).or_insert(dice.u8(..100) < percent);
        let is_about_votes = matches!(e.kind, Kind::Consensus | Kind::OwnVotes | Kind::Confirm);
        if *is_lost && is_about_votes { Fate::Drop } else { Fate::Deliver }
    }))
}

/// f + 1 elders are restored in the middle of a slot, or think so, and another is cut off. Then partitions move,
/// and elders restart. After false alarms the section must go on without that one, and with one that is mute.
fn restore_in_a_troubled_slot(seed: u32) {
    let (seats, is_false) = ([7, 10][seed as usize / 2 % 2], seed.is_multiple_of(2));
    let mut world = one_section(seed, seats, 2 * usize::from(seats) + 2);
    let (mut sitting, f) = (elders(&world), root(&world).authority.tolerated());
    world.dice.shuffle(&mut sitting);
    let (copies, silent, mute) = (&sitting[..=f], sitting[f + 1], sitting[f + 2]);
    let (old, mut filter) = (backups(&world, copies), None);
    for leaver in adults(&world).into_iter().take(world.dice.usize(1..4)) {
        let (percent, wait) = (world.dice.u8(20..50), world.dice.u64(500..4000));
        filter = garble(&mut world, filter, percent);
        world.leave(leaver);
        world.run_for(millis(wait));
    }
    world.partition(&[silent], Direction::Both);
    if is_false {
        false_alarm(&mut world, copies);
    } else {
        old.into_iter().for_each(|(node, disk)| restore_as_faulty(&mut world, node, disk));
    }
    if seats > 7 {
        world.drop_messages(move |e| e.from == mute && e.kind == Kind::Consensus);
    }
    for _ in 0..8 {
        let (percent, node) = (world.dice.u8(..50), world.dice.choice(&sitting).copied().unwrap());
        filter = garble(&mut world, filter, percent);
        match world.dice.u8(..4) {
            0 => world.restart(node),
            1 => {
                world.heal();
                world.partition(&[silent, node], Direction::Both);
            }
            _ => {}
        }
        let wait = world.dice.choice([2, 15, 100, 200]).unwrap();
        world.run_for(secs(wait));
    }
    garble(&mut world, filter, 0);
    world.heal();
    if is_false {
        world.kill(silent);
        world.run_until("the dead one is removed", secs(1800), |w| !w.is_member(silent));
    }
    world.run_for(secs(60));
}

/// The last two seeds have stalled.
#[test]
fn copies_neither_fork_nor_stall_among_lost_votes_moving_partitions_and_restarts() {
    [0, 1, 2, 3, 50, 96].into_iter().for_each(restore_in_a_troubled_slot);
}

/// More than f elders have false alarms in the middle of a slot, one after another. Every elder is up.
fn false_alarms_in_a_troubled_slot(seed: u32) {
    let seats = [4, 7, 10, 19][seed as usize % 4];
    let mut world = one_section(seed, seats, usize::from(seats) + 6);
    let (mut sitting, f) = (elders(&world), root(&world).authority.tolerated());
    world.dice.shuffle(&mut sitting);
    sitting.truncate(world.dice.usize(f + 1..=sitting.len()));
    let is_lock = |v: &SignedVote| v.vote.kind == VoteKind::Precommit && v.vote.value.is_some();
    let held = world.drop_messages(move |e| votes(e).iter().any(is_lock));
    let (percent, wait) = (world.dice.u8(..30), world.dice.u64(500..6000));
    let filter = garble(&mut world, None, percent);
    world.leave(adults(&world)[0]);
    world.run_for(millis(wait));
    let gap = world.dice.choice([0, 500, 8000]).unwrap();
    for node in &sitting {
        false_alarm(&mut world, &[*node]);
        world.run_for(millis(gap));
    }
    garble(&mut world, filter, 0);
    world.unfilter(held);
    let generation = root(&world).generation;
    world.run_until("an entry", secs(600), |w| root(w).generation > generation);
    world.run_until("all are trusted", secs(600), |w| sitting.iter().all(|n| is_trusted(w, *n)));
}

#[test]
fn false_alarms_in_the_middle_of_a_slot_stall_nothing_while_every_elder_answers() {
    (0..7).for_each(false_alarms_in_a_troubled_slot);
}

/// Answers as a transport does that has no room for a call: in the caller's own tip.
#[derive(Debug)]
struct Overloaded(Tip);

impl Liar for Overloaded {
    fn hear(&mut self, _: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        message.request().map(|_| Reply { tip: self.0, response: Response::Refused(Refusal::Busy) })
    }
}

/// All who know of the later entry are overloaded.
#[test]
fn a_copy_takes_no_overloaded_node_for_one_that_is_at_its_entry() {
    let mut world = restore_beside_those_cut_off(7, 0, World::restart_from_copy);
    let (mut ahead, behind): (Vec<_>, Vec<_>) =
        world.nodes().into_iter().partition(|node| world.is_up_to_date(*node));
    let copies = Vec::from_iter(behind.into_iter().filter(|node| !is_trusted(&world, *node)));
    let old = world.node(copies[0]).unwrap().section().unwrap().clone();
    let mut members = old.members.keys().map(|address| world.node_at(address));
    let leaver = members.find(|node| world.node(*node).is_none()).unwrap();
    world.restart(leaver);
    ahead.push(leaver);
    ahead.iter().for_each(|node| world.corrupt(*node, Overloaded(old.tip())));
    world.drop_messages(move |e| {
        let is_answer = e.message.response().is_some();
        ahead.contains(&e.from) && !(is_answer && matches!(e.kind, Kind::Confirm | Kind::OwnVotes))
    });
    world.heal();
    world.run_for(secs(600));
    assert!(copies.iter().all(|node| stall(&world, *node) == Some(Stall::Copied)));
}

/// The f that confirm have missed an entry, and those who decided it are copies or cut off.
#[test]
fn no_wait_lets_f_elders_clear_a_copy() {
    let mut world = restore_beside_those_cut_off(7, 0, World::restart_from_copy);
    world.run_for(secs(3600));
    assert_eq!(world.nodes().into_iter().filter(|node| !is_trusted(&world, *node)).count(), 3);
}

#[test]
fn a_whole_section_restarts_after_a_power_cut_though_all_take_their_disks_for_copies() {
    for nodes in [7, 16] {
        let mut world = one_section(10, 7, nodes);
        let all = world.nodes();
        false_alarm(&mut world, &all);
        world.run_until("all are trusted", secs(30), |w| all.iter().all(|n| is_trusted(w, *n)));
        assert_works(&mut world);
    }
}

#[test]
fn an_owners_word_ends_a_false_alarm_that_has_cost_the_quorum() {
    let mut world = one_section(10, 7, 16);
    let (sitting, generation) = (elders(&world), root(&world).generation);
    world.kill(sitting[0]);
    false_alarm(&mut world, &sitting[1..3]);
    world.run_for(secs(60));
    assert_eq!(root(&world).generation, generation);
    world.vouch(sitting[1]);
    assert_works(&mut world);
    assert!(is_trusted(&world, sitting[2]));
}

/// Every other elder is up and holds its precommit, so it has only to ask.
#[test]
fn an_elder_whose_backup_is_from_before_its_handover_asks_for_its_votes() {
    let mut world = one_section(13, 7, 16);
    let held = world.drop_messages(|e| e.kind == Kind::Ready);
    let elder = add_ranked(&mut world, Prefix::ROOT, true);
    world.run_until("it is promoted", secs(10), |w| w.is_adult(elder));
    world.run_for(secs(1));
    let backup = world.disk(elder).clone();
    world.unfilter(held);
    world.run_until("it is seated", secs(10), |w| w.is_elder(elder));
    world.run_for(secs(2));

    // The next height stays open, as no other elder's precommit arrives.
    let (key, section) = (world.key(elder), root(&world));
    let is_precommit = |e: &_| votes(e).iter().any(|v| v.vote.kind == VoteKind::Precommit);
    world.drop_messages(move |e| e.from != elder && is_precommit(e));
    let cast = world.record(move |e| e.from == elder && !votes(e).is_empty());
    world.leave(adults(&world)[0]);
    world.run_for(secs(2));
    let precommitted =
        cast.take().iter().flat_map(votes).any(|v| {
            v.voter == key && v.vote.kind == VoteKind::Precommit && v.vote.value.is_some()
        });
    assert!(precommitted && root(&world) == section);

    // It is restored, and its link comes up a few seconds later.
    world.partition(&[elder], Direction::Both);
    world.restart_from(elder, backup);
    let asked = world.record(move |e| e.from == elder && e.kind == Kind::OwnVotes);
    world.run_for(secs(4));
    world.heal();
    world.step_until("it has caught up", secs(30), |w| w.is_up_to_date(elder));
    let reply = world.ask(elder, Request::Confirm { nonce: Hash([7; 32]) });
    assert!(
        !matches!(reply.map(|reply| reply.response), Ok(Response::Confirmed(_))),
        "it confirms a generation after which it has precommitted, and has asked {} elders",
        asked.count()
    );
}

/// How many other nodes would dial `node` where it no longer is.
fn misdirected(world: &World, node: HostId) -> usize {
    let peer = world.peer(node);
    let is_wrong = |other: &HostId| {
        let contacts = &world.disk(*other).journal.contacts;
        contacts.iter().any(|contact| contact.peer.key == peer.key && contact.peer != peer)
    };
    world.nodes().into_iter().filter(is_wrong).count()
}

fn assert_reachable(world: &mut World, node: HostId) {
    let start = world.now();
    // Others come and go, so that its neighbours change.
    for _ in 0..10 {
        world.add_node();
        world.run_for(secs(180));
    }
    let (wrong, removals) = (misdirected(world, node), entries(world, start, is_removal).len());
    assert!(
        wrong == 0 && removals == 0,
        "after half an hour {wrong} nodes have its old address, and it was removed {removals} times"
    );
}

#[test]
fn a_node_that_is_restored_from_a_backup_at_another_address_can_be_dialled() {
    let mut world = one_section(1, 7, 16);
    // Either of the two contacts may rank first, so it befalls several nodes.
    let nodes = adults(&world)[..6].to_vec();
    for (node, backup) in backups(&world, &nodes) {
        world.move_home(node);
        world.run_for(secs(60));
        world.kill(node);
        world.move_home(node);
        world.restart_from_copy(node, backup);
    }
    assert_reachable(&mut world, nodes[0]);
    assert!(nodes.iter().all(|node| misdirected(&world, *node) == 0));
}

/// The router loses power too, and comes back with yet another address.
#[test]
fn a_node_that_loses_power_just_after_it_has_moved_can_be_dialled() {
    let mut world = one_section(1, 7, 16);
    let node = adults(&world)[0];
    world.move_home(node);
    world.cut_power(node);
    world.run_for(secs(1));
    world.move_home(node);
    world.restart(node);
    assert_reachable(&mut world, node);
}

/// It was removed long ago, and only strangers reach it.
fn restored() -> (World, HostId) {
    let mut world = one_section(1, 4, 6);
    world.stock(20, 1024);
    world.run_for(secs(1));
    let (node, others) = (adults(&world)[0], world.nodes());
    let backup = world.disk(node).clone();
    remove(&mut world, &[node]);
    world.run_for(secs(60));
    world.drop_messages(move |e| others.contains(&e.from) && e.to == node);
    world.restart_from(node, backup);
    world.run_for(secs(10));
    assert!(!world.is_up_to_date(node));
    (world, node)
}

#[test]
fn a_node_with_an_old_disk_takes_no_write_before_it_has_caught_up() {
    let (mut world, node) = restored();
    let own = world.node(node).unwrap().section().unwrap().clone();
    let (chunks, key) = ([(); 64].map(|()| world.new_chunk(1024)), world.key(node));
    let is_own = |address| own.holders(&address).iter().any(|(_, holder)| *holder == key);
    let (address, chunk) = chunks.into_iter().find(|(address, _)| is_own(*address)).unwrap();
    let write = Request::Write { address, nonce: Hash([7; 32]), chunk: Some(chunk) };
    let response = world.ask(node, write).unwrap().response;
    assert!(matches!(response, Response::Refused(_)), "{response:?}");
}

#[test]
fn a_node_with_an_old_disk_gives_a_stranger_no_map_and_no_record() {
    let (mut world, node) = restored();
    let (address, _) = world.disk(node).files().next().unwrap();
    for request in [
        Request::Map { address, since: 0 },
        Request::Read { address, range: None },
        custody::Request::Prove { address, range: 0..1 }.into(),
        custody::Request::Fetch { address, need: custody::Need::Spare }.into(),
    ] {
        let response = world.ask(node, request).unwrap().response;
        assert_eq!(response, Response::Refused(Refusal::Starting));
    }
}

/// The member is further on, and the node cannot get its map.
#[test]
fn a_node_with_an_old_disk_refuses_a_member_no_repair() {
    let mut world = one_section(1, 4, 8);
    world.stock(20, 1024);
    world.run_for(secs(1));
    let (node, member) = (adults(&world)[0], elders(&world)[0]);
    let backup = world.disk(node).clone();
    remove(&mut world, &[node]);
    world.run_for(secs(10));
    let (address, _) = backup.files().next().unwrap();
    world.drop_messages(move |e| e.to == node && e.message.request().is_none());
    let given = world.record(move |e| {
        let response = e.message.response();
        e.from == node && matches!(response, Some(Response::Custody(custody::Response::Chunk(_))))
    });
    world.restart_from(node, backup);
    let fetch = custody::Request::Fetch { address, need: custody::Need::Spare };
    world.inject_call(member, node, fetch.into());
    world.run_until("it gives the chunk", secs(10), |_| given.count() > 0);
    let read = world.ask(node, Request::Read { address, range: None }).unwrap().response;
    assert_eq!(read, Response::Refused(Refusal::Starting));
}

/// The two are as far apart as can be, so neither is among those that the other probes.
#[test]
fn two_nodes_that_restart_without_the_rest_of_their_section_serve_their_bytes() {
    let mut world = one_section(1, 4, 30);
    world.stock(100, 1024);
    world.run_for(secs(1));
    let ring = Vec::from_iter(root(&world).members.keys().map(|address| world.node_at(address)));
    ring.iter().for_each(|node| world.cut_power(*node));
    let pair = [ring[0], ring[15]];
    pair.iter().for_each(|node| world.restart(*node));
    world.run_for(secs(20));
    for node in pair {
        let (address, _) = world.disk(node).files().next().unwrap();
        let map = world.ask(node, Request::Map { address, since: 0 }).unwrap().response;
        let read = world.ask(node, Request::Read { address, range: None }).unwrap().response;
        assert!(matches!((map, read), (Response::Map(_), Response::Whole(_))));
    }
}

fn gives_its_map(world: &mut World, node: HostId) -> bool {
    let request = Request::Map { address: world.address(node), since: 0 };
    matches!(world.ask(node, request).unwrap().response, Response::Map(_))
}

#[test]
fn the_last_node_of_a_section_answers_once_another_section_knows_of_nothing_later() {
    let mut world = sides(Setup::new(1).sections(4, 7, 7), [8, 8]);
    let side = nodes_under(&world, prefix("0"));
    side.iter().for_each(|node| world.cut_power(*node));
    world.partition(&side[..1], Direction::Both);
    world.restart(side[0]);
    world.run_for(secs(60));
    world.heal();
    assert!(!gives_its_map(&mut world, side[0]));
    world.run_for(secs(90));
    assert!(gives_its_map(&mut world, side[0]));
}

/// Its routes to the other section are refreshed at times that can be far apart.
#[test]
fn the_last_node_of_a_section_serves_without_a_break() {
    for restarts in [false, true] {
        let mut world = sides(Setup::new(1).sections(4, 7, 7), [8, 8]);
        world.stock(40, 1024);
        world.run_for(secs(1));
        let side = nodes_under(&world, prefix("0"));
        let (address, _) = world.disk(side[0]).files().next().unwrap();
        side[usize::from(!restarts)..].iter().for_each(|node| world.cut_power(*node));
        if restarts {
            world.restart(side[0]);
            world.run_for(secs(90));
        }
        for _ in 0..300 {
            let read = world.ask(side[0], Request::Read { address, range: None }).unwrap();
            assert!(matches!(read.response, Response::Whole(_)), "{read:?}");
            world.run_for(secs(2));
        }
    }
}

#[test]
fn the_last_node_of_a_network_answers_once_its_owner_vouches_for_it() {
    let mut world = one_section(1, 4, 6);
    let all = world.nodes();
    all.iter().for_each(|node| world.cut_power(*node));
    world.restart(all[0]);
    world.run_for(secs(120));
    assert!(!gives_its_map(&mut world, all[0]));
    world.vouch(all[0]);
    world.run_for(secs(20));
    assert!(gives_its_map(&mut world, all[0]));
}
