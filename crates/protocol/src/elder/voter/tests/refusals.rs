//! Each of the voter's checks, in a case that it alone refuses.

use super::council::Council;
use super::solo::{OWN, STRANGER, Solo};
use crate::Hash;
use crate::consensus::{Input, Logged, Message, Proposal};
use crate::disk::DiskError;
use crate::elder::voter::inbox::Inbox;
use crate::elder::voter::{EARLY_PER_ELDER, Voter};
use crate::history::VoteKind::{Precommit, Prevote};
use crate::history::{Batch, Change, Draft, SignedVote, Slot, Tip, Vote};
use crate::io::{CallId, DiskId};
use crate::notice::List;
use crate::testing::assert_tamper_proof;
use crate::wire::{Refusal, Request, Response};

/// The first round for which one elder's word is not enough, seen from round 0.
const FAR: u32 = 11;

/// What a new inbox in round 0 passes on to the engine, of these messages.
fn admitted(solo: &mut Solo, messages: impl IntoIterator<Item = Message>) -> Vec<Input> {
    let from = solo.key(0).public();
    solo.lend(|_, cx| {
        let mut inbox = Inbox::new(cx.section);
        messages.into_iter().for_each(|message| inbox.admit(cx, from, message, 0).unwrap());
        inbox.backlog.into()
    })
}

/// A voter that has precommitted a draft in round 0, and that draft.
fn locked() -> (Solo, Draft) {
    let mut solo = Solo::new();
    let draft = solo.draft(0);
    solo.hear_proposal(0, None, &draft);
    solo.hear_votes(0..4, 0, Prevote, Some(&draft));
    assert_eq!(solo.voted(0, Precommit), Some(Some(draft.header.hash())));
    (solo, draft)
}

fn ahead(solo: &Solo) -> Tip {
    Tip { generation: solo.section.generation + 1, ..solo.section.tip() }
}

fn has_abstained(solo: &Solo) -> bool {
    solo.log.contains(&Logged::Abstained)
}

#[test]
fn votes_are_refused_together_if_one_is_forged_a_strangers_or_of_another_slot_or_round() {
    let mut solo = Solo::new();
    let sound = solo.votes(0..3, 0, Prevote, None);
    assert_eq!(admitted(&mut solo, [Message::Votes(sound.clone())]).len(), 3);
    let extra = solo.votes([3], 0, Prevote, None)[0];
    let elsewhere =
        |slot| SignedVote::new(&solo.cast.network, solo.key(3), Vote { slot, ..extra.vote });
    let cases = [
        ("another's signature", SignedVote { signature: sound[0].signature, ..extra }),
        ("a stranger's", solo.votes([STRANGER], 0, Prevote, None)[0]),
        ("another round's", solo.votes([3], 1, Prevote, None)[0]),
        ("another parent's", elsewhere(Slot { parent: Hash([1; 32]), ..extra.vote.slot })),
        ("another term's", elsewhere(Slot { authority: Hash([1; 32]), ..extra.vote.slot })),
    ];
    for (what, bad) in cases {
        for at in 0..=sound.len() {
            let mut votes = sound.clone();
            votes.insert(at, bad);
            assert_eq!(admitted(&mut solo, [Message::Votes(votes)]), [], "{what} at {at}");
        }
    }
    for (copies, inputs) in [(14, 1), (15, 0)] {
        assert_eq!(admitted(&mut solo, [Message::Votes(vec![extra; copies])]).len(), inputs);
    }
}

#[test]
fn a_known_vote_lets_no_forgery_of_its_voters_in() {
    let mut solo = Solo::new();
    let draft = solo.draft(0);
    let known = solo.votes([1], 0, Prevote, None)[0];
    let other = solo.votes([1], 0, Prevote, Some(&draft))[0];
    solo.hear(0, Message::Votes(vec![known]));
    solo.hear(0, Message::Votes(vec![SignedVote { signature: known.signature, ..other }]));
    solo.hear(0, Message::Votes(vec![known]));
    assert_eq!(solo.accused(), []);
    for _ in 0..2 {
        solo.hear(0, Message::Votes(vec![other]));
        assert_eq!(solo.accused(), [known.voter]);
    }
}

#[test]
fn a_proposal_is_refused_if_altered_out_of_turn_or_impossible() {
    let mut solo = Solo::new();
    let draft = solo.draft(0);
    let sound = solo.proposal(3, 3, Some(0), &draft);
    let cases = [
        ("out of turn", solo.proposal(0, 3, None, &draft), false),
        ("a stranger's", solo.proposal(STRANGER, 3, None, &draft), false),
        ("moved to its next turn", Proposal { round: 10, ..sound.clone() }, false),
        ("without its valid round", Proposal { valid_round: None, ..sound.clone() }, false),
        ("valid in its own round", solo.proposal(3, 3, Some(3), &draft), false),
        ("valid in a later round", solo.proposal(3, 3, Some(4), &draft), false),
        ("our own", solo.proposal(OWN, 6, None, &draft), false),
        ("nearly far", solo.proposal(3, FAR - 1, None, &draft), true),
        ("far", solo.proposal(4, FAR, None, &draft), false),
    ];
    let mut admits = |p: &Proposal| !admitted(&mut solo, [Message::Proposal(p.clone())]).is_empty();
    assert_tamper_proof(&sound, &mut admits);
    for (what, proposal, expected) in cases {
        assert_eq!(admits(&proposal), expected, "{what}");
    }
}

