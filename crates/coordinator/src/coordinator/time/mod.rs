//! A coordinator's share of cluster time: how it starts, follows the wall clocks, and survives a blackout.
//!
//! A starting coordinator takes the time from another that has it. Failing that it takes it from the nodes that
//! outlived the coordinators. Failing that it asks the devices, whose clocks ran on. The wall clocks of a
//! majority count only if the devices agree, or have lost the time too. While no device is heard, the time is
//! *tentative*: it goes on from where it stopped, since a step forward can be made later but never taken back.
//!
//! If the devices have lost the time too, the wall clocks are believed unless they are proven to be behind. Then time
//! resumes from the last saved reading, plus the time for which rebooted devices have waited. They date what they have sampled
//! backwards from then, into unused slots.

mod reboots;
mod survivors;
mod wall_clocks;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use nordlicht_core::member::{Clock, HEARTBEAT};
use nordlicht_core::message::lease::Voters;
use nordlicht_core::message::member::Waiting;
use nordlicht_core::time::TimeBounds;
use nordlicht_core::witnesses::quorum;
use nordlicht_core::{ClusterMap, ClusterTime, Mono, NodeId, Role, WallTime};
use nordlicht_raft::MARK_AHEAD_US;
pub use nordlicht_raft::TimeMark;
use nordlicht_state::Cluster;
use nordlicht_wire::{HORIZON_WINDOWS, WINDOW_MS, drift};
use serde::{Deserialize, Serialize};

use self::reboots::{BOOT_SLACK_US, Reboots};
use self::wall_clocks::WallClocks;

/// How often a [`TimeMark`] is saved.
pub const MARK_EVERY: Duration = Duration::from_millis(500);
const _: () = assert!(MARK_EVERY.as_micros() < MARK_AHEAD_US as u128);
/// Long enough for every running node's heartbeat.
const LISTEN: Duration = HEARTBEAT.saturating_add(Duration::from_millis(20));
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Once only slower answers have come for [`WAIT_FOR_BETTER_CLOCKS`], this will do, as for any other node's first time.
const LONGEST_SLOW_ROUND_TRIP: Duration = Duration::from_millis(500);
/// If the wall clocks of a bare majority disagree by more than this, they wait a while for the rest.
const AGREEMENT_US: u64 = 100_000;
const WAIT_FOR_BETTER_CLOCKS: Duration = Duration::from_millis(1000);
/// Once relays can fetch the roster, how long they have to hear devices before a tentative time starts. By then
/// the mark has surely passed.
const DEVICES_WAIT: Duration = Duration::from_millis(1000);
/// Once devices without the time are heard, how long those that have it may take. If the wall clocks say that
/// the blackout was shorter than devices have waited, or lasted over a minute, relays listen for longer.
const DEVICE_CLOCKS_WAIT: Duration = Duration::from_millis(200);
const SUSPICIOUS_WAIT: Duration = Duration::from_millis(1000);
const LIKELY_BLACKOUT_US: u64 = 60_000_000;
/// Devices' time arrives late by a link's delay. Within this, and their drift, the wall clocks are the better.
const DEVICE_CLOCKS_ERROR_US: u64 = 150_000;
/// Where links are busy, it may be late by this much more.
const LATEST_VOTES_US: u64 = 1_000_000;
/// A device keeps no older readings, so a longer wait is no reason to move the time.
const LONGEST_WAIT: Duration = Duration::from_millis((HORIZON_WINDOWS + 10) * WINDOW_MS);
/// Dates are unsure once most wall clocks are further than this from cluster time. A leap second is not.
const DISAGREEMENT_US: u64 = 2_000_000;

/// What bears out the time that a starting coordinator has chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// Clocks that had cluster time and ran on: those of nodes, or of a fleet of devices.
    Survivors,
    WallClocks,
    /// The wall clocks were disproved, and no fleet of devices knew better.
    Nothing,
}

/// The time by one coordinator's wall clock and last mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guess {
    time: ClusterTime,
    not_before: ClusterTime,
    /// Its sure time minus its wall clock.
    offset_us: Option<i64>,
}

/// A time that was right at some moment.
#[derive(Clone, Copy, Debug)]
struct ClockSample(ClusterTime, Mono);

