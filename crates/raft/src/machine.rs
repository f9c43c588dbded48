//! Applies committed entries to the [`State`], and publishes it.
//!
//! The work is done on a blocking thread: a large enrolment takes seconds, and Raft's heartbeats must go on.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use nordlicht_core::{NodeState, Role};
use nordlicht_state::State;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::agreement::{Digest, is_checkpoint};
use super::record::{Origin, Record};
use super::store::Store;
use super::{LogId, SnapshotMeta, Types};

pub type Snapshot = SnapshotOf<Types, Bytes>;

#[derive(Clone)]
pub struct Machine {
    store: Store,
    meta: SnapshotMeta,
    state: Arc<State>,
    published: watch::Sender<Arc<State>>,
    /// Of the latest checkpoint that it has applied itself.
    pub digest: watch::Sender<Option<Digest>>,
}

impl Machine {
    /// Starts empty. Raft then installs the saved snapshot.
    pub fn new(store: Store, published: watch::Sender<Arc<State>>) -> Self {
        Self {
            store,
            meta: SnapshotMeta::default(),
            state: Arc::default(),
            published,
            digest: watch::Sender::default(),
        }
    }

    fn note_base(&self, state: &State) {
        if self.store.read(|saved| saved.base < state.history.base) {
            self.store.record(Record::Base(state.history.base));
        }
    }

    fn check(&self, after: LogId, state: State) {
        let latest = self.digest.clone();
        spawn_blocking(move || {
            let digest = Digest::of(after, &state);
            latest.send_modify(|latest| *latest = latest.filter(|it| it.after > after).or(Some(digest)));
        });
    }

    fn publish(&mut self, state: State) {
        self.note_base(&state);
        let coordinators = state.cluster.iter().flat_map(|cluster| cluster.map.with_role(Role::Coordinator));
        let down = coordinators.filter(|(_, info)| info.state == NodeState::Down);
        let down = down.map(|(node, _)| node.index.into()).collect();
        if self.store.read(|saved| saved.down != down) {
            self.store.record(Record::Down(down));
        }
        let origin = state.epochs.founded().map(Origin);
        if let Some(origin) = origin.filter(|_| self.store.read(|saved| saved.origin.is_none())) {
            self.store.record(Record::Origin(origin));
        }
        self.state = Arc::new(state);
        self.published.send_replace(self.state.clone());
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let (entries, responders): (Vec<_>, Vec<_>) =
            entries.try_collect::<Vec<_>>().await?.into_iter().unzip();
        let (mut state, mut meta) = (State::clone(&self.state), self.meta.clone());
        let applied = spawn_blocking(move || {
            let last_checkpoint = entries.iter().rfind(|entry| is_checkpoint(entry)).map(|it| it.log_id);
            let mut checkpoint = None;
            for entry in entries {
                meta.last_log_id = Some(entry.log_id);
                match entry.payload {
                    EntryPayload::Blank => {}
                    EntryPayload::Normal(command) => state.apply(entry.log_id.index, &command),
                    EntryPayload::Membership(members) => {
                        state.raft_voters = members.voter_ids().map(|index| index as u16).collect();
                        meta.last_membership = StoredMembershipOf::<Types>::new(meta.last_log_id, members);
                    }
                }
                if last_checkpoint == meta.last_log_id {
                    checkpoint = last_checkpoint.map(|after| (after, state.clone()));
                }
            }
            (state, meta, checkpoint)
        });
        let (state, meta, checkpoint) = applied.await?;
        checkpoint.into_iter().for_each(|(after, state)| self.check(after, state));
        self.meta = meta;
        self.publish(state);
        responders.into_iter().flatten().for_each(|responder| responder.send(()));
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, data: Bytes) -> io::Result<()> {
        let bytes = data.clone();
        let state = spawn_blocking(move || State::decode(&bytes).inspect(State::index_roster));
        let state = state.await??;
        self.store.raise_format(state.format);
        self.note_base(&state);
        if self.store.read(|saved| saved.snapshot.as_ref().is_none_or(|(saved, _)| saved != meta)) {
            self.store.save_snapshot(meta.clone(), data).await?;
        }
        self.meta = meta.clone();
        self.publish(state);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self
            .store
            .read(|saved| saved.snapshot.clone())
            .map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let state = self.state.clone();
        let data = Bytes::from(spawn_blocking(move || state.encode(Vec::new())).await?);
        self.store.compact(self.meta.clone(), data.clone());
        Ok(Snapshot { meta: self.meta.clone(), snapshot: data })
    }
}
