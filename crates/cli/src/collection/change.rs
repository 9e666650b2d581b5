//! What a command changes in a collection, and whether that change may go on top of others' versions.

use std::collections::HashSet;
use std::future::ready;
use std::pin::pin;
use std::sync::{Mutex, OnceLock};

use anyhow::{Context, Result, bail, ensure};
use futures_util::TryStreamExt;
use sectionstore_client::{
    Attributes, Client, CollectionVersion, Difference, Edit, Error, Link, Publisher, Reader,
    UnsavedPages, escape, spelling,
};
use sectionstore_protocol::names::Head;
use sectionstore_protocol::notice::Takedowns;

use super::EditTarget;
use super::summary::MOST_DIFFERENCES;
use super::touched::SetPaths;
use crate::console::note;

/// Each reads the few pages on the way to a path.
const VERSIONS_AT_ONCE: usize = 32;
const NO_METADATA: &str =
    "not published, as its S3 metadata cannot be read (`cp` brings back the files alone)";

pub enum CollectionChange {
    /// A folder takes the place of `to`. So does a file, unless `to` is a folder to put it in.
    Put {
        link: Link,
        pages: UnsavedPages,
        to: EditTarget,
        own_name: Option<String>,
        /// Whether a folder's files go beside those of `to` instead.
        adds: bool,
    },
    /// Takes the place of whatever is at `path`.
    Restore {
        link: Link,
        path: String,
        /// Those of that version.
        attributes: Option<Link>,
    },
    Move {
        from: String,
        to: EditTarget,
    },
    Remove(Vec<String>),
}

/// The paths that a change sets, each with what it is to have.
type Steps = Vec<(String, Option<Link>)>;

/// A change as it is made to one version.
pub(super) struct Applied {
    pub edit: Edit,
    /// That version's link.
    pub old: Link,
    /// The change's paths, with what each had before.
    pub found: Steps,
    /// The last version up to which an earlier try has found those paths untouched, and the same for this try. A try
    /// that looked into all versions again would lose every race.
    untouched: (Option<CollectionVersion>, OnceLock<CollectionVersion>),
}

/// A change is to one twin alone, as that is the only way to merge them.
pub(super) async fn warn_of_twins(reader: &Reader, old: &Link, steps: &Steps) {
    // It keeps the pages that many paths share.
    let old = Edit::new(reader, Some(old));
    for (path, _) in steps.iter().filter(|(path, _)| spelling::may_vary(path)) {
        let mut twins = old.twins(path).await;
        twins.retain(|(_, link)| link.is_ok());
        if twins.len() > 1 {
            let urls =
                twins.iter().map(|(path, _)| Vec::from_iter(path.split('/').map(escape)).join("/"));
            note(format_args!(
                "warning: several entries look like {path:?}, and this changes only one. They differ in \
                 how their accents are stored, as their URLs show: {}",
                Vec::from_iter(urls).join(" and ")
            ));
        }
    }
}

/// A node would only say that such a chunk is not there.
pub(super) async fn unless_taken_down(client: &Client, reader: &Reader) -> Result<Reader, Error> {
    Ok(without(reader, client.takedowns().await?))
}

fn without(reader: &Reader, takedowns: Takedowns) -> Reader {
    let check = move |chunk| takedowns.of(&chunk).map_or(Ok(()), |_| Err(Error::TakenDown(chunk)));
    reader.clone().with_filter(check)
}

fn folder_of(path: &str) -> &str {
    path.trim_end_matches('/').rsplit_once('/').map_or("", |(folder, _)| folder)
}

impl CollectionChange {
    /// Makes the change to the version `root`. An addition may take longer than others leave between their versions. So
    /// if they have not touched its folder, it keeps what its `last_try` has made.
    pub(super) async fn apply_to(
        &self,
        reader: &Reader,
        root: Option<&Link>,
        last_try: Option<Applied>,
    ) -> Result<Applied> {
        let mut edit = Edit::new(reader, root);
        if let Self::Put { pages, .. } = self {
            edit.take_in(pages);
        }
        let old = edit.link().clone();
        let checked = last_try.as_ref().and_then(|it| it.untouched.1.get().cloned());
        let untouched = (checked, OnceLock::new());
        if let (Self::Put { link: Link::Folder(_), to, adds: true, .. }, Some(last)) =
            (self, last_try)
            && edit.get(&to.path).await? == last.edit.beside(Some(&last.old)).get(&to.path).await?
        {
            let mut edit = last.edit.beside(root);
            edit.set(&to.path, last.edit.get(&to.path).await?).await?;
            return Ok(Applied { edit, old, found: last.found, untouched });
        }
        let found = self.apply(&mut edit).await?;
        Ok(Applied { edit, old, found, untouched })
    }

