//! Each feeder's measured load, when it last moved, and whether its devices reach its owner.

use std::time::Duration;

use nordlicht_core::message::member::GatewayReport;
use nordlicht_core::{ClusterMap, Mono, NodeState, Placement, Role, Roster};
use nordlicht_wire::{FeederId, WINDOW_MS};

use crate::placement::FeederCondition;

pub const REPORT_LIFE: Duration = Duration::from_millis(1000);
/// The least time between two changes by choice of a feeder's owner, or of its copy.
const HOLDER_REST: Duration = Duration::from_secs(10);
/// Aggregators take a copy for whole once its feeder's former holders have passed on what they have, and the pair has
/// compared again. That takes up to three commits after the pair first agrees.
const PROOF: Duration = Duration::from_millis(1500);
/// Devices learn of a new relay with their next hello, so the other relay must stay until all have sent one.
const RELAY_REST: Duration = Duration::from_secs(25);
/// Devices that turn to the copy for this long are cut off from the owner. Lost acks on their own links pass sooner.
const DESERTION: Duration = Duration::from_secs(8);
/// If some devices reach only the owner and others only the copy, the two take turns of this length.
const TURN: Duration = Duration::from_secs(120);
/// Shares of a feeder's devices. Lossy links always make up to the first look for another gateway. The second is worth a move.
pub const TRICKLE: f32 = 0.02;
const MANY: f32 = 0.1;
/// So large a share speaks against a gateway even if it is only one or two devices.
const MOST: f32 = 0.75;
/// A second, in a report that has one of each.
pub const JOINS_OF_TWO: f32 = 8.0;
/// A device that lacks an ack sends its owner something at least this often, even if it takes no new readings.
const RETRY: Duration = Duration::from_millis(1200);
/// After this, a gateway that was down has no readings left that a copy needs.
const HOME_LIFE: Duration = Duration::from_secs(600);
/// For so long the feeder doesn't go back by choice.
const SHUNNING: Duration = Duration::from_secs(600);

/// The most joins a second that another gateway than the owner has lately heard. Devices that lack acks join together,
/// in every second window, so a single report says little.
#[derive(Clone, Copy, Debug, Default)]
struct Peak {
    second: u64,
    /// In that second, and in the one before.
    most: [u32; 2],
}

impl Peak {
    fn add(&mut self, now: Mono, per_s: u32) {
        let [this, last] = self.at(now);
        *self = Self { second: now.0 / 1_000_000, most: [this.max(per_s), last] };
    }

    fn at(&self, now: Mono) -> [u32; 2] {
        match now.0 / 1_000_000 - self.second {
            0 => self.most,
            1 => [0, self.most[0]],
            _ => [0; 2],
        }
    }

    fn per_s(&self, now: Mono) -> f32 {
        self.at(now).into_iter().max().unwrap_or(0) as f32
    }
}

#[derive(Clone, Copy, Debug)]
struct Feeder {
    placement: Placement,
    owner_changed: Option<Mono>,
    copy_changed: Option<Mono>,
    relay_changed: Option<Mono>,
    /// When its owner last said so, of this placement.
    two_copies: Option<Mono>,
    /// When it first did, of these two gateways.
    first_agreed: Option<Mono>,
    home: Option<([u16; 2], Mono)>,
    /// Averages over about two seconds, without any backlog.
    accepted: u64,
    offered: u64,
    /// When its owner last reported a frame of it, or got it.
    heard: Mono,
    joins: Peak,
    /// Those that came while its owner had long heard nothing, and still does.
    unheard_joins: Peak,
    /// As many as there were when its owner last changed, for as long as they go on. A move doesn't end those, so they
    /// say nothing of any gateway.
    usual_joins: f32,
    /// From when until when many of its devices have turned from this owner, though it was at ease.
    deserted: Option<(Mono, Mono)>,
    shunned: Option<(u16, Mono)>,
}

impl Feeder {
    fn joins(&self, now: Mono) -> f32 {
        self.joins.per_s(now)
    }

    fn hear(&mut self, now: Mono) {
        (self.heard, self.unheard_joins) = (now, Peak::default());
    }

    fn is_unheard(&self, now: Mono) -> bool {
        now.since(self.heard) > RETRY
    }

    /// The share of its devices that sends so many joins a second. Each sends one for two readings.
    fn share(&self, joins: f32) -> f32 {
        (2.0 * joins / self.accepted.max(1) as f32).min(1.0)
    }

