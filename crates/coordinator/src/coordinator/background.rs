//! The work that grows with the fleet. A real coordinator gives each kind a thread, so that no lease waits for any of
//! it, and no failover for an enrolment.

use std::sync::Arc;

use nordlicht_core::map_update::MapId;
use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::message::recovery::RecoveryMessage;
use nordlicht_core::message::roster::RosterQuestion;
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::{Message, Mono, NodeId, Outbox, Roster};
use nordlicht_state::{Command, State};

use super::answers::{self, Maps};
use super::planner::{self, Planner};
use crate::catalogue::Thresholds;

pub enum Job {
    Plan(planner::Input),
    /// Keeps the map, so that later ones can be sent as changes to it.
    KeepMap(Arc<State>),
    SendMap {
        to: NodeId,
        boot: Option<u64>,
        held: Option<MapId>,
    },
    Answer {
        to: NodeId,
        id: u64,
        question: RosterQuestion,
        roster: Arc<Roster>,
    },
    /// Tells a gateway what the roster's print is.
    TellPrint {
        to: NodeId,
        roster: Arc<Roster>,
    },
    DraftEnrolment(Arc<State>),
    /// Freeing the rows of an enrolment takes time too.
    Discard(Arc<State>),
}

impl Job {
    pub const KINDS: [&str; 4] = ["planner", "maps", "roster", "enrolment"];

    /// Its place in [`Self::KINDS`]. Jobs of different kinds share no state, and may run in any order.
    pub fn kind(&self) -> usize {
        match self {
            Self::Plan(_) => 0,
            Self::KeepMap(_) | Self::SendMap { .. } => 1,
            Self::Answer { .. } | Self::TellPrint { .. } => 2,
            Self::DraftEnrolment(_) | Self::Discard(_) => 3,
        }
    }

    /// It may wait for others, so that one wake-up serves them all.
    pub fn is_routine(&self) -> bool {
        match self {
            Self::Plan(planner::Input::Lead(round)) => round.agreed.changes.is_empty(),
            Self::Plan(planner::Input::Report(..)) => true,
            Self::Plan(planner::Input::Sealed(_, message)) => matches!(**message, SealedMessage::Progress(_)),
            _ => false,
        }
    }

    pub fn has_new_state(&self) -> bool {
        matches!(self, Self::Plan(planner::Input::State(_)) | Self::KeepMap(_) | Self::DraftEnrolment(_))
    }
}

/// Where a [`crate::Coordinator`] has its jobs done. The results go to `out` and `proposals`, or later by another way.
pub trait Background {
    fn run(&mut self, now: Mono, job: Job, out: &mut Outbox, proposals: &mut Vec<Command>);
}

/// Does each job at once.
pub struct Worker {
    planner: Planner,
    maps: Maps,
}

impl Worker {
    pub fn new(thresholds: Thresholds) -> Self {
        Self { planner: Planner::new(thresholds), maps: Maps::default() }
    }
}

impl Background for Worker {
    fn run(&mut self, now: Mono, job: Job, out: &mut Outbox, proposals: &mut Vec<Command>) {
        match job {
            Job::Plan(input) => self.planner.take(now, input, out, proposals),
            Job::KeepMap(state) => state.cluster.iter().for_each(|it| self.maps.keep(&it.map, &it.roster)),
            Job::SendMap { to, boot, held } => {
                if let Some(update) = self.maps.update(now, (to, boot), held) {
                    out.send(to, Message::Member(update));
                }
            }
            Job::Answer { to, id, question, roster } => {
                let answer = answers::of_roster(&roster, question);
                out.send(to, Message::Member(MemberMessage::Roster { id, answer }));
            }
            Job::TellPrint { to, roster } => {
                let standing =
                    RecoveryMessage::Standing { version: roster.version, print: Some(roster.print()) };
                out.send(to, Message::Recovery(standing));
            }
            Job::DraftEnrolment(state) => state.draft_enrolment(),
            Job::Discard(_) => {}
        }
    }
}
