//! Queries over committed blocks, from any thread.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::Mono;
use nordlicht_wire::{FeederId, Window};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::catalog::Shared;
use super::index::Entry;
use super::{SegmentId, Sought, overlap};
use crate::{Block, Span};

const SECOND_WINDOWS: u64 = 5;

#[derive(Clone)]
pub struct Reader(pub(super) Arc<Shared>);

#[derive(Clone, Debug, Default)]
pub struct Page {
    pub blocks: Vec<Block>,
    /// The cursor of the next page, if there is one.
    pub next: Option<u64>,
}

/// What a log holds of one feeder in one span. Two logs with equal counts and fingerprints hold the same readings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Summary {
    pub feeder: FeederId,
    pub span: Span,
    pub readings: u64,
    pub fingerprint: u64,
}

impl Reader {
    /// One page of the blocks of `feeders` (all, if empty) that touch `windows`, in the order of the log.
    ///
    /// The first `cursor` is 0. A page stays within `max_bytes` unless its one block is larger. Blocks are
    /// whole, so they may hold readings of other windows too.
    pub fn scan(
        &self,
        feeders: &[FeederId],
        windows: Range<Window>,
        cursor: u64,
        max_bytes: usize,
    ) -> io::Result<Page> {
        let (feeders, windows) = (Feeders::new(feeders), windows.start.max(self.trimmed())..windows.end);
        let spans = Span::of(windows.start)..Span::of(windows.end.minus(1)).next();
        let (mut page, mut bytes) = (Page::default(), 0);
        let segments = self.0.lock().holding(&spans, (cursor >> 32) as SegmentId);
        for id in segments {
            let position = |entry: &Entry| u64::from(id) << 32 | u64::from(entry.offset);
            let entries = self.0.entries(id)?;
            let mut wanted = Vec::new();
            for entry in &entries[entries.partition_point(|entry| position(entry) < cursor)..] {
                if feeders.contains(entry.feeder) && overlap(&entry.windows(), &windows) {
                    if bytes > 0 && bytes + entry.len as usize > max_bytes {
                        page.next = Some(position(entry));
                        break;
                    }
                    bytes += entry.len as usize;
                    wanted.push(*entry);
                }
            }
            // While a reader holds the open segment's entries, a commit has to copy them.
            drop(entries);
            self.0.read(id, &wanted, |block| page.blocks.push(block))?;
            if page.next.is_some() {
                break;
            }
        }
        Ok(page)
    }

    /// Passes on each block that touches what is sought, in the order of the log. It walks each index once.
    pub fn find(&self, sought: &Sought, mut found: impl FnMut(Block)) -> io::Result<()> {
        let (trimmed, spans) = (Span::of(self.trimmed()), sought.spans());
        let holding = |span: &Span| self.0.lock().holding(&(*span..span.next()), 0);
        for id in BTreeSet::from_iter(spans.range(trimmed..).flat_map(holding)) {
            let is_sought =
                |entry: &Entry| entry.span >= trimmed && sought.touches(entry.feeder, &entry.windows());
            let wanted = Vec::from_iter(self.0.entries(id)?.iter().copied().filter(is_sought));
            self.0.read(id, &wanted, &mut found)?;
        }
        Ok(())
    }

    /// The cursor from which a [scan](Self::scan) of these `spans` gives only its last so many blocks.
    pub fn cursor_of_last(&self, count: usize, feeders: &[FeederId], spans: Range<Span>) -> io::Result<u64> {
        let (feeders, mut left) = (Feeders::new(feeders), count);
        let segments = self.0.lock().holding(&spans, 0);
        for id in segments.into_iter().rev() {
            for entry in self.0.entries(id)?.iter().rev() {
                left -= usize::from(feeders.contains(entry.feeder) && spans.contains(&entry.span));
                if left == 0 {
                    return Ok(u64::from(id) << 32 | u64::from(entry.offset));
                }
            }
        }
        Ok(0)
    }

