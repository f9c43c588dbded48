//! Holds the frequency order that each device acts on against the true frequency of its own feeder.

use std::ops::{Range, RangeInclusive};

use nordlicht_wire::{FULL_ACTIVATION, Seat};
use rustc_hash::FxHashMap;

use super::Watched;
use crate::devices::{Act, WrongWay};
use crate::{MILLISECOND, Micros, Part};

/// One device, as of `since`.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub struct Acting {
    since: Micros,
    /// When its present stretch of acting the wrong way began, or [`RIGHT`].
    wrong_from: Micros,
    order: i16,
    zone: u16,
    settling_ms: u32,
    honest: bool,
    traced: bool,
}

const RIGHT: Micros = Micros::MAX;

#[derive(Clone)]
struct Zone {
    /// The orders that are not the wrong way, from when.
    bounds: Vec<(Micros, RangeInclusive<i16>)>,
    /// By order, from the lowest: the latest time throughout which `bounds` allow it.
    right: Vec<Range<Micros>>,
}

impl Zone {
    /// If so, the order was right from `since` until `now`.
    #[inline(always)]
    fn has_allowed(&self, order: i16, since: Micros, now: Micros) -> bool {
        self.right.get(rank(order)).is_some_and(|right| right.start <= since && now <= right.end)
    }
}

#[inline(always)]
fn rank(order: i16) -> usize {
    order.wrapping_add(FULL_ACTIVATION) as usize
}

pub struct WrongWays {
    pub devices: Vec<Acting>,
    zones: Vec<Zone>,
    /// By `settling_ms` and length: the first such stretch with its device, and how many there were.
    stretches: FxHashMap<(u32, Micros), (Micros, usize, u64)>,
    /// Each traced device as it was after each change.
    traces: Vec<(usize, Acting)>,
    /// Devices stop sampling then, so nothing later counts.
    pub end: Micros,
}

impl WrongWays {
    pub fn new(devices: &[Watched], zones: usize, is_traced: impl Fn(Seat) -> bool) -> Self {
        let acting = |&Watched { seat, zone, settling_ms, .. }: &Watched| Acting {
            since: 0,
            wrong_from: RIGHT,
            order: 0,
            zone,
            settling_ms,
            honest: true,
            traced: is_traced(seat),
        };
        let bounds = vec![(Micros::MIN, -FULL_ACTIVATION..=FULL_ACTIVATION)];
        let zone = Zone { bounds, right: vec![Micros::MIN..Micros::MAX; rank(FULL_ACTIVATION) + 1] };
        Self {
            devices: devices.iter().map(acting).collect(),
            zones: vec![zone; zones],
            stretches: FxHashMap::default(),
            traces: Vec::new(),
            end: Micros::MAX,
        }
    }

    pub fn zone(&self, device: usize) -> usize {
        self.devices[device].zone.into()
    }

    pub fn allow(&mut self, zone: usize, at: Micros, orders: RangeInclusive<i16>) {
        let Zone { bounds, right } = &mut self.zones[zone];
        let before = bounds[bounds.len() - 1].1.clone();
        if before == orders {
            return;
        }
        for (old, new) in [(*before.start(), *orders.start()), (*before.end(), *orders.end())] {
            for order in (old.min(new)..=old.max(new)).filter(|it| before.contains(it) != orders.contains(it))
            {
                let right = &mut right[rank(order)];
                *right = if orders.contains(&order) { at..Micros::MAX } else { right.start..at };
            }
        }
        bounds.push((at, orders));
    }

    #[inline(always)]
    pub fn acts(&mut self, device: usize, at: Micros, order: i16) {
        self.catch_up(device, at);
        self.devices[device].order = order.clamp(-FULL_ACTIVATION, FULL_ACTIVATION);
        self.trace(device);
    }

