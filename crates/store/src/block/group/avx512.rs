//! [`Lanes`] with AVX-512, where a group is four vectors.

use archmage::intrinsics::x86_64::*;
use archmage::{X64V4xToken, arcane, rite};

use super::{
    Extent, GROUP, Group, Lanes, Plain, WIDEST_TO_PACK, WIDEST_TO_UNPACK, Work, first_lanes, packed_len,
};

#[arcane]
pub fn perform<W: Work>(token: X64V4xToken, work: W) -> W::Outcome {
    work.with(token)
}

impl Lanes for X64V4xToken {
    #[inline(always)]
    fn extent(self, group: &Group, len: usize) -> Extent {
        extent(self, group, first_lanes(len))
    }

    #[inline(always)]
    fn set(self, group: &Group) -> u64 {
        set(self, group)
    }

    #[inline(always)]
    fn pack(self, group: &Group, len: usize, (base, width): (i32, u8), out: &mut Vec<u8>) {
        if width > WIDEST_TO_PACK {
            return Plain.pack(group, len, (base, width), out);
        }
        // Copies of a fixed size need no call.
        let (start, [first, second]) = (out.len(), pack(self, group, first_lanes(len), (base, width)));
        out.extend_from_slice(&first);
        out.truncate(start + packed_len(GROUP / 2, width));
        out.extend_from_slice(&second);
        out.truncate(start + packed_len(len, width));
    }

    #[inline(always)]
    fn unpack(self, packed: &[u8; GROUP * 4], (base, width): (i32, u8), group: &mut Group) {
        match width {
            ..=WIDEST_TO_UNPACK => unpack(self, packed, (base, width), group),
            _ => Plain.unpack(packed, (base, width), group),
        }
    }

    #[inline(always)]
    fn spread(self, values: &Group, lanes: u64) -> Group {
        spread(self, values, lanes)
    }

    /// Each deal moves the two lowest bits of every index to its top. After three, the lane is there.
    #[inline(always)]
    fn turn(self, rows: &[Group], turned: &mut [Group], spare: &mut [Group]) {
        deal(self, rows, turned);
        deal(self, turned, spare);
        deal(self, spare, turned);
    }

    #[inline(always)]
    fn select(self, lanes: u64, chosen: &Group, others: &Group) -> Group {
        select(self, lanes, chosen, others)
    }
}

/// One of a group's four vectors, and its part of a mask.
#[rite]
fn quarter(_token: X64V4xToken, group: &Group, lanes: u64, at: usize) -> (__m512i, u16) {
    (_mm512_loadu_si512(&group.as_chunks::<16>().0[at]), (lanes >> (16 * at)) as u16)
}

#[arcane]
fn extent(token: X64V4xToken, group: &Group, lanes: u64) -> Extent {
    let (mut least, mut most) = (_mm512_set1_epi32(i32::MAX), _mm512_set1_epi32(i32::MIN));
    for at in 0..4 {
        let (values, lanes) = quarter(token, group, lanes, at);
        least = _mm512_mask_min_epi32(least, lanes, least, values);
        most = _mm512_mask_max_epi32(most, lanes, most, values);
    }
    match (set(token, group) & lanes).count_ones() {
        0 => Extent::new(0, 0, 0),
        set => Extent::new(_mm512_reduce_min_epi32(least), _mm512_reduce_max_epi32(most), set),
    }
}

#[arcane]
fn set(token: X64V4xToken, group: &Group) -> u64 {
    let mut set = 0;
    for at in 0..4 {
        let (values, _) = quarter(token, group, 0, at);
        set |= u64::from(_mm512_test_epi32_mask(values, values)) << (16 * at);
    }
    set
}

