//! The bytes of a file on their way to one reader.
//!
//! A download owns one block, which it fetches, and the piece of it that waits for the socket. That
//! is all that a slow reader needs, so thousands of them fit. Whatever else it reads ahead is
//! borrowed from the [`Budget`], and can be dropped and fetched again: a lack of memory costs a
//! download speed, and never its connection.
//!
//! It reads as far ahead as its reader has lately shown to be worthwhile, like TCP's slow start. But
//! a typical record should take one round trip, so a reader is presumed fast while there is room.
//!
//! Each chunk comes from a few homes, so a large file is fast only if many chunks are under way at once.
//! A reader who has proved fast gets that, but only from memory and a network that have little else to do.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, MaybeDone, maybe_done};
use sectionstore_client::{Error, FileLink, Link, Span};
use sectionstore_protocol::Address;
use tokio::time::timeout;

use super::body::{PIECE_BYTES, Pieces};
use crate::admission::Visit;
use crate::budget::{Budget, Loan};
use crate::deny::Admitted;

/// What a slow reader's file is fetched in: 0.6 s at 0.9 Mbit/s. Blocks start at multiples of this,
/// so that readers of one record share them in the cache.
const BLOCK_BYTES: u64 = 64 * 1024;
/// The most that is read ahead for any reader: all of a typical record.
pub(crate) const WINDOW_BYTES: u64 = 4 << 20;
/// A window that has grown to this shows a fast reader. A slow one's socket takes less at the start.
const PROOF_BYTES: u64 = 512 * 1024;
/// The window grows by this many bytes for each that the reader takes.
const GROWTH: u64 = 2;
/// The window shrinks by a factor of e while the reader keeps us waiting this long. So it settles
/// at what the reader takes in half a second. Waiting for the network does not count, so a slow
/// network widens it.
const DECAY: Duration = Duration::from_millis(250);
/// The most that is read ahead for a fast reader of a large file.
const FAR_BYTES: u64 = 32 << 20;
/// Reading far ahead is limited to this many times what the reader has taken so far, which bounds
/// the waste if the reader leaves.
const FAR_GROWTH: u64 = 16;
/// Reading far ahead is also limited to what the reader takes in this time.
const FAR_TIME: Duration = Duration::from_millis(500);

pub(crate) struct Download {
    admitted: Admitted,
    budget: Arc<Budget>,
    file: FileLink,
    /// What has been asked for.
    range: Range<u64>,
    /// Where the next piece starts.
    at: u64,
    /// The next chunks, the first of which had `at` when they were looked up.
    spans: Vec<Span>,
    /// They follow each other without a gap, and the first has `at`.
    fetches: VecDeque<RangeFetch>,
    /// The chunk that the last piece came from.
    last: Option<Address>,
    window_bytes: u64,
    /// For how long the reader has kept us waiting, in all.
    waited: Duration,
    /// How long the network may give nothing, within the first [`WINDOW_BYTES`].
    patience: Option<Duration>,
}

struct RangeFetch {
    span: Span,
    range: Range<u64>,
    bytes: MaybeDone<BoxFuture<'static, Result<Bytes, Error>>>,
    /// None for the download's own block.
    loan: Option<Loan>,
    /// What [`Download::waited`] was when it began.
    began: Duration,
}

impl Download {
    pub fn new(admitted: Admitted, budget: Arc<Budget>, file: FileLink, range: Range<u64>) -> Self {
        Self {
            window_bytes: WINDOW_BYTES,
            at: range.start,
            spans: Vec::new(),
            last: None,
            fetches: VecDeque::new(),
            waited: Duration::ZERO,
            patience: None,
            admitted,
            budget,
            file,
            range,
        }
    }

