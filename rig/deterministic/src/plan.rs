//! What a seed stands for: a cluster, frequency steps and faults.
//!
//! Faults overlap freely, even beyond what leaves the cluster live. The one limit is that of the first
//! promise: only one gateway ever comes back with a damaged disk. One seed in eight has a lone
//! fault instead, and then control must also be on time.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use nordlicht_coordinator::{Limits, Thresholds};
use nordlicht_core::catalogue::SPAN_WINDOWS;
use nordlicht_core::{NodeId, Role};
use nordlicht_scenario::MeterKind;
use nordlicht_wire::{DeviceId, FeederId, Interval, RegionId};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::constants::{FEEDER_SIZES, REGIONS};
use crate::fault::{Damage, Fault, Ways};
use crate::party::Party;
use crate::twin::TwinPlan;
use crate::{MS, Micros, SECOND, STEP};

const FAULTY_FOR: Micros = 10 * SECOND;
/// One seed in this many runs past the ten-minute horizon before its faults begin.
const LONG_ONE_IN: u64 = 500;
/// One seed in this many has a past.
const PAST_ONE_IN: u64 = 3;
/// One seed in this many has second devices with the ids of some.
const TWINS_ONE_IN: u64 = 7;
const LONE_ONE_IN: u64 = 8;
/// One seed in this many has more than two aggregators, and replaces some as owners.
const REPLACES_ONE_IN: u64 = 4;
/// One seed in this many cuts the power of servers and devices together.
const ALL_DARK_ONE_IN: u64 = 16;
/// One seed in this many has disks that can't be read, and segments that go missing.
const AILING_ONE_IN: u64 = 5;
/// One seed in this many has a node without TCP.
const FIREWALL_ONE_IN: u64 = 29;

/// One seed in this many has one region or both whose devices send live batches.
const BATCHES_ONE_IN: u64 = 17;

pub struct Plan {
    pub nodes: Vec<NodeId>,
    /// Node `n` of each role is in site `n` mod this. Without it, each is a site of its own.
    pub sites: Option<u16>,
    /// How many devices each feeder has. A plan with a past needs the usual ones.
    pub feeders: Vec<u32>,
    /// For a gateway's processor and socket, each device stands for so many. With 0, no work takes time.
    pub weight: u64,
    /// From each time on, the true frequency in mHz.
    pub steps: Vec<(Micros, u16)>,
    /// Kinds of meter, with their shares.
    pub meters: Vec<(f64, MeterKind)>,
    /// The homes whose meters refresh only once a second. Their values are carried in between.
    pub slow: Vec<DeviceId>,
    /// Those of them that say so, and never vote. Every other one measures no frequency at all.
    pub voteless: Vec<DeviceId>,
    /// While it lasts, the meters of those have nothing new, and their last values are carried on.
    pub frozen: Range<Micros>,
    /// What each region is dispatched from start to end.
    pub dispatch_w: Option<i64>,
    /// The feeders that have a concentrator.
    pub bundled: Vec<FeederId>,
    /// The regions whose settings allow live batches.
    pub batched: Vec<RegionId>,
    pub faults: Vec<(Range<Micros>, Fault)>,
    /// Every fault is over by then.
    pub healed: Micros,
    /// When its fault begins, if there is only one.
    pub lone: Option<Micros>,
    /// Steps from then on count in [`crate::Tally::edge_us`].
    pub timed_from: Option<Micros>,
    /// At this time, while faults still last, no device may hold a reading from before that one.
    pub drained_by: Option<(Micros, Micros)>,
    /// From then on every disk stays as it is, so each aggregator must know what its pages would lack.
    pub paged_from: Option<Micros>,
    /// No clock keeps the true time to the end.
    pub loses_time: bool,
    /// Time may resume without some devices having been heard, so that their readings get wrong dates.
    pub misdates: bool,
    /// Coordinators learn no device's uptime, as with firmware that only counts its hellos.
    pub hides_uptime: bool,
    /// If set, the cluster starts with a past, and seals and repairs it by these.
    pub thresholds: Option<Thresholds>,
    pub twins: Vec<TwinPlan>,
    /// All twins differ from their devices by the same watts, so that two conflicts can cancel in a window's sums.
    pub twins_differ_alike: bool,
}

