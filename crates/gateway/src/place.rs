//! What a reader asks for: a link, and a path within it.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use sectionstore_client::Link;
use sectionstore_protocol::codec::WordError;

/// All but the unreserved characters of RFC 3986.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Place {
    pub root: Link,
    /// Names with one slash between them, and none at either end.
    pub path: String,
}

impl Place {
    /// `LINK` or `LINK/path`.
    pub fn parse(text: &str) -> Result<Self, WordError> {
        let (word, path) = text.split_once('/').unwrap_or((text, ""));
        let names = Vec::from_iter(path.split('/').filter(|name| !name.is_empty()));
        Ok(Self { root: word.parse()?, path: names.join("/") })
    }

    /// The same, or a whole URL as someone has copied it from a browser.
    pub fn pasted(text: &str) -> Result<Self, WordError> {
        let text = text.trim();
        match text.split_once("/a/").filter(|(site, _)| site.is_empty() || site.contains("://")) {
            Some((_, rest)) => {
                let path = rest.split(['?', '#']).next().unwrap_or(rest);
                Self::parse(&percent_decode_str(path).decode_utf8_lossy())
            }
            None => Self::parse(text),
        }
    }

    /// Those of a deny list, each with the number of its line.
    pub fn listed(text: &str) -> impl Iterator<Item = (Result<Self, WordError>, usize)> {
        let lines = text.lines().map(str::trim).zip(1..);
        let lines = lines.filter(|(line, _)| !line.is_empty() && !line.starts_with('#'));
        lines.map(|(line, number)| (Self::pasted(line), number))
    }

    /// Where the gateway serves it.
    pub fn url(&self) -> String {
        let names = self.path.split('/').filter(|name| !name.is_empty());
        names.fold(format!("/a/{}", self.root), |url, name| format!("{url}/{}", escape(name)))
    }
}

/// A name as it stands in a URL.
pub(crate) fn escape(name: &str) -> String {
    utf8_percent_encode(name, ESCAPED).to_string()
}
