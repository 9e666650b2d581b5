//! Mirrors of chunks in memory. With `TMPDIR` on a disk that ignores case, these try that too.

mod losses;
mod model;

use std::collections::BTreeMap;
use std::fs;
use std::sync::Mutex;

use sha2::{Digest, Sha256};
use tempfile::TempDir;

use super::*;
use crate::testing::Memory;
use crate::tests::contents;
use crate::{Edit, FolderEntry};

type Files = BTreeMap<String, Vec<u8>>;

const PLAIN: Options = Options { verify: false, erase_withdrawn: false, most_entries: 1 << 20 };
const VERIFY: Options = Options { verify: true, ..PLAIN };
const ERASE: Options = Options { erase_withdrawn: true, ..PLAIN };

/// What a test does to a mirror's disk.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Faults {
    /// So many more changes are made, and then all fail.
    steps_left: Option<u32>,
    /// Whether they fail for a full disk, until the run makes room. Otherwise it is as if it had been killed.
    fills_up: bool,
    pub has_no_links: bool,
}

impl Faults {
    pub fn step(&mut self) -> Result<(), Error> {
        match &mut self.steps_left {
            Some(0) if self.fills_up => {
                Err(Error::at(Path::new(""))(io::ErrorKind::StorageFull.into()))
            }
            Some(0) => Err(Error::Closed),
            left => {
                *left = left.map(|it| it - 1);
                Ok(())
            }
        }
    }

    pub fn make_room(&mut self) {
        self.steps_left = self.steps_left.filter(|_| !self.fills_up);
    }
}

/// A collection called `maps`, and a folder for its mirror.
struct Archive {
    memory: Arc<Memory>,
    versions: Vec<CollectionVersion>,
    home: TempDir,
}

/// The files under `top`, by their keys.
fn files(top: &Path) -> Files {
    let all = if top.is_dir() { contents(top) } else { BTreeMap::new() };
    all.into_iter().filter_map(|(path, bytes)| Some((path.to_str()?.into(), bytes?))).collect()
}

fn is_within(path: &str, folder: &str) -> bool {
    Path::new(path).starts_with(folder)
}

/// The key that the rule of `README.txt` gives for a citation, or whether the lists say that the mirror lacks it.
fn cited(found: &Files, number: u64, path: &str) -> Result<String, bool> {
    let text = |name| String::from_utf8_lossy(found.get(name).map_or(&[], |it| it)).into_owned();
    let (versions, left_out) = (text("VERSIONS.csv"), text(LEFT_OUT));
    let (absent, stops): (Vec<_>, Vec<_>) =
        left_out.lines().partition(|it| it.starts_with("absent"));
    let numbers = versions.lines().filter_map(|line| line.split(',').nth(1)?.parse::<u64>().ok());
    let numbers = Vec::from_iter(numbers.filter(|it| *it >= number));
    if numbers.first() != Some(&number)
        || absent.iter().any(|it| it[11..] == format!("maps@{number}"))
    {
        return Err(true);
    }
    for top in numbers.iter().map(|it| format!("maps@{it}")).chain(["maps".into()]) {
        let key = format!("{top}/{path}");
        if found.contains_key(&key) {
            return Ok(key);
        } else if stops.iter().any(|line| is_within(&key, &line[11..])) {
            return Err(true);
        }
    }
    Err(false)
}

impl Archive {
    fn new() -> Self {
        Self { memory: Memory::new(1024), versions: Vec::new(), home: TempDir::new().unwrap() }
    }

    fn dir(&self) -> PathBuf {
        self.home.path().join("m")
    }

    fn shelf(&self) -> Files {
        files(&self.home.path().join("m.withdrawn"))
    }

    async fn save(&self, bytes: &[u8]) -> Link {
        self.memory.publisher().put_stream(bytes).await.unwrap()
    }

