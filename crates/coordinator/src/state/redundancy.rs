//! The drains and removals that would cost the cluster a copy, or its ability to lose a site.

use std::collections::BTreeSet;

use nordlicht_core::catalogue::{Holdings, has_archive};
use nordlicht_core::message::admin::Refusal;
use nordlicht_core::{ClusterMap, NodeId, NodeState, Role};
use nordlicht_wire::Window;

use super::{Cluster, Format};
use crate::catalogue::missing;

/// Refuses to go from nodes of a role that outlast any one site to nodes that don't.
pub fn check_drain(cluster: &Cluster, node: NodeId) -> Result<(), Refusal> {
    let (None, Some(site)) =
        (vital_site(cluster, node.role, None), vital_site(cluster, node.role, Some(node)))
    else {
        return Ok(());
    };
    let effect = match node.role {
        Role::Gateway => "take both copies of every reading",
        Role::Coordinator => "leave no majority of coordinators, and so no lease",
        Role::Controller => "leave no controller",
        Role::Relay => "leave no relay",
        Role::Aggregator => "leave no aggregator",
    };
    Err(Refusal::NeedsForce(format!(
        "without {node}, the loss of site {site:?} would {effect}; add one in another site first"
    )))
}

/// Gateways on one machine are never a pair while the map has another, so such a drain would never end.
pub fn check_machines(cluster: &Cluster, node: NodeId) -> Result<(), Refusal> {
    let gateways = || cluster.map.with_role(Role::Gateway);
    let has_work = cluster.stocked.contains(&node.index)
        || cluster.map.placements.iter().any(|it| [it.owner, it.copy].contains(&node.index));
    let staying = gateways().filter(|(it, _)| *it != node && !cluster.draining.contains(it));
    match Vec::from_iter(BTreeSet::from_iter(staying.map(|(_, info)| info.peer.ip())))[..] {
        [only] if has_work && gateways().any(|(it, info)| it == node && info.peer.ip() != only) => {
            Err(Refusal::Conflict(format!(
                "without {node}, every gateway would be on {only}, and a reading needs two machines; add a gateway on \
             another one first"
            )))
        }
        _ => Ok(()),
    }
}

/// A site without which too few of a role would be left, once the drains are over and `leaving` has gone too.
fn vital_site(cluster: &Cluster, role: Role, leaving: Option<NodeId>) -> Option<&str> {
    let stays = |node: &NodeId| Some(*node) != leaving && !cluster.draining.contains(node);
    let staying = || cluster.map.with_role(role).filter(|(node, _)| stays(node)).map(|(_, info)| info);
    let needed = if role == Role::Coordinator { staying().count() / 2 + 1 } else { 1 };
    let left = |site: &str| staying().filter(|it| it.state == NodeState::Up && it.site != site).count();
    staying().map(|info| info.site.as_str()).find(|site| left(site) < needed)
}

/// A gateway that runs keeps what only one other site has, for as long as a gateway that stays could take its place.
/// One that has been away for too long is done without, and these copies are then deleted.
pub fn check_sites_of_copies(cluster: &Cluster, gateway: NodeId) -> Result<(), Refusal> {
    let Some(own) = cluster.map.nodes.get(&gateway).filter(|_| runs(cluster, gateway)) else { return Ok(()) };
    let site = |it: &u16| cluster.map.nodes.get(&Role::Gateway.node(*it)).map(|info| &info.site);
    let is_vital = |holders: &[u16]| {
        let others = BTreeSet::from_iter(holders.iter().filter(|it| **it != gateway.index).filter_map(site));
        let mut staying = cluster.map.with_role(Role::Gateway).filter(|it| !cluster.draining.contains(&it.0));
        holders.contains(&gateway.index)
            && !has_archive(holders)
            && others.len() == 1
            && !others.contains(&own.site)
            && staying.any(|(_, info)| !others.contains(&info.site))
    };
    match Holdings::new(&cluster.catalogue, &(Window(0)..Window::NEVER)).feeders(is_vital).len() {
        0 => Ok(()),
        count => Err(Refusal::Conflict(format!(
            "without {gateway}, some readings of {count} feeders would be in one site; try again once it has drained"
        ))),
    }
}

/// A file leaves the gateways only once its object has just been read, so a gateway that runs hands the last copy on.
pub fn check_archived(cluster: &Cluster, gateway: NodeId) -> Result<(), Refusal> {
    if !(runs(cluster, gateway) && cluster.draining.contains(&gateway)) {
        return Ok(());
    }
    let stays = |it: NodeId| runs(cluster, it) && !cluster.draining.contains(&it);
    let is_last = |holders: &[u16]| {
        holders.contains(&gateway.index)
            && has_archive(holders)
            && !holders.iter().any(|it| stays(Role::Gateway.node(*it)))
    };
    match Holdings::new(&cluster.catalogue, &(Window(0)..Window::NEVER)).sealed_bytes(is_last) {
        0 => Ok(()),
        bytes => Err(Refusal::Conflict(format!(
            "{gateway} still has the last copy outside the archive of {} MB of readings; try again once it has drained",
            bytes.div_ceil(1_000_000)
        ))),
    }
}

