//! The version that a change is meant for: the newest when its command began.
//!
//! The network says what is newest only some time after that. A base that is too early costs at most a refusal, after
//! which the same command succeeds. One that is too late lets the change undo a colleague's. So doubt makes it earlier.
//!
//! The elders say which version they had before the start. Those of protocol 5 cannot, and there the versions' dates decide.

use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow};
use sectionstore_client::{Client, Error, Name, Reader};
use sectionstore_os::durable;
use sectionstore_protocol::names::Head;
use sectionstore_protocol::{Hash, codec};

use crate::console::{note, program};

/// A start takes a few round trips. After a longer one, publishers' clocks are not trusted to say what came meanwhile.
const SLOW_START: Duration = Duration::from_secs(5);

/// A version is dated before it is saved, and its publisher waits so long for the decision.
const UNDECIDED_MS: u64 = 600_000;

/// The version that a change is meant for.
#[derive(Clone, Copy)]
pub struct Base {
    pub head: Option<Head>,
    /// Whether the elders have vouched for no version at all, so that later ones may be older than the command too.
    pub is_unvouched: bool,
}

impl Base {
    /// Says that `what` has changed since.
    fn blame(&self, what: impl Display) -> String {
        match self.is_unvouched {
            false => format!("another publisher has changed {what} meanwhile"),
            true => format!(
                "a version has changed {what}, and the elders cannot say whether that was before this command \
                 began: they have restarted since, too few answer, or they remember only newer versions"
            ),
        }
    }
}

/// A command's beginning.
pub struct Start {
    at: Instant,
    time_ms: u64,
    /// Whether it is that of an earlier run, which has failed before it had a base.
    is_resumed: bool,
    /// The version in this machine's saved map, which is surely older than the command.
    known: Option<Head>,
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Start {
    /// `client` has asked nobody yet.
    pub async fn now(client: &Client, name: &Name) -> Result<Self> {
        let (at, time_ms, map) = (Instant::now(), now_ms(), client.map().await?);
        let section = map.anchor(&name.address(client.network())).1.last_seen.as_ref();
        Ok(Self {
            at,
            time_ms,
            is_resumed: false,
            known: section.and_then(|it| it.names.get(name).copied()),
        })
    }

    /// The base, if `head` is the newest version of `name` now.
    pub async fn base(
        &self,
        client: &Client,
        name: &Name,
        head: Option<Head>,
    ) -> Result<Base, Error> {
        let sure = |head| Base { head, is_unvouched: false };
        let Some(head) = head.filter(|head| self.is_unknown(head)) else { return Ok(sure(head)) };
        // The clock may have been set since an earlier run.
        if self.is_resumed && self.known.is_some() {
            return Ok(sure(self.known));
        }
        let vouched = client.decided_before(name, || self.elapsed()).await?;
        let head = match vouched {
            Some(number) => self.base_up_to(&client.reader(), head, number).await?,
            None => self.base_by_dates(&client.reader(), head).await?,
        };
        Ok(Base { head, is_unvouched: vouched == Some(0) })
    }

    fn is_unknown(&self, head: &Head) -> bool {
        self.known.is_none_or(|known| known.number < head.number)
    }

    /// By the clock that says more, as the monotonic one stops while the machine sleeps, and the other can be set.
    fn elapsed(&self) -> Duration {
        let by_date = now_ms().checked_sub(self.time_ms).map(Duration::from_millis);
        match by_date {
            None if self.is_resumed => Duration::MAX,
            _ => self.at.elapsed().max(by_date.unwrap_or_default()),
        }
    }

    /// If the versions up to `number` were decided before the start.
    async fn base_up_to(
        &self,
        reader: &Reader,
        head: Head,
        number: u64,
    ) -> Result<Option<Head>, Error> {
        if number >= head.number {
            return Ok(Some(head));
        } else if number <= self.known.map_or(0, |known| known.number) {
            return Ok(self.known);
        }
        let version = reader.version_up_to(&reader.version(head.record).await?, number).await?;
        Ok(version.map(|version| version.head()))
    }

    /// This can take a version that was dated before a quick start, and decided after it.
    async fn base_by_dates(&self, reader: &Reader, head: Head) -> Result<Option<Head>, Error> {
        let is_slow = self.is_resumed || self.at.elapsed() > SLOW_START;
        if self.known.is_some() && is_slow {
            return Ok(self.known);
        }
        let since = match is_slow {
            true => self.time_ms.saturating_sub(UNDECIDED_MS)..=u64::MAX,
            false => self.time_ms..=now_ms(),
        };
        let mut version = Some(reader.version(head.record).await?);
        while let Some(late) =
            version.take_if(|it| self.is_unknown(&it.head()) && since.contains(&it.time_ms()))
        {
            version = reader.previous(&late).await?;
        }
        Ok(version.map(|version| version.head()))
    }
}

/// The file in which a `put` keeps its base, so that the run which resumes it has the same.
pub struct KeptBase(Option<PathBuf>);

impl KeptBase {
    /// In `dir`, for the command with this `id`. Without either, nothing is kept.
    pub fn new(dir: Option<&Path>, id: Option<Hash>) -> Self {
        Self(dir.zip(id).map(|(dir, id)| dir.join(format!("{id:.32}.base"))))
    }

