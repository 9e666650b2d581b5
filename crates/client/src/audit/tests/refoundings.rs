//! Histories in which re-foundings meet splits and merges.

use super::*;

impl Story {
    /// With so many members that it can split again.
    fn refound_large(&mut self, stopped: &Section) -> Section {
        let number = 1 + self.entries.iter().filter_map(Entry::refounded).count() as u32;
        let is_inside = |it: &u32| stopped.prefix().covers(&self.cast.address(*it));
        let fresh = Vec::from_iter((1000 * number..).filter(is_inside).take(30));
        let proposal = self.cast.proposal(stopped, fresh);
        let entry = proposal.approve(&self.cast.network, self.cast.root(), number).unwrap();
        self.entries.push(entry.clone());
        entry.refounded().unwrap()
    }

    fn merge(&mut self, halves: &[Section]) -> Section {
        let depth = halves[0].prefix().depth() - 1;
        let [zero, one] = [&halves[0], &halves[1]].map(|half| {
            let reports = self.cast.reports(half, &[Observation::MergeAsked(depth)]);
            self.decide(half, Change::PrepareMerge { depth, reports }).remove(0)
        });
        let sealed = self.seal(&one);
        self.absorb(&zero, sealed)
    }

    /// Splits, merges or re-founds one of the `heads`, if that can be done.
    fn step(&mut self, heads: &mut Vec<Section>, dice: &mut fastrand::Rng) {
        let at = dice.usize(..heads.len());
        let (head, next) = (heads[at].clone(), heads.get(at + 1).map(|it| it.prefix()));
        match (dice.u8(..5), self.cast.succession(&head)) {
            (0, _) => heads[at] = self.refound_large(&head),
            (1..3, Some(change)) => drop(heads.splice(at..=at, self.decide(&head, change))),
            _ if next.is_some() && next == head.prefix().sibling() => {
                heads[at] = self.merge(&heads[at..]);
                heads.remove(at + 1);
            }
            _ => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn splits_merges_and_refoundings_in_any_order_are_no_fork() {
    for seed in 0..20 {
        let ((mut story, root), mut dice) = (Story::begin(), fastrand::Rng::with_seed(seed));
        let (dir, mut heads) = (tempfile::tempdir().unwrap(), vec![root]);
        let records =
            Records { dir: Some(dir.path().to_owned()), nodes_keep: Some(0), ..unrecorded() };
        for _ in 0..2 {
            (0..dice.u8(..30)).for_each(|_| story.step(&mut heads, &mut dice));
            let lacked = story.entries.iter().filter(|_| seed % 2 == 1 && dice.u8(..12) == 0);
            let lacked = BTreeSet::from_iter(lacked.map(|entry| entry.header().hash()));
            let members = |section: &Section, _, request: Request| {
                story.answer_with(|it| !lacked.contains(&it.header().hash()), section, &request)
            };
            assert_eq!(story.audit_with(&members, &heads, &records).await.fault, None, "{seed}");
        }
    }
}

/// The second half still descends from the bookmark's /01, and the first from a later /01 with a gap.
#[tokio::test(start_paused = true)]
async fn a_gap_in_an_absorbed_side_does_not_end_an_earlier_section_of_its_prefix() {
    let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
    let records = Records { dir: Some(dir.path().to_owned()), ..unrecorded() };
    let halves = story.split(&root);
    let zero = story.refound_large(&halves[0]);
    let quarters = story.split(&zero);
    story.audit_into(&[&quarters[..], &halves[1..]].concat(), &records).await;
    let zero = story.merge(&quarters);
    let root = story.merge(&[zero, halves[1].clone()]);
    let halves = story.split(&root);
    let zero = story.refound_large(&halves[0]);
    let quarters = story.split(&zero);
    let heads = [story.merge(&quarters), halves[1].clone()];
    story.entries.remove(story.entries.len() - 2);
    let found = story.audit_into(&heads, &records).await;
    assert_eq!((found.fault, found.gaps.len()), (None, 1));
}

#[tokio::test(start_paused = true)]
async fn a_half_that_lives_on_beside_the_refounded_root_is_a_fork() {
    let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
    let records = Records { dir: Some(dir.path().to_owned()), ..unrecorded() };
    let halves = story.split(&root);
    story.audit_into(&halves, &records).await;
    let refounded = story.refound_large(&root);
    let heads = [story.split(&refounded).remove(0), story.idle(&halves[1], 1)];
    let fault = story.audit_into(&heads, &records).await.fault;
    assert!(matches!(fault, Some(HistoryFault::Fork { .. })), "{fault:?}");
}