#[test]
fn a_repeated_or_third_proposal_for_a_round_is_dropped() {
    let mut solo = Solo::new();
    let proposals = [0, 0, 1, 2].map(|number| {
        let draft = solo.draft(number);
        solo.proposal(0, 0, None, &draft)
    });
    let kept = [0, 2].map(|at| Input::Proposal { proposal: proposals[at].clone(), valid: true });
    assert_eq!(admitted(&mut solo, proposals.map(Message::Proposal)), kept);
}

/// A version and a join, both valid by the section's own notices.
fn drafts_to_revoke(solo: &mut Solo) -> [Draft; 2] {
    let versions = vec![solo.cast.version("maps", None, "the thief's link")];
    let change = Change::Batch(Batch { versions, ..Batch::default() });
    [solo.section.draft(&solo.cast.network, change.into()).unwrap(), solo.draft(0)]
}

fn hear_of_revocation(solo: &mut Solo) {
    let Solo { cast, notices, .. } = solo;
    let (list, pieces) = List::new([cast.grant().credential().item, cast.address(100).0]);
    notices.amend_steward(&cast.network, &cast.steward().secret, |n| n.revoked = list).unwrap();
    notices.add_pieces(&pieces);
}

#[test]
fn a_liars_proposal_under_a_revoked_grant_or_invite_gets_no_vote_unless_a_quorum_has_backed_it() {
    for at in 0..2 {
        let mut solo = Solo::new();
        let draft = drafts_to_revoke(&mut solo)[at].clone();
        let value = Some(Some(draft.header.hash()));
        hear_of_revocation(&mut solo);
        solo.hear_proposal(0, None, &draft);
        assert_ne!(solo.voted(0, Prevote), value, "it votes for what is revoked");

        // Nor does it help to claim that the draft was backed in an earlier round.
        solo.hear_votes(0..3, 1, Prevote, None);
        solo.hear_proposal(1, Some(0), &draft);
        assert_ne!(solo.voted(1, Prevote), value, "it votes for what is revoked");

        // If it was, others may be locked on it, and the section must not stop.
        solo.hear_votes(0..5, 0, Prevote, Some(&draft));
        solo.hear_votes(3..6, 2, Prevote, None);
        solo.hear_proposal(2, Some(0), &draft);
        assert_eq!(solo.voted(2, Prevote), value);
    }
}

/// A thief of the steward's key gives each half of the elders a list that revokes the other half's joins.
/// His last notice names a list that nobody has, so each half goes by its own for good.
#[test]
fn elders_that_differ_on_what_is_revoked_still_decide() {
    let mut council = Council::new(7, 0, 0);
    let Council { cast, elders, .. } = &mut council;
    let first = elders[0].section.generation as u32;
    for (i, elder) in (0..).zip(elders) {
        let joiners = (first..first + 3).flat_map(|at| (0..7).map(move |by| at * 100 + by));
        let others = joiners.filter(|joiner| joiner % 2 != i % 2);
        let (list, pieces) = List::new(others.map(|joiner| cast.address(joiner).0));
        let (network, stolen) = (&cast.network, &cast.steward().secret);
        elder.notices.amend_steward(network, stolen, |n| n.revoked = list).unwrap();
        elder.notices.add_pieces(&pieces);
        let nowhere = List::new([[1; 32]]).0;
        elder.notices.amend_steward(network, stolen, |n| n.revoked = nowhere).unwrap();
    }
    let goal = council.give_work(0..7, 3);
    assert!(council.run_until(60_000, |council| council.reached(goal)), "the section has stopped");
}

#[test]
fn a_late_proposal_has_all_but_the_joins_and_versions() {
    let mut solo = Solo::new();
    let draft = solo.draft(0);
    let Change::Batch(join) = Change::clone(&draft.change) else { unreachable!() };
    hear_of_revocation(&mut solo);
    solo.hear_proposal(0, None, &draft);
    let notices = Some(Box::new(std::mem::take(&mut solo.notices).brief()));
    let versions = vec![solo.cast.version("maps", None, "link")];
    let all = Batch { notices: notices.clone(), versions, ..join };
    solo.hear_votes(0..3, OWN as u32, Prevote, None);
    solo.act(|voter, cx| voter.offer(cx, Some(Change::Batch(all))));
    solo.wait(0);
    let proposed = solo.sent.iter().find_map(|message| match message {
        Message::Proposal(proposal) => Some(&*proposal.draft.change),
        _ => None,
    });
    assert_eq!(proposed, Some(&Change::Batch(Batch { notices, ..Batch::default() })));
}

