//! Each seat's newest reading and report, and the load that they add up to.
//!
//! Every reading visits its seat, and every seat is summed ten times a second. So a seat is four words that never
//! straddle a cache line, and its figures take only 32-bit arithmetic without branches, which the compiler vectorises.

use std::ops::Range;

use multiversion::multiversion;
use nordlicht_core::message::control::{Holding, Load, Silent};
use nordlicht_core::message::power::Headroom;
use nordlicht_core::{ClusterTime, belief};
use nordlicht_runtime::prefetch_all;
use nordlicht_store::Row;
use nordlicht_wire::{Class, HeadroomReport, MAX_AHEAD_MS, Meter, Mode, ReadingHead, SeatId, State, Values};

/// A device is heard while its newest reading is younger than this. That leaves a round of control in the 2 s that an
/// overload may last.
const HEARD_MS: i32 = Load::HEARD_MS as i32;
/// It is then silent, up to this age.
pub const SILENT_MS: i32 = 600_000;
pub const EMPTY: u8 = 0;
pub const FULL: u8 = 15;
/// No figure of a seat reaches 2^22, so a sum over this many fits in 32 bits.
const SUMMED_AT_ONCE: usize = 512;

/// The bits of each part of a [`State`].
const CLASS: State = State::new(Class::Solar, false, 0);
const CLASS_AND_CHARGE: State = State::new(Class::Solar, false, FULL);
const MODE: State = State(0).with_mode(Mode::Overruling);
const HOLDS_COMMAND: State = State(0).with_mode(Mode::Following);