    /// Gives a restored part the ETags and metadata that it had.
    pub(super) async fn bring_rows_back(
        &self,
        (client, reader): (&Client, &Reader),
        newest: Option<&CollectionVersion>,
        edit: &mut Edit,
    ) -> Result<()> {
        if let Self::Restore { path, attributes, .. } = self
            && !path.is_empty()
        {
            // Rows that are taken down stay away.
            let reader = unless_taken_down(client, reader).await?;
            let done =
                Attributes::of(&reader, newest).bring_back(attributes.as_ref(), path, edit).await;
            done.context(NO_METADATA)?;
        }
        Ok(())
    }

    /// Makes the change, and gives its paths with what each had before.
    async fn apply(&self, edit: &mut Edit) -> Result<Steps> {
        if let Self::Restore { path, attributes, .. } = self
            && path.is_empty()
        {
            edit.set_attributes(attributes.clone());
        }
        let (steps, mut found) = (self.steps(edit).await?, Steps::new());
        if matches!(self, Self::Put { .. }) && steps.len() > 1 {
            for (path, _) in &steps {
                found.push((path.clone(), edit.get(path).await?));
            }
            edit.set_all(steps.into_iter().filter_map(|(path, link)| Some((path, link?)))).await?;
            return Ok(found);
        }
        for (path, link) in steps {
            // Once an earlier step has removed one twin, its path leads to the other.
            if link.is_none() && edit.as_stored(&path).await? != path {
                continue;
            }
            found.push((path.clone(), edit.get(&path).await?));
            edit.set(&path, link).await?;
        }
        Ok(found)
    }

    /// Fails if the change gives a withdrawn chunk a path that no withdrawal covers. A purge cannot spare
    /// what a version gets after its last look. `found` is what the change has found at its paths.
    pub(super) async fn ensure_safe_from_purges(
        &self,
        client: &Client,
        (publisher, now): (&Publisher, &Takedowns),
        found: &Steps,
    ) -> Result<()> {
        match (self, found.first()) {
            (Self::Put { link, .. }, _) => {
                client.ensure_still_saved(link, publisher, now).await.context("not published")
            }
            (Self::Move { .. }, Some((_, Some(link)))) => client
                .ensure_not_withdrawn(link, now)
                .await
                .context("not moved, as it must have nothing in it that is withdrawn (`rm` takes that out)"),
            (Self::Restore { link, path, attributes }, _) => {
                let top = link.top().iter().find(|top| now.of(top).is_some());
                top.map_or(Ok(()), |top| Err(Error::TakenDown(*top))).context("not published")?;
                // A whole version has the earlier one's paths, which spare unless its top is withdrawn.
                // A part comes out from under the withdrawals of the folders above it.
                if path.split('/').all(str::is_empty) {
                    return ensure_whole(&client.reader(), attributes.as_ref(), now).await;
                }
                client.ensure_not_withdrawn(link, now).await.context(
                    "not published, as a part must have nothing in it that is withdrawn \
                     (restore smaller parts, or the whole version)",
                )
            }
            (Self::Move { .. } | Self::Remove(_), _) => Ok(()),
        }
    }

