//! Gaps that one audit leaves open, and a later one comes back to.

use std::cell::{Cell, RefCell};

use sectionstore_protocol::Hash;
use tokio::time::{Instant, sleep};

use super::*;

fn records(dir: &tempfile::TempDir, keep: bool) -> Records {
    Records { dir: Some(dir.path().to_owned()), keep, ..unrecorded() }
}

impl Story {
    /// What a member answers that has only some entries.
    pub(super) fn answer_with(
        &self,
        has: impl Fn(&Entry) -> bool,
        section: &Section,
        request: &Request,
    ) -> Option<Response> {
        Some(match self.answer(section, request)? {
            Response::Entries(page) => {
                Response::Entries(page.into_iter().take_while(has).collect())
            }
            answer => answer,
        })
    }

    pub(super) fn refound(&mut self, stopped: &Section) -> Section {
        let fresh = (1000..).filter(|number| stopped.prefix().covers(&self.cast.address(*number)));
        let fresh = Vec::from_iter(fresh.take(4));
        let proposal = self.cast.proposal(stopped, fresh);
        let entry = proposal.approve(&self.cast.network, self.cast.root(), 1).unwrap();
        self.entries.push(entry.clone());
        entry.refounded().unwrap()
    }

    /// The heads at each step of a split, a merge, a split again, and a re-founding of one half.
    fn in_stages() -> (Self, Vec<Vec<Section>>) {
        let (mut story, root) = Self::begin();
        let mut stages = vec![vec![root.clone()]];
        let halves = story.split(&root);
        let (zero, one) = (story.prepare_merge(&halves[0]), story.prepare_merge(&halves[1]));
        let sealed = story.seal(&one);
        let merged = story.absorb(&zero, sealed.clone());
        stages.extend([halves, vec![zero.clone(), one], vec![zero, sealed], vec![merged.clone()]]);
        let halves = story.split(&merged);
        let (zero, one) = (story.idle(&halves[0], 2), story.idle(&halves[1], 2));
        let refounded = story.refound(&zero);
        let last = vec![story.idle(&refounded, 1), story.idle(&one, 1)];
        stages.extend([halves, vec![zero, one.clone()], vec![refounded, one], last]);
        (story, stages)
    }
}

#[tokio::test(start_paused = true)]
async fn two_audits_of_a_sound_history_pass_wherever_the_first_ends() {
    let (story, stages) = Story::in_stages();
    for (stage, first) in stages.iter().enumerate() {
        let dir = tempfile::tempdir().unwrap();
        for heads in [first, stages.last().unwrap()] {
            let found = story.audit_into(heads, &records(&dir, false)).await;
            assert_eq!(found.fault, None, "after stage {stage}");
        }
    }
}

/// Here the re-founding has not come after the merge, but beside it.
#[tokio::test(start_paused = true)]
async fn a_section_that_was_both_refounded_and_merged_is_a_fork() {
    let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
    let (records, halves) = (records(&dir, false), story.split(&root));
    story.audit_into(&halves, &records).await;
    let (zero, one) = (story.prepare_merge(&halves[0]), story.prepare_merge(&halves[1]));
    let sealed = story.seal(&one);
    let merged = story.absorb(&zero, sealed);
    let heads = [story.refound(&halves[0]), story.split(&merged).remove(1)];
    let fault = story.audit_into(&heads, &records).await.fault;
    assert!(matches!(fault, Some(HistoryFault::Fork { .. })), "{fault:?}");
}

/// An audit that wrote the first of their files again would leave the second to follow nothing.
#[tokio::test(start_paused = true)]
async fn kept_entries_still_replay_after_two_audits_have_crashed_before_the_bookmark() {
    let (dir, (story, stages)) = (tempfile::tempdir().unwrap(), Story::in_stages());
    let bookmark = dir.path().join(format!("{}.kept", story.cast.network.id()));
    let records = |from_start| Records { from_start, ..records(&dir, true) };
    story.audit_into(&stages[0], &records(false)).await;
    let before = std::fs::read(&bookmark).unwrap();
    for heads in &stages[1..3] {
        story.audit_into(heads, &records(true)).await;
        std::fs::write(&bookmark, &before).unwrap();
    }
    for from_start in [false, true] {
        assert_eq!(story.audit_into(&stages[4], &records(from_start)).await.fault, None);
    }
}

