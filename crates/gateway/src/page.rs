//! `GET /`: the network, as this gateway has verified it.

use axum::extract::State;
use axum::http::header;
use axum::response::{Html, IntoResponse};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use sectionstore_protocol::Prefix;
use sectionstore_protocol::map::{Anchor, Map};
use tokio::sync::watch;

const STYLE: &str = "\
    :root { color-scheme: light dark; font: 16px/1.5 system-ui, sans-serif }\
    body { max-width: 60rem; margin: 2rem auto; padding: 0 1rem; overflow-wrap: anywhere }\
    table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums }\
    th, td { padding: .3rem .6rem; border-bottom: 1px solid #8884; text-align: right }\
    th:first-child, td:first-child { text-align: left }\
    [role=alert] { padding: 1rem; background: #b3261e; color: white }";

/// The start of every page, up to its heading.
pub(crate) fn top(title: &str) -> Markup {
    html! {
        (DOCTYPE)
        meta charset="utf-8";
        meta name="viewport" content="width=device-width, initial-scale=1";
        title { (title) }
        style { (PreEscaped(STYLE)) }
        h1 { (title) }
    }
}

pub(crate) async fn get(State(map): State<watch::Receiver<Map>>) -> impl IntoResponse {
    ([(header::CACHE_CONTROL, "no-store")], Html(render(&map.borrow()).into_string()))
}

fn render(map: &Map) -> Markup {
    let members: usize =
        map.anchors().values().flat_map(Anchor::section).map(|s| s.members.len()).sum();
    html! {
        (top("Sectionstore"))
        @for rivals in map.rivals() {
            p role="alert" {
                strong { "Fork alarm. " }
                "Section " (name(rivals.prefix())) " has two certified histories: entry "
                code { (rivals.accepted) } " and entry " code { (rivals.rival.header.hash()) }
                ". Too many of its elders have lied. Tell the network's steward."
            }
        }
        p { "Open a record at " code { "/a/LINK" } ". Every byte is verified against its link." }
        p { "Sections: " (map.anchors().len()) ". Nodes: " (members) ". " a href="metrics" { "Metrics" } }
        table {
            tr {
                th { "Section" } th { "Generation" } th { "Elders" } th { "Adults" }
                th { "Newcomers" } th { "Writes" }
            }
            @for (prefix, anchor) in map.anchors() { (row(*prefix, anchor)) }
        }
    }
}

fn row(prefix: Prefix, anchor: &Anchor) -> Markup {
    html! {
        tr {
            td { code { (name(prefix)) } }
            td { (anchor.generation) }
            @if let Some(section) = anchor.section() {
                @let adults = section.adults().count();
                td { (section.authority.seats.len()) }
                td { (adults) }
                td { (section.members.len() - adults) }
                td { @if section.takes_writes() { "open" } @else { "refused" } }
            } @else {
                td colspan="4" { "not reached yet" }
            }
        }
    }
}

fn name(prefix: Prefix) -> String {
    if prefix == Prefix::ROOT { "(root)".to_owned() } else { prefix.to_string() }
}
