//! Truthful: compares every aggregate that the API returned with the stored readings.

use nordlicht_record::servers::Published;
use nordlicht_record::{Micros, Record, SECOND, Tally};
use nordlicht_wire::{FeederId, RegionId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::findings::{Findings, Kind};
use crate::health::Health;
use crate::percentile::Times;
use crate::spans::Spans;
use crate::staleness;
use crate::windows::{WINDOW, Windows};

/// A window is due this long after its end, so a fault until then can keep it from being published.
const DUE: Micros = SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Scope {
    Region(RegionId),
    Feeder(FeederId),
}

impl Scope {
    fn of(row: &Published) -> Self {
        row.feeder.map_or(Self::Region(row.region), Self::Feeder)
    }

    fn name(self, window: u64) -> String {
        match self {
            Self::Region(region) => format!("region {region}, window {window}"),
            Self::Feeder(feeder) => crate::findings::place(feeder, window),
        }
    }
}

/// The starts of the windows that may stay stale.
type Doubts = FxHashMap<Scope, Spans>;

/// The most that an aggregate can rightly count, and the least that it must in the end.
#[derive(Clone, Copy, Default)]
struct Truth {
    stored: Tally,
    /// `None` where retention has deleted the readings, or some could not be read back.
    devices: Option<u64>,
    /// See [`nordlicht_record::Stored::uncovered`].
    uncovered: u64,
    sampled: i64,
    acked: i64,
}

/// A window's share of the enrolled devices, over the whole fleet.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Coverage {
    pub at: Micros,
    pub first_published: f64,
    pub stored: f64,
}

pub struct Aggregates<'a> {
    record: &'a Record,
    windows: &'a Windows,
    truths: FxHashMap<(Scope, u64), Truth>,
    enrolled: FxHashMap<Scope, u64>,
}

impl<'a> Aggregates<'a> {
    pub fn of(record: &'a Record, windows: &'a Windows) -> Self {
        let scopes = |feeder: FeederId| {
            let region =
                record.run.feeders.get(usize::from(feeder)).map(|feeder| Scope::Region(feeder.region));
            region.into_iter().chain([Scope::Feeder(feeder)])
        };
        let mut enrolled: FxHashMap<_, _> =
            (0..record.run.regions).map(|id| (Scope::Region(id), 0)).collect();
        for (id, feeder) in (0..=FeederId::MAX).zip(&record.run.feeders) {
            scopes(id).for_each(|scope| *enrolled.entry(scope).or_default() += u64::from(feeder.devices));
        }
        let unread = unread_windows(record, windows);
        let retained = |window| window >= record.run.retained_from_window && !unread.contains(&window);
        let mut truths: FxHashMap<_, Truth> = FxHashMap::default();
        for (&(feeder, window), account) in &windows.accounts {
            for scope in scopes(feeder) {
                let truth = truths.entry((scope, window)).or_default();
                truth.sampled += account.sampled.readings;
                truth.acked += account.acked.readings;
                if !retained(window) {
                    truth.stored += account.sampled;
                }
            }
        }
        for row in record.stored.iter().filter(|row| retained(row.window)) {
            for scope in scopes(row.feeder) {
                let truth = truths.entry((scope, row.window)).or_default();
                truth.stored += row.tally();
                *truth.devices.get_or_insert(0) += row.devices;
                truth.uncovered += row.uncovered;
            }
        }
        Self { record, windows, truths, enrolled }
    }

    fn truth(&self, scope: Scope, window: u64) -> Truth {
        self.truths.get(&(scope, window)).copied().unwrap_or_default()
    }

    /// In a void drill the machine may have stalled any server, which is a cause for marks.
    pub fn check(&self, health: &Health, is_void: bool, findings: &mut Findings) {
        let mut last = FxHashMap::default();
        let has_fast_meters = self.record.run.faults.iter().any(|fault| fault.action == "rate");
        for row in &self.record.published {
            let (scope, truth) = (Scope::of(row), self.truth(Scope::of(row), row.window));
            let enrolled = self.enrolled.get(&scope).copied().unwrap_or(0);
            let faults = [
                (Kind::WrongTotals, wrong_totals(row, &truth)),
                (Kind::WrongCoverage, wrong_coverage(row, &truth, enrolled, has_fast_meters)),
                (Kind::DoubleCounted, (row.readings > truth.sampled).then(|| counts(row, &truth))),
            ];
            for (kind, fault) in faults.into_iter().filter_map(|(kind, fault)| Some((kind, fault?))) {
                findings.add(kind, 1, row.at_us, || format!("{}: {fault}", source(row)));
            }
            if row.afterwards {
                last.insert((scope, row.window, row.aggregator), row);
            }
        }
        let doubts = self.by_scope(staleness::doubts(self.record, health));
        self.check_afterwards(last.into_values().collect(), health, &doubts, findings);
        self.check_live(health, findings);
        if !is_void {
            let by_gateways = self.by_scope(staleness::excused_by_gateways(self.record, health));
            self.check_stale(&staleness::excused(health), &by_gateways, &doubts, findings);
        }
        self.check_final(findings);
    }

