//! Times here are simulated. The council itself fails any test in which an honest elder votes
//! both ways, or a timer does not move on.

mod council;
mod echo;
mod gossip;
mod refusals;
mod solo;

use council::Council;

use crate::consensus::{Input, Logged, Message, Proposal};
use crate::elder::Stall;
use crate::history::{Change, Draft, SignedVote, Vote, VoteKind};
use crate::io::{Origin, RequestId};
use crate::wire::{Confirmation, NoteBody, Refusal, Request, Response};
use crate::{Hash, PublicKey};

const NONCE: Hash = Hash([7; 32]);
const MINUTE: u64 = 60_000;

fn finishes(council: &mut Council, goal: u64, millis: u64) -> bool {
    council.run_until(millis, |council| council.reached(goal))
}

fn is_precommit(body: &NoteBody) -> bool {
    matches!(body, NoteBody::Consensus(Message::Votes(votes))
        if votes.iter().any(|signed| signed.vote.kind == VoteKind::Precommit))
}

fn stall(council: &Council, i: usize) -> Option<Stall> {
    council.elders[i].voter.as_ref().unwrap().stall(council.now)
}

fn votes_by(council: &Council, i: usize) -> usize {
    council.votes.keys().filter(|(key, ..)| *key == council.elders[i].key).count()
}

/// Elder 0's proposal for round 0.
fn proposal(council: &Council, draft: Draft) -> Proposal {
    Proposal::new(&council.cast.network, council.cast.secret(&council.elders[0].key), 0, draft)
}

fn draft(council: &Council, change: Change) -> Draft {
    council.elders[0].section.draft(&council.cast.network, change.into()).unwrap()
}

/// Four elders who have all precommitted a value, and cannot hear each other's precommits.
fn stuck_after_precommitting() -> (Council, u64) {
    let mut council = Council::new(4, 0, 0);
    council.cut = Box::new(|_, _, body| is_precommit(body));
    let goal = council.give_work(0..4, 1);
    assert!(!finishes(&mut council, goal, 2000));
    (council, goal)
}

#[test]
fn a_decision_costs_two_votes_each_and_then_all_is_quiet() {
    for seats in [1, 4, 13] {
        let (mut council, n) = (Council::new(seats, 0, 0), usize::from(seats));
        let goal = council.give_work(0..n, 3);
        council.run(9 * MINUTE);
        assert!(council.reached(goal) && !council.reached(goal + 1));
        assert_eq!(council.messages_sent, 3 * (2 * n + 1) * (n - 1));
    }
}

#[test]
fn work_that_only_one_elder_has_is_adopted_by_the_proposer() {
    let mut council = Council::new(7, 0, 0);
    let (goal, work) = (council.give_work([5], 1), council.work(5));
    assert!(finishes(&mut council, goal, MINUTE));
    let head = council.elders[0].section.certified.clone().unwrap();
    assert_eq!((head.header.change, head.certificate.round), (work.hash(), 0));
}

#[test]
fn absent_proposers_are_not_waited_for() {
    let time = |told: bool| {
        let mut council = Council::new(13, 0, 0);
        let dead = council.elders[..4].iter().map(|elder| elder.key).filter(|_| told);
        let dead: std::collections::BTreeSet<_> = dead.collect();
        (0..4).for_each(|i| council.crash(i));
        council
            .elders
            .iter_mut()
            .flat_map(|e| &mut e.voter)
            .for_each(|v| v.set_absent(dead.clone()));
        let goal = council.give_work(4..13, 1);
        assert!(finishes(&mut council, goal, MINUTE));
        council.now.0
    };
    assert!(time(true) * 4 < time(false));
}

#[test]
fn heights_finish_under_heavy_loss_and_power_cuts() {
    for seed in 0..30 {
        let mut council = Council::new(4, 0, seed);
        council.loss_percent = 30;
        let goal = council.give_work(0..4, 10);
        for _ in 0..60 {
            let (i, millis) = (council.rng.usize(..4), council.rng.u64(..700));
            council.run(millis);
            council.start(i, true);
            assert!(!council.elders[i].disk.votes.contains(&Logged::Abstained), "seed {seed}");
        }
        assert!(finishes(&mut council, goal, 20 * MINUTE), "seed {seed}");
        assert!(!council.has_forked(), "seed {seed}");
    }
}

