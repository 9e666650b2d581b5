//! Refusing an upload that would wait too long, before its body is read.
//!
//! A write is *late* once its body has been here for [`LATE`] without an answer. Many late writes show that the
//! network saves less than is sent, so a new one would only time out after its sender has uploaded it.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use super::intake::Pieces;
use super::refusal::Answer;
use super::wire::lock;
use crate::problem::Problem;

/// Four full versions.
const MOST_UPLOADS: usize = 1024;
/// A key changes once a second, and a write waits for 50 s.
const MOST_FOR_A_KEY: usize = 40;
const LATE: Duration = Duration::from_secs(15);
/// aws sends ten at a time and tries each only a few times. So it is never refused early, and outlasts a short outage.
const MOST_LATE: usize = 12;
/// Rides out a burst, and spaces the tries of a program that does not pause between them.
const PATIENCE: Duration = Duration::from_secs(5);
/// While late writes are being answered, a place will come. aws would use its five tries up before that, and give up a whole file.
const LONG_PATIENCE: Duration = Duration::from_secs(30);
const CROWD_RETURNS_IN: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The uploads to one name that have no answer yet.
#[derive(Clone)]
pub(super) struct Backlog {
    places: Arc<Semaphore>,
    keys: Arc<Mutex<HashMap<String, Waiting>>>,
    /// When an upload last ended beside another.
    crowded_at: Arc<Mutex<Option<Instant>>>,
    /// When a late write last ended.
    moved_at: Arc<Mutex<Option<Instant>>>,
}

/// The uploads of one key. They count as one, so that a crowd there keeps no other key out.
#[derive(Default)]
struct Waiting {
    uploads: usize,
    /// When the first whole body came, since one of them was last answered.
    since: Option<Instant>,
}

impl Waiting {
    fn is_late(&self) -> bool {
        self.since.is_some_and(|at| at.elapsed() >= LATE)
    }
}

/// An upload's place in the [`Backlog`], until this is dropped.
pub(super) struct Place {
    backlog: Backlog,
    key: String,
    _permit: OwnedSemaphorePermit,
}

impl Backlog {
    pub fn new() -> Self {
        Self {
            places: Arc::new(Semaphore::new(MOST_UPLOADS)),
            keys: Arc::default(),
            crowded_at: Arc::default(),
            moved_at: Arc::default(),
        }
    }

    /// Gives an upload of `key` a place once it has its `memory`, or refuses it.
    pub async fn admit<T>(
        &self,
        key: &str,
        memory: impl Future<Output = Answer<T>>,
    ) -> Answer<(Place, T)> {
        let (began, mut memory, mut leased) = (Instant::now(), pin!(memory), None);
        let permit = timeout(PATIENCE, self.places.clone().acquire_owned()).await;
        let _permit = permit.map_err(|_| Problem::Busy)?.expect("it is never closed");
        loop {
            match leased {
                None => leased = timeout(LOOK_EVERY, &mut memory).await.ok().transpose()?,
                Some(_) => sleep(LOOK_EVERY).await,
            }
            let mut keys = self.keys();
            let late = keys.values().filter(|it| it.is_late());
            let is_full = late.count() >= MOST_LATE
                || keys.get(key).is_some_and(|it| it.uploads >= MOST_FOR_A_KEY);
            if let Some(leased) = leased.take_if(|_| !is_full) {
                keys.entry(key.into()).or_default().uploads += 1;
                return Ok((Place { backlog: self.clone(), key: key.into(), _permit }, leased));
            } else if is_full && began.elapsed() >= self.patience() {
                return Err(Problem::Busy.into());
            }
        }
    }

    fn patience(&self) -> Duration {
        let is_moving = lock(&self.moved_at).is_some_and(|at| at.elapsed() < LONG_PATIENCE);
        if is_moving { LONG_PATIENCE } else { PATIENCE }
    }

    /// The `body` of `key`, whose wait begins once all its `length` has come. A slow sender is no sign of an overload.
    pub fn watching(&self, key: &str, mut length: u64, body: Pieces) -> Pieces {
        let (backlog, key) = (self.clone(), key.to_owned());
        let note = move |piece: &bytes::Bytes| {
            length = length.saturating_sub(piece.len() as u64);
            if length == 0
                && let Some(waiting) = backlog.keys().get_mut(&key)
            {
                waiting.since.get_or_insert_with(Instant::now);
            }
        };
        body.inspect_ok(note).boxed()
    }

