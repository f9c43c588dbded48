//! The roster that each gateway keeps on its disk, and how the coordinators get it back after a restore.

use std::sync::Arc;

use nordlicht_wire::RegionId;
use serde::{Deserialize, Serialize};

use super::Lane;
use super::roster::SEATS_IN_AN_ANSWER;
use crate::roster::{Print, SeatTable, Summary};
use crate::{ClusterTime, Roster};

/// The gauge in which a gateway reports that it has saved enrolments which the cluster lacks.
pub const ROSTER_IS_FOREIGN: &str = "gateway_roster_foreign";
/// The gauge in which it reports the last version of the cluster's roster that it has saved.
pub const ROSTER_SAVED: &str = "gateway_roster_saved_version";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryMessage {
    /// Gateway to every coordinator, until it is told the print of the roster with this `version`.
    Holds {
        version: u64,
        holding: Holding,
    },
    /// The answer. There is no print while the roster is a backup's, and may lack enrolments.
    Standing {
        version: u64,
        print: Option<Print>,
    },
    /// Coordinator to aggregator, while the roster is a backup's: what the operator has to do, if anything.
    Awaits(Option<String>),
    /// The answer, unless the archive is still being read.
    Archived(ArchiveAnswer<Summary>),
    /// The leader to a node that has offered a roster. `revisions` are those of the leader's tables, from feeder `first` on.
    AskRolls {
        print: Print,
        first: usize,
        revisions: Vec<u64>,
    },
    Rolls(Rolls),
}

/// What a gateway has on its disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub roster: Option<Summary>,
    /// Where the readings of its log end.
    pub readings_until: ClusterTime,
    /// Otherwise the catalogue won't check the disk for now.
    pub disk_counts: bool,
}

/// What an aggregator has found of the archive's newest roster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveAnswer<T> {
    /// The archive can't be read, or the aggregator's config names none.
    #[default]
    Unreachable,
    Empty,
    Has(T),
}

impl ArchiveAnswer<Arc<Roster>> {
    /// What the aggregator says to a coordinator's `message`.
    pub fn answer(&self, message: RecoveryMessage) -> Option<RecoveryMessage> {
        Some(match (message, self) {
            (RecoveryMessage::Awaits(_), Self::Unreachable) => {
                RecoveryMessage::Archived(ArchiveAnswer::Unreachable)
            }
            (RecoveryMessage::Awaits(_), Self::Empty) => RecoveryMessage::Archived(ArchiveAnswer::Empty),
            (RecoveryMessage::Awaits(_), Self::Has(roster)) => {
                RecoveryMessage::Archived(ArchiveAnswer::Has(roster.summary()))
            }
            (RecoveryMessage::AskRolls { print, first, revisions }, Self::Has(roster)) => {
                RecoveryMessage::Rolls(Rolls::of(roster, print, first, &revisions)?)
            }
            _ => return None,
        })
    }
}

/// Some feeders of an offered roster, from feeder `first` on. One whose table has the asker's revision is None.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rolls {
    pub print: Print,
    pub first: usize,
    pub rolls: Vec<Option<(RegionId, Arc<SeatTable>)>>,
}

impl Rolls {
    /// The answer to [`RecoveryMessage::AskRolls`], if the whole `roster` is the one that was asked for.
    pub fn of(roster: &Roster, print: Print, first: usize, revisions: &[u64]) -> Option<Self> {
        let (mut rolls, mut seats) = (Vec::new(), 0);
        for (place, roll) in roster.feeders().iter().skip(first).enumerate() {
            if seats >= SEATS_IN_AN_ANSWER {
                break;
            }
            let table = roll.table().filter(|_| revisions.get(place) != Some(&roll.revision()));
            seats += table.map_or(0, |table| table.seats());
            rolls.push(table.map(|table| (roll.region, table.clone())));
        }
        (roster.print() == print).then_some(Self { print, first, rolls })
    }
}

impl RecoveryMessage {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Holds { .. } | Self::Standing { .. } | Self::Archived(_) => Lane::Urgent,
            Self::Awaits(_) | Self::AskRolls { .. } | Self::Rolls(_) => Lane::Bulk,
        }
    }
}
