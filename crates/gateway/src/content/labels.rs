//! The `Content-Type` that a file is sent with.
//!
//! A text's encoding shows only where it leaves ASCII, which may be long after its start. So such a text is read on,
//! and if that takes too long, its label names no encoding.

use bytes::Bytes;
use quick_cache::sync::Cache;
use sectionstore_client::{Error, FileLink};
use tokio::time::{Instant, timeout_at};

use super::body::Pieces;
use super::download::Download;
use super::media;

/// These take about 20 MiB.
const KEPT: usize = 1 << 16;
/// How far a text is searched for a byte beyond ASCII.
const MOST_ASCII_BYTES: u64 = 1 << 20;

/// Those of files that were lately sent. Finding a text's encoding costs forty times as much as sending the text.
pub(super) struct Labels(Cache<(FileLink, Option<&'static str>, usize), String>);

impl Labels {
    pub fn new() -> Self {
        Self(Cache::new(KEPT))
    }

    /// For a `file` that begins with `start`, and whose name may give its type. Until the `deadline`, it may
    /// `download` the file up to some offset.
    pub async fn of(
        &self,
        (file, named): (&FileLink, Option<&'static str>),
        start: &[u8],
        (download, deadline): (impl Fn(u64) -> Download, Instant),
    ) -> String {
        let key = (file.clone(), named, start.len());
        if let Some(label) = self.0.get(&key) {
            return label;
        }
        let mime = media::kind(named, start);
        let mut label = media::labelled(mime, start, start.len() as u64 == file.bytes());
        let start = uncut(start);
        if label.ends_with("utf-8") && start.is_ascii() && file.bytes() > key.2 as u64 {
            let search = beyond_ascii(download(file.bytes().min(MOST_ASCII_BYTES)));
            label = match Box::pin(timeout_at(deadline, search)).await {
                Ok(Ok(Some(later)))
                    if file.bytes() > MOST_ASCII_BYTES && uncut(&later).is_ascii() =>
                {
                    mime.to_owned()
                }
                Ok(Ok(Some(later))) => media::labelled(
                    mime,
                    &[start, &later].concat(),
                    file.bytes() <= MOST_ASCII_BYTES,
                ),
                Ok(Ok(None)) if file.bytes() <= MOST_ASCII_BYTES => label,
                Ok(Ok(None)) => mime.to_owned(),
                // The next reader may have more luck.
                _ => return mime.to_owned(),
            };
        }
        self.0.insert(key, label.clone());
        label
    }
}

/// Without the last three bytes, which may be a part of a character.
fn uncut(piece: &[u8]) -> &[u8] {
    &piece[..piece.len().saturating_sub(3)]
}

/// The first piece that is not all ASCII, with the next, in which its last character may end.
async fn beyond_ascii(mut text: Download) -> Result<Option<Bytes>, Error> {
    while let Some(piece) = text.next().await? {
        if !piece.is_ascii() {
            return Ok(Some([piece, text.next().await?.unwrap_or_default()].concat().into()));
        }
    }
    Ok(None)
}
