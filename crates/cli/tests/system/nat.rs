//! Volunteers who forward no port. Reads and writes go on throughout, and each fault is followed
//! by an admission, which takes votes.

use std::time::Instant;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use sectionstore_lab::{wait_for, wait_until};
use serde_json::Value;

use crate::internet::Nat;
use crate::village::{FILE_BYTES, Host, Load, Village};

/// Files that one look at the relays' counters spans. Each is sent five times and read once.
const FILES: u64 = 3;

fn relayed_during_some_files(village: &Village, load: &Load) -> Result<u64> {
    let before = village.relayed_bytes()?;
    load.goes_on(FILES)?;
    Ok(village.relayed_bytes()? - before)
}

fn assert_in_its_own_zone(home: &Host) -> Result<()> {
    let [a, b, ..] = home.machine.ip.octets();
    let zone = &home.await_adult()?["zone"];
    ensure!(*zone == format!("{a}.{b}.0.0/16"), "{} is in the zone {zone}", home.machine.ip);
    Ok(())
}

/// Waits until the network has got over a fault, and says how long that took.
fn survives(fault: &str, village: &mut Village, load: &Load) -> Result<()> {
    println!("{fault}");
    let began = Instant::now();
    load.goes_on(1)?;
    let served = began.elapsed();
    village.grow()?;
    let rejoins = village.homes.iter().map(|home| home.job.count("standing=Joining") - 1);
    let (all, rejoins) = (began.elapsed(), rejoins.sum::<usize>());
    println!("served after {served:.1?}, all healthy after {all:.1?}; {rejoins} rejoins so far");
    Ok(())
}

fn elders_move(village: &mut Village, load: &Load) -> Result<()> {
    let mut moved = Vec::new();
    for (index, home) in village.homes.iter_mut().enumerate() {
        // Two of four, so there is no quorum without them.
        if moved.len() < 2 && home.status()?["standing"] == "Elder" {
            village.internet.renumber(&mut home.machine)?;
            moved.push(index);
        }
    }
    assert_eq!(moved.len(), 2);
    survives("two elders have new addresses", village, load)?;
    moved.into_iter().map(|index| &village.homes[index]).try_for_each(|home| {
        let ip = format!("\"{}:", home.machine.ip);
        wait_until("the new address", || Ok(home.status()?["sockets"].to_string().contains(&ip)))
    })
}

/// Cuts off the relay that most homes use.
fn a_relay_dies(village: &mut Village, load: &Load) -> Result<()> {
    let used = village.homes.iter().map(|home| Ok(home.status()?["relay"].to_string()));
    let used = used.collect::<Result<String>>()?;
    village.relays.sort_by_key(|relay| used.matches(&relay.machine.ip.to_string()).count());
    village.relays.pop().unwrap().machine.unplug()?;
    survives("a relay has died", village, load)?;
    await_homes_at(village, &village.relays[0])
}

fn await_homes_at(village: &Village, relay: &Host) -> Result<()> {
    let socket = format!("{}:4920", relay.machine.ip);
    (village.homes.iter())
        .try_for_each(|home| wait_until(&socket, || Ok(home.status()?["relay"] == socket)))
}

#[test]
fn where_holes_can_be_punched_the_data_goes_directly() -> Result<()> {
    let mut village = Village::found(Nat::Preserving)?;
    village.dismiss_founder()?;
    village.under_load(|village, load| {
        let goes_directly = |village: &Village| {
            wait_until("direct paths", || {
                Ok(relayed_during_some_files(village, load)? < FILE_BYTES / 10)
            })
        };
        goes_directly(village)?;
        elders_move(village, load)?;
        goes_directly(village)?;
        a_relay_dies(village, load)?;
        assert_in_its_own_zone(village.homes.last().unwrap())
    })
}

#[test]
fn a_gateways_first_connection_to_a_home_begins_without_the_relay() -> Result<()> {
    let village = Village::found(Nat::Preserving)?;
    let (machine, ticket) = (village.internet.server()?, village.ticket()?);
    let homes = Vec::from_iter(village.homes.iter().map(|home| home.machine.ip.to_string()));
    // Only a handshake's packets have the first bit set. An answer names the gateway's connection
    // id, of 8 bytes, where the packet that opens a router has a longer one.
    machine.run(&format!(
        "nft 'table ip watch {{
           counter direct {{}}
           chain answers {{ type filter hook input priority 0;
             ip saddr {{ {} }} meta l4proto udp @th,64,1 1 @th,104,8 8 counter name direct; }}
         }}'",
        homes.join(", ")
    ))?;
    wait_until("a direct handshake", || {
        let gateway = machine.spawn(&format!("sectionstore gateway --ticket {ticket}"), "log");
        gateway.says("http://")?;
        // While its page is open, it asks every member for its figures.
        machine.run("for _ in 1 2 3; do sleep 1; curl -sf 127.0.0.1:8080; done")?;
        gateway.end(Signal::TERM)?;
        Ok(!machine.run("nft list counter ip watch direct")?.contains("packets 0 "))
    })
}

