//! A node's local page, asked by hand. `system/own_page.rs` has it in a browser.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::process::Signal;
use sectionstore_lab::{Network, Node, wait_for, wait_until};
use sectionstore_node::{Limit, Rest, Status, is_paused};
use sectionstore_protocol::node::Standing;

use crate::allowance::{await_status, is_adult};
use crate::shell::{Shell, free_port, is_private};
use crate::start;

#[derive(Debug, PartialEq)]
struct Page {
    host: String,
    secret: String,
}

impl Page {
    fn of(shell: &Shell, dir: &Path) -> Result<Self> {
        let url =
            wait_for("the page", || shell.run(&format!("node page --dir {}", dir.display())))?;
        let mut parts = url.split('/').skip(2).map(str::to_owned);
        let (host, secret) = parts.next().zip(parts.next()).context("no address")?;
        Ok(Self { host, secret })
    }

    /// The whole answer.
    fn send(&self, line: &str, headers: &str, form: &str) -> Result<String> {
        let (mut stream, mut answer) = (TcpStream::connect(&self.host)?, String::new());
        let body = format!(
            "Content-Type: application/x-www-form-urlencoded\r\nContent-Length: {}",
            form.len()
        );
        stream.write_all(
            format!("{line} HTTP/1.1\r\n{headers}\r\n{body}\r\n\r\n{form}").as_bytes(),
        )?;
        stream.read_to_string(&mut answer)?;
        Ok(answer)
    }

    fn shows(&self, text: &str) -> Result<()> {
        let (line, host) = (format!("GET /{}/", self.secret), format!("Host: {}", self.host));
        wait_for(text, || {
            let page = self.send(&line, &host, "")?;
            page.contains(text).then_some(()).context(page)
        })
    }

    fn post(&self, action: &str, form: &str) -> Result<String> {
        let headers = format!("Host: {0}\r\nOrigin: http://{0}", self.host);
        self.send(&format!("POST /{}/{action}", self.secret), &headers, form)
    }
}

/// The system may give a port of its own choosing to another test while the node is paused.
fn move_to_a_free_port(network: &Network, index: usize) -> Result<Node> {
    let node = network.nodes()?.remove(index);
    network.kill(&node)?;
    wait_until("its end", || Ok(network.dev()?.nodes[index].state == "killed"))?;
    let line = format!("node --dir {} --listen 127.0.0.1:{}", node.dir.display(), free_port());
    Shell::new().spawn(&line, "log").says("driver: starting")?;
    network.restart(&[node])?;
    let node = network.nodes()?.remove(index);
    await_status(&node, "its start", is_adult).map(|_| node)
}

#[test]
fn the_page_changes_limits_pauses_and_leaves_all_in_one_process() -> Result<()> {
    let (network, shell) = (start("--nodes 7 --elders 4"), Shell::new());
    let (_, chunks) = network.fill(2, 1 << 20, 7)?;
    let node = move_to_a_free_port(&network, 2)?;
    let (page, sockets) = (Page::of(&shell, &node.dir)?, Status::read(&node.dir)?.sockets);
    page.shows("All is well")?;

    for slip in ["500", "1+MB", "%3Cscript%3E"] {
        let answer = page.post("limits", &format!("capacity=1GB&monthly-traffic={slip}"))?;
        assert!(answer.contains(" 400 ") && answer.contains("Nothing was changed"), "{answer}");
        assert!(!answer.contains("<script") && Limit::Capacity.get(&node.dir)?.is_none());
    }
    page.post("limits", "capacity=2+GB&monthly-traffic=700GB&upload-limit=8Mbit&download-limit=")?;
    page.shows("of 2.0 GB")?;
    page.shows("of 700.0 GB")?;
    await_status(&node, "its new rate", |it| it.rates == [Some(1_000_000), None] && is_adult(it))?;

    page.post("pause", "")?;
    page.shows("The node is paused")?;
    shell.refuses(&format!("node --dir {}", node.dir.display()), "another");
    let is_member = || Ok::<_, anyhow::Error>(network.map()?.adults().contains(&node.address));
    wait_until("its section to miss it", || Ok(!is_member()?))?;
    page.post("resume", "")?;
    assert_eq!(await_status(&node, "its return", is_adult)?.sockets, sockets);
    page.shows("All is well")?;

    // One that is paused comes back to hand its chunks over.
    page.post("pause", "")?;
    page.shows("The node is paused")?;
    assert!(page.post("leave", "")?.contains("The node is leaving"));
    await_status(&node, "its leave", |status| status.standing == Standing::Left)?;
    wait_until("its end", || Ok(TcpStream::connect(&page.host).is_err()))?;
    assert!(!is_member()?);
    network.await_copies(&chunks, 6)
}