    /// The start of an earlier run which has found no base, or else `own`, which is then kept.
    pub fn start_or(&self, own: Start) -> Start {
        let Some(path) = self.start_path() else { return own };
        match fs::read(&path).ok().and_then(|bytes| codec::decode(&bytes).ok()) {
            Some((time_ms, known)) => Start { time_ms, known, is_resumed: true, ..own },
            None => {
                keep(&path, &codec::encode(&(own.time_ms, own.known)));
                own
            }
        }
    }

    fn start_path(&self) -> Option<PathBuf> {
        Some(self.0.as_ref()?.with_extension("start"))
    }

    /// That of an earlier run which has not ended, or else `own`, which is then kept.
    pub fn or(&self, own: Base) -> Base {
        let Some(path) = &self.0 else { return own };
        if let Some(head) = fs::read(path).ok().and_then(|bytes| codec::decode(&bytes).ok()) {
            return Base { head, ..own };
        }
        self.set(own.head);
        own
    }

    pub fn set(&self, base: Option<Head>) {
        self.0.iter().for_each(|path| keep(path, &codec::encode(&base)));
    }

    /// Fails unless the change `is_foreseen` by `base`. Once the publisher has been told of a conflict, the next run is
    /// a new command. A failure that may pass tells nothing, so the base stays.
    pub fn judge(&self, (name, base): (&Name, Base), is_foreseen: Result<bool>) -> Result<()> {
        let advice =
            format!("see `{} diff {name}`, and run this again if it is still right", program());
        let refusal = match is_foreseen {
            Ok(true) => return Ok(()),
            Ok(false) => {
                anyhow!(
                    "not published: {}; {advice}",
                    base.blame(format_args!("the same part of {name}"))
                )
            }
            Err(cause) if cause.downcast_ref().is_some_and(may_pass) => {
                let way_out = self.0.iter().zip(self.start_path()).map(|(base, start)| {
                    format!(" (to go on without them, delete {base:?} and {start:?})")
                });
                return Err(cause.context(format!(
                    "not published, as the changes to {name} since this command's first run cannot be read{}",
                    String::from_iter(way_out)
                )));
            }
            Err(cause) => anyhow!(
                "not published: {}, perhaps in the same part ({cause:#}); {advice}",
                base.blame(name)
            ),
        };
        self.forget();
        Err(refusal)
    }

