//! When a section takes a register's version, and how many registers.

use std::sync::Arc;

use super::*;
use crate::names::{MAX_NAMES, StampedVersion, most_registers};
use crate::{Grant, Name, PublicKey, codec};

fn publish<const N: usize>(versions: [&StampedVersion; N]) -> Change {
    Change::Batch(Batch { versions: versions.map(Clone::clone).into(), ..Batch::default() })
}

fn under(protocol: u32, mut section: Section) -> Section {
    Arc::make_mut(&mut section.state).protocol = protocol;
    section
}

/// Gives it so many names of the longest kind, and so many registers.
fn filled(cast: &Cast, mut section: Section, names: usize, registers: usize) -> Section {
    let head = crate::names::Head { number: 1 << 24, ..cast.version("a", None, "").version.head() };
    let names = (0..names).map(|n| format!("{n:040}").parse().unwrap());
    let registers = (0..registers).map(|n| Name::register(&PublicKey(Hash::of("key", &n).0)));
    Arc::make_mut(&mut section.state).names.extend(names.chain(registers).map(|name| (name, head)));
    section
}

#[test]
fn a_register_is_a_rule_of_protocol_5_and_then_only_its_own_grants() {
    let (cast, old) = grown(SMALL, 5);
    let (new, own) = (under(5, old.clone()), cast.listing(0, None, "one"));
    assert_eq!(judge(&cast, &old, publish([&own])), Err(Invalid::NotDue));
    let listed = next(&cast, &new, publish([&own]));
    assert_eq!(Vec::from_iter(listed.registers()), [(&own.version.name, &own.version.head())]);
    assert_eq!(listed.collections().count(), 0);

    let (network, steward) = (&cast.network, cast.steward());
    let squatter = Grant::issue(network, steward, key("grant", 1));
    let squatter = squatter.for_name(network, steward, own.version.name);
    let squatting = squatter.version(network, None, Default::default(), 0).unwrap();
    assert_eq!(judge(&cast, &new, publish([&squatting])), Err(Invalid::Forged));
    assert_eq!(judge(&cast, &old, publish([&squatting])), Ok(()), "the old rules have changed");
}

#[test]
fn registers_and_names_do_not_crowd_each_other_out() {
    let (cast, section) = grown(SMALL, 5);
    let (section, most) = (under(5, section), most_registers(Prefix::ROOT));
    let name = cast.version("maps", None, "one");
    let [first, second] = [0, 1].map(|grant| cast.listing(grant, None, "one"));
    let verdicts = |names, registers| {
        let section = filled(&cast, section.clone(), names, registers);
        let changes = [publish([&name]), publish([&first]), publish([&first, &second])];
        changes.map(|change| judge(&cast, &section, change))
    };
    let full = Err(Invalid::TooManyNames);
    assert_eq!(verdicts(MAX_NAMES - 1, most), [Ok(()), full, full]);
    assert_eq!(verdicts(MAX_NAMES, most - 1), [full, Ok(()), full]);

    let last = next(&cast, &filled(&cast, section.clone(), 0, most - 1), publish([&first]));
    let later = cast.listing(0, Some(&first.version), "two");
    assert_eq!(judge(&cast, &last, publish([&later])), Ok(()));
    // As programs of protocol 4 count them, after a merge under their rules.
    let merged = under(4, filled(&cast, section, MAX_NAMES - 1, 1));
    assert_eq!(judge(&cast, &merged, publish([&name])), full);
    let at = |depth| most_registers(Prefix::of(&Address([0; 32]), depth));
    assert_eq!([0, 1, 4, 5, 64].map(at), [512, 256, 32, 24, 24]);
}

/// A state sheds everything else.
#[test]
fn all_names_and_registers_and_the_most_members_fit_a_state() {
    let (cast, section) = grown(SMALL, 5);
    let mut section = filled(&cast, section, MAX_NAMES, most_registers(Prefix::ROOT));
    let state = Arc::make_mut(&mut section.state);
    for n in 0..State::CROWDED_AT + Batch::MAX_CHANGES {
        let (at, since) = (Address(Hash::of("address", &n).0), Generation::from(u32::MAX));
        state.members.insert(at, Member::new(PublicKey(at.0), Role::Adult, since, Zone::Unknown));
    }
    assert!(codec::encoded_len(state) + 32 * 1024 < State::MAX_BYTES);
}
