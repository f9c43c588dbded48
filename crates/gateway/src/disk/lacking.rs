//! Reads a page for another gateway, without the blocks that it has.

use std::io;
use std::ops::Range;

use nordlicht_core::message::query::{BlockId, QueryMessage};
use nordlicht_store::Block;
use nordlicht_wire::{FeederId, Window};

use super::{REPAIR_PAGE_BYTES, Stored};

/// A page ends after so many scans, even if it is still empty.
const MOST_SCANS: usize = 16;

/// A [`QueryMessage::Blocks`], with the [`QueryMessage::Held`] that came before it.
pub struct Lacking {
    pub id: u64,
    pub feeders: Vec<FeederId>,
    pub windows: Range<Window>,
    pub cursor: u64,
    pub held: Vec<BlockId>,
}

impl Lacking {
    pub fn read(self, stored: &Stored) -> io::Result<QueryMessage> {
        let Self { id, feeders, windows, cursor, held } = self;
        let (mut blocks, mut left_out, mut room, mut next) =
            (Vec::new(), Vec::new(), REPAIR_PAGE_BYTES, Some(cursor));
        for _ in 0..MOST_SCANS {
            let Some(cursor) = next.filter(|_| room > REPAIR_PAGE_BYTES / 2) else { break };
            let page = stored.sealed.scan(&stored.log, &feeders, windows.clone(), cursor, room)?;
            for bytes in page.blocks {
                let is_held = |it: &Block| held.binary_search(&(it.feeder(), it.fingerprint())).is_ok();
                match Block::parse(bytes.clone()).ok().filter(is_held) {
                    Some(block) => left_out.push((block.feeder(), block.readings())),
                    None => {
                        room = room.saturating_sub(bytes.len());
                        blocks.push(bytes);
                    }
                }
            }
            next = page.next;
        }
        Ok(QueryMessage::Lacking { id, blocks, left_out, next })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nordlicht_core::disk::MemoryDisk;
    use nordlicht_store::{Encoder, Row, Sealed, Store};

    use super::*;

    #[test]
    fn a_page_counts_the_blocks_that_the_asker_has_and_carries_only_the_others() {
        let disk = Arc::new(MemoryDisk::default());
        let mut store = Store::open(disk.clone()).unwrap();
        let all = [(4, 0), (4, 1), (5, 0)].map(|(feeder, seat)| {
            Encoder::default().encode(feeder, &[Row { window: Window(7), seat, ..Row::default() }])
        });
        all.iter().for_each(|block| store.append(block.clone()));
        store.commit().unwrap();
        let (windows, held) = (Window(0)..Window(50), vec![(4, all[0].fingerprint())]);
        let page = Lacking { id: 1, feeders: vec![4, 5], windows, cursor: 0, held }
            .read(&Stored { log: store.reader(), sealed: Sealed::new(disk) });
        let Ok(QueryMessage::Lacking { blocks, left_out, next: None, .. }) = page else { panic!("{page:?}") };
        assert!(blocks.iter().eq(all[1..].iter().map(Block::bytes)) && left_out == [(4, 1)]);
    }
}
