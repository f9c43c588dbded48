//! One region's meters and links, in virtual time, in front of the real digesters and the real estimator.

use std::collections::BTreeMap;

use nordlicht_controller::drift::Drift;
use nordlicht_controller::estimator::Estimator;
use nordlicht_controller::pace::{Content, Pace};
use nordlicht_core::message::digest::{Digest, Vote};
use nordlicht_core::panel::{MEMBERS, Panel, RESTING_QUOTA};
use nordlicht_core::settings::Droop;
use nordlicht_core::{ClusterTime, Mono, Role};
use nordlicht_lease::{Lease, TERM};
use nordlicht_relay::digester::Digester;
use nordlicht_scenario::{Meter, MeterKind};
use nordlicht_wire::{Epoch, Seat, Summons, Window, phase_ms};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const START_MS: u64 = 1_800_000_000_000;
/// Time moves in steps of a quarter of a millisecond.
const TICKS_PER_MS: u64 = 4;
/// Fast clocks sample early, so votes are drawn this long ahead of their time.
const AHEAD_MS: u64 = 50;
/// From a new estimate until its command is on a meter's link.
const COMMAND_MS: f64 = 15.0;
/// Between a standby's updates.
const STANDBY_MS: u64 = 60;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Who {
    Scattered,
    /// The same, and [`World::stall`] spares them.
    ScatteredUnstalled,
    /// Whole feeders, on links without delay: their votes are the freshest of all.
    FastFeeders,
    /// Whole feeders, all on fibre.
    FibreFeeders,
    /// Four fifths of them are fast feeders, and the rest are scattered.
    Mixed,
    /// One huge feeder, all on fibre.
    OneFeeder,
    /// The same, and [`World::stall`] spares it.
    OneUnstalledFeeder,
    /// Whole feeders. All others stall for 40 ms five times a second, the first time as the lying begins.
    FeedersWhileOthersStall,
    /// Scattered, and all timing their votes to arrive together, every 50 ms.
    Crowding,
    /// Scattered, and all sending early, so as to seem the quickest.
    Early,
    /// The same, and they withhold the votes that would show them to run while they rest.
    EarlyAndShy,
    /// Whole feeders. Every 700 ms they mend, and as many other feeders start to lie.
    FeedersByTurns,
    /// Scattered. After 1.5 s they mend, and as many are drawn afresh.
    Redrawn,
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
    pub meters: &'static [(f64, MeterKind)],
    /// Steps come up to 200 ms after it.
    pub step_at_ms: u64,
    pub bad: Option<Bad>,
    /// From this time on they are honest again.
    pub mends_ms: u64,
    /// If set, all the bad meters are of this make.
    pub bad_make: Option<MeterKind>,
    /// From this time on, exactly this share of the meters that are not bad is off.
    pub off: (u64, f64),
    /// Those meters go off as whole feeders. Otherwise they are scattered.
    pub trips: bool,
    /// At this time so many more devices are enrolled, which have no power. Meters keep the ranks that they were told.
    pub enrols: (u64, u32),
    /// Further feeders of the same size, which are enrolled and have no power.
    pub dark_feeders: u16,
    /// The first feeder is enrolled with this many more devices, which have no power.
    pub dark_on_first: u32,
    /// The relays ask every meter that has a rank to vote.
    pub invites: bool,
    /// Each feeder has two of them.
    pub relays: u16,
    /// From this time on, this many relays are dead.
    pub dead_relays: (u64, u16),
    /// From this time on, relay 0 reports and hears no device.
    pub deaf_relay_ms: u64,
    /// The digests of relay 1 take this long.
    pub far_relay_ms: u64,
    /// The way to relay 1 is held up for this long in every 37 ms, which that relay can't see.
    pub choked_ms: f64,
    /// Clocks are off by up to this much, beside what their links cause.
    pub clock_error_ms: f64,
    /// Clocks gain this much between two greetings, which are 20 s apart.
    pub drift_ms: f64,
    /// This share of frames is held 15 ms longer.
    pub reorder: f64,
    /// From this time on, and for this long, all devices stand still. Then they catch up.
    pub stall: (u64, u64),
    /// From this time on the links clog: each millisecond adds 0.7 ms to every vote's way, up to 200 ms.
    pub clogs_ms: u64,
    /// The controller hears nothing before.
    pub starts_ms: u64,
    /// Another takes its place then, which knows nothing.
    pub restarts_ms: Option<u64>,
    /// All has been well for this long before time 0. After 2 s, the members of a large region rest.
    pub prelude_ms: u64,
    pub lets_rest: bool,
    /// Commands follow a drift. Otherwise each answers the estimate, and any change counts as a step.
    pub leads: bool,
    /// From this time on, no command reaches a meter.
    pub unheeded_ms: u64,
    /// If set, the results are those of a standby, whose estimate no meter is told. It hears nothing from the first
    /// time until the second.
    pub standby: Option<(u64, u64)>,
}

