//! Keeping up a named collection, and reading it by name.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, ensure};
use rustix::process::Signal;
use sectionstore_lab::{Address, Network, wait_until};
use sectionstore_protocol::codec;

use crate::shell::Shell;
use crate::start;

/// Makes the name, and leaves a grant for it in the file of that name.
fn grant(network: &Network, shell: &Shell, name: &str) -> Result<()> {
    let dir = network.dir().join("steward");
    shell.write(name, shell.run(&format!("steward grant --dir {} --name {name}", dir.display()))?);
    Ok(())
}

/// The status of `path` at the first gateway, and the body or else where it redirects to.
fn fetch(network: &Network, shell: &Shell, path: &str) -> Result<(u16, String)> {
    let url = &network.dev()?.gateways[0].url;
    let text =
        shell.script(&format!("curl -s -w '\\n%{{http_code}} %{{redirect_url}}' '{url}{path}'"))?;
    let (body, last) = text.rsplit_once('\n').unwrap();
    let (status, redirect) = last.split_once(' ').unwrap_or((last, ""));
    Ok((status.parse()?, redirect.strip_prefix(url).unwrap_or(body).to_owned()))
}

fn await_page(network: &Network, shell: &Shell, path: &str, expected: (u16, &str)) -> Result<()> {
    wait_until(path, || Ok(fetch(network, shell, path)? == (expected.0, expected.1.to_owned())))
}

/// What the command says on standard error, and whether it succeeds.
fn says(shell: &Shell, line: &str) -> (String, bool) {
    let output = shell.command(line).output().unwrap();
    (String::from_utf8(output.stderr).unwrap(), output.status.success())
}

#[test]
fn an_edit_prints_its_result_before_its_wait_and_succeeds_if_that_is_interrupted() -> Result<()> {
    let network = start("--nodes 5 --elders 4");
    let shell = Shell::of(&network);
    // On a crowded machine the wait may be over before the signal comes.
    wait_until("an interrupt during the wait", || {
        shell.write("page", fastrand::u64(..).to_string());
        let put = shell.spawn("put page --into sample/page --json", "log");
        let result: serde_json::Value = serde_json::from_str(&put.says("\"version\"")?)?;
        let status = put.end(Signal::INT)?;
        let said = fs::read_to_string(shell.path("log"))?;
        assert!(status.success() && !said.contains("again"), "{status}: {said}");
        let page = fetch(&network, &shell, &format!("/c/sample@{}/page", result["version"]))?;
        Ok(said.contains("may still give") && page == (200, shell.script("cat page")?))
    })
}

#[test]
fn a_folder_can_be_added_to_and_put_says_so_before_it_removes_files() -> Result<()> {
    let network = start("--nodes 5 --elders 4");
    let shell = Shell::of(&network);
    grant(&network, &shell, "maps")?;
    shell.script(
        "mkdir -p all/book/x new/x new/y clash/1; cd all/book; echo a | tee 1 2 x/1; cd ../../new
         echo b | tee 2 3 x/2 y/1 x/Thumbs.db; ln -s 2 one; ln -s 3 two",
    )?;
    let put = |line: &str| says(&shell, &format!("put {line} --grant maps --no-wait"));
    assert!(put("all --into maps --add").1);
    let (said, is_done) = put("new --into maps/book --add");
    assert!(!is_done && said.contains("new/one") && said.contains("new/two"), "{said}");
    let (said, _) =
        put("new --into maps/book/ --add --exclude one --exclude two --exclude Thumbs.db");
    assert!(said.contains("leaves out 3 items") && said.contains("removes nothing"), "{said}");
    let (said, is_done) = put("clash --into maps/book --add");
    assert!(!is_done && said.contains("\"book/1\""), "{said}");
    shell.script("rm new/one new/two new/x/Thumbs.db; cp -r new/. all/book")?;
    assert_eq!(shell.json("log maps")?["versions"][0]["link"], shell.run("put all")?);

    let (said, _) = put("new --into maps/book");
    let (before, _) = said.split_once("Published maps@3").unwrap();
    assert!(before.contains("this removes 2 items") && before.contains("--add"), "{said}");

    // Two spellings of one name: one must not take the place of the other.
    shell.script("mkdir -p one/\u{fc} two/\u{fc} two/u\u{308}; touch one/\u{fc}/a two/\u{fc}/b")?;
    assert!(put("one --into maps/book --add").1);
    for to in ["maps", "maps/book"] {
        let (said, is_done) = put(&format!("two --into {to} --add"));
        assert!(!is_done && said.contains("accents"), "{said}");
    }
    let (said, _) = put("one --into maps/book --add --exclude privat");
    assert!(said.contains("\"privat\" excludes nothing"), "{said}");
    Ok(())
}

