//! `rescue`: getting an archive back from nodes' folders, with no network, ticket or key.

mod heap;
mod known;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use sectionstore_client::rescue::{Cause, Event, Kind, NOTES, Rescue};
use sectionstore_client::{Link, Name, Reader, text};
use sectionstore_protocol::names::Head;
use sectionstore_store::{Remains, StoreError};
use serde_json::json;

use self::heap::Heap;
use self::known::{Found, Known, Rival};
use crate::console::{self, Console, count, note, quoted};

#[derive(clap::Args)]
pub struct Args {
    /// Nodes' folders, of any release. They are only read
    #[arg(required = true, value_name = "DIR")]
    dirs: Vec<PathBuf>,
    /// The folder to write to. Run it again with the same one to resume, or with more nodes' folders
    #[arg(long, short, value_name = "OUT")]
    output: PathBuf,
    /// A file with a link on each line. Without its link, an unlisted file of two to four chunks comes out in pieces
    #[arg(long, value_name = "FILE")]
    links: Option<PathBuf>,
    /// Also write what the folders know to be withdrawn
    #[arg(long)]
    include_withdrawn: bool,
}

/// What has become of the records.
#[derive(Default)]
struct Outcome {
    written: BTreeSet<(Kind, PathBuf)>,
    left_out: BTreeMap<PathBuf, Cause>,
    /// The paths that lack a chunk in a version that was never published.
    unfinished: BTreeSet<PathBuf>,
    /// The names whose newest version is a guess.
    unconfirmed: Vec<Name>,
    /// The versions that are later than the journals know, and where each is written.
    later: BTreeMap<String, PathBuf>,
    /// Where the versions are written that share their number with another, each with its name and number.
    rivals: BTreeMap<PathBuf, String>,
    /// The numbers that proved journals do not decide.
    undecided: BTreeSet<String>,
    set_aside: BTreeSet<PathBuf>,
    may_be_pieces: BTreeSet<PathBuf>,
    /// The nodes' folders that could not be listed, each with the cause.
    unlisted: BTreeMap<PathBuf, String>,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let mut links = self.links.as_deref().map_or(Ok(Vec::new()), read_links)?;
        let (given, folders) = (links.clone(), self.folders()?);
        // Folders that are refused leave no output behind.
        let lock = self.output.join(NOTES).exists().then(|| self.lock(false)).transpose()?;
        let known = Arc::new(Known::of(&folders, &self.output)?);
        let _lock = lock.map_or_else(|| self.lock(true), Ok)?;
        known.keep(&self.output)?;
        for error in &known.unread {
            // A running node may have written meanwhile, so the advice for a damaged journal may be wrong.
            let why = match error {
                StoreError::Damaged(path, why) => {
                    format!("cannot read {} ({why}): if its node runs, try again", quoted(path))
                }
                error => error.to_string(),
            };
            note(format_args!("A journal is passed over, so takedowns may be unknown: {why}"));
        }
        let chunk_bytes = known.network.as_ref().map(|network| network.params().chunk_bytes());
        let heap = Heap::new(folders, chunk_bytes);
        let found = known.find(&heap);
        let lost = known.lost(&found);
        let Found { heads, mut unconfirmed, rivals } = found;

