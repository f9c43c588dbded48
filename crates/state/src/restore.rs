//! A cluster that starts from a backup starts stopped, since orders may have been rolled back.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use nordlicht_core::message::admin::{AuditEntry, Order};
use nordlicht_core::message::member::Place;
use nordlicht_core::{ClusterTime, NodeId, NodeInfo, Role};
use nordlicht_wire::Window;
use serde::{Deserialize, Serialize};

use super::{Format, History, State};

/// How many former places are remembered, of coordinators and of relays.
const FORMER_KEPT: usize = 16;
/// In the audit log.
pub(super) const WHO: &str = "the coordinators";

/// What the coordinators know of the copies that they start from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restore {
    pub ends: ClusterTime,
    pub last_index: u64,
    /// Those of the config, unless it names more than the backup's, which all answer.
    pub coordinators: Option<BTreeMap<u16, NodeInfo>>,
}

/// Gives the version of the entry at `index` to all that a node may have a later one of.
pub fn outrank(state: &mut State, index: u64, coordinators: Option<&BTreeMap<u16, NodeInfo>>) {
    let Some(cluster) = &mut state.cluster else { return };
    let version = state.history.base + index;
    (state.history.restored, state.history.restored_index) = (version, index);
    let (map, voters) = (Arc::make_mut(&mut cluster.map), &mut state.epochs.voters);
    (map.roster_version, Arc::make_mut(&mut cluster.roster).version) = (version, version);
    map.placements.iter_mut().for_each(|placement| placement.epoch = version);
    map.owners.iter_mut().for_each(|owners| owners.epoch = version);
    (voters.version, voters.settings) = (version, version);
    if let Some(coordinators) = coordinators {
        (voters.current, voters.next) = (coordinators.keys().copied().collect(), None);
        let is_gone =
            |node: &NodeId| node.role == Role::Coordinator && !coordinators.contains_key(&node.index);
        for (node, info) in map.nodes.extract_if(.., |node, _| is_gone(node)) {
            note_former(&mut state.history, node, info.peer);
        }
        cluster.draining.retain(|node| node.role != Role::Coordinator);
        for (&index, info) in coordinators {
            map.nodes.entry(Role::Coordinator.node(index)).or_insert_with(|| info.clone());
        }
    }
}

/// Until the operator resumes, a node may turn up on another machine, or in another site, than the backup names.
pub fn locate(state: &mut State, version: u64, node: NodeId, place: &Place) {
    let Some(cluster) = state.cluster.as_mut().filter(|it| it.map.settings.restored_to.is_some()) else {
        return;
    };
    if let Some(old) = cluster.map.nodes.get(&node).filter(|it| Place::of(it) != *place) {
        if old.peer != place.peer {
            note_former(&mut state.history, node, old.peer);
        }
        let left = old.public.filter(|_| old.public != place.public && node.role == Role::Relay);
        if let Some(address) = left.filter(|_| state.format >= Format::V5) {
            remember(&mut state.additions.former_relays, address);
        }
        let Place { peer, public, site } = place.clone();
        let map = Arc::make_mut(&mut cluster.map);
        map.version = version;
        map.nodes.entry(node).and_modify(|info| (info.peer, info.public, info.site) = (peer, public, site));
    }
}

fn note_former(history: &mut History, node: NodeId, address: SocketAddr) {
    if node.role == Role::Coordinator {
        remember(&mut history.former, (node.index, address));
    }
}

fn remember<T: PartialEq>(former: &mut Vec<T>, place: T) {
    if !former.contains(&place) {
        former.push(place);
        former.drain(..former.len().saturating_sub(FORMER_KEPT));
    }
}

pub fn stop(state: &mut State, version: u64, at: ClusterTime, restored_to: ClusterTime) {
    let Some(cluster) = &mut state.cluster else { return };
    let map = Arc::make_mut(&mut cluster.map);
    (map.version, map.settings.version) = (version, version);
    (map.settings.emergency_stop, map.settings.restored_to) = (true, Some(restored_to));
    let catalogue = Arc::make_mut(&mut cluster.catalogue);
    catalogue.restore(version);
    let sites = map.with_role(Role::Gateway).map(|(node, info)| (node.index, info.site.clone()));
    let until = if state.history.tentative_since.is_some() { Window::NEVER } else { at.window() };
    catalogue.undo(restored_to, until, sites.collect());
    let (order, note) = (Order::EmergencyStop { stop: true }, note(at, restored_to, state.format));
    state.enter(AuditEntry { number: 0, at, token: 0, who: WHO.to_owned(), order, version, note });
}

pub fn is_by_coordinators(entry: &AuditEntry) -> bool {
    (entry.token, entry.who.as_str()) == (0, WHO)
}

pub fn is_stop(entry: &AuditEntry) -> bool {
    is_by_coordinators(entry) && matches!(entry.order, Order::EmergencyStop { .. })
}

/// That of its stop.
pub fn note(at: ClusterTime, restored_to: ClusterTime, format: Format) -> String {
    let undone = if format >= Format::V6 {
        "orders are undone, and enrolments that neither a gateway nor the archive still has"
    } else {
        "orders, enrolments and revocations are undone"
    };
    let seconds = at.ms().saturating_sub(restored_to.ms()) / 1000;
    format!("restored from a backup that ends {seconds} s earlier; later {undone}")
}

pub fn revoke_again(state: &mut State, version: u64, at: ClusterTime, tokens: &[u64]) {
    for &id in tokens {
        let Some(cluster) = state.cluster.as_mut().filter(|it| !it.map.settings.revoked_tokens.contains(&id))
        else {
            continue;
        };
        let map = Arc::make_mut(&mut cluster.map);
        (map.version, map.settings.version) = (version, version);
        map.settings.revoked_tokens.insert(id);
        let (order, note) = (Order::RevokeToken { id }, "it had been revoked after the backup".to_owned());
        state.enter(AuditEntry { number: 0, at, token: 0, who: WHO.to_owned(), order, version, note });
    }
}
