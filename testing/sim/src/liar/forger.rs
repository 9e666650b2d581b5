//! A liar that forges, swaps and replays whatever is signed or hashed.
//!
//! It has three kinds of attack. It [tampers](super::tamper) with its node's own messages. It sends
//! on what it has heard, tampered with or not. And it makes up whole claims that would gain it
//! something if a check were missing: a ban, a removal, a seat, an entry that it alone has signed.
//!
//! It signs only with its own key and with keys that it has made up. Its node's true notes follow
//! the forged ones, so that it keeps its seat and its chances.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sectionstore_protocol::admission::Invitation;
use sectionstore_protocol::chunk::{Chunk, Slice};
use sectionstore_protocol::consensus::{self, Proposal};
use sectionstore_protocol::crypto::Scheme;
use sectionstore_protocol::history::{
    Batch, Candidate, Certificate, Certified, Change, Draft, Entry, Equivocation, Intent, Join,
    MemberRequest, Observation, Ready, RefoundingProposal, Report, Section, SignedConsent,
    SignedVote, Slot, Vote,
};
use sectionstore_protocol::names::StampedVersion;
use sectionstore_protocol::testing::impostor;
use sectionstore_protocol::wire::{
    Call, Confirmation, Note, NoteBody, Receipt, Reply, Request, Response, custody,
};
use sectionstore_protocol::{
    Address, Contact, Genesis, Grant, Hash, Invite, Name, Network, PublicKey, Radius, Reach,
    SecretKey, Signature, Ticket, Zone,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::tamper::{Tree, garbage};
use super::{Liar, Lies};
use crate::check::promised::proposer;
use crate::{Kind, Message};

/// Forges, swaps and replays every signed field, and a chunk's bytes and slices.
pub struct Forger {
    /// How its network signs.
    scheme: &'static dyn Scheme,
    /// The latest calls and notes of each kind.
    heard: BTreeMap<Kind, Vec<Message>>,
    votes: Vec<SignedVote>,
    /// What has been proposed or decided.
    changes: Vec<Arc<Change>>,
    /// The latest slot in which it has made its own proposals.
    countered: Option<Slot>,
}

/// Takes every signature for good. With it, the protocol works out the header of a forged change.
#[derive(Debug)]
struct Gullible;

impl Scheme for Gullible {
    fn sign(&self, _: &SecretKey, digest: &Hash) -> Signature {
        Signature(digest.0, super::GARBAGE)
    }

    fn verify(&self, _: &PublicKey, _: &Hash, _: &Signature) -> bool {
        true
    }
}

impl std::fmt::Debug for Forger {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Forger")
    }
}

impl Liar for Forger {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        // It acts only when it is probed, or two forgers would feed each other.
        if message.request() == Some(&Request::Ping) {
            self.echo(cx);
            self.invent(cx);
        } else {
            self.remember(message);
        }
        None
    }

    fn note(&mut self, cx: &mut Lies, to: PublicKey, note: Note) -> Option<Note> {
        self.remember(&Message::Note(note.clone()));
        if let Some(draft) = draft_in(&note.body)
            && self.countered.replace(draft.header.slot()) != Some(draft.header.slot())
        {
            self.counter(cx, &draft);
        }
        // Drafts are rare, and have the most in them.
        if (draft_in(&note.body).is_some() || cx.rng.u8(..4) == 0)
            && let Some(body) = self.forge_note(cx, &note.body)
        {
            cx.send(to, Message::Note(Note { tip: note.tip, body }));
        }
        Some(note)
    }

    fn reply(&mut self, cx: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        let forged = match cx.rng.u8(..8) {
            0..4 => self.tamper(cx, &reply.response),
            4 => self.make_up_response(cx, request),
            _ => None,
        };
        Some(Reply { response: forged.unwrap_or(reply.response), ..reply })
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}

impl Forger {
    /// Of each kind of thing. Few, so that most of them are still current.
    const MEMORY: usize = 16;

    /// One for a network that signs with `scheme`.
    pub fn new(scheme: &'static dyn Scheme) -> Self {
        let (heard, votes, changes) = Default::default();
        Self { scheme, heard, votes, changes, countered: None }
    }

