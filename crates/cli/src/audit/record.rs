//! The folder of `audit --record`: a dated record of fixity, from which a round also resumes.
//!
//! | file | holds |
//! |---|---|
//! | `under-way.jsonl` | a line for the round's beginning, and one for each slice of addresses that was found sound |
//! | `once-short` | a line for each chunk that the newest round has found short, and that no name or register leads to |
//! | `DATE.json`, `DATE.slices.jsonl` | the report of a round that has ended, and those lines |
//! | `manifests` | the manifests that rounds have read |

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use jiff::{SignedDuration, Timestamp};
use sectionstore_client::audit::{Copies, LackingAbroad, Round};
use sectionstore_client::{Error, Name, text};
use sectionstore_protocol::{Address, Network, Prefix};
use serde::{Deserialize, Serialize};

use crate::console::{count, note};

const UNDER_WAY: &str = "under-way.jsonl";
const ONCE_SHORT: &str = "once-short";
/// A section that stays out of reach must not keep the others from being counted again.
const LONGEST_WAIT: SignedDuration = SignedDuration::from_hours(30 * 24);

pub struct Record {
    dir: PathBuf,
    lines: File,
    once_short: File,
    pub began: Timestamp,
    /// The record of each collection's newest version at that time.
    pub heads: BTreeSet<String>,
    lock: File,
}

impl Drop for Record {
    /// Closing is not enough while a child process that is starting still shares the file.
    fn drop(&mut self) {
        self.lock.unlock().ok();
    }
}

#[derive(Serialize, Deserialize)]
struct Beginning {
    network: String,
    began: String,
    /// A round that an earlier release has begun has none, and so vouches for no version.
    #[serde(default)]
    heads: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
struct SoundSlice {
    prefix: String,
    checked: String,
    chunks_by_copies: BTreeMap<usize, usize>,
    missing_spares: usize,
    surplus: usize,
    short_abroad: Option<usize>,
    none_abroad: Option<usize>,
    unwalked: Vec<Name>,
}

impl Record {
    /// Begins a round in `dir` with these `heads`, unless one is under way.
    pub fn open(dir: &Path, network: &Network, heads: BTreeSet<String>) -> Result<Self> {
        let lock = fs::create_dir_all(dir).and_then(|()| File::create(dir.join("lock")));
        let lock = lock.with_context(|| format!("cannot write in {}", dir.display()))?;
        lock.try_lock().map_err(|_| anyhow!("another audit is using {}", dir.display()))?;
        let (path, network) = (dir.join(UNDER_WAY), network.id().to_string());
        let once_short = File::options().append(true).create(true).open(dir.join(ONCE_SHORT))?;
        if !path.try_exists()? {
            File::create(dir.join(ONCE_SHORT))?.sync_all()?;
            let first =
                Beginning { network: network.clone(), began: date(Timestamp::now()), heads };
            replace(&path, &serde_json::to_string(&first)?)?;
        }
        let (text, name) = (text::read(&path)?, path.display());
        let first: Beginning = serde_json::from_str(text.lines().next().unwrap_or_default())
            .with_context(|| format!("{name} is damaged, so delete it to begin a new round"))?;
        ensure!(first.network == network, "{name} is another network's: name another folder");
        let mut lines = File::options().append(true).open(&path)?;
        if !text.ends_with('\n') {
            lines.write_all(b"\n")?;
        }
        Ok(Self {
            dir: dir.into(),
            lines,
            once_short,
            began: first.began.parse()?,
            heads: first.heads,
            lock,
        })
    }

    pub fn manifests(&self) -> PathBuf {
        self.dir.join("manifests")
    }

    /// Tells `round` what earlier runs have found. A line that a power cut has torn is counted again.
    pub fn resume(&self, round: &Round) -> Result<()> {
        for chunk in self.read_short()? {
            round.recall_short(chunk?)?;
        }
        let mut in_all = 0;
        for line in text::read(&self.dir.join(UNDER_WAY))?.lines() {
            let Ok(slice) = serde_json::from_str::<SoundSlice>(line) else { continue };
            let SoundSlice { chunks_by_copies, missing_spares, surplus, unwalked, .. } = slice;
            let abroad = slice.short_abroad.zip(slice.none_abroad);
            let copies = Copies {
                chunks: chunks_by_copies.values().sum(),
                chunks_by_copies,
                missing_spares,
                surplus,
                lacking_abroad: abroad.map(|(short, none)| LackingAbroad { short, none }),
                unwalked,
                ..Copies::default()
            };
            let Ok(prefix) = slice.prefix.parse() else { continue };
            in_all += copies.chunks;
            round.recall(prefix, copies);
        }
        if in_all > 0 {
            let (began, chunks) = (date(self.began), count(in_all, "chunk"));
            note(format_args!("Resuming the round of {began}, which has checked {chunks}."));
        }
        Ok(())
    }

