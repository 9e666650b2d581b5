//! The gateway, as curl sees it.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::Signal;
use sectionstore_client::testing::Memory;
use sectionstore_lab::{Address, Network, wait_until};
use sectionstore_protocol::chunk::footprint;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::shell::Shell;
use crate::start;
use crate::transfer::{destroy, random};

const CHUNK: usize = 64 * 1024;
/// curl's exit code for a body that ends before its `Content-Length`.
const PARTIAL_FILE: i32 = 18;

struct Answer {
    exit: Option<i32>,
    status: String,
    headers: String,
    body: Vec<u8>,
}

struct Curl {
    shell: Shell,
    url: String,
    token: String,
}

impl Curl {
    fn at(network: &Network) -> Result<Self> {
        let dev = network.dev()?;
        let token = format!("Authorization: Bearer {}", dev.token);
        Ok(Self { shell: Shell::of(network), url: dev.gateways[0].url.clone(), token })
    }

    fn ask(&self, path: &str, options: &[&str]) -> Result<Answer> {
        let output = Command::new("curl")
            .args(["-q", "-s", "--noproxy", "*", "-D", "headers", "-w", "%{stderr}%{http_code}"])
            .args(options)
            .arg(format!("{}{path}", self.url))
            .current_dir(self.shell.path(""))
            .output()
            .context("this test needs curl")?;
        Ok(Answer {
            exit: output.status.code(),
            status: String::from_utf8(output.stderr)?,
            headers: fs::read_to_string(self.shell.path("headers"))?,
            body: output.stdout,
        })
    }

    /// Uploads `bytes`, and gives the path to read them at.
    fn upload(&self, bytes: &[u8], options: &[&str]) -> Result<String> {
        self.shell.write("upload", bytes);
        let options = [&["-H", &self.token, "--data-binary", "@upload"], options].concat();
        let saved = self.ask("/upload", &options)?;
        assert_eq!(saved.status, "201", "{}", saved.text());
        let answer: Value = serde_json::from_slice(&saved.body)?;
        Ok(format!("/a/{}", answer["address"].as_str().context("no address")?))
    }
}

impl Answer {
    fn header(&self, name: &str) -> &str {
        let value =
            self.headers.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
        value.unwrap_or_else(|| panic!("no {name} in {}", self.headers))
    }

    fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into_owned()
    }
}

#[test]
fn curl_uploads_reads_ranges_and_browses() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --chunk-kib 64");
    let (curl, bytes) = (Curl::at(&network)?, [&b"%PDF-1.7\n"[..], &random(30 * CHUNK)].concat());
    let path = curl.upload(&bytes, &[])?;
    assert_eq!(curl.upload(&bytes, &["-H", "Transfer-Encoding: chunked"])?, path);
    assert_eq!(format!("/a/{}", curl.shell.run("put upload")?), path);
    assert_eq!(curl.ask("/upload", &["--data-binary", "@upload"])?.status, "401");

    let whole = curl.ask(&path, &[])?;
    assert!(whole.status == "200" && whole.body == bytes);
    assert_eq!(whole.header("content-type"), "application/pdf");
    assert_eq!(curl.ask(&path, &["-I"])?.header("content-length"), bytes.len().to_string());
    let part = curl.ask(&path, &["-r", "65000-200000"])?;
    assert!(part.status == "206" && part.body == bytes[65000..=200_000]);
    assert_eq!(curl.ask(&path, &["-r", "9999999-"])?.status, "416");
    let cached = format!("If-None-Match: {}", whole.header("etag"));
    assert_eq!(curl.ask(&path, &["-H", &cached])?.status, "304");
    let empty = curl.ask(&curl.upload(b"", &[])?, &[])?;
    assert!(empty.status == "200" && empty.header("content-length") == "0");

    fs::create_dir_all(curl.shell.path("box/a b"))?;
    curl.shell.write("box/a b/index.html", "<h1>Hello</h1>");
    let folder = format!("/a/{}", curl.shell.run("put box")?);
    assert!(curl.ask(&format!("{folder}/"), &[])?.text().contains("href=\"a%20b/\""));
    let page = curl.ask(&format!("{folder}/a%20b/index.html"), &[])?;
    assert!(page.text() == "<h1>Hello</h1>" && page.header("content-type") == "text/html");
    assert_eq!(curl.ask(&format!("{folder}/missing"), &[])?.status, "404");

    assert_eq!(curl.ask("/healthz", &[])?.status, "200");
    assert!(curl.ask("/metrics", &[])?.text().contains("sectionstore_forks 0\n"));
    wait_until("the page", || {
        Ok(curl.ask("/network", &[])?.text().contains("Nodes</dt><dd><strong>7<"))
    })
}

