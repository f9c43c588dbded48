//! Putting a question to the owners of some regions, and waiting for their answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use nordlicht_core::{ClusterTime, NodeState, Role, lock};
use nordlicht_wire::{RegionId, Window};
use tokio::time::timeout;

use super::{Api, Failure, peers};
use crate::query::asking::{Asking, Owner, Wait};
use crate::query::sources::Sources;
use crate::query::{Part, Query, Question, Wanted};
use crate::{Selection, View};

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

/// `told_at` is for a live stream.
pub async fn ask(
    api: &Arc<Api>,
    view: &View,
    selection: &Selection,
    question: Question,
    told_at: &BTreeMap<RegionId, ClusterTime>,
) -> BTreeMap<RegionId, Answer> {
    let regions = selection.regions.keys();
    let mut all = BTreeMap::from_iter(regions.map(|it| (*it, begin(api, view, *it, &question))));
    let time = || ClusterTime(view.time.0 + api.node.now().since(view.now).as_micros() as u64);
    let (asked_at, began) = (time(), Instant::now());
    let mut wait = Wait::new(&question, asked_at);
    let wanted = |region: RegionId, owner: u16| {
        let oldest = if owner == view.me.index { 0 } else { view.time.0.saturating_sub(OLDER_US) };
        let not_before = with_sources(api, view, region, |it| it.not_before(owner)).max(ClusterTime(oldest));
        let (ids, told_at) = (selection.regions[&region].clone(), told_at.get(&region).copied());
        Wanted { region, ids, not_before, told_at }
    };
    let mut calls = FuturesUnordered::new();
    loop {
        let newest = api.views.borrow().clone();
        let state = |owner| state_of(api, newest.as_deref().unwrap_or(view), owner);
        let mut queries = BTreeMap::<_, Vec<_>>::new();
        for (&region, asking) in &mut all {
            if let Some(owner) = asking.next(&wait, state) {
                queries.entry(owner).or_default().push(wanted(region, owner));
            }
        }
        for (owner, regions) in queries {
            let asked = Vec::from_iter(regions.iter().map(|wanted| wanted.region));
            let query = Query { scope: selection.scope, question: question.clone(), regions };
            calls.push(async move { (owner, asked, peers::ask(api, view.me, owner, query).await) });
        }
        let Some(patience) = all.values().filter_map(|it| it.patience(&wait, state)).min() else { break };
        let patience = patience.max(RECHECK).min(wait.next_change().saturating_sub(began.elapsed()));
        let Ok(Some((owner, asked, parts))) = timeout(patience, calls.next()).await else {
            wait.reach(began.elapsed());
            continue;
        };
        let mut parts = parts.into_iter();
        for region in asked {
            let part = parts.next().unwrap_or_else(|| Err("its answer can't be read".to_owned()));
            all.entry(region).and_modify(|asking| asking.on_part(owner, part));
        }
    }
    let answered_at = time();
    let answer = |(region, asking)| {
        let mut answer = close(api, view, region, &question, asking);
        answer.part.iter_mut().for_each(|part| question.mark_if_outdated(part, asked_at..answered_at));
        (region, answer)
    };
    all.into_iter().map(answer).collect()
}

fn begin(api: &Api, view: &View, region: RegionId, question: &Question) -> Asking {
    let mut owners = with_sources(api, view, region, |sources| in_order(view, region, sources));
    owners.sort_by_cached_key(|owner| api.peers.patience(*owner).is_zero());
    if !question.reads_history() {
        owners.iter().filter(|owner| **owner != view.me.index).for_each(|owner| api.peers.watch(*owner));
    }
    Asking::new(owners)
}

fn close(api: &Api, view: &View, region: RegionId, question: &Question, asking: Asking) -> Answer {
    let outcome = asking.outcome();
    let doubted_until = with_sources(api, view, region, |sources| match &outcome {
        _ if matches!(question, Question::Commands { .. }) => None,
        // This aggregator has itself refused what it may have known better before.
        Ok((owner, part)) => sources.on_used(*owner, part).filter(|_| *owner != view.me.index),
        Err(_) => Some(sources.given_until()),
    });
    let part = outcome.map(|(_, part)| part).map_err(|causes| out_of_reach(view, region, &causes));
    Answer { part, doubted_until }
}

fn state_of(api: &Api, view: &View, owner: u16) -> Owner {
    Owner {
        is_me: owner == view.me.index,
        is_down: is_down(view, owner),
        is_unheard: view.report(Role::Aggregator.node(owner)).is_none(),
        patience: api.peers.patience(owner),
    }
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
