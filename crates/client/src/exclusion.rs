//! Patterns for what `put` leaves out.

use std::fmt;
use std::str::FromStr;

use glob::{MatchOptions, Pattern, PatternError};

use crate::spelling;

/// A glob. Without a `/` it matches a name at any depth, and with one a path from the top of the folder
/// that is saved. A `/` at its end only restricts it to folders. `*` stays within a name, and `**` does not.
/// It also matches its own text, as real names have brackets.
#[derive(Clone, Debug)]
pub struct Exclusion {
    text: String,
    pattern: Pattern,
    is_path: bool,
}

impl FromStr for Exclusion {
    type Err = PatternError;

    fn from_str(text: &str) -> Result<Self, PatternError> {
        let text = text.replace(std::path::MAIN_SEPARATOR, "/");
        let glob = text.trim_end_matches('/');
        let from_top = spelling::canonical(glob.trim_start_matches("./").trim_start_matches('/'));
        if from_top.is_empty() {
            return Err(PatternError { pos: 0, msg: "it names no file" });
        }
        Ok(Self { pattern: Pattern::new(&from_top)?, is_path: glob.contains('/'), text })
    }
}

impl Exclusion {
    /// As it was typed.
    pub(crate) fn as_path(&self) -> &std::path::Path {
        self.text.as_ref()
    }

    /// `path` is names with `/` between them. Accents match however they are stored.
    pub(crate) fn matches(&self, path: &str, is_folder: bool) -> bool {
        let name = path.rsplit('/').next().filter(|_| !self.is_path);
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let text = spelling::canonical(name.unwrap_or(path));
        (is_folder || !self.text.ends_with('/'))
            && (self.pattern.as_str() == text || self.pattern.matches_with(&text, options))
    }
}

impl fmt::Display for Exclusion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.text)
    }
}