    /// [`Self::acts`] for each of a device's `orders` that differs from the one before it. They are in the order of their times,
    /// and lie between `least` and `most`.
    #[inline(always)]
    pub fn acts_all(
        &mut self,
        device: usize,
        [least, most]: [i16; 2],
        orders: impl DoubleEndedIterator<Item = (Micros, i16)> + Clone,
    ) {
        let (acting, mut newest_first) = (&mut self.devices[device], orders.clone().rev());
        let Some((mut changed, last)) = newest_first.next() else { return };
        let is_new = newest_first.any(|(at, order)| {
            changed = if order == last { at } else { changed };
            order != last
        });
        if !is_new && last == acting.order {
            return;
        }
        // In a drift, nearly all devices are right throughout. Bounds that allow two orders allow all between them.
        let (zone, since, changed) =
            (&self.zones[usize::from(acting.zone)], acting.since, changed.max(acting.since));
        if acting.wrong_from == RIGHT
            && !acting.traced
            && changed <= self.end
            && zone.has_allowed(least.min(acting.order), since, changed)
            && zone.has_allowed(most.max(acting.order), since, changed)
        {
            (acting.since, acting.order) = (changed, last);
        } else {
            self.act_on_each(device, orders);
        }
    }

    #[inline(never)]
    fn act_on_each(&mut self, device: usize, orders: impl Iterator<Item = (Micros, i16)>) {
        for (at, order) in orders {
            if order != self.devices[device].order {
                self.acts(device, at, order);
            }
        }
    }

    pub fn set_honest(&mut self, device: usize, at: Micros, honest: bool) {
        self.catch_up(device, at);
        self.devices[device].honest = honest;
        self.trace(device);
    }

    #[inline(always)]
    fn trace(&mut self, device: usize) {
        if self.devices[device].traced {
            self.traces.push((device, self.devices[device]));
        }
    }

    /// Goes through the time from the device's last change to `now`.
    #[inline(always)]
    fn catch_up(&mut self, device: usize, now: Micros) {
        let acting = &mut self.devices[device];
        let (now, zone) = (now.min(self.end).max(acting.since), &self.zones[usize::from(acting.zone)]);
        if acting.wrong_from == RIGHT && zone.has_allowed(acting.order, acting.since, now) {
            acting.since = now;
        } else {
            self.go_through(device, now);
        }
    }

    #[inline(never)]
    fn go_through(&mut self, device: usize, now: Micros) {
        let Acting { mut since, order, honest, zone, .. } = self.devices[device];
        let mut place = None;
        while since < now {
            let Zone { bounds, right } = &self.zones[usize::from(zone)];
            // A time in which the order was right is passed in one step, since a drift brings new bounds every millisecond.
            let (is_right, until) = if right[rank(order)].contains(&since) {
                (true, right[rank(order)].end)
            } else {
                let place = place.get_or_insert_with(|| bounds.partition_point(|bound| bound.0 <= since) - 1);
                *place += bounds[*place + 1..].iter().take_while(|next| next.0 <= since).count();
                (bounds[*place].1.contains(&order), bounds.get(*place + 1).map_or(now, |next| next.0))
            };
            let acting = &mut self.devices[device];
            if honest && !is_right {
                acting.wrong_from = acting.wrong_from.min(since);
            } else if acting.wrong_from != RIGHT {
                self.end_stretch(device, since);
            }
            since = until;
        }
        self.devices[device].since = now;
    }

    fn end_stretch(&mut self, device: usize, at: Micros) {
        let acting = &mut self.devices[device];
        let from = std::mem::replace(&mut acting.wrong_from, RIGHT);
        let key = (acting.settling_ms, (at - from + MILLISECOND - 1) / MILLISECOND * MILLISECOND);
        self.stretches.entry(key).or_insert((from, device, 0)).2 += 1;
    }

    fn stop(&mut self, device: usize, now: Micros) {
        self.catch_up(device, now);
        if self.devices[device].wrong_from != RIGHT {
            self.end_stretch(device, self.devices[device].since);
        }
    }

