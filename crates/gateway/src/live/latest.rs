//! Each seat's newest reading and report, and what those add to a load while the seat is heard.
//!
//! Every reading visits its seat, and every seat is summed ten times a second. So a seat is four words that never
//! straddle a cache line, and its figures take only 32-bit arithmetic without branches, which the compiler vectorises.

use multiversion::multiversion;
use nordlicht_core::loads::join::{FORGOTTEN_MS, HEARD_MS, Hello, LATER_MS, Reading};
use nordlicht_core::message::control::{Holding, Load};
use nordlicht_core::message::power::Headroom;
use nordlicht_core::{ClusterTime, belief};
use nordlicht_runtime::prefetch_at;
use nordlicht_store::Row;
use nordlicht_wire::{Class, HeadroomReport, MAX_AHEAD_MS, Mode, ReadingHead, SeatId, State, Values};

/// A seat's index has three bytes.
pub const MAX_SEATS: SeatId = 1 << 24;
/// The bits of a seat's kind. Its reading is usual if it is heard and within the rating, and holds no command or has a current report.
pub const UNREAD: u8 = 1;
pub const UNUSUAL: u8 = 2;
pub const USUAL: u8 = 4;
/// The reading is old enough for a hello to be later.
pub const AGED: u8 = 8;
pub const EMPTY: u8 = 0;
pub const FULL: u8 = 15;
/// No figure of a seat reaches 2^22, so a sum over this many fits in 32 bits.
pub const SUMMED_AT_ONCE: usize = 512;

/// The bits of each part of a [`State`].
const CLASS: State = State::new(Class::Solar, false, 0);
const CLASS_AND_CHARGE: State = State::new(Class::Solar, false, FULL);
const MODE: State = State(0).with_mode(Mode::Overruling);
const HOLDS_COMMAND: State = State(0).with_mode(Mode::Following);

const EDITION: u32 = 0x300;
/// No reading names this edition. It marks a baseline from the disk, which may have changed since.
const SAVED_EDITION: u32 = 0xF00;
const HAS_READING: u32 = 1 << 10;
const POWER_SHIFT: u32 = 11;
const _: () = assert!(Values::MAX_POWER_W <= i32::MAX >> POWER_SHIFT);

/// One seat's newest report, and its newest reading, however late that came. Gateways send each other these words.
#[derive(Clone, Copy, Default)]
#[repr(C, align(16))]
pub struct Latest {
    /// From the lowest bit: the headroom up and down, in units, with 16 bits each.
    sides: u32,
    /// A byte for the unit in watts, which is 0 without a report, four bits each for the edition and the meter, and the baseline in units.
    report: u32,
    /// A byte for the state, two bits for the edition that it names, [`HAS_READING`], and the power.
    reading: u32,
    /// The low bits of the sample time. They wrap after 49 days, and [`Self::expire`] comes long before.
    time_ms: u32,
}

/// A seat's reading. Without one, the age is the highest and the demand 0.
pub struct Read {
    pub age_ms: i32,
    pub power_w: i32,
    /// What it would draw if left alone, by the reading and the report.
    pub demand_w: i32,
    pub holds_command: bool,
    /// It holds a command, and has no current report.
    pub is_unsure: bool,
}

#[inline(always)]
fn packed(values: &Values, edition: u8) -> u32 {
    let power = values.power_w.cast_unsigned() << POWER_SHIFT;
    u32::from(values.state.0) | u32::from(edition & 3) << 8 | HAS_READING | power
}

impl Latest {
    pub fn from_words([sides, report, reading, time_ms]: [u32; 4]) -> Self {
        Self { sides, report, reading, time_ms }
    }

    pub fn words(self) -> [u32; 4] {
        [self.sides, self.report, self.reading, self.time_ms]
    }

    /// The log has no reports. Nor does a carried reading say when it was measured, so its device is silent.
    pub fn from_log(row: &Row) -> Self {
        let time_ms = (row.time_ms() as u32).wrapping_add_signed(only_if(row.values.is_carried, -HEARD_MS));
        Self { reading: packed(&row.values, 0), time_ms, ..Self::default() }
    }

