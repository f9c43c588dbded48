//! Enrolling, moving and revoking devices: rows are staged in parts, then applied all or not at all.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::message::admin::{MAX_ROWS_PER_ENROLMENT, Refusal, Reply, Row};
use nordlicht_core::roster::{Roll, Run};
use nordlicht_core::{ClusterTime, Roster};
use nordlicht_wire::{DeviceId, FeederId, RegionId, SeatId, WINDOW_MS, Window};
use serde::{Deserialize, Serialize};

use super::Cluster;
use super::summary::{self, Devices};
use crate::placement;

const MAX_UPLOADS: usize = 4;
const UPLOAD_LIFE_US: u64 = 600_000_000;
const MAX_SEATS: usize = 1 << 24;
const BAD_ROWS_NAMED: usize = 100;
/// Every node must have the new roster before it counts. A large one takes longer to build and to fetch.
const LEAD_MS: u64 = 2000;
const LEAD_MS_PER_MILLION: u64 = 1500;

type Part = Arc<Vec<Row>>;

/// The parts staged so far, and when the last of them came.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Uploads(BTreeMap<u64, (ClusterTime, Vec<Part>)>);

impl Uploads {
    pub fn stage(&mut self, at: ClusterTime, upload: u64, part: u32, rows: &Part) -> Result<Reply, Refusal> {
        self.0.retain(|_, (last, _)| at.0.saturating_sub(last.0) < UPLOAD_LIFE_US);
        if part == 0 && !self.0.contains_key(&upload) {
            // An abandoned upload must not block new ones, so the stalest gives way.
            let stalest = self.0.iter().min_by_key(|(_, (last, _))| *last).map(|(upload, _)| *upload);
            self.0.retain({
                let full = self.0.len() >= MAX_UPLOADS;
                move |upload, _| !full || Some(*upload) != stalest
            });
            self.0.insert(upload, (at, Vec::new()));
        }
        let (last, parts) =
            self.0.get_mut(&upload).filter(|(_, parts)| parts.len() >= part as usize).ok_or_else(gone)?;
        if parts.len() == part as usize {
            if parts.iter().chain([rows]).map(|part| part.len()).sum::<usize>() > MAX_ROWS_PER_ENROLMENT {
                self.0.remove(&upload);
                return Err(Refusal::Invalid(format!(
                    "an enrolment has at most {MAX_ROWS_PER_ENROLMENT} rows"
                )));
            }
            parts.push(rows.clone());
            *last = at;
        }
        Ok(Reply::Staged)
    }

    pub fn take(&mut self, upload: u64, parts: u32) -> Result<Vec<Part>, Refusal> {
        let staged = self.0.remove(&upload).map(|(_, staged)| staged).unwrap_or_default();
        if staged.len() == parts as usize { Ok(staged) } else { Err(gone()) }
    }
}

fn gone() -> Refusal {
    Refusal::Conflict(format!(
        "earlier parts of this enrolment are missing: they wait 10 minutes, and only {MAX_UPLOADS} enrolments can \
         be under way; send it again"
    ))
}

/// What the rows ask of one feeder.
#[derive(Default)]
struct Change {
    /// With whether the device moves elsewhere.
    leaving: Vec<(SeatId, bool)>,
    /// In ascending order.
    joining: Vec<DeviceId>,
}

#[derive(Default)]
struct Faults {
    count: u32,
    first: BTreeMap<u32, String>,
}

impl Faults {
    fn add(&mut self, row: u32, fault: impl FnOnce() -> String) {
        self.count += 1;
        if self.first.len() < BAD_ROWS_NAMED
            || self.first.last_key_value().is_some_and(|(last, _)| row < *last)
        {
            self.first.insert(row, fault());
            if self.first.len() > BAD_ROWS_NAMED {
                self.first.pop_last();
            }
        }
    }
}

fn parts_of(row: &Row) -> (DeviceId, Option<(FeederId, Option<RegionId>)>) {
    match *row {
        Row::Enrol { device, feeder, region }
        | Row::Move { device, feeder, region }
        | Row::Reinstate { device, feeder, region } => (device, Some((feeder, region))),
        Row::Revoke { device } => (device, None),
    }
}