    fn by_scope(&self, by_feeder: FxHashMap<FeederId, Spans>) -> Doubts {
        let mut doubts = Doubts::default();
        for (feeder, spans) in by_feeder {
            let region = self.record.run.feeders[usize::from(feeder)].region;
            for scope in [Scope::Feeder(feeder), Scope::Region(region)] {
                let known = doubts.entry(scope).or_default();
                *known = known.or(&spans);
            }
        }
        doubts
    }

    fn is_doubted(&self, doubts: &Doubts, scope: Scope, window: u64) -> bool {
        doubts.get(&scope).is_some_and(|it| it.contains(self.windows.moment(window)))
    }

    fn check_stale(&self, excused: &Spans, by_gateways: &Doubts, doubts: &Doubts, findings: &mut Findings) {
        for row in self.record.published.iter().filter(|row| row.stale && !row.afterwards) {
            // A window that has every device can lack nothing.
            let is_doubted =
                row.devices < row.enrolled && self.is_doubted(doubts, Scope::of(row), row.window);
            let mut excuses = by_gateways.get(&Scope::of(row)).into_iter().chain([excused]);
            let needless = !excuses.any(|it| it.contains(row.at_us)) && !is_doubted;
            findings.add(Kind::NeedlesslyStale, needless.into(), row.at_us, || {
                format!("{} is stale, over 3 s after any fault that could touch it", source(row))
            });
        }
    }

    /// A final window has every acked reading. It is the same wherever it is final, and stays final.
    fn check_final(&self, findings: &mut Findings) {
        let mut rows = Vec::from_iter(&self.record.published);
        rows.sort_by_key(|row| row.at_us);
        let mut finals: FxHashMap<_, &Published> = FxHashMap::default();
        for row in rows {
            let key = (Scope::of(row), row.window);
            let fault = match finals.get(&key) {
                Some(first) if row.is_final || (row.aggregator == first.aggregator && !row.stale) => {
                    (content(row) != content(first))
                        .then(|| format!("{:?} follows the final {:?}", content(row), content(first)))
                }
                None if row.is_final => {
                    finals.insert(key, row);
                    let truth = self.truth(key.0, key.1);
                    (row.readings < truth.acked && !row.stale)
                        .then(|| format!("final, and {}", counts(row, &truth)))
                }
                _ => None,
            };
            if let Some(fault) = fault {
                findings.add(Kind::WrongTotals, 1, row.at_us, || format!("{}: {fault}", source(row)));
            }
        }
    }

    /// Afterwards every window must be there. If the cluster can settle, it has every acked reading and says so.
    fn check_afterwards(
        &self,
        rows: Vec<&Published>,
        health: &Health,
        doubts: &Doubts,
        findings: &mut Findings,
    ) {
        let can_settle = health.can_settle(crate::throughput::ended(self.record));
        let may_be_stale = !can_settle || health.stays_out_of_touch();
        // Whether some answer was not stale.
        let mut answers: FxHashMap<_, bool> = FxHashMap::default();
        for row in rows {
            let truth = self.truth(Scope::of(row), row.window);
            let incomplete = can_settle && row.readings < truth.acked;
            // One that admits to being out of touch is no lie, but neither does it publish the window.
            if !(incomplete && row.stale) {
                *answers.entry((Scope::of(row), row.window)).or_default() |= may_be_stale || !row.stale;
                findings.add(Kind::WrongTotals, incomplete.into(), self.windows.start(row.window), || {
                    format!("{}, after the run: {}", source(row), counts(row, &truth))
                });
            }
        }
        let required = self.windows.judged.iter().filter(|it| **it >= self.record.run.retained_from_window);
        for &window in required {
            for &scope in self.enrolled.keys() {
                let best = self.windows.names(window).filter_map(|name| answers.get(&(scope, name))).max();
                let (kind, fault) = match best {
                    Some(true) => continue,
                    Some(false) if self.is_doubted(doubts, scope, window) => continue,
                    Some(false) => (Kind::LeftStale, "it was still stale after the run"),
                    None if self.windows.is_cut_short(window) && !self.region_saved(scope, window) => {
                        continue;
                    }
                    None => (Kind::Unpublished, "no aggregator had it, or all of it, after the run"),
                };
                findings
                    .add(kind, 1, self.windows.start(window), || format!("{}: {fault}", scope.name(window)));
            }
        }
    }

