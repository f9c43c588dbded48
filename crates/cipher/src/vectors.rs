//! AEGIS-128L on vectors that hold one block for each of several keys, for one block of message and no associated data.
//!
//! No branch and no address depends on a key or a body, and a tag is compared as a whole.

use std::borrow::Borrow;
use std::ops::Range;

use archmage::intrinsics::x86_64::*;
use archmage::{X64V3CryptoToken, X64V4xToken, arcane, rite};
use nordlicht_wire::{HEADER, Key, TAG};

use crate::{MAX_BODY, Opening};

const BLOCK: usize = 16;

/// The cipher's two constants: the Fibonacci numbers modulo 256.
const FIBONACCI: [u8; 2 * BLOCK] = {
    let (mut bytes, mut at) = ([0u8; 2 * BLOCK], 2);
    bytes[1] = 1;
    while at < bytes.len() {
        bytes[at] = bytes[at - 1].wrapping_add(bytes[at - 2]);
        at += 1;
    }
    bytes
};

/// The mask of a body starts so many bytes before the first zero as the body is long.
const MASKS: [u8; 2 * MAX_BODY] = {
    let mut bytes = [0; 2 * MAX_BODY];
    let mut at = 0;
    while at < MAX_BODY {
        (bytes[at], at) = (0xFF, at + 1);
    }
    bytes
};

#[inline(always)]
fn block(bytes: &[u8], at: usize) -> &[u8; BLOCK] {
    bytes[at..].first_chunk().expect("a tag follows the body")
}

#[inline(always)]
fn block_mut(bytes: &mut [u8], at: usize) -> &mut [u8; BLOCK] {
    bytes[at..].first_chunk_mut().expect("a tag follows the body")
}

/// Work that is done in pieces between the cipher's rounds, one piece for each key. The rounds leave most of a
/// processor's units idle, and it can't look past so many of them for other work.
trait Aside {
    fn do_piece(&mut self);
}

impl Aside for () {
    #[inline(always)]
    fn do_piece(&mut self) {}
}

/// The frames of the last group, while they are passed on.
struct Opened<'a, O, const N: usize, const B: usize, const KEYS: usize> {
    opening: &'a mut O,
    left: Range<usize>,
    bodies: [[u8; MAX_BODY]; KEYS],
    are_authentic: [bool; KEYS],
}

impl<O: Opening<N, B>, const N: usize, const B: usize, const KEYS: usize> Aside
    for Opened<'_, O, N, B, KEYS>
{
    #[inline(always)]
    fn do_piece(&mut self) {
        if let Some(index) = self.left.next() {
            let body = self.bodies[index % KEYS].first_chunk();
            self.opening.on_opened(index, body.filter(|_| self.are_authentic[index % KEYS]));
        }
    }
}

