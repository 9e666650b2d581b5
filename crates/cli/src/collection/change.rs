//! Making a change to a collection its next version.
//!
//! A change is meant for the version that was the newest when the command began. If others have
//! published since, it goes on top of their versions, unless those have touched the same paths: then
//! somebody has to look.

use std::collections::HashSet;
use std::io::{BufRead, IsTerminal};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use sectionstore_client::{
    Client, CollectionVersion, Difference, Edit, Error, GATEWAY_LAG, Grant, Link, Name, Publisher,
    Reader, Reference, Root, escape, spelling,
};
use sectionstore_protocol::client::PublishError;
use sectionstore_protocol::history::Invalid;
use sectionstore_protocol::names::Head;
use sectionstore_protocol::notice::Takedowns;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::EditTarget;
use super::summary::{MOST_DIFFERENCES, Summary};
use crate::access::{Access, Permission};
use crate::console::{self, Console, note, program};

/// Between attempts to have the newest version confirmed.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// What every command that writes takes.
#[derive(clap::Args)]
pub struct Publishing {
    /// Do not ask before a large removal from a collection
    #[arg(long)]
    yes: bool,
    /// Give up once no chunk has been saved for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    patience: u64,
    /// Announce a version before every gateway knows of it. For tests that need many versions quickly
    #[arg(long, hide = true)]
    no_wait: bool,
    #[command(flatten)]
    pub access: Access,
    #[command(flatten)]
    pub permission: Permission,
}

