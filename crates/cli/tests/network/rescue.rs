//! `rescue`, on the folders that each release has left in `testing/fixtures` and on those of a network of today.

mod forged;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use crate::shell::Shell;
use crate::start;

/// Every name, byte and time in a folder.
const FINGERPRINT: &str = "tar -c --sort=name node | cksum";

/// The folder of a node is then `node`, and what was saved is in `saved`, each record beside its link.
fn unpack(release: &str) -> Result<Shell> {
    let (shell, name) = (Shell::new(), format!("rescue-{release}.tar.gz"));
    shell.script(&format!("tar -xzopf {:?}", sectionstore_fixtures::path(&name)))?;
    Ok(shell)
}

/// The report of a rescue that says that it is incomplete.
fn incomplete(shell: &Shell, line: &str) -> Result<Value> {
    let output = shell.command(&format!("rescue --json {line}")).output()?;
    let said = String::from_utf8(output.stderr)?;
    ensure!(output.status.code() == Some(1) && said.contains("could not be rescued"), "{said}");
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn paths(list: &Value) -> Vec<&str> {
    Vec::from_iter(list.as_array().unwrap().iter().map(|it| it["path"].as_str().unwrap()))
}

fn has_records(shell: &Shell, names: &str) -> Result<()> {
    let script = format!("for it in {names}; do diff -r saved/$it out/$(< saved/$it.link); done");
    shell.script(&script).map(drop)
}

#[test]
fn every_record_of_each_release_comes_back_and_its_folder_is_left_as_it_is() -> Result<()> {
    // The sample archive of `dev` is there too, and in 0.2.0 it has no name.
    for (release, sample) in [("53fe7d7", 1), ("9196d54", 0), ("bbedf5e5", 0)] {
        let shell = unpack(release)?;
        let before = shell.script(FINGERPRINT)?;
        let report = shell.json("rescue node -o out")?;
        has_records(&shell, "folder medium small")?;
        // Only their links tie the three chunks of `short` together, and the two halves of `large`.
        let count = |report: &Value, list: &str| report[list].as_array().unwrap().len();
        assert_eq!(
            [count(&report, "records"), count(&report, "loose")],
            [4 + sample, 4],
            "{report}"
        );
        shell.script("rm -r out; cat saved/*.link > links")?;
        let report = shell.json("rescue node -o out --links links")?;
        has_records(&shell, "folder large medium short small")?;
        assert_eq!(
            [count(&report, "records"), count(&report, "loose")],
            [5 + sample, 0],
            "{report}"
        );
        assert_eq!(shell.script(FINGERPRINT)?, before, "{release}");
    }
    Ok(())
}

/// Its `put` has listed each link.
#[test]
fn every_record_of_0_5_0_comes_back_without_its_link_being_given() -> Result<()> {
    let shell = unpack("b6394a00")?;
    let before = shell.script(FINGERPRINT)?;
    shell.run("rescue node -o out")?;
    has_records(&shell, "folder large medium short small")?;
    assert_eq!(shell.script(FINGERPRINT)?, before);
    Ok(())
}

#[test]
fn a_name_comes_back_with_its_earlier_files_and_without_what_is_withdrawn() -> Result<()> {
    for release in ["9196d54", "bbedf5e5", "b6394a00"] {
        let shell = unpack(release)?;
        let report = shell.json("rescue node -o out")?;
        assert_eq!(paths(&report["withdrawn"]), ["out/census/1911/private"], "{report}");
        // The certificates from before 0.3.0 cannot be read.
        let unproved = if release == "9196d54" { json!(["census", "sample"]) } else { json!([]) };
        assert_eq!(report["unconfirmed"], unproved);
        shell.script("diff -r -x private saved/census out/census && ! grep -rq 600399 out")?;
        assert_eq!(
            shell.script("cd out/census@1 && grep -r . | sort")?,
            "1911/sheet-2:first reading\ndraft:dropped later"
        );
        shell.run("rescue node -o out --include-withdrawn")?;
        shell.script("diff -r saved/census out/census")?;
    }
    Ok(())
}

#[test]
fn a_folder_without_its_journal_gives_all_and_says_what_it_cannot_know() -> Result<()> {
    for damage in ["rm node/journal.redb node/format", "truncate -s 5000 node/journal.redb"] {
        let shell = unpack("bbedf5e5")?;
        shell.script(damage)?;
        let said = shell.script("sectionstore rescue node -o out 2>&1")?;
        ensure!(said.contains("takedowns may be unknown") && !said.contains("move it"), "{said}");
        ensure!(said.contains("No journal proves the version that is written for census"));
        shell.script("diff -r saved/census out/census")?;
        has_records(&shell, "folder medium small")?;
    }
    Ok(())
}

#[test]
fn a_rotten_or_lost_chunk_costs_only_its_file_until_another_folder_has_it() -> Result<()> {
    let shell = unpack("bbedf5e5")?;
    shell.script(
        "cp -r node other
         rotten=$(grep -l '^500100$' node/chunks/*); sed -i 's/^500100$/500101/' $rotten
         rm $(grep -l '^a page$' node/chunks/*)",
    )?;
    let (report, folder) =
        (incomplete(&shell, "node -o out")?, shell.script("cat saved/folder.link")?);
    let page = format!("out/{folder}/deep/page");
    assert_eq!(paths(&report["missing"]), ["out/census/1911/sheet-1", &page]);
    shell.script(&format!(
        "diff -r -x sheet-1 -x private saved/census out/census; diff -r -x page saved/folder out/{folder}
         [[ ! -e out/census/1911/sheet-1 && ! -e {page} && ! $(find out -name '.*' ! -path out/.sectionstore-rescue) ]]"
    ))?;
    shell.run("rescue node other -o out")?;
    shell.script("diff -r -x private saved/census out/census")?;
    has_records(&shell, "folder")
}

#[test]
fn what_is_no_folder_of_one_network_is_refused() -> Result<()> {
    let (shell, other) = (unpack("bbedf5e5")?, unpack("9196d54")?);
    shell.refuses("rescue saved -o out", "is no node's folder");
    shell.refuses("rescue nowhere -o out", "cannot use nowhere");
    shell.refuses("rescue node -o node/out", "would lie within node");
    let both = format!("rescue node {} -o out", other.path("node").display());
    shell.refuses(&both, "are of different networks");
    other.write("node/format", "");
    shell.refuses(&both, "are of different networks");
    other.run("rescue node -o out")?;
    shell.refuses(
        &format!("rescue node -o {}", other.path("out").display()),
        "are of different networks",
    );
    shell.write("links", "\nlink1nonsense\n");
    shell.refuses("rescue node -o out --links links", "line 2 of links is no link");
    ensure!(!shell.path("out").exists() && !shell.path("node/out").exists());
    Ok(())
}

#[test]
fn a_node_leaves_a_folder_from_before_0_3_0_as_it_is_and_points_to_rescue() -> Result<()> {
    for release in ["53fe7d7", "9196d54"] {
        let shell = unpack(release)?;
        let before = shell.script(FINGERPRINT)?;
        let said = shell.refuses("node --dir node", "sectionstore rescue");
        ensure!(!said.contains("damaged") && !said.contains("delete"), "{said}");
        assert_eq!(shell.script(FINGERPRINT)?, before, "{release}");
    }
    Ok(())
}

#[test]
fn the_folders_of_two_sections_give_listed_files_whole_and_no_forged_version() -> Result<()> {
    let network = start(
        "--nodes 24 --elders 4 --split-at 7 --merge-at 5 --spares 0 --gateways 0 --chunk-kib 2",
    );
    let shell = Shell::of(&network);
    shell.script(
        "mkdir scans; for i in $(seq 40); do head -c 5000 /dev/urandom > scans/$i; done
         sectionstore put scans --into sample/scans
         head -c 5000 /dev/urandom > short; sectionstore put short > link",
    )?;
    let nodes = network.dir().join("nodes");
    // The same record under another name, which its signatures do not cover. Nodes may delete copies meanwhile.
    sectionstore_lab::wait_for("the record", || {
        shell.script(&format!(
            "record=$(grep -lP '^\\x06sample\\x02' {nodes:?}/*/chunks/* | sed -n 1p)
         head -c -272 $record > record"
        ))
    })?;
    shell.script("sed 's/sample/forged/' record | sectionstore put -")?;
    network.run(&["dev", "down", "--dir", &network.dir().to_string_lossy()])?;
    let report = shell.script(&format!("sectionstore rescue {nodes:?}/* -o out --json"))?;
    assert_eq!(serde_json::from_str::<Value>(&report)?["collections"], json!(["out/sample"]));
    shell.script("diff -r scans out/sample/scans; cmp short out/$(< link)").map(drop)
}

#[test]
fn an_old_journal_hides_no_later_version_and_a_second_run_mixes_no_versions() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, nodes) = (Shell::of(&network), network.dir().join("nodes"));
    shell.script(&format!(
        "mkdir -p old bare/chunks scans/box; echo 1884 > scans/year; echo draft > scans/box/draft
         sectionstore put scans --into sample/scans; cp {nodes:?}/1/journal.redb old
         echo 1885 > scans/year; rm scans/box/draft; sectionstore put scans --into sample/scans"
    ))?;
    network.run(&["dev", "down", "--dir", &network.dir().to_string_lossy()])?;
    shell.script(&format!(
        "for node in {nodes:?}/[0-4]; do cp -f $node/chunks/* bare/chunks; done"
    ))?;

    let report = shell.json("rescue old bare -o out")?;
    let later = report["later_versions"]["sample@3"].as_str().expect("it is named");
    shell.script(&format!(
        "diff -r scans {later}/scans; grep -q draft out/sample/scans/box/draft"
    ))?;

    let report = shell.json(&format!("rescue old bare {}/1 -o out", nodes.display()))?;
    assert_eq!(report["later_versions"], json!({}));
    shell.script("diff -r scans out/sample/scans")?;
    assert_eq!(
        shell.script("cd out/sample@2 && grep -r . | sort")?,
        "scans/box/draft:draft\nscans/year:1884"
    );
    Ok(())
}

/// As if an edit had saved its version's record and top page, and had then been interrupted.
#[test]
fn a_version_that_was_never_published_may_lack_chunks_unless_too_few_journals_tell() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, nodes, dev) = (Shell::of(&network), network.dir().join("nodes"), network.dev()?);
    shell.script(&format!(
        "for it in 0 1 2 3 4; do mkdir old-$it; cp {nodes:?}/$it/journal.redb old-$it; done"
    ))?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = sectionstore_client::Client::connect(&dev.ticket.parse()?, None).await?;
        let (grant, name) = (dev.grant.parse::<sectionstore_client::Grant>()?, "sample".parse()?);
        let previous = client.newest(&name).await?.expect("dev has published it");
        let mut edit = sectionstore_client::Edit::new(&client.reader(), Some(previous.link()));
        let unsaved = sectionstore_client::testing::Memory::new(4096).save_repetitive(&[3]);
        edit.set("box", Some(unsaved)).await?;
        let publisher = client.record_publisher(grant.clone())?;
        client.save_version_unchecked((&grant, &publisher), Some(&previous), &edit).await?;
        anyhow::Ok(())
    })?;
    network.run(&["dev", "down", "--dir", &network.dir().to_string_lossy()])?;
    let report = shell.script(&format!("sectionstore rescue {nodes:?}/* -o out --json"))?;
    let report: Value = serde_json::from_str(&report)?;
    assert!(report["unfinished"][0].as_str().is_some_and(|it| it.ends_with("/box")), "{report}");

    shell.script(&format!(
        "mkdir -p bare/chunks; for node in {nodes:?}/[0-4]; do cp -f $node/chunks/* bare/chunks; done"
    ))?;
    for line in
        [&format!("bare {}/1 -o few", nodes.display()), "bare old-0 old-1 old-2 old-3 old-4 -o old"]
    {
        let report = incomplete(&shell, line)?;
        assert_eq!((paths(&report["missing"]).len(), &report["unfinished"]), (1, &json!([])));
    }
    Ok(())
}

#[test]
fn a_second_run_takes_back_what_the_first_should_not_have_written() -> Result<()> {
    let shell = unpack("bbedf5e5")?;
    shell.script("mkdir bare; cp -r node/chunks bare; sectionstore rescue bare -o out")?;
    shell.script("test -e out/census/1911/private")?;
    let report = shell.json("rescue bare node -o out")?;
    assert_eq!(paths(&report["withdrawn"]), ["out/census/1911/private"]);
    shell.script("sectionstore rescue bare node -o fresh && diff -r out fresh")?;

    shell.script("sectionstore rescue bare -o out && diff -r out fresh")?;

    // A file of the user's own in its place is no copy of it.
    shell.script("echo mine >out/census/1911/private; sectionstore rescue bare node -o out")?;
    assert_eq!(shell.script("cat out/census/1911/private")?, "mine");
    Ok(())
}

/// The file may be the archive's original, or have been rescued on purpose from a disk that has died since.
#[test]
fn a_withdrawn_file_stays_if_the_folders_could_not_bring_it_back() -> Result<()> {
    let shell = unpack("bbedf5e5")?;
    shell.script(
        "sectionstore rescue node --include-withdrawn -o out; cp out/census/1911/private kept
        for it in $(find node/chunks -type f); do if cmp -s -n 16 kept $it; then rm $it; fi; done",
    )?;
    let report: Value =
        serde_json::from_str(&shell.script("! sectionstore rescue node -o out --json")?)?;
    assert_eq!(report["still_there"], json!(["out/census/1911/private"]));
    shell.script("cmp kept out/census/1911/private").map(drop)
}

#[test]
fn a_folder_that_cannot_be_listed_fails_the_rescue_and_costs_no_other_file() -> Result<()> {
    let shell = unpack("bbedf5e5")?;
    shell.script("rm -rf node/damaged; touch node/damaged")?;
    assert_eq!(paths(&incomplete(&shell, "node -o out")?["missing"]), ["node"]);
    has_records(&shell, "folder medium small")
}

#[test]
fn a_register_is_read_beyond_an_old_journal_and_named_if_it_is_missing() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0 --chunk-kib 2");
    let (shell, nodes) = (Shell::of(&network), network.dir().join("nodes"));
    shell.script(&format!(
        "mkdir -p old bare/chunks; echo first | sectionstore put -; cp {nodes:?}/0/journal.redb old
         head -c 5000 /dev/urandom > scan; sectionstore put scan > link"
    ))?;
    network.run(&["dev", "down", "--dir", &network.dir().to_string_lossy()])?;
    shell.script(&format!(
        "for node in {nodes:?}/[0-4]; do cp -f $node/chunks/* bare/chunks; done
         sectionstore rescue old bare -o out; cmp scan out/$(< link)
         cp {nodes:?}/0/journal.redb old; rm $(grep -l 'register\\.' bare/chunks/*)"
    ))?;
    let report = incomplete(&shell, "old bare -o other")?;
    assert!(paths(&report["missing"])[0].starts_with("other/register."), "{report}");
    Ok(())
}

#[test]
fn a_folder_without_its_journal_gives_no_withdrawn_file_until_the_withdrawal_is_undone()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir());
    shell.script(&format!(
        "ln -s {dir:?}/steward .; mkdir box; echo private > box/letter; echo public > box/deed
         sectionstore put box --into sample/box; sectionstore steward withdraw sample/box/letter --yes"
    ))?;
    let rescue = |check: &str| {
        sectionstore_lab::wait_for("the nodes' folders", || {
            shell.script(&format!(
                "rm -rf bare out; mkdir -p bare/chunks
                 for node in {dir:?}/nodes/[0-4]; do cp -f $node/chunks/* bare/chunks; done
                 sectionstore rescue bare -o out; cmp box/deed out/sample/box/deed; {check}"
            ))
        })
    };
    rescue("! grep -rqx private out")?;
    shell.run("steward withdraw --undo 1 --yes")?;
    rescue("cmp box/letter out/sample/box/letter").map(drop)
}

#[test]
fn a_file_of_three_chunks_that_the_library_has_saved_is_rescued_whole_without_its_link()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0 --chunk-kib 2");
    let (shell, grant) = (Shell::of(&network), network.dev()?.grant.parse()?);
    shell.script("head -c 5000 /dev/urandom > short")?;
    let link = crate::registers::with_client(&network, async |client| {
        Ok(client.record_publisher(grant)?.put(&shell.path("short"), |_| {}).await?)
    })?;
    network.run(&["dev", "down", "--dir", &network.dir().to_string_lossy()])?;
    let nodes = network.dir().join("nodes");
    shell.script(&format!("sectionstore rescue {nodes:?}/* -o out; cmp short out/{link}")).map(drop)
}

#[test]
fn the_journals_of_the_founder_and_of_all_who_joined_later_are_proved() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir());
    shell.script(&format!("sectionstore dev add 1 --dir {dir:?}"))?;
    network.settle()?;
    network.run(&["dev", "down", "--dir", &dir.to_string_lossy()])?;
    for node in 0..8 {
        let it =
            sectionstore_store::Remains::open(&dir.join(format!("nodes/{node}")))?.recollect()?;
        assert!(it.proved.is_some() && !it.names.is_empty(), "node {node}");
    }
    Ok(())
}
