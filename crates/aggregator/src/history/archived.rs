//! Counting readings that only the archive has, as a gateway counts its own, and what the readers of the archive and
//! its upkeep tell each other.

use std::io;
use std::sync::{Arc, Mutex};

use nordlicht_core::catalogue::{Catalogue, FileId};
use nordlicht_core::message::history::Recounted;
use nordlicht_core::message::member::Report;
use nordlicht_core::message::query::Recount;
use nordlicht_core::{Mono, lock};
use nordlicht_store::{Archive, Span};

/// It waits for the store.
pub fn count((archive, gauges): (&Archive, &Gauges), catalogue: &Catalogue, question: Recount) -> Recounted {
    let sized = |id: &_| Some((*id, catalogue.file(*id)?.seal.bytes));
    let read = |files: Vec<_>| {
        let (windows, mut blocks, mut cursor) = (Span(question.span).windows(), Vec::new(), Some(0));
        while let Some(at) = cursor {
            let page =
                archive.scan(files.iter().copied(), &question.feeders, windows.clone(), at, usize::MAX)?;
            blocks.extend(page.blocks);
            cursor = page.next;
        }
        io::Result::Ok(nordlicht_store::count(blocks)?)
    };
    let counted = question.files.iter().map(sized).collect::<Option<_>>().map(read);
    if let Some(Err(error)) = &counted {
        tracing::warn!("can't count readings in the archive: {error}");
        gauges.on_failed_scan(error);
    }
    Recounted { question, windows: counted.and_then(Result::ok), damaged: 0 }
}

const NAMES: [&str; 4] =
    ["archive_bytes", "archive_awaited_bytes", "archive_behind_seconds", "archive_unlisted_files"];

/// Without an archive they stay 0.
#[derive(Clone, Default)]
pub struct Gauges(pub Arc<Mutex<Values>>);

#[derive(Default)]
pub struct Values {
    /// In the order of [`NAMES`].
    pub counts: [u64; 4],
    /// The start of the first round of upkeep that has failed or not ended, since the last that went well.
    pub unkept_since: Option<Mono>,
    /// The object on which a query has last failed.
    pub suspect: Option<FileId>,
    /// Only while the catalogue awaits the roster.
    pub roster: crate::cluster::recovery::ArchivedRoster,
}

impl Gauges {
    /// A scan of the archive has failed. If an object is to blame, the upkeep looks at that one next.
    pub fn on_failed_scan(&self, error: &io::Error) {
        if let Some(file) = Archive::to_blame(error) {
            lock(&self.0).suspect = Some(file);
        }
    }

    pub fn add_to(&self, now: Mono, report: &mut Report) {
        let values = lock(&self.0);
        let unkept = values.unkept_since.map_or(0, |since| now.since(since).as_secs());
        let all = NAMES.into_iter().zip(values.counts).chain([("archive_unkept_seconds", unkept)]);
        report.gauges.extend(all.map(|(name, value)| (name.to_owned(), value as f64)));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nordlicht_core::catalogue::{ARCHIVE, File, FileId};
    use nordlicht_core::disk::MemoryDisk;
    use nordlicht_core::lock;
    use nordlicht_store::{Encoder, Row, Sealed};
    use nordlicht_wire::{Interval, Window};

    use super::*;

    #[test]
    fn a_file_and_its_supplement_count_each_reading_and_device_once_and_a_missing_object_counts_nothing() {
        let (window, bucket) = (Window(9_000_000_000), Arc::new(MemoryDisk::new()));
        let (archive, sealed) = (Archive(bucket.clone()), Sealed::new(Arc::new(MemoryDisk::new())));
        let file = |attempt, readings: &[(u32, u8)]| {
            let row = |&(seat, offset_ms): &_| Row {
                window,
                seat,
                offset_ms,
                interval: Interval::Ms100,
                ..Row::default()
            };
            let id = FileId::new(window..window.plus(3000), attempt, 0);
            let mut writer = sealed.create(id, &[7]).unwrap();
            writer
                .push(vec![Encoder::default().encode(7, &Vec::from_iter(readings.iter().map(row)))])
                .unwrap();
            writer.finish().unwrap();
            File {
                id,
                feeders: vec![7].into(),
                seal: archive.upload(&sealed, id).unwrap(),
                holders: vec![ARCHIVE],
            }
        };
        let mut catalogue = Catalogue::default();
        catalogue.seal(window.plus(3000), vec![file(1, &[(1, 0), (2, 0)]), file(2, &[(1, 0), (1, 100)])]);
        let files = Vec::from_iter(catalogue.files().map(|file| file.id));
        let question = Recount { span: Span::of(window).0, feeders: vec![7], files, logged: Vec::new() };

        let gauges = Gauges::default();
        let counted = count((&archive, &gauges), &catalogue, question.clone()).windows.unwrap();
        assert_eq!((counted.len(), counted[0].totals.readings, counted[0].totals.devices), (1, 3, 2));
        archive.0.delete(&bucket.files()[0].0).unwrap();
        assert_eq!(count((&archive, &gauges), &catalogue, question.clone()).windows, None);
        assert!(question.files.contains(&lock(&gauges.0).suspect.unwrap()));
    }
}
