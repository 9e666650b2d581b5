//! The lists with which a mirror can be read and checked without this program.
//!
//! Their rule for citations must hold whenever a run stops. So before a run moves a file, it adds to [`LEFT_OUT`] every
//! key at which it may do so, and the versions that are new. It takes those lines away only when it writes all anew.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io::ErrorKind;
use std::path::Path;

use data_encoding::HEXLOWER;
use jiff::Timestamp;
use sha2::{Digest, Sha256};

use super::Folder;
use super::index::{self, Tables};
use super::plan::Item;
use super::versions::{UNKNOWN, Version, Versions};
use crate::Error;

/// The list of what a mirror lacks.
pub const LEFT_OUT: &str = "LEFT-OUT.txt";
pub(super) const SUMS: &str = "SHA256SUMS";
pub(super) const VERSIONS: &str = "VERSIONS.csv";
const README: &str = "README.txt";

/// What a line of [`LEFT_OUT`] begins with.
const WITHDRAWN: &str = "withdrawn";
pub(super) const MISSING: &str = "missing";
pub(super) const ABSENT: &str = "absent";

const EXPLANATION: &str = "\
This folder is a mirror, made by `sectionstore get --mirror`. It has only plain files. Do not change them.

NAME/          the newest version of a collection that is not absent
NAME@N/        the files of its version N that the next version has replaced or removed
VERSIONS.csv   each version, with its date and its link
LEFT-OUT.txt   the files and folders that are withdrawn or missing, and the versions that are absent
SHA256SUMS     check all with `sha256sum -c SHA256SUMS`

The mirror has version N if VERSIONS.csv lists it, and LEFT-OUT.txt does not call NAME@N absent. To find its file at
PATH, look for PATH in NAME@N/, then in the folders of the later versions in their order, and last in NAME/. The first
that you find, spelt exactly so, is it. But if LEFT-OUT.txt calls a place where you have looked in vain withdrawn or
missing, or a folder around that place, stop: the mirror does not have the file.
";

/// A file's name as `sha256sum` writes it.
pub fn escape(name: &str) -> String {
    name.replace('\\', "\\\\").replace('\n', "\\n").replace('\r', "\\r")
}

/// The line that `sha256sum` writes for a file, without its end.
pub fn checksum_line(name: &str, sum: &str) -> String {
    let escaped = escape(name);
    format!("{}{sum}  {escaped}", if escaped == name { "" } else { "\\" })
}

/// Writes them if anything has changed, or one is gone.
pub(super) fn write(folder @ Folder { index, disk, .. }: &Folder) -> Result<(), Error> {
    let are_there = [SUMS, VERSIONS, README, LEFT_OUT].iter().all(|it| disk.path(it).exists());
    if are_there && !index.look(|tables| tables.are_lists_stale())? {
        return Ok(());
    }
    let small = index.look(|it| {
        let left_out = left_out(it, |item| item.is_some())?.concat();
        Ok([(LEFT_OUT, left_out), (README, EXPLANATION.into()), (VERSIONS, versions(it)?)])
    })?;
    for (name, text) in &small {
        disk.write_list(name, |out| {
            out.write_all(text.as_bytes()).map_err(Error::at(&disk.path(name)))
        })?;
    }
    disk.write_list(SUMS, |out| {
        let mut add = |name: &str, sum: [u8; 32]| {
            writeln!(out, "{}", checksum_line(name, &HEXLOWER.encode(&sum)))
        };
        index.look(|tables| {
            small.iter().try_for_each(|(name, text)| add(name, Sha256::digest(text).into()))?;
            tables.sums(add)
        })
    })?;
    folder.change(|tables| tables.note_listed())
}

