//! Finding out whether another copy of the steward's folder has signed at the same moment.
//!
//! A node keeps only the newest notice, so one that wins leaves no trace there of one that it has replaced.
//! A section's entries do. So each command waits until the same section has adopted its notice, and reads
//! what that has adopted since the command's last look. Of two commands, either the loser's notice is in an
//! entry, where the winner finds it, or it is in none, and the loser finds the winner's.
//!
//! A command that cannot find out fails, although its notice spreads: two that reach different nodes
//! could otherwise both end well. What it has yet to check stays in a file, for the next command.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use sectionstore_client::{Client, audit};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::notice::{Serial, Versions};
use sectionstore_protocol::{Address, Genesis, Network, Notices, codec};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::console::{note, program, quoted};
use crate::secret;
use crate::words;

/// Its section is the one that all commands go by. Through splits and merges, its entries are one chain.
pub const WITNESS: Address = Address([0; 32]);
const PAUSE: Duration = Duration::from_millis(100);
/// Entries that no member gives in so many tries have been dropped, or lie behind a re-founding.
const READINGS: usize = 3;
/// The kind of word in the file of what is [`Unchecked`], and the extension of its name.
const UNCHECKED: &str = "unchecked";

#[derive(Clone, Copy, clap::Args)]
pub struct Patience {
    /// Wait so long for sections to adopt the notice, which spreads meanwhile
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    #[arg(env = "SECTIONSTORE_NOTICE_PATIENCE", hide_env_values = true)]
    patience: u64,
}

impl Patience {
    pub fn duration(self) -> Duration {
        Duration::from_secs(self.patience)
    }
}

/// A command's last look at the network, before any node has its notice.
pub struct LastLook {
    /// The network's notices.
    pub theirs: Notices,
    pub witness: Option<Section>,
}

/// The deliveries from one file of notices that have not been checked yet.
#[derive(Serialize, Deserialize)]
struct Unchecked {
    genesis: Genesis,
    /// As it was before the first of them.
    witness: Option<Section>,
    deliveries: Vec<Delivery>,
}

#[derive(Serialize, Deserialize)]
struct Delivery {
    /// The network's notices at the last look before it.
    theirs: Notices,
    own: Versions,
    /// What the folder had when it was opened. That is no rival, however late it arrives.
    stored: Versions,
    /// Whether it is meant to replace any notice of the steward's key.
    lift: bool,
}

/// What a command must do once it has delivered its notice.
#[must_use]
pub struct Check {
    own: Notices,
    /// The network's notices at the last look.
    pub before: Versions,
    /// The file that has the notice.
    file: PathBuf,
    unchecked: Unchecked,
}

/// The section that all commands go by, if `client` has located it.
pub async fn witness(client: &Client) -> Result<Option<Section>> {
    Ok(client.map().await?.section(&WITNESS).cloned())
}

/// Whether that section's quorum confirms that it has adopted no later notice of the root's than `theirs`.
pub async fn is_roots_head(client: &Client, theirs: &Notices) -> bool {
    let is_newest = |it: &Section| it.notices.versions().root <= theirs.versions().root;
    client.confirmed(WITNESS).await.is_ok_and(|(it, is_confirmed)| is_confirmed && is_newest(&it))
}

/// Whether that section's quorum confirms that it has adopted this notice of the root's, or a later one.
pub async fn has_adopted_root(client: &Client, serial: Serial) -> bool {
    let has = |it: &Section| it.notices.versions().root >= serial;
    client.confirmed(WITNESS).await.is_ok_and(|(it, is_confirmed)| is_confirmed && has(&it))
}

impl LastLook {
    pub async fn take(client: &Client) -> Result<Self> {
        let theirs = client.notices_of_network().await?;
        Ok(Self { theirs, witness: witness(client).await? })
    }

    /// Notes beside `file` that its notices, `own`, are about to be delivered. Otherwise a command that was
    /// killed before its check would, when it is run again, take its own notice for the network's last.
    pub fn commit(
        self,
        network: &Network,
        (file, own): (&Path, &Notices),
        stored: Versions,
        lift: bool,
    ) -> Result<Check> {
        let (path, genesis, own) = (beside(file), network.genesis().clone(), own.brief());
        let earlier = Unchecked::read(&path)?.filter(|it| it.genesis == genesis);
        let mut unchecked =
            earlier.unwrap_or(Unchecked { genesis, witness: self.witness, deliveries: Vec::new() });
        if own.versions().is_ahead_of(self.theirs.versions()) {
            let theirs = self.theirs.brief();
            unchecked.deliveries.push(Delivery { theirs, own: own.versions(), stored, lift });
            secret::replace(&path, &codec::to_word(UNCHECKED, &unchecked))?;
        }
        Ok(Check { own, before: self.theirs.versions(), file: file.into(), unchecked })
    }
}

