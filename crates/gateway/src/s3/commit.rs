//! Gathering a name's waiting writes into one version.
//!
//! Each write is judged against the version that the new one follows, and the section decides only one
//! successor of that. So a condition holds between gateways too. The loser of a race judges all its writes
//! again. No write is answered before its version is decided, not even with a refusal, as that may rest on
//! another write of the same version. A second write of one key waits for the next version.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use sectionstore_client::{Client, Error, Grant, Name, Publisher, Reader};
use sectionstore_protocol::client::PublishError;
use sectionstore_protocol::history::Invalid;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, Sleep, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use tracing::warn;

use super::answer::SILENT_FOR;
use super::change::{Change, Draft, Outcome};
use super::dates::Calendar;
use super::object;
use super::refusal::{Answer, Refusal, refuse};
use crate::deny::unless_withdrawn;
use crate::shared::Shared;

/// Of one version. Each leaves up to about 100 KiB of pages in the edit, until that is saved.
const MOST_CHANGES: usize = 256;
/// With those that wait for a later version, as their key is taken.
const MOST_WAITING: usize = 4 * MOST_CHANGES;
/// AWS's programs give up on a request after a minute.
const PATIENCE: Duration = Duration::from_secs(50);
/// Enough for a version in a section that is well.
const LEAST_PATIENCE: Duration = Duration::from_secs(5);
/// The writers that have just been answered get so long to come back: each after the last, and all together.
/// At one version a second, two groups that take turns would have half the speed.
const LINGER: (Duration, Duration) = (Duration::from_millis(150), Duration::from_millis(750));
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// After so many versions a gateway leaves a gap. The winner of a race never hears of it, and could
/// otherwise keep a slower gateway out for as long as it has writes.
const TURN: u32 = 16;
const LONGEST_GAP: Duration = Duration::from_secs(3);
const ADMITTED_AT_ONCE: usize = 32;

/// Writes to one name with one grant.
pub(super) struct Writer {
    pub grant: Grant,
    pub publisher: Publisher,
    queue: mpsc::Sender<Job>,
    _task: AbortOnDropHandle<()>,
}

struct Job {
    change: Change,
    reply: oneshot::Sender<Answer<u64>>,
    deadline: Instant,
    /// The time of its object that has been waited for.
    outwaited: u64,
}

impl Job {
    /// After a pause of the whole gateway, the deadline has passed before its waiter knows.
    fn is_wanted(&self) -> bool {
        !self.reply.is_closed() && Instant::now() < self.deadline
    }
}

struct Committer {
    shared: Shared,
    client: Client,
    reader: Reader,
    calendar: Arc<Calendar>,
    name: Name,
    grant: Grant,
    publisher: Publisher,
}

impl Writer {
    pub fn start(
        shared: &Shared,
        client: &Client,
        (reader, calendar): (&Reader, &Arc<Calendar>),
        grant: Grant,
    ) -> Result<(Name, Self), Error> {
        let name = grant.name().ok_or(Error::NamelessGrant)?.clone();
        let publisher =
            client.record_publisher(grant.clone())?.draft().with_patience(PATIENCE, |_| {});
        let committer = Committer {
            shared: shared.clone(),
            client: client.clone(),
            reader: reader.clone(),
            calendar: calendar.clone(),
            name: name.clone(),
            grant: grant.clone(),
            publisher: publisher.clone(),
        };
        let (queue, jobs) = mpsc::channel(MOST_CHANGES);
        let _task = AbortOnDropHandle::new(tokio::spawn(committer.run(jobs)));
        Ok((name, Self { grant, publisher, queue, _task }))
    }

    /// Succeeds once a version with `change` is decided, and gives its object's time.
    /// The wait counts from when the request was `sent` in full.
    pub async fn commit(&self, change: Change, sent: Instant) -> Answer<u64> {
        self.commit_until(change, deadline(sent)).await
    }

    /// For a request that gets its 200 once it has been [`SILENT_FOR`] since it `came`. If the version has kept it
    /// waiting by then, it gets a plain 503 first, which more programs understand.
    pub async fn commit_since(&self, change: Change, came: Instant) -> Answer<u64> {
        let (now, last) = (Instant::now(), came + SILENT_FOR - Duration::from_secs(1));
        let is_soon = (now + LEAST_PATIENCE..now + PATIENCE).contains(&last);
        self.commit_until(change, if is_soon { last } else { now + PATIENCE }).await
    }

    async fn commit_until(&self, change: Change, deadline: Instant) -> Answer<u64> {
        let (reply, answer) = oneshot::channel();
        let wait = async {
            self.queue.send(Job { change, reply, deadline, outwaited: 0 }).await.ok()?;
            answer.await.ok()
        };
        timeout_at(deadline, wait).await.ok().flatten().unwrap_or_else(|| {
            Err(refuse!(
                ServiceUnavailable,
                "the write is not decided yet, though it may still be: try again"
            ))
        })
    }
}

impl Committer {
    async fn run(self, mut queue: mpsc::Receiver<Job>) {
        let (mut jobs, mut expected, mut versions) = (Vec::<Job>::new(), 0, 0);
        loop {
            let answered = Instant::now();
            let lingers_until = || (Instant::now() + LINGER.0).min(answered + LINGER.1);
            // A crowd that waits for one key counts as one change, and keeps no other key out.
            let keys = HashSet::<_>::from_iter(jobs.iter().map(|job| &job.change.key.path)).len();
            let most = MOST_WAITING.min(jobs.len() - keys + MOST_CHANGES);
            if jobs.is_empty() && queue.recv_many(&mut jobs, most).await == 0 {
                return;
            }
            while jobs.len() < most.min(expected)
                && let Ok(Some(job)) = timeout_at(lingers_until(), queue.recv()).await
            {
                jobs.push(job);
            }
            let (began, taken) = (Instant::now(), jobs.len());
            jobs = self.settle(jobs).await;
            expected = taken + queue.len();
            versions = (versions + 1) % TURN;
            if versions == 0 {
                sleep(LONGEST_GAP.min(2 * began.elapsed())).await;
            }
        }
    }

