//! Sends [misseated](crate::misseated) readings on to the owners of their right seats, and takes those of others.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use nordlicht_core::message::copy::CopyMessage;
use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::message::roster::RosterQuestion;
use nordlicht_core::{Message, Mono, Outbox, Role};
use nordlicht_wire::{Ack, Kind, Reading, ReadingHead, Verdict, frames};

use super::Gateway;
use crate::misseated::{Fate, Misseated, Stray};
use crate::receipts::Replies;

/// Messages from other gateways that wait for [`Gateway::work`]. The devices of further ones send again.
const MOST_WAITING: usize = 1024;

#[derive(Default)]
pub struct Forwarding {
    pub misseated: Misseated,
    /// Each with the gateway that sent it.
    inbox: Vec<(u16, CopyMessage)>,
    /// Picks the coordinator to ask.
    turn: usize,
    pub is_due: bool,
}

impl Forwarding {
    pub fn receive(&mut self, from: u16, message: CopyMessage) {
        if self.inbox.len() < MOST_WAITING {
            self.inbox.push((from, message));
        }
    }
}

/// An intake knows a source by its address. No datagram comes from this one.
fn address_of(gateway: u16) -> SocketAddr {
    (Ipv4Addr::UNSPECIFIED, gateway).into()
}

pub fn is_forwarded(from: SocketAddr) -> bool {
    from == address_of(from.port())
}

/// Keeps the answers to forwarded readings, and sends the others.
pub struct Diverted<'a, R> {
    replies: &'a mut R,
    kept: BTreeMap<u16, Vec<u8>>,
}

impl<'a, R> Diverted<'a, R> {
    pub fn new(replies: &'a mut R) -> Self {
        Self { replies, kept: BTreeMap::new() }
    }
}

impl<R: Replies> Replies for Diverted<'_, R> {
    fn reply(&mut self, to: SocketAddr, frame: &[u8]) {
        match is_forwarded(to) {
            true => self.kept.entry(to.port()).or_default().extend(frame),
            false => self.replies.reply(to, frame),
        }
    }

    fn acknowledge(&mut self, to: SocketAddr, acks: &[[u8; Ack::LEN]]) {
        match is_forwarded(to) {
            true => self.reply(to, acks.as_flattened()),
            false => self.replies.acknowledge(to, acks),
        }
    }
}

impl Gateway {
    /// Does what waits, and then sends what `replies` has kept.
    pub(super) fn forward(&mut self, now: Mono, mut replies: Diverted<'_, impl Replies>, out: &mut Outbox) {
        if std::mem::take(&mut self.forwarding.is_due) {
            self.decide_misseated(now, &mut replies, out);
        }
        for (gateway, message) in std::mem::take(&mut self.forwarding.inbox) {
            match message {
                CopyMessage::Forward(readings) => {
                    self.on_datagrams(now, [(address_of(gateway), &readings[..])].into_iter(), &mut replies)
                }
                CopyMessage::Verdicts(acks) => self.on_verdicts(&acks, &mut replies),
                _ => {}
            }
        }
        for (gateway, acks) in replies.kept {
            self.send_forwarded(gateway, CopyMessage::Verdicts(acks), out);
        }
    }

    fn send_forwarded(&mut self, gateway: u16, message: CopyMessage, out: &mut Outbox) {
        match gateway == self.me.index {
            true => self.forwarding.receive(gateway, message),
            false => out.send(Role::Gateway.node(gateway), Message::Copy(message)),
        }
    }

    fn decide_misseated(&mut self, now: Mono, replies: &mut impl Replies, out: &mut Outbox) {
        let Some((map, roster)) = self.view.clone() else { return };
        let mut by_owner = BTreeMap::<u16, Vec<u8>>::new();
        for (stray, fate) in self.forwarding.misseated.decide(now, roster.version) {
            match fate {
                Fate::Answer(verdict) => {
                    if let Some(Some(owned)) = self.owned.get_mut(usize::from(stray.reading.head.seat.feeder))
                    {
                        owned.intake.on_refused(stray.reading.head.seat.index, verdict, &mut self.counters);
                    }
                    self.answer(&stray, verdict, replies);
                }
                Fate::Forward(seat) => {
                    let Some(placement) = map.placement(seat.feeder) else { continue };
                    let reading =
                        Reading { head: ReadingHead { seat, ..stray.reading.head }, ..stray.reading };
                    by_owner
                        .entry(placement.owner)
                        .or_default()
                        .extend(reading.seal(&self.master.device_key(stray.device)));
                    self.counters.readings_forwarded += 1;
                }
            }
        }
        for (owner, readings) in by_owner {
            self.send_forwarded(owner, CopyMessage::Forward(readings), out);
        }
        if let Some((devices, is_unanswered)) = self.forwarding.misseated.question(now) {
            self.forwarding.turn += usize::from(is_unanswered);
            let turn = self.forwarding.turn + usize::from(self.me.index);
            let coordinators = Vec::from_iter(map.with_role(Role::Coordinator).map(|(node, _)| node));
            if let Some(&to) = coordinators.get(turn % coordinators.len().max(1)) {
                let question = RosterQuestion::Histories(devices);
                out.send(
                    to,
                    Message::Member(MemberMessage::AskRoster { id: 0, version: roster.version, question }),
                );
            }
        }
    }

    fn on_verdicts(&self, acks: &[u8], replies: &mut impl Replies) {
        let misseated = &self.forwarding.misseated;
        for (_, frame) in frames(acks).flatten().filter(|(kind, _)| *kind == Kind::Ack) {
            let device = Kind::Ack.seat(frame).and_then(|seat| misseated.device_at(seat));
            if let Some(Ok(ack)) = device.map(|device| Ack::open(frame, &self.master.device_key(device))) {
                misseated.covered(&ack).for_each(|stray| self.answer(stray, ack.verdict, replies));
            }
        }
    }

    fn answer(&self, stray: &Stray, verdict: Verdict, replies: &mut impl Replies) {
        let (head, credit) = (stray.reading.head, self.credit.per_reading);
        let ack = Ack { seat: head.seat, verdict, first: head.window(), slots: 1 << head.slot(), credit };
        replies.reply(stray.from, &ack.seal(&self.master.device_key(stray.device)));
    }
}
