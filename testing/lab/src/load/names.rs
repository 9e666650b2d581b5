//! A third load, of named collections, through the commands that staff and readers use.
//!
//! Publishers race to put, move, remove and restore a few folders, and some are killed on the way.
//! Readers fetch whole collections with `get`, and single files through the gateway. In the end every
//! version is fetched, also those whose publishers never heard of them.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream};
use sectionstore_checker::content;
use sectionstore_checker::record::names::{Change, Changed, End, Fetched, Files, Found};
use sectionstore_checker::record::{Acknowledgment, Event, Millis, Span, Written, now};
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};
use walkdir::WalkDir;

use crate::kit::Kit;
use crate::load::recorded::{RecordedLoad, TRIES};
use crate::lock;
use crate::observer::Observer;
use crate::process::{Child, output};
use crate::recorder::Recorder;

/// Enough that some lie in sections that split or merge.
const NAMES: [&str; 3] = ["census", "letters", "maps"];
/// Few, so that publishers often want the same one.
const FOLDERS: u8 = 6;
/// The paths that a folder may have.
const FILES: [&str; 3] = ["a", "b", "inner/c"];
/// Commands that are due beyond this many are not started.
const COMMANDS_AT_ONCE: usize = 32;
const SWEPT_AT_ONCE: usize = 6;
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// Reads through the gateway for each command. They cost no process.
const READS_PER_COMMAND: u32 = 5;
/// Longer than a command's own time limits.
const PATIENCE: Duration = Duration::from_secs(150);
/// A `put` takes about half of this on a calm network, so a kill may meet any of its steps.
const KILLED_WITHIN_MS: u64 = 400;

pub struct Names {
    binary: PathBuf,
    /// With a grant for each name.
    home: TempDir,
    load: Arc<RecordedLoad>,
    observer: Observer,
    recorder: Recorder,
    /// The latest version of each name that a publisher has printed.
    printed: Mutex<[u64; NAMES.len()]>,
    commands: Semaphore,
}

impl Names {
    pub fn new(
        binary: &Path,
        kit: &Kit,
        load: Arc<RecordedLoad>,
        observer: Observer,
        recorder: Recorder,
    ) -> Result<Arc<Self>> {
        let (binary, home) = (fs::canonicalize(binary)?, TempDir::new()?);
        for name in NAMES {
            let mut steward = Command::new(&binary);
            steward.current_dir(&kit.dir).args(["steward", "grant", "--name", name]);
            fs::write(home.path().join(name), output(&mut steward)?)?;
        }
        let (printed, commands) = (Mutex::default(), Semaphore::new(COMMANDS_AT_ONCE));
        Ok(Arc::new(Self { binary, home, load, observer, recorder, printed, commands }))
    }

    /// Starts `rate` commands a second `until` then, and waits for them.
    pub async fn run(self: Arc<Self>, rate: u32, until: Millis, mut rng: fastrand::Rng) {
        let mut ticks = interval(Duration::from_secs(1) / rate / READS_PER_COMMAND);
        let mut under_way = JoinSet::new();
        for tick in (0..).take_while(|_| now() < until) {
            let (this, mut rng, at) = (self.clone(), rng.fork(), rng.usize(..NAMES.len()));
            let number = rng.u64(1..=lock(&self.printed)[at] + 1);
            let number = Some(number).filter(|_| rng.u8(..4) == 0);
            under_way.spawn(async move {
                if tick % READS_PER_COMMAND > 0 {
                    let path = format!("{}/{}", folder(&mut rng), FILES[rng.usize(..FILES.len())]);
                    return this.read(NAMES[at], number, path).await;
                }
                let Ok(_turn) = this.commands.try_acquire_many(2) else { return };
                // Commands come in pairs, or there would seldom be a race.
                let mut other = rng.fork();
                match rng.u8(..3) {
                    0 => drop(this.get(NAMES[at], number, false).await),
                    _ => drop(tokio::join!(this.change(at, &mut rng), this.change(at, &mut other))),
                }
            });
            ticks.tick().await;
        }
        under_way.join_all().await;
    }