    fn remember(&mut self, message: &Message) {
        fn keep<T>(latest: &mut Vec<T>, new: T) {
            latest.push(new);
            latest.drain(..latest.len().saturating_sub(Forger::MEMORY));
        }
        let kind = match message {
            Message::Call(call) => Kind::from(&call.request),
            Message::Note(note) => Kind::from(&note.body),
            Message::Reply(_) => return,
        };
        keep(self.heard.entry(kind).or_default(), message.clone());
        let Some(Note { body, .. }) = message.note() else { return };
        if let NoteBody::Consensus(consensus::Message::Votes(votes)) = body {
            votes.iter().for_each(|vote| keep(&mut self.votes, *vote));
        } else if let Some(draft) = draft_in(body).filter(|d| !self.changes.contains(&d.change)) {
            keep(&mut self.changes, draft.change.clone());
        }
    }

    /// Proposes to each elder another forgery of a new draft, for the liar's own round. Elders judge
    /// a proposal when it comes, even if its round never does.
    fn counter(&self, cx: &mut Lies, draft: &Draft) -> Option<()> {
        let round = own_round(cx)?;
        for seat in &cx.section?.authority.seats {
            let Some(forged) = self.forge_draft(cx, draft) else { continue };
            let proposal = Proposal::new(cx.network, cx.key, round, forged);
            let body = NoteBody::Consensus(consensus::Message::Proposal(proposal));
            cx.send(seat.key, Message::Note(Note { tip: cx.tip(), body }));
        }
        Some(())
    }

    fn remembered(&self, cx: &mut Lies) -> Option<&Message> {
        let of_one_kind = cx.rng.choice(self.heard.values())?;
        cx.rng.choice(of_one_kind)
    }

    fn tamper<T: Serialize + DeserializeOwned>(&self, cx: &mut Lies, value: &T) -> Option<T> {
        let donor = match self.remembered(cx)? {
            Message::Call(call) => Tree::of(call),
            Message::Note(note) => Tree::of(note),
            Message::Reply(reply) => Tree::of(reply),
        };
        let own = cx.network.sign(cx.key, &Ready(cx.section?.slot()));
        Tree::of(value).tamper(donor, own, cx.rng)
    }

    /// A network that differs from the liar's only in its founder.
    fn other_network(&self, cx: &Lies) -> Network {
        let genesis = Genesis { founder: PublicKey([0; 32]), ..cx.network.genesis().clone() };
        Network::with_scheme(genesis, self.scheme).expect("the parameters are the same")
    }

    fn forge_note(&self, cx: &mut Lies, body: &NoteBody) -> Option<NoteBody> {
        use consensus::Message::{Proposal as Proposed, Votes, Work};
        let message = match body {
            // A change that no longer fits its header is refused before anyone looks into it.
            NoteBody::Consensus(Work(draft)) => Work(self.forge_draft(cx, draft)?),
            NoteBody::Consensus(Proposed(proposal)) if cx.rng.bool() => {
                let draft = self.forge_draft(cx, &proposal.draft)?;
                Proposed(Proposal::new(cx.network, cx.key, proposal.round, draft))
            }
            NoteBody::Consensus(Votes(votes)) if cx.rng.bool() => {
                Votes(self.stuff_ballots(cx, *votes.first()?)?)
            }
            _ => return self.tamper(cx, body),
        };
        Some(NoteBody::Consensus(message))
    }

    fn forge_draft(&self, cx: &mut Lies, draft: &Draft) -> Option<Draft> {
        if cx.rng.u8(..8) == 0 {
            // The true change, with an outcome that does not follow from it.
            let mut draft = draft.clone();
            draft.header.outcomes.first_mut()?.state.0[0] ^= 1;
            return Some(draft);
        }
        let mut change = Change::clone(&draft.change);
        match &mut change {
            // A run has only one merge commit, too few to leave this to chance.
            Change::CommitMerge { sealed, .. } if cx.rng.bool() => {
                Arc::make_mut(&mut sealed.state).members.pop_first();
            }
            _ => change = self.tamper(cx, &change)?,
        }
        redraft(cx, change)
    }

