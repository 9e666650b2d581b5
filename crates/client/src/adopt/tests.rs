//! Which records are found among chunks in memory, and what they spare.

mod each_call;
mod purges;

use sectionstore_protocol::testing::key;

use super::*;
use crate::cover::{Cover, Place};
use crate::takedown::{View, cover_in, cover_names};
use crate::testing::Memory;
use crate::{CollectionVersion, Edit, FolderEntry, Sink};

const KIB: usize = 1024;

struct Store {
    memory: Arc<Memory>,
    heads: BTreeMap<Name, Head>,
    rng: fastrand::Rng,
}

impl Store {
    fn new() -> Self {
        Self { memory: Memory::new(KIB), heads: BTreeMap::new(), rng: fastrand::Rng::with_seed(1) }
    }

    async fn file(&mut self, len: usize) -> Link {
        let mut bytes = vec![0; len];
        self.rng.fill(&mut bytes);
        self.memory.publisher().put_stream(&bytes[..]).await.unwrap()
    }

    fn folder(&self, entries: &[(&str, &Link)]) -> Link {
        let entry = |(name, link): &(&str, &Link)| FolderEntry {
            name: (*name).into(),
            link: (*link).clone(),
        };
        self.memory.save_folder(entries.iter().map(entry))
    }

    fn decide(&mut self, version: CollectionVersion) -> CollectionVersion {
        self.heads.insert(version.name().clone(), version.head());
        version
    }

    fn stock(&self) -> Stock {
        let (mut stock, all) = (Stock::new().unwrap(), self.memory.state().chunks.clone());
        stock.add(all.iter().map(|(chunk, bytes)| Stored::backed(*chunk, bytes.len()))).unwrap();
        stock.sorted()
    }

    async fn find(&self, lines: &[TakedownLine], sparing: &Sparing) -> Nameless {
        let network = (self.memory.reader(), Takedowns::default(), (self.stock(), None));
        Nameless::find(network, &self.heads, lines, sparing).await.unwrap()
    }

    async fn unlisted(&self) -> Result<Unlisted, Error> {
        let network = (self.memory.reader(), Takedowns::default(), (self.stock(), None));
        unlisted_in(network, &self.heads, &[]).await
    }

    async fn cover(&self, line: TakedownLine, sparing: &Sparing) -> Cover {
        let (lines, mut heads) = ([line], self.heads.clone());
        heads.retain(|name, _| !name.is_register());
        let (nameless, reader) = (self.find(&lines, sparing).await, self.memory.reader());
        let found = cover_names(&reader, &lines, sparing, (&heads, Some(&nameless))).await;
        assert!(nameless.doubt.is_none());
        found.unwrap().0
    }

    async fn covered(&self, line: TakedownLine, sparing: &Sparing) -> BTreeSet<Address> {
        let mut cover = self.cover(line, sparing).await;
        assert!(cover.unread.is_none());
        cover.lines.remove(0).covered.into_iter().collect()
    }

    async fn chunks(&self, link: &Link) -> BTreeSet<Address> {
        self.memory.reader().chunks(link).await.unwrap()
    }
}

#[tokio::test]
async fn a_withdrawals_note_is_no_record_and_a_file_that_only_begins_like_one_is() {
    let (store, note) = (Store::new(), crate::times_note::wrap(1, b"changes"));
    let publisher = store.memory.publisher();
    publisher.put_stream(&note[..]).await.unwrap();
    let file = publisher.put_stream(&[&note[..], b"!"].concat()[..]).await.unwrap();
    assert_eq!(store.unlisted().await.unwrap().loose, [file]);
}

#[tokio::test]
async fn a_note_that_is_longer_than_any_manifest_is_no_record_either() {
    let store = Store { memory: Memory::new(64 * KIB), ..Store::new() };
    let (publisher, note) = (store.memory.publisher(), crate::times_note::wrap(1, &[7; 40 * KIB]));
    publisher.put_stream(&note[..]).await.unwrap();
    let file = publisher.put_stream(&[&note[..], b"!"].concat()[..]).await.unwrap();
    assert_eq!(store.unlisted().await.unwrap().loose, [file]);
}

