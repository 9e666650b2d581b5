//! The words that a file shows to a reader: a transcript's, or those within ALTO, hOCR, SVG and other markup.
//!
//! One tokenizer for HTML reads all markup. It takes any bytes, so a file that is not well formed still gives its words.

use html5gum::{StartTag, Token, Tokenizer};

use crate::content::media;
use crate::natural::split;

/// Extensions of markup that have no media type.
const MARKUP: [&str; 7] = [".alto", ".ead", ".hocr", ".mets", ".mods", ".tei", ".xmp"];
/// Elements that may begin or end within a word.
const INLINE: [&str; 12] =
    ["b", "i", "u", "em", "strong", "sub", "font", "small", "hi", "ex", "supplied", "unclear"];

#[derive(Clone, Copy)]
pub(super) enum Format {
    Plain,
    Markup,
    Json,
}

impl Format {
    /// The outer option is none if the name does not tell, and the inner if the file is no text.
    pub fn by_name(path: &str) -> Option<Option<Self>> {
        match MARKUP.iter().any(|known| split(path).1.eq_ignore_ascii_case(known)) {
            true => Some(Some(Self::Markup)),
            false => media::by_name(path).map(Self::of),
        }
    }

    pub fn of(mime: &str) -> Option<Self> {
        match mime {
            _ if mime.ends_with("xml") || mime == "text/html" => Some(Self::Markup),
            _ if mime.ends_with("json") => Some(Self::Json),
            _ => mime.starts_with("text/").then_some(Self::Plain),
        }
    }

    /// With one space between words.
    pub fn words(self, file: &[u8]) -> String {
        let text = match self {
            Self::Plain => media::decode(file),
            Self::Markup => strip(&media::decode(file)),
            Self::Json => unescape(&media::decode(file)),
        };
        Vec::from_iter(text.split_whitespace()).join(" ")
    }
}

/// Many programs write `ü` as `\u00fc`. What follows a malformed string stays as it is.
fn unescape(mut json: &str) -> String {
    let mut text = String::new();
    while let Some(at) = json.find('"') {
        let mut strings = serde_json::Deserializer::from_str(&json[at..]).into_iter::<String>();
        let Some(Ok(string)) = strings.next() else { break };
        text.extend([&json[..=at], &string, "\""]);
        json = &json[at + strings.byte_offset()..];
    }
    text + json
}

fn strip(markup: &str) -> String {
    let (mut text, mut is_alto, mut unseen) = (Vec::new(), false, None);
    for Ok(token) in Tokenizer::new(markup) {
        let name = match token {
            Token::EndTag(tag) => {
                unseen.take_if(|name| *name == local(&tag.name));
                local(&tag.name)
            }
            _ if unseen.is_some() => continue,
            Token::StartTag(tag) => {
                let name = local(&tag.name);
                match &*name {
                    "alto" => is_alto = true,
                    "string" => text.extend([b" ", alto_word(&tag)].concat()),
                    _ if tag.self_closing => {}
                    // ALTO's description is of the program that made it.
                    "description" if is_alto => unseen = Some(name.clone()),
                    "script" | "style" => unseen = Some(name.clone()),
                    _ => {}
                }
                name
            }
            Token::String(words) => {
                text.extend_from_slice(&words);
                continue;
            }
            // To HTML, XML's literal text is a comment.
            Token::Comment(comment) => {
                let literal = comment.strip_prefix(b"[CDATA[").unwrap_or_default();
                text.extend(literal.strip_suffix(b"]]").unwrap_or(literal));
                continue;
            }
            _ => continue,
        };
        text.extend((!INLINE.contains(&&*name)).then_some(b' '));
    }
    String::from_utf8_lossy(&text).into_owned()
}

/// An element's name without its namespace.
fn local(name: &[u8]) -> String {
    String::from_utf8_lossy(name.rsplit(|byte| *byte == b':').next().unwrap_or(name)).into_owned()
}

/// Of a word that is broken over two lines, the first part gives the whole.
fn alto_word(tag: &StartTag<()>) -> &[u8] {
    let get = |name: &str| tag.attributes.get(name.as_bytes()).map(|value| value.as_slice());
    match (get("subs_type"), get("subs_content")) {
        (Some(b"HypPart1"), Some(whole)) => whole,
        (Some(b"HypPart2"), Some(_)) => b"",
        _ => get("content").unwrap_or_default(),
    }
}
