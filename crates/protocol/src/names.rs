//! Names, and the versions that they point to.
//!
//! A [`Name`] has an address, and lives in the state of the section that owns that address. All
//! that the state keeps of it is its [`Head`]. A [`Version`] is a small signed record, which is stored
//! as a chunk and is valid only as the successor of that head. So the section's history decides
//! between two publishers, and a name's versions form one chain.
//!
//! A version names the one before it, and a few earlier ones as in a skip list. So a reader finds any
//! of n versions in log n reads. Elders check all of these pointers, or a publisher could make an old
//! number lead to other bytes.
//!
//! Each grant also has a *register*: a name that follows from the grant's key, so that it needs no
//! signature by the steward. Its versions list the links that were saved without a name.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::chunk::Chunk;
use crate::crypto::Statement;
use crate::notice::Credential;
use crate::{Address, Hash, Network, Prefix, PublicKey, Signature, Stamp, codec};

/// The most names in a network. All may fall to one section, whose state travels in one message.
pub const MAX_NAMES: usize = 1000;

/// How many names the section of `prefix` takes: twice its part of them, and some for chance. No section
/// can count the network's. But whoever has stolen the steward's key must not be able to fill many
/// sections so that their states, once merged, no longer fit a message.
pub fn most_names(prefix: Prefix) -> usize {
    (2 * MAX_NAMES).checked_shr(prefix.depth().into()).unwrap_or(0).clamp(24, MAX_NAMES)
}

/// How many registers the section of `prefix` takes, beside its names. The parts add up to no more than
/// the root's for four splits, so that merged states still fit a message.
pub fn most_registers(prefix: Prefix) -> usize {
    512usize.checked_shr(prefix.depth().into()).unwrap_or(0).max(24)
}

/// A register is called this and so many hex digits. Programs of protocol 4 must find that a name.
const REGISTER: (&str, usize) = ("register.", 30);

/// What a collection or a register is called. It needs no escaping in a URL or a shell, and is no link.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

/// Text that is no [`Name`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a name is up to {} of a-z, 0-9, `-`, `_` and `.`, starts with a letter or digit, and does not start with \"link\" and a digit, nor is it \"{}\" and {} hex digits",
    Name::MAX_BYTES,
    REGISTER.0,
    REGISTER.1
)]
pub struct BadName;

impl Name {
    /// As it is typed.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// A thousand heads with such names take 110 KB.
    pub const MAX_BYTES: usize = 40;

    /// Which section decides its versions.
    pub fn address(&self, network: &Network) -> Address {
        Address(Hash::of("name address", &(network.id(), self)).0)
    }

    /// The register of the grant with this key.
    pub fn register(grant: &PublicKey) -> Self {
        let (start, digits) = REGISTER;
        Self(format!("{start}{}", &Address(Hash::of("register", grant).0).to_string()[..digits]))
    }

    /// Whether it is some grant's register, and so no collection.
    pub fn is_register(&self) -> bool {
        self.0.strip_prefix(REGISTER.0).is_some_and(|digits| {
            digits.len() == REGISTER.1 && digits.bytes().all(|digit| digit.is_ascii_hexdigit())
        })
    }

    /// Whether `text` starts as a link does, of this release or a later one.
    pub fn is_link(text: &str) -> bool {
        text.strip_prefix("link").is_some_and(|rest| rest.starts_with(|c: char| c.is_ascii_digit()))
    }
}

impl TryFrom<String> for Name {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        let is_plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit();
        let is_name = text.len() <= Self::MAX_BYTES
            && text.starts_with(is_plain)
            && text.chars().all(|c| is_plain(c) || "-_.".contains(c))
            && !Self::is_link(&text);
        is_name.then_some(Self(text)).ok_or(BadName)
    }
}

/// What people type is a collection's name. So no URL, command or grant can be for a register.
impl FromStr for Name {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        Self::try_from(text.to_owned()).ok().filter(|name| !name.is_register()).ok_or(BadName)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a section's state keeps of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The number of the newest version.
    pub number: u64,
    /// The address of that version's chunk.
    pub record: Address,
    /// The hash of what the next version must have as [`Version::earlier`].
    pub next: Hash,
}

