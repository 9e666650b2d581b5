//! The node's local page: what `node status` says, with forms for what the other commands do.
//!
//! It owns nothing. It reads the node's folder and writes its controls there, as those commands do.
//! Its address is in the private file `page`, and stays the same for as long as its port is free.

mod guard;
mod view;

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result};
use axum::extract::{DefaultBodyLimit, Form, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{Html, IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use axum::{Router, middleware};
use data_encoding::HEXLOWER;
use maud::Markup;
use sectionstore_node::{Config, Limit, Status, allow_updates, ask_to_leave, set_paused};
use tokio::net::TcpListener;
use tokio::task::spawn_blocking;
use tracing::{info, warn};

use super::start_command;
use crate::console::{Console, note, program, quoted};
use crate::{limits, secret, signals};

const FILE: &str = "page";
/// What the browser is given. Every user can read its arguments, so they must not have the secret.
const LINK_FILE: &str = "page.html";
const SCRIPT: &str = include_str!("refresh.js");
const SECRET_BYTES: usize = 16;
/// A browser opens up to six before it has anything to ask.
const CONNECTIONS: usize = 8;
const FORM_BYTES: usize = 4096;
/// Together, the time that a node is given to start.
const OPEN_TRIES: u32 = 30;
const OPEN_EVERY: Duration = Duration::from_millis(500);

/// Where the page is.
struct Url {
    port: u16,
    secret: String,
}

impl Url {
    fn read(dir: &Path) -> Option<Self> {
        let text = fs::read_to_string(dir.join(FILE)).ok()?;
        let rest = text.trim().strip_prefix("http://127.0.0.1:")?.strip_suffix('/')?;
        let (port, secret) = rest.split_once('/')?;
        HEXLOWER.decode(secret.as_bytes()).ok().filter(|bytes| bytes.len() == SECRET_BYTES)?;
        Some(Self { port: port.parse().ok()?, secret: secret.into() })
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "http://127.0.0.1:{}/{}/", self.port, self.secret)
    }
}

/// `node page`: prints the address, and at a terminal opens it too.
pub fn show(dir: &Path, console: Console) -> Result<()> {
    let start = start_command(dir);
    Status::read(dir).ok().filter(|status| signals::runs_on(status.pid, dir)).with_context(
        || format!("no node runs in {}: check --dir, or start it with `{start}`", dir.display()),
    )?;
    let url = Url::read(dir).context("the node has no page: start it without --no-page")?;
    console.word("url", &url)?;
    if std::io::stdout().is_terminal() && open_in_browser(dir, &url).is_err() {
        note("Open that in a browser on this machine.");
    }
    Ok(())
}

/// Has the browser open a private file that leads to the page.
fn open_in_browser(dir: &Path, url: &Url) -> Result<()> {
    let file = std::path::absolute(dir.join(LINK_FILE))?;
    secret::replace(&file, &leads_to(&format!("{url}{}", guard::ENTRANCE)).0)?;
    Ok(open::that_detached(file)?)
}

/// A redirect would keep the site that the browser came from. After this, it comes from this page.
fn leads_to(url: &str) -> Html<String> {
    Html(format!("<!DOCTYPE html><meta http-equiv=refresh content='0; url={url}'>"))
}

/// Opens the page of a node that runs or is about to, once it answers. A node may have none.
pub fn open_when_ready(dir: &Path) {
    for _ in 0..OPEN_TRIES {
        let is_running = Status::read(dir).is_ok_and(|status| signals::runs_on(status.pid, dir));
        let answers = |url: &Url| TcpStream::connect((Ipv4Addr::LOCALHOST, url.port)).is_ok();
        if let Some(url) = Url::read(dir).filter(|url| is_running && answers(url)) {
            note(format_args!("The node's page is at {url}"));
            // Without a browser, the address is all that can be offered.
            return drop(open_in_browser(dir, &url));
        }
        std::thread::sleep(OPEN_EVERY);
    }
}

/// What the page knows of its node.
struct NodeSite {
    dir: PathBuf,
    /// The limits that the node was started with, and so will have again at its next start.
    given: Vec<Limit>,
}

/// Serves the page in the background, if it is `wanted`. A node does not stop for want of one.
pub fn serve(config: &Config, wanted: bool) {
    let given = config.given_limits().map(|(limit, _)| limit).collect();
    let site = NodeSite { dir: config.dir.clone(), given };
    tokio::spawn(async move {
        // Until this process has the folder, the file may be another's.
        let mut pause = Duration::from_millis(20);
        while !Status::read(&site.dir).is_ok_and(|status| status.pid == std::process::id()) {
            tokio::time::sleep(pause).await;
            pause = Duration::from_secs(2).min(pause * 3 / 2);
        }
        if !wanted {
            fs::remove_file(site.dir.join(FILE)).ok();
        } else if let Err(error) = listen(site).await {
            warn!("the node has no page: {error:#}");
        }
    });
}

async fn listen(site: NodeSite) -> Result<()> {
    let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    let (listener, url) = if let Some(url) = Url::read(&site.dir)
        && let Ok(listener) = bind(url.port).await
    {
        (listener, url)
    } else {
        // Whoever has the old port may have been sent the old secret, from a bookmark.
        let (listener, secret) = (bind(0).await?, secret::entropy()?);
        let port = listener.local_addr()?.port();
        let url = Url { port, secret: HEXLOWER.encode(&secret[..SECRET_BYTES]) };
        let (path, line) = (site.dir.join(FILE), url.to_string());
        spawn_blocking(move || secret::replace(&path, &line)).await??;
        (listener, url)
    };
    // Logs get passed around, so this one does not have the address.
    info!("to see how the node is: {} node page --dir {}", program(), quoted(&site.dir));
    let updates = |to| post(move |site| set_control(site, move |dir| Ok(allow_updates(dir, to)?)));
    let routes = Router::new()
        .route("/{secret}/", get(|site| page(site, view::front)))
        .route(&format!("/{{secret}}/{}", guard::ENTRANCE), get(async || leads_to("./")))
        .route("/{secret}/refresh.js", get(([(CONTENT_TYPE, "text/javascript")], SCRIPT)))
        .route("/{secret}/limits", get(|site| page(site, view::limits)).post(set_limits))
        .route("/{secret}/pause", post(|site| set_control(site, |dir| Ok(set_paused(dir, true)?))))
        .route(
            "/{secret}/resume",
            post(|site| set_control(site, |dir| Ok(set_paused(dir, false)?))),
        )
        .route("/{secret}/updates", get(|site| page(site, view::updates)))
        .route("/{secret}/updates-on", updates(true))
        .route("/{secret}/updates-off", updates(false))
        .route("/{secret}/leave", get(|site| page(site, view::leave)).post(leave))
        .with_state(Arc::new(site))
        .layer(DefaultBodyLimit::max(FORM_BYTES))
        .layer(middleware::from_fn_with_state(Arc::new(url), guard::guard));
    crate::metrics::serve_in_turns(listener, &routes, CONNECTIONS);
    Ok(())
}

async fn page(
    State(site): State<Arc<NodeSite>>,
    view: fn(&NodeSite) -> Result<Markup>,
) -> Response {
    match spawn_blocking(move || view(&site)).await.expect("it does not panic") {
        Ok(page) => Html(page.into_string()).into_response(),
        Err(error) => failure(StatusCode::SERVICE_UNAVAILABLE, &error),
    }
}

async fn set_control(
    State(site): State<Arc<NodeSite>>,
    give: impl FnOnce(&Path) -> Result<()> + Send + 'static,
) -> Response {
    match spawn_blocking(move || give(&site.dir)).await.expect("it does not panic") {
        Ok(()) => Redirect::to("./").into_response(),
        Err(error) => failure(StatusCode::SERVICE_UNAVAILABLE, &error),
    }
}

/// The node may be gone before a browser could ask for the front page, so this answers at once.
async fn leave(site: State<Arc<NodeSite>>) -> Response {
    page(site, |site| Ok(ask_to_leave(&site.dir).map(|()| view::leaving())?)).await
}

/// Sets all that the form has, or with any mistake none.
async fn set_limits(
    site: State<Arc<NodeSite>>,
    Form(form): Form<BTreeMap<String, String>>,
) -> Response {
    let filled = view::FIELDS.iter().filter_map(|field| {
        let text = form.get(field.limit.name()).map(|it| it.trim()).filter(|it| !it.is_empty())?;
        let bytes = limits::answer(field.limit, text);
        let bytes = bytes.with_context(|| format!("Nothing was changed. {}", field.label));
        Some(bytes.map(|bytes| (field.limit, bytes)))
    });
    match filled.collect::<Result<Vec<_>>>() {
        Ok(all) => {
            set_control(site, move |dir| {
                Ok(all.iter().try_for_each(|(it, to)| it.set(dir, *to))?)
            })
            .await
        }
        Err(error) => failure(StatusCode::BAD_REQUEST, &error),
    }
}

fn failure(status: StatusCode, error: &anyhow::Error) -> Response {
    (status, Html(view::failure(error).into_string())).into_response()
}
