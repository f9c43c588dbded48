//! Upper bounds on servers' clocks, by which a device dates commands. `docs/safety.md` has the argument.
//!
//! A round trip bounds a relay's clock. A command that has been dated by one clock bounds all that it names. So no
//! server's death or restart makes a device ask for anything.

use nordlicht_wire::{Command, Mono, drift};

use crate::DeviceTime;

const RELAYS: usize = 2;
/// Controllers name the coordinators first. A majority of them answers any holder of a lease.
const TAUGHT: usize = 3;

#[derive(Clone, Copy, Debug, Default)]
struct Bound {
    /// The server's boot number, or 0 for no bound.
    clock: u64,
    /// The clock is never past [`drift::at_most`] of the device's time plus this, modulo 2^64.
    offset: u64,
}

impl Bound {
    /// At `at`, the clock was not past `reading`.
    #[inline(always)]
    fn new(clock: u64, reading: Mono, at: DeviceTime) -> Self {
        Self { clock, offset: reading.0.wrapping_sub(drift::at_most(at.0)).wrapping_add(1) }
    }

    /// By how much the clock can be past a reading that it has reached. `None` disproves the bound.
    #[inline(always)]
    fn beyond(self, reading: Mono, now: DeviceTime) -> Option<u64> {
        drift::at_most(now.0).wrapping_add(self.offset).wrapping_sub(reading.0).cast_signed().try_into().ok()
    }

    /// The greatest age of a command that names this clock. One that disproves the bound drops it.
    #[inline(always)]
    fn date(&mut self, now: DeviceTime, command: &Command<'_>) -> Option<u64> {
        if self.clock == 0 {
            return None;
        }
        let age_us = self.beyond(command.anchor_of(self.clock)?.issued, now);
        if age_us.is_none() {
            *self = Self::default();
        }
        age_us
    }

    #[inline(always)]
    fn is_tighter_than(self, other: Self) -> bool {
        self.clock == other.clock && self.offset.wrapping_sub(other.offset).cast_signed() < 0
    }
}

/// What a command's anchors tell a device.
pub(crate) struct Dated {
    /// The greatest age that the command can have, if the device knows one of its clocks.
    pub age_us: Option<u64>,
    /// A bit for each of the device's relays whose clock it names.
    pub relays: u8,
}

#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(crate) struct Clocks {
    /// The relays', and then those that the last applied command taught.
    bounds: [Bound; RELAYS + TAUGHT],
}

impl Clocks {
    /// A relay read its clock between `asked` and `now`. Says whether the bound now rests on that round trip, and not
    /// on an earlier and tighter one.
    pub fn on_round_trip(
        &mut self,
        relay: usize,
        (clock, reading): (u64, Mono),
        asked: DeviceTime,
        now: DeviceTime,
    ) -> bool {
        if self.bounds.iter().any(|known| known.clock == clock && known.beyond(reading, now).is_none()) {
            // That clock has run too fast, and what was taught may rest on it.
            self.forget_taught();
            self.forget(relay);
        }
        let (known, new) = (self.bounds[relay], Bound::new(clock, reading, asked));
        if known.is_tighter_than(new) {
            return false;
        }
        self.bounds[relay] = new;
        true
    }

    pub fn forget_taught(&mut self) {
        self.bounds[RELAYS..].fill(Bound::default());
    }

    pub fn forget(&mut self, relay: usize) {
        self.bounds[relay] = Bound::default();
    }

    /// Takes a signed command, and drops the bounds that it disproves.
    #[inline(always)]
    pub fn date(&mut self, now: DeviceTime, command: &Command<'_>) -> Dated {
        let (mut least_us, mut relays) = (u64::MAX, 0);
        let (own, taught) = self.bounds.split_at_mut(RELAYS);
        for (relay, bound) in own.iter_mut().enumerate() {
            if let Some(age_us) = bound.date(now, command) {
                (least_us, relays) = (least_us.min(age_us), relays | 1 << relay);
            }
        }
        for bound in taught {
            least_us = bound.date(now, command).map_or(least_us, |age_us| least_us.min(age_us));
        }
        Dated { age_us: (least_us < u64::MAX).then_some(least_us), relays }
    }

    /// Learns the first clocks of a command that is at most `age_us` old.
    #[inline(always)]
    pub fn learn(&mut self, now: DeviceTime, command: &Command<'_>, age_us: u64) {
        let known = self.bounds;
        for (bound, anchor) in self.bounds[RELAYS..].iter_mut().zip(command.anchors()) {
            let since_us = u64::from(anchor.slack_us) + drift::at_most(age_us);
            let new = Bound::new(anchor.clock, Mono(anchor.issued.0.wrapping_add(since_us)), now);
            *bound = known[RELAYS..].iter().copied().find(|known| known.is_tighter_than(new)).unwrap_or(new);
        }
    }
}
