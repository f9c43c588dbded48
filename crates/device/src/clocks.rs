//! Upper bounds on servers' clocks, by which a device dates commands. `docs/concepts/safety.md` has the argument.
//!
//! A round trip bounds a relay's clock. A command that has been dated by one clock bounds all that it names. So no
//! server's death or restart makes a device ask for anything.

use nordlicht_wire::{Anchor, Mono, drift};

use crate::{DeviceTime, Terms};

const RELAYS: usize = 2;
/// Controllers name the coordinators first. A majority of them answers any holder of a lease.
pub(crate) const TAUGHT: usize = 3;
pub(crate) const BOUNDS: usize = RELAYS + TAUGHT;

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

    /// By how much the clock can be past a reading that it has reached. Less than 0 disproves the bound.
    #[inline(always)]
    fn beyond(self, reading: Mono, now: DeviceTime) -> i64 {
        drift::at_most(now.0).wrapping_add(self.offset).wrapping_sub(reading.0).cast_signed()
    }

    /// What an anchor of a command that is at most `age_us` old says of its clock.
    #[inline(always)]
    fn taught_by(anchor: &Anchor, now: DeviceTime, age_us: u64) -> Self {
        let since_us = u64::from(anchor.slack_us) + drift::at_most(age_us);
        Self::new(anchor.clock, Mono(anchor.issued.0.wrapping_add(since_us)), now)
    }

    /// Keeps the tighter of two bounds on one clock.
    #[inline(always)]
    fn tighten(&mut self, new: Self) {
        let is_tighter = self.is_tighter_than(Self { clock: self.clock, ..new });
        self.offset = core::hint::select_unpredictable(is_tighter, self.offset, new.offset);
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

impl Dated {
    /// `age_by` gives the command's greatest age by the bound in a place. `None` if the command disproves a bound.
    #[inline(always)]
    fn by(age_by: impl Fn(usize) -> Option<i64>) -> Option<Self> {
        let (mut least_us, mut named) = (i64::MAX, 0);
        for place in 0..BOUNDS {
            if let Some(age_us) = age_by(place) {
                (least_us, named) = (least_us.min(age_us), named | 1 << place);
            }
        }
        let age_us = (least_us < i64::MAX).then_some(least_us.try_into().ok()?);
        Some(Self { age_us, relays: named % (1 << RELAYS) })
    }
}

#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(crate) struct Clocks {
    /// The relays', and then those that the last applied command taught.
    bounds: [Bound; BOUNDS],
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
        if self.bounds.iter().any(|known| known.clock == clock && known.beyond(reading, now) < 0) {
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
    pub fn date(&mut self, now: DeviceTime, terms: &Terms<'_>) -> Dated {
        self.date_unless_disproved(now, terms).unwrap_or_else(|| self.drop_disproved(now, terms))
    }

    /// The greatest age of a command by one bound, if it names that clock.
    #[inline(always)]
    fn age_by(&self, place: usize, now: DeviceTime, terms: &Terms<'_>) -> Option<i64> {
        let bound = self.bounds[place];
        terms.issued(place, bound.clock).map(|issued| bound.beyond(issued, now))
    }

    #[inline(always)]
    fn date_unless_disproved(&self, now: DeviceTime, terms: &Terms<'_>) -> Option<Dated> {
        Dated::by(|place| self.age_by(place, now, terms))
    }

    /// Whether the taught bounds are those of a command's first clocks, in the same order.
    #[inline(always)]
    pub fn is_lined_up(&self, terms: &Terms<'_>) -> bool {
        let pairs = self.bounds[RELAYS..].iter().zip(terms.all_taught());
        pairs.fold(0, |differ, (bound, anchor)| differ | bound.clock ^ anchor.clock) == 0
    }

    /// [`Self::date`] for a command that is [lined up](Self::is_lined_up). `None` if the command disproves a bound.
    #[inline(always)]
    pub fn date_lined_up(&self, now: DeviceTime, terms: &Terms<'_>) -> Option<Dated> {
        Dated::by(|place| match place.checked_sub(RELAYS) {
            Some(taught) => Some(self.bounds[place].beyond(terms.all_taught()[taught].issued, now)),
            None => self.age_by(place, now, terms),
        })
    }

    /// [`Self::learn`] for a command that is lined up.
    #[inline(always)]
    pub fn learn_lined_up(&mut self, now: DeviceTime, terms: &Terms<'_>, age_us: u64) {
        for (bound, anchor) in self.bounds[RELAYS..].iter_mut().zip(terms.all_taught()) {
            bound.tighten(Bound::taught_by(anchor, now, age_us));
        }
    }

    #[cold]
    fn drop_disproved(&mut self, now: DeviceTime, terms: &Terms<'_>) -> Dated {
        for place in 0..BOUNDS {
            if self.age_by(place, now, terms).is_some_and(i64::is_negative) {
                self.bounds[place] = Bound::default();
            }
        }
        self.date_unless_disproved(now, terms).expect("the others hold")
    }

    /// Learns the first clocks of a command that is at most `age_us` old.
    #[inline(always)]
    pub fn learn(&mut self, now: DeviceTime, terms: &Terms<'_>, age_us: u64) {
        let bound_of = move |anchor: &Anchor| Bound::taught_by(anchor, now, age_us);
        let taught = self.bounds.last_chunk_mut::<TAUGHT>().expect("they are the last");
        if (0..TAUGHT).any(|place| terms.taught(place).is_some_and(|it| it.clock != taught[place].clock)) {
            line_up(taught, (0..TAUGHT).filter_map(|place| terms.taught(place)).map(bound_of));
        }
        for (place, bound) in taught.iter_mut().enumerate() {
            let Some(new) = terms.taught(place).map(bound_of) else { break };
            bound.tighten(new);
        }
    }
}

/// Gives each place the clock of the `new` bound there, with the known bound if there is one.
#[cold]
fn line_up(taught: &mut [Bound; TAUGHT], new: impl Iterator<Item = Bound>) {
    let known = *taught;
    for (bound, new) in taught.iter_mut().zip(new) {
        *bound = known.into_iter().find(|known| known.clock == new.clock).unwrap_or(new);
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Command, CommandHead, MAX_DATAGRAM, SigningKey};

    use super::*;

    /// Dates a command of `issued_us` that names these clocks, all of which read the same, and learns from it.
    fn age_us(clocks: &mut Clocks, named: [u64; 4], issued_us: u64, now_us: u64) -> Option<u64> {
        let anchors = named.map(|clock| Anchor { clock, issued: Mono(issued_us), slack_us: 500 });
        let (key, mut buffer) = (SigningKey::from_bytes(&[1; 32]), [0; MAX_DATAGRAM]);
        let signed = Command::sign(&CommandHead::default(), &anchors, &[], &[], &key, &mut buffer);
        let (terms, now) = (Terms::of(Command::parse(signed).unwrap()), DeviceTime(now_us));
        clocks.date(now, &terms).age_us.inspect(|&age_us| clocks.learn(now, &terms, age_us))
    }

    #[test]
    fn the_places_of_a_commands_clocks_do_not_matter() {
        let mut taught = Clocks::default();
        taught.on_round_trip(1, (9, Mono(4000)), DeviceTime(0), DeviceTime(8000));
        assert!(age_us(&mut taught, [1, 2, 3, 9], 10_000, 20_000).is_some());
        let after = |second, third| {
            let mut clocks = taught.clone();
            [age_us(&mut clocks, second, 30_000, 40_000), age_us(&mut clocks, third, 50_000, 60_000)]
        };
        let usual = after([1, 2, 3, 9], [1, 6, 7, 8]);
        assert!(usual[0] > Some(14_000) && usual[1] > usual[0]);
        assert_eq!(after([3, 1, 2, 9], [6, 7, 8, 1]), usual);
        assert_eq!(after([9, 3, 1, 2], [1, 6, 7, 8]), usual);
        assert_eq!(after([9, 3, 2, 1], [1, 6, 7, 8])[1], None, "only the first three are learned");
        assert_eq!(age_us(&mut taught, [1, 2, 3, 9], 99_000, 40_000), None, "it disproves every bound");
        assert_eq!(age_us(&mut taught, [1, 2, 3, 9], 30_000, 40_000), None);
    }
}
