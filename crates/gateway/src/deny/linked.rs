//! The lines of a deny list that give a folder by a link.
//!
//! A folder that changes gets another link, which no line has. So this finds each path at which a version of the
//! collection has had such a folder. Like that of a line with a version's number, the path then spares nothing.
//! A collection that is given by a link has no versions to tell by. It is taken to have had the folder at the line's path.
//! If a line has no path, and the versions are lacking or cannot all be read, the folder is found by its [likeness].

use std::collections::{BTreeSet, HashMap, HashSet};
use std::convert::Infallible;
use std::sync::mpsc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::cover::{TakedownLine, Target};
use sectionstore_client::spelling::canonical;
use sectionstore_client::{CollectionVersion, Error, Link, MAX_NESTING, Reader};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use tracing::{error, warn};

use super::follow::place;
use super::{Denied, DenyList, likeness, saved, unless_withdrawn};
use crate::names::Names;
use crate::place::join;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const RETRY_AFTER: Duration = Duration::from_secs(30);
const VERSIONS_AT_ONCE: usize = 16;
/// Of one version's differences, and of the folders that wait to be listed.
pub(super) const MOST_ITEMS: usize = 250_000;
/// Of one line. Each request looks at them all.
const MOST_PATHS: usize = 64;

/// By the lines' URLs.
pub(super) type Sightings = HashMap<String, Sighting>;

/// Where the collection has had a line's folder.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Sighting {
    pub paths: BTreeSet<String>,
    /// The number and link of the version up to which all have been looked at.
    up_to: Option<(u64, Link)>,
    /// Whether the line had been resolved by then.
    was_resolved: bool,
    /// Whether a look has ended since the gateway started. The folder may have moved while that was off.
    #[serde(skip)]
    is_tried: bool,
}

impl Sighting {
    /// How far it holds for `line`.
    fn up_to(&self, line: &TakedownLine) -> Option<(u64, Link)> {
        self.up_to.clone().filter(|_| self.was_resolved || line.target == Target::Unknown)
    }
}

impl Denied {
    /// The paths of the lines that have yet to be looked for in the collection's versions. One attempt is enough, or
    /// a lost version would let a stranger's folder close a real one.
    pub(super) fn unsighted_paths(&self) -> Vec<String> {
        let due = self.linked.iter().filter(|(url, line)| {
            !line.path.is_empty() && !self.sightings.get(*url).is_some_and(|it| it.was_resolved)
        });
        due.map(|(_, line)| line.path.clone()).collect()
    }

    fn is_tried(&self, url: &str) -> bool {
        self.sightings.get(url).is_some_and(|it| it.is_tried)
    }

    /// The URLs of such lines that give a folder by its own link. Any path may have had that.
    pub(super) fn unplaced_folders(&self) -> impl Iterator<Item = &String> {
        let due = self.linked.iter().filter(|(url, line)| {
            self.collection.is_some() && line.path.is_empty() && !self.is_tried(url)
        });
        due.map(|(url, _)| url)
    }
}

struct Look<'a> {
    list: &'a DenyList,
    reader: Reader,
    lines: Vec<TakedownLine>,
}

