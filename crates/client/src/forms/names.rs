//! What the name of a file or folder says: which record it is, and which form of that record.

use crate::spelling;

/// Extensions that archives use, and that may have no media type.
const ARCHIVAL: &str = "alto dng dpx ead hocr j2k marc md5 mets mods sha1 sha256 sha512 tei xmp";
/// Words for the text of a scan.
const TEXTS: &str = "alto fulltext hocr ocr text texts transcript transcripts txt xml";
/// Words for an image that is too small to read.
const THUMBNAILS: &str = "preview previews thumb thumbnail thumbnails thumbs tn";
/// The other words that say which form a file is, and nothing about which record.
const OTHER_FORMS: &str = "access default derivative derivatives download image images img jp2 jpeg jpegs jpg jpgs \
    large master masters max media medium min orig original originals p page pages pdf pdfs png preservation scan \
    scans small tif tiff tiffs tifs web webp";

pub(super) fn is_among(words: &str, word: &str) -> bool {
    words.split(' ').any(|it| it.eq_ignore_ascii_case(word))
}

/// Whether `name` has the extension of an image.
pub fn is_image(name: &str) -> bool {
    let Some((_, end)) = name.rsplit_once('.') else { return false };
    let mime = mime_guess::from_ext(end).first_raw();
    mime.is_some_and(|it| it.starts_with("image/")) || is_among("dpx j2k", end)
}

/// A name's stem, and its extension with the dot. The ends of `scan.017` and `Letter to J.Smith` are none.
/// It may have two parts, as in `7.alto.xml` and `7.tif.jpg`.
pub fn split(name: &str) -> (&str, &str) {
    let is_extension = |end: &str| {
        end.starts_with(|c: char| c.is_ascii_alphabetic())
            && (!mime_guess::from_ext(end).is_empty() || is_among(ARCHIVAL, end))
    };
    let dot = |name: &str| name.rfind('.').filter(|at| *at > 0 && is_extension(&name[at + 1..]));
    let Some(last) = dot(name) else { return (name, "") };
    let is_part = |at: &usize| {
        let end = &name[at + 1..last];
        is_image(&name[..last]) || is_among(ARCHIVAL, end) || end.eq_ignore_ascii_case("pdf")
    };
    name.split_at(dot(&name[..last]).filter(is_part).unwrap_or(last))
}

/// A file's stem or a folder's name, taken apart. `0007_access` and `Page 7` have the same words, and `ocr` has none.
#[derive(Clone, Default)]
pub(super) struct Title {
    /// In lower case, without the words for forms, and with numbers apart and without leading zeros.
    pub words: Vec<String>,
    pub names_a_form: bool,
    pub names_a_text: bool,
    pub names_a_thumbnail: bool,
}

impl Title {
    pub fn of(name: &str) -> Self {
        let (mut title, name) = (Self::default(), spelling::canonical(name).to_lowercase());
        for mut word in name.split(|c: char| !c.is_alphanumeric()) {
            let unit = word.trim_start_matches(|c: char| c.is_ascii_digit());
            if is_among("dpi ppi px", unit) || word == "jp2" {
                title.names_a_form = true;
                continue;
            }
            while !word.is_empty() {
                let end = word.find(|c: char| c.is_ascii_digit() != is_number(word));
                let (part, rest) = word.split_at(end.unwrap_or(word.len()));
                title.add(part);
                word = rest;
            }
        }
        title
    }

    fn add(&mut self, word: &str) {
        if is_number(word) {
            return self.words.push(without_zeros(word).into());
        }
        let [text, thumbnail, other] =
            [TEXTS, THUMBNAILS, OTHER_FORMS].map(|it| is_among(it, word));
        self.names_a_text |= text;
        self.names_a_thumbnail |= thumbnail;
        match text || thumbnail || other {
            true => self.names_a_form = true,
            false => self.words.push(word.into()),
        }
    }

    /// Whether it is the name of a folder such as `ocr` or `access images`.
    pub fn names_only_a_form(&self) -> bool {
        self.names_a_form && self.words.is_empty()
    }

    /// The last first.
    pub fn numbers(&self) -> impl Iterator<Item = &String> {
        self.words.iter().rev().filter(|it| is_number(it))
    }

    /// The words up to the last number, which `7_m` and `7_a` have in common.
    pub fn up_to_number(&self) -> &[String] {
        let last = self.words.iter().rposition(|it| is_number(it));
        &self.words[..last.map_or(self.words.len(), |at| at + 1)]
    }

    /// What the sheets of one volume have in common: the words, with `#` for each number.
    pub fn pattern(&self) -> String {
        Vec::from_iter(self.words.iter().map(|it| if is_number(it) { "#" } else { it })).join(" ")
    }
}

pub(super) fn is_number(word: &str) -> bool {
    word.starts_with(|c: char| c.is_ascii_digit())
}

pub(super) fn without_zeros(number: &str) -> &str {
    &number[number.len() - number.trim_start_matches('0').len().max(1)..]
}
