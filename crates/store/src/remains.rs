//! A node's folder of any release, read without a lock, a key or any change to it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use redb::backends::InMemoryBackend;
use redb::{Database, ReadTransaction, ReadableDatabase, ReadableTable, StorageBackend};
use sectionstore_protocol::disk::Identity;
use sectionstore_protocol::history::{
    Ancestry, Certificate, Certified, Departure, Generation, Member, Outcome, Refounding, Section,
    SignedConsent, Term,
};
use sectionstore_protocol::map::{Correction, Map};
use sectionstore_protocol::names::Head;
use sectionstore_protocol::{Address, Hash, Name, Network, Notices, Signature, Stamp, codec};
use serde::de::DeserializeOwned;

use crate::format::{self, Format};
use crate::journal::{self, LATEST, OLD_STEPS, STEPS};
use crate::{StoreError, chunk_file, takedowns};

/// The length of a stamp in a chunk's file, since 0.3.0's first builds and in 0.2.0.
const STAMP_BYTES: [usize; 2] = [chunk_file::STAMP_BYTES, 160];
/// Where chunks' files lie, and how their names end. A copy that was set aside may have sound bytes.
const PLACES: [(&str, &str); 2] = [("chunks", ""), ("damaged", crate::chunks::BAD)];

/// What is left of a node.
#[derive(Clone, Debug)]
pub struct Remains {
    dir: PathBuf,
    /// None if the file that says so is lost or damaged.
    format: Option<Format>,
}

/// What a node's journal says of the archive. 0.2.0 had neither names nor takedowns.
#[derive(Debug, Default)]
pub struct Recollection {
    /// The node's network.
    pub network: Option<Network>,
    /// The names of its section, as last decided there.
    pub names: BTreeMap<Name, Head>,
    /// That section, if certificates lead to it from the genesis or from a signed checkpoint. If not, its
    /// volunteer may have made the names up.
    pub proved: Option<Section>,
    /// With the lists of what is taken down.
    pub notices: Notices,
}

/// A section as the builds before 0.3.0 stored it under the same format number, up to its names.
type EarlySection = (Option<EarlyCertified>, EarlyState);
type EarlyCertified = (EarlyHeader, Certificate, Option<(Vec<SignedConsent>, Signature)>);
type EarlyHeader = (Term, Generation, Hash, Hash, Vec<Outcome>, Option<Refounding>);
type EarlyState = (EarlyPlace, EarlyMembers, BTreeMap<Name, Head>);
type EarlyPlace = (Generation, u32, Term, Vec<Hash>, Ancestry);
type EarlyMembers = (
    BTreeMap<Address, Member>,
    BTreeSet<Departure>,
    BTreeMap<Address, Generation>,
    BTreeSet<Address>,
);

