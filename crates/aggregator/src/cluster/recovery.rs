//! An aggregator's part in recovering the roster after a restore: it offers the archive's, and shows what is awaited.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::message::recovery::{ArchiveAnswer, RecoveryMessage};
use nordlicht_core::{Message, NodeId, Outbox, Roster};

/// None while the archive is being read.
pub type ArchivedRoster = Option<ArchiveAnswer<Arc<Roster>>>;

pub struct Recovery {
    /// Whoever reads the archive keeps this up to date.
    pub archived: ArchivedRoster,
    /// What each coordinator has last said that the operator has to do.
    pub advice: BTreeMap<NodeId, Option<String>>,
}

impl Default for Recovery {
    fn default() -> Self {
        Self { archived: Some(ArchiveAnswer::Unreachable), advice: BTreeMap::new() }
    }
}

impl Recovery {
    pub fn on_message(&mut self, coordinator: NodeId, message: RecoveryMessage, out: &mut Outbox) {
        if let RecoveryMessage::Awaits(advice) = &message {
            self.advice.insert(coordinator, advice.clone());
        }
        let answer = self.archived.as_ref().and_then(|archived| archived.answer(message));
        answer.into_iter().for_each(|answer| out.send(coordinator, Message::Recovery(answer)));
    }
}
