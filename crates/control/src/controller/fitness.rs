//! Which regions a controller should hold: those that it sees and reaches, unless a rival would serve more
//! of the region on time, or as much from nearer its home.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::{ClusterMap, Homes, Message, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_lease::{Contact, Holder};
use nordlicht_wire::{FeederId, RegionId};

use super::region::{Context, Region};

const GOSSIP: Duration = Duration::from_millis(25);
/// Hardly longer than it takes to notice that a relay has gone. A rival that died with that relay must not seem to
/// reach more than the survivors do.
const NEWS_LIFE: Duration = Duration::from_millis(70);
/// A region returns to a better site once a controller there has been as fit for this long.
const HOMECOMING: Duration = Duration::from_secs(3);

/// How well a device would be served through its two relays. The second counts too, since a controller can't
/// tell whether the first still reaches the devices.
fn points([one, other]: [Contact; 2]) -> u32 {
    let spare = u32::from(one.min(other) > Contact::None);
    match one.max(other) {
        Contact::None => 0,
        Contact::Slow => 2 + spare,
        Contact::Prompt => 8 + spare,
    }
}

/// A controller's place among those of one region.
#[derive(Default)]
pub struct Line {
    pub is_member: bool,
    rivals: Vec<NodeId>,
    /// The rivals in sites that the region prefers.
    nearer_home: Vec<NodeId>,
}

impl Line {
    pub fn of(me: NodeId, region: RegionId, map: &ClusterMap, homes: &Homes<'_>) -> Self {
        let mut rivals = homes.controllers(region);
        if !rivals.contains(&me) {
            return Self::default();
        }
        rivals.retain(|node| *node != me);
        let rank = |node: &NodeId| homes.site_rank(region, &map.nodes[node].site);
        let nearer_home = rivals.iter().copied().filter(|rival| rank(rival) < rank(&me)).collect();
        Self { is_member: true, rivals, nearer_home }
    }
}

#[derive(Default)]
pub struct Fitness {
    /// For each region: whether this controller should hold it.
    able: Vec<bool>,
    /// The contact with the coordinators at the last survey.
    pub coordinators: Contact,
    /// Each rival's reach: the [`points`] of all devices of each region.
    rivals: BTreeMap<NodeId, (Mono, Vec<u32>)>,
    told: (Mono, Vec<u32>),
    /// Since when a rival in a better site has been as fit for each region that this controller holds.
    homesick: BTreeMap<RegionId, Mono>,
}

impl Fitness {
    pub fn is_able(&self, region: RegionId) -> bool {
        self.able.get(usize::from(region)) == Some(&true)
    }

    pub fn regions_unable(&self) -> usize {
        self.able.iter().filter(|able| !**able).count()
    }

    /// The regions that it should hand over when that costs no command.
    pub fn yields(&self, now: Mono) -> BTreeSet<RegionId> {
        self.homesick
            .iter()
            .filter(|(_, since)| now.since(**since) >= HOMECOMING)
            .map(|(region, _)| *region)
            .collect()
    }

    pub fn on_reach(&mut self, now: Mono, rival: NodeId, reach: Vec<u32>) {
        self.rivals.insert(rival, (now, reach));
    }

    pub fn survey(
        &mut self,
        me: NodeId,
        context: &Context<'_>,
        regions: &[Region],
        holder: &Holder,
        out: &mut Outbox,
    ) {
        let Context { now, time, map, relays, .. } = *context;
        let last_relay = map.with_role(Role::Relay).last().map_or(0, |(relay, _)| relay.index);
        let contacts: Vec<Contact> = (0..=last_relay).map(|relay| relays.contact(now, relay)).collect();
        let contact = |relay: u16| contacts.get(usize::from(relay)).copied().unwrap_or(Contact::None);
        self.rivals.retain(|_, (heard, _)| now.since(*heard) < NEWS_LIFE);
        self.coordinators = holder.contact(now);
        self.able.resize(regions.len(), false);
        let mut reaches = Vec::new();
        for (index, region) in regions.iter().enumerate() {
            let worth = |(feeder, enrolled): (FeederId, u32)| {
                map.placement(feeder)
                    .map_or(0, |placed| enrolled.saturating_mul(points(placed.relays.map(contact))))
            };
            let points = region
                .limiter
                .feeders()
                .filter(|_| region.line.is_member)
                .map(worth)
                .fold(0, u32::saturating_add);
            let reached = points > 0;
            let sighted = region.line.is_member && region.estimator.is_sighted(time);
            let reach = match self.coordinators {
                Contact::Prompt if sighted => points,
                // Slow renewals shorten a command's life, but don't delay it. So they only break a tie.
                Contact::Slow if sighted => points.saturating_sub(1),
                _ => 0,
            };
            let outdone = self.rivals.values().any(|(_, reaches)| reaches.get(index) > Some(&reach));
            let able = sighted && reached && !outdone;
            if std::mem::replace(&mut self.able[index], able) != able
                && holder.held(index as RegionId, now).is_some()
            {
                let change = if able { "renewing its lease" } else { "letting its lease run out" };
                let coordinators = self.coordinators;
                tracing::info!(region = index, sighted, reached, outdone, ?coordinators, "{change}");
            }
            let is_as_fit =
                |rival| self.rivals.get(rival).is_some_and(|(_, theirs)| theirs.get(index) >= Some(&reach));
            if holder.held(index as RegionId, now).is_some()
                && reach > 0
                && region.line.nearer_home.iter().any(is_as_fit)
            {
                self.homesick.entry(index as RegionId).or_insert(now);
            } else {
                self.homesick.remove(&(index as RegionId));
            }
            reaches.push(reach);
        }
        self.gossip(me, context, regions, reaches, out);
    }

    /// A change goes at once: if the fault is common to all, the holder must not wait to hear so.
    fn gossip(
        &mut self,
        me: NodeId,
        context: &Context<'_>,
        regions: &[Region],
        mut reaches: Vec<u32>,
        out: &mut Outbox,
    ) {
        let Context { now, map, .. } = *context;
        // A controller that would not take a lease must not make another give it up.
        if map.nodes.get(&me).is_none_or(|info| info.state != NodeState::Up) {
            reaches.fill(0);
        }
        if now.since(self.told.0) >= GOSSIP || reaches != self.told.1 {
            for &rival in regions.iter().flat_map(|region| &region.line.rivals).collect::<BTreeSet<_>>() {
                out.send(rival, Message::Control(ControlMessage::Reach(reaches.clone())));
            }
            self.told = (now, reaches);
        }
    }
}
