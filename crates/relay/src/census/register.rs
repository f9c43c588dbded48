//! One feeder's claims: for each seat, the last that either relay has been sent.
//!
//! **Invariant:** for each ticket that `covers` names, and that is still good, the seat has a claim from that ticket's
//! hello or a later one. That is enough, since a device lowers all its tickets to each claim that it sends.
//! A device that knows that it has moved or is revoked has no ticket here, so it needs no claim. A relay with an old roster goes on
//! hearing it as of that seat, so no later claim undoes its leaving.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::belief::{self, Stores};
use nordlicht_core::message::census::{Ask, Changes, Claims, Cover, Covers, Entry, Muster, Place, Return};
use nordlicht_core::message::packed::Encoded;
use nordlicht_core::message::power::Headroom;
use nordlicht_core::roster::SeatTable;
use nordlicht_runtime::prefetch_all;
use nordlicht_wire::{Claim, DeviceId, FeederId, MAX_HOLD_MS, Meter, SeatId};
use smallvec::SmallVec;

/// A device that gets no answer asks again within 3.2 s. One that has said for this long that a relay doesn't answer,
/// and still says so, has not just met a restart or a lost datagram.
const MISSING_S: u32 = 5;

/// The log is cut short once it has so many entries for each seat. In calm it has up to three.
const LOGGED_EACH: usize = 8;

#[derive(Clone, Copy, Default)]
struct Seat {
    /// Its `life_ms` means nothing here.
    entry: Entry,
    /// When its last ticket runs out. `None` after that, when it is no part of the sums.
    until: Option<Mono>,
    /// The register that it was copied from, which needs no copy back, or 0.
    source: u32,
    /// Its place in the log, in 32 bits.
    logged: u32,
    /// The seconds of the first and last hello in a row which said that this relay doesn't answer.
    missing: Option<(u32, u32)>,
    /// A device joins again only after a hold has run out. Until this second, a hello that says so is a repeat.
    joined_until_s: u32,
    /// Either relay has welcomed its device to another seat, or turned it away. `entry` keeps its last claim here.
    is_left: bool,
    /// Its ticket has run out, and controllers allow for its demand until this second.
    absent_until_s: u32,
    /// Its device is enrolled, and has had a ticket.
    has_run: bool,
}

impl Seat {
    /// One that has left counts while its hellos say that no relay answers, since it then knows of no other seat.
    fn claim(&self) -> Option<&Claim> {
        self.entry
            .claim
            .as_ref()
            .filter(|_| self.until.is_some() && (!self.is_left || self.entry.missed == [true; 2]))
    }
}

pub struct Register {
    pub feeder: FeederId,
    /// Names this copy, so that no place in an earlier one's log passes for a place in its own.
    id: u32,
    /// Which of the feeder's two relays this is.
    pub rank: usize,
    rounds: u32,
    seats: Vec<Seat>,
    sums: Claims,
    table: Option<Arc<SeatTable>>,
    /// The seats that have run, and the most that have had a ticket at one time.
    ran: u32,
    most_seats: u32,
    /// No figure of a claim is believed beyond this.
    most_w: u32,
    /// Up and down.
    pub stores: Box<[Stores; 2]>,
    /// `None` once they have changed.
    encoded: Option<Encoded<Claims>>,
    /// Each with the time at which its last ticket runs out.
    covers: SmallVec<[(Cover, Mono); 2]>,
    /// The seats in the order of their changes. Every seat with a ticket is in it, so a copy begins at its start.
    log: VecDeque<SeatId>,
    log_start: u64,
    /// How far it has copied the other relay's.
    copied: Place,
    /// Whether it has had all of those once.
    pub is_copied: bool,
    /// Until then no ticket runs out.
    next_sweep: Mono,
    /// At most so many devices miss this relay's answers.
    missing: u32,
    /// Whether most of its devices said, at the last sweep, that this relay doesn't answer them.
    pub is_unreached: bool,
}

fn has_lasted((first_s, last_s): (u32, u32)) -> bool {
    first_s + MISSING_S <= last_s
}

fn life_ms(now: Mono, until: Mono) -> u32 {
    until.since(now).as_micros().div_ceil(1000) as u32
}

fn headroom(claim: &Claim, sign: i32) -> Headroom {
    Headroom {
        up_w: i64::from(sign) * i64::from(claim.up_w),
        down_w: i64::from(sign) * i64::from(claim.down_w),
    }
}

