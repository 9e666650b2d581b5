//! One request to a gateway, and the checking of what it answers.

use std::convert::Infallible;
use std::error::Error;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use reqwest::header::{CONTENT_LENGTH, CONTENT_TYPE};
use reqwest::{Body, Response, StatusCode};
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::client::{Confirmed, Untrusted, WriteProof};
use sectionstore_protocol::wire::{MAX_CONTROL_BYTES, Receipt};
use sectionstore_protocol::{Address, Grant, Hash};
use tokio::io::AsyncBufReadExt;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};
use tokio_util::io::StreamReader;
use tokio_util::sync::CancellationToken;

use super::trial::Trials;
use super::wire::{Answer, Batch, CHALLENGE, MEDIA_TYPE, frame, read_frame};
use super::{GatewayUrl, Trouble};
use crate::Client;
use crate::client::entropy;

/// A proof counts only this soon after its nonce was drawn. Otherwise a gateway could hold it back until the
/// copies are gone. A chunk that took longer is asked for again, without its bytes.
const FRESH: Duration = Duration::from_secs(5);
/// A request is given up if for so long the gateway takes no piece of it, or does not end an answer that it has begun.
const SILENCE: Duration = Duration::from_secs(15);
/// The first of those for a request with chunks. On a slow link, its last pieces lie long in the system's buffers.
const SILENCE_WITH_BYTES: Duration = Duration::from_secs(60);
/// The unit in which a request's progress is seen.
const PIECE_BYTES: usize = 16 << 10;
/// How much of a refusal's text is shown.
const SHOWN_CHARS: usize = 200;

/// What is known of a chunk after a request.
#[derive(Clone, Copy)]
pub(super) enum Verdict {
    /// By a proof that has been checked here.
    Saved,
    /// By the gateway's word.
    Unsaved,
    Open,
}

/// A chunk that waits for its verdict.
pub(super) struct Question {
    pub address: Address,
    pub chunk: Option<Chunk>,
    /// Cancelled when the gateway is set aside.
    pub wanted: CancellationToken,
    pub done: Option<oneshot::Sender<Result<Verdict, Trouble>>>,
}

impl Question {
    pub fn bytes(&self) -> usize {
        self.chunk.as_ref().map_or(0, |chunk| chunk.bytes.len())
    }

    /// Only the first verdict counts.
    fn decide(&mut self, verdict: Result<Verdict, Trouble>) {
        self.chunk = None;
        self.done.take().into_iter().for_each(|done| drop(done.send(verdict.clone())));
    }
}

pub(super) struct Gateway {
    client: Client,
    grant: Grant,
    url: String,
    http: Result<reqwest::Client, Trouble>,
    challenge: AtomicU64,
    trials: Trials,
}

impl Gateway {
    pub fn new(client: Client, grant: Grant, url: &GatewayUrl) -> Self {
        let http = url.http_client().map_err(|error| unreached(&*error));
        let (challenge, trials) = (AtomicU64::new(0), Trials::new());
        Self { client, grant, url: format!("{url}/upload"), http, challenge, trials }
    }

    /// Gives each of `questions` its verdict, as soon as that is known.
    pub async fn ask(self: Arc<Self>, mut questions: Vec<Question>) {
        let wanted = questions[0].wanted.clone();
        let ended =
            wanted.run_until_cancelled(self.exchange(&mut questions)).await.unwrap_or(Ok(()));
        questions.iter_mut().for_each(|it| it.decide(ended.clone().map(|()| Verdict::Open)));
    }

    async fn exchange(&self, questions: &mut [Question]) -> Result<(), Trouble> {
        let nonce = Hash(entropy().map_err(|error| unreached(&error))?);
        let (drawn, asleep) = (Instant::now(), sectionstore_os::time_asleep());
        let is_fresh =
            || drawn.elapsed() + sectionstore_os::time_asleep().saturating_sub(asleep) < FRESH;
        let response = self.send_in_time(questions, nonce).await?;
        let checked = timeout(SILENCE, self.check(response, questions, nonce, is_fresh));
        checked.await.unwrap_or(Err(Trouble::Silent))
    }

    /// Sends the request, unless the gateway stops taking it, or takes it far slower than the link allows.
    async fn send_in_time(&self, questions: &[Question], nonce: Hash) -> Result<Response, Trouble> {
        let has_bytes = questions.iter().any(|question| question.chunk.is_some());
        let (moved, silence) =
            (Arc::new(Notify::new()), if has_bytes { SILENCE_WITH_BYTES } else { SILENCE });
        let write_directly = || {
            let write =
                |it: &Question| Some(self.client.write(it.address, it.chunk.clone()?, true));
            try_join_all(questions.iter().filter_map(write)).map(|written| written.is_ok()).boxed()
        };
        tokio::select! {
            response = self.send(questions, nonce, moved.clone()) => response,
            () = async { while timeout(silence, moved.notified()).await.is_ok() {} } => Err(Trouble::Silent),
            () = self.trials.outrun(write_directly), if has_bytes => Err(Trouble::Slow),
        }
    }