impl ClockSample {
    fn at(self, now: Mono) -> ClusterTime {
        ClusterTime(self.0.0.saturating_add(now.since(self.1).as_micros() as u64))
    }
}

#[derive(Debug)]
pub struct Timekeeper {
    me: u16,
    started: Mono,
    clock: Clock,
    own: ClockSample,
    not_before: ClusterTime,
    pub in_majority: ClusterTime,
    /// Each with the boot that made it.
    guesses: BTreeMap<u16, (u64, ClockSample)>,
    survivors: BTreeMap<NodeId, ClockSample>,
    device_clocks: BTreeMap<NodeId, ClockSample>,
    /// The first of those that came too slowly, if none has been quick since.
    slow_since: Option<Mono>,
    serving_since: Option<Mono>,
    /// When it became clear that the devices may be unable to tell the time.
    no_device_clocks_since: Option<Mono>,
    /// Each relay's last word on its rebooted devices, and when it came.
    rebooted: BTreeMap<NodeId, (Waiting, Mono)>,
    /// For each gateway, where the readings in its log end.
    saved: BTreeMap<NodeId, ClusterTime>,
    pub(crate) reboots: Reboots,
    /// Another coordinator has the time, and the clock is about to take it.
    led_at: Option<Mono>,
    walls: WallClocks,
    /// The time at which this coordinator set the clock going, unless it took the time from another coordinator.
    pub chosen: Option<(ClusterTime, Source)>,
}

impl Timekeeper {
    pub fn new(me: u16, now: Mono, wall: WallTime, mark: TimeMark) -> Self {
        let own = ClockSample(ClusterTime(wall.0.saturating_add_signed(mark.offset_us)), now);
        Self {
            me,
            started: now,
            clock: Clock::default(),
            own,
            not_before: mark.not_before,
            in_majority: mark.in_majority,
            guesses: BTreeMap::from([(me, (0, own))]),
            survivors: BTreeMap::new(),
            device_clocks: BTreeMap::new(),
            slow_since: None,
            serving_since: None,
            no_device_clocks_since: None,
            rebooted: BTreeMap::new(),
            saved: BTreeMap::new(),
            reboots: Reboots::default(),
            led_at: None,
            walls: WallClocks::default(),
            chosen: None,
        }
    }

    pub fn time(&self, now: Mono) -> Option<ClusterTime> {
        self.clock.time(now)
    }

    pub fn bounds(&self, now: Mono) -> Option<TimeBounds> {
        self.clock.bounds(now)
    }

    /// Whether any coordinator had saved a mark when it started.
    pub fn has_run(&self) -> bool {
        self.not_before > ClusterTime(0)
    }

    pub fn sure_time(&self, now: Mono) -> Option<ClusterTime> {
        self.clock.sure_time(now)
    }

    /// The wall clock's in place of a tentative time, which is behind by the whole blackout. Tokens expire by it.
    pub fn likely_time(&self, now: Mono) -> Option<ClusterTime> {
        self.sure_time(now).or_else(|| Some(self.time(now)?.max(self.own.at(now))))
    }

    /// The time, but after every saved reading. After a restore, a tentative one lies before those since the backup.
    pub fn past_readings(&self, now: Mono) -> Option<ClusterTime> {
        self.sure_time(now).or_else(|| Some(self.time(now)?.max(self.floor(now))))
    }

    /// The silent gateways, if two of them may have saved readings beyond [`Self::past_readings`].
    pub fn may_have_later_readings(&self, now: Mono, map: &ClusterMap) -> Vec<u16> {
        let gateways = || map.with_role(Role::Gateway);
        let silent = || gateways().filter(|(gateway, _)| !self.saved.contains_key(gateway));
        let is_open = self.sure_time(now).is_none() && map.may_hold_a_pair(silent().map(|(_, it)| &*it.site));
        silent().filter(|_| is_open).map(|(gateway, _)| gateway.index).collect()
    }

