//! Auditing the histories: first what is new since the bookmark, and then the backlog.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use sectionstore_protocol::history::{Certified, Entry, Section};
use sectionstore_protocol::lookup::LookupError;
use sectionstore_protocol::map::{Fork, Map};
use sectionstore_protocol::{Hash, Network, Prefix};
use tokio::time::Instant;

use super::backlog::{Backlog, Walked};
use super::replay::{Ancestors, Bookmark, End, Histories, HistoryFault, Mark, Replay, parents};
use super::{Nodes, Records, SECTIONS_AT_ONCE, fetch};
use crate::Error;

/// Stretches of the backlog that are walked at once. Nearly all answers are empty, or never come.
const STRETCHES_AT_ONCE: usize = 32;
/// No walk of the backlog begins after this long. Nodes may have dropped all of it, so the rest can wait.
const TIME_FOR_THE_BACKLOG: Duration = Duration::from_secs(30 * 60);
/// After this long, the search for a section's sound heirs ends at the next faulty one. Each can take minutes.
const TIME_AFTER_A_FAULT: Duration = Duration::from_secs(10 * 60);

/// [`super::histories`] with any `nodes`. `heads` are those of `map`, in the order of their prefixes.
pub async fn check_histories(
    nodes: &impl Nodes,
    network: &Network,
    (map, heads): (&Map, &[Section]),
    records: &Records,
) -> Result<Histories, Error> {
    let _lock = records.lock(network)?;
    let (start, mut backlog) = records.load(network).await?;
    if heads.iter().any(|head| start.has_reached(head.prefix(), head.generation + 1)) {
        return Err(Error::Lookup(LookupError::Behind));
    }
    let mut writer = records.begin(network, &start)?;
    let mut shown = fetch::shown(nodes, heads).await.ok_or(Error::Lookup(LookupError::NoAnswer))?;
    shown.retain(|seen| !map.is_retired(&seen.header));
    let known_fork = new_alarm(network, map, &shown);
    let walker = Walker { nodes, network, heads };
    let begin = || Replay::new(network, &start, records.old(), shown.clone());
    let mut replay = begin();
    let ends = Vec::from_iter(heads.iter().map(End::at));
    walker.follow(&mut replay, &ends, |head, entries| writer.append(head, entries)).await?;
    let (ends, open) = replay.unverified();
    let (found, end) = replay.finish();
    let Ok(end) = end else {
        if known_fork.is_none() && !matches!(found.fault, Some(HistoryFault::Fork { .. })) {
            walker.keep_what_is_sound(begin(), records, &backlog).await?;
        }
        return Ok(found);
    };
    if let Some(fork) = known_fork {
        let fault =
            HistoryFault::Fork { prefix: fork.prefix, entry: fork.conflicting.header.hash() };
        return Ok(Histories { fault: Some(fault), alarm: Some(fork), ..found });
    }

    backlog.note(&start, Walked { ends, open, has_replayed: false });
    if let Some(Histories { fault, alarm, .. }) = walker.work_off(&mut backlog).await? {
        return Ok(Histories { fault, alarm, ..found });
    }
    writer.finish(&end, &backlog)?;
    Ok(Histories { open_gaps: backlog.open_gaps(), ..found })
}

/// The alarm that any of the entries `shown` would raise. The map can tell a fork from before the bookmark, which the replay cannot.
fn new_alarm(network: &Network, map: &Map, shown: &[Arc<Certified>]) -> Option<Fork> {
    let mut told = map.clone();
    shown.iter().for_each(|entry| told.take_conflict(network, entry));
    told.forks().find(|fork| !map.forks().any(|known| known == *fork)).cloned()
}

/// Takes `last` and all that leads to it out of `pool`.
fn take_ancestors(pool: &mut BTreeMap<Hash, Entry>, last: Hash) -> Ancestors {
    let (mut taken, mut wanted) = (Ancestors::default(), vec![last]);
    while let Some(hash) = wanted.pop() {
        if let Some(entry) = pool.remove(&hash) {
            wanted.extend(parents(&entry).map(|(parent, _)| parent));
            taken.entries.insert(hash, entry);
        }
    }
    taken
}

/// Fetches entries from the members of today's `heads`.
struct Walker<'a, N> {
    nodes: &'a N,
    network: &'a Network,
    heads: &'a [Section],
}

