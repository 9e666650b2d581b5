//! The MD5 of an object whose ETag is none, for the programs that sync by it.
//!
//! Without one, rclone and s3cmd compare only lengths, and pass over a correction. Each looks for it in metadata of
//! its own. Other programs would take that for metadata that somebody has set, and do not get it.

use std::sync::Arc;

use axum::http::{HeaderMap, HeaderValue, header};
use data_encoding::{BASE64, HEXLOWER};
use futures_util::TryStreamExt;
use md5::{Digest, Md5};
use quick_cache::sync::Cache;
use sectionstore_client::{Error, Link, Reader};
use sectionstore_protocol::Hash;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::Store;
use super::api::READ_WITHIN;
use super::multipart::READ_AT_ONCE;
use super::object::Record;
use super::refusal::Answer;
use crate::admission::Visit;
use crate::problem::Problem;

/// The files whose MD5 is remembered: about 25 MB.
const FILES: usize = 250_000;
/// A larger file can take longer to read than its asker waits, so only a few such are read at once.
const LARGE_BYTES: u64 = 64 << 20;
const LARGE_AT_ONCE: usize = 4;

pub(super) struct Digests {
    known: Cache<[u8; 32], [u8; 16]>,
    large: Semaphore,
}

impl Digests {
    pub fn new() -> Self {
        let known = Cache::with_weighter(1024, FILES as u64, quick_cache::UnitWeighter);
        Self { known, large: Semaphore::new(LARGE_AT_ONCE) }
    }
}

pub(super) fn is_rclone(request: &HeaderMap) -> bool {
    request.get(header::USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(b"rclone"))
}

impl Store {
    /// The header that tells the sender of `request` the MD5. Only a HEAD `may_read` the file for it.
    pub(super) async fn md5_header(
        self: &Arc<Self>,
        (request, may_read): (&HeaderMap, bool),
        (reader, link): (&Reader, &Link),
        record: &Record,
    ) -> Answer<Option<(&'static str, HeaderValue)>> {
        let (name, text): (_, fn(&[u8]) -> String) = match request.get(header::USER_AGENT) {
            _ if !record.etag.contains('-') => return Ok(None),
            Some(_) if is_rclone(request) => ("x-amz-meta-md5chksum", |md5| BASE64.encode(md5)),
            // s3cmd does not name itself.
            None => ("x-amz-meta-s3cmd-attrs", |md5| format!("md5:{}", HEXLOWER.encode(md5))),
            Some(_) => return Ok(None),
        };
        let id = Hash::of("s3 md5", link).0;
        let md5 = match (record.md5.or_else(|| self.digests.known.get(&id)), link) {
            (Some(md5), _) => md5,
            (None, Link::File(file)) if may_read => {
                let (store, file, window) =
                    (self.clone(), file.clone(), READ_AT_ONCE * self.chunk_bytes());
                let reader = reader.clone().with_window(window);
                let deadline = Instant::now() + READ_WITHIN;
                // It outlasts a request that runs out of time, so that the next one finds the result.
                let work = tokio::spawn(Visit::current().scope(async move {
                    let read = async {
                        let turn =
                            store.digests.large.acquire_many((file.bytes() > LARGE_BYTES).into());
                        let _turn = timeout_at(deadline, turn).await.map_err(|_| Problem::Busy)?;
                        let _lease = store.lease(file.bytes().min(window as u64)).await?;
                        let add = |md5: Md5, piece| std::future::ready(Ok(md5.chain_update(piece)));
                        let md5 =
                            reader.read(&file, 0..file.bytes()).try_fold(Md5::new(), add).await?;
                        Answer::Ok(md5.finalize().into())
                    };
                    store.digests.known.get_or_insert_async(&id, read).await
                }));
                work.await.map_err(|_| Error::Closed)??
            }
            _ => return Ok(None),
        };
        Ok(Some((name, text(&md5).parse().expect("hex and base64 fit a header"))))
    }
}
