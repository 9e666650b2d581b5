//! What a transfer does about chunks that cannot be saved just now.
//!
//! A write that is held up by anything but its own bytes is *stuck*. It gives up its place in the
//! window, so that other chunks go on, and it is tried until it is saved. A section with a few stuck
//! writes is *blocked*, and is sent nothing new until one of those gets through. That spares a section
//! without a quorum, and slows a publisher down when holders are busy.
//!
//! The chunks of a blocked section wait in memory. If that lasts, and they can be read again, only
//! their addresses are kept, for another pass. The transfer gives up once it has saved nothing at all
//! for a long time.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use sectionstore_protocol::client::WriteError;
use sectionstore_protocol::lookup::LookupError;
use sectionstore_protocol::{Address, Prefix};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::Error;

/// One stuck write may only have bad luck with its holders. This many block their section.
const BLOCKING: usize = 4;
/// Most sections are over their trouble by then, and reading everything again has its cost.
const PASS_OVER_AFTER: Duration = Duration::from_secs(15);
/// Full disks wait for people. This is long enough to save what other sections can take.
const PATIENCE_WHEN_FULL: Duration = Duration::from_secs(20);
/// How often the user is told of each section.
const TELL_EVERY: Duration = Duration::from_secs(30);

/// A section that a transfer is waiting for, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    /// The section, or all the sections under this prefix if they have not been found.
    pub section: Prefix,
    /// What holds up one of its chunks.
    pub cause: WriteError,
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cause = self.cause.to_string();
        let cause = cause.trim_end_matches(": try again later");
        match self.section {
            Prefix::ROOT => write!(f, "waiting for the root section: {cause}"),
            section => write!(f, "waiting for section {section}: {cause}"),
        }
    }
}

/// How long a transfer goes on without saving a chunk, and whom it tells meanwhile.
#[derive(Clone)]
pub(crate) struct WaitPolicy {
    pub limit: Duration,
    pub tell: Arc<dyn Fn(Wait) + Send + Sync>,
}

#[derive(Default)]
struct WaitState {
    /// Each stuck chunk's section, and since when it has been stuck.
    stuck: BTreeMap<Address, (Prefix, Instant)>,
    told: BTreeMap<Prefix, Instant>,
    last_saved: Option<Instant>,
}

impl WaitState {
    /// The section of `chunk` and since when it has been blocked, if it is.
    fn blocked(&self, chunk: &Address) -> Option<(Prefix, Instant)> {
        let mut stuck = Vec::from_iter(self.stuck.values().filter(|(s, _)| s.covers(chunk)));
        stuck.sort_unstable_by_key(|(_, since)| *since);
        stuck.get(BLOCKING - 1).map(|found| **found)
    }
}

pub(crate) struct Waits {
    patience: WaitPolicy,
    state: watch::Sender<WaitState>,
}

impl Waits {
    pub fn new(patience: WaitPolicy) -> Self {
        Self { patience, state: watch::Sender::default() }
    }

    pub fn is_blocked(&self, chunk: &Address) -> bool {
        self.state.borrow().blocked(chunk).is_some()
    }

    /// Waits until the section of `chunk` is not blocked. If the chunk `may_be_passed_over`, this
    /// gives false instead once it should be left for another pass.
    pub async fn until_unblocked(&self, chunk: &Address, may_be_passed_over: bool) -> bool {
        let mut state = self.state.subscribe();
        loop {
            let Some((section, since)) = state.borrow_and_update().blocked(chunk) else {
                return true;
            };
            // With only one section there is nothing else to go on with.
            if !may_be_passed_over || section == Prefix::ROOT {
                state.changed().await.expect("we hold the sender");
            } else if timeout_at(since + PASS_OVER_AFTER, state.changed()).await.is_err() {
                return false;
            }
        }
    }

    /// Notes that `chunk`, which was first tried at `began`, is stuck. Fails if it is time to give up.
    pub fn stuck(
        &self,
        chunk: Address,
        began: Instant,
        wait: Wait,
        has_been_answered: bool,
    ) -> Result<(), Error> {
        use WriteError::{Chunk, Fork, FounderNotRetired, Full, Lookup, TooFewAdults};
        let (now, last_saved) = (Instant::now(), self.state.borrow().last_saved);
        let limit = match wait.cause {
            Chunk(_) | Fork => Duration::ZERO,
            Lookup(LookupError::NoAnswer | LookupError::ShutOut) if has_been_answered => {
                self.patience.limit
            }
            // The ticket is wrong or the network is not ready, and the user is still watching.
            Full
            | TooFewAdults
            | FounderNotRetired
            | Lookup(LookupError::NoAnswer | LookupError::ShutOut)
                if last_saved.is_none() =>
            {
                Duration::ZERO
            }
            Full => PATIENCE_WHEN_FULL.min(self.patience.limit),
            _ => self.patience.limit,
        };
        if now - last_saved.map_or(began, |saved| saved.max(began)) >= limit {
            return Err(Error::NotSaved(wait.cause));
        }
        let mut tells = false;
        self.state.send_modify(|state| {
            state.stuck.entry(chunk).or_insert((wait.section, now)).0 = wait.section;
            state.told.retain(|_, at| now - *at < TELL_EVERY);
            tells = !state.told.contains_key(&wait.section);
            state.told.entry(wait.section).or_insert(now);
        });
        if tells {
            (self.patience.tell)(wait);
        }
        Ok(())
    }

    pub fn saved(&self, chunk: &Address) {
        self.state.send_if_modified(|state| {
            state.last_saved = Some(Instant::now());
            state.stuck.remove(chunk).is_some()
        });
    }
}
