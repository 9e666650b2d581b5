//! A network's verified map on disk: a checksum, a format version and the map.
//!
//! The file is replaced atomically, so clients may share it. One that cannot be used is ignored,
//! and the client starts from its ticket instead.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use sectionstore_protocol::client::Saved;
use sectionstore_protocol::{Address, Network, codec};
use tracing::warn;

const VERSION: u8 = 5;

#[derive(Clone)]
pub(crate) struct MapFile {
    dir: PathBuf,
    path: PathBuf,
}

impl MapFile {
    pub fn new(dir: &Path, network: &Network) -> Self {
        Self { dir: dir.to_owned(), path: dir.join(format!("{}.map", network.id())) }
    }

    pub fn load(&self) -> Option<Saved> {
        let problem = match std::fs::read(&self.path).map(|bytes| decode(&bytes)) {
            Ok(Some(saved)) => return Some(saved),
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            Ok(None) => "it is damaged, or from another release".to_owned(),
            Err(error) => error.to_string(),
        };
        warn!("ignoring the saved map {:?}: {problem}", self.path);
        None
    }

    /// Failing costs the next run only time, so it is no more than a warning.
    pub fn save(&self, saved: &Saved) {
        if let Err(error) = self.replace(&codec::encode(&(VERSION, saved))) {
            warn!("cannot save the map as {:?}: {error}", self.path);
        }
    }

    fn replace(&self, body: &[u8]) -> io::Result<()> {
        std::fs::create_dir_all(&self.dir)?;
        let mut file = tempfile::NamedTempFile::new_in(&self.dir)?;
        file.write_all(&Address::of_chunk(body).0)?;
        file.write_all(body)?;
        file.as_file().sync_data()?;
        file.persist(&self.path)?;
        Ok(())
    }
}

fn decode(bytes: &[u8]) -> Option<Saved> {
    match bytes.split_first_chunk()? {
        (sum, body @ [VERSION, saved @ ..]) if *sum == Address::of_chunk(body).0 => {
            codec::decode(saved).ok()
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::client::Client;
    use sectionstore_protocol::testing::Cast;
    use sectionstore_protocol::{Params, Time};

    use super::*;

    #[test]
    fn a_map_is_loaded_only_if_no_byte_has_changed() {
        let (cast, dir) = (Cast::new(Params::default()), tempfile::tempdir().unwrap());
        let file = MapFile::new(&dir.path().join("maps"), &cast.network);
        assert!(file.load().is_none());

        let ticket = cast.ticket();
        let saved = Client::new(Time::default(), cast.network, &ticket, None, [0; 32]).saved();
        file.save(&saved);
        assert_eq!(codec::encode(&file.load().unwrap()), codec::encode(&saved));

        let bytes = std::fs::read(&file.path).unwrap();
        for at in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[at] ^= 1;
            assert!(decode(&damaged).is_none() && decode(&bytes[..at]).is_none());
        }
    }
}
