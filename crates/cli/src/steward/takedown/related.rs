//! What a withdrawal leaves public, although it may be the same record: other forms, other versions' contents, and the
//! volume's PDFs and METS.
//!
//! Names only suggest these, or the table of a version that was not named. So none is withdrawn unasked. The steward gets the list, and the command that covers it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;
use std::pin::pin;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::future::{join_all, ready};
use futures_util::{StreamExt, TryStreamExt};
use sectionstore_client::forms::Kinship;
use sectionstore_client::sheets::{Belonging, TABLE, Volume};
use sectionstore_client::{
    Client, CollectionVersion, Difference, Error, Link, Reader, Reference, Root,
};
use sectionstore_protocol::Address;
use sectionstore_protocol::notice::Takedowns;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::sheets::Sheets;
use crate::console::{count, program, quoted};
use crate::other_forms::{KEPT_VOLUMES_BYTES, argument, wholes};

/// A withdrawal may be urgent. It looks for so long in the version that is named, and in the earlier or the later ones.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(10));
/// The entries that are listed around one folder, and the differences that are noted between two of its states.
const MOST_ENTRIES: usize = 1_000_000;
const VERSIONS_AT_ONCE: usize = 16;
/// The lines of one list. Its command and the JSON have all.
const MOST_SHOWN: usize = 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Relation {
    Form,
    Whole,
    Earlier,
    Possible,
    /// It may be the redacted copy.
    Later,
}

impl Relation {
    /// This one, unless it is only possible.
    fn by(self, kinship: Kinship) -> Self {
        if kinship <= Kinship::Likely { self } else { Self::Possible }
    }

    /// For programs, and for people.
    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Form => ("form", "another form"),
            Self::Whole => ("whole", "may hold the whole volume"),
            Self::Earlier => ("earlier", "in an earlier version"),
            Self::Possible => ("possible", "a similar name or place"),
            Self::Later => ("later", "in a later version"),
        }
    }
}

struct Candidate {
    relation: Relation,
    at: Reference,
    link: Link,
}

/// What is withdrawn in one folder.
enum Target<'a> {
    Files(Vec<&'a str>),
    Folder(Link),
}

#[derive(Default)]
pub struct Related {
    found: Vec<Candidate>,
    /// Where it could not look.
    doubts: BTreeSet<String>,
}

impl Related {
    /// Looks around the `paths`, for all that readers still get once the chunks `after` are withdrawn. The `sheets`
    /// have shown some of that.
    pub async fn find(
        client: &Client,
        (paths, sheets): (&[Reference], &Sheets),
        before: &Takedowns,
        after: &BTreeSet<Address>,
    ) -> Self {
        let (mut related, refused) = (Self::default(), before.clone());
        let check =
            move |chunk| refused.of(&chunk).map_or(Ok(()), |_| Err(Error::TakenDown(chunk)));
        let reader = client.reader().with_filter(check).with_kept_volumes(KEPT_VOLUMES_BYTES);
        let forms = Vec::from_iter(sheets.taken());
        let same_root = |a: &Reference, b: &Reference| a.root == b.root;
        for paths in paths.chunk_by(same_root).chain(forms.chunk_by(same_root)) {
            if let Err(cause) = related.look_around(client, &reader, paths).await {
                related.doubt(&paths[0].root, &cause);
            }
        }
        let is_down = |chunk: &Address| after.contains(chunk) || before.is_purged(chunk);
        // A path that was named and is spared has its own warning.
        related.found.retain(|it| {
            it.link.bytes() > 0 && !it.link.top().iter().any(is_down) && !paths.contains(&it.at)
        });
        related.found.retain(|it| !sheets.shows(&it.at.path, &it.link));
        // A table that gives it to another sheet may be wrong.
        for other in related.found.iter_mut().filter(|it| sheets.is_stated(&it.at.path, &it.link)) {
            other.relation = other.relation.max(Relation::Possible);
        }
        related.found.sort_by_key(|it| it.relation);
        let mut seen = HashSet::new();
        related.found.retain(|it| seen.insert((it.at.path.clone(), it.link.clone())));
        related
    }

    fn doubt(&mut self, root: &Root, cause: &Error) {
        if !matches!(cause, Error::TakenDown(_) | Error::NoSuchPath(_)) {
            self.doubts.insert(format!("not all of {root} could be looked at: {cause}"));
        }
    }

