//! The write-ahead log, and all that waits for it.
//!
//! Every message that could carry this elder's signature goes through here. They leave in order,
//! and each only when all the records that led to it are on disk. So after a crash the elder never
//! contradicts a vote that someone has seen.

use std::collections::VecDeque;

use super::collector::collects;
use crate::PublicKey;
use crate::consensus::{Logged, Message};
use crate::disk::{DiskOp, Record};
use crate::history::Entry;
use crate::io::{Context, DiskId};
use crate::wire::NoteBody;

enum Held {
    Message { to: Vec<PublicKey>, message: Message },
    Decision(Entry),
}

/// Records on their way to the disk.
#[derive(Default)]
pub struct Log {
    /// Others' votes need not be durable until one of ours depends on them.
    unwritten: Vec<Record>,
    /// The appends under way, oldest first, each with what waits for it.
    appends: VecDeque<(DiskId, Vec<Held>)>,
    decision: Option<Entry>,
}

impl Log {
    /// Adds a record to the next append.
    pub fn record(&mut self, logged: Logged) {
        self.unwritten.push(Record::Vote(logged));
    }

    /// Starts to write the records so far.
    pub fn sync(&mut self, cx: &mut Context) {
        if !self.unwritten.is_empty() {
            let id = cx.out.disk(DiskOp::Append(std::mem::take(&mut self.unwritten)));
            self.appends.push_back((id, Vec::new()));
        }
    }

    /// Sends a message to the other elders that `wanted` picks, once all appends are durable.
    pub fn send(
        &mut self,
        cx: &mut Context,
        message: Message,
        wanted: impl Fn(&PublicKey) -> bool,
    ) {
        let seated = cx.section.authority.seats.iter().map(|seat| seat.key);
        let own = cx.key.public();
        let to = seated.filter(|key| *key != own && wanted(key)).collect();
        self.hold(cx, Held::Message { to, message });
    }

    /// Releases a decision, whose certificate may hold our precommit, once all appends are durable.
    pub fn decide(&mut self, cx: &mut Context, entry: Entry) {
        self.hold(cx, Held::Decision(entry));
    }

    /// The decision, once it may be made known.
    pub fn take_decision(&mut self) -> Option<Entry> {
        self.decision.take()
    }

    /// Ends a slot. Its votes still go out, late, as they show that this elder is not silent.
    pub fn close_slot(&mut self) {
        self.unwritten.clear();
        self.decision = None;
        for (_, held) in &mut self.appends {
            held.retain(|held| matches!(held, Held::Message { message: Message::Votes(_), .. }));
        }
    }

    /// Whether an append is under way.
    pub fn is_syncing(&self) -> bool {
        !self.appends.is_empty()
    }

    /// Whether `id` is one of the appends.
    pub fn awaits(&self, id: DiskId) -> bool {
        self.appends.iter().any(|(append, _)| *append == id)
    }

    /// The append `id` is durable, and with it every earlier one.
    pub fn handle_durable(&mut self, cx: &mut Context, id: DiskId) {
        while let Some((_, held)) = self.appends.pop_front_if(|(append, _)| *append <= id) {
            held.into_iter().for_each(|held| self.release(cx, held));
        }
    }

    fn hold(&mut self, cx: &mut Context, held: Held) {
        match self.appends.back_mut() {
            Some((_, waiting)) => waiting.push(held),
            None => self.release(cx, held),
        }
    }

    fn release(&mut self, cx: &mut Context, held: Held) {
        match held {
            Held::Message { to, message } => {
                // An elder that is an entry behind lacks a new term's seats, and must yet be able to show us our votes.
                let is_needed = cx.section.authority.since == cx.section.generation
                    && matches!(message, Message::Votes(_));
                let is_known = !to.is_empty() && collects(cx.section) && !is_needed;
                let short = is_known.then(|| message.shortened(&cx.section.authority));
                let message = short.flatten().unwrap_or(message);
                to.into_iter().for_each(|key| cx.notify(key, NoteBody::Consensus(message.clone())));
            }
            Held::Decision(entry) => self.decision = Some(entry),
        }
    }
}