#[test]
fn a_section_that_loses_power_in_mid_height_decides_what_it_had_locked() {
    let (mut council, goal) = stuck_after_precommitting();
    let locked = council.work(0);
    council.cut = Box::new(|_, _, _| false);
    for i in 0..4 {
        council.elders[i].goal = 0;
        council.start(i, true);
    }
    assert!(finishes(&mut council, goal, MINUTE));
    assert_eq!(council.elders[1].section.certified.as_ref().unwrap().header.change, locked.hash());
}

#[test]
fn f_two_faced_elders_cause_no_fork_and_are_caught() {
    for seed in 0..10 {
        let mut council = Council::new(7, 2, seed);
        let goal = council.give_work(0..9, 8);
        council.cut = Box::new(|from, to, _| from.side != to.side);
        council.run(3000);
        council.cut = Box::new(|_, _, _| false);
        council.loss_percent = 10;
        council.start(2, true);
        assert!(finishes(&mut council, goal, 20 * MINUTE), "seed {seed}");
        assert!(!council.has_forked(), "seed {seed}");
        let caught = council.elders[2..7].iter().flat_map(|elder| &elder.caught);
        let caught: std::collections::BTreeSet<_> = caught.copied().collect();
        assert_eq!(caught, [council.elders[0].key, council.elders[1].key].into(), "seed {seed}");
    }
}

#[test]
fn one_more_two_faced_elder_forks() {
    let mut council = Council::new(7, 3, 0);
    council.cut = Box::new(|from, to, _| from.side != to.side);
    council.give_work(0..10, 1);
    assert!(council.run_until(MINUTE, Council::has_forked));
}

#[test]
fn two_stories_meet_even_if_the_height_is_fast() {
    let mut council = Council::new(4, 0, 0);
    let work = council.work(0);
    let value = draft(&council, work).header.hash();
    council.crash(3);
    for (to, value) in [(1, None), (2, Some(value))] {
        let vote = council.vote(3, 0, VoteKind::Prevote, value);
        council.inject(3, to, Message::Votes(vec![vote]));
    }
    council.give_work(0..3, 1);
    council.run(900);
    assert!(council.elders[2].caught.contains(&council.elders[3].key));
}

#[test]
fn one_liar_starts_no_height_and_fills_no_memory() {
    let mut council = Council::new(4, 0, 0);
    council.crash(0);
    let empty = draft(&council, Change::empty());
    let mut lies = vec![
        Message::Heartbeat(empty.header.slot()),
        Message::Work(empty.clone()),
        Message::Proposal(proposal(&council, empty)),
        Message::Votes(Vec::new()),
    ];
    let vote = |round| Message::Votes(vec![council.vote(0, round, VoteKind::Prevote, None)]);
    lies.extend((0..100).chain([u32::MAX]).map(vote));
    let mut forged = council.vote(0, 0, VoteKind::Precommit, None);
    forged.voter = council.elders[2].key;
    lies.push(Message::Votes(vec![forged]));
    for lie in lies {
        (1..4).for_each(|to| council.inject(0, to, lie.clone()));
    }
    council.run(9 * MINUTE);
    assert_eq!(council.messages_sent, 0);
    assert_eq!(council.elders[1].voter.as_mut().unwrap().height.ballots().iter().count(), 11);
}

/// Two elders have asked it for a height, and have forgotten that in a power cut.
#[test]
fn an_elder_that_is_alone_in_an_empty_height_falls_quiet() {
    let mut council = Council::new(4, 0, 0);
    let slot = draft(&council, Change::empty()).header.slot();
    (2..4).for_each(|from| council.inject(from, 1, Message::Heartbeat(slot)));
    council.run(3 * MINUTE);
    let sent = council.messages_sent;
    council.run(MINUTE);
    assert_eq!(council.messages_sent, sent, "the lone elder repeats itself");
}

/// The section needs its vote, which the others have not kept.
#[test]
fn a_lone_elder_repeats_its_vote_once_others_join_its_height() {
    let mut council = Council::new(4, 0, 0);
    let slot = draft(&council, Change::empty()).header.slot();
    council.loss_percent = 100;
    (2..4).for_each(|from| council.inject(from, 1, Message::Heartbeat(slot)));
    council.run(3 * MINUTE);
    council.loss_percent = 0;
    council.crash(3);
    let goal = council.give_work([0, 2], 1);
    assert!(finishes(&mut council, goal, MINUTE));
}

