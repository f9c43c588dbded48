//! A relay that starts, or gains a feeder, has no listeners there until devices greet it, and their other relay may
//! fail before that. So it borrows that relay's list, with whatever that has borrowed itself.
//!
//! Both may have restarted, and a device behind a concentrator leaves greeting to neighbours that may be off. So relays also
//! deposit their concentrators with the controllers, and borrow from those.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::message::control::{ControlMessage, Listener};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, Outbox, RELAY_PARTING, Role};
use nordlicht_wire::{FeederId, RegionId};

use crate::dispatch::List;
use crate::subscriptions::SLOWEST;

const RETRY: Duration = Duration::from_millis(50);
/// So many fit the urgent lane. The bulk lane would have to connect first.
const FEEDERS_PER_MESSAGE: usize = 400;

#[derive(Default)]
pub struct Handover {
    map_version: u64,
    mine: BTreeSet<FeederId>,
    /// For each node that has not answered: the feeders that it is asked about.
    wanted: BTreeMap<NodeId, Vec<FeederId>>,
    ask_at: Mono,
    /// By then the devices have greeted.
    give_up_at: Mono,
}

impl Handover {
    pub fn ask(&mut self, now: Mono, me: NodeId, map: &ClusterMap, out: &mut Outbox) {
        if now >= self.give_up_at {
            self.wanted.clear();
        }
        if std::mem::replace(&mut self.map_version, map.version) != map.version {
            self.follow(now, me.index, map);
        }
        if now >= self.ask_at {
            self.ask_at = now + RETRY;
            for (&lender, feeders) in &self.wanted {
                for part in feeders.chunks(FEEDERS_PER_MESSAGE) {
                    let ask = ControlMessage::AskListeners(part.to_vec());
                    out.send(lender, Message::Control(ask));
                }
            }
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.wanted.keys().any(|lender| lender.role == Role::Relay)
    }

    pub fn on_answer(&mut self, from: NodeId) {
        self.wanted.remove(&from);
    }

    fn follow(&mut self, now: Mono, me: u16, map: &ClusterMap) {
        let before = std::mem::take(&mut self.mine);
        let controllers = Vec::from_iter(map.with_role(Role::Controller).map(|(node, _)| node));
        for (feeder, placed) in
            (0..=FeederId::MAX).zip(&map.placements).filter(|(_, it)| it.relays.contains(&me))
        {
            self.mine.insert(feeder);
            let partners =
                placed.relays.into_iter().filter(|&relay| relay != me).map(|it| Role::Relay.node(it));
            for lender in partners.chain(controllers.iter().copied()).filter(|_| !before.contains(&feeder)) {
                self.wanted.entry(lender).or_default().push(feeder);
                (self.ask_at, self.give_up_at) = (now, now + RELAY_PARTING);
            }
        }
    }
}

/// How this relay serves a listener that it has borrowed. A direct device that the lender doesn't leave to another
/// relay needs only second copies from this one, and its NAT may not even let those through yet.
pub fn as_borrowed(lender: NodeId, lent: Listener) -> Listener {
    let is_served = lender.role == Role::Relay && (lent.is_first || lent.partner.is_none());
    if is_served && lent.round_trip_ms < SLOWEST {
        Listener { is_first: false, partner: Some(lender.index), ..lent }
    } else {
        Listener { is_first: !lent.is_first, partner: None, ..lent }
    }
}

/// Tells `asker` who listens on these feeders. Even nobody is an answer.
pub fn lend((asker, feeders): (NodeId, Vec<FeederId>), lists: Vec<(RegionId, List)>, out: &mut Outbox) {
    let feeders = BTreeSet::from_iter(feeders);
    for (region, listeners) in lists {
        let shared: Vec<Listener> =
            listeners.iter().filter(|it| feeders.contains(&it.feeder)).copied().collect();
        ControlMessage::listeners(region, &shared).for_each(|part| out.send(asker, Message::Control(part)));
    }
    out.send(asker, Message::Control(ControlMessage::NO_LISTENERS));
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use nordlicht_core::settings::Droop;
    use nordlicht_core::{Lane, Placement, Settings};

    use super::*;

    fn asked(
        handover: &mut Handover,
        ms: u64,
        version: u64,
        pairs: &[[u16; 2]],
    ) -> Vec<(u16, Vec<FeederId>)> {
        let map = ClusterMap {
            version,
            nodes: Default::default(),
            placements: pairs
                .iter()
                .map(|&relays| Placement { epoch: 1, owner: 0, copy: 1, relays })
                .collect(),
            owners: Vec::new(),
            roster_version: 1,
            settings: Settings::new(1, Droop::default()),
        };
        let mut out = Outbox::default();
        handover.ask(Mono(ms * 1000), Role::Relay.node(0), &map, &mut out);
        let ask = |(to, message): (NodeId, Message)| match message {
            Message::Control(ControlMessage::AskListeners(feeders)) => (to.index, feeders),
            _ => panic!("not a question"),
        };
        out.0.into_iter().map(ask).collect()
    }

    #[test]
    fn the_partners_of_new_feeders_are_asked_until_they_answer_or_the_devices_have_greeted() {
        let (mut handover, pairs) = (Handover::default(), [[0, 1], [2, 0], [1, 3]]);
        assert_eq!(asked(&mut handover, 0, 1, &pairs), [(1, vec![0]), (2, vec![1])]);
        handover.on_answer(Role::Relay.node(1));
        assert!(asked(&mut handover, 10, 1, &pairs).is_empty());
        assert_eq!(asked(&mut handover, 50, 1, &pairs), [(2, vec![1])]);
        assert!(asked(&mut handover, 23_000, 1, &pairs).is_empty());
        assert_eq!(asked(&mut handover, 23_001, 2, &[[0, 1], [2, 0], [0, 3]]), [(3, vec![2])]);
    }

    #[test]
    fn a_borrower_stands_back_only_for_direct_devices_that_the_lender_serves_first() {
        let served = |lender: Role, round_trip_ms, is_first, partner| {
            let lent =
                Listener { address: ([10, 0, 0, 1], 1).into(), feeder: 0, round_trip_ms, is_first, partner };
            as_borrowed(lender.node(7), lent).partner
        };
        let by_a_relay = [(true, Some(0)), (false, None), (false, Some(0))];
        assert_eq!(by_a_relay.map(|it| served(Role::Relay, 20, it.0, it.1)), [Some(7), Some(7), None]);
        assert_eq!(
            [served(Role::Relay, SLOWEST, true, None), served(Role::Controller, 20, true, None)],
            [None; 2]
        );
    }

    #[test]
    fn an_answer_has_only_the_askers_feeders_and_fits_the_urgent_lane() {
        let address = (Ipv6Addr::from_bits(u128::MAX), u16::MAX).into();
        let all: Vec<_> = (0..240)
            .map(|index| Listener {
                address,
                feeder: index % 3,
                round_trip_ms: 255,
                is_first: true,
                partner: Some(u16::MAX),
            })
            .collect();
        let (mut out, mut feeders) = (Outbox::default(), Vec::new());
        lend((Role::Relay.node(0), vec![0, 1]), vec![(0, all.into())], &mut out);
        for (_, message) in &out.0 {
            // High feeder numbers take two more bytes each.
            assert!(
                postcard::to_stdvec(message).unwrap().len() + 2 * ControlMessage::MOST_LISTENERS
                    <= Lane::URGENT_BYTES
            );
            let Message::Control(ControlMessage::Listeners { listeners, .. }) = message else { panic!() };
            feeders.extend(listeners.iter().map(|listener| listener.feeder));
        }
        assert_eq!(feeders, [0, 1].repeat(80));
    }
}
