//! Thousands of slow downloads through one gateway, and other readers beside them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{rounded, spread};
use crate::{Content, Network, Process, Record};

const MIB: u64 = 1 << 20;
/// What a slow reader takes from its socket at a time.
const SIP_BYTES: usize = 16 * 1024;
/// The other readers' records. The first is read as often as all the rest.
const OTHERS: usize = 200;

/// The options of `lab slow-readers`.
#[derive(clap::Args)]
pub struct SlowReaders {
    /// Options for `sectionstore dev`
    #[arg(long, default_value = "--nodes 16", allow_hyphen_values = true)]
    pub dev: String,
    /// How many download at once. Each starts at a random MiB of a random record, and then another
    #[arg(long, default_value_t = 5000)]
    pub readers: u32,
    /// How fast each reads
    #[arg(long, default_value_t = 900)]
    pub kbit_per_s: u32,
    /// The size of their packets, by which the kernel sizes its buffers. 0 leaves it at loopback's
    #[arg(long, default_value_t = 1460)]
    pub packet_bytes: u32,
    /// How many records they read
    #[arg(long, default_value_t = 32)]
    pub records: usize,
    /// The size of each
    #[arg(long, default_value_t = 64)]
    pub record_mib: u64,
    /// How long it lasts. The readers arrive during the first sixth
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
}

impl SlowReaders {
    /// Counts the failures of both kinds of reader, all of whom come from one address.
    pub fn measure(&self, network: &Network) -> Result<Value> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let (gateway, dev) = (network.gateway()?, network.dev()?);
        let others = gateway.save_all(&Content::series(1, OTHERS, 2 * MIB))?;
        let large = Content::series(1 << 32, self.records, self.record_mib * MIB);
        let large = Arc::new(gateway.save_all(&large)?);
        let address = dev.gateways[0].url.trim_start_matches("http://").parse()?;
        let (process, length) = (Process(dev.gateways[0].pid), Duration::from_secs(self.seconds));
        let packet_bytes = self.packet_bytes;
        let (cpu, rate) = (process.cpu()?, f64::from(self.kbit_per_s) * 125.0);
        tokio::runtime::Builder::new_multi_thread()
            .worker_threads(4)
            .enable_all()
            .build()?
            .block_on(async {
                let (start, end) = (Instant::now(), Instant::now() + length);
                let slow = Vec::from_iter((0..self.readers).map(|number| {
                    let (large, arrives) =
                        (large.clone(), start + length / 6 * number / self.readers);
                    tokio::spawn(async move {
                        sleep_until(arrives).await;
                        let mut reader = Reader { since: arrives, rate, packet_bytes, bytes: 0 };
                        let failure = timeout_at(end, reader.read(address, &large))
                            .await
                            .ok()
                            .and_then(Result::err);
                        (failure, reader.bytes as f64 / 125.0 / (end - arrives).as_secs_f64())
                    })
                }));
                sleep(length / 6).await;
                let mut rss_mib = 0.0;
                let (mut times, mut failed, mut kernel_bytes) = ([vec![], vec![]], [0, 0], 0);
                for number in (0..).take_while(|_| Instant::now() < end) {
                    let (kind, began) = (number % 2, Instant::now());
                    match gateway.read(&others[kind * (1 + number / 2 % (OTHERS - 1))], None).await
                    {
                        Ok(()) => times[kind].push(began.elapsed().as_secs_f64() * 1e3),
                        Err(_) => failed[kind] += 1,
                    }
                    if number % 50 == 0 {
                        kernel_bytes = kernel_bytes.max(unsent_bytes(address));
                        rss_mib = process.rss_mib()?.max(rss_mib);
                    }
                    sleep_until(began + Duration::from_millis(50)).await;
                }
                let slow = join_all(slow).await.into_iter().collect::<Result<Vec<_>, _>>()?;
                let failures =
                    Vec::from_iter(slow.iter().filter_map(|(failure, _)| failure.as_ref()));
                let first_failure = failures.first().map(|first| first.to_string());
                let (mut metrics, mut socket) = (String::new(), TcpStream::connect(address).await?);
                socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
                socket.read_to_string(&mut metrics).await?;
                let metric = |name: &str| -> Result<f64> {
                    let name = format!("sectionstore_{name}_bytes_total ");
                    Ok(metrics
                        .lines()
                        .find_map(|line| line.strip_prefix(&name))
                        .context(name)?
                        .parse()?)
                };
                let [popular_ms, other_ms] = times.map(spread);
                Ok(json!({
                    "slow_failed": failures.len(),
                    "slow_wrong": failures.iter().filter(|it| !is_explicit(it)).count(),
                    "slow_first_failure": first_failure,
                    "slow_least_kbit_per_s": slow.iter().map(|(_, rate)| rate.round() as u64).min(),
                    "popular": { "failed": failed[0], "ms": popular_ms },
                    "other": { "failed": failed[1], "ms": other_ms },
                    "fetched_per_served": rounded(metric("fetched")? / metric("served")?),
                    "gateway_peak_mib": rss_mib.round(),
                    "gateway_cores": rounded((process.cpu()? - cpu).div_duration_f64(length)),
                    "kernel_peak_mib": kernel_bytes / MIB,
                }))
            })
    }
}

