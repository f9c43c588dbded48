//! What to export: whole windows of some feeders, checked against the cluster.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use nordlicht_api::client::{Client, MOST_IDS};
use nordlicht_api::moment::{self, Moment};
use nordlicht_api::reply::{Step, UNSETTLED_LOG_WINDOWS};
use nordlicht_core::Roster;
use nordlicht_wire::{FeederId, RegionId, WINDOW_MS, Window};

use crate::caveats::{Caveat, Caveats};
use crate::retry::retry;

#[derive(Clone)]
pub struct Selection {
    /// Without seats, unless it comes from [`Self::with_seats`].
    pub roster: Roster,
    pub windows: Range<Window>,
    /// Sorted, and never empty.
    pub feeders: Vec<FeederId>,
    /// What is lacking, or can't be checked, is only a caveat.
    pub allow_missing: bool,
    pub caveats: Caveats,
    /// The cluster's time when it was made.
    pub now_ms: u64,
}

/// A longer wait is announced.
const QUIET_WAIT: Duration = Duration::from_secs(3);
/// An end that is further ahead is more likely a wrong zone or date than a fast clock.
const MOST_AHEAD_MS: u64 = 300_000;

fn chosen(roster: &Roster, regions: &[RegionId], feeders: &[FeederId]) -> Vec<FeederId> {
    let all = regions.is_empty() && feeders.is_empty();
    let rolls = (0..=FeederId::MAX).zip(roster.feeders());
    let wanted =
        rolls.filter(|(feeder, roll)| all || feeders.contains(feeder) || regions.contains(&roll.region));
    wanted.map(|(feeder, _)| feeder).collect()
}

impl Selection {
    /// The windows that start in `times`, of `feeders`, of `regions`, or else of all.
    pub fn new(
        roster: Roster,
        now_ms: u64,
        times: Range<Moment>,
        regions: &[RegionId],
        feeders: &[FeederId],
    ) -> Result<Self> {
        let (from, to) = (times.start.ms(now_ms), times.end.ms(now_ms));
        ensure!(
            from < now_ms,
            "--from ({}) is not before the cluster's time ({})",
            moment::text(from),
            moment::text(now_ms)
        );
        ensure!(from < to, "--from ({}) is not before --to ({})", moment::text(from), moment::text(to));
        let windows = Window(from.div_ceil(WINDOW_MS))..Window(to.div_ceil(WINDOW_MS));

        let rolls = roster.feeders();
        ensure!(!rolls.is_empty(), "the cluster has no feeder");
        if let Some(feeder) = feeders.iter().find(|&&feeder| roster.roll(feeder).is_none()) {
            bail!("there is no feeder {feeder}: they go from 0 to {}", rolls.len() - 1);
        }
        if let Some(region) = regions.iter().find(|&&region| rolls.iter().all(|roll| roll.region != region)) {
            bail!("no feeder is in region {region}");
        }
        let feeders = chosen(&roster, regions, feeders);
        Ok(Self { roster, windows, feeders, allow_missing: false, caveats: Caveats::default(), now_ms })
    }

    /// Every export's range comes from here, however its times were written. Its end is waited for, so it must be near.
    pub fn prepare_export(&mut self, step: Step) -> Result<()> {
        if self.windows.end > Window::of_ms(self.now_ms + MOST_AHEAD_MS) {
            let doubt = format!(
                "--to is over {} minutes after the cluster's time ({})",
                MOST_AHEAD_MS / 60_000,
                moment::text(self.now_ms)
            );
            ensure!(
                self.allow_missing,
                "{doubt}. Give an earlier --to, or --allow-missing to end at that time"
            );
            self.caveats.warn(Caveat::EndsEarly, &format!("{doubt}, so the file ends at that time"));
            self.end_by_now();
        }
        self.align(step);
        Ok(())
    }

