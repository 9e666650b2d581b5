//! `audit` and `status` on real processes. The audit's own tests give it doctored histories.

use std::time::Duration;

use anyhow::Result;
use sectionstore_client::Link;
use sectionstore_lab::{Address, Network, wait_for, wait_until};
use serde_json::{Value, json};

use crate::shell::Shell;
use crate::transfer::{destroy, random, rot};
use crate::{start, start_split};

#[test]
#[ignore = "slow: .ci/run runs it"]
fn audit_replays_every_section_and_counts_the_copies_that_are_on_disk() -> Result<()> {
    let network = start_split("--chunk-kib 4");
    let shell = Shell::of(&network);
    shell.write("scan", Vec::from_iter((0..30_000u32).flat_map(u32::to_le_bytes)));
    network.await_listing()?;
    let sample = crate::registers::chunks_of_records(&network)?.len();
    let link = shell.run("put scan")?;
    let chunks = network.census()?.chunks();
    network.await_copies(&chunks, 7)?;

    let (all, sections) = (shell.json("audit")?, network.map()?.sections.len());
    assert!(sections > 1);
    assert_eq!(all["histories"]["splits"], sections - 1);
    assert_eq!((&all["sound"], &all["copies"]["chunks"]), (&json!(true), &json!(chunks.len())));
    assert_eq!(all["copies"]["missing_spares"], 0);
    let scan = crate::registers::chunks_of_records(&network)?.len() - sample;
    assert_eq!(shell.json(&format!("audit {link}"))?["copies"]["chunks"], scan);
    Ok(())
}

#[test]
fn audit_says_when_a_holder_has_no_room() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --chunk-kib 16");
    let (shell, elders) = (Shell::of(&network), network.map()?.elders());
    let small = network.nodes()?.into_iter().find(|node| !elders.contains(&node.address)).unwrap();
    shell.run(&format!("node capacity 1MB --dir {}", small.dir.display()))?;
    wait_until("the limit to hold", || Ok(small.status()?["capacity"] == 1_000_000))?;
    shell.write("scan", Vec::from_iter((0..500_000u32).flat_map(u32::to_le_bytes)));
    shell.run("put scan")?;
    wait_until("the audit to name the holder", || {
        let output = shell.command("audit --json").output()?;
        let report: Value = serde_json::from_slice(&output.stdout)?;
        Ok(report["copies"]["full"] == json!([small.address.to_string()])
            && String::from_utf8(output.stderr)?.contains("there is no room on 1 holder"))
    })
}

#[test]
fn audit_fails_while_a_holder_is_without_its_copy() -> Result<()> {
    let network = start("--nodes 5 --elders 1");
    let shell = Shell::of(&network);
    shell.write("scan", "five copies");
    let (link, chunk) = (shell.run("put scan")?, Address::of(b"five copies"));
    network.await_repair("the fifth copy", || shell.run(&format!("audit {link}")))?;

    // With four nodes, repair cannot make up for it.
    let elders = network.map()?.elders();
    let victim = network.nodes()?.into_iter().find(|node| !elders.contains(&node.address)).unwrap();
    network.kill(&victim)?;
    for line in [format!("audit {link} --json"), "audit --json".to_owned()] {
        let output = shell.command(&line).output()?;
        let report: Value = serde_json::from_slice(&output.stdout)?;
        assert_eq!((output.status.code(), &report["sound"]), (Some(1), &json!(false)));
        let short = report["copies"]["short"].as_array().unwrap();
        assert!(
            short.iter().any(|s| s["chunk"] == chunk.to_string() && s["copies"] == 4),
            "{report}"
        );
    }
    shell.run("audit --histories-only")?;

    network.restart(&[victim])?;
    network.await_repair("the holder to be back", || shell.run("audit")).map(drop)
}