/// Whether a reader was refused or cut off, as it may be by a gateway that is past its capacity.
fn is_explicit(failure: &anyhow::Error) -> bool {
    failure.is::<std::io::Error>()
        || ["HTTP/1.1 503", "cut short", ""].contains(&&*failure.to_string())
}

struct Reader {
    since: Instant,
    /// In bytes a second.
    rate: f64,
    packet_bytes: u32,
    bytes: u64,
}

impl Reader {
    async fn connect(&self, gateway: SocketAddr) -> Result<TcpStream> {
        let socket = TcpSocket::new_v4()?;
        socket2::SockRef::from(&socket).set_tcp_mss(self.packet_bytes)?;
        Ok(socket.connect(gateway).await?)
    }

    /// Reads and checks one record after another, and ends only with a failure.
    async fn read(&mut self, gateway: SocketAddr, records: &[Record]) -> Result<()> {
        let mut sip = vec![0; SIP_BYTES];
        loop {
            let Record { link, content } = &records[fastrand::usize(..records.len())];
            let mut at = if self.bytes == 0 { fastrand::u64(..content.len / MIB) * MIB } else { 0 };
            let mut socket = BufReader::new(self.connect(gateway).await?);
            let request =
                format!("GET /a/{link} HTTP/1.1\r\nHost: x\r\nRange: bytes={at}-\r\n\r\n");
            socket.write_all(request.as_bytes()).await?;
            let mut head = String::new();
            while socket.read_line(&mut head).await? > "\r\n".len() {}
            ensure!(head.starts_with("HTTP/1.1 206"), "{head:.12}");
            while at < content.len {
                let len = socket.read(&mut sip).await?;
                ensure!(len > 0, "cut short");
                ensure!(content.has(at, &sip[..len]), "wrong bytes");
                (at, self.bytes) = (at + len as u64, self.bytes + len as u64);
                sleep_until(self.since + Duration::from_secs_f64(self.bytes as f64 / self.rate))
                    .await;
            }
        }
    }
}

/// What the kernel holds for the gateway's readers. Only Linux tells.
fn unsent_bytes(gateway: SocketAddr) -> u64 {
    let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap_or_default();
    let port = format!(":{:04X}", gateway.port());
    let unsent = |line: &str| {
        let mut fields = line.split_whitespace();
        fields.nth(1).filter(|local| local.ends_with(&port))?;
        u64::from_str_radix(fields.nth(2)?.split_once(':')?.0, 16).ok()
    };
    sockets.lines().filter_map(unsent).sum()
}
