//! Lookups and reads that outlast an outage. All commands wait by this one rule.
//!
//! A section that is silent or behind is waited for, up to a limit. But nothing is waited for until some node has
//! answered: the ticket may be wrong, and the user is still watching.
//!
//! A failed read looks the same whether the chunk is lost or the reader's own link is down. So the
//! chunk's section is looked up, and asked whether it serves readers. While the section is silent, the read waits. A chunk is given up
//! once a read of it has failed between two answers of its section, unless all that would hold it are away: that is
//! waited for too, and does not keep the section's other chunks from being read.
//!
//! A read or a check that nodes refuse for their allowances waits for the next hour. Meanwhile a node may shut the
//! client's address out, as for what a gateway at that address sends. So silence after a refusal is waited out too.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, join_all};
use futures_util::{StreamExt, stream};
use sectionstore_protocol::client::{BULK_HOLD, PublishError, WriteError};
use sectionstore_protocol::history::{Generation, Section};
use sectionstore_protocol::lookup::LookupError;
use sectionstore_protocol::network::HOLDERS;
use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::wire::{Refusal, Request, Response};
use sectionstore_protocol::{Address, Prefix, PublicKey};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

use crate::audit::Nodes;
use crate::sync::lock;
use crate::{ChunkSource, Client, Error, IsTakenDown, Reader};

/// As long as a `put` waits. A router restarts in a fraction of this time.
pub const PATIENCE: Duration = Duration::from_secs(600);
/// Without any link, a lookup fails at once.
pub(crate) const PAUSE: Duration = Duration::from_secs(2);
/// Holders that have been removed answer before they are members again, and a read asks only members.
const READMISSION: Duration = Duration::from_secs(60);
/// Once a section has been waited for in vain, one read in so long sees whether it is back. The others fail at once.
const LOOK_AGAIN: Duration = Duration::from_secs(60);
/// So many members are asked whether they serve, a few at a time. With 55% dark, all of them are one time in 150,000.
const ASKED: (usize, usize) = (20, HOLDERS);
/// For a small call over a new connection.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// A section that has just come back has so long to find its quorum.
const RECOVERY: Duration = Duration::from_secs(30);
/// An allowance that has no more by then has none until the month ends.
const NEXT_HOUR: Duration = Duration::from_secs(3600);
/// If so many waits in a row bring nothing, others take each hour first, or the refusals are lies.
const WAITS_IN_VAIN: u32 = 3;
/// A node that has shut the client out has so long to answer again, once its hour has ended.
const REOPENING: Duration = Duration::from_secs(120);

/// What a patient client has begun to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// It does not answer.
    Section(Prefix),
    /// The volunteers' allowances of traffic have more after so long.
    Allowances(Duration),
}

pub(crate) struct Patience {
    limit: Duration,
    tell: Box<dyn Fn(Awaited) + Send + Sync>,
    awaits_allowances: AtomicBool,
    /// The end of the wait for allowances that was last told of.
    told_until: Mutex<Option<Instant>>,
    /// The nodes whose last answer to a check was a refusal for their allowance, and when each has more.
    short: Mutex<BTreeMap<PublicKey, Instant>>,
    /// When a lookup was last waited for.
    last_outage: Mutex<Option<Instant>>,
}