#[test]
fn a_collection_is_kept_up_without_its_files_and_every_version_stays() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --chunk-kib 1");
    let shell = Shell::of(&network);
    shell.script(
        "mkdir -p all/box; for n in $(seq 120); do echo $n > all/box/$n; done; echo a > all/a",
    )?;
    shell.refuses("put all --into maps", "not for the name maps");
    grant(&network, &shell, "maps")?;
    let edit = |line: &str| shell.run(&format!("{line} --grant maps"));
    shell.refuses("rm maps/a --grant maps", "no collection is named maps");
    let first = edit("put all --into maps")?;
    assert_eq!(first, shell.run("put all")?);

    shell.script("mv all elsewhere; mkdir new; echo b > new/b; echo fixed > 7")?;
    let (said, _) = says(&shell, "put new --into maps/1911/spring --grant maps");
    assert!(said.contains("+ 1911/") && said.contains("Adds 3 items"), "{said}");
    let (said, _) = says(&shell, "put 7 --into maps/box --grant maps");
    assert!(said.contains("~ box/7") && said.contains("Published maps@3"), "{said}");
    assert!(says(&shell, "put 7 --into maps/box/7 --grant maps").0.contains("Nothing changes"));
    shell.refuses("mv maps/box maps/box/inner --grant maps", "into itself");
    shell.refuses("mv maps/a maps/box/1 --grant maps", "exists already");
    shell.refuses("rm maps@1/a --grant maps", "never changes");
    edit("mv maps/box maps/1911")?;
    let fifth = edit("rm maps/a maps/1911/box/120")?;
    shell.script("cd elsewhere; mkdir 1911; mv box 1911; cp -r ../new 1911/spring; cp ../7 1911/box; rm a 1911/box/120")?;
    assert_eq!(fifth, shell.run("put elsewhere")?, "an edit gives the link that a put would");

    // A subfolder that is not mounted looks empty.
    fs::create_dir(shell.path("unmounted"))?;
    let (said, is_done) = says(&shell, "put unmounted --into maps/1911/box --grant maps");
    assert!(!is_done && said.contains("removes 119 items") && said.contains("--yes"), "{said}");
    assert_eq!(shell.json("log maps")?["versions"][0]["link"], fifth);
    edit("put unmounted --into maps/1911/box --yes")?;
    assert_eq!(edit("restore maps@5")?, fifth);
    edit("restore maps@1/a")?;
    edit(&format!("cp {first}/box/120 maps/1911/box"))?;

    let (reader, ticket) = (Shell::new(), format!("--ticket {}", network.dev()?.ticket));
    let read = |line: &str| reader.json(&format!("{line} {ticket}"));
    let names = read("ls")?;
    assert_eq!([&names["names"][0]["name"], &names["names"][1]["name"]], ["maps", "sample"]);
    assert_eq!(names["names"][0]["version"], 9);
    assert_eq!(read("log maps")?["versions"][8]["link"], first);
    assert_eq!(read("ls maps@1/box")?["entries"].as_array().unwrap().len(), 120);
    assert_eq!(reader.run(&format!("diff maps@3 {ticket}"))?, "~ box/7  (6 B, was 2 B)");
    assert_eq!(read("diff maps@5 maps")?["differences"][1]["path"], "a");
    let old = [
        format!("{first}/box/7"),
        "maps@2/box/7".into(),
        "https://any.example/c/maps@1/box/7?view".into(),
    ];
    for (what, expected) in
        old.iter().map(|old| (&**old, "7")).chain([("maps/1911/box/7", "fixed")])
    {
        assert_eq!(reader.run(&format!("get {what} -o - {ticket}"))?, expected);
    }
    reader.refuses(&format!("get maps@10 -o x {ticket}"), "from 1 to 9");
    reader.refuses(&format!("get map -o x {ticket}"), "no collection is named map");
    wait_until("a sound audit", || {
        Ok(read("audit http://any.example/c/maps/1911/spring/").is_ok())
    })?;
    let record = read("log maps")?["versions"][1]["record"].as_str().unwrap().to_owned();
    assert_eq!(read(&format!("bring-back {record}"))?["version"], 8, "it is there already");

    await_page(&network, &shell, "/c/maps/1911/box/120", (200, "120\n"))?;
    assert_eq!(fetch(&network, &shell, "/c/maps@1/box/7")?, (200, "7\n".into()));
    wait_until("404", || Ok(fetch(&network, &shell, "/c/map/")?.0 == 404))
}

