//! Flags, the environment and the file.

use std::net::TcpStream;

use anyhow::{Context, Result};
use sectionstore_lab::wait_for;

use crate::shell::{Shell, free_port};

#[test]
fn a_flag_wins_over_a_variable_and_that_over_the_file() -> Result<()> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    shell.write("s.toml", "[node]\ndir = 'founder'\ncapacity = '1kB'\nmap-port = false");
    let file = "SECTIONSTORE_CONFIG=s.toml";
    let variable = format!("{file} SECTIONSTORE_NODE_CAPACITY=2kB");
    for (before, after, capacity) in
        [(file, "", 1000), (&variable, "", 2000), (&variable, "--capacity 3kB", 3000)]
    {
        shell.run("node vouch --dir founder")?;
        let node = shell.start(shell.bash(&format!("{before} sectionstore node {after}")), "log");
        node.says("Elder")?;
        wait_for("the limit", || {
            let status = shell.json("node status --config s.toml")?;
            anyhow::ensure!(status["capacity"] == capacity, "{status}");
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn a_mistake_in_the_file_is_named() {
    let shell = Shell::new();
    shell.refuses("node --config s.toml", "cannot read the settings");
    for (text, advice) in [
        ("[node]\ncapacty = 1", "no setting is called `capacty`"),
        ("capacity = 1", "above the first [table]"),
        ("[node]\ndir = 'd'\ncapacity = 'lots'", "a number and a unit"),
        ("[node]\ninvite = hush", "line 2 of s.toml"),
    ] {
        shell.write("s.toml", text);
        assert!(!shell.refuses("node --config s.toml", advice).contains("hush"));
    }
}

#[test]
fn one_address_does_not_hide_the_metrics() -> Result<()> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    let node = shell.spawn("node --dir founder --metrics 127.0.0.1:0", "log");
    let said = node.says("/metrics")?;
    let socket = said.split('/').nth_back(1).context("no socket")?;
    node.says("Elder")?;
    let _idle = (0..100).map(|_| TcpStream::connect(socket)).collect::<Result<Vec<_>, _>>()?;
    // Served in turn, those would take two minutes.
    shell.script(&format!("curl -s -m 30 --interface 127.0.0.3 http://{socket}/metrics")).map(drop)
}

#[test]
fn idle_connections_for_metrics_do_not_use_up_a_nodes_files() -> Result<()> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    let line = "ulimit -n 100; exec sectionstore node --dir founder --metrics 127.0.0.1:0";
    let node = shell.start(shell.bash(line), "log");
    let said = node.says("/metrics")?;
    let socket = said.split('/').nth_back(1).context("no socket")?;
    node.says("Elder")?;
    let idle = (0..110).map(|_| TcpStream::connect(socket)).collect::<Result<Vec<_>, _>>()?;
    // It must open a file to say so.
    node.signal(rustix::process::Signal::USR1)?;
    wait_for("a fresh status", || {
        let status = shell.command("node status --dir founder --json").output()?.stdout;
        let leaving = serde_json::from_slice::<serde_json::Value>(&status)?["leaving"] == true;
        (leaving || node.count("stopped") > 0).then_some(()).context("it is stale")
    })?;
    assert_eq!(node.count("Too many open files"), 0);
    drop(idle);
    Ok(())
}
