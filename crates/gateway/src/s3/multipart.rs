//! Multipart uploads.
//!
//! A part that is a whole number of chunks goes straight to the network, as it most likely begins where a
//! chunk of the file does. Any other waits in the [spool](super::spool), as the last one usually does. At the
//! end, all from the first such part on is cut anew. So the file gets the link that `put` would give it.

use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use data_encoding::HEXLOWER;
use futures_util::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use md5::{Digest, Md5};
use s3s::auth::Credentials;
use s3s::dto::{self, *};
use s3s::{S3ErrorCode, S3Request, S3Response};
use sectionstore_client::{ChunkSource, Client, Link};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::time::timeout;
use tokio_util::io::ReaderStream;

use super::Store;
use super::change::Change;
use super::checksum::{Algorithm, Checksum, fields};
use super::commit::Writer;
use super::intake::{self, Claims, Pieces, Summary};
use super::object::{self, Record, timestamp};
use super::refusal::{Answer, Refusal, refuse};
use super::spool::{Folder, Part, Upload, blocking};
use super::write::writable;

const MOST_PARTS: i32 = 10_000;
/// Of each part but the last.
const LEAST_PART_BYTES: u64 = 5 << 20;
/// A completion that takes longer gets its 200 and then spaces, as from S3, so that its asker goes on waiting.
const SILENT_FOR: Duration = Duration::from_secs(55);
/// The chunks of a part that are read from the network at once.
pub(super) const READ_AT_ONCE: usize = 4;
/// For reading and writing the spool.
const BUFFER_BYTES: usize = 256 * 1024;

