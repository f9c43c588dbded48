//! The thread that keeps a coordinator's file in step with its [`Store`].
//!
//! A write that fails is repeated until it succeeds. To Raft, a full disk is a slow one. A snapshot can take a
//! second to write, so a further thread writes the shorter file while entries still go to the old one.

use std::io;
use std::sync::Arc;
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use nordlicht_core::disk::{Disk, DiskFile};
use nordlicht_runtime::FORM_CLUSTER;

use super::{Inner, Store};
use crate::file::Contents;
use crate::origin::file_time_us;
use crate::record::{NAME, Record};
use crate::stamp::Stamper;

const REWRITTEN: &str = "raft.new";
const COMPACTED: &str = "raft.next";
const RETRY: Duration = Duration::from_millis(200);
/// The file is compacted when it has doubled, and grown by at least this.
const GARBAGE_BYTES: u64 = 1 << 20;
/// An entry's fsync may have to wait for this much of a compaction.
const SYNC_EVERY_BYTES: usize = 8 << 20;

/// So much of each write is read back by the file's name.
const END_BYTES: usize = 32;

struct Compaction {
    /// It ends with the new file and its size.
    thread: JoinHandle<io::Result<(Box<dyn DiskFile>, u64)>>,
    /// What the old file has gained since it began. None once that has been replaced.
    tail: Option<Vec<u8>>,
}

pub struct Writer {
    store: Store,
    disk: Arc<dyn Disk>,
    stamper: Option<Stamper>,
    file: Option<Box<dyn DiskFile>>,
    size: u64,
    rewritten_size: u64,
    compaction: Option<Compaction>,
    /// The name under which the file is kept when it is next replaced.
    keep_as: Option<&'static str>,
}

impl Writer {
    pub fn new(store: Store, disk: Arc<dyn Disk>, stamper: Option<Stamper>) -> Self {
        Self { store, disk, stamper, file: None, size: 0, rewritten_size: 0, compaction: None, keep_as: None }
    }

    pub fn run(mut self) {
        let (store, mut waiting, mut failing) = (self.store.clone(), Vec::new(), false);
        loop {
            let mut inner = store.wait_while(|inner: &mut Inner| {
                let has_work = failing || inner.needs_write() || inner.compact && self.compaction.is_none();
                !inner.closed && (inner.held || !has_work)
            });
            if inner.closed {
                return;
            }
            waiting.append(&mut inner.waiting);
            let mut tail = std::mem::take(&mut inner.unwritten);
            if std::mem::take(&mut inner.new_mark) {
                Record::TimeMark(inner.contents.mark).write(&mut tail);
            }
            // After a failed fsync nothing says which pages were kept, so all are written again.
            let rewrite = std::mem::take(&mut inner.rewrite) || failing;
            let is_long = self.size > 2 * self.rewritten_size + GARBAGE_BYTES;
            let compact = self.compaction.is_none() && (std::mem::take(&mut inner.compact) || is_long);
            let whole = (rewrite || compact).then(|| inner.contents.clone());
            let [compacted, remove_marker] = {
                let Inner { compacted, remove_marker, .. } = &mut *inner;
                [compacted, remove_marker].map(std::mem::take)
            };
            self.keep_as = self.keep_as.or(inner.keep_as.take());
            inner.writing_since.get_or_insert_with(Instant::now);
            drop(inner);

            let mut written = match whole {
                Some(contents) if rewrite => self.rewrite(contents),
                Some(contents) => self.append(tail).and_then(|()| self.start_compaction(contents)),
                None => self.append(tail),
            };
            if let Some(compaction) = self.compaction.take_if(|_| compacted) {
                written = written.and_then(|()| self.finish(compaction));
            }
            match written.and_then(|()| if remove_marker { self.remove(FORM_CLUSTER) } else { Ok(()) }) {
                Ok(()) => {
                    failing = false;
                    waiting.drain(..).for_each(|flushed| flushed.io_completed(Ok(())));
                    store.lock().writing_since = None;
                }
                Err(error) => {
                    if !std::mem::replace(&mut failing, true) {
                        tracing::error!(
                            "cannot write {NAME}, and will keep trying; leases go on meanwhile: {error}"
                        );
                    }
                    store.lock().remove_marker |= remove_marker;
                    std::thread::sleep(RETRY);
                }
            }
        }
    }

