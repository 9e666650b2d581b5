//! The directories of a TIFF, each of which describes one picture.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};

use sectionstore_client::sheets::MOST_SHEETS;

use super::probe::{Picture, Profile};

const SUBFILE_TYPE: u64 = 254;
const OLD_SUBFILE_TYPE: u64 = 255;
const WIDTH: u64 = 256;
const HEIGHT: u64 = 257;
const BITS: u64 = 258;
const COMPRESSION: u64 = 259;
const PHOTOMETRIC: u64 = 262;
const ORIENTATION: u64 = 274;
const SAMPLES: u64 = 277;
const MAX_SAMPLE: u64 = 281;
const X_RESOLUTION: u64 = 282;
const Y_RESOLUTION: u64 = 283;
const TILE_WIDTH: u64 = 322;
const SUB_IFDS: u64 = 330;
const EXTRA_SAMPLES: u64 = 338;
const SAMPLE_FORMAT: u64 = 339;
const ICC_PROFILE: u64 = 34675;
/// A fax's pixels are twice as high as wide. Beyond this ratio a resolution is a slip.
const MOST_STRETCH: f64 = 4.5;
/// The two resolutions of a scanner differ by less.
const LEAST_STRETCH: f64 = 1.02;

/// Each tag's type, count, and the place of its values.
type Directory = HashMap<u64, (u64, u64, u64)>;

pub struct Tiff<'a> {
    file: BufReader<&'a File>,
    is_big_endian: bool,
    /// The bytes of an offset.
    wide: usize,
    next: u64,
    visited: HashSet<u64>,
}

impl<'a> Tiff<'a> {
    pub fn open(file: &'a File) -> io::Result<Self> {
        let (mut file, mut start) = (BufReader::new(file), [0; 4]);
        file.read_exact(&mut start)?;
        let wide = if start.contains(&43) { 8 } else { 4 };
        let mut tiff =
            Self { file, is_big_endian: start[0] == b'M', wide, next: 0, visited: HashSet::new() };
        tiff.go(wide as u64)?;
        tiff.next = tiff.number(wide)?;
        Ok(tiff)
    }

    fn go(&mut self, place: u64) -> io::Result<()> {
        self.file.seek(SeekFrom::Start(place)).map(drop)
    }

    fn number(&mut self, width: usize) -> io::Result<u64> {
        let mut bytes = [0; 8];
        self.file.read_exact(&mut bytes[..width])?;
        if self.is_big_endian {
            bytes[..width].reverse();
        }
        Ok(u64::from_le_bytes(bytes))
    }

    fn directory(&mut self) -> io::Result<Option<Directory>> {
        if self.next == 0 || !self.visited.insert(self.next) {
            return Ok(None);
        }
        let (wide, counter, mut tags) =
            (self.wide, if self.wide == 8 { 8 } else { 2 }, Directory::new());
        self.go(self.next)?;
        let mut end = self.next + counter as u64;
        for _ in 0..self.number(counter)? {
            let (tag, kind, count) = (self.number(2)?, self.number(2)?, self.number(wide)?);
            let (offset, bytes) = (self.number(wide)?, count.saturating_mul(width_of(kind) as u64));
            end += 4 + 2 * wide as u64;
            tags.insert(
                tag,
                (kind, count, if bytes > wide as u64 { offset } else { end - wide as u64 }),
            );
        }
        self.next = self.number(wide)?;
        Ok(Some(tags))
    }

    /// The first of a tag's values.
    fn value(&mut self, tags: &Directory, tag: u64) -> io::Result<Option<u64>> {
        let Some((kind, 1.., place)) = tags.get(&tag).copied() else { return Ok(None) };
        self.go(place)?;
        self.number(width_of(kind)).map(Some)
    }

    fn resolution(&mut self, tags: &Directory, tag: u64) -> Option<f64> {
        let (5, 1.., place) = *tags.get(&tag)? else { return None };
        // One that cannot be read is only faulty metadata.
        self.go(place).ok()?;
        Some(self.number(4).ok()? as f64 / self.number(4).ok()? as f64)
    }

