//! The commands that a relay is fanning out, and which copies go next.
//!
//! Every copy that is owed has a time by which it should leave, and the earliest goes first. That time is sooner for a
//! slower link, and for a copy that no other relay sends. A new command takes the place of an unfinished one, and
//! whoever still waits keeps their time. So commands may come faster than they can be sent, and starve nobody.

mod audience;
mod queue;
mod thrift;
mod throttle;

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use nordlicht_core::Mono;
use nordlicht_core::message::control::{Listener, Purpose};
use nordlicht_core::message::member::Report;
use nordlicht_wire::{Command, CommandHead, FULL_ACTIVATION, FeederId, MAX_HOLD_MS, RegionId};

use self::audience::Audience;
pub use self::audience::List;
use self::queue::{Due, Group, Queue};
use self::thrift::Said;
pub use self::thrift::Thrift;
use self::throttle::{News, Throttle};
use crate::slowest::Slowest;

/// About 0.1 ms of sending: the longest that a changed order waits for a busy thread.
const BATCH: usize = 32;
/// Unfinished commands. Beyond it the oldest is dropped and counted.
const MAX_JOBS: usize = 256;
/// A relay that takes longer over a step's first copies could not stand in for a dead partner in time anyway. So its second
/// copies give way to the corrections that follow a step, which are due within the second time.
const SLOW_STEP: Duration = Duration::from_millis(36);
const GIVING_WAY: Duration = Duration::from_millis(62);
/// A change counts against later ones for so long, less and less.
const RECENT: Duration = Duration::from_millis(100);

/// When a group's copies of a command are due, by whether the other relay sends it to them first.
fn due(now: Mono, news: News, group: Group, is_second_copy: bool) -> Due {
    let [patience, spread] = match (news, is_second_copy) {
        // Regions prove a step a few milliseconds apart, and the last one's first copies must not wait for these.
        (News::Step, false) if group.may_have_had_it() => [4, 0],
        (News::Step, false) => [0, 0],
        // So a step is on time though the other relay has only just died.
        (News::Step, true) | (News::Correction, false) => [12, 0],
        (News::Renewal, false) => [100, 0],
        // These use the time that is left. A ramp has no renewals, so a trickle of them must go even if none is.
        (News::Correction | News::Renewal, true) => [500, 500],
    }
    .map(Duration::from_millis);
    Due { by: now + patience + group.slack(), spread, news, is_second_copy }
}

/// What a reception has learnt of its listeners.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Update {
    /// It is new, or is to be served otherwise.
    Listed(RegionId, Listener, Thrift),
    Gone(RegionId, FeederId, SocketAddr),
    /// It may lack a command, so it gets the next whatever its [`Thrift`].
    Greeted(RegionId, FeederId, SocketAddr),
    /// Whether devices miss this other relay's answers. No copy is saved on its account while they do.
    Doubted(u16, bool),
}

struct Job {
    head: CommandHead,
    signed: Bytes,
    arrived: Mono,
    /// On this relay's clock. From then on no device would accept it.
    expires: Mono,
    /// Each has somebody waiting.
    queues: Vec<Queue>,
    /// The copy that is due first, and the place of its queue.
    next: Option<(Due, usize)>,
}

impl Job {
    /// Call it after any change to the queues.
    fn tidy(&mut self) {
        self.queues.retain(|queue| queue.due().is_some());
        self.next = self.queues.iter().filter_map(Queue::due).zip(0..).min_by_key(|(due, _)| due.by);
    }

    fn succeed(&mut self, old: &Self) {
        for queue in &mut self.queues {
            old.queues.iter().find(|it| it.group == queue.group).inspect(|old| queue.succeed(old));
        }
    }
}

fn covers(head: &CommandHead, other: &CommandHead) -> bool {
    let CommandHead { region, first_feeder, last_feeder, .. } = *head;
    region == other.region && first_feeder <= other.first_feeder && other.last_feeder <= last_feeder
}

/// Some copies of one command.
pub struct Batch {
    pub signed: Bytes,
    deliveries: List,
    range: Range<usize>,
}

impl Batch {
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.deliveries[self.range.clone()].iter().map(|listener| listener.address)
    }
}

#[derive(Default)]
struct Region {
    audience: Audience,
    said: Said,
    last: CommandHead,
    news: News,
    /// When the last change came, and its size with what then counted of those before it.
    changes: (Mono, f32),
    /// As of the last command.
    first_copies: usize,
    absent: usize,
}

