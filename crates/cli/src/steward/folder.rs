//! The steward's folder: the steward's `key`, the `ledger`, the newest `notice`, and the
//! `ticket` that goes into new invites. The root key is kept out of it, and so out of its copies.

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use sectionstore_client::Client;
use sectionstore_node::Store;
use sectionstore_protocol::disk::Identity;
use sectionstore_protocol::history::Section;
use sectionstore_protocol::notice::{
    List, RoleKey, SecondKey, StewardKey, StewardNotice, Versions,
};
use sectionstore_protocol::{
    Genesis, Grant, Invite, Name, Network, Notices, Peer, Prefix, PublicKey, Reach, SecretKey,
    Ticket, Zone, codec,
};
use sectionstore_steward::seals::{Change, Keys};
use sectionstore_steward::tickets::with_ways_in;

use super::descent;
use super::ledger::{self, Issued};
use super::replace::epoch_after_gathered;
use super::service_keys::ServiceKeys;
use super::steps::Root;
use super::takedown::Withdrawals;
use super::undone::Undone;
use crate::console::note;
use crate::params::Sizes;
use crate::secret::{self, fresh_key};
use crate::words;

pub const KEY_FILE: &str = "key";
/// Where `dev` has the root key, in the folder. `init` puts it beside that, with this as its extension.
pub const ROOT_KEY_FILE: &str = "root-key";
/// Has the next steward's key's epoch, from when its replacement is gathered until that is delivered.
pub const NEXT_KEY_FILE: &str = "next-key";
pub const NOTICE_FILE: &str = "notice";
pub const TICKET_FILE: &str = "ticket";
/// The kinds of word in the key files.
pub const KEY_WORD: &str = "stewardkey";
const NOTICE_WORD: &str = "notice";
const ROOT_KEY_WORD: &str = "rootkey";

#[derive(clap::Args)]
pub struct StewardDir {
    /// The steward's folder
    #[arg(long, default_value = "steward")]
    pub dir: PathBuf,
}

/// Where the root key is, for the few commands that need it.
#[derive(clap::Args)]
pub struct RootKey {
    /// The file with the root key [default: DIR.root-key, beside the steward's folder]
    #[arg(long, value_name = "FILE")]
    root_key: Option<PathBuf>,
}

impl RootKey {
    /// Where the root key of a new network goes, which is in none of its `folders`. The first is the steward's.
    pub fn new_file(&self, folders: [&Path; 2]) -> Result<PathBuf> {
        let path = self.root_key.clone().map_or_else(|| beside(folders[0], ROOT_KEY_FILE), Ok)?;
        for folder in folders {
            ensure!(
                !absolute(&path)?.starts_with(absolute(folder)?),
                "every copy of {} would have the root key: name a file outside it with --root-key",
                folder.display()
            );
        }
        Ok(path)
    }

    /// Its file, if the steward's folder is `dir`.
    pub fn path(&self, dir: &Path) -> Result<PathBuf> {
        let path = self.root_key.clone().or(Some(dir.join(ROOT_KEY_FILE)).filter(|it| it.exists()));
        path.map_or_else(|| beside(dir, ROOT_KEY_FILE), Ok)
    }

    /// Reads the root key of `network`, whose steward's folder is `dir`.
    pub fn read(&self, dir: &Path, network: &Network) -> Result<SecretKey> {
        let path = self.path(dir)?;
        let name = path.display();
        let word = words::read(&path).with_context(|| {
            format!(
                "this needs the root key, which is not in {name}: name its file with --root-key"
            )
        })?;
        // A stick is kept private by the safe that it lies in.
        secret::ensure_private(&path).or_else(|open| {
            if secret::has_fixed_permissions(&path) { Ok(()) } else { Err(open) }
        })?;
        let key: SecretKey = codec::from_word(ROOT_KEY_WORD, &word)?;
        ensure!(
            key.public() == network.genesis().root,
            "the root key in {name} is another network's: name this network's with --root-key"
        );
        Ok(key)
    }
}

/// The file that is named like the folder `dir`, with this `extension`.
pub fn beside(dir: &Path, extension: &str) -> Result<PathBuf> {
    let mut path = PathBuf::from_iter(absolute(dir)?.components()).into_os_string();
    path.push(format!(".{extension}"));
    Ok(path.into())
}

