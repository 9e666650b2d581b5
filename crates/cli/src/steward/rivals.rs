//! Finding out whether another copy of the steward's folder has signed at the same moment.
//!
//! A node keeps only the newest notice, so one that wins leaves no trace there of one that it has replaced.
//! A section's entries do. So each command waits until the same section has adopted its lists, and reads
//! what that has adopted since the command's last look. Of two commands, either the loser's notice is in an
//! entry, where the winner finds it, or it is in none, and the loser finds the winner's.

use std::time::Duration;

use anyhow::{Result, ensure};
use sectionstore_client::{Client, audit};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::notice::{Serial, Versions};
use sectionstore_protocol::{Address, Notices};
use tokio::time::{sleep, timeout};

use crate::console::note;

/// Its section is the one that all commands go by. Through splits and merges, its entries are one chain.
const WITNESS: Address = Address([0; 32]);
/// For a section that has a quorum. One without is given up after five seconds.
const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(100);

/// A command's last look at the network, before any node has its notice.
#[must_use]
pub struct LastLook {
    /// The network's notices.
    pub theirs: Notices,
    own: Notices,
    /// What the folder had when it was opened. That is no rival, however late it arrives.
    stored: Versions,
    witness: Option<Section>,
}

impl LastLook {
    pub async fn take(client: &Client, own: &Notices, stored: Versions) -> Result<Self> {
        let theirs = client.notices_of_network().await?;
        let witness = client.map().await?.section(&WITNESS).cloned();
        Ok(Self { theirs, own: own.brief(), stored, witness })
    }

    /// After the delivery: fails if the notice has been replaced, or has replaced one that this look has
    /// not seen, but for a steward's that is to be `lift`ed. Warns if the section cannot tell.
    pub async fn check(self, client: &Client, lift: bool) -> Result<()> {
        let adopted = timeout(PATIENCE, self.adopted(client)).await.unwrap_or(Ok(None))?;
        let Some(adopted) = adopted else {
            note(
                "warning: the notice is delivered, but the first section has not confirmed it. So if another \
                 copy of the steward's folder has signed just now, one may have undone the other.",
            );
            return ensure_newest(&self.own, &client.notices().await?);
        };
        let (own, looked_at) = (self.own.versions(), self.theirs.versions());
        for notices in &adopted {
            // This leaves out what a replaced key has signed.
            let notices = Notices::newest(client.network(), [&self.theirs.brief(), notices]);
            ensure_newest(&self.own, &notices)?;
            let is_rival = |series: fn(Versions) -> Serial| {
                let it = series(notices.versions());
                series(looked_at) < it && it < series(own) && it != series(self.stored)
            };
            ensure!(
                !is_rival(|it| it.root) && (lift || !is_rival(|it| it.steward)),
                "the notice is in force, but has replaced one that another copy of the steward's folder \
                 has signed meanwhile: run that copy's last command again, with --overrule if it asks"
            );
        }
        // A later notice that keeps the section's earlier lists may have been checked before this one's entry.
        if adopted.len() > 1 {
            ensure_newest(&self.own, &client.notices_of_network().await.unwrap_or_default())?;
        }
        Ok(())
    }

    /// The notices that the section had at this look, and all that it has adopted since, once it has nothing
    /// more to adopt of this command's. None if it cannot tell.
    async fn adopted(&self, client: &Client) -> Result<Option<Vec<Notices>>> {
        let Some(before) = &self.witness else { return Ok(None) };
        loop {
            let Ok((section, true)) = client.confirmed(WITNESS).await else { return Ok(None) };
            let due = Notices::newest(client.network(), [&section.notices, &self.own]);
            if !due.revokes_otherwise(&section.notices)
                && !due.takes_down_otherwise(&section.notices)
            {
                let since = audit::adopted_since(client, before, &section).await;
                return Ok(since.map(|since| [vec![before.notices.clone()], since].concat()));
            }
            ensure_newest(&self.own, &client.notices().await?)?;
            sleep(PAUSE).await;
        }
    }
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
