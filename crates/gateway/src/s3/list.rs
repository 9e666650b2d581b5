//! `ListObjects` and `ListObjectsV2`.

use std::future::ready;

use axum::http::HeaderMap;
use data_encoding::BASE64URL_NOPAD;
use futures_util::{StreamExt, TryStreamExt, stream};
use s3s::dto::*;
use s3s::{S3Request, S3Response};
use sectionstore_client::{Link, escape};

use super::Store;
use super::digest::is_rclone;
use super::keys::{Keys, Selection};
use super::object::{self, timestamp};
use super::refusal::{Answer, refuse};
use super::snapshot::Snapshot;
use crate::deny::Admitted;

/// In any one listing.
const MOST_KEYS: i32 = 1000;
/// Each may wait for a shard of attributes.
const RECORDS_AT_ONCE: usize = 32;
/// A key of usual length, in memory and as XML.
const BYTES_PER_KEY: u64 = 1024;

#[derive(Default)]
struct Page {
    contents: Vec<Object>,
    groups: Vec<CommonPrefix>,
    /// The last key or common prefix, if more follow.
    next: Option<String>,
}

/// How keys are written in a listing. XML cannot have every character.
#[derive(Clone, Copy)]
pub(super) struct Encoding(bool);

impl Encoding {
    pub fn new(asked: Option<&EncodingType>) -> Answer<Self> {
        match asked.map(EncodingType::as_str) {
            None | Some(EncodingType::URL) => Ok(Self(asked.is_some())),
            Some(_) => Err(refuse!(InvalidArgument, "the only encoding-type is url")),
        }
    }

    pub fn of(self, key: String) -> String {
        if self.0 { Vec::from_iter(key.split('/').map(escape)).join("/") } else { key }
    }
}

/// How many items a listing has at most.
pub(super) fn limit(asked: Option<i32>) -> Answer<usize> {
    let most = asked.unwrap_or(MOST_KEYS).min(MOST_KEYS).try_into();
    most.map_err(|_| refuse!(InvalidArgument, "a listing's length cannot be negative"))
}

impl Store {
    pub(super) async fn list(
        &self,
        request: S3Request<ListObjectsInput>,
    ) -> Answer<S3Response<ListObjectsOutput>> {
        let ListObjectsInput { bucket, delimiter, encoding_type, marker, max_keys, prefix, .. } =
            request.input;
        let [prefix, delimiter, marker] =
            [prefix, delimiter, marker].map(Option::unwrap_or_default);
        let selection = Selection { prefix: &prefix, delimiter: &delimiter, after: &marker };
        let encoding = Encoding::new(encoding_type.as_ref())?;
        let page =
            self.page((&request.headers, &bucket), selection, limit(max_keys)?, encoding).await?;
        Ok(S3Response::new(ListObjectsOutput {
            name: Some(bucket),
            // As S3 has it: programs decode this one only in the second kind of listing.
            prefix: Some(prefix),
            marker: Some(encoding.of(marker)),
            max_keys: max_keys.or(Some(MOST_KEYS)),
            is_truncated: Some(page.next.is_some()),
            contents: Some(page.contents),
            common_prefixes: Some(page.groups),
            delimiter: Some(encoding.of(delimiter)).filter(|it| !it.is_empty()),
            next_marker: page.next.map(|key| encoding.of(key)),
            encoding_type,
            ..Default::default()
        }))
    }

    pub(super) async fn list_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Answer<S3Response<ListObjectsV2Output>> {
        let input = request.input;
        let [prefix, delimiter] = [input.prefix, input.delimiter].map(Option::unwrap_or_default);
        let after = match input.continuation_token.as_ref().filter(|token| !token.is_empty()) {
            Some(token) => BASE64URL_NOPAD
                .decode(token.as_bytes())
                .ok()
                .and_then(|it| String::from_utf8(it).ok()),
            None => Some(input.start_after.clone().unwrap_or_default()),
        };
        let after = after.ok_or_else(|| {
            refuse!(InvalidArgument, "no listing has given this continuation token")
        })?;
        let selection = Selection { prefix: &prefix, delimiter: &delimiter, after: &after };
        let encoding = Encoding::new(input.encoding_type.as_ref())?;
        let page = self
            .page((&request.headers, &input.bucket), selection, limit(input.max_keys)?, encoding)
            .await?;
        Ok(S3Response::new(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: Some(encoding.of(prefix)),
            max_keys: input.max_keys.or(Some(MOST_KEYS)),
            key_count: (page.contents.len() + page.groups.len()).try_into().ok(),
            continuation_token: input.continuation_token,
            is_truncated: Some(page.next.is_some()),
            next_continuation_token: page.next.map(|key| BASE64URL_NOPAD.encode(key.as_bytes())),
            contents: Some(page.contents),
            common_prefixes: Some(page.groups),
            delimiter: Some(encoding.of(delimiter)).filter(|it| !it.is_empty()),
            encoding_type: input.encoding_type,
            start_after: input.start_after.map(|key| encoding.of(key)),
            ..Default::default()
        }))
    }

    async fn page(
        &self,
        (request, bucket): (&HeaderMap, &str),
        selection: Selection<'_>,
        most: usize,
        encoding: Encoding,
    ) -> Answer<Page> {
        let _lease = self.shared.budget.lease(most as u64 * BYTES_PER_KEY).await?;
        let snapshot = &self.snapshot(bucket).await?;
        let folder = selection.prefix.strip_suffix('/');
        let keys = stream::try_unfold(Keys::new(snapshot, selection), |mut keys| async move {
            Ok(keys.next().await?.map(|(key, link)| (describe(snapshot, key, link), keys)))
        });
        let rows = keys.try_buffered(RECORDS_AT_ONCE).try_filter_map(|row| ready(Ok(row)));
        let mut rows: Vec<_> = rows.take(most + 1).boxed().try_collect().await?;
        if let Some(path) = folder.filter(|_| rows.is_empty() && is_rclone(request)) {
            Box::pin(ensure_no_file(snapshot, path)).await?;
        }
        let mut page = Page::default();
        if rows.len() > most {
            rows.pop();
            page.next = rows.last().map(|(key, _)| key.clone());
        }
        for (key, object) in rows {
            let key = Some(encoding.of(key));
            match object {
                Some(object) => page.contents.push(Object { key, ..object }),
                None => page.groups.push(CommonPrefix { prefix: key }),
            }
        }
        Ok(page)
    }
}

/// rclone takes a file whose `HEAD` has failed for a folder. If that were empty, it would copy nothing and succeed,
/// and a sync would empty its target.
async fn ensure_no_file(snapshot: &Snapshot<'_>, path: &str) -> Answer<()> {
    match snapshot.object(path).await {
        Ok((Admitted { link: Link::File(_), .. }, _)) => Err(refuse!(
            InvalidRequest,
            "{path:?} is a file, and no folder: if it could not be read just now, run this again"
        )),
        Err(refusal) if refusal.may_pass() => Err(refusal),
        _ => Ok(()),
    }
}

/// The row for what [`Keys`] has given, if it has one.
async fn describe(
    snapshot: &Snapshot<'_>,
    key: String,
    link: Option<Link>,
) -> Answer<Option<(String, Option<Object>)>> {
    let Some(link) = link else { return Ok(Some((key, None))) };
    let record = snapshot.record(key.trim_end_matches('/'), &link).await?;
    let object = record.map(|record| Object {
        e_tag: record.e_tag(),
        last_modified: timestamp(record.time),
        size: object::length(&link).try_into().ok(),
        storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
        ..Default::default()
    });
    Ok(object.map(|object| (key, Some(object))))
}
