//! A day of records by region and time, from which aggregators make again what they have lost.
//!
//! A file has one span, as records laid end to end. It is synced when its span is over. Nothing waits for any of
//! this, and the oldest files go as soon as something else may need their room.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use nordlicht_wire::{RegionId, WINDOW_MS, Window};

use super::{Disk, DiskFile};
use crate::catalogue::SPAN_WINDOWS;

/// A day.
pub const KEPT_SPANS: usize = 8640;
/// A record begins with this, and its version, region, length and checksum.
const MAGIC: [u8; 3] = [0xD7, 0x4E, 0x57];
/// The files take at most one part in so many of the free space, and of the limit that they are given.
const SHARE: u64 = 10;
/// An aggregator asks again if it gets no answer. A file that has failed so often is taken for lost.
const MOST_FAILED_READS: u8 = 30;

struct Open {
    span: u64,
    file: Box<dyn DiskFile>,
    end: u64,
}

pub struct Record {
    /// Of the body's layout.
    pub version: u8,
    pub body: Vec<u8>,
}

/// Every call waits for the disk, so give it a thread of its own.
pub struct SpanFiles {
    disk: Arc<dyn Disk>,
    /// How the files' names begin.
    kind: &'static str,
    most_files: usize,
    most_bytes: u64,
    /// The size of each file. `None` until the folder has been listed.
    sizes: Option<BTreeMap<u64, u64>>,
    open: Option<Open>,
    /// The span that it has last failed to write. The rest of that is not tried.
    failed: Option<u64>,
    failed_reads: BTreeMap<u64, u8>,
}

fn span_of(window: Window) -> u64 {
    window.0 / SPAN_WINDOWS
}

fn checksum(version: u8, region: RegionId, body: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(u32::from(version.wrapping_sub(1)) << 16 | u32::from(region), body).to_le_bytes()
}

