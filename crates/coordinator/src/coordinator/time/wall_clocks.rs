//! How a running cluster's time follows the coordinators' wall clocks.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::lease::Voters;

/// As much as NTP corrects in a clock's rate, so the time keeps up on any machine that NTP can serve.
const MAX_SLEW_PPM: i64 = 500;
/// A small difference shrinks by this share of itself each second, so jitter hardly bends the rate.
const PARTS: i64 = 20;
/// In shorter steps, small corrections would round to nothing.
const STEP: Duration = Duration::from_millis(200);
const LIFE: Duration = Duration::from_secs(1);

/// How far cluster time is ahead of each coordinator's wall clock, in microseconds.
#[derive(Debug, Default)]
pub struct WallClocks {
    offsets: BTreeMap<u16, (Mono, i64)>,
    slewed: Mono,
}

impl WallClocks {
    pub fn hear(&mut self, now: Mono, coordinator: u16, offset_us: i64) {
        self.offsets.insert(coordinator, (now, offset_us));
    }

    pub fn offset_us(&self, now: Mono, coordinator: u16) -> Option<i64> {
        self.offsets
            .get(&coordinator)
            .filter(|(heard, _)| now.since(*heard) < LIFE)
            .map(|(_, offset)| *offset)
    }

    /// What a majority of all voters shows at least. That is the median if all are heard, and no minority moves it.
    pub fn agreed_us(&self, now: Mono, voters: &Voters) -> Option<i64> {
        let ahead = voters.majority(|voter| self.offset_us(now, voter))?;
        let behind = voters.majority(|voter| self.offset_us(now, voter).map(i64::saturating_neg))?;
        Some(ahead.max(0) - behind.max(0))
    }

    /// What to add to cluster time now.
    pub fn correction_us(&mut self, now: Mono, voters: &Voters) -> i64 {
        let elapsed = now.since(self.slewed);
        if elapsed < STEP {
            return 0;
        }
        self.slewed = now;
        let ppm = (-self.agreed_us(now, voters).unwrap_or(0) / PARTS).clamp(-MAX_SLEW_PPM, MAX_SLEW_PPM);
        ppm * elapsed.min(LIFE).as_millis() as i64 / 1000
    }
}
