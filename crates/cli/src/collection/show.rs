//! Looking at collections: `ls`, `log` and `diff`. They need only the ticket.

use std::io::{self, BufWriter, Write};
use std::sync::Mutex;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use sectionstore_client::{
    Client, CollectionVersion, Difference, Edit, Error, FolderEntry, Link, Name, NameStatus,
    Reference,
};
use serde::Serialize;
use serde_json::json;

use super::summary::{Summary, line, printable, size};
use crate::access::{Access, SHORT_PATIENCE};
use crate::console::{Console, note};
use crate::transfer::MAX_FILES;

const RECORDS_AT_ONCE: usize = 32;

/// A version, for scripts.
#[derive(Serialize)]
pub struct ListedVersion {
    name: Name,
    version: u64,
    link: String,
    entries: u64,
    bytes: u64,
    time: String,
    publisher: String,
    record: String,
}

impl ListedVersion {
    pub fn new(version: &CollectionVersion) -> Self {
        let (link, seconds) = (version.link(), i64::try_from(version.time()).unwrap_or(i64::MAX));
        Self {
            name: version.name().clone(),
            version: version.number(),
            link: link.to_string(),
            entries: link.entries(),
            bytes: link.bytes(),
            time: jiff::Timestamp::from_second(seconds).unwrap_or_default().to_string(),
            publisher: version.publisher().to_string(),
            record: version.address().to_string(),
        }
    }
}

fn row(version: &CollectionVersion) -> (ListedVersion, String) {
    let (listed, root) = (ListedVersion::new(version), version.root().to_string());
    let (time, size, link) = (&listed.time, size(version.link()), version.link());
    let text = format!("{root:<16} {time}  by {:.8}  {size:<24} {link}", version.publisher());
    (listed, text)
}

fn warn_unless_confirmed(name: &Name, standing: &NameStatus) {
    if !standing.is_confirmed {
        note(format_args!("warning: {name} may have later versions, as too few elders answer"));
    }
}

#[derive(clap::Args)]
pub struct ShowList {
    /// A link, NAME or NAME@VERSION, each with a /path if need be [default: list all names]
    what: Option<Reference>,
    #[command(flatten)]
    access: Access,
}

impl ShowList {
    pub async fn run(self, console: Console) -> Result<()> {
        let list = async |client: &Client| {
            let Some(what) = &self.what else { return names(client, console).await };
            let entries = match client.resolve(what).await?.link {
                Link::Folder(folder) => client.reader().list(&folder),
                link => {
                    let name = what.path.rsplit('/').next().unwrap_or_default().to_owned();
                    stream::iter([Ok(FolderEntry { name, link })]).boxed()
                }
            };
            let row = |FolderEntry { name, link }| {
                let (kind, slash) =
                    if let Link::Folder(_) = link { ("folder", "/") } else { ("file", "") };
                let text = format!(
                    "{:>10}  {}{slash}",
                    ByteSize(link.bytes()).to_string(),
                    printable(&name)
                );
                (
                    json!({ "name": name, "kind": kind, "bytes": link.bytes(), "link": link.to_string() }),
                    text,
                )
            };
            print_rows(console, ("entries", None), entries.map_ok(row)).await
        };
        self.access.run_patiently(SHORT_PATIENCE, list).await
    }
}

async fn names(client: &Client, console: Console) -> Result<()> {
    let scanned = client.scan_and_confirm().await?.complete()?;
    crate::access::Unconfirmed::new(&scanned.unconfirmed).warn();
    let heads = scanned.sections.iter().flat_map(|section| section.collections());
    let (reader, heads) = (&client.reader(), std::collections::BTreeMap::from_iter(heads));
    // One record that cannot be read must not hide the other names.
    let rows = stream::iter(heads).map(|(name, head)| async move {
        Ok(match reader.version(head.record).await.as_ref().map(row) {
            Ok((listed, text)) => (json!(listed), text),
            Err(cause) => {
                let json =
                    json!({ "name": name, "version": head.number, "error": cause.to_string() });
                (json, format!("{name}@{}  {cause}", head.number))
            }
        })
    });
    print_rows(
        console,
        ("names", Some(scanned.unconfirmed.is_empty())),
        rows.buffered(RECORDS_AT_ONCE),
    )
    .await
}

#[derive(clap::Args)]
pub struct ShowLog {
    /// The collection
    name: Name,
    /// Only so many of the latest
    #[arg(long, short = 'n', value_name = "N")]
    count: Option<usize>,
    #[command(flatten)]
    access: Access,
}