/// Returns the reply, and what changed in words. Format 1 knew nothing of reinstating, so it was not `upgraded`.
pub fn enrol(
    cluster: &mut Cluster,
    at: ClusterTime,
    parts: &[Part],
    force: bool,
    upgraded: bool,
) -> Result<(Reply, String), Refusal> {
    let old = cluster.roster.clone();
    let mut rows: Vec<(u32, Row)> = (0..).zip(parts.iter().flat_map(|part| part.iter().copied())).collect();
    let (regions, region_count) = regions_of_feeders(&old, cluster.map.settings.regions.len(), &rows);
    rows.sort_unstable_by_key(|(number, row)| (parts_of(row).0, *number));

    let mut changes: Vec<Change> = regions.iter().map(|_| Change::default()).collect();
    let mut faults = Faults::default();
    let [mut enrolled, mut moved, mut revoked, mut reinstated] = [Devices::default(); 4];
    let (mut unchanged, ever_revoked) = (0, EverRevoked::of(&old));
    let mut previous = None;
    for &(number, row) in &rows {
        let (device, target) = parts_of(&row);
        if previous.replace(device) == Some(device) {
            faults.add(number, || format!("device {device} is named more than once"));
            continue;
        }
        if let Some((feeder, region)) = target {
            let Some(&known) = regions.get(usize::from(feeder)) else {
                faults.add(number, || unknown_feeder(feeder, regions.len(), region_count));
                continue;
            };
            if region.is_some_and(|region| region != known) {
                faults.add(number, || format!("feeder {feeder} is in region {known}"));
                continue;
            }
        }
        let (seat, feeder) = (old.seat(device), target.map(|(feeder, _)| feeder));
        let is_revoked = upgraded && seat.is_none() && ever_revoked.contains(device);
        let devices = match (row, seat) {
            (_, Some(seat)) if Some(seat.feeder) == feeder => {
                unchanged += 1;
                continue;
            }
            (Row::Revoke { .. }, _) if is_revoked => {
                unchanged += 1;
                continue;
            }
            (Row::Reinstate { .. }, _) if is_revoked => &mut reinstated,
            _ if is_revoked => {
                faults.add(number, || {
                    format!("device {device} was revoked; leave it out, or trust its keys again with the action `reinstate`")
                });
                continue;
            }
            (Row::Enrol { .. } | Row::Reinstate { .. }, Some(seat)) => {
                faults.add(number, || {
                    format!("device {device} is enrolled on feeder {}; move it", seat.feeder)
                });
                continue;
            }
            (Row::Move { .. } | Row::Revoke { .. } | Row::Reinstate { .. }, None) => {
                faults.add(number, || format!("device {device} is not enrolled"));
                continue;
            }
            (Row::Enrol { .. }, None) => &mut enrolled,
            (Row::Move { .. }, Some(_)) => &mut moved,
            (Row::Revoke { .. }, Some(_)) => &mut revoked,
        };
        devices.add(device);
        if let Some(seat) = seat {
            changes[usize::from(seat.feeder)].leaving.push((seat.index, feeder.is_some()));
        }
        if let Some(feeder) = feeder {
            let joining = &mut changes[usize::from(feeder)].joining;
            joining.push(device);
            if old.roll(feeder).map_or(0, Roll::seats) as usize + joining.len() > MAX_SEATS {
                faults.add(number, || format!("feeder {feeder} has used all of its {MAX_SEATS} seats"));
            }
        }
    }
    if faults.count > 0 {
        return Err(Refusal::BadRows { count: faults.count, first: faults.first.into_iter().collect() });
    }

    let new_regions = cluster.map.settings.regions.len()..region_count;
    if !new_regions.is_empty() && !force {
        let region = new_regions.start;
        return Err(Refusal::NeedsForce(format!(
            "this would make region {region}, and a region stays for good"
        )));
    }

    let kinds = [("enrolled", enrolled), ("moved", moved), ("revoked", revoked), ("reinstated", reinstated)];
    let made = [("feeder", old.feeders().len()..regions.len()), ("region", new_regions)];
    let note = summary::in_words(kinds, made);
    let (enrolled, moved, revoked) = (enrolled.count + reinstated.count, moved.count, revoked.count);
    let from = first_window(&old, at, rows.len());
    if enrolled + moved + revoked > 0 {
        let rolls = regions.into_iter().zip(changes).enumerate().map(|(feeder, (region, change))| {
            let runs = old.feeders().get(feeder).map(|roll| roll.runs.clone()).unwrap_or_default();
            let is_same = change.leaving.is_empty() && change.joining.is_empty();
            Roll { region, runs: if is_same { runs } else { changed_runs(&runs, change, from).into() } }
        });
        let map = Arc::make_mut(&mut cluster.map);
        cluster.roster = Arc::new(old.succeeded_by(map.version, rolls.collect()));
        map.roster_version = map.version;
        if let Some(&first) = map.settings.regions.first() {
            map.settings.regions.resize(
                region_count,
                nordlicht_core::settings::RegionSettings { manual: None, dispatch: None, ..first },
            );
        }
        placement::place_new_feeders(map, &cluster.roster);
    }
    Ok((Reply::Enrolled { from, enrolled, moved, revoked, unchanged }, note))
}

