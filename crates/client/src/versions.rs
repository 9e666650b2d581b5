//! Finding a collection's versions, and publishing the next.
//!
//! A section's certified state names the newest version's chunk, and each version names earlier ones.
//! So every version is reached by hashes from that state. One that lost a race is signed and stored
//! too, but nothing leads to it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::future::join_all;
use sectionstore_protocol::client::PublishError;
use sectionstore_protocol::names::{self, Head, STRIDE, StampedVersion};
use sectionstore_protocol::wire::{Call, Request, Response, custody};
use sectionstore_protocol::{Address, Grant, Name, PublicKey, Stamp, codec};
use tokio::task::JoinSet;

use crate::history::History;
use crate::link::Size;
use crate::{
    Client, Edit, Error, FileLink, Flaw, FolderLink, Link, Publisher, Reader, Reference, Root,
};

/// For a record of a few hundred bytes, over a new connection.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// Elders end a turn four seconds after the last request for it.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// For all the entries that a section keeps, which take some 15 MB.
const RECALL_WITHIN: Duration = Duration::from_secs(300);

/// A gateway passes a version off as the newest for at most this long after it has asked a quorum.
/// So one that was decided this long ago is known to every gateway that says what is newest.
pub const GATEWAY_LAG: Duration = Duration::from_secs(5);

/// A new version's time.
pub(crate) fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

/// Stands for the last undated version of a name that has none. Zeros say that the version itself is undated.
const ALL_DATED: Address = Address([0xff; 32]);

/// Whether a version's rows of attributes say when each file that it has changed was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Dating {
    /// They do not.
    Undated,
    /// They do, in all versions since the one at this address, or in all.
    Since(Option<Address>),
}

/// A version's `link` field: the link of its `files`, and of their `attributes` if there are any.
///
/// Two folders are packed as a file that cannot be, of one byte in four chunks. A program that knows nothing
/// of attributes then fails on the version, where it would take anything but a link for an empty file.
fn pack(files: &Link, attributes: Option<&Link>, dating: Dating) -> Bytes {
    let (Link::Folder(files), Some(Link::Folder(attributes))) = (files, attributes) else {
        return codec::encode(files).into();
    };
    let since = match dating {
        Dating::Undated => [0; 32],
        Dating::Since(version) => version.unwrap_or(ALL_DATED).0,
    };
    let halves = [files, attributes].into_iter().zip(since.chunks(16));
    let top = halves.flat_map(|(FolderLink { size, page }, since)| {
        let mut sizes = [0; 32];
        sizes[..16]
            .copy_from_slice([size.bytes, size.entries].map(u64::to_le_bytes).as_flattened());
        sizes[16..].copy_from_slice(since);
        [*page, Address(sizes)]
    });
    codec::encode(&Link::File(FileLink { bytes: 1, top: top.collect() })).into()
}

/// That field for `edit`, as the version after `previous`.
pub(crate) fn field(edit: &Edit, previous: Option<&CollectionVersion>) -> Bytes {
    pack(edit.link(), edit.attributes_after(previous), edit.dating)
}

/// The links of the files and of their attributes in a version's `link` field. None if this release cannot read it.
pub fn unpack_links(field: &[u8]) -> Option<(Link, Option<Link>)> {
    let folder = |page, Address(sizes)| {
        let [bytes, entries] = [0, 1].map(|at| u64::from_le_bytes(sizes.as_chunks().0[at]));
        Link::Folder(FolderLink { size: Size { bytes, entries }, page })
    };
    Some(match codec::decode(field).ok()? {
        Link::File(FileLink { bytes: 1, top }) if top.len() == 4 => {
            (folder(top[0], top[1]), Some(folder(top[2], top[3])))
        }
        link => (link, None),
    })
}

/// One state of a named collection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CollectionVersion {
    pub(crate) record: Arc<names::Version>,
    address: Address,
    link: Link,
    attributes: Option<Link>,
}