/// Makes the lists such that their rule holds while the pending keys are settled.
pub(super) fn hold_back(Folder { index, disk, .. }: &Folder) -> Result<(), Error> {
    let (listed, old) = (read(&disk.path(VERSIONS))?, read(&disk.path(LEFT_OUT))?);
    if listed.is_empty() {
        return Ok(());
    }
    let (mut lines, known, text) = index.look(|it| {
        Ok((left_out(it, |item| item != Some(&Item::Folder))?, it.all_versions()?, versions(it)?))
    })?;
    let listed_before = parse_versions(&listed);
    for (name, versions) in known {
        let is_new =
            |it: &u64| listed_before.get(&name).is_none_or(|old| !old.read.contains_key(it));
        let new = versions.read.into_keys().filter(is_new);
        lines.extend(new.map(|number| line(ABSENT, &Versions::top(&name, number))));
    }
    let old_lines = HashSet::<_>::from_iter(old.split_inclusive('\n'));
    lines.retain(|line| !old_lines.contains(&**line));
    if !lines.is_empty() {
        // A full disk may have cut the last line short.
        let start = if old.is_empty() || old.ends_with('\n') { "" } else { "\n" };
        disk.append(LEFT_OUT, &(start.to_owned() + &lines.concat()))?;
    }
    if text == listed {
        return Ok(());
    }
    let path = disk.path(VERSIONS);
    disk.write_list(VERSIONS, |out| out.write_all(text.as_bytes()).map_err(Error::at(&path)))
}

/// A list that does not exist is empty.
pub(super) fn read(path: &Path) -> Result<String, Error> {
    match std::fs::read(path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(String::new()),
        bytes => Ok(String::from_utf8_lossy(&bytes.map_err(Error::at(path))?).into()),
    }
}

/// One of [`LEFT_OUT`].
pub(super) fn line(why: &str, key: &str) -> String {
    format!("{why:9}  {}\n", escape(key))
}

/// A pending key is missing if what belongs there `counts`.
fn left_out(tables: &Tables, counts: fn(Option<&Item>) -> bool) -> index::Result<Vec<String>> {
    let mut keys = BTreeMap::from_iter(tables.withdrawn()?.into_iter().map(|key| (key, WITHDRAWN)));
    let pending = tables.pending()?.into_iter().filter(|(_, item)| counts(item.as_ref()));
    keys.extend(pending.map(|(key, _)| (key, MISSING)));
    let mut absent = BTreeSet::new();
    for (_, gaps) in tables.all_gaps()? {
        keys.extend(gaps.unread.into_iter().map(|key| (key, MISSING)));
        absent.extend(gaps.absent.into_keys());
    }
    let absent = absent.iter().map(|key| line(ABSENT, key));
    Ok(keys.iter().map(|(key, why)| line(why, key)).chain(absent).collect())
}

/// What the text of [`VERSIONS`] says. A line that is not as a run writes it names no version.
pub(super) fn parse_versions(text: &str) -> BTreeMap<String, Versions> {
    let row = |line: &str| {
        let [name, number, date, _, link] = Vec::from_iter(line.split(',')).try_into().ok()?;
        let name: sectionstore_protocol::names::Name = name.parse().ok()?;
        let time = date.parse::<Timestamp>().ok()?.as_second() as u64;
        let version = Version { record: UNKNOWN, link: link.parse().ok()?, time };
        Some((name.to_string(), number.parse().ok()?, version))
    };
    let mut all = BTreeMap::<_, Versions>::new();
    for (name, number, version) in text.lines().filter_map(row) {
        all.entry(name).or_default().read.insert(number, version);
    }
    all
}

/// No field needs quotes: names, links and dates have no comma.
fn versions(tables: &Tables) -> index::Result<String> {
    let mut text = "name,version,date,bytes,link\n".to_owned();
    for (name, versions) in tables.all_versions()? {
        for (number, version) in versions.read {
            let date = Timestamp::from_second(version.time as i64).unwrap_or(Timestamp::MAX);
            text += &format!("{name},{number},{date},{},{}\n", version.link.bytes(), version.link);
        }
    }
    Ok(text)
}
