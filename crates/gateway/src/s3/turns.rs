//! Taking turns with other gateways at one name.
//!
//! A section decides the first successor that it is sent, and a version with one write is ready long before one with
//! hundreds. So a gateway with a crowd of writes says so in a row of each version, and gateways with far fewer let it go
//! first. Only speed depends on that row: a race is still decided by the section, and each wait here is bounded.

use std::time::Duration;

use sectionstore_client::Attributes;
use sectionstore_protocol::codec;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Beside [`Attributes::NO_FILE`].
const ROW: &str = "crowd";
/// Fewer writes get no row, as nobody would wait for them.
const LEAST_CROWD: usize = 3;
/// After so many lost races in a row, a crowd sends one write ahead with the row.
const MOST_LOSSES: u32 = 3;
/// Counted from a gateway's last version. At a version a second, three such gateways leave a crowd over four in five.
const LONGEST_WAIT: Duration = Duration::from_secs(17);
/// For a crowd's senders to come back with their next objects, and for those to be saved.
const RETURN: Duration = Duration::from_secs(2);

/// This is a stored format: see `docs/rescue.md`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Crowd {
    /// The number of the version before the one that has set this row.
    after: u64,
    writes: u64,
    /// The crowd has gone if it takes longer over its next version.
    within_ms: u64,
    /// Whether its writes still wait, as it keeps losing.
    is_starved: bool,
}

impl Crowd {
    /// One that cannot be read is none.
    pub async fn read(attributes: &Attributes) -> Option<Self> {
        codec::decode(&attributes.get(ROW, &Attributes::NO_FILE).await.ok()??).ok()
    }

    /// Whether the version with this row is to have only one of the writes, so as to be as quick as its rivals.
    pub fn goes_ahead(self) -> bool {
        self.is_starved
    }

    pub fn note(&self, attributes: &mut Attributes) {
        attributes.set(ROW, &Attributes::NO_FILE, Some(&codec::encode(self)));
    }
}

/// What one gateway knows of the races for a name.
#[derive(Default)]
pub(super) struct Turns {
    /// The number of its last version, and when that was decided.
    won: Option<(u64, Instant)>,
    losses: u32,
    /// How long its last try with all its writes has taken.
    took: Duration,
    /// The last row that it has seen, and until when that counts.
    seen: Option<(Crowd, Instant)>,
}

impl Turns {
    /// Takes the `row` of the newest version.
    pub fn see(&mut self, row: Option<Crowd>) {
        let until =
            |it: Crowd| Instant::now() + Duration::from_millis(it.within_ms).min(LONGEST_WAIT);
        if self.seen.map(|(seen, _)| seen) != row {
            self.seen = row.map(|crowd| (crowd, until(crowd)));
        }
    }

    /// Whether so many `writes` should wait, if the newest version has this `number`.
    pub fn gives_way(&self, writes: usize, number: u64) -> bool {
        let (Some((crowd, until)), now) = (self.seen, Instant::now()) else { return false };
        let Some((own, at)) = self.won else { return false };
        // Turns in proportion to the root of the writes make the sum of all waits least.
        let ratio = crowd.writes / (writes as u64).max(1);
        let owes = ratio > 1 && number.saturating_sub(own) < ratio.saturating_mul(2).isqrt();
        now < until && now < at + LONGEST_WAIT && (crowd.is_starved || owes)
    }

    /// Whether it has lost so often that rows do not help, and the elders must give it a turn.
    pub fn is_kept_out(&self) -> bool {
        self.losses > MOST_LOSSES
    }

    /// The row for a version `after` that number, while so many `writes` wait.
    pub fn row(&self, writes: usize, after: u64) -> Option<Crowd> {
        (writes >= LEAST_CROWD).then(|| Crowd {
            after,
            writes: writes as u64,
            within_ms: (RETURN + 2 * self.took).as_millis() as u64,
            is_starved: self.losses >= MOST_LOSSES,
        })
    }

