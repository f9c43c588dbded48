//! A folder whose unsynced changes live in the process, so that SIGKILL is a power cut.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nordlicht_core::disk::{Disk, DiskFile, Space};
use nordlicht_core::lock;
use serde_json::json;

use super::Drill;
use super::file::{Contents, VolatileFile};
use crate::RealDisk;

/// A new file has a name with this prefix until the folder is synced.
const UNSYNCED: &str = ".unsynced-";

pub struct VolatileDisk {
    real: Arc<RealDisk>,
    drill: Arc<Drill>,
    folder: Mutex<Folder>,
}

#[derive(Default)]
struct Folder {
    /// The folder as the node sees it, with each file's real name.
    files: BTreeMap<String, String>,
    /// The files that are open, or have unsynced writes.
    open: BTreeMap<String, Arc<Contents>>,
    /// What makes the real folder the same, in order.
    unsynced: VecDeque<Change>,
    created: u64,
}

enum Change {
    Rename { from: String, to: String },
    Remove(String),
}

impl Change {
    fn new_name(&self) -> Option<&String> {
        if let Self::Rename { to, .. } = self { Some(to) } else { None }
    }
}

impl VolatileDisk {
    pub fn new(real: Arc<RealDisk>, drill: Arc<Drill>) -> io::Result<Self> {
        let mut folder = Folder::default();
        for name in real.list()? {
            if name.starts_with(UNSYNCED) {
                real.remove(&name)?;
            } else {
                folder.files.insert(name.clone(), name);
            }
        }
        Ok(Self { real, drill, folder: Mutex::new(folder) })
    }

    fn file(&self, name: &str, create: bool) -> io::Result<Box<dyn DiskFile>> {
        let folder = &mut *lock(&self.folder);
        folder.open.retain(|_, contents| Arc::strong_count(contents) > 1 || !contents.is_synced());
        if create && !folder.files.contains_key(name) {
            self.drill.demand_space()?;
            folder.created += 1;
            let real_name = format!("{UNSYNCED}{}", folder.created);
            self.real.create(&real_name)?;
            folder.unsynced.push_back(Change::Rename { from: real_name.clone(), to: name.to_owned() });
            folder.files.insert(name.to_owned(), real_name);
            self.drill.witness(&json!({ "event": "created", "file": name }));
        }
        let real_name = folder.files.get(name).ok_or_else(|| not_found(name))?;
        let contents = match folder.open.entry(name.to_owned()) {
            // Somebody else may have deleted it.
            Entry::Occupied(open) => self.real.open(real_name).map(|_| open.into_mut())?,
            Entry::Vacant(place) => place.insert(Arc::new(Contents::new(name, self.real.open(real_name)?)?)),
        };
        Ok(Box::new(VolatileFile { contents: contents.clone(), drill: self.drill.clone() }))
    }
}

impl Disk for VolatileDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.folder).files.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.file(name, true)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.file(name, false)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut folder = lock(&self.folder);
        let real_name = folder.files.remove(from).ok_or_else(|| not_found(from))?;
        let contents = folder.open.remove(from);
        folder.open.remove(to);
        if let Some(contents) = contents {
            to.clone_into(&mut lock(&contents.name));
            folder.open.insert(to.to_owned(), contents);
        }
        folder.files.insert(to.to_owned(), real_name);
        folder.unsynced.push_back(Change::Rename { from: from.to_owned(), to: to.to_owned() });
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = lock(&self.folder);
        folder.files.remove(name).ok_or_else(|| not_found(name))?;
        folder.open.remove(name);
        folder.unsynced.push_back(Change::Remove(name.to_owned()));
        Ok(())
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.drill.delay_sync();
        {
            let Folder { files, unsynced, .. } = &mut *lock(&self.folder);
            while let Some(change) = unsynced.front() {
                match change {
                    Change::Remove(name) => self.real.remove(name)?,
                    Change::Rename { from, to } => {
                        self.real.rename(from, to)?;
                        // Mostly the node knows it by one of these names, which spares a search.
                        let later = unsynced.iter().filter_map(Change::new_name);
                        let name = later.chain(files.keys()).find(|name| files.get(*name) == Some(from));
                        if let Some(name) = name.cloned() {
                            files.insert(name, to.clone());
                        }
                        self.drill.witness(&json!({ "event": "named", "file": to }));
                    }
                }
                unsynced.pop_front();
            }
        }
        self.real.sync_folder()
    }

    fn space(&self) -> io::Result<Space> {
        let space = self.real.space()?;
        Ok(Space { free: if self.drill.faults().disk_full { 0 } else { space.free }, ..space })
    }
}

impl Drill {
    pub(super) fn demand_space(&self) -> io::Result<()> {
        if self.faults().disk_full { Err(nix::Error::ENOSPC.into()) } else { Ok(()) }
    }

    /// A stalled sync ends when its fault does.
    pub(super) fn delay_sync(&self) {
        let start = std::time::Instant::now();
        while let Some(left) =
            Duration::from_millis(self.faults().fsync_delay_ms).checked_sub(start.elapsed())
        {
            std::thread::sleep(left.min(Duration::from_millis(5)));
        }
    }
}

fn not_found(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{name}: no such file"))
}
