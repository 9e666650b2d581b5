//! No healthy node is removed, and no honest one is banned.
//!
//! A member is healthy if it is honest, and for a while it has been running at its normal pace
//! and able to talk with enough honest elders that the rest are no quorum. Loss is no excuse.
//!
//! An entry is judged at the moment at which it is first proposed. Elders that have locked on it
//! must finish it, however long their quorum is away and whatever has become of the member.

use std::collections::BTreeMap;
use std::time::Duration;

use sectionstore_protocol::history::{Change, Observation, Section};
use sectionstore_protocol::notice::{Credential, List, ListProof};
use sectionstore_protocol::{Notices, PublicKey, Time};

use super::promised::is_supermajority;
use super::{Verdict, Violation, ensure};
use crate::host::{Host, Pace};
use crate::world::Cut;
use crate::{HostId, secs};

/// A node that has recovered may still be removed on evidence from before. Finding a dead one
/// takes up to 20 s, and a quorum's reports may then be slow to meet.
const GRACE: Duration = secs(30);

/// What is known of everyone's health.
pub struct RemovalEvidence<'a> {
    pub now: Time,
    pub hosts: &'a [Host],
    pub by_key: &'a BTreeMap<PublicKey, HostId>,
    pub cuts: &'a [Cut],
}

impl RemovalEvidence<'_> {
    pub fn check(&self, section: &Section, change: &Change) -> Verdict {
        let Change::Batch(batch) = change else { return Ok(()) };
        for host in batch.bans.iter().map(|ban| self.host(&ban.voter())) {
            ensure(host.may_equivocate(), Violation::HonestBanned(host.id))?;
        }
        for observation in &batch.observations {
            if let Observation::Unreachable(address) = observation {
                let key = &section.members[address].key;
                let violation = Violation::HealthyRemoved(self.host(key).id, *observation);
                ensure(!self.is_healthy(key, section), violation)?;
            } else if let Observation::Revoked(address) = observation {
                let member = &section.members[address];
                let host = self.host(&member.key);
                let invite = Credential::invite(member.epoch, *address);
                let is_revoked = is_revoked(&section.notices, invite, &batch.proofs);
                ensure(is_revoked, Violation::HealthyRemoved(host.id, *observation))?;
            }
        }
        Ok(())
    }

    fn is_healthy(&self, key: &PublicKey, section: &Section) -> bool {
        let host = self.host(key);
        let is_recent = |time: Time| self.now - time < GRACE;
        let was_cut = |elder: &Host| {
            let mut recent = self.cuts.iter().filter(|cut| cut.healed.is_none_or(is_recent));
            recent.any(|cut| cut.blocks(host.id, elder.id) || cut.blocks(elder.id, host.id))
        };
        let elders = section.authority.seats.iter().map(|seat| self.host(&seat.key));
        let accusers = elders.filter(|elder| elder.liar.is_some() || was_cut(elder));
        host.key == *key
            && host.liar.is_none()
            && host.process.as_ref().is_some_and(|process| process.pace == Pace::Normal)
            && !is_recent(host.last_trouble)
            && !is_supermajority(accusers.count(), section.authority.seats.len())
    }

    fn host(&self, key: &PublicKey) -> &Host {
        &self.hosts[self.by_key[key].index()]
    }
}

/// Whether `proofs` show that the steward has revoked this very invite, or that the root has replaced
/// its key and not kept it.
fn is_revoked(notices: &Notices, invite: Credential, proofs: &[ListProof]) -> bool {
    let is_on = |list: &List| list.contains(&invite.item, proofs);
    let is_replaced = notices.root().steward.is_some_and(|key| invite.epoch < key.epoch);
    is_on(&notices.steward().revoked) == Some(true)
        || is_replaced && is_on(&notices.root().kept) == Some(false)
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::testing::Cast;

    use super::*;

    #[test]
    fn the_revocation_of_one_invite_excuses_no_other_removal() {
        let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
        let [revoked, live] = [1, 2].map(|node| Credential::invite(0, cast.address(node)));
        let (list, pieces) = List::new([revoked.item]);
        let steward = &cast.steward().secret;
        notices.amend_steward(&cast.network, steward, |notice| notice.revoked = list).unwrap();
        notices.add_pieces(&pieces);
        assert!(is_revoked(&notices, revoked, &notices.proofs(revoked, &notices)));
        assert!(!is_revoked(&notices, live, &notices.proofs(live, &notices)));
    }
}
