//! The copies of the chunks under one prefix, which lies within one section.
//!
//! Every member lists its chunks, and what it has lost. No one member is believed that a chunk
//! exists, unless it shows the stamp. A holder is also asked for the chunks that only others listed,
//! so that a write which lands between two listings raises no alarm. Purged chunks are left out.

use std::collections::{BTreeMap, BTreeSet};

use sectionstore_protocol::history::Section;
use sectionstore_protocol::network::HOLDERS;
use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::{Abroad, Address, Params, Prefix};

use super::member::Member;
use super::pace::Pace;
use super::published::Duty;
use super::{Copies, LackingAbroad, Nodes, UnderReplicated};

/// The most chunks that one member has in a slice. The lists of 100 members then take about 50 MB.
pub(super) const SLICE_CHUNKS: usize = if cfg!(test) { 64 } else { 8192 };

/// Chunks by member.
type Holdings = BTreeMap<Address, BTreeSet<Address>>;

pub(super) struct Slice<'a> {
    prefix: Prefix,
    /// The most chunks that one member may have in it.
    most: usize,
    /// The chunks to count, if not all.
    named: Option<&'a BTreeSet<Address>>,
    proved: bool,
    /// Those that are known to have been stored.
    chunks: BTreeSet<Address>,
    /// The verified copies of each member that has answered.
    holdings: Holdings,
}

impl<'a> Slice<'a> {
    pub fn new(
        (prefix, most): (Prefix, usize),
        named: Option<&'a BTreeSet<Address>>,
        proved: bool,
    ) -> Self {
        let chunks = named.cloned().unwrap_or_default();
        Self { prefix, most, named, proved, chunks, holdings: Holdings::new() }
    }

    /// Hears the `members` that have not been heard yet, and asks the holders in `section` for what they
    /// lack. False if some member has too many chunks for one slice.
    pub async fn look<N: Nodes>(
        &mut self,
        section: &Section,
        members: &BTreeMap<Address, Member<'_, N>>,
        pace: &mut Pace,
    ) -> bool {
        let Self { prefix, most, named, .. } = *self;
        pace.begin(members.len());
        self.holdings.retain(|at, _| members.contains_key(at));
        let list = async |member: Member<'_, N>| match named {
            Some(named) => member.list_among(prefix, named).await,
            None => member.credible_list(prefix, most).await,
        };
        let unheard = members.iter().filter(|(at, _)| !self.holdings.contains_key(at));
        let lists = pace.step(unheard.map(|(at, member)| (*at, 0, list(*member)))).await;
        if lists.values().any(|listed| listed.len() > most) {
            return false;
        }
        let mut heard = self.verify(lists, members, pace).await;
        self.holdings.append(&mut heard);