#[test]
fn without_a_quorum_a_name_leads_only_to_the_last_version_by_its_number() -> Result<()> {
    let network = start("--nodes 7 --elders 4");
    let shell = Shell::of(&network);
    shell.script("echo -n two | sectionstore put - --into sample/note")?;
    await_page(&network, &shell, "/c/sample/note", (200, "two"))?;
    let elders = network.settle()?.elders().into_iter().take(2).map(|elder| network.node(&elder));
    let paused = elders.collect::<Result<Vec<_>>>()?;
    paused.iter().try_for_each(|node| network.pause(node))?;

    await_page(&network, &shell, "/c/sample/note?view", (307, "/c/sample@2/note?view"))?;
    assert_eq!(fetch(&network, &shell, "/c/sample@2/note")?, (200, "two".into()));
    assert_eq!(fetch(&network, &shell, "/c/other/")?.0, 503);
    shell.refuses("get sample/note -o -", "ask for sample@2");
    assert_eq!(shell.run("get sample@2/note -o -")?, "two");
    for line in ["log sample", "ls"] {
        assert_eq!(shell.json(line)?["confirmed"], false);
    }

    paused.iter().try_for_each(|node| network.resume(node))?;
    shell.script("echo -n three | sectionstore put - --into sample/note")?;
    await_page(&network, &shell, "/c/sample/note", (200, "three"))
}

/// Each publisher adds a file of its own, and tries to replace one that both want, until after the split.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn s49_two_publishers_move_one_name_while_its_section_splits() -> Result<()> {
    let network = start("--nodes 9 --elders 4 --split-at 7 --merge-at 7");
    let shell = Shell::of(&network);
    let (is_over, has_raced) = (AtomicBool::new(false), AtomicBool::new(false));
    let publish = |who: &str| {
        let (mut announced, mut told, mut rounds_after) = (BTreeMap::new(), 0, 0);
        for round in 0.. {
            rounds_after += usize::from(is_over.load(Relaxed));
            // The split can come within seconds, and the two can take turns for that long by chance.
            if rounds_after > if has_raced.load(Relaxed) { 3 } else { 100 } {
                break;
            }
            for path in [format!("own/{who}{round}"), "shared".to_owned()] {
                let line = format!(
                    "echo {who}{round} | sectionstore put - --into sample/{path} --json --no-wait"
                );
                let output = shell.bash(&line).output()?;
                let said = String::from_utf8(output.stderr)?;
                told += said.matches("Another publisher was first").count();
                has_raced.fetch_or(told > 0, Relaxed);
                if output.status.success() {
                    let result: serde_json::Value = serde_json::from_slice(&output.stdout)?;
                    announced.insert(
                        result["version"].as_u64().unwrap(),
                        (result["link"].clone(), path),
                    );
                } else {
                    ensure!(path == "shared" && said.contains("changed the same part"), "{said}");
                }
            }
        }
        Ok((announced, told))
    };
    let is_announced = AtomicBool::new(false);
    let watch = || {
        let (url, mut seen, mut is_last) = (&network.dev()?.gateways[0].url, Vec::new(), false);
        while !is_last {
            is_last = is_announced.load(Relaxed);
            let headers = shell.script(&format!("curl -sI {url}/c/sample/"))?;
            let number =
                headers.split("/c/sample@").nth(1).and_then(|rest| rest.split(['/', '\r']).next());
            seen.push(number.expect(&headers).parse::<u64>()?);
        }
        anyhow::Ok(seen)
    };
    let (left, right, seen) = std::thread::scope(|scope| {
        let [left, right] = ["left", "right"].map(|who| scope.spawn(move || publish(who)));
        let seen = scope.spawn(watch);
        let grow = || {
            while network.settle()?.sections.len() < 2 {
                network.add(4)?;
            }
            anyhow::Ok(())
        };
        let grown = grow();
        is_over.store(true, Relaxed);
        let (left, right) = (left.join(), right.join());
        // The wait that `--no-wait` has skipped. A gateway may lag that long, and a split can be quicker.
        std::thread::sleep(sectionstore_client::GATEWAY_LAG);
        is_announced.store(true, Relaxed);
        grown.and_then(|()| Ok((left.unwrap()?, right.unwrap()?, seen.join().unwrap()?)))
    })?;
    assert!(left.1 + right.1 > 0, "there was no race");
    assert!(seen.is_sorted() && seen.first() < seen.last(), "the gateway gave {seen:?}");

    let log = shell.json("log sample")?;
    let (log, own) = (log["versions"].as_array().unwrap(), shell.run("ls sample/own")?);
    assert_eq!(log.len(), 1 + left.0.len() + right.0.len());
    assert_eq!(seen.last(), Some(&(log.len() as u64)), "the gateway lags");
    assert!(left.0.keys().all(|number| !right.0.contains_key(number)));
    for (number, (link, path)) in left.0.iter().chain(&right.0) {
        assert_eq!(&log[log.len() - *number as usize]["link"], link);
        let name = path.strip_prefix("own/");
        assert!(name.is_none_or(|name| own.split_whitespace().any(|word| word == name)), "{path}");
    }
    shell.run("get sample -o copy").map(drop)
}

