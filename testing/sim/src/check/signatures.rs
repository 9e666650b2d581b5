//! Every signature that a node stores or passes on, or that a client relies on, was made by the
//! right key for that very purpose, network and content.
//!
//! No signature is judged by the protocol's `verify` or its statements. What each signature covers is
//! spelt out again, so a field that the protocol forgets to sign shows as a forgery at once.
//! Who holds which seat and key comes from the true history.
//!
//! A signed field that is not spelt out here is still searched for the liars' made-up signatures.

use std::collections::BTreeMap;

use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::client::{Confirmed, WriteProof};
use sectionstore_protocol::consensus::{Input, Logged, Message, Proposal};
use sectionstore_protocol::crypto::Scheme;
use sectionstore_protocol::disk::{DiskOp, Record};
use sectionstore_protocol::history::{
    Authority, Batch, Certified, Change, Draft, Entry, Equivocation, Join, MemberRequest,
    Observation, Refounding, RefoundingApproval, Report, SeatIndex, Section, SignedVote, Slot,
    Vote, VoteKind,
};
use sectionstore_protocol::io::NetOp;
use sectionstore_protocol::names::{StampedVersion, Version};
use sectionstore_protocol::notice::{Issuer, Notices};
use sectionstore_protocol::voucher::Voucher;
use sectionstore_protocol::wire::{Note, NoteBody, Request, Response, custody};
use sectionstore_protocol::{Address, Contact, Hash, Network, PublicKey, Signature, codec};
use serde::Serialize;

use super::promised::{RECEIPTS, holders, is_supermajority, proposer};
use super::{History, Verdict, Violation, ensure};
use crate::liar::GARBAGE;

/// What it takes to tell a genuine signature from a forged one.
pub struct Signatures<'a> {
    pub network: &'a Network,
    pub scheme: &'a dyn Scheme,
    pub history: &'a History,
}

