//! One region's control: from its estimate to signed commands.

use std::collections::BTreeSet;

use bytes::Bytes;
use nordlicht_core::message::control::{Basis, ControlMessage, Issued, Purpose};
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, Outbox, Role, Roster, Settings};
use nordlicht_lease::{Contact, Lease};
use nordlicht_wire::{
    Class, Command, CommandHead, FULL_ACTIVATION, FeederId, Fence, Limit, MAX_ANCHORS, MAX_DATAGRAM,
    MAX_HOLD_MS, MAX_LIMITS, RegionId, SigningKey,
};

use super::limits::Limiter;
use super::logbook::Logbook;
use super::pace::{Pace, Reason, Wanted};
use super::relays::Relays;
use crate::estimator::Estimator;

/// What every region needs from its controller.
pub struct Context<'a> {
    pub now: Mono,
    pub time: ClusterTime,
    pub map: &'a ClusterMap,
    pub relays: &'a Relays,
    pub key: &'a SigningKey,
}

/// The feeders of one command.
#[derive(Default)]
struct Group {
    first_feeder: FeederId,
    last_feeder: FeederId,
    limits: Vec<Limit>,
    relays: BTreeSet<u16>,
}

pub struct Region {
    id: RegionId,
    pub estimator: Estimator,
    pub limiter: Limiter,
    pace: Pace,
    /// Never reset, so it rises within any epoch.
    seq: u64,
    binds: bool,
    pub changes: u64,
    pub renewals: u64,
}

impl Region {
    pub fn new(id: RegionId) -> Self {
        let (limiter, pace) = Default::default();
        Self { id, estimator: Estimator::new(), limiter, pace, seq: 0, binds: false, changes: 0, renewals: 0 }
    }

    pub fn configure(&mut self, roster: &Roster, map: &ClusterMap) {
        self.limiter.configure(self.id, roster, &map.settings);
        self.estimator.configure(self.limiter.feeders(), map.with_role(Role::Relay).nth(1).is_some());
        self.pace.configure(self.limiter.feeders().map(|(_, enrolled)| enrolled).sum());
    }

    /// Keeps the limiter in step. A standby acts as if it gave the orders, so it can take over without a jolt.
    pub fn follow(&mut self, context: &Context<'_>, is_holder: bool) {
        self.limiter.follow(context.now);
        let Some(frequency_mhz) = self.estimator.frequency_mhz(context.time) else { return };
        let (wanted, _) = self.wanted(&context.map.settings, context.time, frequency_mhz);
        self.binds = wanted.is_some_and(|activation| self.limiter.binds(activation));
        if !is_holder {
            self.limiter.order(wanted);
        }
    }

    /// Issues a command if one is due. Without fresh readings none is, so the devices fall to their defaults.
    pub fn command(&mut self, context: &Context<'_>, lease: Lease, logbook: &mut Logbook, out: &mut Outbox) {
        let Context { now, time, map, .. } = *context;
        let Some(frequency_mhz) = self.estimator.frequency_mhz(time) else { return };
        let (wanted, basis) = self.wanted(&map.settings, time, frequency_mhz);
        self.pace.advance(
            now,
            time,
            f32::from(self.id) / map.settings.regions.len().max(1) as f32,
            frequency_mhz,
        );
        let Some(reason) = self.pace.due(now, lease, wanted, self.binds) else { return };
        let (boost, limits) = self.limiter.order(wanted);
        self.pace.on_sent(now, lease, wanted, !limits.is_empty(), reason);
        let changed = reason == Reason::Change;
        *(if changed { &mut self.changes } else { &mut self.renewals }) += 1;
        let placed_are_prompt = |(feeder, _)| {
            let pair = map.placement(feeder).map_or([0; 2], |placement| placement.relays);
            pair[0] != pair[1]
                && pair.iter().all(|&relay| context.relays.contact(now, relay) == Contact::Prompt)
        };
        let purpose = match reason {
            Reason::Change => Purpose::Change,
            _ if self.limiter.feeders().all(placed_are_prompt) => {
                Purpose::SharedRenewal { turn: self.renewals as u8 & 1 }
            }
            _ => Purpose::Renewal,
        };

        for Group { first_feeder, last_feeder, limits, relays } in self.groups(context, limits) {
            self.seq += 1;
            let (region, fence) = (self.id, Fence { epoch: lease.epoch, seq: self.seq });
            let activation = wanted.unwrap_or(0);
            let classes = wanted.map_or(0, |_| Class::ALL.map(Class::bit).iter().sum());
            let hold_ms = MAX_HOLD_MS;
            let head =
                CommandHead { region, first_feeder, last_feeder, fence, activation, boost, classes, hold_ms };
            let anchors = context.relays.anchors(now, &relays, lease.until);
            let signed = Bytes::copy_from_slice(Command::sign(
                &head,
                &anchors,
                &limits,
                context.key,
                &mut [0; MAX_DATAGRAM],
            ));
            for &relay in &relays {
                let command = ControlMessage::Command { signed: signed.clone(), purpose };
                out.send(Role::Relay.node(relay), Message::Control(command));
            }
            let issued = Issued {
                region,
                first_feeder,
                last_feeder,
                fence,
                time,
                frequency_mhz,
                activation,
                boost,
                classes,
                limits,
                basis,
                changed,
            };
            logbook.enter(issued, map, out);
        }
    }

    fn wanted(&self, settings: &Settings, time: ClusterTime, frequency_mhz: u16) -> (Wanted, Basis) {
        if settings.emergency_stop {
            return (None, Basis::EmergencyStop);
        }
        let Some(region) = settings.regions.get(usize::from(self.id)).filter(|region| region.armed) else {
            return (None, Basis::Disarmed);
        };
        match region.manual.filter(|manual| time < manual.until) {
            Some(manual) => (Some(manual.activation.clamp(-FULL_ACTIVATION, FULL_ACTIVATION)), Basis::Manual),
            None => (Some(region.droop.activation(frequency_mhz)), Basis::Droop),
        }
    }

    /// One group, unless the limits or the relays are too many for one datagram.
    fn groups(&self, context: &Context<'_>, limits: Vec<Limit>) -> Vec<Group> {
        let known: BTreeSet<u16> = context.relays.known().collect();
        // Where they fit, all relays are named: one that has lost a feeder serves its devices until they move.
        let always = if known.len() <= MAX_ANCHORS { known.clone() } else { BTreeSet::new() };
        let new_group = |first_feeder| Group {
            first_feeder,
            last_feeder: FeederId::MAX,
            limits: Vec::new(),
            relays: always.clone(),
        };
        let (mut groups, mut group) = (Vec::new(), new_group(0));
        let mut limits = limits.into_iter().peekable();
        for (feeder, _) in self.limiter.feeders() {
            let limit = limits.next_if(|limit| limit.feeder == feeder);
            let placed = context.map.placement(feeder).into_iter().flat_map(|placement| placement.relays);
            let relays = placed.filter(|relay| known.contains(relay));
            let added = relays.clone().filter(|relay| !group.relays.contains(relay)).count();
            if group.limits.len() + limit.iter().len() > MAX_LIMITS
                || group.relays.len() + added > MAX_ANCHORS
            {
                groups.push(Group {
                    last_feeder: feeder - 1,
                    ..std::mem::replace(&mut group, new_group(feeder))
                });
            }
            group.limits.extend(limit);
            group.relays.extend(relays);
        }
        groups.push(group);
        groups
    }
}

#[cfg(test)]
mod tests;
