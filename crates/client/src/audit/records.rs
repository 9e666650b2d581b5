//! What audits leave on disk: where the last one ended, the backlog, and if asked, every entry that they have read.
//!
//! Kept entries are in one file for each audit, in the order in which they were replayed. So the
//! files can be replayed again one section at a time, long after all nodes have dropped the entries.
//! Each file follows the one before it, so one audit at a time writes, and no file is ever replaced.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use sectionstore_os::durable::{Draft, create_plain_dir};
use sectionstore_protocol::history::{Entry, Section};
use sectionstore_protocol::node::KEEP_ENTRIES;
use sectionstore_protocol::{Address, Network, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::backlog::Backlog;
use super::replay::{Ancestors, Bookmark, End, HistoryFault, Mark, Replay};
use crate::Error;
use crate::error::blocking;
use crate::get::half_file::Locked;

/// Where an audit of the histories begins, and what it leaves behind.
#[derive(Clone, Debug, Default)]
pub struct Records {
    /// The folder. Without one, each audit begins at the genesis.
    pub dir: Option<PathBuf>,
    /// Whether to keep every entry there.
    pub keep: bool,
    /// Whether to begin at the genesis although there has been an audit. Kept entries are replayed first.
    pub from_start: bool,
    /// How many entries the nodes keep, if that is not [`KEEP_ENTRIES`].
    pub nodes_keep: Option<u32>,
}

/// One item in a file of kept entries.
#[derive(Serialize, Deserialize)]
enum RecordItem {
    Entry(Entry),
    /// The section that the entries since the last head lead to.
    Head(Section),
}

impl Records {
    /// An entry with this many after it may be missing because nodes have dropped it. It is half of
    /// what nodes keep, as they do not all count alike, and some are still fetching.
    pub(super) fn old(&self) -> u32 {
        self.nodes_keep.unwrap_or(KEEP_ENTRIES) / 2
    }

    /// Keeps other audits out of the kept files.
    pub(super) fn lock(&self, network: &Network) -> Result<Option<Locked>, Error> {
        let Some(dir) = self.dir.as_ref().filter(|_| self.keep) else { return Ok(None) };
        let path = self.bookmark_path(dir, network).with_added_extension("lock");
        create_plain_dir(dir)
            .and_then(|()| crate::map_file::open_lock(&path))
            .and_then(|file| {
                Locked::take(file, "another audit is keeping entries here: wait for it")
            })
            .map(Some)
            .map_err(Error::at(dir))
    }

    /// Where the next audit begins, and what earlier ones have left unverified.
    pub(super) async fn load(&self, network: &Network) -> Result<(Bookmark, Backlog), Error> {
        let (records, network) = (self.clone(), network.clone());
        blocking(move || records.read(&network)).await
    }

    fn read(&self, network: &Network) -> Result<(Bookmark, Backlog), Error> {
        let (mut bookmark, mut backlog) = (Bookmark::genesis(network), Backlog::default());
        let Some(dir) = &self.dir else { return Ok((bookmark, backlog)) };
        let path = self.bookmark_path(dir, network);
        let mut audits = 0;
        match read_bookmark(&path, network) {
            Ok(saved) if self.from_start => (audits, backlog) = (saved.0.audits, saved.1),
            Ok(saved) => (bookmark, backlog) = saved,
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => warn!("beginning again, as {path:?} cannot be used: {error}"),
        }
        while self.keep && entries_path(dir, network, &bookmark).exists() {
            let path = entries_path(dir, network, &bookmark);
            let replay = Replay::new(network, &bookmark, self.old(), Vec::new());
            bookmark =
                replay_file(&path, network, replay, &mut backlog).map_err(Error::at(&path))?;
        }
        if self.keep
            && audits.max(last_kept(dir, network).map_err(Error::at(dir))?) > bookmark.audits
        {
            let why = "this file of kept entries is missing, and later audits rest on it: put it back, or keep in another folder";
            return Err(Error::at(&entries_path(dir, network, &bookmark))(io::Error::other(why)));
        }
        Ok((bookmark, backlog))
    }

    /// An audit that keeps nothing must not move the bookmark of one that does.
    fn bookmark_path(&self, dir: &Path, network: &Network) -> PathBuf {
        dir.join(format!("{}.{}", network.id(), if self.keep { "kept" } else { "audit" }))
    }

    /// Opens the record of the audit that begins at `start`.
    pub(super) fn begin(&self, network: &Network, start: &Bookmark) -> Result<Writer, Error> {
        let Some(dir) = &self.dir else { return Ok(Writer::default()) };
        let open = |path: PathBuf| {
            let file = create_plain_dir(dir).and_then(|()| Draft::beside(&path));
            Ok(Pending { file: BufWriter::new(file.map_err(Error::at(dir))?), path })
        };
        let entries = self.keep.then(|| open(entries_path(dir, network, start))).transpose()?;
        Ok(Writer { bookmark: Some(open(self.bookmark_path(dir, network))?), entries })
    }
}

/// The file of the audit that begins at `start`.
fn entries_path(dir: &Path, network: &Network, start: &Bookmark) -> PathBuf {
    dir.join(format!("{}.{:06}.entries", network.id(), start.audits + 1))
}

/// The highest number that a file of kept entries has.
fn last_kept(dir: &Path, network: &Network) -> io::Result<u32> {
    let (start, mut last) = (format!("{}.", network.id()), 0);
    let number = |name: &str| name.strip_prefix(&start)?.strip_suffix(".entries")?.parse().ok();
    for entry in fs::read_dir(dir)? {
        last = last.max(entry?.file_name().to_str().and_then(number).unwrap_or(0));
    }
    Ok(last)
}

fn read_bookmark(path: &Path, network: &Network) -> io::Result<(Bookmark, Backlog)> {
    let mut file = BufReader::new(File::open(path)?);
    let bookmark: Bookmark = read_item(&mut file)?;
    if !file.fill_buf()?.is_empty() {
        return Ok((bookmark, read_item(&mut file)?));
    }
    // Release 0.3.0 had its open gaps in another file, and could forget some. So if it has met any
    // gap, all that leads to its bookmark is unverified.
    let (mut backlog, mark) = (Backlog::default(), |head| End::at(head).last);
    let heads = bookmark.sections.iter().filter(|_| bookmark.gaps > 0);
    backlog.add(&Bookmark::genesis(network), heads.map(mark));
    let unread: Vec<(Bookmark, Vec<Section>, Vec<Mark>)> = File::open(old_gaps_path(path))
        .and_then(|file| read_item(&mut BufReader::new(file)))
        .unwrap_or_default();
    for (start, heads, gaps) in &unread {
        backlog.add(start, heads.iter().map(mark).chain(gaps.iter().copied()));
    }
    Ok((bookmark, backlog))
}

fn old_gaps_path(bookmark: &Path) -> PathBuf {
    bookmark.with_added_extension("gaps")
}

/// Verifies and replays the entries that one audit has kept. Those behind its gaps go to the `backlog`.
fn replay_file(
    path: &Path,
    network: &Network,
    mut replay: Replay,
    backlog: &mut Backlog,
) -> io::Result<Bookmark> {
    let (mut file, mut kept) = (BufReader::new(File::open(path)?), Ancestors::default());
    while !file.fill_buf()?.is_empty() {
        match read_item(&mut file)? {
            RecordItem::Entry(entry) => {
                entry.verify(network).map_err(io::Error::other)?;
                kept.entries.insert(entry.header().hash(), entry);
            }
            RecordItem::Head(head) => {
                drop(replay.follow(End::at(&head), std::mem::take(&mut kept)))
            }
        }
    }
    backlog.add(replay.start, replay.unverified().0);
    // It was sound when it was kept, so this says nothing of the network.
    let why = "it does not follow from the files before it: put the right one back, or keep in another folder";
    replay.finish().1.map_err(|fault| match fault {
        HistoryFault::Newer { .. } => io::Error::other(fault),
        _ => io::Error::other(why),
    })
}

/// The record of one audit. Nothing of it is kept unless it is finished.
#[derive(Default)]
pub(super) struct Writer {
    bookmark: Option<Pending>,
    entries: Option<Pending>,
}

impl Writer {
    pub fn append(&mut self, head: &Section, entries: &[Entry]) -> Result<(), Error> {
        let Some(file) = &mut self.entries else { return Ok(()) };
        let items = entries.iter().cloned().map(RecordItem::Entry);
        items.chain([RecordItem::Head(head.clone())]).try_for_each(|item| file.write(&item))
    }

    /// The bookmark goes last. After a crash before that, the next audit replays the kept entries, or
    /// fetches them again if none are kept.
    pub fn finish(self, end: &Bookmark, backlog: &Backlog) -> Result<(), Error> {
        self.entries.map_or(Ok(()), |file| file.persist(Draft::create))?;
        let Some(mut file) = self.bookmark else { return Ok(()) };
        let old_gaps = old_gaps_path(&file.path);
        file.write(end)?;
        file.write(backlog)?;
        file.persist(Draft::replace)?;
        if old_gaps.exists() {
            fs::remove_file(&old_gaps).map_err(Error::at(&old_gaps))?;
        }
        Ok(())
    }
}

/// A file that gets its name once it is whole.
struct Pending {
    file: BufWriter<Draft>,
    path: PathBuf,
}

impl Pending {
    /// Writes a length, a checksum and the item.
    fn write(&mut self, item: &impl Serialize) -> Result<(), Error> {
        let bytes = codec::encode(item);
        let (len, sum) = ((bytes.len() as u64).to_le_bytes(), Address::of_chunk(&bytes).0);
        let parts: [&[u8]; 3] = [&len, &sum, &bytes];
        parts.iter().try_for_each(|part| self.file.write_all(part)).map_err(Error::at(&self.path))
    }

    fn persist(self, name: fn(Draft, &Path) -> io::Result<()>) -> Result<(), Error> {
        let draft = self.file.into_inner().map_err(io::Error::from);
        draft.and_then(|draft| name(draft, &self.path)).map_err(Error::at(&self.path))
    }
}

fn read_item<T: DeserializeOwned>(file: &mut impl Read) -> io::Result<T> {
    let (mut len, mut sum, mut bytes) = ([0; 8], [0; 32], Vec::new());
    file.read_exact(&mut len)?;
    file.read_exact(&mut sum)?;
    file.take(u64::from_le_bytes(len)).read_to_end(&mut bytes)?;
    let item = codec::decode(&bytes).ok().filter(|_| Address::of_chunk(&bytes).0 == sum);
    item.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "it is damaged"))
}
