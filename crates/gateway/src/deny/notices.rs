//! Asking the network what the steward has withdrawn.
//!
//! The caches would go on serving a withdrawn record, so the gateway asks for the notices by itself.
//! A gateway that gets no answer cannot know what has been withdrawn since, and serves no record.

use std::convert::Infallible;
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use sectionstore_client::{ChunkSource, Client, Error, Reader};
use sectionstore_protocol::client::BEHIND;
use sectionstore_protocol::notice::Takedowns;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use tracing::{info, warn};

use super::DenyList;

/// No record is served later than this after the last question that was answered.
const GOOD_FOR: Duration = Duration::from_secs(20);
/// Each time costs a lookup and eight small calls.
const ASK_EVERY: Duration = Duration::from_secs(3);
/// Each question goes to a random place, and may wait long for a section that is down. That must
/// not close the gateway, so while one is late, others begin this often.
const ASK_AGAIN_EVERY: Duration = Duration::from_secs(1);
/// If it is the gateway that makes them late, more would only be later.
const AT_ONCE_WHILE_BEHIND: usize = 2;
/// Enough for a lookup, and for silent nodes beside one that answers.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// How old the takedowns may be that a gateway goes by.
#[derive(Clone, Copy, Default)]
pub(super) enum Heard {
    /// There is no network to ask.
    #[default]
    Needless,
    Never,
    /// They were a node's newest at some moment after this. It is kept by both clocks, as the first
    /// stands still while the machine is suspended.
    Since(Instant, SystemTime),
}

impl Heard {
    pub fn is_current(self) -> bool {
        self.is_within(GOOD_FOR)
    }

    fn is_within(self, age: Duration) -> bool {
        match self {
            Self::Needless => true,
            Self::Never => false,
            Self::Since(steady, wall) => {
                steady.elapsed().max(wall.elapsed().unwrap_or_default()) < age
            }
        }
    }
}

/// A reader that says which chunks are taken down. A node would only say that they are not there.
pub(crate) fn unless_withdrawn(reader: &Reader, takedowns: Takedowns) -> Reader {
    let check = move |chunk| takedowns.of(&chunk).map_or(Ok(()), |_| Err(Error::TakenDown(chunk)));
    reader.clone().with_filter(check)
}

impl DenyList {
    /// From this call on, records are served only while the future keeps hearing from the network.
    pub(crate) fn follow_notices(
        &self,
        client: &Client,
    ) -> impl Future<Output = Result<Infallible, Error>> {
        self.denied_mut().heard = Heard::Never;
        self.keep_asking(client)
    }

    async fn keep_asking(&self, client: &Client) -> Result<Infallible, Error> {
        let (mut turns, mut questions) = (interval(ASK_AGAIN_EVERY), FuturesUnordered::new());
        turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut was_current = None;
        loop {
            tokio::select! {
                Some(result) = questions.next() => result?,
                _ = turns.tick() => {
                    // Those of the saved map, and whatever the client has come by in other ways.
                    self.set_takedowns(client.takedowns().await?);
                    let has_time = client.lag() < BEHIND || questions.len() < AT_ONCE_WHILE_BEHIND;
                    if has_time && !self.denied().heard.is_within(ASK_EVERY - ASK_AGAIN_EVERY / 2) {
                        questions.push(self.ask(client));
                    }
                    let is_current = self.can_serve();
                    match (was_current.replace(is_current), is_current) {
                        (Some(true), false) => warn!("no record is served, as no node has given the lists of takedowns lately"),
                        (Some(false), true) => info!("the lists of takedowns have come, so records are served"),
                        _ => {}
                    }
                }
            }
        }
    }

    async fn ask(&self, client: &Client) -> Result<(), Error> {
        let (steady, wall) = (Instant::now(), SystemTime::now());
        // While the gateway is behind, a late answer is better than none.
        let limit = if client.lag() < BEHIND { ANSWER_WITHIN } else { GOOD_FOR - ASK_EVERY };
        let is_answered =
            matches!(timeout(limit, client.fetch_current_notices()).await, Ok(Ok(())));
        let has_lists = client.notices().await?.has_takedown_lists();
        self.set_takedowns(client.takedowns().await?);
        let heard = &mut self.denied_mut().heard;
        if is_answered && has_lists && !matches!(heard, Heard::Since(later, _) if *later > steady) {
            *heard = Heard::Since(steady, wall);
        }
        Ok(())
    }
}
