//! A gateway process without a cache, and its answers as they come.

use std::fs::{self, File};
use std::net::TcpListener;
use std::ops::Range;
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

use crate::content::{self, CHUNK_KIB};
use crate::record::Answer;
use crate::shell::Process;

const TOKEN: &str = "the-checkers-gateway-token";
/// Longer than any of the gateway's own time limits.
const PATIENCE: Duration = Duration::from_secs(90);

pub struct Gateway {
    client: Client<HttpConnector, Full<Bytes>>,
    url: String,
    _process: Process,
}

impl Gateway {
    pub fn start(binary: &Path, out: &Path, ticket: &Ticket, grant: &Grant) -> Result<Self> {
        let socket = TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
        fs::create_dir_all(out.join("logs"))?;
        let log = File::create(out.join("logs/gateway.log"))?;
        let mut command = Command::new(binary);
        command.args(["gateway", "--cache-mib", "0", "--listen", &socket, "--token", TOKEN]);
        command.args(["--ticket", &ticket.to_string(), "--grant", &grant.to_string()]);
        command.arg("--map-dir").arg(out.join("map")).stdout(log.try_clone()?).stderr(log);
        let client = Client::builder(TokioExecutor::new()).build_http();
        let _process = Process::spawn(&mut command)?;
        Ok(Self { client, url: format!("http://{socket}"), _process })
    }

    pub async fn write(&self, bytes: Bytes) -> Result<()> {
        let request = Request::post(format!("{}/upload", self.url))
            .header(AUTHORIZATION, format!("Bearer {TOKEN}"))
            .body(bytes.into())?;
        let status = timeout(PATIENCE, self.client.request(request)).await??.status();
        ensure!(status.is_success(), "{status}");
        Ok(())
    }

    /// Reads the file that is the one chunk `bytes`.
    pub async fn read(&self, bytes: &[u8], range: Option<Range<u32>>) -> Result<Answer> {
        let link = Memory::new(CHUNK_KIB << 10).publisher().put_stream(bytes).await?;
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
