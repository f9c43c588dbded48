//! The megawatts of one region: its dispatch, its feeders' limits, and the boost that makes up for those.
//!
//! Both loops work from what each feeder was told and what it has reported, each with its time. The holder tells the
//! standbys every order, so they know the same. `docs/control.md` and `docs/power.md` explain the rules.

mod arrivals;
mod baseline;
mod dispatch;
mod doubts;
mod feeder;
mod gauge;
mod limit;
mod makeup;
mod overloads;
mod peak;
mod reach;
mod response;
mod speeds;
mod trust;
mod voters;

use std::time::Duration;

use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::{Dispatching, FeederPower, Learned, Told};
use nordlicht_core::panel::{NOMINAL_QUOTA, Panel};
use nordlicht_core::settings::Dispatch;
use nordlicht_core::{ClusterTime, Mono, Roster, Settings};
use nordlicht_wire::{FULL_ACTIVATION, FeederId, Limit, MAX_HOLD_MS, RegionId, Seat};

use self::dispatch::Dispatcher;
use self::feeder::{Context, Feeder};
use self::peak::Peak;
use self::response::{FULL, OLDEST, Past, STEP, Swing, WINDOW, side_of};

const HOLD: Duration = Duration::from_millis(MAX_HOLD_MS as u64);
/// How often the region's headroom is added up.
const STOCKTAKING: Duration = Duration::from_millis(100);
/// A sender's clock may be this far ahead.
const MOST_LEAD_US: u64 = 200_000;
/// Reports that are older say nothing of who obeys now.
const RECENT: Duration = Duration::from_millis(1200);
/// If less of the headroom obeys, commands are not getting through. Their return must not find the full order.
const LEAST_OBEYING: f32 = 0.1;
/// A dispatch that limits hold back takes at most this share of the room that an answer to the frequency makes.
const MOST_TAKEN: f32 = 0.2;
/// A count of voters shows more devices than are known if it is so many standard errors higher.
const SURE: f32 = 3.0;
/// Those who have lost their vote are counted for at most this long.
const FORMER_VOTERS: Duration = Duration::from_millis(1500);
/// Devices that leave a feeder's roll have stopped voting on their former seats after this long.
const LEAVING: Duration = Duration::from_secs(4);
/// A controller that starts has a report of every feeder within this time.
const FIRST_REPORTS: Duration = Duration::from_secs(5);
/// How often the holder passes on what it has learned.
const SHARING: Duration = Duration::from_millis(300);

/// What the law and the operator ask of a region's devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asked {
    pub response: i16,
    pub offset: i16,
    /// The offset serves a dispatch, and no setpoint.
    pub is_dispatch: bool,
}

impl Asked {
    pub fn activation(self) -> i16 {
        self.response.saturating_add(self.offset).clamp(-FULL_ACTIVATION, FULL_ACTIVATION)
    }
}

#[derive(Default)]
pub struct Steering {
    region: RegionId,
    /// Sorted by id.
    feeders: Vec<Feeder>,
    /// Their ids, apart, so that a search touches few cache lines.
    ids: Vec<FeederId>,
    /// The seats of all regions that were left for another feeder.
    moved: Option<u32>,
    /// When it last counted the voters on new seats.
    polled: Mono,
    dispatcher: Dispatcher,
    has_dispatch: bool,
    /// What it asked when that last moved by a tenth.
    settled_w: i64,
    /// When the last known order was given, and since when they have named the classes without a gap.
    told: Option<Mono>,
    armed_since: Option<Mono>,
    /// When the frequency last cancelled most of the offset. What is delivered then is mostly the baselines' error.
    cancelled: Option<Mono>,
    /// Until then the holder's sum of the headroom stands, unless every feeder has reported.
    inherits_until: Mono,
    shared: Mono,
    /// Until then it shares every feeder, so that no standby keeps the trust of a dispatch that has ended.
    shares_all_until: Mono,
    stepped: Mono,
    counted: Mono,
    /// The mean headroom of a device of each class.
    typical: Swing,
    /// Whether any feeder reports, and whether hardly any of their devices obey.
    is_heard: bool,
    is_ignored: bool,
    /// The share of its devices that vote, unless the quota is raised.
    voting: f32,
    /// Until then, counts have voters of a larger share.
    counts_from: Mono,
    meters: Peak,
    /// Until then, votes may be of devices that have left, or come from two seats. They don't raise that peak.
    leaving_until: Mono,
    alive: f32,
    /// The share of the devices that no gateway hears which still vote, and so obey.
    unheard_alive: f32,
}

