//! Which way `put` sends its chunks: to a gateway, or to their holders.

use anyhow::Result;
use sectionstore_client::via::GatewayUrl;
use sectionstore_client::{Client, Grant, Publisher};

use crate::console::{above_progress, note};

#[derive(clap::Args)]
pub struct Way {
    /// Send each chunk once, to this gateway, and check its proof that the chunk is saved
    /// [default: the gateway that the steward has named, if any]
    #[arg(long, value_name = "URL")]
    via: Option<GatewayUrl>,
    /// Use no gateway, and send each chunk to its five holders
    #[arg(long, conflicts_with = "via")]
    direct: bool,
}

impl Way {
    /// `client` must have fetched the notices.
    pub async fn take(
        &self,
        client: &Client,
        publisher: Publisher,
        grant: Grant,
    ) -> Result<Publisher> {
        let named = client.notices().await?.steward().put_via.parse().ok();
        let Some(url) = self.via.clone().or(named).filter(|_| !self.direct) else {
            return Ok(publisher);
        };
        note(format_args!("Sending through the gateway {url}."));
        let shown = url.clone();
        Ok(client.via(&url, publisher, grant, move |trouble| {
            above_progress(|| {
                note(format_args!(
                    "warning: the gateway {shown} {trouble}: writing directly, which sends five times as much"
                ));
            });
        }))
    }
}
