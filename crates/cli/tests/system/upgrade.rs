//! A network that the last release has founded and filled, run by this build. In the shell, `./old` is that release.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use sectionstore_lab::{wait_for, wait_until};
use sectionstore_protocol::names::STRIDE;
use sectionstore_protocol::release::PROTOCOL;

use crate::shell::{Job, Shell, free_port, printed};

const NODES: usize = 9;
const OLD: &str = "./old";
const NEW: &str = "sectionstore";

struct Archive {
    jobs: BTreeMap<String, Job>,
    /// The arguments of each node and gateway, which an upgrade leaves as they are.
    lines: BTreeMap<String, String>,
    /// Where the gateway listens.
    url: String,
}

fn node(index: usize) -> String {
    format!("node{index}")
}

/// Makes `./old` the program of `commit`, or else the last release's.
fn link_old_program(shell: &Shell, commit: Option<&str>) -> Result<()> {
    let build = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/upgrade/build");
    let mut build = Command::new(build);
    build.args(commit);
    shell.script(&format!("ln -sf '{}/sectionstore' old", printed(build)?)).map(drop)
}

fn shell_with_old_program() -> Result<Shell> {
    let shell = Shell::new();
    link_old_program(&shell, None).map(|()| shell)
}

impl Archive {
    /// By the last release's guide, with all that its staff can leave behind.
    fn found(shell: &Shell) -> Result<Self> {
        let (founder, gateway) = (free_port(), free_port());
        shell.script(&format!(
            "umask 077
             ./old steward init --address 127.0.0.1:{founder} --founder-dir node0 --elders 7 --chunk-kib 16 > ticket
             cp ticket first-ticket
             for i in $(seq {NODES}); do ./old steward invite > invite$i; done"
        ))?;
        let mut lines = BTreeMap::from_iter((1..=NODES).map(|i| {
            let listen = format!("--listen 127.0.0.1:{}", free_port());
            (node(i), format!("node --dir node{i} --invite invite{i} --no-page {listen}"))
        }));
        lines.insert(node(0), format!("node --dir node0 --no-page --listen 127.0.0.1:{founder}"));
        let flags = "--ticket ticket --map-dir gateway-map --cache-mib 0";
        lines.insert("gateway".into(), format!("gateway --listen 127.0.0.1:{gateway} {flags}"));
        let url = format!("http://127.0.0.1:{gateway}");
        let mut archive = Self { jobs: BTreeMap::new(), lines, url };
        (0..NODES).for_each(|i| archive.start(shell, OLD, &node(i)));
        await_whole(shell, OLD, NODES)?;
        shell.script(
            "umask 077; export SECTIONSTORE_TICKET=ticket SECTIONSTORE_GRANT=grant
             ./old steward clear-alarm --yes
             ./old status --fresh-ticket > fresh && mv fresh ticket
             ./old steward grant --name archive > grant
             ./old steward grant --label thief > stolen
             mkdir -p folder/deep scans/1911
             fill() { head -c $1 /dev/urandom > $2; }
             fill 200000 file; fill 50000 folder/a; fill 900 folder/deep/b; fill 0 folder/empty; fill 3000 secret
             for it in file folder secret; do ./old put $it > $it.link; done
             for n in 1 2 3; do fill 40000 scans/1911/page-$n; ./old put scans --into archive; cp -r scans scans@$n; done
             ./old steward withdraw $(< secret.link) --yes
             ./old steward revoke stolen --yes",
        )?;
        wait_for("the old audit", || shell.script("./old audit --keep kept --ticket ticket"))?;
        archive.start(shell, OLD, "gateway");
        wait_for("the old gateway", || read(shell, &archive.url))?;
        Ok(archive)
    }

    fn start(&mut self, shell: &Shell, program: &str, name: &str) {
        let command = shell.bash(&format!("{program} {}", self.lines[name]));
        self.jobs.insert(name.into(), shell.start(command, &format!("{name}.log")));
    }

    fn stop(&mut self, name: &str, signal: Signal) -> Result<()> {
        self.jobs.remove(name).context("it does not run")?.end(signal).map(drop)
    }

