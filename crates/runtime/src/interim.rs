//! Where a gateway saves while its disk is not mounted.
//!
//! No process without root can reach a folder under a mount, so readings must not go into the bare mount point. A
//! gateway that runs on its disk leaves a note beside that, in `MOUNT_POINT.unmounted`. If it later finds the note and
//! no mount, it saves there. It starts there too until it has brought those readings to its disk.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::files::{OWNER_ONLY, folder_of, replace};
use crate::{NodeConfig, RealDisk, folder};

const NOTE: &str = "mount-point";
const DATA: &str = "data";
/// What [`DATA`] is called once the disk has all of it.
const BROUGHT: &str = "brought";
/// A place is made only for the data folder's own mount, or its parent's. One further up, such as /tmp, is not the
/// gateway's alone.
const MADE_FOR: usize = 2;

/// The folder to run on instead of `own`, if any.
pub fn choose(own: &RealDisk, config: &NodeConfig) -> Result<Option<RealDisk>> {
    let data = std::path::absolute(&config.data)?;
    let place = match places(&data).find(|place| lacks_its_mount(&data, place)) {
        Some(place) => {
            tracing::error!(
                "the disk of {} is not mounted, so readings go to {}. See DiskDisplaced in the runbook",
                data.display(),
                place.join(DATA).display()
            );
            place
        }
        None => {
            note_mount(&data);
            let is_in_use = |place: &PathBuf| {
                let mut files = fs::read_dir(place.join(DATA)).into_iter().flatten().flatten();
                files.any(|it| it.file_name().to_str().is_some_and(folder::must_be_brought))
            };
            let Some(place) = places(&data).find(is_in_use) else { return Ok(None) };
            own.write_names().ok();
            place
        }
    };
    let there = NodeConfig { data: place.join(DATA), ..config.clone() };
    let interim = RealDisk::open(&there.data)?;
    folder::inspect(&interim, &there)?;
    Ok(Some(interim.standing_in_for(own)))
}

/// Whether what the configured path leads to is still the bare mount point, whatever that holds.
pub fn awaits_its_disk(held: &RealDisk) -> bool {
    let data = held.stands_in_for.as_ref().and_then(|it| std::path::absolute(it).ok());
    data.zip(held.as_interim()).is_some_and(|(data, folder)| lacks_its_mount(&data, folder_of(folder)))
}

fn lacks_its_mount(data: &Path, place: &Path) -> bool {
    let noted = fs::read_to_string(place.join(NOTE)).ok().and_then(|it| it.parse::<usize>().ok());
    noted.is_some_and(|noted| mount_height(data).is_none_or(|height| height > noted))
}

/// How many levels above `data` its mount point is. The note has that and no path, since folders may be renamed.
fn mount_height(data: &Path) -> Option<usize> {
    data.ancestors().position(is_mount_point)
}

/// The next start is on the disk. The folder is kept until the next one takes its place.
pub fn retire(folder: &Path) -> Result<()> {
    let brought = folder.with_file_name(BROUGHT);
    let rename = || {
        if folder.exists() {
            fs::remove_dir_all(&brought).ok();
            fs::rename(folder, &brought)?;
        }
        File::open(folder_of(folder))?.sync_all()
    };
    rename().with_context(|| format!("cannot rename {}", folder.display()))
}

/// Beside `data` and beside each folder above it, in that order.
fn places(data: &Path) -> impl Iterator<Item = PathBuf> {
    data.ancestors().map_while(move |above| {
        let name = [above.file_name()?, OsStr::new("unmounted")].join(OsStr::new("."));
        Some(above.with_file_name(name).join(data.strip_prefix(above).ok()?))
    })
}

fn is_mount_point(folder: &Path) -> bool {
    let device = |it: &Path| it.metadata().map(|it| it.dev());
    matches!((device(folder), device(&folder.join(".."))), (Ok(own), Ok(above)) if own != above)
}

/// Leaves one note, in the nearest place that the mount doesn't hide, or none if there is no mount.
fn note_mount(data: &Path) {
    let mount = mount_height(data);
    let mut is_noted = false;
    for (level, place) in places(data).enumerate() {
        let note = || {
            let height = mount.filter(|height| *height <= level && !is_noted)?;
            if level == height && height < MADE_FOR {
                make(&place).ok();
            }
            replace(&place.join(NOTE), &height.to_string(), OWNER_ONLY).ok()
        };
        match note() {
            Some(()) => is_noted = true,
            None => _ = fs::remove_file(place.join(NOTE)),
        }
    }
    let unnoted = mount.filter(|height| *height < MADE_FOR && !is_noted);
    if let Some(place) = unnoted.and_then(|height| places(data).nth(height)) {
        tracing::warn!(
            "cannot write to {}, which is where readings would go if the disk were not mounted",
            place.display()
        );
    }
}

fn make(place: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(place)?;
    place.ancestors().skip(1).take(MADE_FOR).try_for_each(|above| File::open(above)?.sync_all())
}
