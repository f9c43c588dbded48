//! A column of integers as bytes: groups of 64, each packed to the width of its own range.

use bitpacking::{BitPacker, BitPacker1x};
use multiversion::multiversion;

use super::Damage;
use super::plane::seats_of;
use super::varint::{self, Input};

const GROUP: usize = 64;
const PACK: usize = BitPacker1x::BLOCK_LEN;
/// A group's first byte is a width in bits, or this plus a count of values that are not zero.
const SPARSE: u8 = 64;

#[multiversion(targets = "simd")]
pub fn write(values: &[i32], out: &mut Vec<u8>) {
    let mut base = 0;
    for group in values.chunks(GROUP) {
        let set = count_set(group);
        if set == 0 {
            out.push(SPARSE);
            continue;
        }
        let (min, width) = range(group);
        if sparse_len(set, width) < packed_len(group.len(), width) {
            write_sparse(group, set as u8, out);
        } else {
            out.push(width);
            varint::put_signed(out, min.wrapping_sub(base).into());
            base = min;
            write_packed(group, base, width, out);
        }
    }
}

/// About how many bytes [`write`] would make of the values.
pub fn estimate(values: &[i32]) -> usize {
    let len = |group: &[i32]| {
        let width = range(group).1;
        sparse_len(count_set(group), width).min(packed_len(group.len(), width))
    };
    values.chunks(GROUP).map(len).sum()
}

#[inline(always)]
fn count_set(group: &[i32]) -> u32 {
    group.iter().map(|&value| u32::from(value != 0)).sum()
}

/// The least value, and the bits that the others need above it.
#[inline(always)]
fn range(group: &[i32]) -> (i32, u8) {
    let (min, max) =
        group.iter().fold((i32::MAX, i32::MIN), |(min, max), &value| (min.min(value), max.max(value)));
    (min, (u32::BITS - max.abs_diff(min).leading_zeros()) as u8)
}

fn sparse_len(set: u32, width: u8) -> usize {
    set as usize * (1 + usize::from(width + 1).div_ceil(7))
}

fn packed_len(count: usize, width: u8) -> usize {
    (count * usize::from(width)).div_ceil(8)
}

#[inline(always)]
fn write_sparse(group: &[i32], set: u8, out: &mut Vec<u8>) {
    out.push(SPARSE + set);
    let positions =
        (0..).zip(group).fold(0, |bits, (at, &value): (u64, _)| bits | u64::from(value != 0) << at);
    for position in seats_of(0, positions) {
        out.push(position as u8);
        varint::put_signed(out, group[position as usize].into());
    }
}

#[inline(always)]
fn write_packed(group: &[i32], base: i32, width: u8, out: &mut Vec<u8>) {
    let mut above = [0; GROUP];
    for (above, value) in above.iter_mut().zip(group) {
        *above = value.wrapping_sub(base).cast_unsigned();
    }
    let mut packed = [0; GROUP * 4];
    for (index, pack) in above.chunks(PACK).enumerate() {
        BitPacker1x::new().compress(pack, &mut packed[packed_len(index * PACK, width)..], width);
    }
    // Values are packed from the lowest bit up, so a short group's padding is a suffix.
    out.extend_from_slice(&packed[..packed_len(group.len(), width)]);
}

/// Whether the next column has only zeroes.
pub fn is_zero(input: Input, count: usize) -> bool {
    input.0.get(..count.div_ceil(GROUP)).is_some_and(|groups| groups.iter().all(|first| *first == SPARSE))
}

/// Replaces `values` with the next column.
pub fn read(input: &mut Input, count: usize, values: &mut Vec<i32>) -> Result<(), Damage> {
    values.clear();
    values.resize(count, 0);
    let mut base = 0i32;
    for group in values.chunks_mut(GROUP) {
        match input.byte()? {
            width @ 0..=32 => {
                base = base.wrapping_add(input.signed()? as i32);
                let rest = input.0;
                input.take(packed_len(group.len(), width))?;
                read_packed(rest, base, width, group);
            }
            first => {
                for _ in 0..first.checked_sub(SPARSE).ok_or(Damage::Malformed)? {
                    let position = usize::from(input.byte()?);
                    *group.get_mut(position).ok_or(Damage::Malformed)? = input.signed()? as i32;
                }
            }
        }
    }
    Ok(())
}

/// Whatever follows a short group's bytes gives values that are not used.
fn read_packed(packed: &[u8], base: i32, width: u8, group: &mut [i32]) {
    let mut padded;
    let mut packed = packed;
    if packed.len() < packed_len(GROUP, width) {
        padded = [0; GROUP * 4];
        padded[..packed.len()].copy_from_slice(packed);
        packed = &padded;
    }
    let mut above = [0; GROUP];
    for (index, pack) in above.chunks_mut(PACK).enumerate() {
        BitPacker1x::new().decompress(&packed[packed_len(index * PACK, width)..], pack, width);
    }
    for (value, above) in group.iter_mut().zip(above) {
        *value = base.wrapping_add_unsigned(above);
    }
}