/// This test and the next two guard against the fixes that failed in journal/bugs/lone-elder-repeats-itself.md.
/// If the others had fallen quiet, its vote alone would be too few to wake them.
#[test]
fn work_that_only_one_elder_has_is_decided_after_a_long_cut_in_an_empty_height() {
    for (seats, busy) in [(4, 1), (7, 0), (7, 5), (19, 5)] {
        let mut council = Council::new(seats, 0, 0);
        let (slot, n) = (council.elders[0].section.slot(), usize::from(seats));
        council.loss_percent = 100;
        for (to, step) in (0..n).flat_map(|to| (1..n).map(move |step| (to, step))) {
            council.inject((to + step) % n, to, Message::Heartbeat(slot));
        }
        council.run(3 * MINUTE);
        council.loss_percent = 0;
        let goal = council.give_work([busy], 1);
        assert!(finishes(&mut council, goal, MINUTE), "{seats} seats, and work for {busy}");
    }
}

/// Before they go silent, f liars show the busy elder votes of a later round, which it does not pass on.
#[test]
fn liars_do_not_keep_work_waiting_after_a_long_cut_in_an_empty_height() {
    let waits = |seats: &u8| {
        let mut council = Council::new(*seats, 0, 0);
        let (slot, n) = (council.elders[0].section.slot(), usize::from(*seats));
        council.loss_percent = 100;
        for (to, step) in (0..n).flat_map(|to| (1..n).map(move |step| (to, step))) {
            council.inject((to + step) % n, to, Message::Heartbeat(slot));
        }
        for liar in n - (n - 1) / 3..n {
            let vote = council.vote(liar, 1, VoteKind::Prevote, None);
            council.inject(liar, 1, Message::Votes(vec![vote]));
            council.crash(liar);
        }
        council.run(3 * MINUTE);
        council.loss_percent = 0;
        let goal = council.give_work([1], 1);
        !finishes(&mut council, goal, MINUTE)
    };
    let waiting = Vec::from_iter([4, 7, 19].into_iter().filter(waits));
    assert!(waiting.is_empty(), "work waits with {waiting:?} seats");
}

/// Wishes reach some elders and not others, amid cuts and power cuts. In the end f are dead.
#[test]
fn no_silence_outlasts_a_cut_once_one_elder_has_work() {
    for seed in 0..200 {
        let n = [4, 7, 10][seed as usize % 3];
        let mut council = Council::new(n as u8, 0, seed);
        for _ in 0..3 {
            let loss = [100, 100, 99, 90][council.rng.usize(..4)];
            council.loss_percent = loss;
            for _ in 0..council.rng.usize(..n * n) {
                let (to, step) = (council.rng.usize(..n), council.rng.usize(1..n));
                let slot = council.elders[to].section.slot();
                council.inject((to + step) % n, to, Message::Heartbeat(slot));
            }
            let (i, millis) = (council.rng.usize(..2 * n), council.rng.u64(..5000));
            council.run(millis);
            if i < n {
                council.start(i, true);
            }
            council.run(3 * MINUTE / 4);
        }
        council.run(2 * MINUTE);
        let busy = council.rng.usize(..n);
        let goal = council.give_work([busy], 1);
        let millis = council.rng.u64(..MINUTE);
        council.run(millis);
        council.loss_percent = 0;
        council.run(15_000);
        (1..=(n - 1) / 3).for_each(|step| council.crash((busy + step) % n));
        assert!(finishes(&mut council, goal, MINUTE), "seed {seed}");
        assert!(!council.has_forked(), "seed {seed}");
    }
}

#[test]
fn a_proposal_with_a_swapped_change_does_not_spoil_the_real_one() {
    let mut council = Council::new(4, 0, 0);
    let work = council.work(0);
    let mut swapped = proposal(&council, draft(&council, work));
    swapped.draft.change = Change::empty().into();
    council.crash(3);
    council.inject(3, 1, Message::Proposal(swapped));
    let goal = council.give_work(0..3, 1);
    assert!(finishes(&mut council, goal, MINUTE));
    assert_eq!(council.elders[1].section.certified.as_ref().unwrap().certificate.round, 0);
}

#[test]
fn an_invalid_proposal_is_not_decided() {
    let mut council = Council::new(4, 0, 0);
    council.crash(0);
    let work = council.work(0);
    let mut invalid = draft(&council, work);
    invalid.header.generation += 1;
    (1..4).for_each(|to| {
        council.inject(0, to, Message::Proposal(proposal(&council, invalid.clone())))
    });
    let goal = council.give_work(1..4, 1);
    assert!(finishes(&mut council, goal, MINUTE));
    assert_eq!(council.elders[1].section.certified.as_ref().unwrap().certificate.round, 1);
}

