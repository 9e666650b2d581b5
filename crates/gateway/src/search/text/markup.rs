//! The words within HTML, ALTO, hOCR, TEI, SVG and other markup.
//!
//! One tokenizer for HTML reads it all. It takes any bytes, so a file that is not well formed still gives its words.
//! It is asked for no tokens, as it would queue one for each control byte, and keep every attribute of a tag.

use std::borrow::Cow;
use std::convert::Infallible;

use html5gum::emitters::callback::{Callback, CallbackEmitter, CallbackEvent};
use html5gum::{Emitter, ForwardingEmitter, Span, State, Tokenizer};

use super::page::Page;
use super::{HYPHENS, Words};

/// Elements that end no word, unless a number or a capital follows.
const WITHIN_WORDS: &str = "b i em strong sub font small wbr hi ex supplied unclear charparams";
/// Elements of HTML, TEI and EAD that stand within a word in some files, and between words in others.
const MAYBE_WITHIN: &str = "a abbr acronym add am bdi bdo big c choice cite code corr damage del dfn emph expan g \
    gap ins kbd mark milestone anchor name nobr orig pc persname placename q ref reg restore rs s samp seg sic span \
    strike style subst sup surplus time tspan tt u var";
/// Within TEI's `choice`, what stands beside the word as it is to be read.
const AS_WRITTEN: &str = "abbr am orig sic";
/// The elements of Microsoft Word that end a word.
const WORDS_BREAKS: &str = "p tc tab ptab br cr sym nobreakhyphen del deltext instrtext";
/// The elements of ALTO, HTML, TEI and ABBYY before which a line ends, and hOCR's classes.
const LINES: &str = "textline br p div li tr h1 h2 h3 h4 h5 h6 head l lb line";
const LINE_CLASSES: &str = "ocr_line ocrx_line ocr_header ocr_caption ocr_textfloat";
const ATTRIBUTES: &str = "break class content id index regionref subs_content subs_type";

fn has(list: &str, name: &str) -> bool {
    list.split(' ').any(|it| it == name)
}

pub(super) fn read(markup: &str, is_html: bool, words: &mut Words) {
    let markup = if is_html { markup.into() } else { with_ascii_tags(markup) };
    let reader = Reader { words, is_html, state: ReaderState::default() };
    let Ok(()) =
        Tokenizer::new_with_emitter(&*markup, Dialect(CallbackEmitter::new(reader))).finish();
}

/// A file that is cut short still gives its words.
impl Drop for Reader<'_> {
    fn drop(&mut self) {
        if let Some(page) = self.state.page.take() {
            self.words.push_lines(&page.text());
        }
    }
}

/// The tokenizer opens a tag only at an ASCII letter. So any other name gets a namespace, which [`local`] drops.
fn with_ascii_tags(xml: &str) -> Cow<'_, str> {
    let (mut changed, mut copied, mut text_until) = (String::new(), 0, 0);
    for (at, _) in xml.match_indices('<') {
        let (rest, is_text) = (&xml[at + 1..], at < text_until);
        let name = rest.strip_prefix('/').unwrap_or(rest);
        if !is_text && rest.starts_with("![CDATA[") {
            text_until = at + rest.find("]]>").unwrap_or(rest.len());
        } else if !is_text
            && name.starts_with(|c: char| c == '_' || !c.is_ascii() && c.is_alphabetic())
            && name.matches(['<', '>']).next() == Some(">")
        {
            let start = xml.len() - name.len();
            changed.extend([&xml[copied..start], "x:"]);
            copied = start;
        }
    }
    if copied == 0 { xml.into() } else { (changed + &xml[copied..]).into() }
}

/// Tells the tokenizer where XML and HTML differ.
struct Dialect<'a>(CallbackEmitter<Reader<'a>>);