    fn keys(&self) -> MutexGuard<'_, HashMap<String, Waiting>> {
        lock(&self.keys)
    }
}

impl Place {
    /// Whether its sender has one upload at a time, and is not just the first of a crowd to come back.
    pub fn is_alone(&self) -> bool {
        let crowded_at = *lock(&self.backlog.crowded_at);
        !self.has_company() && crowded_at.is_none_or(|at| at.elapsed() >= CROWD_RETURNS_IN)
    }

    fn has_company(&self) -> bool {
        self.backlog.places.available_permits() + 1 < MOST_UPLOADS
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if self.has_company() {
            *lock(&self.backlog.crowded_at) = Some(Instant::now());
        }
        let mut keys = self.backlog.keys();
        let waiting = keys.get_mut(&self.key).expect("a place keeps its key");
        if waiting.is_late() {
            *lock(&self.backlog.moved_at) = Some(Instant::now());
        }
        (waiting.uploads, waiting.since) = (waiting.uploads - 1, None);
        if waiting.uploads == 0 {
            keys.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures_util::stream;
    use s3s::S3ErrorCode::{self, SlowDown};

    use super::*;

    /// An upload of two bytes, of which so many have `come`.
    async fn upload(backlog: &Backlog, key: &str, come: usize) -> Result<Place, S3ErrorCode> {
        let body = stream::repeat(Ok("x".into())).take(come).boxed();
        let body = backlog.watching(key, 2, body);
        let (place, ()) = backlog.admit(key, ready(Ok(()))).await.map_err(|it| it.code)?;
        body.count().await;
        Ok(place)
    }

    async fn uploads(backlog: &Backlog, count: usize, come: usize) -> Vec<Place> {
        let mut places = Vec::new();
        for number in 0..count {
            places.push(upload(backlog, &format!("{come}/{number}"), come).await.unwrap());
        }
        places
    }

    #[tokio::test(start_paused = true)]
    async fn late_writes_keep_new_ones_out_until_one_is_answered_and_slow_senders_do_not() {
        let backlog = &Backlog::new();
        let (_slow, mut sent) =
            (uploads(backlog, 100, 1).await, uploads(backlog, MOST_LATE, 2).await);
        assert_eq!(upload(backlog, "new", 2).await.err(), None);
        sleep(LATE).await;
        let began = Instant::now();
        assert_eq!(upload(backlog, "new", 2).await.err(), Some(SlowDown));
        assert!(backlog.admit("without memory", pending::<Answer<()>>()).await.is_err());
        assert_eq!(began.elapsed(), 2 * PATIENCE);
        sent.pop();
        assert_eq!(upload(backlog, "new", 2).await.err(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_outwaits_late_writes_that_are_being_answered_but_not_for_ever() {
        for (late, answer) in [(20, None), (40, Some(SlowDown))] {
            let backlog = &Backlog::new();
            let mut sent = uploads(backlog, late, 2).await;
            sleep(LATE).await;
            let answering = async {
                while sent.pop().is_some() {
                    sleep(Duration::from_secs(3)).await;
                }
            };
            let (new, ()) = tokio::join!(upload(backlog, "new", 2), answering);
            assert_eq!(new.err(), answer);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_at_one_key_is_bounded_and_keeps_no_other_key_out() {
        let (backlog, mut places) = (&Backlog::new(), Vec::new());
        for _ in 0..MOST_FOR_A_KEY {
            places.push(upload(backlog, "index", 2).await.unwrap());
        }
        sleep(LATE).await;
        assert_eq!(upload(backlog, "index", 2).await.err(), Some(SlowDown));
        places.extend(uploads(backlog, MOST_UPLOADS - MOST_FOR_A_KEY, 1).await);
        assert_eq!(upload(backlog, "one more", 2).await.err(), Some(SlowDown));
        places.clear();
        assert!(backlog.keys().is_empty());
    }
}
