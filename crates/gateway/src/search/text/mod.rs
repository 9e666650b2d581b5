//! The words that a file shows to a reader.
//!
//! Some places may or may not end a word: a hyphen at the end of a line, or the edge of a `span`. So a text has two
//! readings, and a search looks in both. The one that is shown ends a word at each, and the joined one at none.

mod markup;
mod page;
pub(super) mod unsure;

use std::collections::HashSet;

use bytes::Bytes;
use unicode_normalization::char::is_combining_mark;

use super::Unsearched;
use crate::content::media;

/// Extensions that have no media type.
const MARKUP: [&str; 7] = ["alto", "ead", "hocr", "mets", "mods", "tei", "xmp"];
const JSON: [&str; 3] = ["ipynb", "jsonl", "ndjson"];
/// What printers, and programs that read their pages, end the first part of a broken word with.
pub(crate) const HYPHENS: [char; 5] = ['-', '\u{2010}', '\u{ad}', '¬', '⸗'];
/// They only say how the letters beside them are drawn or broken.
const JOINERS: [char; 3] = ['\u{200c}', '\u{200d}', '\u{2060}'];

#[derive(Clone, Copy)]
pub(crate) enum Format {
    Plain,
    Html,
    Xml,
    Json,
}

#[derive(Default)]
pub(super) struct Words {
    pub shown: Reading,
    pub joined: Reading,
    /// Why some may be missing.
    pub doubt: Option<&'static str>,
    /// If its encoding is a guess, the [`unsure`] ones.
    pub unsure: Option<String>,
}

/// A text with one space between words, or one line end if it `keeps_lines`.
#[derive(Default)]
pub(super) struct Reading {
    pub text: String,
    joins_lines: bool,
    keeps_lines: bool,
    /// Whether the next space is the end of a line.
    is_line_over: bool,
    gap: Gap,
}

/// What comes before the next letter.
#[derive(Default, PartialEq)]
enum Gap {
    #[default]
    Nothing,
    Space,
    /// Nothing, but between a word and a number, which is a footnote's. In the shown reading, also between a small
    /// letter and a capital.
    Edge,
    /// Nothing, whatever white space comes first.
    Closed,
}

impl Reading {
    fn push(&mut self, text: &str) {
        let joins = self.joins_lines;
        for c in text.chars().filter(|c| !(joins && JOINERS.contains(c))) {
            if !(c.is_whitespace() || c.is_control()) {
                let is_raised = |c: char| "⁰¹²³⁴⁵⁶⁷⁸⁹".contains(c);
                if self.joins_lines && is_raised(c) != self.text.ends_with(is_raised) {
                    self.end_word();
                }
                let is_apart = match std::mem::take(&mut self.gap) {
                    Gap::Edge if c.is_numeric() => self.text.ends_with(char::is_alphabetic),
                    Gap::Edge => {
                        !joins && c.is_uppercase() && self.text.ends_with(char::is_lowercase)
                    }
                    gap => gap == Gap::Space && !self.text.is_empty(),
                };
                let start =
                    self.text.strip_suffix(HYPHENS).filter(|_| is_apart && self.joins_lines);
                let is_letter = |c: char| c.is_alphabetic() || is_combining_mark(c);
                match start.filter(|it| it.ends_with(is_letter) && c.is_alphabetic()) {
                    Some(start) => self.text.truncate(start.len()),
                    None if is_apart => self.text.push(if self.is_line_over { '\n' } else { ' ' }),
                    None => {}
                }
                self.is_line_over = false;
                self.text.push(c);
            } else if self.gap != Gap::Closed {
                self.gap = Gap::Space;
            }
        }
    }

    /// The last word goes on with the next letter.
    fn go_on(&mut self) {
        self.text.truncate(self.text.trim_end_matches(HYPHENS).len());
        self.gap = Gap::Closed;
    }

    fn edge(&mut self) {
        if self.gap == Gap::Nothing {
            self.gap = Gap::Edge;
        }
    }

    fn end_line(&mut self) {
        self.is_line_over = self.keeps_lines;
    }

