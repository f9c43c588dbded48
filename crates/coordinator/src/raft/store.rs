//! Raft's log, vote and snapshot: all in memory, and written to disk by a thread of their own.
//!
//! A write that fails is repeated until it succeeds. To Raft, a full disk is a slow one.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use nordlicht_core::disk::{Disk, DiskFile};
use nordlicht_runtime::FORM_CLUSTER;
use openraft::entry::RaftEntry;
use openraft::storage::{IOFlushed, LogState, RaftLogStorage};
use openraft::{EntryPayload, RaftLogReader};

use super::file::{Contents, Ending, NAME, Record};
use super::origin::{Origin, Provenance, REMEDY, file_time_us};
use super::{Entry, LogId, SnapshotMeta, Types, Vote};
use crate::state::Command;
use crate::timekeeper::Mark;

const TEMPORARY: &str = "raft.new";
pub const SET_ASIDE: &str = "raft.set-aside";
const RETRY: Duration = Duration::from_millis(200);
/// The file is rewritten when it has doubled, and grown by at least this.
const GARBAGE_BYTES: u64 = 1 << 20;

#[derive(Default)]
struct Inner {
    contents: Contents,
    /// Records that the writer has not taken yet. Raft stops adding to them while the disk stalls.
    unwritten: Vec<u8>,
    waiting: Vec<IOFlushed<Types>>,
    new_mark: bool,
    rewrite: bool,
    remove_marker: bool,
    /// Keep the file under another name, before the rewrite.
    set_aside: bool,
    /// Nothing is written until the log is known to be this cluster's.
    held: bool,
    closed: bool,
}