#[test]
fn new_version_gives_404() -> Result<()> {
    let network = start("--nodes 7 --elders 4");
    let shell = Shell::of(&network);
    for number in 2..5 {
        shell.script(&format!("echo -n {number} | sectionstore put - --into sample/page"))?;
        // The bare name first, as asking for the number makes the gateway look it up.
        for root in ["sample".to_owned(), format!("sample@{number}")] {
            let found = fetch(&network, &shell, &format!("/c/{root}/page"))?;
            // Version 1 lacks the page, so a gateway that cannot confirm the name sends nobody there.
            let is_unconfirmed = found.0 == 307 || (found.0, number, &*root) == (503, 2, "sample");
            assert!(found == (200, number.to_string()) || is_unconfirmed, "{root}: {found:?}");
        }
    }
    Ok(())
}

/// One publisher is still sending while another publishes. A pipe makes that order certain.
#[test]
fn overlapping_puts_lose_files() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --chunk-kib 1");
    let shell = Shell::of(&network);
    let overlap = |byte: u8, slow: &str, quick: &str| {
        let mut put = shell.command(&format!("put - --into sample/{slow}"));
        let mut put =
            put.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
        put.stdin.as_mut().unwrap().write_all(&[byte; 1024])?;
        network.await_copies(&[Address::of(&[byte; 1024])].into(), 4)?;
        shell.script(&format!("echo quick | sectionstore put - --into sample/{quick}"))?;
        let output = put.wait_with_output()?;
        assert_eq!(shell.run(&format!("get sample/{quick} -o -"))?, "quick");
        anyhow::Ok((output.status.success(), String::from_utf8(output.stderr)?))
    };
    let (is_done, said) = overlap(b'a', "1912/page", "1912/page")?;
    assert!(!is_done && said.contains("changed the same part"), "{said}");
    let (is_done, said) = overlap(b'c', "1914/one", "1914/two")?;
    assert!(is_done && shell.run("get sample/1914/one -o -")? == "c".repeat(1024), "{said}");
    Ok(())
}

/// The first run is stopped by an obstacle, and stands for one that is slow or interrupted.
#[test]
fn a_put_undoes_nothing_that_was_published_since_its_first_run_began() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    let edit = |line: &str| shell.run(&format!("{line} --no-wait"));
    shell.script("mkdir old box; echo 1 | tee old/1 box/1; echo 2 > box/2; echo sharp > sharp")?;
    let cases = [
        ("", "put sharp --into #/1", false),
        ("--add", "put sharp --into #/1", false),
        ("--add", "rm #/1", false),
        ("--add", "mv #/1 #/3", false),
        ("--add", "mv # #-renamed", false),
        ("/inner", "mv # #-renamed", false),
        ("--add", "put sharp --into #/3", true),
    ];
    for (number, (more, colleagues, is_fine)) in cases.into_iter().enumerate() {
        let place = format!("sample/{number}");
        let put = format!("put box --no-wait --into {place}{}", more.replace("--", " --"));
        edit(&format!("put old --into {place}"))?;
        shell.script(&format!("ln -s 1 box/link; ! sectionstore {put}; rm box/link"))?;
        let theirs = edit(&colleagues.replace('#', &place))?;
        if !is_fine {
            shell.refuses(&put, "changed the same part");
            assert_eq!(shell.json("log sample")?["versions"][0]["link"], theirs);
        }
        shell.run(&put)?;
    }
    Ok(())
}

