//! What the page says. It works without its one script, and loads nothing from elsewhere.

use anyhow::{Context, Result};
use bytesize::ByteSize;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use sectionstore_node::{
    Limit, Rest, Status, Traffic, all_months, is_paused, this_month, updates_allowed,
};
use sectionstore_protocol::Release;
use sectionstore_protocol::allowance::Level;
use sectionstore_protocol::node::Standing;

use super::NodeSite;
use crate::console::count;
use crate::limits::example;
use crate::node::status::StatusReport;
use crate::node::welcome::WHAT_UPDATES_MEAN;

/// A node takes up a change within two seconds.
const REFRESH: &str = "3; url=./";

/// A limit on the form.
pub struct Field {
    pub limit: Limit,
    pub label: &'static str,
}

pub const FIELDS: [Field; 4] = [
    Field { limit: Limit::Capacity, label: "Disk" },
    Field { limit: Limit::MonthlyTraffic, label: "Traffic in a month" },
    Field { limit: Limit::Upload, label: "Upload speed" },
    Field { limit: Limit::Download, label: "Download speed" },
];

fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

fn frame(title: &str, refreshes: bool, body: &Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width, initial-scale=1";
            @if refreshes {
                script src="refresh.js" defer {}
                noscript { meta http-equiv="refresh" content=(REFRESH); }
            }
            title { (title) " · Sectionstore" }
            style { (PreEscaped(include_str!("style.css"))) }
            main { h1 { (title) } (body) }
            footer { "Sectionstore " (Release::OWN) ". Only you can open this page, on this machine." }
        }
    }
}

pub fn front(site: &NodeSite) -> Result<Markup> {
    let status =
        Status::read(&site.dir).context("Cannot read the node's folder. Is its disk there?")?;
    let report = StatusReport::new(&site.dir, status, true)?;
    let (status, paused) = (&report.status, is_paused(&site.dir));
    let verdict = html! {
        // The button has been pressed, and the node has yet to see it.
        @if paused && status.rest.is_none() {
            p role="status" { strong { "Pausing…" } }
        } @else if !paused && status.rest == Some(Rest::Paused) {
            p role="status" { strong { "Resuming…" } }
        } @else if report.problems.is_empty() && matches!(status.standing, Standing::Starting | Standing::Joining) {
            p role="status" { strong { "Connecting…" } " The node has yet to find its place in the network." }
        } @else if report.problems.is_empty() && status.leaving {
            p role="status" { strong { "Leaving…" } " Keep the machine on, and the folder, until the node has left." }
        } @else if report.problems.is_empty() {
            p.well role="status" { strong { "All is well." } " There is nothing that you need to do." }
        } @else {
            @for problem in &report.problems {
                p role="alert" { strong { (problem.what) } " " (with_commands(&problem.advice)) }
            }
        }
    };
    let body = html! {
        div { (verdict) }
        (figures(&report))
        nav {
            a.button href="limits" { "Change limits" }
            @if paused {
                form method="post" action="resume" { button { "Resume" } }
            } @else {
                form method="post" action="pause" { button { "Pause" } }
            }
            @if !status.leaving { a.button href="leave" { "Leave…" } }
        }
        table {
            tr { th { "Role" } td { (report.role()) } }
            tr { th { "Reachable" } td { (report.reach()) } }
            tr { th { "Updates" } td { (with_commands(&report.updates)) " " a href="updates" { "Choose…" } } }
            tr { th { "Folder" } td { (std::path::absolute(&site.dir)?.display()) } }
        }
        (earlier_months(site))
    };
    Ok(frame("Your node", true, &body))
}

/// Advice is written for a terminal, with its commands in backticks.
fn with_commands(text: &str) -> Markup {
    html! {
        @for (number, part) in text.split('`').enumerate() {
            @if number % 2 == 1 { code { (part) } } @else { (part) }
        }
    }
}

fn figures(report: &StatusReport) -> Markup {
    let Status { custody, capacity, traffic: Traffic { limit, level, month }, .. } = &report.status;
    html! {
        section {
            div {
                h2 { "Disk" }
                strong { (size(custody.bytes)) } " of " (size(*capacity))
                meter aria-label="Disk" value=(custody.bytes) max=(capacity) {}
                small {
                    (count(custody.chunks, "chunk")) " of the archive."
                    @if let Some(room) = report.lesser_room() { " The disk can spare " (size(room)) "." }
                }
            }
            div {
                h2 { "Traffic this month" }
                strong { (size(month.used)) }
                @if let Some(limit) = limit {
                    " of " (size(*limit))
                    meter aria-label="Traffic" value=(month.used) max=(limit) {}
                } @else { " with no limit" }
                small {
                    "Sent and received."
                    @if *level == Level::Low { " The rest is kept for repair, so readers go elsewhere." }
                    @for note in crate::node::status::slow_link(report.status.rates) { " " (with_commands(&note)) }
                }
            }
            div {
                h2 { "Served this month" }
                strong { (size(month.served)) }
                small { "To the archive's readers. Thank you." }
            }
        }
    }
}

fn earlier_months(site: &NodeSite) -> Markup {
    let (all, now) = (all_months(&site.dir).unwrap_or_default(), this_month());
    let months = Vec::from_iter(all.range(..now).rev().take(12));
    html! {
        @if !months.is_empty() {
            table {
                tr { th { "Month" } th { "Traffic" } th { "Served" } }
                @for (name, month) in months {
                    tr { td { (name) } td { (size(month.used)) } td { (size(month.served)) } }
                }
            }
        }
    }
}

