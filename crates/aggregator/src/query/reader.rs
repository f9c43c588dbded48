//! Reading a region's range of time from memory and history together, at any step.

use std::ops::Range;
use std::sync::Arc;

use nordlicht_api::reply::{CommandPage, Gap, GapCause, StaleCause, Step, UNSETTLED_LOG_WINDOWS, WindowPage};
use nordlicht_core::catalogue::settled_before;
use nordlicht_core::message::history::Absences;
use nordlicht_core::ranges::hull;
use nordlicht_wire::{HORIZON_WINDOWS, Window};

use crate::history::{Causes, FileError, RegionFiles};
use crate::live::region_view::{Found, Group, RegionView};
use crate::query::unknown::Unknown;
use crate::window::chunk::{Chunk, ChunkKey, Grade, Row, Series};
use crate::window::places::Places;

/// A page covers at most this many windows.
pub const MAX_PAGE_WINDOWS: usize = 1500;
/// How long after its start an aggregator has asked the others for the commands that it missed.
const COMMANDS_REPAIRED_WINDOWS: u64 = 125;
/// The disk has nothing better of newer windows than memory has.
const NEWEST_WINDOWS: u64 = 10;
const FINEST: Series = Series::Windows(Step::Window);

pub struct Reader<'a> {
    files: &'a RegionFiles,
    view: Option<&'a RegionView>,
    /// For each series, the chunk that was looked for last.
    loaded: [Option<(ChunkKey, Option<Chunk>)>; 4],
    unpacked: Option<Arc<Chunk>>,
    absences: Arc<Absences>,
    /// The rows are read for a region, and not for its feeders.
    is_region: bool,
    /// The places of the feeders that lack readings of the time that was looked at last.
    lacking: (Range<Window>, Vec<usize>),
    /// A row was neither in memory nor final on disk, and there may have been readings.
    missed: bool,
}

impl<'a> Reader<'a> {
    pub fn new(files: &'a RegionFiles, view: &'a RegionView) -> Self {
        Self { view: Some(view), ..Self::of_files(files) }
    }

    pub(crate) fn of_files(files: &'a RegionFiles) -> Self {
        let (view, loaded, unpacked, is_region, lacking, missed) = Default::default();
        Self { files, view, loaded, unpacked, absences: files.absences(), is_region, lacking, missed }
    }

    /// The windows that overlap `range` and have ended by `now`, up to `most_rows` of them.
    /// Each time without windows is named in a gap.
    pub fn windows(
        &mut self,
        groups: &[Group],
        step: Step,
        (range, now): (Range<Window>, Window),
        most_rows: usize,
    ) -> Result<WindowPage, Unknown> {
        if range.is_empty() {
            return Ok(WindowPage::default());
        }
        let view = self.view.expect("made by `new`");
        let unknown = view.refilling();
        if unknown.start.max(range.start) < unknown.end.min(range.end) {
            return Err(Unknown::Refilling);
        }
        let (mut page, mut from) = (WindowPage::default(), range.start);
        let mut rows = most_rows.clamp(1, MAX_PAGE_WINDOWS);
        let last = range.end.min(now.minus(now.0 % step.windows()));
        self.is_region = groups.iter().any(Group::is_region);
        loop {
            let start = self.next_recorded(view, step, from);
            let end = start.plus(step.windows());
            self.name_gap(&mut page, view, step, from..start.min(last));
            if start >= range.end || end > now {
                break;
            } else if rows == 0 {
                page.next = Some(start.start_ms());
                break;
            }
            match self.row(step, start)? {
                Some(mut found) => {
                    if found.stored != Grade::Final {
                        // An earlier life may have shown more, or shown it as final.
                        let is_closed = view
                            .copies
                            .catalogue()
                            .is_none_or(|it| it.is_closed(&view.feeders, &(start..end)));
                        self.missed |= found.stored != Grade::Open || is_closed;
                        found.lacks = self.lacks(view, step, start);
                    }
                    let first = page.windows.len();
                    page.windows.extend(view.aggregates(groups, start..end, &found));
                    let mut shown = groups.iter().zip(&page.windows[first..]);
                    if step == Step::Window
                        && shown.any(|(group, it)| view.may_have_fallen(group, it, &found))
                    {
                        return Err(Unknown::Recounting);
                    }
                }
                None => self.name_gap(&mut page, view, step, start.max(range.start)..end.min(last)),
            }
            (from, rows) = (end, rows - 1);
        }
        if self.missed && !self.files.is_whole() { Err(Unknown::Repairing) } else { Ok(page) }
    }

    /// Why the gateways can't give all readings of a row, by place. Most feeders are ruled out for many rows at once.
    fn lacks(&mut self, view: &RegionView, step: Step, start: Window) -> Vec<Option<StaleCause>> {
        let own = start..start.plus(step.windows());
        let around = if step == Step::Minute { own.clone() } else { FINEST.key(start).windows() };
        if self.lacking.0 != around {
            let lack = view.copies.lack_in(&around);
            let lacking = (0..view.feeders.len()).filter(|place| lack(view.feeders[*place]).is_some());
            self.lacking = (around.clone(), lacking.collect());
        }
        let mut lacks = vec![None; self.lacking.1.last().map_or(0, |last| last + 1)];
        let lack = view.copies.lack_in(&own);
        self.lacking.1.iter().for_each(|&place| lacks[place] = lack(view.feeders[place]));
        lacks
    }