    /// A silent reading that stands for a hello, for gateways that may never get that from a relay.
    pub fn from_hello(hello: &Hello, now: ClusterTime) -> Self {
        let power_w =
            hello.baseline_w.clamp((-Values::MAX_POWER_W).into(), Values::MAX_POWER_W.into()) as i32;
        let time_ms = (now.ms() as u32).wrapping_add_signed(-hello.age_ms - HEARD_MS);
        Self { reading: packed(&Values { power_w, ..Values::default() }, 0), time_ms, ..Self::default() }
    }

    /// What a disk keeps of the report.
    pub fn baseline_word(&self) -> u32 {
        self.report
    }

    /// No reading is current by this report, so it delivers nothing. It gives way to a hello, and to any real report.
    pub fn from_baseline_word(word: u32) -> Self {
        Self { report: word | SAVED_EDITION, ..Self::default() }
    }

    pub fn without_reading(self) -> Self {
        Self { reading: 0, time_ms: 0, ..self }
    }

    #[inline(always)]
    pub fn with_reading_if(self, condition: bool) -> Self {
        Self { reading: self.reading & u32::from(condition).wrapping_neg(), ..self }
    }

    /// Takes what an earlier owner had of the seat, as far as it has nothing later.
    pub fn inherit(&mut self, other: Self) {
        if other.report_rank() > self.report_rank() {
            (self.sides, self.report) = (other.sides, other.report);
        }
        let is_logged = !other.has_report();
        if other.has_reading() && (!self.has_reading() || self.age_ms(other.time_ms) >= i32::from(is_logged))
        {
            // The log doesn't say which report a reading named. The last one is nearer the demand than a power under orders.
            let edition = if is_logged { self.report } else { other.reading } & EDITION;
            (self.reading, self.time_ms) = (other.reading & !EDITION | edition, other.time_ms);
        }
    }

    /// Rises from no report, by a baseline from the disk, to a report.
    pub fn report_rank(&self) -> u8 {
        u8::from(self.has_report()) * (1 + u8::from(self.report & SAVED_EDITION != SAVED_EDITION))
    }

    pub fn has_report(&self) -> bool {
        self.unit_w() != 0
    }

    #[inline(always)]
    pub fn read_ms_ago(&self, now: ClusterTime) -> Option<i32> {
        self.has_reading().then(|| self.age_ms(now.ms() as u32))
    }

    /// As far as it is believed. A reading is further ahead than a device's clock only after cluster time was set back.
    #[inline(always)]
    pub fn reading(&self, now: ClusterTime, most_w: u32) -> Option<Reading> {
        let age_ms =
            self.read_ms_ago(now).filter(|it| (-(MAX_AHEAD_MS as i32)..FORGOTTEN_MS).contains(it))?;
        let seat = self.believed(most_w);
        Some(Reading {
            age_ms,
            power_w: seat.power_w().into(),
            holds_command: seat.holds_command(),
            baseline_w: seat.has_report().then(|| seat.baseline_w().into()),
            is_current: seat.is_current(),
        })
    }

    /// What the join needs of [`Self::reading`], without branches.
    #[inline(always)]
    pub fn read(&self, now_ms: u32, most_w: u32) -> Read {
        let (seat, age_ms) = (self.believed(most_w), self.age_ms(now_ms));
        let counts = seat.has_reading() & (age_ms >= -(MAX_AHEAD_MS as i32)) & (age_ms < FORGOTTEN_MS);
        let demand_w =
            if seat.holds_command() & (seat.unit_w() != 0) { seat.baseline_w() } else { seat.power_w() };
        Read {
            age_ms: if counts { age_ms } else { i32::MAX },
            power_w: seat.power_w(),
            demand_w: only_if(counts, demand_w),
            holds_command: seat.holds_command(),
            is_unsure: seat.holds_command() & !seat.is_current(),
        }
    }

    #[inline(always)]
    pub fn is_silent(&self, now: ClusterTime) -> bool {
        self.has_reading() & (HEARD_MS..FORGOTTEN_MS).contains(&self.age_ms(now.ms() as u32))
    }

    pub fn on_report(&mut self, report: &HeadroomReport) {
        let (baseline, [up, down], unit_w) = report.headroom.parts();
        self.sides = u32::from(up) | u32::from(down) << 16;
        self.report = u32::from(unit_w.get())
            | u32::from(report.edition.min(15)) << 8
            | (report.meter as u32) << 12
            | u32::from(baseline.cast_unsigned()) << 16;
    }

