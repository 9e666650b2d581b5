//! Bytes that wait for a ZIP's end. Beyond half a piece, they wait in a temporary file.

use std::io;

use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt};

use crate::content::body::PIECE_BYTES;

#[derive(Default)]
pub(super) struct Later {
    file: Option<File>,
    /// What comes after the file's bytes.
    last: Vec<u8>,
    len: u64,
    is_read: bool,
}

impl Later {
    pub async fn push(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.last.extend(bytes);
        self.len += bytes.len() as u64;
        if self.last.len() >= PIECE_BYTES / 2 {
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(tokio::task::spawn_blocking(tempfile::tempfile).await??.into()),
            };
            file.write_all(&std::mem::take(&mut self.last)).await?;
            file.flush().await?;
        }
        Ok(())
    }

    /// Of all that has been pushed.
    pub fn len(&self) -> u64 {
        self.len
    }

    /// The next piece, which is empty at the end. Nothing may be pushed afterwards.
    pub async fn take(&mut self) -> io::Result<Vec<u8>> {
        let mut piece = Vec::new();
        if let Some(file) = &mut self.file {
            if !std::mem::replace(&mut self.is_read, true) {
                file.rewind().await?;
            }
            piece.reserve(PIECE_BYTES);
            file.read_buf(&mut piece).await?;
        }
        Ok(if piece.is_empty() { std::mem::take(&mut self.last) } else { piece })
    }
}
