//! How a region answers its commands: whether its devices follow and meet a dispatch, and which feeders are limited or islanded.

use std::collections::BTreeMap;

use nordlicht_api::reply::{FeederFrequency, FeederOrder, UNSETTLED_LOG_WINDOWS, activation};
use nordlicht_core::frequency::AGREE_MHZ;
use nordlicht_core::{ClusterTime, Totals, lock};
use nordlicht_wire::Window;

use crate::cluster::reports::FRESH;
use crate::live::delivery::Verdict;
use crate::live::region_view::{RegionView, Response, is_partial};
use crate::window::chunk::{Logged, Row};

/// A state must last this many windows, or a second, to be shown. A step or an arming reaches devices unevenly.
const LASTING: u64 = 5;

impl RegionView {
    pub fn response(&self, window: Window) -> Response {
        lock(&self.cache.responses).entry(window).or_insert_with(|| self.find_response(window)).clone()
    }

    fn find_response(&self, window: Window) -> Response {
        let command = self.newest.as_ref().filter(|(age, _)| *age < FRESH).map(|(_, command)| command);
        let is_partial = |&(place, enrolled): &(usize, u64)| {
            let covered = self.held(window).map_or(0, |row| row.cell(place).covered_eighths());
            enrolled > 0 && is_partial(covered, 8 * enrolled)
        };
        let commands_stale = command.is_none() && !self.has_empty_log_lately();
        let verdicts = match command.map(|it| it.dispatch_w as f64) {
            Some(dispatch_w) => [self.dispatch_verdict(dispatch_w), self.products_verdict(dispatch_w)],
            None if commands_stale => [Verdict::Unconfirmed; 2],
            None => [Verdict::Missed; 2],
        };
        Response {
            epoch: self.newest.as_ref().map_or(0, |(_, command)| command.fence.epoch.0),
            command: command.map(Logged::to_reply),
            commands_stale,
            not_following: self.is_not_following(),
            disagreeing_feeders: self.disagreeing_feeders(),
            limited_feeders: command.map(|command| self.limited_feeders(command)).unwrap_or_default(),
            standing: command.map(|_| (*self.standing).clone()).unwrap_or_default(),
            dispatch_missed: verdicts[0] == Verdict::Missed,
            products_missed: verdicts[1] == Verdict::Missed,
            confirmed: verdicts.map(|it| it == Verdict::Met),
            marked_loads: Some(self.marked_loads(commands_stale)),
            loads_left_alone: Some(self.loads_left_alone()),
            partial_feeders: self.enrolled.all_at(window).enumerate().filter(is_partial).count(),
        }
    }

    /// Whether the log shows that none was signed while a command would count as the newest, as far as that has settled.
    fn has_empty_log_lately(&self) -> bool {
        let is_later = |it: &Logged| self.newest.as_ref().is_none_or(|(_, newest)| it.fence > newest.fence);
        let has_no_later = |window| self.held(window).is_none_or(|row| !row.commands.iter().any(is_later));
        let mut ago = UNSETTLED_LOG_WINDOWS..=Window::of_ms(FRESH.as_millis() as u64).0;
        ago.all(|ago| {
            let window = self.time.window().minus(ago);
            self.is_logged(window) && has_no_later(window)
        })
    }

    /// Whether most of the headroom that is heard has followed no command for a second, though none was told not to.
    /// It goes by watts, so devices that only report count for nothing, and slow meters count in full.
    fn is_not_following(&self) -> bool {
        let has_lasted = |since: ClusterTime| since.window().plus(LASTING) <= self.time.window();
        let since =
            (self.current.minus(LASTING).0..=self.time.window().0).filter_map(|at| self.held(Window(at)));
        let was_disarmed = since.flat_map(|row| &row.commands).any(|it| it.classes == 0);
        !was_disarmed && self.loads.idle_since.is_some_and(has_lasted)
    }

    /// The feeders whose median has been far from their region's in each of the last windows.
    fn disagreeing_feeders(&self) -> Vec<FeederFrequency> {
        let spread = |row: &Row, place: usize| row.cell(place).breakdown.spread;
        let mut apart = Vec::from_iter(0..self.feeders.len());
        for row in self.last_rows() {
            if apart.is_empty() {
                break;
            }
            let median_of = |row: &Row| Totals::median_mhz(row.cells.iter());
            let Some((row, median)) = row.and_then(|row| Some((row, median_of(row)?))) else {
                return Vec::new();
            };
            apart.retain(|&it| {
                spread(row, it).median_mhz().is_some_and(|own| own.abs_diff(median) > AGREE_MHZ)
            });
        }
        let named = |place| {
            let mhz = spread(self.held(self.current)?, place).median_mhz()?;
            Some(FeederFrequency { feeder: self.feeders[place], median_hz: f64::from(mhz) / 1000.0 })
        };
        apart.into_iter().filter_map(named).collect()
    }

    /// Many limits take several commands, which are signed at one time.
    fn limited_feeders(&self, newest: &Logged) -> Vec<FeederOrder> {
        let logged = self.held(Window::of_ms(newest.time_ms)).into_iter().flat_map(|row| &row.commands);
        let together = logged.filter(|it| it.time_ms == newest.time_ms);
        let told: BTreeMap<_, _> = together.flat_map(|command| command.limits.iter().copied()).collect();
        told.into_iter().map(|(feeder, told)| FeederOrder { feeder, activation: activation(told) }).collect()
    }

    fn last_rows(&self) -> impl Iterator<Item = Option<&Row>> {
        (0..LASTING).map(|back| self.held(self.current.minus(back)).map(|row| &**row))
    }
}
