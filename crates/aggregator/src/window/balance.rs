//! A region's megawatts in one window: what it could give, was asked for, and gave.

use std::cmp::Ordering;

use nordlicht_api::reply::ClassBalance;
use nordlicht_core::message::history::ChunkSummary;
use serde::{Deserialize, Serialize};

/// Sums over 200 ms windows. Unlike totals it can't be counted again from saved readings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    /// The windows added up.
    pub windows: u32,
    /// The eighths of a window covered by readings of devices whose headroom was known.
    pub eighths: u64,
    /// The windows in which a command was in force.
    pub commanded: u32,
    /// In the order of [`nordlicht_wire::Class::ALL`].
    pub classes: [Watts; 4],
    /// Stored apart from the rest, which history's format 2 has fixed.
    #[serde(skip)]
    pub evidence: Evidence,
}

/// How much was known of the commands when a balance was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// For each window, those that were signed recently enough to hold in it.
    pub commands: u32,
    /// The windows for which none was heard, and the log had yet to show that none was signed.
    pub guessed: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Watts {
    pub reserve_up: i64,
    pub reserve_down: i64,
    pub asked: i64,
    pub delivered: i64,
}

impl std::ops::AddAssign for Watts {
    fn add_assign(&mut self, other: Self) {
        self.reserve_up += other.reserve_up;
        self.reserve_down += other.reserve_down;
        self.asked += other.asked;
        self.delivered += other.delivered;
    }
}

impl std::ops::AddAssign for Balance {
    fn add_assign(&mut self, other: Self) {
        self.windows += other.windows;
        self.eighths += other.eighths;
        self.commanded += other.commanded;
        self.evidence.commands += other.evidence.commands;
        self.evidence.guessed += other.evidence.guessed;
        self.classes.iter_mut().zip(other.classes).for_each(|(mine, theirs)| *mine += theirs);
    }
}

/// Of two balances of the same time, the greater stands.
impl Ord for Balance {
    fn cmp(&self, other: &Self) -> Ordering {
        self.rank().cmp(&other.rank())
    }
}

impl PartialOrd for Balance {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Balance {
    /// Rises with the devices that it covers, and then with all that is known of the commands. It has at most 300 windows.
    pub fn knowledge(&self) -> u64 {
        let Evidence { commands, guessed } = self.evidence;
        let windows = u64::from(self.windows.saturating_sub(guessed));
        (self.eighths << 18) + (u64::from(self.commanded) << 9) + 2 * u64::from(commands) + windows
    }

    /// Ties go as they do among a feeder's parts, so a balance that is made again with the higher part stands.
    pub fn rank(&self) -> (u64, [i64; 4], [Watts; 4]) {
        (self.knowledge(), self.classes.map(|it| it.delivered), self.classes)
    }

    /// Whether one knows more devices and the other more commands, so that one made with both would know more.
    pub fn complements(self, other: Self) -> bool {
        self.max(other).evidence.commands < self.min(other).evidence.commands
    }

    /// Whether a chunk with this summary may lack the megawatts of more readings than come too late for them.
    pub fn falls_short_in(summary: ChunkSummary) -> bool {
        let eighths = summary.readings.saturating_mul(8 * 98).div_ceil(100);
        summary.commands < Self { eighths, ..Self::default() }.knowledge()
    }

    pub fn total(&self) -> Watts {
        let mut total = Watts::default();
        self.classes.iter().for_each(|class| total += *class);
        total
    }

    /// The mean reserve up and down. Only commands say what that is, so a window without one has none. `None` if
    /// nothing shows that the region has devices, or that it had no command.
    pub fn reserve_w(&self) -> Option<[f64; 2]> {
        let Watts { reserve_up, reserve_down, .. } = self.total();
        let is_known = reserve_up + reserve_down > 0 || self.eighths > 0 && self.evidence.guessed == 0;
        is_known.then(|| [reserve_up, reserve_down].map(|sum| self.mean_of(sum)))
    }

    fn mean_of(&self, sum: i64) -> f64 {
        (sum as f64 / f64::from(self.windows)).round()
    }

    /// The means of `watts`, which is a class or the total. `None` if no device's headroom was known.
    /// A window without a command asks nothing.
    pub fn mean(&self, watts: Watts) -> Option<ClassBalance> {
        let mean = |sum| self.mean_of(sum);
        (self.eighths > 0).then(|| ClassBalance {
            reserve_up_w: mean(watts.reserve_up),
            reserve_down_w: mean(watts.reserve_down),
            asked_w: (self.commanded > 0 && self.evidence.guessed == 0).then(|| mean(watts.asked)),
            delivered_w: mean(watts.delivered),
        })
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_api::reply::Aggregate;

    use super::*;

    #[test]
    fn time_without_a_command_asks_nothing() {
        let minute = Balance { windows: 300, eighths: 1, commanded: 75, ..Balance::default() };
        assert_eq!(
            minute.mean(Watts { asked: 75 * 4000, ..Watts::default() }).unwrap().asked_w,
            Some(1000.0)
        );
    }

    #[test]
    fn a_chunk_without_megawatts_falls_short_whatever_count_its_header_has() {
        for readings in [1, 1 << 60, u64::MAX] {
            assert!(Balance::falls_short_in(ChunkSummary { readings, ..ChunkSummary::default() }));
        }
    }

    #[test]
    fn the_mark_of_partial_megawatts_arrives_in_postcard_without_changing_its_layout() {
        let unmarked = Aggregate { headroom_coverage: Some(0.899_999), ..Aggregate::default() };
        let marked = Aggregate { headroom_partial: Some(true), ..unmarked };
        let bytes = postcard::to_stdvec(&marked).unwrap();
        assert_eq!(bytes, postcard::to_stdvec(&unmarked).unwrap());
        assert_eq!(postcard::from_bytes(&bytes), Ok(marked));
        assert_eq!(serde_json::to_value(marked).unwrap()["headroom_partial"], true);
    }
}