impl CollectionVersion {
    /// A record with no link in it counts as an empty file, so that the next version can follow it.
    pub fn new(record: names::Version) -> Self {
        let empty = Link::File(FileLink { bytes: 0, top: Vec::new() });
        let (link, attributes) = unpack_links(&record.link).unwrap_or((empty, None));
        Self { address: record.address(), link, attributes, record: record.into() }
    }

    /// The collection.
    pub fn name(&self) -> &Name {
        &self.record.name
    }

    /// Counted from 1. It skips numbers only after a re-founding.
    pub fn number(&self) -> u64 {
        self.record.number
    }

    /// `NAME@NUMBER`.
    pub fn root(&self) -> Root {
        Root::Name(self.name().clone(), Some(self.number()))
    }

    /// What the collection held: a folder, if this library has published it.
    pub fn link(&self) -> &Link {
        &self.link
    }

    /// The tree of its files' [`Attributes`](crate::Attributes).
    pub fn attributes(&self) -> Option<&Link> {
        self.attributes.as_ref()
    }

    /// Whether it has the next number after `other`, and names that as the one before it.
    pub fn follows(&self, other: &Self) -> bool {
        self.record.follows(Some(&other.head()))
    }

    /// Whether `edit`, as the next version, would have other files or attributes.
    pub fn is_changed_by(&self, edit: &Edit) -> bool {
        unpack_links(&field(edit, Some(self))) != unpack_links(&self.record.link)
    }

    /// The address of the last version up to this one that is not [dated](Edit::set_dating).
    pub fn last_undated(&self) -> Option<Address> {
        let (Ok(Link::File(FileLink { top, .. })), Some(_)) =
            (codec::decode(&self.record.link), &self.attributes)
        else {
            return Some(self.address);
        };
        match Address(std::array::from_fn(|at| top[1 + at / 16 * 2].0[16 + at % 16])) {
            since if since.0 == [0; 32] => Some(self.address),
            since => (since != ALL_DATED).then_some(since),
        }
    }

    /// Seconds since 1970, by the publisher's clock. Elders take none that is over a minute ahead or an hour behind,
    /// but those of earlier releases have taken any.
    pub fn time(&self) -> u64 {
        Duration::from_nanos(self.record.time).as_secs()
    }

    /// The same in milliseconds.
    pub fn time_ms(&self) -> u64 {
        self.record.time / 1_000_000
    }

    /// The key of the publisher's grant.
    pub fn publisher(&self) -> PublicKey {
        self.record.publisher
    }

    /// What its section's state has while it is the newest.
    pub fn head(&self) -> Head {
        self.record.head()
    }

    /// The address of its own chunk.
    pub fn address(&self) -> Address {
        self.address
    }
}

/// Where a name stands.
#[derive(Clone, Copy, Debug)]
pub struct NameStatus {
    /// None if it has no version.
    pub head: Option<Head>,
    /// Whether a quorum has said, since this was asked for, that there is nothing later.
    pub is_confirmed: bool,
}

impl NameStatus {
    /// The head of `name`. It takes a quorum to say that there is none.
    pub fn head_of(&self, name: &Name) -> Result<Head, Error> {
        self.head.ok_or_else(|| match self.is_confirmed {
            true => Error::NoSuchName(name.clone()),
            false => Error::Unconfirmed { name: name.clone(), seen: None },
        })
    }
}

/// What a [`Reference`] leads to.
#[derive(Clone, Debug)]
pub struct Resolved {
    /// The file or folder at its path.
    pub link: Link,
    /// The version that this is in, unless the path starts at a link.
    pub version: Option<CollectionVersion>,
}

impl Reader {
    /// The version whose chunk is at `address`. It counts only if a certified state leads there.
    pub async fn version(&self, address: Address) -> Result<CollectionVersion, Error> {
        let record = codec::decode::<names::Version>(&self.source.read_manifest(address).await?);
        let record = record.ok().filter(|record| record.number > 0);
        record.map(CollectionVersion::new).ok_or(Error::Flawed(address, Flaw::Malformed))
    }

