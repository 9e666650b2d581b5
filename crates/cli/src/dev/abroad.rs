//! A local network's home region. Its nodes are abroad by the labels in their invites.

use anyhow::{Context, Result, ensure};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::{Params, Zone, abroad};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::ready;
use super::roster::{NetworkDir, NodeProcess, last_words};

/// What the labels abroad begin with.
pub const LABEL: &str = "abroad";

/// Which of the nodes that `dev` starts are abroad.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct NodesAbroad {
    first: usize,
    pub count: usize,
}

impl NodesAbroad {
    /// The last `count` of so many `nodes`.
    pub fn last(count: usize, nodes: usize, params: &Params) -> Result<Self> {
        ensure!(count <= nodes, "--abroad {count} is more than all {nodes} nodes: raise --nodes");
        let has_spares = abroad::goes_with(params.copies());
        ensure!(count == 0 || has_spares, "copies abroad are spares: raise --spares above 0");
        Ok(Self { first: nodes - count, count })
    }

    pub fn any(self) -> bool {
        self.count > 0
    }

    pub fn has(self, index: usize) -> bool {
        (self.first..self.first + self.count).contains(&index)
    }

    /// Whether a node whose invite has this `zone` is abroad.
    pub fn includes(self, zone: Option<Zone>) -> bool {
        self.any() && zone.is_some_and(|zone| zone.to_string().starts_with(LABEL))
    }
}

/// Has the steward name the region, unless the `sections` have one, and waits until all have adopted it.
pub async fn name_region(
    home: &NetworkDir,
    nodes: &[NodeProcess],
    sections: &[Section],
) -> Result<()> {
    let is_named = |sections: &[Section]| sections.iter().all(|it| it.has_home_region());
    if is_named(sections) {
        return Ok(());
    }
    let log = home.log("steward");
    let mut command = super::process::command(&std::env::current_exe()?, &log)?;
    command.args(["steward", "home", "--abroad", &format!("{LABEL}*")]);
    command.arg("--dir").arg(home.steward()).arg("--ticket").arg(home.roster());
    let status = tokio::task::spawn_blocking(move || command.status()).await??;
    ensure!(status.success(), "cannot name the home region: {}", last_words(&log));
    let adopted = async {
        while !is_named(&ready::settle(home, nodes).await?) {
            sleep(ready::INTERVAL).await;
        }
        Ok(())
    };
    timeout(ready::STALL, adopted).await.context("some section does not adopt the home region")?
}
