//! `put` and `get`.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::process::Signal;
use sectionstore_lab::map::HOLDERS;
use sectionstore_lab::{Address, Content, Network, wait_for, wait_until};

use crate::shell::Shell;
use crate::start;

pub fn random(len: usize) -> Vec<u8> {
    Content::series(len as u64, 1, len as u64)[0].bytes().into()
}

/// Deletes every copy of `chunks`, until none is left for repair to spread again.
pub fn destroy(network: &Network, chunks: &BTreeSet<Address>) -> Result<()> {
    fn sweep(dir: &Path, chunks: &BTreeSet<Address>) -> Result<()> {
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                sweep(&entry.path(), chunks)?;
            } else if entry.file_name().to_string_lossy().parse().is_ok_and(|a| chunks.contains(&a))
            {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }
    wait_until("the last copy to go", || {
        network.nodes()?.iter().try_for_each(|node| sweep(&node.dir.join("chunks"), chunks))?;
        Ok(network.census()?.chunks().is_disjoint(chunks))
    })
}

#[test]
fn files_and_folders_of_every_shape_come_back() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --chunk-kib 1");
    let shell = Shell::of(&network);
    fs::create_dir_all(shell.path("scans/1940/empty folder"))?;
    let mut files: Vec<_> = (0..60).map(|len| (format!("1940/page {len}"), random(len))).collect();
    files.push(("large".into(), random(200_000)));
    for (name, bytes) in &files {
        shell.write(&format!("scans/{name}"), bytes);
    }
    let link = shell.run("put scans")?;
    shell.run(&format!("get {link} -o copy"))?;
    for (name, bytes) in &files {
        assert!(fs::read(shell.path(&format!("copy/{name}")))? == *bytes, "{name}");
    }
    assert!(shell.path("copy/1940/empty folder").is_dir());
    assert_eq!(shell.run("put copy")?, link, "the copy holds nothing else");

    for len in [0, 1024, 1025] {
        shell.write("file", random(len));
        shell.run(&format!("get {} -o file-copy", shell.run("put file")?))?;
        assert_eq!(fs::read(shell.path("file-copy"))?, random(len));
    }
    std::os::unix::fs::symlink("large", shell.path("scans/alias"))?;
    shell.refuses("put scans", "symbolic link");
    shell.refuses(&format!("get {link} -o file"), "in the way");
    Ok(())
}

