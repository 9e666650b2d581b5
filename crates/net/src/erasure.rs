//! The Reed-Solomon code of [`parity`](crate::parity): `reed_solomon_simd`'s high-rate code, on that crate's tables.
//!
//! Its own coders are made for 65,536 shards, and a stripe has a few hundred and loses a dozen. The fast ones keep
//! a table of 8 MiB, which is a third of an idle node, and all of them locate erasures by transforming the whole
//! field. Here a factor's table is made when it is needed. To rebuild, the reader encodes what has arrived, and
//! the difference from the sender's parity then depends on the lost shards alone. See journal/cheaper-reads.md.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x32};
use reed_solomon_simd::engine::tables::{ExpLog, get_exp_log, get_skew, mul};
use reed_solomon_simd::engine::{GF_MODULUS, GfElement};

/// Packets do not end where shards do, so small shards waste less.
pub const SHARD_BYTES: usize = 256;

pub type Shard = [u8; SHARD_BYTES];
/// 32 elements of the field: their low bytes, and then their high bytes.
type Block = [u8; 64];

/// The `count` parity shards of the shards that `parts` make up.
pub fn encode<'a>(parts: impl IntoIterator<Item = &'a [u8]>, count: usize) -> Vec<Shard> {
    // The data is transformed in groups of this many shards, each of which fits the processor's first cache.
    let width = count.next_power_of_two();
    let (mut sum, mut group) = (vec![[0; SHARD_BYTES]; width], vec![[0; SHARD_BYTES]; width]);
    let (mut parts, mut part) = (parts.into_iter(), &[][..]);
    for place in (width..).step_by(width) {
        let mut room = group.as_flattened_mut();
        while !room.is_empty() {
            if part.is_empty() {
                let Some(next) = parts.next() else { break };
                part = next;
            }
            let (filled, taken);
            (filled, room) = room.split_at_mut(part.len().min(room.len()));
            (taken, part) = part.split_at(filled.len());
            filled.copy_from_slice(taken);
        }
        if room.len() == width * SHARD_BYTES {
            break;
        }
        room.fill(0);
        dispatch!(Level::new(), simd => transform::<_, true>(simd, &mut group, place));
        xor(sum.as_flattened_mut(), group.as_flattened());
    }
    dispatch!(Level::new(), simd => transform::<_, false>(simd, &mut sum, 0));
    sum.truncate(count);
    sum
}

/// Mends the `lost` shards of `data`, whatever they hold, from as many numbered shards of its `count` of `parity`.
pub fn rebuild(data: &mut [Shard], lost: &[usize], parity: &[(usize, &Shard)], count: usize) {
    assert_eq!(lost.len(), parity.len());
    let mut differences = encode([data.as_flattened()], count);
    parity.iter().for_each(|(at, shard)| xor(&mut differences[*at], *shard));
    // The code's points are the parity's, up to a power of two, and then the data's.
    let width = count.next_power_of_two();
    let unused = (0..width).filter(|point| parity.iter().all(|(at, _)| at != point));
    let unknown = Vec::from_iter(unused.chain(lost.iter().map(|at| width + at)));
    // The logarithm of zero is stored as the modulus. So at an unknown point this is the locator's derivative.
    let (logs, modulus) = (&get_exp_log().log, i32::from(GF_MODULUS));
    let locator = |point: usize| unknown.iter().map(|it| i32::from(logs[point ^ it])).sum::<i32>();
    let at_parity = Vec::from_iter(parity.iter().map(|(at, _)| (*at, locator(*at))));
    for &shard in lost {
        let (point, derivative) = (width + shard, locator(width + shard));
        for &(at, value) in &at_parity {
            // Lagrange's formula.
            let log = (value - derivative - i32::from(logs[point ^ at])).rem_euclid(modulus);
            dispatch!(Level::new(), simd => {
                add_multiple(simd, &mut data[shard], &differences[at], log as GfElement);
            });
        }
    }
}

fn xor(sum: &mut [u8], other: &[u8]) {
    sum.iter_mut().zip(other).for_each(|(sum, other)| *sum ^= other);
}

/// The additive Fourier transform of `shards`, or its inverse, for the points from `place` on.
// Here and below, only what is inlined into `dispatch!` is compiled for the processor at hand.
#[inline(always)]
fn transform<S: Simd, const IS_INVERSE: bool>(simd: S, shards: &mut [Shard], place: usize) {
    let (skews, layers) = (get_skew(), shards.len().ilog2());
    for layer in 0..layers {
        let half = 1 << if IS_INVERSE { layer } else { layers - 1 - layer };
        for (number, run) in shards.chunks_exact_mut(2 * half).enumerate() {
            let log = skews[place + (2 * number + 1) * half - 1];
            let factor = Factor::new(simd, (log != GF_MODULUS).then_some(log));
            let blocks = run.as_flattened_mut().as_chunks_mut().0;
            let (ones, others) = blocks.split_at_mut(blocks.len() / 2);
            for (one, other) in ones.iter_mut().zip(others) {
                let (mut a, mut b) = (load(simd, one), load(simd, other));
                if IS_INVERSE {
                    b = add(a, b);
                }
                a = add(a, factor.times(b));
                if !IS_INVERSE {
                    b = add(a, b);
                }
                store(a, one);
                store(b, other);
            }
        }
    }
}

