//! A volunteer's router or clock fails. The node says so, and carries on once that is mended.

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use sectionstore_lab::{wait_for, wait_until};

use crate::internet::{Internet, Machine};
use crate::shell::Job;

/// Starts a network without relays, whose one node has so much `environment`.
fn found(machine: &Machine, environment: &str) -> Result<Job> {
    machine.run(&format!("sectionstore steward init --address {}:7000 > ticket", machine.ip))?;
    let node =
        machine.spawn(&format!("exec env {environment} sectionstore node --dir founder"), "log");
    await_a_reader(machine)?;
    Ok(node)
}

fn await_a_reader(machine: &Machine) -> Result<()> {
    wait_for("a reader", || machine.run("sectionstore status --ticket ticket"))?;
    let status = || machine.run("sectionstore node status --dir founder");
    wait_until("its health", || Ok(status()?.contains("Reachable:  yes")))
}

fn complains(machine: &Machine, of: &str) -> bool {
    let complaint = machine.run("! sectionstore node status --dir founder");
    complaint.is_ok_and(|text| text.contains(of) && text.contains("not at the moment"))
}

#[test]
fn a_node_whose_port_closes_to_new_callers_tells_its_owner() -> Result<()> {
    let internet = Internet::new()?;
    let machine = internet.server()?;
    let node = found(&machine, "")?;
    node.says("a new caller gets through")?;
    machine.run(
        "nft 'add table ip port; add chain ip port in { type filter hook input priority 5; }
              add rule ip port in udp dport 7000 ct state new drop'",
    )?;
    let closed = Instant::now();
    while !complains(&machine, "forward UDP port 7000") {
        assert!(closed.elapsed() < Duration::from_secs(200), "it calls itself healthy");
        std::thread::sleep(Duration::from_secs(1));
    }
    machine.run("nft delete table ip port")?;
    await_a_reader(&machine)
}

#[test]
fn a_node_waits_while_its_date_is_before_1970() -> Result<()> {
    let internet = Internet::new()?;
    let machine = internet.server()?;
    let set_clock = |offset: &str| machine.run(&format!("echo '{offset}' > new; mv new clock"));
    set_clock("+0")?;
    let faked = "LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1' FAKETIME_TIMESTAMP_FILE=$PWD/clock \
                 FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1";
    let node = found(&machine, faked)?;
    set_clock(&format!("-{}", UNIX_EPOCH.elapsed()?.as_secs() + 86_400))?;
    let reader =
        machine.spawn(&format!("exec env {faked} sectionstore status --ticket ticket"), "read");
    machine.run("timeout 3 sectionstore status --ticket ticket || true")?;
    reader.says("no node of the network answers")?;
    wait_until("its complaint", || Ok(complains(&machine, "date is before 1970")))?;
    set_clock("+0")?;
    await_a_reader(&machine)?;
    assert_eq!(node.count("panicked") + reader.count("panicked"), 0);
    Ok(())
}
