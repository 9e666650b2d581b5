//! The one reader of tables that people keep in spreadsheets. [`text`] decodes them first.

use crate::text;

/// A quote that is not closed on its line. The rows that follow would count as a part of that cell.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {0} has a quote that does not end there, and may hide rows: take the quote out")]
pub struct OpenQuote(pub usize);

/// A line of a table.
pub struct Row<'a> {
    record: csv::StringRecord,
    text: &'a str,
}

impl Row<'_> {
    /// There is at least one. Rows may differ in how many they have.
    pub fn cells(&self) -> impl Iterator<Item = &str> {
        self.record.iter()
    }

    /// Its number, which takes as long to find as the text above it is.
    pub fn line(&self) -> usize {
        // The reader's position is before any blank lines.
        let rest = &self.text[self.record.position().map_or(0, |at| at.byte() as usize)..];
        text::line_at(self.text, self.text.len() - rest.trim_start_matches('\n').len())
    }
}

/// The rows of `text` that have more than blanks. Unless it `has_quotes`, a quote is a character like any other.
pub fn rows(
    text: &str,
    delimiter: u8,
    has_quotes: bool,
) -> impl Iterator<Item = Result<Row<'_>, OpenQuote>> {
    let mut reader = csv::ReaderBuilder::new();
    reader.delimiter(delimiter).quoting(has_quotes).has_headers(false).flexible(true);
    reader.from_reader(text.as_bytes()).into_records().filter_map(move |record| {
        let row = Row { record: record.expect("the text is UTF-8, and in memory"), text };
        let all = row.record.as_slice();
        if all.contains('\n') {
            return Some(Err(OpenQuote(row.line())));
        }
        (!all.chars().all(text::is_blank)).then_some(Ok(row))
    })
}
