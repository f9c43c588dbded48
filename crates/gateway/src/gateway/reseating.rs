//! Answers [misseated](crate::misseated) readings, and tells the relays which seats their devices need.

use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::message::roster::{DETOURS_IN_A_MESSAGE, EnrolmentMessage, RosterQuestion};
use nordlicht_core::{ClusterTime, Message, Mono, Outbox, Role};
use nordlicht_wire::Ack;

use super::Gateway;
use crate::misseated::Round;
use crate::receipts::Replies;

impl Gateway {
    pub(super) fn reseat(
        &mut self,
        now: Mono,
        time: ClusterTime,
        replies: &mut impl Replies,
        out: &mut Outbox,
    ) {
        let Some((map, roster)) = &self.view else { return };
        let Some(Round { verdicts, detours }) = self.misseated.decide(now, time.window(), roster.version)
        else {
            return;
        };
        for (stray, verdict) in verdicts {
            let (head, credit) = (stray.head, self.credit.per_reading);
            if let Some(Some(owned)) = self.owned.get_mut(usize::from(head.seat.feeder)) {
                owned.intake.on_refused(head.seat.index, verdict, &mut self.counters);
            }
            let ack = Ack { seat: head.seat, verdict, first: head.window(), slots: 1 << head.slot(), credit };
            replies.reply(stray.from, &ack.seal(&self.master.device_key(stray.device)));
        }
        for some in detours.chunks(DETOURS_IN_A_MESSAGE) {
            for (relay, _) in map.with_role(Role::Relay) {
                out.send(relay, Message::Enrolment(EnrolmentMessage::Detours(some.to_vec())));
            }
        }
        if let Some((devices, turn)) = self.misseated.question(now) {
            let coordinators = Vec::from_iter(map.with_role(Role::Coordinator).map(|(node, _)| node));
            if let Some(&to) =
                coordinators.get((turn + usize::from(self.me.index)) % coordinators.len().max(1))
            {
                let question = RosterQuestion::Histories(devices);
                out.send(
                    to,
                    Message::Member(MemberMessage::AskRoster { id: 0, version: roster.version, question }),
                );
            }
        }
    }
}