impl Patience {
    pub fn new(limit: Duration, tell: impl Fn(Awaited) + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            limit,
            tell: Box::new(tell),
            awaits_allowances: (limit >= PATIENCE).into(),
            told_until: Mutex::default(),
            short: Mutex::default(),
            last_outage: Mutex::default(),
        })
    }

    /// Whether to try again, where allowances have given nothing `since` then and have more after `wait`. If so, it
    /// has paused. That is for a minute at most, as an owner may allow more at any time.
    async fn outlasts_allowances(&self, since: Instant, wait: Duration) -> bool {
        let longest = if self.awaits_allowances.load(Relaxed) { NEXT_HOUR } else { self.limit };
        if wait > longest || since.elapsed() >= longest * WAITS_IN_VAIN {
            return false;
        }
        let now = Instant::now();
        let is_news = {
            let mut told = lock(&self.told_until);
            told.take_if(|until| *until + BULK_HOLD <= now);
            told.is_none() && told.replace(now + wait).is_none()
        };
        if is_news {
            (self.tell)(Awaited::Allowances(wait));
        }
        sleep(wait.clamp(PAUSE, BULK_HOLD)).await;
        true
    }

    /// Notes the `answer` of a `node` that was first asked `since` then, and says whether to ask again, after a pause.
    pub async fn outlasts_check(
        &self,
        node: PublicKey,
        since: Instant,
        answer: Option<&Response>,
    ) -> bool {
        let renews = match answer {
            Some(&Response::Refused(Refusal::Allowance { seconds })) => {
                Some(Instant::now() + Duration::from_secs(seconds.into()))
            }
            Some(_) => None,
            None => lock(&self.short).get(&node).copied().filter(may_be_shut_out),
        };
        let Some(renews) = renews else {
            lock(&self.short).remove(&node);
            return false;
        };
        lock(&self.short).insert(node, renews);
        self.outlasts_allowances(since, renews - Instant::now()).await
    }
}

/// Whether an allowance that `renews` then may be why its node is silent.
fn may_be_shut_out(renews: &Instant) -> bool {
    renews.elapsed() < REOPENING
}

impl Client {
    /// A clone whose lookups, announcements and readers wait up to `limit` for a section, and call `tell` as a wait
    /// begins. If the rest of the network is silent too by then, a read fails with [`Error::Lookup`]. Its readers tell
    /// [`Error::TakenDown`] from [`Error::Unavailable`]. With the [usual limit](PATIENCE) or more, they also wait for the
    /// allowances' next hour.
    #[must_use]
    pub fn with_patience(
        &self,
        limit: Duration,
        tell: impl Fn(Awaited) + Send + Sync + 'static,
    ) -> Self {
        let (patience, client) = (Patience::new(limit, tell), self.without_patience());
        let sections = AskingClient { client: client.clone(), takedowns: OnceCell::new() };
        let mut patient = self.reading_from(source(Arc::new(client), sections, patience.clone()));
        patient.patience = Some(patience);
        patient
    }

    /// A reader for long transfers, which has [ten minutes](PATIENCE) of that [patience](Self::with_patience).
    pub fn patient_reader(&self, tell: impl Fn(Awaited) + Send + Sync + 'static) -> Reader {
        self.with_patience(PATIENCE, tell).reader()
    }

    /// Has a patient client and its clones wait for the allowances' next hour, though their limit is short.
    pub fn await_allowances(&self) {
        self.patience.iter().for_each(|patience| patience.awaits_allowances.store(true, Relaxed));
    }

    /// How many nodes have refused a patient client's last check for their allowances.
    pub fn nodes_short_of_traffic(&self) -> usize {
        self.patience.as_ref().map_or(0, |patience| lock(&patience.short).len())
    }

    pub(crate) fn without_patience(&self) -> Self {
        let mut client = self.clone();
        client.patience = None;
        client
    }

    pub(crate) fn begin_wait(&self) -> Waiting<'_> {
        Waiting { client: self, began: Instant::now(), has_told: false }
    }

    /// Whether a section that was waited for has only just come back.
    pub(crate) fn is_recovering(&self) -> bool {
        let last = self.patience.as_ref().and_then(|patience| *lock(&patience.last_outage));
        last.is_some_and(|last| last.elapsed() < RECOVERY)
    }

    pub(crate) async fn has_been_answered(&self) -> bool {
        self.stats().await.is_ok_and(|stats| stats.proof_bytes > 0)
    }

    /// Whether any node has answered a lookup. If none has, the other quarters than that of `address` are tried.
    async fn is_in_touch(&self, address: Address) -> bool {
        let is_all = self.look(move |it| it.machine.map().section(&address).map(|it| it.prefix()));
        if !self.has_been_answered().await && !matches!(is_all.await, Ok(Some(Prefix::ROOT))) {
            join_all([0x40, 0x80, 0xc0].map(|bits| {
                let mut other = address;
                other.0[0] ^= bits;
                self.locate_once(other)
            }))
            .await;
        }
        self.has_been_answered().await
    }
}

