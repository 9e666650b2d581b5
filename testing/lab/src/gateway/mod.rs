//! Writing to and reading from any HTTP gateway, and judging its answers.
//!
//! A *miss* is an honest failure: an error status, a connection cut short, no answer in time. A
//! *violation* breaks promise 2: a wrong byte, a body that ends cleanly at the wrong length, or
//! "not found" for a saved record.

mod process;

use std::net::IpAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, LOCATION, RANGE};
use hyper::http::request::Builder;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

pub(crate) use self::process::GatewayProcess;
use crate::Content;
use crate::s3::S3;

/// Carries all HTTP traffic, so that tests and experiments can be plain blocking code.
pub(crate) static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Runtime::new().expect("the machine can start threads"));

/// Requests under way when many files are saved or checked. Writes share their confirmations, so
/// small ones gain from a crowd, but large ones would only queue in the gateway.
const PARALLEL: (usize, usize) = (16, 192);
const PARALLEL_BYTES: u64 = 16 << 20;
/// Tries at saving a file that a run cannot do without. Each waits for the gateway's own retries.
const SAVE_ATTEMPTS: usize = 5;

/// How a store's HTTP interface looks. The defaults are Sectionstore's.
#[derive(Clone, Debug, clap::Args)]
pub struct Routes {
    /// The method of an upload
    #[arg(long, default_value_t = Self::default().upload_method)]
    pub upload_method: Method,
    /// Its path, or its whole URL; {name} becomes a name for the file
    #[arg(long, default_value_t = Self::default().upload_route)]
    pub upload_route: String,
    /// Upload a multipart form instead of the raw file
    #[arg(long)]
    pub multipart: bool,
    /// The JSON pointer to the link in an upload's answer; if empty, the name is the link
    #[arg(long, default_value_t = Self::default().link_pointer)]
    pub link_pointer: String,
    /// The path of a read, or its whole URL, with {link} in it
    #[arg(long, default_value_t = Self::default().read_route)]
    pub read_route: String,
    /// Instead of all that, use an S3 bucket with signed URLs: REGION:BUCKET:KEY:SECRET
    #[arg(long)]
    pub s3: Option<S3>,
    /// Seconds after which a request is a miss
    #[arg(long, default_value_t = Self::default().timeout)]
    pub timeout: f64,
}

impl Default for Routes {
    fn default() -> Self {
        Self {
            upload_method: Method::POST,
            upload_route: "/upload".into(),
            multipart: false,
            link_pointer: "/address".into(),
            read_route: "/a/{link}".into(),
            s3: None,
            timeout: 120.0,
        }
    }
}

/// A file that the store has acknowledged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// What the store calls it.
    pub link: String,
    /// What it must read back as.
    pub content: Content,
}

/// Why a request did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Failure {
    #[error("{0}")]
    Miss(String),
    #[error("broken promise: {0}")]
    Violation(String),
}

fn miss(error: impl Into<anyhow::Error>) -> Failure {
    Failure::Miss(format!("{:#}", error.into()))
}

/// A client of one gateway. Clones share their connections.
#[derive(Clone)]
pub struct Gateway {
    client: Client<HttpConnector, Full<Bytes>>,
    pub(crate) url: Arc<str>,
    token: Option<Arc<str>>,
    routes: Arc<Routes>,
    /// How many redirects its reads have followed, if they do.
    redirects: Option<Arc<AtomicUsize>>,
}

impl Gateway {
    /// The gateway at `url`, which takes uploads with the bearer `token`.
    pub fn new(url: &str, token: Option<&str>, routes: Routes) -> Self {
        let url = url.trim_end_matches('/').into();
        Self {
            client: client(None),
            url,
            token: token.map(Arc::from),
            routes: routes.into(),
            redirects: None,
        }
    }

    /// The same gateway by other routes.
    #[must_use]
    pub fn by(&self, routes: Routes) -> Self {
        Self { routes: routes.into(), ..self.clone() }
    }

    /// The same, but a read follows a temporary redirect, as a browser would, and adds to `count`.
    #[must_use]
    pub fn following(self, count: Arc<AtomicUsize>) -> Self {
        Self { redirects: Some(count), ..self }
    }

