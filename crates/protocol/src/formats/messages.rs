//! Every request, response and note. No two numbers in one are equal, so that swapped fields show.

use super::*;
use crate::chunk::Slice;
use crate::contact::NodeInfo;
use crate::map::Correction;
use crate::voucher::Voucher;
use crate::wire::{
    Call, ConsentStatus, Forwarded, Note, NoteBody, Refusal, Reply, Request, Response,
};

const OTHER: Address = Address([0xc3; 32]);

fn tip() -> Tip {
    Tip { prefix: Prefix::of(&ADDRESS, 3), generation: 300 }
}

pub fn calls(parts: &Parts) -> Vec<Call> {
    let Parts { cast, section, contact, entries, notices, .. } = parts;
    let (address, nonce, chunk) = (ADDRESS, NONCE, || Some(parts.chunk()));
    let (to, contacts) = (contact.peer.key, || vec![contact.clone()]);
    let requests = [
        Request::Ping,
        Request::Map { address, since: 1 },
        Request::FindNode(address),
        Request::Entries { last: nonce, max_bytes: 1000 },
        Request::Split(section.slot()),
        Request::Contacts(contacts()),
        Request::Join(Box::new((cast.clone().join(section, 1, None), contact.clone()))),
        Request::OwnVotes,
        Request::Confirm { nonce },
        Request::Read { address, range: Some(1..2) },
        Request::Write { address, nonce, chunk: chunk() },
        Request::Consent,
        Request::Refound { entry: entries[0].clone(), contacts: contacts() },
        Request::Notices(Box::new(notices.swap(Some(&Default::default())))),
        Request::Forward { to, request: Forwarded::Confirm { nonce } },
        Request::Forward { to, request: Forwarded::Write { address, nonce, chunk: chunk() } },
        Request::Publish(Box::new(cast.version("census", None, "a link"))),
        Request::Forward {
            to,
            request: Forwarded::Publish(cast.version("census", None, "a link").into()),
        },
        Request::BringBack(Box::new(cast.version("census", None, "a link"))),
    ];
    let requests = custody_requests(parts).into_iter().map(Request::Custody).chain(requests);
    requests.map(|request| Call { known: tip(), request }).collect()
}

fn custody_requests(parts: &Parts) -> Vec<custody::Request> {
    use custody::{Need, Request, Suspicion};
    let (address, prefix, radius) = (ADDRESS, tip().prefix, Radius::UNLIMITED);
    let share = || Share::new((address, radius), Prefix::ROOT, [(OTHER, radius.smaller())], 5);
    let join = parts.cast.clone().join(&parts.section, 1, None);
    let suspicions = vec![Suspicion { member: OTHER, chunk: Some(address) }];
    vec![
        Request::List { prefix, after: Some(address) },
        Request::Prove { address, range: 1..2 },
        Request::Compare { share: share(), prefix, salt: NONCE, suspicions },
        Request::ListShare { share: share(), prefix, after: Some(address) },
        Request::Fetch { address, need: Need::Urgent { copies: 2 } },
        Request::Fetch { address, need: Need::Spare },
        Request::Offer { chunks: vec![(address, 1000)] },
        Request::Store { address, chunk: Box::new(parts.chunk()), join: Some(Box::new(join)) },
        Request::Complain { holder: OTHER, chunk: address },
        Request::Has { chunks: vec![address] },
        Request::Stock,
        Request::Stamp { address },
        Request::Lost { after: Some(address) },
        Request::Misses { chunks: vec![address] },
        Request::LostStamp { address },
        Request::Vouch { chunks: vec![address] },
        Request::StoreVouched { address, chunk: Box::new(parts.chunk()), voucher: voucher(parts) },
        Request::Bringers,
    ]
}

fn voucher(Parts { cast, section, .. }: &Parts) -> Box<Voucher> {
    let join = cast.clone().join(section, 1, None);
    Voucher::new(&cast.network, &key("node", 1), join, vec![ADDRESS, OTHER]).into()
}

pub fn replies(parts: &Parts) -> Vec<Reply> {
    let Parts { cast, section, contact, entries, notices, vote, .. } = parts;
    let (node, contacts) = (key("node", 0), || vec![contact.clone()]);
    let confirmation = wire::Confirmation { slot: section.slot(), nonce: NONCE };
    let receipt = wire::Receipt { address: ADDRESS, nonce: NONCE };
    let steps = vec![entries[0].certified.clone()];
    let candidate = cast.clone().candidate(section, 1);
    let responses = [
        Response::Pong { contacts: 1000, filling: true },
        Response::Map(Correction { steps, section: Some(section.clone()), contacts: contacts() }),
        Response::Nodes(vec![NodeInfo { address: ADDRESS, peer: contact.peer.clone() }]),
        Response::Entries(entries[..1].to_vec()),
        Response::Contacts(contacts()),
        Response::Noted,
        Response::OwnVotes(vec![consensus::Message::Votes(vec![*vote])]),
        Response::Confirmed(cast.network.sign(&node, &confirmation)),
        Response::Whole(parts.chunk().bytes),
        Response::Slice(slice()),
        Response::Absent,
        Response::Receipt(cast.network.sign(&node, &receipt)),
        Response::Lacks { room: 1000, makes_room: true, in_outage: false },
        Response::Notices(Box::new(notices.brief().swap(None))),
        Response::ConsentStatus(ConsentStatus::HasQuorum),
        Response::ConsentStatus(ConsentStatus::Waits { seconds: 1000 }),
        Response::ConsentStatus(ConsentStatus::Consents(Box::new((candidate, contact.clone())))),
    ];
    let custody = custody_responses(parts).into_iter().map(Response::Custody);
    let responses = custody.chain(refusals().into_iter().map(Response::Refused)).chain(responses);
    responses.map(|response| Reply { tip: tip(), response }).collect()
}