    /// The coordinators' log hears of a cluster's first readings only after their acks, so the gateways get as long to
    /// tell of them as devices get to tell the time.
    pub fn are_logs_empty(&self, now: Mono, map: &ClusterMap) -> bool {
        let have_told = map.with_role(Role::Gateway).all(|(gateway, _)| self.saved.contains_key(&gateway));
        self.saved.values().all(|until| *until == ClusterTime(0))
            && (have_told || self.serving_since.is_some_and(|since| now.since(since) >= DEVICES_WAIT))
    }

    pub fn mark(&self, now: Mono, wall: WallTime) -> Option<TimeMark> {
        let time = self.time(now)?.0;
        Some(TimeMark {
            not_before: ClusterTime(time + MARK_AHEAD_US),
            in_majority: self.in_majority,
            // A tentative time says nothing about the wall clock.
            offset_us: self.sure_time(now).unwrap_or(self.own.at(now)).0.wrapping_sub(wall.0).cast_signed(),
        })
    }

    pub fn on_wall_clock(&mut self, now: Mono, wall: WallTime) {
        if let Some(time) = self.sure_time(now) {
            self.walls.hear(now, self.me, time.0.wrapping_sub(wall.0).cast_signed());
        }
    }

    /// How far cluster time is ahead of the majority's wall clocks, and of this coordinator's.
    pub fn offsets_us(&self, now: Mono, voters: &Voters) -> [Option<i64>; 2] {
        [self.walls.agreed_us(now, voters), self.walls.offset_us(now, self.me)]
    }

    /// Whether most wall clocks would date a reading within a window of cluster time.
    pub fn agrees_with_walls(&self, now: Mono, voters: &Voters) -> bool {
        let is_near =
            |voter| self.walls.offset_us(now, voter).filter(|us| us.unsigned_abs() < WINDOW_MS * 1000);
        voters.majority(is_near).is_some()
    }

    /// Whether either most wall clocks or cluster time must be wrong.
    pub fn disagrees_with_walls(&self, now: Mono, voters: &Voters) -> bool {
        let is_far =
            |voter| self.walls.offset_us(now, voter).filter(|us| us.unsigned_abs() > DISAGREEMENT_US);
        voters.majority(is_far).is_some()
    }

    pub fn guess(&self, now: Mono) -> Guess {
        Guess {
            time: self.own.at(now),
            not_before: self.not_before,
            offset_us: self.walls.offset_us(now, self.me),
        }
    }

    pub fn on_guess(&mut self, now: Mono, from: u16, boot: u64, guess: Guess) {
        // A delay on the way makes a guess earlier, so the latest is the best.
        if self.guesses.get(&from).is_none_or(|known| known.0 != boot || known.1.at(now) < guess.time) {
            self.guesses.insert(from, (boot, ClockSample(guess.time, now)));
        }
        self.not_before = self.not_before.max(guess.not_before);
        if let Some(offset_us) = guess.offset_us {
            self.walls.hear(now, from, offset_us);
        }
    }

    /// Another coordinator read `time` during `trip`.
    pub fn on_sample(&mut self, from: u16, trip: Range<Mono>, time: ClusterTime, tentative: bool) {
        self.led_at = Some(trip.end);
        self.clock.follow(from, trip, time, tentative, Some(self.me));
    }

    /// Relays hear devices that can't tell the time, or the cluster has never had any.
    pub fn expect_no_device_clocks(&mut self, now: Mono) {
        self.no_device_clocks_since.get_or_insert(now);
    }

    pub fn on_rebooted(&mut self, now: Mono, relay: NodeId, waiting: Waiting) {
        self.rebooted.insert(relay, (waiting, now));
    }

    pub fn on_saved(&mut self, gateway: NodeId, until: ClusterTime) {
        self.saved.insert(gateway, until);
    }

    /// A node read `time` between `asked` and `now`. One that was long on its way would set the time back.
    pub fn on_told(&mut self, from: NodeId, asked: Mono, now: Mono, time: ClusterTime, device_clocks: bool) {
        let round_trip = now.since(asked);
        if device_clocks && from.role != Role::Relay {
            return;
        }
        let has_waited = now.since(*self.slow_since.get_or_insert(now)) >= WAIT_FOR_BETTER_CLOCKS;
        self.slow_since.take_if(|_| round_trip < LONGEST_ROUND_TRIP);
        if round_trip < if has_waited { LONGEST_SLOW_ROUND_TRIP } else { LONGEST_ROUND_TRIP } {
            let told = if device_clocks { &mut self.device_clocks } else { &mut self.survivors };
            told.insert(from, ClockSample(time, asked + round_trip / 2));
        }
    }

