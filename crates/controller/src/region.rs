//! One region's control: from its estimate to signed commands.

use std::collections::BTreeMap;

use bytes::Bytes;
use nordlicht_core::message::control::{Basis, ControlMessage, Issued, Purpose};
use nordlicht_core::message::power::PowerMessage;
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, Outbox, RELAY_PARTING, Role, Roster, Settings};
use nordlicht_lease::{Contact, Lease};
use nordlicht_wire::{
    Class, Command, CommandHead, FeederId, Fence, Limit, MAX_DATAGRAM, MAX_HOLD_MS, MAX_LIMITS, RegionId,
    SigningKey, drift,
};

use crate::clocks::Clocks;
use crate::estimator::Estimator;
use crate::line::Line;
use crate::logbook::Logbook;
use crate::pace::{self, Content, Pace, Reason};
use crate::relays::Relays;
use crate::steering::{Asked, Steering};

/// What every region needs from its controller.
pub struct Context<'a> {
    pub now: Mono,
    pub time: ClusterTime,
    pub map: &'a ClusterMap,
    pub relays: &'a Relays,
    pub clocks: &'a Clocks,
    pub key: &'a SigningKey,
}

/// What the law and the operator ask of a region.
#[derive(Clone, Copy)]
struct Wanted {
    basis: Basis,
    response: i16,
    /// The frequency nearest to 50 Hz for which the law gives `response`.
    answers_mhz: u16,
    offset: i16,
    /// What a dispatch asks, for which `offset` stands.
    dispatch_w: i64,
}

impl Wanted {
    /// `None` if no class is to act.
    fn asked(self) -> Option<Asked> {
        let is_armed = !matches!(self.basis, Basis::Disarmed | Basis::EmergencyStop);
        is_armed.then_some(Asked { response: self.response, offset: self.offset })
    }
}

pub struct Region {
    id: RegionId,
    pub estimator: Estimator,
    pub steering: Steering,
    /// Until when the loads that aggregators have sent are fresh.
    pub informed_until: Mono,
    pace: Pace,
    /// Each with the time until which it gets commands.
    relays: BTreeMap<u16, Mono>,
    /// The devices behind each pair of relays.
    pub pairs: BTreeMap<[u16; 2], u32>,
    pub line: Line,
    pub is_handing_over: bool,
    /// It outlasts any lease, so it rises within an epoch.
    seq: u64,
    binds: bool,
    pub changes: u64,
    pub renewals: u64,
}

impl Region {
    pub fn new(id: RegionId) -> Self {
        let (steering, pace, relays, seq, binds, changes, renewals) = Default::default();
        Self {
            id,
            estimator: Estimator::default(),
            steering,
            informed_until: Mono(0),
            pace,
            relays,
            pairs: BTreeMap::new(),
            line: Line::default(),
            is_handing_over: false,
            seq,
            binds,
            changes,
            renewals,
        }
    }

    pub fn configure(&mut self, now: Mono, roster: &Roster, map: &ClusterMap) {
        self.steering.configure(now, self.id, roster, &map.settings);
        let with_relays = |(feeder, enrolled)| Some((feeder, enrolled, map.placement(feeder)?.relays));
        let feeders: Vec<_> = self.steering.feeders().filter_map(with_relays).collect();
        self.estimator.configure(&feeders);
        self.pairs.clear();
        feeders.iter().for_each(|(_, enrolled, pair)| *self.pairs.entry(*pair).or_default() += enrolled);
        self.pace.configure(self.steering.feeders().map(|(_, enrolled)| enrolled).sum());
        self.relays.retain(|_, until| now < *until);
        self.relays.values_mut().for_each(|until| *until = (now + RELAY_PARTING).min(*until));
        self.relays.extend(self.pairs.keys().flatten().map(|relay| (*relay, Mono(u64::MAX))));
    }

    /// Those of its feeders, and those that devices may not know to have left.
    pub fn relays(&self, now: Mono) -> impl Iterator<Item = u16> {
        self.relays.iter().filter(move |(_, until)| now < **until).map(|(relay, _)| *relay)
    }

    /// Keeps the steering in step.
    pub fn follow(&mut self, context: &Context<'_>) {
        let meters_of = |feeder| self.estimator.meters_of(feeder);
        self.steering.follow(context.now, self.estimator.meters(context.time), meters_of);
        let Some(frequency_mhz) = self.estimator.frequency_mhz(context.time) else { return };
        let asked = self.wanted(&context.map.settings, context.time, frequency_mhz).asked();
        self.binds = asked.is_some_and(|asked| self.steering.binds(asked));
    }

