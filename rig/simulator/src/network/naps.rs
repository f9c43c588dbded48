//! The devices whose next sample nobody can see before a bundle leaves their concentrator.
//!
//! They nap: no alarm wakes them. When the bundle is due, a sweep works out the samples that can be in it, each as of
//! its own time. Those devices lie side by side in memory, and share a feeder's sums and a concentrator.

use std::ops::Range;

use nordlicht_runtime::prefetch_all;

use crate::wheel::Tick;

const AWAKE: u16 = 0;
/// So many are looked at together, which the compiler does with vector instructions.
const LANES: usize = 32;

/// By home: the low bits of the earliest tick at which its next reading can reach its concentrator. After a stall of
/// 16 s they may mislead, and a nap then lasts up to as long again.
pub struct Naps(Vec<u16>);

#[inline(always)]
fn wait(nap: u16, now: Tick) -> i16 {
    // In this form the compiler works it out for eight at once.
    let is_awake = 0u16.wrapping_sub((nap == AWAKE).into());
    (nap.wrapping_sub(now as u16) & !is_awake | is_awake >> 1).cast_signed()
}

impl Naps {
    pub fn new(homes: usize) -> Self {
        Self(vec![AWAKE; homes])
    }

    /// False for the one tick in 33 s that can't be noted. Nothing changes then.
    #[inline(always)]
    pub fn begin(&mut self, home: u32, shows: Tick) -> bool {
        self.begin_all([(home, shows)].into_iter())
    }

    /// Says whether each could be begun.
    #[inline(always)]
    pub fn begin_all(&mut self, all: impl Iterator<Item = (u32, Tick)>) -> bool {
        let (naps, mut are_begun) = (&mut self.0[..], true);
        for (home, shows) in all {
            if shows as u16 == AWAKE {
                std::hint::cold_path();
                are_begun = false;
            } else {
                naps[home as usize] = shows as u16;
            }
        }
        are_begun
    }

    #[inline(always)]
    pub fn end(&mut self, home: u32) {
        self.0[home as usize] = AWAKE;
    }

    #[inline(always)]
    pub fn has(&self, home: u32) -> bool {
        self.0[home as usize] != AWAKE
    }

    /// The tick that [`Self::begin`] was given, if it is not after `now`.
    #[inline(always)]
    pub fn over(&self, home: u32, now: Tick) -> Option<Tick> {
        let wait = wait(self.0[home as usize], now);
        (wait <= 0).then(|| now.wrapping_add_signed(wait.into()))
    }

    /// Ends the naps that are [over](Self::over), and tells `ended` of each.
    #[inline(always)]
    pub fn end_all(&mut self, homes: &[u32], now: Tick, mut ended: impl FnMut(u32, Tick)) {
        let naps = &mut self.0[..];
        for &home in homes {
            let (nap, wait) =
                (naps[home as usize], naps[home as usize].wrapping_sub(now as u16).cast_signed());
            if nap != AWAKE && wait <= 0 {
                naps[home as usize] = AWAKE;
                ended(home, now.wrapping_add_signed(wait.into()));
            }
        }
    }

    /// Lists the `homes` whose naps are over.
    #[inline(never)]
    pub fn list_over(&self, homes: Range<u32>, now: Tick, over: &mut Vec<u32>) {
        let naps = &self.0[homes.start as usize..homes.end as usize];
        prefetch_all(naps);
        let mut list = |first: u32, naps: &[u16]| {
            let (mut found, mut count) = ([0; LANES], 0);
            for (home, &nap) in (first..).zip(naps) {
                found[count % LANES] = home;
                count += usize::from(wait(nap, now) <= 0);
            }
            over.extend_from_slice(&found[..count]);
        };
        let (chunks, rest) = naps.as_chunks::<LANES>();
        for (first, chunk) in homes.clone().step_by(LANES).zip(chunks) {
            if chunk.iter().fold(false, |any, &nap| any | (wait(nap, now) <= 0)) {
                list(first, chunk);
            }
        }
        list(homes.end - rest.len() as u32, rest);
    }

    /// When the first of their naps is over.
    #[inline(never)]
    pub fn first_over(&self, homes: Range<u32>, now: Tick) -> Option<Tick> {
        let naps = &self.0[homes.start as usize..homes.end as usize];
        let mut least = i16::MAX;
        for wait in naps.iter().map(|&nap| wait(nap, now)) {
            least = if wait < least { wait } else { least };
        }
        (least < i16::MAX).then(|| now.wrapping_add_signed(least.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sweep_finds_the_naps_that_are_over_and_the_end_of_the_next() {
        let (mut naps, now, mut over) = (Naps::new(100), 1 << 32, Vec::new());
        for (home, shows) in [(1, now - 1), (5, now - 3), (6, now + 9), (70, now + 4), (98, now - 1)] {
            assert!(naps.begin(home, shows));
        }
        assert!(!naps.begin(7, now) && !naps.has(7) && !naps.begin(6, now) && naps.has(6));
        naps.list_over(2..99, now, &mut over);
        assert_eq!(over, [5, 98]);
        assert_eq!(
            [2..99, 6..98, 10..60].map(|homes| naps.first_over(homes, now)),
            [Some(now - 3), Some(now + 4), None]
        );
        assert_eq!([5, 6, 8].map(|home| naps.over(home, now)), [Some(now - 3), None, None]);
    }
}
