//! Reading files and folders from a source of verified chunks.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream, FuturesUnordered};
use futures_util::{StreamExt, TryStreamExt};
use quick_cache::sync::Cache;
use sectionstore_protocol::Address;
use sectionstore_protocol::client::TrafficLeft;
use sectionstore_protocol::wire::Class;
use tokio_util::task::AbortOnDropHandle;

use crate::file::{Shape, Span};
use crate::folder::{Page, Run};
use crate::manifest::{self, Manifest};
use crate::sheets::KeptVolumes;
use crate::tree::{Below, Bounds, Branch};
use crate::window::Window;
use crate::{Error, FileLink, Flaw, FolderEntry, FolderLink, Link};

/// Fills 1 Gbit/s when a chunk takes half a second, as it may from a few busy homes.
const WINDOW_BYTES: usize = 64 << 20;
/// The files and manifests that a walk works on at once. Each may hold a file open, and some
/// systems allow a process only 256.
pub(crate) const WALK_WIDTH: usize = 128;

/// So many pages that have yet to be visited take about 12 MiB.
const LONG_BACKLOG: usize = 100_000;

/// The most that [`Reader::spans`] gives. They take 7 KiB, and cover 128 MiB as a rule.
const SPANS_AT_ONCE: usize = 128;

/// All of a manifest, and a byte more.
pub(crate) const MANIFEST_RANGE: Range<u32> = 0..manifest::MAX_BYTES as u32 + 1;

/// Where a [`Reader`] gets chunks: a [`Client`](crate::Client), or a cache in front of one.
pub trait ChunkSource: Send + Sync {
    /// The network's chunk size.
    fn chunk_bytes(&self) -> usize;

    /// A whole chunk or a range of it, verified against `address`. A range gives fewer bytes than
    /// were asked for only if the chunk ends sooner. `len` is how many the caller expects, or 0 if it
    /// cannot tell; only the speed depends on it.
    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>>;

    /// A chunk that is named as a manifest, or enough of it to show that it is too long for one.
    fn read_manifest(&self, address: Address) -> BoxFuture<'_, Result<Bytes, Error>> {
        self.read(address, Some(MANIFEST_RANGE), 0)
    }

    /// [`Self::read`] for one `class` of a gateway's readers. The nodes' allowances put people first.
    fn read_as(
        &self,
        _class: Class,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        self.read(address, range, len)
    }

    /// The same for [`Self::read_manifest`].
    fn read_manifest_as(
        &self,
        _class: Class,
        address: Address,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        self.read_manifest(address)
    }

    /// What the nodes' allowances have left for those reads. It asks nobody.
    fn traffic_left(&self) -> TrafficLeft {
        TrafficLeft::default()
    }

    /// How long replies have lately waited for this machine's own link or processor. Asking for more
    /// at once would only add to that. None if it cannot tell.
    fn delay(&self) -> Option<std::time::Duration> {
        None
    }

    /// The part of that which is known to be for want of processor time. It is remembered for a few seconds.
    fn lag(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    /// The chunks that it gives although no node has them yet.
    fn unsaved(&self) -> Vec<Bytes> {
        Vec::new()
    }

    /// What is taken down now. A file with such a chunk does not count as fetched, although it is on the disk already.
    fn taken_down(&self) -> BoxFuture<'_, Result<IsTakenDown, Error>> {
        Box::pin(async { Ok(Arc::new(|_: &Address| false) as IsTakenDown) })
    }
}

/// Says whether a chunk is withdrawn or purged.
pub type IsTakenDown = Arc<dyn Fn(&Address) -> bool + Send + Sync>;

/// Turns links into files and folders.
#[derive(Clone)]
pub struct Reader {
    pub(crate) source: Arc<dyn ChunkSource>,
    window_bytes: usize,
    shared_window: Option<Arc<Window>>,
    decoded: Option<Arc<Cache<Run, Arc<Page>>>>,
    pub(crate) volumes: Option<Arc<KeptVolumes>>,
}

impl Reader {
    /// A reader of the chunks in `source`.
    pub fn new(source: Arc<dyn ChunkSource>) -> Self {
        Self {
            source,
            window_bytes: WINDOW_BYTES,
            shared_window: None,
            decoded: None,
            volumes: None,
        }
    }

    /// Keeps so many `pages` of folders decoded, for a reader that resolves many paths. A full one takes about
    /// 100 KiB. The source is still asked for each page, so a filter has its say each time.
    #[must_use]
    pub fn with_decoded_pages(self, pages: usize) -> Self {
        Self { decoded: Some(Arc::new(Cache::new(pages))), ..self }
    }

    /// Sets the most that each transfer asks for ahead, which bounds its memory. The default is
    /// 64 MiB, and one chunk always fits.
    #[must_use]
    pub fn with_window(self, window_bytes: usize) -> Self {
        Self { window_bytes, ..self }
    }