    /// All `paths` have one root.
    async fn look_around(
        &mut self,
        client: &Client,
        reader: &Reader,
        paths: &[Reference],
    ) -> Result<(), Error> {
        let root = &paths[0].root;
        let top = client.resolve(&Reference::new(root.clone(), "")).await?;
        let (mut files, mut targets) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for Reference { path, .. } in paths {
            let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
            match reader.resolve(&top.link, path).await {
                Ok(link @ Link::Folder(_)) => targets.push((&**path, Target::Folder(link))),
                Ok(Link::File(_)) => files.entry(folder).or_default().push(name),
                Err(cause) => self.doubt(root, &cause),
            }
        }
        targets.extend(files.into_iter().map(|(folder, names)| (folder, Target::Files(names))));
        let mut folders = BTreeSet::from_iter(targets.iter().map(|it| it.0.to_owned()));
        match timeout(PATIENCE.0, look(reader, (root, &top.link), &targets)).await {
            Ok((related, volume)) => {
                folders.extend(volume);
                self.add(related, None);
            }
            Err(_) => _ = self.doubts.insert(format!("{root} took too long to look at")),
        }
        if let (Root::Name(name, _), Some(named)) = (root, top.version) {
            let number = named.number();
            let mut sheets = Vec::new();
            for Reference { path, .. } in paths {
                // The look at this version has told of a failure.
                let stated = timeout(PATIENCE.1, reader.belonging(&top.link, path)).await;
                let Ok(Ok(stated)) = stated else { break };
                sheets.extend(stated.filter(|it| it.sheets().count() == 1));
            }
            let targets = (&targets[..], &sheets[..]);
            self.look_back(reader, (named, number), targets, &folders).await;
            let newest =
                client.resolve(&Reference::new(Root::Name(name.clone(), None), "")).await?;
            if let Some(newest) = newest.version.filter(|it| it.number() > number) {
                self.look_back(reader, (newest, number), targets, &folders).await;
            }
        }
        Ok(())
    }

