//! Release 0.5 saved readings in `MOUNT_POINT.unmounted` while a gateway's disk was not mounted, and later brought them to
//! the disk. A note in that folder says that there is a disk to be mounted.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use nordlicht_core::folder::USE_THIS_DISK;

use crate::folder::is_saved_data;

/// It has the number of levels from the data folder up to the mount point.
const NOTE: &str = "mount-point";
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// What release 0.5 may have made beside `data`, and beside each folder above it.
fn places(data: &Path) -> impl Iterator<Item = PathBuf> {
    data.ancestors().map_while(move |mount_point| {
        let name = [mount_point.file_name()?, OsStr::new("unmounted")].join(OsStr::new("."));
        Some(mount_point.with_file_name(name).join(data.strip_prefix(mount_point).ok()?))
    })
}

/// Fails if such readings have not been brought yet, since this release would never read them.
pub fn refuse_unbrought_readings(data: &Path) -> Result<()> {
    let has_readings = |folder: &PathBuf| {
        let mut files = fs::read_dir(folder).into_iter().flatten().flatten();
        files.any(|file| file.file_name().to_str().is_some_and(is_saved_data))
    };
    let data = std::path::absolute(data)?;
    match places(&data).map(|place| place.join("data")).find(has_readings) {
        Some(folder) => bail!(
            "refusing to start: release 0.5 has saved readings in {}, and has not brought them to {}. Nothing was changed; mount the disk, run 0.5.1 until it has changed to the disk, and upgrade then",
            folder.display(),
            data.display()
        ),
        None => Ok(()),
    }
}

/// Waits while a noted disk is not mounted. Until the upgrade is complete no coordinator commits folders, so the gateway
/// would ack readings into the bare mount point.
pub fn await_noted_disk(data: &Path) -> Result<()> {
    let (data, mut has_complained) = (std::path::absolute(data)?, false);
    while let Some(note) = places(&data).map(|place| place.join(NOTE)).find(|it| lacks_mount(&data, it)) {
        if data.join(USE_THIS_DISK).exists() {
            // A note that stays only makes the next start ask again.
            fs::remove_file(note).ok();
            break;
        }
        if !std::mem::replace(&mut has_complained, true) {
            tracing::error!(
                "not serving: by {}, the disk of {} is not mounted. Mount it. If it is lost, create the empty file \
                 {USE_THIS_DISK} in the data folder",
                note.display(),
                data.display()
            );
        }
        std::thread::sleep(LOOK_EVERY);
    }
    Ok(())
}

fn lacks_mount(data: &Path, note: &Path) -> bool {
    let device = |folder: &Path| folder.metadata().map(|it| it.dev());
    let is_mount_point =
        |it: &Path| matches!((device(it), device(&it.join(".."))), (Ok(own), Ok(above)) if own != above);
    let levels = fs::read_to_string(note).ok().and_then(|text| text.parse::<usize>().ok());
    levels.is_some_and(|levels| data.ancestors().position(is_mount_point).is_none_or(|found| found > levels))
}