/// A network's steward.
pub struct Steward {
    pub dir: PathBuf,
    pub key: StewardKey,
    /// What has been signed here, with the lists.
    pub notices: Notices,
    pub network: Network,
    /// What new invites carry. Its notices may be older than the folder's: see [`Self::save`].
    pub ticket: Ticket,
    /// The latest notices of the root and the steward that this command has looked at in the network.
    pub seen: Versions,
    /// The [section that commands go by](super::rivals), if this one has looked it up.
    pub witness: Option<Section>,
    /// What the folder had when it was opened.
    pub stored: Versions,
    /// The root, if it has signed here. It notes that once it is stored, and seals it once it is adopted.
    pub signed_by: Option<Root>,
    /// Whether this command is `purge --undo`, which alone may deliver a shorter list of purged chunks.
    pub undoes_purge: bool,
    /// Whether the steward has said that this folder is right where the network or the root's note differs.
    pub overrules: bool,
    /// Whether this command of the root's has looked at the network, and no quorum has confirmed what it saw.
    pub may_lag: bool,
}

/// The first node of a new network.
pub struct Founder<'a> {
    pub dir: &'a Path,
    /// Where others can dial it.
    pub socket: SocketAddr,
    pub zone: Option<Zone>,
    /// The network's stable contacts, which need not include it.
    pub contacts: Vec<String>,
    /// Whether the network takes writes before the root has retired the founder's key.
    pub is_trial: bool,
    pub service_keys: ServiceKeys,
}

/// What an invite is issued with.
pub struct Terms {
    /// For the ledger alone.
    pub label: Option<String>,
    pub zone: Option<Zone>,
    pub node: Option<PublicKey>,
    /// Where its address must fall.
    pub section: Prefix,
}

impl Steward {
    /// Founds a network, and gives the founder's invite too. The genesis names the founder's
    /// node key, so the founder's folder is made here and nowhere else.
    pub fn found(
        dir: &Path,
        root_key: &Path,
        sizes: Sizes,
        founder: Founder,
    ) -> Result<(Self, Invite)> {
        for dir in [dir, founder.dir] {
            let name = dir.display();
            ensure!(secret::is_vacant(dir), "{name} exists already: name a new folder");
        }
        ensure!(dir != founder.dir, "the steward and the founder each need their own folder");
        let name = root_key.display();
        ensure!(!root_key.exists(), "{name} exists already: name a new file with --root-key");
        let (key, node_key, invite_key) = (fresh_key()?, fresh_key()?, fresh_key()?);
        let root = fresh_key()?;
        let (service, second) = founder.service_keys.public(root.public());
        let genesis = Genesis {
            root: root.public(),
            steward: key.public(),
            service,
            params: sizes.params,
            founder: node_key.public(),
            founder_invite: invite_key.public(),
            founder_zone: founder.zone.unwrap_or(Zone::of_ip(Some(founder.socket.ip()))),
        };
        let reach = Arc::new(Reach { sockets: vec![founder.socket], relay: None });
        let peers = vec![Peer { key: node_key.public(), reach }];
        let network = Network::new(genesis.clone())?;
        let mut notices = Notices::default();
        notices.amend_root(&network, &root, |notice| {
            // With one elder to a section, every term is a lone one.
            notice.founding.is_required = !founder.is_trial && sizes.seating.elders > 1;
            notice.seating = sizes.noticed();
            notice.least_protocol = sectionstore_protocol::release::PROTOCOL;
            notice.contacts = founder.contacts;
        })?;
        let ticket = Ticket { genesis, peers, notices: notices.clone() };
        let key = StewardKey::new(&network, &root, 0, key);
        let vouch = |key| SecondKey::vouch(&network, &root, notices.service_key(&network), key);
        let vouched = second.map(vouch);
        let invite = Invite::issue(&network, &key, ticket.clone(), invite_key, founder.zone);

        secret::create_dir(dir)?;
        sectionstore_os::sync_parent(dir).context("cannot sync the new folder")?;
        secret::create(root_key, &codec::to_word(ROOT_KEY_WORD, &root))?;
        let identity = Identity { key: node_key, invite: invite.clone() };
        Store::create(founder.dir, &identity)?.remember_port(founder.socket.port())?;
        secret::create(&dir.join(KEY_FILE), &codec::to_word(KEY_WORD, &key))?;
        vouched.map_or(Ok(()), |vouched| founder.service_keys.store(dir, vouched))?;
        secret::create(&dir.join(TICKET_FILE), &ticket.to_string())?;
        secret::create(&dir.join(NOTICE_FILE), &notice_text(&notices))?;
        Withdrawals::default().save(dir)?;
        ledger::create(dir, &Issued::of_invite(&network, &invite, Some("founder".into())))?;
        let (seen, witness, stored) = (Versions::default(), None, notices.versions());
        Ok((
            Self {
                dir: dir.into(),
                key,
                notices,
                network,
                ticket,
                seen,
                witness,
                stored,
                signed_by: None,
                undoes_purge: false,
                overrules: false,
                may_lag: false,
            },
            invite,
        ))
    }