impl ForwardingEmitter for Dialect<'_> {
    type Token = Infallible;

    fn inner(&mut self) -> &mut impl Emitter<Token = Infallible> {
        &mut self.0
    }

    /// So XML's CDATA is text.
    fn adjusted_current_node_present_but_not_in_html_namespace(&mut self) -> bool {
        !self.0.callback_mut().is_html
    }

    fn emit_current_tag(&mut self) -> Option<State> {
        self.0.emit_current_tag().or(self.0.callback_mut().state.raw.take())
    }
}

struct Reader<'a> {
    words: &'a mut Words,
    is_html: bool,
    state: ReaderState,
}

#[derive(Default)]
struct ReaderState {
    root: Option<String>,
    /// It takes over all of a PAGE file.
    page: Option<Page>,
    /// The start tag that is being read, and those of its attributes that matter.
    tag: String,
    attributes: Vec<(String, String)>,
    wants_value: bool,
    /// How the content of that tag is to be read, if it is no markup.
    raw: Option<State>,
    unseen: Within,
    /// What is left out of the joined reading.
    replaced: Within,
    choice: Within,
    /// One word of hOCR, whose letters may each have a line.
    word: Within,
    /// Whether one of ABBYY's letters has just ended. A space has an element of its own there.
    is_after_letter: bool,
    /// The broken word of ALTO whose second part is yet to come.
    begun: String,
}

/// The element that the reader is in, if any, and how many of that name are open.
#[derive(Default)]
struct Within(Option<(String, usize)>);

impl Within {
    fn start(&mut self, name: &str, begins: bool) {
        match &mut self.0 {
            Some((own, depth)) => *depth += usize::from(own == name),
            none => *none = begins.then(|| (name.into(), 1)),
        }
    }

    /// Says whether this was its end.
    fn end(&mut self, name: &str) -> bool {
        let closes = |(own, depth): &mut (String, usize)| {
            *depth -= usize::from(own == name);
            *depth == 0
        };
        self.0.take_if(closes).is_some()
    }

    fn is_in(&self) -> bool {
        self.0.is_some()
    }
}

impl Callback<Infallible, ()> for Reader<'_> {
    fn handle_event(&mut self, event: CallbackEvent<'_>, _: Span<()>) -> Option<Infallible> {
        let (state, text) = (&mut self.state, String::from_utf8_lossy);
        match event {
            CallbackEvent::CloseStartTag { self_closing } if state.page.is_some() => {
                let get =
                    |wanted| state.attributes.iter().find(|it| it.0 == wanted).map(|it| &*it.1);
                let page = state.page.as_mut()?;
                page.start(&state.tag, ["id", "index", "regionref"].map(get));
                if self_closing {
                    page.end(&state.tag);
                }
            }
            CallbackEvent::EndTag { name } if state.page.is_some() => {
                state.page.as_mut()?.end(&local(name));
            }
            CallbackEvent::String { value } if state.page.is_some() => {
                state.page.as_mut()?.push(&text(value));
            }
            CallbackEvent::OpenStartTag { name } => {
                state.tag = local(name);
                state.attributes.clear();
            }
            CallbackEvent::AttributeName { name } => {
                let name = text(name);
                state.wants_value =
                    has(ATTRIBUTES, &name) && state.attributes.iter().all(|it| it.0 != name);
                state.attributes.extend(state.wants_value.then(|| (name.into(), String::new())));
            }
            CallbackEvent::AttributeValue { value } if state.wants_value => {
                state.attributes.last_mut()?.1 = text(value).into();
            }
            CallbackEvent::CloseStartTag { self_closing } => self.start(self_closing),
            CallbackEvent::EndTag { name } => self.end(&local(name)),
            CallbackEvent::String { value } if !state.unseen.is_in() => {
                let text = text(value);
                let is_layout = state.word.is_in() && text.contains('\n') || state.is_after_letter;
                let text = if is_layout { text.trim() } else { &text };
                self.words.shown.push(text);
                if !state.replaced.is_in() {
                    self.words.joined.push(text);
                }
            }
            _ => {}
        }
        None
    }
}

