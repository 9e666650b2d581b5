//! Fair queueing: which of the transfers of one priority moves its next piece.
//!
//! Sources take turns, and within a source its keys do. The next to go is the one that will have
//! had the fewest bytes once its shortest transfer has ended. So nobody gains by asking for little
//! at a time, or by making up keys: a transfer waits until each other source has had as many bytes
//! as it needs itself, and no longer.
//!
//! Turns are whole transfers and not pieces. Ten chunks for ten peers therefore end one by one, and
//! do not all run into their timeouts together. A short transfer still overtakes a long one.

use std::collections::BTreeMap;

use sectionstore_protocol::PublicKey;
use sectionstore_protocol::io::{Origin, Source};
use tokio::sync::oneshot;

/// What so many idle sources have had is remembered, and so many idle keys of each.
const MAX_IDLE: usize = 64;

/// Who began an exchange. Both of its frames count towards that party's share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Initiator {
    /// We ourselves, or a member of our section. Its key took an invite, so it is a source of its
    /// own, whoever shares its address or its relay.
    Member(PublicKey),
    /// An adult, for the lists and questions of repair. Those of all adults have one share. After a drop
    /// dozens ask for lists, and the one holder that asks for a chunk would wait until each has had as much.
    Lister(PublicKey),
    /// The same for a newcomer. Those have a small share apart, as an adult cannot repair before it has its lists.
    Newcomer(PublicKey),
    Stranger(Source, PublicKey),
}

impl Initiator {
    pub fn new(origin: Origin, is_member: bool) -> Self {
        match is_member {
            true => Self::Member(origin.key),
            false => Self::Stranger(origin.source(), origin.key),
        }
    }

    /// What all keys of one source have in common.
    fn source(self) -> Self {
        match self {
            Self::Member(_) | Self::Lister(_) | Self::Newcomer(_) => self,
            Self::Stranger(source, _) => Self::Stranger(source, PublicKey([0; 32])),
        }
    }
}

/// A transfer's next piece.
#[derive(Clone, Copy)]
pub struct TransferPiece {
    pub by: Initiator,
    pub bytes: usize,
    /// What remains of the transfer, with this piece.
    pub left: usize,
    /// The whole transfer.
    pub len: usize,
}

/// A piece that waits for its turn.
pub struct Waiter {
    pub piece: TransferPiece,
    /// Counts up.
    pub arrival: u64,
    /// None if its bytes have arrived already, and nobody will read them.
    pub grant: Option<oneshot::Sender<()>>,
}

impl Waiter {
    /// The order of one key's transfers.
    fn rank(&self) -> (usize, u64) {
        (self.piece.left, self.arrival)
    }
}

/// The pieces that wait, by source and then by key.
#[derive(Default)]
pub struct Turns(Fair<Fair<Vec<Waiter>>>);

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, waiter: Waiter) {
        let piece = waiter.piece;
        self.0.enter(piece.by.source(), piece).enter(piece.by, piece).push(waiter);
    }

    /// Takes the next piece whose transfer has not been cancelled.
    pub fn pop(&mut self) -> Option<Waiter> {
        let keys = self.0.flows.values_mut().flat_map(|source| source.queue.flows.values_mut());
        let is_wanted = |waiter: &Waiter| waiter.grant.as_ref().is_none_or(|it| !it.is_closed());
        keys.for_each(|key| key.queue.retain(is_wanted));
        self.0.take()
    }
}

trait Queue: Default {
    fn is_empty(&self) -> bool;
    /// What [`Self::take`] would give.
    fn peek(&self) -> Option<&Waiter>;
    fn take(&mut self) -> Option<Waiter>;
}

impl Queue for Vec<Waiter> {
    fn is_empty(&self) -> bool {
        self.is_empty()
    }

    fn peek(&self) -> Option<&Waiter> {
        self.iter().min_by_key(|waiter| waiter.rank())
    }

    fn take(&mut self) -> Option<Waiter> {
        let index = (0..self.len()).min_by_key(|index| self[*index].rank())?;
        Some(self.swap_remove(index))
    }
}

/// Queues that take turns.
#[derive(Default)]
struct Fair<Q> {
    flows: BTreeMap<Initiator, Flow<Q>>,
    /// The least that a waiting flow has been served. An idle flow cannot save up below it.
    level: u64,
}

#[derive(Default)]
struct Flow<Q> {
    /// In bytes, counted on from the level at which it began.
    served: u64,
    queue: Q,
}

impl<Q: Queue> Fair<Q> {
    /// The queue of `name`, to which `piece` is about to be added.
    fn enter(&mut self, name: Initiator, piece: TransferPiece) -> &mut Q {
        let is_new = !self.flows.contains_key(&name);
        if is_new && self.flows.values().filter(|flow| flow.queue.is_empty()).count() > MAX_IDLE {
            self.flows.retain(|_, flow| !flow.queue.is_empty());
        }
        // A transfer keeps its turn between pieces, or it would wait anew whenever its stream stalls.
        let credit = if piece.left < piece.len { piece.len as u64 } else { 0 };
        let flow = self.flows.entry(name).or_default();
        if flow.queue.is_empty() {
            flow.served = flow.served.max(self.level.saturating_sub(credit));
        }
        &mut flow.queue
    }

    fn next(&self) -> Option<(Initiator, &Waiter)> {
        let heads = self.flows.iter().filter_map(|(name, flow)| {
            let head = flow.queue.peek()?;
            Some(((flow.served.saturating_add(head.piece.left as u64), head.rank()), *name, head))
        });
        heads.min_by_key(|(order, ..)| *order).map(|(_, name, head)| (name, head))
    }
}

impl<Q: Queue> Queue for Fair<Q> {
    fn is_empty(&self) -> bool {
        self.flows.values().all(|flow| flow.queue.is_empty())
    }

    fn peek(&self) -> Option<&Waiter> {
        self.next().map(|(_, head)| head)
    }

    fn take(&mut self) -> Option<Waiter> {
        let (name, _) = self.next()?;
        let waiting = self.flows.values().filter(|flow| !flow.queue.is_empty());
        self.level = self.level.max(waiting.map(|flow| flow.served).min()?);
        let flow = self.flows.get_mut(&name)?;
        flow.queue.take().inspect(|waiter| flow.served += waiter.piece.bytes as u64)
    }
}
