//! Liars about the history.

use std::collections::BTreeSet;

use sectionstore_protocol::consensus::Proposal;
use sectionstore_protocol::history::{
    Change, Observation, Report, Section, SignedVote, Vote, VoteKind,
};
use sectionstore_protocol::wire::{
    Confirmation, Note, NoteBody, Receipt, Reply, Request, Response,
};
use sectionstore_protocol::{PublicKey, consensus};

use super::{Liar, Lies};
use crate::Message;

/// Tells the `misled` elders another story than the rest: it proposes the empty entry to them and
/// votes for that. It precommits as soon as it prevotes. Several with the same victims collude.
#[derive(Debug)]
pub struct Equivocator {
    /// Who hears the second story.
    pub misled: BTreeSet<PublicKey>,
}

impl Liar for Equivocator {
    fn note(&mut self, cx: &mut Lies, to: PublicKey, note: Note) -> Option<Note> {
        let (section, misled) = (cx.section?, self.misled.contains(&to));
        let NoteBody::Consensus(message) = note.body else {
            return Some(note).filter(|n| !misled || !matches!(n.body, NoteBody::Decided { .. }));
        };
        let empty = section.draft(cx.network, Change::empty().into()).ok()?;
        let message = match message {
            consensus::Message::Proposal(Proposal { round, .. }) if misled => {
                consensus::Message::Proposal(Proposal::new(cx.network, cx.key, round, empty))
            }
            consensus::Message::Votes(votes) => {
                let mut vote = votes.iter().find(|signed| signed.voter == cx.key.public())?.vote;
                if misled {
                    vote.value = Some(empty.header.hash()).filter(|hash| Some(*hash) != vote.value);
                }
                let sign = |kind| SignedVote::new(cx.network, cx.key, Vote { kind, ..vote });
                consensus::Message::Votes([VoteKind::Prevote, VoteKind::Precommit].map(sign).into())
            }
            other => other,
        };
        Some(Note { body: NoteBody::Consensus(message), ..note })
    }
}

/// Answers probes and says "ready", but never votes, reports or confirms.
#[derive(Debug)]
pub struct Silent;

impl Liar for Silent {
    fn note(&mut self, _: &mut Lies, _: PublicKey, note: Note) -> Option<Note> {
        Some(note).filter(|note| !matches!(note.body, NoteBody::Consensus(_) | NoteBody::Report(_)))
    }

    fn reply(&mut self, _: &mut Lies, request: &Request, reply: Reply) -> Option<Reply> {
        Some(reply).filter(|_| !matches!(request, Request::Confirm { .. } | Request::OwnVotes))
    }
}

/// Proposes and votes, but passes others' votes and decided entries on only to the `shown`. So as a collector it
/// keeps a quorum to itself, or to a few.
#[derive(Debug, Default)]
pub struct Withholder {
    /// Who is told all.
    pub shown: BTreeSet<PublicKey>,
}

impl Liar for Withholder {
    fn note(&mut self, cx: &mut Lies, to: PublicKey, note: Note) -> Option<Note> {
        let is_withheld = match &note.body {
            NoteBody::Consensus(consensus::Message::Votes(votes)) => {
                votes.iter().any(|signed| signed.voter != cx.key.public())
            }
            body => matches!(body, NoteBody::Decided { .. } | NoteBody::Ahead),
        };
        Some(note).filter(|_| !is_withheld || self.shown.contains(&to))
    }
}

/// Never says "ready".
#[derive(Debug)]
pub struct NeverReady;

impl Liar for NeverReady {
    fn note(&mut self, _: &mut Lies, _: PublicKey, note: Note) -> Option<Note> {
        Some(note).filter(|note| !matches!(note.body, NoteBody::Ready(_)))
    }
}

/// Every so often, tells the elders that it suspects everyone and finds everyone unreachable.
#[derive(Debug)]
pub struct Slanderer;

impl Liar for Slanderer {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let section = cx.section.filter(|_| message.request() == Some(&Request::Ping))?;
        let everyone = || section.members.keys().copied().take(Report::MAX_OBSERVATIONS);
        let observations: BTreeSet<_> = everyone().map(Observation::Unreachable).collect();
        cx.notify_elders(&NoteBody::Suspect(everyone().collect()));
        cx.notify_elders(&NoteBody::Report(Report::new(
            cx.network,
            cx.key,
            section.slot(),
            observations,
        )));
        None
    }
}

/// Keeps the notes and joins that it hears, and sends them on much later as its own: some as they
/// were, and some marked as current.
#[derive(Default)]
pub struct Replayer {
    heard: Vec<Message>,
}

impl Replayer {
    /// When it has this many, a new one takes the place of a random one.
    const MEMORY: usize = 512;
    /// For each probe that it answers. It does not replay on notes, or two would feed each other.
    const REPLAYS: usize = 4;

    fn replay(&self, cx: &mut Lies) -> Option<()> {
        let mut message = cx.rng.choice(&self.heard)?.clone();
        if let (Message::Note(note), true) = (&mut message, cx.rng.bool()) {
            note.tip = cx.tip();
        }
        let seats = cx.section?.authority.seats.iter();
        seats.for_each(|seat| cx.send(seat.key, message.clone()));
        Some(())
    }
}

impl std::fmt::Debug for Replayer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Replayer")
    }
}

impl Liar for Replayer {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        if message.request() == Some(&Request::Ping) {
            (0..Self::REPLAYS).try_for_each(|_| self.replay(cx))?;
        } else if message.note().is_some() || matches!(message.request(), Some(Request::Join(_))) {
            if self.heard.len() == Self::MEMORY {
                self.heard.swap_remove(cx.rng.usize(..Self::MEMORY));
            }
            self.heard.push(message.clone());
        }
        None
    }
}

/// To clients it stays at one generation, however old that gets. It confirms that generation,
/// gives a receipt for anything, and says that it has no chunk.
pub struct Willing(Section);

impl Willing {
    /// One that stays at `section`.
    pub fn at(section: Section) -> Self {
        Self(section)
    }
}

impl std::fmt::Debug for Willing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Willing at {:?}", self.0.tip())
    }
}

impl Liar for Willing {
    fn hear(&mut self, cx: &mut Lies, _: PublicKey, message: &Message) -> Option<Reply> {
        let section = &self.0;
        let response = match *message.request()? {
            Request::Confirm { nonce } => {
                let confirmation = Confirmation { slot: section.slot(), nonce };
                Response::Confirmed(cx.network.sign(cx.key, &confirmation))
            }
            Request::Write { address, nonce, .. } => {
                Response::Receipt(cx.network.sign(cx.key, &Receipt { address, nonce }))
            }
            Request::Read { .. } => Response::Absent,
            _ => return None,
        };
        Some(Reply { tip: section.tip(), response })
    }

    fn keeps_chunks(&self) -> bool {
        false
    }
}