#[test]
fn an_elder_does_not_propose_work_that_has_been_revoked_since() {
    let mut solo = Solo::new();
    let [draft, _] = drafts_to_revoke(&mut solo);
    solo.hear(1, Message::Work(draft.clone()));
    hear_of_revocation(&mut solo);
    solo.hear_votes(0..3, OWN as u32, Prevote, None);
    solo.act(|voter, cx| voter.offer(cx, None));
    solo.wait(0);
    let proposed = solo.sent.iter().find_map(|message| match message {
        Message::Proposal(proposal) => Some(&proposal.draft),
        _ => None,
    });
    assert!(*proposed.unwrap() != draft, "it proposes what is revoked");
}

/// A draft whose header follows from its change, and whose evidence is forged.
fn unjustified(solo: &mut Solo) -> Draft {
    let Draft { mut header, change } = solo.draft(1);
    let Change::Batch(mut batch) = Change::clone(&change) else { unreachable!() };
    batch.joins[0].by_invite = batch.joins[0].by_node;
    let change = Change::Batch(batch);
    header.change = change.hash();
    Draft { header, change: change.into() }
}

#[test]
fn a_draft_with_forged_evidence_gets_no_vote_even_if_valid_work_is_known() {
    for has_work in [false, true] {
        let mut solo = Solo::new();
        let (work, invalid) = (solo.draft(0), unjustified(&mut solo));
        solo.hear(1, Message::Work(invalid.clone()));
        assert_eq!(solo.voter.as_ref().unwrap().drafts().count(), 0);
        if has_work {
            solo.hear(1, Message::Work(work));
        }
        solo.hear_proposal(0, None, &invalid);
        solo.hear_votes(0..6, 0, Prevote, Some(&invalid));
        solo.wait(1000);
        assert_eq!([solo.voted(0, Prevote), solo.voted(0, Precommit)], [Some(None); 2]);
        solo.start(false);
        assert!(!has_abstained(&solo) && solo.confirms(), "the log has the verdict too");
        solo.hear_votes(0..3, 1, Prevote, None);
        solo.hear_proposal(1, None, &invalid);
        assert_eq!(solo.voted(1, Prevote), Some(None));
    }
}

#[test]
fn an_invalid_draft_from_the_log_is_not_taken_for_work() {
    let mut solo = Solo::new();
    let draft = solo.draft(0);
    for valid in [false, true] {
        let mut inbox = Inbox::new(&solo.section);
        inbox.restore(&Input::Proposal { proposal: solo.proposal(0, 0, None, &draft), valid });
        assert_eq!(inbox.work.is_some(), valid);
    }
}

#[test]
fn strangers_and_f_elders_start_no_height() {
    let mut solo = Solo::new();
    let draft = solo.draft(0);
    solo.hear(STRANGER, Message::Proposal(solo.proposal(0, 0, None, &draft)));
    for caller in [STRANGER, 0, 1, 1] {
        solo.hear(caller, Message::Heartbeat(solo.section.slot()));
    }
    (0..3).for_each(|_| solo.wait(1000));
    assert_eq!(solo.sent, []);
    solo.hear(2, Message::Heartbeat(solo.section.slot()));
    solo.wait(1000);
    assert_eq!(solo.voted(0, Prevote), Some(None));
}

#[test]
fn a_far_round_is_not_entered_on_the_word_of_f_elders() {
    let mut solo = Solo::new();
    let f = [solo.votes(0..2, FAR, Prevote, None), solo.votes(0..2, FAR, Precommit, None)].concat();
    assert_eq!(admitted(&mut solo, [Message::Votes(f)]), []);
    let more = solo.votes(0..3, FAR, Prevote, None);
    let inputs = admitted(&mut solo, vec![Message::Votes(more.clone()); 2]);
    assert_eq!((&inputs[0], inputs.len()), (&Input::Skip(more), 4));
}

/// Malachite takes a polka on trust.
#[test]
fn only_a_quorums_prevotes_for_one_value_pass_as_a_polka() {
    let mut solo = Solo::new();
    let [first, value, other] = [0, 1, 2].map(|number| solo.draft(number));
    let prevotes = |elders: &[usize], draft| solo.votes(elders.to_vec(), 0, Prevote, draft);
    let quorum = prevotes(&[0, 1, 2, 3, 4], Some(&value));
    let cases = [
        ("a quorum", quorum.clone(), 1),
        ("one too few", prevotes(&[0, 1, 2, 3], Some(&value)), 0),
        ("one twice", prevotes(&[0, 1, 2, 3, 3], Some(&value)), 0),
        ("two values", [&quorum[..4], &prevotes(&[4], Some(&other))].concat(), 0),
        ("nil", prevotes(&[0, 1, 2, 3, 4], None), 0),
        ("precommits", solo.votes(0..5, 0, Precommit, Some(&value)), 0),
    ];
    // Elder 0 has told us something else, so that the votes one by one make no polka.
    let before = [Prevote, Precommit].map(|kind| solo.votes([0], 0, kind, Some(&first))).concat();
    for (what, votes, expected) in cases {
        let inputs =
            admitted(&mut solo, [before.clone(), votes.clone(), votes].map(Message::Votes));
        let polkas = inputs.iter().filter(|input| matches!(input, Input::Polka(_)));
        assert_eq!(polkas.count(), expected, "{what}");
    }
}

