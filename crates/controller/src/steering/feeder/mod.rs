//! One feeder: what it was told and what it has reported, each with its time.

mod reports;

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::Learned;
use nordlicht_core::settings::LIMIT_TARGET;
use nordlicht_wire::{Class, FULL_ACTIVATION, FeederId, Limit};

pub use self::reports::Context;
use super::arrivals::Arrivals;
use super::baseline::Baseline;
use super::doubts::{Absent, Returned};
use super::limit::{Bounds, Measured, SIGNS};
use super::makeup::{self, Makeup, SUBSCRIPTION};
use super::peak::Peak;
use super::reach::Reach;
use super::response::{FULL, Held, LAG_S, Past, STEP, Swing, side_of};
use super::voters::Voters;
use super::{HOLD, LEAST_OBEYING};

/// From a command's signing to its devices, with the step by which [`Past`] runs ahead.
const DOWN: Duration = Duration::from_millis(55);
/// Devices may be this much earlier or later than that.
const SLACK: Duration = Duration::from_millis(100);
/// Delivery is held against the orders of this time before and after.
const AROUND: Duration = Duration::from_millis(300);
/// A limit under this share of the swing is passed by the least error, so overshoots say nothing of a dead time.
const NARROW: f32 = 0.03;
/// Under a smaller order, a fall of the load says nothing of the headroom.
const LEAST_TOLD: f32 = 0.1;
/// A controller that has known the orders for longer keeps its own account of what quick classes gave.
const JUST_STARTED: Duration = Duration::from_secs(1);
/// Devices that get commands say so within this time, if their firmware ever does.
const MUTE: Duration = Duration::from_secs(10);
/// Chargers that start from rest are near their order after this long.
const RECOVERY: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct Feeder {
    pub id: FeederId,
    pub enrolled: u32,
    pub arrivals: Arrivals,
    pub limit_w: f32,
    pub bounds: Bounds,
    pub makeup: Makeup,
    pub voters: Voters,
    pub returned: Returned,
    absent: Absent,
    baseline: Baseline,
    /// What its devices that obey give at full activation, up and down.
    pub headroom_w: [f32; 2],
    past: Past,
    /// The last order of the devices that follow, and of those that overrule.
    told: [i16; 2],
    /// The order that its devices were last seen to give, which stands in while none is known.
    seen: f32,
    /// What earlier orders have left was taken from a report, and from the holder.
    has_reported: bool,
    has_adopted: bool,
    /// For how long it has known the orders.
    followed: Duration,
    /// Its devices have said that they hold a command. Some firmware never does.
    has_obeyed: bool,
    /// The last load before they did.
    unconfirmed: Option<Mono>,
    reach: Reach,
    /// Until then, devices that have come back may be on their way from anywhere.
    recovered: Mono,
    limited: Option<Mono>,
    /// Of the last load: the devices that had a link, those of them that an order can count on, and the shares of
    /// batteries and of those that overrule.
    devices: f32,
    obeying: f32,
    /// The most that have a link, were heard of late or are awaited. Any order may reach them all.
    most: f32,
    heard: Peak,
    most_heard: f32,
    batteries: f32,
    overruling: f32,
}

impl Feeder {
    /// What it gives for an order. That counts from its order at no activation, so relief is no part of it.
    pub fn gives_w(&self, order: i16) -> f32 {
        let at = |order: i16| f32::from(order) / FULL * self.headroom_w[side_of(order.into())];
        at(self.bounds.apply(order)) - at(self.bounds.apply(0))
    }

    pub fn on_told(&mut self, now: Mono, wanted: [i16; 2], limit: Option<&Limit>) {
        let [low, high] = limit.map_or([-FULL_ACTIVATION, FULL_ACTIVATION], |it| [it.low, it.high]);
        self.told = wanted.map(|order| order.max(low).min(high));
        self.bounds.on_told(now, [low, high], wanted);
        self.limited = if self.bounds.acts() { Some(now) } else { self.limited };
    }

    /// Lets a step pass, in which its last order held, or none is known.
    pub fn step(&mut self, holds: bool) {
        let orders = self.told.map(|order| if holds { order.into() } else { self.seen });
        self.seen *= f32::from(!holds);
        self.followed += STEP * u32::from(holds);
        self.past.step(Held { orders, overruling: self.overruling });
    }