impl Steering {
    pub fn configure(&mut self, region: RegionId, roster: &Roster, settings: &Settings) {
        let moved = roster.feeders().iter().fold(0, |sum, roll| roll.moved().saturating_add(sum));
        let just_moved = self.moved.replace(moved).map(|before| moved.saturating_sub(before));
        let before: u32 = self.feeders.iter().map(|feeder| feeder.enrolled).sum();
        let mut known = std::mem::take(&mut self.feeders).into_iter().peekable();
        for (id, roll) in (0..=FeederId::MAX).zip(roster.feeders()).filter(|(_, roll)| roll.region == region)
        {
            while known.next_if(|feeder| feeder.id < id).is_some() {}
            let mut feeder = known.next_if(|feeder| feeder.id == id).unwrap_or_default();
            if roll.open() < feeder.enrolled {
                feeder.makeup.on_departure(self.stepped, feeder.enrolled - roll.open());
                self.leaving_until = self.stepped + LEAVING;
            }
            feeder.arrivals.on_roll(self.stepped, roll, just_moved);
            (feeder.id, feeder.enrolled) = (id, roll.open());
            let limit_w = settings.feeder_limit_w(id, feeder.enrolled) as f32;
            feeder.bounds.on_limit([std::mem::replace(&mut feeder.limit_w, limit_w), limit_w]);
            if feeder.enrolled == 0 {
                feeder.bounds = Default::default();
            }
            self.feeders.push(feeder);
        }
        let enrolled = self.feeders.iter().map(|feeder| feeder.enrolled).sum();
        self.meters.lower(before.saturating_sub(enrolled) as f32);
        let voting = Panel::of(enrolled).share(NOMINAL_QUOTA);
        if voting < 0.95 * std::mem::replace(&mut self.voting, voting) {
            self.counts_from = self.stepped + FORMER_VOTERS;
        }
        self.feeders.iter_mut().for_each(|feeder| feeder.voters.is_sample = self.voting < 1.0);
        (self.region, self.ids) = (region, self.feeders.iter().map(|feeder| feeder.id).collect());
    }

    /// Each feeder, with its enrolled devices.
    pub fn feeders(&self) -> impl Iterator<Item = (FeederId, u32)> + Clone {
        self.feeders.iter().map(|feeder| (feeder.id, feeder.enrolled))
    }

    /// Every aggregator passes on the same loads, some of them late. Only a newer one counts.
    pub fn on_load(&mut self, now: Mono, time: ClusterTime, load: &Load) {
        if let (Ok(index), Some(at)) = (self.ids.binary_search(&load.feeder), date(now, time, load.time)) {
            self.step_to(now);
            let armed_since = self.armed_since.filter(|_| self.is_told(now));
            self.feeders[index].on_load([at, now], load, &self.typical, armed_since);
        }
    }

    pub fn on_power(&mut self, now: Mono, time: ClusterTime, power: &FeederPower) {
        let end = ClusterTime(power.window.end_ms().saturating_mul(1000));
        let (Ok(index), Some(at)) = (self.ids.binary_search(&power.feeder), date(now, time, end)) else {
            return;
        };
        self.step_to(now);
        let armed_since = self.armed_since.filter(|_| self.is_told(now) && !self.is_ignored);
        let is_told = self.told.is_some_and(|last| at < last + HOLD + WINDOW);
        let is_dispatching =
            self.dispatcher.state.offset != 0 && self.cancelled.is_none_or(|it| at > it + RECENT);
        let context = Context { typical: &self.typical, is_told, armed_since, is_dispatching };
        self.feeders[index].on_power([at, now], power, context);
    }

