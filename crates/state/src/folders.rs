//! The [committed folder](nordlicht_core::folder) of each gateway and aggregator, and when the cluster can spare one.
//!
//! A folder can be spared if all that it holds is also with a *witness*: another node that is seen to run on its own
//! committed folder. So of two holders that return on other folders, at once or in turn, the second waits until the first
//! has been refilled.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nordlicht_core::catalogue::{Catalogue, has_archive};
use nordlicht_core::folder::{FolderId, Wait};
use nordlicht_core::message::history::AggregatorReport;
use nordlicht_core::{ClusterMap, NodeId, Role};
use nordlicht_wire::{RegionId, Window};
use serde::{Deserialize, Serialize};

use super::{Cluster, LastKnown, State};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Folders {
    /// Counts the changes.
    pub version: u64,
    committed: BTreeMap<NodeId, Committed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Committed {
    id: FolderId,
    /// An aggregator's folder has replaced another, and has yet to be refilled from the other owners.
    lacks_history: bool,
    /// The boot of a gateway that the catalogue had checked last when this folder replaced another.
    checked_before: Option<u64>,
}

/// An entry of the log. The entry is void unless the folders are still those of version `basis`, since two nodes must not
/// each be spared on the strength of the other.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FolderChanges {
    pub basis: u64,
    /// Nodes that have had no committed folder, and whose data, if any, is in this one.
    pub first: Vec<(NodeId, FolderId)>,
    /// Nodes whose former folders are given up.
    pub replaced: Vec<(NodeId, FolderId)>,
    /// Aggregators that have fetched all history from the other owners.
    pub refilled: Vec<NodeId>,
}

impl FolderChanges {
    pub fn is_empty(&self) -> bool {
        self.first.is_empty() && self.replaced.is_empty() && self.refilled.is_empty()
    }
}

impl Folders {
    pub fn of(&self, node: NodeId) -> Option<FolderId> {
        self.committed.get(&node).map(|committed| committed.id)
    }

    pub fn lacks_history(&self, aggregator: NodeId) -> bool {
        self.committed.get(&aggregator).is_some_and(|committed| committed.lacks_history)
    }

    /// Whether the gateway's folder has replaced another since the catalogue checked this `boot`.
    pub fn is_replaced_since(&self, gateway: NodeId, boot: u64) -> bool {
        self.committed.get(&gateway).is_some_and(|committed| committed.checked_before == Some(boot))
    }

    pub(super) fn is_unused(&self) -> bool {
        self.version == 0
    }
}

impl State {
    pub fn folders(&self) -> &Folders {
        &self.additions.folders
    }

    pub(super) fn change_folders(&mut self, changes: &FolderChanges) {
        let folders = &mut self.additions.folders;
        let Some(cluster) = self.cluster.as_mut().filter(|_| changes.basis == folders.version) else {
            return;
        };
        folders.version += 1;
        for &(node, id) in &changes.first {
            folders.committed.insert(node, Committed { id, lacks_history: false, checked_before: None });
        }
        for &(node, id) in &changes.replaced {
            let disk = cluster.catalogue.disks.get(&node.index).filter(|_| node.role == Role::Gateway);
            let checked_before = disk.map(|disk| disk.stamp.boot);
            let new = Committed { id, lacks_history: node.role == Role::Aggregator, checked_before };
            let former = folders.committed.insert(node, new);
            let is_empty = disk.is_some_and(|disk| disk.log_saved == 0);
            let is_unknown = |it: &Committed| {
                it.checked_before.is_some() && (it.checked_before == checked_before || is_empty)
            };
            if let Some(former) = former.filter(is_unknown) {
                expect_unknown_log(Arc::make_mut(&mut cluster.catalogue), node.index, former.id);
            }
        }
        for node in &changes.refilled {
            folders.committed.entry(*node).and_modify(|committed| committed.lacks_history = false);
        }
        self.forget_folders_of_removed_nodes();
    }

    /// A restore undoes no commit of a gateway's folder that a memo tells of.
    pub(super) fn recall_folders(&mut self, last: &LastKnown) {
        let folders = &mut self.additions.folders;
        folders.version = folders.version.max(last.folders_version) + 1;
        for (&gateway, &id) in &last.folders {
            let node = Role::Gateway.node(gateway);
            if folders.of(node) != Some(id) {
                folders.committed.insert(node, Committed { id, lacks_history: false, checked_before: None });
            }
        }
        self.forget_folders_of_removed_nodes();
    }

    pub(super) fn forget_folders_of_removed_nodes(&mut self) {
        let Some(cluster) = &self.cluster else { return };
        self.additions.folders.committed.retain(|node, _| cluster.map.nodes.contains_key(node));
    }
}

