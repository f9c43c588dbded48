//! Answers [misseated](crate::intake::seats::misseated) readings, and tells the relays which seats their devices need.

use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::message::roster::{DETOURS_IN_A_MESSAGE, EnrolmentMessage, RosterAnswer, RosterQuestion};
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, NodeId, Outbox, Role};
use nordlicht_wire::{Ack, Credit, FeederId};

use super::Gateway;
use crate::intake::seats::misseated::{Round, hints};
use crate::replication::receipts::Replies;

impl Gateway {
    pub(super) fn reseat(
        &mut self,
        now: Mono,
        time: ClusterTime,
        replies: &mut impl Replies,
        out: &mut Outbox,
    ) {
        let Some((map, roster)) = &self.view else { return };
        self.seating.misseated.confirmed_until = self.seating.vouching.confirmed_until();
        let Some(Round { verdicts, detours }) =
            self.seating.misseated.decide(now, time.window(), roster.version)
        else {
            return;
        };
        for (stray, verdict) in verdicts {
            let (head, mut credit) = (stray.head, Credit(0));
            if let Some(owned) = self.feeders.taking(head.seat.feeder) {
                owned.intake.on_refused(head.seat.index, verdict, &mut self.counters);
                credit = owned.intake.old.turn.credit();
            }
            let ack = Ack::of(&head, stray.print, verdict, credit);
            replies.reply(stray.from, &ack.seal(&stray.key, self.workers[0].next_unique()));
        }
        for some in detours.chunks(DETOURS_IN_A_MESSAGE) {
            for (relay, _) in map.with_role(Role::Relay) {
                out.send(relay, Message::Enrolment(EnrolmentMessage::Detours(some.to_vec())));
            }
        }
        let Some((devices, turn)) = self.seating.misseated.question(now) else { return };
        let coordinators = Vec::from_iter(map.with_role(Role::Coordinator).map(|(node, _)| node));
        let coordinator = coordinators.get((turn + usize::from(self.me.index)) % coordinators.len().max(1));
        let mut asked = Vec::from_iter(coordinator.copied());
        if self.seating.misseated.asks_gateways(now) {
            self.seating
                .misseated
                .on_hints(roster.version, hints(roster, held_by(self.me, map), devices.clone()));
            asked.extend(map.with_role(Role::Gateway).map(|(node, _)| node).filter(|it| *it != self.me));
        }
        for to in asked {
            let question = RosterQuestion::Histories(devices.clone());
            out.send(
                to,
                Message::Member(MemberMessage::AskRoster { id: 0, version: roster.version, question }),
            );
        }
    }

    /// Another gateway gets no answer from the coordinators.
    pub(super) fn answer_about_seats(
        &self,
        to: NodeId,
        version: u64,
        question: RosterQuestion,
        out: &mut Outbox,
    ) {
        if let Some((map, roster)) = self.view.as_ref().filter(|(_, roster)| roster.version >= version)
            && let RosterQuestion::Histories(devices) = question
        {
            let answer = RosterAnswer::Histories(version, hints(roster, held_by(self.me, map), devices));
            out.send(to, Message::Member(MemberMessage::Roster { id: 0, answer }));
        }
    }
}

/// The feeders of which a gateway is the owner or the copy. A search of all tables would hold up its readings.
fn held_by(gateway: NodeId, map: &ClusterMap) -> impl Iterator<Item = FeederId> {
    let all = (0..=FeederId::MAX).zip(&map.placements);
    all.filter(move |(_, it)| [it.owner, it.copy].contains(&gateway.index)).map(|(feeder, _)| feeder)
}
