//! `get --mirror`.

use std::collections::BTreeSet;
use std::io::IsTerminal;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use sectionstore_client::mirror::{Event, LEFT_OUT, Mirror, Options, Subject};
use sectionstore_client::{Client, CollectionVersion, Error, PATIENCE, Reference, Resolved, Root};
use sectionstore_protocol::notice::Takedown;
use serde::Serialize;
use serde_json::{Value, json};

use crate::access::{Access, raise_alarm};
use crate::console::{Console, above_progress, confirm, count, note};
use crate::transfer::{FileLimit, resolve, show_progress};

const GOES_ON: &str =
    "the mirror is not complete, and the same command goes on once this cause is gone";

#[derive(clap::Args)]
pub struct MirrorArgs {
    /// Keep DIR/NAME equal to the newest version, with the files of earlier versions and checksums beside
    /// it. Withdrawn files move to DIR.withdrawn
    #[arg(long, value_name = "DIR", required = false, conflicts_with = "output")]
    mirror: PathBuf,
    /// With --mirror, hash every file again, and mend what is damaged
    #[arg(long, requires = "mirror", conflicts_with = "output")]
    verify: bool,
    /// With --mirror, delete the files in DIR.withdrawn that an earlier run has named as withdrawn
    #[arg(long, requires = "mirror", conflicts_with = "output")]
    erase_withdrawn: bool,
}

/// What this run has named.
#[derive(Default, Serialize)]
struct Named {
    withdrawn: Vec<String>,
    moved_out: Vec<Value>,
    missing: Vec<Value>,
    erased: Vec<String>,
}

impl MirrorArgs {
    pub async fn run(
        self,
        what: &Reference,
        limit: &FileLimit,
        access: &Access,
        console: Console,
    ) -> Result<()> {
        // A path cannot be followed once a folder on the way is withdrawn.
        ensure!(
            what.path.is_empty() && !matches!(what.root, Root::Name(_, Some(_))),
            "a mirror has all of a collection, with all its versions: give a name alone, or a link, \
             such as `ls --json` shows for each folder"
        );
        let (verify, erase_withdrawn) = (self.verify, self.erase_withdrawn);
        let options = Options { verify, erase_withdrawn, most_entries: limit.max_files };
        let (named, progress) = (Mutex::new(Named::default()), show_progress("fetching"));
        let tell = |event| match event {
            Event::Advanced(it) => progress(it),
            event => above_progress(|| named.lock().expect("a panic ends the command").add(event)),
        };
        let update = async |client: &Client| {
            let reader = client.reader();
            let open = async || {
                let (dir, network) = (self.mirror.clone(), client.network().id());
                let mirror =
                    tokio::task::spawn_blocking(move || Mirror::open(&dir, network)).await??;
                let now = client.fresh_takedowns().await?;
                let taken_down = now.all(Takedown::Withdrawn).chain(now.all(Takedown::Purged));
                let taken_down = BTreeSet::from_iter(taken_down);
                mirror.withdraw((&reader, taken_down.clone()), &tell).await.context(GOES_ON)?;
                anyhow::Ok((mirror, taken_down))
            };
            // A mirror follows the takedowns first, whatever has become of the name.
            let opened = if Mirror::exists(&self.mirror) { Some(open().await?) } else { None };
            let resolved = resolve(client, what).await;
            raise_alarm(client).await?;
            let subject = match (&resolved, &what.root) {
                (Ok(Resolved { version: Some(it), .. }), _) => Subject::Collection(it.clone()),
                (Ok(Resolved { link, .. }), _) => Subject::Link(link.clone()),
                (Err(failure), Root::Name(name, _))
                    if opened.is_some()
                        && let Some(cause) = failure.downcast_ref::<Error>() =>
                {
                    Subject::Unread(name.clone(), cause.clone())
                }
                (Err(_), _) => return Err(resolved.expect_err("it has failed")),
            };
            let (mirror, taken_down) = match (opened, &resolved) {
                (Some(opened), _) => opened,
                (None, found) => {
                    found.iter().try_for_each(|it| limit.check(&it.link))?;
                    open().await?
                }
            };
            if erase_withdrawn {
                confirm_erasing(&mirror.erasable()?).await?;
            }
            let updated = mirror.update((&reader, taken_down), &subject, options, &tell).await;
            let (summary, Resolved { link, version }) = (updated.context(GOES_ON)?, resolved?);
            Ok((link, version, summary))
        };
        let (link, version, summary) = access.run_patiently(PATIENCE, update).await?;
        drop(progress);

        let top = version.as_ref().map_or(link.to_string(), |it| it.name().to_string());
        let (path, left_out) = (self.mirror.join(top), self.mirror.join(LEFT_OUT));
        let version = version.as_ref().map(CollectionVersion::number);
        let mut text = format!(
            "{}: {}{}, {}, with {} put in place by this run",
            path.display(),
            version.map(|number| format!("version {number}, ")).unwrap_or_default(),
            ByteSize(link.bytes()),
            if summary.missing == 0 { "up to date" } else { "NOT COMPLETE" },
            count(summary.placed, "file")
        );
        if summary.withdrawn > 0 {
            let withdrawn = count(summary.withdrawn, "withdrawn item");
            text += &format!("\n{} names {withdrawn}.", left_out.display());
        }
        let json = json!({
            "path": path.to_string_lossy(), "link": link.to_string(), "version": version,
            "bytes": link.bytes(), "complete": summary.missing == 0, "placed": summary.placed,
            "all_withdrawn": summary.withdrawn,
        });
        let named = named.into_inner()?;
        console.report(&Report { json, named }, text)?;
        ensure!(
            summary.missing == 0,
            "the mirror lacks {}, named above: once the cause is gone, the same command goes on",
            count(summary.missing, "item")
        );
        Ok(())
    }
}