/// The sound record that `bytes` begin with after the magic, its region, and what follows it.
fn take_record(bytes: &[u8]) -> Option<(u8, RegionId, &[u8], &[u8])> {
    let (&[version, low, high], rest) = bytes.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (sum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let region = RegionId::from_le_bytes([low, high]);
    (checksum(version, region, body) == *sum).then_some((version, region, body, rest))
}

/// What is torn or damaged is passed over.
fn records(mut bytes: &[u8], region: RegionId) -> Vec<Record> {
    let mut records = Vec::new();
    while let Some(start) = memchr::memmem::find(bytes, &MAGIC) {
        bytes = &bytes[start + MAGIC.len()..];
        if let Some((version, of, body, rest)) = take_record(bytes) {
            records.extend((of == region).then(|| Record { version, body: body.to_vec() }));
            bytes = rest;
        }
    }
    records
}

impl SpanFiles {
    /// It keeps less than a day if `age_s` or a share of `bytes` is less.
    pub fn new(disk: Arc<dyn Disk>, kind: &'static str, age_s: Option<u64>, bytes: Option<u64>) -> Self {
        let spans = age_s.map_or(u64::MAX, |age| age / (SPAN_WINDOWS * WINDOW_MS / 1000));
        let most_files = spans.min(KEPT_SPANS as u64) as usize;
        let most_bytes = bytes.map_or(u64::MAX, |bytes| bytes / SHARE);
        let (sizes, open, failed, failed_reads) = Default::default();
        Self { disk, kind, most_files, most_bytes, sizes, open, failed, failed_reads }
    }

    pub fn save(&mut self, window: Window, region: RegionId, version: u8, body: &[u8]) {
        let span = span_of(window);
        if self.failed != Some(span) {
            let saved = self.append(span, region, version, body);
            if let (Err(error), None) = (&saved, self.failed) {
                tracing::warn!("can't write {}: {error}", self.name(span));
            }
            self.failed = saved.is_err().then_some(span);
        }
    }

    /// No more records of earlier spans are to come. Call it once a span even if none is saved, since it gives room.
    pub fn close_before(&mut self, window: Window) {
        if self.open.as_ref().is_none_or(|open| open.span < span_of(window)) {
            // What fails here is tried again with the next span.
            _ = self.prune();
        }
    }

    /// A region's records in the span of `window`. `None` if the disk may give them later.
    pub fn read(&mut self, window: Window, region: RegionId) -> Option<Vec<Record>> {
        let name = self.name(span_of(window));
        let bytes = self.disk.open(&name).and_then(|file| {
            let mut bytes = vec![0; file.size()? as usize];
            file.read_exact_at(&mut bytes, 0).map(|()| bytes)
        });
        match bytes {
            Ok(bytes) => Some(records(&bytes, region)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Some(Vec::new()),
            Err(error) => {
                tracing::warn!("can't read {name}: {error}");
                let failed = self.failed_reads.entry(span_of(window)).or_default();
                *failed = failed.saturating_add(1);
                (*failed > MOST_FAILED_READS).then(Vec::new)
            }
        }
    }

    fn name(&self, span: u64) -> String {
        format!("{}-{span:010}.span", self.kind)
    }

    fn append(&mut self, span: u64, region: RegionId, version: u8, body: &[u8]) -> io::Result<()> {
        if self.open.as_ref().is_none_or(|open| open.span != span) {
            self.prune()?;
            let file = self.disk.create(&self.name(span))?;
            self.open = Some(Open { span, end: file.size()?, file });
            self.disk.sync_folder()?;
        }
        let open = self.open.as_mut().expect("just opened");
        let (length, sum) = ((body.len() as u32).to_le_bytes(), checksum(version, region, body));
        let record = [&MAGIC[..], &[version], &region.to_le_bytes(), &length, &sum, body].concat();
        open.file.write_all_at(&record, open.end)?;
        open.end += record.len() as u64;
        Ok(())
    }

    /// Closes the open file, and deletes the oldest that are too many.
    fn prune(&mut self) -> io::Result<()> {
        // By their number and not by their age, so that a blackout or a leap of the clocks deletes nothing.
        let most_bytes = self.most_bytes.min(self.disk.space()?.free / SHARE);
        let mut sizes = self.sizes.take().map_or_else(|| self.list(), Ok)?;
        let last = self.open.take();
        sizes.extend(last.iter().map(|last| (last.span, last.end)));
        let mut bytes: u64 = sizes.values().sum();
        while (sizes.len() > self.most_files || bytes > most_bytes)
            && let Some((oldest, size)) = sizes.pop_first()
        {
            bytes -= size;
            if let Err(error) = self.disk.remove(&self.name(oldest)) {
                tracing::warn!("can't remove {}: {error}", self.name(oldest));
            }
        }
        self.failed_reads.retain(|span, _| sizes.contains_key(span));
        self.sizes = Some(sizes);
        last.map_or(Ok(()), |last| last.file.sync())
    }

    fn list(&self) -> io::Result<BTreeMap<u64, u64>> {
        let span_named = |file: &str| {
            let number = file.strip_prefix(self.kind)?.strip_prefix('-')?.strip_suffix(".span")?;
            number.parse().ok().filter(|span| self.name(*span) == file)
        };
        let mut spans = Vec::new();
        self.disk.for_each_name(&mut |name| spans.extend(span_named(name)))?;
        let size = |span| self.disk.open(&self.name(span)).and_then(|file| file.size()).unwrap_or(0);
        Ok(spans.into_iter().map(|span| (span, size(span))).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::disk::MemoryDisk;

    fn open(disk: &Arc<MemoryDisk>) -> SpanFiles {
        SpanFiles::new(disk.clone(), "power", None, None)
    }

    fn save(files: &mut SpanFiles, windows: Range<u64>) {
        for (window, region) in windows.flat_map(|window| [(window, 0), (window, 1)]) {
            files.save(
                Window(window),
                region,
                7,
                &[window, region.into(), 0, 0, 0].map(u64::to_le_bytes).concat(),
            );
        }
    }

    /// The windows that it has of region 1.
    fn read(files: &mut SpanFiles, span: u64) -> Vec<u64> {
        let records = files.read(Window(span * SPAN_WINDOWS), 1).unwrap();
        assert!(records.iter().all(|it| it.version == 7 && it.body[8] == 1));
        records.iter().map(|it| u64::from_le_bytes(*it.body.first_chunk().unwrap())).collect()
    }

    #[test]
    fn a_power_cut_takes_only_the_open_span_and_damage_only_its_own_record() {
        let disk = Arc::new(MemoryDisk::new());
        save(&mut open(&disk), 0..110);
        disk.power_cut();
        let mut files = open(&disk);
        disk.open(&files.name(1)).unwrap().write_all_at(&[0xFF; 100], 0).unwrap();
        disk.open(&files.name(2)).unwrap().write_all_at(&[&MAGIC[..], &[7, 1, 0, 9]].concat(), 0).unwrap();
        save(&mut files, 120..130);
        assert_eq!(read(&mut files, 0), Vec::from_iter(0..50));
        assert_eq!(read(&mut files, 1), Vec::from_iter(51..100));
        assert_eq!(read(&mut files, 2), Vec::from_iter(120..130));
        assert!(read(&mut files, 3).is_empty());
    }

    #[test]
    fn the_oldest_files_go_by_their_number_or_size_also_after_a_restart_and_none_for_a_leap() {
        let sample = Arc::new(MemoryDisk::new());
        save(&mut open(&sample), 500..550);
        let size = sample.files()[0].1;
        for (age_s, bytes) in [(Some(30), None), (None, Some(SHARE * (3 * size + size / 2)))] {
            let disk = Arc::new(MemoryDisk::new());
            save(&mut SpanFiles::new(disk.clone(), "power", age_s, bytes), 500..750);
            save(&mut SpanFiles::new(disk.clone(), "power", age_s, bytes), 5_000_000..5_000_001);
            assert_eq!(Vec::from_iter(open(&disk).list().unwrap().into_keys()), [12, 13, 14, 100_000]);
        }
    }

    #[test]
    fn a_full_disk_gets_their_room_and_they_begin_again_afterwards() {
        let disk = Arc::new(MemoryDisk::new());
        let mut files = open(&disk);
        save(&mut files, 0..100);
        disk.set_full(true);
        save(&mut files, 100..200);
        assert_eq!(files.list().unwrap().values().sum::<u64>(), 0);
        disk.set_full(false);
        save(&mut files, 200..250);
        assert_eq!(read(&mut files, 4), Vec::from_iter(200..250));
    }

    #[test]
    fn a_node_that_saves_no_more_syncs_its_last_file_and_gives_a_full_disk_their_room() {
        let disk = Arc::new(MemoryDisk::new());
        let mut files = open(&disk);
        save(&mut files, 0..100);
        files.close_before(Window(100));
        disk.power_cut();
        let mut files = open(&disk);
        assert_eq!(read(&mut files, 1), Vec::from_iter(50..100));
        disk.set_full(true);
        files.close_before(Window(150));
        assert_eq!(disk.files(), []);
    }

    #[test]
    fn a_read_that_fails_is_not_answered_until_the_file_has_failed_for_long() {
        let disk = Arc::new(MemoryDisk::new());
        let mut files = open(&disk);
        save(&mut files, 0..100);
        disk.set_failing_reads(true);
        assert!((0..MOST_FAILED_READS).all(|_| files.read(Window(0), 1).is_none()));
        assert!(read(&mut files, 0).is_empty());
        disk.set_failing_reads(false);
        assert_eq!(read(&mut files, 0), Vec::from_iter(0..50));
    }
}
