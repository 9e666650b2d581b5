//! Saving through a gateway, so that each chunk is sent once, and not to each of its five holders.
//!
//! The publisher stamps a chunk and draws a nonce. The gateway writes the chunk with that nonce, and gives back the
//! receipts and the confirmation. **The gateway is not trusted**: a chunk is saved only by a fresh proof that holds
//! against the publisher's own map. Nor is a failure believed. Whatever the gateway does not prove is written
//! directly, so every error that a transfer ends with is the network's own.
//!
//! A gateway answers within seconds, and goes on with the writes that have not ended by then. Their publisher asks
//! again, with a new nonce and without the bytes. That same question resumes a transfer.

mod exchange;
mod trial;
mod url;
pub mod wire;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::client::{OpOutcome, WriteError, WriteOptions, WriteProof};
use sectionstore_protocol::{Address, Grant, Hash, Prefix};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use self::exchange::{Gateway, Question, Verdict};
pub use self::url::{BadUrl, GatewayUrl};
use crate::sync::lock;
use crate::{Client, Error, Publisher, Sink};

/// With writes that take two seconds, this carries 64 MB/s. A gateway's default budget holds two such publishers.
const WINDOW_BYTES: usize = 128 << 20;
/// The requests under way without bytes, and with them. Two publishers together stay within the 32 connections
/// that a proxy may allow one address.
const REQUESTS: [usize; 2] = [4, 12];
/// No further chunk joins a request of this size. A request lasts as long as its slowest chunk, so together they
/// must hold several windows.
const REQUEST_BYTES: usize = 32 << 20;
/// How long a chunk waits for its proof. That outlasts the removal of dead holders, or a gateway's restart.
const PATIENCE: Duration = Duration::from_secs(20);
/// How often a gateway is sent one chunk.
const SENDS: u32 = 2;
/// The first and the longest pause before a gateway is asked again.
const PAUSES: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(500));
/// How long a gateway that does not work is left alone. Trying it may hold a transfer up for [`PATIENCE`].
const SET_ASIDE: Duration = Duration::from_secs(300);

/// Why chunks are written directly. Each completes "the gateway …".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Trouble {
    #[error("cannot be reached ({0})")]
    Unreached(String),
    #[error("does not answer")]
    Silent,
    #[error("is much slower than the nodes themselves")]
    Slow,
    #[error("answers {0} ({1})")]
    Refused(u16, String),
    #[error("keeps changing its challenge, as several behind one address would")]
    Challenged,
    #[error("is too old for this, or is no gateway")]
    Malformed,
    #[error("does not get chunks saved")]
    Unproved,
    #[error("HAS SENT A FALSE PROOF ({0}), which the steward should know")]
    FalseProof(String),
}

impl Trouble {
    /// Whether it may pass within seconds. If the gateway has never worked, the user is still watching.
    fn may_pass(&self, has_worked: bool) -> bool {
        match self {
            Self::Challenged | Self::Unproved | Self::Refused(429 | 503, _) => true,
            Self::Unreached(_) | Self::Refused(500.., _) => has_worked,
            _ => false,
        }
    }
}

impl Client {
    /// Has `publisher`, which this client has made for `grant`, send its chunks to the gateway at `url`. The grant's
    /// secret stays here. What that gateway does not save is written directly, and `tell` hears why now and then.
    pub fn via(
        &self,
        url: &GatewayUrl,
        publisher: Publisher,
        grant: Grant,
        tell: impl Fn(Trouble) + Send + Sync + 'static,
    ) -> Publisher {
        let gateway = Arc::new(Gateway::new(self.clone(), grant.clone(), url));
        let mut tasks = JoinSet::new();
        let queues = REQUESTS.map(|requests| {
            let (queue, questions) = mpsc::unbounded_channel();
            tasks.spawn(gather(gateway.clone(), questions, requests));
            queue
        });
        let (client, tell, record) = (self.clone(), Box::new(tell), Mutex::default());
        publisher.with_window(WINDOW_BYTES).with_sink(|direct| {
            Arc::new(Via { client, grant, direct, queues, tell, record, _tasks: tasks })
        })
    }

    /// A gateway's side: saves `chunk` with a publisher's `nonce`. Without the chunk, this succeeds only if the
    /// holders have it. If the holders change meanwhile, the proof may have another nonce.
    pub async fn write_for(
        &self,
        address: Address,
        nonce: Hash,
        chunk: Option<Chunk>,
    ) -> Result<WriteProof, Error> {
        self.ensure_roots_notice(address).await?;
        match self.op(move |machine, now| machine.write_for(now, address, nonce, chunk)).await? {
            OpOutcome::Written(result) => result.map_err(Error::NotSaved),
            other => unreachable!("a write ended in {other:?}"),
        }
    }
}

