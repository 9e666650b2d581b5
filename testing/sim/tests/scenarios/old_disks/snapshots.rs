//! Any start may be from a snapshot, so a node signs only once over two thirds of the adults have answered.

use sectionstore_protocol::history::{Tip, VoteKind};
use sectionstore_protocol::node::Stall;
use sectionstore_protocol::wire::{Refusal, Reply, Request, Response};
use sectionstore_protocol::{Hash, Prefix, PublicKey};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::{Direction, Envelope, HostId, Kind, Message, Setup, World, secs};

use super::{backups, decide_something, stall};
use crate::words::*;

fn confirms(world: &mut World, node: HostId) -> bool {
    let reply = world.ask(node, Request::Confirm { nonce: Hash([7; 32]) });
    matches!(reply.map(|reply| reply.response), Ok(Response::Confirmed(_)))
}

/// Among 30 adults, six elders of 19 and some `plain` adults are cut off, and miss an entry. Seven other elders
/// then come up beside them, from snapshots. Gives those seven.
fn restore_seven_beside(plain: usize) -> (World, Vec<HostId>) {
    let mut world = one_section(10, 19, 30);
    let sitting = elders(&world);
    let (apart, restored) = ([&sitting[..6], &adults(&world)[..plain]].concat(), &sitting[6..13]);
    let (old, generation) = (backups(&world, restored), root(&world).generation);
    world.partition(&apart, Direction::Both);
    world.step_until("an entry", secs(60), |w| root(w).generation > generation);
    world.run_for(secs(1));

    restored.iter().for_each(|node| world.kill(*node));
    world.heal();
    world.partition(&[&apart, restored].concat(), Direction::Both);
    old.into_iter().for_each(|(node, disk)| world.restart_from(node, disk));
    world.run_for(secs(120));
    (world, restored.to_vec())
}

/// They are 17 of 30, and then 20. So neither half of the adults would do, nor just two thirds.
#[test]
fn seven_elders_from_snapshots_fork_nothing_beside_six_that_were_cut_off() {
    for plain in [4, 7] {
        let (mut world, restored) = restore_seven_beside(plain);
        for node in restored {
            assert_eq!(stall(&world, node), Some(Stall::AwaitsAdults));
            assert!(!confirms(&mut world, node));
        }
        world.heal();
        assert_works(&mut world);
    }
}

/// Each sees just what it would after a power cut that nine adults have not survived. Then it would have to vote.
#[test]
#[should_panic(expected = "fork: ")]
fn snapshots_fork_nothing_although_over_two_thirds_of_the_adults_have_missed_the_entry() {
    restore_seven_beside(8);
}

/// Answers every ping with this.
#[derive(Debug)]
struct Answers(Reply);

impl Liar for Answers {
    fn hear(&mut self, _: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        (message.request() == Some(&Request::Ping)).then(|| self.0.clone())
    }
}

/// Five adults of 16 claim a later entry, or answer as a busy transport does. With a sixth, the elder waits.
#[test]
fn a_claim_without_proof_is_no_veto_and_a_refusal_is_no_answer() {
    for is_claim in [true, false] {
        let mut world = one_section(10, 7, 16);
        let (elder, plain, tip) = (elders(&world)[0], adults(&world), root(&world).tip());
        let reply = match is_claim {
            true => Reply {
                tip: Tip { generation: tip.generation + 100, ..tip },
                response: Response::Pong { contacts: 0, filling: false },
            },
            false => Reply { tip, response: Response::Refused(Refusal::Busy) },
        };
        for (count, wait) in [(5, None), (6, Some(Stall::AwaitsAdults))] {
            plain[..count].iter().for_each(|node| world.corrupt(*node, Answers(reply.clone())));
            world.restart(elder);
            world.run_for(secs(15));
            assert_eq!(stall(&world, elder), wait);
        }
    }
}

