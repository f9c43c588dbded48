//! A candidate column encoding: groups of 64 in Rice codes around their mean, with an escape for outliers.

use super::Damage;
use super::varint::{self, Input};

const GROUP: usize = 64;
const ESCAPE: u32 = 16;
const ZEROS: u8 = 0xFF;

pub fn write(values: &[i32], out: &mut Vec<u8>) {
    let mut base = 0i32;
    for group in values.chunks(GROUP) {
        if group.iter().all(|&value| value == 0) {
            out.push(ZEROS);
            continue;
        }
        // A median of five, since one outlier would move the mean.
        let mut sample = [0, 1, 2, 3, 4].map(|index| group[index * group.len() / 5]);
        sample.sort_unstable();
        let mut codes = [0u32; GROUP];
        for (code, value) in codes.iter_mut().zip(group) {
            let distance = value.wrapping_sub(sample[2]);
            *code = (distance << 1 ^ distance >> 31).cast_unsigned();
        }
        let bits: u32 = codes.iter().map(|code| u32::BITS - code.leading_zeros()).sum();
        let shift = (bits / group.len() as u32).min(31);
        out.push(shift as u8);
        varint::put_signed(out, sample[2].wrapping_sub(base).into());
        base = sample[2];
        let (mut buffer, mut at, mut pending, mut count) = ([0; GROUP * 7], 0, 0u64, 0);
        for &code in &codes[..group.len()] {
            let (unary, width) = if code >> shift < ESCAPE { (code >> shift, shift) } else { (ESCAPE, 32) };
            pending |= ((u64::from(code) & ((1 << width) - 1)) << 1 | 1) << unary << count;
            count += unary + 1 + width;
            buffer[at..at + 8].copy_from_slice(&pending.to_le_bytes());
            (at, pending, count) = (at + count as usize / 8, pending >> (count & !7), count & 7);
        }
        out.extend_from_slice(&buffer[..at + usize::from(count > 0)]);
    }
}

pub fn read(input: &mut Input, count: usize, values: &mut Vec<i32>) -> Result<(), Damage> {
    values.clear();
    values.resize(count, 0);
    let mut base = 0i32;
    for group in values.chunks_mut(GROUP) {
        let shift = match input.byte()? {
            ZEROS => continue,
            shift => u32::from(shift & 31),
        };
        base = base.wrapping_add(input.signed()? as i32);
        let mut at = 0;
        for value in group {
            let rest = input.0.get(at / 8..).ok_or(Damage::Malformed)?;
            let word = match rest.first_chunk() {
                Some(whole) => u64::from_le_bytes(*whole),
                None => rest.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte)),
            } >> (at % 8);
            let unary = word.trailing_zeros().min(ESCAPE);
            let (high, width) = if unary < ESCAPE { (unary << shift, shift) } else { (0, 32) };
            let code = high | (word >> (unary + 1) & ((1 << width) - 1)) as u32;
            *value = base.wrapping_add((code >> 1).cast_signed() ^ -(code & 1).cast_signed());
            at += (unary + 1 + width) as usize;
        }
        input.take(at.div_ceil(8))?;
    }
    Ok(())
}
