//! Whether any version since a change's base has touched the paths that it sets.
//!
//! The two ends do not tell. A colleague who removes what an interrupted `put` has published makes them look the same.

use std::collections::BTreeMap;
use std::future::ready;
use std::pin::pin;
use std::sync::mpsc;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::{CollectionVersion, Difference, Edit, Error, Link, Reader, spelling};

use super::summary::MOST_DIFFERENCES;

/// Each version reads its record, and the few pages that it has changed on the way to a path.
const RECORDS_AT_ONCE: usize = 128;

/// The paths that a change sets.
pub struct SetPaths<'a> {
    /// With composed accents, and as they were given.
    paths: BTreeMap<String, Vec<&'a str>>,
    /// Paths that have all of those in them. Nothing else is read.
    scopes: Vec<&'a str>,
}

fn key(path: &str) -> String {
    let names = path.split('/').filter(|name| !name.is_empty());
    String::from_iter(names.map(|name| format!("{}/", spelling::canonical(name))))
}

impl<'a> SetPaths<'a> {
    /// If they all lie in one `folder`, a version costs as much as it has changed there, however many they are.
    pub fn new(all: impl Iterator<Item = &'a str>, folder: Option<&'a str>) -> Self {
        let mut paths = BTreeMap::<_, Vec<_>>::new();
        all.for_each(|path| paths.entry(key(path)).or_default().push(path));
        let scopes =
            folder.map_or_else(|| paths.values().flatten().copied().collect(), |it| vec![it]);
        Self { paths, scopes }
    }

    /// Whether a version after `base`, up to `newest`, has changed any of them. `reader` should keep what it reads.
    pub async fn are_touched(
        &self,
        reader: &Reader,
        base: Option<&CollectionVersion>,
        newest: &CollectionVersion,
    ) -> Result<bool, Error> {
        let first = base.map_or(0, CollectionVersion::number);
        let mut later = newest.clone();
        loop {
            // By the versions' pointers, these take a few round trips together.
            let numbers = (first + 1..later.number()).rev().take(RECORDS_AT_ONCE);
            let mut run = try_join_all(numbers.map(|it| reader.version_up_to(&later, it))).await?;
            // A re-founding skips numbers.
            run.dedup();
            let run = Vec::from_iter(run.into_iter().flatten().filter(|it| it.number() > first));
            let ends = if run.is_empty() { vec![base] } else { run.iter().map(Some).collect() };
            let roots =
                [Some(&later)].into_iter().chain(ends).map(|it| it.map(|it| it.link().clone()));
            let roots = Vec::from_iter(roots);
            let steps = stream::iter(roots.windows(2)).map(|pair| self.differ(reader, pair));
            if pin!(steps.buffered(RECORDS_AT_ONCE)).try_any(ready).await? {
                return Ok(true);
            }
            let Some(earliest) = run.last() else { return Ok(false) };
            later = earliest.clone();
        }
    }

    async fn differ(&self, reader: &Reader, roots: &[Option<Link>]) -> Result<bool, Error> {
        if roots[0] == roots[1] {
            return Ok(false);
        }
        let one = Edit::new(reader, roots[0].as_ref());
        let other = one.beside(roots[1].as_ref());
        for scope in &self.scopes {
            let (found, changed) = mpsc::channel();
            match tokio::try_join!(one.get(scope), other.get(scope))? {
                (one, other) if one == other => continue,
                _ if self.paths.contains_key(&key(scope)) => return Ok(true),
                (Some(old), Some(new)) => {
                    // The receiver outlives this.
                    let note = |it: Difference| drop(found.send(it.path));
                    one.reader().diff(&old, &new, MOST_DIFFERENCES, &note).await?;
                }
                _ => drop(found.send(String::new())),
            }
            for path in Vec::from_iter(changed.try_iter()) {
                for path in self.around(&key(&format!("{scope}/{path}"))) {
                    if one.get(path).await? != other.get(path).await? {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }

    /// Those that lie above the path with this `key`, at it, or in it.
    fn around(&self, key: &str) -> Vec<&'a str> {
        let above = key.match_indices('/').filter_map(|(end, _)| self.paths.get(&key[..=end]));
        let within =
            self.paths.range(key.to_owned()..).take_while(|(path, _)| path.starts_with(key));
        above.chain(within.map(|(_, paths)| paths)).flatten().copied().collect()
    }
}
