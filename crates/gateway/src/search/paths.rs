//! The words of a path that a search finds.
//!
//! All prepared volumes have files with the same names. Without this, `sheets` or `ima*` would find their every sheet.

use std::ops::Range;

use sectionstore_client::sheets::{MADE, TABLE};
use tantivy::tokenizer::PreTokenizedString;

use super::words::analyzer;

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
    let (mut tokens, made) = (Vec::new(), made(&path).unwrap_or_default());
    if !(is_note(&path) || has_no_text && path.rsplit('/').next() == Some(TABLE)) {
        analyzer().token_stream(&path).process(&mut |word| {
            tokens.extend((!made.contains(&word.offset_from)).then(|| word.clone()));
        });
    }
    PreTokenizedString { text: path, tokens }
}