impl DenyList {
    pub(super) async fn keep_sighting(&self, reader: &Reader, names: &Names) -> Infallible {
        let (mut moved, mut retries) = (names.watch(), HashMap::new());
        loop {
            timeout(LOOK_EVERY, moved.changed()).await.ok();
            let version = names.collection_name().and_then(|name| names.latest(name).version);
            let newest = version.as_ref().map(|it| (it.number(), it.link().clone()));
            let Some(newest) = newest.or_else(|| Some((0, self.denied().collection.clone()?)))
            else {
                continue;
            };
            retries.retain(|_, at| *at > Instant::now());
            let mut due = HashMap::<_, Vec<_>>::new();
            {
                let denied = self.denied();
                for (url, line) in denied.linked.iter().filter(|it| !retries.contains_key(it.0)) {
                    let since = denied.sightings.get(url).and_then(|it| it.up_to(line));
                    if since.as_ref() != Some(&newest) || !denied.is_tried(url) {
                        due.entry(since).or_default().push(line.clone());
                    }
                }
            }
            for (since, lines) in due {
                let (began, urls) =
                    (Instant::now(), Vec::from_iter(lines.iter().map(|it| place(it).url())));
                let reader = unless_withdrawn(reader, self.takedowns());
                let look = Look { list: self, reader, lines };
                let mut up_to = Some(newest.clone());
                if let Err(cause) = look.since(since.clone(), &newest.1, version.clone()).await {
                    error!("cannot tell yet where the collection has had a denied folder: {cause}");
                    let at = Instant::now() + RETRY_AFTER.max(4 * began.elapsed());
                    retries.extend(urls.iter().map(|url| (url.clone(), at)));
                    up_to = since;
                }
                for (url, line) in urls.into_iter().zip(look.lines) {
                    let mut denied = self.denied_mut();
                    if denied.linked.get(&url).is_some_and(|it| it.target == line.target) {
                        let sighting = denied.sightings.entry(url).or_default();
                        sighting.is_tried = true;
                        (sighting.up_to, sighting.was_resolved) =
                            (up_to.clone(), line.target != Target::Unknown);
                    }
                }
                self.denied_mut().find_unwalked();
                self.save_sightings().await;
            }
        }
    }

    async fn save_sightings(&self) {
        let sightings = self.denied().sightings.clone();
        if let Some(file) = &self.saved_in
            && let Err(cause) = saved::save_sightings(file, &sightings).await
        {
            error!("cannot write beside {file:?}: {cause}");
        }
    }
}

