//! A file whose writes reach the kernel only when it is synced.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use nordlicht_core::disk::DiskFile;
use nordlicht_core::lock;
use serde_json::json;

use super::Drill;

const KEEP_BYTES: usize = 4 << 20;

/// Shared by all handles of one file.
pub struct Contents {
    pub name: Mutex<String>,
    real: Box<dyn DiskFile>,
    unsynced: Mutex<Unsynced>,
}

struct Unsynced {
    real_size: u64,
    size: u64,
    changes: Vec<Change>,
    /// The bytes of every write. It is reused, since fresh pages would cost more than the sync itself.
    written: Vec<u8>,
}

enum Change {
    Write { offset: u64, bytes: Range<usize> },
    Resize(u64),
}

impl Contents {
    pub fn new(name: &str, real: Box<dyn DiskFile>) -> io::Result<Self> {
        let size = real.size()?;
        Ok(Self {
            name: Mutex::new(name.to_owned()),
            real,
            unsynced: Mutex::new(Unsynced {
                real_size: size,
                size,
                changes: Vec::new(),
                written: Vec::new(),
            }),
        })
    }

    pub fn is_synced(&self) -> bool {
        lock(&self.unsynced).changes.is_empty()
    }
}

pub struct VolatileFile {
    pub contents: Arc<Contents>,
    pub drill: Arc<Drill>,
}

impl DiskFile for VolatileFile {
    fn size(&self) -> io::Result<u64> {
        Ok(lock(&self.contents.unsynced).size)
    }

    fn read_exact_at(&self, buffer: &mut [u8], start: u64) -> io::Result<()> {
        let unsynced = lock(&self.contents.unsynced);
        let len = buffer.len() as u64;
        if len > unsynced.size.saturating_sub(start) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let index = |position: u64| position.saturating_sub(start).min(len) as usize;
        let (saved, beyond) = buffer.split_at_mut(index(unsynced.real_size));
        self.contents.real.read_exact_at(saved, start)?;
        beyond.fill(0);
        for change in &unsynced.changes {
            match change {
                Change::Resize(size) => buffer[index(*size)..].fill(0),
                Change::Write { offset, bytes } => {
                    let overlap = &mut buffer[index(*offset)..index(offset + bytes.len() as u64)];
                    if !overlap.is_empty() {
                        let bytes = &unsynced.written[bytes.clone()];
                        overlap.copy_from_slice(
                            &bytes[start.saturating_sub(*offset) as usize..][..overlap.len()],
                        );
                    }
                }
            }
        }
        Ok(())
    }

    fn write_all_at(&self, new: &[u8], start: u64) -> io::Result<()> {
        if new.is_empty() {
            return Ok(());
        }
        self.drill.demand_space()?;
        let mut unsynced = lock(&self.contents.unsynced);
        unsynced.size = unsynced.size.max(start + new.len() as u64);
        let added = unsynced.written.len()..unsynced.written.len() + new.len();
        unsynced.written.extend_from_slice(new);
        match unsynced.changes.last_mut() {
            Some(Change::Write { offset, bytes }) if *offset + bytes.len() as u64 == start => {
                bytes.end = added.end;
            }
            _ => unsynced.changes.push(Change::Write { offset: start, bytes: added }),
        }
        Ok(())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        let mut unsynced = lock(&self.contents.unsynced);
        if size > unsynced.size {
            self.drill.demand_space()?;
        }
        unsynced.size = size;
        unsynced.changes.push(Change::Resize(size));
        Ok(())
    }

    /// It ends in a real `fdatasync`, so that a drill's figures include the disk. Then it witnesses the
    /// span of bytes that it saved.
    fn sync(&self) -> io::Result<()> {
        self.drill.delay_sync();
        let Contents { name, real, unsynced } = &*self.contents;
        let mut unsynced = lock(unsynced);
        let written = unsynced.changes.iter().filter_map(|change| match change {
            Change::Write { offset, bytes } => Some((*offset, offset + bytes.len() as u64)),
            Change::Resize(_) => None,
        });
        let span = written.reduce(|span, next| (span.0.min(next.0), span.1.max(next.1)));
        let applied = std::mem::take(&mut unsynced.changes).into_iter().try_for_each(|change| match change {
            Change::Write { offset, bytes } => real.write_all_at(&unsynced.written[bytes], offset),
            Change::Resize(size) => real.set_size(size),
        });
        unsynced.written.clear();
        unsynced.written.shrink_to(KEEP_BYTES);
        if applied.is_err() {
            unsynced.size = real.size()?;
        }
        unsynced.real_size = unsynced.size;
        drop(unsynced);
        applied.and_then(|()| real.sync())?;
        if let Some((from, to)) = span {
            self.drill.witness(&json!({ "event": "synced", "file": *lock(name), "from": from, "to": to }));
        }
        Ok(())
    }
}
