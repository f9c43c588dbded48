//! Answers [misseated](crate::intake::seats::misseated) readings, and tells the relays which seats their devices need.

use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::message::roster::{DETOURS_IN_A_MESSAGE, EnrolmentMessage, RosterAnswer, RosterQuestion};
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, Outbox, Role};
use nordlicht_wire::Ack;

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
            let (head, credit) = (stray.head, self.budget.credit());
            if let Some(owned) = self.feeders.taking(head.seat.feeder) {
                owned.intake.on_refused(head.seat.index, verdict, &mut self.counters);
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
            self.seating.misseated.on_hints(roster.version, hints(roster, devices.clone()));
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

    pub(super) fn borrow_tables(&mut self, out: &mut Outbox) {
        let Some((map, roster)) = &self.view else { return };
        for (feeder, of_owner) in self.seating.borrowed.age(|feeder| roster.table(feeder).is_none()) {
            let holder = map.placement(feeder).map(|it| if of_owner { it.owner } else { it.copy });
            if let Some(holder) = holder.filter(|it| *it != self.me.index) {
                let question = RosterQuestion::Tables(vec![feeder]);
                let message = MemberMessage::AskRoster { id: 0, version: 0, question };
                out.send(Role::Gateway.node(holder), Message::Member(message));
            }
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
        let Some(roster) = self.member.roster().filter(|roster| roster.version >= version) else { return };
        let answer = match question {
            RosterQuestion::Histories(devices) => RosterAnswer::Histories(version, hints(roster, devices)),
            RosterQuestion::Tables(feeders) => {
                let first = feeders.first().and_then(|it| Some((*it, roster.table(*it)?.clone())));
                RosterAnswer::Tables(Vec::from_iter(first))
            }
            RosterQuestion::Seats(_) | RosterQuestion::History(_) => return,
        };
        out.send(to, Message::Member(MemberMessage::Roster { id: 0, answer }));
    }

    /// Such an answer.
    pub(super) fn on_seats(&mut self, answer: RosterAnswer) {
        match answer {
            RosterAnswer::Histories(version, all) => self.seating.misseated.on_hints(version, all),
            RosterAnswer::Tables(all) => {
                all.into_iter().for_each(|(feeder, it)| self.seating.borrowed.on_table(feeder, it))
            }
            RosterAnswer::Seats(_) | RosterAnswer::History(_) => {}
        }
    }
}
