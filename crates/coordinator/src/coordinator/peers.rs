//! What coordinators tell each other outside Raft.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::member::HEARTBEAT;
use nordlicht_core::message::member::{MemberMessage, Place};
use nordlicht_core::{ClusterTime, Message, Mono};
use nordlicht_state::{Command, Format};
use nordlicht_wire::Epoch;
use serde::{Deserialize, Serialize};

use super::time::Guess;
use super::unsaved_stop::Stop;
use crate::placement::watch::Opinion;

const GOSSIP_LIFE: Duration = Duration::from_millis(300);

const _: () = assert!(GOSSIP_LIFE.as_millis() >= 3 * HEARTBEAT.as_millis(), "gossip outlasts a lost message");

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Ten times a second. It is answered like a heartbeat.
    Gossip(Gossip),
    /// To the leader, for the log.
    Propose(Command),
    /// Before each gossip, until the log has this format. Releases that know only [`Format::SHARED`] send none.
    Knows { boot: u64, format: Format },
    /// To all the others, while the log doesn't take it.
    UnsavedStop(Stop),
    /// The answer of one whose state has that stop, or a resume since.
    StopSettled(Stop),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gossip {
    pub boot: u64,
    pub sent: Mono,
    pub guess: Guess,
    pub caught_up: bool,
    /// No cluster is founded yet, and it has the file of a `rebuild`.
    pub would_rebuild: bool,
    /// Its disk takes no writes.
    pub disk_failed: bool,
    /// When its cluster was formed, and the map that it has applied.
    pub founded: Option<ClusterTime>,
    pub map_version: u64,
    /// That of its config.
    pub place: Option<Place>,
    /// A committed ceiling. It lets a coordinator with a stalled disk grant epochs that it has not yet applied.
    pub ceiling: Epoch,
    pub voters_version: u64,
    /// None of its promises lets a controller command on older settings.
    pub settings_in_force: u64,
    /// The next enrolment, once it could apply that without delay.
    pub drafted: Option<u64>,
    pub opinion: Opinion,
}

impl PeerMessage {
    pub fn encode(&self) -> Message {
        let bytes = postcard::to_stdvec(self).expect("plain data always encodes");
        Message::Member(MemberMessage::Peer(bytes.into()))
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

/// The latest gossip of each coordinator, this one included.
#[derive(Debug, Default)]
pub struct Peers {
    gossip: BTreeMap<u16, (Mono, Gossip)>,
    /// Each with the boot that knows it.
    formats: BTreeMap<u16, (u64, Format)>,
}

impl Peers {
    pub fn hear(&mut self, now: Mono, from: u16, gossip: Gossip) {
        self.gossip.insert(from, (now, gossip));
    }

    pub fn hear_format(&mut self, from: u16, boot: u64, format: Format) {
        self.formats.insert(from, (boot, format));
    }

    /// The newest that a coordinator knows, if it is heard.
    pub fn format(&self, now: Mono, coordinator: u16) -> Option<Format> {
        let running = self.recent(now, coordinator)?.boot;
        let told = self.formats.get(&coordinator).filter(|(boot, _)| *boot == running);
        Some(told.map_or(Format::SHARED, |(_, format)| *format))
    }

    /// The newest that all know who are heard.
    pub fn least_format(&self, now: Mono) -> Option<Format> {
        self.gossip.keys().filter_map(|coordinator| self.format(now, *coordinator)).min()
    }

    /// The newest map that any coordinator has named.
    pub fn map_version(&self) -> u64 {
        self.gossip.values().map(|(_, gossip)| gossip.map_version).max().unwrap_or(0)
    }

    /// One that has said so, however long ago.
    pub fn rebuilder(&self) -> Option<u16> {
        self.gossip.iter().find(|(_, (_, gossip))| gossip.would_rebuild).map(|(index, _)| *index)
    }

    pub fn has_heard(&self, now: Mono, coordinator: u16, within: Duration) -> bool {
        self.gossip.get(&coordinator).is_some_and(|(heard, _)| now.since(*heard) < within)
    }

    pub fn recent(&self, now: Mono, coordinator: u16) -> Option<&Gossip> {
        self.gossip
            .get(&coordinator)
            .filter(|(heard, _)| now.since(*heard) < GOSSIP_LIFE)
            .map(|(_, gossip)| gossip)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn garbage_decodes_to_nothing_or_to_a_message(bytes in proptest::collection::vec(prop_oneof![0..4_u8, any::<u8>()], 1..200)) {
            if let Some(message) = PeerMessage::decode(&bytes) {
                prop_assert!(postcard::to_stdvec(&message).unwrap().len() <= bytes.len());
            }
        }
    }
}
