//! Devices that take the commands of a [`Series`] side by side, in loops that a compiler makes into vector instructions.
//!
//! What the commands share is checked once, as a device enters. For each command, each device then checks the fence, works out
//! the age by its own bounds, and learns from that, with times that count from one instant and so fit 32 bits. A cohort only
//! ever accepts: whatever is in doubt is left to [`Orders::apply`].

use nordlicht_wire::{MAX_HOLD_MS, drift};

use super::{Orders, counted_part, end_of_hold};
use crate::clocks::{BOUNDS, RELAYS, TAUGHT};
use crate::series::NEAR;
use crate::{DeviceTime, Series};

/// A value for each device of a cohort, by its lane.
pub type Column<T> = [T; 32];

/// The age by a clock that a series doesn't name. It is never the least.
const UNNAMED: i32 = 16 * NEAR as i32;
/// Any time that counts, and any age that is accepted, has only these bits.
const SHORT: u32 = (1 << 21) - 1;
const _: () = assert!(1000 * MAX_HOLD_MS as u32 <= SHORT);
/// [`drift::over`] rises by one in so many microseconds.
const PERIOD_US: u64 = {
    let mut us = 1;
    while drift::over(us + 1) == 1 {
        us += 1;
    }
    us
};

#[inline(always)]
fn at_most(span_us: u32) -> i32 {
    drift::at_most(span_us.into()) as i32
}

/// Devices [enter](crate::Device::enter) it, [hear](Self::hear) each command in turn, and [leave](crate::Device::leave).
/// Times are microseconds on each device's own clock, since the `start` with which it entered.
#[repr(align(64))]
pub struct Cohort<'a> {
    pub(crate) series: &'a Series<'a>,
    /// The relays' clocks that the devices know and the series names, by the places of their bounds.
    relays: [u64; RELAYS],
    /// Until then only a command's fence and age can keep the device from following it. It is 0 once one has.
    open_us: Column<u32>,
    /// Where `start` lies in [`PERIOD_US`].
    phase_us: Column<u32>,
    /// The sequence of its fence, less that of the first command.
    seq: Column<i32>,
    /// By each of its bounds: the greatest age of the first command at `start`.
    ages_us: [Column<i32>; BOUNDS],
    /// As in its order, or 0 if it doesn't act.
    shares: [Column<u16>; 2],
    /// Of the last command that it applied: the place plus one, the time, and the age.
    last: [Column<i32>; 3],
}

impl<'a> Cohort<'a> {
    /// The time of a command that a device has not heard, or not applied.
    pub const NEVER: i32 = i32::MIN;

    #[inline(always)]
    pub fn new(series: &'a Series<'a>) -> Self {
        let (relays, open_us, phase_us, seq, ages_us, shares, last) = Default::default();
        Self { series, relays, open_us, phase_us, seq, ages_us, shares, last }
    }

    /// The devices hear the command in a place, each at its time. Those that don't apply it have that set to [`Self::NEVER`],
    /// and apply no later one. The others' [activations](crate::Order::activation) are returned. None of them overrules the
    /// command, or has cause to greet.
    #[inline(always)]
    pub fn hear(&mut self, place: usize, times_us: &mut Column<i32>) -> Column<i16> {
        let (first, terms) = (self.series.first(), self.series.at(place));
        let (mut later_us, mut slack_us) = ([0; BOUNDS], [0; TAUGHT]);
        for (bound, &clock) in self.relays.iter().chain(&self.series.taught).enumerate() {
            let issued = terms.issued(bound, clock).zip(first.issued(bound, clock));
            later_us[bound] = issued.map_or(0, |(issued, first)| issued.0.wrapping_sub(first.0) as i32);
        }
        for (taught, slack_us) in slack_us.iter_mut().enumerate() {
            *slack_us = terms.taught(taught).map_or(0, |anchor| anchor.slack_us as i32);
        }
        let (head, asked) = (&terms.command.head, terms.for_feeder(self.series.feeder).activations[0]);
        let (seq, accept_us) = ((head.fence.seq - first.command.head.fence.seq) as i32, head.accept_us);
        let (shares, mut activations) = (self.shares[usize::from(asked < 0)], [0; _]);

        for (lane, time_us) in times_us.iter_mut().enumerate() {
            let (at_us, phase_us) = (*time_us, self.phase_us[lane] & SHORT);
            let gained_us = at_most(phase_us + (at_us as u32 & SHORT)) - at_most(phase_us);
            let mut age_us = i32::MAX;
            for (ages_us, later_us) in self.ages_us.iter().zip(later_us) {
                age_us = age_us.min(ages_us[lane] - later_us);
            }
            age_us += gained_us;
            // An age below 0 disproves a bound.
            let applies = ((at_us as u32) < self.open_us[lane])
                & (seq > self.seq[lane])
                & ((age_us as u32) < accept_us);
            let if_applied = |new, old| core::hint::select_unpredictable(applies, new, old);

            let since_us = at_most(age_us as u32 & SHORT) + 1 - gained_us;
            for taught in 0..TAUGHT {
                let known_us = &mut self.ages_us[RELAYS + taught][lane];
                let new_us = later_us[RELAYS + taught] + slack_us[taught] + since_us;
                *known_us = if_applied(new_us.min(*known_us), *known_us);
            }
            for (last, new) in self.last.iter_mut().zip([place as i32 + 1, at_us, age_us]) {
                last[lane] = if_applied(new, last[lane]);
            }
            self.open_us[lane] *= u32::from(applies | (at_us == Self::NEVER));
            (*time_us, activations[lane]) =
                (if_applied(at_us, Self::NEVER), counted_part(asked, shares[lane]));
        }
        activations
    }
}

