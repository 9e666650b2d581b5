//! Counting copies, section by section, and in each section one [`Slice`] of its addresses at a time.
//!
//! A slice is divided until no member has over [`SLICE_CHUNKS`] in it, so memory does not grow with
//! the archive. A count may take days, while nodes come and go and records are withdrawn. So nothing is
//! called short before a second look, with the section and the takedowns as they are then. Copies that
//! have been verified are not asked for again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::{Address, Name, Network, Prefix, PublicKey};
use tokio::time::Instant;

use super::member::Member;
use super::pace::Pace;
use super::published::Published;
use super::round::{Counted, Round};
use super::slice::{SLICE_CHUNKS, Slice, is_unheard};
use super::{LackingAbroad, Nodes, SECTIONS_AT_ONCE};
use crate::Error;

/// The looks at one slice. Those after the second happen only while its section or its takedowns change.
const LOOKS: usize = 5;
/// A slice is not begun with a section that is older than this.
const STALE: Duration = Duration::from_secs(60);
/// Between two counts of the slices that wait for repair.
const RECOUNT_AFTER: Duration = Duration::from_secs(20);
/// Some 10 MB. During an outage nearly every chunk is short.
const MOST_SHORT: usize = if cfg!(test) { 1 << 10 } else { 1 << 16 };

/// What to count.
#[derive(Clone, Debug)]
pub struct CountScope {
    /// These chunks, or else all that any member has.
    pub chunks: Option<BTreeSet<Address>>,
    /// Whether a copy counts only once it is checked and proved.
    pub proved: bool,
}

/// How many copies there are, and where.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Copies {
    /// The chunks that were counted.
    pub chunks: usize,
    /// For each number of copies, how many chunks have it.
    pub chunks_by_copies: BTreeMap<usize, usize>,
    /// The chunks that are not on all five of their holders, in the order of their addresses. Unless the
    /// scope names the chunks, these are at most the 65,536 that have the fewest copies.
    pub short: Vec<UnderReplicated>,
    /// How many more are short.
    pub more_short: usize,
    /// Copies that spares have yet to fetch. That breaks no promise.
    pub missing_spares: usize,
    /// Copies on nodes that are neither holders nor spares. Nor does that.
    pub surplus: usize,
    /// None if the network has no home region, or no node has given its list.
    pub lacking_abroad: Option<LackingAbroad>,
    /// The members that stopped answering, or took far too long. Their copies do not count.
    pub silent: Vec<Address>,
    /// The sections in which the silent are enough to be all the holders of a chunk, which then nobody
    /// may have listed. None if the scope names the chunks.
    pub unheard: Vec<Prefix>,
    /// The holders that lack chunks, and say that they have no room for them.
    pub full: Vec<Address>,
    /// The names whose versions are too vast, or could not all be read, so that a loss in them may have been missed.
    pub unwalked: Vec<Name>,
}

/// A chunk that is not at full replication.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnderReplicated {
    /// Its address.
    pub chunk: Address,
    /// Its copies, anywhere.
    pub copies: usize,
    /// The holders that have none.
    pub lacking: Vec<Address>,
}

impl Copies {
    /// How many chunks are not on all five of their holders.
    pub fn all_short(&self) -> usize {
        self.short.len() + self.more_short
    }

    fn is_sound(&self) -> bool {
        self.short.is_empty() && self.unheard.is_empty()
    }

    /// Adds the count of other addresses.
    pub(super) fn add(&mut self, other: Self) {
        fn join<T: Ord>(own: &mut Vec<T>, other: Vec<T>) {
            own.extend(other);
            own.sort();
            own.dedup();
        }
        self.chunks += other.chunks;
        for (copies, chunks) in other.chunks_by_copies {
            *self.chunks_by_copies.entry(copies).or_default() += chunks;
        }
        self.missing_spares += other.missing_spares;
        self.surplus += other.surplus;
        self.lacking_abroad =
            self.lacking_abroad.into_iter().chain(other.lacking_abroad).reduce(LackingAbroad::plus);
        join(&mut self.silent, other.silent);
        join(&mut self.unheard, other.unheard);
        join(&mut self.full, other.full);
        self.more_short += other.more_short;
        self.short.extend(other.short);
        join(&mut self.unwalked, other.unwalked);
    }

    /// The same, with no more in `short` than `scope` allows.
    fn add_within(&mut self, other: Self, scope: &CountScope) {
        self.add(other);
        if scope.chunks.is_none() && self.short.len() > MOST_SHORT {
            self.short.select_nth_unstable_by_key(MOST_SHORT, |it| (it.copies, it.chunk));
            self.more_short += self.short.drain(MOST_SHORT..).count();
        }
    }
}

/// A member of another section that has chunks of this one.
type Guest<'a> = (Address, &'a Section, PublicKey);

