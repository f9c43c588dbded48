//! A region's devices, gateways, aggregators and two controllers in virtual time, around the real steering.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_controller::steering::{Asked, Steering};
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::{FeederPower, Headroom, Learned, Told};
use nordlicht_core::settings::{Dispatch, Droop};
use nordlicht_core::{ClusterTime, Mono, Roster, Settings};
use nordlicht_wire::{Class, Window};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const TICK_S: f64 = 0.01;
const START_US: u64 = 1_000_000_000;
pub const DEVICES: u32 = 1000;
pub const NEVER: Range<f64> = 0.0..0.0;

/// Devices of one make on a feeder.
#[derive(Clone, Copy, Debug)]
pub struct Make {
    pub class: Class,
    pub count: u32,
    /// What each truly gives and takes.
    pub up_w: f64,
    pub down_w: f64,
    pub lag_s: f64,
    /// It acts on an order only after this long.
    pub dead_s: f64,
    /// From then on it has no link: it is not heard, doesn't vote, and soon reverts.
    pub offline_s: f64,
    /// What it reports, over the truth. `None` sends no report.
    pub says: Option<f64>,
    /// Its firmware can apply commands.
    pub obeys: bool,
}

pub const fn make(class: Class, count: u32, up_w: f64, down_w: f64) -> Make {
    let lag_s = [0.1, 20.0, 2.0, 0.4][class as usize];
    Make { class, count, up_w, down_w, lag_s, dead_s: 0.0, offline_s: f64::MAX, says: Some(1.0), obeys: true }
}

pub const BATTERIES: Make = make(Class::Battery, DEVICES, 3000.0, 3000.0);
pub const USUAL: [Make; 4] = [
    make(Class::Battery, 250, 3000.0, 3000.0),
    make(Class::HeatPump, 250, 500.0, 500.0),
    make(Class::Charger, 250, 750.0, 170.0),
    make(Class::Solar, 250, 0.0, 2500.0),
];

/// Equal devices of all four classes, which all have this lag.
pub fn alike(lag_s: f64) -> [Make; 4] {
    Class::ALL.map(|class| Make { lag_s, ..make(class, 250, 3000.0, 3000.0) })
}

/// What befalls the devices of one make for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// They are not heard, don't vote, and get no commands.
    Offline,
    /// Only their readings are lost.
    Unheard,
    /// They get no commands.
    Deaf,
    /// They have no headroom, and say so.
    Empty,
    /// They are offline and have no power.
    Off,
}

#[derive(Clone, Debug)]
pub struct Feeder {
    pub makes: Vec<Make>,
    /// Each with the index of its make.
    pub mishaps: Vec<(usize, Mishap, Range<f64>)>,
    /// The part of the demand that the first make has, if that is not by its count.
    pub first_draws: Option<f64>,
    /// The time between two reports of a baseline.
    pub baseline_s: f64,
    /// How long after a change of its headroom that is reported.
    pub headroom_late_s: f64,
    /// Its own demand moves from each of these seconds to these watts, within `rise_s`.
    pub demand_w: Vec<(f64, f64)>,
    pub rise_s: f64,
    /// The share by which the demand then moves in waves, and the watts of the loads' noise.
    pub waves: f64,
    pub noise_w: f64,
    /// When this share of its devices is not heard by the gateways, though it votes and obeys.
    pub unheard: (Range<f64>, f64),
    pub overrules: Range<f64>,
    /// When it gets no commands, and when it has no power.
    pub deaf: Range<f64>,
    pub off: Range<f64>,
}

impl Feeder {
    pub fn of(makes: &[Make]) -> Self {
        Self {
            makes: makes.to_vec(),
            mishaps: Vec::new(),
            first_draws: None,
            baseline_s: 5.0,
            headroom_late_s: 0.2,
            demand_w: vec![(0.0, 0.0)],
            rise_s: TICK_S,
            waves: 0.0,
            noise_w: 2000.0,
            unheard: (NEVER, 0.0),
            overrules: NEVER,
            deaf: NEVER,
            off: NEVER,
        }
    }

