//! The folder in which a purge saves all that it deletes.
//!
//! | name | holds |
//! |---|---|
//! | `chunks/` | a file for each chunk, as a node has it, so that `rescue` opens the folder |
//! | `links` | the purged records' links, for `rescue --links` |
//! | `purges.json` | the [index](sectionstore_steward::copies) |
//! | `lock` | nothing; a command holds a lock on it |

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::cover::Place;
use sectionstore_client::{ChunkSource, Client, text};
use sectionstore_os::durable;
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::notice::{Piece, Takedowns};
use sectionstore_protocol::{Address, Grant, Network};
use sectionstore_steward::copies::{Index, Purge};
use sectionstore_store::{Remains, chunk_file_tail, free_bytes};
use tokio::task::spawn_blocking;

use super::withdrawals::{Withdrawal, Withdrawals};
use crate::console::{self, count, note, quoted};
use crate::secret;
use crate::steward::folder::beside;
use crate::steward::steps::Draft;

/// Of the folder beside the steward's.
const EXTENSION: &str = "purged";
const INDEX: &str = "purges.json";
const CHUNKS: &str = "chunks";
const LINKS: &str = "links";
const LOCK: &str = "lock";
/// Each is a whole chunk in memory, and most of its time is a round trip or a sync.
const CHUNKS_AT_ONCE: usize = 32;

#[derive(Default, clap::Args)]
pub struct CopyFlags {
    /// The folder with the copy of what is purged [default: DIR.purged, beside the steward's folder]
    #[arg(long, value_name = "FOLDER")]
    copy: Option<PathBuf>,
    /// Purge without a copy, as for material that staff may not hold. That cannot be undone
    #[arg(long, conflicts_with = "copy")]
    no_copy: bool,
}

/// Such a folder, locked.
pub struct CopyFolder {
    pub dir: PathBuf,
    index: Index,
    _lock: File,
}

impl CopyFlags {
    pub fn is_wanted(&self) -> bool {
        !self.no_copy
    }

    /// Where the copy of the withdrawals with these `numbers` belongs, if the steward's folder is `dir`.
    pub fn path(&self, dir: &Path, all: &Withdrawals, numbers: &[u64]) -> Result<Option<PathBuf>> {
        let these = all.all.iter().filter(|it| numbers.contains(&it.number));
        let earlier = these.filter_map(|it| it.copy.clone()).find(|it| it.join(INDEX).exists());
        let path = self.copy.clone().or(earlier).map_or_else(|| beside(dir, EXTENSION), Ok)?;
        Ok(self.is_wanted().then_some(absolute(path)?))
    }

    /// The withdrawals whose copies are in the given or the usual folder, each with nothing withdrawn. The steward's
    /// folder `dir` may not know of them.
    pub fn copied(&self, dir: &Path) -> Result<Vec<Withdrawal>> {
        let mut all = Vec::new();
        for path in self.copy.iter().cloned().chain([beside(dir, EXTENSION)?]) {
            let purges = read_index(&path)?.into_iter().flat_map(|index| index.purges);
            all.extend(purges.map(|it| Withdrawal { withdrawn: BTreeSet::new(), ..it.withdrawal }));
        }
        Ok(all)
    }

    /// The folder that has the purges of the withdrawals with these `numbers`, and those.
    pub fn open(
        &self,
        (dir, network): (&Path, &Network),
        all: &Withdrawals,
        numbers: &[u64],
    ) -> Result<(CopyFolder, Vec<Purge>)> {
        let path = self.path(dir, all, numbers)?.context("this needs the copy")?;
        let lacks = |number| {
            format!(
                "{} has no copy of withdrawal {number}: if one was made elsewhere, name its folder with --copy",
                quoted(&path)
            )
        };
        ensure!(path.join(INDEX).exists(), lacks(numbers[0]));
        let folder = CopyFolder::make(&path, network)?;
        let purge = |it: &u64| folder.index.get(*it).cloned().with_context(|| lacks(*it));
        let purges = numbers.iter().map(purge).collect::<Result<_>>()?;
        Ok((folder, purges))
    }

    /// Fails unless the copy has the true bytes of each chunk that `draft` would have nodes delete. The caller has seen
    /// that its list is whole.
    pub fn ensure_holds(&self, dir: &Path, draft: &Draft) -> Result<()> {
        let (last, next) = (&draft.last, &draft.next.purged);
        let pieces = draft.pieces.iter().filter(|piece| next.pieces().contains(&piece.hash()));
        let items = pieces.flat_map(Piece::items).chain(last.items(next));
        let new = items.filter(|item| last.contains(&last.root().purged, item) != Some(true));
        let new = BTreeSet::from_iter(new.map(|item| Address(*item)));
        if new.is_empty() {
            return Ok(());
        }
        let Some(path) = self.path(dir, &Withdrawals::default(), &[])? else {
            note("No copy is checked, so those chunks may be gone FOR GOOD.");
            return Ok(());
        };
        let remains = Remains::open(&path).ok();
        let lacks = |chunk: &&Address| remains.as_ref().and_then(|it| it.read(**chunk)).is_none();
        let (missing, path) = (new.iter().filter(lacks).count(), quoted(&path));
        ensure!(
            missing == 0,
            "nothing is signed, as {path} lacks {} that nodes would delete: bring the folder into which the purge has \
             copied them, and name it with --copy. If it was meant to keep none, add --no-copy",
            count(missing, "chunk")
        );
        note(format_args!("{path} has a sound copy of them all."));
        Ok(())
    }
}

