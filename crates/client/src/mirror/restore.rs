//! Teaching a new index what a deleted one knew, from the mirror's lists and files. The network may have lost it.

use std::collections::HashSet;

use data_encoding::HEXLOWER;
use sha2::{Digest, Sha256};

use super::disk::list;
use super::layout::Gaps;
use super::lists::{self, ABSENT, LEFT_OUT, MISSING, SUMS, VERSIONS, checksum_line};
use super::plan::{Item, Planned, Top};
use super::settle::{HASHED_AT_ONCE, Step};
use super::versions::Versions;
use super::{Folder, Run};
use crate::{Error, Link};

impl Run<'_> {
    /// A file gets a row only if the old checksums vouch for it.
    pub(super) async fn restore(&self) -> Result<(), Error> {
        if !self.look(|tables| tables.is_new()).await? {
            return Ok(());
        }
        let (sums, files) = self.on_disk(restore_folders).await?;
        let sums = &HashSet::<_>::from_iter(sums.lines());
        let judge = |key: String| async move {
            let file = self.hash(&self.folder.disk.path(&key)).await?;
            let file =
                file.filter(|it| sums.contains(&*checksum_line(&key, &HEXLOWER.encode(&it.sum))));
            Ok(Vec::from_iter(file.map(|file| Step::Keep(key, file))))
        };
        self.in_batches(files, HASHED_AT_ONCE, judge).await?;
        self.change(|tables| tables.note_restored()).await
    }
}

/// Notes the versions, tops and folders. Gives the old checksums, and the keys of the files that have no row yet.
fn restore_folders(folder @ Folder { disk, .. }: &Folder) -> Result<(String, Vec<String>), Error> {
    let sums = lists::read(&disk.notes().join(SUMS))?;
    let (listed, left_out) =
        (lists::read(&disk.path(VERSIONS))?, lists::read(&disk.path(LEFT_OUT))?);
    // After a kill, the checksums may be those of another version than the list's newest.
    let are_in_step = [(VERSIONS, &listed), (LEFT_OUT, &left_out)].iter().all(|(name, text)| {
        sums.contains(&checksum_line(name, &HEXLOWER.encode(&Sha256::digest(text))))
    });
    let left_out = HashSet::<_>::from_iter(left_out.split_inclusive('\n'));
    let is = |why, key: &str| left_out.contains(&*lists::line(why, key));

    let (all, mut tops) = (lists::parse_versions(&listed), Vec::new());
    for (name, versions) in &all {
        let keyed =
            versions.read.iter().map(|(number, it)| (Versions::top(name, *number), &it.link));
        let mut later = None;
        for (key, link) in keyed.rev().filter(|(key, _)| !is(ABSENT, key)) {
            let top = Top::new(link.clone(), later.replace(link.clone()));
            tops.push(match top.later {
                Some(_) => (key, top),
                None if are_in_step && !is(MISSING, name) => (name.clone(), top),
                None => (name.clone(), Top { planned: Planned::Not, ..top }),
            });
        }
    }
    let names = HashSet::<_>::from_iter(tops.iter().map(|(key, _)| key.clone()));
    let (mut left, mut folders, mut files) = (Vec::new(), Vec::new(), Vec::new());
    for (name, kind) in list(&disk.path(""))? {
        let Ok(name) = name.into_string() else { continue };
        match name.parse::<Link>() {
            Ok(link) if link.to_string() == name => tops.push((name.clone(), Top::new(link, None))),
            _ if names.contains(&name) => {}
            _ => continue,
        }
        left.push((name, kind));
    }
    while let Some((key, kind)) = left.pop() {
        if kind.is_dir() {
            let inner = list(&disk.path(&key))?.into_iter();
            left.extend(
                inner.filter_map(|(it, kind)| Some((format!("{key}/{}", it.to_str()?), kind))),
            );
            folders.push(key);
        } else if kind.is_file() {
            files.push(key);
        }
    }
    let files = folder.change(|tables| {
        all.iter()
            .try_for_each(|(name, it)| tables.set_versions(name, Some(it), &Gaps::default()))?;
        tops.iter().try_for_each(|(name, top)| tables.set_top(name, top))?;
        folders.iter().try_for_each(|key| tables.set_item(key, Item::Folder))?;
        let unknown = files.into_iter().map(|key| Ok(tables.row(&key)?.is_none().then_some(key)));
        unknown.filter_map(Result::transpose).collect()
    })?;
    Ok((sums, files))
}