#[inline(always)]
fn add_multiple<S: Simd>(simd: S, sum: &mut Shard, shard: &Shard, log: GfElement) {
    let factor = Factor::new(simd, Some(log));
    for (sum, block) in sum.as_chunks_mut().0.iter_mut().zip(shard.as_chunks().0) {
        store(add(load(simd, sum), factor.times(load(simd, block))), sum);
    }
}

/// A [`Block`] in registers.
type Elements<S> = [u8x32<S>; 2];

#[inline(always)]
fn load<S: Simd>(simd: S, block: &Block) -> Elements<S> {
    [u8x32::from_slice(simd, &block[..32]), u8x32::from_slice(simd, &block[32..])]
}

#[inline(always)]
fn store<S: Simd>([low, high]: Elements<S>, block: &mut Block) {
    low.store_slice(&mut block[..32]);
    high.store_slice(&mut block[32..]);
}

#[inline(always)]
fn add<S: Simd>(one: Elements<S>, other: Elements<S>) -> Elements<S> {
    [one[0] ^ other[0], one[1] ^ other[1]]
}

/// For each of an element's four nibbles, a factor's products with its sixteen values, twice over.
struct Factor<S: Simd>([Elements<S>; 4]);

/// For each bit of a nibble, all ones in the places of the values that have it.
const HAS_BIT: [[u8; 32]; 4] = {
    let (mut masks, mut at) = ([[0; 32]; 4], 0);
    while at < 4 * 32 {
        masks[at / 32][at % 32] = ((at >> (at / 32)) & 1) as u8 * u8::MAX;
        at += 1;
    }
    masks
};

impl<S: Simd> Factor<S> {
    /// The element with this logarithm, or zero.
    #[inline(always)]
    fn new(simd: S, log: Option<GfElement>) -> Self {
        let mut tables = [[u8x32::splat(simd, 0); 2]; 4];
        let (Some(log), ExpLog { exp, log: logs }) = (log, get_exp_log()) else {
            return Self(tables);
        };
        for (nibble, table) in tables.iter_mut().enumerate() {
            for (bit, mask) in HAS_BIT.iter().enumerate() {
                let [low, high] = mul(1 << (4 * nibble + bit), log, exp, logs).to_le_bytes();
                let mask = u8x32::from_slice(simd, mask);
                *table = add(*table, [mask & low, mask & high]);
            }
        }
        Self(tables)
    }

    #[inline(always)]
    fn times(&self, [low, high]: Elements<S>) -> Elements<S> {
        let lower = add(self.part(0, low & 15), self.part(1, low >> 4));
        add(lower, add(self.part(2, high & 15), self.part(3, high >> 4)))
    }

    #[inline(always)]
    fn part(&self, nibble: usize, values: u8x32<S>) -> Elements<S> {
        let [low, high] = self.0[nibble];
        [low.swizzle_dyn_within_blocks(values), high.swizzle_dyn_within_blocks(values)]
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use reed_solomon_simd::engine::Naive;
    use reed_solomon_simd::rate::{HighRateEncoder, RateEncoder};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        /// Release 0.3.0 uses the library's coders.
        #[test]
        fn the_parity_is_the_librarys_and_any_of_it_rebuilds_as_many_shards(
            bytes in prop::collection::vec(any::<u8>(), SHARD_BYTES..300 * SHARD_BYTES),
            cut in 0..SHARD_BYTES,
            count in 1..=64usize,
            lost in prop::collection::btree_set(0..300usize, 0..=200),
            arrived in prop::collection::btree_set(0..64usize, 1..=60),
        ) {
            let shards: &[Shard] = bytes.as_chunks().0;
            let mut theirs = HighRateEncoder::new(shards.len(), count, SHARD_BYTES, Naive::new(), None)?;
            shards.iter().try_for_each(|shard| theirs.add_original_shard(shard))?;
            let (start, rest) = shards.as_flattened().split_at(cut);
            let parity = encode([start, &[], rest], count);
            prop_assert!(theirs.encode()?.recovery_iter().eq(&parity));

            let arrived = arrived.range(..count).map(|at| (*at, &parity[*at]));
            let (lost, arrived): (Vec<usize>, Vec<_>) = lost.range(..shards.len()).zip(arrived).unzip();
            let mut spoilt = shards.to_vec();
            lost.iter().for_each(|at| spoilt[*at][cut..].fill(0));
            rebuild(&mut spoilt, &lost, &arrived, count);
            prop_assert!(spoilt == shards);
        }
    }
}
