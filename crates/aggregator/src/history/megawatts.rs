//! Megawatts for the windows that history has without them, from what the gateways and controllers repeat.

use std::collections::BTreeSet;
use std::sync::Arc;

use nordlicht_api::reply::Step;
use nordlicht_core::Mono;
use nordlicht_wire::Window;

use super::region::RegionHistory;
use crate::live::balancer::{Commands, Remade, add_newest, balance};
use crate::live::recall::whole_by_fences;
use crate::window::chunk::{Chunk, ChunkKey, Row, Series};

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

    pub(super) fn make_up(&mut self, now: Mono, Remade { key, sums, commands }: Remade) {
        let before = ChunkKey::containing(Step::Window, key.windows().start.minus(1));
        let (Some(earlier), Some(own)) = (self.known(now, before), self.known(now, key)) else {
            return self.want_megawatts(key);
        };
        let mut known = Neighbours([own.clone(), earlier]);
        for chunk in &mut known.0 {
            let (key, windows) = (chunk.key, chunk.key.windows());
            for command in &commands {
                if let Some(window) = Some(Window::of_ms(command.time_ms)).filter(|it| windows.contains(it)) {
                    Arc::make_mut(&mut chunk.rows[key.row_of(window)].1).log(command.clone());
                }
            }
            let whole = whole_by_fences(&commands).filter(|window| windows.contains(window));
            whole.for_each(|window| chunk.logged |= 1 << key.row_of(window));
        }
        // Commands from before release 0.5 have no reserve, so a balance that was made with them stays.
        let mut logged = known.0.iter().flat_map(|chunk| &chunk.rows).flat_map(|(_, row)| &row.commands);
        let has_reserves = logged.all(|command| command.reserve.is_some());
        for (window, sums) in sums.into_iter().filter(|_| has_reserves) {
            let new = balance(window, sums, &known);
            if Some(new) > known.row(window).and_then(|row| row.balance) {
                Arc::make_mut(&mut known.0[0].rows[key.row_of(window)].1).balance = Some(new);
            }
        }
        let Neighbours([made, _]) = known;
        // It is asked for again rather than held, so that it pushes out nothing that the disk has yet to take.
        if made != own && (now < self.retry || self.write(now, made.only_log()).is_err()) {
            self.want_megawatts(key);
        }
    }

    /// All that it has of a chunk, saved or not. `None` if the disk may give more later.
    fn known(&mut self, now: Mono, key: ChunkKey) -> Option<Chunk> {
        let mut chunk = self.check(now, key).ok()?.unwrap_or_else(|| Chunk::empty(key));
        [&self.unsaved, &self.logs]
            .into_iter()
            .filter_map(|it| it.get(&key))
            .for_each(|it| _ = chunk.merge(it));
        Some(chunk)
    }
}