#[test]
fn no_precommit_and_no_decision_comes_of_less_than_a_quorum() {
    let mut solo = Solo::new();
    let (draft, other) = (solo.draft(0), solo.draft(1));
    solo.hear_proposal(0, None, &draft);
    solo.hear_votes([0, 1, 2, 2, 2], 0, Prevote, Some(&draft));
    solo.hear_votes([3], 0, Prevote, Some(&other));
    solo.hear_votes([4], 1, Prevote, Some(&draft));
    assert_eq!(solo.voted(0, Precommit), None);
    solo.hear_votes([5], 0, Prevote, Some(&draft));
    assert_eq!(solo.voted(0, Precommit), Some(Some(draft.header.hash())));

    solo.hear_votes([0, 1, 2, 2, 2], 0, Precommit, Some(&draft));
    solo.hear_votes([3], 0, Precommit, None);
    solo.hear_votes([4], 1, Precommit, Some(&draft));
    assert!(!solo.has_decided());
    solo.hear_votes([5], 0, Precommit, Some(&draft));
    assert!(solo.has_decided());
}

#[test]
fn a_locked_elder_prevotes_no_other_draft_without_a_later_polka_even_after_a_restart() {
    for restarts in [false, true] {
        let (mut solo, _) = locked();
        if restarts {
            solo.start(false);
        }
        let other = solo.draft(1);
        for (round, valid_round) in [(1, None), (2, Some(0)), (3, Some(1))] {
            solo.hear_votes(0..3, round, Prevote, Some(&other));
            solo.hear_proposal(round, valid_round, &other);
            solo.wait(3000);
            assert_eq!(solo.voted(round, Prevote), Some(None), "in round {round}");
        }
        solo.hear_votes(0..3, 4, Prevote, None);
        solo.hear_votes(3..5, 3, Prevote, Some(&other));
        solo.hear_proposal(4, Some(3), &other);
        assert_eq!(solo.voted(4, Prevote), Some(Some(other.header.hash())));
    }
}

#[test]
fn no_vote_and_no_decision_leaves_before_its_own_append_is_durable() {
    let mut solo = Solo::new();
    let (draft, tip) = (solo.draft(0), solo.section.tip());
    solo.deliver(0, tip, Message::Proposal(solo.proposal(0, 0, None, &draft)));
    solo.deliver(0, tip, Message::Votes(solo.votes(0..4, 0, Prevote, Some(&draft))));
    solo.deliver(0, tip, Message::Votes(solo.votes(0..4, 0, Precommit, Some(&draft))));
    let mut steps = 0;
    while !solo.appends.is_empty() {
        assert!(!solo.has_decided());
        for kind in [Prevote, Precommit] {
            let logged = Logged::Cast(solo.votes([OWN], 0, kind, Some(&draft))[0]);
            assert_eq!(solo.voted(0, kind).is_some(), solo.log.contains(&logged), "{kind:?}");
        }
        solo.sync_one();
        steps += 1;
    }
    assert!(steps >= 2 && solo.has_decided() && solo.voted(0, Precommit).is_some());
}

/// The node gives each result to the part that claims it, and a later append vouches for all before it.
#[test]
fn the_voter_claims_no_result_of_other_work() {
    let mut solo = recovered(6);
    let (draft, tip) = (solo.draft(0), solo.section.tip());
    solo.deliver(0, tip, Message::Proposal(solo.proposal(0, 0, None, &draft)));
    solo.deliver(0, tip, Message::Votes(solo.votes(0..4, 0, Prevote, Some(&draft))));
    let voter = solo.voter.as_ref().unwrap();
    assert!(solo.appends.iter().all(|(id, _)| voter.awaits_disk(*id)));
    assert!(!voter.awaits_disk(DiskId(u64::MAX)) && !voter.awaits(CallId(u64::MAX)));
}

#[test]
#[should_panic = "an append never fails"]
fn a_failed_append_is_not_taken_for_a_durable_one() {
    let mut solo = Solo::new();
    let (draft, tip) = (solo.draft(0), solo.section.tip());
    solo.deliver(0, tip, Message::Proposal(solo.proposal(0, 0, None, &draft)));
    let id = solo.appends[0].0;
    solo.act(|voter, cx| voter.handle_disk(cx, id, Err(DiskError::Failed)));
}

#[test]
fn a_decision_that_is_in_the_log_is_not_lost_in_a_restart() {
    let mut solo = Solo::new();
    let draft = solo.draft(0);
    solo.hear_proposal(0, None, &draft);
    solo.hear_votes(0..4, 0, Precommit, Some(&draft));
    solo.hear_votes(0..4, 0, Prevote, Some(&draft));
    solo.events.clear();
    solo.start(false);
    assert!(solo.has_decided());
}

