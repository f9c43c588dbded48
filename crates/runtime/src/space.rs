//! How full a node's disk is, asked from a thread of its own, since a stalled disk must not stall a report.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use nordlicht_core::disk::{Disk, Space};
use nordlicht_core::lock;
use nordlicht_core::message::member::Report;

const EVERY: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct SpaceGauge(Arc<Mutex<Option<Space>>>);

impl SpaceGauge {
    /// The thread ends after the disk's last user.
    pub fn start(disk: &Arc<dyn Disk>) -> std::io::Result<Self> {
        let (gauge, disk) = (Self(Arc::default()), Arc::downgrade(disk));
        let shared = gauge.0.clone();
        std::thread::Builder::new().name("space".into()).spawn(move || {
            while let Some(space) = disk.upgrade().map(|disk| disk.space()) {
                *lock(&shared) = space.ok();
                std::thread::sleep(EVERY);
            }
        })?;
        Ok(gauge)
    }

    pub fn add_to(&self, report: &mut Report) {
        if let Some(Space { free, total }) = *lock(&self.0) {
            report.gauges.insert("disk_free_bytes".to_owned(), free as f64);
            report.gauges.insert("disk_size_bytes".to_owned(), total as f64);
        }
    }
}
