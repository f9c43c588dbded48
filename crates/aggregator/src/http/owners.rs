//! Putting a question to the owners of some regions: to one of each, and to the other if that one is slow or knows too little.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use nordlicht_core::{ClusterTime, NodeState, Role, lock};
use nordlicht_wire::{RegionId, Window};
use tokio::time::timeout;

use super::{Api, Failure, peers};
use crate::query::{Part, Query, Question, Wanted};
use crate::sources::Sources;
use crate::{Selection, View};

/// After this the other owner is asked too, and any answer will do.
const SLOW: Duration = Duration::from_millis(300);
const SLOW_HISTORY: Duration = Duration::from_secs(2);
/// After this many, an owner counts as out of reach.
const MOST_SPANS: u32 = 6;
/// While a silent owner is awaited, the map is looked at this often.
const RECHECK: Duration = Duration::from_millis(25);
/// How much older than this aggregator's view an owner's may be.
const OLDER_US: u64 = 300_000;
/// Until it has run for this long, it may not have heard of an aggregator that is well.
const FIRST_REPORTS_WINDOWS: u64 = 10;

pub struct Answer {
    /// The error says why no owner gave one.
    pub part: Result<Part, Failure>,
    /// Of windows up to this one, this aggregator may have given more than the answer has.
    pub doubted_until: Option<Window>,
}

struct Asking {
    unasked: VecDeque<u16>,
    awaited: Vec<u16>,
    first: Option<u16>,
    best: Option<(u16, Part)>,
    causes: Vec<String>,
}

impl Asking {
    fn is_content(&self, spans: u32) -> bool {
        self.best.as_ref().is_some_and(|(_, part)| part.is_best && part.windows.is_whole() || spans > 0)
    }

    fn on_part(&mut self, owner: u16, part: Result<Part, String>) {
        self.awaited.retain(|it| *it != owner);
        let rank = |owner, part: &Part| (part.windows.is_whole(), part.is_best, Some(owner) == self.first);
        match part {
            Ok(part)
                if self.best.as_ref().is_some_and(|best| rank(best.0, &best.1) >= rank(owner, &part)) => {}
            Ok(part) => self.best = Some((owner, part)),
            Err(cause) => self.causes.push(format!("aggregator:{owner} says: {cause}")),
        }
    }
}