    /// Reads the answers, and decides the questions that they settle.
    async fn check(
        &self,
        response: Response,
        questions: &mut [Question],
        nonce: Hash,
        is_fresh: impl Fn() -> bool,
    ) -> Result<(), Trouble> {
        let mut input = pin!(StreamReader::new(response.bytes_stream().map_err(io::Error::other)));
        let broken = |error: io::Error| match error.kind() {
            io::ErrorKind::InvalidData => Trouble::Malformed,
            _ => unreached(&error),
        };
        let mut rounds = Vec::new();
        for _ in 0..=2 * questions.len() {
            if input.fill_buf().await.map_err(broken)?.is_empty() {
                return Ok(());
            }
            match read_frame(&mut input, MAX_CONTROL_BYTES).await.map_err(broken)? {
                Answer::Round(round) => rounds.push(self.trusts(&round).await?.then_some(round)),
                Answer::Unsaved(chunk) => {
                    questions
                        .get_mut(chunk)
                        .ok_or(Trouble::Malformed)?
                        .decide(Ok(Verdict::Unsaved));
                }
                Answer::Saved { chunk, round, receipts: holders } => {
                    let question = questions.get_mut(chunk).ok_or(Trouble::Malformed)?;
                    let round = rounds.get(round).ok_or(Trouble::Malformed)?;
                    let Some(confirmed) = round.clone() else { continue };
                    let receipt = Receipt { address: question.address, nonce };
                    WriteProof { receipt, holders, confirmed }
                        .verify(self.client.network())
                        .map_err(|flaw| Trouble::FalseProof(flaw.to_string()))?;
                    question.decide(Ok(if is_fresh() { Verdict::Saved } else { Verdict::Open }));
                }
            }
        }
        Err(Trouble::Malformed)
    }

    /// Whether the elders of `round` sit in this client's map, if need be after a lookup among the nodes.
    async fn trusts(&self, round: &Confirmed) -> Result<bool, Trouble> {
        let check = async || {
            let map = self.client.map().await.map_err(|_| Untrusted::Elders)?;
            round.check(self.client.network(), map)
        };
        let mut checked = check().await;
        if checked == Err(Untrusted::Elders)
            && self.client.locate(round.section.prefix().first()).await.is_ok()
        {
            checked = check().await;
        }
        match checked {
            Err(flaw @ Untrusted::Forged) => Err(Trouble::FalseProof(flaw.to_string())),
            checked => Ok(checked.is_ok()),
        }
    }

    /// Sends the request, and notifies `moved` of each piece that is taken.
    async fn send(
        &self,
        questions: &[Question],
        nonce: Hash,
        moved: Arc<Notify>,
    ) -> Result<Response, Trouble> {
        let len = |it: &Question| it.chunk.as_ref().map(|chunk| chunk.bytes.len() as u32);
        let chunks = questions.iter().map(|it| (it.address, len(it))).collect();
        let batch = Batch { challenge: self.challenge.load(Relaxed), nonce, chunks };
        let mut pieces = vec![frame(&batch.sign(self.client.network(), &self.grant))];
        for Chunk { stamp, bytes } in questions.iter().filter_map(|it| it.chunk.as_ref()) {
            pieces.push(frame(stamp));
            pieces.extend(bytes.chunks(PIECE_BYTES).map(|piece| bytes.slice_ref(piece)));
        }
        let bytes = questions.iter().map(Question::bytes).sum::<usize>() as u64;
        self.client.look(move |driver| driver.machine.count_delegated(bytes)).await.ok();
        let request = self.http.clone()?.post(&self.url).header(CONTENT_TYPE, MEDIA_TYPE);
        let request = request.header(CONTENT_LENGTH, pieces.iter().map(Bytes::len).sum::<usize>());
        let body = stream::iter(pieces).map(move |piece| {
            moved.notify_one();
            Ok::<_, Infallible>(piece)
        });
        let response = request.body(Body::wrap_stream(body)).send().await;
        self.accepted(response.map_err(|error| unreached(&error))?).await
    }

    /// Notes the challenge in `response`, and fails unless answers follow.
    async fn accepted(&self, mut response: Response) -> Result<Response, Trouble> {
        let (status, headers) = (response.status(), response.headers());
        let header = |name: &str| headers.get(name).and_then(|value| value.to_str().ok());
        let challenge = header(CHALLENGE).and_then(|text| text.parse().ok());
        challenge.inspect(|challenge| self.challenge.store(*challenge, Relaxed));
        let kind = header(CONTENT_TYPE.as_str()).unwrap_or_default();
        match status {
            StatusCode::OK if kind == MEDIA_TYPE => Ok(response),
            StatusCode::UNAUTHORIZED if challenge.is_some() => Err(Trouble::Challenged),
            _ if status.is_success() => Err(Trouble::Malformed),
            _ if kind.starts_with("text/plain") => {
                let text = response.chunk().await.ok().flatten().unwrap_or_default();
                let text = String::from_utf8_lossy(&text);
                let line = text.chars().take_while(|it| matches!(it, ' '..='~')).take(SHOWN_CHARS);
                Err(Trouble::Refused(status.as_u16(), line.collect()))
            }
            _ => {
                let reason = status.canonical_reason().unwrap_or_default();
                Err(Trouble::Refused(status.as_u16(), reason.to_owned()))
            }
        }
    }
}

/// The innermost cause is the one that says what to mend, such as a certificate.
fn unreached(error: &(dyn Error + 'static)) -> Trouble {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    Trouble::Unreached(causes.last().unwrap_or(error).to_string())
}
