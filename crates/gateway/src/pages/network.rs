//! `GET /network`: the whole network at a glance.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::response::Response;
use maud::{Markup, html};
use sectionstore_client::{ChunkSource, TrafficLeft};
use sectionstore_protocol::Prefix;

use super::{Site, atlas, badge, basis, figure, number, section_link, silent, sum};
use crate::admission::Figures;
use crate::health::{NetworkHealth, SectionCondition, SectionHealth, Sum};
use crate::html::{page, size};
use crate::proxy::url;
use crate::waits::RecentWaits;

/// The sections that are listed: the worst, and so all in a small network. The picture has the rest.
const ROWS: usize = 32;

pub(super) async fn get(State(site): State<Arc<Site>>) -> Response {
    let health = site.shared.monitor.watch();
    let body = html! {
        @if site.collection.is_some() { nav { a href=(url("/")) { "← " (site.shared.title) } } }
        h1 { "The network" }
        p { "Every byte that this gateway sends is verified against its link." }
        div #alarms data-live { (alarms(&health)) }
        dl #figures data-live {
            (figures(&health))
            @if let Some(figure) = super::abroad::lacking(&site, &health) { (figure) }
            (traffic(site.shared.monitor.client.traffic_left()))
            (room(&health)) (reads(&site.shared.metrics.recent_reads))
            (held_back(&site.shared.gate.figures()))
        }
        div #basis data-live { (basis(&health, &health.total)) }
        div #lately data-live { (super::lately::list(&site.shared.monitor.troubles())) }
        div #atlas data-live { (atlas::draw(&health)) (legend(&health)) }
        h2 { label for="link" { "Find a record" } }
        form action=(url("/copies")) {
            input #link name="link" required placeholder="link1…" autocomplete="off";
            button { "Show its copies" }
        }
        h2 { "Sections" }
        div #sections data-live { (table(&health)) }
        h2 { "Who runs what" }
        div #releases data-live { (super::releases::table(&health)) }
        p { small {
            "Sections and members are verified. The rest is each member's own word, up to some \
             minutes old in a large network. When a holder goes, a spare has its chunks already. " a href=(url("/metrics")) { "Metrics" }
        } }
    };
    page("The network", body)
}

fn alarms(health: &NetworkHealth) -> Markup {
    let stopped = health.count(SectionCondition::NoQuorum);
    let full = health.sections.values().filter(|verdict| verdict.tally.full > 0).count();
    html! {
        @for fork in health.map.forks() {
            p role="alert" {
                strong { "Fork alarm. " }
                "Section " (section_link(fork.prefix)) " has two certified histories: entry "
                code { (fork.accepted) } " and entry " code { (fork.conflicting.header.hash()) }
                ". Too many of its elders have lied. Tell the network's steward."
            }
        }
        @if stopped > 0 {
            p role="alert" {
                strong { "No quorum. " } "In " (stopped) " of " (health.sections.len()) " sections \
                too many elders are silent. Writes there wait until they are back, and a record can be \
                read only while nodes with its copies answer."
            }
        }
        @if full > 0 {
            p role="alert" {
                strong { "No room for repair. " } "In " (full) " of " (health.sections.len()) " sections \
                members have no room for chunks that they should hold. If that lasts over three minutes, \
                add nodes or raise capacities."
            }
        }
    }
}

fn figures(NetworkHealth { sections, total, most_wanted, .. }: &NetworkHealth) -> Markup {
    let repair = html! {
        @match total.wanted() {
            Sum::Exactly(0) => "nothing to fetch",
            Sum::Exactly(wanted) => {
                "of " (number(most_wanted)) " copies still to fetch"
                progress value=(most_wanted - wanted) max=(most_wanted) {}
            }
            _ => "copies still to fetch",
        }
    };
    let plural = if sections.len() == 1 { "" } else { "s" };
    let members = format!("in {} section{plural}; {}", sections.len(), silent(total));
    let copies =
        total.copies().known().map(|_| format!("in {} copies", sum(total.copies(), number)));
    html! {
        (figure("Nodes", sum(total.members(), number), members))
        (figure("Stored", sum(total.bytes(), size), copies.unwrap_or_default()))
        (figure("Short of five", sum(total.short(), number), "copies urgently missing"))
        (figure("Repair", sum(total.wanted(), number), repair))
    }
}

fn room(health: &NetworkHealth) -> Markup {
    let Some((prefix, room, bytes)) = health.tightest() else {
        return figure("Room", "unknown", "too few nodes have answered");
    };
    let tightest = html! {
        "for new records; the tightest section, " (section_link(prefix)) ", is " (room.percent_full()) "% full"
    };
    let is_whole = health.sections.values().all(|verdict| verdict.room.is_some());
    figure("Room", format!("{}{}", if is_whole { "" } else { "at most " }, size(bytes)), tightest)
}