/// Each entry comes and goes from one request to the next, and some audits crash before the bookmark.
#[tokio::test(start_paused = true)]
async fn no_stretch_of_a_sound_history_is_faulted_when_it_is_replayed_late() {
    let ((story, stages), mut left_open) = (Story::in_stages(), 0);
    for seed in 0..60 {
        let (dir, dice) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(seed));
        let (dice, lacked) = (RefCell::new(dice), RefCell::new(BTreeSet::<Hash>::new()));
        let one_in = |n| dice.borrow_mut().u8(..n) == 0;
        let members = |section: &Section, key, request: Request| {
            if key != any_member(section) {
                let has = |entry: &Entry| !lacked.borrow().contains(&entry.header().hash());
                return story.answer_with(has, section, &request);
            }
            // Silent in all five rounds half of the time.
            one_in(8).then(|| story.answer_with(|_| !one_in(6), section, &request))?
        };
        let keep = seed % 2 == 0;
        let name = format!("{}.{}", story.cast.network.id(), if keep { "kept" } else { "audit" });
        let bookmark = dir.path().join(name);
        for heads in stages.iter().filter(|_| !one_in(2)) {
            let hashes = story.entries.iter().map(|entry| entry.header().hash());
            lacked.replace(hashes.filter(|_| one_in(4)).collect());
            let records =
                Records { from_start: one_in(4), nodes_keep: Some(0), ..records(&dir, keep) };
            let before = std::fs::read(&bookmark);
            let found = story.audit_with(&members, heads, &records).await;
            assert_eq!((found.fault, found.alarm), (None, None), "seed {seed}");
            left_open += found.open_gaps;
            if let (Ok(before), true) = (before, one_in(4)) {
                std::fs::write(&bookmark, before).unwrap();
            }
        }
        let records = Records { nodes_keep: Some(0), ..records(&dir, keep) };
        let found = story.audit_into(stages.last().unwrap(), &records).await;
        assert_eq!((found.fault, found.open_gaps), (None, 0), "seed {seed}");
    }
    assert!(left_open > 60, "{left_open}");
}

/// A history whose old entries, one of them perhaps invalid, only one silent member has.
struct BehindGap {
    story: Story,
    heads: [Section; 1],
    dropped: Cell<u64>,
}

impl BehindGap {
    fn new(is_invalid: bool) -> Self {
        let (mut story, mut old) = Story::begin();
        if is_invalid {
            old = story.remove_without_evidence(&old).remove(0);
        }
        let heads = [story.idle(&old, KEEP)];
        Self { story, heads, dropped: old.generation.into() }
    }
}

impl Nodes for BehindGap {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        if node == any_member(section) {
            sleep(TIMEOUT).await;
            return None;
        }
        let has = |entry: &Entry| entry.header().generation > self.dropped.get();
        self.story.answer_with(has, section, &request)
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_bookmark_neither_fails_every_audit_nor_hides_an_entry() {
    for (keep, is_invalid) in [(false, false), (false, true), (true, false), (true, true)] {
        let (dir, nodes) = (tempfile::tempdir().unwrap(), BehindGap::new(is_invalid));
        let (BehindGap { story, heads, .. }, records) = (&nodes, records(&dir, keep));
        assert_eq!(story.audit_with(&nodes, heads, &records).await.open_gaps, 1);
        let mut files = std::fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().path());
        let gaps =
            files.find(|path| path.extension().is_some_and(|it| it == "audit" || it == "kept"));
        std::fs::write(gaps.unwrap(), "rot").unwrap();

        let found = story.audit_with(&nodes, heads, &records).await;
        assert_eq!((found.fault, found.open_gaps), (None, 1));
        let found = story.audit_into(heads, &records).await;
        assert_eq!(found.fault.is_some(), is_invalid, "{found:?}");
    }
}

/// Where the backlog begins in the bookmark's file.
fn end_of_bookmark(file: &[u8]) -> usize {
    8 + 32 + u64::from_le_bytes(*file.first_chunk().unwrap()) as usize
}

/// Its file ends after the first item. Its other file, of open gaps, may have forgotten any of them.
#[tokio::test(start_paused = true)]
async fn a_bookmark_of_the_last_release_does_no_harm_and_hides_no_entry() {
    for (has_file_of_gaps, is_invalid) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let (dir, nodes) = (tempfile::tempdir().unwrap(), BehindGap::new(is_invalid));
        let (BehindGap { story, heads, .. }, records) = (&nodes, records(&dir, false));
        story.audit_with(&nodes, heads, &records).await;
        let path = dir.path().join(format!("{}.audit", story.cast.network.id()));
        let (bytes, gaps) = (std::fs::read(&path).unwrap(), path.with_added_extension("gaps"));
        std::fs::write(&path, &bytes[..end_of_bookmark(&bytes)]).unwrap();
        if has_file_of_gaps {
            std::fs::write(&gaps, "rot").unwrap();
        }

        let found = story.audit_with(&nodes, heads, &records).await;
        assert_eq!((found.fault, found.resumed, found.open_gaps), (None, true, 1));
        assert!(!gaps.exists());
        let found = story.audit_into(heads, &records).await;
        assert_eq!((found.fault.is_some(), found.open_gaps), (is_invalid, 0), "{found:?}");
    }
}

