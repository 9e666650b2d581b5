//! The archive's staff follow `docs/staff.md`, each command on the machine that it names.

use std::time::Instant;

use anyhow::{Context, Result};
use rustix::process::Signal;
use sectionstore_lab::{wait_for, wait_for_repair, wait_until};
use sectionstore_protocol::Ticket;
use serde_json::Value;

use crate::guide::Guide;
use crate::internet::{Internet, Machine, Nat};
use crate::shell::{Shell, free_port};
use crate::village::Host;

/// With the founder, seven elders and one more: five adults are left when the quorum is lost.
const VOLUNTEERS: usize = 7;
/// In place of an hour.
const IMPATIENT: &str = "SECTIONSTORE_NODE_REFOUND_AFTER=5";

#[test]
fn the_guide_leads_from_nothing_to_an_archive_and_through_a_lost_quorum() -> Result<()> {
    let (internet, mut guide) = (Internet::new()?, Guide::open("docs/staff.md"));
    let (office, first, relay) =
        (internet.home(Nat::Preserving)?, internet.server()?, internet.server()?);
    guide.fill("192.0.2.7", first.ip);
    guide.fill("192.0.2.8", relay.ip);
    let server = internet.server()?;
    guide.fill("archive.example:80", format!("{}:80", server.ip));
    for part in ["steward init", "mv steward.root-key", "tar -czf", "mkdir trial"] {
        office.run(&guide.take(part))?;
    }

    send(&office, "mv founder", &first)?;
    first.run(&guide.take("node vouch"))?;
    let found = format!("{IMPATIENT} {}", guide.take("--dir founder"));
    let mut nodes = vec![Host { job: first.spawn(&found, "log"), machine: first }];
    send(&office, "cp ticket", &relay)?;
    let relaying = relay.spawn(&guide.take("sectionstore relay"), "log");
    guide.fill("RELAY", relaying.says("relay1")?);
    office.run(&guide.take("steward relays"))?;
    office.run(&guide.take("status"))?;

    office.run(&guide.take("--count 100"))?;
    let join = format!("{IMPATIENT} {}", guide.take("INVITE"));
    for invite in office.run("cat invites")?.lines().take(VOLUNTEERS) {
        let machine = internet.home(Nat::Preserving)?;
        nodes.push(Host { job: machine.spawn(&join.replace("INVITE", invite), "log"), machine });
    }
    nodes[1..].iter().try_for_each(|node| node.await_adult().map(drop))?;
    let early = "date > early; sectionstore put early --ticket ticket --grant $(sectionstore steward grant)";
    assert!(office.run(early).unwrap_err().to_string().contains("steward clear-alarm"));
    office.run(&guide.take("clear-alarm"))?;
    office.run(&guide.take("--fresh-ticket"))?;
    office.run(&guide.take("invite --ticket"))?;

    office.run("mkdir scans; head -c 3000000 /dev/urandom > scans/page; date > scans/private")?;
    office.run(&guide.take("steward grant"))?;
    let (put, audit) = (guide.take("put scans"), guide.take("audit"));
    office.run(&put)?;
    wait_for("every copy", || office.run(&audit))?;
    office.run(&guide.take("sha256sum"))?;
    guide.fill("LINK", office.run("cat link")?);
    serve_behind_https(&mut guide, &office, &server)?;
    crate::second_year::follow(&mut guide, &office)?;

    take_keys_back(&mut guide, &office)?;

    assert!(office.run(&guide.take("--version"))?.contains("protocol"));
    let (seated, Host { job, machine }) = (seven_elders(&office)?, nodes.pop().unwrap());
    assert!(job.end(Signal::TERM)?.success());
    let again = format!("{IMPATIENT} sectionstore node --dir node");
    nodes.push(Host { job: machine.spawn(&again, "log"), machine });
    nodes[VOLUNTEERS].await_adult()?;

    let refound = guide.take("refound");
    assert!(office.run(&refound).is_err(), "it has a quorum");
    kill_three_elders(&office, &seated, &mut nodes)?;
    wait_for("the adults' consent", || office.run(&refound))?;
    let refounded = Instant::now();
    office.run("date > scans/new")?;
    wait_for("writes to resume", || office.run(&put))?;
    wait_for_repair("every copy", refounded, || office.run(&audit))?;
    guide.finish();
    Ok(())
}

