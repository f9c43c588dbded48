//! Passes each feeder's [`SuccessorNotes`](crate::feeder::SuccessorNotes) on, and takes it up.

use std::collections::BTreeMap;

use nordlicht_core::message::power::{PowerMessage, SilentSeat};
use nordlicht_core::{ClusterTime, Message, Mono, Outbox, Role};
use nordlicht_wire::{FeederId, SeatId};

use super::Gateway;
use super::rhythm::BEATS_A_SECOND;
use crate::disk::recall::Recall;
use crate::feeder::{Feeder, Search};
use crate::live::{Baselines, Latest};

/// An owner tells of a feeder's silent seats each second, and takes a second longer for each so many,
const SEATS_A_SECOND: u64 = 100;
/// up to this many seconds.
const LONGEST_PAUSE_S: u64 = 8;
/// Commits share the link. So all its feeders together take a second for so many, and a fifth of them at once at most.
const ALL_SEATS_A_SECOND: u64 = 50_000;
/// Reports that are told once more have as much of the link again. This is their part in one call.
const REPEATED_AT_ONCE: usize = ALL_SEATS_A_SECOND as usize / 10;
/// By then the devices that run have found a new owner. No ticket of one that went offline in the move has ended yet.
const ARRIVING_BEATS: u64 = 3 * BEATS_A_SECOND;
/// A search may pass over all windows of a ledger, so only so many begin in a beat.
const SEARCHES_AT_ONCE: usize = 16;

/// A device reports a change at most this often, so its baseline is saved no more often. With very many silent seats, which
/// may take five times the room, it is saved as often as those are told.
const SAVING_BEATS: u64 = 5 * BEATS_A_SECOND;

fn tell(to: u16, feeder: FeederId, seats: Vec<SilentSeat>, out: &mut Outbox) {
    out.send(Role::Gateway.node(to), Message::Power(PowerMessage::Silent { feeder, seats }));
}

impl Gateway {
    /// An owner takes what it was told, and tells its copy. One that hands over tells its successor. Call it before loads are summed.
    pub(super) fn pass_notes(&mut self, now: Mono, time: ClusterTime, out: &mut Outbox) {
        let silent: u64 =
            self.feeders.all_owned().map(|it| u64::from(it.intake.headrooms.silent_devices)).sum();
        let (mut room, mut repeated) = (ALL_SEATS_A_SECOND / 5, 0);
        for (id, Feeder { role, notes, .. }) in self.feeders.iter_mut() {
            notes.expire(now);
            let (heir, is_owner) = (role.partner(), role.as_owner().is_some());
            let (Some(owned), Some((heir, _))) = (role.taking_mut(), heir) else { continue };
            if owned.table_revision.is_none() {
                continue;
            }
            if !std::mem::replace(&mut owned.intake.headrooms.has_recovered, true) {
                let seats = owned.intake.seats();
                self.live.baselines.expire(time);
                notes.owes_all |= owned.intake.headrooms.inherit(self.live.baselines.of(id, time), seats);
            }
            // One that hands over may have been the owner only since the last call. It may be the copy now, so it forgets nothing.
            if (is_owner || notes.owes_all) && notes.seats().next().is_some() {
                let told = notes.seats().map(|it| (it.seat, Latest::from_words(it.latest)));
                let seats = owned.intake.seats();
                notes.owes_all |= owned
                    .intake
                    .headrooms
                    .inherit(told.filter(|(_, it)| it.is_silent(time) || !it.has_reading()), seats);
                if is_owner {
                    notes.forget();
                }
            }
            if notes.owes_all && repeated < REPEATED_AT_ONCE {
                repeated += owned.intake.headrooms.repeat_reports();
                notes.owes_all = false;
                notes.due = if is_owner { 0 } else { notes.due };
            }
            let must_wait = room == 0 && is_owner && owned.intake.headrooms.silent_devices > 0;
            if self.rhythm.beats >= notes.due && !must_wait {
                let mut seats = owned.intake.headrooms.silent(time);
                let pause_s = (1 + seats.len() as u64 / SEATS_A_SECOND).min(LONGEST_PAUSE_S)
                    + if seats.is_empty() { 0 } else { silent / ALL_SEATS_A_SECOND };
                room = room.saturating_sub(seats.len() as u64);
                // Later in a handover, the devices that have left would look silent.
                notes.due = if is_owner { self.rhythm.beats + pause_s * BEATS_A_SECOND } else { u64::MAX };
                let had_silent = std::mem::replace(&mut notes.has_told, !seats.is_empty());
                seats.extend(owned.intake.headrooms.take_reports());
                if had_silent || !seats.is_empty() {
                    tell(heir, id, seats, out);
                }
            }
        }
        if self.rhythm.beats >= self.live.baselines_due {
            self.live.baselines_due =
                self.rhythm.beats + SAVING_BEATS.max(silent / ALL_SEATS_A_SECOND * BEATS_A_SECOND);
            self.save_baselines(time);
        }
    }

