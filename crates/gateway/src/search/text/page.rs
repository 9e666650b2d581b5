//! The text of PAGE XML, as Transkribus, eScriptorium and OCR-D write it.
//!
//! A region, its lines, their words and their glyphs may each state the same text. People correct the lines, so those
//! count. Another level counts only where the lines say nothing.

/// Real files nest about six deep.
const MOST_OPEN: usize = 64;

#[derive(Default)]
pub(super) struct Page {
    /// What lies in no part that is still open.
    text: String,
    open: Vec<Part>,
    is_in_text: bool,
}

#[derive(Default)]
struct Part {
    name: String,
    /// The first text that it states. Any others are less likely readings.
    own: String,
    /// Whether that is only the ASCII form, which comes before the true one.
    is_plain: bool,
    /// That of its parts.
    inner: String,
}

impl Page {
    pub fn start(&mut self, name: &str) {
        let is_part =
            name.ends_with("region") || matches!(name, "tablecell" | "textline" | "word" | "glyph");
        if is_part && self.open.len() < MOST_OPEN {
            self.open.push(Part { name: name.into(), ..Part::default() });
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
            self.open.last_mut().map_or(&mut self.text, |it| &mut it.own).push_str(text);
        }
    }

    pub fn end(&mut self, name: &str) {
        self.is_in_text = false;
        let Some(Part { own, inner, .. }) = self.open.pop_if(|it| it.name == name) else { return };
        let (best, other, gap) = match name {
            "glyph" => (own, inner, ""),
            "word" => (own, inner, " "),
            "textline" => (own, inner, "\n"),
            _ => (inner, own, "\n"),
        };
        let text = if best.trim().is_empty() { other } else { best };
        self.open.last_mut().map_or(&mut self.text, |it| &mut it.inner).extend([&text, gap]);
    }

    pub fn text(mut self) -> String {
        while let Some(name) = self.open.last().map(|it| it.name.clone()) {
            self.end(&name);
        }
        self.text
    }
}