/// The gateways that have not been heard since a restore, and are down.
pub fn strays(cluster: &Cluster) -> Vec<NodeId> {
    let all = cluster.catalogue.strays(&(Window(0)..Window::NEVER)).map(|it| Role::Gateway.node(it));
    all.filter(|it| !runs(cluster, *it)).collect()
}

/// Nothing says what two of those have saved.
pub fn check_strays(cluster: &Cluster, gateway: NodeId) -> Result<(), Refusal> {
    let away = strays(cluster);
    match away.iter().find(|it| **it != gateway).filter(|_| away.contains(&gateway)) {
        None => Ok(()),
        Some(other) => Err(Refusal::NeedsForce(format!(
            "neither {gateway} nor {other} has been heard since the restore, so removing it may lose what they have \
             saved beyond a cut; bring one back"
        ))),
    }
}

/// One that can't read its disk counts as down.
pub fn runs(cluster: &Cluster, gateway: NodeId) -> bool {
    cluster.map.nodes.get(&gateway).is_some_and(|info| info.state != NodeState::Down)
        && cluster.catalogue.disks.get(&gateway.index).is_none_or(|disk| !disk.stamp.unreadable)
}

/// A gateway that runs may go once everything has two other copies, and one that is down if everything has one.
pub fn check_removal(cluster: &Cluster, gateway: NodeId, format: Format) -> Result<(), Refusal> {
    let runs = |node| runs(cluster, node);
    let holdings = Holdings::new(&cluster.catalogue, &(Window(0)..Window::NEVER));
    let with_others_under = |least: usize| {
        move |holders: &[u16]| {
            let others = holders.iter().filter(|it| **it != gateway.index && runs(Role::Gateway.node(**it)));
            holders.contains(&gateway.index) && !has_archive(holders) && others.count() < least
        }
    };
    let mut damaged = cluster.catalogue.damage.copies.get(&gateway.index).into_iter().flatten();
    let has_unlisted =
        format >= Format::V4 && damaged.any(|id| missing::unlisted(*id, &cluster.catalogue).is_some());
    let [last, needed] = [1, 2].map(|least| holdings.feeders(with_others_under(least)).len());
    if runs(gateway) && needed > 0 {
        let megabytes = holdings.sealed_bytes(with_others_under(2)).div_ceil(1_000_000);
        Err(Refusal::Conflict(format!(
            "{gateway} still has one of the two copies of {needed} feeders' readings, {megabytes} MB of them \
             sealed; try again once it has drained"
        )))
    } else if last > 0 {
        Err(Refusal::NeedsForce(format!(
            "no running gateway has some readings of {last} feeders that {gateway} holds, so removing it may lose \
             them for good; bring it or the other holder back"
        )))
    } else if cluster.catalogue.unvouched.iter().any(|it| it.is_torn && it.witness == gateway.index) {
        Err(Refusal::NeedsForce(format!(
            "another gateway's log was torn, and only {gateway} may have its last readings, so removing it may lose \
             them for good; bring it back"
        )))
    } else if has_unlisted || cluster.catalogue.last_blocks_on(gateway.index).next().is_some() {
        Err(Refusal::NeedsForce(format!(
            "{gateway} has a damaged copy of a file of which no copy is sound, so removing it may lose the file's \
             other blocks; keep it running until the file is mended"
        )))
    } else {
        Ok(())
    }
}

/// An aggregator may go once others have taken its regions, and all its history of them.
pub fn disown(
    map: &mut ClusterMap,
    aggregator: NodeId,
    is_down: bool,
    may_lose: bool,
) -> Result<(), Refusal> {
    let owned = map.regions_of(aggregator.index).count();
    let kept = map.owners.iter().filter(|owners| owners.leaving.contains(&aggregator.index)).count();
    if !may_lose && owned > 0 {
        return Err(Refusal::Conflict(format!(
            "{aggregator} still owns {owned} regions; try again once it has drained"
        )));
    } else if !may_lose && kept > 0 {
        return Err(match is_down {
            true => Refusal::NeedsForce(format!(
                "no running aggregator is known to have all that {aggregator} has of {kept} regions, so removing it \
                 may lose part of their command log for good; bring it back"
            )),
            false => Refusal::Conflict(format!(
                "{aggregator} is still handing over {kept} regions; try again in a moment"
            )),
        });
    }
    for owners in &mut map.owners {
        owners.serving.retain(|it| *it != aggregator.index);
        owners.leaving.retain(|it| *it != aggregator.index);
        owners.joining.take_if(|it| *it == aggregator.index);
    }
    Ok(())
}
