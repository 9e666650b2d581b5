//! The paths in a withdrawn folder, for a purge that is to take them from earlier versions too.

use std::collections::HashMap;
use std::sync::Mutex;

use super::cover::{TakedownLine, Target};
use crate::folder::{Page, Run};
use crate::reader::walk;
use crate::sync::lock;
use crate::{Client, Error, FolderEntry, Link, Reader};

/// About twice as many ordinary paths as chunks can be withdrawn. Those beyond that go on sparing.
const MOST_BYTES: usize = 128 << 20;
/// A crafted folder may have one page at any number of paths.
const MOST_VISITS: usize = 16;

impl Client {
    /// The [parts](TakedownLine::parts) of a `line` that was given by a name, as far as they can be read.
    pub async fn parts_of(&self, line: &TakedownLine) -> Result<Vec<(String, Link)>, Error> {
        Ok(self.unpurged_reader().await?.parts_of(line).await)
    }
}

impl Reader {
    pub(crate) async fn parts_of(&self, line: &TakedownLine) -> Vec<(String, Link)> {
        let (Some(_), Target::Found(Link::Folder(top))) = (&line.named, &line.target) else {
            return Vec::new();
        };
        let found = Mutex::new((Vec::new(), 0, HashMap::<_, usize>::new()));
        let visit = async |(run, path): (Run, String)| {
            let entries = match self.page(&run).await {
                Ok(Page::Entries(entries)) => entries,
                Ok(Page::Index(runs)) => {
                    return Ok(runs.into_iter().map(|it| (it, path.clone())).collect());
                }
                Err(_) => Vec::new(),
            };
            let ((parts, bytes, visits), mut folders) = (&mut *lock(&found), Vec::new());
            for FolderEntry { name, link } in entries {
                let path = format!("{path}/{name}");
                if let Link::Folder(folder) = link {
                    let visits = visits.entry(folder.page).or_default();
                    *visits += 1;
                    folders.extend(
                        (*visits <= MOST_VISITS).then(|| (Run::whole(folder), path.clone())),
                    );
                }
                *bytes += size_of::<(String, Link)>() + path.len();
                parts.push((path, link));
            }
            (*bytes < MOST_BYTES).then_some(folders).ok_or(Error::TooVast)
        };
        walk(vec![(Run::whole(*top), line.path.clone())], &visit).await.ok();
        std::mem::take(&mut lock(&found).0)
    }
}