/// All that follows in the test then runs on invites and a grant of the old key.
fn take_keys_back(guide: &mut Guide, office: &Machine) -> Result<()> {
    let lost = office.run(&guide.take("--label Ada"))?;
    assert!(office.run(&guide.take("ledger Ada"))?.starts_with("invite"));
    assert_ne!(office.run(&guide.take("reissue"))?, lost);
    office.run("umask 077; sectionstore steward grant > stolen-grant")?;
    office.run(&guide.take("steward revoke"))?;
    let said = office.run(&format!("{{ {}; }} 2>&1", guide.take("replace-key")))?;
    assert!(said.contains(", 0 are not among those"), "{said}");
    office.run(&guide.take("replace-key")).map(drop)
}

/// `copy` is `cp FILE` or `mv FILE`.
fn send(from: &Machine, copy: &str, to: &Machine) -> Result<()> {
    from.run(&format!("{copy} {}", to.shell.path("").display())).map(drop)
}

fn serve_behind_https(guide: &mut Guide, office: &Machine, server: &Machine) -> Result<()> {
    send(office, "cp ticket grant", server)?;
    server.shell.write("sectionstore.toml", guide.fenced("toml"));
    server.run(&guide.take("touch"))?;
    server.run(&guide.take("openssl rand"))?;
    let gateway = server.spawn(&guide.take("gateway --config"), "log");
    gateway.says("http://")?;

    let here = server.shell.path("").display().to_string();
    guide.fill("/etc/ssl/archive/", &here);
    // Many staff turn this on.
    let site = guide.fenced("nginx").replace("listen 443 ssl;", "listen 443 ssl http2;");
    server
        .shell
        .write("nginx.conf", format!("pid pid; events {{}} http {{ access_log off; {site} }}"));
    server.run(
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=archive.example \
         -keyout privkey.pem -out fullchain.pem",
    )?;
    let nginx =
        format!("nginx -p {here} -c nginx.conf -e stderr -g 'daemon off; master_process off;'");
    let _nginx = server.spawn(&nginx, "nginx.log");
    send(server, "cp fullchain.pem", office)?;
    office.shell.write(
        ".curlrc",
        format!("cacert fullchain.pem\nresolve archive.example:443:{}", server.ip),
    );

    let list = guide.take("curl");
    wait_until("the listing", || {
        Ok(office.run(&list).is_ok_and(|page| page.contains(">private<")))
    })?;
    office.run(&format!("{list}page | cmp - scans/page"))?;
    office.run(&format!("{list}private"))?;
    // A browser asks for all images of a page at once. A stopped gateway makes sure that the requests overlap.
    gateway.signal(Signal::STOP)?;
    let images = "curl -s --http2 --parallel --parallel-max 100 --max-time 3 -o 'image-#1' -w '%{http_code}\\n'";
    let answers = office.run(&format!(
        "{images} 'https://archive.example/c/archive/page?[1-100]' | sort -u || true"
    ));
    gateway.signal(Signal::CONT)?;
    assert_eq!(answers?, "000", "nginx has refused none");

    let mut aged: Ticket = office.run("cat ticket")?.parse()?;
    // No node has this key, so only the contact can show the way.
    aged.peers.truncate(1);
    aged.peers[0].key = aged.genesis.root;
    office.run(&format!("sectionstore status --ticket {aged} --map-dir blank"))?;

    send(server, "cp token", office)?;
    let saved: Value = serde_json::from_str(&office.run(&guide.take("/upload"))?)?;
    let link = saved["address"].as_str().context("no address")?;
    office.run(&format!("curl -f https://archive.example/a/{link} | cmp - scans/page"))?;
    let status = |options: &str, path: &str| {
        let url = format!("https://archive.example{path}");
        office
            .run(&format!("curl -s -o /dev/null -w '%{{http_code}}' --path-as-is {options} {url}"))
    };
    for path in ["/metrics", "/metrics?x", "//metrics", "/%6detrics"] {
        assert_eq!(status("", path)?, "403", "{path}");
    }
    server.run("curl -f http://127.0.0.1:8080/metrics")?;
    let guess = "-d x -H 'Authorization: Bearer guess' -H 'X-Forwarded-For: 192.0.2.99'";
    assert_eq!(status(guess, "/upload")?, "401");
    let logged = gateway.says("wrong token")?;
    assert!(!logged.contains("127.0.0.1") && !logged.contains("192.0.2.99"), "{logged}");

    assert!(server.run(&guide.take("deny add"))?.contains("covers 1 file and 1 chunk."));
    let refusal = || office.run(&format!("{list}private")).err().map(|error| error.to_string());
    wait_until("451", || Ok(refusal().is_some_and(|error| error.contains("error: 451"))))?;

    let unit = concat!(env!("CARGO_MANIFEST_DIR"), "/../../dist/sectionstore@.service");
    let here = "s|/usr/local/bin/sectionstore|$(command -v sectionstore)|";
    let verify = "systemd-analyze verify ./sectionstore@gateway.service 2>&1";
    assert_eq!(
        server.run(&format!("sed \"{here}\" {unit} > sectionstore@gateway.service; {verify}"))?,
        ""
    );
    Ok(())
}

