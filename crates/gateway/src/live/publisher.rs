//! Sends each region's aggregators the totals of readings that are on two disks.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::message::windows::{FeederWindow, Publish, RegionWindows, Watermark, WindowsMessage};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, Outbox, Role, Roster};
use nordlicht_wire::{FeederId, RegionId, Window};

use crate::feeder::{Feeder, Feeders};

const EVERY: Duration = Duration::from_millis(100);
/// About as many windows of a refill as go out with one message.
const REFILL_STEP: usize = 20_000;
const UNREACHABLE_AFTER: Duration = Duration::from_millis(1500);

#[derive(Default)]
struct Subscriber {
    seq: u64,
    /// The newest message that it has confirmed, and when.
    seen: (u64, Mono),
    regions: BTreeMap<RegionId, Refills>,
}

#[derive(Default)]
struct Refills {
    /// The id and first window of the one under way, and the next feeder.
    running: Option<(u64, Window, usize)>,
    done: u64,
}

pub struct Publisher {
    boot: u64,
    due: Mono,
    /// Indexed by feeder.
    regions: Vec<RegionId>,
    fresh: BTreeMap<RegionId, Vec<FeederWindow>>,
    subscribers: BTreeMap<NodeId, Subscriber>,
}

impl Publisher {
    pub fn new(boot: u64) -> Self {
        Self { boot, due: Mono(0), regions: Vec::new(), fresh: BTreeMap::new(), subscribers: BTreeMap::new() }
    }

    pub fn publish(&mut self, window: FeederWindow) {
        if let Some(&region) = self.regions.get(usize::from(window.feeder)) {
            self.fresh.entry(region).or_default().push(window);
        }
    }

    pub fn configure(&mut self, now: Mono, map: &ClusterMap, roster: &Roster) {
        self.regions.extend(roster.feeders().iter().skip(self.regions.len()).map(|roll| roll.region));
        self.subscribers.retain(|id, _| map.nodes.contains_key(id));
        for (id, _) in map.with_role(Role::Aggregator) {
            let subscriber = self.subscribers.entry(id).or_default();
            let mut old = std::mem::take(&mut subscriber.regions);
            if old.is_empty() {
                subscriber.seen.1 = now;
            }
            let regions =
                map.regions_of(id.index).map(|region| (region, old.remove(&region).unwrap_or_default()));
            subscriber.regions = regions.collect();
            // If it is given a region back, what it has missed must show as a gap.
            subscriber.seq += u64::from(subscriber.regions.is_empty());
        }
    }

    pub fn on_message(&mut self, now: Mono, from: NodeId, message: &WindowsMessage) {
        let Some(subscriber) = self.subscribers.get_mut(&from) else { return };
        match *message {
            WindowsMessage::Seen { boot, seq } if boot == self.boot && seq > subscriber.seen.0 => {
                subscriber.seen = (seq, now);
            }
            WindowsMessage::Refill { region, id, from } => {
                let is_new =
                    |it: &&mut Refills| id != it.done && it.running.is_none_or(|(running, ..)| running != id);
                if let Some(refills) = subscriber.regions.get_mut(&region).filter(is_new) {
                    refills.running = Some((id, from, 0));
                }
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, now: Mono, feeders: &Feeders, watermark: &Watermark, out: &mut Outbox) {
        if now < self.due {
            return;
        }
        // A little early, so that it falls on every second tick of the gateway.
        self.due = now + (EVERY - EVERY / 10);
        for (id, subscriber) in self.subscribers.iter_mut().filter(|(_, it)| !it.regions.is_empty()) {
            let (mut regions, mut room) = (Vec::new(), REFILL_STEP);
            for (&region, refills) in &mut subscriber.regions {
                let mut windows = self.fresh.get(&region).cloned().unwrap_or_default();
                let is_its = |feeder: usize| self.regions.get(feeder) == Some(&region);
                refills.go_on(feeders, is_its, &mut room, &mut windows);
                regions.push(RegionWindows { region, refilled: refills.done, windows });
            }
            let is_its = |feeder: &FeederId| {
                self.regions
                    .get(usize::from(*feeder))
                    .is_some_and(|region| subscriber.regions.contains_key(region))
            };
            let watermark = Watermark {
                uncompared: watermark.uncompared.iter().copied().filter(is_its).collect(),
                parting: watermark.parting.iter().copied().filter(is_its).collect(),
                copied: watermark.copied.iter().copied().filter(|it| is_its(&it.feeder)).collect(),
                withheld: watermark.withheld.iter().filter(|(it, _)| is_its(it)).cloned().collect(),
                ..*watermark
            };
            subscriber.seq += 1;
            let publish = Publish { boot: self.boot, seq: subscriber.seq, regions, watermark };
            out.send(*id, Message::Windows(WindowsMessage::Publish(publish)));
        }
        self.fresh.values_mut().for_each(Vec::clear);
    }

    pub fn unreachable(&self, now: Mono) -> impl Iterator<Item = NodeId> {
        self.subscribers
            .iter()
            .filter(move |(_, it)| !it.regions.is_empty() && now.since(it.seen.1) > UNREACHABLE_AFTER)
            .map(|(id, _)| *id)
    }
}

impl Refills {
    fn go_on(
        &mut self,
        feeders: &Feeders,
        is_its: impl Fn(usize) -> bool,
        room: &mut usize,
        windows: &mut Vec<FeederWindow>,
    ) {
        let Some((id, from, next)) = &mut self.running else { return };
        while *room > 0 {
            let Some(Feeder { ledger, .. }) = FeederId::try_from(*next).ok().and_then(|it| feeders.get(it))
            else {
                (self.done, self.running) = (*id, None);
                return;
            };
            if is_its(*next) {
                let (feeder, before) = (*next as FeederId, windows.len());
                let published = ledger.since(*from).filter(|(_, entry)| entry.published.readings > 0);
                windows.extend(published.map(|(window, entry)| FeederWindow {
                    feeder,
                    window,
                    totals: entry.published,
                }));
                *room = room.saturating_sub(windows.len() - before);
            }
            *next += 1;
        }
    }
}
