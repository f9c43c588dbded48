//! Seals and opens many short frames at once, each under its own key.
//!
//! A frame costs AEGIS-128L 144 rounds of AES, however short its body is. Processors with VAES do a round for two or four
//! keys in one instruction, which no library offers. Every other processor gets the `aegis` crate, as firmware does.
//! `journal/cipher-for-many-keys.md` has the figures.

#![forbid(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod vectors;

use std::borrow::Borrow;

#[cfg(target_arch = "x86_64")]
use archmage::{SimdToken, X64V3CryptoToken, X64V4xToken};
use nordlicht_wire::{HEADER, Key, TAG, open_body, seal_draft};

/// The longest body: one block of the cipher.
pub const MAX_BODY: usize = 32;

/// Seals each draft in place, under the key with its index.
#[inline]
pub fn seal_all<const N: usize>(drafts: &mut [[u8; N]], keys: &[Key]) {
    Cipher::fastest().seal_all(drafts, keys);
}

/// Opens each frame under the key with its index. Both may be references. A forged frame's body is `None`.
#[inline]
pub fn open_all<const N: usize, const B: usize>(
    frames: &[impl Borrow<[u8; N]>],
    keys: &[impl Borrow<Key>],
    bodies: &mut [Option<[u8; B]>],
) {
    Cipher::fastest().open_all(frames, keys, bodies);
}

/// Opens the frames `0..count` of `opening`. Its methods become part of the cipher's loop.
#[inline]
pub fn open_each<const N: usize, const B: usize>(count: usize, opening: &mut impl Opening<N, B>) {
    Cipher::fastest().open_each(count, opening);
}

/// Frames of `N` bytes with bodies of `B`, and what to do with those.
pub trait Opening<const N: usize, const B: usize> {
    /// It may be asked before [`Self::on_opened`] has had the seven frames before, so that must change no key.
    fn sealed(&self, index: usize) -> (&[u8; N], &Key);

    /// It gets every frame once, in order. A forged frame's body is `None`.
    fn on_opened(&mut self, index: usize, body: Option<&[u8; B]>);
}

struct Slices<'a, F, K, const B: usize> {
    frames: &'a [F],
    keys: &'a [K],
    bodies: &'a mut [Option<[u8; B]>],
}

impl<F: Borrow<[u8; N]>, K: Borrow<Key>, const N: usize, const B: usize> Opening<N, B>
    for Slices<'_, F, K, B>
{
    #[inline(always)]
    fn sealed(&self, index: usize) -> (&[u8; N], &Key) {
        (self.frames[index].borrow(), self.keys[index].borrow())
    }

    #[inline(always)]
    fn on_opened(&mut self, index: usize, body: Option<&[u8; B]>) {
        self.bodies[index] = body.copied();
    }
}

/// A way to run the cipher that this processor has. All give the same bytes.
#[derive(Clone, Copy, Debug)]
pub enum Cipher {
    #[cfg(target_arch = "x86_64")]
    FourKeys(X64V4xToken),
    #[cfg(target_arch = "x86_64")]
    TwoKeys(X64V3CryptoToken),
    OneKey,
}

impl Cipher {
    /// The fastest first.
    #[inline]
    pub fn available() -> impl Iterator<Item = Self> {
        #[cfg(target_arch = "x86_64")]
        let wide = [X64V4xToken::summon().map(Self::FourKeys), X64V3CryptoToken::summon().map(Self::TwoKeys)];
        #[cfg(not(target_arch = "x86_64"))]
        let wide = [None];
        wide.into_iter().flatten().chain([Self::OneKey])
    }

    #[inline]
    fn fastest() -> Self {
        Self::available().next().unwrap_or(Self::OneKey)
    }

    /// See [`seal_all`].
    pub fn seal_all<const N: usize>(self, drafts: &mut [[u8; N]], keys: &[Key]) {
        const { assert!(HEADER + TAG < N && N <= HEADER + MAX_BODY + TAG) };
        assert_eq!(drafts.len(), keys.len());
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::FourKeys(token) => vectors::four::seal_all(token, drafts, keys),
            #[cfg(target_arch = "x86_64")]
            Self::TwoKeys(token) => vectors::two::seal_all(token, drafts, keys),
            Self::OneKey => drafts.iter_mut().zip(keys).for_each(|(draft, key)| seal_draft(draft, key)),
        }
    }

    /// See [`open_all`].
    pub fn open_all<const N: usize, const B: usize>(
        self,
        frames: &[impl Borrow<[u8; N]>],
        keys: &[impl Borrow<Key>],
        bodies: &mut [Option<[u8; B]>],
    ) {
        assert!(frames.len() == keys.len() && frames.len() == bodies.len());
        self.open_each(frames.len(), &mut Slices { frames, keys, bodies });
    }

    /// See [`open_each`].
    #[inline]
    pub fn open_each<const N: usize, const B: usize>(self, count: usize, opening: &mut impl Opening<N, B>) {
        const { assert!(0 < B && B <= MAX_BODY && N == HEADER + B + TAG) };
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::FourKeys(token) => vectors::four::open_each(token, count, opening),
            #[cfg(target_arch = "x86_64")]
            Self::TwoKeys(token) => vectors::two::open_each(token, count, opening),
            Self::OneKey => {
                for index in 0..count {
                    let ((frame, key), mut body) = (opening.sealed(index), [0; B]);
                    let is_authentic = open_body(key, frame, &mut body).is_ok();
                    opening.on_opened(index, is_authentic.then_some(&body));
                }
            }
        }
    }
}
