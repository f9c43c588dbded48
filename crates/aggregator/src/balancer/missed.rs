//! Asking the gateways again for the windows of power that an aggregator may have missed, 10 s at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use nordlicht_api::reply::Step;
use nordlicht_core::message::power::{FeederPower, KEPT_SPANS, PowerMessage};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, RegionId, Window};

use super::OPEN_WINDOWS;
use crate::chunk::ChunkKey;

const PATIENCE: Duration = Duration::from_secs(2);
/// Those beyond the horizon come from the gateways' disks, and a day of them must not crowd out the present.
const OLD_EVERY: Duration = Duration::from_millis(200);

pub type Powers = BTreeMap<(Window, FeederId), FeederPower>;

struct Asked {
    key: ChunkKey,
    awaited: BTreeSet<NodeId>,
    until: Mono,
    powers: Powers,
}

/// Asks for one chunk at a time.
#[derive(Default)]
struct Lane {
    asked: Option<Asked>,
    /// They take turns, so that a gateway that can't be reached holds up none for good.
    last: Option<ChunkKey>,
    next: Mono,
}

#[derive(Default)]
pub struct Missed {
    wanted: BTreeSet<ChunkKey>,
    /// For each gateway that is down, what the others were asked meanwhile.
    owed: BTreeMap<NodeId, BTreeSet<ChunkKey>>,
    /// For the chunks within the horizon, and for the older ones.
    lanes: [Lane; 2],
    /// History has yet to take what has come, so no older chunk is asked for.
    pub is_held_up: bool,
}

/// The gateways keep only so many.
pub fn add_newest(keys: &mut BTreeSet<ChunkKey>, new: impl IntoIterator<Item = ChunkKey>) {
    keys.extend(new);
    while keys.len() > KEPT_SPANS {
        keys.pop_first();
    }
}

impl Missed {
    pub fn add(&mut self, windows: Range<Window>) {
        let number = |window| ChunkKey::containing(Step::Window, window).number;
        if !windows.is_empty() {
            let numbers = number(windows.start)..=number(windows.end.minus(1));
            add_newest(&mut self.wanted, numbers.map(|it| ChunkKey::new(Step::Window, it)));
        }
    }

    pub fn on_repeated(&mut self, from: NodeId, windows: &Range<Window>, feeders: &[FeederPower]) {
        let asked = self.lanes.iter_mut().flat_map(|lane| &mut lane.asked);
        for asked in asked.filter(|it| it.key.windows() == *windows) {
            asked.awaited.remove(&from);
            for new in feeders.iter().filter(|it| windows.contains(&it.window)) {
                let known = asked.powers.entry((new.window, new.feeder)).or_insert(*new);
                *known = std::cmp::max_by_key(*known, *new, |it| it.known_eighths);
            }
        }
    }

    /// Returns what has come for whole chunks. Any gateway may have owned a feeder then, so all are asked.
    pub fn tick(
        &mut self,
        (now, window): (Mono, Window),
        region: RegionId,
        map: &ClusterMap,
        out: &mut Outbox,
    ) -> Powers {
        let is_down = |gateway: &NodeId| map.nodes.get(gateway).is_some_and(|it| it.state == NodeState::Down);
        for (_, keys) in self.owed.extract_if(.., |gateway, _| !is_down(gateway)) {
            add_newest(&mut self.wanted, keys);
        }
        let key = |ago| ChunkKey::containing(Step::Window, window.minus(ago));
        let oldest = key(if self.is_held_up { HORIZON_WINDOWS } else { window.0 });
        let ages = [key(HORIZON_WINDOWS)..key(OPEN_WINDOWS), oldest..key(HORIZON_WINDOWS)];
        let mut come = Powers::new();
        for ((lane, keys), rest) in self.lanes.iter_mut().zip(ages).zip([Duration::ZERO, OLD_EVERY]) {
            if let Some(mut asked) = lane.asked.take_if(|it| it.awaited.is_empty() || now >= it.until) {
                add_newest(&mut self.wanted, (!asked.awaited.is_empty()).then_some(asked.key));
                come.append(&mut asked.powers);
            }
            if lane.asked.is_some() || now < lane.next {
                continue;
            }
            let turn = keys.start..lane.last.unwrap_or(keys.end).clamp(keys.start, keys.end);
            let newest = |keys| self.wanted.range(keys).next_back().copied();
            let Some(key) = newest(turn).or_else(|| newest(keys)) else { continue };
            let (down, awaited): (BTreeSet<_>, _) =
                map.with_role(Role::Gateway).map(|(gateway, _)| gateway).partition(is_down);
            down.into_iter().for_each(|gateway| add_newest(self.owed.entry(gateway).or_default(), [key]));
            for gateway in &awaited {
                out.send(*gateway, Message::Power(PowerMessage::Repeat { region, windows: key.windows() }));
            }
            self.wanted.remove(&key);
            let asked = Asked { key, awaited, until: now + PATIENCE, powers: Powers::new() };
            *lane = Lane { asked: Some(asked), last: Some(key), next: now + rest };
        }
        come
    }
}
