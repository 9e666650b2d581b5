//! What only the root key can do: name the stable contacts, and replace the other two keys.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::notice::{List, RoleKey, StewardKey};
use sectionstore_protocol::{Notices, SecretKey, codec};

use super::announce::Announcement;
use super::folder::{
    KEY_FILE, KEY_WORD, RootKey, SERVICE_KEY_FILE, SERVICE_KEY_WORD, Steward, lock,
};
use super::ledger::{self, Issued};
use super::revoke::sign_revocations;
use crate::console::{Console, count, note, quoted};
use crate::secret::{self, fresh_key};

#[derive(clap::Args)]
pub struct Contacts {
    /// Where a gateway, or a node with --stable-contact, answers plain HTTP. A DNS name lasts longest
    #[arg(value_name = "HOST:PORT", value_parser = contact, required_unless_present = "none")]
    contacts: Vec<String>,
    /// Have none. Tickets and invites then last only as long as the nodes that they name
    #[arg(long, conflicts_with = "contacts")]
    none: bool,
    #[command(flatten)]
    root_key: RootKey,
    #[command(flatten)]
    announcement: Announcement,
}

#[derive(clap::Args)]
pub struct ReplaceKey {
    /// Whose key is lost or stolen
    whose: KeyRole,
    /// Do it, and do not only say what would happen
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    root_key: RootKey,
    #[command(flatten)]
    announcement: Announcement,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum KeyRole {
    Steward,
    Service,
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
        let sign = |Steward { dir, network, notices, .. }: &mut Steward| {
            let root = self.root_key.read(dir, network)?;
            Ok(notices.amend_root(network, &root, |notice| notice.contacts = self.contacts)?)
        };
        self.announcement.sign(sign).await?.report(console, what)?;
        note("Older tickets know only the contacts of their day, so keep one of those answering.");
        Ok(())
    }
}

impl ReplaceKey {
    pub async fn run(self, console: Console) -> Result<()> {
        let (dir, _lock) = (&self.announcement.dir, lock(&self.announcement.dir)?);
        // The old key is not needed, and may be lost.
        let mut steward = Steward::open_without_key(dir, fresh_key()?)?;
        let root = self.root_key.read(dir, &steward.network)?;
        let look = async |client: &Client| {
            let sections = client.scan_network().await?.sections;
            let members = sections.iter().flat_map(|section| section.members.keys());
            Ok((client.notices().await?, Vec::from_iter(members.map(|address| address.0))))
        };
        let (theirs, members) = self.announcement.look(&steward, look).await?.unwrap_or_default();
        // If this folder is an old copy, the new epoch must still be above the network's.
        let before = steward.notices.steward().clone();
        let pieces = steward.notices.clone();
        steward.take_roots(&theirs);
        let (what, given): (_, fn(&Notices) -> Notices) = match self.whose {
            KeyRole::Steward => {
                self.replace_stewards(&mut steward, &root, &members, before.withdrawn.clone())?;
                let Steward { notices, network, key, .. } = &mut steward;
                notices.amend_steward(network, &key.secret, |notice| *notice = before)?;
                notices.merge(network, &pieces);
                sign_revocations(&mut steward)?;
                ("replaced the steward's key", Notices::clone)
            }
            KeyRole::Service => {
                self.replace_services(&mut steward, &root)?;
                if theirs.versions().steward > steward.notices.versions().steward {
                    note(
                        "warning: the network has a steward's notice that was not signed in this \
                         folder: if that key is stolen too, run `steward replace-key steward`",
                    );
                }
                ("replaced the service's key", Notices::root_alone)
            }
        };
        self.announcement.finish(steward, given).await?.report(console, what)
    }

    fn replace_stewards(
        &self,
        steward: &mut Steward,
        root: &SecretKey,
        members: &[[u8; 32]],
        withdrawn: List,
    ) -> Result<()> {
        let mut entries = ledger::read(&steward.dir)?;
        entries.retain(|entry| entry.revoked.is_none());
        let items = BTreeSet::from_iter(entries.iter().map(Issued::item));
        note(format_args!(
            "All that the old key has signed becomes void, but for the {} invites and grants in the ledger.",
            items.len()
        ));
        if !members.is_empty() {
            let unknown = members.iter().filter(|member| !items.contains(*member)).count();
            note(format_args!(
                "Of {} members, {unknown} are not among those, and will be removed.",
                members.len()
            ));
        }
        ensure!(
            self.yes,
            "nothing is replaced yet: check that this is the newest ledger, and add --yes"
        );
        let Steward { dir, notices, network, key, .. } = steward;
        let epoch = notices.steward_key(network).epoch + 1;
        *key = StewardKey::new(network, root, epoch, key.secret.clone());
        let ((kept, pieces), named) = (List::new(items), RoleKey { epoch, key: key.issuer.key });
        notices.amend_root(network, root, |notice| {
            (notice.steward, notice.kept, notice.withdrawn) = (Some(named), kept, withdrawn)
        })?;
        notices.add_pieces(&pieces);
        // The key first: a notice that names a key which was never stored would need another replacement.
        secret::replace(&dir.join(KEY_FILE), &codec::to_word(KEY_WORD, key))
    }

    fn replace_services(&self, steward: &mut Steward, root: &SecretKey) -> Result<()> {
        let Steward { dir, notices, network, .. } = steward;
        let (path, key) = (dir.join(SERVICE_KEY_FILE), fresh_key()?);
        note(format_args!(
            "The old key's checkpoints become void, and the new one is in {}. Next, run `checkpoint \
             --once --trust-map` with it and a map from before the theft.",
            quoted(&path)
        ));
        ensure!(self.yes, "nothing is replaced yet: add --yes");
        let named = RoleKey { epoch: notices.service_key(network).epoch + 1, key: key.public() };
        notices.amend_root(network, root, |notice| notice.service = Some(named))?;
        secret::replace(&path, &codec::to_word(SERVICE_KEY_WORD, &key))
    }
}