    /// Everything that the staff, publishers and readers had must work as it did.
    fn examine(&mut self, shell: &Shell) -> Result<()> {
        await_whole(shell, NEW, NODES)?;
        wait_until("the new rules", || {
            Ok(shell.json("status --ticket ticket")?["sections"][0]["protocol"] == PROTOCOL)
        })?;
        for program in [OLD, NEW] {
            shell.script(&format!(
                "export SECTIONSTORE_TICKET=ticket SECTIONSTORE_GRANT=grant
                 same() {{ rm -rf got; {program} get $1 -o got ${{@:3}}; diff -r $2 got; }}
                 same $(< file.link) file; same $(< folder.link) folder
                 for n in 1 2 3; do same archive@$n scans@$n; done
                 same archive scans --ticket first-ticket --map-dir $(mktemp -dp .)
                 [[ $({program} put folder) == $(< folder.link) ]]"
            ))?;
        }
        let secret = shell.script("cat secret.link")?;
        shell.refuses(&format!("get {secret} -o no --ticket ticket"), "taken down");
        shell.refuses("put file --ticket ticket --grant stolen", "revoked");
        ensure!(shell.run("steward withdraw --list --ticket ticket")?.contains(&secret));
        ensure!(shell.run("steward ledger")?.contains("thief"));

        self.start(shell, NEW, "gateway");
        wait_for("the new gateway", || read(shell, &self.url))?;
        let status = format!("curl -so /dev/null -w %{{http_code}} {}/a/{secret}", self.url);
        ensure!(shell.script(&status)? == "451");

        self.start(shell, NEW, &node(NODES));
        await_whole(shell, NEW, NODES + 1)?;
        shell.script(
            "export SECTIONSTORE_TICKET=ticket SECTIONSTORE_GRANT=grant
             sectionstore put folder --into archive/1912
             ./old get archive/1912 -o later && diff -r folder later
             ./old put file --into archive/file
             sectionstore get archive@5/file -o - | cmp - file
             sectionstore steward grant > new-grant; sectionstore steward invite
             sectionstore checkpoint --once --key steward/service-key
             sectionstore steward withdraw --undo 1 --yes",
        )?;
        wait_for("the record that is no longer withdrawn", || {
            shell.script(&format!("sectionstore get {secret} -o - --ticket ticket | cmp - secret"))
        })?;
        wait_for("the audit", || shell.run("audit --keep kept --from-start --ticket ticket"))?;
        Ok(())
    }
}

fn await_whole(shell: &Shell, program: &str, adults: usize) -> Result<()> {
    await_seated(shell, program, adults, 7)
}

fn await_seated(shell: &Shell, program: &str, adults: usize, elders: usize) -> Result<()> {
    wait_until("all adults, and a quorum of their elders", || {
        let map = shell.script(&format!("{program} status --json --members --ticket ticket"))?;
        let section = &serde_json::from_str::<serde_json::Value>(&map)?["sections"][0];
        let count = |role: &str| section[role].as_array().map(Vec::len);
        Ok((count("adults"), count("elders")) == (Some(adults), Some(elders))
            && section["confirmed"] == true)
    })
}

/// By a link, and by a name.
fn read(shell: &Shell, url: &str) -> Result<String> {
    shell.script(&format!(
        "curl -sSf {url}/a/$(< file.link) | cmp - file
         curl -sSf {url}/c/archive@3/1911/page-3 | cmp - scans/1911/page-3"
    ))
}

#[test]
fn a_stopped_network_of_0_3_0_opens_in_place() -> Result<()> {
    opens_in_place(Some("bbedf5e5"))
}

#[test]
fn a_stopped_network_of_0_4_0_opens_in_place() -> Result<()> {
    opens_in_place(Some("71c9db53"))
}

#[test]
fn a_network_of_the_last_release_is_upgraded_at_once() -> Result<()> {
    opens_in_place(None)
}

/// The programs that have stayed behind are the last release's, as earlier ones may no longer connect.
fn opens_in_place(commit: Option<&str>) -> Result<()> {
    let shell = Shell::new();
    link_old_program(&shell, commit)?;
    let mut archive = Archive::found(&shell)?;
    archive.stop("gateway", Signal::TERM)?;
    (0..NODES).try_for_each(|i| archive.stop(&node(i), Signal::TERM))?;
    (0..NODES).for_each(|i| archive.start(&shell, NEW, &node(i)));
    link_old_program(&shell, None)?;
    archive.examine(&shell)
}