impl Plan {
    pub fn draw(seed: u64) -> Self {
        let plan = Self::without_twins(seed);
        let has_twins = seed % TWINS_ONE_IN == 5 && !plan.loses_time;
        if has_twins { plan.with_twins(seed) } else { plan }
    }

    /// What a sweep plays for a seed.
    pub fn swept(seed: u64) -> Self {
        let regions = 0..=(seed / BATCHES_ONE_IN) as RegionId % REGIONS;
        Self { batched: regions.filter(|_| seed % BATCHES_ONE_IN == 2).collect(), ..Self::draw(seed) }
    }

    /// One that is live and one that sends only backlogs, each both direct and behind the concentrator of the first.
    pub fn with_twins(self, seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed ^ 0x7714);
        let homes = (0..FEEDER_SIZES.iter().sum()).choose_multiple(rng, 4);
        let kinds = [(0, false), (0, true), (3 * SECOND, false), (3 * SECOND, true)];
        let twins =
            homes.into_iter().zip(kinds).map(|(home, (lag, bundled))| TwinPlan { home, lag, bundled });
        Self { twins: twins.collect(), ..self }
    }

    fn without_twins(seed: u64) -> Self {
        // A stream of its own, so that a kept seed keeps the faults with which it found its bug.
        let rng = &mut SmallRng::seed_from_u64(seed.rotate_left(32) ^ 0x5eed);
        let mut plan = Self::overlapping(seed);
        if seed % PAST_ONE_IN == 1 && seed % LONG_ONE_IN != LONG_ONE_IN - 1 {
            plan.thresholds = Some(draw_thresholds(&mut SmallRng::seed_from_u64(seed ^ 0x9a57)));
        }
        if rng.random() {
            plan.bundled = (0..FEEDER_SIZES.len() as FeederId).filter(|_| rng.random_ratio(2, 3)).collect();
        }
        if seed.is_multiple_of(LONE_ONE_IN) {
            let faults = draw_lone_fault(rng, &plan.nodes);
            return plan.with_only(rng, faults);
        }
        for _ in 0..rng.random_range(-2..=3) {
            let from = rng.random_range(plan.healed - FAULTY_FOR..plan.healed - SECOND);
            let during = from..rng.random_range(from + SECOND / 2..=plan.healed);
            let drains =
                plan.nodes.iter().filter(|node| node.role != Role::Coordinator).copied().map(Fault::Drain);
            let fault = drains.chain(plan.bundled.iter().copied().map(Fault::ConcentratorOff)).choose(rng);
            plan.faults.extend(fault.map(|fault| (during, fault)));
        }
        if seed % REPLACES_ONE_IN == 2 {
            plan.add_replacements(&mut SmallRng::seed_from_u64(seed ^ 0xa663));
        }
        if seed % AILING_ONE_IN == 2 {
            plan.add_ailing_disks(&mut SmallRng::seed_from_u64(seed ^ 0xd15c));
        }
        if seed.is_multiple_of(FIREWALL_ONE_IN) {
            plan.add_firewall(&mut SmallRng::seed_from_u64(seed ^ 0xf12e));
        }
        if seed % ALL_DARK_ONE_IN == 9 {
            plan.add_all_dark(rng);
        } else if rng.random_ratio(1, 12) {
            plan.add_unwitnessed_blackout(rng);
        }
        plan
    }

    /// Every wall clock leaps in a blackout, and the devices are out of reach until some time after it, or lose
    /// power too.
    fn add_unwitnessed_blackout(&mut self, rng: &mut SmallRng) {
        let from = self.healed - FAULTY_FOR + rng.random_range(0..2 * SECOND);
        let back = from + rng.random_range(SECOND / 10..6 * SECOND);
        let leap = *[2, 30, 3600, 86_400 * 365].choose(rng).expect("not empty");
        let leap = leap * rng.random_range(-1..=1);
        let cut = Fault::Cut { from: Some(Party::Devices), to: None, delay: None };
        let heard = rng.random_range(back..=self.healed);
        self.faults.extend([(from..back, Fault::Blackout), (from + STEP..back, Fault::Leap(leap))]);
        // Small steps back are left to `add_all_dark`.
        if leap != -2 && rng.random_ratio(1, 3) {
            let off = from..rng.random_range(from + SECOND / 10..=back);
            let feeders = 0..FEEDER_SIZES.len() as FeederId;
            self.faults.extend(feeders.map(|feeder| (off.clone(), Fault::DevicesOff(feeder))));
            self.loses_time = leap != 0;
        } else {
            // With several feeders rebooted, a relay of so small a fleet hears too few to overrule the wall clocks.
            self.faults.retain(|(_, fault)| !matches!(fault, Fault::DevicesOff(_)));
            self.faults.push((from..heard, cut));
        }
    }

    /// Servers and devices lose power, and the wall clocks step by any amount. One time in three that is all, and the
    /// devices come back together. Otherwise each feeder does in its own time, and one may be out of reach or stay on.
    fn add_all_dark(&mut self, rng: &mut SmallRng) {
        let start = self.healed - FAULTY_FOR;
        let from = start + rng.random_range(0..3 * SECOND);
        let back = from + rng.random_range(SECOND / 10..6 * SECOND);
        let leap = *[-3600, -6, -4, -3, -2, -1, 0, 0, 1, 30, 3600].choose(rng).expect("not empty");
        let uneven = rng.random_ratio(2, 3);
        (self.loses_time, self.misdates) = (leap != 0, leap != 0 && uneven);
        if !uneven {
            self.faults.clear();
        }
        self.faults.extend([(from..back, Fault::Blackout), (from + STEP..back, Fault::Leap(leap))]);
        if rng.random_ratio(1, 3) {
            let coordinators = self.nodes.iter().filter(|node| node.role == Role::Coordinator);
            self.faults
                .extend(coordinators.map(|node| (start..back, Fault::PowerCut(*node, Damage::Intact))));
        }
        let on = |rng: &mut SmallRng| rng.random_range(from + SECOND / 10..=back + SECOND);
        let (together, odd_one) = (on(rng), rng.random_range(0..FEEDER_SIZES.len() as FeederId));
        for feeder in 0..FEEDER_SIZES.len() as FeederId {
            if uneven && feeder == odd_one {
                let cut = Fault::Cut { from: Some(Party::Feeder(feeder)), to: None, delay: None };
                self.faults.push((from..rng.random_range(back..=self.healed), cut));
                if rng.random_ratio(1, 4) {
                    continue;
                }
            }
            let until = if uneven { on(rng) } else { together };
            self.faults.push((from..until, Fault::DevicesOff(feeder)));
        }
        self.hides_uptime = self.misdates && rng.random_ratio(1, 3);
    }

    /// Some feeders reboot and get no welcome while the others report. Then those lose power with the servers, and
    /// return before or after them. No clock is touched.
    pub fn long_waiters(seed: u64) -> Self {
        let (rng, plan) = (&mut SmallRng::seed_from_u64(seed), Self::overlapping(seed * LONG_ONE_IN));
        let start = plan.healed - FAULTY_FOR;
        let from = start + rng.random_range(SECOND..6 * SECOND);
        let back = from + rng.random_range(SECOND / 10..2 * SECOND);
        let (mut faults, waiters) = (vec![(from..back, Fault::Blackout)], rng.random_range(1..=4));
        for feeder in 0..FEEDER_SIZES.len() as FeederId {
            if feeder < waiters {
                let cut = Fault::Cut { from: Some(Party::Feeder(feeder)), to: None, delay: None };
                faults.extend([(start..start + SECOND / 10, Fault::DevicesOff(feeder)), (start..from, cut)]);
            } else {
                let on = rng.random_range(from + SECOND / 10..back + 2 * SECOND);
                faults.push((from..on, Fault::DevicesOff(feeder)));
            }
        }
        Self { faults, ..plan }
    }

    /// Each node stops and starts in its own time, the coordinators first. Or a disk is mounted late, or a gateway is
    /// removed, while gateways restart.
    pub fn maintenance(seed: u64) -> Self {
        let (rng, mut plan) = (&mut SmallRng::seed_from_u64(seed), Self::overlapping(seed * LONG_ONE_IN));
        plan.nodes.retain(|node| node.role != Role::Gateway);
        plan.nodes.extend((0..rng.random_range(3..=4)).map(|index| Role::Gateway.node(index)));
        let (start, chosen) = (plan.healed - FAULTY_FOR, Role::Gateway.node(rng.random_range(0..3)));
        let is_harsh = seed / 12 % 2 == 1;
        if seed.is_multiple_of(3) && is_harsh {
            return plan.with_long_stagger(rng, chosen);
        }
        let mut at =
            |seconds: Range<u64>| start + rng.random_range(seconds.start * SECOND..seconds.end * SECOND);
        let mut faults = match seed % 3 {
            0 => Vec::new(),
            1 => vec![(at(0..3)..at(3..8), Fault::LateMount(chosen))],
            // It is down when the order comes.
            _ if is_harsh => {
                let from = at(1..3);
                let off = from - (at(0..1) - start)..from + 2 * SECOND;
                vec![(from..at(8..9), Fault::Retire(chosen)), (off, Fault::PowerCut(chosen, Damage::Intact))]
            }
            _ => vec![(at(0..3)..at(8..9), Fault::Retire(chosen))],
        };
        for &node in &plan.nodes {
            let off = match (seed % 3, node.role) {
                (0, Role::Coordinator) => at(0..2)..at(4..9),
                (0, _) => at(1..4)..at(4..9),
                (_, Role::Gateway) => {
                    let from = at(0..6);
                    from..from + (at(0..2) - start) + STEP
                }
                _ => continue,
            };
            faults.push((off, Fault::PowerCut(node, Damage::Intact)));
        }
        Self { faults, thresholds: rng.random::<bool>().then(|| draw_thresholds(rng)), ..plan }
    }

    /// The coordinators stop long before the rest, and start first. The devices come last. One gateway has a new disk
    /// by then, and the next stays away for longer.
    fn with_long_stagger(self, rng: &mut SmallRng, replaced: NodeId) -> Self {
        let mut after = |from: Micros, seconds: Range<u64>| {
            from + rng.random_range(seconds.start * SECOND..seconds.end * SECOND)
        };
        let start = self.healed - FAULTY_FOR;
        let dark = after(start, 17..20);
        let first = after(dark, 1..2);
        let back = after(first, 2..4);
        let heard = after(back, 3..5);
        let healed = after(heard, 1..3).next_multiple_of(SECOND);
        let off = |&node: &NodeId| match node.role {
            Role::Coordinator => (start..first, Fault::PowerCut(node, Damage::Intact)),
            _ if node == replaced => (dark..back, Fault::PowerCut(node, Damage::Empty)),
            Role::Gateway if node.index == (replaced.index + 1) % 3 => {
                (dark..healed, Fault::PowerCut(node, Damage::Intact))
            }
            _ => (dark..back, Fault::PowerCut(node, Damage::Intact)),
        };
        let devices = (0..FEEDER_SIZES.len() as FeederId).map(|it| (dark..heard, Fault::DevicesOff(it)));
        let faults = self.nodes.iter().map(off).chain(devices).collect();
        Self { faults, healed, paged_from: Some(back), ..self }
    }

    /// The first controller's messages to or from `peers` are delayed, and nothing else goes wrong.
    pub fn delayed_controller(seed: u64, peers: &[Role], ways: Ways, delay: Micros) -> Self {
        let controller = Some(Party::Node(Role::Controller.node(0)));
        let cuts = peers.iter().flat_map(|role| ways.cuts(controller, Some(Party::Role(*role)), Some(delay)));
        Self::overlapping(seed * LONG_ONE_IN).with_only(&mut SmallRng::seed_from_u64(seed), cuts.collect())
    }

    /// The node restarts while its messages to or from the other servers are delayed, and nothing else goes wrong.
    pub fn lopsided_start(seed: u64, node: NodeId, ways: Ways, delay: Micros) -> Self {
        let plan = Self::overlapping(seed * LONG_ONE_IN);
        let (start, one) = (plan.healed - FAULTY_FOR, Some(Party::Node(node)));
        let cuts =
            Role::ALL.into_iter().flat_map(|role| ways.cuts(one, Some(Party::Role(role)), Some(delay)));
        let mut faults = Vec::from_iter(cuts.map(|cut| (start..plan.healed, cut)));
        faults.push((start..start + 100 * MS, Fault::PowerCut(node, Damage::Intact)));
        Self { faults, ..plan }
    }

    fn with_only(self, rng: &mut SmallRng, faults: Vec<Fault>) -> Self {
        let from = (self.healed - FAULTY_FOR + rng.random_range(0..SECOND)).next_multiple_of(STEP);
        let during = from..from + rng.random_range(2 * SECOND..5 * SECOND);
        let faults = faults.into_iter().map(|fault| (during.clone(), fault)).collect();
        Self { faults, lone: Some(from), ..self }
    }

    /// Until when the other gateways may still count on what one lost `at` this time: a commit's time, unless
    /// something holds up their disks or messages.
    pub fn unnoticed_until(&self, at: Micros) -> Micros {
        self.held_up_until(at, |_| true)
    }

    /// Until when a gateway's report of this time may not have been heard.
    pub fn unheard_until(&self, at: Micros) -> Micros {
        self.held_up_until(at, |fault| matches!(fault, Fault::Pause(_) | Fault::Cut { .. }))
    }

    /// When a gateway that gets power `at` this time is sure to have it still.
    pub fn back_by(&self, at: Micros) -> Micros {
        let is_off = |fault: &Fault| match fault {
            Fault::PowerCut(node, _) => node.role == Role::Gateway,
            _ => *fault == Fault::Blackout,
        };
        let mut off =
            self.faults.iter().filter(|(during, fault)| is_off(fault) && during.start < at + SECOND);
        off.find(|(during, _)| during.end > at).map_or(at, |(during, _)| self.back_by(during.end))
    }

    fn held_up_until(&self, at: Micros, counts: impl Fn(&Fault) -> bool) -> Micros {
        let hold_up = |(during, fault): &(Range<Micros>, Fault)| match *fault {
            _ if !counts(fault) => None,
            Fault::SlowDisk(_, delay) | Fault::Cut { delay: Some(delay), .. } => {
                Some(during.start..during.end + delay)
            }
            Fault::Pause(_)
            | Fault::FullDisk(_)
            | Fault::FailingSyncs(_)
            | Fault::FailingReads(_)
            | Fault::DeadDisk(_) => Some(during.clone()),
            _ => None,
        };
        let mut hold_ups: Vec<_> = self.faults.iter().filter_map(hold_up).collect();
        hold_ups.sort_by_key(|during| during.start);
        let commit = 100 * MS;
        let extend = |until: Micros, during: &Range<Micros>| {
            if during.start < until { until.max(during.end + commit) } else { until }
        };
        hold_ups.iter().fold(at + commit, extend)
    }

    /// The most that the faults add to a device's way to a relay.
    pub fn device_clocks_delay(&self) -> Micros {
        let delay = |(_, fault): &(Range<Micros>, Fault)| match *fault {
            Fault::Cut { from: None | Some(Party::Devices | Party::Feeder(_)), to, delay } => match to {
                None | Some(Party::Role(Role::Relay) | Party::Node(NodeId { role: Role::Relay, .. })) => {
                    delay
                }
                _ => None,
            },
            _ => None,
        };
        self.faults.iter().filter_map(delay).sum()
    }

    /// Disks that fail reads or die for a while, also over a restart, and a segment that goes missing.
    fn add_ailing_disks(&mut self, rng: &mut SmallRng) {
        let gateways = Vec::from_iter(self.nodes.iter().copied().filter(|node| node.role == Role::Gateway));
        let start = self.healed - FAULTY_FOR;
        for _ in 0..rng.random_range(1..=2) {
            let gateway = *gateways.choose(rng).expect("a cluster has gateways");
            let from = rng.random_range(start..self.healed - 2 * SECOND);
            let during = from..self.healed.min(from + rng.random_range(SECOND / 10..6 * SECOND));
            if rng.random_ratio(1, 3) {
                self.faults.push((from..from + 50 * MS, Fault::PowerCut(gateway, Damage::Intact)));
            }
            let faults = [Fault::FailingReads(gateway.index), Fault::DeadDisk(gateway.index)];
            self.faults.push((during, faults[rng.random_range(0..2)]));
        }
        let damaged = self.faults.iter().find_map(|(_, fault)| match *fault {
            Fault::PowerCut(node, damage) if node.role == Role::Gateway && damage != Damage::Intact => {
                Some(node)
            }
            _ => None,
        });
        if rng.random() {
            let gateway = damaged.unwrap_or(*gateways.choose(rng).expect("a cluster has gateways"));
            // The first restart begins a second segment.
            for (at, damage) in [(start, Damage::Intact), (start + 3 * SECOND, Damage::Segment)] {
                let from = at + rng.random_range(0..2 * SECOND);
                self.faults
                    .push((from..from + rng.random_range(50 * MS..SECOND), Fault::PowerCut(gateway, damage)));
            }
        }
    }

    /// The model of Raft knows no lanes, so coordinators are spared.
    fn add_firewall(&mut self, rng: &mut SmallRng) {
        let node =
            self.nodes.iter().filter(|it| it.role != Role::Coordinator).choose(rng).expect("not empty");
        let from = self.healed - FAULTY_FOR + rng.random_range(0..4 * SECOND);
        let fault = Fault::NoStreams(*node, Ways::ALL[rng.random_range(0..3)]);
        self.faults.push((from..rng.random_range(from + SECOND..=self.healed), fault));
    }

    /// One or two aggregators more, and drains and long absences of the first ones.
    fn add_replacements(&mut self, rng: &mut SmallRng) {
        let count = rng.random_range(3..=4);
        self.nodes.extend((2..count).map(|index| Role::Aggregator.node(index)));
        for node in (0..rng.random_range(1..count)).map(|index| Role::Aggregator.node(index)) {
            let from = self.healed - FAULTY_FOR + rng.random_range(0..3 * SECOND);
            let faults = [
                Fault::Drain(node),
                Fault::PowerCut(node, Damage::Intact),
                Fault::PowerCut(node, Damage::Empty),
                Fault::Pause(node),
            ];
            self.faults.push((
                from..rng.random_range(from + 4 * SECOND..=self.healed),
                faults[rng.random_range(0..4)],
            ));
        }
    }

    fn overlapping(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let counts = [
            (Role::Coordinator, if rng.random_ratio(1, 8) { 5 } else { 3 }),
            (Role::Gateway, rng.random_range(2..=4)),
            (Role::Aggregator, 2),
            (Role::Controller, rng.random_range(2..=3)),
            (Role::Relay, rng.random_range(2..=3)),
        ];
        let nodes: Vec<NodeId> =
            counts.iter().flat_map(|&(role, count)| (0..count).map(move |index| role.node(index))).collect();
        let start = if seed % LONG_ONE_IN == LONG_ONE_IN - 1 { 700 * SECOND } else { 3 * SECOND };
        let healed = start + FAULTY_FOR;
        let mut steps = vec![(0, 50_000)];
        for at in (start..healed).step_by(1_300_000) {
            steps.push((at, *[50_000, 50_000, 49_700, 49_900, 50_250].choose(rng).expect("not empty")));
        }
        steps.push((healed, 49_750));
        let unlucky = rng.random_range(0..counts[1].1);
        let mut faults = Vec::new();
        for _ in 0..rng.random_range(1..=7) {
            let from = rng.random_range(start..healed - SECOND);
            let length = *[30, 150, 400, 700, 2000, 5000].choose(rng).expect("not empty") * MS;
            let during = from..healed.min(from + rng.random_range(length / 2..=length));
            faults.extend(draw_faults(rng, &nodes, unlucky).into_iter().map(|fault| (during.clone(), fault)));
        }
        let meters = draw_kinds(&mut SmallRng::seed_from_u64(seed ^ 0x3e7e5));
        Self { steps, meters, faults, healed, ..Self::calm(nodes, FEEDER_SIZES.into()) }
    }

    /// No fault, and a steady frequency.
    pub(crate) fn calm(nodes: Vec<NodeId>, feeders: Vec<u32>) -> Self {
        Self {
            nodes,
            sites: None,
            feeders,
            weight: 0,
            steps: vec![(0, 50_000)],
            meters: vec![(1.0, MeterKind::DEFAULT)],
            slow: Vec::new(),
            voteless: Vec::new(),
            frozen: 0..0,
            dispatch_w: None,
            bundled: Vec::new(),
            faults: Vec::new(),
            healed: 0,
            lone: None,
            timed_from: None,
            paged_from: None,
            drained_by: None,
            loses_time: false,
            misdates: false,
            hides_uptime: false,
            thresholds: None,
            twins: Vec::new(),
            twins_differ_alike: false,
            batched: Vec::new(),
        }
    }

    pub fn lacks_frequency(&self, home: DeviceId) -> bool {
        home % 2 == 1 && self.voteless.contains(&home)
    }

    pub fn frequency_mhz(&self, at: Micros) -> u16 {
        self.steps[self.steps.partition_point(|(from, _)| *from <= at) - 1].1
    }
}