#[test]
fn a_folder_that_is_put_again_sends_only_its_new_files() -> Result<()> {
    const LEN: u64 = 16 * 1024;
    let network = start("--nodes 7 --elders 4");
    let (shell, scans) = (Shell::of(&network), Content::series(1, 203, LEN));
    fs::create_dir(shell.path("scans"))?;
    let put = |numbers: std::ops::Range<usize>| -> Result<u64> {
        numbers.clone().for_each(|n| shell.write(&format!("scans/{n}.tif"), scans[n].bytes()));
        let report: serde_json::Value = serde_json::from_str(&shell.run("put scans --json")?)?;
        assert_eq!(report["bytes"], numbers.end as u64 * LEN);
        network.await_copies(&network.census()?.chunks(), HOLDERS)?;
        report["sent_bytes"].as_u64().context("no sent_bytes")
    };
    assert!(put(0..200)? >= 4 * 200 * LEN);
    // Three files and the folder's page, for each holder. A lost receipt may cost another copy.
    assert!((4 * 3 * LEN..2 * 5 * 4 * LEN).contains(&put(200..203)?));
    assert_eq!(put(203..203)?, 0);
    Ok(())
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_large_folder_that_is_put_again_mends_what_is_lost() -> Result<()> {
    let network = start("--nodes 7 --elders 4");
    let (shell, scans) = (Shell::of(&network), Content::series(2, 1000, 100));
    fs::create_dir(shell.path("scans"))?;
    scans.iter().enumerate().for_each(|(n, scan)| shell.write(&format!("scans/{n}"), scan.bytes()));
    let (first, link) = (shell.run("put scans/0")?, shell.run("put scans")?);
    network.await_copies(&network.census()?.chunks(), 7)?;
    let [noticed, unnoticed] = [scans[0].address(), scans[1].address()];
    destroy(&network, &[noticed, unnoticed].into())?;
    // A read makes the holders of the first look for their copies.
    assert!(shell.run(&format!("get {first} -o first")).is_err());

    assert_eq!(shell.run("put scans")?, link);
    assert!(network.census()?.copies(&noticed).len() >= 4);
    assert_eq!(shell.run("put scans")?, link);
    assert!(network.census()?.copies(&unnoticed).len() >= 4);
    Ok(())
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_large_folder_that_is_put_again_is_saved_although_nobody_has_noticed_the_loss() -> Result<()> {
    let network = start("--nodes 7 --elders 4");
    let (shell, scans) = (Shell::of(&network), Content::series(3, 1000, 100));
    fs::create_dir(shell.path("scans"))?;
    scans.iter().enumerate().for_each(|(n, scan)| shell.write(&format!("scans/{n}"), scan.bytes()));
    let link = shell.run("put scans")?;
    network.await_copies(&network.census()?.chunks(), 7)?;
    let lost: BTreeSet<_> = scans[..20].iter().map(Content::address).collect();
    destroy(&network, &lost)?;
    let files = |chunk: Address| -> Result<Vec<_>> {
        let nodes = network.nodes()?.into_iter();
        Ok(nodes.map(|node| node.dir.join("chunks").join(chunk.to_string())).collect())
    };
    let cut = files(scans[20].address())?;
    let whole = fs::metadata(&cut[0])?.len();
    cut.iter()
        .try_for_each(|file| fs::File::options().write(true).open(file)?.set_len(whole - 1))?;

    assert_eq!(shell.run("put scans")?, link);
    let census = network.census()?;
    assert!(lost.iter().all(|chunk| census.copies(chunk).len() >= 4));
    let mended = cut.iter().filter(|file| fs::metadata(file).is_ok_and(|m| m.len() == whole));
    assert!(mended.count() >= 4);
    Ok(())
}

/// Flips a byte in every copy of `bytes`, which are one chunk, and gives a count of its sound copies.
pub fn rot(network: &Network, bytes: &[u8]) -> Result<impl Fn() -> usize + use<>> {
    let (chunk, nodes, bytes) = (Address::of(bytes), network.nodes()?, bytes.to_vec());
    network.await_copies(&[chunk].into(), nodes.len())?;
    let files = nodes.iter().map(|node| node.dir.join("chunks").join(chunk.to_string()));
    let (files, at) = (Vec::from_iter(files), bytes.len() / 2);
    for file in &files {
        fs::File::options().write(true).open(file)?.write_all_at(&[!bytes[at]], at as u64)?;
    }
    let is_sound = move |file: &&_| fs::read(file).is_ok_and(|found| found.starts_with(&bytes));
    Ok(move || files.iter().filter(&is_sound).count())
}

#[test]
fn second_put_trusts_rotten_copies() -> Result<()> {
    let network = start("--nodes 7 --elders 4");
    let shell = Shell::of(&network);
    // Only a folder of so many entries was spared its receipts.
    shell.script("mkdir scans; cd scans; touch $(seq 1000)")?;
    shell.write("scans/record", random(200));
    let link = shell.run("put scans")?;
    let sound_copies = rot(&network, &random(200))?;
    assert_eq!(shell.run("put scans")?, link);
    assert!(sound_copies() >= 4, "put has left {} sound copies", sound_copies());
    Ok(())
}

#[test]
fn cp_publishes_no_link_with_a_chunk_that_is_on_no_node() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --chunk-kib 1");
    let (shell, bytes) = (Shell::of(&network), random(100 * 1024));
    shell.write("scan", &bytes);
    let (link, lost) = (shell.run("put scan")?, [Address::of(&bytes[70 * 1024..71 * 1024])].into());
    network.await_copies(&lost, 7)?;
    destroy(&network, &lost)?;
    let copy = format!("cp {link} sample/scan");
    let refusal = shell.run(&copy).expect_err("a version with a lost chunk is published");
    assert!(refusal.to_string().contains("no node has chunk"), "{refusal}");
    shell.run("put scan")?;
    assert_eq!(shell.json(&copy)?["version"], 2);
    Ok(())
}

#[test]
fn restore_brings_back_no_record_with_a_chunk_that_is_on_no_node() -> Result<()> {
    let network = start("--nodes 5 --elders 1");
    let shell = Shell::of(&network);
    let change = |line: &str| shell.run(&format!("{line} --no-wait"));
    shell.script("mkdir -p box/inner; echo -n lost > box/inner/letter; echo -n map > box/map")?;
    change("put box --into sample/box")?;
    change("rm sample/box/inner")?;
    change("rm sample/box/map")?;
    let lost = [Address::of(b"lost")].into();
    network.await_copies(&lost, 5)?;
    destroy(&network, &lost)?;
    let refusal = change("restore sample@2").expect_err("a version with a lost chunk is published");
    assert!(refusal.to_string().contains("no node has chunk"), "{refusal}");
    change("restore sample@3")?;
    shell.run("put box")?;
    change("restore sample@2").map(drop)
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_put_and_a_get_that_were_killed_resume() -> Result<()> {
    const CHUNK: usize = 64 * 1024;
    // The limits make each transfer take seconds, so that it can be caught half way.
    let network =
        start("--nodes 7 --elders 4 --chunk-kib 64 --download-limit 1MB --upload-limit 200KB");
    let (shell, bytes) = (Shell::of(&network), random(128 * CHUNK));
    let chunks: BTreeSet<_> = bytes.chunks(CHUNK).map(Address::of).collect();
    shell.write("scan", &bytes);

    let put = shell.spawn("put scan", "put.log");
    wait_until("some chunks", || Ok(!network.census()?.chunks().is_disjoint(&chunks)))?;
    assert!(!put.end(Signal::KILL)?.success());
    assert!(!fs::read_to_string(shell.path("put.log"))?.contains("link1"));
    let link = shell.run("put scan")?;
    network.await_copies(&chunks, 7)?;

    let line = format!("get {link} -o out/scan");
    let get = shell.spawn(&line, "get.log");
    let fetched = wait_for("some chunks on disk", || {
        let partial =
            fs::read(fs::read_dir(shell.path("out"))?.next().context("no file")??.path())?;
        let found = &BTreeSet::from_iter(partial.chunks(CHUNK).map(Address::of)) & &chunks;
        Some(found).filter(|found| !found.is_empty()).context("no chunk")
    })?;
    assert!(!get.end(Signal::KILL)?.success());
    assert!(!shell.path("out/scan").exists());

    // Only the partial file has these now.
    destroy(&network, &fetched)?;
    shell.run(&line)?;
    assert!(fs::read(shell.path("out/scan"))? == bytes);
    assert_eq!(fs::read_dir(shell.path("out"))?.count(), 1);
    Ok(())
}

#[test]
fn put_waits_for_a_dead_network() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    // This leaves a map.
    shell.run("status")?;
    shell.write("file", "a record");
    network.nodes()?.iter().try_for_each(|node| network.pause(node))?;
    // Had it waited its patience out, it would give another reason.
    let said = shell.run("put file --patience 90").unwrap_err().to_string();
    assert!(said.contains("error: not saved: no node of the network answers"), "{said}");
    assert!(said.matches("waiting for").count() <= 2, "{said}");
    Ok(())
}

#[test]
#[cfg(feature = "system-tests")]
fn what_get_and_the_map_call_done_is_synced() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    let link = shell.script("mkdir -p box/in; echo scan > box/in/page; sectionstore put box")?;
    let get = |fault: &str| {
        let strace = format!("strace -fy -o calls -e trace=/sync,fchmod,/^rename,/fadvise {fault}");
        shell.script(&format!("{strace} sectionstore get {link} -o new/copy --map-dir maps"))
    };
    let calls = || std::fs::read_to_string(shell.path("calls")).unwrap();
    assert!(get("-e inject=fsync,fdatasync:error=EIO").is_err());
    shell.script("rm -rf maps")?;
    assert!(get("-e inject=fsync,fdatasync:error=EIO").is_err());
    assert!(calls().contains(".part>"), "no file was synced");
    assert_eq!(shell.script("rm -rf maps; find new -type f -size +0")?, "");

    get("")?;
    for (renamed, folders) in
        [("/page\"", &["/in>", "/copy>", "/new>"][..]), (".map\"", &["/maps>"])]
    {
        let calls = calls();
        let (_, after) = calls.rsplit_once(renamed).unwrap();
        assert!(folders.iter().all(|folder| after.contains(folder)), "{calls}");
    }
    get("")?;
    shell.script("grep 'sync(.*/page>' calls; grep 'fadvise.*/page>' calls")?;
    shell.write("new/copy/in/page", "an older scan");
    shell.run("put new/copy/in/page")?;
    shell.script(&format!(
        "strace -fy -o calls -e trace=fchmod sectionstore get {link}/in/page -o new/copy/in/page"
    ))?;
    shell.script("grep 'fchmod(.*/page>' calls").map(drop)
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn get_waits_for_a_section_whose_last_node_answers_lookups_and_no_reads() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let shell = Shell::of(&network);
    let (link, nodes) = (shell.script("echo scan | sectionstore put -")?, network.dev()?.nodes);
    nodes[1..].iter().try_for_each(|node| network.pause(node))?;
    // The last node serves for a while yet.
    let get = sectionstore_lab::wait_for("a get that is not served", || {
        let get = shell.spawn(&format!("get {link} -o -"), "log");
        anyhow::ensure!(get.says("")? != "scan");
        Ok(get)
    })?;
    assert!(get.says("")?.contains("waiting up to 10 minutes"), "{}", get.says("")?);
    nodes[1..].iter().try_for_each(|node| network.resume(node))?;
    get.says("scan").map(drop)
}

