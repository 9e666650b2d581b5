//! What a volunteer meets who starts the program with no arguments, or by a double click.
//!
//! The first time it says what volunteering means, asks its questions, and sets the folder up. Nothing
//! is written before the last of them is answered. Later it starts that node, or says how it is.

use std::ffi::OsString;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use sectionstore_node::{Limit, Status, Store};
use sectionstore_protocol::Release;

use super::paste::{self, Paste};
use super::{home, page, service, status};
use crate::console::{self, Console, note};
use crate::desk::claim::InviteWord;
use crate::{limits, secret};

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
pub const WHAT_UPDATES_MEAN: &str = "\
The node can install the new releases that the archive signs with its offline key. The archive
then chooses a program that runs on this computer, with the node's rights. Otherwise you must
install them yourself. You can change your mind on the node's page.";
/// In a volunteer's window, the usual lines of hashes would bury the page's address, and any warning.
pub const LOG_FILTER: &str = "error,iroh::socket=off,sectionstore=warn";
const SUGGESTED_DISK_GB: u64 = 100;
const SUGGESTED_TRAFFIC: &str = "500GB";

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
        Ok(last) if super::runs(&last, &dir) => {
            let (old, own) = (last.custody.release, Release::OWN);
            let question = format!("Your node runs {old}. Upgrade it to {own}?");
            if old < own && service::is_installed() && agrees(&question, "yes")? {
                ask_about_updates(&dir)?;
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
        Ok(last) if !last.has_left_for_good() => {
            note(format_args!("Your node, in {}, is not running.", dir.display()));
        }
        _ => {}
    }
    let installs = agrees("Run it in the background, and start it with the computer?", "yes")?;
    ask_about_updates(&dir)?;
    if installs {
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

/// Asks an owner who has never said. One who gives no answer has not agreed.
fn ask_about_updates(dir: &Path) -> Result<()> {
    if sectionstore_node::updates_allowed(dir).is_some() {
        return Ok(());
    }
    note(WHAT_UPDATES_MEAN);
    let answer = agrees("Install updates automatically?", "yes");
    answer.map_or(Ok(()), |is_allowed| super::allow_updates(dir, is_allowed))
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
    let usual = home::default_dir();
    if Store::has_lost_journal(&usual) {
        note(format_args!(
            "Your node's folder, {}, has lost the file journal.redb, which held its key. Do not \
             restore that file from a backup, or the node may be banned. Take the same folder and \
             give your invite again, and it keeps its records.\n",
            usual.display()
        ));
    } else if let Some(dir) = home::chosen() {
        note(format_args!(
            "Your node was in {}, and is not there now. If its disk is unplugged, stop here, plug \
             it in and start again.\n",
            dir.display()
        ));
    }
    let dir = ask("In which folder shall the records be kept?", &usual.to_string_lossy(), folder)?;
    if !Store::is_set_up(&dir) {
        let invite = ask_for_invite()?;
        let free = free_bytes(&dir)?;
        let question =
            format!("How much disk may it use? {} is free.", ByteSize(free).display().si());
        let suggested = SUGGESTED_DISK_GB.min(free / 2 / ByteSize::gb(1).as_u64()).max(1);
        let disk = ask(&question, &format!("{suggested}GB"), |given| disk(given, free))?;
        let question = "How much may it send and receive each month? Give a size, or `unlimited`.";
        let traffic =
            ask(question, SUGGESTED_TRAFFIC, |given| limits::parse(Limit::MonthlyTraffic, given))?;

        // The limits come first, so that a crash leaves no node without them.
        secret::create_dir(&dir)?;
        secret::create_dir(&dir.join("tmp"))?;
        Limit::Capacity
            .set(&dir, disk)
            .and_then(|()| Limit::MonthlyTraffic.set(&dir, traffic))
            .with_context(|| format!("cannot write in {}", dir.display()))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Store::open(&dir, Some(&runtime.block_on(invite.redeem(&dir))?))?;
    }
    home::choose(&dir)?;
    Ok(dir)
}

/// An invite has some 800 characters, so e-mail breaks it into lines. Only the first of them is answered.
fn ask_for_invite() -> Result<InviteWord> {
    let question = "Paste the invite that the archive has sent you, or the path of its file:";
    write!(io::stderr(), "{question}\n> ")?;
    let mut paste = Paste::default();
    loop {
        let line = answer()?;
        let file = expand(&line).ok().filter(|path| path.is_file());
        match file.map_or_else(|| paste.add(&line), |file| paste::read(&file).map(Some)) {
            Ok(Some(invite)) => return Ok(invite),
            Ok(None) => {}
            Err(error) => write!(io::stderr(), "That will not do: {error:#}.\n> ")?,
        }
    }
}

/// No shell has done this for an answer.
fn expand(given: &str) -> io::Result<PathBuf> {
    match (Path::new(given).strip_prefix("~"), dirs::home_dir()) {
        (Ok(below), Some(home)) => Ok(home.join(below)),
        _ => std::path::absolute(given),
    }
}

/// A node must not mix its files with others, as it deletes what it takes for its own.
fn folder(given: &str) -> Result<PathBuf> {
    // An invite, one of its lines, or "yes" would pass for a folder's name.
    ensure!(!paste::has_start(given), "the invite comes next: first press Enter, or name a folder");
    let is_word = given.trim_start_matches(['>', ' ']).chars().all(|c| c.is_ascii_alphanumeric());
    ensure!(!is_word, "press Enter to take that folder, or give another's whole path");
    let given = expand(given)?;
    let mut places = [given.clone(), given.join("sectionstore")].into_iter();
    let place = places.find(|dir| Store::is_set_up(dir) || Store::ensure_usable(dir).is_ok());
    let place =
        place.context("there are other files in that place: name an empty or a new folder")?;
    // Better to find out now than after the last question. The trial folder is removed at once.
    tempfile::tempdir_in(nearest(&place)).map_err(|error| {
        anyhow!("cannot write there ({}): plug its disk in, or name another folder", error.kind())
    })?;
    Ok(place)
}

/// The closest to `dir` that exists.
fn nearest(dir: &Path) -> &Path {
    dir.ancestors().find(|dir| dir.exists()).unwrap_or(dir)
}

fn free_bytes(dir: &Path) -> Result<u64> {
    let space = sectionstore_os::space(nearest(dir));
    Ok(space.with_context(|| format!("cannot look at the disk of {}", dir.display()))?.free)
}

fn disk(given: &str, free: u64) -> Result<u64> {
    let bytes = limits::answer(Limit::Capacity, given)?;
    ensure!(bytes <= free.max(limits::LEAST_DISK.as_u64()), "that is more than is free");
    Ok(bytes)
}

fn agrees(question: &str, default: &str) -> Result<bool> {
    ask(question, default, |given| match &*given.to_lowercase() {
        "y" | "yes" => Ok(true),
        "n" | "no" => Ok(false),
        _ => bail!("type yes or no"),
    })
}

/// The next line. A file that is dragged into the window comes in quotes.
fn answer() -> Result<String> {
    let line = io::stdin().lines().next().context("the question was not answered")??;
    Ok(line.trim().trim_matches(['"', '\'']).into())
}

/// Asks until `parse` takes the answer.
fn ask<T>(question: &str, default: &str, parse: impl Fn(&str) -> Result<T>) -> Result<T> {
    loop {
        write!(io::stderr(), "{question} [{default}]\n> ")?;
        let given = answer()?;
        match parse(if given.is_empty() { default } else { &given }) {
            Ok(answer) => return Ok(answer),
            Err(error) => note(format_args!("That will not do: {error:#}.")),
        }
    }
}