#[test]
fn the_fixity_report_names_each_damaged_file_and_its_checksums_match_the_originals() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --chunk-kib 4");
    let shell = Shell::of(&network);
    std::fs::create_dir_all(shell.path("box/lost"))?;
    for name in ["back\\slash", "gone", "lost/page"] {
        shell.write(&format!("box/{name}"), name);
    }
    shell.write("box/scan", random(40_000));
    let link = shell.run("put box")?;
    let report =
        network.await_repair("every copy", || shell.run(&format!("audit {link} --sha256 sums")))?;
    assert!(report.contains("Fixity: 4 of 4 files sound"), "{report}");
    let sums = std::fs::read_to_string(shell.path("sums"))?;
    let gone = "283bb9deef02e6843abfb538efa1eca70801bd8a701c3f98191e123496339247  gone\n";
    assert!(sums.lines().count() == 4 && sums.contains(gone) && sums.starts_with('\\'), "{sums}");

    let folder: Link = shell.run("put box/lost")?.parse()?;
    let chunks = [Address::of(b"gone"), folder.top()[0].to_string().parse()?].into();
    network.await_copies(&chunks, 7)?;
    destroy(&network, &chunks)?;
    let output = shell.command(&format!("audit {link} --json --sha256 sums")).output()?;
    assert_eq!(std::fs::read_to_string(shell.path("sums"))?, sums);
    let report: Value = serde_json::from_slice(&output.stdout)?;
    let files = report["files"].as_array().unwrap().iter();
    let missing = Vec::from_iter(files.filter(|f| f["state"] == "missing").map(|f| &f["path"]));
    assert_eq!((output.status.code(), json!(missing)), (Some(1), json!(["gone", "lost/"])));

    // As the failure advises.
    shell.run("put box")?;
    network.await_repair("the files to be back", || shell.run(&format!("audit {link}"))).map(drop)
}

#[test]
fn audit_fails_while_no_quorum_confirms_a_section() -> Result<()> {
    let network = start("--nodes 7 --elders 4");
    let shell = Shell::of(&network);
    shell.run("audit --histories-only")?;
    for elder in network.settle()?.elders().iter().take(2) {
        network.kill(&network.node(elder)?)?;
    }
    let output = shell.command("audit --histories-only --json").output()?;
    let report: Value = serde_json::from_slice(&output.stdout)?;
    assert_eq!((output.status.code(), &report["sound"]), (Some(1), &json!(false)));
    assert_eq!(report["unconfirmed"], json!([""]));
    Ok(())
}