    /// Whether the scope's region has any reading of that window, stored or acked.
    fn region_saved(&self, scope: Scope, window: u64) -> bool {
        let region = match scope {
            Scope::Region(region) => region,
            Scope::Feeder(feeder) => self.record.run.feeders[usize::from(feeder)].region,
        };
        let truth = self.truths.get(&(Scope::Region(region), window));
        truth.is_some_and(|it| it.acked > 0 || it.stored != Tally::default())
    }

    fn check_live(&self, health: &Health, findings: &mut Findings) {
        let live = self.first_live(|_| true);
        for window in self.windows.judged.iter().copied() {
            let start = self.windows.start(window);
            if health.short.touches(start, start + WINDOW + DUE) {
                continue;
            }
            let was_live = |region| self.windows.names(window).any(|name| live.contains_key(&(region, name)));
            for region in (0..self.record.run.regions).filter(|region| !was_live(*region)) {
                findings.add(Kind::Unpublished, 1, start, || {
                    format!(
                        "{}: no aggregator published it during the run",
                        Scope::Region(region).name(window)
                    )
                });
            }
        }
    }

    /// The first row, among those wanted, of each region and window while the drill ran.
    fn first_live(&self, wanted: impl Fn(&Published) -> bool) -> FxHashMap<(RegionId, u64), &Published> {
        self.first(|row| !row.afterwards && wanted(row))
    }

    fn first(&self, wanted: impl Fn(&Published) -> bool) -> FxHashMap<(RegionId, u64), &Published> {
        let mut first = FxHashMap::default();
        for row in self.record.published.iter().filter(|row| row.feeder.is_none() && wanted(row)) {
            let known = first.entry((row.region, row.window)).or_insert(row);
            if row.at_us < known.at_us {
                *known = row;
            }
        }
        first
    }

    /// From each region window's end to its first publication at 90% or more, for those that got there.
    pub fn ages(&self) -> Times {
        let first = self.first(|row| !is_partial(row.devices, row.enrolled));
        let judged = self.windows.judged.iter().copied();
        let cells =
            judged.flat_map(|window| (0..self.record.run.regions).map(move |region| (region, window)));
        let age = |(region, window)| {
            let scope = Scope::Region(region);
            let stored = self.truth(scope, window).devices.unwrap_or(0);
            match first.get(&(region, window)) {
                Some(row) => Some((row.at_us - self.windows.start(window) - WINDOW).max(0)),
                None => (!is_partial(stored, self.enrolled[&scope])).then_some(Micros::MAX),
            }
        };
        cells.filter_map(age).map(|age| (age, 1)).collect()
    }

    pub fn coverage(&self) -> Vec<Coverage> {
        let first = self.first_live(|_| true);
        let regions = || 0..self.record.run.regions;
        let enrolled = regions().map(|region| self.enrolled[&Scope::Region(region)]).sum::<u64>() as f64;
        let of_window = |window| {
            let published =
                regions().filter_map(|region| first.get(&(region, window))).map(|row| row.devices);
            let stored = regions().filter_map(|region| self.truth(Scope::Region(region), window).devices);
            Coverage {
                at: self.windows.start(window),
                first_published: published.sum::<u64>() as f64 / enrolled,
                stored: stored.sum::<u64>() as f64 / enrolled,
            }
        };
        self.windows.judged.iter().copied().map(of_window).collect()
    }
}

/// The windows of which acked readings may lie on gateways that could not be read back.
fn unread_windows(record: &Record, windows: &Windows) -> FxHashSet<u64> {
    if record.run.unread.len() < 2 {
        return FxHashSet::default();
    }
    let stored: FxHashMap<_, _> =
        record.stored.iter().map(|it| ((it.feeder, it.window), it.readings)).collect();
    let short =
        windows.accounts.iter().filter(|(cell, it)| stored.get(cell).unwrap_or(&0) < &it.acked.readings);
    short.map(|(cell, _)| cell.1).collect()
}

fn is_partial(devices: u64, enrolled: u64) -> bool {
    enrolled == 0 || u128::from(devices) * 10 < u128::from(enrolled) * 9
}

