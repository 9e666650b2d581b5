//! Who may join and write: tickets, invites, grants and stamps.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::word;
use crate::crypto::Statement;
use crate::names::{Name, NameGranted, StampedVersion, Version};
use crate::notice::{Credential, Issuer, Notices, StewardKey};
use crate::{Address, Genesis, Network, Peer, PublicKey, SecretKey, Signature, Zone};

/// All that a reader needs to reach a network and verify what it says. Not secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// Names the network.
    pub genesis: Genesis,
    /// Nodes to ask first. One that is alive is enough.
    pub peers: Vec<Peer>,
    /// The root's and the steward's when the ticket was made. They name the stable contacts, who
    /// know live nodes when all of `peers` have gone, and the relays.
    pub notices: Notices,
}
word!(Ticket, "ticket");

/// The public half of an invite: the steward's word that this key may have one address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    /// The invite's key.
    pub key: PublicKey,
    /// The zone, if the steward gave one.
    pub zone: Option<Zone>,
    /// The only node key that may use it, if the steward named one.
    pub node: Option<PublicKey>,
    /// The steward's key.
    pub issuer: Issuer,
    /// By that key.
    pub signature: Signature,
}

#[derive(Serialize)]
struct Invited(PublicKey, Option<Zone>, Option<PublicKey>);

impl Statement for Invited {
    const PURPOSE: &'static str = "invite";
}

impl Invitation {
    /// The address that this invitation is for. The steward drew the key, so the volunteer
    /// has no say in it.
    pub fn address(&self, network: &Network) -> Address {
        network.address_of(&self.key)
    }

    /// What a notice would revoke it by.
    pub fn credential(&self, network: &Network) -> Credential {
        Credential::invite(self.issuer.epoch, self.address(network)).admitting(self.zone, self.node)
    }

    /// Whether a steward of this network signed it. It may have been revoked since.
    #[track_caller]
    pub fn verify(&self, network: &Network) -> bool {
        let statement = Invited(self.key, self.zone, self.node);
        self.issuer.verify(network) && network.verify(&self.issuer.key, &statement, &self.signature)
    }
}

/// What a volunteer pastes to join. Secret, unless it names its node: whoever has it can take the
/// address while it is free.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    /// Where to join.
    pub ticket: Ticket,
    /// The invite's key, which binds a node key to the address.
    pub key: SecretKey,
    /// The zone, if the steward gave one.
    pub zone: Option<Zone>,
    /// The only node key that may use it, if the steward named one.
    pub node: Option<PublicKey>,
    /// The steward's key.
    pub issuer: Issuer,
    /// By that key.
    pub signature: Signature,
}
word!(Invite, "invite");

impl Invite {
    /// Makes an invite around `key`, which must be fresh.
    pub fn issue(
        network: &Network,
        steward: &StewardKey,
        ticket: Ticket,
        key: SecretKey,
        zone: Option<Zone>,
    ) -> Self {
        Self::issue_for(network, steward, ticket, key, zone, None)
    }

    /// The same, and with `node` it admits only the node that has that key.
    pub fn issue_for(
        network: &Network,
        steward: &StewardKey,
        ticket: Ticket,
        key: SecretKey,
        zone: Option<Zone>,
        node: Option<PublicKey>,
    ) -> Self {
        let signature = network.sign(&steward.secret, &Invited(key.public(), zone, node));
        Self { ticket, key, zone, node, issuer: steward.issuer, signature }
    }

    /// The part that is shown to others.
    pub fn invitation(&self) -> Invitation {
        let Self { zone, node, issuer, signature, .. } = *self;
        Invitation { key: self.key.public(), zone, node, issuer, signature }
    }
}

/// What lets a publisher write. Secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    key: SecretKey,
    issuer: Issuer,
    signature: Signature,
    /// The name that it may also publish versions of, with the steward's signature.
    name: Option<(Name, Signature)>,
}
word!(Grant, "grant");

#[derive(Serialize)]
struct Granted(PublicKey);

impl Statement for Granted {
    const PURPOSE: &'static str = "grant";
}

/// What the steward signs for a grant that writes nothing. No node takes its stamp on a chunk.
#[derive(Serialize)]
struct GrantedReads(PublicKey);

impl Statement for GrantedReads {
    const PURPOSE: &'static str = "grant-reads";
}

#[derive(Serialize)]
struct Stamped(Address);

impl Statement for Stamped {
    const PURPOSE: &'static str = "stamp";
}

impl Grant {
    /// What its stamps name it by.
    pub fn public(&self) -> PublicKey {
        self.key.public()
    }

