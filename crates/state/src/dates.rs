//! When each subject had its last order, so that none that was given earlier can replace it.
//!
//! An order was given no earlier than the date that its sender names, and no later than it arrived. One order is known
//! to follow another only if those two spans are apart, or if one sender has named both dates.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::message::admin::{Date, Order, Precondition, Refusal};
use nordlicht_core::{ClusterTime, NodeId};
use nordlicht_wire::{FeederId, RegionId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Subject {
    /// A restore may have undone an order on any subject.
    Restore,
    Stop,
    Disarming(RegionId),
    Manual(RegionId),
    /// A dispatch, a stream's setpoint or a test.
    Power(RegionId),
    /// The same without streams.
    Dispatch(RegionId),
    /// One sender's, by the checksum of its name.
    Stream(RegionId, u32),
    Droop(RegionId),
    Batches(RegionId),
    Schedule(RegionId),
    FeederLimit(FeederId),
    DefaultLimit,
    Node(NodeId),
    LargestDevice(FeederId),
    Quorum(RegionId),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Last {
    version: u64,
    /// No order on the subject was given later.
    by: ClusterTime,
    /// The sender, if it has named a date.
    named: Option<(String, ClusterTime)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dates(Arc<BTreeMap<Subject, Last>>);

/// An order, in a cluster of so many regions.
#[derive(Clone, Copy)]
pub struct Given<'a> {
    pub order: &'a Order,
    pub regions: RegionId,
    pub who: &'a str,
    pub precondition: &'a Precondition,
}

impl Given<'_> {
    fn each(self, region: Option<RegionId>, subject: impl Fn(RegionId) -> Subject) -> Vec<Subject> {
        region.map_or_else(|| (0..self.regions).map(&subject).collect(), |region| vec![subject(region)])
    }

    /// No date refuses a stop or a disarming, so what lifts one needs none. Nor can a revocation be undone. An
    /// enrolment's subjects are its devices, which are too many.
    fn sets(self) -> Vec<Subject> {
        match *self.order {
            Order::EmergencyStop { stop: true } => vec![Subject::Stop],
            Order::Arm { region, armed: false } => self.each(region, Subject::Disarming),
            Order::Manual { region, .. } | Order::ClearManual { region } => {
                self.each(region, Subject::Manual)
            }
            Order::Dispatch { region, .. } | Order::Test { region, .. } => {
                vec![Subject::Power(region), Subject::Dispatch(region)]
            }
            Order::Stream { region, .. } => vec![Subject::Power(region), self.own_stream(region)],
            Order::ClearDispatch { region } => self.each(region, Subject::Power),
            Order::Droop { region, .. } => self.each(region, Subject::Droop),
            Order::Batches { region, .. } => self.each(region, Subject::Batches),
            Order::Schedule { ref bookings } => bookings
                .chunk_by(|one, next| one.region == next.region)
                .map(|it| Subject::Schedule(it[0].region))
                .collect(),
            Order::ClearSchedule { region, .. } => self.each(region, Subject::Schedule),
            Order::FeederLimit { feeder, .. } => vec![Subject::FeederLimit(feeder)],
            Order::LargestDevice { feeder, .. } => vec![Subject::LargestDevice(feeder)],
            Order::Quorum { region, .. } => vec![Subject::Quorum(region)],
            Order::DefaultLimit { .. } => vec![Subject::DefaultLimit],
            Order::AddNode { node, .. } | Order::DrainNode { node } | Order::RemoveNode { node } => {
                vec![Subject::Node(node)]
            }
            Order::EmergencyStop { .. }
            | Order::Arm { .. }
            | Order::RevokeToken { .. }
            | Order::Enrol { .. } => Vec::new(),
        }
    }

    /// The stops and disarmings that it must have been given after.
    fn yields_to(self) -> Vec<Subject> {
        let disarmings = |region| self.each(region, Subject::Disarming);
        let of_power = |region| [vec![Subject::Stop], disarmings(region)].concat();
        let halts = match *self.order {
            Order::RevokeToken { .. } | Order::Enrol { .. } => return Vec::new(),
            Order::EmergencyStop { .. } => vec![Subject::Stop],
            Order::Arm { region, .. } => disarmings(region),
            Order::Manual { region, .. } => of_power(region),
            Order::Dispatch { region, .. } | Order::Stream { region, .. } | Order::Test { region, .. } => {
                of_power(Some(region))
            }
            _ => Vec::new(),
        };
        [halts, vec![Subject::Restore]].concat()
    }

    /// What it would suspend, and so must follow too. Another's stream doesn't count, or nobody could override one.
    fn suspends(self) -> Vec<Subject> {
        let Order::Manual { region, .. } = *self.order else { return Vec::new() };
        [self.each(region, Subject::Dispatch), self.each(region, |it| self.own_stream(it))].concat()
    }

    fn own_stream(self, region: RegionId) -> Subject {
        Subject::Stream(region, crc32c::crc32c(self.who.as_bytes()))
    }

    fn follows(self, date: Date, last: &Last) -> bool {
        match (date, &last.named) {
            (Date::Named(date), Some((who, earlier))) if who == self.who => date > *earlier,
            (Date::Named(date) | Date::Arrival(date), _) => date > last.by,
        }
    }
}

impl Dates {
    /// Why the order's date rules it out, if it does. An order that it has ruled out once stays so.
    pub fn refuse(&self, given: Given) -> Option<Refusal> {
        let date = given.precondition.date().filter(|_| !given.order.halts())?;
        let mut halts = given.yields_to().into_iter().filter_map(|subject| self.0.get(&subject));
        if halts.any(|halt| !given.follows(date, halt)) {
            return Some(Refusal::Overtaken);
        }
        // A client names 0 until it has learned the time, and that follows nothing.
        let never = Last::default();
        let subjects = given.sets().into_iter().chain(given.suspends());
        let mut lasts = subjects.map(|subject| self.last(subject, given).unwrap_or(&never));
        lasts.any(|last| !given.follows(date, last)).then_some(Refusal::Outdated)
    }

    /// A date in the future is from before cluster time was set back.
    fn last(&self, subject: Subject, given: Given) -> Option<&Last> {
        self.0.get(&subject).filter(|last| last.by < given.precondition.until)
    }

    /// The order has been carried out.
    pub fn note(&mut self, given: Given, version: u64, at: ClusterTime) {
        let (by, named) = match given.precondition.date().filter(|_| !given.order.halts()) {
            Some(Date::Arrival(date)) => (date.min(at), None),
            Some(Date::Named(date)) => (at, Some((given.who.to_owned(), date.min(at)))),
            None => (at, None),
        };
        for subject in given.sets() {
            // Entries are dated by the coordinator that proposed them, so their times are not quite in order.
            let by = self.last(subject, given).map_or(by, |last| last.by.max(by));
            Arc::make_mut(&mut self.0).insert(subject, Last { version, by, named: named.clone() });
        }
    }

    pub fn note_restore(&mut self, version: u64, at: ClusterTime) {
        Arc::make_mut(&mut self.0).insert(Subject::Restore, Last { version, by: at, named: None });
    }

    /// The version of the last restore, or 0.
    pub fn restored(&self) -> u64 {
        self.0.get(&Subject::Restore).map_or(0, |last| last.version)
    }

    /// A time that has been tentative since that version has ended.
    pub fn redate(&mut self, since: u64, true_time: impl Fn(ClusterTime) -> ClusterTime) {
        for last in Arc::make_mut(&mut self.0).values_mut().filter(|last| last.version >= since) {
            (last.by, last.named) = (true_time(last.by), None);
        }
    }
}
