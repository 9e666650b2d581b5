//! Samples of all that this crate sends, stores or signs, against their bytes in `testing/fixtures`.
//!
//! Keys and signatures are real and the same in every run. So the bytes also pin each hash and each
//! signed statement. Add a new sample at the end of its list, and change no old one.

mod abroad;
mod history;
mod messages;

use std::collections::BTreeMap;
use std::fmt::{Debug, Display};
use std::str::FromStr;
use std::sync::Arc;

use sectionstore_fixtures::{Fixtures, assert_lines, variants};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::chunk::{BadChunk, Chunk};
use crate::consensus::{self, Input, Logged, Proposal, Proposing, RoundStep};
use crate::disk::Identity;
use crate::history::*;
use crate::lookup::Directions;
use crate::map::{Anchor, Fork, Map, TermEnd, TermEndCause};
use crate::notice::{Checkpoint, List, Point, RoleKey, RootNotice, StewardNotice};
use crate::relays::Relay;
use crate::release::{FIRST_PROTOCOL, PROTOCOL};
use crate::testing::{Cast, key};
use crate::wire::{self, Versioned, custody};
use crate::*;

const PARAMS: Params = Params { elders: 4, split_at: 8, merge_at: 7, spares: 2, chunk_kib: 64 };
const RELEASE: Release = Release { protocol: FIRST_PROTOCOL, version: [7, 8, 9] };
const ADDRESS: Address = Address([0xa1; 32]);
const NONCE: Hash = Hash([0xb2; 32]);

/// What the samples are made of.
struct Parts {
    cast: Cast,
    /// One entry of each kind, and the last section that they lead to.
    entries: Vec<Entry>,
    section: Section,
    notices: Notices,
    contact: Contact,
    vote: SignedVote,
    proposal: Proposal,
}

impl Parts {
    fn new() -> Self {
        let mut cast = Cast::new(PARAMS);
        let (entries, section) = history::entries(&mut cast);
        let (network, node, header) = (&cast.network, key("node", 0), entries[0].header());
        let sockets = ["192.0.2.1:4919", "[2001:db8::1]:4918"].map(|s| s.parse().unwrap()).into();
        let reach = Reach { sockets, relay: Some(relay(1).socket) };
        let (value, kind) = (header.hash(), VoteKind::Precommit);
        let vote = Vote { slot: header.slot(), round: 3, kind, value: Some(value) };
        let proposal = Proposal {
            round: 3,
            valid_round: Some(2),
            draft: Draft { header: header.clone(), change: entries[0].change.clone() },
            signature: network.sign(&node, &Proposing { round: 3, valid_round: Some(2), value }),
        };
        Self {
            notices: notices(&cast, &section),
            contact: Contact::running(network, &node, reach, 5, RELEASE),
            vote: SignedVote::new(network, &node, vote),
            proposal,
            entries,
            section,
            cast,
        }
    }

    fn chunk(&self) -> Chunk {
        let bytes = bytes::Bytes::from("a page of the census");
        Chunk {
            stamp: self.cast.grant().stamp(&self.cast.network, Address::of_chunk(&bytes)),
            bytes,
        }
    }

    fn ticket(&self) -> Ticket {
        let peers = vec![self.contact.peer.clone()];
        Ticket { peers, notices: self.notices.brief(), ..self.cast.ticket() }
    }

    fn invite(&self) -> Invite {
        let Cast { network, .. } = &self.cast;
        let (zone, node) = (Zone::labelled("north").ok(), Some(key("node", 1).public()));
        Invite::issue_for(network, self.cast.steward(), self.ticket(), key("invite", 1), zone, node)
    }
}

fn relay(number: u8) -> Relay {
    let socket = format!("198.51.100.{number}:4920").parse().unwrap();
    Relay { socket, key: key("relay", number.into()).public() }
}

