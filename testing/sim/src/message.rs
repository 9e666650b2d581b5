//! Messages on their way, and how they are counted.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::ops::{AddAssign, Sub};

use sectionstore_protocol::allowance::read_bytes;
use sectionstore_protocol::io::CallId;
use sectionstore_protocol::wire::{
    Call, MAX_CONTROL_BYTES, Note, NoteBody, Priority, Reply, Request, Response, Sending, custody,
    max_message_bytes,
};
use sectionstore_protocol::{Address, Params, PublicKey, codec};

use crate::HostId;

/// Anything that one host sends another.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum Message {
    Call(Call),
    Reply(Reply),
    Note(Note),
}

impl Message {
    /// The request, if this is a call.
    pub fn request(&self) -> Option<&Request> {
        if let Self::Call(call) = self { Some(&call.request) } else { None }
    }

    /// The request, if this is a call about custody.
    pub fn custody(&self) -> Option<&custody::Request> {
        if let Request::Custody(request) = self.request()? { Some(request) } else { None }
    }

    /// The response, if this is a reply.
    pub fn response(&self) -> Option<&Response> {
        if let Self::Reply(reply) = self { Some(&reply.response) } else { None }
    }

    /// The note, if this is one.
    pub fn note(&self) -> Option<&Note> {
        if let Self::Note(note) = self { Some(note) } else { None }
    }

    /// Its length on the wire.
    pub fn encoded_len(&self) -> usize {
        match self {
            Self::Call(call) => codec::encoded_len(call),
            Self::Reply(reply) => codec::encoded_len(reply),
            Self::Note(note) => codec::encoded_len(note),
        }
    }

    /// Whether the real transport would take it, given its encoded `len`.
    pub(crate) fn fits(&self, len: usize, params: &Params) -> bool {
        len <= max_message_bytes(params) && len - self.chunk_bytes() <= MAX_CONTROL_BYTES
    }

    /// How much of it is a chunk's content. A challenge's range is as small whatever the chunk.
    pub fn chunk_bytes(&self) -> usize {
        match (self.request(), self.response()) {
            (Some(Request::Write { chunk: Some(chunk), .. }), _) => chunk.bytes.len(),
            (
                Some(Request::Custody(
                    custody::Request::Store { chunk, .. }
                    | custody::Request::StoreVouched { chunk, .. },
                )),
                _,
            ) => chunk.bytes.len(),
            (Some(Request::Forward { request, .. }), _) => request.chunk_bytes(),
            (_, Some(response)) => read_bytes(response).unwrap_or(0) as usize,
            _ => 0,
        }
    }
}

/// A message with all that the transport knows of it.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Envelope {
    pub from: HostId,
    pub to: HostId,
    /// A reply has the kind and priority of its request.
    pub kind: Kind,
    pub priority: Priority,
    pub message: Message,
    /// Only a process with the key `receiver` gets it.
    pub(crate) sender: PublicKey,
    pub(crate) receiver: PublicKey,
    /// Which call of which of the caller's lives a reply belongs to.
    pub(crate) call: Option<(u32, CallId)>,
    /// The same for a note, whose sender hears what becomes of it.
    pub(crate) sending: Option<(u32, Sending)>,
    /// What travels in the place of a note that has a short form. Checks and filters see the note in full.
    pub(crate) short: Option<Box<Note>>,
}

impl Envelope {
    /// Whether it asks for a copy of a chunk.
    pub fn is_fetch(&self) -> bool {
        self.message.custody().is_some_and(|request| request.fetch().is_some())
    }

    /// Whether it asks for a copy of `chunk`, alone or in a bundle.
    pub fn fetches(&self, chunk: &Address) -> bool {
        match self.message.custody() {
            Some(custody::Request::Fetch { address, .. }) => address == chunk,
            Some(custody::Request::FetchSpares { address, more }) => {
                address == chunk || more.contains(chunk)
            }
            _ => false,
        }
    }

    /// Whether it is part of a write or asks for a copy. Without these no chunk gets to a node.
    pub fn is_copy(&self) -> bool {
        self.kind == Kind::Write || self.is_fetch()
    }

