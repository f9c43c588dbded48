//! A weak island grid: 20 GW of load and 50 GWs of inertia, held up by one governor and the fleet.

use crate::NOMINAL_HZ;

/// Integrated by forward Euler, with every derivative taken from the old values.
#[derive(Clone, Debug)]
pub struct Island {
    loss_mw: f64,
    deviation_hz: f64,
    governor_mw: f64,
    turbine_mw: f64,
}

impl Island {
    pub const STEP_S: f64 = 0.001;
    /// The fleet that the simulated batteries stand for.
    pub const BATTERIES: f64 = 1e6;

    pub fn new(loss_mw: f64) -> Self {
        Self { loss_mw, deviation_hz: 0.0, governor_mw: 0.0, turbine_mw: 0.0 }
    }

    pub fn hz(&self) -> f64 {
        NOMINAL_HZ + self.deviation_hz
    }

    /// Advances by [`Self::STEP_S`], while the fleet gives `fleet_mw` to the grid.
    pub fn step(&mut self, fleet_mw: f64) {
        let Self { loss_mw, deviation_hz, governor_mw, turbine_mw } = *self;
        let asked_mw = (-3000.0 * beyond_deadband(deviation_hz)).clamp(-1000.0, 1000.0);
        self.governor_mw += Self::STEP_S * (asked_mw - governor_mw) / 0.5;
        self.turbine_mw += Self::STEP_S * (governor_mw - turbine_mw) / 4.0;
        self.deviation_hz += Self::STEP_S * (turbine_mw + fleet_mw - loss_mw - 200.0 * deviation_hz) / 2000.0;
    }
}

fn beyond_deadband(deviation_hz: f64) -> f64 {
    deviation_hz - deviation_hz.clamp(-0.010, 0.010)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Law;

    /// The nadir, and the swing in mHz over 40 to 60 s, with an ideal fleet that sees the frequency late.
    fn respond(delay_ms: Option<usize>, held_ms: usize) -> (f64, f64) {
        let (mut island, mut fleet_mw, mut history) = (Island::new(500.0), 0.0, Vec::new());
        for ms in 0..60_000usize {
            history.push(island.hz());
            let seen =
                delay_ms.and_then(|delay| ms.checked_sub(delay)).map(|then| history[then - then % held_ms]);
            let order_mw = seen.map_or(0.0, |hz| 3000.0 * Law::ISLAND.activation(hz));
            island.step(fleet_mw);
            fleet_mw += Island::STEP_S * (order_mw - fleet_mw) / 0.1;
        }
        let low = |values: &[f64]| values.iter().copied().fold(f64::INFINITY, f64::min);
        let high = history[40_000..].iter().copied().fold(0.0, f64::max);
        (low(&history), (high - low(&history[40_000..])) * 1000.0)
    }

    #[test]
    fn matches_the_reference_table() {
        let table = [
            (None, 1, 49.517, 21.0),
            (Some(60), 1, 49.921, 0.0),
            (Some(100), 1, 49.914, 0.0),
            (Some(300), 1, 49.869, 1.0),
            (Some(500), 1, 49.205, 1336.0),
            (Some(1000), 1, 48.351, 2853.0),
            (Some(60), 200, 49.902, 0.0),
            (Some(100), 200, 49.893, 0.0),
            (Some(300), 200, 49.412, 1000.0),
            (Some(1000), 200, 48.178, 3154.0),
        ];
        for (delay_ms, held_ms, nadir, swing) in table {
            let got = respond(delay_ms, held_ms);
            assert!(
                (got.0 - nadir).abs() <= 0.005 && (got.1 - swing).abs() <= 5.0,
                "{delay_ms:?} {held_ms}: {got:?}"
            );
        }
    }
}
