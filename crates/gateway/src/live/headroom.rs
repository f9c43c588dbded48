//! What each of a feeder's devices has last reported, read and claimed, and the sums of that: its load now, and its power in each
//! window.
//!
//! A new owner [inherits](crate::feeder::SuccessorNotes) the reports and the silent devices, and reads the claims from the relays.

use nordlicht_core::message::census::Excerpt;
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::{self, ClassPower, FeederPower, SilentSeat};
use nordlicht_core::roster::SeatTable;
use nordlicht_core::{ClusterTime, Mono};
use nordlicht_runtime::{prefetch_all, prefetch_at, preload};
use nordlicht_wire::{FeederId, HeadroomReport, Interval, LiveBatch, SeatId, Window};
use smallvec::SmallVec;

use super::dormant::Dormant;
use super::latest::{self, Latest, Paired};
use super::reading::Progress;
use super::register::Register;
use super::sum::{Seats, Sum};

/// A window is first sent this long after its end, when nearly all its readings are in,
const SEND_AFTER_MS: u64 = 100;
/// and again as it grows, while it is among the last so many.
const WINDOWS: u64 = 4;
/// Both are later by a live batch's wait, until so many windows after the last sign of such batches.
const BATCHES_LINGER: u64 = 10;
const RING: u64 = WINDOWS + LiveBatch::WAIT_WINDOWS;
/// For 60 to 70 s a report gives way only to a later one. Not for ever, since a restore can give its seat to another device.
const SWEEP_WINDOWS: u64 = 50;
const SWEEPS_KEPT: u8 = 7;

#[derive(Clone, Copy, Default)]
struct Open {
    window: Window,
    /// What its readings cover, and what they did when it was last sent.
    eighths: u32,
    sent: u32,
    known_eighths: u32,
    /// Each figure is weighted by the eighths of a window that its reading covers.
    classes: [ClassPower; 4],
}

#[derive(Default)]
pub struct Headrooms {
    seats: Vec<Latest>,
    /// By seat: the number of its report, and the sweeps that this has left.
    ages: Vec<((u32, u32), u8)>,
    /// The seats with a report that the copy has not been told.
    untold: Vec<SeatId>,
    open: Box<[Open; RING as usize]>,
    batches_until: Window,
    next_sweep: Window,
    /// Frames opened since windows were last sent.
    opened: usize,
    /// The most that one device is believed, as of the last load.
    most_w: Option<u32>,
    register: Register,
    pub progress: Progress,
    pub dormant: Dormant,
    /// It has taken what the disk has of its feeder's baselines.
    pub has_recovered: bool,
    /// Those of the last load.
    pub silent_devices: u32,
}

impl Headrooms {
    pub fn following(&self, seat: usize) -> Option<bool> {
        self.seats.get(seat)?.following()
    }

    /// Whether to open another frame. More than one for each seat in 100 ms are a flood.
    pub fn admit(&mut self, seats: usize) -> bool {
        self.opened += 1;
        self.opened <= seats
    }

    /// Takes an authentic report, unless it has a later one. The feeder has so many `seats`.
    pub fn on_report(&mut self, report: &HeadroomReport, seats: usize) -> bool {
        let seat = report.seat.index as usize;
        self.make_room(seats);
        let is_news = self.ages[seat].1 == 0 || self.ages[seat].0 < report.number;
        if is_news {
            self.dormant.wake([report.seat.index].into_iter());
            self.seats[seat].on_report(report);
            self.ages[seat] = (report.number, SWEEPS_KEPT);
            self.untold.extend((self.untold.len() < 2 * seats).then_some(report.seat.index));
        }
        is_news
    }

    #[inline(always)]
    fn make_room(&mut self, seats: usize) {
        if self.seats.len() < seats {
            self.seats.resize(seats, Latest::default());
            self.ages.resize(seats, Default::default());
            self.register.make_room(seats);
        }
    }

