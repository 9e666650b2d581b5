//! Drives one node or client through its tape, with the fuzzer's messages in between.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sectionstore_protocol::history::Change;
use sectionstore_protocol::io::{CallError, CallId, NetOp, Origin, RequestId, earliest};
use sectionstore_protocol::wire::{Call, Note, Reply};
use sectionstore_protocol::{PublicKey, Time, codec};
use sectionstore_sim::{Disk, Input, Kind, Machine, Message, millis};
use serde::{Deserialize, Serialize};

use crate::stage::{Heard, Tape};

/// After a byte that picks the scene, an input is a row of these. A number picks a liar.
#[derive(Serialize, Deserialize)]
pub enum Step {
    /// So many honest messages.
    Play(u8),
    /// So many quarters of a second.
    Wait(u8),
    Call(u8, Call),
    Note(u8, Note),
    /// To the call with this number among those that are open.
    Reply(u8, Reply),
    /// To an open call of the kind that the next message on the tape has, in place of that.
    Swap(Reply),
    /// The lying elder makes a draft with the right hashes, and proposes it in this round.
    Propose(u32, Change),
    /// The node's owner asks it to leave.
    Leave,
}

/// For every message on a tape, an input in which the fuzzer sends it, and the tape goes on.
pub fn seeds<'a>(tapes: impl Iterator<Item = &'a Tape>) -> Vec<Vec<u8>> {
    let seed = |scene: u8, before: u8, heard: &Heard| {
        let step = match heard.message.clone() {
            Message::Call(call) => Step::Call(0, call),
            Message::Note(note) => Step::Note(0, note),
            Message::Reply(reply) => Step::Swap(reply),
        };
        codec::encode(&(scene, Step::Play(before), step, Step::Play(4), Step::Wait(1)))
    };
    // The fixtures have the variants that no tape has, such as the proof of a fork.
    fn all<T: serde::de::DeserializeOwned>(names: [&str; 2]) -> impl Iterator<Item = T> {
        names.into_iter().flat_map(crate::formats::samples).map(|it| codec::decode(&it).unwrap())
    }
    let rare = (all(["calls", "abroad-calls"]).map(|call| Step::Call(0, call)))
        .chain(all(["notes", "notes-5"]).map(|note| Step::Note(0, note)))
        .chain(all(["replies", "replies-5"]).map(|reply| Step::Reply(0, reply)))
        .map(|step| codec::encode(&(0_u8, Step::Play(0), step, Step::Play(4), Step::Wait(1))));
    (0..)
        .zip(tapes)
        .flat_map(|(scene, tape)| (0..).zip(tape).map(move |(at, heard)| seed(scene, at, heard)))
        .chain(rare)
        .collect()
}

pub struct Replay<'a> {
    pub machine: Machine,
    disk: Option<Disk>,
    tape: &'a [Heard],
    now: Time,
    /// Each with its callee, kind and deadline.
    calls: BTreeMap<CallId, (PublicKey, Kind, Time)>,
    unanswered: BTreeSet<RequestId>,
    requests: u64,
}

impl<'a> Replay<'a> {
    pub fn new(machine: Machine, disk: Option<Disk>, tape: &'a [Heard]) -> Self {
        let (now, calls, unanswered, requests) = Default::default();
        let mut replay = Self { machine, disk, tape, now, calls, unanswered, requests };
        replay.drain();
        replay
    }

    /// Takes the steps that need no liar.
    pub fn take(&mut self, step: Step) {
        match step {
            Step::Play(count) => (0..count).for_each(|_| self.play(None)),
            Step::Swap(reply) => self.play(Some(Message::Reply(reply))),
            Step::Wait(quarters) => self.wait(self.now + millis(250) * quarters.into()),
            Step::Reply(number, reply) => {
                if let Some(&id) = self.calls.keys().nth(number.into()) {
                    self.end_call(id, Ok(reply));
                }
            }
            Step::Leave => self.handle(Input::Leave),
            Step::Call(..) | Step::Note(..) | Step::Propose(..) => {}
        }
    }

    fn play(&mut self, instead: Option<Message>) {
        let Some(heard) = self.tape.split_off_first() else { return };
        self.wait(Time(heard.at));
        match instead.unwrap_or_else(|| heard.message.clone()) {
            Message::Call(call) => self.call(heard.from, call),
            Message::Note(note) => self.handle(Input::Note(heard.from, note)),
            Message::Reply(reply) => {
                // The machine draws other random numbers than it did, so it may have asked another.
                let alike = self.calls.iter().filter(|(_, (_, kind, _))| *kind == heard.kind);
                if let Some((&id, _)) = alike.min_by_key(|(_, (to, ..))| *to != heard.from) {
                    self.end_call(id, Ok(reply));
                }
            }
        }
    }

    pub fn call(&mut self, key: PublicKey, call: Call) {
        self.requests += 1;
        self.unanswered.insert(RequestId(self.requests));
        self.handle(Input::Request(RequestId(self.requests), Origin { key, ip: None }, call));
    }

    fn end_call(&mut self, id: CallId, result: Result<Reply, CallError>) {
        self.calls.remove(&id);
        self.handle(Input::Result(id, result));
    }

    /// The clock jumps, which is quicker than waking for every timer, and just as legal.
    fn wait(&mut self, until: Time) {
        const MOST_TURNS: usize = 1000;
        self.now = self.now + (until - self.now).min(Duration::from_secs(64));
        for _ in 0..MOST_TURNS {
            let first = self.calls.iter().map(|(id, (.., deadline))| (*deadline, *id)).min();
            if !self.now.reached(earliest([first.map(|f| f.0), self.machine.poll_timeout()])) {
                return;
            }
            match first.filter(|(deadline, _)| *deadline <= self.now) {
                Some((_, id)) => self.end_call(id, Err(CallError::TimedOut)),
                None => self.handle(Input::Timeout),
            }
        }
        panic!("a timeout never moves on");
    }

    pub fn handle(&mut self, input: Input) {
        self.machine.handle(self.now, input);
        self.drain();
    }

    fn drain(&mut self) {
        while let (Machine::Node(node), Some(disk)) = (&mut self.machine, &mut self.disk)
            && let Some((id, op)) = node.poll_disk()
        {
            node.handle_disk(self.now, id, disk.execute(op));
        }
        while let Some(op) = self.machine.poll_net() {
            match op {
                NetOp::Call { id, to, call, timeout } => {
                    self.calls.insert(id, (to.key, Kind::from(&call.request), self.now + timeout));
                }
                NetOp::Cancel(id) => _ = self.calls.remove(&id),
                NetOp::Reply { id, .. } => assert!(self.unanswered.remove(&id), "a second reply"),
                NetOp::Notify { .. } => {}
            }
        }
    }
}
