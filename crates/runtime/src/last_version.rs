//! What a node keeps of the newest map that it has had: its version, and where the coordinators were.
//!
//! Coordinators whose disks have all gone back can't tell that from a power cut. Any other node whose disk has
//! not gone back with theirs can tell them.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};

use nordlicht_core::disk::Disk;
use nordlicht_core::{ClusterMap, NodeId, Role, lock};
use serde::{Deserialize, Serialize};

use crate::NodeConfig;

const NAME: &str = "map-version";

const VERSION_BYTES: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Coordinators {
    /// A config that names others is later news than the map, as after a restore.
    configured: Vec<(NodeId, SocketAddr)>,
    mapped: Vec<(NodeId, SocketAddr)>,
}

/// Its thread ends when the last clone is dropped.
#[derive(Clone)]
pub struct LastVersion {
    /// As it was at the start, or 0.
    pub found: u64,
    highest: Arc<AtomicU64>,
    /// That of the map in use.
    noted: Arc<AtomicU64>,
    coordinators: Arc<Mutex<Coordinators>>,
    wake: SyncSender<()>,
}

impl LastVersion {
    pub fn start(disk: &Arc<dyn Disk>, config: &NodeConfig) -> io::Result<Self> {
        let found = read(&**disk).unwrap_or(0);
        let configured = Vec::from_iter(config.coordinators.iter().map(|it| (it.id, it.peer)));
        let saved = read_coordinators(&**disk).filter(|it| it.configured == configured);
        let coordinators =
            Arc::new(Mutex::new(saved.unwrap_or(Coordinators { configured, mapped: Vec::new() })));
        let (highest, (wake, woken)) = (Arc::new(AtomicU64::new(found)), mpsc::sync_channel(1));
        // It must not keep the folder locked.
        let (disk, version, last) = (Arc::downgrade(disk), highest.clone(), coordinators.clone());
        std::thread::Builder::new().name("map-version".into()).spawn(move || {
            let mut failing = false;
            for disk in woken.iter().map_while(|()| disk.upgrade()) {
                let coordinators = lock(&last).clone();
                let written = write(&*disk, version.load(Ordering::Relaxed), &coordinators);
                if !std::mem::replace(&mut failing, written.is_err())
                    && let Err(error) = written
                {
                    tracing::warn!("cannot write {NAME}: {error}");
                }
            }
        })?;
        Ok(Self { found, highest, noted: Arc::default(), coordinators, wake })
    }

    /// Whether it has had a later map than it has now, as when a coordinator that lags has served it.
    pub fn has_gone_back(&self) -> bool {
        self.noted.load(Ordering::Relaxed) < self.found
    }

    pub fn coordinators(&self) -> Vec<(NodeId, SocketAddr)> {
        lock(&self.coordinators).mapped.clone()
    }

    /// Never blocks.
    pub fn note(&self, map: &ClusterMap) {
        let version = map.version;
        self.noted.store(version, Ordering::Relaxed);
        if self.highest.fetch_max(version, Ordering::Relaxed) < version {
            lock(&self.coordinators).mapped =
                map.with_role(Role::Coordinator).map(|(id, it)| (id, it.peer)).collect();
            // A wake-up that is waiting will do.
            _ = self.wake.try_send(());
        }
    }
}

/// The version and its complement, so that damage shows. The coordinators follow with a checksum.
fn write(disk: &dyn Disk, version: u64, coordinators: &Coordinators) -> io::Result<()> {
    let file = disk.create(NAME)?;
    let is_new = file.size()? == 0;
    let rest = postcard::to_stdvec(coordinators).expect("plain data always encodes");
    let (words, sum) = ([version, !version].map(u64::to_le_bytes), crc32c::crc32c(&rest).to_le_bytes());
    file.write_all_at(&[words.as_flattened(), &rest, &sum].concat(), 0)?;
    file.sync()?;
    if is_new { disk.sync_folder() } else { Ok(()) }
}

fn read(disk: &dyn Disk) -> Option<u64> {
    let mut words = [[0; 8]; 2];
    disk.open(NAME).ok()?.read_exact_at(words.as_flattened_mut(), 0).ok()?;
    let [version, complement] = words.map(u64::from_le_bytes);
    (version == !complement).then_some(version)
}

fn read_coordinators(disk: &dyn Disk) -> Option<Coordinators> {
    let file = disk.open(NAME).ok()?;
    let mut bytes = vec![0; file.size().ok()?.min(1 << 16) as usize];
    file.read_exact_at(&mut bytes, 0).ok()?;
    let bytes = bytes.get(VERSION_BYTES..)?;
    let (coordinators, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.starts_with(&crc32c::crc32c(&bytes[..bytes.len() - rest.len()]).to_le_bytes())
        .then_some(coordinators)
}
