//! The alert rules, and the metrics that they read.

use anyhow::Result;
use sectionstore_lab::{Network, wait_until};

use crate::BINARY;
use crate::shell::Shell;

const DIST: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../dist");

#[test]
fn promtool_accepts_the_rules_and_they_fire_when_they_should() -> Result<()> {
    let checks = "promtool check rules alerts.yml; promtool test rules alerts.test.yml >&2";
    Shell::new().script(&format!("cd {DIST}; {checks}")).map(drop)
}

#[test]
fn a_gateway_reports_a_lost_quorum_and_missing_copies() -> Result<()> {
    // Repair is slow at this limit, so that a shortage lasts.
    let options = "--nodes 9 --elders 4 --spares 0 --download-limit 1Mbit --monthly-traffic 300GB";
    let network = Network::start(BINARY, options)?;
    let (shell, url) = (Shell::of(&network), &network.dev()?.gateways[0].url);
    shell.script("head -c 1000000 /dev/urandom > scan; sectionstore put scan")?;
    // An open page keeps the figures fresh.
    let metrics =
        || shell.script(&format!("curl -sf -o /dev/null {url}/network; curl -sf {url}/metrics"));
    let shows = |line: &str| wait_until(line, || Ok(metrics()?.lines().any(|found| found == line)));
    shows("sectionstore_sections{condition=\"sound\"} 1")?;
    shows("sectionstore_short_copies 0")?;
    wait_until("the month's figures", || Ok(metrics()?.contains("\nsectionstore_reserve_left")))?;

    let (rules, known) = (std::fs::read_to_string(format!("{DIST}/alerts.yml"))?, metrics()?);
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    for name in words.filter(|word| word.starts_with("sectionstore_")) {
        assert!(known.lines().any(|line| line.starts_with(name)), "no gateway has {name}");
    }

    let section = network.map()?.sections.remove(0);
    let scan = sectionstore_lab::Address::of(&std::fs::read(shell.path("scan"))?);
    network.kill(&network.node(&section.closest(&scan)[0])?)?;
    wait_until("a shortage", || {
        let is_short = |line: &str| {
            line.strip_prefix("sectionstore_short_copies ").is_some_and(|it| it != "0")
        };
        Ok(metrics()?.lines().any(is_short))
    })?;
    network.await_repair("no shortage", || shows("sectionstore_short_copies 0"))?;
    for elder in network.settle()?.sections[0].elders.iter().take(2) {
        network.kill(&network.node(elder)?)?;
    }
    shows("sectionstore_sections{condition=\"no_quorum\"} 1")?;
    assert!(!metrics()?.contains("\nsectionstore_short_copies 0\n"), "nobody knows that");
    Ok(())
}
