//! How long a new request may be expected to wait before it is refused.
//!
//! The queue that a burst or a stall leaves drains by itself, and a person would rather wait than be refused. So people
//! may wait for long. But if they ask for more than the capacity and go on doing so, a long queue serves nobody more. Then
//! patience is *worn out*, until nobody has been refused for a while.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::window::Lane;

/// For people: when it is worn out, and otherwise. The last is as long as a request may wait for its headers. Who has
/// just read something else gets half of the first, so that a crawl at very many addresses is refused before people are.
const LIGHT: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(20));
/// For heavy readers: beside people, and otherwise. The first is well below their handicap against a school.
const HEAVY: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(10));
/// People's queue wears patience out if it is too long for this time, and does not shrink by a quarter.
const STANDS_FOR: Duration = Duration::from_secs(6);
/// A flood does so at once: in each of so many steps, newcomers have asked for more than was served.
const FLOOD: (usize, Duration) = (4, Duration::from_millis(200));
/// And in all for so many times as much. A milder overload must last.
const FLOOD_FACTOR: f64 = 1.65;
/// With an excess of fewer reads than this, in one step or in all, that may be chance or a slow start.
const CHANCE: (f64, f64) = (5.0, 45.0);
/// An overload is over once no person has been refused for this long.
const OVER_AFTER: Duration = Duration::from_secs(2);
/// Heavy readers' popular requests that are let in despite the queue: one in this time, and so many at once. A fast crawl
/// of few files is all popular, and its waiting requests would take every connection and most of the memory.
const FAVOURS: (Duration, u32) = (Duration::from_millis(10), 100);

#[derive(Clone, Copy, Default)]
struct Step {
    reads: usize,
    asked_bytes: usize,
    served_bytes: usize,
}

impl Step {
    fn factor(self) -> f64 {
        self.asked_bytes as f64 / self.served_bytes as f64
    }

    fn excess_reads(self) -> f64 {
        (self.reads as f64 * (1.0 - 1.0 / self.factor())).max(0.0)
    }
}

pub(super) struct Patience {
    step: Step,
    step_began: Instant,
    /// The latest steps, as long as they may be a flood's.
    flooded: VecDeque<Step>,
    /// Since when people's queue has stood, and the most bytes that it has had.
    standing: Option<(Instant, usize)>,
    /// When the overload last showed.
    worn_out: Option<Instant>,
    refused: Option<Instant>,
    /// The favours so far are those of the time until then.
    favoured_until: Instant,
}

impl Patience {
    pub fn new() -> Self {
        let (step, flooded, standing, worn_out, refused) = Default::default();
        let now = Instant::now();
        Self { step, step_began: now, flooded, standing, worn_out, refused, favoured_until: now }
    }

    pub fn of(&self, lane: Lane, is_newcomer: bool, is_beside_people: bool) -> Duration {
        match lane {
            Lane::Light if self.is_worn_out() => LIGHT.0 / if is_newcomer { 1 } else { 2 },
            Lane::Light => LIGHT.1,
            Lane::Heavy if self.is_worn_out() => Duration::ZERO,
            Lane::Heavy if is_beside_people => HEAVY.0,
            Lane::Heavy => HEAVY.1,
        }
    }

    /// Whether one more of the [`FAVOURS`] can be done.
    pub fn grants_favour(&mut self) -> bool {
        let now = Instant::now();
        let until = self.favoured_until.max(now) + FAVOURS.0;
        let is_granted = until - now <= FAVOURS.0 * FAVOURS.1;
        if is_granted {
            self.favoured_until = until;
        }
        is_granted
    }

    pub fn is_worn_out(&self) -> bool {
        self.worn_out.is_some_and(|then| then.elapsed() < OVER_AFTER)
    }

    pub fn has_refused_people(&self) -> bool {
        self.refused.is_some_and(|then| then.elapsed() < OVER_AFTER)
    }

    /// A read is asked for, while newcomers and other people have to wait so long. Only a newcomer's bytes count towards a flood: a crawler
    /// is none after its first request, and will not hold people up.
    pub fn note_asked(
        &mut self,
        newcomers_bytes: Option<usize>,
        [newcomers_wait, wait]: [Duration; 2],
        queued_bytes: usize,
    ) {
        let now = Instant::now();
        if now - self.step_began >= FLOOD.1 {
            self.step_began = now;
            let (is_flood, has_stood) = (self.end_step(), self.has_stood(wait, queued_bytes));
            if is_flood && newcomers_wait > 2 * LIGHT.0 || has_stood {
                self.worn_out = Some(now);
            }
        }
        if let Some(bytes) = newcomers_bytes {
            self.step.reads += 1;
            self.step.asked_bytes += bytes;
        }
    }

    pub fn note_served(&mut self, bytes: usize) {
        self.step.served_bytes += bytes;
    }

    /// A light reader has been refused.
    pub fn note_refused(&mut self) {
        self.refused = Some(Instant::now());
        if self.is_worn_out() {
            self.worn_out = self.refused;
        }
    }

    /// Says whether there is a flood.
    fn end_step(&mut self) -> bool {
        let step = std::mem::take(&mut self.step);
        // If nothing is served, the network has stalled.
        if step.served_bytes == 0 || step.excess_reads() < CHANCE.0 {
            self.flooded.clear();
            return false;
        }
        self.flooded.truncate(FLOOD.0 - 1);
        self.flooded.push_front(step);
        // In the first step, little may have been under way yet.
        let later = self.flooded.iter().take(FLOOD.0 - 1).fold(Step::default(), |sum, step| Step {
            reads: sum.reads + step.reads,
            asked_bytes: sum.asked_bytes + step.asked_bytes,
            served_bytes: sum.served_bytes + step.served_bytes,
        });
        self.flooded.len() == FLOOD.0
            && later.factor() >= FLOOD_FACTOR
            && later.excess_reads() >= CHANCE.1
    }

    /// Only its bytes tell whether it shrinks, as the wait swings with the speed of a starved machine.
    fn has_stood(&mut self, wait: Duration, bytes: usize) -> bool {
        self.standing = match self.standing {
            _ if wait <= LIGHT.0 => None,
            Some((since, most)) if bytes >= most / 4 * 3 => Some((since, most.max(bytes))),
            _ => Some((Instant::now(), bytes)),
        };
        self.standing.is_some_and(|(since, _)| since.elapsed() >= STANDS_FOR)
    }
}
