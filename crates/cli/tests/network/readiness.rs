//! When a new gateway says that it is ready, and how it stays connected.

use std::time::{Duration, Instant};

use anyhow::Result;
use sectionstore_lab::{Address, wait_for};

use crate::shell::Shell;
use crate::start;

/// How long a greeting waits for its answer.
const GREETING: Duration = Duration::from_secs(2);

#[test]
fn a_new_gateway_waits_for_its_greetings_and_is_ready_although_most_nodes_are_dark() -> Result<()> {
    let network = start("--nodes 11 --elders 7 --spares 6");
    let shell = Shell::of(&network);
    shell.write("scan", "a page of the census");
    let link = shell.run("put scan")?;
    network.await_copies(&[Address::of(b"a page of the census")].into(), 11)?;
    for node in &network.nodes()?[..8] {
        network.pause(node)?;
    }
    let began = Instant::now();
    let gateway = shell.spawn("gateway --listen 127.0.0.1:0", "log");
    let curl = format!("curl -sf --noproxy '*' {}", gateway.says("http://")?);
    wait_for("the gateway", || shell.script(&format!("{curl}/readyz")))?;
    assert!(began.elapsed() >= GREETING, "ready after {:?}", began.elapsed());
    assert_eq!(shell.script(&format!("{curl}/a/{link}"))?, "a page of the census");
    Ok(())
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_gateway_that_nobody_reads_from_connects_to_homes_as_they_join_and_return() -> Result<()> {
    let network = start("--nodes 6 --elders 4");
    let (shell, url) = (Shell::of(&network), network.dev()?.gateways.remove(0).url);
    let await_connected = |homes: usize| {
        let line = format!("sectionstore_homes_connected {homes}");
        let script = format!("curl -sf --noproxy '*' {url}/metrics | grep -x '{line}'");
        wait_for(&line, || shell.script(&script))
    };
    await_connected(6)?;
    network.add(1)?;
    await_connected(7)?;
    let node = network.nodes()?.remove(6);
    network.kill(&node)?;
    await_connected(6)?;
    network.restart(&[node])?;
    await_connected(7).map(drop)
}
