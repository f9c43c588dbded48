//! One feeder: who on it can push, who does obey, and the orders that keep it within its limit.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::census::Claims;
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::Learned;
use nordlicht_core::settings::LIMIT_TARGET;
use nordlicht_wire::{Class, FULL_ACTIVATION, FeederId, Limit};

use super::demand::{Evidence, Obeying};
use super::orders::{PATIENT, Recent};
use super::swing::Swing;
use super::{FULL, LEAST_OBEYING};

/// The limit on drawing, and that on feeding in.
const SIGNS: [f32; 2] = [1.0, -1.0];
/// A load is the present for this long, which a gateway's successor needs to hear all devices.
const FRESH: Duration = Duration::from_secs(3);
/// A load stands for its feeder if it has this share of the devices.
const WHOLE: f32 = 0.9;
/// Within this time every device has greeted, so the census has newer baselines than a load from before.
const GREETED: Duration = Duration::from_secs(30);
/// Devices without a current report are taken to have at most so many times the feeder's mean headroom.
const LARGEST: f32 = 4.0;
/// A device that has just been counted shows in a load within this time. Until then it is not missed.
const SHOWING: Duration = Duration::from_millis(600);

/// The newest load, and what follows from it.
#[derive(Clone, Copy)]
struct Heard {
    at: Mono,
    load: Load,
    /// The headroom that holds a command, and when that last grew.
    holding_w: f32,
    joined: Mono,
    /// Towards each limit.
    demand_w: [f32; 2],
}

/// The least of a figure in the last one to two [`SHOWING`]s.
#[derive(Default)]
struct Lasting {
    spans: [Swing; 2],
    next: Mono,
}

impl Lasting {
    fn note(&mut self, now: Mono, swing: Swing) -> Swing {
        if now >= self.next {
            (self.spans, self.next) = ([self.spans[1], swing], now + SHOWING);
        }
        self.spans[1] = self.spans[1].min(swing);
        self.spans[0].min(self.spans[1])
    }
}

pub struct Feeder {
    pub id: FeederId,
    pub enrolled: u32,
    pub limit_w: f32,
    /// Of all devices that the commands count. No other can push.
    pub claims: Claims,
    heard: Option<Heard>,
    /// The counted devices that are neither in the load nor vote. The others outside the load still get commands.
    stopped: f32,
    missing: Lasting,
    /// The part of the counted headroom that answers an order.
    pub obeying: Swing,
    /// The lowest and the highest order.
    pub bounds: [i16; 2],
}

impl Feeder {
    pub fn new(id: FeederId) -> Self {
        let (enrolled, limit_w, claims, heard, stopped, missing, obeying) = Default::default();
        let bounds = [-FULL_ACTIVATION, FULL_ACTIVATION];
        Self { id, enrolled, limit_w, claims, heard, stopped, missing, obeying, bounds }
    }

    pub fn counted(&self) -> Swing {
        self.claims.total().into()
    }

    pub fn fresh(&self, now: Mono) -> Option<&Load> {
        self.heard.as_ref().filter(|heard| now < heard.at + FRESH).map(|heard| &heard.load)
    }

    /// The part of the counted headroom whose classes act slowly.
    pub fn slow(&self) -> Swing {
        [Class::HeatPump, Class::Charger]
            .map(|class| self.claims.headroom[class as usize].into())
            .into_iter()
            .sum()
    }

    /// How many devices its load has, and how many more are counted.
    pub fn attendance(&self, now: Mono) -> [f32; 2] {
        let heard = self.fresh(now).map_or(0, |load| load.devices);
        [heard, self.claims.seats.saturating_sub(heard)].map(|devices| devices as f32)
    }

    /// Whether its bounds rest on a demand that was last known, since no load stands for it.
    pub fn is_capped(&self, now: Mono) -> bool {
        let heard = self.attendance(now)[0];
        heard < WHOLE * (self.claims.seats as f32 - self.stopped)
            && self.bounds != [-FULL_ACTIVATION, FULL_ACTIVATION]
    }

    /// Whether its gateway has heard most of the counted devices, if only some minutes ago.
    fn is_known(&self, load: &Load) -> bool {
        (load.devices + load.silent.devices) as f32 >= WHOLE * self.claims.seats as f32
    }

