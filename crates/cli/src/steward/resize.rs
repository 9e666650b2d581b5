//! `steward resize`: sets the sizes of a running network's sections.

use anyhow::{Result, ensure};
use sectionstore_protocol::network::Seating;

use super::announce::Announcement;
use super::folder::Steward;
use super::steps::RootSteps;
use crate::console::{Console, note, program};
use crate::params::Sizes;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    announcement: Announcement,
    #[command(flatten)]
    root: RootSteps,
    /// The most elders in a section: 3f+1, from the number at founding up to 61 [default: 43]
    #[arg(long, value_name = "E")]
    elders: Option<u8>,
    /// Split a section once each half has this many adults [default: 64, or what fits --elders]
    #[arg(long, value_name = "H")]
    split_at: Option<u16>,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let sign = |steward: &mut Steward| {
            let network = &steward.network;
            // Its lone elders' keys are never retired, so more elders would only seem safer.
            ensure!(
                network.params().elders > 1,
                "a network with one elder in each section is a trial: found another for more"
            );
            let seating = Sizes::seated(*network.params(), self.elders, self.split_at)?.noticed();
            self.root.amend(steward, |root| root.seating = seating)
        };
        let signed = self.announcement.sign_root(sign).await?;
        let Steward { network, notices, .. } = &signed.steward;
        let Seating { elders, split_at } = Sizes::of(network, notices).seating;
        note(format_args!(
            "Each section follows once it has the notice, and is under the rules of protocol 5:\n  \
             {} status --ticket TICKET",
            program()
        ));
        let done = format!(
            "Sections seat up to {elders} elders, and split when each half has {split_at} adults"
        );
        signed.report(console, done)
    }
}
