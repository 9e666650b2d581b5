//! What `dev` promises to people and to scripts.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;
use std::time::Instant;
use std::{fs, thread};

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};
use sectionstore_lab::{Network, wait_for_repair, wait_until};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System, UpdateKind};

use crate::shell::{Shell, is_private};
use crate::{BINARY, start};

/// The process id and arguments of all that run with a path in `dir`, listed or not.
fn processes(dir: &Path) -> Vec<(i32, String)> {
    let (mut system, dir) = (System::new(), dir.canonicalize().unwrap());
    let arguments = ProcessRefreshKind::nothing().without_tasks().with_cmd(UpdateKind::Always);
    system.refresh_processes_specifics(ProcessesToUpdate::All, true, arguments);
    (system.processes().values())
        .filter(|process| process.cmd().iter().any(|word| Path::new(word).starts_with(&dir)))
        .map(|p| (p.pid().as_u32().cast_signed(), p.cmd().join(" ".as_ref()).display().to_string()))
        .collect()
}

fn keeper(network: &Network) -> Pid {
    let keeper = processes(network.dir()).into_iter().find(|(_, line)| line.contains("dev keep"));
    Pid::from_raw(keeper.unwrap().0).unwrap()
}

/// Tells whether a process of `network` has an id. A zombie counts, as it does for scripts. A stranger that
/// has been given the id since does not: it is outside the keeper's session.
fn existence(network: &Network) -> impl Fn(i32) -> bool + use<> {
    let id = |pid: i32| sysinfo::Pid::from_u32(pid.cast_unsigned());
    let session = id(keeper(network).as_raw_pid());
    move |pid| {
        let (mut system, facts) = (System::new(), ProcessRefreshKind::nothing().without_tasks());
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[id(pid)]), true, facts);
        system.process(id(pid)).and_then(sysinfo::Process::session_id) == Some(session)
    }
}

fn dev(network: &Network, line: &str) -> String {
    format!("dev {line} --dir {}", network.dir().display())
}

#[test]
fn detach_returns_with_every_node_an_adult_and_every_gateway_taking_writes() -> Result<()> {
    let network = start("--nodes 8 --elders 4 --gateways 2 --zones 3 --cache-mib 0");
    let (map, listed, shell) = (network.map()?, network.dev()?, Shell::of(&network));
    assert_eq!((map.adults(), map.elders().len()), (network.addresses()?, 4));
    assert_eq!((listed.nodes.len(), map.sections[0].prefix.as_str()), (8, ""));
    assert!(listed.gateways.iter().all(|gateway| gateway.url.starts_with("http://127.0.0.1:")));
    assert_ne!(listed.gateways[0].url, listed.gateways[1].url);

    assert!(is_private(&network.dir().join("dev.json")));
    for (_, arguments) in processes(network.dir()) {
        let secrets = ["invite1", &listed.grant, &listed.token];
        assert!(!secrets.iter().any(|secret| arguments.contains(secret)), "{arguments}");
    }
    shell.refuses(&dev(&network, ""), "is running");
    shell.refuses(&dev(&network, "restart 1 8"), "no node 8");
    shell.refuses("dev down --dir elsewhere", "no local network");
    shell.refuses("dev --dir elsewhere --elders 13 --split-at 8", "split-at");
    assert!(!shell.path("elsewhere").exists());
    assert!(listed.nodes.iter().map(|node| node.pid).all(existence(&network)));
    Ok(())
}

#[test]
fn commands_overlap_and_nodes_disturbed_from_outside_stay_so() -> Result<()> {
    let network = start("--nodes 8 --elders 4");
    let (before, elders, shell) = (network.nodes()?, network.map()?.elders(), Shell::new());
    let adults = Vec::from_iter(before.iter().filter(|node| !elders.contains(&node.address)));
    let [killed, paused, restarted, _] = adults[..] else { panic!("{adults:?}") };
    let exists = existence(&network);
    network.kill(killed)?;
    network.pause(paused)?;
    wait_until("the killed node to be no zombie", || Ok(!exists(killed.pid)))?;

    let restart = format!("restart {}", restarted.index);
    let lines = ["add 1", &restart, "add 2", &restart, "add 1"].map(|line| dev(&network, line));
    thread::scope(|scope| {
        for line in &lines {
            scope.spawn(|| shell.run(line).unwrap());
        }
    });
    let after = network.dev()?.nodes;
    assert!(after.iter().map(|node| node.index).eq(0..12));
    assert_eq!(BTreeSet::from_iter(after.iter().map(|node| node.address)).len(), 12);
    assert_eq!([killed, paused].map(|n| after[n.index].state.as_str()), ["killed", "paused"]);
    assert!(!exists(restarted.pid) && exists(after[restarted.index].pid));
    // Eleven nodes, the gateway, the desk and the keeper.
    assert_eq!(processes(network.dir()).len(), 14);

    shell.run(&dev(&network, "down"))?;
    assert_eq!(processes(network.dir()), []);
    assert!(!after.iter().any(|node| exists(node.pid)));
    shell.refuses(&dev(&network, "add 1"), "not running");
    Ok(())
}

