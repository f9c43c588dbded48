//! Sums a feeder's load without looking at the seats that have long been silent.
//!
//! They count for ten minutes. If each load visited them, the end of a flood would be an overload of its own.

use std::ops::Range;

use nordlicht_core::loads::join::{Joined, Part};
use nordlicht_wire::SeatId;

use super::sum::{Seats, Sum};

/// How often it looks for further dormant seats.
const SORT_EVERY_MS: u64 = 1000;
/// A new owner's devices arrive within this time. Until then it keeps no sum, which each of them would spoil.
const ARRIVING_MS: u64 = 3000;
/// It keeps a sum while more than one in so many seats are dormant. Picking out the others then costs less than it saves.
const WORTH_ONE_IN: usize = 4;
/// A seat that wakes has only so many summed again.
const GROUP: usize = u64::BITS as usize;

/// What some dormant seats add to a load.
#[derive(Clone, Copy, Default)]
struct Gone {
    unheard: u32,
    /// Those that the register counts as voters.
    voters: u32,
    unclaimed_w: [i64; 2],
    oversized_w: [i64; 2],
    part: Part,
}

impl Gone {
    fn add(&mut self, other: &Self) {
        self.unheard += other.unheard;
        self.voters += other.voters;
        self.unclaimed_w = [0, 1].map(|side| self.unclaimed_w[side] + other.unclaimed_w[side]);
        self.oversized_w = [0, 1].map(|side| self.oversized_w[side] + other.oversized_w[side]);
        self.part += other.part;
    }
}

/// What the dormant seats add up to, and the terms on which that holds.
struct Sorted {
    seats: usize,
    taken: Vec<Range<SeatId>>,
    most_w: u32,
    during_ms: Range<u64>,
    /// By group: a bit for each dormant seat, and their sum. That is `None` once one of them has woken.
    dormant: Vec<u64>,
    parts: Vec<Option<Gone>>,
    has_woken: bool,
    gone: Gone,
    /// All other seats, in order.
    awake: Vec<SeatId>,
}

#[derive(Default)]
pub struct Dormant {
    /// Only while many seats are dormant.
    sorted: Option<Box<Sorted>>,
    sorted_ms: u64,
    /// The time of the first sum.
    began_ms: Option<u64>,
}

impl Dormant {
    /// These seats' readings, reports or hellos have changed.
    #[inline(always)]
    pub fn wake(&mut self, seats: impl Iterator<Item = SeatId>) {
        let Some(sorted) = &mut self.sorted else { return };
        for (group, bit) in seats.map(|seat| (seat as usize / GROUP, 1 << (seat as usize % GROUP))) {
            if sorted.dormant.get(group).is_some_and(|bits| bits & bit != 0) {
                (sorted.parts[group], sorted.has_woken) = (None, true);
            }
        }
    }

    /// The same as [`Seats::sum_all`].
    pub fn sum(&mut self, seats: Seats) -> Sum {
        let (now_ms, count) = (seats.time.ms(), seats.latest.len());
        self.sorted.take_if(|it| {
            (it.seats, it.most_w, &it.taken[..]) != (count, seats.most_w, seats.taken)
                || !it.during_ms.contains(&now_ms)
        });
        let is_new = self.began_ms.get_or_insert(now_ms).abs_diff(now_ms) < ARRIVING_MS;
        let sorts = !is_new && self.sorted_ms.abs_diff(now_ms) >= SORT_EVERY_MS;
        self.sorted_ms = if sorts { now_ms } else { self.sorted_ms };
        let sum = match &mut self.sorted {
            Some(sorted) => sorted.sum(seats, sorts),
            None => seats.sum_all(),
        };
        if sorts {
            let are_many =
                || WORTH_ONE_IN * (0..count as SeatId).filter(|it| seats.steady_ms(*it) > 0).count() > count;
            if WORTH_ONE_IN * (count - sum.load.devices as usize) <= count {
                self.sorted = None;
            } else if self.sorted.is_none() && are_many() {
                self.sorted = Some(Box::new(Sorted::new(seats)));
            }
        }
        sum
    }

    #[cfg(test)]
    pub fn is_in_use(&self) -> bool {
        self.sorted.is_some()
    }
}

impl Sorted {
    fn new(seats: Seats) -> Self {
        let groups = seats.latest.len().div_ceil(GROUP);
        let mut sorted = Self {
            seats: seats.latest.len(),
            taken: seats.taken.to_vec(),
            most_w: seats.most_w,
            during_ms: seats.time.ms()..u64::MAX,
            dormant: vec![0; groups],
            parts: vec![None; groups],
            has_woken: false,
            gone: Gone::default(),
            awake: Vec::new(),
        };
        sorted.sort(seats, true);
        sorted
    }

    /// Sorts the groups in which a seat has woken, or `all` that have one that is awake.
    fn sort(&mut self, seats: Seats, all: bool) {
        (self.has_woken, self.gone) = Default::default();
        self.awake.clear();
        for (first, (bits, part)) in (0..).step_by(GROUP).zip(self.dormant.iter_mut().zip(&mut self.parts)) {
            if part.is_none() || all && *bits != u64::MAX {
                let (mut joined, mut unheard) = (Joined { voters: u64::BITS, ..Joined::default() }, 0);
                *bits = u64::MAX;
                for seat in first..(first + u64::BITS).min(self.seats as SeatId) {
                    match seats.steady_ms(seat) {
                        0 => *bits ^= 1 << (seat - first),
                        steady_ms => {
                            self.during_ms.end =
                                self.during_ms.end.min(seats.time.ms().saturating_add(steady_ms));
                            unheard += u32::from(seats.place_steady(seat, &mut joined));
                        }
                    }
                }
                let Joined { voters, unclaimed_w, oversized_w, gone, .. } = joined;
                *part =
                    Some(Gone { unheard, voters: u64::BITS - voters, unclaimed_w, oversized_w, part: gone });
            }
            part.iter().for_each(|part| self.gone.add(part));
            if *bits != u64::MAX {
                self.awake
                    .extend((0..u64::BITS).filter(|place| *bits >> place & 1 == 0).map(|it| first + it));
            }
        }
    }

    fn sum(&mut self, seats: Seats, sorts: bool) -> Sum {
        if sorts || self.has_woken {
            self.sort(seats, sorts);
        }
        let Sum { mut load, unheard } = seats.sum_some(&self.awake);
        let Joined { voters, unclaimed_w, oversized_w, gone, .. } = &mut load.joined;
        let mut all =
            Gone { unheard, voters: 0, unclaimed_w: *unclaimed_w, oversized_w: *oversized_w, part: *gone };
        all.add(&self.gone);
        (*voters, *gone) = (*voters - all.voters, all.part);
        (*unclaimed_w, *oversized_w) = (all.unclaimed_w, all.oversized_w);
        Sum { load, unheard: all.unheard }
    }
}
