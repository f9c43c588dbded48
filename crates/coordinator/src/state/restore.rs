//! A cluster that starts from a backup starts stopped, since orders may have been rolled back.

use std::sync::Arc;

use nordlicht_core::ClusterTime;
use nordlicht_core::message::admin::{AuditEntry, Order};

use super::State;

pub fn stop(state: &mut State, version: u64, at: ClusterTime, restored_to: ClusterTime) {
    let Some(cluster) = &mut state.cluster else { return };
    // Each coordinator that noticed says so.
    if cluster.map.settings.restored_to == Some(restored_to) {
        return;
    }
    let map = Arc::make_mut(&mut cluster.map);
    (map.version, map.settings.version) = (version, version);
    (map.settings.emergency_stop, map.settings.restored_to) = (true, Some(restored_to));
    Arc::make_mut(&mut cluster.catalogue).restore(version);
    let note = format!(
        "restored from a backup that ends {} s earlier; later orders, enrolments and revocations are undone",
        at.ms().saturating_sub(restored_to.ms()) / 1000
    );
    let (who, order) = ("the coordinators".to_owned(), Order::EmergencyStop { stop: true });
    state.enter(AuditEntry { number: 0, at, token: 0, who, order, version, note });
}
