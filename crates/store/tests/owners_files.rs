//! A node touches only files that it has made.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::Path;

use sectionstore_protocol::Params;
use sectionstore_protocol::testing::Cast;
use sectionstore_store::{Store, StoreError};
use tempfile::tempdir;

fn open(dir: &Path) -> Result<Store, StoreError> {
    Store::open(dir, Some(&Cast::new(Params::default()).invite(1, None)))
}

fn write(dir: &Path, name: &str) {
    fs::create_dir_all(dir.join(name).parent().unwrap()).unwrap();
    fs::write(dir.join(name), "the owner's").unwrap();
}

#[test]
fn a_folder_with_any_other_file_is_refused_and_left_as_it_is() {
    for name in ["tmp/thesis.odt", "index", "leave", "lock", "capacity", "chunks/1.txt", "a.jpg"] {
        let dir = tempdir().unwrap();
        write(dir.path(), name);
        assert!(matches!(open(dir.path()), Err(StoreError::Occupied(..))), "{name}");
        assert!(matches!(Store::reserve_key(dir.path()), Err(StoreError::Occupied(..))));
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
        assert_eq!(fs::read(dir.path().join(name)).unwrap(), b"the owner's");
    }
}

#[test]
fn a_new_disk_is_taken_and_stays_the_nodes_whatever_is_added_or_lost() {
    let scratch = tempdir().unwrap();
    let (dir, names) = (scratch.path(), ["tmp/thesis.odt", "tmp/0", "tmp/@eaDir/thumbnail"]);
    fs::create_dir(dir.join("lost+found")).unwrap();
    ["desktop.ini", ".Trash-1000/info", ".Spotlight-V100/store"]
        .iter()
        .for_each(|it| write(dir, it));
    open(dir).unwrap();
    names.iter().for_each(|name| write(dir, name));
    open(dir).unwrap();
    fs::remove_file(dir.join("journal.redb")).unwrap();
    Store::ensure_usable(dir).unwrap();
    open(dir).unwrap();
    assert!(names.iter().all(|name| dir.join(name).exists()));
}
