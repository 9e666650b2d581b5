//! A `get` that cannot have everything, or not at once.

use std::time::Duration;

use sectionstore_protocol::history::{Observation, Section};
use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::wire::{Request, Response};
use sectionstore_protocol::{Address, Params, Prefix, PublicKey};
use tempfile::{TempDir, tempdir};
use tokio::time::{Instant, sleep};

use super::*;
use crate::Reader;
use crate::patience::{self, PATIENCE, Patience, Sections};
use crate::rescue::{Cause, Event, Rescue};

/// A chunk is in a silent section while it is marked as unavailable, and lost if it is removed. But the
/// holders of a chunk that says `away` are so while it is removed.
impl Sections for Arc<Memory> {
    async fn silent(&self, chunk: Address) -> Result<Option<Prefix>, Error> {
        Ok(self.state().unavailable.contains(&chunk).then(|| Prefix::of(&chunk, 1)))
    }

    async fn holders_away(&self, chunk: Address) -> Option<Prefix> {
        let is_away =
            chunk == Address::of_chunk(b"away") && !self.state().chunks.contains_key(&chunk);
        let they_answer = self.state().chunks.contains_key(&Address::of_chunk(b"they answer"));
        (is_away && !they_answer).then_some(Prefix::ROOT)
    }

    async fn is_taken_down(&self, _: Address) -> Result<bool, Error> {
        Ok(false)
    }

    async fn is_in_touch(&self, _: Address) -> bool {
        let state = self.state();
        state.unavailable.len() < state.chunks.len()
    }
}

