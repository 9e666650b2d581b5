//! What a file's first bytes say. Starting `vipsheader` for this would add a quarter to the time of a scan.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::Path;

use sectionstore_client::sheets::MOST_SHEETS;

use super::tiff::Tiff;
use super::tools::Tools;
use crate::Facts;
use crate::names::{Kind, extension};

/// In all formats but TIFF a colour profile comes before the picture, after no more than a preview.
const HEAD_BYTES: u64 = 256 << 10;
/// JPEG 2000 has its profile uncompressed, and one for a scanner may have large tables.
const JP2_HEAD_BYTES: u64 = 4 << 20;

/// What must be done to a picture, beyond what libvips does by itself.
#[derive(Default)]
pub struct Picture {
    /// Whether its file has others, if only a preview.
    pub has_several: bool,
    /// Its colours then need converting, as outputs carry none.
    pub profile: Option<Profile>,
    /// How many of its channels are colours or transparency, unless all are.
    pub bands: Option<u64>,
    /// What makes its brightest value white.
    pub gain: Option<f64>,
    /// Its upright width and height in square pixels, unless it has those.
    pub shape: Option<[f64; 2]>,
}

pub enum Profile {
    Embedded,
    /// libvips does not find that of a JPEG 2000.
    Unread(Vec<u8>),
}

/// By content, as libvips goes by that too. It would hand other content to loaders that open further files.
#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    Tiff,
    Jpeg2000,
    /// JPEG, PNG, GIF or WebP.
    Web,
    Avif,
    Other,
}

pub fn format(file: &mut File) -> io::Result<Format> {
    let mut head = Vec::new();
    file.take(12).read_to_end(&mut head)?;
    file.rewind()?;
    Ok(match &head[..] {
        [b'I', b'I', 42 | 43, 0, ..] | [b'M', b'M', 0, 42 | 43, ..] => Format::Tiff,
        [0, 0, 0, 12, b'j', b'P', ..] | [0xff, 0x4f, 0xff, 0x51, ..] => Format::Jpeg2000,
        [0xff, 0xd8, 0xff, ..] | [0x89, b'P', b'N', b'G', ..] | [b'G', b'I', b'F', b'8', ..] => {
            Format::Web
        }
        [b'R', b'I', b'F', b'F', .., b'W', b'E', b'B', b'P'] => Format::Web,
        [_, _, _, _, b'f', b't', b'y', b'p', b'a', b'v', b'i', b'f'] => Format::Avif,
        _ => Format::Other,
    })
}

pub fn facts(place: &Path, mut file: File, hash: String, tools: &Tools) -> io::Result<Facts> {
    let path = &*place.file_name().unwrap_or_default().to_string_lossy();
    let is_called = |end: &str| extension(path).eq_ignore_ascii_case(end);
    let counted = |count: usize| Vec::from_iter(0..count.min(MOST_SHEETS + 1) as u32);
    let found = match (Kind::of(path), format(&mut file)?) {
        (Kind::Text, _) if is_called("txt") => Ok(counted(text_pages(file)?.len())),
        (Kind::Pdf, _) => tools.count_pages(place).map(counted),
        (Kind::Picture | Kind::Scan, Format::Tiff) => {
            Tiff::open(&file).and_then(Tiff::pages).map_err(|why| match why.kind() {
                io::ErrorKind::UnexpectedEof => io::Error::other("it is cut short"),
                _ => why,
            })
        }
        (Kind::Picture | Kind::Scan, Format::Other) if !is_called("svg") => {
            Err(io::Error::other("it is no picture"))
        }
        _ => Ok(counted(1)),
    };
    let pages = found.map_err(|why| why.to_string()).and_then(|pages| match pages.len() {
        0 => Err("it has no pages".into()),
        1..=MOST_SHEETS => Ok(pages),
        _ => Err(format!("it has over {MOST_SHEETS} pages")),
    });
    Ok(Facts { hash, pages })
}

/// Of the one at this `place` in a `file` of that `format`, which is left at its start.
pub fn picture(file: &mut File, format: Format, place: u32) -> io::Result<Picture> {
    let (mut head, find) = (Vec::new(), memchr::memmem::find);
    let picture = match format {
        Format::Tiff => Tiff::open(file)?.picture(place)?,
        Format::Jpeg2000 => {
            file.take(JP2_HEAD_BYTES).read_to_end(&mut head)?;
            let head = &head[..find(&head, b"jp2c").unwrap_or(0)];
            let content = |name: &[u8]| {
                let at = find(head, name)?;
                let size = u32::from_be_bytes(*head[..at].last_chunk()?) as usize;
                head.get(at + 4..at.checked_add(size)? - 4)
            };
            let profile = content(b"colr").filter(|it| matches!(it, [2 | 3, _, _, ..]));
            // libvips only shifts fewer than eight bits up.
            let bits = content(b"ihdr").and_then(|it| it.get(10)).filter(|it| **it < 7);
            Picture {
                profile: profile.map(|it| Profile::Unread(it[3..].into())),
                gain: bits.map(|it| 255.0 / f64::from(256 - (128 >> it))),
                ..Picture::default()
            }
        }
        Format::Web | Format::Avif => {
            file.take(HEAD_BYTES).read_to_end(&mut head)?;
            // A profile's own signature, and the chunk in which PNG compresses one.
            let has_profile = [b"acsp", b"iCCP"].iter().any(|it| find(&head, *it).is_some());
            Picture { profile: has_profile.then_some(Profile::Embedded), ..Picture::default() }
        }
        Format::Other => return Err(io::Error::other("it is no picture")),
    };
    file.rewind().map(|()| picture)
}

/// Tesseract and poppler part pages by form feeds, and may put one at the end.
pub fn text_pages(file: File) -> io::Result<Vec<Vec<u8>>> {
    let mut text = Vec::new();
    file.take(super::MOST_BYTES as u64).read_to_end(&mut text)?;
    // Only the first page of UTF-16 would have its byte order mark. Other encodings stay as they are.
    if let Some((encoding, _)) = encoding_rs::Encoding::for_bom(&text) {
        text = encoding.decode(&text).0.into_owned().into();
    }
    let text = text.strip_suffix(b"\x0c").unwrap_or(&text);
    Ok(text.split(|it| *it == 0x0c).take(MOST_SHEETS + 1).map(Vec::from).collect())
}
