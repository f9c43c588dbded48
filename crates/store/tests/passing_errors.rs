//! A disk whose reads fail for a moment, as when its controller resets or its SAN path drops.

#[allow(dead_code)]
mod common;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use nordlicht_core::Mono;
use nordlicht_core::catalogue::FileId;
use nordlicht_core::disk::{Disk, DiskFile, MemoryDisk, Space, WatchedDisk};
use nordlicht_store::{Check, Encoder, Row, Scrub, Sealed};
use nordlicht_wire::Window;

struct Flaky<T>(T, Arc<AtomicBool>);

impl Disk for Flaky<MemoryDisk> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.0.create(name)
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(Flaky(self.0.open(name)?, self.1.clone())))
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn sync_folder(&self) -> io::Result<()> {
        self.0.sync_folder()
    }
    fn space(&self) -> io::Result<Space> {
        self.0.space()
    }
}

impl DiskFile for Flaky<Box<dyn DiskFile>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        const EIO: i32 = 5;
        if self.1.load(Relaxed) {
            Err(io::Error::from_raw_os_error(EIO))
        } else {
            self.0.read_exact_at(buffer, offset)
        }
    }
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }
    fn set_size(&self, size: u64) -> io::Result<()> {
        self.0.set_size(size)
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

const FILES: u64 = 1000;

struct Folder {
    disk: MemoryDisk,
    is_failing: Arc<AtomicBool>,
    sealed: Sealed,
    scrub: Scrub,
    now: u64,
}

impl Folder {
    fn on(disk: MemoryDisk) -> Self {
        let is_failing = Arc::new(AtomicBool::new(false));
        let sealed = Sealed::new(Arc::new(Flaky(disk.clone(), is_failing.clone())));
        Self { disk, is_failing, scrub: Scrub::new(sealed.clone()), sealed, now: 0 }
    }

    fn filled() -> Self {
        let folder = Self::on(MemoryDisk::new());
        for period in 0..FILES {
            let window = Window(period * 3000);
            let mut file = folder.sealed.create(FileId::new(window..window.plus(3000), 1, 0), &[0]).unwrap();
            file.push(vec![Encoder::default().encode(0, &[Row { window, ..Row::default() }])]).unwrap();
            file.finish().unwrap().unwrap();
        }
        folder
    }

    /// Returns how many files count afterwards.
    fn scrub(&mut self, seconds: u64, is_failing: bool) -> u64 {
        self.is_failing.store(is_failing, Relaxed);
        for _ in 0..4 * seconds {
            self.now += 250_000;
            self.scrub.step(Mono(self.now)).ok();
        }
        self.sealed.list().unwrap().len() as u64
    }

    fn marked(&self) -> usize {
        self.disk.files().iter().filter(|file| file.0.ends_with(".damaged")).count()
    }
}

#[test]
fn a_moment_of_read_errors_costs_no_file() {
    let mut folder = Folder::filled();
    assert_eq!(folder.scrub(3, true), FILES);
    let first = folder.sealed.list().unwrap()[0];
    assert!(folder.sealed.verify(first, Check::Bytes).is_err());
    assert_eq!((folder.scrub(60, false), folder.sealed.changes(), folder.marked()), (FILES, 0, 0));
}

#[test]
fn files_that_stay_unreadable_stop_counting_and_count_again_once_the_disk_is_well() {
    let mut folder = Folder::filled();
    assert!(folder.scrub(60, true) < FILES);
    let changes = folder.sealed.changes();
    assert_eq!((folder.marked(), folder.scrub(40, false)), (0, FILES));
    assert!(folder.sealed.changes() > changes, "the coordinators have to hear of it");
}

#[test]
fn every_file_counts_as_soon_as_a_disk_that_was_seen_to_be_out_is_back() {
    let mut folder = Folder::filled();
    folder.sealed = Sealed::new(Arc::new(WatchedDisk::new(Arc::new(Flaky(
        folder.disk.clone(),
        folder.is_failing.clone(),
    )))));
    folder.scrub = Scrub::new(folder.sealed.clone());
    assert_eq!([folder.scrub(1, false), folder.scrub(60, true), folder.scrub(60, false)], [FILES; 3]);
}

#[test]
fn of_the_files_marked_as_damaged_a_start_takes_back_the_sound_ones() {
    let disk = Folder::filled().disk;
    let names: Vec<_> = disk.files().into_iter().map(|file| file.0).collect();
    disk.flip_bit(&names[0], 100);
    names.iter().for_each(|name| disk.rename(name, &name.replace(".sealed", ".damaged")).unwrap());
    let mut folder = Folder::on(disk);
    assert_eq!((folder.scrub(60, false), folder.marked()), (FILES - 1, 1));
}
