//! The lists with which a mirror can be read and checked without this program.

use std::collections::BTreeMap;

use data_encoding::HEXLOWER;
use jiff::Timestamp;
use sha2::{Digest, Sha256};

use super::Folder;
use super::index::{self, Tables};
use super::plan::{Planned, Versions};
use crate::Error;

/// The list of what a mirror lacks.
pub const LEFT_OUT: &str = "LEFT-OUT.txt";
pub(super) const SUMS: &str = "SHA256SUMS";
const VERSIONS: &str = "VERSIONS.csv";
const README: &str = "README.txt";

const EXPLANATION: &str = "\
This folder is a mirror, made by `sectionstore get --mirror`. It has only plain files. Do not change them.

NAME/          the newest version of a collection
NAME@N/        the files of its version N that the next version has replaced or removed
VERSIONS.csv   each version, with its date and its link
LEFT-OUT.txt   the files and folders that are withdrawn, or could not be fetched
SHA256SUMS     check all with `sha256sum -c SHA256SUMS`

To find the file that version N has at PATH, look for PATH in NAME@N/, then in the folders of the later versions in
their order, and last in NAME/. The first that you find is it. But if LEFT-OUT.txt names a place where you have looked
in vain, or a folder around that place, stop: the mirror does not have the file.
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
pub(super) fn write(folder @ Folder { index, disk }: &Folder) -> Result<(), Error> {
    let are_there = [SUMS, VERSIONS, README, LEFT_OUT].iter().all(|it| disk.path(it).exists());
    if are_there && !index.look(|tables| tables.are_lists_stale())? {
        return Ok(());
    }
    let small = index.look(|it| {
        Ok([(LEFT_OUT, left_out(it)?), (README, EXPLANATION.into()), (VERSIONS, versions(it)?)])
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

fn left_out(tables: &Tables) -> index::Result<String> {
    let mut keys =
        BTreeMap::from_iter(tables.withdrawn()?.into_iter().map(|key| (key, "withdrawn")));
    let pending = tables.pending()?.into_iter().filter(|(_, item)| item.is_some()).map(|it| it.0);
    let tops = tables.tops()?.into_iter().filter(|(_, top)| top.planned != Planned::Done);
    keys.extend(pending.chain(tops.map(|it| it.0)).map(|key| (key, "missing")));
    for (name, versions) in tables.all_versions()? {
        keys.extend(versions.unread.iter().map(|it| (Versions::top(&name, *it), "missing")));
    }
    Ok(keys.iter().map(|(key, why)| format!("{why:9}  {}\n", escape(key))).collect())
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
