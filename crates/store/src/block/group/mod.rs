//! The work on one group of 64 values: in plain Rust, or by AVX2 or AVX-512 with the same results.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;

use std::hint::select_unpredictable;

use bitpacking::{BitPacker, BitPacker1x};

use super::plane::seats_of;

pub const GROUP: usize = 64;
const PACK: usize = BitPacker1x::BLOCK_LEN;
/// Wider values are rare, and go the plain way.
#[cfg(target_arch = "x86_64")]
const WIDEST_TO_PACK: u8 = 16;
/// With the bits before it in its first byte, such a value still fits a lane of a vector.
#[cfg(target_arch = "x86_64")]
const WIDEST_TO_UNPACK: u8 = 25;

/// It may have fewer values, and then the rest are rubbish.
pub type Group = [i32; GROUP];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub least: i32,
    /// The bits that the others need above the least.
    pub width: u8,
    /// How many are not zero.
    pub set: u32,
}

impl Extent {
    #[inline(always)]
    fn new(least: i32, most: i32, set: u32) -> Self {
        Self { least, width: (u32::BITS - most.abs_diff(least).leading_zeros()) as u8, set }
    }
}

/// Each method has the plain way as its default.
pub trait Lanes: Copy {
    /// Of the first `len` values, which are at least one.
    #[inline(always)]
    fn extent(self, group: &Group, len: usize) -> Extent {
        let values = group[..len].iter();
        let set = values.clone().map(|&value| u32::from(value != 0)).sum();
        let (least, most) =
            values.fold((i32::MAX, i32::MIN), |(least, most), &it| (least.min(it), most.max(it)));
        Extent::new(least, most, set)
    }

    /// A bit for each value that is not zero.
    #[inline(always)]
    fn set(self, group: &Group) -> u64 {
        group.iter().enumerate().fold(0, |bits, (at, &value)| bits | u64::from(value != 0) << at)
    }

    /// Appends `len` values, as `width` bits above `base`.
    #[inline(always)]
    fn pack(self, group: &Group, len: usize, (base, width): (i32, u8), out: &mut Vec<u8>) {
        let mut above = [0; GROUP];
        for (above, value) in above.iter_mut().zip(&group[..len]) {
            *above = value.wrapping_sub(base).cast_unsigned();
        }
        let mut packed = [0; GROUP * 4];
        for (index, pack) in above.chunks(PACK).enumerate() {
            BitPacker1x::new().compress(pack, &mut packed[packed_len(index * PACK, width)..], width);
        }
        // Values are packed from the lowest bit up, so a short group's padding is a suffix.
        out.extend_from_slice(&packed[..packed_len(len, width)]);
    }

    /// The reverse. Whatever follows a short group's bytes gives the rubbish.
    #[inline(always)]
    fn unpack(self, packed: &[u8; GROUP * 4], (base, width): (i32, u8), group: &mut Group) {
        let mut above = [0; GROUP];
        for (index, pack) in above.chunks_mut(PACK).enumerate() {
            BitPacker1x::new().decompress(&packed[packed_len(index * PACK, width)..], pack, width);
        }
        *group = above.map(|above| base.wrapping_add_unsigned(above));
    }

    /// Gives the first of the `values` to the `lanes`, in turn. The others get 0.
    #[inline(always)]
    fn spread(self, values: &Group, lanes: u64) -> Group {
        let mut spread = [0; GROUP];
        seats_of(0, lanes).zip(values).for_each(|(lane, &value)| spread[lane as usize % GROUP] = value);
        spread
    }

    /// Writes the first lane of all `rows`, then the second, and so on. The three are equally long.
    #[inline(always)]
    fn turn(self, rows: &[Group], turned: &mut [Group], _spare: &mut [Group]) {
        for (lane, values) in turned.as_flattened_mut().chunks_exact_mut(rows.len()).enumerate() {
            values.iter_mut().zip(rows).for_each(|(value, row)| *value = row[lane % GROUP]);
        }
    }