    pub fn headroom_w(&self, order: f64) -> f64 {
        self.makes.iter().map(|it| f64::from(it.count) * if order < 0.0 { it.down_w } else { it.up_w }).sum()
    }

    fn has(&self, index: usize, any: &[Mishap], second: f64) -> bool {
        self.mishaps
            .iter()
            .any(|(make, it, seconds)| *make == index && any.contains(it) && seconds.contains(&second))
    }

    fn share_of_demand(&self, index: usize) -> f64 {
        let count = f64::from(self.makes[index].count);
        match self.first_draws {
            Some(first) if index == 0 => first,
            Some(first) => (1.0 - first) * count / f64::from(DEVICES - self.makes[0].count),
            None => count / f64::from(DEVICES),
        }
    }

    fn voters(&self, second: f64) -> f32 {
        let is_silent = |index, ago_s: f64| self.has(index, &[Mishap::Offline, Mishap::Off], second - ago_s);
        let online = self.makes.iter().enumerate().filter(|(index, make)| {
            second - 0.7 < make.offline_s
                && !self.off.contains(&second)
                && !(is_silent(*index, 0.0) && is_silent(*index, 0.5))
        });
        online.map(|(_, make)| make.count as f32).sum()
    }

    fn demand_at(&self, second: f64) -> f64 {
        let towards = |now_w: f64, &(from, to_w): &(f64, f64)| {
            now_w + (to_w - now_w) * ((second - from) / self.rise_s).clamp(0.0, 1.0)
        };
        let wave = |period_s: f64| (std::f64::consts::TAU * second / period_s).sin();
        self.demand_w.iter().fold(self.demand_w[0].1, towards)
            * (1.0 + self.waves * (0.73 * wave(5.3) + 0.27 * wave(1.7)))
    }
}

/// Why no command is given for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// The controllers have no estimate or no lease.
    Idle,
    /// They stand still, and their mail waits.
    ControllersPaused,
    /// So do the gateways.
    AllPaused,
    /// The controllers are dead, and start afresh.
    Dead,
}

impl Outage {
    /// From its end to the first command.
    pub fn waking_s(self) -> f64 {
        if self == Self::Dead { 0.5 } else { 0.25 }
    }
}

#[derive(Clone, Debug)]
pub struct Region {
    pub seed: u64,
    pub feeders: Vec<Feeder>,
    pub limit_w: f64,
    /// From this second on, the limit is this share of that.
    pub new_limit: Option<(f64, f64)>,
    /// From each of these seconds on.
    pub response: Vec<(f64, i16)>,
    pub holder: Vec<(f64, usize)>,
    /// It is ordered at 2 s.
    pub dispatch_w: f64,
    pub ramp_s: u32,
    pub dispatch_ends_s: f64,
    pub stop: Range<f64>,
    /// How late each aggregator is, and the share of its messages that is lost.
    pub late_s: [f64; 2],
    pub loss: f64,
    /// When each controller hears no aggregator, and when it starts afresh.
    pub cut: [Range<f64>; 2],
    pub restarts: Vec<(f64, usize)>,
    pub outage: (Outage, Range<f64>),
}

/// One tick's truth.
#[derive(Clone, Debug)]
pub struct Moment {
    pub second: f64,
    /// By feeder. A load is a share of the limit.
    pub loads: Vec<f64>,
    pub orders: Vec<i16>,
    pub given_w: f64,
}

pub struct Trace(pub Vec<Moment>);

impl Trace {
    pub fn within(&self, seconds: Range<f64>) -> impl Iterator<Item = &Moment> + Clone {
        self.0.iter().filter(move |moment| seconds.contains(&moment.second))
    }

