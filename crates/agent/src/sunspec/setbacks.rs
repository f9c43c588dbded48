//! Whether an inverter takes setpoints, by what became of the last ones. It owns no socket or clock.

use nordlicht_device::DeviceTime;

use super::layout::TIMER_S;
use crate::ms_between;

/// One that takes none gets a trial this often, unless it is only busy.
const TRIAL_MS: u64 = 60_000;
/// Fewer in a row may be chance, however far apart they are.
const MISSES: u8 = 3;

#[derive(Default)]
pub struct Setbacks {
    /// Since when, and how often running, a setpoint has met a busy or slow inverter.
    missed: Option<(DeviceTime, u8)>,
    /// How many writes running have ended the connection.
    hang_ups: u8,
    /// When its next trial is due, and how it last failed to take a write.
    barred: Option<(DeviceTime, String)>,
}

impl Setbacks {
    pub fn on_taken(&mut self) {
        *self = Self::default();
    }

    pub fn on_busy(&mut self, now: DeviceTime, why: String) {
        self.on_missed(now, (now, why));
    }

    pub fn on_slow(&mut self, now: DeviceTime, why: String) {
        self.on_missed(now, (next_trial(now), why));
    }

    /// That may pass, and does no harm until the last setpoint has run out.
    fn on_missed(&mut self, now: DeviceTime, bar: (DeviceTime, String)) {
        let (since, count) = self.missed.get_or_insert((now, 0));
        *count = count.saturating_add(1);
        if *count >= MISSES && ms_between(*since, now) as f64 >= 1000.0 * TIMER_S || self.barred.is_some() {
            self.barred = Some(bar);
        }
    }

    pub fn on_refused(&mut self, now: DeviceTime, why: String) {
        self.barred = Some((next_trial(now), why));
    }

    /// Takes what became of the connection in any write.
    pub fn on_link(&mut self, now: DeviceTime, has_held: bool) {
        self.hang_ups = if has_held { 0 } else { self.hang_ups.saturating_add(1) };
        if self.hang_ups >= MISSES {
            self.on_refused(now, "it refuses a write, by silence or by hanging up".into());
        }
    }

    /// Not even a release is worth the readings that it would cost. The timer has ended any setpoint.
    pub fn spares_link(&self, now: DeviceTime) -> bool {
        self.hang_ups >= MISSES && !self.is_trial_due(now)
    }

    /// Why it offers nothing.
    pub fn bar(&self) -> Option<&str> {
        self.barred.as_ref().map(|(_, why)| why.as_str())
    }

    pub fn is_trial_due(&self, now: DeviceTime) -> bool {
        self.barred.as_ref().is_some_and(|(at, _)| now >= *at)
    }
}

fn next_trial(now: DeviceTime) -> DeviceTime {
    DeviceTime(now.0 + 1000 * TRIAL_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_trouble_bars_it_and_only_a_write_that_is_taken_ends_that() {
        let (mut setbacks, at) = (Setbacks::default(), |ms: u64| DeviceTime(ms * 1000));
        for (times_ms, is_barred) in
            [(&[0, 100, 200, 300][..], false), (&[0, 9000], false), (&[0, 2000, 3000], true)]
        {
            setbacks.on_taken();
            times_ms.iter().for_each(|ms| setbacks.on_busy(at(*ms), "busy".into()));
            assert_eq!(setbacks.bar().is_some(), is_barred);
        }
        assert!(setbacks.is_trial_due(at(3000)) && setbacks.bar().is_some());
        setbacks.on_slow(at(63_000), "slow".into());
        assert!(!setbacks.is_trial_due(at(122_000)));
    }
}
