//! What to export: whole windows of some feeders, checked against the cluster.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use nordlicht_api::client::Client;
use nordlicht_api::moment::{self, Moment};
use nordlicht_api::reply::UNSETTLED_LOG_WINDOWS;
use nordlicht_core::Roster;
use nordlicht_wire::{FeederId, RegionId, WINDOW_MS, Window};

#[derive(Clone)]
pub struct Selection {
    /// Without seats, unless it comes from [`Self::with_seats`].
    pub roster: Roster,
    pub windows: Range<Window>,
    /// Sorted, and never empty.
    pub feeders: Vec<FeederId>,
}

impl Selection {
    /// [`Self::new`] for a running cluster. It returns once the last window has settled.
    pub fn settled(
        client: &Client,
        times: Range<Moment>,
        regions: &[RegionId],
        feeders: &[FeederId],
    ) -> Result<Self> {
        let now_ms = client.nodes()?.time;
        let selection = Self::new(client.roster_without_seats()?, now_ms, times, regions, feeders)?;
        // The newest readings are still on their way, and the command log names a gap only once it has settled.
        let settled_ms = selection.windows.end.plus(UNSETTLED_LOG_WINDOWS).start_ms();
        std::thread::sleep(Duration::from_millis(settled_ms.saturating_sub(now_ms)));
        Ok(selection)
    }

    /// The windows that start in `times` and have ended, of `feeders`, of `regions`, or else of all.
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
        let windows =
            Window(from.div_ceil(WINDOW_MS))..Window(to.div_ceil(WINDOW_MS)).min(Window::of_ms(now_ms));

        let rolls = roster.feeders();
        ensure!(!rolls.is_empty(), "the cluster has no feeder");
        if let Some(feeder) = feeders.iter().find(|&&feeder| roster.roll(feeder).is_none()) {
            bail!("there is no feeder {feeder}: they go from 0 to {}", rolls.len() - 1);
        }
        if let Some(region) = regions.iter().find(|&&region| rolls.iter().all(|roll| roll.region != region)) {
            bail!("no feeder is in region {region}");
        }
        let all = regions.is_empty() && feeders.is_empty();
        let feeders = (0..=FeederId::MAX)
            .zip(rolls)
            .filter(|(feeder, roll)| all || feeders.contains(feeder) || regions.contains(&roll.region))
            .map(|(feeder, _)| feeder)
            .collect();
        Ok(Self { roster, windows, feeders })
    }

    /// The range has ended, so these are all the seats that it needs.
    pub fn with_seats(&self, client: &Client) -> Result<Self> {
        Ok(Self { roster: client.roster(self.feeder_ids())?, ..self.clone() })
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

    /// Its feeders as the API takes them, where none stands for all.
    pub fn feeder_ids(&self) -> &[FeederId] {
        if self.feeders.len() == self.roster.feeders().len() { &[] } else { &self.feeders }
    }
}
