//! The oracle of a story: what devices sampled and got acks for, held against what a client is shown.
//!
//! It knows nothing of seats, tenures or files. A reading is its device and its time.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_api::reply::{Aggregate, Loss};
use nordlicht_device::Event;
use nordlicht_wire::{DeviceId, FeederId, Values, Window};

use crate::{Micros, ensure};

/// A device, and a sample time in milliseconds.
type Sample = (DeviceId, u64);

/// One reading of an export.
#[derive(Clone, Copy, Debug)]
pub struct Exported {
    /// None if the roster has nobody on its seat.
    pub device: Option<DeviceId>,
    pub feeder: FeederId,
    pub time_ms: u64,
    pub values: Values,
}

#[derive(Default)]
pub struct Book {
    sampled: BTreeMap<Sample, Vec<Values>>,
    /// By the window that each was acked for, with the true time of the ack.
    acked: BTreeMap<(FeederId, Window), BTreeMap<Sample, Micros>>,
    /// The count with which each window was first shown as `final`.
    finals: BTreeMap<(FeederId, Window), u64>,
}

fn is_named(losses: &[Loss], feeder: FeederId, time_ms: u64) -> bool {
    let own = losses.iter().filter(|loss| loss.feeders.contains(&feeder));
    own.flat_map(|loss| &loss.ranges).any(|[from, until]| (*from..*until).contains(&time_ms))
}

impl Book {
    pub fn on_device(&mut self, now: Micros, device: DeviceId, event: Event) {
        match event {
            Event::Sampled(it) => self.sampled.entry((device, it.head.time_ms)).or_default().push(it.values),
            Event::Acked(it) => {
                let window = self.acked.entry((it.head.seat.feeder, it.head.window())).or_default();
                window.entry((device, it.head.time_ms)).or_insert(now);
            }
            _ => {}
        }
    }

    /// Each acked reading, with its feeder and the true time of its ack.
    pub fn acked(&self) -> impl Iterator<Item = (FeederId, Sample, Micros)> {
        self.acked
            .iter()
            .flat_map(|((feeder, _), all)| all.iter().map(|(sample, at)| (*feeder, *sample, *at)))
    }

    /// Those that have an acked reading.
    pub fn windows(&self) -> impl Iterator<Item = (FeederId, Window)> {
        self.acked.keys().copied()
    }

    /// A window that is not `stale` counts every reading that was `acked_by` then. One that was `final` keeps its count.
    pub fn check_window(&mut self, shown: &Aggregate, acked_by: Micros) -> Result<(), String> {
        let key = (shown.id, shown.window());
        let acked = self.acked.get(&key).into_iter().flat_map(BTreeMap::values);
        let acked = acked.filter(|at| **at <= acked_by).count() as u64;
        ensure(shown.stale || shown.revision >= acked, || {
            format!("short window: {acked} readings were acked, but it shows {}", brief(shown))
        })?;
        let first =
            if shown.is_final { *self.finals.entry(key).or_insert(shown.revision) } else { shown.revision };
        ensure(first == shown.revision, || {
            format!("changed window: it was final with {first} readings, and now shows {}", brief(shown))
        })
    }

    /// Each exported reading is its device's own, and comes once. Each acked one is there, or lies in a named loss.
    /// Returns how many are lost.
    pub fn check_export(&self, export: &[Exported], losses: &[Loss]) -> Result<u64, String> {
        let mut found = BTreeSet::new();
        for reading in export {
            let sample = reading.device.map(|device| (device, reading.time_ms));
            let sampled = sample.and_then(|sample| self.sampled.get(&sample));
            ensure(sampled.is_some_and(|all| all.contains(&reading.values)), || {
                format!("wrong device: {reading:?} was not sampled by that device")
            })?;
            ensure(found.insert(sample), || format!("counted twice: {reading:?}"))?;
        }
        let mut lost = 0;
        for (feeder, sample, _) in self.acked().filter(|(_, sample, _)| !found.contains(&Some(*sample))) {
            ensure(is_named(losses, feeder, sample.1), || {
                format!("silent loss: {sample:?} of feeder {feeder} was acked, and is in none of {losses:?}")
            })?;
            lost += 1;
        }
        Ok(lost)
    }
}

/// Once all is sealed, a window is `stale` only for a named loss. Otherwise it counts exactly the `exported` readings,
/// unless it says that some are late.
pub fn check_settled(shown: &Aggregate, exported: u64, losses: &[Loss]) -> Result<(), String> {
    if is_named(losses, shown.id, shown.window_start) {
        return Ok(());
    }
    ensure(shown.stale || shown.revision == exported || shown.late && shown.revision < exported, || {
        format!("wrong count: the export has {exported} readings, but it shows {}", brief(shown))
    })?;
    ensure(!shown.stale, || format!("stale for good: {}", brief(shown)))
}

pub fn brief(shown: &Aggregate) -> String {
    let Aggregate { id, window_start, revision, enrolled, stale_cause, is_final, .. } = shown;
    format!(
        "{revision} of {enrolled} for feeder {id} at {window_start}, final: {is_final}, stale: {stale_cause:?}"
    )
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Interval, Reading, ReadingHead, Seat};

    use super::*;

    #[test]
    fn an_acked_reading_must_come_once_under_its_device_or_be_named_as_lost() {
        let (mut book, values) = (Book::default(), Values::default());
        let seat = Seat { feeder: 1, index: 0 };
        let head = ReadingHead { seat, time_ms: 1000, interval: Interval::Ms200, boot: 1, report: 0 };
        let reading = Reading { head, values };
        [Event::Sampled(reading), Event::Acked(reading)].into_iter().for_each(|it| book.on_device(0, 7, it));
        let own = Exported { device: Some(7), feeder: 1, time_ms: 1000, values };
        let loss = |feeder, until| Loss {
            at: 0,
            feeders: vec![feeder],
            from: 0,
            until,
            ranges: vec![[0, until]],
            possible: true,
            contested: false,
        };
        let kind = |export: &[Exported], losses: &[Loss]| {
            book.check_export(export, losses).map_err(|it| it.split(':').next().unwrap().to_owned())
        };
        assert_eq!((kind(&[own], &[]), kind(&[], &[loss(1, 1001)])), (Ok(0), Ok(1)));
        assert_eq!(kind(&[], &[loss(1, 1000), loss(0, 1001)]), Err("silent loss".into()));
        assert_eq!(kind(&[own, Exported { feeder: 2, ..own }], &[]), Err("counted twice".into()));
        assert_eq!(kind(&[Exported { device: Some(8), ..own }], &[]), Err("wrong device".into()));
    }
}
