//! What a file's first bytes say. Starting `vipsheader` for this would add a quarter to the time of a scan.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use sectionstore_client::sheets::MOST_SHEETS;

use super::tools::Tools;
use crate::Facts;
use crate::names::{Kind, extension};

/// In all formats but TIFF a colour profile comes before the picture, after no more than a preview.
const HEAD_BYTES: u64 = 256 << 10;
const SUBFILE_TYPE: u64 = 254;
const OLD_SUBFILE_TYPE: u64 = 255;
const SUB_IFDS: u64 = 330;
const ICC_PROFILE: u64 = 34675;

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
    let counted = |count: usize| (Vec::from_iter(0..count.min(MOST_SHEETS + 1) as u32), [false; 2]);
    let found = match (Kind::of(path), format(&mut file)?) {
        (Kind::Text, _) if is_called("txt") => Ok(counted(text_pages(file)?.len())),
        (Kind::Pdf, _) => tools.count_pages(place).map(counted),
        (Kind::Picture | Kind::Scan, Format::Tiff) => tiff(&file).map_err(|why| match why.kind() {
            io::ErrorKind::UnexpectedEof => io::Error::other("it is cut short"),
            _ => why,
        }),
        (Kind::Picture | Kind::Scan, Format::Jpeg2000 | Format::Web | Format::Avif) => {
            let mut head = Vec::new();
            file.take(HEAD_BYTES).read_to_end(&mut head)?;
            // A profile's own signature, and the chunk in which PNG compresses one.
            let has_profile =
                [b"acsp", b"iCCP"].iter().any(|it| memchr::memmem::find(&head, *it).is_some());
            Ok((vec![0], [has_profile, false]))
        }
        (Kind::Picture | Kind::Scan, _) if !is_called("svg") => {
            Err(io::Error::other("it is no picture"))
        }
        _ => Ok(counted(1)),
    };
    let [has_profile, has_several] = found.as_ref().map_or([false; 2], |it| it.1);
    let pages = found.map_err(|why| why.to_string()).and_then(|(pages, _)| match pages.len() {
        0 => Err("it has no pages".into()),
        1..=MOST_SHEETS => Ok(pages),
        _ => Err(format!("it has over {MOST_SHEETS} pages")),
    });
    Ok(Facts { hash, pages, has_profile, has_several })
}

/// Tesseract and poppler part pages by form feeds, and may put one at the end.
pub fn text_pages(file: File) -> io::Result<Vec<Vec<u8>>> {
    let mut text = Vec::new();
    file.take(super::MOST_BYTES as u64).read_to_end(&mut text)?;
    let text = text.strip_suffix(b"\x0c").unwrap_or(&text);
    Ok(text.split(|it| *it == 0x0c).take(MOST_SHEETS + 1).map(Vec::from).collect())
}

/// The places of the pictures that are pages, and not previews, masks or a pyramid's levels. Also whether any has a
/// profile, and whether there are several.
fn tiff(file: &File) -> io::Result<(Vec<u32>, [bool; 2])> {
    let (mut file, mut start) = (BufReader::new(file), [0; 4]);
    file.read_exact(&mut start)?;
    let number = |file: &mut BufReader<&File>, width: usize| {
        let mut bytes = [0; 8];
        file.read_exact(&mut bytes[..width])?;
        if start[0] == b'M' {
            bytes[..width].reverse();
        }
        io::Result::Ok(u64::from_le_bytes(bytes))
    };
    let (wide, counter) = if start.contains(&43) { (8, 8) } else { (4, 2) };
    file.seek(SeekFrom::Start(wide as u64))?;
    let (mut next, mut visited) = (number(&mut file, wide)?, HashSet::new());
    let (mut pages, mut has_profile, mut has_levels) = (Vec::new(), false, false);
    while next != 0 && pages.len() <= MOST_SHEETS && visited.insert(next) {
        file.seek(SeekFrom::Start(next))?;
        let mut is_page = true;
        for _ in 0..number(&mut file, counter)? {
            let (tag, is_short) = (number(&mut file, 2)?, number(&mut file, 2)? == 3);
            let width = if is_short { 2 } else { 4 };
            file.seek_relative(wide as i64)?;
            let value = number(&mut file, width)?;
            file.seek_relative((wide - width) as i64)?;
            is_page &= !(tag == SUBFILE_TYPE && value & 0b101 != 0
                || tag == OLD_SUBFILE_TYPE && value == 2);
            has_profile |= tag == ICC_PROFILE;
            has_levels |= tag == SUB_IFDS;
        }
        pages.extend(is_page.then_some(visited.len() as u32 - 1));
        next = number(&mut file, wide)?;
    }
    Ok((pages, [has_profile, has_levels || visited.len() > 1]))
}