#[test]
fn a_put_that_could_not_report_its_version_undoes_no_later_one() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (shell, put) = (Shell::of(&network), "put page --into sample/page --no-wait");
    shell.script(&format!("echo blurred > page; ! sectionstore {put} > /dev/full"))?;
    shell.script("echo sharp | sectionstore put - --into sample/page --no-wait")?;
    shell.refuses(put, "changed the same part");
    Ok(())
}

#[test]
fn a_removal_that_is_run_twice_leaves_the_other_twin() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell.script("mkdir box; touch box/{\u{fc},u\u{308},o\u{308}}")?;
    shell.run("put box --into sample/box --no-wait")?;
    let added = shell.json("diff sample@2/box/\u{fc}")?;
    assert_eq!(added["differences"][0]["change"], "added", "{added}");
    shell.run("rm sample/box/\u{fc} --no-wait")?;
    shell.run("rm sample/box/\u{f6} --no-wait")?;
    shell.refuses("rm sample/box/\u{fc}", "has gone since sample@2");
    shell.refuses("mv sample/box/\u{fc} sample/other", "has gone since sample@2");
    for number in 0..100 {
        shell.write("note", number.to_string());
        shell.run("put note --into sample/note --no-wait")?;
    }
    shell.refuses("rm sample/box/\u{fc}", "has gone since sample@2");
    shell.run("rm sample/box/u\u{308} --no-wait").map(drop)
}

#[test]
fn a_withdrawn_version_hides_no_twin_of_a_file_that_came_later() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell.script("mkdir box; echo 1 > box/\u{fc}; echo 2 > box/u\u{308}; echo 3 > o\u{308}")?;
    shell.run("put box --into sample/box --no-wait")?;
    shell.run("rm sample/box/\u{fc} --no-wait")?;
    shell.run("put o\u{308} --into sample/box --no-wait")?;
    let steward = network.dir().join("steward");
    shell.run(&format!("steward withdraw sample@2 --yes --dir {}", steward.display()))?;
    wait_until("the withdrawal", || Ok(shell.run("ls sample@2").is_err()))?;
    shell.run("rm sample/box/\u{f6} --no-wait")?;
    shell.refuses("rm sample/box/\u{fc}", "may have had both spellings");
    Ok(())
}

#[test]
#[should_panic(expected = "may have had both spellings")]
fn a_withdrawn_version_hides_no_twin_of_a_file_that_came_with_the_very_next_version() {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (shell, steward) = (Shell::of(&network), network.dir().join("steward"));
    shell.script("mkdir box; echo 1 > box/a; echo 2 > u\u{308}").unwrap();
    shell.run("put box --into sample/box --no-wait").unwrap();
    shell.run("put u\u{308} --into sample/box --no-wait").unwrap();
    shell.run(&format!("steward withdraw sample@2 --yes --dir {}", steward.display())).unwrap();
    wait_until("the withdrawal", || Ok(shell.run("ls sample@2").is_err())).unwrap();
    shell.run("rm sample/box/\u{fc} --no-wait").unwrap();
}

#[test]
fn an_input_that_cannot_be_read_is_not_saved_as_empty() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let said = Shell::of(&network).script("! sectionstore put - 2>&1 0>input")?;
    assert!(said.contains("cannot read the data") && !said.contains("link1"), "{said}");
    Ok(())
}

/// The outage begins once the file is saved, and lasts until the command has said that it waits.
#[test]
fn commands_outlast_a_section_that_is_silent_when_they_need_it() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0 --chunk-kib 1");
    let shell = Shell::of(&network);
    let (input, mut feed) = std::io::pipe()?;
    let mut put = shell.command("put - --into sample/page --no-wait");
    put.stdin(input);
    let put = shell.start(put, "log");
    feed.write_all(&[7; 1024])?;
    network.await_copies(&[Address::of(&[7; 1024])].into(), 5)?;
    let nodes = network.dev()?.nodes;
    nodes.iter().try_for_each(|node| network.pause(node))?;
    drop(feed);
    put.says("wait")?;
    nodes.iter().try_for_each(|node| network.resume(node))?;
    put.says("Published sample@2").map(drop)
}