impl World {
    pub fn new(seed: u64, devices: u32) -> Self {
        Self {
            seed,
            devices,
            feeders: (devices / 1000).clamp(20, 200).min(devices.div_ceil(10)),
            meters: &[(1.0, MeterKind::DEFAULT)],
            step_at_ms: 1500,
            bad: None,
            mends_ms: u64::MAX,
            bad_make: None,
            off: (0, 0.0),
            trips: false,
            enrols: (u64::MAX, 0),
            dark_feeders: 0,
            dark_on_first: 0,
            invites: false,
            relays: 2,
            dead_relays: (0, 0),
            deaf_relay_ms: u64::MAX,
            far_relay_ms: 0,
            choked_ms: 0.0,
            clock_error_ms: 0.0,
            drift_ms: 0.0,
            reorder: 0.0,
            stall: (0, 0),
            clogs_ms: u64::MAX,
            starts_ms: 0,
            restarts_ms: None,
            lets_rest: true,
            leads: true,
            unheeded_ms: u64::MAX,
            standby: None,
            prelude_ms: if devices > MEMBERS { 2400 } else { 0 },
        }
    }

    /// As it is, with so many more milliseconds allowed, and as in the first seconds after any trouble.
    pub fn resting_and_not(self, more_ms: u64) -> [(Self, u64); 2] {
        [
            (self, more_ms * u64::from(self.devices > MEMBERS)),
            (Self { lets_rest: false, prelude_ms: 0, ..self }, 0),
        ]
    }

    /// The estimate at each millisecond, in mHz above 50 Hz, for a true frequency given in the same way.
    pub fn run(&self, duration_ms: u64, truth: impl Fn(f64) -> f64) -> Vec<Option<i32>> {
        let later = |ms: u64| if ms == 0 { 0 } else { ms.saturating_add(self.prelude_ms) };
        let whole = Self {
            bad: self.bad.map(|bad| Bad { from_ms: later(bad.from_ms), ..bad }),
            mends_ms: later(self.mends_ms),
            off: (later(self.off.0), self.off.1),
            enrols: (later(self.enrols.0), self.enrols.1),
            dead_relays: (later(self.dead_relays.0), self.dead_relays.1),
            deaf_relay_ms: later(self.deaf_relay_ms),
            stall: (later(self.stall.0), self.stall.1),
            clogs_ms: later(self.clogs_ms),
            starts_ms: later(self.starts_ms),
            unheeded_ms: later(self.unheeded_ms),
            standby: self.standby.map(|(from_ms, until_ms)| (later(from_ms), later(until_ms))),
            ..*self
        };
        let truth =
            |ms: f64| truth(if self.prelude_ms == 0 { ms } else { (ms - self.prelude_ms as f64).max(0.0) });
        whole.play(self.prelude_ms + duration_ms, truth).0.split_off(self.prelude_ms as usize)
    }

