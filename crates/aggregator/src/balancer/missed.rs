//! Asking the gateways again for the windows of power that an aggregator may have missed, 10 s at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use nordlicht_api::reply::Step;
use nordlicht_core::message::power::{FeederPower, PowerMessage};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, RegionId, Window};

use super::OPEN_WINDOWS;
use crate::chunk::ChunkKey;

const PATIENCE: Duration = Duration::from_secs(2);

pub type Powers = BTreeMap<(Window, FeederId), FeederPower>;

struct Asked {
    key: ChunkKey,
    awaited: BTreeSet<NodeId>,
    until: Mono,
    powers: Powers,
}

#[derive(Default)]
pub struct Missed {
    wanted: BTreeSet<ChunkKey>,
    asked: Option<Asked>,
    /// They take turns, so that a gateway that can't be reached holds up none for good.
    last: Option<ChunkKey>,
}

impl Missed {
    pub fn add(&mut self, windows: Range<Window>) {
        let number = |window| ChunkKey::containing(Step::Window, window).number;
        if !windows.is_empty() {
            let numbers = number(windows.start)..=number(windows.end.minus(1));
            self.wanted.extend(numbers.map(|it| ChunkKey::new(Step::Window, it)));
        }
    }

    pub fn on_repeated(&mut self, from: NodeId, windows: &Range<Window>, feeders: Vec<FeederPower>) {
        let Some(asked) = self.asked.as_mut().filter(|it| it.key.windows() == *windows) else { return };
        asked.awaited.remove(&from);
        for new in feeders.into_iter().filter(|it| windows.contains(&it.window)) {
            let known = asked.powers.entry((new.window, new.feeder)).or_insert(new);
            *known = std::cmp::max_by_key(*known, new, |it| it.known_eighths);
        }
    }

    /// Returns what has come for one chunk. Any gateway may have owned a feeder then, so all are asked.
    pub fn tick(
        &mut self,
        (now, window): (Mono, Window),
        region: RegionId,
        map: &ClusterMap,
        out: &mut Outbox,
    ) -> Powers {
        if self.asked.is_some() {
            let Some(asked) = self.asked.take_if(|it| it.awaited.is_empty() || now >= it.until) else {
                return Powers::new();
            };
            self.wanted.extend((!asked.awaited.is_empty()).then_some(asked.key));
            return asked.powers;
        }
        self.wanted.retain(|key| key.windows().end.plus(HORIZON_WINDOWS) > window);
        let mut due = self.wanted.iter().rev().filter(|key| key.windows().end.plus(OPEN_WINDOWS) <= window);
        let Some(&key) = due.clone().find(|key| Some(**key) < self.last).or(due.next()) else {
            return Powers::new();
        };
        let running = map.with_role(Role::Gateway).filter(|(_, info)| info.state != NodeState::Down);
        let awaited = BTreeSet::from_iter(running.map(|(gateway, _)| gateway));
        for gateway in &awaited {
            out.send(*gateway, Message::Power(PowerMessage::Repeat { region, windows: key.windows() }));
        }
        self.wanted.remove(&key);
        (self.last, self.asked) =
            (Some(key), Some(Asked { key, awaited, until: now + PATIENCE, powers: Powers::new() }));
        Powers::new()
    }
}
