//! Audits that go on from earlier ones, and histories that nodes have dropped.

use std::cell::Cell;

use super::*;

fn records(dir: &tempfile::TempDir, keep: bool) -> Records {
    Records { dir: Some(dir.path().to_owned()), keep, ..unrecorded() }
}

impl Story {
    fn idle(&mut self, section: &Section, entries: u32) -> Section {
        (0..entries).fold(section.clone(), |s, _| self.decide(&s, Change::empty()).remove(0))
    }

    /// Drops all but so many entries.
    fn forget(&mut self, keep: usize) {
        self.entries.drain(..self.entries.len() - keep);
    }
}

#[tokio::test(start_paused = true)]
async fn an_audit_replays_only_what_is_new_through_merges_and_splits() {
    let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
    let (records, halves) = (records(&dir, false), story.split(&root));
    assert_eq!(story.audit_into(&halves, &records).await.entries, 4);

    story.forget(0);
    let (zero, one) = (story.prepare_merge(&halves[0]), story.prepare_merge(&halves[1]));
    let sealed = story.seal(&one);
    let merged = story.absorb(&zero, sealed);
    let heads = story.split(&merged);
    let nothing = Histories { sections: 2, resumed: true, ..<_>::default() };
    let expected = Histories { entries: 5, splits: 1, merges: 1, ..nothing.clone() };
    assert_eq!(story.audit_into(&heads, &records).await, expected);

    let asked = Cell::new(false);
    let members = |section: &Section, _, request: Request| {
        asked.set(asked.get() || matches!(request, Request::Entries { .. }));
        story.answer(section, &request)
    };
    assert_eq!((story.audit_with(&members, &heads, &records).await, asked.get()), (nothing, false));
}

#[tokio::test(start_paused = true)]
async fn a_history_that_avoids_the_last_audits_end_is_a_fork_every_time() {
    let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
    let (records, first) = (records(&dir, false), story.decide(&root, story.removal(&root)));
    assert_eq!(story.audit_into(&first, &records).await.fault, None);
    let conflicting = [story.idle(&root, 5)];
    for _ in 0..2 {
        assert!(matches!(
            story.audit_into(&conflicting, &records).await.fault,
            Some(HistoryFault::Fork { .. })
        ));
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_are_behind_the_last_audit_are_no_fork() {
    let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
    let (records, later) = (records(&dir, false), [story.idle(&root, 2)]);
    story.audit_into(&later, &records).await;
    let silent = |_: &Section, _, _| None;
    let result = story.try_audit(&silent, &[root], &records).await;
    assert!(matches!(result, Err(Error::Lookup(LookupError::Behind))));
}

#[tokio::test(start_paused = true)]
async fn an_audit_that_has_been_away_too_long_reports_a_gap_and_then_carries_on() {
    let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
    let records = records(&dir, false);
    story.audit_into(std::slice::from_ref(&root), &records).await;
    let heads = [story.idle(&root, 2 * KEEP)];
    story.forget(KEEP as usize);
    let found = story.audit_into(&heads, &records).await;
    assert_eq!((found.fault, found.entries, found.unreplayed), (None, 0, KEEP as usize));
    assert!(matches!(found.gaps[..], [Gap { dropped: true, .. }]));

    let heads = [story.idle(&heads[0], 3)];
    let found = story.audit_into(&heads, &records).await;
    assert_eq!((found.fault, found.entries, found.gaps.len(), found.earlier_gaps), (None, 3, 0, 1));
}

#[tokio::test(start_paused = true)]
async fn a_missing_entry_is_a_fault_unless_it_is_old() {
    for (keep, is_old) in [(KEEP / 2 - 1, false), (KEEP / 2, true)] {
        let (mut story, root) = Story::begin();
        let heads = [story.idle(&root, KEEP)];
        story.forget(keep as usize);
        assert_eq!(story.audit(&heads).await.fault.is_none(), is_old);
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_gap_each_entry_must_still_come_from_its_parents_elders() {
    let (mut story, root) = Story::begin();
    let old = story.idle(&root, KEEP);
    let mut draft = old.draft(&story.cast.network, Change::empty().into()).unwrap();
    draft.header.authority = Section::genesis(&story.cast.network).authority.clone();
    let entry = story.cast.certify(draft);
    let head = Section { certified: Some(entry.certified.clone()), ..old };
    story.entries.push(entry);
    story.forget(KEEP as usize);
    assert!(matches!(story.audit(&[head]).await.fault, Some(HistoryFault::Fork { .. })));
}

#[tokio::test(start_paused = true)]
async fn kept_entries_are_replayed_from_the_genesis_when_no_node_has_them() {
    let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
    let (records, mut heads) = (records(&dir, true), story.split(&root));
    for _ in 0..3 {
        heads[1] = story.idle(&heads[1], KEEP);
        // An audit that keeps nothing, in the same folder, leaves no hole.
        story.audit_into(&heads, &Records { keep: false, ..records.clone() }).await;
        assert_eq!(story.audit_into(&heads, &records).await.gaps, []);
        story.forget(0);
    }
    let again = Records { from_start: true, ..records };
    let found = story.audit_into(&heads, &again).await;
    assert_eq!(found, Histories { sections: 2, resumed: true, ..<_>::default() });

    let path = dir.path().join(format!("{}.000002.entries", story.cast.network.id()));
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[100] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    let silent = |_: &Section, _, _| None;
    let result = story.try_audit(&silent, &heads, &again).await;
    assert!(matches!(result, Err(Error::Io { path: damaged, .. }) if damaged == path));
}
