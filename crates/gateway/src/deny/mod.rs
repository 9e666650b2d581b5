//! What the operator has denied, and what the steward has withdrawn.
//!
//! A command [resolves](resolve) each denial once, into a [file](mod@file) of links and chunks. The gateway only loads that,
//! before it listens and whenever it changes, and [`verdict`] judges requests by it. So no request waits for the list,
//! and no failure of the network changes what it says.
//!
//! What the steward has withdrawn is refused on every path, and before any cache. A gateway that cannot know what that
//! is serves no record: see [`notices`].

pub mod file;
mod notices;
pub mod resolve;
mod verdict;

use std::collections::HashSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Duration;

use sectionstore_client::{Error, Link, Reader};
use sectionstore_protocol::Address;
use sectionstore_protocol::notice::{Takedown, Takedowns};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tracing::{error, info, warn};

use self::file::{BadList, Contents, Denial, Denials};
use self::notices::Heard;
pub(crate) use self::notices::unless_withdrawn;
pub(crate) use self::verdict::{Admitted, ListedRow};
use crate::metrics::Metrics;
use crate::problem::Problem;

/// A million covered chunks take a tenth of a second each time.
const PURGE_EVERY: Duration = Duration::from_secs(600);
/// A change of the file takes effect within a second, of which this leaves most for reading it.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// How long a request waits for the steward's takedowns, as just after a start, and how often it looks.
const DOUBT: (Duration, Duration) = (Duration::from_secs(3), Duration::from_millis(50));

/// A deny list and its file. The default denies nothing.
#[derive(Default)]
pub struct DenyList {
    source: Option<Source>,
    denied: RwLock<Denied>,
    /// Tells [`Self::keep_purging`] that other chunks are covered.
    covered_anew: Notify,
}

#[derive(Clone)]
struct Source {
    file: PathBuf,
    /// Exists once `file` has had a list. If that is then empty, it has been cut short, and is not merely new.
    witness: Option<PathBuf>,
}

impl Source {
    fn load(&self, has_had_a_list: bool) -> Result<Option<Listed>, BadList> {
        let (file, witness) = (&self.file, self.witness.as_deref());
        let Some(list) = Contents::read(file)?.strictly(file)? else {
            let is_cut = has_had_a_list || witness.is_some_and(Path::exists);
            return if is_cut { Err(BadList::Damaged(file.clone())) } else { Ok(None) };
        };
        if let Some(witness) = witness.filter(|it| !it.exists())
            && let Err(cause) = std::fs::create_dir_all(sectionstore_os::folder_of(witness))
                .and_then(|()| sectionstore_os::durable::replace(witness, b""))
        {
            error!(
                "cannot write {witness:?}, so a deny list that is emptied stops no start: {cause}"
            );
        }
        for Denial { number, record, .. } in list.all().iter().filter(|it| !it.is_complete) {
            warn!(
                "denial {number} is incomplete, so some of {record:?} may be served: add it again"
            );
        }
        Ok(Some(Listed::new(&list)))
    }
}

/// What all denials of a list come to.
#[derive(Default, PartialEq)]
struct Listed {
    links: HashSet<Link>,
    /// Sorted.
    chunks: Vec<Address>,
}

impl Listed {
    fn new(list: &Denials) -> Self {
        let links = HashSet::from_iter(list.all().iter().flat_map(|it| it.all_links()).cloned());
        let mut chunks = Vec::from_iter(list.all().iter().flat_map(|it| &it.chunks).copied());
        // The index is kept out of a denied folder by its top page.
        let folders = links.iter().filter(|link| matches!(link, Link::Folder(_)));
        chunks.extend(folders.flat_map(Link::top));
        chunks.sort_unstable();
        chunks.dedup();
        Self { links, chunks }
    }

    fn has_chunk(&self, chunk: &Address) -> bool {
        self.chunks.binary_search(chunk).is_ok()
    }
}

#[derive(Default)]
struct Denied {
    listed: Arc<Listed>,
    has_had_a_list: bool,
    /// What the network's notices have taken down.
    takedowns: Takedowns,
    heard: Heard,
    /// Counts the changes of `listed` and `takedowns`.
    edition: u64,
}

impl DenyList {
    /// Reads the list in `file`. It makes the file `witness` once there is one, and then refuses an empty `file`.
    pub fn open(file: PathBuf, witness: Option<PathBuf>) -> Result<Self, BadList> {
        let source = Source { file, witness };
        let (listed, this) =
            (source.load(false)?, Self { source: Some(source), ..Self::default() });
        listed.into_iter().for_each(|listed| this.enforce(listed));
        Ok(this)
    }

    /// Takes up every change of the file. While that cannot be used, the last list stays in force.
    pub(crate) async fn keep_current(&self, metrics: &Metrics) -> Infallible {
        let Some(source) = &self.source else { return std::future::pending().await };
        let revision = async || {
            Some(sectionstore_os::revision(&tokio::fs::metadata(&source.file).await.ok()?))
        };
        let mut complaint = None;
        loop {
            let (seen, own, has_had) =
                (revision().await, source.clone(), self.denied().has_had_a_list);
            let loaded = tokio::task::spawn_blocking(move || own.load(has_had)).await;
            let loaded = loaded.expect("loading does not panic");
            // The process may only have been out of files.
            let may_pass = matches!(loaded, Err(BadList::Io(..)));
            metrics.deny_mistakes.set(loaded.is_err().into());
            let said = complaint.take();
            match loaded {
                Ok(listed) => listed.into_iter().for_each(|listed| self.enforce(listed)),
                Err(cause) => complaint = Some(advice(&cause)),
            }
            if let Some(new) =
                complaint.as_ref().filter(|it| !may_pass || said.as_ref() != Some(it))
            {
                error!("{new}; the last list stays in force");
            }
            sleep(LOOK_EVERY).await;
            while !may_pass && revision().await == seen {
                sleep(LOOK_EVERY).await;
            }
        }
    }