/// Runs the command that `meanwhile` gives while an audit of a folder of 5,000 chunks is under way.
fn report_despite(what: &str, meanwhile: fn(&Network) -> Result<String>) -> Result<Value> {
    let network = start("--nodes 7 --elders 4 --merge-at 5 --spares 0 --chunk-kib 1");
    let (shell, command) = (Shell::of(&network), meanwhile(&network)?);
    std::fs::create_dir(shell.path("box"))?;
    shell.write("box/scan", random(5_000 << 10));
    shell.write("box/letter", random(40 << 10));
    shell.run("put box --into sample/box")?;
    network.await_repair("every copy", || shell.run("audit --quick"))?;
    std::thread::scope(|scope| {
        let audit = scope.spawn(|| shell.json(&format!("audit {what}")));
        std::thread::sleep(Duration::from_millis(700));
        shell.run(&command)?;
        audit.join().unwrap()
    })
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn audit_passes_although_a_node_leaves_meanwhile() -> Result<()> {
    let leave =
        |network: &Network| Ok(format!("node leave --dir {}", network.nodes()?[3].dir.display()));
    assert_eq!(report_despite("", leave)?["copies"]["short"], json!([]));
    Ok(())
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_record_that_is_withdrawn_during_an_audit_is_not_called_missing() -> Result<()> {
    let withdraw = |network: &Network| {
        let steward = network.dir().join("steward");
        Ok(format!("steward withdraw sample/box/letter --yes --dir {}", steward.display()))
    };
    let report = report_despite("sample/box", withdraw)?;
    assert_eq!(report["copies"]["short"], json!([]));
    assert!(report["files"].as_array().unwrap().iter().all(|file| file["state"] != "missing"));
    Ok(())
}

#[test]
fn status_shows_what_it_can_reach_and_names_the_rest() -> Result<()> {
    let network = start_split("");
    let (shell, map) = (Shell::of(&network), network.settle()?);
    shell.run("status")?;
    let (dead, living) = map.sections.split_last().unwrap();
    let victims = network.nodes()?.into_iter().filter(|n| n.address.starts_with(&dead.prefix));
    victims.into_iter().try_for_each(|node| network.kill(&node))?;

    let output = shell.command("status --json").output()?;
    let report: Value = serde_json::from_slice(&output.stdout)?;
    assert_eq!((output.status.code(), &report["unreachable"]), (Some(1), &json!([dead.prefix])));
    let shown = report["sections"].as_array().unwrap().iter().map(|section| &section["prefix"]);
    assert!(shown.eq(living.iter().map(|section| &section.prefix)), "{report}");
    assert!(String::from_utf8(output.stderr)?.contains(&format!("lacks /{}:", dead.prefix)));
    Ok(())
}

#[test]
fn the_checksums_of_a_folder_with_a_file_named_as_standard_input_can_be_checked() -> Result<()> {
    let network = start("--nodes 5 --elders 1");
    let shell = Shell::of(&network);
    let link = shell.script("mkdir box; echo dash > box/-; sectionstore put box")?;
    network.await_repair("every copy", || shell.run(&format!("audit {link} --sha256 sums")))?;
    shell.script("cd box; sha256sum -c ../sums").map(drop)
}

#[test]
fn a_fresh_ticket_names_only_nodes_that_answer() -> Result<()> {
    let network = start("--nodes 7 --elders 4");
    let shell = Shell::of(&network);
    // Without a quorum, nobody can remove them.
    for elder in network.settle()?.elders().iter().take(2) {
        network.kill(&network.node(elder)?)?;
    }
    let ticket: sectionstore_protocol::Ticket = shell.run("status --fresh-ticket")?.parse()?;
    assert_eq!(ticket.peers.len(), 5);
    Ok(())
}

/// A proof of one leaf misses one wrong byte in such a chunk 63 times in 64.
#[test]
fn fixity_passes_unreadable_files() -> Result<()> {
    let network = start("--nodes 7 --elders 4");
    let (shell, scans) = (Shell::of(&network), [1, 2, 3].map(|less| random((1 << 20) - less)));
    std::fs::create_dir(shell.path("box"))?;
    for (name, scan) in ["rotten", "sound", "withdrawn"].iter().zip(&scans) {
        shell.write(&format!("box/{name}"), scan);
    }
    let (link, steward) = (shell.run("put box")?, network.dir().join("steward"));
    let withdrawn = shell.run("put box/withdrawn")?;
    shell.run(&format!("steward withdraw {withdrawn} --yes --dir {}", steward.display()))?;
    wait_until("the withdrawal", || {
        Ok(shell
            .run(&format!("get {withdrawn} -o -"))
            .is_err_and(|it| it.to_string().contains("taken down")))
    })?;
    network.await_repair("every copy", || shell.run(&format!("audit {link}")))?;
    for scan in [&scans[0], &scans[2]] {
        assert_eq!(rot(&network, scan)?(), 0);
    }
    let output = shell.command(&format!("audit {link} --json")).output()?;
    let report: Value = serde_json::from_slice(&output.stdout)?;
    let states = Vec::from_iter(report["files"].as_array().unwrap().iter().map(|it| &it["state"]));
    assert_eq!(json!(states), json!(["sound", "missing", "sound", "missing"]));
    assert_eq!(output.status.code(), Some(1));
    assert!(shell.run(&format!("audit {link}/sound --quick"))?.contains("QUICK"));
    Ok(())
}

#[test]
fn a_lost_file_that_is_withdrawn_and_removed_fails_no_audit_of_its_version() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (shell, steward) = (Shell::of(&network), network.dir().join("steward"));
    shell.script("echo -n lost | sectionstore put - --into sample/letter --no-wait")?;
    network.await_repair("every copy", || shell.run("audit"))?;
    destroy(&network, &[Address::of(b"lost")].into())?;
    shell.run("rm sample/letter --no-wait")?;
    assert!(shell.run("audit sample@2").is_err());
    shell.run(&format!("steward withdraw sample@2/letter --yes --dir {}", steward.display()))?;
    let report = network.await_repair("a sound audit", || shell.run("audit sample@2"));
    report.map(drop)
}

/// Whether an audit of the whole network passes once a record that was put with `flags` is on no node.
fn passes_without_a_record(flags: &str) -> Result<bool> {
    let network = start("--nodes 5 --elders 1");
    let shell = Shell::of(&network);
    shell.script(&format!("echo -n lost | sectionstore put - {flags}"))?;
    network.await_repair("every copy", || shell.run("audit"))?;
    destroy(&network, &[Address::of(b"lost")].into())?;
    // The first audit makes the nodes notice, and from then on none lists the chunk.
    Ok((0..3).any(|_| shell.run("audit").is_ok()))
}

#[test]
fn an_audit_without_a_link_notices_a_lost_record() {
    let passes = passes_without_a_record("--into sample/lost --no-wait").unwrap();
    assert!(!passes, "the audit passes although a record of a collection is on no node");
}

#[test]
fn an_audit_without_a_link_notices_a_lost_record_that_is_under_no_name() {
    let passes = passes_without_a_record("").unwrap();
    assert!(!passes, "the audit passes although a saved record is on no node");
}

#[test]
fn a_lost_record_fails_no_more_audits_once_it_is_withdrawn() -> Result<()> {
    let network = start("--nodes 5 --elders 1");
    let shell = Shell::of(&network);
    let link = shell.script("echo -n lost | sectionstore put -")?;
    network.await_repair("every copy", || shell.run("audit"))?;
    destroy(&network, &[Address::of(b"lost")].into())?;
    shell.run("audit").unwrap_err();
    std::os::unix::fs::symlink(network.dir().join("steward"), shell.path("steward"))?;
    shell.run(&format!("steward withdraw {} --yes", link.trim()))?;
    wait_for("an audit that passes", || shell.run("audit")).map(drop)
}

/// Its link does not lead to the chunks below a lost manifest, and a failed `put` gives no link at all.
#[test]
fn a_lost_file_whose_manifests_are_lost_too_can_be_withdrawn_by_what_the_audit_shows() -> Result<()>
{
    let network = start("--nodes 5 --elders 1 --chunk-kib 1");
    network.await_listing()?;
    let (shell, before) = (Shell::of(&network), network.census()?.chunks());
    shell.write("scan", random(40_000));
    let link = shell.run("put scan")?;
    network.await_repair("every copy", || shell.run("audit"))?;
    destroy(&network, &(&crate::registers::chunks_of_records(&network)? - &before))?;
    std::os::unix::fs::symlink(network.dir().join("steward"), shell.path("steward"))?;
    shell.run(&format!("steward withdraw {link} --yes"))?;
    wait_for("an audit that passes", || {
        let report: Value =
            serde_json::from_slice(&shell.command("audit --json").output()?.stdout)?;
        let short = report["copies"]["short"].as_array().into_iter().flatten();
        let lost = Vec::from_iter(short.filter_map(|it| it["chunk"].as_str()));
        if !lost.is_empty() {
            shell.run(&format!("steward withdraw --chunks {} --yes", lost.join(" ")))?;
        }
        shell.run("audit")
    })?;
    assert!(shell.run("steward withdraw --list")?.contains("chunks by address"));

    shell.script("echo -n kept | sectionstore put - --into sample/kept --no-wait")?;
    let refusal = shell.run(&format!("steward withdraw --chunks {} --yes", Address::of(b"kept")));
    assert!(refusal.is_err_and(|error| error.to_string().contains("collections have all")));
    Ok(())
}

/// `short` also lists chunks that lack one copy, and two liars can add any that is saved only after the audit.
#[test]
fn a_sound_chunk_is_not_withdrawn_as_a_lost_one() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    let link = shell.script("echo -n sound | sectionstore put -")?;
    let (sound, lost) = (Address::of(b"sound"), Address::of(b"lost"));
    std::os::unix::fs::symlink(network.dir().join("steward"), shell.path("steward"))?;
    let output = shell
        .command(&format!("steward withdraw --chunks {sound} {lost} --yes --json"))
        .output()?;
    let report: Value = serde_json::from_slice(&output.stdout)?;
    assert_eq!(report["withdrawals"][0]["withdrawn"], json!([lost.to_string()]));
    assert!(String::from_utf8(output.stderr)?.contains("leaves out 1 chunk"));
    let refusal = shell.run(&format!("steward withdraw --chunks {sound} --yes"));
    assert!(refusal.is_err_and(|error| error.to_string().contains("none of these is lost")));
    assert_eq!(shell.run(&format!("get {} -o -", link.trim()))?, "sound");
    Ok(())
}