/// The tries at one thing.
pub(crate) struct Waiting<'a> {
    client: &'a Client,
    began: Instant,
    has_told: bool,
}

impl Waiting<'_> {
    /// Whether to try again after `cause` in the section of `address`. If so, it has paused.
    pub async fn outlasts(&mut self, address: Address, cause: &Error) -> bool {
        let Some(patience) = &self.client.patience else { return false };
        let may_pass = match *cause {
            Error::Lookup(why)
            | Error::NotPublished(PublishError::Undecided(WriteError::Lookup(why))) => {
                why != LookupError::Fork
            }
            Error::NotPublished(PublishError::Undecided(
                WriteError::NoQuorum | WriteError::Sealed,
            )) => true,
            _ => false,
        };
        if !may_pass
            || self.began.elapsed() >= patience.limit
            || !self.client.is_in_touch(address).await
        {
            return false;
        }
        if !std::mem::replace(&mut self.has_told, true)
            && let Ok(section) =
                self.client.look(move |it| it.machine.map().anchor(&address).0).await
        {
            (patience.tell)(Awaited::Section(section));
        }
        sleep(PAUSE).await;
        *lock(&patience.last_outage) = Some(Instant::now());
        true
    }
}

pub(crate) fn source(
    source: Arc<dyn ChunkSource>,
    sections: impl Sections,
    patience: Arc<Patience>,
) -> Arc<dyn ChunkSource> {
    Arc::new(Patient { source, sections, patience, state: Mutex::default() })
}

/// What can be found out about a chunk that has not come.
pub(crate) trait Sections: Send + Sync + 'static {
    /// The section of `chunk`, if it does not answer now.
    fn silent(&self, chunk: Address) -> impl Future<Output = Result<Option<Prefix>, Error>> + Send;

    /// The section of `chunk`, if four of its holders are silent or have lately been removed.
    fn holders_away(&self, chunk: Address) -> impl Future<Output = Option<Prefix>> + Send;

    fn is_taken_down(&self, chunk: Address) -> impl Future<Output = Result<bool, Error>> + Send;

    /// Whether any node has answered, though the section of `chunk` does not.
    fn is_in_touch(&self, chunk: Address) -> impl Future<Output = bool> + Send;
}

struct AskingClient {
    client: Client,
    /// The list may be long, so it is asked for only once a read has failed.
    takedowns: OnceCell<Takedowns>,
}

impl Sections for AskingClient {
    async fn silent(&self, chunk: Address) -> Result<Option<Prefix>, Error> {
        if let Ok(section) = self.client.locate(chunk).await
            && let keys = Vec::from_iter(section.adults().map(|(_, it)| it.key).take(ASKED.0))
            && any_serves(&self.client, &section, keys, chunk).await
        {
            return Ok(None);
        }
        self.client.look(move |driver| Some(driver.machine.map().anchor(&chunk).0)).await
    }

    async fn holders_away(&self, chunk: Address) -> Option<Prefix> {
        let section = self.client.look(move |it| it.machine.map().section(&chunk).cloned());
        let section = section.await.ok()??;
        are_holders_away(&self.client, &section, chunk).await.then(|| section.prefix())
    }

    async fn is_taken_down(&self, chunk: Address) -> Result<bool, Error> {
        let takedowns = self.takedowns.get_or_try_init(|| self.client.likely_takedowns()).await?;
        Ok(takedowns.of(&chunk).is_some())
    }

    async fn is_in_touch(&self, chunk: Address) -> bool {
        self.client.is_in_touch(chunk).await
    }
}

