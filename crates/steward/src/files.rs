//! Voiding what the root has signed, and nobody has delivered.
//!
//! Nodes take the notice with the highest number from anyone, however late. So the root's next notice must be above
//! the last that its key has signed, whichever copy of the steward's folder that was for.

use sectionstore_protocol::Notices;

/// The count of purges with which the root's notice in `next` outranks that in `signed`. None if it does already.
pub fn purges_to_void(next: &Notices, signed: &Notices) -> Option<u32> {
    let [new, old] = [next, signed].map(|it| it.versions().root);
    // A hash decides between equal numbers, and no command should depend on that.
    let is_above = new == old || (new.epoch, new.number) > (old.epoch, old.number);
    (!is_above).then(|| signed.root().purges.saturating_add(1))
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::notice::{List, RoleKey, RootNotice};
    use sectionstore_protocol::testing::{Cast, key};

    use super::*;

    #[test]
    fn any_notice_can_be_made_to_outrank_any_other_and_one_that_follows_it_needs_nothing() {
        let cast = Cast::new(<_>::default());
        fn named() -> Option<RoleKey> {
            Some(RoleKey { epoch: 1, key: key("next", 1).public() })
        }
        let changes: [fn(&mut RootNotice); 5] = [
            |it| it.contacts = vec!["a:1".into()],
            |it| it.least_protocol = 4,
            |it| it.service = named(),
            |it| it.steward = named(),
            |it| it.purged = List::new([[1; 32]]).0,
        ];
        let after = |last: &Notices, change: &dyn Fn(&mut RootNotice)| {
            let mut next = last.clone();
            next.amend_root(&cast.network, cast.root(), change).unwrap();
            next
        };
        for dropped in changes.map(|change| after(&Notices::default(), &change)) {
            for change in changes {
                assert_eq!(purges_to_void(&after(&dropped, &change), &dropped), None);
                let beside = after(&Notices::default(), &change);
                let purges = purges_to_void(&beside, &dropped).unwrap_or_default();
                let next = after(&Notices::default(), &|it| {
                    change(it);
                    it.purges = purges;
                });
                assert!(next.versions().root >= dropped.versions().root);
            }
        }
    }
}