#[test]
fn nothing_of_an_ended_slot_is_decided_or_logged_in_the_next() {
    let mut solo = Solo::new();
    let (draft, tip) = (solo.draft(0), solo.section.tip());
    solo.deliver(0, tip, Message::Proposal(solo.proposal(0, 0, None, &draft)));
    solo.deliver(0, tip, Message::Votes(solo.votes(0..5, 0, Precommit, Some(&draft))));
    solo.follow(draft);
    solo.wait(0);
    assert!(!solo.has_decided());
    solo.log.clear();
    solo.hear_votes(0..3, 0, Prevote, None);
    solo.wait(1000);
    solo.start(false);
    assert!(solo.confirms(), "the log replays");
}

#[test]
fn an_own_vote_that_it_does_not_remember_silences_the_elder_unless_it_is_forged() {
    for remembers_another in [false, true] {
        let mut solo = Solo::new();
        let draft = solo.draft(0);
        if remembers_another {
            solo.hear_proposal(0, None, &draft);
            solo.hear_votes([OWN], 0, Prevote, Some(&draft));
        }
        let own = solo.votes([OWN], 0, Prevote, None)[0];
        let forged = SignedVote { voter: own.voter, ..solo.votes([0], 0, Prevote, None)[0] };
        solo.hear(0, Message::Votes(vec![forged]));
        assert!(!has_abstained(&solo) && solo.confirms());

        solo.hear(0, Message::Votes(vec![solo.votes([5], 0, Prevote, None)[0], own]));
        for _restart in 0..2 {
            solo.sent.clear();
            solo.hear_proposal(0, None, &draft);
            solo.hear_votes(0..5, 0, Prevote, Some(&draft));
            solo.wait(5000);
            assert!(has_abstained(&solo) && !solo.confirms() && solo.sent.is_empty());
            solo.start(false);
        }
    }
}

#[test]
fn no_confirmation_follows_a_precommit_for_a_value_in_any_later_round() {
    let mut solo = Solo::new();
    let draft = solo.draft(0);
    solo.hear_proposal(0, None, &draft);
    solo.hear_votes(0..5, 0, Prevote, None);
    assert_eq!(solo.voted(0, Precommit), Some(None));
    assert!(solo.confirms(), "a prevote and a nil precommit bind it to nothing");

    let (mut solo, _) = locked();
    assert!(!solo.confirms());
    solo.act(Voter::handle_section);
    assert!(!solo.confirms(), "the section is still the same");
    solo.hear_votes(0..5, 1, Prevote, None);
    solo.wait(2000);
    assert_eq!(solo.voted(1, Precommit), Some(None));
    assert!(!solo.confirms());
    solo.start(false);
    assert!(!solo.confirms());
}

#[test]
fn no_confirmation_follows_a_decision_of_the_others_or_the_end_of_the_seat() {
    let mut solo = Solo::new();
    let draft = solo.draft(0);
    solo.hear_proposal(0, None, &draft);
    solo.hear_votes(0..5, 0, Precommit, Some(&draft));
    assert!(solo.has_decided() && solo.voted(0, Precommit).is_none());
    assert!(!solo.confirms());
    solo.lend(|voter, cx| voter.take().unwrap().retire(cx));
    assert_eq!(solo.answers, [Response::Refused(Refusal::NotResponsible)]);
}

#[test]
fn requests_for_confirmations_beyond_the_bound_are_refused() {
    let (mut solo, _) = locked();
    (0..1025).for_each(|_| solo.ask(STRANGER, Request::Confirm { nonce: Hash([1; 32]) }));
    assert_eq!(solo.answers, [Response::Refused(Refusal::Busy)]);
}

/// A restarted voter whose vote recovery the first so many elders have answered.
fn recovered(answers: usize) -> Solo {
    let mut solo = Solo::new();
    solo.start(true);
    (0..answers).for_each(|i| solo.answer(i, solo.section.tip(), Response::OwnVotes(Vec::new())));
    solo
}

#[test]
fn a_restarted_elder_signs_nothing_until_all_have_answered_or_a_quorum_and_time_has_passed() {
    for (answers, millis, signs) in
        [(6, 0, true), (5, 2999, false), (4, 3000, true), (3, 9000, false)]
    {
        let mut solo = recovered(answers);
        solo.wait(millis);
        let draft = solo.draft(0);
        solo.hear_proposal(0, None, &draft);
        let signed = (solo.confirms(), solo.voted(0, Prevote).is_some());
        assert_eq!(signed, (signs, signs), "{answers} answers after {millis} ms");
    }
}

#[test]
fn an_elder_that_restarts_in_its_turn_proposes_nothing_before_the_vote_recovery_is_answered() {
    for answers in [0, 6] {
        let mut solo = Solo::new();
        let heard = solo.votes(0..3, OWN as u32, Prevote, None);
        solo.log = heard.into_iter().map(|vote| Logged::Input(Input::Vote(vote))).collect();
        solo.start(true);
        (0..answers)
            .for_each(|i| solo.answer(i, solo.section.tip(), Response::OwnVotes(Vec::new())));
        solo.act(|voter, cx| voter.offer(cx, None));
        solo.wait(0);
        let proposed = solo.sent.iter().any(|message| matches!(message, Message::Proposal(_)));
        assert_eq!(proposed, answers == 6);
    }
}