    /// Takes the order of another controller, which holds the lease.
    pub fn on_told(&mut self, now: Mono, time: ClusterTime, told: &Told) {
        let is_news = |at: &Mono| self.told.is_none_or(|last| *at >= last);
        let Some(at) = date(now, time, told.time).filter(is_news) else { return };
        self.step_to(at);
        if self.told.is_none() {
            self.inherits_until = now + FIRST_REPORTS;
        }
        self.note_order(at, told, true);
        let own = self.dispatcher.state.swing.filter(|_| self.is_heard);
        self.dispatcher.state = Dispatching { swing: own.or(told.dispatching.swing), ..told.dispatching };
    }

    /// What the standbys should know, if it is time to tell them.
    pub fn share(&mut self, now: Mono) -> Vec<Learned> {
        if now.since(self.shared) < SHARING {
            return Vec::new();
        }
        self.shared = now;
        self.feeders.iter().filter_map(|it| it.learned(now, now < self.shares_all_until)).collect()
    }

    /// Takes what the holder has shared.
    pub fn on_learned(&mut self, now: Mono, feeders: &[Learned]) {
        for learned in feeders {
            if let Ok(index) = self.ids.binary_search(&learned.feeder) {
                self.feeders[index].adopt(now, learned);
            }
        }
    }

    /// Takes the seats that vote, which are this share of those that run. It reads them only while it awaits some.
    pub fn on_voters(&mut self, now: Mono, seats: impl Iterator<Item = Seat>, share: f32) {
        if now.since(self.polled) < STOCKTAKING {
            return;
        }
        self.polled = now;
        if self.feeders.iter().all(|feeder| feeder.arrivals.first().is_none()) {
            return;
        }
        let mut voters = vec![0.0; self.feeders.len()];
        for seat in seats {
            if let Ok(index) = self.ids.binary_search(&seat.feeder) {
                voters[index] +=
                    f32::from(self.feeders[index].arrivals.first().is_some_and(|it| seat.index >= it));
            }
        }
        self.feeders.iter_mut().zip(voters).for_each(|(it, voters)| it.arrivals.on_voters(voters, share));
    }

    /// Lets time pass. Call it every 20 ms or so, with the meters that votes show to be alive: the region's, and
    /// each feeder's.
    pub fn follow(&mut self, now: Mono, meters: Option<f32>, meters_of: impl Fn(FeederId) -> Option<f32>) {
        self.step_to(now);
        if now.since(self.counted) >= STOCKTAKING {
            self.counted = now;
            let is_sound = now >= self.counts_from;
            for feeder in &mut self.feeders {
                feeder.voters.on_count(now, meters_of(feeder.id).filter(|_| is_sound));
            }
            self.take_stock(now, meters.filter(|_| is_sound));
        }
    }

    /// The offset for a dispatch, and the watts that it stands for.
    pub fn offset(&mut self, dispatch: Option<Dispatch>, time: ClusterTime) -> (i16, i64) {
        let (offset, asked_w) = self.dispatcher.offset(dispatch, time);
        if std::mem::replace(&mut self.has_dispatch, asked_w != 0) && asked_w == 0 {
            // What was measured in one dispatch says little of the next.
            self.feeders.iter_mut().for_each(|feeder| feeder.makeup.trust = Default::default());
            self.shares_all_until = self.stepped + HOLD;
        }
        if asked_w.abs_diff(self.settled_w) > asked_w.unsigned_abs() / 10 {
            self.settled_w = asked_w;
            self.feeders.iter_mut().for_each(|feeder| feeder.makeup.trust.restart());
        }
        (offset, asked_w)
    }

    /// Whether any feeder can't follow this.
    pub fn binds(&self, asked: Asked) -> bool {
        self.binds_at(asked.activation()) || self.binds_at(asked.offset)
    }

    /// The boost and the limits that go with what is asked, or with `None` for a disarmed region. It takes them to be
    /// ordered now.
    pub fn order(&mut self, now: Mono, time: ClusterTime, asked: Option<Asked>) -> Told {
        self.step_to(now);
        let boost = asked.map_or(0, |asked| self.boost(asked));
        let wanted = asked.map_or([0; 2], |asked| [asked.activation() + boost, asked.offset]);
        let is_limited =
            |feeder: &&Feeder| asked.is_some() && wanted.map(|it| feeder.bounds.apply(it)) != wanted;
        let limit = |it: &Feeder| {
            let [low, high] = it.bounds.orders();
            Limit { feeder: it.id, low, high }
        };
        let limits = self.feeders.iter().filter(is_limited).map(limit).collect();
        self.dispatcher.state.offset = asked.filter(|it| it.is_dispatch).map_or(0, |it| it.offset);
        let (region, dispatching, is_armed) = (self.region, self.dispatcher.state, asked.is_some());
        let told = Told { region, time, wanted, is_armed, boost, limits, dispatching };
        self.note_order(now, &told, false);
        told
    }