    /// A genuine vote, somewhere among the same vote in the name of other elders. Or the same vote
    /// by a key that has no seat.
    fn stuff_ballots(&self, cx: &mut Lies, genuine: SignedVote) -> Option<Vec<SignedVote>> {
        let signature = match cx.rng.u8(..4) {
            0 => garbage(cx.rng),
            2 => return Some(vec![SignedVote::new(cx.network, &new_key(cx), genuine.vote)]),
            1 => self.other_network(cx).sign(cx.key, &genuine.vote),
            _ => genuine.signature,
        };
        let others = cx.section?.authority.seats.iter().filter(|seat| seat.key != genuine.voter);
        let mut votes: Vec<_> =
            others.map(|seat| SignedVote { voter: seat.key, signature, ..genuine }).collect();
        // One that is shown a vote of its own which it never cast would abstain, and pass nothing on.
        votes.retain(|_| cx.rng.u8(..4) > 0);
        votes.insert(if cx.rng.bool() { 0 } else { votes.len() }, genuine);
        Some(votes)
    }

    /// An answer that needs no chunk on disk, and commits the liar to nothing.
    fn make_up_response(&self, cx: &mut Lies, request: &Request) -> Option<Response> {
        let nothing = Slice { chunk_len: 0, encoded: bytes::Bytes::new() };
        Some(match *request {
            Request::Write { address, nonce, .. } => {
                Response::Receipt(self.other_network(cx).sign(cx.key, &Receipt { address, nonce }))
            }
            Request::Confirm { nonce } => {
                let statement = Confirmation { slot: cx.section?.slot(), nonce };
                Response::Confirmed(self.other_network(cx).sign(cx.key, &statement))
            }
            Request::Read { range: Some(_), .. } => Response::Slice(nothing),
            Request::Custody(custody::Request::Prove { .. }) => {
                custody::Response::Proof(nothing).into()
            }
            _ => return None,
        })
    }

    /// Sends something that it has heard to a member, marked as current.
    fn echo(&self, cx: &mut Lies) -> Option<()> {
        let message = match self.remembered(cx)? {
            Message::Note(Note { body, .. }) => {
                Message::Note(Note { tip: cx.tip(), body: self.forge_note(cx, body)? })
            }
            message => {
                let request = self.tamper(cx, message.request()?)?;
                Message::Call(Call { known: cx.tip(), request })
            }
        };
        let to = cx.rng.choice(cx.section?.keys())?;
        cx.send(to, message);
        Some(())
    }

    /// Makes up one claim against a member, or in its name.
    fn invent(&self, cx: &mut Lies) -> Option<()> {
        let (section, own) = (cx.section?, cx.key.public());
        let (&victim, member) = cx.rng.choice(&section.members).filter(|(_, m)| m.key != own)?;
        let batch = |batch| Some(Change::Batch(batch));
        let change = match cx.rng.u8(..11) {
            0 => {
                let intent = cx
                    .rng
                    .choice([Intent::Leave, Intent::Serve(Radius::least(section.prefix()))])?;
                let since = member.since;
                let member_request = MemberRequest::new(cx.network, cx.key, victim, since, intent);
                cx.notify_elders(&NoteBody::MemberRequest(member_request));
                batch(Batch { member_requests: vec![member_request], ..Batch::default() })
            }
            1 => {
                let evidence = self.frame(cx)?;
                cx.notify_elders(&NoteBody::Equivocation(evidence.into()));
                batch(Batch { bans: vec![evidence], ..Batch::default() })
            }
            2 => batch(removal(cx, section, victim)),
            3 => batch(Batch { joins: vec![self.false_join(cx)?], ..Batch::default() }),
            4 => {
                let said = cx.network.sign(cx.key, &Ready(section.slot()));
                let seats = section.due_handover(cx.network.params())?;
                cx.notify_elders(&NoteBody::Ready((seats.first()?.address, said)));
                let ready = seats.iter().map(|seat| (seat.address, Some(said))).collect();
                Some(Change::Handover { ready })
            }
            // Its evidence was good for another slot.
            5 => cx.rng.choice(&self.changes).map(|change| Change::clone(change)),
            6 => self.changes.last().and_then(|change| self.tamper(cx, &**change)),
            7 => return redirect(cx, member.key),
            8 => return store_unstamped(cx),
            9 => batch(Batch { versions: vec![false_version(cx)?], ..Batch::default() }),
            _ => return refound(cx, member.key),
        };
        let draft = redraft(cx, change?)?;
        match cx.rng.u8(..4) {
            0 => {
                let entry = certify_alone(cx, draft);
                let body = NoteBody::Decided { entry, contacts: Vec::new() };
                cx.send(member.key, Message::Note(Note { tip: cx.tip(), body }));
            }
            // Whether or not it is the liar's turn.
            1 => {
                let proposal = Proposal::new(cx.network, cx.key, 0, draft);
                cx.notify_elders(&NoteBody::Consensus(consensus::Message::Proposal(proposal)));
            }
            _ => cx.notify_elders(&NoteBody::Consensus(consensus::Message::Work(draft))),
        }
        Some(())
    }

