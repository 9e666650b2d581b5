//! Running totals of what a node's share takes, so that a new chunk costs no walk of the catalog.

use std::collections::BTreeMap;

use crate::Address;
use crate::chunk::footprint;
use crate::custody::catalog::{Catalog, Known};
use crate::custody::room::Load;

/// Which parts of the [`Load`] a chunk counts in.
#[derive(Clone, Copy, Default)]
pub struct Weight {
    pub is_needed: bool,
    pub is_wanted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scales {
    needed: u64,
    /// How many wanted copies there are of each footprint. Those are whole blocks, and so few.
    wanted: BTreeMap<u64, u64>,
}

impl Scales {
    /// Weighs every chunk.
    pub fn walk(catalog: &Catalog, weigh: impl Fn(&Address, &Known) -> Weight) -> Self {
        let mut scales = Self::default();
        catalog.all().for_each(|(chunk, known)| scales.put(known, weigh(chunk, known)));
        scales
    }

    /// Weighs the chunks that have changed since the last call, and gives the bytes that they take.
    /// If `weigh` is not the same as then, or the catalog has lost count, it weighs all and gives none.
    pub fn update(
        &mut self,
        catalog: &mut Catalog,
        (weigh, is_same): (impl Fn(&Address, &Known) -> Weight, bool),
    ) -> Option<u64> {
        let Some(changes) = catalog.take_changes().filter(|_| is_same) else {
            *self = Self::walk(catalog, weigh);
            return None;
        };
        let mut bytes = 0;
        for (chunk, before) in &changes {
            let after = catalog.get(chunk);
            before.iter().for_each(|known| self.take(known, weigh(chunk, known)));
            after.iter().for_each(|known| self.put(known, weigh(chunk, known)));
            bytes += after.or(before.as_ref()).map_or(0, |known| footprint(known.len));
        }
        Some(bytes)
    }

    pub fn load(&self) -> Load {
        Load {
            needed: self.needed,
            wanted: self.wanted.iter().map(|(bytes, count)| bytes * count).sum(),
            largest: self.wanted.last_key_value().map_or(0, |(bytes, _)| *bytes),
            cannot_shrink: false,
        }
    }

    fn put(&mut self, known: &Known, weight: Weight) {
        let bytes = footprint(known.len);
        self.needed += u64::from(weight.is_needed) * bytes;
        if weight.is_wanted {
            *self.wanted.entry(bytes).or_default() += 1;
        }
    }

    fn take(&mut self, known: &Known, weight: Weight) {
        let bytes = footprint(known.len);
        self.needed -= u64::from(weight.is_needed) * bytes;
        if weight.is_wanted {
            let count = self.wanted.get_mut(&bytes).expect("it weighed the same when it was put");
            *count -= 1;
            if *count == 0 {
                self.wanted.remove(&bytes);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::custody::flags::{Flag, Flags};
    use crate::{Hash, Prefix};

    /// Does one of all the things that change a catalog, to one of so many `chunks`.
    fn disturb(catalog: &mut Catalog, chunks: u32, rng: &mut fastrand::Rng) {
        let chunk = Address(Hash::of("chunk", &rng.u32(..chunks)).0);
        let (len, by) = (1 << rng.u32(..21), Flag(rng.u16(..4) * 30));
        let prefix = Prefix::of(&chunk, rng.u8(..8));
        match rng.u32(..200) {
            0 => _ = catalog.dismiss(&Flags::from_iter([by])),
            1..4 => catalog.disclaim_all(by, prefix),
            4..12 => _ = catalog.forget(|chunk, _| prefix.covers(chunk)),
            12..20 => _ = catalog.lose(chunk),
            20..40 => _ = catalog.release(chunk),
            40..45 => catalog.miss(chunk, len),
            45..60 => catalog.set_claim(by, &chunk, rng.bool()),
            60..100 => catalog.hold(chunk, len),
            _ => _ = catalog.claim(by, (chunk, len)),
        }
    }

    #[test]
    fn the_running_totals_are_those_of_a_walk_whatever_happens_to_the_catalog() {
        let (mut walks, mut updates) = (0, 0);
        for seed in 0..40 {
            let (mut rng, mut rule) = (fastrand::Rng::with_seed(seed), 0);
            let (mut catalog, mut scales) = (Catalog::default(), Scales::default());
            let (chunks, most_steps) = if seed % 10 == 0 { (5000, 2000) } else { (30, 12) };
            for _ in 0..100 {
                (0..rng.u32(..most_steps)).for_each(|_| disturb(&mut catalog, chunks, &mut rng));
                let is_same = rng.u32(..20) > 0;
                rule += usize::from(!is_same);
                let weigh = |chunk: &Address, known: &Known| Weight {
                    is_needed: chunk.0[rule % 32] > 60 && (known.held || known.claims.count() > 1),
                    is_wanted: known.held
                        && (chunk.0[rule % 32] > 99 || known.claims.has(Flag(90))),
                };
                match scales.update(&mut catalog, (weigh, is_same)) {
                    Some(_) => updates += 1,
                    None => walks += 1,
                }
                let sizes = |counts: fn(Weight) -> bool| {
                    let chunks = catalog.all().filter(move |it| counts(weigh(it.0, it.1)));
                    chunks.map(|(_, known)| footprint(known.len))
                };
                let Load { needed, wanted, largest, .. } = scales.load();
                assert_eq!(needed, sizes(|it| it.is_needed).sum::<u64>(), "seed {seed}");
                assert_eq!(wanted, sizes(|it| it.is_wanted).sum::<u64>(), "seed {seed}");
                assert_eq!(largest, sizes(|it| it.is_wanted).max().unwrap_or(0), "seed {seed}");
            }
        }
        assert!(walks > 200 && updates > 3000, "{walks} walks and {updates} updates");
    }

    #[test]
    fn a_new_chunk_among_many_is_the_only_one_that_is_weighed() {
        let chunk = |number: u32| Address(Hash::of("chunk", &number).0);
        let mut catalog = Catalog::new((0..10_000).map(|number| (chunk(number), 1)).collect());
        let (mut scales, weighed) = (Scales::default(), std::cell::Cell::new(0));
        let weigh = |_: &Address, _: &Known| {
            weighed.set(weighed.get() + 1);
            Weight::default()
        };
        scales.update(&mut catalog, (weigh, true));
        catalog.hold(chunk(10_000), 1);
        catalog.set_claim(Flag(0), &chunk(10_000), true);
        catalog.disclaim_all(Flag(1), Prefix::ROOT);
        scales.update(&mut catalog, (weigh, true));
        assert_eq!(weighed.get(), 10_001);
    }
}