    /// Makes a grant around `key`, which must be fresh.
    pub fn issue(network: &Network, steward: &StewardKey, key: SecretKey) -> Self {
        let signature = network.sign(&steward.secret, &Granted(key.public()));
        Self { key, issuer: steward.issuer, signature, name: None }
    }

    /// Makes one that writes nothing. A gateway shows it to the nodes, so that its people may borrow from their allowances.
    pub fn issue_for_reading(network: &Network, steward: &StewardKey, key: SecretKey) -> Self {
        let signature = network.sign(&steward.secret, &GrantedReads(key.public()));
        Self { key, issuer: steward.issuer, signature, name: None }
    }

    /// Whether a steward of this network has signed it, if only for reading. It may have been revoked since.
    pub fn is_genuine(&self, network: &Network) -> bool {
        self.verify(network)
            || self.name.is_none()
                && self.issuer.verify(network)
                && network.verify(&self.issuer.key, &GrantedReads(self.public()), &self.signature)
    }

    /// Lets the grant publish versions of `name` too. `steward` must be the key that has issued it.
    #[must_use]
    pub fn for_name(self, network: &Network, steward: &StewardKey, name: Name) -> Self {
        let signature = network.sign(&steward.secret, &NameGranted(&name, self.key.public()));
        Self { name: Some((name, signature)), ..self }
    }

    /// The name that it may publish versions of.
    pub fn name(&self) -> Option<&Name> {
        self.name.as_ref().map(|(name, _)| name)
    }

    /// Signs the version after `previous`, or the first. None if the grant is for no name.
    pub fn version(
        &self,
        network: &Network,
        previous: Option<&Version>,
        link: Bytes,
        time: u64,
    ) -> Option<StampedVersion> {
        self.version_above(network, 0, previous, link, time)
    }

    /// The same, but it skips the numbers that a re-founding has `closed`.
    pub fn version_above(
        &self,
        network: &Network,
        closed: u64,
        previous: Option<&Version>,
        link: Bytes,
        time: u64,
    ) -> Option<StampedVersion> {
        Some(self.sign_version(network, self.name.clone()?, closed, previous, link, time))
    }

    /// The same for its register, which every grant has.
    pub fn listing(
        &self,
        network: &Network,
        previous: Option<&Version>,
        link: Bytes,
        time: u64,
    ) -> StampedVersion {
        let register = (Name::register(&self.public()), Version::UNGRANTED);
        self.sign_version(network, register, 0, previous, link, time)
    }

    fn sign_version(
        &self,
        network: &Network,
        (name, grant): (Name, Signature),
        closed: u64,
        previous: Option<&Version>,
        link: Bytes,
        time: u64,
    ) -> StampedVersion {
        let publisher = self.key.public();
        let last = previous.map_or(0, |previous| previous.number);
        let number = last.max(closed).saturating_add(1);
        let earlier = match previous {
            Some(previous) if last >= closed => previous.earlier_of_next(),
            _ => Version::across_skip(number, previous.map(Version::address)),
        };
        let mut version =
            Version { name, number, earlier, link, time, publisher, grant, signature: grant };
        version.signature = network.sign(&self.key, &version.statement());
        StampedVersion { stamp: self.stamp(network, version.address()), version }
    }

    /// Whether a steward of this network signed it for writing. It may have been revoked since.
    #[track_caller]
    pub fn verify(&self, network: &Network) -> bool {
        let key = self.key.public();
        if let Some((name, signature)) = &self.name
            && !network.verify_cached(&self.issuer.key, &NameGranted(name, key), signature)
        {
            return false;
        }
        self.issuer.verify(network)
            && network.verify_cached(&self.issuer.key, &Granted(key), &self.signature)
    }

    /// What a notice would revoke it by.
    pub fn credential(&self) -> Credential {
        Credential::new(self.issuer.epoch, self.key.public().0)
    }

    /// Stamps the chunk at `address`.
    pub fn stamp(&self, network: &Network, address: Address) -> Stamp {
        Stamp {
            publisher: self.key.public(),
            issuer: self.issuer,
            grant: self.signature,
            signature: network.sign(&self.key, &Stamped(address)),
        }
    }
}

/// A publisher's word that a chunk belongs in the archive. It is stored with the chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The key of the publisher's grant.
    pub publisher: PublicKey,
    /// The steward's key.
    pub issuer: Issuer,
    /// Its signature on the publisher's key.
    pub grant: Signature,
    /// The publisher's signature on the address.
    pub signature: Signature,
}

