//! What a path says: what kind of file it is, which sheet, and which form of that sheet.

use std::collections::BTreeSet;

use sectionstore_client::spelling;

/// What a file's extension says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    /// A film or recording that browsers play.
    Playable,
    /// A picture that browsers show.
    Picture,
    /// A picture that they do not, and of which we make a JPEG.
    Scan,
    /// A picture that neither they nor we can read.
    Raw,
    /// A film or recording that they do not play.
    Unplayable,
    Pdf,
    Text,
    /// Such as a checksum.
    Unknown,
}

/// Within a kind, the better extension comes first.
const KINDS: [(Kind, &str); 7] = [
    (Kind::Playable, "mp4 m4v webm ogv mp3 m4a ogg oga opus flac wav"),
    (Kind::Picture, "jpg jpeg png webp gif avif svg"),
    (Kind::Scan, "tif tiff jp2 j2k jpf jpx"),
    (Kind::Raw, "dng cr2 cr3 nef arw iiq psd bmp heic heif jxl djvu"),
    (Kind::Unplayable, "mkv mov mxf avi dv mpg mpeg wmv aif aiff"),
    (Kind::Pdf, "pdf"),
    (Kind::Text, "txt alto xml hocr html xhtml vtt srt"),
];

impl Kind {
    pub fn of(path: &str) -> Self {
        ranked(path).0
    }

    /// Whether such a file can be a sheet by itself. A PDF can, too, where there are no others.
    pub fn is_sheet(self) -> bool {
        self < Self::Pdf
    }
}

/// The kind, and the extension's place within it.
pub fn ranked(path: &str) -> (Kind, usize) {
    let end = extension(path);
    let found = KINDS.iter().find_map(|(kind, ends)| {
        Some((*kind, ends.split(' ').position(|it| it.eq_ignore_ascii_case(end))?))
    });
    found.unwrap_or((Kind::Unknown, 0))
}

/// What a word in a name says of a form. The first that applies counts, and is also the best image to show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Hint {
    Access,
    Plain,
    Master,
    Small,
    Text,
    Thumbnail,
}

const HINTS: [(Hint, &str); 6] = [
    (Hint::Access, "access default derivative derivatives medium service web"),
    (
        Hint::Plain,
        "download image images img jp2 jpeg jpegs jpg jpgs large max media p page pages pdf pdfs png \
         presentation scan scans tif tiff tiffs tifs webp",
    ),
    (Hint::Master, "dng master masters orig original originals preservation raw"),
    (Hint::Small, "min small"),
    (
        Hint::Text,
        "alto fulltext hocr ocr pagexml text texts transcript transcription transcriptions transcripts txt xml",
    ),
    (Hint::Thumbnail, "preview previews thumb thumbnail thumbnails thumbs tn"),
];
/// Words for forms that the names of series have too.
const ORDINARY: [&str; 7] = ["large", "max", "medium", "p", "page", "pages", "service"];
/// Numbers are padded to this many digits, so that keys sort as people expect.
const DIGITS: usize = 20;

/// A stem or some folders' names, taken apart. `0007_access` and `Page 7` have one key, and that of `ocr` is empty.
#[derive(Clone, Debug, Default)]
pub struct Words {
    /// The words that name no form, in lower case.
    pub key: String,
    /// None if no word names a form.
    pub hint: Option<Hint>,
}

impl Words {
    pub fn of(name: &str) -> Self {
        let (mut kept, mut hints) = (Vec::new(), Vec::new());
        let hint = |word: &str| HINTS.iter().find(|(_, it)| it.split(' ').any(|it| it == word));
        let name = spelling::canonical(name).to_lowercase();
        for mut word in name.split(|c: char| !c.is_alphanumeric()) {
            while !word.is_empty() {
                let end = word.find(|c: char| c.is_ascii_digit() != is_number(word));
                let end = end.filter(|_| word != "jp2").unwrap_or(word.len());
                match (&word[..end], hint(&word[..end])) {
                    (_, Some((hint, _))) => hints.push(*hint),
                    (part, _) if is_number(part) => {
                        kept.push(format!("{:0>DIGITS$}", part.trim_start_matches('0')));
                    }
                    (part, _) => kept.push(part.to_owned()),
                }
                word = &word[end..];
            }
        }
        Self { key: kept.join(" "), hint: strongest(hints) }
    }