#[test]
fn an_elder_many_rounds_behind_joins_the_others() {
    let mut council = Council::new(4, 0, 0);
    council.crash(3);
    council.cut = Box::new(|_, _, body| matches!(body, NoteBody::Consensus(Message::Proposal(_))));
    let goal = council.give_work(0..3, 1);
    assert!(council.run_until(10 * MINUTE, |c| c.votes.keys().any(|(_, _, round, _)| *round > 12)));
    council.crash(0);
    council.cut = Box::new(|_, _, _| false);
    council.start(3, true);
    assert!(finishes(&mut council, goal, 10 * MINUTE));
}

#[test]
fn a_confirmation_waits_for_the_decision_after_a_precommit() {
    let (mut council, goal) = stuck_after_precommitting();
    council.start(1, true);
    council.ask_to_confirm(1, NONCE);
    council.run(2000);
    assert_eq!(council.elders[1].answers, []);
    council.cut = Box::new(|_, _, _| false);
    assert!(finishes(&mut council, goal, MINUTE));
    let elder = &council.elders[1];
    let statement = Confirmation { slot: elder.section.slot(), nonce: NONCE };
    let signature = council.cast.network.sign(council.cast.secret(&elder.key), &statement);
    assert_eq!(elder.answers, [Response::Confirmed(signature)]);
}

#[test]
fn one_source_does_not_hold_all_places_for_confirmations() {
    let (mut council, _) = stuck_after_precommitting();
    for key in 0..3000 {
        let key = PublicKey(Hash::of("key", &u32::to_le_bytes(key)).0);
        let from = Origin { key, ip: Some([10, 0, 0, 1].into()) };
        let request = Request::Confirm { nonce: NONCE };
        council.act(1, |voter, cx| voter.handle_request(cx, RequestId(0), from, request));
    }
    let refused = council.elders[1].answers.len();
    council.ask_to_confirm(1, NONCE);
    assert!(refused > 0 && council.elders[1].answers.len() == refused, "another is refused");
}

#[test]
fn a_confirmation_is_refused_if_no_decision_comes() {
    let (mut council, _) = stuck_after_precommitting();
    council.ask_to_confirm(1, NONCE);
    council.run(MINUTE);
    assert_eq!(council.elders[1].answers, [Response::Refused(Refusal::Busy)]);
}

#[test]
fn s13_an_elder_with_an_old_disk_abstains_where_it_has_voted() {
    for entries_missed in [0, 3] {
        let mut council = Council::new(4, 0, 0);
        let backup = council.elders[1].disk.clone();
        let goal = council.give_work(0..4, entries_missed);
        assert!(finishes(&mut council, goal, MINUTE));
        council.run(1000);
        council.cut = Box::new(|_, _, body| is_precommit(body));
        council.give_work(0..4, 1);
        council.run(2000);

        council.elders[1].disk = backup;
        council.start(1, true);
        council.ask_to_confirm(1, NONCE);
        council.run(MINUTE);
        assert_eq!(council.elders[1].answers, [Response::Refused(Refusal::Busy)]);
        assert_eq!(council.elders[1].disk.votes, [Logged::Abstained]);
        assert_eq!(stall(&council, 1), Some(Stall::Abstaining));

        council.cut = Box::new(|_, _, _| false);
        let (before, goal) = (votes_by(&council, 1), council.give_work(0..4, 2));
        assert!(finishes(&mut council, goal, MINUTE));
        assert_eq!(votes_by(&council, 1), before + 2, "it votes again in the next height");
    }
}

#[test]
fn a_restarted_elder_signs_nothing_without_a_quorums_answers() {
    let mut council = Council::new(4, 0, 0);
    council.crash(2);
    council.crash(3);
    council.start(0, true);
    let goal = council.give_work(0..2, 1);
    council.run(MINUTE);
    assert_eq!(votes_by(&council, 0), 0);
    assert_eq!(
        [0, 1].map(|i| stall(&council, i)),
        [Stall::RecoveringVotes, Stall::NoQuorum].map(Some)
    );
    council.start(2, true);
    assert!(finishes(&mut council, goal, MINUTE));
}