    /// Whether it tells an elder of a member's request.
    pub fn is_member_request(&self) -> bool {
        self.message.note().is_some_and(|note| matches!(note.body, NoteBody::MemberRequest(_)))
    }
}

/// What a message is about: the name of its request or note.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum Kind {
    Ping,
    Map,
    FindNode,
    Entries,
    Contacts,
    Join,
    OwnVotes,
    Confirm,
    Read,
    Write,
    Custody,
    Ahead,
    Consensus,
    Report,
    Ready,
    MemberRequest,
    Suspect,
    Equivocation,
    Merge,
    Decided,
    Moved,
}

impl From<&Request> for Kind {
    fn from(request: &Request) -> Self {
        match request {
            Request::Ping | Request::Knock => Self::Ping,
            Request::Map { .. } | Request::VersionAges(_) => Self::Map,
            Request::FindNode(_) => Self::FindNode,
            Request::Entries { .. } | Request::Split(_) | Request::Refound { .. } => Self::Entries,
            Request::Contacts(_) | Request::Notices(_) => Self::Contacts,
            Request::Join(_) => Self::Join,
            Request::Publish(_) | Request::BringBack(_) => Self::MemberRequest,
            Request::OwnVotes => Self::OwnVotes,
            Request::Confirm { .. } | Request::Consent | Request::ConsentTo(_) => Self::Confirm,
            Request::Read { .. } | Request::ReadAs(_) => Self::Read,
            Request::Write { .. }
            | Request::Custody(
                custody::Request::Store { .. } | custody::Request::StoreVouched { .. },
            ) => Self::Write,
            Request::Custody(_) => Self::Custody,
            Request::Forward { request, .. } => Self::from(&Request::from(request.clone())),
        }
    }
}

impl From<&NoteBody> for Kind {
    fn from(body: &NoteBody) -> Self {
        match body {
            NoteBody::Ahead | NoteBody::Refounded(_) | NoteBody::Forked => Self::Ahead,
            NoteBody::Consensus(_) => Self::Consensus,
            NoteBody::Report(_) => Self::Report,
            NoteBody::Ready(_) => Self::Ready,
            NoteBody::MemberRequest(_) | NoteBody::Leaving => Self::MemberRequest,
            NoteBody::Suspect(_) | NoteBody::Withdrawn(_) => Self::Suspect,
            NoteBody::Equivocation(_) => Self::Equivocation,
            NoteBody::Merge => Self::Merge,
            NoteBody::Decided { .. } => Self::Decided,
            NoteBody::Moved(_) => Self::Moved,
        }
    }
}

/// An amount of traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    /// Calls, replies and notes.
    pub messages: u64,
    /// Their encoded bytes, without the transport's own.
    pub bytes: u64,
    /// The part of those that is chunks' content, not weighted.
    pub chunk_bytes: u64,
}

impl AddAssign for Count {
    fn add_assign(&mut self, other: Self) {
        self.messages += other.messages;
        self.bytes += other.bytes;
        self.chunk_bytes += other.chunk_bytes;
    }
}

impl Sub for Count {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            messages: self.messages - earlier.messages,
            bytes: self.bytes - earlier.bytes,
            chunk_bytes: self.chunk_bytes - earlier.chunk_bytes,
        }
    }
}

impl Sum for Count {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        let mut total = Self::default();
        counts.for_each(|count| total += count);
        total
    }
}

/// What has been sent, by kind. A cancelled transfer counts in full.
#[derive(Clone, Debug, Default)]
pub struct Traffic(pub BTreeMap<Kind, Count>);

impl Traffic {
    /// The traffic of one kind.
    pub fn of(&self, kind: Kind) -> Count {
        self.0.get(&kind).copied().unwrap_or_default()
    }

    /// The traffic of all kinds.
    pub fn total(&self) -> Count {
        self.0.values().copied().sum()
    }

    /// What has been added since `earlier`.
    #[must_use]
    pub fn since(&self, earlier: &Self) -> Self {
        Self(self.0.iter().map(|(kind, count)| (*kind, *count - earlier.of(*kind))).collect())
    }
}
