//! [`Lanes`] with AVX2, where a group is eight vectors. The compiler does well enough with the other methods.

use archmage::intrinsics::x86_64::*;
use archmage::{X64V3Token, arcane, rite};

use super::{Extent, GROUP, Group, Lanes, Plain, WIDEST_TO_PACK, WIDEST_TO_UNPACK, Work, packed_len};

/// For each choice among eight lanes: which value each lane takes, or -1.
static SOURCES: [[i32; 8]; 256] = {
    let (mut sources, mut at) = ([[-1; 8]; 256], 0usize);
    while at < 256 * 8 {
        let (chosen, lane) = (at / 8, at % 8);
        if chosen >> lane & 1 == 1 {
            sources[chosen][lane] = (chosen % (1 << lane)).count_ones() as i32;
        }
        at += 1;
    }
    sources
};

#[arcane]
pub fn perform<W: Work>(token: X64V3Token, work: W) -> W::Outcome {
    work.with(token)
}

impl Lanes for X64V3Token {
    #[inline(always)]
    fn extent(self, group: &Group, len: usize) -> Extent {
        extent(self, group, len)
    }

    #[inline(always)]
    fn pack(self, group: &Group, len: usize, (base, width): (i32, u8), out: &mut Vec<u8>) {
        match width {
            ..=WIDEST_TO_PACK => pack(self, group, len, (base, width), out),
            _ => Plain.pack(group, len, (base, width), out),
        }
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
        if lanes == 0 { [0; GROUP] } else { spread(self, values, lanes) }
    }

    /// Eight rows at a time. The last eight may overlap those before.
    #[inline(always)]
    fn turn(self, rows: &[Group], turned: &mut [Group], spare: &mut [Group]) {
        let Some(last) = rows.len().checked_sub(8) else { return Plain.turn(rows, turned, spare) };
        for first in (0..last).step_by(8).chain([last]) {
            turn_eight(self, &rows[first..][..8], rows.len(), &mut turned.as_flattened_mut()[first..]);
        }
    }
}

/// The lanes of the group's vector `at` this position that are among the first `len`.
#[rite]
fn among_first(_token: X64V3Token, len: usize, at: usize) -> __m256i {
    _mm256_cmpgt_epi32(
        _mm256_set1_epi32(len as i32 - 8 * at as i32),
        _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7),
    )
}

#[arcane]
fn extent(token: X64V3Token, group: &Group, len: usize) -> Extent {
    let (first, parts, last) = (_mm256_set1_epi32(group[0]), group.as_chunks::<8>().0, (len - 1) / 8);
    let (values, counts) = (_mm256_loadu_si256(&parts[last]), among_first(token, len, last));
    let zeros_in = |values| _mm256_cmpeq_epi32(values, _mm256_setzero_si256());
    let (mut least, mut zeros) =
        (_mm256_blendv_epi8(first, values, counts), _mm256_and_si256(zeros_in(values), counts));
    let mut most = least;
    for part in &parts[..last] {
        let values = _mm256_loadu_si256(part);
        (least, most) = (_mm256_min_epi32(least, values), _mm256_max_epi32(most, values));
        zeros = _mm256_add_epi32(zeros, zeros_in(values));
    }
    let mut lanes = [[0i32; 8]; 3];
    lanes.iter_mut().zip([least, most, zeros]).for_each(|(lanes, all)| _mm256_storeu_si256(lanes, all));
    let [least, most, zeros] = lanes.map(<[i32; 8]>::into_iter);
    Extent::new(
        least.fold(i32::MAX, i32::min),
        most.fold(i32::MIN, i32::max),
        (len as i32 + zeros.sum::<i32>()) as u32,
    )
}