    /// The lowest and the highest.
    pub fn span(&self, seconds: Range<f64>, figure: impl Fn(&Moment) -> f64) -> (f64, f64) {
        let widen = |(low, high): (f64, f64), it: f64| (low.min(it), high.max(it));
        let span = self.within(seconds).map(figure).fold((f64::MAX, f64::MIN), widen);
        assert!(span.0 <= span.1, "no moment is within those seconds");
        span
    }

    /// The most by which a figure falls below what it has reached. One that oscillates does, and one that creeps up doesn't.
    pub fn fall(&self, seconds: Range<f64>, figure: impl Fn(&Moment) -> f64) -> f64 {
        let step = |(high, fall): (f64, f64), it: f64| (high.max(it), fall.max(high - it));
        self.within(seconds).map(figure).fold((f64::MIN, 0.0), step).1
    }

    /// The largest share by which these watts are missed.
    pub fn miss(&self, seconds: Range<f64>, watts: f64) -> f64 {
        self.span(seconds, |moment| (moment.given_w / watts - 1.0).abs()).1
    }

    /// The longest time that the first feeder stayed 2% beyond its limit without the full order.
    pub fn over_limit_s(&self) -> f64 {
        let is_over =
            |it: &Moment| it.loads[0].abs() > 1.02 && f64::from(it.orders[0]) * it.loads[0].signum() < 1000.0;
        self.0.split(|moment| !is_over(moment)).map(|run| run.len()).max().unwrap() as f64 * TICK_S
    }
}

enum Mail {
    Load(Load),
    Power(FeederPower),
    Told(usize, Told, Vec<Learned>),
    Command(Told),
}

/// A feeder's devices in one tick.
#[derive(Clone, Default)]
struct State {
    demand_w: f64,
    /// What they last reported as their baselines.
    baseline_w: f64,
    makes: Vec<Devices>,
}

/// Those of one make.
#[derive(Clone, Copy, Default)]
struct Devices {
    given_w: f64,
    /// Until when they hold a command that names their class, and its two orders.
    command: (f64, [i16; 2]),
    is_following: bool,
    order: i16,
}

fn at<T: Copy + Default>(steps: &[(f64, T)], second: f64) -> T {
    steps.iter().rfind(|(from, _)| *from <= second).map_or(T::default(), |(_, value)| *value)
}

fn ticks(seconds: f64) -> usize {
    (seconds / TICK_S).round() as usize
}

fn time_of(tick: usize) -> ClusterTime {
    ClusterTime(START_US + tick as u64 * 10_000)
}

impl Region {
    pub fn of(feeders: Vec<Feeder>) -> Self {
        Self {
            seed: 0,
            feeders,
            limit_w: 4e6,
            new_limit: None,
            response: Vec::new(),
            holder: Vec::new(),
            dispatch_w: 0.0,
            ramp_s: 0,
            dispatch_ends_s: 600.0,
            stop: NEVER,
            late_s: [0.0; 2],
            loss: 0.0,
            cut: [NEVER, NEVER],
            restarts: Vec::new(),
            outage: (Outage::Idle, NEVER),
        }
    }

    pub fn headroom_w(&self, order: f64) -> f64 {
        self.feeders.iter().map(|feeder| feeder.headroom_w(order)).sum()
    }

    pub fn steering(&self) -> Steering {
        let mut steering = Steering::default();
        self.configure(&mut steering, self.limit_w);
        steering
    }

    fn configure(&self, steering: &mut Steering, limit_w: f64) {
        let limit_w_per_device = (limit_w / f64::from(DEVICES)) as u32;
        let settings = Settings { limit_w_per_device, ..Settings::new(1, Droop::default()) };
        steering.configure(0, &Roster::numbered(&vec![DEVICES; self.feeders.len()], 1), &settings);
    }