/// All that `final` fixes.
fn content(row: &Published) -> impl PartialEq + std::fmt::Debug {
    (
        row.is_final,
        row.readings,
        row.devices,
        row.enrolled,
        row.watt_eighths,
        row.frequency_sum_mhz,
        row.median_hz,
    )
}

fn source(row: &Published) -> String {
    format!("{} from aggregator:{}", Scope::of(row).name(row.window), row.aggregator)
}

fn counts(row: &Published, truth: &Truth) -> String {
    let Truth { sampled, acked, stored, .. } = truth;
    format!(
        "counts {} readings, of {sampled} sampled, {acked} acked and {} stored",
        row.readings, stored.readings
    )
}

/// An early revision covers some of the stored readings, and the record can't say which. So sums are
/// compared exactly once the count is full, and until then with what so many readings could add up to.
fn wrong_totals(row: &Published, truth: &Truth) -> Option<String> {
    let (sums, stored) = ((row.watt_eighths, row.frequency_sum_mhz), truth.stored);
    let mean_hz = (row.readings > 0).then(|| row.frequency_sum_mhz as f64 / row.readings as f64 / 1e3);
    let left_out = stored.readings.saturating_sub(row.readings);
    let possible = |readings: i64, watt_eighths: i64, frequency_sum_mhz: i64| {
        let (readings, frequency) = (i128::from(readings), i128::from(frequency_sum_mhz));
        i128::from(watt_eighths).abs() <= readings * 8_000_000
            && (readings * 40_000..=readings * 60_000).contains(&frequency)
    };
    let rest = (stored.watt_eighths.saturating_sub(sums.0), stored.frequency_sum_mhz.saturating_sub(sums.1));
    let consistent = (row.power_w - row.watt_eighths as f64 / 8.0).abs() <= 1.0
        && match (row.frequency_hz, mean_hz) {
            (Some(stated), Some(mean)) => (stated - mean).abs() <= 0.001,
            (stated, mean) => stated == mean,
        };
    if left_out < 0 {
        Some(counts(row, truth))
    } else if !possible(row.readings, sums.0, sums.1)
        || truth.devices.is_some() && !possible(left_out, rest.0, rest.1)
        || left_out == 0 && rest != (0, 0)
    {
        Some(format!(
            "{} readings sum to {} W and {} mHz, but the {} stored sum to {} W and {} mHz",
            row.readings,
            sums.0 as f64 / 8.0,
            sums.1,
            stored.readings,
            stored.watt_eighths as f64 / 8.0,
            stored.frequency_sum_mhz
        ))
    } else {
        (!consistent)
            .then(|| format!("{} W and {:?} Hz don't follow from its sums", row.power_w, row.frequency_hz))
    }
}

fn wrong_coverage(row: &Published, truth: &Truth, enrolled: u64, has_fast_meters: bool) -> Option<String> {
    let (readings, devices) = (row.readings.max(0).unsigned_abs(), row.devices);
    let exact = if enrolled == 0 { 0.0 } else { devices as f64 / enrolled as f64 };
    // Each reading that it leaves out can take at most one device with it, and a device has 8 slots.
    let left_out = (truth.stored.readings - row.readings.max(0)).max(0).unsigned_abs();
    let least = truth.devices.map_or(0, |stored| stored.saturating_sub(left_out)).max(readings.div_ceil(8));
    let most = truth.devices.unwrap_or(enrolled).min(readings);
    if row.enrolled != enrolled {
        Some(format!("says that {} devices are enrolled, not {enrolled}", row.enrolled))
    } else if !(least..=most).contains(&devices) {
        let stored = truth.devices.unwrap_or(0);
        Some(format!("counts {devices} devices in {readings} readings; storage has {stored} devices"))
    } else if !(exact - 0.001..=exact + 1e-12).contains(&row.coverage) {
        Some(format!("states a coverage of {} for {devices} of {enrolled} devices", row.coverage))
    } else {
        // A reading that it leaves out of a device that it counts is of half a window at most.
        let of_counted = match truth.devices {
            Some(stored) => 4 * left_out.saturating_sub(stored - devices),
            None => 7 * devices * u64::from(has_fast_meters && truth.sampled.unsigned_abs() > devices),
        };
        // Each counted reading covers an eighth at least.
        let at_most = (truth.uncovered + of_counted).min(8 * devices - readings);
        let uncovered = [if left_out == 0 { truth.uncovered } else { 0 }, at_most];
        let may_be = uncovered.map(|it| is_partial((8 * devices).saturating_sub(it), 8 * enrolled));
        (!may_be.contains(&row.partial))
            .then(|| format!("has partial = {} with {devices} of {enrolled} devices", row.partial))
    }
}
