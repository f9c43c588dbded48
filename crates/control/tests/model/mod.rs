//! One region's meters, links, gateways and relays, in virtual time, in front of the real estimator.

use std::collections::BTreeMap;

use nordlicht_control::estimator::{Estimator, Path};
use nordlicht_control::votes::{gateway_share, sentinel_every};
use nordlicht_core::ClusterTime;
use nordlicht_core::message::control::Vote;
use nordlicht_wire::{Seat, Sentinel, Window, phase_ms};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const START_MS: u64 = 1_800_000_000_000;
const GATEWAYS: u16 = 3;
const FEEDERS: u32 = 20;
/// A concentrator sends its readings on at this interval.
const TRAIN_MS: f64 = 11.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Who {
    Scattered,
    /// Whole feeders, on links without delay: their votes are the freshest of all.
    FastFeeders,
    /// Whole feeders, all on fibre.
    FibreFeeders,
    /// One huge feeder, all on fibre.
    OneFeeder,
    /// Whole feeders, while all others stall for 40 ms five times a second.
    FeedersWhileOthersStall,
}

#[derive(Clone, Copy, Debug)]
pub struct Stuck {
    pub share: f64,
    pub who: Who,
    pub deviation_mhz: i16,
    pub from_ms: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct World {
    pub seed: u64,
    pub devices: u32,
    pub stuck: Option<Stuck>,
    /// From this time on, this share of the meters that are not stuck is off.
    pub off: (u64, f64),
    /// From this time on, this many of the three gateways are dead.
    pub dead_gateways: (u64, u16),
    pub sentinels: bool,
    /// Clocks are off by up to this much, beside what their links cause.
    pub clock_error_ms: f64,
    /// Gateways, then relays.
    pub digest_ms: [u64; 2],
}

impl World {
    pub fn new(seed: u64, devices: u32) -> Self {
        let (off, dead_gateways) = Default::default();
        Self {
            seed,
            devices,
            stuck: None,
            off,
            dead_gateways,
            sentinels: true,
            clock_error_ms: 0.0,
            digest_ms: [10, 2],
        }
    }

