//! `steward require-protocol`: tells every older program that it must be upgraded.

use anyhow::{Result, ensure};
use sectionstore_protocol::release::{FIRST_PROTOCOL, PROTOCOL};

use super::announce::Announcement;
use super::folder::Steward;
use super::steps::RootSteps;
use crate::console::{Console, note, program};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    announcement: Announcement,
    #[command(flatten)]
    root: RootSteps,
    /// The least protocol, as `--version` shows it
    protocol: u32,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        ensure!(
            (FIRST_PROTOCOL..=PROTOCOL).contains(&self.protocol),
            "this program knows the protocols from {FIRST_PROTOCOL} to {PROTOCOL}: name one of \
             those, or run this command with the release that you require"
        );
        let sign = |steward: &mut Steward| {
            self.root.amend(steward, |root| root.least_protocol = self.protocol)
        };
        let steward = self.announcement.sign_root(sign).await?.steward;
        console.word("ticket", &steward.ticket)?;
        note("Older programs go on working, and ask to be upgraded.");
        if steward.ticket_has_notices() {
            let program = program();
            note(format_args!(
                "They hear of this once the ticket is used:\n  {program} status --ticket TICKET"
            ));
        }
        Ok(())
    }
}