    /// Whether no version since `base` has touched the change's paths, even if they look the same again.
    pub(super) async fn is_foreseen(
        &self,
        reader: &Reader,
        (base, newest): (Option<Head>, Option<&CollectionVersion>),
        Applied { old, found, untouched, .. }: &Applied,
    ) -> Result<bool> {
        let base = match base {
            Some(head) => Some(reader.version(head.record).await?),
            None => None,
        };
        let [had, has] =
            [base.as_ref(), newest].map(|it| it.and_then(CollectionVersion::attributes));
        if had != has
            && let Self::Restore { path, .. } = self
        {
            // This changes if the part has got any row since `base`.
            let mut probe = Edit::new(reader, Some(old));
            if !path.is_empty() {
                Attributes::of(reader, base.as_ref()).bring_back(has, path, &mut probe).await?;
            }
            if path.is_empty() || newest.is_some_and(|it| it.is_changed_by(&probe)) {
                return Ok(false);
            }
        }
        let mut then = Edit::new(reader, base.as_ref().map(CollectionVersion::link));
        let now = then.beside(Some(old));
        // It would make a folder again that somebody has removed or renamed.
        if let Some((path, None)) = found.last() {
            let mut folder = folder_of(path);
            while now.get(folder).await?.is_none() {
                if then.get(folder).await?.is_some() {
                    return Ok(false);
                }
                folder = folder_of(folder);
            }
        }
        // Others may have added to the same folder, even the same files. So only the paths that it still sets count.
        let folder = match self {
            Self::Put { adds: true, to, .. } => Some(&*to.path),
            _ => None,
        };
        let finds_the_same = match folder {
            Some(path) => match then.get(path).await? {
                file @ Some(Link::File(_)) => file == now.get(path).await?,
                _ => true,
            },
            None => self.apply(&mut then).await? == *found,
        };
        let Some(newest) = newest.filter(|_| finds_the_same) else {
            // A re-founding may have undone all versions.
            return Ok(finds_the_same && base.is_none());
        };
        let paths = SetPaths::new(found.iter().map(|(path, _)| &**path), folder);
        if paths.are_touched(reader, untouched.0.as_ref().or(base.as_ref()), newest).await? {
            return Ok(false);
        }
        untouched.1.get_or_init(|| newest.clone());
        Ok(true)
    }

    /// Fails if the version could not be read, or if a path that is to go may have meant a twin that is gone.
    pub(super) async fn ensure_sensible(
        &self,
        reader: &Reader,
        newest: Option<&CollectionVersion>,
        Applied { edit, found, .. }: &Applied,
    ) -> Result<()> {
        let depth = |path: &str| path.split('/').count();
        match (self, &found[..]) {
            (Self::Put { link, to, .. }, _) => Ok(edit.ensure_fits(&to.path, link).await?),
            (Self::Move { from: typed, .. }, [(from, Some(link)), (to, _)]) => {
                if depth(to) > depth(from) {
                    edit.ensure_fits(to, link).await?;
                }
                ensure_no_lost_twin(reader, newest, std::slice::from_ref(typed)).await
            }
            (Self::Remove(paths), _) => ensure_no_lost_twin(reader, newest, paths).await,
            (Self::Move { .. } | Self::Restore { .. }, _) => Ok(()),
        }
    }

    async fn steps(&self, edit: &Edit) -> Result<Steps> {
        Ok(match self {
            Self::Put { link: link @ Link::File(_), to, own_name, adds, .. } => {
                let path = inside(edit, to, own_name.as_deref()).await?;
                if *adds {
                    additions(edit, &path, link).await?
                } else {
                    vec![(path, Some(link.clone()))]
                }
            }
            Self::Put { link, to, adds: true, .. } => additions(edit, &to.path, link).await?,
            Self::Put { link, to: EditTarget { path, .. }, .. }
            | Self::Restore { link, path, .. } => {
                vec![(path.clone(), Some(link.clone()))]
            }
            Self::Remove(paths) => {
                let mut stored = Vec::new();
                for path in paths {
                    stored.push((edit.as_stored(path).await?, None));
                }
                // What lies in a folder goes before that folder does.
                stored.sort_by(|a, b| b.0.cmp(&a.0));
                stored.dedup_by(|a, b| a.0 == b.0);
                stored
            }
            Self::Move { from, to } => {
                let link = edit.get(from).await?.ok_or_else(|| Error::NoSuchPath(from.clone()))?;
                let to = inside(edit, to, from.rsplit('/').next()).await?;
                let (from, to) = (edit.as_stored(from).await?, edit.as_stored(&to).await?);
                ensure!(from != to, "{from:?} is there already");
                let is_within = from.is_empty() || to.starts_with(&format!("{from}/"));
                ensure!(!is_within, "a folder cannot be moved into itself");
                ensure!(edit.get(&to).await?.is_none(), "{to:?} exists already: remove it first");
                vec![(from, None), (to, Some(link))]
            }
        })
    }
}