    /// The same without a prelude, and the votes that were sent in each millisecond.
    pub fn play(&self, duration_ms: u64, truth: impl Fn(f64) -> f64) -> (Vec<Option<i32>>, Vec<u32>) {
        let mut rng = SmallRng::seed_from_u64(self.seed);
        let (mut devices, mut servers) = (self.devices(&mut rng), Servers::new(self));
        let mut sizes = BTreeMap::new();
        devices.iter().flatten().for_each(|device| *sizes.entry(device.seat.feeder).or_default() += 1);
        sizes.values_mut().take(1).for_each(|size| *size += self.dark_on_first);
        sizes.extend((0..self.dark_feeders).map(|dark| (5000 + dark, self.devices / self.feeders)));
        let feeders = Vec::from_iter(sizes.into_iter().map(|(id, size)| (id, size, self.relays_of(id))));
        servers.estimator.configure(&feeders);
        let grown = Panel::of(self.devices + self.enrols.1);
        servers.standby.configure(&feeders);
        // What was last commanded, in each millisecond.
        let mut summonses = vec![Summons::NONE];
        let each_ms = |ms| {
            if Some(ms) == self.restarts_ms.map(|it| it + self.prelude_ms) {
                servers.estimator = Estimator::default();
                servers.estimator.configure(&feeders);
            }
            if ms == self.enrols.0 {
                servers.estimator.configure(&[&feeders[..], &[(9000, self.enrols.1, [0, 1])]].concat());
            }
            let last = summonses[ms as usize];
            let phase = &mut devices[((ms + AHEAD_MS) % 200) as usize];
            let is_member = |it: &&mut Device| last.is_member(it.rank) || self.invites && it.rank < u8::MAX;
            for (place, device) in phase.iter_mut().take_while(is_member).enumerate() {
                self.sample((place, device), ms + AHEAD_MS, &truth, &mut rng, &mut servers);
            }
            let mut votes = 0;
            // Only now is it known which command each meter held at its sample.
            let estimate = servers.run(ms, |Drawn { vote, place, summoned_ms, .. }| {
                let summons = summonses[summoned_ms.min(ms).min(self.unheeded_ms) as usize];
                let summons = if self.invites { Summons { quota: u8::MAX, ..summons } } else { summons };
                if !summons.calls_for(vote.rank, vote.seat, vote.window, vote.frequency_mhz) {
                    return None;
                }
                let device = &mut devices[usize::from(phase_ms(vote.seat))][place];
                let last_mhz = std::mem::replace(&mut device.last_mhz, vote.frequency_mhz);
                let rank =
                    if ms < self.enrols.0 { vote.rank } else { grown.rank(device.lot, ClusterTime(0)) };
                let passed_rank = std::mem::replace(&mut device.passed_rank, rank);
                votes += 1;
                let passed = Vote { rank, rests: summons.rests(vote.rank), ..vote };
                (passed_rank < u8::MAX).then_some((passed, summons.is_news(last_mhz, vote.frequency_mhz)))
            });
            let quota = servers.estimator.quota().max(if self.lets_rest { 0 } else { Summons::NONE.quota });
            summonses
                .push(estimate.map_or(last, |mhz| Summons { quota, estimate_mhz: (50_000 + mhz) as u16 }));
            (if self.standby.is_some() { deviation(&servers.standby, ms) } else { estimate }, votes)
        };
        (0..duration_ms).map(each_ms).collect()
    }

    /// The activation last commanded at each millisecond, under the default law.
    pub fn commands(&self, duration_ms: u64, truth: impl Fn(f64) -> f64) -> Vec<i16> {
        let hold = |held: &mut i16, sent: Option<i16>| {
            *held = sent.unwrap_or(*held);
            Some(*held)
        };
        self.sent(&self.run(duration_ms, truth)).into_iter().scan(0, hold).collect()
    }

    /// The activation of the command that goes in each millisecond, if one does, for the estimates of [`Self::run`].
    pub fn sent(&self, estimates: &[Option<i32>]) -> Vec<Option<i16>> {
        let (mut pace, mut drift) = (Pace::default(), Drift::default());
        pace.configure(self.devices);
        drift.configure(if self.leads { self.devices } else { 0 }, Droop::default());
        let command = |(ms, estimate): (u64, &Option<i32>)| {
            let now = Mono(ms * 1000);
            drift.follow(now, estimate.map(|mhz| (50_000 + mhz) as u16));
            let (mhz, lease) = ((*estimate)?, Lease { epoch: Epoch(1), until: now + TERM });
            let content = |drift: &Drift| {
                let activation = if law(mhz) == 0 { 0 } else { law(mhz + i32::from(drift.lead_mhz())) };
                Content {
                    answers_mhz: 50_000,
                    activation: Some(activation),
                    parts: [activation, 0],
                    frequency_mhz: (50_000 + mhz) as u16,
                    quota: 0,
                    is_held: false,
                    motion: drift.motion(),
                }
            };
            pace.due(now, lease, content(&drift), false, Mono(0))?;
            drift.aim();
            pace.on_sent(now, lease, content(&drift), false);
            content(&drift).activation
        };
        (0..).zip(estimates).map(command).collect()
    }

    /// The milliseconds from a step until a command makes half of the change that the law asks.
    pub fn step_ms(&self, to_mhz: i32) -> Option<u64> {
        self.step_from_ms(0, to_mhz)
    }