    /// Version `number` of the same name as `later`, in as many reads as that has binary digits.
    pub async fn version_before(
        &self,
        later: &CollectionVersion,
        number: u64,
    ) -> Result<CollectionVersion, Error> {
        let name = later.name().clone();
        if !(1..=later.number()).contains(&number) {
            return Err(Error::NoSuchVersion { name, newest: later.number() });
        }
        let found = self.version_up_to(later, number).await?;
        let before = found.as_ref().map_or(0, CollectionVersion::number);
        found.filter(|_| before == number).ok_or(Error::SkippedVersion { name, number, before })
    }

    /// The last version up to `number` among `later` and those before it.
    pub async fn version_up_to(
        &self,
        later: &CollectionVersion,
        number: u64,
    ) -> Result<Option<CollectionVersion>, Error> {
        let mut version = later.clone();
        while version.number() > number {
            let Some((expected, earlier)) = version.record.towards(number) else { return Ok(None) };
            let pointing = version.address;
            version = self.version(earlier).await?;
            let fits = match expected % STRIDE {
                0 => version.number() < expected,
                _ => version.number() == expected,
            };
            if version.name() != later.name() || !fits {
                return Err(Error::Flawed(pointing, Flaw::Malformed));
            }
        }
        Ok(Some(version))
    }

    /// The version that `later` follows.
    pub async fn previous(
        &self,
        later: &CollectionVersion,
    ) -> Result<Option<CollectionVersion>, Error> {
        self.version_up_to(later, later.number().saturating_sub(1)).await
    }
}

impl Client {
    /// Asks the name's section, and its elders. Without a quorum this takes five seconds.
    pub async fn standing(&self, name: &Name) -> Result<NameStatus, Error> {
        let address = name.address(self.network());
        self.locate(address).await?;
        loop {
            let (section, is_confirmed) = self.confirmed(address).await?;
            if is_confirmed || !self.is_recovering() {
                return Ok(NameStatus { head: section.names.get(name).copied(), is_confirmed });
            }
            tokio::time::sleep(crate::patience::PAUSE).await;
        }
    }

    /// The version that a quorum confirms to be the newest, or none if it confirms that there is none.
    pub async fn newest(&self, name: &Name) -> Result<Option<CollectionVersion>, Error> {
        match self.standing(name).await? {
            NameStatus { head, is_confirmed: false } => {
                Err(Error::Unconfirmed { name: name.clone(), seen: head.map(|head| head.number) })
            }
            NameStatus { head: Some(head), .. } => {
                self.reader().version(head.record).await.map(Some)
            }
            NameStatus { head: None, .. } => Ok(None),
        }
    }

    /// The version at the `head` of `name`. No other can follow it without its record. So if no node gives that, this takes it
    /// from the section's history, and saves it again with `publisher`.
    pub async fn read_or_mend(
        &self,
        (name, head): (&Name, &Head),
        publisher: &Publisher,
    ) -> Result<CollectionVersion, Error> {
        let lost = match self.reader().version(head.record).await {
            Err(lost @ (Error::Unavailable(_) | Error::TakenDown(_))) => lost,
            read => return read,
        };
        let address = name.address(self.network());
        let section = self.locate(address).await?;
        let recall =
            crate::audit::decided_version(self, self.network(), (&section, address), head.record);
        let found = tokio::time::timeout(RECALL_WITHIN, Box::pin(recall)).await;
        let version = found.ok().flatten().ok_or(lost)?;
        publisher.put_chunks([version.encode()]).await?;
        Ok(CollectionVersion::new(version))
    }

    /// The version with this number, or the newest. One that has been seen by number needs no quorum.
    pub async fn version(
        &self,
        name: &Name,
        number: Option<u64>,
    ) -> Result<CollectionVersion, Error> {
        let reader = self.reader();
        if let Some(number) = number {
            let section = self.locate(name.address(self.network())).await?;
            if let Some(head) = section.names.get(name).filter(|head| head.number >= number) {
                return reader.version_before(&reader.version(head.record).await?, number).await;
            }
        }
        let newest = self.newest(name).await?.ok_or_else(|| Error::NoSuchName(name.clone()))?;
        reader.version_before(&newest, number.unwrap_or(newest.number())).await
    }