    /// Another client of the same gateway, whose connections come from `address`.
    #[must_use]
    pub fn called_from(&self, address: IpAddr) -> Self {
        Self { client: client(Some(address)), ..self.clone() }
    }

    /// Uploads one file, once.
    pub fn save(&self, content: Content) -> Result<Record, Failure> {
        RUNTIME.block_on(self.write(content))
    }

    /// Uploads many files, trying each a few times.
    pub fn save_all(&self, contents: &[Content]) -> Result<Vec<Record>, Failure> {
        let insist = async |content: &Content| {
            for _ in 1..SAVE_ATTEMPTS {
                match self.write(*content).await {
                    Ok(record) => return Ok(record),
                    Err(failure) => eprintln!("saving again after: {failure}"),
                }
            }
            self.write(*content).await
        };
        let saves = stream::iter(contents.iter().enumerate())
            .map(async |(index, content)| insist(content).await.map(|record| (index, record)));
        let mut saved: Vec<_> =
            RUNTIME.block_on(saves.buffer_unordered(parallel(contents)).try_collect())?;
        saved.sort_unstable_by_key(|(index, _)| *index);
        Ok(saved.into_iter().map(|(_, record)| record).collect())
    }

    /// Reads each record once, and gives the failures.
    pub fn check(&self, records: &[Record]) -> Vec<Failure> {
        let reads = stream::iter(records).map(|record| self.read(record, None));
        RUNTIME.block_on(reads.buffer_unordered(PARALLEL.0).filter_map(async |r| r.err()).collect())
    }

    /// All that is at `path`.
    pub(crate) fn download(&self, path: &str) -> Result<Bytes, Failure> {
        RUNTIME.block_on(async {
            let response =
                self.send(Request::get(format!("{}{path}", self.url)), Bytes::new()).await?;
            let (status, body) = (response.status(), response.into_body().collect().await);
            let body = body.map_err(miss)?.to_bytes();
            if status.is_success() { Ok(body) } else { Err(Failure::Miss(format!("{status}"))) }
        })
    }

    /// Uploads files that are not made from seeds. Only Sectionstore's own routes are spoken.
    pub(crate) fn save_bytes(&self, files: Vec<Bytes>) -> Result<(), Failure> {
        let save = async |bytes| {
            self.in_time(async { text(self.send(self.upload_request(""), bytes).await?).await })
                .await
                .map(drop)
        };
        RUNTIME.block_on(stream::iter(files).map(Ok).try_for_each_concurrent(PARALLEL.1, save))
    }

    pub(crate) async fn write(&self, content: Content) -> Result<Record, Failure> {
        let name = format!("{:016x}", content.seed);
        let mut body = content.bytes();
        if let Some(s3) = &self.routes.s3 {
            let request = Request::put(s3.put_url(&self.url, &name).map_err(miss)?);
            self.in_time(async { text(self.send(request, body).await?).await }).await?;
            return Ok(Record { link: name, content });
        }
        let mut request = self.upload_request(&name);
        if self.routes.multipart {
            request = request.header(CONTENT_TYPE, format!("multipart/form-data; boundary={name}"));
            let part =
                format!("Content-Disposition: form-data; name=\"file\"; filename=\"{name}\"");
            let (head, tail) =
                (format!("--{name}\r\n{part}\r\n\r\n"), format!("\r\n--{name}--\r\n"));
            body = [head.as_bytes(), &body, tail.as_bytes()].concat().into();
        }
        let answer = self.in_time(async { text(self.send(request, body).await?).await }).await?;
        let link = match self.routes.link_pointer.as_str() {
            "" => name,
            pointer => {
                let json: serde_json::Value = serde_json::from_str(&answer).map_err(miss)?;
                let link = json.pointer(pointer).and_then(|link| link.as_str());
                link.ok_or_else(|| Failure::Miss(format!("no link at {pointer}")))?.into()
            }
        };
        Ok(Record { link, content })
    }

