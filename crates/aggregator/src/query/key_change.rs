//! How far the replacement of the devices' keys has come, by what gateways and relays say that they hold.

use nordlicht_api::reply::KeyChange;
use nordlicht_core::message::member::DeviceKeysHeld;
use nordlicht_core::{NodeId, Role};

use crate::query::view::View;

impl View {
    /// Such a gateway or relay serves no device that has changed its keys.
    pub(super) fn lacks_announced_keys(&self, node: NodeId) -> bool {
        let held = |node| self.report(node)?.device_keys;
        let mut announced = self.map.with_role(Role::Relay).filter_map(|(relay, _)| held(relay)?.announced);
        held(node).is_some_and(|keys| announced.any(|it| it > keys.newest))
    }

    /// Such a gateway serves no device at all.
    pub(super) fn is_ahead_of_relays(&self, node: NodeId) -> bool {
        let held = |node| self.report(node)?.device_keys;
        let announced = self.map.with_role(Role::Relay).filter_map(|(relay, _)| held(relay)?.announced);
        held(node).zip(announced.max()).is_some_and(|(keys, announced)| keys.oldest > announced)
    }

    pub(super) fn key_change(&self) -> Option<KeyChange> {
        let nodes =
            || self.map.nodes.keys().copied().filter(|it| matches!(it.role, Role::Gateway | Role::Relay));
        let held = |node: NodeId| self.report(node)?.device_keys;
        let generation = nodes().filter_map(held).map(|it| it.newest).max()?;
        let step_of = |keys: DeviceKeysHeld| match keys {
            _ if keys.oldest == generation => 3,
            _ if keys.announced == Some(generation) => 2,
            _ => u8::from(keys.newest == generation),
        };
        let steps = || nodes().filter_map(held).map(step_of);
        let step = steps().max().filter(|_| steps().any(|it| it < 3))?;
        // The second step changes nothing on a gateway.
        let due = |node: &NodeId| if node.role == Role::Gateway && step == 2 { 1 } else { step };
        let behind = nodes().filter(|node| held(*node).is_none_or(|keys| step_of(keys) < due(node)));
        let changed = nodes().filter_map(|node| Some(self.gateway_report(node)?.with_new_keys));
        Some(KeyChange {
            generation,
            step,
            nodes_behind: behind.map(|node| node.to_string()).collect(),
            devices_changed: (step < 3).then(|| changed.sum()),
        })
    }
}
