//! The devices' account of each feeder and window over all parts, and when each window was.

use std::collections::BTreeMap;

use nordlicht_record::{MILLISECOND, Micros, Record, Tally};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS};

use crate::twins;

pub const WINDOW: Micros = 200 * MILLISECOND;

#[derive(Clone, Copy, Debug, Default)]
pub struct Account {
    pub start: Micros,
    pub sampled: Tally,
    pub acked: Tally,
    pub last_acked: Option<Micros>,
    pub refused_valid: u64,
    /// Refused, forgotten, or with a device that the scenario cut off.
    pub written_off: i64,
    pub load_w: i64,
    pub batteries: u64,
    pub batteries_full_up: u64,
    pub batteries_full_down: u64,
}

pub struct Windows {
    pub accounts: BTreeMap<(FeederId, u64), Account>,
    /// The windows of the scenario proper, in order.
    pub judged: Vec<u64>,
    /// The starts of the windows that the cluster acked, which shows that its own time agreed with them.
    starts: BTreeMap<u64, Micros>,
}

impl Windows {
    pub fn of(record: &Record) -> Self {
        let mut accounts: BTreeMap<_, Account> = BTreeMap::new();
        let mut starts: BTreeMap<u64, (i128, i128)> = BTreeMap::new();
        let rows = || record.parts.iter().flat_map(|part| &part.windows);
        let none_acked = rows().all(|row| row.acked == 0);
        for row in rows() {
            let account = accounts.entry((row.feeder, row.window)).or_default();
            account.start = row.start_us;
            account.sampled += row.sampled();
            account.acked += row.acked();
            account.last_acked = account.last_acked.max(row.last_acked_us);
            account.refused_valid += u64::from(row.refused_valid);
            account.written_off +=
                i64::from(row.refused) + i64::from(row.forgotten) + i64::from(row.unreachable);
            account.load_w += row.load_w;
            account.batteries += u64::from(row.batteries);
            account.batteries_full_up += u64::from(row.batteries_full_up);
            account.batteries_full_down += u64::from(row.batteries_full_down);
            let weight = i128::from(if none_acked { row.sampled } else { row.acked });
            if weight > 0 {
                let (sum, weights) = starts.entry(row.window).or_default();
                *sum += i128::from(row.start_us) * weight;
                *weights += weight;
            }
        }
        for (cell, repeat) in twins::repeats(record) {
            let account = accounts.entry(cell).or_default();
            account.sampled -= repeat;
            account.acked -= repeat;
        }
        let starts = starts.into_iter().map(|(window, (sum, weights))| (window, (sum / weights) as Micros));
        let starts = starts.collect();
        Self { accounts, judged: within(&starts, record.run.duration_us()), starts }
    }

    /// The window, and its other name if it lies in a silence in which cluster time leapt beyond the horizon. No
    /// device can tell on which side of the leap that moment was.
    pub fn names(&self, window: u64) -> impl Iterator<Item = u64> {
        let silent = !self.starts.contains_key(&window);
        let after_leap = self.starts.range(window..).next().filter(|_| silent).map(|(&next, &start)| {
            next.saturating_add_signed(-(start - self.start(window) + WINDOW / 2).div_euclid(WINDOW))
        });
        std::iter::once(window).chain(after_leap.filter(|other| *other > window + HORIZON_WINDOWS))
    }

    /// Whether it is in the last second before cluster time leapt beyond the horizon.
    pub fn is_cut_short(&self, window: u64) -> bool {
        self.starts.range(window + 5..).next().is_some_and(|(next, _)| *next > window + HORIZON_WINDOWS)
            && self.starts.range(window..window + 5).next().is_some()
    }

    /// Its start, or for a window that cluster time leapt over, that of the first one after the leap.
    pub fn moment(&self, window: u64) -> Micros {
        self.starts.range(window..).next().map_or(Micros::MAX, |(_, start)| *start).min(self.start(window))
    }

    pub fn start(&self, window: u64) -> Micros {
        let known = self.starts.range(..=window).next_back().or(self.starts.first_key_value());
        let apart = |known: u64| (window.wrapping_sub(known).cast_signed()).clamp(-1 << 40, 1 << 40);
        known.map_or(0, |(&known, &start)| start + apart(known) * WINDOW)
    }
}

/// The windows that lie wholly from time 0 to `duration`. Silent ones are counted off from their neighbours,
/// and those that cluster time leapt over after a power cut never took place.
fn within(starts: &BTreeMap<u64, Micros>, duration: Micros) -> Vec<u64> {
    let earlier = starts.first_key_value().map(|(&window, &start)| {
        let count = (start.clamp(0, duration) / WINDOW).min(window as Micros);
        (window - count as u64, start - count * WINDOW)
    });
    let known: Vec<_> =
        earlier.into_iter().chain(starts.iter().map(|(&window, &start)| (window, start))).collect();
    let mut windows = Vec::new();
    for (index, &(first, first_start)) in known.iter().enumerate() {
        let (next, next_start) = known.get(index + 1).copied().unwrap_or((u64::MAX, duration));
        let run = (first..next).zip((first_start..).step_by(WINDOW as usize));
        let run = run.take_while(|&(window, start)| {
            start + WINDOW <= duration && (window == first || start < next_start)
        });
        windows.extend(run.filter(|(_, start)| *start >= 0).map(|(window, _)| window));
    }
    windows
}

#[cfg(test)]
mod tests {
    use super::*;

    fn windows(starts_ms: &[(u64, Micros)], duration_ms: Micros) -> Vec<u64> {
        within(
            &starts_ms.iter().map(|&(window, ms)| (window, ms * MILLISECOND)).collect(),
            duration_ms * MILLISECOND,
        )
    }

    #[test]
    fn only_a_silent_window_before_a_long_leap_has_two_names() {
        let starts = [(10, 0), (20, 1000 * MILLISECOND), (18_000, 2010 * MILLISECOND)].into();
        let windows = Windows { accounts: BTreeMap::new(), judged: Vec::new(), starts };
        let names = [9, 12, 20, 22, 18_001].map(|window| windows.names(window).collect::<Vec<_>>());
        assert_eq!(names, [&[9][..], &[12], &[20], &[22, 17_997], &[18_001]]);
    }

    #[test]
    fn only_the_last_second_before_a_long_leap_is_cut_short() {
        let starts = [10, 20, 40, 18_000].map(|window| (window, 0)).into();
        let windows = Windows { accounts: BTreeMap::new(), judged: Vec::new(), starts };
        assert!((0..18_010).filter(|window| windows.is_cut_short(*window)).eq(36..=40));
    }

    #[test]
    fn silent_windows_count_but_a_leap_of_cluster_time_does_not() {
        assert_eq!(windows(&[(10, -50), (11, 150), (14, 750)], 1400), [11, 12, 13, 14, 15, 16]);
        assert_eq!(windows(&[(10, 450)], 900), [8, 9, 10, 11]);
        assert_eq!(windows(&[(10, 0), (18_000, 600)], 1000), [10, 11, 12, 18_000, 18_001]);
    }
}
