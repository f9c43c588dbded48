//! Which gateways hold a reading durably, going by the bytes that a power cut would leave on their disks.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::disk::MemoryDisk;
use nordlicht_store::{Block, Sealed, Store, Union};
use nordlicht_wire::Window;

use crate::Micros;
use crate::reached::is_past;

/// The copies of one reading.
#[derive(Clone, Copy, Debug, Default)]
pub struct Copies {
    /// A bit for each gateway.
    holders: u8,
    /// A gateway that lost it, and until when the others can't be expected to know.
    lost: Option<(u16, Micros)>,
    /// Two gateways have held it at once.
    pub doubled: bool,
}

impl Copies {
    pub fn exist(&self) -> bool {
        self.holders != 0
    }

    pub fn holders(&self) -> u8 {
        self.holders
    }

    pub fn have_existed(&self) -> bool {
        self.exist() || self.lost.is_some()
    }

    pub fn gain(&mut self, now: Micros, gateway: u16) {
        self.holders |= 1 << gateway;
        let unnoticed = self.lost.filter(|(_, until)| now < *until).map_or(0, |(loser, _)| 1 << loser);
        self.doubled |= (self.holders | unnoticed).count_ones() >= 2;
    }

    pub fn lose(&mut self, gateway: u16, unnoticed_until: Micros) {
        if self.holders & 1 << gateway != 0 {
            (self.holders, self.lost) = (self.holders & !(1 << gateway), Some((gateway, unnoticed_until)));
        }
    }
}

/// Every block that a restart would find, in the log or in sealed files. Those add only what the log lacks of its time.
pub fn durable_blocks(disk: &MemoryDisk) -> Vec<Block> {
    let copy = MemoryDisk::new();
    copy.restore(&disk.snapshot());
    let copy = Arc::new(copy);
    let log = Store::open(copy.clone()).expect("a healthy disk opens").reader();
    let mut blocks =
        log.scan(&[], Window(0)..Window::NEVER, 0, usize::MAX).expect("a healthy disk reads").blocks;
    let (sealed, mut union, mut cursor) = (Sealed::new(copy), Union::default(), Some(0));
    blocks.iter().for_each(|block| union.add(block));
    while let Some(at) = cursor {
        // The scan that finds a file damaged fails, and the next leaves out what is lost of it.
        if let Ok(page) = sealed.scan(&log, &[], Window(0)..Window::NEVER, at, usize::MAX) {
            for block in page.blocks.into_iter().map(|bytes| Block::parse(bytes).expect("a checked block")) {
                let is_logged = block.windows().start >= log.trimmed();
                blocks.extend(if is_logged {
                    union.add_new(&block).expect("it decodes")
                } else {
                    Some(block)
                });
            }
            cursor = page.next;
        }
    }
    blocks
}

/// Follows the ends of one gateway's segments.
#[derive(Default)]
pub struct Tail {
    read: BTreeMap<String, usize>,
    syncs: u64,
}

impl Tail {
    /// Those of the run itself. The tail goes on from there.
    pub fn all_blocks(&mut self, disk: &MemoryDisk) -> Vec<Block> {
        self.read = disk.snapshot().0.into_iter().map(|(name, bytes)| (name, bytes.len())).collect();
        durable_blocks(disk).into_iter().filter(|block| !is_past(block)).collect()
    }

    /// The blocks that have become durable since the last call.
    pub fn new_blocks(&mut self, disk: &MemoryDisk) -> Vec<Block> {
        let mut blocks = Vec::new();
        if std::mem::replace(&mut self.syncs, disk.syncs()) == self.syncs {
            return blocks;
        }
        for (name, _) in disk.files().into_iter().filter(|(name, _)| name.ends_with(".seg")) {
            let read = self.read.entry(name.clone()).or_default();
            let mut bytes = bytes::Bytes::from(disk.synced_from(&name, *read));
            // A failed write is repeated in its place.
            while let Some(len) = Block::stated_len(&bytes).ok().filter(|len| *len <= bytes.len())
                && let Ok(block) = Block::parse(bytes.split_to(len))
            {
                blocks.extend((!is_past(&block)).then_some(block));
                *read += len;
            }
        }
        blocks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_copy_counts_only_while_nobody_can_know() {
        let doubled = |second: u16, at| {
            let mut copies = Copies::default();
            copies.gain(0, 0);
            copies.lose(0, 100);
            copies.gain(at, second);
            copies.doubled
        };
        assert_eq!([doubled(1, 99), doubled(1, 100), doubled(0, 99)], [true, false, false]);
    }
}