    fn name_gap(&mut self, page: &mut WindowPage, view: &RegionView, step: Step, windows: Range<Window>) {
        for (windows, cause) in self.absences.causes(step, windows) {
            let (from, to) = (windows.start.start_ms(), windows.end.start_ms());
            self.missed |= cause != GapCause::Off;
            match page.gaps.last_mut() {
                Some(last) if (last.to, last.cause) == (from, cause) => last.to = to,
                _ => page.gaps.push(Gap { region: view.id, from, to, cause }),
            }
        }
    }

    /// The commands of `range`, in milliseconds, up to the end of `now`, until the page has about `limit`.
    pub fn commands(
        &mut self,
        (range, now): (Range<u64>, Window),
        limit: usize,
    ) -> Result<CommandPage, Unknown> {
        let view = self.view.expect("made by `new`");
        let (mut page, mut from) = (CommandPage::default(), Window::of_ms(range.start));
        let end = range.end.min(now.end_ms());
        for rows in 0.. {
            let recorded = self.next_recorded(view, Step::Window, from);
            let window =
                self.files.first_stored(Series::Commands, from).map_or(recorded, |it| it.min(recorded));
            add_gap(&mut page.gaps, from.start_ms().max(range.start), window.start_ms().min(end));
            if window.start_ms() >= end {
                break;
            } else if rows == MAX_PAGE_WINDOWS || page.commands.len() >= limit {
                page.next = Some(window.start_ms());
                break;
            }
            if window < recorded {
                from = recorded.min(window.plus(Step::Minute.windows() - window.0 % Step::Minute.windows()));
                self.old_commands(window.start_ms().max(range.start)..from.start_ms().min(end), &mut page)?;
                continue;
            }
            let mut all = Row::default();
            let held = view.held(window).cloned();
            // A controller that was removed before this start has not been asked.
            if !view.is_logged(window) || window < view.started {
                let mut is_whole = view.is_logged(window);
                // Windows that retention had removed may have been counted again since, without their commands.
                for series in [FINEST, Series::Commands] {
                    let Some(chunk) = self.load(series.key(window))? else { continue };
                    let stored = &chunk.rows[chunk.key.row_of(window)].1.commands;
                    let stored = &stored[stored.partition_point(|it| it.time_ms < window.start_ms())..];
                    let within = stored.iter().take_while(|it| it.time_ms < window.end_ms());
                    within.for_each(|command| all.log(command.clone()));
                    is_whole |= chunk.is_logged(window);
                }
                if !is_whole && window.plus(UNSETTLED_LOG_WINDOWS) <= now.min(view.time.window()) {
                    add_gap(&mut page.gaps, window.start_ms().max(range.start), window.end_ms().min(end));
                }
            }
            held.iter().flat_map(|row| &row.commands).for_each(|command| all.log(command.clone()));
            all.commands.retain(|c| range.contains(&c.time_ms));
            page.commands.extend(all.commands.iter().map(|command| command.to_reply()));
            from = window.plus(1);
        }
        // A region that has no device yet gets no command.
        let begun = view.first_enrolled().start_ms();
        page.gaps.retain(|[_, end]| *end > begun);
        page.gaps.iter_mut().for_each(|[start, _]| *start = begun.max(*start));
        let repairing =
            !self.files.is_whole() || view.time.window() < view.started.plus(COMMANDS_REPAIRED_WINDOWS);
        page.repairing =
            repairing && page.gaps.first().is_some_and(|[start, _]| *start < view.started.end_ms());
        page.stale = !page.gaps.is_empty();
        Ok(page)
    }

    /// Adds the commands of `range`, which lies within a minute whose 200 ms windows are gone.
    fn old_commands(&mut self, range: Range<u64>, page: &mut CommandPage) -> Result<(), FileError> {
        let window = Window::of_ms(range.start);
        let chunk = self.load(Series::Commands.key(window))?;
        if !chunk.is_some_and(|chunk| chunk.is_logged(window)) {
            add_gap(&mut page.gaps, range.start, range.end);
        }
        let all = chunk.iter().flat_map(|chunk| &chunk.rows[chunk.key.row_of(window)].1.commands);
        let wanted = all.filter(|it| range.contains(&it.time_ms));
        page.commands.extend(wanted.map(|command| command.to_reply()));
        Ok(())
    }

    /// A coarse chunk, added up from the next finer step.
    pub(crate) fn sum_chunk(&mut self, key: ChunkKey) -> Result<Chunk, FileError> {
        let mut chunk = Chunk::empty(key);
        for (start, row) in key.row_starts().zip(&mut chunk.rows) {
            if let Some(found) = self.sum(key.step, start)? {
                *row = (found.stored, found.row);
            }
        }
        Ok(chunk)
    }

