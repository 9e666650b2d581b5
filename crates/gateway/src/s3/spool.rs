//! Multipart uploads on the gateway's disk, where they outlast a restart.
//!
//! `BUCKET/ID/` has the file `upload`, and one for each part by its number. A file is any bytes that wait there,
//! a value, the value's hash, and the length of those two. It is synced and then renamed, so it is whole or not there.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::time::Duration;

use sectionstore_client::Name;
use sectionstore_os as os;
use sectionstore_os::durable::{self, Draft};
use sectionstore_protocol::{Address, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::runtime::Handle;

use super::checksum::Algorithm;
use super::intake::Summary;
use super::object::Headers;

/// For reading and writing a part.
pub(super) const BUFFER_BYTES: usize = 256 * 1024;
const UPLOAD_FILE: &str = "upload";
/// An upload that has had no part for so long is deleted, when another begins in its bucket.
const ABANDONED_AFTER: Duration = Duration::from_secs(7 * 86_400);
/// What parts leave free on the disk.
const SPARE_BYTES: u64 = 256 << 20;
/// What the cache leaves free for parts, on top of those that are there. It looks again every second.
pub(crate) const ROOM_BYTES: u64 = SPARE_BYTES + (1 << 30);
/// Set in a file's length, unless 0.4.0 has written it, which added no hash.
const HASHED: u32 = 1 << 31;
/// The addresses of a part of 5 GiB fit, in chunks of 4 KiB.
const MOST_VALUE_BYTES: u32 = 64 << 20;

#[derive(Serialize, Deserialize)]
pub(super) struct Upload {
    pub key: String,
    pub time: u64,
    pub headers: Headers,
    pub algorithm: Option<Algorithm>,
    /// Whether the checksum is to be that of the whole, and not of the parts' checksums.
    pub sums_whole: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Part {
    pub summary: Summary,
    pub time: u64,
    /// Its chunks, which are saved. Without any, its bytes are in its file.
    pub chunks: Vec<Address>,
}

/// One upload's folder.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Folder(PathBuf);

/// Runs disk work off the runtime's threads.
pub(super) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

/// A part's draft while its request runs. That can be dropped at any time, and a disk that hangs must not then hold
/// one of the runtime's threads.
pub(super) struct Arriving(Option<Draft>);

impl Arriving {
    pub async fn new(folder: Folder, bytes: u64) -> io::Result<Self> {
        blocking(move || Ok(Self(Some(folder.draft(bytes)?)))).await
    }

    pub async fn fill(mut self, mut input: impl AsyncRead + Unpin) -> io::Result<Self> {
        loop {
            let mut bytes = Vec::new();
            if (&mut input).take(BUFFER_BYTES as u64).read_to_end(&mut bytes).await? == 0 {
                return Ok(self);
            }
            self = blocking(move || Ok(Self(Some(self.draft().with(&bytes)?)))).await?;
        }
    }

    pub fn draft(mut self) -> Draft {
        self.0.take().expect("only this takes it")
    }
}

impl Drop for Arriving {
    fn drop(&mut self) {
        if let (Some(draft), Ok(runtime)) = (self.0.take(), Handle::try_current()) {
            runtime.spawn_blocking(|| drop(draft));
        }
    }
}

impl Folder {
    /// Gives the new upload's id. Ids rise with time.
    pub fn create(spool: &Path, bucket: &Name, upload: &Upload) -> io::Result<String> {
        let id = format!("{:016x}{:016x}", upload.time, fastrand::u64(..));
        let folder = Self::at(spool, bucket, &id)?;
        durable::create_dir(&folder.0)?;
        folder.keep(folder.draft(0)?, UPLOAD_FILE, upload)?;
        for other in fs::read_dir(spool.join(bucket.as_str()))?.flatten() {
            let changed = other.metadata().and_then(|it| it.modified());
            if changed.is_ok_and(|at| at.elapsed().is_ok_and(|age| age > ABANDONED_AFTER)) {
                Self(other.path()).discard();
            }
        }
        Ok(id)
    }

    pub fn at(spool: &Path, bucket: &Name, id: &str) -> io::Result<Self> {
        let is_id = id.len() == 32 && id.bytes().all(|digit| digit.is_ascii_hexdigit());
        Ok(is_id
            .then(|| Self(spool.join(bucket.as_str()).join(id)))
            .ok_or(io::ErrorKind::NotFound)?)
    }

    /// A bucket's uploads with their ids, in no order.
    pub fn all(spool: &Path, bucket: &Name) -> io::Result<Vec<(String, Upload)>> {
        let mut all = Vec::new();
        for entry in unless_gone(fs::read_dir(spool.join(bucket.as_str())))?.into_iter().flatten() {
            let id = entry?.file_name().to_string_lossy().into_owned();
            let upload = unless_gone(Self::at(spool, bucket, &id).and_then(|it| it.upload()))?;
            all.extend(upload.map(|upload| (id, upload)));
        }
        Ok(all)
    }

    /// A damaged one has ended, as nobody can tell its key.
    pub fn upload(&self) -> io::Result<Upload> {
        match self.read(UPLOAD_FILE) {
            Err(cause) if cause.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!("the multipart upload in {} is damaged", self.0.display());
                Err(io::ErrorKind::NotFound.into())
            }
            read => Ok(read?.0),
        }
    }

    /// The numbers of its parts, in order.
    pub fn numbers(&self) -> io::Result<Vec<i32>> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(&self.0)? {
            numbers.extend(entry?.file_name().to_string_lossy().parse::<i32>());
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub fn part(&self, number: i32) -> io::Result<Option<Part>> {
        Ok(unless_gone(self.read(&number.to_string()))?.map(|(part, _)| part))
    }

    /// Some of the waiting bytes of `part`, from `start` on. None if it has been replaced. No file stays open, as
    /// even to close one can hang.
    pub fn bytes(&self, number: i32, part: &Part, start: u64) -> io::Result<Option<Vec<u8>>> {
        let found = unless_gone(self.read::<Part>(&number.to_string()))?;
        let Some((_, mut file)) = found.filter(|(now, _)| now.summary == part.summary) else {
            return Ok(None);
        };
        let mut bytes = vec![0; (part.summary.bytes - start).min(BUFFER_BYTES as u64) as usize];
        file.seek(SeekFrom::Start(start))?;
        file.read_exact(&mut bytes)?;
        Ok(Some(bytes))
    }

    /// A file for so many `bytes`, which is deleted unless it is kept.
    pub fn draft(&self, bytes: u64) -> io::Result<Draft> {
        if bytes > 0 && os::space(&self.0)?.free < bytes + SPARE_BYTES {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Draft::beside(&self.0.join(UPLOAD_FILE))
    }

    pub fn keep(&self, draft: Draft, name: &str, value: &impl Serialize) -> io::Result<()> {
        let value = codec::encode(value);
        let (hash, length) =
            (blake3::hash(&value), (value.len() + blake3::OUT_LEN) as u32 | HASHED);
        draft
            .with(&[&value[..], hash.as_bytes(), &length.to_le_bytes()].concat())?
            .replace(&self.0.join(name))
    }

    /// Ends the upload.
    pub fn remove(&self) -> io::Result<()> {
        unless_gone(fs::remove_file(self.0.join(UPLOAD_FILE)))?;
        self.discard();
        Ok(())
    }

    /// A part that is arriving can make this fail. The folder then goes as an abandoned one.
    fn discard(&self) {
        if let Err(cause) = unless_gone(fs::remove_dir_all(&self.0)) {
            tracing::warn!("cannot delete {}: {cause}", self.0.display());
        }
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> io::Result<(T, File)> {
        let (mut file, mut length) = (File::open(self.0.join(name))?, [0; 4]);
        let end = file.metadata()?.len().checked_sub(4).ok_or_else(|| damaged(name))?;
        file.seek(SeekFrom::Start(end))?;
        file.read_exact(&mut length)?;
        let length = u32::from_le_bytes(length);
        let (is_hashed, length) = (length & HASHED != 0, length & !HASHED);
        let start = end.checked_sub(length.into()).filter(|_| length <= MOST_VALUE_BYTES);
        file.seek(SeekFrom::Start(start.ok_or_else(|| damaged(name))?))?;
        let mut bytes = vec![0; length as usize];
        file.read_exact(&mut bytes)?;
        let value = match bytes.split_last_chunk() {
            _ if !is_hashed => &bytes,
            Some((value, hash)) if blake3::hash(value).as_bytes() == hash => value,
            _ => return Err(damaged(name)),
        };
        Ok((codec::decode(value).map_err(|_| damaged(name))?, file))
    }
}

pub(super) fn damaged(part: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("part {part}"))
}

fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[test]
fn mutants_of_an_uploads_files_are_read_or_refused() {
    let dir = tempfile::tempdir().unwrap();
    let (folder, headers) = (Folder(dir.path().into()), [("a".into(), vec![1])].into());
    let algorithm = Some(Algorithm::Sha1);
    let upload = Upload { key: "a/b".into(), time: 1, headers, algorithm, sums_whole: true };
    let summary = Summary { bytes: 5, md5: [1; 16], checksum: None };
    let part = Part { summary, time: 1, chunks: vec![Address([2; 32])] };
    folder.keep(folder.draft(0).unwrap(), "1", &upload).unwrap();
    folder.keep(folder.draft(0).unwrap(), "2", &part).unwrap();
    let files = ["1", "2"].map(|name| fs::read(folder.0.join(name)).unwrap());
    sectionstore_fixtures::mutate(&files, 2000, |file| {
        fs::write(folder.0.join("1"), file).unwrap();
        folder.read::<Upload>("1").is_ok() | folder.part(1).is_ok()
    });
}

#[test]
fn a_dropped_part_is_not_deleted_on_the_runtimes_thread() {
    let (dir, (release, held)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel::<()>());
    let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build();
    runtime.unwrap().block_on(async {
        let files = || fs::read_dir(&dir).unwrap().count();
        let arriving = Arriving::new(Folder(dir.path().into()), 0).await.unwrap();
        tokio::task::spawn_blocking(move || held.recv());
        drop(arriving);
        let while_held = files();
        drop(release);
        blocking(|| Ok(())).await.unwrap();
        assert_eq!((while_held, files()), (1, 0));
    });
}
