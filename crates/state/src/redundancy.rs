//! The drains and removals that would cost the cluster a copy, or its ability to lose a site.
//!
//! The `check_` functions that are public are rules of the state, and must judge old entries as they did. The `judge_`
//! ones are asked before an order is logged.

use std::collections::BTreeSet;

use nordlicht_core::catalogue::{Holdings, has_archive};
use nordlicht_core::message::admin::Refusal;
use nordlicht_core::{ClusterMap, NodeId, NodeState, Role};
use nordlicht_wire::Window;

use super::{Cluster, Format};
use crate::missing_files;

/// A drain lasts, and a node that is down may only be restarting. So it needs the force that it would need if all ran,
/// unless the drained node itself is down and holds no data.
pub fn judge_drain(cluster: &Cluster, node: NodeId, force: bool) -> Result<(), Refusal> {
    check_machines(cluster, node)?;
    let is_down = cluster.map.nodes.get(&node).is_some_and(|it| it.state == NodeState::Down);
    match force || is_down && !matches!(node.role, Role::Gateway | Role::Aggregator) {
        true => Ok(()),
        // Where the state refuses it anyway, it may have a graver reason.
        false if check_drain(cluster, node).is_err() => Ok(()),
        false => check_sites(cluster, node, |_| true),
    }
}

pub fn check_drain(cluster: &Cluster, node: NodeId) -> Result<(), Refusal> {
    check_sites(cluster, node, |state| state == NodeState::Up)
}

/// Refuses to go from nodes of a role that outlast any one site to nodes that don't.
fn check_sites(cluster: &Cluster, node: NodeId, counts: fn(NodeState) -> bool) -> Result<(), Refusal> {
    let [None, Some(site)] =
        [None, Some(node)].map(|leaving| vital_site(cluster, node.role, leaving, counts))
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
fn check_machines(cluster: &Cluster, node: NodeId) -> Result<(), Refusal> {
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
fn vital_site(
    cluster: &Cluster,
    role: Role,
    leaving: Option<NodeId>,
    counts: fn(NodeState) -> bool,
) -> Option<&str> {
    let stays = |node: &NodeId| Some(*node) != leaving && !cluster.draining.contains(node);
    let staying = || cluster.map.with_role(role).filter(|(node, _)| stays(node)).map(|(_, info)| info);
    let needed = if role == Role::Coordinator { staying().count() / 2 + 1 } else { 1 };
    let left = |site: &str| staying().filter(|it| counts(it.state) && it.site != site).count();
    staying().map(|info| info.site.as_str()).find(|site| left(site) < needed)
}

/// A gateway that runs keeps what only one other site has, for as long as a gateway that stays could take its place.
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

/// Asks only what would be left without the gateway. That it is down decides only whether `force` overrides the answer.
pub fn judge_removal(cluster: &Cluster, gateway: NodeId, force: bool) -> Result<(), Refusal> {
    let Cluster { map, catalogue, draining, stocked, .. } = cluster;
    let is_down = !runs(cluster, gateway);
    // The state refuses one that has not been drained.
    if is_down && force || !draining.contains(&gateway) {
        return Ok(());
    }
    check_strays(cluster, gateway)?;
    let site = |it: NodeId| map.nodes.get(&it).map(|info| &info.site);
    let staying = map.with_role(Role::Gateway).filter(|(it, _)| !draining.contains(it));
    let staying = BTreeSet::from_iter(staying.map(|(_, info)| &info.site));
    let running = |holders: &[u16]| {
        Vec::from_iter(holders.iter().map(|it| Role::Gateway.node(*it)).filter(|it| runs(cluster, *it)))
    };
    let left = |holders: &[u16]| running(holders).into_iter().filter(|it| !draining.contains(it));
    // An object is read again only when its file leaves the gateways. Until then it is never the last copy.
    let lacks_copy = |holders: &[u16]| left(holders).count() < if has_archive(holders) { 1 } else { 2 };
    let lacks_site = |holders: &[u16]| {
        let sites = BTreeSet::from_iter(left(holders).filter_map(site));
        !has_archive(holders)
            && sites.len() == 1
            && sites.first().copied() != site(gateway)
            && !staying.is_subset(&sites)
    };

    let all = Holdings::new(catalogue, &(Window(0)..Window::NEVER));
    let holds = |holders: &[u16]| holders.contains(&gateway.index);
    let last = all.feeders(|it| holds(it) && running(it).is_empty()).len();
    let short = all.feeders(|it| holds(it) && lacks_copy(it)).len();
    let mut in_one_site = all.feeders(|it| holds(it) && lacks_site(it));
    // The catalogue forgets a log's holder once its successors have all that it had, even if they are in one site.
    if stocked.contains(&gateway.index) {
        let logged = catalogue.trimmable(gateway.index)..Window::NEVER;
        in_one_site.extend(Holdings::new(catalogue, &logged).feeders(lacks_site));
    }

    let or_force = if is_down { ", or force its removal if it is gone for good" } else { "" };
    if last > 0 {
        Err(last_holder(gateway, last))
    } else if short > 0 {
        let megabytes = all.sealed_bytes(|it| holds(it) && lacks_copy(it)).div_ceil(1_000_000);
        Err(Refusal::Conflict(second_holder(gateway, short, megabytes) + or_force))
    } else if !in_one_site.is_empty() {
        Err(Refusal::Conflict(format!(
            "without {gateway}, some readings of {} feeders would be in one site; try again once a gateway outside \
             it has taken them, or all of those are drained{or_force}",
            in_one_site.len()
        )))
    } else {
        Ok(())
    }
}

fn last_holder(gateway: NodeId, feeders: usize) -> Refusal {
    Refusal::NeedsForce(format!(
        "no running gateway has some readings of {feeders} feeders that {gateway} holds, so removing it may lose \
         them for good; bring it or the other holder back"
    ))
}

fn second_holder(gateway: NodeId, feeders: usize, megabytes: u64) -> String {
    format!(
        "{gateway} still has one of the two copies of {feeders} feeders' readings, {megabytes} MB of them sealed; \
         try again once it has drained"
    )
}

/// The gateways that have not been heard since a restore, and are down.
pub fn strays(cluster: &Cluster) -> Vec<NodeId> {
    let all = cluster.catalogue.strays(&(Window(0)..Window::NEVER)).map(|it| Role::Gateway.node(it));
    all.filter(|it| !runs(cluster, *it)).collect()
}

/// Nothing says what one of those has saved with another, or with a gateway that has lost its log.
fn check_strays(cluster: &Cluster, gateway: NodeId) -> Result<(), Refusal> {
    let away = strays(cluster);
    match away.iter().find(|it| **it != gateway) {
        _ if !away.contains(&gateway) => Ok(()),
        None if cluster.catalogue.relies_on_strays(&(Window(0)..Window::NEVER)) => {
            Err(Refusal::NeedsForce(format!(
                "{gateway} has not been heard since the restore, and another gateway has lost its log, so removing it \
             may lose what they have saved since the backup; bring it back"
            )))
        }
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
        format >= Format::V4 && damaged.any(|id| missing_files::unlisted(*id, &cluster.catalogue).is_some());
    let [last, needed] = [1, 2].map(|least| holdings.feeders(with_others_under(least)).len());
    if runs(gateway) && needed > 0 {
        let megabytes = holdings.sealed_bytes(with_others_under(2)).div_ceil(1_000_000);
        Err(Refusal::Conflict(second_holder(gateway, needed, megabytes)))
    } else if last > 0 {
        Err(last_holder(gateway, last))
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