pub enum CollectionChange {
    /// A folder takes the place of `to`. So does a file, unless `to` is a folder to put it in.
    Put {
        link: Link,
        to: EditTarget,
        own_name: Option<String>,
        /// Whether a folder's files go beside those of `to` instead.
        adds: bool,
    },
    /// Takes the place of whatever is at `path`.
    Restore {
        link: Link,
        path: String,
        /// Those of its version. They come back only with the whole of that.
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

impl Publishing {
    pub async fn publisher(&self, client: &Client, grant: Grant) -> Result<Publisher> {
        let tell = |wait| console::above_progress(|| note(wait));
        let (publisher, began) = (client.publisher(grant)?, Instant::now());
        let takedowns = loop {
            match client.fresh_takedowns().await {
                // If no node answers at all, the ticket or the connection is more likely at fault.
                Err(Error::UnknownTakedowns) if began.elapsed().as_secs() < self.patience => {
                    note("Waiting for a node that says what has been taken down.");
                }
                takedowns => break takedowns.context("not saved")?,
            }
        };
        Ok(publisher.refusing(takedowns).with_patience(Duration::from_secs(self.patience), tell))
    }

    /// Publishes the change that `prepare` gives, and prints the new version's link. `prepare` may take
    /// hours, so the name is looked up both before and after it.
    pub async fn run(
        &self,
        console: Console,
        name: &Name,
        prepare: impl AsyncFnOnce(&Client, &Publisher) -> Result<CollectionChange>,
    ) -> Result<()> {
        let grant = self.permission.grant()?;
        ensure!(
            grant.name() == Some(name),
            "this grant is not for the name {name}: ask the steward for one (`steward grant --name {name}`)"
        );
        let publish = async |client: &Client| {
            let publisher = self.publisher(client, grant.clone()).await?;
            // This need not be confirmed: one that is out of date can only raise a false alarm.
            let base = client.standing(name).await?.head;
            let change = prepare(client, &publisher).await?;
            let done = self.publish(client, (&grant, &publisher), (name, base), &change).await?;
            if !self.no_wait {
                outwait_gateways().await;
            }
            Ok((done, client.stats().await?.written_bytes))
        };
        let ((version, summary), sent) = self.access.run(publish).await?;
        let link = version.link();
        let json = json!({
            "link": link.to_string(), "bytes": link.bytes(), "sent_bytes": sent, "name": name,
            "version": version.number(), "record": version.address().to_string(), "changes": summary,
        });
        console.report(&json, link)?;
        note(match summary {
            Some(_) => format!(
                "Published {}, which has {} in all.",
                version.root(),
                ByteSize(link.bytes())
            ),
            None => format!("Nothing changes, so {} is still the newest version.", version.root()),
        });
        Ok(())
    }

    /// Gives the newest version, and what it has changed if it is new. The change is meant for `base`.
    async fn publish(
        &self,
        client: &Client,
        (grant, publisher): (&Grant, &Publisher),
        (name, base): (&Name, Option<Head>),
        change: &CollectionChange,
    ) -> Result<(CollectionVersion, Option<Summary>)> {
        let (reader, mut publisher, mut shown) = (client.reader(), publisher.clone(), None);
        loop {
            let newest = self.newest(client, name).await?;
            let is_new = matches!(change, CollectionChange::Put { .. });
            ensure!(is_new || newest.is_some(), Error::NoSuchName(name.clone()));
            let mut edit = Edit::new(&reader, newest.as_ref().map(CollectionVersion::link));
            let old = edit.link().clone();
            let found = change.apply(&mut edit).await?;
            if let Some(newest) = newest.as_ref().filter(|newest| !newest.is_changed_by(&edit)) {
                return Ok((newest.clone(), None));
            }
            if newest.as_ref().map(CollectionVersion::head) != base {
                let expected = change.found_in(&reader, base).await.with_context(|| {
                    format!("not published: another publisher has changed {name} meanwhile")
                })?;
                // An addition overwrites nobody's work where it finds nothing.
                let adds = matches!(change, CollectionChange::Put { adds: true, .. });
                let is_foreseen = |(path, link): &(String, Option<Link>)| {
                    let at = expected.binary_search_by_key(&path, |(path, _)| path);
                    link.is_none() || at.is_ok_and(|at| expected[at].1 == *link)
                };
                ensure!(
                    expected == found || adds && found.iter().all(is_foreseen),
                    "not published: another publisher has changed the same part of {name} meanwhile; \
                     see `{} diff {name}`, and run this again if it is still right",
                    program()
                );
            }
            if shown.is_none() {
                warn_of_twins(&reader, &old, &found).await;
                shown = Some(self.confirm(&edit, &old, change).await?);
            }
            let now = client.await_takedowns(&publisher).await.context("not published")?;
            // A folder that has been withdrawn since it was read would give all else in it new paths.
            if let Some(page) = edit.opened().into_iter().find(|page| now.of(page).is_some()) {
                return Err(Error::TakenDown(page)).context("not published");
            }
            change.ensure_safe_from_purges(client, (&publisher, &now), &found).await?;
            // The pages that the edit has made can be withdrawn too, as those of an earlier version.
            publisher = publisher.refusing(now);
            let saved = client.save_version((grant, &publisher), newest.as_ref(), &edit).await?;
            // Checking and saving can take long enough for a withdrawal and a purge.
            let now = client.await_takedowns(&publisher).await.context("not published")?;
            if publisher.unaware_of(&now).next().is_some() {
                continue;
            }
            match client.decide(saved).await {
                Err(Error::Overtaken { number, .. }) => note(format_args!(
                    "Another publisher was first with {name}@{number}. Going on from there."
                )),
                // A re-founding has closed its number, or has had a version brought back before it.
                Err(Error::NotPublished(PublishError::Refused(Invalid::NotNext))) => {
                    note(format_args!("{name} has changed meanwhile. Going on from there."));
                }
                published => return Ok((published?, shown)),
            }
        }
    }

    async fn newest(&self, client: &Client, name: &Name) -> Result<Option<CollectionVersion>> {
        let began = Instant::now();
        loop {
            match client.newest(name).await {
                Err(Error::Unconfirmed { .. }) if began.elapsed().as_secs() < self.patience => {
                    note(format_args!("Waiting for a quorum of the elders who keep {name}."));
                    sleep(RETRY_AFTER).await;
                }
                newest => return Ok(newest?),
            }
        }
    }

    /// Prints what the edit does to `old`, and fails if it removes much and the user does not agree.
    async fn confirm(&self, edit: &Edit, old: &Link, change: &CollectionChange) -> Result<Summary> {
        let summary = match Summary::of(&edit.reader(), old, edit.link()).await {
            // A version that cannot be read must not stand in the way of the one that mends it.
            Err(cause) if self.yes => {
                note(format_args!("warning: cannot tell what this changes: {cause}"));
                return Ok(Summary::default());
            }
            summary => summary.context("cannot tell what this changes (--yes goes on without)")?,
        };
        note(&summary);
        if let CollectionChange::Put { link: Link::Folder(_), to, own_name, .. } = change
            && summary.removes_any()
        {
            let inside = format!("{}/{}", to.path, own_name.as_deref().unwrap_or("FOLDER"));
            note(format_args!(
                "A folder takes the place of what is there, so this removes {}. To keep that and add \
                 to it, use --add. To put the folder inside, give its whole path: {}",
                summary.removed,
                Reference::new(Root::Name(to.name.clone(), None), &inside)
            ));
        }
        if self.yes
            || matches!(change, CollectionChange::Move { .. })
            || !summary.removes_much_of(old)
        {
            return Ok(summary);
        }
        let question = format!("this removes {}", summary.removed);
        ensure!(
            std::io::stdin().is_terminal(),
            "not published, as {question}: if that is meant, add --yes"
        );
        note(format_args!("Careful: {question}. Type yes to publish it."));
        let read = tokio::task::spawn_blocking(|| std::io::stdin().lock().lines().next());
        let answer = read.await?.transpose()?.unwrap_or_default();
        ensure!(answer.trim() == "yes", "not published, as you have not typed yes");
        Ok(summary)
    }
}

/// A change is to one twin alone, as that is the only way to merge them.
async fn warn_of_twins(reader: &Reader, old: &Link, steps: &Steps) {
    for (path, _) in steps.iter().filter(|(path, _)| spelling::may_vary(path)) {
        let mut twins = reader.resolve_twins(old, path).await;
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

/// Comes between a version's decision and its announcement. Any round in which a quorum has confirmed
/// an earlier version began before that decision, so afterwards no gateway goes by such a round.
pub async fn outwait_gateways() {
    sleep(GATEWAY_LAG).await;
}

impl CollectionChange {
    /// Makes the change, and gives its paths with what each had before.
    async fn apply(&self, edit: &mut Edit) -> Result<Steps> {
        if let Self::Restore { path, attributes, .. } = self
            && path.is_empty()
        {
            edit.set_attributes(attributes.clone());
        }
        let mut found = Steps::new();
        for (path, link) in self.steps(edit).await? {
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
    async fn ensure_safe_from_purges(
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
            (Self::Restore { link, path, .. }, _) => {
                let top = link.top().iter().find(|top| now.of(top).is_some());
                top.map_or(Ok(()), |top| Err(Error::TakenDown(*top))).context("not published")?;
                // A whole version has the earlier one's paths, which spare unless its top is withdrawn.
                // A part comes out from under the withdrawals of the folders above it.
                if path.split('/').all(str::is_empty) {
                    return Ok(());
                }
                client.ensure_not_withdrawn(link, now).await.context(
                    "not published, as a part must have nothing in it that is withdrawn \
                     (restore smaller parts, or the whole version)",
                )
            }
            (Self::Move { .. } | Self::Remove(_), _) => Ok(()),
        }
    }

    /// What the change would have found at its paths in the version `base`.
    async fn found_in(&self, reader: &Reader, base: Option<Head>) -> Result<Steps> {
        let base = match base {
            Some(head) => Some(reader.version(head.record).await?),
            None => None,
        };
        self.apply(&mut Edit::new(reader, base.as_ref().map(CollectionVersion::link))).await
    }

    async fn steps(&self, edit: &Edit) -> Result<Steps> {
        Ok(match self {
            Self::Put { link: link @ Link::File(_), to, own_name, adds } => {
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
