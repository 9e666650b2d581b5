//! Strangers who flood real processes.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use sectionstore_lab::figures::Flood;
use sectionstore_lab::wait_until;
use sectionstore_net::{Config, Incoming, Transport};
use sectionstore_protocol::io::{CallId, NetOp};
use sectionstore_protocol::wire::{Call, Reply, Request, Response};
use sectionstore_protocol::{Address, Network, Peer, Reach, Ticket};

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
        let status = node.status()?;
        let sockets = serde_json::from_value(status["sockets"].clone())?;
        let key = status["key"].as_str().context("no key")?.parse()?;
        let keeper = Peer { key, reach: Reach { sockets, relay: None }.into() };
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