    /// Makes one more version of each name. No version that is still on its way can be decided after
    /// that one, and then all are fetched.
    pub async fn sweep(&self, rng: &mut fastrand::Rng) {
        for (at, name) in NAMES.into_iter().enumerate() {
            for tries in 1..=TRIES {
                if self.put(at, rng, PATIENCE, tries == TRIES).await {
                    break;
                }
            }
            let get = async |number| {
                for tries in 1..=TRIES {
                    if self.get(name, Some(number), tries == TRIES).await {
                        break;
                    }
                }
            };
            let newest = lock(&self.printed)[at];
            stream::iter(1..=newest).for_each_concurrent(SWEPT_AT_ONCE, get).await;
        }
    }

    async fn change(&self, at: usize, rng: &mut fastrand::Rng) -> bool {
        let (name, path, to) = (NAMES[at], folder(rng), folder(rng));
        let number = rng.u64(1..=lock(&self.printed)[at].max(1));
        let (line, change) = match rng.u8(..10) {
            0 => (format!("rm {name}/{path}"), Change::Remove { path }),
            1 => (format!("mv {name}/{path} {name}/{to}"), Change::Move { from: path, to }),
            2 => (format!("restore {name}@{number}"), Change::Restore { number }),
            3..5 => {
                let limit = Duration::from_millis(rng.u64(..KILLED_WITHIN_MS));
                return self.put(at, rng, limit, false).await;
            }
            _ => return self.put(at, rng, PATIENCE, false).await,
        };
        self.publish(at, &line, change, PATIENCE, false).await
    }

    /// A version says that each of its files' chunks is saved, so those are held to promises 1 and 5.
    async fn put(&self, at: usize, rng: &mut fastrand::Rng, limit: Duration, due: bool) -> bool {
        let (path, start) = (folder(rng), now());
        let seeds =
            Vec::from_iter((0..rng.usize(1..=FILES.len())).map(|_| self.load.new_seed(rng)));
        let write = || {
            let dir = TempDir::new_in(self.home.path())?;
            for (file, seed) in FILES.iter().zip(&seeds) {
                let file = dir.path().join(file);
                fs::create_dir_all(file.parent().context("it is in the folder")?)?;
                fs::write(file, content::bytes(*seed))?;
            }
            anyhow::Ok(dir)
        };
        let Some(dir) = self.own(write()) else { return false };
        let line = format!("put {} --into {}/{path}", own_name(&dir).display(), NAMES[at]);
        let files = FILES
            .iter()
            .zip(&seeds)
            .map(|(file, seed)| (file.to_string(), content::address(*seed)));
        let change = Change::Put { path, files: files.collect() };
        let is_saved = self.publish(at, &line, change, limit, due).await;
        for seed in seeds.into_iter().filter(|_| is_saved) {
            let (span, outcome) = (Span::since(start), Ok(Acknowledgment::Link));
            self.recorder.add(Event::Write(Written { seed, span, due: false, outcome }));
        }
        is_saved
    }

    async fn publish(
        &self,
        at: usize,
        line: &str,
        change: Change,
        limit: Duration,
        due: bool,
    ) -> bool {
        let (name, start) = (NAMES[at], now());
        let line = format!("{line} --grant {name} --yes --patience 20 --no-wait");
        let (result, said) = self.command(&line, limit).await;
        let refusals = ["not published:", "not found", "exists already", "into itself"];
        let end = match result {
            Ok(json) => End::Printed {
                number: json["version"].as_u64().unwrap_or_default(),
                link: json["link"].as_str().unwrap_or_default().to_owned(),
                is_new: !json["changes"].is_null(),
            },
            Err(error) if refusals.iter().any(|words| error.contains(words)) => End::Refused(error),
            Err(error) => End::Unknown(error),
        };
        let number = if let End::Printed { number, .. } = end { number } else { 0 };
        let (span, races_lost) = (Span::since(start), said.matches("was first").count());
        self.recorder.add(Event::Changed(Changed {
            name: name.into(),
            change,
            span,
            due,
            races_lost,
            end,
        }));
        let printed = &mut lock(&self.printed)[at];
        *printed = number.max(*printed);
        number > 0
    }