#[test]
fn a_put_that_has_reached_no_node_counts_from_that_run() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (shell, put) = (Shell::of(&network), "put box --into sample/box --no-wait");
    shell.script("mkdir box; echo 1884 > box/page; echo 1885 > page")?;
    shell.run(put)?;
    let nodes = network.dev()?.nodes;
    nodes.iter().try_for_each(|node| network.pause(node))?;
    shell.refuses(&format!("{put} --patience 1"), "not saved");
    nodes.iter().try_for_each(|node| network.resume(node))?;
    shell.run("put page --into sample/box/page --no-wait")?;
    shell.refuses(put, "has changed the same part");
    shell.run(put)?;

    // So does one whose disk was not plugged in.
    shell.script(&format!("mv box away; ! sectionstore {put}; mv away box"))?;
    shell.run("put page --into sample/box/page --no-wait")?;
    shell.refuses(put, "has changed the same part");
    shell.run(put)?;

    // Also if a symbolic link leads to that disk, with the slashes that a shell adds.
    let put = "put box/ --into sample/box --no-wait";
    shell.script(&format!("mv box away; ln -s usb/ box; ! sectionstore {put}; mv away usb"))?;
    shell.run("put page --into sample/box/page --no-wait")?;
    shell.refuses(put, "has changed the same part");
    Ok(())
}

/// Signatures are deterministic, so with the time in whole seconds both signed the same record, and both won.
#[test]
fn of_two_who_make_the_same_change_with_one_grant_only_one_publishes_it() -> Result<()> {
    let network = start("--nodes 7 --elders 4");
    let shell = Shell::of(&network);
    for round in 0..5 {
        let copy = format!("cp sample/Maps sample/copy-{round}");
        let said = std::thread::scope(|scope| {
            [(); 2].map(|()| scope.spawn(|| says(&shell, &copy))).map(|it| it.join().unwrap())
        });
        let winners = said.iter().filter(|(said, _)| said.contains("Published")).count();
        assert!(winners == 1 && said.iter().all(|(_, is_done)| *is_done), "{said:?}");
    }
    Ok(())
}

#[test]
fn bring_back_aborts() -> Result<()> {
    let network = start("--nodes 5 --elders 1");
    let shell = Shell::of(&network);
    // This reads as version 0 of a name.
    let record = [&b"\x06sample"[..], &[0; 4 + 32 + 64 + 64]].concat();
    shell.write("record", &record);
    shell.run("put record")?;
    shell.refuses(&format!("bring-back {}", Address::of(&record)), "no well-formed");
    Ok(())
}

/// A node's log names only the record of a version that stays out. `cp` and `purge --spare` take a link.
#[test]
fn bring_back_lists_the_links_of_versions_that_stay_out() -> Result<()> {
    let network = start("--nodes 5 --elders 1");
    let shell = Shell::of(&network);
    shell.write("page", "undone");
    let link: sectionstore_client::Link = shell.run("put page")?.parse()?;
    // Another version 1 than the name has. Nothing checks its signatures before that is found.
    let link_field = codec::encode(&codec::encode(&link));
    let record = [&b"\x06sample\x01\x00"[..], &link_field, &[0; 1 + 32 + 64 + 64]].concat();
    shell.write("record", &record);
    shell.run("put record")?;
    let listed = format!("no purge spares what stays out (sample@1 is {link})");
    shell.refuses(&format!("bring-back {}", Address::of(&record)), &listed);
    Ok(())
}

/// After a crash, that map alone keeps it from following nodes that have missed the version.
#[test]
fn a_gateway_has_saved_each_version_that_it_serves() -> Result<()> {
    let network = start("--nodes 5 --elders 4");
    let (shell, dir) = (Shell::of(&network), network.dir().join("gateways/0"));
    grant(&network, &shell, "maps")?;
    for text in ["first", "second", "third"] {
        shell.write("page", text);
        let put = shell.json("put page --into maps/page --grant maps --no-wait")?;
        let record: sectionstore_protocol::Address = put["record"].as_str().unwrap().parse()?;
        await_page(&network, &shell, "/c/maps/page", (200, text))?;
        shell.script(&format!("cat {}/*.map > saved || true", dir.display()))?;
        let saved = fs::read(shell.path("saved"))?;
        assert!(saved.windows(32).any(|it| it == record.0), "the {text} version is not saved");
    }
    Ok(())
}

