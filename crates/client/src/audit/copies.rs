//! Counting copies.
//!
//! Every member lists its chunks. For each one it then checks all of its copy, shows the stamp, and
//! proves a range that it could not foresee. The check finds any damage at an honest member, and the
//! proof is for one that lies. A holder is also asked for the chunks that only others listed, so that
//! a write which lands between two listings raises no alarm. Members also list what they have
//! lost. A chunk that they have all forgotten is found missing only if the scope or a collection names it.
//! Every list is held in memory, so a very large archive is
//! audited link by link.
//!
//! No one member is believed about a chunk's length, nor that a chunk exists, unless it shows the stamp. One that takes far
//! longer than all the others counts as silent.
//!
//! Nodes prove no withdrawn chunk to a stranger, so for those their check counts. Purged ones are left out.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::network::HOLDERS;
use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::wire::{Refusal, Request, Response, custody};
use sectionstore_protocol::{Address, Name, Network, Params, Prefix, PublicKey};
use tokio::time::{Instant, timeout_at};

use super::{NODES_AT_ONCE, Nodes};

/// Up to this many chunks are asked after one by one, rather than in a node's whole list.
const FEW: usize = 16;
/// Ends a liar's list. It is 4 TiB of full chunks.
const MAX_LISTED: usize = 1 << 22;
/// Hides the round trips, and leaves the node's disk to its readers.
const PROOFS_AT_ONCE: usize = 4;
/// In each step, the last third of the members are waited for this long, and [`SLOWER`] times what the others have taken.
const GRACE: Duration = Duration::from_secs(180);
const SLOWER: u32 = 8;
/// And this long for each copy that others bear out. An uplink of 1 Mbit/s takes a third of it.
const TIME_FOR_A_COPY: Duration = Duration::from_secs(1);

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
    /// The chunks that are not on all five of their holders.
    pub short: Vec<UnderReplicated>,
    /// Copies that spares have yet to fetch. That breaks no promise.
    pub missing_spares: usize,
    /// Copies on nodes that are neither holders nor spares. Nor does that.
    pub surplus: usize,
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

/// The copies of each member that has answered.
type Holdings = BTreeMap<Address, BTreeSet<Address>>;

