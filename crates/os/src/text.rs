//! The one reader of files that people edit, or pass on by e-mail.
//!
//! A file is UTF-8, unless a byte order mark says that it is UTF-16. No other encoding is guessed: bytes that
//! cannot be decoded become [`UNDECODED`]. A comment may have those. Whoever parses the text refuses them
//! wherever they would change its meaning, with the advice [`NOT_UTF8`].

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// Stands for bytes that could not be decoded.
pub const UNDECODED: char = char::REPLACEMENT_CHARACTER;
/// What to say of a line that has those.
pub const NOT_UTF8: &str = "has letters in an unknown encoding: save the file as UTF-8";
/// Five times the largest public table of providers, and a ledger of a million entries.
const MAX_BYTES: u64 = 256 << 20;

/// The text of the file at `path`, with `\n` for every kind of line end.
pub fn read(path: &Path) -> io::Result<String> {
    Ok(decode(path)?.0)
}

/// The same, and whether some bytes could not be decoded. If not, each [`UNDECODED`] is the file's own.
pub fn decode(path: &Path) -> io::Result<(String, bool)> {
    let (file, mut bytes) = (File::open(path)?, Vec::new());
    // A pipe has no length.
    if file.metadata()?.len() > MAX_BYTES
        || file.take(MAX_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_BYTES
    {
        let why = format!("it has over {} MiB, so it must be the wrong file", MAX_BYTES >> 20);
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, why));
    }
    Ok(from_bytes(&bytes))
}

/// The same, for a file that has been read already.
pub fn from_bytes(bytes: &[u8]) -> (String, bool) {
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(bytes);
    (text.replace("\r\n", "\n").replace('\r', "\n"), has_errors)
}

/// The lines of `text` that are not blank, each with its number and with nothing invisible at its ends.
pub fn lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let trimmed = text.lines().map(|line| line.trim_matches(is_blank));
    (1..).zip(trimmed).filter(|(_, line)| !line.is_empty())
}

/// The number of the line that has the byte at `offset`.
pub fn line_at(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count()
}

/// White space, the marks without width that come along from web pages, and the byte order mark that
/// joining two files leaves in the middle.
pub fn is_blank(c: char) -> bool {
    c.is_whitespace() || matches!(c, '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{feff}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_has_the_same_lines_however_it_is_saved() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let marked = || "\u{feff}one\r\n\r\nMüller\r\n".encode_utf16();
        for bytes in [
            Vec::from("one\n\nMüller"),
            Vec::from("\u{feff}one\r\n\r\nMüller\r\n"),
            Vec::from("one\r\rMüller\r"),
            Vec::from(" one\u{a0}\n\t\n\u{feff}Müller\u{200b}\n\n"),
            marked().flat_map(u16::to_le_bytes).collect(),
            marked().flat_map(u16::to_be_bytes).collect(),
        ] {
            std::fs::write(&file, bytes).unwrap();
            let text = read(file.path()).unwrap();
            assert_eq!(Vec::from_iter(lines(&text)), [(1, "one"), (3, "Müller")]);
        }
        std::fs::write(&file, b"M\xfcller").unwrap();
        assert_eq!(read(file.path()).unwrap(), format!("M{UNDECODED}ller"));
        file.as_file().set_len(MAX_BYTES + 1).unwrap();
        assert_eq!(read(file.path()).unwrap_err().kind(), io::ErrorKind::FileTooLarge);
    }
}