#[test]
fn a_vote_recovery_waits_for_each_elder_that_is_not_absent() {
    for (absent, awaited) in [(4, 5), (5, 4)] {
        let mut solo = recovered(4);
        for (elders, signs) in [(vec![absent], false), (vec![absent, awaited], true)] {
            let keys = elders.into_iter().map(|i| solo.key(i).public()).collect();
            solo.act(|voter, _| voter.set_absent(keys));
            assert_eq!(solo.confirms(), signs);
        }
    }
}

/// The first prevotes may have been sent before the restore, and a polka is sent again in later rounds.
#[test]
fn a_copy_backs_no_value_until_two_rounds_after_the_one_that_the_originals_are_now_in() {
    let mut solo = Solo::new();
    solo.start_as_copy();
    let prevote = |solo: &mut Solo, round, draft: Option<&Draft>| {
        (0..3).for_each(|i| solo.hear(i, Message::Votes(solo.votes([i], round, Prevote, draft))));
    };
    let draft = solo.draft(0);
    prevote(&mut solo, 0, Some(&draft));
    let originals = (0..3).map(|i| solo.key(i).public()).collect();
    solo.act(|voter, cx| voter.echo(cx, originals));
    (0..3).for_each(|i| solo.hear(i, Message::Votes(solo.votes(0..5, 0, Prevote, Some(&draft)))));
    for (round, value) in [(2, None), (3, None), (4, Some(draft.header.hash()))] {
        solo.hear_proposal(round, None, &draft);
        prevote(&mut solo, round, Some(&draft));
        assert_eq!(solo.voted(round, Prevote), Some(value), "in round {round}");
    }
}

/// Three originals back another value, and one of them lies: it has precommitted the first with the copy.
#[test]
fn a_copy_takes_over_the_lock_that_an_original_shows_it_with_its_polka() {
    for (prevoters, precommitter, is_locked) in [(5, 3, true), (4, 3, false), (5, 4, false)] {
        let mut solo = Solo::new();
        solo.start_as_copy();
        let (first, other) = (solo.draft(0), solo.draft(1));
        let originals = (0..4).map(|i| solo.key(i).public()).collect();
        solo.act(|voter, cx| voter.echo(cx, originals));
        solo.hear(3, Message::Votes(solo.votes(0..prevoters, 0, Prevote, Some(&first))));
        solo.hear(3, Message::Votes(solo.votes([precommitter], 0, Precommit, Some(&first))));
        let mut backs = |round, draft: &Draft| {
            solo.hear_proposal(round, None, draft);
            for i in 0..3 {
                solo.hear(i, Message::Votes(solo.votes([i], round, Prevote, Some(draft))));
            }
            solo.voted(round, Prevote) == Some(Some(draft.header.hash()))
        };
        assert!(!backs(2, &other), "that is below its floor");
        assert_eq!(backs(4, &other), !is_locked);
        assert!(backs(5, &first));
    }
}

#[test]
fn an_elder_shows_its_lock_to_one_that_is_restored_but_not_as_often_as_that_likes() {
    let mut solo = Solo::new();
    let draft = solo.draft(0);
    solo.hear_proposal(0, None, &draft);
    solo.hear_votes(0..4, 0, Prevote, Some(&draft));
    for expected in [vec![5, 1], vec![]] {
        solo.sent.clear();
        solo.hear(5, Message::Restored(solo.section.slot()));
        let count = |it: &Message| if let Message::Votes(votes) = it { votes.len() } else { 0 };
        assert_eq!(Vec::from_iter(solo.sent.iter().map(count)), expected);
    }
}

#[test]
fn a_forgotten_vote_at_the_end_of_the_longest_honest_answer_is_not_overlooked() {
    let mut solo = recovered(5);
    let mut messages = vec![Message::Votes(Vec::new()); EARLY_PER_ELDER];
    messages.push(Message::Votes(solo.votes([OWN], 0, Prevote, None)));
    solo.answer(5, solo.section.tip(), Response::OwnVotes(messages));
    assert!(!solo.confirms());
}

#[test]
fn a_refusal_or_a_later_generation_is_no_answer_to_a_vote_recovery() {
    let mut solo = recovered(3);
    solo.answer(3, solo.section.tip(), Response::Refused(Refusal::Starting));
    solo.answer(4, ahead(&solo), Response::OwnVotes(Vec::new()));
    solo.wait(9000);
    assert!(!solo.confirms());
}

