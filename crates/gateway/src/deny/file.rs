//! The deny list's file, which only `sectionstore deny` writes. `docs/deny-list.md` shows its lines.
//!
//! Its last line has a hash of all the others, so a file that is cut short or changed by hand is never taken for a
//! shorter list. It is replaced as a whole, under a lock, so readers see the old list or the new one, and two commands
//! lose nothing of each other's.

use std::collections::{BTreeSet, HashSet};
use std::fmt::Write;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use sectionstore_client::{Link, text};
use sectionstore_os::durable::Draft;
use sectionstore_protocol::{Address, Hash};
use serde::{Deserialize, Serialize};

const TITLE: &str = "sectionstore deny list ";
const FORMAT: &str = "1";
/// The most that [`text::read`] takes.
const MOST_BYTES: usize = 256 << 20;

/// One record that has been denied, and all that this came to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Denial {
    /// Its list gives no number twice.
    pub number: u64,
    /// How the operator gave it. This is only shown.
    pub record: String,
    /// The operator's reason.
    pub note: String,
    /// Whether all under it, and all that may spare a part, could be read.
    pub is_complete: bool,
    /// What the record led to. These are never spared.
    #[serde(skip)]
    pub targets: HashSet<Link>,
    /// The other folders that it led to, which have only spared files. No list keeps these.
    #[serde(skip)]
    pub spared_targets: HashSet<Link>,
    /// The files and folders within those, less what is spared.
    #[serde(skip)]
    pub links: HashSet<Link>,
    /// The chunks of both, less what is spared.
    #[serde(skip)]
    pub chunks: BTreeSet<Address>,
}

impl Denial {
    /// The links that it denies.
    pub fn all_links(&self) -> impl Iterator<Item = &Link> {
        self.targets.iter().chain(&self.links)
    }

    fn has_all_of(&self, other: &Self) -> bool {
        self.targets.is_superset(&other.targets)
            && self.links.is_superset(&other.links)
            && self.chunks.is_superset(&other.chunks)
    }
}

/// All that a deny list's file says.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Denials {
    last_number: u64,
    all: Vec<Denial>,
}

/// Why a file cannot serve as a deny list.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum BadList {
    #[error("cannot use the deny list {0:?}: {1}")]
    Io(PathBuf, io::Error),
    #[error(
        "the deny list {0:?} is damaged, or has been changed by hand: put a sound copy in its place"
    )]
    Damaged(PathBuf),
    #[error("a later release has written the deny list {0:?}: upgrade this program")]
    Later(PathBuf),
    #[error(
        "the deny list {0:?} has lines that `sectionstore deny` has not written, as those of 0.5.0 and before do"
    )]
    Text(PathBuf),
}

/// A file that may have lines of text: after a list, or in place of one.
#[derive(Debug, Default, PartialEq)]
pub struct Contents {
    /// None if the file does not begin as a list does.
    pub list: Option<Denials>,
    /// The rest.
    pub text: String,
}

impl Contents {
    /// Fails if the file begins or ends as a list, and that is not sound.
    pub fn read(file: &Path) -> Result<Self, BadList> {
        let all = text::read(file).map_err(|cause| BadList::Io(file.into(), cause))?;
        let damaged = || BadList::Damaged(file.into());
        let is_end = |at: &usize| all.get(at + 5..at + 69).is_some_and(is_hash);
        let end = all.match_indices("\nend ").map(|(at, _)| at).find(is_end);
        let format = all.strip_prefix(TITLE).and_then(|rest| rest.lines().next());
        match (format, end) {
            (None, None) => Ok(Self { list: None, text: all }),
            (Some(FORMAT), Some(end)) => {
                let (lines, rest) = all.split_at(end + 1);
                let text = rest.strip_prefix(&last_line(lines)).ok_or_else(damaged)?.to_owned();
                Ok(Self { list: Some(Denials::parse(lines).ok_or_else(damaged)?), text })
            }
            (Some(format), _) if format.parse().is_ok_and(|it: u32| it > 1) => {
                Err(BadList::Later(file.into()))
            }
            _ => Err(damaged()),
        }
    }

    /// The list, unless `file` has text. An empty file has no list.
    pub fn strictly(self, file: &Path) -> Result<Option<Denials>, BadList> {
        match text::lines(&self.text).next() {
            Some(_) => Err(BadList::Text(file.into())),
            None => Ok(self.list),
        }
    }
}

