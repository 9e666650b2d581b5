//! Strangers who flood real processes.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use iroh::dns::DnsResolver;
use iroh::endpoint::{NetReportConfig, presets};
use iroh::{Endpoint, EndpointAddr, EndpointId};
use sectionstore_lab::figures::Flood;
use sectionstore_lab::wait_until;
use sectionstore_net::{Config, Incoming, Transport};
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::history::{Batch, Certified, Change, Entry, Header, Section};
use sectionstore_protocol::io::{CallId, NetOp};
use sectionstore_protocol::release::PROTOCOL;
use sectionstore_protocol::wire::{Call, Priority, Reply, Request, Response};
use sectionstore_protocol::{Address, Grant, Hash, Network, Peer, PublicKey, Reach, Ticket, codec};

use crate::shell::Shell;
use crate::start;

#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_flood_removes_no_node_stops_no_read_and_takes_bounded_memory() {
    let flood = Flood { dev: "--nodes 7 --elders 4".into(), seconds: 25, strangers: 4, slow: 200 };
    let figures = flood.measure(&start(&flood.dev)).unwrap();
    for process in ["node_peak_mib", "gateway_peak_mib"] {
        assert!(figures[process].as_f64().unwrap() < 256.0, "{figures}");
    }
}

#[test]
fn short_reads_at_every_keeper_do_not_stop_get_under_an_upload_limit() -> Result<()> {
    // Each of the seven nodes keeps the one chunk.
    let network = start("--nodes 7 --elders 4 --upload-limit 20Mbit");
    let (records, chunks) = network.fill(1, 1 << 20, 7)?;
    let chunk: Address = chunks.first().context("no chunk")?.to_string().parse()?;
    let genesis = network.dev()?.ticket.parse::<Ticket>()?.genesis;
    let (strangers, mut counts) = (tokio::runtime::Runtime::new()?, Vec::new());
    for node in network.nodes()? {
        let keeper = peer_of(&node.status()?)?;
        // The stranger has the reader's own IP address, which is the harder case.
        let config = Config::client(Network::new(genesis.clone())?, [7; 32].into(), &[]);
        let config = Config { listen: (Ipv4Addr::LOCALHOST, 0).into(), ..config };
        let served = Arc::new(AtomicUsize::new(0));
        counts.push(served.clone());
        strangers.spawn(keep_reading(config, keeper, chunk, served));
    }
    let await_floods = || {
        counts.iter().for_each(|served| served.store(0, Relaxed));
        wait_until("a flood at each", || Ok(counts.iter().all(|served| served.load(Relaxed) > 100)))
    };
    let (shell, record) = (Shell::of(&network), &records[0]);
    await_floods()?;
    for round in 0..10 {
        shell.run(&format!("get {} -o {round}", record.link))?;
        assert!(std::fs::read(shell.path(&round.to_string()))? == record.content.bytes());
    }
    await_floods()
}

// Only Linux gives loopback more than one address.
#[cfg(target_os = "linux")]
#[test]
fn slow_readers_from_many_sources_at_every_keeper_do_not_stop_get() -> Result<()> {
    // Each of the five nodes keeps the one chunk.
    let network = start("--nodes 5 --elders 4");
    let (records, chunks) = network.fill(1, 1 << 20, 5)?;
    let address: Address = chunks.first().context("no chunk")?.to_string().parse()?;
    let archive = Network::new(network.dev()?.ticket.parse::<Ticket>()?.genesis)?;
    let (nodes, strangers) = (network.nodes()?, tokio::runtime::Runtime::new()?);
    let keepers = nodes.iter().map(|node| peer_of(&node.status()?)).collect::<Result<Vec<_>>>()?;
    for host in 1..=40 {
        let config =
            Config::node(archive.clone(), [host; 32].into(), ([127, 0, 1, host], 0).into());
        let (config, keepers) = (Config { download: Some(5000), ..config }, keepers.clone());
        strangers.spawn(async move {
            let mut stranger = Transport::bind(config).await.unwrap();
            let request = Request::Read { address, range: None };
            let ask = |keeper: u64| NetOp::Call {
                id: CallId(keeper),
                to: keepers[keeper as usize].clone(),
                call: Call { known: Default::default(), request: request.clone() },
                timeout: Duration::from_secs(600),
            };
            (0..keepers.len() as u64).for_each(|keeper| stranger.execute(ask(keeper)));
            loop {
                if let Incoming::Result(id, _) = stranger.next().await {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    stranger.execute(ask(id.0));
                }
            }
        });
    }
    for node in &nodes {
        wait_until("a full node", || Ok(node.status()?["net"]["refused"].as_u64() > Some(0)))?;
    }
    let (shell, record) = (Shell::of(&network), &records[0]);
    for round in 0..3 {
        shell.run(&format!("get {} -o {round}", record.link))?;
        assert!(std::fs::read(shell.path(&round.to_string()))? == record.content.bytes());
    }
    Ok(())
}

