//! Gathering the entries that lead up to the verified heads.
//!
//! The walk goes back by hash, so no member can alter or leave out an entry. It can only
//! withhold one, and then another member is asked. Silence is no sign that an entry is gone: the
//! member may be down, or its link or the auditor's may be slow.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use sectionstore_protocol::history::{Certified, Change, Entry, Header, Member, Outcome, Section};
use sectionstore_protocol::names::Version;
use sectionstore_protocol::notice::{Checkpoint, Point};
use sectionstore_protocol::wire::{Request, Response};
use sectionstore_protocol::{Address, Hash, Network, Notices, Prefix, PublicKey};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::replay::{Ancestors, Bookmark, Mark, Miss, parents};
use super::{NODES_AT_ONCE, Nodes, TIMEOUT};

/// How long a member has before the next is asked as well. It doubles whenever the pages shrink, as it may
/// be the auditor's link that is slow, and the answers then crowd each other out.
const HEAD_START: Duration = Duration::from_millis(500);
/// How long it has in one round: to be busy, and then to send. One that is slow to say that it is busy
/// would otherwise take minutes.
const TIME_IN_A_ROUND: Duration = TIMEOUT.saturating_mul(2);
/// How often all members are asked for an entry. Young ones may still be fetching it themselves.
const ROUNDS: u32 = 5;
/// What is asked for at first, which is as much as a member gives. Each round in vain leaves a
/// quarter, as a page goes last on a member's link, and may have been too long to arrive in time.
const FIRST_PAGE_BYTES: u32 = 128 * 1024;
/// Before silence fails an audit, so many members get this long for the one entry. The longest takes 100 s at 4,000 B/s.
const LAST_CHANCE: (usize, Duration) = (6, Duration::from_secs(150));
const BETWEEN_ROUNDS: Duration = Duration::from_secs(2);
/// After so many pages another member is asked first. One that gives an entry at a time, and always just
/// within its head start, would otherwise set the pace to the end.
const PAGES_IN_A_TURN: usize = 8;
/// After this long, a walk gives up on an old entry as soon as two thirds of the members lack it. One that
/// alone has kept years of entries could otherwise give them one at a time.
const TIME_FOR_OLD_ENTRIES: Duration = Duration::from_secs(300);
/// After this long, whatever a walk still wants is unanswered. A month's entries take half of it at 4,000 B/s.
const LONGEST_WALK: Duration = Duration::from_secs(2 * 3600);
/// If a quarter of the answers take longer, others may have been lost for the same reason.
const LATE: Duration = Duration::from_secs(4);
/// After so many timeouts in a row, members that are asked again are taken to be down, or the link to be.
const SILENT_IN_A_ROW: usize = 8;

/// An entry that is known to exist.
#[derive(Clone, Copy)]
struct Wanted {
    hash: Hash,
    /// Addresses that it covers. Whoever owns them now descends from it.
    prefix: Prefix,
    /// The member that had the entry after it.
    ask_first: Option<PublicKey>,
    /// How many entries before it nodes are bound to keep, itself included.
    due: u32,
    /// The size of page that last got through.
    max_bytes: u32,
}

impl Wanted {
    fn new((hash, prefix): Mark, due: u32) -> Self {
        Self { hash, prefix, ask_first: None, due, max_bytes: FIRST_PAGE_BYTES }
    }
}

/// How far a walk has got, which decides who is asked first.
#[derive(Default)]
struct Turns {
    pages: usize,
    /// Once [`TIME_FOR_OLD_ENTRIES`] is up: how many pages each member has given since.
    overdue: Option<BTreeMap<PublicKey, usize>>,
}

impl Turns {
    fn order(&self, members: &mut [(&Section, &Member)], want: &Wanted) {
        members.sort_by_key(|(_, member)| (Some(member.key) != want.ask_first, member.since));
        if members.is_empty() || !(self.pages + 1).is_multiple_of(PAGES_IN_A_TURN) {
            return;
        }
        let next = (self.pages + 1) / PAGES_IN_A_TURN % members.len();
        match &self.overdue {
            Some(given) => members.sort_by_key(|(_, member)| given.get(&member.key)),
            None => members[..=next].rotate_right(1),
        }
    }
}