/// Each half of the group, at the start of its bytes. Neighbours are joined until eight values fill whole bytes.
#[arcane]
fn pack(token: X64V4xToken, group: &Group, lanes: u64, (base, width): (i32, u8)) -> [[u8; 64]; 2] {
    const EVEN: [u16; 32] = {
        let (mut even, mut at) = ([0; 32], 0);
        while at < 32 {
            (even[at], at) = (2 * at as u16, at + 1);
        }
        even
    };
    let (bits, mut halves) = (i64::from(width), [[0; 64]; 2]);
    for (half, bytes) in halves.iter_mut().enumerate() {
        let above = |at: usize| {
            let (values, lanes) = quarter(token, group, lanes, 2 * half + at);
            _mm512_maskz_sub_epi32(lanes, values, _mm512_set1_epi32(base))
        };
        let ones = _mm512_permutex2var_epi16(above(0), _mm512_loadu_si512(&EVEN), above(1));
        let upper = _mm512_sllv_epi32(_mm512_srli_epi32::<16>(ones), _mm512_set1_epi32(bits as i32));
        let twos = _mm512_or_si512(_mm512_and_si512(ones, _mm512_set1_epi32(0xFFFF)), upper);
        let upper = _mm512_sllv_epi64(_mm512_srli_epi64::<32>(twos), _mm512_set1_epi64(2 * bits));
        let fours = _mm512_or_si512(_mm512_and_si512(twos, _mm512_set1_epi64(0xFFFF_FFFF)), upper);
        let upper = _mm512_unpackhi_epi64(fours, fours);
        let low = _mm512_or_si512(fours, _mm512_sllv_epi64(upper, _mm512_set1_epi64(4 * bits)));
        let eights = _mm512_mask_srlv_epi64(low, 0xAA, upper, _mm512_set1_epi64(64 - 4 * bits));
        _mm512_storeu_si512(
            bytes,
            _mm512_maskz_compress_epi8(((1 << width) - 1) * 0x0001_0001_0001_0001, eights),
        );
    }
    halves
}

/// Each lane takes the four bytes in which its value lies.
#[arcane]
fn unpack(_token: X64V4xToken, packed: &[u8; GROUP * 4], (base, width): (i32, u8), group: &mut Group) {
    let lanes = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    let first_bits = _mm512_mullo_epi16(lanes, _mm512_set1_epi32(width.into()));
    let first_bytes = _mm512_multishift_epi64_epi8(_mm512_set1_epi64(0x2323_2323_0303_0303), first_bits);
    let bytes = _mm512_add_epi8(first_bytes, _mm512_set1_epi32(0x0302_0100));
    let (shifts, mask) =
        (_mm512_and_si512(first_bits, _mm512_set1_epi32(7)), _mm512_set1_epi32((1 << width) - 1));
    for (at, values) in group.as_chunks_mut::<16>().0.iter_mut().enumerate() {
        let own: &[u8; 64] = packed[packed_len(16 * at, width)..].first_chunk().expect("they are narrow");
        let above = _mm512_srlv_epi32(_mm512_permutexvar_epi8(bytes, _mm512_loadu_si512(own)), shifts);
        _mm512_storeu_si512(values, _mm512_add_epi32(_mm512_and_si512(above, mask), _mm512_set1_epi32(base)));
    }
}

#[arcane]
fn spread(_token: X64V4xToken, values: &Group, lanes: u64) -> Group {
    let mut spread = [0; GROUP];
    for (at, part) in spread.as_chunks_mut::<16>().0.iter_mut().enumerate() {
        let taken = (lanes & ((1 << (16 * at)) - 1)).count_ones() as usize;
        let next: &[i32; 16] = values[taken..].first_chunk().expect("the earlier quarters have 48 lanes");
        _mm512_storeu_si512(
            part,
            _mm512_maskz_expand_epi32((lanes >> (16 * at)) as u16, _mm512_loadu_si512(next)),
        );
    }
    spread
}

#[arcane]
fn select(token: X64V4xToken, lanes: u64, chosen: &Group, others: &Group) -> Group {
    let mut selected = [0; GROUP];
    for (at, part) in selected.as_chunks_mut::<16>().0.iter_mut().enumerate() {
        let ((chosen, lanes), (others, _)) =
            (quarter(token, chosen, lanes, at), quarter(token, others, 0, at));
        _mm512_storeu_si512(part, _mm512_mask_blend_epi32(lanes, others, chosen));
    }
    selected
}

/// Deals the values onto four piles.
#[arcane]
fn deal(token: X64V4xToken, rows: &[Group], piles: &mut [Group]) {
    let piles = piles.as_flattened_mut().as_chunks_mut::<16>().0;
    let even = _mm512_setr_epi32(0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30);
    let odd = _mm512_add_epi32(even, _mm512_set1_epi32(1));
    let halve = |a, b| [_mm512_permutex2var_epi32(a, even, b), _mm512_permutex2var_epi32(a, odd, b)];
    for (at, row) in rows.iter().enumerate() {
        let part = |at| quarter(token, row, 0, at).0;
        let (first, second) = (halve(part(0), part(1)), halve(part(2), part(3)));
        let ([zero, two], [one, three]) = (halve(first[0], second[0]), halve(first[1], second[1]));
        for (pile, values) in [zero, one, two, three].into_iter().enumerate() {
            _mm512_storeu_si512(&mut piles[pile * rows.len() + at], values);
        }
    }
}
