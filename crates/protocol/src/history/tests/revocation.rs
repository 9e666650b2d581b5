//! What an entry must prove about invites and grants, and what a replaced key is still good for.

use super::*;
use crate::notice::{Item, List, Notices, RoleKey, StewardKey};
use crate::{Grant, Invite};

fn revoking(cast: &Cast, mut notices: Notices, items: &[Item]) -> Notices {
    let (list, pieces) = List::new(items.iter().copied());
    notices.amend_steward(&cast.network, &cast.steward().secret, |n| n.revoked = list).unwrap();
    notices.add_pieces(&pieces);
    notices
}

fn replacing_the_key(cast: &Cast, kept: &[Item]) -> (Notices, StewardKey) {
    let new = StewardKey::new(&cast.network, cast.root(), 1, key("new steward", 0));
    let ((list, pieces), mut notices) = (List::new(kept.iter().copied()), Notices::default());
    let steward = Some(RoleKey { epoch: 1, key: new.issuer.key });
    notices
        .amend_root(&cast.network, cast.root(), |n| (n.steward, n.kept) = (steward, list))
        .unwrap();
    notices.add_pieces(&pieces);
    (notices, new)
}

fn adopt(notices: Notices) -> Change {
    Change::Batch(Batch { notices: Some(notices.into()), ..Batch::default() })
}

/// Judges `change` with the proofs that an elder who has `notices` would add.
fn proved(
    cast: &Cast,
    section: &Section,
    notices: &Notices,
    change: Change,
) -> Result<(), Invalid> {
    let Change::Batch(mut batch) = change else { unreachable!("only batches have proofs") };
    let credentials = section.credentials(&cast.network, &batch).into_iter();
    batch.proofs = credentials.flat_map(|(c, _)| section.notices.proofs(c, notices)).collect();
    judge(cast, section, Change::Batch(batch))
}

#[test]
fn a_section_adopts_only_later_and_authentic_notices_without_their_lists() {
    let (cast, section) = grown(SMALL, 5);
    let first = revoking(&cast, Notices::default(), &[[1; 32]]);
    let second = revoking(&cast, first.clone(), &[]);
    let foreign = Cast::with_scheme(SMALL, 1, &crate::crypto::Ed25519);
    let forged = revoking(&foreign, Notices::default(), &[]);
    assert_eq!(judge(&cast, &section, adopt(forged)), Err(Invalid::Forged));
    assert_eq!(judge(&cast, &section, adopt(first.clone())), Err(Invalid::BadBatch));
    let section = next(&cast, &section, adopt(second.clone()));
    for stale in [first.brief(), second] {
        assert_eq!(judge(&cast, &section, adopt(stale)), Err(Invalid::Stale));
    }
}

#[test]
fn a_join_must_be_proved_live_and_a_removal_revoked() {
    let (mut cast, section) = grown(SMALL, 7);
    let [first, second, third, innocent] = [1, 2, 3, 4].map(|node| cast.address(node));
    let items = [first, second, third, cast.address(9)].map(|address| address.0);
    let notices = revoking(&cast, Notices::default(), &items);
    let section = next(&cast, &section, adopt(notices.brief()));
    let [revoked, live] = [9, 10].map(|node| admit(&cast.join(&section, node, None)));
    assert_eq!(judge(&cast, &section, revoked.clone()), Err(Invalid::NoEvidence));
    assert_eq!(proved(&cast, &section, &notices, revoked), Err(Invalid::Revoked));
    assert_eq!(proved(&cast, &section, &notices, live), Ok(()));

    let remove = |section: &Section, members: &[Address]| {
        let observations = Vec::from_iter(members.iter().copied().map(Observation::Revoked));
        proved(&cast, section, &notices, cast.find(section, &observations))
    };
    assert_eq!(remove(&section, &[first]), Ok(()));
    assert_eq!(remove(&section, &[innocent]), Err(Invalid::NoEvidence));
    assert_eq!(remove(&section, &[first, second]), Err(Invalid::BadBatch));
    let gone = [second, third].map(Observation::Unreachable);
    let five = next(&cast, &section, cast.find(&section, &gone));
    assert_eq!(remove(&five, &[first]), Err(Invalid::TooFewAdults));
}

