//! The headroom of all of a feeder's devices that obey: those that report it, those that don't, and those that are
//! not heard.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::power::{ByClass, FeederPower, Learned};
use nordlicht_wire::FeederId;

use super::RECENT;
use super::gauge::Gauge;
use super::response::{LONGEST_DELAY, Swing};
use super::speeds::{self, Speeds};
use super::trust::Trust;

/// What a device of each class is taken to give while none of its class in the region has said.
const GUESS: Swing = Swing([[5000.0; 2], [300.0; 2], [300.0; 2], [300.0; 2]]);
/// A report with less than this share of the devices of an earlier one is partial.
const WHOLE: f32 = 0.9;
/// A partial report is passed over for this long, which outlasts a gateway's failover.
pub const FAILOVER: Duration = Duration::from_secs(10);
/// Relays send commands for this long to a device of which nothing is heard.
pub const SUBSCRIPTION: Duration = Duration::from_secs(100);
/// So many devices can stand for a feeder of any size.
pub const SAMPLE: f32 = 30.0;
/// Devices that stop obeying are made up for after so many reports, which are 400 ms apart.
const LAPSE: usize = 4;

fn devices(eighths: u32) -> f32 {
    eighths as f32 / 8.0
}

pub fn offered(power: &FeederPower) -> Swing {
    Swing::of(power.classes.map(|class| class.offered))
}

pub fn delivered_w(power: &FeederPower) -> f32 {
    power.classes.iter().map(|class| class.delivered_w as f32).sum()
}

/// Of the devices that hold a command. Those that overrule are like all that don't follow.
pub fn holding(power: &FeederPower) -> Swing {
    let following = Swing::of(power.classes.map(|class| class.following));
    let others = offered(power).beyond(following);
    let overruling_w = [power.overruling.up_w as f32, power.overruling.down_w as f32];
    following + others.by_side([0, 1].map(|side| overruling_w[side] / others.total()[side].max(1.0)))
}

/// The devices of each class without a report.
fn unreported(power: &FeederPower) -> [f32; 4] {
    power.classes.map(|class| devices(class.unreported_eighths))
}

/// Those among them that hold a command.
pub fn unreported_obeying(power: &FeederPower) -> [f32; 4] {
    power.classes.map(|class| devices(class.unreported_eighths.saturating_sub(class.idle_eighths)))
}

/// Of one device, if no more is known than the share of batteries.
pub fn guess(batteries: f32) -> Swing {
    let others = (1.0 - batteries) / 3.0;
    GUESS.times([batteries, others, others, others]).hastened()
}

/// The mean of each class, over the devices that report.
pub fn typical<'a>(reports: impl Iterator<Item = &'a FeederPower>) -> Swing {
    let (mut sum, mut known) = (Swing::default(), [0.0; 4]);
    for power in reports {
        sum = sum + offered(power);
        known.iter_mut().zip(power.classes).for_each(|(known, class)| *known += devices(class.known_eighths));
    }
    sum.times(known.map(|known: f32| 1.0 / known.max(0.1)))
        + GUESS.times(known.map(|it| f32::from(it == 0.0)))
}

#[derive(Default)]
pub struct Makeup {
    /// The newest report that counts, with the end of its window.
    pub latest: Option<(Mono, FeederPower)>,
    /// The newest that had nearly all of the most devices heard.
    pub whole: Option<(Mono, FeederPower)>,
    most: f32,
    /// The devices that have lately left its roll, and until when reports may yet lose them.
    departed: (f32, Mono),
    pub gauge: Gauge,
    pub speeds: Speeds,
    pub trust: Trust,
    /// In each of the last reports: the share of the headroom up and down whose devices held no command.
    idle: [[f32; 2]; LAPSE],
}

impl Makeup {
    /// Returns whether it counts. Each aggregator passes on the same one.
    pub fn on_power(&mut self, at: Mono, new: &FeederPower, enrolled: f32) -> bool {
        let is_fewer = |new, old| devices(new) < WHOLE * (devices(old) - self.departed.0);
        let is_partial = |old: &FeederPower| {
            is_fewer(new.heard_eighths, old.heard_eighths) || is_fewer(new.known_eighths, old.known_eighths)
        };
        if self.latest.is_some_and(|(then, old)| at < then || new.window == old.window || is_partial(&old)) {
            return false;
        }
        let heard = devices(new.heard_eighths);
        (self.latest, self.most) = (Some((at, *new)), self.most.max(heard).min(enrolled));
        if heard >= WHOLE * self.most {
            self.whole = self.latest;
        }
        true
    }

    /// So many devices were revoked or moved away. A report without them is whole.
    pub fn on_departure(&mut self, now: Mono, devices: u32) {
        self.departed = (self.departed.0 + devices as f32, now + FAILOVER);
    }

    /// How many of those the latest report still has.
    pub fn heard_of_departed(&self, enrolled: u32) -> f32 {
        (self.heard() - enrolled as f32).clamp(0.0, self.departed.0)
    }

    /// `unheard_vote` says whether most of the region's unheard devices still vote.
    pub fn expire(&mut self, now: Mono, unheard_vote: bool) {
        self.departed.0 *= f32::from(now < self.departed.1);
        // No report follows the last one of a feeder that all have left.
        let patience = if self.departed.0 >= WHOLE * self.heard() { RECENT } else { FAILOVER };
        self.latest.take_if(|(at, _)| now.since(*at) > patience);
        if !unheard_vote && self.whole.is_some_and(|(at, _)| now.since(at) > SUBSCRIPTION) {
            (self.whole, self.most) = (self.latest, self.heard());
        }
    }