        let mut outcome = Outcome::default();
        for Rival { version, is_tied } in rivals {
            let numbered = format!("{}@{}", version.name, version.number);
            if version.name.is_register() {
                unconfirmed.push(version);
            } else if let Some((link, _)) = sectionstore_client::unpack_links(&version.link) {
                outcome.undecided.extend(is_tied.then(|| numbered.clone()));
                outcome.rivals.insert(self.output.join(link.to_string()), numbered);
                links.push(link);
            }
        }
        for version in unconfirmed {
            if version.name.is_register() {
                let mut pages =
                    Reader::new(Arc::new(heap.clone())).pages(&version.name, &version.head(), None);
                match pages.next().await.map(|page| page.links).transpose() {
                    Ok(listed) => links.extend(listed.into_iter().flatten()),
                    // It may never have been announced, nor its list saved.
                    Err(_) => note(format_args!(
                        "{}@{} is later than these journals know, and these folders lack its list of records.",
                        version.name, version.number
                    )),
                }
            } else if heads.get(&version.name) == Some(&version.head()) {
                outcome.unconfirmed.push(version.name);
            } else if let Some((link, _)) = sectionstore_client::unpack_links(&version.link) {
                let path = self.output.join(link.to_string());
                let numbered = format!("{}@{}", version.name, version.number);
                if let Some(other) = outcome.later.insert(numbered.clone(), path) {
                    outcome.rivals.insert(other, numbered);
                }
                links.push(link);
            }
        }
        for (name, number) in lost {
            outcome.left_out.insert(self.output.join(format!("{name}@{number}")), Cause::Missing);
        }
        let leaves_out = !self.include_withdrawn;
        let lists = known.clone();
        let is_withdrawn = Arc::new(move |chunk: &_| leaves_out && lists.is_taken_down(chunk));
        let (outcome, bar) = (Mutex::new(outcome), console::progress("rescuing {bytes}"));
        let report = |event| {
            let mut outcome = outcome.lock().expect("nothing panics under this lock");
            match event {
                Event::Written(path, kind) => drop(outcome.written.insert((kind, path))),
                Event::LeftOut(path, cause) => {
                    outcome.left_out.entry(path).or_insert(cause);
                }
                Event::SetAside(path) => drop(outcome.set_aside.insert(path)),
                Event::MayBeAPiece(path) => drop(outcome.may_be_pieces.insert(path)),
                Event::Advanced(bytes) => bar.inc(bytes),
            }
        };
        let rescue =
            Rescue { source: Arc::new(heap.clone()), heads: heads.clone(), links, is_withdrawn };
        rescue.run(heap.chunks(), &self.output, &report).await?;
        bar.finish_and_clear();
        let mut outcome = outcome.into_inner().expect("nothing panics under this lock");
        if outcome.left_out.values().any(|cause| matches!(cause, Cause::Missing)) {
            let mut drafts = known.unpublished(&heap);
            // The same folder may also have been saved as a record.
            let saved = given.into_iter().chain(listed(&heap, &heads).await);
            saved.for_each(|link| _ = drafts.remove(&link.to_string()));
            outcome.excuse(&drafts.iter().map(|it| self.output.join(it)).collect());
        }
        Outcome { unlisted: heap.unlisted(), ..outcome }.report(console)
    }

    /// Makes the output, and keeps other runs out of it. The `first` run into it must be the first to get here.
    fn lock(&self, first: bool) -> Result<File> {
        let (notes, output) = (self.output.join(NOTES), quoted(&self.output));
        let mut options = File::options();
        options.append(true).create(true).create_new(first);
        let file = sectionstore_os::durable::create_plain_dir(&notes)
            .and_then(|()| options.open(notes.join("lock")));
        let file = file.with_context(|| format!("cannot make {output}"))?;
        let is_busy = matches!(file.try_lock(), Err(TryLockError::WouldBlock));
        ensure!(!is_busy, "another rescue is writing into {output}: wait for it");
        Ok(file)
    }

    /// Checks them, and the place of the output.
    fn folders(&self) -> Result<Vec<Remains>> {
        let (mut folders, mut others) = (Vec::new(), Vec::new());
        for dir in &self.dirs {
            match Remains::open(dir) {
                Err(other @ StoreError::NoRemains(_)) => others.push(other),
                opened => folders.push(opened?),
            }
        }
        if folders.is_empty() {
            return Err(others.swap_remove(0).into());
        }
        // A pattern such as disks/* matches other things too.
        others.iter().for_each(|other| note(format_args!("Passed over: {other}")));
        let output = std::path::absolute(&self.output)?;
        let existing = output.ancestors().find_map(|path| path.canonicalize().ok());
        for dir in &self.dirs {
            let is_within = existing
                .as_ref()
                .is_some_and(|it| dir.canonicalize().is_ok_and(|dir| it.starts_with(dir)));
            ensure!(!is_within, "the output would lie within {}: choose another", quoted(dir));
        }
        Ok(folders)
    }
}

/// The links in the registers among these `heads`. The rescue has reported each page that cannot be read.
async fn listed(heap: &Heap, heads: &BTreeMap<Name, Head>) -> Vec<Link> {
    let (reader, registers) =
        (Reader::new(Arc::new(heap.clone())), heads.iter().filter(|it| it.0.is_register()));
    let pages =
        stream::iter(registers).flat_map(|(register, head)| reader.pages(register, head, None));
    pages.flat_map(|page| stream::iter(page.links.unwrap_or_default())).collect().await
}

fn read_links(path: &Path) -> Result<Vec<Link>> {
    let all = text::read(path).with_context(|| format!("cannot read {}", quoted(path)))?;
    let link = |(number, line): (usize, &str)| {
        line.parse().with_context(|| format!("line {number} of {} is no link", quoted(path)))
    };
    text::lines(&all).map(link).collect()
}

impl Outcome {
    /// What is missing in the folders of these `drafts` was never promised to be there.
    fn excuse(&mut self, drafts: &BTreeSet<PathBuf>) {
        let is_unfinished = |path: &PathBuf, cause: &mut Cause| {
            matches!(cause, Cause::Missing) && path.ancestors().any(|it| drafts.contains(it))
        };
        self.unfinished.extend(self.left_out.extract_if(.., is_unfinished).map(|it| it.0));
    }

