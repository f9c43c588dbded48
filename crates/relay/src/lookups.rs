//! Hellos of devices that the relay doesn't know, which wait while a coordinator is asked for their seats.

use std::time::Duration;

use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::message::roster::{DEVICES_IN_A_QUESTION, RosterQuestion};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_wire::DeviceId;
use rustc_hash::FxHashMap;

/// More are dropped, and their devices greet again.
const MAX_WAITING: usize = 1 << 14;
/// After this, the next coordinator is asked.
const RETRY: Duration = Duration::from_millis(100);
const LIFE: Duration = Duration::from_secs(1);

pub struct Lookups<T> {
    me: NodeId,
    /// With the time of arrival.
    waiting: FxHashMap<DeviceId, (Mono, T)>,
    unasked: Vec<DeviceId>,
    next_retry: Mono,
    rotation: usize,
}

impl<T> Lookups<T> {
    pub fn new(me: NodeId) -> Self {
        Self { me, waiting: FxHashMap::default(), unasked: Vec::new(), next_retry: Mono(0), rotation: 0 }
    }

    /// False if there is no room, or if something waits for that device already.
    pub fn add(&mut self, arrived: Mono, device: DeviceId, item: T) -> bool {
        if self.waiting.len().max(self.unasked.len()) >= MAX_WAITING || self.waiting.contains_key(&device) {
            return false;
        }
        self.waiting.insert(device, (arrived, item));
        self.unasked.push(device);
        true
    }

    pub fn take(&mut self, device: DeviceId) -> Option<(Mono, T)> {
        self.waiting.remove(&device)
    }

    pub fn ask(&mut self, now: Mono, map: &ClusterMap, out: &mut Outbox) {
        if now >= self.next_retry && !self.waiting.is_empty() {
            self.next_retry = now + RETRY;
            self.waiting.retain(|_, (arrived, _)| now.since(*arrived) < LIFE);
            let overdue = self.waiting.iter().filter(|(_, (arrived, _))| now.since(*arrived) >= RETRY);
            let before = self.unasked.len();
            self.unasked.extend(overdue.map(|(device, _)| *device));
            self.rotation += usize::from(self.unasked.len() > before);
        }
        if self.unasked.is_empty() {
            return;
        }
        if let Some(coordinator) = self.coordinator(map) {
            for devices in self.unasked.chunks(DEVICES_IN_A_QUESTION) {
                let (version, question) = (map.roster_version, RosterQuestion::Seats(devices.to_vec()));
                out.send(coordinator, Message::Member(MemberMessage::AskRoster { id: 0, version, question }));
            }
        }
        self.unasked.clear();
    }

    /// The first choice is one that is up and in the relay's own site. Neighbours choose different ones.
    fn coordinator(&self, map: &ClusterMap) -> Option<NodeId> {
        let mut all: Vec<_> = map.with_role(Role::Coordinator).collect();
        let (count, site) = (all.len().max(1), map.nodes.get(&self.me).map(|info| &info.site));
        all.rotate_left(usize::from(self.me.index) % count);
        all.sort_by_key(|(_, info)| (info.state == NodeState::Down, Some(&info.site) != site));
        all.get(self.rotation % count).map(|(node, _)| *node)
    }
}
