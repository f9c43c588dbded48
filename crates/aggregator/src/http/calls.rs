//! Requests from the HTTP threads to gateways and coordinators.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::thread::Thread;
use std::time::Duration;

use futures_util::future::join_all;
use nordlicht_core::message::admin::{
    AdminMessage, Date, FORCED_TWIN, Order, Precondition, Refusal, Reply, Request,
};
use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::message::packed::Trailer;
use nordlicht_core::message::query::QueryMessage;
use nordlicht_core::{ClusterTime, Message, NodeId, Role, lock};
use nordlicht_runtime::Handle;
use tokio::sync::broadcast;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Failure;
use super::auth::Caller;
use super::turns::Turns;
use crate::{Copies, View};

/// How long one coordinator may stay silent before the next is asked.
const COORDINATOR_PATIENCE: Duration = Duration::from_secs(1);
/// For how long a request may be on its way to a coordinator.
const ORDER_LIFE: Duration = Duration::from_secs(5);
/// As long as a gateway may be silent before it counts as down.
const STAMP_PATIENCE: Duration = Duration::from_millis(500);
const VIEW_PATIENCE: Duration = Duration::from_secs(1);
const ELECTION_PAUSE: Duration = Duration::from_millis(100);

pub struct Calls {
    node: Handle,
    /// The thread that receives messages. It parks between its ticks while no call waits.
    receiver: Thread,
    /// By the id of a request. A connection makes one call at a time, so connections bound this.
    waiting: Mutex<HashMap<u64, broadcast::Sender<Message>>>,
    /// Those of them that can't wait for the next tick.
    urgent: AtomicUsize,
    turns: Turns,
}

/// Stops waiting when it is dropped, also because the client has gone away.
pub struct Call<'a> {
    calls: &'a Calls,
    id: u64,
    /// Tells this call from others with the same id. See [`Precondition::attempt`].
    attempt: u64,
    is_urgent: bool,
    replies: broadcast::Receiver<Message>,
}

impl Calls {
    /// Call it on the thread that will call [`Self::take_reply`].
    pub fn new(node: Handle) -> Self {
        Self {
            node,
            receiver: std::thread::current(),
            waiting: Mutex::default(),
            urgent: AtomicUsize::new(0),
            turns: Turns::default(),
        }
    }

    pub fn any_waiting(&self) -> bool {
        self.urgent.load(Relaxed) > 0
    }

    /// Passes a reply to whoever waits for it, and returns any other message.
    pub fn take_reply(&self, from: NodeId, message: Message) -> Option<Message> {
        let id = match (from.role, &message) {
            (Role::Coordinator, Message::Admin(AdminMessage::Reply { id, .. })) => id,
            (Role::Coordinator, Message::Member(MemberMessage::Roster { id, .. })) => id,
            (Role::Gateway, Message::Query(QueryMessage::Page { id, .. })) => id,
            (Role::Gateway, Message::Query(QueryMessage::Failed { id, .. })) => id,
            (Role::Gateway, Message::Query(QueryMessage::Contact { id, .. })) => id,
            (Role::Gateway, Message::Query(QueryMessage::Stamped { id, .. })) => id,
            (Role::Gateway, Message::Query(QueryMessage::Listing { id, .. })) => id,
            _ => return Some(message),
        };
        let waiter = self.waiting().get(id)?.clone();
        _ = waiter.send(message);
        None
    }

