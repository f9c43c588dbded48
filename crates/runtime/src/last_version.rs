//! The highest map version that a node has had, kept across its starts.
//!
//! Coordinators whose disks have all gone back can't tell that from a power cut. Any other node whose disk has
//! not gone back with theirs can tell them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, SyncSender};

use nordlicht_core::disk::Disk;

const NAME: &str = "map-version";

/// Its thread ends when the last clone is dropped.
#[derive(Clone)]
pub struct LastVersion {
    /// As it was at the start, or 0.
    pub found: u64,
    highest: Arc<AtomicU64>,
    /// That of the map in use.
    noted: Arc<AtomicU64>,
    wake: SyncSender<()>,
}

impl LastVersion {
    pub fn start(disk: &Arc<dyn Disk>) -> io::Result<Self> {
        let found = read(&**disk).unwrap_or(0);
        let (highest, (wake, woken)) = (Arc::new(AtomicU64::new(found)), mpsc::sync_channel(1));
        // It must not keep the folder locked.
        let (disk, version) = (Arc::downgrade(disk), highest.clone());
        std::thread::Builder::new().name("map-version".into()).spawn(move || {
            let mut failing = false;
            for disk in woken.iter().map_while(|()| disk.upgrade()) {
                let written = write(&*disk, version.load(Ordering::Relaxed));
                if !std::mem::replace(&mut failing, written.is_err())
                    && let Err(error) = written
                {
                    tracing::warn!("cannot write {NAME}: {error}");
                }
            }
        })?;
        Ok(Self { found, highest, noted: Arc::default(), wake })
    }

    /// Whether it has had a later map than it has now, as when a coordinator that lags has served it.
    pub fn has_gone_back(&self) -> bool {
        self.noted.load(Ordering::Relaxed) < self.found
    }

    /// Never blocks.
    pub fn note(&self, version: u64) {
        self.noted.store(version, Ordering::Relaxed);
        if self.highest.fetch_max(version, Ordering::Relaxed) < version {
            // A wake-up that is waiting will do.
            _ = self.wake.try_send(());
        }
    }
}

/// The version and its complement, so that damage shows.
fn write(disk: &dyn Disk, version: u64) -> io::Result<()> {
    let file = disk.create(NAME)?;
    let is_new = file.size()? == 0;
    file.write_all_at([version, !version].map(u64::to_le_bytes).as_flattened(), 0)?;
    file.sync()?;
    if is_new { disk.sync_folder() } else { Ok(()) }
}

fn read(disk: &dyn Disk) -> Option<u64> {
    let mut words = [[0; 8]; 2];
    disk.open(NAME).ok()?.read_exact_at(words.as_flattened_mut(), 0).ok()?;
    let [version, complement] = words.map(u64::from_le_bytes);
    (version == !complement).then_some(version)
}
