//! Sends each region's aggregators the totals of readings that are on two disks.
//!
//! There is a stream for each region and aggregator. It costs nothing while the gateway has no part in the region.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::member::Made;
use nordlicht_core::message::packed::Trailer;
use nordlicht_core::message::windows::{FeederWindow, Publish, RegionWindows, Watermark, WindowsMessage};
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, NodeId, Outbox, Role, Roster};
use nordlicht_wire::{FeederId, RegionId, Window};

use crate::feeder::Feeders;

/// About as many windows of a refill as go out with one message.
const REFILL_STEP: usize = 20_000;
const UNREACHABLE_AFTER: Duration = Duration::from_millis(1500);

/// A region by the map, and what its next piece will say.
#[derive(Default)]
struct Region {
    feeders: Vec<FeederId>,
    /// This gateway is the owner or copy of one of them.
    is_held: bool,
    fresh: Vec<FeederWindow>,
    watermark: Watermark,
}

#[derive(Default)]
struct Subscriber {
    /// By the map.
    regions: Vec<RegionId>,
    /// By its own word.
    followed: Vec<RegionId>,
    /// Whether any of its `regions` is held here.
    is_served: bool,
    /// The newest message that it has confirmed, and when.
    seen: (ClusterTime, Mono),
    streams: BTreeMap<RegionId, Stream>,
}

#[derive(Default)]
struct Stream {
    seq: u64,
    /// The id and first window of the refill under way, and the place of the next feeder.
    refilling: Option<(u64, Window, usize)>,
    refilled: u64,
}

pub struct Publisher {
    me: u16,
    boot: u64,
    /// Indexed by feeder.
    region_of: Vec<RegionId>,
    regions: Vec<Region>,
    subscribers: BTreeMap<NodeId, Subscriber>,
}

impl Publisher {
    pub fn new(me: NodeId, boot: u64) -> Self {
        let (region_of, regions, subscribers) = Default::default();
        Self { me: me.index, boot, region_of, regions, subscribers }
    }

    pub fn publish(&mut self, window: FeederWindow) {
        self.add(window.feeder, |region| region.fresh.push(window));
    }

    fn add(&mut self, feeder: FeederId, to: impl FnOnce(&mut Region)) {
        if let Some(&region) = self.region_of.get(usize::from(feeder)) {
            to(&mut self.regions[usize::from(region)]);
        }
    }

    pub fn configure(&mut self, now: Mono, map: &ClusterMap, roster: &Roster) {
        self.regions.resize_with(self.regions.len().max(map.owners.len()), Region::default);
        for (feeder, roll) in (0..=FeederId::MAX).zip(roster.feeders()).skip(self.region_of.len()) {
            let region = usize::from(roll.region);
            self.regions.resize_with(self.regions.len().max(region + 1), Region::default);
            self.regions[region].feeders.push(feeder);
            self.region_of.push(roll.region);
        }
        for region in &mut self.regions {
            let placements = || region.feeders.iter().filter_map(|feeder| map.placement(*feeder));
            region.is_held = placements().any(|it| [it.owner, it.copy].contains(&self.me));
            region.watermark.epoch = map.epoch_of(&region.feeders);
        }
        self.subscribers.retain(|id, _| map.nodes.contains_key(id));
        for (id, _) in map.with_role(Role::Aggregator) {
            let subscriber = self.subscribers.entry(id).or_default();
            subscriber.regions = map.regions_of(id.index).collect();
            let is_served = subscriber.regions.iter().any(|it| self.regions[usize::from(*it)].is_held);
            if !std::mem::replace(&mut subscriber.is_served, is_served) {
                subscriber.seen.1 = now;
            }
            // If it is given a region back, what it has missed must show as a gap.
            for (_, stream) in subscriber.streams.iter_mut().filter(|it| !subscriber.regions.contains(it.0)) {
                *stream = Stream { seq: stream.seq + 1, ..Stream::default() };
            }
        }
    }

    pub fn on_message(&mut self, now: Mono, from: NodeId, message: &WindowsMessage) {
        let subscriber = self.subscribers.entry(from).or_default();
        match *message {
            WindowsMessage::Follow { ref regions, seen } => {
                subscriber.followed.clone_from(regions);
                if let Some(seen) = seen.filter(|it| *it != subscriber.seen.0) {
                    subscriber.seen = (seen, now);
                }
            }
            WindowsMessage::Refill { region, id, from } => {
                let is_new = |it: &&mut Stream| id != it.refilled && it.refilling.is_none_or(|it| it.0 != id);
                if let Some(stream) = subscriber.streams.get_mut(&region).filter(is_new) {
                    stream.refilling = Some((id, from, 0));
                }
            }
            WindowsMessage::Publish(_) => {}
        }
    }

