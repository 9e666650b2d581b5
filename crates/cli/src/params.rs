//! A new network's parameters, of which the user need give only some.

use anyhow::Result;
use sectionstore_protocol::network::{HOLDERS, Seating};
use sectionstore_protocol::{Network, Notices, Params};

/// With fewer, repair is late after many drops of 5% of the nodes.
const FIRST_SPARES: u8 = 4;

/// Those that are left out are the defaults, changed only as far as the given ones require.
#[derive(Clone, Copy, Default, clap::Args)]
#[command(next_help_heading = "Parameters (defaults change to fit those given)")]
pub struct Chosen {
    /// The most elders in a section: 1, 4, 7, 10 and so on, up to 61 [default: 43]
    #[arg(long, value_name = "E")]
    elders: Option<u8>,
    /// Split a section once each half has this many adults [default: 64]
    #[arg(long, value_name = "H")]
    split_at: Option<u16>,
    /// Merge a section that has fewer adults than this [default: 20]
    #[arg(long, value_name = "M")]
    merge_at: Option<u16>,
    /// Copies of each chunk beyond its five holders' [default: 6]
    #[arg(long, value_name = "S")]
    spares: Option<u8>,
    /// The largest chunk, in KiB [default: 1024]
    #[arg(long, value_name = "K")]
    chunk_kib: Option<u16>,
}

/// All of a network's sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sizes {
    /// Those in its genesis.
    pub params: Params,
    /// Those that its sections go by.
    pub seating: Seating,
}

impl Sizes {
    pub fn of(network: &Network, notices: &Notices) -> Self {
        Self { params: *network.params(), seating: notices.root().seating(network.params()) }
    }

    /// What the root's notice must say.
    pub fn noticed(&self) -> Option<Seating> {
        Some(self.seating).filter(|seating| *seating != Seating::from(&self.params))
    }

    /// For a network with these `params`. Each size that is left out is made to fit the other, so that a
    /// section which has just split has about the adults to fill its seats.
    pub fn seated(params: Params, elders: Option<u8>, split_at: Option<u16>) -> Result<Self> {
        let most = Seating::default().elders;
        let fitting = split_at.map_or(most, |at| elders_among(at - at / 3).min(most));
        let elders = elders.unwrap_or(fitting.max(params.elders));
        let split_at = split_at.unwrap_or(params.split_at.max(u16::from(elders) * 3 / 2));
        let seating = Seating { elders, split_at };
        seating.check(&params)?;
        Ok(Self { params, seating })
    }
}

/// As the flags that would choose them.
impl std::fmt::Display for Sizes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Params { merge_at, spares, chunk_kib, .. } = self.params;
        let Seating { elders, split_at } = self.seating;
        write!(
            f,
            "--elders {elders} --split-at {split_at} --merge-at {merge_at} --spares {spares} \
             --chunk-kib {chunk_kib}"
        )
    }
}

fn byte(number: u16) -> u8 {
    u8::try_from(number).unwrap_or(u8::MAX)
}

/// The largest 3f + 1 that is no more than `adults`, or 1.
fn elders_among(adults: u16) -> u8 {
    byte(adults).saturating_sub(1) / 3 * 3 + 1
}

impl Chosen {
    /// A whole set that works.
    pub fn complete(&self) -> Result<Sizes> {
        Sizes::seated(self.genesis()?, self.elders, self.split_at)
    }

