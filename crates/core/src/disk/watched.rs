//! Tells a bad sector from an outage of the disk. Both fail reads with `EIO`, but only the first has lost bytes.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use super::{Disk, DiskFile, Space, is_bad_sector};
use crate::ranges::overlap;
use crate::{Mono, lock};

/// A place is given up once it has failed for this long while other places could be read.
pub const BAD_SECTOR_AFTER: Duration = Duration::from_secs(20);
/// The most that one look adds to that time.
const LONGEST_STEP: Duration = Duration::from_secs(2);
const MOST_SUSPECTS: usize = 64;
const MOST_RETRIED_BYTES: u64 = 16 << 20;
/// A disk on which so many files can't be read doesn't work.
const FILES_PROBED: usize = 16;

/// A folder whose reads fail as [`is_bad_sector`] only once that is proven. It needs calls of [`Disk::look`].
#[derive(Clone)]
pub struct WatchedDisk(Arc<Watch>);

struct Watch {
    disk: Arc<dyn Disk>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// The file that the last probe read.
    witness: Option<String>,
    /// When the last look was, if the disk worked then.
    worked: Option<Mono>,
    /// By file: the read that failed first, and for how long it has.
    suspects: BTreeMap<String, (Range<u64>, Duration)>,
}

impl WatchedDisk {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self(Arc::new(Watch { disk, seen: Mutex::default() }))
    }

    fn watched(&self, name: &str, file: Box<dyn DiskFile>) -> Box<dyn DiskFile> {
        Box::new(WatchedFile { watch: self.0.clone(), name: name.to_owned(), file })
    }
}

impl Watch {
    /// Reads a byte from the medium. A folder without any only has to be listed.
    fn probe(&self) -> io::Result<()> {
        let has_a_byte = |name: &str| {
            let file = self.disk.open(name)?;
            let Some(last) = file.size()?.checked_sub(1) else { return Ok(false) };
            file.uncache();
            file.read_exact_at(&mut [0], 0).or_else(|_| file.read_exact_at(&mut [0], last)).map(|()| true)
        };
        let witness = lock(&self.seen).witness.clone();
        if witness.is_some_and(|name| matches!(has_a_byte(&name), Ok(true))) {
            return Ok(());
        }
        let mut errors = Vec::new();
        for name in self.disk.list()? {
            match has_a_byte(&name) {
                Ok(true) => {
                    lock(&self.seen).witness = Some(name);
                    return Ok(());
                }
                Err(error) if !is_gone(&error) => errors.push(error),
                _ => {}
            }
            if errors.len() == FILES_PROBED {
                break;
            }
        }
        errors.pop().map_or(Ok(()), Err)
    }

    fn still_fails(&self, name: &str, place: &Range<u64>) -> bool {
        let mut buffer = vec![0; (place.end - place.start).min(MOST_RETRIED_BYTES) as usize];
        let outcome = self.disk.open(name).and_then(|file| file.read_exact_at(&mut buffer, place.start));
        outcome.is_err_and(|error| !is_gone(&error))
    }

    /// Notes a read that has failed with `EIO`, and says whether its bytes are lost.
    fn is_lost(&self, name: &str, place: Range<u64>) -> bool {
        let failed_for = {
            let suspects = &mut lock(&self.seen).suspects;
            if suspects.len() < MOST_SUSPECTS {
                suspects.entry(name.to_owned()).or_insert((place.clone(), Duration::ZERO));
            }
            suspects.get_mut(name).map(|(first, failed_for)| {
                // The place has failed again, so its proof is as good as new.
                if overlap(first, &place) {
                    *failed_for = BAD_SECTOR_AFTER.min(*failed_for);
                }
                *failed_for
            })
        };
        failed_for >= Some(BAD_SECTOR_AFTER) && self.probe().is_ok()
    }
}

fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
}

impl Disk for WatchedDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.disk.list()
    }

    fn for_each_name(&self, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        self.0.disk.for_each_name(visit)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(self.watched(name, self.0.disk.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(self.watched(name, self.0.disk.open(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.disk.remove(name)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.0.disk.sync_folder()
    }

    fn space(&self) -> io::Result<Space> {
        self.0.disk.space()
    }

    /// Also reads again the places that have failed.
    fn look(&self, now: Mono) -> io::Result<()> {
        let Watch { seen, .. } = &*self.0;
        let outcome = self.0.probe();
        let before = std::mem::replace(&mut lock(seen).worked, outcome.is_ok().then_some(now));
        outcome?;
        let step = before.map_or(Duration::ZERO, |before| now.since(before).min(LONGEST_STEP));
        let suspects = lock(seen).suspects.clone();
        for (name, (place, failed_for)) in suspects {
            // One that is proven is left alone, since each failure costs a disk seconds. The proof lapses unless it is used.
            let is_proven = (BAD_SECTOR_AFTER..3 * BAD_SECTOR_AFTER).contains(&failed_for);
            let stays = is_proven || failed_for < BAD_SECTOR_AFTER && self.0.still_fails(&name, &place);
            match stays {
                true => lock(seen).suspects.insert(name, (place, failed_for + step)),
                false => lock(seen).suspects.remove(&name),
            };
        }
        Ok(())
    }
}

struct WatchedFile {
    watch: Arc<Watch>,
    name: String,
    file: Box<dyn DiskFile>,
}

impl DiskFile for WatchedFile {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let place = offset..offset.saturating_add(buffer.len() as u64);
        self.file.read_exact_at(buffer, offset).map_err(|error| {
            match is_bad_sector(&error) && !self.watch.is_lost(&self.name, place) {
                true => io::Error::other(format!("{}: {error}", self.name)),
                false => error,
            }
        })
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_size(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn uncache(&self) {
        self.file.uncache();
    }
}
