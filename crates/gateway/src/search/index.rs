//! One tree's index in tantivy: an [`Item`] for each file and each folder, with its link in that tree.
//!
//! What is still to do is in the index too, and each commit names the link that the items add up to.
//! So any commit can be searched, copied to another gateway, or continued after a crash.
//! Everything here blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::path::Path;
use std::sync::{Arc, Mutex};

use sectionstore_client::{Link, spelling};
use sectionstore_protocol::{Address, Hash};
use tantivy::collector::{Count, DocSetCollector, TopDocs};
use tantivy::indexer::IndexWriterOptions;
use tantivy::merge_policy::NoMergePolicy;
use tantivy::query::{
    BooleanQuery, ConstScoreQuery, Occur, Query, QueryClone, RangeQuery, TermQuery, TermSetQuery,
};
use tantivy::schema::{FAST, Field, INDEXED, IndexRecordOption, STORED, Schema, TEXT, Value};
use tantivy::snippet::SnippetGenerator;
use tantivy::{
    DocAddress, DocId, IndexWriter, ReloadPolicy, Result, Score, Searcher, SegmentReader,
    TantivyDocument, Term,
};
use tracing::warn;

use super::checked::{self, Checked, Held};
use super::paths;
use super::query::Queries;
use super::text::{Format, Words, unsure};
use super::unsearched::{LeftOut, Unsearched};
use super::words::{self, Phrases};

// In the order of `schema`.
pub(super) const PATH: Field = Field::from_field_id(0);
pub(super) const WORDS: Field = Field::from_field_id(1);
const LINK: Field = Field::from_field_id(2);
const AFTER: Field = Field::from_field_id(3);
const KEY: Field = Field::from_field_id(4);
const DUE: Field = Field::from_field_id(5);
pub(super) const JOINED: Field = Field::from_field_id(6);
const UNSURE: Field = Field::from_field_id(7);
/// Orders the hits of equal score, alike in every index.
const TIE: Field = Field::from_field_id(8);
const UNSEARCHED: Field = Field::from_field_id(9);
/// Of the texts in guessed encodings that a search misses, it looks at so many, and at so many bytes.
const MOST_UNSURE: (usize, usize) = (1000, 16 << 20);
/// When a text is due that cannot be read whole.
const UNREAD: u64 = NEVER - 1;
/// When a [`State::TakenDown`] item is due.
const NEVER: u64 = u64::MAX;
const WRITER_BYTES: usize = 64 << 20;

fn schema() -> Schema {
    let mut schema = Schema::builder();
    schema.add_text_field("path", TEXT | STORED);
    schema.add_text_field("words", TEXT | STORED);
    schema.add_text_field("link", STORED);
    schema.add_text_field("after", STORED);
    schema.add_bytes_field("key", INDEXED);
    schema.add_u64_field("due", INDEXED);
    schema.add_text_field("joined", TEXT);
    schema.add_text_field("unsure", STORED);
    schema.add_u64_field("tie", FAST);
    schema.add_u64_field("unsearched", INDEXED);
    schema.build()
}

pub(super) struct Item {
    pub path: String,
    pub link: Link,
    /// Of a folder, the last name that has been listed. A slash comes first once a page was taken down.
    pub after: String,
}

pub(super) enum State {
    /// To be read from this second since 1970 on.
    Due(u64),
    /// It has no text, and is found by its path alone.
    Named,
    /// So is a file that may have words, in a form that is not read.
    Unsearched(Unsearched),
    /// So is a text that is too long.
    TooLong,
    Read {
        format: Format,
        bytes: Vec<u8>,
        chunks: Vec<Address>,
    },
    TakenDown,
}

pub(super) enum Change {
    /// A path and all that is under it.
    Remove(String),
    /// In place of any item at its path.
    Put(Item, State),
}

pub(super) struct Index(Mutex<View>);

/// One commit.
#[derive(Clone)]
pub(super) struct View {
    index: tantivy::Index,
    /// None for an index in memory.
    folder: Option<Checked>,
    /// What [`PATH`] has before each item's own path, so that a phrase can run from one into the other.
    top: Arc<str>,
    searcher: Searcher,
    held: Arc<Held>,
    pub link: Option<Link>,
    /// The edition of the takedowns by which its items were last judged.
    pub obeyed: Option<u64>,
}

impl Index {
    /// For a tree that lies at the path `top`.
    pub fn in_memory(top: &str) -> Result<Self> {
        Self::new(tantivy::Index::create_in_ram(schema()), None, top)
    }

    /// It fails if what is in `dir` is damaged, or of another format.
    pub fn open(dir: &Path) -> Result<Self> {
        std::fs::create_dir_all(dir)?;
        let folder = Checked::open(dir)?;
        Self::new(tantivy::Index::open_or_create(folder.clone(), schema())?, Some(folder), "")
    }