    /// `at` is when the load was measured.
    pub fn on_load(&mut self, [at, now]: [Mono; 2], load: &Load, typical: &Swing, armed_since: Option<Mono>) {
        let Some(devices) = self.bounds.admit(at, load, self.enrolled as f32) else { return };
        let share = |count: u32| (count as f32 / load.devices as f32).min(1.0);
        (self.devices, self.batteries) =
            (self.voters.obeying(load.devices as f32, devices), share(load.batteries));
        let age = now.since(at) + DOWN;
        // The sample that makes a device overrule still has the power from before.
        if std::mem::replace(&mut self.overruling, share(load.overruling)) != self.overruling {
            self.past.overrule(age, self.overruling);
        }
        // Commands give no relief where they don't arrive, however long they are given.
        self.has_obeyed |= load.obeying > 0;
        if !self.has_obeyed {
            self.unconfirmed = Some(at);
        } else if let Some(then) = self.unconfirmed.take() {
            // The firmware does say so, so none held a command then.
            self.past.void(now.since(then) + DOWN);
        }
        let is_commanded = self.has_obeyed && armed_since.is_some_and(|since| at >= since + 2 * AROUND);
        let linked_w = load.power_w as f32 * self.devices / load.devices as f32;
        let reported = self.makeup.obeying_share(typical).unwrap_or((at, share(load.obeying)));
        let range = Some(self.reach.on_load(at, load, reported)).filter(|_| is_commanded).unwrap_or([1.0; 2]);
        let is_idle = self.has_obeyed && load.obeying == 0;
        if is_idle {
            self.past.void(age);
            self.seen = 0.0;
        }
        if is_commanded && self.reach.has_risen() && self.told != [0; 2] {
            self.recovered = at + RECOVERY;
        }
        let reached = self.reach_within(range, age, [linked_w, self.devices / devices], typical);
        let least = LEAST_OBEYING.min(self.needed_share(typical));
        // What is left of earlier orders is that of all.
        let (is_deaf, obeying) = (range[1] < least, self.devices * if is_idle { 1.0 } else { reached });
        self.most = self.most_reached(at, load.devices as f32, devices);
        // Devices that are just back may be on their way. And those of a deaf feeder must not find the full order.
        let is_rising = range[1] > reported.1;
        self.obeying = if is_rising || reached < least { self.devices } else { obeying };
        let (response, is_armed) = (self.past.window(age) * obeying, armed_since.is_some() && !is_deaf);
        let absent_w = self.absent.on_load(at, load, self.devices);
        let is_narrow = self.limit_w < NARROW * self.each_for_limit(typical).size() * self.devices;
        let is_reported = self.makeup.is_reported();
        self.returned.on_load(linked_w * devices / self.devices / self.limit_w);
        if is_reported && !is_narrow && absent_w == 0.0 {
            self.look_for_headroom((at, age), [linked_w, self.devices / devices], obeying, typical);
        }
        let each = self.each_for_limit(typical);
        let given_w = self.given_w(age, &(each * obeying));
        let each_w =
            self.voters.mean_demand_w(at, given_w[1].map(|given_w| (linked_w + given_w) / self.devices));
        // Devices that are cut off have the same demand as those heard, and give no relief. But they may be off, so they
        // never make room, and are made up for only until the others draw nothing.
        let (others_w, most_w) = (each_w * (devices - self.devices), LIMIT_TARGET * self.limit_w);
        let offline_w = SIGNS.map(|sign| (sign * others_w).clamp(0.0, most_w));
        let load_w = [linked_w + offline_w[0], -linked_w + offline_w[1]];
        let measured = Measured {
            at,
            heard: load.devices,
            load_w,
            offline_w,
            absent_w,
            response,
            given_w,
            held_w: self.range_w(age, HOLD, &(each * obeying)),
            is_sure: (load.obeying > 0 || self.is_mute())
                && armed_since.is_some_and(|since| at + JUST_STARTED * u32::from(self.has_adopted) >= since),
            is_armed,
            is_narrow,
            is_reported,
        };
        self.bounds.on_load(now, &measured, &each, self.limit_w);
        self.update_bounds(now, typical);
    }

    /// How many devices an order may reach, after a load of so many `heard` that stands for `devices`.
    fn most_reached(&mut self, at: Mono, heard: f32, devices: f32) -> f32 {
        let (most_heard, enrolled) = (self.heard.note(at, heard, SUBSCRIPTION), self.enrolled as f32);
        let newly_heard = (most_heard - std::mem::replace(&mut self.most_heard, most_heard)).max(0.0);
        self.arrivals.on_more_heard(newly_heard);
        (most_heard.max(self.devices).min(devices).max(self.voters.certain()) + self.arrivals.unheard(at))
            .min(enrolled)
    }

    /// Whether its firmware is taken never to say that it holds a command. Firmware that reports headroom does say so,
    /// so one such device shows that commands are being lost.
    fn is_mute(&self) -> bool {
        !self.has_obeyed && self.followed > MUTE && self.makeup.is_all_guessed()
    }