    /// Keeps a valid reading unless it is carried or the seat has a later one, and returns it paired with the report.
    /// A reading is after `latest_ms` only if cluster time was set back, and then gives way to any.
    #[inline(always)]
    pub fn on_reading(&mut self, head: &ReadingHead, values: &Values, latest_ms: u64) -> Self {
        let (reading, time_ms) = (packed(values, head.report), head.time_ms as u32);
        let is_newest =
            !self.has_reading() || u64::from(self.time_ms.wrapping_sub(time_ms)) + head.time_ms > latest_ms;
        if is_newest && !values.is_carried {
            (self.reading, self.time_ms) = (reading, time_ms);
        } else if !self.has_reading() {
            // A new owner has nothing better. As from the log, its device is silent.
            (self.reading, self.time_ms) = (reading, time_ms.wrapping_add_signed(-HEARD_MS));
        }
        Self { reading, time_ms, ..*self }
    }

    pub fn following(&self) -> Option<bool> {
        self.has_reading().then(|| self.is_in(Mode::Following))
    }

    /// Forgets a reading that is too old to count.
    pub fn expire(&mut self, now: ClusterTime) {
        if self.age_ms(now.ms() as u32) >= FORGOTTEN_MS {
            self.reading = 0;
        }
    }

    #[inline(always)]
    pub fn has_reading(&self) -> bool {
        self.reading & HAS_READING != 0
    }

    #[inline(always)]
    fn age_ms(&self, now_ms: u32) -> i32 {
        now_ms.wrapping_sub(self.time_ms).cast_signed()
    }

    #[inline(always)]
    fn unit_w(&self) -> i32 {
        (self.report & 0xFF).cast_signed()
    }

    /// Whether the reading names the report. The device may have changed since any other.
    #[inline(always)]
    pub fn is_current(&self) -> bool {
        (self.unit_w() != 0) & (self.reading & EDITION == self.report & 0xF00)
    }

    #[inline(always)]
    fn is(&self, part: State, wanted: State) -> bool {
        self.reading & u32::from(part.0) == u32::from(wanted.0)
    }

    #[inline(always)]
    fn is_in(&self, mode: Mode) -> bool {
        self.is(MODE, State(0).with_mode(mode))
    }

    #[inline(always)]
    pub fn is_faulty(&self) -> bool {
        self.is_in(Mode::Fault)
    }

    #[inline(always)]
    pub fn holds_command(&self) -> bool {
        self.is(HOLDS_COMMAND, HOLDS_COMMAND)
    }

    #[inline(always)]
    fn is_slow(&self) -> bool {
        let is_a = |class| self.is(CLASS, State::new(class, false, 0));
        is_a(Class::HeatPump) | is_a(Class::Charger)
    }

    /// As the device states it.
    #[inline(always)]
    pub fn power_w(&self) -> i32 {
        self.reading.cast_signed() >> POWER_SHIFT
    }

    #[inline(always)]
    fn baseline_w(&self) -> i32 {
        (self.report.cast_signed() >> 16).wrapping_mul(self.unit_w())
    }

    #[inline(always)]
    pub fn delivered_w(&self) -> i32 {
        self.baseline_w().wrapping_sub(self.power_w())
    }

    /// What the report offers up and down, in the reading's state. An outdated one may be older than the charge. A current
    /// one is believed, since a battery within a fifteenth of its end can still have all its headroom.
    #[inline(always)]
    pub fn offered_w(&self) -> [i32; 2] {
        let side = |units: u32, limit| {
            let is_spent = self.is(CLASS_AND_CHARGE, State::new(Class::Battery, false, limit));
            only_if(!is_spent | self.is_current(), units.cast_signed().wrapping_mul(self.unit_w()))
        };
        [side(self.sides & 0xFFFF, EMPTY), side(self.sides >> 16, FULL)]
    }

