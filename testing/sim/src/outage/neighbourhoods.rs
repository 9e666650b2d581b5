//! Draws deaths that crowd into one neighbourhood, and says how rare each draw really is.
//!
//! With six spares, a drop is late only if it takes seven or so of a chunk's first twelve. Even draws would not
//! meet that in a million trials, and yet it happens in one of 256 sections after some drops in a thousand. So this
//! is importance sampling: a neighbourhood is picked evenly, and then how many of the dead are in it.

use fastrand::Rng;

use super::census::{Census, Members};

/// A chunk's keepers and the next two.
const SIZE: usize = 13;

pub struct Neighbourhoods {
    members: usize,
    all: Vec<Members>,
}

impl Neighbourhoods {
    pub fn of(census: &Census) -> Self {
        Self { members: census.nodes.len(), all: census.firsts(SIZE) }
    }

    /// The most deaths that can be drawn.
    pub fn most_deaths(&self) -> usize {
        self.members.saturating_sub(SIZE)
    }

    /// So many dead, and a weight that makes averages over such draws those over even ones.
    pub fn draw(&self, dice: &mut Rng, deaths: usize) -> (Members, f64) {
        let (chosen, most) = (self.all[dice.usize(..self.all.len())], deaths.min(SIZE));
        let within = dice.usize(..=most);
        let mut dead = 0;
        for (bit, count) in [(1, within), (0, deaths - within)] {
            let side = (0..self.members).filter(|member| chosen >> member & 1 == bit);
            dice.choose_multiple(side, count).into_iter().for_each(|member| dead |= 1 << member);
        }
        let chance_in = |near: &Members| {
            let within = (near & dead).count_ones() as usize;
            1.0 / ways(SIZE, within) / ways(self.members - SIZE, deaths - within)
        };
        let chance =
            self.all.iter().map(chance_in).sum::<f64>() / (self.all.len() * (most + 1)) as f64;
        (dead, 1.0 / ways(self.members, deaths) / chance)
    }
}

/// To pick so many of `all`.
pub fn ways(all: usize, picked: usize) -> f64 {
    (0..picked).map(|pick| (all - pick) as f64 / (pick + 1) as f64).product()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weighted_draws_give_the_exact_chance_that_seven_of_eleven_keepers_die() {
        let all = Vec::from_iter((0..8).map(|step| ((1 << SIZE) - 1) << (12 * step)));
        let (near, dice) = (Neighbourhoods { members: 98, all }, &mut Rng::with_seed(0));
        let draws = std::iter::repeat_with(|| near.draw(dice, 7)).take(200_000);
        let hits = draws.filter(|(dead, _)| dead >> 11 == 0).map(|(_, weight)| weight);
        let ratio = hits.sum::<f64>() / 200_000.0 / (ways(11, 7) / ways(98, 7));
        assert!((0.9..1.1).contains(&ratio), "{ratio}");
    }
}
