//! The bytes of a ZIP whose files are stored as they are, by PKWARE's APPNOTE 6.3.
//!
//! Libraries keep a ZIP's directory in memory until its end. That can be 300 MB for each reader, and how much is
//! known only once it has begun. Here the directory waits in a temporary file.

use std::io;

use bytes::{BufMut, Bytes, BytesMut};
use crc_fast::{CrcAlgorithm, Digest};

use super::later::Later;
use crate::content::body::PIECE_BYTES;

/// A number from here on is given in a ZIP64 field.
const LARGE: u64 = u32::MAX as u64;
/// The checksum follows the data, and the name is in UTF-8.
const FLAGS: (u16, u16) = (1 << 3, 1 << 11);
/// 1980-01-01, as records have no dates.
const DATE: u16 = 1 << 5 | 1;
/// On Unix, by version 4.5.
const MADE_BY: u16 = 3 << 8 | 45;
/// Tools look for a directory in about the last 64 KiB.
const FAILURE_BYTES: usize = 128 << 10;
const FAILURE: &[u8] = b"\nThis ZIP is not whole, as its download has failed.";

#[derive(Default)]
pub(super) struct Writer {
    unsent: BytesMut,
    sent_bytes: u64,
    open: Option<(Entry, Box<Digest>)>,
    directory: Later,
    entries: u64,
    has_ended: bool,
}

struct Entry {
    name: String,
    bytes: u64,
    offset: u64,
    checksum: u32,
}

impl Entry {
    /// Puts the fields that an entry's header and its row in the directory share, which end with two lengths.
    /// Gives the ZIP64 field, which has those of its sizes and its `offset` that are large.
    fn put_shared(&self, to: &mut BytesMut, offset: u64) -> BytesMut {
        let large = [self.bytes, self.bytes, offset].into_iter().filter(|it| *it >= LARGE);
        let (large, mut field) = (Vec::from_iter(large), BytesMut::new());
        if !large.is_empty() {
            field.put_u16_le(1);
            field.put_u16_le(8 * large.len() as u16);
            large.iter().for_each(|number| field.put_u64_le(*number));
        }
        let needs = if self.bytes.max(self.offset) >= LARGE { 45 } else { 20 };
        let flags = if self.bytes > 0 { FLAGS.0 | FLAGS.1 } else { FLAGS.1 };
        [needs, flags, 0, 0, DATE].into_iter().for_each(|it| to.put_u16_le(it));
        let size = self.bytes.min(LARGE) as u32;
        [self.checksum, size, size].into_iter().for_each(|it| to.put_u32_le(it));
        [self.name.len(), field.len()].into_iter().for_each(|it| to.put_u16_le(it as u16));
        field
    }
}

impl Writer {
    /// Begins a file of so many `bytes`, or a folder if `name` ends with a slash.
    pub async fn begin(&mut self, name: String, bytes: u64) -> io::Result<()> {
        self.close().await?;
        u16::try_from(name.len()).map_err(|_| io::ErrorKind::InvalidFilename)?;
        let entry = Entry { name, bytes, offset: self.offset(), checksum: 0 };
        self.unsent.put_slice(b"PK\x03\x04");
        let field = entry.put_shared(&mut self.unsent, 0);
        self.unsent.put_slice(&[entry.name.as_bytes(), &field].concat());
        self.open = Some((entry, Digest::new(CrcAlgorithm::Crc32IsoHdlc).into()));
        Ok(())
    }

    pub fn write(&mut self, bytes: &[u8]) {
        self.open.as_mut().expect("a file has been begun").1.update(bytes);
        self.unsent.put_slice(bytes);
    }

    async fn close(&mut self) -> io::Result<()> {
        let Some((entry, sum)) = self.open.take() else { return Ok(()) };
        let entry = Entry { checksum: sum.finalize() as u32, ..entry };
        if entry.bytes > 0 {
            self.unsent.put_slice(b"PK\x07\x08");
            self.unsent.put_u32_le(entry.checksum);
            let width = if entry.bytes >= LARGE { 8 } else { 4 };
            (0..2).for_each(|_| self.unsent.put_uint_le(entry.bytes, width));
        }
        let row = &mut BytesMut::new();
        row.put_slice(b"PK\x01\x02");
        row.put_u16_le(MADE_BY);
        let field = entry.put_shared(row, entry.offset);
        row.put_bytes(0, 6);
        row.put_u32_le(if entry.name.ends_with('/') { 0o40755 << 16 } else { 0o100644 << 16 });
        row.put_u32_le(entry.offset.min(LARGE) as u32);
        row.put_slice(&[entry.name.as_bytes(), &field].concat());
        self.entries += 1;
        self.directory.push(row).await
    }

