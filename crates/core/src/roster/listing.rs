//! The roster as the API gives it: each feeder's seats in runs.

use std::sync::Arc;

use nordlicht_wire::{DeviceId, RegionId, SeatId, Window};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Roll, Roster, SeatTable, Term};

/// Consecutive devices on consecutive seats, with the same [`Term`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub first_seat: SeatId,
    pub first_device: DeviceId,
    pub count: u32,
    pub from: Window,
    pub until: Window,
    pub moved: bool,
}

impl Run {
    pub fn term(&self) -> Term {
        Term { from: self.from, until: self.until, moved: self.moved }
    }
}

impl SeatTable {
    /// As few as possible.
    pub fn runs(&self) -> Vec<Run> {
        let (mut runs, mut devices) = (Vec::<Run>::new(), self.devices());
        for (seats, Term { from, until, moved }) in self.terms() {
            for (first_seat, first_device) in seats.clone().zip(&mut devices) {
                let follows =
                    |last: &&mut Run| last.first_device.checked_add(last.count) == Some(first_device);
                match runs.last_mut().filter(|_| first_seat > seats.start).filter(follows) {
                    Some(last) => last.count += 1,
                    None => runs.push(Run { first_seat, first_device, count: 1, from, until, moved }),
                }
            }
        }
        runs
    }
}

/// The runs come in the order of seats, from seat 0, without gaps.
impl FromIterator<Run> for SeatTable {
    fn from_iter<I: IntoIterator<Item = Run>>(runs: I) -> Self {
        let (mut table, mut ids) = (Self::default(), Vec::new());
        for run in runs {
            ids.extend((0..run.count).map(|step| run.first_device.wrapping_add(step)));
            table.extend_terms(ids.len() as SeatId, run.term());
        }
        table.ids = ids.into_iter().collect();
        table
    }
}

/// A roster, encoded in runs. Those are made for one feeder at a time, and one without its table has none.
pub struct Listing(pub Roster);

#[derive(Serialize, Deserialize)]
struct Listed {
    version: u64,
    feeders: Vec<ListedRoll>,
}

/// One feeder of a [`Listing`].
#[derive(Serialize, Deserialize)]
pub struct ListedRoll {
    region: RegionId,
    #[serde(serialize_with = "to_runs", deserialize_with = "from_runs")]
    runs: Arc<SeatTable>,
}

impl ListedRoll {
    pub fn of(roll: &Roll) -> Self {
        Self { region: roll.region, runs: roll.table().cloned().unwrap_or_default() }
    }
}

fn to_runs<S: Serializer>(table: &SeatTable, serializer: S) -> Result<S::Ok, S::Error> {
    table.runs().serialize(serializer)
}

fn from_runs<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<SeatTable>, D::Error> {
    Ok(Arc::new(Vec::<Run>::deserialize(deserializer)?.into_iter().collect()))
}

impl Serialize for Listing {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Listed { version: self.0.version, feeders: self.0.feeders().iter().map(ListedRoll::of).collect() }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Listing {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Listed { version, feeders } = Listed::deserialize(deserializer)?;
        let roll = |it: ListedRoll| Roll::new(it.region, Arc::unwrap_or_clone(it.runs));
        Ok(Self(Roster::new(version, feeders.into_iter().map(roll).collect())))
    }
}
