//! The desk over HTTP. It has one page, which answers under any path, so that a proxy can put it anywhere.
//!
//! | a `POST` with the fields | asks for |
//! |---|---|
//! | none, or `who` | an invite, or a place among the applicants |
//! | `application` | an applicant's invite |
//! | `old` | an invite in the place of that one |
//! | `claim`, `proof`, `machine` | the desk's half of an invite's key |

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::{Arc, Mutex, Once};

use anyhow::{Result, ensure};
use axum::extract::rejection::FormRejection;
use axum::extract::{DefaultBodyLimit, Form, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use maud::Markup;
use sectionstore_protocol::Hash;
use sectionstore_protocol::io::Source;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tracing::{error, warn};

use super::claim::Claim;
use super::counter::{Counter, Outcome, Refusal, Rules, Visit};
use super::news::{Standing, Watcher};
use super::{now, page, repeats};
use crate::metrics::{PAGE_HEADERS, serve_by_source};
use crate::{secret, words};

/// Each is held for five seconds at most.
const CONNECTIONS: usize = 256;
/// An invite with the largest notices fits.
const MOST_BYTES: usize = 64 << 10;

type Fields = BTreeMap<String, String>;
/// For scripts, and for people.
type Answer = (StatusCode, Value, Markup);

pub struct Site {
    pub counter: Mutex<Counter>,
    pub rules: Rules,
    pub watcher: Watcher,
    pub title: String,
    pub proxies: Vec<sectionstore_gateway::TrustedProxy>,
}

pub async fn serve(listener: TcpListener, site: Site) {
    let routes =
        Router::new().fallback(get(respond).post(respond)).layer(DefaultBodyLimit::max(MOST_BYTES));
    serve_by_source(listener, routes.with_state(Arc::new(site)), CONNECTIONS).await;
}

async fn respond(
    State(site): State<Arc<Site>>,
    Extension(peer): Extension<SocketAddr>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    form: Result<Form<Fields>, FormRejection>,
) -> Response {
    let fields = match form {
        Ok(Form(fields)) => fields,
        Err(FormRejection::InvalidFormContentType(_)) => Fields::new(),
        Err(other) => return other.into_response(),
    };
    let answer = match method {
        Method::POST => post(site.clone(), peer, &uri, &headers, fields).await,
        _ => show(&site, &fields).map(|page| (StatusCode::OK, json!({}), page)),
    };
    let (status, json, body) = answer.unwrap_or_else(|error| refuse(&error));
    if header(&headers, "accept").is_some_and(|it| it.contains("application/json")) {
        (status, PAGE_HEADERS, [("content-type", "application/json")], json.to_string())
            .into_response()
    } else {
        (status, PAGE_HEADERS, Html(page::frame(&site.title, &body))).into_response()
    }
}

fn show(site: &Site, fields: &Fields) -> Result<Markup> {
    let once = Hash(secret::entropy()?);
    Ok(match fields.contains_key("application") {
        true => {
            page::application(field(fields, "application", Refusal::NoApplication)?, false, once)
        }
        false => page::front(&site.title, site.rules.needs_approval, once),
    })
}

async fn post(
    site: Arc<Site>,
    peer: SocketAddr,
    uri: &Uri,
    headers: &HeaderMap,
    fields: Fields,
) -> Result<Answer> {
    // Another site could otherwise spend the stock from its own visitors' addresses.
    let is_own = matches!(header(headers, "sec-fetch-site"), None | Some("none" | "same-origin"));
    ensure!(is_own, Refusal::Misdirected);
    let visitor = sectionstore_gateway::reader(&site.proxies, peer.ip(), headers);
    if site.proxies.is_empty() && headers.contains_key("x-forwarded-for") {
        static SAID: Once = Once::new();
        SAID.call_once(|| {
            warn!("all who come through a proxy share one limit: name it with --trusted-proxy")
        });
    }
    // A visitor who lies about these spoils only its own invite.
    let scheme = header(headers, "x-forwarded-proto").filter(|it| *it == "https").unwrap_or("http");
    let url = format!(
        "{scheme}://{}{}",
        header(headers, "host").ok_or(Refusal::Misdirected)?,
        uri.path()
    );
    let news = site.watcher.news().await;
    let decide = |standing| {
        let (site, news, url, fields) = (site.clone(), news.clone(), url.clone(), fields.clone());
        tokio::task::spawn_blocking(move || {
            let source = Source::of(Some(visitor));
            let visit = Visit { source, now: now(), url: &url, news: &news, standing };
            decide(&mut site.counter.lock().expect("nothing panics under it"), &visit, &fields)
        })
    };
    // The network is asked only once nothing else is in the way, and so never for a stranger.
    match decide(Standing::Unknown).await? {
        Err(error) if error.downcast_ref() == Some(&Refusal::Unchecked) => {
            let old = old_invite(&fields)?.invite.invitation();
            decide(site.watcher.standing(&old).await).await?
        }
        answer => answer,
    }
}

pub(super) fn decide(counter: &mut Counter, visit: &Visit, fields: &Fields) -> Result<Answer> {
    if fields.contains_key("claim") {
        let hash = |name| field(fields, name, Refusal::Unknown);
        let invite = (field(fields, "claim", Refusal::Unknown)?, hash("proof")?);
        let half =
            counter.claim(invite, hash("machine")?, fields.contains_key("done"), visit.now)?;
        counter.repeats.forget(invite.1);
        return Ok((StatusCode::OK, json!({ "half": half.to_string() }), Markup::default()));
    }
    let once = field::<Hash>(fields, repeats::FIELD, Refusal::Unknown).ok();
    let form = once.map(|_| Hash::of("form", fields));
    let outcome = if let Some(again) = form.and_then(|it| counter.repeats.recall(it, visit.now)) {
        again
    } else if fields.contains_key("application") {
        counter.fetch(visit, field(fields, "application", Refusal::NoApplication)?)?
    } else if fields.contains_key("old") {
        counter.reissue(visit, &old_invite(fields)?)?
    } else {
        counter.enrol(visit, fields.get("who").map_or("", String::as_str))?
    };
    // An applicant who reloads may have been approved since.
    let is_final = !fields.contains_key("application") || matches!(outcome, Outcome::Invite(..));
    if let Some(form) = form.filter(|_| is_final) {
        counter.repeats.remember(form, visit.now, &outcome);
    }
    Ok(match outcome {
        Outcome::Invite(word, expires) => {
            (StatusCode::OK, json!({ "invite": word.to_string() }), page::invite(&word, expires))
        }
        Outcome::Waits(secret) => (
            StatusCode::ACCEPTED,
            json!({ "application": secret.to_string() }),
            page::application(secret, true, Hash(secret::entropy()?)),
        ),
    })
}

fn old_invite(fields: &Fields) -> Result<Claim> {
    Ok(fields.get("old").and_then(|old| words::find("invite", old).ok()).ok_or(Refusal::Unknown)?)
}

fn refuse(error: &anyhow::Error) -> Answer {
    let refusal = error.downcast_ref::<Refusal>();
    let status = match refusal {
        Some(Refusal::Closed | Refusal::Crowded) => StatusCode::SERVICE_UNAVAILABLE,
        Some(Refusal::TooMany) => StatusCode::TOO_MANY_REQUESTS,
        Some(Refusal::Nameless | Refusal::Unknown | Refusal::Unclaimable) => {
            StatusCode::BAD_REQUEST
        }
        Some(Refusal::NoApplication) => StatusCode::NOT_FOUND,
        Some(Refusal::Misdirected) => StatusCode::FORBIDDEN,
        Some(_) => StatusCode::CONFLICT,
        None => {
            error!("{error:#}");
            StatusCode::INTERNAL_SERVER_ERROR
        }
    };
    let why =
        refusal.map_or("The desk has a fault. Please tell the archive.".into(), Refusal::to_string);
    (status, json!({ "error": why }), page::refusal(&why))
}

fn field<T: FromStr>(fields: &Fields, name: &str, otherwise: Refusal) -> Result<T> {
    Ok(fields.get(name).and_then(|text| text.parse().ok()).ok_or(otherwise)?)
}

fn header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name).map(|value| value.to_str().unwrap_or("?"))
}
