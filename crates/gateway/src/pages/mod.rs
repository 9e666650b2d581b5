//! The gateway's own pages: the network, one section, and where a link's copies are.

mod abroad;
mod atlas;
mod copies;
mod lately;
mod network;
mod releases;
mod section;

use std::sync::{Arc, Mutex};

use axum::extract::Request;
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::get;
use axum::{Extension, Router};
use maud::{Markup, html};
use quick_cache::sync::Cache;
use sectionstore_client::Root;
use sectionstore_protocol::history::Entry;
use sectionstore_protocol::io::{Party, Source};
use sectionstore_protocol::{Address, Hash, Prefix};

use crate::content::mirrors::is_rclone;
use crate::health::{MemberSums, NetworkHealth, SectionCondition, Sum};
use crate::html::number;
use crate::problem::Problem;
use crate::proxy::url;
use crate::shared::Shared;

/// Anyone may open the pages that ask nodes, so only this many do that at once, and then one for each further source.
const ASKING_AT_ONCE: usize = 8;
/// Histories that are kept, each up to a node's page of entries.
const HISTORIES: usize = 16;
/// Each search, filter and ZIP is costly, and has nothing that the records' own pages lack.
const ROBOTS: &str = "\
User-agent: *
Disallow: /section/
Disallow: /copies
Disallow: /*?search=
Disallow: /*&search=
Disallow: /*?q=
Disallow: /*&q=
Disallow: /*?zip
Disallow: /*&zip
";

/// What the pages draw on.
struct Site {
    shared: Shared,
    collection: Option<Root>,
    asking: Asking,
    abroad: abroad::Sampler,
    /// By the hash of their last entry.
    histories: Cache<Hash, Arc<Vec<Entry>>>,
}

/// Where a request comes from, if it has come over a connection.
type Visitor = Option<Extension<Source>>;

/// For whom the pages are asking nodes.
#[derive(Default)]
struct Asking(Mutex<Vec<Party>>);

/// A place among those, until it is dropped.
struct Turn<'a>(&'a Asking, Party);

impl Asking {
    fn begin(&self, visitor: Visitor) -> Option<Turn<'_>> {
        let by = Party::Stranger(visitor.map_or(Source::of(None), |source| source.0));
        let mut askers = self.0.lock().expect("no task has panicked");
        by.has_place(askers.iter().copied(), ASKING_AT_ONCE, 1).then(|| {
            askers.push(by);
            Turn(self, by)
        })
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut askers = self.0.0.lock().expect("no task has panicked");
        let at = askers.iter().position(|by| *by == self.1).expect("it was counted");
        askers.swap_remove(at);
    }
}

pub(crate) fn router(shared: &Shared, collection: Option<Root>) -> Router {
    let (asking, histories) = (Asking::default(), Cache::new(HISTORIES));
    let abroad = abroad::Sampler::default();
    let front = Router::new().route("/", get(network::get));
    if collection.is_none() { front } else { Router::new() }
        .route("/network", get(network::get))
        .route("/section/", get(section::root))
        .route("/section/{prefix}", get(section::get))
        .route("/copies", get(copies::get))
        .route_layer(middleware::from_fn(unless_rclone))
        .route("/robots.txt", get(ROBOTS))
        .with_state(Arc::new(Site {
            shared: shared.clone(),
            collection,
            asking,
            abroad,
            histories,
        }))
}

/// rclone would take a page for an empty folder, and empty its mirror of that.
async fn unless_rclone(request: Request, next: Next) -> Result<Response, Problem> {
    if is_rclone(request.headers()) { Err(Problem::Rclone) } else { Ok(next.run(request).await) }
}

fn home() -> Markup {
    html! { nav { a href=(url("/network")) { "← The network" } } }
}

fn section_link(prefix: Prefix) -> Markup {
    html! { a href={ (url("/section/")) (prefix) } { code { "/" (prefix) } } }
}

/// Enough of an address to tell it from the others.
fn short(address: &Address) -> Markup {
    html! { code title=(address) { (format!("{address:.8}")) } }
}

/// A sign and words, so that nothing is told by colour alone.
fn badge(condition: SectionCondition) -> Markup {
    html! { span class={ "badge " (condition.name()) } { i { (sign(condition)) } (words(condition)) } }
}

fn sign(condition: SectionCondition) -> &'static str {
    match condition {
        SectionCondition::Forked => "‼",
        SectionCondition::NoQuorum => "×",
        SectionCondition::Short => "!",
        SectionCondition::Mending => "~",
        SectionCondition::Unknown => "?",
        SectionCondition::Sound => "",
    }
}

fn words(condition: SectionCondition) -> &'static str {
    match condition {
        SectionCondition::Forked => "forked",
        SectionCondition::NoQuorum => "no quorum",
        SectionCondition::Short => "short of copies",
        SectionCondition::Mending => "mending",
        SectionCondition::Unknown => "no answer yet",
        SectionCondition::Sound => "sound",
    }
}

/// A sum in words, with its number as `show` gives it.
fn sum(sum: Sum, show: fn(u64) -> String) -> String {
    match sum {
        Sum::Exactly(value) => show(value),
        Sum::AtLeast(value) => format!("at least {}", show(value)),
        Sum::Unknown => "unknown".to_owned(),
    }
}

fn silent(tally: &MemberSums) -> String {
    match tally.silent() {
        Sum::Unknown => "not all have answered yet".to_owned(),
        silent => format!("{} silent", sum(silent, number)),
    }
}

/// What the figures rest on: how many members have answered, and when.
fn basis(health: &NetworkHealth, tally: &MemberSums) -> Markup {
    html! { p { small {
        @if tally.answered == 0 { "No node has answered yet." } @else {
            (number(tally.answered)) " of " (sum(tally.members(), number)) " nodes have answered"
            @if let Some(asked) = health.asked { ", in the last " (number(asked.elapsed().as_secs() + 1)) "\u{a0}s" }
            "."
            @if !tally.have_all_answered() { " What the others have or lack is not known." }
        }
        @if tally.is_unsettled { " A node has just gone, and its copies may not be counted as missing yet." }
    } } }
}

/// One figure of a row of them.
fn figure(name: &str, value: impl maud::Render, remark: impl maud::Render) -> Markup {
    html! { div { dt { (name) } dd { strong { (value) } small { (remark) } } } }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_source_does_not_hold_all_turns_to_ask_nodes() {
        let asking = Asking::default();
        let begin = |host| asking.begin(Some(Extension(Source::of(Some([10, 0, 0, host].into())))));
        let held = Vec::from_iter(std::iter::from_fn(|| begin(1)));
        assert!(held.len() == ASKING_AT_ONCE && begin(2).is_some());
        drop(held);
        assert!(begin(1).is_some());
    }
}
