//! The current window of any regions or feeders, once or as a live stream.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Aggregate, LiveEvent, Region, Revised};
use nordlicht_core::ClusterTime;
use nordlicht_wire::{HORIZON_WINDOWS, RegionId, Window};
use tokio::time::timeout;

use super::owners::{self, Answer};
use super::sight::Sight;
use super::{Api, Failure, params};
use crate::live::feed::{open_from, republished_from};
use crate::live::recent::LIVE_WINDOWS;
use crate::live::region_view::Response;
use crate::query::{Question, sort};
use crate::{Marks, View};

/// For a window of which nothing has been given yet.
const NEXT_WINDOW_PATIENCE: Duration = Duration::from_secs(2);
/// A live stream that is more windows behind, and not catching up, skips to the present.
const MOST_BEHIND: u64 = 10;
/// A client that takes this long over an event is itself to blame if its stream falls behind.
const SLOW_CLIENT: Duration = Duration::from_secs(1);

pub struct Present {
    /// In the order of ids. Those of a region without an owner in reach are empty and stale.
    pub windows: Vec<Aggregate>,
    pub responses: BTreeMap<RegionId, Response>,
    /// Set if no region had an owner in reach.
    failure: Option<Failure>,
}

impl Present {
    pub async fn of(api: &Arc<Api>, view: &Arc<View>, scope: Scope, ids: &[u16]) -> Result<Self, Failure> {
        let mut view = view.clone();
        loop {
            let selection = params::select(&view, scope, ids)?;
            let window = view.current_of(&selection);
            let answers =
                owners::ask(api, &view, &selection, Question::Window(window), &BTreeMap::new()).await;
            let doubted_until = answers.values().filter_map(|answer| answer.doubted_until).max();
            let (mut windows, mut responses, mut failure, mut any) =
                (Vec::new(), BTreeMap::new(), None, false);
            for (region, Answer { part, .. }) in answers {
                match part {
                    Ok(part) => {
                        windows.extend(part.windows.windows);
                        responses.extend(part.response.map(|response| (region, response)));
                        any = true;
                    }
                    Err(own) if view.served(region).is_some() => return Err(own),
                    Err(cause) => {
                        windows.extend(
                            selection.regions[&region].iter().map(|id| view.unknown(scope, *id, window)),
                        );
                        failure = Some(cause);
                    }
                }
            }
            if doubted_until < Some(window) {
                sort(&mut windows);
                return Ok(Self { windows, responses, failure: failure.filter(|_| !any) });
            }
            let mut views = api.views.clone();
            let next = views.wait_for(|view| view.as_ref().map(|view| view.current) > doubted_until);
            let next = timeout(NEXT_WINDOW_PATIENCE, next).await.ok().and_then(|view| view.ok()?.clone());
            view =
                next.ok_or_else(|| Failure::unavailable("this aggregator's current window stands still"))?;
        }
    }

    /// An error if it would be of nothing but regions without an owner in reach.
    pub fn known(mut self) -> Result<Self, Failure> {
        self.failure.take().map_or(Ok(self), Err)
    }

    pub fn regions(mut self, view: &View, sight: Sight) -> Vec<Region> {
        self.responses.values_mut().for_each(|it| sight.blur_commands(it.command.as_mut_slice()));
        let region = |window: Aggregate| view.region(window, self.responses.remove(&window.id));
        let mut regions = Vec::from_iter(self.windows.into_iter().map(region));
        sight.blur_regions(&mut regions);
        regions
    }
}

/// One client's live stream.
pub struct Stream {
    id: u64,
    scope: Scope,
    ids: Vec<u16>,
    /// The first window that it has carried since it began or skipped, and the last.
    carried: Option<(Window, Window)>,
    told_at: BTreeMap<RegionId, ClusterTime>,
    /// By region, the first window that could still change when last its owner had heard all gateways. It begins before
    /// the stream does, since the client may have those windows from an earlier stream.
    open_from: BTreeMap<RegionId, Window>,
    /// Where the client's earlier stream had left that.
    resumed_from: Option<Window>,
    /// The regions whose owner has not heard all gateways since.
    out_of_touch: BTreeSet<RegionId>,
    /// The last id that it has given an event.
    told_id: Option<Window>,
    behind: u64,
    /// When its last event was made, and how long the client then took over it.
    made: Instant,
    taken_in: Duration,
    marks: Marks,
}

