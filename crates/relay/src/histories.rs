//! What only the public network can tell a relay about its cluster: that all disks have gone back, or that it has been
//! restored elsewhere and runs on as a double.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_core::member::REPORT;
use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::{ClusterMap, Message, Mono, Outbox, Role};
use nordlicht_wire::{DeviceId, MasterKeys, Rejected, Reminder};

/// Devices are heard only for so long after the relay has begun to serve. One that ran before is a witness itself.
const HEARING: Duration = Duration::from_secs(120);
/// Over twice the [quorum](nordlicht_core::witnesses::quorum), so that liars can't crowd one out.
const KEPT: usize = 64;
/// A restored cluster repeats its word with each of its reports.
const REPLACED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Histories {
    serves_since: Option<Mono>,
    /// The highest versions that devices have had before a leap.
    reminders: BTreeMap<DeviceId, u64>,
    next_word: Mono,
    /// The version of the restore that has replaced it, and until when that counts.
    replaced: (u64, Mono),
    /// That with which its own cluster warns the former relays. Their addresses may be forwarded to the new ones.
    pub own_restore: u64,
}

impl Histories {
    /// The device must be enrolled.
    pub fn on_device(&mut self, now: Mono, device: DeviceId, version: u64) {
        if self.is_hearing(now) {
            self.reminders.insert(device, version);
            let lowest = self.reminders.iter().min_by_key(|it| it.1).map(|it| *it.0);
            lowest.filter(|_| self.reminders.len() > KEPT).map(|it| self.reminders.remove(&it));
        }
    }

    /// It counts only from the address of one of this cluster's own relays. No rehearsal has taken that over.
    pub fn on_restored(
        &mut self,
        now: Mono,
        (from, frame): (SocketAddr, &[u8]),
        keys: &MasterKeys,
        map: &ClusterMap,
    ) -> Result<(), Rejected> {
        let mut masters = keys.next.iter().chain([&keys.current]);
        let word =
            masters.find_map(|it| Reminder::open(frame, &it.servers_key()).ok()).ok_or(Rejected::Forged)?;
        let mut relays = map.with_role(Role::Relay).filter_map(|(_, info)| info.public);
        // The roster's version leaps at a restore, and unlike the map's, at no restart.
        if word.version > map.roster_version.max(self.own_restore) + Reminder::LEAP
            && relays.any(|it| it.ip() == from.ip().to_canonical())
        {
            if !self.is_replaced(now) {
                tracing::error!(
                    "the cluster has been restored on other machines, so this relay serves no more"
                );
            }
            self.replaced = (word.version, now + REPLACED_FOR);
        }
        Ok(())
    }

    /// Its devices must then hear nothing from it, so that they look for the others.
    pub fn is_replaced(&self, now: Mono) -> bool {
        now < self.replaced.1 && self.replaced.0 > self.own_restore + Reminder::LEAP
    }

    /// Only the coordinators know which versions their log has leapt over.
    pub fn tell(&mut self, now: Mono, map: &ClusterMap, out: &mut Outbox) {
        if self.is_hearing(now) && now >= self.next_word && !self.reminders.is_empty() {
            self.next_word = now + REPORT / 4;
            let word = MemberMessage::DevicesHad(self.reminders.values().copied().collect());
            map.with_role(Role::Coordinator).for_each(|(to, _)| out.send(to, Message::Member(word.clone())));
        }
    }

    fn is_hearing(&mut self, now: Mono) -> bool {
        now.since(*self.serves_since.get_or_insert(now)) < HEARING
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::{NodeInfo, NodeState, Settings};
    use nordlicht_wire::MasterKey;

    use super::*;

    #[test]
    fn only_a_later_history_at_a_relays_address_replaces_it() {
        let (kept, master) = (SocketAddr::from(([10, 0, 0, 1], 1)), MasterKey([1; 32]));
        let info = NodeInfo { peer: kept, public: Some(kept), site: String::new(), state: NodeState::Down };
        let (settings, (placements, owners)) = (Settings::new(1, Default::default()), Default::default());
        let nodes = [(Role::Relay.node(2), info)].into();
        let map = ClusterMap { version: 1 << 51, nodes, placements, owners, roster_version: 1, settings };
        let replaces = |from, version, key| {
            let (mut histories, frame) =
                (Histories::default(), Reminder { device: None, unique: 0, version }.seal(&key));
            _ = histories.on_restored(Mono(0), (from, &frame), &master.clone().into(), &map);
            histories.is_replaced(Mono(1))
        };
        assert!(replaces(kept, 1 << 50, master.servers_key()));
        for is_told_first in [true, false] {
            let mut histories =
                Histories { own_restore: u64::from(is_told_first) << 50, ..Histories::default() };
            let mut is_replaced_by = |version| {
                let frame = Reminder { device: None, unique: 0, version }.seal(&master.servers_key());
                histories.on_restored(Mono(0), (kept, &frame), &master.clone().into(), &map).unwrap();
                histories.own_restore = 1 << 50;
                histories.is_replaced(Mono(1))
            };
            let words = [1 << 50, 1 << 51, 1 << 50];
            assert_eq!(words.map(&mut is_replaced_by), [false, true, true], "its own word has come back");
        }
        assert!(!replaces(kept, 60, master.servers_key()), "it is of that history itself");
        assert!(!replaces(([10, 0, 0, 2], 1).into(), 1 << 50, master.servers_key()), "a rehearsal");
        assert!(!replaces(kept, 1 << 50, master.device_key(0)), "a stolen device");
    }
}