/// `told_at` is for a live stream.
pub async fn ask(
    api: &Arc<Api>,
    view: &View,
    selection: &Selection,
    question: Question,
    told_at: &BTreeMap<RegionId, ClusterTime>,
) -> BTreeMap<RegionId, Answer> {
    let patience = |owner: &u16| api.peers.patience(*owner);
    let is_silent = |owner: &u16| patience(owner).is_zero();
    let start = |region: &RegionId| {
        let mut owners = with_sources(api, view, *region, |sources| in_order(view, *region, sources));
        owners.sort_by_cached_key(is_silent);
        if !question.reads_history() {
            let others = owners.iter().filter(|owner| **owner != view.me.index);
            others.for_each(|owner| api.peers.watch(*owner));
        }
        let (first, (awaited, best, causes)) = (owners.first().copied(), Default::default());
        (*region, Asking { first, unasked: owners.into(), awaited, best, causes })
    };
    let mut all = BTreeMap::from_iter(selection.regions.keys().map(start));
    let span = if question.reads_history() { SLOW_HISTORY } else { SLOW };
    let (mut calls, began, mut spans) = (FuturesUnordered::new(), Instant::now(), 0);
    loop {
        let mut queries = BTreeMap::<_, Vec<_>>::new();
        let wants_next =
            |it: &Asking| !it.is_content(spans) && (spans > 0 || it.awaited.iter().all(is_silent));
        for (&region, asking) in all.iter_mut().filter(|(_, it)| wants_next(it)) {
            let is_worth_it =
                |owner: &u16| asking.best.is_none() || !is_down(view, *owner) && !is_silent(owner);
            let Some(owner) = asking.unasked.pop_front().filter(is_worth_it) else { continue };
            let oldest = if owner == view.me.index { 0 } else { view.time.0.saturating_sub(OLDER_US) };
            let not_before =
                with_sources(api, view, region, |it| it.not_before(owner)).max(ClusterTime(oldest));
            let (ids, told_at) = (selection.regions[&region].clone(), told_at.get(&region).copied());
            queries.entry(owner).or_default().push(Wanted { region, ids, not_before, told_at });
            asking.awaited.push(owner);
        }
        for (owner, regions) in queries {
            let asked = Vec::from_iter(regions.iter().map(|wanted| wanted.region));
            let query = Query { scope: selection.scope, question: question.clone(), regions };
            calls.push(async move { (owner, asked, peers::ask(api, view.me, owner, query).await) });
        }
        // Its own answers always come, however busy it is. A silent owner is awaited only as the last hope.
        let newest = api.views.borrow().clone();
        let newest = newest.as_deref().unwrap_or(view);
        let is_awaited = |it: &Asking, owner: &u16| {
            // After a blackout the map is slow to say who has not returned. Only a single window waits for that:
            // a stream repeats what it misses, and a range is refused.
            let is_unheard = !matches!(question, Question::Window(_))
                && newest.report(Role::Aggregator.node(*owner)).is_none();
            let is_dead = it.unasked.is_empty() && (is_unheard || is_down(newest, *owner));
            *owner == view.me.index
                || spans < MOST_SPANS && (!is_silent(owner) || it.best.is_none() && !is_dead)
        };
        let open = all.values().filter(|it| !it.is_content(spans));
        let awaited = open.flat_map(|it| it.awaited.iter().filter(move |owner| is_awaited(it, owner)));
        let Some(patience) = awaited.map(patience).min() else { break };
        let rest_of_span = (span * (spans + 1)).saturating_sub(began.elapsed());
        match timeout(patience.max(RECHECK).min(rest_of_span), calls.next()).await {
            Ok(Some((owner, asked, parts))) => {
                let mut parts = parts.into_iter();
                for region in asked {
                    let part = parts.next().unwrap_or_else(|| Err("its answer can't be read".to_owned()));
                    all.entry(region).and_modify(|asking| asking.on_part(owner, part));
                }
            }
            _ => spans += u32::from(began.elapsed() >= span * (spans + 1)),
        }
    }
    let has_revisions = !matches!(question, Question::Commands { .. });
    let close = |(region, asking): (RegionId, Asking)| {
        let doubted_until = with_sources(api, view, region, |sources| match &asking.best {
            _ if !has_revisions => None,
            // An owner has refused what it may have known better before.
            Some((owner, part)) => {
                sources.on_used(*owner, part.time, part.is_best).filter(|_| *owner != view.me.index)
            }
            None => Some(sources.given_until()),
        });
        let part =
            asking.best.map(|(_, part)| part).ok_or_else(|| out_of_reach(view, region, &asking.causes));
        (region, Answer { part, doubted_until })
    };
    all.into_iter().map(close).collect()
}

fn with_sources<T>(api: &Api, view: &View, region: RegionId, work: impl FnOnce(&mut Sources) -> T) -> T {
    work(lock(&api.sources).entry(region).or_insert_with(|| Sources::new(view.me.index, view.started)))
}

/// The owners that are worth asking. An owner asks nobody else.
fn in_order(view: &View, region: RegionId, sources: &Sources) -> Vec<u16> {
    if view.served(region).is_some() {
        return [view.me.index].into();
    }
    let is_young = view.time.window() < view.started.plus(FIRST_REPORTS_WINDOWS);
    let is_heard = |owner: &u16| {
        view.report(Role::Aggregator.node(*owner)).is_some() || is_young && !is_down(view, *owner)
    };
    let mut owners = Vec::from_iter(view.map.owners(region).serving.iter().copied().filter(is_heard));
    if (view.me.index ^ region) % 2 == 1 {
        owners.reverse();
    }
    owners.sort_by_key(|owner| (is_down(view, *owner), std::cmp::Reverse(sources.last_used(*owner))));
    owners
}

fn is_down(view: &View, owner: u16) -> bool {
    view.map.nodes.get(&Role::Aggregator.node(owner)).is_none_or(|it| it.state == NodeState::Down)
}

fn out_of_reach(view: &View, region: RegionId, causes: &[String]) -> Failure {
    let owners = Vec::from_iter(view.map.owners(region).serving.iter().map(|it| format!("aggregator:{it}")));
    Failure::unavailable(match causes {
        [] => format!("no owner of region {region} is in reach; they are {}", owners.join(" and ")),
        causes => format!("no owner of region {region} can answer; {}", causes.join("; ")),
    })
}
