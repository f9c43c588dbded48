//! Files that can't be read. What could not be read is not thereby lost, so none is deleted or written over.
//!
//! A file that keeps failing gets another name, which frees its own for a replacement. It is tried again from
//! then on, and merged into the replacement if it can be read after all.

use std::collections::VecDeque;
use std::io;
use std::sync::Mutex;
use std::time::Duration;

use nordlicht_core::disk::Disk;
use nordlicht_core::lock;

/// A file is set aside once it has failed for this long.
pub const SET_ASIDE_AFTER: Duration = Duration::from_secs(3);
const ENDING: &str = ".unreadable";

/// The names of the files that are set aside, the next to be tried first.
#[derive(Default)]
pub struct Aside(Mutex<VecDeque<String>>);

/// The name that a file had before it was set aside.
pub fn former_name(name: &str) -> Option<&str> {
    Some(name.strip_suffix(ENDING)?.rsplit_once('.')?.0)
}

impl Aside {
    /// Learns which of the folder's files are set aside.
    pub fn find(&self, names: &[String]) {
        *lock(&self.0) = names.iter().filter(|name| former_name(name).is_some()).cloned().collect();
    }

    pub fn put(&self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        let is_free = |new: &String| !lock(&self.0).contains(new);
        let new = (0..).map(|number| format!("{name}.{number}{ENDING}")).find(is_free).expect("no end");
        disk.rename(name, &new)?;
        tracing::error!("history: {name} can't be read, and is kept as {new}");
        lock(&self.0).push_back(new);
        Ok(())
    }

    /// The next to try. It comes round again unless it is removed.
    pub fn next(&self) -> Option<String> {
        let mut names = lock(&self.0);
        let name = names.pop_front()?;
        names.push_back(name.clone());
        Some(name)
    }

    pub fn remove(&self, disk: &dyn Disk, name: &str) {
        match disk.remove(name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!("can't remove {name}: {error}")
            }
            _ => lock(&self.0).retain(|it| it != name),
        }
    }

    pub fn count(&self) -> usize {
        lock(&self.0).len()
    }
}
