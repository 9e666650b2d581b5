//! A publisher that has patience, while one section of four cannot take writes.

use std::sync::Mutex;
use std::time::Duration;

use sectionstore_protocol::client::WriteError;
use sectionstore_protocol::lookup::LookupError;
use sectionstore_protocol::{Address, Prefix};
use tokio::time::{Instant, advance};

use super::*;
use crate::{Publisher, Wait};

const PATIENCE: Duration = Duration::from_secs(600);

/// A network whose section 01 is stalled, and a publisher that notes what it is told.
fn stalled(cause: WriteError) -> (Arc<Memory>, Publisher, Arc<Mutex<Vec<Wait>>>) {
    let (memory, told) = (Memory::new(KIB), Arc::new(Mutex::new(Vec::new())));
    memory.state().stalled = Some((section(), cause));
    let notes = told.clone();
    let publisher =
        memory.publisher().with_patience(PATIENCE, move |wait| notes.lock().unwrap().push(wait));
    (memory, publisher, told)
}

fn section() -> Prefix {
    "01".parse().unwrap()
}

/// Moves the paused clock on until `done`. It does not move by itself while a file is being cut.
async fn tick_until(done: impl Fn() -> bool) {
    while !done() {
        tokio::task::spawn_blocking(|| ()).await.unwrap();
        advance(Duration::from_millis(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_saves_all_else_while_a_section_is_stalled_and_then_finishes() {
    let (memory, publisher, told) = stalled(WriteError::NoQuorum);
    // The stalled section has twice as many of these chunks as may wait in memory.
    let (dir, bytes) = (tempfile::tempdir().unwrap(), random(8 * MIB));
    let path = dir.path().join("file");
    fs::write(&path, &bytes).unwrap();
    let others = bytes.chunks(KIB).map(Address::of_chunk).filter(|chunk| !section().covers(chunk));
    let others: Vec<_> = others.collect();
    let recover = async {
        tick_until(|| memory.state().chunks.len() >= others.len()).await;
        tick_until(|| others.iter().all(|chunk| memory.state().chunks.contains_key(chunk))).await;
        memory.state().stalled = None;
        tick_until(|| false).await;
    };
    let link = tokio::select! {
        link = publisher.put(&path, |_| {}) => link.unwrap(),
        () = recover => unreachable!("it never ends"),
    };
    let Link::File(file) = link else { panic!("it is a file") };
    assert!(read(&memory, &file, 0..file.bytes()).await.unwrap() == bytes);
    let first = told.lock().unwrap()[0].to_string();
    assert_eq!(first, "waiting for section 01: too few of the section's elders answer");
}

#[tokio::test(start_paused = true)]
async fn a_stream_outlasts_a_stall_and_loses_no_chunk() {
    let (memory, publisher, _) = stalled(WriteError::TooFewReceipts(3));
    let bytes = random(8 * MIB);
    let recover = async {
        tokio::time::sleep(PATIENCE / 2).await;
        memory.state().stalled = None;
    };
    let (link, ()) = tokio::join!(publisher.put_stream(&bytes[..]), recover);
    let Link::File(file) = link.unwrap() else { panic!("it is a file") };
    assert!(read(&memory, &file, 0..file.bytes()).await.unwrap() == bytes);
}

#[tokio::test(start_paused = true)]
async fn a_put_gives_up_after_long_without_progress_and_sooner_on_full_disks() {
    let (soon, minute) = (Duration::from_secs(20), Duration::from_secs(60));
    let passing = [WriteError::NoQuorum, WriteError::FullInOutage].map(|cause| (cause, PATIENCE));
    for (cause, patience) in passing.into_iter().chain([(WriteError::Full, soon)]) {
        let ((memory, publisher, told), start) = (stalled(cause), Instant::now());
        let result = publisher.put_stream(&random(MIB)[..]).await;
        assert!(matches!(result, Err(Error::NotSaved(why)) if why == cause), "{result:?}");
        assert!((patience..patience + minute).contains(&start.elapsed()), "{:?}", start.elapsed());
        assert!(memory.state().chunks.len() > 700);
        assert!(told.lock().unwrap().len() <= 1 + start.elapsed().as_secs() as usize / 30);
    }
}

#[tokio::test(start_paused = true)]
async fn silence_before_the_first_chunk_is_waited_for_if_some_node_has_answered() {
    for answers in [0, 1] {
        let (memory, publisher, _) = stalled(WriteError::NoQuorum);
        memory.state().stalled = Some((Prefix::ROOT, WriteError::Lookup(LookupError::NoAnswer)));
        memory.state().reads = answers;
        let start = Instant::now();
        publisher.put_stream(&b"a letter"[..]).await.unwrap_err();
        assert_eq!(start.elapsed() >= PATIENCE, answers > 0);
    }
}
