//! Bytes that wait for a ZIP's end. Beyond half a piece, they wait in a temporary file, while that takes them.

use std::io;

use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt};
use tokio::sync::{Semaphore, SemaphorePermit};
use tracing::warn;

use crate::content::body::PIECE_BYTES;

/// What all ZIPs together may keep in memory while their temporary files fail.
static RESERVE: Semaphore = Semaphore::const_new(128 << 20);

#[derive(Default)]
pub(super) struct Later {
    file: Option<File>,
    /// What comes after the file's bytes.
    last: Vec<u8>,
    len: u64,
    /// The sound bytes of the file that have yet to be read.
    stored: u64,
    /// For `last`, once the file has failed.
    reserved: Option<SemaphorePermit<'static>>,
    is_read: bool,
}

impl Later {
    pub async fn push(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.last.extend(bytes);
        self.len += bytes.len() as u64;
        if self.reserved.is_none()
            && self.last.len() >= PIECE_BYTES / 2
            && let Err(cause) = self.store().await
        {
            warn!("a ZIP's temporary file cannot be written: {cause}");
            self.reserved = RESERVE.try_acquire_many(0).ok();
        }
        if let Some(reserved) = &mut self.reserved {
            let more = RESERVE.try_acquire_many(bytes.len() as u32);
            reserved.merge(more.map_err(|_| io::ErrorKind::OutOfMemory)?);
        }
        Ok(())
    }

    async fn store(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tokio::task::spawn_blocking(tempfile::tempfile).await??.into()),
        };
        file.write_all(&self.last).await?;
        file.flush().await?;
        self.stored += std::mem::take(&mut self.last).len() as u64;
        Ok(())
    }

    /// Of all that has been pushed.
    pub fn len(&self) -> u64 {
        self.len
    }

    /// The next piece, which is empty at the end. Nothing may be pushed afterwards.
    pub async fn take(&mut self) -> io::Result<Vec<u8>> {
        let mut piece = Vec::new();
        if let (Some(file), 1..) = (&mut self.file, self.stored) {
            if !std::mem::replace(&mut self.is_read, true) {
                file.rewind().await?;
            }
            piece.reserve(PIECE_BYTES);
            self.stored -= file.take(self.stored).read_buf(&mut piece).await? as u64;
        }
        Ok(if piece.is_empty() { std::mem::take(&mut self.last) } else { piece })
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn bytes_wait_in_memory_if_the_disk_is_full() {
    let file = File::options().write(true).open("/dev/full").await.unwrap().into();
    let mut later = Later { file, ..Later::default() };
    for _ in 0..3 {
        later.push(&[7; PIECE_BYTES]).await.unwrap();
    }
    assert!(later.take().await.unwrap() == [7; 3 * PIECE_BYTES]);
}
