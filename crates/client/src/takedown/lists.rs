//! Learning what has been [taken down](Takedowns).
//!
//! A node says of a withdrawn chunk only that it is not there. The reason comes from the signed notice,
//! so no node can have a record reported as taken down.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use sectionstore_protocol::lookup::LookupError;
use sectionstore_protocol::notice::{Swap, Takedowns};
use sectionstore_protocol::wire::{Call, Refusal, Request, Response};
use sectionstore_protocol::{Address, Notices, PublicKey};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout};

use crate::client::entropy;
use crate::hedge::first_answers;
use crate::{ChunkSource, Client, Error, Publisher};

/// So many adults are asked for their notices, and so many answers are waited for.
const ASKED: (usize, usize) = (4, 2);
/// While those are late, up to so many more are asked: most can be dark together.
const ASKED_NEXT: usize = 32;
/// For a notice or a piece of a list, over a new connection.
pub(super) const TIMEOUT: Duration = Duration::from_secs(5);
/// How long a command looks for a node that can say what has been taken down.
const SEARCH: Duration = Duration::from_secs(15);
/// Meanwhile it tries another place this often, as whole sections can be off.
const ASK_AGAIN_EVERY: Duration = Duration::from_secs(1);

impl Client {
    /// What has been taken down, as far as this client has heard. This asks nobody.
    pub async fn takedowns(&self) -> Result<Takedowns, Error> {
        self.look(|driver| driver.takedowns().clone()).await
    }

    /// Asks a few adults of some section for the newest notices, and for the lists that a client needs.
    pub async fn fetch_notices(&self) -> Result<(), Error> {
        self.fetch_notices_of(false).await
    }

    /// The same, but it fails unless one of those would serve a reader itself. A node that is cut off, or
    /// has just started, still gives its notices, although it may have missed newer ones.
    pub async fn fetch_current_notices(&self) -> Result<(), Error> {
        self.fetch_notices_of(true).await
    }

    async fn fetch_notices_of(&self, must_serve: bool) -> Result<(), Error> {
        let (_, sources) = self.find_sources(must_serve).await?;
        self.pull_lists(&sources).await.map(drop)
    }

    /// Takes the notices of some adults near a random address. Gives that, and those who have answered.
    async fn find_sources(&self, must_serve: bool) -> Result<(Address, Vec<PublicKey>), Error> {
        let anywhere = Address(entropy()?);
        let adults = self.locate(anywhere).await?.closest(&anywhere, ASKED.0 + ASKED_NEXT);
        let pull = async |key| {
            // In this order, as a node that is back may catch up between the two.
            let counts = !must_serve || self.serves_readers(key, anywhere).await;
            self.pull_notices(key).await.filter(|_| counts).map(|_| key)
        };
        let asks = Vec::from_iter(adults.into_iter().map(|(_, key)| pull(key)));
        let sources = first_answers(asks, ASKED, || self.lag()).await;
        match sources.is_empty() {
            true if must_serve => Err(Error::UnknownTakedowns),
            true => Err(Error::Lookup(LookupError::NoAnswer)),
            false => Ok((anywhere, sources)),
        }
    }

    /// Takes what `sources` have of the newest lists. Says whether all of them have answered to the end.
    async fn pull_lists(&self, sources: &[PublicKey]) -> Result<bool, Error> {
        let mut have_answered = true;
        for source in sources {
            let mut is_news = Some(true);
            while is_news == Some(true) && !self.notices().await?.client_lacks().is_empty() {
                is_news = self.pull_notices(*source).await;
            }
            have_answered &= is_news.is_some();
        }
        Ok(have_answered)
    }

    /// Asks for a chunk that nobody has, which costs `node` no work on its disk.
    async fn serves_readers(&self, node: PublicKey, address: Address) -> bool {
        let request = Request::Read { address, range: Some(0..1) };
        let call = Call { known: Default::default(), request };
        let reply = self.call(node, call, TIMEOUT + self.lag()).await;
        reply.is_ok_and(|reply| {
            !matches!(reply.response, Response::Refused(Refusal::Busy | Refusal::Starting))
        })
    }

    /// Whether `source` has given anything new. None if it has not answered.
    async fn pull_notices(&self, source: PublicKey) -> Option<bool> {
        let mut notices = self.notices().await.ok()?;
        let lacks = notices.client_lacks();
        let given =
            self.swap_with(source, Swap { pulls: true, lacks, ..notices.swap(None) }).await?;
        let is_news = notices.merge(self.network(), &given);
        if is_news {
            self.look(move |driver| driver.endpoints.any().learn(&notices)).await.ok()?;
        }
        Some(is_news)
    }

