//! The energy that a battery holds, which its answers to commands use up.

/// The level moves in these parts of the capacity. A reading states fifteenths.
const STEPS: u8 = 150;
/// A battery that has run empty or full offers that way again once it is 2% off the end.
const RECOVERED: u8 = 3;
const MS_PER_HOUR: f32 = 3.6e6;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Spent {
    #[default]
    No,
    Empty,
    Full,
}

/// The default is that of a device without one.
#[derive(Default)]
pub struct Battery {
    /// What it has taken in since its level last moved.
    gained_wh: f32,
    level: u8,
}

impl Battery {
    pub fn new(fifteenths: u8) -> Self {
        Self { gained_wh: 0.0, level: fifteenths * (STEPS / 15) }
    }

    #[inline(always)]
    pub fn fifteenths(&self) -> u8 {
        self.level / (STEPS / 15)
    }

    pub fn stored_wh(&self, capacity_wh: f32) -> u32 {
        (capacity_wh * f32::from(self.level) / f32::from(STEPS)) as u32
    }

    /// Says whether its level must now be moved.
    #[inline(always)]
    pub fn take_in(&mut self, power_w: f32, ms: u8, capacity_wh: f32) -> bool {
        self.gained_wh += power_w * f32::from(ms) * (1.0 / MS_PER_HOUR);
        self.gained_wh.abs() * f32::from(STEPS) >= capacity_wh
    }

    pub fn move_level(&mut self, capacity_wh: f32, before: Spent) -> Spent {
        let step_wh = capacity_wh / f32::from(STEPS);
        let steps = (self.gained_wh / step_wh).round();
        self.gained_wh -= steps * step_wh;
        self.level = (f32::from(self.level) + steps).clamp(0.0, STEPS.into()) as u8;
        match (self.level, before) {
            (0, _) | (..RECOVERED, Spent::Empty) => Spent::Empty,
            (STEPS, _) => Spent::Full,
            (level, Spent::Full) if level > STEPS - RECOVERED => Spent::Full,
            _ => Spent::No,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_runs_empty_and_full_in_the_time_that_its_energy_lasts() {
        let (mut battery, mut spent) = (Battery::new(5), Spent::No);
        let mut seconds_until = |power_w, wanted| {
            let mut windows = 0;
            while spent != wanted {
                windows += 1;
                if battery.take_in(power_w, 200, 9000.0) {
                    spent = battery.move_level(9000.0, spent);
                }
            }
            (windows + 2) / 5
        };
        assert_eq!(seconds_until(-3000.0, Spent::Empty), 3600);
        assert_eq!(seconds_until(3000.0, Spent::No), 216);
        assert_eq!(seconds_until(3000.0, Spent::Full), 3 * 3600 - 216);
    }
}