fn draw_faults(rng: &mut SmallRng, nodes: &[NodeId], unlucky: u16) -> Vec<Fault> {
    let gateways: Vec<NodeId> = nodes.iter().copied().filter(|node| node.role == Role::Gateway).collect();
    let gateway = *gateways.choose(rng).expect("a cluster has gateways");
    let node = *nodes.choose(rng).expect("a cluster has nodes");
    let feeder = rng.random_range(0..FEEDER_SIZES.len() as FeederId);
    let damage = [Damage::Empty, Damage::Old, Damage::Torn, Damage::Corrupt][rng.random_range(0..4)];
    let fault = match rng.random_range(0..20) {
        0..=2 => Fault::PowerCut(node, if node.role == Role::Coordinator { damage } else { Damage::Intact }),
        3 => Fault::PowerCut(gateway, Damage::Intact),
        4 | 5 => Fault::PowerCut(Role::Gateway.node(unlucky), damage),
        6 => Fault::Blackout,
        7 | 8 => Fault::Pause(node),
        9 => Fault::Pause(Role::Controller.node(rng.random_range(0..2))),
        10..=13 => {
            let one = Some(if rng.random_ratio(1, 5) { Party::Feeder(feeder) } else { Party::Node(node) });
            let peer = *nodes.choose(rng).expect("a cluster has nodes");
            let other = [None, Some(Party::Devices), Some(Party::Role(peer.role)), Some(Party::Node(peer))];
            let other = other[rng.random_range(0..4)];
            let delay = rng.random_ratio(1, 3).then(|| rng.random_range(20 * MS..1500 * MS));
            return Ways::ALL[rng.random_range(0..3)].cuts(one, other, delay);
        }
        14 => Fault::BadWeather(rng.random_range(1..30)),
        15 => Fault::SlowDisk(gateway.index, rng.random_range(100 * MS..1500 * MS)),
        16 => [Fault::FullDisk(gateway.index), Fault::FailingSyncs(gateway.index)][rng.random_range(0..2)],
        17 => Fault::DevicesOff(feeder),
        18 => Fault::Rate(feeder, Interval::from_bits(rng.random_range(1..4))),
        // The smallest feeder of either region, so that the liars stay a minority.
        _ => [Fault::Stuck(3 + feeder % 2), Fault::ReplayCommands(feeder)][rng.random_range(0..2)],
    };
    vec![fault]
}

