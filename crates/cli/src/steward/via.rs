//! `steward put-via`: names the gateway that `put` sends its chunks to.

use anyhow::Result;
use sectionstore_client::via::GatewayUrl;
use sectionstore_steward::seals::Change;

use super::announce::Announcement;
use super::folder::Steward;
use crate::console::Console;

#[derive(clap::Args)]
pub struct Args {
    /// Its front page, such as https://archive.example. It must take uploads
    #[arg(required_unless_present = "none")]
    url: Option<GatewayUrl>,
    /// Name none any more, so that `put` writes directly
    #[arg(long, conflicts_with = "url")]
    none: bool,
    #[command(flatten)]
    announcement: Announcement,
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        let url = self.url.as_ref().map(GatewayUrl::to_string).unwrap_or_default();
        let done = match self.none {
            true => "`put` writes directly.".to_owned(),
            false => format!("`put` sends its chunks through {url}."),
        };
        let sign = |steward: &mut Steward| steward.amend(Change::Setting, |it| it.put_via = url);
        self.announcement.sign(sign).await?.report(console, done)
    }
}