    /// There is a cluster to be `served` once relays can fetch the roster.
    pub fn tick(&mut self, now: Mono, voters: &Voters, served: Option<&Cluster>) {
        if served.is_some() {
            self.serving_since.get_or_insert(now);
        }
        self.clock.slew(now, self.walls.correction_us(now, voters));
        let led = self.led_at.is_some_and(|at| now.since(at) < WAIT_FOR_BETTER_CLOCKS);
        let listening = now.since(self.started) < LISTEN
            || voters.majority(|voter| self.guesses.get(&voter).map(drop)).is_none();
        if self.sure_time(now).is_some() || led && self.time(now).is_none() || listening {
            return;
        }
        let by_survivors = self.by_survivors(now).map(|time| (time, Source::Survivors));
        if let Some((time, source)) = by_survivors.or_else(|| self.after_blackout(now, voters, served)) {
            // A new cluster's clocks are the operator's word, and its whole life would hang on them.
            self.chosen = Some((time, source)).filter(|_| self.has_run() || source != Source::WallClocks);
            self.clock.start(now, time);
        } else if self.no_device_clocks_since.is_none()
            && self.serving_since.is_some_and(|since| now.since(since) >= DEVICES_WAIT)
        {
            self.clock.start_tentatively(now, self.floor(now));
        }
    }

    fn after_blackout(
        &self,
        now: Mono,
        voters: &Voters,
        cluster: Option<&Cluster>,
    ) -> Option<(ClusterTime, Source)> {
        let (floor, clear) = (self.floor(now), self.clear_of_saved_readings(now, cluster.map(|it| &*it.map)));
        let proven = cluster.and_then(|cluster| self.reboots.proven(now, quorum(&cluster.roster)));
        // Liars must be both a quorum of the witnesses and more than the relays' outliers.
        let proven = proven.unwrap_or_default().min(clear);
        let walls = self.wall_clocks(now, voters);
        let by_walls = walls.as_deref().and_then(|walls| median(possible(walls, floor.max(proven))));
        let device_clocks = sorted(now, self.device_clocks.values());
        let dark_us = |time: ClusterTime| time.0.saturating_sub(floor.0);
        let heard = median(possible(&device_clocks, floor));
        let time = match heard {
            Some(heard) => {
                let error_us = DEVICE_CLOCKS_ERROR_US + dark_us(heard) / 1_000_000 * drift::MAX_PPM;
                // One relay's devices may be late by far more than another's.
                // Delay makes votes look old, and never young. Wall clocks that are wrong seldom agree.
                let late_us = if walls.as_deref().is_some_and(are_in_step) { LATEST_VOTES_US } else { 0 };
                let agrees = |time: &ClusterTime| {
                    let fits = |heard: &ClusterTime| {
                        time.0.abs_diff(heard.0) <= error_us + if time > heard { late_us } else { 0 }
                    };
                    device_clocks.iter().any(fits)
                };
                by_walls.filter(agrees).unwrap_or(heard)
            }
            None => {
                walls?;
                let awake_us = now.since(self.started).as_micros() as u64;
                let likely = by_walls.is_some_and(|time| {
                    !is_well_behind(time, clear) && dark_us(time) < LIKELY_BLACKOUT_US + awake_us
                });
                let heard_for = self.longest(now, |waiting| waiting.heard_for);
                let waited = self.no_device_clocks_since.map(|since| now.since(since)).is_some_and(|wait| {
                    wait >= DEVICE_CLOCKS_WAIT && (likely || wait.max(heard_for) >= SUSPICIOUS_WAIT)
                });
                let time = by_walls
                    .map_or_else(|| self.by_few_devices(now, floor.max(clear)), |time| time.max(proven));
                // A new cluster has no devices to ask.
                (waited || !self.has_run()).then_some(time)?
            }
        };
        let source = heard.map(|_| Source::Survivors).or(by_walls.map(|_| Source::WallClocks));
        // After a short blackout, waiting for the mark keeps the time true where jumping to it would not.
        (time >= floor).then_some((time, source.unwrap_or(Source::Nothing)))
    }