    /// Without what is [beyond belief](belief::allows). Such a power counts as 0, and either voids the report.
    #[inline(always)]
    fn believed(self, most_w: u32) -> Self {
        // Here and below, `map` would keep a build without link-time optimisation from vectorising the loop.
        let unit_w = self.unit_w().cast_unsigned();
        let sides_w = [(self.sides & 0xFFFF).wrapping_mul(unit_w), (self.sides >> 16).wrapping_mul(unit_w)];
        let is_allowed = belief::allows(most_w, self.baseline_w(), sides_w);
        let beyond_w = self
            .power_w()
            .unsigned_abs()
            .saturating_sub(only_if(is_allowed, self.baseline_w()).unsigned_abs());
        let [of_power, of_report] =
            [u32::from(beyond_w <= most_w).wrapping_neg(), u32::from(is_allowed).wrapping_neg()];
        Self {
            report: self.report & of_power & of_report,
            reading: self.reading & (of_power | ((1 << POWER_SHIFT) - 1)),
            ..self
        }
    }
}

/// New readings, each with its seat's report, in columns. Their power is added up together.
pub struct Paired([[u32; Self::MOST]; 3]);

impl Paired {
    pub const MOST: usize = SUMMED_AT_ONCE;

    #[inline(always)]
    pub fn set(&mut self, index: usize, Latest { sides, report, reading, .. }: Latest) {
        [self.0[0][index], self.0[1][index], self.0[2][index]] = [sides, report, reading];
    }
}

impl Default for Paired {
    fn default() -> Self {
        Self([[0; _]; _])
    }
}

/// How many of the first `count` readings name their report, and by class what those offer each way and deliver.
#[multiversion(targets = "simd")]
pub fn power(paired: &Paired, count: usize, most_w: u32) -> (u32, [[i32; 3]; 4]) {
    let (mut known, mut classes) = (0, [[0; 3]; 4]);
    // Whole vectors, since the last few readings would take longer one by one than all the others.
    for index in 0..count.next_multiple_of(16).min(Paired::MOST) {
        let [sides, report, reading] = paired.0.each_ref().map(|column| column[index]);
        let report = report & u32::from((index as u32) < count as u32).wrapping_neg();
        let reading = Latest { sides, report, reading, time_ms: 0 }.believed(most_w);
        let [up_w, down_w] = reading.offered_w().map(|watts| only_if(!reading.is_faulty(), watts));
        let delivered_w = only_if(reading.holds_command(), reading.delivered_w());
        add(&mut known, reading.is_current(), 1);
        for (class, [up, down, delivered]) in Class::ALL.into_iter().zip(&mut classes) {
            let counts = reading.is_current() & reading.is(CLASS, State::new(class, false, 0));
            add(up, counts, up_w);
            add(down, counts, down_w);
            add(delivered, counts, delivered_w);
        }
    }
    (known.cast_unsigned(), classes)
}

#[multiversion(targets = "simd")]
pub fn has_silent(seats: &[Latest], now: ClusterTime) -> bool {
    seats.iter().fold(false, |any, seat| any | seat.is_silent(now))
}

/// So many seats are summed side by side, each into a sum of its own.
const LANES: usize = 16;
/// A seat is loaded from memory while so many before it are summed.
const SEATS_AHEAD: usize = 128;
type Lanes = [i32; LANES];

/// The part of a [`Load`] that some seats' devices add while they are heard.
#[derive(Default)]
pub struct Heard {
    devices: Lanes,
    overruling: Lanes,
    unsure: Lanes,
    power_w: Lanes,
    ages_ms: Lanes,
    idle: [Lanes; 2],
    quick: Held,
    slow: Held,
}

/// As [`Holding`].
#[derive(Default)]
struct Held {
    headroom: [Lanes; 2],
    outdated: [Lanes; 2],
    delivered_w: Lanes,
    moved: [Lanes; 2],
}

/// It also writes each seat's [kind](USUAL).
///
/// Inlined into its caller, it was vectorised only in builds with one codegen unit. It is five times slower if not.
#[multiversion(targets = "simd")]
pub fn heard_among(seats: &[Latest], now_ms: u32, most_w: u32, kinds: &mut [u8; SUMMED_AT_ONCE]) -> Heard {
    let (mut sums, (whole, rest), mut last) =
        (Heard::default(), seats.as_chunks(), [Latest::default(); LANES]);
    last[..rest.len()].copy_from_slice(rest);
    for (index, kinds) in
        kinds.as_chunks_mut::<LANES>().0.iter_mut().enumerate().take(seats.len().div_ceil(LANES))
    {
        // The compiler vectorises no loop that prefetches, and the processor alone waits for half of the time.
        (0..LANES).step_by(4).for_each(|lane| prefetch_at(seats, index * LANES + lane + SEATS_AHEAD));
        let seats: &[Latest; LANES] = whole.get(index).unwrap_or(&last);
        for lane in 0..LANES {
            kinds[lane] = sums.add(lane, seats[lane], now_ms, most_w);
        }
    }
    kinds[seats.len()..].fill(0);
    sums
}

