//! `GET /section/PREFIX`: one section's elders, members and latest history.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::response::Response;
use maud::{Markup, html};
use sectionstore_client::audit::glance;
use sectionstore_protocol::history::{Batch, Change, Entry, Intent, Observation, Role, Section};
use sectionstore_protocol::{Address, Network, Prefix, Radius};

use super::{Site, Visitor, badge, basis, figure, home, number, section_link, short, silent, sum};
use crate::health::{NetworkHealth, Sum};
use crate::html::{page, size};
use crate::problem::Problem;

const ENTRIES_SHOWN: usize = 30;
/// The members of one change that are named.
const NAMED: usize = 4;

pub(super) async fn root(site: State<Arc<Site>>, visitor: Visitor) -> Result<Response, Problem> {
    get(site, visitor, Path(String::new())).await
}

pub(super) async fn get(
    State(site): State<Arc<Site>>,
    visitor: Visitor,
    Path(prefix): Path<String>,
) -> Result<Response, Problem> {
    let prefix: Prefix = prefix.parse().map_err(|_| Problem::Prefix)?;
    let health = site.shared.monitor.watch();
    let body = match health.map.anchors().get(&prefix).map(|anchor| anchor.section()) {
        Some(Some(section)) => html! {
            (summary(&health, section))
            h2 { "History" } (history(&site, visitor, section).await)
            h2 { "Members" } (members(&health, section))
        },
        Some(None) => html! { p { "This section has not been reached yet." } },
        None => bygone(&site, visitor, &health, prefix).await,
    };
    let title = format!("Section /{prefix}");
    Ok(page(&title, html! { (home()) h1 { (title) } div #section data-live { (body) } }))
}

/// Someone who has the page open when its section ends keeps the history that they were reading.
async fn bygone(site: &Site, visitor: Visitor, health: &NetworkHealth, prefix: Prefix) -> Markup {
    let heirs = health.map.anchors().iter().filter(|(heir, _)| heir.overlaps(prefix));
    html! {
        p { "It has split or merged. Its addresses now belong to:" }
        p .copies { @for (heir, _) in heirs.clone() { (section_link(*heir)) } }
        @if let Some(heir) = heirs.clone().find_map(|(_, anchor)| anchor.section()) {
            h2 { "History, as it goes on in /" (heir.prefix()) } (history(site, visitor, heir).await)
        }
    }
}

fn summary(health: &NetworkHealth, section: &Section) -> Markup {
    let verdict = &health.sections[&section.prefix()];
    let (tally, seats) = (verdict.tally, &section.authority.seats);
    let answers = Vec::from_iter(seats.iter().filter_map(|seat| health.answers.get(&seat.key)));
    let answering =
        Sum::new(answers.iter().copied().flatten().count() as u64, answers.len() == seats.len());
    html! {
        p {
            (badge(verdict.condition))
            @if section.sealed { ". It is sealed for a merge, and takes no writes until that is done." }
            @else if !section.takes_writes() { ". It takes no writes until it has five adults." }
            @else if section.prepared_merge.is_some() { ". It is about to merge." }
        }
        @if section.was_refounded() {
            p { "Its history has a " strong { "re-founding" } " in it: the steward once replaced "
                "elders whose quorum was lost. An audit names the entry." }
        }
        dl {
            (figure("Elders answering", format!("{} of {}", sum(answering, number), seats.len()),
                format!("a quorum is {}", section.authority.quorum())))
            (figure("Members", tally.members, silent(&tally)))
            (figure("Generation", number(section.generation), format!("entry {:.8}", section.head())))
            (figure("Copies to fetch", sum(tally.wanted(), number), format!("urgently: {}", sum(tally.short(), number))))
        }
        (basis(health, &tally))
    }
}

fn members(health: &NetworkHealth, section: &Section) -> Markup {
    let seats = &section.authority.seats;
    let is_elder = |key| section.authority.has(key);
    let mut members = Vec::from_iter(&section.members);
    members.sort_by_key(|(_, member)| (!is_elder(&member.key), member.role != Role::Adult));
    html! {
        table {
            tr {
                th { "Node" } th { "Role" } th .n.wide { "Since" } th .n { "Copies" }
                th .n.wide { "Size" } th .n { "To fetch" } th .wide { "Runs" }
            }
            @for seat in seats.iter().filter(|seat| !section.is_present(seat)) {
                tr { td { (short(&seat.address)) } td colspan="5" { "an elder that has gone" } }
            }
            @for (address, member) in members {
                tr {
                    td { (short(address)) }
                    td {
                        @if is_elder(&member.key) { "elder" }
                        @else if member.role == Role::Adult { "adult" } @else { "newcomer" }
                    }
                    td .n.wide { (number(member.since)) }
                    @match health.answers.get(&member.key) {
                        Some(Some(stats)) => {
                            td .n { (number(stats.chunks)) } td .n.wide { (size(stats.bytes)) }
                            td .n { (number(stats.wanted)) } td .wide { (stats.release) }
                        }
                        Some(None) => td .n colspan="3" { strong { "silent" } },
                        None => td .n colspan="3" { small { "no answer yet" } },
                    }
                }
            }
        }
    }
}

async fn history(site: &Site, visitor: Visitor, section: &Section) -> Markup {
    let client = &site.shared.monitor.client;
    let fetch = async {
        let _turn = site.asking.begin(visitor).ok_or(())?;
        let mut entries = glance::history(client, section).await.ok_or(())?;
        entries.truncate(ENTRIES_SHOWN);
        Ok::<_, ()>(Arc::new(entries))
    };
    let Ok(entries) = site.histories.get_or_insert_async(&section.head(), fetch).await else {
        return html! { p { "No member has given the history just now." } };
    };
    html! {
        table {
            tr { th .n { "Entry" } th { "What the elders decided, newest first" } }
            @for entry in entries.iter() {
                tr { td .n { (number(entry.header().generation)) } td { (tell(client.network(), entry)) } }
            }
        }
    }
}

fn tell(network: &Network, entry: &Entry) -> Markup {
    html! {
        @match &*entry.change {
            Change::Batch(batch) if batch.changes() == 0 => "A heartbeat: it shows which elders still vote.",
            Change::Batch(batch) => (tell_batch(network, batch)),
            Change::Handover { ready } => { "Handed over to new elders, " (ready.len()) " in all." }
            Change::Split { .. } => { "Split /" (entry.header().authority.prefix) " in two." }
            Change::PrepareMerge { .. } => "Prepared to merge.",
            Change::Seal { .. } => "Sealed, to be absorbed.",
            Change::CommitMerge { sealed, .. } => { "Absorbed /" (sealed.prefix()) "." }
            Change::Refound(state) => {
                strong { "Re-founded" } " without a quorum, by the root key and "
                (state.members.len()) " adults."
            }
        }
    }
}

fn tell_batch(network: &Network, batch: &Batch) -> Markup {
    let joins = batch.joins.iter().map(|join| ("Admitted", join.invitation.address(network)));
    let intents = batch.member_requests.iter().map(|member_request| match member_request.intent {
        Intent::Serve(Radius::UNLIMITED) => ("Promoted", member_request.address),
        Intent::Serve(_) | Intent::Trim(_) => ("Set the radius of", member_request.address),
        Intent::Leave => ("Let go", member_request.address),
    });
    let observations = batch.observations.iter().filter_map(|observation| match *observation {
        Observation::Unreachable(address) => Some(("Removed the silent", address)),
        Observation::Refuses(address) => Some(("Demoted", address)),
        Observation::Inactive(address) => Some(("Passed over for a seat", address)),
        _ => None,
    });
    let mut deeds: Vec<(&str, Address)> = joins.chain(intents).chain(observations).collect();
    deeds.sort_by_key(|(deed, _)| *deed);
    html! {
        @for same in deeds.chunk_by(|a, b| a.0 == b.0) {
            (same[0].0)
            @for (_, address) in same.iter().take(NAMED) { " " (short(address)) }
            @if same.len() > NAMED { " and " (same.len() - NAMED) " more" }
            ". "
        }
        @for version in batch.versions.iter().map(|stamped| &stamped.version) {
            @if version.name.is_register() { "Listed saved records. " }
            @else { "Published " (version.name) "@" (version.number) ". " }
        }
        @if !batch.bans.is_empty() { "Banned " (batch.bans.len()) " for voting twice." }
        @for observation in &batch.observations {
            @if let Observation::Upgraded(protocol) = observation { "Started on the rules of protocol " (protocol) "." }
        }
    }
}
