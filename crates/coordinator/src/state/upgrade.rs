//! What a state that was built from format 1 still lacks.
//!
//! Coordinators took their snapshots at different entries, so each has replayed a different part of the old log by
//! today's rules. They agree again because this runs at the same entry on all: the first boot of this release.

use std::sync::Arc;

use super::Cluster;

/// Sets each field that format 1 lacked from fields that it had, whatever the replay has left there.
pub fn upgrade(cluster: &mut Cluster, version: u64) {
    let map = Arc::make_mut(&mut cluster.map);
    map.version = version;
}