pub fn limits(site: &NodeSite) -> Result<Markup> {
    // A file that cannot be read must not keep its owner from the form that mends it.
    let now = |limit: Limit| match (limit, limit.get(&site.dir)) {
        (_, Err(_)) => "unreadable".into(),
        (Limit::Capacity, Ok(None)) => "100 GB, or half of what is free".into(),
        (_, Ok(None)) => "unlimited".into(),
        (Limit::Capacity | Limit::MonthlyTraffic, Ok(Some(bytes))) => size(bytes),
        (_, Ok(Some(bytes))) => format!("{} Mbit each second", bytes as f64 / 125_000.0),
    };
    let body = html! {
        p { "Fill in what you want to change. It takes effect within seconds, and no chunk is lost by it." }
        form method="post" action="limits" {
            @for Field { limit, label } in &FIELDS {
                label {
                    strong { (label) } " is now " (now(*limit))
                    input name=(limit.name()) autocomplete="off";
                    small {
                        "Such as " (example(*limit)) @if *limit != Limit::Capacity { ", or “unlimited”" } "."
                        @if site.given.contains(limit) {
                            " The node is started with " code { (limit.name()) }
                            ", so change it there too, or the next start undoes this."
                        }
                    }
                }
            }
            nav { button { "Save" } a.button href="./" { "Back" } }
        }
    };
    Ok(frame("Limits", false, &body))
}

pub fn updates(site: &NodeSite) -> Result<Markup> {
    let body = html! {
        p { (WHAT_UPDATES_MEAN) }
        nav {
            @if updates_allowed(&site.dir) == Some(true) {
                form method="post" action="updates-off" { button { "Turn updates off" } }
            } @else {
                form method="post" action="updates-on" { button { "Turn updates on" } }
            }
            a.button href="./" { "Back" }
        }
    };
    Ok(frame("Updates", false, &body))
}

pub fn leave(_: &NodeSite) -> Result<Markup> {
    let body = html! {
        p {
            "The node hands its chunks over to others, gives up its place and stops. That takes "
            "minutes or hours, so keep the machine on. For a short break, pause it instead."
        }
        nav {
            form method="post" action="leave" { button { "Leave the network" } }
            a.button href="./" { "Stay" }
        }
    };
    Ok(frame("Leave?", false, &body))
}

pub fn leaving() -> Markup {
    let body = html! {
        p { a href="./" { "Your node's page" } " shows how far it has got. Once the node has left, that no longer opens. It also tells you if you must keep files that the node cannot read." }
        p {
            "Keep the machine on until then: after a restart the node stays, and you must ask it again."
        }
        p {
            "If you joined by answering questions, then start the program once more, with no arguments, and say "
            "that you do not want to join again. It no longer starts with the machine after that, and names the "
            "folder to delete."
        }
        p {
            "If you joined with a command, do not run that again, as the node would rejoin. Delete its folder once "
            code { "node status" } " says that it has left."
        }
    };
    frame("The node is leaving", false, &body)
}

pub fn failure(error: &anyhow::Error) -> Markup {
    let body = html! {
        p role="alert" { (format!("{error:#}")) }
        nav { a.button href="limits" { "Change limits" } a.button href="./" { "Your node" } }
    };
    frame("That did not work", false, &body)
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::release::Outdated;

    use super::*;

    #[test]
    fn all_is_not_well_until_the_network_has_answered() {
        let dir = tempfile::tempdir().unwrap();
        for standing in [Standing::Starting, Standing::Joining, Standing::Adult] {
            let status = serde_json::to_vec(&Status { standing, ..Status::default() }).unwrap();
            std::fs::write(dir.path().join("status.json"), status).unwrap();
            let page = front(&NodeSite { dir: dir.path().into(), given: Vec::new() }).unwrap().0;
            assert_eq!(page.contains("All is well"), standing == Standing::Adult, "{page}");
        }
    }

    #[test]
    fn all_is_never_well_with_a_node_that_is_called_unreachable() {
        let dir = tempfile::tempdir().unwrap();
        for (seconds_up, accepted, is_port_closed) in [(5, 0, false), (99, 0, false), (99, 1, true)]
        {
            let standing = Standing::Adult;
            let mut status = Status { standing, seconds_up, is_port_closed, ..Status::default() };
            status.net.accepted = accepted;
            let status = serde_json::to_vec(&status).unwrap();
            std::fs::write(dir.path().join("status.json"), status).unwrap();
            let page = front(&NodeSite { dir: dir.path().into(), given: Vec::new() }).unwrap().0;
            assert_eq!(page.contains("not at the moment"), is_port_closed, "{page}");
            assert_eq!(page.contains("All is well"), !is_port_closed, "{page}");
        }
    }

    #[test]
    fn a_node_that_is_too_old_says_so_and_a_peers_words_are_only_text() {
        let dir = tempfile::tempdir().unwrap();
        let status = Status {
            outdated: Outdated::find(&Default::default(), [u32::MAX], false),
            refusal: Some("<img src=x>".into()),
            ..Status::default()
        };
        std::fs::write(dir.path().join("status.json"), serde_json::to_vec(&status).unwrap())
            .unwrap();
        let page =
            front(&NodeSite { dir: dir.path().into(), given: Vec::new() }).unwrap().into_string();
        assert!(page.contains("too old") && page.contains("Install the newest"), "{page}");
        assert!(page.contains("&lt;img") && !page.contains("All is well"), "{page}");
    }
}
