//! What a controller knows of other servers' clocks, on which it dates its commands.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::message::lease::Stamp;
use nordlicht_core::{Mono, NodeId, Role};
use nordlicht_wire::{Anchor, MAX_ANCHORS, drift};

/// After this, commands no longer name the clock of a relay that has been replaced, which tells devices to ask for the new one.
const RELAY_SILENCE: Duration = Duration::from_millis(200);
/// A lease's majority has always answered within this.
const COORDINATOR_SILENCE: Duration = nordlicht_lease::PROMISE;

/// A server read its clock between two moments of ours.
#[derive(Clone, Copy)]
struct RoundTrip {
    asked: Mono,
    stamp: Stamp,
    heard: Mono,
}

impl RoundTrip {
    /// `None` after weeks, when the clocks may have drifted further apart than an anchor can say.
    fn anchor(&self, now: Mono) -> Option<Anchor> {
        let (least_us, most_us) = (
            drift::at_least(now.since(self.heard).as_micros() as u64),
            drift::at_most(now.since(self.asked).as_micros() as u64),
        );
        Some(Anchor {
            clock: self.stamp.boot,
            issued: self.stamp.clock + Duration::from_micros(least_us),
            slack_us: (most_us - least_us).try_into().ok()?,
        })
    }
}

#[derive(Default)]
pub struct Clocks(BTreeMap<NodeId, RoundTrip>);

impl Clocks {
    /// `now` must be read after the answer arrived, and `asked` in this boot before the question left.
    pub fn on_answer(&mut self, now: Mono, from: NodeId, asked: Mono, stamp: Stamp) {
        let is_newest = self.0.get(&from).is_none_or(|known| known.asked < asked);
        if is_newest && asked <= now && now.since(asked) < Duration::from_secs(1) {
            self.0.insert(from, RoundTrip { asked, stamp, heard: now });
        }
    }

    /// The coordinators' come first, and devices learn those. They outlast any relay and any controller.
    ///
    /// Each relay comes with whether the map still gives it feeders. If so it is named however long it is silent, since
    /// its devices would greet in vain. Both bounds on its clock rest on past readings, so they hold after its death.
    pub fn anchors(&self, now: Mono, relays: impl Iterator<Item = (u16, bool)>) -> Vec<Anchor> {
        let coordinators = self.0.range(Role::Coordinator.node(0)..=Role::Coordinator.node(u16::MAX));
        let coordinators =
            coordinators.map(|(_, it)| it).filter(|it| now.since(it.heard) < COORDINATOR_SILENCE);
        let relays = relays.filter_map(|(relay, is_placed)| {
            self.0.get(&Role::Relay.node(relay)).filter(|it| is_placed || now.since(it.heard) < RELAY_SILENCE)
        });
        coordinators.chain(relays).filter_map(|it| it.anchor(now)).take(MAX_ANCHORS).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_anchor_holds_the_clock_at_either_extreme_of_drift_and_delay() {
        let mut clocks = Clocks::default();
        clocks.on_answer(
            Mono(7000),
            Role::Relay.node(0),
            Mono(1000),
            Stamp { boot: 9, clock: Mono(5_000_000) },
        );
        let [anchor] = clocks.anchors(Mono(200_000), [(0, true)].into_iter())[..] else { panic!() };
        let (slowest, fastest) = (193_000.0 * 0.999 / 1.001, 199_000.0 * 1.001 / 0.999);
        let issued_us = (anchor.issued.0 - 5_000_000) as f64;
        assert!(issued_us <= slowest && fastest <= issued_us + f64::from(anchor.slack_us));
        assert!(anchor.slack_us < 7000);
    }

    #[test]
    fn coordinators_come_first_and_a_silent_relay_is_named_until_it_is_replaced() {
        let mut clocks = Clocks::default();
        let servers =
            [Role::Relay.node(0), Role::Relay.node(1), Role::Coordinator.node(2), Role::Relay.node(2)];
        for ((node, boot), at) in servers.into_iter().zip(1..).zip([0, 100_000, 100_000, 100_000].map(Mono)) {
            clocks.on_answer(at, node, at, Stamp { boot, clock: at });
        }
        let named = |now_us, is_placed| {
            let anchors = clocks.anchors(Mono(now_us), [(0, is_placed), (1, false)].into_iter());
            Vec::from_iter(anchors.iter().map(|it| it.clock))
        };
        assert_eq!(named(200_000, false), [3, 2]);
        assert_eq!(named(200_000, true), [3, 1, 2]);
        assert_eq!(named(3_600_000_000, true), [1]);
        assert!(named(30 * 86_400_000_000, true).is_empty());
    }
}
