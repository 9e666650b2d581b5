//! Registers meet races, faults, liars, revocations and the throttle.

use sectionstore_protocol::Grant;
use sectionstore_protocol::client::{OpOutcome, PublishError};
use sectionstore_protocol::history::Invalid;
use sectionstore_protocol::names::{Head, StampedVersion};
use sectionstore_protocol::node::KEEP_ENTRIES;
use sectionstore_protocol::testing::{impostor, key};
use sectionstore_sim::{Batch, Detail, HostId, World, chaos, secs};

use crate::revocation::revoke;
use crate::words::*;

fn list(world: &mut World, client: HostId, stamped: &StampedVersion) -> Result<Head, PublishError> {
    let op = world.begin_publish(client, stamped.clone());
    let OpOutcome::Published(result) = world.finish(op) else { unreachable!("it is a version") };
    result
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn writers_on_one_grant_lose_no_page_under_random_faults_and_liars() {
    let batch = Batch { arguments: "registers".into(), jobs: None, patience: secs(1800) };
    let tally = batch.run(0..12, |seed| chaos::run_with_registers(seed, Detail::Nothing));
    assert_eq!(tally.get(Batch::FAILED), 0, "{tally}");
    for path in ["race: won", "race: lost", "entry: split", "entry: absorb"] {
        assert!(tally.get(path) > 0, "no run reached {path}");
    }
}

#[test]
fn no_elder_takes_a_forged_version_of_a_register() {
    let mut world = one_section(4, 4, 8);
    let (network, own) = (world.network().clone(), world.cast().listing(0, None, "one"));
    let homemade = impostor(&network, &key("thief", 0));
    let uninvited = Grant::issue(&network, &homemade, key("thief", 1));
    let mut altered = own.clone();
    altered.version.time += 1;
    altered.stamp = world.cast().grant().stamp(&network, altered.version.address());
    // A live grant signs for another's register, with zeros for the steward's signature.
    let thief = Grant::issue(&network, world.cast().steward(), key("grant", 1));
    let thief = thief.for_name(&network, &homemade, own.version.name.clone());
    let mut taken = thief.version(&network, None, own.version.link.clone(), 0).unwrap();
    taken.version.grant = own.version.grant;
    taken.stamp = thief.stamp(&network, taken.version.address());

    let client = world.add_client();
    for forged in [uninvited.listing(&network, None, Default::default(), 0), altered, taken] {
        assert_eq!(list(&mut world, client, &forged), Err(PublishError::Refused(Invalid::Forged)));
    }
    assert_eq!(list(&mut world, client, &own), Ok(own.version.head()));
}

#[test]
fn a_revoked_grants_register_stays_as_it_was() {
    let mut world = one_section(3, 4, 8);
    let (client, first) = (world.add_client(), world.cast().listing(0, None, "one"));
    assert_eq!(list(&mut world, client, &first), Ok(first.version.head()));
    revoke(&mut world, [first.credential().item]);
    let second = world.cast().listing(0, Some(&first.version), "two");
    assert_eq!(list(&mut world, client, &second), Err(PublishError::Refused(Invalid::Revoked)));
    assert_eq!(root(&world).names.get(&first.version.name), Some(&first.version.head()));
}

/// Or each `put` in a long loop would wait in vain for as long as it is allowed to.
#[test]
fn a_throttled_writer_is_told_so_at_once_and_gets_its_turn_later() {
    let mut world = one_section(6, 4, 5);
    let (client, mut next) = (world.add_client(), world.cast().listing(0, None, ""));
    let waited = loop {
        let began = world.now();
        match list(&mut world, client, &next) {
            Ok(head) => assert!(head.number < 520, "nothing slows it down"),
            Err(PublishError::TooSoon) => break world.now() - began,
            Err(other) => panic!("{other}"),
        }
        next = world.cast().listing(0, Some(&next.version), "");
    };
    assert!(next.version.number > 500 && waited < secs(1), "{:?} after {waited:?}", next.version);
    world.run_for(secs(30));
    assert_eq!(list(&mut world, client, &next), Ok(next.version.head()));
}

/// A gateway that takes uploads all day lists them every 30 s. Sixteen registers make nearly three days of that
/// without meeting the throttle.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_busy_register_does_not_push_the_rest_of_the_history_out() {
    let mut world = one_section(6, 4, 6);
    let (client, sleeper) = (world.add_client(), adults(&world)[0]);
    for grant in 0..16 {
        world.kill(sleeper);
        let mut next = world.cast().listing(grant, None, "");
        while next.version.number <= 490 {
            assert_eq!(list(&mut world, client, &next), Ok(next.version.head()));
            next = world.cast().listing(grant, Some(&next.version), "");
        }
        world.restart(sleeper);
        world.run_for(secs(30));
        // The throttle on admissions forgives an address after a calm hour.
        if grant % 4 == 3 && grant < 15 {
            world.run_for(secs(3700));
        }
    }
    world.grow(1);
    world.run_for(secs(300));
    let decisions = world.history().decisions();
    assert!(decisions.len() > (KEEP_ENTRIES + KEEP_ENTRIES / 4) as usize);
    for node in world.nodes() {
        let hashes = decisions.iter().map(|decision| decision.entry.header().hash());
        assert_eq!(hashes.filter(|hash| !world.disk(node).has_entry(hash)).count(), 0, "{node:?}");
    }
}