/// Adds a claim to the sums, or with a `sign` of -1 takes it out.
fn count(sums: &mut Claims, stores: &mut [Stores; 2], most_w: u32, seat: &Seat, sign: i32) {
    let (Some(claim), Entry { lacks_acks, is_steady, .. }) = (seat.claim(), &seat.entry) else { return };
    let headroom = headroom(claim, sign);
    if belief::is_outsized(most_w, claim.baseline_w) {
        sums.outsized += headroom;
    }
    sums.seats = sums.seats.strict_add_signed(sign);
    sums.baseline_w += i64::from(sign) * i64::from(claim.baseline_w);
    if *lacks_acks {
        sums.unacked_seats = sums.unacked_seats.strict_add_signed(sign);
        sums.unacked_baseline_w += i64::from(sign) * i64::from(claim.baseline_w);
    }
    if *lacks_acks && *is_steady {
        sums.steady_seats = sums.steady_seats.strict_add_signed(sign);
        sums.steady_baseline_w += i64::from(sign) * i64::from(claim.baseline_w);
    }
    sums.headroom[claim.class as usize] += headroom;
    sums.slow_seats = sums.slow_seats.strict_add_signed(sign * i32::from(claim.is_slow()));
    sums.slow += if claim.is_slow() { headroom } else { Headroom::default() };
    if claim.meter != Meter::Quick {
        sums.abstaining_seats = sums.abstaining_seats.strict_add_signed(sign);
        sums.unacked_abstainers = sums.unacked_abstainers.strict_add_signed(sign * i32::from(*lacks_acks));
        sums.abstaining += headroom;
    }
    sums.add_waiting(claim, headroom);
    if claim.up_wh < Claim::UNLIMITED_WH {
        sums.stored.up_w += headroom.up_w;
        sums.energy_up_wh += i64::from(sign) * i64::from(claim.up_wh);
        stores[0].add(claim.up_w.into(), claim.up_wh.into(), sign.into());
    }
    if claim.down_wh < Claim::UNLIMITED_WH {
        sums.stored.down_w += headroom.down_w;
        sums.energy_down_wh += i64::from(sign) * i64::from(claim.down_wh);
        stores[1].add(claim.down_w.into(), claim.down_wh.into(), sign.into());
    }
}

impl Register {
    pub fn new(feeder: FeederId, id: u32) -> Self {
        let (seats, sums, stores, covers, log, copied) = Default::default();
        Self {
            feeder,
            id,
            rank: 0,
            rounds: 0,
            seats,
            sums,
            table: None,
            ran: 0,
            most_seats: 0,
            most_w: u32::MAX,
            stores,
            covers,
            log,
            log_start: 0,
            copied,
            encoded: None,
            missing: 0,
            next_sweep: Mono(0),
            is_unreached: false,
            is_copied: false,
        }
    }

    pub fn sums(&self) -> &Claims {
        &self.sums
    }

    pub fn most_w(&self) -> u32 {
        self.most_w
    }

    pub fn set_most_w(&mut self, most_w: u32) {
        let before_w = std::mem::replace(&mut self.most_w, most_w);
        if before_w != most_w {
            for seat in &self.seats {
                count(&mut self.sums, &mut self.stores, before_w, seat, -1);
                count(&mut self.sums, &mut self.stores, most_w, seat, 1);
            }
            self.encoded = None;
        }
    }

    pub fn has_ticket(&self, seat: SeatId) -> bool {
        self.seats.get(seat as usize).is_some_and(|it| it.until.is_some())
    }

    /// The seats that have a claim, with their devices.
    pub fn claimants(&self) -> impl Iterator<Item = (SeatId, DeviceId)> {
        let claimed = self.seats.iter().filter(|it| it.until.is_some() && it.entry.claim.is_some());
        claimed.map(|it| (it.entry.seat, it.entry.device))
    }

    #[inline]
    pub fn prefetch(&self, seat: SeatId) {
        self.seats.get(seat as usize).inspect(|seat| prefetch_all(*seat));
    }

    pub fn has_left(&self, seat: SeatId, device: DeviceId) -> bool {
        self.seats.get(seat as usize).is_some_and(|it| it.is_left && it.entry.device == device)
    }

