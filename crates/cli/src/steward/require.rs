//! `steward require-protocol`: tells every older program that it must be upgraded.

use anyhow::{Result, ensure};
use sectionstore_protocol::release::{FIRST_PROTOCOL, PROTOCOL};

use super::folder::{Folder, RootKey, Steward};
use crate::console::{Console, note, program};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: Folder,
    #[command(flatten)]
    root_key: RootKey,
    /// The least protocol, as `--version` shows it
    protocol: u32,
}

impl Args {
    pub fn run(self, console: Console) -> Result<()> {
        ensure!(
            (FIRST_PROTOCOL..=PROTOCOL).contains(&self.protocol),
            "this program knows the protocols from {FIRST_PROTOCOL} to {PROTOCOL}: name one of \
             those, or run this command with the release that you require"
        );
        let mut steward = Steward::open(&self.folder.dir)?;
        let Steward { network, ticket, .. } = &mut steward;
        let key = self.root_key.read(&self.folder.dir, network)?;
        ticket.notices.amend_root(network, &key, |root| root.least_protocol = self.protocol)?;
        steward.save_ticket(&self.folder.dir)?;
        console.word("ticket", &steward.ticket)?;
        note(format_args!(
            "Older programs go on working, and ask to be upgraded. They hear of this once the \
             ticket is used:\n  {} status --ticket TICKET",
            program()
        ));
        Ok(())
    }
}
