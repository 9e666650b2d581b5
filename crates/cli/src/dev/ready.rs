//! Growing a local network, and waiting until it is fit for use: by its nodes' own word, and then as any client sees it.

use std::collections::HashSet;

use anyhow::{Context, Result, bail, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::Params;
use sectionstore_protocol::history::Section;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Duration, Instant, sleep, timeout};

use super::control::{self, ControlRequest};
use super::roster::{NetworkDir, NodeProcess, Process, ProcessState, Roster, last_words};
use super::sample;
use crate::console;
use crate::limits::LimitFlags;

/// Far longer than any one step of growing takes, also on a busy laptop.
pub const STALL: Duration = Duration::from_secs(120);
/// Nodes that may be joining at once. All share one machine, and their handshakes can starve it: with
/// 256 at a time, a busy one never got to 1,000 nodes.
const JOINERS: usize = 48;
/// Between looks at the map, each of which costs a node of every section a little work.
pub const INTERVAL: Duration = Duration::from_millis(100);
/// A map that takes longer is likely to be stuck on a node that has been paused.
const LOOK: Duration = Duration::from_secs(15);
const WELCOME: &str = "Hello from Sectionstore.\n";

/// Waits until `nodes` take themselves for adults, and adds more until there are `total`.
/// A node that is killed or paused meanwhile is no longer waited for.
pub async fn grow(home: &NetworkDir, nodes: &mut Vec<NodeProcess>, total: usize) -> Result<()> {
    let bar = console::progress("{spinner} {pos} of {len} nodes are adults {wide_bar} {elapsed}");
    bar.set_length(nodes.len().max(total) as u64);
    let mut waiting = nodes.clone();
    let mut deadline = Instant::now() + STALL;
    while let Some(late) = waiting.first() {
        pause(late, deadline).await?;
        let before = waiting.len();
        waiting = running(home, &waiting)?;
        waiting.retain(|node| node.as_adult().is_none());
        if waiting.len() < before {
            deadline = Instant::now() + STALL;
        }
        let adults = nodes.len() - waiting.len();
        bar.set_position(adults as u64);

        let room = if adults == 0 { 0 } else { JOINERS.saturating_sub(waiting.len()) };
        let count = room.min(total.saturating_sub(nodes.len()));
        if count > 0 {
            let request = ControlRequest::Add { count, zone: None, limits: LimitFlags::default() };
            let added = control::ask(home, &request).await?;
            waiting.extend_from_slice(&added);
            nodes.extend(added);
        }
    }
    Ok(())
}

/// Waits until the verified map has `nodes` as adults, in sections that have the elders that they
/// should. Gives the sections.
pub async fn settle(home: &NetworkDir, nodes: &[NodeProcess]) -> Result<Vec<Section>> {
    let deadline = Instant::now() + STALL;
    let client = Client::connect(&Roster::load(home)?.ticket.parse()?, None).await?;
    loop {
        // A failed look is as good as an empty map: there will be another.
        let sections = timeout(LOOK, client.sections()).await.ok().and_then(Result::ok);
        let sections = sections.unwrap_or_default();
        let settled = settled_adults(&sections, client.network().params());
        match running(home, nodes)?.iter().find(|node| !settled.contains(&node.address)) {
            Some(late) => pause(late, deadline).await?,
            None => {
                client.close().await;
                return Ok(sections);
            }
        }
    }
}

/// Those of `nodes` that run now. It is an error if one has failed.
fn running(home: &NetworkDir, nodes: &[NodeProcess]) -> Result<Vec<NodeProcess>> {
    let roster = Roster::load(home)?;
    let nodes = nodes.iter().filter_map(|node| roster.nodes.get(node.index));
    for node in nodes.clone() {
        check(&node.process).with_context(|| format!("node {} has failed", node.index))?;
    }
    Ok(nodes.filter(|node| node.process.state == ProcessState::Running).cloned().collect())
}

async fn pause(late: &NodeProcess, deadline: Instant) -> Result<()> {
    let log = late.process.log.display();
    ensure!(Instant::now() < deadline, "node {} does not get ready: see {log}", late.index);
    sleep(INTERVAL).await;
    Ok(())
}

/// Until its handovers are done, a section may have so few elders that it cannot lose one.
fn settled_adults(sections: &[Section], params: &Params) -> HashSet<String> {
    (sections.iter())
        .filter(|s| s.due_handover(params).is_none() && s.due_split(params).is_none())
        .flat_map(|section| section.adults().map(|(address, _)| address.to_string()))
        .collect()
}

fn check(process: &Process) -> Result<()> {
    ensure!(process.state != ProcessState::Failed, "{}", last_words(&process.log));
    Ok(())
}

/// Waits until every gateway has saved a small file, serves the sample as its newest version, and has indexed it.
pub async fn gateways(home: &NetworkDir) -> Result<()> {
    let deadline = Instant::now() + STALL;
    for index in 0..Roster::load(home)?.gateways.len() {
        loop {
            let roster = Roster::load(home)?;
            let gateway = &roster.gateways[index];
            check(&gateway.process).context("a gateway has failed")?;
            match timeout(STALL, try_out(&gateway.url, &roster)).await {
                Ok(Ok(())) => break,
                _ if Instant::now() < deadline => sleep(INTERVAL).await,
                _ => bail!("a gateway takes no writes: see {}", gateway.process.log.display()),
            }
        }
    }
    Ok(())
}

async fn try_out(url: &str, Roster { token, settings, .. }: &Roster) -> Result<()> {
    ask(url, &format!("HEAD /c/{}/", sample::NAME), token, 200).await?;
    // A search waits for the index. A gateway without a cache reads nothing before a reader asks.
    if settings.cache_mib != Some(0) {
        ask(url, &format!("HEAD /c/{}/?search=quay", sample::NAME), token, 200).await?;
    }
    ask(url, "POST /upload", token, 201).await
}

/// Three fixed requests to our own gateway are not worth an HTTP client in the binary.
async fn ask(url: &str, line: &str, token: &str, status: u16) -> Result<()> {
    let host = url.trim_start_matches("http://");
    let body = if line.starts_with("POST") { WELCOME } else { "" };
    let request = format!(
        "{line} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {}\r\nConnection: close\r\n\r\n{body}",
        body.len()
    );
    let (mut stream, mut response) = (TcpStream::connect(host).await?, String::new());
    stream.write_all(request.as_bytes()).await?;
    stream.read_to_string(&mut response).await?;
    ensure!(response.starts_with(&format!("HTTP/1.1 {status}")), "not ready");
    Ok(())
}
