//! A folder's `?zip`: all of it in one stream. Scans are packed already, so nothing is compressed.
//!
//! A ZIP's directory comes last, so one that a failure has cut opens nowhere.

mod later;
mod writer;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use axum::http::header;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::future::{BoxFuture, MaybeDone, maybe_done};
use futures_util::stream::BoxStream;
use futures_util::{FutureExt, TryStreamExt};
use sectionstore_client::{Error, FolderEntry, FolderLink, Link, escape};
use sectionstore_os::names;
use sectionstore_protocol::Address;

use self::later::Later;
use self::writer::Writer;
use super::Content;
use super::body::{self, Pieces};
use super::download::{Download, WINDOW_BYTES};
use super::inside::Inside;
use crate::budget::Budget;
use crate::deny::Admitted;
use crate::html::number;
use crate::place::join;
use crate::problem::Problem;

/// Their directory takes about 30 MB of a temporary file.
pub(super) const MOST_ENTRIES: u64 = 200_000;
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
    writer: Writer,
    /// What ends the body, once the writer has ended.
    failure: Option<Error>,
    /// The paths that are left out, a line each.
    left_out: Later,
    /// The last of those, until the file that names them is begun.
    last_left_out: String,
    /// The file that names those, which no entry is called.
    note: String,
}

impl Content {
    pub(super) async fn zip(
        &self,
        (inside, admitted): (Inside, &Admitted),
        (folder, name): (FolderLink, &str),
        request: &Parts,
    ) -> Result<Response, Problem> {
        // It may be another ZIP by now.
        super::refuse_resuming(&request.headers)?;
        if admitted.link.entries() > MOST_ENTRIES {
            let most = number(MOST_ENTRIES);
            return Err(Problem::Limit(format!(
                "a ZIP can have {most} items at most: download the folders in this one"
            )));
        }
        self.shared.gate.ask_for_bulk().await;
        let lease = self.shared.budget.lease(0).await?;
        let mut zip = Zip {
            inside: inside.into(),
            budget: self.shared.budget.clone(),
            top: admitted.link.top()[0],
            folders: vec![(String::new(), admitted.reader.list(&folder))],
            waiting: VecDeque::new(),
            width: 4,
            waited: Duration::ZERO,
            current: None,
            writer: Writer::default(),
            failure: None,
            left_out: Later::default(),
            last_left_out: String::new(),
            note: "LEFT OUT.txt".to_owned(),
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

/// `path` as it was saved, but for the names by which it would lead out of the ZIP's folder on Windows.
fn entry_name(path: &str) -> String {
    let names = path.split('/').enumerate().map(|(depth, name)| {
        let is_drive = depth == 0 && name.chars().nth(1) == Some(':');
        let leads_out = is_drive || name.contains('\\') || name.trim_matches(['.', ' ']).is_empty();
        if leads_out { names::escape(name) } else { name.into() }
    });
    Vec::from_iter(names).join("/")
}

impl Zip {
    fn open(&self, path: String, bytes: u64) -> Waiting {
        let (inside, budget, own) = (self.inside.clone(), self.budget.clone(), path.clone());
        let top = self.top;
        let opened = async move {
            let Some(admitted) = admit(&inside, &own, top).await? else { return Ok(None) };
            let Link::File(file) = admitted.link.clone() else { return Ok(None) };
            let mut rest = Download::new(admitted, budget, file, 0..bytes);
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
            && !self.writer.has_a_piece()
            && let Some((folder, entries)) = self.folders.last_mut()
        {
            let (path, link) = match beside(&mut self.waiting, self.width, entries.try_next()).await
            {
                Ok(Some(entry)) => (join(folder, &entry.name), entry.link),
                Ok(None) => {
                    self.folders.pop();
                    continue;
                }
                Err(Error::TakenDown(_)) => {
                    let part = format!("{folder}/ (a part of it)");
                    self.leave_out(&part).await?;
                    continue;
                }
                Err(cause) => return Err(cause),
            };
            // Entries come in order, and the new name is a later one.
            if path.eq_ignore_ascii_case(&self.note) {
                self.note.insert(0, '~');
            }
            if let Link::File(file) = link {
                self.waiting.push_back(self.open(path, file.bytes()));
            } else if let Some(Admitted { link: Link::Folder(folder), reader, .. }) =
                admit(&self.inside, &path, self.top).await?
            {
                self.writer.begin(entry_name(&path) + "/", 0).await.map_err(failed)?;
                self.folders.push((path, reader.list(&folder)));
            } else {
                self.leave_out(&format!("{path}/")).await?;
            }
        }
        Ok(())
    }

    async fn leave_out(&mut self, line: &str) -> Result<(), Error> {
        if self.last_left_out != line {
            self.left_out.push(format!("{line}\n").as_bytes()).await.map_err(failed)?;
            self.last_left_out = line.into();
        }
        Ok(())
    }

    /// Writes a piece of the note on what is left out, or else the directory.
    async fn finish(&mut self) -> io::Result<()> {
        if !std::mem::take(&mut self.last_left_out).is_empty() {
            let bytes = LEFT_OUT.len() as u64 + self.left_out.len();
            self.writer.begin(self.note.clone(), bytes).await?;
            self.writer.write(LEFT_OUT.as_bytes());
        }
        match self.left_out.take().await? {
            piece if piece.is_empty() => self.writer.end().await?,
            piece => self.writer.write(&piece),
        }
        Ok(())
    }

    /// Writes a piece of a file, or the start of the next, or the end.
    async fn step(&mut self) -> Result<(), Error> {
        if let Some(download) = &mut self.current {
            match beside(&mut self.waiting, self.width, download.next()).await? {
                Some(piece) => {
                    self.writer.write(&piece);
                    return Ok(());
                }
                None => self.current = None,
            }
        }
        self.list().await?;
        if let Some(Waiting { path, bytes, mut opened }) = self.waiting.pop_front() {
            beside(&mut self.waiting, self.width, &mut opened).await;
            let opened = Pin::new(&mut opened).take_output().expect("it has ended")?;
            if let Some((first, mut rest)) = opened
                && rest.is_last_piece_still_served().await?
            {
                self.writer.begin(entry_name(&path), bytes).await.map_err(failed)?;
                self.writer.write(&first);
                self.current = Some(rest);
            } else {
                self.leave_out(&path).await?;
            }
            (self.width, self.waited) = (AHEAD.0.min(self.width + 1), Duration::ZERO);
        } else if self.folders.is_empty() {
            self.finish().await.map_err(failed)?;
        }
        Ok(())
    }
}

impl Pieces for Zip {
    async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        while self.writer.is_waiting() {
            match self.step().await {
                Err(cause) if self.writer.has_sent() => {
                    self.writer.fail();
                    self.failure = Some(cause);
                }
                outcome => outcome?,
            }
        }
        match self.writer.take().await.map_err(failed)? {
            None => self.failure.take().map_or(Ok(None), Err),
            piece => Ok(piece),
        }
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