    /// Reads the steward's folder.
    pub fn open(dir: &Path) -> Result<Self> {
        let path = dir.join(KEY_FILE);
        let word = words::read(&path).with_context(|| match dir.join(NOTICE_FILE).exists() {
            true => format!(
                "cannot read {}: restore it, or run `steward replace-key steward`",
                path.display()
            ),
            false => no_folder(dir),
        })?;
        let key: StewardKey = codec::from_word(KEY_WORD, &word)?;
        secret::ensure_private(&path)?;
        let steward = Self { key: key.clone(), ..Self::open_without_key(dir, key.secret)? };
        ensure!(
            steward.key.issuer.verify(&steward.network),
            "the ticket in {} is another network's: put this network's back",
            dir.display()
        );
        if Withdrawals::is_open_to_old_releases(dir) {
            // Whoever has the lock has seen to it, and a folder that cannot be written to signs nothing.
            lock(dir).ok();
        }
        Ok(steward)
    }

    /// The same with `key`, for which the root has yet to vouch.
    pub fn open_without_key(dir: &Path, key: SecretKey) -> Result<Self> {
        let ticket = words::read(&dir.join(TICKET_FILE)).with_context(|| no_folder(dir))?;
        let ticket: Ticket = ticket.parse()?;
        let network = Network::new(ticket.genesis.clone())?;
        let notices = Notices::newest(&network, [&read_notices(&dir.join(NOTICE_FILE))?]);
        let key = StewardKey::new(&network, &key.clone(), 0, key);
        let ticket = Ticket { notices: Notices::newest(&network, [&ticket.notices]), ..ticket };
        let (seen, witness, stored) = (Versions::default(), None, notices.versions());
        Ok(Self {
            dir: dir.into(),
            key,
            notices,
            network,
            ticket,
            seen,
            witness,
            stored,
            signed_by: None,
            undoes_purge: false,
            overrules: false,
            may_lag: false,
        })
    }

    /// Fails if the root has named another key than this folder's.
    pub fn ensure_current(&self) -> Result<()> {
        ensure!(
            self.notices.steward_key(&self.network).key == self.key.issuer.key,
            "the root has replaced the steward's key in {}: use the folder that has the new one, or run \
             `steward replace-key steward` again",
            self.dir.display()
        );
        Ok(())
    }

    /// Fails if [the network's root](Self::take_roots) has named another key than the folder had `before`. That has
    /// voided the folder's own steward's notice. It must stay stored, as the next key takes it over.
    pub fn ensure_same_key(&self, before: RoleKey) -> Result<()> {
        ensure!(
            self.notices.steward_key(&self.network) == before,
            "the root has replaced the steward's key in {}: use the folder that has the new one, or run \
             `steward replace-key steward` first",
            self.dir.display()
        );
        Ok(())
    }

    /// Fails if what it issued would be void, now or once a gathered replacement is delivered.
    pub(super) fn ensure_may_issue(&self) -> Result<()> {
        let next = self.dir.join(NEXT_KEY_FILE);
        // A delivery that is killed just after it has stored its notice leaves the file behind.
        let is_delivered =
            || epoch_after_gathered(&self.dir).checked_sub(1) == Some(self.key.issuer.epoch);
        ensure!(
            !next.exists() || is_delivered(),
            "this key is being replaced: finish `steward replace-key steward` with --deliver, or delete {} \
             and the gathered file",
            next.display()
        );
        self.ensure_current()
    }

