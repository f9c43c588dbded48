//! Passes each feeder's [`Heritage`](crate::feeder::Heritage) on, and takes it up.

use std::collections::BTreeMap;

use nordlicht_core::message::power::{PowerMessage, SilentSeat};
use nordlicht_core::{ClusterTime, Message, Mono, Outbox, Role};
use nordlicht_wire::{FeederId, SeatId};

use super::Gateway;
use super::rhythm::BEATS_A_SECOND;
use crate::disk::recall::Recall;
use crate::feeder::{Feeder, Search};
use crate::live::Latest;

/// An owner tells of a feeder's silent seats each second, and takes a second longer for each so many,
const SEATS_A_SECOND: u64 = 100;
/// up to this many seconds.
const LONGEST_PAUSE_S: u64 = 8;
/// Commits share the link. So all its feeders together take a second for so many, and a fifth of them at once at most.
const ALL_SEATS_A_SECOND: u64 = 50_000;
/// By then the devices that run have found a new owner. No ticket of one that went offline in the move has ended yet.
const ARRIVING_BEATS: u64 = 3 * BEATS_A_SECOND;
/// A search may pass over all windows of a ledger, so only so many begin in a beat.
const SEARCHES_AT_ONCE: usize = 16;

fn tell(to: u16, feeder: FeederId, seats: Vec<SilentSeat>, out: &mut Outbox) {
    out.send(Role::Gateway.node(to), Message::Power(PowerMessage::Silent { feeder, seats }));
}

impl Gateway {
    /// An owner takes what it was told, and tells its copy. One that hands over tells its successor. Call it before loads are summed.
    pub(super) fn pass_heritage(&mut self, now: Mono, time: ClusterTime, out: &mut Outbox) {
        let silent: u64 =
            self.feeders.all_owned().map(|it| u64::from(it.intake.headrooms.silent_devices)).sum();
        let mut room = ALL_SEATS_A_SECOND / 5;
        for (id, Feeder { role, heritage, .. }) in self.feeders.iter_mut() {
            heritage.expire(now);
            let (heir, is_owner) = (role.partner(), role.as_owner().is_some());
            let (Some(owned), Some((heir, _))) = (role.taking_mut(), heir) else { continue };
            if owned.table_revision.is_none() {
                continue;
            }
            if is_owner && heritage.seats().next().is_some() {
                let told = heritage.seats().map(|it| (it.seat, Latest::from_words(it.latest)));
                let seats = owned.intake.seats();
                owned
                    .intake
                    .headrooms
                    .inherit(told.filter(|(_, it)| it.is_silent(time) || !it.has_reading()), seats);
                heritage.forget();
            }
            let must_wait = room == 0 && is_owner && owned.intake.headrooms.silent_devices > 0;
            if self.rhythm.beats >= heritage.due && !must_wait {
                let mut seats = owned.intake.headrooms.silent(time);
                let pause_s = (1 + seats.len() as u64 / SEATS_A_SECOND).min(LONGEST_PAUSE_S)
                    + if seats.is_empty() { 0 } else { silent / ALL_SEATS_A_SECOND };
                room = room.saturating_sub(seats.len() as u64);
                // Later in a handover, the devices that have left would look silent.
                heritage.due = if is_owner { self.rhythm.beats + pause_s * BEATS_A_SECOND } else { u64::MAX };
                let had_silent = std::mem::replace(&mut heritage.has_told, !seats.is_empty());
                seats.extend(owned.intake.headrooms.take_reports());
                if had_silent || !seats.is_empty() {
                    tell(heir, id, seats, out);
                }
            }
        }
    }

    /// For a gateway that has started again, and may still be the owner.
    pub(super) fn return_heritage(&self, to: u16, out: &mut Outbox) {
        for (id, Feeder { role, heritage, .. }) in self.feeders.iter() {
            if heritage.seats().next().is_some() && role.partner().is_some_and(|(owner, _)| owner == to) {
                tell(to, id, heritage.seats().collect(), out);
            }
        }
    }

    /// Adds the searches that are due to a recall.
    pub(super) fn search_log(&mut self, all: &mut BTreeMap<FeederId, Recall>) {
        let beats = self.rhythm.beats;
        let due = self.feeders.iter_mut().filter_map(|(id, Feeder { role, ledger, .. })| {
            let owned = role.as_owner().filter(|it| it.table_revision.is_some())?;
            let search = owned.search.take_if(|it| !matches!(*it, Search::Rest(due) if beats < due))?;
            owned.search = (search == Search::Silent).then_some(Search::Rest(beats + ARRIVING_BEATS));
            Some((id, search.wanted(ledger, &owned.intake.headrooms, owned.intake.seats() as SeatId)))
        });
        for (id, wanted) in due.take(SEARCHES_AT_ONCE).filter(|(_, wanted)| !wanted.is_empty()) {
            all.entry(id).or_default().silent = wanted;
        }
    }
}