/// Fetches the ancestors of `last`, those on sealed branches too. It stops at the `junctions`, or where
/// no member of the `heads` gives any more. Nodes may have dropped the entries that lie `old` entries
/// back or further, so one that says it lacks such an entry is not asked again.
pub(super) async fn entries(
    nodes: &impl Nodes,
    network: &Network,
    (heads, last): (&[Section], Mark),
    (start, junctions): (&Bookmark, &Mutex<BTreeSet<Hash>>),
    old: u32,
) -> Ancestors {
    let is_junction =
        |hash: &Hash| junctions.lock().expect("nothing panics under it").contains(hash);
    let is_last = |header: &Header| is_junction(&header.parent) || start.is_past(header);
    let (mut entries, mut wanted) = (BTreeMap::new(), vec![Wanted::new(last, old)]);
    let (mut missed, mut turns, began) = (BTreeMap::new(), Turns::default(), Instant::now());
    while let Some(want) = wanted.pop() {
        if entries.contains_key(&want.hash) || is_junction(&want.hash) {
            continue;
        }
        if began.elapsed() > TIME_FOR_OLD_ENTRIES {
            turns.overdue.get_or_insert_default();
        }
        let page = page(nodes, network, heads, (want, &turns), &is_last);
        let page = timeout_at(began + LONGEST_WALK, page).await.unwrap_or(Err(Miss::Unanswered));
        missed.extend(page.as_ref().err().map(|miss| (want.hash, *miss)));
        let Ok((source, max_bytes, page)) = page else { continue };
        turns.pages += 1;
        turns.overdue.iter_mut().for_each(|given| *given.entry(source).or_default() += 1);
        for (taken, entry) in (1..).zip(page) {
            let due = want.due.saturating_sub(taken);
            let ask_first = Some(source);
            let parent = |(hash, prefix)| Wanted { hash, prefix, ask_first, due, max_bytes };
            wanted.extend(parents(&entry).filter(|_| !start.is_past(entry.header())).map(parent));
            entries.insert(entry.header().hash(), entry);
        }
    }
    Ancestors { entries, missed }
}

/// The last entry of `section` and some before it, newest first.
pub(super) async fn latest(
    nodes: &impl Nodes,
    network: &Network,
    section: &Section,
) -> Option<Vec<Entry>> {
    let heads = std::slice::from_ref(section);
    Some(
        page(nodes, network, heads, (last_of(section, 1), &Turns::default()), &|_| false)
            .await
            .ok()?
            .2,
    )
}

/// The notices that have come into `section` since it was `before`, newest first. None if its members do
/// not give the entries between the two.
pub(super) async fn adopted_since(
    nodes: &impl Nodes,
    network: &Network,
    before: &Section,
    section: &Section,
) -> Option<Vec<Notices>> {
    let (mut adopted, mut want) = (Vec::new(), last_of(section, 1));
    let (heads, end) = (std::slice::from_ref(section), before.head());
    let is_last = |header: &Header| header.parent == end;
    while want.hash != end && section.notices != before.notices {
        let (_, max_bytes, page) =
            page(nodes, network, heads, (want, &Turns::default()), &is_last).await.ok()?;
        want.max_bytes = max_bytes;
        for entry in page {
            want.hash = entry.header().parent;
            match &*entry.change {
                Change::Batch(batch) => adopted.extend(batch.notices.as_deref().cloned()),
                Change::CommitMerge { sealed, .. } => adopted.push(sealed.notices.clone()),
                Change::Refound(_) => return None,
                _ => {}
            }
        }
    }
    Some(adopted)
}

/// The version with this `record`, from the entry that has decided it for the name at `address`.
pub(crate) async fn decided_version(
    nodes: &impl Nodes,
    network: &Network,
    (section, address): (&Section, Address),
    record: Address,
) -> Option<Version> {
    let (heads, mut want) = (std::slice::from_ref(section), last_of(section, 0));
    loop {
        let (source, max_bytes, page) =
            page(nodes, network, heads, (want, &Turns::default()), &|_| false).await.ok()?;
        (want.ask_first, want.max_bytes) = (Some(source), max_bytes);
        for entry in page {
            // A page leaves our way at a merge that has absorbed the name.
            if entry.header().hash() != want.hash {
                break;
            }
            if let Change::Batch(batch) = &*entry.change
                && let Some(found) = batch.versions.iter().find(|it| it.version.address() == record)
            {
                return Some(found.version.clone());
            }
            want.hash = parents(&entry).find(|(_, scope)| scope.covers(&address))?.0;
        }
    }
}