#[test]
fn where_they_cannot_it_is_relayed_and_the_relays_can_all_be_replaced() -> Result<()> {
    let mut village = Village::found(Nat::Random)?;
    village.dismiss_founder()?;
    village.under_load(|village, load| {
        assert!(relayed_during_some_files(village, load)? > 5 * FILES * FILE_BYTES);
        elders_move(village, load)?;
        // No elder has ever had a packet from it.
        assert_in_its_own_zone(village.homes.last().unwrap())?;
        a_relay_dies(village, load)?;

        let new = village.start_relay()?;
        let old = std::mem::replace(&mut village.relays, vec![new]).remove(0);
        village.name_relays()?;
        await_homes_at(village, &village.relays[0])?;
        assert!(old.job.end(Signal::TERM)?.success());
        survives("the first relays are both gone", village, load)?;

        // Its invite names only those.
        let Host { job, machine } = village.homes.remove(0);
        assert!(job.end(Signal::TERM)?.success());
        let again = Host { job: machine.spawn("sectionstore node --dir node", "log"), machine };
        wait_until("a relay", || Ok(again.await_adult()?["relay"].is_string()))
    })
}

#[test]
fn a_laptop_that_slept_for_a_day_rejoins_from_another_home() -> Result<()> {
    let mut village = Village::found(Nat::Preserving)?;
    let clock = village.founder.machine.shell.path("clock");
    std::fs::write(&clock, "+0")?;
    let mut laptop = village.start_home(&format!(
        "LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1' FAKETIME_TIMESTAMP_FILE={} \
         FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1",
        clock.display()
    ))?;
    village.under_load(|village, load| {
        let before = laptop.await_adult()?;
        laptop.job.signal(Signal::STOP)?;
        let removed_by = wait_for("its removal", || {
            let map = village.founder.machine.run("sectionstore status --json --ticket ticket")?;
            ensure!(!map.contains(before["address"].as_str().unwrap()));
            Ok(serde_json::from_str::<Value>(&map)?["sections"][0]["generation"].as_u64().unwrap())
        })?;
        // The only node that its invite is sure to name leaves, and others come.
        village.dismiss_founder()?;
        survives("the laptop sleeps", village, load)?;

        std::fs::write(&clock, "+1d")?;
        village.internet.carry_away(&mut laptop.machine)?;
        laptop.job.signal(Signal::CONT)?;
        let woken = Instant::now();
        wait_until("it to notice", || Ok(laptop.job.count("standing=Joining") > 1))?;
        // Its status is written after its log, and may still be that of before its sleep.
        wait_until("its return", || {
            let status = laptop.status()?;
            Ok(status["generation"].as_u64() >= Some(removed_by) && status["zone"].is_string())
        })?;
        assert_eq!(laptop.await_adult()?["address"], before["address"]);
        println!("it was an adult again after {:.1?}", woken.elapsed());
        let tomorrow = laptop.machine.run("date -u +%FT -d '1 day 1 second'")?;
        assert!(laptop.job.count(&tomorrow) > 0, "its clock has not moved");
        assert_in_its_own_zone(&laptop)?;
        load.goes_on(1)
    })
}

#[test]
fn a_home_without_udp_takes_part_and_no_router_is_asked_for_a_port_unbidden() -> Result<()> {
    let mut village = Village::found(Nat::Preserving)?;
    let machine = village.internet.home(Nat::Preserving)?;
    machine.block_udp()?;
    let line = format!("sectionstore node --dir node --invite {}", village.invite()?);
    let office = Host { job: machine.spawn(&line, "log"), machine };
    wait_until("a relay", || Ok(office.await_adult()?["relay"].is_string()))?;
    assert_in_its_own_zone(&office)?;
    village.under_load(|_, load| {
        load.goes_on(1)?;
        wait_until("its share", || Ok(office.status()?["custody"]["chunks"] != 0))
    })?;

    let bidden = village.start_home("SECTIONSTORE_NODE_MAP_PORT=true")?;
    wait_until("the request", || bidden.machine.has_asked_for_a_port())?;
    for home in village.homes.iter().chain([&office]) {
        assert!(!home.machine.has_asked_for_a_port()?);
    }
    Ok(())
}
