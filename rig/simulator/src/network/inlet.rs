//! The way up that neighbours share: through one concentrator to one gateway. It is looked up once for all of them.

use nordlicht_wire::{Key, Reading};

use super::bundling::leaves_us;
use super::inflow::Lane;
use super::{Directory, Letters, Line, Naps, Network, Trips};
use crate::wheel::{Tick, tick_after};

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
    shared: Shared<'a>,
    /// When bundles last left.
    swept: Tick,
    sweep_us: &'a mut u64,
}

struct Shared<'a> {
    naps: &'a mut Naps,
    trips: &'a mut Trips,
    lane: &'a mut Lane,
    directory: &'a mut Directory,
    /// The earliest end of the naps that the inlet has begun.
    shows: Tick,
}

/// One home's use of an inlet.
pub struct Sender<'s, 'a> {
    home: u32,
    line: &'s mut Line,
    shared: &'s mut Shared<'a>,
}

impl Network {
    /// That of a home's readings, if they flow into its concentrator undisturbed.
    #[inline(always)]
    pub fn inlet(&mut self, home: u32) -> Option<Inlet<'_>> {
        let Self { lines, letters, naps, trips, exchange, .. } = self;
        let way =
            Way { concentrator: lines[home as usize].concentrator, gateway: lines[home as usize].gateway()? };
        let index = usize::from(way.concentrator);
        let concentrator = exchange.concentrators.get_mut(index).filter(|it| it.takes_inflow())?;
        let (swept, directory) = (concentrator.inflow.swept, &mut concentrator.directory);
        let shared =
            Shared { naps, trips, lane: concentrator.inflow.lane(way.gateway), directory, shows: Tick::MAX };
        Some(Inlet { way, lines, letters, shared, swept, sweep_us: &mut exchange.sweep_us[index] })
    }
}

impl<'a> Inlet<'a> {
    #[inline(always)]
    pub fn lines(&self) -> &[Line] {
        self.lines
    }

    #[inline(always)]
    pub fn fetch_letter(&self, home: u32) {
        self.letters.prefetch(&self.lines[home as usize].mailbox);
    }

    #[inline(always)]
    pub fn sender(&mut self, home: u32) -> Sender<'_, 'a> {
        Sender { home, line: &mut self.lines[home as usize], shared: &mut self.shared }
    }

    /// Has the concentrator swept when that is due.
    #[inline(always)]
    pub fn close(self) {
        let Shared { lane, shows, .. } = self.shared;
        let shows = (shows < Tick::MAX).then(|| shows.max(self.swept));
        *self.sweep_us = lane.first().into_iter().chain(shows).map(leaves_us).fold(*self.sweep_us, u64::min);
    }
}

impl Sender<'_, '_> {
    #[inline(always)]
    pub fn faults(&self) -> u8 {
        self.line.faults
    }

    /// Sends a reading that its device holds from now on, and returns when it will have crossed.
    #[inline(always)]
    pub fn send_new(&mut self, sent_us: u64, reading: &Reading, key: &Key) -> Option<u64> {
        let (home, line, Shared { trips, lane, directory, .. }) =
            (self.home, &mut *self.line, &mut *self.shared);
        line.held = line.held.wrapping_add(1);
        trips.cross(
            line.link,
            &mut line.last_up,
            sent_us,
            #[inline(always)]
            |tick| {
                directory.learn_seat(home, reading.head.seat);
                lane.push_reading(tick, directory.link(home), reading, key);
            },
        )
    }

    #[inline(always)]
    pub fn nap(&mut self, due_us: u64) -> bool {
        let shows = tick_after(due_us) + self.shared.trips.least(self.line.link);
        self.shared.shows = self.shared.shows.min(shows);
        self.shared.naps.begin(self.home, shows)
    }
}