    /// Unlike exports, reports needn't adjoin, so they don't wait for a long window to end.
    pub fn prepare_report(&mut self, step: Step) -> Result<()> {
        let [from, to] = [self.windows.start, self.windows.end].map(|at| moment::text(at.start_ms()));
        self.align(step);
        let now = self.now_ms / WINDOW_MS;
        self.windows.end = self.windows.end.min(Window(now - now % step.windows()));
        ensure!(
            !self.windows.is_empty(),
            "no window of {} starts between {from} and {to} and has ended; give an earlier --from",
            step.name()
        );
        Ok(())
    }

    /// Makes the range that of the periods of `length` windows that end in it. So adjoining ranges share
    /// none and lack none, and one up to now needs no wait.
    pub fn keep_ended(&mut self, length: u64) -> Result<()> {
        let [start, end] = [self.windows.start, self.windows.end].map(|it| Window(it.0 - it.0 % length));
        ensure!(
            end <= Window::of_ms(self.now_ms + MOST_AHEAD_MS),
            "--to is after the cluster's time ({})",
            moment::text(self.now_ms)
        );
        self.windows = start..end;
        Ok(())
    }

    /// Leaves out the windows that had not begun.
    pub fn end_by_now(&mut self) {
        self.windows.end = self.windows.end.min(Window(self.now_ms.div_ceil(WINDOW_MS)));
    }

    /// Makes the range that of the windows of `step` that start in it. So adjoining ranges share none and lack none.
    pub fn align(&mut self, step: Step) {
        let next = |window: Window| Window(window.0.next_multiple_of(step.windows()));
        self.windows = next(self.windows.start)..next(self.windows.end);
    }

    /// Returns once the last window has ended and settled, with the feeders that were enrolled meanwhile.
    pub fn settle(&mut self, client: &Client, regions: &[RegionId], feeders: &[FeederId]) -> Result<()> {
        // The newest readings are still on their way, and the command log names a gap only once it has settled.
        let settled_ms = self.windows.end.plus(UNSETTLED_LOG_WINDOWS).start_ms();
        let wait = Duration::from_millis(settled_ms.saturating_sub(retry(|_| Ok(client.nodes()?))?.time));
        if !self.windows.is_empty() {
            if wait > QUIET_WAIT {
                eprintln!("Waiting {} s for the last window to end", wait.as_secs());
            }
            std::thread::sleep(wait);
        }
        let roster = retry(|_| Ok(client.roster_without_seats()?))?;
        // Another aggregator may have answered, which has yet to hear of the newest.
        if roster.feeders().len() > self.roster.feeders().len() {
            (self.feeders, self.roster) = (chosen(&roster, regions, feeders), roster);
        }
        if feeders.is_empty() && !self.windows.is_empty() {
            self.require_every_feeder(client, regions)
        } else {
            Ok(())
        }
    }

    /// No window says that a feeder is missing from the roster. No `regions` stand for all.
    fn require_every_feeder(&self, client: &Client, regions: &[RegionId]) -> Result<()> {
        let undone = retry(|_| Ok(client.placement_of(&self.windows)?))?.undone_regions;
        if let Some(region) = undone.into_iter().find(|it| regions.is_empty() || regions.contains(it)) {
            let doubt =
                format!("a restore has undone an enrolment, so a feeder of region {region} may be left out");
            ensure!(self.allow_missing, "{doubt}. Give another range, or --allow-missing to write the rest");
            self.caveats.warn(Caveat::Missing, &doubt);
        }
        Ok(())
    }

    /// The range has ended, so these are all the seats that it needs.
    pub fn with_seats(&self, client: &Client) -> Result<Self> {
        Ok(Self { roster: retry(|_| Ok(client.roster(self.feeder_ids())?))?, ..self.clone() })
    }

    pub fn region_of(&self, feeder: FeederId) -> RegionId {
        self.roster.feeders()[usize::from(feeder)].region
    }

    /// The regions of its feeders, sorted.
    pub fn regions(&self) -> Vec<RegionId> {
        let mut regions: Vec<_> = self.feeders.iter().map(|&feeder| self.region_of(feeder)).collect();
        regions.sort_unstable();
        regions.dedup();
        regions
    }