/// Whether the section of `prefix` has stood at `point`, at most `within` entries before `section`, and
/// not before any of the entries in `floor`. Also false if the members do not give the entries between, or if
/// another point of `proposed` comes after one of those: no proof would then get past the merge that they share.
pub(super) async fn has_stood_at(
    nodes: &impl Nodes,
    network: &Network,
    section: &Section,
    (proposed, prefix, point): (&Checkpoint, Prefix, Point),
    (floor, within): (&BTreeSet<Hash>, usize),
) -> bool {
    if section.prefix() == prefix && Point::from(section) == point {
        return true;
    }
    let (heads, mut want) = (std::slice::from_ref(section), last_of(section, 1));
    let is_last = |header: &Header| header.generation <= point.generation;
    let shared = prefix.first().max(section.prefix().first());
    let mut fetched = Vec::new().into_iter();
    let mut passed = 0;
    while passed <= within {
        // A page follows the parents, and so leaves our way at a merge that has absorbed `prefix`.
        if fetched.as_slice().first().is_none_or(|it: &Entry| it.header().hash() != want.hash) {
            let page = page(nodes, network, heads, (want, &Turns::default()), &is_last).await;
            fetched = page.map(|(.., page)| page).unwrap_or_default().into_iter();
        }
        let Some(entry) = fetched.next() else { break };
        let header = entry.header();
        if is_last(header) {
            let is_named = |it: &Outcome| (it.prefix, it.authority) == (prefix, point.authority);
            return (want.hash, header.generation) == (point.head, point.generation)
                && header.outcomes.iter().any(is_named);
        }
        if proposed.overlapping(header.scope()).any(|(_, it)| it.generation >= header.generation) {
            break;
        }
        let parent = parents(&entry).find(|(_, scope)| scope.covers(&shared));
        let Some((hash, _)) = parent.filter(|_| !floor.contains(&want.hash)) else { break };
        want.hash = hash;
        passed += usize::from(!entry.change.only_publishes());
    }
    false
}

fn last_of(section: &Section, due: u32) -> Wanted {
    Wanted::new((section.head(), section.prefix()), due)
}

/// The wanted entry and some before it, up to the first that `is_last`, with who had them and the size
/// that was asked for.
async fn page(
    nodes: &impl Nodes,
    network: &Network,
    heads: &[Section],
    (want, turns): (Wanted, &Turns),
    is_last: &impl Fn(&Header) -> bool,
) -> Result<(PublicKey, u32, Vec<Entry>), Miss> {
    let heirs = heads.iter().filter(|head| head.prefix().overlaps(want.prefix));
    let mut members: Vec<_> =
        heirs.flat_map(|head| head.members.values().map(move |member| (head, member))).collect();
    turns.order(&mut members, &want);
    // The page is empty only if the member says that it lacks the entry.
    let check = async |key, answer| {
        let Response::Entries(mut page) = answer else { return None };
        if page.is_empty() {
            return Some((key, page));
        }
        let last = page.iter().position(|entry| is_last(entry.header()));
        page.truncate(last.map_or(page.len(), |last| last + 1));
        let network = network.clone();
        let page = spawn_blocking(move || genuine(&network, want.hash, page)).await.ok()?;
        (!page.is_empty()).then_some((key, page))
    };
    let request = |max_bytes| Request::Entries { last: want.hash, max_bytes };
    let ask = async |section, key, max_bytes| {
        let answer = timeout(TIME_IN_A_ROUND, nodes.ask(section, key, request(max_bytes))).await;
        check(key, answer.ok()??).await
    };
    let (mut lacking, is_overdue) = (BTreeSet::new(), turns.overdue.is_some() && want.due == 0);
    let verdict = |lacking: &BTreeSet<_>| match members.len() - lacking.len() {
        0 => Miss::AllLack,
        silent if 3 * silent <= members.len() => Miss::MostLack,
        _ => Miss::Unanswered,
    };
    for round in 0..ROUNDS {
        let mut unasked = members.clone();
        unasked.retain(|(_, member)| want.due > 0 || !lacking.contains(&member.key));
        if unasked.is_empty() {
            break;
        }
        sleep(BETWEEN_ROUNDS * round.min(1)).await;
        let max_bytes = (want.max_bytes >> (2 * round)).max(1);
        let shrunk = (FIRST_PAGE_BYTES / max_bytes).ilog(4).min(ROUNDS - 1);
        let (mut unasked, mut answers) = (unasked.into_iter(), FuturesUnordered::new());
        loop {
            let next = unasked.next();
            answers.extend(next.map(|(section, member)| ask(section, member.key, max_bytes)));
            match timeout(HEAD_START * (1 << shrunk), answers.next()).await {
                Ok(Some(Some((key, page)))) if page.is_empty() => drop(lacking.insert(key)),
                Ok(Some(Some((key, page)))) => return Ok((key, max_bytes, page)),
                Ok(None) => break,
                Ok(Some(None)) | Err(_) => {}
            }
            if is_overdue && verdict(&lacking) != Miss::Unanswered {
                return Err(verdict(&lacking));
            }
        }
    }
    if verdict(&lacking) == Miss::Unanswered {
        let (most, limit) = LAST_CHANCE;
        let silent = members.iter().filter(|(_, member)| !lacking.contains(&member.key));
        let pings = silent.map(async |(section, member)| {
            let pong = timeout(TIMEOUT, nodes.call(section, member.key, Request::Ping)).await;
            pong.ok()?.map(|_| (*section, member.key))
        });
        // One at a time, as it may be the auditor's link that is slow.
        for (section, key) in join_all(pings).await.into_iter().flatten().take(most) {
            if let Some(answer) = nodes.call_within(section, key, request(1), limit).await
                && let Some((_, page)) = check(key, answer).await
                && !page.is_empty()
            {
                return Ok((key, want.max_bytes, page));
            }
        }
    }
    Err(verdict(&lacking))
}

