//! What an audit makes of members that do not answer in time.

use std::cell::Cell;

use sectionstore_protocol::codec::encoded_len;
use tokio::time::{Instant, sleep, timeout};

use super::*;

/// The link is fast for so many requests for entries, and then is the slow one.
struct SlowsDown<'a>(Cell<u32>, OnSlowLinks<'a>);

impl Nodes for SlowsDown<'_> {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let (Self(left, slow), fast) = (self, OnSlowLinks(self.1.0, u32::MAX));
        let link = if left.get() > 0 { &fast } else { slow };
        left.set(left.get().saturating_sub(matches!(request, Request::Entries { .. }).into()));
        link.call(section, node, request).await
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_invalid_entry_is_found_with_the_default_retention_whenever_the_link_slows_down() {
    let (mut story, root) = Story::begin();
    let invalid = story.remove_without_evidence(&root).remove(0);
    let heads = [story.idle(&invalid, 2540 - story.entries.len() as u32)];
    let pages = story.entries.iter().map(encoded_len).sum::<usize>() as u32 / (128 * 1024);
    for (fast, speed) in [(0, 1000), (pages / 2, 4000), (pages * 3 / 4, 4000), (pages - 1, 4000)] {
        let link = SlowsDown(fast.into(), OnSlowLinks(&story, speed));
        let fault = story.audit_with(&link, &heads, &Records::default()).await.fault;
        assert!(
            matches!(fault, Some(HistoryFault::Invalid { entry, .. }) if entry == invalid.head()),
            "at {speed} B/s after {fast} pages: {fault:?}"
        );
    }
}

/// As when most members are new, or have come from the other side of a merge. Only the six oldest have
/// the first entries, and their links are full.
#[tokio::test(start_paused = true)]
async fn an_old_invalid_entry_is_found_although_the_few_that_have_it_were_silent_once() {
    let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
    let records = Records { dir: Some(dir.path().to_owned()), ..unrecorded() };
    let invalid = story.remove_without_evidence(&root).remove(0);
    let heads = [story.idle(&invalid, KEEP - 8)];
    let mut oldest = Vec::from_iter(heads[0].members.values());
    oldest.sort_by_key(|member| member.since);
    let members = |section: &Section, key, request: Request| {
        let mut answer = story.answer(section, &request)?;
        if let Response::Entries(page) = &mut answer {
            page.retain(|entry| entry.header().generation > invalid.generation);
        }
        oldest[..6].iter().all(|member| member.key != key).then_some(answer)
    };
    story.audit_with(&members, &heads, &records).await;
    let fault = story.audit_into(&heads, &records).await.fault;
    assert!(fault.is_some(), "no audit has read the invalid entry");
}

