//! Multipart uploads.
//!
//! A part that is a whole number of chunks goes straight to the network, as it most likely begins where a
//! chunk of the file does. Any other waits in the [spool](super::spool), as the last one usually does. At the
//! end, all from the first such part on is cut anew. So the file gets the link that `put` would give it.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use md5::{Digest, Md5};
use s3s::auth::Credentials;
use s3s::dto::{self, *};
use s3s::{S3Request, S3Response};
use sectionstore_client::{ChunkSource, Client, Link};

use super::Store;
use super::checksum::{Algorithm, Checksum, fields};
use super::commit::Writer;
use super::intake::{self, Claims, Pieces, Summary};
use super::object::{self, timestamp};
use super::refusal::{Answer, refuse};
use super::spool::{Arriving, BUFFER_BYTES, Folder, Part, Upload, blocking, damaged};
use super::write::writable;

const MOST_PARTS: i32 = 10_000;
/// The chunks of a part that are read from the network at once.
pub(super) const READ_AT_ONCE: usize = 4;

/// An upload that a request has named, and may write to.
pub(super) struct Open<'a> {
    pub writer: &'a Writer,
    pub folder: Folder,
    pub upload: Upload,
}

impl Store {
    pub(super) async fn begin(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<S3Response<CreateMultipartUploadOutput>> {
        let CreateMultipartUploadInput { bucket, key, checksum_algorithm, checksum_type, .. } =
            request.input;
        self.spool_writer(request.credentials.as_ref(), &bucket).await?;
        let (spool, name) = (self.spool.clone(), super::name(&bucket)?);
        writable(&key, true)?;
        let algorithm =
            checksum_algorithm.as_ref().map(|it| Algorithm::named(it.as_str())).transpose()?;
        let sums_whole =
            checksum_type.as_ref().is_some_and(|it| it.as_str() == ChecksumType::FULL_OBJECT);
        if sums_whole && algorithm.and_then(Algorithm::crc).is_none() {
            return Err(refuse!(InvalidRequest, "a checksum of the full object must be a CRC"));
        }
        let headers = object::kept(&request.headers)?;
        let upload =
            Upload { key: key.clone(), time: object::now(), headers, algorithm, sums_whole };
        Ok(S3Response::new(CreateMultipartUploadOutput {
            upload_id: Some(blocking(move || Folder::create(&spool, &name, &upload)).await?),
            bucket: Some(bucket),
            key: Some(key),
            checksum_algorithm,
            checksum_type,
            ..Default::default()
        }))
    }

    /// A gateway that is cut off cannot know whether a grant has been revoked, and no node will tell it.
    async fn spool_writer(
        &self,
        credentials: Option<&Credentials>,
        bucket: &str,
    ) -> Answer<&Writer> {
        self.shared.deny.current_takedowns().await?;
        self.writer(credentials, bucket).await
    }

    pub(super) async fn open(
        &self,
        credentials: Option<&Credentials>,
        [bucket, key, id]: [&str; 3],
    ) -> Answer<Open<'_>> {
        let writer = self.spool_writer(credentials, bucket).await?;
        let folder = Folder::at(&self.spool, &super::name(bucket)?, id)?;
        let (upload, folder) = blocking(move || Ok((folder.upload()?, folder))).await?;
        let open = (upload.key == key).then_some(Open { writer, folder, upload });
        open.ok_or_else(|| refuse!(NoSuchUpload, "this upload is for another key"))
    }

    pub(super) async fn put_part(
        self: &Arc<Self>,
        mut request: S3Request<UploadPartInput>,
    ) -> Answer<S3Response<UploadPartOutput>> {
        let body = intake::pieces(request.input.body.take());
        let UploadPartInput { bucket, key, upload_id, part_number, .. } = &request.input;
        let open = self.open(request.credentials.as_ref(), [bucket, key, upload_id]).await?;
        let claims = Claims::of(&request, open.upload.algorithm)?;
        let summary = self.keep_part(open, *part_number, claims, body).await?;
        let mut output =
            UploadPartOutput { e_tag: Some(ETag::Strong(summary.etag())), ..Default::default() };
        Checksum::put(summary.checksum.as_ref(), fields!(output));
        Ok(S3Response::new(output))
    }

