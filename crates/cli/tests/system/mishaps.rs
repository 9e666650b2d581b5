//! A volunteer's router or clock fails. The node says so, and carries on once that is mended.

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use rustix::process::Signal;
use sectionstore_lab::{wait_for, wait_until};

use crate::internet::{Internet, Machine, Nat};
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
    let await_complaint = |failure: &str| {
        let began = Instant::now();
        while !complains(&machine, "forward UDP port 7000") {
            assert!(began.elapsed() < Duration::from_secs(200), "{failure}");
            std::thread::sleep(Duration::from_secs(1));
        }
    };
    await_complaint("it calls itself healthy");
    machine
        .run("sectionstore node pause --dir founder && sectionstore node resume --dir founder")?;
    wait_until("its second start", || Ok(node.count("starting") == 2))?;
    await_complaint("it has forgotten that in its pause");
    machine.run("nft delete table ip port")?;
    await_a_reader(&machine)
}

/// The firewall passes the machine's own packets, so only a member's knock can tell.
#[test]
fn a_port_that_was_closed_before_the_start_is_noticed_within_200_s() -> Result<()> {
    let internet = Internet::new()?;
    let (machine, other) = (internet.server()?, internet.server()?);
    let node = found(&machine, "")?;
    other.shell.write("invite", machine.run("sectionstore steward invite")?);
    let _member = other.spawn("exec sectionstore node --dir node --invite invite", "log");
    wait_until("a second adult", || {
        let status = machine.run("sectionstore status --ticket ticket --json --members")?;
        Ok(!status.parse::<serde_json::Value>()?["sections"][0]["adults"][1].is_null())
    })?;
    node.end(Signal::TERM)?;
    machine.run(
        "nft 'add table ip port; add chain ip port in { type filter hook input priority 5; }
              add rule ip port in iif != lo udp dport 7000 ct state new drop'",
    )?;
    let (node, began) =
        (machine.spawn("exec sectionstore node --dir founder", "again"), Instant::now());
    node.says("a new caller gets through")?;
    while node.count("is_closed=true") == 0 {
        assert!(began.elapsed() < Duration::from_secs(200), "it passes for open");
        std::thread::sleep(Duration::from_secs(1));
    }
    wait_until("its complaint", || Ok(complains(&machine, "forward UDP port 7000")))?;
    let open = std::fs::read_to_string(other.shell.path("log"))?;
    assert!(!open.contains("is_closed=true"), "the member's own port is open");
    machine.run("nft delete table ip port; sectionstore node vouch --dir founder")?;
    await_a_reader(&machine)
}

/// Its own knock passes, and the founder has no address to knock at.
#[test]
fn a_node_behind_a_router_that_names_no_public_address_tells_its_owner() -> Result<()> {
    let internet = Internet::new()?;
    let (server, home) = (internet.server()?, internet.home(Nat::Preserving)?);
    let founder = found(&server, "")?;
    home.shell.write("invite", server.run("sectionstore steward invite")?);
    let node = home.spawn("exec sectionstore node --dir node --invite invite", "log");
    node.says("standing=Adult")?;
    let began = Instant::now();
    while node.count("is_closed=true") == 0 {
        assert!(began.elapsed() < Duration::from_secs(200), "it passes for open");
        std::thread::sleep(Duration::from_secs(1));
    }
    let status = || home.run("! sectionstore node status --dir node");
    wait_until("its complaint", || Ok(status()?.contains("name it with --advertise")))?;
    assert_eq!(founder.count("is_closed=true"), 0, "the founder's port is open");
    Ok(())
}

/// The environment for a clock that reads its offset from the file `clock`.
const FAKED: &str = "LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1' FAKETIME_TIMESTAMP_FILE=$PWD/clock \
                     FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1";

#[test]
fn a_node_waits_while_its_date_is_before_1970() -> Result<()> {
    let internet = Internet::new()?;
    let machine = internet.server()?;
    let set_clock = |offset: &str| machine.run(&format!("echo '{offset}' > new; mv new clock"));
    set_clock("+0")?;
    let node = found(&machine, FAKED)?;
    set_clock(&format!("-{}", UNIX_EPOCH.elapsed()?.as_secs() + 86_400))?;
    let reader =
        machine.spawn(&format!("exec env {FAKED} sectionstore status --ticket ticket"), "read");
    machine.run("timeout 3 sectionstore status --ticket ticket || true")?;
    reader.says("no node of the network answers")?;
    wait_until("its complaint", || Ok(complains(&machine, "date is before 1970")))?;
    set_clock("+0")?;
    await_a_reader(&machine)?;
    assert_eq!(node.count("panicked") + reader.count("panicked"), 0);
    Ok(())
}

