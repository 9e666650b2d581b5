//! Seven voters in one slot, of which up to four are restored from any earlier moment, again and again.
//!
//! The network is their enemy. It leaves elders behind in old rounds, and shows no copy a vote that it has forgotten,
//! but for the first. So nobody abstains, and only the echo keeps a second value from being certified.
//! In a second kind of run the restored elders know that they have forgotten votes, and rejoin.

use std::collections::{BTreeMap, BTreeSet};

use super::solo::Solo;
use crate::consensus::{Logged, Message};
use crate::history::{SignedVote, Vote, VoteKind};
use crate::{Hash, PublicKey};

const QUORUM: usize = 5;

struct Run {
    elders: Vec<Solo>,
    copies: BTreeSet<usize>,
    /// Those that are shown what they have forgotten.
    abstainers: Vec<usize>,
    /// Each elder's log at every moment so far.
    backups: Vec<Vec<Vec<Logged>>>,
    /// Who has ever sent each precommit for a value.
    precommits: BTreeMap<Vote, BTreeSet<PublicKey>>,
    rng: fastrand::Rng,
}

impl Run {
    fn new(seed: u64) -> Self {
        Self {
            elders: (0..7).map(Solo::numbered).collect(),
            copies: BTreeSet::new(),
            abstainers: Vec::new(),
            backups: vec![vec![Vec::new()]; 7],
            precommits: BTreeMap::new(),
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    /// For some seconds, only a quorum of the elders hears anything. Each of them misses some steps.
    fn go_on(&mut self, forgetful: &[usize]) {
        let mut awake = Vec::from_iter(0..7);
        self.rng.shuffle(&mut awake);
        if self.rng.u8(..4) > 0 {
            awake.sort_by_key(|elder| !forgetful.contains(elder));
        }
        awake.truncate(QUORUM + usize::from(self.rng.u8(..4) == 0));
        self.exchange(&awake);
    }

    fn exchange(&mut self, awake: &[usize]) {
        let (percent, mut fates) = (self.rng.choice([0, 10, 30]).unwrap(), BTreeMap::new());
        for _ in 0..self.rng.usize(1..30) {
            for from in 0..7 {
                let mut sent = self.act(from);
                sent.dedup();
                for (message, &to) in
                    sent.iter().flat_map(|it| awake.iter().map(move |to| (it, to)))
                {
                    let step = match message {
                        Message::Proposal(proposal) => Some((proposal.round, None)),
                        Message::Votes(votes) => Some((votes[0].vote.round, Some(from))),
                        _ => None,
                    };
                    let is_lost = *fates.entry((to, step)).or_insert(self.rng.u8(..100) < percent);
                    if to != from && !is_lost {
                        self.deliver(from, to, message.clone());
                    }
                }
            }
        }
    }

    /// Gives an elder half a second and a change of its own, and takes what it has sent.
    fn act(&mut self, elder: usize) -> Vec<Message> {
        let solo = &mut self.elders[elder];
        solo.act(|voter, cx| voter.wake(cx));
        solo.wait(500);
        if solo.voter.as_ref().unwrap().wants_change() {
            let change = (*solo.draft(elder as u32).change).clone();
            solo.act(|voter, cx| voter.offer(cx, Some(change)));
            solo.wait(0);
        }
        if self.backups[elder].last() != Some(&solo.log) {
            self.backups[elder].push(solo.log.clone());
        }
        for logged in &solo.log {
            if let Logged::Cast(SignedVote { vote, voter, .. }) = logged
                && vote.kind == VoteKind::Precommit
                && vote.value.is_some()
            {
                self.precommits.entry(*vote).or_default().insert(*voter);
            }
        }
        std::mem::take(&mut solo.sent)
    }

    fn deliver(&mut self, from: usize, to: usize, mut message: Message) {
        let solo = &mut self.elders[to];
        if let Message::Votes(votes) = &mut message {
            let own = solo.key(to).public();
            let is_blank = !solo.log.iter().any(|logged| matches!(logged, Logged::Cast(_)));
            let is_forgotten = |signed: &SignedVote| {
                let is_first = (signed.vote.round, signed.vote.kind) == (0, VoteKind::Prevote);
                signed.voter == own
                    && !(is_first && is_blank || solo.log.contains(&Logged::Cast(*signed)))
            };
            if votes.iter().any(is_forgotten) && !self.abstainers.contains(&to) {
                return;
            }
            // One link to each elder loses locks, or all would soon know of a decision, and say no more.
            let is_lock =
                |it: &SignedVote| it.vote.kind == VoteKind::Precommit && it.vote.value.is_some();
            if from == (to + 1) % 7 && votes.iter().any(is_lock) {
                return;
            }
        }
        solo.hear(from, message);
    }

    fn restore(&mut self, forgetful: &[usize]) {
        let chosen = Vec::from_iter(forgetful.iter().copied().filter(|_| self.rng.u8(..8) > 0));
        self.copies.extend(&chosen);
        let moment = self.rng.f32();
        for elder in chosen {
            self.act(elder);
            let backups = &self.backups[elder];
            self.elders[elder].log = backups[(moment * backups.len() as f32) as usize].clone();
            self.elders[elder].start_as_copy();
        }
        // No message outlasts the wait.
        (0..7).for_each(|elder| drop(self.act(elder)));
        let originals = (0..7).filter(|elder| !self.copies.contains(elder));
        let originals =
            BTreeSet::from_iter(originals.map(|elder| self.elders[0].key(elder).public()));
        for &copy in &self.copies {
            self.elders[copy].act(|voter, cx| voter.echo(cx, originals.clone()));
        }
    }

    fn certified(&self) -> BTreeSet<Hash> {
        let certified = self.precommits.iter().filter(|(_, voters)| voters.len() >= QUORUM);
        certified.filter_map(|(vote, _)| vote.value).collect()
    }
}

/// Gives how many values have been certified.
fn run(seed: u64) -> usize {
    let mut run = Run::new(seed);
    let mut forgetful = Vec::from_iter(0..7);
    run.rng.shuffle(&mut forgetful);
    forgetful.truncate(run.rng.usize(3..=4));
    for phase in 0..12 {
        let before = run.certified();
        run.go_on(&forgetful);
        if run.certified() != before || phase > 2 && run.rng.u8(..6) == 0 {
            run.restore(&forgetful);
        }
    }
    run.certified().len()
}

#[test]
fn copies_that_echo_certify_no_second_value_whatever_they_have_forgotten() {
    (0..50).for_each(|seed| assert!(run(seed) < 2, "seed {seed} has forked"));
}

/// Three elders lose their logs again and again, and abstain. A fourth lies: it loses its log too, and goes on.
/// Gives how many values have been certified, and whether one of the three has backed any after its loss.
fn run_with_abstainers(seed: u64) -> (usize, bool) {
    let (mut run, mut forgetful) = (Run::new(seed), Vec::from_iter(0..7));
    run.rng.shuffle(&mut forgetful);
    forgetful.truncate(4);
    run.abstainers = forgetful[..3].to_vec();
    let mut has_rejoined = false;
    for phase in 0..12 {
        let before = run.certified();
        if phase < 2 || run.rng.u8(..4) == 0 {
            run.go_on(&forgetful);
        } else {
            run.exchange(&[0, 1, 2, 3, 4, 5, 6]);
        }
        let backs = |it: &Logged| matches!(it, Logged::Cast(cast) if cast.vote.value.is_some());
        let mut logs = run.elders.iter().map(|solo| &solo.log);
        has_rejoined |= logs.any(|log| log.contains(&Logged::Abstained) && log.iter().any(backs));
        if run.certified() != before || run.rng.u8(..6) == 0 {
            for &elder in &forgetful {
                run.act(elder);
                let is_shown = run.abstainers.contains(&elder);
                run.elders[elder].log = Vec::from_iter(is_shown.then_some(Logged::Abstained));
                run.elders[elder].start(false);
            }
        }
    }
    let liar = run.elders[0].key(forgetful[3]).public();
    assert!(run.elders.iter().flat_map(Solo::accused).all(|key| key == liar), "seed {seed}");
    (run.certified().len(), has_rejoined)
}

#[test]
fn elders_that_rejoin_certify_no_second_value_and_contradict_no_vote() {
    let runs = Vec::from_iter((0..100).map(run_with_abstainers));
    assert_eq!(runs.iter().position(|(certified, _)| *certified > 1), None);
    assert!(runs.iter().filter(|(_, has_rejoined)| *has_rejoined).count() >= 5);
}
