//! What a node's owner asks of it, which may change while it runs.
//!
//! Each control is a small file in the node's folder. So a command, the local page and an installer all
//! set them in the same way on every system, and only those who can write there can set any.
//!
//! | file | |
//! |---|---|
//! | `capacity`, `monthly-traffic`, `upload-limit`, `download-limit` | A [`Limit`], as a number of bytes. |
//! | `paused` | While it is there, the node keeps off the network. |
//! | `updates` | `on` if the node may update itself, and `off` if its owner has declined. |
//! | `leave` | The node leaves. Its owner's next start removes it. |

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use sectionstore_protocol::node::Standing;
use sectionstore_store::{Condition, Store};
use tokio::sync::watch;
use tracing::warn;

use crate::capacity::MeasuredSpace;
use crate::disk::blocking;
use crate::{Config, Status};

const PAUSED: &str = "paused";
const LEAVE: &str = "leave";
const UPDATES: &str = "updates";
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// As a [`Limit`], this takes away the one that was set.
pub const UNLIMITED: u64 = u64::MAX;

/// A limit that a node remembers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// Bytes of chunks on disk.
    Capacity,
    /// Bytes sent and received in a calendar month.
    MonthlyTraffic,
    /// Bytes sent each second.
    Upload,
    /// Bytes received each second.
    Download,
}

impl Limit {
    /// Each of them.
    pub const ALL: [Self; 4] = [Self::Capacity, Self::MonthlyTraffic, Self::Upload, Self::Download];

    /// That of its file, and of its flag.
    pub fn name(self) -> &'static str {
        match self {
            Self::Capacity => "capacity",
            Self::MonthlyTraffic => "monthly-traffic",
            Self::Upload => "upload-limit",
            Self::Download => "download-limit",
        }
    }

    /// What was last set for the node in `dir`.
    pub fn get(self, dir: &Path) -> io::Result<Option<u64>> {
        let bytes = match sectionstore_os::text::read(&dir.join(self.name())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text.and_then(|text| {
                text.trim().parse().map_err(|_| {
                    io::Error::other("it must have a number of bytes, in digits alone")
                })
            }),
        };
        let named = |error| io::Error::other(format!("the file `{}`: {error}", self.name()));
        bytes.map(|bytes| Some(bytes).filter(|bytes| *bytes != UNLIMITED)).map_err(named)
    }

    /// Sets it for the node in `dir`. One that runs takes it up within seconds.
    pub fn set(self, dir: &Path, bytes: u64) -> io::Result<()> {
        put(dir, self.name(), &format!("{bytes}\n"))
    }
}

/// Sets [`Limit::Capacity`].
pub fn set_capacity(dir: &Path, bytes: u64) -> io::Result<()> {
    Limit::Capacity.set(dir, bytes)
}

/// Has the node in `dir` keep off the network, also after a restart, or come back.
pub fn set_paused(dir: &Path, is_paused: bool) -> io::Result<()> {
    if is_paused {
        return put(dir, PAUSED, "");
    }
    remove(dir, PAUSED)?;
    // Or a power cut could bring the pause back, and the node would stay off unnoticed.
    sectionstore_store::sync_parent(&dir.join(PAUSED))
}

/// Whether the node in `dir` has been told to pause.
pub fn is_paused(dir: &Path) -> bool {
    dir.join(PAUSED).exists()
}

/// Has the node that runs in `dir` leave, and ends a pause for that. A restart takes the leaving back.
pub fn ask_to_leave(dir: &Path) -> io::Result<()> {
    put(dir, LEAVE, "")?;
    set_paused(dir, false)
}

/// Whether that request still stands.
pub fn is_asked_to_leave(dir: &Path) -> bool {
    dir.join(LEAVE).exists()
}

/// Lets the node in `dir`, which has left, join again at its next start.
pub fn take_back_leave(dir: &Path) -> io::Result<()> {
    remove(dir, LEAVE)?;
    Status { standing: Standing::Starting, leaving: false, ..Status::read(dir)? }.write(dir)
}

/// Says whether the node in `dir` may update itself.
pub fn allow_updates(dir: &Path, is_allowed: bool) -> io::Result<()> {
    put(dir, UPDATES, if is_allowed { "on\n" } else { "off\n" })
}

/// What its owner has said to that, if anything.
pub fn updates_allowed(dir: &Path) -> Option<bool> {
    sectionstore_os::text::read(&dir.join(UPDATES)).ok().map(|answer| answer.trim() == "on")
}

fn put(dir: &Path, name: &str, text: &str) -> io::Result<()> {
    sectionstore_store::replace(&dir.join("tmp").join(name), &dir.join(name), &[text.as_bytes()])
        .map_err(|error| {
            let advice = sectionstore_os::advice(&error);
            io::Error::new(error.kind(), format!("cannot write the file `{name}`: {error}{advice}"))
        })
}

/// Says whether it was there.
fn remove(dir: &Path, name: &str) -> io::Result<bool> {
    match fs::remove_file(dir.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        removed => removed.map(|()| true),
    }
}

/// The controls in force.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Controls {
    pub space: MeasuredSpace,
    pub monthly_traffic: Option<u64>,
    /// Up, then down.
    pub rates: [Option<u64>; 2],
    pub paused: bool,
    pub leave: bool,
    pub stop: bool,
    /// That of the folder, when it was last looked at.
    pub folder: Condition,
}

