//! What a home's meter shows at the time of its device's sample.

use nordlicht_scenario::Gaussian;
use nordlicht_wire::{Interval, State};

use super::{Home, Household, World};

const POWER_NOISE_W: f32 = 21.0;

pub struct Measured {
    pub power_w: i32,
    pub state: State,
    pub true_power_w: i32,
    /// The home must [move its battery's level](Home::move_level).
    pub must_move: bool,
}

/// The nearest whole number, within the range of one. A cast takes twice the instructions.
#[inline(always)]
fn whole(value: f32) -> i32 {
    const ONES_IN_LAST_BIT: f64 = (3u64 << 51) as f64;
    (f64::from(value) + ONES_IN_LAST_BIT).to_bits() as i32
}

impl Household {
    /// Brings the appliance to `due_us`. The home draws `extra_w` on top.
    #[inline(always)]
    pub(super) fn measure_power(
        &mut self,
        (due_us, interval): (u64, Interval),
        extra_w: f32,
        (gaussian, random): (&Gaussian, u64),
        battery_wh: f32,
    ) -> Measured {
        let power_w = self.appliance.power_w(due_us, gaussian.draw(random)) + extra_w;
        Measured {
            power_w: whole(power_w + POWER_NOISE_W * gaussian.draw(random >> 24)),
            state: State::new(self.appliance.class, false, self.battery.fifteenths()),
            true_power_w: whole(power_w),
            must_move: self.battery.take_in(self.appliance.charging_w(), interval.ms(), battery_wh),
        }
    }
}

impl Home {
    #[cold]
    pub(super) fn move_level(&mut self, world: &mut World, index: u32, now_us: u64) {
        let before = self.household.appliance.spent;
        self.household.appliance.spent = self.household.battery.move_level(world.factory.battery_wh, before);
        self.update_claim(world, index, now_us);
        if self.household.appliance.spent != before
            && let Some(order) = self.device.order(self.household.clock.read(now_us))
        {
            self.household.obey(world, index, now_us, order);
        }
    }
}
