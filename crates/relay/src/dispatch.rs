//! The commands that a relay is fanning out, and which copies go next.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nordlicht_core::Mono;
use nordlicht_core::message::control::{Listener, Purpose};
use nordlicht_core::message::member::Report;
use nordlicht_wire::{Command, CommandHead, Epoch, RegionId};
use rustc_hash::FxHashSet;

use crate::slowest::Slowest;
use crate::throttle::Throttle;

/// About 0.1 ms of sending: the longest that a changed order waits for a busy thread.
const BATCH: usize = 32;
/// If some listeners have waited this long, a new command goes on where the old one stopped, ahead of all else.
/// Otherwise commands that come faster than they can be sent would never reach the end of the list.
const STARVED: Duration = Duration::from_millis(300);
/// Unfinished commands. Beyond it the oldest is dropped and counted.
const MAX_JOBS: usize = 256;
/// A device that doesn't vote greets each of its relays only every 40 s.
const LOAN: Duration = Duration::from_secs(43);
/// In one region. Any more wait for their own greeting.
const MAX_BORROWED: usize = 250_000;

struct Job {
    head: CommandHead,
    signed: Bytes,
    purpose: Purpose,
    /// The activation of the command before it, and that of the listeners who have waited longest.
    before: i16,
    oldest: i16,
    arrived: Mono,
    /// On this relay's clock. From then on no device would accept it.
    expires: Mono,
    deliveries: Arc<[Listener]>,
    next: usize,
    left: usize,
    /// Since when some listener has waited for this command, or for those that it replaced.
    owed_since: Mono,
    /// The copies to go until that wait is over.
    owed: usize,
}

impl Job {
    fn covers(&self, other: &CommandHead) -> bool {
        let CommandHead { region, first_feeder, last_feeder, .. } = self.head;
        region == other.region && first_feeder <= other.first_feeder && other.last_feeder <= last_feeder
    }
}

/// Some copies of one command.
pub struct Batch {
    pub signed: Bytes,
    head: CommandHead,
    deliveries: Arc<[Listener]>,
    range: Range<usize>,
}

impl Batch {
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        let feeders = self.head.first_feeder..=self.head.last_feeder;
        let listeners = self.deliveries[self.range.clone()].iter();
        listeners.filter(move |listener| feeders.contains(&listener.feeder)).map(|listener| listener.address)
    }
}

#[derive(Default)]
struct Region {
    deliveries: Arc<[Listener]>,
    /// Another relay's listeners, and until when they are served.
    borrowed: (Vec<Listener>, Mono),
    /// Both lists in one, until either changes.
    merged: Option<Arc<[Listener]>>,
    epoch: Epoch,
    /// That of the last command.
    activation: i16,
}

impl Region {
    fn all_deliveries(&mut self, now: Mono) -> Arc<[Listener]> {
        let (borrowed, until) = &mut self.borrowed;
        if now >= *until {
            (*borrowed, self.merged) = (Vec::new(), None);
            return Arc::clone(&self.deliveries);
        }
        Arc::clone(self.merged.get_or_insert_with(|| {
            let mut seen = FxHashSet::default();
            let mut all: Vec<Listener> = self.deliveries.iter().chain(&*borrowed).copied().collect();
            all.retain(|delivery| seen.insert((delivery.address, delivery.feeder)));
            all.sort_by_key(|delivery| Reverse(delivery.urgency));
            all.into()
        }))
    }
}

#[derive(Default)]
pub struct Dispatch {
    boot: u64,
    regions: Vec<Region>,
    jobs: Vec<Job>,
    throttle: Throttle,
    finished: u64,
    replaced: u64,
    dropped: u64,
    /// From a command's signing to its arrival here, and from then to its last copy.
    slowest_arrival: Slowest,
    slowest_fan_out: Slowest,
}

impl Dispatch {
    pub fn new(boot: u64) -> Self {
        Self { boot, ..Self::default() }
    }

    /// Commands under way keep to the list with which they started.
    pub fn set_deliveries(&mut self, region: RegionId, deliveries: Arc<[Listener]>) {
        let region = self.region(region);
        (region.deliveries, region.merged) = (deliveries, None);
        self.set_pace();
    }

    /// Everyone whom this relay serves, borrowed or not.
    pub fn deliveries(&mut self, now: Mono) -> impl Iterator<Item = (RegionId, Arc<[Listener]>)> {
        (0..=RegionId::MAX).zip(self.regions.iter_mut().map(move |region| region.all_deliveries(now)))
    }

    /// Serves another relay's listeners too, until they have had time to greet this one.
    pub fn borrow(&mut self, now: Mono, region: RegionId, listeners: &[Listener]) {
        let region = self.region(region);
        let room = MAX_BORROWED.saturating_sub(region.borrowed.0.len());
        region.borrowed.0.extend(listeners.iter().take(room));
        (region.borrowed.1, region.merged) = (now + LOAN, None);
        self.set_pace();
    }

    /// Takes a controller's word on whether some of its listeners have no other relay.
    pub fn on_partners(&mut self, now: Mono, is_alone: bool) {
        self.throttle.on_partners(now, is_alone);
    }

