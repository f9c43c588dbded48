//! A region's devices, relays, gateways, aggregators and two controllers in virtual time, around the real steering.

mod devices;
mod run;

use std::ops::Range;

use nordlicht_core::loads::extent::LoadRange;
use nordlicht_core::message::control::Standing;
use nordlicht_wire::Class;

pub const TICK_S: f64 = 0.01;
pub const DEVICES: u32 = 1000;
pub const NEVER: Range<f64> = 0.0..0.0;
pub const ALWAYS: Range<f64> = 0.0..f64::MAX;

/// Devices of one make on a feeder.
#[derive(Clone, Copy, Debug)]
pub struct Make {
    pub class: Class,
    pub count: u32,
    /// What each truly gives and takes.
    pub up_w: f64,
    pub down_w: f64,
    pub lag_s: f64,
    /// The most by which each changes its power in a second.
    pub ramp_w: f64,
    /// It acts on an order only after this long.
    pub dead_s: f64,
    /// Its hellos say so.
    pub states_wait: bool,
    /// Otherwise they say that it acts at once.
    pub states_delay: bool,
    /// Otherwise its hellos say that it abstains.
    pub votes: bool,
    /// The time between its readings, and their phase.
    pub reads_s: (f64, f64),
    /// Its readings take this long to the gateway.
    pub late_s: f64,
    /// From then on it has no link: it is not heard, doesn't vote, and soon reverts.
    pub offline_s: f64,
    /// The headroom that it claims and reports, over the truth. With `None` it claims the truth, and no baseline is ever current.
    pub says: Option<f64>,
    /// The same once more, for its headroom up alone.
    pub says_up: f64,
    /// Its firmware can apply commands.
    pub obeys: bool,
    /// -1 if its meter is wired the wrong way round.
    pub sign: f64,
}

pub const fn make(class: Class, count: u32, up_w: f64, down_w: f64) -> Make {
    Make {
        class,
        count,
        up_w,
        down_w,
        lag_s: [0.1, 20.0, 2.0, 0.4][class as usize],
        ramp_w: 1e12,
        dead_s: 0.0,
        states_wait: true,
        states_delay: true,
        votes: true,
        reads_s: (TICK_S, 0.0),
        late_s: 0.02,
        offline_s: f64::MAX,
        says: Some(1.0),
        says_up: 1.0,
        obeys: true,
        sign: 1.0,
    }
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
    /// Nothing that they send arrives, and they still get commands.
    Mute,
    /// Only their votes are lost, or late.
    Voteless,
    /// They reach their gateway, and no relay.
    Ticketless,
    /// They get no commands.
    Deaf,
    /// They have no headroom, and say so.
    Empty,
    /// They have half of their headroom, and say so.
    Shaded,
    /// They are beyond their feeder's rating, so they get no new ticket.
    Oversized,
    /// They are offline and have no power.
    Off,
    /// They are on another feeder, as its roll says.
    Elsewhere,
}

#[derive(Clone, Debug)]
pub struct Feeder {
    pub makes: Vec<Make>,
    /// Each with the index of its make.
    pub mishaps: Vec<(usize, Mishap, Range<f64>)>,
    /// The part of the demand that the first make has, if that is not by its count.
    pub first_draws: Option<f64>,
    /// A make's index, and what it draws on top of its part from this second on.
    pub own_w: Vec<(usize, f64, f64)>,
    /// The time between two reports of a baseline that has hardly moved.
    pub baseline_s: f64,
    /// How long after a change of its headroom that is reported.
    pub headroom_late_s: f64,
    /// A hello tells of such a change at the next multiple of this time.
    pub news_every_s: f64,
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
    /// When a gateway that knows only its silent devices takes it over.
    pub new_gateway_s: Vec<f64>,
    /// When its gateway has no copy of the relays' register.
    pub unjoined: Range<f64>,
}

impl Feeder {
    pub fn of(makes: &[Make]) -> Self {
        Self {
            makes: makes.to_vec(),
            mishaps: Vec::new(),
            first_draws: None,
            own_w: Vec::new(),
            baseline_s: 20.0,
            headroom_late_s: 0.2,
            news_every_s: TICK_S,
            demand_w: vec![(0.0, 0.0)],
            rise_s: TICK_S,
            waves: 0.0,
            noise_w: 2000.0,
            unheard: (NEVER, 0.0),
            overrules: NEVER,
            deaf: NEVER,
            off: NEVER,
            new_gateway_s: Vec::new(),
            unjoined: NEVER,
        }
    }

    pub fn headroom_w(&self, order: f64) -> f64 {
        self.makes.iter().map(|it| f64::from(it.count) * if order < 0.0 { it.down_w } else { it.up_w }).sum()
    }