    /// Evidence against an elder: one of its votes, with a made-up one or with any other of its own.
    fn frame(&self, cx: &mut Lies) -> Option<Equivocation> {
        let genuine = *cx.rng.choice(&self.votes).filter(|vote| vote.voter != cx.key.public())?;
        let vote = Vote { value: Some(Hash([1; 32])), ..genuine.vote };
        let is_other = |other: &&SignedVote| other.vote.value != genuine.vote.value;
        let second = match cx.rng.u8(..5) {
            0 => *self.votes.iter().filter(is_other).find(|other| other.voter == genuine.voter)?,
            // This is by somebody else.
            1 => *self.votes.iter().find(is_other)?,
            2 => SignedVote { vote, ..genuine },
            3 => genuine,
            _ => SignedVote { vote, signature: garbage(cx.rng), ..genuine },
        };
        let (first, second) = if cx.rng.bool() { (genuine, second) } else { (second, genuine) };
        Some(Equivocation(first, second))
    }

    /// A new key's request to join: with an invite of the liar's own making, or with somebody's
    /// invitation, which is public.
    fn false_join(&self, cx: &mut Lies) -> Option<Join> {
        let (genesis, seen) = (cx.network.genesis().clone(), cx.section?.generation);
        let ticket = Ticket { genesis, peers: Vec::new(), notices: Default::default() };
        let invite =
            Invite::issue(cx.network, &impostor(cx.network, cx.key), ticket, new_key(cx), None);
        let node = new_key(cx);
        let seen_joins = self.changes.iter().flat_map(|change| match &**change {
            Change::Batch(batch) => &batch.joins[..],
            _ => &[],
        });
        let Some(real) = cx.rng.choice(Vec::from_iter(seen_joins)).filter(|_| cx.rng.bool()) else {
            return Some(Join::new(cx.network, &invite, &node, Zone::Unknown, seen));
        };
        Some(Join::signed(cx.network, real.invitation, &invite.key, &node, real.zone, seen))
    }
}

fn draft_in(body: &NoteBody) -> Option<Draft> {
    match body {
        NoteBody::Consensus(
            consensus::Message::Work(draft) | consensus::Message::Proposal(Proposal { draft, .. }),
        ) => Some(draft.clone()),
        NoteBody::Decided { entry, .. } => {
            Some(Draft { header: entry.header().clone(), change: entry.change.clone() })
        }
        _ => None,
    }
}

/// The first round in which it is the liar's turn to propose.
fn own_round(cx: &Lies) -> Option<u32> {
    let (section, own) = (cx.section?, cx.key.public());
    (0..section.authority.seats.len() as u32).find(|round| proposer(section, *round) == own)
}

fn new_key(cx: &mut Lies) -> SecretKey {
    std::array::from_fn(|_| cx.rng.u8(..)).into()
}

fn gullible(cx: &Lies) -> Network {
    Network::with_scheme(cx.network.genesis().clone(), &Gullible).expect("it is the same genesis")
}

/// The next entry with this change, if nothing but its signatures is wrong with it.
fn redraft(cx: &Lies, change: Change) -> Option<Draft> {
    cx.section?.draft(&gullible(cx), change.into()).ok()
}

/// Removes `victim` on the liar's own report, filed under some or all of the seats.
fn removal(cx: &mut Lies, section: &Section, victim: Address) -> Batch {
    let observations = BTreeSet::from([Observation::Unreachable(victim)]);
    let report = Report::new(cx.network, cx.key, section.slot(), observations.clone());
    let (own, for_all) = (cx.key.public(), cx.rng.u8(..4) > 0);
    let seats = section.authority.indexed().filter(|(_, seat)| for_all || seat.key == own);
    let reports = seats.map(|(index, _)| (index, report.clone())).collect();
    Batch { observations, reports, ..Batch::default() }
}

