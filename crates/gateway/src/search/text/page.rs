//! The text of PAGE XML, as Transkribus, eScriptorium and OCR-D write it.
//!
//! A region, its lines, their words and their glyphs may each state the same text. People correct the lines, so those
//! count. Another level counts only where the lines say nothing. Regions come in their reading order, and then those that it lacks.

use std::collections::HashMap;

/// Real files nest about six deep.
const MOST_OPEN: usize = 64;
/// A reading order seldom has a group within a group.
const MOST_GROUPS: usize = 8;

/// The indices of a region's groups in the reading order, and then its own.
type Rank = Vec<u32>;

#[derive(Default)]
pub(super) struct Page {
    /// What lies in no part that is still open.
    top: Part,
    open: Vec<Part>,
    /// The open groups of the reading order, each with its index.
    groups: Vec<u32>,
    /// By the regions' ids.
    ranks: HashMap<String, Rank>,
    is_in_text: bool,
}

#[derive(Default)]
struct Part {
    name: String,
    /// The first text that it states. Any others are less likely readings.
    own: String,
    /// Whether that is only the ASCII form, which comes before the true one.
    is_plain: bool,
    /// That of its parts, but for the `ranked` ones.
    inner: String,
    rank: Option<Rank>,
    ranked: Vec<(Rank, String)>,
}

impl Part {
    /// The text of all its parts, and the first rank among them.
    fn parts(&mut self) -> (String, Option<Rank>) {
        self.ranked.sort_by(|a, b| a.0.cmp(&b.0));
        let first = self.ranked.first().map(|it| it.0.clone());
        (
            self.ranked.drain(..).map(|it| it.1).chain([std::mem::take(&mut self.inner)]).collect(),
            first,
        )
    }
}

fn is_a_group(name: &str) -> bool {
    name.contains("orderedgroup")
}

impl Page {
    pub fn start(&mut self, name: &str, [id, index, region]: [Option<&str>; 3]) {
        let index = index.and_then(|it| it.trim().parse().ok()).unwrap_or(0);
        if let Some(region) = region.filter(|_| (1..MOST_GROUPS).contains(&self.groups.len())) {
            self.ranks.insert(region.into(), [&self.groups[..], &[index]].concat());
        }
        self.groups.extend(is_a_group(name).then_some(index));
        let is_part =
            name.ends_with("region") || matches!(name, "tablecell" | "textline" | "word" | "glyph");
        if is_part && self.open.len() < MOST_OPEN {
            let rank = id.and_then(|it| self.ranks.remove(it));
            self.open.push(Part { name: name.into(), rank, ..Part::default() });
        }
        self.is_in_text = matches!(name, "unicode" | "plaintext")
            && self
                .open
                .last()
                .is_none_or(|it| it.own.trim().is_empty() || name == "unicode" && it.is_plain);
        if let Some(part) = self.open.last_mut().filter(|_| self.is_in_text) {
            part.own.clear();
            part.is_plain = name == "plaintext";
        }
    }

    pub fn push(&mut self, text: &str) {
        if self.is_in_text {
            self.open.last_mut().map_or(&mut self.top.inner, |it| &mut it.own).push_str(text);
        }
    }

    pub fn end(&mut self, name: &str) {
        self.is_in_text = false;
        self.groups.pop_if(|_| is_a_group(name));
        let Some(mut part) = self.open.pop_if(|it| it.name == name) else { return };
        let ((inner, first), Part { own, rank, .. }) = (part.parts(), part);
        let (best, other, gap) = match name {
            "glyph" => (own, inner, ""),
            "word" => (own, inner, " "),
            "textline" => (own, inner, "\n"),
            _ => (inner, own, "\n"),
        };
        let text = if best.trim().is_empty() { other } else { best };
        let above = self.open.last_mut().unwrap_or(&mut self.top);
        match rank.or(first) {
            Some(rank) => above.ranked.push((rank, text + gap)),
            None => above.inner.extend([&text, gap]),
        }
    }

    pub fn text(mut self) -> String {
        while let Some(name) = self.open.last().map(|it| it.name.clone()) {
            self.end(&name);
        }
        self.top.parts().0
    }
}