#[test]
fn a_network_of_the_last_release_is_upgraded_node_by_node_and_no_read_fails() -> Result<()> {
    let shell = shell_with_old_program()?;
    let mut archive = Archive::found(&shell)?;
    let (url, is_done) = (archive.url.clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            let rounds = (0..).take_while(|_| !is_done.load(Ordering::Relaxed));
            rounds.map(|_| read(&shell, &url)).collect::<Result<Vec<_>>>()
        });
        let upgraded = (0..NODES).rev().try_for_each(|i| {
            archive.stop(&node(i), [Signal::TERM, Signal::KILL][i % 2])?;
            archive.start(&shell, NEW, &node(i));
            wait_for("the node", || shell.run(&format!("node status --dir node{i}")))?;
            await_whole(&shell, OLD, NODES)?;
            for program in [OLD, NEW] {
                let put = format!("{program} put - --ticket ticket --grant grant");
                let link =
                    shell.script(&format!("head -c 20000 /dev/urandom | tee new | {put}"))?;
                shell.script(&format!("curl -sSf {url}/a/{link} | cmp - new"))?;
            }
            anyhow::Ok(())
        });
        is_done.store(true, Ordering::Relaxed);
        let reads = reader.join().unwrap().context("a read has failed")?.len();
        upgraded?;
        ensure!(reads > NODES, "only {reads} reads");
        Ok(())
    })?;
    archive.stop("gateway", Signal::TERM)?;
    archive.examine(&shell)
}

/// One node and the gateway stay old. Three deaths would have stopped the seven elders of its genesis.
#[test]
fn an_upgraded_network_seats_more_elders_by_the_roots_notice_while_it_runs() -> Result<()> {
    const GROWN: usize = 16;
    let shell = shell_with_old_program()?;
    let mut archive = Archive::found(&shell)?;
    for i in 1..GROWN {
        if i < NODES {
            archive.stop(&node(i), Signal::TERM)?;
        } else if i > NODES {
            shell.script(&format!(
                "umask 077; sectionstore steward invite --ticket ticket > invite{i}"
            ))?;
            let line =
                format!("node --dir node{i} --invite invite{i} --no-page --listen 127.0.0.1:0");
            archive.lines.insert(node(i), line);
        }
        archive.start(&shell, NEW, &node(i));
        wait_for("the node", || shell.run(&format!("node status --dir node{i}")))?;
        await_whole(&shell, OLD, NODES.max(i + 1))?;
    }

    shell.refuses("steward resize --ticket ticket --elders 4", "founded with 7 elders");
    shell.refuses("steward resize --ticket ticket --elders 44", "up to 61");
    shell.refuses("steward resize --ticket ticket --split-at 19", "at least merge-at");
    let said = shell.run("steward resize --ticket ticket")?;
    ensure!(said.contains("up to 43 elders") && said.contains("64 adults"), "{said}");
    await_seated(&shell, OLD, GROWN, 10)?;

    let sits = |i: &usize| {
        shell.json(&format!("node status --dir node{i}")).is_ok_and(|it| it["standing"] == "Elder")
    };
    wait_until("all know of their seats", || Ok((1..GROWN).filter(sits).count() == 10))?;
    for i in Vec::from_iter((1..GROWN).rev().filter(sits).take(3)) {
        archive.stop(&node(i), Signal::KILL)?;
    }
    await_whole(&shell, OLD, GROWN - 3)?;
    let link = shell.script("date | tee new | ./old put - --ticket ticket --grant grant")?;
    shell.script(&format!("curl -sSf {}/a/{link} | cmp - new", archive.url))?;
    read(&shell, &archive.url)?;
    wait_until("the old node has followed", || {
        let own: serde_json::Value = shell.script("cat node0/status.json")?.parse()?;
        Ok(own["generation"] == shell.json("status --ticket ticket")?["sections"][0]["generation"])
    })?;
    wait_for("the audit", || shell.run("audit --keep kept --from-start --ticket ticket")).map(drop)
}