impl Held {
    #[inline(always)]
    fn add(
        &mut self,
        lane: usize,
        [is_its, is_current]: [bool; 2],
        offered_w: [i32; 2],
        [delivered_w, moved_w]: [i32; 2],
    ) {
        add_both(&mut self.headroom, lane, is_its, offered_w);
        add_both(&mut self.outdated, lane, is_its & !is_current, offered_w);
        add(&mut self.delivered_w[lane], is_its, delivered_w);
        add_both(&mut self.moved, lane, is_its, [moved_w.max(0), moved_w.wrapping_neg().max(0)]);
    }
}

impl Heard {
    /// Returns the seat's kind.
    #[inline(always)]
    fn add(&mut self, lane: usize, stated: Latest, now_ms: u32, most_w: u32) -> u8 {
        let seat = stated.believed(most_w);
        let (age_ms, offered_w) = (seat.age_ms(now_ms), seat.offered_w());
        // A reading is further ahead only after cluster time was set back.
        let is_heard = seat.has_reading() & (age_ms >= -(MAX_AHEAD_MS as i32)) & (age_ms < HEARD_MS);
        let (holds, is_current) = (is_heard & seat.holds_command(), seat.is_current());
        add(&mut self.devices[lane], is_heard, 1);
        add(&mut self.overruling[lane], is_heard & seat.is_in(Mode::Overruling), 1);
        add(&mut self.unsure[lane], holds & !is_current, 1);
        add(&mut self.power_w[lane], is_heard, seat.power_w());
        add(&mut self.ages_ms[lane], is_heard, age_ms.max(0));
        add_both(&mut self.idle, lane, is_heard & !holds, offered_w);

        let delivered_w = only_if(is_current, seat.delivered_w());
        let moved_w = only_if(Holding::is_moved(seat.baseline_w(), delivered_w), delivered_w);
        self.quick.add(lane, [holds & !seat.is_slow(), is_current], offered_w, [delivered_w, moved_w]);
        self.slow.add(lane, [holds & seat.is_slow(), is_current], offered_w, [delivered_w, moved_w]);

        let is_usual = is_heard & (!holds | is_current) & (stated.power_w().unsigned_abs() <= most_w);
        (only_if(!seat.has_reading(), UNREAD.into())
            | only_if(seat.has_reading() & !is_usual, UNUSUAL.into())
            | only_if(is_usual, USUAL.into())
            | only_if(is_usual & (age_ms > LATER_MS), AGED.into())) as u8
    }

    /// Returns the sum of the readings' ages.
    pub fn add_to(&self, load: &mut Load) -> u64 {
        load.devices += total(&self.devices).cast_unsigned();
        load.overruling += total(&self.overruling).cast_unsigned();
        load.unsure += total(&self.unsure).cast_unsigned();
        load.power_w += i64::from(total(&self.power_w));
        load.idle += headroom(&self.idle);
        for (holding, held) in [(&mut load.quick, &self.quick), (&mut load.slow, &self.slow)] {
            holding.headroom += headroom(&held.headroom);
            holding.outdated += headroom(&held.outdated);
            holding.delivered_w += i64::from(total(&held.delivered_w));
            holding.moved += headroom(&held.moved);
        }
        total(&self.ages_ms) as u64
    }
}

#[inline(always)]
pub fn only_if(condition: bool, value: i32) -> i32 {
    value & -i32::from(condition)
}

#[inline(always)]
pub fn add(sum: &mut i32, condition: bool, value: i32) {
    *sum = sum.wrapping_add(only_if(condition, value));
}

#[inline(always)]
fn add_both(sums: &mut [Lanes; 2], lane: usize, condition: bool, values: [i32; 2]) {
    add(&mut sums[0][lane], condition, values[0]);
    add(&mut sums[1][lane], condition, values[1]);
}

