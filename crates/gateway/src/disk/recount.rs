//! Totals from the disk. Those of sealed files are the only ones that become final.

use std::io;

use nordlicht_core::message::history::Recounted;
use nordlicht_core::message::query::Recount;
use nordlicht_store::{Span, count};

use crate::disk::Stored;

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
        let mut blocks = stored.sealed.scan_files(files, some, windows.clone(), 0, usize::MAX)?.blocks;
        let unsealed = Vec::from_iter(some.iter().copied().filter(|it| logged.contains(it)));
        if !unsealed.is_empty() {
            let page = stored.log.scan(&unsealed, windows.clone(), 0, usize::MAX)?;
            blocks.extend(page.blocks.into_iter().map(Into::into));
        }
        totals.extend(count(blocks)?);
    }
    let windows = (had_all && has_all()?).then_some(totals);
    Ok(Recounted { question, windows, damaged: stored.damaged() })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nordlicht_core::catalogue::FileId;
    use nordlicht_core::disk::MemoryDisk;
    use nordlicht_store::{Encoder, Row, Sealed, Store};
    use nordlicht_wire::Values;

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
