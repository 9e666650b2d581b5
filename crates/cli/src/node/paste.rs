//! Finds an invite in what a volunteer pastes: broken into lines, quoted, or amid other words.
//!
//! Its checksum tells where it ends, so nothing is guessed.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use sectionstore_client::text;
use sectionstore_protocol::codec::WordError;

use crate::desk::claim::InviteWord;
use crate::words::{self, is_start, pieces};

const KIND: &str = "invite";
/// E-mail breaks lines before this column. So a shorter piece of an invite is no error: more lines
/// are about to be pasted.
const MAIL_COLUMNS: usize = 80;

/// The lines of an invite so far.
#[derive(Default)]
pub struct Paste(String);

impl Paste {
    /// Takes another line. `None` says that more may follow, and that nothing need be said.
    pub fn add(&mut self, line: &str) -> Result<Option<InviteWord>> {
        for piece in pieces(line) {
            if is_start(KIND, piece) {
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
pub fn read(path: &Path) -> Result<InviteWord> {
    let text = text::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(has_start(&text), "there is no invite in that file");
    words::find(KIND, &text)
}

/// Whether an invite starts in `text`.
pub fn has_start(text: &str) -> bool {
    pieces(text).any(|piece| is_start(KIND, piece))
}