#[test]
fn a_log_that_replays_to_other_votes_makes_the_elder_abstain() {
    let (mut council, _) = stuck_after_precommitting();
    let log = &mut council.elders[1].disk.votes;
    log.retain(|logged| !matches!(logged, Logged::Input(Input::Proposal { .. })));
    council.errors = Some(Vec::new());
    council.start(1, false);
    council.ask_to_confirm(1, NONCE);
    council.run(MINUTE);
    assert_eq!(council.elders[1].answers, [Response::Refused(Refusal::Busy)]);
    assert!(matches!(&council.errors.unwrap()[..], [error] if error.contains("other votes")));
}

#[test]
fn an_error_of_the_engines_reaches_the_owner() {
    let (mut council, _) = stuck_after_precommitting();
    // We know of no input on which Malachite itself fails. This one fails in the same call.
    council.elders[1].disk.votes.push(Logged::Input(Input::Polka(Vec::new())));
    council.errors = Some(Vec::new());
    council.start(1, false);
    council.run(1000);
    assert_eq!(stall(&council, 1), Some(Stall::Abstaining));
    let errors = council.errors.unwrap();
    assert!(matches!(&errors[..], [error] if error.contains("has no votes")), "{errors:?}");
}

#[test]
fn a_silent_elder_is_found_in_an_idle_section_and_then_it_is_quiet_again() {
    let mut council = Council::new(4, 0, 0);
    council.crash(3);
    council.run(12 * MINUTE);
    let address = *council.elders[0].section.member_with(&council.elders[3].key).unwrap().0;
    for elder in &council.elders[..3] {
        assert_eq!(elder.voter.as_ref().unwrap().silent(), [address]);
    }
    let sent = council.messages_sent;
    council.run(5 * MINUTE);
    assert_eq!(council.messages_sent, sent);
}

#[test]
fn a_burst_of_heights_during_a_pause_makes_nobody_silent() {
    let mut council = Council::new(7, 0, 0);
    council.crash(6);
    let goal = council.give_work(0..6, 12);
    assert!(finishes(&mut council, goal, MINUTE));
    council.start(6, true);
    let accused =
        |c: &Council| c.elders.iter().flat_map(|e| &e.voter).any(|v| !v.silent().is_empty());
    assert!(!council.run_until(5 * MINUTE, accused));
}

/// Anything that elder 0 could sign about the slot of elder `to`, mixed with the others' real votes.
fn mischief(council: &mut Council, to: usize) -> Message {
    let (network, section) = (council.cast.network.clone(), council.elders[to].section.clone());
    let key = council.cast.secret(&council.elders[0].key).clone();
    let voter = council.elders[to].voter.as_mut().unwrap();
    let mut votes: Vec<_> = voter.height.ballots().iter().copied().collect();
    let rng = &mut council.rng;
    let honest = votes.iter().filter(|signed| signed.voter != key.public());
    let round = (honest.map(|signed| signed.vote.round).max().unwrap_or(0) + rng.u32(..3))
        .saturating_sub(1);
    let mut draft = section.draft(&network, Change::empty().into()).unwrap();
    draft.header.generation += rng.u64(..2);
    if rng.u8(..3) == 0 {
        let mut proposal = Proposal::new(&network, &key, round, draft);
        proposal.valid_round = rng.bool().then(|| rng.u32(..=round));
        proposal.signature = network.sign(&key, &proposal.statement());
        return Message::Proposal(proposal);
    }
    votes.retain(|signed| {
        signed.vote.round == round && signed.voter != key.public() && rng.u8(..4) > 0
    });
    let values =
        votes.iter().map(|signed| signed.vote.value).chain([None, Some(draft.header.hash())]);
    let value = rng.choice(values.collect::<Vec<_>>()).unwrap();
    let kind = if rng.bool() { VoteKind::Prevote } else { VoteKind::Precommit };
    votes.push(SignedVote::new(&network, &key, Vote { slot: section.slot(), round, kind, value }));
    Message::Votes(votes)
}

#[test]
fn an_elder_who_signs_anything_causes_no_panic_fork_or_deadlock() {
    for seed in 0..40 {
        let mut council = Council::new(4, 0, seed);
        council.crash(0);
        council.loss_percent = 40;
        let goal = council.give_work(1..4, 6);
        for _ in 0..400 {
            let (to, millis) = (council.rng.usize(1..4), council.rng.u64(..150));
            let lie = mischief(&mut council, to);
            council.inject(0, to, lie);
            council.run(millis);
            if millis < 3 {
                council.start(to, true);
            }
        }
        assert!(finishes(&mut council, goal, 20 * MINUTE), "seed {seed}");
        assert!(!council.has_forked(), "seed {seed}");
    }
}
