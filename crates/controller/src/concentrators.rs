//! Where concentrators listen. Relays deposit that here, and borrow it back, so that it outlives a restart of both.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_core::message::control::{ControlMessage, Listener};
use nordlicht_core::{Message, Mono, NodeId, Outbox};
use nordlicht_wire::{FeederId, RegionId};

/// By then every device has greeted in vain, and keeps trying.
const KEPT: Duration = Duration::from_secs(60);
/// For one feeder. Any device can pass for a concentrator.
const MOST: usize = 32;

#[derive(Default)]
pub struct Concentrators(BTreeMap<FeederId, BTreeMap<SocketAddr, Deposit>>);

struct Deposit {
    region: RegionId,
    listener: Listener,
    until: Mono,
}

impl Concentrators {
    pub fn deposit(&mut self, now: Mono, region: RegionId, listeners: Vec<Listener>) {
        for listener in listeners {
            let known = self.0.entry(listener.feeder).or_default();
            known.retain(|address, it| now < it.until && *address != listener.address);
            if known.len() < MOST {
                known.insert(listener.address, Deposit { region, listener, until: now + KEPT });
            }
        }
    }

    pub fn lend(&self, now: Mono, asker: NodeId, feeders: &[FeederId], out: &mut Outbox) {
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        let known = feeders.iter().filter_map(|it| self.0.get(it)).flat_map(BTreeMap::values);
        known
            .filter(|it| now < it.until)
            .for_each(|it| regions.entry(it.region).or_default().push(it.listener));
        let parts = regions.iter().flat_map(|(region, all)| ControlMessage::listeners(*region, all));
        parts.chain([ControlMessage::NO_LISTENERS]).for_each(|part| out.send(asker, Message::Control(part)));
    }
}
