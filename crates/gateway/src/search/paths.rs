//! The words of a path that a search finds.
//!
//! All prepared volumes have files with the same names. Without this, `sheets` or `ima*` would find their every sheet.

use std::ops::Range;

use sectionstore_client::sheets::{MADE, TABLE};
use tantivy::tokenizer::{PreTokenizedString, Token};

use super::text::Format;
use super::words::analyzer;

/// A word, and what stands for it before a number in a text's path. Else the surname Page would find every `page_7.txt`.
const PAGE: (&str, &str) = ("page", "#page");

fn is_a_number(word: &str) -> bool {
    word.starts_with(|c: char| c.is_ascii_digit())
}

/// A phrase's `words` as a numbered page's path has them, if that is otherwise and the whole `query` has a number.
pub(super) fn as_numbered(words: &[String], query: &[Vec<String>]) -> Option<Vec<String>> {
    let is_meant =
        words.iter().any(|it| it == PAGE.0) && query.iter().flatten().any(|it| is_a_number(it));
    is_meant.then(|| {
        words.iter().map(|it| if it == PAGE.0 { PAGE.1.into() } else { it.clone() }).collect()
    })
}

/// Where `path` has the folder of what `prepare` makes, and the next name.
fn made(path: &str) -> Option<Range<usize>> {
    let is_a_name = |at: &usize| {
        (*at == 0 || path[..*at].ends_with('/')) && path[at + MADE.len()..].starts_with('/')
    };
    let start = path.match_indices(MADE).map(|it| it.0).find(is_a_name)?;
    let next = start + MADE.len() + 1;
    Some(start..path[next..].find('/').map_or(path.len(), |at| next + at))
}

pub(super) fn is_made(path: &str) -> bool {
    made(path).is_some()
}

pub(super) fn is_note(path: &str) -> bool {
    made(path).is_some_and(|it| it.end == path.len() && path.ends_with("/.note"))
}

/// A note has none. Nor has a volume's table, which is known by its name and as it `has_no_text`.
pub(super) fn words(path: String, has_no_text: bool) -> PreTokenizedString {
    let (mut tokens, made) = (Vec::<Token>::new(), made(&path).unwrap_or_default());
    if !(is_note(&path) || has_no_text && path.rsplit('/').next() == Some(TABLE)) {
        analyzer().token_stream(&path).process(&mut |word| {
            tokens.extend((!made.contains(&word.offset_from)).then(|| word.clone()));
        });
    }
    let is_text = Format::may_be_at(&path);
    for at in 1..tokens.len() {
        if is_text && tokens[at - 1].text == PAGE.0 && is_a_number(&tokens[at].text) {
            tokens[at - 1].text = PAGE.1.into();
        }
    }
    PreTokenizedString { text: path, tokens }
}
