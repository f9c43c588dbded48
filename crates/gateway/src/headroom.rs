//! The headroom that a feeder's devices last reported, and its sums over the devices heard in each window.
//!
//! None of it is saved. Devices report again to a new owner.

use nordlicht_core::ClusterTime;
use nordlicht_core::message::power::{self, ClassPower, FeederPower};
use nordlicht_runtime::{prefetch_all, prefetch_at};
use nordlicht_wire::{
    Class, FeederId, Headroom, HeadroomReport, Interval, Mode, ScaledHeadroom, SeatId, Values, Window,
};

/// A window is first sent this long after its end, when nearly all its readings are in,
const SEND_AFTER_MS: u64 = 100;
/// and again as it grows, while it is among the last so many.
const WINDOWS: u64 = 4;
/// A report is forgotten after 60 to 70 s, in which its device has sent three more.
const SWEEP_WINDOWS: u64 = 50;
const SWEEPS_KEPT: u8 = 7;
const EMPTY: u8 = 0;
const FULL: u8 = 15;

/// Each is weighted by the eighths of a window that its reading covers.
#[derive(Clone, Copy, Default)]
struct Sums {
    eighths: i64,
    up: i64,
    down: i64,
    delivered: i64,
}

#[derive(Clone, Copy, Default)]
struct Open {
    window: Window,
    eighths: u32,
    watt_eighths: i64,
    /// What `eighths` was when it was last sent.
    sent: u32,
    /// By mode and class, of the devices with a report.
    sums: [[Sums; 4]; 4],
    /// Of those with neither a report nor a fault: their eighths by class, and those without a command.
    unreported: [u32; 4],
    idle: [u32; 4],
    /// The power of the rest of them.
    unreported_watt_eighths: i64,
}

#[derive(Default)]
pub struct Headrooms {
    /// By seat. Every reading looks here, so it holds nothing else.
    reported: Vec<Option<ScaledHeadroom>>,
    /// By seat: the number of its report, and the sweeps that this has left.
    ages: Vec<((u32, u32), u8)>,
    open: Box<[Open; WINDOWS as usize]>,
    next_sweep: Window,
    /// Frames opened since windows were last sent.
    opened: usize,
}

const _: () = assert!(size_of::<Option<ScaledHeadroom>>() == 8);

impl Headrooms {
    /// Whether to open another frame. More than one for each seat in 50 ms are a flood.
    pub fn admit(&mut self, seat: usize, seats: usize) -> bool {
        prefetch_at(&self.reported, seat);
        prefetch_at(&self.ages, seat);
        self.opened += 1;
        self.opened <= seats
    }

    /// Takes an authentic report, unless it has a later one. The feeder has so many `seats`.
    pub fn on_report(&mut self, report: &HeadroomReport, seats: usize) -> bool {
        let seat = report.seat.index as usize;
        if self.reported.len() <= seat {
            self.reported.resize(seats, None);
            self.ages.resize(seats, Default::default());
        }
        let is_news = self.reported[seat].is_none() || self.ages[seat].0 < report.number;
        if is_news {
            (self.reported[seat], self.ages[seat]) = (Some(report.headroom), (report.number, SWEEPS_KEPT));
        }
        is_news
    }

    #[inline(always)]
    pub fn warm(&self, seat: usize) {
        prefetch_at(&self.reported, seat);
    }

    #[inline]
    pub fn warm_window(&self, window: Window) {
        prefetch_all(&self.open[(window.0 % WINDOWS) as usize]);
    }

    /// For new readings of one window and interval.
    #[inline(always)]
    pub fn counter(&mut self, window: Window, interval: Interval, now: Window) -> Counter<'_> {
        // One window ahead, since a device's clock may be.
        let is_open = window.0.wrapping_sub(now.plus(2).minus(WINDOWS).0) < WINDOWS;
        let open = is_open.then(|| &mut self.open[(window.0 % WINDOWS) as usize]).map(|open| {
            if open.window != window {
                *open = Open { window, ..Open::default() };
            }
            open
        });
        Counter { open, reported: &self.reported, eighths: interval.eighths().into() }
    }

    /// Adds the windows that are due. Call it about every 50 ms.
    pub fn send(&mut self, feeder: FeederId, time: ClusterTime, due: &mut Vec<FeederPower>) {
        self.opened = 0;
        for open in self.open.iter_mut().filter(|open| open.window.end_ms() + SEND_AFTER_MS <= time.ms()) {
            if std::mem::replace(&mut open.sent, open.eighths) < open.eighths {
                due.push(open.close(feeder));
            }
        }
        if time.window() >= self.next_sweep {
            self.next_sweep = time.window().plus(SWEEP_WINDOWS);
            for (reported, (_, sweeps)) in self.reported.iter_mut().zip(&mut self.ages) {
                *sweeps = sweeps.saturating_sub(1);
                reported.take_if(|_| *sweeps == 0);
            }
        }
    }
}

pub struct Counter<'a> {
    open: Option<&'a mut Open>,
    reported: &'a [Option<ScaledHeadroom>],
    eighths: i64,
}

