//! A gateway whose own disk is mounted after its start moves there, with the readings that it has saved meanwhile.
//!
//! The gateway with their other copy may be in the same plight. And unless they are in an interim folder, the mount
//! hides them from any later process.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use nordlicht_core::disk::Disk;
use nordlicht_runtime::{Handle, NodeConfig, random};
use nordlicht_store::{Store, Takeover};

use super::Stored;
use super::sealed::memos;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Copies while the gateway serves, and has it start again once little is left.
pub struct LateDisk {
    stop: Sender<()>,
    thread: JoinHandle<Move>,
}

struct Move {
    node: Handle,
    config: NodeConfig,
    from: Stored,
    takeover: Option<Takeover>,
}

impl LateDisk {
    pub fn watch(node: Handle, config: NodeConfig, from: Stored) -> Result<Self> {
        let (mut work, (stop, stopped)) = (Move { node, config, from, takeover: None }, mpsc::channel());
        let thread = thread::Builder::new().name("late disk".to_owned()).spawn(move || {
            while stopped.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
                if work.step(|it, from| Ok(it.catch_up(&from.log, &from.sealed)?)) == Some(true) {
                    work.node.start_again("its own data folder has been mounted");
                }
            }
            work
        })?;
        Ok(Self { stop, thread })
    }

    /// Brings the rest, if the disk has come. `close` must end all writing to the `hidden` folder.
    pub fn finish(self, hidden: &Arc<dyn Disk>, close: impl FnOnce()) {
        drop(self.stop);
        let Ok(mut work) = self.thread.join() else { return };
        let (mut close, node) = (Some(close), work.node.clone());
        let mut rest = |takeover: &mut Takeover, from: &Stored| {
            close.take().into_iter().for_each(|close| close());
            takeover.finish(&Store::open(hidden.clone())?, &from.sealed)?;
            memos::bring(&**hidden, &*takeover.heir)?;
            node.leave_for_late_disk()
        };
        // Only an operator's stop leaves readings behind.
        while work.step(&mut rest) == Some(false) && work.node.starts_again() {
            thread::sleep(LOOK_EVERY);
            hidden.look(work.node.now()).ok();
        }
    }
}

impl Move {
    /// Whether it has worked, or None if no disk has come.
    fn step(&mut self, step: impl FnOnce(&mut Takeover, &Stored) -> Result<()>) -> Option<bool> {
        let attempt = || -> Result<Option<()>> {
            if self.takeover.is_none() {
                let disk = self.node.late_disk(&self.config)?;
                self.takeover = disk.map(|it| Takeover::by(it, u64::from_le_bytes(random()))).transpose()?;
            }
            self.takeover.as_mut().map(|it| step(it, &self.from)).transpose()
        };
        let outcome = attempt().transpose()?;
        if let Err(error) = &outcome {
            tracing::error!("can't bring its readings to the disk that has been mounted: {error:#}");
            // The operator may have to unmount it.
            self.takeover = None;
        }
        Some(outcome.is_ok())
    }
}
