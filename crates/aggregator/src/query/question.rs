//! Queries about regions: what an owner is asked, what it answers, and how the answers for several regions are joined.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Aggregate, CommandPage, Gap, GapCause, StaleCause, Step, WindowPage};
use nordlicht_core::{ClusterTime, Mono, lock};
use nordlicht_wire::{RegionId, WINDOW_MS, Window};
use serde::{Deserialize, Serialize};

use crate::history::HistoryStore;
use crate::live::recent::LIVE_WINDOWS;
use crate::live::region_view::{Group, RegionView, Response};
use crate::query::reader::Reader;
use crate::query::unknown::Unknown;

/// Over all streams and regions. One that finds no room is told the last 10 s again with each event.
const MAX_SUBSCRIPTIONS: usize = 65_536;
/// A view counts or marks what was acked 0.4 s before it, and the present may lag by 1.2 s.
const OUTDATED_AFTER: Duration = Duration::from_millis(800);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// One window that has settled.
    Window(Window),
    /// What a live stream, which began with `first` and has been told of the windows up to `told`, lacks up to `last`.
    /// The answer's gap holds the older windows that may have been revised meanwhile.
    News {
        stream: u64,
        first: Window,
        told: Window,
        last: Window,
        /// Earlier windows that it owes its client, by id in rising order.
        marked: Vec<(u16, Range<Window>)>,
    },
    /// `now` is the asker's, so that the pages of all regions end alike.
    Windows {
        step: Step,
        range: Range<Window>,
        now: Window,
        rows: usize,
    },
    Commands {
        range: Range<u64>,
        now: Window,
        limit: usize,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub scope: Scope,
    pub question: Question,
    pub regions: Vec<Wanted>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub region: RegionId,
    pub ids: Vec<u16>,
    /// An older view must not answer.
    pub not_before: ClusterTime,
    /// The `time` of the last part that a live stream has passed on whole.
    pub told_at: Option<ClusterTime>,
}

/// One region's share of an answer.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Part {
    /// That of the view.
    pub time: ClusterTime,
    /// The other owner can't know more.
    pub is_best: bool,
    pub windows: WindowPage,
    pub commands: CommandPage,
    pub response: Option<Response>,
}

impl Part {
    /// It names nothing as unknown that the other owner may know.
    pub fn is_whole(&self) -> bool {
        self.windows.is_whole() && self.response.as_ref().is_none_or(|it| !it.commands_stale)
    }
}

/// In the order of the query's regions.
pub type Parts = Vec<Result<Part, String>>;

/// What earlier releases don't know comes last, where they don't look.
pub fn encode_parts(parts: &Parts) -> Vec<u8> {
    let responses = parts.iter().flatten().filter_map(|part| part.response.as_ref());
    let left_alone = Vec::from_iter(responses.clone().map(|it| &it.loads_left_alone));
    let (confirmed, marked): (Vec<_>, Vec<_>) = responses.map(|it| (it.confirmed, &it.marked_loads)).unzip();
    postcard::to_stdvec(&(parts, confirmed, marked, left_alone)).expect("answers encode")
}

/// Empty if they can't be read.
pub fn decode_parts(bytes: &[u8]) -> Parts {
    let (mut parts, rest): (Parts, _) = postcard::take_from_bytes(bytes).unwrap_or_default();
    let (confirmed, rest): (Vec<[bool; 2]>, _) = postcard::take_from_bytes(rest).unwrap_or_default();
    let (marked, rest): (Vec<_>, _) = postcard::take_from_bytes(rest).unwrap_or_default();
    let (mut marked, mut left_alone) =
        (marked.into_iter(), postcard::from_bytes::<Vec<_>>(rest).unwrap_or_default().into_iter());
    let responses = parts.iter_mut().flatten().filter_map(|part| part.response.as_mut());
    for (response, confirmed) in responses.zip(confirmed) {
        (response.confirmed, response.marked_loads) = (confirmed, marked.next().flatten());
        response.loads_left_alone = left_alone.next().flatten();
    }
    parts
}

/// The view from which each live stream was last told of each region, and up to which window.
#[derive(Default)]
pub struct Subscriptions(Mutex<HashMap<(u64, RegionId), Subscription>>);

struct Subscription(Arc<RegionView>, Vec<Group>, Window);

impl Subscriptions {
    /// Forgets those that would skip to the present anyway.
    pub fn expire(&self, current: Window) {
        lock(&self.0).retain(|_, Subscription(.., told)| told.plus(LIVE_WINDOWS) >= current);
    }
}

impl Question {
    pub fn reads_history(&self) -> bool {
        matches!(self, Self::Windows { .. } | Self::Commands { .. })
    }

    /// Whether this view is new enough to answer.
    pub fn is_due(&self, view: &RegionView, wanted: &Wanted) -> bool {
        let has_settled = match *self {
            Self::Window(last) | Self::News { last, .. } => last <= view.current,
            _ => true,
        };
        has_settled && view.time >= wanted.not_before
    }

    /// Whether it is for a time range to which the gateways may have acked readings before `asked` that this view has
    /// neither counted nor marked as lacking. No ack waits for an aggregator, so the question does.
    pub fn awaits_acks(&self, view: &RegionView, asked: Mono) -> bool {
        let Self::Windows { range, step, .. } = self else { return false };
        // The answer's last window may reach beyond the range.
        let end = range.end.0.div_ceil(step.windows()).saturating_mul(step.windows());
        end > view.open_from.0 && view.acks_counted_to < asked
    }