    /// Returns whether it is new.
    pub fn set_table(&mut self, table: &Arc<SeatTable>) -> bool {
        if self.table.replace(table.clone()).is_some_and(|it| Arc::ptr_eq(&it, table)) {
            return false;
        }
        for seat in &mut self.seats {
            let is_held = table.holder(seat.entry.seat) == Some(seat.entry.device);
            seat.has_run &= is_held;
            // A restore can undo a move.
            if seat.is_left && is_held {
                count(&mut self.sums, &mut self.stores, self.most_w, seat, -1);
                (seat.is_left, seat.entry.claim) = (false, None);
            }
        }
        self.ran = self.seats.iter().filter(|it| it.has_run).count() as u32;
        let revoked =
            table.terms().filter(|(_, term)| term.is_revoked()).map(|(seats, _)| seats.len() as u32);
        self.sums.muster = Muster { ran: 0, ended: table.ended_count(), revoked: revoked.sum() };
        self.encoded = None;
        true
    }

    /// Takes what a hello to this relay says.
    pub fn enter(&mut self, now: Mono, entry: Entry) {
        self.merge(now, entry, 0);
    }

    fn merge(&mut self, now: Mono, mut entry: Entry, mut source: u32) {
        if entry.claim.is_some() && self.has_left(entry.seat, entry.device) {
            // The other relay has yet to learn of it.
            (entry.claim, source) = (None, 0);
        }
        if self.seats.len() <= entry.seat as usize {
            self.seats.resize(entry.seat as usize + 1, Seat::default());
        }
        let seat = &mut self.seats[entry.seat as usize];
        // A restore can give a seat to another device.
        let is_news =
            seat.until.is_none() || seat.entry.device != entry.device || seat.entry.hello < entry.hello;
        let is_news = is_news || entry.claim.is_none() && !seat.is_left;
        let until = seat.until.unwrap_or(now).max(now + Duration::from_millis(entry.life_ms.into()));
        if is_news {
            count(&mut self.sums, &mut self.stores, self.most_w, seat, -1);
            self.encoded = None;
            let now_s = (now.0 / 1_000_000) as u32;
            let last = seat.entry.claim.filter(|_| seat.entry.device == entry.device);
            if now_s < std::mem::take(&mut seat.absent_until_s) {
                self.sums.returned_w += entry.claim.and(last).map_or(0, |it| i64::from(it.baseline_w));
            }
            seat.missing = entry.missed[self.rank].then(|| (seat.missing.map_or(now_s, |it| it.0), now_s));
            if let Some(claim) = entry.claim.filter(|_| entry.is_joining && now_s >= seat.joined_until_s) {
                self.sums.joined += headroom(&claim, 1);
                seat.joined_until_s = now_s + u32::from(MAX_HOLD_MS) / 1000;
            }
            (seat.is_left, seat.until) = (entry.claim.is_none(), Some(until));
            seat.entry = Entry { claim: entry.claim.or(last), ..entry };
            count(&mut self.sums, &mut self.stores, self.most_w, seat, 1);
            if !seat.has_run
                && self.table.as_ref().is_none_or(|it| it.holder(entry.seat) == Some(entry.device))
            {
                (seat.has_run, self.ran) = (true, self.ran + 1);
            }
        }
        seat.until = Some(until);
        self.next_sweep = self.next_sweep.min(until);
        self.missing += u32::from(seat.missing.is_some_and(has_lasted));
        if is_news || source == 0 {
            (seat.source, seat.logged) = (source, (self.log_start + self.log.len() as u64) as u32);
            self.log.push_back(entry.seat);
        }
    }

    /// Notes that it has the claims of these tickets.
    pub fn cover(&mut self, cover: Cover, until: Mono) {
        match self.covers.iter_mut().find(|(known, _)| known.roll == cover.roll) {
            Some(known) if known.0.up_to < cover.up_to => *known = (cover, until),
            Some(_) => {}
            None => self.covers.push((cover, until)),
        }
        if self.covers.len() > Return::MOST_COVERS {
            self.covers.sort_by_key(|(_, until)| Reverse(*until));
            self.covers.pop();
        }
    }

    fn covers(&self, now: Mono) -> Covers {
        let good = self.covers.iter().filter(|(_, until)| now < *until);
        good.map(|&(cover, until)| Cover { life_ms: life_ms(now, until), ..cover }).collect()
    }

