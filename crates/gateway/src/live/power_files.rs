//! The windows of power on disk: a third copy of what a region's two aggregators make its megawatts from.
//!
//! The same thread writes the [`Baselines`].

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nordlicht_core::disk::{Disk, Record, SpanFiles};
use nordlicht_core::message::power::{FeederPower, PowerMessage};
use nordlicht_core::{Message, NodeId};
use nordlicht_wire::{RegionId, Window};

use super::Baselines;
use super::legacy::upgrade;
use super::power_log::decode;

const VERSION: u8 = 2;

pub enum PowerJob {
    /// One window of a region's feeders, in postcard.
    Save(Window, RegionId, Bytes),
    /// No more windows of earlier spans are to come.
    Prune(Window),
    /// Answers an aggregator with what the disk has of one span, and with the `feeders` that memory has.
    Repeat {
        to: NodeId,
        region: RegionId,
        windows: Range<Window>,
        feeders: Vec<FeederPower>,
    },
    SaveBaselines(Baselines),
}

pub struct PowerFiles {
    windows: SpanFiles,
    disk: Arc<dyn Disk>,
    /// The last write of baselines has failed.
    has_failed: bool,
}

impl PowerFiles {
    /// It keeps no longer a time than the readings are kept for.
    pub fn new(disk: Arc<dyn Disk>, readings_age_s: Option<u64>, readings_bytes: Option<u64>) -> Self {
        let windows = SpanFiles::new(disk.clone(), "power", readings_age_s, readings_bytes);
        Self { windows, disk, has_failed: false }
    }

    /// It waits for the disk. Returns the answer, if there is one.
    pub fn perform(&mut self, job: PowerJob) -> Option<(NodeId, Message)> {
        match job {
            PowerJob::Save(window, region, body) => self.windows.save(window, region, VERSION, &body),
            PowerJob::Prune(window) => self.windows.close_before(window),
            PowerJob::SaveBaselines(baselines) => {
                let written = baselines.write(&*self.disk);
                if let (false, Err(error)) =
                    (std::mem::replace(&mut self.has_failed, written.is_err()), written)
                {
                    tracing::warn!("can't save the devices' baselines: {error}");
                }
            }
            PowerJob::Repeat { to, region, windows, mut feeders } => {
                for Record { version, body } in self.windows.read(windows.start, region)? {
                    match version {
                        1 => feeders.extend(decode(&body).map(upgrade)),
                        VERSION => feeders.extend(decode::<FeederPower>(&body)),
                        _ => {}
                    }
                }
                feeders.retain(|it| windows.contains(&it.window));
                return Some((to, Message::Power(PowerMessage::Repeated { region, windows, feeders })));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::Role;
    use nordlicht_core::disk::MemoryDisk;

    use super::*;

    /// Whoever changes [`FeederPower`] must give the records a new version, and go on reading these.
    #[test]
    fn records_of_every_version_are_read() {
        let mut files = PowerFiles::new(Arc::new(MemoryDisk::new()), None, None);
        files.windows.save(Window(2), 0, 1, &Vec::from_iter((1..=40).chain([1, 99, 1])));
        files.windows.save(Window(2), 0, 2, &Vec::from_iter(1..=15));
        let (to, windows) = (Role::Aggregator.node(0), Window(0)..Window(50));
        let answer = files.perform(PowerJob::Repeat { to, region: 0, windows, feeders: Vec::new() });
        let Some((_, Message::Power(PowerMessage::Repeated { feeders, .. }))) = answer else { panic!() };
        let figures = |it: &FeederPower| {
            (it.feeder, it.window.0, it.known_eighths, it.classes[0].offered.up_w, it.classes[3].delivered_w)
        };
        assert_eq!(Vec::from_iter(feeders.iter().map(figures)), [(1, 2, 4, 6, 20), (1, 2, 3, 2, -8)]);
    }
}
