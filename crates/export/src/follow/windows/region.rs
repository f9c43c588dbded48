//! What has been delivered of one region's windows, and which of them are to be read.
//!
//! A span is *open* until all its windows are final, or never will be. Then it is closed, and its marks are forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_api::reply::{Aggregate, GapCause, StaleCause, Step, WindowPage};
use nordlicht_core::catalogue::settled_before;
use nordlicht_core::ranges::{contains, merged, without};
use nordlicht_store::Span;
use nordlicht_wire::{RegionId, Window};
use rustc_hash::FxHashMap;

use crate::follow::gaps::{Cause, Gaps};
use crate::table;

const ALL_WINDOWS: u64 = (1 << Span::WINDOWS) - 1;
/// The newest windows are read first, and in one request, since each may have been revised.
const RECENT_WINDOWS: u64 = 100;
const RANGES_AT_ONCE: usize = 4;

type Times = Vec<(Window, Window)>;
/// For each window of a span, the [`mark`] of its last row, or 0.
pub type Marks = [u32; Span::WINDOWS as usize];

#[derive(Default)]
pub struct News {
    pub rows: Vec<table::Window>,
    pub gaps: Gaps,
}

#[derive(Default)]
pub struct Region {
    pub open: BTreeMap<Span, Open>,
    pub closed: Vec<(Span, Span)>,
    /// What the journal lacks.
    pub changed: BTreeSet<(Span, u16)>,
    pub has_closed: bool,
    unread: Times,
    /// Where the last turn of reading revised windows has ended.
    swept: Window,
    /// The revision and the cause of doubt that each open minute beyond the horizon had at the last look.
    minutes: BTreeMap<Window, (u64, Option<StaleCause>)>,
    /// The windows that have been current.
    reached: Range<Window>,
}

#[derive(Default)]
pub struct Open {
    /// By feeder, or by region.
    pub marks: FxHashMap<u16, Marks>,
    /// A bit for each window that needs no further row. After a start they are found again.
    done: u64,
    /// The same for those that were stale or unknown when they were last read.
    unsure: u64,
}

impl Open {
    fn set_unsure(&mut self, window: Window, is_unsure: bool) {
        self.unsure = self.unsure & !(1 << place(window)) | u64::from(is_unsure) << place(window);
    }
}

/// A window gets a new row when this rises.
fn mark(window: &Aggregate) -> u32 {
    let revision = window.revision.min(1 << 29) as u32;
    u32::from(window.is_final) << 31 | (revision + 1) << 1 | u32::from(!window.stale)
}

fn place(window: Window) -> usize {
    (window.0 % Span::WINDOWS) as usize
}

/// So many windows, in few ranges. A request costs more than the windows between two that are close.
fn first_windows(ranges: impl Iterator<Item = Range<Window>>, mut most: u64) -> Vec<Range<Window>> {
    let mut chosen = Vec::<Range<Window>>::new();
    for mut range in ranges {
        let is_close =
            |last: &mut Range<Window>| (last.end..last.end.plus(Span::WINDOWS)).contains(&range.start);
        if let Some(last) = chosen.pop_if(is_close) {
            (range.start, most) = (last.start, most + last.end.0 - last.start.0);
        }
        if most == 0 || chosen.len() == RANGES_AT_ONCE {
            break;
        }
        range.end = range.end.min(range.start.plus(most));
        most -= range.end.0 - range.start.0;
        chosen.push(range);
    }
    chosen
}

impl Region {
    /// These `windows` are followed, and have settled.
    pub fn reach(&mut self, windows: Range<Window>) {
        let new = self.reached.end.max(windows.start)..windows.end;
        self.reached = windows.start..self.reached.end.max(windows.end);
        self.doubt(new);
    }

    /// These windows may have changed.
    pub fn doubt(&mut self, windows: Range<Window>) {
        let (from, to) = (windows.start.max(self.reached.start), windows.end.min(self.reached.end));
        if from < to {
            let closed =
                Times::from_iter(self.closed.iter().map(|it| (it.0.windows().start, it.1.windows().start)));
            self.unread = without(&merged(self.unread.iter().copied().chain([(from, to)])), &closed);
        }
    }