fn patient(memory: &Arc<Memory>) -> Reader {
    Reader::new(patience::source(memory.clone(), memory.clone(), Patience::new(PATIENCE, |_| {})))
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
    let reader = patient(&memory);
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

#[tokio::test(start_paused = true)]
async fn once_its_wait_is_over_a_silent_section_costs_no_failed_read_for_each_chunk() {
    let (memory, link, reader, _) = book().await;
    let alive = Prefix::of(&link.top()[0], 1);
    let silent = Vec::from_iter((0..300).map(page).filter(|chunk| !alive.covers(chunk)));
    memory.state().unavailable.extend(&silent);
    memory.state().delay = Duration::from_secs(30);
    let began = Instant::now();
    for chunk in &silent {
        reader.source.read(*chunk, None, 0).await.unwrap_err();
    }
    assert_eq!(began.elapsed().as_secs() / 60, 10);
    memory.state().unavailable.clear();
    sleep(Duration::from_secs(60)).await;
    reader.source.read(silent[0], None, 0).await.expect("the section is back");
}

#[tokio::test(start_paused = true)]
async fn holders_that_are_away_are_waited_for_and_cost_no_other_chunk() {
    let (memory, _, reader, _) = book().await;
    let chunk = Address::of_chunk(b"away");
    for minutes in [9, 9, 11] {
        let outage = async {
            sleep(Duration::from_secs(60 * minutes)).await;
            save(&memory, b"away").await;
        };
        let read = async {
            assert_eq!(reader.source.read(chunk, None, 0).await.is_ok(), minutes == 9);
            reader.source.read(page(1), None, 0).await.unwrap();
        };
        tokio::join!(read, outage);
        memory.state().chunks.remove(&chunk);
    }
}

#[tokio::test(start_paused = true)]
async fn holders_that_answer_again_get_time_to_be_admitted() {
    let (memory, _, reader, _) = book().await;
    let outage = async {
        sleep(Duration::from_secs(70)).await;
        save(&memory, b"they answer").await;
        sleep(Duration::from_secs(30)).await;
        save(&memory, b"away").await;
    };
    let (read, ()) = tokio::join!(reader.source.read(Address::of_chunk(b"away"), None, 0), outage);
    assert_eq!(read.unwrap(), &b"away"[..]);
}

#[tokio::test(start_paused = true)]
async fn the_first_chunk_is_waited_for_only_if_some_node_answers() {
    let (memory, ..) = book().await;
    let all = memory.state().chunks.keys().copied().collect();
    for (silent, waits) in [([page(1)].into(), true), (all, false)] {
        memory.state().unavailable = silent;
        let began = Instant::now();
        let error = patient(&memory).source.read(page(1), None, 0).await.unwrap_err();
        assert_eq!(began.elapsed() >= PATIENCE, waits);
        assert_eq!(error.to_string().contains("no node of the network answers"), !waits, "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_share_a_window_ask_for_no_more_at_once_than_one_would() {
    let memory = Memory::new(MIB);
    let (file, reader) =
        (save(&memory, &random(4 * MIB)).await, memory.reader().with_shared_window());
    memory.state().delay = Duration::from_secs(10);
    let reads = (0..16).map(|_| reader.read(&file, 0..u64::MAX).try_collect::<Vec<_>>());
    let all = futures_util::future::join_all(reads);
    tokio::time::timeout(Duration::from_secs(5), all).await.unwrap_err();
    assert_eq!(memory.state().reads, 4);
}

#[tokio::test(start_paused = true)]
async fn a_second_get_of_a_file_touches_nothing_until_the_first_has_ended() {
    let ((memory, link, reader, _), to) = (book().await, tempdir().unwrap());
    let [slow, other] = ["007", "008"].map(|name| reader.resolve(&link, name));
    let (slow, other, path) = (slow.await.unwrap(), other.await.unwrap(), to.path().join("page"));
    memory.state().unavailable.insert(page(7));
    let second = async {
        sleep(Duration::from_secs(60)).await;
        for link in [&other, &slow] {
            let refusal = reader.get(link, &path, |_| {}).await.unwrap_err();
            assert!(refusal.to_string().contains("another command is fetching"), "{refusal}");
        }
        memory.state().unavailable.clear();
    };
    tokio::join!(reader.get(&slow, &path, |_| {}), second).0.unwrap();
    assert_eq!(contents(to.path()), [("page".into(), Some(b"7".into()))].into());
}

#[cfg(unix)]
#[tokio::test(start_paused = true)]
async fn a_second_get_into_a_folder_is_refused_until_the_first_has_ended() {
    let ((memory, link, reader, from), to, other) =
        (book().await, tempdir().unwrap(), tempdir().unwrap());
    fs::write(other.path().join("another"), "another page").unwrap();
    let other = memory.publisher().put(other.path(), |_| {}).await.unwrap();
    memory.state().unavailable.insert(page(7));
    let second = async {
        sleep(Duration::from_secs(60)).await;
        let got = reader.get(&other, to.path(), |_| {}).await;
        memory.state().unavailable.clear();
        got
    };
    let (first, second) = tokio::join!(reader.get(&link, to.path(), |_| {}), second);
    assert!(first.is_ok() && contents(to.path()) == contents(from.path()), "{first:?}");
    assert!(second.unwrap_err().to_string().contains("another command is fetching"));
    reader.get(&other, to.path(), |_| {}).await.unwrap();
}

/// What a rescue of `link` into `out` leaves out, by the path within the record.
async fn rescue(
    memory: &Arc<Memory>,
    link: &Link,
    out: &Path,
    withdrawn: Address,
) -> Vec<(String, Cause)> {
    let is_withdrawn = Arc::new(move |chunk: &Address| *chunk == withdrawn);
    let rescue = Rescue {
        source: memory.clone(),
        heads: BTreeMap::new(),
        links: vec![link.clone()],
        is_withdrawn,
    };
    let (top, left_out) = (out.join(link.to_string()), std::sync::Mutex::new(Vec::new()));
    let report = |event| {
        if let Event::LeftOut(path, cause) = event {
            let within = path.strip_prefix(&top).unwrap().display().to_string();
            left_out.lock().unwrap().push((within, cause));
        }
    };
    rescue.run(std::iter::empty(), out, &report).await.unwrap();
    left_out.into_inner().unwrap()
}

#[tokio::test]
async fn a_rescue_writes_all_that_it_can_and_names_each_other_file_with_its_cause() {
    let ((memory, link, ..), out) = (book().await, tempdir().unwrap());
    let top = out.path().join(link.to_string());
    memory.state().chunks.remove(&page(2));
    fs::create_dir_all(top.join("005")).unwrap();
    let (names, causes): (Vec<_>, Vec<_>) =
        rescue(&memory, &link, out.path(), page(7)).await.into_iter().unzip();
    assert_eq!(names, ["002", "005", "007"]);
    assert!(matches!(
        causes[..],
        [Cause::Missing, Cause::Failed(Error::InTheWay(..)), Cause::Withdrawn]
    ));
    assert_eq!(contents(&top).values().flatten().count(), 297);
}

#[tokio::test]
async fn a_lost_page_does_not_keep_a_rescue_from_taking_back_a_withdrawn_one() {
    let (memory, from, out) = (Memory::new(4 * KIB), book().await.3, tempdir().unwrap());
    let link = memory.publisher().put(from.path(), |_| {}).await.unwrap();
    let page_with = |name: &[u8]| {
        let state = memory.state();
        let mut pages = state.chunks.iter().filter(|(address, _)| **address != link.top()[0]);
        *pages.find(|(_, page)| page.windows(4).any(|it| it == name)).unwrap().0
    };
    let (first, last) = (page_with(b"\x03000"), page_with(b"\x03299"));
    assert!(rescue(&memory, &link, out.path(), page(300)).await.is_empty());
    memory.state().chunks.remove(&last);
    let left_out = rescue(&memory, &link, out.path(), first).await;
    assert!(matches!(left_out[..], [(_, Cause::Missing)]), "{left_out:?}");
    let top = out.path().join(link.to_string());
    assert_eq!(["000", "299"].map(|name| top.join(name).exists()), [false, true]);
}

#[tokio::test(start_paused = true)]
async fn reads_that_share_a_window_can_be_polled_in_turn() {
    let memory = Memory::new(MIB);
    let (file, reader) =
        (save(&memory, &random(12 * MIB)).await, memory.reader().with_shared_window());
    memory.state().delay = Duration::from_secs(1);
    let mut reads = [(); 2].map(|()| reader.read(&file, 0..u64::MAX));
    for turn in 0..24 {
        let next = tokio::time::timeout(Duration::from_secs(30), reads[turn % 2].try_next());
        assert_eq!(next.await.expect("it hangs").unwrap().unwrap().len(), MIB);
    }
}

/// A section with 30 adults, and a chunk of which its lone elder is no keeper.
fn section_and_chunk() -> (Cast, Section, Address) {
    let mut cast = Cast::new(Params::default());
    let section = cast.grow(&Section::genesis(&cast.network), 1..30).1;
    let is_seated = |at| section.authority.seats.iter().any(|seat| seat.address == at);
    let is_plain = |chunk: &Address| !section.closest(chunk, 11).iter().any(|it| is_seated(it.0));
    let chunk = (0..).map(page).find(is_plain).unwrap();
    (cast, section, chunk)
}

fn remove(cast: &Cast, section: &Section, adult: Address) -> Section {
    cast.decide(section, cast.find(section, &[Observation::Unreachable(adult)])).1.remove(0)
}

async fn is_waited_for(section: &Section, chunk: Address) -> bool {
    let all_answer = |_: &Section, _: PublicKey, _: Request| Some(Response::Absent);
    patience::are_holders_away(&all_answer, section, chunk).await
}

/// They are cut off from the elders, but not from the reader.
#[tokio::test(start_paused = true)]
async fn holders_that_were_removed_are_away_although_they_answer() {
    let (cast, mut section, chunk) = section_and_chunk();
    for (removed, (holder, _)) in (1..).zip(section.holders(&chunk)) {
        section = remove(&cast, &section, holder);
        assert_eq!(is_waited_for(&section, chunk).await, removed >= 4, "{removed} are removed");
    }
}

#[tokio::test(start_paused = true)]
async fn nearer_nodes_that_have_come_since_do_not_speak_for_holders_that_are_away() {
    let (mut cast, mut section, chunk) = section_and_chunk();
    let near = section.closest(&chunk, 7);
    let number = |at| (1..30).find(|number| cast.address(*number) == at).unwrap();
    let numbers = Vec::from_iter(near.iter().map(|it| number(it.0)));
    for (adult, _) in near {
        section = remove(&cast, &section, adult);
    }
    section = cast.grow(&section, numbers[..2].to_vec()).1;
    assert!(is_waited_for(&section, chunk).await);
    // Once its holders are back, their word counts.
    section = cast.grow(&section, numbers[2..].to_vec()).1;
    assert!(!is_waited_for(&section, chunk).await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "they are forgotten")]
async fn holders_are_waited_for_however_many_entries_have_passed() {
    let (mut cast, mut section, chunk) = section_and_chunk();
    for (holder, _) in section.holders(&chunk) {
        section = remove(&cast, &section, holder);
    }
    for number in 30..50 {
        section = cast.grow(&section, [number]).1;
    }
    assert!(is_waited_for(&section, chunk).await, "they are forgotten");
}

/// A network whose outage ends just before it is asked for the reason of a failed read.
struct Returning(Arc<Memory>);

impl Sections for Returning {
    async fn silent(&self, _: Address) -> Result<Option<Prefix>, Error> {
        self.0.state().unavailable.clear();
        Ok(None)
    }

    async fn holders_away(&self, _: Address) -> Option<Prefix> {
        None
    }

    async fn is_taken_down(&self, _: Address) -> Result<bool, Error> {
        Ok(false)
    }

    async fn is_in_touch(&self, _: Address) -> bool {
        true
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_chunk_is_read_again_if_an_outage_has_only_just_ended() {
    let (memory, ..) = book().await;
    memory.state().unavailable.insert(page(1));
    let patience = Patience::new(PATIENCE, |_| {});
    let source = patience::source(memory.clone(), Returning(memory), patience);
    assert_eq!(source.read(page(1), None, 0).await.unwrap(), &b"1"[..]);
}

fn minutes(count: u64) -> Duration {
    Duration::from_secs(60 * count)
}

/// Refuses all reads until then, and says that it has more after so long.
struct Short(Arc<Memory>, Instant, Duration);

impl crate::ChunkSource for Short {
    fn chunk_bytes(&self) -> usize {
        MIB
    }

    fn read(
        &self,
        chunk: Address,
        range: Option<std::ops::Range<u32>>,
        len: u32,
    ) -> futures_util::future::BoxFuture<'_, Result<bytes::Bytes, Error>> {
        match self.1.checked_duration_since(Instant::now()) {
            Some(left) => Box::pin(async move { Err(Error::Allowance { wait: left.min(self.2) }) }),
            None => self.0.read(chunk, range, len),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_get_waits_for_the_allowances_next_hour_but_not_for_the_next_month_or_for_ever() {
    // For how long they are short, what they say, and after how many minutes the `get` ends.
    for (short, said, ends) in [(50, 50, 50), (9000, 9000, 0), (9000, 30, 180)] {
        let ((memory, link, ..), to) = (book().await, tempdir().unwrap());
        let (began, told) = (Instant::now(), Arc::new(std::sync::Mutex::new(Vec::new())));
        let tell = told.clone();
        let patience = Patience::new(PATIENCE, move |what| tell.lock().unwrap().push(what));
        let source = Arc::new(Short(memory.clone(), began + minutes(short), minutes(said)));
        let reader = Reader::new(patience::source(source, memory, patience));
        let got = reader.get(&link, &to.path().join("copy"), |_| {}).await;
        assert_eq!(began.elapsed().as_secs() / 60, ends);
        if short == ends {
            got.unwrap();
            assert_eq!(*told.lock().unwrap(), [crate::Awaited::Allowances(minutes(50))]);
        } else {
            assert!(got.unwrap_err().to_string().contains("allowances of traffic"));
        }
    }
}

/// Refuses reads for five minutes from then, is silent for so long, and then has the chunks.
struct ShutsOut(Arc<Memory>, Instant, Duration);

impl crate::ChunkSource for ShutsOut {
    fn chunk_bytes(&self) -> usize {
        MIB
    }

    fn read(
        &self,
        chunk: Address,
        range: Option<std::ops::Range<u32>>,
        len: u32,
    ) -> futures_util::future::BoxFuture<'_, Result<bytes::Bytes, Error>> {
        let error = match self.1.elapsed() {
            age if age < minutes(5) => Error::Allowance { wait: minutes(50) - age },
            age if age < minutes(5) + self.2 => Error::Unavailable(chunk),
            _ => return self.0.read(chunk, range, len),
        };
        Box::pin(async move { Err(error) })
    }
}

#[tokio::test(start_paused = true)]
async fn a_get_that_is_shut_out_while_it_waits_goes_on_in_the_next_hour() {
    // In the second, the nodes have died.
    for (silence, ends, is_read) in [(45, 50, true), (9000, 52, false)] {
        let ((memory, link, ..), to, began) = (book().await, tempdir().unwrap(), Instant::now());
        let source = Arc::new(ShutsOut(memory.clone(), began, minutes(silence)));
        let reader = Reader::new(patience::source(source, memory, Patience::new(PATIENCE, drop)));
        let got = reader.get(&link, &to.path().join("copy"), |_| {}).await;
        assert_eq!((began.elapsed().as_secs() / 60, got.is_ok()), (ends, is_read), "{got:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_audit_waits_for_a_silent_node_only_until_the_hour_that_it_has_named() {
    use sectionstore_protocol::wire::{Refusal, Response};
    let (patience, began) = (Patience::new(PATIENCE, drop), Instant::now());
    let node = sectionstore_protocol::testing::key("node", 0).public();
    assert!(!patience.outlasts_check(node, began, None).await);
    let refusal = Response::Refused(Refusal::Allowance { seconds: 50 * 60 });
    assert!(patience.outlasts_check(node, began, Some(&refusal)).await);
    while patience.outlasts_check(node, began, None).await {}
    assert_eq!(began.elapsed().as_secs() / 60, 52);
}