/// S3 could neither read nor write a bucket whose `attributes` lack a page.
async fn ensure_whole(reader: &Reader, attributes: Option<&Link>, now: &Takedowns) -> Result<()> {
    let Some(Link::Folder(tree)) = attributes.filter(|_| !now.is_empty()) else { return Ok(()) };
    let reader = without(reader, now.clone());
    reader.list(tree).try_for_each(|_| ready(Ok(()))).await.context(NO_METADATA)
}

/// Once one twin is gone, its path leads to the other. So the same `rm` or `mv`, run twice, would take both.
async fn ensure_no_lost_twin(
    reader: &Reader,
    newest: Option<&CollectionVersion>,
    paths: &[String],
) -> Result<()> {
    let Some(version) = newest.cloned() else { return Ok(()) };
    let (now, mut inexact) = (Edit::new(reader, Some(version.link())), Vec::new());
    for typed in paths {
        let stored = now.as_stored(typed).await?;
        inexact.extend((stored != typed.trim_matches('/')).then_some((typed, stored)));
    }
    if inexact.is_empty() {
        return Ok(());
    }
    // Gives whether the version has any of the entries, and a path that meant another there.
    let look = async |version: CollectionVersion| {
        let (then, mut has_any) = (Edit::new(reader, Some(version.link())), false);
        for (typed, stored) in &inexact {
            if then.get(stored).await?.is_some() {
                has_any = true;
                if then.as_stored(typed).await? != then.as_stored(stored).await? {
                    return Ok((true, Some((*typed, version.root()))));
                }
            }
        }
        Ok((has_any, None))
    };
    let looks = reader.log(version, usize::MAX).map_ok(&look).try_buffered(VERSIONS_AT_ONCE);
    let (mut looks, mut came_later) = (pin!(looks), false);
    loop {
        match looks.try_next().await {
            Ok(None) => return Ok(()),
            Ok(Some((has_any, None))) => came_later |= !has_any,
            Ok(Some((_, Some((typed, version))))) => bail!(
                "not published: {typed:?} has gone since {version}, and what is left differs in how its accents are \
                 stored. If you mean that too, copy its name from `ls`"
            ),
            // The entries were not what the removal of a twin has left.
            Err(Error::TakenDown(..)) if came_later => return Ok(()),
            Err(error) => return Err(error).context(
                "not published: copy the name from `ls`. Its accents are stored otherwise than you have typed them, \
                 and an earlier version may have had both spellings",
            ),
        }
    }
}

/// The steps that give `path` all that `link` has, and remove nothing, in the order of their paths.
async fn additions(edit: &Edit, path: &str, link: &Link) -> Result<Steps> {
    let Some(there) = edit.get(path).await? else {
        return Ok(vec![(path.to_owned(), Some(link.clone()))]);
    };
    let found = Mutex::new(Vec::new());
    let keep = |it: Difference| {
        found
            .lock()
            .expect("nothing panics under this lock")
            .extend(it.new.is_some().then_some(it));
    };
    edit.reader().diff(&there, link, MOST_DIFFERENCES, &keep).await?;
    let (mut steps, mut clashes, mut added) = (Steps::new(), Vec::new(), HashSet::new());
    let mut found = found.into_inner().expect("nothing panics under this lock");
    found.sort_unstable_by(|a, b| a.path.cmp(&b.path));
    for Difference { path: inner, old, new } in found {
        let path = format!("{path}/{inner}").trim_matches('/').to_owned();
        let (folder, name) = path.rsplit_once('/').unwrap_or(("", &path));
        // An edit takes either spelling for the one that is there, and would overwrite that.
        if old.is_none() && spelling::may_vary(name) {
            ensure!(
                added.insert(format!("{folder}/{}", spelling::canonical(name)))
                    && edit.get(&path).await?.is_none(),
                "not published, as --add finds two entries that look like {path:?}, and differ only in \
                 how their accents are stored: merge them, or rename one"
            );
        }
        match (&old, &new) {
            (None, _) | (Some(Link::File(_)), Some(Link::File(_))) => steps.push((path, new)),
            _ => clashes.push(format!("{path:?}")),
        }
    }
    ensure!(
        clashes.is_empty(),
        "not published, as --add removes nothing, and a file and a folder would share a path: {}",
        clashes.join(", ")
    );
    Ok(steps)
}

