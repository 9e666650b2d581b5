//! `node install` and `node uninstall`: a node that starts with the machine. See `journal/builds.md`.
//!
//! The service runs a copy of this program, as the download may be moved or deleted. It uses the same
//! folder as a node that is started by hand, and the folder's lock lets only one of them run.

#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod system;

use std::ffi::OsString;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, Result, ensure};
use sectionstore_node::{Status, Store};
use sectionstore_protocol::node::Standing;

use super::home;
use crate::console::{note, program, quoted};
use crate::signals;

/// What the system calls the service.
const NAME: &str = "sectionstore";
/// After a failure, such as an unplugged disk, the node is started again after this long.
const RETRY: Duration = Duration::from_secs(10);
/// A node first lists its chunks, which on a slow disk takes a while.
const START: Duration = Duration::from_secs(60);

/// Fails unless `config` is the file that the service reads. Its limits would be lost without a word.
pub fn ensure_reads(config: &Path, dir: &Path) -> Result<()> {
    let own = home::settings(dir);
    let is_own = own.canonicalize().ok() == Some(config.canonicalize()?);
    ensure!(is_own, "the service reads its settings from {}: move yours there", own.display());
    Ok(())
}

pub fn is_installed() -> bool {
    system::program().is_ok_and(|copy| copy.exists())
}

/// Installs and starts the service, in place of any that there is. So this also upgrades it.
pub fn install(dir: &Path) -> Result<()> {
    ensure!(
        Store::is_set_up(dir),
        "there is no node in {}: check --dir, or join first by running `{}` alone",
        dir.display(),
        program()
    );
    let dir = std::path::absolute(dir)?;
    let runs = || Status::read(&dir).is_ok_and(|last| signals::runs_on(last.pid, &dir));
    let copy = system::program()?;
    system::remove()?;
    copy_program(&copy)
        .with_context(|| format!("cannot copy the program to {}", copy.display()))?;
    let is_run_by_hand = runs();
    if Status::read(&dir).is_ok_and(|last| last.has_left_for_good()) {
        // To install is to ask to join again.
        sectionstore_node::take_back_leave(&dir)?;
    }
    if let Err(error) = system::add(&copy, &dir) {
        // The first error is the one to tell of.
        system::remove().and_then(|_| remove_program(&copy)).ok();
        return Err(error);
    }
    if is_run_by_hand {
        note("Installed. Stop the node that you have started by hand, and the service takes over.");
        return Ok(());
    }
    let deadline = Instant::now() + START;
    while !runs() {
        let log = system::log(&dir);
        ensure!(
            Instant::now() < deadline,
            "the node is installed, but does not run yet: see {log}"
        );
        thread::sleep(Duration::from_millis(200));
    }
    note(format_args!(
        "The node runs in the background, and starts with the computer. To see how it is:\n  \
         {} node status --dir {}",
        program(),
        quoted(&dir)
    ));
    Ok(())
}

pub fn uninstall() -> Result<()> {
    let was_installed = system::remove()?;
    remove_program(&system::program()?)?;
    ensure!(was_installed, "no node is installed: run this as the user who ran `node install`");
    note(
        "The node has stopped, and no longer starts with the computer. Its folder is as it was.\n\
         If it has not left yet, others will soon miss it and copy its chunks again.",
    );
    Ok(())
}

/// What the service runs. Starting a node that has left would make it join again, and a reboot must not.
pub fn run(dir: &Path) -> Result<()> {
    if is_out(dir) {
        note("The node is no longer a member, and is not started. `node status` says why.");
        return system::supervise(None, dir);
    }
    let mut node = Command::new(std::env::current_exe()?);
    node.args(home::node_arguments(dir));
    system::supervise(Some(node), dir)
}

fn is_out(dir: &Path) -> bool {
    Status::read(dir)
        .is_ok_and(|last| last.has_left_for_good() || last.standing == Standing::Banned)
}

/// These lead to [`run`].
fn arguments(dir: &Path) -> Vec<OsString> {
    vec!["node".into(), "service".into(), "--dir".into(), dir.into()]
}

fn copy_program(to: &Path) -> io::Result<()> {
    let own = std::env::current_exe()?;
    if to.canonicalize().ok() == Some(own.canonicalize()?) {
        return Ok(());
    }
    fs::create_dir_all(to.parent().expect("the program has a folder"))?;
    let draft = to.with_extension("new");
    fs::copy(own, &draft)?;
    fs::File::options().write(true).open(&draft)?.sync_all()?;
    sectionstore_os::rename(&draft, to)
}

fn remove_program(copy: &Path) -> Result<()> {
    match fs::remove_file(copy) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot delete {}", copy.display())),
    }
}
