//! What a volunteer meets who starts the program with no arguments, or by a double click.
//!
//! The first time it says what volunteering means, asks its questions, and sets the folder up. Nothing
//! is written before the last of them is answered. Later it starts that node, or says how it is.

use std::ffi::OsString;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use sectionstore_node::{Limit, Status, Store};
use sectionstore_protocol::{Invite, Release};

use super::{home, page, service, status};
use crate::console::{self, Console, note};
use crate::{limits, secret, signals, words};

const WHAT_IT_MEANS: &str = "\
Sectionstore keeps an archive on volunteers' computers. If you join:

  - This computer stores a share of the archive's records, and sends them to readers.
    It uses no more disk and traffic than you allow below.
  - Your IP address becomes public. Anyone who reads the archive can see it, and when
    this computer is on.
  - The records lie on your disk unencrypted. The archive's publishers choose them, not
    you, so join only an archive that you trust. Your own files are never read or shared.
  - You can switch the computer off when you like, and leave for good at any time.

Nothing has been done yet. Press Ctrl-C to stop here, or Enter to take an answer in [brackets].
";
const SUGGESTED_DISK_GB: u64 = 100;
const SUGGESTED_TRAFFIC: &str = "500GB";
/// Less is most likely a number without its unit.
const LEAST_DISK: ByteSize = ByteSize::gb(1);

/// Whether a person has started the program, and has not said what for.
pub fn is_wanted(args: &[OsString]) -> bool {
    args.len() == 1 && io::stdin().is_terminal()
}

/// Gives the arguments for a node that is now to run in this window, if there is one.
pub fn greet() -> Result<Option<Vec<OsString>>> {
    let dir = match home::default_dir() {
        dir if Store::is_set_up(&dir) => dir,
        _ => set_up()?,
    };
    match Status::read(&dir) {
        Ok(last) if signals::runs_on(last.pid, &dir) => {
            let (old, own) = (last.custody.release, Release::OWN);
            let question = format!("Your node runs {old}. Upgrade it to {own}?");
            if old < own && service::is_installed() && agrees(&question, "yes")? {
                return service::install(&dir).map(|()| None);
            }
            page::open_when_ready(&dir);
            return status::show(&dir, Console { json: false }).map(|()| None);
        }
        Ok(last)
            if last.has_left_for_good() && !agrees("Your node has left. Join again?", "no")? =>
        {
            if service::is_installed() {
                service::uninstall()?;
            }
            note(format_args!("You can delete its folder, {}", dir.display()));
            return Ok(None);
        }
        _ => {}
    }
    if agrees("Run it in the background, and start it with the computer?", "yes")? {
        match service::install(&dir) {
            Ok(()) => {
                page::open_when_ready(&dir);
                return Ok(None);
            }
            Err(error) => drop(console::failure(&error)),
        }
    }
    note("The node runs in this window, until you close it or press Ctrl-C.");
    let arguments = home::node_arguments(&dir);
    std::thread::spawn(move || page::open_when_ready(&dir));
    Ok(Some(arguments))
}

/// After a double click, Windows closes the window as soon as the program ends.
pub fn let_them_read() {
    if cfg!(windows) {
        note("Press Enter to close this window.");
        io::stdin().lines().next();
    }
}

fn set_up() -> Result<PathBuf> {
    note(WHAT_IT_MEANS);
    if let Some(dir) = home::chosen() {
        note(format_args!(
            "Your node was in {}, and is not there now. If its disk is unplugged, stop here, plug \
             it in and start again.\n",
            dir.display()
        ));
    }
    let usual = home::default_dir();
    let dir = ask("In which folder shall the records be kept?", &usual.to_string_lossy(), folder)?;
    if !Store::is_set_up(&dir) {
        let question = "Paste the invite that the archive has sent you, or the path of its file:";
        let invite: Invite = ask(question, "", |given| words::parse("invite", given))?;
        let free = free_bytes(&dir)?;
        let question =
            format!("How much disk may it use? {} is free.", ByteSize(free).display().si());
        let suggested = SUGGESTED_DISK_GB.min(free / 2 / ByteSize::gb(1).as_u64()).max(1);
        let disk = ask(&question, &format!("{suggested}GB"), disk)?;
        let question = "How much may it send and receive each month? Give a size, or `unlimited`.";
        let traffic = ask(question, SUGGESTED_TRAFFIC, limits::monthly)?;

        // The limits come first, so that a crash leaves no node without them.
        secret::create_dir(&dir)?;
        secret::create_dir(&dir.join("tmp"))?;
        Limit::Capacity
            .set(&dir, disk)
            .and_then(|()| Limit::MonthlyTraffic.set(&dir, traffic))
            .with_context(|| format!("cannot write in {}", dir.display()))?;
        Store::open(&dir, Some(&invite))?;
    }
    home::choose(&dir)?;
    Ok(dir)
}

/// A node must not mix its files with others, as it deletes what it takes for its own.
fn folder(given: &str) -> Result<PathBuf> {
    let given = match (Path::new(given).strip_prefix("~"), dirs::home_dir()) {
        (Ok(below), Some(home)) => home.join(below),
        _ => std::path::absolute(given)?,
    };
    // The files are those of a set-up that was cut short, and of `node key`.
    let is_ours = |dir: &Path| {
        Store::is_set_up(dir) || ["capacity", "node-key"].iter().any(|it| dir.join(it).is_file())
    };
    let mut places = [given.clone(), given.join("sectionstore")].into_iter();
    let place = places.find(|dir| is_ours(dir) || secret::is_vacant(dir));
    place.context("there are other files in that place: name an empty or a new folder")
}

fn free_bytes(dir: &Path) -> Result<u64> {
    let there = dir.ancestors().find(|dir| dir.exists()).unwrap_or(dir);
    let space = sectionstore_os::space(there);
    Ok(space.with_context(|| format!("cannot look at the disk of {}", dir.display()))?.free)
}

fn disk(given: &str) -> Result<u64> {
    let bytes = limits::size(given)?;
    ensure!(bytes >= LEAST_DISK.as_u64(), "give at least 1GB, as a number and a unit");
    Ok(bytes)
}

fn agrees(question: &str, default: &str) -> Result<bool> {
    ask(question, default, |given| match &*given.to_lowercase() {
        "y" | "yes" => Ok(true),
        "n" | "no" => Ok(false),
        _ => bail!("type yes or no"),
    })
}

/// Asks until `parse` takes the answer. A file that is dragged into the window comes in quotes.
fn ask<T>(question: &str, default: &str, parse: impl Fn(&str) -> Result<T>) -> Result<T> {
    let offer = if default.is_empty() { String::new() } else { format!(" [{default}]") };
    loop {
        write!(io::stderr(), "{question}{offer}\n> ")?;
        let line = io::stdin().lines().next().context("the question was not answered")??;
        let given = line.trim().trim_matches(['"', '\'']);
        match parse(if given.is_empty() { default } else { given }) {
            Ok(answer) => return Ok(answer),
            Err(error) => note(format_args!("That will not do: {error:#}.")),
        }
    }
}
