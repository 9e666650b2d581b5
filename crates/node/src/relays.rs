//! The file `relays`: the latest list that the node has seen, as its invite's may be years old.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use sectionstore_protocol::relays::Relays;
use tracing::warn;

const FILE: &str = "relays";

pub fn load(dir: &Path) -> Option<Relays> {
    let loaded = match fs::read_to_string(dir.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return None,
        text => text.and_then(|text| text.parse().map_err(io::Error::other)),
    };
    loaded.inspect_err(|error| warn!("ignoring the saved list of relays: {error}")).ok()
}

pub fn save(dir: &Path, relays: &Relays) -> io::Result<()> {
    let temporary = dir.join("tmp").join(FILE);
    let mut file = File::create(&temporary)?;
    writeln!(file, "{relays}")?;
    file.sync_all()?;
    fs::rename(temporary, dir.join(FILE))
}
