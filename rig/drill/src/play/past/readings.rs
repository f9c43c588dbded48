//! The readings of the past. They follow from the seed alone, so every host makes the same.

use nordlicht_scenario::{Draws, Fleet};
use nordlicht_store::Row;
use nordlicht_wire::{FeederId, Interval, Seat, State, Values, Window, phase_ms};

/// Power and frequency go up and down once in this many windows.
const CYCLE: u64 = 1 << 13;

pub struct Readings<'a> {
    fleet: &'a Fleet,
    noise: Draws,
    /// By device: its mean power, its place in the cycle and its state.
    devices: Vec<(i16, u16, State)>,
}

impl<'a> Readings<'a> {
    pub fn new(fleet: &'a Fleet) -> Self {
        let draws = Draws::new(fleet.seed, "past");
        let device = |device: u32| {
            let draw = |index, bound| draws.fork(device.into()).below(index, bound);
            let state = State::new(fleet.class(device), true, draw(2, 16) as u8);
            (draw(0, 6000) as i16 - 2500, draw(1, CYCLE) as u16, state)
        };
        Self { fleet, noise: draws.fork(u64::MAX), devices: (0..fleet.devices).map(device).collect() }
    }

    /// One for each device, with the simulator's noise: 5 mHz and 20 W.
    pub fn of(&self, feeder: FeederId, window: Window) -> impl Iterator<Item = Row> {
        let (noise, hz) = (self.noise.fork(window.0), 50_000 + swing(window.0) / 256);
        (0..).zip(self.fleet.devices_on(feeder)).map(move |(seat, device)| {
            let (mean_w, place, state) = self.devices[device as usize];
            let [a, b, c, d, e, f, ..] = noise.bits(device.into()).to_le_bytes().map(i32::from);
            // The sum of three bytes has a standard deviation of 128.
            let values = Values {
                power_w: i32::from(mean_w)
                    + swing(window.0 + u64::from(place)) / 4
                    + (a + b + c - 382) * 20 / 128,
                frequency_mhz: (hz + (d + e + f - 382) * 5 / 128) as u16,
                state,
                is_carried: false,
            };
            let offset_ms = phase_ms(Seat { feeder, index: seat });
            Row { window, seat, offset_ms, interval: Interval::Ms200, values }
        })
    }
}

/// A triangle wave within ±2,048.
fn swing(window: u64) -> i32 {
    (window % CYCLE).abs_diff(CYCLE / 2) as i32 - (CYCLE / 4) as i32
}
