//! Raft's log, vote and snapshot: all in memory, and written to disk by a thread of their own.

mod writer;

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use nordlicht_core::disk::Disk;
use nordlicht_runtime::FORM_CLUSTER;
use nordlicht_state::{Command, Format};
use openraft::entry::RaftEntry;
use openraft::storage::{IOFlushed, LogState, RaftLogStorage};
use openraft::{EntryPayload, RaftLogReader};

use self::writer::Writer;
use super::file::{Contents, Ending};
use super::origin::{Home, Provenance, REMEDY};
use super::record::{NAME, Origin, Record};
use super::rpc::WRITE_TIMEOUT;
use super::{Entry, LogId, SnapshotMeta, Types, Vote};
use crate::TimeMark;

pub const SET_ASIDE: &str = "raft.set-aside";
const DAMAGED: &str = "raft.damaged";

#[derive(Default)]
pub struct Inner {
    pub contents: Contents,
    /// Records that the writer has not taken yet. Raft stops adding to them while the disk stalls.
    pub unwritten: Vec<u8>,
    pub waiting: Vec<IOFlushed<Types>>,
    pub new_mark: bool,
    /// The file can't be continued, so nothing is flushed before it has been replaced.
    pub rewrite: bool,
    /// The file could be much shorter, and a shorter one is to be written beside it.
    pub compact: bool,
    /// That one is ready.
    pub compacted: bool,
    pub remove_marker: bool,
    /// Keep the file under another name, before the rewrite.
    pub keep_as: Option<&'static str>,
    /// Since when a write has been under way, or failing.
    pub writing_since: Option<Instant>,
    /// How long the last vote took to reach the disk. The longest that a write may take, while one is on its way.
    pub time_to_save_vote: Duration,
    /// Nothing is written until the log is known to be this cluster's, and others can make good what it lacks.
    pub held: bool,
    pub closed: bool,
}

impl Inner {
    fn record(&mut self, record: Record) {
        record.write(&mut self.unwritten);
        self.contents.take(record);
    }

    fn needs_write(&self) -> bool {
        self.rewrite
            || self.compacted
            || self.new_mark
            || self.remove_marker
            || !self.unwritten.is_empty()
            || !self.waiting.is_empty()
    }

    fn raise_format(&mut self, format: Format) {
        if format > Format::V4 && format.number() > self.contents.format {
            self.record(Record::Format(format.number()));
        }
    }
}

#[derive(Clone)]
pub struct Store {
    shared: Arc<(Mutex<Inner>, Condvar)>,
    /// The folder was marked for forming a cluster, and holds no entries.
    pub forming: bool,
    home: Home,
    /// The disk, while some of the file on it can't be read.
    unreadable: Option<Arc<dyn Disk>>,
}

impl Store {
    pub fn open(disk: Arc<dyn Disk>, form: bool, provenance: &Provenance) -> io::Result<Self> {
        let (mut contents, ending) = Contents::load(&*disk)?;
        if let Some(other) = contents.cluster.as_ref().filter(|name| **name != provenance.cluster) {
            return Err(io::Error::other(format!(
                "its {NAME} is of cluster {other}, and this is cluster {}. Nothing was changed; {REMEDY}",
                provenance.cluster
            )));
        }
        contents.origin = contents.origin.or_else(|| Origin::find(&contents));
        contents.copied = provenance.copy(&contents);
        let is_unnamed = contents.cluster.is_none() && contents.origin.is_some();
        contents.cluster = (!is_unnamed).then(|| provenance.cluster.clone());
        let marked = disk.open(FORM_CLUSTER).is_ok();
        let forming = (form || marked) && contents.last_log_id().is_none() && !contents.damaged;
        contents.whole |= forming && marked;
        let trouble = match ending {
            Ending::Damaged => Some("is damaged"),
            Ending::Unreadable => Some("cannot be read to its end"),
            Ending::Missing if !forming => Some("is missing"),
            _ => None,
        };
        trouble.inspect(|trouble| tracing::error!("{NAME} {trouble}; asking the other coordinators"));
        let (held, keep_as) = (is_unnamed || trouble.is_some(), contents.damaged.then_some(DAMAGED));
        // The first write is a rewrite: it drops a torn end, and syncs whatever a crash left in the page cache.
        let inner = Inner { contents, held, keep_as, rewrite: true, ..Inner::default() };
        let (shared, home) = (Arc::new((Mutex::new(inner), Condvar::new())), provenance.home);
        let unreadable = (ending == Ending::Unreadable).then(|| disk.clone());
        let store = Self { shared, forming, home, unreadable };
        let writer = Writer::new(store.clone(), disk, provenance.stamper.clone());
        std::thread::Builder::new().name("raft-disk".into()).spawn(move || writer.run())?;
        Ok(store)
    }

    pub fn read<T>(&self, read: impl FnOnce(&Contents) -> T) -> T {
        read(&self.lock().contents)
    }

    /// Takes effect at once, and reaches the disk in order.
    pub fn record(&self, record: Record) {
        self.change(|inner| inner.record(record));
    }

    /// Before a snapshot of that format is saved.
    pub fn raise_format(&self, format: Format) {
        self.change(|inner| inner.raise_format(format));
    }

    /// Only the newest is written, so a stalled disk piles up none.
    pub fn save_mark(&self, mark: TimeMark) {
        self.change(|inner| (inner.contents.mark, inner.new_mark) = (mark, true));
    }