/// `published` are chunks that were saved before this began, and so must be there whatever the lists say.
pub(super) async fn count(
    nodes: &impl Nodes,
    network: &Network,
    sections: &[Section],
    (scope, published, takedowns): (&CountScope, &Published, &Takedowns),
) -> Result<Copies, Error> {
    let (began, round) = (Instant::now(), None);
    let count = Count { nodes, network, scope, published, takedowns, began, round };
    count.all(sections, &count.guests(sections).await).await
}

/// The same for what `round` lacks, until all is sound or repair has stood still.
pub(super) async fn go_round(
    nodes: &impl Nodes,
    network: &Network,
    sections: &[Section],
    (scope, published, takedowns): (&CountScope, &Published, &Takedowns),
    round: &Round<'_>,
) -> Result<Copies, Error> {
    let began = Instant::now();
    let count = Count { nodes, network, scope, published, takedowns, began, round: Some(round) };
    let guests = count.guests(sections).await;
    let mut unsound = count.all(sections, &guests).await?;
    let mut deadline = Instant::now() + round.patience;
    while !unsound.is_sound() && Instant::now() < deadline {
        tokio::time::sleep_until(deadline.min(Instant::now() + RECOUNT_AFTER)).await;
        let before = round.slices();
        unsound = count.all(sections, &guests).await?;
        if round.slices() > before {
            deadline = Instant::now() + round.patience;
        }
    }
    unsound.add(round.total());
    Ok(unsound)
}

/// Every chunk of `section` that some member says it has, and whether so many are silent that some may be missing.
pub(super) async fn stored(
    nodes: &impl Nodes,
    network: &Network,
    section: &Section,
) -> (BTreeSet<Address>, bool) {
    let (takedowns, mut pace) = (&Takedowns::default(), Pace::default());
    let lists = section.members.iter().map(|(at, member)| {
        let member = Member { nodes, network, takedowns, section, key: member.key };
        (*at, 0, member.list(section.prefix(), usize::MAX))
    });
    pace.begin(section.members.len());
    let lists = pace.step(lists).await;
    let is_unheard = is_unheard(section, &lists);
    (lists.into_values().flatten().collect(), is_unheard)
}

struct Count<'a, N> {
    nodes: &'a N,
    network: &'a Network,
    scope: &'a CountScope,
    published: &'a Published,
    /// As they were when the count `began`.
    takedowns: &'a Takedowns,
    began: Instant,
    round: Option<&'a Round<'a>>,
}

/// What the count of one section carries from slice to slice.
struct Sweep<'a> {
    /// The section as it was when the count began.
    first: &'a Section,
    guests: Vec<Guest<'a>>,
    pace: Pace,
    /// The owner of the last slice and the takedowns, as they were `at` that time.
    section: Section,
    takedowns: Takedowns,
    at: Instant,
}

