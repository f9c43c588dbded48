//! One region's windows that can still change, in memory, and when each chunk of them goes to history.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_api::reply::Step;
use nordlicht_core::catalogue::settled_before;
use nordlicht_core::{Mono, Totals};
use nordlicht_wire::{HORIZON_WINDOWS, Window};

use crate::live::packed::{Column, HeldChunk};
use crate::window::balance::Balance;
use crate::window::chunk::{Chunk, ChunkKey, Grade, Logged, Row};
use crate::window::doubts::Doubts;

/// No backlog adds to a window this long after its start: the horizon, and 20 s to save and publish the last.
const QUIET_WINDOWS: u64 = HORIZON_WINDOWS + 100;
/// A window that is still in doubt leaves memory after this long all the same.
pub const KEPT_WINDOWS: u64 = HORIZON_WINDOWS + 300;
/// A chunk is first written this long after its end, when its windows have settled.
const WRITE_AFTER_WINDOWS: u64 = 10;
/// Late readings have it written again at most this often.
const REWRITE_EVERY: Duration = Duration::from_secs(30);

/// A chunk is packed this long after its end, when no live stream looks at it any more.
const PACK_AFTER_WINDOWS: u64 = LIVE_WINDOWS + 10;

const OVERDUE_EVERY: Duration = Duration::from_secs(5);
/// More than one horizon's worth. What finds no room is counted, and left to the other aggregators.
const MAX_OVERDUE: usize = 100;

/// When a chunk that history has had for good is written again.
const CLOSED: Mono = Mono(u64::MAX);

struct Held {
    stored: HeldChunk,
    changed: bool,
    rewrite: Mono,
}

#[derive(Default)]
pub struct Recent {
    /// Consecutive chunks.
    held: BTreeMap<u64, Held>,
    /// Windows that are older than those, on their way to history. Gateways publish them after a long outage.
    overdue: BTreeMap<ChunkKey, Chunk>,
    next_overdue: Mono,
    /// The column that late readings are revising, with its chunk's number and its place.
    open: Option<(u64, usize, Box<Column>)>,
    /// For each held chunk, a bit for each row with commands or a balance that history lacks.
    grown_logs: BTreeMap<u64, u64>,
}

impl Recent {
    /// Makes room for every window that the gateways can publish, up to `last`. Empty rows take no memory.
    pub fn reach(&mut self, now: Window, last: Window) {
        let number = |window| ChunkKey::containing(Step::Window, window).number;
        let next = self.held.last_key_value().map_or(number(settled_before(now)), |(last, _)| last + 1);
        for number in next.max(number(now.minus(KEPT_WINDOWS)))..=number(last) {
            let mut stored = HeldChunk::empty(ChunkKey::new(Step::Window, number));
            if stored.chunk.key.windows().end.plus(PACK_AFTER_WINDOWS) <= now {
                stored.pack();
            }
            // Empty chunks from before a start are written only as they close.
            let changed = stored.chunk.key.windows().end > now;
            self.held.insert(number, Held { stored, changed, rewrite: Mono(0) });
        }
    }

    /// It has cells only while live views need them.
    pub fn row(&self, window: Window) -> Option<&Row> {
        let key = ChunkKey::containing(Step::Window, window);
        Some(&self.held.get(&key.number)?.stored.chunk.rows[key.row_of(window)].1)
    }

    /// Whether a window is known to have all its commands.
    pub fn is_logged(&self, window: Window) -> bool {
        let held = self.held.get(&ChunkKey::containing(Step::Window, window).number);
        held.is_some_and(|held| held.stored.chunk.is_logged(window))
    }

    /// Keeps the revision with more readings. Returns false if there is no room for the window.
    /// Call [`Self::close_column`] after the last of a message.
    pub fn revise(&mut self, window: Window, (place, feeders): (usize, usize), totals: Totals) -> bool {
        let key = ChunkKey::containing(Step::Window, window);
        let Some(held) = self.held.get_mut(&key.number) else {
            return self.revise_overdue(window, place, totals);
        };
        if held.stored.is_packed() {
            if self.open.as_ref().is_none_or(|open| (open.0, open.1) != (key.number, place)) {
                let column = Box::new(held.stored.column(place));
                self.close_column();
                self.open = Some((key.number, place, column));
            }
            let cell = &mut self.open.as_mut().expect("just opened").2[key.row_of(window)];
            if totals.readings > cell.readings {
                *cell = totals;
                self.held.entry(key.number).and_modify(|held| held.stored.note_edit(key.row_of(window)));
            }
        } else if totals.readings > held.stored.chunk.rows[key.row_of(window)].1.cell(place).readings {
            let row = Arc::make_mut(&mut Arc::make_mut(&mut held.stored.chunk).rows[key.row_of(window)].1);
            row.widen(feeders);
            (row.cells[place], held.changed) = (totals, true);
            held.stored.note_edit(key.row_of(window));
        }
        true
    }

    pub fn close_column(&mut self) {
        if let Some((number, place, column)) = self.open.take()
            && let Some(held) = self.held.get_mut(&number).filter(|held| held.stored.column(place) != *column)
        {
            held.stored.set_column(place, &column);
            held.changed = true;
        }
    }

