//! Which regions a controller should hold: those that it sees and reaches, unless a rival would serve more
//! of the region on time.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::{Message, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_lease::{Contact, Holder};
use nordlicht_wire::{FeederId, RegionId};

use super::region::{Context, Region};

const GOSSIP: Duration = Duration::from_millis(50);
/// News of a rival outlasts the silence with which a delay begins, unless that delay rules out control anyway.
/// That of a dead holder is forgotten before its lease ends.
const NEWS_LIFE: Duration = Duration::from_millis(310);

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

#[derive(Default)]
pub struct Fitness {
    /// For each region: whether this controller should hold it.
    able: Vec<bool>,
    /// The contact with the coordinators at the last survey.
    pub coordinators: Contact,
    /// Each rival's reach: the [`points`] of all devices of each region.
    rivals: BTreeMap<NodeId, (Mono, Vec<u32>)>,
    told: (Mono, Vec<u32>),
}

impl Fitness {
    pub fn is_able(&self, region: RegionId) -> bool {
        self.able.get(usize::from(region)) == Some(&true)
    }

    pub fn regions_unable(&self) -> usize {
        self.able.iter().filter(|able| !**able).count()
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
            let points = region.limiter.feeders().map(worth).fold(0, u32::saturating_add);
            let reached = points > 0;
            let sighted = region.is_mine && region.estimator.is_sighted(time);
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
            reaches.push(reach);
        }
        self.gossip(me, context, reaches, out);
    }

    /// A change goes at once: if the fault is common to all, the holder must not wait to hear so.
    fn gossip(&mut self, me: NodeId, context: &Context<'_>, mut reaches: Vec<u32>, out: &mut Outbox) {
        let Context { now, map, .. } = *context;
        // A controller that would not take a lease must not make another give it up.
        if map.nodes.get(&me).is_none_or(|info| info.state != NodeState::Up) {
            reaches.fill(0);
        }
        if now.since(self.told.0) >= GOSSIP || reaches != self.told.1 {
            for (rival, _) in map.with_role(Role::Controller).filter(|(node, _)| *node != me) {
                out.send(rival, Message::Control(ControlMessage::Reach(reaches.clone())));
            }
            self.told = (now, reaches);
        }
    }
}
