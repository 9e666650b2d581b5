//! The reads that wait for their turn.
//!
//! Each [`Flow`] has a line of its own, and the line whose first read is due earliest goes first. A read is due later
//! the higher its flow's rank is *now*, so a crawler's first requests fall back as soon as it makes more. As the handicap
//! is bounded, no read waits for ever.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use super::usage::{Flow, Rank};
use super::window::Lane;

/// For each step of rank. So a reader overtakes one who is twice as heavy and has waited for less than 2.8 s.
const HANDICAP: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Load {
    pub reads: usize,
    pub bytes: usize,
}

struct Read {
    came: Instant,
    bytes: usize,
    grant: oneshot::Sender<Lane>,
}

struct Line {
    rank: Rank,
    /// By their numbers.
    reads: BTreeMap<u64, Read>,
    bytes: usize,
}

impl Line {
    /// When its first read is due, and that read's number.
    fn due(&self) -> Option<(Instant, u64)> {
        let (number, read) = self.reads.first_key_value()?;
        Some((read.came + HANDICAP * self.rank.0.into(), *number))
    }
}

#[derive(Default)]
pub(super) struct Queue {
    lines: HashMap<Flow, Line>,
    /// For each [`Lane`], its lines by when they are due.
    order: [BTreeSet<((Instant, u64), Flow)>; 2],
    /// What a new request may have to wait for.
    by_rank: BTreeMap<Rank, Load>,
    numbered: u64,
}

impl Queue {
    /// Gives the read's number.
    pub fn push(
        &mut self,
        flow: Flow,
        rank: Rank,
        bytes: usize,
        grant: oneshot::Sender<Lane>,
    ) -> u64 {
        self.numbered += 1;
        let mut line = self.take(flow).unwrap_or(Line { rank, reads: BTreeMap::new(), bytes: 0 });
        line.reads.insert(self.numbered, Read { came: Instant::now(), bytes, grant });
        self.put(flow, Line { rank, bytes: line.bytes + bytes, ..line });
        self.numbered
    }

    pub fn rerank(&mut self, flow: Flow, rank: Rank) {
        if let Some(line) = self.take(flow) {
            self.put(flow, Line { rank, ..line });
        }
    }

    /// Whose read is next in `lane`.
    pub fn first(&self, lane: Lane) -> Option<Flow> {
        self.order[lane as usize].first().map(|(_, flow)| *flow)
    }

    pub fn pop(&mut self, lane: Lane) -> Option<(Flow, usize, oneshot::Sender<Lane>)> {
        let ((_, number), flow) = *self.order[lane as usize].first()?;
        self.take_read(flow, number).map(|read| (flow, read.bytes, read.grant))
    }

    pub fn remove(&mut self, flow: Flow, number: u64) {
        self.take_read(flow, number).expect("a read waits until it gets its turn");
    }

    /// What waits at about this `rank` or a lower one.
    pub fn ahead_of(&self, rank: Rank) -> Load {
        let about = Some(Rank(rank.0 + 1)).filter(|next| next.lane() == rank.lane());
        self.by_rank.range(..=about.unwrap_or(rank)).fold(Load::default(), |sum, (_, load)| Load {
            reads: sum.reads + load.reads,
            bytes: sum.bytes + load.bytes,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.lines.values().map(|line| line.bytes).sum()
    }

    fn take_read(&mut self, flow: Flow, number: u64) -> Option<Read> {
        let mut line = self.take(flow)?;
        let read = line.reads.remove(&number).inspect(|read| line.bytes -= read.bytes);
        self.put(flow, line);
        read
    }

    /// A line is taken out for each change, and then [put](Self::put) back.
    fn take(&mut self, flow: Flow) -> Option<Line> {
        let line = self.lines.remove(&flow)?;
        self.order[line.rank.lane() as usize].remove(&(line.due()?, flow));
        self.count(flow, &line, |sum, part| *sum -= part);
        Some(line)
    }

    fn put(&mut self, flow: Flow, line: Line) {
        let Some(due) = line.due() else { return };
        self.order[line.rank.lane() as usize].insert((due, flow));
        self.count(flow, &line, |sum, part| *sum += part);
        self.lines.insert(flow, line);
    }

    fn count(&mut self, flow: Flow, line: &Line, change: fn(&mut usize, usize)) {
        // A large download reads as far ahead as it may, so refusing others would not shorten its line.
        if flow.kind.opens() || line.rank.lane() == Lane::Light {
            let load = self.by_rank.entry(line.rank).or_default();
            change(&mut load.reads, line.reads.len());
            change(&mut load.bytes, line.bytes);
        }
    }
}
