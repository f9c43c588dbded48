//! Sums a feeder's load without looking at the seats that have long been silent.
//!
//! They count for ten minutes. If each load visited them, the end of a flood would be an overload of its own.

use std::ops::Range;

use nordlicht_core::ClusterTime;
use nordlicht_core::message::control::{Load, Silent};
use nordlicht_wire::SeatId;

use super::latest::{self, Latest};

/// Telling the two kinds of seat apart costs as much as a few loads.
const SORT_EVERY_MS: u64 = 1000;

/// What the dormant seats add up to, and the terms on which that holds.
struct Sum {
    silent: Silent,
    taken: Vec<Range<SeatId>>,
    most_w: u32,
    during_ms: Range<u64>,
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
    pub fn wake(&mut self, mut seats: impl Iterator<Item = SeatId>) {
        self.sum.take_if(|sum| seats.any(|seat| sum.awake.binary_search(&seat).is_err()));
    }

    /// The same as [`latest::load`].
    pub fn load(
        &mut self,
        seats: &[Latest],
        time: ClusterTime,
        most_w: u32,
        taken: Vec<Range<SeatId>>,
    ) -> Load {
        self.sum.take_if(|it| it.most_w != most_w || it.taken != taken || !it.during_ms.contains(&time.ms()));
        let (load, visited) = match &self.sum {
            Some(sum) => (sum.load(seats, time), sum.awake.len()),
            None => (latest::load(seats, time, most_w, &taken), seats.len()),
        };
        if 2 * (load.devices as usize) < visited && self.sorted_ms.abs_diff(time.ms()) >= SORT_EVERY_MS {
            (self.sum, self.sorted_ms) = (Sum::of(seats, time, most_w, taken).map(Box::new), time.ms());
        }
        load
    }
}

impl Sum {
    fn of(seats: &[Latest], time: ClusterTime, most_w: u32, taken: Vec<Range<SeatId>>) -> Option<Self> {
        let awake = (0..).zip(seats).filter(|(_, it)| latest::steady_ms(&[**it], time) == 0);
        let awake: Vec<SeatId> = awake.map(|(seat, _)| seat).collect();
        (2 * awake.len() < seats.len()).then(|| {
            let mut dormant = seats.to_vec();
            awake.iter().for_each(|seat| dormant[*seat as usize] = Latest::default());
            let during_ms = time.ms()..time.ms() + latest::steady_ms(&dormant, time);
            Self {
                silent: latest::load(&dormant, time, most_w, &taken).silent,
                taken,
                most_w,
                during_ms,
                awake,
            }
        })
    }

    fn load(&self, seats: &[Latest], time: ClusterTime) -> Load {
        let awake = Vec::from_iter(self.awake.iter().filter_map(|seat| seats.get(*seat as usize).copied()));
        let place = |seat| self.awake.partition_point(|it| *it < seat) as SeatId;
        let taken = Vec::from_iter(self.taken.iter().map(|it| place(it.start)..place(it.end)));
        let mut load = latest::load(&awake, time, self.most_w, &taken);
        let Silent { devices, headroom, draw_w, feed_w, unsure, awaited, overdue } = self.silent;
        let sum = &mut load.silent;
        (sum.devices, sum.draw_w, sum.feed_w) =
            (sum.devices + devices, sum.draw_w + draw_w, sum.feed_w + feed_w);
        (sum.unsure, sum.awaited, sum.overdue) =
            (sum.unsure + unsure, sum.awaited + awaited, sum.overdue + overdue);
        sum.headroom += headroom;
        load
    }
}