/// See [`Sections::holders_away`].
pub(crate) async fn are_holders_away(
    nodes: &impl Nodes,
    section: &Section,
    chunk: Address,
) -> bool {
    // One that was removed may still answer us, but a read asks only members.
    let gone = section.departures.iter().filter(|it| section.member_with(&it.key).is_none());
    let gone = BTreeMap::from_iter(gone.map(|it| (it.address.distance(&chunk), it)));
    let order = section.closest(&chunk, usize::MAX);
    // Those who have come since the last of the nearest went cannot have had it from them.
    let last_gone = gone.values().take(HOLDERS).map(|it| it.generation).max();
    // A write is saved without one of them, so that one's word settles nothing.
    let enough = (gone.len() + order.len()).min(HOLDERS - 1);
    for before in [Generation::MAX].into_iter().chain(last_gone) {
        let adults = order.iter().filter(|(at, _)| section.members[at].since < before);
        let adults = adults.take(HOLDERS).map(|(at, key)| (at.distance(&chunk), Some(*key)));
        let nearest = BTreeMap::from_iter(gone.keys().map(|at| (*at, None)).chain(adults));
        let serves = |key| any_serves(nodes, section, Vec::from_iter(key), chunk);
        let serve = join_all(nearest.into_values().take(HOLDERS).map(serves)).await;
        if serve.iter().filter(|serves| !**serves).count() >= enough {
            return true;
        }
    }
    false
}

/// Whether any of these nodes of `section` serves readers. One that has been alone for a while still answers lookups, but
/// refuses reads, as it may have missed a takedown.
async fn any_serves(
    nodes: &impl Nodes,
    section: &Section,
    keys: Vec<PublicKey>,
    address: Address,
) -> bool {
    let ask = |key| async move {
        let read = Nodes::call(nodes, section, key, Request::Read { address, range: Some(0..1) });
        !matches!(
            timeout(ANSWER_WITHIN, read).await,
            Err(_) | Ok(None | Some(Response::Refused(Refusal::Starting | Refusal::Busy)))
        )
    };
    stream::iter(keys).map(ask).buffer_unordered(ASKED.1).any(std::future::ready).await
}

struct Patient<S> {
    source: Arc<dyn ChunkSource>,
    sections: S,
    patience: Arc<Patience>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    last_read: Option<Address>,
    /// All chunks of a section share one wait.
    silent_since: BTreeMap<Prefix, Instant>,
    /// The chunks of a section whose holders are away share another, until one of them is read.
    away_since: BTreeMap<Prefix, Instant>,
    /// When a read last failed in a section whose wait is over.
    given_up: BTreeMap<Prefix, Instant>,
    /// Since when allowances have refused reads, and no chunk has come.
    short_since: Option<Instant>,
}

impl<S: Sections> Patient<S> {
    /// Pauses before the next try at `chunk`, or fails if its `section` has been silent for too long.
    async fn wait(
        &self,
        chunk: Address,
        section: Prefix,
        last_read: Option<Address>,
    ) -> Result<(), Error> {
        let since = *lock(&self.state).silent_since.entry(section).or_insert_with(|| {
            (self.patience.tell)(Awaited::Section(section));
            Instant::now()
        });
        if since.elapsed() < self.patience.limit {
            sleep(PAUSE).await;
            return Ok(());
        }
        if let Some(last_read) = last_read
            && self.sections.silent(last_read).await?.is_some()
        {
            return Err(Error::Lookup(LookupError::NoAnswer));
        }
        lock(&self.state).given_up.insert(section, Instant::now());
        Err(Error::Unavailable(chunk))
    }

