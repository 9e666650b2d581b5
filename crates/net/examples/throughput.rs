//! Reads over loopback for five seconds, with one thread at each end, and prints the rate.
//!
//!     time cargo run --release -p sectionstore-net --example throughput -- BYTES CALLS_AT_ONCE

use std::error::Error;
use std::net::Ipv4Addr;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use sectionstore_net::{Config, Incoming, Transport};
use sectionstore_protocol::history::Tip;
use sectionstore_protocol::io::{CallId, NetOp};
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::wire::{Call, Reply, Request, Response};
use sectionstore_protocol::{Address, Params, Peer, Reach};

const LENGTH: Duration = Duration::from_secs(5);

#[tokio::main(flavor = "current_thread")]
async fn serve(config: Config, chunk: Bytes, ready: mpsc::Sender<Peer>) {
    let key = config.key.public();
    let mut node = Transport::bind(config).await.expect("loopback can be bound");
    let reach = Arc::new(Reach { sockets: node.sockets(), relay: None });
    ready.send(Peer { key, reach }).expect("the reader waits");
    while let Incoming::Request(id, ..) = node.next().await {
        let reply = Reply { tip: Tip::default(), response: Response::Whole(chunk.clone()) };
        node.execute(NetOp::Reply { id, reply });
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let number = |at, default| std::env::args().nth(at).map_or(Ok(default), |arg| arg.parse());
    let (len, at_once): (usize, usize) = (number(1, 1 << 20)?, number(2, 4)?);
    let (network, (ready, started)) = (Cast::new(Params::default()).network, mpsc::channel());
    let config = Config::node(network.clone(), key("node", 0), (Ipv4Addr::LOCALHOST, 0).into());
    std::thread::spawn(move || serve(config, vec![7; len].into(), ready));
    let node = started.recv()?;

    let mut reader = Transport::bind(Config::client(network, key("reader", 0), &[])).await?;
    let (start, mut times) = (Instant::now(), Vec::new());
    let request = Request::Read { address: Address([0; 32]), range: None };
    let call = Call { known: Tip::default(), request };
    // A call's id is the time at which it began.
    let clock = || start.elapsed().as_nanos() as u64;
    let read = || NetOp::Call {
        id: CallId(clock()),
        to: node.clone(),
        call: call.clone(),
        timeout: LENGTH,
    };
    (0..at_once).for_each(|_| reader.execute(read()));
    while start.elapsed() < LENGTH {
        match reader.next().await {
            Incoming::Result(id, Ok(Reply { response: Response::Whole(_), .. })) => {
                times.push(Duration::from_nanos(clock() - id.0));
            }
            other => return Err(format!("a read has failed: {other:?}").into()),
        }
        reader.execute(read());
    }
    times.sort();
    let rate = times.len() as f64 / start.elapsed().as_secs_f64();
    let (p50, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
    println!(
        "{rate:.0} calls/s, {:.0} MB/s, p50 {p50:.2?}, p99 {p99:.2?}",
        rate * len as f64 / 1e6
    );
    reader.close().await;
    Ok(())
}