/// Neighbours are joined until eight values fill whole bytes.
#[arcane]
fn pack(token: X64V3Token, group: &Group, len: usize, (base, width): (i32, u8), out: &mut Vec<u8>) {
    let bits = i64::from(width);
    let mut packed = [0; GROUP * WIDEST_TO_PACK as usize / 8];
    for (at, values) in group.as_chunks::<8>().0[..len.div_ceil(8)].iter().enumerate() {
        let counts = among_first(token, len, at);
        let ones =
            _mm256_and_si256(_mm256_sub_epi32(_mm256_loadu_si256(values), _mm256_set1_epi32(base)), counts);
        let upper = _mm256_sllv_epi64(_mm256_srli_epi64::<32>(ones), _mm256_set1_epi64x(bits));
        let twos = _mm256_or_si256(_mm256_and_si256(ones, _mm256_set1_epi64x(0xFFFF_FFFF)), upper);
        let upper = _mm256_sllv_epi64(_mm256_unpackhi_epi64(twos, twos), _mm256_set1_epi64x(2 * bits));
        let fours = _mm256_or_si256(twos, upper);
        let (low, high) = (_mm256_extract_epi64::<0>(fours) as u64, _mm256_extract_epi64::<2>(fours) as u64);
        let eight = u128::from(low) | u128::from(high) << (4 * width);
        packed[at * usize::from(width)..][..16].copy_from_slice(&eight.to_le_bytes());
    }
    // A copy of a fixed size needs no call.
    let end = out.len() + packed_len(len, width);
    out.extend_from_slice(&packed);
    out.truncate(end);
}

/// Each lane takes the four bytes in which its value lies. The upper four lanes have bytes of their own.
#[arcane]
fn unpack(_token: X64V3Token, packed: &[u8; GROUP * 4], (base, width): (i32, u8), group: &mut Group) {
    let (bits, upper_from) = (i32::from(width), usize::from(width / 2));
    let first_bits = _mm_mullo_epi16(_mm_setr_epi32(0, 1, 2, 3), _mm_set1_epi32(bits));
    let first_bits = _mm256_setr_m128i(first_bits, _mm_add_epi32(first_bits, _mm_set1_epi32(bits % 2 * 4)));
    let first_bytes = _mm256_mullo_epi32(_mm256_srli_epi32::<3>(first_bits), _mm256_set1_epi32(0x0101_0101));
    let bytes = _mm256_add_epi8(first_bytes, _mm256_set1_epi32(0x0302_0100));
    let (shifts, mask) =
        (_mm256_and_si256(first_bits, _mm256_set1_epi32(7)), _mm256_set1_epi32((1 << width) - 1));
    for (at, values) in group.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        let half = |from: usize| {
            let own: &[u8; 16] =
                packed[at * usize::from(width) + from..].first_chunk().expect("they are narrow");
            _mm_loadu_si128(own)
        };
        let above = _mm256_srlv_epi32(
            _mm256_shuffle_epi8(_mm256_setr_m128i(half(0), half(upper_from)), bytes),
            shifts,
        );
        _mm256_storeu_si256(values, _mm256_add_epi32(_mm256_and_si256(above, mask), _mm256_set1_epi32(base)));
    }
}

#[arcane]
fn spread(_token: X64V3Token, values: &Group, lanes: u64) -> Group {
    let (mut spread, mut taken) = ([0; GROUP], 0);
    for (part, chosen) in spread.as_chunks_mut::<8>().0.iter_mut().zip(lanes.to_le_bytes()) {
        let next: &[i32; 8] = values[taken..].first_chunk().expect("the earlier parts have 56 lanes");
        let sources = _mm256_loadu_si256(&SOURCES[usize::from(chosen)]);
        let moved = _mm256_permutevar8x32_epi32(_mm256_loadu_si256(next), sources);
        _mm256_storeu_si256(part, _mm256_andnot_si256(_mm256_srai_epi32::<31>(sources), moved));
        taken += chosen.count_ones() as usize;
    }
    spread
}

/// The values of one lane go together, and `stride` after those of the lane before.
#[arcane]
fn turn_eight(_token: X64V3Token, rows: &[Group], stride: usize, turned: &mut [i32]) {
    for first in (0..GROUP).step_by(4) {
        let half = |row: usize| _mm_loadu_si128(&rows[row].as_chunks::<4>().0[first / 4]);
        let pair = |row: usize| _mm256_setr_m128i(half(row), half(row + 4));
        let zip = |a, b| [_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b)];
        let ([a, b], [c, d]) = (zip(pair(0), pair(2)), zip(pair(1), pair(3)));
        for (lane, values) in (first..).zip([zip(a, c), zip(b, d)].as_flattened()) {
            let place: &mut [i32; 8] = turned[lane * stride..].first_chunk_mut().expect("it has eight rows");
            _mm256_storeu_si256(place, *values);
        }
    }
}
