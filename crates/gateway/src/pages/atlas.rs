//! The address space as a picture. Each bit of an address halves it, across and down in turn, so a
//! section is a rectangle, a split cuts one in two, and nodes that share chunks lie close together.

use maud::{Markup, html};
use sectionstore_protocol::history::{Role, Section};
use sectionstore_protocol::{Address, Prefix};

use super::{number, sign, sum, words};
use crate::health::{NetworkHealth, SectionHealth};
use crate::proxy::url;

/// With more members than this, their dots would hide the sections on a phone.
const MOST_DOTS: usize = 600;
/// A deeper section has no room for its name on a phone.
const DEEPEST_NAMED: u8 = 5;
/// The bits that place a dot within its section.
const DOT_BITS: u8 = 16;

/// A part of the picture: left, top, width and height, in percent.
#[derive(Clone, Copy)]
struct Area([f32; 4]);

impl Area {
    const ALL: Self = Self([0.0, 0.0, 100.0, 100.0]);

    /// The part that `bits` of `address` lead to.
    fn narrow(mut self, address: &Address, bits: std::ops::Range<u8>) -> Self {
        for bit in bits {
            // The turn is swapped at 256 sections, or the next 256 would be slivers on a phone.
            let axis = usize::from((bit % 2 == 1) != (bit >= 8));
            self.0[axis + 2] /= 2.0;
            self.0[axis] += if address.bit(bit) { self.0[axis + 2] } else { 0.0 };
        }
        self
    }

    /// Without a margin, in which a dot would be cut or cover the name.
    fn inner(self) -> Self {
        let [x, y, width, height] = self.0;
        let top = (height * 0.25).min(8.0);
        Self([x + width * 0.05, y + top, width * 0.9, height * 0.93 - top])
    }

    fn middle(self) -> [String; 2] {
        let [x, y, width, height] = self.0;
        [x + width / 2.0, y + height / 2.0].map(percent)
    }
}

fn percent(value: f32) -> String {
    format!("{value:.2}%")
}

/// Whether members are drawn, and not only sections.
pub(super) fn shows_members(health: &NetworkHealth) -> bool {
    health.total.members <= MOST_DOTS
}

pub(super) fn draw(health: &NetworkHealth) -> Markup {
    html! {
        svg .crowded[!shows_members(health)] aria-label="The address space, cut into sections" {
            @for (prefix, verdict) in &health.sections { (tile(health, *prefix, verdict)) }
        }
    }
}

fn tile(
    health: &NetworkHealth,
    prefix: Prefix,
    SectionHealth { condition, tally, .. }: &SectionHealth,
) -> Markup {
    let area = Area::ALL.narrow(&prefix.first(), 0..prefix.depth());
    let ([x, y, width, height], [middle_x, middle_y]) = (area.0.map(percent), area.middle());
    let section = health.map.anchors()[&prefix].section().filter(|_| shows_members(health));
    html! {
        a href={ (url("/section/")) (prefix) } class=(condition.name()) {
            title { "/" (prefix) ": " (words(*condition)) ", " (sum(tally.members(), number)) " members" }
            rect x=(x) y=(y) width=(width) height=(height) {}
            @if prefix.depth() <= DEEPEST_NAMED {
                text x=(x) y=(y) dx="5" dy="15" { "/" (prefix) " " (sign(*condition)) }
            } @else if !sign(*condition).is_empty() {
                text .sign x=(middle_x) y=(middle_y) { (sign(*condition)) }
            }
            @if let Some(section) = section { (dots(health, section, area.inner())) }
        }
    }
}

fn dots(health: &NetworkHealth, section: &Section, area: Area) -> Markup {
    let depth = section.prefix().depth();
    let unit = if health.total.members <= MOST_DOTS / 6 { 1.6 } else { 0.8 };
    html! {
        @for (address, member) in &section.members {
            @let [x, y] = area.narrow(address, depth..depth.saturating_add(DOT_BITS)).middle();
            @let (class, radius) = match member.role {
                _ if health.is_silent(&member.key) => ("silent", 5.5),
                _ if section.authority.has(&member.key) => ("elder", 4.5),
                Role::Adult => ("adult", 2.8),
                Role::Newcomer => ("newcomer", 2.8),
            };
            circle class=(class) cx=(x) cy=(y) r=(format!("{:.1}", radius * unit)) {
                title { (format!("{address:.8}")) ": " (class) }
            }
        }
    }
}
