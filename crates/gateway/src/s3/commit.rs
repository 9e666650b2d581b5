//! Gathering a name's waiting writes into one version.
//!
//! Each write is judged against the version that the new one follows, and the section decides only one
//! successor of that. So a condition holds between gateways too. The loser of a race judges all its writes
//! again, and gateways take [`turns`](super::turns) so that this is seldom. No write is answered before its version is decided, not even with a refusal, as that may rest on
//! another write of the same version. A second write of one key waits for the next version.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use sectionstore_client::SavedPages;
use sectionstore_client::{
    Attributes, Client, CollectionVersion, Edit, Error, Grant, Name, Publisher, Reader,
};
use sectionstore_protocol::Address;
use sectionstore_protocol::client::PublishError;
use sectionstore_protocol::history::Invalid;
use sectionstore_protocol::names::StampedVersion;
use sectionstore_protocol::notice::Takedowns;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, Sleep, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use tracing::{debug, warn};

use super::answer::SILENT_FOR;
use super::backlog::Backlog;
use super::calendar::Calendar;
use super::change::{Change, Draft, Outcome, Searches};
use super::object;
use super::own_pages::OwnPages;
use super::refusal::{Answer, refuse};
use super::turns::{Crowd, Turns};
use crate::content::DECODED_PAGES;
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
/// How often a gateway that gives way looks whether its turn has come.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How long a version whose pages are saved waits for an object that is saved beside them.
const OBJECT_WITHIN: Duration = Duration::from_secs(1);
const ADMITTED_AT_ONCE: usize = 32;

/// Writes to one name with one grant.
pub(super) struct Writer {
    pub grant: Grant,
    pub publisher: Publisher,
    pub backlog: Backlog,
    queue: mpsc::Sender<Job>,
    _task: AbortOnDropHandle<()>,
}

struct Job {
    change: Change,
    reply: oneshot::Sender<Answer<u64>>,
    deadline: Instant,
    /// The time of its object that has been waited for.
    outwaited: u64,
    /// Tells once its object is saved, unless that is known already.
    saving: Option<oneshot::Receiver<()>>,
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
    own_pages: Arc<OwnPages>,
    /// What its tries since its last version have saved, and what was taken down then.
    saved: Option<(Takedowns, SavedPages)>,
    turns: Turns,
    /// Asks the elders for a turn, until the next try has ended.
    asking: Option<Box<dyn Send + Sync>>,
    searches: Searches,
    /// For jobs that have to queue again.
    queue: mpsc::WeakSender<Job>,
    /// The last version that it has had decided.
    last: Option<Address>,
    /// Whether its map is likely to have the newest version, as it has just lost to that or has had no rival.
    may_guess: bool,
}

/// How a try at a version has ended.
enum Attempt {
    Decided(Vec<Outcome>),
    /// The answers needed no version.
    Unchanged(Vec<Outcome>),
    /// All must be judged again.
    Undecided,
}

impl Writer {
    pub fn start(
        shared: &Shared,
        client: &Client,
        calendar: &Arc<Calendar>,
        grant: Grant,
    ) -> Result<(Name, Self), Error> {
        let name = grant.name().ok_or(Error::NamelessGrant)?.clone();
        let publisher =
            client.record_publisher(grant.clone())?.draft().with_patience(PATIENCE, |_| {});
        let own_pages = Arc::new(OwnPages::new(shared.cache.clone()));
        let (queue, jobs) = mpsc::channel(MOST_CHANGES);
        let committer = Committer {
            shared: shared.clone(),
            client: client.clone(),
            reader: Reader::new(own_pages.clone()).with_decoded_pages(DECODED_PAGES),
            calendar: calendar.clone(),
            name: name.clone(),
            grant: grant.clone(),
            publisher: publisher.clone(),
            own_pages,
            saved: None,
            turns: Turns::default(),
            asking: None,
            searches: Searches::default(),
            queue: queue.downgrade(),
            last: None,
            may_guess: false,
        };
        let _task = AbortOnDropHandle::new(tokio::spawn(committer.run(jobs)));
        Ok((name, Self { grant, publisher, backlog: Backlog::new(), queue, _task }))
    }

