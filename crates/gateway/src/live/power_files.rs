//! The windows of power on disk: a third copy of what a region's two aggregators make its megawatts from.
//!
//! A file has one span, as records laid end to end. It is synced when its span is over. No ack waits for any of
//! this, and the oldest files go as soon as the readings may need their room.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nordlicht_core::catalogue::SPAN_WINDOWS;
use nordlicht_core::disk::{Disk, DiskFile};
use nordlicht_core::message::power::{FeederPower, KEPT_SPANS, PowerMessage};
use nordlicht_core::{Message, NodeId};
use nordlicht_store::Span;
use nordlicht_wire::{RegionId, WINDOW_MS, Window};

use super::power_log::decode;

/// A record begins with this, and its region, length and checksum.
const MAGIC: [u8; 4] = [0xD7, 0x4E, 0x57, 0x01];
const HEADER: usize = 14;
/// The files take at most one part in so many of the free space, and of the readings' limit.
const SHARE: u64 = 10;
/// An aggregator asks again if it gets no answer. A file that has failed so often is taken for lost.
const MOST_FAILED_READS: u8 = 30;

pub enum PowerJob {
    /// One window of a region's feeders, in postcard.
    Save(Window, RegionId, Bytes),
    /// No more windows of earlier spans are to come. A gateway without feeders saves none, and must still give room.
    Prune(Span),
    /// Answers an aggregator with what the disk has, and with the `feeders` that memory has.
    Repeat { to: NodeId, region: RegionId, windows: Range<Window>, feeders: Vec<FeederPower> },
}

struct Open {
    span: Span,
    file: Box<dyn DiskFile>,
    end: u64,
}

pub struct PowerFiles {
    disk: Arc<dyn Disk>,
    most_files: usize,
    most_bytes: u64,
    /// The size of each file. `None` until the folder has been listed.
    sizes: Option<BTreeMap<Span, u64>>,
    open: Option<Open>,
    /// The span that it has last failed to write. The rest of that is not tried.
    failed: Option<Span>,
    failed_reads: BTreeMap<Span, u8>,
}

fn name(span: Span) -> String {
    format!("power-{:010}.span", span.0)
}

fn span_of(file: &str) -> Option<Span> {
    let number = file.strip_prefix("power-")?.strip_suffix(".span")?;
    number.parse().ok().map(Span).filter(|span| name(*span) == file)
}

fn checksum(region: RegionId, body: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(region.into(), body).to_le_bytes()
}

/// The bodies of a region's sound records. What is torn or damaged is passed over.
fn records(mut bytes: &[u8], region: RegionId) -> impl Iterator<Item = &[u8]> {
    let start = [&MAGIC[..], &region.to_le_bytes()].concat();
    std::iter::from_fn(move || {
        loop {
            bytes = &bytes[memchr::memmem::find(bytes, &start)? + start.len()..];
            let (length, rest) = bytes.split_first_chunk()?;
            let (sum, rest) = rest.split_first_chunk()?;
            let record = rest.split_at_checked(u32::from_le_bytes(*length) as usize);
            if let Some((body, rest)) = record.filter(|(body, _)| checksum(region, body) == *sum) {
                bytes = rest;
                return Some(body);
            }
        }
    })
}

impl PowerFiles {
    /// It keeps no longer a time than the readings are kept for.
    pub fn new(disk: Arc<dyn Disk>, readings_age_s: Option<u64>, readings_bytes: Option<u64>) -> Self {
        let spans = readings_age_s.map_or(u64::MAX, |age| age / (SPAN_WINDOWS * WINDOW_MS / 1000));
        let most_files = spans.min(KEPT_SPANS as u64) as usize;
        let most_bytes = readings_bytes.map_or(u64::MAX, |bytes| bytes / SHARE);
        Self {
            disk,
            most_files,
            most_bytes,
            sizes: None,
            open: None,
            failed: None,
            failed_reads: BTreeMap::new(),
        }
    }