    /// Every aggregator passes on the same loads, some of them late. A gateway that has just got the feeder sends loads
    /// that lack most devices, and doesn't know that it lacks them.
    pub fn wants(&self, at: Mono, load: &Load) -> bool {
        self.heard.is_none_or(|last| {
            let is_worse = self.is_known(&last.load) && !self.is_known(load);
            at > last.at && load.time != last.load.time && (!is_worse || at >= last.at + FRESH / 2)
        })
    }

    pub fn on_load(&mut self, at: Mono, load: &Load, orders: Recent) {
        let (obeying, unheard_w) = (self.obeying_in(load), self.unheard_w(load));
        let holding_w = (obeying.current + obeying.unsure).size();
        let joined =
            self.heard.filter(|last| last.holding_w >= WHOLE * holding_w).map_or(at, |last| last.joined);
        let orders = if at < joined + PATIENT { orders.or_none() } else { orders };
        let demand_w = [0, 1].map(|side| {
            let sign = SIGNS[side];
            let evidence = Evidence {
                sign,
                limit_w: self.limit_w,
                power_w: sign * load.power_w as f32,
                unheard_w: unheard_w[side],
                claimed_w: (!self.is_known(load)).then_some(sign * self.claims.baseline_w as f32),
                delivered_w: sign * (load.quick.delivered_w + load.slow.delivered_w) as f32,
                obeying,
                slow: self.slow().towards(sign) / self.counted().towards(sign).max(1.0),
                orders,
            };
            evidence.demand_w(self.heard.map(|last| last.demand_w[side]))
        });
        self.heard = Some(Heard { at, load: *load, holding_w, joined, demand_w });
    }

    /// What a standby needs to keep its bounds, if a fresh load doesn't tell it all.
    pub fn learned(&self, now: Mono, is_limited: bool) -> Option<Learned> {
        let Heard { load, demand_w, .. } = self.heard?;
        (is_limited || self.fresh(now).is_none()).then_some(Learned { load, demand_w })
    }

    pub fn adopt(&mut self, at: Mono, demand_w: [f32; 2]) {
        if let Some(heard) = self.heard.as_mut().filter(|heard| heard.at < at + SHOWING) {
            heard.demand_w = demand_w;
        }
    }

    /// `votes` has the least and the most devices that run by the feeder's own votes. Within those, it goes by `share`,
    /// which is the region's.
    pub fn on_votes(&mut self, now: Mono, share: f32, votes: [f32; 2]) {
        let [heard, unheard] = self.attendance(now);
        let [least, most] = votes.map(|running| ((running - heard) / unheard.max(1.0)).clamp(0.0, 1.0));
        self.stopped = unheard * (1.0 - share.clamp(least, most));
    }

    /// The headroom of the devices that are seen to hold a command, and of those that run unheard.
    pub fn seen_obeying(&self, now: Mono) -> [Swing; 2] {
        let Obeying { current, unsure, unheard } =
            self.obeying_in(self.fresh(now).unwrap_or(&Load::default()));
        let holding = self.counted().min(current + unsure);
        [holding, unheard.min(self.counted() - holding)]
    }

    /// Settles who obeys. While `is_ignored`, no commands get through to the region, and all will obey when they do.
    pub fn take_stock(&mut self, now: Mono, is_ignored: bool) {
        let missing = if is_ignored {
            Swing::default()
        } else {
            self.counted() - self.seen_obeying(now).into_iter().sum()
        };
        self.obeying = self.counted() - self.missing.note(now, missing);
        self.set_bounds(now);
    }

    /// A push is sized for all devices that are counted, and relief for those that obey.
    pub fn set_bounds(&mut self, now: Mono) {
        let (counted, target_w) = (self.counted(), LIMIT_TARGET * self.limit_w);
        let excess_w = self.demand_w(now).map(|demand_w| demand_w - target_w);
        let [low, high] = [0, 1].map(|side| {
            let (sign, obeying_w) = (SIGNS[side], self.obeying.towards(SIGNS[side]));
            if excess_w[side] <= 0.0 {
                let has_room = -excess_w[side] >= counted.towards(-sign);
                return if has_room { -sign } else { counted.order_for(sign * excess_w[side]) };
            }
            // A few that can't hold the feeder anyway must not get an order that is too much once the rest are back.
            let is_futile = obeying_w < excess_w[side].min(LEAST_OBEYING * counted.towards(sign));
            let relief_w = excess_w[side].min(-excess_w[1 - side]).max(0.0);
            (if is_futile { counted } else { self.obeying }).order_for(sign * relief_w)
        });
        let [low, high] = [(low * FULL).ceil() as i16, (high * FULL).floor() as i16];
        // They cross only by the room that is kept for devices which don't obey. Relief comes before that.
        self.bounds = if low > 0 { [low, high.max(low)] } else { [low.min(high), high] };
    }

