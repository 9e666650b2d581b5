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
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::Body;
use hyper::header::{CONTENT_LOCATION, LOCATION};
use rustix::process::Signal;
use sectionstore_checker::content;
use sectionstore_checker::record::Answer;
use sectionstore_client::testing::Memory;
use sectionstore_protocol::{Grant, Ticket};
use tokio::time::timeout;

use super::{Gateway, Routes, text};
use crate::process::Child;

const TOKEN: &str = "TheTokenOfTheCheckersOwnGateway0";
/// Longer than any of the gateway's own time limits.
const PATIENCE: Duration = Duration::from_secs(90);
/// The most room that is made for a body before it comes.
const ROOM: u64 = 4 << 20;

pub struct GatewayProcess {
    pub http: Gateway,
    chunk_bytes: usize,
    pub process: Child,
}

impl GatewayProcess {
    /// It has no cache, and keeps its map in the folder `map` in `out`.
    pub fn start(
        binary: &Path,
        out: &Path,
        map: &str,
        ticket: &Ticket,
        grant: &Grant,
    ) -> Result<Self> {
        Self::with_cache(Command::new(binary), out, map, ticket, grant, 0)
    }

    /// `command` is the binary, or something that runs it.
    pub fn with_cache(
        mut command: Command,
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
        command.args(["gateway", "--listen-on-stdin", "--token", TOKEN]);
        command.args(["--cache-mib", &cache_mib.to_string()]).stdin(OwnedFd::from(listener));
        command.args(["--ticket", &ticket.to_string(), "--grant", &grant.to_string()]);
        command.arg("--map-dir").arg(out.join(map)).stdout(log.try_clone()?).stderr(log);
        let http = Gateway::new(&url, Some(TOKEN), Routes::default());
        let chunk_bytes = ticket.genesis.params.chunk_bytes();
        Ok(Self { http, chunk_bytes, process: Child::spawn(&mut command)? })
    }

    /// Ends it as its operator would, so that it closes its connections and saves what it has learnt.
    pub fn stop(mut self) -> Result<()> {
        self.process.process().signal(Signal::TERM)?;
        Ok(self.process.0.wait().map(drop)?)
    }

    /// Its Prometheus metrics.
    pub async fn metrics(&self) -> Result<String> {
        let response = self.http.send(self.http.request("/metrics"), Bytes::new());
        Ok(text(timeout(PATIENCE, response).await??).await?)
    }

    /// The status of `path`, the numbered version's URL that comes with it, and the whole body.
    pub async fn fetch(&self, path: &str) -> Result<(u16, Option<String>, Bytes)> {
        let response = self.http.send(self.http.request(path), Bytes::new());
        let (head, body) = timeout(PATIENCE, response).await??.into_parts();
        let location = [LOCATION, CONTENT_LOCATION].iter().find_map(|name| head.headers.get(name));
        let location = location.map(|url| url.to_str().map(str::to_owned)).transpose()?;
        Ok((head.status.as_u16(), location, timeout(PATIENCE, body.collect()).await??.to_bytes()))
    }

    pub async fn write(&self, bytes: Bytes) -> Result<()> {
        let response = self.http.send(self.http.upload_request(""), bytes);
        let status = timeout(PATIENCE, response).await??.status();
        ensure!(status.is_success(), "{status}");
        Ok(())
    }

    /// The link of the file that is `bytes`.
    pub async fn link(&self, bytes: &[u8]) -> Result<String> {
        Ok(Memory::new(self.chunk_bytes).publisher().put_stream(bytes).await?.to_string())
    }

    /// Reads the file that is `bytes`, without having been told its link.
    pub async fn read(&self, bytes: &[u8], range: Option<Range<u32>>) -> Result<Answer> {
        Self::read_link(&self.http, &self.link(bytes).await?, range).await
    }

    pub async fn read_link(
        http: &Gateway,
        link: &str,
        range: Option<Range<u32>>,
    ) -> Result<Answer> {
        let range = range.map(|range| range.start.into()..range.end.into());
        let request = http.read_request(link, range.as_ref())?;
        let mut response = timeout(PATIENCE, http.send(request, Bytes::new())).await??;
        match response.status() {
            StatusCode::OK | StatusCode::PARTIAL_CONTENT => {}
            StatusCode::NOT_FOUND => return Ok(Answer::NotFound),
            StatusCode::UNAVAILABLE_FOR_LEGAL_REASONS => return Ok(Answer::TakenDown),
            status => bail!("{status}"),
        }
        let mut body = Vec::with_capacity(response.size_hint().lower().min(ROOM) as usize);
        let cut = loop {
            match timeout(PATIENCE, response.frame()).await {
                Ok(Some(Ok(frame))) => {
                    body.extend_from_slice(frame.data_ref().map_or(&[], |it| it))
                }
                Ok(None) => break false,
                Ok(Some(Err(_))) | Err(_) => break true,
            }
        };
        Ok(Answer::Bytes { hash: content::hash(&body), length: body.len(), cut })
    }
}
