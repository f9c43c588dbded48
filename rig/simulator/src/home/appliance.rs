//! The hardware behind a device: what it draws by itself, and how it answers an activation.

use fastrand::Rng;
use nordlicht_wire::{Claim, Class, FULL_ACTIVATION, Wait};

use super::WINDOW_US;
use super::battery::{Battery, Spent};

/// The time constants of the response, in the order of [`Class::ALL`].
pub const LAG_US: [f32; 4] = [100e3, 20e6, 2e6, 400e3];
/// A smaller gap counts as closed.
const LEAST_GAP_W: f32 = 0.25;
/// A battery that has lost its commands idles this long before it returns to self-consumption.
const IDLE_MS: u16 = 60_000;
const CHARGER_DEFAULT_W: f32 = 4200.0;
const CHARGER_LEAST_W: f32 = 4100.0;
/// Without commands, an inverter sheds this share of its output for each hertz above `CUT_FROM_HZ`.
const CUT_PER_HZ: f32 = 0.4;
const CUT_FROM_HZ: f32 = 50.2;

/// The share of a gap that a class leaves after some time: `exp(-time / lag)` to within 0.0003, without a call.
#[inline(always)]
const fn left(class: usize, elapsed_us: u64) -> f32 {
    const QUARTER_PER_US: [f32; 4] = [0.25 / LAG_US[0], 0.25 / LAG_US[1], 0.25 / LAG_US[2], 0.25 / LAG_US[3]];
    let quarter = (elapsed_us as i64 as f32 * QUARTER_PER_US[class]).min(5.0);
    let root =
        1.0 / (1.0 + quarter * (1.0 + quarter * (0.5 + quarter * (1.0 / 6.0 + quarter * (1.0 / 24.0)))));
    (root * root) * (root * root)
}

/// The usual time between two looks at a gap is one window.
const LEFT_AFTER_WINDOW: [f32; 4] =
    [left(0, WINDOW_US), left(1, WINDOW_US), left(2, WINDOW_US), left(3, WINDOW_US)];

/// Powers are watts drawn from the grid.
pub struct Appliance {
    /// When `response_w` was last brought up to date.
    pub at_us: u64,
    /// What it draws when left alone.
    pub schedule_w: f32,
    wander_w: f32,
    /// What it draws beyond its schedule. It approaches `target_w` with the lag of its class.
    response_w: f32,
    pub target_w: f32,
    /// By how much it can lower its draw, and raise it.
    shed_w: u16,
    take_w: u16,
    idle_ms: u16,
    pub class: Class,
    pub(super) spent: Spent,
}

impl Appliance {
    pub fn new(class: Class, rng: &mut Rng) -> Self {
        let (size, duty) = (rng.f32(), rng.f32());
        let (schedule_w, shed_w, take_w) = match class {
            Class::Battery => (1000.0 * (duty - 0.5), 1500.0 + 3000.0 * size, 1500.0 + 3000.0 * size),
            Class::HeatPump => (1000.0 + 2500.0 * size * size, 500.0, 500.0),
            Class::Charger if duty < 0.1 => {
                let charging_w = CHARGER_LEAST_W + 6900.0 * size;
                (charging_w, charging_w, (11_000.0 - charging_w).min(2000.0))
            }
            Class::Charger => (0.0, 0.0, 0.0),
            Class::Solar => (-10_000.0 * size * duty, 0.0, 10_000.0 * size * duty),
        };
        Self {
            at_us: 0,
            schedule_w,
            wander_w: 0.0,
            response_w: 0.0,
            target_w: 0.0,
            shed_w: shed_w as u16,
            take_w: take_w as u16,
            idle_ms: IDLE_MS,
            class,
            spent: Spent::No,
        }
    }

    /// Shrinks its own draw, and with it the headroom that depends on that.
    pub fn scale(&mut self, share: f32) {
        self.schedule_w *= share;
        if self.class != Class::Battery {
            self.shed_w = (f32::from(self.shed_w) * share) as u16;
            self.take_w = (f32::from(self.take_w) * share) as u16;
        }
    }

    /// `extra_w` is what its home draws on top.
    pub(super) fn claim(&self, extra_w: f32, battery: &Battery, capacity_wh: f32) -> Claim {
        let stored_wh = battery.stored_wh(capacity_wh);
        let [up_wh, down_wh] = if self.class == Class::Battery {
            [stored_wh, (capacity_wh as u32).saturating_sub(stored_wh)]
        } else {
            [Claim::UNLIMITED_WH; 2]
        };
        Claim {
            class: self.class,
            baseline_w: (self.schedule_w + extra_w).round() as i32,
            up_w: self.headroom_w(true).into(),
            down_w: self.headroom_w(false).into(),
            up_wh,
            down_wh,
            delay_ms: (LAG_US[self.class as usize] / 1000.0) as u16,
            wait: Wait::None,
            meter: nordlicht_wire::Meter::Quick,
        }
    }