    pub async fn end(&mut self) -> io::Result<()> {
        self.close().await?;
        let (count, bytes, offset) = (self.entries, self.directory.len(), self.offset());
        let end = &mut BytesMut::new();
        if count >= u16::MAX.into() || bytes.max(offset) >= LARGE {
            end.put_slice(b"PK\x06\x06");
            end.put_u64_le(44);
            [MADE_BY, 45].into_iter().for_each(|it| end.put_u16_le(it));
            [0, count, count, bytes, offset].into_iter().for_each(|it| end.put_u64_le(it));
            end.put_slice(b"PK\x06\x07\0\0\0\0");
            end.put_u64_le(offset + bytes);
            end.put_u32_le(1);
        }
        end.put_slice(b"PK\x05\x06\0\0\0\0");
        (0..2).for_each(|_| end.put_u16_le(count.try_into().unwrap_or(u16::MAX)));
        [bytes, offset].into_iter().for_each(|it| end.put_u32_le(it.min(LARGE) as u32));
        end.put_u16_le(0);
        self.directory.push(end).await?;
        self.has_ended = true;
        Ok(())
    }

    /// Ends it without a directory. If its last file is itself a ZIP, that one's must not pass for it.
    pub fn fail(&mut self) {
        let unsent = FAILURE.repeat(FAILURE_BYTES / FAILURE.len())[..].into();
        *self = Self { unsent, has_ended: true, sent_bytes: self.sent_bytes, ..Self::default() };
    }

    pub fn has_sent(&self) -> bool {
        self.sent_bytes > 0
    }

    /// Whether more must be written before [`Self::take`] is called.
    pub fn is_waiting(&self) -> bool {
        self.unsent.is_empty() && !self.has_ended
    }

    pub fn has_a_piece(&self) -> bool {
        self.unsent.len() >= PIECE_BYTES
    }

    /// The next piece, or none at the end.
    pub async fn take(&mut self) -> io::Result<Option<Bytes>> {
        if self.unsent.is_empty() && self.has_ended {
            self.unsent.put_slice(&self.directory.take().await?);
        }
        let piece = self.unsent.split_to(self.unsent.len().min(PIECE_BYTES));
        self.sent_bytes += piece.len() as u64;
        Ok((!piece.is_empty()).then(|| piece.freeze()))
    }

    fn offset(&self) -> u64 {
        self.sent_bytes + self.unsent.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Seek, SeekFrom, Write};

    use super::*;

    #[tokio::test]
    async fn another_library_reads_a_file_of_over_4_gib_and_70_000_files_after_it() {
        let (mut writer, mut file) = (Writer::default(), tempfile::tempfile().unwrap());
        let (zeros, count) = ([0; PIECE_BYTES], 1 + (4 << 30) / PIECE_BYTES as u64);
        writer.begin("film".into(), count * PIECE_BYTES as u64).await.unwrap();
        file.write_all(&writer.take().await.unwrap().unwrap()).unwrap();
        for _ in 0..count {
            writer.write(&zeros);
            let hole = writer.take().await.unwrap().unwrap().len();
            file.seek(SeekFrom::Current(hole as i64)).unwrap();
        }
        for nth in 0..70_000_u32 {
            writer.begin(format!("ü/{nth}"), 4).await.unwrap();
            writer.write(&nth.to_le_bytes());
        }
        writer.end().await.unwrap();
        while let Some(piece) = writer.take().await.unwrap() {
            file.write_all(&piece).unwrap();
        }
        let (mut zip, mut last) = (zip::ZipArchive::new(file).unwrap(), Vec::new());
        assert_eq!(zip.by_name("film").unwrap().size(), count * PIECE_BYTES as u64);
        zip.by_name("ü/69999").unwrap().read_to_end(&mut last).unwrap();
        assert_eq!((zip.len(), last), (70_001, 69_999_u32.to_le_bytes().into()));
    }
}