    /// The estimate at each millisecond, in mHz above 50 Hz, for a true frequency given in the same way.
    pub fn run(&self, duration_ms: u64, truth: impl Fn(f64) -> f64) -> Vec<Option<i32>> {
        let mut rng = SmallRng::seed_from_u64(self.seed);
        let meters = self.meters(&mut rng);
        let (share, every) = (gateway_share(self.devices), sentinel_every(self.devices));
        let (mut estimator, mut sizes) = (Estimator::new(), [0; FEEDERS as usize]);
        meters.iter().flatten().for_each(|meter| sizes[usize::from(meter.seat.feeder)] += 1);
        estimator.configure(sizes.into_iter());
        // By the millisecond in which they reach the controller: (path, sample time, vote).
        let mut under_way: BTreeMap<u64, Vec<(Path, u64, i16)>> = BTreeMap::new();
        let mut estimates = Vec::new();
        for ms in 0..duration_ms {
            // Fast clocks sample early, so votes are drawn ahead of their time.
            let stamp_ms = ms + 50;
            for meter in &meters[(stamp_ms % 200) as usize] {
                let is_sentinel =
                    self.sentinels && Sentinel::is_due(meter.seat, Window::of_ms(START_MS + stamp_ms), every);
                let by_gateway = rng.random_bool(share);
                if !(is_sentinel || by_gateway) || (meter.goes_off && stamp_ms >= self.off.0) {
                    continue;
                }
                let at = stamp_ms as f64 - meter.clock_error_ms;
                let noise = 5.0
                    * (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt()
                    * rng.random_range(0.0..std::f64::consts::TAU).cos();
                let stuck = self.stuck.filter(|stuck| meter.is_stuck && stamp_ms >= stuck.from_ms);
                let vote = stuck.map_or((truth(at) + noise).round() as i16, |stuck| stuck.deviation_mhz);
                let mut arrives = at + meter.delay_ms + meter.jitter_ms * rng.random::<f64>();
                let stalls = self.stuck.is_some_and(|stuck| stuck.who == Who::FeedersWhileOthersStall);
                if stalls && !meter.is_stuck && arrives % 190.0 < 40.0 {
                    arrives += 40.0 - arrives % 190.0;
                }
                let gateway = meter.seat.feeder % GATEWAYS;
                let is_dead = gateway < self.dead_gateways.1 && stamp_ms >= self.dead_gateways.0;
                let bundled = arrives + (f64::from(meter.seat.feeder) * 4.3 - arrives).rem_euclid(TRAIN_MS);
                for (sent, path, arrives, node) in [
                    (by_gateway && !is_dead, Path::Gateways, bundled, gateway),
                    (is_sentinel, Path::Relays, arrives, 0),
                ] {
                    if sent && !rng.random_bool(meter.loss) {
                        let turn = u64::from(node);
                        let due = (arrives.ceil() as u64 + turn)
                            .next_multiple_of(self.digest_ms[path as usize])
                            - turn;
                        under_way.entry(due.max(ms)).or_default().push((path, stamp_ms, vote));
                    }
                }
            }
            let now = ClusterTime((START_MS + ms) * 1000);
            for (path, stamp_ms, deviation_mhz) in under_way.remove(&ms).unwrap_or_default() {
                estimator.on_votes(
                    now,
                    path,
                    now,
                    [Vote { age_ms: (ms as i64 - stamp_ms as i64) as i16, deviation_mhz }],
                );
            }
            estimator.update(now);
            estimates.push(estimator.frequency_mhz(now).map(|frequency| i32::from(frequency) - 50_000));
        }
        estimates
    }

    /// The milliseconds from a step at 1.5 s until the estimate has made half of it.
    pub fn step_ms(&self, to_mhz: i32) -> Option<u64> {
        let at = 1500 + self.seed % 200;
        let estimates = self.run(at + 400, |ms| if ms >= at as f64 { to_mhz.into() } else { 0.0 });
        let has_moved =
            |estimate: &Option<i32>| estimate.is_some_and(|mhz| mhz * to_mhz.signum() * 2 >= to_mhz.abs());
        estimates[at as usize..].iter().position(has_moved).map(|ms| ms as u64)
    }

    /// By phase.
    fn meters(&self, rng: &mut SmallRng) -> Vec<Vec<Meter>> {
        let mut meters: Vec<Vec<Meter>> = (0..200).map(|_| Vec::new()).collect();
        let mut order: Vec<u32> = (0..self.devices).collect();
        if self.stuck.is_some_and(|stuck| stuck.who == Who::Scattered) {
            rand::seq::SliceRandom::shuffle(&mut order[..], rng);
        }
        for (rank, device) in order.into_iter().enumerate() {
            let size = self.devices.div_ceil(FEEDERS);
            let stuck = self.stuck.filter(|stuck| (rank as f64) < stuck.share * f64::from(self.devices));
            let who = stuck.map(|stuck| stuck.who);
            let seat = match who {
                Some(Who::OneFeeder) => Seat { feeder: 0, index: device },
                _ => Seat { feeder: (device / size) as u16, index: device % size },
            };
            let (delay_ms, jitter_ms, loss) = match rng.random_range(0..100) {
                _ if who == Some(Who::FastFeeders) => (0.0, 0.0, 0.0),
                _ if matches!(who, Some(Who::FibreFeeders | Who::OneFeeder)) => (4.0, 2.0, 0.0005),
                0..55 => (4.0, 2.0, 0.0005),
                55..90 => (11.0, 6.0, 0.002),
                _ => (24.0, 16.0, 0.01),
            };
            let asymmetry_ms = jitter_ms * (rng.random::<f64>() - rng.random::<f64>()) / 2.0;
            let clock_error_ms = asymmetry_ms + self.clock_error_ms * rng.random_range(-1.0..1.0);
            let (is_stuck, goes_off) = (stuck.is_some(), stuck.is_none() && rng.random_bool(self.off.1));
            let meter = Meter { seat, delay_ms, jitter_ms, loss, clock_error_ms, is_stuck, goes_off };
            meters[usize::from(phase_ms(seat))].push(meter);
        }
        meters
    }
}

struct Meter {
    seat: Seat,
    delay_ms: f64,
    jitter_ms: f64,
    loss: f64,
    clock_error_ms: f64,
    is_stuck: bool,
    goes_off: bool,
}