#[test]
fn curl_tells_malformed_from_not_found_from_unavailable() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --chunk-kib 64 --cache-mib 0");
    let (curl, bytes) = (Curl::at(&network)?, random(2 * CHUNK));
    let [first, second] = [&bytes[..CHUNK], &bytes[CHUNK..]];
    let (path, intact, lost) =
        (curl.upload(&bytes, &[])?, curl.upload(first, &[])?, curl.upload(second, &[])?);
    assert_eq!(curl.ask(&path[..path.len() - 1], &[])?.status, "400");
    assert!(curl.ask(&path, &[])?.body == bytes);

    let chunks = BTreeSet::from([Address::of(second)]);
    network.await_copies(&chunks, 7)?;
    destroy(&network, &chunks)?;
    let cut = curl.ask(&path, &[])?;
    assert!(cut.status == "200" && cut.exit == Some(PARTIAL_FILE) && cut.body == first);
    // A chunk that was saved is never "not found", even once every copy is gone.
    assert_eq!(curl.ask(&lost, &[])?.status, "503");
    curl.shell.refuses(&format!("get {} -o lost", &lost["/a/".len()..]), "unavailable");

    let elsewhere = Memory::new(CHUNK).publisher();
    let unsaved = Runtime::new()?.block_on(elsewhere.put_stream(&b"never saved"[..]))?;
    assert_eq!(curl.ask(&format!("/a/{unsaved}"), &[])?.status, "503");
    curl.shell.refuses(&format!("get {unsaved} -o unsaved"), "no node has");

    network.nodes()?.iter().try_for_each(|node| network.kill(node))?;
    let unavailable = curl.ask(&intact, &[])?;
    assert!(
        unavailable.status == "503" && unavailable.header("retry-after").parse::<u32>().is_ok()
    );
    Ok(())
}

#[test]
fn a_gateway_that_was_killed_serves_from_its_disk_what_no_node_has() -> Result<()> {
    let network = start("--nodes 7 --elders 4 --chunk-kib 64");
    let (shell, pages) = (Shell::of(&network), [random(3 * CHUNK), random(2 * CHUNK + 1)]);
    fs::create_dir_all(shell.path("scans/book"))?;
    shell.write("scans/book/page-9.tiff", &pages[0]);
    shell.write("scans/book/page-10.tiff", &pages[1]);
    network.await_listing()?;
    let sample = network.census()?.chunks();
    let root = shell.run("put scans")?;
    let book = &crate::registers::chunks_of_records(&network)? - &sample;
    assert_eq!(book.len(), 8, "six of the pages, and two of the folders");
    network.await_copies(&book, 7)?;
    let read = |url: &str, page: usize| {
        shell.script(&format!("curl -sf -o page {url}/a/{root}/book/page-{}.tiff", 9 + page))?;
        anyhow::ensure!(fs::read(shell.path("page"))? == pages[page], "wrong bytes");
        Ok(())
    };
    let gateway = shell.spawn("gateway --listen 127.0.0.1:0 --map-dir map", "log");
    let url = gateway.says("http://")?;
    read(&url, 0)?;
    let has_read_ahead = format!("sectionstore_read_ahead_bytes_total {}\n", pages[1].len());
    let metrics = || shell.script(&format!("curl -sf {url}/metrics"));
    wait_until("the next page", || Ok(metrics()?.contains(&has_read_ahead)))?;
    destroy(&network, &book)?;
    read(&url, 1)?;
    let chunks = [CHUNK; 5].into_iter().chain([1, 1, 1]);
    // The last two stand for the folders, which take one block each.
    let room: u64 = chunks.map(|len| footprint(len as u32)).sum();
    let has_written = format!("sectionstore_disk_cache_bytes {room}\n");
    wait_until("the writes", || Ok(metrics()?.contains(&has_written)))?;
    drop(gateway);

    let gateway = shell.spawn("gateway --listen 127.0.0.1:0 --map-dir map", "log2");
    gateway.says("the cache in map/gateway-cache holds")?;
    let url = gateway.says("http://")?;
    read(&url, 0).and(read(&url, 1))
}