    /// Its feeders as the API takes them, where none stands for all. The answer may then have others too.
    pub fn feeder_ids(&self) -> &[FeederId] {
        if self.feeders.len() >= self.roster.feeders().len().min(MOST_IDS) { &[] } else { &self.feeders }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_region_of_very_many_feeders_is_asked_for_without_naming_them() {
        let named = |feeders| {
            let (roster, times) =
                (Roster::numbered(&vec![1; feeders], 2), "0".parse().unwrap().."now".parse().unwrap());
            Selection::new(roster, 1_800_000_000_000, times, &[1], &[]).unwrap().feeder_ids().len()
        };
        assert_eq!([2000, 30_000].map(named), [1000, 0]);
    }

    #[test]
    fn a_range_up_to_now_adjoins_the_one_before_it_and_the_same_range_an_hour_later() {
        let minutes = |now_ms, times| {
            let mut selection = Selection::new(Roster::numbered(&[1], 1), now_ms, times, &[], &[]).unwrap();
            selection.prepare_export(Step::Minute).unwrap();
            selection.windows.start.start_ms()..selection.windows.end.start_ms()
        };
        let (now_ms, hour) = (1_800_000_006_000, 3_600_000);
        let last_hour = minutes(now_ms, Moment::Ago(hour)..Moment::Ago(0));
        assert_eq!(last_hour.end - last_hour.start, hour);
        assert_eq!(minutes(now_ms, Moment::Ago(2 * hour)..Moment::Ago(hour)).end, last_hour.start);
        assert_eq!(minutes(now_ms + hour, Moment::Ago(hour)..Moment::Ago(0)).start, last_hour.end);
        assert_eq!(minutes(now_ms + hour, Moment::At(now_ms)..Moment::Ago(0)).start, last_hour.end);
    }

    #[test]
    fn a_report_without_a_whole_window_is_refused_with_the_range_that_was_given() {
        let prepare = |ago_ms, step| {
            let times = Moment::Ago(ago_ms)..Moment::Ago(0);
            let mut selection =
                Selection::new(Roster::numbered(&[1], 1), 1_800_000_020_000, times, &[], &[]).unwrap();
            selection.prepare_report(step).map_err(|error| error.to_string())
        };
        assert_eq!([prepare(5000, Step::Second), prepare(80_000, Step::Minute)], [Ok(()), Ok(())]);
        let [from, to] = [1_800_000_015_000, 1_800_000_020_000].map(moment::text);
        assert!(prepare(5000, Step::Minute).unwrap_err().contains(&format!("between {from} and {to}")));
    }

    #[test]
    fn an_end_that_is_ahead_is_kept_if_it_is_near_and_else_refused_unless_missing_time_is_allowed() {
        let now_ms = 1_800_000_000_000;
        let end = |ahead_ms, allow_missing| {
            let times = Moment::Ago(5000)..Moment::At(now_ms + ahead_ms);
            let selection = Selection::new(Roster::numbered(&[1], 1), now_ms, times, &[], &[]).unwrap();
            let mut selection = Selection { allow_missing, ..selection };
            selection.prepare_export(Step::Window).ok().map(|()| selection.windows.end.start_ms() - now_ms)
        };
        assert_eq!([end(10_000, false), end(10_000, true)], [Some(10_000); 2]);
        assert_eq!([end(3_600_000, false), end(3_600_000, true)], [None, Some(0)]);
    }

    #[test]
    fn adjoining_ranges_share_no_minute_and_lack_none_even_if_each_is_asked_for_as_it_ends() {
        let minutes = |from: u64, to: u64| {
            let [from, to] = [from, to].map(|second| 1_800_000_000_000 + second * 1000);
            let times = from.to_string().parse().unwrap()..to.to_string().parse().unwrap();
            let mut selection = Selection::new(Roster::numbered(&[1], 1), to, times, &[], &[]).unwrap();
            selection.align(Step::Minute);
            selection.windows
        };
        let (first, second) = (minutes(0, 80), minutes(80, 180));
        assert_eq!((first.end, first.start..second.end), (second.start, minutes(0, 180)));
    }
}