/// Under the old rules, the new name would get a version 1, which the deposed elders may give too.
#[test]
fn a_re_founding_seats_only_upgraded_nodes_and_starts_under_the_new_rules() -> Result<()> {
    let shell = shell_with_old_program()?;
    let mut archive = Archive::found(&shell)?;
    let mut restart = |i, program| {
        archive.stop(&node(i), Signal::TERM)?;
        let line = archive.lines[&node(i)].replace(" --refound-after 0", "");
        archive.lines.insert(node(i), line + " --refound-after 0");
        archive.start(&shell, program, &node(i));
        wait_for("the node", || shell.script(&format!("{program} node status --dir node{i}")))
    };
    (0..NODES).try_for_each(|i| restart(i, if i < 6 { NEW } else { OLD }).map(drop))?;
    let fresh = Vec::from_iter((0..NODES).map(node)).join(" ");
    let refound = format!("steward refound / --force --yes --ticket ticket --fresh {fresh}");
    shell.refuses(&refound, "upgrade the 3 consenting nodes of an earlier release");

    restart(6, NEW)?;
    ensure!(shell.run(&refound)?.contains("with 7 adults"));
    await_whole(&shell, NEW, NODES)?;
    shell.write("later", shell.run("steward grant --name later")?);
    let put = shell.json("put file --into later/file --grant later --ticket ticket --no-wait")?;
    ensure!(put["version"] == STRIDE + 1, "{put}");
    read(&shell, &archive.url).map(drop)
}

#[test]
fn a_converted_deny_list_refuses_all_that_the_last_releases_gateway_did() -> Result<()> {
    let shell = shell_with_old_program()?;
    let mut archive = Archive::found(&shell)?;
    archive.stop("gateway", Signal::TERM)?;
    let run = |lines: &str| {
        shell
            .script(&format!("export SECTIONSTORE_TICKET=ticket SECTIONSTORE_GRANT=grant\n{lines}"))
    };
    let folders = ["open", "changed", "dropped", "remark", "withdrawn"];
    for it in folders {
        run(&format!("mkdir -p t/{it}/in; echo {it} > t/{it}/in/x"))?;
    }
    run("./old put t --into archive/t; ./old put t/changed > changed
         (cat changed; echo archive/t/withdrawn; echo archive/t/dropped) > denied")?;
    let inner = shell.json("ls archive/t/withdrawn --ticket ticket")?["entries"][0]["link"].clone();
    let inner = format!("a/{}/x", inner.as_str().context("no link")?);
    let ways = folders.map(|it| format!("c/archive/t/{it}/in/x")).into_iter().chain([inner]);
    let ask = |way| format!("curl -sLo /dev/null -w '%{{http_code}} ' {}/{way}\n", archive.url);
    let ask = String::from_iter(ways.map(ask));
    let await_statuses = |due: &str| {
        wait_for(due, || {
            let got = run(&ask)?;
            ensure!(got.trim() == due, "{got}");
            Ok(())
        })
    };
    let flags = " --deny-list denied --collection archive";
    archive.lines.entry("gateway".into()).and_modify(|line| line.push_str(flags));
    archive.start(&shell, OLD, "gateway");
    await_statuses("200 451 451 200 451 451")?;
    run("./old put file --into archive/t/changed/new
         ./old steward withdraw archive/t/withdrawn --yes
         (head -n 2 denied; echo 'archive/t/remark # by mail') > draft; mv draft denied")?;
    await_statuses("200 451 451 451 451 451")?;
    let has_kept = "grep -qa t/remark gateway-map/*.denied";
    wait_for("the old gateway's notes", || run(has_kept))?;
    archive.stop("gateway", Signal::TERM)?;

    let refusal = shell.run(&archive.lines["gateway"]).unwrap_err().to_string();
    let import = refusal.split_once("convert them with: ").context("no command")?.1.trim();
    ensure!(run(import).unwrap_err().to_string().contains("nothing is written"));
    run(&format!("{import} --anyway; ./old steward withdraw --undo 2 --yes"))?;
    archive.start(&shell, NEW, "gateway");
    await_statuses("200 451 451 451 451 451")?;
    // They are the list's doing alone.
    run("sectionstore deny list --deny-list denied | cut -d ' ' -f 2 > numbers; cp denied whole
         sectionstore deny remove $(< numbers) --deny-list denied")?;
    await_statuses("200 200 200 200 200 200")?;
    run("mv whole denied")?;
    await_statuses("200 451 451 451 451 451")
}