/// A purge takes only what can be read, so here it could take nothing but what has turned out not to be lost.
#[test]
fn a_chunk_that_was_withdrawn_as_lost_and_has_come_back_is_not_purged() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (shell, nodes) = (Shell::of(&network), network.nodes()?);
    let (link, chunk) = (shell.script("echo -n back | sectionstore put -")?, Address::of(b"back"));
    network.await_repair("every copy", || shell.run("audit"))?;
    std::os::unix::fs::symlink(network.dir().join("steward"), shell.path("steward"))?;
    let all = network.dir().display();
    shell.script(&format!("find {all}/ -name {chunk} | tar cPf backup -T -"))?;
    destroy(&network, &[chunk].into())?;
    shell.run(&format!("steward withdraw --chunks {chunk} --yes"))?;
    nodes.iter().try_for_each(|node| network.kill(node))?;
    shell.script("tar xPf backup")?;
    network.restart(&nodes)?;
    network.await_repair("every copy", || shell.run(&format!("audit {}", link.trim())))?;

    let purge = shell.run("steward purge 1 --yes");
    assert!(purge.as_ref().is_err_and(|it| it.to_string().contains("as lost")), "{purge:?}");
    shell.run("steward withdraw --undo 1 --yes")?;
    let record = wait_for("the record", || shell.run(&format!("get {} -o -", link.trim())))?;
    assert_eq!(record, "back");
    Ok(())
}