/// The others drop one more entry each day, so that each audit finds another gap.
#[tokio::test(start_paused = true)]
async fn a_silent_member_does_not_make_each_audit_from_the_start_slower_than_the_last() {
    let (dir, nodes) = (tempfile::tempdir().unwrap(), BehindGap::new(false));
    let records = Records { from_start: true, ..records(&dir, false) };
    for day in 0..12 {
        let began = Instant::now();
        nodes.dropped.update(|generation| generation + 1);
        let found = nodes.story.audit_with(&nodes, &nodes.heads, &records).await;
        assert_eq!((found.fault, found.open_gaps), (None, day + 1));
        assert!(began.elapsed() < Duration::from_secs(240), "day {day}: {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_that_several_audits_have_found_is_counted_once() {
    let (dir, nodes) = (tempfile::tempdir().unwrap(), BehindGap::new(false));
    let records = Records { from_start: true, ..records(&dir, false) };
    for _ in 0..3 {
        assert_eq!(nodes.story.audit_with(&nodes, &nodes.heads, &records).await.open_gaps, 1);
    }
}

/// The silent member is back with the entries that it had. The others have dropped more meanwhile.
#[tokio::test(start_paused = true)]
async fn an_open_gap_is_read_although_all_members_lack_a_later_entry_by_then() {
    for is_invalid in [false, true] {
        let (dir, nodes) = (tempfile::tempdir().unwrap(), BehindGap::new(is_invalid));
        let (BehindGap { story, heads, dropped }, records) = (&nodes, records(&dir, false));
        assert_eq!(story.audit_with(&nodes, heads, &records).await.open_gaps, 1);
        let members = |section: &Section, key, request: Request| {
            let has = |entry: &Entry| match entry.header().generation.checked_sub(dropped.get() + 1)
            {
                None => key == any_member(section),
                Some(later) => later > 2,
            };
            story.answer_with(has, section, &request)
        };
        let found = story.audit_with(&members, heads, &records).await;
        assert_eq!((found.fault.is_some(), found.open_gaps), (is_invalid, 0), "{found:?}");
    }
}

/// The same, but the member first gives only the last of them, and is silent again.
#[tokio::test(start_paused = true)]
async fn an_open_gap_that_is_filled_in_two_goes_is_read_although_all_members_lack_a_later_entry() {
    for is_invalid in [false, true] {
        let (dir, nodes) = (tempfile::tempdir().unwrap(), BehindGap::new(is_invalid));
        let (BehindGap { story, heads, dropped }, records) = (&nodes, records(&dir, false));
        assert_eq!(story.audit_with(&nodes, heads, &records).await.open_gaps, 1);
        let oldest = Cell::new(dropped.get());
        let members = |section: &Section, key, request: Request| {
            let has = |entry: &Entry| match entry.header().generation {
                at if at <= dropped.get() => key == any_member(section) && at >= oldest.get(),
                at => at > dropped.get() + 3,
            };
            let is_silent = key == any_member(section)
                && matches!(request, Request::Entries { last, .. } if story.entries.iter().any(
                    |it| it.header().generation < oldest.get() && it.header().hash() == last
                ));
            story.answer_with(has, section, &request).filter(|_| !is_silent)
        };
        for _ in 0..2 {
            let found = story.audit_with(&members, heads, &records).await;
            assert!(found.fault.is_none() && (1..=2).contains(&found.open_gaps), "{found:?}");
        }
        oldest.set(0);
        let found = story.audit_with(&members, heads, &records).await;
        assert_eq!((found.fault.is_some(), found.open_gaps), (is_invalid, 0), "{found:?}");
    }
}

/// An open gap of 40 entries or more, which only one member has. All lack some later entries.
struct Patchy {
    nodes: BehindGap,
    dir: tempfile::TempDir,
}

impl Patchy {
    async fn new(is_invalid: bool) -> Self {
        let (mut story, root) = Story::begin();
        let mut old = story.idle(&root, 30);
        if is_invalid {
            old = story.remove_without_evidence(&old).remove(0);
        }
        let old = story.idle(&old, 10);
        let heads = [story.idle(&old, KEEP)];
        let nodes = BehindGap { story, heads, dropped: old.generation.into() };
        let dir = tempfile::tempdir().unwrap();
        let found = nodes.story.audit_with(&nodes, &nodes.heads, &records(&dir, false)).await;
        assert_eq!(found.open_gaps, 1);
        Self { nodes, dir }
    }

    /// That member is silent when it is asked for a generation that it `withholds`.
    async fn audit(&self, withholds: impl Fn(u64) -> bool) -> Histories {
        let BehindGap { story, heads, dropped } = &self.nodes;
        let members = |section: &Section, key, request: Request| {
            let is_keeper = key == any_member(section);
            let has = |entry: &Entry| match entry.header().generation {
                at if at <= dropped.get() => is_keeper && !withholds(at),
                at => at > dropped.get() + 3,
            };
            let is_withheld = |last| {
                let mut headers = story.entries.iter().map(Entry::header);
                headers.any(|it| {
                    it.generation <= dropped.get() && withholds(it.generation) && it.hash() == last
                })
            };
            let is_silent =
                is_keeper && matches!(request, Request::Entries { last, .. } if is_withheld(last));
            story.answer_with(has, section, &request).filter(|_| !is_silent)
        };
        story.audit_with(&members, heads, &records(&self.dir, false)).await
    }

    fn bytes_of_gaps(&self) -> u64 {
        let mut files = std::fs::read_dir(self.dir.path()).unwrap().map(|it| it.unwrap().path());
        let gaps =
            files.find(|path| path.extension().is_some_and(|it| it == "audit" || it == "kept"));
        let bytes = std::fs::read(gaps.unwrap()).unwrap();
        (bytes.len() - end_of_bookmark(&bytes)) as u64
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_gap_that_is_filled_in_random_pieces_is_judged_rightly_in_the_end() {
    for seed in 0..20 {
        let (is_invalid, mut dice) = (seed % 2 == 1, fastrand::Rng::with_seed(seed));
        let (gap, mut is_faulted) = (Patchy::new(is_invalid).await, false);
        for _ in 0..4 {
            let withheld = BTreeSet::from_iter((0..100).filter(|_| dice.u8(..6) == 0));
            is_faulted |= gap.audit(|at| withheld.contains(&at)).await.fault.is_some();
        }
        let found = gap.audit(|_| false).await;
        is_faulted |= found.fault.is_some();
        assert_eq!((is_faulted, found.open_gaps), (is_invalid, 0), "seed {seed}: {found:?}");
    }
}

/// The history stands still, and the member withholds another third of its entries in each audit.
#[tokio::test(start_paused = true)]
async fn a_member_that_withholds_other_entries_each_time_does_not_multiply_the_open_gaps() {
    let (gap, mut sizes) = (Patchy::new(false).await, Vec::new());
    for day in 0..15 {
        let began = Instant::now();
        assert_eq!(gap.audit(|at| (at + 2 * day) % 3 == 0).await.fault, None);
        sizes.push((gap.bytes_of_gaps(), began.elapsed().as_secs()));
    }
    // One record for each entry would be enough, however they are cut up.
    let most = sizes[0].0 * gap.nodes.dropped.get();
    assert!(sizes.iter().all(|it| it.0 <= most), "the file of gaps keeps growing: {sizes:?}");
}

/// The second walk passes the first one's gap. The third, from the head, stops short of it.
#[tokio::test(start_paused = true)]
async fn an_open_gap_that_a_walk_has_passed_is_read_although_all_members_then_lack_a_later_entry() {
    let mut passed = Vec::new();
    // The invalid entry is the tenth before `top`. The order of the walks depends on the hashes.
    for back in 4..10 {
        let gap = Patchy::new(true).await;
        let BehindGap { story, heads, dropped } = &gap.nodes;
        let top = dropped.get();
        for withheld in [top - back, top - 20] {
            assert_eq!(gap.audit(|at| at == withheld).await.fault, None);
        }
        let members = |section: &Section, key, request: Request| {
            let has = |entry: &Entry| match entry.header().generation {
                at if at <= top => key == any_member(section) && at != top - 2,
                at => at > top + 3,
            };
            story.answer_with(has, section, &request)
        };
        let found = story.audit_with(&members, heads, &records(&gap.dir, false)).await;
        passed.extend(found.fault.is_none().then_some(back));
    }
    assert!(passed.is_empty(), "an invalid entry has passed: {passed:?}");
}