    /// Whether an order that it knows is in force.
    fn is_told(&self, now: Mono) -> bool {
        self.told.is_some_and(|last| now < last + HOLD)
    }

    fn note_order(&mut self, at: Mono, told: &Told, is_anothers: bool) {
        let has_lapsed = self.told.replace(at).is_none_or(|last| at >= last + HOLD);
        self.armed_since = told.is_armed.then(|| self.armed_since.filter(|_| !has_lapsed).unwrap_or(at));
        if 2 * told.wanted[0].abs() < told.wanted[1].abs() {
            self.cancelled = Some(at);
        }
        let mut limits = told.limits.iter().peekable();
        for feeder in &mut self.feeders {
            while limits.next_if(|limit| limit.feeder < feeder.id).is_some() {}
            let limit = limits.next_if(|limit| limit.feeder == feeder.id);
            feeder.on_told(at, told.wanted, limit);
            match limit {
                _ if !(is_anothers && told.is_armed) => {}
                Some(limit) => feeder.bounds.inherit(at, [limit.low, limit.high]),
                None => feeder.bounds.allow(at, told.wanted),
            }
        }
    }

    fn step_to(&mut self, now: Mono) {
        let earliest = now.0.saturating_sub(Past::STEPS as u64 * STEP.as_micros() as u64);
        self.stepped = self.stepped.max(Mono(earliest));
        while self.stepped + STEP <= now {
            self.stepped = self.stepped + STEP;
            let holds = self.is_told(self.stepped);
            self.feeders.iter_mut().for_each(|feeder| feeder.step(holds));
            self.dispatcher.step(holds);
        }
    }

    /// Adds up the headroom of all devices that obey, heard or not.
    fn take_stock(&mut self, now: Mono, meters: Option<f32>) {
        let unheard_vote = self.unheard_alive >= 0.5;
        for feeder in &mut self.feeders {
            feeder.makeup.expire(now, unheard_vote);
            feeder.bounds.expire(now, unheard_vote, feeder.voters.any());
            feeder.returned.expire(now);
            feeder.arrivals.expire(now);
        }
        let sum = |part: &dyn Fn(&Feeder) -> f32| self.feeders.iter().map(part).sum::<f32>();
        let (heard, enrolled) = (sum(&|it| it.makeup.heard()), sum(&|it| it.enrolled as f32));
        let mut twice = 0.0;
        if let Some(meters) = meters {
            let span = makeup::FAILOVER * 3 / 4;
            let most = if now < self.leaving_until { self.meters.note(now, 0.0, span) } else { meters };
            let alive = self.meters.note(now, meters.min(most), span).max(meters);
            twice = (heard - alive).max(0.0);
            // Where a sample votes, its error must not pass for devices that no gateway has ever heard.
            let known = sum(&|it| it.makeup.most_heard().min(it.enrolled as f32));
            self.alive = if alive < known + SURE * (known / self.voting - known).sqrt() {
                alive.min(known)
            } else {
                alive
            };
        }
        self.unheard_alive = ((self.alive - heard) / (enrolled - heard).max(0.5)).clamp(0.0, 1.0);
        self.typical = makeup::typical(self.feeders.iter().flat_map(|it| &it.makeup.whole).map(|it| &it.1));

        let lacks_reports = now < self.inherits_until && self.feeders.iter().any(Feeder::awaits_report);
        (self.is_ignored, self.is_heard) = (self.hardly_any_obey(), heard > 0.0 && !lacks_reports);

        let known = self.feeders.iter().filter_map(|it| Some((it.each(&self.typical)?, it.enrolled as f32)));
        let (sum, devices) =
            known.fold((Swing::default(), 0.0), |sum, it| (sum.0 + it.0 * it.1, sum.1 + it.1));
        let mean = if devices > 0.0 { sum * (1.0 / devices) } else { makeup::guess(1.0) };
        // Devices that have moved are in their former feeder's last report, and may be in the new one's too.
        let departed = self.feeders.iter().map(|it| it.makeup.heard_of_departed(it.enrolled)).sum::<f32>();
        let twice = (twice / departed.max(1.0)).min(1.0);
        let mut all = Swing::default();
        for feeder in &mut self.feeders {
            let each = feeder.makeup.each(&self.typical).unwrap_or(mean);
            let swing =
                feeder.makeup.obeying(feeder.enrolled as f32, self.unheard_alive, &self.typical, each);
            let gone = twice * feeder.makeup.heard_of_departed(feeder.enrolled);
            let swing = swing * (1.0 - gone / feeder.makeup.heard().max(1.0));
            (feeder.headroom_w, all) = (swing.total(), all + swing);
            feeder.update_bounds(now, &self.typical);
        }
        // With no feeder heard, the dispatch holds.
        if self.is_heard {
            self.dispatcher.state.swing = Some(all.0);
            let surplus =
                self.feeders.iter().map(|it| it.makeup.trust.surplus * it.enrolled as f32).sum::<f32>();
            self.dispatcher.surplus = surplus / enrolled.max(1.0);
        }
    }

