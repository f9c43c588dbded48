//! Queries between aggregators: sending them, and answering for the regions that this one owns.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use nordlicht_api::client::Scope;
use nordlicht_core::message::history::HistoryMessage;
use nordlicht_core::{Message, NodeId, Role, lock};
use nordlicht_wire::Window;
use tokio::sync::{Notify, Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::{Api, Lane};
use crate::live::feed::BACKLOG_AFTER;
use crate::query::silence::{PROBE_EVERY, Silence};
use crate::query::{Parts, Query, Question, Subscriptions, Wanted, decode_parts, encode_parts};
use crate::{Unknown, View};

/// Beyond these a query is dropped, and its sender turns to the other owner.
const MAX_QUERIES: usize = 1024;
const MAX_HISTORY_QUERIES: usize = 128;
/// For a window to settle here that has settled with the asker.
const VIEW_PATIENCE: Duration = Duration::from_secs(1);
/// An answer about more feeders is made on the low-priority threads.
const FEW: usize = 100;

type Asked = (NodeId, u64, Bytes);

pub struct Peers {
    /// Connections bound it.
    waiting: Mutex<HashMap<u64, oneshot::Sender<Bytes>>>,
    asked: mpsc::Sender<Asked>,
    inbox: tokio::sync::Mutex<mpsc::Receiver<Asked>>,
    subscriptions: Subscriptions,
    silence: Mutex<Silence>,
    watching: Notify,
}

impl Default for Peers {
    fn default() -> Self {
        let (asked, inbox) = mpsc::channel(MAX_QUERIES);
        Self {
            waiting: Mutex::default(),
            asked,
            inbox: inbox.into(),
            subscriptions: Subscriptions::default(),
            silence: Mutex::default(),
            watching: Notify::new(),
        }
    }
}

impl Peers {
    /// Has an owner probed for a while.
    pub fn watch(&self, owner: u16) {
        lock(&self.silence).watch(Instant::now(), owner);
        self.watching.notify_one();
    }

    /// See [`Silence::patience`].
    pub fn patience(&self, owner: u16) -> Duration {
        lock(&self.silence).patience(Instant::now(), owner)
    }

    /// Takes a query or an answer, and returns any other message.
    pub fn take(&self, from: NodeId, message: HistoryMessage) -> Option<HistoryMessage> {
        match (from.role, message) {
            (Role::Aggregator, HistoryMessage::Ask { id, query }) => {
                _ = self.asked.try_send((from, id, query))
            }
            (Role::Aggregator, HistoryMessage::Answer { id, parts }) => {
                lock(&self.silence).on_heard(from.index);
                _ = lock(&self.waiting).remove(&id)?.send(parts)
            }
            (_, message) => return Some(message),
        }
        None
    }
}

struct Waiting<'a>(&'a Peers, u64);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        lock(&self.0.waiting).remove(&self.1);
    }
}

/// Asks an owner, which may be this aggregator. It waits for as long as it is left to.
pub async fn ask(api: &Arc<Api>, me: NodeId, owner: u16, query: Query) -> Parts {
    if owner == me.index {
        return answer(api.clone(), query, |parts| parts).await;
    }
    let (id, (sender, reply), lane) = (rand::random(), oneshot::channel(), lane(&query));
    let _waiting = Waiting(&api.peers, id);
    lock(&api.peers.waiting).insert(id, sender);
    send(api, owner, id, &query);
    let bytes = reply.await.unwrap_or_default();
    let decode = move || decode_parts(&bytes);
    if let Some(lane) = lane { lane.run(decode).await } else { decode() }
}

fn send(api: &Api, owner: u16, id: u64, query: &Query) {
    let query = postcard::to_stdvec(query).expect("queries encode").into();
    lock(&api.peers.silence).on_asked(Instant::now(), owner);
    api.node.send(Role::Aggregator.node(owner), &Message::History(HistoryMessage::Ask { id, query }));
}

/// A query about no region is answered at once.
async fn probe(api: Arc<Api>) {
    let query = Query { scope: Scope::Regions, question: Question::Window(Window(0)), regions: Vec::new() };
    loop {
        let watched = lock(&api.peers.silence).watched(Instant::now());
        watched.iter().for_each(|owner| send(&api, *owner, rand::random(), &query));
        if watched.is_empty() {
            api.peers.watching.notified().await;
        }
        sleep(PROBE_EVERY).await;
    }
}

/// Answers the other aggregators until the process ends.
pub async fn serve(api: Arc<Api>) {
    static ROOM: [Semaphore; 2] =
        [Semaphore::const_new(MAX_QUERIES), Semaphore::const_new(MAX_HISTORY_QUERIES)];
    tokio::spawn(probe(api.clone()));
    let (mut inbox, mut chores) =
        (api.peers.inbox.lock().await, tokio::time::interval(Duration::from_secs(1)));
    loop {
        let (from, id, query) = tokio::select! {
            Some(asked) = inbox.recv() => asked,
            _ = chores.tick() => {
                api.view().iter().for_each(|view| api.peers.subscriptions.expire(view.current));
                continue;
            }
        };
        let Ok(query) = postcard::from_bytes::<Query>(&query) else { continue };
        let Ok(place) = ROOM[usize::from(query.question.reads_history())].try_acquire() else { continue };
        let node = api.node.clone();
        tokio::spawn(answer(api.clone(), query, move |parts| {
            let parts = encode_parts(&parts).into();
            node.send(from, &Message::History(HistoryMessage::Answer { id, parts }));
            drop(place);
        }));
    }
}

/// None for what is quickly done.
fn lane(query: &Query) -> Option<Lane> {
    match &query.question {
        question if question.reads_history() => Some(Lane::Queries),
        _ if query.regions.iter().map(|it| it.ids.len()).sum::<usize>() <= FEW => None,
        Question::News { .. } => Some(Lane::Listings),
        _ => Some(if query.scope == Scope::Regions { Lane::Status } else { Lane::Present }),
    }
}

async fn answer<T: Send + 'static>(
    api: Arc<Api>,
    query: Query,
    then: impl FnOnce(Parts) -> T + Send + 'static,
) -> T {
    let (mut views, lane) = (api.views.clone(), lane(&query));
    let asked = api.node.now();
    let is_due = |view: &View| {
        let mut served = query.regions.iter().filter_map(|it| Some((view.served(it.region)?, it)));
        served.all(|(view, it)| query.question.is_due(view, it) && !query.question.awaits_acks(view, asked))
    };
    let patience =
        VIEW_PATIENCE + if query.question.reads_history() { BACKLOG_AFTER } else { Duration::ZERO };
    _ = timeout(patience, views.wait_for(|view| view.as_deref().is_some_and(is_due))).await;
    let view = views.borrow().clone();
    let make = move || {
        let one = |wanted: &Wanted| {
            let region = view.as_ref().and_then(|view| view.served(wanted.region));
            let region = region.filter(|it| !query.question.awaits_acks(it, asked)).ok_or(Unknown::Behind)?;
            query.question.answer(region, (query.scope, wanted), &api.store, &api.peers.subscriptions)
        };
        then(query.regions.iter().map(|wanted| one(wanted).map_err(|it| it.to_string())).collect())
    };
    if let Some(lane) = lane { lane.run(make).await } else { make() }
}