        let mut lacked = BTreeMap::<_, Vec<_>>::new();
        for chunk in &self.chunks {
            for (holder, _) in section.holders(chunk) {
                if self.holdings.get(&holder).is_some_and(|copies| !copies.contains(chunk)) {
                    lacked.entry(holder).or_default().push(*chunk);
                }
            }
        }
        let asked = Vec::from_iter(lacked.keys().copied());
        let checks =
            lacked.into_iter().map(|(at, it)| (at, it.len(), members[&at].sound_among(it)));
        let mut sound = pace.step(checks).await;
        for at in asked {
            match sound.remove(&at) {
                Some(sound) => self.holdings.entry(at).or_default().extend(sound),
                None => drop(self.holdings.remove(&at)),
            }
        }
        true
    }

    /// The copies among those in the `lists`. Adds the chunks that these members show to exist.
    async fn verify<N: Nodes>(
        &mut self,
        mut lists: Holdings,
        members: &BTreeMap<Address, Member<'_, N>>,
        pace: &mut Pace,
    ) -> Holdings {
        let mut doubted = Holdings::new();
        if self.named.is_none() {
            let mut once = BTreeSet::new();
            self.chunks.extend(lists.values().flatten().filter(|chunk| !once.insert(*chunk)));
            let (chunks, extent) = (&self.chunks, (self.prefix, self.most));
            let lost = lists.iter().map(|(at, own)| {
                let is_news = move |it: &Address| !chunks.contains(it) && !own.contains(it);
                (*at, 0, members[at].list_lost(extent, is_news))
            });
            let lost = pace.step(lost).await;
            self.chunks.extend(lost.values().flatten().filter(|chunk| !once.insert(*chunk)));
            doubted = lost;
            lists.retain(|at, _| doubted.contains_key(at));
        }
        let checks = lists.into_iter().map(|(at, mut listed)| {
            let alone = Vec::from_iter(listed.difference(&self.chunks).copied());
            let borne_out = listed.len() - alone.len();
            doubted.entry(at).or_default().extend(alone);
            let unproved = listed.extract_if(.., |it| self.proved || !self.chunks.contains(it));
            let check = members[&at].sound_among(unproved.collect());
            let counted = async move {
                listed.extend(check.await?);
                Some(listed)
            };
            (at, borne_out, counted)
        });
        let mut copies = pace.step(checks).await;
        self.chunks.extend(copies.values().flatten());

        // What one member alone has had is lost, if only since its check. It may be the last that remembers.
        let recalls = copies.keys().map(|at| {
            let (member, mut lost) = (members[at], doubted.remove(at).unwrap_or_default());
            lost.retain(|it| !self.chunks.contains(it) && member.takedowns.of(it).is_none());
            (*at, 0, member.stamped_among(lost))
        });
        let stamped = pace.step(recalls).await;
        copies.retain(|at, _| stamped.contains_key(at));
        self.chunks.extend(stamped.into_values().flatten());
        copies
    }

    /// Compares the copies with where they should be. The `published` chunks join the others only here,
    /// so that a made-up folder cannot have members asked for millions that nobody has listed.
    pub fn tally(
        &self,
        params: &Params,
        (section, takedowns, abroad): (&Section, &Takedowns, Option<&Abroad>),
        published: &BTreeMap<Address, Duty>,
    ) -> Copies {
        let is_due = |(chunk, duty): &(&Address, &Duty)| {
            **duty == Duty::UntilPurged || takedowns.of(chunk).is_none()
        };
        let due = published.iter().filter(is_due).map(|(chunk, _)| chunk).chain(&self.chunks);
        let mut counts =
            BTreeMap::from_iter(due.filter(|it| !takedowns.is_purged(it)).map(|it| (*it, 0)));
        for chunk in self.holdings.values().flatten() {
            counts.entry(*chunk).and_modify(|copies| *copies += 1);
        }
        let mut found = Copies { chunks: counts.len(), ..Copies::default() };
        let (is_known, abroad) = (abroad.is_some(), &abroad.cloned().unwrap_or_default());
        let outside = Vec::from_iter(self.holdings.iter().filter(|(at, _)| abroad.has(at)));
        let copies_abroad = |chunk| outside.iter().filter(|(_, it)| it.contains(chunk)).count();
        found.lacking_abroad =
            is_known.then(|| LackingAbroad::among(counts.keys().map(copies_abroad)));
        for (chunk, copies) in counts {
            let keepers = section.keepers(&chunk, params, abroad);
            let (holders, spares) = keepers.split_at(keepers.len().min(HOLDERS));
            let lacks = |at: &Address| !self.holdings.get(at).is_some_and(|it| it.contains(&chunk));
            let lacking = Vec::from_iter(holders.iter().map(|(at, _)| *at).filter(lacks));
            let missing_spares = spares.iter().filter(|(at, _)| lacks(at)).count();
            *found.chunks_by_copies.entry(copies).or_default() += 1;
            found.missing_spares += missing_spares;
            found.surplus += copies - (keepers.len() - lacking.len() - missing_spares);
            if holders.len() - lacking.len() < HOLDERS {
                found.short.push(UnderReplicated { chunk, copies, lacking });
            }
        }
        found.silent.extend(section.members.keys().filter(|at| !self.holdings.contains_key(at)));
        if self.named.is_none() && is_unheard(section, &self.holdings) {
            found.unheard.push(section.prefix());
        }
        found
    }
}

/// Whether the adults that have given no `answers` are enough to be all the holders of a chunk.
pub(super) fn is_unheard(section: &Section, answers: &Holdings) -> bool {
    let silent = section.adults().filter(|(adult, _)| !answers.contains_key(adult)).count();
    silent >= section.adults().count().clamp(1, HOLDERS)
}
