//! What each of a feeder's devices has last reported and read, and the sums of that: its load now, and its power in each
//! window.
//!
//! None of it is saved. A new owner [inherits](crate::feeder::Heritage) the reports, and the silent devices.

use nordlicht_core::ClusterTime;
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::{self, ClassPower, FeederPower, SilentSeat};
use nordlicht_core::roster::SeatTable;
use nordlicht_runtime::{prefetch_all, prefetch_at};
use nordlicht_wire::{FeederId, HeadroomReport, Interval, LiveBatch, SeatId, Window};

use super::dormant::Dormant;
use super::latest::{self, Latest, Paired};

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
    pub dormant: Dormant,
    /// Those of the last load.
    pub silent_devices: u32,
}

impl Headrooms {
    pub fn following(&self, seat: usize) -> Option<bool> {
        self.seats.get(seat)?.following()
    }

    /// Whether to open another frame. More than one for each seat in 100 ms are a flood.
    pub fn admit(&mut self, seat: usize, seats: usize) -> bool {
        prefetch_at(&self.seats, seat);
        prefetch_at(&self.ages, seat);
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
        }
    }

    /// The sum over each seat's newest reading, if any is heard or silent.
    pub fn load(
        &mut self,
        feeder: FeederId,
        time: ClusterTime,
        table: &SeatTable,
        most_w: u32,
    ) -> Option<Load> {
        self.most_w = Some(most_w);
        let taken = table.terms().filter_map(|(seats, term)| term.covers(time.window()).then_some(seats));
        let load = self.dormant.load(&self.seats, time, most_w, taken.collect());
        self.silent_devices = load.silent.devices;
        (load.devices + load.silent.devices > 0).then_some(Load { feeder, ..load })
    }

    pub fn silent(&self, time: ClusterTime) -> Vec<SilentSeat> {
        let silent = (0..).zip(&self.seats).filter(|(_, it)| it.is_silent(time));
        silent.map(|(seat, it)| SilentSeat { seat, latest: it.words() }).collect()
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
                has_gained |= other.has_report() && !latest.has_report();
                latest.inherit(other);
            }
        }
        has_gained
    }

    #[inline(always)]
    pub fn warm(&self, seat: usize) {
        prefetch_at(&self.seats, seat);
    }

    #[inline]
    pub fn warm_window(&self, window: Window) {
        prefetch_all(&self.open[(window.0 % RING) as usize]);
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
    use nordlicht_core::roster::Run;
    use nordlicht_store::Row;
    use nordlicht_wire::{Class, Headroom, Mode, ReadingHead, Seat, State, Values};

    use super::*;
    use crate::live::latest::{EMPTY, FULL, SILENT_MS};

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
        read(&mut headrooms, 3, (SILENT_MS as u64, 0), Mode::Scheduled, 11_000);
        let Load { devices, silent, .. } = load(&mut headrooms, &[]);
        assert_eq!((devices, silent.devices, silent.draw_w, silent.feed_w), (0, 3, 11_500, 20));
        assert_eq!(load(&mut headrooms, &[(2, true)]).silent.draw_w, 500);
    }

    #[test]
    fn a_slow_meter_is_overdue_only_once_it_could_have_told_its_relays() {
        let mut headrooms = Headrooms::default();
        let [quick, slow, slower] = [0, 1, 2].map(nordlicht_wire::Meter::from_bits);
        for (index, (meter, age_ms)) in
            (0..).zip([(quick, 9000), (slow, 2899), (slow, 2900), (slower, 4299), (slower, 4300)])
        {
            let (seat, headroom) =
                (Seat { feeder: 0, index }, Headroom { baseline_w: 0, up_w: 0, down_w: 0 }.into());
            headrooms.on_report(
                &HeadroomReport {
                    connection: Default::default(),
                    seat,
                    number: (1, 1),
                    edition: 1,
                    meter,
                    headroom,
                },
                10,
            );
            read(&mut headrooms, index, (age_ms, 1), Mode::Scheduled, 0);
        }
        let silent = load(&mut headrooms, &[]).silent;
        assert_eq!((silent.devices, silent.awaited, silent.overdue), (5, 2, 2));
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

    #[test]
    fn a_feeder_that_has_fallen_silent_is_summed_again_only_when_its_load_changes() {
        let (mut headrooms, mut sums_left_out) = (Headrooms::default(), 0);
        let run = Run {
            first_seat: 0,
            first_device: 0,
            count: 11,
            from: Window(0),
            until: Window::NEVER,
            moved: false,
        };
        let table = SeatTable::from_iter([run]);
        let table = table.changed(table.ids_with(&[]), &[(1, false)], NOW.plus(400));
        let rows = [0, 1, 2].map(|seat| row(NOW.minus(100 * u64::from(seat)), seat, Mode::Following, 7));
        sums(&mut headrooms, &rows, NOW);
        for step in 0..3300 {
            let (now, most_w) = (NOW.plus(step), if (300..350).contains(&step) { 900 } else { u32::MAX });
            match step {
                100 => assert!(report(&mut headrooms, 0, (1, 1), 3000)),
                200 => drop(sums(&mut headrooms, &[row(now, 3, Mode::Scheduled, 7)], now)),
                _ => {}
            }
            let (time, taken) = (ClusterTime(now.start_ms() * 1000), [0..1, 1 + u32::from(step >= 400)..11]);
            let expected = Some(latest::load(&headrooms.seats, time, most_w, &taken)).filter(|_| step < 3200);
            assert_eq!(headrooms.load(0, time, &table, most_w), expected, "{step}");

            let (seats, later) = (std::mem::take(&mut headrooms.seats), ClusterTime(time.0 + 100_000));
            match headrooms.load(0, later, &table, most_w) {
                Some(_) => sums_left_out += 1,
                None => headrooms.dormant.wake(0..11),
            }
            headrooms.seats = seats;
        }
        assert!(sums_left_out > 3100, "{sums_left_out} loads needed no look at the seats");
    }

    #[test]
    fn a_few_devices_that_are_heard_do_not_have_the_silent_ones_summed_again() {
        let (mut headrooms, until) = (Headrooms::default(), Window::NEVER);
        let run = Run { first_seat: 0, first_device: 0, count: 11, from: Window(0), until, moved: false };
        let table = SeatTable::from_iter([run]);
        let table = table.changed(table.ids_with(&[]), &[(1, false)], Window(1));
        for step in 0..400 {
            let (now, taken) = (NOW.plus(step), [0..1, 2..11]);
            let speaks = |seat: &SeatId| step == 0 || *seat == 7 || step == 100 && [1, 4].contains(seat);
            let rows = (0..11).filter(speaks).map(|seat| row(now, seat, Mode::Scheduled, 7));
            sums(&mut headrooms, &Vec::from_iter(rows), now);
            let time = ClusterTime(now.start_ms() * 1000);
            let (expected, silent) = (latest::load(&headrooms.seats, time, 900, &taken), headrooms.seats[9]);
            if step > 300 && step % 5 != 0 {
                headrooms.seats[9] = Latest::default();
            }
            assert_eq!(headrooms.load(0, time, &table, 900), Some(expected), "{step}");
            headrooms.seats[9] = silent;
        }
    }
}