    /// Makes all its [reads](Self::read) one transfer, so that many at once do not crowd each other out of a slow link.
    #[must_use]
    pub fn with_shared_window(self) -> Self {
        Self { shared_window: Some(Arc::new(self.window())), ..self }
    }

    /// Makes it fail with the error of `check` where it would read a chunk that does not pass.
    #[must_use]
    pub fn with_filter(
        self,
        check: impl Fn(Address) -> Result<(), Error> + Send + Sync + 'static,
    ) -> Self {
        Self { source: Arc::new(Filtered(self.source, check)), ..self }
    }

    /// The bytes of `file` that lie in `range`, in order. Only those and the manifests above them
    /// are fetched. Stop at the first error.
    pub fn read(
        &self,
        file: &FileLink,
        range: Range<u64>,
    ) -> BoxStream<'static, Result<Bytes, Error>> {
        let reader = self.clone();
        let window = self.shared_window.clone().unwrap_or_else(|| Arc::new(self.window()));
        let ahead = window.most_chunks();
        self.data_spans(file, range.clone())
            .map(move |span| {
                let (reader, range, window) = (reader.clone(), range.clone(), window.clone());
                async move {
                    let span = span?;
                    let is_shared = reader.shared_window.is_some();
                    let fetch = async move {
                        window.admit(span.bytes).await.carry(reader.data(&span, &range)).await
                    };
                    // A read that nobody polls just now must not keep the window from the others.
                    match is_shared {
                        true => AbortOnDropHandle::new(tokio::spawn(fetch))
                            .await
                            .or(Err(Error::Closed))?,
                        false => fetch.await,
                    }
                }
            })
            .buffered(ahead)
            .boxed()
    }

    /// The first few chunks of `range`, for a caller that paces its own reads with [`Self::data`].
    /// This fetches one manifest for each level of the file's tree. There are none if no byte of the
    /// file lies in `range`.
    pub async fn spans(&self, file: &FileLink, range: Range<u64>) -> Result<Vec<Span>, Error> {
        let mut row = self.shape().top(file)?;
        loop {
            let wanted = row.iter().filter(|span| !span.part_of(&range).is_empty());
            let wanted = Vec::from_iter(wanted.take(SPANS_AT_ONCE).copied());
            match wanted.first().filter(|span| !span.is_data()) {
                Some(span) => row = self.children(span).await?,
                None => return Ok(wanted),
            }
        }
    }

    /// Checks that the chunks of `range` which the link itself names exist, by reading a byte of one
    /// after the other. Anyone can make up such a link, and a read would search for them all at once.
    pub async fn probe(&self, file: &FileLink, range: Range<u64>) -> Result<(), Error> {
        for span in self.shape().top(file)?.iter().filter(|span| span.is_data()) {
            let part = span.part_of(&range);
            if !part.is_empty() {
                let at = span.offset + part.start;
                self.data(span, &(at..at + 1)).await?;
            }
        }
        Ok(())
    }

    /// The entries of `folder`, in the order of their names. Pages are fetched as they are needed.
    /// A page that cannot be read gives an error, and the later pages follow.
    pub fn list(&self, folder: &FolderLink) -> BoxStream<'static, Result<FolderEntry, Error>> {
        self.list_after(folder, "")
    }

    /// The same, but only those whose names come after `name`. Earlier pages are not fetched.
    pub fn list_after(
        &self,
        folder: &FolderLink,
        name: &str,
    ) -> BoxStream<'static, Result<FolderEntry, Error>> {
        let start = (self.clone(), name.to_owned(), vec![Run::whole(*folder)]);
        let pages = stream::unfold(start, |(reader, name, mut stack)| async move {
            let run = stack.pop()?;
            let entries = reader.page(&run).await.map(|page| {
                let mut entries = Vec::new();
                match page {
                    Page::Index(runs) => {
                        stack.extend(runs.into_iter().rev().filter(|run| run.goes_beyond(&name)));
                    }
                    Page::Entries(found) => entries = found,
                }
                entries.retain(|entry| entry.name > name);
                stream::iter(entries).map(Ok)
            });
            Some((entries, (reader, name, stack)))
        });
        pages.try_flatten().boxed()
    }

    /// The entries of `folder` in no order, a page at a time, of which `width` are fetched at once.
    pub fn list_unordered(
        &self,
        folder: FolderLink,
        width: usize,
    ) -> BoxStream<'_, Result<Vec<FolderEntry>, Error>> {
        let (mut backlog, mut running) = (vec![Run::whole(folder)], FuturesUnordered::new());
        let next = move |cx: &mut Context| {
            while running.len() < width
                && let Some(run) = backlog.pop()
            {
                running.push(async move { self.page(&run).await });
            }
            running.poll_next_unpin(cx).map_ok(|page| match page {
                Page::Entries(entries) => entries,
                Page::Index(runs) => {
                    backlog.extend(runs);
                    Vec::new()
                }
            })
        };
        stream::poll_fn(next).boxed()
    }

    /// The link of `path` under `link`. Names are separated by `/`; no names give `link` itself.
    /// A name may have any [spelling](crate::spelling).
    pub async fn resolve(&self, link: &Link, path: &str) -> Result<Link, Error> {
        let mut link = link.clone();
        for name in path.split('/').filter(|name| !name.is_empty()) {
            let found = match link {
                Link::Folder(folder) => self.find(folder, name).await?.map(|entry| entry.link),
                Link::File(_) => None,
            };
            link = found.ok_or_else(|| Error::NoSuchPath(path.to_owned()))?;
        }
        Ok(link)
    }

    /// The address of every chunk under `link`, manifests too. Only the manifests are fetched.
    pub async fn chunks(&self, link: &Link) -> Result<BTreeSet<Address>, Error> {
        self.explore(link, usize::MAX).await
    }

    /// The same, but stops at `most`.
    pub async fn explore(&self, link: &Link, most: usize) -> Result<BTreeSet<Address>, Error> {
        self.explore_past(link, most, |_| false).await
    }

    /// The same, but goes on past a manifest that cannot be read, if it `passes` that error.
    pub async fn explore_past(
        &self,
        link: &Link,
        most: usize,
        passes: fn(&Error) -> bool,
    ) -> Result<BTreeSet<Address>, Error> {
        let (shape, mut chunks) = (self.shape(), BTreeSet::new());
        let open = |branch| async move { self.open(&branch).await?.branches(shape) };
        let tops = Branch::top(shape, link)?;
        Bounds::default().collect(tops, (&mut chunks, most), passes, open).await?;
        Ok(chunks)
    }

    /// Reads every page of `folder` and of the folders in it, for a source that keeps them. It gives each
    /// page's outcome, and goes on after a failure. Those nearest the top come first, `width` at a time.
    /// If it goes beyond the bounds of a walk, it ends with [`Error::TooVast`].
    pub fn visit_folders<'a>(
        &'a self,
        folder: FolderLink,
        width: impl Fn() -> usize + Send + 'a,
    ) -> BoxStream<'a, Result<(), Error>> {
        let (bounds, mut running) = (Bounds::default(), FuturesUnordered::new());
        let mut backlog = VecDeque::from([Run::whole(folder)]);
        bounds.meet(&Branch::Run(Run::whole(folder)));
        let next = move |cx: &mut Context| {
            while running.len() < width() {
                // Going deep first keeps the backlog from growing further.
                let is_long = backlog.len() > LONG_BACKLOG;
                let run = if is_long { backlog.pop_back() } else { backlog.pop_front() };
                let Some(run) = run else { break };
                running.push(async move { (self.page(&run).await, run) });
            }
            Poll::Ready(ready!(running.poll_next_unpin(cx)).map(|(page, run)| {
                if let Err(spent) = bounds.opened(&Branch::Run(run), &page) {
                    running.clear();
                    backlog.clear();
                    return Err(spent);
                }
                let runs = page?.runs().into_iter();
                backlog.extend(runs.filter(|run| bounds.meet(&Branch::Run(run.clone()))));
                Ok(())
            }))
        };
        stream::poll_fn(next).boxed()
    }

    /// The chunks that are named on the way to the byte at `offset`, by the link or by a manifest that
    /// a read from there must fetch anyway. For a file of up to 1,000 chunks, that is all of them.
    pub async fn chunks_around(&self, file: &FileLink, offset: u64) -> Result<Vec<Address>, Error> {
        let (mut row, mut chunks) = (self.shape().top(file)?, Vec::new());
        loop {
            chunks.extend(row.iter().map(|span| span.address));
            match row.iter().rfind(|span| span.offset <= offset).filter(|span| !span.is_data()) {
                Some(span) => row = self.children(span).await?,
                None => return Ok(chunks),
            }
        }
    }

    /// What lies below `branch`, which must not be data.
    pub(crate) async fn open(&self, branch: &Branch) -> Result<Below, Error> {
        self.manifest(branch.address(), |manifest| branch.open(self.shape(), manifest)).await
    }

    pub(crate) fn window(&self) -> Window {
        Window::new(self.window_bytes, self.source.chunk_bytes())
    }

    /// The network's chunk size.
    pub fn chunk_bytes(&self) -> usize {
        self.source.chunk_bytes()
    }

    pub(crate) fn shape(&self) -> Shape {
        Shape { chunk_bytes: self.source.chunk_bytes() }
    }

    /// The chunks of the file's own bytes that overlap `range`, in order.
    pub(crate) fn data_spans(
        &self,
        file: &FileLink,
        range: Range<u64>,
    ) -> BoxStream<'static, Result<Span, Error>> {
        let stack = match self.shape().top(file) {
            Ok(top) => top.into_iter().rev().collect::<Vec<_>>(),
            Err(error) => return stream::iter([Err(error)]).boxed(),
        };
        stream::try_unfold((self.clone(), range, stack), |(reader, range, mut stack)| async move {
            while let Some(span) = stack.pop() {
                if span.part_of(&range).is_empty() {
                    continue;
                }
                if span.is_data() {
                    return Ok(Some((span, (reader, range, stack))));
                }
                stack.extend(reader.children(&span).await?.into_iter().rev());
            }
            Ok(None)
        })
        .boxed()
    }

    /// The part of the file's `range` that lies in a data chunk.
    pub async fn data(&self, span: &Span, range: &Range<u64>) -> Result<Bytes, Error> {
        let part = span.part_of(range);
        let chunk_bytes = self.source.chunk_bytes() as u64;
        // A link can lie about the length. Asking for a whole chunk could then bring far more bytes
        // than expected, but a range brings no more than was asked for. So a short chunk is read as
        // a range, with one byte more to show where it ends.
        let is_whole = part == (0..span.bytes) && span.bytes > chunk_bytes / 2;
        let end = part.end + u64::from(part.end == span.bytes && span.bytes < chunk_bytes);
        let slice = (!is_whole).then_some(part.start as u32..end as u32);
        let len = (part.end - part.start) as u32;
        let bytes = self.source.read(span.address, slice, len).await?;
        let sound = bytes.len() == len as usize;
        sound.then_some(bytes).ok_or(Error::Flawed(span.address, Flaw::Size))
    }

    pub(crate) async fn page(&self, run: &Run) -> Result<Page, Error> {
        self.manifest(run.link.page, |manifest| run.open(manifest)).await
    }

    /// The same, for a caller that wants only a few entries.
    pub(crate) async fn shared_page(&self, run: &Run) -> Result<Arc<Page>, Error> {
        if let Some(page) = self.decoded.as_ref().and_then(|decoded| decoded.get(run)) {
            return self.source.read_manifest(run.link.page).await.map(|_| page);
        }
        let page = Arc::new(self.page(run).await?);
        self.decoded.iter().for_each(|decoded| decoded.insert(run.clone(), page.clone()));
        Ok(page)
    }

    async fn children(&self, span: &Span) -> Result<Vec<Span>, Error> {
        self.manifest(span.address, |manifest| self.shape().children(span, manifest)).await
    }

    pub(crate) async fn manifest<T>(
        &self,
        address: Address,
        check: impl FnOnce(Manifest) -> Result<T, Flaw>,
    ) -> Result<T, Error> {
        let chunk = self.source.read_manifest(address).await?;
        Manifest::decode(&chunk).and_then(check).map_err(|flaw| Error::Flawed(address, flaw))
    }
}

