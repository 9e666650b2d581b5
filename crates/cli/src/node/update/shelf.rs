//! The programs that a node has fetched: a folder for each, as `programs/0.4.1/` in the node's.
//!
//! | file | is written when | holds |
//! |---|---|---|
//! | `heard` | the node hears of the release | the release's link, and the part of the spread that the node waits for |
//! | `sectionstore` | every chunk is verified | the program |
//! | `sha256` | the program is durable | its checksum |
//! | `chosen` | the node's turn has come | the node's file `format`, as it was then |
//! | `started` | the program is at work | nothing |
//! | `passed` | its trial is over | nothing |
//! | `failed` | it has failed, and `chosen` is removed | why |
//!
//! Each appears whole, and only after those above it. So after a power cut the node starts with the old program or
//! the new. **No file here ever changes its meaning,** as the launcher is whichever release its owner installed.

use std::env::consts::EXE_SUFFIX;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use data_encoding::HEXLOWER;
use sectionstore_node::Status;
use sectionstore_os::durable;
use sectionstore_protocol::release::{Published, ReleaseNumber};
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;

/// The cause may have been the machine's, such as a link that was down just then.
const RETRY_AFTER: Duration = Duration::from_secs(24 * 3600);

pub struct Shelf {
    node: PathBuf,
}

/// One release's place on the shelf.
#[derive(Clone)]
pub struct Program {
    pub number: ReleaseNumber,
    node: PathBuf,
    place: PathBuf,
}

impl Shelf {
    pub fn of(node: &Path) -> Self {
        Self { node: node.into() }
    }

    pub fn path(&self) -> PathBuf {
        self.node.join("programs")
    }

    pub fn program(&self, number: ReleaseNumber) -> Program {
        Program { number, node: self.node.clone(), place: self.path().join(number.to_string()) }
    }

    /// The program to run in the place of this one, if there is any.
    pub fn newest(&self, below: Option<ReleaseNumber>) -> Option<Program> {
        let mut numbers = self.numbers();
        numbers.retain(|it| *it > ReleaseNumber::OWN && below.is_none_or(|below| *it < below));
        let mut programs = numbers.into_iter().rev().map(|number| self.program(number));
        programs.find(|it| self.is_safe() && it.is_chosen() && it.is_sound())
    }

    pub fn is_unplugged(&self) -> bool {
        !self.node.join("format").exists()
    }

    /// Makes the shelf, and clears it of all but the `running` release, the `wanted` one, and the ways back from a trial.
    pub fn prepare(&self, [running, wanted]: [ReleaseNumber; 2]) -> Result<()> {
        // An unplugged disk's folder must not be made anew.
        ensure!(!self.is_unplugged(), "the node's folder is gone");
        durable::create_dir(&self.path())?;
        ensure!(
            self.is_safe(),
            "another user could change what is in {}, so nothing there is run: install it by hand",
            self.path().display()
        );
        let passed =
            self.numbers().into_iter().rfind(|it| *it <= running && self.program(*it).has_passed());
        let is_way_back = |it: &ReleaseNumber| {
            passed <= Some(*it) && *it < running && self.program(*it).is_chosen()
        };
        let others = self
            .numbers()
            .into_iter()
            .filter(|it| ![running, wanted].contains(it) && !is_way_back(it));
        Ok(others.map(|number| self.program(number)).try_for_each(|it| it.clear())?)
    }

    /// Takes back the choice of a program that has never been at work. The node has been off since it made
    /// that choice, and the release may have been halted meanwhile.
    pub fn reconsider(&self) -> io::Result<()> {
        let untried = self.newest(None).filter(|it| it.started().is_none() && !it.has_converted());
        untried.map_or(Ok(()), |it| it.remove("chosen"))
    }

    /// Otherwise whoever has broken into a node would be root once its owner started it with `sudo`.
    fn is_safe(&self) -> bool {
        [&self.node, &self.path()].iter().all(|it| is_own(it))
            && sectionstore_os::is_private(&self.path()).unwrap_or(false)
    }

    fn numbers(&self) -> Vec<ReleaseNumber> {
        let entries = fs::read_dir(self.path()).into_iter().flatten().flatten();
        let mut numbers =
            Vec::from_iter(entries.filter_map(|it| it.file_name().to_str()?.parse().ok()));
        numbers.sort();
        numbers
    }
}

impl Program {
    pub fn path(&self) -> PathBuf {
        self.place.join(format!("sectionstore{EXE_SUFFIX}"))
    }

