//! An aggregator's part: it merges the gateways' feeder loads and windows of power, and passes them to their regions' controllers.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::homes::Homes;
use nordlicht_core::loads::{Receivers, of_regions, send_loads};
use nordlicht_core::message::control::{ControlMessage, Load};
use nordlicht_core::message::power::{FeederPower, PowerMessage};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, Outbox, Role, Roster};
use nordlicht_wire::{FeederId, RegionId};

const INTERVAL: Duration = Duration::from_millis(50);
/// A window that is older than the newest by more is not late: cluster time was set back.
const SET_BACK_WINDOWS: u64 = 25;

#[derive(Default)]
pub struct LoadMerger {
    waiting: Vec<(NodeId, Load)>,
    /// Indexed by feeder: where it is in `waiting`, if that entry is of this feeder.
    places: Vec<u16>,
    /// Each feeder's newest window of those that are passed on. It grows until the next one comes.
    growing: BTreeMap<FeederId, FeederPower>,
    grown: Vec<FeederPower>,
    /// With the version of the map that they are from.
    controllers: (u64, Receivers),
    due: Mono,
}

impl LoadMerger {
    /// Ignores everything but a gateway's loads.
    pub fn on_message(&mut self, from: NodeId, message: &ControlMessage) {
        let (Role::Gateway, ControlMessage::Loads(loads)) = (from.role, message) else { return };
        for &load in loads {
            let feeder = usize::from(load.feeder);
            self.places.resize(self.places.len().max(feeder + 1), 0);
            match self
                .waiting
                .get_mut(usize::from(self.places[feeder]))
                .filter(|it| it.1.feeder == load.feeder)
            {
                // While a feeder moves, two gateways report it. The one that hears more of it knows better.
                Some((sender, known)) if *sender != from && load.devices <= known.devices => {}
                Some(entry) => *entry = (from, load),
                None => {
                    self.places[feeder] = self.waiting.len() as u16;
                    self.waiting.push((from, load));
                }
            }
        }
    }

    /// Headroom changes slowly, so every second window is enough. Each waits for its slow devices.
    pub fn on_powers(&mut self, feeders: &[FeederPower]) {
        for new in feeders.iter().filter(|new| new.window.0.is_multiple_of(2)) {
            let held = self.growing.entry(new.feeder).or_insert(*new);
            if new.window == held.window {
                *held = std::cmp::max_by_key(*held, *new, |it| it.heard_eighths);
            } else if new.window > held.window || new.window.plus(SET_BACK_WINDOWS) < held.window {
                self.grown.push(std::mem::replace(held, *new));
            }
        }
    }

    /// Call it at least every 20 ms.
    pub fn tick(&mut self, now: Mono, map: &ClusterMap, roster: &Roster, out: &mut Outbox) {
        if now < self.due {
            return;
        }
        self.due = now + INTERVAL;
        if self.controllers.0 != map.version {
            let (homes, mut lines) = (Homes::of(map), Receivers::new());
            for region in 0..map.settings.regions.len() as RegionId {
                homes
                    .controllers(region)
                    .into_iter()
                    .for_each(|it| lines.entry(it).or_default().push(region));
            }
            self.controllers = (map.version, lines);
        }
        let region = |feeder: FeederId| Some(roster.feeders().get(usize::from(feeder))?.region);
        let loads = self.waiting.drain(..).filter_map(|(_, load)| Some((region(load.feeder)?, load)));
        send_loads(&Vec::from_iter(loads), &self.controllers.1, out);
        let powers = Vec::from_iter(self.grown.drain(..).filter_map(|it| Some((region(it.feeder)?, it))));
        for (controller, regions) in &self.controllers.1 {
            let theirs = of_regions(&powers, regions);
            if !theirs.is_empty() {
                out.send(*controller, Message::Power(PowerMessage::Feeders(theirs)));
            }
        }
    }
}
