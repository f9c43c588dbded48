//! A relay's listeners, on its disk. If it restarts while the other relay is down, nobody can lend it those, and direct
//! devices would get no command until they greeted. The file is only a head start, so nothing waits for the disk.

use std::hash::BuildHasher;
use std::io;
use std::ops::DerefMut;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

use nordlicht_core::disk::Disk;
use nordlicht_core::message::control::Listener;
use nordlicht_core::{ClusterMap, Mono, WallTime};
use nordlicht_wire::RegionId;
use rustc_hash::FxBuildHasher;

use crate::subscriptions::LIFETIME;
use crate::{Dispatch, List};

const NAME: &str = "listeners";
const MOST_BYTES: u64 = 256 << 20;
/// Between two savings. A long list is saved less often.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_FOR_EACH: Duration = Duration::from_micros(50);

type Lists<T> = Vec<(RegionId, T)>;
type Snapshot = (WallTime, Lists<List>);

pub struct AddressBook {
    saved: Receiver<Lists<Vec<Listener>>>,
    to_save: SyncSender<Snapshot>,
    /// `None` until the saved lists have been handed on.
    due: Option<Mono>,
}

impl AddressBook {
    /// Starts the thread that uses the disk.
    pub fn open(disk: Arc<dyn Disk>, wall: WallTime) -> io::Result<Self> {
        let ((found, saved), (to_save, queue)) = (mpsc::channel(), mpsc::sync_channel(1));
        std::thread::Builder::new().name("address book".into()).spawn(move || {
            _ = found.send(read(&*disk, wall).unwrap_or_default());
            keep_up(&*disk, queue);
        })?;
        Ok(Self { saved, to_save, due: None })
    }

    /// Lends the dispatch the saved listeners of the feeders that are still this relay's, and later saves its lists.
    pub fn tick<D: DerefMut<Target = Dispatch>>(
        &mut self,
        (now, wall): (Mono, WallTime),
        (me, map): (u16, &ClusterMap),
        dispatch: impl Fn() -> D,
    ) {
        if let Ok(lists) = self.saved.try_recv() {
            for (region, mut listeners) in lists {
                listeners.retain(|it| map.placement(it.feeder).is_some_and(|it| it.relays.contains(&me)));
                dispatch().borrow(
                    now,
                    region,
                    listeners.into_iter().map(|it| Listener { partner: None, ..it }),
                );
            }
            self.due = Some(now + PAUSE);
        }
        if self.due.is_some_and(|due| now >= due) {
            let lists = dispatch().lists(now);
            let count: usize = lists.iter().map(|(_, listeners)| listeners.len()).sum();
            self.due = Some(now + PAUSE + PAUSE_FOR_EACH * count as u32);
            _ = self.to_save.try_send((wall, lists));
        }
    }
}

/// Writes the lists when their addresses have changed, and well before the file would be too old.
fn keep_up(disk: &dyn Disk, queue: impl IntoIterator<Item = Snapshot>) {
    let mut written = None;
    for (wall, lists) in queue {
        let listeners = lists.iter().flat_map(|(_, listeners)| listeners.iter());
        let print =
            listeners.map(|it| FxBuildHasher.hash_one((it.address, it.feeder))).fold(0, u64::wrapping_add);
        let is_current = |(at, saved)| saved == print && age(wall, at) < LIFETIME / 3;
        if !written.is_some_and(is_current) {
            written = write(disk, wall, &lists).ok().map(|()| (wall, print));
        }
    }
}

fn age(wall: WallTime, written: WallTime) -> Duration {
    Duration::from_micros(wall.0.abs_diff(written.0))
}

/// `None` if the file is missing or damaged, or its subscriptions have ended.
fn read(disk: &dyn Disk, wall: WallTime) -> Option<Lists<Vec<Listener>>> {
    let file = disk.open(NAME).ok()?;
    let mut bytes = vec![0; file.size().ok()?.min(MOST_BYTES) as usize];
    file.read_exact_at(&mut bytes, 0).ok()?;
    let (body, _) =
        bytes.split_last_chunk().filter(|(body, sum)| crc32c::crc32c(body).to_le_bytes() == **sum)?;
    let (written_us, lists): (u64, _) = postcard::from_bytes(body).ok()?;
    (age(wall, WallTime(written_us)) < LIFETIME).then_some(lists)
}

fn write(disk: &dyn Disk, wall: WallTime, lists: &[(RegionId, List)]) -> io::Result<()> {
    let lists = Vec::from_iter(lists.iter().map(|(region, listeners)| (region, &listeners[..])));
    let mut bytes = postcard::to_stdvec(&(wall.0, lists)).expect("plain data always encodes");
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    let file = disk.create(NAME)?;
    file.write_all_at(&bytes, 0)?;
    file.set_size(bytes.len() as u64)?;
    file.sync()?;
    disk.sync_folder()
}

#[cfg(test)]
mod tests {
    use nordlicht_core::disk::MemoryDisk;

    use super::*;

    #[test]
    fn the_last_lists_are_read_back_unless_they_are_old_or_damaged() {
        let listeners = |count| {
            let address = |port| ([10, 0, 0, 1], port).into();
            let listener = |port| Listener {
                address: address(port),
                feeder: 3,
                round_trip_ms: 9,
                is_first: true,
                partner: None,
            };
            Vec::from_iter((0..count).map(listener))
        };
        let (disk, at) = (MemoryDisk::new(), |seconds: u64| WallTime(seconds * 1_000_000));
        keep_up(
            &disk,
            [(1, 9), (2, 4), (40, 4), (50, 4)].map(|(s, count)| (at(s), vec![(2, listeners(count).into())])),
        );
        assert_eq!([139, 140].map(|s| read(&disk, at(s))), [Some(vec![(2, listeners(4))]), None]);
        disk.open(NAME).unwrap().write_all_at(&[77], 12).unwrap();
        assert_eq!(read(&disk, at(51)), None);
    }
}
