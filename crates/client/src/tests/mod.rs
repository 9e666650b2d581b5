//! Files and folders over chunks in memory.

mod attributes;
mod cover;
mod each_call;
mod edits;
mod files;
mod folders;
mod formats;
mod hostile;
mod mutants;
mod outages;
mod real_folders;
mod rescues;
mod spellings;
mod waits;

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures_util::TryStreamExt;

use crate::testing::Memory;
use crate::{Error, FileLink, Link};

/// The smallest chunk that a network can have.
const KIB: usize = 1024;
const MIB: usize = KIB * KIB;

fn random(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(len as u64).fill(&mut bytes);
    bytes
}

async fn save(memory: &Arc<Memory>, bytes: &[u8]) -> FileLink {
    match memory.publisher().put_stream(bytes).await.unwrap() {
        Link::File(file) => file,
        Link::Folder(_) => panic!("a stream is a file"),
    }
}

async fn read(memory: &Arc<Memory>, file: &FileLink, range: Range<u64>) -> Result<Vec<u8>, Error> {
    Ok(memory.reader().read(file, range).try_collect::<Vec<_>>().await?.concat())
}

/// Why a `get` has left out one path, and no other.
fn only_cause(got: &Result<(), Error>) -> &Error {
    match got {
        Err(Error::Incomplete(left_out)) if left_out.len() == 1 => &left_out[0].1,
        other => panic!("{other:?}"),
    }
}

/// Every path under `root`, with its bytes if it is a file.
pub(crate) fn contents(root: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(root).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        if entry.file_type().unwrap().is_dir() {
            found.extend(contents(&entry.path()).into_iter().map(|(p, b)| (name.join(p), b)));
        }
        found.insert(name, fs::read(entry.path()).ok());
    }
    found
}
