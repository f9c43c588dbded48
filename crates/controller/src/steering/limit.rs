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

use super::makeup::{SAMPLE, SUBSCRIPTION};
use super::overloads::{FORGIVING, Overloads, Relief};
use super::response::{FULL, LONGEST_DELAY, OLDEST, Response, Swing};

/// The time constant with which a fall of the demand is believed. It doubles each time that the feeder passes its
/// limit again within [`FORGIVING`], and halves in each such time.
const RELEASE: Duration = Duration::from_millis(2500);
const LONGEST_RELEASE: Duration = Duration::from_secs(80);
/// A load shows a fall to have lasted at most this long, however long ago the last one was.
const LONGEST_SHOWN: Duration = Duration::from_millis(400);
/// For this long after a step of what is asked, a change of the demand may only be the devices' own way of following.
/// It is acted on, but not remembered.
const SETTLING: Duration = Duration::from_millis(1500);
/// A feeder whose newest load is older is unheard.
const SILENCE: Duration = Duration::from_secs(1);
const LEAST_STEP: u16 = 50;
/// Slow classes get up to twice the order that they need in the end.
const LEAST_QUICK: f32 = 0.5;
/// Devices that go unheard still draw power. Each one heard stands for at most so many that were never heard.
const MOST_SCALE: f32 = 10.0;
/// Towards the limit on load, and towards that on injection.
pub const SIGNS: [f32; 2] = [1.0, -1.0];

/// The most that a feeder may be drawing of itself, and the most that it may be feeding in.
#[derive(Clone, Copy)]
struct Demand {
    /// Without the part that orders had taken off, since what is known of a device's swing may change.
    load_w: [f32; 2],
    /// Summed over the devices that obeyed then.
    response: Response,
}

impl Demand {
    fn watts(&self, each: &Swing) -> [f32; 2] {
        [0, 1].map(|side| self.load_w[side] + SIGNS[side] * self.response.watts(each))
    }
}

/// A load that was admitted.
pub struct Measured {
    pub at: Mono,
    pub heard: u32,
    /// The most that the whole feeder may be drawing, and feeding in.
    pub load_w: [f32; 2],
    /// The part of that which stands for offline devices. It goes up to the limit.
    pub offline_w: [f32; 2],
    /// What devices that the load lacks may add to that.
    pub absent_w: f32,
    /// What its devices had been told to give, summed over those that obeyed.
    pub response: Response,
    /// The least and the most that this makes in watts: with the feeder's own delay, and with the longest.
    pub given_w: [[f32; 2]; 2],
    /// The same, if they still held any earlier order that had not lapsed.
    pub held_w: [f32; 2],
    /// The devices held orders, and those are known.
    pub is_sure: bool,
    /// Commands that name the classes are in force.
    pub is_armed: bool,
    /// The limit is passed by the least error.
    pub is_narrow: bool,
    /// The swing is by the devices' word, and no guess.
    pub is_reported: bool,
}

