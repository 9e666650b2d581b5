//! The chunks that each line covers, kept on disk for the next run.
//!
//! Finding them again takes a walk of all manifests, and some may be unavailable by then. Meanwhile
//! nothing but the collection could be served.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use sectionstore_client::Link;
use sectionstore_client::cover::{TakedownLine, Target};
use sectionstore_protocol::{Address, codec};
use tracing::error;

use super::Walked;
use super::follow::place;
use super::linked::Sightings;

type SavedLine = (Link, String, Vec<Address>, Vec<Address>);
type Saved = (Vec<SavedLine>, Walked, Option<Link>);

/// Gives the lines, how far each has been followed, and the collection that has spared some of their
/// chunks. There are no lines if the file cannot be used.
pub fn load(file: &Path) -> (Vec<TakedownLine>, Walked, Option<Link>) {
    let decode = |bytes: Vec<u8>| codec::decode::<Saved>(&bytes).map_err(io::Error::other);
    let (lines, walked, sparing) = std::fs::read(file).and_then(decode).unwrap_or_else(|cause| {
        if cause.kind() != ErrorKind::NotFound {
            error!("cannot read what the deny list has covered from {file:?}: {cause}");
        }
        Saved::default()
    });
    let targets = std::fs::read(file.with_extension("targets")).unwrap_or_default();
    let mut targets: HashMap<String, Link> = codec::decode(&targets).unwrap_or_default();
    let line = |(root, path, known, known_spared)| {
        let mut line = TakedownLine { known, known_spared, ..TakedownLine::new(root, path) };
        if let Some(link) = targets.remove(&place(&line).url()) {
            line.target = Target::Found(link);
        }
        line
    };
    (lines.into_iter().map(line).collect(), walked, sparing)
}

pub async fn save(
    file: PathBuf,
    lines: &[TakedownLine],
    walked: &Walked,
    sparing: Option<&Link>,
) -> io::Result<()> {
    // Once a folder on its way is withdrawn, a line cannot be resolved again.
    let targets = lines.iter().filter_map(|line| match &line.target {
        Target::Found(link) => Some((place(line).url(), link)),
        Target::Unknown | Target::Absent => None,
    });
    let targets = codec::encode(&targets.collect::<HashMap<_, _>>());
    replace(file.with_extension("targets"), targets).await?;
    let lines = Vec::from_iter(
        lines.iter().map(|line| (&line.root, &line.path, &line.known, &line.known_spared)),
    );
    replace(file, codec::encode(&(lines, walked, sparing))).await
}

/// The list's [unended](super::list::ParsedList::unended) comments, which are kept beside `file`.
pub async fn load_unended(file: &Path) -> Vec<String> {
    let bytes = tokio::fs::read(file.with_extension("unended")).await.unwrap_or_default();
    codec::decode(&bytes).unwrap_or_default()
}

pub async fn save_unended(file: &Path, comments: &[String]) -> io::Result<()> {
    replace(file.with_extension("unended"), codec::encode(&comments)).await
}

/// They are kept beside `file`, and are found again if they are lost.
pub fn load_sightings(file: &Path) -> Sightings {
    let bytes = std::fs::read(file.with_extension("folders")).unwrap_or_default();
    codec::decode(&bytes).unwrap_or_default()
}

pub async fn save_sightings(file: &Path, sightings: &Sightings) -> io::Result<()> {
    replace(file.with_extension("folders"), codec::encode(sightings)).await
}

async fn replace(file: PathBuf, bytes: Vec<u8>) -> io::Result<()> {
    let replace = move || {
        let dir = file.parent().unwrap_or(Path::new("."));
        std::fs::create_dir_all(dir)?;
        let mut draft = tempfile::NamedTempFile::new_in(dir)?;
        draft.write_all(&bytes)?;
        draft.as_file().sync_data()?;
        draft.persist(&file)?;
        sectionstore_os::sync_parent(&file)
    };
    tokio::task::spawn_blocking(replace).await.expect("writing does not panic")
}
