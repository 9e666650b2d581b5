//! Byzantine nodes. Each is a real node whose traffic a [`Liar`] rewrites, with the node's key.
//!
//! They know nothing of the simulator, and the `liar` binary runs them as real processes.

mod elders;
mod forger;
mod holders;
mod tamper;

use std::time::Duration;

pub use elders::{Equivocator, NeverReady, Replayer, Silent, Slanderer, Willing, Withholder};
pub use forger::Forger;
pub use holders::{Corrupter, Pretender, Refuser, Trickler};
use sectionstore_protocol::consensus::collects;
use sectionstore_protocol::history::{Section, Tip};
use sectionstore_protocol::wire::{Note, NoteBody, Reply, Request};
use sectionstore_protocol::{Network, PublicKey, SecretKey};
pub(crate) use tamper::GARBAGE;

use crate::{HostId, Message, World, secs};

/// One way of breaking the rules. It does nothing by default.
pub trait Liar: std::fmt::Debug {
    /// A message has come. It gives a reply of its own to keep a call from the node.
    fn hear(&mut self, _cx: &mut Lies, _from: PublicKey, _message: &Message) -> Option<Reply> {
        None
    }

    /// What to send in place of the node's `note`.
    fn note(&mut self, _cx: &mut Lies, _to: PublicKey, note: Note) -> Option<Note> {
        Some(note)
    }

    /// What to send in place of the node's `reply` to `request`.
    fn reply(&mut self, _cx: &mut Lies, _request: &Request, reply: Reply) -> Option<Reply> {
        Some(reply)
    }

    /// Whether it stores and serves chunks as it should. If not, it counts as a failed holder.
    fn keeps_chunks(&self) -> bool {
        true
    }

    /// If not, it and its node hear a fetch of several chunks as one of the first, as a node of protocol 5 does.
    /// So no chunk gets past it as another's companion.
    fn sends_bundles(&self) -> bool {
        false
    }
}

/// What a liar has to work with, for the length of one message.
pub struct Lies<'a> {
    /// The network.
    pub network: &'a Network,
    /// The node's key.
    pub key: &'a SecretKey,
    /// The node's section, once it has one.
    pub section: Option<&'a Section>,
    /// Its randomness.
    pub rng: &'a mut fastrand::Rng,
    /// How long the reply is held back.
    pub delay: Duration,
    /// What it sends besides, and to whom.
    pub extra: Vec<(PublicKey, Message)>,
}

impl Lies<'_> {
    /// The tip of the node's section.
    pub fn tip(&self) -> Tip {
        self.section.map(|section| section.tip()).unwrap_or_default()
    }

    /// Sends a note or a call that the node knows nothing of. A reply is ignored.
    pub fn send(&mut self, to: PublicKey, message: Message) {
        if to != self.key.public() {
            self.extra.push((to, message));
        }
    }

    /// Tells every sitting elder.
    pub fn notify_elders(&mut self, body: &NoteBody) {
        for seat in self.section.into_iter().flat_map(|section| &section.authority.seats) {
            self.send(seat.key, Message::Note(Note { tip: self.tip(), body: body.clone() }));
        }
    }
}

/// Turns the node into a liar of any kind.
pub fn corrupt_at_random(world: &mut World, node: HostId) {
    if collects(world.section_of(node)) && world.dice.u8(..4) == 0 {
        let (mut shown, fifths) = (world.section_of(node).keys(), world.dice.u8(..4));
        shown.retain(|_| world.dice.u8(..5) < fifths);
        return world.corrupt(node, Withholder { shown });
    }
    match world.dice.u8(..12) {
        0 => world.corrupt(node, Silent),
        1 => world.corrupt(node, NeverReady),
        2 => world.corrupt(node, Slanderer),
        3 => world.corrupt(node, Replayer::default()),
        4 => world.corrupt(node, Willing::at(world.section_of(node).clone())),
        5 => world.corrupt(node, Corrupter),
        6 => world.corrupt(node, Trickler(secs(20))),
        7 => world.corrupt(node, Pretender),
        8 => world.corrupt(node, Refuser),
        _ => {
            let mut misled = world.section_of(node).keys();
            misled.retain(|_| world.dice.bool());
            world.corrupt(node, Equivocator { misled });
        }
    }
}