    /// A stream tells of the end of a doubt only if it has carried that window as stale, so these are read again unasked.
    pub fn doubt_unsure(&mut self, settled: Span) {
        let unsure = self.open.range(settled..).filter(|(_, open)| open.unsure != 0);
        for (from, to) in merged(unsure.map(|(span, _)| (span.windows().start, span.windows().end))) {
            self.doubt(from..to);
        }
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// What to read next: the recent windows, and about so many each of those that backlogs revise, and of older ones.
    pub fn unread(&mut self, most: u64) -> Vec<Range<Window>> {
        let (recent, most) = (self.reached.end.minus(RECENT_WINDOWS), most.max(Span::WINDOWS));
        let horizon = settled_before(self.reached.end).min(recent);
        let newest = self.within(recent..Window::NEVER).reduce(|all, one| all.start..one.end);
        // Backlogs may revise the same windows again and again, so these take turns.
        let turn = self.swept.clamp(horizon, recent);
        let revised = first_windows(self.within(turn..recent).chain(self.within(horizon..turn)), most);
        self.swept = revised.last().map_or(turn, |range| range.end);
        newest
            .into_iter()
            .chain(revised)
            .chain(first_windows(self.within(Window(0)..horizon), most))
            .collect()
    }

    fn within(&self, range: Range<Window>) -> impl Iterator<Item = Range<Window>> {
        let clipped = self.unread.iter().map(move |(from, to)| range.start.max(*from)..range.end.min(*to));
        clipped.filter(|range| !range.is_empty())
    }

    pub fn on_read(&mut self, range: Range<Window>) {
        // One without a row so far is looked at again like any other.
        for span in (Span::of(range.start).0..=Span::of(range.end.minus(1)).0).map(Span) {
            if !self.is_closed(span) {
                self.open.entry(span).or_default();
            }
        }
        self.unread = without(&self.unread, &[(range.start, range.end)]);
    }

    /// Takes a page of the region's `ids`. Nothing before `first` is delivered, and nothing from `settled` on is closed.
    pub fn on_page(
        &mut self,
        (region, ids): (RegionId, &[u16]),
        mut page: WindowPage,
        (first, settled): (Window, Span),
        (has_lost, has_overstay): (impl Fn(&Range<Window>) -> bool, impl Fn(&Range<Window>) -> bool),
        news: &mut News,
    ) {
        page.windows.retain(|window| ids.binary_search(&window.id).is_ok());
        for rows in page.windows.chunk_by(|a, b| a.window_start == b.window_start) {
            let (window, span) = (rows[0].window(), Span::of(rows[0].window()));
            if self.is_closed(span) {
                continue;
            }
            let open = self.open.entry(span).or_default();
            open.set_unsure(window, rows.iter().any(|row| row.stale));
            for row in rows.iter().filter(|_| window >= first) {
                let delivered = &mut open.marks.entry(row.id).or_insert([0; _])[place(window)];
                if mark(row) > *delivered {
                    *delivered = mark(row);
                    self.changed.insert((span, row.id));
                    news.rows.push(table::Window { aggregate: *row, region });
                }
            }
            let lasting = |row: &Aggregate| match row.stale_cause? {
                StaleCause::Lost => Some(Cause::Lost),
                StaleCause::Roster if has_overstay(&span.windows()) => Some(Cause::Forced),
                _ => None,
            };
            // A loss keeps all windows of its region and time from becoming final.
            let is_done = rows.iter().all(|row| row.is_final || lasting(row) == Some(Cause::Forced))
                || has_lost(&span.windows()) && rows.iter().all(|row| !row.stale || lasting(row).is_some());
            if is_done && span < settled {
                self.finish(window, rows.iter().filter_map(|row| Some((lasting(row)?, row.id))), news);
            }
        }
        for gap in page.gaps.iter().filter(|gap| gap.region == region) {
            for window in (Window::of_ms(gap.from).0..Window::of_ms(gap.to).0).map(Window) {
                let span = Span::of(window);
                if self.is_closed(span) {
                    continue;
                }
                self.open.entry(span).or_default().set_unsure(window, gap.cause == GapCause::Unknown);
                let cause = match gap.cause {
                    _ if span >= settled => continue,
                    GapCause::Off => None,
                    GapCause::Deleted => Some(Cause::Expired),
                    GapCause::Unknown if has_lost(&span.windows()) => Some(Cause::Lost),
                    GapCause::Unknown => continue,
                };
                self.finish(window, ids.iter().filter_map(|id| Some((cause?, *id))), news);
            }
        }
    }

    fn is_closed(&self, span: Span) -> bool {
        contains(&self.closed, &(span..span.next()))
    }

    /// The window of an open span needs no further row, and some `lack` their last.
    fn finish(&mut self, window: Window, lack: impl Iterator<Item = (Cause, u16)>, news: &mut News) {
        let (span, bit) = (Span::of(window), 1 << place(window));
        let done = &mut self.open.entry(span).or_default().done;
        if *done & bit == 0 {
            lack.for_each(|(cause, id)| news.gaps.add(cause, id, window..window.plus(1)));
        }
        *done |= bit;
        if *done == ALL_WINDOWS {
            self.open.remove(&span);
            self.closed = merged(self.closed.iter().copied().chain([(span, span.next())]));
            self.has_closed = true;
        }
    }

    /// The times before `settled` that have been read, and are open.
    pub fn awaiting_final(&self, settled: Span) -> Vec<Range<Window>> {
        let spans = self.open.range(..settled).map(|(span, _)| (span.windows().start, span.windows().end));
        without(&merged(spans), &self.unread).into_iter().map(|(from, to)| from..to).collect()
    }

    /// Takes the region's minutes of a time that awaits being final, of which no stream tells. Those that have changed are
    /// read again, and so are those that will never be final.
    pub fn on_minutes(&mut self, page: &WindowPage, is_never_final: impl Fn(&Range<Window>) -> bool) {
        let first_open = self.open.first_key_value().map_or(Window::NEVER, |(span, _)| span.windows().start);
        self.minutes = self.minutes.split_off(&first_open.minus(Step::Minute.windows()));
        let minutes = Vec::from_iter(page.windows.iter().map(|it| {
            let state = (it.revision, it.stale_cause);
            (
                it.window_start,
                it.window_end,
                self.minutes.insert(it.window(), state) != Some(state) || it.is_final,
            )
        }));
        let gaps = page.gaps.iter().map(|it| (it.from, it.to, it.cause != GapCause::Unknown));
        for (from, to, has_news) in minutes.into_iter().chain(gaps) {
            let windows = Window::of_ms(from)..Window::of_ms(to);
            if has_news || is_never_final(&windows) {
                self.doubt(windows);
            }
        }
    }

    /// The first span from `start` on that is not closed.
    pub fn first_open(&self, start: Span) -> Span {
        self.closed.iter().find(|(from, to)| (*from..*to).contains(&start)).map_or(start, |(_, to)| *to)
    }
}

#[cfg(test)]
mod tests;
