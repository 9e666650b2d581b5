//! Making a change to a collection its next version.
//!
//! A change is meant for the version that was the newest when the command began. If others have
//! published since, it goes on top of their versions, unless those have touched the same paths: then
//! somebody has to look.

use std::io::{BufRead, IsTerminal};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use sectionstore_client::{
    Client, CollectionVersion, Edit, Error, GATEWAY_LAG, Grant, Link, Name, Publisher, Reference,
    Root,
};
use sectionstore_protocol::Hash;
use sectionstore_protocol::client::PublishError;
use sectionstore_protocol::history::Invalid;
use sectionstore_protocol::names::Version;
use serde_json::json;
use tokio::time::{Instant, Sleep, sleep};

use super::base::{Base, KeptBase, Start, canonical};
use super::change::{Applied, unless_taken_down, warn_of_twins};
use super::rows::LeftOverRows;
use super::summary::Summary;
use super::{CollectionChange, EditTarget, Origin};
use crate::access::{Access, Permission, patient};
use crate::console::{self, Console, note};

/// Between attempts to have the newest version confirmed.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// How long a `put` that may be a repeat looks for earlier versions to mend: enough for thousands.
const MEND_WITHIN: Duration = Duration::from_secs(30);

/// What every command that writes takes.
#[derive(clap::Args)]
pub struct Publishing {
    /// Do not ask before a large removal from a collection
    #[arg(long)]
    yes: bool,
    /// Give up once nothing has been saved or published for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    patience: u64,
    /// End once the version is decided. For five more seconds, a gateway may give the earlier one at /c/NAME
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    pub access: Access,
    #[command(flatten)]
    pub permission: Permission,
}

impl Publishing {
    pub async fn publisher(&self, client: &Client, grant: Grant) -> Result<Publisher> {
        let tell = |wait| console::above_progress(|| note(wait));
        let (publisher, began) = (client.record_publisher(grant)?.draft(), Instant::now());
        let client = patient(client, Duration::from_secs(self.patience));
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
        let whole = EditTarget { name: name.clone(), path: String::new(), is_folder: true };
        let prepare = async |client: &Client, publisher: &Publisher| {
            Ok((prepare(client, publisher).await?, Origin::New(<_>::default())))
        };
        self.resume(console, &whole, None, prepare).await
    }

    /// The same for a change `to` that place. If it is `from` a path on disk, a run that is cut short hands its base on to
    /// the next.
    pub async fn resume(
        &self,
        console: Console,
        to: &EditTarget,
        from: Option<&Path>,
        prepare: impl AsyncFnOnce(&Client, &Publisher) -> Result<(CollectionChange, Origin)>,
    ) -> Result<()> {
        let (grant, name) = (self.permission.grant()?, &to.name);
        ensure!(
            grant.name() == Some(name),
            "this grant is not for the name {name}: ask the steward for one (`steward grant --name {name}`)"
        );
        let publish = async |client: &Client| {
            let from = from.and_then(canonical).map(|it| it.into_os_string());
            let id =
                from.map(|from| Hash::of("put", &(client.network().id(), name, &to.path, from)));
            let kept = KeptBase::new(self.access.map_dir().as_deref(), id);
            let start = kept.start_or(Start::now(client, name).await?);
            let publisher = self.publisher(client, grant.clone()).await?;
            let client = &patient(client, Duration::from_secs(self.patience));
            // This need not be confirmed: one that is out of date can only raise a false alarm.
            let head = client.standing(name).await?.head;
            if let Some(head) = &head {
                // Even if it has been given up as lost, or the name would stay closed.
                client.read_or_mend((name, head), &client.record_publisher(grant.clone())?).await?;
            }
            let base = kept.or(start.base(client, name, head).await?);
            let (change, origin) = prepare(client, &publisher).await?;
            let (version, summary, applied) = self
                .publish(client, (&grant, &publisher), (name, base, &kept), (&change, &origin))
                .await?;
            kept.set(Some(version.head()));
            let everywhere = outwait_gateways();
            mend(&change, &applied, &version, &publisher).await.with_context(|| {
                format!("{} has all of it, but earlier versions are not mended", version.root())
            })?;
            report(console, &version, summary, client.stats().await?.written_bytes)?;
            kept.forget();
            Ok((!self.no_wait).then_some(everywhere))
        };
        self.access.run_and_wait(publish).await
    }