    /// Such as `ocr`, or `access images`.
    pub fn is_only_a_form(&self) -> bool {
        self.key.is_empty() && self.hint.is_some()
    }

    pub fn last_number(&self) -> Option<&str> {
        self.key.rsplit(' ').find(|it| is_number(it))
    }

    /// What the sheets of one series have in common: the words, with `#` for each number.
    pub fn pattern(&self) -> String {
        Vec::from_iter(self.key.split(' ').map(|it| if is_number(it) { "#" } else { it })).join(" ")
    }
}

/// Whether folders whose names differ only in words for forms hold different records all the same, as `Maps` and
/// `Large maps` do. Each name comes with the extensions of the scans in that folder.
pub fn are_apart(folders: &[(&str, BTreeSet<String>)]) -> bool {
    let is_prose = |name: &str| name.contains(' ');
    let has_an_ordinary_word = |name: &str| {
        is_prose(name) && name.split(' ').any(|it| ORDINARY.contains(&&*it.to_lowercase()))
    };
    let mut ends = BTreeSet::new();
    let mut full = folders.iter().filter(|it| Words::of(it.0).hint < Some(Hint::Text));
    let share_a_format = !full.all(|it| it.1.iter().all(|end| ends.insert(end)));
    // Goobi has TIFFs in both `PR1_master` and `PR1_media`.
    let has_masters = |name: &str| !is_prose(name) && Words::of(name).hint == Some(Hint::Master);
    let with_scans = Vec::from_iter(folders.iter().filter(|it| !it.1.is_empty()).map(|it| it.0));
    with_scans.len() > 1 && with_scans.iter().any(|it| has_an_ordinary_word(it))
        || share_a_format && !with_scans.into_iter().any(has_masters)
}

/// Any word says more than a plain one.
pub fn strongest(hints: impl IntoIterator<Item = Hint>) -> Option<Hint> {
    hints.into_iter().max_by_key(|it| (*it != Hint::Plain, *it))
}

fn is_number(word: &str) -> bool {
    word.starts_with(|c: char| c.is_ascii_digit())
}

/// The folder, which is empty at the top, and the name.
pub fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

pub fn join(folder: &str, path: &str) -> String {
    if folder.is_empty() || path.is_empty() {
        [folder, path].concat()
    } else {
        format!("{folder}/{path}")
    }
}

/// `folder` and those above it, up to the top.
pub fn upwards(folder: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(Some(folder), |it| (!it.is_empty()).then(|| split(it).0))
}

/// Whether it is a recording without pictures.
pub fn is_sound(path: &str) -> bool {
    ["mp3", "m4a", "ogg", "oga", "opus", "flac", "wav"].contains(&&*extension(path).to_lowercase())
}

pub fn extension(path: &str) -> &str {
    split(path).1.rsplit_once('.').map_or("", |(_, end)| end)
}

/// The name without its extension, which may have two parts, as in `7.alto.xml` and `7.tif.md5`.
pub fn stem(path: &str) -> &str {
    let name = split(path).1;
    match name.rsplit_once('.') {
        Some((rest, _)) if Kind::of(rest) != Kind::Unknown => stem(rest),
        Some((rest, end)) if !is_number(end) => rest,
        _ => name,
    }
}

/// What systems and editors leave in folders.
pub fn is_litter(name: &str) -> bool {
    name.starts_with('.')
        || name.starts_with("~$")
        || ["thumbs.db", "desktop.ini", "__macosx", "@eadir"].contains(&&*name.to_lowercase())
}
