//! Finds seats that two devices use, as when both were flashed with one id.
//!
//! Each would take the other's reading for its own, so their duplicates have to be looked up in the log. That costs
//! too much for a mere suspicion: in a flood of replays every seat has duplicates. Two authentic frames that differ,
//! for one slot, are proof.

use nordlicht_wire::{Reading, Window};

/// A digest of a seat's first frame in each of its two live windows: three bits of the window, and five of the
/// tag that are never all zero. One rival frame in 30 has the same, and the next window's then shows it.
#[derive(Clone, Copy, Default)]
pub struct LiveFrames([u8; 2]);

#[inline(always)]
fn digest(window: Window, frame: &[u8; Reading::LEN]) -> u8 {
    (window.0 as u8 >> 1) << 5 | (frame[Reading::LEN - 1] & 31).max(1)
}

impl LiveFrames {
    #[inline(always)]
    pub fn note(&mut self, window: Window, frame: &[u8; Reading::LEN]) {
        self.0[window.0 as usize % 2] = digest(window, frame);
    }

    /// Whether another frame was noted for this window.
    #[inline(always)]
    pub fn has_rival_of(self, window: Window, frame: &[u8; Reading::LEN]) -> bool {
        let (noted, other) = (self.0[window.0 as usize % 2], digest(window, frame));
        noted != 0 && noted >> 5 == other >> 5 && noted != other
    }
}
