//! The `Title:`, `Date:` and `Rights:` lines with which a folder's `About.txt` may begin.

use crate::text;

/// The file's name. Pages find it in any case.
pub const ABOUT: &str = "About.txt";
/// A longer file is no introduction, and states nothing.
pub const MOST_ABOUT_BYTES: u64 = 32 << 10;
/// A longer value is cut, as it stands in every row of a listing and every hit.
const MOST_CHARS: usize = 500;

/// What a folder says of itself. No value is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct About {
    pub title: Option<String>,
    /// In any words, such as `1813 to 1850`.
    pub date: Option<String>,
    /// In words, or as the URL of a licence or rights statement.
    pub rights: Option<String>,
}

impl About {
    /// The leading lines of `text`, in any order and case, and the text that follows them.
    pub fn parse(text: &str) -> (Self, &str) {
        let (mut about, mut rest) = (Self::default(), text);
        loop {
            let start = rest.trim_start_matches(text::is_blank);
            let (line, after) = start.split_once(['\n', '\r']).unwrap_or((start, ""));
            let Some((key, value)) = line.split_once(':') else { return (about, rest) };
            let field = match &*key.trim_end().to_ascii_lowercase() {
                "title" if about.title.is_none() => &mut about.title,
                "date" if about.date.is_none() => &mut about.date,
                "rights" if about.rights.is_none() => &mut about.rights,
                _ => return (about, rest),
            };
            let mut chars = value.trim_matches(text::is_blank).chars();
            let value = String::from_iter(chars.by_ref().take(MOST_CHARS));
            *field = Some(value + chars.next().map_or("", |_| "…")).filter(|it| !it.is_empty());
            rest = after;
        }
    }

    /// The lines that state it.
    pub fn write(&self) -> String {
        let fields = [("Title", &self.title), ("Date", &self.date), ("Rights", &self.rights)];
        let line = |(key, value): (_, &Option<String>)| {
            Some(format!("{key}: {}\n", value.as_ref()?.replace(['\r', '\n'], " ")))
        };
        fields.into_iter().filter_map(line).collect()
    }
}