impl Remains {
    /// Fails unless `dir` has a node's chunks or its journal.
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        if fs::metadata(dir).map_err(StoreError::at(dir))?.is_dir() {
            fs::read_dir(dir).map_err(StoreError::at(dir))?;
        }
        if !dir.join("chunks").is_dir() && !dir.join(journal::FILE).is_file() {
            // A disk that fails is not passed over as something else.
            if dir.is_dir() {
                dir.join("chunks").try_exists().map_err(StoreError::at(dir))?;
            }
            return Err(StoreError::NoRemains(dir.into()));
        }
        match Format::parse(dir) {
            Err(newer @ StoreError::Newer(_)) => Err(newer),
            format => Ok(Self { dir: dir.into(), format: format.ok().flatten() }),
        }
    }

    /// As it was given.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The id of its network, if it still says so.
    pub fn network(&self) -> Option<Hash> {
        self.format.map(|format| format.network)
    }

    /// Each file that is named as a chunk, with about that chunk's length. Nothing is verified.
    pub fn list(&self) -> impl Iterator<Item = Result<(Address, u32), StoreError>> {
        PLACES.into_iter().flat_map(move |(place, suffix)| {
            let dir = self.dir.join(place);
            let (entries, failure) = match fs::read_dir(&dir) {
                Ok(entries) => (Some(entries), None),
                Err(error) => (None, (error.kind() != io::ErrorKind::NotFound).then_some(error)),
            };
            let entries = entries.into_iter().flatten().chain(failure.map(Err));
            entries.filter_map(move |entry| {
                let found = entry.map_err(StoreError::at(&dir)).map(|entry| {
                    let address = entry.file_name().to_str()?.strip_suffix(suffix)?.parse().ok()?;
                    let file_len = entry.metadata().map_or(0, |file| file.len());
                    let len = |stamp| chunk_file::chunk_len_with(stamp, file_len);
                    Some((address, STAMP_BYTES.into_iter().find_map(len).unwrap_or(0)))
                });
                found.transpose()
            })
        })
    }

    /// Whether it has a file for that chunk, sound or not.
    pub fn has(&self, address: Address) -> bool {
        self.paths(address).any(|path| path.exists())
    }

    /// The chunk's verified bytes, and the stamp that lies with them, which is not verified.
    pub fn read(&self, address: Address) -> Option<(Vec<u8>, Option<Stamp>)> {
        self.paths(address).find_map(|path| {
            // A damaged file may claim any length.
            fs::metadata(&path).ok().filter(|it| it.is_file() && it.len() <= MAX_FILE_BYTES)?;
            let mut file = fs::read(path).ok()?;
            let len = |stamp| chunk_file::chunk_len_with(stamp, file.len() as u64);
            let mut lens = STAMP_BYTES.into_iter().filter_map(len).map(|len| len as usize);
            let len = lens.find(|len| Address::of_chunk(&file[..*len]) == address)?;
            let stamp = chunk_file::unchecked_stamp(&file[len..]).ok();
            file.truncate(len);
            Some((file, stamp))
        })
    }

    fn paths(&self, address: Address) -> impl Iterator<Item = PathBuf> {
        let path = move |(place, suffix)| self.dir.join(place).join(format!("{address}{suffix}"));
        PLACES.into_iter().map(path)
    }

    /// Reads the journal.
    pub fn recollect(&self) -> Result<Recollection, StoreError> {
        if self.format.is_some_and(|format| format.version < format::FIRST) {
            return Ok(Recollection::default());
        }
        let ([identity, head, notices], steps) = with_copy(&self.dir, |read| {
            // Those of an early build do not decode.
            let steps = [OLD_STEPS, STEPS].map(|log| journal::log(read, log).unwrap_or_default());
            Ok((values(read, ["identity", "head", "notices"])?, steps.concat()))
        })?;
        let unfamiliar =
            || StoreError::Unfamiliar(self.dir.join(journal::FILE), codec::Malformed.to_string());
        let names = |head: &[u8]| match codec::decode::<Section>(head) {
            Ok(section) => Some(section.names.clone()),
            Err(_) => start_of::<EarlySection>(head).map(|(_, (.., names))| names),
        };
        let identity = identity.and_then(|bytes| codec::decode::<Identity>(&bytes).ok());
        let network = Network::new(identity.ok_or_else(unfamiliar)?.invite.ticket.genesis).ok();
        let notices = (notices.map_or(Ok(Notices::default()), |bytes| codec::decode(&bytes)))
            .map_err(|_| unfamiliar())?;
        let section = head.as_ref().and_then(|head| codec::decode::<Section>(head).ok());
        let proved = section.filter(|section| {
            network.as_ref().is_some_and(|network| is_proved(network, &notices, steps, section))
        });
        let names = head.map_or(Some(BTreeMap::new()), |it| names(&it)).ok_or_else(unfamiliar)?;
        Ok(Recollection { network, names, proved, notices })
    }

    /// The notices that lie beside the chunks. A node of 0.6.0 or later has them once anything is taken down.
    pub fn takedowns(&self) -> Option<Recollection> {
        let (network, notices) = takedowns::read(&self.dir)?;
        Some(Recollection { network: Some(network), notices, ..<_>::default() })
    }
}

/// Whether `steps` lead to `section` from the checkpoint in `notices`, or else from the genesis.
fn is_proved(
    network: &Network,
    notices: &Notices,
    mut steps: Vec<Arc<Certified>>,
    section: &Section,
) -> bool {
    steps.sort_by_key(|step| step.header.generation);
    [Notices::newest(network, [notices]), Notices::default()].iter().any(|notices| {
        let mut map = Map::new(network);
        map.handle_notices(notices);
        let steps = steps.iter().map(|step| (vec![step.clone()], None));
        for (steps, section) in steps.chain([(Vec::new(), Some(section.clone()))]) {
            // A journal also has steps from before the checkpoint, and of other sections.
            map.correct(network, &Correction { steps, section, contacts: Vec::new() }).ok();
        }
        map.section(&section.prefix().first()) == Some(section)
    })
}