#[test]
fn a_merge_does_not_revive_a_replaced_key() {
    let (cast, root) = grown(SMALL, 24);
    let ([zero, one], (notices, _)) = (split(&cast, &root), replacing_the_key(&cast, &[]));
    let sealed = seal(&cast, &next(&cast, &one, adopt(notices.brief())));
    let zero = prepare_merge(&cast, &zero);
    assert_eq!(next(&cast, &zero, absorb(&cast, &zero, &sealed)).notices, notices.brief());
}

/// A section before and after its root has replaced the steward's key, and kept a grant and invite 9.
struct Replaced {
    cast: Cast,
    sections: [Section; 2],
    notices: Notices,
    new: StewardKey,
}

impl Replaced {
    fn new() -> Self {
        let (cast, section) = grown(SMALL, 5);
        let grant = cast.grant().credential().publishing(&"kept".parse().unwrap());
        let invite = cast.invite(9, None).invitation().credential(&cast.network);
        let kept = [grant.item, grant.terms, invite.item, invite.terms];
        let (notices, new) = replacing_the_key(&cast, &kept);
        let replaced = next(&cast, &section, adopt(notices.brief()));
        Self { cast, sections: [section, replaced], notices, new }
    }

    /// The verdicts, before and after, on a version under `grant` once `steward` has given it a name.
    fn publish(&self, grant: Grant, steward: &StewardKey) -> [Result<(), Invalid>; 2] {
        let network = &self.cast.network;
        let grant = grant.for_name(network, steward, "any".parse().unwrap());
        let versions = Vec::from_iter(grant.version(network, None, "link".into(), 0));
        let change = Change::Batch(Batch { versions, ..Batch::default() });
        self.sections.each_ref().map(|at| proved(&self.cast, at, &self.notices, change.clone()))
    }
}

#[test]
fn only_the_new_key_issues_grants_once_the_old_one_is_replaced() {
    let replaced = Replaced::new();
    let fresh = |steward| {
        replaced.publish(Grant::issue(&replaced.cast.network, steward, key("grant", 7)), steward)
    };
    assert_eq!(fresh(replaced.cast.steward()), [Ok(()), Err(Invalid::Revoked)]);
    assert_eq!(fresh(&replaced.new)[1], Ok(()));
}

#[test]
fn what_the_root_has_kept_is_good_on_its_own_terms() {
    let Replaced { mut cast, sections: [_, replaced], notices, .. } = Replaced::new();
    let join = admit(&cast.join(&replaced, 9, None));
    assert_eq!(proved(&cast, &replaced, &notices, join), Ok(()));
    let grant = cast.grant().for_name(&cast.network, cast.steward(), "kept".parse().unwrap());
    let versions = Vec::from_iter(grant.version(&cast.network, None, "link".into(), 0));
    let version = Change::Batch(Batch { versions, ..Batch::default() });
    assert_eq!(proved(&cast, &replaced, &notices, version), Ok(()));
}

#[test]
fn a_replaced_key_cannot_give_a_kept_grant_another_name() {
    let replaced = Replaced::new();
    let [_, verdict] = replaced.publish(replaced.cast.grant(), replaced.cast.steward());
    assert!(verdict.is_err(), "the old key has changed a grant's terms");
}

/// An invite that names its node is said to be no secret, so a thief may well have it.
#[test]
fn a_replaced_key_cannot_bind_a_kept_invite_to_another_node() {
    let Replaced { cast, sections: [_, replaced], notices, .. } = Replaced::new();
    let (network, thief, invite) = (&cast.network, key("thief", 0), cast.invite(9, None).key);
    let named = Some(thief.public());
    let invite = Invite::issue_for(network, cast.steward(), cast.ticket(), invite, None, named);
    let join = Join::new(network, &invite, &thief, Zone::Unknown, replaced.generation);
    let verdict = proved(&cast, &replaced, &notices, admit(&join));
    assert!(verdict.is_err(), "the old key has changed an invite's terms");
}
