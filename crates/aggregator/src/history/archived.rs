//! Counting readings that only the archive has, as a gateway counts its own.

use std::collections::BTreeMap;
use std::io;

use nordlicht_api::reply::Step;
use nordlicht_core::catalogue::{Catalogue, File};
use nordlicht_core::message::history::Recounted;
use nordlicht_core::message::windows::FeederWindow;
use nordlicht_core::totals::Planes;
use nordlicht_store::{Archive, Block, Union};
use nordlicht_wire::{FeederId, Window};

use crate::archive_gauges::Gauges;
use crate::chunk::ChunkKey;

const PAGE_BYTES: usize = 8 << 20;

/// It waits for the store. After an error, the answer names no file.
pub fn count(
    (archive, gauges): (&Archive, &Gauges),
    catalogue: &Catalogue,
    span: u64,
    feeders: Vec<FeederId>,
) -> Recounted {
    let windows = ChunkKey::new(Step::Window, span).windows();
    let is_wanted = |file: &&File| file.is_archived() && feeders.iter().any(|it| file.has_feeder(*it));
    let files =
        Vec::from_iter(catalogue.files_in(&windows).filter(is_wanted).map(|it| (it.id, it.seal.bytes)));
    let read = || {
        let (mut union, mut cursor) = (Union::default(), Some(0));
        let mut cells = BTreeMap::<_, (Planes, BTreeMap<usize, u64>)>::new();
        while let Some(at) = cursor {
            let page = archive.scan(files.iter().copied(), &feeders, windows.clone(), at, PAGE_BYTES)?;
            cursor = page.next;
            for bytes in page.blocks {
                let Some(block) = union.add_new(&Block::parse(bytes)?)? else { continue };
                for plane in block.planes() {
                    let (planes, seats) = cells.entry((block.feeder(), plane.window)).or_default();
                    planes.add(plane.slot, plane.totals);
                    plane.words().for_each(|(index, bits)| *seats.entry(index).or_default() |= bits);
                }
            }
        }
        let cells = cells.into_iter().map(|((feeder, window), (planes, seats))| {
            let devices = seats.values().map(|bits| bits.count_ones()).sum();
            FeederWindow { feeder, window, totals: planes.totals(devices) }
        });
        io::Result::Ok((cells.collect(), files.iter().map(|(id, _)| *id).collect()))
    };
    let counted = read().inspect_err(|error| {
        tracing::warn!("can't count readings in the archive: {error}");
        gauges.on_failed_scan(error);
    });
    let (windows, files) = counted.unwrap_or_default();
    Recounted {
        span,
        feeders,
        windows,
        fingerprints: Default::default(),
        damaged: 0,
        files,
        log_from: Window::NEVER,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nordlicht_core::catalogue::{ARCHIVE, FileId};
    use nordlicht_core::disk::MemoryDisk;
    use nordlicht_core::lock;
    use nordlicht_store::{Encoder, Row, Sealed};
    use nordlicht_wire::Interval;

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
        let span = ChunkKey::containing(Step::Window, window).number;

        let gauges = Gauges::default();
        let counted = count((&archive, &gauges), &catalogue, span, vec![7]);
        let [FeederWindow { feeder: 7, totals, .. }] = counted.windows[..] else { panic!("{counted:?}") };
        assert_eq!((totals.readings, totals.devices, counted.files.len()), (3, 2, 2));
        archive.0.delete(&bucket.files()[0].0).unwrap();
        assert_eq!(count((&archive, &gauges), &catalogue, span, vec![7]).files, []);
        assert!(counted.files.contains(&lock(&gauges.0).suspect.unwrap()));
    }
}
