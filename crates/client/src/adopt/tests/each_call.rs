//! The searches behind `withdraw`, `purge` and `adopt`, with each of their reads failed in turn.

use super::*;
use crate::testing::{Failure, Mishap, fail_each_call};

/// A folder that shares one file each with a version, a listed record, a bookmarked one and an unlisted one.
struct World {
    store: Store,
    doomed: Link,
}

async fn world() -> (Arc<Memory>, World) {
    let mut store = Store::new();
    let (named, listed) = (store.file(10).await, store.file(11).await);
    let (bookmarked, unlisted) = (store.file(12).await, store.file(13).await);
    let own = store.file(5 * KIB).await;
    let files = [("a", &named), ("b", &listed), ("c", &bookmarked), ("d", &unlisted), ("e", &own)];
    let doomed = store.folder(&files);
    let first = store.memory.save_version("maps", None, &store.folder(&[("a", &named)]));
    store.decide(store.memory.save_version("maps", Some(&first), &store.folder(&[("b", &named)])));
    let page = store.memory.save_page(None, &[listed]);
    store.decide(store.memory.save_page(Some(&page), std::slice::from_ref(&doomed)));
    store.memory.publisher().bookmark(&bookmarked).await.unwrap();
    store.folder(&[("in", &store.folder(&[("d", &unlisted)]))]);
    (store.memory.clone(), World { store, doomed })
}

/// What goes, unless the search says that it is not sure. A purge then refuses, and a withdrawal refuses or warns.
async fn goes(
    World { store, doomed }: &World,
    sparing: &Sparing,
) -> Result<BTreeSet<Address>, Error> {
    let look = async || {
        Ok(View {
            reader: store.memory.reader(),
            takedowns: Takedowns::default(),
            stock: Some((store.stock(), None)),
            heads: store.heads.clone(),
            is_refounded: false,
            unheard: None,
        })
    };
    let mut found = cover_in(&look, &[whole(doomed)], sparing).await?;
    let line = found.cover.lines.remove(0);
    let doubt = found.refusal.or(found.cover.unread).or(found.doubt).or(line.unread);
    doubt.map_or(Ok(line.covered.into_iter().collect()), Err)
}

#[tokio::test(start_paused = true)]
async fn no_failed_read_makes_a_withdrawal_cover_other_chunks_unnoticed() {
    fail_each_call(world, async |it: &World| goes(it, &seeking(&[])).await, async |_| {}).await;
}

#[tokio::test(start_paused = true)]
async fn no_failed_read_makes_a_purge_take_other_chunks() {
    let purge = async |it: &World| {
        let named = Some(vec![Place::Record(it.doomed.clone(), String::new())]);
        let goes = goes(it, &Sparing { named, ..purging() }).await;
        goes.inspect(|it| assert!(it.len() <= 7, "it takes more than its page and its own file"))
    };
    fail_each_call(world, purge, async |_| {}).await;
}

#[tokio::test(start_paused = true)]
async fn giving_a_name_up_does_not_excuse_a_refusal() {
    let (memory, world) = world().await;
    let given_up = [Root::Name("maps".parse().unwrap(), None)].into();
    let sparing = Sparing { given_up, ..purging() };
    memory.state().calls = 0;
    goes(&world, &sparing).await.unwrap();
    let calls = memory.state().calls;
    for at in 0..calls {
        memory.state().calls = 0;
        memory.state().mishap = Some((at, Mishap::Once(Failure::Allowance)));
        assert!(goes(&world, &sparing).await.is_err(), "call {at}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_failed_read_changes_what_is_adopted() {
    let adopt = async |World { store, .. }: &World| {
        let Unlisted { records, loose, incomplete, leftovers, .. } = store.unlisted().await?;
        let words = |all: Vec<Link>| BTreeSet::from_iter(all.iter().map(Link::to_string));
        Ok::<_, Error>([records, loose, incomplete, leftovers].map(words))
    };
    fail_each_call(world, adopt, async |_| {}).await;
}