    fn genesis(&self) -> Result<Params> {
        let usual = Params::default();
        let smallest = self.merge_at.or(self.split_at).unwrap_or(usual.merge_at);
        // A section that has just split should be able to lose a quarter before it merges again.
        let roomy = self.merge_at.or(self.split_at.map(|at| at - at / 4)).unwrap_or(smallest);
        // The first spares matter more than that.
        let fit = |adults| byte(adults).saturating_sub(HOLDERS as u8);
        let fitting = fit(roomy).max(fit(smallest).min(FIRST_SPARES));
        let spares = self.spares.unwrap_or(usual.spares.min(fitting));
        let in_all = self.elders.filter(|elders| *elders <= Params::MAX_ELDERS);
        let elders = in_all.unwrap_or(usual.elders.min(elders_among(roomy)));

        let needed = u16::from(elders).max(HOLDERS as u16 + u16::from(spares));
        let wanted = self.split_at.map_or(usual.merge_at, |at| usual.merge_at.min(at / 2));
        let merge_at = self.merge_at.unwrap_or(wanted.max(needed));
        let twice = merge_at.saturating_mul(2).min(Params::MAX_SPLIT_AT);
        let split_at = self.split_at.unwrap_or(usual.split_at.max(twice));

        let chunk_kib = self.chunk_kib.unwrap_or(usual.chunk_kib);
        let params = Params { elders, split_at, merge_at, spares, chunk_kib };
        params.check()?;
        Ok(params)
    }

    /// Whether every value that was given is the one in `sizes`.
    pub fn agrees_with(&self, sizes: &Sizes) -> bool {
        let Sizes { params, seating } = sizes;
        self.elders.is_none_or(|given| given == seating.elders)
            && self.split_at.is_none_or(|given| given == seating.split_at)
            && self.merge_at.is_none_or(|given| given == params.merge_at)
            && self.spares.is_none_or(|given| given == params.spares)
            && self.chunk_kib.is_none_or(|given| given == params.chunk_kib)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_chosen_gives_the_defaults() {
        assert_eq!(Chosen::default().complete().unwrap(), Sizes::default());
    }

    #[test]
    fn the_elders_and_the_size_for_a_split_are_made_to_fit_each_other() {
        let noticed = |elders, split_at| {
            let sizes = Chosen { elders, split_at, ..Chosen::default() }.complete().unwrap();
            sizes.noticed().map(|it| (it.elders, it.split_at))
        };
        assert_eq!(noticed(None, None), Some((43, 64)));
        assert_eq!(noticed(None, Some(64)), Some((43, 64)));
        assert_eq!(noticed(None, Some(45)), Some((28, 45)));
        assert_eq!(noticed(Some(61), None), Some((61, 91)));
        for (elders, split_at) in [(Some(19), Some(45)), (Some(19), None), (None, Some(12))] {
            assert_eq!(noticed(elders, split_at), None);
        }
    }

    #[test]
    fn any_one_value_that_can_work_is_completed_and_kept() {
        let none = Chosen::default();
        let elders =
            (1..=Seating::MAX_ELDERS).step_by(3).map(|n| Chosen { elders: Some(n), ..none });
        let spares = (0..=u8::MAX).map(|n| Chosen { spares: Some(n), ..none });
        let sizes = (5..=Params::MAX_SPLIT_AT).flat_map(|n| {
            [Chosen { split_at: Some(n), ..none }, Chosen { merge_at: Some(n), ..none }]
        });
        for chosen in elders.chain(spares).chain(sizes) {
            assert!(chosen.agrees_with(&chosen.complete().unwrap()));
        }
    }

    #[test]
    fn small_sections_keep_their_spares_and_room_to_shrink() {
        let params = Chosen { split_at: Some(12), ..Chosen::default() }.complete().unwrap().params;
        assert_eq!((params.elders, params.merge_at, params.spares), (7, 9, 4));
    }

    #[test]
    fn sections_too_small_for_all_spares_take_as_many_as_fit() {
        let spares = |at| {
            Chosen { merge_at: Some(at), ..Chosen::default() }.complete().unwrap().params.spares
        };
        assert_eq!([5, 6, 7, 8, 9, 10, 11, 12].map(spares), [0, 1, 2, 3, 4, 5, 6, 6]);
    }

    #[test]
    fn values_that_contradict_each_other_are_refused() {
        assert!(
            Chosen { elders: Some(13), split_at: Some(8), ..Chosen::default() }.complete().is_err()
        );
        assert!(Chosen { merge_at: Some(0), ..Chosen::default() }.complete().is_err());
    }
}
