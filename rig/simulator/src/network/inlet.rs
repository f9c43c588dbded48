//! The way up that neighbours share: through one concentrator to one gateway. It is looked up once for all of them.

use std::hint::cold_path;

use arrayvec::ArrayVec;
use nordlicht_core::Mono;
use nordlicht_record::Taken;
use nordlicht_wire::Key;

use super::bundling::leaves_us;
use super::inflow::{Lane, Sent};
use super::repeats::Repeat;
use super::{Arrival, Directory, Frame, Letters, Line, Naps, Network, Trips};
use crate::home::ROUND;
use crate::wheel::{TICK_US, Tick, Wheel, tick_after};

/// The frame is lost.
const NEVER: Tick = Tick::MAX;

#[derive(Clone, Copy)]
pub struct Way {
    concentrator: u16,
    gateway: u16,
}

impl Way {
    /// Whether the line's readings go this way, unless it has a fault.
    #[inline(always)]
    pub fn is_of(self, line: &Line) -> bool {
        line.concentrator == self.concentrator && line.has_gateway(self.gateway) && line.is_heard()
    }
}

/// It does what [`Network::send_reading`] and [`Network::nap`] would, for the lines of its way whose faults don't bar naps.
#[must_use = "it must be closed"]
pub struct Inlet<'a> {
    pub way: Way,
    lines: &'a mut [Line],
    letters: &'a Letters,
    naps: &'a mut Naps,
    trips: &'a mut Trips,
    lane: &'a mut Lane,
    directory: &'a mut Directory,
    repeats: &'a mut Wheel<Repeat>,
    /// When bundles last left, and the earliest end of the naps that it has begun.
    swept: Tick,
    shows: Tick,
    sweep_us: &'a mut u64,
}

impl Network {
    /// That of a home's readings, if they flow into its concentrator undisturbed.
    #[inline(always)]
    pub fn inlet(&mut self, home: u32) -> Option<Inlet<'_>> {
        let Self { lines, letters, naps, trips, exchange, up, .. } = self;
        let way =
            Way { concentrator: lines[home as usize].concentrator, gateway: lines[home as usize].gateway()? };
        let index = usize::from(way.concentrator);
        let concentrator = exchange.concentrators.get_mut(index).filter(|it| it.takes_inflow())?;
        let (swept, directory) = (concentrator.inflow.swept, &mut concentrator.directory);
        let (lane, sweep_us) = (concentrator.inflow.lane(way.gateway), &mut exchange.sweep_us[index]);
        let repeats = &mut up.repeats;
        Some(Inlet {
            way,
            lines,
            letters,
            naps,
            trips,
            lane,
            directory,
            repeats,
            swept,
            shows: Tick::MAX,
            sweep_us,
        })
    }
}

impl Inlet<'_> {
    #[inline(always)]
    pub fn lines(&self) -> &[Line] {
        self.lines
    }

    #[inline(always)]
    pub fn fetch_letters(&self, homes: &[u32]) {
        homes.iter().for_each(|&home| self.letters.prefetch(&self.lines[home as usize].mailbox));
    }

    /// Sends readings that their devices hold from now on, and notes in each sample when it will have crossed. Its two loops
    /// each do one of `meanwhile` for a reading.
    #[inline(always)]
    pub fn send(
        &mut self,
        taken: &mut [Taken],
        keys: &[Key; ROUND],
        meanwhile: (impl FnMut(), impl FnMut()),
    ) {
        let (mut ticks, mut others) = ([NEVER; ROUND], Others::new());
        cross_all(self.lines, self.trips, taken, &mut ticks, &mut others, meanwhile.0);
        push_all(self.lane, self.directory, taken, keys, &ticks, meanwhile.1);
        for (place, tick, is_repeat) in others {
            let Taken { device, reading, .. } = &taken[place];
            if is_repeat {
                let way = Frame::through(*device, &self.lines[*device as usize], self.way.gateway);
                self.repeats.push(tick, Repeat::new(tick, &way, Sent::Reading(reading, &keys[place])));
            } else {
                push_all(self.lane, self.directory, &taken[place..=place], &keys[place..], &[tick], || {});
            }
        }
    }

    /// Lets devices nap through their samples at these times. Says whether all could: see [`Naps::begin`].
    #[inline(never)]
    pub fn nap(&mut self, next: &[(u32, u64)]) -> bool {
        let (lines, trips, mut first) = (&*self.lines, &*self.trips, self.shows);
        let shows = |&(home, due_us): &(u32, u64)| {
            let shows = tick_after(due_us) + trips.least(lines[home as usize].link);
            first = first.min(shows);
            (home, shows)
        };
        let all_nap = self.naps.begin_all(next.iter().map(shows));
        self.shows = first;
        all_nap
    }

    /// Has the concentrator swept when that is due.
    #[inline(always)]
    pub fn close(self) {
        let shows = (self.shows < Tick::MAX).then(|| self.shows.max(self.swept));
        *self.sweep_us =
            self.lane.first().into_iter().chain(shows).map(leaves_us).fold(*self.sweep_us, u64::min);
    }
}

/// Repeats and second copies: each one's place, its arrival, and whether it is a repeat.
type Others = ArrayVec<(usize, Tick, bool), { 2 * ROUND }>;

/// Draws when each reading arrives, and has its concentrator sort it.
#[inline(never)]
fn cross_all(
    lines: &mut [Line],
    trips: &mut Trips,
    taken: &mut [Taken],
    ticks: &mut [Tick; ROUND],
    others: &mut Others,
    mut meanwhile: impl FnMut(),
) {
    for (place, (Taken { device, reading, sample }, first)) in taken.iter_mut().zip(ticks).enumerate() {
        meanwhile();
        let (line, mut arrives) = (&mut lines[*device as usize], NEVER);
        line.held = line.held.wrapping_add(1);
        sample.arrives_us = trips.cross(
            line.link,
            &mut line.last_up,
            sample.scheduled_us,
            #[inline(always)]
            |Arrival { tick, .. }| {
                let is_repeat = line.newest.has_come(Mono(tick * TICK_US), reading.head.time_ms);
                if arrives == NEVER && !is_repeat {
                    arrives = tick;
                } else {
                    cold_path();
                    others.push((place, tick, is_repeat));
                }
            },
        );
        *first = arrives;
    }
}

#[inline(never)]
fn push_all(
    lane: &mut Lane,
    directory: &mut Directory,
    taken: &[Taken],
    keys: &[Key],
    ticks: &[Tick],
    mut meanwhile: impl FnMut(),
) {
    let first_home = directory.homes.start;
    let arriving = || taken.iter().zip(keys).zip(ticks).filter(|(_, tick)| **tick != NEVER);
    if !taken.iter().all(|it| directory.is_original(it.reading.head.seat)) {
        cold_path();
        arriving().for_each(|((taken, _), _)| directory.learn_seat(taken.device, taken.reading.head.seat));
    }
    lane.push_readings(
        taken.len(),
        arriving()
            .inspect(|_| meanwhile())
            .map(|((taken, key), &tick)| (tick, (taken.device - first_home) as u16, &taken.reading, key)),
    );
}