    /// The places of the pictures that are pages, and not previews, masks or a pyramid's levels.
    pub fn pages(mut self) -> io::Result<Vec<u32>> {
        let (mut pages, mut last) = (Vec::new(), None::<[u64; 2]>);
        while pages.len() <= MOST_SHEETS
            && let Some(tags) = self.directory()?
        {
            let mut value = |tag| self.value(&tags, tag).map(Option::unwrap_or_default);
            let size = [value(WIDTH)?, value(HEIGHT)?];
            let is_half = |of: [u64; 2]| (0..2).all(|it| size[it].abs_diff(of[it] / 2) <= 1);
            let is_a_level =
                last.replace(size).is_some_and(is_half) && tags.contains_key(&TILE_WIDTH);
            if value(SUBFILE_TYPE)? & 0b101 == 0 && value(OLD_SUBFILE_TYPE)? != 2 && !is_a_level {
                pages.push(self.visited.len() as u32 - 1);
            }
        }
        Ok(pages)
    }

    /// It fails if libvips would give the picture at this `place` wrong colours.
    pub fn picture(mut self, place: u32) -> io::Result<Picture> {
        let mut tags = Directory::new();
        for _ in 0..=place {
            tags = self.directory()?.ok_or_else(|| io::Error::other("it has no such page"))?;
        }
        let mut value = |tag, default| self.value(&tags, tag).map(|it| it.unwrap_or(default));
        let (photometric, bits) = (value(PHOTOMETRIC, 1)?, value(BITS, 1)?);
        let colours = match photometric {
            0 | 1 => 1,
            5 => 4,
            _ => 3,
        };
        let odd = match (value(SAMPLE_FORMAT, 1)?, bits) {
            (3, _) if colours == 1 => Some("grey in floating point"),
            (2, _) if photometric != 8 => Some("signed samples"),
            (1, 32..) => Some("samples of over 16 bits"),
            (1, 9..16) => Some("samples of between 8 and 16 bits"),
            (1, 16) if (256..32768).contains(&value(MAX_SAMPLE, 0)?) => {
                Some("samples that leave bits unused")
            }
            _ if photometric == 6 && !matches!(value(COMPRESSION, 1)?, 6 | 7) => {
                Some("plain YCbCr")
            }
            _ => None,
        };
        if let Some(odd) = odd {
            return Err(io::Error::other(format!("it has {odd}, so put a JPEG of it beside it")));
        }
        // Only the first further channel can be a transparency, and then it says so.
        let bands = match value(EXTRA_SAMPLES, 1)? {
            0 => Some(colours),
            _ => (value(SAMPLES, 1)? > colours + 1).then_some(colours + 1),
        };
        let (width, height) = (value(WIDTH, 1)? as f64, value(HEIGHT, 1)? as f64);
        let is_turned = (5..=8).contains(&value(ORIENTATION, 1)?);
        let [x, y] = [X_RESOLUTION, Y_RESOLUTION].map(|it| self.resolution(&tags, it));
        let stretch = x.zip(y).map(|(x, y)| x / y);
        let shape = stretch.filter(|it| (LEAST_STRETCH..MOST_STRETCH).contains(&it.max(1.0 / it)));
        let shape = shape.map(|it| [width * (1.0 / it).max(1.0), height * it.max(1.0)]);
        Ok(Picture {
            has_several: place > 0 || self.next != 0 || tags.contains_key(&SUB_IFDS),
            profile: tags.contains_key(&ICC_PROFILE).then_some(Profile::Embedded),
            bands,
            gain: None,
            shape: shape.map(|[x, y]| if is_turned { [y, x] } else { [x, y] }),
        })
    }
}

/// The bytes of one value of this type.
fn width_of(kind: u64) -> usize {
    match kind {
        3 | 8 => 2,
        4 | 9 | 11 | 13 => 4,
        5 | 10 | 12 | 16.. => 8,
        _ => 1,
    }
}
