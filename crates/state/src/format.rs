//! The formats of the log, and the state as a snapshot has it.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use nordlicht_core::safeguards::Safeguards;
use nordlicht_core::{ClusterTime, catalogue};
use nordlicht_wire::RegionId;
use serde::{Deserialize, Serialize};

use super::changes::Changes;
use super::dates::Dates;
use super::enrolment::RefusedAttempt;
use super::{Folders, Outcomes, Recovery, State};
use crate::legacy::seatings::{Seams, Seatings};

/// A format of the log, and with it the rules by which its entries are applied.
///
/// A release that changes a rule, adds a kind of entry or adds to the state needs one of its own. Coordinators of two
/// releases keep to the older format. An entry of the log begins the newer one, once no node of the older release stores data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Format {
    #[default]
    V1,
    V2,
    V3,
    V4,
    V5,
    V6,
}

impl Format {
    pub const NEWEST: Self = Self::V6;
    /// The format of the oldest release that can run beside this one.
    pub const SHARED: Self = Self::V5;

    pub const fn number(self) -> u32 {
        self as u32 + 1
    }
}

/// What the state has gained since format 4. It is stored by name, so a snapshot that lacks a field gives its default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Additions {
    pub(super) dates: Dates,
    /// The end of the last blackout after which only the wall clocks gave the time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resumed_by_wall_clocks: Option<ClusterTime>,
    /// Only in a snapshot. At other times the catalogue has them.
    catalogue: Option<catalogue::Additions>,
    /// By region: when the last setpoint was streamed since the time has been tentative. The audit log has only the first.
    pub(super) undated_setpoints: BTreeMap<RegionId, ClusterTime>,
    pub undone_seatings: Arc<Seatings>,
    /// The public addresses that a restore has taken relays from. They may still run there.
    pub former_relays: Vec<SocketAddr>,
    pub seams: Seams,
    /// Not read. It stays because replicas compare their snapshots with those of release 0.5.1.
    pub(super) readers_upgraded: bool,
    /// The figures of dispatches, and of streamed setpoints.
    pub(super) told: [Outcomes; 2],
    /// Since format 6.
    #[serde(skip_serializing_if = "Folders::is_unused")]
    pub(super) folders: Folders,
    #[serde(skip_serializing_if = "Changes::is_empty")]
    pub(super) changes: Changes,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) recovery: Option<Recovery>,
    /// The version at which the last recovery of the roster ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recovered: Option<u64>,
    /// Only in a snapshot. At other times the map's settings have them.
    #[serde(skip_serializing_if = "Option::is_none")]
    safeguards: Option<Safeguards>,
    /// The latest attempts at enrolments that were put off, oldest first. Since format 6.
    #[serde(skip_serializing_if = "VecDeque::is_empty")]
    pub(super) refused_attempts: Arc<VecDeque<RefusedAttempt>>,
}

impl State {
    /// The bytes of a snapshot. Replicas compare them, so in each format they are those of the release that began it.
    pub fn encode<W: Write>(&self, out: W) -> W {
        let mut out = postcard::to_io(self, out).expect("plain data always encodes");
        if self.format >= Format::V5 {
            let catalogue = self.cluster.as_ref().and_then(|it| it.catalogue.additions.clone());
            let safeguards = self
                .cluster
                .as_ref()
                .map(|it| it.map.settings.safeguards.clone())
                .filter(Safeguards::are_logged);
            ciborium::into_writer(&Additions { catalogue, safeguards, ..self.additions.clone() }, &mut out)
                .expect("plain data always encodes");
        }
        out
    }

    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        let (mut state, rest) = postcard::take_from_bytes::<Self>(bytes).map_err(io::Error::other)?;
        if state.format >= Format::V5 {
            state.additions = ciborium::from_reader(rest).map_err(io::Error::other)?;
            if let Some(cluster) = &mut state.cluster {
                Arc::make_mut(&mut cluster.catalogue).additions = state.additions.catalogue.take();
                Arc::make_mut(&mut cluster.map).settings.safeguards =
                    state.additions.safeguards.take().unwrap_or_default();
            }
        }
        Ok(state)
    }
}
