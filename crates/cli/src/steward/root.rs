//! What only the root key can do: name the stable contacts, and replace the other two keys.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use sectionstore_client::Client;
use sectionstore_client::checkpoint::Service;
use sectionstore_protocol::notice::{List, Piece, RoleKey, SecondKey, StewardKey, StewardNotice};
use sectionstore_protocol::{Notices, SecretKey, codec};

use super::announce::Announcement;
use super::folder::{
    KEY_FILE, KEY_WORD, RootKey, SECOND_KEY_FILE, SECOND_KEY_WORD, SERVICE_KEY_FILE,
    SERVICE_KEY_WORD, Steward, lock,
};
use super::ledger::{self, Issued};
use super::revoke::sign_revocations;
use super::undone::Undone;
use crate::access::Access;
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
    /// Sign the service's first checkpoint too, from this user's saved map, which was begun before the theft
    #[arg(long, requires = "ticket")]
    trust_map: bool,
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
            Ok(Vec::from_iter(members.map(|address| address.0)))
        };
        let (theirs, members) = self.announcement.look(&mut steward, look).await?;
        let (what, given): (_, fn(&Notices) -> Notices) = match self.whose {
            KeyRole::Steward => {
                self.replace_stewards(&mut steward, &root, &theirs, &members)?;
                ("replaced the steward's key", Notices::clone)
            }
            KeyRole::Service => {
                self.replace_services(&mut steward, &root, &theirs).await?;
                if theirs.versions().steward > steward.notices.versions().steward {
                    note(
                        "warning: the network has a steward's notice that was not signed in this \
                         folder: if that key is stolen too, run `steward replace-key steward`",
                    );
                }
                ("replaced the service's key", Notices::root_and_service)
            }
        };
        self.announcement.finish(steward, &theirs, given).await?.report(console, what)
    }

    fn replace_stewards(
        &self,
        steward: &mut Steward,
        root: &SecretKey,
        theirs: &Notices,
        members: &[[u8; 32]],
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

        // Only the steward can tell whether what this folder lacks is a thief's, or the folder is old.
        // The ledger may be older than the folder's own notice, too.
        let own = steward.notices.clone();
        let (mut revoked, mut withdrawn) = (vec![], Vec::from_iter(own.items(own.withdrawn())));
        if self.announcement.overrule {
            revoked.extend([&own, theirs].iter().flat_map(|it| it.items(&it.steward().revoked)));
            withdrawn.extend(theirs.items(theirs.withdrawn()));
        }
        // If this folder is an old copy, the new epoch must still be above the network's.
        steward.take_roots(theirs);
        let withdrawn = List::new(withdrawn.into_iter().copied());
        let terms = entries.iter().map(Issued::terms).collect::<Result<Vec<_>>>()?;
        name_next_steward(
            steward,
            root,
            &own,
            List::new(items.into_iter().chain(terms)),
            withdrawn,
        )?;
        sign_revocations(steward, revoked)?;
        let undone = [theirs, &own].map(|old| Undone::by(&steward.notices, old, &steward.network));
        let is_lifted =
            |entry: &&Issued| undone.iter().any(|it| it.revoked.contains(&entry.item()));
        for entry in entries.iter().filter(is_lifted) {
            note(format_args!("Revoked, but not in this ledger: {entry}"));
        }
        if let Some(lifted) = undone.iter().find_map(Undone::lifted) {
            note(format_args!(
                "This folder lacks {lifted}: --overrule keeps those, and --lift ends them."
            ));
        }
        ensure!(
            self.yes,
            "nothing is replaced yet: check that this is the newest ledger, and add --yes"
        );
        undone.iter().try_for_each(|undone| undone.refuse(self.announcement.lift))?;
        // The key first: a notice that names a key which was never stored would need another replacement.
        secret::replace(&steward.dir.join(KEY_FILE), &codec::to_word(KEY_WORD, &steward.key))
    }

    async fn replace_services(
        &self,
        steward: &mut Steward,
        root: &SecretKey,
        theirs: &Notices,
    ) -> Result<()> {
        // If this folder is an old copy, the new epoch must still be above the network's.
        steward.take_roots(theirs);
        let Steward { dir, notices, network, .. } = steward;
        let (path, key) = (dir.join(SERVICE_KEY_FILE), fresh_key()?);
        let second_path = dir.join(SECOND_KEY_FILE);
        note(format_args!(
            "The old keys' checkpoints become void, and the new keys are in {} and {}.",
            quoted(&path),
            quoted(&second_path)
        ));
        if !self.trust_map {
            note(
                "New readers and nodes may not get in until both have signed one. If this user has a map from \
                 before the theft, --trust-map does that at once. Otherwise run `checkpoint --once \
                 --trust-map` with each next, where there is one.",
            );
        }
        ensure!(self.yes, "nothing is replaced yet: add --yes");
        let named = RoleKey { epoch: notices.service_key(network).epoch + 1, key: key.public() };
        notices.amend_root(network, root, |notice| notice.service = Some(named))?;
        let second = SecondKey::new(network, root, named, fresh_key()?);
        Undone::by(&notices.root_alone(), theirs, network).refuse(self.announcement.lift)?;
        if let Some(ticket) = self.announcement.ticket.clone().filter(|_| self.trust_map) {
            // This client knows of the new key, so no checkpoint of the old one can move its map.
            let access = Access::new(ticket).quiet(&notices.root_alone())?;
            let dir = &access.map_dir().context("this user has no saved map")?;
            let sign = async |client: &Client| {
                Ok(Service { client, key: key.clone(), dir, trusts_map: true }.sign().await?.0)
            };
            let mut signed = access.run(sign).await.context("nothing is replaced")?;
            let proposal = signed.service().proposal.clone().expect("it has just been signed");
            signed.countersign(network, &second, proposal)?;
            notices.merge(network, &signed.root_and_service());
        }
        secret::replace(&second_path, &codec::to_word(SECOND_KEY_WORD, &second))?;
        secret::replace(&path, &codec::to_word(SERVICE_KEY_WORD, &key))
    }
}

/// Has the root name the steward's fresh key, and has that sign the folder's `own` notice again. Nothing
/// is stored.
fn name_next_steward(
    Steward { notices, network, key, .. }: &mut Steward,
    root: &SecretKey,
    own: &Notices,
    (kept, kept_pieces): (List, Vec<Piece>),
    (withdrawn, withdrawn_pieces): (List, Vec<Piece>),
) -> Result<()> {
    // The folder may have named a key offline, in a notice that a purge has outranked. That one must go too.
    let epoch = notices.steward_key(network).epoch.max(own.steward_key(network).epoch) + 1;
    *key = StewardKey::new(network, root, epoch, key.secret.clone());
    let named = Some(RoleKey { epoch, key: key.issuer.key });
    notices.amend_root(network, root, |notice| {
        (notice.steward, notice.kept, notice.withdrawn) = (named, kept, withdrawn.clone())
    })?;
    let again = StewardNotice { withdrawn, ..own.steward().clone() };
    notices.amend_steward(network, &key.secret, |notice| *notice = again)?;
    notices.merge(network, own);
    notices.add_pieces(&[kept_pieces, withdrawn_pieces].concat());
    Ok(())
}
