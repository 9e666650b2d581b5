//! Random edits, withdrawals, undos, outages and kills, judged by what a reader of the network gets.

use fastrand::Rng;
use futures_util::TryStreamExt;

use super::*;

struct Model {
    rng: Rng,
    archive: Archive,
    /// The files of each version.
    states: Vec<Files>,
    /// All that the mirror has held, and has not been told to erase.
    held: BTreeSet<Vec<u8>>,
    /// Whether its index has been deleted since a run last succeeded.
    has_forgotten: bool,
}

fn is_within(path: &str, folder: &str) -> bool {
    Path::new(path).starts_with(folder)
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
        match self.rng.u8(..8) {
            0..4 => self.edit().await,
            4 | 5 => {
                let chunks = [self.any_chunk(), self.any_chunk()];
                memory.state().taken_down.extend(chunks.into_iter().flatten());
            }
            6 => memory.state().taken_down.retain(|_| self.rng.bool()),
            _ if self.rng.u8(..4) == 0 => {
                fs::remove_file(self.archive.dir().join(disk::NOTES).join("index")).ok();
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

    /// One run, perhaps killed or in an outage. Whatever happens, it loses nothing.
    async fn run(&mut self, case: &str) {
        let (memory, rng) = (self.archive.memory.clone(), &mut self.rng);
        let steps = if rng.u8(..5) < 2 { rng.i64(0..40) } else { i64::MAX };
        let options = [PLAIN, PLAIN, PLAIN, PLAIN, VERIFY, ERASE][rng.usize(..6)];
        let is_outage = rng.u8(..4) == 0;
        if is_outage {
            let chunks = Vec::from_iter(memory.state().chunks.keys().copied());
            memory.state().unavailable = chunks.into_iter().filter(|_| rng.u8(..5) == 0).collect();
        }
        let (summary, events) = self.archive.run_for(steps, options).await;
        memory.state().unavailable.clear();
        let case = &format!("{case}: {summary:?}, {events:?}").replace("xxxx", "");

        let mut now = files(&self.archive.dir());
        now.retain(|key, _| key.starts_with("maps"));
        let now = BTreeSet::from_iter(now.into_values().chain(self.archive.shelf().into_values()));
        for gone in self.held.difference(&now) {
            let may_go = gone.is_empty() || self.is_withdrawn(gone).await;
            assert!(options.erase_withdrawn && may_go, "a file is lost: {case}");
        }
        self.held = now;
        match summary {
            Ok(Summary { missing: 0, .. }) => {
                self.judge(options, case).await;
                self.has_forgotten = false;
            }
            Ok(_) => assert!(
                is_outage && (self.has_forgotten || !self.archive.summed().is_empty()),
                "{case}"
            ),
            Err(_) => assert!(steps < i64::MAX, "{case}"),
        }
    }

    /// After a run that has succeeded.
    async fn judge(&self, options: Options, case: &str) {
        let (archive, reader) = (&self.archive, self.archive.memory.reader());
        let (found, fresh) = (archive.summed(), TempDir::new().unwrap());
        reader.get(archive.versions.last().unwrap().link(), fresh.path(), |_| {}).await.ok();
        assert!(contents(&archive.dir().join("maps")) == contents(fresh.path()), "{case}");

        let mut cited = BTreeSet::new();
        for (version, state) in archive.versions.iter().zip(&self.states) {
            for (path, bytes) in state {
                let is_public = match reader.resolve(version.link(), path).await {
                    Ok(Link::File(file)) => {
                        reader.read(&file, 0..file.bytes).try_collect::<Vec<_>>().await.is_ok()
                    }
                    _ => false,
                };
                let key = self.by_the_rule(&found, version.number(), path);
                let its = key.as_ref().map(|key| &found[key]);
                assert!(
                    its == is_public.then_some(bytes),
                    "{}/{path}, {key:?}: {case}",
                    version.root()
                );
                cited.extend(key);
            }
        }
        assert!(found.keys().filter(|key| key.starts_with("maps")).eq(&cited), "{case}");
        assert!(files(&archive.dir().join(disk::NOTES).join("incoming")).is_empty(), "{case}");
        for bytes in archive.shelf().values() {
            assert!(!(options.erase_withdrawn && self.is_withdrawn(bytes).await), "{case}");
        }

        archive.memory.state().reads = 0;
        let (summary, events) = archive.run(PLAIN).await;
        let reads = archive.memory.state().reads;
        assert_eq!((summary.placed, events.len(), reads), (0, 0, 0), "{events:?} after {case}");
    }

    /// As `README.txt` says.
    fn by_the_rule(&self, found: &Files, number: u64, path: &str) -> Option<String> {
        let left_out = String::from_utf8(found[LEFT_OUT].clone()).unwrap();
        let tops = (number..self.states.len() as u64).map(|it| format!("maps@{it}"));
        for key in tops.chain(["maps".into()]).map(|top| format!("{top}/{path}")) {
            if found.contains_key(&key) {
                return Some(key);
            } else if left_out.lines().any(|line| is_within(&key, &line[11..])) {
                return None;
            }
        }
        panic!("nothing is said of maps@{number}/{path}");
    }
}

#[tokio::test]
async fn no_edits_withdrawals_outages_and_kills_lose_a_file_or_leave_a_wrong_one() {
    let seeds = std::env::var("MIRROR_SEEDS").map_or(24, |it| it.parse().unwrap());
    let run = async |seed| {
        let (rng, archive) = (Rng::with_seed(seed), Archive::new());
        let mut model =
            Model { rng, archive, states: Vec::new(), held: BTreeSet::new(), has_forgotten: false };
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
        model.judge(PLAIN, &case).await;
        let found = BTreeSet::from_iter(model.archive.summed().into_values());
        assert!(model.archive.shelf().values().all(|it| found.contains(it)), "{case}");
    };
    stream::iter(0..seeds).for_each_concurrent(4, &run).await;
}