    fn read_short(&self) -> Result<impl Iterator<Item = io::Result<Address>> + use<>> {
        let lines = BufReader::new(File::open(self.dir.join(ONCE_SHORT))?).split(b'\n');
        let parse = |line: Vec<u8>| str::from_utf8(&line).ok()?.trim().parse().ok();
        Ok(lines.filter_map(move |line| line.map(parse).transpose()))
    }

    /// It is synced, as nothing else may remember these chunks. It begins a new line, as the last may be torn.
    pub fn note_short(&self, chunks: &[Address]) -> Result<(), Error> {
        let lines = String::from_iter(chunks.iter().map(|chunk| format!("\n{chunk}")));
        let mut file = &self.once_short;
        let written = file.write_all((lines + "\n").as_bytes()).and_then(|()| file.sync_data());
        written.map_err(|cause| Error::Io { path: self.dir.join(ONCE_SHORT), cause: cause.into() })
    }

    /// It is not synced, as a lost line only costs its slice's time again.
    pub fn note(&self, prefix: Prefix, copies: &Copies) -> Result<(), Error> {
        let slice = SoundSlice {
            prefix: prefix.to_string(),
            checked: date(Timestamp::now()),
            chunks_by_copies: copies.chunks_by_copies.clone(),
            missing_spares: copies.missing_spares,
            surplus: copies.surplus,
            short_abroad: copies.lacking_abroad.map(|it| it.short),
            none_abroad: copies.lacking_abroad.map(|it| it.none),
            unwalked: copies.unwalked.clone(),
        };
        let line = serde_json::to_string(&slice).expect("it is plain data") + "\n";
        let written = (&self.lines).write_all(line.as_bytes());
        written.map_err(|cause| Error::Io { path: self.dir.join(UNDER_WAY), cause: cause.into() })
    }

    /// Keeps the `report`, and ends the round. It stays open if sections were out of reach, as this machine's own
    /// link may have been down.
    pub fn finish(&self, report: &impl Serialize, copies: &Copies) -> Result<()> {
        let now = Timestamp::now();
        let stem = self.dir.join(now.strftime("%Y-%m-%dT%H%M%S%.3fZ").to_string());
        let path = stem.with_added_extension("json");
        replace(&path, &serde_json::to_string_pretty(report)?)?;
        note(format_args!("The report is kept in {}", path.display()));
        if copies.unheard.is_empty() || now.duration_since(self.began) > LONGEST_WAIT {
            self.lines.sync_all()?;
            let slices = stem.with_added_extension("slices.jsonl");
            sectionstore_os::rename(&self.dir.join(UNDER_WAY), &slices)?;
        }
        Ok(())
    }
}

/// As in `2027-01-08T19:30:00Z`.
pub fn date(time: Timestamp) -> String {
    format!("{time:.0}")
}

fn replace(path: &Path, line: &str) -> Result<()> {
    sectionstore_store::replace(&path.with_extension("new"), path, &[line.as_bytes(), b"\n"])
        .with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::testing::Cast;

    use super::*;

    #[test]
    fn the_folder_is_free_again_although_a_child_process_shares_its_lock() -> Result<()> {
        let (dir, cast) = (tempfile::tempdir()?, Cast::new(Default::default()));
        let _shared = Record::open(dir.path(), &cast.network, BTreeSet::new())?.lock.try_clone()?;
        Record::open(dir.path(), &cast.network, BTreeSet::new()).map(drop)
    }

    #[test]
    fn a_round_keeps_the_versions_with_which_it_has_begun() -> Result<()> {
        let (dir, cast) = (tempfile::tempdir()?, Cast::new(Default::default()));
        let open = |head: &str| Record::open(dir.path(), &cast.network, [head.into()].into());
        drop(open("first")?);
        assert_eq!(open("second")?.heads, ["first".into()].into());
        open("second")?.finish(&(), &Copies::default())?;
        assert_eq!(open("third")?.heads, ["third".into()].into());
        Ok(())
    }

    #[test]
    fn short_chunks_outlast_a_run_and_a_torn_line_but_not_their_round() -> Result<()> {
        let (dir, cast) = (tempfile::tempdir()?, Cast::new(Default::default()));
        let open = || Record::open(dir.path(), &cast.network, BTreeSet::new());
        let chunks = [b"a", b"b", b"c"].map(|bytes| Address::of_chunk(bytes));
        open()?.note_short(&chunks[..2])?;
        open()?.once_short.write_all(b"12ab\xff")?;
        open()?.note_short(&chunks[2..])?;
        assert_eq!(open()?.read_short()?.collect::<io::Result<Vec<_>>>()?, chunks);
        open()?.finish(&(), &Copies::default())?;
        assert_eq!(open()?.read_short()?.count(), 0);
        Ok(())
    }
}