    fn append(&mut self, mut bytes: Vec<u8>) -> io::Result<()> {
        if let Some(Compaction { tail: Some(tail), .. }) = &mut self.compaction {
            tail.extend(&bytes);
        }
        if let Some(file) = self.file.as_ref().filter(|_| !bytes.is_empty()) {
            let written_us = file_time_us();
            Record::Written(written_us).write(&mut bytes);
            file.write_all_at(&bytes, self.size)?;
            file.sync()?;
            self.size += bytes.len() as u64;
            // They end with the time of this write, which no other file has.
            let (named, ours) = (self.disk.open(NAME)?, &bytes[bytes.len().saturating_sub(END_BYTES)..]);
            let mut found = vec![0; ours.len()];
            if named.size()? != self.size
                || named.read_exact_at(&mut found, self.size - ours.len() as u64).is_ok() && found != ours
            {
                return Err(io::Error::other("somebody has replaced or changed it"));
            }
            self.stamper.iter_mut().for_each(|stamper| stamper.on_written(written_us));
        }
        Ok(())
    }

    fn rewrite(&mut self, contents: Contents) -> io::Result<()> {
        match &mut self.compaction {
            Some(compaction) => compaction.tail = None,
            // One that was cut short takes room.
            None => _ = self.disk.remove(COMPACTED),
        }
        let (file, bytes) = (self.disk.create(REWRITTEN)?, contents.encode());
        file.set_size(0)?;
        file.write_all_at(&bytes, 0)?;
        file.sync()?;
        self.keep_old()?;
        self.take_over(REWRITTEN, bytes.len() as u64)
    }

    /// One that was kept earlier stays too.
    fn keep_old(&mut self) -> io::Result<()> {
        let Some(name) = self.keep_as else { return Ok(()) };
        let names = self.disk.list()?;
        let mut free = std::iter::once(name.to_owned()).chain((2..).map(|number| format!("{name}.{number}")));
        if let Some(free) = free.find(|it| !names.contains(it)).filter(|_| names.iter().any(|it| it == NAME))
        {
            self.disk.rename(NAME, &free)?;
            tracing::warn!("the old {NAME} is kept as {free}");
        }
        self.keep_as = None;
        Ok(())
    }

    fn start_compaction(&mut self, contents: Contents) -> io::Result<()> {
        let (store, file) = (self.store.clone(), self.disk.create(COMPACTED)?);
        let write = move || {
            let bytes = contents.encode();
            let mut pieces = (0..).step_by(SYNC_EVERY_BYTES).zip(bytes.chunks(SYNC_EVERY_BYTES));
            let written = file.set_size(0).and_then(|()| {
                pieces.try_for_each(|(at, piece)| file.write_all_at(piece, at).and_then(|()| file.sync()))
            });
            store.change(|inner| inner.compacted = true);
            written.map(|()| (file, bytes.len() as u64))
        };
        let thread = Builder::new().name("raft-compact".into()).spawn(write)?;
        self.compaction = Some(Compaction { thread, tail: Some(Vec::new()) });
        Ok(())
    }

    fn finish(&mut self, compaction: Compaction) -> io::Result<()> {
        let written = compaction.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        let Some(tail) = compaction.tail else { return self.remove(COMPACTED) };
        let (file, size) = written?;
        file.write_all_at(&tail, size)?;
        file.sync()?;
        self.take_over(COMPACTED, size + tail.len() as u64)
    }

    /// The new file states no time of writing, since the rename changes its ctime at any later moment.
    fn take_over(&mut self, name: &str, size: u64) -> io::Result<()> {
        self.disk.rename(name, NAME)?;
        self.disk.sync_folder()?;
        let old = self.file.replace(self.disk.open(NAME)?);
        if self.size > SYNC_EVERY_BYTES as u64 {
            // Closing it frees its blocks, which takes a while.
            _ = Builder::new().spawn(|| drop(old));
        }
        (self.size, self.rewritten_size) = (size, size);
        // So that a backup which is taken now is known for one too.
        self.store.lock().new_mark = true;
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match self.disk.remove(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| self.disk.sync_folder()),
        }
    }
}
