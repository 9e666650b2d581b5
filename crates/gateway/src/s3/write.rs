//! Putting, copying and deleting whole objects.

use axum::http::{HeaderMap, HeaderName, header};
use futures_util::StreamExt;
use futures_util::future::join_all;
use s3s::dto::*;
use s3s::{S3ErrorCode, S3Request, S3Response};
use sectionstore_client::{FileLink, Link};
use tokio::io::AsyncReadExt;
use tokio::sync::watch;
use tokio::time::Instant;

use super::Store;
use super::change::{Basis, Change};
use super::checksum::{Algorithm, Checksum, fields};
use super::commit::Writer;
use super::intake::{self, Claims, WINDOW_CHUNKS};
use super::object::{self, Key, Record, timestamp};
use super::read::{only_newest, unmet};
use super::refusal::{Answer, Refusal, refuse};
use crate::conditions::Verdict;
use crate::deny::Admitted;

/// How often a change of metadata begins anew, when the key's bytes have changed under it.
const MOST_RETRIES: usize = 2;
/// An object of up to so many bytes is saved as quickly as a version's pages.
const EARLY_BYTES: u64 = 64 << 10;

impl Store {
    pub(super) async fn put(
        &self,
        request: S3Request<PutObjectInput>,
    ) -> Answer<S3Response<PutObjectOutput>> {
        let (claims, time) =
            (Claims::of(&request, Algorithm::asked(&request.headers)?)?, object::now());
        let PutObjectInput { bucket, key, body, if_match, if_none_match, .. } = request.input;
        let writer = self.writer(request.credentials.as_ref(), &bucket).await?;
        let (key, headers) = (writable(&key, claims.length > 0)?, object::kept(&request.headers)?);
        let publisher = writer.publisher.clone().refusing(self.shared.deny.takedowns());
        let publisher = publisher.with_window(WINDOW_CHUNKS * self.chunk_bytes());
        // Even chunks that wait for their section stay within the window, as only that is leased.
        let publisher = publisher.borrowing(0, |_| None::<()>);
        let (arrival, last_arrival) = watch::channel(Instant::now());
        let pieces = intake::pieces(body).inspect(move |_| _ = arrival.send(Instant::now()));
        let (place, mut intake) = self.admit(writer, &key.path, claims, pieces.boxed()).await?;
        // A writer of one small object at a time waits for round trips, so its object is saved beside its version.
        let is_early = place.is_alone()
            && (1..=EARLY_BYTES.min(self.chunk_bytes() as u64)).contains(&intake.length);
        let mut unsaved = Vec::new();
        let link = if is_early {
            intake.input.read_to_end(&mut unsaved).await?;
            Link::File(FileLink::of_chunk(&unsaved))
        } else {
            publisher.put_stream(&mut intake.input).await?
        };
        let summary = intake.summary();
        let record =
            Record { time, ..Record::new(summary.etag(), headers, summary.checksum.clone()) };
        let output = PutObjectOutput { e_tag: record.e_tag(), ..Default::default() };
        let (object, sent) = (Some((link, record)), *last_arrival.borrow());
        let change = Change { key, object, if_match, if_none_match, basis: Basis::None };
        if is_early {
            let save = async { Ok(publisher.put_chunks([unsaved.into()]).await?) };
            writer.commit_beside(change, sent, save).await?;
        } else {
            writer.commit(change, sent).await?;
        }
        self.shared.metrics.uploaded_bytes.inc_by(summary.bytes);
        Ok(S3Response::with_headers(output, Checksum::headers(summary.checksum.as_ref())))
    }

    /// This moves no bytes: the new key gets the same link.
    pub(super) async fn copy(
        &self,
        request: S3Request<CopyObjectInput>,
    ) -> Answer<S3Response<CopyObjectOutput>> {
        let S3Request { input, headers, credentials, .. } = request;
        let writer = self.writer(credentials.as_ref(), &input.bucket).await?;
        let came = Instant::now();
        for _ in 0..MOST_RETRIES {
            match self.copy_once(writer, &input, &headers, came).await {
                Err(cause) if cause.code == S3ErrorCode::ConditionalRequestConflict => {}
                answer => return answer,
            }
        }
        self.copy_once(writer, &input, &headers, came).await
    }