    /// Succeeds once a version with `change` is decided, and gives its object's time.
    /// The wait counts from when the request was `sent` in full.
    pub async fn commit(&self, change: Change, sent: Instant) -> Answer<u64> {
        self.commit_until(change, deadline(sent), None).await
    }

    /// The same for an object that is yet to be saved. The version's pages are saved beside it, and the version is
    /// announced only after both.
    pub async fn commit_beside(
        &self,
        change: Change,
        sent: Instant,
        save: impl Future<Output = Answer<()>>,
    ) -> Answer<u64> {
        let (saved, saving) = oneshot::channel();
        let save = async { save.await.map(|()| saved.send(())) };
        Ok(tokio::try_join!(biased; save, self.commit_until(change, deadline(sent), Some(saving)))?
            .1)
    }

    /// For a request that gets its 200 once it has been [`SILENT_FOR`] since it `came`. If the version has kept it
    /// waiting by then, it gets a plain 503 first, which more programs understand.
    pub async fn commit_since(&self, change: Change, came: Instant) -> Answer<u64> {
        let (now, last) = (Instant::now(), came + SILENT_FOR - Duration::from_secs(1));
        let is_soon = (now + LEAST_PATIENCE..now + PATIENCE).contains(&last);
        self.commit_until(change, if is_soon { last } else { now + PATIENCE }, None).await
    }

