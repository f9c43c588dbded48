//! Answers a node's fetch of the map with what has changed since its own, and its questions about the roster.

use std::collections::VecDeque;
use std::sync::Arc;

use nordlicht_core::map_update::{Edition, MapId, MapUpdate};
use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::message::roster::{
    DEVICES_IN_A_QUESTION, RosterAnswer, RosterQuestion, SEATS_IN_AN_ANSWER,
};
use nordlicht_core::settings::Dispatch;
use nordlicht_core::{ClusterMap, NodeId, Roster, Settings};

use super::shown::LEAP;
use crate::state::Cluster;

/// A node that is further behind gets the whole map.
const KEPT: usize = 32;

/// The latest maps, oldest first. Their rosters have no tables, which would keep old ones in memory.
#[derive(Default)]
pub struct Maps(VecDeque<Edition>);

impl Maps {
    pub fn on_cluster(&mut self, Cluster { map, roster, .. }: &Cluster) {
        if self.0.back().is_some_and(|last| Arc::ptr_eq(&last.map, map)) {
            return;
        }
        // A log that was set aside starts again at an earlier version.
        self.0.retain(|old| old.id.version < map.version);
        let roster = match self.0.back().filter(|last| last.roster.version == roster.version) {
            Some(last) => last.roster.clone(),
            None => Arc::new(roster.counts(true)),
        };
        let checksum = crc32c::crc32c(&postcard::to_stdvec(map).expect("plain data always encodes"));
        self.0.push_back(Edition { id: MapId { version: map.version, checksum }, map: map.clone(), roster });
        self.0.drain(..self.0.len().saturating_sub(KEPT));
    }

    pub fn update(&self, node: NodeId, held: Option<MapId>, amends: bool) -> Option<MemberMessage> {
        let base = self.0.iter().find(|old| Some(old.id) == held);
        let mut update = Box::new(MapUpdate::between(base, self.0.back()?, node.role));
        Some(match amends.then(|| update.take_amendments(base)).filter(|it| !it.is_empty()) {
            Some(amendments) => MemberMessage::AmendedMap(update, amendments),
            None => MemberMessage::Map(update),
        })
    }
}

/// Whether nothing but streamed setpoints has happened between two maps. Gateways and relays don't read those, and
/// are not told of such a map, since every region may get one every few seconds. Relays do read whether a region has any.
pub fn only_streams(old: &ClusterMap, new: &ClusterMap) -> bool {
    let ClusterMap { version, nodes, placements, owners, roster_version, settings } = new;
    let (mut expected, mut has_streamed) =
        (Settings { version: settings.version, ..old.settings.clone() }, false);
    for (expected, region) in expected.regions.iter_mut().zip(&settings.regions) {
        if expected.dispatch.is_some() && region.dispatch.is_some_and(Dispatch::is_streamed) {
            has_streamed |= std::mem::replace(&mut expected.dispatch, region.dispatch) != region.dispatch;
        }
    }
    has_streamed
        && (old.version..old.version + LEAP).contains(version)
        && (settings, roster_version, nodes) == (&expected, &old.roster_version, &old.nodes)
        && (owners, placements) == (&old.owners, &old.placements)
}

/// Other nodes hold only part of the roster.
pub fn of_roster(roster: &Roster, question: RosterQuestion) -> RosterAnswer {
    match question {
        RosterQuestion::Tables(feeders) => {
            let tables =
                feeders.into_iter().filter_map(|feeder| Some((feeder, roster.table(feeder)?.clone())));
            let mut seats = 0;
            let fitting = tables.enumerate().take_while(|(place, (_, table))| {
                seats += table.seats();
                *place == 0 || seats <= SEATS_IN_AN_ANSWER
            });
            RosterAnswer::Tables(fitting.map(|(_, table)| table).collect())
        }
        RosterQuestion::Seats(devices) => {
            let devices = devices.into_iter().take(DEVICES_IN_A_QUESTION);
            RosterAnswer::Seats(devices.map(|device| (device, roster.seat(device))).collect())
        }
        RosterQuestion::Histories(devices) => {
            let devices = devices.into_iter().take(DEVICES_IN_A_QUESTION);
            RosterAnswer::Histories(
                roster.version,
                devices.map(|it| (it, roster.history(it).collect())).collect(),
            )
        }
        RosterQuestion::History(device) => RosterAnswer::History(roster.history(device).collect()),
    }
}
