//! `steward release`: has the root sign a release, to which nodes then [update](crate::node) themselves.
//!
//! The link is worked out here, from the files, and never taken from another machine. So what is signed is what
//! the holder of the root key has seen the checksums of. None of the programs is run beside that key.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::future::BoxFuture;
use sectionstore_client::{Client, Error, Link, Publisher, Sink};
use sectionstore_protocol::client::{WriteError, WriteOptions};
use sectionstore_protocol::release::{Published, ReleaseNumber};
use sectionstore_protocol::{Address, Network, Notices, Prefix, codec};

use super::announce::Announcement;
use super::folder::Steward;
use super::steps::RootSteps;
use crate::console::{Console, confirm, note, program, quoted};
use crate::node::sha256;

const SYSTEMS: [&str; 3] = ["linux", "windows", "macos"];
const PROCESSORS: [&str; 2] = ["x86_64", "aarch64"];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    announcement: Announcement,
    #[command(flatten)]
    root: RootSteps,
    /// The release's number, as its `--version` shows it
    #[arg(required_unless_present = "halt", requires = "programs")]
    number: Option<ReleaseNumber>,
    /// A folder with the program for each system, under names such as linux-x86_64 and windows-x86_64
    #[arg(value_name = "FOLDER")]
    programs: Option<PathBuf>,
    /// Each node takes it at a random time within so many hours
    #[arg(long, value_name = "HOURS", default_value_t = 72)]
    #[arg(value_parser = clap::value_parser!(u32).range(..=24 * 90))]
    spread_hours: u32,
    /// Have no further node take the last release. Signing it again resumes it
    #[arg(long, conflicts_with_all = ["number", "spread_hours"])]
    halt: bool,
    /// Do not ask before it signs
    #[arg(long)]
    yes: bool,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let new = match self.number.zip(self.programs.as_deref()) {
            Some((number, folder)) => Some(self.examine(number, folder).await?),
            None => None,
        };
        let mut done = String::new();
        let sign = |steward: &mut Steward| {
            let release = successor(steward.notices.root().release.clone(), new)?;
            let (number, hours) = (release.number, self.spread_hours);
            done = match release.is_halted {
                true => format!("No further node takes release {number}"),
                false => format!("Nodes that allow updates take {number} over {hours} hours"),
            };
            self.root.amend(steward, |root| root.release = Some(release))
        };
        self.announcement.sign_root(sign).await?.report(console, done)
    }

    async fn examine(&self, number: ReleaseNumber, folder: &Path) -> Result<Published> {
        let mut steward = Steward::open(&self.announcement.dir)?;
        self.root.open(&steward.dir, &steward.network)?;
        let (systems, link) = (systems(folder)?, link_of(folder, &steward.network).await?);
        let (programs, spread_seconds) = (codec::encode(&link), self.spread_hours * 3600);
        let release = Published { number, programs, spread_seconds, is_halted: false };
        successor(steward.notices.root().release.clone(), Some(release.clone()))?;
        let put = format!("{} put {}", program(), quoted(folder));
        let is_saved = async |client: &Client, _: &Notices| {
            let read = read_back(client, &link, &systems).await;
            read.with_context(|| format!("nothing is signed: first save the programs with `{put}`"))
        };
        self.announcement.look(&mut steward, is_saved).await?;
        show_checksums(folder)?;
        note(format_args!("Nodes fetch these from {link}, which `{put}` saves."));
        confirm(self.yes || self.root.are_apart(), "volunteers' machines will run these programs")
            .await?;
        Ok(release)
    }
}

/// The link that `put` would give for `folder`.
pub async fn link_of(folder: &Path, network: &Network) -> Result<Link> {
    let nowhere = Nowhere(network.params().chunk_bytes());
    Ok(Publisher::new(Arc::new(nowhere)).put(folder, |_| {}).await?)
}

pub fn show_checksums(folder: &Path) -> Result<()> {
    for system in systems(folder)? {
        note(format_args!("{}  {system}", sha256(&folder.join(&system))?));
    }
    Ok(())
}

/// What follows the `last` release: a `new` one, or else its halt.
fn successor(last: Option<Published>, new: Option<Published>) -> Result<Published> {
    let Some(new) = new else {
        let last = last.context("there is no release to halt")?;
        return Ok(Published { is_halted: true, ..last });
    };
    if let Some(Published { number, programs, is_halted, .. }) = last {
        ensure!(
            new.number != number || new.programs == programs,
            "release {number} is signed already, and nodes never go back: give these programs a \
             higher number, and build them again"
        );
        // Otherwise one mistyped number would bar every true one below it.
        ensure!(
            new.number >= number || is_halted,
            "release {number} is signed already, and nodes never go back: sign a higher one, or \
             if that number was a mistake, first run `steward release --halt`"
        );
    }
    Ok(new)
}

/// The names in `folder`. A misspelt one would leave its system's nodes behind.
fn systems(folder: &Path) -> Result<Vec<String>> {
    let advice =
        "put only the programs there, named as linux-x86_64, linux-aarch64 and windows-x86_64";
    let entries = fs::read_dir(folder);
    let mut names = Vec::new();
    for entry in entries.with_context(|| format!("cannot read the folder {}", folder.display()))? {
        let entry = entry?;
        let (name, file) = (entry.file_name().to_string_lossy().into_owned(), entry.metadata()?);
        let is_known = |(os, cpu)| SYSTEMS.contains(&os) && PROCESSORS.contains(&cpu);
        ensure!(
            name.split_once('-').is_some_and(is_known) && file.is_file() && file.len() > 0,
            "{} is no system's program: {advice}",
            entry.path().display()
        );
        names.push(name);
    }
    ensure!(!names.is_empty(), "{} is empty: {advice}", folder.display());
    names.sort();
    Ok(names)
}

async fn read_back(client: &Client, link: &Link, systems: &[String]) -> Result<()> {
    let reader = client.reader();
    for system in systems {
        if let Link::File(file) = reader.resolve(link, system).await? {
            reader.read(&file, 0..file.bytes()).try_for_each(async |_| Ok(())).await?;
        }
    }
    Ok(())
}

/// Takes chunks of this size, and keeps none.
struct Nowhere(usize);

impl Sink for Nowhere {
    fn chunk_bytes(&self) -> usize {
        self.0
    }

    fn write(&self, _: Address, _: Bytes, _: WriteOptions) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async { Ok(()) })
    }

    fn held_up_by(&self, _: Address) -> BoxFuture<'_, Result<(Prefix, Option<WriteError>), Error>> {
        Box::pin(async { Ok((Prefix::ROOT, None)) })
    }
}
