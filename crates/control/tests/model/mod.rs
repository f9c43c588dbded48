//! One region's meters and links, in virtual time, in front of the real digesters and the real estimator.

use std::collections::BTreeMap;

use nordlicht_control::digester::{Cadence, Digester};
use nordlicht_control::estimator::Estimator;
use nordlicht_control::panel::Panel;
use nordlicht_control::votes::gateway_share;
use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::settings::Droop;
use nordlicht_core::{
    ClusterMap, ClusterTime, Message, Mono, NodeId, NodeInfo, NodeState, Outbox, Role, Settings,
};
use nordlicht_wire::{Interval, ReadingHead, Seat, phase_ms};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const START_MS: u64 = 1_800_000_000_000;
const GATEWAYS: u16 = 3;
const RELAYS: u16 = 2;
/// A concentrator sends its readings on at this interval.
const TRAIN_MS: f64 = 22.0;
/// Time moves in steps of this many microseconds.
const TICK_US: u64 = 250;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Who {
    Scattered,
    /// Whole feeders, on links without delay: their votes are the freshest of all.
    FastFeeders,
    /// Whole feeders, all on fibre.
    FibreFeeders,
    /// Four fifths of them are fast feeders, and the rest are scattered.
    Mixed,
    /// One huge feeder, all on fibre.
    OneFeeder,
    /// Whole feeders. All others stall for 40 ms five times a second, the first time as the lying begins.
    FeedersWhileOthersStall,
}

#[derive(Clone, Copy, Debug)]
pub struct Bad {
    pub share: f64,
    pub who: Who,
    pub deviation_mhz: i16,
    /// They repeat one value. Otherwise they scatter around it, just as honest meters would.
    pub is_frozen: bool,
    pub from_ms: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct World {
    pub seed: u64,
    pub devices: u32,
    pub feeders: u32,
    pub bad: Option<Bad>,
    /// From this time on, this share of the meters that are not bad is off.
    pub off: (u64, f64),
    /// From this time on, this many of the three gateways are dead.
    pub dead_gateways: (u64, u16),
    /// The same for the two relays.
    pub dead_relays: (u64, u16),
    /// From 1 s on, this node adds as many votes as it likes, all for this deviation.
    pub stolen: Option<(NodeId, i16)>,
    pub alarms: bool,
    /// Clocks are off by up to this much, beside what their links cause.
    pub clock_error_ms: f64,
    /// Those outside the panel are ahead by this much more.
    pub drift_ms: f64,
    /// This share of frames is held 15 ms longer.
    pub reorder: f64,
    /// Honest meters round to this.
    pub step_mhz: f64,
}

impl World {
    pub fn new(seed: u64, devices: u32) -> Self {
        let (off, dead_gateways, dead_relays, bad, stolen) = Default::default();
        let feeders = (devices / 1000).clamp(20, 200).min(devices.div_ceil(10));
        Self {
            seed,
            devices,
            feeders,
            bad,
            off,
            dead_gateways,
            dead_relays,
            stolen,
            alarms: true,
            clock_error_ms: 0.0,
            drift_ms: 0.0,
            reorder: 0.0,
            step_mhz: 1.0,
        }
    }

    /// The estimate at each millisecond, in mHz above 50 Hz, for a true frequency given in the same way.
    pub fn run(&self, duration_ms: u64, truth: impl Fn(f64) -> f64) -> Vec<Option<i32>> {
        let mut rng = SmallRng::seed_from_u64(self.seed);
        let (mut meters, mut servers) = (self.meters(&mut rng), Servers::new());
        let mut sizes = BTreeMap::new();
        meters.iter().flatten().for_each(|meter| *sizes.entry(meter.seat.feeder).or_default() += 1);
        servers.estimator.configure(sizes.into_iter(), true);
        let mut estimates: Vec<Option<i32>> = Vec::new();
        for ms in 0..duration_ms {
            // Fast clocks sample early, so votes are drawn ahead of their time. That is too soon to know the
            // command, so alarms last longer than real ones.
            let stamp_ms = ms + 50 + self.drift_ms.max(0.0) as u64;
            let activation = estimates.last().copied().flatten().unwrap_or(0).clamp(-200, 200) as i16 * 5;
            for meter in &mut meters[(stamp_ms % 200) as usize] {
                self.sample(meter, stamp_ms, activation, &truth, &mut rng, &mut servers);
            }
            if let Some((node, mhz)) = self.stolen.filter(|_| ms >= 1000) {
                for (index, meter) in meters[((ms - 6) % 200) as usize].iter().take(100).enumerate() {
                    let (head, mhz) = (head(meter.seat, ms - 6), mhz + noise(&mut rng) as i16);
                    servers.send(ms as f64, Arrival { node, head, mhz, is_alarm: index % 2 == 1 });
                }
            }
            estimates.push(servers.run(ms));
        }
        estimates
    }