impl Region {
    /// A change is a step if it is over half of those just before it together. So is the first without some partner, whose
    /// listeners have missed the last few.
    fn weigh(&mut self, now: Mono, head: &CommandHead, purpose: Purpose, absent: usize) -> News {
        let (last, has_lost_partner) = (self.last, absent > std::mem::replace(&mut self.absent, absent));
        if purpose != Purpose::Change {
            return News::Renewal;
        }
        let is_switched = (head.classes, head.fence.epoch) != (last.classes, last.fence.epoch);
        let size = f32::from(if is_switched {
            FULL_ACTIVATION
        } else {
            (head.activation() - last.activation()).abs()
        });
        let recent =
            self.changes.1 * RECENT.saturating_sub(now.since(self.changes.0)).div_duration_f32(RECENT);
        self.changes = (now, recent + size);
        if 2.0 * size > recent || has_lost_partner { News::Step } else { News::Correction }
    }
}

/// Give it updates and commands as they come. Any number of threads may take batches, in turn.
#[derive(Default)]
pub struct Dispatch {
    boot: u64,
    regions: Vec<Region>,
    doubted: Vec<u16>,
    jobs: Vec<Job>,
    /// Those that ran out of time, until the next command takes over whoever they did not reach.
    expired: Vec<Job>,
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

    /// Takes what [`crate::Reception::updates`] gives. Commands under way keep to the lists with which they started.
    pub fn update(&mut self, updates: impl IntoIterator<Item = Update>) {
        for update in updates {
            match update {
                Update::Listed(region, listener, thrift) => self.audience(region).list(listener, thrift),
                Update::Gone(region, feeder, address) => self.audience(region).remove(feeder, address),
                Update::Greeted(region, feeder, address) => {
                    self.audience(region).on_greeting(feeder, address)
                }
                Update::Doubted(partner, true) => self.doubted.push(partner),
                Update::Doubted(partner, false) => self.doubted.retain(|it| *it != partner),
            }
        }
    }

    /// Everyone whom this relay serves, borrowed or not. A region may have many lists, each more urgent than the next.
    pub fn lists(&mut self, now: Mono) -> Vec<(RegionId, List)> {
        let regions = (0..=RegionId::MAX).zip(&mut self.regions);
        let lists = regions.map(|(id, region)| (id, region.audience.lists(now, 0..=FeederId::MAX)));
        lists.flat_map(|(id, lists)| lists.into_values().map(move |list| (id, list))).collect()
    }

    /// Serves these too, until they have had time to greet this relay.
    pub fn borrow(&mut self, now: Mono, region: RegionId, listeners: impl IntoIterator<Item = Listener>) {
        self.audience(region).borrow(now, listeners.into_iter());
    }

    /// Takes a controller's command, and its word on which relays are `absent`. It replaces older ones for the same
    /// feeders.
    pub fn push(&mut self, now: Mono, signed: Bytes, purpose: Purpose, absent: &[u16]) {
        let Some(mut job) = self.admit(now, signed) else {
            self.dropped += 1;
            return;
        };
        let head = job.head;
        self.expired.extract_if(.., |old| covers(&head, &old.head)).for_each(|old| job.succeed(&old));
        for old in self.jobs.extract_if(.., |old| covers(&head, &old.head)) {
            self.replaced += 1;
            self.slowest_fan_out.note(now, now.since(old.arrived));
            job.succeed(&old);
        }
        self.expired.retain(|old| now.since(old.arrived) < Duration::from_millis(MAX_HOLD_MS.into()));
        let region = &mut self.regions[usize::from(job.head.region)];
        // The parts of a split command come in the order of their feeders, and say the same.
        let last = &region.last;
        if head.first_feeder <= last.last_feeder || head.activation() != last.activation() {
            region.news = region.weigh(now, &job.head, purpose, absent.len());
            region.first_copies = 0;
        }
        region.last = job.head;
        let (news, worth) = (region.news, region.said.weigh(now, &job.signed, purpose, absent));
        let is_spared = |group: Group| {
            group.thrift.does_without(worth, group.is_second)
                && group.is_shared(absent)
                && group.is_shared(&self.doubted)
        };
        for queue in &mut job.queues {
            let is_second_copy = queue.group.is_second && queue.group.is_shared(absent);
            region.first_copies += if is_second_copy { 0 } else { queue.len() };
            if !is_spared(queue.group) {
                queue.owe_all(due(now, news, queue.group, is_second_copy));
            }
        }
        let greeted = region.audience.take_greeted(head.first_feeder..=head.last_feeder, is_spared);
        if !greeted.is_empty() {
            let mut queue = Queue::new(Group::GREETED, greeted.into());
            queue.owe_all(due(now, News::Renewal, queue.group, false));
            job.queues.push(queue);
        }
        self.throttle.first_copies = self.regions.iter().map(|region| region.first_copies).sum();
        job.tidy();
        self.jobs.extend((!job.queues.is_empty()).then_some(job));
        if self.jobs.len() > MAX_JOBS {
            self.jobs.remove(0);
            self.dropped += 1;
        }
    }

