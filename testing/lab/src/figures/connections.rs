//! What idle connections cost a gateway and the homes, with real transports on loopback.
//!
//! This process is the gateway's transports, and copies of it are the homes'. No state machine runs, so no
//! map is fetched. Each endpoint connects to every home, and so a few hundred homes stand for thousands.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::net::Ipv4Addr;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use sectionstore_net::{Config, Incoming, Transport};
use sectionstore_protocol::io::{CallId, NetOp};
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::wire::{Call, Reply, Request, Response};
use sectionstore_protocol::{Address, Params, Peer, Reach};
use serde_json::{Value, json};
use tokio::runtime::Builder;
use tokio::time::sleep;

use super::events::loopback_counts;
use super::{rounded, seconds};
use crate::Process;
use crate::gateway::RUNTIME;
use crate::process::Child;

/// One process of homes has so many, on one thread, and keeps within the usual 1,024 open files.
const HOMES_TOGETHER: u32 = 125;
/// Calls under way at once, from all endpoints together.
const AT_ONCE: u32 = 32;
const TIMEOUT: Duration = Duration::from_secs(60);
/// By then a new connection has found its packets' size, and the dials' leftovers are gone.
const SETTLE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Connections {
    #[arg(long, default_value_t = 250, value_parser = clap::value_parser!(u32).range(1..))]
    homes: u32,
    /// Each connects to every home. A node has places for 512
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=512))]
    endpoints: u32,
    /// Each connection carries a read of so many KiB before the silence, and another after it
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..=1024))]
    read_kib: u32,
    /// The silence
    #[arg(long, default_value_t = 100)]
    seconds: u64,
    /// Be the homes from this number on
    #[arg(long, hide = true)]
    first_home: Option<u32>,
}

/// Of the gateway and of the homes.
type Both = [f64; 2];

impl Connections {
    /// The namespace must be this process's own.
    pub fn measure(&self) -> Result<Value> {
        if let Some(first) = self.first_home {
            return Builder::new_current_thread().enable_all().build()?.block_on(self.serve(first));
        }
        super::events::Events::prepare_loopback()?;
        let (homes, peers) = self.start_homes()?;
        let gateway = Process(std::process::id().cast_signed());
        let both = |of: fn(Process) -> Result<f64>| -> Result<Both> {
            Ok([of(gateway)?, homes.iter().map(|it| of(it.process())).sum::<Result<f64>>()?])
        };
        let usage = async |time: Duration| -> Result<[Both; 2]> {
            let read = || Ok([both(|it| Ok(it.cpu()?.as_secs_f64()))?, loopback_counts()?]);
            let before: Result<_> = read();
            sleep(time).await;
            let (before, after) = (before?, read()?);
            Ok([0, 1].map(|i| [0, 1].map(|j| (after[i][j] - before[i][j]) / time.as_secs_f64())))
        };
        RUNTIME.block_on(async {
            let config = |n| Config::client(Cast::new(Params::default()).network, key("reader", n), &peers);
            let bound = (0..self.endpoints).map(|n| Transport::bind(config(n)));
            let mut endpoints = try_join_all(bound).await?;
            let keys = BTreeSet::from_iter(peers.iter().map(|peer| peer.key));
            endpoints.iter().for_each(|it| drop(it.keep(keys.clone())));
            let ([idle_cores, _], empty) = (usage(SETTLE).await?, both(Process::rss_mib)?);

            let began = Instant::now();
            try_join_all(endpoints.iter_mut().map(|it| self.read_from(it, &peers))).await?;
            let (connecting, count) = (began.elapsed(), f64::from(self.homes * self.endpoints));
            let dials = |all: &[Transport]| all.iter().map(|it| it.stats().dials).sum::<u64>();
            let first_dials = dials(&endpoints);
            eprintln!("connected after {connecting:.0?}");
            sleep(SETTLE).await;
            let [cores, [bytes, packets]] = usage(Duration::from_secs(self.seconds)).await?;
            let full = both(Process::rss_mib)?;
            eprintln!("the silence is over, and the gateway has {:.0} MiB", full[0]);

            try_join_all(endpoints.iter_mut().map(|it| self.read_from(it, &peers))).await?;
            let dialled_again = dials(&endpoints) - first_dials;
            let began = Instant::now();
            join_all(endpoints.into_iter().map(Transport::close)).await;
            let each = |side: usize| {
                json!({
                    "KiB": rounded((full[side] - empty[side]) * 1024.0 / count),
                    "processor_us_a_second": rounded((cores[side] - idle_cores[side]) * 1e6 / count),
                })
            };
            Ok(json!({
                "connections": count,
                "failed_dials": first_dials as f64 - count,
"dialled_again": dialled_again,
                "connecting_s": seconds(connecting),
                "closing_s": seconds(began.elapsed()),
                "gateway": { "MiB": full[0].round(), "cores": rounded(cores[0]) },
                "each_connection": {
                    "bytes_a_second": rounded(bytes / count),
                    "packets_a_second": rounded(packets / count),
                    "at_the_gateway": each(0),
                    "at_a_home": each(1),
                },
            }))
        })
    }