    /// Makes it fail if the network stalls for so long near its start, where a reader loses little by asking again.
    /// A network that is only slow must not end it, as the next try would be no faster.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience: Some(patience), ..self }
    }

    /// For a piece that has waited since it was taken.
    pub async fn is_last_piece_still_served(&mut self) -> Result<bool, Error> {
        for chunk in Link::File(self.file.clone()).top().iter().copied().chain(self.last) {
            match self.admitted.until_served(chunk).await {
                Err(Error::TakenDown(_)) => return Ok(false),
                verdict => verdict?,
            }
        }
        Ok(true)
    }

    /// Starts fetches until the window is full, or no more memory can be borrowed.
    fn read_ahead(&mut self) {
        while let Some(fetch) = self.next_fetch() {
            self.fetches.push_back(fetch);
        }
    }

    fn first_span(&self, range: &Range<u64>) -> Option<Span> {
        self.spans.iter().find(|span| !span.part_of(range).is_empty()).copied()
    }

    fn next_fetch(&self) -> Option<RangeFetch> {
        let start = self.fetches.back().map_or(self.at, |last| last.range.end);
        let rest = start..self.range.end;
        let span = self.first_span(&rest).filter(|it| self.admitted.may_fetch(it.address))?;
        let chunk = start..rest.end.min(span.offset + span.bytes);
        let to_next_block = BLOCK_BYTES - start % BLOCK_BYTES;
        let block = start..chunk.end.min(start.saturating_add(to_next_block));
        let held: u64 = self.fetches.iter().map(|fetch| cost(&fetch.range)).sum();
        let borrow = |range, limit| {
            let fits = held == 0 || held + cost(range) <= limit;
            // The window alone would not do, as it may only be presumed.
            let earned =
                self.window_bytes.min(GROWTH * (self.at - self.range.start).min(WINDOW_BYTES));
            fits.then(|| self.budget.lend(cost(range), earned >= PROOF_BYTES)).flatten()
        };
        // A chunk that was begun in blocks goes on so, as nobody else would ask for that very rest.
        let is_fresh = start == span.offset || start == self.range.start;
        // A chunk may be larger than the window.
        let is_fast = self.window_bytes >= cost(&chunk).min(WINDOW_BYTES);
        if is_fresh && is_fast && chunk != block {
            // The next chunk must be on its way while this one is sent.
            let near = borrow(&chunk, WINDOW_BYTES.min(2 * self.window_bytes));
            let is_within_far = held + cost(&chunk) <= self.far_bytes();
            match near.or_else(|| is_within_far.then(|| self.budget.lend_far(cost(&chunk)))?) {
                Some(loan) => return Some(self.fetch(span, chunk, Some(loan))),
                None if held == 0 => {}
                None => return None,
            }
        }
        let loan = if held == 0 { None } else { Some(borrow(&block, self.window_bytes)?) };
        Some(self.fetch(span, block, loan))
    }

    /// How far beyond the window it is worth reading, if at all.
    fn far_bytes(&self) -> u64 {
        let taken = self.at - self.range.start;
        if taken < PROOF_BYTES || self.window_bytes < WINDOW_BYTES / 2 {
            return 0;
        }
        let by_speed = taken as f64 * FAR_TIME.div_duration_f64(self.waited);
        FAR_BYTES.min(taken.saturating_mul(FAR_GROWTH)).min(by_speed as u64)
    }

    fn fetch(&self, span: Span, range: Range<u64>, loan: Option<Loan>) -> RangeFetch {
        let (reader, wanted) = (self.admitted.reader.clone(), range.clone());
        let mut bytes = maybe_done(async move { reader.data(&span, &wanted).await }.boxed());
        // The first poll starts the cache's task, which then needs no more.
        let opens_by_blocks = loan.is_none() && range.start == self.range.start;
        let stands_for =
            if opens_by_blocks { WINDOW_BYTES.min(self.range.end - range.start) } else { 0 };
        Visit::opening(stands_for as usize, || (&mut bytes).now_or_never());
        RangeFetch { span, range, bytes, loan, began: self.waited }
    }

    async fn next_piece(&mut self) -> Result<Option<Bytes>, Error> {
        self.read_ahead();
        while self.fetches.is_empty() {
            let rest = self.at..self.range.end;
            if self.first_span(&rest).is_none() {
                for top in Link::File(self.file.clone()).top() {
                    self.admitted.until_served(*top).await?;
                }
                self.spans = self.admitted.reader.spans(&self.file, rest.clone()).await?;
            }
            let Some(span) = self.first_span(&rest) else { return Ok(None) };
            self.admitted.until_served(span.address).await?;
            self.read_ahead();
        }
        if self.at == self.range.start {
            // A reader is presumed fast only for as much as could be borrowed at the start.
            self.window_bytes =
                self.fetches.iter().filter(|f| f.loan.is_some()).map(|f| cost(&f.range)).sum();
        }
        let Some(first) = self.fetches.front_mut() else { return Ok(None) };
        (&mut first.bytes).await;
        // It may have been read ahead before a takedown.
        self.admitted.until_served(first.span.address).await?;
        self.last = Some(first.span.address);
        let fetched = std::pin::Pin::new(&mut first.bytes).output_mut().expect("it has ended");
        let rest = fetched.clone()?.slice((self.at - first.range.start) as usize..);
        let piece = rest.slice(..rest.len().min(PIECE_BYTES));
        // A stalled socket must not keep alive what we go on to drop, and so gets a copy of that.
        let stays = first.loan.is_none() && piece.len() < rest.len();
        let piece = if stays { piece } else { Bytes::copy_from_slice(&piece) };
        self.at += piece.len() as u64;
        self.window_bytes = WINDOW_BYTES.min(self.window_bytes + GROWTH * PIECE_BYTES as u64);
        if self.at == first.range.end {
            self.fetches.pop_front();
            self.read_ahead();
        }
        Ok(Some(piece))
    }
}

/// What a fetch counts as. A small one still costs a call.
fn cost(range: &Range<u64>) -> u64 {
    (range.end - range.start).max(BLOCK_BYTES)
}

impl Pieces for Download {
    async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        let Some(patience) = self.patience.filter(|_| self.at - self.range.start < WINDOW_BYTES)
        else {
            return self.next_piece().await;
        };
        timeout(patience, self.next_piece()).await.unwrap_or_else(|_| {
            let awaited = self.fetches.front().map(|fetch| fetch.span.address);
            let top = Link::File(self.file.clone()).top().first().copied();
            Err(awaited.or(top).map_or(Error::Closed, Error::Unavailable))
        })
    }

    fn note_wait(&mut self, wait: Duration) {
        self.waited += wait;
        let kept = (-wait.div_duration_f64(DECAY)).exp();
        self.window_bytes = (self.window_bytes as f64 * kept) as u64;
        let oldest = self.fetches.iter().find(|fetch| fetch.loan.is_some());
        if oldest.is_some_and(|fetch| self.budget.wants_back(self.waited - fetch.began)) {
            self.fetches.clear();
        }
    }
}
