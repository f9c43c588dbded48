//! Times every owed device's answer to each step of the true frequency.

use std::collections::BTreeMap;

use nordlicht_wire::{FeederId, RegionId};
use rustc_hash::FxHashMap;

use super::{Watch, Watched};
use crate::devices::{Answer, Response, Step, Trip};
use crate::{Law, MILLISECOND, Micros, Part, SECOND, law};

/// A step is watched until the region's next edge, and at least this long.
const LEAST_WATCH: Micros = 500 * MILLISECOND;
/// An edge is kept for this long after it has closed, for the answers that were given in time and are told later.
const TOLD_WITHIN: Micros = 3 * SECOND;
const FINE: Micros = 100;

/// An edge whose answers are still being timed.
struct Open {
    step: usize,
    /// How many edges came before it, in all regions.
    number: u32,
    /// Its bit in each device's `pending`.
    bit: u32,
    before: f64,
    after: f64,
    at: Micros,
    /// The latest time until the region's next edge has come.
    closes: Micros,
}

/// The devices of one region that are owed commands.
#[derive(Clone, Default)]
struct Owed {
    by_feeder: FxHashMap<FeederId, u64>,
    /// By the time of their trip down, in units of [`FINE`].
    by_trip: Vec<u64>,
}

/// What one edge's devices did.
#[derive(Default)]
struct Answers {
    owed: Owed,
    /// The devices, by feeder, answer, and time since the step in units of [`FINE`].
    given: FxHashMap<(FeederId, Answer, u32), u32>,
}

impl Answers {
    #[inline]
    fn give(&mut self, given: (FeederId, Answer, u32)) {
        *self.given.entry(given).or_default() += 1;
    }
}

pub struct Steps {
    rows: Vec<Step>,
    /// Indexed like `rows`.
    answers: Vec<Answers>,
    /// By region.
    open: Vec<Vec<Open>>,
    owed: Vec<Owed>,
    pub laws: Vec<Law>,
    meter_delay: Micros,
    edges: u32,
    /// No sample from then on can be an edge's first, or the first to arrive.
    timed_until: Micros,
}

