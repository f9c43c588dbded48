//! The replicated log, on openraft: proposals in, the applied [`State`] out. It runs on its own threads, so
//! nothing that it waits for can delay a lease.

mod agreement;
pub mod backup;
mod file;
mod fitness;
mod guard;
mod joining;
mod legacy;
mod machine;
mod members;
mod origin;
#[cfg(test)]
mod paused_tests;
mod record;
#[cfg(test)]
mod replay_tests;
mod rpc;
mod stamp;
mod store;
mod task;
#[cfg(test)]
mod tests;
mod time_mark;
mod transfer;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
pub use file::Contents as LogContents;
pub use joining::{Seen, Start, TOGETHER};
pub use legacy::periods_of_founding;
use nordlicht_core::disk::Disk;
use nordlicht_core::lock;
use nordlicht_state::{Command, State};
pub use origin::Provenance;
pub use record::NAME as LOG_FILE;
pub use rpc::DISK_FAILED;
pub use rpc::Post;
use store::Store;
pub use time_mark::{MARK_AHEAD_US, TimeMark};
use tokio::sync::{mpsc, watch};

openraft::declare_raft_types!(pub Types: D = Command, R = (), NodeId = Index, Node = ());

/// A coordinator's index, as wide as openraft's test suite needs it.
pub(crate) type Index = u64;
type Raft = openraft::Raft<Types, machine::Machine>;
pub(crate) type Entry = openraft::type_config::alias::EntryOf<Types>;
pub(crate) type LogId = openraft::type_config::alias::LogIdOf<Types>;
pub(crate) type SnapshotMeta = openraft::type_config::alias::SnapshotMetaOf<Types>;
pub(crate) type Vote = openraft::type_config::alias::VoteOf<Types>;

/// Beyond this, inputs are dropped and counted. Whoever sent them sends them again.
const QUEUE: usize = 1024;

pub struct Options {
    pub me: u16,
    pub boot: u64,
    /// The founders, or for a coordinator added later, those to ask first.
    pub coordinators: BTreeMap<u16, SocketAddr>,
    /// Form a cluster, as if the folder held a [`nordlicht_runtime::FORM_CLUSTER`] file, unless one is known to exist.
    pub form: bool,
    pub disk: Arc<dyn Disk>,
    pub provenance: Provenance,
    pub post: Post,
    /// Called when the state or the leader has changed.
    pub wake: Box<dyn Fn() + Send>,
}

/// Raft's term, and its leader if one is known.
pub type Leadership = (u64, Option<u16>);

/// What the log's threads and the driver tell each other, besides the state and the leader.
#[derive(Default)]
struct Findings {
    seen: Seen,
    /// When the coordinator last said that it has watched.
    watched: Option<Instant>,
    start: Start,
    end: Option<End>,
    differs: bool,
}

/// Why the coordinator can't go on.
#[derive(Clone, Debug)]
pub enum End {
    /// The log is a stranger's.
    Refused(String),
    /// The log could not be read at the start, and now can.
    Readable,
}

enum Input {
    Packet(Index, Bytes),
    Propose(Command),
}

/// One coordinator's end of the log. No method blocks. Dropping it ends its threads.
pub struct Replica {
    inputs: mpsc::Sender<Input>,
    state: watch::Receiver<Arc<State>>,
    leadership: watch::Receiver<Leadership>,
    findings: Arc<Mutex<Findings>>,
    store: Store,
    /// Inputs that found the queue full.
    pub dropped: u64,
}

impl Replica {
    pub fn start(options: Options) -> io::Result<Self> {
        let store = Store::open(options.disk.clone(), options.form, &options.provenance)?;
        let (inputs, queue) = mpsc::channel(QUEUE);
        let ((state_sender, state), (leadership_sender, leadership)) =
            (watch::channel(Arc::default()), watch::channel((0, None)));
        let findings = Arc::<Mutex<Findings>>::default();
        let task = task::Task::new(options, store.clone(), state_sender, leadership_sender, findings.clone());
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().thread_name("raft-apply").build()?;
        std::thread::Builder::new().name("raft".into()).spawn(move || runtime.block_on(task.run(queue)))?;
        Ok(Self { inputs, state, leadership, findings, store, dropped: 0 })
    }

    pub fn on_packet(&mut self, from: u16, bytes: Bytes) {
        self.push(Input::Packet(from.into(), bytes));
    }

    /// Only the leader's proposals enter the log.
    pub fn propose(&mut self, command: Command) {
        self.push(Input::Propose(command));
    }

    pub fn set_seen(&self, seen: Seen, has_watched: bool) {
        let mut findings = lock(&self.findings);
        (findings.seen, findings.watched) = (seen, has_watched.then(Instant::now));
    }

    /// Settled before any leader is known.
    pub fn how_started(&self) -> Start {
        lock(&self.findings).start.clone()
    }

    pub fn end(&self) -> Option<End> {
        lock(&self.findings).end.clone()
    }

    /// Whether another coordinator has another state after the same entries.
    pub fn differs(&self) -> bool {
        lock(&self.findings).differs
    }

    /// For how long the disk has failed to take a write, or taken over one.
    pub fn stalled_for(&self) -> Duration {
        self.store.stalled_for()
    }

    pub fn new_state(&mut self) -> Option<Arc<State>> {
        self.state.has_changed().unwrap_or(false).then(|| self.state.borrow_and_update().clone())
    }

    pub fn leadership(&self) -> Leadership {
        *self.leadership.borrow()
    }

    pub fn mark(&self) -> TimeMark {
        self.store.read(|contents| contents.mark)
    }

    pub fn save_mark(&self, mark: TimeMark) {
        self.store.save_mark(mark);
    }

    fn push(&mut self, input: Input) {
        self.dropped += u64::from(self.inputs.try_send(input).is_err());
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        self.store.close();
    }
}