#[test]
fn a_pause_and_the_pages_address_outlast_a_restart() -> Result<()> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    let (dir, node) = (shell.path("founder"), shell.spawn("node --dir founder", "log"));
    let page = Page::of(&shell, &dir)?;
    shell.run("node pause --dir founder")?;
    page.shows("The node is paused")?;
    assert!(node.end(Signal::TERM)?.success());
    shell.refuses("node page --dir founder", "no node runs");

    let node = shell.spawn("node --dir founder", "log");
    page.shows("The node is paused")?;
    assert_eq!(Status::read(&dir)?.rest, Some(Rest::Paused));
    shell.run("node resume --dir founder")?;
    page.shows("an elder")?;
    assert_eq!(node.count(&page.secret), 0);
    drop(node);

    let _squatter = std::net::TcpListener::bind(&page.host)?;
    let node = shell.spawn("node --dir founder", "log");
    node.says("node page")?;
    assert_ne!(Page::of(&shell, &dir)?.secret, page.secret);
    Ok(())
}

#[test]
fn other_sites_and_other_users_can_neither_read_the_page_nor_control_the_node() -> Result<()> {
    let shell = Shell::new();
    shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    let (dir, _node) = (shell.path("founder"), shell.spawn("node --dir founder", "log"));
    let page = Page::of(&shell, &dir)?;
    let (Page { host, secret }, port) = (&page, page.host.split_once(':').unwrap().1);
    assert!(is_private(&dir.join("page")));
    assert!(TcpStream::connect(format!("127.0.0.2:{port}")).is_err());

    // Each of these has all but one thing right.
    let ours = format!("Host: {host}\r\nOrigin: http://{host}");
    let rebound = |name| format!("Host: {name}:{port}\r\nOrigin: http://{name}:{port}");
    for (secret, headers) in [
        (&*"0".repeat(32), ours.clone()),
        (&secret[..31], ours.clone()),
        ("", ours.clone()),
        (secret, rebound("evil.example")),
        (secret, rebound("127.0.0.1.evil.example")),
        (secret, "Host: 127.0.0.1:1\r\nOrigin: http://127.0.0.1:1".into()),
        (secret, format!("Host: {host}\r\nOrigin: http://evil.example")),
        (secret, format!("Host: {host}\r\nOrigin: http://127.0.0.1:1")),
        (secret, format!("Host: {host}\r\nOrigin: null")),
        (secret, format!("{ours}\r\nSec-Fetch-Site: cross-site")),
        (secret, format!("{ours}\r\nSec-Fetch-Site: same-site")),
    ] {
        for (method, path) in [("GET", ""), ("POST", "pause"), ("POST", "limits"), ("OPTIONS", "")]
        {
            let answer =
                page.send(&format!("{method} /{secret}/{path}"), &headers, "capacity=1GB")?;
            assert!(answer.starts_with("HTTP/1.1 403"), "{headers}: {answer}");
            assert!(!answer.contains("access-control") && !answer.contains(&page.secret));
        }
    }
    let plain = format!("Host: {host}");
    assert!(page.send(&format!("POST /{secret}/pause"), &plain, "")?.starts_with("HTTP/1.1 403"));
    assert!(page.send(&format!("GET /{secret}/pause"), &plain, "")?.starts_with("HTTP/1.1 405"));
    assert!(!is_paused(&dir) && Limit::Capacity.get(&dir)?.is_none());

    page.shows("frame-ancestors 'none'")?;
    page.send(&format!("POST /{secret}/pause"), &rebound("localhost"), "")?;
    assert!(is_paused(&dir));
    Ok(())
}