impl CopyFolder {
    /// Fails unless `dir` is such a folder, or has nothing. Its files get deleted, so it must never be a node's.
    pub fn ensure_fits(dir: &Path) -> Result<()> {
        let (path, name) = (dir.join(INDEX), quoted(dir));
        let is_other = |it: &fs::DirEntry| {
            !is_draft(it) && ![LOCK, "lost+found"].map(Some).contains(&it.file_name().to_str())
        };
        ensure!(
            path.exists() || !entries(dir).any(|it| is_other(&it)),
            "{name} has other files: name a new folder with --copy"
        );
        Ok(())
    }

    /// Opens it, or makes it.
    pub fn make(dir: &Path, network: &Network) -> Result<Self> {
        Self::ensure_fits(dir)?;
        let name = quoted(dir);
        secret::create_dir(dir)?;
        let lock =
            File::create(dir.join(LOCK)).with_context(|| format!("cannot write in {name}"))?;
        lock.try_lock().map_err(|_| anyhow!("another command is using {name}: wait for it"))?;
        let index = read_index(dir)?.unwrap_or(Index { network: network.id(), purges: Vec::new() });
        ensure!(
            index.network == network.id(),
            "{name} is another network's: name a folder with --copy"
        );
        for left in entries(dir).chain(entries(&dir.join(CHUNKS))).filter(is_draft) {
            remove(&left.path())?;
        }
        Ok(Self { dir: dir.into(), index, _lock: lock })
    }

    /// Adds the chunks of these `purges`, and reads each back. After a failure, the folder is as it was.
    pub async fn save(&mut self, client: &Client, grant: &Grant, purges: Vec<Purge>) -> Result<()> {
        let chunks = BTreeSet::from_iter(purges.iter().flat_map(|it| &it.chunks).copied());
        let (before, name) = (self.index.clone(), quoted(&self.dir));
        let failure = || format!("nothing is purged, as the copy cannot be saved in {name}");
        let mut next = before.clone();
        purges.into_iter().try_for_each(|it| next.add(it)).with_context(failure)?;
        let saved = async {
            self.change_to(next)?;
            self.fetch(client, grant, &chunks).await
        };
        let saved = saved.await.with_context(failure);
        if saved.is_err() {
            self.change_to(before).unwrap_or_else(|cause| note(format_args!("warning: {cause:#}")));
        }
        saved
    }

    async fn fetch(
        &self,
        client: &Client,
        grant: &Grant,
        chunks: &BTreeSet<Address>,
    ) -> Result<()> {
        let most = ByteSize(chunks.len() as u64 * client.chunk_bytes() as u64);
        let (bar, has_failed) = (console::progress("copying {bytes}"), std::cell::Cell::new(false));
        let save = async |address: Address| {
            if has_failed.get() || self.read(address).await.is_some() {
                return Ok(());
            }
            let bytes = client.read(address, None, 0).await?;
            bar.inc(bytes.len() as u64);
            let chunk = Chunk { stamp: grant.stamp(client.network(), address), bytes };
            let (dir, path) = (self.dir.clone(), self.file(&address));
            let write = move || {
                let file = [&chunk.bytes[..], &chunk_file_tail(address, &chunk)].concat();
                ensure!(
                    free_bytes(&dir)? >= file.len() as u64,
                    "its disk is too full for up to {most}: make room, or name a folder on another with --copy"
                );
                Ok(durable::replace(&path, &file)?)
            };
            spawn_blocking(write).await??;
            self.read(address)
                .await
                .map(drop)
                .context("its disk does not give back what was written")
        };
        // Each write ends before the caller deletes what has been written.
        let ends = stream::iter(chunks.iter().copied()).map(save).buffer_unordered(CHUNKS_AT_ONCE);
        let ends = ends.inspect_err(|_| has_failed.set(true));
        ends.fold(Ok(()), async |first, next| first.and(next)).await
    }

    /// The verified bytes of a chunk.
    pub async fn read(&self, chunk: Address) -> Option<Bytes> {
        let dir = self.dir.clone();
        let read = spawn_blocking(move || Remains::open(&dir).ok()?.read(chunk));
        Some(read.await.ok()??.0.into())
    }