    /// The next run is a new command.
    pub fn forget(&self) {
        // One that stays costs a refusal.
        self.start_path().iter().chain(&self.0).for_each(|path| drop(durable::remove(path)));
    }
}

fn may_pass(cause: &Error) -> bool {
    !matches!(cause, Error::TooDifferent(_) | Error::BadPath { .. }) && cause.unread().may_pass()
}

/// As far as `path` exists. A run may fail because its disk is not plugged in.
pub fn canonical(path: &Path) -> Option<PathBuf> {
    // With a final slash, a link could not be read.
    let path = PathBuf::from_iter(std::path::absolute(path).ok()?.components());
    path.ancestors().find_map(|start| {
        let mut found = match start.canonicalize() {
            // A link that leads nowhere. One that leads in a circle gives another error.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                canonical(&start.parent()?.join(start.read_link().ok()?))?
            }
            found => found.ok()?,
        };
        found.extend(path.strip_prefix(start).ok()?);
        Some(found)
    })
}

fn keep(path: &Path, bytes: &[u8]) {
    let made = durable::create_plain_dir(sectionstore_os::folder_of(path));
    if let Err(cause) = made.and_then(|()| durable::replace(path, bytes)) {
        note(format_args!(
            "warning: if this is interrupted, a second run will not notice others' changes, as {path:?} cannot be written: {cause}"
        ));
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_client::testing::Memory;
    use sectionstore_protocol::Params;
    use sectionstore_protocol::testing::Cast;

    use super::*;

    #[test]
    fn a_base_is_forgotten_only_once_a_conflict_has_been_told() {
        let (dir, chunk) = (tempfile::tempdir().unwrap(), sectionstore_protocol::Address([7; 32]));
        let kept = KeptBase::new(Some(dir.path()), Some(Hash([1; 32])));
        let (name, base) = ("maps".parse().unwrap(), Base { head: None, is_unvouched: false });
        for (judged, stays) in [
            (Err(Error::Unavailable(chunk)), true),
            (Err(Error::Allowance { wait: SLOW_START }), true),
            (Err(Error::TakenDown(chunk)), false),
            (Ok(false), false),
        ] {
            kept.set(None);
            let said = kept.judge((&name, base), judged.map_err(Into::into)).unwrap_err();
            assert_eq!(kept.0.as_ref().unwrap().exists(), stays, "{said}");
            assert_eq!(said.to_string().contains("the same part"), !stays, "{said}");
        }
    }

    #[tokio::test]
    async fn a_version_that_may_have_come_since_the_start_is_not_the_base() {
        let (memory, cast, began) =
            (Memory::new(1024), Cast::new(Params::default()), now_ms() - 2000);
        let (mut last, hour) = (None, 3_600_000);
        let [first, before, since, future] = [0, began - 1, began + 1000, began + hour].map(|ms| {
            let grant = cast.grant_for("maps");
            let stamped =
                grant.version_above(&cast.network, 0, last.as_ref(), [][..].into(), ms * 1_000_000);
            let version = last.insert(stamped.unwrap().version);
            memory.state().chunks.insert(version.address(), version.encode());
            Some(version.head())
        });
        let (quick, slow) =
            (Instant::now() + Duration::from_millis(hour), Instant::now() - 2 * SLOW_START);
        for (at, known, head, base) in [
            (quick, None, since, before),
            (quick, first, before, before),
            (quick, first, future, future),
            (slow, None, since, first),
            (slow, None, future, first),
            (slow, first, before, first),
        ] {
            let start = Start { at, time_ms: began, is_resumed: false, known };
            assert_eq!(start.base_by_dates(&memory.reader(), head.unwrap()).await.unwrap(), base);
        }
        for (known, number, base) in [
            (None, 0, None),
            (None, 2, before),
            (first, 0, first),
            (before, 1, before),
            (first, 3, since),
            (first, 9, future),
        ] {
            let start = Start { at: quick, time_ms: began, is_resumed: false, known };
            let found = start.base_up_to(&memory.reader(), future.unwrap(), number).await;
            assert_eq!(found.unwrap(), base);
        }
    }
}