    fn new(index: tantivy::Index, folder: Option<Checked>, top: &str) -> Result<Self> {
        index.tokenizers().register("default", words::analyzer());
        Ok(Self(View::of(index, folder, format!("{top}/").into(), None)?.into()))
    }

    pub fn view(&self) -> View {
        self.0.lock().expect("nothing panics under this lock").clone()
    }

    pub fn replace(&self, other: &Self) {
        *self.0.lock().expect("nothing panics under this lock") = other.view();
    }

    fn writer(&self) -> Result<IndexWriter> {
        let options = IndexWriterOptions::builder().memory_budget_per_thread(WRITER_BYTES);
        self.view().index.writer_with_options(options.num_merge_threads(1).build())
    }

    /// Makes all `changes` or none. The items then add up to `link`.
    pub fn commit(&self, changes: Vec<Change>, link: &Link) -> Result<()> {
        let (mut writer, top) = (self.writer()?, self.view().top);
        for change in changes {
            match change {
                Change::Remove(path) => {
                    writer.delete_term(key("at", &path));
                    writer.delete_term(key("under", &path));
                }
                Change::Put(item, state) => {
                    writer.delete_term(key("at", &item.path));
                    writer.add_document(document(&top, &item, state))?;
                }
            }
        }
        let mut commit = writer.prepare_commit()?;
        commit.set_payload(&link.to_string());
        commit.commit()?;
        // Merging may fail, as on a full disk. The next changes must still be those from `link`.
        self.look_again()?;
        writer.wait_merging_threads()?;
        self.look_again()
    }

    /// Writes anew each segment that still has deleted items. Any of them may have lain in what is taken down now.
    pub fn erase(&self) -> Result<()> {
        let view = self.view();
        for segment in view.searcher.segment_readers().iter().filter(|it| it.has_deletes()) {
            let mut writer = self.writer()?;
            writer.set_merge_policy(Box::new(NoMergePolicy));
            writer.merge(&[segment.segment_id()]).wait()?;
            writer.garbage_collect_files().wait()?;
            writer.wait_merging_threads()?;
            self.look_again()?;
        }
        Ok(())
    }

    /// Its items have been judged by that `edition` of the takedowns.
    pub fn set_obeyed(&self, edition: u64) {
        self.0.lock().expect("nothing panics under this lock").obeyed = Some(edition);
    }

    /// Has [`Self::view`] give the last commit.
    fn look_again(&self) -> Result<()> {
        let View { index, folder, top, obeyed, .. } = self.view();
        self.replace(&Self(View::of(index, folder, top, obeyed)?.into()));
        Ok(())
    }
}

fn key(kind: &'static str, what: &(impl serde::Serialize + ?Sized)) -> Term {
    Term::from_field_bytes(KEY, &Hash::of(kind, what).0[..12])
}

pub(super) fn folders_above(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|(at, _)| &path[..at]).chain([""])
}

fn document(top: &str, Item { path, link, after }: &Item, state: State) -> TantivyDocument {
    let (mut document, mut keys) = (TantivyDocument::new(), vec![key("at", path)]);
    let has_no_text = matches!(state, State::Named);
    document.add_pre_tokenized_text(PATH, paths::words(format!("{top}{path}"), has_no_text));
    document.add_text(LINK, link.to_string());
    document.add_text(AFTER, after);
    let tie = Hash::of("tie", path).0;
    document.add_u64(TIE, u64::from_be_bytes(*tie.first_chunk().expect("a hash is longer")));
    for above in folders_above(path) {
        // A reader may spell a folder in any way, but two that differ only so are removed apart.
        keys.extend([key("under", above), key("within", &spelling::canonical(above))]);
    }
    if matches!(state, State::Due(_) | State::TakenDown) {
        keys.push(key("is", &spelling::canonical(path)));
    }
    if matches!(link, Link::Folder(_)) {
        keys.extend(link.top().iter().map(|chunk| key("top", chunk)));
    }
    let unread = |document: &mut TantivyDocument, why: &str| {
        warn!("no search of a folder with {path:?} is complete, as {why}");
        document.add_u64(DUE, UNREAD);
    };
    match state {
        State::Due(second) => document.add_u64(DUE, second),
        State::TakenDown => document.add_u64(DUE, NEVER),
        State::Named => {}
        State::Unsearched(kind) => document.add_u64(UNSEARCHED, kind as u64),
        State::TooLong => unread(&mut document, "it is too long"),
        State::Read { format, bytes, chunks } => {
            let failed = || Words { doubt: Some("its parser has failed"), ..Words::default() };
            let Words { shown, joined, doubt, unsure } =
                crate::panics::contain(|| format.words(&bytes)).unwrap_or_else(failed);
            if joined.text != shown.text {
                document.add_text(JOINED, joined.text);
            }
            document.add_text(WORDS, shown.text);
            doubt.inspect(|why| unread(&mut document, why));
            if let Some(unsure) = unsure {
                warn!(
                    "some searches are not complete, as the encoding of {path:?} is a guess: save it as UTF-8"
                );
                document.add_text(UNSURE, unsure);
                keys.push(key("guessed", ""));
            }
            keys.extend(chunks.iter().map(|chunk| key("chunk", chunk)));
        }
    }
    keys.iter().for_each(|key| document.add_bytes(KEY, key.serialized_value_bytes()));
    document
}

