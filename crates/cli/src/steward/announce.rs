//! Signing a notice, and handing it to the network.
//!
//! A new notice is always made from the steward's own folder. The network's may be a thief's, so it is
//! looked at only to see that it is no later. Without a ticket nothing is sent, and the folder can
//! stay on an offline machine.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::notice::Serial;
use sectionstore_protocol::{Notices, Ticket};
use serde_json::json;

use super::folder::{NOTICE_FILE, Steward, lock, read_notices};
use crate::access::Access;
use crate::console::{Console, count, note, program, quoted};
use crate::words;

/// For every command that signs a notice.
#[derive(clap::Args)]
pub struct Announcement {
    /// The steward's folder
    #[arg(long, default_value = "steward")]
    pub dir: PathBuf,
    /// The network's ticket, or a file that holds it. Without one, the notice is only signed
    #[arg(long, env = "SECTIONSTORE_TICKET", hide_env_values = true)]
    ticket: Option<String>,
    /// Sign even if the network has a later notice than this folder, and so undo what that says
    #[arg(long)]
    overrule: bool,
}

#[derive(clap::Args)]
pub struct Announce {
    /// A copy of the file `notice` in the steward's folder. It is not secret
    #[arg(value_name = "FILE")]
    file: PathBuf,
    #[command(flatten)]
    access: Access,
}

impl Announcement {
    /// Opens the folder, has `sign` amend its notices, stores them, and hands them over.
    pub async fn sign(
        &self,
        sign: impl FnOnce(&mut Steward) -> Result<()>,
    ) -> Result<StoredNotice> {
        let _lock = lock(&self.dir)?;
        let mut steward = Steward::open(&self.dir)?;
        if let Some(theirs) =
            self.look(&steward, async |client| Ok(client.notices().await?)).await?
        {
            steward.catch_up(&theirs, self.overrule)?;
        }
        steward.ensure_current()?;
        sign(&mut steward)?;
        self.finish(steward, Notices::clone).await
    }

    /// With a ticket, what `look` finds once a client has swapped notices with a few nodes.
    pub async fn look<T>(
        &self,
        steward: &Steward,
        look: impl AsyncFnOnce(&Client) -> Result<T>,
    ) -> Result<Option<T>> {
        let Some(access) = self.access(steward)? else { return Ok(None) };
        let swap = async |client: &Client| {
            // A thief's notice can have cut the nodes off, and the cure must be signed all the same.
            if let Err(error) = client.announce(steward.notices.clone()).await {
                note(format_args!("warning: cannot compare notices with the network: {error}"));
            }
            look(client).await
        };
        access.run(swap).await.map(Some)
    }

    /// Stores the steward's notices, and hands over the part that `given` picks, if there is a ticket.
    pub async fn finish(
        &self,
        mut steward: Steward,
        given: fn(&Notices) -> Notices,
    ) -> Result<StoredNotice> {
        steward.save_ticket(&self.dir)?;
        let (program, file) = (program(), quoted(&self.dir.join(NOTICE_FILE)));
        let command = format!("{program} steward announce {file} --ticket TICKET");
        let Some(access) = self.access(&steward)? else {
            note(format_args!(
                "The notice is signed. Hand it over before you give out tickets, invites or grants, \
                 where there is a network:\n  {command}"
            ));
            return Ok(StoredNotice { steward, nodes: 0 });
        };
        let nodes = hand_over(&access, given(&steward.notices)).await;
        let nodes = nodes
            .with_context(|| format!("the notice is signed but not delivered (run `{command}`)"))?;
        Ok(StoredNotice { steward, nodes })
    }

    fn access(&self, steward: &Steward) -> Result<Option<Access>> {
        let Some(given) = &self.ticket else { return Ok(None) };
        let mut ticket: Ticket = words::parse("ticket", given)?;
        steward.ensure_own(&ticket)?;
        ticket.notices.merge(&steward.network, &steward.notices.brief());
        Ok(Some(Access::forgetful(ticket.to_string())))
    }
}

/// A notice that is signed and stored.
pub struct StoredNotice {
    pub steward: Steward,
    /// How many have taken it.
    pub nodes: usize,
}

impl StoredNotice {
    /// Reports `what` was done, as text and as the field `done`.
    pub fn report(&self, console: Console, what: impl std::fmt::Display) -> Result<()> {
        let (ticket, versions) = (self.steward.ticket.to_string(), self.steward.notices.versions());
        let json = json!({
            "done": what.to_string(), "nodes": self.nodes, "ticket": ticket,
            "root_notice": versions.root.number, "steward_notice": versions.steward.number,
        });
        console.report(&json, what)
    }
}

impl Announce {
    pub async fn run(self, console: Console) -> Result<()> {
        let network = sectionstore_protocol::Network::new(self.access.ticket()?.genesis)?;
        let nodes = hand_over(&self.access, checked(&self.file, &network)?).await?;
        console.report(&json!({ "nodes": nodes }), format!("announced to {}", count(nodes, "node")))
    }
}

fn checked(file: &Path, network: &sectionstore_protocol::Network) -> Result<Notices> {
    let mut notices = Notices::default();
    let (_, fault) = notices.merge_checked(network, &read_notices(file)?);
    fault.map_or(Ok(notices), |fault| Err(anyhow!("{fault}: check the file and the ticket")))
}

/// Fails unless the network's newest notices are then these. The root's may come alone.
async fn hand_over(access: &Access, notices: Notices) -> Result<usize> {
    let work = async |client: &Client| {
        let nodes = client.announce(notices.clone()).await;
        let (theirs, own) = (client.notices().await?.versions(), notices.versions());
        let is_alone = own.steward == Serial::default();
        ensure!(
            theirs.root <= own.root && (is_alone || theirs.steward <= own.steward),
            "the network has a later notice: use the steward's newest folder, or if there is none, run \
             `steward replace-key steward`"
        );
        Ok(nodes?)
    };
    let nodes = access.run(work).await?;
    note(format_args!("The notice is with {}, and spreads from there.", count(nodes, "node")));
    Ok(nodes)
}
