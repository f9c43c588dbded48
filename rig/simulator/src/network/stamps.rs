//! Holds the commands that concentrators have fanned out, until each device is next visited.
//!
//! What a command does shows no sooner than its device's next sample, so it needs no visit of its own. But a late
//! simulator must still make the loop late. So the shard *stamps* each tick with the real time at which it got round to
//! that tick's commands. The device is given its command later, as of that stamp.

use std::ops::Range;

use nordlicht_runtime::prefetch_at;

use super::CommandId;
use crate::wheel::{TICK_US, Tick};

/// The stamps that are kept. A command that waits for longer than their 4 s gets a later one.
const TICKS: usize = 8192;
/// A link on which no copy of the command waits.
pub(super) const NO_COPY: u8 = u8::MAX;

/// The copies of one command on the links of one concentrator.
pub struct Delivery {
    id: CommandId,
    /// Such a command changes nothing for most devices, and counts in no lag.
    renews: bool,
    first_home: u32,
    /// No copy arrives before it.
    first: Tick,
    /// By link: the ticks from `first` until its copy arrives.
    ticks: Box<[u8]>,
    waiting: u32,
}

/// A delivery while its copies are put on their links.
pub struct Filling<'a> {
    pub(super) first: Tick,
    pub(super) ticks: &'a mut [u8],
}

impl Filling<'_> {
    /// False if the link has a copy already, or this one takes too long.
    #[inline(always)]
    pub fn put(&mut self, link: usize, arrives: Tick) -> bool {
        let ticks = arrives.saturating_sub(self.first);
        let fits = ticks < NO_COPY.into() && self.ticks[link] == NO_COPY;
        if fits {
            self.ticks[link] = ticks as u8;
        }
        fits
    }
}

impl Delivery {
    #[inline(always)]
    pub fn filling(&mut self) -> Filling<'_> {
        Filling { first: self.first, ticks: &mut self.ticks }
    }

    /// Takes the copy for `home`, and returns the tick of its arrival.
    fn take(&mut self, home: u32) -> Option<Tick> {
        let ticks =
            self.ticks.get_mut(home.wrapping_sub(self.first_home) as usize).filter(|it| **it != NO_COPY)?;
        self.waiting -= 1;
        Some(self.first + Tick::from(std::mem::replace(ticks, NO_COPY)))
    }
}

/// A copy that has been taken: its command's place among those that were asked for, and its stamp.
#[derive(Clone, Copy, Default)]
pub struct Stamped {
    pub place: usize,
    pub at_us: u64,
}

pub struct Stamps {
    /// By concentrator, oldest first.
    deliveries: Vec<Vec<Delivery>>,
    /// The last tick that has its stamp.
    stamped: Tick,
    /// These two go round, by tick: its stamp, and the arrivals in it that count in the lag.
    stamps_us: Box<[u64; TICKS]>,
    counted: Box<[u32; TICKS]>,
}

impl Stamps {
    pub fn new(now_us: u64, concentrators: usize) -> Self {
        Self {
            deliveries: (0..concentrators).map(|_| Vec::new()).collect(),
            stamped: now_us / TICK_US,
            stamps_us: Box::new([now_us; TICKS]),
            counted: Box::new([0; TICKS]),
        }
    }

    /// An empty delivery to `homes`. A copy for a tick that has its stamp already arrives in the next.
    pub fn begin(&self, id: CommandId, renews: bool, homes: Range<u32>, sent_us: u64) -> Delivery {
        let (first, ticks) = ((sent_us / TICK_US).max(self.stamped + 1), vec![NO_COPY; homes.len()].into());
        Delivery { id, renews, first_home: homes.start, first, ticks, waiting: 0 }
    }

    pub fn add(&mut self, concentrator: u16, mut delivery: Delivery) {
        delivery.waiting = delivery.ticks.iter().map(|&ticks| u32::from(ticks != NO_COPY)).sum();
        if !delivery.renews {
            for &ticks in delivery.ticks.iter().filter(|&&ticks| ticks != NO_COPY) {
                self.counted[(delivery.first as usize + usize::from(ticks)) % TICKS] += 1;
            }
        }
        let deliveries = &mut self.deliveries[usize::from(concentrator)];
        deliveries.push(delivery);
        deliveries.retain(|delivery| delivery.waiting > 0);
    }

    /// Stamps the ticks up to `last` with `now_us`. Tells `late` how late that is for how many commands.
    pub fn stamp(&mut self, last: Tick, now_us: u64, mut late: impl FnMut(u64, usize)) {
        while self.stamped < last {
            self.stamped += 1;
            let place = self.stamped as usize % TICKS;
            self.stamps_us[place] = now_us;
            if let count @ 1.. = std::mem::take(&mut self.counted[place]) {
                late(now_us - self.stamped * TICK_US, count as usize);
            }
        }
    }

    /// Starts to load what waits for some of a concentrator's `homes`, which are in order and mostly side by side.
    pub fn prefetch(&self, concentrator: u16, homes: &[u32]) {
        for delivery in self.deliveries[usize::from(concentrator)].iter().filter(|it| it.waiting > 0) {
            for home in homes.iter().step_by(16).chain(homes.last()) {
                prefetch_at(&delivery.ticks, (home - delivery.first_home) as usize);
            }
        }
    }

