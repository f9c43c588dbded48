//! Messages about sealed files.

use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::{Mono, NodeId, Outbox, Role};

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
        // The catalogue must not count a disk whose seats may be those of another roster.
        if self.saved_roster.may_be_foreign() {
            return;
        }
        match (from.role, message, self.member.time(now)) {
            (Role::Coordinator, SealedMessage::MakeUp(lost), _) => self.to_make_up = lost,
            (Role::Coordinator, SealedMessage::Jobs(mut jobs), Some(time)) => {
                for (id, lost) in self.to_make_up.drain(..) {
                    jobs.seals.iter_mut().filter(|it| it.id == id).for_each(|it| it.makes_up = Some(lost));
                }
                self.files.on_jobs((now, time), from, *jobs, &mut self.log, out);
            }
            (Role::Coordinator, SealedMessage::Overstayed { feeders, windows }, _) => {
                self.seating.overstays.on_marked(feeders, windows);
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
