//! How many old readings each device may send beside its live ones.

use std::time::Duration;

/// The old readings and duplicates that a gateway opens in a second, whatever is offered.
const BUDGET_PER_S: f64 = 2_500_000.0;
/// What it would be offered in the instant when every device starts to use its whole credit.
const WORST_OFFER_PER_S: usize = 6_000_000;
/// Enough to make up for what a bad link loses. A saturated gateway can't afford retries that double its load.
const LEAST: f64 = 0.25;
const MOST: usize = 12;
/// Devices too few to offer more than this may go faster, and send ten minutes of readings in 15 s.
const SLIGHT_OFFER_PER_S: usize = 600_000;
const MOST_FOR_FEW: usize = 40;

/// Falls in proportion when the budget is overrun or the gateway is saturated, and otherwise doubles, but by at most one.
#[derive(Debug)]
pub struct Credit {
    pub per_reading: nordlicht_wire::Credit,
    /// Frames opened since the last adjustment that were not live readings.
    pub spent: u32,
}

impl Credit {
    pub fn new() -> Self {
        Self { per_reading: nordlicht_wire::Credit::whole(1), spent: 0 }
    }

    pub fn adjust(&mut self, elapsed: Duration, seats: usize, busy: f32) {
        let used = f64::from(std::mem::take(&mut self.spent)) / (BUDGET_PER_S * elapsed.as_secs_f64());
        let pressure = used.max(f64::from(busy) / 0.85);
        let credit_for = |offer_per_s: usize| offer_per_s / (5 * seats).max(1);
        let for_few = credit_for(SLIGHT_OFFER_PER_S).min(MOST_FOR_FEW);
        let most = credit_for(WORST_OFFER_PER_S).clamp(2, MOST).max(for_few) as f64;
        let credit = self.per_reading.readings();
        let next = match pressure {
            ..0.7 => credit + credit.min(1.0),
            ..=1.0 => credit,
            _ => credit / pressure,
        };
        self.per_reading = nordlicht_wire::Credit((next.clamp(LEAST, most) * 256.0) as u16);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saturated_gateway_allows_one_retry_for_four_readings_and_an_idle_one_recovers() {
        let mut credit = Credit::new();
        let mut after = |steps, busy| {
            (0..steps).for_each(|_| credit.adjust(Duration::from_millis(200), 100_000, busy));
            credit.per_reading.readings()
        };
        assert_eq!([after(10, 1.0), after(2, 0.1), after(20, 0.1)], [0.25, 1.0, 12.0]);
    }
}
