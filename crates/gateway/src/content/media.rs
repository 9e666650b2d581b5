//! What kind of content a file is, for `Content-Type`.

use std::borrow::Cow;

use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use encoding_rs::{Encoding, UTF_8};
use html5gum::{StartTag, Token, Tokenizer};
use quick_cache::sync::Cache;
use sectionstore_client::FileLink;

/// Enough for the signatures of common formats, and the least that a holder can prove.
pub(crate) const SNIFF_BYTES: u64 = 1024;
/// The images that every browser shows, in the order in which they stand in for one that it does not.
pub(crate) const PICTURES: [&str; 7] = [
    "image/jpeg",
    "image/png",
    "image/webp",
    "image/avif",
    "image/gif",
    "image/svg+xml",
    "image/bmp",
];
/// Types whose signatures no other file has by chance.
const SURE: [&str; 6] =
    ["image/jpeg", "image/png", "image/webp", "image/jp2", "image/tiff", "application/pdf"];
/// These take about 20 MiB.
const LABELS: usize = 1 << 16;

/// The `Content-Type` of files that were lately sent. Finding a text's encoding costs forty times as much as sending the text.
pub(crate) struct Labels(Cache<(FileLink, Option<&'static str>, usize), String>);

impl Labels {
    pub fn new() -> Self {
        Self(Cache::new(LABELS))
    }

    /// For a `file` that begins with `start`, and whose name may give its type.
    pub fn of(&self, file: &FileLink, named: Option<&'static str>, start: &[u8]) -> String {
        let key = (file.clone(), named, start.len());
        self.0.get(&key).unwrap_or_else(|| {
            let label = labelled(kind(named, start), start);
            self.0.insert(key, label.clone());
            label
        })
    }
}

/// The type that the extension of `path` stands for, if it is a known one.
pub(crate) fn by_name(path: &str) -> Option<&'static str> {
    mime_guess::from_path(path).first_raw()
}

/// None unless `name` is an image's. Otherwise it is the lower, the better browsers show that.
pub(crate) fn image_rank(name: &str) -> Option<usize> {
    let mime = by_name(name).filter(|mime| mime.starts_with("image/"))?;
    Some(PICTURES.iter().position(|it| *it == mime).unwrap_or(PICTURES.len()))
}

/// The type of a file that begins with `start`. A scan under a wrong name is still what it is.
pub(crate) fn kind(named: Option<&'static str>, start: &[u8]) -> &'static str {
    let sniffed = sniff(start);
    // A camera's raw file begins as a TIFF does.
    named
        .filter(|named| !SURE.contains(&sniffed) || named.starts_with("image/x-"))
        .unwrap_or(sniffed)
}

/// The type of a file that starts with `bytes`.
pub(crate) fn sniff(bytes: &[u8]) -> &'static str {
    let start = &bytes[..bytes.len().min(SNIFF_BYTES as usize)];
    match infer::get(start) {
        _ if drawing(start).is_some() => "image/svg+xml",
        Some(kind) => kind.mime_type(),
        None if is_text(start) => "text/plain",
        None => "application/octet-stream",
    }
}

/// The first tag of an SVG that begins with `start`.
pub(crate) fn drawing(start: &[u8]) -> Option<StartTag<()>> {
    // A DOCTYPE with entities, as Illustrator writes, leaves `]>` as text.
    let mut tokens = Tokenizer::new(start).flatten();
    let is_content = |token: &Token| match token {
        Token::String(text) => text.iter().any(u8::is_ascii_alphanumeric),
        token => matches!(token, Token::StartTag(_)),
    };
    match tokens.find(is_content)? {
        Token::StartTag(tag) if tag.name.ends_with(b"svg") => Some(tag),
        _ => None,
    }
}

/// The `Content-Type` of a file of type `mime` that begins with `start`. For a text, it has the encoding.
fn labelled(mime: &str, start: &[u8]) -> String {
    let Some(kind) = mime.strip_prefix("text/") else { return mime.to_owned() };
    let (_, encoding, _) = read(start);
    // These can name their own encoding, and the header would overrule that with a guess.
    if ["html", "xml", "css"].contains(&kind) && (start.is_ascii() || encoding != UTF_8) {
        return mime.to_owned();
    }
    format!("{mime}; charset={}", encoding.name().to_ascii_lowercase())
}

/// The beginning of a text, as a browser would read it from a disk.
pub(crate) fn decode(start: &[u8]) -> String {
    read(start).0.into_owned()
}

fn read(start: &[u8]) -> (Cow<'_, str>, &'static Encoding, bool) {
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
    detector.feed(start, false);
    let guessed = detector.guess(None, Utf8Detection::Allow);
    // Whether XML is in UTF-8 is told better by its bytes than by its declaration, which editors leave as it is.
    let declared = xmldecl::parse(start).filter(|it| *it != UTF_8 && guessed != UTF_8);
    declared.unwrap_or(guessed).decode(start)
}

fn is_text(start: &[u8]) -> bool {
    let is_plain = |c: char| !c.is_ascii_control() || c.is_ascii_whitespace();
    !start.is_empty() && read(start).0.chars().all(is_plain)
}

/// What keeps a browser from running this content as a page of the gateway. A PDF's viewers isolate it
/// themselves, and refuse to start in a sandbox. A stored page's links may lead to downloads and new tabs.
pub(crate) fn sandbox(mime: Option<&str>) -> Option<&'static str> {
    match mime.and_then(|mime| mime.split(';').next()) {
        Some("application/pdf") => None,
        Some("text/html" | "application/xhtml+xml") => {
            Some("sandbox allow-downloads allow-popups allow-popups-to-escape-sandbox")
        }
        _ => Some("sandbox"),
    }
}