    /// Those of `chunks` that it has sound.
    pub async fn sound(&self, chunks: impl IntoIterator<Item = Address>) -> BTreeSet<Address> {
        let check = async |chunk| self.read(chunk).await.map(|_| chunk);
        let checks = stream::iter(chunks).map(check).buffer_unordered(CHUNKS_AT_ONCE);
        checks.filter_map(std::future::ready).collect().await
    }

    /// Deletes the copies of these withdrawals, and gives the numbers of the others that keep some of their chunks.
    pub fn forget(&mut self, numbers: &[u64]) -> Result<Vec<u64>> {
        let (next, gone) =
            (self.index.without(numbers), numbers.iter().filter_map(|it| self.index.get(*it)));
        let keeps = |it: &&Purge| gone.clone().any(|gone| !gone.chunks.is_disjoint(&it.chunks));
        let others = next.purges.iter().filter(keeps).map(|it| it.withdrawal.number).collect();
        self.change_to(next).map(|()| others)
    }

    fn change_to(&mut self, next: Index) -> Result<()> {
        let (gone, chunks) = (self.index.unneeded_by(&next), self.dir.join(CHUNKS));
        gone.iter().try_for_each(|chunk| remove(&self.file(chunk)))?;
        if chunks.exists() {
            sectionstore_os::sync_dir(&chunks).context("cannot sync the copy's folder")?;
        }
        self.index = next;
        if self.index.purges.is_empty() && (!chunks.exists() || fs::remove_dir(&chunks).is_ok()) {
            [LINKS, INDEX, LOCK].iter().try_for_each(|name| remove(&self.dir.join(name)))?;
            // It may be a disk's top, or have a note of the staff's.
            fs::remove_dir(&self.dir).ok();
            return Ok(());
        }
        secret::replace(&self.dir.join(INDEX), &serde_json::to_string(&self.index)?)?;
        let links = self.index.purges.iter().flat_map(|it| {
            let named = it.places.iter().filter_map(|place| match place {
                Place::Record(link, path) if path.is_empty() => Some(link),
                _ => None,
            });
            it.withdrawal.place.iter().map(|(.., link)| link).chain(named)
        });
        let links = BTreeSet::from_iter(links.map(|link| link.to_string()));
        secret::replace(&self.dir.join(LINKS), &Vec::from_iter(links).join("\n"))?;
        secret::create_dir(&chunks)
    }

    fn file(&self, chunk: &Address) -> PathBuf {
        self.dir.join(CHUNKS).join(chunk.to_string())
    }
}

/// The warnings for chunks of these `purges`' withdrawals that another purge has taken, as one into another folder.
pub fn lacking(purges: &[Purge], all: &Withdrawals, takedowns: &Takedowns) -> Vec<String> {
    let warn = |Purge { withdrawal, .. }: &Purge| {
        let known = all.all.iter().filter(|it| it.is_same(withdrawal)).chain([withdrawal]);
        let mut rest = BTreeSet::from_iter(known.flat_map(|it| &it.purged));
        rest.retain(|it| takedowns.is_purged(it) && !purges.iter().any(|p| p.chunks.contains(it)));
        (!rest.is_empty()).then(|| {
            format!(
                "this copy lacks {} of withdrawal {}, which another purge has taken. If that has made a copy, \
                 run this again with its folder or number.",
                count(rest.len(), "chunk"),
                withdrawal.number
            )
        })
    };
    purges.iter().filter_map(warn).collect()
}

/// Names the copies that the steward's folder `dir` leads to. Staff may hold them only for a time.
pub fn remind(dir: &Path, withdrawals: &Withdrawals) -> Result<()> {
    let noted = withdrawals.all.iter().filter_map(|it| it.copy.clone());
    for path in BTreeSet::from_iter(noted.chain([beside(dir, EXTENSION)?])) {
        // One that is in a safe, or unreadable, must not stop the listing.
        for Purge { withdrawal, .. } in
            read_index(&path).ok().flatten().into_iter().flat_map(|it| it.purges)
        {
            let (path, Withdrawal { number, what, .. }) = (quoted(&path), withdrawal);
            note(format_args!(
                "{path} has a copy of withdrawal {number} ({what}), until `steward purge --forget {number}`."
            ));
        }
    }
    Ok(())
}

fn read_index(dir: &Path) -> Result<Option<Index>> {
    let path = dir.join(INDEX);
    let cannot = || format!("cannot read {}: put it back from a backup", quoted(&path));
    let read =
        || serde_json::from_str(&text::read(&path).with_context(cannot)?).with_context(cannot);
    path.exists().then(read).transpose()
}

fn entries(dir: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten()
}

/// Whether a command that was killed has left this file half written.
fn is_draft(entry: &fs::DirEntry) -> bool {
    entry.file_name().to_string_lossy().starts_with(".tmp") && entry.path().is_file()
}

fn remove(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot delete {}", quoted(path))),
    }
}
