//! What an appliance says of itself, in the same terms for every link.

use std::fmt;

use nordlicht_wire::{Class, Mode, State, Values};

#[derive(Clone, Debug)]
pub struct Sample {
    pub class: Class,
    /// Positive when drawn from the grid.
    pub power_w: f64,
    /// False if the power only follows from the appliance's state. It then gives a baseline, and no reading.
    pub is_measured: bool,
    /// `None` if the appliance measures none.
    pub frequency_hz: Option<f64>,
    pub charge_percent: Option<f64>,
    pub has_fault: bool,
    /// Or why it can't be steered.
    pub ratings: Result<Ratings, String>,
}

#[derive(Clone, Copy, Debug)]
pub struct Ratings {
    pub draw_w: f64,
    pub feed_w: f64,
    /// What it may feed in by itself. That is more if it has solar strings beside its battery.
    pub own_feed_w: f64,
    pub capacity_wh: Option<f64>,
    /// The least and the most charge that a battery itself allows.
    pub reserve_percent: f64,
    pub ceiling_percent: f64,
    /// It has dropped a setpoint, and only another can show that it keeps them again.
    pub is_unproven: bool,
    /// A setpoint only caps what it draws, and `feed_w` is the least cap, negated. Its link sees it run, and has each
    /// setpoint confirmed. So it is steered between values that come seldom.
    pub only_caps: bool,
}

impl Ratings {
    pub fn new(draw_w: f64, feed_w: f64, capacity_wh: Option<f64>) -> Self {
        Self {
            draw_w,
            feed_w,
            own_feed_w: feed_w,
            capacity_wh,
            reserve_percent: 0.0,
            ceiling_percent: 100.0,
            is_unproven: false,
            only_caps: false,
        }
    }

    pub fn of_cap(least_w: f64, usual_w: f64) -> Self {
        Self { only_caps: true, ..Self::new(usual_w, -least_w, None) }
    }

    /// For the meter's error, and for what the appliance itself uses.
    pub fn room_w(&self) -> f64 {
        0.05 * self.draw_w.max(self.feed_w)
    }
}

impl Sample {
    /// `None` if a value is missing or impossible, as the 0 Hz of an inverter that sleeps.
    pub fn values(&self) -> Option<Values> {
        let percent = self.charge_percent.or((self.class != Class::Battery).then_some(0.0))?;
        let mode = if self.has_fault { Mode::Fault } else { Mode::Scheduled };
        let frequency_mhz = match self.frequency_hz.map(|hertz| (hertz * 1000.0).round() as u16) {
            Some(mhz) => Values::FREQUENCY_MHZ.contains(&mhz).then_some(mhz)?,
            None => Values::NO_FREQUENCY,
        };
        let values = Values {
            power_w: self.power_w.round() as i32,
            frequency_mhz,
            state: State::new(self.class, false, (percent * 0.15).round() as u8).with_mode(mode),
            is_carried: false,
        };
        let is_whole = self.is_measured && self.has_power() && (0.0..=100.0).contains(&percent);
        (is_whole && values.is_valid()).then_some(values)
    }

    /// Whether the power stands, whatever the other values are.
    pub fn has_power(&self) -> bool {
        self.power_w.abs() <= Values::MAX_POWER_W.into()
    }
}

/// The lines of `--probe`.
impl fmt::Display for Sample {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let way = if self.power_w > 0.0 { "drawn" } else { "fed in" };
        writeln!(out, "class      {}", self.class.name())?;
        writeln!(out, "power      {:.0} W {way}", self.power_w.abs())?;
        if let Some(hertz) = self.frequency_hz {
            writeln!(out, "frequency  {hertz:.3} Hz")?;
        }
        if let Some(percent) = self.charge_percent {
            writeln!(out, "charge     {percent:.1} %")?;
        }
        if self.values().is_none() {
            writeln!(out, "readings   none, while a value is missing or out of range")?;
        }
        match &self.ratings {
            Ok(it) => write!(out, "steering   from {:.0} W fed in to {:.0} W drawn", it.feed_w, it.draw_w),
            Err(why) => write!(out, "steering   none: {why}"),
        }
    }
}
