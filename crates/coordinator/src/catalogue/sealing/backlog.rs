//! What the gateways' logs have of the time that is cut, beyond the listed files, and what follows from that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_core::catalogue::{Catalogue, Change};
use nordlicht_core::ranges::{merged, without};
use nordlicht_wire::{FeederId, Window};

use super::Surveys;
use super::attempt::Attempt;

/// By gateway, boot and first window of a period: the feeders of which all that its log has is in listed files.
///
/// Only the leader knows it. The next has each gateway compare its log with the files, unless it has trimmed by then.
pub type Taken = BTreeMap<(u16, u64, Window), BTreeSet<FeederId>>;

/// For each feeder, the gateways whose logs may have more of a period than the listed files, in rising order.
pub type Logged = BTreeMap<FeederId, Vec<u16>>;

pub struct Backlog<'a> {
    catalogue: &'a Catalogue,
    surveys: &'a Surveys<'a>,
    pub periods: BTreeMap<(Window, Window), Logged>,
}

impl<'a> Backlog<'a> {
    pub fn new(catalogue: &'a Catalogue, surveys: &'a Surveys, taken: &Taken) -> Self {
        let mut periods = BTreeMap::<_, Logged>::new();
        for (&gateway, survey) in surveys {
            let boot = catalogue.disks[&gateway].stamp.boot;
            for (windows, feeders) in &survey.logged {
                let mut from = windows.start.max(catalogue.trimmable(gateway)).max(catalogue.kept_from);
                while from < windows.end.min(catalogue.cut_until) {
                    let Range { start, end } = catalogue.period_of(from);
                    let taken = taken.get(&(gateway, boot, start));
                    for feeder in feeders.iter().filter(|it| taken.is_none_or(|taken| !taken.contains(it))) {
                        let gateways = periods.entry((start, end)).or_default().entry(*feeder).or_default();
                        gateways.extend((gateways.last() != Some(&gateway)).then_some(gateway));
                    }
                    from = end;
                }
            }
        }
        Self { catalogue, surveys, periods }
    }

    /// The start of the period that has the window, unless that is not cut yet.
    fn floor(&self, window: Window) -> Window {
        self.catalogue.period_of(window).start.min(self.catalogue.cut_until)
    }

    /// Ends the parts of tenures before `until` of which no log has a reading. A holder that has trimmed its log under
    /// other coordinators says so only if the catalogue `knows_every_file`.
    pub fn end_idle_tenures<'b>(
        &self,
        until: Window,
        knows_every_file: bool,
        attempts: impl Iterator<Item = &'b Attempt>,
    ) -> impl Iterator<Item = Change> {
        let mut busy = BTreeMap::<FeederId, Vec<(Window, Window)>>::new();
        for (period, logged) in &self.periods {
            logged.keys().for_each(|feeder| busy.entry(*feeder).or_default().push(*period));
        }
        for Attempt { id, feeders, .. } in attempts {
            feeders.iter().for_each(|feeder| busy.entry(*feeder).or_default().push((id.from, id.until)));
        }
        let mut idle = BTreeMap::<_, Vec<FeederId>>::new();
        for (feeder, tenures) in (0..=FeederId::MAX).zip(self.catalogue.tenures.iter()) {
            for tenure in tenures.iter().filter(|it| it.windows.start < until) {
                let busy = merged(busy.get(&feeder).into_iter().flatten().copied());
                for (start, end) in without(&[(tenure.windows.start, tenure.windows.end.min(until))], &busy) {
                    let vouches = |holder: &u16| {
                        self.surveys.get(holder).is_some_and(|it| end <= it.until)
                            && (knows_every_file || self.catalogue.trimmable(*holder) <= start)
                    };
                    let sources = Vec::from_iter(tenure.holders.iter().copied().filter(vouches));
                    idle.entry((start, end, sources)).or_default().push(feeder);
                }
            }
        }
        idle.into_iter().filter(|(key, _)| !key.2.is_empty()).map(|((start, end, sources), feeders)| {
            Change::Filed { windows: start..end, feeders: feeders.into(), file: None, sources }
        })
    }

    /// Lets each gateway trim up to the first period in which it has readings to seal, an attempt or a tenure.
    pub fn trims<'b>(&self, attempts: impl Iterator<Item = &'b Attempt>) -> impl Iterator<Item = Change> {
        let mut ends = BTreeMap::from_iter(self.surveys.iter().map(|(gateway, it)| (*gateway, it.until)));
        let mut hold = |gateways: &[u16], from: Window| {
            gateways.iter().for_each(|it| _ = ends.entry(*it).and_modify(|end| *end = from.min(*end)));
        };
        for ((from, _), logged) in &self.periods {
            logged.values().for_each(|gateways| hold(gateways, *from));
        }
        attempts.for_each(|attempt| hold(&attempt.sealers, attempt.id.from));
        self.catalogue.tenures.iter().flatten().for_each(|it| hold(&it.holders, it.windows.start));
        ends.into_iter().filter_map(|(gateway, end)| {
            let until = self.floor(end);
            (until > self.catalogue.trimmable(gateway)).then_some(Change::Trimmable { gateway, until })
        })
    }

    /// The first period with readings that will get a feeder's first file, and that no tenure keeps open until then.
    pub fn first_unclaimed(&self, ailing: &BTreeSet<u16>) -> Option<Window> {
        let is_unclaimed = |windows: &Range<Window>, feeder: FeederId, gateways: &[u16]| {
            self.catalogue.holders(feeder, windows).next().is_none()
                && !self.catalogue.is_closed(&[feeder], windows)
                && gateways.iter().any(|it| !ailing.contains(it))
        };
        let mut periods = self.periods.iter().map(|(&(start, end), logged)| (start..end, logged));
        let found = periods.find(|(windows, all)| all.iter().any(|it| is_unclaimed(windows, *it.0, it.1)));
        found.map(|(windows, _)| windows.start)
    }
}
