//! A column of integers as bytes: groups of 64, each packed to the width of its own range.
//!
//! A column is the first `count` of some `values`. It is quickest if those go on to the end of the last group.

use super::Damage;
use super::group::{Extent, GROUP, Group, Lanes, Work, first_lanes, packed_len, padded, perform};
use super::plane::seats_of;
use super::varint::{self, Input};

/// A group's first byte is a width in bits, or this plus a count of values that are not zero.
const SPARSE: u8 = 64;

/// Where each group starts, and its length.
#[inline(always)]
fn groups(count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..count.div_ceil(GROUP)).map(move |index| (index * GROUP, GROUP.min(count - index * GROUP)))
}

#[inline(always)]
pub fn write(lanes: impl Lanes, values: &[i32], count: usize, out: &mut Vec<u8>) {
    let mut base = 0;
    for (start, len) in groups(count) {
        let mut spare = None;
        let group = padded(&values[start..], &mut spare);
        let extent @ Extent { least, width, set } = lanes.extent(group, len);
        if set == 0 {
            out.push(SPARSE);
        } else if sparse_len(extent) < packed_len(len, width) {
            out.push(SPARSE + set as u8);
            for position in seats_of(0, lanes.set(group) & first_lanes(len)) {
                out.push(position as u8);
                varint::put_signed(out, group[position as usize].into());
            }
        } else {
            out.push(width);
            varint::put_signed(out, least.wrapping_sub(base).into());
            base = least;
            lanes.pack(group, len, (base, width), out);
        }
    }
}

/// About how many bytes [`write`] would make of the values.
#[inline(always)]
pub fn estimate(lanes: impl Lanes, values: &[i32], count: usize) -> usize {
    let mut bytes = 0;
    for (start, len) in groups(count) {
        let extent = lanes.extent(padded(&values[start..], &mut None), len);
        bytes += sparse_len(extent).min(packed_len(len, extent.width));
    }
    bytes
}

#[inline(always)]
fn sparse_len(Extent { width, set, .. }: Extent) -> usize {
    set as usize * (2 + usize::from(width) / 7)
}

/// Whether the next column has only zeroes.
pub fn is_zero(input: Input, count: usize) -> bool {
    input.0.get(..count.div_ceil(GROUP)).is_some_and(|groups| groups.iter().all(|first| *first == SPARSE))
}

/// Replaces `values` with the next column.
pub fn read(input: &mut Input, count: usize, values: &mut Vec<i32>) -> Result<(), Damage> {
    struct Read<'a, 'b>(&'a mut Input<'b>, usize, &'a mut [Group]);

    impl Work for Read<'_, '_> {
        type Outcome = Result<(), Damage>;

        #[inline(always)]
        fn with(self, lanes: impl Lanes) -> Self::Outcome {
            read_groups(lanes, self.0, self.1, self.2)
        }
    }

    values.resize(count.next_multiple_of(GROUP), 0);
    let outcome = perform(Read(input, count, values.as_chunks_mut().0));
    values.truncate(count);
    outcome
}

/// The same into groups that have room for it.
#[inline(always)]
pub fn read_groups(
    lanes: impl Lanes,
    input: &mut Input,
    count: usize,
    values: &mut [Group],
) -> Result<(), Damage> {
    let mut base = 0i32;
    for ((_, len), group) in groups(count).zip(values) {
        match input.byte()? {
            width @ 0..=32 => {
                base = base.wrapping_add(input.signed()? as i32);
                let rest = input.0;
                input.take(packed_len(len, width))?;
                lanes.unpack(padded(rest, &mut None), (base, width), group);
            }
            first => {
                *group = [0; GROUP];
                for _ in 0..first.checked_sub(SPARSE).ok_or(Damage::Malformed)? {
                    let position = usize::from(input.byte()?);
                    *group[..len].get_mut(position).ok_or(Damage::Malformed)? = input.signed()? as i32;
                }
            }
        }
    }
    Ok(())
}