/// After a re-founding, a name's numbers go on from just above a multiple of this: see
/// [`State::closed_numbers`](crate::history::State::closed_numbers). The multiple itself is no version's
/// number. A pointer to it leads to the last version before the skip. As a power of two, it adds few pointers.
pub const STRIDE: u64 = 1 << 30;

/// What a version points to across a skip, if its name had no version before that.
pub const NO_VERSION: Address = Address([0; 32]);

/// One state of a collection. Its encoding is its chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The collection.
    pub name: Name,
    /// Counted from 1. It skips numbers only after a re-founding.
    pub number: u64,
    /// The chunks of the versions that [`earlier_numbers`] gives. The first is the previous one.
    pub earlier: Vec<Address>,
    /// The collection's link, encoded. Nodes never look into it.
    pub link: Bytes,
    /// Nanoseconds since 1970, by the publisher's clock, which elders [check](Self::is_timely). It is so fine because
    /// two who make the same change with one grant must not sign the same record, or both would win.
    pub time: u64,
    /// The key of the publisher's grant.
    pub publisher: PublicKey,
    /// On the name and that key, by the steward's key that has issued the grant. All zeros in a register.
    pub grant: Signature,
    /// The publisher's.
    pub signature: Signature,
}

/// The steward's statement that the grant with this key may publish under this name.
#[derive(Serialize)]
pub(crate) struct NameGranted<'a>(pub &'a Name, pub PublicKey);

impl Statement for NameGranted<'_> {
    const PURPOSE: &'static str = "name";
}

/// What a publisher signs of a version. The stamp on the version's chunk would not do instead: a
/// publisher stamps whatever file it is given, and a gateway whatever is uploaded, so anyone could
/// have a version of their own stamped.
#[derive(Serialize)]
pub(crate) struct Published<'a>(&'a Name, u64, &'a [Address], &'a Bytes, u64);

impl Statement for Published<'_> {
    const PURPOSE: &'static str = "version";
}

/// The versions that version `number` points to: the one before, and then that number with one set bit
/// after another cleared. For 8 they are 7, 6 and 4.
pub fn earlier_numbers(number: u64) -> impl Iterator<Item = u64> {
    let numbers = std::iter::successors(number.checked_sub(1), |n| Some(n & n.checked_sub(1)?));
    numbers.take_while(|number| *number > 0)
}

impl Version {
    /// How far a new version's date may be ahead of an elder's clock.
    pub const MOST_AHEAD: Duration = Duration::from_secs(60);
    /// And behind it. That is more, as a version is dated before its pages are saved.
    pub const MOST_BEHIND: Duration = Duration::from_secs(3600);

    /// Whether an elder takes it up at this `date` since 1970. S3's times and the guard on ranges rest on that. It is
    /// each elder's own policy, and no rule of validity. One that `is_undone` may be of any age, and a register of any date.
    pub fn is_timely(&self, date: Duration, is_undone: bool) -> bool {
        let own = Duration::from_nanos(self.time);
        self.name.is_register()
            || own <= date + Self::MOST_AHEAD && (is_undone || date <= own + Self::MOST_BEHIND)
    }

    /// The smallest chunk size, so that a version fits a chunk in every network.
    pub const MAX_BYTES: usize = 1024;

    /// The [`Self::grant`] of a register's version. No key makes this signature.
    pub(crate) const UNGRANTED: Signature = Signature([0; 32], [0; 32]);

    /// Whether it is for its publisher's own register, and so does without the steward's signature.
    pub fn is_listing(&self) -> bool {
        self.grant == Self::UNGRANTED && self.name == Name::register(&self.publisher)
    }

    /// Its chunk.
    pub fn encode(&self) -> Bytes {
        codec::encode(self).into()
    }

    /// The address of its chunk.
    pub fn address(&self) -> Address {
        Address::of_chunk(&self.encode())
    }