#[test]
fn an_elder_that_restarts_among_dead_adults_votes_once_the_others_have_removed_them() {
    let mut world = one_section(10, 7, 16);
    let (elder, dead) = (elders(&world)[0], adults(&world).split_off(2));
    dead.iter().for_each(|node| world.kill(*node));
    world.restart(elder);
    world.run_for(secs(4));
    assert_eq!(stall(&world, elder), Some(Stall::AwaitsAdults));
    await_removal(&mut world, &dead);
    world.run_for(secs(5));
    assert!(confirms(&mut world, elder));
}

/// The power fails, and six adults of 16 stay away. One of them returns, or the owners of a quorum vouch.
#[test]
fn a_section_that_waits_for_its_adults_is_read_and_goes_on_with_one_more_or_by_its_owners() {
    for returns in [true, false] {
        let mut world = one_section(10, 7, 16);
        let chunks = world.stock(20, 1024);
        world.run_for(secs(5));
        let (all, sitting, away) = (world.nodes(), elders(&world), adults(&world).split_off(3));
        let generation = root(&world).generation;
        all.iter().for_each(|node| world.cut_power(*node));
        all.iter().filter(|node| !away.contains(node)).for_each(|node| world.restart(*node));
        world.run_for(secs(600));
        assert_eq!(root(&world).generation, generation);
        let client = world.add_client();
        for chunk in chunks {
            world.read(client, chunk).unwrap();
        }
        match returns {
            true => world.restart(away[0]),
            false => sitting[..5].iter().for_each(|node| world.vouch(*node)),
        }
        world.run_until("an entry", secs(60), |w| root(w).generation > generation);
        assert_works(&mut world);
    }
}

#[test]
fn newcomers_that_stay_away_after_a_power_cut_hold_nobody_up() {
    let mut world = one_section(10, 4, 8);
    let old = world.nodes();
    let held = world.drop_messages(|e| e.kind == Kind::MemberRequest);
    let new = Vec::from_iter((0..12).map(|_| world.add_node()));
    world.run_until("they are admitted", secs(60), |w| new.iter().all(|it| w.is_member(*it)));
    world.nodes().into_iter().for_each(|node| world.cut_power(node));
    world.unfilter(held);
    old.iter().for_each(|node| world.restart(*node));
    await_removal(&mut world, &new);
}

#[test]
fn an_adult_is_not_ready_for_a_seat_until_the_adults_have_answered_it() {
    let mut world = one_section(13, 4, 16);
    let plain = adults(&world);
    let node = add_ranked(&mut world, Prefix::ROOT, true);
    world.restart(node);
    let deaf = world.drop_messages(move |e| {
        let is_answer = matches!(e.message.response(), Some(Response::Pong { .. }));
        is_answer && e.to == node && plain[..7].contains(&e.from)
    });
    let said = world.record(move |e| e.from == node && e.kind == Kind::Ready);
    world.run_until("it is promoted", secs(60), |w| w.is_adult(node));
    world.run_for(secs(1));
    assert_eq!(said.count(), 0);
    world.unfilter(deaf);
    world.run_until("it is seated", secs(10), |w| w.is_elder(node));
}

/// Its own state says that it is alone, and the volunteer knows no other node.
#[test]
fn the_founder_from_a_snapshot_admits_nobody_and_gives_no_map() {
    let mut world = World::new(Setup::new(10).one_section(4));
    let founder = world.nodes()[0];
    let (backup, first_ticket) = (world.disk(founder).clone(), world.ticket());
    world.grow(7);
    decide_something(&mut world);
    remove(&mut world, &[founder]);

    let mut invite = world.cast().invite(1_000_000, None);
    invite.ticket = first_ticket;
    let volunteer = world.add_node_with(invite);
    world.partition(&[founder, volunteer], Direction::Both);
    world.restart_from(founder, backup);
    world.run_for(secs(120));
    assert_eq!(stall(&world, founder), Some(Stall::AwaitsOwner));
    assert!(world.node(volunteer).unwrap().section().is_none());
}

/// It may have gone on while both were switched off.
#[test]
fn a_sole_elder_waits_for_its_owner_although_every_adult_answers() {
    let mut world = World::new(Setup::new(10).one_section(4));
    world.grow(2);
    let elder = elders(&world)[0];
    world.cut_power(elder);
    world.restart_unattended(elder);
    world.run_for(secs(120));
    assert_eq!(stall(&world, elder), Some(Stall::AwaitsOwner));
    world.vouch(elder);
    world.grow(4);
    assert_works(&mut world);
}

