//! Answers a node's fetch of the map with what has changed since its own, and its questions about the roster.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::map_update::{Edition, MapId, MapUpdate};
use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::message::packed::Trailer;
use nordlicht_core::message::roster::{
    DEVICES_IN_A_QUESTION, RosterAnswer, RosterQuestion, SEATS_IN_AN_ANSWER,
};
use nordlicht_core::settings::Dispatch;
use nordlicht_core::{ClusterMap, Mono, NodeId, Role, Roster, Settings};

use crate::recovery::shown::LEAP;

/// A node that is further behind gets the whole map.
const KEPT: usize = 32;
/// A node repeats its fetch while the answer is on its way. So whole maps go to it at no more than 250 kbit/s in the mean.
const PER_BYTE: Duration = Duration::from_micros(32);

#[derive(Default)]
pub struct Maps {
    /// Oldest first. Their rosters have no tables, which would keep old ones in memory.
    latest: VecDeque<Edition>,
    /// The last that each node was sent whole, its boot, and when that may have another. The map may be none of the latest
    /// when it arrives.
    sent_whole: BTreeMap<NodeId, (Edition, Option<u64>, Mono)>,
}

impl Maps {
    pub fn keep(&mut self, map: &Arc<ClusterMap>, roster: &Roster) {
        if self.latest.back().is_some_and(|last| Arc::ptr_eq(&last.map, map)) {
            return;
        }
        // A log that was set aside starts again at an earlier version.
        self.latest.retain(|old| old.id.version < map.version);
        let roster = match self.latest.back().filter(|last| last.roster.version == roster.version) {
            Some(last) => last.roster.clone(),
            None => Arc::new(roster.counts(true)),
        };
        let mut bytes = postcard::to_stdvec(map).expect("plain data always encodes");
        if map.settings.safeguards.are_logged() {
            bytes = postcard::to_extend(&map.settings.safeguards, bytes).expect("plain data always encodes");
        }
        let checksum = crc32c::crc32c(&bytes);
        self.latest.push_back(Edition {
            id: MapId { version: map.version, checksum },
            map: map.clone(),
            roster,
        });
        self.latest.drain(..self.latest.len().saturating_sub(KEPT));
    }

    pub fn update(
        &mut self,
        now: Mono,
        (node, boot): (NodeId, Option<u64>),
        held: Option<MapId>,
    ) -> Option<MemberMessage> {
        let (sent, newest) = (self.sent_whole.get(&node), self.latest.back()?);
        let base = self.latest.iter().chain(sent.map(|it| &it.0)).find(|old| Some(old.id) == held);
        if base.is_none() && sent.is_some_and(|(_, to, next)| *to == boot && now < *next) {
            return None;
        }
        let mut update = Box::new(MapUpdate::between(base, newest, node.role));
        let safeguards = Trailer(update.safeguards.take());
        let has_schedules = matches!(node.role, Role::Controller | Role::Aggregator);
        let answer = match has_schedules.then(|| update.take_amendments(base)).filter(|it| !it.is_empty()) {
            Some(amendments) => MemberMessage::AmendedMap(update, amendments, safeguards),
            None => MemberMessage::Map(update, safeguards),
        };
        if base.is_none() {
            let bytes = postcard::to_stdvec(&answer).expect("plain data always encodes").len();
            self.sent_whole.insert(node, (newest.clone(), boot, now + PER_BYTE * bytes as u32));
        }
        Some(answer)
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

#[cfg(test)]
mod tests {
    use nordlicht_core::member::Member;
    use nordlicht_core::{Message, Outbox, Placement};

    use super::*;

    /// There are 100 maps a second, and a whole one takes 0.4 s on the link of 1 Mbit/s.
    #[test]
    fn a_node_behind_a_slow_link_catches_up_with_a_stream_of_maps() {
        let (node, roster) = (Role::Controller.node(0), Roster::numbered(&[1; 4000], 1));
        let (nodes, owners, settings) = (BTreeMap::new(), Vec::new(), Settings::new(1, Default::default()));
        let placements = vec![Placement { epoch: 1, owner: 0, copy: 1, relays: [0, 1] }; 4000];
        let map = ClusterMap { version: 0, nodes, placements, owners, roster_version: 1, settings };
        let (mut member, mut out) = (Member::new(node, Vec::new(), 1), Outbox::default());
        let mut coordinators: [Maps; 3] = Default::default();
        let mut link = VecDeque::<(Mono, NodeId, MemberMessage)>::new();
        for version in 1..=500 {
            let (now, map) = (Mono(version * 10_000), Arc::new(ClusterMap { version, ..map.clone() }));
            for (index, maps) in (0..).zip(&mut coordinators) {
                maps.keep(&map, &roster);
                let changed = MemberMessage::Changed { map_version: version };
                member.on_message(now, Role::Coordinator.node(index), changed, &mut out);
            }
            while let Some((_, from, answer)) = link.pop_front_if(|it| it.0 <= now) {
                member.on_message(now, from, answer, &mut out);
            }
            for (to, message) in out.0.drain(..) {
                if let Message::Member(MemberMessage::FetchMap { held }) = message
                    && let Some(answer) = coordinators[usize::from(to.index)].update(now, (node, None), held)
                {
                    let bits = 8 * postcard::to_stdvec(&answer).unwrap().len() as u64;
                    link.push_back((Mono(link.back().map_or(now, |it| it.0).0 + bits), to, answer));
                }
            }
        }
        assert_eq!(member.map().unwrap().version, 499);
        let gets_whole = |boot| coordinators[0].update(Mono(9_000_000), (node, Some(boot)), None).is_some();
        assert_eq!([2, 2, 3].map(gets_whole), [true, false, true], "only a restart lifts the bar");
    }
}
