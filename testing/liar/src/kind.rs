//! The liars that can be asked for by name.

use sectionstore_protocol::PublicKey;
use sectionstore_protocol::crypto::Ed25519;
use sectionstore_protocol::history::Section;
use sectionstore_protocol::wire::Note;
use sectionstore_sim::liar::{self, Equivocator, Liar, Lies};
use sectionstore_sim::secs;

/// A way of lying. The first six show only in an elder.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Kind {
    /// Votes one way to half of the elders, and another way to the rest
    Equivocator,
    /// Answers probes, but never votes, reports or confirms
    Silent,
    /// As a collector, keeps the others' votes to itself
    Withholder,
    /// Never says that it is ready for a handover or a split
    NeverReady,
    /// Finds every member unreachable
    Slanderer,
    /// Sends old notes and joins again
    Replayer,
    /// Confirms its first generation for ever, gives a receipt for anything and serves no chunk
    Willing,
    /// Flips a bit in whatever it sends of a chunk
    Corrupter,
    /// Takes 20 s over sending any of a chunk
    Trickler,
    /// Gives receipts and lists chunks, but never produces one
    Pretender,
    /// Answers probes, but refuses all that is about chunks
    Refuser,
    /// Forges, swaps and replays every signed field, and a chunk's bytes and slices
    Forger,
}

impl Kind {
    /// A liar that begins in `section`.
    pub fn liar(self, section: &Section) -> Box<dyn Liar> {
        match self {
            Self::Equivocator => Box::new(MisleadsHalf),
            Self::Silent => Box::new(liar::Silent),
            Self::Withholder => Box::new(liar::Withholder::default()),
            Self::NeverReady => Box::new(liar::NeverReady),
            Self::Slanderer => Box::new(liar::Slanderer),
            Self::Replayer => Box::new(liar::Replayer::default()),
            Self::Willing => Box::new(liar::Willing::at(section.clone())),
            Self::Corrupter => Box::new(liar::Corrupter),
            Self::Trickler => Box::new(liar::Trickler(secs(20))),
            Self::Pretender => Box::new(liar::Pretender),
            Self::Refuser => Box::new(liar::Refuser),
            Self::Forger => Box::new(liar::Forger::new(&Ed25519)),
        }
    }
}

/// Misleads every other seat, whoever has it. So two in one section collude without a word.
#[derive(Debug)]
struct MisleadsHalf;

impl Liar for MisleadsHalf {
    fn note(&mut self, cx: &mut Lies, to: PublicKey, note: Note) -> Option<Note> {
        let misled = cx.section?.authority.seats.iter().step_by(2).map(|seat| seat.key).collect();
        Equivocator { misled }.note(cx, to, note)
    }
}
