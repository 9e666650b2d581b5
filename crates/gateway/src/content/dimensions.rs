//! The width and height of an image, from the few blocks of its file that have them.

use std::collections::HashMap;
use std::io::{self, BufRead, Read, Seek, SeekFrom};

use futures_util::TryStreamExt;
use imagesize::ImageSize;
use quick_cache::sync::Cache;
use sectionstore_client::{Error, FileLink, Reader};

use super::media;

const BLOCK_BYTES: u64 = 16 * 1024;
/// A JPEG may have a megabyte of profiles and previews before its size, which are skipped 64 KiB at a time.
const MOST_BLOCKS: usize = 32;
/// The orientation is among the first fields. Crafted fields take memory by the square of this.
const EXIF_BYTES: u64 = 1024;
/// These take about 20 MiB.
const KEPT: usize = 1 << 17;

/// A media type, a width and a height.
type Size = (&'static str, usize, usize);

/// Those of the images that were lately asked about.
pub(super) struct Sizes(Cache<(FileLink, Option<&'static str>), Option<Size>>);

impl Sizes {
    pub fn new() -> Self {
        Self(Cache::new(KEPT))
    }

    /// None if `file`, whose name may give a type, is no image of a known kind.
    pub async fn of(
        &self,
        reader: &Reader,
        file: &FileLink,
        named: Option<&'static str>,
    ) -> Result<Option<Size>, Error> {
        self.0.get_or_insert_async(&(file.clone(), named), measure(reader, file, named)).await
    }
}

/// The library reads without waiting, so it starts again for each block that it turns out to need.
async fn measure(
    reader: &Reader,
    file: &FileLink,
    named: Option<&'static str>,
) -> Result<Option<Size>, Error> {
    let mut blocks = Blocks { wanted: Some(0), len: file.bytes(), ..Blocks::default() };
    while let Some(start) = blocks.wanted.take().filter(|_| blocks.fetched.len() < MOST_BLOCKS) {
        let pieces = reader.read(file, start..file.bytes().min(start.saturating_add(BLOCK_BYTES)));
        blocks.fetched.insert(start, pieces.map_ok(Vec::from).try_concat().await?);
        blocks.at = 0;
        let first = &blocks.fetched[&0];
        let mime = media::kind(named, first);
        let size = match mime {
            "image/svg+xml" => drawing(first),
            "image/jp2" => jpeg_2000(first),
            // The library takes the oldest header's two short numbers for one.
            "image/bmp" if let Some(&[12, 0, 0, 0, a, b, c, d]) = first.get(14..22) => {
                Some((u16::from_le_bytes([a, b]).into(), u16::from_le_bytes([c, d]).into()))
            }
            _ if mime.starts_with("image/") => {
                stored(mime, &mut blocks).map(|it| as_shown(mime, &mut blocks, it))
            }
            _ => return Ok(None),
        };
        if let (Some((width @ 1.., height @ 1..)), None) = (size, blocks.wanted) {
            return Ok(Some((mime, width, height)));
        }
    }
    Ok(None)
}

fn stored(mime: &str, file: &mut Blocks) -> Option<ImageSize> {
    let size = imagesize::reader_size(&mut *file).ok();
    if size.is_some() || mime != "image/jpeg" || file.wanted.is_some() {
        return size;
    }
    // That library takes fill bytes for a marker. This one skips no profile or preview, and so reads more.
    file.at = 0;
    let mut decoder = jpeg_decoder::Decoder::new(file);
    decoder.read_info().ok()?;
    decoder.info().map(|it| ImageSize { width: it.width.into(), height: it.height.into() })
}

fn as_shown(
    mime: &str,
    file: &mut Blocks,
    ImageSize { width, height }: ImageSize,
) -> (usize, usize) {
    match mime {
        // A camera that is held upright saves its picture lying, and browsers turn that.
        "image/jpeg" | "image/png" if matches!(orientation(mime, file), Some(5..=8)) => {
            (height, width)
        }
        // Its height is negative if its rows run downwards.
        "image/bmp" => (width, (height as i32).unsigned_abs() as usize),
        _ => (width, height),
    }
}

/// The library would read a file without Exif data to its end, so it gets only that data.
fn orientation(mime: &str, file: &mut Blocks) -> Option<u32> {
    let (mut at, mut head) = (if mime == "image/png" { 8 } else { 2 }, [0; 10]);
    file.at = loop {
        file.at = at;
        file.read_exact(&mut head).ok()?;
        at += match (mime, head) {
            ("image/png", [_, _, _, _, b'e', b'X', b'I', b'f', ..]) => break at + 8,
            ("image/png", [_, _, _, _, b'I', b'D', b'A', b'T', ..]) => return None,
            ("image/png", [a, b, c, d, ..]) => 12 + u64::from(u32::from_be_bytes([a, b, c, d])),
            (_, [0xff, 0xe1, _, _, b'E', b'x', b'i', b'f', 0, 0]) => break at + 10,
            (_, [0xff, 0xff, ..]) => 1,
            (_, [0xff, 0xdb..=0xfe, a, b, ..]) => 2 + u64::from(u16::from_be_bytes([a, b])),
            _ => return None,
        };
    };
    // The fields may lie anywhere in the data. The library gets them right after their header.
    let mut header = [0; 8];
    file.read_exact(&mut header).ok()?;
    let (mut data, offset) = (header[..4].to_vec(), *header.last_chunk()?);
    let (offset, next) = match header[0] {
        b'I' => (u32::from_le_bytes(offset), 8_u32.to_le_bytes()),
        _ => (u32::from_be_bytes(offset), 8_u32.to_be_bytes()),
    };
    data.extend(next);
    file.at += u64::from(offset.checked_sub(8)?);
    file.take(EXIF_BYTES).read_to_end(&mut data).ok()?;
    let read = exif::Reader::new().continue_on_error(true).read_raw(data);
    let read = read.or_else(|cause| cause.distill_partial_result(drop)).ok()?;
    read.get_field(exif::Tag::Orientation, exif::In::PRIMARY)?.value.get_uint(0)
}

/// Its header box begins with the height and the width.
fn jpeg_2000(start: &[u8]) -> Option<(usize, usize)> {
    let at = start.windows(4).position(|name| name == b"ihdr")?;
    let number = |at| Some(u32::from_be_bytes(*start.get(at..)?.first_chunk()?) as usize);
    number(at + 8).zip(number(at + 4))
}

/// An SVG's size in pixels, or else that of its `viewBox`, or else what browsers give it.
fn drawing(start: &[u8]) -> Option<(usize, usize)> {
    let top = media::drawing(start)?;
    let get = |name: &str| str::from_utf8(top.attributes.get(name.as_bytes())?).ok();
    let number = |text: &str| {
        let digits = text.trim_end_matches(|c: char| c.is_ascii_alphabetic());
        let per_inch = match &text[digits.len()..] {
            "" | "px" => 96.0,
            "mm" => 25.4,
            "cm" => 2.54,
            "in" => 1.0,
            "pt" => 72.0,
            "pc" => 6.0,
            _ => return None,
        };
        Some((digits.parse::<f64>().ok()? * (96.0 / per_inch)).ceil() as usize)
    };
    let stated = get("width").and_then(number).zip(get("height").and_then(number));
    let mut view = get("viewbox").unwrap_or_default().split([' ', ',']).filter_map(number);
    Some(stated.or(view.nth(2).zip(view.next())).unwrap_or((300, 150)))
}

/// A file of which only some blocks are at hand.
#[derive(Default)]
struct Blocks {
    fetched: HashMap<u64, Vec<u8>>,
    len: u64,
    at: u64,
    /// The start of the first block that a read has missed.
    wanted: Option<u64>,
}

impl BufRead for Blocks {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        let start = self.at - self.at % BLOCK_BYTES;
        let Some(block) = self.fetched.get(&start) else {
            self.wanted = self.wanted.or((self.at < self.len).then_some(start));
            return Ok(&[]);
        };
        Ok(block.get((self.at - start) as usize..).unwrap_or_default())
    }

    fn consume(&mut self, count: usize) {
        self.at += count as u64;
    }
}

impl Read for Blocks {
    /// It goes on into the next block, as the library takes a short read for the end of the file.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len()
            && let count @ 1.. = self.fill_buf()?.read(&mut buffer[filled..])?
        {
            self.consume(count);
            filled += count;
        }
        Ok(filled)
    }
}

impl Seek for Blocks {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.at = match to {
            SeekFrom::Start(at) => at,
            SeekFrom::End(by) => self.len.saturating_add_signed(by),
            SeekFrom::Current(by) => self.at.saturating_add_signed(by),
        };
        Ok(self.at)
    }
}