    /// Issues a command if one is due. Without fresh readings none is, so the devices fall to their defaults.
    pub fn command(&mut self, context: &Context<'_>, lease: Lease, logbook: &mut Logbook, out: &mut Outbox) {
        let Context { now, time, map, .. } = *context;
        let Some(frequency_mhz) = self.estimator.frequency_mhz(time) else { return };
        let parts @ Wanted { basis, response, answers_mhz, offset, dispatch_w } =
            self.wanted(&map.settings, time, frequency_mhz);
        let wanted = parts.asked();
        let quota = self.estimator.quota();
        let content = Content {
            activation: wanted.map(Asked::activation),
            parts: [response, offset],
            frequency_mhz,
            quota,
        };
        let slot = pace::last_slot(now, time, f32::from(self.id) / map.settings.regions.len().max(1) as f32);
        // A handover begins with a renewal, since one near its end would expire on its way.
        let slot = if self.is_handing_over { now + pace::AMPLE_LEASE / 2 } else { slot };
        let Some(reason) = self.pace.due(now, lease, content, self.binds, slot) else { return };
        if reason == Reason::Renewal && self.is_handing_over && lease.until.since(now) < pace::AMPLE_LEASE {
            return;
        }
        let told = self.steering.order(now, time, wanted);
        let (boost, limits) = (told.boost, &told.limits);
        self.pace.on_sent(now, lease, content, !limits.is_empty());
        let changed = reason == Reason::Change;
        *(if changed { &mut self.changes } else { &mut self.renewals }) += 1;
        let purpose = if changed { Purpose::Change } else { Purpose::Renewal };
        let standing = wanted.map(|_| self.steering.standing(now, dispatch_w)).unwrap_or_default();
        let anchors = context.clocks.anchors(now, self.relays(now));
        assert!(now < lease.until, "a command is signed only within its lease");

        for (first_feeder, last_feeder, limits) in split(limits) {
            self.seq += 1;
            let (region, fence) = (self.id, Fence { epoch: lease.epoch, seq: self.seq });
            let classes = wanted.map_or(0, |_| Class::ALL.map(Class::bit).iter().sum());
            let head = CommandHead {
                region,
                first_feeder,
                last_feeder,
                fence,
                frequency_mhz: answers_mhz,
                response,
                offset,
                boost,
                classes,
                quota,
                hold_ms: MAX_HOLD_MS,
                accept_us: drift::at_least(lease.until.since(now).as_micros() as u64)
                    .try_into()
                    .expect("a lease is short"),
                switch: map.settings.switch(self.id).0,
                switched: map.settings.switch(self.id).1,
            };
            let mut buffer = [0; MAX_DATAGRAM];
            let signed = Bytes::copy_from_slice(Command::sign(
                &head,
                &anchors,
                limits,
                self.steering.counted(),
                context.key,
                &mut buffer,
            ));
            for relay in self.relays(now) {
                let is_silent = |other| context.relays.contact(now, other) == Contact::None;
                let is_alone = self
                    .pairs
                    .keys()
                    .any(|pair| pair.contains(&relay) && pair.iter().copied().any(is_silent));
                let estimate = (region, frequency_mhz);
                let command = ControlMessage::Command { signed: signed.clone(), purpose, is_alone, estimate };
                out.send(Role::Relay.node(relay), Message::Control(command));
            }
            let issued = Issued {
                region,
                first_feeder,
                last_feeder,
                fence,
                time,
                frequency_mhz,
                activation: head.activation(),
                dispatch: (if basis == Basis::Droop { head.activation() - response } else { 0 }, dispatch_w),
                boost,
                classes,
                limits: limits.to_vec(),
                basis,
                changed,
                standing: standing.clone(),
            };
            logbook.enter(issued, map, out);
        }
        let feeders = self.steering.share(now, &told);
        for &standby in &self.line.rivals {
            out.send(standby, Message::Power(PowerMessage::Told(Box::new(told.clone()))));
            if !feeders.is_empty() {
                let learned = PowerMessage::Learned { region: self.id, feeders: feeders.clone() };
                out.send(standby, Message::Power(learned));
            }
        }
    }

    fn wanted(&mut self, settings: &Settings, time: ClusterTime, frequency_mhz: u16) -> Wanted {
        let nothing = |basis| Wanted { basis, response: 0, answers_mhz: 50_000, offset: 0, dispatch_w: 0 };
        if settings.emergency_stop {
            return nothing(Basis::EmergencyStop);
        }
        let Some(region) = settings.regions.get(usize::from(self.id)).filter(|region| region.armed) else {
            return nothing(Basis::Disarmed);
        };
        if let Some(manual) = region.manual.filter(|manual| time < manual.until) {
            return Wanted { offset: manual.activation, ..nothing(Basis::Manual) };
        }
        let full_mhz = region.droop.full_mhz;
        let answers_mhz =
            frequency_mhz.clamp(50_000u16.saturating_sub(full_mhz), full_mhz.saturating_add(50_000));
        let response = region.droop.activation(frequency_mhz);
        let asked_w = region.dispatch.and_then(|dispatch| dispatch.asked_w(time));
        let (offset, dispatch_w) = (self.steering.offset(asked_w), asked_w.unwrap_or(0));
        Wanted { basis: Basis::Droop, response, answers_mhz, offset, dispatch_w }
    }
}

/// Ranges of feeders, each with as many of these sorted limits as one command holds. Together they have all feeders.
fn split(limits: &[Limit]) -> impl Iterator<Item = (FeederId, FeederId, &[Limit])> {
    (0..limits.len().max(1)).step_by(MAX_LIMITS).map(|start| {
        let (first, next) =
            (if start == 0 { 0 } else { limits[start].feeder }, limits.get(start + MAX_LIMITS));
        (
            first,
            next.map_or(FeederId::MAX, |next| next.feeder - 1),
            &limits[start..limits.len().min(start + MAX_LIMITS)],
        )
    })
}

#[cfg(test)]
mod tests;