/// `published` are chunks that were saved before this began, and so must be there whatever the lists say.
pub(super) async fn count(
    nodes: &impl Nodes,
    network: &Network,
    sections: &[Section],
    (scope, published, takedowns): (&CountScope, &[Address], &Takedowns),
) -> Copies {
    let members = sections.iter().flat_map(|section| {
        section.members.iter().map(move |(address, member)| (*address, (section, member.key)))
    });
    let (members, mut pace) = (BTreeMap::from_iter(members), Pace::default());
    let lists =
        members.iter().map(|(at, (section, key))| (*at, 0, list(nodes, section, *key, scope)));
    let mut holdings = pace.finish(lists.collect()).await;
    holdings.values_mut().for_each(|listed| listed.retain(|chunk| !takedowns.is_purged(chunk)));

    // One member's list may be made up. What it alone has counts once it has shown the stamp.
    let (mut chunks, mut alone) = match &scope.chunks {
        Some(named) => (named.clone(), Holdings::new()),
        None => {
            let lists = holdings.keys().map(|at| (*at, 0, list_lost(nodes, members[at])));
            let lost = pace.finish(lists.collect()).await;
            holdings.retain(|member, _| lost.contains_key(member));
            sort_out(&holdings, lost)
        }
    };
    chunks.retain(|chunk| !takedowns.is_purged(chunk));
    let checker = |member: Address| {
        let (section, key) = members[&member];
        MemberCheck { nodes, network, takedowns, section, key }
    };
    let check = |member: Address, mut counted: BTreeSet<Address>, doubted: Vec<Address>| {
        let copy = checker(member);
        async move {
            counted.extend(copy.sound_among(doubted).await?);
            Some(counted)
        }
    };
    let checks = holdings.into_iter().map(|(member, mut listed)| {
        let own = listed.range(members[&member].0.prefix().range());
        let borne_out = own.filter(|chunk| chunks.contains(chunk)).count();
        let doubted = listed.extract_if(.., |chunk| scope.proved || !chunks.contains(chunk));
        let doubted = Vec::from_iter(doubted);
        (member, borne_out, check(member, listed, doubted))
    });
    let mut holdings = pace.finish(checks.collect()).await;
    chunks.extend(holdings.values().flatten());

    // What one member alone has had is lost, if only since its check. It may be the last that remembers.
    let recalls = holdings.keys().map(|member| {
        let mut lost = alone.remove(member).unwrap_or_default();
        lost.retain(|chunk| !chunks.contains(chunk) && takedowns.of(chunk).is_none());
        (*member, 0, checker(*member).stamped_among(lost))
    });
    let stamped = pace.finish(recalls.collect()).await;
    holdings.retain(|member, _| stamped.contains_key(member));
    chunks.extend(stamped.values().flatten());

    let mut lacked = BTreeMap::<Address, Vec<Address>>::new();
    for chunk in &chunks {
        for holder in keepers(sections, chunk, HOLDERS) {
            if holdings.get(&holder).is_some_and(|counted| !counted.contains(chunk)) {
                lacked.entry(holder).or_default().push(*chunk);
            }
        }
    }
    let checks = holdings.into_iter().map(|(member, counted)| {
        let lacked = lacked.remove(&member).unwrap_or_default();
        (member, lacked.len(), check(member, counted, lacked))
    });
    let holdings = pace.finish(checks.collect()).await;
    // Only now, so that a made-up folder cannot have members asked for millions that nobody has listed.
    chunks.extend(published.iter().filter(|chunk| !takedowns.is_purged(chunk)));
    let found = tally(network.params(), sections, chunks, &holdings);
    let lacking = BTreeSet::from_iter(found.short.iter().flat_map(|short| &short.lacking));
    let full = stream::iter(lacking.into_iter().copied().filter(|at| holdings.contains_key(at)))
        .map(async |at| lacks_room(nodes, members[&at]).await.then_some(at))
        .buffered(NODES_AT_ONCE);
    let full = full.collect::<Vec<_>>().await.into_iter().flatten().collect();
    let silent = members.into_keys().filter(|member| !holdings.contains_key(member)).collect();
    let unheard = sections.iter().filter(|it| scope.chunks.is_none() && is_unheard(it, &holdings));
    Copies { silent, unheard: unheard.map(|it| it.prefix()).collect(), full, ..found }
}

fn is_unheard<T>(section: &Section, holdings: &BTreeMap<Address, T>) -> bool {
    let silent = section.adults().filter(|(adult, _)| !holdings.contains_key(adult)).count();
    silent >= section.adults().count().clamp(1, HOLDERS)
}

/// This is only the member's word, and changes no verdict.
async fn lacks_room(nodes: &impl Nodes, (section, key): (&Section, PublicKey)) -> bool {
    let answer = nodes.call(section, key, custody::Request::Stock.into()).await;
    matches!(answer, Some(Response::Custody(custody::Response::Stock(stats))) if stats.lacks_room)
}

pub(super) async fn stored(
    nodes: &impl Nodes,
    sections: &[Section],
) -> (Vec<Address>, Vec<Prefix>) {
    let all = &CountScope { chunks: None, proved: false };
    let (mut stored, mut unheard) = (Vec::new(), Vec::new());
    for section in sections {
        let members = section.members.iter();
        let lists = members.map(|(at, member)| (*at, 0, list(nodes, section, member.key, all)));
        let lists = Pace::default().finish(lists.collect()).await;
        unheard.extend(is_unheard(section, &lists).then(|| section.prefix()));
        let own = BTreeSet::from_iter(lists.into_values().flatten());
        stored.extend(own.range(section.prefix().range()));
    }
    (stored, unheard)
}

/// The chunks that two members have, or have `lost`, and for each member those that it alone does.
fn sort_out(holdings: &Holdings, mut lost: Holdings) -> (BTreeSet<Address>, Holdings) {
    lost.iter_mut().for_each(|(member, lost)| lost.retain(|it| !holdings[member].contains(it)));
    let (all, mut once) = (holdings.values().chain(lost.values()).flatten(), BTreeSet::new());
    let twice = BTreeSet::from_iter(all.filter(|chunk| !once.insert(*chunk)).copied());
    let alone = holdings.iter().map(|(member, held)| {
        let had = held.iter().chain(&lost[member]);
        (*member, had.filter(|chunk| !twice.contains(chunk)).copied().collect())
    });
    let alone = alone.collect();
    (twice, alone)
}