/// The path of `to`, or of `own_name` in it if it is a folder.
async fn inside(edit: &Edit, to: &EditTarget, own_name: Option<&str>) -> Result<String> {
    if !to.is_folder && !matches!(edit.get(&to.path).await?, Some(Link::Folder(_))) {
        return Ok(to.path.clone());
    }
    let own_name =
        own_name.context("that is a folder: give the path that the file is to have in it")?;
    Ok(format!("{}/{own_name}", to.path).trim_start_matches('/').to_owned())
}

#[cfg(test)]
mod tests {
    use sectionstore_client::FolderEntry;
    use sectionstore_client::testing::{Memory, fail_each_call};
    use sectionstore_protocol::notice::{List, Notices};
    use sectionstore_protocol::testing::Cast;
    use sectionstore_protocol::{Address, Params, codec};

    use super::*;

    #[tokio::test]
    async fn a_whole_restore_does_not_go_over_a_change_of_metadata() -> Result<()> {
        let memory = Memory::new(1024);
        let (link, reader) = (memory.save_folder([]), memory.reader());
        let base = memory.save_version("maps", None, &link);
        // The same folder, packed with a folder of attributes.
        let (page, cast) = (link.top()[0], Cast::new(Params::default()));
        let field = codec::encode(&(0u8, 1u64, [[page, Address([0; 32])]; 2].concat()));
        let stamped = cast.grant_for("maps").version_above(&cast.network, 0, None, field.into(), 0);
        let changed = CollectionVersion::new(stamped.context("no version")?.version);
        assert_eq!(changed.link(), &link);
        let change =
            CollectionChange::Restore { link: link.clone(), path: String::new(), attributes: None };
        let applied = change.apply_to(&reader, Some(&link), None).await?;
        for (newest, is_foreseen) in [(&base, true), (&changed, false)] {
            let versions = (Some(base.head()), Some(newest));
            assert_eq!(change.is_foreseen(&reader, versions, &applied).await?, is_foreseen);
        }
        Ok(())
    }

    #[tokio::test]
    async fn a_whole_restore_is_refused_if_its_attributes_are_withdrawn() -> Result<()> {
        let (memory, cast) = (Memory::new(1024), Cast::new(Params::default()));
        let (link, tree) = (memory.save_repetitive(&[1]), memory.save_repetitive(&[2]));
        let client = Client::connect(&cast.ticket(), None).await?.reading_from(memory.clone());
        let attributes = Some(tree.clone());
        let change = CollectionChange::Restore { link, path: String::new(), attributes };
        for (withdrawn, is_safe) in [(Address([7; 32]), true), (tree.top()[0], false)] {
            let ((list, pieces), mut notices) = (List::new([withdrawn.0]), Notices::default());
            notices
                .amend_steward(&cast.network, &cast.steward().secret, |it| it.withdrawn = list)?;
            notices.add_pieces(&pieces);
            let mut now = Takedowns::default();
            now.follow(&notices);
            let (writer, found) = ((&memory.publisher(), &now), Steps::new());
            assert_eq!(
                change.ensure_safe_from_purges(&client, writer, &found).await.is_ok(),
                is_safe
            );
        }
        Ok(())
    }

    fn put(link: &Link, to: &str, adds: bool) -> CollectionChange {
        let (link, to) = (link.clone(), to.parse().unwrap());
        CollectionChange::Put { link, pages: UnsavedPages::default(), to, own_name: None, adds }
    }