impl Unchecked {
    fn read(path: &Path) -> Result<Option<Self>> {
        let read = || match words::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
            word => Ok(Some(codec::from_word(UNCHECKED, &word?)?)),
        };
        read().with_context(|| format!("cannot read {}: mend or delete it", path.display()))
    }

    /// Whether one of the deliveries has replaced `adopted`, and had not seen that. It is one of `all` that the section has adopted.
    fn has_undone(&self, network: &Network, adopted: &Notices, all: &[Notices]) -> bool {
        self.deliveries.iter().any(|Delivery { theirs, own, lift, .. }| {
            // This leaves out what a replaced key has signed.
            let adopted = Notices::newest(network, [theirs, adopted]).versions();
            let is_rival = |series: fn(Versions) -> Serial| {
                let ours = self.deliveries.iter().flat_map(|any| [any.own, any.stored]).map(series);
                let (it, is_ours) = (series(adopted), |it| ours.clone().any(|ours| ours == it));
                // Otherwise the other copy has gone on from it, as by a seal.
                let next =
                    all.iter().map(|any| series(any.versions())).filter(|any| *any > it).min();
                series(theirs.versions()) < it
                    && it < series(*own)
                    && !is_ours(it)
                    && next.is_none_or(is_ours)
            };
            is_rival(|it| it.root) || !lift && is_rival(|it| it.steward)
        })
    }
}

impl Check {
    /// Fails if the notice has been replaced, if it or an earlier one that is unchecked has replaced one
    /// unseen, or if the section does not tell. Otherwise gives the section, which has adopted it.
    pub async fn run(self, client: &Client, patience: Patience) -> Result<Section> {
        let adoption = timeout(patience.duration(), self.adoption(client)).await;
        let Ok(section) = adoption else {
            bail!(
                "the notice is delivered, but the first section has not confirmed it, so it may undo what \
                 another copy of the steward's folder has signed just now, or be undone by that: once that \
                 section has a quorum, {}",
                how_to_finish(&self.file)
            )
        };
        let section = section?;
        let Some(adopted) = self.adopted_until(client, &section).await else {
            self.close("What the first section has adopted before this notice cannot be read.")?;
            bail!(
                "the notice is delivered, but it may have undone what another copy of the steward's folder \
                 has signed meanwhile: if one was in use, run its last command again, with --overrule if it asks"
            )
        };
        if adopted.iter().any(|it| self.unchecked.has_undone(client.network(), it, &adopted)) {
            self.close("Another notice is undone.")?;
            bail!(
                "the notice is in force, but has replaced one that another copy of the steward's folder \
                 has signed meanwhile: run that copy's last command again, with --overrule if it asks"
            )
        }
        self.forget().map(|()| section)
    }

    /// The section, confirmed, once it has adopted this command's notices.
    async fn adoption(&self, client: &Client) -> Result<Section> {
        loop {
            let confirmed = client.confirmed(WITNESS).await;
            let mut newest = client.notices().await?;
            if let Ok((section, _)) = &confirmed {
                newest.merge(client.network(), &section.notices);
            }
            ensure_newest(&self.own, &newest)?;
            match confirmed {
                Ok((section, true)) => {
                    let due = Notices::newest(client.network(), [&section.notices, &self.own]);
                    if !due.amends(&section.notices) {
                        return Ok(section);
                    }
                }
                // Its elders may have changed, or the client may have had no map so far.
                _ => drop(client.locate(WITNESS).await),
            }
            sleep(PAUSE).await;
        }
    }

    /// The notices that the section had before the first delivery, and all that it has adopted since.
    async fn adopted_until(&self, client: &Client, section: &Section) -> Option<Vec<Notices>> {
        if self.unchecked.deliveries.is_empty() {
            return Some(Vec::new());
        }
        let before = self.unchecked.witness.as_ref()?;
        for _ in 0..READINGS {
            if let Some(since) = audit::adopted_since(client, before, section).await {
                return Some([vec![before.notices.clone()], since].concat());
            }
        }
        None
    }

    /// No later command will report this `finding`, so it is said before the file goes.
    fn close(&self, finding: &str) -> Result<()> {
        note(finding);
        self.forget()
    }

    /// If a loss of power brings the file back, the same is only checked again.
    fn forget(&self) -> Result<()> {
        let path = beside(&self.file);
        match fs::remove_file(&path) {
            Err(error) if path.exists() => {
                Err(error).with_context(|| format!("cannot delete {}", path.display()))
            }
            _ => Ok(()),
        }
    }
}

/// The advice for a command that has delivered the notice in `file`, and has not got to its end.
pub fn how_to_finish(file: &Path) -> String {
    format!(
        "run `{} steward announce {} --ticket TICKET`, or the same command again if it has used the root key",
        program(),
        quoted(file)
    )
}

fn beside(file: &Path) -> PathBuf {
    let mut path = file.as_os_str().to_owned();
    path.push(format!(".{UNCHECKED}"));
    path.into()
}

/// Fails if `theirs` are later than `own` in a series that those have.
pub fn ensure_newest(own: &Notices, theirs: &Notices) -> Result<()> {
    let (is_alone, own, theirs) = (is_roots_alone(own), own.versions(), theirs.versions());
    ensure!(
        theirs.root <= own.root && (is_alone || theirs.steward <= own.steward),
        "the network has a later notice: use the steward's newest folder, or if there is none, run \
         `steward replace-key steward`"
    );
    Ok(())
}

pub fn is_roots_alone(notices: &Notices) -> bool {
    notices.versions().steward == Serial::default()
}