impl Controls {
    /// Remembers the limits that the node is started with.
    pub fn at_start(config: &Config) -> io::Result<Self> {
        let dir = &config.dir;
        for (limit, given) in config.given_limits() {
            // A full disk must not keep a node from starting with the limit that it had.
            if !limit.get(dir).is_ok_and(|had| had.unwrap_or(UNLIMITED) == given) {
                limit.set(dir, given)?;
            }
        }
        if let Some(given) = config.updates.filter(|given| updates_allowed(dir) != Some(*given)) {
            allow_updates(dir, given)?;
        }
        if !config.resumes
            && remove(dir, LEAVE)?
            && !Status::read(dir).is_ok_and(|last| last.has_left_for_good())
        {
            warn!("the node had not yet left when it stopped, and stays: to leave, ask it again");
        }
        let (controls, failure) = Self::default().read(dir);
        failure.map_or(Ok(controls), Err)
    }

    /// What the files say now, and the first error. Each that cannot be read stays as it is.
    fn read(self, dir: &Path) -> (Self, Option<io::Error>) {
        let mut errors = Vec::new();
        let mut limit =
            |it: Limit, old| it.get(dir).map_err(|error| errors.push(error)).unwrap_or(old);
        let space = MeasuredSpace::new(dir, limit(Limit::Capacity, self.space.allowed));
        let monthly_traffic = limit(Limit::MonthlyTraffic, self.monthly_traffic);
        let rates = [limit(Limit::Upload, self.rates[0]), limit(Limit::Download, self.rates[1])];
        let mut flag = |name| dir.join(name).try_exists().map_err(|error| errors.push(error));
        let (paused, leave) = (flag(PAUSED).unwrap_or(self.paused), flag(LEAVE).unwrap_or(false));
        // A node that updates itself is asked by the installed program, which may leave the pause to it.
        let written = |name| dir.join(name).symlink_metadata().and_then(|it| it.modified()).ok();
        let ends_pause = paused && leave && !self.leave && written(PAUSED) < written(LEAVE);
        let paused = paused && !(ends_pause && set_paused(dir, false).is_ok());
        (Self { space, monthly_traffic, rates, paused, leave, ..self }, errors.into_iter().next())
    }
}

/// Sends `controls` anew every two seconds, for ever. A file that cannot be read changes nothing.
pub(crate) async fn follow(dir: PathBuf, controls: &watch::Sender<Controls>) -> ! {
    let (mut was_failing, path) = (false, dir.clone());
    let mut journal = blocking(move || Store::journal_id(&path)).await;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let (dir, last) = (dir.clone(), *controls.borrow());
        let look = move || (Store::journal_id(&dir), last.read(&dir), Condition::of(&dir));
        let (before, (new, failure), folder) = blocking(look).await;
        // If another journal has taken its place since the last look, the one that is open is gone.
        let is_replaced =
            std::mem::replace(&mut journal, before).is_some_and(|last| Some(last) != before);
        if before.is_none() || is_replaced || folder == Condition::Gone {
            // The limits have not been lifted just because their files are gone too.
            controls.send_modify(|controls| controls.folder = Condition::Gone);
            continue;
        }
        if let (Some(error), false) = (&failure, was_failing) {
            warn!("cannot read its limits, and keeps the last ones: {error}");
        }
        was_failing = failure.is_some();
        controls.send_modify(|old| {
            *old = Controls { leave: old.leave || new.leave, stop: old.stop, folder, ..new };
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(unix)]
    #[test]
    fn a_control_that_cannot_be_read_stays_as_it_was_and_hides_no_other() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = scratch.path();
        fs::write(dir.join("capacity"), "50").unwrap();
        let (first, _) = Controls::default().read(dir);
        for (name, text) in [("capacity", "a lot"), ("monthly-traffic", "70"), (PAUSED, "")] {
            fs::write(dir.join(name), text).unwrap();
        }
        let (next, failure) = first.read(dir);
        assert_eq!((next.space.allowed(), next.monthly_traffic, next.paused), (50, Some(70), true));
        assert!(failure.is_some());
        // Every look at a link to itself fails.
        fs::remove_file(dir.join(PAUSED)).unwrap();
        std::os::unix::fs::symlink(PAUSED, dir.join(PAUSED)).unwrap();
        assert!(next.read(dir).0.paused);
        let (leave, now) =
            (fs::File::create(dir.join(LEAVE)).unwrap(), std::time::SystemTime::now());
        for (asked, is_paused) in
            [(now - Duration::from_secs(600), true), (now + LOOK_EVERY, false)]
        {
            leave.set_modified(asked).unwrap();
            assert_eq!(next.read(dir).0.paused, is_paused, "the later of the two wishes holds");
        }
    }

    #[test]
    fn a_wish_to_leave_outlasts_an_update_and_not_its_owners_restart() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("tmp")).unwrap();
        ask_to_leave(dir.path()).unwrap();
        let leaves = |resumes| {
            let config = Config { dir: dir.path().into(), resumes, ..Config::default() };
            Controls::at_start(&config).unwrap().leave
        };
        assert_eq!([true, true, false, true].map(leaves), [true, true, false, false]);
    }

    #[test]
    fn a_leave_that_is_taken_back_keeps_the_status_and_no_wish() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = scratch.path();
        fs::create_dir(dir.join("tmp")).unwrap();
        ask_to_leave(dir).unwrap();
        Status { standing: Standing::Left, leaving: true, ..Status::default() }.write(dir).unwrap();
        take_back_leave(dir).unwrap();
        assert!(!Status::read(dir).unwrap().has_left_for_good() && !dir.join(LEAVE).exists());
    }

    #[test]
    fn a_limit_is_read_as_powershell_saves_it() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("capacity"), b"\xff\xfe5\x000\0\r\0\n\0").unwrap();
        assert_eq!(Limit::Capacity.get(dir.path()).unwrap(), Some(50));
        fs::write(dir.path().join("capacity"), "50 GB").unwrap();
        assert!(Limit::Capacity.get(dir.path()).unwrap_err().to_string().contains("digits alone"));
    }
}
