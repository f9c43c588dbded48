//! The windows that can still change, in memory, and when each chunk of them goes to history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::windows::FeederWindow;
use nordlicht_wire::{HORIZON_WINDOWS, Window};

use crate::balance::Balance;
use crate::chunk::{Chunk, ChunkKey, Grade, Logged, Row};
use crate::reply::Step;
use crate::touch::Touch;

/// A window is final this long after its start: the horizon for late readings, and 30 s to save and publish them.
pub const FINAL_WINDOWS: u64 = HORIZON_WINDOWS + 150;
/// A window that can't be made final, for want of a gateway, leaves memory after this long all the same.
pub const KEPT_WINDOWS: u64 = FINAL_WINDOWS + 150;
/// A chunk is first written this long after its end, when its windows have settled.
const WRITE_AFTER_WINDOWS: u64 = 10;
/// Late readings have it written again at most this often.
const REWRITE_EVERY: Duration = Duration::from_secs(30);

const OVERDUE_EVERY: Duration = Duration::from_secs(5);
/// More than one horizon's worth. What finds no room is counted, and left to the other aggregators.
const MAX_OVERDUE: usize = 100;

/// The grade, at `now`, of the windows from `first` to `last` in memory, whose gateways have this `touch`.
pub fn grade(touch: Touch, (first, last): (Window, Window), now: Window) -> Grade {
    if !touch.covers(first, last) {
        Grade::Stale
    } else if touch.is_unbroken() && last.plus(FINAL_WINDOWS) <= now {
        Grade::Final
    } else {
        Grade::Open
    }
}

struct Held {
    /// Its grades are set only on the way to history.
    chunk: Arc<Chunk>,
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
    /// Held chunks with commands that history lacks.
    grown_logs: BTreeSet<u64>,
}

impl Recent {
    /// Makes room for every window from the horizon up to `last`. Empty rows take no memory.
    pub fn reach(&mut self, now: Window, last: Window) {
        let number = |window| ChunkKey::containing(Step::Window, window).number;
        let next =
            self.held.last_key_value().map_or(number(now.minus(HORIZON_WINDOWS)), |(last, _)| last + 1);
        for number in next.max(number(now.minus(KEPT_WINDOWS)))..=number(last) {
            let chunk = Arc::new(Chunk::empty(ChunkKey::new(Step::Window, number)));
            self.held.insert(number, Held { chunk, changed: true, rewrite: Mono(0) });
        }
    }

    pub fn row(&self, window: Window) -> Option<&Row> {
        let key = ChunkKey::containing(Step::Window, window);
        Some(&self.held.get(&key.number)?.chunk.rows[key.row_of(window)].1)
    }

    /// Keeps the revision with more readings. Returns false if there is no room for the window.
    pub fn revise(&mut self, new: &FeederWindow, feeders: usize) -> bool {
        let (key, feeder) = (ChunkKey::containing(Step::Window, new.window), usize::from(new.feeder));
        let Some(held) = self.held.get_mut(&key.number) else { return self.revise_overdue(new) };
        let place = key.row_of(new.window);
        if new.totals.readings > held.chunk.rows[place].1.cell(feeder).readings {
            let row = Arc::make_mut(&mut Arc::make_mut(&mut held.chunk).rows[place].1);
            row.widen(feeders.max(feeder + 1));
            (row.cells[feeder], held.changed) = (new.totals, true);
        }
        true
    }