    /// The head that it leaves.
    pub fn head(&self) -> Head {
        let next = Hash::of("earlier versions", &self.earlier_of_next());
        Head { number: self.number, record: self.address(), next }
    }

    /// Whether it is the next version of a name that is at `head`, or has no version yet.
    pub fn follows(&self, head: Option<&Head>) -> bool {
        let Some(head) = head else { return self.number == 1 && self.earlier.is_empty() };
        head.number.checked_add(1) == Some(self.number)
            && head.next == Hash::of("earlier versions", &self.earlier)
    }

    /// Whether it comes straight after `head`, but at the start of a later [`STRIDE`].
    pub fn skips_from(&self, head: Option<&Head>) -> bool {
        self.number % STRIDE == 1
            && self.number - 1 > head.map_or(0, |head| head.number)
            && self.earlier == Self::across_skip(self.number, head.map(|head| head.record))
    }

    /// The pointers of a version that skips to `number` from the one whose chunk is at `previous`.
    pub(crate) fn across_skip(number: u64, previous: Option<Address>) -> Vec<Address> {
        earlier_numbers(number).map(|_| previous.unwrap_or(NO_VERSION)).collect()
    }

    /// The numbers and chunks of the versions that it points to, the latest first. The last number may be a
    /// multiple of [`STRIDE`], and its chunk may then be [`NO_VERSION`].
    pub fn pointers(&self) -> impl Iterator<Item = (u64, Address)> {
        let skip = self.number - self.number % STRIDE;
        let earlier = earlier_numbers(self.number).zip(self.earlier.iter().copied());
        earlier.take_while(move |(earlier, _)| *earlier >= skip)
    }

    /// The pointer that is nearest to `number` and not before it, unless that leads to no version.
    pub fn towards(&self, number: u64) -> Option<(u64, Address)> {
        let nearest = self.pointers().take_while(|(earlier, _)| *earlier >= number).last();
        nearest.filter(|(_, record)| *record != NO_VERSION)
    }

    pub(crate) fn earlier_of_next(&self) -> Vec<Address> {
        let kept = self.number.count_ones().saturating_sub(1) as usize;
        [&[self.address()], &self.earlier[self.earlier.len().saturating_sub(kept)..]].concat()
    }

    pub(crate) fn statement(&self) -> Published<'_> {
        Published(&self.name, self.number, &self.earlier, &self.link, self.time)
    }
}

/// A version with the stamp of its chunk. It is all the evidence that its entry needs, and anyone may bring it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StampedVersion {
    /// The version.
    pub version: Version,
    /// By its publisher. With this the elders can store the chunk themselves.
    pub stamp: Stamp,
}

impl StampedVersion {
    /// Its chunk, with the address.
    pub fn chunk(&self) -> (Address, Chunk) {
        let bytes = self.version.encode();
        (Address::of_chunk(&bytes), Chunk { stamp: self.stamp, bytes })
    }

    /// What a notice would revoke its grant for this name by.
    pub fn credential(&self) -> Credential {
        let grant = self.stamp.credential();
        if self.version.is_listing() { grant } else { grant.publishing(&self.version.name) }
    }

    /// Whether it fits a chunk, and a publisher with a grant for its name has signed and stamped it.
    #[track_caller]
    pub fn verify(&self, network: &Network) -> bool {
        let Self { version, stamp } = self;
        codec::encoded_len(version) <= Version::MAX_BYTES
            && stamp.publisher == version.publisher
            && (version.is_listing()
                || network.verify_cached(
                    &stamp.issuer.key,
                    &NameGranted(&version.name, version.publisher),
                    &version.grant,
                ))
            && network.verify(&version.publisher, &version.statement(), &version.signature)
            && stamp.verify(network, version.address())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Cast, assert_tamper_proof, impostor, key};
    use crate::{Grant, Params};

    #[test]
    fn a_name_needs_no_escaping_and_is_no_link() {
        for name in ["sample", "1911.census_a-z", "linked", "link", &"a".repeat(40)] {
            assert_eq!(name.parse::<Name>().unwrap().to_string(), name);
        }
        for name in
            ["", "Sample", ".", "..", "-x", "a/b", "a@1", "a b", "é", "link1a", &"a".repeat(41)]
        {
            assert_eq!(name.parse::<Name>(), Err(BadName), "{name}");
            assert!(codec::decode::<Name>(&codec::encode(name)).is_err(), "{name}");
        }
    }

