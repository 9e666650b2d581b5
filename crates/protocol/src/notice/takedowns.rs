//! The chunks that have been taken down, as a party keeps them in mind.
//!
//! The steward *withdraws* a chunk, and nodes then give its bytes only to each other and to the steward.
//! They go on repairing it, so that can be undone. The root *purges* one, and nodes then delete it and
//! never take it again. Both name each address in full, and neither has anything to do with stamps.

use super::{List, Notices, Piece};
use crate::Address;

/// What has become of a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Takedown {
    Withdrawn,
    Purged,
}

/// The last lists that were at hand whole.
///
/// A notice comes some seconds before its list. If nothing counted meanwhile, each new withdrawal would
/// lay all the earlier ones open. If everything did, it would stop all reads. A replaced key's list is no
/// exception: a thief's withdrawals end when the new key's list is there, and the true ones never lapse.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Takedowns {
    withdrawn: Vec<Piece>,
    purged: Vec<Piece>,
}

impl Takedowns {
    /// Takes up the lists of verified `notices`, and says whether anything has changed.
    pub fn follow(&mut self, notices: &Notices) -> bool {
        let pieces = |list: &List| Vec::from_iter(notices.pieces_of(list).cloned());
        let (withdrawn, purged) = (pieces(&notices.whole.withdrawn), pieces(&notices.whole.purged));
        let differs =
            |a: &[Piece], b: &[Piece]| a.iter().map(Piece::hash).ne(b.iter().map(Piece::hash));
        let has_changed = differs(&withdrawn, &self.withdrawn) || differs(&purged, &self.purged);
        *self = Self { withdrawn, purged };
        has_changed
    }

    /// None if readers may have `chunk`.
    pub fn of(&self, chunk: &Address) -> Option<Takedown> {
        let has = |list: &[Piece]| list.iter().any(|piece| piece.floor(&chunk.0) == Some(chunk.0));
        let withdrawn = || has(&self.withdrawn).then_some(Takedown::Withdrawn);
        has(&self.purged).then_some(Takedown::Purged).or_else(withdrawn)
    }

    /// Whether no node keeps `chunk` any more.
    pub fn is_purged(&self, chunk: &Address) -> bool {
        self.of(chunk) == Some(Takedown::Purged)
    }

    /// Whether nothing has been taken down.
    pub fn is_empty(&self) -> bool {
        self.withdrawn.is_empty() && self.purged.is_empty()
    }

    /// The chunks on one of the lists, in order.
    pub fn all(&self, which: Takedown) -> impl Iterator<Item = Address> {
        let list = if which == Takedown::Purged { &self.purged } else { &self.withdrawn };
        list.iter().flat_map(Piece::items).map(|item| Address(*item))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Params;
    use crate::notice::{RoleKey, RootNotice};
    use crate::testing::{Cast, key};

    #[test]
    fn the_last_whole_list_counts_until_the_next_is_here_also_if_its_key_is_replaced() {
        let (cast, [one, other]) = (Cast::new(Params::default()), [[1; 32], [2; 32]].map(Address));
        let (mut notices, mut takedowns) = (Notices::default(), Takedowns::default());
        let withdraw = |notices: &mut Notices, key, chunk: Address| {
            let (list, pieces) = List::new([chunk.0]);
            notices.amend_steward(&cast.network, key, |notice| notice.withdrawn = list).unwrap();
            pieces
        };
        let (old, new) = (&cast.steward().secret, &key("steward", 7));
        let mut refused = |notices: &Notices| {
            takedowns.follow(notices);
            [one, other].map(|chunk| takedowns.of(&chunk).is_some())
        };
        let pieces = withdraw(&mut notices, old, one);
        assert_eq!(refused(&notices), [false, false]);
        notices.add_pieces(&pieces);
        assert_eq!(refused(&notices), [true, false]);
        let pieces = withdraw(&mut notices, old, other);
        assert_eq!(refused(&notices), [true, false]);
        notices.add_pieces(&pieces);
        assert_eq!(refused(&notices), [false, true]);

        // The root's notice comes first and alone, and `other` is the thief's.
        let (steward, withdrawn) =
            (Some(RoleKey { epoch: 1, key: new.public() }), List::new([one.0]).0);
        let replace = |root: &mut RootNotice| (root.steward, root.withdrawn) = (steward, withdrawn);
        notices.amend_root(&cast.network, cast.root(), replace).unwrap();
        assert_eq!(refused(&notices), [false, true]);
        let pieces = withdraw(&mut notices, new, one);
        assert_eq!(refused(&notices), [false, true]);
        // Nobody has signed what counts meanwhile, so it is not taken from another party.
        assert_eq!(refused(&Notices::newest(&cast.network, [&notices])), [false, false]);
        notices.add_pieces(&pieces);
        assert_eq!(refused(&notices), [true, false]);
    }

    /// `docs/known-issues.md` names this gap. The steward's next list leaves out what has been purged.
    #[test]
    fn a_purged_chunk_is_not_refused_between_a_later_withdrawal_and_the_purges_list() {
        let (cast, chunk) = (Cast::new(Params::default()), Address([1; 32]));
        let (network, steward) = (&cast.network, &cast.steward().secret);
        let (mut notices, mut takedowns) = (Notices::default(), Takedowns::default());
        let mut state = |notices: &Notices| {
            takedowns.follow(notices);
            takedowns.of(&chunk)
        };
        let (withdrawn, pieces) = List::new([chunk.0]);
        notices.amend_steward(network, steward, |notice| notice.withdrawn = withdrawn).unwrap();
        notices.add_pieces(&pieces);
        let (purged, pieces) = List::new([chunk.0, [2; 32]]);
        notices.amend_root(network, cast.root(), |root| root.purged = purged).unwrap();
        assert_eq!(state(&notices), Some(Takedown::Withdrawn));
        notices.amend_steward(network, steward, |n| n.withdrawn = List::default()).unwrap();
        assert_eq!(state(&notices), None);
        notices.add_pieces(&pieces);
        assert_eq!(state(&notices), Some(Takedown::Purged));
    }
}
