//! What a word is, both in a text and in a query.
//!
//! Apostrophes and hyphens end a word, and a query's `O'Brien` is the phrase "o brien". So it finds
//! O’Brien, and `Aldous` finds Aldous's. In scripts without spaces, each sign is a word.

use tantivy::tokenizer::{AsciiFoldingFilter, TextAnalyzer, Token, TokenStream, Tokenizer};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::natural::fold;
use crate::problem::Problem;

/// Each may cost a pass through the whole index.
const MOST_WORDS: usize = 16;

/// Phrases, all of which a hit must have.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Phrases(pub(super) Vec<Vec<String>>);

impl Phrases {
    /// A phrase is what stands in quotation marks, or else between spaces. No other sign has a meaning.
    pub fn parse(query: &str) -> Result<Self, Problem> {
        let (mut analyzer, mut phrases) = (analyzer(), Vec::new());
        for (nth, part) in query.split(['"', '“', '”', '„']).enumerate() {
            for phrase in part.split(|c: char| nth % 2 == 0 && c.is_whitespace()) {
                let mut words = Vec::new();
                analyzer.token_stream(phrase).process(&mut |word| words.push(word.text.clone()));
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