/// The part of `page` that is a certified chain ending in `last`. An entry's hash does not cover
/// its certificate. So if certificates were not checked here, one liar could make a good history
/// look broken.
fn genuine(network: &Network, mut last: Hash, page: Vec<Entry>) -> Vec<Entry> {
    let follows = |entry: &Entry| {
        let expected = std::mem::replace(&mut last, entry.header().parent);
        entry.header().hash() == expected && entry.verify(network).is_ok()
    };
    page.into_iter().take_while(follows).collect()
}

/// The latest entries that the members themselves have accepted, and any that they know to conflict, all unverified.
/// Each head came from one member, so only this shows another that has followed or met a second history. None if no member answers.
///
/// On a slow link of the auditor's own, the answers crowd each other out. So if they come late or not at all,
/// the silent are asked again, fewer at a time. If they come quickly, the silent are down, and cost one timeout.
pub(super) async fn shown(nodes: &impl Nodes, heads: &[Section]) -> Option<Vec<Arc<Certified>>> {
    let members = heads.iter().flat_map(|head| head.members.iter().map(move |m| (head, m)));
    let mut silent = BTreeMap::from_iter(members.enumerate());
    let (all, mut seen) = (silent.len(), BTreeMap::<Hash, Arc<Certified>>::new());
    let mut at_once = NODES_AT_ONCE.min(all);
    // A pass ends after so many are silent in a row. The first asks all.
    let mut patience = all;
    while at_once > 0 {
        let mut answers = stream::iter(silent.clone())
            .map(async |(index, (head, (address, member)))| {
                let request = Request::Map { address: *address, since: head.authority.since };
                let asked = Instant::now();
                let answer = timeout(TIME_IN_A_ROUND, nodes.ask(head, member.key, request)).await;
                (index, answer.ok().flatten(), asked.elapsed())
            })
            .buffer_unordered(at_once);
        let (mut heard, mut late, mut in_a_row) = (0, 0, 0);
        while in_a_row < patience
            && let Some((index, answer, took)) = answers.next().await
        {
            in_a_row += 1;
            let (correction, conflicts) = match answer {
                Some(Response::Map(correction)) => (correction, Vec::new()),
                Some(Response::Forked { correction, conflicts }) => (correction, conflicts),
                _ => continue,
            };
            silent.remove(&index);
            (heard, late, in_a_row) = (heard + 1, late + u32::from(took > LATE), 0);
            let last = correction.section.and_then(|section| section.certified);
            // The first step is the only one that a term in the known history can have signed.
            for certified in correction.steps.into_iter().take(1).chain(last).chain(conflicts) {
                seen.insert(Hash::of("witnessed", &certified), certified);
            }
        }
        // A third may be liars, whose answers can be short enough for any link.
        if (4 * late < heard && 3 * silent.len() < 2 * all) || at_once == 1 {
            break;
        }
        at_once = at_once.div_ceil(4);
        patience = SILENT_IN_A_ROW * at_once;
    }
    (silent.len() < all).then(|| seen.into_values().collect())
}
