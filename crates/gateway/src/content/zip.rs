//! A folder's `?zip`: all of it in one stream. Scans are packed already, so nothing is compressed.
//!
//! A ZIP's directory comes last, so one that a failure has cut opens nowhere. Memory grows only with
//! that directory, and is borrowed as the entries come.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, Write};
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::{Bytes, BytesMut};
use futures_util::future::{BoxFuture, MaybeDone, maybe_done};
use futures_util::stream::BoxStream;
use futures_util::{FutureExt, TryStreamExt};
use sectionstore_client::{Error, FolderEntry, FolderLink, Link, escape};
use sectionstore_protocol::Address;
use sectionstore_protocol::io::Source;
use zip::write::{SimpleFileOptions, StreamWriter};
use zip::{CompressionMethod, ZIP64_BYTES_THR, ZipWriter};

use super::Content;
use super::body::{self, PIECE_BYTES, Pieces};
use super::download::{Download, WINDOW_BYTES};
use super::inside::Inside;
use crate::budget::{Budget, Loan};
use crate::deny::Admitted;
use crate::html::number;
use crate::place::join;
use crate::problem::Problem;

/// Their directory takes about 100 MiB.
pub(super) const MOST_ENTRIES: u64 = 200_000;
/// What the directory takes for an entry, beside three times its path.
const ENTRY_BYTES: u64 = 320;
/// Memory is taken in these steps. The first is enough for a volume of 3,000 files.
const STEP_BYTES: u64 = 2 << 20;
/// The most files that are begun before their turn, and the most bytes that they may read ahead together.
const AHEAD: (usize, u64) = (32, 16 << 20);
const LEFT_OUT: &str = "These have been taken down, and are not in this ZIP:\n\n";

/// A file's first piece and its rest, unless it is taken down.
type Opened = Result<Option<(Bytes, Download)>, Error>;

/// A file whose turn has yet to come.
struct Waiting {
    path: String,
    bytes: u64,
    opened: MaybeDone<BoxFuture<'static, Opened>>,
}

struct Zip {
    inside: Arc<Inside>,
    budget: Arc<Budget>,
    source: Source,
    /// The folder's first chunk, for failures that have no chunk of their own.
    top: Address,
    /// The folders that are being listed, the innermost last.
    folders: Vec<(String, BoxStream<'static, Result<FolderEntry, Error>>)>,
    waiting: VecDeque<Waiting>,
    /// How many may wait. It grows with each file that the reader takes.
    width: usize,
    /// For how long the reader has kept us waiting since the last file began.
    waited: Duration,
    current: Option<Download>,
    /// None once the directory has been written.
    writer: Option<ZipWriter<StreamWriter<Written>>>,
    written: Written,
    /// The paths that are left out, a line each.
    left_out: String,
    /// The file that names those, which no entry is called.
    note: String,
    held_bytes: u64,
    loans: Vec<Loan>,
}

#[derive(Clone, Default)]
struct Written(Arc<Mutex<BytesMut>>);

impl Written {
    fn bytes(&self) -> std::sync::MutexGuard<'_, BytesMut> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Write for Written {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.bytes().extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Content {
    pub(super) async fn zip(
        &self,
        (inside, admitted): (Inside, &Admitted),
        (folder, name): (FolderLink, &str),
        source: Source,
    ) -> Result<Response, Problem> {
        if admitted.link.entries() > MOST_ENTRIES {
            let most = number(MOST_ENTRIES);
            return Err(Problem::Limit(format!(
                "a ZIP can have {most} items at most: download the folders in this one"
            )));
        }
        let (lease, written) = (self.shared.budget.lease(0).await?, Written::default());
        let mut zip = Zip {
            inside: inside.into(),
            budget: self.shared.budget.clone(),
            source,
            top: admitted.link.top()[0],
            folders: vec![(String::new(), admitted.reader.list(&folder))],
            waiting: VecDeque::new(),
            width: 4,
            waited: Duration::ZERO,
            current: None,
            writer: Some(ZipWriter::new_stream(written.clone())),
            written,
            left_out: String::new(),
            note: "LEFT OUT.txt".to_owned(),
            held_bytes: 0,
            loans: vec![self.shared.budget.lend_to_keep(STEP_BYTES).ok_or(Problem::Busy)?],
        };
        let first = zip.next().await?.unwrap_or_default();
        let plain = name.replace(|c: char| !c.is_ascii_alphanumeric() && !" -,.".contains(c), "_");
        let headers = [
            (header::CONTENT_TYPE, "application/zip".to_owned()),
            (
                header::CONTENT_DISPOSITION,
                format!(
                    "attachment; filename=\"{plain}.zip\"; filename*=UTF-8''{}.zip",
                    escape(name)
                ),
            ),
            // What it leaves out changes with the takedowns.
            (header::CACHE_CONTROL, "no-store".to_owned()),
        ];
        Ok((headers, super::counted(&self.shared.metrics, body::paced(first, zip, lease)))
            .into_response())
    }
}

/// Awaits `work`, while the next of the `waiting` files go on being opened, so that `width` are under way.
async fn beside<T>(
    waiting: &mut VecDeque<Waiting>,
    width: usize,
    work: impl Future<Output = T>,
) -> T {
    let mut work = pin!(work);
    poll_fn(|cx| {
        waiting.iter_mut().take(width - 1).for_each(|file| _ = file.opened.poll_unpin(cx));
        work.as_mut().poll(cx)
    })
    .await
}

async fn admit(inside: &Inside, path: &str, top: Address) -> Result<Option<Admitted>, Error> {
    inside.admit(path).await.map_err(|problem| match problem {
        Problem::Client(cause) => cause,
        _ => Error::Unavailable(top),
    })
}

fn failed(cause: impl Into<io::Error>) -> Error {
    Error::Input(cause.into().into())
}

impl Zip {
    fn open(&self, path: String, bytes: u64) -> Waiting {
        let (inside, budget, own) = (self.inside.clone(), self.budget.clone(), path.clone());
        let (source, top) = (self.source, self.top);
        let opened = async move {
            let Some(Admitted { link: Link::File(file), reader, .. }) =
                admit(&inside, &own, top).await?
            else {
                return Ok(None);
            };
            let mut rest = Download::new(reader, budget, source, file.clone(), 0..file.bytes());
            Ok(Some((rest.next().await?.unwrap_or_default(), rest)))
        };
        Waiting { path, bytes, opened: maybe_done(opened.boxed()) }
    }