    /// Notes who obeyed in a report, or `None` if that says nothing of who would.
    pub fn on_obedience(&mut self, power: Option<&FeederPower>, typical: &Swing) {
        let idle = |power: &FeederPower| {
            let [all_w, obeying_w] = self.obedience(power, typical);
            [0, 1].map(|side| (all_w[side] - obeying_w[side]) / all_w[side].max(1.0))
        };
        self.idle[LAPSE - 1] = power.map_or([0.0; 2], idle);
        self.idle.rotate_right(1);
    }

    /// The headroom up and down of all devices heard, and of those that hold a command.
    pub fn obedience(&self, power: &FeederPower, typical: &Swing) -> [[f32; 2]; 2] {
        let both = |reported_w: [f32; 2], unreported: [f32; 4]| {
            let unreported_w = (typical.times(unreported) * self.gauge.gain.unwrap_or(1.0)).total();
            [0, 1].map(|side| reported_w[side] * (1.0 + self.trust.surplus) + unreported_w[side])
        };
        [
            both(offered(power).total(), unreported(power)),
            both(holding(power).total(), unreported_obeying(power)),
        ]
    }

    /// The time of the latest report, and the share of its headroom whose devices held a command.
    pub fn obeying_share(&self, typical: &Swing) -> Option<(Mono, f32)> {
        let (at, power) = self.latest?;
        let [all_w, obeying_w] = self.obedience(&power, typical).map(|[up, down]| up + down);
        Some((at, if all_w > 0.0 { (obeying_w / all_w).min(1.0) } else { 1.0 }))
    }

    /// Whether about as many held a command in the last two reports.
    pub fn is_steady(&self) -> bool {
        (0..2).all(|side| (self.idle[0][side] - self.idle[1][side]).abs() < 0.05)
    }

    pub fn learned(&self, feeder: FeederId, response: ByClass, is_limited: bool) -> Learned {
        let whole =
            self.whole.map(|(_, whole)| whole).filter(|_| is_limited || self.heard() < WHOLE * self.most);
        let (gain, surplus, lags) = (self.gauge.gain, self.trust.surplus, self.speeds.learned());
        Learned { feeder, gain, lags, surplus, response, whole, bounds: None }
    }

    pub fn adopt(&mut self, now: Mono, learned: &Learned) {
        (self.gauge.gain, self.trust.surplus) = (learned.gain.or(self.gauge.gain), learned.surplus);
        if let Some(whole) = learned.whole.filter(|it| WHOLE * devices(it.heard_eighths) > self.most) {
            (self.whole, self.most) = (Some((now, whole)), devices(whole.heard_eighths));
        }
    }

    /// Whether nearly all of its devices report their headroom.
    pub fn is_reported(&self) -> bool {
        self.whole.is_some_and(|(_, it)| devices(it.known_eighths) >= WHOLE * devices(it.heard_eighths))
    }

    /// Whether a report has shown that none of them does.
    pub fn is_all_guessed(&self) -> bool {
        self.whole.is_some_and(|(_, it)| it.known_eighths == 0)
    }

    /// The longest dead time that its devices may have. Only those that report can show a shorter one.
    pub fn longest_delay(&self) -> Duration {
        let shown = if self.is_reported() { self.speeds.longest_delay() } else { LONGEST_DELAY };
        // It may lie anywhere below the next one that was tried.
        (shown + shown.min(speeds::delays()[1])).min(LONGEST_DELAY)
    }

    /// Whether the latest report has enough devices to say how strong all are.
    pub fn is_sample(&self) -> bool {
        self.heard() >= SAMPLE.min(self.most / 2.0)
    }

    pub fn most_heard(&self) -> f32 {
        self.most
    }

    pub fn heard(&self) -> f32 {
        self.latest.map_or(0.0, |(_, power)| devices(power.heard_eighths))
    }

    /// Of the devices with a report.
    fn reported(&self, power: &FeederPower) -> Swing {
        self.speeds.spread(offered(power))
    }

    /// What so many devices of each class without a report are taken to give, before the gauge.
    pub fn assumed(&self, devices: [f32; 4], typical: &Swing) -> Swing {
        self.speeds.spread(typical.times(devices)).hastened()
    }

    /// Of the mean device, by its own word. For a limit, too high a figure only slows the approach, and a low one rings.
    pub fn each(&self, typical: &Swing) -> Option<Swing> {
        let (_, whole) = self.whole?;
        let gain = self.gauge.gain.map_or(1.0, |gain| gain.max(1.0));
        Some(
            (self.reported(&whole) + self.assumed(unreported(&whole), typical) * gain)
                * (1.0 / devices(whole.heard_eighths.max(1))),
        )
    }

    /// Of the devices that obey: those that are heard, and the share `alive` of the other enrolled ones. Those that
    /// were never heard are like `each`.
    pub fn obeying(&self, enrolled: f32, alive: f32, typical: &Swing, each: Swing) -> Swing {
        let of = |report: Option<(Mono, FeederPower)>| {
            report.map_or(Swing::default(), |(_, power)| {
                self.reported(&power) * (1.0 + self.trust.surplus)
                    + self.assumed(unreported(&power), typical) * self.gauge.gain.unwrap_or(1.0)
            })
        };
        let unheard = (enrolled - self.heard()).max(0.0);
        let lost = self.whole.map_or(0.0, |(_, whole)| devices(whole.heard_eighths) - self.heard());
        let remembered = lost.clamp(0.0, unheard);
        let of_lost = of(self.whole).beyond(of(self.latest)) * (remembered / lost.max(0.1));
        let of_unknown = each * ((unheard - remembered) * (1.0 + self.trust.surplus));
        let obeying = [0, 1].map(|side| 1.0 - self.idle.iter().map(|idle| idle[side]).fold(1.0, f32::min));
        (of(self.latest) + (of_lost + of_unknown) * alive).by_side(obeying)
    }
}
