//! A relay that starts has no subscribers until devices hear of it and greet it, and their other relay may fail
//! before that. So it borrows that relay's list, with whatever that has borrowed itself.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::control::{ControlMessage, Listener};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, Outbox, Role};
use nordlicht_wire::RegionId;

use super::Delivery;

/// Commands may not tell of a restart while other relays keep failing, but every device greets once in 30 s.
const LOAN: Duration = Duration::from_secs(35);
const RETRY: Duration = Duration::from_millis(50);
/// So many fit the urgent lane. The bulk lane would have to connect first.
const PER_MESSAGE: usize = 50;
/// Beyond it listeners are left out, and wait for their own greeting.
const MAX_BORROWED: usize = 250_000;

#[derive(Default)]
pub struct Handover {
    /// `None` until there is a map.
    until: Option<Mono>,
    /// The relays that share a feeder with this one, and have not answered.
    silent: BTreeSet<u16>,
    ask_at: Mono,
    borrowed: usize,
}

impl Handover {
    pub fn ask(&mut self, now: Mono, me: NodeId, map: &ClusterMap, out: &mut Outbox) {
        let until = *self.until.get_or_insert_with(|| {
            let pairs =
                map.placements.iter().map(|placed| placed.relays).filter(|pair| pair.contains(&me.index));
            self.silent = pairs.flatten().filter(|&relay| relay != me.index).collect();
            now + LOAN
        });
        if (self.ask_at..until).contains(&now) {
            self.ask_at = now + RETRY;
            for &relay in &self.silent {
                out.send(Role::Relay.node(relay), Message::Control(ControlMessage::AskListeners));
            }
        }
    }

    /// Takes a part of an answer. Returns until when its listeners are to be served, if at all.
    pub fn on_answer(&mut self, now: Mono, from: NodeId, listeners: usize) -> Option<Mono> {
        self.silent.remove(&from.index);
        self.borrowed += listeners;
        self.until.filter(|&until| now < until && self.borrowed <= MAX_BORROWED)
    }
}

/// Tells `asker` who listens on the feeders that the map gives it.
pub fn answer(
    asker: NodeId,
    map: &ClusterMap,
    regions: impl Iterator<Item = (RegionId, Arc<[Delivery]>)>,
    out: &mut Outbox,
) {
    let is_shared = |delivery: &&Delivery| {
        map.placement(delivery.feeder).is_some_and(|placed| placed.relays.contains(&asker.index))
    };
    let listener =
        |&Delivery { address, feeder, urgency, .. }: &Delivery| Listener { address, feeder, urgency };
    for (region, deliveries) in regions {
        let shared: Vec<Listener> = deliveries.iter().filter(is_shared).map(listener).collect();
        for part in shared.chunks(PER_MESSAGE) {
            out.send(asker, Message::Control(ControlMessage::Listeners { region, listeners: part.to_vec() }));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use nordlicht_core::settings::Droop;
    use nordlicht_core::{Lane, Placement, Settings};

    use super::*;

    fn map() -> ClusterMap {
        let placed = |relays| Placement { epoch: 1, owner: 0, copy: 1, relays };
        ClusterMap {
            version: 1,
            nodes: Default::default(),
            placements: [[0, 1], [2, 0], [1, 3]].map(placed).into(),
            roster_version: 1,
            settings: Settings::new(1, Droop::default()),
        }
    }

    #[test]
    fn only_partners_are_asked_until_they_answer_or_the_loan_would_be_over() {
        let mut handover = Handover::default();
        let asked = |handover: &mut Handover, ms: u64| {
            let mut out = Outbox::default();
            handover.ask(Mono(ms * 1000), Role::Relay.node(0), &map(), &mut out);
            out.0.iter().map(|(to, _)| to.index).collect::<Vec<_>>()
        };
        assert_eq!(asked(&mut handover, 0), [1, 2]);
        assert_eq!(handover.on_answer(Mono(1000), Role::Relay.node(1), 50), Some(Mono(35_000_000)));
        assert!(asked(&mut handover, 10).is_empty());
        assert_eq!(asked(&mut handover, 50), [2]);
        assert!(asked(&mut handover, 35_000).is_empty());
        assert_eq!(handover.on_answer(Mono(35_000_000), Role::Relay.node(2), 50), None);
    }

    #[test]
    fn an_answer_has_only_the_askers_feeders_and_fits_the_urgent_lane() {
        let address = (Ipv6Addr::from_bits(u128::MAX), u16::MAX).into();
        let deliveries: Vec<_> =
            (0..240).map(|index| Delivery { address, feeder: index % 3, urgency: 255, turn: None }).collect();
        let (mut out, mut feeders) = (Outbox::default(), Vec::new());
        answer(Role::Relay.node(0), &map(), [(0, deliveries.into())].into_iter(), &mut out);
        for (_, message) in &out.0 {
            // High feeder numbers take two more bytes each.
            assert!(postcard::to_stdvec(message).unwrap().len() + 2 * PER_MESSAGE <= Lane::URGENT_BYTES);
            let Message::Control(ControlMessage::Listeners { listeners, .. }) = message else { panic!() };
            feeders.extend(listeners.iter().map(|listener| listener.feeder));
        }
        assert_eq!(feeders, [0, 1].repeat(80));
    }
}