/// Nothing ties its chunks together.
#[tokio::test]
#[should_panic(expected = "the note passes for files")]
async fn a_note_of_several_chunks_is_no_record_either() {
    let (store, note) = (Store::new(), crate::times_note::wrap(1, &[7, 8, 9].repeat(KIB / 2)));
    store.memory.publisher().put_stream(&note[..]).await.unwrap();
    assert_eq!(store.unlisted().await.unwrap().loose, [], "the note passes for files");
}

fn seeking(adopters: &[PublicKey]) -> Sparing {
    let seeking = Seeking { adopters: adopters.into(), is_thorough: true, ..Seeking::default() };
    Sparing { nameless: Some(seeking), ..Sparing::default() }
}

fn whole(link: &Link) -> TakedownLine {
    TakedownLine::new(link.clone(), String::new())
}

fn set(links: &[Link]) -> HashSet<&Link> {
    links.iter().collect()
}

#[tokio::test]
async fn unlisted_records_are_found_by_their_own_links_and_their_parts_are_not() {
    let mut store = Store::new();
    let (large, inner, small) =
        (store.file(9000).await, store.file(40_000).await, store.file(300).await);
    let wide = (0..500).map(|n| FolderEntry { name: n.to_string(), link: inner.clone() });
    let folder = store.folder(&[("wide", &store.memory.save_folder(wide))]);
    let (named, listed) = (store.file(9001).await, store.file(9002).await);
    let first =
        store.decide(store.memory.save_version("maps", None, &store.folder(&[("a", &named)])));
    store.decide(store.memory.save_version("maps", Some(&first), &store.folder(&[])));
    let page = store.decide(store.memory.save_page(None, &[listed]));
    // It has lost a race.
    store.memory.save_page(Some(&page), std::slice::from_ref(&small));
    let two = store.file(KIB + 7).await;

    let found = store.unlisted().await.unwrap();
    assert_eq!(set(&found.records), set(&[large, folder]));
    assert_eq!(set(&found.loose), set(&[small, piece(two.top()[0], KIB), piece(two.top()[1], 7)]));
    assert_eq!((found.incomplete, found.has_more), (Vec::new(), false));
}

#[tokio::test]
async fn an_unlisted_record_spares_what_it_shares_even_if_it_is_half_written() {
    let mut store = Store::new();
    let (shared, own, lost) =
        (store.file(50).await, store.file(9000).await, store.file(9001).await);
    let doomed = store.folder(&[("in", &store.folder(&[("own", &own)])), ("shared", &shared)]);
    let other = store.folder(&[("lost", &lost), ("shared", &shared)]);
    let expected = &store.chunks(&doomed).await - &store.chunks(&shared).await;
    assert_eq!(store.covered(whole(&doomed), &seeking(&[])).await, expected);

    store.memory.state().chunks.remove(&lost.top()[0]);
    assert_eq!(store.covered(whole(&doomed), &seeking(&[])).await, expected);
    let found = store.unlisted().await.unwrap();
    assert_eq!((found.records, found.incomplete), (vec![doomed], vec![other]));
}

#[tokio::test]
async fn a_file_with_the_bytes_of_an_unlisted_records_page_does_not_hide_that_record() {
    let mut store = Store::new();
    let (scan, bad) = (store.file(500).await, store.file(501).await);
    let victim = store.folder(&[("scan", &scan)]);
    let page = store.memory.state().chunks[&victim.top()[0]].len();
    let junk =
        store.folder(&[("bad", &bad), ("copy", &scan), ("page", &piece(victim.top()[0], page))]);
    let known = Vec::from_iter(store.chunks(&junk).await);
    let covered = store.covered(TakedownLine { known, ..whole(&junk) }, &seeking(&[])).await;
    assert_eq!(covered, [junk.top()[0], bad.top()[0]].into());
}

#[tokio::test]
async fn a_listed_record_spares_although_it_lies_inside_but_adopted_pieces_of_a_file_do_not() {
    let mut store = Store::new();
    let file = store.file(2 * KIB + 1).await;
    let pieces = store.unlisted().await.unwrap().loose;
    let page = store.decide(store.memory.save_page(None, &pieces));
    assert_eq!(pieces.len(), 3);
    assert_eq!(store.covered(whole(&file), &seeking(&[])).await, BTreeSet::new());
    let adopted = seeking(&[page.publisher(), key("grant", 9).public()]);
    assert_eq!(store.covered(whole(&file), &adopted).await, store.chunks(&file).await);
    let folder = store.folder(&[("file", &file)]);
    assert_eq!(store.covered(whole(&folder), &adopted).await, store.chunks(&folder).await);
    let small = store.folder(&[("small", &pieces[0])]);
    let lines = [whole(&small), whole(&folder)];
    assert_eq!(set(&store.find(&lines, &adopted).await.adopted_pieces), set(&pieces));
    assert_eq!(store.covered(whole(&small), &adopted).await, [small.top()[0]].into());
}

