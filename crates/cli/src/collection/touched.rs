//! Whether any version since a change's base has touched the paths that it sets.
//!
//! The two ends do not tell. A colleague who removes what an interrupted `put` has published makes them look the same.

use std::collections::BTreeMap;
use std::future::ready;
use std::pin::pin;
use std::sync::mpsc;

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::{CollectionVersion, Difference, Edit, Error, Link, Reader, spelling};

use super::summary::MOST_DIFFERENCES;

/// Each reads the few pages on the way to a path.
pub const VERSIONS_AT_ONCE: usize = 32;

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

    /// Whether a version after `base`, up to `newest`, has changed any of them.
    pub async fn are_touched(
        &self,
        reader: &Reader,
        base: Option<&CollectionVersion>,
        newest: &CollectionVersion,
    ) -> Result<bool, Error> {
        let first = base.map_or(0, CollectionVersion::number);
        let count = usize::try_from(newest.number().saturating_sub(first)).unwrap_or(usize::MAX);
        let since = reader.log(newest.clone(), count);
        let links = since.try_take_while(|it| ready(Ok(it.number() > first)));
        let links = links.map_ok(|it| Some(it.link().clone()));
        let mut later = Some(newest.link().clone());
        let steps =
            links.chain(stream::iter([Ok(base.map(|it| it.link().clone()))])).map_ok(|link| {
                self.differ(reader, [std::mem::replace(&mut later, link.clone()), link])
            });
        pin!(steps.try_buffered(VERSIONS_AT_ONCE)).try_any(ready).await
    }

    async fn differ(&self, reader: &Reader, roots: [Option<Link>; 2]) -> Result<bool, Error> {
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