/// The gateway gives up a folder that the catalogue never got to check, or found empty, and may have acked readings there. The log that the
/// catalogue knows is an earlier one, and must not pass for whole if it returns.
fn expect_unknown_log(catalogue: &mut Catalogue, gateway: u16, folder: FolderId) {
    catalogue.disks.entry(gateway).and_modify(|disk| (disk.log_run, disk.log_saved) = (folder.0, u64::MAX));
}

/// Whether anything may have been saved by a node that has no committed folder: before format 6, or after a backup.
pub fn may_have_served(cluster: &Cluster, node: NodeId) -> bool {
    let catalogue = &cluster.catalogue;
    node.role == Role::Gateway
        && (catalogue.disks.contains_key(&node.index)
            || cluster.stocked.contains(&node.index)
            || is_unheard_since_restore(catalogue, node.index))
}

/// Each aggregator among them has its last report.
pub type Witnesses<'a> = BTreeMap<NodeId, Option<&'a AggregatorReport>>;

/// Whether the cluster can do without all that the node has saved.
pub fn can_spare(
    cluster: &Cluster,
    folders: &Folders,
    node: NodeId,
    witnesses: &Witnesses,
) -> Result<(), Wait> {
    let is_away = |index: &u16| !witnesses.contains_key(&node.role.node(*index));
    let away = match node.role {
        Role::Gateway => needed_gateways(&cluster.catalogue, node.index, is_away),
        _ => needed_aggregators(&cluster.map, folders, node.index, witnesses),
    };
    match away.ok_or(Wait::LastCopy)? {
        away if away.is_empty() => Ok(()),
        away => Err(Wait::Away(away.into_iter().map(|index| node.role.node(index)).collect())),
    }
}

/// The gateways that are away, and have the other copies of some of this gateway's readings. None if it has a last copy.
fn needed_gateways(
    catalogue: &Catalogue,
    gateway: u16,
    is_away: impl Fn(&u16) -> bool,
) -> Option<BTreeSet<u16>> {
    let has_torn_off_readings = catalogue.unvouched.iter().any(|it| it.is_torn && it.witness == gateway);
    if has_torn_off_readings || catalogue.last_blocks_on(gateway).next().is_some() {
        return None;
    }
    let sealed = catalogue.periods.held().map(|held| &held.holders);
    let logged = catalogue.tenures.iter().flatten().map(|tenure| &tenure.holders);
    let mut needed = BTreeSet::new();
    for holders in sealed.chain(logged).filter(|holders| holders.contains(&gateway) && !has_archive(holders))
    {
        let others = holders.iter().copied().filter(|holder| *holder != gateway);
        others.clone().next()?;
        if others.clone().all(|other| is_away(&other)) {
            needed.extend(others);
        }
    }
    // The backup doesn't say with which other gateway this one has saved readings since.
    if is_unheard_since_restore(catalogue, gateway) {
        let all_time = Window(0)..Window::NEVER;
        if catalogue.relies_on_strays(&all_time) {
            return None;
        }
        let partners =
            catalogue.untracked_logs(&all_time).filter(|it| *it != gateway && !catalogue.had_left(*it));
        needed.extend(partners.filter(is_away));
    }
    Some(needed)
}

fn is_unheard_since_restore(catalogue: &Catalogue, gateway: u16) -> bool {
    catalogue.strays(&(Window(0)..Window::NEVER)).any(|stray| stray == gateway)
}

/// The aggregators that are away, and share a region with this one. None if no other has the history of some region.
///
/// An aggregator that stood in while the owners were away has nothing of the time before. So one witness will do only if it
/// has fetched the region from a keeper that is now away. Otherwise all other keepers must be witnesses.
fn needed_aggregators(
    map: &ClusterMap,
    folders: &Folders,
    aggregator: u16,
    witnesses: &Witnesses,
) -> Option<BTreeSet<u16>> {
    let is_whole = |keeper: &u16| !folders.lacks_history(Role::Aggregator.node(*keeper));
    let witness = |keeper: &u16| witnesses.get(&Role::Aggregator.node(*keeper));
    let mut needed = BTreeSet::new();
    for (region, owners) in (0..=RegionId::MAX).zip(&map.owners) {
        let keepers = owners.serving.iter().chain(&owners.leaving).copied();
        if keepers.clone().all(|keeper| keeper != aggregator) {
            continue;
        }
        let others = keepers.filter(|keeper| *keeper != aggregator);
        let has_fetched = |keeper: u16| {
            let held = witness(&keeper).and_then(|report| (*report)?.regions.get(&region));
            held.is_some_and(|it| {
                it.fetched_from.iter().any(|from| is_whole(from) && witness(from).is_none())
            })
        };
        others.clone().find(is_whole)?;
        if !others.clone().filter(is_whole).any(has_fetched) {
            needed.extend(others.filter(|other| witness(other).is_none()));
        }
    }
    Some(needed)
}
