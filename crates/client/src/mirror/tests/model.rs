//! Random edits, withdrawals, undos, outages, lost chunks, re-foundings, full disks and kills, judged by what a reader of the network gets.

use fastrand::Rng;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::*;
use crate::testing::Mishap;

struct Model {
    rng: Rng,
    archive: Archive,
    /// The files of each version.
    states: Vec<Files>,
    /// All that the mirror has held, and has not been told to erase.
    held: BTreeSet<Vec<u8>>,
    /// Whether its index has been deleted since a run last succeeded.
    has_forgotten: bool,
    /// The chunks that no node has, until they are saved again.
    lost: BTreeSet<Address>,
    has_no_links: bool,
    /// The bytes that runs have named as withdrawn.
    named: BTreeSet<Vec<u8>>,
    /// The citations that the mirror has answered, and that have been public since.
    answered: BTreeSet<(u64, String)>,
}

impl Model {
    /// Files come, go, change and return, folders become files, and names change their case. None differ only in that.
    async fn edit(&mut self) {
        let (rng, mut files) = (&mut self.rng, self.states.last().cloned().unwrap_or_default());
        let earlier = Vec::from_iter(self.states.iter().flat_map(|it| it.values().cloned()));
        let is_upper = files.keys().any(|path| path.contains('A')) != (rng.u8(..6) == 0);
        files = files.into_iter().map(|(path, bytes)| (path.to_lowercase(), bytes)).collect();
        for _ in 0..rng.usize(1..4) {
            let names = (0..rng.usize(1..4)).map(|_| ["a", "b", "a b"][rng.usize(..3)]);
            let path = Vec::from_iter(names).join("/");
            // Long names give a folder several pages.
            let long = |number| format!("{path}/{number}{}", "x".repeat(200));
            let paths = match rng.u8(..8) {
                0 => Vec::from_iter((0..9).map(long)),
                1 | 2 => vec![long(rng.u8(..9))],
                _ => vec![path.clone()],
            };
            for path in paths {
                files.retain(|other, _| !is_within(other, &path) && !is_within(&path, other));
                let len = [0, 9, 1024, 1500, 5000][rng.usize(..5)];
                let new = Vec::from_iter((0..len).map(|_| rng.u8(..)));
                match rng.u8(..6) {
                    0 => None,
                    1 => files.insert(path, rng.choice(&earlier).cloned().unwrap_or(new)),
                    _ => files.insert(path, new),
                };
            }
        }
        if is_upper {
            files =
                files.into_iter().map(|(path, bytes)| (path.replace('a', "A"), bytes)).collect();
        }
        if rng.u8(..10) == 0 {
            files = rng.choice(&self.states).cloned().unwrap_or(files);
        }
        let Archive { memory, versions, .. } = &self.archive;
        let mut edit = Edit::new(&memory.reader(), None);
        for (path, bytes) in &files {
            edit.set(path, Some(self.archive.save(bytes).await)).await.unwrap();
        }
        let version = memory.publish("maps", versions.last(), &edit);
        self.archive.versions.push(version);
        self.states.push(files);
    }

    /// Any but a version's record, which is never taken down.
    fn any_chunk(&mut self) -> Option<Address> {
        let mut chunks = Vec::from_iter(self.archive.memory.state().chunks.keys().copied());
        chunks.retain(|chunk| self.archive.versions.iter().all(|it| it.address() != *chunk));
        self.rng.choice(chunks)
    }

    async fn change(&mut self) {
        let memory = self.archive.memory.clone();
        match self.rng.u8(..11) {
            8 => {
                let chunks = [(); 4].map(|()| self.any_chunk());
                self.lost.extend(chunks.into_iter().flatten());
            }
            9 => self.lost.clear(),
            10 => {
                let version = self.rng.choice(&self.archive.versions).unwrap();
                memory.state().taken_down.extend(version.link().top());
            }
            0..4 => self.edit().await,
            4 | 5 => {
                let chunks = [self.any_chunk(), self.any_chunk()];
                memory.state().taken_down.extend(chunks.into_iter().flatten());
            }
            6 => memory.state().taken_down.retain(|_| self.rng.bool()),
            _ if self.rng.u8(..4) == 0 => {
                self.archive.forget();
                self.has_forgotten = true;
            }
            _ => {}
        }
    }