#[cfg(target_os = "linux")]
#[test]
fn slow_writers_from_many_sources_at_every_node_do_not_stop_put() -> Result<()> {
    let network = start("--nodes 5 --elders 4");
    let archive = Network::new(network.dev()?.ticket.parse::<Ticket>()?.genesis)?;
    // It stands for a stamp that the strangers have copied.
    let (address, grant) = (Address([0; 32]), network.dev()?.grant.parse::<Grant>()?);
    let chunk =
        Some(Chunk { stamp: grant.stamp(&archive, address), bytes: vec![0; 1 << 20].into() });
    let request = Request::Write { address, nonce: Hash([0; 32]), chunk };
    let (nodes, strangers) = (network.nodes()?, tokio::runtime::Runtime::new()?);
    let peers = nodes.iter().map(|node| peer_of(&node.status()?)).collect::<Result<Vec<_>>>()?;
    for (host, to) in (1..=20).flat_map(|host| peers.iter().map(move |to| (host, to.clone()))) {
        let config =
            Config::node(archive.clone(), [host; 32].into(), ([127, 0, 1, host], 0).into());
        let call = Call { known: Default::default(), request: request.clone() };
        let upload = NetOp::Call { id: CallId(0), to, call, timeout: Duration::from_secs(600) };
        strangers.spawn(async move {
            let config = Config { upload: Some(4000), ..config };
            let mut stranger = Transport::bind(config).await.unwrap();
            loop {
                stranger.execute(upload.clone());
                stranger.next().await;
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
    }
    for node in &nodes {
        wait_until("a full node", || Ok(node.status()?["net"]["refused"].as_u64() > Some(0)))?;
    }
    let (shell, scan) = (Shell::of(&network), "a scan ".repeat(400_000));
    shell.write("scan", &scan);
    shell.run(&format!("get {} -o back", shell.run("put scan")?))?;
    assert!(std::fs::read(shell.path("back"))? == scan.as_bytes());
    Ok(())
}

/// The node that has this `status`.
fn peer_of(status: &serde_json::Value) -> Result<Peer> {
    let sockets = serde_json::from_value(status["sockets"].clone())?;
    let key = status["key"].as_str().context("no key")?.parse()?;
    Ok(Peer { key, reach: Reach { sockets, relay: None }.into() })
}

/// Keeps eight reads of 16 KiB open at `keeper`, and counts those that are `served`.
async fn keep_reading(config: Config, keeper: Peer, address: Address, served: Arc<AtomicUsize>) {
    let mut stranger = Transport::bind(config).await.unwrap();
    let request = Request::Read { address, range: Some(0..16_384) };
    for number in 1.. {
        let (id, to, timeout) = (CallId(number), keeper.clone(), Duration::from_secs(20));
        let call = Call { known: Default::default(), request: request.clone() };
        stranger.execute(NetOp::Call { id, to, call, timeout });
        if number >= 8
            && let Incoming::Result(_, Ok(Reply { response: Response::Slice(_), .. })) =
                stranger.next().await
        {
            served.fetch_add(1, Relaxed);
        }
    }
}

/// What one key may have under way: 21 MB.
const MESSAGES: usize = 40;

/// A frame of half a MiB with an unsigned entry, whose notices have half a million empty pieces of one byte each.
fn bloated(network: &Network) -> Vec<u8> {
    let header = Header {
        authority: Section::genesis(network).authority.clone(),
        generation: 0,
        parent: Hash([0; 32]),
        change: Hash([0; 32]),
        outcomes: Vec::new(),
        permit: None,
        earlier: Vec::new(),
        merge: None,
    };
    let certified = Certified { header, certificate: Default::default(), approval: None }.into();
    let change = Change::Batch(Batch { notices: Some(Box::default()), ..Batch::default() }).into();
    let request = Request::Refound { entry: Entry { certified, change }, contacts: Vec::new() };
    let mut call = codec::encode(&Call { known: Default::default(), request });
    // After the number of pieces come four lists, the proofs and the contacts, all of them empty.
    let at = call.len() - 7;
    call.splice(at..=at, codec::encode(&vec![0u8; 520_000]));
    let lens = [call.len() as u32, 0].map(u32::to_le_bytes);
    [&[Priority::Reader as u8], lens.as_flattened(), &call].concat()
}

/// Sends all of the frames but for their last bytes, and then those together.
async fn send_together(network: &Network, to: EndpointAddr) -> Result<()> {
    let stranger = Endpoint::builder(presets::Minimal)
        .net_report_config(NetReportConfig::minimal())
        .dns_resolver(DnsResolver::builder().disable_fallback().build())
        .clear_ip_transports()
        .bind_addr(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)))?;
    let (stranger, alpn) =
        (stranger.bind().await?, format!("sectionstore/{PROTOCOL}/{}", network.id()));
    let (connection, frame) = (stranger.connect(to, alpn.as_bytes()).await?, bloated(network));
    let ((last, most), mut calls) = (frame.split_last().unwrap(), Vec::new());
    for _ in 0..MESSAGES {
        let (mut to, from) = connection.open_bi().await?;
        to.write_all(most).await.ok();
        calls.push((to, from));
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    for (to, _) in &mut calls {
        to.write_all(&[*last]).await.ok();
        to.finish().ok();
    }
    for (_, from) in &mut calls {
        from.read_to_end(1024).await.ok();
    }
    Ok(())
}

#[test]
fn one_strangers_bloated_messages_take_bounded_memory() -> Result<()> {
    let nodes = start("--nodes 5 --elders 4 --gateways 0");
    let network = Network::new(nodes.dev()?.ticket.parse::<Ticket>()?.genesis)?;
    let node = nodes.nodes()?.remove(1);
    let status = node.status()?;
    let key: PublicKey = status["key"].as_str().context("no key")?.parse()?;
    let socket = serde_json::from_value(status["sockets"][0].clone())?;
    let victim = EndpointAddr::new(EndpointId::from_bytes(&key.0)?).with_ip_addr(socket);

    let before = node.process().peak_rss_mib()?;
    tokio::runtime::Runtime::new()?.block_on(send_together(&network, victim))?;
    let peak = node.process().peak_rss_mib()?;
    // The bound of `a_flood_removes_no_node_stops_no_read_and_takes_bounded_memory`.
    assert!(peak < 256.0, "the node has grown from {before:.0} to {peak:.0} MiB");
    Ok(())
}

// Only Linux gives loopback more than one address.
#[cfg(target_os = "linux")]
#[test]
fn stable_contact_held() -> Result<()> {
    use tokio::io::AsyncReadExt;

    let (shell, address) = (Shell::new(), format!("127.0.0.1:{}", crate::shell::free_port()));
    shell.run(&format!("steward init --address {address}"))?;
    let _node =
        shell.spawn(&format!("node --dir founder --listen {address} --stable-contact"), "log");
    // From another address than the stranger's, and within the 8 s that a party waits.
    let ask = || shell.script(&format!("curl -s -m 8 --interface 127.0.0.3 http://{address}/"));
    sectionstore_lab::wait_for("the contact", ask)?;

    let (stranger, begun) = (tokio::runtime::Runtime::new()?, Arc::new(AtomicUsize::new(0)));
    for _ in 0..250 {
        let (address, begun) = (address.clone(), begun.clone());
        stranger.spawn(async move {
            loop {
                begun.fetch_add(1, Relaxed);
                if let Ok(mut idle) = tokio::net::TcpStream::connect(&address).await {
                    idle.read_u8().await.ok();
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        });
    }
    wait_until("the idle connections", || Ok(begun.load(Relaxed) >= 250))?;
    (0..5).try_for_each(|_| ask().map(drop))
}
