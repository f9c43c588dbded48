//! What an ack repeats: all that is saved of a seat in five seconds.

use core::ops::Range;

use crate::Window;

/// The number of a run of 25 windows, counted from 1970.
///
/// Its bounds are fixed, so a gateway and a device can each keep its fingerprint as one running sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stretch(pub u64);

impl Stretch {
    pub const WINDOWS: u64 = 25;

    #[inline]
    pub const fn of(window: Window) -> Self {
        Self(window.0 / Self::WINDOWS)
    }

    #[inline]
    pub const fn windows(self) -> Range<Window> {
        let start = Window(self.0.saturating_mul(Self::WINDOWS));
        start..start.plus(Self::WINDOWS)
    }

    #[inline]
    pub fn each_window(self) -> impl Iterator<Item = Window> + Clone {
        (self.windows().start.0..self.windows().end.0).map(Window)
    }

    #[inline]
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    #[inline]
    pub const fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}

/// The readings of one seat and one stretch that are on two disks. The default covers none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// Which stretch: 1 for that of its ack's first window, 0 for the one before, and so on up to 15.
    pub place: u8,
    /// Bit `w` stands for all readings of the stretch's window `w`,
    pub windows: u32,
    /// but of the last such window only for those up to this slot.
    pub last_slot: u8,
    /// The wrapping sum of [`crate::Reading::print`] over the saved ones. If a window lacks one, only this shows it.
    pub fingerprint: u32,
}

impl Summary {
    /// Where [`Self::bits`] has the last slot, and the place.
    pub const SLOT_SHIFT: usize = Stretch::WINDOWS as usize;
    const PLACE_SHIFT: usize = Self::SLOT_SHIFT + 3;

    #[inline]
    pub const fn from_bits(bits: u32, fingerprint: u32) -> Self {
        Self {
            place: (bits >> Self::PLACE_SHIFT) as u8,
            windows: bits % (1 << Self::SLOT_SHIFT),
            last_slot: (bits >> Self::SLOT_SHIFT) as u8 % 8,
            fingerprint,
        }
    }

    /// All but the fingerprint, as it is sent.
    #[inline]
    pub const fn bits(&self) -> u32 {
        self.windows | (self.last_slot as u32) << Self::SLOT_SHIFT | (self.place as u32) << Self::PLACE_SHIFT
    }

    /// Makes it that of `stretch`, in an ack whose first window is `first`.
    #[inline]
    pub const fn placed(self, stretch: Stretch, first: Window) -> Self {
        let place = (stretch.0 + 1).wrapping_sub(Stretch::of(first).0);
        assert!(place < 16, "the stretch is too far from the ack's first window");
        Self { place: place as u8, ..self }
    }

    /// Its stretch, in an ack whose first window is `first`.
    #[inline]
    pub const fn stretch(&self, first: Window) -> Stretch {
        Stretch(Stretch::of(first).0 + self.place as u64).previous()
    }

    /// `window` is one of its stretch.
    #[inline]
    pub const fn covers(&self, window: Window, slot: u8) -> bool {
        let from_it = self.windows >> (window.0 % Stretch::WINDOWS);
        from_it & 1 != 0 && (from_it > 1 || slot <= self.last_slot)
    }
}
