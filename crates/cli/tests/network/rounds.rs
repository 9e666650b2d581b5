//! Commands that go through the whole archive, and keep what they have done.

use std::fs;

use anyhow::Result;
use sectionstore_client::Link;
use sectionstore_protocol::Prefix;
use serde_json::{Value, json};

use crate::shell::Shell;
use crate::start;
use crate::transfer::destroy;

#[test]
fn a_round_resumes_after_a_torn_line_and_each_leaves_a_dated_report() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --spares 0");
    let (shell, (_, chunks)) = (Shell::of(&network), network.fill(20, 1000, 5)?);
    let audit = "audit --record fixity --patience 0";
    let first = sectionstore_lab::wait_for("a sound round", || shell.json(audit))?;
    let newest = |end: &str| shell.script(&format!("cat $(ls fixity/*Z.{end} | tail -1)"));
    assert_eq!(serde_json::from_str::<Value>(&newest("json")?)?, first);
    let date = |key: &str| first[key].as_str().unwrap().parse::<jiff::Timestamp>().unwrap();
    assert!(date("began") <= date("ended") && date("ended") <= jiff::Timestamp::now());

    // A round that has got through half of the addresses, and found a million chunks there.
    let lines = newest("slices.jsonl")?;
    let mut lines = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let (mut beginning, mut slice) = (lines.next().unwrap(), lines.next().unwrap());
    let [half, _] = Prefix::ROOT.children().unwrap();
    beginning["began"] = json!("2026-01-02T03:04:05Z");
    slice["prefix"] = json!(half.to_string());
    slice["chunks_by_copies"] = json!({ "9": 1_000_000 });
    fs::write(shell.path("fixity/under-way.jsonl"), format!("{beginning}\n{slice}\n{{\"pre"))?;
    let lost = *chunks.last().unwrap();
    destroy(&network, &[*chunks.first().unwrap(), lost].into())?;
    assert!(shell.run(audit).is_err());
    let second: Value = serde_json::from_str(&newest("json")?)?;
    assert_eq!((&second["began"], &second["sound"]), (&beginning["began"], &json!(false)));
    assert_eq!(second["copies"]["chunks_by_copies"]["9"], 1_000_000);
    let short = |report: &Value| report["copies"]["short"].as_array().unwrap().clone();
    let is_lost = |it: &Value| it["copies"] == 0;
    let found = short(&second).into_iter().filter(is_lost).map(|it| it["chunk"].clone());
    assert_eq!(Vec::from_iter(found), [json!(lost.to_string())]);

    // The next round begins afresh.
    assert!(shell.run(audit).is_err());
    let third = serde_json::from_str(&newest("json")?)?;
    assert_eq!(short(&third).into_iter().filter(is_lost).count(), 2);
    Ok(())
}

#[test]
fn a_second_withdrawal_spares_by_a_manifest_that_it_does_not_fetch_again() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --spares 0");
    let shell = Shell::of(&network);
    shell.script("mkdir -p all/{a,b,c}; for x in a b c; do echo $x$x >all/$x/own; done")?;
    shell.script("echo shared | tee all/{b,c}/bagit.txt")?;
    shell.run("put all --into sample --yes")?;
    let withdraw = |what: &str| {
        shell.json(&format!(
            "steward withdraw {what} --yes --dir {}/steward",
            network.dir().display()
        ))
    };
    withdraw("sample/a")?;
    let other: Link = shell.run("put all/c")?.parse()?;
    let manifest = [other.top()[0].to_string().parse()?].into();
    network.await_copies(&manifest, 5)?;
    destroy(&network, &manifest)?;
    let second = withdraw("sample/b")?;
    assert_eq!(
        (&second["withdrawals"][0]["spared"], &second["withdrawn_chunks"]),
        (&json!(1), &json!(4))
    );
    Ok(())
}