/// All three series, with no field left empty.
fn notices(cast: &Cast, section: &Section) -> Notices {
    let (network, mut notices, mut pieces) = (&cast.network, Notices::default(), Vec::new());
    let [first, last] = ["203.0.113.0", "203.0.113.255"].map(|ip| ip.parse().unwrap());
    let block = zone::Block { first, last, provider: 64_500 }.item();
    let mut list = |item| {
        let (list, its_pieces) = List::new([item]);
        pieces.extend(its_pieces);
        list
    };
    let [steward, service] = ["steward", "service"].map(|role| key(role, 1));
    let roots = RootNotice {
        steward: Some(RoleKey { epoch: 1, key: steward.public() }),
        service: Some(RoleKey { epoch: 2, key: service.public() }),
        contacts: vec!["archive.example:80".into()],
        kept: list([1; 32]),
        purged: list([2; 32]),
        withdrawn: list([3; 32]),
        cleared: vec![NONCE],
        least_protocol: FIRST_PROTOCOL,
        purges: 1,
        founding: Default::default(),
        seating: None,
        release: None,
    };
    notices.amend_root(network, cast.root(), |notice| *notice = roots).unwrap();
    let stewards = StewardNotice {
        relays: vec![relay(1)],
        former_relays: vec![relay(2)],
        revoked: list([4; 32]),
        withdrawn: list([5; 32]),
        zones: list(block),
        abroad: List::default(),
        put_via: String::new(),
        revision: 0,
        hidden_changes: Vec::new(),
    };
    notices
        .amend_steward_by(network, &steward, crate::notice::Step::Minor, |notice| {
            *notice = stewards
        })
        .unwrap();
    let point = Point { authority: section.authority.id(), generation: 9, head: section.head() };
    let checkpoint = Checkpoint::new([(Prefix::ROOT, point)].into()).unwrap();
    cast.sign_checkpoint(&mut notices, &service, checkpoint.clone()).unwrap();
    notices.propose(network, &service, checkpoint).unwrap();
    assert!(notices.add_pieces(&pieces));
    notices
}

/// The root's first notice, and the one that retires the founder's key.
fn founding_notices(cast: &Cast) -> [Notices; 2] {
    let mut notices = Notices::default();
    [vec![], vec![NONCE]].map(|retired| {
        let founding = crate::notice::Founding { is_required: true, retired };
        notices.amend_root(&cast.network, cast.root(), |root| root.founding = founding).unwrap();
        notices.clone()
    })
}

fn check<T: Serialize + DeserializeOwned>(fixtures: &mut Fixtures, name: &str, samples: &[T]) {
    fixtures.check(name, samples, codec::encode, |bytes| codec::decode(bytes).ok());
}

/// A release must still write these for a peer of the protocol before its own.
fn check_messages<T: Versioned>(fixtures: &mut Fixtures, name: &str, samples: &[T]) {
    let write = |message: &T| message.encode_in(PROTOCOL - 1);
    fixtures.check(name, samples, write, |bytes| T::decode_in(PROTOCOL - 1, bytes).ok());
}

/// What a node's journal and a client's map hold, apart from entries.
fn check_stored(fixtures: &mut Fixtures, parts: &Parts) {
    let Parts { cast, section, vote, proposal, .. } = parts;
    let inputs = [
        Input::Proposal { proposal: proposal.clone(), valid: true },
        Input::Vote(*vote),
        Input::Polka(vec![*vote]),
        Input::Skip(vec![*vote]),
        Input::Value(proposal.draft.clone()),
        Input::Timeout(RoundStep::Propose),
        Input::Timeout(RoundStep::Prevote),
        Input::Timeout(RoundStep::Precommit),
        Input::Recalled(*vote),
        Input::Floor(2),
    ];
    let logged = [&inputs.map(Logged::Input)[..], &[Logged::Cast(*vote), Logged::Abstained]];
    check(fixtures, "logged-votes", &logged.concat());
    check(fixtures, "identities", &[Identity { key: key("node", 1), invite: parts.invite() }]);
    let (newcomers, _) = history::admitted(&mut cast.clone());
    check(fixtures, "sections", &[Section::genesis(&cast.network), newcomers, section.clone()]);
    check(fixtures, "notices", &[Notices::default(), parts.notices.clone()]);

    let (authority, head, last_seen) = (section.authority.id(), NONCE, Some(section.clone()));
    let anchor = Anchor { authority, generation: 9, head, last_seen, epoch: Some(2) };
    let map = Map::from_anchors(BTreeMap::from([(Prefix::ROOT, anchor)]));
    check(fixtures, "maps", &[Map::new(&cast.network), map.unwrap()]);
    let end = |cause| TermEnd {
        since: 1,
        generation: 2,
        entry: NONCE,
        cause,
        earlier: Some([NONCE].into()),
        was_lone: true,
    };
    check(
        fixtures,
        "map-term-ends",
        &[TermEndCause::OwnStep, TermEndCause::CommitMerge, TermEndCause::Refounding].map(end),
    );
    let (prefix, conflicting) = (Prefix::of(&ADDRESS, 3), parts.entries[0].certified.clone());
    check(fixtures, "map-forks", &[Fork { prefix, accepted: NONCE, conflicting }]);
}