/// The cipher, in a module that has `Vector`, its number of `KEYS`, `join` and `split`.
macro_rules! cipher {
    ($Token:ident, $round:ident, $xor:ident, $and:ident) => {
        /// The block at `at` of each frame.
        #[rite]
        fn gather<const N: usize>(token: $Token, frames: &[impl Borrow<[u8; N]>; KEYS], at: usize) -> Vector {
            let mut blocks = [_mm_setzero_si128(); KEYS];
            for (loaded, frame) in blocks.iter_mut().zip(frames) {
                *loaded = _mm_loadu_si128(block(frame.borrow(), at));
            }
            join(token, blocks)
        }

        #[rite]
        fn repeat(token: $Token, bytes: &[u8], at: usize) -> Vector {
            join(token, [_mm_loadu_si128(block(bytes, at)); KEYS])
        }

        #[rite]
        fn update(_token: $Token, s: [Vector; 8], first: Vector, second: Vector) -> [Vector; 8] {
            [
                $round(s[7], $xor(s[0], first)),
                $round(s[0], s[1]),
                $round(s[1], s[2]),
                $round(s[2], s[3]),
                $round(s[3], $xor(s[4], second)),
                $round(s[4], s[5]),
                $round(s[5], s[6]),
                $round(s[6], s[7]),
            ]
        }

        /// The keys, the nonces, and the two blocks that begin with the bodies.
        #[rite]
        fn load<const N: usize>(
            token: $Token,
            frames: &[impl Borrow<[u8; N]>; KEYS],
            keys: &[impl Borrow<Key>; KEYS],
        ) -> [Vector; 4] {
            let mut blocks = [_mm_setzero_si128(); KEYS];
            for (loaded, key) in blocks.iter_mut().zip(keys) {
                *loaded = _mm_loadu_si128(&key.borrow().0);
            }
            let first = gather(token, frames, HEADER);
            let second = if N > HEADER + BLOCK + TAG { gather(token, frames, HEADER + BLOCK) } else { first };
            [join(token, blocks), gather(token, frames, 0), first, second]
        }

        /// Returns the two halves of the bodies, decrypted if it `OPENS` and else encrypted, and the right tags.
        #[rite]
        fn run<const N: usize, const OPENS: bool>(
            token: $Token,
            [key, nonce, first, second]: [Vector; 4],
            aside: &mut impl Aside,
        ) -> [Vector; 3] {
            // If the compiler unrolled these loops, it would move all rounds behind the work aside.
            let pieces = if OPENS { std::hint::black_box(KEYS / 2) } else { KEYS / 2 };
            let len = N - HEADER - TAG;
            let masks =
                [repeat(token, &MASKS, MAX_BODY - len), repeat(token, &MASKS, MAX_BODY - len + BLOCK)];
            let (c0, c1) = (repeat(token, &FIBONACCI, 0), repeat(token, &FIBONACCI, BLOCK));

            let both = $xor(key, nonce);
            let mut s = [both, c1, c0, c1, both, $xor(key, c0), $xor(key, c1), $xor(key, c0)];
            for _ in 0..pieces {
                for _ in 0..10 / (KEYS / 2) {
                    s = update(token, s, nonce, key);
                }
                aside.do_piece();
            }

            let given = [$and(first, masks[0]), $and(second, masks[1])];
            let other = [
                $xor(given[0], $and($xor($xor(s[6], s[1]), $and(s[2], s[3])), masks[0])),
                $xor(given[1], $and($xor($xor(s[2], s[5]), $and(s[6], s[7])), masks[1])),
            ];
            let plain = if OPENS { other } else { given };
            s = update(token, s, plain[0], plain[1]);

            let lengths = $xor(s[2], join(token, [_mm_set_epi64x(8 * len as i64, 0); KEYS]));
            for _ in 0..pieces {
                for _ in 0..6 / (KEYS / 2) {
                    s = update(token, s, lengths, lengths);
                }
                aside.do_piece();
            }
            s = update(token, s, lengths, lengths);
            let tag = $xor($xor($xor(s[0], s[1]), $xor(s[2], s[3])), $xor($xor(s[4], s[5]), s[6]));
            [other[0], other[1], tag]
        }

        #[arcane]
        fn seal_groups<const N: usize>(token: $Token, drafts: &mut [[[u8; N]; KEYS]], keys: &[[Key; KEYS]]) {
            for (drafts, keys) in drafts.iter_mut().zip(keys) {
                let [low, high, tags] = run::<N, false>(token, load(token, drafts, keys), &mut ());
                let (low, high, tags) = (split(token, low), split(token, high), split(token, tags));
                for (place, draft) in drafts.iter_mut().enumerate() {
                    // A short body's block reaches into the tag, which is written last.
                    _mm_storeu_si128(block_mut(draft, HEADER), low[place]);
                    if N > HEADER + BLOCK + TAG {
                        _mm_storeu_si128(block_mut(draft, HEADER + BLOCK), high[place]);
                    }
                    _mm_storeu_si128(block_mut(draft, N - TAG), tags[place]);
                }
            }
        }

        #[arcane]
        pub fn open_each<const N: usize, const B: usize>(
            token: $Token,
            count: usize,
            opening: &mut impl Opening<N, B>,
        ) {
            let (bodies, are_authentic) = ([[0; MAX_BODY]; KEYS], [false; KEYS]);
            let mut opened = Opened { opening, left: 0..0, bodies, are_authentic };
            for first in (0..count).step_by(KEYS) {
                let (frame, key) = opened.opening.sealed(first);
                let (mut frames, mut keys) = ([frame; KEYS], [key; KEYS]);
                for place in 1..KEYS {
                    (frames[place], keys[place]) = opened.opening.sealed((first + place).min(count - 1));
                }
                let (given, given_tags) = (load(token, &frames, &keys), gather::<N>(token, &frames, N - TAG));
                let [low, high, tags] = run::<N, true>(token, given, &mut opened);
                let (low, high) = (split(token, low), split(token, high));
                let differences = split(token, $xor(tags, given_tags));
                for place in 0..KEYS {
                    _mm_storeu_si128(block_mut(&mut opened.bodies[place], 0), low[place]);
                    if B > BLOCK {
                        _mm_storeu_si128(block_mut(&mut opened.bodies[place], BLOCK), high[place]);
                    }
                    opened.are_authentic[place] =
                        _mm_testz_si128(differences[place], differences[place]) != 0;
                }
                opened.left = first..count.min(first + KEYS);
            }
            while !opened.left.is_empty() {
                opened.do_piece();
            }
        }

        pub fn seal_all<const N: usize>(token: $Token, drafts: &mut [[u8; N]], keys: &[Key]) {
            let ((groups, rest), (keys, rest_keys)) = (drafts.as_chunks_mut(), keys.as_chunks());
            seal_groups(token, groups, keys);
            if !rest.is_empty() {
                let mut last = padded(rest);
                seal_groups(token, &mut last, &padded(rest_keys));
                rest.copy_from_slice(&last[0][..rest.len()]);
            }
        }
    };
}

