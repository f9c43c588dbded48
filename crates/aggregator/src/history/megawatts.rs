//! Megawatts for the windows that history has without them, from what the gateways repeat and the commands on the disk.

use std::collections::BTreeSet;
use std::sync::Arc;

use nordlicht_api::reply::Step;
use nordlicht_core::Mono;
use nordlicht_wire::Window;

use super::region::RegionHistory;
use crate::balancer::{Commands, Sums, add_newest, balance};
use crate::chunk::{Chunk, ChunkKey, Row, Series};

/// A chunk, and the one before it, whose last commands may hold in it.
struct Neighbours([Chunk; 2]);

impl Neighbours {
    fn chunk(&self, window: Window) -> Option<&Chunk> {
        self.0.iter().find(|chunk| chunk.key.windows().contains(&window))
    }
}

impl Commands for Neighbours {
    fn row(&self, window: Window) -> Option<&Row> {
        self.chunk(window).map(|chunk| &*chunk.rows[chunk.key.row_of(window)].1)
    }

    fn is_logged(&self, window: Window) -> bool {
        self.chunk(window).is_some_and(|chunk| chunk.is_logged(window))
    }
}

impl RegionHistory {
    /// No aggregator may have heard all gateways in this chunk's time.
    pub(super) fn want_megawatts(&mut self, key: ChunkKey) {
        add_newest(&mut self.unbalanced, Some(key).filter(|it| it.series() == Series::Windows(Step::Window)));
    }

    pub(super) fn take_unbalanced(&mut self) -> BTreeSet<ChunkKey> {
        std::mem::take(&mut self.unbalanced)
    }

    /// `sums` are in the order of time.
    pub(super) fn make_up(&mut self, now: Mono, sums: &[(Window, Sums)]) {
        let key_of = |(window, _): &(Window, Sums)| ChunkKey::containing(Step::Window, *window);
        for sums in sums.chunk_by(|a, b| key_of(a) == key_of(b)) {
            let key = key_of(&sums[0]);
            let before = ChunkKey::containing(Step::Window, key.windows().start.minus(1));
            let (Some(earlier), Some(own)) = (self.known(now, before), self.known(now, key)) else {
                self.want_megawatts(key);
                continue;
            };
            let (known, mut made) = (Neighbours([own, earlier]), Chunk::empty(key));
            for (window, sums) in sums {
                let new = balance(*window, sums.clone(), &known);
                if new.knows_more_than(known.row(*window).and_then(|row| row.balance)) {
                    Arc::make_mut(&mut made.rows[key.row_of(*window)].1).balance = Some(new);
                }
            }
            // It is asked for again rather than held, so that it pushes out nothing that the disk has yet to take.
            if made != Chunk::empty(key) && (now < self.retry || self.write(now, made).is_err()) {
                self.want_megawatts(key);
            }
        }
    }

    /// All that it has of a chunk, saved or not. `None` if the disk may give more later.
    fn known(&mut self, now: Mono, key: ChunkKey) -> Option<Chunk> {
        let mut chunk = self.check(now, key).ok()?.unwrap_or_else(|| Chunk::empty(key));
        [&self.unsaved, &self.logs].into_iter().filter_map(|it| it.get(&key)).for_each(|it| chunk.merge(it));
        Some(chunk)
    }
}