    /// Makes a version in which these paths have those links.
    async fn edit(&mut self, changes: impl IntoIterator<Item = (String, Option<Link>)>) {
        let mut edit = Edit::new(&self.memory.reader(), self.versions.last().map(|it| it.link()));
        for (path, link) in changes {
            edit.set(&path, link).await.unwrap();
        }
        self.versions.push(self.memory.publish("maps", self.versions.last(), &edit));
    }

    async fn put(&mut self, path: &str, text: &str) -> Link {
        let link = self.save(text.as_bytes()).await;
        self.edit([(path.to_owned(), Some(link.clone()))]).await;
        link
    }

    fn newest(&self) -> Subject {
        Subject::Collection(self.versions.last().unwrap().clone())
    }

    async fn run_with(
        &self,
        subject: Subject,
        faults: Faults,
        options: Options,
    ) -> (Result<Summary, Error>, Vec<Event>) {
        let (mirror, events) =
            (Mirror::open(&self.dir(), Hash([1; 32])).unwrap(), Mutex::new(vec![]));
        *mirror.0.disk.faults.lock().unwrap() = faults;
        let tell = |event| {
            if !matches!(event, Event::Advanced(_)) {
                events.lock().unwrap().push(event);
            }
        };
        let taken_down = self.memory.state().taken_down.clone();
        let summary =
            mirror.update((&self.memory.reader(), taken_down), &subject, options, &tell).await;
        (summary, events.into_inner().unwrap())
    }

    async fn run(&self, options: Options) -> (Summary, Vec<Event>) {
        let (summary, events) = self.run_with(self.newest(), Faults::default(), options).await;
        (summary.unwrap(), events)
    }

    /// The files of its tops, and its lists.
    fn found(&self) -> Files {
        let mut found = files(&self.dir());
        found.retain(|key, _| !key.starts_with(disk::NOTES));
        found
    }

    fn forget(&self) {
        fs::remove_file(self.dir().join(disk::NOTES).join("index")).ok();
    }

    /// Checks that the checksums are those of all its files, and gives them.
    fn summed(&self) -> Files {
        let mut found = self.found();
        let listed = String::from_utf8(found.remove("SHA256SUMS").unwrap()).unwrap();
        let sum = |bytes| data_encoding::HEXLOWER.encode(&Sha256::digest(bytes));
        let mut lines = Vec::from_iter(found.iter().map(|(key, it)| checksum_line(key, &sum(it))));
        let mut listed = Vec::from_iter(listed.lines());
        listed.sort_unstable();
        lines.sort_unstable();
        assert_eq!(listed, lines);
        found
    }
}

#[tokio::test]
async fn a_run_reads_only_what_has_changed() {
    let mut archive = Archive::new();
    let mut many = Vec::new();
    for number in 0..600 {
        let link = archive.save(format!("card {number}").as_bytes()).await;
        many.push((format!("box/{number:04}"), Some(link)));
    }
    archive.edit(many).await;
    for number in 0..70 {
        archive.put("log", &number.to_string()).await;
    }
    assert_eq!(archive.run(PLAIN).await.0.placed, 670);
    let reads = async |archive: &Archive| {
        archive.memory.state().reads = 0;
        let (summary, _) = archive.run(PLAIN).await;
        (summary.placed, archive.memory.state().reads)
    };
    assert_eq!(reads(&archive).await, (0, 0));
    let new = archive.put("box/0300", "corrected").await;
    let (placed, read) = reads(&archive).await;
    assert!(placed == 2 && read <= 20, "{placed}, {read}");
    archive.memory.state().taken_down.extend(new.top());
    assert_eq!((reads(&archive).await, archive.shelf().len()), ((0, 0), 1));
    archive.memory.state().taken_down.clear();
    assert_eq!((reads(&archive).await, archive.shelf().len()), ((1, 0), 0));

    // A folder that is renamed is not fetched again.
    let top = archive.versions.last().unwrap().link();
    let folder = archive.memory.reader().resolve(top, "box").await.unwrap();
    archive.edit([("box".into(), None), ("crate".into(), Some(folder))]).await;
    let (placed, read) = reads(&archive).await;
    assert!(placed == 1200 && read < 200, "{placed}, {read}");
    archive.summed();
}

