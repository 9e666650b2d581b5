//! Making an object of a [multipart](super::multipart) upload's parts.

use axum::http::HeaderMap;
use data_encoding::HEXLOWER;
use futures_util::{StreamExt, TryStreamExt, stream};
use md5::{Digest, Md5};
use s3s::dto::*;
use s3s::{S3ErrorCode, S3Request, S3Response};
use sectionstore_client::Link;
use tokio::time::Instant;

use super::Store;
use super::change::{Basis, Change};
use super::checksum::{Checksum, fields};
use super::commit::Writer;
use super::intake;
use super::multipart::{Open, read_part};
use super::object::{self, Record};
use super::refusal::{Answer, refuse};
use super::spool::{Folder, Part, blocking};
use super::write::writable;

/// Of each part but the last.
const LEAST_PART_BYTES: u64 = 5 << 20;

impl Store {
    pub(super) async fn complete(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<S3Response<CompleteMultipartUploadOutput>> {
        intake::check_xml(&request, None)?;
        let record = self.finish(&request).await?;
        let mut output = CompleteMultipartUploadOutput {
            bucket: Some(request.input.bucket),
            key: Some(request.input.key),
            e_tag: record.e_tag(),
            location: Some(request.uri.path().to_owned()),
            checksum_type: record.checksum.as_ref().map(|it| ChecksumType::from_static(it.kind())),
            ..Default::default()
        };
        Checksum::put(record.checksum.as_ref(), fields!(output));
        Ok(S3Response::new(output))
    }

    /// A completion may be repeated, after its answer was lost or while it is still under way. The one that ends
    /// first deletes the parts, so the other's failure counts only if the object is not there.
    async fn finish(&self, request: &S3Request<CompleteMultipartUploadInput>) -> Answer<Record> {
        let S3Request { input, headers, credentials, .. } = request;
        let came = Instant::now();
        let open = match self
            .open(credentials.as_ref(), [&input.bucket, &input.key, &input.upload_id])
            .await
        {
            Err(cause) if cause.code != S3ErrorCode::NoSuchUpload => return Err(cause),
            open => open,
        };
        let folder = open.as_ref().ok().map(|open| open.folder.clone());
        let record = match (self.completed(input, headers).await, open) {
            (Ok(Some(record)), _) => record,
            (Err(cause), Err(_)) | (_, Err(cause)) => return Err(cause),
            (_, Ok(open)) => match self.assemble(open, input.clone(), headers, came).await {
                Err(cause) if !cause.may_pass() => {
                    self.completed(input, headers).await?.ok_or(cause)?
                }
                record => record?,
            },
        };
        blocking(move || folder.iter().try_for_each(Folder::remove)).await?;
        Ok(record)
    }

    /// The key's record, if this upload has made it, and as this completion describes it.
    async fn completed(
        &self,
        input: &CompleteMultipartUploadInput,
        headers: &HeaderMap,
    ) -> Answer<Option<Record>> {
        let (admitted, record) =
            match async { self.snapshot(&input.bucket).await?.object(&input.key).await }.await {
                Ok(found) => found,
                Err(cause) if cause.may_pass() => return Err(cause),
                Err(_) => return Ok(None),
            };
        let listed = input.multipart_upload.iter().flat_map(|it| it.parts.iter().flatten());
        let md5s = listed
            .map(|it| HEXLOWER.decode(it.e_tag.as_ref()?.value().as_bytes()).ok()?.try_into().ok());
        let is_same = record.upload.as_ref() == Some(&input.upload_id)
            && md5s.collect::<Option<Vec<_>>>().is_some_and(|md5s| etag(&md5s) == record.etag)
            && input.mpu_object_size.is_none_or(|it| it.try_into() == Ok(admitted.link.bytes()))
            && Checksum::claimed(headers)?
                .is_none_or(|it| record.checksum.iter().any(|own| own.bears_out(&it)));
        Ok(is_same.then_some(record))
    }

    /// Makes the object from the parts that a completion lists.
    async fn assemble(
        &self,
        Open { writer, folder, upload }: Open<'_>,
        input: CompleteMultipartUploadInput,
        headers: &HeaderMap,
        came: Instant,
    ) -> Answer<Record> {
        let CompleteMultipartUploadInput { key, upload_id, if_match, if_none_match, .. } = input;
        let listed = input.multipart_upload.and_then(|it| it.parts).unwrap_or_default();
        let parts = listed_parts(&folder, listed).await?;

        let summaries = || parts.iter().map(|(_, part)| &part.summary);
        let bytes: u64 = summaries().map(|part| part.bytes).sum();
        let sums = Vec::from_iter(summaries().map(|part| (part.checksum.clone(), part.bytes)));
        let checksum = match Checksum::claimed(headers)? {
            None => Checksum::joined(&sums, upload.sums_whole),
            Some(claimed) => {
                let mut both =
                    [false, true].into_iter().filter_map(|it| Checksum::joined(&sums, it));
                let wrong = || refuse!(BadDigest, "the parts do not match the object's checksum");
                Some(both.find(|own| own.bears_out(&claimed)).ok_or_else(wrong)?)
            }
        };
        let is_new = |(name, value): (&String, _)| {
            name.starts_with("x-amz-") && upload.headers.get(name) != Some(value)
        };
        if object::kept(headers)?.iter().any(is_new) {
            return Err(refuse!(InvalidArgument, "metadata is given when an upload begins"));
        } else if input.mpu_object_size.is_some_and(|claimed| claimed.try_into() != Ok(bytes)) {
            return Err(refuse!(InvalidRequest, "the parts have {bytes} bytes in all"));
        }
        let etag = etag(&Vec::from_iter(summaries().map(|part| part.md5)));
        let md5 = Some(self.whole_md5(&folder, &parts).await?);
        let record = Record {
            // The clock may have been put right since.
            time: upload.time.min(super::object::now()),
            upload: Some(upload_id),
            md5,
            ..Record::new(etag, upload.headers, checksum)
        };

        let link = self.join(writer, &folder, parts, bytes).await?;
        // The first parts may have been saved days ago.
        self.acknowledge(writer, &link).await?;
        let (object, basis) = (Some((link, record.clone())), Basis::Upload(folder));
        let change = Change { key: writable(&key, true)?, object, if_match, if_none_match, basis };
        writer.commit_since(change, came).await?;
        Ok(record)
    }

    /// Saves what is left to save of a file of so many `bytes`.
    async fn join(
        &self,
        writer: &Writer,
        folder: &Folder,
        mut parts: Vec<(i32, Part)>,
        bytes: u64,
    ) -> Answer<Link> {
        let _lease = self.lease(bytes).await?;
        let rest =
            parts.split_off(parts.iter().take_while(|(_, it)| !it.chunks.is_empty()).count());
        let mut chunks = Vec::from_iter(parts.into_iter().flat_map(|(_, part)| part.chunks));
        let (folder, client) = (folder.clone(), self.client.clone());
        let rest = stream::iter(rest)
            .then(move |(number, part)| read_part(folder.clone(), client.clone(), number, part));
        let publisher = writer.publisher.clone().refusing(self.shared.deny.takedowns());
        let rest = intake::reader(rest.try_flatten().boxed());
        chunks.extend(publisher.put_part(rest, self.chunk_bytes()).await?);
        Ok(publisher.join_parts(&chunks, bytes, self.chunk_bytes()).await?)
    }
}

/// That of an object whose parts have these `md5s`.
fn etag(md5s: &[[u8; 16]]) -> String {
    format!("{}-{}", HEXLOWER.encode(&Md5::digest(md5s.as_flattened())), md5s.len())
}

/// The parts that a completion lists, if each is as it says.
async fn listed_parts(folder: &Folder, listed: Vec<CompletedPart>) -> Answer<Vec<(i32, Part)>> {
    if listed.is_empty() {
        return Err(refuse!(MalformedXML, "a completion must list its parts"));
    } else if !listed.is_sorted_by(|a, b| a.part_number < b.part_number) {
        return Err(refuse!(InvalidPartOrder, "the parts' numbers must rise"));
    }
    let mut parts = Vec::<(i32, Part)>::new();
    for mut listed in listed {
        let (folder, number) = (folder.clone(), listed.part_number.unwrap_or_default());
        let part =
            blocking(move || folder.part(number)).await?.filter(|Part { summary, .. }| {
                listed.e_tag.as_ref().is_some_and(|etag| etag.value() == summary.etag())
                    && Checksum::take(fields!(listed)).all(|it| Some(it) == summary.checksum)
            });
        let part = part.ok_or_else(|| {
            refuse!(InvalidPart, "there is no part {number} with that ETag and checksum")
        })?;
        if parts.last().is_some_and(|(_, last)| last.summary.bytes < LEAST_PART_BYTES) {
            return Err(refuse!(EntityTooSmall, "each part but the last must have at least 5 MiB"));
        }
        parts.push((number, part));
    }
    Ok(parts)
}
