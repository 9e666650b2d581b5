//! The losses of the last day. Repair can take only seconds, so the figures of the moment would hide them.

use maud::{Markup, html};

use super::{badge, number, section_link};
use crate::troubles::{Seen, Troubles};

pub(super) fn list(troubles: &Troubles) -> Markup {
    html! {
        @if troubles.gone().is_some() || !troubles.conditions.is_empty() {
            h2 { "In the last day" }
            ul {
                @if let Some((count, last)) = troubles.gone() {
                    li {
                        (number(count)) @if count == 1 { " node has gone, " } @else { " nodes have gone, the last " }
                        (when(last))
                    }
                }
                @for (condition, last) in &troubles.conditions { li { (badge(*condition)) ": last seen " (when(*last)) } }
            }
        }
    }
}

fn when((at, section): Seen) -> Markup {
    let (count, unit) = match at.elapsed().as_secs() {
        seconds @ ..120 => (seconds, "s"),
        seconds @ 120..7200 => (seconds / 60, "minutes"),
        seconds => (seconds / 3600, "hours"),
    };
    html! { (count) "\u{a0}" (unit) " ago, in " (section_link(section)) }
}