    fn end_word(&mut self) {
        self.gap = Gap::Space;
    }
}

impl Words {
    fn push(&mut self, text: &str) {
        self.shown.push(text);
        self.joined.push(text);
    }

    fn push_lines(&mut self, text: &str) {
        for line in text.split_inclusive(['\n', '\r']) {
            self.push(line);
            if line.ends_with(['\n', '\r']) {
                self.shown.end_line();
            }
        }
    }
}

impl Format {
    /// Whether a file at `path` is worth a look at its first bytes. That would be too much for millions of scans.
    pub fn may_be_at(path: &str) -> bool {
        let may_be_text =
            |mime| Self::of_type(mime).is_some() || Unsearched::of(mime) == Unsearched::Others;
        media::by_name(path).is_none_or(may_be_text)
    }

    /// None if the file at `path`, which begins with `start`, is no text.
    pub fn of(path: &str, start: &[u8]) -> Option<Self> {
        let extension = path.rsplit_once('.').unwrap_or_default().1.to_ascii_lowercase();
        let named = match &*extension {
            end if MARKUP.contains(&end) => Some("text/xml"),
            end if JSON.contains(&end) => Some("application/json"),
            // `page.123` is no spreadsheet, and `.eml` and `.tex` have types of their own.
            _ => media::by_name(path).filter(|mime| Self::of_type(mime).is_some()),
        };
        Self::of_type(media::kind(named, start))
    }

    fn of_type(mime: &str) -> Option<Self> {
        match mime {
            "text/html" => Some(Self::Html),
            _ if mime.ends_with("xml") => Some(Self::Xml),
            _ if mime.ends_with("json") => Some(Self::Json),
            _ => mime.starts_with("text/").then_some(Self::Plain),
        }
    }

    pub(super) fn words(self, file: &[u8]) -> Words {
        let [likely, other] = media::encodings(file, true);
        let mut words = self.read(&likely.decode(file).0);
        words.unsure = media::is_guessed(file, likely)
            .then(|| unsure::words(self, file, other == encoding_rs::UTF_8));
        if other != likely {
            words.joined.end_word();
            words.joined.push(&self.read(&other.decode(file).0).shown.text);
        }
        words
    }

    /// The words as a reader is shown them, with a line end after each line or paragraph.
    pub fn transcript(self, file: &[u8]) -> String {
        let ([likely, _], mut words) = (media::encodings(file, true), no_words());
        words.shown.keeps_lines = true;
        self.read_into(words, &likely.decode(file).0).shown.text
    }

    fn read(self, text: &str) -> Words {
        self.read_into(no_words(), text)
    }

    fn read_into(self, mut words: Words, text: &str) -> Words {
        match self {
            Self::Plain => {
                words.push_lines(text);
                // JSON comes under any name, and within logs and tables.
                if text.contains('\\') && text.contains('"') {
                    words.joined.end_word();
                    words.joined.push(&unescape(text));
                }
            }
            Self::Html | Self::Xml => markup::read(text, matches!(self, Self::Html), &mut words),
            Self::Json => words.push(&unescape(text)),
        }
        let may_have_entities =
            text.contains("<!ENTITY") || matches!(self, Self::Xml) && text.contains("<!DOCTYPE");
        if text.trim_end_matches('\0').contains('\0') {
            words.doubt = Some("it has zero bytes, as UTF-16 without a byte order mark does");
        } else if may_have_entities && has_unknown_entity(text, &words.shown.text) {
            words.doubt = Some("it uses entities of its own");
        }
        words
    }
}

fn no_words() -> Words {
    let joined = Reading { joins_lines: true, ..Reading::default() };
    Words { shown: Reading::default(), joined, doubt: None, unsure: None }
}