impl Orders {
    /// For how long from `start` on only its fence and its age can keep the device from following a command of the series.
    #[inline(always)]
    fn is_open_for_us(&self, start: DeviceTime, series: &Series<'_>) -> Option<u64> {
        let (first, head) = (series.first(), &series.first().command.head);
        let (order, latest_hold) = (self.in_force(start)?, start.plus_ms(MAX_HOLD_MS.into()));
        let is_steady = self.group == Some((head.region, series.feeder))
            && order.fence.epoch == head.fence.epoch
            && !order.is_overruled
            && order.acts == (head.classes & self.class.bit() != 0)
            && !self.must_take_switch(head)
            && start.0 >= self.fenced_since.0 + 2 * series.most_accept_us
            && !self.must_count
            && self.ticket.is_counted(first, latest_hold);
        is_steady.then_some(())?;
        let held_us = order.hold_until.0.checked_sub(start.0)?;
        Some(held_us.min(series.least_hold_us).min(self.ticket.until.0 - latest_hold.0))
    }

    /// `None` if the device stays outside. With `needs_relays`, it does so unless the series names both of its relays.
    #[inline(always)]
    pub fn enter(
        &self,
        cohort: &mut Cohort<'_>,
        lane: usize,
        start: DeviceTime,
        needs_relays: bool,
    ) -> Option<()> {
        let (series, first) = (cohort.series, cohort.series.first());
        let open_us = self.is_open_for_us(start, series)?;
        for bound in 0..BOUNDS {
            let (clock, age_us) = (self.clocks.clock(bound), self.clocks.age_by(bound, start, first));
            let fits = match (bound.checked_sub(RELAYS), age_us) {
                (Some(taught), _) => clock == series.taught[taught],
                (None, None) => !needs_relays,
                (None, Some(_)) => {
                    let known = &mut cohort.relays[bound];
                    *known = if *known == 0 { clock } else { *known };
                    *known == clock
                }
            };
            (fits && age_us.is_none_or(|us| us.unsigned_abs() < NEAR.into())).then_some(())?;
            cohort.ages_us[bound][lane] = age_us.map_or(UNNAMED, |us| us as i32);
        }
        let ahead = self.order.fence.seq.checked_sub(first.command.head.fence.seq);
        cohort.seq[lane] = ahead.map_or(-1, |ahead| ahead.min(NEAR.into()) as i32);
        (cohort.open_us[lane], cohort.phase_us[lane]) = (open_us as u32, (start.0 % PERIOD_US) as u32);
        for way in 0..2 {
            cohort.shares[way][lane] = self.order.shares[way] * u16::from(self.order.acts);
        }
        Some(())
    }

    /// Returns when the device applied its last command, if any.
    #[inline(always)]
    pub fn leave(&mut self, cohort: &Cohort<'_>, lane: usize, start: DeviceTime) -> Option<DeviceTime> {
        let (series, [place, at_us, age_us]) = (cohort.series, &cohort.last);
        let terms = series.at((place[lane] as usize).checked_sub(1)?);
        for bound in RELAYS..BOUNDS {
            let anchor = series.first().taught(bound - RELAYS).expect("a series teaches them all");
            self.clocks.set_age(bound, start, anchor.issued, cohort.ages_us[bound][lane].into());
        }
        let is_unnamed = |relay: usize| u8::from(cohort.ages_us[relay][lane] == UNNAMED);
        self.unnamed_relays = is_unnamed(0) | is_unnamed(1) << 1;
        let now = DeviceTime(start.0 + at_us[lane] as u64);
        let hold_until = end_of_hold(&terms.command.head, now, age_us[lane] as u64);
        self.put_in_force(
            now,
            (terms, series.feeder),
            hold_until.expect("it holds while it is accepted"),
            true,
        );
        Some(now)
    }
}
