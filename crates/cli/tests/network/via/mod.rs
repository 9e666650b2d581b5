//! `put` through a gateway.

mod liars;

use std::fs;

use anyhow::{Context, Result, ensure};
use sectionstore_lab::Content;
use serde_json::Value;

use crate::shell::Shell;
use crate::start;

/// Puts `file`, and checks that it can be fetched. Gives the bytes sent, and what was said besides.
fn put(shell: &Shell, file: &str, options: &str) -> Result<(u64, String)> {
    let output = shell.command(&format!("put --json {file} {options}")).output()?;
    let said = String::from_utf8(output.stderr)?;
    ensure!(output.status.success(), "{said}");
    let report: Value = serde_json::from_slice(&output.stdout)?;
    let link = report["link"].as_str().context("no link")?;
    let path = if report["version"].is_null() { "" } else { &format!("/{file}") };
    shell.run(&format!("get {link}{path} -o {file}.copy"))?;
    assert!(fs::read(shell.path(&format!("{file}.copy")))? == fs::read(shell.path(file))?);
    Ok((report["sent_bytes"].as_u64().context("no sent_bytes")?, said))
}

#[test]
fn a_put_through_a_gateway_sends_each_byte_once_and_a_second_sends_none() -> Result<()> {
    const LEN: u64 = 3 << 20;
    let network = start("--nodes 5 --elders 4 --spares 0");
    let (shell, url) = (Shell::of(&network), &network.dev()?.gateways[0].url);
    let dir = network.dir().join("steward");
    let name =
        |what: &str| shell.delivers(&format!("steward put-via {what} --dir {}", dir.display()));
    let times_sent = |seed: u64, options: &str| -> Result<u64> {
        shell.write(&seed.to_string(), Content { seed, len: LEN }.bytes());
        let (sent, said) = put(&shell, &seed.to_string(), options)?;
        assert!(!said.contains("writing directly"), "{said}");
        Ok(sent / LEN)
    };
    assert_eq!(times_sent(1, &format!("--via {url}"))?, 1);
    network.await_copies(&network.census()?.chunks(), 5)?;
    assert_eq!(put(&shell, "1", &format!("--via {url}"))?.0, 0);
    assert_eq!(times_sent(2, &format!("--via {url} --into sample/2 --no-wait"))?, 1);
    name(url)?;
    assert_eq!(times_sent(3, "")?, 1);
    assert!(times_sent(4, "--direct")? >= 4);
    name("--none")?;
    assert!(times_sent(5, "")? >= 4);
    Ok(())
}
