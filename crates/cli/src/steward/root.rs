//! `steward contacts`: the root names the stable contacts.

use anyhow::Result;

use super::announce::Announcement;
use super::folder::Steward;
use super::steps::RootSteps;
use crate::console::{Console, count, note};

#[derive(clap::Args)]
pub struct Contacts {
    /// Where a gateway, or a node with --stable-contact, answers plain HTTP. A DNS name lasts longest
    #[arg(value_name = "HOST:PORT", value_parser = contact, required_unless_present = "none")]
    contacts: Vec<String>,
    /// Have none. Tickets and invites then last only as long as the nodes that they name
    #[arg(long, conflicts_with = "contacts")]
    none: bool,
    #[command(flatten)]
    root: RootSteps,
    #[command(flatten)]
    announcement: Announcement,
}

/// Checks the form only, as the name need not resolve on the steward's machine.
pub fn contact(given: &str) -> Result<String, &'static str> {
    let is_host = |host: &str| {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-.".contains(c);
        (1..=253).contains(&host.len()) && host.chars().all(is_plain)
    };
    let is_named = given
        .rsplit_once(':')
        .is_some_and(|(host, port)| is_host(host) && port.parse::<u16>().is_ok());
    let is_sound = is_named || given.parse::<std::net::SocketAddr>().is_ok();
    is_sound.then(|| given.to_owned()).ok_or("give a host and a port, such as archive.example:80")
}

impl Contacts {
    pub async fn run(self, console: Console) -> Result<()> {
        let what = format!("named {}", count(self.contacts.len(), "stable contact"));
        let sign = |steward: &mut Steward| {
            self.root.amend(steward, |notice| notice.contacts = self.contacts)
        };
        self.announcement.sign_root(sign).await?.report(console, what)?;
        note("Older tickets know only the contacts of their day, so keep one of those answering.");
        Ok(())
    }
}
