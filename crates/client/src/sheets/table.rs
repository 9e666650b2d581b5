//! The format of `sheets.csv`.
//!
//! The header has `label`, `image`, `thumbnail`, `master` and `text`, in any order and case, and any number of
//! columns whose names begin with `other`. Other columns are ignored. Each row is a sheet. Its cells are empty, or
//! paths from the table's folder. Several rows may name one file. Commas, semicolons or tabs part the cells.
//!
//! A spreadsheet would take `=1+1` for a formula and `1-2` for a date. Such a cell is written after an apostrophe,
//! which is dropped when it is read.

use crate::spreadsheet::{self, OpenQuote};
use crate::text;

/// The file's name.
pub const TABLE: &str = "sheets.csv";
/// Ten times the thickest bound volume.
pub const MOST_SHEETS: usize = 20_000;
/// So many sheets with 400 bytes each.
pub const MOST_BYTES: usize = 8 << 20;
/// The files of one sheet.
pub const MOST_FORMS: usize = 16;
const MOST_LABEL_CHARS: usize = 500;
/// The limit of common systems.
const MOST_PATH_BYTES: usize = 4096;
/// So much of a file shows whether it is meant as a table.
pub(super) const START_BYTES: usize = 4096;
/// Each takes a pass over the text to find its line.
const MOST_OPEN_QUOTES: usize = 100;
const COLUMNS: [&str; 5] = ["label", "image", "thumbnail", "master", "text"];

/// What a file is to its sheet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum Role {
    Image,
    Thumbnail,
    Master,
    Text,
    Other,
}

/// A row. Its paths start from the volume's folder, and have `/` between their names. It has at least one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sheet {
    /// What readers call it, such as `12v`. It may be empty.
    pub label: String,
    /// What a browser shows or plays.
    pub image: Option<String>,
    /// A small picture of it.
    pub thumbnail: Option<String>,
    /// What the others were made from.
    pub master: Option<String>,
    /// Its transcript.
    pub text: Option<String>,
    /// Further forms, such as another size, or ALTO beside plain text.
    pub others: Vec<String>,
}

impl Sheet {
    /// Its files, in the order of the [`Role`]s.
    pub fn forms(&self) -> impl Iterator<Item = (Role, &str)> {
        let named = [
            (Role::Image, &self.image),
            (Role::Thumbnail, &self.thumbnail),
            (Role::Master, &self.master),
            (Role::Text, &self.text),
        ];
        let named = named.into_iter().filter_map(|(role, path)| Some((role, path.as_deref()?)));
        named.chain(self.others.iter().map(|path| (Role::Other, &**path)))
    }

    /// The file without which there is no such sheet: its image, or else its master.
    pub fn scan(&self) -> Option<&str> {
        self.image.as_deref().or(self.master.as_deref())
    }
}

/// Why a table cannot be used. Each message can follow "sheets.csv cannot be used, as".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum BadTable {
    #[error("it has over {} MiB or {MOST_SHEETS} sheets: split the volume", MOST_BYTES >> 20)]
    TooLarge,
    #[error("its first line must name the column {0:?} once")]
    Column(&'static str),
    #[error("it has no sheets")]
    Empty,
    #[error(transparent)]
    Quote(#[from] OpenQuote),
    #[error("line {line} {why}")]
    Row { line: usize, why: String },
    #[error("none of its scans is there, such as {0:?}")]
    Missing(String),
    #[error("it names {0:?}, and there is no such file")]
    NoSuchFile(String),
    #[error("it has been taken down")]
    TakenDown,
}

/// A volume's sheets, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Table {
    pub sheets: Vec<Sheet>,
}

impl Table {
    /// Whether a file that starts so is meant as one. An archive may have its own table with that name, as of maps.
    pub fn is_meant(start: &[u8]) -> bool {
        let text = text::from_bytes(&start[..start.len().min(START_BYTES)]).0;
        header_delimiter(&text).is_some()
    }

    /// Reads it however a spreadsheet has saved it. This does not look whether the files are there.
    pub fn parse(bytes: &[u8]) -> Result<Self, BadTable> {
        match Self::salvage(bytes) {
            (table, None) => Ok(table),
            (_, Some(fault)) => Err(fault),
        }
    }

