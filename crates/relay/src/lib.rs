//! The relay, in four parts that share no queue, so that a driver can give each its own threads.
//!
//! [`Relay`] talks to other nodes, the [`Teller`] takes devices' votes, the [`Reception`] answers their hellos, and
//! [`Dispatch`] sends them commands.

mod address_book;
pub mod census;
pub mod cli;
mod counters;
mod detours;
mod device_clocks;
pub mod digester;
mod directory;
mod dismissals;
mod dispatch;
mod driver;
mod electorate;
mod habit;
mod handover;
mod held;
mod hello_limiter;
mod histories;
mod invitations;
mod key_list;
mod lookups;
mod misses;
mod reception;
mod round_trips;
mod senders;
mod slowest;
mod subscriptions;
mod teller;
mod voters;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::DerefMut;

pub use device_clocks::DeviceClocks;
pub use dispatch::{Batch, Dispatch, List, Thrift, Update};
pub use electorate::Electorate;
pub use handover::lend;
use nordlicht_core::member::Member;
use nordlicht_core::message::census::CensusMessage;
use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::message::roster::{EnrolmentMessage, RosterAnswer};
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role};
use nordlicht_wire::{DeviceId, FeederId, RegionId, Seat};
pub use reception::Reception;
pub use teller::{Heard, Misdirected, Teller};

use self::handover::Handover;
use self::key_list::OwnList;

/// A coordinator's word on where a device sits, if it is enrolled.
pub type Found = (DeviceId, Option<Seat>);

pub struct Relay {
    me: NodeId,
    boot: u64,
    handover: Handover,
    key_list: OwnList,
    /// Pass its map and roster to [`Reception::configure`].
    pub member: Member,
    /// The driver drains this, for [`Reception::on_found`] or [`DeviceClocks::on_found`].
    pub found: Vec<Found>,
    /// And this, for [`Reception::on_detour`].
    pub detours: Vec<Found>,
    /// And this, for [`Reception::on_census`].
    pub census: Vec<(NodeId, CensusMessage)>,
    /// And this, for [`Teller::on_estimate`].
    pub estimates: BTreeMap<RegionId, u16>,
    /// And this, for [`lend`]: the relays that ask who listens on some feeders.
    pub borrowers: Vec<(NodeId, Vec<FeederId>)>,
    /// And this: the version of a restore, and the places that it has taken relays from.
    pub former_relays: Option<(u64, Vec<SocketAddr>)>,
}

impl Relay {
    pub fn new(me: NodeId, coordinators: Vec<NodeId>, boot: u64) -> Self {
        Self {
            me,
            boot,
            handover: Handover::default(),
            key_list: OwnList::default(),
            member: Member::new(me, coordinators, boot),
            found: Vec::new(),
            detours: Vec::new(),
            census: Vec::new(),
            estimates: BTreeMap::new(),
            borrowers: Vec::new(),
            former_relays: None,
        }
    }

    pub fn tick(&mut self, now: Mono, out: &mut Outbox) {
        self.member.tick(now, out);
        if let Some(map) = self.member.map() {
            self.handover.ask(now, self.me, map, out);
        }
    }

    /// Says whether there is a new command to send. `dispatch` is called only for messages that need it, since
    /// a driver has to take it from its senders.
    pub fn on_message<D: DerefMut<Target = Dispatch>>(
        &mut self,
        now: Mono,
        from: NodeId,
        message: Message,
        dispatch: impl FnOnce() -> D,
        out: &mut Outbox,
    ) -> bool {
        match (from.role, message) {
            (
                Role::Coordinator,
                Message::Member(MemberMessage::Roster { answer: RosterAnswer::Seats(found), .. }),
            ) => self.found.extend(found),
            (Role::Gateway, Message::Enrolment(EnrolmentMessage::Detours(detours)))
                if self.member.time_for_devices(now).is_some() =>
            {
                self.detours.extend(detours)
            }
            (Role::Relay | Role::Controller | Role::Gateway, Message::Census(message))
                if self.member.time_for_devices(now).is_some() && self.member.roster().is_some() =>
            {
                self.census.push((from, message))
            }
            (Role::Coordinator, Message::Member(MemberMessage::FormerRelays { restored, places })) => {
                self.former_relays = Some((restored, places))
            }
            (Role::Controller, Message::Member(MemberMessage::SignsWith(key))) => {
                self.key_list.on_controllers_key(key)
            }
            (_, Message::Member(message)) => self.member.on_message(now, from, message, out),
            (Role::Controller, Message::Control(ControlMessage::Probe { boot, sent, .. })) => {
                let clock = ControlMessage::Clock {
                    probe_boot: boot,
                    probe_sent: sent,
                    relay_boot: self.boot,
                    clock: now,
                };
                out.send(from, Message::Control(clock));
            }
            (
                Role::Controller,
                Message::Control(ControlMessage::Command { signed, purpose, absent, estimate }),
            ) => {
                self.estimates.extend([estimate]);
                self.key_list.on_command(&signed);
                dispatch().push(now, signed, purpose, &absent);
                return true;
            }
            (Role::Relay, Message::Control(ControlMessage::AskListeners(feeders))) => {
                self.borrowers.push((from, feeders))
            }
            (
                Role::Relay | Role::Controller,
                Message::Control(ControlMessage::Listeners { region, listeners }),
            ) => {
                self.handover.on_answer(from);
                if !listeners.is_empty() {
                    dispatch().borrow(
                        now,
                        region,
                        listeners.into_iter().map(|it| handover::as_borrowed(from, it)),
                    );
                }
            }
            _ => {}
        }
        false
    }
}
