use std::collections::{BTreeMap, BTreeSet};

use sectionstore_protocol::chunk::{self, Slice};
use sectionstore_protocol::history::{Batch, Change, Draft, Entry, Invalid, Observation};
use sectionstore_protocol::map::Correction;
use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::wire::custody;
use sectionstore_protocol::{Address, Params, Prefix};

use sectionstore_protocol::lookup::LookupError;
use sectionstore_protocol::map::Map;

use super::*;

mod checkpoints;
mod counting;
mod liars;
mod open_gaps;
mod random;
mod refoundings;
mod resuming;
mod silence;

/// How many entries nodes keep.
const KEEP: u32 = 32;

fn unrecorded() -> Records {
    Records { nodes_keep: Some(KEEP), ..Records::default() }
}

/// A history in the making.
struct Story {
    cast: Cast,
    entries: Vec<Entry>,
}

impl Story {
    /// With a root section that has its elders, and is about to split.
    fn begin() -> (Self, Section) {
        let params = Params { elders: 4, split_at: 7, merge_at: 7, spares: 2, chunk_kib: 64 };
        let mut cast = Cast::new(params);
        let (entries, grown) = cast.grow(&Section::genesis(&cast.network), 1..30);
        let handover =
            Change::Handover { ready: cast.ready(&grown, &grown.due_handover(&params).unwrap()) };
        let mut story = Self { cast, entries };
        let root = story.decide(&grown, handover).remove(0);
        (story, root)
    }

    fn decide(&mut self, section: &Section, change: Change) -> Vec<Section> {
        let (entry, next) = self.cast.decide(section, change);
        self.entries.push(entry);
        next
    }

    fn split(&mut self, section: &Section) -> Vec<Section> {
        self.decide(section, self.cast.succession(section).unwrap())
    }

    fn prepare_merge(&mut self, section: &Section) -> Section {
        let reports = self.cast.reports(section, &[Observation::MergeAsked(0)]);
        self.decide(section, Change::PrepareMerge { depth: 0, reports }).remove(0)
    }

    fn seal(&mut self, prepared: &Section) -> Section {
        let reports = self.cast.reports(prepared, &[Observation::SiblingWaits]);
        self.decide(prepared, Change::Seal { reports }).remove(0)
    }

    fn absorb(&mut self, prepared: &Section, sealed: Section) -> Section {
        let reports = self.cast.reports(prepared, &[Observation::SiblingSealed(sealed.head())]);
        self.decide(prepared, Change::CommitMerge { sealed, reports }).remove(0)
    }

    /// A split, a merge and a split again. Gives the two last sections.
    fn eventful() -> (Self, Vec<Section>) {
        let (mut story, root) = Self::begin();
        let halves = story.split(&root);
        let (zero, one) = (story.prepare_merge(&halves[0]), story.prepare_merge(&halves[1]));
        let sealed = story.seal(&one);
        let merged = story.absorb(&zero, sealed);
        let heads = story.split(&merged);
        (story, heads)
    }

    /// A change that removes a member who is no elder.
    fn removal(&self, section: &Section) -> Change {
        let is_seated = |address| section.authority.seats.iter().any(|s| s.address == address);
        let victim = section.members.keys().find(|address| !is_seated(**address)).unwrap();
        self.cast.find(section, &[Observation::Unreachable(*victim)])
    }

    /// An entry that is certified, but invalid.
    fn remove_without_evidence(&mut self, section: &Section) -> Vec<Section> {
        let (cast, network) = (&self.cast, &self.cast.network);
        let Change::Batch(batch) = self.removal(section) else { unreachable!() };
        let mut header =
            section.draft(network, Change::Batch(batch.clone()).into()).unwrap().header;
        let change = Change::Batch(Batch { reports: BTreeMap::new(), ..batch });
        header.change = change.hash();
        let entry = cast.certify(Draft { header, change: change.into() });
        let next = section.advance(network, &entry).unwrap();
        self.entries.push(entry);
        next
    }

    /// The last two entries up to `last`, so that every walk takes several pages.
    fn page(&self, last: sectionstore_protocol::Hash) -> Vec<Entry> {
        let find = |hash| self.entries.iter().find(|entry| entry.header().hash() == hash).cloned();
        std::iter::successors(find(last), |entry| find(entry.header().parent)).take(2).collect()
    }