    /// Writes what has just been drawn into the ledger, unless the key has been replaced meanwhile.
    pub(super) fn record(&self, entries: &[Issued]) -> Result<()> {
        let lock = key_lock(&self.dir)?;
        lock.try_lock_shared()
            .map_err(|_| anyhow!("this key is being replaced: run this again afterwards"))?;
        let now = Self::open(&self.dir)?;
        ensure!(
            now.key.issuer.key == self.key.issuer.key,
            "the steward's key has just been replaced: run this again"
        );
        now.ensure_may_issue()?;
        ledger::append(&self.dir, entries)
    }

    pub fn ensure_own(&self, ticket: &Ticket) -> Result<()> {
        ensure!(
            ticket.genesis == self.ticket.genesis,
            "this ticket is another network's: give one of this steward's network"
        );
        Ok(())
    }

    /// Takes the root's notice from `theirs`, if it is later. Their steward's notice may be a thief's.
    pub fn take_roots(&mut self, theirs: &Notices) {
        self.notices.merge(&self.network, &theirs.root_alone());
        self.seen.root = self.seen.root.max(theirs.versions().root);
        self.seen.steward = self.seen.steward.max(theirs.versions().steward);
    }

    /// Prepares to sign a steward's notice that is later than the network's, `theirs`. If that one
    /// was not signed from this folder, it may be a thief's, and building on it would make the
    /// steward sign the thief's changes. So that is done only to `overrule` it, and then only for what
    /// it revokes and withdraws.
    pub fn catch_up(&mut self, theirs: &Notices, overrule: bool) -> Result<()> {
        let revision = Withdrawals::revision_over(&self.notices, theirs);
        self.outbid(theirs, overrule)?;
        let undone = Undone::by(&self.notices, theirs, &self.network);
        if !overrule
            || undone.revoked.is_empty()
                && undone.withdrawn.is_empty()
                && revision == self.notices.steward().revision
        {
            return Ok(());
        }
        undone.lifted().inspect(|it| note(format_args!("Taken over from the network: {it}.")));
        let Self { dir, notices, .. } = &*self;
        let with = |own: &List, more| List::new(notices.items(own).copied().chain(more));
        let revoked = with(&notices.steward().revoked, undone.revoked);
        let mut withdrawn = with(notices.withdrawn(), undone.withdrawn);
        if theirs.steward().revision > notices.steward().revision && theirs.has_takedown_lists() {
            withdrawn = List::new(theirs.items(theirs.withdrawn()).copied());
            if let Some(ended) = Withdrawals::load(dir)?.ended_by(theirs) {
                note(format_args!("Careful: {ended}. `steward withdraw --again` takes that down."));
            }
        }
        self.amend(Change::Takedown, |notice| {
            if theirs.steward().revision > notice.revision {
                notice.hidden_changes.clone_from(&theirs.steward().hidden_changes);
            }
            (notice.revoked, notice.withdrawn) = (revoked.0, withdrawn.0);
            notice.revision = revision;
        })?;
        self.notices.add_pieces(&[revoked.1, withdrawn.1].concat());
        Ok(())
    }

    /// The same, but it takes nothing over.
    pub fn outbid(&mut self, theirs: &Notices, overrule: bool) -> Result<()> {
        self.take_roots(theirs);
        self.ensure_current()?;
        self.ensure_follows(theirs, overrule)?;
        let theirs = theirs.versions().steward;
        ensure!(
            theirs <= self.notices.versions().steward || overrule,
            "the network has a steward's notice that was not signed in this folder: if the key is \
             stolen, run `steward replace-key steward`; if the folder is an old copy, use the newest, \
             or add --overrule"
        );
        Ok(self.notices.outbid_steward(&self.network, &self.key.secret, theirs)?)
    }

    /// Signs the steward's next notice: the last one, with a `change` of this `kind`.
    pub fn amend(&mut self, kind: Change, change: impl FnOnce(&mut StewardNotice)) -> Result<()> {
        let step = kind.step(self.has_looked());
        Ok(self.notices.amend_steward_by(&self.network, &self.key.secret, step, change)?)
    }

