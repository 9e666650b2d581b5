//! What passing votes on must achieve, and what it may cost.

use std::cell::Cell;
use std::rc::Rc;

use super::council::Council;
use super::{MINUTE, draft, finishes};
use crate::codec;
use crate::consensus::Message;
use crate::history::VoteKind;
use crate::wire::NoteBody;

/// The bytes that one elder sends to one other in 20 s, on average. All have work, and the `lost` notes never arrive.
fn cost(seats: u8, alive: usize, lost: fn(&NoteBody) -> bool) -> usize {
    let (mut council, n) = (Council::new(seats, 0, 0), usize::from(seats));
    let bytes = Rc::new(Cell::new(0));
    let sent = bytes.clone();
    council.cut = Box::new(move |_, _, body| {
        sent.set(sent.get() + codec::encoded_len(body));
        lost(body)
    });
    (alive..n).for_each(|i| council.crash(i));
    let goal = council.give_work(0..alive, 1);
    assert!(!finishes(&mut council, goal, 20_000));
    bytes.get() / alive / (n - 1)
}

#[test]
fn a_height_without_a_quorum_costs_only_the_square_of_the_elders() {
    let [few, many] = [7, 19].map(|seats| cost(seats, usize::from(seats) * 2 / 3, |_| false));
    assert!(many < few * 5 / 4, "each pair costs {few} bytes among 7, and {many} among 19");
}

#[test]
fn rounds_that_fail_cost_only_the_square_of_the_elders() {
    let is_proposal = |body: &NoteBody| matches!(body, NoteBody::Consensus(Message::Proposal(_)));
    let [few, many] = [7, 19].map(|seats| cost(seats, seats.into(), is_proposal));
    assert!(many < few * 5 / 4, "each pair costs {few} bytes among 7, and {many} among 19");
}

/// Six of 19 are dead, so every vote is needed. One elder hears only one other, and is heard only by a third.
#[test]
fn votes_get_round_cuts_that_leave_one_way_in_and_one_way_out() {
    for informant in 2..13 {
        let mut council = Council::new(19, 0, informant as u64);
        let [apart, way_in, way_out] =
            [1, informant, 14 - informant].map(|i| council.elders[i].key);
        council.cut = Box::new(move |from, to, body| {
            matches!(body, NoteBody::Consensus(Message::Votes(_)))
                && (to.key == apart && from.key != way_in || from.key == apart && to.key != way_out)
        });
        (13..19).for_each(|i| council.crash(i));
        let goal = council.give_work(0..13, 1);
        assert!(finishes(&mut council, goal, MINUTE), "it hears elder {informant}");
    }
}

#[test]
fn two_votes_meet_wherever_their_only_witnesses_sit() {
    for witness in 2..18 {
        let mut council = Council::new(19, 0, 0);
        let work = council.work(0);
        let value = draft(&council, work).header.hash();
        council.crash(18);
        for (to, value) in [(1, None), (witness, Some(value))] {
            let vote = council.vote(18, 0, VoteKind::Prevote, value);
            council.inject(18, to, Message::Votes(vec![vote]));
        }
        council.give_work(0..18, 1);
        council.run(900);
        assert!(council.elders[witness].caught.contains(&council.elders[18].key), "{witness}");
    }
}

/// They follow the only elder that has the vote against the decision.
#[test]
fn two_votes_meet_although_f_faulty_elders_sit_in_a_row() {
    let mut council = Council::new(31, 0, 0);
    let work = council.work(0);
    let value = draft(&council, work).header.hash();
    (21..31).for_each(|i| council.crash(i));
    for (to, value) in [(20, None), (5, Some(value))] {
        let vote = council.vote(21, 0, VoteKind::Prevote, value);
        council.inject(21, to, Message::Votes(vec![vote]));
    }
    council.give_work(0..21, 1);
    council.run(900);
    assert!(council.elders[5].caught.contains(&council.elders[21].key));
}