    pub fn run(&self, seconds: f64) -> Trace {
        let mut rng = SmallRng::seed_from_u64(self.seed);
        let mut controllers = [self.steering(), self.steering()];
        let fresh = |feeder: &Feeder| State {
            makes: vec![Devices::default(); feeder.makes.len()],
            ..State::default()
        };
        let mut pasts: Vec<Vec<State>> = self.feeders.iter().map(|feeder| vec![fresh(feeder)]).collect();
        let (mut mail, mut last) = (BTreeMap::<usize, Vec<Mail>>::new(), (0, None));
        let mut waiting = Vec::new();
        let each_tick = |tick: usize| {
            let (second, time) = (tick as f64 * TICK_S, time_of(tick));
            let now = Mono(time.0 - START_US / 2);
            for &(_, index) in self.restarts.iter().filter(|(second, _)| ticks(*second) == tick) {
                controllers[index] = self.steering();
            }
            if let Some((_, share)) = self.new_limit.filter(|(second, _)| ticks(*second) == tick) {
                controllers.iter_mut().for_each(|steering| self.configure(steering, share * self.limit_w));
            }
            let (outage, seconds) = &self.outage;
            let is_out = seconds.contains(&second);
            let stand_still = is_out && *outage != Outage::Idle;
            if stand_still && *outage == Outage::Dead && !seconds.contains(&(second + TICK_S)) {
                controllers = [self.steering(), self.steering()];
            }
            for letter in mail.remove(&tick).unwrap_or_default() {
                if !stand_still || matches!(letter, Mail::Command(_)) {
                    self.deliver(letter, tick, now, &mut controllers, &mut pasts);
                } else if *outage != Outage::Dead {
                    waiting.push(letter);
                }
            }
            if stand_still && !seconds.contains(&(second + TICK_S)) {
                mail.entry(tick + 1).or_default().splice(..0, waiting.drain(..));
            }
            let moment = self.advance(tick, &mut pasts);
            if !(is_out && *outage == Outage::AllPaused) {
                self.report(tick, &pasts, &mut rng, &mut mail);
            }
            if stand_still {
                return moment;
            }
            if !seconds.is_empty() && (seconds.start..seconds.end + outage.waking_s()).contains(&second) {
                controllers.iter_mut().for_each(|steering| steering.follow(now, None, |_| None));
                return moment;
            }

            let running = self.feeders.iter().map(|feeder| feeder.voters(second)).sum();
            let asked = controllers.each_mut().map(|steering| {
                steering.follow(now, Some(running), |id| Some(self.feeders[usize::from(id)].voters(second)));
                let asked = || {
                    let offset = steering.offset(self.dispatch(second), time).0;
                    Asked { response: at(&self.response, second), offset, is_dispatch: true }
                };
                (!self.stop.contains(&second)).then(asked)
            });
            // A new holder's first command comes 230 ms after the old one's last.
            let holder = at(&self.holder, second);
            let has_lease = second > 0.3 && holder == at(&self.holder, second - 0.23);
            let content = asked[holder].map(|asked| (holder, asked.response, asked.offset / 11));
            if has_lease && (tick >= last.0 + 15 || content != last.1) {
                last = (tick, content);
                let told = controllers[holder].order(now, time, asked[holder]);
                mail.entry(tick + 1).or_default().push(Mail::Told(
                    1 - holder,
                    told.clone(),
                    controllers[holder].share(now),
                ));
                mail.entry(tick + rng.random_range(2..7)).or_default().push(Mail::Command(told));
            }
            moment
        };
        Trace((0..ticks(seconds)).map(each_tick).collect())
    }

    fn dispatch(&self, second: f64) -> Option<Dispatch> {
        (self.dispatch_w != 0.0 && second >= 2.0).then(|| Dispatch {
            power_w: self.dispatch_w as i64,
            earlier_w: 0,
            from: time_of(ticks(2.0)),
            until: time_of(ticks(self.dispatch_ends_s)),
            ramp_s: self.ramp_s,
            reserve_w: self.headroom_w(self.dispatch_w) as u64,
        })
    }