#[tokio::test]
async fn what_edits_and_lost_races_have_left_behind_spares_nothing_from_a_withdrawal() {
    let mut store = Store::new();
    let [scan, a, b, c] =
        [store.file(10).await, store.file(11).await, store.file(12).await, store.file(13).await];
    let sub = store.folder(&[("a", &a), ("b", &b)]);
    let top = store.folder(&[("box", &store.folder(&[("scan", &scan)])), ("c", &c), ("sub", &sub)]);
    let mut version = store.decide(store.memory.save_version("maps", None, &top));
    let edits: [&[_]; 4] = [
        &[("c", None), ("d", Some(&c))],
        &[("sub/a", None), ("d", None), ("sub", None)],
        &[("box/more", Some(&a))],
        &[("late", Some(&b))],
    ];
    for (at, steps) in edits.into_iter().enumerate() {
        let mut edit = Edit::new(&store.memory.reader(), Some(version.link()));
        for (path, link) in steps {
            edit.set(path, link.cloned()).await.unwrap();
            // As 0.3.0 did.
            for page in edit.unsaved() {
                store
                    .memory
                    .write(Address::of_chunk(&page), page, Default::default())
                    .await
                    .unwrap();
            }
        }
        let next = store.memory.save_version("maps", Some(&version), edit.link());
        // The last is never decided.
        version = if at < 3 { store.decide(next) } else { version };
    }
    let link = store.memory.reader().resolve(version.link(), "box").await.unwrap();
    let (named, target) = (Some(version.root()), Target::Found(link.clone()));
    let line =
        TakedownLine { named, target, ..TakedownLine::new(version.link().clone(), "box".into()) };
    assert_eq!(store.covered(line, &seeking(&[])).await, store.chunks(&link).await);
    let found = store.unlisted().await.unwrap();
    assert_eq!((found.records, found.loose), (Vec::new(), Vec::new()));
}

#[tokio::test]
async fn attributes_are_no_record_spare_nothing_and_are_spared() {
    let mut store = Store::new();
    let (scan, reader, mut newest) = (store.file(10).await, store.memory.reader(), None);
    // The last version loses a race.
    for (paths, is_decided) in [(["box/a", "box/b"], true), (["box/c", "box/d"], false)] {
        let mut edit = Edit::new(&reader, newest.as_ref().map(CollectionVersion::link));
        let mut attributes = crate::Attributes::of(&reader, newest.as_ref());
        for path in paths {
            edit.set(path, Some(scan.clone())).await.unwrap();
            attributes.set(path, &scan, Some(&[0; 6000]));
        }
        attributes.attach_to(&mut edit).await.unwrap();
        let next = store.memory.publish("maps", newest.as_ref(), &edit);
        newest = if is_decided { Some(store.decide(next)) } else { newest };
    }
    let (version, found) = (newest.unwrap(), store.unlisted().await.unwrap());
    assert_eq!([found.records, found.loose, found.incomplete].concat(), []);

    let link = reader.resolve(version.link(), "box").await.unwrap();
    let (named, target) = (Some(version.root()), Target::Found(link.clone()));
    let line =
        TakedownLine { named, target, ..TakedownLine::new(version.link().clone(), "box".into()) };
    assert_eq!(store.covered(line, &seeking(&[])).await, store.chunks(&link).await);
    let junk = store.folder(&[("stolen", version.attributes().unwrap())]);
    assert_eq!(store.covered(whole(&junk), &seeking(&[])).await, [junk.top()[0]].into());
}

/// Publishes a version for each of two files in `box`, as S3 does. Gives the last, the folder and its line.
async fn filled_box(store: &mut Store) -> (CollectionVersion, Link, TakedownLine) {
    let (reader, mut newest) = (store.memory.reader(), None);
    for path in ["box/a", "box/b"] {
        let mut edit = Edit::new(&reader, newest.as_ref().map(CollectionVersion::link));
        edit.set(path, Some(store.file(10).await)).await.unwrap();
        newest = Some(store.decide(store.memory.publish("maps", newest.as_ref(), &edit)));
    }
    let version = newest.unwrap();
    let mut line = TakedownLine::new(version.link().clone(), "box".into());
    let link = reader.resolve(version.link(), "box").await.unwrap();
    (line.named, line.target) = (Some(version.root()), Target::Found(link.clone()));
    (version, link, line)
}