    /// The `lanes` of `chosen`, and the rest of `others`.
    #[inline(always)]
    fn select(self, lanes: u64, chosen: &Group, others: &Group) -> Group {
        let halves = [lanes as u32, (lanes >> 32) as u32];
        std::array::from_fn(|at| {
            select_unpredictable(halves[at / 32] & 1 << (at % 32) != 0, chosen[at], others[at])
        })
    }
}

#[derive(Clone, Copy)]
pub struct Plain;

impl Lanes for Plain {}

/// Some work that is compiled once for each kind of [`Lanes`]. So `with` must be `#[inline(always)]`.
pub trait Work {
    type Outcome;

    fn with(self, lanes: impl Lanes) -> Self::Outcome;
}

/// Does the work with the widest lanes that the processor has.
#[inline]
pub fn perform<W: Work>(work: W) -> W::Outcome {
    #[cfg(target_arch = "x86_64")]
    if let Some(token) = archmage::SimdToken::summon() {
        return avx512::perform(token, work);
    } else if let Some(token) = archmage::SimdToken::summon() {
        return avx2::perform(token, work);
    }
    work.with(Plain)
}

/// A bit for each of the first `len` values, which are at least one.
#[inline(always)]
pub fn first_lanes(len: usize) -> u64 {
    u64::MAX >> (GROUP - len)
}

#[inline(always)]
pub fn packed_len(count: usize, width: u8) -> usize {
    (count * usize::from(width)).div_ceil(8)
}

/// The first `N` of `values`. If there are fewer, `spare` takes them.
#[inline(always)]
pub fn padded<'a, T: Copy + Default, const N: usize>(
    values: &'a [T],
    spare: &'a mut Option<[T; N]>,
) -> &'a [T; N] {
    if let Some(whole) = values.first_chunk() {
        return whole;
    }
    let spare = spare.insert([T::default(); N]);
    spare[..values.len()].copy_from_slice(values);
    spare
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// All that the lanes make of seeded groups, of every length and width.
    struct Everything;

    impl Work for Everything {
        type Outcome = Vec<(Extent, u64, Vec<u8>, Vec<Group>)>;

        #[inline(always)]
        fn with(self, lanes: impl Lanes) -> Self::Outcome {
            let (mut rng, mut all) = (SmallRng::seed_from_u64(1), Vec::new());
            for (len, bits) in (1..=GROUP).flat_map(|len| (0..=32).map(move |bits| (len, bits))) {
                let base = [0, -1, rng.random()][len % 3];
                let mut group: Group = std::array::from_fn(|_| rng.random());
                group[..len].fill_with(|| base ^ (rng.random::<u64>() % (1 << bits)) as i32);
                let (extent, mut bytes, mut unpacked) = (lanes.extent(&group, len), vec![7], [0; GROUP]);
                lanes.pack(&group, len, (extent.least, extent.width), &mut bytes);
                let followed = [&bytes[1..], &[0xFF; GROUP * 4]].concat();
                lanes.unpack(padded(&followed, &mut None), (extent.least, extent.width), &mut unpacked);
                assert_eq!(unpacked[..len], group[..len]);
                let (some, others) =
                    (rng.random::<u64>() | rng.random::<u64>() >> (len % 64), [len as i32; GROUP]);
                let rows = [lanes.spread(&group, some), lanes.select(some, &group, &others), group];
                let rows = &rows.repeat(bits / 3 + 1)[bits % 3..];
                let mut turned = rows.to_vec();
                lanes.turn(rows, &mut turned, &mut rows.to_vec());
                all.push((extent, lanes.set(&group), bytes, turned));
            }
            all
        }
    }

    #[test]
    fn vectors_give_what_plain_lanes_do() {
        let plain = Everything.with(Plain);
        assert!(perform(Everything) == plain);
        #[cfg(target_arch = "x86_64")]
        assert!(archmage::SimdToken::summon().is_none_or(|token| avx2::perform(token, Everything) == plain));
    }
}
