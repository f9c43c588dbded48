//! The default control law, written apart from the controller's so that the judge shares no fault with it.

const NOMINAL_HZ: f64 = 50.0;
pub const DEADBAND_HZ: f64 = 0.020;
const FULL_HZ: f64 = 0.200;

/// In whole microhertz, so that 49.98 Hz lies exactly on the deadband's border.
pub fn deviation_hz(hz: f64) -> f64 {
    ((hz - NOMINAL_HZ) * 1e6).round() / 1e6
}

/// The activation that the law asks at a true frequency, in thousandths, positive below 50 Hz.
pub fn activation(hz: f64) -> f64 {
    let deviation = deviation_hz(hz);
    let share = ((deviation.abs() - DEADBAND_HZ) / (FULL_HZ - DEADBAND_HZ)).clamp(0.0, 1.0);
    -deviation.signum() * share * 1000.0
}

/// Whether a step of the true frequency changes what the law asks.
pub fn is_edge(before_hz: f64, after_hz: f64) -> bool {
    activation(before_hz) != activation(after_hz)
}

/// Whether `applied` makes at least half of the change from one activation to another.
#[inline]
pub fn makes_half(before: f64, after: f64, applied: i16) -> bool {
    (f64::from(applied) - before) / (after - before) >= 0.5
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_droop() {
        let asked = [49.5, 49.8, 49.89, 49.98, 50.0, 50.02, 50.11, 50.3].map(|hz| activation(hz).round());
        assert_eq!(asked, [1000.0, 1000.0, 500.0, 0.0, 0.0, 0.0, -500.0, -1000.0]);
        assert!(!is_edge(50.0, 49.98) && !is_edge(49.7, 49.6) && is_edge(50.0, 49.97));
    }

    #[test]
    fn half_counts_in_the_direction_of_the_change() {
        assert!(makes_half(0.0, 1000.0, 500) && !makes_half(0.0, 1000.0, 499));
        assert!(makes_half(1000.0, -1000.0, 0) && !makes_half(0.0, -1000.0, 1000));
    }
}