    /// Those that are at hand. `root` is the one that has signed, unless that is [`Self::signed_by`].
    pub fn keys(&self, root: Option<&Root>) -> Keys {
        let root = root.or(self.signed_by.as_ref()).and_then(Root::key);
        Keys { root, steward: Some(self.key.secret.clone()) }
    }

    /// Gives the ticket the contacts and relays that this command has changed since `before`, without a network.
    pub fn name_ways_in(&mut self, before: &Notices) -> Result<()> {
        let (old, keys) = (&self.ticket.notices, self.keys(None));
        let next = with_ways_in(&self.network, old, [before, &self.notices], &keys)?;
        if let Some(next) = next.filter(|it| descent::is_for_tickets(old, it)) {
            // Nodes may take these, and the folder's own must then count as following them.
            descent::record(&self.dir.join(NOTICE_FILE), [self.stored, next.versions()])?;
            self.ticket.notices = next;
        }
        Ok(())
    }

    /// Whether this command has seen the network's notices.
    pub fn has_looked(&self) -> bool {
        self.seen != Versions::default()
    }

    /// See [`descent::ensure_follows`].
    pub fn ensure_follows(&self, theirs: &Notices, overrule: bool) -> Result<()> {
        descent::ensure_follows(&self.dir.join(NOTICE_FILE), &self.notices, theirs, overrule)
    }

    /// Stores the notices and the ticket. The network is known to have those that are `delivered`.
    ///
    /// Nodes take a ticket's notices unchecked, and this folder may be an old copy. So the ticket gets the
    /// folder's only if they [differ slightly](Notices::differs_slightly) from some that the network has had.
    /// That is how new relays reach nodes that cannot be told otherwise.
    pub fn save(&mut self, delivered: &Notices) -> Result<()> {
        let Self { dir, notices, network, ticket, seen, stored, .. } = self;
        // A command that signs in a series has compared that with the network's.
        let (now, mut compared) = (notices.versions(), *stored);
        if now.root != stored.root {
            compared.root = seen.root;
        }
        if now.steward != stored.steward {
            (compared.root, compared.steward) = (seen.root, seen.steward);
        }
        descent::record(&dir.join(NOTICE_FILE), [*stored, compared, now])?;
        ticket.notices.merge(network, &delivered.root_alone().brief());
        let is_near = |known| descent::is_for_tickets(known, notices);
        if is_near(&ticket.notices) || is_near(delivered) {
            ticket.notices = notices.brief();
        }
        secret::replace(&dir.join(NOTICE_FILE), &notice_text(notices))?;
        self.signed_by.as_ref().inspect(|root| root.note(notices, true));
        secret::replace(&dir.join(TICKET_FILE), &ticket.to_string())
    }

    /// Whether the ticket, and so each new invite, has all that is signed here.
    pub fn ticket_has_notices(&self) -> bool {
        self.ticket.notices == self.notices.brief()
    }

    /// So many more seats in the network.
    pub fn invites(&self, terms: &Terms, count: usize) -> Result<Vec<Invite>> {
        self.ensure_may_issue()?;
        let Self { network, key, ticket, .. } = self;
        let issue =
            |own| Invite::issue_for(network, key, ticket.clone(), own, terms.zone, terms.node);
        let invites =
            (0..count).map(|_| self.draw(terms.section).map(issue)).collect::<Result<Vec<_>>>()?;
        let entries =
            invites.iter().map(|invite| Issued::of_invite(network, invite, terms.label.clone()));
        self.record(&Vec::from_iter(entries))?;
        Ok(invites)
    }

    /// A key for an invite whose address is under `prefix`.
    fn draw(&self, prefix: Prefix) -> Result<SecretKey> {
        /// A million sections, and a million keys to draw for each invite.
        const MAX_DEPTH: u8 = 20;
        ensure!(prefix.depth() <= MAX_DEPTH, "there is no section /{prefix}: `status` lists them");
        loop {
            let key = fresh_key()?;
            if prefix.covers(&self.network.address_of(&key.public())) {
                return Ok(key);
            }
        }
    }

