//! Following a log by its index: listing the blocks after a position, and reading chosen ones.

use std::io;
use std::ops::Range;

use nordlicht_core::message::query::{Listed, Listing};
use nordlicht_wire::FeederId;

use super::index::Entry;
use super::{Feeders, Reader, SegmentId};
use crate::{Block, Span};

fn position(segment: SegmentId, offset: u64) -> u64 {
    (u64::from(segment) << 32) + offset
}

impl Reader {
    /// Up to `most` blocks of `feeders` (all, if empty) and `spans`, from the position `from` on. It reads no block.
    pub fn list(
        &self,
        feeders: &[FeederId],
        spans: Range<Span>,
        from: u64,
        most: usize,
    ) -> io::Result<Listing> {
        let (feeders, spans) = (Feeders::new(feeders), spans.start.max(Span::of(self.trimmed()))..spans.end);
        let mut listing = Listing { blocks: Vec::new(), next: from, has_more: false };
        // Only the last of these can still grow, so `next` passes over nothing that is yet to be written.
        let segments = self.0.lock().holding(&spans, (from >> 32) as SegmentId);
        for id in segments {
            let entries = self.0.entries(id)?;
            let first = entries.partition_point(|entry| position(id, entry.offset.into()) < from);
            for entry @ &Entry { feeder, span, fingerprint, readings, len, offset, .. } in &entries[first..] {
                if feeders.contains(feeder) && spans.contains(&span) {
                    if listing.blocks.len() == most {
                        return Ok(Listing { has_more: true, ..listing });
                    }
                    let position = position(id, offset.into());
                    listing.blocks.push(Listed {
                        position,
                        feeder,
                        span: span.0,
                        fingerprint,
                        readings,
                        len,
                    });
                }
                listing.next = position(id, entry.end());
            }
        }
        Ok(listing)
    }

    /// The intact blocks at these rising `positions`, until they take `max_bytes`. Any other position gives nothing.
    pub fn pick(&self, positions: &[u64], max_bytes: usize) -> io::Result<Vec<Block>> {
        let (mut blocks, mut bytes) = (Vec::with_capacity(positions.len()), 0);
        for in_segment in positions.chunk_by(|a, b| a >> 32 == b >> 32 && a < b) {
            let id = (in_segment[0] >> 32) as SegmentId;
            let entries = self.0.entries(id)?;
            let find = |at: &u64| entries.binary_search_by_key(&(*at as u32), |entry| entry.offset).ok();
            let fits = |entry: &Entry| {
                let had_room = bytes < max_bytes;
                bytes += entry.len as usize;
                had_room
            };
            let wanted =
                Vec::from_iter(in_segment.iter().filter_map(find).map(|at| entries[at]).take_while(fits));
            // While a reader holds the open segment's entries, a commit has to copy them.
            drop(entries);
            self.0.read(id, &wanted, |block| blocks.push(block))?;
        }
        Ok(blocks)
    }
}
