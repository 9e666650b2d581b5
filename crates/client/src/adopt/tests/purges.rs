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
    assert!(!store.covered(stolen, &purging(false)).await.contains(&deed.top()[0]));
}

#[tokio::test]
async fn a_purge_with_earlier_states_spares_what_those_have_at_other_paths_in_the_folder() {
    let mut store = Store::new();
    let (renamed, same) = (store.file(10).await, store.file(11).await);
    let mut newest = None;
    for name in ["cited", "copy"] {
        let folder = store.folder(&[("in", &store.folder(&[(name, &renamed), ("same", &same)]))]);
        let top = store.folder(&[("box", &folder)]);
        newest = Some(store.decide(store.memory.save_version("maps", newest.as_ref(), &top)));
    }
    for path in ["box", ""] {
        let line = named(&store, newest.as_ref().unwrap(), path).await;
        let purged = store.covered(line, &purging(true)).await;
        assert_eq!([&renamed, &same].map(|it| purged.contains(&it.top()[0])), [false, true]);
    }
}

#[tokio::test]
async fn a_purge_stops_while_a_chunk_of_any_known_file_is_on_no_member() {
    let mut store = Store::new();
    let (doomed, away) = (store.file(10).await, store.file(11).await);
    let version =
        store.decide(store.memory.save_version("maps", None, &store.folder(&[("a", &away)])));
    store.memory.state().chunks.remove(&away.top()[0]);
    let given_up = store.cover(whole(&doomed), &purging(false)).await.unread_in;
    assert_eq!(given_up, [version.root()].into());
    for sparing in [seeking(&[]), Sparing { given_up, ..purging(false) }] {
        assert_eq!(store.covered(whole(&doomed), &sparing).await, store.chunks(&doomed).await);
    }
}

#[test]
fn a_page_dates_no_link_of_several_that_have_no_bookmark() {
    let [one, other, old, new] = [1, 2, 3, 4].map(|it| piece(Address([it; 32]), 1));
    let bookmarks = [(&old, 20), (&old, 9), (&new, 10)].map(|(link, time)| Stray {
        manifest: Address([0; 32]),
        link: link.clone(),
        draft_of: None,
        is_leftover: false,
        bookmarked_at: Some(time),
    });
    let mut pages = [vec![old, new.clone(), one.clone()], vec![one.clone(), other, new.clone()]];
    leave_out_older(&mut pages, &bookmarks, 10);
    assert_eq!(pages, [vec![new.clone(), one], vec![new]]);
}

#[test]
#[should_panic(expected = "it passes for the thief's")]
fn an_old_record_without_a_bookmark_is_kept_although_it_is_listed_late_and_alone() {
    let mut pages = [vec![piece(Address([1; 32]), 1)]];
    leave_out_older(&mut pages, &[], 10);
    assert!(pages[0].is_empty(), "it passes for the thief's");
}

#[tokio::test]
async fn only_the_chunks_of_versions_and_listed_records_would_show_an_outage() {
    let mut store = Store::new();
    let (named, unlisted) = (store.file(10).await, store.file(11).await);
    store.folder(&[("a", &unlisted)]);
    store.decide(store.memory.save_version("maps", None, &store.folder(&[("a", &named)])));
    // The version's record, its page and its file.
    assert_eq!(store.find(&[], &purging(false)).await.witnesses(), 3);
}

/// As after an outage that is older than the entries which a purge reads.
#[tokio::test]
#[should_panic(expected = "the absent record loses a file")]
async fn a_purge_spares_an_unlisted_record_whose_top_page_is_away_without_a_trace() {
    let mut store = Store::new();
    let shared = store.file(10).await;
    let [doomed, absent] = ["a", "b"].map(|name| store.folder(&[(name, &shared)]));
    store.memory.state().chunks.remove(&absent.top()[0]);
    let purged = store.covered(whole(&doomed), &purging(false)).await;
    assert!(!purged.contains(&shared.top()[0]), "the absent record loses a file");
}

/// No grant is revoked, and no date is given.
#[tokio::test]
#[should_panic(expected = "the honest version loses its file")]
async fn a_purge_with_earlier_states_spares_honest_files_although_nothing_shows_the_theft() {
    let mut store = Store::new();
    let (deed, junk) = (store.file(10).await, store.file(11).await);
    let mut newest = None;
    for files in [&[("deed", &deed)][..], &[("deed", &deed), ("junk", &junk)]] {
        let top = store.folder(&[("box", &store.folder(files))]);
        newest = Some(store.decide(store.memory.save_version("maps", newest.as_ref(), &top)));
    }
    let line = named(&store, newest.as_ref().unwrap(), "box").await;
    let purged = store.covered(line, &purging(true)).await;
    assert!(!purged.contains(&deed.top()[0]), "the honest version loses its file");
}