    /// Follows `reference` to its file or folder.
    pub async fn resolve(&self, reference: &Reference) -> Result<Resolved, Error> {
        let (root, version) = match &reference.root {
            Root::Link(link) => (link.clone(), None),
            Root::Name(name, number) => {
                let version = self.version(name, *number).await?;
                (version.link().clone(), Some(version))
            }
        };
        Ok(Resolved { link: self.reader().resolve(&root, &reference.path).await?, version })
    }

    /// Makes `edit` the version after `previous` of the grant's name. It saves the edit's manifests and
    /// the version's own chunk with `publisher`, and only then announces it.
    ///
    /// [`Error::Overtaken`] says that another publisher's version has got that number, and [`Error::TakenDown`] that
    /// the edit brings in a purged chunk.
    pub async fn publish(
        &self,
        writer: (&Grant, &Publisher),
        previous: Option<&CollectionVersion>,
        edit: &Edit,
    ) -> Result<CollectionVersion, Error> {
        self.decide(self.save_version(writer, previous, edit).await?).await
    }

    /// The first half of [`Self::publish`], which may wait for as long as the publisher's patience lasts.
    pub async fn save_version(
        &self,
        writer: (&Grant, &Publisher),
        previous: Option<&CollectionVersion>,
        edit: &Edit,
    ) -> Result<StampedVersion, Error> {
        self.ensure_adds_nothing_purged(writer.1, previous, edit).await?;
        self.save_version_unchecked(writer, previous, edit).await
    }

    /// The same for a caller that has itself seen to it that `edit` brings in no purged chunk, or that means to, as
    /// when an earlier version is restored. Readers get an error for each file with such a chunk.
    pub async fn save_version_unchecked(
        &self,
        (grant, publisher): (&Grant, &Publisher),
        previous: Option<&CollectionVersion>,
        edit: &Edit,
    ) -> Result<StampedVersion, Error> {
        let (previous, link) = (previous.map(|version| &*version.record), field(edit, previous));
        let (network, name) = (self.network(), grant.name().ok_or(Error::NamelessGrant)?);
        // The map is no older than `previous`, and elders refuse a number that has been closed since.
        let address = name.address(network);
        let known = self.look(move |driver| driver.machine.map().section(&address).cloned());
        let closed = match known.await?.filter(|section| section.generation > 0) {
            Some(section) => section.closed_numbers(network, name),
            None => self.locate(address).await?.closed_numbers(network, name),
        };
        let stamped = grant.version_above(network, closed, previous, link, now());
        let stamped = stamped.ok_or(Error::NamelessGrant)?;
        let new = [vec![stamped.version.encode()], edit.unsaved()].concat();
        edit.save_under(stamped.version.encode(), publisher).await?;
        self.send_abroad(grant, new).await;
        Ok(stamped)
    }

    /// Announces once more the version whose chunk is at `record`, after those that lead up to it. It
    /// needs no grant. This is only for versions that were decided, and that a re-founding has undone.
    pub async fn bring_back(&self, record: Address) -> Result<CollectionVersion, Error> {
        let reader = self.reader();
        let last = reader.version(record).await?;
        let reached = self.newest(last.name()).await?.map_or(0, |newest| newest.number());
        // Starting with one that has been decided shows whether it is on the same chain.
        let mut versions = vec![last.clone()];
        while let Some(first) = versions.last().filter(|first| first.number() > reached)
            && let Some(previous) = reader.previous(first).await?
        {
            versions.push(previous);
        }
        for CollectionVersion { record, address, .. } in versions.into_iter().rev() {
            let (version, stamp) = (Arc::unwrap_or_clone(record), self.stamp(address).await?);
            self.submit(StampedVersion { version, stamp }, true).await?;
        }
        Ok(last)
    }