impl<N: Nodes> Count<'_, N> {
    /// In a round, this leaves out the sound slices.
    async fn all(
        &self,
        sections: &[Section],
        guests: &BTreeMap<Prefix, Vec<Guest<'_>>>,
    ) -> Result<Copies, Error> {
        let mut counts = stream::iter(sections)
            .map(|it| self.section(it, guests.get(&it.prefix()).cloned().unwrap_or_default()))
            .buffer_unordered(SECTIONS_AT_ONCE);
        let mut found = Copies::default();
        while let Some(of_section) = counts.try_next().await? {
            found.add_within(of_section, self.scope);
        }
        found.short.sort_unstable_by_key(|short| short.chunk);
        Ok(found)
    }

    /// The guests of each section. A count of named chunks has none, as no reader would ask them.
    async fn guests<'a>(&self, sections: &'a [Section]) -> BTreeMap<Prefix, Vec<Guest<'a>>> {
        let Self { nodes, network, takedowns, .. } = *self;
        let strays_in = async |section: &'a Section| {
            let strays = section.members.iter().map(|(at, member)| {
                (*at, 0, Member { nodes, network, takedowns, section, key: member.key }.strays())
            });
            let mut pace = Pace::default();
            pace.begin(section.members.len());
            (section, pace.step(strays).await)
        };
        let mut all = stream::iter(sections.iter().filter(|_| self.scope.chunks.is_none()))
            .map(strays_in)
            .buffer_unordered(SECTIONS_AT_ONCE);
        let mut guests = BTreeMap::<_, Vec<_>>::new();
        while let Some((section, strays)) = all.next().await {
            for (at, places) in strays {
                let hosts = sections.iter().map(|host| host.prefix());
                for host in hosts.filter(|host| places.iter().any(|place| place.overlaps(*host))) {
                    guests.entry(host).or_default().push((at, section, section.members[&at].key));
                }
            }
        }
        guests
    }

    async fn section(&self, first: &Section, guests: Vec<Guest<'_>>) -> Result<Copies, Error> {
        let (section, takedowns) = (first.clone(), self.takedowns.clone());
        let mut sweep =
            Sweep { first, guests, pace: Pace::default(), section, takedowns, at: self.began };
        let (mut found, mut left) = (Copies::default(), vec![first.prefix()]);
        while let Some(prefix) = left.pop() {
            match self.round.map_or(Counted::Not, |round| round.counted(prefix)) {
                Counted::Not => {}
                Counted::Partly => {
                    left.extend(halves(prefix).rev());
                    continue;
                }
                Counted::Wholly => continue,
            }
            match self.slice(prefix, &mut sweep).await? {
                Some(of_slice) => match self.round.filter(|_| of_slice.is_sound()) {
                    Some(round) => round.add(prefix, of_slice)?,
                    None => found.add_within(of_slice, self.scope),
                },
                // Into four, as the lists that showed it to be too full were fetched in vain.
                None => left.extend(halves(prefix).flat_map(halves).rev()),
            }
        }
        Ok(found)
    }

    /// None if it must be divided: it is too full, or its section has split.
    async fn slice(&self, prefix: Prefix, sweep: &mut Sweep<'_>) -> Result<Option<Copies>, Error> {
        let most = if prefix.children().is_some() { SLICE_CHUNKS } else { usize::MAX };
        let named = self.scope.chunks.as_ref().map(|named| named.range(prefix.range()));
        let once_short = self.round.map(|round| round.once_short.under(prefix, SLICE_CHUNKS));
        let mut published = once_short.transpose()?.unwrap_or_default();
        published.append(&mut self.published.under(prefix, SLICE_CHUNKS)?);
        if published.len() > most || named.clone().is_some_and(|mut it| it.nth(most).is_some()) {
            return Ok(None);
        }
        let named = named.map(|named| BTreeSet::from_iter(named.copied()));
        if named.as_ref().is_some_and(BTreeSet::is_empty) {
            return Ok(Some(Copies::default()));
        }
        if sweep.at.elapsed() > STALE || !sweep.section.prefix().contains(prefix) {
            self.refresh(prefix, sweep).await;
        }
        let begin = || Slice::new((prefix, most), named.as_ref(), self.scope.proved);
        let (mut slice, mut found) = (begin(), Copies::default());
        for look in 1..=LOOKS {
            let Sweep { section, takedowns, guests, pace, .. } = &mut *sweep;
            let (&Self { nodes, network, .. }, section, takedowns) = (self, &*section, &*takedowns);
            let own = section.members.iter().map(|(at, member)| (*at, section, member.key));
            let members =
                BTreeMap::from_iter(guests.iter().copied().chain(own).map(|(at, section, key)| {
                    (at, Member { nodes, network, takedowns, section, key })
                }));
            if !section.prefix().contains(prefix) || !slice.look(section, &members, pace).await {
                return Ok(None);
            }
            let abroad = nodes.abroad(section).await;
            found =
                slice.tally(network.params(), (section, takedowns, abroad.as_ref()), &published);
            if found.is_sound() {
                break;
            }
            let lacking = BTreeSet::from_iter(found.short.iter().flat_map(|it| &it.lacking));
            let heard = lacking.into_iter().filter(|at| !found.silent.contains(at));
            let full = heard.map(async |at| members[at].lacks_room().await.then_some(*at));
            found.full = join_all(full).await.into_iter().flatten().collect();

            let (head, before) = (section.head(), takedowns.clone());
            self.refresh(prefix, sweep).await;
            if found.short.iter().any(|it| before.of(&it.chunk) != sweep.takedowns.of(&it.chunk)) {
                // That changes what members list and prove.
                slice = begin();
            } else if look > 1 && sweep.section.head() == head {
                break;
            }
        }
        if let Some(round) = self.round {
            let short = found.short.iter().map(|it| it.chunk);
            round.add_short(short.filter(|chunk| !published.contains_key(chunk)).collect())?;
        }
        Ok(Some(found))
    }

    /// If the network does not answer, the count goes on with what it has, and finds the members silent.
    async fn refresh(&self, prefix: Prefix, sweep: &mut Sweep<'_>) {
        if let Some(current) = self.nodes.current(prefix.first()).await {
            (sweep.section, sweep.takedowns) = current;
        } else if !sweep.section.prefix().contains(prefix) {
            sweep.section = sweep.first.clone();
        }
        sweep.at = Instant::now();
    }
}

/// One that cannot be divided is its own only part.
fn halves(prefix: Prefix) -> std::vec::IntoIter<Prefix> {
    prefix.children().map_or(vec![prefix], Vec::from).into_iter()
}
