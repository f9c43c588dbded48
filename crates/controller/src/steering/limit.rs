//! The orders between which one feeder stays within its load limit.
//!
//! A load, plus what the devices had been told to give at its time, is the feeder's own demand. The bounds follow from
//! that. While a bound acts, a rise of the demand counts at once and a fall slowly, so that devices which are stronger
//! or slower than is assumed can't make the order ring.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::control::Load;
use nordlicht_core::settings::LIMIT_TARGET;
use nordlicht_wire::FULL_ACTIVATION;

use super::makeup::SUBSCRIPTION;
use super::response::{FULL, OLDEST, Response, Swing};

/// The time constant with which a fall of the demand is believed. It doubles each time that the feeder passes its
/// limit again within [`FORGIVING`], and halves in each such time.
const RELEASE: Duration = Duration::from_millis(2500);
const LONGEST_RELEASE: Duration = Duration::from_secs(80);
const FORGIVING: Duration = Duration::from_secs(200);
/// A load that is still over the limit this long after an order answered it shows that devices give less than is
/// assumed. From then on its excess counts double every [`DOUBLING`], up to the full order.
const PATIENCE: Duration = Duration::from_millis(500);
const DOUBLING: Duration = Duration::from_millis(150);
/// For this long after a step of what is asked, a change of the demand may only be the devices' own way of following.
/// It is acted on, but not remembered.
const SETTLING: Duration = Duration::from_millis(1500);
const LEAST_STEP: u16 = 50;
/// Slow classes get up to twice the order that they need in the end.
const LEAST_QUICK: f32 = 0.5;
/// Devices that go unheard still draw power. Each one heard stands for at most so many that were never heard.
const MOST_SCALE: f32 = 10.0;
/// So many devices can stand for a feeder of any size.
const SAMPLE: f32 = 30.0;
/// Towards the limit on load, and towards that on injection.
const SIGNS: [f32; 2] = [1.0, -1.0];

/// The most that a feeder may be drawing of itself, and the most that it may be feeding in.
#[derive(Clone, Copy)]
struct Demand {
    /// Without the part that orders had taken off, since what is known of the swing may change.
    load_w: [f32; 2],
    response: Response,
}

impl Demand {
    fn watts(&self, swing: &Swing) -> [f32; 2] {
        [0, 1].map(|side| self.load_w[side] + SIGNS[side] * self.response.watts(swing))
    }
}

#[derive(Default)]
pub struct Bounds {
    /// `None` bounds nothing.
    orders: Option<[i16; 2]>,
    demand: Option<Demand>,
    /// Since when each limit is known to be passed, and the relief that is asked on top for that.
    over: [Option<(Mono, f32)>; 2],
    last_over: Option<Mono>,
    /// What it was last asked, and when that last moved its order by a step.
    wanted: i16,
    stepped: Option<Mono>,
    /// How often [`RELEASE`] has been doubled.
    caution: f32,
    /// Whether each bound changed the last order.
    acts: [bool; 2],
    /// When the newest load that counted was measured, or bounds were taken from the holder.
    known: Mono,
    /// The most devices heard, and when nearly as many last were.
    usual: (f32, Mono),
}

impl Bounds {
    /// The lowest and the highest order.
    pub fn orders(&self) -> [i16; 2] {
        self.orders.unwrap_or([-FULL_ACTIVATION, FULL_ACTIVATION])
    }

    pub fn apply(&self, order: i16) -> i16 {
        let [low, high] = self.orders();
        order.clamp(low, high)
    }

    /// For how many devices a load stands, unless it is old or of too few.
    pub fn admit(&mut self, at: Mono, load: &Load, enrolled: f32) -> Option<f32> {
        let heard = load.devices as f32;
        if self.demand.is_some() && at <= self.known {
            return None;
        }
        if heard >= 0.9 * self.usual.0 || at.since(self.usual.1) > SUBSCRIPTION {
            let most = if heard >= 0.9 * self.usual.0 { self.usual.0.max(heard) } else { heard };
            self.usual = (most.min(enrolled), at);
        }
        let is_enough = heard >= SAMPLE.min(self.usual.0 / MOST_SCALE).max(1.0);
        is_enough.then(|| (MOST_SCALE * heard).max(self.usual.0).min(enrolled))
    }

