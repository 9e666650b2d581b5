//! `POST /upload` from `put --via`: the gateway writes a publisher's stamped chunks, and answers with the proofs.
//!
//! It reads no chunk before the request's head has proved a live grant, and none without memory from the uploads'
//! budget, of which the chunks that one grant has yet to send may hold half.
//! A write goes on after its response has ended, so one slow section holds up no connection.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::via::wire::{self, Answer, Batch, Head, MAX_HEAD_BYTES};
use sectionstore_client::{Client, Error};
use sectionstore_protocol::chunk::{BadChunk, Chunk};
use sectionstore_protocol::client::{WriteError, WriteProof};
use sectionstore_protocol::{Address, Hash, PublicKey, Stamp};
use tokio::io::AsyncRead;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::io::StreamReader;
use tracing::debug;

use super::challenge::Challenges;
use crate::budget::{Budget, Lease};
use crate::problem::Problem;
use crate::shared::Shared;
use crate::socket::STALL;

/// From a request's end to its response's. The publisher would find a much later proof too old.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// What a write holds beside its chunk: its calls, and then its proof.
const WRITE_BYTES: u64 = 8 << 10;
/// How long a request waits for memory. Meanwhile it is not read, which slows its publisher down.
const MEMORY_WITHIN: Duration = Duration::from_secs(20);
/// How long a chunk may hold its memory while it arrives. That is 3.5 KB/s, as for a direct write.
const CHUNK_WITHIN: Duration = Duration::from_secs(300);

/// A chunk's place in its batch, and how its write has ended, if it has.
type Write = JoinHandle<Option<(usize, Result<WriteProof, Error>)>>;

pub(super) struct Delegate {
    budget: Arc<Budget>,
    challenges: Mutex<Challenges>,
    /// Each grant's places for chunks that are arriving. Only their sender decides how long that takes.
    arriving: Mutex<BTreeMap<PublicKey, Arc<Semaphore>>>,
    /// How many writes of each chunk have its bytes. Their publishers need not send those again.
    running: Arc<Mutex<HashMap<Address, usize>>>,
}

impl Delegate {
    pub fn new(budget: Arc<Budget>) -> Self {
        let challenges = Mutex::new(Challenges::new());
        Self { budget, challenges, arriving: Mutex::default(), running: Arc::default() }
    }

    pub async fn post(&self, body: Body, shared: &Shared) -> Response {
        let input = StreamReader::new(body.into_data_stream().map_err(std::io::Error::other));
        let response = self.serve(input, shared).await;
        let challenge = lock(&self.challenges).current();
        ([(wire::CHALLENGE, challenge.to_string())], response).into_response()
    }

    async fn serve(
        &self,
        mut input: impl AsyncRead + Unpin,
        shared: &Shared,
    ) -> Result<Response, Problem> {
        let client = &shared.monitor.client;
        let head: Head = within(STALL, wire::read_frame(&mut input, MAX_HEAD_BYTES)).await?;
        if !head.verify(client.network()) {
            return Err(refused(BadChunk::Unstamped));
        } else if client.notices().await?.has_revoked(head.pass.credential()) {
            return Err(refused(BadChunk::Revoked));
        } else if !lock(&self.challenges).admit(head.batch.challenge, head.batch.nonce) {
            let (scheme, line) =
                ([(header::WWW_AUTHENTICATE, "Grant")], "sign this challenge, and a new nonce\n");
            return Ok((StatusCode::UNAUTHORIZED, scheme, line).into_response());
        }
        let Head { batch: Batch { nonce, chunks, .. }, pass } = head;
        let writes = self.look_for(&chunks, nonce, client).await?;
        for (at, (address, len)) in chunks.into_iter().enumerate() {
            let (Some(len), client) = (len, client.clone()) else { continue };
            let (chunk, lease) =
                self.read_chunk(&mut input, &client, &pass, (address, len)).await?;
            let (running, metrics) = (self.running.clone(), shared.metrics.clone());
            *lock(&running).entry(address).or_default() += 1;
            writes.push(tokio::spawn(async move {
                let written = client.write_for(address, nonce, Some(chunk)).await;
                drop(lease);
                metrics.uploaded_bytes.inc_by(if written.is_ok() { len.into() } else { 0 });
                let mut running = lock(&running);
                let others = running.remove(&address).filter(|count| *count > 1);
                running.extend(others.map(|count| (address, count - 1)));
                Some((at, written))
            }));
        }
        let mut rounds = Vec::new();
        let answers = writes.take_until(sleep(ANSWER_WITHIN)).flat_map(move |ended| {
            stream::iter(match ended.ok().flatten() {
                Some((at, Ok(proof))) if proof.receipt.nonce == nonce => {
                    Answer::of(at, proof, &mut rounds)
                }
                Some((at, Err(cause))) => {
                    debug!("a publisher's chunk is {cause}");
                    vec![Answer::Unsaved(at)]
                }
                _ => Vec::new(),
            })
        });
        let frames = answers.map(|answer| Ok::<_, Infallible>(wire::frame(&answer)));
        Ok(([(header::CONTENT_TYPE, wire::MEDIA_TYPE)], Body::from_stream(frames)).into_response())
    }