    /// The model looks each path up in each version.
    #[tokio::test]
    async fn a_change_conflicts_exactly_if_a_version_since_its_base_has_touched_its_paths()
    -> Result<()> {
        const PATHS: [&str; 6] = ["box/a", "box/b", "box/d/e", "box/d/f", "box/\u{e9}", "other"];
        let (memory, mut counts) = (Memory::new(1024), [0; 2]);
        let (reader, publisher) = (memory.reader(), memory.publisher());
        let scan = publisher.put_stream(&b"scan"[..]).await?;
        let entry = |name: &str, link: &Link| FolderEntry { name: name.into(), link: link.clone() };
        let inner = memory.save_folder([entry("e", &scan)]);
        let folder = memory.save_folder([entry("a", &scan), entry("d", &inner)]);
        for seed in 0..300 {
            let mut dice = fastrand::Rng::with_seed(seed);
            let change = match seed % 3 {
                0 => put(&scan, "maps/box/a", false),
                way => put(&folder, "maps/box", way == 1),
            };
            let (mut edit, mut versions) = (Edit::new(&reader, None), Vec::new());
            edit.set("box/kept", Some(scan.clone())).await?;
            let (base, mut last_try) = (dice.usize(..4), None);
            for number in 0..8 {
                let path = PATHS[dice.usize(..PATHS.len())];
                edit.set(path, edit.get(path).await?.xor(Some(scan.clone()))).await?;
                versions.push(memory.publish_at("maps", versions.last(), &edit, <_>::default()));
                if number <= base || dice.u8(..3) > 0 {
                    continue;
                }
                let applied = change.apply_to(&reader, Some(edit.link()), last_try.take()).await?;
                let mut is_untouched = true;
                for version in &versions[base..] {
                    for (path, link) in &applied.found {
                        is_untouched &= edit.beside(Some(version.link())).get(path).await? == *link;
                    }
                }
                let ends = (Some(versions[base].head()), versions.last());
                assert_eq!(
                    change.is_foreseen(&reader, ends, &applied).await?,
                    is_untouched,
                    "{seed}"
                );
                counts[usize::from(is_untouched)] += 1;
                last_try = is_untouched.then_some(applied);
            }
        }
        assert!(counts.iter().all(|count| *count > 50), "{counts:?}");
        Ok(())
    }

    #[tokio::test]
    async fn no_failed_read_lets_a_repeated_put_undo_a_removal() {
        for adds in [false, true] {
            let build = async || {
                let (memory, mut versions) = (Memory::new(1024), Vec::new());
                for files in [1, 2, 1, 1] {
                    let link = memory.save_repetitive(&[1, files]);
                    versions.push(memory.save_version("maps", versions.last(), &link));
                }
                let change = put(&memory.save_repetitive(&[2]), "maps/0000", adds);
                (memory.clone(), (memory.reader(), change, versions))
            };
            type World = (Reader, CollectionChange, Vec<CollectionVersion>);
            let judge = async |(reader, change, versions): &World| {
                let applied = change.apply_to(reader, Some(versions[3].link()), None).await?;
                let ends = (Some(versions[0].head()), versions.last());
                change.is_foreseen(reader, ends, &applied).await.inspect(|it| assert!(!it))
            };
            fail_each_call(build, judge, async |_| ()).await;
        }
    }

    #[tokio::test]
    async fn an_addition_that_has_lost_a_race_elsewhere_is_not_made_again() -> Result<()> {
        let memory = Memory::new(1024);
        let entry = |name: &str, files| FolderEntry {
            name: name.into(),
            link: memory.save_repetitive(&[files]),
        };
        let root = |own, other| memory.save_folder([entry("own", own), entry("other", other)]);
        let (link, reader) = (memory.save_repetitive(&[9000]), memory.reader());
        let change = CollectionChange::Put {
            link: link.clone(),
            pages: UnsavedPages::default(),
            to: "maps/own".parse()?,
            own_name: None,
            adds: true,
        };
        let first = change.apply_to(&reader, Some(&root(10, 1)), None).await?;
        let second = change.apply_to(&reader, Some(&root(20, 1)), Some(first)).await?;
        assert_eq!((second.edit.link(), second.found.len()), (&root(9000, 1), 8980));
        memory.state().unavailable.insert(link.top()[0]);
        let third = change.apply_to(&reader, Some(&root(20, 2)), Some(second)).await?;
        assert_eq!(third.edit.link(), &root(9000, 2));
        Ok(())
    }
}
