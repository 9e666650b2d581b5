//! Listing the multipart uploads that are under way, and their parts.

use s3s::dto::*;
use s3s::{S3Request, S3Response};

use super::Store;
use super::checksum::{Checksum, fields};
use super::keys::Selection;
use super::list::{Encoding, limit};
use super::multipart::Open;
use super::object::timestamp;
use super::refusal::Answer;
use super::spool::{Folder, blocking};

impl Store {
    pub(super) async fn list_parts(
        &self,
        request: S3Request<ListPartsInput>,
    ) -> Answer<S3Response<ListPartsOutput>> {
        let ListPartsInput { bucket, key, upload_id, max_parts, part_number_marker, .. } =
            request.input;
        let Open { folder, upload, .. } =
            self.open(request.credentials.as_ref(), [&bucket, &key, &upload_id]).await?;
        let most = limit(max_parts)?;
        let read = move || {
            let (mut numbers, mut parts) = (folder.numbers()?, Vec::new());
            numbers.retain(|number| Some(*number) > part_number_marker);
            for number in numbers.iter().take(most) {
                let Some(kept) = folder.part(*number)? else { continue };
                let mut part = Part {
                    e_tag: Some(ETag::Strong(kept.summary.etag())),
                    last_modified: timestamp(kept.time),
                    part_number: Some(*number),
                    size: kept.summary.bytes.try_into().ok(),
                    ..Default::default()
                };
                Checksum::put(kept.summary.checksum.as_ref(), fields!(part));
                parts.push(part);
            }
            Ok((parts, numbers.len() > most))
        };
        let (parts, is_truncated) = blocking(read).await?;
        Ok(S3Response::new(ListPartsOutput {
            bucket: Some(bucket),
            key: Some(key),
            upload_id: Some(upload_id),
            checksum_algorithm: upload.algorithm.map(|it| it.name().to_uppercase().into()),
            is_truncated: Some(is_truncated),
            max_parts: most.try_into().ok(),
            part_number_marker,
            next_part_number_marker: parts.last().and_then(|part| part.part_number),
            parts: Some(parts),
            ..Default::default()
        }))
    }

    pub(super) async fn list_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Answer<S3Response<ListMultipartUploadsOutput>> {
        let input = request.input;
        self.writer(request.credentials.as_ref(), &input.bucket).await?;
        let (most, encoding) =
            (limit(input.max_uploads)?, Encoding::new(input.encoding_type.as_ref())?);
        let [prefix, delimiter, after] = [&input.prefix, &input.delimiter, &input.key_marker]
            .map(|it| it.as_deref().unwrap_or_default());
        let (spool, name) = (self.spool.clone(), super::name(&input.bucket)?);
        // Each is a key and an upload's id and time, or a common prefix.
        let mut rows = std::collections::BTreeSet::new();
        for (id, upload) in blocking(move || Folder::all(&spool, &name)).await? {
            let is_later = input.upload_id_marker.as_ref().is_some_and(|marker| id > *marker);
            match (Selection { prefix, delimiter, after }).group(&upload.key) {
                Some(group) => rows.extend((group > after).then(|| (group.to_owned(), None))),
                None if upload.key.starts_with(prefix)
                    && (&*upload.key, is_later) > (after, false) =>
                {
                    rows.insert((upload.key, Some((id, upload.time))));
                }
                None => {}
            }
        }
        let mut output = ListMultipartUploadsOutput {
            bucket: Some(input.bucket),
            is_truncated: Some(rows.len() > most),
            max_uploads: most.try_into().ok(),
            prefix: input.prefix.map(|it| encoding.of(it)),
            delimiter: input.delimiter.map(|it| encoding.of(it)),
            key_marker: input.key_marker.map(|it| encoding.of(it)),
            upload_id_marker: input.upload_id_marker,
            encoding_type: input.encoding_type,
            ..Default::default()
        };
        for (key, upload) in rows.into_iter().take(most) {
            let (key, (upload_id, time)) = (Some(encoding.of(key)), upload.unzip());
            (output.next_key_marker, output.next_upload_id_marker) =
                (key.clone(), upload_id.clone());
            match time.map(timestamp) {
                Some(initiated) => {
                    let upload =
                        MultipartUpload { key, upload_id, initiated, ..Default::default() };
                    output.uploads.get_or_insert_default().push(upload);
                }
                None => output
                    .common_prefixes
                    .get_or_insert_default()
                    .push(CommonPrefix { prefix: key }),
            }
        }
        Ok(S3Response::new(output))
    }
}
