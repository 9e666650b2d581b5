//! Nodes that update themselves. A release here is a script that claims a higher number, and runs this program.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use sectionstore_client::Link;
use sectionstore_lab::{Content, Network, Node, wait_for, wait_until};
use sectionstore_node::{Limit, Status};
use sectionstore_protocol::node::Standing;
use sectionstore_protocol::release::{Published, ReleaseNumber};
use sectionstore_protocol::{SecretKey, Ticket, codec};

use crate::shell::Shell;
use crate::transfer::destroy;
use crate::{BINARY, start};

/// Makes the folder `number`. Its program notes each start in `number.starts`, and then does `work`.
fn make(shell: &Shell, (number, claimed): (&str, &str), work: &str) -> Result<()> {
    let starts = shell.path(&format!("{number}.starts"));
    let script = format!(
        "#!/bin/sh\n[ \"$1\" = --version ] && echo sectionstore {claimed} && exit\n\
         echo \"$*\" >>{}\n{work}\n{}",
        starts.display(),
        // Several chunks, under a manifest.
        String::from_iter((0..50_000).map(|line| format!("#{line}\n")))
    );
    fs::create_dir_all(shell.path(number))?;
    shell.write(&format!("{number}/linux-{}", std::env::consts::ARCH), script);
    Ok(())
}

fn steward(network: &Network, line: &str) -> String {
    format!("steward {line} --dir {}/steward --yes", network.dir().display())
}

fn publish(network: &Network, shell: &Shell, number: &str) -> Result<()> {
    shell.run(&format!("put {number}"))?;
    shell.run(&steward(network, &format!("release {number} {number} --spread-hours 0"))).map(drop)
}

fn starts(shell: &Shell, number: &str) -> usize {
    fs::read_to_string(shell.path(&format!("{number}.starts"))).map_or(0, |it| it.lines().count())
}

fn order(shell: &Shell, node: &Node, line: &str) -> Result<String> {
    shell.run(&format!("node {line} --dir {}", node.dir.display()))
}

/// Waits until `node` is a healthy adult that says this of updates.
fn await_news(shell: &Shell, node: &Node, news: &str) -> Result<()> {
    wait_for(news, || {
        let (said, status) = (order(shell, node, "status")?, Status::read(&node.dir)?);
        let is_adult = matches!(status.standing, Standing::Adult | Standing::Elder);
        ensure!(said.contains(news) && is_adult, "{said}");
        Ok(())
    })
}

/// Runs `work` while records are saved and read back, all of which must succeed.
fn under_load(network: &Network, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let (gateway, is_done) = (network.gateway()?, AtomicBool::new(false));
    scope(|scope| {
        let load = scope.spawn(|| {
            let mut records = Vec::new();
            for seed in (0..).take_while(|_| !is_done.load(Relaxed)) {
                records.extend(gateway.save_all(&Content::series(seed, 2, 20_000))?);
                assert_eq!(gateway.check(&records[records.len().saturating_sub(10)..]), []);
                sleep(Duration::from_millis(100));
            }
            assert_eq!(gateway.check(&records), []);
            eprintln!("{} records were saved meanwhile", records.len());
            anyhow::Ok(())
        });
        let outcome = work();
        is_done.store(true, Relaxed);
        load.join().unwrap().and(outcome)
    })
}

/// `SECTIONSTORE_TEST_NETWORK='--nodes 40 --elders 7 --split-at 12'` makes it a larger one.
#[test]
fn nodes_whose_owners_agree_update_in_turn_and_no_read_or_write_fails() -> Result<()> {
    let size = std::env::var("SECTIONSTORE_TEST_NETWORK").unwrap_or("--nodes 7 --elders 4".into());
    let network = start(&format!("{size} --chunk-kib 64 --cache-mib 0"));
    let (shell, nodes) = (Shell::of(&network), network.nodes()?);
    let [unasked, declined, willing @ ..] = &nodes[..] else { panic!("too few nodes") };
    nodes[1..].iter().try_for_each(|node| order(&shell, node, "updates on").map(drop))?;
    order(&shell, declined, "updates off")?;
    let out = shell.path("out").display().to_string();
    let alone = format!("mkdir {out} || echo >>{out}.starts; sleep 0.5; rmdir {out}");
    make(&shell, ("9.0.0", "9.0.0"), &format!("{alone}; exec {BINARY} \"$@\""))?;
    under_load(&network, || {
        publish(&network, &shell, "9.0.0")?;
        willing.iter().try_for_each(|node| {
            await_news(&shell, node, "9.0.0 is the newest")?;
            let is_kept = node.dir.join("programs/9.0.0/started").exists();
            ensure!(is_kept, "a restart would undo an update that is reported as done");
            Ok(())
        })
    })?;
    assert_eq!(starts(&shell, "9.0.0"), willing.len());
    // A larger section can spare several at once.
    assert!(starts(&shell, "out") == 0 || nodes.len() > 7);
    for node in [unasked, declined] {
        await_news(&shell, node, "9.0.0 waits: install it by hand")?;
        assert!(!node.dir.join("programs").exists());
    }

    // The installed program takes the newer one with it when it is killed, and starts it again.
    let (node, line) = (&willing[0], format!("node --dir {}", willing[0].dir.display()));
    shell.refuses(&line, "another");
    network.kill(node)?;
    wait_until("its end", || Ok(fs::File::open(node.dir.join("lock"))?.try_lock().is_ok()))?;
    wait_until("its end", || Ok(order(&shell, node, "status").is_err()))?;
    let again = shell.spawn(&line, "log");
    await_news(&shell, node, "9.0.0 is the newest")?;
    assert_eq!(starts(&shell, "9.0.0"), willing.len() + 1);
    assert!(again.end(Signal::TERM)?.success() && order(&shell, node, "status").is_err());
    Ok(())
}

