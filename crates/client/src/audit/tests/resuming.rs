//! Audits that go on from earlier ones, and histories that nodes have dropped.

use std::cell::Cell;

use sectionstore_protocol::Hash;

use super::*;

fn records(dir: &tempfile::TempDir, keep: bool) -> Records {
    Records { dir: Some(dir.path().to_owned()), keep, ..unrecorded() }
}

impl Story {
    pub(super) fn idle(&mut self, section: &Section, entries: u32) -> Section {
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

/// A history whose one invalid entry is old, and that entry.
fn with_an_old_invalid_entry() -> (Story, [Section; 1], Hash) {
    let (mut story, root) = Story::begin();
    let invalid = story.remove_without_evidence(&root).remove(0);
    let heads = [story.idle(&invalid, 400)];
    (story, heads, invalid.head())
}

#[tokio::test(start_paused = true)]
async fn no_link_is_so_slow_that_an_old_invalid_entry_passes() {
    let (story, heads, _) = with_an_old_invalid_entry();
    for speed in [4000, 1000, 600, 300, 100, 30] {
        let found = story.audit_with(&OnSlowLinks(&story, speed), &heads, &unrecorded()).await;
        assert!(found.fault.is_some(), "passed at {speed} B/s");
        assert!(found.gaps.iter().all(|gap| !gap.dropped), "at {speed} B/s");
    }
}

#[tokio::test(start_paused = true)]
async fn an_audit_that_is_cut_off_among_old_entries_fails_and_the_next_reads_them() {
    let (dir, (story, heads, invalid)) =
        (tempfile::tempdir().unwrap(), with_an_old_invalid_entry());
    for keep in [false, true] {
        let (records, pages) = (records(&dir, keep), Cell::new(0));
        let members = |section: &Section, _, request: Request| {
            pages.set(pages.get() + u32::from(matches!(request, Request::Entries { .. })));
            story.answer(section, &request).filter(|_| pages.get() < KEEP)
        };
        let fault = story.audit_with(&members, &heads, &records).await.fault;
        assert!(matches!(fault, Some(HistoryFault::Withheld { .. })), "{fault:?}");
        let fault = story.audit_into(&heads, &records).await.fault;
        assert!(matches!(fault, Some(HistoryFault::Invalid { entry, .. }) if entry == invalid));
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_entry_is_read_whichever_member_alone_has_it() {
    let (mut story, root) = Story::begin();
    let heads = [story.idle(&root, KEEP)];
    for only in root.members.values() {
        let members = |section: &Section, key, request: Request| match request {
            Request::Entries { last, .. } => {
                let mut page = story.page(last);
                let has = key == only.key || last != story.entries[0].header().hash();
                page.truncate(usize::from(has));
                Some(Response::Entries(page))
            }
            _ => story.answer(section, &request),
        };
        let found = story.audit_with(&members, &heads, &unrecorded()).await;
        assert_eq!((found.fault, found.entries), (None, story.entries.len()));
    }
}

/// The first story has dropped its old entries, and the second has lost one of an absorbed side.
#[tokio::test(start_paused = true)]
async fn a_gap_is_excused_only_if_two_thirds_of_the_members_say_that_they_lack_the_entry() {
    let (mut aged, root) = Story::begin();
    let idle = vec![aged.idle(&root, 2 * KEEP)];
    aged.forget(KEEP as usize);
    let (mut merged, halves) = Story::eventful();
    merged.entries.remove(5);
    for (story, heads) in [(aged, idle), (merged, halves)] {
        let keys = Vec::from_iter(heads.last().unwrap().members.values().map(|it| it.key));
        for silent in 0..=keys.len() {
            let members = |section: &Section, key, request: Request| {
                let answer = story.answer(section, &request)?;
                let lacks = matches!(&answer, Response::Entries(page) if page.is_empty());
                (!lacks || !keys[..silent].contains(&key)).then_some(answer)
            };
            let found = story.audit_with(&members, &heads, &unrecorded()).await;
            let is_excused = 3 * silent <= keys.len();
            assert_eq!((found.gaps.len(), found.fault.is_none()), (1, is_excused), "{silent}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn silence_about_old_entries_hides_no_fork() {
    let (mut story, root) = Story::begin();
    let parent = story.idle(&root, 2 * KEEP);
    let heads = story.decide(&parent, Change::empty());
    let conflicting = story.cast.decide(&parent, story.removal(&parent)).1.remove(0);
    story.forget(KEEP as usize);
    let members = |_: &Section, _, request: Request| {
        let answer = story.answer(&conflicting, &request);
        answer.filter(|it| !matches!(it, Response::Entries(page) if page.is_empty()))
    };
    let found = story.audit_with(&members, &heads, &unrecorded()).await;
    assert!(matches!(found.fault, Some(HistoryFault::Fork { .. })) && found.alarm.is_some());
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

/// All members are on one branch, and one of them has met the other.
#[tokio::test(start_paused = true)]
async fn a_fork_that_one_member_knows_of_fails_the_audit_unless_it_is_forged() {
    let (mut story, root) = Story::begin();
    let conflicting = story.cast.decide(&root, story.removal(&root)).0.certified;
    let mut forged = conflicting.clone();
    std::sync::Arc::make_mut(&mut forged).certificate.round += 1;
    let heads = [story.idle(&root, 3)];
    let (network, mut map) = (&story.cast.network, Map::new(&story.cast.network));
    let steps = story.entries.iter().filter(|it| it.header().is_step());
    let steps = steps.map(|it| it.certified.clone()).collect();
    let proof = Correction { steps, section: Some(heads[0].clone()), contacts: vec![] };
    map.correct(network, &proof).unwrap();
    for (shown, is_fork) in [(conflicting, true), (forged, false)] {
        let members = |section: &Section, key, request: Request| {
            Some(match story.answer(section, &request)? {
                Response::Map(correction) if key == any_member(section) => {
                    Response::Forked { correction, conflicts: vec![shown.clone()] }
                }
                answer => answer,
            })
        };
        // The second begins at a bookmark that is past the fork.
        let dir = tempfile::tempdir().unwrap();
        story.audit_into(&heads, &records(&dir, false)).await;
        for records in [unrecorded(), records(&dir, false)] {
            let found = check_histories(&members, network, (&map, &heads), &records).await.unwrap();
            let alarm = found.alarm.map(|fork| fork.conflicting);
            assert_eq!((found.fault.is_some(), alarm), (is_fork, is_fork.then(|| shown.clone())));
        }
    }
}

/// One half has an invalid entry, and the other half's nodes drop theirs from day to day.
#[tokio::test(start_paused = true)]
async fn a_lasting_fault_of_one_section_leaves_no_other_unread() {
    for (keep, faulty) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
        let (records, halves) = (records(&dir, keep), story.split(&root));
        assert_eq!(story.audit_into(&halves, &records).await.fault, None);
        let mut heads = halves.clone();
        heads[faulty] = story.remove_without_evidence(&halves[faulty]).remove(0);
        let lasting = story.entries.len();
        for _ in 0..3 {
            heads[1 - faulty] = story.idle(&heads[1 - faulty], 5);
            let fault = story.audit_into(&heads, &records).await.fault;
            let prefix = halves[faulty].prefix();
            assert!(
                matches!(fault, Some(HistoryFault::Invalid { prefix: at, .. }) if at == prefix)
            );
            story.entries.truncate(lasting);
        }
        // As if the fault had been a bad dream.
        heads[faulty] = story.idle(&halves[faulty], 2);
        let found = story.audit_into(&heads, &records).await;
        assert_eq!((found.fault, found.entries, found.gaps), (None, 2, vec![]));
        if keep {
            story.forget(0);
            let found = story.audit_into(&heads, &Records { from_start: true, ..records }).await;
            assert_eq!((found.fault, found.gaps), (None, vec![]));
        }
    }
}

/// The halves have merged and split again, so that the sound one descends from both.
#[tokio::test(start_paused = true)]
async fn a_failed_audit_does_not_move_one_side_past_a_merge() {
    for lacking in 0..2 {
        let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
        let (records, halves) = (records(&dir, false), story.split(&root));
        story.audit_into(&halves, &records).await;
        let (zero, one) = (story.prepare_merge(&halves[0]), story.prepare_merge(&halves[1]));
        let sealed = story.seal(&one);
        let merged = story.absorb(&zero, sealed);
        let mut heads = story.split(&merged);
        heads[lacking] = story.idle(&heads[lacking], 1);
        let last = story.entries.pop().unwrap();
        let fault = story.audit_into(&heads, &records).await.fault;
        assert!(matches!(fault, Some(HistoryFault::Withheld { .. })), "{fault:?}");
        story.entries.push(last);
        let found = story.audit_into(&heads, &records).await;
        assert_eq!((found.fault, found.entries), (None, 6));
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_stands_within_a_gap_is_no_fork() {
    let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
    let (records, first) = (records(&dir, false), [story.idle(&root, 1)]);
    story.audit_into(&first, &records).await;
    let behind = story.idle(&first[0], 3);
    let heads = [story.idle(&behind, 2 * KEEP)];
    story.forget(KEEP as usize);
    let members = |section: &Section, key, request: Request| {
        story.answer(if key == any_member(section) { &behind } else { section }, &request)
    };
    let found = story.audit_with(&members, &heads, &records).await;
    assert_eq!((found.fault, found.alarm, found.gaps.len()), (None, None, 1));
}

#[tokio::test(start_paused = true)]
async fn kept_files_outlast_a_second_audit_at_once_and_one_from_a_start_that_is_missing() {
    let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
    let (records, mut heads) = (records(&dir, true), [root]);
    for _ in 0..3 {
        heads = [story.idle(&heads[0], 2)];
        let slow = OnSlowLinks(&story, 4000);
        let audit = || story.try_audit(&slow, &heads, &records);
        let (first, second) = tokio::join!(biased; audit(), audit());
        assert_eq!(first.unwrap().fault, None);
        assert!(second.unwrap_err().to_string().contains("another audit"));
    }
    let again = Records { from_start: true, ..records.clone() };
    for number in [3, 1] {
        let kept = dir.path().join(format!("{}.00000{number}.entries", story.cast.network.id()));
        std::fs::rename(&kept, dir.path().join("elsewhere")).unwrap();
        let refused = story.try_audit(&OnSlowLinks(&story, 4000), &heads, &again).await;
        assert!(matches!(refused, Err(Error::Io { path, .. }) if path == kept));
        assert_eq!(story.audit_into(&heads, &records).await.fault, None);
        std::fs::rename(dir.path().join("elsewhere"), &kept).unwrap();
    }
    assert_eq!(story.audit_into(&heads, &again).await.fault, None);
}

#[tokio::test(start_paused = true)]
async fn an_audit_passes_although_an_entry_takes_over_15_s_to_arrive() {
    let (story, root) = Story::begin();
    let longest = story.entries.iter().map(sectionstore_protocol::codec::encoded_len).max();
    let slow = OnSlowLinks(&story, longest.unwrap() as u32 / 20);
    let found = story.audit_with(&slow, &[root], &unrecorded()).await;
    assert_eq!(found.fault, None, "a sound history fails");
}

#[tokio::test(start_paused = true)]
async fn a_first_audit_that_fails_keeps_the_sections_that_are_sound() {
    let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
    let (records, halves) = (records(&dir, true), story.split(&root));
    let heads = [story.idle(&halves[0], 2), story.idle(&halves[1], 1)];
    let withheld = story.entries.pop().unwrap();
    assert!(story.audit_into(&heads, &records).await.fault.is_some());
    story.entries = vec![withheld];
    assert_eq!(story.audit_into(&heads, &records).await.fault, None, "nothing was kept");
}

/// Whichever half is invalid, every later audit still finds that, and the kept files still replay.
#[tokio::test(start_paused = true)]
async fn what_a_failed_first_audit_keeps_hides_no_fault() {
    for bad in 0..2 {
        let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
        let mut heads = story.split(&root);
        heads[bad] = story.remove_without_evidence(&heads[bad]).remove(0);
        for from_start in [false, false, true] {
            heads = Vec::from_iter(heads.iter().map(|head| story.idle(head, 2)));
            let records = Records { from_start, ..records(&dir, true) };
            let fault = story.audit_into(&heads, &records).await.fault;
            assert!(matches!(fault, Some(HistoryFault::Invalid { .. })), "{fault:?}");
        }
    }
}
