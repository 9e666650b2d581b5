//! Asking a few nodes, and more only while those are late.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;

/// A handshake and a call take less, even through a relay.
const LATE_AFTER: Duration = Duration::from_secs(1);
/// With four in five dark, this finds two that answer in half a second.
const NEXT_EVERY: Duration = Duration::from_millis(50);

/// The first `wanted` answers to `asks`, or all if there are fewer. Only the first `at_once` begin at once.
pub(crate) async fn first_answers<T>(
    asks: Vec<impl Future<Output = Option<T>>>,
    (at_once, wanted): (usize, usize),
) -> Vec<T> {
    let waiting = FuturesUnordered::new();
    for (place, ask) in asks.into_iter().enumerate() {
        waiting.push(async move {
            if let Some(turn) = place.checked_sub(at_once) {
                sleep(LATE_AFTER + NEXT_EVERY * turn as u32).await;
            }
            ask.await
        });
    }
    waiting.filter_map(std::future::ready).take(wanted).collect().await
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::Instant;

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
            assert_eq!(first_answers((1..=36).map(ask).collect(), (4, 2)).await, answers);
            assert_eq!((count.get(), began.elapsed().as_millis()), (asked, millis));
        }
    }
}
