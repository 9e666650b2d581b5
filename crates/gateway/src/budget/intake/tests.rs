//! Who is refused by a gateway whose processor takes in 100 chunks a second.

use std::cell::Cell;

use futures_util::future::join_all;
use tokio::time::sleep;

use super::*;

const CHUNK_BYTES: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);

struct Gateway {
    intake: Intake,
    processor: Line<()>,
    chunks_per_second: Cell<u32>,
}

impl Gateway {
    fn new() -> Self {
        let intake = Intake::new();
        intake.note_delay(Duration::ZERO);
        Self { intake, processor: Line::default(), chunks_per_second: 100.into() }
    }

    async fn fetch(&self, bytes: usize) {
        let _place = self.intake.enter(bytes, false).await;
        sleep(Duration::from_millis(120)).await;
        let came = Instant::now();
        let _busy = self.processor.lock().await;
        sleep(SECOND / self.chunks_per_second.get()).await;
        self.intake.note_delay(came.elapsed());
    }

    /// How long each read takes, unless it is refused.
    async fn offer(&self, arrivals: impl Iterator<Item = Duration>) -> Vec<Option<Duration>> {
        join_all(arrivals.map(async |after| {
            sleep(after).await;
            let asked = Instant::now();
            if self.intake.is_overloaded() {
                return None;
            }
            self.fetch(CHUNK_BYTES).await;
            Some(asked.elapsed())
        }))
        .await
    }

    async fn refusals(&self, arrivals: impl Iterator<Item = Duration>) -> usize {
        self.offer(arrivals).await.iter().filter(|time| time.is_none()).count()
    }
}

fn steady(per_second: u32, seconds: u32) -> impl Iterator<Item = Duration> {
    (0..per_second * seconds).map(move |number| SECOND * number / per_second)
}

/// Three seconds' work, beside others' reads.
fn burst() -> impl Iterator<Item = Duration> {
    steady(1000, 1).take(300).chain(steady(60, 15))
}

#[tokio::test(start_paused = true)]
async fn a_short_overload_gets_nobody_refused() {
    assert_eq!(Gateway::new().refusals(steady(160, 5)).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_burst_that_comes_before_the_last_has_drained_gets_nobody_refused() {
    let arrivals = steady(20, 10).chain([SECOND; 150]).chain([2 * SECOND; 150]);
    assert_eq!(Gateway::new().refusals(arrivals).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_stall_of_the_replies_is_no_flood() {
    let gateway = Gateway::new();
    let stall = async {
        sleep(SECOND).await;
        let _stalled = gateway.processor.lock().await;
        gateway.intake.note_delay(2 * TARGET);
        sleep(2 * SECOND).await;
    };
    assert_eq!(tokio::join!(gateway.refusals(steady(50, 10)), stall).0, 0);
}

#[tokio::test(start_paused = true)]
async fn a_slow_start_is_no_flood() {
    let gateway = Gateway::new();
    let usual = gateway.chunks_per_second.replace(20);
    let warms_up = async {
        sleep(2 * SECOND).await;
        gateway.chunks_per_second.set(usual);
    };
    assert_eq!(tokio::join!(gateway.refusals(steady(70, 10)), warms_up).0, 0);
}

#[tokio::test(start_paused = true)]
async fn a_lasting_overload_loses_only_its_excess_and_is_then_forgotten() {
    for per_second in [130, 300] {
        let gateway = Gateway::new();
        let times = gateway.offer(steady(per_second, 60)).await;
        let last = Vec::from_iter(times[50 * per_second as usize..].iter().flatten());
        assert!(last.len() >= 950, "only {} were served in the last 10 s", last.len());
        assert!(last.iter().all(|time| **time < SECOND / 2), "{:?}", last.iter().max());
        assert_eq!(gateway.refusals(steady(10, 10)).await, 0);
        assert_eq!(gateway.intake.state().window, BYTES_PER_CORE as f64);
        assert_eq!(gateway.refusals(burst()).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_or_a_block_does_not_wait_behind_a_burst_of_chunks() {
    let gateway = Gateway::new();
    let small = async {
        sleep(SECOND / 2).await;
        tokio::time::timeout(SECOND / 2, gateway.fetch(LEAST_FETCH_BYTES)).await
    };
    assert_eq!(tokio::join!(gateway.refusals(burst()), small), (0, Ok(())));
}

/// All of it is 15 s of work, and a read may take 20 s.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "they could have been served")]
async fn nobody_is_refused_whom_the_processor_has_time_for() {
    assert_eq!(Gateway::new().refusals(steady(500, 3)).await, 0, "they could have been served");
}
