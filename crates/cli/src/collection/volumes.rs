//! Refusing a change that would leave a published volume with a redacted scan's old forms, or without its rows.

use anyhow::{Context, Result, bail};
use sectionstore_client::sheets::TABLE;
use sectionstore_client::{Client, FileLink, Link, Name, Reference, Root, Unread};
use sectionstore_prepare::{Checked, Edited, Harm};

use super::CollectionChange;
use super::change::Applied;
use crate::console::{count, note, program};
use crate::other_forms::argument;

/// Where a change's files come from.
pub enum Origin {
    /// With what has been checked of them on disk.
    New(Checked),
    /// It has been published once, and must go back as it is.
    Mirror,
}

impl Origin {
    /// What only brings an earlier state back gets a warning. With `passes_lost`, so does a volume that no node has.
    pub(super) async fn ensure_whole_volumes(
        &self,
        (client, name): (&Client, &Name),
        change: &CollectionChange,
        Applied { edit, old, found, .. }: &Applied,
        passes_lost: bool,
    ) -> Result<()> {
        if found.iter().all(|(_, had)| had.is_none()) {
            return Ok(());
        }
        let (checked, only_warns) = match self {
            Self::New(checked) => (checked, matches!(change, CollectionChange::Restore { .. })),
            Self::Mirror => (&Checked::default(), true),
        };
        let takedowns = client.takedowns().await.context("not published")?;
        let edited = Edited {
            versions: [old, edit.link()],
            checked,
            adds: matches!(change, CollectionChange::Put { adds: true, .. }),
            is_taken_down: &|it: &FileLink| {
                Link::File(it.clone()).top().iter().any(|chunk| takedowns.of(chunk).is_some())
            },
        };
        let harms = match edited.harms(&edit.reader()).await {
            Ok(harms) => harms,
            Err(cause) => {
                let is_lost = match cause.unread() {
                    Unread::Missing(_) | Unread::Flawed | Unread::TakenDown | Unread::Absent => {
                        true
                    }
                    Unread::Unknown => false,
                };
                // A version that cannot be read must not stand in the way of the one that mends it.
                if only_warns || is_lost && passes_lost {
                    note(format_args!("warning: cannot tell what this does to volumes: {cause}"));
                    return Ok(());
                }
                let way = if is_lost { " (--yes goes on without)" } else { "" };
                return Err(cause)
                    .context(format!("cannot tell what this changes in volumes{way}"));
            }
        };
        let place =
            |it: &Harm| argument(&Reference::new(Root::Name(name.clone(), None), &it.volume));
        if only_warns {
            harms.iter().for_each(|it| {
                note(format_args!("warning: in the volume {}, {}.", place(it), words(it)))
            });
            return Ok(());
        }
        let Some(first) = harms.first() else { return Ok(()) };
        let (what, place, program) = (words(first), place(first), program());
        let way = match first.lacks_masters {
            true => "Its masters are not published, so a fetched copy will not do. Make the change in the folder that \
                     has them, and `prepare` and `put` that as before"
                .to_owned(),
            false => format!(
                "In a copy from `{program} get {place} -o DIR`, run `{program} prepare DIR`, make the change, and \
                 run that again. Then `{program} put DIR --into {place}`, without --add"
            ),
        };
        bail!(
            "not published, as a volume changes as a whole: {what}. {way}. To replace the volume by another, `rm` it first"
        )
    }
}

fn words(Harm { outdated, unlisted, .. }: &Harm) -> String {
    let old = outdated
        .iter()
        .map(|(form, scan)| format!("{form:?} stays as it is while {scan:?} changes or goes"));
    let left = unlisted.iter().filter(|it| !outdated.contains_key(*it));
    let mut all = old.chain(left.map(|it| format!("{it:?} stays and leaves {TABLE}")));
    let first = all.next().unwrap_or_default();
    match all.count() {
        0 => first,
        more => format!("{first} ({} too)", count(more, "other file")),
    }
}
