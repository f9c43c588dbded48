//! The control loop: digests and loads on the way up, commands on the way down.

use std::net::SocketAddr;
use std::ops::Range;

use bytes::Bytes;
use nordlicht_wire::{FeederId, Fence, Limit, RegionId, Window};
use serde::{Deserialize, Serialize};

use super::Lane;
use crate::{ClusterTime, Mono};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlMessage {
    /// Gateway to controllers: the votes of some readings.
    Digest(Digest),
    /// Gateway to aggregators, and aggregator to controllers.
    Loads(Vec<Load>),
    /// Controller to relay: "what does your clock say?"
    Probe { boot: u64, sent: Mono },
    /// Relay to controller. It echoes the probe, which shows that the link works in both directions.
    Clock { probe_boot: u64, probe_sent: Mono, relay_boot: u64, clock: Mono },
    /// Controller to relay.
    Command { signed: Bytes, purpose: Purpose },
    /// Controller to controllers: how well it could serve each region now. More is better.
    Reach(Vec<u32>),
    /// Controller to aggregators.
    Issued(Issued),
    /// Aggregator to controller: "what have you signed from this window on?"
    Recall { from: Window },
    /// The answer. `issued` has every command that the controller signed in `windows`.
    Recalled { windows: Range<Window>, issued: Vec<Issued> },
    /// A relay that has started or gained feeders, to their other relays.
    AskListeners(Vec<FeederId>),
    /// A part of the answer.
    Listeners { region: RegionId, listeners: Vec<Listener> },
    /// Relay to controllers: the votes of the regions' panels.
    Sentinels(Digest),
}

impl ControlMessage {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Issued(_) | Self::Recall { .. } | Self::Recalled { .. } | Self::Reach(_) => Lane::Bulk,
            _ => Lane::Urgent,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// It goes out before any renewal.
    Change,
    Renewal,
}

/// A device or concentrator that gets a feeder's commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listener {
    pub address: SocketAddr,
    pub feeder: FeederId,
    /// The higher, the sooner.
    pub urgency: u8,
}

/// The frequency votes that reached one node since its last digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// Rises with each of a sender's digests, so that a repeated one is not counted twice.
    pub time: ClusterTime,
    /// Some of its votes may show a step, so the next digests should not be kept waiting.
    pub has_news: bool,
    /// Runs of votes: a region (2 bytes), a count (1), then that many votes. Flat, so that a controller
    /// allocates once, and passes over the regions that it doesn't need.
    pub votes: Bytes,
}

impl Digest {
    pub const RUN_HEAD: usize = 3;

    /// A truncated run ends it.
    pub fn regions(&self) -> impl Iterator<Item = (RegionId, impl Iterator<Item = Vote>)> {
        let mut rest = &self.votes[..];
        std::iter::from_fn(move || {
            let (&[low, high, count], after) = rest.split_first_chunk()?;
            let votes;
            (votes, rest) = after.split_at_checked(usize::from(count) * Vote::LEN)?;
            Some((RegionId::from_le_bytes([low, high]), votes.as_chunks().0.iter().map(Vote::from_bytes)))
        })
    }

    /// Adds a run of at most 255 votes, which takes [`Self::RUN_HEAD`] bytes more than they do.
    pub fn write_run(bytes: &mut Vec<u8>, region: RegionId, votes: impl ExactSizeIterator<Item = Vote>) {
        bytes.extend(region.to_le_bytes());
        bytes.push(votes.len().try_into().expect("a run is short"));
        for vote in votes {
            bytes.extend(vote.to_bytes());
        }
    }
}

/// One meter's frequency.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote {
    /// From the sample to the digest's `time`: -50 to 205, since a device's clock may be ahead.
    pub age_ms: i16,
    /// From the sample to its arrival at the digest's sender: at most [`Self::MAX_DELAY_MS`].
    pub delay_ms: u8,
    /// A sentinel that was sent out of turn, because its meter saw a jump.
    pub is_alarm: bool,
    pub feeder: FeederId,
    /// Above 50 Hz.
    pub deviation_mhz: i16,
}

impl Vote {
    pub const LEN: usize = 6;
    pub const MAX_LEAD_MS: i16 = 50;
    pub const MAX_DELAY_MS: u8 = 127;

    #[inline]
    fn to_bytes(self) -> [u8; Self::LEN] {
        let (age, delay) =
            ((self.age_ms + Self::MAX_LEAD_MS) as u8, self.delay_ms << 1 | u8::from(self.is_alarm));
        let (feeder, mhz) = (self.feeder.to_le_bytes(), self.deviation_mhz.to_le_bytes());
        [age, delay, feeder[0], feeder[1], mhz[0], mhz[1]]
    }

    #[inline]
    fn from_bytes(bytes: &[u8; Self::LEN]) -> Self {
        Self {
            age_ms: i16::from(bytes[0]) - Self::MAX_LEAD_MS,
            delay_ms: bytes[1] >> 1,
            is_alarm: bytes[1] & 1 != 0,
            feeder: FeederId::from_le_bytes([bytes[2], bytes[3]]),
            deviation_mhz: i16::from_le_bytes([bytes[4], bytes[5]]),
        }
    }
}

/// A feeder's load over the last 200 ms, from readings that need not be saved yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub feeder: FeederId,
    /// The devices heard.
    pub devices: u32,
    /// The batteries among them.
    pub batteries: u32,
    /// What they draw together.
    pub power_w: i64,
    /// What those that follow have said they can give, or take if that is more.
    pub headroom_kw: u32,
}

/// A command that a controller has signed and sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    pub region: RegionId,
    pub first_feeder: FeederId,
    pub last_feeder: FeederId,
    pub fence: Fence,
    pub time: ClusterTime,
    /// The controller's estimate.
    pub frequency_mhz: u16,
    pub activation: i16,
    pub boost: i16,
    /// The classes that act. None do in a disarmed region.
    pub classes: u8,
    pub limits: Vec<Limit>,
    pub basis: Basis,
    /// False for a renewal of the same activation.
    pub changed: bool,
}

/// Where a command's activation comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    Droop,
    Manual,
    Disarmed,
    EmergencyStop,
}
