//! One feeder's load, by the half window in which its readings were sampled.
//!
//! Two halves in a row have every device once, whatever the links do. By arrival, a large device could count twice.

use std::cmp::Reverse;
use std::ops::{Add, AddAssign};

use nordlicht_wire::WINDOW_MS;

pub const HALF_MS: u64 = WINDOW_MS / 2;
/// A live reading is under 400 ms old, and at most 500 ms ahead.
const KEPT: u64 = 12;
/// A load may end in one of so many of the latest halves.
const CHOICES: u64 = 4;

/// Sums of readings, each weighted by the eighths of a window that it covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sums {
    pub watt_eighths: i64,
    pub eighths: u32,
    /// The same without signs, and the watts of the largest reading.
    pub gross_eighths: u64,
    pub largest_w: u32,
    pub battery_eighths: u32,
    pub overruling_eighths: u32,
    pub obeying_eighths: u32,
}

impl Sums {
    /// Whether it has 99% of the readings of a fuller one, and those that it lacks can't be 2% of the watts.
    fn is_nearly(&self, fuller: &Self) -> bool {
        let lacking = fuller.eighths - self.eighths;
        let fall = fuller.gross_eighths.saturating_sub(self.gross_eighths);
        lacking <= fuller.eighths / 100
            && fall.min(u64::from(lacking) * u64::from(fuller.largest_w)) <= fuller.gross_eighths / 50
    }
}

impl AddAssign for Sums {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Add for Sums {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self {
            watt_eighths: self.watt_eighths + other.watt_eighths,
            eighths: self.eighths + other.eighths,
            gross_eighths: self.gross_eighths + other.gross_eighths,
            largest_w: self.largest_w.max(other.largest_w),
            battery_eighths: self.battery_eighths + other.battery_eighths,
            overruling_eighths: self.overruling_eighths + other.overruling_eighths,
            obeying_eighths: self.obeying_eighths + other.obeying_eighths,
        }
    }
}

/// Each with its number, counted from 1970.
#[derive(Clone, Copy, Default)]
pub struct Halves([(u64, Sums); KEPT as usize]);

impl Halves {
    #[inline]
    pub fn add(&mut self, half: u64, sums: Sums) {
        let (held, all) = &mut self.0[(half % KEPT) as usize];
        if std::mem::replace(held, half) != half {
            *all = Sums::default();
        }
        *all += sums;
    }

    /// The latest two halves before `end` whose readings have nearly all come, and where they end.
    pub fn latest(&self, end: u64) -> Option<(u64, Sums)> {
        let half =
            |half: u64| Some(self.0[(half % KEPT) as usize]).filter(|it| it.0 == half).unwrap_or_default().1;
        let ends = (end.saturating_sub(CHOICES - 1).max(2)..=end).rev();
        let mut pairs = ends.map(|end| (end, half(end - 2) + half(end - 1)));
        let (_, fullest) = pairs.clone().min_by_key(|(_, sums)| Reverse(sums.eighths))?;
        pairs.find(|(_, sums)| sums.eighths > 0 && sums.is_nearly(&fullest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 25 devices, of which the first draws 11 kW and the others 500 W. Gives the age in ms and the watts of each load.
    fn loads(delay_ms: impl Fn(u64, u64) -> u64) -> Vec<(u64, i64)> {
        let (mut halves, mut loads) = (Halves::default(), Vec::new());
        for now_ms in 1000..6000 {
            for (window, device) in (0..30).flat_map(|window| (0..25).map(move |device| (window, device))) {
                let sampled_ms = window * WINDOW_MS + 65 + device * 8;
                if sampled_ms + delay_ms(window, device) == now_ms {
                    let watt_eighths = 8 * if device == 0 { 11_000 } else { 500 };
                    halves.add(sampled_ms / HALF_MS, Sums { watt_eighths, eighths: 8, ..Sums::default() });
                }
            }
            if now_ms > 2000 && now_ms % HALF_MS == 70 {
                let (end, sums) = halves.latest(now_ms / HALF_MS).unwrap();
                loads.push((now_ms - end * HALF_MS, sums.watt_eighths / 8));
            }
        }
        loads
    }

    #[test]
    fn every_device_counts_once_however_its_link_jitters() {
        assert!(loads(|window, device| (window * 7 + device) % 40).iter().all(|load| *load == (70, 23_000)));
    }

    #[test]
    fn one_large_device_among_many_is_waited_for() {
        let device = |watts: u32| {
            let gross_eighths = 8 * u64::from(watts);
            Sums {
                watt_eighths: gross_eighths as i64,
                eighths: 8,
                gross_eighths,
                largest_w: watts,
                ..Sums::default()
            }
        };
        for (late_w, end) in [(200, 20), (50_000, 19)] {
            let mut halves = Halves::default();
            (15..20).for_each(|half| (0..100).for_each(|_| halves.add(half, device(200))));
            [15, 17].into_iter().for_each(|half| halves.add(half, device(late_w)));
            assert_eq!(halves.latest(20).map(|(end, _)| end), Some(end));
        }
    }

    #[test]
    fn slow_links_make_a_load_older_and_no_smaller() {
        assert!(loads(|_, device| 300 * (device % 2)).iter().all(|load| *load == (370, 23_000)));
    }
}
