//! An owner's reading of the relays' registers, which its loads are joined with.

use std::collections::BTreeMap;

use nordlicht_core::message::census::{Ask, CensusMessage};
use nordlicht_core::message::words::Excerpts;
use nordlicht_core::{Message, Mono, Outbox, Role};
use nordlicht_runtime::prefetch_all;

use super::Gateway;

impl Gateway {
    /// Call it on every beat, before loads are summed. Relays are asked on the beats that sum none, so that the next
    /// load has the answer.
    pub(super) fn read_registers(&mut self, now: Mono, sums_loads: bool, out: &mut Outbox) {
        let Some((map, roster)) = &self.view else { return };
        let mut asks: BTreeMap<u16, Vec<Ask>> = BTreeMap::new();
        // A gateway that is behind skips those beats.
        let has_skipped = std::mem::replace(&mut self.live.owes_requests, sums_loads);
        for owned in self.feeders.all_owned() {
            let (feeder, headrooms) = (owned.feeder, &mut owned.intake.headrooms);
            let (Some(placement), Some(table)) = (map.placement(feeder), roster.table(feeder)) else {
                continue;
            };
            if sums_loads {
                let rating_w = map.settings.safeguards.largest_device_w(feeder);
                headrooms.follow_register(now, placement.relays, table, rating_w);
            }
            if !sums_loads || has_skipped {
                for (relay, ask) in headrooms.progress.asks(feeder) {
                    if self.live.requests.is_due(now, relay) {
                        asks.entry(relay).or_default().push(ask);
                    }
                }
            }
        }
        for (relay, feeders) in asks {
            self.live.requests.on_asked(now, relay);
            out.send(Role::Relay.node(relay), Message::Census(CensusMessage::Read { asked: now, feeders }));
        }
    }

    pub(super) fn on_excerpts(&mut self, now: Mono, relay: u16, asked: Mono, excerpts: &Excerpts) {
        // A time that is yet to come is that of an earlier boot.
        let Some((_, roster)) = self.view.as_ref().filter(|_| asked <= now) else { return };
        self.live.requests.on_answered(asked, relay);
        let excerpts = Vec::from_iter(excerpts.iter());
        for (place, excerpt) in excerpts.iter().enumerate() {
            // Neither a feeder nor its seats are in a cache.
            if let Some(later) = excerpts.get(place + 2) {
                self.feeders.get(later.feeder).and_then(|it| it.role.taking()).inspect(|it| {
                    prefetch_all(&it.intake.headrooms);
                });
            }
            if let Some(next) = excerpts.get(place + 1) {
                self.feeders.taking(next.feeder).inspect(|it| it.intake.headrooms.warm_excerpt(next));
            }
            if let (Some(owned), Some(table)) =
                (self.feeders.taking(excerpt.feeder), roster.table(excerpt.feeder))
            {
                owned.intake.headrooms.on_excerpt(relay, asked, excerpt, table);
            }
        }
    }
}