    /// Says whether the collection came.
    async fn get(&self, name: &str, number: Option<u64>, due: bool) -> bool {
        let Some(dir) = self.own(TempDir::new_in(self.home.path()).map_err(Into::into)) else {
            return false;
        };
        let (line, start) =
            (format!("get {} -o {}", root(name, number), own_name(&dir).display()), now());
        let result = self.command(&line, PATIENCE).await.0;
        let span = Span::since(start);
        let found = match result {
            Ok(json) => {
                let Some(files) = self.own(files(dir.path())) else { return false };
                Found::Files { number: json["version"].as_u64().unwrap_or_default(), files }
            }
            Err(error) if error.starts_with("not found") => Found::NotFound,
            Err(error) => Found::Error(error),
        };
        let has_come = matches!(found, Found::Files { .. });
        self.recorder.add(Event::Fetched(Fetched {
            name: name.into(),
            number,
            path: None,
            span,
            due,
            found,
        }));
        has_come
    }

    async fn read(&self, name: &str, number: Option<u64>, path: String) {
        let (url, start) = (format!("/c/{}/{path}", root(name, number)), now());
        let read = async {
            let (status, location, body) = self.load.gateway().fetch(&url).await?;
            let numbered =
                location.as_ref().and_then(|url| url.split(['@', '/']).nth(3)?.parse().ok());
            Ok(match (status, numbered.or(number)) {
                (200, Some(number)) => {
                    Found::Files { number, files: [(path.clone(), content::hash(&body))].into() }
                }
                (307, Some(number)) => Found::Redirect { number },
                (404, _) => Found::NotFound,
                _ => bail!("{status}"),
            })
        };
        let found = read.await.unwrap_or_else(|error| Found::Error(format!("{error:#}")));
        let (name, path, span) = (name.into(), Some(path), Span::since(start));
        self.recorder.add(Event::Fetched(Fetched { name, number, path, span, due: false, found }));
    }

    /// Gives the command's result or its error, and all that it has said. It is killed after `limit`.
    async fn command(&self, line: &str, limit: Duration) -> (Result<Value, String>, String) {
        let run = async {
            let [out, err] =
                [NamedTempFile::new_in(&self.home)?, NamedTempFile::new_in(&self.home)?];
            let mut command = Command::new(&self.binary);
            command.current_dir(&self.home).args(line.split(' ')).args([
                "--json",
                "--map-dir",
                "map",
            ]);
            command.args(["--ticket", &self.observer.ticket().to_string()]).stdin(Stdio::null());
            let mut child = Child::spawn(command.stdout(out.reopen()?).stderr(err.reopen()?))?;
            let deadline = Instant::now() + limit;
            while child.0.try_wait()?.is_none() && Instant::now() < deadline {
                sleep(LOOK_EVERY).await;
            }
            anyhow::Ok((child.0.try_wait()?, fs::read(out)?, fs::read_to_string(err)?))
        };
        let Some((Some(status), printed, said)) = self.own(run.await) else {
            return (Err("killed".into()), String::new());
        };
        if !matches!(status.code(), Some(0 | 1)) {
            self.recorder.add(Event::Crashed { who: line.into(), at: now(), how: said.clone() });
        }
        let error =
            said.lines().last().unwrap_or_default().trim_start_matches("error: ").to_owned();
        let json = serde_json::from_slice(&printed).ok().filter(|_| status.success());
        (json.ok_or(error), said)
    }

    /// A failure of the lab's own is a hole in the record.
    fn own<T>(&self, result: Result<T>) -> Option<T> {
        let crashed = |error: anyhow::Error| {
            let (who, how) = ("the load of names".into(), format!("{error:#}"));
            self.recorder.add(Event::Crashed { who, at: now(), how });
        };
        result.map_err(crashed).ok()
    }
}

fn folder(rng: &mut fastrand::Rng) -> String {
    format!("box{}", rng.u8(..FOLDERS))
}

fn root(name: &str, number: Option<u64>) -> String {
    number.map_or(name.into(), |number| format!("{name}@{number}"))
}

fn own_name(dir: &TempDir) -> &OsStr {
    dir.path().file_name().expect("a temporary folder has a name")
}

fn files(dir: &Path) -> Result<Files> {
    let mut files = Files::new();
    for entry in WalkDir::new(dir) {
        let entry = entry?;
        if entry.file_type().is_file() {
            let path = entry.path().strip_prefix(dir)?.to_string_lossy().into_owned();
            files.insert(path, content::hash(&fs::read(entry.path())?));
        }
    }
    Ok(files)
}
