//! `steward desk`: draws a stock of invites for a [desk](crate::desk).

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use sectionstore_client::Client;
use sectionstore_protocol::{Hash, Invite, Ticket};
use serde_json::json;

use super::folder::{Steward, StewardDir};
use super::ledger::{self, Issued};
use crate::access::Access;
use crate::console::{Console, count, note, program, quoted};
use crate::desk;
use crate::desk::claim::{Locked, invite_key};
use crate::desk::stock::{self, Seat};
use crate::secret::{self, entropy};

/// The usual quota is one invite for so many members. That is 2%, and at 5% liars capture a section of 43
/// elders less than once a century: see journal/desk.md.
const MEMBERS_PER_INVITE: usize = 50;

#[derive(clap::Args)]
pub struct Args {
    /// The desk's folder, to make or to add to
    #[arg(value_name = "DESK", default_value = "desk")]
    desk: PathBuf,
    #[command(flatten)]
    folder: StewardDir,
    /// How many invites. Whoever breaks into the desk gets them all [default: 2% of the members]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    quota: Option<u32>,
    /// The desk deletes what is left of them after so many days
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u16).range(1..))]
    days: u16,
    /// What the ledger and `steward revoke` call them [default: desk-DATE]
    #[arg(long)]
    label: Option<String>,
    /// The network's ticket, to count the members [default: the one in the steward's folder]
    #[arg(long, env = "SECTIONSTORE_TICKET", hide_env_values = true)]
    ticket: Option<String>,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let steward = Steward::open(&self.folder.dir)?;
        let quota = match self.quota {
            Some(quota) => quota as usize,
            None => {
                let access = Access::forgetful(self.ticket.unwrap_or(steward.ticket.to_string()));
                steward.ensure_own(&access.ticket()?)?;
                let members = async |client: &Client| {
                    Ok(client.sections().await?.iter().map(|it| it.members.len()).sum::<usize>())
                };
                let members = access.quiet(&steward.notices)?.run(members).await;
                let members = members
                    .context("cannot count the members: give a fresh --ticket, or --quota")?;
                // So that running it every day heaps nothing up.
                let has_stock = self.desk.join(stock::FOLDER).exists();
                let left = if has_stock { stock::left(&self.desk, desk::now())? } else { 0 };
                members.div_ceil(MEMBERS_PER_INVITE).saturating_sub(left)
            }
        };
        let label = self.label.unwrap_or(format!("desk-{}", ledger::today()));
        steward.stock(&self.desk, quota, self.days, &label)?;
        let (program, dir) = (program(), quoted(&self.desk));
        let text =
            format!("added {} to {dir}, for {}", count(quota, "invite"), count(self.days, "day"));
        console.report(&json!({ "invites": quota, "days": self.days, "label": label }), text)?;
        note(format_args!(
            "Move {dir} to the desk's machine, keep no copy, and run there:\n  \
             {program} desk --dir {dir} --ticket TICKET\n\
             If a desk runs already, move the files of {dir}/{} in among its own. To take back those that no \
             node has used:\n  {program} steward revoke {} --unused --ticket TICKET",
            stock::FOLDER,
            quoted(label.as_ref())
        ));
        Ok(())
    }
}

impl Steward {
    /// Adds so many invites to the desk in `dir`.
    pub fn stock(&self, dir: &Path, quota: usize, days: u16, label: &str) -> Result<()> {
        self.ensure_may_issue()?;
        secret::create_dir(dir)?;
        let Self { network, key, .. } = self;
        // The desk puts in a fresh one.
        let ticket = Ticket {
            genesis: network.genesis().clone(),
            peers: Vec::new(),
            notices: <_>::default(),
        };
        let expires = desk::now() + desk::Time::from(days) * desk::DAY;
        let draw = |_| {
            let halves = [Hash(entropy()?), Hash(entropy()?)];
            let invite = Invite::issue(network, key, ticket.clone(), invite_key(&halves), None);
            Ok(Seat { invite: Locked::new(invite), halves, expires })
        };
        let seats = (0..quota).map(draw).collect::<Result<Vec<_>>>()?;
        let lines = seats.iter().map(|seat| {
            Issued::of_invitation(network, &seat.invite.invitation(), Some(label.into()))
        });
        self.record(&Vec::from_iter(lines))?;
        stock::add(dir, &seats)
    }
}