/// Keeps a member that answers each call just in time from holding an audit up for days. No fixed
/// limit would do, as the archive may be of any size, and the auditor's own link may be what is slow.
#[derive(Default)]
struct Pace {
    /// What the steps so far have taken, without the waits for their last members.
    spent: Duration,
}

impl Pace {
    /// Runs one step. Each member comes with the number of copies that it has good reason to spend time on.
    async fn finish(
        &mut self,
        work: Vec<(Address, usize, impl Future<Output = Option<BTreeSet<Address>>>)>,
    ) -> Holdings {
        let mut left =
            BTreeMap::from_iter(work.iter().map(|(member, copies, _)| (*member, *copies)));
        let last = (left.len() / 3).max(1).min(left.len() / 2);
        let mut running = stream::iter(work)
            .map(async |(member, _, work)| (member, work.await))
            .buffer_unordered(NODES_AT_ONCE);
        let (began, mut deadline, mut holdings) = (Instant::now(), None, Holdings::new());
        loop {
            if left.len() == last {
                self.spent += began.elapsed();
                let copies = left.values().max().map_or(0, |copies| *copies as u32);
                deadline =
                    Some(Instant::now() + GRACE + SLOWER * self.spent + copies * TIME_FOR_A_COPY);
            }
            let next = match deadline {
                Some(deadline) => timeout_at(deadline, running.next()).await.unwrap_or_default(),
                None => running.next().await,
            };
            let Some((member, copies)) = next else { return holdings };
            left.remove(&member);
            holdings.extend(copies.map(|copies| (member, copies)));
        }
    }
}

/// The `count` adults of its section that are closest to `chunk`.
fn keepers(sections: &[Section], chunk: &Address, count: usize) -> Vec<Address> {
    let owners = sections.iter().filter(|section| section.prefix().covers(chunk));
    owners.flat_map(|section| section.closest(chunk, count)).map(|(address, _)| address).collect()
}

/// What a member says that it has of `scope`.
async fn list(
    nodes: &impl Nodes,
    section: &Section,
    key: PublicKey,
    scope: &CountScope,
) -> Option<BTreeSet<Address>> {
    let mut prefixes = vec![Prefix::ROOT];
    if let Some(chunks) = &scope.chunks {
        let own = chunks.range(section.prefix().range());
        if own.clone().nth(FEW).is_none() {
            prefixes = own.map(|chunk| Prefix::of(chunk, Prefix::MAX_DEPTH)).collect();
        }
    }
    let mut listed = BTreeSet::new();
    for prefix in prefixes {
        let page = |after| custody::Request::List { prefix, after };
        let is_wanted =
            |chunk: &Address| scope.chunks.as_ref().is_none_or(|named| named.contains(chunk));
        listed.append(&mut pages(nodes, (section, key), page, is_wanted).await?);
    }
    Some(listed)
}

/// What a member says that it has had, and lacks now.
async fn list_lost(nodes: &impl Nodes, member: (&Section, PublicKey)) -> Option<BTreeSet<Address>> {
    pages(nodes, member, |after| custody::Request::Lost { after }, |_| true).await
}

/// Asks for one `page` of a list after another.
async fn pages(
    nodes: &impl Nodes,
    (section, key): (&Section, PublicKey),
    page: impl Fn(Option<Address>) -> custody::Request,
    is_wanted: impl Fn(&Address) -> bool,
) -> Option<BTreeSet<Address>> {
    let (mut listed, mut after) = (BTreeSet::new(), None);
    for _ in 0..MAX_LISTED / custody::PAGE {
        let Response::Custody(custody::Response::List { chunks, more }) =
            nodes.ask(section, key, page(after).into()).await?
        else {
            return None;
        };
        let last = chunks.last().map(|(chunk, _)| *chunk);
        if more && last <= after {
            return None;
        }
        after = last;
        let chunks = chunks.into_iter().take(custody::PAGE).map(|(chunk, _)| chunk);
        listed.extend(chunks.filter(&is_wanted));
        if !more {
            break;
        }
    }
    Some(listed)
}