/// Twice the largest chunk that a network can have.
const MAX_FILE_BYTES: u64 = 2 * 1024 * sectionstore_protocol::Params::MAX_CHUNK_KIB as u64;

/// Whether a build before 0.3.0 has written the journal in `dir`. Its folders say format 4 too.
pub(crate) fn is_early(dir: &Path) -> bool {
    let Ok([Some(head)]) = peek(dir, ["head"]) else { return false };
    codec::decode::<Section>(&head).is_err() && start_of::<EarlySection>(&head).is_some()
}

/// The journal's values under those names.
fn peek<const N: usize>(dir: &Path, names: [&str; N]) -> Result<[Option<Vec<u8>>; N], StoreError> {
    with_copy(dir, |read| values(read, names))
}

fn values<const N: usize>(
    read: &ReadTransaction,
    names: [&str; N],
) -> Result<[Option<Vec<u8>>; N], redb::Error> {
    let (table, mut values) = (read.open_table(LATEST)?, [const { None }; N]);
    for (value, name) in values.iter_mut().zip(names) {
        *value = table.get(name)?.map(|stored| stored.value().to_vec());
    }
    Ok(values)
}

/// Opens the journal as a copy in memory, as opening it may repair it.
fn with_copy<T>(
    dir: &Path,
    look: impl FnOnce(&ReadTransaction) -> Result<T, redb::Error>,
) -> Result<T, StoreError> {
    let path = dir.join(journal::FILE);
    let read = || {
        let (bytes, copy) = (fs::read(&path)?, InMemoryBackend::new());
        if bytes.is_empty() {
            return Err(redb::Error::Corrupted("it is empty".into()));
        }
        copy.set_len(bytes.len() as u64)
            .and_then(|()| copy.write(0, &bytes))
            .expect("it is memory");
        drop(bytes);
        let database: Database = journal::builder().create_with_backend(copy)?;
        look(&database.begin_read()?)
    };
    read().map_err(journal::explain(&path))
}

fn start_of<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().map(|(value, _)| value)
}

#[test]
fn mutants_of_each_releases_files_give_what_was_stored_or_nothing() {
    use sectionstore_fixtures::{mutate, path};

    for release in ["53fe7d7", "9196d54", "bbedf5e5", "b6394a00"] {
        let (dir, mut tar) = (tempfile::tempdir().unwrap(), std::process::Command::new("tar"));
        tar.arg("xf").arg(path(&format!("rescue-{release}.tar.gz"))).current_dir(&dir);
        assert!(tar.status().unwrap().success());
        let dir = dir.path().join("node");
        let damage = |file: PathBuf, count, check: &dyn Fn() -> bool| {
            let sound = fs::read(&file).unwrap();
            mutate(&[&sound], count, |bytes| fs::write(&file, bytes).map(|()| check()).unwrap());
            fs::write(file, sound).unwrap();
        };
        let remains = Remains::open(&dir).unwrap();
        damage(dir.join("format"), 100, &|| Remains::open(&dir).is_ok());
        let (chunk, _) = remains.list().flatten().max_by_key(|&(chunk, len)| (len, chunk)).unwrap();
        let (bytes, names) = (remains.read(chunk).unwrap().0, remains.recollect().unwrap().names);
        damage(remains.paths(chunk).next().unwrap(), 200, &|| {
            remains.read(chunk).inspect(|read| assert!(read.0 == bytes)).is_some()
        });
        damage(dir.join(journal::FILE), 100, &|| {
            remains.recollect().is_ok_and(|it| it.names == names)
        });
        // The database's checksums keep damage from the decoders, so they get their own.
        if let (false, Ok([Some(head)])) = (names.is_empty(), peek(&dir, ["head"])) {
            mutate(&[head], 2000, |head| {
                codec::decode::<Section>(head).is_ok() | start_of::<EarlySection>(head).is_some()
            });
        }
    }
}
