//! `docs/volunteers.md`, followed by a volunteer whose router lets nothing in.

use std::fs;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use sectionstore_lab::{wait_for, wait_until};
use serde_json::Value;

use crate::guide::Guide;
use crate::internet::{Machine, Nat};
use crate::shell::Shell;
use crate::village::{Host, Village};

/// Waits until `node status` exits with `code`, and has said `text`.
fn await_status(machine: &Machine, command: &str, code: i32, text: &str) -> Result<String> {
    wait_for(text, || {
        let output = machine.command(command).output()?;
        let said = String::from_utf8(output.stdout)?;
        ensure!(output.status.code() == Some(code) && said.contains(text), "{said}");
        Ok(said)
    })
}

#[test]
fn a_volunteer_follows_the_guide() -> Result<()> {
    let (village, mut guide) = (Village::found(Nat::Random)?, Guide::open("docs/volunteers.md"));
    let machine = village.internet.home(Nat::Random)?;
    guide.fill("INVITE", village.invite()?);
    let (node, status) = (machine.spawn(&guide.take("--invite"), "log"), guide.take("status"));
    await_status(&machine, &status, 0, "Reachable:  yes, with the help of the relay")?;
    village.founder.machine.run(
        "sectionstore steward grant > grant; head -c 20M /dev/urandom > scans
         sectionstore put scans --ticket ticket --grant grant",
    )?;
    await_status(&machine, &status, 0, " MB of the ")?;
    assert!(node.end(Signal::TERM)?.success());
    await_status(&machine, &status, 1, "Start it with: sectionstore node --dir node")?;

    machine.shell.write("sectionstore.toml", guide.fenced("toml"));
    let node = Host { job: machine.spawn(&guide.take("node --config"), "log"), machine };
    await_status(&node.machine, &guide.take("status"), 0, "of the 500.0 GB allowed")?;
    node.await_adult()?;
    let metrics = guide.take("/metrics");
    node.machine.run(&format!("{metrics} | grep -x 'sectionstore_node_adult 1'"))?;
    let page = node.machine.run(&metrics)?;
    for (name, _) in
        page.lines().filter_map(|l| l.strip_prefix("sectionstore_node_")?.split_once(' '))
    {
        assert!(guide.mentions(&format!("`{name}`")), "the guide lacks {name}");
    }

    let url = node.machine.run(&guide.take("node page"))?;
    assert!(node.machine.run(&format!("curl -s {url}"))?.contains("All is well"));
    node.machine.run(&guide.take("node capacity"))?;
    await_status(&node.machine, &status, 0, "of the 200.0 GB allowed")?;
    node.machine.run(&guide.take("node limit"))?;
    await_status(&node.machine, &status, 0, "with 300.0 GB allowed")?;
    node.machine.run(&guide.take("pause"))?;
    await_status(&node.machine, &status, 1, "The node is paused")?;
    node.machine.run(&guide.take("resume"))?;
    await_status(&node.machine, &status, 0, "it stores chunks")?;

    let progress = node.machine.run(&format!("{} 2>&1", guide.take("leave")))?;
    assert!(progress.contains("Leaving: ") && progress.contains("has left"), "{progress}");
    await_status(&node.machine, &status, 1, "The node has left")?;
    for line in fs::read_to_string(node.machine.shell.path("log"))?.lines() {
        let event: Value = serde_json::from_str(line).context(line.to_owned())?;
        assert!(event["message"].is_string() && event["level"] != "ERROR", "{line}");
    }

    installs_the_service(&node.machine.shell, &mut guide)?;
    completes(&node.machine.shell, &mut guide)?;
    guide.finish();
    Ok(())
}

/// In a mount namespace, so that this machine's own folders stay as they are.
fn installs_the_service(shell: &Shell, guide: &mut Guide) -> Result<()> {
    let commands = ["install", "install", "install", "systemctl"].map(|part| guide.take(part));
    let script = format!(
        "ln -s {}/../../dist dist
         mkdir layer; mount -t tmpfs none layer; mkdir layer/etc layer/work
         mount -t overlay none -o lowerdir=/etc,upperdir=layer/etc,workdir=layer/work /etc
         mount -t tmpfs none /usr/local; export SYSTEMD_OFFLINE=1
         {}
         systemctl is-enabled sectionstore-node
         systemd-analyze verify sectionstore-node.service 2>&1",
        env!("CARGO_MANIFEST_DIR"),
        commands.join("\n")
    );
    shell.write("install", script);
    // A misspelt line in a unit is only a warning.
    assert_eq!(shell.script("unshare --mount bash -eu install")?, "enabled");
    Ok(())
}

fn completes(shell: &Shell, guide: &mut Guide) -> Result<()> {
    shell.script(&guide.take("mkdir"))?;
    shell.script(&guide.take("completions bash"))?;
    let offered = shell.script(
        "source ~/.local/share/bash-completion/completions/sectionstore
         COMP_WORDS=(sectionstore node lea) COMP_CWORD=2; _sectionstore sectionstore lea node
         echo ${COMPREPLY[*]}",
    )?;
    assert_eq!(offered, "leave");
    Ok(())
}

#[test]
fn elders_that_lack_a_quorum_and_a_node_that_is_cut_off_say_so() -> Result<()> {
    let mut village = Village::found(Nat::Preserving)?;
    village.dismiss_founder()?;
    let is_elder = |home: &Host| home.status().is_ok_and(|status| status["standing"] == "Elder");
    wait_until("four elders", || {
        Ok(village.homes.iter().filter(|home| is_elder(home)).count() == 4)
    })?;
    village.homes.sort_by_cached_key(|home| !is_elder(home));
    village.homes[..2].iter().try_for_each(|home| home.machine.unplug())?;

    let status = "sectionstore node status --dir node";
    await_status(&village.homes[0].machine, status, 1, "Check this machine's internet connection")?;
    await_status(&village.homes[0].machine, status, 1, "No relay answers")?;
    await_status(&village.homes[2].machine, status, 1, "it takes no writes")?;
    assert_eq!(village.homes[2].metric("node_quorum_lost")?, 1);
    Ok(())
}