    pub fn bounded(&self, order: i16) -> i16 {
        order.clamp(self.bounds[0], self.bounds[1])
    }

    pub fn limit(&self) -> Limit {
        Limit { feeder: self.id, low: self.bounds[0], high: self.bounds[1] }
    }

    /// What it gives for an order, beyond any relief that it needs anyway.
    pub fn gives_w(&self, order: i16) -> f32 {
        let at = |order| self.obeying.at(f32::from(self.bounded(order)) / FULL);
        at(order) - at(0)
    }

    /// Towards each limit. Without loads it is the last that was known, unless the devices' hellos say more.
    fn demand_w(&self, now: Mono) -> [f32; 2] {
        let claimed_w = SIGNS.map(|sign| sign * self.claims.baseline_w as f32);
        match &self.heard {
            Some(heard) if now < heard.at + FRESH => heard.demand_w,
            Some(heard) if now < heard.at + GREETED => {
                [0, 1].map(|side| heard.demand_w[side].max(claimed_w[side]))
            }
            _ => claimed_w,
        }
    }

    /// The demand of the devices that a load lacks, towards each limit.
    ///
    /// Those that run say theirs in hellos, once they miss their acks. The others count as they were last heard. One
    /// that has stopped may be off or only offline, so it counts where it adds to the load, and not where it takes from it.
    fn unheard_w(&self, load: &Load) -> [f32; 2] {
        let (running, Claims { unacked_seats, unacked_baseline_w, .. }) =
            (self.running_outside(load), self.claims);
        let share = |devices: f32| (devices / load.silent.devices.max(1) as f32).min(1.0);
        let [draw_w, feed_w] = [load.silent.draw_w, load.silent.feed_w].map(|watts| watts as f32);
        let with = |telling: f32| {
            let told_w = unacked_baseline_w as f32 * telling / unacked_seats.max(1) as f32;
            let (adding, taking) = (1.0 - share(telling), share(running) - share(telling));
            [told_w + adding * draw_w - taking * feed_w, -told_w + adding * feed_w - taking * draw_w]
        };
        let (told_w, last_w) = (with(running.min(unacked_seats as f32)), with(0.0));
        // If devices that are heard lack acks too, the hellos show only their common mean.
        if WHOLE * unacked_seats as f32 <= running {
            told_w
        } else {
            [0, 1].map(|at| told_w[at].max(last_w[at]))
        }
    }

    /// The census has the headroom of the devices for which a load has no current report.
    fn obeying_in(&self, load: &Load) -> Obeying {
        let outdated = Swing::from(load.quick.outdated) + load.slow.outdated.into();
        let current = Swing::from(load.quick.headroom) + load.slow.headroom.into() - outdated;
        let unheard = self.claims.seats.saturating_sub(load.devices);
        let silent = unheard.min(load.silent.devices);
        let rest = self.counted() - current - load.idle.into();
        let of_silent =
            rest.min(Swing::from(load.silent.headroom) * (silent as f32 / load.silent.devices.max(1) as f32));
        // The rest may also have the claims of devices that have just run empty, or have a fault.
        let others = load.unsure + unheard - silent;
        let largest = self.counted() * (LARGEST / self.claims.seats.max(1) as f32);
        let each = largest.min((rest - of_silent) * (1.0 / others.max(1) as f32));
        let unsure = outdated + (each * load.unsure as f32 - outdated);
        let strangers = (rest - of_silent - unsure).min(each * (unheard - silent) as f32);
        let running = self.running_outside(load) / unheard.max(1) as f32;
        Obeying { current, unsure, unheard: (of_silent + strangers) * running }
    }

    fn running_outside(&self, load: &Load) -> f32 {
        (self.claims.seats.saturating_sub(load.devices) as f32 - self.stopped).max(0.0)
    }
}