    /// Notes a try that `began` then with this `row`, and the number of its version if it has `won`.
    pub fn end_try(&mut self, began: Instant, row: Option<Crowd>, won: Option<u64>) {
        let now = Instant::now();
        if !row.is_some_and(Crowd::goes_ahead) {
            self.took = now - began;
        }
        let Some(number) = won else { return self.losses += 1 };
        (self.won, self.losses) = (Some((number, now)), 0);
        // Nobody waits for their own row.
        self.seen = row.map(|own| (own, now)).or(self.seen);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// Gateways that each have so many writers, and need so many steps for a version. Gives what each has saved, and
    /// the longest wait. The section takes a version every `pace` steps at most.
    async fn race(gateways: &[(usize, u32)], pace: u32, seed: u64) -> (Vec<usize>, Duration) {
        let mut all =
            Vec::from_iter(gateways.iter().map(|_| (Turns::default(), None, Instant::now())));
        let (mut number, mut row, mut free_at) = (0, None, 0);
        let (mut saved, mut longest) = (vec![0; all.len()], Duration::ZERO);
        let mut rng = fastrand::Rng::with_seed(seed);
        for step in 0..30_000 {
            let mut order = Vec::from_iter(0..all.len());
            rng.shuffle(&mut order);
            for at in order {
                let ((turns, trying, since), (writes, steps)) = (&mut all[at], gateways[at]);
                longest = longest.max(since.elapsed());
                turns.see(row);
                match *trying {
                    None if turns.gives_way(writes, number) => {}
                    None => {
                        let own = turns.row(writes, number);
                        let steps = if own.is_some_and(Crowd::goes_ahead) { 3 } else { steps };
                        *trying = Some((number, own, Instant::now(), step + steps + rng.u32(..3)));
                    }
                    Some((base, _, _, ready))
                        if step < ready || base == number && step < free_at => {}
                    Some((base, own, began, _)) => {
                        *trying = None;
                        turns.end_try(began, own, (base == number).then_some(number + 1));
                        if base == number {
                            (number, row, free_at) = (number + 1, own.or(row), step + pace);
                            if !own.is_some_and(Crowd::goes_ahead) {
                                (saved[at], *since) = (saved[at] + writes, Instant::now());
                            }
                        }
                    }
                }
            }
            tokio::time::advance(STEP).await;
        }
        (saved, longest)
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_beside_three_quick_writers_saves_four_fifths_of_what_it_does_alone() {
        for (seed, pace) in (0..6).zip([1, 100].into_iter().cycle()) {
            let alone = race(&[(200, 50)], pace, seed).await.0[0];
            let (saved, longest) = race(&[(200, 50), (1, 3), (1, 3), (1, 3)], pace, seed).await;
            assert!(5 * saved[0] >= 4 * alone, "{saved:?} beside {alone}, at the pace {pace}");
            assert!(longest < Duration::from_secs(40), "a write has waited for {longest:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_gateway_gets_turns_beside_a_quick_one_with_as_many_writes() {
        let (saved, longest) = race(&[(50, 100), (50, 10)], 1, 1).await;
        assert!(longest < Duration::from_secs(40), "{saved:?}, and a wait of {longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn no_row_holds_a_write_up_for_long() {
        let mut turns = Turns::default();
        turns.end_try(Instant::now(), None, Some(1));
        let row = |after| Crowd { after, writes: u64::MAX, within_ms: u64::MAX, is_starved: true };
        turns.see(Some(row(1)));
        assert!(turns.gives_way(1, 2));
        tokio::time::advance(LONGEST_WAIT).await;
        turns.see(Some(row(2)));
        assert!(!turns.gives_way(1, 3));
        turns.end_try(Instant::now(), None, Some(4));
        tokio::time::advance(LONGEST_WAIT / 2).await;
        turns.end_try(Instant::now(), None, Some(5));
        tokio::time::advance(LONGEST_WAIT / 2).await;
        assert!(!turns.gives_way(1, 5), "that crowd has gone");
    }
}