/// A timer may have named them while nobody looked. Without a terminal, the option itself is the answer.
async fn confirm_erasing(files: &[PathBuf]) -> Result<()> {
    if files.is_empty() || !std::io::stdin().is_terminal() {
        return Ok(());
    }
    files.iter().for_each(|path| note(format_args!("withdrawn: {path:?}")));
    let files = count(files.len(), "file");
    confirm(false, &format!("this deletes the {files} above, of which there may be no other copy"))
        .await
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    json: Value,
    #[serde(flatten)]
    named: Named,
}

impl Named {
    fn add(&mut self, event: Event) {
        let mut moved = |key: String, to: PathBuf, is_withdrawn: bool| {
            let why = match is_withdrawn {
                true => "is withdrawn. This may be its last copy",
                false => "is damaged, in a withdrawn folder, or in no version that can be read",
            };
            note(format_args!("moved {key:?} to {to:?}, as it {why}"));
            let to = to.to_string_lossy();
            self.moved_out.push(json!({ "path": key, "to": to, "withdrawn": is_withdrawn }));
        };
        match event {
            Event::Shelved(key, to) => moved(key, to, true),
            Event::SetAside(key, to) => moved(key, to, false),
            Event::Withdrawn(key) => {
                note(format_args!("left out {key:?}, as it is withdrawn"));
                self.withdrawn.push(key);
            }
            Event::Missing(key, cause) => {
                note(format_args!("missing {key:?}: {cause}"));
                self.missing.push(json!({ "path": key, "cause": cause.to_string() }));
            }
            Event::Erased(path) => {
                note(format_args!("erased {path:?}"));
                self.erased.push(path.to_string_lossy().into());
            }
            Event::NotErased(path) => {
                note(format_args!(
                    "kept {path:?}, as its bytes are not withdrawn. This may be their last copy"
                ));
            }
            Event::NotErasedYet(path) => note(format_args!(
                "kept {path:?}, as no earlier run has named it: check that the archive has \
                 withdrawn it and needs no copy, and then run this again"
            )),
            Event::Advanced(_) => {}
        }
    }
}