    /// Takes a load that was admitted: `load_w` for the whole feeder, whose devices had been told to give `response`.
    /// They may be a little behind that, or ahead.
    pub fn on_load(
        &mut self,
        [at, now]: [Mono; 2],
        heard: u32,
        [load_w, limit_w]: [f32; 2],
        ([earlier, response, later], swing): ([Response; 3], &Swing),
    ) {
        let passed = at.since(std::mem::replace(&mut self.known, at));
        let mut new = Demand { load_w: SIGNS.map(|sign| sign * load_w), response };
        let (old_w, new_w) = (self.demand.unwrap_or(new).watts(swing), new.watts(swing));
        let unsure_w = [earlier, later].map(|it| (it.watts(swing) - response.watts(swing)).abs());
        let (unsure_w, is_settling) =
            (unsure_w[0].max(unsure_w[1]), self.stepped.is_some_and(|it| at < it + SETTLING));
        self.caution = (self.caution - passed.div_duration_f32(FORGIVING)).max(0.0);
        let release = RELEASE.mul_f32(self.caution.exp2());
        for side in 0..2 {
            let excess_w = new.load_w[side] - LIMIT_TARGET * limit_w;
            if new.load_w[side] > limit_w {
                let is_again = self.last_over.replace(at).is_some_and(|last| at < last + FORGIVING);
                self.caution += f32::from(is_again && self.over[side].is_none() && release < LONGEST_RELEASE);
                let since = self.over[side].map_or(now, |(since, _)| since);
                let doublings = at.since(since + PATIENCE).div_duration_f32(DOUBLING).min(20.0);
                self.over[side] = Some((since, excess_w * (doublings.exp2() - 1.0)));
            } else {
                self.over[side] = None;
            }
            // A few devices can show an overload at once, but not that it has ended.
            let believed = match 2.0 * heard as f32 >= self.usual.0 {
                false => passed.div_duration_f32(LONGEST_RELEASE),
                true if self.acts[side] && !is_settling => passed.div_duration_f32(release),
                true => 1.0,
            };
            let fall_w = old_w[side] - new_w[side];
            let doubt_w =
                (fall_w * (1.0 - believed.min(1.0))).max(0.0).max(fall_w.clamp(-unsure_w, unsure_w));
            // While the power moves, the demand changes only as far as it must. And what is not believed yet never takes
            // the load past zero.
            new.load_w[side] += if fall_w < 0.0 {
                fall_w.max(-unsure_w)
            } else {
                doubt_w.min(LIMIT_TARGET * limit_w + unsure_w)
            };
        }
        self.demand = Some(new);
    }

    pub fn update(&mut self, now: Mono, response: &Response, swing: &Swing, limit_w: f32) {
        let Some(demand_w) = self.demand.map(|demand| demand.watts(swing)) else { return };
        let [low, high] = [0, 1].map(|side| {
            let over = self.over[side].filter(|_| now.since(self.known) < OLDEST);
            let needed_w = demand_w[side] + over.map_or(0.0, |(_, more_w)| more_w) - LIMIT_TARGET * limit_w;
            let (sign, watts) = (SIGNS[side], SIGNS[side] * needed_w);
            // Slow classes are hurried into relief, but never into load.
            let orders = [swing.order_for(watts), response.order_for(swing, watts, LEAST_QUICK)];
            sign * (sign * orders[0]).max(sign * orders[1]).clamp(-FULL, FULL).ceil()
        });
        // Under a narrow limit the two can cross.
        let middle = ((low + high) / 2.0).round();
        self.orders = Some([low.min(middle) as i16, high.max(middle) as i16]);
    }

    /// Notes the bounds of a command, which were to hold `wanted`.
    pub fn on_told(&mut self, now: Mono, [low, high]: [i16; 2], wanted: [i16; 2]) {
        let [old, new] =
            [std::mem::replace(&mut self.wanted, wanted[0]), wanted[0]].map(|it| it.max(low).min(high));
        self.stepped = if old.abs_diff(new) >= LEAST_STEP { Some(now) } else { self.stepped };
        self.acts = [wanted[0].min(wanted[1]) < low, wanted[0].max(wanted[1]) > high];
    }

    /// Takes the holder's bounds, if it has no fresh load of its own.
    pub fn inherit(&mut self, now: Mono, [low, high]: [i16; 2]) {
        if self.demand.is_none() || now.since(self.known) > OLDEST {
            *self =
                Self { orders: Some([low, high.max(low)]), known: now, usual: self.usual, ..Self::default() };
        }
    }

    /// A feeder that is not heard keeps its bounds for as long as its devices may be obeying.
    pub fn expire(&mut self, now: Mono, unheard_vote: bool) {
        if unheard_vote {
            self.usual.1 = now;
        } else if now.since(self.known) > SUBSCRIPTION {
            *self = Self { usual: self.usual, ..Self::default() };
        }
    }

    /// What the devices were taken to give was wrong. The bounds stand until the next load.
    pub fn forget_demand(&mut self) {
        (self.demand, self.caution, self.last_over) = (None, 0.0, None);
    }

    pub fn acts(&self) -> bool {
        self.acts != [false; 2]
    }
}
