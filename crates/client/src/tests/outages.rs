//! A `get` that cannot have everything, or not at once.

use std::time::Duration;

use sectionstore_protocol::{Address, Prefix};
use tempfile::{TempDir, tempdir};
use tokio::time::{Instant, sleep};

use super::*;
use crate::Reader;
use crate::patience::{self, Sections};

/// A chunk is in a silent section while it is marked as unavailable, and lost if it is removed.
impl Sections for Arc<Memory> {
    async fn silent(&self, chunk: Address) -> Result<Option<Prefix>, Error> {
        Ok(self.state().unavailable.contains(&chunk).then(|| Prefix::of(&chunk, 1)))
    }

    async fn is_taken_down(&self, _: Address) -> Result<bool, Error> {
        Ok(false)
    }
}

fn page(number: usize) -> Address {
    Address::of_chunk(number.to_string().as_bytes())
}

/// A folder of 300 pages, and a patient reader that has read a chunk.
async fn book() -> (Arc<Memory>, Link, Reader, TempDir) {
    let (memory, from) = (Memory::new(MIB), tempdir().unwrap());
    for number in 0..300 {
        fs::write(from.path().join(format!("{number:03}")), number.to_string()).unwrap();
    }
    let link = memory.publisher().put(from.path(), |_| {}).await.unwrap();
    let reader = patience::reader(memory.clone(), memory.clone(), |_| {});
    reader.resolve(&link, "000").await.unwrap();
    (memory, link, reader, from)
}

#[tokio::test(start_paused = true)]
async fn a_get_fetches_all_that_it_can_and_names_the_rest() {
    let ((memory, link, reader, from), to) = (book().await, tempdir().unwrap());
    memory.state().chunks.remove(&page(2));
    fs::create_dir(to.path().join("005")).unwrap();
    let reader = reader.with_filter(|it| (it != page(7)).then_some(()).ok_or(Error::TakenDown(it)));
    let began = Instant::now();
    let got = reader.get(&link, to.path(), |_| {}).await;
    let Err(Error::Incomplete(left_out)) = got else { panic!("{got:?}") };
    let (paths, causes): (Vec<_>, Vec<_>) = left_out.into_iter().unzip();
    let names = ["002", "005", "007"];
    assert_eq!(paths, names.map(|name| to.path().join(name)));
    assert!(matches!(
        causes[..],
        [Error::Unavailable(_), Error::InTheWay(..), Error::TakenDown(_)]
    ));
    assert_eq!(began.elapsed(), Duration::ZERO, "a lost chunk is not waited for");
    fs::remove_dir(to.path().join("005")).unwrap();
    names.iter().for_each(|name| fs::remove_file(from.path().join(name)).unwrap());
    assert!(contents(to.path()) == contents(from.path()));
}

#[tokio::test(start_paused = true)]
async fn a_get_outlasts_each_outage_of_minutes_but_not_an_endless_one() {
    let (memory, link, reader, from) = book().await;
    let all = Vec::from_iter(memory.state().chunks.keys().copied());
    for minutes in [9, 9, 11] {
        let to = tempdir().unwrap();
        memory.state().unavailable.extend(&all);
        let outage = async {
            sleep(Duration::from_secs(60 * minutes)).await;
            memory.state().unavailable.clear();
        };
        match (tokio::join!(reader.get(&link, to.path(), |_| {}), outage).0, minutes) {
            (Ok(()), 9) => assert!(contents(to.path()) == contents(from.path())),
            (Err(Error::Lookup(_)), 11) => {}
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_section_that_stays_silent_is_waited_for_once_and_costs_only_its_own_files() {
    let ((memory, link, reader, _), to) = (book().await, tempdir().unwrap());
    let alive = Prefix::of(&link.top()[0], 1);
    let silent = Vec::from_iter((0..300).map(page).filter(|chunk| !alive.covers(chunk)));
    memory.state().unavailable.extend(&silent);
    let began = Instant::now();
    let got = reader.with_window(MIB).get(&link, to.path(), |_| {}).await;
    assert!(matches!(&got, Err(Error::Incomplete(it)) if it.len() == silent.len()), "{got:?}");
    assert_eq!(contents(to.path()).len(), 300 - silent.len());
    assert_eq!(began.elapsed().as_secs() / 60, 10);
}
