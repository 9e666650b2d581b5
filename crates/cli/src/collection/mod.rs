//! The commands that keep up a named collection. `change` edits, `publishing` publishes, and `show` only looks.

mod base;
mod change;
mod publishing;
mod rows;
pub mod show;
mod summary;
mod touched;
mod volumes;

use anyhow::{Result, bail, ensure};
use sectionstore_client::{Client, Edit, Name, Publisher, Reference, Root, spelling};
use sectionstore_protocol::Address;
use serde_json::json;

pub use self::change::CollectionChange;
pub use self::publishing::Publishing;
pub use self::volumes::Origin;
use crate::access::Access;
use crate::console::Console;
use crate::transfer::show_progress;

/// A place in a collection's newest version, which is the only one that can be changed.
#[derive(Clone)]
pub struct EditTarget {
    pub name: Name,
    pub path: String,
    /// Whether it was typed with a slash at the end, as a folder to put something in.
    pub is_folder: bool,
}

impl std::str::FromStr for EditTarget {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let Reference { root, path } = text.parse()?;
        let Root::Name(name, None) = root else {
            bail!("a link or a numbered version never changes: give NAME/path")
        };
        ensure!(
            !path.split('/').any(|name| matches!(name, "." | "..")),
            "a path in a collection has no `.` or `..` in it"
        );
        Ok(Self { name, path, is_folder: text.ends_with('/') })
    }
}

#[derive(clap::Args)]
pub struct Move {
    /// The file or folder
    #[arg(value_name = "NAME/FROM")]
    from: EditTarget,
    /// Its new path, or a folder to move it into
    #[arg(value_name = "NAME/TO")]
    to: EditTarget,
    #[command(flatten)]
    publishing: Publishing,
}

impl Move {
    pub async fn run(self, console: Console) -> Result<()> {
        let Self { from, to, publishing } = self;
        ensure!(from.name == to.name, "mv stays within a collection: use `cp`, and then `rm`");
        let name = to.name.clone();
        publishing
            .run(console, &name, async |_, _| Ok(CollectionChange::Move { from: from.path, to }))
            .await
    }
}

#[derive(clap::Args)]
pub struct Remove {
    /// Files and folders, all of one collection. Earlier versions keep them
    #[arg(value_name = "NAME/PATH", required = true)]
    targets: Vec<EditTarget>,
    #[command(flatten)]
    publishing: Publishing,
}

impl Remove {
    pub async fn run(self, console: Console) -> Result<()> {
        let name = self.targets[0].name.clone();
        ensure!(
            self.targets.iter().all(|t| t.name == name),
            "remove from one collection at a time"
        );
        let paths = self.targets.into_iter().map(|target| target.path).collect();
        self.publishing.run(console, &name, async |_, _| Ok(CollectionChange::Remove(paths))).await
    }
}

#[derive(clap::Args)]
pub struct Copy {
    /// A link, NAME or NAME@VERSION, each with a /path if need be
    #[arg(value_name = "WHAT")]
    from: Reference,
    /// What to add or replace with it
    #[arg(value_name = "NAME/PATH")]
    to: EditTarget,
    /// Add a folder's files to the folder that is there, as `put --add` does
    #[arg(long)]
    add: bool,
    #[command(flatten)]
    publishing: Publishing,
}

impl Copy {
    pub async fn run(self, console: Console) -> Result<()> {
        let Self { from, to, add: adds, publishing } = self;
        let name = to.name.clone();
        let copy = async |client: &Client, publisher: &Publisher| {
            let link = client.resolve(&from).await?.link;
            publisher.put_link(&client.reader(), &link, show_progress("checking")).await?;
            let own_name = from.path.rsplit('/').next().filter(|name| !name.is_empty());
            Ok(CollectionChange::Put {
                pages: <_>::default(),
                link,
                to,
                own_name: own_name.map(str::to_owned),
                adds,
            })
        };
        publishing.run(console, &name, copy).await
    }
}

#[derive(clap::Args)]
pub struct Restore {
    /// The version to go back to. With a path, only that part goes back
    #[arg(value_name = "NAME@VERSION[/PATH]")]
    from: Reference,
    #[command(flatten)]
    publishing: Publishing,
}

impl Restore {
    pub async fn run(self, console: Console) -> Result<()> {
        let Self { from, publishing } = self;
        let Root::Name(name, Some(_)) = &from.root else {
            bail!("say which version to go back to, as in NAME@3: `log NAME` lists them")
        };
        let restore = async |client: &Client, publisher: &Publisher| {
            let (found, path) = (client.resolve(&from).await?, from.path.clone());
            let (link, attributes) =
                (found.link, found.version.and_then(|it| it.attributes().cloned()));
            ensure_same_twin(client, &from, name).await?;
            let current = Reference::new(Root::Name(name.clone(), None), &path);
            let current = client.resolve(&current).await.ok().map(|found| found.link);
            let progress = show_progress("checking");
            publisher.put_back(&client.reader(), &link, current.as_ref(), progress).await?;
            Ok(CollectionChange::Restore { link, path, attributes })
        };
        publishing.run(console, name, restore).await
    }
}

/// Fails if `from` lies in a twin that the newest version has lost, as it would take the other twin's place.
async fn ensure_same_twin(client: &Client, from: &Reference, name: &Name) -> Result<()> {
    if !spelling::may_vary(&from.path) {
        return Ok(());
    }
    let stored = async |root: Root, path: &str| -> Result<String> {
        let root = client.resolve(&Reference::new(root, "")).await?.link;
        Ok(Edit::new(&client.reader(), Some(&root)).as_stored(path).await?)
    };
    let then = stored(from.root.clone(), &from.path).await?;
    let now = stored(Root::Name(name.clone(), None), &then).await?;
    ensure!(
        stored(from.root.clone(), &now).await? == then,
        "{} has two entries that look like {then:?}, and this would replace the one with the other: \
         restore the folder that has both, or use `cp` to give it another name",
        from.root
    );
    Ok(())
}

#[derive(clap::Args)]
pub struct BringBack {
    /// The address of the last version's record, from `log --json` or from a gateway's or a node's log
    record: Address,
    #[command(flatten)]
    access: Access,
}

impl BringBack {
    pub async fn run(self, console: Console) -> Result<()> {
        let bring_back = async |client: &Client| {
            let version = match client.bring_back(self.record).await {
                Ok(version) => version,
                Err(cause) => return Err(with_links(client, self.record, cause.into()).await),
            };
            console.report(&json!(show::ListedVersion::new(&version)), version.root())?;
            Ok(Some(publishing::outwait_gateways()))
        };
        self.access.run_and_wait(bring_back).await
    }
}

/// Adds to the `cause` for which `record` is not back the links of the versions that stay out, if any can be read.
async fn with_links(client: &Client, record: Address, cause: anyhow::Error) -> anyhow::Error {
    let out = client.left_out(record).await.unwrap_or_default();
    let links = Vec::from_iter(out.iter().map(|(version, link)| format!("{version} is {link}")));
    match links.is_empty() {
        true => cause,
        false => cause.context(format!("no purge spares what stays out ({})", links.join(", "))),
    }
}