    /// Call it before each load.
    pub fn follow_register(&mut self, now: Mono, relays: [u16; 2], table: &SeatTable, rating_w: u32) {
        self.progress.tick(now, relays);
        self.register.tick(now, table, rating_w, |seat| self.dormant.wake([seat].into_iter()));
    }

    pub fn warm_excerpt(&self, excerpt: &Excerpt) {
        self.register.warm(&excerpt.words);
    }

    pub fn on_excerpt(&mut self, relay: u16, asked: Mono, excerpt: &Excerpt, table: &SeatTable) {
        if self.progress.on_excerpt(relay, asked, excerpt) {
            self.register.on_words(asked, &excerpt.words, table);
            self.dormant.wake(excerpt.words.iter().map(|it| it.entry.seat));
            self.make_room(self.register.wanted().len());
        }
    }

    /// The sum over each seat's newest word, if any seat has one.
    pub fn load(
        &mut self,
        feeder: FeederId,
        time: ClusterTime,
        table: &SeatTable,
        most_w: u32,
    ) -> Option<Load> {
        self.most_w = Some(most_w);
        let taken = table.terms().filter_map(|(seats, term)| term.covers(time.window()).then_some(seats));
        let (latest, register, taken) =
            (&self.seats[..], &self.register, &SmallVec::<[_; 4]>::from_iter(taken)[..]);
        let Sum { mut load, unheard } = self.dormant.sum(Seats { latest, register, time, most_w, taken });
        self.silent_devices = unheard;
        load.joined.is_whole = self.progress.is_whole(load.devices > 0 && load.devices >= load.joined.seats);
        (load.devices + unheard > 0 || load.joined.oversized_w != [0; 2]).then_some(Load { feeder, ..load })
    }

    /// The seats that are not heard, each by its newest word.
    pub fn silent(&self, time: ClusterTime) -> Vec<SilentSeat> {
        let newest = |(seat, latest): (SeatId, &Latest)| {
            let hello = if self.register.is_cut_off(seat) { self.register.hello(seat) } else { None };
            let greeted = hello.map(|it| Latest::from_hello(&it, time));
            let is_later =
                |it: &Latest| !latest.has_reading() || it.read_ms_ago(time) < latest.read_ms_ago(time);
            let newest = greeted.filter(is_later).unwrap_or(*latest);
            newest.is_silent(time).then(|| SilentSeat { seat, latest: newest.words() })
        };
        // Mostly there is none, which a vectorised loop can tell.
        if !self.register.has_cut_off() && !latest::has_silent(&self.seats, time) {
            return Vec::new();
        }
        (0..).zip(&self.seats).filter_map(newest).collect()
    }

    pub fn latest(&self) -> &[Latest] {
        &self.seats
    }

    /// The reports that have come since the last call.
    pub fn take_reports(&mut self) -> impl Iterator<Item = SilentSeat> {
        let untold = std::mem::take(&mut self.untold).into_iter();
        untold.map(|seat| SilentSeat { seat, latest: self.seats[seat as usize].without_reading().words() })
    }

    /// Has [`Self::take_reports`] return every report once more. Returns how many they are.
    pub fn repeat_reports(&mut self) -> usize {
        self.untold =
            (0..).zip(&self.seats).filter(|(_, it)| it.has_report()).map(|(seat, _)| seat).collect();
        self.untold.len()
    }

    pub fn lacks(&self, seat: SeatId) -> bool {
        self.seats.get(seat as usize).is_none_or(|it| !it.has_reading())
    }

    /// See [`Latest::inherit`]. The feeder has so many `seats`. Returns whether any has gained a report.
    pub fn inherit(&mut self, others: impl Iterator<Item = (SeatId, Latest)>, seats: usize) -> bool {
        self.make_room(seats);
        let mut has_gained = false;
        for (seat, other) in others {
            self.dormant.wake([seat].into_iter());
            if let Some(latest) = self.seats.get_mut(seat as usize) {
                has_gained |= other.report_rank() > latest.report_rank();
                latest.inherit(other);
            }
        }
        has_gained
    }