    fn share_of_demand(&self, index: usize) -> f64 {
        let count = f64::from(self.makes[index].count);
        match self.first_draws {
            Some(first) if index == 0 => first,
            Some(first) => (1.0 - first) * count / f64::from(DEVICES - self.makes[0].count),
            None => count / f64::from(DEVICES),
        }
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
    /// From this second on, each feeder has so many enrolled devices. And whether its limit is the default, which follows them.
    pub new_roster: Option<(f64, u32, bool)>,
    /// From each of these seconds on.
    pub response: Vec<(f64, i16)>,
    pub holder: Vec<(f64, usize)>,
    /// It is ordered at 2 s.
    pub dispatch_w: f64,
    /// From this second on, it is this instead.
    pub new_dispatch_w: Option<(f64, f64)>,
    pub ramp_s: u32,
    pub dispatch_ends_s: f64,
    pub stop: Range<f64>,
    /// How late each aggregator is, and the share of its messages that is lost.
    pub late_s: [f64; 2],
    pub loss: f64,
    /// When each controller hears no aggregator, and when it starts afresh.
    pub cut: [Range<f64>; 2],
    pub restarts: Vec<(f64, usize)>,
    /// When the controllers don't hear each other.
    pub apart: Range<f64>,
    pub outage: (Outage, Range<f64>),
    /// When the relays and controllers start afresh together. Each make then greets so much later than the one before.
    pub all_restart: Option<(f64, f64)>,
    /// When the relays are dead, and the controllers run on. Each make then greets so much later than the one before.
    pub relays_dead: (Range<f64>, f64),
    /// The life of a ticket.
    pub ticket_s: f64,
}

impl Region {
    pub fn of(feeders: Vec<Feeder>) -> Self {
        Self {
            seed: 0,
            feeders,
            limit_w: 4e6,
            new_limit: None,
            new_roster: None,
            response: Vec::new(),
            holder: Vec::new(),
            dispatch_w: 0.0,
            new_dispatch_w: None,
            ramp_s: 0,
            dispatch_ends_s: 600.0,
            stop: NEVER,
            late_s: [0.0; 2],
            loss: 0.0,
            cut: [NEVER, NEVER],
            restarts: Vec::new(),
            outage: (Outage::Idle, NEVER),
            all_restart: None,
            relays_dead: (NEVER, 0.0),
            apart: NEVER,
            ticket_s: 60.0,
        }
    }

    pub fn headroom_w(&self, order: f64) -> f64 {
        self.feeders.iter().map(|feeder| feeder.headroom_w(order)).sum()
    }
}

/// One tick's truth.
#[derive(Clone, Debug)]
pub struct Moment {
    pub second: f64,
    /// By feeder. A load is a share of the limit.
    pub loads: Vec<f64>,
    pub orders: Vec<i16>,
    pub given_w: f64,
    /// As of the last command.
    pub standing: Standing,
    pub relief_w: f64,
    /// What an aggregator publishes of the first feeder, by its last whole load.
    pub range: Option<LoadRange>,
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

    /// The same for the reserve up.
    pub fn reserve_miss(&self, seconds: Range<f64>, watts: f64) -> f64 {
        let up_w = |moment: &Moment| moment.standing.reserve.iter().map(|it| it.up_w as f64).sum::<f64>();
        self.span(seconds, |moment| (up_w(moment) / watts - 1.0).abs()).1
    }

    /// For how long the first feeder's load `is_off` without a mark whose range has that load, within 3% of the limit.
    pub fn unmarked_s(&self, limit_w: f64, seconds: Range<f64>, is_off: impl Fn(f64) -> bool) -> f64 {
        let is_marked = |moment: &&Moment| {
            moment.range.is_some_and(|range| {
                let (least, most) = (range.least_w as f64 / limit_w, range.most_w as f64 / limit_w);
                let is_shown = range.may_be_beyond(limit_w as u64)
                    || range.is_wide(limit_w as u64) && moment.loads[0].abs() <= 1.0;
                is_shown && (least - 0.03..most + 0.03).contains(&moment.loads[0])
            })
        };
        self.within(seconds).filter(|it| is_off(it.loads[0]) && !is_marked(it)).count() as f64 * TICK_S
    }

    /// Whether the devices of both runs got the same orders throughout.
    pub fn has_orders_of(&self, other: &Self) -> bool {
        self.0.iter().map(|it| &it.orders).eq(other.0.iter().map(|it| &it.orders))
    }

    /// The longest time that the first feeder stayed 2% beyond its limit without the full order.
    pub fn over_limit_s(&self) -> f64 {
        let is_over =
            |it: &Moment| it.loads[0].abs() > 1.02 && f64::from(it.orders[0]) * it.loads[0].signum() < 1000.0;
        self.0.split(|moment| !is_over(moment)).map(|run| run.len()).max().unwrap() as f64 * TICK_S
    }
}
