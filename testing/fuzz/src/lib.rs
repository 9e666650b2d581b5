//! Fuzz targets. Each has a `run`, which panics on a finding, and `seeds` to start from.

pub mod client;
pub mod decoders;
pub mod formats;
pub mod memory;
pub mod node;
pub mod proofs;
pub mod records;
mod replay;
mod stage;

// Decoders that their crates keep private are compiled here from the same files. That also spares
// the fuzzer QUIC and HTTP, of which they need only the names of two errors.
#[allow(dead_code)]
#[path = "../../../crates"]
mod private {
    #[path = "store/src/chunk_file.rs"]
    pub mod chunk_file;
    #[path = "client/src/error.rs"]
    pub mod error;
    #[path = "client/src/file.rs"]
    pub mod file;
    #[path = "client/src/folder.rs"]
    pub mod folder;
    #[path = "net/src/frame.rs"]
    pub mod frame;
    #[path = "client/src/link.rs"]
    pub mod link;
    #[path = "client/src/manifest.rs"]
    pub mod manifest;
    #[path = "gateway/src/conditions/range.rs"]
    pub mod range;
    #[path = "client/src/reference.rs"]
    pub mod reference;
    #[path = "client/src/via/wire.rs"]
    pub mod via;
}
extern crate self as sectionstore_client;
use private::error::{Error, Flaw};
use private::folder::FolderEntry;
use private::link::{FileLink, FolderLink, Link};
use private::{link, manifest};
use records::{self as content, Reader};

mod fault {
    #[derive(Debug)]
    pub enum Fault {
        Malformed,
    }
}

mod problem {
    #[derive(Debug)]
    pub enum Problem {
        Range(#[allow(dead_code)] u64),
    }
}

/// The values at the start of `input`. Those before a malformed one still count.
fn script<T: serde::de::DeserializeOwned>(mut input: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let value;
        (value, input) = postcard::take_from_bytes(input).ok()?;
        Some(value)
    })
}

/// Any number names one of `items`.
fn pick<T>(items: &[T], number: u8) -> &T {
    &items[usize::from(number) % items.len()]
}

/// Writes a target's seeds into its corpus. They fit only the build that made them.
pub fn sow(target: &str, seeds: Vec<Vec<u8>>) {
    let corpus = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    std::fs::create_dir_all(&corpus).expect("the corpus can be made");
    for seed in seeds {
        let name = &blake3::hash(&seed).to_hex()[..16];
        std::fs::write(corpus.join(name), seed).expect("the corpus can be written");
    }
}