impl Signatures<'_> {
    /// Checks that `key` has made `signature` on `fields`, for `purpose` in this network.
    pub fn signed(
        &self,
        key: &PublicKey,
        purpose: &'static str,
        fields: impl Serialize,
        signature: &Signature,
    ) -> Verdict {
        let digest = Hash::of("statement", &(self.network.id(), purpose, fields));
        ensure(self.scheme.verify(key, &digest, signature), Violation::Forged(purpose))
    }

    /// A key that the root has made the steward's at some time.
    fn issuer<'k>(&self, issuer: &'k Issuer) -> Result<&'k PublicKey, Violation> {
        let (root, named) = (&self.network.genesis().root, (issuer.epoch, issuer.key));
        self.signed(root, "steward's key", named, &issuer.signature).map(|()| &issuer.key)
    }

    /// What the machine with the key `sender` gives its transport.
    pub fn sent(&self, sender: &PublicKey, op: &NetOp) -> Verdict {
        match op {
            NetOp::Call { call, .. } => self.request(&call.request),
            NetOp::Reply { reply, .. } => self.response(&reply.response),
            NetOp::Notify { note, .. } => self.note(sender, note),
            NetOp::Cancel(_) => Ok(()),
        }
    }

    fn request(&self, request: &Request) -> Verdict {
        match request {
            Request::Contacts(contacts) => self.contacts(contacts),
            Request::Write { address, chunk: Some(chunk), .. } => self.chunk(address, chunk),
            Request::Custody(custody::Request::Store { address, chunk, join }) => {
                join.iter().try_for_each(|join| self.join(join))?;
                self.chunk(address, chunk)
            }
            Request::Custody(custody::Request::StoreVouched { address, chunk, voucher }) => {
                self.voucher(voucher).and_then(|()| self.chunk(address, chunk))
            }
            other => has_no_garbage(other),
        }
    }

    fn response(&self, response: &Response) -> Verdict {
        match response {
            Response::Map(correction) => {
                correction.steps.iter().try_for_each(|step| self.certified(step))?;
                correction.section.iter().try_for_each(|section| self.section(section))?;
                self.contacts(&correction.contacts)
            }
            Response::Entries(entries) => entries.iter().try_for_each(|entry| self.entry(entry)),
            Response::Contacts(contacts) => self.contacts(contacts),
            Response::OwnVotes(messages) => messages.iter().try_for_each(|m| self.consensus(m)),
            Response::Custody(custody::Response::Voucher(voucher)) => self.voucher(voucher),
            Response::Custody(custody::Response::Chunk(chunk)) => {
                self.chunk(&Address::of_chunk(&chunk.bytes), chunk)
            }
            Response::Custody(custody::Response::Chunks { first, more }) => {
                more.iter().try_for_each(|(address, chunk)| self.chunk(address, chunk))?;
                self.chunk(&Address::of_chunk(&first.bytes), first)
            }
            other => has_no_garbage(other),
        }
    }

    fn note(&self, sender: &PublicKey, Note { tip, body }: &Note) -> Verdict {
        match (body, self.history.section_at(*tip)) {
            (NoteBody::Consensus(message), _) => self.consensus(message),
            (NoteBody::Equivocation(evidence), _) => self.equivocation(evidence),
            (NoteBody::Refounded(order), _) => self.certified(order),
            (NoteBody::Moved(contact), _) => self.contacts([contact]),
            (NoteBody::Decided { entry, contacts }, _) => {
                self.entry(entry).and_then(|()| self.contacts(contacts))
            }
            (NoteBody::Report(report), Some(section)) => self.report(section, sender, report),
            (NoteBody::Ready((address, said)), Some(section)) => self.ready(section, address, said),
            (NoteBody::MemberRequest(member_request), Some(section)) => {
                self.member_request(section, member_request)
            }
            (other, _) => has_no_garbage(other),
        }
    }

    /// What a node gives its disk.
    pub fn stored(&self, op: &DiskOp) -> Verdict {
        match op {
            DiskOp::Put { address, chunk } => self.chunk(address, chunk),
            DiskOp::Append(records) => records.iter().try_for_each(|record| self.record(record)),
            _ => Ok(()),
        }
    }

    fn record(&self, record: &Record) -> Verdict {
        match record {
            Record::Step(step) | Record::OldStep(step) => self.certified(step),
            Record::Entry(_, entry) => self.entry(entry),
            Record::Head(section) => self.section(section),
            Record::Voucher(_, voucher) => self.voucher(voucher),
            Record::Contacts(contacts) => self.contacts(contacts),
            Record::Vote(Logged::Cast(vote) | Logged::Input(Input::Vote(vote))) => {
                self.votes([vote])
            }
            Record::Vote(Logged::Input(Input::Polka(votes) | Input::Skip(votes))) => {
                self.votes(votes)
            }
            Record::Vote(Logged::Input(Input::Value(draft))) => self.draft(draft),
            Record::Vote(Logged::Input(Input::Proposal { proposal, valid })) => {
                self.proposal(proposal)?;
                if *valid { self.draft(&proposal.draft) } else { Ok(()) }
            }
            _ => Ok(()),
        }
    }

    /// The proof with which a client calls a chunk saved.
    pub fn proof(
        &self,
        WriteProof { receipt, holders: signed, confirmed }: &WriteProof,
    ) -> Verdict {
        let Confirmed { section, covers, signatures } = &**confirmed;
        self.section(section)?;
        let holders = BTreeMap::from_iter(holders(section, &receipt.address));
        let mut receipts = 0;
        for (holder, signature) in signed {
            let as_of = |section: &Section| {
                let key = &section.members.get(holder)?.key;
                Some(self.signed(key, "receipt", (receipt.address, receipt.nonce), signature))
            };
            // One that is gone by the confirmed generation counts for nothing, even if it is back with a new key.
            let mut earlier = self.history.decisions().iter().filter_map(|it| as_of(&it.before));
            match as_of(section) {
                Some(Ok(())) => receipts += usize::from(holders.contains_key(holder)),
                Some(forged) if earlier.all(|verdict| verdict.is_err()) => return forged,
                _ => {}
            }
        }
        ensure(receipts >= RECEIPTS, Violation::BadAcknowledgment(receipt.address))?;
        let fields = (slot_fields(section.slot()), Hash::of("round", covers));
        self.quorum(&section.authority, "confirmation", fields, signatures)
    }

    fn consensus(&self, message: &Message) -> Verdict {
        match message {
            Message::Work(draft) => self.draft(draft),
            // An elder passes on an invalid proposal too, so that the others can vote against it.
            Message::Proposal(proposal) => self.proposal(proposal),
            Message::Votes(votes) => self.votes(votes),
            other => has_no_garbage(other),
        }
    }

    fn votes<'a>(&self, votes: impl IntoIterator<Item = &'a SignedVote>) -> Verdict {
        votes.into_iter().try_for_each(|SignedVote { vote, voter, signature }| {
            let section = self.history.section_before(&vote.slot);
            let is_seated = section.is_some_and(|section| section.authority.has(voter));
            ensure(is_seated, Violation::Forged("vote"))?;
            self.signed(voter, "vote", vote_fields(*vote), signature)
        })
    }

    fn proposal(&self, Proposal { round, valid_round, draft, signature }: &Proposal) -> Verdict {
        let forged = Violation::Forged("proposal");
        let section = self.history.section_before(&draft.header.slot()).ok_or(forged.clone())?;
        let proposer = &proposer(section, *round);
        ensure(Hash::of("change", &draft.change) == draft.header.change, forged)?;
        self.signed(proposer, "proposal", (round, valid_round, draft.header.hash()), signature)
    }

    fn quorum(
        &self,
        elders: &Authority,
        purpose: &'static str,
        fields: impl Serialize,
        signatures: &BTreeMap<SeatIndex, Signature>,
    ) -> Verdict {
        for (index, signature) in signatures {
            let seat = elders.seats.get(usize::from(*index)).ok_or(Violation::Forged(purpose))?;
            self.signed(&seat.key, purpose, &fields, signature)?;
        }
        let (signers, seats) = (signatures.len(), elders.seats.len());
        ensure(is_supermajority(signers, seats), Violation::TooFewSigned(purpose, signers, seats))
    }

    fn certified(&self, Certified { header, certificate, approval }: &Certified) -> Verdict {
        self.history.accept(header.authority.prefix, header.hash())?;
        if let Some(Refounding { number, prefix, signature }) = header.permit.as_deref() {
            let root = &self.network.genesis().root;
            self.signed(root, "re-founding number", (number, prefix), signature)?;
        }
        let Some(approval) = approval else {
            let (slot, round, value) = (header.slot(), certificate.round, Some(header.hash()));
            let vote = vote_fields(Vote { slot, round, kind: VoteKind::Precommit, value });
            return self.quorum(&header.authority, "vote", vote, &certificate.precommits);
        };
        let RefoundingApproval { consents, refoundings, by_root } = &**approval;
        self.signed(
            &self.network.genesis().root,
            "re-founding",
            (header.hash(), refoundings),
            by_root,
        )?;
        let seats = &header.authority.seats;
        for (seat, consent) in seats.iter().zip(consents) {
            self.signed(&seat.key, "consent", slot_fields(consent.slot), &consent.signature)?;
        }
        let (signers, all) = (consents.len(), seats.len());
        ensure(signers == all, Violation::TooFewSigned("consent", signers, all))
    }

    /// A certified entry. Its evidence is checked once, when it enters the true history.
    fn entry(&self, entry: &Entry) -> Verdict {
        let is_its_own = Hash::of("change", &entry.change) == entry.header().change;
        ensure(is_its_own, Violation::Forged("change"))?;
        self.certified(&entry.certified)
    }

    /// A state, with the entry that has led to it.
    pub fn section(&self, section: &Section) -> Verdict {
        section.certified.iter().try_for_each(|certified| self.certified(certified))?;
        let truth = self.history.section_before(&section.slot());
        ensure(truth.is_some_and(|truth| truth.state == section.state), Violation::Forged("state"))
    }

    /// A draft that an elder has taken for valid.
    fn draft(&self, Draft { header, change }: &Draft) -> Verdict {
        let forged = Violation::Forged("header");
        let before = self.history.section_before(&header.slot()).ok_or(forged.clone())?;
        self.evidence(before, change)?;
        // What a change does to the state is not spelt out again, so this much is the protocol's word.
        let truth = before.draft(self.network, change.clone());
        ensure(truth.is_ok_and(|truth| truth.header == *header), forged)
    }

    /// All that is signed in a change to `section`.
    pub fn evidence(&self, section: &Section, change: &Change) -> Verdict {
        let all_ready = |ready: &BTreeMap<Address, Option<Signature>>| {
            let said = ready.iter().filter_map(|(address, said)| Some((address, said.as_ref()?)));
            said.into_iter().try_for_each(|(address, said)| self.ready(section, address, said))
        };
        match change {
            Change::Batch(batch) => self.batch(section, batch),
            Change::Handover { ready } => all_ready(ready),
            Change::Split { ready } => all_ready(ready),
            Change::PrepareMerge { depth, reports } => {
                let is_asked = section.due_merge_depth(self.network.params()) != Some(*depth);
                self.reports(section, reports, is_asked.then_some(Observation::MergeAsked(*depth)))
            }
            Change::Seal { reports } => self.reports(section, reports, [Observation::SiblingWaits]),
            Change::CommitMerge { sealed, reports } => {
                self.section(sealed)?;
                self.reports(section, reports, [Observation::SiblingSealed(sealed.head())])
            }
            other => has_no_garbage(other),
        }
    }

    fn batch(&self, section: &Section, batch: &Batch) -> Verdict {
        batch.joins.iter().try_for_each(|join| self.join(join))?;
        batch
            .member_requests
            .iter()
            .try_for_each(|member_request| self.member_request(section, member_request))?;
        batch.bans.iter().try_for_each(|evidence| self.equivocation(evidence))?;
        batch.versions.iter().try_for_each(|stamped| self.version(stamped))?;
        self.reports(section, &batch.reports, batch.observations.iter().copied())?;
        batch.notices.iter().try_for_each(|notices| self.notices(notices))?;
        has_no_garbage(batch)
    }

    /// The root's and the steward's notice, read from their bytes.
    fn notices(&self, notices: &Notices) -> Verdict {
        type Signed = Option<(u32, u64, Vec<u8>, Signature)>;
        let parts = codec::decode::<(Signed, Signed, Signed, [u8; 5])>(&codec::encode(notices));
        let Ok((root, steward, None, [0, 0, 0, 0, 0])) = parts else {
            return Err(Violation::Forged("notice"));
        };
        let genesis = self.network.genesis();
        let stewards = notices.root().steward.map_or(genesis.steward, |steward| steward.key);
        for (signer, key, signed) in [("root", genesis.root, root), ("steward", stewards, steward)]
        {
            if let Some((epoch, number, body, signature)) = signed {
                self.signed(&key, "notice", (signer, epoch, number, body), &signature)?;
            }
        }
        Ok(())
    }

    fn join(&self, Join { invitation, key, zone, seen, by_invite, by_node }: &Join) -> Verdict {
        let invited = (invitation.key, invitation.zone, invitation.node);
        ensure(invitation.node.is_none_or(|node| node == *key), Violation::Forged("invite"))?;
        self.signed(self.issuer(&invitation.issuer)?, "invite", invited, &invitation.signature)?;
        self.signed(&invitation.key, "join", (invitation, key, zone, seen), by_invite)?;
        self.signed(key, "join", (invitation, key, zone, seen), by_node)
    }

    fn voucher(&self, Voucher { join, chunks, signature }: &Voucher) -> Verdict {
        self.join(join).and_then(|()| self.signed(&join.key, "voucher", chunks, signature))
    }

    fn version(&self, StampedVersion { version, stamp }: &StampedVersion) -> Verdict {
        let Version { name, number, earlier, link, time, publisher, grant, signature } = version;
        let register = format!("register.{}", Address(Hash::of("register", publisher).0));
        if name.as_str() != &register[..39] || *grant != Signature([0; 32], [0; 32]) {
            self.signed(&stamp.issuer.key, "name", (name, publisher), grant)?;
        }
        self.signed(publisher, "version", (name, number, earlier, link, time), signature)?;
        ensure(stamp.publisher == *publisher, Violation::Forged("version"))?;
        let bytes = codec::encode(version);
        self.chunk(&Address::of_chunk(&bytes), &Chunk { stamp: *stamp, bytes: bytes.into() })
    }

    fn member_request(&self, section: &Section, member_request: &MemberRequest) -> Verdict {
        let MemberRequest { address, since, intent, signature } = member_request;
        let member = section.members.get(address).ok_or(Violation::Forged("petition"))?;
        // One from before the member's last change is a replay.
        ensure(*since >= member.since, Violation::Forged("petition"))?;
        self.signed(&member.key, "petition", (address, since, intent), signature)
    }

    fn equivocation(&self, Equivocation(first, second): &Equivocation) -> Verdict {
        let step = |s: &SignedVote| (s.voter, s.vote.slot, s.vote.round, s.vote.kind);
        let contradict = step(first) == step(second) && first.vote.value != second.vote.value;
        ensure(contradict, Violation::Forged("equivocation"))?;
        // The slot may be made up, as long as the voter has signed both.
        [first, second].into_iter().try_for_each(|SignedVote { vote, voter, signature }| {
            self.signed(voter, "vote", vote_fields(*vote), signature)
        })
    }

    fn ready(&self, section: &Section, address: &Address, said: &Signature) -> Verdict {
        let member = section.members.get(address).ok_or(Violation::Forged("ready"))?;
        self.signed(&member.key, "ready", slot_fields(section.slot()), said)
    }

    fn report(&self, section: &Section, elder: &PublicKey, report: &Report) -> Verdict {
        let fields = (slot_fields(section.slot()), &report.observations);
        self.signed(elder, "report", fields, &report.signature)
    }

    /// Checks that all `reports` are genuine, and that a supermajority has each of the `observations`.
    fn reports(
        &self,
        section: &Section,
        reports: &BTreeMap<SeatIndex, Report>,
        observations: impl IntoIterator<Item = Observation>,
    ) -> Verdict {
        let seats = &section.authority.seats;
        for (index, report) in reports {
            let seat = seats.get(usize::from(*index)).ok_or(Violation::Forged("report"))?;
            self.report(section, &seat.key, report)?;
        }
        observations.into_iter().try_for_each(|observation| {
            let agreeing =
                reports.values().filter(|r| r.observations.contains(&observation)).count();
            let too_few = Violation::TooFewSigned("report", agreeing, seats.len());
            ensure(is_supermajority(agreeing, seats.len()), too_few)
        })
    }

    fn contacts<'a>(&self, contacts: impl IntoIterator<Item = &'a Contact>) -> Verdict {
        contacts.into_iter().try_for_each(|Contact { peer, version, release, signature }| {
            self.signed(&peer.key, "contact", (peer, version, release), signature)
        })
    }

    /// A chunk with its stamp.
    pub fn chunk(&self, address: &Address, Chunk { stamp, bytes }: &Chunk) -> Verdict {
        let fits = bytes.len() <= usize::from(self.network.params().chunk_kib) * 1024;
        ensure(fits && Address::of_chunk(bytes) == *address, Violation::Forged("chunk"))?;
        self.signed(self.issuer(&stamp.issuer)?, "grant", stamp.publisher, &stamp.grant)?;
        self.signed(&stamp.publisher, "stamp", address, &stamp.signature)
    }
}

fn slot_fields(Slot { authority, parent }: Slot) -> (Hash, Hash) {
    (authority, parent)
}

fn vote_fields(Vote { slot, round, kind, value }: Vote) -> impl Serialize {
    (slot_fields(slot), round, kind, value)
}

fn has_no_garbage(value: &impl Serialize) -> Verdict {
    let found = memchr::memmem::find(&codec::encode(value), &GARBAGE);
    ensure(found.is_none(), Violation::Forged("signature"))
}