/// Mostly a controller's, and mostly a delay, of 10 ms to 2 s.
fn draw_lone_fault(rng: &mut SmallRng, nodes: &[NodeId]) -> Vec<Fault> {
    let any = rng.random_ratio(1, 4);
    let candidates = nodes.iter().filter(|node| any || node.role == Role::Controller);
    let node = *candidates.choose(rng).expect("a cluster has controllers");
    let delay = match rng.random_range(0..10) {
        0 => return vec![Fault::PowerCut(node, Damage::Intact)],
        1 => return vec![Fault::Pause(node)],
        2 => None,
        _ => Some((10_000.0 * 200f64.powf(rng.random())) as Micros),
    };
    let (ways, all) = (Ways::ALL[rng.random_range(0..3)], rng.random_ratio(1, 4));
    let peers = Role::ALL.map(Party::Role).into_iter().chain([Party::Devices]);
    let peers = peers.filter(|_| all || rng.random());
    peers.flat_map(|peer| ways.cuts(Some(Party::Node(node)), Some(peer), delay)).collect()
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<String> = self.nodes.iter().map(NodeId::to_string).collect();
        writeln!(f, "{}, concentrators on {:?}", names.join(" "), self.bundled)?;
        writeln!(f, "meters: {:?}", self.meters)?;
        writeln!(f, "twins: {:?}", self.twins)?;
        writeln!(f, "a past: {:?}", self.thresholds)?;
        for (during, fault) in &self.faults {
            writeln!(f, "{} to {} ms: {fault:?}", during.start / MS, during.end / MS)?;
        }
        write!(f, "steps: {:?}", self.steps.iter().map(|(at, mhz)| (at / MS, *mhz)).collect::<Vec<_>>())
    }
}

pub fn draw_thresholds(rng: &mut impl Rng) -> Thresholds {
    Thresholds {
        repair_after: Duration::from_millis(rng.random_range(300..3000)),
        period_windows: SPAN_WINDOWS * rng.random_range(1..=3),
        limits: Limits {
            archive_after: rng.random_ratio(1, 3).then_some(Duration::ZERO),
            ..Limits::default()
        },
    }
}

/// Most meters are quick in each, even in a region of 60.
pub fn draw_kinds(rng: &mut impl Rng) -> Vec<(f64, MeterKind)> {
    let alike = |step_mhz, noise_mhz, bias_mhz| {
        vec![(1.0, MeterKind { step_mhz, noise_mhz, bias_mhz, ..MeterKind::DEFAULT })]
    };
    let fleets =
        [alike(1.0, 5.0, 0.0), alike(10.0, 5.0, 10.0), alike(10.0, 0.0, 0.0), MeterKind::FIELD.to_vec()];
    fleets.choose(rng).expect("not empty").clone()
}