    /// The milliseconds from a step at 1.5 s until the estimate has made half of it.
    pub fn step_ms(&self, to_mhz: i32) -> Option<u64> {
        self.step_from_ms(0, to_mhz)
    }

    pub fn step_from_ms(&self, from_mhz: i32, by_mhz: i32) -> Option<u64> {
        let at = 1500 + self.seed % 200;
        let estimates =
            self.run(at + 400, |ms| f64::from(from_mhz + if ms >= at as f64 { by_mhz } else { 0 }));
        let has_moved = |estimate: &Option<i32>| {
            estimate.is_some_and(|mhz| (mhz - from_mhz) * by_mhz.signum() * 2 >= by_mhz.abs())
        };
        estimates[at as usize..].iter().position(has_moved).map(|ms| ms as u64)
    }

    fn sample(
        &self,
        meter: &mut Meter,
        stamp_ms: u64,
        activation: i16,
        truth: impl Fn(f64) -> f64,
        rng: &mut SmallRng,
        servers: &mut Servers,
    ) {
        let (head, every) = (head(meter.seat, stamp_ms), meter.sentinel_every);
        let may_alarm = self.alarms && every != 0;
        let has_turn = every != 0;
        let at = stamp_ms as f64 - meter.clock_error_ms;
        let mhz = match self.bad.filter(|bad| meter.is_bad && stamp_ms >= bad.from_ms) {
            Some(bad) if bad.is_frozen => bad.deviation_mhz,
            Some(bad) => bad.deviation_mhz + noise(rng).round() as i16,
            None => (((truth(at) + noise(rng)) / self.step_mhz).round() * self.step_mhz) as i16,
        };
        let is_alarm = may_alarm && !has_turn && activation == 0;
        if meter.goes_off && stamp_ms >= self.off.0 {
            return;
        }
        let mut arrives = at + meter.delay_ms + meter.jitter_ms * rng.random::<f64>();
        if self.reorder > 0.0 && rng.random_bool(self.reorder) {
            arrives += 15.0;
        }
        if let Some(bad) = self.bad.filter(|bad| bad.who == Who::FeedersWhileOthersStall && !meter.is_bad) {
            arrives += (40.0 - (arrives - bad.from_ms as f64).rem_euclid(190.0)).max(0.0);
        }
        let bundled = arrives + (f64::from(meter.seat.feeder) * 4.3 - arrives).rem_euclid(TRAIN_MS);
        let (gateway, relay) = (meter.seat.feeder % GATEWAYS, meter.seat.index as u16 % RELAYS);
        let by_gateway = rng.random_bool(gateway_share(self.devices));
        for (sent, node, arrives, (dead_ms, dead), is_alarm) in [
            (by_gateway, Role::Gateway.node(gateway), bundled, self.dead_gateways, false),
            (has_turn || is_alarm, Role::Relay.node(relay), arrives, self.dead_relays, !has_turn),
        ] {
            if sent && !(node.index < dead && stamp_ms >= dead_ms) && !rng.random_bool(meter.loss) {
                servers.send(arrives, Arrival { node, head, mhz, is_alarm });
            }
        }
    }