fn seven_elders(office: &Machine) -> Result<Vec<Value>> {
    wait_for("seven elders", || {
        let map: Value =
            serde_json::from_str(&office.run("sectionstore status --ticket ticket --json")?)?;
        let elders = map["sections"][0]["elders"].as_array().cloned();
        elders.filter(|elders| elders.len() == 7).context("there are fewer")
    })
}

/// They were `seated` before a node's restart too. One that has stood in for it may be about to give way.
fn kill_three_elders(office: &Machine, seated: &[Value], nodes: &mut Vec<Host>) -> Result<()> {
    let mut elders = seven_elders(office)?;
    elders.retain(|elder| seated.contains(elder));
    let is_doomed = |node: &Host| node.status().is_ok_and(|s| elders[..4].contains(&s["address"]));
    let doomed = Vec::from_iter((1..nodes.len()).rev().filter(|index| is_doomed(&nodes[*index])));
    doomed.into_iter().take(3).for_each(|index| drop(nodes.remove(index)));
    Ok(())
}

/// A rename survives a loss of power only once its folder is synced.
#[test]
fn the_stewards_folder_is_synced_after_each_file_that_is_replaced() -> Result<()> {
    let shell = Shell::new();
    shell.run("steward init --address 127.0.0.1:9")?;
    let trace = "strace -f -y -o trace -e trace=fsync,rename,renameat,renameat2";
    shell.script(&format!("{trace} sectionstore steward replace-key steward --yes"))?;
    let calls = shell.script("grep -E 'rename|fsync' trace")?;
    let calls = Vec::from_iter(calls.lines().chain([""]));
    let mut renames = Vec::from_iter(calls.windows(2).filter(|pair| pair[0].contains("rename")));
    assert_eq!(renames.len(), 5, "{calls:#?}");
    // The last is the root key's note, beside the folder.
    let home = format!("<{}>", shell.path("").canonicalize()?.display());
    assert!(renames.remove(4)[1].contains(&home), "{calls:#?}");
    assert!(renames.iter().all(|pair| pair[1].contains("/steward>")), "{calls:#?}");
    Ok(())
}

/// macOS and Windows fail to accept a connection that a stranger has already reset. Linux is made to here.
#[test]
fn aborted_connections_do_not_silence_a_stable_contact() -> Result<()> {
    let (shell, address) = (Shell::new(), format!("127.0.0.1:{}", free_port()));
    shell.run(&format!("steward init --address {address}"))?;
    let aborts = "-e trace=accept4 -e inject=accept4:error=ECONNABORTED:when=1..10";
    let node = format!("sectionstore node --dir founder --listen {address} --stable-contact");
    let line = format!("exec strace -D -f -o calls {aborts} {node} --no-page");
    let _node = shell.start(shell.bash(&line), "log");
    wait_for("its port", || Ok(std::net::TcpStream::connect(&address)?))?;
    // Five seconds for each of those would be fifty.
    shell.script(&format!("curl -s -m 30 -o /dev/null http://{address}/"))?;
    shell.script("grep -q INJECTED calls").map(drop)
}

#[test]
fn systemd_takes_the_units_for_checkpoints_and_audits_and_their_commands_work() -> Result<()> {
    let network =
        sectionstore_lab::Network::start(crate::BINARY, "--nodes 5 --elders 4 --gateways 0")?;
    let (shell, dev) = (Shell::new(), network.dir().display());
    let dist = concat!(env!("CARGO_MANIFEST_DIR"), "/../../dist");
    let said = shell.script(&format!(
        "cp {dist}/sectionstore-{{audit,checkpoint}}.* .
         sed -i \"s|/usr/local/bin/sectionstore|$(command -v sectionstore)|\" *.service
         systemd-analyze verify ./*.service ./*.timer 2>&1
         mkdir sectionstore-checkpoint; cp {dev}/dev.json ticket; install -m 440 {dev}/steward/service-key key"
    ))?;
    assert_eq!(said, "");
    let commands = |unit| {
        let edits = "s/%[dt]/./g; s/^ExecStartPre=//p; s/^ExecStart=/exec /p";
        shell.script(&format!("sed -n '{edits}' sectionstore-{unit}.service"))
    };
    shell.script(&commands("audit")?)?;
    assert!(shell.path("histories").read_dir()?.next().is_some());
    let signer = shell.start(shell.bash(&commands("checkpoint")?), "log");
    signer.says("Signed checkpoint").map(drop)
}
