//! The calls that the gateway answers. `s3s` answers all others with `NotImplemented`.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::dto::*;
use s3s::validation::NameValidation;
use s3s::{S3, S3Error, S3Request, S3Response, S3Result};
use sectionstore_client::Name;
use tokio::time::timeout;

use super::Store;
use super::allowed::ensure_allowed;
use super::detour::{Signed, as_signed, copy_as_signed};
use super::object::timestamp;
use super::refusal::{Answer, Refusal, refuse};
use crate::problem::Problem;

/// As for any other reader of the gateway.
pub(super) const READ_WITHIN: Duration = Duration::from_secs(20);

type Reply<T> = S3Result<S3Response<T>>;

pub(super) struct Api(pub Arc<Store>);

async fn in_time<T, E: Into<S3Error>>(read: impl Future<Output = Result<T, E>>) -> S3Result<T> {
    timeout(READ_WITHIN, read).await.map_err(|_| Refusal::from(Problem::Late))?.map_err(E::into)
}

impl Store {
    /// For the calls whose answer says no more than that.
    async fn ensure_exists<T: Default>(&self, bucket: &str) -> Answer<S3Response<T>> {
        if !self.is_granted(&super::name(bucket)?) {
            self.snapshot(bucket).await?;
        }
        Ok(S3Response::new(T::default()))
    }
}

#[async_trait]
impl S3Auth for Api {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        let account = self.0.accounts.get(access_key);
        let account =
            account.ok_or_else(|| refuse!(InvalidAccessKeyId, "this gateway has no such key"))?;
        Ok(account.secret_key.as_str().into())
    }
}

#[async_trait]
impl S3Access for Api {
    async fn check(&self, call: &mut S3AccessContext<'_>) -> S3Result<()> {
        let (name, method) = (call.s3_op().name().to_owned(), call.method().clone());
        let Signed { credentials, uri, headers, .. } =
            call.extensions_mut().get().expect("each request takes the detour");
        self.0.account(credentials.as_ref())?;
        ensure_allowed(&name, &method, uri, headers)?;
        Ok(self.0.allow_body(call).await?)
    }
}

impl NameValidation for Api {
    fn validate_bucket_name(&self, name: &str) -> bool {
        super::name(name).is_ok()
    }
}

#[async_trait]
impl S3 for Api {
    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        Ok(self.0.put(as_signed(request)).await?)
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        Ok(self.0.copy(copy_as_signed(request, |it| &mut it.copy_source)).await?)
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        Ok(self.0.delete(as_signed(request)).await?)
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        Ok(self.0.delete_many(as_signed(request)).await?)
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        in_time(self.0.get(as_signed(request))).await
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        in_time(self.0.head(as_signed(request))).await
    }

    async fn list_objects(&self, request: S3Request<ListObjectsInput>) -> Reply<ListObjectsOutput> {
        in_time(self.0.list(as_signed(request))).await
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        in_time(self.0.list_v2(as_signed(request))).await
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        Ok(self.0.begin(as_signed(request)).await?)
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        Ok(self.0.put_part(as_signed(request)).await?)
    }

    async fn upload_part_copy(
        &self,
        request: S3Request<UploadPartCopyInput>,
    ) -> Reply<UploadPartCopyOutput> {
        Ok(self.0.copy_part(copy_as_signed(request, |it| &mut it.copy_source)).await?)
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        Ok(self.0.complete(as_signed(request)).await?)
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        Ok(self.0.abort(as_signed(request)).await?)
    }

    async fn list_parts(&self, request: S3Request<ListPartsInput>) -> Reply<ListPartsOutput> {
        Ok(self.0.list_parts(as_signed(request)).await?)
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Reply<ListMultipartUploadsOutput> {
        Ok(self.0.list_uploads(as_signed(request)).await?)
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        in_time(self.0.ensure_exists(&request.input.bucket)).await
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Reply<GetBucketLocationOutput> {
        in_time(self.0.ensure_exists(&request.input.bucket)).await
    }

    async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Reply<GetBucketVersioningOutput> {
        in_time(self.0.ensure_exists(&request.input.bucket)).await
    }

    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        let request = as_signed(request);
        self.0.writer(request.credentials.as_ref(), &request.input.bucket).await?;
        Ok(S3Response::new(CreateBucketOutput::default()))
    }

    async fn list_buckets(&self, request: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        let request = as_signed(request);
        let names = self.0.account(request.credentials.as_ref())?.writers.keys();
        let ListBucketsInput { prefix, continuation_token: after, max_buckets, .. } = request.input;
        let mut names = Vec::from_iter(names.map(Name::as_str).filter(|name| {
            name.starts_with(prefix.as_deref().unwrap_or_default())
                && Some(*name) > after.as_deref()
        }));
        names.sort_unstable();
        let most = max_buckets.map_or(Ok(usize::MAX), usize::try_from).ok().filter(|it| *it > 0);
        let most = most.ok_or_else(|| refuse!(InvalidArgument, "max-buckets is at least 1"))?;
        let continuation_token = (names.len() > most).then(|| names[most - 1].to_owned());
        let bucket = |name: &str| Bucket {
            name: Some(name.to_string()),
            creation_date: timestamp(0),
            ..Default::default()
        };
        let id = request.credentials.map(|it| it.access_key);
        let (buckets, owner) = (
            Some(names.into_iter().take(most).map(bucket).collect()),
            Some(Owner { display_name: id.clone(), id }),
        );
        Ok(S3Response::new(ListBucketsOutput { buckets, owner, continuation_token, prefix }))
    }

    /// No object has any, but `aws` asks before it copies a large one.
    async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> Reply<GetObjectTaggingOutput> {
        let GetObjectTaggingInput { bucket, key, .. } = &request.input;
        in_time(async { self.0.snapshot(bucket).await?.object(key).await }).await?;
        Ok(S3Response::new(GetObjectTaggingOutput::default()))
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_read_gets_503_after_20_seconds() {
    let began = tokio::time::Instant::now();
    let late = in_time(std::future::pending::<S3Result<()>>()).await.unwrap_err();
    assert_eq!((late.status_code().unwrap().as_u16(), began.elapsed().as_secs()), (503, 20));
}
