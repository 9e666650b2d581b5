//! A region's nodes lose their power at once, and later return with their disks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};

use super::row::{Row, reads};
use super::stage::{NAME, PATIENCE, Stage};
use super::tally::{Tally, finish};
use crate::gateway::GatewayProcess;
use crate::load::Trace;
use crate::{Gateway, Load, Network, Node, Routes, Workload, sleep_until};

/// Small writes, often enough that each of a dozen sections is tried every few seconds.
const WRITES: &str = "--rate 4 --writes 1 --kib 16 --same-size --records 1";
/// Writes have resumed only if all were saved that came in this many seconds before the end.
const STEADY_SECONDS: f64 = 10.0;

/// Makes four lines: reads in the dark, reads from the start of the return on, and reads by name
/// throughout, at the same gateway and at one that starts in the dark.
pub fn play(
    row: &Row,
    stage: &Stage,
    gateway: &GatewayProcess,
    tally: &mut Tally,
    seed: u64,
) -> Result<()> {
    let network = stage.network()?;
    let dark = choose(network.nodes()?, row.dark.into(), seed)?;
    let by_name = |gateway: &Gateway| {
        let read_route = format!("/c/{NAME}/{{link}}");
        let routes = Routes { read_route, timeout: PATIENCE.as_secs_f64(), ..Routes::default() };
        // A gateway that cannot confirm the newest version redirects to the last that it has seen.
        let redirects = Arc::<AtomicUsize>::default();
        let gateway = gateway.by(routes).following(redirects.clone());
        let load = reads(&gateway, &stage.named, "--rate 2 --skew 0 --ranges 0");
        move |line: &mut Tally| {
            line.traces.extend(finish(load)?);
            line.worst("redirected", redirects.load(Relaxed) as f64);
            anyhow::Ok(())
        }
    };
    let end_names = by_name(&gateway.http);
    thread::scope(|scope| {
        let late = scope.spawn(|| {
            sleep(row.length() / 4);
            let (late, ready) = stage.gateway(&stage.new_map()?, 0, None)?;
            anyhow::Ok((by_name(&late.http), late, ready))
        });
        let load = |seed| move || row.load(&gateway.http, &stage.records, seed);
        tally.watch(stage, gateway, load(2 * seed), || {
            dark.iter().try_for_each(|node| network.kill(node))?;
            sleep(row.length());
            Ok(())
        })?;

        let writes =
            Load::over(vec![gateway.http.clone()], &Workload::with(WRITES), stage.small.clone());
        let back = tally.part("return");
        let (returned, repair) = back.watch(stage, gateway, load(2 * seed + 1), || {
            bring_back(network, &dark, row.over)?;
            let (returned, unix) = (Instant::now(), UNIX_EPOCH.elapsed()?);
            let repair = scope.spawn(move || {
                let mut repair = Tally::default();
                stage.time_repair(returned, &mut repair).map(|()| repair.notes)
            });
            sleep(Duration::from_secs(row.after));
            Ok((unix.as_secs_f64(), repair))
        })?;
        back.worst("writes_resume_s", resumed(&finish(writes)?, returned));
        end_names(tally.part("by name"))?;
        let at_late = tally.part("by name, new gateway");
        match late.join().expect("starting a gateway does not panic") {
            Ok((end_names, late, ready)) => {
                at_late.worst("ready_s", ready.as_secs_f64());
                end_names(at_late)?;
                late.stop()?;
            }
            Err(error) => at_late.error = Some(format!("{error:#}")),
        }
        for (name, value) in repair.join().expect("a census does not panic")? {
            tally.part("return").worst(name, value);
        }
        Ok(())
    })
}

/// `percent` of all `nodes`, drawn from those that are not abroad.
fn choose(mut nodes: Vec<Node>, percent: usize, seed: u64) -> Result<Vec<Node>> {
    let count = nodes.len() * percent / 100;
    nodes.retain(|node| !node.abroad);
    ensure!(
        count <= nodes.len(),
        "{count} nodes should go dark, but only {} are at home",
        nodes.len()
    );
    fastrand::Rng::with_seed(seed).shuffle(&mut nodes);
    nodes.truncate(count);
    Ok(nodes)
}

/// Starts the `dark` nodes in equal groups, one each second for `seconds` more.
fn bring_back(network: &Network, dark: &[Node], seconds: u32) -> Result<()> {
    let (start, groups) = (Instant::now(), seconds as usize + 1);
    for second in 0..groups {
        let group = &dark[dark.len() * second / groups..dark.len() * (second + 1) / groups];
        sleep_until(start + Duration::from_secs(second as u64));
        if !group.is_empty() {
            network.restart(group)?;
        }
    }
    Ok(())
}

/// The seconds from the Unix time `returned` until the last write that failed, or that a gateway had
/// to hold for longer than any calm write takes, was over.
fn resumed(writes: &[Trace], returned: f64) -> f64 {
    const HELD_MS: f64 = 5000.0;
    let end = writes.iter().map(|write| write.due).fold(returned, f64::max);
    let troubled = writes.iter().filter(|write| write.failure.is_some() || write.ms > HELD_MS);
    let last = troubled.map(|write| write.due + write.ms / 1e3).fold(returned, f64::max);
    if last + STEADY_SECONDS > end { f64::INFINITY } else { last - returned }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Address;

    #[test]
    fn writes_resume_after_the_last_that_failed_or_was_held() {
        let write = |due, ms, failure: Option<&str>| Trace {
            due,
            second: 0.0,
            ms,
            link: None,
            failure: failure.map(Into::into),
        };
        let mut writes = vec![write(101.0, 300.0, None), write(160.0, 300.0, None)];
        assert_eq!(resumed(&writes, 100.0), 0.0);
        writes.push(write(110.0, 2000.0, Some("503")));
        assert_eq!(resumed(&writes, 100.0), 12.0);
        writes.push(write(111.0, 9000.0, None));
        assert_eq!(resumed(&writes, 100.0), 20.0);
        writes.push(write(155.0, 0.0, Some("503")));
        assert_eq!(resumed(&writes, 100.0), f64::INFINITY);
    }

    #[test]
    fn no_node_abroad_goes_dark() {
        let node = |index| Node {
            index,
            pid: 1,
            dir: "".into(),
            address: Address::of(&[]),
            state: String::new(),
            abroad: index < 20,
        };
        let nodes = Vec::from_iter((0..100).map(node));
        let dark = choose(nodes.clone(), 55, 1).unwrap();
        assert_eq!((dark.len(), dark.iter().filter(|node| node.abroad).count()), (55, 0));
        assert!(choose(nodes, 81, 1).is_err());
    }
}
