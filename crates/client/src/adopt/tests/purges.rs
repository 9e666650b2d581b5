//! What a wide purge, or one during an outage, must leave alone.

use super::*;

impl Store {
    fn stored(&self) -> BTreeSet<Address> {
        self.memory.state().chunks.keys().copied().collect()
    }
}

#[tokio::test]
async fn a_bookmark_outlasts_all_that_another_saver_of_the_same_file_has_written() {
    let mut store = Store::new();
    let deed = store.file(10).await;
    store.memory.publisher().bookmark(&deed).await.unwrap();
    let stolen = TakedownLine::of_chunks(store.stored().into_iter().collect());
    store.memory.publisher().bookmark(&deed).await.unwrap();
    assert!(!store.covered(stolen, &purging()).await.contains(&deed.top()[0]));
}

#[tokio::test]
async fn a_link_is_purged_only_from_the_records_and_versions_that_are_named() {
    let mut store = Store::new();
    let file = store.file(10).await;
    let [record, top] = ["a", "b"].map(|name| store.folder(&[(name, &file)]));
    let name = store.decide(store.memory.save_version("maps", None, &top)).name().clone();
    let all = [
        Place::Record(file.clone(), String::new()),
        Place::Record(record, String::new()),
        Place::Versions(name, 1..=1, String::new()),
    ];
    for named in [&all[..1], &all[..2], &[all[0].clone(), all[2].clone()], &all] {
        let sparing = Sparing { named: Some(named.into()), ..purging() };
        assert_eq!(store.covered(whole(&file), &sparing).await.len(), usize::from(named == all));
    }
}

#[tokio::test]
async fn the_records_among_some_chunks_are_those_that_no_other_names() {
    let mut store = Store::new();
    let (small, large, inner) =
        (store.file(10).await, store.file(9000).await, store.file(9001).await);
    let folder = store.folder(&[("in", &store.folder(&[("inner", &inner)]))]);
    let found = store.memory.reader().records_among(&store.stored()).await.unwrap();
    assert_eq!(set(&found), set(&[small, large, folder]));
}

#[tokio::test]
async fn a_bookmarked_record_is_shown_once_by_its_link_and_not_by_its_pieces() {
    let mut store = Store::new();
    let records = [store.file(10).await, store.file(2500).await, store.file(9000).await];
    for link in records.iter().chain(&records) {
        store.memory.publisher().bookmark(link).await.unwrap();
    }
    let found = store.memory.reader().records_among(&store.stored()).await.unwrap();
    assert_eq!((found.len(), set(&found)), (3, set(&records)));
}

#[tokio::test]
async fn the_adopted_parts_of_an_upload_spare_from_a_purge_and_not_from_the_files_withdrawal() {
    let mut store = Store::new();
    let film = store.file(9 * KIB).await;
    let manifest = store.memory.state().chunks.remove(&film.top()[0]).unwrap();
    let parts = store.unlisted().await.unwrap().loose;
    let adopted = seeking(&[store.decide(store.memory.save_page(None, &parts)).publisher()]);
    store.memory.state().chunks.insert(film.top()[0], manifest);
    let top = store.folder(&[("film", &film)]);
    let version = store.decide(store.memory.save_version("maps", None, &top));
    let line = named(&store, &version, "film").await;
    assert_eq!(store.covered(line.clone(), &adopted).await, store.chunks(&film).await);
    let purge = Sparing { nameless: adopted.nameless, ..purging_in(1..=1, "film") };
    assert_eq!(store.covered(line, &purge).await, [film.top()[0]].into());
}

#[tokio::test]
async fn a_purge_stops_while_a_chunk_of_any_known_file_is_on_no_member() {
    let mut store = Store::new();
    let (doomed, away) = (store.file(10).await, store.file(11).await);
    let version =
        store.decide(store.memory.save_version("maps", None, &store.folder(&[("a", &away)])));
    store.memory.state().chunks.remove(&away.top()[0]);
    let given_up = store.cover(whole(&doomed), &purging()).await.unread_in;
    assert_eq!(given_up, [version.root()].into());
    for sparing in [seeking(&[]), Sparing { given_up, ..purging() }] {
        assert_eq!(store.covered(whole(&doomed), &sparing).await, store.chunks(&doomed).await);
    }
}

#[tokio::test]
async fn only_the_chunks_of_versions_and_listed_records_would_show_an_outage() {
    let mut store = Store::new();
    let (named, unlisted) = (store.file(10).await, store.file(11).await);
    store.folder(&[("a", &unlisted)]);
    store.decide(store.memory.save_version("maps", None, &store.folder(&[("a", &named)])));
    // The version's record, its page and its file.
    assert_eq!(store.find(&[], &purging()).await.witnesses(), 3);
}

/// As after an outage that is older than the entries which a purge reads. The search that comes before the copy is
/// deleted then finds the record.
#[tokio::test]
async fn a_record_whose_top_page_was_away_without_a_trace_is_found_to_need_a_purged_chunk() {
    let mut store = Store::new();
    let shared = store.file(10).await;
    let [doomed, absent] = ["a", "b"].map(|name| store.folder(&[(name, &shared)]));
    let page = store.memory.state().chunks.remove(&absent.top()[0]).unwrap();
    let sparing =
        Sparing { named: Some(vec![Place::Record(doomed.clone(), String::new())]), ..purging() };
    let purged = store.covered(whole(&doomed), &sparing).await;
    store.memory.state().chunks = [(absent.top()[0], page)].into();
    let line =
        TakedownLine { known: purged.into_iter().collect(), is_closed: true, ..whole(&doomed) };
    let outcome = store.cover(line, &sparing).await.lines.remove(0);
    assert_eq!(outcome.spared_in_records, [(absent, 1)].into());
}

#[tokio::test]
async fn a_purge_of_a_thiefs_versions_spares_honest_files_although_nothing_shows_the_theft() {
    let mut store = Store::new();
    let (deed, junk) = (store.file(10).await, store.file(11).await);
    let mut newest = None;
    for files in [&[("deed", &deed)][..], &[("deed", &deed), ("junk", &junk)]] {
        let top = store.folder(&[("box", &store.folder(files))]);
        newest = Some(store.decide(store.memory.save_version("maps", newest.as_ref(), &top)));
    }
    let line = named(&store, newest.as_ref().unwrap(), "box").await;
    let purged = store.covered(line, &purging_in(2..=2, "box")).await;
    assert_eq!([&deed, &junk].map(|it| purged.contains(&it.top()[0])), [false, true]);
}