    /// The links of the version at `record` and of those before it, as far as they can be read and are not
    /// in their name's history. Nothing shows that any of them was ever decided.
    pub async fn left_out(&self, record: Address) -> Result<Vec<(Root, Link)>, Error> {
        let reader = self.reader();
        let last = reader.version(record).await?;
        let kept = match self.standing(last.name()).await?.head {
            Some(head) => History::read(&reader, &head, None).await?.records,
            None => Default::default(),
        };
        let History { records, links, .. } = History::read(&reader, &last.head(), None).await?;
        let out = links.into_iter().filter(|(number, _)| kept.get(number) != records.get(number));
        let root = |number| Root::Name(last.name().clone(), Some(number));
        Ok(out.filter_map(|(number, link)| Some((root(number), link.ok()?))).collect())
    }

    /// The second half: announces a version whose chunks are saved.
    pub async fn decide(&self, stamped: StampedVersion) -> Result<CollectionVersion, Error> {
        self.submit(stamped, false).await
    }

    async fn submit(
        &self,
        stamped: StampedVersion,
        is_undone: bool,
    ) -> Result<CollectionVersion, Error> {
        let (own, reader) = (CollectionVersion::new(stamped.version.clone()), self.reader());
        // A version is decided once, however often it is announced.
        let (address, mut wait) = (own.name().address(self.network()), self.begin_wait());
        let head = loop {
            match self.member_request(stamped.clone(), is_undone).await {
                Err(cause) if wait.outlasts(address, &cause).await => {}
                head => break head?,
            }
        };
        // The name may have moved on already, from this version or from its competitor.
        let decided = match head.number == own.number() {
            true => Some(head.record),
            false => {
                let look = async {
                    let newest = reader.version(head.record).await?;
                    reader.version_up_to(&newest, own.number()).await
                };
                // That error would read as if nothing had been published.
                let unknown = |_| Error::NotPublished(PublishError::Unread);
                look.await.map_err(unknown)?.map(|it| it.address)
            }
        };
        let overtaken = Error::Overtaken { name: own.name().clone(), number: own.number() };
        (decided == Some(own.address)).then_some(own).ok_or(overtaken)
    }

    /// Asks the elders to have the name's other publishers wait, as the version `lost` has been overtaken. They do so
    /// until this client's next version has come or the result is dropped, for 30 s at most.
    pub fn ask_for_turn(&self, lost: StampedVersion) -> impl Send + Sync + use<> {
        let (client, address) = (self.clone(), lost.version.name.address(self.network()));
        let (mut asking, request) = (JoinSet::new(), Request::BringBack(lost.into()));
        asking.spawn(async move {
            while let Ok(Some(section)) =
                client.look(move |driver| driver.machine.map().section(&address).cloned()).await
            {
                let call = Call { known: section.tip(), request: request.clone() };
                let seats = section.authority.seats.iter();
                let calls = seats.map(|seat| client.call(seat.key, call.clone(), 2 * ASK_EVERY));
                // The answers are known, and without any the next try only has to race.
                _ = tokio::join!(join_all(calls), tokio::time::sleep(ASK_EVERY));
            }
        });
        asking
    }

    /// The stamp that some holder has with the chunk.
    pub async fn stamp(&self, address: Address) -> Result<Stamp, Error> {
        let section = self.locate(address).await?;
        for (_, holder) in section.holders(&address) {
            let request = custody::Request::Fetch { address, need: custody::Need::Spare }.into();
            let reply =
                self.call(holder, Call { known: section.tip(), request }, FETCH_TIMEOUT).await;
            if let Ok(Response::Custody(custody::Response::Chunk(chunk))) =
                reply.map(|r| r.response)
                && chunk.verify(self.network(), address).is_ok()
            {
                return Ok(chunk.stamp);
            }
        }
        Err(Error::Unavailable(address))
    }
}