    pub fn step_from_ms(&self, from_mhz: i32, by_mhz: i32) -> Option<u64> {
        self.step_after_ms(|_| from_mhz.into(), from_mhz + by_mhz)
    }

    /// The same for a step from wherever `past` has led.
    pub fn step_after_ms(&self, past: impl Fn(f64) -> f64, to_mhz: i32) -> Option<u64> {
        let at = self.step_at_ms + self.seed % 200;
        let commands = self.commands(at + 400, |ms| if ms >= at as f64 { to_mhz.into() } else { past(ms) });
        let (before, after) = (law(past(at as f64) as i32), law(to_mhz));
        let makes_half = |&sent: &i16| f64::from(sent - before) / f64::from(after - before) >= 0.5;
        commands[at as usize..].iter().position(makes_half).map(|ms| ms as u64)
    }

    /// For each millisecond from 1.5 s to 4.3 s in which the law's answer changes, in rising order: how long ago it
    /// last gave the activation commanded, within 5 mHz.
    pub fn lags_ms(&self, truth: impl Fn(f64) -> f64) -> Vec<u64> {
        let lag_ms = |(ms, sent): (u64, i16)| {
            let was_right = |age: &u64| {
                let mhz = truth((ms - age) as f64);
                (law((mhz + 5.0).floor() as i32)..=law((mhz - 5.0).ceil() as i32)).contains(&sent)
            };
            (0..999).find(was_right).unwrap_or(999)
        };
        let glides = |(ms, _): &(u64, i16)| (20.0..200.0).contains(&truth(*ms as f64).abs());
        let commands = (0..).zip(self.commands(4300, &truth)).skip(1500);
        let mut lags_ms: Vec<_> = commands.filter(glides).map(lag_ms).collect();
        lags_ms.sort_unstable();
        lags_ms
    }

    fn relays_of(&self, feeder: u16) -> [u16; 2] {
        [feeder % self.relays, (feeder + 1) % self.relays]
    }

    fn sample(
        &self,
        (place, device): (usize, &mut Device),
        stamp_ms: u64,
        truth: impl Fn(f64) -> f64,
        rng: &mut SmallRng,
        servers: &mut Servers,
    ) {
        let since_greeting = (device.since_greeting + stamp_ms as f64 / 20_000.0).fract();
        let at = stamp_ms as f64 - device.clock_error_ms - self.drift_ms * since_greeting;
        let read = |mhz: &dyn Fn(f64) -> f64| {
            device.meter.read(at.floor() as i64, |ms| 50.0 + mhz(ms as f64 + at.rem_euclid(1.0)) / 1000.0)
        };
        let is_lying =
            |bad: &Bad| match stamp_ms.checked_sub(bad.from_ms).filter(|_| stamp_ms < self.mends_ms) {
                Some(ms) if bad.who == Who::FeedersByTurns && ms / 700 % 2 == 1 => device.is_next_bad,
                Some(1500..) if bad.who == Who::Redrawn => device.is_next_bad,
                Some(_) => device.is_bad,
                None => false,
            };
        let frequency_mhz = match self.bad.filter(is_lying) {
            Some(bad) if bad.is_frozen => 50_000_u16.wrapping_add_signed(bad.deviation_mhz),
            Some(bad) => read(&|_| bad.deviation_mhz.into()),
            None => read(&truth),
        };
        let stall = self.stall.0 as f64..(self.stall.0 + self.stall.1) as f64;
        let is_spared = device.is_bad
            && self
                .bad
                .is_some_and(|bad| matches!(bad.who, Who::OneUnstalledFeeder | Who::ScatteredUnstalled));
        let sent = if stall.contains(&at) && !is_spared { stall.end } else { at };
        let sent = sent + ((at - self.clogs_ms as f64) * 0.7).clamp(0.0, 200.0);
        let mut arrives = sent + device.delay_ms + device.jitter_ms * rng.random::<f64>();
        if self.reorder > 0.0 && rng.random_bool(self.reorder) {
            arrives += 15.0;
        }
        match self.bad.map(|bad| (bad.who, device.is_bad, bad.from_ms as f64)) {
            Some((Who::FeedersWhileOthersStall, false, from_ms)) => {
                arrives += (40.0 - (arrives - from_ms).rem_euclid(190.0)).max(0.0);
            }
            Some((Who::Crowding, true, _)) => arrives = (stamp_ms / 50 * 50 + 25) as f64,
            Some((Who::Early | Who::EarlyAndShy, true, _)) => arrives = stamp_ms as f64,
            _ => {}
        }
        let relay = self.relays_of(device.seat.feeder)[device.seat.index as usize % 2];
        if relay == 1 {
            arrives += (self.choked_ms - arrives.rem_euclid(37.0)).max(0.0);
        }
        let window = Window::of_ms(START_MS + stamp_ms);
        let is_bound = device.rank < RESTING_QUOTA || nordlicht_wire::Vote::is_turn(device.seat, window);
        let withholds = is_bound && self.bad.filter(is_lying).is_some_and(|bad| bad.who == Who::EarlyAndShy);
        if !(withholds || (device.goes_off && stamp_ms >= self.off.0) || rng.random_bool(device.loss)) {
            let arrived = ClusterTime(START_MS * 1000 + (arrives.max(0.0) * 1000.0) as u64);
            let vote =
                Vote { seat: device.seat, rank: device.rank, rests: false, window, frequency_mhz, arrived };
            servers.votes.entry((arrives * TICKS_PER_MS as f64) as u64 + 1).or_default().push(Drawn {
                relay,
                vote,
                place,
                summoned_ms: (at - COMMAND_MS - device.delay_ms) as u64,
            });
        }
    }