impl Look<'_> {
    /// Looks at the `newest` link, and then at the versions between that and `since`.
    async fn since(
        &self,
        since: Option<(u64, Link)>,
        newest: &Link,
        version: Option<CollectionVersion>,
    ) -> Result<(), Error> {
        if since.as_ref().is_some_and(|(number, link)| {
            link == newest && *number == version.as_ref().map_or(0, CollectionVersion::number)
        }) {
            return Ok(());
        }
        let (first, known) = since.map_or((1, None), |(number, link)| (number + 1, Some(link)));
        let (mut result, has_history) = (self.at(newest, known.as_ref()).await, version.is_some());
        for line in self.lines.iter().filter(|it| !has_history && !it.path.is_empty()) {
            let there = unless_closed(self.reader.resolve(newest, &line.path).await);
            if line.target != Target::Unknown && matches!(there, Ok(Some(Link::Folder(_)))) {
                self.note(line, line.path.clone()).await;
            }
            result = result.and(there.map(drop));
        }
        let pairs = stream::try_unfold(version, move |later| async move {
            let is_due = self
                .lines
                .iter()
                .any(|it| self.list.denied().linked.contains_key(&place(it).url()));
            let Some(later) = later.filter(|it| is_due && it.number() > first) else {
                return Ok(None);
            };
            let earlier = self.reader.previous(&later).await?;
            Ok(earlier.map(|it| ([it.link().clone(), later.link().clone()], Some(it))))
        });
        let look = move |pair: Result<[Link; 2], Error>| async move {
            let [earlier, later] = pair?;
            self.at(&earlier, Some(&later)).await
        };
        let looks = pairs.boxed().map(look).buffer_unordered(VERSIONS_AT_ONCE).boxed();
        let result = looks.fold(result, |all, one| std::future::ready(all.and(one))).await;
        if first == 1 && (result.is_err() || !has_history) {
            return result.and(self.by_likeness(newest).await);
        }
        result
    }

    /// For the folders that are given by their own links, and have been seen nowhere.
    async fn by_likeness(&self, newest: &Link) -> Result<(), Error> {
        let is_seen = |line: &TakedownLine| {
            let denied = self.list.denied();
            denied.sightings.get(&place(line).url()).is_some_and(|it| !it.paths.is_empty())
        };
        let lines =
            Vec::from_iter(self.lines.iter().filter(|it| it.path.is_empty() && !is_seen(it)));
        let folders = Vec::from_iter(lines.iter().map(|it| it.root.clone()));
        let (found, result) = likeness::later_states(&self.reader, &folders, newest).await;
        for (nth, path) in found {
            warn!(
                "{path:?} looks like a later state of the denied folder {}, so the files that they share are denied \
                 there too: if they are to be served, deny only that folder's other files",
                folders[nth]
            );
            self.note(lines[nth], path).await;
        }
        result
    }

    /// Looks at the folders of `top`, but for those that `known` has at the same paths.
    async fn at(&self, top: &Link, known: Option<&Link>) -> Result<(), Error> {
        let mut left = vec![(String::new(), top.clone())];
        if let Some(known) = known {
            let (found, all) = mpsc::channel();
            let note = move |it| drop(found.send(it));
            match self.reader.diff_past_takedowns(known, top, MOST_ITEMS as u64, &note).await {
                Ok(()) => left.clear(),
                Err(Error::TooDifferent(_) | Error::Flawed(..)) => {}
                Err(cause) => return Err(cause),
            }
            let mut changed = HashSet::from([String::new()]);
            for it in all.try_iter() {
                changed
                    .extend(it.path.match_indices('/').map(|(end, _)| it.path[..end].to_owned()));
                left.extend(it.new.map(|link| (it.path, link)));
            }
            for path in changed {
                if let Some(link) = unless_closed(self.reader.resolve(top, &path).await)? {
                    self.meet(&path, &link).await;
                }
            }
        }
        let mut result = Ok(());
        while let Some((path, link)) = left.pop() {
            let Link::Folder(folder) = &link else { continue };
            self.meet(&path, &link).await;
            let may_hold = |line: &TakedownLine| match &line.target {
                Target::Found(it) => it.entries() < link.entries() && it.bytes() <= link.bytes(),
                _ => line.root.entries() < link.entries(),
            };
            if self.lines.iter().any(may_hold) && path.split('/').count() < MAX_NESTING as usize {
                let entries = self.reader.list(folder).try_for_each(|entry| {
                    if matches!(entry.link, Link::Folder(_)) {
                        left.push((join(&path, &entry.name), entry.link));
                    }
                    std::future::ready(
                        (left.len() < MOST_ITEMS).then_some(()).ok_or(Error::TooVast),
                    )
                });
                result = result.and(unless_closed(entries.await).map(drop));
            }
            tokio::task::consume_budget().await;
        }
        result
    }

    async fn meet(&self, path: &str, link: &Link) {
        for line in &self.lines {
            let is_target = matches!(&line.target, Target::Found(it) if it == link);
            let path = match line.root == *link {
                true => join(path, &line.path).trim_end_matches('/').to_owned(),
                false if is_target && canonical(path) == canonical(&line.path) => path.to_owned(),
                false => continue,
            };
            self.note(line, path).await;
        }
    }

    async fn note(&self, line: &TakedownLine, path: String) {
        if !path.is_empty() && self.list.note_sighted(place(line).url(), path) {
            self.list.sighted_anew.notify_one();
            self.list.save_sightings().await;
        }
    }
}

impl DenyList {
    /// Says whether that is news.
    fn note_sighted(&self, url: String, path: String) -> bool {
        let mut denied = self.denied_mut();
        if !denied.linked.contains_key(&url) {
            return false;
        }
        let paths = &mut denied.sightings.entry(url).or_default().paths;
        let is_news = paths.len() < MOST_PATHS && paths.insert(path);
        if is_news {
            // What that path has spared is undecided until the next search has ended.
            denied.sparing = None;
        }
        denied.find_unwalked();
        is_news
    }
}

/// None for what no reader gets into either.
pub(super) fn unless_closed<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::TakenDown(_) | Error::Flawed(..) | Error::NoSuchPath(_)) => Ok(None),
        result => result.map(Some),
    }
}