#[tokio::test]
async fn verify_mends_rot_and_sets_aside_what_no_version_has() {
    let mut archive = Archive::new();
    for (path, text) in [("a/rots", "first"), ("a/rots", "second"), ("b/goes", "third")] {
        archive.put(path, text).await;
    }
    archive.run(PLAIN).await;
    let (dir, before) = (archive.dir(), archive.summed());
    fs::write(dir.join("maps@1/a/rots"), "fjrst").unwrap();
    fs::write(dir.join("maps/a/stray"), "the user's").unwrap();
    fs::remove_dir_all(dir.join("maps/b")).unwrap();
    let (summary, events) = archive.run(Options { erase_withdrawn: true, ..VERIFY }).await;
    assert_eq!((summary.placed, summary.missing, archive.summed()), (2, 0, before.clone()));
    assert_eq!(events.iter().filter(|it| matches!(it, Event::SetAside(..))).count(), 2);
    let kept = BTreeSet::from_iter(archive.shelf().into_values());
    assert_eq!(kept, ["fjrst".into(), "the user's".into()].into());

    fs::remove_dir_all(dir.join("maps")).unwrap();
    archive.run(PLAIN).await;
    assert_eq!(archive.summed(), before);
}

#[tokio::test]
async fn a_verify_that_loses_the_network_leaves_the_checksums_as_they_were() {
    let mut archive = Archive::new();
    archive.put("page", "first").await;
    archive.run(PLAIN).await;
    let before = archive.summed();
    archive.put("page", "second").await;
    let gone = archive.memory.reader().with_filter(|_| Err(Error::Closed));
    let subject = Subject::Collection(archive.versions[1].clone());
    let mirror = Mirror::open(&archive.dir(), Hash([1; 32])).unwrap();
    mirror.update((&gone, BTreeSet::new()), &subject, VERIFY, &|_| {}).await.unwrap_err();
    assert_eq!(archive.summed(), before);
}

#[cfg(unix)]
#[tokio::test]
async fn nothing_is_written_or_moved_through_a_symbolic_link() {
    let mut archive = Archive::new();
    archive.put("a/page", "first").await;
    archive.run(PLAIN).await;
    let elsewhere = archive.home.path().join("elsewhere");
    fs::rename(archive.dir().join("maps/a"), &elsewhere).unwrap();
    if std::os::unix::fs::symlink(&elsewhere, archive.dir().join("maps/a")).is_ok() {
        archive.put("a/page", "second").await;
        assert_eq!(archive.run(PLAIN).await.0.missing, 0);
        assert_eq!(files(&elsewhere), [("page".into(), "first".into())].into());
        assert_eq!(archive.summed()["maps/a/page"], b"second");
    }
}

#[tokio::test]
async fn a_mirror_does_not_follow_a_network_that_has_lost_versions() {
    let mut archive = Archive::new();
    let first = archive.put("a", "first").await;
    archive.put("b", "second").await;
    archive.run(PLAIN).await;
    archive.versions.pop();
    for text in ["another second", "third"] {
        assert_eq!(archive.run(PLAIN).await.0.missing, 1);
        archive.put("b", text).await;
    }
    archive.memory.state().taken_down.extend(first.top());
    let (summary, events) = archive.run(PLAIN).await;
    assert!(summary.missing == 1 && format!("{events:?}").contains("has version 2"), "{events:?}");
    assert_eq!(files(&archive.dir().join("maps")), [("b".into(), "second".into())].into());
}