    fn revise_overdue(&mut self, new: &FeederWindow) -> bool {
        let (key, feeder) = (ChunkKey::containing(Step::Window, new.window), usize::from(new.feeder));
        let is_old = self.held.first_key_value().is_some_and(|(first, _)| key.number < *first);
        if !is_old || (self.overdue.len() == MAX_OVERDUE && !self.overdue.contains_key(&key)) {
            return false;
        }
        let chunk = self.overdue.entry(key).or_insert_with(|| Chunk::empty(key));
        let (grade, row) = &mut chunk.rows[key.row_of(new.window)];
        if Arc::make_mut(row).revise(feeder, new.totals) {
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

    pub fn revise_balances(&mut self, window: Window, balances: &[Balance]) {
        if let Some(chunk) = self.log_mut(window) {
            Arc::make_mut(&mut chunk.rows[chunk.key.row_of(window)].1).revise_balances(balances);
        }
    }

    /// These windows have all their commands.
    pub fn mark_logged(&mut self, windows: Vec<Window>) {
        for window in windows {
            if let Some(chunk) = self.log_mut(window) {
                chunk.logged |= 1 << chunk.key.row_of(window);
            }
        }
    }

    fn log_mut(&mut self, window: Window) -> Option<&mut Chunk> {
        let number = ChunkKey::containing(Step::Window, window).number;
        let held = self.held.get_mut(&number)?;
        self.grown_logs.insert(number);
        Some(Arc::make_mut(&mut held.chunk))
    }

    /// Without their totals, so that they are cheap to write often.
    pub fn take_logs(&mut self) -> Vec<Chunk> {
        let grown =
            std::mem::take(&mut self.grown_logs).into_iter().filter_map(|number| self.held.get(&number));
        let bare = |(_, row): &(Grade, Arc<Row>)| {
            let (commands, balances) = (row.commands.clone(), row.balances.clone());
            (Grade::Missing, Arc::new(Row { cells: Vec::new(), commands, balances }))
        };
        grown.map(|held| Chunk { rows: held.chunk.rows.iter().map(bare).collect(), ..*held.chunk }).collect()
    }

    pub fn snapshot(&self) -> BTreeMap<u64, Arc<Chunk>> {
        self.held.iter().map(|(number, held)| (*number, held.chunk.clone())).collect()
    }

    /// Adds to `due` the chunks that history should have now, and forgets those that it has had for good.
    pub fn pass_on(&mut self, now: Mono, window: Window, touch: Touch, due: &mut Vec<Chunk>) {
        if now >= self.next_overdue {
            self.next_overdue = now + OVERDUE_EVERY;
            due.extend(std::mem::take(&mut self.overdue).into_values());
        }
        self.held.retain(|_, held| {
            let windows = held.chunk.key.windows();
            let last_chance = windows.end.plus(KEPT_WINDOWS) <= window.plus(WRITE_AFTER_WINDOWS);
            let is_final = grade(touch, (windows.end, windows.end), window) == Grade::Final;
            let settled = windows.end.plus(WRITE_AFTER_WINDOWS) <= window;
            // A chunk is kept for a while after its last write, so that no reader finds it in neither place.
            let gone = windows.end.plus(KEPT_WINDOWS) <= window;
            let closing = (is_final || last_chance) && held.rewrite != Mono(u64::MAX);
            let refilled = touch.from <= windows.end || windows.end.plus(FINAL_WINDOWS) <= window;
            if closing || (held.changed && (gone || (settled && refilled && now >= held.rewrite))) {
                due.push(graded(&held.chunk, touch, window));
                held.changed = false;
                held.rewrite = if is_final || last_chance { Mono(u64::MAX) } else { now + REWRITE_EVERY };
            }
            !gone
        });
    }

    /// Every chunk that has changed since history last had it, for an orderly stop.
    pub fn changed(&self, window: Window, touch: Touch) -> Vec<Chunk> {
        let touch = touch.and(Touch { until: window, ..Touch::ALL });
        let begun =
            self.held.values().filter(|held| held.changed && held.chunk.key.windows().start <= window);
        begun.map(|held| graded(&held.chunk, touch, window)).chain(self.overdue.values().cloned()).collect()
    }
}

fn graded(chunk: &Chunk, touch: Touch, now: Window) -> Chunk {
    let rows = chunk.key.row_starts().zip(&chunk.rows).map(|(window, (_, row))| {
        let unknown = **row == Row::default() && (window < touch.from || window > now);
        (if unknown { Grade::Missing } else { grade(touch, (window, window), now) }, row.clone())
    });
    Chunk { rows: rows.collect(), ..*chunk }
}
