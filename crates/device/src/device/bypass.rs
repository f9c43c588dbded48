//! How readings get past a concentrator that reaches the relays, but not their gateway.
//!
//! Silence can't tell that from a gateway that is down, and a fleet that went direct would bury the gateways at their
//! return. So the evidence is acks: of readings that were sent direct, while no other has any.

use core::borrow::BorrowMut;

use nordlicht_wire::{Ack, Servers, WINDOW_MS, Window};

use super::{ACK_SILENCE_MS, Contacts, Device, LOST_MS, RESEND_MS};
use crate::backlog::Status;
use crate::{Backlog, DeviceTime, Host, Path};

/// A shorter silence may be a gateway's failover, which needs no trials.
pub(super) const FAILOVER_MS: u64 = 8000;
/// The windows between two first trials of the direct way. Each is a datagram, where a bundle has 31 readings.
const FIRST_TRIALS: u64 = 50;
/// The windows between two tries of the concentrator.
const RETURNS: u64 = 100;
/// A gateway that sheds most readings acks one trial now and then, but hardly so many in a row.
const PROOF: u8 = 3;
/// Where only the acks are lost, a trial is a duplicate. A gateway that gets many drops those that are not overdue.
const DUPLICATE_MS: u32 = RESEND_MS + WINDOW_MS as u32;

#[derive(Default)]
pub struct Trials {
    /// The sample time of the last reading that was sent direct as a trial.
    reading_ms: u64,
    /// When that was, or when the concentrator was last tried.
    at: Option<DeviceTime>,
    /// The trials that were acked since any other reading was.
    acked: u8,
}

impl Trials {
    fn is_open(&self, now: DeviceTime) -> bool {
        self.at.is_some_and(|at| now.ms_since(at) < ACK_SILENCE_MS)
    }
}

/// The way of what a device behind a concentrator sends to gateways.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Usual,
    /// As usual, and a trial awaits its ack, or has got it.
    Doubted,
    Bypass,
}

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    #[inline(always)]
    pub(super) fn may_try_other_way(&self, now: DeviceTime) -> bool {
        match self.way {
            Way::Usual => now >= self.last_ack.plus_ms(FAILOVER_MS),
            Way::Doubted => now >= self.last_ack.plus_ms(ACK_SILENCE_MS),
            Way::Bypass => true,
        }
    }

    /// Call it once a window, while it [may](Self::may_try_other_way).
    #[cold]
    pub(super) fn try_other_way(&mut self, now: DeviceTime, window: Window, host: &mut impl Host) {
        let turn = window.0 + u64::from(self.seat.index) + u64::from(self.seat.feeder);
        let (silence_ms, trials) = (now.ms_since(self.last_ack), &self.contacts().trials);
        if self.way == Way::Bypass {
            if silence_ms >= LOST_MS {
                self.end_trials(Way::Usual);
            } else if silence_ms < ACK_SILENCE_MS && turn.is_multiple_of(RETURNS) {
                // While acks come, it sends no other join.
                self.contacts_mut().trials.at = Some(now);
                let (owner, join) = (self.contacts().owner, self.sealed_join(Servers::Gateways));
                host.send(Path { server: &owner, bundled: true }, &join);
            }
            return;
        }
        let is_due = match trials.acked {
            0 => silence_ms >= FAILOVER_MS && turn.is_multiple_of(FIRST_TRIALS),
            _ => !trials.is_open(now),
        };
        if !(is_due && self.bundled && self.schedule.synced) {
            return;
        }
        let held = (0..self.backlog.count()).rev().map(|index| self.backlog.at(index));
        let mut due = held.filter(|it| it.is(Status::Unacked) && it.ms_since_sent(now) >= DUPLICATE_MS);
        let Some(reading) = due.next().map(|held| self.reading(held)) else { return };
        let trials = &mut self.contacts_mut().trials;
        (trials.reading_ms, trials.at) = (reading.head.time_ms, Some(now));
        self.way = Way::Doubted;
        host.send_reading(
            Path { server: &self.contacts().owner, bundled: false },
            &reading,
            &self.telemetry_key,
        );
    }

    /// An ack has settled readings while the way was doubted. That of a trial names no other, but its summaries may
    /// cover many.
    #[cold]
    pub(super) fn on_doubted_ack(&mut self, ack: &Ack) {
        let Trials { reading_ms, .. } = self.contacts().trials;
        let place = self.backlog.first_from(reading_ms);
        let trial = (place < self.backlog.count()).then(|| self.backlog.at(place));
        let is_acked = trial.is_none_or(|it| it.time_ms() != reading_ms || !it.is(Status::Unacked));
        let names_it = (0..8).any(|slot| ack.covers(Window::of_ms(reading_ms), slot));
        if !is_acked || ack.slots.count_ones() > names_it.into() {
            return self.end_trials(Way::Usual);
        }
        let trials = &mut self.contacts_mut().trials;
        trials.acked += 1;
        if trials.acked == PROOF {
            self.end_trials(Way::Bypass);
        }
    }

    /// A gateway has answered a join.
    pub(super) fn on_gateways_route(&mut self, now: DeviceTime) {
        if self.way == Way::Bypass && self.contacts().trials.is_open(now) {
            self.end_trials(Way::Usual);
        }
    }

    fn end_trials(&mut self, way: Way) {
        (self.way, self.contacts_mut().trials) = (way, Trials::default());
    }
}
