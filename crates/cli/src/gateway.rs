//! The operator's command.

pub mod s3_keys;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use sectionstore_client::{Client, Error, Root, ensure_writes};
use sectionstore_gateway::{Config, S3Settings, TrustedProxy, Uploads};
use sectionstore_protocol::{Grant, Network};
use tokio::time::sleep;

use crate::access::Access;
use crate::console::{Console, note};
use crate::signals::Interrupts;
use crate::transfer::ListingPatience;
use crate::words;

pub const USUAL_PORT: u16 = 8080;
/// Well within the minute after which a crowd of silent connections is replaced by the next.
const GIVE_BACK_EVERY: Duration = Duration::from_secs(10);
/// What listing the last uploads may take beyond its own limit, as their disk may hang.
const DISK_PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// Where to serve HTTP. Port 0 is any free one
    #[arg(long, value_name = "IP:PORT", default_value_t = (Ipv4Addr::LOCALHOST, USUAL_PORT).into())]
    listen: SocketAddr,
    /// Standard input is a listening socket, as inetd passes one
    #[arg(long, hide = true)]
    listen_on_stdin: bool,
    /// The cache in memory, in MiB. 0 turns it off, and with it the cache on disk and reading ahead
    #[arg(long, value_name = "C", default_value_t = Config::default().cache_mib)]
    cache_mib: usize,
    /// The folder of the cache on disk [default: gateway-cache, beside the saved map]
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// The size of the cache on disk, in MiB; 0 turns it off
    #[arg(long, value_name = "C", default_value_t = Config::default().disk_cache_mib)]
    disk_cache_mib: usize,
    /// The folder of the indexes for searching. A new gateway can begin with a copy of another's
    /// [default: gateway-index, beside the saved map]
    #[arg(long, value_name = "DIR")]
    index_dir: Option<PathBuf>,
    /// The memory for chunks on their way to and from clients, in MiB
    #[arg(long, value_name = "B", default_value_t = Config::default().buffer_mib)]
    buffer_mib: usize,
    /// Take uploads from those who show this secret of 32 or more letters and digits, or the one in this
    /// file. Needs --grant
    #[arg(long, env = "SECTIONSTORE_TOKEN", hide_env_values = true, requires = "grant")]
    token: Option<String>,
    /// A grant, or a file that holds it. With one, people go on reading when the hour's part of the volunteers'
    /// traffic is gone. Uploads are saved with it too, unless it is from `steward grant --read-only`
    #[arg(long, env = "SECTIONSTORE_GRANT", hide_env_values = true)]
    grant: Option<String>,
    #[command(flatten)]
    listing: ListingPatience,
    /// Speak S3 too, at the same address, with the keys in this file from `s3-keys`. May be repeated
    #[arg(long, value_name = "FILE")]
    s3: Vec<PathBuf>,
    /// Answer 451 for the records that `deny add` has put in this file. Changes take effect at once
    #[arg(long, value_name = "FILE", env = "SECTIONSTORE_DENY_LIST")]
    deny_list: Option<PathBuf>,
    /// The name or link of the collection that is the gateway's front page. Its folders are kept in the
    /// cache
    #[arg(long, value_name = "NAME-OR-LINK", env = "SECTIONSTORE_COLLECTION")]
    collection: Option<Root>,
    /// What the pages call the archive
    #[arg(long, value_name = "TEXT", env = "SECTIONSTORE_TITLE", default_value_t = Config::default().title)]
    title: String,
    /// Believe the X-Forwarded-For header of the reverse proxy at this address, or in this network
    #[arg(
        long,
        value_name = "IP[/BITS]",
        env = "SECTIONSTORE_TRUSTED_PROXY",
        value_delimiter = ','
    )]
    trusted_proxy: Vec<TrustedProxy>,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        ensure!(
            !matches!(self.collection, Some(Root::Name(_, Some(_)))),
            "--collection follows the newest version: give the name alone, or a version's link"
        );
        let open = |file| crate::deny::open(file, &self.access, self.collection.as_ref());
        let deny = self.deny_list.as_deref().map(open).transpose()?.unwrap_or_default();
        let usual = |name| Some(self.access.map_dir()?.join(name));
        let config = Config {
            cache_mib: self.cache_mib,
            cache_dir: self.cache_dir.clone().or_else(|| usual("gateway-cache")),
            index_dir: self.index_dir.clone().or_else(|| usual("gateway-index")),
            disk_cache_mib: self.disk_cache_mib,
            buffer_mib: self.buffer_mib,
            uploads: self.uploads()?,
            s3: self.s3()?,
            deny: deny.into(),
            collection: self.collection.clone(),
            title: self.title.clone(),
            trusted_proxies: self.trusted_proxy.clone(),
        };
        let grant = self.grant()?;
        allow_many_connections();
        if let Some(warning) = sectionstore_net::small_buffer_warning() {
            tracing::warn!("{warning}");
        }
        sectionstore_node::keep_some_free();
        std::thread::spawn(keep_giving_back);
        let listener = bind(self.listen, self.listen_on_stdin)?;
        let url = format!("http://{}", listener.local_addr()?);
        let uploads = config.uploads.clone();
        let mut interrupts = Interrupts::catch()?;
        let stop = async {
            interrupts.next().await;
            note("Stopping: transfers under way get 75 s to end. Another Ctrl-C cuts them off.");
        };
        let serve = async |client: &Client| {
            grant.iter().try_for_each(|grant| client.show_grant(grant.clone()))?;
            console.word("url", &url)?;
            note(format_args!("Serving files at {url}/a/LINK and {url}/c/NAME. Ctrl-C stops it."));
            if config.s3.is_some() {
                note("It speaks S3 at the same address, with buckets by path.");
            } else if config.uploads.is_none() {
                note("It takes no uploads. For those, give it --grant and --token.");
            }
            if grant.is_none() {
                note(
                    "Without --grant, its people cannot draw on the reserve of the volunteers' traffic. \
                     `steward grant --read-only` makes one.",
                );
            }
            Ok(sectionstore_gateway::serve(listener, client.clone(), config, stop).await?)
        };
        self.access.run_until_interrupt(2, serve).await?;
        if let Some(uploads) = uploads
            && let Err(cause) = self.list_last(&uploads).await
        {
            note(format_args!(
                "warning: the last uploads are saved, but not listed yet: {cause:#}"
            ));
        }
        Ok(())
    }

    /// Sends the notes that are left at a stop. The client that served has been closed by then.
    async fn list_last(&self, Uploads { grant, notes, .. }: &Uploads) -> Result<()> {
        let (limit, mut interrupts) = (self.listing.limit(), Interrupts::catch()?);
        let send = async |client: &Client| Ok(notes.send(client, grant, limit).await?);
        let list = async {
            if notes.waiting().await?.is_empty() { Ok(()) } else { self.access.run(send).await }
        };
        tokio::select! {
            listed = list => listed,
            () = interrupts.next() => bail!("it was interrupted"),
            () = sleep(limit.saturating_add(DISK_PATIENCE)) => bail!("the disk of --map-dir does not answer"),
        }
    }

    /// It is checked before anything is logged, or any script is told that the gateway is up.
    fn grant(&self) -> Result<Option<Grant>> {
        let Some(grant) = &self.grant else { return Ok(None) };
        let grant: Grant = words::parse("grant", grant)?;
        ensure!(
            grant.is_genuine(&Network::new(self.access.ticket()?.genesis)?),
            Error::ForeignGrant
        );
        Ok(Some(grant))
    }

    fn uploads(&self) -> Result<Option<Uploads>> {
        let (Some(token), Some(grant)) = (&self.token, &self.grant) else { return Ok(None) };
        let token = words::token(token)?;
        let grant: Grant = words::parse("grant", grant)?;
        let network = Network::new(self.access.ticket()?.genesis)?;
        ensure_writes(&network, &grant)?;
        let notes = self.access.notes(&network).of(&grant);
        Ok(Some(Uploads { token, grant, notes }))
    }

    fn s3(&self) -> Result<Option<S3Settings>> {
        if self.s3.is_empty() {
            return Ok(None);
        }
        let network = Network::new(self.access.ticket()?.genesis)?;
        let keys = s3_keys::read_all(&self.s3, &network)?;
        let dir =
            self.access.map_dir().context("S3 needs a folder for its uploads: give --map-dir")?;
        Ok(Some(S3Settings { keys, spool: dir.join(format!("{}.s3-uploads", network.id())) }))
    }
}