    /// What a member that is at `section` and has every entry answers.
    fn answer(&self, section: &Section, request: &Request) -> Option<Response> {
        Some(match request {
            Request::Entries { last, .. } => Response::Entries(self.page(*last)),
            _ => Response::Map(Correction {
                steps: vec![],
                section: Some(section.clone()),
                contacts: vec![],
            }),
        })
    }

    async fn audit_with(
        &self,
        nodes: &impl Nodes,
        heads: &[Section],
        records: &Records,
    ) -> Histories {
        self.try_audit(nodes, heads, records).await.unwrap()
    }

    async fn try_audit(
        &self,
        nodes: &impl Nodes,
        heads: &[Section],
        records: &Records,
    ) -> Result<Histories, Error> {
        let network = &self.cast.network;
        check_histories(nodes, network, (&Map::new(network), heads), records).await
    }

    async fn audit(&self, heads: &[Section]) -> Histories {
        self.audit_into(heads, &unrecorded()).await
    }

    async fn audit_into(&self, heads: &[Section], records: &Records) -> Histories {
        let honest = |section: &Section, _, request: Request| self.answer(section, &request);
        self.audit_with(&honest, heads, records).await
    }
}

impl<F: Fn(&Section, PublicKey, Request) -> Option<Response>> Nodes for F {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        self(section, node, request)
    }
}

fn any_member(section: &Section) -> PublicKey {
    section.members.values().next_back().unwrap().key
}

#[tokio::test(start_paused = true)]
async fn a_sound_history_is_replayed_through_its_sealed_branch() {
    let (story, heads) = Story::eventful();
    let expected =
        Histories { sections: 2, entries: 9, handovers: 1, splits: 2, merges: 1, ..<_>::default() };
    assert_eq!(story.audit(&heads).await, expected);
}

#[tokio::test(start_paused = true)]
async fn one_honest_member_outweighs_any_number_that_lie_or_lack_entries() {
    let (story, heads) = Story::eventful();
    let honest: Vec<_> = heads.iter().map(any_member).collect();
    let members = |section: &Section, key: PublicKey, request: Request| {
        let mut answer = story.answer(section, &request)?;
        if let (Response::Entries(page), false) = (&mut answer, honest.contains(&key)) {
            match key.0[0] % 5 {
                0 => return None,
                1 => page.clear(),
                2 => page[0].change = Change::empty().into(),
                3 => std::sync::Arc::make_mut(&mut page[0].certified).certificate.round += 1,
                _ => *page = story.entries[..1].to_vec(),
            }
        }
        Some(answer)
    };
    let found = story.audit_with(&members, &heads, &unrecorded()).await;
    assert_eq!((found.fault, found.entries), (None, 9));
}

/// Every member has all entries, and can spare this many bytes a second to send them.
struct OnSlowLinks<'a>(&'a Story, u32);

impl Nodes for OnSlowLinks<'_> {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        self.call_within(section, node, request, TIMEOUT).await
    }

    async fn call_within(
        &self,
        section: &Section,
        _: PublicKey,
        request: Request,
        limit: Duration,
    ) -> Option<Response> {
        let Request::Entries { last, max_bytes } = request else {
            return self.0.answer(section, &request);
        };
        let (mut page, mut bytes) = (Vec::new(), 0);
        for entry in self.0.entries.iter().rev().skip_while(|entry| entry.header().hash() != last) {
            page.push(entry.clone());
            bytes += sectionstore_protocol::codec::encoded_len(entry) as u32;
            if bytes >= max_bytes.min(128 * 1024) {
                break;
            }
        }
        let sending = tokio::time::sleep(Duration::from_secs(bytes.into()) / self.1);
        tokio::time::timeout(limit, sending).await.ok().map(|()| Response::Entries(page))
    }
}