    /// Marks the present windows of an answer whose view is old, as after a stall or on a slow link. The question was
    /// open `during` that time. A request is about its own moment, and a live event about that at which it is sent.
    pub fn mark_if_outdated(&self, part: &mut Part, during: Range<ClusterTime>) {
        let (at, last) = match *self {
            Self::Window(window) => (during.start, window),
            Self::News { last, .. } => (during.end, last),
            Self::Windows { .. } | Self::Commands { .. } => return,
        };
        if part.time < at.minus(OUTDATED_AFTER) {
            let live = part.windows.windows.iter_mut().filter(|it| it.window() >= last.minus(LIVE_WINDOWS));
            for window in live.filter(|it| !it.stale) {
                (window.stale, window.stale_cause) = (true, Some(StaleCause::CatchingUp));
            }
        }
    }

    pub fn answer(
        &self,
        view: &Arc<RegionView>,
        (scope, wanted): (Scope, &Wanted),
        store: &HistoryStore,
        subscriptions: &Subscriptions,
    ) -> Result<Part, Unknown> {
        let groups = view.groups(scope, &wanted.ids);
        if !self.is_due(view, wanted) || groups.len() != wanted.ids.len() {
            return Err(Unknown::Behind);
        }
        let mut part = Part { time: view.time, is_best: view.is_in_touch(), ..Part::default() };
        match self.clone() {
            Self::Window(window) => {
                part.windows.windows = view.window(&groups, window)?;
                part.response = (scope == Scope::Regions).then(|| view.response(window));
            }
            Self::News { stream, first, told, last, marked } => {
                view.found(last, &mut None).ok_or(Unknown::Refilling)?;
                let before = lock(&subscriptions.0).remove(&(stream, view.id));
                let before = before.as_ref().map(|it| (&*it.0, &it.1[..], it.2));
                let before =
                    before.filter(|(old, _, until)| (Some(old.time), *until) == (wanted.told_at, told));
                let from = last.minus(LIVE_WINDOWS).max(if before.is_some() { Window(0) } else { first });
                part.windows.windows = view.news(&groups, (from..last.plus(1), first), before);
                part.windows.windows.extend(view.lifted(&groups, &marked));
                let revised =
                    view.revised_since(before.map(|(old, ..)| old), (last.minus(LIVE_WINDOWS), first));
                part.windows.gaps.extend(revised.map(|windows| Gap {
                    region: view.id,
                    from: windows.start.start_ms(),
                    to: windows.end.start_ms(),
                    cause: GapCause::Unknown,
                }));
                let mut all = lock(&subscriptions.0);
                if all.len() < MAX_SUBSCRIPTIONS {
                    all.insert((stream, view.id), Subscription(view.clone(), groups, last));
                }
            }
            Self::Windows { step, range, now, rows } => {
                part.windows =
                    Reader::new(&store.region(view.id), view).windows(&groups, step, (range, now), rows)?;
            }
            Self::Commands { range, now, limit } => {
                part.commands = Reader::new(&store.region(view.id), view).commands((range, now), limit)?;
                part.is_best = !part.commands.stale;
            }
        }
        Ok(part)
    }
}

/// In the order of time, then of id.
pub fn sort(windows: &mut [Aggregate]) {
    windows.sort_by_cached_key(|window| (window.window_start / WINDOW_MS, window.id));
}

/// The page ends where the first of its parts does.
pub fn join_windows(pages: Vec<WindowPage>) -> WindowPage {
    let next = pages.iter().filter_map(|page| page.next).min();
    let end = next.unwrap_or(u64::MAX);
    let gaps = pages.iter().flat_map(|page| &page.gaps).filter(|gap| gap.from < end);
    let mut gaps = Vec::from_iter(gaps.map(|gap| Gap { to: gap.to.min(end), ..*gap }));
    gaps.sort_by_key(|gap| (gap.from, gap.region));
    let all = pages.into_iter().flat_map(|page| page.windows);
    let mut windows = Vec::from_iter(all.filter(|window| window.window_start < end));
    sort(&mut windows);
    WindowPage { windows, next, gaps }
}

/// Likewise. A gap in any region is a gap of the page.
pub fn join_commands(pages: Vec<CommandPage>) -> CommandPage {
    let next = pages.iter().filter_map(|page| page.next).min();
    let (mut joined, end) = (CommandPage { next, ..CommandPage::default() }, next.unwrap_or(u64::MAX));
    for page in pages {
        let gaps =
            page.gaps.into_iter().filter(|[start, _]| *start < end).map(|gap| gap.map(|ms| ms.min(end)));
        joined.repairing |= page.repairing && gaps.clone().next().is_some();
        joined.gaps.extend(gaps);
        joined.commands.extend(page.commands.into_iter().filter(|command| command.time < end));
    }
    joined.commands.sort_by_key(|command| (command.time, command.region));
    joined.gaps.sort_unstable();
    joined.gaps.dedup_by(|[start, end], [_, reached]| {
        let adjoins = *start <= *reached;
        *reached = if adjoins { *end.max(reached) } else { *reached };
        adjoins
    });
    joined.stale = !joined.gaps.is_empty();
    joined
}