/// The dialler's handshake cannot end while the node is frozen, so the date jumps in the middle of it.
#[test]
fn a_date_that_jumps_to_before_1970_during_a_handshake_aborts_nothing() {
    let internet = Internet::new().unwrap();
    let machine = internet.server().unwrap();
    let _node = found(&machine, "").unwrap();
    let pid = machine.run("grep -oP '\"pid\": \\K[0-9]+' founder/status.json").unwrap();
    let offset = UNIX_EPOCH.elapsed().unwrap().as_secs() + 86_400;
    let jump = format!(
        "echo +0 > clock; kill -STOP {pid}
         nft 'add table ip dial; add chain ip dial in {{ type filter hook input priority 5; }}
              add rule ip dial in udp dport 7000 ct state new @th,72,32 1 counter'
         env {FAKED} sectionstore status --ticket ticket > said 2>&1 & reader=$!
         while [[ $(nft list table ip dial) == *'packets 0 '* ]] && kill -0 $reader; do sleep 0.01; done
         echo -{offset} > new; mv new clock; kill -CONT {pid}
         wait $reader || true; nft delete table ip dial; cat said"
    );
    // On a starved machine a dial may be given up before the node has thawed.
    for _ in 0..3 {
        let said = machine.run(&jump).unwrap();
        assert!(!said.contains("panicked"), "it aborts: {said}");
    }
}

#[test]
fn a_node_names_its_public_address_although_its_machine_has_many_bridges() -> Result<()> {
    let internet = Internet::new()?;
    let (first, second) = (internet.server()?, internet.server()?);
    let _founder = found(&first, "")?;
    let invite = first.run("sectionstore steward invite")?;
    second.run(
        "for n in $(seq 8); do
           ip link add in$n type veth peer name out$n; ip address add 10.9$n.0.1/16 dev in$n
           ip link set in$n up; ip link set out$n up
         done",
    )?;
    let _node = second
        .spawn(&format!("exec sectionstore node --dir node --invite {invite}"), "bridged.log");
    let sockets = wait_for("its six sockets", || {
        let status: serde_json::Value = serde_json::from_str(&second.run("cat node/status.json")?)?;
        anyhow::ensure!(status["sockets"][5].is_string(), "{status}");
        Ok(status["sockets"].to_string())
    })?;
    assert!(sockets.starts_with(&format!("[\"{}:", second.ip)), "{sockets}");
    Ok(())
}

/// The relay is frozen while the node dials it.
#[test]
fn a_date_that_jumps_to_before_1970_during_a_handshake_with_a_relay_aborts_nothing() {
    let internet = Internet::new().unwrap();
    let machine = internet.server().unwrap();
    let node = found(&machine, "").unwrap();
    let serve = format!("exec sectionstore relay --ticket ticket --address {}:4920", machine.ip);
    let relay = machine.spawn(&serve, "relay.log");
    let word = relay.says("relay1").unwrap();
    machine.run(&format!("sectionstore steward relays {word} --ticket ticket")).unwrap();
    machine.run("sectionstore status --fresh-ticket --ticket ticket > relayed").unwrap();
    drop(node);
    let offset = UNIX_EPOCH.elapsed().unwrap().as_secs() + 86_400;
    let start = format!("exec env {FAKED} sectionstore node --dir founder --ticket relayed");
    // The node may look at its clock, and leave, before the relay has thawed.
    for attempt in 0..5 {
        relay.signal(Signal::STOP).unwrap();
        machine.run("echo +0 > clock").unwrap();
        let node = machine.spawn(&start, &format!("{attempt}.log"));
        let unread = "ss -Htn state established sport = 4920 | grep -qv '^0 '";
        wait_for("the start of a handshake", || machine.run(unread)).unwrap();
        machine.run(&format!("echo -{offset} > new; mv new clock")).unwrap();
        relay.signal(Signal::CONT).unwrap();
        wait_until("its end", || Ok(node.count("panicked at") + node.count("keeps off") > 0))
            .unwrap();
        assert_eq!(node.count("panicked at"), 0, "it aborts");
        let returns = node.count("relay=Some");
        machine.run("echo +0 > new; mv new clock").unwrap();
        wait_until("its relay", || Ok(node.count("relay=Some") > returns)).unwrap();
    }
}
