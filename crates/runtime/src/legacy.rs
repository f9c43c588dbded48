//! Release 0.5 saved readings in `MOUNT_POINT.unmounted` while a gateway's disk was not mounted, and later brought them to
//! the disk.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};

use crate::folder::is_saved_data;

/// Fails if such readings have not been brought yet, since this release would never read them.
pub fn refuse_unbrought_readings(data: &Path) -> Result<()> {
    let has_readings = |folder: &PathBuf| {
        let mut files = fs::read_dir(folder).into_iter().flatten().flatten();
        files.any(|file| file.file_name().to_str().is_some_and(is_saved_data))
    };
    let data = std::path::absolute(data)?;
    let beside = |mount_point: &Path| {
        let name = [mount_point.file_name()?, OsStr::new("unmounted")].join(OsStr::new("."));
        Some(mount_point.with_file_name(name).join(data.strip_prefix(mount_point).ok()?).join("data"))
    };
    match data.ancestors().map_while(beside).find(has_readings) {
        Some(folder) => bail!(
            "refusing to start: release 0.5 has saved readings in {}, and has not brought them to {}. Nothing was changed; mount the disk, run 0.5.1 until it has changed to the disk, and upgrade then",
            folder.display(),
            data.display()
        ),
        None => Ok(()),
    }
}