    /// The `watermark` is of all regions together.
    /// Call it ten times a second.
    pub fn tick(
        &mut self,
        feeders: &Feeders,
        watermark: &Watermark,
        made: impl Fn(NodeId) -> Made,
        out: &mut Outbox,
    ) {
        self.share_out(watermark);
        for (id, subscriber) in &mut self.subscribers {
            let (mut regions, mut room) = (Vec::new(), REFILL_STEP);
            for &id in &subscriber.regions {
                let (region, stream) =
                    (&self.regions[usize::from(id)], subscriber.streams.entry(id).or_default());
                let has_news = !region.fresh.is_empty() || region.watermark.names_a_feeder();
                let is_asked = stream.refilling.is_some() || subscriber.followed.contains(&id);
                if region.is_held || has_news || is_asked {
                    let (mut windows, watermark) = (region.fresh.clone(), region.watermark.clone());
                    stream.refill(&region.feeders, feeders, &mut room, &mut windows);
                    stream.seq += 1;
                    let Stream { seq, refilled, .. } = *stream;
                    regions.push(RegionWindows { region: id, seq, refilled, windows, watermark });
                }
            }
            if !regions.is_empty() {
                let compared_from =
                    regions.iter_mut().map(|it| std::mem::take(&mut it.watermark.compared_from));
                let compared_from = Trailer(compared_from.collect());
                let publish =
                    Publish { boot: self.boot, regions, made: Trailer(Some(made(*id))), compared_from };
                out.send(*id, Message::Windows(WindowsMessage::Publish(publish)));
            }
        }
        self.regions.iter_mut().for_each(|region| region.fresh.clear());
    }

    fn share_out(&mut self, all: &Watermark) {
        for Region { watermark, .. } in &mut self.regions {
            *watermark = Watermark { time: all.time, epoch: watermark.epoch, ..Watermark::default() };
        }
        all.uncompared.iter().for_each(|&it| self.add(it, |to| to.watermark.uncompared.push(it)));
        all.compared_from.iter().for_each(|&it| self.add(it.0, |to| to.watermark.compared_from.push(it)));
        all.parting.iter().for_each(|&it| self.add(it, |to| to.watermark.parting.push(it)));
        all.copied.iter().for_each(|&it| self.add(it.feeder, |to| to.watermark.copied.push(it)));
        all.withheld.iter().for_each(|it| self.add(it.0, |to| to.watermark.withheld.push(it.clone())));
    }

    /// The aggregators of its feeders' regions that confirm nothing.
    pub fn unreachable(&self, now: Mono) -> impl Iterator<Item = NodeId> {
        let served = self.subscribers.iter().filter(|(_, it)| it.is_served);
        served.filter(move |(_, it)| now.since(it.seen.1) > UNREACHABLE_AFTER).map(|(id, _)| *id)
    }

    /// The aggregators that have none of its feeders' regions.
    pub fn unserved(&self) -> Vec<u16> {
        self.subscribers.iter().filter(|(_, it)| !it.is_served).map(|(id, _)| id.index).collect()
    }
}

impl Stream {
    /// Goes on with the refill under way, if any. `ids` are the region's feeders.
    fn refill(
        &mut self,
        ids: &[FeederId],
        feeders: &Feeders,
        room: &mut usize,
        windows: &mut Vec<FeederWindow>,
    ) {
        let Some((id, from, next)) = &mut self.refilling else { return };
        while *room > 0 {
            let Some(&feeder) = ids.get(*next) else {
                (self.refilled, self.refilling) = (*id, None);
                return;
            };
            let (before, entries) = (windows.len(), feeders.get(feeder).map(|it| it.ledger.since(*from)));
            let published = entries.into_iter().flatten().filter(|(_, entry)| entry.published_readings() > 0);
            windows.extend(published.map(|(window, entry)| FeederWindow {
                feeder,
                window,
                totals: entry.published(),
            }));
            *room = room.saturating_sub(windows.len() - before);
            *next += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::{NodeInfo, NodeState, Owners, Placement, Settings};

    use super::*;

    #[test]
    fn a_stream_rests_unless_its_region_is_held_named_or_followed_and_goes_on_without_a_gap() {
        let (aggregator, peer) = (Role::Aggregator.node(0), ([127, 0, 0, 1], 1).into());
        let map = ClusterMap {
            version: 9,
            nodes: [(aggregator, NodeInfo { peer, public: None, site: String::new(), state: NodeState::Up })]
                .into(),
            placements: [(3, 0), (5, 1)]
                .map(|(epoch, owner)| Placement { epoch, owner, copy: 2, relays: [0; 2] })
                .into(),
            owners: vec![Owners { serving: vec![0], ..Owners::default() }; 2],
            roster_version: 1,
            settings: Settings::new(2, Default::default()),
        };
        let mut publisher = Publisher::new(Role::Gateway.node(0), 1);
        publisher.configure(Mono(0), &map, &Roster::numbered(&[1, 1], 2));
        let mut tick = |regions, parting| {
            let (now, mut out) = (Mono(0), Outbox::default());
            publisher.on_message(now, aggregator, &WindowsMessage::Follow { regions, seen: None });
            publisher.tick(
                &Feeders::default(),
                &Watermark { parting, ..Watermark::default() },
                |_| Made::default(),
                &mut out,
            );
            let [(_, Message::Windows(WindowsMessage::Publish(sent)))] = &out.0[..] else {
                panic!("{out:?}")
            };
            Vec::from_iter(sent.regions.iter().map(|it| (it.watermark.epoch, it.seq)))
        };
        assert_eq!(tick(vec![], vec![]), [(3, 1)]);
        assert_eq!(tick(vec![1], vec![]), [(3, 2), (5, 1)]);
        assert_eq!(tick(vec![], vec![]), [(3, 3)]);
        assert_eq!(tick(vec![], vec![1]), [(3, 4), (5, 2)]);
    }
}
