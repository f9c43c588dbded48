//! Sums a feeder's load without looking at the seats that have long been silent.
//!
//! They count for ten minutes. If each load visited them, the end of a flood would be an overload of its own.

use std::ops::Range;

use nordlicht_core::ClusterTime;
use nordlicht_core::message::control::{Load, Silent};
use nordlicht_wire::SeatId;

use super::latest::{self, Latest};

/// How often it looks for further dormant seats.
const SORT_EVERY_MS: u64 = 1000;
/// A seat that wakes has only so many summed again.
const GROUP: usize = u64::BITS as usize;

/// What the dormant seats add up to, and the terms on which that holds.
struct Sum {
    taken: Vec<Range<SeatId>>,
    most_w: u32,
    during_ms: Range<u64>,
    /// By group: a bit for each dormant seat, and their sum. That is `None` once one of them has woken.
    dormant: Vec<u64>,
    parts: Vec<Option<Silent>>,
    has_woken: bool,
    silent: Silent,
    /// All other seats, in order.
    awake: Vec<SeatId>,
}

#[derive(Default)]
pub struct Dormant {
    /// Only while most seats are dormant.
    sum: Option<Box<Sum>>,
    sorted_ms: u64,
}

impl Dormant {
    /// These seats have changed.
    #[inline(always)]
    pub fn wake(&mut self, seats: impl Iterator<Item = SeatId>) {
        let Some(sum) = &mut self.sum else { return };
        for (group, bit) in seats.map(|seat| (seat as usize / GROUP, 1 << (seat as usize % GROUP))) {
            if sum.dormant.get(group).is_some_and(|bits| bits & bit != 0) {
                (sum.parts[group], sum.has_woken) = (None, true);
            }
        }
    }

    /// The same as [`latest::load`].
    pub fn load(
        &mut self,
        seats: &[Latest],
        time: ClusterTime,
        most_w: u32,
        taken: Vec<Range<SeatId>>,
    ) -> Load {
        self.sum.take_if(|it| {
            (it.most_w, &it.taken) != (most_w, &taken)
                || !it.during_ms.contains(&time.ms())
                || seats.len() > GROUP * it.dormant.len()
        });
        let sorts = self.sorted_ms.abs_diff(time.ms()) >= SORT_EVERY_MS;
        self.sorted_ms = if sorts { time.ms() } else { self.sorted_ms };
        let load = match &mut self.sum {
            Some(sum) => sum.load(seats, time, sorts),
            None => latest::load(seats, time, most_w, &taken),
        };
        if sorts {
            let is_dormant = |seat: &&Latest| is_dormant(seat, time);
            let are_most = || 2 * seats.iter().filter(is_dormant).count() > seats.len();
            if 2 * load.devices as usize >= seats.len() {
                self.sum = None;
            } else if self.sum.is_none() && are_most() {
                self.sum = Some(Box::new(Sum::new(seats, time, most_w, taken)));
            }
        }
        load
    }
}

fn is_dormant(seat: &Latest, time: ClusterTime) -> bool {
    latest::steady_ms(&[*seat], time) > 0
}

impl Sum {
    fn new(seats: &[Latest], time: ClusterTime, most_w: u32, taken: Vec<Range<SeatId>>) -> Self {
        let (groups, (has_woken, silent, awake)) = (seats.len().div_ceil(GROUP), Default::default());
        let (dormant, parts, during_ms) = (vec![0; groups], vec![None; groups], time.ms()..u64::MAX);
        let mut sum = Self { taken, most_w, during_ms, dormant, parts, has_woken, silent, awake };
        sum.sort(seats, time, true);
        sum
    }

    /// Sorts the groups in which a seat has woken, or `all` that have one that is awake.
    fn sort(&mut self, seats: &[Latest], time: ClusterTime, all: bool) {
        (self.has_woken, self.silent) = Default::default();
        self.awake.clear();
        let groups = (0..).step_by(GROUP).zip(seats.chunks(GROUP));
        for ((first, seats), (bits, part)) in groups.zip(self.dormant.iter_mut().zip(&mut self.parts)) {
            if part.is_none() || all && *bits != u64::MAX {
                let mut dormant = [Latest::default(); GROUP];
                *bits = u64::MAX;
                for (place, seat) in seats.iter().enumerate() {
                    if is_dormant(seat, time) { dormant[place] = *seat } else { *bits ^= 1 << place }
                }
                let place = |seat: SeatId| seat.saturating_sub(first);
                let taken = Vec::from_iter(self.taken.iter().map(|it| place(it.start)..place(it.end)));
                *part = Some(latest::load(&dormant, time, self.most_w, &taken).silent);
                self.during_ms.end = self.during_ms.end.min(time.ms() + latest::steady_ms(&dormant, time));
            }
            part.iter().for_each(|part| add(&mut self.silent, part));
            if *bits != u64::MAX {
                self.awake
                    .extend((0..u64::BITS).filter(|place| *bits >> place & 1 == 0).map(|it| first + it));
            }
        }
    }

    fn load(&mut self, seats: &[Latest], time: ClusterTime, sorts: bool) -> Load {
        if sorts || self.has_woken {
            self.sort(seats, time, sorts);
        }
        let mut awake = Vec::with_capacity(self.awake.len());
        awake.extend(self.awake.iter().filter_map(|seat| seats.get(*seat as usize)));
        let place = |seat| self.awake.partition_point(|it| *it < seat) as SeatId;
        let taken = Vec::from_iter(self.taken.iter().map(|it| place(it.start)..place(it.end)));
        let mut load = latest::load(&awake, time, self.most_w, &taken);
        add(&mut load.silent, &self.silent);
        load
    }
}

fn add(sum: &mut Silent, &Silent { devices, headroom, draw_w, feed_w, unsure, awaited, overdue }: &Silent) {
    sum.devices += devices;
    sum.headroom += headroom;
    sum.draw_w += draw_w;
    sum.feed_w += feed_w;
    sum.unsure += unsure;
    sum.awaited += awaited;
    sum.overdue += overdue;
}

#[cfg(test)]
mod tests {
    use nordlicht_store::Row;
    use nordlicht_wire::{Values, Window};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_load_is_that_of_all_seats_whichever_wake_expire_or_are_added() {
        let (rng, mut dormant) = (&mut SmallRng::seed_from_u64(1), Dormant::default());
        let (mut seats, taken, mut kept) = (Vec::new(), vec![0..70, 90..260], 0);
        for step in 0..4000 {
            seats.resize(180 + step / 40, Latest::default());
            let window = Window(9_000_000_000 + step as u64);
            let speakers = if step == 50 { 999 } else { u32::from(rng.random_ratio(1, 10)) };
            for _ in 0..speakers {
                let seat = rng.random_range(0..seats.len() as SeatId);
                let values = Values { power_w: rng.random_range(-999..999), ..Values::default() };
                seats[seat as usize] = Latest::from_log(&Row { window, seat, values, ..Row::default() });
                dormant.wake([seat].into_iter());
            }
            let time = ClusterTime(window.end_ms() * 1000);
            let expected = latest::load(&seats, time, 900, &taken);
            assert_eq!(dormant.load(&seats, time, 900, taken.clone()), expected, "{step}");
            kept += u32::from(dormant.sum.is_some());
        }
        assert!(kept > 3000, "{kept}");
    }
}