    async fn commit_until(
        &self,
        change: Change,
        deadline: Instant,
        saving: Option<oneshot::Receiver<()>>,
    ) -> Answer<u64> {
        let (reply, answer) = oneshot::channel();
        let wait = async {
            self.queue.send(Job { change, reply, deadline, outwaited: 0, saving }).await.ok()?;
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
    async fn run(mut self, mut queue: mpsc::Receiver<Job>) {
        let (mut jobs, mut expected, mut versions) = (Vec::<Job>::new(), 0, 0);
        loop {
            let answered = Instant::now();
            let lingers_until = || (Instant::now() + LINGER.0).min(answered + LINGER.1);
            jobs.retain(Job::is_wanted);
            self.saved.take_if(|_| jobs.is_empty());
            self.asking.take_if(|_| jobs.is_empty());
            // A crowd that waits for one key counts as one change, and keeps no other key out.
            let most = MOST_WAITING.min(jobs.len() - keys(&jobs) + MOST_CHANGES);
            if jobs.is_empty() && queue.recv_many(&mut jobs, most).await == 0 {
                return;
            }
            while jobs.len() < most.min(expected)
                && let Ok(Some(job)) = timeout_at(lingers_until(), queue.recv()).await
            {
                jobs.push(job);
            }
            let room = most.saturating_sub(jobs.len());
            jobs.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(room));
            let (began, taken, last) = (Instant::now(), jobs.len(), self.last);
            jobs = self.settle(jobs).await;
            expected = taken + queue.len();
            versions += u32::from(self.last != last);
            if versions == TURN {
                versions = 0;
                sleep(LONGEST_GAP.min(2 * began.elapsed())).await;
            }
        }
    }

    /// Answers each of `jobs`, unless it has stopped waiting. Gives back those that need another version.
    async fn settle(&mut self, jobs: Vec<Job>) -> Vec<Job> {
        let (mut batches, mut left) = (vec![jobs], Vec::new());
        while let Some(mut jobs) = batches.pop() {
            jobs.retain(Job::is_wanted);
            if jobs.is_empty() {
                continue;
            }
            let guess = self.guess().await;
            let answers = match self.attempt(&mut jobs, guess.clone()).await {
                Ok(Attempt::Decided(answers)) => answers,
                // Without a version of its own, nothing shows that the guess was right.
                Ok(Attempt::Unchanged(_)) | Err(_) if guess.is_some() => {
                    batches.push(jobs);
                    continue;
                }
                Ok(Attempt::Unchanged(answers)) => answers,
                Ok(Attempt::Undecided) => {
                    left.extend(jobs.into_iter().filter_map(|job| self.unless_saving(job)));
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

    /// A job whose object is slow to be saved queues again after that, so that it holds up no other.
    fn unless_saving(&self, mut job: Job) -> Option<Job> {
        let Some(saving) = job.saving.take() else { return Some(job) };
        let queue = self.queue.clone();
        tokio::spawn(async move {
            saving.await.ok()?;
            queue.upgrade()?.send(job).await.ok()
        });
        None
    }

    /// The newest version that the map has, if it is worth a try. The section takes only the newest version's successor,
    /// so a wrong guess just loses its race, and a right one saves a round trip.
    async fn guess(&mut self) -> Option<CollectionVersion> {
        std::mem::take(&mut self.may_guess).then_some(())?;
        let (map, address) =
            (self.client.map().await.ok()?, self.name.address(self.client.network()));
        let record = map.section(&address)?.names.get(&self.name)?.record;
        match self.shared.names.latest(&self.name).version {
            Some(seen) if seen.address() == record => Some(seen),
            _ => self.reader.version(record).await.ok(),
        }
    }

    /// Tries one version after the newest, or after a `guess` at that.
    async fn attempt(
        &mut self,
        jobs: &mut [Job],
        guess: Option<CollectionVersion>,
    ) -> Answer<Attempt> {
        let (Shared { deny, names, .. }, _asking) = (&self.shared, self.asking.take());
        let base = if guess.is_some() { guess } else { names.newest(&self.name).await? };
        let (base, takedowns) = (base.as_ref(), deny.current_takedowns().await?);
        let reader = unless_withdrawn(&self.reader, takedowns.clone());
        let (number, writes) = (base.map_or(0, CollectionVersion::number), keys(jobs));
        let is_alone = base.map(CollectionVersion::address) == self.last;
        if !is_alone {
            self.turns.see(Crowd::read(&Attributes::of(&reader, base)).await);
        }
        if self.turns.gives_way(writes, number) {
            sleep(LOOK_EVERY).await;
            return Ok(Attempt::Undecided);
        }
        let (began, crowd) = (Instant::now(), self.turns.row(writes, number));
        let (answers, edit) = self.draft(jobs, (&reader, base), crowd).await?;
        let Some(mut edit) = edit else { return Ok(Attempt::Unchanged(answers)) };
        self.saved.take_if(|(then, _)| *then != takedowns);
        edit.pass_over(&self.saved.get_or_insert_with(|| (takedowns.clone(), <_>::default())).1);
        let pages = edit.unsaved();
        outwait(jobs.iter_mut().map(|job| &mut job.outwaited).zip(&answers)).await;
        let publisher = self.publisher.clone().refusing(takedowns.clone());
        let saved =
            self.client.save_version_unchecked((&self.grant, &publisher), base, &edit).await?;
        let page_count = pages.len();
        self.own_pages.keep(pages);
        // Saving can take long enough for a withdrawal and a purge.
        if !have_their_objects(jobs).await || deny.current_takedowns().await? != takedowns {
            return Ok(Attempt::Undecided);
        }
        let version = self.decide(&saved, jobs).await?;
        debug!(number, writes, page_count, won = version.is_some(), took = ?began.elapsed(), "a try at a version");
        self.turns.end_try(began, crowd, version.as_ref().map(CollectionVersion::number));
        self.may_guess = is_alone || version.is_none();
        let Some(version) = version else {
            self.asking =
                self.turns.is_kept_out().then(|| Box::new(self.client.ask_for_turn(saved)) as _);
            return Ok(Attempt::Undecided);
        };
        (self.last, self.saved) = (Some(version.address()), None);
        names.note_decided(version).await;
        Ok(Attempt::Decided(answers))
    }

    /// Judges `jobs` after `base`. Gives their answers, and the edit if anything changes.
    async fn draft(
        &self,
        jobs: &[Job],
        (reader, base): (&Reader, Option<&CollectionVersion>),
        crowd: Option<Crowd>,
    ) -> Answer<(Vec<Outcome>, Option<Edit>)> {
        let tried = if crowd.is_some_and(Crowd::goes_ahead) { &jobs[..1] } else { jobs };
        let admitted = tried.iter().map(|job| job.change.admit(&self.shared, reader, base));
        let admitted = stream::iter(Vec::from_iter(admitted)).buffered(ADMITTED_AT_ONCE);
        let admitted: Vec<_> = admitted.collect().await;

        let dates = self.calendar.at(&self.reader, base).await?;
        let mut draft = Draft::after(reader, base, dates).resuming(&self.searches);
        let mut answers = Vec::new();
        for (job, admitted) in tried.iter().zip(admitted) {
            answers.push(match admitted {
                // `base` may have a write that its sender has made after giving up on this one.
                _ if !job.is_wanted() => None,
                Ok(()) => draft.take(&job.change).await?,
                Err(refusal) => Some(Err(refusal)),
            });
            tokio::task::yield_now().await;
        }
        answers.resize(jobs.len(), None);
        crowd.inspect(|crowd| draft.tell_of(crowd));
        Ok((answers, draft.finish().await?))
    }

    /// None if it has lost its race, or nobody waits for it any more.
    async fn decide(
        &self,
        saved: &StampedVersion,
        jobs: &[Job],
    ) -> Answer<Option<CollectionVersion>> {
        while jobs.iter().any(Job::is_wanted) {
            match self.client.decide(saved.clone()).await {
                Ok(version) => return Ok(Some(version)),
                Err(
                    Error::Overtaken { .. }
                    | Error::NotPublished(PublishError::Refused(Invalid::NotNext)),
                ) => break,
                Err(cause @ Error::NotPublished(PublishError::Refused(_))) => {
                    return Err(cause.into());
                }
                Err(cause @ Error::NotPublished(PublishError::Misdated { .. })) => {
                    warn!("S3's writes to {} fail: {cause}", self.name);
                    return Err(refuse!(InternalError, "at the gateway, {cause}"));
                }
                // It may have been decided. Judged again, a write would then fail on its own condition.
                Err(cause) => warn!("S3's writes to {} have to wait: {cause}", self.name),
            }
            sleep(RETRY_AFTER).await;
        }
        Ok(None)
    }
}

/// Whether the objects of all `jobs` are saved, or are so within [`OBJECT_WITHIN`].
async fn have_their_objects(jobs: &mut [Job]) -> bool {
    let deadline = Instant::now() + OBJECT_WITHIN;
    for job in jobs {
        let Some(saving) = &mut job.saving else { continue };
        match timeout_at(deadline, saving).await {
            Ok(Ok(())) => job.saving = None,
            Ok(Err(_)) => {
                // Its request has failed. No later try may take it for saved.
                (job.saving, job.deadline) = (None, Instant::now());
                return false;
            }
            Err(_) => return false,
        }
    }
    true
}

fn keys(jobs: &[Job]) -> usize {
    HashSet::<_>::from_iter(jobs.iter().map(|job| &job.change.key.path)).len()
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
    use super::super::change::Basis;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_version_is_not_announced_while_an_object_is_unsaved_nor_with_one_that_has_failed() {
        let job = || {
            let ((saved, saving), (reply, answer)) = (oneshot::channel(), oneshot::channel());
            let (key, deadline) = (object::Key::new("a").unwrap(), Instant::now() + PATIENCE);
            let change = Change {
                key,
                object: None,
                if_match: None,
                if_none_match: None,
                basis: Basis::None,
            };
            ([Job { change, reply, deadline, outwaited: 0, saving: Some(saving) }], saved, answer)
        };
        let (mut slow, saved, _answer) = job();
        assert!(!have_their_objects(&mut slow).await);
        saved.send(()).unwrap();
        assert!(have_their_objects(&mut slow).await && slow[0].is_wanted());
        let (mut failed, saved, _answer) = job();
        drop(saved);
        assert!(!have_their_objects(&mut failed).await && !failed[0].is_wanted());
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_that_has_waited_for_its_chunks_waits_less_for_its_version() {
        for (waited, in_all) in [(0, 50), (35, 50), (49, 54)] {
            let sent = Instant::now();
            tokio::time::sleep(Duration::from_secs(waited)).await;
            assert_eq!((deadline(sent) - sent).as_secs(), in_all);
        }
    }
}
