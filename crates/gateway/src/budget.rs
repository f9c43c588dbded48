//! How busy a gateway's thread is, and what it can therefore afford beside acks, commits and live readings.
//!
//! [`crate::turns`] tells it how the thread spends its time, and the gateway calls [`Budget::beat`] twenty times a second.

use std::time::Duration;

use nordlicht_wire::Credit;

/// Backlogs may make the thread this busy. Coordinators relieve one that stays over 0.9.
const TARGET: f32 = 0.88;
/// The share of its error that the credit corrects in a second. Devices hear of it only with their next ack, so a
/// quicker loop would swing.
const GAIN: f32 = 1.5;
/// While datagrams queue, `busy` can't show how far it is over, so each beat also leaves only this much of the credit.
const CUT: f32 = 0.85;
/// Enough to make up for what a bad link loses. A saturated gateway can't afford retries that double its load.
const LEAST_CREDIT: f32 = 0.25;
const MOST_CREDIT: usize = 12;
/// The old readings and duplicates that a gateway opens in a second, however many cores it has.
const OLD_READINGS_PER_S: f32 = 2_500_000.0;
/// What it would be offered in the instant when every device starts to use its whole credit.
const WORST_OFFER_PER_S: usize = 6_000_000;
/// Devices too few to offer more than this may go faster, and send ten minutes of readings in 15 s.
const SLIGHT_OFFER_PER_S: usize = 600_000;
const MOST_CREDIT_FOR_FEW: usize = 40;
/// A gateway that works less than this share of the time wakes no other thread. Waiting for a core counts half, since
/// more threads on a crowded machine mostly add their cost.
const SHARE_FROM: f32 = 0.5;

pub struct Budget {
    /// Since the last beat: for how long the thread had nothing to do, and had a core.
    pub idle: Duration,
    pub ran: Duration,
    /// And the frames that it has opened which were not live readings.
    pub spent: u32,
    /// Datagrams have been queueing for a while. Until they no longer do, it answers few duplicates and few joins for
    /// another gateway, so that the kernel has no cause to drop new readings.
    pub is_hurried: bool,
    /// The shares of the time in which the thread had work, and had a core, and of [`OLD_READINGS_PER_S`].
    busy: f32,
    running: f32,
    used: f32,
    /// The old readings that a device may send for each live one.
    credit: f32,
}

impl Budget {
    pub fn new() -> Self {
        let (idle, ran, spent, is_hurried, busy, running, used) = Default::default();
        Self { idle, ran, spent, is_hurried, busy, running, used, credit: 1.0 }
    }

    /// `seats` are those of the feeders that it owns.
    pub fn beat(&mut self, elapsed: Duration, seats: usize) {
        let share = |time: &mut Duration| std::mem::take(time).div_duration_f32(elapsed).min(1.0);
        let used = std::mem::take(&mut self.spent) as f32 / (OLD_READINGS_PER_S * elapsed.as_secs_f32());
        self.busy += (1.0 - share(&mut self.idle) - self.busy) / 6.0;
        self.running += (share(&mut self.ran) - self.running) / 6.0;
        self.used += (used - self.used) / 6.0;

        // With a backlog on every device, the work is in proportion to one plus the credit.
        let pressure = (self.busy / TARGET).max(self.used).max(0.1);
        self.credit += (1.0 + self.credit) * (1.0 / pressure - 1.0) * GAIN * elapsed.as_secs_f32().min(0.1);
        if self.is_hurried && pressure > 1.0 {
            self.credit *= CUT;
        }
        let credit_for = |offer_per_s: usize| offer_per_s / (5 * seats).max(1);
        let for_few = credit_for(SLIGHT_OFFER_PER_S).min(MOST_CREDIT_FOR_FEW);
        let most = credit_for(WORST_OFFER_PER_S).clamp(2, MOST_CREDIT).max(for_few);
        self.credit = self.credit.clamp(LEAST_CREDIT, most as f32);
    }

    pub fn busy(&self) -> f32 {
        self.busy
    }

    pub fn credit(&self) -> Credit {
        Credit((self.credit * f32::from(Credit::whole(1).0)) as u16)
    }

    pub fn wants_threads(&self) -> bool {
        self.busy.midpoint(self.running) >= SHARE_FROM
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const BEAT: Duration = Duration::from_millis(50);

    /// Every device has a backlog, and hears of the credit half a second later. What is beyond it by then is shed.
    /// Returns the load at each beat.
    fn drain(budget: &mut Budget, live: f32, beats: usize) -> Vec<f32> {
        let mut told = VecDeque::from([budget.credit; 10]);
        let beat = |_| {
            let load = live * (1.0 + told.pop_front().unwrap().min(budget.credit));
            (budget.idle, budget.is_hurried) = (BEAT.mul_f32((1.0 - load).max(0.0)), load > 1.0);
            budget.beat(BEAT, 100_000);
            told.push_back(budget.credit);
            load
        };
        (0..beats).map(beat).collect()
    }

    #[test]
    fn a_backlog_gets_the_time_that_live_readings_leave() {
        for live in [0.1, 0.3, 0.45, 0.7] {
            let loads = drain(&mut Budget::new(), live, 400);
            assert!(loads[200..].iter().all(|load| (0.8..0.95).contains(load)), "{live}: {loads:?}");
        }
    }

    #[test]
    fn a_saturated_gateway_allows_one_retry_for_four_readings_and_an_idle_one_recovers() {
        let mut budget = Budget::new();
        drain(&mut budget, 1.0, 40);
        assert_eq!(budget.credit().readings(), 0.25);
        drain(&mut budget, 0.01, 40);
        assert_eq!(budget.credit().readings(), 12.0);
    }
}
