//! The commands that report on a network, when only a node with an old disk answers them.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use sectionstore_lab::wait_for;
use serde_json::{Value, json};

use crate::shell::Shell;
use crate::start;

#[test]
fn a_map_from_an_old_disk_is_never_shown_as_current() -> Result<()> {
    let network = start("--nodes 7 --elders 7");
    let (shell, dev) = (Shell::of(&network), network.dev()?);
    network.settle()?;

    // All seven are elders, and one join can unseat only one of them.
    let backup = |index: usize| network.dir().join(format!("backup-{index}"));
    for node in &dev.nodes[..2] {
        network.pause(node)?;
        let copy = Command::new("cp").arg("-pR").arg(&node.dir).arg(backup(node.index)).status();
        assert!(copy?.success());
        network.resume(node)?;
    }
    network.add(1)?;
    let new = network.settle()?.sections.remove(0);
    let elder = dev.nodes[..2].iter().find(|node| new.elders.contains(&node.address)).unwrap();

    network.kill(elder)?;
    let others = network.nodes()?;
    others.iter().try_for_each(|node| network.pause(node))?;
    fs::remove_dir_all(&elder.dir)?;
    fs::rename(backup(elder.index), &elder.dir)?;
    network.restart(std::slice::from_ref(elder))?;

    let status = wait_for("the elder to answer", || shell.json("status"))?;
    let shown = &status["sections"][0];
    assert!(shown["generation"].as_u64().unwrap() < new.generation, "{status}");
    assert_eq!((&shown["confirmed"], &status["unconfirmed"]), (&json!(false), &json!([""])));
    assert!(shell.run("status")?.contains("UNCONFIRMED"));
    for line in ["status --fresh-ticket --json", "audit --histories-only --json"] {
        let output = shell.command(line).output()?;
        assert_eq!(serde_json::from_slice::<Value>(&output.stdout)?["unconfirmed"], json!([""]));
        assert!(String::from_utf8(output.stderr)?.contains("may be out of date"), "{line}");
    }
    let key = network.dir().join("steward/service-key");
    shell.refuses(&format!("checkpoint --once --key {}", key.display()), "may be out of date");

    // The saved map is the old one, and so is that of the node that gave it.
    others.iter().try_for_each(|node| network.resume(node))?;
    let status = wait_for("a confirmed map", || {
        let status = shell.json("status")?;
        ensure!(status["sections"][0]["confirmed"] == true, "{status}");
        Ok(status)
    })?;
    assert!(status["sections"][0]["generation"].as_u64().unwrap() >= new.generation, "{status}");
    assert_eq!(status["unconfirmed"], json!([]));
    Ok(())
}