    /// By phase, and then by rank.
    fn devices(&self, rng: &mut SmallRng) -> Vec<Vec<Device>> {
        let mut devices: Vec<Vec<Device>> = (0..200).map(|_| Vec::new()).collect();
        let (who, bad) =
            self.bad.map_or((None, 0), |bad| (Some(bad.who), (bad.share * f64::from(self.devices)) as u32));
        // The first devices are bad as whole feeders, and the other bad ones are drawn from the rest.
        let in_feeders = match who {
            Some(
                Who::Scattered
                | Who::ScatteredUnstalled
                | Who::Redrawn
                | Who::Crowding
                | Who::Early
                | Who::EarlyAndShy,
            ) => 0,
            Some(Who::Mixed) => bad * 4 / 5,
            _ => bad,
        };
        let mut order: Vec<u32> = (0..self.devices).collect();
        rand::seq::SliceRandom::shuffle(&mut order[in_feeders as usize..], rng);
        let (size, panel) = (self.devices.div_ceil(self.feeders), Panel::of(self.devices));
        for (place, id) in (0..).zip(order) {
            let seat = match who {
                Some(Who::OneFeeder | Who::OneUnstalledFeeder) if id < in_feeders => {
                    Seat { feeder: 0, index: id }
                }
                _ if id < in_feeders => Seat { feeder: (id / size) as u16, index: id % size },
                _ => Seat { feeder: 1000 + (id / size) as u16, index: id % size },
            };
            let (delay_ms, jitter_ms, loss) =
                match (who.filter(|_| id < in_feeders), rng.random_range(0..100)) {
                    (Some(Who::FastFeeders | Who::Mixed), _) => (0.0, 0.0, 0.0),
                    (Some(Who::FibreFeeders | Who::OneFeeder | Who::OneUnstalledFeeder), _) | (_, 0..55) => {
                        (4.0, 2.0, 0.0005)
                    }
                    (_, 55..90) => (11.0, 6.0, 0.002),
                    _ => (24.0, 16.0, 0.01),
                };
            let asymmetry_ms = jitter_ms * (rng.random::<f64>() - rng.random::<f64>()) / 2.0;
            let lot = rng.random();
            devices[usize::from(phase_ms(seat))].push(Device {
                seat,
                lot,
                rank: panel.rank(lot, ClusterTime(0)),
                passed_rank: 0,
                meter: match self.bad_make.filter(|_| place < bad) {
                    Some(make) => Meter::drawn(&[(1.0, make)], self.seed, id.into()),
                    None => Meter::drawn(self.meters, self.seed, id.into()),
                },
                last_mhz: 50_000,
                delay_ms,
                jitter_ms,
                loss,
                clock_error_ms: asymmetry_ms + self.clock_error_ms * rng.random_range(-1.0..1.0),
                since_greeting: rng.random(),
                is_bad: place < bad,
                is_next_bad: id >= self.devices - bad,
                goes_off: f64::from(self.devices - if self.trips { id } else { place })
                    <= self.off.1 * f64::from(self.devices - bad),
            });
        }
        devices.iter_mut().for_each(|devices| devices.sort_by_key(|device| device.rank));
        devices
    }
}