    /// One more publisher, who may also publish versions of `name`.
    pub fn grant(&self, name: Option<Name>, label: Option<String>) -> Result<Grant> {
        self.ensure_may_issue()?;
        let grant = Grant::issue(&self.network, &self.key, fresh_key()?);
        let grant = name
            .into_iter()
            .fold(grant, |grant, name| grant.for_name(&self.network, &self.key, name));
        self.record(&[Issued::of_grant(&grant, label)])?;
        Ok(grant)
    }

    /// Lets the `client`'s reads borrow from the volunteers' reserve, with a grant that only this process ever has.
    pub fn lend_to(&self, client: &Client) -> Result<()> {
        Ok(client.show_grant(Grant::issue_for_reading(&self.network, &self.key, fresh_key()?))?)
    }

    pub fn grant_for_reading(&self, label: Option<String>) -> Result<Grant> {
        self.ensure_may_issue()?;
        let grant = Grant::issue_for_reading(&self.network, &self.key, fresh_key()?);
        self.record(&[Issued::of_grant(&grant, label)])?;
        Ok(grant)
    }
}

/// Tells the steward's folder that the notices of its `file` are `delivered`. A file that lies elsewhere has no folder.
/// Gives the folder with its lock, unless it has signed others since.
pub fn note_delivery(file: &Path, delivered: &Notices) -> Result<Option<(Steward, File)>> {
    let dir = sectionstore_os::folder_of(file);
    if !file.ends_with(NOTICE_FILE) || Steward::open(dir).is_err() {
        return Ok(None);
    }
    #[cfg(unix)]
    {
        // Its owner could not read what another user writes.
        use std::os::unix::fs::MetadataExt;
        let writer = tempfile::tempfile_in(dir)?.metadata()?.uid();
        ensure!(file.metadata()?.uid() == writer, "the folder is another user's");
    }
    let lock = await_lock(dir)?;
    let mut steward = Steward::open(dir)?;
    steward.save(delivered)?;
    Ok((steward.notices.versions() == delivered.versions()).then_some((steward, lock)))
}

/// Keeps other commands from signing a notice with the same number, until it is dropped.
pub fn lock(dir: &Path) -> Result<File> {
    let file = lock_file(dir)?;
    file.try_lock().map_err(|_| anyhow!("another command is signing a notice: wait for it"))?;
    Withdrawals::close_to_old_releases(dir)?;
    Ok(file)
}

/// The same for a command that signs nothing, but writes the notices back. It waits for its turn.
pub fn await_lock(dir: &Path) -> Result<File> {
    let file = lock_file(dir)?;
    if file.try_lock().is_err() {
        note("Waiting for another command in the steward's folder.");
        file.lock().context("cannot lock the steward's folder")?;
    }
    Ok(file)
}

fn lock_file(dir: &Path) -> Result<File> {
    let file = File::open(dir.join(TICKET_FILE)).and_then(|_| File::create(dir.join("lock")));
    file.with_context(|| no_folder(dir))
}

/// Keeps invites and grants out of the ledger, and so from being printed, until it is dropped.
pub fn stop_issuing(dir: &Path) -> Result<File> {
    let file = key_lock(dir)?;
    file.lock().context("cannot lock the steward's key")?;
    Ok(file)
}

fn key_lock(dir: &Path) -> Result<File> {
    let path = dir.join(KEY_FILE).with_extension("lock");
    let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
    file.with_context(|| format!("cannot write {}", path.display()))
}

fn no_folder(dir: &Path) -> String {
    format!(
        "{} is no steward's folder: name one with --dir, or run `steward init`. If it is lost, `steward \
         replace-key steward` makes it again",
        dir.display()
    )
}

/// What the folder's file has. 0.3.0 would sign the next notice without the fields that it does not know, such as
/// the home region. It cannot read a file with a byte order mark, and all later releases can.
pub fn notice_text(notices: &Notices) -> String {
    format!("\u{feff}{}", codec::to_word(NOTICE_WORD, notices))
}

/// The notices in `file`, unchecked.
pub fn read_notices(file: &Path) -> Result<Notices> {
    let name = file.display();
    let word = words::read(file).with_context(|| format!("cannot read {name}"))?;
    codec::from_word(NOTICE_WORD, &word).with_context(|| format!("in {name}"))
}