/// The socket to serve at: `socket`, unless one `is_on_stdin`.
pub fn bind(socket: SocketAddr, is_on_stdin: bool) -> Result<tokio::net::TcpListener> {
    let cannot = || format!("cannot serve at {socket} (choose another place with --listen)");
    let listener = if is_on_stdin { inherited()? } else { listen(socket).with_context(cannot)? };
    listener.set_nonblocking(true)?;
    Ok(listener.try_into()?)
}

/// glibc keeps what a closed connection held in its thread's arena, while the next connection is
/// served from another. Left alone, each arena would grow to hold a whole flood.
fn keep_giving_back() {
    loop {
        std::thread::sleep(GIVE_BACK_EVERY);
        sectionstore_node::give_back();
    }
}

/// Each connection takes a file descriptor, and the usual limit is 1,024 until a process asks.
#[cfg(unix)]
pub fn allow_many_connections() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        note(format_args!("warning: cannot raise the limit on open files: {error}"));
    }
}

#[cfg(windows)]
pub fn allow_many_connections() {}

fn inherited() -> Result<TcpListener> {
    #[cfg(unix)]
    return Ok(std::os::fd::AsFd::as_fd(&std::io::stdin()).try_clone_to_owned()?.into());
    #[cfg(windows)]
    anyhow::bail!("--listen-on-stdin needs Unix: use --listen");
}

/// Binds `socket` with the longest queue that the system allows. With the usual 128, most of a
/// crowd of readers would wait a second for their first packet to be sent again.
pub fn listen(socket: SocketAddr) -> std::io::Result<TcpListener> {
    let listener = TcpListener::bind(socket)?;
    rustix::net::listen(&listener, i32::MAX)?;
    Ok(listener)
}
