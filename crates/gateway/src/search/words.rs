//! What a word is, both in a text and in a query.
//!
//! Apostrophes and hyphens end a word, and a query's `O'Brien` is the phrase "o brien". So it finds
//! O’Brien, and `Aldous` finds Aldous's. In scripts without spaces, each sign is a word.
//! A query's `feather*` stands for every word that begins so.

use std::ops::Range;

use tantivy::tokenizer::{
    AsciiFoldingFilter, BoxTokenStream, TextAnalyzer, Token, TokenStream, Tokenizer,
};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

pub(super) use super::text::start;
use crate::natural::fold;
use crate::problem::Problem;

/// Each may cost a pass through the whole index.
const MOST_WORDS: usize = 16;

/// A star after fewer letters would stand for a large part of all words.
const LETTERS_BEFORE_STAR: usize = 3;

/// Phrases, all of which a hit must have. A word that is only a [`start`] keeps its star.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Phrases(pub(super) Vec<Vec<String>>);

impl Phrases {
    /// A phrase is what stands in quotation marks, or else between spaces. A star counts at the end of a word.
    /// No other sign has a meaning.
    pub fn parse(query: &str) -> Result<Self, Problem> {
        let (mut analyzer, mut phrases) = (analyzer(), Vec::new());
        for (nth, part) in query.split(['"', '“', '”', '„']).enumerate() {
            for phrase in part.split(|c: char| nth % 2 == 0 && c.is_whitespace()) {
                let (mut words, mut tokens) = (Vec::new(), analyzer.token_stream(phrase));
                while let Some(word) = tokens.next() {
                    words.push(with_its_star(&word.text, &phrase[word.offset_to..])?);
                }
                phrases.extend((!words.is_empty()).then_some(words));
            }
        }
        match phrases.iter().flatten().count() {
            ..=MOST_WORDS => Ok(Self(phrases)),
            _ => Err(Problem::Limit(format!("a search can have {MOST_WORDS} words at most"))),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Where `text` has any of the words, in order.
    pub fn places_in(&self, text: &str) -> Vec<Range<usize>> {
        let mut places = Vec::new();
        self.analyzer().token_stream(text).process(&mut |word| {
            if self.0.iter().flatten().any(|it| *it == word.text) {
                places.push(word.offset_from..word.offset_to);
            }
        });
        places
    }

    /// Like [`analyzer`], but a word that has one of the starts comes as the query has that, with its star.
    pub(super) fn analyzer(&self) -> TextAnalyzer {
        let starts = self.0.iter().flatten().filter_map(|it| start(it).map(str::to_owned));
        TextAnalyzer::from(Starred(analyzer(), starts.collect()))
    }
}

/// A star between letters, as in `Lehrer*innen`, only parts them. A sign is a whole word, and needs none.
fn with_its_star(word: &str, after: &str) -> Result<String, Problem> {
    let has_star = after.starts_with('*') && !after.trim_start_matches('*').starts_with(is_letter);
    match word.chars().count() {
        _ if !has_star || word.starts_with(is_sign) => Ok(word.into()),
        LETTERS_BEFORE_STAR.. => Ok(format!("{word}*")),
        _ => Err(Problem::Limit(format!(
            "a word needs at least {LETTERS_BEFORE_STAR} letters before its *"
        ))),
    }
}

#[derive(Clone)]
struct Starred(TextAnalyzer, Vec<String>);

struct StarredStream<'a>(BoxTokenStream<'a>, &'a [String]);

impl Tokenizer for Starred {
    type TokenStream<'a> = StarredStream<'a>;

    fn token_stream<'a>(&'a mut self, text: &'a str) -> StarredStream<'a> {
        StarredStream(self.0.token_stream(text), &self.1)
    }
}

impl TokenStream for StarredStream<'_> {
    fn advance(&mut self) -> bool {
        let has_more = self.0.advance();
        let word = &mut self.0.token_mut().text;
        if let Some(start) = self.1.iter().find(|it| word.starts_with(*it)) {
            *word = format!("{start}*");
        }
        has_more
    }

    fn token(&self) -> &Token {
        self.0.token()
    }

    fn token_mut(&mut self) -> &mut Token {
        self.0.token_mut()
    }
}

/// It gives words in lower case and without accents, and ß, ø, ſ or ﬁ as plain letters.
pub(super) fn analyzer() -> TextAnalyzer {
    TextAnalyzer::builder(Words).filter(AsciiFoldingFilter).build()
}

#[derive(Clone)]
struct Words;

struct WordStream<'a>(&'a str, Token);