    #[inline(always)]
    pub fn warm(&self, seat: usize) {
        prefetch_at(&self.seats, seat);
    }

    #[inline(always)]
    pub fn warm_report(&self, seat: usize) {
        prefetch_at(&self.ages, seat);
    }

    #[inline]
    pub fn warm_window(&self, window: Window) {
        prefetch_all(&self.open[(window.0 % RING) as usize]);
    }

    #[inline]
    pub fn preload_windows(&self) {
        self.open.iter().for_each(|open| preload(&open.sent));
    }

    #[inline(always)]
    pub fn expect_batches(&mut self, now: Window) {
        self.batches_until = now.plus(BATCHES_LINGER);
    }

    #[inline(always)]
    fn wait_windows(&self, now: Window) -> u64 {
        if now < self.batches_until { LiveBatch::WAIT_WINDOWS } else { 0 }
    }

    /// Each new reading goes to its seat's [`Latest::on_reading`], and what that returns to [`Self::add`].
    /// [`Dormant::wake`] must hear of the seat.
    #[inline(always)]
    pub fn seats(&mut self, seats: usize) -> &mut [Latest] {
        self.make_room(seats);
        &mut self.seats[..seats]
    }

    /// Takes new readings of one window and interval.
    #[inline(always)]
    pub fn add(
        &mut self,
        (window, interval): (Window, Interval),
        now: Window,
        paired: &Paired,
        count: usize,
    ) {
        // One window ahead, since a device's clock may be.
        if count > 0 && (now.plus(2).minus(WINDOWS + self.wait_windows(now))..now.plus(2)).contains(&window) {
            let most_w = self.most_w.unwrap_or(u32::MAX);
            self.open[(window.0 % RING) as usize].add(window, interval.eighths(), paired, count, most_w);
        }
    }

    /// Adds the windows that are due. Call it ten times a second.
    pub fn send(&mut self, feeder: FeederId, time: ClusterTime, due: &mut Vec<FeederPower>) {
        self.opened = 0;
        let wait = self.wait_windows(time.window());
        for open in
            self.open.iter_mut().filter(|open| open.window.plus(wait).end_ms() + SEND_AFTER_MS <= time.ms())
        {
            if std::mem::replace(&mut open.sent, open.eighths) < open.eighths {
                due.push(open.close(feeder));
            }
        }
        if time.window() >= self.next_sweep {
            self.next_sweep = time.window().plus(SWEEP_WINDOWS);
            self.ages.iter_mut().for_each(|(_, sweeps)| *sweeps = sweeps.saturating_sub(1));
            self.seats.iter_mut().for_each(|seat| seat.expire(time));
        }
    }
}

impl Open {
    #[inline(never)]
    fn add(&mut self, window: Window, eighths: u8, paired: &Paired, count: usize, most_w: u32) {
        if self.window != window {
            *self = Self { window, ..Self::default() };
        }
        let (known, classes) = latest::power(paired, count, most_w);
        self.eighths += u32::from(eighths) * count as u32;
        self.known_eighths += u32::from(eighths) * known;
        for (class, sums) in self.classes.iter_mut().zip(classes) {
            let [up_w, down_w, delivered_w] = sums.map(|watts| i64::from(eighths) * i64::from(watts));
            class.offered += power::Headroom { up_w, down_w };
            class.delivered_w += delivered_w;
        }
    }