    fn deliver(
        &self,
        mail: Mail,
        tick: usize,
        now: Mono,
        controllers: &mut [Steering; 2],
        pasts: &mut [Vec<State>],
    ) {
        let (second, time) = (tick as f64 * TICK_S, time_of(tick));
        let hearing = controllers.iter_mut().zip(&self.cut).filter(|(_, cut)| !cut.contains(&second));
        match mail {
            Mail::Load(load) => hearing.for_each(|(steering, _)| steering.on_load(now, time, &load)),
            Mail::Power(power) => hearing.for_each(|(steering, _)| steering.on_power(now, time, &power)),
            Mail::Told(to, told, learned) => {
                controllers[to].on_told(now, time, &told);
                controllers[to].on_learned(now, &learned);
            }
            Mail::Command(told) => {
                for ((id, feeder), past) in (0..).zip(&self.feeders).zip(pasts) {
                    let limit = told.limits.iter().find(|limit| limit.feeder == id);
                    let (low, high) = limit.map_or((-1000, 1000), |limit| (limit.low, limit.high));
                    for (index, devices) in past.last_mut().unwrap().makes.iter_mut().enumerate() {
                        if !feeder.deaf.contains(&second)
                            && !feeder.has(index, &[Mishap::Offline, Mishap::Deaf, Mishap::Off], second)
                        {
                            let until = if told.is_armed { second + 2.0 } else { 0.0 };
                            devices.command = (until, told.wanted.map(|it| it.clamp(low, high)));
                        }
                    }
                }
            }
        }
    }

    fn advance(&self, tick: usize, pasts: &mut [Vec<State>]) -> Moment {
        let second = tick as f64 * TICK_S;
        let mut moment = Moment { second, loads: Vec::new(), orders: Vec::new(), given_w: 0.0 };
        for (feeder, past) in self.feeders.iter().zip(pasts) {
            let mut state = past.last().unwrap().clone();
            state.demand_w = feeder.demand_at(second) * f64::from(!feeder.off.contains(&second));
            if tick.is_multiple_of(ticks(feeder.baseline_s)) {
                state.baseline_w = state.demand_w;
            }
            let mut demand_w = state.demand_w;
            for (index, (it, make)) in state.makes.iter_mut().zip(&feeder.makes).enumerate() {
                let is_on = !feeder.off.contains(&second) && !feeder.has(index, &[Mishap::Off], second);
                it.is_following = is_on && second < it.command.0;
                it.order = it.command.1[usize::from(feeder.overrules.contains(&second))]
                    * i16::from(it.is_following);
                let then = past.get(past.len().saturating_sub(ticks(make.dead_s)));
                let order = then.map_or(it.order, |then| then.makes[index].order)
                    * i16::from(second - 2.0 < make.offline_s);
                let count = f64::from(make.count)
                    * f64::from(make.obeys && !feeder.has(index, &[Mishap::Empty], second));
                let headroom_w = count * if order < 0 { make.down_w } else { make.up_w };
                let closed = if is_on { 1.0 - (-TICK_S / make.lag_s).exp() } else { 1.0 };
                it.given_w += closed * (f64::from(order) / 1000.0 * headroom_w - it.given_w);
                demand_w -= f64::from(!is_on) * feeder.share_of_demand(index) * state.demand_w;
            }
            let given_w: f64 = state.makes.iter().map(|it| it.given_w).sum();
            moment.loads.push((demand_w - given_w) / self.limit_w);
            moment.orders.push(state.makes.last().unwrap().order);
            moment.given_w += given_w;
            past.push(state);
        }
        moment
    }