fn due(first: u64, last: u64) -> RangeQuery {
    let bound = |second| Bound::Included(Term::from_field_u64(DUE, second));
    RangeQuery::new(bound(first), bound(last))
}

/// What matches all `queries`, and lies in `folder`.
fn within(folder: &str, mut queries: Vec<Box<dyn Query>>) -> BooleanQuery {
    if !folder.is_empty() {
        let term = key("within", &spelling::canonical(folder));
        let query = Box::new(TermQuery::new(term, IndexRecordOption::Basic));
        queries.push(Box::new(ConstScoreQuery::new(query, 0.0)));
    }
    BooleanQuery::intersection(queries)
}

impl View {
    fn of(
        index: tantivy::Index,
        folder: Option<Checked>,
        top: Arc<str>,
        obeyed: Option<u64>,
    ) -> Result<Self> {
        let open = || -> Result<Searcher> {
            let reader = index.reader_builder().reload_policy(ReloadPolicy::Manual);
            // A block is as long as the longest text, so none is kept.
            let searcher = reader.doc_store_cache_num_blocks(0).try_into()?.searcher();
            for segment in searcher.segment_readers() {
                for field in [PATH, WORDS, KEY, DUE, JOINED, UNSEARCHED] {
                    segment.inverted_index(field)?;
                }
            }
            Ok(searcher)
        };
        let (searcher, held) =
            folder.as_ref().map_or_else(|| (open(), Held::default()), |it| it.holding(open));
        let link = index.load_metas()?.payload.and_then(|link| link.parse().ok());
        Ok(Self { index, folder, top, searcher: searcher?, held: held.into(), link, obeyed })
    }

    /// Whether it may be used. Damage may have come at any time, so ask before each use.
    pub fn is_sound(&self) -> bool {
        !self.folder.as_ref().is_some_and(Checked::is_damaged)
            && self.held.check().inspect_err(|cause| warn!("{cause}")).is_ok()
    }

    pub fn open_files(&self) -> usize {
        self.folder.as_ref().map_or(0, Checked::open_files)
    }

    pub fn bytes(&self) -> Result<u64> {
        Ok(self.searcher.space_usage()?.total().get_bytes())
    }

    /// With its words.
    pub fn item(&self, at: DocAddress) -> Result<(Item, String)> {
        let document: TantivyDocument = self.searcher.doc(at)?;
        let get = |field| document.get_first(field).and_then(|it| it.as_str()).unwrap_or_default();
        let link = get(LINK).parse().map_err(std::io::Error::other)?;
        let path = get(PATH).strip_prefix(&*self.top).unwrap_or_default();
        Ok((Item { path: path.into(), link, after: get(AFTER).into() }, get(WORDS).into()))
    }

    fn items(&self, found: impl IntoIterator<Item = DocAddress>) -> Result<Vec<Item>> {
        found.into_iter().map(|at| Ok(self.item(at)?.0)).collect()
    }

    fn best(&self, query: &dyn Query, most: usize) -> Result<Vec<DocAddress>> {
        let best = self.searcher.search(query, &TopDocs::with_limit(most).order_by_score())?;
        Ok(best.into_iter().map(|(_, at)| at).collect())
    }

    pub fn due_by(&self, second: u64, most: usize) -> Result<Vec<Item>> {
        self.items(self.best(&due(0, second), most)?)
    }

    /// Those of `folders`, however they are spelt, that are not yet listed to their ends.
    pub fn unlisted(&self, folders: &BTreeSet<String>) -> Result<Vec<Item>> {
        let query = TermSetQuery::new(folders.iter().map(|it| key("is", &spelling::canonical(it))));
        self.items(self.searcher.search(&query, &DocSetCollector)?)
    }

    pub fn taken_down(&self) -> Result<Vec<Item>> {
        self.items(self.searcher.search(&due(NEVER, NEVER), &DocSetCollector)?)
    }

    /// The items whose words come from one of `chunks`.
    pub fn read_from(&self, chunks: &[Address]) -> Result<Vec<Item>> {
        let query = TermSetQuery::new(chunks.iter().map(|chunk| key("chunk", chunk)));
        self.items(self.searcher.search(&query, &DocSetCollector)?)
    }

