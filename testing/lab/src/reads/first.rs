//! The row of first views: what a reader waits for at a gateway that has long been idle.
//!
//! One view ends a gateway's idleness. So many gateways sit the pause out together, and are then asked in turn.

use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use futures_util::future::join_all;

use super::stage::{Stage, side_by_side};
use super::tally::Tally;
use crate::gateway::RUNTIME;
use crate::load::Trace;
use crate::{Failure, Gateway, Record};

/// The thumbnails on a page.
const THUMBNAILS: usize = 40;
/// Each gateway first reads so many records, as one that has been in use has.
const WARM_UP: usize = 8;
/// Between two views, so that they do not meet on a home's link.
const APART: Duration = Duration::from_millis(500);

/// Every other gateway serves a page of thumbnails, which are the row's own line. The rest serve one record.
pub fn play(stage: &Stage, gateways: u16, pause: Duration, tally: &mut Tally) -> Result<()> {
    ensure!(stage.small.len() >= THUMBNAILS, "a page needs {THUMBNAILS} small files");
    let draw =
        |records: &[Record], count| fastrand::choose_multiple(records.iter().cloned(), count);
    let start = |_| {
        let (gateway, _) = stage.gateway(&stage.new_map()?, 0, None)?;
        let failures = gateway.http.check(&draw(&stage.records, WARM_UP));
        ensure!(failures.is_empty(), "cannot warm a gateway up: {}", failures[0]);
        Ok(gateway)
    };
    let mut started = Vec::new();
    // A gateway takes seconds to get ready, and mostly waits.
    for wave in Vec::from_iter(0..gateways).chunks(8) {
        started.extend(side_by_side(wave.iter(), start)?);
    }
    sleep(pause);
    let ((), carried) = stage.during(|| {
        for (index, gateway) in started.iter().enumerate() {
            let (line, records) = match index % 2 {
                0 => (&mut *tally, draw(&stage.small, THUMBNAILS)),
                _ => (tally.part("one record"), draw(&stage.records, 1)),
            };
            line.traces.push(view(&gateway.http, &records)?);
            sleep(APART);
        }
        Ok(())
    })?;
    tally.carried.add(carried);
    started.into_iter().try_for_each(|gateway| gateway.stop())
}

/// Asks for all `records` at once. The view takes as long as the last, and fails with any.
fn view(gateway: &Gateway, records: &[Record]) -> Result<Trace> {
    let (due, began) = (SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64(), Instant::now());
    let answers = RUNTIME.block_on(join_all(records.iter().map(|it| gateway.read(it, None))));
    let (ms, mut failure) = (began.elapsed().as_secs_f64() * 1e3, None);
    for failed in answers.into_iter().filter_map(Result::err) {
        ensure!(matches!(failed, Failure::Miss(_)), failed);
        failure = Some(failed.to_string());
    }
    Ok(Trace { due, second: 0.0, ms, link: Some(records[0].link.clone()), failure })
}
