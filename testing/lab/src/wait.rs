//! Waiting, for a condition or for a moment in a schedule.

use std::cell::Cell;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use serde_json::{Value, json};

/// Promise 5's three minutes. A wait for repair gets no more, however slow the machine is.
pub const REPAIR: Duration = Duration::from_secs(180);
/// For what has no promised time. It only ends a hung run.
const PATIENCE: Duration = Duration::from_secs(360);
/// Checks start processes and walk folders, so they must leave the machine to the nodes.
const PAUSE: Duration = Duration::from_millis(200);

thread_local! {
    /// Whether a wait of this thread has failed. A test then returns an error and does not panic,
    /// but its network's logs are needed no less.
    pub(crate) static HAS_GIVEN_UP: Cell<bool> = const { Cell::new(false) };
}

/// Repeats `attempt` until it succeeds. If it never does, the error is its last.
pub fn wait_for<T>(what: &str, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return Ok(value),
            Err(error) if start.elapsed() > PATIENCE => {
                HAS_GIVEN_UP.set(true);
                return Err(error.context(format!("waited {PATIENCE:?} for {what}")));
            }
            Err(_) => sleep(PAUSE),
        }
    }
}

/// Repeats `attempt` until it succeeds, which must be within [`REPAIR`] of `churn_ended`. A success
/// that is first seen later fails too, as it does not show that the promise was kept.
pub fn wait_for_repair<T>(
    what: &str,
    churn_ended: Instant,
    mut attempt: impl FnMut() -> Result<T>,
) -> Result<T> {
    loop {
        let (result, waited) = (attempt(), churn_ended.elapsed());
        if waited > REPAIR {
            HAS_GIVEN_UP.set(true);
            let error = result.err().unwrap_or_else(|| anyhow!("it was seen only now"));
            return Err(error.context(format!("promise 5 is broken: {waited:.0?} for {what}")));
        }
        match result {
            Ok(value) => return Ok(value),
            Err(_) => sleep(PAUSE),
        }
    }
}

/// Repeats `check` until it says yes. An error counts as no.
pub fn wait_until(what: &str, mut check: impl FnMut() -> Result<bool>) -> Result<()> {
    wait_for(what, || {
        ensure!(check()?, "it has not happened");
        Ok(())
    })
}

/// Waits until an audit finds no holder or spare without its copy. `run` is given the command's line.
pub fn await_spares(run: impl Fn(&str) -> Result<String>) -> Result<()> {
    wait_until("all copies", || {
        let audit: Value = serde_json::from_str(&run("audit --quick --json")?)?;
        Ok(audit["copies"]["short"] == json!([]) && audit["copies"]["missing_spares"] == 0)
    })
}

/// Sleeps until `time`, if that has not passed. It is for schedules, which must not drift.
pub fn sleep_until(time: Instant) {
    sleep(time.saturating_duration_since(Instant::now()));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repair_that_is_seen_after_three_minutes_fails() {
        let ago = |seconds| Instant::now() - Duration::from_secs(seconds);
        assert!(wait_for_repair("it", ago(100), || Ok(())).is_ok());
        assert!(wait_for_repair("it", ago(181), || Ok(())).is_err());
        assert!(wait_for_repair::<()>("it", ago(179), || Err(anyhow!("not yet"))).is_err());
    }
}