    fn joining(&self, now: Mono) -> f32 {
        self.share(self.joins(now))
    }

    /// On a small feeder, one or two devices on bad links are a large share.
    fn are_many(&self, joins: f32) -> bool {
        self.share(joins - JOINS_OF_TWO) > MANY || self.share(joins) > 0.5
    }

    fn joins_as_usual(&self, now: Mono) -> bool {
        self.joins(now) <= 2.0 * self.usual_joins
    }

    /// A move that is no step towards home ends the feeder's claim to it.
    fn follow_home(&mut self, now: Mono, old: Placement, is_failover: bool) {
        let [old, new] = [old, self.placement].map(|it| [it.owner, it.copy]);
        let home = self.home.filter(|(_, left)| now.since(*left) < HOME_LIFE);
        let home = match old {
            _ if old == new => home,
            _ if is_failover => home.or(Some((old, now))),
            _ => home.filter(|(home, _)| [*home, [old[0], home[0]], [home[0], old[0]]].contains(&new)),
        };
        self.home = home.filter(|(home, _)| *home != new);
    }
}

#[derive(Debug, Default)]
pub struct Feeders {
    all: Vec<Feeder>,
}

impl Feeders {
    pub fn on_map(&mut self, now: Mono, map: &ClusterMap) {
        for (feeder, &new) in self.all.iter_mut().zip(&map.placements) {
            let old = std::mem::replace(&mut feeder.placement, new);
            let mark = |changed: bool, before| if changed { Some(now) } else { before };
            // A failover is no choice, and may leave loads that need evening out at once.
            let is_down = |it: u16| {
                map.nodes.get(&Role::Gateway.node(it)).is_some_and(|it| it.state == NodeState::Down)
            };
            let is_failover = is_down(old.owner) || is_down(old.copy);
            feeder.owner_changed = mark(new.owner != old.owner && !is_failover, feeder.owner_changed);
            if new.owner != old.owner {
                (feeder.deserted, feeder.usual_joins) = (None, feeder.usual_joins.max(feeder.joins(now)));
                feeder.hear(now);
            }
            feeder.follow_home(now, old, is_failover);
            feeder.copy_changed = mark(![old.owner, old.copy].contains(&new.copy), feeder.copy_changed);
            feeder.first_agreed = feeder.first_agreed.filter(|_| [old.owner, old.copy].contains(&new.copy));
            feeder.relay_changed = mark(new.relays != old.relays, feeder.relay_changed);
            feeder.two_copies = feeder.two_copies.filter(|_| new.epoch == old.epoch);
        }
        self.all.truncate(map.placements.len());
        self.all.extend(map.placements[self.all.len()..].iter().map(|&placement| Feeder {
            placement,
            owner_changed: None,
            copy_changed: None,
            relay_changed: None,
            two_copies: None,
            first_agreed: None,
            home: None,
            accepted: 0,
            offered: 0,
            heard: now,
            joins: Peak::default(),
            unheard_joins: Peak::default(),
            usual_joins: 0.0,
            deserted: None,
            shunned: None,
        }));
    }

    pub fn on_report(&mut self, now: Mono, gateway: u16, report: &GatewayReport, map: &ClusterMap) {
        for entry in &report.owned {
            let current = map
                .placement(entry.feeder)
                .is_some_and(|now| (now.owner, now.epoch) == (gateway, entry.epoch));
            if let Some(feeder) = self.all.get_mut(usize::from(entry.feeder)).filter(|_| current) {
                feeder.two_copies = entry.agreed.then_some(now);
                feeder.first_agreed = feeder.first_agreed.or(feeder.two_copies);
                // A backlog passes, so it must not make a feeder look hot.
                let live = |per_s: u32| u64::from(per_s.saturating_sub(entry.backlog_per_s));
                // Joins are measured against it, and a few must not look like many once the rest have fallen silent.
                if entry.offered_per_s > 0 {
                    let live = live(entry.accepted_per_s);
                    let reports = if 8 * live < feeder.accepted { 256 } else { 8 };
                    feeder.accepted = ((reports - 1) * feeder.accepted + live) / reports;
                    feeder.hear(now);
                }
                feeder.offered = (7 * feeder.offered + live(entry.offered_per_s)) / 8;
                // It halves in 5 s, since devices take a while to find the new copy.
                feeder.usual_joins = feeder.joins(now).clamp(0.966 * feeder.usual_joins, feeder.usual_joins);
            }
        }
    }