    /// It waits for the disk. Returns the answer, if there is one.
    pub fn perform(&mut self, job: PowerJob) -> Option<(NodeId, Message)> {
        match job {
            PowerJob::Save(window, ..) if self.failed == Some(Span::of(window)) => None,
            PowerJob::Save(window, region, body) => {
                let saved = self.save(Span::of(window), region, &body);
                if let (Err(error), None) = (&saved, self.failed) {
                    tracing::warn!("can't save the windows of power: {error}");
                }
                self.failed = saved.is_err().then_some(Span::of(window));
                None
            }
            // What fails here is tried again with the next span.
            PowerJob::Prune(span) if self.open.as_ref().is_none_or(|open| open.span < span) => {
                self.prune().ok().and(None)
            }
            PowerJob::Prune(_) => None,
            PowerJob::Repeat { to, region, windows, mut feeders } => {
                match self.read(region, &windows) {
                    Ok(saved) => feeders.extend(saved),
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    Err(error) => {
                        tracing::warn!("can't read the windows of power: {error}");
                        let failed = self.failed_reads.entry(Span::of(windows.start)).or_default();
                        if *failed < MOST_FAILED_READS {
                            *failed += 1;
                            return None;
                        }
                    }
                }
                Some((to, Message::Power(PowerMessage::Repeated { region, windows, feeders })))
            }
        }
    }

    /// Aggregators ask for one span at a time.
    fn read(&self, region: RegionId, windows: &Range<Window>) -> io::Result<Vec<FeederPower>> {
        let file = self.disk.open(&name(Span::of(windows.start)))?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read_exact_at(&mut bytes, 0)?;
        Ok(records(&bytes, region).flat_map(decode).filter(|it| windows.contains(&it.window)).collect())
    }

    fn save(&mut self, span: Span, region: RegionId, body: &[u8]) -> io::Result<()> {
        if self.open.as_ref().is_none_or(|open| open.span != span) {
            self.begin(span)?;
        }
        let open = self.open.as_mut().expect("just begun");
        let length = (body.len() as u32).to_le_bytes();
        let record = [&MAGIC[..], &region.to_le_bytes(), &length, &checksum(region, body), body].concat();
        open.file.write_all_at(&record, open.end)?;
        open.end += (HEADER + body.len()) as u64;
        Ok(())
    }

    fn begin(&mut self, span: Span) -> io::Result<()> {
        self.prune()?;
        let file = self.disk.create(&name(span))?;
        self.open = Some(Open { span, end: file.size()?, file });
        self.disk.sync_folder()
    }

    /// Closes the open file, and deletes the oldest that are too many.
    fn prune(&mut self) -> io::Result<()> {
        let sizes = match &mut self.sizes {
            Some(sizes) => sizes,
            unlisted => unlisted.insert(list(&*self.disk)?),
        };
        let last = self.open.take();
        sizes.extend(last.iter().map(|last| (last.span, last.end)));
        // By their number and not by their age, so that a blackout or a leap of the clocks deletes nothing.
        let most_bytes = self.most_bytes.min(self.disk.space()?.free / SHARE);
        let mut bytes: u64 = sizes.values().sum();
        while (sizes.len() > self.most_files || bytes > most_bytes)
            && let Some((oldest, size)) = sizes.pop_first()
        {
            bytes -= size;
            if let Err(error) = self.disk.remove(&name(oldest)) {
                tracing::warn!("can't remove {}: {error}", name(oldest));
            }
        }
        self.failed_reads.retain(|span, _| sizes.contains_key(span));
        last.map_or(Ok(()), |last| last.file.sync())
    }
}

fn list(disk: &dyn Disk) -> io::Result<BTreeMap<Span, u64>> {
    let mut spans = Vec::new();
    disk.for_each_name(&mut |name| spans.extend(span_of(name)))?;
    let size = |span| disk.open(&name(span)).and_then(|file| file.size()).unwrap_or(0);
    Ok(spans.into_iter().map(|span| (span, size(span))).collect())
}

#[cfg(test)]
mod tests {
    use nordlicht_core::Role;
    use nordlicht_core::disk::MemoryDisk;

    use super::*;

    fn power(region: RegionId, window: u64) -> FeederPower {
        FeederPower { feeder: region, window: Window(window), known_eighths: 8, ..FeederPower::default() }
    }

    fn save(files: &mut PowerFiles, windows: Range<u64>) {
        for (window, region) in windows.flat_map(|window| [(window, 0), (window, 1)]) {
            let body = postcard::to_stdvec(&power(region, window)).unwrap();
            files.perform(PowerJob::Save(Window(window), region, body.into()));
        }
    }