    /// Reads `record`, or a range of it that is not empty, and checks every byte.
    pub(crate) async fn read(
        &self,
        record: &Record,
        range: Option<Range<u64>>,
    ) -> Result<(), Failure> {
        let request = self.read_request(&record.link, range.as_ref())?;
        let whole = 0..record.content.len;
        self.in_time(async {
            let mut response = self.send(request, Bytes::new()).await?;
            if let (Some(count), StatusCode::TEMPORARY_REDIRECT) =
                (&self.redirects, response.status())
                && let Some(location) = response.headers().get(LOCATION)
            {
                count.fetch_add(1, Relaxed);
                let request = self.request(location.to_str().map_err(miss)?);
                response = self.send(request, Bytes::new()).await?;
            }
            match (response.status(), range) {
                (StatusCode::PARTIAL_CONTENT, Some(range)) => verify(response, record, range).await,
                // HTTP lets a server ignore a range.
                (status, _) if status.is_success() => verify(response, record, whole).await,
                (StatusCode::NOT_FOUND, _) => Err(violation(record, "not found")),
                _ => text(response).await.map(drop),
            }
        })
        .await
    }

    fn upload_request(&self, name: &str) -> Builder {
        let route = self.routes.upload_route.replace("{name}", name);
        let request = self.request(&route).method(&self.routes.upload_method);
        match &self.token {
            Some(token) => request.header(AUTHORIZATION, format!("Bearer {token}")),
            None => request,
        }
    }

    fn read_request(&self, link: &str, range: Option<&Range<u64>>) -> Result<Builder, Failure> {
        let request = self.request(&match &self.routes.s3 {
            Some(s3) => s3.get_url(&self.url, link).map_err(miss)?,
            None => self.routes.read_route.replace("{link}", link),
        });
        Ok(match range {
            Some(Range { start, end }) => {
                request.header(RANGE, format!("bytes={start}-{}", end - 1))
            }
            None => request,
        })
    }

    fn request(&self, route: &str) -> Builder {
        let base = if route.starts_with('/') { &self.url } else { "" };
        Request::builder().uri(format!("{base}{route}"))
    }

    async fn send(&self, request: Builder, body: Bytes) -> Result<Response<Incoming>, Failure> {
        self.client.request(request.body(body.into()).map_err(miss)?).await.map_err(miss)
    }

    async fn in_time<T>(
        &self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let limit = Duration::from_secs_f64(self.routes.timeout);
        tokio::time::timeout(limit, work).await.map_err(miss)?
    }
}

fn client(from: Option<IpAddr>) -> Client<HttpConnector, Full<Bytes>> {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.set_local_address(from);
    Client::builder(TokioExecutor::new()).build(connector)
}

fn parallel(contents: &[Content]) -> usize {
    let largest = contents.iter().map(|content| content.len).fold(1, u64::max);
    ((PARALLEL_BYTES / largest) as usize).clamp(PARALLEL.0, PARALLEL.1)
}

/// The body of a success, or else a miss that quotes it.
async fn text(response: Response<Incoming>) -> Result<String, Failure> {
    let status = response.status();
    let body = response.collect().await.map_err(miss)?.to_bytes();
    let text = String::from_utf8_lossy(&body).trim().to_owned();
    if status.is_success() {
        Ok(text)
    } else {
        Err(Failure::Miss(format!("{status}: {text:.200}")))
    }
}

/// Checks each piece as it arrives, so that a wrong byte counts even if the connection is then cut.
async fn verify(
    mut response: Response<Incoming>,
    record: &Record,
    mut rest: Range<u64>,
) -> Result<(), Failure> {
    while let Some(frame) = response.frame().await {
        let Ok(piece) = frame.map_err(miss)?.into_data() else { continue };
        let end = rest.start + piece.len() as u64;
        if end > rest.end || !record.content.has(rest.start, &piece) {
            return Err(violation(record, &format!("wrong bytes within {}..{end}", rest.start)));
        }
        rest.start = end;
    }
    if rest.is_empty() { Ok(()) } else { Err(violation(record, &format!("lacks {rest:?}"))) }
}

fn violation(record: &Record, what: &str) -> Failure {
    Failure::Violation(format!("{}: {what}", record.link))
}
