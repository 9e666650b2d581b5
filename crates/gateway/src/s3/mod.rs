//! S3, as `docs/s3.md` describes it. A bucket is a name, and a key is a path in its newest version.
//!
//! It shares the gateway's port: a request is S3's if it is signed as one. It passes a [`screen`], `s3s` checks
//! its signature and parses it by a [`detour`], and [`api`] hands it on if all that it asks for is [`allowed`]. A read has the
//! newest version confirmed first
//! ([`snapshot`]). A write gets a place ([`backlog`]), saves its bytes ([`intake`]), and is acknowledged once a version that has it
//! is decided ([`commit`]).

mod allowed;
mod answer;
mod api;
mod backlog;
mod calendar;
mod change;
mod checksum;
mod commit;
mod compare;
mod complete;
mod dates;
mod deletions;
mod detour;
mod digest;
mod intake;
mod keys;
mod list;
mod marks;
mod multipart;
mod noted;
mod object;
mod own_pages;
mod read;
mod receipts;
mod refusal;
mod screen;
mod snapshot;
pub(crate) mod spool;
#[cfg(test)]
mod tests;
mod turns;
mod unfinished;
mod whole;
mod wire;
mod write;

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::HttpBody;
use axum::extract::{MatchedPath, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use s3s::auth::Credentials;
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use sectionstore_client::{Client, Error, Grant, Name, Reader};
use tokio::time::timeout;

use self::calendar::Calendar;
use self::commit::Writer;
pub use self::noted::HiddenChanges;
use self::refusal::{Answer, Refusal, refuse};
use self::wire::{MOST_XML_BYTES, Wire};
use crate::admission::Visit;
use crate::budget::Budget;
use crate::config::Config;
use crate::content::DECODED_PAGES;
use crate::problem::Problem;
use crate::shared::Shared;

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
    calendar: Arc<Calendar>,
    hashes: whole::Hashes,
    digests: digest::Digests,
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

    /// Nodes refuse a revoked grant too, but a call that only changes the spool reaches none.
    async fn writer(&self, credentials: Option<&Credentials>, bucket: &str) -> Answer<&Writer> {
        let writer = self.account(credentials)?.writers.get(&name(bucket)?).ok_or_else(|| {
            refuse!(AccessDenied, "these keys have no grant for {bucket}: ask the steward for one")
        })?;
        self.ensure_live(writer).await.map(|()| writer)
    }

    async fn ensure_live(&self, writer: &Writer) -> Answer<()> {
        if self.client.notices().await?.has_revoked(writer.grant.credential()) {
            return Err(refuse!(
                AccessDenied,
                "these keys' grant is revoked: ask the steward for a new one"
            ));
        }
        Ok(())
    }

    /// Whether some key writes to it. Such a bucket exists before its first version.
    fn is_granted(&self, name: &Name) -> bool {
        self.accounts.values().any(|account| account.writers.contains_key(name))
    }

    /// For an unsigned request, which must not hear that a saved file is missing. Most are for no name at all, so
    /// this waits only briefly.
    async fn is_bucket(&self, text: &str) -> bool {
        let Ok(name) = name(text) else { return false };
        self.is_granted(&name)
            || matches!(
                timeout(Duration::from_secs(1), self.shared.names.reaching(&name, 1)).await,
                Ok(Ok(_))
            )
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
    let Some(S3Settings { keys, spool }) = config.s3.clone() else {
        return Ok(router.layer(middleware::from_fn(without_keys)));
    };
    let mut reader = Reader::new(shared.cache.clone());
    if shared.read_ahead.is_some() {
        reader = reader.with_decoded_pages(DECODED_PAGES);
    }
    let (mut accounts, calendar) = (HashMap::new(), Arc::new(Calendar::new(client.clone())));
    for S3Key { access_key, secret_key, grants } in keys {
        let writers =
            grants.into_iter().map(|grant| Writer::start(shared, client, &calendar, grant));
        let writers = writers.collect::<Result<_, _>>()?;
        accounts.insert(access_key, Account { secret_key, writers });
    }
    let store = Arc::new(Store {
        shared: shared.clone(),
        client: client.clone(),
        reader,
        accounts,
        calendar,
        hashes: whole::Hashes::new(),
        digests: digest::Digests::new(),
        budget: Budget::new(config.buffer_mib.div_ceil(4)),
        spool,
    });
    let mut service = service(&store);
    service.set_route(detour::Detour(self::service(&store).build()));
    Ok(router.layer(middleware::from_fn_with_state((store, service.build()), dispatch)))
}

fn service(store: &Arc<Store>) -> S3ServiceBuilder {
    let mut limits = S3Config::default();
    limits.xml_max_body_size = MOST_XML_BYTES;
    let mut service = S3ServiceBuilder::new(api::Api(store.clone()));
    service.set_auth(api::Api(store.clone()));
    service.set_access(api::Api(store.clone()));
    service.set_validation(api::Api(store.clone()));
    service.set_config(Arc::new(StaticConfigProvider::new(limits.into())));
    service
}

/// To a program whose keys have been ended, a 404 would say that its objects are gone.
async fn without_keys(request: Request, next: Next) -> Response {
    if screen::is_signed(request.uri(), request.headers()) && request.method() != Method::OPTIONS {
        return refuse!(InvalidAccessKeyId, "this gateway has no S3 keys").into_response();
    }
    next.run(request).await
}

async fn dispatch(
    State((store, service)): State<(Arc<Store>, S3Service)>,
    request: Request,
    next: Next,
) -> Response {
    let bucket = request.uri().path().split('/').nth(1).unwrap_or_default();
    let is_routed = request.extensions().get::<MatchedPath>().is_some();
    // A browser asks so whether another site may send the request, and every route has the same answer.
    if request.method() == Method::OPTIONS
        || !screen::is_signed(request.uri(), request.headers())
            && (is_routed || !store.is_bucket(bucket).await)
    {
        return next.run(request).await;
    }
    let (mut request, body) = request.into_parts();
    let (expects, is_empty) = (request.headers.contains_key(header::EXPECT), body.is_end_stream());
    let mut response = match screen::screen(&mut request) {
        Ok(()) if screen::has_odd_region(&request.headers) => answer::wrong_region(),
        Ok(()) => {
            let may_take_long = match request.method {
                Method::PUT => request.headers.contains_key("x-amz-copy-source"),
                Method::POST => screen::has(&request.uri, "uploadId="),
                _ => false,
            };
            let reader =
                matches!(request.method, Method::GET | Method::HEAD).then(|| Visit::of(&request));
            let work = Box::pin(call(service, Wire::new(&request, body), request));
            match reader {
                Some(visit) => visit.answer(work).await.unwrap_or_else(|refusal| {
                    let slow_down = Refusal::from(Problem::from(refusal));
                    ([(header::RETRY_AFTER, refusal.seconds())], slow_down).into_response()
                }),
                None if may_take_long => answer::keeping_alive(work).await,
                None => work.await,
            }
        }
        Err(refusal) => refusal.into_response(),
    };
    // These may have had no `100 Continue`. A refused program then never sends its body, and the start of its
    // next request would be taken for that. And aws would take this answer's status for the next one's too.
    if expects && (is_empty || !response.status().is_success()) {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

async fn call(service: S3Service, wire: Arc<Wire>, mut request: Parts) -> Response {
    request.extensions.insert(wire.clone());
    let mut answer = service.call(Request::from_parts(request.clone(), wire.body())).await.ok();
    // By SigV2, boto3 signs a bucket's path with a final slash, and sends it without.
    let (path, query) = (request.uri.path(), request.uri.query().unwrap_or_default());
    if answer.as_ref().is_some_and(|it| it.status() == StatusCode::FORBIDDEN)
        && screen::is_sig_v2(&request)
        && path.rfind('/') == Some(0)
        && !wire.is_read()
        && let Ok(uri) = format!("{path}/?{query}").parse()
    {
        request.uri = uri;
        answer = service.call(Request::from_parts(request, wire.body())).await.ok();
    }
    wire.refusal.get().map_or_else(|| answer::finish(answer), |it| it.clone().into_response())
}