/// While f elders are cut off, the others vote for `seconds` and decide nothing, as `lost` messages go missing.
/// Then f + 1 of them come back from snapshots, and the partition ends. Gives those, and the first f.
fn forget_an_open_slot(
    seats: u8,
    seconds: u64,
    lost: fn(&Envelope) -> bool,
) -> (World, Vec<HostId>, Vec<HostId>) {
    let mut world = one_section(10, seats, 2 * usize::from(seats) + 2);
    let (sitting, f) = (elders(&world), root(&world).authority.tolerated());
    let (apart, restored) = (&sitting[..f], &sitting[f..=2 * f]);
    let (old, generation) = (backups(&world, restored), root(&world).generation);
    world.partition(apart, Direction::Both);
    let held = world.drop_messages(lost);
    world.leave(adults(&world)[0]);
    world.run_for(secs(seconds));
    restored.iter().for_each(|node| world.kill(*node));
    world.run_for(secs(1));
    assert_eq!(root(&world).generation, generation);
    world.heal();
    old.into_iter().for_each(|(node, disk)| world.restart_from(node, disk));
    world.run_until("they abstain", secs(30), |w| {
        restored.iter().all(|node| stall(w, *node) == Some(Stall::Abstaining))
    });
    world.unfilter(held);
    (world, restored.to_vec(), apart.to_vec())
}

fn is_proposal(envelope: &Envelope) -> bool {
    envelope.kind == Kind::Consensus && votes(envelope).is_empty()
}

fn has_lock(envelope: &Envelope) -> bool {
    votes(envelope).iter().any(|it| it.vote.kind == VoteKind::Precommit && it.vote.value.is_some())
}

/// They have forgotten one failed round, many, or a lock. None contradicts itself, so none is banned.
#[test]
fn more_than_f_snapshots_that_have_forgotten_votes_of_the_open_slot_vote_again() {
    for lost in [is_proposal, has_lock] {
        for (seats, seconds) in [(4, 8), (7, 15), (7, 150), (19, 30)] {
            let (mut world, restored, _) = forget_an_open_slot(seats, seconds, lost);
            let generation = root(&world).generation;
            world.run_until("an entry", secs(120), |w| root(w).generation > generation);
            assert_works(&mut world);
            assert!(restored.iter().all(|node| world.is_member(*node)));
        }
    }
}

/// It may be the only honest one that knows of a decision.
#[test]
fn snapshots_that_have_forgotten_votes_wait_for_an_elder_that_is_away() {
    let (mut world, restored, apart) = forget_an_open_slot(7, 15, is_proposal);
    let generation = root(&world).generation;
    world.kill(apart[0]);
    world.run_for(secs(600));
    assert_eq!(root(&world).generation, generation);
    restored.iter().for_each(|node| world.restart(*node));
    world.restart(apart[0]);
    world.run_until("an entry", secs(120), |w| root(w).generation > generation);
    assert_works(&mut world);
}

/// Those who stay away are elders as far as a quorum allows. The others then restart once more, one after another.
#[test]
fn a_small_section_outlasts_a_power_cut_unaided_if_under_a_third_of_its_adults_stay_away() {
    for count in 4..=10 {
        let mut world = one_section(10, 7, count);
        let (sitting, f) = (elders(&world), root(&world).authority.tolerated());
        let mut away = [&sitting[..f], &adults(&world)].concat();
        away.truncate((count - 1) / 3);
        let mut back = world.nodes();
        back.iter().for_each(|node| world.cut_power(*node));
        back.retain(|node| !away.contains(node));
        for node in [&back[..], &back].concat() {
            if world.node(node).is_some() {
                world.kill(node);
            }
            world.restart_unattended(node);
            world.run_for(secs(1));
        }
        await_removal(&mut world, &away);
        world.grow(2);
        assert_works(&mut world);
    }
}
