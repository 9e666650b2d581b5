//! S3, as `docs/s3.md` describes it. A bucket is a name, and a key is a path in its newest version.
//!
//! It shares the gateway's port: a request is S3's if it is signed as one. `s3s` checks the signature and
//! parses the request, and [`api`] hands it on. A read has the newest version confirmed first
//! ([`snapshot`]). A write saves its bytes ([`intake`]), and is acknowledged once a version that has it
//! is decided ([`commit`]).

mod api;
mod change;
mod checksum;
mod commit;
mod intake;
mod keys;
mod list;
mod multipart;
mod object;
mod read;
mod refusal;
mod snapshot;
mod spool;
#[cfg(test)]
mod tests;
mod unfinished;
mod whole;
mod write;

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use s3s::S3Error;
use s3s::auth::Credentials;
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use sectionstore_client::{Client, Error, Grant, Name, Reader};

use self::commit::Writer;
use self::refusal::{Answer, refuse};
use self::snapshot::Rounds;
use crate::budget::Budget;
use crate::config::Config;
use crate::content::DECODED_PAGES;
use crate::shared::Shared;

/// A list of 10,000 parts with their checksums takes 2 MB.
const MOST_XML_BYTES: usize = 4 << 20;
/// How the headers begin that ask for what the gateway does not do. To ignore one would be a false promise.
const UNSUPPORTED: [&str; 8] = [
    "x-amz-server-side-encryption",
    "x-amz-copy-source-server-side-encryption",
    "x-amz-object-lock-",
    "x-amz-bucket-object-lock-",
    "x-amz-grant-",
    "x-amz-write-offset-",
    "x-amz-website-",
    "x-amz-if-match-",
];

/// What a gateway needs to serve S3.
#[derive(Clone)]
pub struct S3Settings {
    /// Who may use it.
    pub keys: Vec<S3Key>,
    /// The folder for multipart uploads that are under way.
    pub spool: PathBuf,
}

/// A pair of S3 keys. It reads every name, as anyone can.
#[derive(Clone)]
pub struct S3Key {
    /// What requests call the pair.
    pub access_key: String,
    /// What they are signed with.
    pub secret_key: String,
    /// One for each name that it writes to.
    pub grants: Vec<Grant>,
}

/// What all S3 requests share.
struct Store {
    shared: Shared,
    client: Client,
    /// Through the cache, and with no regard to what is denied.
    reader: Reader,
    /// By access key.
    accounts: HashMap<String, Account>,
    rounds: Rounds,
    hashes: whole::Hashes,
    /// For bodies on their way in, so that those cannot shut readers out.
    budget: Budget,
    spool: PathBuf,
}

struct Account {
    secret_key: String,
    writers: BTreeMap<Name, Writer>,
}

impl Store {
    fn account(&self, credentials: Option<&Credentials>) -> Answer<&Account> {
        let account = credentials.and_then(|it| self.accounts.get(&it.access_key));
        account.ok_or_else(|| refuse!(AccessDenied, "the request is not signed"))
    }

    fn writer(&self, credentials: Option<&Credentials>, bucket: &str) -> Answer<&Writer> {
        self.account(credentials)?.writers.get(&name(bucket)?).ok_or_else(|| {
            refuse!(AccessDenied, "these keys have no grant for {bucket}: ask the steward for one")
        })
    }

    /// Whether some key writes to it. Such a bucket exists before its first version.
    fn is_granted(&self, name: &Name) -> bool {
        self.accounts.values().any(|account| account.writers.contains_key(name))
    }

    fn chunk_bytes(&self) -> usize {
        self.client.network().params().chunk_bytes()
    }
}

fn name(bucket: &str) -> Answer<Name> {
    bucket.parse().map_err(|cause| refuse!(InvalidBucketName, "{cause}"))
}