#[test]
fn a_node_that_prepares_a_release_does_not_call_its_own_the_newest() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --chunk-kib 64");
    let (shell, node) = (Shell::of(&network), &network.nodes()?[6]);
    order(&shell, node, "updates on")?;
    make(&shell, ("9.0.0", "9.0.0"), &format!("exec {BINARY} \"$@\""))?;
    publish(&network, &shell, "9.0.0")?;
    await_news(&shell, node, "9.0.0 is the newest")?;
    // It tells its number only once this file is gone.
    let asked = shell.path("asked");
    let slowly = format!("$(touch {0}; while [ -e {0} ]; do sleep 0.1; done)", asked.display());
    make(&shell, ("9.0.1", &format!("9.0.1 {slowly}")), "exit 3")?;
    publish(&network, &shell, "9.0.1")?;
    wait_until("it is tried out", || Ok(asked.exists()))?;
    let said = wait_for("its status", || order(&shell, node, "status"))?;
    assert!(said.contains("9.0.1") && !said.contains("is the newest"), "{said}");
    Ok(())
}

/// They may have gone for an earlier signing of the same program.
#[test]
fn adults_that_have_gone_just_before_a_release_count_as_away() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --chunk-kib 64");
    let (shell, nodes) = (Shell::of(&network), network.nodes()?);
    make(&shell, ("9.0.0", "9.0.0"), "exit 3")?;
    publish(&network, &shell, "9.0.0")?;
    await_news(&shell, &nodes[1], "9.0.0 waits: install it by hand")?;
    // Two of the node's counts of its section.
    sleep(Duration::from_secs(4));
    order(&shell, &nodes[6], "leave")?;
    make(&shell, ("9.0.1", "9.0.1"), "exit 3")?;
    publish(&network, &shell, "9.0.1")?;
    await_news(&shell, &nodes[1], "9.0.1 waits: install it by hand")?;
    order(&shell, &nodes[1], "updates on")?;
    await_news(&shell, &nodes[1], "9.0.1 waits: its section cannot spare it yet")?;
    assert_eq!(starts(&shell, "9.0.1"), 0);
    Ok(())
}

#[test]
fn they_still_do_after_a_restart() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --chunk-kib 64");
    let (shell, nodes) = (Shell::of(&network), network.nodes()?);
    order(&shell, &nodes[1], "updates on")?;
    let count = nodes[1].dir.join("update-peak");
    wait_until("it has counted", || Ok(fs::read(&count).is_ok_and(|it| it == b"7")))?;
    order(&shell, &nodes[6], "leave")?;
    network.restart(&nodes[1..2])?;
    make(&shell, ("9.0.0", "9.0.0"), "exit 3")?;
    publish(&network, &shell, "9.0.0")?;
    await_news(&shell, &nodes[1], "9.0.0 waits: its section cannot spare it yet")?;
    // Two more tries, as the first may have come before it was at work.
    sleep(Duration::from_secs(4));
    assert_eq!(starts(&shell, "9.0.0"), 0);
    Ok(())
}