#[tokio::test(start_paused = true)]
async fn members_that_are_too_slow_for_a_whole_page_still_give_the_history() {
    let (mut story, root) = Story::begin();
    let heads = [(0..400).fold(root, |head, _| story.decide(&head, Change::empty()).remove(0))];
    // With the first, most of the entries are so old that nodes might have dropped them.
    for records in [unrecorded(), Records::default()] {
        for speed in [4000, 1000] {
            let found = story.audit_with(&OnSlowLinks(&story, speed), &heads, &records).await;
            assert_eq!((found.fault, found.entries), (None, story.entries.len()), "at {speed} B/s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_entry_is_missed_if_nobody_has_it() {
    for index in 0..9 {
        let (mut story, heads) = Story::eventful();
        let hash = story.entries.remove(index).header().hash();
        let found = story.audit(&heads).await;
        // Only the merge prepare and the seal of the absorbed side leave the rest to be replayed.
        let missed = match (found.fault, &found.gaps[..]) {
            (None, [gap]) if (5..7).contains(&index) => gap.entry,
            (Some(HistoryFault::Withheld { entry, .. }), _) if !(5..7).contains(&index) => entry,
            _ => panic!("without entry {index}: {found:?}"),
        };
        assert_eq!(missed, hash);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_in_an_absorbed_side_leaves_the_rest_to_be_replayed() {
    let (mut story, heads) = Story::eventful();
    story.entries.remove(5);
    let found = story.audit(&heads).await;
    assert_eq!((found.fault, found.gaps.len(), found.unreplayed, found.entries), (None, 1, 1, 7));
}

#[tokio::test(start_paused = true)]
async fn a_conflicting_entry_is_a_fork_whichever_entry_is_withheld() {
    for withheld in [5, 6] {
        let (mut story, root) = Story::begin();
        let halves = story.split(&root);
        let (zero, one) = (story.prepare_merge(&halves[0]), story.prepare_merge(&halves[1]));
        let (sealed, conflicting) = (story.seal(&one), story.cast.decide(&one, Change::empty()).1);
        let heads = [story.absorb(&zero, sealed)];
        story.entries.remove(withheld);
        let members = |section: &Section, key: PublicKey, request: Request| {
            story.answer(
                if key == any_member(section) { &conflicting[0] } else { section },
                &request,
            )
        };
        let fault = story.audit_with(&members, &heads, &unrecorded()).await.fault;
        assert!(matches!(fault, Some(HistoryFault::Fork { .. })), "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_certified_removal_without_evidence_is_invalid() {
    let (mut story, root) = Story::begin();
    let heads = story.remove_without_evidence(&root);
    let fault = story.audit(&heads).await.fault;
    assert!(
        matches!(fault, Some(HistoryFault::Invalid { why: Invalid::NoEvidence, .. })),
        "{fault:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn halves_of_conflicting_splits_are_a_fork() {
    let (mut story, root) = Story::begin();
    let later = story.decide(&root, Change::empty()).remove(0);
    let heads = [story.split(&root).remove(0), story.split(&later).remove(1)];
    assert!(matches!(story.audit(&heads).await.fault, Some(HistoryFault::Fork { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_section_that_lives_on_beside_its_absorbed_seal_is_a_fork() {
    let (mut story, root) = Story::begin();
    let halves = story.split(&root);
    let (zero, one) = (story.prepare_merge(&halves[0]), story.prepare_merge(&halves[1]));
    let (sealed, living) = (story.seal(&one), story.decide(&one, Change::empty()).remove(0));
    let merged = story.absorb(&zero, sealed);
    let heads = [story.split(&merged).remove(0), living];
    assert!(matches!(story.audit(&heads).await.fault, Some(HistoryFault::Fork { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_member_on_a_conflicting_entry_is_a_fork_but_one_that_is_ahead_or_forges_is_not() {
    let (mut story, root) = Story::begin();
    let heads = story.decide(&root, Change::empty());
    let conflicting = story.cast.decide(&root, story.removal(&root)).1.remove(0);
    let ahead = story.cast.decide(&heads[0], Change::empty()).1.remove(0);
    let mut forged = conflicting.clone();
    std::sync::Arc::make_mut(forged.certified.as_mut().unwrap()).certificate.round += 1;
    let fork = HistoryFault::Fork { prefix: Prefix::ROOT, entry: conflicting.head() };
    for (own, expected) in [(conflicting, Some(fork)), (ahead, None), (forged, None)] {
        let members = |section: &Section, key: PublicKey, request: Request| {
            story.answer(if key == any_member(section) { &own } else { section }, &request)
        };
        assert_eq!(story.audit_with(&members, &heads, &unrecorded()).await.fault, expected);
    }
}

/// Neither head shows the fork, so no map would by itself.
#[tokio::test(start_paused = true)]
async fn a_fork_that_only_the_replay_finds_raises_an_alarm_that_is_saved() {
    let (mut story, root) = Story::begin();
    let later = story.decide(&root, Change::empty()).remove(0);
    let halves = [story.split(&root).remove(0), story.split(&later).remove(1)];
    let of_halves = story.audit(&halves).await.alarm;
    let conflicting = story.cast.decide(&root, story.removal(&root)).1.remove(0);
    let members = |section: &Section, key: PublicKey, request: Request| {
        story.answer(if key == any_member(section) { &conflicting } else { section }, &request)
    };
    let of_a_member = story.audit_with(&members, &[later], &unrecorded()).await.alarm;

    for (alarm, prefix) in [(of_halves, halves[1].prefix()), (of_a_member, Prefix::ROOT)] {
        let (alarm, dir) = (alarm.expect("no alarm is raised"), tempfile::tempdir().unwrap());
        assert_eq!(alarm.prefix, prefix);
        let ticket = story.cast.ticket();
        let (auditor, raised) =
            (Client::connect(&ticket, Some(dir.path())).await.unwrap(), alarm.clone());
        auditor.look(|driver| driver.raise_alarm(raised)).await.unwrap();
        auditor.close().await;
        let next = Client::connect(&ticket, Some(dir.path())).await.unwrap();
        assert_eq!(next.forks().await.unwrap(), [alarm]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_in_the_address_space_is_found() {
    let (story, heads) = Story::eventful();
    assert_eq!(story.audit(&heads[..1]).await.fault, Some(HistoryFault::Untiled));
}

fn stamp(story: &Story, address: Address) -> custody::Response {
    custody::Response::Stamp(story.cast.grant().stamp(&story.cast.network, address).into())
}

/// What one node does with the one chunk that there is.
#[derive(Clone, Copy, PartialEq)]
enum Keeps {
    Copy,
    /// It got its copy just after it was asked for its list.
    UnlistedCopy,
    /// It gives no proof in the first seconds.
    CopyAfterRestart,
    /// It lists the chunk, and has other bytes.
    Claim,
    /// It has a copy, and has asked to leave.
    Leaving,
    Nothing,
    /// Nothing, and its disk is full.
    NoRoom,
    Silence,
}

/// Counts a chunk of which the members, closest first, keep `kept`, and all others nothing.
async fn count(kept: &[Keeps], named: bool, proved: bool) -> (Copies, Vec<Address>) {
    let (story, root) = Story::begin();
    let (bytes, other) = ([7; 40_000], [8; 40_000]);
    let (chunk, len) = (Address::of_chunk(&bytes), bytes.len() as u32);
    let closest = root.closest(&chunk, usize::MAX);
    let caught_up = tokio::time::Instant::now() + Duration::from_secs(3);
    let members = |_: &Section, key: PublicKey, request: Request| {
        let rank = closest.iter().position(|(_, member)| *member == key).unwrap();
        let keeps =
            Some(*kept.get(rank).unwrap_or(&Keeps::Nothing)).filter(|k| *k != Keeps::Silence)?;
        let request = match request {
            Request::Read { range: Some(range), .. } if keeps == Keeps::Leaving => {
                return Slice::cut(chunk, &bytes[..], len, &chunk::tree(&bytes), &range)
                    .ok()
                    .map(Response::Slice);
            }
            Request::Custody(custody::Request::Prove { .. }) if keeps == Keeps::Leaving => {
                return Some(Response::Refused(Refusal::NotResponsible));
            }
            Request::Custody(request) => request,
            _ => unreachable!(),
        };
        Some(Response::Custody(match request {
            custody::Request::Prove { .. } | custody::Request::Stamp { .. }
                if matches!(keeps, Keeps::Nothing | Keeps::NoRoom) =>
            {
                custody::Response::Missing
            }
            custody::Request::Stock => {
                let lacks_room = keeps == Keeps::NoRoom;
                custody::Response::Stock(custody::Stats { lacks_room, ..Default::default() })
            }
            custody::Request::Prove { .. }
                if keeps == Keeps::CopyAfterRestart && tokio::time::Instant::now() < caught_up =>
            {
                return Some(Response::Refused(Refusal::Starting));
            }
            custody::Request::Stamp { address } => stamp(&story, address),
            custody::Request::Prove { range, .. } => {
                let data = if keeps == Keeps::Claim { &other[..] } else { &bytes[..] };
                let slice =
                    Slice::cut(Address::of_chunk(data), data, len, &chunk::tree(data), &range);
                custody::Response::Proof(slice.unwrap())
            }
            _ => {
                let listed = matches!(
                    keeps,
                    Keeps::Copy | Keeps::CopyAfterRestart | Keeps::Claim | Keeps::Leaving
                )
                .then_some((chunk, len));
                custody::Response::List { chunks: Vec::from_iter(listed), more: false }
            }
        }))
    };
    let scope = CountScope { chunks: named.then(|| BTreeSet::from([chunk])), proved };
    let sections = std::slice::from_ref(&root);
    let copies = copies::count(
        &members,
        &story.cast.network,
        sections,
        (&scope, &<_>::default(), &<_>::default()),
    )
    .await
    .unwrap();
    (copies, closest.iter().map(|(address, _)| *address).collect())
}

#[tokio::test]
async fn a_holder_that_is_leaving_counts_until_it_has_gone() {
    use Keeps::*;
    let (copies, _) = count(&[Copy, Leaving, Copy, Copy, Copy], true, true).await;
    assert_eq!(copies.short, []);
}

#[tokio::test]
async fn five_holders_are_enough_whatever_spares_and_others_have() {
    use Keeps::*;
    let kept = [Copy, UnlistedCopy, Copy, Copy, Copy, Nothing, Copy, Copy];
    let expected = Copies {
        chunks: 1,
        chunks_by_copies: [(7, 1)].into(),
        missing_spares: 1,
        surplus: 1,
        ..Copies::default()
    };
    assert_eq!(count(&kept, false, true).await.0, expected);
    assert_eq!(count(&kept, true, true).await.0, expected);
}

#[tokio::test]
async fn a_holder_without_a_true_copy_leaves_the_chunk_short_however_many_others_have_one() {
    for fault in [Keeps::Claim, Keeps::Nothing, Keeps::Silence] {
        let mut kept = [Keeps::Copy; 8];
        kept[4] = fault;
        let (copies, closest) = count(&kept, false, true).await;
        let [short] = &copies.short[..] else { panic!("{copies:?}") };
        assert_eq!((short.copies, &short.lacking[..]), (7, &closest[4..5]));
        assert_eq!(copies.silent.len(), usize::from(fault == Keeps::Silence));
        assert_eq!(count(&kept, false, false).await.0.short.is_empty(), fault == Keeps::Claim);
    }
}

#[tokio::test]
async fn holders_that_have_no_room_are_named() {
    use Keeps::{Copy, NoRoom, Nothing};
    let (copies, closest) = count(&[Copy, Copy, Copy, Nothing, NoRoom, NoRoom], false, true).await;
    assert_eq!((copies.short.len(), &copies.full[..]), (1, &closest[4..5]));
}

/// Until it has met another member, a node lists its chunks but gives a stranger no proof.
#[tokio::test(start_paused = true)]
async fn a_holder_that_has_just_restarted_is_not_taken_to_have_lost_its_copy() {
    let (copies, _) = count(&[Keeps::CopyAfterRestart; 5], true, true).await;
    assert_eq!((copies.short, copies.silent), (vec![], vec![]));
}

#[tokio::test]
async fn a_named_chunk_that_nobody_has_is_short() {
    let (copies, _) = count(&[], true, true).await;
    assert_eq!((copies.short.len(), copies.chunks_by_copies), (1, [(0, 1)].into()));
}