#[tokio::test]
async fn of_names_that_a_disk_takes_for_one_the_second_is_missing_until_the_first_goes() {
    let mut archive = Archive::new();
    archive.put("box/page", "lower").await;
    archive.run(PLAIN).await;
    archive.put("Box/page", "upper").await;
    let clashes = u64::from(crate::get::ignores_case(archive.home.path()));
    for options in [PLAIN, VERIFY] {
        assert_eq!(archive.run(options).await.0.missing, clashes);
        assert_eq!(archive.summed()["maps/box/page"], b"lower");
    }
    archive.edit([("box".into(), None)]).await;
    // For a second, FUSE remembers that something has answered to the other name.
    for tries in 0.. {
        if archive.run(PLAIN).await.0.missing == 0 {
            break;
        }
        assert!(tries < 100 * clashes);
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    let found = archive.summed();
    assert_eq!([&found["maps/Box/page"], &found["maps@2/box/page"]], [b"upper", b"lower"]);
}

#[tokio::test]
async fn a_version_beyond_the_limit_is_missing_and_takes_nothing_away() {
    let mut archive = Archive::new();
    let page = archive.put("page", "first").await;
    archive.run(PLAIN).await;
    let vast = archive.memory.save_repetitive(&[15; 8]);
    let entries = [("page", page), ("vast", vast)]
        .map(|(name, link)| FolderEntry { name: name.into(), link });
    let link = archive.memory.save_folder(entries);
    archive.versions.push(archive.memory.save_version("maps", archive.versions.last(), &link));
    assert_eq!(archive.run(PLAIN).await.0.missing, 1);
    assert_eq!(archive.summed()["maps/page"], b"first");
}

#[tokio::test]
async fn a_link_that_leads_nowhere_fails_only_its_own_run() {
    let mut archive = Archive::new();
    let page = archive.put("page", "first").await;
    let elsewhere = Memory::new(1024).save_repetitive(&[3]);
    for (link, missing) in [(elsewhere, 1), (page.clone(), 0)] {
        let mirror = Mirror::open(&archive.dir(), Hash([1; 32])).unwrap();
        let (reader, subject) = (archive.memory.reader(), Subject::Link(link));
        let summary = mirror.update((&reader, BTreeSet::new()), &subject, PLAIN, &|_| {}).await;
        assert_eq!(summary.unwrap().missing, missing);
    }
    assert_eq!(archive.run(PLAIN).await.0.missing, 0);
    assert_eq!(archive.summed()[&page.to_string()], b"first");
}

#[tokio::test]
async fn all_that_a_thief_withdraws_keeps_its_path_and_returns_although_no_node_has_it() {
    let mut archive = Archive::new();
    let pages = [archive.put("box/page", "first").await, archive.put("box/page", "second").await];
    archive.run(PLAIN).await;
    let before = archive.summed();
    let all = Vec::from_iter(archive.memory.state().chunks.keys().copied());
    archive.memory.state().taken_down.extend(all);
    assert_eq!(archive.run(PLAIN).await.0.missing, 0);
    let shelved =
        archive.shelf().into_iter().map(|(path, it)| (path.split_once('/').unwrap().1.into(), it));
    let expected = [("maps/box/page", "second"), ("maps@1/box/page", "first")];
    assert_eq!(Files::from_iter(shelved), expected.map(|(key, it)| (key.into(), it.into())).into());

    archive.memory.state().taken_down.clear();
    archive.memory.state().unavailable.extend(pages.iter().flat_map(Link::top));
    assert_eq!(archive.run(PLAIN).await.0.missing, 0);
    assert_eq!(archive.summed(), before);
    assert!(contents(&archive.home.path().join("m.withdrawn")).is_empty());
}

#[tokio::test]
async fn a_file_that_is_moved_out_is_named_and_kept_although_the_mirror_has_its_bytes_elsewhere() {
    let mut archive = Archive::new();
    let shared = archive.save(b"shared").await;
    archive.edit(["box/scan", "open/same"].map(|path| (path.into(), Some(shared.clone())))).await;
    archive.run(PLAIN).await;
    let before = archive.summed();
    let folder = archive.memory.reader().resolve(archive.versions[0].link(), "box").await.unwrap();
    archive.memory.state().taken_down.extend(folder.top());
    fs::write(archive.dir().join("maps/open/the owner's"), "shared").unwrap();
    let (_, events) = archive.run(VERIFY).await;
    assert_eq!(events.iter().filter(|it| matches!(it, Event::SetAside(..))).count(), 2);
    let shelved = archive.shelf().into_keys().map(|it| it.split_once('/').unwrap().1.to_owned());
    let expected = ["maps/box/scan", "maps/open/the owner's"].map(String::from);
    assert_eq!(BTreeSet::from_iter(shelved), expected.into());

    archive.memory.state().taken_down.clear();
    archive.run(PLAIN).await;
    assert_eq!((archive.summed(), archive.shelf().len()), (before, 1));
}

#[test]
fn only_an_empty_or_marked_folder_opens_and_for_one_run_at_a_time() {
    let (home, network) = (TempDir::new().unwrap(), Hash([1; 32]));
    let refusal = |dir: &Path, network| Mirror::open(dir, network).err().unwrap().to_string();
    let (used, dir) = (home.path().join("used"), home.path().join("new/mirror"));
    fs::create_dir(&used).unwrap();
    fs::write(used.join("letter"), "mine").unwrap();
    assert!(refusal(&used, network).contains("not empty"));
    assert_eq!(contents(home.path()).len(), 2);

    let first = Mirror::open(&dir, network).unwrap();
    assert!(refusal(&dir, network).contains("another command"));
    drop(first);
    assert!(refusal(&dir, Hash([2; 32])).contains("another network"));
    fs::write(dir.join("notes"), "mine").unwrap();
    Mirror::open(&dir, network).unwrap();
}

#[tokio::test]
async fn a_run_on_a_rotted_index_is_right_or_says_what_to_delete_and_loses_nothing() {
    let mut refusals = 0;
    for seed in 0..40 {
        let (mut archive, mut dice) = (Archive::new(), fastrand::Rng::with_seed(seed));
        let mut wanted = Files::new();
        for number in 0..20 {
            let path = format!("box/{number:0100}");
            archive.put(&path, &path).await;
            wanted.insert(format!("maps/{path}"), path.into());
        }
        archive.put("log", "first").await;
        archive.run(PLAIN).await;
        archive.put("log", "second").await;
        wanted
            .extend([("maps@21/log".into(), "first".into()), ("maps/log".into(), "second".into())]);

        let index = archive.dir().join(disk::NOTES).join("index");
        let mut bytes = fs::read(&index).unwrap();
        let used = Vec::from_iter((0..bytes.len()).filter(|at| bytes[*at] != 0));
        let at = *dice.choice(&used).unwrap();
        let end = bytes.len().min(at + 20_000);
        match seed % 5 {
            0 => bytes[at] ^= 1 << dice.u8(..8),
            1 => bytes[at..end].fill(0),
            2 => dice.fill(&mut bytes[at..end]),
            3 => bytes.copy_within(at..end, 4096),
            _ => bytes.truncate([0, 100, at][dice.usize(..3)]),
        }
        fs::write(&index, bytes).unwrap();

        let (reader, newest) = (archive.memory.reader(), archive.versions[21].clone());
        let run = async {
            let (mirror, subject) =
                (Mirror::open(&archive.dir(), Hash([1; 32]))?, Subject::Collection(newest));
            mirror.update((&reader, BTreeSet::new()), &subject, VERIFY, &|_| {}).await
        };
        if let Err(cause) = run.await {
            let said = cause.to_string();
            assert!(said.contains("index") && said.contains("delete this file"), "{seed}: {said}");
            fs::remove_file(&index).unwrap();
            archive.run(PLAIN).await;
            refusals += 1;
        }
        let mut found = archive.summed();
        found.retain(|key, _| key.contains('/'));
        assert!(found == wanted && archive.shelf().is_empty(), "seed {seed}");
    }
    assert!(refusals >= 20, "only {refusals} seeds have hit a page in use");
}