/// Has one member check its copies. Each method gives none if it stops answering.
struct MemberCheck<'a, N> {
    nodes: &'a N,
    network: &'a Network,
    takedowns: &'a Takedowns,
    section: &'a Section,
    key: PublicKey,
}

impl<N: Nodes> MemberCheck<'_, N> {
    async fn sound_among(&self, chunks: Vec<Address>) -> Option<Vec<Address>> {
        let mut checks = stream::iter(chunks)
            .map(async |chunk| Some(self.is_sound(chunk).await?.then_some(chunk)))
            .buffer_unordered(PROOFS_AT_ONCE);
        let mut sound = Vec::new();
        while let Some(checked) = checks.next().await {
            sound.extend(checked?);
        }
        Some(sound)
    }

    /// Those of the chunks that it has `lost` for which it still has a publisher's stamp.
    async fn stamped_among(self, lost: BTreeSet<Address>) -> Option<BTreeSet<Address>> {
        let mut answers = stream::iter(lost)
            .map(async |address| (address, self.ask(custody::Request::LostStamp { address }).await))
            .buffer_unordered(PROOFS_AT_ONCE);
        let mut stamped = BTreeSet::new();
        while let Some((address, answer)) = answers.next().await {
            if let Response::Custody(custody::Response::Stamp(stamp)) = answer?
                && stamp.verify(self.network, address)
            {
                stamped.insert(address);
            }
        }
        Some(stamped)
    }

    async fn is_sound(&self, address: Address) -> Option<bool> {
        // A node gives the stamp only once it has hashed all of its copy.
        let is_checked = matches!(self.ask(custody::Request::Stamp { address }).await?,
            Response::Custody(custody::Response::Stamp(stamp)) if stamp.verify(self.network, address));
        if !is_checked || self.takedowns.of(&address).is_some() {
            return Some(is_checked);
        }
        // A byte beyond the end proves the length, and then one is drawn below that.
        let mut below = self.network.params().chunk_bytes() as u32;
        loop {
            let start = RandomState::new().hash_one(address) as u32 % below;
            let range = start..start + 1;
            let request = custody::Request::Prove { address, range: range.clone() };
            let mut answer = self.ask(request).await?;
            // A node that is leaving gives no proofs, but it has the copy until it has gone.
            if answer == Response::Refused(Refusal::NotResponsible) {
                let read = Request::Read { address, range: Some(range.clone()) };
                answer = self.nodes.ask(self.section, self.key, read).await?;
            }
            let (Response::Custody(custody::Response::Proof(slice)) | Response::Slice(slice)) =
                answer
            else {
                return Some(false);
            };
            match slice.verify(address, &range) {
                Ok(bytes) if bytes.is_empty() && (1..=start).contains(&slice.chunk_len) => {
                    below = slice.chunk_len
                }
                verdict => return Some(verdict.is_ok()),
            }
        }
    }

    async fn ask(&self, request: custody::Request) -> Option<Response> {
        self.nodes.ask(self.section, self.key, request.into()).await
    }
}

fn tally(
    params: &Params,
    sections: &[Section],
    chunks: BTreeSet<Address>,
    holdings: &Holdings,
) -> Copies {
    let mut counts = BTreeMap::from_iter(chunks.into_iter().map(|chunk| (chunk, 0)));
    holdings.values().flatten().for_each(|chunk| *counts.entry(*chunk).or_default() += 1);
    let mut found = Copies { chunks: counts.len(), ..Copies::default() };
    for (chunk, copies) in counts {
        let keepers = keepers(sections, &chunk, params.copies());
        let (holders, spares) = keepers.split_at(keepers.len().min(HOLDERS));
        let lacks = |node: &&Address| !holdings.get(*node).is_some_and(|own| own.contains(&chunk));
        let lacking: Vec<_> = holders.iter().filter(lacks).copied().collect();
        let missing_spares = spares.iter().filter(lacks).count();
        *found.chunks_by_copies.entry(copies).or_default() += 1;
        found.missing_spares += missing_spares;
        found.surplus += copies - (keepers.len() - lacking.len() - missing_spares);
        if holders.len() - lacking.len() < HOLDERS {
            found.short.push(UnderReplicated { chunk, copies, lacking });
        }
    }
    found
}