impl ShowLog {
    pub async fn run(self, console: Console) -> Result<()> {
        let log = async |client: &Client| {
            let (standing, reader) = (client.standing(&self.name).await?, &client.reader());
            let head = standing.head_of(&self.name)?;
            warn_unless_confirmed(&self.name, &standing);
            let newest = reader.version(head.record).await?;
            let versions = reader.log(newest, self.count.unwrap_or(usize::MAX));
            print_rows(
                console,
                ("versions", Some(standing.is_confirmed)),
                versions.map_ok(|version| row(&version)),
            )
            .await
        };
        self.access.run_patiently(SHORT_PATIENCE, log).await
    }
}

#[derive(clap::Args)]
pub struct Diff {
    /// A link, NAME or NAME@VERSION, each with a /path if need be. Alone, a version is compared with
    /// the one before it
    first: Reference,
    /// What to compare it with
    second: Option<Reference>,
    /// Give up if the two differ in more files and pages of folders than this
    #[arg(long, value_name = "N", env = "SECTIONSTORE_MAX_FILES", default_value_t = MAX_FILES)]
    max_files: u64,
    #[command(flatten)]
    access: Access,
}

impl Diff {
    pub async fn run(self, console: Console) -> Result<()> {
        let diff = async |client: &Client| {
            let found = Mutex::new(Vec::new());
            let add =
                |difference| found.lock().expect("nothing panics under this lock").push(difference);
            let first = client.resolve(&self.first).await?;
            let (reader, old, new) = match (&self.second, first.version) {
                (Some(second), _) => {
                    (client.reader(), first.link, client.resolve(second).await?.link)
                }
                (None, Some(version)) => {
                    let before = self.before(client, &version).await?;
                    if let (None, Link::File(_)) = (&before, &first.link) {
                        return Ok(vec![Difference {
                            path: String::new(),
                            old: None,
                            new: Some(first.link),
                        }]);
                    }
                    // A new folder is compared with an empty one.
                    let before = Edit::new(&client.reader(), before.as_ref());
                    (before.reader(), before.link().clone(), first.link)
                }
                (None, None) => {
                    bail!("a link has no earlier version: give something to compare it with")
                }
            };
            match reader.diff(&old, &new, self.max_files, &add).await {
                Err(cause @ Error::TooDifferent(_)) => {
                    bail!("{cause}: if you expect so many, give a greater --max-files")
                }
                compared => compared?,
            }
            Ok(found.into_inner().expect("nothing panics under this lock"))
        };
        let (mut found, mut summary) =
            (self.access.run_patiently(SHORT_PATIENCE, diff).await?, Summary::default());
        found.sort_unstable_by(|a, b| a.path.cmp(&b.path));
        found.iter().for_each(|difference| summary.add(difference));
        let row = |difference: Difference| {
            let [old, new] =
                [&difference.old, &difference.new].map(|link| link.as_ref().map(Link::to_string));
            let change = if old.is_none() {
                "added"
            } else if new.is_none() {
                "removed"
            } else {
                "replaced"
            };
            Ok((
                json!({ "path": difference.path, "change": change, "old": old, "new": new }),
                line(&difference),
            ))
        };
        print_rows(console, ("differences", None), stream::iter(found).map(row)).await?;
        note(summary.totals());
        Ok(())
    }

    /// What the version before had at the same path.
    async fn before(&self, client: &Client, version: &CollectionVersion) -> Result<Option<Link>> {
        let reader = client.reader();
        let link = match reader.previous(version).await? {
            None => None,
            Some(previous) => match reader.resolve(previous.link(), &self.first.path).await {
                Err(Error::NoSuchPath(_)) => None,
                found => Some(found?),
            },
        };
        Ok(link)
    }
}

/// Prints rows as they come, as a folder may have millions. Scripts find them in a list under `key`, after whether a
/// quorum has `confirmed` them, if they can be out of date.
async fn print_rows(
    console: Console,
    (key, confirmed): (&str, Option<bool>),
    rows: impl Stream<Item = Result<(impl Serialize, String), Error>>,
) -> Result<()> {
    let (mut rows, mut out) = (std::pin::pin!(rows), BufWriter::new(io::stdout()));
    let confirmed = confirmed.map(|it| format!("\"confirmed\":{it},")).unwrap_or_default();
    let mut written = if console.json { write!(out, "{{{confirmed}\"{key}\":[") } else { Ok(()) };
    let mut comma = "";
    while written.is_ok()
        && let Some((json, text)) = rows.try_next().await?
    {
        written = match console.json {
            true => write!(out, "{}{}", std::mem::replace(&mut comma, ","), json!(json)),
            false => writeln!(out, "{text}"),
        };
    }
    let end = if console.json { "]}\n" } else { "" };
    match written.and_then(|()| out.write_all(end.as_bytes())).and_then(|()| out.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written.context("cannot write the result"),
    }
}
