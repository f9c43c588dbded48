//! What rebooted devices prove about the time.
//!
//! A device that has had no welcome since its boot took its last saved reading before that boot. So the time is
//! past that reading plus its uptime. Another device's reading would prove nothing: it may be from after the boot.

use nordlicht_core::{ClusterTime, Mono, Witnesses};
use nordlicht_wire::drift;

/// A device may have booted this long before its last saved window ended. It uses no slot for twice as long.
pub const BOOT_SLACK_US: u64 = 300_000;

#[derive(Debug, Default)]
pub struct Reboots {
    /// Each device's uptime minus this node's clock.
    uptimes: Witnesses,
    last_saved: Witnesses,
}

impl Reboots {
    pub fn on_uptimes(&mut self, now: Mono, page: &Witnesses) {
        self.uptimes.merge(page, -ms(now));
    }

    pub fn on_last_saved(&mut self, page: &Witnesses) {
        self.last_saved.merge(page, 0);
    }

    /// The latest time that each of `quorum` devices shows to have passed.
    pub fn proven(&self, now: Mono, quorum: usize) -> Option<ClusterTime> {
        let proofs = self.uptimes.iter().filter_map(|(seat, lead_ms)| {
            let saved_ms = u64::try_from(self.last_saved.get(seat)?).ok()?;
            let uptime_ms = u64::try_from(lead_ms.saturating_add(ms(now))).ok()?;
            let least_us = drift::at_least(uptime_ms.saturating_mul(1000));
            Some(saved_ms.saturating_mul(1000).saturating_add(least_us).saturating_sub(BOOT_SLACK_US))
        });
        let mut proofs: Vec<u64> = proofs.collect();
        let place = proofs.len().checked_sub(quorum.max(1))?;
        Some(ClusterTime(*proofs.select_nth_unstable(place).1))
    }
}

fn ms(clock: Mono) -> i64 {
    (clock.0 / 1000).cast_signed()
}