/// One whole group, in which the last of `some` is repeated.
#[inline(always)]
fn padded<T: Copy, const KEYS: usize>(some: &[T]) -> [[T; KEYS]; 1] {
    [std::array::from_fn(|place| some[place.min(some.len() - 1)])]
}

pub mod four {
    use super::*;

    type Vector = __m512i;
    const KEYS: usize = 4;
    cipher!(X64V4xToken, _mm512_aesenc_epi128, _mm512_xor_si512, _mm512_and_si512);

    #[rite]
    fn join(_token: X64V4xToken, [a, b, c, d]: [__m128i; KEYS]) -> Vector {
        _mm512_inserti64x4::<1>(_mm512_castsi256_si512(_mm256_set_m128i(b, a)), _mm256_set_m128i(d, c))
    }

    #[rite]
    fn split(_token: X64V4xToken, all: Vector) -> [__m128i; KEYS] {
        let (first, second) = (_mm512_castsi512_si128(all), _mm512_extracti32x4_epi32::<1>(all));
        [first, second, _mm512_extracti32x4_epi32::<2>(all), _mm512_extracti32x4_epi32::<3>(all)]
    }
}

pub mod two {
    use super::*;

    type Vector = __m256i;
    const KEYS: usize = 2;
    cipher!(X64V3CryptoToken, _mm256_aesenc_epi128, _mm256_xor_si256, _mm256_and_si256);

    #[rite]
    fn join(_token: X64V3CryptoToken, [a, b]: [__m128i; KEYS]) -> Vector {
        _mm256_set_m128i(b, a)
    }

    #[rite]
    fn split(_token: X64V3CryptoToken, all: Vector) -> [__m128i; KEYS] {
        [_mm256_castsi256_si128(all), _mm256_extracti128_si256::<1>(all)]
    }
}