    /// Takes a controller's command. It replaces older ones for the same feeders.
    pub fn push(&mut self, now: Mono, signed: Bytes, purpose: Purpose) {
        let Some(mut job) = self.admit(now, signed, purpose) else {
            self.dropped += 1;
            return;
        };
        while let Some(index) = self.jobs.iter().position(|old| job.covers(&old.head)) {
            let old = self.jobs.remove(index);
            self.replaced += 1;
            self.slowest_fan_out.note(now, now.since(old.arrived));
            (job.owed_since, job.owed) = (old.owed_since, old.owed);
            job.oldest = old.oldest;
            let step = job.head.activation().abs_diff(job.before);
            // It starts again with the slowest links only if it is as large as what the end of the list still lacks.
            let is_lesser = old.purpose == Purpose::Change && step < job.before.abs_diff(old.oldest);
            if purpose != Purpose::Change || is_lesser || now.since(old.owed_since) >= STARVED {
                job.purpose = if old.purpose == Purpose::Change { old.purpose } else { purpose };
                job.next = old.next % job.deliveries.len();
            } else {
                job.owed = job.left;
            }
        }
        if self.jobs.len() == MAX_JOBS {
            self.jobs.remove(0);
            self.dropped += 1;
        }
        self.jobs.push(job);
    }

    /// `None` if nothing is left, or nothing may leave yet.
    pub fn next_batch(&mut self, now: Mono) -> Option<Batch> {
        for expired in self.jobs.extract_if(.., |job| now >= job.expires) {
            self.slowest_fan_out.note(now, now.since(expired.arrived));
            self.dropped += 1;
        }
        let index = self.most_urgent(now)?;
        let job = &mut self.jobs[index];
        if !self.throttle.wait(now, job.purpose, BATCH).is_zero() {
            return None;
        }
        let range = job.next..job.deliveries.len().min(job.next + BATCH.min(job.left));
        (job.next, job.left) = (range.end % job.deliveries.len(), job.left - range.len());
        job.owed = job.owed.saturating_sub(range.len());
        if job.owed == 0 {
            (job.owed_since, job.owed, job.oldest) = (now, job.left, job.before);
        }
        let batch = Batch {
            signed: job.signed.clone(),
            head: job.head,
            deliveries: Arc::clone(&job.deliveries),
            range,
        };
        self.throttle.on_sent(now, job.purpose, batch.addresses().count());
        if job.left == 0 {
            self.slowest_fan_out.note(now, now.since(self.jobs.remove(index).arrived));
            self.finished += 1;
        }
        Some(batch)
    }

    /// The time until so many copies may leave. `None` if there is nothing to send.
    pub fn wait(&self, now: Mono, copies: usize) -> Option<Duration> {
        Some(self.throttle.wait(now, self.jobs[self.most_urgent(now)?].purpose, copies))
    }

    /// How many threads should send at most.
    pub fn senders(&self) -> usize {
        self.throttle.senders()
    }

    /// Copies still to be sent.
    pub fn backlog(&self) -> usize {
        self.jobs.iter().map(|job| job.left).sum()
    }

    pub fn add_counters(&self, now: Mono, report: &mut Report) {
        let hops =
            [("loop_command_seconds", self.slowest_arrival), ("loop_fan_out_seconds", self.slowest_fan_out)];
        report.gauges.extend(hops.into_iter().filter_map(|(name, it)| Some((name.into(), it.seconds(now)?))));
        report.counters.extend([
            ("relay_commands_sent".into(), self.finished),
            ("relay_commands_replaced".into(), self.replaced),
            ("relay_commands_dropped".into(), self.dropped),
        ]);
    }

    fn region(&mut self, region: RegionId) -> &mut Region {
        if self.regions.len() <= usize::from(region) {
            self.regions.resize_with(usize::from(region) + 1, Region::default);
        }
        &mut self.regions[usize::from(region)]
    }

    fn set_pace(&mut self) {
        let listeners = |region: &Region| region.deliveries.len().max(region.borrowed.0.len());
        self.throttle.set_listeners(self.regions.iter().map(listeners).sum());
    }

    /// Changed orders go before renewals, and slow links before fast ones, across all regions.
    fn most_urgent(&self, now: Mono) -> Option<usize> {
        let rank = |job: &Job| {
            (
                now.since(job.owed_since) >= STARVED,
                job.purpose == Purpose::Change,
                job.deliveries[job.next].urgency,
            )
        };
        (0..self.jobs.len()).rev().max_by_key(|&index| rank(&self.jobs[index]))
    }

    /// `None` for a command that is malformed, stale or for nobody. Devices check the signature.
    fn admit(&mut self, now: Mono, signed: Bytes, purpose: Purpose) -> Option<Job> {
        let command = Command::parse(&signed).ok()?;
        let head = command.head;
        let issued = command.anchor_of(self.boot).map_or(now, |anchor| anchor.issued);
        let expires = issued + Duration::from_micros(head.accept_us.into());
        self.slowest_arrival.note(now, now.since(issued));
        let region = self.regions.get_mut(usize::from(head.region))?;
        region.epoch = region.epoch.max(head.fence.epoch);
        let superseded = self.jobs.iter().any(|job| job.covers(&head) && job.head.fence >= head.fence);
        let deliveries = region.all_deliveries(now);
        let left = deliveries.len();
        let is_live = head.fence.epoch == region.epoch && !superseded && now < expires && left > 0;
        let before = region.activation;
        if is_live {
            region.activation = head.activation();
        }
        is_live.then_some(Job {
            before,
            oldest: before,
            head,
            signed,
            purpose,
            arrived: now,
            expires,
            deliveries,
            next: 0,
            left,
            owed_since: now,
            owed: left,
        })
    }
}