impl<N: Nodes> Walker<'_, N> {
    /// Replays the entries that lead to the `ends`, one section at a time.
    async fn follow(
        &self,
        replay: &mut Replay<'_>,
        ends: &[End<'_>],
        mut keep: impl FnMut(&Section, &[Entry]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (Self { nodes, network, heads }, start, old) = (self, replay.start, replay.old);
        let junctions = &Mutex::new(replay.junctions().clone());
        let mut fetched = stream::iter(ends)
            .map(|end| fetch::entries(*nodes, network, (heads, end.last), (start, junctions), old))
            .buffered(SECTIONS_AT_ONCE);
        for end in ends {
            let entries = if replay.found().fault.is_some() { None } else { fetched.next().await };
            keep(end.head, &replay.follow(*end, entries.unwrap_or_default()))?;
            junctions.lock().expect("nothing panics under it").clone_from(replay.junctions());
        }
        Ok(())
    }

    /// After a fault, moves the bookmark on for the sections that have none. Or else one section's
    /// lasting fault would leave all the others unread until their nodes had dropped the entries.
    async fn keep_what_is_sound(
        &self,
        mut replay: Replay<'_>,
        records: &Records,
        backlog: &Backlog,
    ) -> Result<(), Error> {
        let start @ Bookmark { sections, .. } = replay.start;
        if self.heads.len() == 1 {
            return Ok(());
        }
        let (mut writer, old) = (records.begin(self.network, start)?, replay.old);
        let deadline = Instant::now() + TIME_AFTER_A_FAULT;
        let mut parts = stream::iter(sections)
            .map(|stood| self.sound_heirs(start, stood.prefix(), old, deadline))
            .buffered(SECTIONS_AT_ONCE);
        while let Some((heirs, mut entries)) = parts.next().await {
            for heir in heirs {
                let ancestors = take_ancestors(&mut entries, heir.head());
                writer.append(&heir, &replay.follow(End::at(&heir), ancestors))?;
            }
        }
        match replay.finish() {
            (found, Ok(end)) if found.entries > 0 => writer.finish(&end, backlog),
            _ => Ok(()),
        }
    }

    /// How far the bookmark's section `own` can move on, with the entries up to there: to each head that comes from
    /// it alone, if all of its entries are there and valid. The other addresses stop at the split that has
    /// parted them from such a head. After a merge or a re-founding, addresses move on only together with others.
    async fn sound_heirs(
        &self,
        start: &Bookmark,
        own: Prefix,
        old: u32,
        deadline: Instant,
    ) -> (Vec<Section>, BTreeMap<Hash, Entry>) {
        let (mut sound, mut kept) =
            (Replay::new(self.network, start, old, vec![]), BTreeMap::new());
        let is_own =
            |it: &Entry| it.certified.approval.is_none() && own.contains(it.header().scope());
        for head in self.heads.iter().filter(|head| own.contains(head.prefix())) {
            let (mut replay, mut entries) = (sound.clone(), Vec::new());
            let keep = |_: &Section, new: &[Entry]| {
                entries.extend_from_slice(new);
                Ok(())
            };
            let is_followed = self.follow(&mut replay, &[End::at(head)], keep).await.is_ok();
            let Histories { fault, gaps, .. } = replay.found();
            if is_followed && fault.is_none() && gaps.is_empty() && entries.iter().all(is_own) {
                kept.extend(entries.into_iter().map(|it| (it.header().hash(), it)));
                sound = replay;
            } else if Instant::now() > deadline {
                break;
            }
        }
        let reached = self.heads.iter().filter(|head| sound.has_followed(head));
        let rest = sound.left_behind().filter(|section| own.contains(section.prefix()));
        let mut heirs = Vec::from_iter(reached.chain(rest).cloned());
        heirs.sort_by_key(|section| section.prefix());
        (heirs, kept)
    }

    /// Walks each stretch that is due. Gives the findings of the first that has a fault.
    async fn work_off(&self, backlog: &mut Backlog) -> Result<Option<Histories>, Error> {
        let deadline = Instant::now() + TIME_FOR_THE_BACKLOG;
        while let (untried @ [_, ..], true) = (&backlog.untried()[..], Instant::now() < deadline) {
            let each =
                untried.iter().flat_map(|(start, all)| all.iter().map(move |it| (start, it)));
            let mut walks = stream::iter(each.take_while(|_| Instant::now() < deadline))
                .map(async |(start, ends)| (start, ends, self.replay_late(start, ends).await))
                .buffer_unordered(STRETCHES_AT_ONCE);
            while let Some((start, ends, replay)) = walks.next().await {
                let replay = replay?;
                if replay.found().fault.is_some() {
                    return Ok(Some(replay.found().clone()));
                }
                let (open, has_replayed) = (replay.unverified().1, replay.found().entries > 0);
                backlog.note(start, Walked { ends: ends.clone(), open, has_replayed });
            }
        }
        Ok(None)
    }

    async fn replay_late<'a>(
        &'a self,
        start: &'a Bookmark,
        ends: &[Mark],
    ) -> Result<Replay<'a>, Error> {
        let with_heir = |&last: &Mark| {
            Some(End { head: self.heads.iter().find(|head| head.prefix().overlaps(last.1))?, last })
        };
        // By now, any of these entries may have been dropped.
        let mut replay = Replay::new(self.network, start, 0, Vec::new());
        let ends = Vec::from_iter(ends.iter().filter_map(with_heir));
        self.follow(&mut replay, &ends, |_, _| Ok(())).await?;
        Ok(replay)
    }
}
