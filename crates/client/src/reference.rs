//! How people refer to a record: by a link or a name, with a path, or by a gateway's URL.

use std::fmt;
use std::str::FromStr;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use sectionstore_protocol::Name;
use sectionstore_protocol::codec::WordError;
use sectionstore_protocol::names::BadName;

use crate::Link;

/// All but the unreserved characters of RFC 3986.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// Where a path starts. It prints and parses as `LINK`, `NAME` or `NAME@VERSION`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Root {
    /// These very bytes.
    Link(Link),
    /// A collection's version with this number, or its newest.
    Name(Name, Option<u64>),
}

/// A file or folder. It prints as `ROOT/path`, and parses from that or from a gateway's URL.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Reference {
    /// Where the path starts.
    pub root: Root,
    /// Names with one slash between them, and none at either end.
    pub path: String,
}

/// Why text is no [`Reference`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum BadReference {
    #[error(transparent)]
    Link(#[from] WordError),
    #[error("this is no link and no name: a link starts with \"link1\", and {0}")]
    Name(#[from] BadName),
    #[error("a version is a number from 1 on, as in NAME@3")]
    Version,
    #[error("this is no record's URL: it should have /a/LINK or /c/NAME in it")]
    Url,
}

impl Reference {
    /// `path` may have slashes to spare.
    pub fn new(root: Root, path: &str) -> Self {
        Self {
            root,
            path: Vec::from_iter(path.split('/').filter(|name| !name.is_empty())).join("/"),
        }
    }

    /// What follows `/a/` in a URL, decoded.
    pub fn by_link(text: &str) -> Result<Self, BadReference> {
        let (word, path) = text.split_once('/').unwrap_or((text, ""));
        Ok(Self::new(Root::Link(word.parse()?), path))
    }

    /// What follows `/c/` in a URL, decoded.
    pub fn by_name(text: &str) -> Result<Self, BadReference> {
        let (word, path) = text.split_once('/').unwrap_or((text, ""));
        Ok(Self::new(Root::named(word)?, path))
    }

    /// Where a gateway serves it, from the first slash on.
    pub fn url(&self) -> String {
        let route = if matches!(self.root, Root::Link(_)) { "a" } else { "c" };
        let names = self.path.split('/').filter(|name| !name.is_empty());
        names.fold(format!("/{route}/{}", self.root), |url, name| format!("{url}/{}", escape(name)))
    }

    fn from_url(path: &str) -> Result<Self, BadReference> {
        let path = path.split(['?', '#']).next().unwrap_or(path);
        let path = percent_decode_str(path).decode_utf8_lossy();
        // A proxy may serve the gateway under a folder.
        let at = ["/a/", "/c/"].iter().filter_map(|route| path.find(route)).min();
        match path[at.ok_or(BadReference::Url)?..].split_at(3) {
            ("/a/", rest) => Self::by_link(rest),
            (_, rest) => Self::by_name(rest),
        }
    }
}

/// A file's or folder's name as it stands in a URL.
pub fn escape(name: &str) -> String {
    utf8_percent_encode(name, ESCAPED).to_string()
}

impl Root {
    fn named(word: &str) -> Result<Self, BadReference> {
        let Some((name, digits)) = word.split_once('@') else {
            return Ok(Self::Name(word.parse()?, None));
        };
        // One spelling for each version, so that caches keep one copy.
        let number = digits.parse().ok().filter(|n: &u64| *n > 0 && n.to_string() == digits);
        Ok(Self::Name(name.parse()?, Some(number.ok_or(BadReference::Version)?)))
    }
}

impl FromStr for Root {
    type Err = BadReference;

    fn from_str(word: &str) -> Result<Self, BadReference> {
        if Name::is_link(word) { Ok(Self::Link(word.parse()?)) } else { Self::named(word) }
    }
}

impl FromStr for Reference {
    type Err = BadReference;

    fn from_str(text: &str) -> Result<Self, BadReference> {
        let text = text.trim_start();
        match text.split_once('/').unwrap_or((text.trim_end(), "")) {
            ("", _) if !text.is_empty() => Self::from_url(text.trim_end()),
            (scheme, rest) if scheme.ends_with(':') && rest.starts_with('/') => {
                let after_host = rest[1..].find('/').ok_or(BadReference::Url)?;
                Self::from_url(rest[1 + after_host..].trim_end())
            }
            (word, path) => Ok(Self::new(word.parse()?, path)),
        }
    }
}

impl fmt::Display for Root {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Link(link) => link.fmt(f),
            Self::Name(name, None) => name.fmt(f),
            Self::Name(name, Some(number)) => write!(f, "{name}@{number}"),
        }
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}{}", self.root, if self.path.is_empty() { "" } else { "/" }, self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Memory;

    #[test]
    fn a_reference_is_read_from_words_and_from_urls() {
        let link = Memory::new(1024).save_folder([]);
        let cases = [
            ("maps".to_owned(), "maps".to_owned()),
            ("maps@12//a/c/50%25 x/".into(), "maps@12/a/c/50%25 x".into()),
            (format!(" {link}\n"), link.to_string()),
            (format!("{link}/c/x"), format!("{link}/c/x")),
            (format!("https://c/a/{link}/c/x%20y?view#top"), format!("{link}/c/x y")),
            ("http://a:80/old/c/maps%403/a/b?view".into(), "maps@3/a/b".into()),
            ("/c/maps/".into(), "maps".into()),
        ];
        for (text, expected) in cases {
            let reference: Reference = text.parse().unwrap();
            assert_eq!(reference.to_string(), expected);
            assert_eq!(reference.url().parse(), Ok(reference));
        }
        let bad =
            ["", "Maps", "maps@", "maps@0", "maps@01", "maps@+1", "link1x", "/x", "http://a/c"];
        assert!(bad.iter().all(|text| text.parse::<Reference>().is_err()));
        assert!(format!("/c/{link}").parse::<Reference>().is_err());
        assert!("/a/maps".parse::<Reference>().is_err());
    }
}
