//! What is remembered of a volume's files, so that a second run reads only those that have changed.
//!
//! A copy can keep a file's size and time of modification, so those prove nothing. The time of change, which no tool
//! can set, does. Windows and exFAT have none, and there every file is read in every run. All this is kept in the
//! user's cache, and losing it costs only time.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Seek};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::Facts;

/// exFAT's times are multiples of this, and it gives the time of modification for that of change.
const COARSE_NANOS: i64 = 10_000_000;
/// A file that has changed so lately may change again within one tick of its disk's clock.
const SETTLING_NANOS: i128 = 50_000_000;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Stamp {
    bytes: u64,
    modified: Option<SystemTime>,
    changed: Option<(i64, i64)>,
    number: Option<u64>,
}

impl Stamp {
    fn of(path: &Path, file: &Metadata) -> Self {
        Self {
            bytes: file.len(),
            modified: file.modified().ok().filter(|it| *it >= UNIX_EPOCH),
            changed: sectionstore_os::changed(file),
            number: sectionstore_os::number(path, file).ok().flatten(),
        }
    }

    /// Whether any later change will give another.
    fn is_proof(&self) -> bool {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i128;
        self.changed.is_some_and(|(seconds, nanos)| {
            nanos % COARSE_NANOS != 0
                && i128::from(seconds) * 1_000_000_000 + i128::from(nanos) + SETTLING_NANOS < now
        })
    }
}

#[derive(Clone)]
struct Examined {
    stamp: Stamp,
    facts: Facts,
    is_lasting: bool,
}

pub struct Stamps {
    root: PathBuf,
    file: Option<PathBuf>,
    earlier: HashMap<String, (Stamp, Facts)>,
    /// A slot is locked while its file is read, as all pages of a PDF ask for it at once.
    now: Mutex<HashMap<String, Arc<Mutex<Option<Examined>>>>>,
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the program")
}

fn hash(file: &File) -> io::Result<String> {
    Ok(blake3::Hasher::new().update_reader(file)?.finalize().to_string())
}

impl Stamps {
    pub fn load(root: &Path, cache: Option<&Path>) -> Self {
        let name = crate::hash(root.components().as_path().as_os_str().as_encoded_bytes());
        let file = cache.map(|it| it.join(name));
        let earlier = file.as_ref().and_then(|it| serde_json::from_slice(&fs::read(it).ok()?).ok());
        Self {
            root: root.into(),
            file,
            earlier: earlier.unwrap_or_default(),
            now: Mutex::default(),
        }
    }

    pub fn save(&self) {
        let lasting = locked(&self.now)
            .drain()
            .filter_map(|(path, slot)| {
                let it = locked(&slot).take().filter(|it| it.is_lasting)?;
                Some((path, (it.stamp, it.facts)))
            })
            .collect::<HashMap<_, _>>();
        if let Some(file) = self.file.as_ref().filter(|_| lasting != self.earlier)
            && let Ok(bytes) = serde_json::to_vec(&lasting)
        {
            sectionstore_os::create_private_dir(sectionstore_os::folder_of(file))
                .and_then(|()| fs::write(file, bytes))
                .ok();
        }
    }

    fn stamp(&self, path: &str) -> io::Result<Stamp> {
        let path = self.root.join(path);
        Ok(Stamp::of(&path, &fs::metadata(&path)?))
    }

    fn remembered(&self, path: &str, stamp: Stamp) -> Option<Facts> {
        self.earlier.get(path).filter(|it| it.0 == stamp).map(|it| it.1.clone())
    }

    pub fn hash(&self, path: &str) -> io::Result<String> {
        let known = self.remembered(path, self.stamp(path)?);
        known.map_or_else(|| hash(&File::open(self.root.join(path))?), |it| Ok(it.hash))
    }

    /// `probe` gets the file and its hash, unless its facts are known.
    pub fn examine(
        &self,
        path: &str,
        probe: impl FnOnce(File, String) -> io::Result<Facts>,
    ) -> io::Result<Facts> {
        let slot = locked(&self.now).entry(path.into()).or_default().clone();
        let (mut slot, stamp) = (locked(&slot), self.stamp(path)?);
        if let Some(known) =
            slot.as_ref().filter(|it| it.stamp == stamp && !crate::rows::is_output(path))
        {
            return Ok(known.facts.clone());
        }
        let is_proof = stamp.is_proof();
        let facts = match self.remembered(path, stamp) {
            Some(facts) => facts,
            None => {
                let mut file = File::open(self.root.join(path))?;
                let hash = hash(&file)?;
                file.rewind()?;
                probe(file, hash)?
            }
        };
        // What could not be read may be readable once a program is installed.
        *slot = Some(Examined {
            stamp,
            facts: facts.clone(),
            is_lasting: is_proof && facts.pages.is_ok(),
        });
        Ok(facts)
    }

    pub fn is_as_examined(&self, path: &str) -> bool {
        let slot = locked(&self.now).get(path).cloned().unwrap_or_default();
        let examined = locked(&slot).as_ref().map(|it| it.stamp);
        examined.is_some() && examined == self.stamp(path).ok()
    }
}
