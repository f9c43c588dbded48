//! Remembers that the log ended in a torn write. The next index hides that, and the coordinators may not have heard.

use std::io;

use nordlicht_core::disk::Disk;

use super::unless_missing;

/// An empty file.
const NAME: &str = "readings.torn";

pub struct Tear {
    /// By this start, or by an earlier one that nobody heard.
    pub was_found: bool,
    is_news: bool,
    is_noted: bool,
}

impl Tear {
    pub fn load(disk: &dyn Disk, is_torn: bool) -> io::Result<Self> {
        let mut is_noted = false;
        disk.for_each_name(&mut |name| is_noted |= name == NAME)?;
        Ok(Self { was_found: is_torn || is_noted, is_news: is_torn || is_noted, is_noted })
    }

    pub fn forget(&mut self) {
        self.is_news = false;
    }

    /// Call it before any index is saved.
    pub fn save(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.is_news != self.is_noted {
            if self.is_news { disk.create(NAME).map(drop) } else { unless_missing(disk.remove(NAME)) }?;
            disk.sync_folder()?;
            self.is_noted = self.is_news;
        }
        Ok(())
    }
}