    /// Gives the newest version, and what it has changed if it is new. The change is meant for `base`.
    async fn publish(
        &self,
        client: &Client,
        (grant, publisher): (&Grant, &Publisher),
        (name, base, kept): (&Name, Base, &KeptBase),
        (change, origin): (&CollectionChange, &Origin),
    ) -> Result<(CollectionVersion, Option<Summary>, Applied)> {
        let (reader, mut publisher, mut shown) = (client.reader(), publisher.clone(), None);
        let keeping = sectionstore_client::Attributes::keeping(&reader);
        let (mut last_try, mut first_miss, mut rows) = (None, None, LeftOverRows::of(change));
        let mut turn = None;
        loop {
            if last_try.is_some() {
                ensure!(
                    first_miss.get_or_insert_with(Instant::now).elapsed().as_secs()
                        <= self.patience,
                    "not published, as other publishers keep changing {name}: run this again when it is calmer"
                );
            }
            let newest = self.newest(client, name).await?;
            let is_new = matches!(change, CollectionChange::Put { .. });
            ensure!(is_new || newest.is_some(), Error::NoSuchName(name.clone()));
            let root = newest.as_ref().map(CollectionVersion::link);
            let mut applied = change.apply_to(&reader, root, last_try.take()).await?;
            change.bring_rows_back((client, &keeping), newest.as_ref(), &mut applied.edit).await?;
            rows.drop_from((client, &keeping), newest.as_ref(), &mut applied).await?;
            let Applied { edit, old, found, .. } = &applied;
            if let Some(newest) = newest.as_ref().filter(|newest| !newest.is_changed_by(edit)) {
                if is_new {
                    edit.save_pages(&publisher).await?;
                }
                return Ok((newest.clone(), None, applied));
            }
            if newest.as_ref().map(CollectionVersion::head) != base.head {
                let history = unless_taken_down(client, &keeping).await?;
                let versions = (base.head, newest.as_ref());
                kept.judge((name, base), change.is_foreseen(&history, versions, &applied).await)?;
            }
            origin.ensure_whole_volumes((client, name), change, &applied, self.yes).await?;
            if shown.is_none() {
                change.ensure_sensible(&reader, newest.as_ref(), &applied).await?;
                warn_of_twins(&reader, old, found).await;
                shown = Some(self.confirm(edit, old, change).await?);
            }
            let now = client.await_takedowns(&publisher).await.context("not published")?;
            // A folder that has been withdrawn since it was read would give all else in it new paths.
            if let Some(page) = edit.opened().into_iter().find(|page| now.of(page).is_some()) {
                return Err(Error::TakenDown(page)).context("not published");
            }
            let with_pages = client.reading_from(edit.source());
            change.ensure_safe_from_purges(&with_pages, (&publisher, &now), found).await?;
            // The pages that the edit has made can be withdrawn too, as those of an earlier version.
            publisher = publisher.refusing(now);
            let dated = std::time::SystemTime::now();
            let saved =
                client.save_version_unchecked((grant, &publisher), newest.as_ref(), edit).await?;
            // Checking and saving can take long enough for a withdrawal and a purge.
            let now = client.await_takedowns(&publisher).await.context("not published")?;
            if publisher.unaware_of(&now).next().is_some() {
                last_try = Some(applied);
                continue;
            }
            match client.decide(saved.clone()).await {
                Err(Error::Overtaken { number, .. }) => {
                    turn.replace(client.ask_for_turn(saved));
                    note(format_args!(
                        "Another publisher was first with {name}@{number}. Going on from there."
                    ));
                }
                // A re-founding has closed its number, or has had a version brought back before it.
                Err(Error::NotPublished(PublishError::Refused(Invalid::NotNext))) => {
                    note(format_args!("{name} has changed meanwhile. Going on from there."));
                }
                // It has waited so long for its pages that its date has gone stale.
                Err(Error::NotPublished(PublishError::Misdated { .. }))
                    if dated.elapsed().is_ok_and(|it| it > Version::MOST_BEHIND / 2) => {}
                published => return Ok((published?, shown, applied)),
            }
            last_try = Some(applied);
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

/// Has a `put` save those of its folders that only versions before `newest` have.
async fn mend(
    change: &CollectionChange,
    Applied { edit, old, .. }: &Applied,
    newest: &CollectionVersion,
    publisher: &Publisher,
) -> Result<(), Error> {
    let CollectionChange::Put { link, to, .. } = change else { return Ok(()) };
    // A batch of new files alone is seldom a repeat, and gets only the time for which the command waits anyway.
    let is_all_new = edit.link().bytes().saturating_sub(old.bytes()) >= link.bytes();
    let within = if is_all_new { GATEWAY_LAG } else { MEND_WITHIN };
    edit.mend(newest, (&to.path, link), publisher, within).await
}

fn report(
    console: Console,
    version: &CollectionVersion,
    summary: Option<Summary>,
    sent_bytes: u64,
) -> Result<()> {
    let (link, root) = (version.link(), version.root());
    let json = json!({
        "link": link.to_string(), "bytes": link.bytes(), "sent_bytes": sent_bytes, "name": version.name(),
        "version": version.number(), "record": version.address().to_string(), "changes": summary,
    });
    console.report(&json, link)?;
    note(match summary {
        Some(_) => format!("Published {root}, which has {} in all.", ByteSize(link.bytes())),
        None => format!("Nothing changes, so {root} is still the newest version."),
    });
    Ok(())
}

/// Comes between a version's decision and the command's end, and counts from this call. Any round in which a quorum
/// has confirmed an earlier version began before that decision, so afterwards no gateway goes by such a round.
pub fn outwait_gateways() -> Sleep {
    sleep(GATEWAY_LAG)
}