/// A source that gives only the chunks that pass a check.
struct Filtered<F>(Arc<dyn ChunkSource>, F);

impl<F: Fn(Address) -> Result<(), Error> + Send + Sync> ChunkSource for Filtered<F> {
    fn chunk_bytes(&self) -> usize {
        self.0.chunk_bytes()
    }

    fn unsaved(&self) -> Vec<Bytes> {
        self.0.unsaved()
    }

    fn taken_down(&self) -> BoxFuture<'_, Result<IsTakenDown, Error>> {
        self.0.taken_down()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        match self.1(address) {
            Ok(()) => self.0.read(address, range, len),
            Err(refusal) => Box::pin(async { Err(refusal) }),
        }
    }

    fn read_manifest(&self, address: Address) -> BoxFuture<'_, Result<Bytes, Error>> {
        match self.1(address) {
            Ok(()) => self.0.read_manifest(address),
            Err(refusal) => Box::pin(async { Err(refusal) }),
        }
    }
}

/// Does `jobs`, and all the jobs that they give, several at once. The newest go first, so that the
/// backlog grows with a tree's depth and not with its size.
pub(crate) async fn walk<J, F: Future<Output = Result<Vec<J>, Error>>>(
    mut jobs: Vec<J>,
    mut work: impl FnMut(J) -> F,
) -> Result<(), Error> {
    let mut running = FuturesUnordered::new();
    loop {
        while running.len() < WALK_WIDTH
            && let Some(job) = jobs.pop()
        {
            running.push(work(job));
        }
        let Some(found) = running.try_next().await? else { return Ok(()) };
        jobs.extend(found.into_iter().rev());
    }
}