#[derive(Default)]
pub struct Bounds {
    /// `None` bounds nothing.
    orders: Option<[i16; 2]>,
    demand: Option<Demand>,
    /// As the load showed it when most devices were last heard.
    of_all: Option<Demand>,
    /// The demand at the last load and its offline part, whatever has been forgotten since.
    last: Option<(Demand, [f32; 2])>,
    /// The limit has changed since that load.
    has_new_limit: bool,
    pub overloads: Overloads,
    /// What it was last asked, and when that last moved its order by a step.
    wanted: i16,
    stepped: Option<Mono>,
    /// How often [`RELEASE`] has been doubled.
    caution: f32,
    /// Whether each bound changed the last order.
    acts: [bool; 2],
    /// When the newest load that counted was measured, or bounds were taken from the holder.
    known: Mono,
    /// The first of those, whatever has been forgotten since.
    newest: Mono,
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
        if enrolled == 0.0 || at <= self.newest || (self.demand.is_some() && at <= self.known) {
            return None;
        }
        if heard >= 0.9 * self.usual.0 || at.since(self.usual.1) > SUBSCRIPTION {
            let most = if heard >= 0.9 * self.usual.0 { self.usual.0.max(heard) } else { heard };
            self.usual = (most.min(enrolled), at);
        }
        let is_enough = heard >= SAMPLE.min(self.usual.0 / MOST_SCALE).max(1.0);
        is_enough.then(|| (MOST_SCALE * heard).max(self.usual.0).min(enrolled))
    }

    pub fn on_load(&mut self, now: Mono, measured: &Measured, each: &Swing, limit_w: f32) {
        let Measured { at, heard, load_w, absent_w, response, given_w, is_narrow, .. } = *measured;
        let passed = at.since(std::mem::replace(&mut self.known, at));
        self.newest = at;
        // What the orders have added to each side's load. If that is unsure, a first load counts as demand in full.
        let pushed_w = SIGNS.map(|sign| (-sign * response.watts(each)).max(0.0));
        let unsure_push_w = if measured.is_sure { [0.0; 2] } else { pushed_w };
        let first = Demand { load_w: [0, 1].map(|side| load_w[side] + unsure_push_w[side]), response };
        let mut new = Demand { load_w, response };
        let (old_w, new_w) = (self.demand.unwrap_or(first).watts(each), new.watts(each));
        let is_settling = self.stepped.is_some_and(|it| at < it + SETTLING);
        self.caution = (self.caution - passed.div_duration_f32(FORGIVING)).max(0.0);
        self.overloads.forgive(if is_narrow { Duration::MAX } else { passed });
        let release = RELEASE.mul_f32(self.caution.exp2());
        // Those that are missing would follow a push as soon as they are back.
        let is_pushed = (0..2).any(|side| self.acts[side] && pushed_w[side] > 0.0);
        let are_few = (heard as f32) < self.usual.0 * if is_pushed { 0.9 } else { 0.5 };
        for side in 0..2 {
            let is_clear = load_w[side] > limit_w || load_w[side] + absent_w <= limit_w;
            if !is_clear {
                self.overloads.interrupt(side);
            }
            let least_w = SIGNS[side] * given_w[1][side];
            let relief = (measured.is_reported && !is_narrow).then(|| Relief {
                least_w,
                likely_w: new_w[side] - load_w[side],
                soon: each.share_within(side, LONGEST_DELAY),
            });
            let is_again = is_clear
                && self.overloads.on_load(
                    [at, now],
                    side,
                    [load_w[side], limit_w],
                    relief,
                    measured.is_armed,
                );
            self.caution += f32::from(is_again && release < LONGEST_RELEASE);
            let beyond_w = |range_w: [f32; 2], end: usize| (range_w[end] - response.watts(each)).abs();
            let unsure_w = beyond_w(given_w[0], 0).max(beyond_w(given_w[0], 1));
            // A limit that has not been passed yet is approached as if the devices had the longest delay.
            let is_untried = !self.overloads.was_over(side, at) && !is_narrow;
            let late_w = unsure_w.max(beyond_w(given_w[1], 1 - side) * f32::from(is_untried));
            // So is a limit towards which the order pushes, since the last commands may have been lost.
            let lost_w = beyond_w(measured.held_w, 1 - side) * f32::from(pushed_w[side] > 0.0 && !is_narrow);
            let late_w = late_w.max(lost_w).max(unsure_push_w[side]);
            let shown = passed.min(LONGEST_SHOWN);
            let believed =
                if self.acts[side] && !is_settling { shown.div_duration_f32(release) } else { 1.0 };
            let fall_w = old_w[side] - new_w[side];
            let mut doubt_w = fall_w * (1.0 - believed.min(1.0));
            // A few devices can show an overload at once, but not that the one which all had shown has ended.
            if let Some(of_all) = self.of_all.as_mut().filter(|_| are_few) {
                let fall_w = (of_all.watts(each)[side] - new_w[side]).min(fall_w).max(0.0);
                of_all.load_w[side] -= fall_w * passed.div_duration_f32(LONGEST_RELEASE).min(1.0);
                doubt_w = doubt_w.max(fall_w);
            }
            let doubt_w = doubt_w.min(LIMIT_TARGET * limit_w + late_w);
            // While the power moves, the demand changes only as far as it must. And what is not believed yet never takes
            // the load past zero.
            new.load_w[side] +=
                if fall_w < 0.0 { fall_w.max(-unsure_w) } else { doubt_w.max(fall_w.min(late_w + absent_w)) };
            let most_w = self.overloads.most_relief_w(side, now) + LIMIT_TARGET * limit_w;
            new.load_w[side] -= (new.watts(each)[side] - most_w.max(load_w[side] + least_w)).max(0.0);
        }
        (self.demand, self.last, self.has_new_limit) = (Some(new), Some((new, measured.offline_w)), false);
        self.of_all =
            self.of_all.filter(|_| are_few).or(measured.is_sure.then_some(Demand { load_w, response }));
    }

    /// The side whose bound gives relief, and the demand there.
    pub fn held(&self, each: &Swing) -> Option<(usize, f32)> {
        let side = self.acts.iter().position(|acts| *acts)?;
        Some((side, self.demand?.watts(each)[side]))
    }

    /// A device's swing has truly changed since the last load, so the demand stays.
    pub fn rebase(&mut self, old: &Swing, new: &Swing) {
        if let Some(demand) = &mut self.demand {
            let more_w = demand.response.watts(new) - demand.response.watts(old);
            (0..2).for_each(|side| demand.load_w[side] -= SIGNS[side] * more_w);
        }
    }

    /// A report shows more headroom. Loads have shown its relief already, so only the last can raise the demand.
    pub fn on_more_headroom(&mut self, old: &Swing, new: &Swing) {
        let Some(shown_w) = self.of_all.map(|it| it.watts(new)) else { return };
        self.rebase(old, new);
        if let Some(demand) = &mut self.demand {
            let watts = demand.watts(new);
            (0..2).for_each(|side| demand.load_w[side] += (shown_w[side] - watts[side]).max(0.0));
        }
    }

    /// Relief can count on the first so many `devices`. The room that it leaves must do for the second.
    pub fn update(
        &mut self,
        now: Mono,
        response: &Response,
        (each, devices): (&Swing, [f32; 2]),
        limit_w: f32,
    ) {
        let Some(demand_w) = self.demand_w(now, each, limit_w) else { return };
        let order = |side: usize, devices: f32| {
            let more_w = self.overloads.more_w(side) * f32::from(now.since(self.known) < OLDEST);
            let needed_w = (demand_w[side] + more_w - LIMIT_TARGET * limit_w)
                .min(self.overloads.most_relief_w(side, now));
            let (sign, watts, swing) = (SIGNS[side], SIGNS[side] * needed_w, &(*each * devices));
            // Slow classes are hurried into relief, but never into load.
            let orders = [swing.order_for(watts), response.order_for(swing, watts, LEAST_QUICK)];
            sign * (sign * orders[0]).max(sign * orders[1]).clamp(-FULL, FULL).ceil()
        };
        let [[low, high], [low_of_all, high_of_all]] =
            devices.map(|devices| [0, 1].map(|side| order(side, devices)));
        // The two can cross. Relief that may only be late must not pass the other limit when it comes.
        let middle = match [0, 1].map(|side| self.overloads.may_be_waiting(side, now)) {
            [true, false] => high.min(low),
            [false, true] => low.max(high),
            _ => ((low + high) / 2.0).round(),
        };
        let (low, high) = (low.min(middle), high.max(middle));
        let low = low_of_all.min(high.min(0.0)).max(low);
        self.orders = Some([low as i16, high_of_all.max(low.max(0.0)).min(high) as i16]);
    }

    /// A demand that was forgotten still serves for a new limit, if no load comes.
    fn demand_w(&self, now: Mono, each: &Swing, limit_w: f32) -> Option<[f32; 2]> {
        self.demand.map(|demand| demand.watts(each)).or_else(|| {
            let (last, offline_w) = self.last.filter(|_| self.has_new_limit && self.is_unheard(now))?;
            Some(
                [0, 1]
                    .map(|side| last.watts(each)[side] - (offline_w[side] - LIMIT_TARGET * limit_w).max(0.0)),
            )
        })
    }

    pub fn on_limit(&mut self, [old_w, new_w]: [f32; 2]) {
        self.has_new_limit |= new_w != old_w;
        // The demand counts offline devices up to the limit.
        if new_w < 0.9 * old_w {
            self.forget_demand();
        }
    }

    fn is_unheard(&self, now: Mono) -> bool {
        now.since(self.newest) > SILENCE
    }

    /// Its bounds, if a controller that starts now would not find them by itself.
    pub fn to_share(&self, now: Mono) -> Option<[i16; 2]> {
        // After a new limit, full bounds replace those that it has shared before.
        let is_news =
            |orders: &[i16; 2]| self.has_new_limit || *orders != [-FULL_ACTIVATION, FULL_ACTIVATION];
        self.orders.filter(|orders| self.is_unheard(now) && is_news(orders))
    }

    /// Takes what the holder has shared.
    pub fn adopt(&mut self, now: Mono, bounds: Option<[i16; 2]>) {
        if let Some(bounds) = bounds.filter(|_| self.demand.is_none()) {
            self.inherit(now, bounds);
        }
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
            let Self { last, has_new_limit, .. } = *self;
            *self = Self {
                orders: Some([low, high.max(low)]),
                known: now,
                last,
                has_new_limit,
                ..self.lasting()
            };
        }
    }

    /// The holder's command has no limit for the feeder. That shows only that its bounds allow what was `wanted`.
    pub fn allow(&mut self, now: Mono, wanted: [i16; 2]) {
        if wanted.map(|order| self.apply(order)) != wanted {
            self.inherit(
                now,
                wanted.into_iter().fold(self.orders(), |[low, high], it| [low.min(it), high.max(it)]),
            );
        }
    }

    /// A feeder that is not heard keeps its bounds for as long as its devices may be obeying.
    /// Its own votes show that even where most of the region's unheard devices are off.
    pub fn expire(&mut self, now: Mono, unheard_vote: bool, has_voters: bool) {
        if unheard_vote {
            self.usual.1 = now;
        } else if !has_voters && now.since(self.known) > SUBSCRIPTION {
            *self = self.lasting();
        }
    }

    /// What it knows of the devices, without the bounds.
    fn lasting(&self) -> Self {
        Self {
            usual: self.usual,
            newest: self.newest,
            overloads: self.overloads.lasting(),
            ..Self::default()
        }
    }

    /// What the devices were taken to give was wrong. The bounds stand until the next load.
    pub fn forget_demand(&mut self) {
        (self.demand, self.of_all, self.caution) = (None, None, 0.0);
        self.overloads.forget();
    }

    pub fn acts(&self) -> bool {
        self.acts != [false; 2]
    }
}