/// The gap lies before a split, and the invalid entry after it, in the second half.
#[tokio::test(start_paused = true)]
async fn a_gap_stays_open_until_each_member_has_answered_and_new_entries_are_replayed_meanwhile() {
    for (has_it, is_invalid) in [(false, true), (true, false), (true, true)] {
        let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
        let records = Records { dir: Some(dir.path().to_owned()), ..unrecorded() };
        let (parent, mut heads) = (story.idle(&root, KEEP), Vec::new());
        heads.extend(story.split(&parent));
        if is_invalid {
            heads[1] = story.remove_without_evidence(&heads[1]).remove(0);
        }
        let only = any_member(&heads[0]);
        for audit in 0..4 {
            let members = |section: &Section, key, request: Request| {
                let mut answer = story.answer(section, &request)?;
                if let (Response::Entries(page), false) = (&mut answer, key == only && has_it) {
                    page.retain(|entry| entry.header().generation > root.generation);
                }
                (key != only || audit == 3).then_some(answer)
            };
            let found = story.audit_with(&members, &heads, &records).await;
            assert_eq!((found.open_gaps, found.entries), (usize::from(audit < 3), audit.min(1)));
            assert_eq!(found.fault.is_some(), audit == 3 && has_it && is_invalid, "{found:?}");
            heads[0] = story.idle(&heads[0], 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_audit_that_hears_no_member_fails_although_it_has_no_new_entry_to_read() {
    let (dir, (story, heads)) = (tempfile::tempdir().unwrap(), Story::eventful());
    let records = Records { dir: Some(dir.path().to_owned()), ..unrecorded() };
    story.audit_into(&heads, &records).await;
    let result = story.try_audit(&|_: &Section, _, _| None, &heads, &records).await;
    assert!(matches!(result, Err(Error::Lookup(LookupError::NoAnswer))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_list_of_all_chunks_names_the_sections_whose_members_are_silent() {
    let (story, heads) = Story::eventful();
    let empty = custody::Response::List { chunks: vec![], more: false };
    let members = |section: &Section, _, _| {
        (section.prefix() == heads[0].prefix()).then(|| Response::Custody(empty.clone()))
    };
    for (head, is_unheard) in heads.iter().zip([false, true]) {
        assert_eq!(copies::stored(&members, &story.cast.network, head).await.1, is_unheard);
    }
}

/// All have dropped the entries up to generation `dropped`. One liar is slow to say that it is busy, and
/// does so for good, unless it `drips`: it has then kept them, and gives one at a time just before the timeout.
struct WithLiar<'a> {
    story: &'a Story,
    dropped: u64,
    drips: bool,
}

impl Nodes for WithLiar<'_> {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let Response::Entries(mut page) = self.story.answer(section, &request)? else {
            return self.story.answer(section, &request);
        };
        if node != any_member(section) {
            page.retain(|entry| entry.header().generation > self.dropped);
            return Some(Response::Entries(page));
        }
        sleep(TIMEOUT - PAUSE).await;
        page.truncate(1);
        Some(if self.drips { Response::Entries(page) } else { Response::Refused(Refusal::Busy) })
    }
}

async fn time_with_a_liar(drips: bool) -> Duration {
    let (mut story, root) = Story::begin();
    let heads = [story.idle(&root, 400)];
    let nodes = WithLiar { story: &story, dropped: heads[0].generation - u64::from(KEEP), drips };
    let began = Instant::now();
    assert_eq!(story.audit_with(&nodes, &heads, &unrecorded()).await.fault, None);
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_always_busy_does_not_hold_an_audit_up_at_a_gap() {
    let took = time_with_a_liar(false).await;
    assert!(took < Duration::from_secs(180), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_member_that_alone_has_kept_old_entries_does_not_set_the_pace() {
    let took = time_with_a_liar(true).await;
    assert!(took < Duration::from_secs(600), "one member has set the pace: {took:?}");
}

/// Answers that are under way together share the auditor's link.
struct OnOneLink<'a> {
    story: &'a Story,
    /// Where one member stands, if not with the others.
    conflicting: Option<&'a Section>,
    speed: u32,
    under_way: Cell<u32>,
}

impl Nodes for OnOneLink<'_> {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let own = self.conflicting.filter(|_| node == any_member(section)).unwrap_or(section);
        let answer = OnSlowLinks(self.story, u32::MAX).call(own, node, request).await?;
        self.under_way.update(|answers| answers + 1);
        let _share = Share(&self.under_way);
        let arrived = timeout(TIMEOUT, async {
            let mut left = encoded_len(&answer) as u32 * 10;
            while left > 0 {
                sleep(Duration::from_millis(100)).await;
                left = left.saturating_sub(self.speed / self.under_way.get());
            }
        });
        arrived.await.ok().map(|()| answer)
    }
}

/// Frees the link, also of an answer that is no longer waited for.
struct Share<'a>(&'a Cell<u32>);

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.0.update(|answers| answers - 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_on_a_conflicting_entry_is_heard_although_the_auditors_link_is_slow() {
    let (mut story, root) = Story::begin();
    let heads = story.decide(&root, Change::empty());
    let conflicting = story.cast.decide(&root, story.removal(&root)).1.remove(0);
    let (story, conflicting) = (&story, Some(&conflicting));
    for speed in [1_000_000, 4000, 1000] {
        let dir = tempfile::tempdir().unwrap();
        let records = Records { dir: Some(dir.path().to_owned()), ..unrecorded() };
        story.audit_into(std::slice::from_ref(&root), &records).await;
        let link = OnOneLink { story, conflicting, speed, under_way: 0.into() };
        let fault = story.audit_with(&link, &heads, &records).await.fault;
        assert!(fault.is_some(), "the fork is missed at {speed} B/s");
        assert!(matches!(fault, Some(HistoryFault::Fork { .. })), "{fault:?}");
    }
}

/// One liar answers each request for its latest entry with this, after so long.
struct ShowsNothing<N>(N, Duration, Response);

impl<N: Nodes> Nodes for ShowsNothing<N> {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let liar = section.members.values().next()?.key;
        if node != liar || !matches!(request, Request::Map { .. }) {
            return self.0.call(section, node, request).await;
        }
        sleep(self.1).await;
        Some(self.2.clone())
    }
}

/// An empty answer is so short that it gets through at once.
#[tokio::test(start_paused = true)]
async fn one_quick_liar_does_not_make_a_slow_link_look_fast() {
    let (dir, (mut story, root)) = (tempfile::tempdir().unwrap(), Story::begin());
    let records = Records { dir: Some(dir.path().to_owned()), ..unrecorded() };
    let heads = story.decide(&root, Change::empty());
    let conflicting = story.cast.decide(&root, story.removal(&root)).1.remove(0);
    story.audit_into(std::slice::from_ref(&root), &records).await;
    let (story, conflicting) = (&story, Some(&conflicting));
    let link = OnOneLink { story, conflicting, speed: 4000, under_way: 0.into() };
    let empty = Response::Map(Correction { steps: vec![], section: None, contacts: vec![] });
    let fault = story.audit_with(&ShowsNothing(link, PAUSE, empty), &heads, &records).await.fault;
    assert!(matches!(fault, Some(HistoryFault::Fork { .. })), "{fault:?}");
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_too_busy_to_show_its_latest_entry_does_not_hold_an_audit_up() {
    let (story, heads) = Story::eventful();
    let honest = |section: &Section, _, request: Request| story.answer(section, &request);
    let nodes = ShowsNothing(honest, TIMEOUT - PAUSE, Response::Refused(Refusal::Busy));
    let began = Instant::now();
    assert_eq!(story.audit_with(&nodes, &heads, &unrecorded()).await.fault, None);
    assert!(began.elapsed() < Duration::from_secs(60), "{:?}", began.elapsed());
}

/// Those that are down stay first in the line of the silent, however often it is asked.
#[tokio::test(start_paused = true)]
async fn members_that_are_down_hide_no_conflicting_entry_on_a_slow_link() {
    struct NineDown<'a>(OnOneLink<'a>);
    impl Nodes for NineDown<'_> {
        async fn call(&self, at: &Section, node: PublicKey, request: Request) -> Option<Response> {
            if at.members.values().take(9).any(|member| member.key == node) {
                sleep(TIMEOUT).await;
                return None;
            }
            self.0.call(at, node, request).await
        }
    }
    let (mut story, root) = Story::begin();
    let heads = story.decide(&root, Change::empty());
    let conflicting = story.cast.decide(&root, story.removal(&root)).1.remove(0);
    let (story, conflicting) = (&story, Some(&conflicting));
    for speed in [4000, 1000, 500] {
        let dir = tempfile::tempdir().unwrap();
        let records = Records { dir: Some(dir.path().to_owned()), ..unrecorded() };
        story.audit_into(std::slice::from_ref(&root), &records).await;
        let link = NineDown(OnOneLink { story, conflicting, speed, under_way: 0.into() });
        let found = story.try_audit(&link, &heads, &records).await;
        assert!(!found.is_ok_and(|it| it.fault.is_none()), "the fork is missed at {speed} B/s");
    }
}

/// Another member is asked every half second, so that their answers crowd each other out.
#[tokio::test(start_paused = true)]
async fn a_sound_history_passes_although_the_auditors_link_is_slow() {
    let (mut story, root) = Story::begin();
    let heads = [story.idle(&root, KEEP)];
    for speed in [1_000_000, 16_000, 4000] {
        let link = OnOneLink { story: &story, conflicting: None, speed, under_way: 0.into() };
        let fault = story.audit_with(&link, &heads, &unrecorded()).await.fault;
        assert_eq!(fault, None, "a sound history fails at {speed} B/s");
    }
}

/// The chunk is on its holders alone, so none of the others lists it.
#[tokio::test(start_paused = true)]
async fn a_count_does_not_pass_if_all_holders_of_a_chunk_are_silent() {
    use Keeps::{Copy, Nothing, Silence};
    for kept in [&[Silence; 5][..], &[Silence; 30]] {
        let (copies, _) = count(kept, false, true).await;
        assert_eq!((copies.chunks, copies.unheard), (0, vec![Prefix::ROOT]));
    }
    // Four that are silent can hide no saved chunk.
    let kept = [Copy, Copy, Copy, Copy, Copy, Nothing, Silence, Silence, Silence, Silence];
    let (copies, _) = count(&kept, false, true).await;
    assert_eq!((copies.short, copies.unheard), (vec![], vec![]));
}

/// The four oldest members have kept every entry. They give one at a time, each just before another would be asked.
struct WithDrips<'a>(&'a Story, u64);

impl Nodes for WithDrips<'_> {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let mut oldest = Vec::from_iter(section.members.values());
        oldest.sort_by_key(|member| member.since);
        let mut answer = self.0.answer(section, &request)?;
        match &mut answer {
            Response::Entries(page) if oldest[..4].iter().any(|it| it.key == node) => {
                sleep(Duration::from_millis(490)).await;
                page.truncate(1);
            }
            Response::Entries(page) => page.retain(|entry| entry.header().generation > self.1),
            _ => {}
        }
        Some(answer)
    }
}

#[tokio::test(start_paused = true)]
async fn several_members_that_give_entries_one_at_a_time_hold_up_no_audit() {
    let (mut story, root) = Story::begin();
    let heads = [story.idle(&root, 900)];
    let (nodes, began) = (WithDrips(&story, heads[0].generation - u64::from(KEEP)), Instant::now());
    let found = story.audit_with(&nodes, &heads, &unrecorded()).await;
    assert_eq!((found.fault, found.open_gaps), (None, 1));
    assert!(began.elapsed() < Duration::from_secs(360), "{:?}", began.elapsed());
}