#[test]
fn get_waits_for_holders_although_the_one_that_answers_lacks_the_chunk() -> Result<()> {
    let network = start("--nodes 20 --elders 19 --spares 0 --gateways 0");
    let shell = Shell::of(&network);
    let link = shell.script("echo scan | sectionstore put -")?;
    let chunk: Address = link.parse::<sectionstore_client::Link>()?.top()[0].to_string().parse()?;
    let chunks = [chunk].into();
    network.await_copies(&chunks, HOLDERS)?;
    let holders = network.map()?.holders(&chunk);
    let away = Result::<Vec<_>>::from_iter(holders[1..].iter().map(|it| network.node(it)))?;
    away.iter().try_for_each(|node| network.pause(node))?;
    destroy(&network, &chunks)?;
    let get = shell.spawn(&format!("get {link} -o -"), "log");
    assert!(get.says("")?.contains("waiting up to 10 minutes"), "{}", get.says("")?);
    Ok(())
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn put_waits_for_nodes_that_are_behind_its_map() -> Result<()> {
    let network = start("--nodes 6 --elders 4 --gateways 0");
    let (shell, nodes) = (Shell::of(&network), network.nodes()?);
    for node in &nodes {
        network.pause(node)?;
        shell.script(&format!("cp -a {} old-{}", node.dir.display(), node.index))?;
        network.resume(node)?;
    }
    network.add(1)?;
    network.settle()?;
    shell.run("status")?;
    network.nodes()?.iter().try_for_each(|node| network.kill(node))?;
    wait_until("their end", || Ok(network.dev()?.nodes.iter().all(|it| it.state == "killed")))?;
    // Too few for a quorum, which would go on from the old state.
    for node in &nodes[..2] {
        shell.script(&format!("rm -r {0}; mv old-{1} {0}", node.dir.display(), node.index))?;
    }
    network.restart(&nodes[..2])?;
    shell.write("file", "a record");
    let began = std::time::Instant::now();
    let said = shell.run("put file --patience 40").unwrap_err().to_string();
    assert!(said.contains("are behind") && began.elapsed().as_secs() >= 40, "{said}");
    Ok(())
}

#[test]
fn put_waits_at_a_node_that_is_back_before_the_others() -> Result<()> {
    let network = start("--nodes 6 --elders 4 --gateways 0");
    let (shell, nodes) = (Shell::of(&network), network.nodes()?);
    shell.run("status")?;
    nodes.iter().try_for_each(|node| network.kill(node))?;
    wait_until("their end", || Ok(network.dev()?.nodes.iter().all(|it| it.state == "killed")))?;
    network.restart(&nodes[..1])?;
    shell.write("file", "a record");
    let put = shell.start(shell.bash("sectionstore put file || echo failed"), "log");
    put.says("aiting")?;
    network.restart(&nodes[1..])?;
    put.says("link1").map(drop)
}

#[test]
fn put_waits_for_the_fifth_adult_of_a_section_that_has_had_it() {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (shell, nodes) = (Shell::of(&network), network.nodes().unwrap());
    shell.write("file", "a record");
    let elders = network.settle().unwrap().elders();
    network.kill(nodes.iter().find(|node| !elders.contains(&node.address)).unwrap()).unwrap();
    wait_until("its removal", || Ok(network.map()?.adults().len() == 4)).unwrap();
    let began = std::time::Instant::now();
    let said = shell.run("put file --patience 40").unwrap_err().to_string();
    assert!(said.contains("fewer than 5 adults"), "{said}");
    assert!(began.elapsed().as_secs() >= 40, "put has not waited");
}

#[test]
fn the_question_for_the_takedowns_outlasts_silence_once_a_node_has_answered() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (ticket, patience) = (network.dev()?.ticket.parse()?, std::time::Duration::from_secs(45));
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = sectionstore_client::Client::connect(&ticket, None).await?;
        client.fresh_takedowns().await?;
        network.nodes()?.iter().try_for_each(|node| network.kill(node))?;
        wait_until("their end", || Ok(network.dev()?.nodes.iter().all(|it| it.state == "killed")))?;
        let began = std::time::Instant::now();
        let error = client.with_patience(patience, |_| {}).fresh_takedowns().await.unwrap_err();
        assert!(began.elapsed() >= patience, "after {:?}: {error}", began.elapsed());
        Ok(())
    })
}

