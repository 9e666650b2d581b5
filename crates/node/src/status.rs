//! `status.json`: what a running node says about itself, for its owner and for tools.

use std::fs;
use std::io;
use std::net::{SocketAddr, SocketAddrV4};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use sectionstore_net::{Meter, Stats};
use sectionstore_protocol::allowance::Level;
use sectionstore_protocol::custody::HeldUp;
use sectionstore_protocol::node::{Health, Stall, Standing};
use sectionstore_protocol::notice::Versions;
use sectionstore_protocol::release::Outdated;
use sectionstore_protocol::wire::custody;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tracing::warn;

use crate::Month;

const FILE: &str = "status.json";
/// Together about a second, which outlasts a reader or a virus scanner and hardly delays a stop.
const RETRIES: u32 = 30;
const RETRY_AFTER: Duration = Duration::from_millis(30);

/// A node's state. The file stays when the node stops, so check `pid`. A field may be missing, as
/// the node that wrote it may be of an older release.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    /// The process that wrote this.
    pub pid: u32,
    /// Its address, as 64 hex digits.
    pub address: String,
    /// Its node key, as 64 hex digits.
    pub key: String,
    /// Where others are told to dial it.
    pub sockets: Vec<SocketAddr>,
    /// The relay at which it can be dialled.
    pub relay: Option<SocketAddrV4>,
    /// The network's relays, as far as it knows.
    pub relays: Vec<SocketAddrV4>,
    /// The newest notices that it has seen.
    pub notices: Versions,
    /// How long it has run, without the time that its machine has slept.
    pub seconds_up: u64,
    /// The most bytes of chunks that its owner allows. `custody` says if the disk has less.
    pub capacity: u64,
    /// The bytes that it may send each second, and receive. None is no limit.
    pub rates: [Option<u64>; 2],
    /// This month's traffic.
    pub traffic: Traffic,
    /// Why it keeps off the network, if it does. All that concerns the network is then as it last was.
    pub rest: Option<Rest>,
    /// What its disk keeps it from doing, as a sentence.
    pub trouble: Option<String>,
    /// Whether a later process has the folder, and has not yet said how it is.
    pub is_superseded: bool,
    /// Whether it keeps off the network until its machine's date is put right.
    pub is_before_1970: bool,
    /// Whether new callers seem not to get through to its sockets.
    pub is_port_closed: bool,
    /// Whether a member's knock has got through. Nobody need dial a node that has dialled all others first.
    pub has_answered_knock: bool,
    /// Whether it hears from those that it needs.
    pub health: Health,
    /// While it has a seat: why it does not vote, or why its votes decide nothing.
    pub stall: Option<Stall>,
    /// How many errors have kept it from voting or proposing since it started.
    pub voting_errors: u64,
    /// The last of them.
    pub voting_error: Option<String>,
    /// Whether it has been asked to leave.
    pub leaving: bool,
    /// While it is handing over: the chunks that others have yet to take.
    pub owed: Option<u64>,
    /// What it waits for then, other than for copies and proofs to arrive.
    pub held_up: Option<HeldUp>,
    /// Once every sound chunk is handed over: the addresses of the first thousand copies that it
    /// cannot read, and that too few others have. Those keep it from leaving.
    pub unreadable: Vec<String>,
    /// The protocol by whose rules its section decides.
    pub rules: u32,
    /// Why it must be upgraded, if it must.
    pub outdated: Option<Outdated>,
    /// Its place in its section.
    pub standing: Standing,
    /// The prefix of its section; empty for the root.
    pub prefix: String,
    /// The zone that it was admitted in, while it is a member.
    pub zone: Option<String>,
    /// The generation that it has reached.
    pub generation: u64,
    /// How many elders its section has.
    pub elders: usize,
    /// Why it has not been admitted, while it is no member.
    pub refusal: Option<String>,
    /// The alarm, once it has seen two certified histories.
    pub rivals: Option<String>,
    /// Its chunks, at most two seconds ago.
    pub custody: custody::Stats,
    /// Its traffic, as of the last change in anything else, and at most ten seconds ago.
    pub net: Stats,
}

/// A month's traffic against its limit, at most ten seconds ago.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// What its owner allows. None is no limit.
    pub limit: Option<u64>,
    /// What that leaves the node able to do.
    pub level: Level,
    /// What it has used.
    #[serde(flatten)]
    pub month: Month,
}