#[test]
fn every_variant_of_what_is_sent_or_stored_has_its_committed_bytes() {
    let (parts, fixtures) = (Parts::new(), &mut Fixtures::default());
    check(fixtures, "entries", &parts.entries);
    check_messages(fixtures, "calls", &messages::calls(&parts));
    check_messages(fixtures, "replies", &messages::replies(&parts));
    check(fixtures, "replies-5", &[forked(&parts)]);
    let ages = wire::Request::VersionAges("census".parse().unwrap());
    let (cast, slot) = (&parts.cast, parts.section.slot());
    let summons =
        crate::history::Summons::new(&cast.network, cast.root(), key("node", 1).public(), slot);
    let requests = [ages, wire::Request::Knock, wire::Request::ConsentTo(summons)];
    check(fixtures, "requests-6", &requests);
    let more = vec![(ADDRESS, parts.chunk())];
    let fetch = custody::Request::FetchSpares { address: ADDRESS, more: vec![ADDRESS] };
    check(fixtures, "bundle-requests", &[fetch]);
    let bundle = custody::Response::Chunks { first: parts.chunk().into(), more };
    check(fixtures, "bundles", &[bundle]);
    check(fixtures, "classed-reads", &messages::classed_reads(&parts));
    check(fixtures, "metered-answers", &messages::metered_answers(&parts));
    let age = wire::VersionAge { number: 3, age: std::time::Duration::from_millis(1500) };
    let knocked =
        wire::Response::Knocked { socket: ([192, 0, 2, 1], 7000).into(), is_answered: true };
    let rationed = wire::Response::Rationed { room: 1000 };
    check(fixtures, "responses-6", &[wire::Response::VersionAges(vec![age]), knocked, rationed]);
    check_messages(fixtures, "notes", &messages::notes(&parts));
    let note = wire::Note { tip: parts.section.tip(), body: wire::NoteBody::Forked };
    check(fixtures, "notes-5", &[note]);
    check(fixtures, "notes-6", &messages::collectors_notes(&parts));
    let (notices, peers) = (parts.notices.brief(), parts.ticket().peers);
    check(fixtures, "directions", &[Directions { notices, peers }]);
    check(fixtures, "notices-5", &founding_notices(&parts.cast));
    check_stored(fixtures, &parts);
    abroad::check_samples(fixtures, &parts.cast);

    let mut responses = variants::<wire::Response>();
    responses.retain(|(.., variant)| variant != "Verified"); // It never travels.
    fixtures.assert_complete(&[
        responses,
        variants::<wire::Request>(),
        variants::<wire::Forwarded>(),
        variants::<wire::ConsentStatus>(),
        variants::<wire::Refusal>(),
        variants::<wire::Class>(),
        variants::<wire::ReadAnswer>(),
        variants::<wire::NoteBody>(),
        variants::<custody::Request>(),
        variants::<custody::Response>(),
        variants::<custody::Need>(),
        variants::<consensus::Message>(),
        variants::<wire::Short>(),
        variants::<std::net::SocketAddr>(),
        variants::<BadChunk>(),
        variants::<TermEndCause>(),
        variants::<Change>(),
        variants::<MergePart>(),
        variants::<Observation>(),
        variants::<Input>(),
        variants::<Invalid>(),
        variants::<Logged>(),
        variants::<Role>(),
        variants::<RoundStep>(),
        variants::<VoteKind>(),
        variants::<Intent>(),
        variants::<Zone>(),
        variants::<share::Ending>(),
    ]);
}

#[test]
fn tickets_invites_grants_and_addresses_are_the_committed_words() {
    fn word<T: Display + FromStr<Err: Debug> + Serialize>(
        kind: &str,
        value: T,
    ) -> (String, String) {
        let read: T = value.to_string().parse().unwrap();
        assert_eq!(codec::encode(&read), codec::encode(&value));
        (kind.into(), value.to_string())
    }
    let parts = Parts::new();
    let (cast, name) = (&parts.cast, "census".parse::<Name>().unwrap());
    let words = [
        word("a network's first ticket", cast.ticket()),
        word("a ticket", parts.ticket()),
        word("an invite", parts.invite()),
        word("a grant", cast.grant()),
        word("a grant for a name", cast.grant_for("census")),
        word("a relay", relay(1)),
        word("the network's id", cast.network.id()),
        word("a node's address", cast.address(1)),
        word("a name's address", name.address(&cast.network)),
        word("a chunk's address", Address::of_chunk(&parts.chunk().bytes)),
    ];
    assert_lines("words", words);
}

fn forked(parts: &Parts) -> wire::Reply {
    let correction = map::Correction { steps: vec![], section: None, contacts: vec![] };
    let conflicts = vec![parts.entries[0].certified.clone()];
    let response = wire::Response::Forked { correction, conflicts };
    wire::Reply { tip: parts.section.tip(), response }
}
