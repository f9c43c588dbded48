//! What a `kill` does to a node's data folder.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use nordlicht_scenario::{DiskAtRestart, Draws};

const TORN_BYTES: u64 = 4096;
const FLIPS_PER_FILE: u64 = 4;

/// Copies a running node's folder. A copy during which it changed is no state that the disk ever had, and is
/// made again. A log that never rests is the exception: any prefix of it is such a state.
pub fn remember(data: &Path) -> Result<()> {
    for _ in 0..5 {
        let before = files(data)?;
        if copy(data, &old(data)).is_ok() && files(data)? == before {
            return Ok(());
        }
    }
    copy(data, &old(data))
}

pub fn apply(data: &Path, disk: DiskAtRestart, draws: Draws) -> Result<()> {
    let outcome = match disk {
        DiskAtRestart::Intact => Ok(()),
        DiskAtRestart::Empty => empty(data),
        DiskAtRestart::Old => copy(&old(data), data),
        DiskAtRestart::Torn => tear(data),
        DiskAtRestart::Corrupt => corrupt(data, draws),
    };
    outcome.with_context(|| format!("cannot change {}", data.display()))
}

fn old(data: &Path) -> PathBuf {
    data.with_added_extension("old")
}

pub fn empty(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder)?;
    files(folder)?.into_iter().try_for_each(|file| Ok(fs::remove_file(file.path)?))
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    empty(to)?;
    for file in files(from)? {
        let target = to.join(file.path.strip_prefix(from)?);
        // These never change in place, and a long past has gigabytes of them.
        if file.path.extension().is_some_and(|extension| extension == "sealed" || extension == "windows") {
            fs::hard_link(&file.path, target)?;
        } else {
            fs::copy(&file.path, target)?;
        }
    }
    Ok(())
}

/// A node that has saved nothing, such as a relay, has nothing to lose.
fn tear(data: &Path) -> Result<()> {
    let is_readings = |file: &Found| file.path.extension().is_some_and(|extension| extension == "seg");
    let newest = files(data)?
        .into_iter()
        .filter(|file| file.size > 0)
        .max_by_key(|file| (is_readings(file), file.modified));
    if let Some(file) = newest {
        open_alone(&file.path)?.set_len(file.size.saturating_sub(TORN_BYTES))?;
    }
    Ok(())
}

fn corrupt(data: &Path, draws: Draws) -> Result<()> {
    for (number, found) in (0..).zip(files(data)?).filter(|(_, found)| found.size > 0) {
        let file = open_alone(&found.path)?;
        for flip in 0..FLIPS_PER_FILE {
            let bit = draws.fork(number).below(flip, found.size * 8);
            let mut byte = [0];
            file.read_exact_at(&mut byte, bit / 8)?;
            file.write_all_at(&[byte[0] ^ (1 << (bit % 8))], bit / 8)?;
        }
    }
    Ok(())
}

/// For writing, without harm to another disk that shares the file.
fn open_alone(path: &Path) -> Result<File> {
    if fs::metadata(path)?.nlink() > 1 {
        let own = path.with_added_extension("own");
        fs::copy(path, &own)?;
        fs::rename(own, path)?;
    }
    Ok(File::options().read(true).write(true).open(path)?)
}

#[derive(PartialEq)]
struct Found {
    path: PathBuf,
    size: u64,
    modified: SystemTime,
}

/// By name. A data folder is flat, and a file that vanishes meanwhile is left out.
fn files(folder: &Path) -> Result<Vec<Found>> {
    let entries = fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))?;
    let describe = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok().filter(fs::Metadata::is_file)?;
        Some(Found { path: entry.path(), size: metadata.len(), modified: metadata.modified().ok()? })
    };
    let mut files: Vec<Found> = entries.flatten().filter_map(describe).collect();
    files.sort_by(|a, b| a.path.cmp(&b.path));
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_disk_loses_what_it_should() {
        let root = tempfile::tempdir().unwrap();
        let data = root.path().join("data");
        let (log, index) = (data.join("readings-1.seg"), data.join("readings-1.idx"));
        let damage = |disk| apply(&data, disk, Draws::new(1, "test")).unwrap();
        fs::create_dir(&data).unwrap();
        fs::write(&log, [0; 5000]).unwrap();
        remember(&data).unwrap();
        fs::write(&log, [0; 9000]).unwrap();
        fs::write(&index, [0; 100]).unwrap();

        damage(DiskAtRestart::Torn);
        assert_eq!((fs::read(&log).unwrap().len(), fs::read(&index).unwrap().len()), (9000 - 4096, 100));
        damage(DiskAtRestart::Corrupt);
        assert_eq!(fs::read(&log).unwrap().iter().map(|byte| byte.count_ones()).sum::<u32>(), 4);
        damage(DiskAtRestart::Old);
        assert!(fs::read(&log).unwrap() == [0; 5000] && !index.exists());
        damage(DiskAtRestart::Empty);
        assert!(files(&data).unwrap().is_empty());
    }
}
