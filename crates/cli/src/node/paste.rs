//! Finds an invite in what a volunteer pastes: broken into lines, quoted, or amid other words.
//!
//! Its checksum tells where it ends, so nothing is guessed.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, bail};
use sectionstore_protocol::Invite;
use sectionstore_protocol::codec::WordError;

const KIND: &str = "invite";
/// Room for a long e-mail.
const MAX_FILE_BYTES: u64 = 64 << 10;
/// The first line of an invite is longer than this, and a word such as "invite2027" is not.
const LEAST_START: usize = 30;
/// E-mail breaks lines before this column. So a shorter piece of an invite is no error: more lines
/// are about to be pasted.
const MAIL_COLUMNS: usize = 80;

/// The lines of an invite so far.
#[derive(Default)]
pub struct Paste(String);

impl Paste {
    /// Takes another line. `None` says that more may follow, and that nothing need be said.
    pub fn add(&mut self, line: &str) -> Result<Option<Invite>> {
        for piece in pieces(line) {
            if is_start(piece) {
                self.0.clear();
            } else if self.0.is_empty() {
                continue;
            }
            self.0.push_str(piece);
            match self.0.parse() {
                Ok(invite) => return Ok(Some(invite)),
                Err(newer @ WordError::Version(_)) => return Err(newer.into()),
                Err(_) => {}
            }
        }
        if self.0.is_empty() {
            bail!("an invite starts with \"invite1\", and no file has that name");
        } else if line.is_empty() || has_start(line) && line.len() > MAIL_COLUMNS {
            bail!(
                "so far the invite is cut short or mistyped. Paste all of it, also if it has \
                 several lines, and press Enter"
            );
        }
        Ok(None)
    }
}

/// The one invite in a file, such as a saved e-mail.
pub fn read(path: &Path) -> Result<Invite> {
    let mut bytes = Vec::new();
    let read = File::open(path).and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut bytes));
    read.with_context(|| format!("cannot read {}", path.display()))?;
    // Windows may save text as UTF-16, which for an invite only adds zeros.
    let text = String::from_utf8_lossy(&bytes).replace('\0', "");
    match pieces(&text).filter(|piece| is_start(piece)).count() {
        0 => bail!("there is no invite in that file"),
        1 => Paste::default().add(&text)?.context("the invite in that file is cut short"),
        _ => bail!("that file has several invites, and only one is for you"),
    }
}

/// Whether an invite starts in `text`.
pub fn has_start(text: &str) -> bool {
    pieces(text).any(is_start)
}

fn pieces(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_ascii_alphanumeric()).filter(|piece| !piece.is_empty())
}

fn is_start(piece: &str) -> bool {
    let version = piece.strip_prefix(KIND).and_then(|rest| rest.chars().next());
    piece.len() >= LEAST_START && version.is_some_and(|version| version.is_ascii_digit())
}