    /// Lists entries until enough files wait.
    async fn list(&mut self) -> Result<(), Error> {
        let ahead = |waiting: &VecDeque<Waiting>| {
            waiting.iter().map(|it| it.bytes.min(WINDOW_BYTES)).sum::<u64>()
        };
        while self.waiting.len() < self.width
            && ahead(&self.waiting) < AHEAD.1
            && self.written.bytes().len() < PIECE_BYTES
            && let Some((folder, entries)) = self.folders.last_mut()
        {
            let (path, link) = match beside(&mut self.waiting, self.width, entries.try_next()).await
            {
                Ok(Some(entry)) => (join(folder, &entry.name), entry.link),
                Err(cause) if !matches!(cause, Error::TakenDown(_)) => return Err(cause),
                end => {
                    self.left_out
                        .extend(end.is_err().then(|| format!("{folder}/ (a part of it)\n")));
                    self.folders.pop();
                    continue;
                }
            };
            self.hold(&path)?;
            // Entries come in order, and the new name is a later one.
            if path.eq_ignore_ascii_case(&self.note) {
                self.note.insert(0, '~');
            }
            if let Link::File(file) = link {
                self.waiting.push_back(self.open(path, file.bytes()));
            } else if let Some(Admitted { link: Link::Folder(folder), reader, .. }) =
                admit(&self.inside, &path, self.top).await?
            {
                self.writer()
                    .add_directory(format!("{path}/"), SimpleFileOptions::DEFAULT)
                    .map_err(failed)?;
                self.folders.push((path, reader.list(&folder)));
            } else {
                self.left_out += &format!("{path}/\n");
            }
        }
        Ok(())
    }

    fn hold(&mut self, path: &str) -> Result<(), Error> {
        self.held_bytes += ENTRY_BYTES + 3 * path.len() as u64;
        if self.held_bytes > self.loans.len() as u64 * STEP_BYTES {
            let loan = self.budget.lend(STEP_BYTES, true);
            self.loans.push(loan.ok_or_else(|| failed(io::ErrorKind::OutOfMemory))?);
        }
        Ok(())
    }

    fn writer(&mut self) -> &mut ZipWriter<StreamWriter<Written>> {
        self.writer.as_mut().expect("nothing is written after the directory")
    }

    fn begin(&mut self, path: &str, bytes: u64, first: &[u8]) -> Result<(), Error> {
        let options = SimpleFileOptions::DEFAULT.compression_method(CompressionMethod::Stored);
        self.writer()
            .start_file(path, options.large_file(bytes >= ZIP64_BYTES_THR))
            .map_err(failed)?;
        self.writer().write_all(first).map_err(failed)
    }

    /// Writes a piece of a file, or the start of the next, or the end.
    async fn step(&mut self) -> Result<(), Error> {
        if let Some(download) = &mut self.current {
            match beside(&mut self.waiting, self.width, download.next()).await? {
                Some(piece) => return self.writer().write_all(&piece).map_err(failed),
                None => self.current = None,
            }
        }
        self.list().await?;
        if let Some(Waiting { path, bytes, mut opened }) = self.waiting.pop_front() {
            beside(&mut self.waiting, self.width, &mut opened).await;
            match Pin::new(&mut opened).take_output().expect("it has ended")? {
                Some((first, rest)) => {
                    self.begin(&path, bytes, &first)?;
                    self.current = Some(rest);
                }
                None => self.left_out += &format!("{path}\n"),
            }
            (self.width, self.waited) = (AHEAD.0.min(self.width + 1), Duration::ZERO);
        } else if self.folders.is_empty() {
            if !self.left_out.is_empty() {
                self.begin(&self.note.clone(), 0, [LEFT_OUT, &self.left_out].concat().as_bytes())?;
            }
            self.writer.take().map(ZipWriter::finish).transpose().map_err(failed)?;
        }
        Ok(())
    }
}

impl Pieces for Zip {
    async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        while self.writer.is_some() && self.written.bytes().is_empty() {
            self.step().await?;
        }
        let mut written = self.written.bytes();
        let count = written.len().min(PIECE_BYTES);
        Ok((count > 0).then(|| written.split_to(count).freeze()))
    }

    fn note_wait(&mut self, wait: Duration) {
        self.current.iter_mut().for_each(|download| download.note_wait(wait));
        self.waited += wait;
        if self.width > 1 && self.budget.wants_back(self.waited) {
            // They give their loans back, and are opened again in their turn.
            let waiting = std::mem::take(&mut self.waiting).into_iter();
            self.waiting = waiting.map(|file| self.open(file.path, file.bytes)).collect();
            self.width = 1;
        }
    }
}