    /// All the sound cells, and the first fault. After a fault, a sheet may have no file.
    pub(super) fn salvage(bytes: &[u8]) -> (Self, Option<BadTable>) {
        let (mut sheets, mut fault) = (Vec::new(), None);
        if let Err(last) = read(bytes, &mut sheets, &mut fault) {
            fault.get_or_insert(last);
        }
        (Self { sheets }, fault)
    }

    /// What [`Self::parse`] reads back as this table, but that line breaks in labels become spaces.
    pub fn write(&self) -> Result<Vec<u8>, BadTable> {
        let others = self.sheets.iter().map(|it| it.others.len()).max().unwrap_or(0);
        let header =
            COLUMNS.map(String::from).into_iter().chain((1..=others).map(|n| format!("other{n}")));
        let mut writer = csv::Writer::from_writer(Vec::new());
        writer.write_record(header).expect("it writes to memory");
        for (line, sheet) in (2..).zip(&self.sheets) {
            let paths = sheet.forms().map(|(_, path)| self::path(path).map(drop));
            let has_a_file = sheet.forms().next().map(drop).ok_or(NO_FILE.to_owned());
            let sound = has_a_file.and(paths.collect::<Result<(), _>>());
            sound.map_err(|why| BadTable::Row { line, why })?;
            let label = sheet.label.replace(['\r', '\n'], " ");
            let named = [&sheet.image, &sheet.thumbnail, &sheet.master, &sheet.text];
            let paths = named.map(Option::as_ref).into_iter();
            let paths = paths.chain((0..others).map(|at| sheet.others.get(at)));
            let cells = [&*label].into_iter().chain(paths.map(|it| it.map_or("", |it| it)));
            let cells = cells.map(|it| if needs_guard(it) { format!("'{it}") } else { it.into() });
            writer.write_record(cells).expect("all rows are equally long");
        }
        let mut bytes = writer.into_inner().expect("it writes to memory");
        // Without the mark, Excel takes it for the system's own encoding.
        if !bytes.is_ascii() {
            bytes.splice(..0, "\u{feff}".bytes());
        }
        Self::parse(&bytes).map(|_| bytes)
    }
}

const NO_FILE: &str = "names no file";

fn heading(cell: &str) -> String {
    cell.trim_matches(text::is_blank).to_ascii_lowercase()
}

/// How many of the columns the `line` names, and what then parts its cells.
fn delimiter(line: &str) -> (usize, u8) {
    let known = |by: u8| {
        let names = line.split(char::from(by)).map(|it| heading(it.trim_matches('"')));
        (names.filter(|it| COLUMNS.contains(&&**it)).count(), by)
    };
    b"\t;,".map(known).into_iter().max_by_key(|it| it.0).expect("there are three")
}

/// That of the line with the columns' names. A title above that line is a slip, of which its author must hear.
fn header_delimiter(text: &str) -> Option<u8> {
    // Further down, a few of those words may be cells of some other table.
    let enough = |nth| if nth < 3 { 2 } else { COLUMNS.len() };
    let mut lines = text::lines(text).map(|it| delimiter(it.1)).enumerate();
    lines.find_map(|(nth, (named, by))| (named >= enough(nth)).then_some(by))
}