pub fn classed_reads(parts: &Parts) -> [Request; 2] {
    let (address, pass) = (ADDRESS, Some(parts.chunk().stamp.into()));
    let read = wire::ClassedRead { class: wire::Class::Person, address, range: Some(1..2), pass };
    [Request::ReadAs(read), Request::read_as(Some(wire::Class::Bulk), address, None)]
}

pub fn metered_answers(parts: &Parts) -> [Response; 4] {
    let left = wire::Left {
        bulk_bytes: 1000,
        renews_in_seconds: 2000,
        month_percent: 3,
        reserve_percent: Some(4),
    };
    let refused = Response::Refused(Refusal::Allowance { seconds: 2000 });
    [Response::Whole(parts.chunk().bytes), Response::Slice(slice()), Response::Absent, refused]
        .map(|response| response.with_left(left))
}

/// The short last leaf of three, with the hashes above it.
fn slice() -> Slice {
    let data = vec![7; 32 * 1024 + 10];
    let (address, len) = (Address::of_chunk(&data), data.len() as u32);
    Slice::cut(address, &data[..], len, &chunk::tree(&data), &(len - 1..len)).unwrap()
}

fn custody_responses(parts: &Parts) -> Vec<custody::Response> {
    use custody::{Digest, Response, Stats};
    let digests = vec![Digest::of(&NONCE, [ADDRESS, OTHER].into_iter()), None];
    let stats = Stats {
        release: RELEASE,
        chunks: 1,
        bytes: 2,
        capacity: Some(3),
        needed: 4,
        wanted: 5,
        short: 6,
        fetched_chunks: 7,
        fetched_bytes: 8,
        deleted: 9,
        damaged: 10,
        set_aside: 11,
        lacks_room: true,
    };
    vec![
        Response::List { chunks: vec![(ADDRESS, 1000)], more: true },
        Response::Proof(slice()),
        Response::Missing,
        Response::Digests { parts: digests, full: true, leaving: false },
        Response::Chunk(Box::new(parts.chunk())),
        Response::Noted { full: true, room: 1000 },
        Response::Held(vec![true, false]),
        Response::Stock(stats),
        Response::Stamp(Box::new(parts.chunk().stamp)),
        Response::Voucher(voucher(parts)),
        Response::Brought(vec![(ADDRESS, OTHER)]),
    ]
}

fn refusals() -> Vec<Refusal> {
    use Invalid::*;
    let chunks = [BadChunk::TooLarge, BadChunk::WrongBytes, BadChunk::Unstamped, BadChunk::Revoked];
    let invalid = [
        Sealed,
        WrongSection,
        Forged,
        AddressInUse,
        KeyInUse,
        Banned,
        Stale,
        NoSuchMember,
        TooFewAdults,
        BadBatch,
        BadRadius,
        NoEvidence,
        NotReady,
        NotDue,
        WrongHeader,
        Uncertified,
        Revoked,
        NotNext,
        TooManyNames,
        Crowded,
    ];
    let others = [
        Refusal::Starting,
        Refusal::Busy,
        Refusal::NotResponsible,
        Refusal::Stranger,
        Refusal::Full,
        Refusal::TakesNoCopies,
        Refusal::DiskFailed,
        Refusal::Nonsense,
        Refusal::Zone(Zone::V4([192, 0])),
        Refusal::TooSoon,
        Refusal::NoAnswer,
        Refusal::Purged,
        Refusal::LookFurther,
    ];
    [&chunks.map(Refusal::Chunk)[..], &invalid.map(Refusal::Invalid), &others].concat()
}

pub fn notes(parts: &Parts) -> Vec<Note> {
    let Parts { cast, section, contact, entries, vote, proposal, .. } = parts;
    let (network, node, slot) = (&cast.network, key("node", 0), section.slot());
    let bodies = [
        NoteBody::Ahead,
        NoteBody::Consensus(consensus::Message::Work(proposal.draft.clone())),
        NoteBody::Consensus(consensus::Message::Heartbeat(slot)),
        NoteBody::Consensus(consensus::Message::Restored(slot)),
        NoteBody::Consensus(consensus::Message::Proposal(proposal.clone())),
        NoteBody::Consensus(consensus::Message::Votes(vec![*vote])),
        NoteBody::Report(Report::new(network, &node, slot, [Observation::SiblingWaits].into())),
        NoteBody::Ready((ADDRESS, network.sign(&node, &Ready(slot)))),
        NoteBody::MemberRequest(MemberRequest::new(network, &node, ADDRESS, 1, Intent::Leave)),
        NoteBody::Suspect(vec![ADDRESS]),
        NoteBody::Equivocation(Box::new(history::equivocation(cast, section))),
        NoteBody::Merge,
        NoteBody::Decided { entry: entries[0].clone(), contacts: vec![contact.clone()] },
        NoteBody::Moved(contact.clone()),
        NoteBody::Leaving,
        NoteBody::Refounded(entries[0].certified.clone()),
    ];
    bodies.map(|body| Note { tip: tip(), body }).into()
}

pub fn collectors_notes(Parts { vote, proposal, .. }: &Parts) -> Vec<Note> {
    use consensus::Message::{Proposal, Votes, Work};
    let long = [Votes(vec![*vote; 2]), Work(proposal.draft.clone()), Proposal(proposal.clone())];
    let short = long.map(|it| it.shortened(&proposal.draft.header.authority).unwrap());
    let withdrawn = NoteBody::Withdrawn([Observation::Unreachable(ADDRESS)].into());
    let bodies = [withdrawn].into_iter().chain(short.map(NoteBody::Consensus));
    bodies.map(|body| Note { tip: tip(), body }).collect()
}
