//! [`Phrases`] as tantivy's queries.
//!
//! A word with a star is a range of each segment's dictionary. The words in that range never leave the index, as some
//! may stand only in texts that are taken down.

use std::collections::BTreeMap;
use std::ops::Bound;

use tantivy::query::{
    BooleanQuery, DisjunctionMaxQuery, InvertedIndexRangeQuery, PhraseQuery, Query,
    RegexPhraseQuery, TermQuery,
};
use tantivy::schema::{Field, IndexRecordOption};
use tantivy::snippet::SnippetGenerator;
use tantivy::{Result, Score, Searcher, Term};

use super::index::{JOINED, PATH, WORDS};
use super::paths;
use super::words::{Phrases, start};

/// The words of one segment that all of a search's stars stand for. Misread words make most of them.
const MOST_ENDINGS: usize = 50_000;
/// The same within phrases, where each word's positions are read too.
const MOST_ENDINGS_IN_PHRASES: usize = 5000;
/// tantivy's patterns have 1,000 states at most.
const MOST_PATTERN_BYTES: usize = 200;
const SNIPPET_CHARS: usize = 150;

pub(super) struct Queries<'a> {
    searcher: &'a Searcher,
    phrases: &'a Phrases,
    /// Whether a star has stood for more words than are sought.
    pub is_cut: bool,
}

/// It comes after all words that begin with `start`, and before any other.
fn end_of(start: &str) -> String {
    format!("{start}{}", char::MAX)
}

fn pattern(word: &str) -> String {
    let letters = start(word).unwrap_or(word).chars().map(|it| it.escape_unicode().to_string());
    letters.chain(start(word).map(|_| ".*".into())).collect()
}

impl<'a> Queries<'a> {
    pub fn new(searcher: &'a Searcher, phrases: &'a Phrases) -> Self {
        Self { searcher, phrases, is_cut: false }
    }

    pub fn with_all(&mut self) -> Result<Box<dyn Query>> {
        let each = self.phrases.0.iter().map(|it| self.anywhere(it));
        Ok(Box::new(BooleanQuery::intersection(each.collect::<Result<_>>()?)))
    }

    pub fn anywhere(&mut self, words: &[String]) -> Result<Box<dyn Query>> {
        let text = vec![self.phrase(WORDS, words)?, self.phrase(JOINED, words)?];
        let mut places =
            vec![Box::new(DisjunctionMaxQuery::new(text)) as _, self.phrase(PATH, words)?];
        if let Some(words) = paths::as_numbered(words, &self.phrases.0) {
            places.push(self.phrase(PATH, &words)?);
        }
        Ok(Box::new(BooleanQuery::union(places)))
    }

    /// A snippet is chosen for its rarest words.
    pub fn snippets(&self) -> Result<SnippetGenerator> {
        let mut scores = BTreeMap::new();
        for word in self.phrases.0.iter().flatten() {
            let texts = self.searcher.doc_freq(&Term::from_field_text(WORDS, word))?;
            scores.insert(word.clone(), 1.0 / (1.0 + texts as Score));
        }
        Ok(SnippetGenerator::new(scores, self.phrases.analyzer(), WORDS, SNIPPET_CHARS))
    }

    fn phrase(&mut self, field: Field, words: &[String]) -> Result<Box<dyn Query>> {
        let term = |word: &String| Term::from_field_text(field, start(word).unwrap_or(word));
        let starts = Vec::from_iter(words.iter().filter_map(|it| start(it)));
        let stars = self.phrases.0.iter().flatten().filter_map(|it| start(it)).count();
        Ok(match (words, &starts[..]) {
            ([word], []) => Box::new(TermQuery::new(term(word), IndexRecordOption::WithFreqs)),
            (_, []) => Box::new(PhraseQuery::new(words.iter().map(term).collect())),
            ([word], [start]) => {
                let most = MOST_ENDINGS / stars;
                self.is_cut |= self.has_more_than(most, field, &starts)?;
                let (first, end) = (term(word), term(&end_of(start)));
                let mut range =
                    InvertedIndexRangeQuery::new(Bound::Included(first), Bound::Excluded(end));
                range.limit(most as u64);
                Box::new(range)
            }
            _ if words.iter().any(|it| it.len() > MOST_PATTERN_BYTES)
                || self.has_more_than(MOST_ENDINGS_IN_PHRASES / stars, field, &starts)? =>
            {
                self.is_cut = true;
                Box::new(PhraseQuery::new(words.iter().map(term).collect()))
            }
            _ => {
                Box::new(RegexPhraseQuery::new(field, words.iter().map(|it| pattern(it)).collect()))
            }
        })
    }

    /// Whether any segment has more than `most` words with one of the `starts`.
    fn has_more_than(&self, most: usize, field: Field, starts: &[&str]) -> Result<bool> {
        for segment in self.searcher.segment_readers() {
            let index = segment.inverted_index(field)?;
            let first_from = |word: &str| -> Result<u64> {
                let mut words = index.terms().range().ge(word).into_stream()?;
                Ok(if words.advance() {
                    words.term_ord()
                } else {
                    index.terms().num_terms() as u64
                })
            };
            for start in starts {
                if first_from(&end_of(start))? - first_from(start)? > most as u64 {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
