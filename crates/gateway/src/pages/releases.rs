//! Who runs what, on the network's page.

use maud::{Markup, html};

use super::number;
use crate::health::NetworkHealth;

pub(super) fn table(health: &NetworkHealth) -> Markup {
    let releases = health.releases();
    let answered: usize = releases.values().sum();
    html! {
        @if let Some(outdated) = health.outdated {
            p role="alert" { strong { "This gateway is too old: " } (outdated) "." }
        }
        table {
            tr { th { "Release" } th .n { "Nodes that have answered" } th .n { "Share" } }
            @for (release, nodes) in releases.iter().rev() {
                tr { td { (release) } td .n { (number(nodes)) } td .n { (100 * nodes / answered) "%" } }
            }
        }
        p {
            @for (protocol, sections) in health.rules() {
                "Sections under the rules of protocol " (protocol) ": " (number(sections)) ". "
            }
        }
    }
}