#[test]
fn a_bad_release_is_refused_or_undone_and_a_node_that_is_needed_waits() -> Result<()> {
    let network = start("--nodes 6 --elders 4 --chunk-kib 64");
    let (shell, nodes) = (Shell::of(&network), network.nodes()?);
    let node = &nodes[1];
    network.kill(node)?;
    wait_until("its end", || Ok(network.dev()?.nodes[1].state == "killed"))?;
    shell.write("settings.toml", "");
    let flags = "--updates on --capacity 2GB --config settings.toml";
    let line = format!("node --dir {} {flags}", node.dir.display());
    let job = shell.spawn(&line, "log");
    job.says("driver: starting")?;
    await_news(&shell, node, "automatic")?;
    order(&shell, node, "capacity 1GB")?;

    make(&shell, ("9.0.0", "0.3.0"), "")?;
    publish(&network, &shell, "9.0.0")?;
    await_news(&shell, node, "9.0.0 waits: its program is of another release, and is tried again")?;
    assert_eq!((starts(&shell, "9.0.0"), job.count("driver: starting")), (0, 1));

    shell.refuses(&steward(&network, "release 8.0.0 9.0.0"), "never go back");
    shell.run("steward init --address 127.0.0.1:9")?;
    let foreign = "release 9.9.9 9.0.0 --root-key steward.root-key";
    shell.refuses(&steward(&network, foreign), "another network's");
    shell.write("9.0.0/linux_x64", "a slip");
    shell.refuses(&steward(&network, "release 9.9.9 9.0.0"), "no system's program");

    order(&shell, node, "updates off")?;
    // The others freeze once the program has been fetched, when it is first asked for its number.
    let away = nodes.iter().filter(|it| it.index != node.index);
    let ids = String::from_iter(away.clone().map(|it| format!(" {}", it.pid)));
    let freeze = format!("$(mkdir {} && kill -STOP{ids})", shell.path("once").display());
    make(&shell, ("9.0.1", &format!("9.0.1 {freeze}")), "exit 3")?;
    publish(&network, &shell, "9.0.1")?;
    await_news(&shell, node, "9.0.1 waits: install it by hand")?;
    order(&shell, node, "updates on")?;
    job.says("its section cannot spare it yet")?;
    assert_eq!(starts(&shell, "9.0.1"), 0);
    away.clone().try_for_each(|elder| network.resume(elder))?;

    await_news(&shell, node, "9.0.1 waits: it has failed (exit status: 3)")?;
    assert_eq!(Limit::Capacity.get(&node.dir)?, Some(1_000_000_000));
    shell.run(&steward(&network, "release --halt"))?;
    await_news(&shell, node, "halted release 9.0.1")?;
    assert_eq!(starts(&shell, "9.0.1"), 1);

    fs::remove_file(shell.path("settings.toml"))?;
    make(&shell, ("9.0.2", "9.0.2"), &format!("exec {BINARY} \"$@\""))?;
    publish(&network, &shell, "9.0.2")?;
    await_news(&shell, node, "9.0.2 waits: mend the node's settings")?;
    shell.write("settings.toml", "[node]\nlisten = '127.0.0.1:9'");
    await_news(&shell, node, "another folder or socket")?;
    assert_eq!(starts(&shell, "9.0.2"), 0);
    Ok(())
}

/// A ticket whose notice names these `programs`, and outranks all of the root's. Another key has signed it.
fn forged_ticket(network: &Network, programs: &Link) -> Result<Ticket> {
    let mut ticket: Ticket = network.dev()?.ticket.to_string().parse()?;
    let (mut genesis, key) = (ticket.genesis.clone(), SecretKey::from([6; 32]));
    genesis.root = key.public();
    let (number, programs) = (ReleaseNumber([6, 6, 6]), codec::encode(programs));
    ticket.notices.amend_root(&sectionstore_protocol::Network::new(genesis)?, &key, |root| {
        root.purges = 1000;
        root.release = Some(Published { number, programs, spread_seconds: 0, is_halted: false });
    })?;
    Ok(ticket)
}

#[test]
fn nothing_runs_that_is_forged_or_older_or_was_declined_during_its_download() -> Result<()> {
    let network = start("--nodes 6 --elders 4 --chunk-kib 64");
    let (shell, nodes) = (Shell::of(&network), network.nodes()?);
    let (node, trace) = (&nodes[1], shell.path("has-run"));
    for number in ["6.6.6", "9.0.0", "0.0.1"] {
        make(&shell, (number, &format!("{number} $(touch {})", trace.display())), "")?;
    }
    publish(&network, &shell, "9.0.0")?;
    // The download cannot end until the program is saved again.
    let file: Link = shell.run(&format!("put 9.0.0/linux-{}", std::env::consts::ARCH))?.parse()?;
    let chunk = [file.top()[0].to_string().parse()?].into();
    network.await_copies(&chunk, nodes.len())?;
    destroy(&network, &chunk)?;

    shell.write("ticket", forged_ticket(&network, &shell.run("put 6.6.6")?.parse()?)?.to_string());
    network.kill(node)?;
    wait_until("its end", || Ok(network.dev()?.nodes[1].state == "killed"))?;
    let job = shell.spawn(&format!("node --dir {} --ticket ticket", node.dir.display()), "log");
    job.says("driver: starting")?;
    await_news(&shell, node, "9.0.0 waits: install it by hand")?;

    order(&shell, node, "updates on")?;
    wait_until("the download", || Ok(node.dir.join("programs/9.0.0/draft").exists()))?;
    order(&shell, node, "updates off")?;
    shell.run("put 9.0.0")?;
    wait_until("its end", || Ok(!node.dir.join("programs/9.0.0/draft").exists()))?;

    // A number that was signed by mistake does not bar the lower ones for good.
    shell.refuses(&steward(&network, "release 0.0.1 0.0.1"), "never go back");
    shell.run(&steward(&network, "release --halt"))?;
    await_news(&shell, node, "halted release 9.0.0")?;
    assert!(!trace.exists());
    order(&shell, node, "updates on")?;
    publish(&network, &shell, "0.0.1")?;
    await_news(&shell, node, &format!("release {} is the newest", ReleaseNumber::OWN))?;
    assert!(!trace.exists());
    Ok(())
}
