//! Networks whose history is longer than what their nodes keep.

use anyhow::Result;
use sectionstore_lab::Network;
use serde_json::json;

use crate::shell::Shell;
use crate::start;

/// Adds nodes until the one section has made so many more entries.
fn age(network: &Network, entries: u64) -> Result<()> {
    let generation = || network.map().map(|map| map.sections[0].generation);
    let aim = generation()? + entries;
    while generation()? < aim {
        network.add(1)?;
    }
    network.settle().map(drop)
}

#[test]
fn an_audit_resumes_reports_a_gap_and_keeps_what_nodes_drop() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --keep-entries 16");
    let shell = Shell::of(&network);
    let audit = |options: &str| -> Result<_> {
        let line = format!("audit --histories-only --nodes-keep 16 {options}");
        Ok(shell.json(&line)?["histories"].take())
    };
    audit("")?;
    let mut entries = audit("--keep kept")?["entries"].as_u64().unwrap();
    for _ in 0..3 {
        age(&network, 7)?;
        let found = audit("--keep kept")?;
        assert_eq!((&found["resumed"], &found["gaps"]), (&json!(true), &json!([])), "{found}");
        entries += found["entries"].as_u64().unwrap();
    }
    assert_eq!(entries, network.map()?.sections[0].generation);

    let away = audit("")?;
    assert_eq!((&away["gaps"][0]["dropped"], &away["entries"]), (&json!(true), &json!(0)));
    assert_eq!((&audit("")?["gaps"], &audit("")?["earlier_gaps"]), (&json!([]), &json!(1)));
    let again = audit("--keep kept --from-start")?;
    assert_eq!((&again["gaps"], &again["earlier_gaps"]), (&json!([]), &json!(0)));

    shell.write("scan", "a scan");
    let line = format!("audit {}", shell.run("put scan")?);
    let report = network.await_repair("five copies", || shell.json(&line))?;
    assert!(report["histories"].is_null() && report["files"][0]["state"] == "sound", "{report}");
    Ok(())
}