/// Ranges of device ids, by their first, each with the furthest end so far.
struct EverRevoked(Vec<(DeviceId, u64)>);

impl EverRevoked {
    fn of(roster: &Roster) -> Self {
        let runs = roster.feeders().iter().flat_map(|roll| roll.runs.iter());
        let ended = runs.filter(|run| run.until != Window::NEVER && !run.moved);
        let mut ranges: Vec<_> =
            ended.map(|run| (run.first_device, u64::from(run.first_device) + u64::from(run.count))).collect();
        ranges.sort_unstable();
        let mut furthest = 0;
        for (_, end) in &mut ranges {
            furthest = furthest.max(*end);
            *end = furthest;
        }
        Self(ranges)
    }

    fn contains(&self, device: DeviceId) -> bool {
        let before = &self.0[..self.0.partition_point(|(first, _)| *first <= device)];
        before.last().is_some_and(|(_, end)| u64::from(device) < *end)
    }
}

/// The region of every feeder that exists or that the rows add, and the number of regions.
/// New feeders and regions take the next numbers, without gaps.
fn regions_of_feeders(roster: &Roster, old_regions: usize, rows: &[(u32, Row)]) -> (Vec<RegionId>, usize) {
    let mut regions: Vec<RegionId> = roster.feeders().iter().map(|roll| roll.region).collect();
    let mut new = BTreeMap::new();
    for (feeder, region) in rows.iter().filter_map(|(_, row)| parts_of(row).1) {
        if let Some(region) = region.filter(|_| usize::from(feeder) >= regions.len()) {
            new.entry(usize::from(feeder)).or_insert(region);
        }
    }
    let named: std::collections::BTreeSet<usize> = new.values().map(|&region| region.into()).collect();
    let count =
        (old_regions..RegionId::MAX.into()).find(|region| !named.contains(region)).unwrap_or(old_regions);
    while let Some(&region) = new.get(&regions.len()).filter(|&&region| usize::from(region) < count) {
        regions.push(region);
    }
    (regions, count)
}

fn unknown_feeder(feeder: FeederId, feeders: usize, regions: usize) -> String {
    format!(
        "there is no feeder {feeder}; the next new one is {feeders}, and needs a region of at most {regions}"
    )
}

/// Never before an earlier change, whose runs these may end.
fn first_window(roster: &Roster, at: ClusterTime, rows: usize) -> Window {
    let runs = roster.feeders().iter().flat_map(|roll| roll.runs.iter());
    let (size, latest) = runs.fold((rows as u64, Window(0)), |(size, latest), run| {
        (size + 1, latest.max(if run.until == Window::NEVER { run.from } else { run.until }))
    });
    let lead_ms = LEAD_MS + size * LEAD_MS_PER_MILLION / 1_000_000;
    at.window().plus(lead_ms.div_ceil(WINDOW_MS)).max(latest)
}

fn changed_runs(old: &[Run], mut change: Change, from: Window) -> Vec<Run> {
    let mut runs = Vec::with_capacity(old.len());
    change.leaving.sort_unstable();
    let mut leaving = change.leaving.into_iter().peekable();
    for run in old {
        let piece = |first_seat, end| Run {
            first_seat,
            first_device: run.first_device.wrapping_add(first_seat - run.first_seat),
            count: end - first_seat,
            ..*run
        };
        let (mut next, end) = (run.first_seat, run.first_seat + run.count);
        while let Some((seat, moved)) = leaving.next_if(|(seat, _)| *seat < end) {
            append(&mut runs, piece(next, seat));
            append(&mut runs, Run { until: from, moved, ..piece(seat, seat + 1) });
            next = seat + 1;
        }
        append(&mut runs, piece(next, end));
    }
    for first_device in change.joining {
        let run = Run {
            first_seat: runs.last().map_or(0, |last| last.first_seat + last.count),
            first_device,
            count: 1,
            from,
            until: Window::NEVER,
            moved: false,
        };
        append(&mut runs, run);
    }
    runs
}

fn append(runs: &mut Vec<Run>, run: Run) {
    match runs.last_mut() {
        _ if run.count == 0 => {}
        Some(last)
            if last.first_device.checked_add(last.count) == Some(run.first_device)
                && (last.from, last.until, last.moved) == (run.from, run.until, run.moved) =>
        {
            last.count += run.count;
        }
        _ => runs.push(run),
    }
}
