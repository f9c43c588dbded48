//! Operators' orders, checked against the state and carried out whole or not at all.

use std::collections::BTreeSet;
use std::sync::Arc;

use nordlicht_core::message::admin::{AUDITED_BOOKINGS, Order, Precondition, Refusal, Reply};
use nordlicht_core::message::lease::Voters;
use nordlicht_core::orders::{self, Occasion, require};
use nordlicht_core::products::Booking;
use nordlicht_core::{ClusterTime, NodeId, NodeInfo, NodeState, Role};

use super::{Cluster, Format, State, enrolment, redundancy, stops};

const MAX_NODES: usize = 4096;

/// Why a region can't take this order of power now, if so. Up to format 4, only the aggregators asked that.
pub fn obstacle(state: &State, order: &Order, at: ClusterTime) -> Option<Refusal> {
    let settings = &state.cluster.as_ref().filter(|_| state.format >= Format::V5)?.map.settings;
    orders::obstacle(settings, order, at)
}

/// Returns the reply, and a note for the audit log.
pub fn obey(
    state: &mut State,
    version: u64,
    at: ClusterTime,
    token: u64,
    order: &Order,
    precondition: Precondition,
    always_keeps_sites: bool,
) -> Result<(Reply, String), Refusal> {
    let force = precondition.force || state.format == Format::V1;
    let mut cluster = state.cluster.clone().ok_or(Refusal::Unavailable)?;
    // The coordinator that checked the token may have been behind.
    if cluster.map.settings.revoked_tokens.contains(&token) {
        return Err(Refusal::Unauthenticated("the token has been revoked".into()));
    }
    Arc::make_mut(&mut cluster.map).version = version;
    let mut done = (Reply::Done { map_version: version }, String::new());
    match *order {
        Order::Enrol { upload, .. } => {
            state.uploads.remove(upload);
            done = enrolment::enrol(state, &mut cluster, at, force)?;
        }
        Order::AddNode { node, ref info } => add_node(&mut cluster, node, info, state.format)?,
        Order::DrainNode { node } => {
            let keeps_sites = if force { Ok(()) } else { redundancy::check_drain(&cluster, node) };
            drain_node(&mut cluster, node, force).and(keeps_sites)?;
        }
        Order::RemoveNode { node } => {
            let votes = state.epochs.voters.members().chain(state.raft_voters.iter().copied());
            let is_checked = node.role == Role::Gateway && (!force || state.format >= Format::V3);
            let keeps_copies =
                match is_checked.then(|| redundancy::check_removal(&cluster, node, state.format)) {
                    Some(Err(Refusal::NeedsForce(_))) if force => Ok(()),
                    checked => checked.unwrap_or(Ok(())),
                };
            let checks_sites = always_keeps_sites || !force && cluster.catalogue.recalled.is_kept;
            let keeps_sites = match node.role == Role::Gateway && checks_sites {
                true => redundancy::check_sites_of_copies(&cluster, node),
                false => Ok(()),
            };
            remove_node(&mut cluster, node, votes.collect()).and(keeps_copies).and(keeps_sites)?;
            if node.role == Role::Gateway {
                Arc::make_mut(&mut cluster.catalogue).remove(version, at, node.index);
            } else if node.role == Role::Aggregator {
                let is_down = state.cluster.iter().any(|it| it.map.nodes[&node].state == NodeState::Down);
                let may_lose = force && (is_down || state.format == Format::V1);
                redundancy::disown(Arc::make_mut(&mut cluster.map), node, is_down, may_lose)?;
            }
        }
        _ => {
            let map = Arc::make_mut(&mut cluster.map);
            let occasion = Occasion {
                at,
                given: precondition.given,
                version,
                feeders: map.placements.len(),
                is_before_format_5: state.format < Format::V5,
            };
            let ended_tests = orders::apply(&mut map.settings, order, occasion)?;
            if let Order::Schedule { bookings } = order {
                done.1 = note_on(bookings, state.format);
            }
            for region in ended_tests {
                let and = if done.1.is_empty() { "" } else { "; " };
                done.1 += &format!("{and}ends the test of region {region}");
            }
            if let Some(before) = state.cluster.as_ref().filter(|_| state.format >= Format::V4) {
                stops::stamp(
                    &before.map.settings,
                    &mut map.settings,
                    order,
                    at,
                    precondition.held,
                    state.format,
                );
            }
        }
    }
    Arc::make_mut(&mut cluster.catalogue).follow(version, at, &cluster.map.placements);
    state.cluster = Some(cluster);
    Ok(done)
}