    fn report(self, console: Console) -> Result<()> {
        let written = |kind| {
            let paths = self.written.iter().filter(move |(its, _)| *its == kind);
            Vec::from_iter(paths.map(|(_, path)| path.to_string_lossy()))
        };
        let [newest, earlier, nameless, loose, drafts] =
            [Kind::Newest, Kind::Earlier, Kind::Nameless, Kind::Loose, Kind::Draft].map(written);
        let mut text = String::new();
        let (mut withdrawn, mut missing) = (Vec::new(), Vec::new());
        let mut still_there = Vec::new();
        for (path, cause) in &self.left_out {
            let (list, why) = match cause {
                Cause::Withdrawn => (&mut withdrawn, "it is withdrawn".to_owned()),
                Cause::StillThere => {
                    let why = "it is withdrawn, but these folders could not bring it back";
                    writeln!(
                        text,
                        "An earlier run has written {}, and it stays: {why}",
                        quoted(path)
                    )?;
                    still_there.push(path.to_string_lossy());
                    continue;
                }
                Cause::Missing => (&mut missing, "these folders lack a chunk of it".to_owned()),
                Cause::Failed(error) => (&mut missing, error.to_string()),
            };
            writeln!(text, "Left out {}: {why}", quoted(path))?;
            list.push(json!({ "path": path.to_string_lossy(), "cause": why }));
        }
        for path in &self.unfinished {
            let why = "it is of a version that was begun, and never published";
            writeln!(text, "Left out {}: {why}", quoted(path))?;
        }
        let unfinished = Vec::from_iter(self.unfinished.iter().map(|it| it.to_string_lossy()));
        for (dir, why) in &self.unlisted {
            writeln!(text, "Left out whatever else {} has: {why}", quoted(dir))?;
            missing.push(json!({ "path": dir.to_string_lossy(), "cause": why }));
        }
        for path in &self.set_aside {
            writeln!(
                text,
                "{} keeps files of an earlier run that have no other place.",
                quoted(path)
            )?;
        }
        let [set_aside, pieces] = [&self.set_aside, &self.may_be_pieces].map(|paths| {
            Vec::from_iter(paths.iter().filter(|it| it.exists()).map(|it| it.to_string_lossy()))
        });
        self.describe_doubts(&mut text)?;
        let rivals = self.rivals.iter().map(|(path, version)| (path.to_string_lossy(), version));
        let later = self.later.iter().map(|(version, path)| (version, path.to_string_lossy()));
        write!(
            text,
            "Wrote {}, {}, {} without a name, and {} that nothing names.",
            count(newest.len(), "collection"),
            count(earlier.len(), "earlier version"),
            count(nameless.len(), "record"),
            count(loose.len(), "chunk"),
        )?;
        if !loose.is_empty() {
            text += "\nEach of those is a small file, or a piece of a file that --links can put together.";
        }
        if !drafts.is_empty() {
            let versions = count(drafts.len(), "version");
            write!(
                text,
                "\nOf {versions} that no name leads to, only the files that differ from that name's are written."
            )?;
        }
        if !pieces.is_empty() {
            let (records, advice) = (count(pieces.len(), "record"), "--links can put together");
            write!(
                text,
                "\n{records} of one chunk may each be an adopted piece of a file that {advice}."
            )?;
        }
        let json = json!({
            "collections": newest, "earlier_versions": earlier, "records": nameless, "loose": loose,
            "unconfirmed": self.unconfirmed, "later_versions": BTreeMap::from_iter(later),
            "withdrawn": withdrawn, "missing": missing, "still_there": still_there,
            "set_aside": set_aside, "may_be_pieces": pieces, "drafts": drafts,
            "rival_versions": BTreeMap::from_iter(rivals), "unfinished": unfinished,
        });
        console.report(&json, text)?;
        ensure!(
            missing.is_empty(),
            "{} could not be rescued: run it again with more nodes' folders",
            count(missing.len(), "path")
        );
        ensure!(
            still_there.is_empty(),
            "the output still has {}: move or delete what is named above, or give the earlier run's folders too",
            count(still_there.len(), "withdrawn file")
        );
        ensure!(
            self.undecided.is_empty(),
            "the journals do not show which version has won as {}: run it again with more nodes' folders",
            Vec::from_iter(self.undecided).join(", ")
        );
        Ok(())
    }

    /// Says which versions may not be the newest.
    fn describe_doubts(&self, text: &mut String) -> std::fmt::Result {
        for (version, path) in &self.later {
            let why = "is later than these journals know, and may be the newest";
            writeln!(text, "{version} {why}. Its place is {}.", quoted(path))?;
        }
        for (path, version) in &self.rivals {
            let why = "as after a race or a re-founding";
            writeln!(
                text,
                "Several versions are {version}, {why}. One's place is {}.",
                quoted(path)
            )?;
        }
        self.unconfirmed.iter().try_for_each(|name| {
            writeln!(text, "No journal proves the version that is written for {name}.")
        })
    }
}
