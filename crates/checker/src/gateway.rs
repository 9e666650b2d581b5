//! A gateway process, and its answers as they come.

use std::fs::{self, File};
use std::net::TcpListener;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::header::{AUTHORIZATION, RANGE};
use hyper::{Request, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use sectionstore_client::testing::Memory;
use sectionstore_protocol::{Grant, Ticket};
use tokio::time::timeout;

use crate::content;
use crate::record::Answer;
use crate::shell::Process;

const TOKEN: &str = "the-checkers-gateway-token";
/// Longer than any of the gateway's own time limits.
const PATIENCE: Duration = Duration::from_secs(90);

pub struct Gateway {
    client: Client<HttpConnector, Full<Bytes>>,
    url: String,
    chunk_bytes: usize,
    pub process: Process,
}

impl Gateway {
    /// It has no cache, and keeps its map in the folder `map` in `out`.
    pub fn start(
        binary: &Path,
        out: &Path,
        map: &str,
        ticket: &Ticket,
        grant: &Grant,
    ) -> Result<Self> {
        Self::with_cache(binary, out, map, ticket, grant, 0)
    }

    pub fn with_cache(
        binary: &Path,
        out: &Path,
        map: &str,
        ticket: &Ticket,
        grant: &Grant,
        cache_mib: u32,
    ) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        rustix::net::listen(&listener, i32::MAX)?;
        let url = format!("http://{}", listener.local_addr()?);
        fs::create_dir_all(out.join("logs"))?;
        let log = File::options().create(true).append(true).open(out.join("logs/gateway.log"))?;
        let mut command = Command::new(binary);
        command.args(["gateway", "--listen-on-stdin", "--token", TOKEN]);
        command.args(["--cache-mib", &cache_mib.to_string()]).stdin(OwnedFd::from(listener));
        command.args(["--ticket", &ticket.to_string(), "--grant", &grant.to_string()]);
        command.arg("--map-dir").arg(out.join(map)).stdout(log.try_clone()?).stderr(log);
        let client = Client::builder(TokioExecutor::new()).build_http();
        let chunk_bytes = ticket.genesis.params.chunk_bytes();
        Ok(Self { client, url, chunk_bytes, process: Process::spawn(&mut command)? })
    }

    /// Its Prometheus metrics.
    pub async fn metrics(&self) -> Result<String> {
        let response = self.client.get(format!("{}/metrics", self.url).parse()?);
        let body = timeout(PATIENCE, response).await??.collect().await?.to_bytes();
        Ok(String::from_utf8(body.into())?)
    }

    pub async fn write(&self, bytes: Bytes) -> Result<()> {
        let request = Request::post(format!("{}/upload", self.url))
            .header(AUTHORIZATION, format!("Bearer {TOKEN}"))
            .body(bytes.into())?;
        let status = timeout(PATIENCE, self.client.request(request)).await??.status();
        ensure!(status.is_success(), "{status}");
        Ok(())
    }

    /// Reads the file that is `bytes`, without having been told its link.
    pub async fn read(&self, bytes: &[u8], range: Option<Range<u32>>) -> Result<Answer> {
        let link = Memory::new(self.chunk_bytes).publisher().put_stream(bytes).await?;
        let mut request = Request::get(format!("{}/a/{link}", self.url));
        if let Some(range) = range {
            request = request.header(RANGE, format!("bytes={}-{}", range.start, range.end - 1));
        }
        let request = request.body(Full::default())?;
        let mut response = timeout(PATIENCE, self.client.request(request)).await??;
        match response.status() {
            StatusCode::OK | StatusCode::PARTIAL_CONTENT => {}
            StatusCode::NOT_FOUND => return Ok(Answer::NotFound),
            status => bail!("{status}"),
        }
        let mut body = Vec::new();
        let cut = loop {
            match timeout(PATIENCE, response.frame()).await {
                Ok(Some(Ok(frame))) => body.extend(frame.into_data().unwrap_or_default()),
                Ok(None) => break false,
                Ok(Some(Err(_))) | Err(_) => break true,
            }
        };
        Ok(Answer::Bytes { hash: content::hash(&body), length: body.len(), cut })
    }
}