    async fn copy_once(
        &self,
        writer: &Writer,
        input: &CopyObjectInput,
        headers: &HeaderMap,
        came: Instant,
    ) -> Answer<S3Response<CopyObjectOutput>> {
        let replaces = match input.metadata_directive.as_ref().map(MetadataDirective::as_str) {
            None | Some(MetadataDirective::COPY) => false,
            Some(MetadataDirective::REPLACE) => true,
            Some(_) => {
                return Err(refuse!(InvalidArgument, "a metadata directive is COPY or REPLACE"));
            }
        };
        let is_in_place = matches!(&input.copy_source, CopySource::Bucket { bucket, key, .. } if **bucket == input.bucket && **key == input.key);
        if is_in_place && !replaces {
            return Err(refuse!(
                InvalidRequest,
                "a copy to the same key must replace the metadata"
            ));
        }
        let (source, mut record) = self.source(&input.copy_source, headers).await?;
        if Algorithm::asked(headers)?
            .is_some_and(|it| Some(it) != record.checksum.as_ref().map(|own| own.algorithm))
        {
            return Err(refuse!(
                NotImplemented,
                "a copy keeps its source's checksum: upload the object for another"
            ));
        }
        let link = match object::length(&source.link) {
            0 => writer.publisher.join_parts(&[], 0, self.chunk_bytes()).await?,
            _ => source.link.clone(),
        };
        (record.upload, record.time) = (None, object::now());
        if replaces {
            record.headers = object::kept(headers)?;
        }
        let mut result = CopyObjectResult { e_tag: record.e_tag(), ..Default::default() };
        Checksum::put(record.checksum.as_ref(), fields!(result));
        let change = Change {
            key: writable(&input.key, link.bytes() > 0)?,
            object: Some((link.clone(), record)),
            basis: if is_in_place { Basis::Bytes(source.link) } else { Basis::None },
            if_match: condition(headers, header::IF_MATCH)?,
            if_none_match: condition(headers, header::IF_NONE_MATCH)?,
        };
        self.acknowledge(writer, &link).await?;
        result.last_modified = timestamp(writer.commit_since(change, came).await?);
        Ok(S3Response::new(CopyObjectOutput {
            copy_object_result: Some(result),
            ..Default::default()
        }))
    }

    /// What a copy is made of, if it is as the request's `headers` demand.
    pub(super) async fn source(
        &self,
        source: &CopySource,
        headers: &HeaderMap,
    ) -> Answer<(Admitted, Record)> {
        let CopySource::Bucket { bucket, key, version_id } = source else {
            return Err(refuse!(NotImplemented, "a copy's source must be BUCKET/KEY"));
        };
        only_newest(version_id.as_deref())?;
        let (admitted, record) = self.snapshot(bucket).await?.object(key).await?;
        match record.validators().judge(headers, "x-amz-copy-source-") {
            Verdict::Send => Ok((admitted, record)),
            Verdict::Failed => Err(unmet()),
            _ => Err(refuse!(PreconditionFailed, "the copy's source has not changed")),
        }
    }

    pub(super) async fn delete(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Answer<S3Response<DeleteObjectOutput>> {
        let DeleteObjectInput { bucket, key, if_match, version_id, .. } = request.input;
        only_newest(version_id.as_deref())?;
        delete(self.writer(request.credentials.as_ref(), &bucket).await?, &key, if_match).await?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    pub(super) async fn delete_many(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Answer<S3Response<DeleteObjectsOutput>> {
        let writer = self.writer(request.credentials.as_ref(), &request.input.bucket).await?;
        intake::check_xml(&request, Checksum::claimed(&request.headers)?)?;
        let Delete { objects, quiet } = request.input.delete;
        if objects.len() > 1000 {
            return Err(refuse!(MalformedXML, "one request deletes up to 1,000 keys"));
        }
        let answers = join_all(objects.iter().map(|object| async move {
            only_newest(object.version_id.as_deref())?;
            if object.size.is_some() || object.last_modified_time.is_some() {
                return Err(refuse!(NotImplemented, "only an ETag can be a condition"));
            }
            let if_match = object.e_tag.clone().filter(|etag| etag.value() != "*");
            delete(writer, &object.key, if_match.map(ETagCondition::ETag)).await
        }))
        .await;
        // Few programs look for errors in a 200, and none tries again for them. Deletions can be repeated.
        let is_passing = |it: &&Refusal| {
            it.code != S3ErrorCode::NotImplemented
                && it
                    .status
                    .or(it.code.status_code())
                    .is_some_and(|status| status.is_server_error())
        };
        if let Some(refusal) = answers.iter().filter_map(|it| it.as_ref().err()).find(is_passing) {
            return Err(refusal.clone());
        }
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for (ObjectIdentifier { key, version_id, .. }, answer) in objects.into_iter().zip(answers) {
            match answer {
                Ok(()) if quiet == Some(true) => {}
                Ok(()) => {
                    deleted.push(DeletedObject { key: Some(key), version_id, ..Default::default() })
                }
                Err(refusal) => {
                    let (code, message) =
                        (Some(refusal.code.as_str().into()), Some(refusal.message));
                    errors.push(Error { code, key: Some(key), message, version_id });
                }
            }
        }
        Ok(S3Response::new(DeleteObjectsOutput {
            deleted: Some(deleted),
            errors: Some(errors),
            ..Default::default()
        }))
    }
}

async fn delete(writer: &Writer, key: &str, if_match: Option<ETagCondition>) -> Answer<()> {
    // A key that cannot be a path is gone already.
    let Ok(key) = Key::new(key) else { return Ok(()) };
    writer
        .commit(
            Change { key, object: None, if_match, if_none_match: None, basis: Basis::None },
            Instant::now(),
        )
        .await
        .map(drop)
}

pub(super) fn writable(text: &str, has_bytes: bool) -> Answer<Key> {
    let key = Some(Key::new(text)?).filter(|key| !(key.is_folder && has_bytes));
    key.ok_or_else(|| {
        refuse!(
            InvalidArgument,
            "the key {text:?} ends in a slash, so it is a folder and can have no bytes"
        )
    })
}

fn condition(headers: &HeaderMap, name: HeaderName) -> Answer<Option<ETagCondition>> {
    let parsed = headers.get(&name).map(|value| ETagCondition::parse_http_header(value.as_bytes()));
    parsed.transpose().map_err(|_| refuse!(InvalidArgument, "{name} must be one ETag, or *"))
}