/// The same if the nodes have restarted since. `script` saves it. So many keep their `indexes`, and remember it.
fn passes_without_a_forgotten_record(script: &str, indexes: usize) -> Result<bool> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (shell, nodes) = (Shell::of(&network), network.nodes()?);
    shell.script(&format!("echo -n lost | sectionstore {script}"))?;
    network.await_repair("every copy", || shell.run("audit"))?;
    nodes.iter().try_for_each(|node| network.kill(node))?;
    let lost =
        format!("find {}/ -name {} -print -delete", network.dir().display(), Address::of(b"lost"));
    assert_eq!(shell.script(&lost)?.lines().count(), 5);
    nodes[indexes..].iter().try_for_each(|node| std::fs::remove_file(node.dir.join("index")))?;
    network.restart(&nodes)?;
    let report = wait_for("an answer from every node", || {
        let report: Value =
            serde_json::from_slice(&shell.command("audit --json").output()?.stdout)?;
        let short = report["copies"]["short"].as_array();
        let is_calm = short.is_some_and(|short| short.iter().all(|it| it["copies"] == 0));
        // Nodes that have just started can fail it for other reasons.
        anyhow::ensure!(
            report["sound"] == true || short.is_some_and(|it| !it.is_empty()),
            "{report}"
        );
        anyhow::ensure!(is_calm && report["copies"]["silent"] == json!([]), "{report}");
        Ok(report)
    })?;
    Ok(report["sound"] == true)
}

#[test]
fn an_audit_without_a_link_notices_a_lost_record_of_an_earlier_version() {
    let script = "put - --into sample/lost --no-wait; sectionstore rm sample/lost --yes --no-wait";
    assert!(!passes_without_a_forgotten_record(script, 0).unwrap(), "the audit passes");
}

