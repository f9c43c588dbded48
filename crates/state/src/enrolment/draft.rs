//! Checks an enrolment's rows against the roster, and works out all of its effect that doesn't depend on the time.
//!
//! For 20 million rows this takes seconds, so it is done before the entry that applies them enters the log.

use std::collections::BTreeMap;

use nordlicht_core::Roster;
use nordlicht_core::message::admin::{Refusal, Row};
use nordlicht_core::roster::{Ids, Index, Roll};
use nordlicht_wire::{DeviceId, FeederId, RegionId, Seat, SeatId};

use super::summary::Devices;
use super::uploads::Part;

const MAX_SEATS: usize = 1 << 24;
const BAD_ROWS_NAMED: usize = 100;

#[derive(Debug)]
pub struct Draft {
    /// For each old and new feeder, its region, and any arguments for [`nordlicht_core::roster::SeatTable::changed`].
    pub feeders: Vec<(RegionId, Option<(Ids, Leaving)>)>,
    pub regions: usize,
    pub index: Index,
    /// Enrolled, moved, revoked and reinstated.
    pub devices: [Devices; 4],
    pub unchanged: u32,
}

/// Seats, each with whether its device moves elsewhere.
type Leaving = Vec<(SeatId, bool)>;

/// What the rows ask of one feeder.
#[derive(Default)]
struct Change {
    leaving: Leaving,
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

/// Format 1 knew nothing of reinstating, so it was not `upgraded`.
pub fn draft(old: &Roster, old_regions: usize, parts: &[Part], upgraded: bool) -> Result<Draft, Refusal> {
    let (regions, region_count) = regions_of_feeders(old, old_regions, parts);
    let mut rows: Vec<(u32, Row)> = Vec::with_capacity(parts.iter().map(|part| part.len()).sum());
    rows.extend((0..).zip(parts.iter().flat_map(|part| part.iter().copied())));
    rows.sort_unstable_by_key(|(number, row)| (parts_of(row).0, *number));

    let mut changes: Vec<Change> = regions.iter().map(|_| Change::default()).collect();
    let mut faults = Faults::default();
    let [mut enrolled, mut moved, mut revoked, mut reinstated] = [Devices::default(); 4];
    let (mut unchanged, mut previous) = (0, None);
    for (number, row) in rows {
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
        let is_revoked = upgraded && seat.is_none() && old.history(device).next().is_some();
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

    let index = old.index().with((0..=FeederId::MAX).zip(&changes).flat_map(|(feeder, change)| {
        let seats = old.roll(feeder).map_or(0, Roll::seats)..;
        change.joining.iter().zip(seats).map(move |(&device, index)| (device, Seat { feeder, index }))
    }));
    let changes = (0..=FeederId::MAX).zip(changes).map(|(feeder, Change { mut leaving, joining })| {
        leaving.sort_unstable();
        let ids = || old.table(feeder).cloned().unwrap_or_default().ids_with(&joining);
        (!leaving.is_empty() || !joining.is_empty()).then(|| (ids(), leaving))
    });
    let (feeders, devices) =
        (regions.into_iter().zip(changes).collect(), [enrolled, moved, revoked, reinstated]);
    Ok(Draft { feeders, regions: region_count, index, devices, unchanged })
}

/// The region of every feeder that exists or that the rows add, and the number of regions.
/// New feeders and regions take the next numbers, without gaps.
fn regions_of_feeders(roster: &Roster, old_regions: usize, parts: &[Part]) -> (Vec<RegionId>, usize) {
    let mut regions: Vec<RegionId> = roster.feeders().iter().map(|roll| roll.region).collect();
    let mut new = BTreeMap::new();
    for (feeder, region) in parts.iter().flat_map(|part| part.iter()).filter_map(|row| parts_of(row).1) {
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
