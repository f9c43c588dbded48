//! What devices are expected to give for the orders that they were told, as time passes.

use std::collections::VecDeque;
use std::ops::{Add, Mul};
use std::time::Duration;

use nordlicht_core::message::power::{ByClass, Headroom};
use nordlicht_wire::{Class, FULL_ACTIVATION, WINDOW_MS};

pub const FULL: f32 = FULL_ACTIVATION as f32;
/// The time that [`Response::step`] lets pass.
pub const STEP: Duration = Duration::from_millis(25);
/// The oldest report that can be held against the orders of its time.
pub const OLDEST: Duration = Duration::from_secs(4);
/// Devices may wait this long before they act on an order, or before their readings show it.
pub const LONGEST_DELAY: Duration = Duration::from_millis(2200);
pub const WINDOW: Duration = Duration::from_millis(WINDOW_MS);
const WINDOW_STEPS: usize = (WINDOW_MS / STEP.as_millis() as u64) as usize;
const KEPT_STEPS: usize =
    ((OLDEST.as_millis() + LONGEST_DELAY.as_millis()) / STEP.as_millis()) as usize + 3 * WINDOW_STEPS;
/// In the order of [`Class::ALL`]. Devices may be far from these: both loops go by what is measured.
pub const LAG_S: [f32; 4] = [0.1, 20.0, 2.0, 0.4];
/// An order aims at the power of this much later, so quick classes stand in for slow ones.
const HORIZON: Duration = Duration::from_millis(500);

/// The share of a gap that each class closes in this time.
fn closed_in(time: Duration) -> [f32; 4] {
    LAG_S.map(|lag_s| 1.0 - (-time.as_secs_f32() / lag_s).exp())
}

/// The shares of the headroom up and down on which an order draws.
pub fn sides(order: f32) -> [f32; 2] {
    [order.max(0.0) / FULL, (-order).max(0.0) / FULL]
}

pub fn side_of(watts: f32) -> usize {
    usize::from(watts < 0.0)
}

fn combine(one: ByClass, other: ByClass, join: impl Fn(f32, f32) -> f32) -> ByClass {
    std::array::from_fn(|class| [0, 1].map(|side| join(one[class][side], other[class][side])))
}

/// The watts that each class gives at full activation, and takes at its opposite.
#[derive(Clone, Copy, Debug, Default)]
pub struct Swing(pub ByClass);

impl Swing {
    pub fn of(classes: [Headroom; 4]) -> Self {
        Self(classes.map(|it| [it.up_w as f32, it.down_w as f32]))
    }

    /// Up and down.
    pub fn total(&self) -> [f32; 2] {
        [0, 1].map(|side| self.0.iter().map(|class| class[side]).sum())
    }

    /// The greater side.
    pub fn size(&self) -> f32 {
        self.total().into_iter().fold(0.0, f32::max)
    }

    /// Each side times its own factor.
    pub fn by_side(self, factors: [f32; 2]) -> Self {
        Self(combine(self.0, [factors; 4], Mul::mul))
    }

    /// Each class times its own factor.
    pub fn times(self, factors: [f32; 4]) -> Self {
        Self(combine(self.0, factors.map(|factor| [factor; 2]), Mul::mul))
    }

    /// With the heat pumps as quick as chargers. That is for a guess, since counting on relief that never comes would
    /// let a feeder's load creep up for a minute.
    pub fn hastened(mut self) -> Self {
        let slowest = std::mem::take(&mut self.0[Class::HeatPump as usize]);
        self.0[Class::Charger as usize].iter_mut().zip(slowest).for_each(|(own, more)| *own += more);
        self
    }

    /// The share of a side that acts within this time.
    pub fn share_within(&self, side: usize, time: Duration) -> f32 {
        self.times(closed_in(time)).total()[side].max(1e-3) / self.total()[side].max(1e-3)
    }

    pub fn beyond(self, other: Self) -> Self {
        Self(combine(self.0, other.0, |one, other| (one - other).max(0.0)))
    }

    /// The order that gives these watts once every class has settled.
    pub fn order_for(&self, watts: f32) -> f32 {
        FULL * watts / self.total()[side_of(watts)].max(1.0)
    }
}

impl Add for Swing {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(combine(self.0, other.0, Add::add))
    }
}

impl Mul<f32> for Swing {
    type Output = Self;

    fn mul(self, factor: f32) -> Self {
        self.times([factor; 4])
    }
}

/// The share of each side of its headroom that each class gives.
#[derive(Clone, Copy, Debug, Default)]
pub struct Response(pub ByClass);

