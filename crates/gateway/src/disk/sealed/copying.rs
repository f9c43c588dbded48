//! Fetches whole sealed files, from many gateways at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use nordlicht_core::catalogue::FileId;
use nordlicht_core::message::sealed::{CopyJob, SealedMessage};
use nordlicht_core::{Message, Mono, Outbox, Role};

use super::Task;
use super::worker::Written;

const PIECE_BYTES: u64 = 256 << 10;
/// Asked for, and not yet on the disk. Commits share the streams, so at 1 Gbit/s one waits 34 ms at most behind one
/// source's pieces, and 100 ms behind all.
const BYTES_FROM_ONE: u64 = 4 << 20;
const BYTES_FROM_ALL: u64 = 12 << 20;
const MOST_TRANSFERS: usize = 64;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(4);

struct Transfer {
    job: CopyJob,
    /// Everything before this offset has been asked for.
    asked: u64,
    /// When each piece that has not come was last asked for.
    awaited: BTreeMap<u64, Mono>,
    /// Since when it has waited without a piece coming.
    heard: Mono,
}

#[derive(Default)]
pub struct Copying {
    waiting: Vec<CopyJob>,
    transfers: BTreeMap<FileId, Transfer>,
    /// The bytes of pieces that are with the worker, even of transfers that have been called off.
    unwritten: u64,
    /// The sizes of its own damaged files, by the last inventory.
    pub damaged: BTreeMap<FileId, u64>,
    pub copied: BTreeSet<FileId>,
    pub failed: BTreeSet<FileId>,
    pub copied_bytes: u64,
}

impl Copying {
    pub fn follow(&mut self, mut jobs: Vec<CopyJob>, recorded: &[FileId], tasks: &mut Vec<Task>) {
        jobs.retain(|job| job.seal.is_known() || self.damaged.contains_key(&job.file));
        jobs.iter_mut()
            .filter(|it| !it.seal.is_known())
            .for_each(|it| it.seal.bytes = self.damaged[&it.file]);
        let called_off = self.transfers.extract_if(.., |_, transfer| !jobs.contains(&transfer.job));
        tasks.extend(called_off.map(|(file, _)| Task::StopReceiving(file)));
        self.failed.retain(|file| jobs.iter().any(|job| job.file == *file));
        let is_begun =
            |it| self.transfers.contains_key(it) || self.copied.contains(it) || self.failed.contains(it);
        self.waiting = jobs.iter().filter(|job| !is_begun(&job.file)).copied().collect();
        self.copied.retain(|file| !recorded.contains(file));
    }

    pub fn ask(&mut self, now: Mono, tasks: &mut Vec<Task>, out: &mut Outbox) {
        let is_dead = |it: &Transfer| !it.awaited.is_empty() && now.since(it.heard) > GIVE_UP_AFTER;
        for (file, _) in self.transfers.extract_if(.., |_, transfer| is_dead(transfer)) {
            self.failed.insert(file);
            tasks.push(Task::StopReceiving(file));
        }
        // Bytes on their way from each source, and those still to ask for.
        let mut loads = BTreeMap::<u16, (u64, u64)>::new();
        for transfer in self.transfers.values_mut() {
            let load = loads.entry(transfer.job.source).or_default();
            load.0 += transfer.awaited.keys().map(|offset| piece_len(&transfer.job, *offset)).sum::<u64>();
            load.1 += transfer.job.seal.bytes - transfer.asked;
            let late = transfer.awaited.iter_mut().filter(|(_, asked)| now.since(**asked) > ASK_AGAIN_AFTER);
            late.for_each(|(offset, asked)| *asked = request(now, &transfer.job, *offset, out));
        }
        self.waiting.retain(|&job| {
            let load = loads.entry(job.source).or_default();
            let starts = self.transfers.len() < MOST_TRANSFERS && load.0 + load.1 < BYTES_FROM_ONE;
            if starts {
                load.1 += job.seal.bytes;
                let transfer = Transfer { job, asked: 0, awaited: BTreeMap::new(), heard: now };
                self.transfers.insert(job.file, transfer);
            }
            !starts
        });
        let mut in_all = self.unwritten + loads.values().map(|load| load.0).sum::<u64>();
        while in_all < BYTES_FROM_ALL {
            let open = self.transfers.values_mut().filter(|it| it.asked < it.job.seal.bytes);
            let Some(transfer) = open.min_by_key(|it| loads[&it.job.source].0) else { break };
            let (load, len) =
                (loads.entry(transfer.job.source).or_default(), piece_len(&transfer.job, transfer.asked));
            if load.0 >= BYTES_FROM_ONE {
                break;
            }
            transfer.heard = if transfer.awaited.is_empty() { now } else { transfer.heard };
            transfer.awaited.insert(transfer.asked, request(now, &transfer.job, transfer.asked, out));
            (transfer.asked, load.0, in_all) = (transfer.asked + len, load.0 + len, in_all + len);
        }
    }

    pub fn on_piece(
        &mut self,
        now: Mono,
        source: u16,
        file: FileId,
        offset: u64,
        bytes: Bytes,
        tasks: &mut Vec<Task>,
    ) {
        let Some(transfer) = self.transfers.get_mut(&file).filter(|it| it.job.source == source) else {
            return;
        };
        if transfer.awaited.remove(&offset).is_none() {
            return;
        }
        if bytes.len() as u64 == piece_len(&transfer.job, offset) {
            (transfer.heard, self.unwritten) = (now, self.unwritten + bytes.len() as u64);
            tasks.push(Task::Receive { file, seal: transfer.job.seal, offset, bytes });
        } else {
            self.give_up(file, tasks);
        }
    }

    pub fn on_written(
        &mut self,
        file: FileId,
        bytes: u64,
        result: Written,
        tasks: &mut Vec<Task>,
        out: &mut Outbox,
    ) {
        (self.unwritten, self.copied_bytes) = (self.unwritten - bytes, self.copied_bytes + bytes);
        match (result, self.transfers.get_mut(&file)) {
            // The catalogue has to learn of it, even if it was called off.
            (Written::Whole, _) => {
                self.transfers.remove(&file);
                self.copied.insert(file);
            }
            (Written::Damaged, Some(transfer)) => {
                out.send(
                    Role::Gateway.node(transfer.job.source),
                    Message::Sealed(SealedMessage::Verify(file)),
                );
                self.give_up(file, tasks);
            }
            (Written::Failed, Some(_)) => self.give_up(file, tasks),
            (Written::Piece, _) | (_, None) => {}
        }
    }

    fn give_up(&mut self, file: FileId, tasks: &mut Vec<Task>) {
        self.transfers.remove(&file);
        self.failed.insert(file);
        tasks.push(Task::StopReceiving(file));
    }
}

fn piece_len(job: &CopyJob, offset: u64) -> u64 {
    PIECE_BYTES.min(job.seal.bytes - offset)
}

/// Returns `now`.
fn request(now: Mono, job: &CopyJob, offset: u64, out: &mut Outbox) -> Mono {
    let ask = SealedMessage::FetchPiece { file: job.file, offset, len: piece_len(job, offset) as u32 };
    out.send(Role::Gateway.node(job.source), Message::Sealed(ask));
    now
}