    #[test]
    fn a_version_is_refused_if_altered_too_large_or_without_a_grant_for_its_name() {
        let cast = Cast::new(Params::default());
        let (network, first) = (&cast.network, cast.version("maps", None, "one"));
        let second = cast.version("maps", Some(&first.version), "two");
        assert_tamper_proof(&second, |second| second.verify(network));
        assert!(!second.verify(&cast.other_network()));
        assert!(!cast.version("maps", None, &"x".repeat(900)).verify(network));

        // Each of these is stamped as it is, so that the stamp is not what refuses it.
        let stamped = |grant: &Grant, version: Version| StampedVersion {
            stamp: grant.stamp(network, version.address()),
            version,
        };
        let grant = cast.grant_for("maps");
        assert_tamper_proof(&second.version, |other| {
            stamped(&grant, other.clone()).verify(network)
        });
        let steward = cast.steward();
        let other = Grant::issue(network, steward, key("grant", 7));
        assert!(!stamped(&other, second.version).verify(network));
        let own =
            other.for_name(network, &impostor(network, &key("grant", 7)), "maps".parse().unwrap());
        assert!(!own.verify(network));
        assert!(!own.version(network, None, Bytes::new(), 0).unwrap().verify(network));
        assert_tamper_proof(&grant, |grant| grant.verify(network));
    }

    #[test]
    fn a_register_is_decoded_as_a_name_but_cannot_be_typed() {
        let register = Name::register(&key("grant", 0).public());
        assert!(register.is_register());
        assert_eq!(codec::decode::<Name>(&codec::encode(&register)).unwrap(), register);
        assert_eq!(register.as_str().parse::<Name>(), Err(BadName));
        for name in ["register", "register.1911", &format!("register.{}", "x".repeat(30))] {
            assert!(!name.parse::<Name>().unwrap().is_register());
        }
    }

    #[test]
    fn only_its_own_grant_writes_to_a_register() {
        let cast = Cast::new(Params::default());
        let (network, grant) = (&cast.network, cast.grant());
        let own = cast.listing(0, None, "one");
        assert_tamper_proof(&own, |own| own.verify(network));
        assert_eq!(own.credential(), grant.credential());
        let signed_by = |number, name: &Name| {
            let (secret, name) = (key("grant", number), name.clone());
            let mut version = Version { name, publisher: secret.public(), ..own.version.clone() };
            version.signature = network.sign(&secret, &version.statement());
            let grant = Grant::issue(network, cast.steward(), secret);
            StampedVersion { stamp: grant.stamp(network, version.address()), version }
        };
        assert!(signed_by(0, &own.version.name).verify(network));
        assert!(!signed_by(1, &own.version.name).verify(network));
        assert!(!signed_by(0, &"maps".parse().unwrap()).verify(network));
        let forged = Grant::issue(network, &impostor(network, &key("grant", 7)), key("grant", 7));
        assert!(!forged.listing(network, None, Bytes::new(), 0).verify(network));
    }

    #[test]
    fn any_earlier_version_is_reached_in_few_steps() {
        let (cast, mut versions) = (Cast::new(Params::default()), Vec::<Version>::new());
        for _ in 0..64 {
            let next = cast.version("maps", versions.last(), "").version;
            assert!(next.follows(versions.last().map(Version::head).as_ref()));
            versions.push(next);
        }
        for (from, to) in (1..=64).flat_map(|from| (1..=from).map(move |to| (from, to))) {
            let (mut at, mut steps) = (&versions[from as usize - 1], 0);
            while let Some((number, record)) = at.towards(to) {
                (at, steps) = (&versions[number as usize - 1], steps + 1);
                assert_eq!(at.address(), record);
            }
            assert!(at.number == to && steps <= 6, "from {from} to {to} in {steps}");
        }
    }
}