    /// When to try `release`, and why it has failed if it has. The first call draws the time.
    pub fn due(&self, release: &Published) -> io::Result<(SystemTime, Option<String>)> {
        let link = HEXLOWER.encode(&release.programs);
        let drawn = self.read("heard").and_then(|it| it.strip_prefix(&link)?.trim().parse().ok());
        let part = match drawn.filter(|part| (0.0..1.0).contains(part)) {
            Some(part) => part,
            None => {
                // Two copies of the steward's folder may have signed other programs under one number.
                self.clear()?;
                durable::create_dir(&self.place)?;
                let part = super::chance();
                self.write("heard", &format!("{link} {part}")).map(|()| part)?
            }
        };
        let spread = Duration::from_secs(release.spread_seconds.into());
        let (since, wait) = match self.written("failed") {
            Some(at) => (Some(at), RETRY_AFTER),
            None => (self.written("heard"), spread.mul_f64(part)),
        };
        // If the clock has been set back by more than the wait, the node does not wait for years.
        let since = since.filter(|at| *at < SystemTime::now() + RETRY_AFTER);
        Ok((since.map_or(SystemTime::UNIX_EPOCH, |at| at + wait), self.read("failed")))
    }

    /// An empty file for the program, which is deleted unless it is finished.
    pub fn draft(&self) -> io::Result<NamedTempFile> {
        ["chosen", "sha256", "draft"].into_iter().try_for_each(|name| self.remove(name))?;
        tempfile::Builder::new().prefix("draft").rand_bytes(0).tempfile_in(&self.place)
    }

    pub fn finish(&self, draft: NamedTempFile) -> io::Result<()> {
        #[cfg(unix)]
        draft.as_file().set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
        draft.as_file().sync_all()?;
        sectionstore_os::rename(&draft.into_temp_path().keep()?, &self.path())?;
        self.write("sha256", &sha256(&self.path())?)
    }

    /// Whether the program is there, as it was fetched.
    pub fn is_sound(&self) -> bool {
        self.read("sha256").is_some_and(|sum| sha256(&self.path()).ok() == Some(sum))
    }

    /// Has every start from now on use this program, on trial at first.
    pub fn choose(&self) -> io::Result<()> {
        ["passed", "started", "failed"].into_iter().try_for_each(|name| self.remove(name))?;
        self.write("chosen", &fs::read_to_string(self.node.join("format"))?)
    }

    pub fn is_chosen(&self) -> bool {
        self.written("chosen").is_some()
    }

    /// Whether the node's folder has been converted since, so that no older program can open it.
    pub fn has_converted(&self) -> bool {
        let now = fs::read_to_string(self.node.join("format")).ok();
        self.read("chosen").zip(now).is_some_and(|(then, now)| then != now)
    }

    /// Whether the node has left its section in this program's `process`.
    pub fn has_left(&self, process: u32) -> bool {
        Status::read(&self.node).is_ok_and(|it| it.pid == process && it.has_left_for_good())
    }

    /// When the node last wrote its status, if it should go on doing so every few seconds.
    pub fn last_report(&self) -> Option<SystemTime> {
        Status::read(&self.node).ok().filter(|it| it.rest.is_none() && it.trouble.is_none())?;
        Status::written(&self.node).ok()
    }

    pub fn note_start(&self) -> io::Result<()> {
        self.write("started", "")
    }

    pub fn note_passed(&self) -> io::Result<()> {
        self.write("passed", "")
    }

    pub fn has_passed(&self) -> bool {
        self.written("passed").is_some()
    }

    /// When it was first at work.
    pub fn started(&self) -> Option<SystemTime> {
        self.written("started")
    }

    /// Takes the choice back. That needs no room on the disk.
    pub fn fail(&self, why: &str) -> io::Result<()> {
        let noted = self.write("failed", why);
        self.remove("chosen").and(noted)
    }

    fn read(&self, name: &str) -> Option<String> {
        fs::read_to_string(self.place.join(name)).ok()
    }

    fn written(&self, name: &str) -> Option<SystemTime> {
        self.place.join(name).metadata().and_then(|file| file.modified()).ok()
    }

    fn write(&self, name: &str, text: &str) -> io::Result<()> {
        let path = self.place.join(name);
        sectionstore_store::replace(&path.with_extension("new"), &path, &[text.as_bytes()])
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        durable::remove(&self.place.join(name)).map(drop)
    }

    /// Deletes the node's own files. An earlier release may have moved in among its owner's.
    fn clear(&self) -> io::Result<()> {
        if self.written("heard").is_some() {
            let program = format!("sectionstore{EXE_SUFFIX}");
            let names =
                ["chosen", "failed", "passed", "started", "sha256", &program, "draft", "heard"];
            names.into_iter().try_for_each(|name| self.remove(name))?;
            fs::remove_dir(&self.place).ok();
        }
        Ok(())
    }
}

/// Windows names no owner.
fn is_own(path: &Path) -> bool {
    #[cfg(unix)]
    let user = Some(rustix::process::geteuid().as_raw());
    #[cfg(windows)]
    let user = None;
    path.metadata().is_ok_and(|file| sectionstore_os::owner(&file) == user)
}

/// What `sha256sum` prints for the file at `path`.
pub fn sha256(path: &Path) -> io::Result<String> {
    let (mut file, mut hash) =
        (BufReader::with_capacity(1 << 16, File::open(path)?), Sha256::new());
    while let read @ 1.. = file.fill_buf()?.len() {
        hash.update(file.buffer());
        file.consume(read);
    }
    Ok(HEXLOWER.encode(&hash.finalize()))
}