    /// The first place from `place` on, among a concentrator's commands, whose command waits for any device.
    #[inline(always)]
    pub fn next(&self, concentrator: u16, place: usize) -> Option<usize> {
        let deliveries = self.deliveries.get(usize::from(concentrator))?;
        (place..deliveries.len()).find(|&place| deliveries[place].waiting > 0)
    }

    /// The commands from a place on, oldest first.
    #[inline(always)]
    pub fn commands(&self, concentrator: u16, place: usize) -> impl Iterator<Item = CommandId> {
        self.deliveries[usize::from(concentrator)][place..].iter().map(|delivery| delivery.id)
    }

    /// For the commands in up to `N` of those `places`: takes a home's copies whose stamps are not after `until_us`. Lists them
    /// in `taken`, and returns their number. The home must be behind the concentrator.
    #[inline(always)]
    pub fn take<const N: usize>(
        &mut self,
        (concentrator, places): (u16, Range<usize>),
        (home, until_us): (u32, u64),
        taken: &mut [Stamped; N],
    ) -> usize {
        let mut count = 0;
        for (place, delivery) in self.deliveries[usize::from(concentrator)][places].iter_mut().enumerate() {
            let ticks = &mut delivery.ticks[home.wrapping_sub(delivery.first_home) as usize];
            let arrives = delivery.first + Tick::from(*ticks);
            let at_us = self.stamps_us[arrives as usize % TICKS];
            // That is a toss-up, so each copy is noted either way.
            let is_taken = (*ticks != NO_COPY) & (arrives <= self.stamped) & (at_us <= until_us);
            taken[count % N] = Stamped { place, at_us };
            *ticks = std::hint::select_unpredictable(is_taken, NO_COPY, *ticks);
            delivery.waiting -= u32::from(is_taken);
            count += usize::from(is_taken);
        }
        count
    }

    /// Takes all commands that wait for a home, oldest first, with the ticks of their arrival.
    pub fn take_all(&mut self, concentrator: u16, home: u32, mut each: impl FnMut(Tick, CommandId)) {
        for delivery in self.deliveries.get_mut(usize::from(concentrator)).into_iter().flatten() {
            delivery.take(home).into_iter().for_each(|arrives| each(arrives, delivery.id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Tick = 5 * TICKS as Tick - 10;

    fn us(ticks: Tick) -> u64 {
        (START + ticks) * TICK_US
    }

    /// Commands 7 and 8 for the homes 10 to 12. Only the first counts in the lag.
    fn two_commands() -> Stamps {
        let mut stamps = Stamps::new(us(0), 2);
        for (id, ticks) in [(7, [8, 20, 20]), (8, [9, 30, 90])] {
            let mut delivery = stamps.begin(id, id == 8, 10..13, us(1));
            assert!(!delivery.filling().put(0, START + 300), "it takes too long");
            assert!((0..3).all(|link| delivery.filling().put(link, START + ticks[link])));
            assert!(!delivery.filling().put(0, START + 9), "it has a copy");
            stamps.add(1, delivery);
        }
        stamps
    }

    fn take(stamps: &mut Stamps, home: u32, until_us: u64) -> Vec<(CommandId, u64)> {
        let (ids, mut taken) = (Vec::from_iter(stamps.commands(1, 0)), [Stamped::default(); 4]);
        let count = stamps.take((1, 0..ids.len()), (home, until_us), &mut taken);
        taken[..count].iter().map(|it| (ids[it.place], it.at_us)).collect()
    }

    #[test]
    fn a_command_comes_out_once_and_in_order_and_never_before_its_stamp() {
        let mut stamps = two_commands();
        assert_eq!(take(&mut stamps, 10, us(99)), [], "nothing has a stamp");
        (1..=20).for_each(|tick| stamps.stamp(START + tick, us(tick) + 70, |_, _| {}));
        assert_eq!(take(&mut stamps, 10, us(8) + 69), []);
        assert_eq!(take(&mut stamps, 10, us(99)), [(7, us(8) + 70), (8, us(9) + 70)]);
        assert_eq!(take(&mut stamps, 10, us(99)), []);
        assert_eq!(take(&mut stamps, 11, us(99)), [(7, us(20) + 70)]);
        let mut left = Vec::new();
        [11, 12]
            .into_iter()
            .for_each(|home| stamps.take_all(1, home, |tick, id| left.push((id, tick - START))));
        assert_eq!(left, [(8, 30), (7, 20), (8, 90)]);
        assert!(stamps.next(1, 0).is_none());
    }

    #[test]
    fn a_late_shard_applies_commands_late_and_shows_that_as_lag() {
        let (mut stamps, mut lag) = (two_commands(), Vec::new());
        stamps.stamp(START + 100, us(100), |late_us, count| lag.push((late_us / TICK_US, count)));
        assert_eq!(lag, [(92, 1), (80, 2)]);
        assert_eq!(take(&mut stamps, 10, us(100)), [(7, us(100)), (8, us(100))]);
        // A fan-out that is worked out late gets no stamp from before then.
        let mut delivery = stamps.begin(9, false, 10..13, us(40));
        assert!(delivery.filling().put(0, START + 50));
        stamps.add(1, delivery);
        assert_eq!(take(&mut stamps, 10, us(200)), []);
        stamps.stamp(START + 102, us(102), |_, _| {});
        assert_eq!(take(&mut stamps, 10, us(200)), [(9, us(102))]);
    }
}
