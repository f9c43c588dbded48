//! Which region each of a concentrator's feeders is in, as its relays say.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_wire::{CommandHead, FeederId, FeederRegion, RegionId};
use rustc_hash::FxHashMap;

const ASK_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Regions {
    of_feeder: FxHashMap<FeederId, Option<RegionId>>,
    ask_at: Mono,
}

impl Regions {
    /// With one feeder, every command is for all links, so it asks nothing.
    pub fn new(feeders: &[FeederId]) -> Self {
        let of_feeder = feeders.iter().filter(|_| feeders.len() > 1).map(|&feeder| (feeder, None)).collect();
        Self { of_feeder, ask_at: Mono(0) }
    }

    /// What to ask a relay that a hello is going to.
    pub fn questions(&mut self, now: Mono) -> Vec<FeederRegion> {
        if now < self.ask_at {
            return Vec::new();
        }
        self.ask_at = now + ASK_EVERY;
        self.of_feeder.keys().map(|&feeder| FeederRegion { feeder, region: None }).collect()
    }

    pub fn on_answer(&mut self, FeederRegion { feeder, region }: FeederRegion) {
        self.of_feeder.entry(feeder).and_modify(|known| *known = region.or(*known));
    }

    /// Whether a command may be for this feeder.
    pub fn may_concern(&self, head: &CommandHead, feeder: FeederId) -> bool {
        let region = self.of_feeder.get(&feeder).copied().flatten();
        (head.first_feeder..=head.last_feeder).contains(&feeder) && region.is_none_or(|it| it == head.region)
    }
}
