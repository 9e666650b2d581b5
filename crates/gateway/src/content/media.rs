//! What kind of content a file is, for `Content-Type`, pages, searches and IIIF manifests.
//!
//! An exact signature outranks the name. Without either, being text outranks the loose signatures of other formats.

use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use html5gum::{StartTag, Token, Tokenizer};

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
/// The films and the sound that browsers play, in the order in which they stand in for others.
const FILMS: [&str; 2] = ["video/mp4", "video/webm"];
const SOUNDS: [&str; 7] =
    ["audio/mpeg", "audio/mp4", "audio/ogg", "audio/webm", "audio/aac", "audio/flac", "audio/wav"];
/// Types that our libraries give, each with the one that is registered for its format. `audio/wav` is not
/// registered, but the web's standards use it, and browsers do not know `audio/vnd.wave`.
const REGISTERED: [(&str, &str); 25] = [
    ("application/font-sfnt", "font/otf"),
    ("application/font-woff", "font/woff"),
    ("application/javascript", "text/javascript"),
    ("application/step", "model/step"),
    ("application/vnd.ms-pki.stl", "model/stl"),
    ("application/x-rar-compressed", "application/vnd.rar"),
    ("application/x-shockwave-flash", "application/vnd.adobe.flash.movie"),
    ("application/x-sql", "application/sql"),
    ("application/x-troff", "text/troff"),
    ("application/x-xliff+xml", "application/xliff+xml"),
    ("audio/m4a", "audio/mp4"),
    ("audio/m4b", "audio/mp4"),
    ("audio/m4p", "audio/mp4"),
    ("audio/opus", "audio/ogg"),
    ("audio/x-flac", "audio/flac"),
    ("audio/x-matroska", "audio/matroska"),
    ("audio/x-wav", "audio/wav"),
    ("image/x-icon", "image/vnd.microsoft.icon"),
    ("text/mathml", "application/mathml+xml"),
    ("text/x-vcard", "text/vcard"),
    ("text/x-yaml", "application/yaml"),
    ("video/x-dv", "video/DV"),
    ("video/x-m4v", "video/mp4"),
    ("video/x-matroska", "video/matroska"),
    ("x-world/x-vrml", "model/vrml"),
];
/// Extensions with a registered type, for which the library has none, or one that it gives to other formats too.
const EXTENSIONS: [(&str, &str); 9] = [
    ("cbr", "application/vnd.comicbook-rar"),
    ("cbz", "application/vnd.comicbook+zip"),
    ("dpx", "image/dpx"),
    ("dwg", "image/vnd.dwg"),
    ("emf", "image/emf"),
    ("j2k", "image/j2c"),
    ("m3u8", "application/vnd.apple.mpegurl"),
    ("wmf", "image/wmf"),
    ("zst", "application/zstd"),
];
/// Beginnings that no other file has by chance. A `?` is any byte.
const SIGNATURES: [(&[u8], &str); 12] = [
    (b"\xff\xd8\xff", "image/jpeg"),
    (b"\x89PNG\r\n\x1a\n", "image/png"),
    (b"RIFF????WEBP", "image/webp"),
    (b"GIF87a", "image/gif"),
    (b"GIF89a", "image/gif"),
    (b"\0\0\0\x0cjP  \r\n\x87\n", "image/jp2"),
    (b"II*\0", "image/tiff"),
    (b"MM\0*", "image/tiff"),
    (b"II+\0", "image/tiff"),
    (b"MM\0+", "image/tiff"),
    (b"%PDF-", "application/pdf"),
    // What a Mac saves as `._7.txt` beside `7.txt`.
    (b"\0\x05\x16\x07", "application/applefile"),
];

/// The type that the extension of `path` stands for, if it is a known one.
pub(crate) fn by_name(path: &str) -> Option<&'static str> {
    let end = std::path::Path::new(path).extension()?.to_str()?;
    let own = EXTENSIONS.iter().find(|it| it.0.eq_ignore_ascii_case(end)).map(|it| it.1);
    own.or_else(|| mime_guess::from_ext(end).first_raw().map(registered))
}

fn registered(mime: &'static str) -> &'static str {
    REGISTERED.iter().find(|it| it.0 == mime).map_or(mime, |it| it.1)
}

/// The types that browsers show in place of a file of this one, if it is an image or a recording.
pub(crate) fn shown_for(mime: &str) -> &'static [&'static str] {
    match mime.split_once('/') {
        Some(("image", _)) => &PICTURES,
        Some(("video", _) | ("application", "mxf")) => &FILMS,
        Some(("audio", _)) => &SOUNDS,
        _ => &[],
    }
}

/// None unless `name` is an image's. Otherwise it is the lower, the better browsers show that.
pub(crate) fn image_rank(name: &str) -> Option<usize> {
    let mime = by_name(name).filter(|mime| mime.starts_with("image/"))?;
    Some(PICTURES.iter().position(|it| *it == mime).unwrap_or(PICTURES.len()))
}

