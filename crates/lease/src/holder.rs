//! The controller's side of a lease.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::message::lease::{LeaseMessage, Request, Stamp, Voters};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_wire::RegionId;

use crate::tenure::Tenure;
use crate::{Contact, RENEW, RoundTrips, TERM};

/// How often a claim, or a renewal that is overdue, is repeated.
const RETRY: Duration = Duration::from_millis(15);
/// With half as much again, an overdue renewal is still noticed before the next one goes, which would put off a
/// takeover by [`RENEW`].
const PROMPT_ROUND_TRIP: Duration = Duration::from_millis(32);
/// If the newest answered request is older, commands get too little of the lease to reach slow devices.
const USABLE_AGE: Duration = Duration::from_millis(200);
/// How long each standby gives the one before it in line.
const TURN: Duration = Duration::from_millis(20);
/// The same where no coordinator remembers a holder: controllers that start together become able a little apart,
/// and a lease is never moved just to even the load, since that would leave a gap in control.
const FIRST_TURN: Duration = Duration::from_millis(200);
/// How long a draining controller waits after it has had to take its leases back, and for how long it keeps doing so.
const CALM: Duration = Duration::from_millis(50);
const MOST_POSTPONED: Duration = Duration::from_secs(4);
/// A draining controller gets a region back only if nobody else can take it. It tries again after this.
const HAND_OVER_AGAIN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    pub epoch: u64,
    /// No successor is granted before the holder's clock reads this.
    pub until: Mono,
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
    tenures: Vec<Tenure>,
    last_sent: Option<Mono>,
    /// The version that it has shown the coordinators.
    settings: u64,
    /// A draining controller's current attempt: when it began, and from when it lets its leases run out.
    handing_over: Option<(Mono, Mono)>,
}

impl Holder {
    pub fn new(me: NodeId, boot: u64) -> Self {
        Self {
            me,
            boot,
            voters: Voters::default(),
            stamps: BTreeMap::new(),
            round_trips: RoundTrips::new(RENEW, PROMPT_ROUND_TRIP),
            tenures: Vec::new(),
            last_sent: None,
            settings: 0,
            handing_over: None,
        }
    }

    pub fn held(&self, region: RegionId, now: Mono) -> Option<Lease> {
        self.tenures.get(usize::from(region))?.held(now)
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
            if let Some(tenure) = self.tenures.get_mut(usize::from(answer.region)) {
                tenure.on_answer(now, from.index, reply.sent, answer, &self.voters);
            }
        }
    }

    /// Call it at least every 10 ms: its lateness adds to a takeover.
    ///
    /// Where `able` is false, nothing is claimed or renewed. A draining controller lets its leases run out,
    /// and should command until they do. From this call on, no command may rest on older settings than `map` has.
    pub fn tick(&mut self, now: Mono, map: &ClusterMap, able: impl Fn(RegionId) -> bool, out: &mut Outbox) {
        // Coordinators order one holder's requests by `sent`, so no two may share it.
        if self.last_sent.is_some_and(|sent| now <= sent) {
            return;
        }
        if self.tenures.len() < map.settings.regions.len() {
            self.tenures.resize_with(map.settings.regions.len(), Tenure::default);
        }
        let handing_over = self.is_handing_over(now, map);
        let able = |region| !handing_over && able(region);
        assert!(map.settings.version >= self.settings, "the settings went back");
        // An order succeeds only when the coordinators have seen that the holder has it.
        let has_news = std::mem::replace(&mut self.settings, map.settings.version) < self.settings;
        let mut interval = if has_news { Duration::ZERO } else { RENEW };
        for (region, tenure) in (0..=RegionId::MAX).zip(&mut self.tenures) {
            let wait = |last_holder| wait_in_line(self.me, map, region, last_holder);
            if tenure.expire(now) || tenure.claim(now, able(region), &self.voters, wait) {
                interval = Duration::ZERO;
            } else if tenure.is_anxious(now) {
                interval = interval.min(RETRY);
            }
        }
        if self.last_sent.is_none_or(|sent| now.since(sent) >= interval) {
            self.send(now, map, able, out);
        }
    }

    /// A command needs more of the lease than is left. A draining controller renews after all, and tries later.
    pub fn postpone_handover(&mut self, now: Mono) {
        if let Some((began, from)) = &mut self.handing_over
            && now.since(*began) < MOST_POSTPONED
        {
            *from = now + CALM;
        }
    }

    fn is_handing_over(&mut self, now: Mono, map: &ClusterMap) -> bool {
        let draining = map.nodes.get(&self.me).is_some_and(|info| info.state == NodeState::Draining);
        let has_heir = map.with_role(Role::Controller).any(|(_, info)| info.state == NodeState::Up);
        self.handing_over.take_if(|(began, _)| now.since(*began) >= HAND_OVER_AGAIN);
        draining && has_heir && {
            let (_, from) = *self.handing_over.get_or_insert((now, now));
            (from..from + TERM).contains(&now)
        }
    }

    fn send(&mut self, now: Mono, map: &ClusterMap, able: impl Fn(RegionId) -> bool, out: &mut Outbox) {
        self.last_sent = Some(now);
        let tenures = (0..=RegionId::MAX).zip(&self.tenures);
        let asks: Vec<_> =
            tenures.filter_map(|(region, tenure)| Some((region, tenure.ask(now, able(region))?))).collect();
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

/// Puts the controllers in a line that differs by region, which spreads the regions and avoids split votes.
fn wait_in_line(me: NodeId, map: &ClusterMap, region: RegionId, last_holder: Option<u16>) -> Duration {
    let controllers = map.with_role(Role::Controller);
    let up =
        controllers.filter(|(node, info)| info.state == NodeState::Up && Some(node.index) != last_holder);
    let line: Vec<NodeId> = up.map(|(node, _)| node).collect();
    // One controller's regions are congruent modulo the number of controllers.
    let first = usize::from(region) / if last_holder.is_some() { line.len() + 1 } else { 1 };
    let place = match line.iter().position(|node| *node == me) {
        Some(position) => (position + line.len() - first % line.len()) % line.len(),
        None => line.len(),
    };
    let head_start = if last_holder.is_none() && place > 0 { FIRST_TURN } else { Duration::ZERO };
    head_start + TURN * place as u32
}