    fn revise_overdue(&mut self, window: Window, place: usize, totals: Totals) -> bool {
        let key = ChunkKey::containing(Step::Window, window);
        let is_old = self.held.first_key_value().is_some_and(|(first, _)| key.number < *first);
        if !is_old || (self.overdue.len() == MAX_OVERDUE && !self.overdue.contains_key(&key)) {
            return false;
        }
        let chunk = self.overdue.entry(key).or_insert_with(|| Chunk::empty(key));
        let (grade, row) = &mut chunk.rows[key.row_of(window)];
        if Arc::make_mut(row).revise(place, totals) {
            // Nothing says that the row's other feeders are whole, unless history knows it already.
            *grade = Grade::Stale;
        }
        true
    }

    /// Returns false if the command's window is not in memory.
    pub fn log(&mut self, command: Logged) -> bool {
        let window = Window::of_ms(command.time_ms);
        let Some(row) = self.row(window) else { return false };
        if row.commands.binary_search(&command).is_err()
            && let Some(chunk) = self.log_mut(window)
        {
            Arc::make_mut(&mut chunk.rows[chunk.key.row_of(window)].1).log(command);
        }
        true
    }

    pub fn revise_balance(&mut self, window: Window, balance: Balance) {
        if let Some(chunk) = self.log_mut(window) {
            let row = Arc::make_mut(&mut chunk.rows[chunk.key.row_of(window)].1);
            row.balance = row.balance.max(Some(balance));
        }
    }

    /// These windows have all their commands.
    pub fn mark_logged(&mut self, windows: impl Iterator<Item = Window>) {
        for window in windows {
            if let Some(chunk) = self.log_mut(window) {
                chunk.logged |= 1 << chunk.key.row_of(window);
            }
        }
    }

    fn log_mut(&mut self, window: Window) -> Option<&mut Chunk> {
        let key = ChunkKey::containing(Step::Window, window);
        let held = self.held.get_mut(&key.number)?;
        *self.grown_logs.entry(key.number).or_default() |= 1 << key.row_of(window);
        Some(Arc::make_mut(&mut held.stored.chunk))
    }

    /// The rows that have grown, without their totals, so that they are cheap to write often.
    pub fn take_logs(&mut self) -> Vec<Chunk> {
        let bare = |(number, grown): (u64, u64)| {
            let held = &self.held.get(&number)?.stored.chunk;
            let mut log = Chunk { logged: held.logged & grown, ..Chunk::empty(held.key) };
            for place in (0..log.rows.len()).filter(|place| grown >> place & 1 == 1) {
                log.rows[place].1 = Arc::new(held.rows[place].1.without_cells());
            }
            Some(log)
        };
        std::mem::take(&mut self.grown_logs).into_iter().filter_map(bare).collect()
    }

    pub fn snapshot(&self) -> BTreeMap<u64, HeldChunk> {
        self.held.iter().map(|(number, held)| (*number, held.stored.clone())).collect()
    }

    /// Adds to `due` the chunks that history should have now, and forgets those that it has had for good.
    pub fn pass_on(&mut self, now: Mono, window: Window, doubts: &Doubts, due: &mut Vec<Chunk>) {
        if now >= self.next_overdue {
            self.next_overdue = now + OVERDUE_EVERY;
            due.extend(std::mem::take(&mut self.overdue).into_values());
        }
        self.held.retain(|_, held| {
            let windows = held.stored.chunk.key.windows();
            let last_chance = windows.end.plus(KEPT_WINDOWS) <= window.plus(WRITE_AFTER_WINDOWS);
            let is_quiet = windows.end.plus(QUIET_WINDOWS) <= window;
            let is_whole = is_quiet && doubts.causes(windows.clone()).next().is_none();
            let settled = windows.end.plus(WRITE_AFTER_WINDOWS) <= window;
            // A chunk is kept for a while after its last write, so that no reader finds it in neither place.
            let gone = windows.end.plus(KEPT_WINDOWS) <= window;
            let closing = (is_whole || last_chance) && held.rewrite != CLOSED;
            let refilled = is_quiet || !doubts.awaits_refill(windows.end);
            if closing || (held.changed && (gone || (settled && refilled && now >= held.rewrite))) {
                due.push(graded(&held.stored.unpacked(), doubts, window));
                held.changed = false;
                held.rewrite = if is_whole || last_chance { CLOSED } else { now + REWRITE_EVERY };
            }
            if !held.stored.is_packed() && windows.end.plus(PACK_AFTER_WINDOWS) <= window {
                held.stored.pack();
            }
            !gone
        });
    }

    /// Every chunk that has changed since history last had it, for an orderly stop.
    pub fn changed(&self, window: Window, doubts: &Doubts) -> Vec<Chunk> {
        let begun =
            self.held.values().filter(|held| held.changed && held.stored.chunk.key.windows().start <= window);
        begun
            .map(|held| graded(&held.stored.unpacked(), doubts, window))
            .chain(self.overdue.values().cloned())
            .collect()
    }
}

fn graded(chunk: &Chunk, doubts: &Doubts, now: Window) -> Chunk {
    let rows = chunk.key.row_starts().zip(&chunk.rows).map(|(window, (_, row))| {
        let is_unknown = **row == Row::default() && (doubts.awaits_refill(window) || window > now);
        // A backlog may yet add to a young one, and history keeps the higher grade whatever this aggregator misses.
        let is_whole = window.plus(QUIET_WINDOWS) <= now && doubts.of(window).next().is_none();
        let grade = if is_whole { Grade::Open } else { Grade::Stale };
        (if is_unknown { Grade::Missing } else { grade }, row.clone())
    });
    Chunk { rows: rows.collect(), ..*chunk }
}

/// A live stream repeats the revisions of this many windows: 10 seconds.
pub const LIVE_WINDOWS: u64 = 50;
