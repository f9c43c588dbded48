//! Raft's calls, as messages that may be lost or repeated. A call is resent until it is answered or times out.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use nordlicht_core::{Lane, lock};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::v2::RaftNetworkV2;
use openraft::network::{RPCOption, RaftNetworkFactory};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::guard::LogStatus;
use super::machine::Snapshot;
use super::record::Origin;
use super::store::Store;
use super::transfer::{Pace, Parcel, SMALLEST};
use super::{Index, SnapshotMeta, Types, Vote};

const RESEND_DATAGRAM: Duration = Duration::from_millis(50);
/// Twice this for a piece: a stream loses nothing unless it breaks, and a repeat queues behind the original.
const RESEND_STREAM: Duration = Duration::from_millis(500);
/// A disk that takes no write for this long counts as failed.
pub const DISK_FAILED: Duration = Duration::from_secs(5);
/// A call waits for the write that is under way on the other's disk, and then for its own. One that gave up sooner would
/// come again with newer entries, and wait as long again.
pub const WRITE_TIMEOUT: Duration = DISK_FAILED.saturating_mul(2);
/// No healthy call takes longer, unless it waits for a disk.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const INSTALL_TIMEOUT: Duration = Duration::from_secs(30);
/// It takes a stream, and fills a packet of the usual MTU.
const PROBE: &[u8] = &[0; 2000];

#[derive(Serialize, Deserialize)]
pub enum Packet {
    /// With the origin of the caller's log.
    Call(u64, Option<Origin>, Call),
    Answer(u64, Answer),
}

#[derive(Serialize, Deserialize)]
pub enum Call {
    /// The guard's question. The call's id serves as its nonce.
    LogStatus,
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Append(AppendEntriesRequest<Types>),
    Piece {
        parcel: Parcel,
        offset: usize,
        data: Bytes,
    },
    /// The parcel is a call.
    Unpack(Parcel),
    Install {
        snapshot: Parcel,
        vote: Vote,
        meta: SnapshotMeta,
    },
    Transfer(TransferLeaderRequest<Types>),
    /// It is answered with the same bytes.
    Probe(Bytes),
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    LogStatus(LogStatus),
    Vote(VoteResponse<Types>),
    Append(StreamAppendResult<Types>),
    Piece { received: usize },
    Install(SnapshotResponse<Types>),
    Transfer(TransferLeaderResponse<Types>),
    Probe(Bytes),
}

/// Sends bytes to another coordinator, without blocking.
pub type Post = Box<dyn Fn(u16, Bytes) + Send + Sync>;

pub struct Exchange {
    post: Post,
    store: Store,
    next_id: AtomicU64,
    pending: Mutex<BTreeMap<(Index, u64), oneshot::Sender<Answer>>>,
    /// When a piece of a snapshot last arrived.
    last_piece: Mutex<Option<Instant>>,
    /// How many pieces of snapshots and entries have arrived.
    pub pieces: AtomicU64,
}

impl Exchange {
    /// Ids count up from `boot`, which is random, so no answer to an earlier boot is taken for a new one.
    pub fn new(post: Post, store: Store, boot: u64) -> Self {
        Self {
            post,
            store,
            next_id: AtomicU64::new(boot),
            pending: Mutex::default(),
            last_piece: Mutex::default(),
            pieces: AtomicU64::new(0),
        }
    }

    pub async fn call(&self, to: Index, call: Call, limit: Duration) -> Option<Answer> {
        let (id, deadline) = (self.new_id(), Instant::now() + limit);
        let bytes = encode(&Packet::Call(id, self.store.read(|contents| contents.origin), call));
        let resend = match bytes.len() {
            ..Lane::URGENT_BYTES => RESEND_DATAGRAM,
            Lane::URGENT_BYTES..SMALLEST => RESEND_STREAM,
            _ => 2 * RESEND_STREAM,
        };
        let (answered, mut answer) = oneshot::channel();
        self.pending().retain(|_, waiter| !waiter.is_closed());
        self.pending().insert((to, id), answered);
        while Instant::now() < deadline {
            (self.post)(to as u16, bytes.clone());
            if let Ok(answer) = timeout_at(deadline.min(Instant::now() + resend), &mut answer).await {
                return answer.ok();
            }
        }
        None
    }