impl Response {
    pub fn step(&mut self, ordered: [f32; 2]) {
        static CLOSED: std::sync::LazyLock<[f32; 4]> = std::sync::LazyLock::new(|| closed_in(STEP));
        for (class, closed) in self.0.iter_mut().zip(*CLOSED) {
            for (given, ordered) in class.iter_mut().zip(ordered) {
                // A gap that shrank for ever would end in subnormal numbers, which are slow.
                let gap = ordered - *given;
                *given += if gap.abs() < 1e-6 { gap } else { closed * gap };
            }
        }
    }

    pub fn watts(&self, swing: &Swing) -> f32 {
        combine(self.0, swing.0, Mul::mul).iter().map(|[up, down]| up - down).sum()
    }

    /// The order that gives these watts soon. It counts on at least `least_quick` of the swing to act by then, which
    /// bounds the harm if slow classes are quicker than is assumed.
    pub fn order_for(&self, swing: &Swing, watts: f32, least_quick: f32) -> f32 {
        static CLOSED: std::sync::LazyLock<[f32; 4]> = std::sync::LazyLock::new(|| closed_in(HORIZON));
        let side = side_of(watts);
        let (all_w, quick_w) = (swing.total()[side], swing.times(*CLOSED).total()[side]);
        let haste = ((least_quick * all_w - quick_w) / (all_w - quick_w).max(1.0)).max(0.0);
        let closed = CLOSED.map(|closed| closed + haste * (1.0 - closed));
        swing.times(closed).order_for(watts - self.watts(&swing.times(closed.map(|closed| 1.0 - closed))))
    }
}

impl Mul<f32> for Response {
    type Output = Self;

    fn mul(self, devices: f32) -> Self {
        Self((Swing(self.0) * devices).0)
    }
}

/// What a feeder's devices held in one step.
#[derive(Clone, Copy, Default)]
pub struct Held {
    /// The order of those that follow, and of those that overrule.
    pub orders: [f32; 2],
    /// The share of the second.
    pub overruling: f32,
}

impl Held {
    fn sides(self) -> [f32; 2] {
        let [follow, overrule] = self.orders.map(sides);
        [0, 1].map(|side| follow[side] + self.overruling * (overrule[side] - follow[side]))
    }
}

/// A feeder's responses of the last seconds, one for each step and the newest first.
pub struct Past(VecDeque<(Response, Held)>);

impl Default for Past {
    fn default() -> Self {
        Self(vec![Default::default(); KEPT_STEPS].into())
    }
}

impl Past {
    pub const STEPS: usize = KEPT_STEPS;

    pub fn now(&self) -> Response {
        self.0[0].0
    }

    pub fn step(&mut self, held: Held) {
        let mut next = self.now();
        next.step(held.sides());
        self.0.pop_back();
        self.0.push_front((next, held));
    }

    /// The mean over a window that ended so long ago.
    pub fn window(&self, age: Duration) -> Response {
        let first = (age.div_duration_f32(STEP) as usize).min(KEPT_STEPS - WINDOW_STEPS);
        let add =
            |sum, (it, _): &(Response, _)| combine(sum, it.0, |sum, part| sum + part / WINDOW_STEPS as f32);
        Response(self.0.range(first..first + WINDOW_STEPS).fold(ByClass::default(), add))
    }

    /// The least and the most that a swing gave in any window that ended within these ages.
    pub fn range_w(&self, [youngest, oldest]: [Duration; 2], swing: &Swing) -> [f32; 2] {
        let between = (1..).map(|count| youngest + WINDOW * count).take_while(|age| *age < oldest);
        let watts = between.chain([youngest, oldest]).map(|age| self.window(age).watts(swing));
        watts.fold([f32::MAX, f32::MIN], |[least, most], it| [least.min(it), most.max(it)])
    }

    /// Takes no order to have held in a window that ended so long ago. Later ones may have arrived.
    pub fn void(&mut self, age: Duration) {
        let first = (age.div_duration_f32(STEP) as usize).min(KEPT_STEPS - WINDOW_STEPS - 1);
        let mut response = self.0[first + WINDOW_STEPS].0;
        for (index, (given, held)) in self.0.range_mut(..first + WINDOW_STEPS).enumerate().rev() {
            held.orders = if index < first { held.orders } else { [0.0; 2] };
            response.step(held.sides());
            *given = response;
        }
    }

    /// Takes this share of the devices to have overruled since so long ago. It adds only the difference, so what
    /// [`Self::assume`] has set stands.
    pub fn overrule(&mut self, age: Duration, share: f32) {
        let mut more = Response::default();
        for (given, held) in self.0.iter_mut().take(age.div_duration_f32(STEP) as usize).rev() {
            let old = held.sides();
            held.overruling = share;
            more.step([0, 1].map(|side| held.sides()[side] - old[side]));
            given.0 = combine(given.0, more.0, Add::add);
        }
    }

    /// Takes a class to have given this all along.
    pub fn assume(&mut self, class: usize, given: [f32; 2]) {
        self.0.iter_mut().for_each(|(response, _)| response.0[class] = given);
    }
}