    pub(super) async fn copy_part(
        self: &Arc<Self>,
        request: S3Request<UploadPartCopyInput>,
    ) -> Answer<S3Response<UploadPartCopyOutput>> {
        let UploadPartCopyInput {
            bucket,
            key,
            upload_id,
            part_number,
            copy_source,
            copy_source_range,
            ..
        } = &request.input;
        let open = self.open(request.credentials.as_ref(), [bucket, key, upload_id]).await?;
        let (source, _) = self.source(copy_source, &request.headers).await?;
        let bytes = object::length(&source.link);
        let range = match copy_source_range.as_deref().map(dto::Range::parse) {
            None => 0..bytes,
            Some(Ok(dto::Range::Int { first, last: Some(last) })) if last < bytes => {
                first..last + 1
            }
            Some(Ok(dto::Range::Int { last: Some(_), .. })) => {
                return Err(refuse!(InvalidRange, "the source has only {bytes} bytes"));
            }
            Some(_) => {
                return Err(refuse!(InvalidArgument, "a source's range is bytes=FIRST-LAST"));
            }
        };
        let claims = Claims::none(range.end - range.start, open.upload.algorithm)?;
        let body = match &source.link {
            Link::File(file) => source
                .reader
                .with_window(READ_AT_ONCE * self.chunk_bytes())
                .read(file, range)
                .err_into()
                .boxed(),
            Link::Folder(_) => stream::empty().boxed(),
        };
        let summary = self.keep_part(open, *part_number, claims, body).await?;
        let (e_tag, last_modified) = (Some(ETag::Strong(summary.etag())), timestamp(object::now()));
        let mut result = CopyPartResult { e_tag, last_modified, ..Default::default() };
        Checksum::put(summary.checksum.as_ref(), fields!(result));
        Ok(S3Response::new(UploadPartCopyOutput {
            copy_part_result: Some(result),
            ..Default::default()
        }))
    }

    async fn keep_part(
        self: &Arc<Self>,
        Open { writer, folder, upload }: Open<'_>,
        number: i32,
        claims: Claims,
        body: Pieces,
    ) -> Answer<Summary> {
        if !(1..=MOST_PARTS).contains(&number) {
            return Err(refuse!(InvalidArgument, "a part's number is from 1 to {MOST_PARTS}"));
        }
        let (part, chunk_bytes) = (format!("{}//{number}", upload.key), self.chunk_bytes());
        let (_place, mut intake) = self.admit(writer, &part, claims, body).await?;
        let waiting =
            if intake.length.is_multiple_of(chunk_bytes as u64) { 0 } else { intake.length };
        let mut arriving = Arriving::new(folder.clone(), waiting).await?;
        let mut chunks = Vec::new();
        if waiting == 0 {
            let publisher = writer.publisher.clone().refusing(self.shared.deny.takedowns());
            chunks = publisher.put_part(&mut intake.input, chunk_bytes).await?;
        } else {
            arriving = arriving.fill(&mut intake.input).await?;
        }
        let summary = intake.summary();
        // A body can be made to take hours.
        self.ensure_live(writer).await?;
        let part = Part { summary: summary.clone(), time: object::now(), chunks };
        let keep =
            move || folder.keep(arriving.draft(), &number.to_string(), &part).map(|()| folder);
        tokio::spawn(self.clone().hash_ahead(blocking(keep).await?));
        self.shared.metrics.uploaded_bytes.inc_by(summary.bytes);
        Ok(summary)
    }

    pub(super) async fn abort(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<S3Response<AbortMultipartUploadOutput>> {
        let AbortMultipartUploadInput { bucket, key, upload_id, .. } = &request.input;
        let Open { folder, .. } =
            self.open(request.credentials.as_ref(), [bucket, key, upload_id]).await?;
        blocking(move || folder.remove()).await?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }
}

/// A part's bytes. They end with an error unless they are those that have come.
pub(super) async fn read_part(
    folder: Folder,
    network: Client,
    number: i32,
    part: Part,
) -> Answer<Pieces> {
    let (sent, pieces) = (part.summary.md5, read_unchecked(folder, network, number, part).await?);
    let checked = stream::try_unfold((pieces, Md5::new()), move |(mut pieces, md5)| async move {
        match pieces.try_next().await? {
            Some(piece) => Ok(Some((piece.clone(), (pieces, md5.chain_update(piece))))),
            None => {
                (md5.finalize()[..] == sent).then_some(None).ok_or_else(|| damaged(number).into())
            }
        }
    });
    Ok(checked.boxed())
}

async fn read_unchecked(
    folder: Folder,
    network: Client,
    number: i32,
    part: Part,
) -> Answer<Pieces> {
    if !part.chunks.is_empty() {
        let read = move |chunk| {
            let network = network.clone();
            async move {
                Ok(ChunkSource::read(&network, chunk, None, network.chunk_bytes() as u32).await?)
            }
        };
        return Ok(stream::iter(part.chunks).map(read).buffered(READ_AT_ONCE).boxed());
    }
    let pieces = stream::iter((0..part.summary.bytes).step_by(BUFFER_BYTES)).then(move |start| {
        let (folder, part) = (folder.clone(), part.clone());
        async move {
            let bytes = blocking(move || folder.bytes(number, &part, start)).await?;
            bytes
                .map(Into::into)
                .ok_or_else(|| refuse!(InvalidPart, "part {number} has been replaced meanwhile"))
        }
    });
    Ok(pieces.boxed())
}