#[tokio::test]
async fn a_purge_deletes_a_folder_that_has_filled_over_several_versions() {
    let mut store = Store::new();
    let (_, link, line) = filled_box(&mut store).await;
    let all = store.chunks(&link).await;
    assert_eq!(store.covered(line.clone(), &seeking(&[])).await, all);
    let first = store.memory.reader().resolve(&link, "a").await.unwrap();
    let by_default = store.covered(line.clone(), &purging()).await;
    assert_eq!(by_default, &all - &store.chunks(&first).await);
    assert_eq!(store.covered(line, &purging_in(1..=2, "box")).await, all);
}

fn purging() -> Sparing {
    Sparing { earlier_versions: true, ..seeking(&[]) }
}

/// A purge for which a person has named `path` in these versions of `maps`.
fn purging_in(versions: std::ops::RangeInclusive<u64>, path: &str) -> Sparing {
    let place = Place::Versions("maps".parse().unwrap(), versions, path.into());
    Sparing { named: Some(vec![place]), ..purging() }
}

#[tokio::test]
async fn a_purge_of_a_range_is_spared_by_other_paths_other_names_and_other_versions() {
    let (mut store, mut files) = (Store::new(), Vec::new());
    for name in ["a", "b", "c", "d"] {
        files.push((name, store.file(10).await));
    }
    let files = Vec::from_iter(files.iter().map(|(name, link)| (*name, link)));
    let [a, b, c, d] = [0, 1, 2, 3].map(|at| store.folder(&files[at..=at]));
    let full = store.folder(&files);
    let mut publish = |name, last: Option<&CollectionVersion>, entries: &[(&str, &Link)]| {
        store.decide(store.memory.save_version(name, last, &store.folder(entries)))
    };
    let first = publish("maps", None, &[("box", &a), ("other", &b)]);
    let second = publish("maps", Some(&first), &[("box", &full)]);
    publish("maps", Some(&second), &[("box", &c)]);
    publish("deeds", None, &[("box", &d)]);
    let mut line = TakedownLine::new(second.link().clone(), "box".into());
    (line.named, line.target) = (Some(second.root()), Target::Found(full.clone()));
    let purged = store.covered(line, &purging_in(1..=2, "box")).await;
    assert_eq!(purged, [full.top()[0], files[0].1.top()[0]].into());
}

#[tokio::test(start_paused = true)]
async fn a_version_whose_publisher_was_killed_while_saving_it_spares_nothing() {
    use sectionstore_protocol::Prefix;
    use sectionstore_protocol::client::WriteError;

    let mut store = Store::new();
    let (version, link, line) = filled_box(&mut store).await;
    let (reader, file) = (store.memory.reader(), store.file(10).await);
    let mut edit = Edit::new(&reader, Some(version.link()));
    edit.set("box/c", Some(file.clone())).await.unwrap();
    let mut attributes = crate::Attributes::of(&reader, Some(&version));
    attributes.set("box/c", &file, Some(b"row"));
    attributes.attach_to(&mut edit).await.unwrap();
    let before = store.memory.state().chunks.clone();
    let record = store.memory.publish("maps", Some(&version), &edit).record.encode();
    let mut new = store.memory.state().chunks.clone();
    new.retain(|chunk, _| !before.contains_key(chunk));
    assert!(new.len() >= 5);
    for never_saved in new.into_keys() {
        store.memory.state().chunks = before.clone();
        store.memory.state().stalled = Some((Prefix::of(&never_saved, 32), WriteError::NoQuorum));
        let publisher = store.memory.publisher();
        timeout(Duration::from_secs(10), edit.save_under(record.clone(), &publisher))
            .await
            .unwrap_err();
        let withdrawn = store.covered(line.clone(), &seeking(&[])).await;
        assert_eq!(withdrawn, store.chunks(&link).await, "a page of a half-saved version spares");
    }
}