    fn close(&self, feeder: FeederId) -> FeederPower {
        let classes = self.classes.map(|ClassPower { offered, delivered_w }| ClassPower {
            offered: power::Headroom { up_w: offered.up_w / 8, down_w: offered.down_w / 8 },
            delivered_w: delivered_w / 8,
        });
        FeederPower { feeder, window: self.window, known_eighths: self.known_eighths, classes }
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::loads::join::FORGOTTEN_MS;
    use nordlicht_store::Row;
    use nordlicht_wire::{Class, Headroom, Mode, ReadingHead, Seat, State, Values};

    use super::*;
    use crate::live::latest::{EMPTY, FULL};

    const NOW: Window = Window(9_000_000_000);

    fn report(headrooms: &mut Headrooms, index: u32, number: (u32, u32), up_w: u32) -> bool {
        let headroom = Headroom { baseline_w: 500, up_w, down_w: 2000 }.into();
        headrooms.on_report(
            &HeadroomReport {
                seat: Seat { feeder: 0, index },
                number,
                edition: 1,
                meter: Default::default(),
                connection: Default::default(),
                headroom,
            },
            10,
        )
    }

    /// A battery that feeds in 1 kW.
    fn row(window: Window, seat: u32, mode: Mode, charge: u8) -> Row {
        let state = State::new(Class::Battery, false, charge).with_mode(mode);
        Row { window, seat, values: Values::new(-1000, 50_000, state), ..Row::default() }
    }

    fn one(reading: Latest) -> Paired {
        let mut paired = Paired::default();
        paired.set(0, reading);
        paired
    }

    fn sums(headrooms: &mut Headrooms, rows: &[Row], now: Window) -> Vec<FeederPower> {
        let mut due = Vec::new();
        for row in rows {
            let (seat, time_ms) =
                (Seat { feeder: 0, index: row.seat }, row.window.start_ms() + u64::from(row.offset_ms));
            let head = ReadingHead { seat, time_ms, interval: row.interval, boot: 1, report: 1 };
            let paired = headrooms.seats(11)[row.seat as usize].on_reading(&head, &row.values, now.end_ms());
            headrooms.dormant.wake([row.seat].into_iter());
            headrooms.add((row.window, row.interval), now, &one(paired), 1);
        }
        headrooms.send(0, ClusterTime((now.end_ms() + SEND_AFTER_MS) * 1000), &mut due);
        due
    }

    #[test]
    fn only_devices_that_are_heard_and_sound_offer_headroom_at_any_charge_and_only_a_command_delivers() {
        let mut headrooms = Headrooms::default();
        (0..8).for_each(|seat| assert!(report(&mut headrooms, seat, (1, 1), 3000)));
        let following = |seat, charge| row(NOW, seat, Mode::Following, charge);
        let fast = Row { interval: Interval::Ms100, ..following(0, 7) };
        let rows = [
            fast,
            Row { offset_ms: 100, ..fast },
            following(1, EMPTY),
            following(2, FULL),
            row(NOW, 3, Mode::Overruling, 7),
            row(NOW, 4, Mode::Scheduled, 7),
            row(NOW, 5, Mode::Fault, 7),
            row(NOW.minus(100), 6, Mode::Following, 7),
            following(9, 7),
            row(NOW, 10, Mode::Scheduled, 7),
        ];
        let [feeder] = sums(&mut headrooms, &rows, NOW)[..] else { panic!("not one window") };
        let devices = |count: i64| power::Headroom { up_w: 3000 * count, down_w: 2000 * count };
        assert_eq!(feeder.known_eighths, 6 * 8);
        assert_eq!(feeder.classes[0], ClassPower { offered: devices(5), delivered_w: 4 * 1500 });

        assert_eq!(sums(&mut headrooms, &[], NOW.plus(1)), []);
        assert_eq!(sums(&mut headrooms, &[following(7, 7)], NOW.plus(1))[0].classes[0].offered, devices(6));
    }

    #[test]
    fn a_replayed_report_changes_nothing_and_after_a_minute_any_is_taken() {
        let mut headrooms = Headrooms::default();
        let taken = [((1, 5), 10), ((1, 5), 20), ((1, 4), 30), ((2, 0), 40), ((1, 6), 50)];
        assert_eq!(
            taken.map(|(number, up_w)| report(&mut headrooms, 0, number, up_w)),
            [true, false, false, true, false]
        );
        let is_taken = |step: &u64| {
            sums(&mut headrooms, &[], NOW.plus(*step));
            report(&mut headrooms, 0, (1, 1), 60)
        };
        assert_eq!((0..400).find(is_taken), Some(300));
    }

    /// It draws `power_w`, and names this `report`.
    fn read(headrooms: &mut Headrooms, index: u32, (age_ms, report): (u64, u8), mode: Mode, power_w: i32) {
        let (seat, time_ms) = (Seat { feeder: 0, index }, NOW.start_ms() - age_ms);
        let head = ReadingHead { seat, time_ms, interval: Interval::Ms200, boot: 1, report };
        let values = Values { power_w, ..row(NOW, index, mode, 7).values };
        let paired = headrooms.seats(10)[index as usize].on_reading(&head, &values, NOW.end_ms());
        headrooms.add((head.window(), head.interval), NOW, &one(paired), 1);
    }

    fn load(headrooms: &mut Headrooms, ended: &[(SeatId, bool)]) -> Load {
        let roster = nordlicht_core::Roster::numbered(&[10], 1);
        let table = roster.table(0).unwrap();
        let table = table.changed(table.ids_with(&[]), ended, NOW.minus(1));
        headrooms.load(0, ClusterTime(NOW.start_ms() * 1000), &table, u32::MAX).unwrap()
    }

    #[test]
    fn a_load_has_each_seats_newest_reading_however_late_and_in_whatever_order() {
        let mut headrooms = Headrooms::default();
        for (seat, age_ms, power_w) in [(0, 450, 3000), (0, 650, 1), (1, 1850, 1), (1, 1650, 2000)] {
            read(&mut headrooms, seat, (age_ms, 0), Mode::Scheduled, power_w);
        }
        let Load { devices, power_w, age_ms, .. } = load(&mut headrooms, &[]);
        assert_eq!((devices, power_w, age_ms), (2, 5000, 1050));
    }

    #[test]
    fn a_silent_device_counts_with_its_own_last_demand_until_it_leaves_its_seat() {
        let mut headrooms = Headrooms::default();
        report(&mut headrooms, 1, (1, 1), 3000);
        read(&mut headrooms, 0, (5000, 0), Mode::Scheduled, -20);
        read(&mut headrooms, 1, (5000, 1), Mode::Following, -2500);
        read(&mut headrooms, 2, (5000, 0), Mode::Scheduled, 11_000);
        read(&mut headrooms, 3, (FORGOTTEN_MS as u64, 0), Mode::Scheduled, 11_000);
        let Load { devices, joined, .. } = load(&mut headrooms, &[]);
        assert_eq!((devices, headrooms.silent_devices, joined.gone.demand_w), (0, 3, [11_500, 20]));
        assert_eq!(load(&mut headrooms, &[(2, true)]).joined.gone.demand_w, [500, 20]);
    }

    #[test]
    fn devices_that_clearly_move_are_summed_each_way() {
        let mut headrooms = Headrooms::default();
        for (seat, power_w) in [(0, -1000), (1, 1500), (2, 540)] {
            report(&mut headrooms, seat, (1, 1), 3000);
            read(&mut headrooms, seat, (100, 1), Mode::Following, power_w);
        }
        let Load { quick, .. } = load(&mut headrooms, &[]);
        assert_eq!((quick.delivered_w, quick.moved.up_w, quick.moved.down_w), (460, 1500, 1000));
    }

    #[test]
    fn a_reading_that_names_another_report_or_none_delivers_nothing() {
        let mut headrooms = Headrooms::default();
        for (seat, named) in [(0, 1), (1, 0), (2, 2)] {
            report(&mut headrooms, seat, (1, 1), 3000);
            read(&mut headrooms, seat, (100, named), Mode::Following, -1000);
        }
        let Load { quick, .. } = load(&mut headrooms, &[]);
        assert_eq!((quick.headroom.up_w, quick.outdated.up_w, quick.delivered_w), (9000, 6000, 1500));
        let [window] = sums(&mut headrooms, &[], NOW)[..] else { panic!("not one window") };
        assert_eq!((window.known_eighths, window.classes[0].delivered_w), (8, 1500));
    }
}