/// The gateway is stopped during the withdrawal, and from then on the nodes are. So it hears nothing.
#[test]
fn cut_off_gateway_serves_withdrawn() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --gateways 0");
    let (shell, nodes) = (Shell::of(&network), network.nodes()?);
    let put = |text| shell.script(&format!("echo {text} | sectionstore put -"));
    let (withdrawn, other) = (put("withdrawn")?, put("other")?);
    let status = |url: &str, link: &str| {
        shell.script(&format!("curl -s -o /dev/null -w '%{{http_code}}' {url}/a/{link}"))
    };
    let line = "gateway --listen 127.0.0.1:0 --map-dir map";
    let gateway = shell.spawn(line, "first.log");
    let url = gateway.says("http://")?;
    for link in [&withdrawn, &other] {
        wait_until("the record", || Ok(status(&url, link)? == "200"))?;
    }
    let cached = || shell.script("find map/gateway-cache -type f -size +0 | wc -l");
    wait_until("the cache on disk", || Ok(cached()?.parse::<u32>()? >= 2))?;

    gateway.signal(Signal::STOP)?;
    let steward = network.dir().join("steward");
    shell.run(&format!("steward withdraw {withdrawn} --yes --dir {}", steward.display()))?;
    let promised = Instant::now() + Duration::from_secs(20);
    nodes.iter().try_for_each(|node| network.pause(node))?;
    gateway.signal(Signal::CONT)?;
    sleep(promised - Instant::now());
    assert_ne!(status(&url, &withdrawn)?, "200", "20 s after the withdrawal");
    assert_eq!(status(&url, &other)?, "503");
    drop(gateway);

    let gateway = shell.spawn(line, "second.log");
    gateway.says("the cache in map/gateway-cache holds")?;
    let url = gateway.says("http://")?;
    assert_ne!(status(&url, &withdrawn)?, "200", "after a restart");
    nodes.iter().try_for_each(|node| network.resume(node))?;
    wait_until("the other record", || Ok(status(&url, &other)? == "200"))?;
    assert_eq!(status(&url, &withdrawn)?, "451");
    Ok(())
}

/// The node goes on answering, but would not hear of a withdrawal either.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_gateway_that_is_cut_off_with_one_node_serves_no_record() -> Result<()> {
    // With four elders, the one that is left cannot remove the others.
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, nodes) = (Shell::of(&network), network.nodes()?);
    let link = shell.script("echo record | sectionstore put -")?;
    let gateway = shell.spawn("gateway --listen 127.0.0.1:0", "log");
    let url = gateway.says("http://")?;
    let status =
        || shell.script(&format!("curl -s -o /dev/null -w '%{{http_code}}' {url}/a/{link}"));
    wait_until("the record", || Ok(status()? == "200"))?;
    nodes[1..].iter().try_for_each(|node| network.kill(node))?;
    // The node gives up after 20 s, and the gateway 20 s after that. The rest is for a busy machine.
    sleep(Duration::from_secs(50));
    assert_eq!(status()?, "503");
    Ok(())
}

#[test]
fn a_gateway_whose_grant_is_revoked_does_not_say_to_try_again() -> Result<()> {
    let network = start("--nodes 6 --elders 4");
    let (curl, dev) = (Curl::at(&network)?, network.dev()?);
    curl.upload(b"before", &[])?;
    let steward = network.dir().join("steward");
    curl.shell.run(&format!("steward revoke {} --yes --dir {}", dev.grant, steward.display()))?;
    let post = || curl.ask("/upload", &["-H", &curl.token, "--data-binary", "after"]);
    wait_until("a refusal", || Ok(post()?.status != "201"))?;
    let refusal = post()?;
    assert_eq!(refusal.status, "403", "{}", refusal.text());
    assert!(refusal.text().contains("revoked") && !refusal.headers.contains("retry-after"));
    Ok(())
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn the_page_does_not_say_sound_while_the_copies_of_dead_nodes_are_missing() -> Result<()> {
    let network = start("--nodes 14 --elders 7 --spares 6");
    let (curl, (_, chunks)) = (Curl::at(&network)?, network.fill(20, CHUNK as u64, 11)?);
    let is_sound =
        || Ok::<_, anyhow::Error>(curl.ask("/network", &[])?.text().contains("badge sound"));
    wait_until("a sound section", is_sound)?;
    let nodes = network.nodes()?;
    let (alive, dead) = nodes.split_at(12);
    dead.iter().try_for_each(|node| network.kill(node))?;
    wait_until("the loss to show", || Ok(!is_sound()?))?;
    wait_until("a sound section again", is_sound)?;
    let census = network.census()?;
    for chunk in &chunks {
        let copies = alive.iter().filter(|node| census.has(&node.address, chunk)).count();
        assert!(copies >= 11, "{chunk} has {copies} copies");
    }
    Ok(())
}