    /// Sorted by (feeder, span), with none for a span without readings. No `feeders` means all. It reads no block.
    pub fn summarize(&self, feeders: &[FeederId], spans: Range<Span>) -> io::Result<Vec<Summary>> {
        let (feeders, spans) = (Feeders::new(feeders), spans.start.max(Span::of(self.trimmed()))..spans.end);
        let mut sums = FxHashMap::default();
        let segments = self.0.lock().holding(&spans, 0);
        for id in segments {
            for entry in self.0.entries(id)?.iter() {
                if feeders.contains(entry.feeder) && spans.contains(&entry.span) {
                    let Entry { feeder, span, .. } = *entry;
                    let sum =
                        sums.entry((feeder, span)).or_insert(Summary { feeder, span, ..Summary::default() });
                    sum.readings += u64::from(entry.readings);
                    sum.fingerprint = sum.fingerprint.wrapping_add(entry.fingerprint);
                }
            }
        }
        let mut summaries = Vec::from_iter(sums.into_values());
        summaries.sort_unstable();
        Ok(summaries)
    }

    /// The first span from `from` on that the log holds, or a bound on it.
    pub fn first_span(&self, from: Span) -> io::Result<Option<Span>> {
        let catalog = self.0.lock();
        let from = from.max(catalog.trimmed);
        let held = catalog.segments.values().flat_map(|segment| &segment.spans);
        Ok(held.filter(|spans| from < spans.end).map(|spans| spans.start.max(from)).min())
    }

    /// The oldest window of the blocks that were written since the first with a reading of the log's last second.
    pub fn open_from(&self) -> io::Result<Option<Window>> {
        let last = self.0.lock().segments.iter().rfind(|(_, it)| it.bounds().is_some()).map(|(id, _)| *id);
        let entries = last.map(|id| self.0.entries(id)).transpose()?.unwrap_or_default();
        let newest = entries.iter().map(|entry| entry.windows().end).max().unwrap_or_default();
        let tail = entries.iter().map(Entry::windows).skip_while(|it| it.end.plus(SECOND_WINDOWS) <= newest);
        Ok(tail.map(|it| it.start).min())
    }

    /// As [`crate::Store::damaged`].
    pub fn damaged(&self) -> u64 {
        self.0.lock().damaged
    }

    /// The same without what a power cut leaves of an unfinished commit.
    pub fn lost(&self) -> u64 {
        self.0.lock().lost()
    }

    /// Where the [`Self::lost`] blocks were, but the first `known`. Empty unless that is known of them all.
    pub fn holes(&self, known: u64) -> Vec<nordlicht_core::catalogue::Holes> {
        self.0.lock().holes(known)
    }

    /// See [`nordlicht_core::disk::Disk::look`].
    pub fn look(&self, now: Mono) -> io::Result<()> {
        self.0.disk.look(now)
    }

    /// Where the log starts: see [`crate::Store::trim`].
    pub fn trimmed(&self) -> Window {
        self.0.lock().trimmed.windows().start
    }

    /// Takes a stored block that doesn't decode out of the log, and counts it as damaged.
    pub(crate) fn discard(&self, block: &Block) -> io::Result<()> {
        let segments = self.0.lock().holding(&(block.span()..block.span().next()), 0);
        for id in segments {
            let entries = self.0.entries(id)?;
            if let Some(entry) = entries.iter().find(|entry| entry.is_of(block)) {
                self.0.forget(id, &[entry.offset])?;
            }
        }
        Ok(())
    }

    /// Bounds on the spans that the log holds, or `None` if it is empty.
    pub fn spans(&self) -> Option<Range<Span>> {
        let catalog = self.0.lock();
        let bounds = catalog.segments.values().filter_map(|segment| segment.bounds());
        let bounds = bounds.reduce(|all, one| all.start.min(one.start)..all.end.max(one.end))?;
        Some(bounds.start.max(catalog.trimmed)..bounds.end).filter(|spans| !spans.is_empty())
    }
}

/// Indexed by feeder. Empty stands for all.
pub struct Feeders(Vec<bool>);

impl Feeders {
    pub fn new(feeders: &[FeederId]) -> Self {
        let mut chosen = vec![false; feeders.iter().max().map_or(0, |&last| usize::from(last) + 1)];
        for &feeder in feeders {
            chosen[usize::from(feeder)] = true;
        }
        Self(chosen)
    }

    #[inline]
    pub fn contains(&self, feeder: FeederId) -> bool {
        self.0.get(usize::from(feeder)).copied().unwrap_or(self.0.is_empty())
    }
}
