//! The tree of a file.
//!
//! A file is cut into chunks of the network's size, and their addresses are the bottom row. While
//! a row has more than [`TOP_ROW`] addresses it is packed into manifests, whose addresses are the
//! next row. The top row goes in the link. So a file of one chunk is that chunk, an empty file has
//! none, and a record of a few chunks is read in one round trip.
//!
//! The shape follows from the file's length alone. A reader works out what each chunk must
//! cover, and refuses one that differs.

use std::ops::Range;

use bytes::Bytes;
use sectionstore_protocol::Address;

use crate::manifest::{Emit, Manifest};
use crate::{Error, FileLink, Flaw};

/// Covers a typical record at the default chunk size, and keeps a link under 255 characters.
const TOP_ROW: usize = 4;

/// The shape of files in one network.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shape {
    pub chunk_bytes: usize,
}

/// A chunk of a file's tree, and the bytes of the file that it covers.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    /// The chunk's own.
    pub address: Address,
    /// Where in the file they start.
    pub offset: u64,
    /// How many they are.
    pub bytes: u64,
    /// The rows below it.
    pub height: u32,
}

impl Span {
    /// Whether it is a chunk of the file's own bytes, and not a manifest.
    pub(crate) fn is_data(&self) -> bool {
        self.height == 0
    }

    /// The part of `range` that it covers, counted from its own start. It may be empty.
    pub fn part_of(&self, range: &Range<u64>) -> Range<u64> {
        let within = |at: u64| at.saturating_sub(self.offset).min(self.bytes);
        within(range.start)..within(range.end)
    }
}

impl Shape {
    /// The top row of `file`.
    pub fn top(self, file: &FileLink) -> Result<Vec<Span>, Error> {
        let mut height = 0;
        while file.bytes.div_ceil(self.reach(height)) > TOP_ROW as u64 {
            height += 1;
        }
        self.row(0, file.bytes, height, &file.top).ok_or(Error::Foreign)
    }

    /// The spans under `span`, whose chunk is `manifest`.
    pub fn children(self, span: &Span, manifest: Manifest) -> Result<Vec<Span>, Flaw> {
        let Manifest::File { bytes, children } = manifest else { return Err(Flaw::Malformed) };
        let row = self.row(span.offset, span.bytes, span.height - 1, &children);
        row.filter(|_| bytes == span.bytes).ok_or(Flaw::Size)
    }

    fn row(self, start: u64, bytes: u64, height: u32, row: &[Address]) -> Option<Vec<Span>> {
        let reach = self.reach(height);
        let span = |(address, index): (&Address, u64)| {
            let before = index * reach;
            let bytes = reach.min(bytes - before);
            Span { address: *address, offset: start + before, bytes, height }
        };
        (row.len() as u64 == bytes.div_ceil(reach)).then(|| row.iter().zip(0..).map(span).collect())
    }

    /// The bytes under a full span of this height.
    fn reach(self, height: u32) -> u64 {
        (self.fanout() as u64).saturating_pow(height).saturating_mul(self.chunk_bytes as u64)
    }

    fn fanout(self) -> usize {
        Manifest::room(self.chunk_bytes) / size_of::<Address>()
    }
}

/// Builds a file's tree as its chunks arrive, holding only the unfinished manifest of each row.
pub(crate) struct Builder {
    shape: Shape,
    /// From the bottom up.
    rows: Vec<Row>,
}

#[derive(Default)]
struct Row {
    bytes: u64,
    addresses: Vec<Address>,
}

impl Builder {
    pub fn new(shape: Shape) -> Self {
        Self { shape, rows: vec![Row::default()] }
    }

    /// Adds the next chunk. Only the last may be short, and none may be empty.
    pub fn push(&mut self, chunk: Bytes, emit: Emit) -> Result<(), Error> {
        let bytes = chunk.len() as u64;
        self.add(0, emit(chunk)?, bytes, emit)
    }

    /// Packs what is left. The builder is of no use afterwards.
    pub fn finish(&mut self, emit: Emit) -> Result<FileLink, Error> {
        let mut height = 0;
        while height + 1 < self.rows.len() || self.rows[height].addresses.len() > TOP_ROW {
            if !self.rows[height].addresses.is_empty() {
                self.pack(height, emit)?;
            }
            height += 1;
        }
        let Row { bytes, addresses: top } = std::mem::take(&mut self.rows[height]);
        Ok(FileLink { bytes, top })
    }

    /// Adds a chunk that has been emitted already, to the row at `height`.
    pub fn add(
        &mut self,
        height: usize,
        child: Address,
        bytes: u64,
        emit: Emit,
    ) -> Result<(), Error> {
        if height == self.rows.len() {
            self.rows.push(Row::default());
        }
        let row = &mut self.rows[height];
        row.bytes += bytes;
        row.addresses.push(child);
        if row.addresses.len() == self.shape.fanout() { self.pack(height, emit) } else { Ok(()) }
    }

    fn pack(&mut self, height: usize, emit: Emit) -> Result<(), Error> {
        let Row { bytes, addresses: children } = std::mem::take(&mut self.rows[height]);
        let address = emit(Manifest::File { bytes, children }.encode())?;
        self.add(height + 1, address, bytes, emit)
    }
}
