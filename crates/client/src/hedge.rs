//! Asking a few nodes, and more only while those are late.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

/// A handshake and a call take less, even through a relay.
const LATE_AFTER: Duration = Duration::from_secs(1);
/// With four in five dark, this finds two that answer in half a second.
const NEXT_EVERY: Duration = Duration::from_millis(50);
/// The round trips of an ask, each of which this client's own lag makes longer.
const ROUND_TRIPS: u32 = 4;

/// The first `wanted` answers to `asks`, or all if there are fewer. Only the first `at_once` begin at once.
/// The others wait longer while the client has a `lag`, as they would add to it.
pub(crate) async fn first_answers<T>(
    asks: Vec<impl Future<Output = Option<T>>>,
    (at_once, wanted): (usize, usize),
    lag: impl Fn() -> Duration,
) -> Vec<T> {
    let (began, lag) = (Instant::now(), &lag);
    let waiting = FuturesUnordered::new();
    for (place, ask) in asks.into_iter().enumerate() {
        waiting.push(async move {
            if let Some(turn) = place.checked_sub(at_once) {
                let turn = turn as u32;
                let due = || began + LATE_AFTER + NEXT_EVERY * turn + lag() * (ROUND_TRIPS + turn);
                while Instant::now() < due() {
                    sleep_until(due()).await;
                }
            }
            ask.await
        });
    }
    waiting.filter_map(std::future::ready).take(wanted).collect().await
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn more_are_asked_only_while_the_first_are_silent() {
        for (alive_every, answers, asked, millis) in [(1, [1, 2], 4, 12), (5, [5, 10], 10, 1270)] {
            let (began, count) = (Instant::now(), Cell::new(0));
            let ask = async |node: u64| {
                count.set(count.get() + 1);
                let is_alive = node.is_multiple_of(alive_every);
                sleep(Duration::from_millis(if is_alive { 10 + node } else { 5000 })).await;
                is_alive.then_some(node)
            };
            let asks = (1..=36).map(ask).collect();
            assert_eq!(first_answers(asks, (4, 2), || Duration::ZERO).await, answers);
            assert_eq!((count.get(), began.elapsed().as_millis()), (asked, millis));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_more_are_asked_for_answers_that_wait_in_our_own_queue() {
        let count = Cell::new(0);
        let ask = async |node: u64| {
            count.set(count.get() + 1);
            sleep(Duration::from_secs(4)).await;
            Some(node)
        };
        let asks = (1..=36).map(ask).collect();
        assert_eq!(first_answers(asks, (4, 2), || Duration::from_secs(1)).await.len(), 2);
        assert_eq!(count.get(), 4);
    }
}