    /// By phase.
    fn meters(&self, rng: &mut SmallRng) -> Vec<Vec<Meter>> {
        let mut meters: Vec<Vec<Meter>> = (0..200).map(|_| Vec::new()).collect();
        let (who, bad) =
            self.bad.map_or((None, 0.0), |bad| (Some(bad.who), bad.share * f64::from(self.devices)));
        // The first devices are bad as whole feeders, and the other bad ones are drawn from the rest.
        let in_feeders = match who {
            Some(Who::Scattered) => 0,
            Some(Who::Mixed) => (0.8 * bad) as u32,
            _ => bad as u32,
        };
        let mut order: Vec<u32> = (0..self.devices).collect();
        rand::seq::SliceRandom::shuffle(&mut order[in_feeders as usize..], rng);
        let (size, panel) = (self.devices.div_ceil(self.feeders), Panel::of(self.devices));
        for (rank, device) in (0..).zip(order) {
            let seat = match who {
                Some(Who::OneFeeder) if device < in_feeders => Seat { feeder: 0, index: device },
                _ if device < in_feeders => Seat { feeder: (device / size) as u16, index: device % size },
                _ => Seat { feeder: 1000 + (device / size) as u16, index: device % size },
            };
            let (delay_ms, jitter_ms, loss) =
                match (who.filter(|_| device < in_feeders), rng.random_range(0..100)) {
                    (Some(Who::FastFeeders | Who::Mixed), _) => (0.0, 0.0, 0.0),
                    (Some(Who::FibreFeeders | Who::OneFeeder), _) | (_, 0..55) => (4.0, 2.0, 0.0005),
                    (_, 55..90) => (11.0, 6.0, 0.002),
                    _ => (24.0, 16.0, 0.01),
                };
            let asymmetry_ms = jitter_ms * (rng.random::<f64>() - rng.random::<f64>()) / 2.0;
            let clock_error_ms = asymmetry_ms + self.clock_error_ms * rng.random_range(-1.0..1.0);
            let is_bad = rank < bad as u32;
            let goes_off = !is_bad && rng.random_bool(self.off.1);
            let sentinel_every = if panel.has(rng.random(), ClusterTime(0)) { panel.every } else { 0 };
            let clock_error_ms = clock_error_ms + if sentinel_every == 0 { self.drift_ms } else { 0.0 };
            let meter =
                Meter { seat, delay_ms, jitter_ms, loss, clock_error_ms, is_bad, goes_off, sentinel_every };
            meters[usize::from(phase_ms(seat))].push(meter);
        }
        meters
    }
}

/// Nearly Gaussian, at 5 mHz.
fn noise(rng: &mut SmallRng) -> f64 {
    let sum: u32 = rng.random::<u64>().to_le_bytes().into_iter().map(u32::from).sum();
    (f64::from(sum) - 1020.0) / 209.0 * 5.0
}

fn head(seat: Seat, stamp_ms: u64) -> ReadingHead {
    ReadingHead { seat, time_ms: START_MS + stamp_ms, interval: Interval::Ms200, boot: 1 }
}

struct Meter {
    seat: Seat,
    delay_ms: f64,
    jitter_ms: f64,
    loss: f64,
    clock_error_ms: f64,
    is_bad: bool,
    goes_off: bool,
    sentinel_every: u16,
}

struct Arrival {
    node: NodeId,
    head: ReadingHead,
    mhz: i16,
    is_alarm: bool,
}

struct Servers {
    /// By tick.
    under_way: BTreeMap<u64, Vec<Arrival>>,
    /// Each with the votes in its socket, and the tick at which it reads them.
    nodes: BTreeMap<NodeId, (Digester, Vec<Arrival>, u64)>,
    estimator: Estimator,
}

impl Servers {
    fn new() -> Self {
        let peer = ([127, 0, 0, 1], 1).into();
        let info = NodeInfo { peer, public: None, site: String::new(), state: NodeState::Up };
        let map = ClusterMap {
            version: 1,
            nodes: [(Role::Controller.node(0), info)].into(),
            placements: Vec::new(),
            roster_version: 1,
            settings: Settings::new(1, Droop::default()),
        };
        let gateways = (0..GATEWAYS).map(|index| (Role::Gateway.node(index), Cadence::GATEWAY));
        let nodes = gateways.chain((0..RELAYS).map(|index| (Role::Relay.node(index), Cadence::RELAY)));
        let nodes = nodes.map(|(node, cadence)| {
            let mut digester = Digester::new(cadence);
            digester.configure(&map, 1);
            (node, (digester, Vec::new(), u64::from(node.index) * 3))
        });
        Self { under_way: BTreeMap::new(), nodes: nodes.collect(), estimator: Estimator::new() }
    }

    fn send(&mut self, arrives_ms: f64, arrival: Arrival) {
        self.under_way.entry((arrives_ms * 1000.0) as u64 / TICK_US + 1).or_default().push(arrival);
    }

    /// Runs the millisecond up to `ms`, and returns the estimate then.
    fn run(&mut self, ms: u64) -> Option<i32> {
        for tick in (ms * 1000 / TICK_US).saturating_sub(1000 / TICK_US - 1)..=ms * 1000 / TICK_US {
            let (now, time) = (Mono(tick * TICK_US), ClusterTime(START_MS * 1000 + tick * TICK_US));
            while let Some(due) = self.under_way.first_entry().filter(|entry| *entry.key() <= tick) {
                due.remove().into_iter().for_each(|it| self.nodes.get_mut(&it.node).unwrap().1.push(it));
            }
            for (&node, (digester, socket, wakes)) in self.nodes.iter_mut().filter(|(_, it)| it.2 <= tick) {
                for Arrival { head, mhz, is_alarm, .. } in socket.drain(..) {
                    digester.vote(time, 0, &head, 50_000_u16.wrapping_add_signed(mhz), is_alarm);
                }
                let mut out = Outbox::default();
                digester.tick(now, time, &mut out);
                for (_, message) in out.0 {
                    let Message::Control(ControlMessage::Digest(digest) | ControlMessage::Sentinels(digest)) =
                        message
                    else {
                        panic!("not a digest")
                    };
                    digest
                        .regions()
                        .for_each(|(_, votes)| self.estimator.on_votes(time, node, digest.time, votes));
                }
                let nap_us = match node.role {
                    Role::Relay => digester.urgency(now).map_or(1800, |gap| gap.as_micros() as u64),
                    _ => 3000,
                };
                *wakes = tick + nap_us.div_ceil(TICK_US);
            }
            self.estimator.update(time);
        }
        let frequency = self.estimator.frequency_mhz(ClusterTime((START_MS + ms) * 1000));
        frequency.map(|frequency| i32::from(frequency) - 50_000)
    }
}
