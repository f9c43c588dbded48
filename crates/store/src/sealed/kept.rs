//! How far retention has gone in a folder, so that coordinators from a backup take no expired file for lost.

use std::io;

use nordlicht_wire::Window;

use super::Sealed;

/// An empty file, which is renamed, so that it needs no room on a full disk.
const PREFIX: &str = "readings.kept-from-";

impl Sealed {
    /// Files that end by this window may have been deleted on purpose.
    pub fn kept_from(&self) -> io::Result<Window> {
        let mut highest = Window(0);
        self.disk().for_each_name(&mut |name| {
            let marked = name.strip_prefix(PREFIX).and_then(|window| window.parse().ok());
            highest = highest.max(Window(marked.unwrap_or(0)));
        })?;
        Ok(highest)
    }

    /// Call it before such files are deleted.
    pub fn keep_from(&self, window: Window) -> io::Result<()> {
        let name = |window: Window| format!("{PREFIX}{}", window.0);
        match self.kept_from()? {
            before if before == window => return Ok(()),
            before if window == Window(0) => self.disk().remove(&name(before))?,
            Window(0) => drop(self.disk().create(&name(window))?),
            before => self.disk().rename(&name(before), &name(window))?,
        }
        self.disk().sync_folder()
    }
}
