//! Counts of more chunks than one slice holds, in a network that changes meanwhile.

use std::cell::{Cell, RefCell};
use std::sync::Mutex;

use sectionstore_protocol::notice::List;
use sectionstore_protocol::{Stamp, wire};

use super::super::published::Duty;
use super::super::slice::SLICE_CHUNKS;
use super::*;

/// A page of a list. It is less than a slice, as with real nodes.
const PAGE: usize = SLICE_CHUNKS / 4;

/// Honest members, each with the chunks that it holds.
struct Archive {
    story: Story,
    chunks: BTreeMap<Address, ([u8; 4], Stamp)>,
    held: BTreeMap<PublicKey, BTreeSet<Address>>,
    /// What the nodes go by. The count begins with other sections, and no takedowns.
    now: Vec<Section>,
    takedowns: Takedowns,
    /// These list ever more chunks that do not exist, and all the same ones.
    liars: Vec<PublicKey>,
    /// Each copy that has been proved.
    proofs: RefCell<Vec<(PublicKey, Address)>>,
    /// The most chunks that one member has listed in a row for one prefix.
    longest_list: Cell<usize>,
}

impl Archive {
    fn new(story: Story, now: Vec<Section>, chunks: u32) -> Self {
        let (grant, network) = (story.cast.grant(), &story.cast.network);
        let chunks = BTreeMap::from_iter((0..chunks).map(u32::to_le_bytes).map(|bytes| {
            let address = Address::of_chunk(&bytes);
            (address, (bytes, grant.stamp(network, address)))
        }));
        let members = now.iter().flat_map(|section| section.members.values());
        let mut held = BTreeMap::from_iter(members.map(|it| (it.key, BTreeSet::new())));
        for section in &now {
            for (chunk, _) in chunks.range(section.prefix().range()) {
                for (_, key) in section.holders(chunk) {
                    held.entry(key).or_default().insert(*chunk);
                }
            }
        }
        let (takedowns, liars, proofs, longest_list) = Default::default();
        Self { story, chunks, held, now, takedowns, liars, proofs, longest_list }
    }

    fn withdraw(&mut self, chunks: &[Address]) {
        let (cast, mut notices) = (&self.story.cast, Notices::default());
        let (list, pieces) = List::new(chunks.iter().map(|chunk| chunk.0));
        let steward = &cast.steward().secret;
        notices.amend_steward(&cast.network, steward, |it| it.withdrawn = list).unwrap();
        notices.add_pieces(&pieces);
        self.takedowns.follow(&notices);
    }

    fn destroy(&mut self, chunk: &Address) {
        self.held.values_mut().for_each(|held| _ = held.remove(chunk));
    }

    async fn count(&self, sections: &[Section], named: bool, published: &Published) -> Copies {
        let chunks = named.then(|| self.chunks.keys().copied().collect());
        let context = (&CountScope { chunks, proved: true }, published, &Takedowns::default());
        copies::count(self, &self.story.cast.network, sections, context).await.unwrap()
    }

    fn list(&self, node: PublicKey, prefix: Prefix, after: Option<Address>) -> custody::Response {
        if self.liars.contains(&node) {
            let first = after.map_or(0, |it| u64::from_be_bytes(*it.0.last_chunk().unwrap())) + 1;
            let made_up = (first..).take(PAGE).map(|number| {
                let mut address = prefix.first();
                address.0[24..].copy_from_slice(&number.to_be_bytes());
                (address, 4)
            });
            return custody::Response::List { chunks: made_up.collect(), more: true };
        }
        let own = self.held[&node].range(prefix.range());
        let given = own.clone().take_while(|it| Some(**it) <= after).count();
        let chunks = Vec::from_iter(own.clone().skip(given).take(PAGE).map(|it| (*it, 4)));
        self.longest_list.update(|longest| longest.max(given + chunks.len()));
        custody::Response::List { more: own.count() > given + PAGE, chunks }
    }
}

impl Nodes for Archive {
    async fn call(&self, _: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let (Request::Custody(request), held) = (request, self.held.get(&node)?) else {
            unreachable!()
        };
        Some(Response::Custody(match request {
            custody::Request::List { prefix, after } => self.list(node, prefix, after),
            custody::Request::Lost { .. } => {
                custody::Response::List { chunks: vec![], more: false }
            }
            custody::Request::Stamp { address } if held.contains(&address) => {
                custody::Response::Stamp(self.chunks[&address].1.into())
            }
            custody::Request::Prove { address, .. } if self.takedowns.of(&address).is_some() => {
                return Some(Response::Refused(wire::Refusal::Nonsense));
            }
            custody::Request::Prove { address, range } => {
                let bytes = &self.chunks[&address].0[..];
                self.proofs.borrow_mut().extend((range.start < 4).then_some((node, address)));
                let slice = Slice::cut(address, bytes, 4, &chunk::tree(bytes), &range);
                custody::Response::Proof(slice.unwrap())
            }
            _ => custody::Response::Missing,
        }))
    }

