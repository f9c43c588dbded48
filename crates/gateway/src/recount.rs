//! Totals from the log, for windows that left the ledgers before an aggregator had them for good.

use std::collections::BTreeMap;
use std::io;

use nordlicht_core::message::history::Recounted;
use nordlicht_core::message::windows::FeederWindow;
use nordlicht_store::{Reader, Span};
use nordlicht_wire::FeederId;

use crate::ledger::Ledger;

const PAGE_BYTES: usize = 8 << 20;

pub fn recount(reader: &Reader, span: Span, is_whole: bool) -> io::Result<Recounted> {
    let (mut ledgers, mut cursor) = (BTreeMap::<FeederId, Ledger>::new(), Some(0));
    while let Some(at) = cursor {
        let page = reader.scan(&[], span.windows(), at, PAGE_BYTES)?;
        for block in &page.blocks {
            ledgers.entry(block.feeder()).or_default().merge(block);
        }
        cursor = page.next;
    }
    let windows = ledgers.iter().flat_map(|(&feeder, ledger)| {
        let entries = ledger.since(span.windows().start);
        entries.map(move |(window, entry)| FeederWindow { feeder, window, totals: entry.totals() })
    });
    let empty_from = reader.end_before(span)?.map_or(0, |end| end.0);
    Ok(Recounted { span: span.0, windows: windows.collect(), is_whole, empty_from })
}