    fn start_homes(&self) -> Result<(Vec<Child>, Vec<Peer>)> {
        let (mut processes, mut peers) = (Vec::new(), Vec::new());
        for first in (0..self.homes).step_by(HOMES_TOGETHER as usize) {
            let count = HOMES_TOGETHER.min(self.homes - first);
            let line = format!("connections --first-home {first} --homes {count}");
            let mut command = Command::new(std::env::current_exe()?);
            let mut child = Child::spawn(command.args(line.split(' ')).stdout(Stdio::piped()))?;
            let mut lines = BufReader::new(child.0.stdout.take().expect("it is piped")).lines();
            for number in first..first + count {
                let socket = lines.next().context("a home has not started")??.parse()?;
                let reach = Arc::new(Reach { sockets: vec![socket], relay: None });
                peers.push(Peer { key: key("node", number).public(), reach });
            }
            processes.push(child);
        }
        Ok((processes, peers))
    }

    /// Prints each home's socket, and answers reads until it is killed.
    async fn serve(&self, first: u32) -> Result<Value> {
        let network = Cast::new(Params::default()).network;
        for number in first..first + self.homes {
            let listen = (Ipv4Addr::LOCALHOST, 0).into();
            let config = Config::node(network.clone(), key("node", number), listen);
            let mut home = Transport::bind(config).await?;
            println!("{}", home.sockets()[0]);
            tokio::spawn(async move {
                while let Incoming::Request(id, _, call) = home.next().await {
                    let Request::Read { range: Some(range), .. } = call.request else { continue };
                    let response = Response::Whole(vec![7; range.len()].into());
                    home.execute(NetOp::Reply { id, reply: Reply { tip: call.known, response } });
                }
            });
        }
        std::future::pending().await
    }

    async fn read_from(&self, endpoint: &mut Transport, peers: &[Peer]) -> Result<()> {
        let len = self.read_kib << 10;
        let ask = |endpoint: &mut Transport, id: CallId| {
            let request = Request::Read { address: Address([0; 32]), range: Some(0..len) };
            let (to, call) =
                (peers[id.0 as usize].clone(), Call { known: Default::default(), request });
            endpoint.execute(NetOp::Call { id, to, call, timeout: TIMEOUT });
        };
        let (mut ids, mut failures) = ((0..peers.len() as u64).map(CallId), 0..peers.len());
        ids.by_ref()
            .take(AT_ONCE.div_ceil(self.endpoints) as usize)
            .for_each(|id| ask(endpoint, id));
        let mut left = peers.len();
        while left > 0 {
            match endpoint.next().await {
                Incoming::Result(_, Ok(Reply { response: Response::Whole(bytes), .. })) => {
                    ensure!(bytes == vec![7; len as usize], "a read has brought wrong bytes");
                    left -= 1;
                    ids.next().into_iter().for_each(|id| ask(endpoint, id));
                }
                // On a busy machine a dial may time out. The figures count such dials.
                Incoming::Result(id, Err(_)) if failures.next().is_some() => ask(endpoint, id),
                other => bail!("too many reads have failed, such as {other:?}"),
            }
        }
        Ok(())
    }
}