    /// The share of its headroom that ends its overload, or all if it has none.
    fn needed_share(&self, typical: &Swing) -> f32 {
        let each = self.each_for_limit(typical);
        let needed =
            |(side, held_w): (usize, f32)| (held_w - self.limit_w) / (each.total()[side] * self.devices);
        self.bounds.held(&each).map(needed).filter(|share| *share > 0.0).unwrap_or(1.0)
    }

    /// The share of the headroom that obeys, with which a load of this `share` of the devices changes the demand least.
    fn reach_within(
        &self,
        [least, most]: [f32; 2],
        age: Duration,
        [load_w, share]: [f32; 2],
        typical: &Swing,
    ) -> f32 {
        let each = self.each_for_limit(typical);
        let told_w = self.past.window(age).watts(&each) * self.devices;
        match self.bounds.held(&each).filter(|_| told_w.abs() >= 1.0) {
            Some((side, held_w)) => ((SIGNS[side] * held_w * share - load_w) / told_w).max(least).min(most),
            None => most,
        }
    }

    /// The least and the most that a swing gave in a load so old: with the feeder's own delay, and with the longest.
    fn given_w(&self, age: Duration, swing: &Swing) -> [[f32; 2]; 2] {
        let delay = self.bounds.overloads.delay;
        [delay, delay.max(self.makeup.longest_delay())].map(|delay| self.range_w(age, delay, swing))
    }

    /// The same, with any delay up to this one.
    fn range_w(&self, age: Duration, delay: Duration, swing: &Swing) -> [f32; 2] {
        self.past.range_w([age.saturating_sub(SLACK), age + SLACK + delay], swing)
    }

    /// A load far below what the relief explains shows more headroom. It is that of this `share` of the devices.
    fn look_for_headroom(
        &mut self,
        (at, age): (Mono, Duration),
        [load_w, share]: [f32; 2],
        obeying: f32,
        typical: &Swing,
    ) {
        let known = self.each_for_limit(typical);
        let Some((side, held_w)) = self.bounds.held(&known) else { return };
        let told = self.past.window(age).0[Class::Battery as usize][side] * obeying;
        if told > LEAST_TOLD * obeying {
            let most_w = SIGNS[side] * (load_w + self.given_w(age, &(known * obeying))[1][1 - side]);
            let (fall_w, limit_w) = (held_w * share - most_w, LIMIT_TARGET * self.limit_w);
            self.returned.on_fall(at, side, [fall_w, limit_w], told, known.total()[side]);
            self.bounds.rebase(&known, &self.each_for_limit(typical));
        }
    }

    pub fn update_bounds(&mut self, now: Mono, typical: &Swing) {
        self.bounds.update(
            now,
            &self.past.now(),
            (&self.each_for_limit(typical), [self.obeying, self.most]),
            self.limit_w,
        );
    }

    /// Whether loads of it have come, and no report yet.
    pub fn awaits_report(&self) -> bool {
        self.devices > 0.0 && self.makeup.latest.is_none()
    }

    /// `None` if it has learned nothing, unless that is news.
    pub fn learned(&self, now: Mono, is_news: bool) -> Option<Learned> {
        let bounds = self.bounds.to_share(now);
        let it = Learned { bounds, ..self.makeup.learned(self.id, self.past.now().0, self.bounds.acts()) };
        (is_news
            || bounds.is_some()
            || it.surplus != 0.0
            || it.gain.is_some()
            || it.whole.is_some()
            || it.lags.is_some())
        .then_some(it)
    }

    pub fn adopt(&mut self, now: Mono, learned: &Learned) {
        self.makeup.adopt(now, learned);
        if self.makeup.speeds.adopt(learned.lags) {
            self.bounds.forget_demand();
        }
        if !std::mem::replace(&mut self.has_adopted, true) {
            self.has_reported = true;
            for class in (0..4).filter(|class| self.followed < JUST_STARTED || LAG_S[*class] > 1.0) {
                self.past.assume(class, learned.response[class]);
            }
            self.bounds.forget_demand();
        }
        self.bounds.adopt(now, learned.bounds);
    }

    /// Of one device, if a report or a load has told of any.
    pub fn each(&self, typical: &Swing) -> Option<Swing> {
        self.makeup.each(typical).or_else(|| (self.devices > 0.0).then(|| makeup::guess(self.batteries)))
    }

    fn each_for_limit(&self, typical: &Swing) -> Swing {
        self.returned.added_to(self.each(typical).unwrap_or_default())
    }
}