    /// Takes the baselines that an earlier boot has saved. Call it before the first tick.
    pub(crate) fn recover_baselines(&mut self, baselines: Baselines) {
        self.live.baselines = baselines;
    }

    /// Those of the feeders that it owns, and those that it has been told.
    fn save_baselines(&mut self, time: ClusterTime) {
        let baselines = &mut self.live.baselines;
        for (id, Feeder { role, notes, .. }) in self.feeders.iter_mut() {
            if let Some(owned) = role.as_owner() {
                let headrooms = &owned.intake.headrooms;
                if headrooms.has_recovered {
                    baselines.keep(id, time, headrooms.latest().iter().copied(), &headrooms.silent(time));
                }
            } else if notes.seats().next().is_some() {
                let (reports, silent) = notes.parts();
                baselines.keep(id, time, reports, silent);
            }
        }
        if baselines.expire(time) || !baselines.is_empty() {
            self.live.save_baselines();
        }
    }

    /// For a gateway that has started again, and may still be the owner or the copy.
    pub(super) fn return_notes(&mut self, to: u16, out: &mut Outbox) {
        for (id, Feeder { role, notes, .. }) in self.feeders.iter_mut() {
            if role.partner().is_some_and(|(partner, _)| partner == to) {
                notes.owes_all = true;
                if notes.seats().next().is_some() {
                    tell(to, id, notes.seats().collect(), out);
                }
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use nordlicht_core::{Placement, Roster};
    use nordlicht_wire::MasterKey;

    use super::*;

    const NOW: (Mono, ClusterTime) = (Mono(0), ClusterTime(1_800_000_000_000_000));

    /// Gateway 0, which has the copy of gateway 1's feeder, and has been told the reports of two seats.
    fn copy() -> Gateway {
        let (me, (feeders, log)) = (Role::Gateway.node(0), Default::default());
        let mut gateway = Gateway::new(me, Vec::new(), MasterKey([7; 32]), 0, feeders, log);
        place(&mut gateway, 1, [1, 0]);
        hear_of(&mut gateway, &[0, 1]);
        gateway
    }

    fn place(gateway: &mut Gateway, epoch: u64, [owner, copy]: [u16; 2]) {
        gateway.place(NOW, 0, Placement { epoch, owner, copy, relays: [0; 2] });
        if let Some(owned) = gateway.feeders.taking(0) {
            owned.intake.enrol(Roster::numbered(&[4], 1).table(0).unwrap(), &gateway.master);
            owned.table_revision = Some(Default::default());
        }
    }

    fn hear_of(gateway: &mut Gateway, seats: &[SeatId]) {
        let seats = seats.iter().map(|&seat| SilentSeat { seat, latest: [3000, 0x101, 0, 0] }).collect();
        gateway.feeders.of(0).notes.on_told(NOW.0, seats);
    }

    /// Each gateway that it tells a second later, with each seat.
    fn told(gateway: &mut Gateway) -> BTreeSet<(u16, SeatId)> {
        let (mut out, mut all) = (Outbox::default(), BTreeSet::new());
        gateway.rhythm.beats += BEATS_A_SECOND;
        gateway.pass_notes(NOW.0, NOW.1, &mut out);
        for (to, message) in out.0 {
            if let Message::Power(PowerMessage::Silent { seats, .. }) = message {
                all.extend(seats.iter().map(|it| (to.index, it.seat)));
            }
        }
        all
    }

    #[test]
    fn a_copy_that_is_new_or_has_started_again_is_told_every_report_once() {
        let gateway = &mut copy();
        place(gateway, 2, [0, 2]);
        assert_eq!(told(gateway), [(2, 0), (2, 1)].into());
        assert_eq!(told(gateway), [].into());
        place(gateway, 3, [0, 3]);
        assert_eq!(told(gateway), [(3, 0), (3, 1)].into());
        gateway.return_notes(3, &mut Outbox::default());
        assert_eq!(told(gateway), [(3, 0), (3, 1)].into());
        hear_of(gateway, &[2]);
        assert!(told(gateway).contains(&(3, 2)));
    }

    #[test]
    fn an_owner_that_hands_over_at_once_passes_on_the_reports_that_it_was_told() {
        let gateway = &mut copy();
        place(gateway, 2, [0, 2]);
        place(gateway, 3, [2, 0]);
        assert_eq!(told(gateway), [(2, 0), (2, 1)].into());
    }

    #[test]
    fn a_copy_keeps_reports_that_come_before_the_first_commit() {
        let gateway = &mut copy();
        gateway.feeders.sweep(NOW.0);
        assert_eq!(gateway.feeders.of(0).notes.seats().count(), 2);
    }
}
