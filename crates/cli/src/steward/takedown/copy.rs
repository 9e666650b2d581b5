//! The folder in which a purge saves all that it deletes, and what those records share with others.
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
use sectionstore_client::{ChunkSource, Client, Unread, text};
use sectionstore_os::durable;
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::notice::{Piece, Takedowns};
use sectionstore_protocol::{Address, Grant, Network};
use sectionstore_steward::catalog::{Catalog, Entry};
use sectionstore_steward::copies::{Index, Purge};
use sectionstore_store::{Remains, chunk_file_tail, free_bytes};
use tokio::task::spawn_blocking;

use super::withdrawals::{Withdrawal, Withdrawals};
use crate::console::{self, count, note, quoted};
use crate::secret;
use crate::steward::folder::{Steward, beside};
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
    /// The numbers in the index of the purges that it was [opened](CopyFlags::open) for.
    chosen: Vec<u64>,
    _lock: File,
}

impl CopyFlags {
    pub fn is_wanted(&self) -> bool {
        !self.no_copy
    }

    /// The folder that `--copy` names.
    fn named(&self) -> Result<Option<PathBuf>> {
        self.copy.as_deref().map(one_name).transpose()
    }

    /// The `steward`'s record, once that knows the copies in the named and the usual folder. Both must be readable.
    pub fn look(&self, steward: &Steward) -> Result<Withdrawals> {
        let usual = beside(&steward.dir, EXTENSION)?;
        look_for_copies(steward, &Vec::from_iter(self.copy.iter().cloned().chain([usual])))
    }

    /// Where a new copy of the withdrawals with these `numbers` belongs, if the steward's folder is `dir`.
    pub fn path(&self, dir: &Path, known: &Catalog, numbers: &[u64]) -> Result<Option<PathBuf>> {
        let earlier = numbers.iter().flat_map(|it| known.of(*it)).find_map(|it| it.at_hand.clone());
        let path = self.named()?.or(earlier).map_or_else(|| beside(dir, EXTENSION), Ok)?;
        Ok(self.is_wanted().then_some(path))
    }

    /// The folder that has the purges of the withdrawals with these `numbers`, and those under the numbers by which
    /// they are `known`. See [`Catalog::find`] for `is_final`.
    pub fn open(
        &self,
        (known, network): (&Catalog, &Network),
        numbers: &[u64],
        is_final: bool,
    ) -> Result<(CopyFolder, Vec<Purge>)> {
        let named = self.named()?;
        let (path, entries) = known.find(numbers, named.as_deref(), is_final)?;
        let mut folder = CopyFolder::make(path, network)?;
        folder.chosen.extend(entries.iter().map(|entry| entry.filed_as));
        let purge = |entry: &&Entry| {
            let purge = folder.index.purges.iter().find(|it| entry.is(it)).cloned();
            let mut purge =
                purge.context("another command has just changed the copy: run this again")?;
            purge.withdrawal.number = entry.withdrawal.number;
            Ok(purge)
        };
        let purges = entries.iter().map(purge).collect::<Result<_>>()?;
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
        let Some(path) = self.path(dir, &Catalog::default(), &[])? else {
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
        Ok(Self { dir: dir.into(), index, chosen: Vec::new(), _lock: lock })
    }

    /// Adds the chunks of these `purges`, and reads each back. After a failure, the folder is as it was.
    pub async fn save(&mut self, client: &Client, grant: &Grant, purges: Vec<Purge>) -> Result<()> {
        let chunks = BTreeSet::from_iter(purges.iter().flat_map(|it| &it.chunks).copied());
        let shared = &BTreeSet::from_iter(purges.iter().flat_map(Purge::files)) - &chunks;
        let (before, name) = (self.index.clone(), quoted(&self.dir));
        let failure = || format!("nothing is purged, as the copy cannot be saved in {name}");
        let mut next = before.clone();
        purges.into_iter().try_for_each(|it| next.add(it)).with_context(failure)?;
        let saved = async {
            self.change_to(next)?;
            self.fetch(client, grant, (&chunks, &shared)).await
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
        (chunks, shared): (&BTreeSet<Address>, &BTreeSet<Address>),
    ) -> Result<()> {
        let most = ByteSize((chunks.len() + shared.len()) as u64 * client.chunk_bytes() as u64);
        let (bar, has_failed) = (console::progress("copying {bytes}"), std::cell::Cell::new(false));
        let save = async |address: Address| {
            if has_failed.get() || self.read(address).await.is_some() {
                return Ok(());
            }
            let bytes = match client.read(address, None, 0).await {
                // The purge leaves that chunk as it is, and anyone can publish a link that leads nowhere.
                Err(it) if shared.contains(&address) && it.unread() != Unread::Unknown => {
                    return Ok(());
                }
                read => read?,
            };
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
        let ends = stream::iter(chunks.iter().chain(shared).copied())
            .map(save)
            .buffer_unordered(CHUNKS_AT_ONCE);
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

    /// Deletes the copies that it was opened for.
    pub fn forget(&mut self) -> Result<()> {
        self.change_to(self.index.without(&self.chosen))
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
        let mut rest = BTreeSet::from_iter(known.flat_map(|it| it.purged.union(&it.relies_on)));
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

/// Names these `copies`. Staff may hold them only for a time.
pub fn remind<'a>(copies: impl IntoIterator<Item = &'a Entry>) {
    for entry in copies {
        let (path, Withdrawal { number, what, .. }) =
            (quoted(entry.folder.as_ref()), &entry.withdrawal);
        let flag = if entry.is_doubtful { format!(" --copy {path}") } else { String::new() };
        let has = if entry.at_hand.is_some() { "has" } else { "is away, and had" };
        note(format_args!(
            "{path} {has} a copy of withdrawal {number} ({what}), until `steward purge --forget {number}{flag}`."
        ));
    }
}

/// The `steward`'s record, once that [knows](find_copies) all copies that are at hand, and has stored that.
pub fn look_for_copies(steward: &Steward, needed: &[PathBuf]) -> Result<Withdrawals> {
    let mut withdrawals = Withdrawals::load(&steward.dir)?;
    let before = serde_json::to_string(&withdrawals.copies)?;
    find_copies(steward, &mut withdrawals, needed)?;
    if before != serde_json::to_string(&withdrawals.copies)? {
        withdrawals.save(&steward.dir)?;
    }
    Ok(withdrawals)
}

/// Has the `withdrawals` learn of the copies in the `needed` folders, the usual one, and those that they know. Fails if
/// one of the first has an index that cannot be read. Any other then counts as away, as no withdrawal must wait for it.
pub fn find_copies(
    steward: &Steward,
    withdrawals: &mut Withdrawals,
    needed: &[PathBuf],
) -> Result<()> {
    let noted = withdrawals.copies.entries().iter().map(|entry| PathBuf::from(&entry.folder));
    let mut at_hand = Vec::<(PathBuf, Index)>::new();
    for path in needed.iter().cloned().chain(noted).chain([beside(&steward.dir, EXTENSION)?]) {
        let name = one_name(&path)?;
        if at_hand.iter().all(|it| it.0 != name) {
            let index = match read_index(&name) {
                Err(_) if !needed.contains(&path) => None,
                index => index?,
            };
            at_hand
                .extend(index.filter(|it| it.network == steward.network.id()).map(|it| (name, it)));
        }
    }
    withdrawals.learn(&at_hand);
    Ok(())
}

/// The same for all paths that lead to one folder, if that exists.
fn one_name(path: &Path) -> Result<PathBuf> {
    Ok(path.canonicalize().or_else(|_| absolute(path))?)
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