#[test]
fn a_restarted_elder_asks_again_in_the_next_slot_if_it_may_have_been_there() {
    let follow = |solo: &mut Solo| {
        let draft = solo.draft(solo.section.generation as u32);
        solo.follow(draft);
        solo.confirms()
    };
    let one_is_ahead = |solo: &mut Solo| {
        (0..5).for_each(|i| solo.answer(i, solo.section.tip(), Response::OwnVotes(Vec::new())));
        solo.answer(5, ahead(solo), Response::OwnVotes(Vec::new()));
        assert!(solo.confirms());
    };
    assert!(follow(&mut recovered(6)));
    let mut solo = recovered(3);
    assert!(!follow(&mut solo) && !follow(&mut solo), "no quorum has answered");
    one_is_ahead(&mut solo);
    assert!(!follow(&mut solo), "the one that is ahead may hold a vote of ours");
    one_is_ahead(&mut solo);
    assert!(follow(&mut solo), "a liar gains only one delay");
}

#[test]
fn a_vote_recovery_is_told_the_askers_last_vote_and_those_that_came_early() {
    let mut solo = Solo::new();
    for (round, kind) in [(0, Precommit), (1, Precommit), (1, Prevote)] {
        solo.hear_votes([1], round, kind, None);
    }
    solo.hear_votes([2], 2, Prevote, None);
    let last = Message::Votes(solo.votes([1], 1, Precommit, None));
    let slot = Slot { parent: Hash([1; 32]), ..solo.section.slot() };
    let vote = |round| Vote { slot, round, kind: Prevote, value: None };
    let sign = |round| SignedVote::new(&solo.cast.network, solo.key(1), vote(round));
    let early = Vec::from_iter((0..10).map(|round| Message::Votes(vec![sign(round)])));
    for message in &early[..9] {
        solo.deliver(1, ahead(&solo), message.clone());
    }
    solo.hear(1, early[9].clone());
    solo.ask(1, Request::OwnVotes);
    let expected = [&[last], &early[9 - EARLY_PER_ELDER..9]].concat();
    assert_eq!(solo.answers, [Response::OwnVotes(expected)]);
}

#[test]
fn a_vote_recovery_is_told_no_early_vote_that_the_asker_has_not_signed() {
    let mut solo = Solo::new();
    let slot = Slot { parent: Hash([1; 32]), ..solo.section.slot() };
    let vote = Vote { slot, round: 0, kind: Prevote, value: None };
    let [own, other] = [1, 2].map(|i| SignedVote::new(&solo.cast.network, solo.key(i), vote));
    let forged = SignedVote { signature: other.signature, ..own };
    for votes in [vec![forged], vec![other], vec![own, other]] {
        solo.deliver(1, ahead(&solo), Message::Votes(votes));
    }
    solo.ask(1, Request::OwnVotes);
    assert_eq!(solo.answers, [Response::OwnVotes(vec![Message::Votes(vec![own])])]);
}

#[test]
fn a_late_vote_is_evidence_only_if_it_is_genuine_and_the_certificate_counts_as_votes() {
    let mut solo = Solo::new();
    let draft = solo.draft(0);
    let signer = solo.section.authority.seats[0].key;
    let liar = (0..OWN).find(|i| solo.key(*i).public() == signer).unwrap();
    let late = solo.votes([liar], 0, Precommit, None)[0];
    let forged = SignedVote { voter: signer, ..solo.votes([STRANGER], 0, Precommit, None)[0] };
    solo.follow(draft);
    solo.hear(0, Message::Votes(vec![forged]));
    assert_eq!(solo.accused(), []);
    solo.hear(0, Message::Votes(vec![late]));
    assert_eq!(solo.accused(), [signer]);
}

#[test]
fn a_certificate_is_evidence_against_an_earlier_precommit_only_in_its_own_slot() {
    for skips in [false, true] {
        let mut solo = Solo::new();
        solo.hear_votes(0..OWN, 0, Precommit, None);
        if skips {
            solo.section = solo.cast.decide(&solo.section, Change::empty()).1.remove(0);
        }
        let draft = solo.draft(0);
        solo.follow(draft);
        assert_eq!(solo.accused().is_empty(), skips);
    }
}

#[test]
fn late_votes_of_a_far_round_take_no_memory() {
    for (round, caught) in [(FAR - 1, 1), (FAR, 0)] {
        let mut solo = Solo::new();
        let draft = solo.draft(0);
        let stories = [None, Some(&draft)].map(|value| solo.votes([1], round, Prevote, value));
        solo.follow(draft);
        solo.hear(1, Message::Votes(stories.concat()));
        assert_eq!(solo.accused().len(), caught);
    }
}

#[test]
fn an_elder_that_has_only_caught_up_finds_nobody_silent() {
    let mut solo = Solo::new();
    for number in 0..4 {
        let draft = solo.draft(number);
        solo.follow(draft);
        solo.wait(8000);
    }
    assert_eq!(solo.voter.as_ref().unwrap().silent(), []);
}