    pub fn open(&self, id: u64) -> Call<'_> {
        let mut call = self.open_unhurried(id);
        call.is_urgent = true;
        self.urgent.fetch_add(1, Relaxed);
        self.receiver.unpark();
        self.node.gather_bulk(Duration::ZERO);
        call
    }

    fn open_unhurried(&self, id: u64) -> Call<'_> {
        let replies = self.waiting().entry(id).or_insert_with(|| broadcast::Sender::new(4)).subscribe();
        Call { calls: self, id, attempt: rand::random(), is_urgent: false, replies }
    }

    /// The view's copies, without those of any gateway that doesn't answer now as the same boot with the same disk.
    /// So no claim of a copy is older than the request, however fast a gateway was stopped, emptied and started.
    pub async fn confirm(&self, view: &View) -> Copies {
        let (mut copies, deadline) = (view.copies.clone(), Instant::now() + STAMP_PATIENCE);
        let ask = |gateway: u16| {
            let call = self.open_unhurried(rand::random());
            self.node.send(Role::Gateway.node(gateway), &Message::Query(QueryMessage::Stamp { id: call.id }));
            (gateway, call)
        };
        let (calls, mut stamps): (Vec<_>, _) = (copies.present().map(ask).collect(), HashMap::new());
        for (gateway, mut call) in calls {
            if let Ok(Ok(Message::Query(QueryMessage::Stamped { stamp, .. }))) =
                timeout_at(deadline, call.replies.recv()).await
            {
                stamps.insert(gateway, stamp);
            }
        }
        copies.retain(|gateway, stamp| stamps.get(&gateway) == Some(&stamp));
        copies
    }

    fn waiting(&self) -> MutexGuard<'_, HashMap<u64, broadcast::Sender<Message>>> {
        lock(&self.waiting)
    }
}

impl Call<'_> {
    pub async fn ask(&mut self, to: NodeId, message: &Message, patience: Duration) -> Option<Message> {
        self.calls.node.send(to, message);
        timeout(patience, self.replies.recv()).await.ok()?.ok()
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.calls.urgent.fetch_sub(self.is_urgent.into(), Relaxed);
        let mut waiting = self.calls.waiting();
        if waiting.get(&self.id).is_some_and(|waiters| waiters.receiver_count() == 1) {
            waiting.remove(&self.id);
        }
    }
}