    /// `None` if nothing is left, or nothing may leave yet.
    pub fn next_batch(&mut self, now: Mono) -> Option<Batch> {
        for expired in self.jobs.extract_if(.., |job| now >= job.expires) {
            self.slowest_fan_out.note(now, now.since(expired.arrived));
            self.dropped += 1;
            self.expired.push(expired);
        }
        let (Due { news, by, is_second_copy, .. }, index, queue) = self.most_urgent()?;
        if news == News::Step
            && !is_second_copy
            && now + self.jobs[index].queues[queue].group.slack() > by + SLOW_STEP
        {
            for job in &mut self.jobs {
                job.queues.iter_mut().for_each(|queue| queue.put_off_second_copies(now + GIVING_WAY));
                job.tidy();
            }
        }
        if !self.throttle.wait(now, news, BATCH).is_zero() {
            return None;
        }
        let job = &mut self.jobs[index];
        let (deliveries, range) = job.queues[queue].take(BATCH);
        let batch = Batch { signed: job.signed.clone(), deliveries, range };
        self.throttle.on_sent(now, news, batch.range.len());
        job.tidy();
        if job.queues.is_empty() {
            self.slowest_fan_out.note(now, now.since(self.jobs.remove(index).arrived));
            self.finished += 1;
        }
        Some(batch)
    }

    /// The time until so many copies may leave. `None` if there is nothing to send.
    pub fn wait(&self, now: Mono, copies: usize) -> Option<Duration> {
        Some(self.throttle.wait(now, self.most_urgent()?.0.news, copies))
    }

    /// Whether another thread should join so many. Ask it just after taking a batch.
    pub fn needs_more_than(&self, now: Mono, senders: usize) -> bool {
        self.most_urgent().is_some_and(|(due, ..)| self.throttle.needs_more_than(now, due.news, senders))
    }

    /// Copies still to be sent.
    pub fn backlog(&self) -> usize {
        self.jobs.iter().flat_map(|job| &job.queues).map(Queue::backlog).sum()
    }

    pub fn add_counters(&self, now: Mono, report: &mut Report) {
        let hops =
            [("loop_command_seconds", self.slowest_arrival), ("loop_fan_out_seconds", self.slowest_fan_out)];
        report.gauges.extend(hops.into_iter().filter_map(|(name, it)| Some((name.into(), it.seconds(now)?))));
        let listeners: usize = self.regions.iter().map(|region| region.audience.own).sum();
        report.gauges.insert("relay_listeners".into(), listeners as f64);
        report.counters.extend([
            ("relay_commands_sent".into(), self.finished),
            ("relay_commands_replaced".into(), self.replaced),
            ("relay_commands_dropped".into(), self.dropped),
        ]);
    }

    fn audience(&mut self, region: RegionId) -> &mut Audience {
        if self.regions.len() <= usize::from(region) {
            self.regions.resize_with(usize::from(region) + 1, Region::default);
        }
        &mut self.regions[usize::from(region)].audience
    }

    /// The copy that is due first, across all regions, with the places of its job and queue.
    fn most_urgent(&self) -> Option<(Due, usize, usize)> {
        let all = self.jobs.iter().zip(0..).filter_map(|(job, index)| job.next.map(|it| (it.0, index, it.1)));
        all.min_by_key(|(due, ..)| due.by)
    }

    /// `None` for a command that is malformed, stale or for nobody. Devices check the signature.
    fn admit(&mut self, now: Mono, signed: Bytes) -> Option<Job> {
        let command = Command::parse(&signed).ok()?;
        let head = command.head;
        let issued = command.anchor_of(self.boot).map_or(now, |anchor| anchor.issued);
        let expires = issued + Duration::from_micros(head.accept_us.into());
        self.slowest_arrival.note(now, now.since(issued));
        let region = self.regions.get_mut(usize::from(head.region))?;
        let superseded = self.jobs.iter().any(|job| covers(&job.head, &head) && job.head.fence >= head.fence);
        let lists = region.audience.lists(now, head.first_feeder..=head.last_feeder);
        let queues = Vec::from_iter(lists.into_iter().map(|(group, list)| Queue::new(group, list)));
        let is_live = head.fence.epoch >= region.last.fence.epoch && !superseded && now < expires;
        (is_live && !region.audience.is_empty()).then_some(Job {
            head,
            signed,
            arrived: now,
            expires,
            queues,
            next: None,
        })
    }
}