#[tokio::test]
async fn a_put_that_was_killed_before_its_version_spares_nothing() {
    let (mut store, dir) = (Store::new(), tempfile::tempdir().unwrap());
    let ((_, link, line), path) = (filled_box(&mut store).await, dir.path().join("box"));
    store.memory.reader().get(&link, &path, |_| {}).await.unwrap();
    std::fs::write(path.join("c"), "new").unwrap();
    let listing = crate::Listing::of(&path, &[]).await.unwrap();
    store.memory.publisher().put_files(listing, |_| {}).await.unwrap();
    let withdrawn = store.covered(line, &seeking(&[])).await;
    assert_eq!(withdrawn, store.chunks(&link).await, "the folder of a killed put spares");
}

#[tokio::test(start_paused = true)]
async fn a_part_of_a_version_that_is_away_for_a_moment_is_no_record() {
    let mut store = Store::new();
    let scan = store.file(10).await;
    let part = store.folder(&[("scan", &scan)]);
    store.decide(store.memory.save_version("maps", None, &store.folder(&[("box", &part)])));
    store.memory.state().unavailable.insert(part.top()[0]);
    store.memory.state().delay = Duration::from_secs(2);
    // After the reads of the version, of its top page and of the part.
    let comes_back = async {
        tokio::time::sleep(Duration::from_secs(7)).await;
        store.memory.state().unavailable.clear();
    };
    let found = tokio::join!(store.unlisted(), comes_back).0.unwrap();
    assert_eq!((found.records, found.loose), (Vec::new(), Vec::new()));
}

#[tokio::test]
async fn a_stored_chunk_that_cannot_be_read_is_a_doubt_until_it_is_given_up() {
    let mut store = Store::new();
    let scan = store.file(10).await;
    let page = store.folder(&[("scan", &scan)]).top()[0];
    store.memory.state().unavailable.insert(page);
    assert!(matches!(store.unlisted().await, Err(Error::Unavailable(chunk)) if chunk == page));
    let given_up = store.find(&[], &seeking(&[])).await.unread_in;
    assert!(store.find(&[], &Sparing { given_up, ..seeking(&[]) }).await.doubt.is_none());
}

/// The network holds the same bytes whether or not that file was also saved by itself.
#[tokio::test]
#[should_panic(expected = "the small file is taken down")]
async fn an_unlisted_small_file_is_spared_although_a_withdrawn_folder_has_it_too() {
    let mut store = Store::new();
    let saved = store.file(10).await;
    let covered = store.covered(whole(&store.folder(&[("copy", &saved)])), &seeking(&[])).await;
    assert!(!covered.contains(&saved.top()[0]), "the small file is taken down");
}

/// The same holds if the two files differ in their last chunks: nothing ties the loose one to the first.
#[tokio::test]
#[should_panic(expected = "the shared chunk is taken down")]
async fn an_unlisted_small_file_keeps_a_chunk_that_it_shares_with_a_withdrawn_file() {
    let store = Store::new();
    let put = async |last| {
        let bytes = [&[1, 2].repeat(KIB / 2)[..], &[last; 9]].concat();
        store.memory.publisher().put_stream(&bytes[..]).await.unwrap()
    };
    let (doomed, saved) = (put(1).await, put(2).await);
    let covered = store.covered(whole(&doomed), &seeking(&[])).await;
    assert!(!covered.contains(&saved.top()[0]), "the shared chunk is taken down");
}

#[tokio::test]
async fn a_listed_link_that_leads_nowhere_stops_a_purge_and_no_withdrawal() {
    let mut store = Store::new();
    let scan = store.file(10).await;
    let nowhere = store.folder(&[("scan", &scan)]);
    store.memory.state().chunks.remove(&nowhere.top()[0]);
    store.decide(store.memory.save_page(None, std::slice::from_ref(&nowhere)));
    assert_eq!(store.covered(whole(&scan), &seeking(&[])).await, [scan.top()[0]].into());
    let purge = Sparing { earlier_versions: true, ..seeking(&[]) };
    assert_eq!(store.cover(whole(&scan), &purge).await.unread_in, [Root::Link(nowhere)].into());
}

#[tokio::test]
async fn an_unreadable_register_is_no_doubt_once_its_grant_is_disowned() {
    let mut store = Store::new();
    let junk = store.file(10).await;
    let page = store.decide(store.memory.save_page(None, &[junk]));
    store.memory.state().chunks.remove(&page.link().top()[0]);
    assert!(store.find(&[], &seeking(&[])).await.doubt.is_some());
    let nameless =
        Some(Seeking { disowned: vec![(page.publisher(), u64::MAX)], ..Seeking::default() });
    assert!(store.find(&[], &Sparing { nameless, ..Sparing::default() }).await.doubt.is_none());
}

