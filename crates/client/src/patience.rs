//! Reads that outlast an outage.
//!
//! A failed read looks the same whether the chunk is lost or the reader's own link is down. So the
//! chunk's section is looked up. While the section is silent, the read waits. A chunk is given up
//! once a read of it has failed between two answers of its section.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use sectionstore_protocol::lookup::LookupError;
use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::{Address, Prefix};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use crate::sync::lock;
use crate::{ChunkSource, Client, Error, Reader};

/// As long as a `put` waits. A router restarts in a fraction of this time.
const PATIENCE: Duration = Duration::from_secs(600);
/// Without any link, a lookup fails at once.
const PAUSE: Duration = Duration::from_secs(2);

impl Client {
    /// A reader for long transfers. Once it has read anything, it waits ten minutes for a section that
    /// has fallen silent, and calls `tell` as the wait begins. If the rest of the network is silent too by
    /// then, it fails with [`Error::Lookup`]. It tells [`Error::TakenDown`] from [`Error::Unavailable`].
    pub fn patient_reader(&self, tell: impl Fn(Prefix) + Send + Sync + 'static) -> Reader {
        let sections = AskingClient { client: self.clone(), takedowns: OnceCell::new() };
        reader(Arc::new(self.clone()), sections, tell)
    }
}

pub(crate) fn reader(
    source: Arc<dyn ChunkSource>,
    sections: impl Sections,
    tell: impl Fn(Prefix) + Send + Sync + 'static,
) -> Reader {
    Reader::new(Arc::new(Patient {
        source,
        sections,
        tell: Box::new(tell),
        state: Mutex::default(),
    }))
}

/// What can be found out about a chunk that has not come.
pub(crate) trait Sections: Send + Sync + 'static {
    /// The section of `chunk`, if it does not answer now.
    fn silent(&self, chunk: Address) -> impl Future<Output = Result<Option<Prefix>, Error>> + Send;

    fn is_taken_down(&self, chunk: Address) -> impl Future<Output = Result<bool, Error>> + Send;
}

struct AskingClient {
    client: Client,
    /// The list may be long, so it is asked for only once a read has failed.
    takedowns: OnceCell<Takedowns>,
}

impl Sections for AskingClient {
    async fn silent(&self, chunk: Address) -> Result<Option<Prefix>, Error> {
        if self.client.locate(chunk).await.is_ok() {
            return Ok(None);
        }
        self.client.look(move |driver| Some(driver.machine.map().anchor(&chunk).0)).await
    }

    async fn is_taken_down(&self, chunk: Address) -> Result<bool, Error> {
        let takedowns = self.takedowns.get_or_try_init(|| self.client.likely_takedowns()).await?;
        Ok(takedowns.of(&chunk).is_some())
    }
}

struct Patient<S> {
    source: Arc<dyn ChunkSource>,
    sections: S,
    tell: Box<dyn Fn(Prefix) + Send + Sync>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    last_read: Option<Address>,
    /// All chunks of a section share one wait.
    silent_since: BTreeMap<Prefix, Instant>,
}

impl<S: Sections> Patient<S> {
    /// Pauses before the next try at `chunk`, or fails if its `section` has been silent for too long.
    async fn wait(&self, chunk: Address, section: Prefix, last_read: Address) -> Result<(), Error> {
        let since = *lock(&self.state).silent_since.entry(section).or_insert_with(|| {
            (self.tell)(section);
            Instant::now()
        });
        if since.elapsed() < PATIENCE {
            sleep(PAUSE).await;
            return Ok(());
        }
        Err(match self.sections.silent(last_read).await? {
            Some(_) => Error::Lookup(LookupError::NoAnswer),
            None => Error::Unavailable(chunk),
        })
    }

    fn note_read(&self, chunk: Address) {
        let mut state = lock(&self.state);
        state.last_read = Some(chunk);
        state.silent_since.retain(|section, _| !section.covers(&chunk));
    }
}

impl<S: Sections> ChunkSource for Patient<S> {
    fn chunk_bytes(&self) -> usize {
        self.source.chunk_bytes()
    }

    fn read(
        &self,
        chunk: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            let mut has_answered = false;
            loop {
                let read = self.source.read(chunk, range.clone(), len).await;
                // Before the first chunk, the ticket may be wrong, and the user is still watching.
                let last_read = lock(&self.state).last_read;
                let (Err(Error::Unavailable(_)), Some(last_read)) = (&read, last_read) else {
                    return read.inspect(|_| self.note_read(chunk));
                };
                let silent = self.sections.silent(chunk).await?;
                if let Some(section) = silent {
                    self.wait(chunk, section, last_read).await?;
                } else if self.sections.is_taken_down(chunk).await? {
                    return Err(Error::TakenDown(chunk));
                } else if has_answered {
                    return read;
                }
                has_answered = silent.is_none();
            }
        })
    }
}