fn total(lanes: &Lanes) -> i32 {
    lanes.iter().fold(0, |sum, lane| sum.wrapping_add(*lane))
}

fn headroom([up_w, down_w]: &[Lanes; 2]) -> Headroom {
    Headroom { up_w: total(up_w).into(), down_w: total(down_w).into() }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{self as wire, Interval, ScaledHeadroom, Seat};
    use std::ops::Range;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::live::register::Register;
    use crate::live::sum::Seats;

    /// The low bits of the time have just wrapped.
    const NOW_MS: u64 = (400 << 32) + 700;
    const NOW: ClusterTime = ClusterTime(NOW_MS * 1000);
    const ALL: Range<SeatId> = 0..SeatId::MAX;

    /// Without any hello.
    fn load(latest: &[Latest], time: ClusterTime, most_w: u32, taken: &[Range<SeatId>]) -> Load {
        let mut register = Register::default();
        register.make_room(latest.len());
        Seats { latest, register: &register, time, most_w, taken }.sum_all().load
    }

    fn read(seat: &mut Latest, time_ms: u64, report: u8, state: State, power_w: i32) {
        let head = ReadingHead { seat: Seat::default(), time_ms, interval: Interval::Ms200, boot: 1, report };
        seat.on_reading(&head, &Values::new(power_w, 50_000, state), NOW_MS + MAX_AHEAD_MS);
    }

    fn reported(headroom: ScaledHeadroom) -> Latest {
        let mut seat = Latest::default();
        seat.on_report(&HeadroomReport {
            seat: Seat::default(),
            number: (1, 1),
            edition: 1,
            meter: Default::default(),
            connection: Default::default(),
            headroom,
        });
        seat
    }

    /// What one device that is heard adds, in plain 64-bit arithmetic.
    fn add_plainly(
        load: &mut Load,
        report: Option<wire::Headroom>,
        is_named: bool,
        state: State,
        power_w: i32,
    ) {
        load.devices += 1;
        load.power_w += i64::from(power_w);
        load.overruling += u32::from(state.mode() == Mode::Overruling);
        load.unsure += u32::from(state.holds_command() && (report.is_none() || !is_named));
        let Some(report) = report else { return };
        let side = |watts: u32, limit| {
            let is_spent = !is_named && (state.class(), state.charge()) == (Class::Battery, limit);
            if is_spent { 0 } else { watts.into() }
        };
        let offered = Headroom { up_w: side(report.up_w, EMPTY), down_w: side(report.down_w, FULL) };
        let is_slow = matches!(state.class(), Class::HeatPump | Class::Charger);
        let holding = if is_slow { &mut load.slow } else { &mut load.quick };
        match state.mode() {
            Mode::Scheduled | Mode::Fault => load.idle += offered,
            Mode::Following | Mode::Overruling => {
                holding.headroom += offered;
                match is_named {
                    true => holding.deliver(1, report.baseline_w.into(), power_w.into()),
                    false => holding.outdated += offered,
                }
            }
        }
    }

    #[test]
    fn a_load_is_the_plain_sum_for_every_state_and_size_of_device() {
        let (rng, mut expected) = (&mut SmallRng::seed_from_u64(1), Load { time: NOW, ..Load::default() });
        let mut ages_ms = 0;
        let seats = Vec::from_iter((0..20_000).map(|_| {
            let most = [100, 5000, Values::MAX_POWER_W][rng.random_range(0..3)];
            let [baseline_w, power_w] = [(); 2].map(|()| rng.random_range(-most..=most));
            let [up_w, down_w] = [(); 2].map(|()| rng.random_range(0..=2 * most as u32));
            let report = rng.random_bool(0.9).then(|| wire::Headroom { baseline_w, up_w, down_w }.into());
            let (named, state, age_ms) =
                (rng.random_range(0..4), State(rng.random()), rng.random_range(0..2000));
            let mut seat = report.map(reported).unwrap_or_default();
            if rng.random_bool(0.9) {
                read(&mut seat, NOW_MS - age_ms, named, state, power_w);
                read(&mut seat, NOW_MS - age_ms - 200, 0, State(0), 7);
                if age_ms < HEARD_MS as u64 {
                    ages_ms += age_ms;
                    add_plainly(&mut expected, report.map(Into::into), named == 1, state, power_w);
                }
            }
            seat
        }));
        expected.age_ms = (ages_ms / u64::from(expected.devices)) as u16;
        assert_eq!(Load { joined: expected.joined, ..load(&seats, NOW, u32::MAX, &[]) }, expected);
    }

    #[test]
    fn figures_beyond_belief_add_nothing_whether_their_device_is_heard_or_silent() {
        let device = |baseline_w, up_w, power_w| {
            let mut seat = reported(wire::Headroom { baseline_w, up_w, down_w: 0 }.into());
            read(&mut seat, NOW_MS, 1, State::new(Class::Battery, true, 7), power_w);
            seat
        };
        let seats = [
            device(900, 3000, 700),
            device(0, 3000, -400_000),
            device(500_000, 0, 30),
            device(0, 2_000_000, 4),
        ];
        let Load { devices, power_w, quick, .. } = load(&seats, NOW, 100_000, &[ALL]);
        assert_eq!((devices, power_w, quick.headroom.up_w, quick.delivered_w), (4, 734, 3000, 200));
        let gone = load(&seats, ClusterTime(NOW.0 + 5_000_000), 100_000, &[ALL]).joined.gone;
        assert_eq!(gone.demand_w, [934, 0]);
        let mut paired = Paired::default();
        seats.into_iter().enumerate().for_each(|(index, seat)| paired.set(index, seat));
        assert_eq!(power(&paired, 4, 100_000), (1, [[3000, 0, 200], [0; 3], [0; 3], [0; 3]]));
    }

    #[test]
    fn an_inherited_report_gives_a_logged_reading_its_baseline_and_an_idle_device_its_headroom() {
        let report = reported(wire::Headroom { baseline_w: 2000, up_w: 3000, down_w: 0 }.into());
        let [mut logged, mut offline, mut idle] = [Latest::default(); 3];
        read(&mut logged, NOW_MS - 5000, 0, State::new(Class::Battery, true, 7), 970);
        read(&mut idle, NOW_MS, 1, State::new(Class::Battery, false, 7), 2000);
        idle.inherit(report);
        offline.inherit(report);
        offline.inherit(logged);
        let Load { idle, joined, .. } = load(&[offline, idle], NOW, u32::MAX, &[ALL]);
        assert_eq!((idle.up_w, joined.gone.demand_w), (3000, [2000, 0]));
    }

    #[test]
    fn a_carried_reading_from_the_log_is_not_taken_for_the_present() {
        let values = Values::new(970, 50_000, State(0)).carried();
        let seat = Latest::from_log(&Row { window: NOW.window(), values, ..Row::default() });
        let Load { devices, joined, .. } = load(&[seat], NOW, u32::MAX, &[ALL]);
        assert_eq!((devices, joined.gone.demand_w), (0, [970, 0]));
    }

    #[test]
    fn the_largest_devices_overflow_no_sum() {
        let mut seat = reported(wire::Headroom { baseline_w: i32::MIN, up_w: u32::MAX, down_w: 0 }.into());
        read(&mut seat, NOW_MS, 1, State::new(Class::Solar, true, 0), Values::MAX_POWER_W);
        let Load { quick, power_w, .. } = load(&vec![seat; 10_000], NOW, u32::MAX, &[ALL]);
        assert_eq!(
            [power_w, quick.headroom.up_w, quick.moved.down_w],
            [10_000_000_000, 20_971_200_000, 20_485_760_000]
        );
    }

    #[test]
    fn a_reading_does_not_count_again_when_the_time_wraps_nor_stay_once_it_is_set_back() {
        let mut seat = Latest::default();
        read(&mut seat, NOW_MS, 0, State(0), 7);
        seat.expire(ClusterTime((NOW_MS + FORGOTTEN_MS as u64) * 1000));
        assert_eq!(load(&[seat], ClusterTime((NOW_MS + (1 << 32)) * 1000), u32::MAX, &[ALL]).devices, 0);

        read(&mut seat, NOW_MS + 60_000, 0, State(0), 8);
        assert_eq!(load(&[seat], NOW, u32::MAX, &[ALL]), Load { time: NOW, ..Load::default() });
        read(&mut seat, NOW_MS, 0, State(0), 9);
        assert_eq!(load(&[seat], NOW, u32::MAX, &[ALL]).power_w, 9);
    }
}