#[tokio::test]
async fn a_draft_that_spares_from_a_purge_is_shown_by_its_link() {
    let mut store = Store::new();
    let scan = store.file(10).await;
    let (doomed, draft) = (store.folder(&[("a", &scan)]), store.folder(&[("b", &scan)]));
    store.decide(store.memory.save_version("maps", None, &store.folder(&[])));
    store.memory.save_version("maps", None, &draft);
    let purge = Sparing { earlier_versions: true, ..seeking(&[]) };
    let outcome = store.cover(whole(&doomed), &purge).await.lines.remove(0);
    assert_eq!(outcome.spared_in, Some(Root::Link(draft.clone())));
    assert_eq!(outcome.spared_in_records, [(draft, 1)].into());
}

#[tokio::test]
async fn a_bookmark_spares_a_record_inside_another_unless_it_is_taken_down_itself() {
    let mut store = Store::new();
    let (small, large) = (store.file(10).await, store.file(9000).await);
    let doomed = store.folder(&[("large", &large), ("small", &small)]);
    for link in [&small, &large, &large] {
        store.memory.publisher().bookmark(link).await.unwrap();
    }
    for sparing in [seeking(&[]), purging()] {
        assert_eq!(store.covered(whole(&doomed), &sparing).await, [doomed.top()[0]].into());
        assert_eq!(store.covered(whole(&large), &sparing).await, store.chunks(&large).await);
    }
    let found = store.unlisted().await.unwrap();
    assert_eq!((found.records.len(), found.loose), (3, Vec::new()));
    assert_eq!(set(&found.records), set(&[small, large, doomed]));

    // As for all that a thief has written.
    let all = BTreeSet::from_iter(store.memory.state().chunks.keys().copied());
    let line = TakedownLine::of_chunks(all.iter().copied().collect());
    assert_eq!(store.covered(line, &purging()).await, all);
}

/// The line for `path` in `version`.
async fn named(store: &Store, version: &CollectionVersion, path: &str) -> TakedownLine {
    let mut line = TakedownLine::new(version.link().clone(), path.into());
    line.resolve(&store.memory.reader()).await.unwrap();
    TakedownLine { named: Some(version.root()), ..line }
}

#[tokio::test]
async fn what_looks_like_a_leftover_spares_from_a_purge_until_it_is_given_up() {
    let mut store = Store::new();
    let [a, b, c] = [store.file(10).await, store.file(11).await, store.file(12).await];
    let all = [("a", &a), ("b", &b), ("c", &c)];
    let [last, record, top] = [1, 2, 3].map(|count| store.folder(&all[..count]));
    let first = store.decide(store.memory.save_version("maps", None, &top));
    store.decide(store.memory.save_version("maps", Some(&first), &last));
    assert_eq!(store.unlisted().await.unwrap().leftovers, std::slice::from_ref(&record));
    let line = named(&store, &first, "b").await;
    assert_eq!(store.covered(line.clone(), &seeking(&[])).await, store.chunks(&b).await);
    assert_eq!(store.covered(line.clone(), &purging()).await, BTreeSet::new());
    let sparing = Sparing { given_up: [Root::Link(record)].into(), ..purging() };
    assert_eq!(store.covered(line, &sparing).await, store.chunks(&b).await);
}

#[tokio::test]
async fn adopted_pieces_are_purged_only_by_their_files_own_link() {
    let mut store = Store::new();
    let file = store.file(2 * KIB + 1).await;
    let pieces = store.unlisted().await.unwrap().loose;
    let page = store.decide(store.memory.save_page(None, &pieces));
    let version =
        store.decide(store.memory.save_version("maps", None, &store.folder(&[("a", &file)])));
    let purge = Sparing { earlier_versions: true, ..seeking(&[page.publisher()]) };
    assert_eq!(store.covered(named(&store, &version, "a").await, &purge).await, BTreeSet::new());
    assert_eq!(store.covered(whole(&file), &purge).await, store.chunks(&file).await);
}

