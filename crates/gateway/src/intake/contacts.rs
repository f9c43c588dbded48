//! When each of a feeder's devices was last heard and last refused, to tell an operator why one is silent.

use nordlicht_core::message::query::{Cause, Contact};
use nordlicht_wire::{Connection, HORIZON_WINDOWS, SeatId, Window};

use crate::feeder::Ledger;

/// Times are seconds since 1970.
pub struct Contacts {
    since: Window,
    /// Of the last commit.
    now: u32,
    /// By seat, and 0 for never.
    heard: Vec<u32>,
    /// By seat. Most feeders have none.
    refused: Vec<Option<(u32, Cause)>>,
    /// By seat, as its last headroom report said.
    connections: Vec<Option<Connection>>,
}

impl Contacts {
    pub fn new(now: Window) -> Self {
        Self { since: now, now: second(now), heard: Vec::new(), refused: Vec::new(), connections: Vec::new() }
    }

    pub fn on_commit(&mut self, now: Window, seats: usize) {
        self.now = second(now);
        self.heard.resize(seats, 0);
    }

    /// The commit has a new reading of this seat.
    #[inline]
    pub fn on_heard(&mut self, seat: SeatId) {
        self.heard[seat as usize] = self.now;
    }

    /// The seat must exist.
    #[cold]
    pub fn on_refused(&mut self, seat: SeatId, cause: Cause) {
        self.refused.resize(self.refused.len().max(seat as usize + 1), None);
        self.refused[seat as usize] = Some((self.now, cause));
    }

    #[inline]
    pub fn warm_connection(&self, seat: SeatId) {
        nordlicht_runtime::prefetch_at(&self.connections, seat as usize);
    }

    pub fn on_headroom(&mut self, seat: SeatId, connection: Connection, seats: usize) {
        self.connections.resize(seats, None);
        self.connections[seat as usize] = Some(connection);
    }

    /// The ledger knows of the last minutes before this gateway owned the feeder.
    pub fn of(&self, seat: SeatId, ledger: &Ledger, following: Option<bool>) -> Contact {
        let ms = |second: u32| u64::from(second) * 1000;
        let heard = self.heard.get(seat as usize).copied().filter(|second| *second > 0).or_else(|| {
            let mut windows = (0..HORIZON_WINDOWS).map(|back| self.since.minus(back));
            let is_set =
                |window: &Window| ledger.get(*window).is_some_and(|it| (0..8).any(|slot| it.has(slot, seat)));
            windows.find(is_set).map(second)
        });
        let refused = self.refused.get(seat as usize).copied().flatten();
        Contact {
            since_ms: self.since.start_ms(),
            heard_ms: heard.map(ms),
            following,
            connection: self.connections.get(seat as usize).copied().flatten(),
            refused: refused.map(|(second, cause)| (ms(second), cause)),
        }
    }
}

fn second(window: Window) -> u32 {
    (window.start_ms() / 1000) as u32
}