    /// Looks in each version from `newest` back in which the `folders` are not as in a later one. It passes over the one
    /// with the `number` that was named, and ends there if it began later.
    async fn look_back(
        &mut self,
        reader: &Reader,
        (newest, number): (CollectionVersion, u64),
        (targets, sheets): (&[(&str, Target<'_>)], &[Belonging]),
        folders: &BTreeSet<String>,
    ) {
        let (mut last, mut seen) = (newest.root(), HashSet::new());
        let with_state = |version: CollectionVersion| async move {
            let links = join_all(folders.iter().map(|it| reader.resolve(version.link(), it))).await;
            // What cannot be read is looked at, so that the cause is told.
            let is_known = links.iter().all(|it| matches!(it, Ok(_) | Err(Error::NoSuchPath(_))));
            Ok((version, is_known.then(|| Vec::from_iter(links.into_iter().map(Result::ok)))))
        };
        let is_later = newest.number() > number;
        let versions = reader.log(newest, usize::MAX);
        let versions = versions.try_take_while(|it| ready(Ok(!is_later || it.number() > number)));
        let versions = versions.map_ok(with_state).try_buffered(VERSIONS_AT_ONCE);
        let changed = versions.try_filter(|(version, state)| {
            ready(state.clone().is_none_or(|it| seen.insert(it)) && version.number() != number)
        });
        let looks = changed.map_ok(|(version, _)| async move {
            let at = (&version.root(), version.link());
            let mut related = look(reader, at, targets).await.0;
            for named in sheets.chunk_by(|a, b| a.folder == b.folder) {
                // That look has told of a failure.
                let other = reader.belonging(at.1, &named[0].path(TABLE)).await.ok().flatten();
                if let (Some(Belonging { folder, volume: Ok(other), .. }), Ok(volume)) =
                    (other, &named[0].volume)
                    && folder == named[0].folder
                {
                    related.follow_bytes((named, volume), (at.0, &other));
                }
            }
            Ok((version.root(), related))
        });
        let work = async {
            let mut looks = pin!(looks.try_buffered(VERSIONS_AT_ONCE));
            while let Some(next) = looks.next().await {
                let (root, related) = next?;
                self.add(related, Some(if is_later { Relation::Later } else { Relation::Earlier }));
                last = root;
            }
            Ok::<_, Error>(())
        };
        let cause = match timeout(PATIENCE.1, work).await {
            Ok(Ok(())) => return,
            Ok(Err(cause)) => cause.to_string(),
            Err(_) => "that took too long".to_owned(),
        };
        self.doubts.insert(format!("not all versions before {last} were looked at: {cause}"));
    }

    /// Corrects what names have suggested in the `other` version of a `volume`, in which these files were `named`.
    fn follow_bytes(
        &mut self,
        (named, volume): (&[Belonging], &Volume),
        (root, other): (&Root, &Volume),
    ) {
        let meant = BTreeSet::from_iter(named.iter().flat_map(Belonging::sheets).map(|it| it.0));
        let (across, stated) = (other.across(volume), &named[0]);
        let is_lost =
            across.has_moved && meant.iter().any(|it| !across.places.contains(&Some(*it)));
        let others = (0..volume.sheets.len()).filter(|it| !meant.contains(it));
        let innocent =
            HashSet::<_>::from_iter(others.flat_map(|it| volume.own_files(it)).map(|it| it.2));
        let (mut dropped, mut added) = (HashSet::new(), Vec::new());
        for (at, sheet) in other.sheets.iter().enumerate() {
            let relation = match across.places[at] {
                Some(place) if meant.contains(&place) => Some(Relation::Earlier),
                None if !across.has_moved => continue,
                None if is_lost && !across.is_kept[at] => Some(Relation::Possible),
                Some(_) | None => None,
            };
            dropped.extend(other.own_files(at).map(|it| stated.path(it.1)));
            let forms =
                sheet.forms().filter_map(|(_, path)| Some((relation?, path, other.link(path)?)));
            added.extend(forms.filter(|it| !innocent.contains(it.2)).map(
                |(relation, path, link)| Candidate {
                    relation,
                    at: Reference::new(root.clone(), &stated.path(path)),
                    link: Link::File(link.clone()),
                },
            ));
        }
        self.found.retain(|it| !dropped.contains(&it.at.path));
        self.found.extend(added);
        self.doubts.extend(is_lost.then(|| {
            format!("the sheets of {:?} have other names in {root}, and none there has this one's bytes", stated.folder)
        }));
    }

    fn add(&mut self, other: Self, at_least: Option<Relation>) {
        let relation = |it: &Candidate| it.relation.max(at_least.unwrap_or(it.relation));
        self.found
            .extend(other.found.into_iter().map(|it| Candidate { relation: relation(&it), ..it }));
        self.doubts.extend(other.doubts);
    }

    pub fn json(&self) -> Value {
        let found = self.found.iter().map(|it| {
            json!({ "what": it.at.to_string(), "link": it.link.to_string(), "relation": it.relation.words().0 })
        });
        json!({ "found": Vec::from_iter(found), "doubts": self.doubts })
    }

    /// Its paragraphs, for the steward whose folder is `dir`.
    pub fn text(&self, dir: &Path) -> Vec<String> {
        let (likely, possible) =
            self.found.split_at(self.found.partition_point(|it| it.relation < Relation::Possible));
        let lists = [
            (likely, "that may be the same record", "To cover all of these"),
            (
                possible,
                "with a similar name or place",
                "Look at each, as it may be another record. To cover them",
            ),
        ];
        let lists = lists.into_iter().filter(|it| !it.0.is_empty()).map(|(all, what, advice)| {
            let lines = all.iter().take(MOST_SHOWN);
            let lines =
                lines.map(|it| format!("\n  {:?} ({})", it.at.to_string(), it.relation.words().1));
            format!(
                "Readers can still get {} {what}:{}{}\n{advice}: {} steward withdraw --dir {} {}",
                count(all.len(), "item"),
                String::from_iter(lines),
                if all.len() > MOST_SHOWN { "\n  ..." } else { "" },
                program(),
                quoted(dir),
                Vec::from_iter(all.iter().map(|it| argument(&it.at))).join(" "),
            )
        });
        let doubts = self.doubts.iter().map(|it| format!("Other forms may stay public, as {it}"));
        lists.chain(doubts).collect()
    }
}

/// What is related to the `targets` under one root, and the folders in which any of that lies.
async fn look(
    reader: &Reader,
    (root, top): (&Root, &Link),
    targets: &[(&str, Target<'_>)],
) -> (Related, BTreeSet<String>) {
    let (mut related, mut folders) = (Related::default(), BTreeSet::new());
    let mut volumes = BTreeSet::new();
    for (folder, target) in targets {
        let names = if let Target::Files(names) = target { &names[..] } else { &[] };
        let table =
            reader.belonging(top, &format!("{folder}/{}", names.first().unwrap_or(&""))).await;
        let stated = table.inspect_err(|cause| related.doubt(root, cause)).ok().flatten();
        let mut found = Vec::from_iter(stated.iter().flat_map(|it| stated_forms(it, names)));
        folders.extend(stated.iter().map(|it| it.folder.clone()));
        if let Some(stated) = stated.as_ref().filter(|it| it.sheets().count() == 1)
            && volumes.insert(stated.folder.clone())
        {
            match wholes(reader, top, stated).await {
                Ok(all) => found.extend(all.into_iter().map(|it| (Relation::Whole, it.0, it.1))),
                Err(cause) => related.doubt(root, &cause),
            }
        }
        let (at, notes) = ((top, *folder, stated.as_ref()), (&mut folders, &mut related.doubts));
        if let Err(cause) = look_at(reader, at, target, &mut found, notes).await {
            related.doubt(root, &cause);
        }
        // The tables of other volumes have the same name.
        if stated.is_some() && names == [TABLE] {
            found.retain(|it| Path::new(&it.1).parent() == Some(Path::new(folder)));
        }
        related.found.extend(found.into_iter().map(|(relation, path, link)| Candidate {
            relation,
            at: Reference::new(root.clone(), &path),
            link,
        }));
    }
    (related, folders)
}

/// What a table states for the files with these `names` in one folder, of which `first` is for the first.
fn stated_forms(first: &Belonging, names: &[&str]) -> Vec<(Relation, String, Link)> {
    let end = first.within.len() - names.first().map_or(0, |it| it.len());
    let (start, mut found) = (&first.within[..end], Vec::new());
    for name in names {
        let stated = Belonging { within: format!("{start}{name}"), ..first.clone() };
        let mut sheets = stated.sheets();
        if let (Some((_, sheet)), None) = (sheets.next(), sheets.next()) {
            let forms = stated.forms(sheet);
            found.extend(
                forms.filter_map(|it| Some((Relation::Form, it.path, Link::File(it.link?)))),
            );
        }
    }
    found
}

async fn look_at(
    reader: &Reader,
    (top, folder, stated): (&Link, &str, Option<&Belonging>),
    target: &Target<'_>,
    found: &mut Vec<(Relation, String, Link)>,
    (folders, doubts): (&mut BTreeSet<String>, &mut BTreeSet<String>),
) -> Result<(), Error> {
    let names = if let Target::Files(names) = target { &names[..] } else { &[] };
    let mut forms = reader.forms(top, (folder, names), MOST_ENTRIES, true).await?;
    let parent = |path: &str| path.rsplit_once('/').unwrap_or_default().0.to_owned();
    for form in forms.of_each.into_iter().flatten() {
        folders.insert(parent(&form.path));
        if form.is_shifted {
            doubts.insert(format!(
                "{:?} is counted from another number: look at the sheets before and after it too",
                form.path
            ));
        }
        let kinship = if form.is_shifted { Kinship::Possible } else { form.kinship };
        found.push((Relation::Form.by(kinship), form.path, form.link));
    }
    let is_within = |path: &str, folder: &str| Path::new(path).starts_with(folder);
    forms.wholes.retain(|path, _| !(names.is_empty() && is_within(path, folder)));
    forms.wholes.retain(|path, _| stated.is_none_or(|it| it.count_at(path) != 1));
    // What is only possible may lie in a folder that changes with every version.
    let is_likely = |it: &(&String, &(Link, Kinship))| it.1.1 <= Kinship::Likely;
    folders.extend(forms.wholes.iter().filter(is_likely).map(|it| parent(it.0)));
    folders.extend(forms.folders.iter().filter(is_likely).map(|it| it.0.clone()));
    let graded =
        |relation: Relation| move |(path, (link, kinship))| (relation.by(kinship), path, link);
    found.extend(forms.wholes.into_iter().map(graded(Relation::Whole)));
    if let Target::Folder(named) = target {
        forms.folders.retain(|path, _| !is_within(path, folder) && !is_within(folder, path));
        found.extend(forms.folders.into_iter().map(graded(Relation::Form)));
        let (state, found) = (reader.resolve(top, folder).await?, Mutex::new(found));
        let note = |Difference { path, old, .. }| {
            let old = old.map(|link| (Relation::Earlier, format!("{folder}/{path}"), link));
            found.lock().expect("nothing panics under this lock").extend(old);
        };
        reader.diff_past_takedowns(&state, named, MOST_ENTRIES as u64, &note).await?;
    }
    forms.gap.map_or(Ok(()), Err)
}