    /// Begins to ask the holders for those of `chunks` that come without their bytes, and are not being written.
    async fn look_for(
        &self,
        chunks: &[(Address, Option<u32>)],
        nonce: Hash,
        client: &Client,
    ) -> Result<FuturesUnordered<Write>, Problem> {
        let mut asked = Vec::from_iter(chunks.iter().copied().enumerate());
        asked.retain(|(_, (chunk, len))| len.is_none() && !lock(&self.running).contains_key(chunk));
        let writes = FuturesUnordered::new();
        if asked.is_empty() {
            return Ok(writes);
        }
        let lease = self.lease(asked.len() as u64 * WRITE_BYTES).await?;
        for (at, (address, _)) in asked {
            let (client, lease) = (client.clone(), lease.clone());
            writes.push(tokio::spawn(async move {
                let found = timeout(ANSWER_WITHIN, client.write_for(address, nonce, None)).await;
                drop(lease);
                Some((at, found.ok()?))
            }));
        }
        Ok(writes)
    }

    /// The next chunk, if it is whole, and stamped with the grant of `pass`.
    async fn read_chunk(
        &self,
        input: &mut (impl AsyncRead + Unpin),
        client: &Client,
        pass: &Stamp,
        (address, len): (Address, u32),
    ) -> Result<(Chunk, Lease), Problem> {
        let most = client.network().params().chunk_bytes();
        let stamp: Stamp = within(STALL, wire::read_frame(input, MAX_HEAD_BYTES)).await?;
        if len as usize > most {
            return Err(refused(BadChunk::TooLarge));
        } else if stamp.credential() != pass.credential() {
            return Err(refused(BadChunk::Unstamped));
        }
        let places = self.budget.leases_in_half(most as u64 + WRITE_BYTES);
        let places = (lock(&self.arriving).entry(pass.publisher))
            .or_insert_with(|| Arc::new(Semaphore::new(places)))
            .clone();
        let _place = timeout(MEMORY_WITHIN, places.acquire()).await.map_err(|_| Problem::Busy)?;
        let lease = self.lease(u64::from(len) + WRITE_BYTES).await?;
        let bytes = within(CHUNK_WITHIN, wire::read_bytes(input, len, most)).await?;
        let chunk = Chunk { stamp, bytes };
        chunk.verify(client.network(), address).map_err(refused)?;
        Ok((chunk, lease))
    }

    async fn lease(&self, bytes: u64) -> Result<Lease, Problem> {
        let began = Instant::now();
        loop {
            match self.budget.lease(bytes).await {
                Err(_) if began.elapsed() < MEMORY_WITHIN => {}
                leased => return leased,
            }
        }
    }
}

async fn within<T>(
    limit: Duration,
    read: impl Future<Output = std::io::Result<T>>,
) -> Result<T, Error> {
    let read = timeout(limit, read).await.unwrap_or_else(|late| Err(late.into()));
    read.map_err(|cause| Error::Input(cause.into()))
}

fn refused(flaw: BadChunk) -> Problem {
    Error::NotSaved(WriteError::Chunk(flaw)).into()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
