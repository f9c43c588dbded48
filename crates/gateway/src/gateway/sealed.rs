//! Messages about sealed files.

use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role};

use super::Gateway;
use crate::disk::Read;

impl Gateway {
    pub(super) fn on_sealed_message(
        &mut self,
        now: Mono,
        from: NodeId,
        message: SealedMessage,
        out: &mut Outbox,
    ) {
        match (from.role, message, self.member.time(now)) {
            (Role::Coordinator, SealedMessage::Jobs(jobs), Some(time)) => {
                if !self.files.was_checked && self.map().is_some_and(|map| map.settings.restored_to.is_some())
                {
                    out.send(
                        from,
                        Message::Sealed(SealedMessage::SavedUntil(self.seating.undone.saved_until)),
                    );
                }
                self.files.on_jobs((now, time), from, *jobs, &mut self.log, out);
            }
            (Role::Coordinator, SealedMessage::UndoneMoves(moves, until), _) => {
                self.seating.undone.on_told(&moves, until)
            }
            (Role::Gateway, SealedMessage::FetchPiece { file, offset, len }, _) => {
                self.reads.push(Read::Piece { to: from, file, offset, len });
            }
            (Role::Gateway, SealedMessage::Piece { file, offset, bytes }, _) => {
                self.files.on_piece(now, from.index, file, offset, bytes);
            }
            (Role::Gateway, SealedMessage::Verify(file), _) => self.files.verify(now, file),
            _ => {}
        }
    }
}
