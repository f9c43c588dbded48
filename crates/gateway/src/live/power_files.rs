//! The windows of power on disk: a third copy of what a region's two aggregators make its megawatts from.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nordlicht_core::disk::{Disk, SpanFiles};
use nordlicht_core::message::power::{FeederPower, PowerMessage};
use nordlicht_core::{Message, NodeId};
use nordlicht_wire::{RegionId, Window};

use super::power_log::decode;

const VERSION: u8 = 1;

pub enum PowerJob {
    /// One window of a region's feeders, in postcard.
    Save(Window, RegionId, Bytes),
    /// No more windows of earlier spans are to come.
    Prune(Window),
    /// Answers an aggregator with what the disk has of one span, and with the `feeders` that memory has.
    Repeat { to: NodeId, region: RegionId, windows: Range<Window>, feeders: Vec<FeederPower> },
}

pub struct PowerFiles(SpanFiles);

impl PowerFiles {
    /// It keeps no longer a time than the readings are kept for.
    pub fn new(disk: Arc<dyn Disk>, readings_age_s: Option<u64>, readings_bytes: Option<u64>) -> Self {
        Self(SpanFiles::new(disk, "power", readings_age_s, readings_bytes))
    }

    /// It waits for the disk. Returns the answer, if there is one.
    pub fn perform(&mut self, job: PowerJob) -> Option<(NodeId, Message)> {
        match job {
            PowerJob::Save(window, region, body) => self.0.save(window, region, VERSION, &body),
            PowerJob::Prune(window) => self.0.close_before(window),
            PowerJob::Repeat { to, region, windows, mut feeders } => {
                let records = self.0.read(windows.start, region)?;
                let saved = records.iter().filter(|it| it.version == VERSION).flat_map(|it| decode(&it.body));
                feeders.extend(saved.filter(|it| windows.contains(&it.window)));
                return Some((to, Message::Power(PowerMessage::Repeated { region, windows, feeders })));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whoever changes [`FeederPower`] must give the records a new version, and go on reading this one.
    #[test]
    fn a_record_of_version_1_is_read() {
        let body = Vec::from_iter((1..=40).chain([1, 99, 1]));
        let [power] = Vec::from_iter(decode(&body))[..] else { panic!("one record") };
        assert_eq!((power.feeder, power.window.0, power.known_eighths, power.load_w), (1, 2, 4, -3));
        assert_eq!((power.classes[0].following.up_w, power.classes[3].delivered_w), (7, 20));
        assert_eq!((power.limit.watts(2), power.is_stopped), (198, true));
    }
}
