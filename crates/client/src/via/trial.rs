//! Telling a slow gateway from a slow link.
//!
//! A late request looks the same with either, so its chunks are written directly beside it, for a third of the
//! time that it has taken. That sends four copies or more, while the request has had a twelfth of the link or
//! more. So a trial cannot succeed if the link is what holds the request up.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// A request that takes this long is late. A transfer's window aims at two seconds.
const LATE: Duration = Duration::from_secs(15);
/// A failed trial is followed by a pause so many times as long, so that trials waste a twentieth of a link at most.
const PAUSE_TIMES: u32 = 20;

/// When the next trial may begin. It is locked during one.
pub(super) struct Trials(Mutex<Instant>);

impl Trials {
    pub fn new() -> Self {
        Self(Mutex::new(Instant::now()))
    }

    /// Runs beside a request, and ends only if its chunks were saved much sooner by `write_directly`.
    pub async fn outrun<F: Future<Output = bool>>(&self, write_directly: impl Fn() -> F) {
        let began = Instant::now();
        sleep(LATE).await;
        loop {
            let mut next = self.0.lock().await;
            sleep_until(*next).await;
            let limit = began.elapsed() / 3;
            // Set beforehand, as the request may end first.
            *next = Instant::now() + PAUSE_TIMES * limit;
            if timeout(limit, write_directly()).await == Ok(true) {
                *next = Instant::now();
                // The holders may have had the chunks from the gateway, whose answer is then on its way.
                return sleep(limit).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Makes requests of so many seconds for an hour, four at a time. Gives the second in which the gateway was
    /// left, and how many went into direct writes.
    async fn run(request: u32, direct: u32) -> (Option<u64>, u32) {
        let (trials, began, spent) = (Trials::new(), Instant::now(), Cell::new(0));
        let write = || async {
            for _ in 0..direct {
                sleep(SECOND).await;
                spent.set(spent.get() + 1);
            }
            true
        };
        while began.elapsed() < 3600 * SECOND {
            let requests = [(); 4].map(|()| timeout(request * SECOND, trials.outrun(write)));
            let left = requests.map(async |it| it.await.map(|()| began.elapsed().as_secs()));
            if let Some(left) = join_all(left).await.into_iter().flatten().min() {
                return (Some(left), spent.get());
            }
        }
        (None, spent.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_gateway_is_left_and_one_behind_a_slow_link_is_not() {
        assert_eq!(run(250, 1).await.0, Some(21));
        assert_eq!(run(250, 30).await.0, Some(183));
        assert_eq!(run(14, 1).await, (None, 0));
        // A MiB in each request, over 1 Mbit/s.
        let (left, spent) = run(34, 34).await;
        assert!(left.is_none() && spent <= 3600 / PAUSE_TIMES, "{spent}");
    }
}