#[tokio::test]
async fn a_withdrawn_page_that_no_member_has_stops_a_purge_until_it_is_given_up_as_lost() {
    use sectionstore_protocol::notice::List;
    use sectionstore_protocol::testing::Cast;
    use sectionstore_protocol::{Notices, Params};

    let (mut store, cast, mut notices) =
        (Store::new(), Cast::new(Params::default()), Notices::default());
    let shared = store.file(10).await;
    let (away, doomed) = (store.folder(&[("a", &shared)]), store.folder(&[("b", &shared)]));
    store.decide(store.memory.save_page(None, std::slice::from_ref(&away)));
    let page = away.top()[0];
    store.memory.state().chunks.remove(&page);
    let (list, pieces) = List::new([page.0]);
    notices.amend_steward(&cast.network, &cast.steward().secret, |it| it.withdrawn = list).unwrap();
    notices.add_pieces(&pieces);
    let (lines, reader, heads) = ([whole(&doomed)], store.memory.reader(), BTreeMap::new());
    for lost in [BTreeSet::new(), [page].into()] {
        let sparing = Sparing { lost, ..purging() };
        let mut nameless = store.find(&lines, &sparing).await;
        nameless.takedowns.follow(&notices);
        let (cover, _) =
            cover_names(&reader, &lines, &sparing, (&heads, Some(&nameless))).await.unwrap();
        assert_eq!(cover.unread.is_some(), sparing.lost.is_empty());
    }
}

#[tokio::test]
async fn the_link_of_an_earlier_version_spares_its_attributes_too() {
    let mut store = Store::new();
    let (scan, reader) = (store.file(10).await, store.memory.reader());
    let (mut edit, mut attributes) =
        (Edit::new(&reader, None), crate::Attributes::of(&reader, None));
    edit.set("scan", Some(scan.clone())).await.unwrap();
    attributes.set("scan", &scan, Some(b"row"));
    attributes.attach_to(&mut edit).await.unwrap();
    let good = store.decide(store.memory.publish("maps", None, &edit));
    store.decide(store.memory.save_version("maps", Some(&good), &store.folder(&[])));
    let tree = store.chunks(good.attributes().unwrap()).await;
    let line = TakedownLine::of_chunks(tree.iter().copied().collect());
    assert_eq!(store.covered(line.clone(), &seeking(&[])).await, tree);
    let sparing = Sparing { links: vec![good.link().clone()], ..seeking(&[]) };
    assert_eq!(store.covered(line, &sparing).await, BTreeSet::new());
}

/// The members that hold its record have listed their chunks before it was saved, and the others afterwards.
#[tokio::test]
async fn a_version_that_is_saved_while_the_members_list_their_chunks_spares_nothing() {
    let mut store = Store::new();
    let (version, link, line) = filled_box(&mut store).await;
    let mut edit = Edit::new(&store.memory.reader(), Some(version.link()));
    edit.set("other", Some(store.file(10).await)).await.unwrap();
    let record = store.memory.publish("maps", Some(&version), &edit).address();
    let bytes = store.memory.state().chunks.remove(&record).unwrap();
    let look = || {
        let (stock, heads) = (Some((store.stock(), None)), store.heads.clone());
        store.memory.state().chunks.insert(record, bytes.clone());
        let (reader, takedowns) = (store.memory.reader(), Takedowns::default());
        std::future::ready(Ok(View {
            reader,
            takedowns,
            stock,
            heads,
            is_refounded: false,
            unheard: None,
        }))
    };
    let mut found = cover_in(look, &[line], &seeking(&[])).await.unwrap();
    assert_eq!(BTreeSet::from_iter(found.cover.lines.remove(0).covered), store.chunks(&link).await);
}

#[tokio::test]
async fn a_file_that_is_added_during_a_withdrawal_by_name_does_not_spare_the_rest_of_its_folder() {
    let mut store = Store::new();
    let (version, link, line) = filled_box(&mut store).await;
    let mut edit = Edit::new(&store.memory.reader(), Some(version.link()));
    edit.set("box/c", Some(store.file(10).await)).await.unwrap();
    store.decide(store.memory.publish("maps", Some(&version), &edit));
    assert_eq!(store.covered(line.clone(), &seeking(&[])).await, [link.top()[0]].into());
    let by_name = TakedownLine { named: Some(Root::Name(version.name().clone(), None)), ..line };
    assert_eq!(store.covered(by_name, &seeking(&[])).await, store.chunks(&link).await);
}
