//! Waiting until a local network is fit for use, by asking it as any client would.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::Params;
use sectionstore_protocol::history::Section;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Duration, Instant, sleep, timeout};

use super::roster::{Home, Node, Process, Roster, State, last_words};
use crate::console;

/// Far longer than any one step of growing takes, also on a busy laptop.
const STALL: Duration = Duration::from_secs(120);
/// Between looks at the map, each of which costs a node of every section a little work.
const INTERVAL: Duration = Duration::from_millis(200);
/// A map that takes longer is likely to be stuck on a node that has been paused.
const LOOK: Duration = Duration::from_secs(15);
const WELCOME: &str = "Hello from Sectionstore.\n";

/// Waits until these nodes are adults and their sections have the elders that they should.
/// A node that is killed or paused meanwhile is no longer waited for. Gives the sections.
pub async fn adults(home: &Home, nodes: &[Node]) -> Result<Vec<Section>> {
    let client = Client::connect(&Roster::load(home)?.ticket.parse()?, None).await?;
    let bar = console::progress("{spinner} {pos} of {len} nodes are adults {wide_bar} {elapsed}");
    bar.set_length(nodes.len() as u64);
    let mut deadline = Instant::now() + STALL;
    loop {
        // A failed look is as good as an empty map: the network may be just starting.
        let sections = timeout(LOOK, client.sections()).await.ok().and_then(Result::ok);
        let (roster, sections) = (Roster::load(home)?, sections.unwrap_or_default());
        let adults = adults_of(&sections, client.network().params());
        let nodes = nodes.iter().map(|node| &roster.nodes[node.index]);
        for node in nodes.clone() {
            check(&node.process).with_context(|| format!("node {} has failed", node.index))?;
        }
        let mut running = nodes.clone().filter(|node| node.process.state == State::Running);
        let Some(late) = running.find(|node| adults.get(&node.address) != Some(&true)) else {
            client.close().await;
            return Ok(sections);
        };
        let grown = nodes.filter(|node| adults.contains_key(&node.address)).count() as u64;
        if grown > bar.position() {
            bar.set_position(grown);
            deadline = Instant::now() + STALL;
        }
        let log = late.process.log.display();
        ensure!(Instant::now() < deadline, "node {} does not get ready: see {log}", late.index);
        sleep(INTERVAL).await;
    }
}

/// Every adult's address, and whether its section has settled. Until its handovers are done, a
/// section may have so few elders that it cannot lose one.
fn adults_of(sections: &[Section], params: &Params) -> HashMap<String, bool> {
    let mut adults = HashMap::new();
    for section in sections {
        let settled = section.due_handover(params).is_none() && section.due_split(params).is_none();
        adults.extend(section.adults().map(|(address, _)| (address.to_string(), settled)));
    }
    adults
}

fn check(process: &Process) -> Result<()> {
    ensure!(process.state != State::Failed, "{}", last_words(&process.log));
    Ok(())
}

/// Waits until every gateway has saved a small file. Gives its link, if there is a gateway.
pub async fn gateways(home: &Home) -> Result<Option<String>> {
    let (mut link, deadline) = (None, Instant::now() + STALL);
    for index in 0..Roster::load(home)?.gateways.len() {
        link = loop {
            let roster = Roster::load(home)?;
            let gateway = &roster.gateways[index];
            check(&gateway.process).context("a gateway has failed")?;
            match timeout(STALL, upload(&gateway.url, &roster.token)).await {
                Ok(Ok(link)) => break Some(link),
                _ if Instant::now() < deadline => sleep(INTERVAL).await,
                _ => bail!("a gateway takes no writes: see {}", gateway.process.log.display()),
            }
        };
    }
    Ok(link)
}

/// One fixed request to our own gateway is not worth an HTTP client in the binary.
async fn upload(url: &str, token: &str) -> Result<String> {
    let host = url.trim_start_matches("http://");
    let request = format!(
        "POST /upload HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {}\r\nConnection: close\r\n\r\n{WELCOME}",
        WELCOME.len()
    );
    let (mut stream, mut response) = (TcpStream::connect(host).await?, String::new());
    stream.write_all(request.as_bytes()).await?;
    stream.read_to_string(&mut response).await?;
    let (_, body) = response.split_once("\r\n\r\n").context("no body")?;
    let body: serde_json::Value = serde_json::from_str(body)?;
    body["address"].as_str().map(str::to_owned).context("not saved")
}
