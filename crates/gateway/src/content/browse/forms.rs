//! A record's [other forms](sectionstore_client::forms), for hits and citations. Neither shows one that is taken down.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use futures_util::future::join_all;
use sectionstore_client::forms::Kinship;
use sectionstore_client::sheets::Belonging;
use sectionstore_client::{Link, Reader};

use super::optional;
use crate::content::inside::Inside;
use crate::content::media::image_rank;
use crate::place::join;
use crate::problem::Problem;

/// The entries that are listed around one folder: those of 10,000 sheets in four forms.
const MOST_ENTRIES: usize = 40_000;

fn parent(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

/// It lists denied files too, or another image would stand in for one.
async fn reader(top: &Inside) -> Result<Reader, Problem> {
    Ok(top.admit("").await?.ok_or(Problem::Denied)?.reader)
}

/// The path of the scan for each of the `paths` that surely has one. Of several, it is the one that browsers show best.
pub(super) async fn scans_of(top: &Inside, paths: &[String]) -> HashMap<String, String> {
    let mut folders = HashMap::<_, Vec<_>>::new();
    for (folder, name) in paths.iter().map(|it| parent(it)).filter(|it| image_rank(it.1).is_none())
    {
        folders.entry(folder).or_default().push(name);
    }
    let look = async |folder: &str, names: &[&str]| {
        let scans =
            reader(top).await?.scans(&top.place.root, (folder, names), MOST_ENTRIES).await?;
        let mut found = Vec::new();
        for (name, scans) in names.iter().zip(scans) {
            let best =
                scans.into_iter().min_by_key(|it| image_rank(&it.path).unwrap_or(usize::MAX));
            if let Some(scan) = best
                && top.admit(&scan.path).await?.is_some()
            {
                found.push((join(folder, name), scan.path));
            }
        }
        Ok(found)
    };
    let looks = Vec::from_iter(folders.iter().map(|(folder, names)| optional(look(folder, names))));
    join_all(looks).await.into_iter().flatten().flatten().collect()
}

/// What a citation of the file at `path` says if its sheet has another name in the `new` version, and the path of
/// that sheet there, if bytes show it.
pub(super) async fn follow(
    old: &Inside,
    new: &Inside,
    path: &str,
) -> Result<Option<(&'static str, Option<String>)>, Problem> {
    let (Some(before), Some(after)) = tokio::try_join!(old.belonging(path), new.belonging(path))?
    else {
        return Ok(None);
    };
    let (Ok(was), Ok(is)) = (&before.volume, &after.volume) else { return Ok(None) };
    let ([at], true) = (was.sheets_of(&before.within), before.folder == after.folder) else {
        return Ok(None);
    };
    let across = was.across(is);
    Ok(match across.places[*at] {
        Some(place) if !is.sheets_of(&after.within).contains(&place) => {
            let said = match across.is_kept[*at] {
                true => "This sheet has the same scan in it, under another name.",
                false => "This sheet has changed since, and has another name.",
            };
            Some((said, is.own_files(place).next().map(|it| after.path(it.1))))
        }
        None if across.has_moved => Some((
            "Sheets have been renumbered since, and this one may have changed or gone.",
            None,
        )),
        Some(_) | None => None,
    })
}

/// What a citation of the file at `path` says, if the file itself is the same in the `old` and the `new` version.
pub(super) async fn compare(old: &Inside, new: &Inside, path: &str) -> Result<String, Problem> {
    let ((before, is_whole), (after, is_whole_too)) =
        tokio::try_join!(forms_of(old, path), forms_of(new, path))?;
    let all = BTreeSet::from_iter(before.iter().chain(&after).map(|(path, it)| (it.0, path)));
    let are_both_stated = all.iter().all(|it| it.0.is_none());
    for (kinship, path) in all {
        let [was, is] = [&before, &after].map(|forms| forms.get(path).map(|it| &it.1));
        if was == is {
            continue;
        }
        let shown = async |top: &Inside| Ok::<_, Problem>(top.admit(path).await?.map(|it| it.link));
        let fate = match (shown(old).await?, shown(new).await?) {
            // The file is in both versions, and only one table has it in the sheet's row.
            (was, is) if was == is && was.is_some() && are_both_stated => "paired otherwise",
            (was, is) if was == is => continue,
            (Some(_), Some(_)) => "replaced",
            (Some(_), None) => "removed",
            (None, _) => "added",
        };
        return Ok(match kinship {
            None => format!("This record has changed since: {path} has been {fate}."),
            Some(Kinship::Beside) => {
                format!("This record has changed since: {} has been {fate}.", parent(path).1)
            }
            _ => format!(
                "This file is the same in it, but {path}, which may be another form of it, has been {fate}."
            ),
        });
    }
    let (was, is) = tokio::try_join!(label_of(old, path), label_of(new, path))?;
    Ok(match is_whole && is_whole_too {
        _ if was.zip(is).is_some_and(|(was, is)| was != is) => "This record has the same files in it, and another label.".into(),
        true => "This record is the same in it.".into(),
        false => "This file is the same in it, but not all that may be another form of it could be compared.".into(),
    })
}

async fn label_of(top: &Inside, path: &str) -> Result<Option<Vec<String>>, Problem> {
    let labels = |it: Belonging| Vec::from_iter(it.sheets().map(|it| it.1.label.clone()));
    Ok(top.belonging(path).await?.map(labels).filter(|it| it.len() == 1))
}

/// By their paths. One that a table states has no kinship, as nothing is guessed.
type Found = BTreeMap<String, (Option<Kinship>, Option<Link>)>;

/// And whether those are all.
async fn forms_of(top: &Inside, path: &str) -> Result<(Found, bool), Problem> {
    if let Some(stated) = top.belonging(path).await?.filter(|it| it.sheets().next().is_some()) {
        let forms = stated.sheets().flat_map(|(_, sheet)| stated.forms(sheet));
        return Ok((forms.map(|it| (it.path, (None, it.link.map(Link::File)))).collect(), true));
    }
    let (folder, name) = parent(path);
    let found =
        reader(top).await?.forms(&top.place.root, (folder, &[name]), MOST_ENTRIES, false).await?;
    let forms = found.of_each.into_iter().flatten();
    Ok((
        forms.map(|it| (it.path, (Some(it.kinship), Some(it.link)))).collect(),
        found.gap.is_none(),
    ))
}