/// What the audit log says of a schedule beyond its first bookings.
fn note_on(bookings: &[Booking], format: Format) -> String {
    let regions = |count| BTreeSet::from_iter(bookings.iter().take(count).map(|it| it.region));
    let all = regions(bookings.len());
    if format < Format::V5 || all == regions(AUDITED_BOOKINGS) {
        return format!("{} in all", bookings.len());
    }
    format!(
        "{} in all, for regions {}",
        bookings.len(),
        Vec::from_iter(all.iter().map(u16::to_string)).join(", ")
    )
}

fn add_node(cluster: &mut Cluster, node: NodeId, info: &NodeInfo, format: Format) -> Result<(), Refusal> {
    let has_clients = matches!(node.role, Role::Gateway | Role::Relay | Role::Aggregator);
    require(info.public.is_some() || !has_clients, || format!("{node} needs a public address"))?;
    require(info.site.len() <= NodeInfo::MAX_SITE_BYTES, || {
        format!("a site's name takes at most {} bytes", NodeInfo::MAX_SITE_BYTES)
    })?;
    let map = Arc::make_mut(&mut cluster.map);
    let others = map.nodes.iter().filter(|(other, _)| **other != node);
    let clashes =
        |other: &NodeInfo| other.peer == info.peer || info.public.is_some() && other.public == info.public;
    for (&other, its) in others.filter(|(_, other)| clashes(other)) {
        // A successor may have to come before the node that it replaces can be removed.
        if format < Format::V5
            || other.role != node.role
            || node.role == Role::Coordinator
            || its.state != NodeState::Down
        {
            return Err(Refusal::Conflict(format!("{other} already has that address")));
        }
        cluster.draining.insert(other);
    }
    // Down until it is heard from, so that it is given no work before it runs.
    let known = map.nodes.entry(node).or_insert(NodeInfo { state: NodeState::Down, ..info.clone() });
    if (known.peer, known.public, &known.site) != (info.peer, info.public, &info.site) {
        if known.state != NodeState::Down || format == Format::V1 {
            return Err(Refusal::Conflict(format!(
                "{node} runs with another address or site; stop it, try again a second later, and start it with \
                 its new config only then"
            )));
        }
        *known = NodeInfo { state: NodeState::Down, ..info.clone() };
    }
    if cluster.draining.remove(&node) && known.state == NodeState::Draining {
        known.state = NodeState::Up;
    }
    require(map.nodes.len() <= MAX_NODES, || format!("a cluster has at most {MAX_NODES} nodes"))?;
    require(map.with_role(Role::Coordinator).count() <= Voters::MAX, || {
        format!("a cluster has at most {} coordinators", Voters::MAX)
    })
}

fn drain_node(cluster: &mut Cluster, node: NodeId, force: bool) -> Result<(), Refusal> {
    let map = Arc::make_mut(&mut cluster.map);
    let others = map
        .with_role(node.role)
        .filter(|(other, info)| *other != node && info.state == NodeState::Up)
        .count();
    let info = map.nodes.get_mut(&node).ok_or_else(|| no_such(node))?;
    let needed = if matches!(node.role, Role::Gateway | Role::Relay) { 2 } else { 1 };
    if others < needed {
        let role = node.role.name();
        return Err(Refusal::Conflict(format!(
            "{node}'s work needs {needed} other {role}(s) up, and there are {others}"
        )));
    }
    // A node that is down or draining already adds nothing.
    if node.role == Role::Coordinator && others < 3 && info.state == NodeState::Up && !force {
        return Err(Refusal::NeedsForce(format!(
            "without {node}, {others} coordinator(s) would be up, and control survives the loss of one only with \
             3; add another first"
        )));
    }
    if info.state == NodeState::Up {
        info.state = NodeState::Draining;
    }
    cluster.draining.insert(node);
    Ok(())
}

fn remove_node(cluster: &mut Cluster, node: NodeId, voters: Vec<u16>) -> Result<(), Refusal> {
    let map = Arc::make_mut(&mut cluster.map);
    map.nodes.remove(&node).ok_or_else(|| no_such(node))?;
    if !cluster.draining.remove(&node) {
        return Err(Refusal::Conflict(format!("drain {node} before you remove it")));
    }
    let feeders = map.placements.iter().filter(|placement| match node.role {
        Role::Gateway => [placement.owner, placement.copy].contains(&node.index),
        Role::Relay => placement.relays.contains(&node.index),
        _ => false,
    });
    match feeders.count() {
        0 if node.role == Role::Coordinator && voters.contains(&node.index) => {
            Err(Refusal::Conflict(format!("{node} still votes; try again in a moment")))
        }
        0 => {
            cluster.stocked.retain(|&gateway| Role::Gateway.node(gateway) != node);
            Ok(())
        }
        count => Err(Refusal::Conflict(format!(
            "{node} still serves {count} feeders; try again once it has drained"
        ))),
    }
}

fn no_such(node: NodeId) -> Refusal {
    Refusal::NotFound(format!("there is no {node}"))
}