impl<const ROLE: usize> Caller<ROLE> {
    /// An id that is the same on every aggregator if the caller has sent a key, and random if not.
    pub fn id_for(&self, content: &[u8]) -> u64 {
        let Some(key) = &self.precedence.key else { return rand::random() };
        let mut hash = blake3::Hasher::new_keyed(blake3::hash(key).as_bytes());
        // Not the token's id, since a retry may come with a renewed one.
        let hash =
            hash.update(blake3::hash(self.token.name.as_bytes()).as_bytes()).update(content).finalize();
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// Waits a little for such a view, so that the caller's next request sees its own order.
    pub async fn see(&self, shows: impl Fn(&View) -> bool) {
        self.see_within(VIEW_PATIENCE, shows).await
    }

    pub async fn see_within(&self, patience: Duration, shows: impl Fn(&View) -> bool) {
        let mut views = self.api.views.clone();
        _ = timeout(patience, views.wait_for(|view| view.as_deref().is_some_and(&shows))).await;
    }

    /// Asks one coordinator after another, until one has an answer or `patience` is over.
    pub async fn ask_coordinators(
        &self,
        request: Request,
        patience: Duration,
    ) -> Result<Result<Reply, Refusal>, Failure> {
        self.ask_coordinators_as(self.id_of(&request), request, patience).await
    }

    pub fn id_of(&self, request: &Request) -> u64 {
        // A refused enrolment has lost its rows, so the forced one stages them anew.
        let restages = self.force && matches!(request, Request::Stage { .. });
        let id = self.id_for(&postcard::to_stdvec(&(request, restages)).expect("requests encode"));
        if self.force { id ^ FORCED_TWIN } else { id }
    }

    pub async fn ask_coordinators_as(
        &self,
        id: u64,
        request: Request,
        patience: Duration,
    ) -> Result<Result<Reply, Refusal>, Failure> {
        let (mut call, deadline) = (self.api.calls.open(id), Instant::now() + patience);
        let mut coordinators = self.api.view()?.coordinators().into_iter().cycle().peekable();
        let (mut heard_of, mut strangers, mut turn) = (0, BTreeSet::new(), None);
        let named = self.named_version(&request);
        while let Some(&coordinator) = coordinators.peek() {
            // The version is read first. If the client waits after that, any order that it gives next is newer.
            let view = self.api.view()?;
            let seen = named.unwrap_or(view.map.version.max(heard_of));
            if !self.connection.is_open() {
                return Err(Failure::unavailable("the client has stopped waiting"));
            }
            let reply = self.ask_one(&mut call, coordinator, &request, (&view, seen)).await;
            match reply {
                Some(Err(Refusal::Superseded { map_version })) if named.is_none() => {
                    heard_of = heard_of.max(map_version);
                    if let (None, Some(order)) = (&turn, request.order()) {
                        turn = timeout_at(deadline, self.api.calls.turns.take(order)).await.ok();
                    }
                }
                // While the token key is being replaced, some coordinators have another than this aggregator.
                Some(Err(Refusal::Unauthenticated(_))) if strangers.insert(coordinator) => {
                    coordinators.next();
                }
                Some(Err(Refusal::Unavailable)) => {
                    sleep(ELECTION_PAUSE).await;
                    coordinators.next();
                }
                // The refusal is meant for another call with this id, and this call may still act.
                Some(Err(Refusal::PutOff { attempt, .. })) if attempt != call.attempt => {}
                Some(reply) => return Ok(reply),
                None => _ = coordinators.next(),
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        Err(Failure::unavailable(format!(
            "no majority of coordinators answered within {} s; an order may still take effect, and then \
             appears in the audit log, but never after a later one on its subject",
            patience.as_secs()
        )))
    }

    /// The answers of all coordinators that are heard and have one. They are enough to have a member of any majority.
    pub async fn ask_all_coordinators(
        &self,
        request: Request,
        patience: Duration,
    ) -> Result<Vec<Reply>, Failure> {
        let deadline = Instant::now() + patience;
        while Instant::now() < deadline && self.connection.is_open() {
            let view = self.api.view()?;
            let ask = async |coordinator: NodeId| {
                let mut call = self.api.calls.open(rand::random());
                self.ask_one(&mut call, coordinator, &request, (&view, view.map.version)).await
            };
            let heard = Vec::from_iter(view.overviews().map(|(coordinator, _)| coordinator));
            let (mut replies, mut refusal) = (Vec::new(), None);
            for reply in join_all(heard.into_iter().map(ask)).await.into_iter().flatten() {
                match reply {
                    Ok(reply) => replies.push(reply),
                    Err(Refusal::Unavailable) => {}
                    Err(other) => refusal = Some(other),
                }
            }
            if 2 * replies.len() >= view.coordinators().len() {
                return Ok(replies);
            } else if let Some(refusal) = refusal {
                return Err(refusal.into());
            }
            sleep(ELECTION_PAUSE).await;
        }
        let seconds = patience.as_secs();
        Err(Failure::unavailable(format!("no majority of coordinators answered within {seconds} s")))
    }

    /// An order is void if another on its subject has come since the map of version `seen`.
    async fn ask_one(
        &self,
        call: &mut Call<'_>,
        coordinator: NodeId,
        request: &Request,
        (view, seen): (&View, u64),
    ) -> Option<Result<Reply, Refusal>> {
        let until = ClusterTime(view.bounds.earliest.0 + ORDER_LIFE.as_micros() as u64);
        let held = match request {
            Request::Order(Order::EmergencyStop { stop: true }) => {
                self.precedence.seen.map_or(0, |_| Precondition::SEEN_BY_SENDER)
            }
            Request::Order(Order::Enrol { .. }) => call.attempt,
            _ => view.held(None).map(|it| it.stamp).max().unwrap_or(0),
        };
        let given = self.precedence.date(view.time_at(self.api.node.now())).map(Date::packed);
        let precondition = Precondition { seen, until, force: self.force, given, held };
        let (id, token, request) = (call.id, self.bearer.clone(), request.clone());
        let arrived_by = Trailer(self.precedence.arrived.latest);
        let message = Message::Admin(AdminMessage::Request { id, token, request, precondition, arrived_by });
        match call.ask(coordinator, &message, COORDINATOR_PATIENCE).await? {
            Message::Admin(AdminMessage::Reply { reply, .. }) => Some(reply),
            _ => None,
        }
    }
}

pub fn unexpected(reply: &Reply) -> Failure {
    Failure::unavailable(format!("a coordinator gave the answer to another request: {reply:?}"))
}