impl Stream {
    /// `last_id` is the last of the client's earlier stream.
    pub fn new(scope: Scope, ids: Vec<u16>, last_id: Option<u64>) -> Self {
        Self {
            id: rand::random(),
            scope,
            ids,
            carried: None,
            told_at: BTreeMap::new(),
            open_from: BTreeMap::new(),
            resumed_from: last_id.map(Window::of_ms),
            out_of_touch: BTreeSet::new(),
            told_id: None,
            behind: 0,
            made: Instant::now(),
            taken_in: Duration::ZERO,
            marks: Marks::default(),
        }
    }

    /// The id for the last event, unless the one before has the same: no earlier time can change unnamed.
    pub fn new_id(&mut self) -> Option<u64> {
        let id = self.open_from.values().copied().min();
        id.filter(|_| std::mem::replace(&mut self.told_id, id) != id).map(Window::start_ms)
    }

    /// The newest view, once that has a window which the stream has not carried.
    pub async fn next_view(&mut self, api: &Api) -> Option<Arc<View>> {
        self.taken_in = self.made.elapsed();
        let (mut views, told) = (api.views.clone(), self.carried.map(|(_, last)| last));
        let current = |view: &View| {
            Some(view.current_of(&view.select(self.scope, &self.ids).ok()?)).filter(|_| api.is_fresh(view))
        };
        views.wait_for(|view| view.as_deref().and_then(current) > told).await.ok()?.clone()
    }

    pub async fn event(&mut self, api: &Arc<Api>, view: &View) -> Option<LiveEvent> {
        let selection = view.select(self.scope, &self.ids).ok()?;
        let last = view.current_of(&selection);
        let was_behind =
            std::mem::replace(&mut self.behind, self.carried.map_or(0, |(_, told)| last.0 - told.0));
        if was_behind > MOST_BEHIND && self.behind >= was_behind {
            (self.carried, self.told_at) = Default::default();
        }
        let (first, told) = self.carried.unwrap_or((last, last.minus(1)));
        let oldest = last.minus(LIVE_WINDOWS);
        // After a pause, these have left the last 10 s with revisions that it has not seen, or were never carried.
        if last > told.plus(MOST_BEHIND) && self.taken_in < SLOW_CLIENT {
            let unseen = told.minus(LIVE_WINDOWS).max(first)..oldest;
            selection.regions.values().for_each(|ids| self.marks.owe(ids, unseen.clone()));
        }
        let question =
            Question::News { stream: self.id, first, told, last, marked: self.marks.left_behind(last) };
        let told_at = std::mem::take(&mut self.told_at);
        let answers = owners::ask(api, view, &selection, question, &told_at).await;
        let (mut windows, mut revised) = (Vec::new(), Vec::new());
        for (region, Answer { part, doubted_until }) in answers {
            let is_safe = |window: Window| doubted_until < Some(window);
            // A client that doesn't say is taken to have been away for as long as devices keep their readings.
            let resumed_from = self.resumed_from.unwrap_or(open_from(first.minus(HORIZON_WINDOWS)));
            let open = self.open_from.entry(region).or_insert(resumed_from.min(open_from(first)));
            match &part {
                Ok(part) if is_safe(oldest.max(first)) => {
                    // After a skip, the windows before `first` are left out too.
                    let starts_anew = !told_at.contains_key(&region);
                    revised.extend(part.windows.gaps.iter().map(|gap| Revised {
                        region,
                        from: gap.from.max(open.start_ms()),
                        to: gap.to.max(if starts_anew { first.start_ms() } else { 0 }),
                    }));
                    if !part.is_best {
                        self.out_of_touch.insert(region);
                    } else {
                        // No gateway publishes again what it has settled meanwhile.
                        let unseen = *open..republished_from(part.time.window());
                        let unseen =
                            Revised { region, from: unseen.start.start_ms(), to: unseen.end.start_ms() };
                        revised.extend(self.out_of_touch.remove(&region).then_some(unseen));
                        *open = open_from(last).max(*open);
                    }
                    self.told_at.insert(region, part.time);
                }
                // What is held back or unknown is asked for again with the next event, however long that goes on.
                _ => self.marks.owe(&selection.regions[&region], oldest.max(first)..last.plus(1)),
            }
            if let Ok(part) = part {
                windows.extend(part.windows.windows.into_iter().filter(|it| is_safe(it.window())));
            } else {
                for window in (told.plus(1).max(oldest).0..=last.0).map(Window).filter(|it| is_safe(*it)) {
                    windows.extend(
                        selection.regions[&region].iter().map(|id| view.unknown(self.scope, *id, window)),
                    );
                }
            }
        }
        self.carried = Some((first, last));
        windows.retain(|window| self.marks.note(window, last));
        sort(&mut windows);
        self.made = Instant::now();
        revised.retain(|range| range.from < range.to);
        Some(LiveEvent { window_end: last.end_ms(), windows, revised })
    }
}