    async fn is_withdrawn(&self, bytes: &[u8]) -> bool {
        let scratch = Memory::new(1024);
        scratch.publisher().put_stream(bytes).await.unwrap();
        let taken_down = self.archive.memory.state().taken_down.clone();
        scratch.state().chunks.keys().any(|chunk| taken_down.contains(chunk))
    }

    async fn is_public(&self, number: u64, path: &str) -> bool {
        let reader = self.archive.memory.reader();
        match reader.resolve(self.archive.versions[number as usize - 1].link(), path).await {
            Ok(Link::File(file)) => {
                reader.read(&file, 0..file.bytes).try_collect::<Vec<_>>().await.is_ok()
            }
            _ => false,
        }
    }

    /// One run, with any faults. Whatever happens, it loses nothing.
    async fn run(&mut self, case: &str) {
        let (memory, late) = (self.archive.memory.clone(), self.any_chunk());
        let (rng, versions) = (&mut self.rng, &self.archive.versions);
        let faults = Faults {
            steps_left: (rng.u8(..5) < 2).then(|| rng.u32(0..40)),
            fills_up: rng.u8(..3) == 0,
            has_no_links: self.has_no_links,
        };
        let options = [PLAIN, PLAIN, PLAIN, PLAIN, VERIFY, ERASE][rng.usize(..6)];
        let mut unavailable = self.lost.clone();
        if rng.u8(..4) == 0 {
            unavailable.extend(memory.state().chunks.keys().filter(|_| rng.u8(..5) == 0));
        }
        let name = versions[0].name().clone();
        let undone =
            (rng.u8(..10) == 0).then(|| match rng.usize(..versions.len()).checked_sub(1) {
                Some(at) => Subject::Collection(versions[at].clone()),
                None => Subject::Unread(name.clone(), Error::NoSuchName(name)),
            });
        let (is_outage, is_undone) = (!unavailable.is_empty(), undone.is_some());
        let (at_start, calls) = {
            let state = memory.state();
            (state.taken_down.clone(), state.calls)
        };
        let withdraw = Mishap::Change(Box::new(move |state| state.taken_down.extend(late)));
        memory.state().mishap = (rng.u8(..4) == 0).then(|| (calls + rng.usize(..30), withdraw));
        memory.state().unavailable = unavailable;
        let subject = undone.unwrap_or(self.archive.newest());
        let (summary, events) = self.archive.run_with(subject, faults, options).await;
        memory.state().unavailable.clear();
        memory.state().mishap = None;
        let is_overtaken = at_start != memory.state().taken_down;
        let case = &format!("{case}: {faults:?}, {summary:?}, {events:?}").replace("xxxx", "");

        let (found, shelf) = (self.archive.found(), self.archive.shelf());
        let inside = found.iter().filter(|(key, _)| key.starts_with("maps")).map(|it| it.1.clone());
        let inside = BTreeSet::from_iter(inside);
        let now = BTreeSet::from_iter(inside.iter().chain(shelf.values()).cloned());
        for gone in self.held.difference(&now) {
            let may_go =
                gone.is_empty() || self.named.contains(gone) && self.is_withdrawn(gone).await;
            assert!(options.erase_withdrawn && may_go, "a file is lost: {case}");
        }
        self.held = now;
        for event in &events {
            if let Event::Shelved(_, path) = event {
                self.named.insert(fs::read(path).unwrap());
            }
        }
        self.judge_citations(&found, summary.is_ok().then_some(&inside), case).await;
        for bytes in inside.iter().filter(|_| summary.is_ok() && !is_overtaken) {
            // A stopped run leaves no checksums from which a new index could learn all files.
            assert!(
                self.has_forgotten || !self.is_withdrawn(bytes).await,
                "a withdrawn file stays: {case}"
            );
        }
        match summary {
            Ok(Summary { missing: 0, .. }) if is_undone || is_overtaken => {
                drop(self.archive.summed())
            }
            Ok(Summary { missing: 0, .. }) => {
                self.judge(options, &events, case).await;
                self.has_forgotten = false;
            }
            Ok(_) => {
                assert!((is_outage || is_undone) && !self.archive.summed().is_empty(), "{case}")
            }
            Err(_) => assert!(faults.steps_left.is_some(), "{case}"),
        }
    }