    /// Whether a file that could not be read at the start can be now, and has not been replaced. It reads the disk.
    pub fn has_become_readable(&self) -> bool {
        let disk = self.unreadable.as_ref().filter(|_| self.lock().held);
        disk.is_some_and(|disk| Contents::load(&**disk).is_ok_and(|(_, ending)| ending != Ending::Unreadable))
    }

    /// For how long the disk has failed to take a write, or taken over one.
    pub fn stalled_for(&self) -> Duration {
        self.lock().writing_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn time_to_save_vote(&self) -> Duration {
        self.lock().time_to_save_vote
    }

    /// Whether the writer has nothing to do.
    #[cfg(test)]
    pub fn is_idle(&self) -> bool {
        let inner = self.lock();
        inner.writing_since.is_none() && (inner.held || !inner.needs_write())
    }

    /// Lets the file be written, and names a log of format 1.
    pub fn adopt(&self, cluster: &str) {
        self.change(|inner| (inner.contents.cluster, inner.held) = (Some(cluster.to_owned()), false));
    }

    pub fn caught_up(&self) {
        self.record(Record::Home(self.home));
        self.record(Record::Whole);
        self.change(|inner| inner.remove_marker = true);
    }

    /// Forgets the log, and leaves it in the folder for the operator.
    pub fn set_aside(&self) {
        self.change(|inner| {
            let Contents { vote, mark, cluster, origin, .. } = std::mem::take(&mut inner.contents);
            inner.contents = Contents { vote, mark, cluster, origin, ..Contents::default() };
            (inner.rewrite, inner.keep_as) = (true, Some(SET_ASIDE));
        });
    }

    /// For a snapshot from the leader.
    pub async fn save_snapshot(&self, meta: SnapshotMeta, data: Bytes) -> io::Result<()> {
        self.take_snapshot(meta, data, |inner| inner.rewrite = true);
        self.flushed().await
    }

    /// For one that was built here. The file has all that it covers, so nobody need wait for it.
    pub fn compact(&self, meta: SnapshotMeta, data: Bytes) {
        self.take_snapshot(meta, data, |inner| inner.compact = true);
    }

    fn take_snapshot(&self, meta: SnapshotMeta, data: Bytes, then: impl FnOnce(&mut Inner)) {
        let mut freed_unlocked = None;
        self.change(|inner| {
            // One from the leader may have overtaken one built here.
            if inner.contents.snapshot.as_ref().is_none_or(|(old, _)| old.last_log_id <= meta.last_log_id) {
                freed_unlocked = inner.contents.snapshot.replace((meta, data));
                then(inner);
            }
        });
    }

    /// Ends the writer, without waiting for a disk that may be stalled.
    pub fn close(&self) {
        self.change(|inner| inner.closed = true);
    }

    async fn flushed(&self) -> io::Result<()> {
        let (done, wait) = <Types as openraft::type_config::TypeConfigExt>::oneshot();
        self.change(|inner| inner.waiting.push(IOFlushed::signal(done)));
        wait.await.map_err(io::Error::other)?
    }

    fn wait_while(&self, is_idle: impl FnMut(&mut Inner) -> bool) -> MutexGuard<'_, Inner> {
        self.shared.1.wait_while(self.lock(), is_idle).unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn change(&self, change: impl FnOnce(&mut Inner)) {
        change(&mut self.lock());
        self.shared.1.notify_one();
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Inner> {
        self.shared.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl RaftLogReader<Types> for Store {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.read(|contents| {
            contents.entries.iter().filter(|entry| range.contains(&entry.index())).cloned().collect()
        }))
    }

    /// A large entry ends a batch, so that no message holds two.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let large = |entry: &Entry| {
            matches!(entry.payload, EntryPayload::Normal(Command::Stage { .. } | Command::Found { .. }))
        };
        entries.truncate(entries.iter().position(large).map_or(usize::MAX, |position| position + 1));
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.read(|contents| contents.vote))
    }
}

impl RaftLogStorage<Types> for Store {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(self.read(|contents| LogState {
            last_purged_log_id: contents.purged,
            last_log_id: contents.last_log_id(),
        }))
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let began = tokio::time::Instant::now();
        self.lock().time_to_save_vote = WRITE_TIMEOUT;
        self.record(Record::Vote(*vote));
        let saved = self.flushed().await;
        self.lock().time_to_save_vote = began.elapsed();
        saved
    }

    async fn append<I: IntoIterator<Item = Entry>>(
        &mut self,
        entries: I,
        flushed: IOFlushed<Types>,
    ) -> io::Result<()> {
        self.change(|inner| {
            for entry in entries {
                if let EntryPayload::Normal(command) = &entry.payload {
                    inner.raise_format(command.format());
                }
                inner.record(Record::Entry(entry));
            }
            inner.waiting.push(flushed);
        });
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.record(Record::Truncate(last.map_or(0, |last| last.index + 1)));
        Ok(())
    }

    /// The file loses these entries when the snapshot is written.
    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let purged: Vec<_> = {
            let contents = &mut self.lock().contents;
            contents.purged = Some(last);
            let count = contents.entries.partition_point(|entry| entry.index() <= last.index);
            contents.entries.drain(..count).collect()
        };
        // They may hold an enrolment's rows.
        tokio::task::spawn_blocking(|| drop(purged));
        Ok(())
    }
}