    pub fn make_return(&mut self, now: Mono) -> Return {
        self.rounds += 1;
        self.most_seats = self.most_seats.max(self.sums.seats);
        self.sums.muster.ran = self.ran.min(self.most_seats);
        let claims = self.encoded.get_or_insert_with(|| self.sums.into()).clone();
        Return {
            feeder: self.feeder,
            register: self.id,
            round: self.rounds,
            claims,
            covers: self.covers(now),
        }
    }

    pub fn ask(&self) -> Ask {
        Ask { feeder: self.feeder, asker: self.id, copied: self.copied }
    }

    /// What the asker lacks, as far as there is `room` for entries.
    pub fn changes(&self, now: Mono, Ask { asker, copied: from, .. }: Ask, room: &mut usize) -> Changes {
        let end = self.log_start + self.log.len() as u64;
        let mut next =
            if from.register == self.id { from.position.max(self.log_start) } else { self.log_start };
        let unsent = self.log.iter().skip((next - self.log_start) as usize).take(*room);
        let mut entries = Vec::with_capacity(unsent.len());
        unsent.for_each(|seat| self.prefetch(*seat));
        while next < end && *room > 0 {
            let seat = &self.seats[self.log[(next - self.log_start) as usize] as usize];
            if let Some(until) = seat.until.filter(|_| seat.logged == next as u32 && seat.source != asker) {
                let claim = seat.entry.claim.filter(|_| !seat.is_left);
                entries.push(Entry { claim, life_ms: life_ms(now, until), ..seat.entry });
                *room -= 1;
            }
            next += 1;
        }
        let (until, covers) =
            (Place { register: self.id, position: next }, (next == end).then(|| self.covers(now)));
        Changes { feeder: self.feeder, asker, entries, until, covers }
    }

    /// As much of that as fits a datagram. A whole register is too much to be copied so.
    pub fn brief_changes(&self, now: Mono, ask: Ask) -> Option<Changes> {
        let mut room = Changes::most_entries(self.covers.len());
        (ask.copied.register == self.id).then(|| self.changes(now, ask, &mut room))
    }

    pub fn on_changes(
        &mut self,
        now: Mono,
        changes: Changes,
        newcomers: &mut Vec<(DeviceId, nordlicht_wire::Seat)>,
    ) {
        // An answer to an earlier register leaves out what that one had.
        if changes.asker == self.id {
            changes.entries.iter().for_each(|entry| self.prefetch(entry.seat));
            for entry in changes.entries {
                let known = self.seats.get(entry.seat as usize).filter(|it| it.until.is_some());
                if known.is_none_or(|it| it.entry.device != entry.device) {
                    newcomers.push((
                        entry.device,
                        nordlicht_wire::Seat { feeder: self.feeder, index: entry.seat },
                    ));
                }
                self.merge(now, entry, changes.until.register);
            }
            self.is_copied |= changes.covers.is_some();
            for cover in changes.covers.into_iter().flatten() {
                self.cover(cover, now + Duration::from_millis(cover.life_ms.into()));
            }
            self.copied = changes.until;
        }
    }

    /// Gives back the room of the seats whose tickets have run out.
    pub fn sweep(&mut self, now: Mono) {
        self.covers.retain(|(_, until)| now < *until);
        let may_be_unreached = self.is_unreached || 2 * self.missing > self.sums.seats;
        if now < self.next_sweep && !may_be_unreached && self.log.len() <= LOGGED_EACH * self.seats.len() {
            return;
        }
        self.next_sweep = Mono(u64::MAX);
        let (now_s, mut missing) = ((now.0 / 1_000_000) as u32, 0);
        for seat in &mut self.seats {
            if seat.until.is_some_and(|until| now >= until) {
                count(&mut self.sums, &mut self.stores, self.most_w, seat, -1);
                (seat.until, seat.missing, self.encoded) = (None, None, None);
                seat.absent_until_s = now_s + Claims::ABSENCE.as_secs() as u32;
            }
            let lasts = |span: (u32, u32)| has_lasted(span) && now_s <= span.1 + MISSING_S;
            missing += u32::from(seat.missing.is_some_and(lasts));
            self.next_sweep = seat.until.map_or(self.next_sweep, |it| it.min(self.next_sweep));
        }
        self.is_unreached = 2 * missing > self.sums.seats;
        self.missing = missing;
        while let Some(seat) = self.log.front().map(|seat| &self.seats[*seat as usize])
            && (seat.until.is_none() || seat.logged != self.log_start as u32)
        {
            self.log.pop_front();
            self.log_start += 1;
        }
    }
}