    #[inline(always)]
    fn headroom_w(&self, sheds: bool) -> u16 {
        let (headroom_w, end) =
            std::hint::select_unpredictable(sheds, (self.shed_w, Spent::Empty), (self.take_w, Spent::Full));
        headroom_w * u16::from(self.spent != end)
    }

    /// What goes into its battery, if it has one. Its own schedule is taken to even out.
    #[inline(always)]
    pub fn charging_w(&self) -> f32 {
        const STORES: [f32; 4] = [1.0, 0.0, 0.0, 0.0];
        self.response_w * STORES[self.class as usize]
    }

    #[inline(always)]
    pub fn follow(&mut self, now_us: u64, activation: i16) {
        let headroom_w = self.headroom_w(activation > 0);
        self.idle_ms = IDLE_MS;
        self.aim(now_us, -f32::from(activation) * f32::from(headroom_w) / f32::from(FULL_ACTIVATION));
    }

    /// Keeps to the safe default of its class.
    pub fn fall_back(&mut self, now_us: u64, hz: f32) {
        let elapsed_ms = now_us.saturating_sub(self.at_us) / 1000;
        self.idle_ms = self.idle_ms.saturating_sub(elapsed_ms.min(1000) as u16);
        let default_w = match self.class {
            Class::Battery if self.idle_ms > 0 => 0.0,
            Class::Battery | Class::HeatPump => self.schedule_w,
            Class::Charger => self.schedule_w.min(CHARGER_DEFAULT_W),
            Class::Solar => self.schedule_w * (1.0 - (hz - CUT_FROM_HZ) * CUT_PER_HZ).clamp(0.0, 1.0),
        };
        self.aim(now_us, default_w - self.schedule_w);
    }

    pub fn switch_off(&mut self) {
        (self.response_w, self.target_w, self.idle_ms) = (-self.schedule_w, -self.schedule_w, IDLE_MS);
    }

    /// The true draw. `noise` is a standard normal draw.
    #[inline(always)]
    pub fn power_w(&mut self, now_us: u64, noise: f32) -> f32 {
        self.advance(now_us);
        self.wander_w = 0.99 * self.wander_w + 0.005 * self.schedule_w * noise;
        self.schedule_w + self.wander_w + self.response_w
    }

    #[inline(always)]
    fn aim(&mut self, now_us: u64, target_w: f32) {
        self.advance(now_us);
        self.target_w = target_w;
    }

    #[inline(always)]
    fn advance(&mut self, now_us: u64) {
        let (class, elapsed_us) = (self.class as usize, now_us.saturating_sub(self.at_us));
        let left = match elapsed_us {
            WINDOW_US => LEFT_AFTER_WINDOW[class],
            _ => left(class, elapsed_us),
        };
        let gap_w = self.response_w - self.target_w;
        self.response_w = self.target_w + gap_w * f32::from(gap_w.abs() > LEAST_GAP_W) * left;
        self.at_us = self.at_us.max(now_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mean_w(class: Class, mut power: impl FnMut(&mut Appliance) -> f32) -> f32 {
        let mut rng = Rng::with_seed(1);
        (0..10_000).map(|_| power(&mut Appliance::new(class, &mut rng))).sum::<f32>() / 1e4
    }

    #[test]
    fn batteries_give_three_kilowatts_with_a_lag_of_100_ms() {
        for (activation, after_us, expected_w) in [(1000, 100_000, -1896.0), (-500, 2_000_000, 1500.0)] {
            let given_w = mean_w(Class::Battery, |battery| {
                battery.follow(0, activation);
                battery.power_w(after_us, 0.0)
            });
            assert!((given_w - expected_w).abs() < 30.0, "{given_w}");
        }
    }

    #[test]
    fn a_gap_closes_exponentially() {
        for (class, elapsed_us) in (0..4).cycle().zip((0..40_000u64).map(|step| step * step)) {
            let expected = (-(elapsed_us as f32) / LAG_US[class]).exp();
            assert!((left(class, elapsed_us) - expected).abs() < 3e-4, "{class} after {elapsed_us}");
        }
    }

    #[test]
    fn each_class_has_its_safe_default() {
        let mut rng = Rng::with_seed(2);
        for class in Class::ALL.into_iter().cycle().take(400) {
            let mut appliance = Appliance::new(class, &mut rng);
            appliance.follow(0, -1000);
            appliance.fall_back(1_000_000, 50.7);
            let expected_w = match class {
                Class::Battery => 0.0,
                Class::HeatPump => appliance.schedule_w,
                Class::Charger => appliance.schedule_w.min(4200.0),
                Class::Solar => 0.8 * appliance.schedule_w,
            };
            assert!((appliance.power_w(600_000_000, 0.0) - expected_w).abs() < 1.0, "{class:?}");
        }
    }
}
