//! The controller's side of a lease.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::message::lease::{LeaseMessage, Request, Stamp, Voters};
use nordlicht_core::{ClusterMap, Homes, Message, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_wire::RegionId;

use crate::candidacy::{Candidacy, Lease};
use crate::{Contact, RENEW, RoundTrips, TERM};

/// With a longer one, commands begin to lack the time to reach slow devices.
const PROMPT_ROUND_TRIP: Duration = Duration::from_millis(32);
/// If the newest answered request is older, commands get too little of the lease to reach slow devices.
const USABLE_AGE: Duration = Duration::from_millis(100);
/// How long each standby gives the one before it in line, which may learn a turn later that the region is free.
const STAGGER: Duration = RENEW.saturating_mul(2);
/// The same where no coordinator remembers a holder: controllers that start together become able a little apart.
const FIRST_STAGGER: Duration = Duration::from_millis(200);
/// How long a controller waits after it has had to take its leases back, and for how long a draining one keeps doing so.
const CALM: Duration = Duration::from_millis(50);
const MOST_POSTPONED: Duration = Duration::from_secs(4);
/// A controller gets back a region that it has handed over only if nobody else can take it. It tries again after this.
const HAND_OVER_AGAIN: Duration = Duration::from_secs(5);

/// An attempt to let leases run out while no command needs them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Handover {
    began: Mono,
    /// From then on they are not renewed.
    from: Mono,
    is_drain: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Holder {
    me: NodeId,
    boot: u64,
    /// The newest that any coordinator has named.
    voters: Voters,
    /// Each coordinator's stamp, and when the request that it answered was sent.
    stamps: BTreeMap<u16, (Mono, Stamp)>,
    /// Those of a majority.
    round_trips: RoundTrips,
    /// Indexed by region.
    candidacies: Vec<Candidacy>,
    last_sent: Option<Mono>,
    /// The version that it has shown the coordinators.
    settings: u64,
    /// The regions that it should hand over, though it is not draining.
    pub yields: BTreeSet<RegionId>,
    /// The other controllers that it hears. One that is dead may still be up in the map.
    pub heard: Option<BTreeSet<NodeId>>,
    handover: Option<Handover>,
    /// A lease that it was letting run out can't wait for the next turn.
    pub renews_at_once: bool,
}

impl Holder {
    pub fn new(me: NodeId, boot: u64) -> Self {
        Self {
            me,
            boot,
            voters: Voters::default(),
            stamps: BTreeMap::new(),
            round_trips: RoundTrips::new(RENEW, PROMPT_ROUND_TRIP),
            candidacies: Vec::new(),
            last_sent: None,
            settings: 0,
            yields: BTreeSet::new(),
            heard: None,
            handover: None,
            renews_at_once: false,
        }
    }

    pub fn held(&self, region: RegionId, now: Mono) -> Option<Lease> {
        self.candidacies.get(usize::from(region))?.held(now)
    }

    /// How well a majority of coordinators answers.
    pub fn contact(&self, now: Mono) -> Contact {
        if self.round_trips.is_prompt(now) {
            Contact::Prompt
        } else if self.round_trips.is_answered_within(now, USABLE_AGE) {
            Contact::Slow
        } else {
            Contact::None
        }
    }

    /// Whether a coordinator has answered a request that was sent within this time.
    pub fn has_heard(&self, now: Mono, coordinator: u16, within: Duration) -> bool {
        self.stamps.get(&coordinator).is_some_and(|(sent, _)| now.since(*sent) < within)
    }

    pub fn renews_in(&self, now: Mono) -> Duration {
        self.last_sent.map_or(Duration::ZERO, |sent| (sent + RENEW).since(now))
    }

    /// The usual one to a majority of coordinators.
    pub fn round_trip(&self) -> Duration {
        self.round_trips.usual()
    }

    pub fn on_message(&mut self, now: Mono, from: NodeId, message: LeaseMessage, _out: &mut Outbox) {
        let LeaseMessage::Reply(reply) = message else { return };
        if from.role != Role::Coordinator || reply.boot != self.boot {
            return;
        }
        if reply.voters.version > self.voters.version {
            self.voters = reply.voters;
        }
        if self.stamps.get(&from.index).is_none_or(|(sent, _)| *sent <= reply.sent) {
            self.stamps.insert(from.index, (reply.sent, reply.stamp));
        }
        if let Some(asked) = self.voters.majority(|voter| self.stamps.get(&voter).map(|(sent, _)| *sent)) {
            self.round_trips.on_answer(now, asked);
        }
        for mut answer in reply.answers {
            // New voters may not have heard of an order that the old ones have confirmed.
            answer.granted &= self.settings >= self.voters.settings;
            if let Some(candidacy) = self.candidacies.get_mut(usize::from(answer.region)) {
                candidacy.on_answer(now, from.index, reply.sent, answer, &self.voters);
            }
        }
    }

    /// Call it at least every 10 ms: its lateness adds to a takeover.
    ///
    /// Where `able` is false, nothing is claimed or renewed. Leases that it hands over run out,
    /// and it should command until they do. From this call on, no command may rest on older settings than `map` has.
    pub fn tick(&mut self, now: Mono, map: &ClusterMap, able: impl Fn(RegionId) -> bool, out: &mut Outbox) {
        // Coordinators order one holder's requests by `sent`, so no two may share it.
        if self.last_sent.is_some_and(|sent| now <= sent) {
            return;
        }
        if self.candidacies.len() < map.settings.regions.len() {
            self.candidacies.resize_with(map.settings.regions.len(), Candidacy::default);
        }
        self.plan_handover(now, map);
        let ending: Vec<bool> =
            (0..self.candidacies.len()).map(|region| self.is_handing_over(region as RegionId, now)).collect();
        let able = |region| !ending[usize::from(region)] && able(region);
        assert!(map.settings.version >= self.settings, "the settings went back");
        // An order succeeds only when the coordinators have seen that the holder has it.
        let has_news = std::mem::replace(&mut self.settings, map.settings.version) < self.settings;
        let mut is_due = std::mem::take(&mut self.renews_at_once)
            || has_news
            || self.last_sent.is_none_or(|sent| now.since(sent) >= RENEW);
        for (region, candidacy) in (0..=RegionId::MAX).zip(&mut self.candidacies) {
            let wait = |last_holder| wait_in_line(self.me, map, region, last_holder, self.heard.as_ref());
            is_due |= candidacy.expire(now) || candidacy.claim(now, able(region), &self.voters, wait);
        }
        if is_due {
            self.send(now, map, able, out);
        }
    }

    /// A command needs more of the lease than is left. The controller renews after all, and hands over later.
    pub fn postpone_handover(&mut self, now: Mono) {
        if let Some(handover) =
            self.handover.as_mut().filter(|it| !it.is_drain || now.since(it.began) < MOST_POSTPONED)
        {
            self.renews_at_once |= (handover.from..handover.from + TERM).contains(&now);
            handover.from = now + CALM;
        }
    }

    /// Whether it is letting the region's lease run out by choice.
    pub fn is_handing_over(&self, region: RegionId, now: Mono) -> bool {
        let handover = self.handover.filter(|it| (it.from..it.from + TERM).contains(&now));
        handover.is_some_and(|it| it.is_drain || self.yields.contains(&region))
    }

    fn plan_handover(&mut self, now: Mono, map: &ClusterMap) {
        let is_drain = map.nodes.get(&self.me).is_some_and(|info| info.state == NodeState::Draining)
            && map.with_role(Role::Controller).any(|(_, info)| info.state == NodeState::Up);
        self.handover.take_if(|it| now.since(it.began) >= HAND_OVER_AGAIN || it.is_drain != is_drain);
        if is_drain || !self.yields.is_empty() {
            self.handover.get_or_insert(Handover { began: now, from: now, is_drain });
        }
    }

    fn send(&mut self, now: Mono, map: &ClusterMap, able: impl Fn(RegionId) -> bool, out: &mut Outbox) {
        self.last_sent = Some(now);
        let homes = Homes::of(map);
        let candidacies = (0..=RegionId::MAX).zip(&self.candidacies).filter(|(region, candidacy)| {
            !candidacy.is_watching() || able(*region) || homes.controllers(*region).contains(&self.me)
        });
        let asks: Vec<_> = candidacies
            .filter_map(|(region, candidacy)| Some((region, candidacy.ask(now, able(region))?)))
            .collect();
        for (coordinator, _) in map.with_role(Role::Coordinator) {
            let stamp = self.stamps.get(&coordinator.index).map(|(_, stamp)| *stamp);
            // With nothing to ask, it still has to learn when the coordinators answer promptly again.
            for asks in asks.chunks(Request::MAX_ASKS).chain(asks.is_empty().then_some(&asks[..])) {
                let (boot, settings) = (self.boot, self.settings);
                let request = Request { boot, sent: now, stamp, settings, asks: asks.to_vec() };
                out.send(coordinator, Message::Lease(LeaseMessage::Request(request)));
            }
        }
    }
}

/// The region's controllers claim it in their order, which spreads the regions and avoids split votes.
fn wait_in_line(
    me: NodeId,
    map: &ClusterMap,
    region: RegionId,
    last_holder: Option<u16>,
    heard: Option<&BTreeSet<NodeId>>,
) -> Duration {
    let line = Homes::of(map).controllers(region).into_iter();
    let line = line.filter(|node| map.nodes[node].state == NodeState::Up && Some(node.index) != last_holder);
    let ahead: Vec<NodeId> = line.take_while(|node| *node != me).collect();
    let is_awaited = ahead.iter().any(|node| heard.is_none_or(|heard| heard.contains(node)));
    let head_start = if last_holder.is_none() && is_awaited { FIRST_STAGGER } else { Duration::ZERO };
    head_start + STAGGER * ahead.len() as u32
}