/// The liar's own precommit, filed under its own seat alone or under all.
fn certify_alone(cx: &mut Lies, Draft { header, change }: Draft) -> Entry {
    let mut certified = Certified { header, certificate: Certificate::default(), approval: None };
    let signature = cx.network.sign(cx.key, &certified.precommit());
    let (own, for_all) = (cx.key.public(), cx.rng.u8(..4) > 0);
    let seats = certified.header.authority.indexed().filter(|(_, s)| for_all || s.key == own);
    certified.certificate.precommits = seats.map(|(index, _)| (index, signature)).collect();
    Entry { certified: certified.into(), change }
}

/// Tells a member that `victim` has moved to nowhere.
fn redirect(cx: &mut Lies, victim: PublicKey) -> Option<()> {
    let mut contact = Contact::new(cx.network, cx.key, Reach::default(), u64::MAX / 2);
    contact.peer.key = victim;
    let to = cx.rng.choice(cx.section?.keys())?;
    cx.send(to, Message::Note(Note { tip: cx.tip(), body: NoteBody::Moved(contact) }));
    Some(())
}

/// Writes or hands over a chunk under a grant that the liar has issued itself.
fn store_unstamped(cx: &mut Lies) -> Option<()> {
    let bytes = bytes::Bytes::from(cx.rng.u64(..).to_string());
    let (address, key) = (Address::of_chunk(&bytes), new_key(cx));
    let stamp =
        Grant::issue(cx.network, &impostor(cx.network, cx.key), key).stamp(cx.network, address);
    let chunk = Chunk { stamp, bytes };
    let request = if cx.rng.bool() {
        Request::Write { address, nonce: Hash(address.0), chunk: Some(chunk) }
    } else {
        custody::Request::Store { address, chunk: chunk.into(), join: None }.into()
    };
    let (_, holder) = *cx.section?.holders(&address).first()?;
    cx.send(holder, Message::Call(Call { known: cx.tip(), request }));
    Some(())
}

/// A first version of a name or a register, under a grant that the liar has issued itself. It also offers
/// that to an elder.
fn false_version(cx: &mut Lies) -> Option<StampedVersion> {
    let (section, network) = (cx.section?, cx.network);
    let is_here = |name: &Name| section.prefix().covers(&name.address(network));
    let mut names = (0..64).filter_map(|number| format!("forged-{number}").parse::<Name>().ok());
    let (name, steward) = (names.find(is_here)?, impostor(network, cx.key));
    let grant = Grant::issue(network, &steward, new_key(cx)).for_name(network, &steward, name);
    // The key is random, so its first bit tosses the coin.
    let stamped = match is_here(&Name::register(&grant.public())) && grant.public().0[0] & 1 == 0 {
        true => grant.listing(network, None, bytes::Bytes::new(), 0),
        false => grant.version(network, None, bytes::Bytes::new(), 0)?,
    };
    let (elder, request) =
        (cx.rng.choice(&section.authority.seats)?, Request::Publish(stamped.clone().into()));
    cx.send(elder.key, Message::Call(Call { known: cx.tip(), request }));
    Some(stamped)
}

/// Re-founds the section as its own root, with nodes that it has invited itself.
fn refound(cx: &mut Lies, to: PublicKey) -> Option<()> {
    let (section, network) = (cx.section?, gullible(cx));
    let keys = std::iter::repeat_with(|| new_key(cx));
    let keys = keys
        .filter(|key| section.prefix().covers(&own_invitation(&network, key).address(&network)));
    let candidate = |key: SecretKey| Candidate {
        join: Join::signed(&network, own_invitation(&network, &key), &key, &key, Zone::Unknown, 0),
        consent: SignedConsent::new(&network, &key, section.slot()),
    };
    let candidates = keys.take(network.params().elders.into()).map(candidate).collect();
    let (prefix, stopped) = (section.prefix(), vec![section.clone()]);
    let proposal = RefoundingProposal { prefix, stopped, neighbour: None, candidates };
    let entry = proposal.approve(&network, cx.key, proposal.least_number()).ok()?;
    let request = Request::Refound { entry, contacts: Vec::new() };
    cx.send(to, Message::Call(Call { known: cx.tip(), request }));
    Some(())
}

fn own_invitation(network: &Network, key: &SecretKey) -> Invitation {
    let ticket =
        Ticket { genesis: network.genesis().clone(), peers: vec![], notices: Default::default() };
    Invite::issue(network, &impostor(network, key), ticket, key.clone(), None).invitation()
}