const EDITION: u32 = 0x300;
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

    pub fn without_reading(self) -> Self {
        Self { reading: 0, time_ms: 0, ..self }
    }

    /// Takes what an earlier owner had of the seat, as far as it has nothing later.
    pub fn inherit(&mut self, other: Self) {
        if !self.has_report() {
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

    pub fn has_report(&self) -> bool {
        self.unit_w() != 0
    }

    pub fn is_silent(&self, now: ClusterTime) -> bool {
        self.is_silent_at(now.ms() as u32)
    }

    #[inline(always)]
    fn is_silent_at(&self, now_ms: u32) -> bool {
        (self.age_ms(now_ms) >= HEARD_MS) & (self.age_ms(now_ms) < SILENT_MS) & self.has_reading()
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
        if self.age_ms(now.ms() as u32) >= SILENT_MS {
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

    #[inline(always)]
    fn power_w(&self) -> i32 {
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
        let sides_w =
            [self.sides & 0xFFFF, self.sides >> 16].map(|it| it.wrapping_mul(self.unit_w().cast_unsigned()));
        let is_allowed = belief::allows(most_w, self.baseline_w(), sides_w);
        let beyond_w = self
            .power_w()
            .unsigned_abs()
            .saturating_sub(only_if(is_allowed, self.baseline_w()).unsigned_abs());
        let [of_power, of_report] = [beyond_w <= most_w, is_allowed].map(|it| u32::from(it).wrapping_neg());
        Self {
            // Its meter stays known.
            report: self.report & (of_power & of_report | 0xF000),
            reading: self.reading & (of_power | ((1 << POWER_SHIFT) - 1)),
            ..self
        }
    }

    /// Whether its meter is too slow to vote, and whether it may still run: see [`Silent::awaited`].
    #[inline(always)]
    fn abstains_and_is_awaited(&self, now_ms: u32) -> [bool; 2] {
        let meter = self.report >> 12 & 3;
        let [slow_ms, slower_ms] =
            const { [Silent::awaited_ms(Meter::Slow) as i32, Silent::awaited_ms(Meter::Slower) as i32] };
        let awaited_ms = if meter == Meter::Slow as u32 { slow_ms } else { slower_ms };
        [meter != Meter::Quick as u32, self.age_ms(now_ms) < awaited_ms]
    }
}

/// The sum over a feeder's seats. One that is silent counts only if it is among the `taken`.
pub fn load(seats: &[Latest], time: ClusterTime, most_w: u32, taken: &[Range<SeatId>]) -> Load {
    let (mut load, now_ms) = (Load { time, ..Load::default() }, time.ms() as u32);
    let (mut ages_ms, mut has_others) = (0, false);
    for seats in seats.chunks(SUMMED_AT_ONCE) {
        prefetch_all(seats);
        let heard = heard_among(seats, now_ms, most_w);
        heard.add_to(&mut load);
        ages_ms += heard.ages_ms as u64;
        has_others |= heard.others > 0;
    }
    for taken in taken.iter().filter(|_| has_others) {
        let [start, end] = [taken.start, taken.end].map(|seat| seats.len().min(seat as usize));
        for seats in seats[start..end].chunks(SUMMED_AT_ONCE) {
            silent_among(seats, now_ms, most_w).add_to(&mut load.silent);
        }
    }
    load.age_ms = ages_ms.checked_div(load.devices.into()).unwrap_or(0) as u16;
    load
}

/// For how long time alone leaves the [`load`] as it is.
pub fn steady_ms(seats: &[Latest], time: ClusterTime) -> u64 {
    let ages_ms = seats.iter().filter(|it| it.has_reading()).map(|it| it.age_ms(time.ms() as u32));
    let is_young = |age_ms| age_ms < Silent::awaited_ms(Meter::Slower) as i32;
    let mut counted = ages_ms.filter(|age_ms| *age_ms < SILENT_MS);
    let oldest_ms =
        counted.try_fold(0, |oldest_ms, age_ms| (!is_young(age_ms)).then(|| age_ms.max(oldest_ms)));
    oldest_ms.map_or(0, |age_ms| (SILENT_MS - age_ms) as u64)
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

/// The part of a [`Load`] that some seats' devices add while they are heard.
#[derive(Default)]
struct Heard {
    devices: i32,
    /// Those that have a reading, but are not heard.
    others: i32,
    overruling: i32,
    unsure: i32,
    power_w: i32,
    ages_ms: i32,
    idle: [i32; 2],
    quick: Held,
    slow: Held,
}

/// As [`Holding`].
#[derive(Default)]
struct Held {
    headroom: [i32; 2],
    outdated: [i32; 2],
    delivered_w: i32,
    moved: [i32; 2],
}

/// Inlined into [`load`], it was vectorised only in builds with one codegen unit. It is five times slower if not.
#[multiversion(targets = "simd")]
fn heard_among(seats: &[Latest], now_ms: u32, most_w: u32) -> Heard {
    let mut sums = Heard::default();
    for seat in seats {
        let seat = seat.believed(most_w);
        let (age_ms, offered_w) = (seat.age_ms(now_ms), seat.offered_w());
        // A reading is further ahead only after cluster time was set back.
        let is_heard = seat.has_reading() & (age_ms >= -(MAX_AHEAD_MS as i32)) & (age_ms < HEARD_MS);
        let (holds, is_current) = (is_heard & seat.holds_command(), seat.is_current());
        add(&mut sums.devices, is_heard, 1);
        add(&mut sums.others, seat.has_reading() & !is_heard, 1);
        add(&mut sums.overruling, is_heard & seat.is_in(Mode::Overruling), 1);
        add(&mut sums.unsure, holds & !is_current, 1);
        add(&mut sums.power_w, is_heard, seat.power_w());
        add(&mut sums.ages_ms, is_heard, age_ms.max(0));
        add_both(&mut sums.idle, is_heard & seat.is_in(Mode::Scheduled), offered_w);

        let delivered_w = only_if(is_current, seat.delivered_w());
        let moved_w = only_if(Holding::is_moved(seat.baseline_w(), delivered_w), delivered_w);
        sums.quick.add(holds & !seat.is_slow(), is_current, offered_w, [delivered_w, moved_w]);
        sums.slow.add(holds & seat.is_slow(), is_current, offered_w, [delivered_w, moved_w]);
    }
    sums
}

/// The part of a [`Silent`] that some seats add.
#[derive(Default)]
struct Unheard {
    devices: i32,
    headroom: [i32; 2],
    /// What they would draw, and feed in.
    demand_w: [i32; 2],
    unsure: i32,
    awaited: i32,
    overdue: i32,
}

/// A silent device costs no more than one that is heard, or the end of a flood would be an overload of its own.
#[multiversion(targets = "simd")]
fn silent_among(seats: &[Latest], now_ms: u32, most_w: u32) -> Unheard {
    let mut sums = Unheard::default();
    for seat in seats {
        let seat = seat.believed(most_w);
        let (is_silent, holds, is_current) =
            (seat.is_silent_at(now_ms), seat.holds_command(), seat.is_current());
        let [abstains, is_awaited] = seat.abstains_and_is_awaited(now_ms);
        let demand_w = seat.power_w().wrapping_add(only_if(is_current & holds, seat.delivered_w()));
        add(&mut sums.devices, is_silent, 1);
        add_both(&mut sums.headroom, is_silent, seat.offered_w());
        add_both(&mut sums.demand_w, is_silent, [demand_w.max(0), demand_w.wrapping_neg().max(0)]);
        add(&mut sums.unsure, is_silent & (holds & !is_current | (seat.unit_w() == 0)), 1);
        add(&mut sums.awaited, is_silent & abstains & is_awaited, 1);
        add(&mut sums.overdue, is_silent & abstains & !is_awaited, 1);
    }
    sums
}

impl Unheard {
    fn add_to(&self, silent: &mut Silent) {
        silent.devices += self.devices.cast_unsigned();
        silent.headroom += headroom(self.headroom);
        silent.draw_w += self.demand_w[0] as u64;
        silent.feed_w += self.demand_w[1] as u64;
        silent.unsure += self.unsure.cast_unsigned();
        silent.awaited += self.awaited.cast_unsigned();
        silent.overdue += self.overdue.cast_unsigned();
    }
}

impl Held {
    #[inline(always)]
    fn add(&mut self, is_its: bool, is_current: bool, offered_w: [i32; 2], [delivered_w, moved_w]: [i32; 2]) {
        add_both(&mut self.headroom, is_its, offered_w);
        add_both(&mut self.outdated, is_its & !is_current, offered_w);
        add(&mut self.delivered_w, is_its, delivered_w);
        add_both(&mut self.moved, is_its, [moved_w.max(0), moved_w.wrapping_neg().max(0)]);
    }
}

impl Heard {
    fn add_to(&self, load: &mut Load) {
        load.devices += self.devices.cast_unsigned();
        load.overruling += self.overruling.cast_unsigned();
        load.unsure += self.unsure.cast_unsigned();
        load.power_w += i64::from(self.power_w);
        load.idle += headroom(self.idle);
        for (holding, held) in [(&mut load.quick, &self.quick), (&mut load.slow, &self.slow)] {
            holding.headroom += headroom(held.headroom);
            holding.outdated += headroom(held.outdated);
            holding.delivered_w += i64::from(held.delivered_w);
            holding.moved += headroom(held.moved);
        }
    }
}

#[inline(always)]
fn only_if(condition: bool, value: i32) -> i32 {
    value & -i32::from(condition)
}

#[inline(always)]
fn add(sum: &mut i32, condition: bool, value: i32) {
    *sum = sum.wrapping_add(only_if(condition, value));
}

#[inline(always)]
fn add_both(sums: &mut [i32; 2], condition: bool, values: [i32; 2]) {
    add(&mut sums[0], condition, values[0]);
    add(&mut sums[1], condition, values[1]);
}

fn headroom([up_w, down_w]: [i32; 2]) -> Headroom {
    Headroom { up_w: up_w.into(), down_w: down_w.into() }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{self as wire, Interval, ScaledHeadroom, Seat};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The low bits of the time have just wrapped.
    const NOW_MS: u64 = (400 << 32) + 700;
    const NOW: ClusterTime = ClusterTime(NOW_MS * 1000);
    const ALL: Range<SeatId> = 0..SeatId::MAX;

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
            Mode::Fault => {}
            Mode::Scheduled => load.idle += offered,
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
        assert_eq!(load(&seats, NOW, u32::MAX, &[]), expected);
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
        let silent = load(&seats, ClusterTime(NOW.0 + 5_000_000), 100_000, &[ALL]).silent;
        assert_eq!((silent.draw_w, silent.feed_w, silent.headroom.up_w), (934, 0, 3000));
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
        let Load { idle, silent, .. } = load(&[offline, idle], NOW, u32::MAX, &[ALL]);
        assert_eq!((idle.up_w, silent.draw_w, silent.unsure), (3000, 2000, 0));
    }

    #[test]
    fn a_carried_reading_from_the_log_is_not_taken_for_the_present() {
        let values = Values::new(970, 50_000, State(0)).carried();
        let seat = Latest::from_log(&Row { window: NOW.window(), values, ..Row::default() });
        let Load { devices, silent, .. } = load(&[seat], NOW, u32::MAX, &[ALL]);
        assert_eq!((devices, silent.draw_w), (0, 970));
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
        seat.expire(ClusterTime((NOW_MS + SILENT_MS as u64) * 1000));
        assert_eq!(load(&[seat], ClusterTime((NOW_MS + (1 << 32)) * 1000), u32::MAX, &[ALL]).devices, 0);

        read(&mut seat, NOW_MS + 60_000, 0, State(0), 8);
        assert_eq!(load(&[seat], NOW, u32::MAX, &[ALL]), Load { time: NOW, ..Load::default() });
        read(&mut seat, NOW_MS, 0, State(0), 9);
        assert_eq!(load(&[seat], NOW, u32::MAX, &[ALL]).power_w, 9);
    }
}