/// A gateway that has served `first` as `maps/page`, and the file of its map.
fn gateway_with_a_page() -> Result<(Network, Shell, std::path::PathBuf)> {
    let network = start("--nodes 5 --elders 4");
    let shell = Shell::of(&network);
    grant(&network, &shell, "maps")?;
    shell.write("page", "first");
    for name in ["maps --grant maps", "sample"] {
        shell.run(&format!("put page --no-wait --into {name}"))?;
    }
    await_page(&network, &shell, "/c/maps/page", (200, "first"))?;
    await_page(&network, &shell, "/c/sample/page", (200, "first"))?;
    let map = shell.script(&format!("ls {}/gateways/0/*.map", network.dir().display()))?.into();
    Ok((network, shell, map))
}

#[test]
fn a_gateway_that_cannot_save_a_new_version_serves_neither_it_nor_the_last() -> Result<()> {
    let (network, shell, map) = gateway_with_a_page()?;
    // Not even root can replace a folder. A save may come between the two steps.
    wait_until("a folder", || {
        Ok(fs::remove_file(&map).and_then(|()| fs::create_dir(&map)).is_ok())
    })?;
    shell.write("page", "second");
    shell.run("put page --into maps --grant maps --no-wait")?;
    for path in ["/c/maps/page", "/c/maps@2/page"] {
        wait_until(path, || {
            let (status, body) = fetch(&network, &shell, path)?;
            assert_ne!(body, "second");
            Ok(status == 503 && body.contains("cannot save"))
        })?;
    }
    await_page(&network, &shell, "/c/maps@1/page", (200, "first"))?;
    await_page(&network, &shell, "/c/sample/page", (200, "first"))?;
    fs::remove_dir(&map)?;
    await_page(&network, &shell, "/c/maps/page", (200, "second"))
}

#[test]
fn a_gateway_that_starts_on_a_full_disk_serves_the_versions_that_it_had_saved() -> Result<()> {
    let (_network, shell, map) = gateway_with_a_page()?;
    shell.script(&format!("mkdir full; cp {} full", map.display()))?;
    shell.write("page", "second");
    shell.run("put page --into maps --grant maps --no-wait")?;
    // No file may grow, not even root's. So its log is a pipe.
    let line = "trap '' XFSZ; exec > >(cat) 2>&1; ulimit -f 0
        exec sectionstore gateway --listen 127.0.0.1:0 --map-dir full --cache-mib 0";
    let gateway = shell.start(shell.bash(line), "log");
    let url = gateway.says("http://")?;
    let get = |path: &str| shell.script(&format!("curl -s {url}{path}"));
    wait_until("the refusal", || Ok(get("/c/maps@2/page")?.contains("cannot save")))?;
    wait_until("the first version", || Ok(get("/c/maps@1/page")? == "first"))
}

#[test]
fn a_gateway_whose_disk_hangs_ends_on_a_signal() -> Result<()> {
    let (network, shell, map) = gateway_with_a_page()?;
    // A named pipe that nobody writes to hangs as such a disk does.
    let (pipe, map) = (network.dir().join("pipe"), map.display());
    shell.script(&format!("mkfifo {0}; mv {0} {map}", pipe.display()))?;
    shell.write("page", "second");
    shell.run("put page --into maps --grant maps --no-wait")?;
    // A save hangs by then, unless one that was under way has replaced the pipe.
    wait_until("the new version", || Ok(fetch(&network, &shell, "/c/maps/page")?.1 != "first"))?;
    let pid = network.dev()?.gateways[0].pid;
    shell.script(&format!("kill {pid}"))?;
    // Its parent may not have waited for it yet.
    let state = || fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or(") Z".into());
    wait_until("its end", || Ok(state().contains(") Z")))
}

#[test]
fn rm_takes_a_folder_and_a_file_in_it_in_any_order() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let shell = Shell::of(&network);
    shell.script("mkdir box; echo a | tee box/1 box/2")?;
    shell.run("put box --into sample/box --no-wait")?;
    shell.refuses("rm sample/box sample/box/3 --yes --no-wait", "there is no");
    shell.run("rm sample/box sample/box/1 sample/box/1 --yes --no-wait")?;
    shell.refuses("ls sample/box", "there is no");
    Ok(())
}
