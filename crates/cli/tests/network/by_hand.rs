//! A network founded and joined with the steward's and the volunteer's commands alone.

use std::fs;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use sectionstore_lab::{Map, wait_for};

use crate::shell::{Job, Shell, free_port, is_private};

pub fn await_adults(shell: &Shell, ticket: &str, count: usize) -> Result<Map> {
    wait_for("the adults", || {
        let map: Map = serde_json::from_value(shell.json(&format!("status --ticket {ticket}"))?)?;
        ensure!(map.adults().len() == count && map.elders().is_subset(&map.adults()), "{map:?}");
        Ok(map)
    })
}

pub fn join(shell: &Shell, name: &str, invite: &str) -> Job {
    shell.write(&format!("{name}.invite"), invite);
    let line =
        format!("node --dir {name} --invite {name}.invite --capacity 1GB --upload-limit 800Mbit");
    shell.spawn(&line, &format!("{name}.log"))
}

/// Runs a steward's command that names new keys for checkpoints, and then puts those into its folder `dir`.
pub fn with_checkpoint_keys(shell: &Shell, dir: &str, line: &str) -> Result<String> {
    let [first, second] = ["new-1", "new-2"].map(|it| shell.run(&format!("checkpoint-key {it}")));
    let line = format!("steward {line} --dir {dir} --checkpoint-keys {} {}", first?, second?);
    let said = if line.contains("--yes") { shell.delivers(&line) } else { shell.run(&line) }?;
    shell.script(&format!(
        "sectionstore checkpoint-key new-2 --vouched {dir}/vouched
         mv new-1 {dir}/service-key; mv new-2 {dir}/second-key"
    ))?;
    Ok(said)
}

#[test]
fn a_network_is_founded_joined_and_outlives_its_founder() -> Result<()> {
    let (steward, volunteers, publisher) = (Shell::new(), Shell::new(), Shell::new());
    let ticket =
        steward.run(&format!("steward init --address 127.0.0.1:{} --elders 4", free_port()))?;
    assert!(is_private(&steward.path("steward/key")) && is_private(&steward.path("founder")));
    fs::rename(steward.path("founder"), volunteers.path("first"))?;
    let founder = volunteers.spawn("node --dir first", "first.log");
    let invites = steward.run("steward invite --count 5 --zone north")?;
    let mut nodes: Vec<_> = (invites.lines().enumerate())
        .map(|(number, invite)| join(&volunteers, &format!("node{number}"), invite))
        .collect();
    await_adults(&publisher, &ticket, 6)?;

    publisher.write("grant", steward.run("steward grant")?);
    publisher.write("scan", "a page of the census");
    let link = publisher.run(&format!("put scan --ticket {ticket} --grant grant"))?;

    // The first ticket names only the founder.
    let fresh = publisher.run(&format!("status --fresh-ticket --ticket {ticket}"))?;
    volunteers.run("node leave --dir first")?;
    founder.says("stopped")?;
    volunteers.refuses("node leave --dir first", "no node runs");
    await_adults(&Shell::new(), &fresh, 5)?;
    steward.run(&format!("steward invite --ticket {fresh}"))?;
    nodes.push(join(&volunteers, "late", &steward.run("steward invite")?));
    let before = await_adults(&publisher, &fresh, 6)?.adults();

    assert!(nodes.remove(0).end(Signal::INT)?.success());
    await_adults(&publisher, &fresh, 5)?;
    nodes.push(volunteers.spawn("node --dir node0", "again.log"));
    assert_eq!(await_adults(&publisher, &fresh, 6)?.adults(), before);

    let reader = Shell::new();
    let name = format!("replace-key service --yes --ticket {fresh}");
    with_checkpoint_keys(&steward, "steward", &name)?;
    steward.run(&format!("checkpoint --once --key steward/service-key --ticket {fresh}"))?;
    steward.run(&format!("checkpoint --once --key steward/second-key --ticket {fresh}"))?;
    reader.run(&format!("get {link} -o scan --ticket {fresh}"))?;
    assert_eq!(fs::read(reader.path("scan"))?, fs::read(publisher.path("scan"))?);
    assert_eq!(reader.run(&format!("get {link} -o - --ticket {fresh}"))?, "a page of the census");
    let mut piped = publisher.command(&format!("put - --ticket {fresh} --grant grant"));
    let printed = piped.stdin(fs::File::open(publisher.path("scan"))?).output()?.stdout;
    assert_eq!(printed, format!("{link}\n").as_bytes());
    reader.run(&format!("audit --histories-only --ticket {fresh}"))?;

    let gateway =
        reader.spawn(&format!("gateway --listen 127.0.0.1:0 --ticket {fresh}"), "gateway.log");
    let url = format!("{}/a/{link}", gateway.says("http://")?);
    let fetched =
        std::process::Command::new("curl").args(["-sf", "--noproxy", "*", &url]).output()?;
    assert_eq!(fetched.stdout, b"a page of the census");
    assert!(gateway.end(Signal::TERM)?.success());
    Ok(())
}

#[test]
fn two_founders_with_one_key_fork_the_history_and_readers_raise_the_alarm() -> Result<()> {
    let (shell, reader) = (Shell::new(), Shell::new());
    let ticket = shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    fs::create_dir(shell.path("twin"))?;
    for file in ["format", "journal.redb"] {
        fs::copy(shell.path("founder").join(file), shell.path("twin").join(file))?;
    }
    shell.run("node vouch --dir twin")?;
    let grow = |founder: &str, witness: &Shell| -> Result<[Job; 2]> {
        let first = shell.spawn(&format!("node --dir {founder}"), "log");
        let second = join(&shell, &format!("with-{founder}"), &shell.run("steward invite")?);
        await_adults(witness, &ticket, 2).map(|_| [first, second])
    };
    drop(grow("founder", &reader)?);
    let _forks = grow("twin", &Shell::new())?;
    for command in ["status", "audit"] {
        let output = reader.command(&format!("{command} --ticket {ticket}")).output()?;
        let error = String::from_utf8(output.stderr)?;
        assert!(!output.status.success() && error.contains("FORK"), "{command}: {error}");
    }
    Ok(())
}