impl Tokenizer for Words {
    type TokenStream<'a> = WordStream<'a>;

    fn token_stream<'a>(&'a mut self, text: &'a str) -> WordStream<'a> {
        WordStream(text, Token::default())
    }
}

impl TokenStream for WordStream<'_> {
    fn advance(&mut self) -> bool {
        let Self(text, token) = self;
        let Some(skipped) = text[token.offset_to..].find(is_letter) else { return false };
        let word = &text[token.offset_to + skipped..];
        let goes_on = |c| is_letter(c) && !is_sign(c) || is_combining_mark(c) || c == SOFT_HYPHEN;
        let goes_on = |c| if word.starts_with(is_sign) { VOICED.contains(&c) } else { goes_on(c) };
        let end = word.char_indices().skip(1).find(|(_, c)| !goes_on(*c));
        let word = &word[..end.map_or(word.len(), |(at, _)| at)];
        token.offset_from = token.offset_to + skipped;
        token.offset_to = token.offset_from + word.len();
        token.position = token.position.wrapping_add(1);
        token.text = fold(word);
        if !word.is_ascii() {
            token.text = fold(&String::from_iter(word.nfkd()));
            for (form, letters) in FORMS {
                if token.text.contains(form) {
                    token.text = token.text.replace(form, letters);
                }
            }
        }
        true
    }

    fn token(&self) -> &Token {
        &self.1
    }

    fn token_mut(&mut self) -> &mut Token {
        &mut self.1
    }
}

const SOFT_HYPHEN: char = '\u{ad}';
/// What Unicode does not itself put as other letters. A capital sigma stands for both small ones, Arabic's tatweel
/// only stretches a word, and Yiddish has three ligatures.
const FORMS: [(char, &str); 6] = [
    (SOFT_HYPHEN, ""),
    ('ς', "σ"),
    ('\u{640}', ""),
    ('\u{5f0}', "\u{5d5}\u{5d5}"),
    ('\u{5f1}', "\u{5d5}\u{5d9}"),
    ('\u{5f2}', "\u{5d9}\u{5d9}"),
];
/// The accents of kana, also in half width.
const VOICED: [char; 4] = ['\u{3099}', '\u{309a}', '\u{ff9e}', '\u{ff9f}'];

/// Unicode counts two apostrophes as letters.
fn is_letter(c: char) -> bool {
    c.is_alphanumeric() && !matches!(c, 'ʼ' | 'ʻ')
}

fn is_sign(c: char) -> bool {
    matches!(c,
        // Thai and Lao, Burmese, Khmer, the Tai scripts, Balinese and Javanese.
        '\u{e00}'..='\u{eff}' | '\u{1000}'..='\u{109f}' | '\u{1780}'..='\u{17ff}' | '\u{1950}'..='\u{1aaf}'
        | '\u{1b00}'..='\u{1b7f}' | '\u{a980}'..='\u{a9ff}' | '\u{aa60}'..='\u{aadf}'
        // Kana, Chinese characters and Yi.
        | '\u{3005}'..='\u{a4cf}' | '\u{f900}'..='\u{faff}' | '\u{ff66}'..='\u{ff9f}' | '\u{20000}'..='\u{3ffff}')
}
