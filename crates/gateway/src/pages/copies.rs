//! `GET /copies?link=LINK`: which nodes should have a record's chunks, and whether they say they do.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::response::Response;
use futures_util::future::join_all;
use maud::{Markup, html};
use sectionstore_client::audit::{Nodes, glance};
use sectionstore_client::{Error, Reader, Reference, Root};
use sectionstore_protocol::Address;
use sectionstore_protocol::network::HOLDERS;
use serde::Deserialize;
use tokio::time::timeout;

use super::{Site, home, section_link, short, sign};
use crate::health::{NetworkHealth, SectionCondition};
use crate::html::{page, size};
use crate::names::Start;
use crate::problem::Problem;
use crate::proxy::url;

/// Each costs seven calls. `sectionstore audit` goes through all of them.
const CHUNKS_SHOWN: usize = 16;
const FOUND_WITHIN: Duration = Duration::from_secs(15);

#[derive(Deserialize)]
pub(super) struct CopiesQuery {
    link: String,
}

pub(super) async fn get(
    State(site): State<Arc<Site>>,
    visitor: super::Visitor,
    Query(asked): Query<CopiesQuery>,
) -> Result<Response, Problem> {
    let (mut asked, reader) =
        (asked.link.trim().parse::<Reference>()?, Reader::new(site.shared.cache.clone()));
    let _turn = site.asking.begin(visitor).ok_or(Problem::Busy)?;
    let find = async {
        let (deny, most) = (&site.shared.deny, CHUNKS_SHOWN + 1);
        let mut unconfirmed = None;
        let (place, version) = loop {
            match site.shared.names.start(&asked).await? {
                Start::At { place, version } => break (place, version),
                Start::Unconfirmed(last_seen) => {
                    (unconfirmed, asked) = (Some(last_seen.root.clone()), last_seen);
                }
            }
        };
        let admitted = match (deny.admit(version.as_ref(), &place, &reader).await, unconfirmed) {
            // A later version may have the path.
            (Err(Problem::Client(Error::NoSuchPath(_))), Some(Root::Name(name, seen))) => {
                return Err(Error::Unconfirmed { name, seen }.into());
            }
            (admitted, _) => admitted?,
        };
        let (link, is_gone) = (admitted.link, |it: &Error| matches!(it, Error::TakenDown(_)));
        let mut chunks = admitted.reader.explore_past(&link, most, is_gone).await?;
        // A chunk's address is as good as a link to it.
        chunks.retain(|chunk| deny.check(*chunk).is_ok());
        Ok::<_, Problem>((link.bytes(), chunks))
    };
    let (bytes, chunks) = timeout(FOUND_WITHIN, find).await.map_err(|_| Problem::Late)??;
    let health = site.shared.monitor.watch();
    let rows = join_all(chunks.iter().take(CHUNKS_SHOWN).map(|chunk| row(&site, &health, *chunk)));
    let rows = rows.await;
    let body = html! {
        (home())
        h1 { "Where the copies are" }
        p { a href={ (url(&asked.url())) "?view" } { "Open the record" } " (" (size(bytes)) ")" }
        table {
            thead { tr { th { "Chunk" } th { "Holders" } th { "Spares" } } }
            tbody #copies data-live { @for row in rows { (row) } }
        }
        p .legend {
            (mark(Some(true), "has a copy")) (mark(Some(false), "has none")) (mark(None, "silent"))
        }
        p { small {
            @if chunks.len() > CHUNKS_SHOWN { "These are " (CHUNKS_SHOWN) " of its chunks. " }
            "This is the nodes' own word. " code { "sectionstore audit LINK" } " has them prove every copy."
        } }
    };
    Ok(page("Where the copies are", body))
}

async fn row(site: &Site, health: &NetworkHealth, chunk: Address) -> Markup {
    let client = &site.shared.monitor.client;
    let Some(section) = health.map.section(&chunk) else {
        return html! { tr { td { (short(&chunk)) } td colspan="2" { "Its section has not been reached." } } };
    };
    let abroad = client.abroad(section).await.unwrap_or_default();
    let keepers = section.keepers(&chunk, client.network().params(), &abroad);
    let held = join_all(keepers.iter().map(|(_, key)| glance::has(client, section, *key, chunk)));
    let held = held.await;
    let marks = keepers.iter().zip(&held).map(|((address, _), held)| mark(*held, short(address)));
    let marks = Vec::from_iter(marks);
    html! {
        tr {
            td {
                (short(&chunk)) br; small { "in " (section_link(section.prefix())) } br;
                (held.iter().filter(|held| **held == Some(true)).count()) " of " (keepers.len())
            }
            @for group in marks.chunks(HOLDERS) {
                td { div .copies { @for mark in group { (mark) } } }
            }
        }
    }
}

fn mark(held: Option<bool>, label: impl maud::Render) -> Markup {
    let (condition, sign) = match held {
        Some(true) => (SectionCondition::Sound, "✓"),
        Some(false) => (SectionCondition::Short, sign(SectionCondition::Short)),
        None => (SectionCondition::NoQuorum, sign(SectionCondition::NoQuorum)),
    };
    html! { span class={ "badge " (condition.name()) } { i { (sign) } (label) } }
}