    /// Whether to try again as the holders of `chunk` are away, or lately were. If so, it has paused.
    async fn awaits_holders(
        &self,
        chunk: Address,
        last_away: &mut Option<(Prefix, Instant)>,
    ) -> bool {
        if let Some(section) = self.sections.holders_away(chunk).await {
            *last_away = Some((section, Instant::now()));
        }
        let Some((section, _)) = last_away.filter(|(_, at)| at.elapsed() < READMISSION) else {
            return false;
        };
        let since = *lock(&self.state).away_since.entry(section).or_insert_with(|| {
            (self.patience.tell)(Awaited::Section(section));
            Instant::now()
        });
        let waits = since.elapsed() < self.patience.limit;
        if waits {
            sleep(PAUSE).await;
        }
        waits
    }

    fn is_given_up(&self, chunk: &Address) -> bool {
        let state = lock(&self.state);
        state
            .given_up
            .iter()
            .any(|(section, at)| section.covers(chunk) && at.elapsed() < LOOK_AGAIN)
    }

    fn note_read(&self, chunk: Address) {
        let mut state = lock(&self.state);
        (state.last_read, state.short_since) = (Some(chunk), None);
        state.given_up.retain(|section, _| !section.covers(&chunk));
        state.silent_since.retain(|section, _| !section.covers(&chunk));
    }
}

impl<S: Sections> ChunkSource for Patient<S> {
    fn chunk_bytes(&self) -> usize {
        self.source.chunk_bytes()
    }

    fn taken_down(&self) -> BoxFuture<'_, Result<IsTakenDown, Error>> {
        Box::pin(async {
            let (began, anywhere) = (Instant::now(), Address([0; 32]));
            loop {
                match self.source.taken_down().await {
                    Err(Error::UnknownTakedowns | Error::Lookup(_))
                        if began.elapsed() < self.patience.limit
                            && self.sections.is_in_touch(anywhere).await =>
                    {
                        sleep(PAUSE).await;
                    }
                    known => return known,
                }
            }
        })
    }

    fn read(
        &self,
        chunk: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            let mut has_answered = false;
            let (mut last_away, mut renews) = (None, None);
            loop {
                if self.is_given_up(&chunk) {
                    return Err(Error::Unavailable(chunk));
                }
                let mut read = self.source.read(chunk, range.clone(), len).await;
                // While other nodes answer, the section may only be away, and is waited for.
                if matches!(read, Err(Error::Lookup(LookupError::ShutOut)))
                    && self.sections.is_in_touch(chunk).await
                {
                    read = Err(Error::Unavailable(chunk));
                }
                match (&read, renews.filter(may_be_shut_out)) {
                    (Err(Error::Allowance { wait }), _) => renews = Some(Instant::now() + *wait),
                    (
                        Err(
                            Error::Unavailable(_)
                            | Error::Lookup(LookupError::NoAnswer | LookupError::ShutOut),
                        ),
                        Some(at),
                    ) => {
                        read = Err(Error::Allowance { wait: at - Instant::now() });
                    }
                    _ => {}
                }
                if let Err(Error::Allowance { wait }) = read {
                    let since = *lock(&self.state).short_since.get_or_insert_with(Instant::now);
                    if self.sections.is_taken_down(chunk).await? {
                        return Err(Error::TakenDown(chunk));
                    } else if self.patience.outlasts_allowances(since, wait).await {
                        continue;
                    }
                }
                let Err(Error::Unavailable(_)) = read else {
                    if last_away.is_some() {
                        lock(&self.state).away_since.retain(|section, _| !section.covers(&chunk));
                    }
                    return read.inspect(|_| self.note_read(chunk));
                };
                let silent = self.sections.silent(chunk).await?;
                let last_read = lock(&self.state).last_read;
                if let Some(section) = silent {
                    if last_read.is_none() && !self.sections.is_in_touch(chunk).await {
                        return Err(Error::Lookup(LookupError::NoAnswer));
                    }
                    self.wait(chunk, section, last_read).await?;
                } else if self.sections.is_taken_down(chunk).await? {
                    return Err(Error::TakenDown(chunk));
                } else if self.awaits_holders(chunk, &mut last_away).await {
                    has_answered = false;
                    continue;
                } else if has_answered {
                    return read;
                }
                has_answered = silent.is_none();
            }
        })
    }
}