impl Counter<'_> {
    #[inline(always)]
    pub fn warm(&self, seat: usize) {
        prefetch_at(self.reported, seat);
    }

    #[inline(always)]
    pub fn add(&mut self, seat: SeatId, &Values { power_w, state, .. }: &Values) {
        let (Some(open), eighths) = (&mut self.open, self.eighths) else { return };
        open.eighths += eighths as u32;
        open.watt_eighths += eighths * i64::from(power_w);
        let Some(&Some(reported)) = self.reported.get(seat as usize) else {
            if state.mode() != Mode::Fault {
                let is_idle = state.mode() == Mode::Scheduled;
                open.unreported[state.class() as usize] += eighths as u32;
                open.idle[state.class() as usize] += eighths as u32 * u32::from(is_idle);
                open.unreported_watt_eighths += eighths * i64::from(power_w) * i64::from(!is_idle);
            }
            return;
        };
        let Headroom { baseline_w, up_w, down_w } = reported.into();
        // A report may be older than the charge.
        let is_battery_at = |charge| (state.class() == Class::Battery) & (state.charge() == charge);
        let sums = &mut open.sums[state.mode() as usize][state.class() as usize];
        sums.eighths += eighths;
        sums.up += eighths * i64::from(up_w) * i64::from(!is_battery_at(EMPTY));
        sums.down += eighths * i64::from(down_w) * i64::from(!is_battery_at(FULL));
        sums.delivered += eighths * (i64::from(baseline_w) - i64::from(power_w));
    }
}

impl Open {
    fn headroom(&self, mode: Mode, class: Class) -> power::Headroom {
        let Sums { up, down, .. } = self.sums[mode as usize][class as usize];
        power::Headroom { up_w: up / 8, down_w: down / 8 }
    }

    fn close(&self, feeder: FeederId) -> FeederPower {
        let class = |class: Class| {
            let delivered = |mode: Mode| self.sums[mode as usize][class as usize].delivered;
            let headroom = |modes: &[Mode]| modes.iter().map(|mode| self.headroom(*mode, class)).sum();
            let sound = [Mode::Scheduled, Mode::Following, Mode::Overruling];
            let eighths = |mode: Mode| self.sums[mode as usize][class as usize].eighths as u32;
            ClassPower {
                known_eighths: sound.into_iter().map(eighths).sum(),
                unreported_eighths: self.unreported[class as usize],
                idle_eighths: self.idle[class as usize],
                offered: headroom(&sound),
                following: headroom(&[Mode::Following]),
                delivered_w: (delivered(Mode::Following) + delivered(Mode::Overruling)) / 8,
            }
        };
        FeederPower {
            feeder,
            window: self.window,
            heard_eighths: self.eighths,
            known_eighths: self.sums.as_flattened().iter().map(|sums| sums.eighths as u32).sum(),
            load_w: self.watt_eighths / 8,
            unreported_w: self.unreported_watt_eighths / 8,
            overruling: Class::ALL.into_iter().map(|class| self.headroom(Mode::Overruling, class)).sum(),
            classes: Class::ALL.map(class),
            ..FeederPower::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_store::Row;
    use nordlicht_wire::{Seat, State};

    use super::*;

    const NOW: Window = Window(9_000_000_000);

    fn report(headrooms: &mut Headrooms, index: u32, number: (u32, u32), up_w: u32) -> bool {
        let headroom = Headroom { baseline_w: 500, up_w, down_w: 2000 }.into();
        headrooms
            .on_report(&HeadroomReport { seat: Seat { feeder: 0, index }, number, edition: 1, headroom }, 10)
    }

    /// A battery that feeds in 1 kW.
    fn row(window: Window, seat: u32, mode: Mode, charge: u8) -> Row {
        let state = State::new(Class::Battery, false, charge).with_mode(mode);
        Row {
            window,
            seat,
            values: Values { power_w: -1000, frequency_mhz: 50_000, state },
            ..Row::default()
        }
    }

    fn sums(headrooms: &mut Headrooms, rows: &[Row], now: Window) -> Vec<FeederPower> {
        let mut due = Vec::new();
        rows.iter()
            .for_each(|row| headrooms.counter(row.window, row.interval, now).add(row.seat, &row.values));
        headrooms.send(0, ClusterTime((now.end_ms() + SEND_AFTER_MS) * 1000), &mut due);
        due
    }

    #[test]
    fn only_devices_that_are_heard_follow_and_have_charge_are_reserve() {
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
        assert_eq!((feeder.heard_eighths, feeder.known_eighths, feeder.load_w), (8 * 8, 6 * 8, -8000));
        let devices = |count: i64| power::Headroom { up_w: 3000 * count, down_w: 2000 * count };
        assert_eq!(
            feeder.classes[0],
            ClassPower {
                known_eighths: 5 * 8,
                unreported_eighths: 2 * 8,
                idle_eighths: 8,
                offered: devices(4),
                following: devices(2),
                delivered_w: 4 * 1500
            }
        );
        assert_eq!(feeder.unreported_w, -1000);
        assert_eq!(feeder.overruling, devices(1));

        assert_eq!(sums(&mut headrooms, &[], NOW.plus(1)), []);
        assert_eq!(sums(&mut headrooms, &[following(7, 7)], NOW.plus(1))[0].classes[0].following, devices(3));
    }

    #[test]
    fn a_replayed_report_changes_nothing_and_an_old_one_is_forgotten() {
        let mut headrooms = Headrooms::default();
        let taken = [((1, 5), 10), ((1, 5), 20), ((1, 4), 30), ((2, 0), 40), ((1, 6), 50)];
        assert_eq!(
            taken.map(|(number, up_w)| report(&mut headrooms, 0, number, up_w)),
            [true, false, false, true, false]
        );
        let up_w = |step| {
            let now = NOW.plus(step);
            sums(&mut headrooms, &[row(now, 0, Mode::Following, 7)], now)[0].classes[0].following.up_w
        };
        let up_w: Vec<_> = (0..400).map(up_w).collect();
        assert!(up_w[..300].iter().all(|up_w| *up_w == 40) && up_w[350..].iter().all(|up_w| *up_w == 0));
    }
}