impl Stamp {
    /// What a notice would revoke its grant by.
    pub fn credential(&self) -> Credential {
        Credential::new(self.issuer.epoch, self.publisher.0)
    }

    /// Whether a publisher of this network stamped `address`. No revocation changes that.
    #[track_caller]
    pub fn verify(&self, network: &Network, address: Address) -> bool {
        self.issuer.verify(network)
            && network.verify_cached(&self.issuer.key, &Granted(self.publisher), &self.grant)
            && network.verify(&self.publisher, &Stamped(address), &self.signature)
    }

    /// The same, but a grant that writes nothing will do too.
    pub fn verify_for_reading(&self, network: &Network, address: Address) -> bool {
        let (steward, key) = (&self.issuer.key, self.publisher);
        self.issuer.verify(network)
            && (network.verify_cached(steward, &GrantedReads(key), &self.grant)
                || network.verify_cached(steward, &Granted(key), &self.grant))
            && network.verify(&key, &Stamped(address), &self.signature)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Params;
    use crate::testing::{Cast, assert_tamper_proof, impostor, key};

    #[test]
    fn an_invitation_is_refused_if_altered_or_not_from_this_networks_steward() {
        let cast = Cast::new(Params::default());
        let invitation = cast.invite(1, Zone::labelled("north").ok()).invitation();
        assert_tamper_proof(&invitation, |invitation| invitation.verify(&cast.network));
        assert!(!Invitation { zone: None, ..invitation }.verify(&cast.network));
        assert!(!invitation.verify(&cast.other_network()));
        for signer in [key("invite", 1), key("node", 0)] {
            let own = Invite::issue(
                &cast.network,
                &impostor(&cast.network, &signer),
                cast.ticket(),
                key("invite", 1),
                None,
            );
            assert!(!own.invitation().verify(&cast.network));
        }
    }

    #[test]
    fn a_grant_or_stamp_is_refused_if_altered_or_not_from_this_networks_steward() {
        let (cast, address) = (Cast::new(Params::default()), Address([1; 32]));
        let (network, grant) = (&cast.network, cast.grant());
        assert_tamper_proof(&grant, |grant| grant.verify(network));
        let stamp = grant.stamp(network, address);
        assert_tamper_proof(&(stamp, address), |(stamp, address)| stamp.verify(network, *address));

        let invite = cast.invite(1, None);
        let forged = [
            Grant::issue(network, &impostor(network, &key("grant", 0)), key("grant", 0)),
            Grant::issue(
                network,
                &StewardKey { secret: key("node", 0), ..cast.steward().clone() },
                key("grant", 0),
            ),
            Grant::issue(&cast.other_network(), cast.steward(), key("grant", 0)),
            Grant { key: invite.key, signature: invite.signature, ..grant.clone() },
        ];
        // Twice, as verdicts on grants are cached.
        for grant in forged.iter().chain(&forged) {
            assert!(!grant.verify(network));
            assert!(!grant.stamp(network, address).verify(network, address));
        }
    }

    #[test]
    fn a_grant_for_reading_stamps_no_chunk_and_only_the_steward_issues_one() {
        let (cast, address) = (Cast::new(Params::default()), Address([1; 32]));
        let network = &cast.network;
        let issue = |steward| Grant::issue_for_reading(network, steward, key("grant", 5));
        let (grant, thief) = (issue(cast.steward()), impostor(network, &key("node", 0)));
        assert_tamper_proof(&grant, |grant| grant.is_genuine(network));
        let stamp = grant.stamp(network, address);
        assert_tamper_proof(&(stamp, address), |(it, at)| it.verify_for_reading(network, *at));
        assert!(!grant.verify(network) && !stamp.verify(network, address));
        assert!(!issue(&thief).stamp(network, address).verify_for_reading(network, address));
        assert!(cast.grant().stamp(network, address).verify_for_reading(network, address));
    }

    #[test]
    fn a_grant_that_is_known_vouches_for_no_other() {
        let (cast, address) = (Cast::new(Params::default()), Address([1; 32]));
        let stamp = cast.grant().stamp(&cast.network, address);
        let thief = Grant { key: [9; 32].into(), signature: stamp.grant, ..cast.grant() };
        let forged =
            [thief.stamp(&cast.network, address), Stamp { grant: stamp.signature, ..stamp }];
        for _ in 0..2 {
            assert!(stamp.verify(&cast.network, address));
            assert!(!stamp.verify(&cast.network, Address([2; 32])));
            assert!(!forged.iter().any(|stamp| stamp.verify(&cast.network, address)));
        }
    }
}
