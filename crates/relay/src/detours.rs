//! Devices that are welcomed to a former seat for a while, since they still have readings of it.
//!
//! A hello doesn't say which seat its device needs. The gateway that turns those readings away does.

use std::time::Duration;

use nordlicht_core::{ClusterMap, Mono};
use nordlicht_wire::{DeviceId, Place, RegionId, Seat};
use rustc_hash::FxHashMap;

/// Longer than the time between two routine hellos.
const LIFE: Duration = Duration::from_secs(25);
/// Regions are counted in 16 bits, so no command is for this one.
const NO_REGION: RegionId = RegionId::MAX;
const MOST: usize = 1 << 20;

#[derive(Default)]
pub struct Detours {
    seats: FxHashMap<DeviceId, (Seat, Mono)>,
    next_sweep: Mono,
}

impl Detours {
    pub fn set(&mut self, now: Mono, device: DeviceId, seat: Option<Seat>) {
        if now >= self.next_sweep {
            self.next_sweep = now + LIFE;
            self.seats.retain(|_, (_, until)| now < *until);
        }
        match seat.filter(|_| self.seats.len() < MOST) {
            Some(seat) => self.seats.insert(device, (seat, now + LIFE)),
            None => self.seats.remove(&device),
        };
    }

    /// Changes only where the device sends its readings. One that is revoked gets no commands and no vote by this.
    pub fn apply(&self, now: Mono, device: DeviceId, own: Option<Place>, map: &ClusterMap) -> Option<Place> {
        let detour = || {
            let (seat, _) = *self.seats.get(&device).filter(|(_, until)| now < *until)?;
            let (gateways, relays) = (map.gateway_addresses(seat.feeder)?, map.relay_addresses(seat.feeder)?);
            let bare = Place {
                ticket: None,
                seat,
                feeder: seat.feeder,
                region: NO_REGION,
                rank: u8::MAX,
                gateways,
                relays,
            };
            Some(Place { seat, gateways, ..own.unwrap_or(bare) })
        };
        detour().or(own)
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::settings::Droop;
    use nordlicht_core::{NodeInfo, NodeState, Placement, Role, Settings};

    use super::*;

    #[test]
    fn a_device_is_welcomed_to_a_former_seat_only_while_a_gateway_asks_for_that() {
        let node = |(role, index): (Role, u16)| {
            let peer = ([127, 0, role as u8, 1], index).into();
            (
                role.node(index),
                NodeInfo { peer, public: Some(peer), site: String::new(), state: NodeState::Up },
            )
        };
        let nodes = [(Role::Gateway, 0), (Role::Gateway, 1), (Role::Relay, 0)].map(node).into();
        let placements = Vec::from_iter((0..2).map(|owner| Placement {
            epoch: 1,
            owner,
            copy: 1 - owner,
            relays: [0; 2],
        }));
        let (owners, settings) = (Vec::new(), Settings::new(2, Droop::default()));
        let map = ClusterMap { version: 1, nodes, placements, owners, roster_version: 1, settings };
        let [former, newest] = [0, 1].map(|feeder| Seat { feeder, index: 0 });
        let (gateways, relays) = (map.gateway_addresses(1).unwrap(), map.relay_addresses(1).unwrap());
        let own = Place { seat: newest, feeder: 1, region: 1, rank: 3, gateways, relays, ticket: None };
        let told = |detours: &Detours, now, own| {
            detours.apply(now, 7, own, &map).map(|it| (it.seat, it.gateways[0].port(), it.region, it.rank))
        };

        let mut detours = Detours::default();
        detours.set(Mono(0), 7, Some(former));
        assert_eq!(told(&detours, Mono(1), Some(own)), Some((former, 0, 1, 3)));
        assert_eq!(detours.apply(Mono(1), 7, Some(own), &map).unwrap().feeder, 1);
        assert_eq!(told(&detours, Mono(1), None), Some((former, 0, NO_REGION, u8::MAX)));
        assert_eq!(told(&detours, Mono(0) + LIFE, None), None);
        detours.set(Mono(2), 7, None);
        assert_eq!(told(&detours, Mono(3), Some(own)), Some((newest, 1, 1, 3)));
    }
}