    /// The windows that it repeats of region 1.
    fn repeated(files: &mut PowerFiles, span: u64) -> Vec<u64> {
        let (to, windows) = (Role::Aggregator.node(0), Span(span).windows());
        match files.perform(PowerJob::Repeat { to, region: 1, windows, feeders: Vec::new() }) {
            Some((_, Message::Power(PowerMessage::Repeated { feeders, .. }))) => {
                assert!(feeders.iter().all(|it| *it == power(1, it.window.0)));
                feeders.iter().map(|it| it.window.0).collect()
            }
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn a_power_cut_takes_only_the_open_span_and_damage_only_its_own_record() {
        let disk = Arc::new(MemoryDisk::new());
        let mut files = PowerFiles::new(disk.clone(), None, None);
        save(&mut files, 0..110);
        disk.power_cut();
        disk.open(&name(Span(1))).unwrap().write_all_at(&[0xFF; 100], 0).unwrap();
        disk.open(&name(Span(2))).unwrap().write_all_at(&[&MAGIC[..], &[1, 0, 9]].concat(), 0).unwrap();
        let mut files = PowerFiles::new(disk, None, None);
        save(&mut files, 120..130);
        assert_eq!(repeated(&mut files, 0), Vec::from_iter(0..50));
        assert_eq!(repeated(&mut files, 1), Vec::from_iter(51..100));
        assert_eq!(repeated(&mut files, 2), Vec::from_iter(120..130));
        assert!(repeated(&mut files, 3).is_empty());
    }

    #[test]
    fn the_oldest_files_go_by_their_number_or_size_also_after_a_restart_and_none_for_a_leap() {
        let sample = Arc::new(MemoryDisk::new());
        save(&mut PowerFiles::new(sample.clone(), None, None), 500..550);
        let size = sample.files()[0].1;
        for (age_s, bytes) in [(Some(30), None), (None, Some(SHARE * (3 * size + size / 2)))] {
            let disk = Arc::new(MemoryDisk::new());
            save(&mut PowerFiles::new(disk.clone(), age_s, bytes), 500..750);
            save(&mut PowerFiles::new(disk.clone(), age_s, bytes), 5_000_000..5_000_001);
            assert_eq!(Vec::from_iter(list(&*disk).unwrap().into_keys()), [12, 13, 14, 100_000].map(Span));
        }
    }

    #[test]
    fn a_full_disk_gets_their_room_and_they_begin_again_afterwards() {
        let disk = Arc::new(MemoryDisk::new());
        let mut files = PowerFiles::new(disk.clone(), None, None);
        save(&mut files, 0..100);
        disk.set_full(true);
        save(&mut files, 100..200);
        assert_eq!(list(&*disk).unwrap().values().sum::<u64>(), 0);
        disk.set_full(false);
        save(&mut files, 200..250);
        assert_eq!(repeated(&mut files, 4), Vec::from_iter(200..250));
    }

    #[test]
    fn a_gateway_that_saves_no_more_syncs_its_last_file_and_gives_a_full_disk_their_room() {
        let disk = Arc::new(MemoryDisk::new());
        let mut files = PowerFiles::new(disk.clone(), None, None);
        save(&mut files, 0..100);
        files.perform(PowerJob::Prune(Span(2)));
        disk.power_cut();
        let mut files = PowerFiles::new(disk.clone(), None, None);
        assert_eq!(repeated(&mut files, 1), Vec::from_iter(50..100));
        disk.set_full(true);
        files.perform(PowerJob::Prune(Span(3)));
        assert_eq!(disk.files(), []);
    }

    #[test]
    fn a_read_that_fails_is_not_answered_until_the_file_has_failed_for_long() {
        let disk = Arc::new(MemoryDisk::new());
        let mut files = PowerFiles::new(disk.clone(), None, None);
        save(&mut files, 0..100);
        disk.set_failing_reads(true);
        for _ in 0..MOST_FAILED_READS {
            let (to, windows) = (Role::Aggregator.node(0), Span(0).windows());
            assert!(
                files.perform(PowerJob::Repeat { to, region: 1, windows, feeders: Vec::new() }).is_none()
            );
        }
        assert!(repeated(&mut files, 0).is_empty());
        disk.set_failing_reads(false);
        assert_eq!(repeated(&mut files, 0), Vec::from_iter(0..50));
    }

    /// Whoever changes [`FeederPower`] must give the records a new version, and go on reading this one.
    #[test]
    fn a_record_of_version_1_is_read() {
        let body = Vec::from_iter((1..=40).chain([1, 99, 1]));
        let [power] = Vec::from_iter(decode(&body))[..] else { panic!("one record") };
        assert_eq!((power.feeder, power.window.0, power.known_eighths, power.load_w), (1, 2, 4, -3));
        assert_eq!((power.classes[0].following.up_w, power.classes[3].delivered_w), (7, 20));
        assert_eq!((power.limit.watts(2), power.is_stopped), (198, true));
    }
}
