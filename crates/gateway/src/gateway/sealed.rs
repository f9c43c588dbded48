//! Messages about sealed files.

use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role};

use super::Gateway;
use crate::disk::Read;
use crate::intake::seats::undone::filled;

impl Gateway {
    pub(super) fn on_sealed_message(
        &mut self,
        now: Mono,
        from: NodeId,
        message: SealedMessage,
        out: &mut Outbox,
    ) {
        match (from.role, message, self.member.time(now)) {
            (Role::Coordinator, SealedMessage::MakeUp(lost), _) => self.to_make_up = lost,
            (Role::Coordinator, SealedMessage::Jobs(mut jobs), Some(time)) => {
                for (id, lost) in self.to_make_up.drain(..) {
                    jobs.seals.iter_mut().filter(|it| it.id == id).for_each(|it| it.makes_up = Some(lost));
                }
                self.files.on_jobs((now, time), from, *jobs, &mut self.log, out);
            }
            (Role::Coordinator, SealedMessage::AskInventory, _) => self.files.take_inventory(now),
            (Role::Coordinator, SealedMessage::AskFilled(firsts), _) => {
                self.seating.undone.asked = Some(now);
                if !firsts.is_empty() {
                    let each = firsts
                        .into_iter()
                        .filter_map(|it| Some(filled(&self.feeders.get(it.feeder)?.ledger, it)));
                    out.send(from, Message::Sealed(SealedMessage::Filled(each.flatten().collect())));
                }
            }
            (Role::Coordinator, SealedMessage::FilledElsewhere(all), _) => self.seating.undone.on_told(&all),
            (Role::Coordinator, SealedMessage::UnnamedMoves(moves), _) => {
                self.seating.undone.on_unnamed(moves, |feeder| Some(&self.feeders.get(feeder)?.ledger))
            }
            (Role::Coordinator, SealedMessage::MayBeFilled(until), _) => {
                self.seating.undone.doubted_until = until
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