/// Puts S3 in front of the other routes.
pub(crate) fn add(
    router: Router,
    shared: &Shared,
    client: &Client,
    config: &Config,
) -> Result<Router, Error> {
    let Some(S3Settings { keys, spool }) = config.s3.clone() else { return Ok(router) };
    let mut reader = Reader::new(shared.cache.clone());
    if shared.read_ahead.is_some() {
        reader = reader.with_decoded_pages(DECODED_PAGES);
    }
    let mut accounts = HashMap::new();
    for S3Key { access_key, secret_key, grants } in keys {
        let writers = grants.into_iter().map(|grant| Writer::start(shared, client, &reader, grant));
        let writers = writers.collect::<Result<_, _>>()?;
        accounts.insert(access_key, Account { secret_key, writers });
    }
    let store = Arc::new(Store {
        shared: shared.clone(),
        client: client.clone(),
        reader,
        accounts,
        rounds: Rounds::new(),
        hashes: whole::Hashes::new(),
        budget: Budget::new(config.buffer_mib.div_ceil(4)),
        spool,
    });
    let mut limits = S3Config::default();
    limits.xml_max_body_size = MOST_XML_BYTES;
    let mut service = S3ServiceBuilder::new(api::Api(store.clone()));
    service.set_auth(api::Api(store.clone()));
    service.set_validation(api::Api(store.clone()));
    service.set_config(Arc::new(StaticConfigProvider::new(limits.into())));
    Ok(router.layer(middleware::from_fn_with_state((store, service.build()), dispatch)))
}

async fn dispatch(
    State((store, service)): State<(Arc<Store>, S3Service)>,
    request: Request,
    next: Next,
) -> Response {
    let bucket = request.uri().path().split('/').nth(1).unwrap_or_default();
    let is_routed = request.extensions().get::<MatchedPath>().is_some();
    if !is_signed(&request) && (is_routed || !name(bucket).is_ok_and(|it| store.is_granted(&it))) {
        return next.run(request).await;
    }
    let expects = request.headers().contains_key(header::EXPECT);
    let is_empty = request.body().is_end_stream();
    let answer = match screen(&request) {
        Ok(()) => Box::pin(service.call(request.map(s3s::Body::http_body_unsync))).await.ok(),
        Err(refusal) => S3Error::from(refusal).to_http_response().ok(),
    };
    let Some(mut response) = answer else {
        return StatusCode::INTERNAL_SERVER_ERROR.into_response();
    };
    // These may have had no `100 Continue`. A refused program then never sends its body, and the start of its
    // next request would be taken for that. And aws would take this answer's status for the next one's too.
    if expects && (is_empty || !response.status().is_success()) {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    // A browser may open a presigned URL, and must not run the object as a page of the gateway.
    let headers = response.headers_mut();
    let mime = headers.get(header::CONTENT_TYPE).and_then(|mime| mime.to_str().ok());
    if let Some(sandbox) = crate::content::media::sandbox(mime) {
        headers.insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(sandbox));
    }
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response.map(Body::new)
}

fn is_signed(request: &Request) -> bool {
    let is_key =
        |pair: &str| ["X-Amz-Credential=", "AWSAccessKeyId="].iter().any(|it| pair.starts_with(it));
    request.headers().get(header::AUTHORIZATION).is_some_and(|it| it.as_bytes().starts_with(b"AWS"))
        || request.uri().query().is_some_and(|query| query.split('&').any(is_key))
}

/// Refuses what `s3s` would let through.
fn screen(request: &Request) -> Answer<()> {
    let headers = request.headers();
    // It would hold all of a form in memory before it looks at the signature.
    let is_form =
        |mime: &HeaderValue| mime.as_bytes().to_ascii_lowercase().starts_with(b"multipart/");
    if request.method() == Method::POST && headers.get_all(header::CONTENT_TYPE).iter().any(is_form)
    {
        return Err(refuse!(NotImplemented, "forms are not taken: use a presigned PUT"));
    }
    let query = Query::<Vec<(String, String)>>::try_from_uri(request.uri());
    let Query(query) = query.map_err(|_| refuse!(InvalidURI, "the query cannot be read"))?;
    let in_query = query.iter().filter(|(name, _)| name == "X-Amz-SignedHeaders").map(|it| &*it.1);
    let authorization = headers.get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
    let in_header =
        authorization.and_then(|it| it.rsplit_once("SignedHeaders=")?.1.split(',').next());
    let signed = Vec::from_iter(in_query.chain(in_header));
    for (name, value) in headers.iter().filter(|(name, _)| name.as_str().starts_with("x-amz-")) {
        // Or whoever has a presigned PUT could make a copy of it, or give it other metadata.
        if signed.iter().any(|list| list.split(';').all(|signed| signed.trim() != name)) {
            return Err(refuse!(AccessDenied, "the header {name} is not signed"));
        }
        let is_unsupported =
            name == "x-amz-tagging" || UNSUPPORTED.iter().any(|it| name.as_str().starts_with(it));
        if is_unsupported && !value.is_empty() && !value.as_bytes().eq_ignore_ascii_case(b"false") {
            return Err(refuse!(NotImplemented, "this gateway cannot do what {name} asks for"));
        }
    }
    Ok(())
}