    /// What the gateways send in this tick, through both aggregators.
    fn report(
        &self,
        tick: usize,
        pasts: &[Vec<State>],
        rng: &mut SmallRng,
        mail: &mut BTreeMap<usize, Vec<Mail>>,
    ) {
        if tick < 25 || !tick.is_multiple_of(10) {
            return;
        }
        let second = tick as f64 * TICK_S;
        for ((id, feeder), past) in (0..).zip(&self.feeders).zip(pasts) {
            let heard = 1.0 - feeder.unheard.1 * f64::from(feeder.unheard.0.contains(&second));
            if heard == 0.0 || feeder.off.contains(&second) {
                continue;
            }
            let noise_w = feeder.noise_w * rng.random_range(-1.7..1.7) * heard.sqrt();
            let (mut power, mut load) = window_of(feeder, &past[tick - 20..tick], heard, second);
            if power.heard_eighths == 0 {
                continue;
            }
            (load.feeder, load.time, load.power_w) = (id, time_of(tick), power.load_w + noise_w as i64);
            (power.feeder, power.window) = (id, Window::of_ms(time_of(tick).ms() - 1));
            // Those without a report have the noise, and so do the others.
            power.load_w += 2 * noise_w as i64;
            power.unreported_w += noise_w as i64;
            power.classes[0].delivered_w -= noise_w as i64;
            for late in self.late_s.map(ticks) {
                if !rng.random_bool(self.loss) {
                    mail.entry(tick + late + 7 + rng.random_range(1..3)).or_default().push(Mail::Load(load));
                    if tick.is_multiple_of(40) {
                        mail.entry(tick + late + 55).or_default().push(Mail::Power(power));
                    }
                }
            }
        }
    }
}

/// The sums that a gateway makes of these ticks, if it hears this share of each make.
fn window_of(feeder: &Feeder, states: &[State], heard: f64, second: f64) -> (FeederPower, Load) {
    let mean =
        |figure: &dyn Fn(&State) -> f64| heard * states.iter().map(figure).sum::<f64>() / states.len() as f64;
    let (mut power, mut load) = (FeederPower::default(), Load::default());
    let is_heard = |(index, make): &(usize, &Make)| {
        second < make.offline_s
            && !feeder.has(*index, &[Mishap::Offline, Mishap::Unheard, Mishap::Off], second)
    };
    for (index, make) in feeder.makes.iter().enumerate().filter(is_heard) {
        let (count, class) = (f64::from(make.count), &mut power.classes[make.class as usize]);
        let (share, following) =
            (feeder.share_of_demand(index), mean(&|state| f64::from(state.makes[index].is_following)));
        let load_w = |state: &State| share * state.demand_w - state.makes[index].given_w;
        let eighths = (8.0 * count * heard).round() as u32;
        power.heard_eighths += eighths;
        power.load_w += mean(&load_w) as i64;
        load.obeying += (count * following * f64::from(make.obeys)).ceil() as u32;
        load.gross_w += mean(&load_w).abs() as u64;
        load.largest_w = load.largest_w.max((mean(&load_w).abs() / (count * heard)) as u32);
        let Some(says) = make.says else {
            class.unreported_eighths += eighths;
            let obeying = following / heard * f64::from(make.obeys);
            class.idle_eighths += (f64::from(eighths) * (1.0 - obeying)).round() as u32;
            power.unreported_w += (obeying * mean(&load_w)) as i64;
            continue;
        };
        let says = says * f64::from(!feeder.has(index, &[Mishap::Empty], second - feeder.headroom_late_s));
        let headroom = |share: f64| Headroom {
            up_w: (share * count * says * make.up_w) as i64,
            down_w: (share * count * says * make.down_w) as i64,
        };
        power.known_eighths += eighths;
        class.known_eighths += eighths;
        class.offered += headroom(heard);
        *(if feeder.overrules.contains(&second) { &mut power.overruling } else { &mut class.following }) +=
            headroom(following);
        class.delivered_w += mean(&|state| {
            f64::from(state.makes[index].is_following) * (share * state.baseline_w - load_w(state))
        }) as i64;
    }
    load.devices = power.heard_eighths / 8;
    load.batteries = (power.classes[0].known_eighths + power.classes[0].unreported_eighths) / 8;
    load.overruling = load.devices * u32::from(feeder.overrules.contains(&(second - 0.1)));
    (power, load)
}