    /// The folders whose links have one of `chunks`.
    pub fn folders_in(&self, chunks: &[Address]) -> Result<Vec<Item>> {
        let query = TermSetQuery::new(chunks.iter().map(|chunk| key("top", chunk)));
        self.items(self.searcher.search(&query, &DocSetCollector)?)
    }

    /// Whether there is an item within the folder at `path`.
    pub fn has_items_in(&self, path: &str) -> Result<bool> {
        let query = TermQuery::new(key("under", path), IndexRecordOption::Basic);
        // The top folder counts as its own.
        Ok(self.searcher.search(&query, &Count)? > usize::from(path.is_empty()))
    }

    /// Whether all in `folder` has been read, but for what is taken down in `edition`.
    pub fn has_read(&self, folder: &str, edition: u64) -> Result<bool> {
        let above = folders_above(folder).chain([folder]);
        let keys = above.map(|path| key("is", &spelling::canonical(path)));
        let keys = keys.chain([key("within", &spelling::canonical(folder))]);
        let unread: Vec<Box<dyn Query>> = vec![
            Box::new(due(0, NEVER - u64::from(self.obeyed == Some(edition)))),
            Box::new(BooleanQuery::new_multiterms_query(keys.collect())),
        ];
        Ok(self.searcher.search(&BooleanQuery::intersection(unread), &Count)? == 0)
    }

    pub fn left_out(&self, folder: &str) -> Result<LeftOut> {
        let count = |kind| {
            let term = Term::from_field_u64(UNSEARCHED, kind as u64);
            let query = Box::new(TermQuery::new(term, IndexRecordOption::Basic));
            Ok((kind, self.searcher.search(&within(folder, vec![query]), &Count)?))
        };
        Unsearched::ALL.into_iter().map(count).collect()
    }

    /// The `most` items in `folder` that match best, and whether a star stands for more words than were sought.
    pub fn find(
        &self,
        folder: &str,
        phrases: &Phrases,
        most: usize,
    ) -> Result<(Vec<DocAddress>, bool)> {
        let mut queries = Queries::new(&self.searcher, phrases);
        let query = within(folder, vec![queries.with_all()?]);
        let order = TopDocs::with_limit(most).tweak_score(|segment: &SegmentReader| {
            let ties = segment.fast_fields().u64("tie").ok();
            move |doc: DocId, score: Score| (score, ties.as_ref().and_then(|it| it.first(doc)))
        });
        let best = checked::once_each(|| self.searcher.search(&query, &order))?;
        Ok((best.into_iter().map(|(_, at)| at).collect(), queries.is_cut))
    }

    pub fn snippets(&self, phrases: &Phrases) -> Result<SnippetGenerator> {
        Queries::new(&self.searcher, phrases).snippets()
    }

    /// Whether a text in `folder` that does not match might do so in another encoding than was guessed.
    pub fn may_miss(&self, folder: &str, phrases: &Phrases) -> Result<bool> {
        let guessed = TermQuery::new(key("guessed", ""), IndexRecordOption::Basic);
        if self.searcher.search(&within(folder, vec![guessed.box_clone()]), &Count)? == 0 {
            return Ok(false);
        }
        checked::once_each(|| self.may_miss_among(&guessed, folder, phrases))
    }

    fn may_miss_among(&self, guessed: &dyn Query, folder: &str, phrases: &Phrases) -> Result<bool> {
        let mut queries = Queries::new(&self.searcher, phrases);
        let hits = queries.with_all()?;
        let missed = |mut queries: Vec<Box<dyn Query>>| {
            queries.push(guessed.box_clone());
            BooleanQuery::new(vec![
                (Occur::Must, Box::new(within(folder, queries))),
                (Occur::MustNot, hits.box_clone()),
            ])
        };
        let (texts, mut bytes) = (self.best(&missed(Vec::new()), MOST_UNSURE.0)?, 0);
        if texts.len() == MOST_UNSURE.0 || texts.is_empty() {
            return Ok(!texts.is_empty());
        }
        let mut words = BTreeMap::new();
        for word in phrases.0.iter().flatten() {
            let with_it = missed(vec![queries.anywhere(std::slice::from_ref(word))?]);
            words.insert(&**word, self.searcher.search(&with_it, &DocSetCollector)?);
        }
        for at in texts {
            let document: TantivyDocument = self.searcher.doc(at)?;
            let get =
                |field| document.get_first(field).and_then(|it| it.as_str()).unwrap_or_default();
            bytes += get(WORDS).len();
            let lacked = words.iter().filter(|(_, texts)| !texts.contains(&at)).map(|it| *it.0);
            if bytes > MOST_UNSURE.1 || unsure::may_have_all(get(UNSURE), &Vec::from_iter(lacked)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