    async fn current(&self, address: Address) -> Option<(Section, Takedowns)> {
        let section = self.now.iter().find(|section| section.prefix().covers(&address))?;
        Some((section.clone(), self.takedowns.clone()))
    }
}

fn sound(chunks: usize) -> Copies {
    Copies {
        chunks,
        chunks_by_copies: [(5, chunks)].into(),
        missing_spares: 2 * chunks,
        ..<_>::default()
    }
}

fn short(copies: &Copies) -> Vec<(Address, usize)> {
    copies.short.iter().map(|it| (it.chunk, it.copies)).collect()
}

#[tokio::test(start_paused = true)]
async fn each_copy_is_proved_once_and_no_list_is_held_whole() {
    let (story, heads) = Story::eventful();
    let archive = Archive::new(story, heads, 1500);
    assert!(archive.held.values().any(|held| held.len() > 3 * SLICE_CHUNKS));
    for named in [false, true] {
        assert_eq!(archive.count(&archive.now, named, &<_>::default()).await, sound(1500));
        assert_eq!(archive.proofs.take().len(), 5 * 1500);
        assert!(archive.longest_list.take() <= SLICE_CHUNKS + PAGE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_leaves_during_a_count_makes_no_chunk_short() {
    let (mut story, root) = Story::begin();
    let later = story.decide(&root, story.removal(&root));
    let archive = Archive::new(story, later, 200);
    for named in [false, true] {
        let found = archive.count(std::slice::from_ref(&root), named, &<_>::default()).await;
        assert_eq!(found, sound(200));
        assert_eq!(archive.proofs.take().len(), 5 * 200, "verified copies are proved again");
    }
}

#[tokio::test(start_paused = true)]
async fn a_split_during_a_count_makes_no_chunk_short() {
    let (mut story, root) = Story::begin();
    let halves = story.split(&root);
    let mut archive = Archive::new(story, halves, 200);
    let chunk = *archive.chunks.keys().next().unwrap();
    let holder = archive.now[0].holders(&chunk)[0].1;
    archive.held.get_mut(&holder).unwrap().remove(&chunk);
    let found = archive.count(&[root], false, &<_>::default()).await;
    assert_eq!((found.chunks, short(&found)), (200, vec![(chunk, 4)]));
}

#[tokio::test(start_paused = true)]
async fn a_withdrawal_during_a_count_makes_no_chunk_short() {
    let (story, root) = Story::begin();
    let mut archive = Archive::new(story, vec![root], 200);
    archive.withdraw(&Vec::from_iter(archive.chunks.keys().step_by(10).copied()));
    for named in [false, true] {
        assert_eq!(archive.count(&archive.now, named, &<_>::default()).await, sound(200));
    }
}

#[tokio::test(start_paused = true)]
async fn a_published_chunk_that_is_gone_is_missed_unless_its_withdrawal_ends_the_duty() {
    let (story, heads) = Story::eventful();
    let (mut archive, published) = (Archive::new(story, heads, 500), Published::default());
    let gone = Vec::from_iter(archive.chunks.keys().step_by(200).copied());
    published.add(archive.chunks.keys().copied(), Duty::UntilWithdrawn).unwrap();
    published.add([gone[1]], Duty::UntilPurged).unwrap();
    gone.iter().for_each(|chunk| archive.destroy(chunk));
    archive.withdraw(&gone[1..]);
    let found = archive.count(&archive.now, false, &published).await;
    assert_eq!((found.chunks, short(&found)), (499, vec![(gone[0], 0), (gone[1], 0)]));
}

#[tokio::test(start_paused = true)]
async fn a_chunk_that_only_another_section_has_is_short() {
    let (story, heads) = Story::eventful();
    let mut archive = Archive::new(story, heads, 20);
    let chunk = *archive.chunks.keys().next().unwrap();
    archive.destroy(&chunk);
    archive.held.get_mut(&any_member(&archive.now[1])).unwrap().insert(chunk);
    let found = archive.count(&archive.now, false, &<_>::default()).await;
    assert_eq!((found.chunks, short(&found), found.surplus), (20, vec![(chunk, 1)], 1));
}

#[tokio::test(start_paused = true)]
async fn liars_cannot_have_a_slice_divided_for_ever() {
    let (story, root) = Story::begin();
    let mut archive = Archive::new(story, vec![root], 1);
    let idle = archive.held.iter().filter(|(_, held)| held.is_empty());
    archive.liars = idle.map(|(key, _)| *key).take(3).collect();
    let found = archive.count(&archive.now, false, &<_>::default()).await;
    assert_eq!((found.chunks, found.short.len(), found.silent.len()), (1, 0, 3));
}

#[tokio::test(start_paused = true)]
async fn of_very_many_short_chunks_all_are_counted_and_the_worst_are_named() {
    let (story, heads) = Story::eventful();
    let (mut archive, published) = (Archive::new(story, heads, 1200), Published::default());
    for chunk in archive.chunks.keys() {
        archive.held.values_mut().any(|held| held.remove(chunk));
    }
    let gone = *archive.chunks.keys().next_back().unwrap();
    archive.destroy(&gone);
    published.add([gone], Duty::UntilPurged).unwrap();
    let found = archive.count(&archive.now, false, &published).await;
    assert_eq!((found.all_short(), found.short.len()), (1200, 1024));
    assert_eq!(short(&found).last(), Some(&(gone, 0)));
}

impl Archive {
    async fn round(&self, nodes: &impl Nodes, round: &Round<'_>) -> Result<Copies, Error> {
        let context =
            (&CountScope { chunks: None, proved: true }, &<_>::default(), &<_>::default());
        copies::go_round(nodes, &self.story.cast.network, &self.now, context, round).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_round_that_is_cut_short_again_and_again_counts_each_chunk_once() {
    let (story, heads) = Story::eventful();
    let (archive, noted) = (Archive::new(story, heads, 1500), Mutex::new(Vec::new()));
    let note = |prefix, copies: &Copies| {
        let mut noted = noted.lock().unwrap();
        noted.push((prefix, copies.clone()));
        if noted.len() % 10 == 0 { Err(Error::Closed) } else { Ok(()) }
    };
    for run in 0..100 {
        let (round, before) =
            (Round::new(&note, &|_| Ok(()), Duration::ZERO), noted.lock().unwrap().clone());
        before.iter().for_each(|(prefix, copies)| round.recall(*prefix, copies.clone()));
        let outcome = archive.round(&archive, &round).await;
        for (_, chunk) in archive.proofs.take() {
            assert!(!before.iter().any(|(prefix, _)| prefix.covers(&chunk)));
        }
        if let Ok(copies) = outcome {
            return assert_eq!((copies, run > 1), (sound(1500), true));
        }
    }
    panic!("it never ends");
}

/// One member is away until then.
struct Away<'a>(&'a Archive, PublicKey, tokio::time::Instant);

impl Nodes for Away<'_> {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let Self(archive, away, until) = self;
        if node == *away && tokio::time::Instant::now() < *until {
            return None;
        }
        archive.call(section, node, request).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_round_waits_for_repair_and_reports_what_outlasts_that() {
    let (story, heads) = Story::eventful();
    let archive = Archive::new(story, heads, 300);
    let (away, held) = archive.held.iter().max_by_key(|(_, held)| held.len()).unwrap();
    for (seconds, short) in [(170, 0), (1000, held.len())] {
        let until = tokio::time::Instant::now() + Duration::from_secs(seconds);
        let round = Round::new(&|_, _| Ok(()), &|_| Ok(()), Duration::from_secs(180));
        let copies = archive.round(&Away(&archive, *away, until), &round).await.unwrap();
        assert_eq!((copies.chunks, copies.all_short()), (300, short));
    }
}

/// The first archive until then, and the second afterwards.
struct Changing(Archive, Archive, tokio::time::Instant);

impl Nodes for Changing {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let Self(before, after, at) = self;
        let archive = if tokio::time::Instant::now() < *at { before } else { after };
        archive.call(section, node, request).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_chunk_that_vanishes_before_it_is_counted_again_is_not_taken_for_repaired() {
    let [mut before, mut after] = [(); 2].map(|()| {
        let (story, heads) = Story::eventful();
        Archive::new(story, heads, 300)
    });
    let (last, held) = before.held.iter().max_by_key(|(_, held)| held.len()).unwrap();
    let (last, chunk) = (*last, *held.first().unwrap());
    before.destroy(&chunk);
    after.destroy(&chunk);
    before.held.entry(last).or_default().insert(chunk);
    let nodes = Changing(before, after, tokio::time::Instant::now() + Duration::from_secs(30));
    let round = Round::new(&|_, _| Ok(()), &|_| Ok(()), Duration::from_secs(180));
    let copies = nodes.0.round(&nodes, &round).await.unwrap();
    assert_eq!((copies.chunks, short(&copies)), (300, vec![(chunk, 0)]));
}

/// They are more than a report names.
#[tokio::test(start_paused = true)]
async fn short_chunks_that_vanish_before_the_round_is_resumed_are_not_taken_for_repaired() {
    let (story, heads) = Story::eventful();
    let (mut archive, noted) = (Archive::new(story, heads, 1200), Mutex::new(Vec::new()));
    for chunk in archive.chunks.keys() {
        archive.held.values_mut().any(|held| held.remove(chunk));
    }
    let note = |chunks: &[Address]| {
        noted.lock().unwrap().extend_from_slice(chunks);
        Ok(())
    };
    for copies in [4, 0] {
        let round = Round::new(&|_, _| Ok(()), &note, Duration::from_secs(1));
        noted.lock().unwrap().iter().for_each(|chunk| round.recall_short(*chunk).unwrap());
        let found = archive.round(&archive, &round).await.unwrap();
        assert_eq!((found.all_short(), found.chunks_by_copies), (1200, [(copies, 1200)].into()));
        assert_eq!(noted.lock().unwrap().len(), 1200, "each is noted once");
        archive.held.values_mut().for_each(BTreeSet::clear);
    }
}
