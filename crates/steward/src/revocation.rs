//! When a revocation is in force.
//!
//! A section that is cut off cannot tell that from all others being switched off, so it goes on taking writes.
//! Only its own history shows that it refuses what is revoked.

use sectionstore_protocol::{Network, Notices};

/// Whether a section that has `adopted` these notices refuses all that `own` revoke.
pub fn is_adopted(network: &Network, own: &Notices, adopted: &Notices) -> bool {
    // A later notice is another command's, which answers for what it lifts.
    adopted.versions().steward >= own.versions().steward
        || adopted.steward_key(network) == own.steward_key(network)
            && adopted.steward().revoked == own.steward().revoked
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::notice::List;
    use sectionstore_protocol::testing::Cast;

    use super::*;

    #[test]
    fn a_section_is_waited_for_only_while_it_lacks_a_revocation() {
        let (cast, mut all) = (Cast::new(<_>::default()), vec![Notices::default()]);
        for revoked in [1, 2, 2] {
            let (mut next, list) =
                (all[all.len() - 1].clone(), List::new((1..=revoked).map(|it| [it; 32])));
            next.amend_steward(&cast.network, &cast.steward().secret, |it| it.revoked = list.0)
                .unwrap();
            all.push(next);
        }
        let by = |own: usize| {
            Vec::from_iter(all.iter().map(|it| is_adopted(&cast.network, &all[own], it)))
        };
        assert_eq!(by(0), [true; 4]);
        assert_eq!(by(1), [false, true, true, true]);
        assert_eq!(by(3), [false, false, true, true]);
    }
}
