//! Allowances that run out within a row, on any date.
//!
//! An hour's part of 300 GB is 300 MB on the first of a month and 9 GB on its last day, and 200 homes have more
//! than a row can read. So a row states the hour's part, and each node gets the monthly limit that has it.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use jiff::tz::TimeZone;

use super::tally::Tally;
use crate::{Network, Node, wait_until};

/// Beyond the row's own seconds, for setting the limits and for people to read before and after a crawl.
const SLACK: Duration = Duration::from_secs(120);
/// The part of a limit that is spread over the hours.
const FOR_READERS: f64 = 0.75 * 0.99;

/// Plays a row of this `length` with so many `megabytes` as each node's hour. It notes how much of a gateway's share
/// the median node has then served, which is over 100% if people have borrowed.
pub fn play(
    network: &Network,
    (megabytes, length): (u32, Duration),
    tally: &mut Tally,
    row: impl FnOnce(&mut Tally) -> Result<()>,
) -> Result<()> {
    let (hours, bytes) = (await_room_in_the_hour(length + SLACK)?, f64::from(megabytes) * 1e6);
    let nodes = network.nodes()?;
    let mut limits = Vec::new();
    for node in &nodes {
        // A node keeps 64 MB back for what is on its way.
        let limit = ((traffic(node, "used")? + bytes * hours) / FOR_READERS + 64e6).round();
        let dir = node.dir.to_string_lossy();
        network.run(&["node", "limit", "monthly-traffic", &limit.to_string(), "--dir", &dir])?;
        limits.push(limit);
    }
    let has_limit =
        |(node, limit): (&Node, &f64)| traffic(node, "limit").is_ok_and(|it| it == *limit);
    wait_until("the limits", || Ok(nodes.iter().zip(&limits).all(has_limit)))?;
    let served = || nodes.iter().map(|node| traffic(node, "served")).collect::<Result<Vec<_>>>();
    let before = served()?;
    row(tally)?;
    let mut shares = Vec::from_iter(served()?.iter().zip(before).map(|(now, before)| now - before));
    shares.sort_by(f64::total_cmp);
    tally.worst("share_served_%", 100.0 * shares[shares.len() / 2] / (bytes / 2.0));
    Ok(())
}

fn traffic(node: &Node, name: &str) -> Result<f64> {
    node.status()?["traffic"][name].as_f64().with_context(|| format!("a node does not tell {name}"))
}

/// A new hour would renew the allowances. Gives the hours that are left of the month, counting this one.
fn await_room_in_the_hour(needed: Duration) -> Result<f64> {
    ensure!(needed.as_secs() < 3600, "a row with an `hour` must be shorter than one");
    let left = Duration::from_secs(3600 - Timestamp::now().as_second().unsigned_abs() % 3600);
    if left < needed {
        eprintln!("waiting {left:?} for the next hour");
        sleep(left);
    }
    let now = TimeZone::UTC.to_datetime(Timestamp::now());
    Ok(f64::from(now.days_in_month() - now.day() + 1) * 24.0 - f64::from(now.hour()))
}
