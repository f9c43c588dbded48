//! The way up that neighbours share: through one concentrator to one gateway. It is looked up once for all of them.

use nordlicht_wire::{Key, Reading};

use super::bundling::leaves_us;
use super::inflow::Lane;
use super::{Line, Naps, Network, Trips, fault};
use crate::wheel::{Tick, tick_after};

/// It does what [`Network::send_reading`] and [`Network::nap`] would, for the lines that it [takes](Self::takes).
#[must_use = "it must be closed"]
pub struct Inlet<'a> {
    lines: &'a mut [Line],
    naps: &'a mut Naps,
    trips: &'a mut Trips,
    lane: &'a mut Lane,
    /// The numbers of the concentrator and the gateway.
    way: (u16, Option<u16>),
    first_home: u32,
    /// When bundles last left, and the earliest end of the naps that it has begun.
    swept: Tick,
    shows: Tick,
    sweep_us: &'a mut u64,
}

impl Network {
    /// That of a home's readings, if they flow into its concentrator undisturbed.
    #[inline(always)]
    pub fn inlet(&mut self, home: u32) -> Option<Inlet<'_>> {
        let Self { lines, naps, trips, exchange, .. } = self;
        let (index, gateway) = (lines[home as usize].concentrator, lines[home as usize].gateway()?);
        let concentrator =
            exchange.concentrators.get_mut(usize::from(index)).filter(|it| it.takes_inflow())?;
        let (first_home, swept) = (concentrator.directory.homes.start, concentrator.inflow.swept);
        let (lane, sweep_us) =
            (concentrator.inflow.lane(gateway), &mut exchange.sweep_us[usize::from(index)]);
        Some(Inlet {
            lines,
            naps,
            trips,
            lane,
            way: (index, Some(gateway)),
            first_home,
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
    pub fn takes(&self, line: &Line) -> bool {
        (line.concentrator, line.gateway()) == self.way
            && line.faults & fault::BARS_NAPS == 0
            && line.is_heard()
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