#[test]
fn a_repeated_get_names_what_has_been_withdrawn_or_removed_since() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0 --chunk-kib 1");
    let shell = Shell::of(&network);
    shell.script("mkdir -p vol/in; echo open > vol/open; echo short > vol/in/short")?;
    shell.write("vol/long", random(9000));
    for line in
        ["put vol --into sample/vol", "get sample/vol -o copy", "get sample/vol/long -o one"]
    {
        shell.run(line)?;
    }
    let steward = network.dir().join("steward");
    for path in ["long", "in/short"] {
        shell.run(&format!(
            "steward withdraw sample/vol/{path} --yes --dir {}",
            steward.display()
        ))?;
    }
    let fails = |line| shell.script(&format!("! sectionstore get {line} 2>&1"));
    let said = wait_for("both withdrawals", || {
        let said = fails("sample/vol -o copy")?;
        said.contains("and 1 more").then_some(said).context("not yet")
    })?;
    for path in ["copy/long", "copy/in/short"] {
        assert!(
            said.contains(&format!("{path}\"; what was there before is still there")),
            "{said}"
        );
    }
    assert!(wait_for("a refusal", || fails("sample/vol/long -o one"))?.contains("taken down"));

    shell.run("rm sample/vol/long --yes")?;
    shell.run("rm sample/vol/in/short --yes")?;
    let said = shell.script("sectionstore get sample/vol -o copy 2>&1")?;
    for part in ["copy/long", "copy/in/short", "verified, beside 2 other items"] {
        assert!(said.contains(part), "{said}");
    }
    assert_eq!(fs::read(shell.path("copy/long"))?, random(9000));
    Ok(())
}