fn is_hash(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn last_line(others: &str) -> String {
    format!("end {}", Hash::of("deny list", others))
}

impl Denials {
    /// The list in `file`. One that is empty or absent denies nothing.
    pub fn read(file: &Path) -> Result<Self, BadList> {
        Ok(contents_if_any(file)?.strictly(file)?.unwrap_or_default())
    }

    /// Makes a `change` to the list in `file`, which is made if it is absent.
    pub fn change<T>(file: &Path, change: impl FnOnce(&mut Self) -> T) -> Result<T, BadList> {
        Self::change_in_place_of("", file, change)
    }

    /// The same for a file that has this `text`, which goes.
    pub fn change_in_place_of<T>(
        text: &str,
        file: &Path,
        change: impl FnOnce(&mut Self) -> T,
    ) -> Result<T, BadList> {
        let failed = |cause| BadList::Io(file.into(), cause);
        // A symbolic link stays one.
        let file = &fs::canonicalize(file).unwrap_or_else(|_| file.into());
        let lock = file.with_added_extension("lock");
        // Another user may have made it.
        let lock = File::open(&lock).or_else(|_| File::create(&lock)).map_err(failed)?;
        lock.lock().map_err(failed)?;
        let contents = contents_if_any(file)?;
        let list = if contents.text == text { contents.list } else { contents.strictly(file)? };
        let mut list = list.unwrap_or_default();
        let outcome = change(&mut list);
        replace(file, &list.encode()).map_err(failed)?;
        Ok(outcome)
    }

    /// In the order of their numbers.
    pub fn all(&self) -> &[Denial] {
        &self.all
    }

    /// Adds `new`, and gives it as the list has it. It finishes an incomplete denial of the same record, and only
    /// then lifts anything: what that denial has failed to spare.
    pub fn add(&mut self, mut new: Denial) -> &Denial {
        let is_repeat = |old: &Denial, new: &Denial| {
            old.record == new.record
                && (!old.is_complete
                    || old.has_all_of(new) && (!new.is_complete || new.has_all_of(old)))
        };
        let spared = std::mem::take(&mut new.spared_targets);
        let is_repeat = |old: &Denial| is_repeat(old, &new);
        let finishes = |old: &Denial| {
            let has = |it| new.targets.contains(it) || spared.contains(it);
            new.is_complete && old.targets.iter().all(has)
        };
        let Some(at) = self.all.iter().position(is_repeat) else {
            self.last_number += 1;
            self.all.push(Denial { number: self.last_number, ..new });
            return &self.all[self.all.len() - 1];
        };
        let old = std::mem::take(&mut self.all[at]);
        if !finishes(&old) {
            new.targets.extend(old.targets);
            new.links.extend(old.links);
            new.chunks.extend(old.chunks);
        }
        let note = if new.note.is_empty() { old.note } else { new.note };
        let is_complete = old.is_complete || new.is_complete;
        self.all[at] = Denial { number: old.number, note, is_complete, ..new };
        &self.all[at]
    }

    /// Takes out the denials that are `meant`, and gives them.
    pub fn remove(&mut self, meant: impl Fn(&Denial) -> bool) -> Vec<Denial> {
        self.all.extract_if(.., |it| meant(it)).collect()
    }

    fn encode(&self) -> String {
        let mut lines = format!("{TITLE}{FORMAT}\nlast {}\n", self.last_number);
        let mut add = |word, value: &dyn std::fmt::Display| {
            writeln!(lines, "{word} {value}").expect("a string takes all");
        };
        for denial in &self.all {
            add("denial", &serde_json::to_string(denial).expect("it has no map"));
            for (word, links) in [("target", &denial.targets), ("link", &denial.links)] {
                let sorted = BTreeSet::from_iter(links.iter().map(Link::to_string));
                sorted.iter().for_each(|link| add(word, link));
            }
            denial.chunks.iter().for_each(|chunk| add("chunk", chunk));
        }
        format!("{lines}{}\n", last_line(&lines))
    }

    fn parse(lines: &str) -> Option<Self> {
        let (mut lines, mut all) = (lines.lines().skip(1), Vec::<Denial>::new());
        let last_number = lines.next()?.strip_prefix("last ")?.parse().ok()?;
        for line in lines {
            match line.split_once(' ')? {
                ("denial", json) => all.push(serde_json::from_str(json).ok()?),
                ("target", link) => _ = all.last_mut()?.targets.insert(link.parse().ok()?),
                ("link", link) => _ = all.last_mut()?.links.insert(link.parse().ok()?),
                ("chunk", chunk) => _ = all.last_mut()?.chunks.insert(chunk.parse().ok()?),
                _ => return None,
            }
        }
        Some(Self { last_number, all })
    }
}

fn contents_if_any(file: &Path) -> Result<Contents, BadList> {
    match Contents::read(file) {
        Err(BadList::Io(_, cause)) if cause.kind() == ErrorKind::NotFound => {
            Ok(Contents::default())
        }
        contents => contents,
    }
}

/// Whoever could read the old file, as a gateway's own user, can read the new one.
fn replace(file: &Path, lines: &str) -> io::Result<()> {
    if lines.len() > MOST_BYTES {
        return Err(io::Error::other("it would pass 256 MiB: have the steward withdraw so much"));
    }
    let draft = Draft::at(&file.with_added_extension("new"))?;
    if let Ok(old) = fs::metadata(file) {
        // Only root may give a file away, and others only to their own groups.
        #[cfg(unix)]
        {
            use std::os::unix::fs::{MetadataExt, fchown};
            fchown(draft.file(), None, Some(old.gid())).ok();
            fchown(draft.file(), Some(old.uid()), None).ok();
        }
        sectionstore_os::copy_access(&old, draft.file(), true)?;
    }
    draft.with(lines.as_bytes())?.replace(file)
}
