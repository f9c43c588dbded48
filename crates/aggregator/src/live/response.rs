//! How a region answers its commands: whether its devices follow and meet a dispatch, and which feeders are limited or islanded.

use std::collections::BTreeMap;

use nordlicht_api::reply::{FeederFrequency, FeederOrder, UNSETTLED_LOG_WINDOWS, activation};
use nordlicht_core::frequency::AGREE_MHZ;
use nordlicht_core::{Totals, lock};
use nordlicht_wire::Window;

use crate::cluster::reports::FRESH;
use crate::live::region_view::{RegionView, Response, is_partial};
use crate::window::chunk::{Logged, Row};

/// A state must last this many windows, or a second, to be shown. A step or an arming reaches devices unevenly.
const LASTING: u64 = 5;
/// A dispatch is met within this share,
pub const TOLERANCE: f64 = 0.05;
/// in at least half of the last so many windows. So a step has 2.5 s to settle, and ringing doesn't pass by its mean.
const JUDGED: u64 = 25;
/// The share of its devices that a window can lack without being partial.
const MOST_UNMARKED: f64 = 0.1;
/// Errors of the baselines look like delivery of up to this share of the reserve, up and down together.
const BLUR: f64 = 0.01;

impl RegionView {
    pub fn response(&self, window: Window) -> Response {
        lock(&self.cache.responses).entry(window).or_insert_with(|| self.find_response(window)).clone()
    }

    fn find_response(&self, window: Window) -> Response {
        let command = self.newest.as_ref().filter(|(age, _)| *age < FRESH).map(|(_, command)| command);
        let is_partial = |&(place, enrolled): &(usize, u64)| {
            let devices = self.held(window).map_or(0, |row| row.cell(place).devices);
            enrolled > 0 && is_partial(devices.into(), enrolled)
        };
        let sold_w: i64 = self.standing.products.iter().map(|it| it.committed_w).sum();
        let reserve = self.standing.capacity().reserve;
        let blur_w = BLUR * (reserve.up_w + reserve.down_w) as f64;
        Response {
            epoch: self.newest.as_ref().map_or(0, |(_, command)| command.fence.epoch.0),
            command: command.map(Logged::to_reply),
            commands_stale: command.is_none() && !self.has_whole_log_lately(),
            not_following: self.is_not_following(),
            disagreeing_feeders: self.disagreeing_feeders(),
            limited_feeders: command.map(|command| self.limited_feeders(command)).unwrap_or_default(),
            standing: command.map(|_| (*self.standing).clone()).unwrap_or_default(),
            dispatch_missed: command.is_some_and(|command| self.misses(command.dispatch_w as f64)),
            products_missed: command.is_some_and(|it| sold_w > 0 || it.dispatch_w != 0)
                && self.strays((sold_w as f64).max(blur_w / TOLERANCE)),
            partial_feeders: self.enrolled.all_at(window).enumerate().filter(is_partial).count(),
        }
    }

    /// Of the time in which a command would count as the newest, as far as that has settled.
    fn has_whole_log_lately(&self) -> bool {
        let mut ago = UNSETTLED_LOG_WINDOWS..=Window::of_ms(FRESH.as_millis() as u64).0;
        ago.all(|ago| self.is_logged(self.time.window().minus(ago)))
    }

    /// Whether under half of the devices heard have followed, in each of the last windows, though none was told not to.
    fn is_not_following(&self) -> bool {
        let falls_short = |row: &Row| {
            let cells = row.cells.iter().filter(|cell| cell.has_breakdown());
            let (following, heard) = cells.fold((0, 0), |(following, heard), cell| {
                (following + u64::from(cell.breakdown.mode_eighths[0]), heard + 8 * u64::from(cell.devices))
            });
            following * 2 < heard
        };
        let since =
            (self.current.minus(LASTING).0..=self.time.window().0).filter_map(|at| self.held(Window(at)));
        let was_disarmed = since.flat_map(|row| &row.commands).any(|it| it.classes == 0);
        !was_disarmed && self.last_rows().all(|row| row.is_some_and(falls_short))
    }

    /// Whether the controller knows that the devices can't give this dispatch, or their readings show that they don't.
    fn misses(&self, dispatch_w: f64) -> bool {
        dispatch_w != 0.0
            && (self.standing.shortfall_w as f64 > TOLERANCE * dispatch_w.abs() || self.strays(dispatch_w))
    }

    /// Whether what is delivered has mostly been beyond the tolerance of these watts, or of what was asked if that is more.
    fn strays(&self, ordered_w: f64) -> bool {
        let dispatch_w = self.newest.as_ref().map_or(0.0, |(_, command)| command.dispatch_w as f64);
        let slowly_metered = self.standing.abstaining.towards(dispatch_w)
            / self.standing.capacity().reserve.towards(dispatch_w).max(1.0);
        let enrolled: u64 = self.enrolled.all_at(self.current).sum();
        let is_off = |row: &Row| {
            let balance = row.balance?;
            let all = balance.mean(balance.total())?;
            // What devices deliver between two reports is not known, and is no miss.
            let heard: u64 = row.cells.iter().map(|cell| 8 * u64::from(cell.devices)).sum();
            let unknown = heard.saturating_sub(balance.eighths) as f64 / heard.max(1) as f64;
            let allowed_w = (TOLERANCE + unknown) * ordered_w.abs().max(all.asked_w?.abs());
            // Slow meters' part of a dispatch is asked in every window, and shows in few. Much may lack only if that is marked.
            let most = if is_partial(balance.eighths, 8 * enrolled) { 1.0 } else { MOST_UNMARKED };
            let (short_w, unseen_w) = (all.asked_w? - all.delivered_w, slowly_metered.min(most) * dispatch_w);
            Some((short_w - short_w.clamp(unseen_w.min(0.0), unseen_w.max(0.0))).abs() > allowed_w)
        };
        let rows = (0..JUDGED).filter_map(|back| self.held(self.current.minus(back)));
        let off = rows.filter(|row| is_off(row) == Some(true)).count() as u64;
        2 * off > JUDGED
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
