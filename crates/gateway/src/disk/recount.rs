//! Totals from the disk. Those of sealed files are the only ones that become final.

use std::collections::BTreeMap;
use std::io;

use itertools::Itertools;
use nordlicht_core::message::history::Recounted;
use nordlicht_core::message::query::Recount;
use nordlicht_core::message::windows::FeederWindow;
use nordlicht_store::{Block, RawPage, Span, count};
use nordlicht_wire::{FeederId, Window};

use crate::disk::Stored;
use crate::feeder::Ledger;

/// So that a large region takes little memory.
const FEEDERS_AT_ONCE: usize = 16;

pub fn recount(stored: &Stored, question: Recount) -> io::Result<Recounted> {
    let (Recount { span, feeders, files, logged }, mut totals) = (&question, Vec::new());
    let windows = Span(*span).windows();
    let has_all = || {
        let held = if files.is_empty() { Vec::new() } else { stored.sealed.overlapping(&windows)? };
        let has_log = logged.is_empty() || stored.log.trimmed() <= windows.start;
        io::Result::Ok(has_log && files.iter().all(|id| held.contains(id)))
    };
    let had_all = has_all()?;
    for some in feeders.chunks(FEEDERS_AT_ONCE).filter(|_| had_all) {
        let RawPage { mut blocks, origins, .. } =
            stored.sealed.scan_files(files, some, windows.clone(), 0, usize::MAX)?;
        let unsealed = Vec::from_iter(some.iter().copied().filter(|it| logged.contains(it)));
        if !unsealed.is_empty() {
            let in_log = stored.log.scan(&unsealed, windows.clone(), 0, usize::MAX)?.blocks;
            for (feeder, own) in BTreeMap::from_iter(in_log.into_iter().into_group_map_by(Block::feeder)) {
                let is_only_in_log = origins.iter().all(|it| it.feeder != feeder);
                match is_only_in_log.then(|| add_up(feeder, &own)).flatten() {
                    Some(sums) => totals.extend(sums),
                    None => blocks.extend(own.into_iter().map(Into::into)),
                }
            }
        }
        totals.extend(count(blocks)?);
    }
    let windows = (had_all && has_all()?).then_some(totals);
    Ok(Recounted { question, windows, damaged: stored.damaged() })
}

/// The totals of a log's blocks, as a live window gets them: from the sums that each block states, with no reading
/// decoded. None if a slot has two readings.
fn add_up(feeder: FeederId, blocks: &[Block]) -> Option<Vec<FeederWindow>> {
    let mut ledger = Ledger::default();
    let are_disjoint = blocks.iter().all(|block| !ledger.merge(block).overlaps);
    let totals = ledger.since(Window(0)).map(|(window, entry)| FeederWindow {
        feeder,
        window,
        totals: entry.totals(),
    });
    are_disjoint.then(|| totals.collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nordlicht_core::catalogue::FileId;
    use nordlicht_core::disk::MemoryDisk;
    use nordlicht_store::{Encoder, Row, Sealed, Store};
    use nordlicht_wire::{Interval, Values};

    use super::*;

    const SPAN: Span = Span(180_000_000);

    fn row((seat, frequency_mhz): (u32, u16)) -> Row {
        let values = Values { frequency_mhz, ..Values::default() };
        Row { window: SPAN.windows().start, seat, values, ..Row::default() }
    }

    fn commit(store: &mut Store, rows: &[Row]) {
        store.append(Encoder::default().encode(7, rows));
        store.commit().unwrap();
    }

    #[test]
    fn a_log_is_added_up_without_decoding_and_counts_as_its_decoded_readings_do() {
        let fast = |offset_ms| Row { offset_ms, interval: Interval::Ms100, ..row((9, 50_000)) };
        let commits =
            [vec![row((0, 50_000)), fast(0)], vec![row((1, 50_000)), fast(100)], vec![row((1, 49_000))]];
        let blocks = commits.map(|rows| Encoder::default().encode(7, &rows));
        assert_eq!(add_up(7, &blocks[..2]), count(blocks[..2].to_vec()).ok());
        assert_eq!(add_up(7, &blocks), None, "a slot has two readings");
    }

    #[test]
    fn the_totals_of_a_file_depend_neither_on_the_commits_nor_on_what_the_log_and_other_files_have() {
        let rows = Vec::from_iter((0..).zip([49_920, 49_960, 50_000, 50_040, 50_080]).map(row));
        let [first, late, absent] = [1, 2, 3].map(|attempt| FileId::new(SPAN.windows(), attempt, 0));
        let [in_commits, in_one] = [3, 5].map(|count| {
            let mut store = Store::open(Arc::new(MemoryDisk::new())).unwrap();
            let stored = Stored { log: store.reader(), sealed: Sealed::new(Arc::new(MemoryDisk::new())) };
            rows.chunks(count).for_each(|rows| commit(&mut store, rows));
            for id in [first, late] {
                stored.sealed.seal(&stored.log, id, &[7]).unwrap().finish().unwrap();
                commit(&mut store, &[row((10 + id.attempt() as u32, 49_000))]);
            }
            let ask = |files: Vec<_>| {
                let logged = Vec::from_iter(files.is_empty().then_some(7));
                recount(&stored, Recount { span: SPAN.0, feeders: vec![7], files, logged }).unwrap().windows
            };
            assert_eq!(ask(vec![first, absent]), None);
            assert_eq!(ask(Vec::new()).unwrap()[0].totals.readings, 7);
            ask(vec![first]).unwrap()
        });
        assert_eq!((in_one[0].totals.readings, &in_commits), (5, &in_one));
    }
}