    /// The start of the first row of `step`, from the one that holds `from`, of which anything is kept.
    fn next_recorded(&self, view: &RegionView, step: Step, from: Window) -> Window {
        let in_memory = view.memory_from().max(from);
        let steps = Step::ALL.into_iter().filter(|finer| *finer <= step && in_memory > from);
        let first = steps
            .filter_map(|step| self.files.first_stored(Series::Windows(step), from))
            .fold(in_memory, Window::min);
        first.minus(first.0 % step.windows())
    }

    fn row(&mut self, step: Step, start: Window) -> Result<Option<Found>, FileError> {
        let view = self.view.filter(|_| step == Step::Window);
        let found = match view.and_then(|view| Some((view, view.found(start, &mut self.unpacked)?))) {
            Some((view, in_memory)) => Some(self.with_stored(view, start, in_memory)),
            None => self.stored(step, start)?,
        };
        if found.is_some() { Ok(found) } else { self.sum(step, start) }
    }

    /// Adds to a row in memory what the disk has from an earlier life, the other owner or a count by the gateways.
    fn with_stored(&mut self, view: &RegionView, window: Window, mut found: Found) -> Found {
        let now = view.time.window();
        let is_old = window < view.started || window.plus(HORIZON_WINDOWS) <= now;
        let may_have_balance = self.is_region && window.plus(NEWEST_WINDOWS) <= now;
        if !is_old && !may_have_balance {
            return found;
        }
        // Memory alone is true as far as it goes, and says how far that is.
        let Ok(Some(chunk)) = self.chunk(Step::Window, window) else { return found };
        let (grade, stored) = &chunk.rows[chunk.key.row_of(window)];
        if is_old && found.row != *stored {
            let (_, short) = Arc::make_mut(&mut found.row).merge(Grade::Open, (*grade, stored));
            if !short.is_empty() {
                return found;
            }
        } else if stored.balance > found.row.balance {
            Arc::make_mut(&mut found.row).balance = stored.balance;
        }
        // Only the disk makes a window final, so that no restart takes that back.
        if is_old && *grade == Grade::Final || window < settled_before(now) && *grade == Grade::Open {
            (found.stored, found.live) = (*grade, None);
        }
        found
    }

    fn chunk(&mut self, step: Step, window: Window) -> Result<Option<&Chunk>, FileError> {
        self.load(ChunkKey::containing(step, window))
    }

    fn load(&mut self, key: ChunkKey) -> Result<Option<&Chunk>, FileError> {
        let loaded = &mut self.loaded[key.series().index()];
        if loaded.as_ref().is_none_or(|(known, _)| *known != key) {
            *loaded = Some((key, self.files.load(key)?));
        }
        Ok(loaded.as_ref().and_then(|(_, chunk)| chunk.as_ref()))
    }

    fn stored(&mut self, step: Step, start: Window) -> Result<Option<Found>, FileError> {
        let row = self.chunk(step, start)?.map(|chunk| &chunk.rows[chunk.key.row_of(start)]);
        let known = row.filter(|(grade, _)| *grade != Grade::Missing);
        Ok(known.map(|(grade, row)| Found {
            row: row.clone(),
            stored: *grade,
            lacks: Vec::new(),
            live: None,
        }))
    }

    fn sum(&mut self, step: Step, start: Window) -> Result<Option<Found>, FileError> {
        let Some(finer) = (step as usize).checked_sub(1).map(|finer| Step::ALL[finer]) else {
            return Ok(None);
        };
        let (mut parts, mut stored, mut live) = (Vec::new(), Grade::Final, None::<Range<Window>>);
        // Those of all its stale parts.
        let mut sound: Option<Places> = None;
        for offset in (0..step.windows()).step_by(finer.windows() as usize) {
            let windows = start.plus(offset)..start.plus(offset + finer.windows());
            let Some(part) = self.row(finer, windows.start)? else {
                if !self.absences.is_off(&windows) {
                    (stored, sound) = (stored.and(Grade::Missing), Some(Places::default()));
                }
                continue;
            };
            if part.stored == Grade::Stale {
                let so_far = sound.as_ref().unwrap_or(&part.row.sound);
                sound = Some(so_far.iter().filter(|place| part.row.sound.contains(*place)).collect());
            }
            stored = stored.and(part.stored);
            parts.push(part.row);
            live = live.into_iter().chain(part.live).reduce(|a, b| hull(&a, &b));
        }
        let row = || Arc::new(Row { sound: sound.unwrap_or_default(), ..Row::sum(&parts) });
        Ok((!parts.is_empty()).then(|| Found { row: row(), stored, lacks: Vec::new(), live }))
    }
}

fn add_gap(gaps: &mut Vec<[u64; 2]>, start: u64, end: u64) {
    match gaps.last_mut() {
        _ if start >= end => {}
        Some([_, last]) if *last == start => *last = end,
        _ => gaps.push([start, end]),
    }
}
