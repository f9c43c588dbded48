//! Tells a retry from another reading in the same slot, where the slot's bit can't.
//!
//! A device uses each slot once, across reboots too, as long as cluster time keeps pace with real time. After a
//! blackout it may have resumed too soon, and a rebooted device may then date new readings into used slots. So for
//! windows from before it saw time run steadily, a gateway acks a duplicate only if its log has that very reading.
//! It does the same for a seat that two devices share.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;

use nordlicht_core::ClusterTime;
use nordlicht_store::{Reader, Row};
use nordlicht_wire::{FeederId, MAX_AHEAD_MS, Window};

/// The most that is read for one commit's duplicates, oldest first. The others' devices send again.
const MOST_BYTES: usize = 8 << 20;

/// For which of a feeder's windows the ledger alone can be believed.
#[derive(Clone, Copy)]
pub struct Trust<'a> {
    from: Window,
    /// Where the copy may hold readings that the ledger lacks. None is everywhere.
    unsettled: Option<&'a BTreeSet<Window>>,
}

impl<'a> Trust<'a> {
    pub fn new(steady_since: Option<ClusterTime>, unsettled: Option<&'a BTreeSet<Window>>) -> Self {
        let from = steady_since.map_or(Window::NEVER, |time| Window::of_ms(time.ms() + MAX_AHEAD_MS).plus(1));
        Self { from, unsettled }
    }

    /// Whether a set bit stands for the reading that is sent now.
    #[inline]
    pub fn covers_held(&self, window: Window) -> bool {
        window >= self.from
    }

    /// Whether a clear bit means that the copy has no other reading in that slot either.
    #[inline]
    pub fn covers_free(&self, window: Window) -> bool {
        window >= self.from || self.unsettled.is_some_and(|unsettled| !unsettled.contains(&window))
    }
}

/// An authenticated reading whose slot is taken, perhaps by another.
#[derive(Clone, Copy)]
pub struct Suspect {
    pub row: Row,
    pub from: SocketAddr,
}

/// Each suspect whose slot was found in the log, and whether the log has that very reading there.
pub fn vet(reader: &Reader, feeder: FeederId, suspects: Vec<Suspect>) -> io::Result<Vec<(Suspect, bool)>> {
    let identity = |row: &Row| (row.window, row.slot(), row.seat);
    let windows: BTreeSet<Window> = suspects.iter().map(|it| it.row.window).collect();
    let mut findings: Vec<_> = suspects.into_iter().map(|suspect| (suspect, None)).collect();
    findings.sort_unstable_by_key(|(it, _)| identity(&it.row));
    let (windows, mut rows, mut budget) = (Vec::from_iter(windows), Vec::new(), MOST_BYTES);
    for run in windows.chunk_by(|a, b| a.plus(1) == *b) {
        let page = reader.scan(&[feeder], run[0]..run[run.len() - 1].plus(1), 0, budget)?;
        for block in &page.blocks {
            budget = budget.saturating_sub(block.bytes().len());
            // A block that doesn't decode vouches for nothing.
            block.rows(&mut rows).ok();
            let (Some(first), Some(last)) = (rows.first(), rows.last()) else { continue };
            let from = findings.partition_point(|(it, _)| it.row.window < first.window);
            for (suspect, same) in
                findings[from..].iter_mut().take_while(|(it, _)| it.row.window <= last.window)
            {
                if let Ok(index) = rows.binary_search_by_key(&identity(&suspect.row), identity) {
                    *same = Some(rows[index] == suspect.row);
                }
            }
            rows.clear();
        }
        if budget == 0 || page.next.is_some() {
            break;
        }
    }
    // One ack covers a seat's neighbouring slots if they come in order.
    findings.sort_unstable_by_key(|(it, _)| (it.row.seat, it.row.window));
    Ok(findings.into_iter().filter_map(|(suspect, same)| Some((suspect, same?))).collect())
}