/// An upload that a request has named, and may write to.
pub(super) struct Open<'a> {
    writer: &'a Writer,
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
        self.writer(request.credentials.as_ref(), &bucket)?;
        let (spool, name) = (self.spool.clone(), super::name(&bucket)?);
        self.shared.deny.check_name(&name, None, &writable(&key, true)?.path)?;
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

    pub(super) async fn open(
        &self,
        credentials: Option<&Credentials>,
        [bucket, key, id]: [&str; 3],
    ) -> Answer<Open<'_>> {
        let writer = self.writer(credentials, bucket)?;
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
        Open { writer, folder, .. }: Open<'_>,
        number: i32,
        claims: Claims,
        body: Pieces,
    ) -> Answer<Summary> {
        if !(1..=MOST_PARTS).contains(&number) {
            return Err(refuse!(InvalidArgument, "a part's number is from 1 to {MOST_PARTS}"));
        }
        let (mut intake, chunk_bytes) = (self.intake(claims, body).await?, self.chunk_bytes());
        let waiting =
            if intake.length.is_multiple_of(chunk_bytes as u64) { 0 } else { intake.length };
        let (draft, folder) = blocking(move || Ok((folder.draft(waiting)?, folder))).await?;
        let mut chunks = Vec::new();
        if waiting == 0 {
            let publisher = writer.publisher.clone().refusing(self.shared.deny.takedowns());
            chunks = publisher.put_part(&mut intake.input, chunk_bytes).await?;
        } else {
            let mut file = tokio::fs::File::from_std(draft.as_file().try_clone()?);
            let mut input = BufReader::with_capacity(BUFFER_BYTES, &mut intake.input);
            tokio::io::copy_buf(&mut input, &mut file).await?;
            file.flush().await?;
        }
        let summary = intake.summary();
        let part = Part { summary: summary.clone(), time: object::now(), chunks };
        let keep = move || folder.keep(draft, &number.to_string(), &part).map(|()| folder);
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

    pub(super) async fn complete(
        self: &Arc<Self>,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<S3Response<CompleteMultipartUploadOutput>> {
        let (store, bucket, key) =
            (self.clone(), request.input.bucket.clone(), request.input.key.clone());
        let mut work = async move {
            let location = Some(request.uri.path().to_owned());
            let record = store.finish(request).await?;
            let (bucket, key, e_tag) = (Some(bucket), Some(key), record.e_tag());
            let mut output = CompleteMultipartUploadOutput {
                bucket,
                key,
                e_tag,
                location,
                ..Default::default()
            };
            Checksum::put(record.checksum.as_ref(), fields!(output));
            output.checksum_type = record.checksum.map(|it| ChecksumType::from_static(it.kind()));
            Ok::<_, Refusal>(output)
        }
        .boxed();
        Ok(S3Response::new(match timeout(SILENT_FOR, &mut work).await {
            Ok(output) => output?,
            Err(_) => CompleteMultipartUploadOutput {
                future: Some(work.err_into().boxed()),
                ..Default::default()
            },
        }))
    }

    /// A completion may be repeated, after its answer was lost or while it is still under way. The one that ends
    /// first deletes the parts, so the other's failure counts only if the object is not there.
    async fn finish(&self, request: S3Request<CompleteMultipartUploadInput>) -> Answer<Record> {
        let S3Request { input, headers, credentials, .. } = request;
        let [bucket, key, id] = [&input.bucket, &input.key, &input.upload_id].map(String::clone);
        let open = match self.open(credentials.as_ref(), [&bucket, &key, &id]).await {
            Err(cause) if cause.code != S3ErrorCode::NoSuchUpload => return Err(cause),
            open => open,
        };
        let folder = open.as_ref().ok().map(|open| open.folder.clone());
        let record = match (self.completed([&bucket, &key, &id]).await, open) {
            (Ok(Some(record)), _) => record,
            (Err(cause), Err(_)) | (_, Err(cause)) => return Err(cause),
            (_, Ok(open)) => match self.assemble(open, input, &headers).await {
                Err(cause) if !cause.may_pass() => {
                    self.completed([&bucket, &key, &id]).await?.ok_or(cause)?
                }
                record => record?,
            },
        };
        blocking(move || folder.iter().try_for_each(Folder::remove)).await?;
        Ok(record)
    }

    /// The key's record, if this upload has made it.
    async fn completed(&self, [bucket, key, id]: [&str; 3]) -> Answer<Option<Record>> {
        match async { self.snapshot(bucket).await?.object(key).await }.await {
            Ok((_, record)) if record.upload.as_deref() == Some(id) => Ok(Some(record)),
            Err(cause) if cause.may_pass() => Err(cause),
            _ => Ok(None),
        }
    }

    /// Makes the object from the parts that a completion lists.
    async fn assemble(
        &self,
        Open { writer, folder, upload }: Open<'_>,
        input: CompleteMultipartUploadInput,
        headers: &HeaderMap,
    ) -> Answer<Record> {
        let CompleteMultipartUploadInput { key, upload_id, if_match, if_none_match, .. } = input;
        let listed = input.multipart_upload.and_then(|it| it.parts).unwrap_or_default();
        let parts = listed_parts(&folder, listed).await?;

        let summaries = || parts.iter().map(|(_, part)| &part.summary);
        let bytes: u64 = summaries().map(|part| part.bytes).sum();
        let md5 = summaries().fold(Md5::new(), |md5, part| md5.chain_update(part.md5)).finalize();
        let sums = Vec::from_iter(summaries().map(|part| (part.checksum.clone(), part.bytes)));
        let is_true = |claimed: Checksum| {
            [false, true].into_iter().filter_map(|whole| Checksum::joined(&sums, whole)).any(
                |own| {
                    own == claimed
                        || own.algorithm == claimed.algorithm
                            && own.value.split('-').next() == Some(&claimed.value)
                },
            )
        };
        if !Checksum::claimed(headers)?.is_none_or(is_true) {
            return Err(refuse!(BadDigest, "the parts do not match the object's checksum"));
        } else if input.mpu_object_size.is_some_and(|claimed| claimed.try_into() != Ok(bytes)) {
            return Err(refuse!(InvalidRequest, "the parts have {bytes} bytes in all"));
        }
        let etag = format!("{}-{}", HEXLOWER.encode(&md5), parts.len());
        let record = Record::new(etag, upload.headers, Checksum::joined(&sums, upload.sums_whole));
        let md5 = Some(self.whole_md5(&folder, &parts).await?);
        let record = Record { upload: Some(upload_id), md5, ..record };

        let object = Some((self.join(writer, &folder, parts, bytes).await?, record.clone()));
        writer
            .commit(Change { key: writable(&key, true)?, object, if_match, if_none_match })
            .await?;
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
            blocking(move || folder.part(number)).await?.filter(|(Part { summary, .. }, _)| {
                listed.e_tag.as_ref().is_some_and(|etag| etag.value() == summary.etag())
                    && Checksum::take(fields!(listed)).all(|it| Some(it) == summary.checksum)
            });
        let (part, _) = part.ok_or_else(|| {
            refuse!(InvalidPart, "there is no part {number} with that ETag and checksum")
        })?;
        if parts.last().is_some_and(|(_, last)| last.summary.bytes < LEAST_PART_BYTES) {
            return Err(refuse!(EntityTooSmall, "each part but the last must have at least 5 MiB"));
        }
        parts.push((number, part));
    }
    Ok(parts)
}

pub(super) async fn read_part(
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
    let found = blocking(move || folder.part(number)).await?.filter(|(now, _)| *now == part);
    let (_, file) =
        found.ok_or_else(|| refuse!(InvalidPart, "part {number} has been replaced meanwhile"))?;
    let file = tokio::fs::File::from_std(file).take(part.summary.bytes);
    Ok(ReaderStream::with_capacity(file, BUFFER_BYTES).err_into().boxed())
}