/// Nothing while most nodes have no limit.
fn traffic(left: TrafficLeft) -> Markup {
    let reserve = match left.reserve_percent {
        Some(percent) => format!("{percent}% of the reserve for people"),
        None => "no reserve for people, as this gateway shows no live grant".into(),
    };
    let bulk =
        left.bulk_wait.map(|wait| format!("; bulk waits {} min", wait.as_secs().div_ceil(60)));
    let remark = format!("of a typical node's month; {reserve}{}", bulk.unwrap_or_default());
    html! {
        @if let Some(percent) = left.month_percent { (figure("Traffic left", format!("{percent}%"), remark)) }
    }
}

fn reads(waits: &RecentWaits) -> Markup {
    let show = |wait: Option<Duration>| match wait {
        Some(wait) if wait < Duration::from_millis(10) => {
            format!("{:.1}\u{a0}ms", wait.as_secs_f32() * 1e3)
        }
        Some(wait) => format!("{}\u{a0}ms", number(wait.as_millis())),
        None => "failed".to_owned(),
    };
    let sorted = waits.sorted();
    if sorted.is_empty() {
        return figure("Slowest 1% of reads", "–", "no reads yet");
    }
    let at = |percent: usize| show(sorted[(sorted.len() * percent).div_ceil(100) - 1]);
    figure(
        "Slowest 1% of reads",
        at(99),
        format!("of the last {}; median {}", number(sorted.len()), at(50)),
    )
}

/// The page is public, so only the log has the addresses.
fn held_back(Figures { held_back, is_overloaded, .. }: &Figures) -> Markup {
    let remark = match (is_overloaded, held_back) {
        (true, _) => "heavy readers in the last minute, and people are refused too",
        (false, 0) => "readers in the last minute",
        (false, _) => "heavy readers in the last minute, so that people come first",
    };
    figure("Held back", number(held_back), remark)
}

fn legend(health: &NetworkHealth) -> Markup {
    html! {
        p .legend {
            @for condition in SectionCondition::ALL.into_iter().rev() {
                @let count = health.count(condition);
                @if count > 0 { span { (badge(condition)) ": " (count) } }
            }
            @if atlas::shows_members(health) {
                span { "Each dot is a node: large an elder, hollow a newcomer, red silent." }
            } @else {
                span { "Each tile is a section. Open one for its members and history." }
            }
        }
    }
}

fn table(health: &NetworkHealth) -> Markup {
    let mut worst = Vec::from_iter(&health.sections);
    worst.sort_by_key(|(_, verdict)| verdict.condition);
    html! {
        table {
            tr {
                th { "Section" } th { "Condition" } th .n { "Members" } th .n.wide { "Elders" }
                th .n.wide { "Generation" } th .n.wide { "To fetch" } th .n { "Full" }
            }
            @for (prefix, verdict) in worst.iter().take(ROWS) { (row(health, **prefix, verdict)) }
        }
        @if worst.len() > ROWS {
            p { small { "The other " (worst.len() - ROWS) " are in the picture. None is known to be doing worse." } }
        }
    }
}

fn row(
    health: &NetworkHealth,
    prefix: Prefix,
    SectionHealth { condition, tally, room }: &SectionHealth,
) -> Markup {
    let anchor = &health.map.anchors()[&prefix];
    html! {
        tr {
            td { (section_link(prefix)) } td { (badge(*condition)) } td .n { (sum(tally.members(), number)) }
            td .n.wide { @if let Some(section) = anchor.section() { (section.authority.seats.len()) } }
            td .n.wide { (number(anchor.generation)) } td .n.wide { (sum(tally.wanted(), number)) }
            td .n { @if let Some(room) = room { (room.percent_full()) "%" } }
        }
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::history::Section;
    use sectionstore_protocol::map::Map;
    use sectionstore_protocol::testing::Cast;
    use sectionstore_protocol::wire::custody::Stats;

    use super::*;

    #[test]
    fn the_page_says_what_is_left_of_the_month_and_when_the_gateway_has_no_reserve() {
        let says = |month_percent, reserve_percent| {
            traffic(TrafficLeft { month_percent, reserve_percent, bulk_wait: None }).into_string()
        };
        assert!(["61%", "7% of the reserve"].iter().all(|it| says(Some(61), Some(7)).contains(it)));
        assert!(says(Some(61), None).contains("no live grant") && says(None, None).is_empty());
    }

    #[test]
    fn the_page_says_when_members_have_no_room_for_their_chunks() {
        let network = &Cast::new(Params::default()).network;
        let says_so = |lacks_room| {
            let stats = Stats { wanted: 1, short: 1, lacks_room, ..Stats::default() };
            let answers =
                Section::genesis(network).keys().into_iter().map(|key| (key, Some(stats)));
            let health = NetworkHealth::new(
                network.params(),
                Map::new(network),
                answers.collect(),
                &[].into(),
                0,
            );
            alarms(&health).into_string().contains("No room for repair")
        };
        assert!(says_so(true) && !says_so(false));
    }
}
