//! The readings that a concentrator has seen before, by the real one's [rule](Newest). They travel in bundles of their own.
//!
//! A frame meets the rule when it comes off the wheel. One that goes into the inflow meets it at once, as of its arrival.

use nordlicht_concentrator::Newest;
use nordlicht_core::Mono;
use nordlicht_wire::Reading;

use super::inflow::Sent;
use super::{Frame, Network};
use crate::wheel::{TICK_US, Tick};

pub(super) type Sealed = [u8; Reading::LEN];

/// A reading that the rule has kept out of the inflow.
#[derive(Clone, Copy)]
pub(super) struct Repeat {
    arrives: Tick,
    frame: Frame<{ Reading::LEN }>,
}

impl Repeat {
    #[cold]
    pub fn new(arrives: Tick, way: &Frame<0>, sent: Sent) -> Self {
        let frame = match sent {
            Sent::Reading(reading, key) => way.with(&reading.seal(key)),
            Sent::Sealed(frame) => way.with(frame),
        };
        Self { arrives, frame }
    }
}

#[inline(always)]
pub(super) fn is_repeat(newest: &mut Newest, arrives: Tick, sent: Sent) -> bool {
    match sent {
        Sent::Reading(reading, _) => newest.has_come(Mono(arrives * TICK_US), reading.head.time_ms),
        Sent::Sealed(frame) => newest.is_repeat(Mono(arrives * TICK_US), frame),
    }
}

impl Network {
    /// Takes up to `most` repeats off their wheel. Returns how late they were, and how many.
    pub(super) fn carry_repeats(&mut self, now_us: u64, most: usize) -> Option<(u64, usize)> {
        let (late_us, due) = self.up.repeats.take(now_us, most)?;
        let due = due.to_vec();
        for Repeat { arrives, frame } in &due {
            if self.exchange.concentrators[usize::from(frame.concentrator)].faults.is_empty() {
                // A napping device's may have arrived some time ago, and its bundle leaves no later for that.
                self.bundle_readings(arrives * TICK_US, &frame.with(&[]), &[frame.bytes], true);
            } else {
                self.pass_on(now_us, frame);
            }
        }
        Some((late_us, due.len()))
    }

    /// Readings have crossed one link, back to back, to a concentrator that knows the device and has no fault.
    pub(super) fn sort_readings(&mut self, now_us: u64, way: &Frame<0>, mut frames: &[Sealed]) {
        while !frames.is_empty() {
            let newest = &mut self.lines[way.home as usize].newest;
            let repeats = frames.iter().take_while(|&frame| newest.is_repeat(Mono(now_us), frame)).count();
            self.bundle_readings(now_us, way, &frames[..repeats], true);
            let Some(([new], rest)) = frames[repeats..].split_first_chunk() else { return };
            self.bundle_readings(now_us, way, &[*new], false);
            frames = rest;
        }
    }
}