    /// Takes the joins that a gateway hears for others' feeders. Those of an owner that `is_at_ease` count as a desertion
    /// of that one feeder, as when its access network has lost a route.
    pub fn on_strays(
        &mut self,
        now: Mono,
        gateway: u16,
        strays: &[(FeederId, u32)],
        roster: &Roster,
        is_at_ease: impl Fn(u16) -> bool,
    ) {
        let mut is_rare = None;
        for &(id, joins_per_s) in strays {
            let Some(feeder) = self.all.get_mut(usize::from(id)) else { continue };
            feeder.joins.add(now, joins_per_s);
            if feeder.is_unheard(now) {
                feeder.unheard_joins.add(now, joins_per_s);
            }
            if feeder.placement.copy != gateway || !feeder.are_many(joins_per_s as f32) {
                continue;
            }
            let sampled = roster.roll(id).map_or(0, |roll| u64::from(roll.seats()) * 1000 / WINDOW_MS);
            let is_turn_over = !within(now, feeder.owner_changed, TURN)
                && feeder.accepted + u64::from(joins_per_s) < sampled;
            let owner = feeder.placement.owner;
            let counts = is_at_ease(owner) && (is_turn_over || !feeder.joins_as_usual(now));
            let goes_on = feeder.deserted.filter(|(_, last)| now.since(*last) < DESERTION / 3);
            feeder.deserted = counts.then(|| (goes_on.map_or(now, |(since, _)| since), now));
            let has_lasted = feeder.deserted.is_some_and(|(since, _)| now.since(since) >= DESERTION);
            // What ails many feeders is a whole gateway's trouble, or is not cured by moving them.
            let share = feeder.joining(now) / 3.0;
            let few_are =
                || 3 * self.all.iter().filter(|it| it.joining(now) > share).count() <= self.all.len().max(3);
            if has_lasted && *is_rare.get_or_insert_with(few_are) {
                self.all[usize::from(id)].shunned = Some((owner, now));
            }
        }
    }

    /// The share of its devices that look for another gateway. None if they did so under its last owner too.
    pub fn deserting(&self, now: Mono, feeder: FeederId) -> Option<f32> {
        let feeder = self.all.get(usize::from(feeder))?;
        Some(feeder.joining(now)).filter(|share| *share <= TRICKLE || !feeder.joins_as_usual(now))
    }

    /// Whether more of its devices look for another gateway than their own links explain.
    pub fn is_deserted(&self, now: Mono, feeder: FeederId) -> bool {
        let feeder = self.all.get(usize::from(feeder));
        feeder.is_some_and(|it| it.share(it.joins(now) - JOINS_OF_TWO) > TRICKLE || it.joining(now) > MOST)
    }

    /// Its joins a second, if its owner hears not even the retries of the devices that send them.
    pub fn unheard_joins(&self, now: Mono, feeder: FeederId) -> Option<f32> {
        self.all
            .get(usize::from(feeder))
            .filter(|it| it.is_unheard(now))
            .map(|it| it.unheard_joins.per_s(now))
    }

    /// `conditions` come with their nominal weights, which stand unless a feeder is clearly hotter.
    pub fn describe(&self, now: Mono, conditions: &mut [FeederCondition]) {
        for (condition, feeder) in conditions.iter_mut().zip(&self.all) {
            let weight =
                if feeder.accepted > 2 * condition.weight { feeder.accepted } else { condition.weight };
            *condition = FeederCondition {
                weight,
                offered: feeder.offered.max(1),
                two_copies: within(now, feeder.two_copies, REPORT_LIFE),
                shunned: feeder
                    .shunned
                    .filter(|(_, at)| now.since(*at) < SHUNNING)
                    .map(|(gateway, _)| gateway),
                is_copy_unproven: within(now, feeder.first_agreed.or(Some(now)), PROOF),
                home: feeder.home.map(|(home, _)| home),
                new_owner: within(now, feeder.owner_changed, HOLDER_REST),
                new_copy: within(now, feeder.copy_changed, HOLDER_REST),
                new_relay: within(now, feeder.relay_changed, RELAY_REST),
            };
        }
    }
}

fn within(now: Mono, moment: Option<Mono>, span: Duration) -> bool {
    moment.is_some_and(|moment| now.since(moment) < span)
}
