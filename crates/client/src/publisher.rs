//! Saving files and folders.
//!
//! A link follows from hashes alone, so chunks are written in any order and no manifest waits for
//! its children. The link is given out only once all of them are saved.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use futures_util::future::BoxFuture;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use sectionstore_protocol::Address;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::mpsc;

use crate::error::blocking;
use crate::file::{Builder, Shape};
use crate::progress::Meter;
use crate::scan::Tree;
use crate::window::Window;
use crate::{Error, Link, Progress};

/// Each byte goes to five holders, so this fills 1 Gbit/s at a round trip of half a second.
const WINDOW_BYTES: usize = 12 << 20;

/// Where a [`Publisher`] saves chunks.
pub trait Sink: Send + Sync {
    /// The network's chunk size.
    fn chunk_bytes(&self) -> usize;

    /// Succeeds once the chunk is saved. With `ask_first`, a holder that has it already gives a
    /// fresh receipt without being sent the bytes, and the others cost one more round trip.
    fn write(
        &self,
        address: Address,
        bytes: Bytes,
        ask_first: bool,
    ) -> BoxFuture<'_, Result<(), Error>>;
}

/// Turns files and folders into links.
#[derive(Clone)]
pub struct Publisher {
    sink: Arc<dyn Sink>,
    window_bytes: usize,
    skipped: Arc<BTreeSet<Address>>,
}

type Addressed = (Address, Bytes);

impl Publisher {
    /// A publisher that saves chunks in `sink`.
    pub fn new(sink: Arc<dyn Sink>) -> Self {
        Self { sink, window_bytes: WINDOW_BYTES, skipped: Arc::default() }
    }

    /// Sets the most that each transfer has unacknowledged, which bounds its memory. The default
    /// is 12 MiB, and one chunk always fits.
    #[must_use]
    pub fn with_window(self, window_bytes: usize) -> Self {
        Self { window_bytes, ..self }
    }

    /// Takes `chunks` to be saved. They must have been, and [`crate::Client::held`] says which of
    /// an earlier link's are still there.
    #[must_use]
    pub fn skipping(self, chunks: BTreeSet<Address>) -> Self {
        Self { skipped: Arc::new(chunks), ..self }
    }

    /// Saves the file or folder at `path`. Run it again to resume: every chunk is acknowledged
    /// afresh, but holders are sent only what they lack.
    ///
    /// Names and contents are kept, empty files and folders too; owners, modes and times are not.
    /// Nothing is ever left out: a symbolic link, a special file or a name that is not UTF-8
    /// within a folder is an [`Error::Unsavable`], before anything is sent. A file whose length, time
    /// or owner changes before all of it is read is an [`Error::Changed`].
    pub async fn put(
        &self,
        path: &Path,
        progress: impl Fn(Progress) + Send + Sync,
    ) -> Result<Link, Error> {
        let (path, shape) = (path.to_owned(), self.shape());
        let (tree, path) = blocking(|| Ok((Tree::scan(&path)?, path))).await?;
        let meter = Meter::new(tree.bytes(), &progress);
        let (sender, chunks) = channel();
        let cut = blocking(move || {
            tree.cut(&path, shape, &mut |chunk| {
                let address = Address::of_chunk(&chunk);
                sender.blocking_send((address, chunk)).map_err(|_| Error::Closed)?;
                Ok(address)
            })
        });
        let saved = self.save(chunks, true, |bytes| meter.advance(bytes));
        Ok(tokio::try_join!(biased; saved, cut)?.1)
    }

    /// Saves all that `input` gives as one file. It gets the link that [`Self::put`] would give.
    pub async fn put_stream(&self, input: impl AsyncRead + Unpin) -> Result<Link, Error> {
        let (sender, chunks) = channel();
        let cut = cut_stream(input, self.shape(), sender);
        Ok(tokio::try_join!(biased; self.save(chunks, false, |_| {}), cut)?.1)
    }

    async fn save(
        &self,
        chunks: impl Stream<Item = Addressed>,
        ask_first: bool,
        saved: impl Fn(u64),
    ) -> Result<(), Error> {
        let (window, saved) = (&Window::new(self.window_bytes, self.sink.chunk_bytes()), &saved);
        chunks
            .then(|(address, chunk)| async move {
                Ok((window.admit(chunk.len() as u64).await, address, chunk))
            })
            .try_for_each_concurrent(None, |(mut room, address, chunk)| async move {
                let bytes = chunk.len() as u64;
                if !self.skipped.contains(&address) {
                    room.carry(self.sink.write(address, chunk, ask_first)).await?;
                }
                saved(bytes);
                Ok(())
            })
            .await
    }

    fn shape(&self) -> Shape {
        Shape { chunk_bytes: self.sink.chunk_bytes() }
    }
}

/// Lets cutting run one chunk ahead of saving.
fn channel() -> (mpsc::Sender<Addressed>, impl Stream<Item = Addressed>) {
    let (sender, mut receiver) = mpsc::channel(1);
    (sender, stream::poll_fn(move |cx| receiver.poll_recv(cx)))
}

async fn cut_stream(
    mut input: impl AsyncRead + Unpin,
    shape: Shape,
    sender: mpsc::Sender<Addressed>,
) -> Result<Link, Error> {
    let mut builder = Builder::new(shape);
    loop {
        let chunk = next_chunk(&mut input, shape).await?;
        let last = chunk.len() < shape.chunk_bytes;
        let mut made = Vec::new();
        let mut emit = |chunk: Bytes| {
            let address = Address::of_chunk(&chunk);
            made.push((address, chunk));
            Ok(address)
        };
        if !chunk.is_empty() {
            builder.push(chunk, &mut emit)?;
        }
        let link = last.then(|| builder.finish(&mut emit)).transpose()?;
        for chunk in made {
            sender.send(chunk).await.map_err(|_| Error::Closed)?;
        }
        if let Some(link) = link {
            return Ok(Link::File(link));
        }
    }
}

/// A full chunk, or what is left of the input.
async fn next_chunk(input: &mut (impl AsyncRead + Unpin), shape: Shape) -> Result<Bytes, Error> {
    let mut chunk = Vec::with_capacity(shape.chunk_bytes).limit(shape.chunk_bytes);
    while input.read_buf(&mut chunk).await.map_err(|cause| Error::Input(Arc::new(cause)))? > 0 {}
    let mut chunk = chunk.into_inner();
    chunk.shrink_to_fit();
    Ok(chunk.into())
}
