//! How many of a feeder's devices still reach their relays, by their votes. Only those get commands.

/// A feeder is wholly heard from this share of its devices on.
const WHOLE: f32 = 0.9;

#[derive(Default)]
pub struct Voters {
    count: Option<f32>,
    /// The devices for each one counted, when it was last wholly heard. In a large region few of them vote.
    scale: Option<f32>,
}

impl Voters {
    /// The last count stands while there is none.
    pub fn on_count(&mut self, count: Option<f32>) {
        self.count = count.or(self.count);
    }

    /// How many of its `devices` obey, when gateways hear so many. Without a count, all do.
    pub fn obeying(&mut self, heard: f32, devices: f32) -> f32 {
        let Some(count) = self.count else { return devices };
        if heard >= WHOLE * devices && count > 0.0 {
            self.scale = Some((heard / count).clamp(0.5, 2.0));
        }
        (count * self.scale.unwrap_or(1.0)).max(heard).min(devices)
    }
}