impl Reader<'_> {
    fn start(&mut self, is_empty: bool) {
        let state = &mut self.state;
        let (name, attributes) =
            (&std::mem::take(&mut state.tag), std::mem::take(&mut state.attributes));
        let get = |wanted: &str| attributes.iter().find(|it| it.0 == wanted).map(|it| &*it.1);
        let root = state.root.get_or_insert_with(|| name.clone());
        state.page = (root == "pcgts").then(Page::default);
        let is_code = has("script style", name) && (self.is_html || has("html svg", root));
        // ALTO's description is of the program that made it. It and Tesseract can list the readings that were not chosen.
        let is_unseen = is_code
            || has("description alternative", name) && root == "alto"
            || get("class") == Some("ocr_symbol")
            || get("id").is_some_and(|id| id.starts_with("lstm_choices"));
        let is_word = get("class").is_some_and(|classes| has(classes, "ocrx_word"));
        state.is_after_letter = false;
        if has(LINES, name)
            || get("class").is_some_and(|all| all.split(' ').any(|it| has(LINE_CLASSES, it)))
        {
            self.words.shown.end_line();
        }
        match (&**name, get("break")) {
            _ if state.unseen.is_in() => {}
            (_, Some("no")) | ("hyp", _) => {
                self.words.shown.push(" ");
                self.words.joined.go_on();
            }
            ("string", _) => {
                self.words.push(" ");
                // Of a word that is broken over two lines, one reading has the whole, and the other the parts.
                let content = get("content").unwrap_or_default();
                match (get("subs_type"), get("subs_content")) {
                    (Some(part @ ("HypPart1" | "HypPart2")), Some(whole)) => {
                        // The first part may be on the page before.
                        let begun = std::mem::take(&mut state.begun);
                        if part == "HypPart1" {
                            state.begun = whole.into();
                        }
                        self.words.shown.push(if part == "HypPart2" && begun == whole {
                            ""
                        } else {
                            whole
                        });
                        self.words.joined.end_word();
                        self.words.joined.push(content.trim_end_matches(HYPHENS));
                    }
                    _ => self.words.push(content),
                }
            }
            _ => self.edge(name, is_word),
        }
        let state = &mut self.state;
        if !is_empty {
            state.raw = (is_code && self.is_html).then_some(State::RawText);
            state.unseen.start(name, is_unseen);
            state.word.start(name, is_word);
            state.choice.start(name, name == "choice");
            let is_replaced = name == "del" || state.choice.is_in() && has(AS_WRITTEN, name);
            state.replaced.start(name, is_replaced);
        }
    }

    fn end(&mut self, name: &str) {
        let state = &mut self.state;
        state.is_after_letter = name == "charparams";
        state.unseen.end(name);
        state.replaced.end(name);
        state.choice.end(name);
        let is_word = state.word.end(name);
        self.edge(name, is_word);
    }

    /// At the start or the end of an element.
    fn edge(&mut self, name: &str, is_word: bool) {
        // In TEI it is an utterance.
        let is_underlining =
            name == "u" && (self.is_html || self.state.root.as_deref() == Some("html"));
        if is_word || !(self.state.word.is_in() || has(WITHIN_WORDS, name) || is_underlining) {
            self.words.shown.push(" ");
            if is_word || !has(MAYBE_WITHIN, name) {
                self.words.joined.push(" ");
            } else {
                self.words.joined.edge();
            }
        } else if !self.state.word.is_in() && name != "charparams" {
            self.words.shown.edge();
        }
    }
}

/// An element's name without its namespace. Word cuts words into runs anywhere, so most of its own count as `span`.
fn local(name: &[u8]) -> String {
    let is_run = |it| !has(WORDS_BREAKS, &String::from_utf8_lossy(it));
    if name == b"o:p" || name.strip_prefix(b"w:").is_some_and(is_run) {
        return "span".into();
    }
    String::from_utf8_lossy(name.rsplit(|byte| *byte == b':').next().unwrap_or(name)).into_owned()
}
