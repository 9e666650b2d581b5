//! Byzantine nodes. Each is a real node whose traffic a [`Liar`] rewrites, with the node's key.

use std::time::Duration;

use sectionstore_protocol::history::{Mark, Section};
use sectionstore_protocol::wire::{Call, Note, Reply, Request, Response};
use sectionstore_protocol::{Network, PublicKey, SecretKey};

use crate::Message;

/// One way of breaking the rules. It does nothing by default.
pub trait Liar: std::fmt::Debug {
    /// A call or a note has come. It gives an answer of its own to keep a call from the node.
    fn hear(&mut self, _cx: &mut Lies, _from: PublicKey, _message: &Message) -> Option<Response> {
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
}

/// What a liar has to work with, for the length of one message.
pub struct Lies<'a> {
    /// The network.
    pub network: &'a Network,
    /// The node's key.
    pub key: &'a SecretKey,
    /// The node's section, once it has one.
    pub section: Option<&'a Section>,
    /// The world's randomness.
    pub rng: &'a mut fastrand::Rng,
    /// How long the reply is held back.
    pub delay: Duration,
    pub(crate) extra: Vec<(PublicKey, Message)>,
}

impl Lies<'_> {
    /// The mark of the node's section.
    pub fn mark(&self) -> Mark {
        self.section.map(|section| section.mark()).unwrap_or_default()
    }

    /// Sends a note that the node knows nothing of.
    pub fn notify(&mut self, to: PublicKey, note: Note) {
        self.extra.push((to, Message::Note(note)));
    }

    /// Makes a call, and ignores its reply.
    pub fn call(&mut self, to: PublicKey, call: Call) {
        self.extra.push((to, Message::Call(call)));
    }
}