/// Keeps up to so many `requests` under way, each with the questions that have come while it waited for its turn.
async fn gather(
    gateway: Arc<Gateway>,
    mut questions: mpsc::UnboundedReceiver<Question>,
    requests: usize,
) {
    let mut under_way = JoinSet::new();
    while let Some(first) = questions.recv().await {
        if under_way.len() >= requests {
            under_way.join_next().await;
        }
        let (mut bytes, mut batch) = (first.bytes(), vec![first]);
        while bytes < REQUEST_BYTES
            && batch.len() < wire::MAX_CHUNKS
            && let Ok(next) = questions.try_recv()
        {
            bytes += next.bytes();
            batch.push(next);
        }
        under_way.spawn(gateway.clone().ask(batch));
    }
}

struct Via {
    client: Client,
    grant: Grant,
    direct: Arc<dyn Sink>,
    /// For questions without bytes, and with them. The transfers' windows bound these.
    queues: [mpsc::UnboundedSender<Question>; 2],
    tell: Box<dyn Fn(Trouble) + Send + Sync>,
    record: Mutex<Record>,
    _tasks: JoinSet<()>,
}

/// When the gateway last proved a chunk, was set aside, and was complained of.
#[derive(Default)]
struct Record {
    proved: Option<Instant>,
    set_aside: Option<Instant>,
    told: Option<Instant>,
    has_lied: bool,
    /// For the questions that are open. Setting the gateway aside ends them.
    wanted: CancellationToken,
}

impl Record {
    fn is_set_aside(&self) -> bool {
        self.has_lied || self.set_aside.is_some_and(|at| at.elapsed() < SET_ASIDE)
    }

    /// Notes the `trouble` of a chunk that `began` then, and says whether to tell the user.
    fn fail(&mut self, trouble: &Trouble, began: Instant) -> bool {
        let is_lie = matches!(trouble, Trouble::FalseProof(_));
        let is_due = self.told.is_none_or(|at| at.elapsed() >= SET_ASIDE);
        let tells = is_due || is_lie && !self.has_lied;
        self.has_lied |= is_lie;
        self.told = tells.then(Instant::now).or(self.told);
        // While other chunks get through, this one's section is more likely at fault.
        if *trouble != Trouble::Unproved || self.proved.is_none_or(|at| at < began) {
            self.set_aside = Some(Instant::now());
            std::mem::take(&mut self.wanted).cancel();
        }
        tells
    }
}

impl Via {
    /// Whether the gateway has proved that the chunk is saved. It is not asked while it is set aside.
    async fn delegate(
        &self,
        address: Address,
        bytes: &Bytes,
        ask_first: bool,
    ) -> Result<bool, Trouble> {
        let has_worked = || lock(&self.record).proved.is_some();
        let (mut sends, mut sent) = (!ask_first && has_worked(), 0);
        let (mut since, mut pause) = (Instant::now(), PAUSES.0);
        while !lock(&self.record).is_set_aside() {
            let trouble = match self.ask(address, sends.then(|| bytes.clone())).await {
                Ok(Verdict::Saved) => {
                    lock(&self.record).proved = Some(Instant::now());
                    return Ok(true);
                }
                Ok(Verdict::Unsaved) if sends || sent == SENDS => return Err(Trouble::Unproved),
                Ok(Verdict::Unsaved) => {
                    sends = true;
                    continue;
                }
                Ok(Verdict::Open) => Trouble::Unproved,
                Err(trouble) => trouble,
            };
            if std::mem::take(&mut sends) {
                (sent, since) = (sent + 1, Instant::now());
            }
            if since.elapsed() >= PATIENCE || !trouble.may_pass(has_worked()) {
                return Err(trouble);
            }
            sleep(pause).await;
            pause = PAUSES.1.min(2 * pause);
        }
        Ok(false)
    }

    async fn ask(&self, address: Address, bytes: Option<Bytes>) -> Result<Verdict, Trouble> {
        let (queue, (done, verdict)) =
            (&self.queues[usize::from(bytes.is_some())], oneshot::channel());
        let stamped =
            |bytes| Chunk { stamp: self.grant.stamp(self.client.network(), address), bytes };
        let wanted = lock(&self.record).wanted.clone();
        queue.send(Question { address, chunk: bytes.map(stamped), wanted, done: Some(done) }).ok();
        verdict.await.unwrap_or(Err(Trouble::Silent))
    }
}

impl Sink for Via {
    fn chunk_bytes(&self) -> usize {
        self.direct.chunk_bytes()
    }

    fn write(
        &self,
        address: Address,
        bytes: Bytes,
        mut options: WriteOptions,
    ) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async move {
            self.client.ensure_live(&self.grant).await?;
            self.client.ensure_roots_notice(address).await?;
            let began = Instant::now();
            match self.delegate(address, &bytes, options.ask_first).await {
                Ok(true) => return self.client.ensure_live(&self.grant).await,
                Err(trouble) if lock(&self.record).fail(&trouble, began) => (self.tell)(trouble),
                _ => {}
            }
            // The gateway may have got the chunk to its holders all the same.
            options.ask_first = true;
            self.direct.write(address, bytes, options).await
        })
    }

    fn held_up_by(
        &self,
        address: Address,
    ) -> BoxFuture<'_, Result<(Prefix, Option<WriteError>), Error>> {
        self.direct.held_up_by(address)
    }

    fn has_been_answered(&self) -> BoxFuture<'_, bool> {
        self.direct.has_been_answered()
    }
}
