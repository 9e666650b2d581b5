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
