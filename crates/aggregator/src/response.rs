//! How a region answers its commands: whether its devices follow, and which feeders are limited or islanded.

use std::collections::BTreeMap;

use nordlicht_core::Totals;
use nordlicht_core::frequency::{AGREE_MHZ, Spread};
use nordlicht_core::settings::Dispatch;
use nordlicht_wire::{FeederId, RegionId, Window};

use crate::chunk::{Logged, Row};
use crate::reply::{Dispatched, FeederFrequency, FeederOrder, activation};
use crate::view::View;

/// A state must last this many windows, or a second, to be shown. A step or an arming reaches devices unevenly.
const LASTING: u64 = 5;

impl View {
    /// Whether under half of the devices heard have followed, in each of the last windows, though none was told not to.
    pub(crate) fn is_not_following(&self, region: RegionId) -> bool {
        let feeders = self.feeders_of(region);
        let falls_short = |row: &Row| {
            let cells = feeders.iter().map(|&feeder| row.cell(feeder.into())).filter(Totals::has_breakdown);
            let (following, heard) = cells.fold((0, 0), |(following, heard), cell| {
                (following + u64::from(cell.breakdown.mode_eighths[0]), heard + 8 * u64::from(cell.devices))
            });
            following * 2 < heard
        };
        let since =
            (self.current.minus(LASTING).0..=self.time.window().0).filter_map(|at| self.held(Window(at)));
        let was_disarmed =
            since.flat_map(|row| &row.commands).any(|it| it.region == region && it.classes == 0);
        !was_disarmed && self.last_rows().all(|row| row.is_some_and(falls_short))
    }

    /// The feeders whose median has been far from their region's in each of the last windows.
    pub(crate) fn disagreeing_feeders(&self, region: RegionId) -> Vec<FeederFrequency> {
        let feeders = self.feeders_of(region);
        let spread = |row: &Row, feeder: FeederId| row.cell(feeder.into()).breakdown.spread;
        let mut apart = feeders.clone();
        for row in self.last_rows() {
            let median_of = |row| Spread::merged(feeders.iter().map(|&it| spread(row, it))).median_mhz();
            let Some((row, median)) = row.and_then(|row| Some((row, median_of(row)?))) else {
                return Vec::new();
            };
            apart.retain(|&it| {
                spread(row, it).median_mhz().is_some_and(|own| own.abs_diff(median) > AGREE_MHZ)
            });
        }
        let named = |feeder| {
            let mhz = spread(self.held(self.current)?, feeder).median_mhz()?;
            Some(FeederFrequency { feeder, median_hz: f64::from(mhz) / 1000.0 })
        };
        apart.into_iter().filter_map(named).collect()
    }

    /// Many limits take several commands, which are signed at one time.
    pub(crate) fn limited_feeders(&self, newest: &Logged) -> Vec<FeederOrder> {
        let logged = self.held(Window::of_ms(newest.time_ms)).into_iter().flat_map(|row| &row.commands);
        let together = logged.filter(|it| (it.region, it.time_ms) == (newest.region, newest.time_ms));
        let told: BTreeMap<_, _> = together.flat_map(|command| command.limits.iter().copied()).collect();
        told.into_iter().map(|(feeder, told)| FeederOrder { feeder, activation: activation(told) }).collect()
    }

    pub(crate) fn dispatch(&self, region: RegionId) -> Option<Dispatched> {
        let dispatch = self.map.settings.regions.get(usize::from(region))?.dispatch?;
        let Dispatch { power_w, from, until, ramp_s, .. } = dispatch;
        dispatch.asked_w(self.time).map(|_| Dispatched {
            power_w,
            from: from.ms(),
            until: until.ms(),
            ramp_s,
        })
    }

    fn last_rows(&self) -> impl Iterator<Item = Option<&Row>> {
        (0..LASTING).map(|back| self.held(self.current.minus(back)).map(|row| &**row))
    }

    fn feeders_of(&self, region: RegionId) -> Vec<FeederId> {
        let rolls = (0..=FeederId::MAX).zip(self.census.roster.feeders());
        rolls.filter(|(_, roll)| roll.region == region).map(|(feeder, _)| feeder).collect()
    }
}
