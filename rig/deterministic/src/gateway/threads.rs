//! The threads that work on a gateway's disk.

use std::collections::VecDeque;
use std::sync::Arc;

use nordlicht_gateway::disk::Stored;
use nordlicht_gateway::disk::sealed::{Task, Worker, upload};
use nordlicht_gateway::disk::{Done, Read, Write, Writer};
use nordlicht_store::Archive;

use super::{Nanos, costs};
use crate::fault::Fault;
use crate::network::Network;
use crate::{MS, Micros};

/// Jobs that are done in their order, each once the processor has paid for it.
struct Queue<T>(VecDeque<(Nanos, T)>);

impl<T> Queue<T> {
    fn is_busy(&self) -> bool {
        self.0.iter().any(|(cost, _)| *cost > 0)
    }

    fn work(&mut self, mut time: Nanos) -> Vec<T> {
        let mut done = Vec::new();
        while let Some((cost, job)) = self.0.pop_front_if(|(cost, _)| *cost <= time) {
            time -= cost;
            done.push(job);
        }
        self.0.front_mut().into_iter().for_each(|(cost, _)| *cost -= time);
        done
    }
}

pub struct DiskThreads {
    pub done: Vec<Done>,
    index: u16,
    weight: u64,
    writer: Writer,
    stored: Stored,
    worker: Worker,
    writes: Queue<Write>,
    recalls: Queue<Read>,
    /// Writes that wait for the disk, and when it gets to them.
    unsynced: Vec<Write>,
    disk_free: Micros,
}

impl DiskThreads {
    pub fn new(index: u16, weight: u64, writer: Writer, stored: Stored, worker: Worker) -> Self {
        let (done, unsynced, disk_free) = Default::default();
        let (writes, recalls) = (Queue(VecDeque::new()), Queue(VecDeque::new()));
        Self { done, index, weight, writer, stored, worker, writes, recalls, unsynced, disk_free }
    }

    /// How many of them want the processor.
    pub fn busy(&self) -> u64 {
        u64::from(self.writes.is_busy()) + u64::from(self.recalls.is_busy())
    }

    pub fn submit(&mut self, (writes, reads, tasks): (Vec<Write>, Vec<Read>, Vec<Task>), network: &Network) {
        for write in writes {
            let united = match &write {
                Write::Unite(block) => u64::from(block.readings()),
                _ => 0,
            };
            self.writes.0.push_back((self.weight * costs::UNITE * united, write));
        }
        for read in reads {
            if let Read::Recall(all) = &read {
                let readings = all.values().map(|recall| recall.readings).sum::<u64>();
                self.recalls.0.push_back((self.weight * costs::RECALL * readings, read));
            } else {
                self.done.extend(read.perform(&self.stored));
            }
        }
        let outcomes = tasks.into_iter().filter_map(|task| match task {
            Task::Upload(file) => {
                Some(upload(Some(&Archive(Arc::new(network.archive.clone()))), &self.stored.sealed, file))
            }
            task => self.worker.perform(task),
        });
        self.done.extend(outcomes.map(Done::Files));
    }

    /// Each thread gets this much of the processor's `time`.
    pub fn work(&mut self, time: Nanos, network: &Network) {
        // The writer itself takes no time, so its word that it is uniting is given here.
        let was_uniting = self.writes.is_busy();
        let writes = self.writes.work(time);
        self.done.extend(was_uniting.then(|| Done::United(Vec::new())));
        if self.unsynced.is_empty() && !writes.is_empty() {
            let slow = |fault: &Fault| match *fault {
                Fault::SlowDisk(gateway, delay) if gateway == self.index => Some(delay),
                _ => None,
            };
            self.disk_free = network.now + network.faults.iter().find_map(slow).unwrap_or(MS);
        }
        self.unsynced.extend(writes);
        if !self.unsynced.is_empty() && network.now >= self.disk_free {
            self.writer.write(self.unsynced.drain(..), |done| self.done.push(done));
        }
        self.done.extend(self.writes.is_busy().then_some(Done::Uniting));
        self.done.extend(self.worker.step().map(Done::Files));
        self.done.extend(self.recalls.work(time).into_iter().filter_map(|read| read.perform(&self.stored)));
    }
}