#[test]
fn added_nodes_keep_their_own_capacity_through_a_restart() -> Result<()> {
    let network = start("--nodes 1 --elders 1 --gateways 0 --capacity 2GB");
    network.add_with(1, "--capacity 1GB")?;
    network.add(1)?;
    network.restart(&network.nodes()?)?;
    for (node, capacity) in network.nodes()?.iter().zip([2e9, 1e9, 2e9]) {
        wait_until("its status", || Ok(node.status()?["pid"] == node.pid))?;
        assert_eq!(node.status()?["capacity"], capacity as u64);
    }
    Ok(())
}

#[test]
fn new_and_wiped_nodes_join_after_all_the_first_ones_have_gone() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (first, shell) = (network.nodes()?, Shell::of(&network));
    shell.write("scan", "older than every node");
    let link = shell.run("put scan")?;
    shell.run(&dev(&network, "add 5 --wait"))?;
    for node in &first {
        let churn_ended = Instant::now();
        network.settle()?;
        wait_for_repair("repair", churn_ended, || shell.run("audit"))?;
        shell.run(&format!("node leave --dir {}", node.dir.display()))?;
        wait_until("the node's end", || Ok(!network.addresses()?.contains(&node.address)))?;
    }
    network.settle()?;

    // A reader who has never seen the network has only the ticket to go by.
    Shell::of(&network).run(&format!("get {link} -o scan"))?;
    fs::write(first[0].dir.join("marker"), "")?;
    shell.run(&dev(&network, "restart 0 --wipe"))?;
    shell.run(&dev(&network, "restart 1"))?;
    shell.run(&dev(&network, "add 1"))?;
    let adults = network.settle()?.adults();
    assert!(adults.len() == 8 && adults.contains(&first[0].address));
    assert!(!first[0].dir.join("marker").exists());
    Ok(())
}

#[test]
fn dev_brings_a_stopped_network_back_with_its_files() -> Result<()> {
    let network = start("--nodes 6 --elders 4");
    let (before, shell) = (network.addresses()?, Shell::of(&network));
    shell.write("scan", "kept through the night");
    let link = shell.run("put scan")?;
    shell.run(&dev(&network, "down"))?;
    shell.refuses(&dev(&network, "--elders 7"), "--elders 4");

    shell.run(&dev(&network, "--detach --nodes 7"))?;
    let adults = network.map()?.adults();
    assert!(adults.len() == 7 && adults.is_superset(&before));
    shell.run(&format!("get {link} -o copy"))?;
    assert_eq!(fs::read(shell.path("copy"))?, b"kept through the night");
    Ok(())
}

#[test]
fn down_ends_what_a_killed_keeper_left_and_no_stranger_with_a_listed_pid() -> Result<()> {
    let network = start("--nodes 2");
    kill_process(keeper(&network), Signal::KILL)?;
    wait_until("the keeper's end", || Ok(processes(network.dir()).len() == 4))?;

    let (reused, path) = (&network.nodes()?[1], network.dir().join("dev.json"));
    network.kill(reused)?;
    let [theirs, ours] =
        [reused.pid.cast_unsigned(), std::process::id()].map(|pid| format!("\"pid\": {pid},"));
    let listed = fs::read_to_string(&path)?;
    assert!(listed.contains(&theirs));
    fs::write(&path, listed.replace(&theirs, &ours))?;
    Shell::new().run(&dev(&network, "down"))?;
    assert_eq!(processes(network.dir()), []);
    Ok(())
}