#[derive(Clone)]
pub struct Store {
    shared: Arc<(Mutex<Inner>, Condvar)>,
    /// The folder was marked for forming a cluster, and holds no entries.
    pub forming: bool,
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
        let held = contents.cluster.is_none() && contents.origin.is_some();
        contents.cluster = (!held).then(|| provenance.cluster.clone());
        contents.copied |= provenance.shows_a_copy(&contents);
        let marked = disk.open(FORM_CLUSTER).is_ok();
        let forming = (form || marked) && contents.last_log_id().is_none() && ending != Ending::Damaged;
        contents.whole |= forming && marked;
        match ending {
            Ending::Damaged => tracing::error!("{NAME} is damaged; catching up from the other coordinators"),
            Ending::Missing if !forming => {
                tracing::warn!("{NAME} is missing; catching up from the other coordinators")
            }
            _ => {}
        }
        // The first write is a rewrite: it drops a torn end, and syncs whatever a crash left in the page cache.
        let inner = Inner { contents, held, rewrite: true, ..Inner::default() };
        let store = Self { shared: Arc::new((Mutex::new(inner), Condvar::new())), forming };
        let writer = Writer { store: store.clone(), disk, file: None, size: 0, rewritten_size: 0 };
        std::thread::Builder::new().name("raft-disk".into()).spawn(move || writer.run())?;
        Ok(store)
    }

    pub fn read<T>(&self, read: impl FnOnce(&Contents) -> T) -> T {
        read(&self.lock().contents)
    }

    /// Takes effect at once, and reaches the disk in order.
    pub fn record(&self, record: Record) {
        self.change(|inner| {
            record.write(&mut inner.unwritten);
            inner.contents.take(record);
        });
    }

    /// Only the newest is written, so a stalled disk piles up none.
    pub fn save_mark(&self, mark: Mark) {
        self.change(|inner| (inner.contents.mark, inner.new_mark) = (mark, true));
    }

    /// Names a log of format 1, which lets it be written.
    pub fn adopt(&self, cluster: &str) {
        self.change(|inner| (inner.contents.cluster, inner.held) = (Some(cluster.to_owned()), false));
    }

    pub fn caught_up(&self) {
        self.record(Record::Whole);
        self.change(|inner| inner.remove_marker = true);
    }

    /// Forgets the log, and leaves it in the folder for the operator.
    pub fn set_aside(&self) {
        self.change(|inner| {
            let Contents { vote, mark, cluster, origin, .. } = std::mem::take(&mut inner.contents);
            inner.contents = Contents { vote, mark, cluster, origin, ..Contents::default() };
            (inner.rewrite, inner.set_aside) = (true, true);
        });
    }

    pub async fn save_snapshot(&self, meta: SnapshotMeta, data: Bytes) -> io::Result<()> {
        self.change(|inner| {
            // One from the leader may have overtaken one built here.
            if inner.contents.snapshot.as_ref().is_none_or(|(old, _)| old.last_log_id <= meta.last_log_id) {
                (inner.contents.snapshot, inner.rewrite) = (Some((meta, data)), true);
            }
        });
        self.flushed().await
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

    fn change(&self, change: impl FnOnce(&mut Inner)) {
        change(&mut self.lock());
        self.shared.1.notify_one();
    }

    fn lock(&self) -> MutexGuard<'_, Inner> {
        self.shared.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct Writer {
    store: Store,
    disk: Arc<dyn Disk>,
    file: Option<Box<dyn DiskFile>>,
    size: u64,
    rewritten_size: u64,
}

impl Writer {
    fn run(mut self) {
        let (mut waiting, mut failing) = (Vec::new(), false);
        loop {
            let idle = |inner: &mut Inner| {
                let has_work = failing
                    || inner.rewrite
                    || inner.new_mark
                    || inner.remove_marker
                    || !inner.unwritten.is_empty()
                    || !inner.waiting.is_empty();
                !inner.closed && (inner.held || !has_work)
            };
            let mut inner = self
                .store
                .shared
                .1
                .wait_while(self.store.lock(), idle)
                .unwrap_or_else(PoisonError::into_inner);
            if inner.closed {
                return;
            }
            waiting.append(&mut inner.waiting);
            let mut tail = std::mem::take(&mut inner.unwritten);
            if std::mem::take(&mut inner.new_mark) {
                Record::Mark(inner.contents.mark).write(&mut tail);
            }
            // After a failed fsync nothing says which pages were kept, so all are written again.
            let rewrite = std::mem::take(&mut inner.rewrite)
                || failing
                || self.size > 2 * self.rewritten_size + GARBAGE_BYTES;
            let whole = rewrite.then(|| inner.contents.clone());
            let remove_marker = std::mem::take(&mut inner.remove_marker);
            let set_aside = std::mem::take(&mut inner.set_aside);
            drop(inner);

            if set_aside && let Err(error) = self.disk.rename(NAME, SET_ASIDE) {
                tracing::error!("cannot keep {NAME} as {SET_ASIDE}: {error}");
            }
            let written = match whole {
                Some(contents) => self.replace(contents.encode()),
                None => self.append(tail),
            };
            match written.and_then(|()| if remove_marker { self.remove_marker() } else { Ok(()) }) {
                Ok(()) => {
                    failing = false;
                    waiting.drain(..).for_each(|flushed| flushed.io_completed(Ok(())));
                }
                Err(error) => {
                    if !std::mem::replace(&mut failing, true) {
                        tracing::error!(
                            "cannot write {NAME}, and will keep trying; leases go on meanwhile: {error}"
                        );
                    }
                    self.store.lock().remove_marker |= remove_marker;
                    std::thread::sleep(RETRY);
                }
            }
        }
    }

    fn append(&mut self, mut bytes: Vec<u8>) -> io::Result<()> {
        if let Some(file) = self.file.as_ref().filter(|_| !bytes.is_empty()) {
            Record::Written(file_time_us()).write(&mut bytes);
            file.write_all_at(&bytes, self.size)?;
            file.sync()?;
            self.size += bytes.len() as u64;
        }
        Ok(())
    }

    /// The new file states no time of writing, since the rename changes its ctime at any later moment.
    fn replace(&mut self, bytes: Vec<u8>) -> io::Result<()> {
        let file = self.disk.create(TEMPORARY)?;
        file.set_size(0)?;
        file.write_all_at(&bytes, 0)?;
        file.sync()?;
        self.disk.rename(TEMPORARY, NAME)?;
        self.disk.sync_folder()?;
        self.file = Some(self.disk.open(NAME)?);
        (self.size, self.rewritten_size) = (bytes.len() as u64, bytes.len() as u64);
        // So that a backup which is taken now is known for one too.
        self.store.lock().new_mark = true;
        Ok(())
    }

    fn remove_marker(&self) -> io::Result<()> {
        match self.disk.remove(FORM_CLUSTER) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| self.disk.sync_folder()),
        }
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
        self.record(Record::Vote(*vote));
        self.flushed().await
    }

    async fn append<I: IntoIterator<Item = Entry>>(
        &mut self,
        entries: I,
        flushed: IOFlushed<Types>,
    ) -> io::Result<()> {
        self.change(|inner| {
            for record in entries.into_iter().map(Record::Entry) {
                record.write(&mut inner.unwritten);
                inner.contents.take(record);
            }
            inner.waiting.push(flushed);
        });
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.record(Record::Truncate(last.map_or(0, |last| last.index + 1)));
        Ok(())
    }

    /// The file already lost these entries when the snapshot was saved.
    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let contents = &mut self.lock().contents;
        contents.entries.retain(|entry| entry.index() > last.index);
        contents.purged = Some(last);
        Ok(())
    }
}
