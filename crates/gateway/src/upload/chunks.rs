//! `POST /upload` from `put --via`: the gateway writes a publisher's stamped chunks, and answers with the proofs.
//!
//! It reads no chunk before the request's head has proved a live grant, and none without memory from the uploads'
//! budget. A write goes on after its response has ended, so one slow section holds up no connection.

use std::collections::HashMap;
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
use sectionstore_protocol::{Address, Stamp};
use tokio::io::AsyncRead;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::io::StreamReader;
use tracing::debug;

use crate::budget::{Budget, Lease};
use crate::problem::Problem;
use crate::shared::Shared;
use crate::socket::STALL;

/// From a request's end to its response's. The publisher would find a much later proof too old.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// A challenge is given out for this long, and taken for as long again.
const CHALLENGE_SECONDS: u64 = 600;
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
    first_challenge: u64,
    started: Instant,
    /// How many writes of each chunk have its bytes. Their publishers need not send those again.
    running: Arc<Mutex<HashMap<Address, usize>>>,
}

impl Delegate {
    pub fn new(budget: Arc<Budget>) -> Self {
        let first_challenge = fastrand::u64(2..u64::MAX / 2);
        Self { budget, first_challenge, started: Instant::now(), running: Arc::default() }
    }

    pub async fn post(&self, body: Body, shared: &Shared) -> Response {
        let challenge = self.first_challenge + self.started.elapsed().as_secs() / CHALLENGE_SECONDS;
        let input = StreamReader::new(body.into_data_stream().map_err(std::io::Error::other));
        let response = self.serve(challenge, input, shared).await;
        ([(wire::CHALLENGE, challenge.to_string())], response).into_response()
    }

    async fn serve(
        &self,
        challenge: u64,
        mut input: impl AsyncRead + Unpin,
        shared: &Shared,
    ) -> Result<Response, Problem> {
        let client = &shared.monitor.client;
        let head: Head = within(STALL, wire::read_frame(&mut input, MAX_HEAD_BYTES)).await?;
        if !head.verify(client.network()) {
            return Err(refused(BadChunk::Unstamped));
        } else if client.notices().await?.has_revoked(head.pass.credential()) {
            return Err(refused(BadChunk::Revoked));
        } else if !(challenge - 1..=challenge).contains(&head.batch.challenge) {
            let (scheme, line) =
                ([(header::WWW_AUTHENTICATE, "Grant")], "sign the new challenge\n");
            return Ok((StatusCode::UNAUTHORIZED, scheme, line).into_response());
        }
        let Head { batch: Batch { nonce, chunks, .. }, pass } = head;
        let asked = chunks.iter().filter(|(_, len)| len.is_none()).count() as u64;
        let for_questions =
            if asked > 0 { Some(self.lease(asked * WRITE_BYTES).await?) } else { None };
        let writes = FuturesUnordered::<Write>::new();
        for (at, (address, len)) in chunks.into_iter().enumerate() {
            let client = client.clone();
            if let Some(len) = len {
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
            } else if !lock(&self.running).contains_key(&address) {
                let lease = for_questions.clone();
                writes.push(tokio::spawn(async move {
                    let found =
                        timeout(ANSWER_WITHIN, client.write_for(address, nonce, None)).await;
                    drop(lease);
                    Some((at, found.ok()?))
                }));
            }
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