    /// What `source` gives for `ours`, unchecked.
    async fn swap_with(&self, source: PublicKey, ours: Swap) -> Option<Notices> {
        let call = Call { known: Default::default(), request: Request::Notices(ours.into()) };
        let reply = self.call(source, call, TIMEOUT + self.lag()).await.ok()?;
        let Response::Notices(theirs) = reply.response else { return None };
        Some(theirs.gives)
    }

    /// What has been taken down, after a try at [`Self::fetch_notices`] that holds nobody up for long. It may
    /// be out of date, so it is only good for explaining a failure.
    pub async fn likely_takedowns(&self) -> Result<Takedowns, Error> {
        timeout(TIMEOUT, self.fetch_notices()).await.ok();
        self.takedowns().await
    }

    /// What has been taken down, by the lists of nodes that serve readers now. Fails if it cannot get those.
    pub async fn fresh_takedowns(&self) -> Result<Takedowns, Error> {
        // A lookup that waited would hide why the search has failed.
        let (mut waiting, hasty) = (self.begin_wait(), self.without_patience());
        loop {
            match hasty.search_for_takedowns().await {
                Err(cause @ Error::Lookup(why))
                    if !matches!(why, LookupError::NoAnswer | LookupError::ShutOut)
                        || self.has_been_answered().await =>
                {
                    if !waiting.outlasts(Address([0; 32]), &cause).await {
                        return Err(cause);
                    }
                }
                found => return found,
            }
        }
    }

    async fn search_for_takedowns(&self) -> Result<Takedowns, Error> {
        let deadline = Instant::now() + SEARCH;
        loop {
            let (place, sources) = self.search_for_sources(deadline).await?;
            let have_answered = self.pull_lists(&sources).await?;
            let (mut notices, mut takedowns) = (self.notices().await?, Takedowns::default());
            if have_answered && !notices.has_takedown_lists() {
                notices = self.adopted_lists(place, &sources).await.unwrap_or(notices);
            }
            if notices.has_takedown_lists() {
                takedowns.follow(&notices);
                return Ok(takedowns);
            }
            sleep(ASK_AGAIN_EVERY).await;
            if Instant::now() >= deadline {
                return Err(Error::UnknownTakedowns);
            }
        }
    }

    /// The same, but it goes on trying through an outage for as long as `publisher` would.
    pub async fn await_takedowns(&self, publisher: &Publisher) -> Result<Takedowns, Error> {
        let patience = publisher.patience.as_ref().map(|policy| policy.limit).unwrap_or_default();
        let began = Instant::now();
        loop {
            match self.fresh_takedowns().await {
                Err(Error::UnknownTakedowns | Error::Lookup(_)) if began.elapsed() < patience => {}
                result => return result,
            }
        }
    }

    async fn search_for_sources(
        &self,
        deadline: Instant,
    ) -> Result<(Address, Vec<PublicKey>), Error> {
        let (mut turns, mut tries) = (interval(ASK_AGAIN_EVERY), FuturesUnordered::new());
        turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut cause = Error::Lookup(LookupError::NoAnswer);
        loop {
            tokio::select! {
                Some(tried) = tries.next() => match tried {
                    Err(Error::Lookup(LookupError::NoAnswer)) => {}
                    Err(failure @ (Error::Lookup(_) | Error::UnknownTakedowns)) => cause = failure,
                    found => return found,
                },
                _ = turns.tick() => tries.push(self.find_sources(true)),
                () = sleep_until(deadline) => return Err(cause),
            }
        }
    }

    /// The notices that the section of `place` has adopted, with what `sources` have of their lists. Nodes go
    /// by those while they lack the newest, as after a `steward withdraw` that was killed.
    async fn adopted_lists(&self, place: Address, sources: &[PublicKey]) -> Option<Notices> {
        let (section, true) = self.confirmed(place).await.ok()? else { return None };
        let mut adopted = Notices::newest(self.network(), [&section.notices]);
        // A node gives pieces only to a party that has its notices.
        let has = self.notices().await.ok()?.versions();
        for source in sources {
            while !adopted.has_takedown_lists()
                && let ask =
                    (Swap { has, pulls: true, lacks: adopted.client_lacks(), ..Swap::default() })
                && let Some(given) = self.swap_with(*source, ask).await
                && adopted.merge(self.network(), &given)
            {}
        }
        Some(adopted)
    }
}