    /// Whether large messages get there and back.
    pub async fn probe(&self, to: Index) -> bool {
        self.call(to, Call::Probe(Bytes::from_static(PROBE)), PROBE_TIMEOUT).await.is_some()
    }

    pub fn answer(&self, to: Index, id: u64, answer: Answer) {
        (self.post)(to as u16, encode(&Packet::Answer(id, answer)));
    }

    pub fn on_answer(&self, from: Index, id: u64, answer: Answer) {
        if let Some(waiter) = self.pending().remove(&(from, id)) {
            self.pieces.fetch_add(matches!(answer, Answer::Piece { .. }).into(), Ordering::Relaxed);
            // The caller may have given up.
            let _ = waiter.send(answer);
        }
    }

    /// Whether a snapshot is being sent, or has just been and the entries after it are still to follow.
    pub fn is_transferring(&self) -> bool {
        lock(&self.last_piece).is_some_and(|at| at.elapsed() < INSTALL_TIMEOUT)
    }

    fn new_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    fn pending(&self) -> MutexGuard<'_, BTreeMap<(Index, u64), oneshot::Sender<Answer>>> {
        lock(&self.pending)
    }
}

pub fn encode(packet: &impl Serialize) -> Bytes {
    postcard::to_stdvec(packet).expect("plain data always encodes").into()
}

pub struct Network(pub Arc<Exchange>);

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, to: Index, _node: &()) -> Client {
        Client { exchange: self.0.clone(), to, pace: Pace::default() }
    }
}

pub struct Client {
    exchange: Arc<Exchange>,
    to: Index,
    pace: Pace,
}

impl Client {
    fn silent(&self) -> Unreachable<Types> {
        Unreachable::from_string(format!("coordinator:{} does not answer", self.to))
    }

    async fn ask_vote(&self, call: Call, limit: Duration) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.exchange.call(self.to, call, limit).await {
            Some(Answer::Vote(response)) => Ok(response),
            _ => Err(self.silent().into()),
        }
    }
}

/// A vote or an append waits for the other's fsync, and so may outlast `hard_ttl`, which openraft derives from the
/// election timeout and the heartbeat. Keeping to it would take timeouts as long as the slowest disk, and make every
/// failover that slow. So the version of openraft is pinned to one that lets calls finish, and the tests with slow
/// disks fail on one that doesn't.
impl RaftNetworkV2<Types> for Client {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let limit = if request.entries.is_empty() { 4 * option.hard_ttl() } else { WRITE_TIMEOUT };
        match self.pace.call(&self.exchange, self.to, Call::Append(request), limit).await {
            Some(Answer::Append(result)) => Ok(result.map_err(Into::into)),
            _ => Err(self.silent().into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(Call::Vote(request), WRITE_TIMEOUT).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(Call::PreVote(request), option.hard_ttl()).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let Self { exchange, to, pace } = self;
        let send = async {
            let on_piece = || *lock(&exchange.last_piece) = Some(Instant::now());
            let snapshot = pace.send(exchange, *to, snapshot, on_piece).await?;
            exchange.call(*to, Call::Install { snapshot, vote, meta }, INSTALL_TIMEOUT).await
        };
        tokio::select! {
            closed = cancel => Err(closed.into()),
            answer = send => match answer {
                Some(Answer::Install(response)) => Ok(response),
                _ => Err(self.silent().into()),
            },
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.exchange.call(self.to, Call::Transfer(request), option.hard_ttl()).await {
            Some(Answer::Transfer(response)) => Ok(response),
            _ => Err(self.silent().into()),
        }
    }
}