    /// Answers each of `jobs`, unless it has stopped waiting. Gives back those that need another version.
    async fn settle(&self, jobs: Vec<Job>) -> Vec<Job> {
        let (mut batches, mut left) = (vec![jobs], Vec::new());
        while let Some(mut jobs) = batches.pop() {
            jobs.retain(Job::is_wanted);
            if jobs.is_empty() {
                continue;
            }
            let answers = match self.attempt(&mut jobs).await {
                Ok(Some(answers)) => answers,
                Ok(None) => {
                    batches.push(jobs);
                    continue;
                }
                Err(cause) if cause.may_pass() => {
                    warn!("S3's writes to {} have to wait: {cause}", self.name);
                    sleep(RETRY_AFTER).await;
                    batches.push(jobs);
                    continue;
                }
                // One of them makes a page that is taken down, and must not fail the others.
                Err(cause) if cause.is_takedown() && jobs.len() > 1 => {
                    batches.push(jobs.split_off(jobs.len() / 2));
                    batches.push(jobs);
                    continue;
                }
                Err(cause) => vec![Some(Err(cause)); jobs.len()],
            };
            for (job, answer) in jobs.into_iter().zip(answers) {
                match answer {
                    // Whoever has stopped waiting needs no answer.
                    Some(answer) => drop(job.reply.send(answer)),
                    None => left.push(job),
                }
            }
        }
        left
    }

    /// Gives each job's answer, or none if the version is not decided and all must be done again.
    async fn attempt(&self, jobs: &mut [Job]) -> Result<Option<Vec<Outcome>>, Refusal> {
        let Shared { deny, names, .. } = &self.shared;
        let (base, takedowns) = (names.newest(&self.name).await?, deny.current_takedowns().await?);
        let (base, reader) = (base.as_ref(), unless_withdrawn(&self.reader, takedowns.clone()));
        let admitted = jobs.iter().map(|job| job.change.admit(&self.shared, &reader, base));
        let admitted = stream::iter(Vec::from_iter(admitted)).buffered(ADMITTED_AT_ONCE);
        let admitted: Vec<_> = admitted.collect().await;

        let mut draft = Draft::after(&reader, base, self.calendar.at(&reader, base).await);
        let mut answers = Vec::new();
        for (job, admitted) in jobs.iter().zip(admitted) {
            answers.push(match admitted {
                // `base` may have a write that its sender has made after giving up on this one.
                _ if !job.is_wanted() => None,
                Ok(()) => draft.take(&job.change).await?,
                Err(refusal) => Some(Err(refusal)),
            });
            tokio::task::yield_now().await;
        }
        let Some(edit) = draft.finish().await? else { return Ok(Some(answers)) };
        outwait(jobs.iter_mut().map(|job| &mut job.outwaited).zip(&answers)).await;
        let publisher = self.publisher.clone().refusing(takedowns.clone());
        let saved =
            self.client.save_version_unchecked((&self.grant, &publisher), base, &edit).await?;
        // Saving can take long enough for a withdrawal and a purge.
        if deny.current_takedowns().await? != takedowns {
            return Ok(None);
        }
        while jobs.iter().any(Job::is_wanted) {
            match self.client.decide(saved.clone()).await {
                Ok(version) => {
                    names.note_decided(version).await;
                    return Ok(Some(answers));
                }
                Err(
                    Error::Overtaken { .. }
                    | Error::NotPublished(PublishError::Refused(Invalid::NotNext)),
                ) => break,
                Err(cause @ Error::NotPublished(PublishError::Refused(_))) => {
                    return Err(cause.into());
                }
                // It may have been decided. Judged again, a write would then fail on its own condition.
                Err(cause) => warn!("S3's writes to {} have to wait: {cause}", self.name),
            }
            sleep(RETRY_AFTER).await;
        }
        Ok(None)
    }
}

/// A key that is written twice in a second is dated in the next one. Nobody may see that time before it has come, or
/// the next write would go further ahead, and a sync would pass over a correction. A key that a fast clock has dated
/// waits for one second, so that its lead never grows.
fn outwait<'a>(times: impl Iterator<Item = (&'a mut u64, &'a Outcome)>) -> Sleep {
    let (now, mut ahead) = (object::now(), 0);
    for (outwaited, outcome) in times {
        if let Some(Ok(time)) = outcome
            && std::mem::replace(outwaited, *time) != *time
        {
            ahead = ahead.max(time.saturating_sub(now));
        }
    }
    sleep(Duration::from_millis(ahead.min(1000)))
}

fn deadline(sent: Instant) -> Instant {
    (sent + PATIENCE).max(Instant::now() + LEAST_PATIENCE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_write_that_has_waited_for_its_chunks_waits_less_for_its_version() {
        for (waited, in_all) in [(0, 50), (35, 50), (49, 54)] {
            let sent = Instant::now();
            tokio::time::sleep(Duration::from_secs(waited)).await;
            assert_eq!((deadline(sent) - sent).as_secs(), in_all);
        }
    }
}
