//! A client, with the test in the place of all nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crate::chunk::Chunk;
use crate::client::{Client, OpOutcome, WriteError, WriteProof};
use crate::history::{Certified, Change, Observation, Section};
use crate::io::{CallError, CallId, CallResult, NetOp};
use crate::map::Correction;
use crate::testing::Cast;
use crate::wire::{Confirmation, Receipt, Refusal, Reply, Request, Response};
use crate::{Address, Params, Peer, PublicKey, Ticket, Time};

const ROUND_TRIP: Duration = Duration::from_millis(10);

/// What a node answers, or none if it hangs.
pub type Answer = Option<Reply>;

/// One section with seven elders, so that f is 2 and a quorum is 5.
pub struct World {
    pub cast: Cast,
    pub section: Section,
    pub steps: Vec<Arc<Certified>>,
    /// Who has which chunk.
    pub copies: BTreeSet<(PublicKey, Address)>,
    pub now: Time,
    pub client: Client,
    results: BTreeMap<(Time, CallId), CallResult>,
}

impl World {
    pub fn new(adults: u32) -> Self {
        Self::with_chunks_of(1, adults)
    }

    pub fn with_chunks_of(chunk_kib: u16, adults: u32) -> Self {
        Self::with(Params { spares: 2, chunk_kib, ..Params::default() }, adults)
    }

    pub fn with(params: Params, adults: u32) -> Self {
        let least = params.copies().try_into().unwrap();
        let params = Params { elders: 7, split_at: least, merge_at: least, ..params };
        let mut cast = Cast::new(params);
        let (_, section) = cast.grow(&Section::genesis(&cast.network), 1..adults);
        let peers = section.keys().into_iter().map(|key| Peer { key, reach: Arc::default() });
        let ticket = Ticket { peers: peers.collect(), ..cast.ticket() };
        let (steps, copies, now, results) = Default::default();
        let client = Client::new(now, cast.network.clone(), &ticket, None, [1; 32]);
        let mut world = Self { cast, section, steps, copies, now, client, results };
        let ready = world.cast.ready(&world.section, &world.section.due_handover(&params).unwrap());
        world.decide(Change::Handover { ready });
        world
    }

    /// The section moves on, to its last child if it splits.
    pub fn decide(&mut self, change: Change) {
        let (entry, mut next) = self.cast.decide(&self.section, change);
        self.steps.extend(entry.header().is_step().then_some(entry.certified));
        self.section = next.pop().unwrap();
    }

    pub fn remove(&mut self, members: &[(Address, PublicKey)]) {
        let observations =
            Vec::from_iter(members.iter().map(|(at, _)| Observation::Unreachable(*at)));
        self.decide(self.cast.find(&self.section, &observations));
    }

    /// A chunk in the upper half of the address space, which differs for each `number`.
    pub fn chunk(&self, number: usize) -> (Address, Chunk) {
        let all = (0..=u8::MAX).map(|byte| (Address::of_chunk(&[byte]), vec![byte].into()));
        let (address, bytes) = all.filter(|(address, _)| address.bit(0)).nth(number).unwrap();
        (address, Chunk { stamp: self.cast.grant().stamp(&self.cast.network, address), bytes })
    }

    /// The holders of chunk 0.
    pub fn holders(&self) -> Vec<(Address, PublicKey)> {
        self.section.holders(&self.chunk(0).0)
    }

    pub fn begin(&mut self, number: usize) {
        let (address, chunk) = self.chunk(number);
        self.client.write(self.now, address, chunk, Default::default());
    }

    /// Writes chunk 0.
    pub fn write(
        &mut self,
        answer: impl FnMut(&mut Self, PublicKey, Request) -> Answer,
    ) -> Result<WriteProof, WriteError> {
        self.begin(0);
        self.run(answer)
    }

    /// Runs until a write ends. Whatever the test, a write that is saved must have a sound proof.
    pub fn run(
        &mut self,
        mut answer: impl FnMut(&mut Self, PublicKey, Request) -> Answer,
    ) -> Result<WriteProof, WriteError> {
        for _ in 0..20_000 {
            while let Some(op) = self.client.poll_net() {
                match op {
                    NetOp::Call { id, to, call, timeout } => {
                        let result = answer(self, to.key, call.request);
                        let at = self.now + if result.is_some() { ROUND_TRIP } else { timeout };
                        self.results.insert((at, id), result.ok_or(CallError::TimedOut));
                    }
                    NetOp::Cancel(id) => self.results.retain(|(_, call), _| *call != id),
                    NetOp::Reply { .. } | NetOp::Notify { .. } => unreachable!("it is no node"),
                }
            }
            if let Some((_, OpOutcome::Written(result))) = self.client.poll_done() {
                return result.inspect(|proof| proof.verify(&self.cast.network).unwrap());
            }
            let due = self.client.poll_timeout().expect("a write has a timer");
            if let Some(first) = self.results.first_entry().filter(|first| first.key().0 <= due) {
                let ((at, id), result) = first.remove_entry();
                self.now = at;
                self.client.handle_reply(at, id, result);
            } else {
                self.now = self.now.max(due);
                self.client.handle_timeout(self.now);
            }
        }
        panic!("the write does not end");
    }

    pub fn reply(&self, response: Response) -> Answer {
        Some(Reply { tip: self.section.tip(), response })
    }

    /// What an honest node answers.
    pub fn honest(&mut self, node: PublicKey, request: Request) -> Answer {
        let (network, key) = (&self.cast.network, self.cast.secret(&node));
        let response = match request {
            Request::Map { .. } => Response::Map(Correction {
                steps: self.steps.clone(),
                section: Some(self.section.clone()),
                contacts: Vec::new(),
            }),
            Request::Write { address, nonce, chunk } => {
                self.copies.extend(chunk.map(|_| (node, address)));
                if self.copies.contains(&(node, address)) {
                    Response::Receipt(network.sign(key, &Receipt { address, nonce }))
                } else {
                    Response::Lacks { room: 1 << 40, makes_room: false, in_outage: false }
                }
            }
            Request::Confirm { nonce } => {
                let slot = self.section.slot();
                Response::Confirmed(network.sign(key, &Confirmation { slot, nonce }))
            }
            _ => Response::Refused(Refusal::Nonsense),
        };
        self.reply(response)
    }
}