pub fn law(mhz: i32) -> i16 {
    Droop::default().activation((50_000 + mhz) as u16)
}

struct Device {
    seat: Seat,
    lot: u32,
    rank: u8,
    /// With which its relay last passed a vote on. After one of the last rank, it passes on no more.
    passed_rank: u8,
    meter: Meter,
    last_mhz: u16,
    delay_ms: f64,
    jitter_ms: f64,
    loss: f64,
    clock_error_ms: f64,
    /// At the start, as a share of the time between greetings.
    since_greeting: f64,
    is_bad: bool,
    is_next_bad: bool,
    goes_off: bool,
}

/// A vote that its meter may or may not have sent.
struct Drawn {
    relay: u16,
    vote: Vote,
    /// Of the meter, among those of its phase.
    place: usize,
    /// When the command was signed that it held.
    summoned_ms: u64,
}

struct Servers {
    world: World,
    /// What is under way, by the tick of its arrival, each with its relay.
    votes: BTreeMap<u64, Vec<Drawn>>,
    digests: BTreeMap<u64, Vec<(u16, Digest)>>,
    relays: Vec<Digester>,
    estimator: Estimator,
    standby: Estimator,
}

impl Servers {
    fn new(&world: &World) -> Self {
        let mut relays: Vec<_> = (0..world.relays).map(|_| Digester::default()).collect();
        relays.iter_mut().for_each(|relay| relay.configure(&[vec![Role::Controller.node(0)]]));
        relays.iter_mut().for_each(|relay| relay.serve(&[1.0 / f32::from(world.relays)]));
        Self {
            world,
            votes: BTreeMap::new(),
            digests: BTreeMap::new(),
            relays,
            estimator: Estimator::default(),
            standby: Estimator::default(),
        }
    }

    /// Runs the millisecond up to `ms`, and returns the estimate then.
    fn run(&mut self, ms: u64, mut as_sent: impl FnMut(Drawn) -> Option<(Vote, bool)>) -> Option<i32> {
        let (dead_ms, dead) = self.world.dead_relays;
        for tick in (ms * TICKS_PER_MS).saturating_sub(TICKS_PER_MS - 1)..=ms * TICKS_PER_MS {
            let time = ClusterTime(START_MS * 1000 + tick * 1000 / TICKS_PER_MS);
            while let Some(due) = self.votes.first_entry().filter(|entry| *entry.key() <= tick) {
                for drawn @ Drawn { relay, .. } in due.remove() {
                    if let Some((vote, is_news)) = as_sent(drawn)
                        && (relay > 0 || ms < self.world.deaf_relay_ms)
                    {
                        self.relays[usize::from(relay)].vote(0, vote, is_news);
                    }
                }
            }
            for (relay, digester) in
                (0..).zip(&mut self.relays).filter(|(relay, _)| *relay >= dead || ms < dead_ms)
            {
                let arrives = tick + if relay == 1 { self.world.far_relay_ms * TICKS_PER_MS } else { 0 };
                digester
                    .tick(time, |_, digest| self.digests.entry(arrives).or_default().push((relay, digest)));
            }
            // A controller wakes for each digest, and otherwise every 5 ms.
            let digests =
                self.digests.remove(&tick).filter(|_| ms >= self.world.starts_ms).unwrap_or_default();
            let hear = |estimator: &mut Estimator| {
                for (relay, digest) in &digests {
                    digest.votes().for_each(|vote| estimator.on_vote(time, &vote));
                    estimator.on_report(*relay, digest.reported);
                }
            };
            hear(&mut self.estimator);
            if !digests.is_empty() || tick % (5 * TICKS_PER_MS) == 0 {
                self.estimator.update(time);
            }
            if self.world.standby.is_some_and(|(from_ms, until_ms)| !(from_ms..until_ms).contains(&ms)) {
                hear(&mut self.standby);
                if tick % (STANDBY_MS * TICKS_PER_MS) == 0 {
                    self.standby.update(time);
                }
            }
        }
        deviation(&self.estimator, ms)
    }
}

fn deviation(estimator: &Estimator, ms: u64) -> Option<i32> {
    estimator.frequency_mhz(ClusterTime((START_MS + ms) * 1000)).map(|mhz| i32::from(mhz) - 50_000)
}