#[test]
fn a_foreground_network_leaves_no_process_behind_however_it_is_ended() -> Result<()> {
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let shell = Shell::new();
        let job = shell.spawn("dev --nodes 2", "log");
        job.says("Ctrl-C stops it")?;
        let network = Network::attach(BINARY, shell.path("sectionstore-dev"));
        shell.run("dev add 1")?;
        network.pause(&network.nodes()?[1])?;
        if job.end(signal)?.success() {
            assert_eq!(processes(network.dir()), []);
        } else {
            assert_eq!(signal, Signal::KILL);
            wait_until("all to end", || Ok(processes(network.dir()).is_empty()))?;
        }
    }
    Ok(())
}

#[test]
fn an_interrupted_start_leaves_no_process_behind() -> Result<()> {
    for line in ["dev --nodes 24", "dev --nodes 24 --detach"] {
        let shell = Shell::new();
        let job = shell.spawn(line, "log");
        let home = shell.path("sectionstore-dev");
        while !home.join("logs/node-1.log").exists() {
            job.says("Starting")?;
        }
        job.end(Signal::INT)?;
        assert_eq!(processes(&home), []);
    }
    Ok(())
}

#[test]
fn what_dev_suggests_works_when_it_is_pasted() -> Result<()> {
    let shell = Shell::new();
    let job = shell.spawn("dev --nodes 4", "log");
    job.says("Ctrl-C stops it")?;
    let log = fs::read_to_string(shell.path("log"))?;
    let (advice, _) = log.split_once("To disturb it").unwrap();
    let script = Vec::from_iter(advice.lines().filter(|line| line.starts_with("  "))).join("\n");
    let mut pasted = Command::new("sh");
    pasted.args(["-ec", &script]).current_dir(shell.path(".")).env("HOME", shell.path("."));
    let output = pasted.env("NO_PROXY", "*").env("no_proxy", "*").output()?;
    assert!(output.status.success(), "{script}\n{}", String::from_utf8_lossy(&output.stderr));
    let note = fs::read_to_string(shell.path("note.txt"))?;
    assert_eq!(fs::read_to_string(shell.path("copy.txt"))?, note);
    assert!(String::from_utf8(output.stdout)?.contains(&note));
    job.end(Signal::INT).map(drop)
}

#[test]
fn deleting_the_folder_ends_the_network() -> Result<()> {
    let shell = Shell::new();
    let listed = shell.json("dev --detach --nodes 1")?;
    fs::remove_file(shell.path("sectionstore-dev/dev.json"))?;
    assert_eq!(listed["nodes"][0]["state"], "running");
    wait_until("all to end", || Ok(processes(&shell.path(".")).is_empty()))
}

#[test]
fn a_leaver_says_that_it_waits_for_more_nodes_and_goes_once_one_has_joined() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (leaver, shell) = (network.nodes()?.remove(2), Shell::of(&network));
    shell.write("scan", "on five nodes");
    shell.run("put scan")?;
    let leave = shell.spawn(&format!("node leave --dir {}", leaver.dir.display()), "leave.log");
    leave.says("too few nodes would stay in its section")?;
    assert_eq!(network.map()?.adults().len(), 5);
    shell.run(&dev(&network, "add 1"))?;
    leave.says("The node has left").map(drop)
}

/// The node starts as its launcher would start it.
#[test]
fn leave_goes_on_with_a_node_that_restarts_for_an_update() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (leaver, shell) = (network.nodes()?.remove(2), Shell::of(&network));
    let leave = shell.spawn(&format!("node leave --dir {}", leaver.dir.display()), "leave.log");
    leave.says("too few nodes would stay in its section")?;
    network.kill(&leaver)?;
    wait_until("its end", || Ok(network.dev()?.nodes.iter().any(|it| it.state == "killed")))?;
    std::thread::sleep(std::time::Duration::from_millis(500));
    let mut updated = shell.command(&format!("node --dir {}", leaver.dir.display()));
    updated
        .env("SECTIONSTORE_LAUNCHED_AS", env!("CARGO_PKG_VERSION"))
        .env("SECTIONSTORE_LAUNCHED_AGAIN", "1");
    updated.stdin(std::process::Stdio::piped());
    let _updated = shell.start(updated, "node.log");
    shell.run(&dev(&network, "add 1"))?;
    leave.says("The node has left").map(drop)
}