    fn enforce(&self, listed: Listed) {
        self.denied_mut().has_had_a_list = true;
        // Comparing and freeing a large list must not hold requests up.
        let old = self.denied().listed.clone();
        if *old != listed {
            let (links, chunks) = (listed.links.len(), listed.chunks.len());
            let mut denied = self.denied_mut();
            (denied.listed, denied.edition) = (listed.into(), denied.edition + 1);
            drop(denied);
            self.covered_anew.notify_one();
            info!("the deny list now has {links} links and {chunks} chunks");
        }
    }

    #[cfg(test)]
    pub(crate) fn set(&self, list: &Denials) {
        self.enforce(Listed::new(list));
    }

    /// Gives each covered chunk to `purge`: after each change, and now and then for what was still on its
    /// way to the disk.
    pub(crate) async fn keep_purging(&self, purge: impl Fn(Address)) -> Infallible {
        loop {
            let listed = self.denied().listed.clone();
            listed.chunks.iter().copied().chain(self.withdrawn()).for_each(&purge);
            timeout(PURGE_EVERY, self.covered_anew.notified()).await.ok();
        }
    }

    /// The chunks that the steward has taken down.
    pub(crate) fn withdrawn(&self) -> Vec<Address> {
        let takedowns = self.takedowns();
        takedowns.all(Takedown::Withdrawn).chain(takedowns.all(Takedown::Purged)).collect()
    }

    /// Those, and the chunks that the denied links name themselves. A link that is served may name one too.
    pub(crate) fn covered(&self) -> Vec<Address> {
        let listed = self.denied().listed.clone();
        listed.links.iter().flat_map(Link::top).copied().chain(self.withdrawn()).collect()
    }

    /// It changes whenever the list or the takedowns do.
    pub(crate) fn edition(&self) -> u64 {
        self.denied().edition
    }

    pub(crate) fn takedowns(&self) -> Takedowns {
        self.denied().takedowns.clone()
    }

    pub(crate) fn set_takedowns(&self, takedowns: Takedowns) {
        if self.takedowns() != takedowns {
            let mut denied = self.denied_mut();
            denied.takedowns = takedowns;
            denied.edition += 1;
            self.covered_anew.notify_one();
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        let Denied { listed, takedowns, .. } = &*self.denied();
        listed.links.is_empty() && listed.chunks.is_empty() && takedowns.is_empty()
    }

    /// The [edition](Self::edition), if records [can be served](Self::can_serve).
    pub(crate) fn current_edition(&self) -> Option<u64> {
        let denied = self.denied();
        denied.heard.is_current().then_some(denied.edition)
    }

    /// Whether the takedowns are known to be current. If not, no record is served.
    pub(crate) fn can_serve(&self) -> bool {
        self.denied().heard.is_current()
    }

    /// The takedowns, once they are current. It waits for that as long as a reader would.
    pub(crate) async fn current_takedowns(&self) -> Result<Takedowns, Problem> {
        self.until_current(DOUBT.0).await.map(|()| self.takedowns())
    }

    async fn until_current(&self, patience: Duration) -> Result<(), Problem> {
        let deadline = Instant::now() + patience;
        while !self.can_serve() {
            if Instant::now() >= deadline {
                return Err(Problem::CutOff);
            }
            sleep(DOUBT.1).await;
        }
        Ok(())
    }

    /// Fails if `link` must not get a new path, as it is denied or has a chunk that is withdrawn.
    pub(crate) async fn check_new(&self, link: &Link, reader: &Reader) -> Result<(), Problem> {
        if self.is_denied(link) {
            return Err(Problem::Denied);
        }
        if !self.current_takedowns().await?.is_empty() {
            reader.chunks(link).await?.into_iter().try_for_each(|it| self.check_withdrawn(it))?;
        }
        Ok(())
    }

    pub(crate) fn is_denied(&self, link: &Link) -> bool {
        self.denied().listed.links.contains(link)
    }

    /// Whether no path serves `link`, as far as the link itself shows.
    pub(crate) fn is_gone(&self, link: &Link) -> bool {
        self.is_denied(link) || link.top().iter().any(|top| self.check_withdrawn(*top).is_err())
    }

    /// Fails if a link to `chunk` alone would be refused.
    pub(crate) fn check(&self, chunk: Address) -> Result<(), Error> {
        let is_denied = self.denied().listed.has_chunk(&chunk);
        if is_denied { Err(Error::TakenDown(chunk)) } else { self.check_withdrawn(chunk) }
    }

    /// Fails if no path serves `chunk`.
    pub(crate) fn check_withdrawn(&self, chunk: Address) -> Result<(), Error> {
        self.denied().takedowns.of(&chunk).map_or(Ok(()), |_| Err(Error::TakenDown(chunk)))
    }

    fn denied(&self) -> RwLockReadGuard<'_, Denied> {
        self.denied.read().expect("nothing panics under this lock")
    }

    fn denied_mut(&self) -> RwLockWriteGuard<'_, Denied> {
        self.denied.write().expect("nothing panics under this lock")
    }
}

fn advice(cause: &BadList) -> String {
    match cause {
        BadList::Text(_) => format!("{cause}: they deny nothing until `deny import` converts them"),
        _ => cause.to_string(),
    }
}
