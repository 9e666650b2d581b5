//! Fetching a release's program, one chunk at a time and behind all other traffic.
//!
//! The root has signed the link, and the link fixes every byte. So it does not matter who gives a chunk, and the
//! node needs no proof of other sections: it only asks the way.

use std::env::consts::{ARCH, OS};
use std::io::Write;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use sectionstore_client::{ChunkSource, Error, Link, Reader};
use sectionstore_node::Errands;
use sectionstore_protocol::contact::NodeInfo;
use sectionstore_protocol::release::Published;
use sectionstore_protocol::wire::custody::{self, Need};
use sectionstore_protocol::wire::{Request, Response};
use sectionstore_protocol::{Address, Peer, codec};

use super::shelf::Program;
use super::{CALL_TIMEOUT, LOOK_EVERY, blocking, chance};

/// Each begins at a random member, so a liar wastes only those that pass through it.
const SEARCHES: usize = 8;
/// A dozen hops lead to any section, and as many again reach all of a chunk's keepers.
const HOPS: usize = 24;
/// A chunk of 1 MiB at 30 kbit/s.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(300);

/// Puts this system's program of `release` in its place on the shelf.
pub async fn download(errands: &Errands, release: &Published, program: &Program) -> Result<()> {
    let chunk_bytes = errands.look().await.context("the node is off the network")?.chunk_bytes;
    let reader = Reader::new(Arc::new(Source {
        errands: errands.clone(),
        chunk_bytes,
        silent: Mutex::default(),
    }));
    let (programs, system) = (codec::decode(&release.programs)?, format!("{OS}-{ARCH}"));
    let found = reader.resolve(&programs, &system).await;
    let Link::File(file) = found.with_context(|| format!("cannot get the program for {system}"))?
    else {
        bail!("no program for {system}");
    };
    let place = program.clone();
    let mut draft = blocking(move || place.draft()).await?;
    let mut rest = 0..file.bytes();
    while !rest.is_empty() {
        for span in reader.spans(&file, rest.clone()).await? {
            let bytes = reader.data(&span, &rest).await?;
            rest.start += bytes.len() as u64;
            draft = blocking(move || draft.write_all(&bytes).map(|()| draft)).await?;
        }
    }
    let place = program.clone();
    Ok(blocking(move || place.finish(draft)).await?)
}

struct Source {
    errands: Errands,
    chunk_bytes: usize,
    /// They are not waited for again, in this download.
    silent: Mutex<Vec<Peer>>,
}

impl Source {
    async fn call(&self, peer: &Peer, request: Request, timeout: Duration) -> Option<Response> {
        let silent = || self.silent.lock().expect("nothing panics under this lock");
        if silent().contains(peer) {
            return None;
        }
        let answer = self.errands.call(peer.clone(), request, timeout).await;
        silent().extend(answer.is_none().then(|| peer.clone()));
        answer
    }

    async fn search(&self, address: Address) -> Option<Bytes> {
        let others = self.errands.look().await?.others;
        let (mut next, _) = others.get((chance() * others.len() as f64) as usize)?.clone();
        let (mut named, mut asked) = (Vec::<NodeInfo>::new(), Vec::new());
        for _ in 0..HOPS {
            let way = self.call(&next, Request::FindNode(address), CALL_TIMEOUT);
            if let Some(Response::Nodes(mut nodes)) = way.await {
                nodes.truncate(NodeInfo::PER_ANSWER);
                if nodes.iter().any(|node| node.peer.key == next.key) {
                    return self.ask_keepers(nodes, address).await;
                }
                named.extend(nodes);
            }
            asked.push(next);
            named.retain(|node| !asked.contains(&node.peer));
            next = named.iter().min_by_key(|node| node.address.distance(&address))?.peer.clone();
        }
        None
    }

    /// Asks those first that answer first. One that is asleep would hold the download up for a chunk's whole time.
    async fn ask_keepers(&self, keepers: Vec<NodeInfo>, address: Address) -> Option<Bytes> {
        let mut pings = FuturesUnordered::new();
        for NodeInfo { peer, .. } in keepers {
            pings.push(async move {
                self.call(&peer, Request::Ping, CALL_TIMEOUT).await.and(Some(peer))
            });
        }
        let request = Request::from(custody::Request::Fetch { address, need: Need::Spare });
        while let Some(awake) = pings.next().await {
            if let Some(keeper) = awake
                && let Some(answer) = self.call(&keeper, request.clone(), CHUNK_TIMEOUT).await
                && let Some(bytes) = verified(address, answer)
            {
                return Some(bytes);
            }
        }
        None
    }
}

fn verified(address: Address, answer: Response) -> Option<Bytes> {
    let Response::Custody(custody::Response::Chunk(chunk)) = answer else { return None };
    (Address::of_chunk(&chunk.bytes) == address).then_some(chunk.bytes)
}

impl ChunkSource for Source {
    fn chunk_bytes(&self) -> usize {
        self.chunk_bytes
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        _: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            for _ in 0..SEARCHES {
                if let Some(bytes) = self.search(address).await {
                    let Range { start, end } = range.unwrap_or(0..u32::MAX);
                    let [start, end] = [start, end].map(|at| bytes.len().min(at as usize));
                    return Ok(bytes.slice(start..end));
                }
                tokio::time::sleep(LOOK_EVERY).await;
            }
            Err(Error::Unavailable(address))
        })
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::chunk::Chunk;
    use sectionstore_protocol::testing::Cast;

    use super::*;

    #[test]
    fn other_bytes_are_refused_even_under_a_true_stamp() {
        let (cast, address) = (Cast::new(Params::default()), Address::of_chunk(b"ours"));
        let stamp = cast.grant().stamp(&cast.network, address);
        let taken = ["ours", "theirs"].map(|bytes| {
            let chunk = Chunk { stamp, bytes: bytes.into() };
            verified(address, custody::Response::Chunk(chunk.into()).into())
        });
        assert_eq!(taken, [Some("ours".into()), None]);
    }
}
