//! A cluster's folder for whoever runs for long, and may see keys rotated and nodes replaced.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::Result;

use super::{ClusterDir, IN_FORCE, KEYS};

/// The inode, length and time of the last change of each file that a [`ClusterDir`] is read from.
type Stamps = [Option<(u64, u64, i64, i64)>; 2];

pub struct PresentDir(Mutex<(Stamps, Arc<ClusterDir>)>);

impl PresentDir {
    pub fn open(dir: &Path) -> Result<Self> {
        Ok(Self(Mutex::new((stamps(dir), ClusterDir::open(dir)?.into()))))
    }

    /// What the folder holds now, or what it last held while it can't be read.
    pub fn get(&self) -> Arc<ClusterDir> {
        let mut last = self.0.lock().expect("reading doesn't panic");
        let now = stamps(&last.1.path);
        if now != last.0
            && let Ok(dir) = ClusterDir::open_in_force(&last.1.path)
        {
            *last = (now, dir.into());
        }
        last.1.clone()
    }
}

fn stamps(dir: &Path) -> Stamps {
    [KEYS, IN_FORCE].map(|name| {
        dir.join(name).metadata().ok().map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
    })
}