    fn hardly_any_obey(&self) -> bool {
        let latest = self.feeders.iter().filter_map(|it| Some((&it.makeup, it.makeup.latest.as_ref()?)));
        let newest = latest.clone().map(|(_, (at, _))| *at).max().unwrap_or_default();
        let (mut offered_w, mut obeying_w) = (0.0, 0.0);
        for (makeup, (_, power)) in latest.filter(|(_, (at, _))| newest.since(*at) < RECENT) {
            let [all_w, following_w] = makeup.obedience(power, &self.typical).map(|[up, down]| up + down);
            (offered_w, obeying_w) = (offered_w + all_w, obeying_w + following_w);
        }
        obeying_w < LEAST_OBEYING * offered_w
    }

    fn binds_at(&self, order: i16) -> bool {
        self.feeders.iter().any(|feeder| feeder.bounds.apply(order) != order)
    }

    /// The least boost with which the region gives the watts of the response and those of the offset. Beside limited
    /// feeders, it makes up for unequal headroom up and down where the two are opposed.
    fn boost(&self, asked: Asked) -> i16 {
        let (activation, are_opposed) =
            (asked.activation(), asked.response.signum() * asked.offset.signum() < 0);
        if !are_opposed && (activation == 0 || !(self.binds_at(activation) || self.binds_at(0))) {
            return 0;
        }
        let given_w = |order: i16| self.feeders.iter().map(|feeder| feeder.gives_w(order)).sum::<f32>();
        let free_w = |order: i16| {
            let headroom_w = self.feeders.iter().map(|feeder| feeder.headroom_w[side_of(order.into())]);
            f32::from(order) / FULL * headroom_w.sum::<f32>()
        };
        let (wanted_w, least) = if are_opposed {
            let (response_w, sign) = (free_w(asked.response), asked.offset.signum());
            let most_w = given_w(sign * FULL_ACTIVATION).abs() + MOST_TAKEN * response_w.abs();
            (response_w + free_w(asked.offset).clamp(-most_w, most_w), 0)
        } else {
            (free_w(activation), activation.abs())
        };
        let sign = match (are_opposed, wanted_w) {
            (true, 0.0) => return 0,
            (true, _) => wanted_w.signum() as i16,
            (false, _) => activation.signum(),
        };
        // Half a step short is near enough, so that rounding causes no boost.
        let enough_w = wanted_w.abs() - free_w(sign).abs() / 2.0;
        let sizes: Vec<i16> = (least..FULL_ACTIVATION).collect();
        let size = least + sizes.partition_point(|&size| given_w(sign * size).abs() < enough_w) as i16;
        sign * size - activation
    }
}

/// When something of cluster time `then` was, unless that is too long ago or ahead.
fn date(now: Mono, time: ClusterTime, then: ClusterTime) -> Option<Mono> {
    let age_us = time.0.saturating_sub(then.0);
    (then.0 <= time.0 + MOST_LEAD_US && age_us <= OLDEST.as_micros() as u64)
        .then(|| Mono(now.0.saturating_sub(age_us)))
}
