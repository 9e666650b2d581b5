//! A new network's parameters, of which the user need give only some.

use anyhow::Result;
use sectionstore_protocol::Params;
use sectionstore_protocol::network::HOLDERS;

/// With fewer, repair is late after many drops of 5% of the nodes.
const FIRST_SPARES: u8 = 4;

/// Those that are left out are the defaults, changed only as far as the given ones require.
#[derive(Clone, Copy, Default, clap::Args)]
#[command(next_help_heading = "Parameters (fixed at founding; defaults shrink to fit those given)")]
pub struct Chosen {
    /// Elders in each section: 1, 4, 7, 10, 13 and so on [default: 19]
    #[arg(long, value_name = "E")]
    elders: Option<u8>,
    /// Split a section once each half has this many adults [default: 45]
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

impl Chosen {
    /// A whole set that works.
    pub fn complete(&self) -> Result<Params> {
        let usual = Params::default();
        let byte = |number: u16| u8::try_from(number).unwrap_or(u8::MAX);
        let smallest = self.merge_at.or(self.split_at).unwrap_or(usual.merge_at);
        // A section that has just split should be able to lose a quarter before it merges again.
        let roomy = self.merge_at.or(self.split_at.map(|at| at - at / 4)).unwrap_or(smallest);
        // The first spares matter more than that.
        let fit = |adults| byte(adults).saturating_sub(HOLDERS as u8);
        let fitting = fit(roomy).max(fit(smallest).min(FIRST_SPARES));
        let spares = self.spares.unwrap_or(usual.spares.min(fitting));
        let elders = self.elders.unwrap_or(usual.elders.min(byte(roomy).max(1) - 1) / 3 * 3 + 1);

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

    /// Whether every value that was given is the one in `params`.
    pub fn agrees_with(&self, params: &Params) -> bool {
        self.elders.is_none_or(|given| given == params.elders)
            && self.split_at.is_none_or(|given| given == params.split_at)
            && self.merge_at.is_none_or(|given| given == params.merge_at)
            && self.spares.is_none_or(|given| given == params.spares)
            && self.chunk_kib.is_none_or(|given| given == params.chunk_kib)
    }
}

/// The flags that would choose `params`.
pub fn flags(params: &Params) -> String {
    let Params { elders, split_at, merge_at, spares, chunk_kib } = params;
    format!(
        "--elders {elders} --split-at {split_at} --merge-at {merge_at} --spares {spares} \
         --chunk-kib {chunk_kib}"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_chosen_gives_the_defaults() {
        assert_eq!(Chosen::default().complete().unwrap(), Params::default());
    }

    #[test]
    fn any_one_value_that_can_work_is_completed_and_kept() {
        let none = Chosen::default();
        let elders =
            (1..=Params::MAX_ELDERS).step_by(3).map(|n| Chosen { elders: Some(n), ..none });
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
        let params = Chosen { split_at: Some(12), ..Chosen::default() }.complete().unwrap();
        assert_eq!((params.elders, params.merge_at, params.spares), (7, 9, 4));
    }

    #[test]
    fn sections_too_small_for_all_spares_take_as_many_as_fit() {
        let spares =
            |at| Chosen { merge_at: Some(at), ..Chosen::default() }.complete().unwrap().spares;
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