impl Steps {
    pub fn new<'a>(
        regions: RegionId,
        devices: impl Iterator<Item = (&'a Watch, &'a Watched)>,
        meter_delay: Micros,
    ) -> Self {
        let mut steps = Self {
            rows: Vec::new(),
            answers: Vec::new(),
            open: (0..regions).map(|_| Vec::new()).collect(),
            owed: vec![Owed::default(); regions.into()],
            laws: vec![Law::default(); regions.into()],
            meter_delay,
            edges: 0,
            timed_until: Micros::MIN,
        };
        devices.for_each(|device| steps.count(device, 1));
        steps
    }

    /// Adds a device to the owed ones, or with -1 removes it.
    pub fn count(&mut self, (watch, device): (&Watch, &Watched), change: i64) {
        let Owed { by_feeder, by_trip } = &mut self.owed[usize::from(watch.region)];
        let trip = device.trip_us.div_ceil(FINE as u32) as usize;
        by_trip.resize(by_trip.len().max(trip + 1), 0);
        for count in [&mut by_trip[trip], by_feeder.entry(watch.feeder_id).or_default()] {
            *count = count.wrapping_add_signed(change);
        }
    }

    /// It touches no device, since the edge's first samples are waiting. See [`Self::catch_up`].
    pub fn open(&mut self, at: Micros, region: RegionId, before_hz: f64, after_hz: f64) {
        let step = self.rows.len();
        self.rows.push(Step { step: step as u32, region, at_us: at, before_hz, after_hz, ..Step::default() });
        self.answers.push(Answers::default());
        let law = self.laws[usize::from(region)];
        if !law.is_edge(before_hz, after_hz) {
            return;
        }
        let open = &mut self.open[usize::from(region)];
        if let Some(previous) = open.last_mut() {
            previous.closes = at.max(previous.at + LEAST_WATCH) + self.meter_delay;
        }
        if open.len() == u32::BITS as usize {
            open.remove(0);
        }
        let bit = 1 << open.iter().fold(0u32, |used, edge| used | edge.bit).trailing_ones();
        let (before, after) = (law.activation(before_hz), law.activation(after_hz));
        open.push(Open { step, number: self.edges, bit, before, after, at, closes: Micros::MAX });
        self.answers[step].owed = self.owed[usize::from(region)].clone();
        (self.edges, self.timed_until) = (self.edges + 1, Micros::MAX);
    }

    /// Tells a device of the edges that it has not seen. Call it before whether it is owed changes.
    #[inline]
    pub fn catch_up(&self, watch: &mut Watch) {
        for edge in self.open[usize::from(watch.region)].iter().filter(|edge| edge.number >= watch.edges_seen)
        {
            watch.pending = if watch.timed() { watch.pending | edge.bit } else { watch.pending & !edge.bit };
        }
        watch.edges_seen = self.edges;
    }

    pub fn tick(&mut self, now: Micros) {
        self.timed_until = Micros::MIN;
        for (open, _) in self.open.iter_mut().zip(&self.owed).filter(|(_, owed)| !owed.by_feeder.is_empty()) {
            open.retain(|edge| now - TOLD_WITHIN < edge.closes);
            let watched = open.iter().filter(|edge| now < edge.closes);
            let arrivals = watched.map(|edge| self.rows[edge.step].first_arrival_us.unwrap_or(Micros::MAX));
            self.timed_until = arrivals.fold(self.timed_until, Micros::max);
        }
    }

    /// If not, [`Self::sampled`] has no use for any sample from then on.
    #[inline(always)]
    pub fn times_samples_from(&self, scheduled: Micros) -> bool {
        scheduled < self.timed_until
    }

    pub fn sampled(&mut self, region: RegionId, scheduled: Micros, arrives: Option<Micros>) {
        if !self.times_samples_from(scheduled) {
            return;
        }
        let earliest = |known: Option<Micros>, new: Micros| Some(known.map_or(new, |known| known.min(new)));
        for edge in self.open[usize::from(region)]
            .iter()
            .filter(|edge| (edge.at + self.meter_delay..edge.closes).contains(&scheduled))
        {
            let row = &mut self.rows[edge.step];
            row.first_sample_us = earliest(row.first_sample_us, scheduled);
            if let Some(arrives) = arrives {
                row.first_arrival_us = earliest(row.first_arrival_us, arrives);
            }
        }
    }

    /// Whether the device may have an edge to answer.
    #[inline(always)]
    pub fn may_owe(&self, watch: &Watch) -> bool {
        watch.pending != 0 || watch.edges_seen != self.edges
    }

    pub fn applied(&mut self, watch: &mut Watch, now: Micros, activation: i16) {
        if self.may_owe(watch) {
            self.answer(watch, now, Answer::Applied, |edge| {
                law::makes_half(edge.before, edge.after, activation)
            });
        }
    }

    pub fn excuse(&mut self, watch: &mut Watch, now: Micros) {
        self.answer(watch, now, Answer::Excused, |_| true);
    }

    fn answer(&mut self, watch: &mut Watch, now: Micros, answer: Answer, answers: impl Fn(&Open) -> bool) {
        self.catch_up(watch);
        let mut pending = 0;
        let open = self.open[usize::from(watch.region)].iter();
        for edge in open.filter(|edge| watch.pending & edge.bit != 0 && now < edge.closes) {
            if now >= edge.at && answers(edge) {
                let after = ((now - edge.at) as u64).div_ceil(FINE as u64) as u32;
                self.answers[edge.step].give((watch.feeder_id, answer, after));
            } else if answer == Answer::Excused {
                self.answers[edge.step].give((watch.feeder_id, answer, 0));
            } else {
                pending |= edge.bit;
            }
        }
        watch.pending = pending;
    }

    pub fn finish(self, part: &mut Part) {
        for (step, Answers { owed: Owed { by_feeder: mut owed, by_trip: trips }, given }) in
            (0..).zip(self.answers)
        {
            let mut rows: BTreeMap<_, u64> = BTreeMap::new();
            let mut add = |feeder, answer, after: Micros, devices| {
                let coarse = (after + MILLISECOND - 1) / MILLISECOND * MILLISECOND;
                *rows.entry((None, answer, after)).or_default() += devices;
                *rows.entry((Some(feeder), answer, coarse)).or_default() += devices;
            };
            for ((feeder, answer, after), devices) in given {
                add(feeder, answer, Micros::from(after) * FINE, devices.into());
                owed.entry(feeder).and_modify(|owed| *owed -= u64::from(devices));
            }
            for (feeder, missed) in owed.into_iter().filter(|(_, missed)| *missed > 0) {
                add(feeder, Answer::Missed, 0, missed);
            }
            let response =
                |((feeder, answer, after_us), devices)| Response { step, feeder, answer, after_us, devices };
            part.responses.extend(rows.into_iter().map(response));
            let used = (0..).zip(trips).filter(|(_, devices)| *devices > 0);
            part.trips.extend(used.map(|(trip, devices)| Trip { step, trip_us: trip * FINE, devices }));
        }
        part.steps = self.rows;
    }
}
