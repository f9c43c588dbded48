//! Operators' orders, checked against the state and carried out whole or not at all.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::message::admin::{AUDITED_BOOKINGS, MAX_MANUAL_S, Order, Precondition, Refusal, Reply};
use nordlicht_core::message::lease::Voters;
use nordlicht_core::products::{Booking, Quarter};
use nordlicht_core::settings::{Dispatch, Manual, RegionSettings};
use nordlicht_core::token::has_expired;
use nordlicht_core::{ClusterMap, ClusterTime, NodeId, NodeInfo, NodeState, Role, Settings};
use nordlicht_wire::{FULL_ACTIVATION, RegionId};

use super::{Cluster, Format, State, enrolment, redundancy, stops};

const MAX_NODES: usize = 4096;
const MAX_REVOKED_TOKENS: usize = 10_000;

/// Why a region can't take this order of power now, if so. Up to format 4, only the aggregators asked that.
pub fn obstacle(state: &State, order: &Order, at: ClusterTime) -> Option<Refusal> {
    let settings = &state.cluster.as_ref().filter(|_| state.format >= Format::V5)?.map.settings;
    Some(Refusal::Conflict(match *order {
        Order::Dispatch { region, .. } | Order::Test { region, .. } => settings.obstacle(region, at)?,
        Order::Stream { region, power_w, .. } if power_w != 0 => {
            format!("{}. The setpoint before this one has ended", settings.obstacle(region, at)?)
        }
        _ => return None,
    }))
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
            change_settings(map, at, order, precondition.given, state.format)?;
            if let Order::Schedule { bookings } = order {
                done.1 = note_on(bookings, state.format);
            }
            if state.format >= Format::V5 {
                for region in end_tests(&mut map.settings, at) {
                    let and = if done.1.is_empty() { "" } else { "; " };
                    done.1 += &format!("{and}ends the test of region {region}");
                }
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

fn change_settings(
    map: &mut ClusterMap,
    at: ClusterTime,
    order: &Order,
    given: Option<ClusterTime>,
    format: Format,
) -> Result<(), Refusal> {
    let settings = &mut map.settings;
    settings.version = map.version;
    match *order {
        Order::Arm { region, armed } => regions(settings, region)?.for_each(|region| region.armed = armed),
        Order::EmergencyStop { stop } => {
            settings.emergency_stop = stop;
            settings.restored_to.take_if(|_| !stop);
        }
        Order::Manual { region, activation, for_s } => {
            let full = FULL_ACTIVATION;
            require((-full..=full).contains(&activation), || {
                format!("an activation is -{full} to {full} thousandths")
            })?;
            require((1..=MAX_MANUAL_S).contains(&for_s), || {
                format!("a manual setpoint lasts 1 to {MAX_MANUAL_S} s")
            })?;
            let manual = Manual { activation, until: ClusterTime(at.0 + u64::from(for_s) * 1_000_000) };
            regions(settings, region)?.for_each(|region| region.manual = Some(manual));
        }
        Order::ClearManual { region } => regions(settings, region)?.for_each(|region| region.manual = None),
        Order::Dispatch { region, power_w, for_s, ramp_s, reserve_w, for_stream } => {
            require((1..=MAX_MANUAL_S).contains(&for_s), || {
                format!("a dispatch lasts 1 to {MAX_MANUAL_S} s")
            })?;
            require(ramp_s <= for_s, || format!("a ramp of {ramp_s} s doesn't fit a dispatch of {for_s} s"))?;
            require(power_w.unsigned_abs() <= reserve_w.min(1 << 40), || {
                "that is beyond the reserve".into()
            })?;
            let until = ClusterTime(at.0 + u64::from(for_s) * 1_000_000);
            for region in regions(settings, Some(region))? {
                let earlier_w = region.dispatch.and_then(|earlier| earlier.asked_w(at)).unwrap_or(0);
                let is_clamped = format >= Format::V5 || region.dispatch.is_some_and(Dispatch::is_streamed);
                let earlier_w = if is_clamped { for_stream.clamp(earlier_w) } else { earlier_w };
                region.dispatch = Some(Dispatch {
                    power_w,
                    earlier_w,
                    from: at,
                    until,
                    ramp_s,
                    reserve_w,
                    streamed: None,
                    trial: None,
                });
            }
        }
        Order::Stream { region, power_w, hold_s } => {
            require((1..=MAX_MANUAL_S).contains(&hold_s), || {
                format!("a setpoint holds for 1 to {MAX_MANUAL_S} s")
            })?;
            let dispatch = Dispatch {
                power_w: power_w.clamp(-(1 << 40), 1 << 40),
                earlier_w: 0,
                // A client sends 0 until it has learned the time.
                from: given.filter(|given| given.0 > 0).map_or(at, |given| given.min(at)),
                until: ClusterTime(at.0 + u64::from(hold_s) * 1_000_000),
                ramp_s: 0,
                reserve_w: 0,
                streamed: Some(map.version),
                trial: None,
            };
            regions(settings, Some(region))?.for_each(|region| region.dispatch = Some(dispatch));
        }
        Order::Test { region, capacity_w, trial } => {
            trial.check().map_err(Refusal::Invalid)?;
            require((1..1 << 40).contains(&capacity_w), || "a test's capacity must be over 0".into())?;
            let length_s = match trial.period_s.filter(|_| format < Format::V5) {
                Some(period) => (period * (1 + (trial.hold_s / period).clamp(2, 5))).into(),
                None => trial.length_s(),
            };
            let until = ClusterTime(at.0 + u64::from(length_s) * 1_000_000);
            if has_sold(settings, region, at..until) {
                return Err(Refusal::Conflict(format!(
                    "region {region} has committed its reserve during the test"
                )));
            }
            let (streamed, trial) = (None, Some(trial));
            let test = Dispatch {
                power_w: capacity_w,
                earlier_w: 0,
                from: at,
                until,
                ramp_s: 0,
                reserve_w: 0,
                streamed,
                trial,
            };
            regions(settings, Some(region))?.for_each(|region| region.dispatch = Some(test));
        }
        Order::Schedule { ref bookings } => {
            let (now, count) = (Quarter::of(at), settings.regions.len());
            bookings.iter().try_for_each(|it| it.check(now, count)).map_err(Refusal::Invalid)?;
            require(bookings.iter().any(|it| it.quarters.end > now), || {
                "the schedule has nothing that is not past; check its dates".into()
            })?;
            settings.schedules = settings.schedules.clone().with(now, bookings).map_err(Refusal::Invalid)?;
        }
        Order::ClearSchedule { region, ref quarters } => {
            regions(settings, region).map(drop)?;
            require(!quarters.is_empty(), || "the end is not after the start".into())?;
            settings.schedules.clear(region, quarters);
        }
        Order::ClearDispatch { region } => {
            regions(settings, region)?.for_each(|region| region.dispatch = None)
        }
        Order::Droop { region, droop } => {
            require(droop.full_mhz > droop.deadband_mhz, || {
                format!("full_mhz ({}) must exceed deadband_mhz ({})", droop.full_mhz, droop.deadband_mhz)
            })?;
            regions(settings, region)?.for_each(|region| region.droop = droop);
        }
        Order::Batches { region, on } => regions(settings, region)?.for_each(|region| region.batches = on),
        Order::FeederLimit { feeder, limit_w } => {
            if usize::from(feeder) >= map.placements.len() {
                return Err(Refusal::NotFound(format!("there is no feeder {feeder}")));
            }
            require(limit_w.is_none_or(|limit| (1..=1 << 40).contains(&limit)), || {
                "a feeder's limit is 1 W to 2^40 W".into()
            })?;
            match limit_w {
                Some(limit) => settings.feeder_limits_w.insert(feeder, limit),
                None => settings.feeder_limits_w.remove(&feeder),
            };
        }
        Order::DefaultLimit { w_per_device } => {
            require(w_per_device > 0, || "the default limit is at least 1 W a device".into())?;
            settings.limit_w_per_device = w_per_device;
        }
        Order::RevokeToken { id } => {
            if settings.revoked_tokens.len() >= MAX_REVOKED_TOKENS {
                settings.lapsed_tokens +=
                    settings.revoked_tokens.extract_if(.., |id| has_expired(*id, at)).count();
            }
            settings.revoked_tokens.insert(id);
            require(settings.revoked_tokens.len() <= MAX_REVOKED_TOKENS, || {
                format!(
                    "{MAX_REVOKED_TOKENS} revoked tokens have yet to expire; end this one with `nordlicht rotate tokens`"
                )
            })?;
        }
        Order::Enrol { .. } | Order::AddNode { .. } | Order::DrainNode { .. } | Order::RemoveNode { .. } => {}
    }
    Ok(())
}

fn has_sold(settings: &Settings, region: RegionId, during: Range<ClusterTime>) -> bool {
    let mut quarters = settings.schedules.from(region, during.start);
    quarters.any(|(it, sold)| it.start_ms() < during.end.ms() && sold.products().next().is_some())
}

/// Ends those that would run into a sale, and those that are suspended, and so spoilt. Returns their regions.
fn end_tests(settings: &mut Settings, at: ClusterTime) -> impl Iterator<Item = RegionId> {
    (0..settings.regions.len() as RegionId).filter(move |&id| {
        let test =
            settings.regions[usize::from(id)].dispatch.filter(|it| it.trial.is_some() && at < it.until);
        let ends = test.is_some_and(|test| {
            has_sold(settings, id, at..test.until) || settings.obstacle(id, at).is_some()
        });
        settings.regions[usize::from(id)].dispatch.take_if(|_| ends).is_some()
    })
}

fn regions(
    settings: &mut Settings,
    region: Option<RegionId>,
) -> Result<impl Iterator<Item = &mut RegionSettings>, Refusal> {
    let count = settings.regions.len();
    let range = region.map_or(0..count, |region| usize::from(region)..usize::from(region) + 1);
    let missing = || {
        Refusal::NotFound(format!("there is no region {}; there are {count}, from 0", region.unwrap_or(0)))
    };
    Ok(settings.regions.get_mut(range).ok_or_else(missing)?.iter_mut())
}

fn require(holds: bool, cause: impl FnOnce() -> String) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(Refusal::Invalid(cause())) }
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