/// The type of a file that begins with `start`. A scan under a wrong name is still what it is.
pub(crate) fn kind(named: Option<&'static str>, start: &[u8]) -> &'static str {
    let start = &start[..start.len().min(SNIFF_BYTES as usize)];
    let has = |signature: &[u8]| {
        start.len() >= signature.len()
            && signature.iter().zip(start).all(|(a, b)| a == b || *a == b'?')
    };
    match (named, SIGNATURES.iter().find(|(signature, _)| has(signature))) {
        // A camera's raw file begins as a TIFF does.
        (Some(named), _) if named.starts_with("image/x-") => named,
        (_, Some((_, mime))) => mime,
        (named, None) => named.unwrap_or_else(|| guess(start)),
    }
}

fn guess(start: &[u8]) -> &'static str {
    let is_text = is_text(start);
    let may_be_text = |kind: &infer::Type| {
        kind.matcher_type() == infer::MatcherType::Text || ["rtf", "ps"].contains(&kind.extension())
    };
    match infer::get(start).filter(|kind| !is_text || may_be_text(kind)) {
        _ if drawing(start).is_some() => "image/svg+xml",
        Some(kind) => registered(kind.mime_type()),
        None if is_text => "text/plain",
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
pub(super) fn labelled(mime: &str, start: &[u8], is_whole: bool) -> String {
    let Some(kind) = mime.strip_prefix("text/") else { return mime.to_owned() };
    let encoding = encodings(start, is_whole)[0];
    // These can name their own encoding, and the header would overrule that with a guess.
    if ["html", "xml", "css"].contains(&kind) && (start.is_ascii() || encoding != UTF_8) {
        return mime.to_owned();
    }
    format!("{mime}; charset={}", encoding.name().to_ascii_lowercase())
}

/// The beginning of a text, as a browser would read it from a disk.
pub(crate) fn decode(start: &[u8], is_whole: bool) -> String {
    encodings(start, is_whole)[0].decode(start).0.into_owned()
}

/// The encoding of a text that begins with `start`, and another that it may be in. Mostly they are the same.
pub(crate) fn encodings(start: &[u8], is_whole: bool) -> [&'static Encoding; 2] {
    match (Encoding::for_bom(start), start) {
        (Some((marked, _)), _) => return [marked; 2],
        (_, [b'<', 0, b'?', 0, ..]) => return [UTF_16LE; 2],
        (_, [0, b'<', 0, b'?', ..]) => return [UTF_16BE; 2],
        _ => {}
    }
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Allow);
    // A last byte beyond ASCII is a letter. But after other accents, it rather shows that the file was cut short.
    detector.feed(start, is_whole && start[..start.len().saturating_sub(3)].is_ascii());
    let guessed = detector.guess(None, Utf8Detection::Allow);
    // Editors leave a declaration as it is, whatever they save the text in.
    match xmldecl::parse(start).or_else(|| declared_in_html(start)) {
        Some(declared) if declared == UTF_8 => [guessed, UTF_8],
        Some(declared) if guessed != UTF_8 || start.is_ascii() => {
            [declared, if start.is_ascii() { declared } else { guessed }]
        }
        _ => [guessed; 2],
    }
}

/// Whether the `likely` encoding of `text` may be wrong, as the text is not Unicode and declares no other.
pub(crate) fn is_guessed(text: &[u8], likely: &'static Encoding) -> bool {
    let declared = || xmldecl::parse(text).or_else(|| declared_in_html(text));
    ![UTF_16LE, UTF_16BE].contains(&likely)
        && str::from_utf8(text).is_err()
        && declared().is_none_or(|it| it == UTF_8)
}

fn declared_in_html(start: &[u8]) -> Option<&'static Encoding> {
    Tokenizer::new(&start[..start.len().min(4 * SNIFF_BYTES as usize)]).flatten().find_map(
        |token| {
            let Token::StartTag(tag) = token else { return None };
            let get = |name: &str| Some(tag.attributes.get(name.as_bytes())?.to_ascii_lowercase());
            let label = get("charset").or(get("http-equiv").and(get("content")));
            let label =
                String::from_utf8(label.filter(|_| tag.name.as_slice() == b"meta")?).ok()?;
            let label = label.rsplit("charset=").next()?.trim_matches(['"', '\'', ';']);
            Some(Encoding::for_label_no_replacement(label.as_bytes())?.output_encoding())
        },
    )
}

fn is_text(start: &[u8]) -> bool {
    // DOS ends a text with the last of these.
    let is_plain = |c: char| !c.is_ascii_control() || c.is_ascii_whitespace() || c == '\x1a';
    !start.is_empty() && decode(start, false).chars().all(is_plain)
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
