//! Asking again for what an aggregator may have missed, 10 s at a time: the gateways for their windows of power, and
//! the controllers for their commands.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use nordlicht_api::reply::Step;
use nordlicht_core::disk::KEPT_SPANS;
use nordlicht_core::message::control::{ControlMessage, Issued};
use nordlicht_core::message::power::{FeederPower, PowerMessage};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_wire::{HORIZON_WINDOWS, RegionId, Window};

use super::OPEN_WINDOWS;
use crate::window::chunk::{ChunkKey, Logged};

const ANSWERS_TIMEOUT: Duration = Duration::from_secs(2);
/// Those beyond the horizon come from the gateways' disks, and a day of them must not crowd out the present.
const OLD_EVERY: Duration = Duration::from_millis(200);

/// What has come for one chunk.
pub struct Answers {
    pub key: ChunkKey,
    /// Two gateways may each have one for a feeder and window.
    pub powers: Vec<FeederPower>,
    /// In the order of their fences.
    pub commands: Vec<Logged>,
}

struct Asked {
    awaited: BTreeSet<NodeId>,
    until: Mono,
    answers: Answers,
}

/// Asks for one chunk at a time.
#[derive(Default)]
struct Lane {
    asked: Option<Asked>,
    /// They take turns, so that a node that can't be reached holds up none for good.
    last: Option<ChunkKey>,
    next: Mono,
}

#[derive(Default)]
pub struct Missed {
    wanted: BTreeSet<ChunkKey>,
    /// For each node that is down, what the others were asked meanwhile.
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

    pub fn on_powers(&mut self, from: NodeId, windows: &Range<Window>, feeders: &[FeederPower]) {
        let Some(Answers { powers, .. }) = self.on_answer(from, windows) else { return };
        powers.extend(feeders.iter().filter(|it| windows.contains(&it.window)));
    }

    pub fn on_commands(&mut self, from: NodeId, windows: &Range<Window>, issued: &[Issued]) {
        let Some(Answers { commands, .. }) = self.on_answer(from, windows) else { return };
        commands.extend(issued.iter().map(|issued| Logged::new(from, issued)));
        commands.sort_by_key(|command| command.fence);
        commands.dedup();
    }

    fn on_answer(&mut self, from: NodeId, windows: &Range<Window>) -> Option<&mut Answers> {
        let mut asked = self.lanes.iter_mut().flat_map(|lane| &mut lane.asked);
        let asked = asked.find(|it| it.answers.key.windows() == *windows)?;
        asked.awaited.remove(&from);
        Some(&mut asked.answers)
    }

    /// It asks every controller, and each gateway that `may_have_owned` a feeder from some window on.
    pub fn tick(
        &mut self,
        (now, window): (Mono, Window),
        region: RegionId,
        (map, may_have_owned): (&ClusterMap, impl Fn(u16, Window) -> bool),
        out: &mut Outbox,
    ) -> Vec<Answers> {
        let is_down = |node: &NodeId| map.nodes.get(node).is_some_and(|it| it.state == NodeState::Down);
        for (_, keys) in self.owed.extract_if(.., |node, _| !is_down(node)) {
            add_newest(&mut self.wanted, keys);
        }
        let key = |ago| ChunkKey::containing(Step::Window, window.minus(ago));
        let oldest = key(if self.is_held_up { HORIZON_WINDOWS } else { window.0 });
        let ages = [key(HORIZON_WINDOWS)..key(OPEN_WINDOWS), oldest..key(HORIZON_WINDOWS)];
        let mut come = Vec::new();
        for ((lane, keys), rest) in self.lanes.iter_mut().zip(ages).zip([Duration::ZERO, OLD_EVERY]) {
            if let Some(asked) = lane.asked.take_if(|it| it.awaited.is_empty() || now >= it.until) {
                add_newest(&mut self.wanted, (!asked.awaited.is_empty()).then_some(asked.answers.key));
                come.push(asked.answers);
            }
            if lane.asked.is_some() || now < lane.next {
                continue;
            }
            let turn = keys.start..lane.last.unwrap_or(keys.end).clamp(keys.start, keys.end);
            let newest = |keys| self.wanted.range(keys).next_back().copied();
            let Some(key) = newest(turn).or_else(|| newest(keys)) else { continue };
            let owners =
                map.with_role(Role::Gateway).filter(|it| may_have_owned(it.0.index, key.windows().start));
            let keepers = owners.chain(map.with_role(Role::Controller));
            let (down, awaited): (BTreeSet<_>, _) = keepers.map(|(node, _)| node).partition(is_down);
            down.into_iter().for_each(|node| add_newest(self.owed.entry(node).or_default(), [key]));
            for node in &awaited {
                let windows = key.windows();
                out.send(
                    *node,
                    match node.role {
                        Role::Gateway => Message::Power(PowerMessage::Repeat { region, windows }),
                        _ => Message::Control(ControlMessage::Repeat { region, windows }),
                    },
                );
            }
            self.wanted.remove(&key);
            let answers = Answers { key, powers: Vec::new(), commands: Vec::new() };
            let asked = Asked { awaited, until: now + ANSWERS_TIMEOUT, answers };
            *lane = Lane { asked: Some(asked), last: Some(key), next: now + rest };
        }
        come
    }
}
