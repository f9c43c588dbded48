//! Bringing all readings of one folder into another, which has readings of its own.

use std::io;
use std::sync::Arc;

use nordlicht_core::catalogue::FileId;
use nordlicht_core::disk::Disk;
use nordlicht_wire::Window;

use crate::log::unless_missing;
use crate::{Reader, Sealed, Store, is_damage};

const STEP_BYTES: usize = 8 << 20;

/// It only ever adds, so it can be given up or repeated at any point.
pub struct Takeover {
    /// For what else the caller has to bring.
    pub heir: Arc<dyn Disk>,
    log: Store,
    files: Sealed,
    /// How far the other log has been taken over.
    cursor: u64,
    has_met_loss: bool,
}

impl Takeover {
    /// `random` is as for [`Store::with_random`].
    pub fn by(heir: Arc<dyn Disk>, random: u64) -> io::Result<Self> {
        let log = Store::open(heir.clone())?.with_random(random);
        Ok(Self { log, files: Sealed::new(heir.clone()), heir, cursor: 0, has_met_loss: false })
    }

    /// Takes over what the other folder has so far. That may still be in use.
    pub fn catch_up(&mut self, log: &Reader, files: &Sealed) -> io::Result<()> {
        loop {
            let page = log.scan(&[], Window(0)..Window::NEVER, self.cursor, STEP_BYTES)?;
            self.has_met_loss |= log.lost() > 0;
            self.log.unite(&page.blocks)?;
            self.log.commit()?;
            let Some(next) = page.next else { break };
            self.cursor = next;
        }
        for id in files.list()? {
            match unless_missing(self.copy(id, files)) {
                // The catalogue knows each file, and notices that one is missing.
                Err(error) if is_damage(&error) => {}
                other => other?,
            }
        }
        Ok(())
    }

    /// For when nothing writes to the other folder any more. From then on, [`Store::runs`] has that log's too.
    pub fn finish(&mut self, log: &Store, files: &Sealed) -> io::Result<()> {
        self.catch_up(&log.reader(), files)?;
        let is_cut = log.reader().spans().is_some_and(|it| it.start.windows().start < self.log.oldest());
        if self.has_met_loss || log.was_torn() || is_cut { Ok(()) } else { self.log.inherit(&log.runs()) }
    }

    fn copy(&self, id: FileId, from: &Sealed) -> io::Result<()> {
        if self.files.has(id)? {
            return Ok(());
        }
        let seal = from.file(id)?.seal();
        let mut copy = self.files.receive(id, seal)?;
        for offset in (0..seal.bytes).step_by(STEP_BYTES) {
            copy.write(offset, &from.read_piece(id, offset, STEP_BYTES)?)?;
        }
        copy.finish()
    }
}