impl Traffic {
    pub(crate) fn of(meter: &Meter) -> Self {
        meter.look(|books| Self {
            limit: books.allowance.limit,
            level: books.allowance.level(),
            month: books.allowance.month(),
        })
    }
}

/// Why a node that runs keeps off the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Rest {
    #[error("its owner has paused it")]
    Paused,
    #[error("this month's traffic is used up")]
    NoTraffic,
}

impl Status {
    /// Reads the status of the node in `dir`.
    pub fn read(dir: &Path) -> io::Result<Self> {
        Ok(serde_json::from_slice(&fs::read(dir.join(FILE))?)?)
    }

    /// Whether it has left as its owner asked, and has not just stepped aside until next month.
    pub fn has_left_for_good(&self) -> bool {
        self.standing == Standing::Left && self.leaving
    }

    /// How long ago it was written.
    pub fn age(dir: &Path) -> io::Result<Duration> {
        Ok(Self::written(dir)?.elapsed().unwrap_or_default())
    }

    /// When that was.
    pub fn written(dir: &Path) -> io::Result<SystemTime> {
        fs::metadata(dir.join(FILE))?.modified()
    }

    /// Replaces the file atomically. It is synced only if it is to keep the node out after a reboot.
    ///
    /// Commands find the process through this file, so on a full disk it is written in place. Without
    /// its indentation it fits.
    pub(crate) fn write(&self, dir: &Path) -> io::Result<()> {
        let temporary = dir.join("tmp").join(FILE);
        let text = serde_json::to_vec_pretty(self)?;
        if self.has_left_for_good()
            && sectionstore_store::replace(&temporary, &dir.join(FILE), &[&text]).is_ok()
        {
            return Ok(());
        }
        if let Err(error) = fs::write(&temporary, text) {
            let compact = serde_json::to_vec(self)?;
            return sectionstore_store::overwrite(&dir.join(FILE), &compact).or(Err(error));
        }
        fs::rename(temporary, dir.join(FILE))
    }
}

/// Changes the file, if there is one, while nothing [publishes](publish) it. If the disk takes no word at
/// all, the file's age tells.
pub(crate) async fn amend(dir: &Path, change: impl FnOnce(&mut Status) + Send + 'static) {
    let dir = dir.to_owned();
    let amend = move || {
        let mut status = Status::read(&dir)?;
        change(&mut status);
        status.write(&dir)
    };
    crate::disk::blocking(amend).await.ok();
}

async fn write_latest(dir: &Path, status: &mut watch::Receiver<Status>) -> io::Result<()> {
    let (dir, latest) = (dir.to_owned(), status.borrow_and_update().clone());
    spawn_blocking(move || latest.write(&dir)).await?
}

/// Keeps the file up to date until the sender is dropped. A slow disk skips versions.
pub(crate) async fn publish(dir: PathBuf, mut status: watch::Receiver<Status>) {
    let mut failing = false;
    loop {
        let mut error = write_latest(&dir, &mut status).await.err();
        // Windows may refuse to replace a file that is being read, and `node leave` reads this one
        // all the time. So the write is retried. It matters for the last status of a run: only that
        // keeps a node that has left from joining again at the next boot.
        for _ in 0..RETRIES {
            if error.is_none() {
                break;
            }
            tokio::time::sleep(RETRY_AFTER).await;
            error = write_latest(&dir, &mut status).await.err();
        }
        if let Some(error) = error.as_ref().filter(|_| !failing) {
            warn!("cannot write {FILE}: {error}");
        }
        failing = error.is_some();
        if status.changed().await.is_err() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The paused clock stands still while a write is under way, so the first has failed by the sleep's end.
    #[tokio::test(start_paused = true)]
    async fn the_last_status_is_written_though_its_file_is_in_use_at_first() {
        let dir = tempfile::tempdir().unwrap();
        let obstacle = dir.path().join(FILE);
        fs::create_dir(dir.path().join("tmp")).unwrap();
        fs::create_dir(&obstacle).unwrap();
        let last = Status { standing: Standing::Left, leaving: true, ..Status::default() };
        let publisher = tokio::spawn(publish(dir.path().into(), watch::channel(last).1));
        tokio::time::sleep(RETRY_AFTER * 3).await;
        fs::remove_dir(&obstacle).unwrap();
        publisher.await.unwrap();
        assert!(Status::read(dir.path()).unwrap().has_left_for_good());
    }
}
