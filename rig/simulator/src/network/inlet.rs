//! The way up that neighbours share: through one concentrator to one gateway. It is looked up once for all of them.

use nordlicht_wire::{Key, Reading};

use super::bundling::leaves_us;
use super::inflow::Lane;
use super::{Line, Naps, Network, Trips};
use crate::wheel::{Tick, tick_after};

/// The numbers of a concentrator that takes inflow, and of a gateway.
#[derive(Clone, Copy)]
pub struct Way(u16, u16);

impl Way {
    /// Whether a device's readings go this way, and are no news to the concentrator.
    #[inline(always)]
    pub fn takes(self, line: &Line) -> bool {
        line.concentrator == self.0 && line.gateway() == Some(self.1) && line.is_heard()
    }
}

/// It does what [`Network::send_reading`] and [`Network::nap`] would, for lines that its way takes and whose faults allow naps.
#[must_use = "it must be closed"]
pub struct Inlet<'a> {
    lines: &'a mut [Line],
    naps: &'a mut Naps,
    trips: &'a mut Trips,
    lane: &'a mut Lane,
    first_home: u32,
    /// When bundles last left, and the earliest end of the naps that it has begun.
    swept: Tick,
    shows: Tick,
    sweep_us: &'a mut u64,
}

impl Network {
    /// That of a home's readings, if they flow into its concentrator undisturbed.
    #[inline(always)]
    pub fn way(&self, home: u32) -> Option<Way> {
        let line = &self.lines[home as usize];
        self.exchange.concentrators.get(usize::from(line.concentrator)).filter(|it| it.takes_inflow())?;
        Some(Way(line.concentrator, line.gateway()?))
    }

    #[inline(always)]
    pub fn inlet(&mut self, Way(index, gateway): Way) -> Inlet<'_> {
        let Self { lines, naps, trips, exchange, .. } = self;
        let concentrator = &mut exchange.concentrators[usize::from(index)];
        let (first_home, swept) = (concentrator.directory.homes.start, concentrator.inflow.swept);
        let (lane, sweep_us) =
            (concentrator.inflow.lane(gateway), &mut exchange.sweep_us[usize::from(index)]);
        Inlet { lines, naps, trips, lane, first_home, swept, shows: Tick::MAX, sweep_us }
    }
}

impl Inlet<'_> {
    #[inline(always)]
    pub fn lines(&self) -> &[Line] {
        self.lines
    }

    /// Sends a reading that its device holds from now on, and returns when it will have crossed.
    #[inline(always)]
    pub fn send_new(&mut self, sent_us: u64, home: u32, reading: &Reading, key: &Key) -> Option<u64> {
        let (line, link) = (&mut self.lines[home as usize], (home - self.first_home) as u16);
        line.held = line.held.wrapping_add(1);
        self.trips.cross(
            line.link,
            &mut line.last_up,
            sent_us,
            #[inline(always)]
            |tick| self.lane.push_reading(tick, link, reading, key),
        )
    }

    #[inline(always)]
    pub fn nap(&mut self, home: u32, due_us: u64) -> bool {
        let shows = tick_after(due_us) + self.trips.least(self.lines[home as usize].link);
        self.shows = self.shows.min(shows);
        self.naps.begin(home, shows)
    }

    /// Has the concentrator swept when that is due.
    #[inline(always)]
    pub fn close(self) {
        let shows = (self.shows < Tick::MAX).then(|| self.shows.max(self.swept));
        *self.sweep_us =
            self.lane.first().into_iter().chain(shows).map(leaves_us).fold(*self.sweep_us, u64::min);
    }
}
