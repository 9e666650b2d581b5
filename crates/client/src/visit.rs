//! A walk that tells its caller of each file, folder and chunk, and goes on past what cannot be read.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use sectionstore_protocol::Address;
use sectionstore_protocol::names::Head;

use crate::history::History;
use crate::reader::walk;
use crate::sync::lock;
use crate::tree::{Below, Bounds, Branch};
use crate::{Error, Link, Reader};

/// A path is only shown, so it grows no further once it is this long.
const SHOWN_PATH_BYTES: usize = 512;

/// Hears what [`Reader::visit`] meets. What several folders share may be met only once.
pub trait Visitor: Send {
    /// Whether to go into the file or folder at `path`.
    fn enters(&mut self, path: &str, link: &Link) -> bool;

    /// A chunk of something that it has gone into. Only manifests are fetched.
    fn chunk(&mut self, chunk: Address);

    /// Some of what lies at `path` will not be met.
    fn unread(&mut self, path: &str, cause: Error);
}

impl Reader {
    /// Goes through `tops`, each of which has a name with which its paths begin.
    pub async fn visit(&self, tops: &[(String, Link)], visitor: &mut impl Visitor) {
        let (bounds, visitor) = (&Bounds::default(), &Mutex::new(visitor));
        let meet = &|path: &Arc<str>, mut branches: Vec<Branch>| {
            branches.iter().for_each(|branch| lock(visitor).chunk(branch.address()));
            branches.retain(|branch| bounds.meet(branch));
            Vec::from_iter(branches.into_iter().map(|branch| (path.clone(), branch)))
        };
        let enter = &|path: String, link: &Link| {
            if !lock(visitor).enters(&path, link) {
                return Vec::new();
            }
            let top = Branch::top(self.shape(), link);
            let top = top.map_err(|cause| lock(visitor).unread(&path, cause));
            meet(&path.into(), top.unwrap_or_default())
        };
        let open = |(path, branch): (Arc<str>, Branch)| async move {
            let below = self.open(&branch).await;
            bounds.opened(&branch, &below)?;
            Ok(match below {
                Ok(Below::Branches(branches)) => meet(&path, branches),
                Ok(Below::Entries(entries)) => {
                    entries.iter().flat_map(|it| enter(join(&path, &it.name), &it.link)).collect()
                }
                Err(cause) => {
                    lock(visitor).unread(&path, cause);
                    Vec::new()
                }
            })
        };
        let jobs = tops.iter().flat_map(|(name, link)| enter(name.clone(), link)).collect();
        if let Err(cause) = walk(jobs, open).await {
            lock(visitor).unread(&tops[0].0, cause);
        }
    }

    /// The link of each version from `head` back to the first, by its number, or why that cannot be read.
    pub async fn links_of_versions(
        &self,
        head: &Head,
    ) -> Result<BTreeMap<u64, Result<Link, Error>>, Error> {
        Ok(History::read(self, head, None).await?.links)
    }
}

fn join(folder: &str, name: &str) -> String {
    match folder.len() < SHOWN_PATH_BYTES {
        true => format!("{folder}/{name}"),
        false => format!("{}/...", folder.trim_end_matches("/...")),
    }
}