/// Whether `source` has an entity that the tokenizer does not know, where it is `shown`.
fn has_unknown_entity(source: &str, shown: &str) -> bool {
    /// Each is sought in all of `shown`, so a text with more is simply doubted.
    const MOST_SOUGHT: usize = 16;
    let is_name = |it: &&str| it.chars().all(|c| c.is_alphanumeric() || "._-:".contains(c));
    let names = source.split('&').skip(1).filter_map(|rest| Some(rest.split_once(';')?.0));
    let names: HashSet<_> = names.filter(|it| !it.is_empty()).filter(is_name).collect();
    // An unknown one keeps its semicolon, although `&copyright;` becomes `©right;`.
    let left_over = |name| {
        let mut words = no_words();
        markup::read(&format!("&{name};"), false, &mut words);
        Some(words.shown.text.trim().to_owned()).filter(|it| it.len() > 1 && it.ends_with(';'))
    };
    let mut unknown = names.into_iter().filter_map(left_over).enumerate();
    unknown.any(|(nth, it)| nth >= MOST_SOUGHT || shown.contains(&it))
}

/// Many programs write `ü` as `\u00fc`. All that stands between two quotes is taken for a string, so that a stray
/// quote or a malformed string spoils no other.
fn unescape(json: &str) -> String {
    let mut is_escaped = false;
    let is_end = |c| {
        let is_end = c == '"' && !is_escaped;
        is_escaped = c == '\\' && !is_escaped;
        is_end
    };
    let mut text = String::new();
    for string in json.split(is_end) {
        // As bytes, it may have raw line ends, and halves of surrogate pairs.
        let decode = || serde_json::from_str::<Bytes>(&format!("\"{string}\"")).ok();
        let decoded = string.contains('\\').then(decode).flatten();
        text.extend([&*decoded.as_deref().map_or(string.into(), String::from_utf8_lossy), "\""]);
    }
    text.pop();
    text
}

/// The letters before the star, if a query's `word` has one.
pub(super) fn start(word: &str) -> Option<&str> {
    word.strip_suffix('*')
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::Phrases;

    fn equiv(text: &str) -> String {
        format!("<TextEquiv><PlainText>?</PlainText><Unicode>{text}</Unicode></TextEquiv>")
    }

    #[test]
    fn each_kind_of_ocr_gives_its_lines_once() {
        let word = |text: &str| format!("<Word><Coords points='1,2'/>{}</Word>", equiv(text));
        let page = |regions: String| {
            format!(
                "<?xml version='1.0'?><PcGts><Metadata><Creator>Transkribus</Creator></Metadata>\
                 <Page>{regions}</Page></PcGts>"
            )
        };
        let (first, second) = (word("Zoe") + &word("paid"), word("five") + &word("pounds"));
        let (line, region) =
            (equiv("Zoë paid") + &equiv("Zoo raid"), equiv("Zoë paid\nfive pounds"));
        let levels = page(format!(
            "<TextRegion><TextLine>{first}{line}</TextLine><TextLine>{second}</TextLine>{region}</TextRegion>"
        ));
        let texts = [
            ("7.xml", levels[..levels.rfind("</TextRegion>").unwrap()].to_owned()),
            ("7.xml", levels),
            ("7.xml", page(format!("<TextRegion><TextLine/>{region}</TextRegion>"))),
            (
                "7.xml",
                "<alto><TextLine><String CONTENT='Zoë'/><SP/>\n<String CONTENT='paid'/></TextLine>\n\
                 <TextLine><String CONTENT='five'/><String CONTENT='pounds'/></TextLine></alto>"
                    .into(),
            ),
            (
                "7.hocr",
                "<html><p><span class='ocr_line'><span class='ocrx_word'>Zoë</span>\n<span class='ocrx_word'>paid\
                 </span></span><span class='ocr_line'><span class='ocrx_word'>five</span> pounds</span>"
                    .into(),
            ),
            ("7.txt", "Zoë  paid\r\n\r\nfive pounds\n\u{c}".into()),
        ];
        for (path, text) in texts {
            let (format, file) = (Format::of(path, text.as_bytes()).unwrap(), text.as_bytes());
            let transcript = format.transcript(file);
            assert_eq!(transcript, "Zoë paid\nfive pounds", "{text}");
            assert_eq!(format.words(file).shown.text, "Zoë paid five pounds", "{text}");
            assert_eq!(Phrases::parse("pou* zoe").unwrap().places_in(&transcript), [0..4, 15..21]);
        }
    }
}
