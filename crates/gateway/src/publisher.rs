//! Sends every aggregator the totals of readings that are on two disks.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::message::windows::{FeederWindow, Standing, WindowsMessage};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, Outbox, Role};
use nordlicht_wire::{FeederId, Window};

use crate::ledger::Ledgers;

const EVERY: Duration = Duration::from_millis(100);
/// About as many windows of a refill as go out with one message.
const REFILL_STEP: usize = 20_000;
const UNREACHABLE_AFTER: Duration = Duration::from_millis(1500);

#[derive(Default)]
struct Subscriber {
    seq: u64,
    /// The newest message that it has confirmed, and when.
    seen: (u64, Mono),
    /// The id and first window of a refill, and the next feeder.
    refill: Option<(u64, Window, usize)>,
    refilled: u64,
}

pub struct Publisher {
    boot: u64,
    due: Mono,
    fresh: Vec<FeederWindow>,
    subscribers: BTreeMap<NodeId, Subscriber>,
}

impl Publisher {
    pub fn new(boot: u64) -> Self {
        Self { boot, due: Mono(0), fresh: Vec::new(), subscribers: BTreeMap::new() }
    }

    pub fn publish(&mut self, window: FeederWindow) {
        self.fresh.push(window);
    }

    pub fn configure(&mut self, now: Mono, map: &ClusterMap) {
        self.subscribers.retain(|id, _| map.nodes.contains_key(id));
        for (id, _) in map.with_role(Role::Aggregator) {
            self.subscribers
                .entry(id)
                .or_insert_with(|| Subscriber { seen: (0, now), ..Subscriber::default() });
        }
    }

    pub fn on_message(&mut self, now: Mono, from: NodeId, message: &WindowsMessage) {
        let Some(subscriber) = self.subscribers.get_mut(&from) else { return };
        match *message {
            WindowsMessage::Seen { boot, seq } if boot == self.boot && seq > subscriber.seen.0 => {
                subscriber.seen = (seq, now);
            }
            WindowsMessage::Refill { id, from }
                if id != subscriber.refilled
                    && subscriber.refill.is_none_or(|(running, ..)| running != id) =>
            {
                subscriber.refill = Some((id, from, 0));
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, now: Mono, ledgers: &Ledgers, standing: &Standing, out: &mut Outbox) {
        if now < self.due {
            return;
        }
        // A little early, so that it falls on every second tick of the gateway.
        self.due = now + (EVERY - EVERY / 10);
        for (id, subscriber) in &mut self.subscribers {
            let mut windows = self.fresh.clone();
            subscriber.continue_refill(ledgers, &mut windows);
            subscriber.seq += 1;
            let (boot, seq, refilled) = (self.boot, subscriber.seq, subscriber.refilled);
            let standing = standing.clone();
            out.send(
                *id,
                Message::Windows(WindowsMessage::Publish { boot, seq, refilled, windows, standing }),
            );
        }
        self.fresh.clear();
    }

    pub fn unreachable(&self, now: Mono) -> impl Iterator<Item = NodeId> {
        self.subscribers
            .iter()
            .filter(move |(_, it)| now.since(it.seen.1) > UNREACHABLE_AFTER)
            .map(|(id, _)| *id)
    }
}

impl Subscriber {
    fn continue_refill(&mut self, ledgers: &Ledgers, windows: &mut Vec<FeederWindow>) {
        let Some((id, from, next)) = &mut self.refill else { return };
        let enough = windows.len() + REFILL_STEP;
        while windows.len() < enough {
            let Some(ledger) = ledgers.all().get(*next) else {
                (self.refilled, self.refill) = (*id, None);
                return;
            };
            let published = ledger.since(*from).filter(|(_, entry)| entry.published.readings > 0);
            let feeder = *next as FeederId;
            windows.extend(published.map(|(window, entry)| FeederWindow {
                feeder,
                window,
                totals: entry.published,
            }));
            *next += 1;
        }
    }
}