#[test]
fn an_audit_without_a_link_notices_a_nameless_record_that_was_lost_before_a_restart() {
    let passes = passes_without_a_forgotten_record("put -", 5).unwrap();
    assert!(!passes, "the audit passes although a saved record is on no node");
}

#[test]
fn an_audit_without_a_link_notices_a_nameless_record_that_only_one_node_remembers() {
    let passes = passes_without_a_forgotten_record("put -", 1).unwrap();
    assert!(!passes, "the audit passes although a saved record is on no node");
}

/// As if its keepers had lost their disks, or left.
#[test]
fn an_audit_without_a_link_notices_a_nameless_record_that_every_node_has_forgotten() {
    let passes = passes_without_a_forgotten_record("put -", 0).unwrap();
    assert!(!passes, "the audit passes although a saved record is on no node");
}

#[test]
fn a_list_keeps_the_checksums_of_what_is_taken_down_and_is_never_written_over() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell.script("mkdir -p box/sub; for f in deed 'let\\ter' sub/a; do echo $f > box/$f; done")?;
    shell.run("put box --into sample/box --no-wait")?;
    let audit = || shell.run("audit sample@2/box --sha256 sums");
    network.await_repair("every copy", audit)?;
    shell.script("cp sums whole; echo '00  other' >> sums; cp sums earlier; ln sums held")?;
    let steward = network.dir().join("steward");
    let withdraw = "steward withdraw sample@2/box/let\\ter sample@2/box/sub --yes --dir";
    shell.run(&format!("{withdraw} {}", steward.display()))?;
    wait_until("the withdrawal", || Ok(audit()?.contains("TAKEN DOWN")))?;
    shell.script("cmp sums whole >&2")?;
    // With a holder away, they are short as well.
    let elders = network.settle()?.elders();
    network.kill(network.nodes()?.iter().find(|it| !elders.contains(&it.address)).unwrap())?;
    shell.script("! sectionstore audit sample@2/box --sha256 sums > report")?;
    shell.script("grep -q SHORT report; cmp sums whole >&2")?;
    // A full disk would have destroyed a list that was written over.
    shell.script("cmp held earlier >&2").map(drop)
}

#[cfg(unix)]
#[test]
fn checksums_that_go_to_standard_output_join_the_report() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell.script("mkdir box; echo deed > box/deed; echo 'last week' > log")?;
    shell.run("put box --into sample/box --no-wait")?;
    network.await_repair("every copy", || shell.run("audit sample@2/box"))?;
    let sum = shell.script("cd box; sha256sum deed")?;
    for (output, earlier) in [(">> log", "last week\n"), ("> log", "")] {
        let audit = format!("sectionstore audit sample@2/box --sha256 /dev/stdout {output}");
        let log = shell.script(&format!("{audit}; cat log"))?;
        assert!(log.starts_with(&format!("{earlier}{sum}")) && log.contains("Fixity"), "{log}");
    }
    Ok(())
}

#[test]
fn a_report_names_the_collection_with_its_version_files_bytes_and_date() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let shell = Shell::of(&network);
    shell.script(
        "mkdir -p box/bag; echo one > box/bag/a; sectionstore put box --into sample --yes",
    )?;
    let link = shell.script("echo second > box/b; sectionstore put box --into sample --yes")?;
    let whole = network.await_repair("every copy", || shell.json("audit"))?;
    let collection = &whole["collections"][0];
    assert!(collection["link"] == *link && collection["later_than_audit"] == false, "{whole}");
    let title =
        format!("Collection: sample, version 3 of {}", collection["published"].as_str().unwrap());
    for (line, held) in [("audit", "3 files and folders"), ("audit sample", "2 files")] {
        let text = shell.run(line)?;
        assert!(text.starts_with("Audit from 20") && text.contains("PASSED"), "{text}");
        assert!(text.contains(&format!("{title}\n  {held}, 11 B (11 bytes)\n  {link}")), "{text}");
    }
    let part = shell.run("audit sample@2/bag")?;
    assert!(
        part.contains("version 2 of") && part.contains("only \"bag\"\n  1 file, 4 B"),
        "{part}"
    );
    Ok(())
}
