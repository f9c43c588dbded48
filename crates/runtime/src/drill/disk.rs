//! A folder whose unsynced changes live in the process, so that SIGKILL is a power cut.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nordlicht_core::disk::{Disk, DiskFile, Space};
use nordlicht_core::lock;

use super::Drill;
use super::file::{Contents, VolatileFile};
use crate::RealDisk;

/// A new file has a name with this prefix until the folder is synced.
const UNSYNCED: &str = ".unsynced-";

pub struct VolatileDisk {
    real: RealDisk,
    drill: Arc<Drill>,
    folder: Mutex<Folder>,
}

#[derive(Default)]
struct Folder {
    /// The folder as the node sees it.
    files: BTreeMap<String, Entry>,
    /// What makes the real folder the same, in order.
    unsynced: VecDeque<Change>,
    created: u64,
}

struct Entry {
    real_name: String,
    /// Kept while the file is open or has unsynced writes.
    contents: Option<Arc<Contents>>,
}

enum Change {
    Rename { from: String, to: String },
    Remove(String),
}

impl VolatileDisk {
    pub fn new(real: RealDisk, drill: Arc<Drill>) -> io::Result<Self> {
        let mut folder = Folder::default();
        for name in real.list()? {
            if name.starts_with(UNSYNCED) {
                real.remove(&name)?;
            } else {
                folder.files.insert(name.clone(), Entry { real_name: name, contents: None });
            }
        }
        Ok(Self { real, drill, folder: Mutex::new(folder) })
    }

    fn file(&self, name: &str, create: bool) -> io::Result<Box<dyn DiskFile>> {
        let folder = &mut *lock(&self.folder);
        for entry in folder.files.values_mut() {
            entry.contents.take_if(|contents| Arc::strong_count(contents) == 1 && contents.is_synced());
        }
        if create && !folder.files.contains_key(name) {
            self.drill.demand_space()?;
            folder.created += 1;
            let real_name = format!("{UNSYNCED}{}", folder.created);
            self.real.create(&real_name)?;
            folder.unsynced.push_back(Change::Rename { from: real_name.clone(), to: name.to_owned() });
            folder.files.insert(name.to_owned(), Entry { real_name, contents: None });
        }
        let entry = folder.files.get_mut(name).ok_or_else(|| not_found(name))?;
        let contents = match &entry.contents {
            Some(contents) => contents,
            None => entry.contents.insert(Arc::new(Contents::new(name, self.real.open(&entry.real_name)?)?)),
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
        let entry = folder.files.remove(from).ok_or_else(|| not_found(from))?;
        if let Some(contents) = &entry.contents {
            to.clone_into(&mut lock(&contents.name));
        }
        folder.files.insert(to.to_owned(), entry);
        folder.unsynced.push_back(Change::Rename { from: from.to_owned(), to: to.to_owned() });
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = lock(&self.folder);
        folder.files.remove(name).ok_or_else(|| not_found(name))?;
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
                        if let Some(entry) = files.values_mut().find(|entry| entry.real_name == *from) {
                            entry.real_name.clone_from(to);
                        }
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