/// It goes on past a `fault` where it can, and notes only the first.
fn read(
    bytes: &[u8],
    sheets: &mut Vec<Sheet>,
    fault: &mut Option<BadTable>,
) -> Result<(), BadTable> {
    if bytes.len() > MOST_BYTES {
        return Err(BadTable::TooLarge);
    }
    let (text, has_errors) = text::from_bytes(bytes);
    if let Some(at) = text.find(text::UNDECODED).filter(|_| has_errors) {
        *fault = Some(BadTable::Row { line: text::line_at(&text, at), why: text::NOT_UTF8.into() });
    }
    let by = header_delimiter(&text);
    let mut rows = spreadsheet::rows(&text, by.unwrap_or(b','), true).peekable();
    let is_a_title = |row: &Result<spreadsheet::Row, _>| {
        let is_known = |cell: &&str| COLUMNS.contains(&&*heading(cell));
        by.is_some() && row.as_ref().is_ok_and(|it| it.cells().filter(is_known).count() < 2)
    };
    while rows.next_if(is_a_title).is_some() {
        fault.get_or_insert(BadTable::Column(COLUMNS[0]));
    }
    let header = Vec::from_iter(rows.next().ok_or(BadTable::Empty)??.cells().map(heading));
    // A misspelt column must not pass for an unknown one, or a takedown would miss its files.
    let is_amiss = |name: &&str| header.iter().filter(|it| it == name).count() != 1;
    if let Some(name) = COLUMNS.into_iter().find(is_amiss) {
        fault.get_or_insert(BadTable::Column(name));
    }
    let mut open_quotes = 0;
    for row in rows {
        if sheets.len() == MOST_SHEETS || open_quotes == MOST_OPEN_QUOTES {
            return Err(BadTable::TooLarge);
        }
        let mut sheet = Sheet::default();
        match row.map(|row| (sheet.fill(&header, row.cells()), row)) {
            Ok((None, _)) => {}
            Ok((Some(why), row)) => {
                fault.get_or_insert_with(|| BadTable::Row { line: row.line(), why });
            }
            Err(quote) => {
                open_quotes += 1;
                fault.get_or_insert(quote.into());
            }
        }
        sheets.push(sheet);
    }
    if sheets.is_empty() { Err(BadTable::Empty) } else { Ok(()) }
}

impl Sheet {
    /// Takes the sound `cells`. The first fault is the end of a sentence that begins with the line.
    fn fill<'a>(
        &mut self,
        header: &[String],
        cells: impl Iterator<Item = &'a str>,
    ) -> Option<String> {
        let mut fault = None;
        for (at, cell) in cells.enumerate().filter(|(_, it)| !it.chars().all(text::is_blank)) {
            let cell = cell.strip_prefix('\'').filter(|it| needs_guard(it)).unwrap_or(cell);
            fault = fault.or(self.take(header.get(at), cell).err());
        }
        fault.or_else(|| self.forms().next().is_none().then(|| NO_FILE.into()))
    }

    fn take(&mut self, column: Option<&String>, cell: &str) -> Result<(), String> {
        let is_full = self.forms().count() == MOST_FORMS;
        let path = || match is_full {
            true => Err(format!("names over {MOST_FORMS} files")),
            false => path(cell),
        };
        match &**column.ok_or("has more cells than the first line")? {
            "label" if cell.chars().count() > MOST_LABEL_CHARS => {
                return Err(format!("has a label of over {MOST_LABEL_CHARS} characters"));
            }
            "label" => self.label = cell.into(),
            "image" => self.image = Some(path()?),
            "thumbnail" => self.thumbnail = Some(path()?),
            "master" => self.master = Some(path()?),
            "text" => self.text = Some(path()?),
            column if column.starts_with("other") => self.others.push(path()?),
            _ => {}
        }
        Ok(())
    }
}

/// The path in `cell`, if it stays within the folder on every system.
fn path(cell: &str) -> Result<String, String> {
    let path = cell.trim_start_matches("./");
    let has_a_drive = matches!(path.as_bytes(), [letter, b':', ..] if letter.is_ascii_alphabetic());
    let why = if has_a_drive || path.starts_with('/') || path.split('/').any(|it| it == "..") {
        "which is outside the volume's folder"
    } else if path.contains('\\') {
        "which must have / between its names"
    } else if path.len() > MOST_PATH_BYTES
        || path.contains(['\r', '\n'])
        || !path.split('/').all(crate::folder::is_safe_name)
    {
        "which is no file's path"
    } else {
        return Ok(path.into());
    };
    Err(format!("names {:?}, {why}", String::from_iter(cell.chars().take(200))))
}

/// Whether a spreadsheet would change `cell`, or reading it would drop an apostrophe of its own.
fn needs_guard(cell: &str) -> bool {
    let cell = cell.trim_start_matches(|c| c == '\'' || text::is_blank(c));
    let is_plain_number = cell.parse::<u32>().is_ok_and(|it| it.to_string() == cell);
    let is_like_a_number = cell.contains(|c: char| c.is_ascii_digit())
        && cell.chars().all(|c| c.is_ascii_digit() || " .,:/-()%eE".contains(c));
    cell.starts_with(['=', '+', '-', '@']) || is_like_a_number && !is_plain_number
}
