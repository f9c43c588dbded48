//! Everything that nodes say to each other, one module for each conversation.
//!
//! Any message may be lost, delayed or repeated. Its sender's role is authenticated.

pub mod admin;
pub mod census;
pub mod control;
pub mod copy;
pub mod digest;
pub mod encoding;
pub mod history;
pub mod lease;
pub mod member;
pub mod obstacles;
pub mod packed;
pub mod power;
pub mod query;
pub mod recovery;
pub mod roster;
pub mod sealed;
pub mod windows;
pub mod words;

use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Member(member::MemberMessage),
    Lease(lease::LeaseMessage),
    Control(control::ControlMessage),
    Copy(copy::CopyMessage),
    Windows(windows::WindowsMessage),
    Query(query::QueryMessage),
    Admin(admin::AdminMessage),
    History(history::HistoryMessage),
    Sealed(sealed::SealedMessage),
    Power(power::PowerMessage),
    Enrolment(roster::EnrolmentMessage),
    Census(census::CensusMessage),
    Recovery(recovery::RecoveryMessage),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// One sealed datagram, sent at once. At most [`Lane::URGENT_BYTES`] when encoded.
    Urgent,
    /// A TLS stream: in order, with gaps where a connection broke or its bounded queue overflowed.
    Bulk,
}

impl Lane {
    pub const URGENT_BYTES: usize = 1350;
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Member(message) => message.lane(),
            Self::Control(message) => message.lane(),
            Self::Power(message) => message.lane(),
            Self::Lease(lease::LeaseMessage::Promises(_)) => Lane::Bulk,
            Self::Enrolment(roster::EnrolmentMessage::Notice { .. }) => Lane::Bulk,
            Self::Enrolment(_) => Lane::Urgent,
            Self::Lease(_) => Lane::Urgent,
            Self::Census(message) => message.lane(),
            Self::Recovery(message) => message.lane(),
            Self::Copy(_)
            | Self::Windows(_)
            | Self::Query(_)
            | Self::Admin(_)
            | Self::History(_)
            | Self::Sealed(_) => Lane::Bulk,
        }
    }

    /// Most roles take such a message when they next wake anyway, since waking costs more than the message's work.
    pub fn can_wait(&self) -> bool {
        match self {
            Self::Member(member::MemberMessage::Heartbeat(beat)) => !beat.wants_echo,
            Self::Member(member::MemberMessage::Report(_) | member::MemberMessage::Greeting) => true,
            Self::Member(member::MemberMessage::Folder { .. }) => true,
            Self::Sealed(sealed::SealedMessage::Progress(_)) => true,
            Self::Windows(windows::WindowsMessage::Follow { .. }) => true,
            Self::Member(member::MemberMessage::CommandKeys(_)) => true,
            Self::Control(control::ControlMessage::Loads { .. }) => true,
            Self::Power(power::PowerMessage::Told(_) | power::PowerMessage::Learned { .. }) => true,
            Self::Census(
                census::CensusMessage::Read { .. }
                | census::CensusMessage::Excerpts { .. }
                | census::CensusMessage::Returns { .. }
                | census::CensusMessage::Stores { .. }
                | census::CensusMessage::Kept { .. }
                | census::CensusMessage::Named { .. },
            ) => true,
            _ => false,
        }
    }
}

/// The messages that a state machine wants sent. Its driver drains it after every call.
#[derive(Debug, Default)]
pub struct Outbox(pub Vec<(NodeId, Message)>);

impl Outbox {
    pub fn send(&mut self, to: NodeId, message: Message) {
        self.0.push((to, message));
    }
}