    /// After any run. One that has not been stopped has left these bytes `inside` the mirror.
    async fn judge_citations(
        &mut self,
        found: &Files,
        inside: Option<&BTreeSet<Vec<u8>>>,
        case: &str,
    ) {
        for (number, state) in (1..).zip(&self.states) {
            for (path, bytes) in state {
                let citation = (number, path.clone());
                let key = cited(found, number, path);
                let case = format!("{number}/{path:.40}, {key:?}: {case}");
                assert!(
                    key.as_ref().map_or_else(|is_said| *is_said, |key| found[key] == *bytes),
                    "{case}"
                );
                if !self.is_public(number, path).await {
                    self.answered.remove(&citation);
                } else if key.is_ok() {
                    self.answered.insert(citation);
                } else if self.answered.contains(&citation) && !self.has_forgotten {
                    // It may have lain in another version's folder, which is withdrawn now.
                    let mut may_leave = inside.is_none_or(|it| it.contains(bytes));
                    for (other, state) in (1..).zip(&self.states) {
                        may_leave |=
                            state.get(path) == Some(bytes) && !self.is_public(other, path).await;
                    }
                    if may_leave && inside.is_some_and(|it| !it.contains(bytes)) {
                        self.answered.remove(&citation);
                    }
                    assert!(may_leave, "a file has left: {case}");
                }
            }
        }
    }

    /// After a run that has succeeded.
    async fn judge(&self, options: Options, events: &[Event], case: &str) {
        let (archive, reader) = (&self.archive, self.archive.memory.reader());
        let (found, fresh) = (archive.summed(), TempDir::new().unwrap());
        reader.get(archive.versions.last().unwrap().link(), fresh.path(), |_| {}).await.ok();
        assert!(contents(&archive.dir().join("maps")) == contents(fresh.path()), "{case}");

        let mut keys = BTreeSet::new();
        for (version, state) in archive.versions.iter().zip(&self.states) {
            for (path, bytes) in state {
                let is_public = self.is_public(version.number(), path).await;
                let key = cited(&found, version.number(), path).ok();
                let its = key.as_ref().map(|key| &found[key]);
                assert!(
                    its == is_public.then_some(bytes),
                    "{}/{path}, {key:?}: {case}",
                    version.root()
                );
                keys.extend(key);
            }
        }
        assert!(found.keys().filter(|key| key.starts_with("maps")).eq(&keys), "{case}");
        assert!(files(&archive.dir().join(disk::NOTES).join("incoming")).is_empty(), "{case}");
        for (path, bytes) in archive.shelf() {
            let is_new = |it: &Event| matches!(it, Event::Shelved(_, at) if at.ends_with(&path));
            let stays = options.erase_withdrawn && self.is_withdrawn(&bytes).await;
            assert!(!stays || events.iter().any(is_new), "{case}");
        }

        archive.memory.state().reads = 0;
        let (summary, events) = archive.run(PLAIN).await;
        let reads = archive.memory.state().reads;
        assert_eq!((summary.placed, events.len(), reads), (0, 0, 0), "{events:?} after {case}");
    }
}

#[tokio::test]
async fn no_edits_withdrawals_outages_and_kills_lose_a_file_or_leave_a_wrong_one() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, seeds) = (number("MIRROR_SEED", 0), number("MIRROR_SEEDS", 48));
    let run = async |seed| {
        let (rng, archive) = (Rng::with_seed(seed), Archive::new());
        let (states, held, lost, named, answered) = Default::default();
        let (has_forgotten, has_no_links) = (false, seed % 3 == 0);
        let mut model = Model {
            rng,
            archive,
            states,
            held,
            has_forgotten,
            lost,
            has_no_links,
            named,
            answered,
        };
        model.edit().await;
        for round in 0..14 {
            for _ in 0..model.rng.usize(..4) {
                model.change().await;
            }
            model.run(&format!("seed {seed}, round {round}")).await;
        }
        // With all given back, what the mirror has ever held is in its place.
        model.archive.memory.state().taken_down.clear();
        let (summary, events) = model.archive.run(PLAIN).await;
        let case = format!("seed {seed}, at the end: {events:?}");
        assert_eq!(summary, Summary { placed: summary.placed, ..Summary::default() }, "{case}");
        model.judge(PLAIN, &events, &case).await;
        let found = BTreeSet::from_iter(model.archive.summed().into_values());
        assert!(model.archive.shelf().values().all(|it| found.contains(it)), "{case}");
    };
    stream::iter(first..first + seeds).for_each_concurrent(4, &run).await;
}