    /// For when the wall clocks are disproved, and the time is known only to be past `earliest`. Devices that are too
    /// few to overrule wall clocks are better than that. If they lie, it costs no more than a backlog's length.
    fn by_few_devices(&self, now: Mono, earliest: ClusterTime) -> ClusterTime {
        let told = self.rebooted.values().filter_map(|(waiting, at)| Some(ClockSample(waiting.time?, *at)));
        let times = sorted(now, told.collect::<Vec<_>>().iter());
        let is_near = |time: &ClusterTime| time.0 <= earliest.0 + LONGEST_WAIT.as_micros() as u64;
        median(&times).filter(is_near).map_or(earliest, |time| time.max(earliest))
    }

    /// Beyond every mark and every saved reading. Gateways may have outlived the coordinators' last marks.
    fn floor(&self, now: Mono) -> ClusterTime {
        self.saved_until(now).unwrap_or_default().max(self.not_before)
    }

    /// The earliest time from which rebooted devices can date their readings backwards. It is ahead of the true time if
    /// they were waiting before the last reading was saved, so it is no reason to doubt the wall clocks.
    fn clear_of_saved_readings(&self, now: Mono, map: Option<&ClusterMap>) -> ClusterTime {
        let waited_us = self.longest(now, |waiting| waiting.uptime).min(LONGEST_WAIT).as_micros() as u64;
        // A silent gateway may have the last copy of readings that another has lost.
        let are_all_heard =
            |map: &ClusterMap| map.with_role(Role::Gateway).all(|(it, _)| self.saved.contains_key(&it));
        let saved = self.saved_until(now).filter(|_| map.is_some_and(are_all_heard));
        let saved = saved.unwrap_or_else(|| self.floor(now));
        ClusterTime(saved.0.saturating_add(waited_us).saturating_sub(BOOT_SLACK_US))
    }

    /// The longest that any relay has told of, as it stands now.
    fn longest(&self, now: Mono, span: impl Fn(&Waiting) -> Duration) -> Duration {
        let spans = self.rebooted.values().map(|(waiting, at)| span(waiting).saturating_add(now.since(*at)));
        spans.max().unwrap_or_default()
    }

    /// In order. None while those of a bare majority disagree, and the rest may still come.
    fn wall_clocks(&self, now: Mono, voters: &Voters) -> Option<Vec<ClusterTime>> {
        let guesses = sorted(now, self.guesses.values().map(|(_, guess)| guess));
        let all_here = voters.members().all(|voter| self.guesses.contains_key(&voter));
        (all_here || spread_us(&guesses) <= AGREEMENT_US || now.since(self.started) >= WAIT_FOR_BETTER_CLOCKS)
            .then_some(guesses)
    }
}

/// Leaves out the clocks that are well behind `earliest`, and so have been set back.
fn possible(sorted: &[ClusterTime], earliest: ClusterTime) -> &[ClusterTime] {
    &sorted[sorted.partition_point(|time| is_well_behind(*time, earliest))..]
}

fn spread_us(sorted: &[ClusterTime]) -> u64 {
    sorted.last().zip(sorted.first()).map_or(0, |(last, first)| last.0 - first.0)
}

/// Whether most of several wall clocks agree.
fn are_in_step(sorted: &[ClusterTime]) -> bool {
    sorted.len() > 1 && sorted.windows(sorted.len() / 2 + 1).any(|most| spread_us(most) <= AGREEMENT_US)
}

fn is_well_behind(time: ClusterTime, other: ClusterTime) -> bool {
    time.0.saturating_add(MARK_AHEAD_US) < other.0
}

fn sorted<'a>(now: Mono, readings: impl Iterator<Item = &'a ClockSample>) -> Vec<ClusterTime> {
    let mut times: Vec<_> = readings.map(|reading| reading.at(now)).collect();
    times.sort_unstable();
    times
}

/// Of two, the earlier: a leap forward can never be taken back.
fn median(sorted: &[ClusterTime]) -> Option<ClusterTime> {
    sorted.get(sorted.len().checked_sub(1)? / 2).copied()
}