#[test]
fn two_prevotes_still_meet_a_thousand_entries_later() {
    for (entries, seconds, caught) in [(17, 60, 1), (1024, 60, 1), (1025, 0, 0)] {
        let mut solo = Solo::new();
        let draft = solo.draft(0);
        solo.hear_votes([1], 0, Prevote, Some(&draft));
        let late = solo.votes([1], 0, Prevote, None);
        for number in 0..entries {
            let draft = solo.draft(number);
            solo.follow(draft);
            solo.wait(seconds * 1000);
        }
        solo.hear(0, Message::Votes(late));
        assert_eq!(solo.accused().len(), caught);
    }
}

#[test]
fn no_elder_is_silent_before_three_heights_in_a_row_and_15_seconds() {
    // Each case has the heights that are missed, the seconds between them, and a late vote's age.
    let cases = [
        (3, 8, None, true),
        (2, 60, None, false),
        (3, 7, None, false),
        (3, 8, Some(0), false),
        (3, 8, Some(1), true),
    ];
    for (heights, seconds, late, expected) in cases {
        let mut solo = Solo::new();
        // It signs no certificate.
        let seat =
            solo.section.authority.seats[5..].iter().find(|s| s.key != solo.key(OWN).public());
        let seat = *seat.unwrap();
        let quiet = (0..OWN).find(|i| solo.key(*i).public() == seat.key).unwrap();
        let mut votes = Vec::new();
        for number in 0..heights {
            solo.wait(seconds * 1000);
            let draft = solo.draft(number);
            solo.hear_votes((0..OWN).filter(|i| *i != quiet), 0, Prevote, None);
            votes.insert(0, solo.votes([quiet], 0, Prevote, None));
            solo.follow(draft);
        }
        if let Some(age) = late {
            solo.hear(quiet, Message::Votes(votes.remove(age)));
        }
        let silent = solo.voter.as_ref().map(Voter::silent).unwrap();
        assert_eq!(
            silent,
            Vec::from_iter(expected.then_some(seat.address)),
            "{heights} {seconds} {late:?}"
        );
    }
}

/// Elders 4 and 5 have forgotten their votes too. The others are the witnesses, and one of them is a round ahead.
#[test]
fn an_elder_rejoins_two_rounds_beyond_its_witnesses_and_backs_only_what_all_of_them_back() {
    let mut solo = Solo::new();
    let (draft, slot) = (solo.draft(0), solo.section.slot());
    let prevote = |solo: &mut Solo, from, round, draft| {
        solo.hear(from, Message::Votes(solo.votes([from], round, Prevote, draft)));
    };
    solo.hear_votes([OWN], 0, Precommit, None);
    (4..6).for_each(|elder| solo.hear(elder, Message::Restored(slot)));
    (0..3).for_each(|elder| prevote(&mut solo, elder, 0, None));
    solo.wait(10_000);
    assert!(solo.sent.iter().all(|message| *message == Message::Restored(slot)));
    prevote(&mut solo, 3, 1, None);
    solo.wait(1000);
    assert_eq!([1, 2, 3].map(|round| solo.voted(round, Prevote)), [None, None, Some(None)]);

    solo.hear_votes(4..6, 3, Prevote, None);
    solo.hear_proposal(4, None, &draft);
    (0..3).for_each(|elder| prevote(&mut solo, elder, 4, Some(&draft)));
    assert_eq!(solo.voted(4, Prevote), None);
    prevote(&mut solo, 3, 4, Some(&draft));
    assert_eq!(solo.voted(4, Prevote), Some(Some(draft.header.hash())));
    assert!(!solo.confirms());
}

/// The quorum that has answered it first may have been on the stale side of a partition.
#[test]
fn an_elder_that_has_long_awaited_the_adults_asks_for_its_votes_again_also_the_absent() {
    let mut solo = Solo::new();
    let start = crate::elder::Start { is_copy: false, is_held: true };
    solo.lend(|voter, cx| *voter = Some(Voter::new(cx, Vec::new(), Some(start))));
    let absent = [4, 5].map(|elder| solo.key(elder).public());
    solo.act(|voter, _| voter.set_absent(absent.into()));
    let answer = |solo: &mut Solo| {
        (0..4).for_each(|i| solo.answer(i, solo.section.tip(), Response::OwnVotes(Vec::new())));
    };
    answer(&mut solo);
    solo.wait(30_000);
    solo.act(Voter::release);
    assert!(!solo.confirms());
    answer(&mut solo);
    solo.wait(7000);
    assert!(!solo.confirms());
    solo.wait(1000);
    assert!(solo.confirms());
}

#[test]
fn an_elder_that_has_contradicted_a_forgotten_vote_still_rejoins() {
    let mut solo = Solo::new();
    let (draft, slot) = (solo.draft(0), solo.section.slot());
    solo.hear_proposal(0, None, &draft);
    (4..6).for_each(|elder| solo.hear(elder, Message::Restored(slot)));
    for _ in 0..8 {
        (0..4).for_each(|i| solo.hear(i, Message::Votes(solo.votes([i, OWN], 0, Prevote, None))));
        solo.wait(1000);
    }
    assert_eq!((solo.voted(2, Prevote), solo.accused()), (Some(None), Vec::new()));
}