    pub fn finish(mut self, part: &mut Part, watched: &[Watched]) {
        (0..self.devices.len()).for_each(|device| self.stop(device, part.summary.ended_us));
        let act = |&(device, Acting { since, order, honest, settling_ms, .. }): &(usize, Acting)| {
            let Seat { feeder, index: seat } = watched[device].seat;
            Act { at_us: since, feeder, seat, response: order, honest, settling_ms }
        };
        part.acts = self.traces.iter().map(act).collect();
        let row = |((settling_ms, lasted_us), (from_us, device, times)): (_, (_, usize, _))| {
            let seat = watched[device].seat;
            WrongWay { settling_ms, lasted_us, times, from_us, feeder: seat.feeder, seat: seat.index }
        };
        part.wrong_ways = self.stretches.into_iter().map(row).collect();
        part.wrong_ways.sort_unstable_by_key(|row| (row.settling_ms, row.lasted_us));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Law;

    fn tell(watch: &mut WrongWays, acts: &[(Micros, i16)]) {
        let orders =
            acts.iter().fold([i16::MAX, i16::MIN], |[least, most], act| [least.min(act.1), most.max(act.1)]);
        watch.acts_all(0, orders, acts.iter().copied());
    }

    proptest! {
        #[test]
        fn orders_that_are_told_late_and_together_give_the_same_stretches(
            course in prop::collection::vec((-30..=30i32, prop::option::of(-120..=120i32), 0..6u8), 1..200)
        ) {
            let [at_once, late] = [true, false].map(|tells_at_once| {
                let watched = Watched { seat: Seat::default(), zone: 0, trip_us: 0, settling_ms: 0 };
                let (mut watch, mut mhz, mut untold) = (WrongWays::new(&[watched], 1, |_| false), 50_000, Vec::new());
                for (at, &(drift_mhz, error_mhz, pause)) in (0..).step_by(1000).zip(&course) {
                    mhz += drift_mhz;
                    watch.allow(0, at, Law::default().right_way(f64::from(mhz) / 1000.0));
                    let order = error_mhz.map(|error| Law::default().activation(f64::from(mhz + error) / 1000.0) as i16);
                    match order {
                        Some(order) if tells_at_once => watch.acts(0, at, order),
                        Some(order) => untold.push((at, order)),
                        None => {}
                    }
                    if pause == 0 {
                        tell(&mut watch, &std::mem::take(&mut untold));
                    }
                }
                tell(&mut watch, &untold);
                watch.stop(0, 1000 * course.len() as Micros);
                watch.stretches
            });
            prop_assert_eq!(at_once, late);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn finds_what_a_look_at_every_millisecond_does(
            course in prop::collection::vec(
                (prop::option::of(49_650..50_350), prop::option::weighted(0.2, -1000..=1000i16)),
                1..200,
            )
        ) {
            let mut watch = WrongWays::new(&[Watched { seat: Seat::default(), zone: 0, trip_us: 0, settling_ms: 0 }], 1, |_| false);
            let (mut allowed, mut order, mut wrong) = (-1000..=1000, 0, Vec::new());
            for (at, &(mhz, acted)) in (0..).step_by(1000).zip(&course) {
                if let Some(mhz) = mhz {
                    allowed = Law::default().right_way(f64::from(mhz) / 1000.0);
                    watch.allow(0, at, allowed.clone());
                }
                if let Some(acted) = acted {
                    order = acted;
                    watch.acts(0, at, order);
                }
                wrong.push(!allowed.contains(&order));
            }
            watch.stop(0, 1000 * course.len() as Micros);
            let expected = wrong.split(|wrong| !wrong).map(|run| 1000 * run.len() as Micros).filter(|&us| us > 0);
            let found = watch.stretches.iter().flat_map(|(key, row)| std::iter::repeat_n(key.1, row.2 as usize));
            let sorted = |mut lengths: Vec<Micros>| {
                lengths.sort_unstable();
                lengths
            };
            prop_assert_eq!(sorted(found.collect()), sorted(expected.collect()));
        }
    }
}
