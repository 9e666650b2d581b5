//! What protocol 5 adds for copies abroad, and for passing spares.

use super::*;

fn list_share(abroad: &Abroad) -> wire::Call {
    let (owner, prefix) = ((ADDRESS, Radius::UNLIMITED), Prefix::ROOT);
    let share = Share::with_abroad(owner, prefix, [(Address(NONCE.0), owner.1)], 7, abroad);
    let request = custody::Request::ListShare { share, prefix, after: None }.into();
    wire::Call { known: Tip::default(), request }
}

pub fn check_samples(fixtures: &mut Fixtures, cast: &Cast) {
    let across = [(Address([0; 32]), Radius::UNLIMITED)];
    check(fixtures, "shares", &[Share::new((ADDRESS, Radius::UNLIMITED), Prefix::ROOT, across, 1)]);
    let abroad = Abroad::from_iter([ADDRESS, Address(NONCE.0)]);
    check(fixtures, "abroad-calls", &[list_share(&abroad)]);
    check(fixtures, "needs", &[custody::Need::Passing]);
    let label = Zone::labelled("north").unwrap();
    let zones = [label, Zone::V4([192, 0]), Zone::V6([0x20, 1, 0xd, 0xb8]), Zone::Provider(64_500)];
    let (list, pieces) = List::new(zones.map(|zone| crate::abroad::item(zone..=zone)));
    let mut notices = Notices::default();
    notices.amend_steward(&cast.network, &cast.steward().secret, |it| it.abroad = list).unwrap();
    assert!(notices.add_pieces(&pieces));
    check(fixtures, "abroad-notices", &[notices]);
}
