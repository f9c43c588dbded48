//! One feeder's claims: for each seat, the last that either relay has been sent within [`Claims::ABSENCE`].
//!
//! **Invariant:** for each ticket that `covers` names, and that is still good, the seat has a claim from that ticket's
//! hello or a later one. That is enough, since a device lowers all its tickets to each claim that it sends.
//! A device that was welcomed elsewhere keeps its claim until it shows that it has dropped its tickets, since the welcome may be lost.
//! A relay with an old roster goes on hearing such a device as of its former seat, so no later claim undoes its leaving.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::belief::Stores;
use nordlicht_core::message::census::{
    Ask, Changes, Claims, Cover, Covers, Entry, Excerpt, Place, Return, Word,
};
use nordlicht_core::message::packed::Encoded;
use nordlicht_core::message::words::Words;
use nordlicht_core::roster::SeatTable;
use nordlicht_runtime::{prefetch_at, preload};
use nordlicht_wire::{DeviceId, FeederId, MAX_HOLD_MS, SeatId};
use smallvec::SmallVec;

use super::seat::{Seat, Stored, life_ms};
use super::sums::{Sums, headroom};
use super::witnesses::Witnesses;

/// A device that gets no answer asks again within 3.2 s. One that has said for this long that a relay doesn't answer,
/// and still says so, has not just met a restart or a lost datagram.
const MISSING_S: u32 = 5;

/// The age that is assumed for the hellos of a whole register that came without ages. No reader takes it for recent.
const UNKNOWN_AGE_MS: u32 = 10_000;

/// The log is cut back to half of this once it has so many entries for each seat. In calm it has up to three.
const LOGGED_EACH: usize = 8;

/// In calm, an excerpt has fewer.
const PRELOADED_SEATS: usize = 16;

/// A place in the log: a seat, and whether its change was copied from the other relay. A reader that has that relay's
/// hellos anyway passes over such a change without a look at the seat, which is seldom in any cache.
#[derive(Clone, Copy)]
struct Change(u32);

impl Change {
    fn new(seat: SeatId, is_copied: bool) -> Self {
        Self(seat << 1 | u32::from(is_copied))
    }

    fn seat(self) -> SeatId {
        self.0 >> 1
    }

    fn is_copied(self) -> bool {
        self.0 & 1 != 0
    }
}

pub struct Register {
    pub feeder: FeederId,
    /// Names this copy, so that no place in an earlier one's log passes for a place in its own.
    id: u32,
    /// Which of the feeder's two relays this is.
    pub rank: usize,
    rounds: u32,
    seats: Vec<Stored>,
    sums: Sums,
    table: Option<Arc<SeatTable>>,
    /// Since the last sweep.
    has_new_table: bool,
    /// `None` once they have changed.
    encoded: Option<Encoded<Claims>>,
    /// Each with the time at which its last ticket runs out.
    covers: SmallVec<[(Cover, Mono); 2]>,
    /// The seats in the order of their changes. Every seat that is remembered is in it, so a copy begins at its start.
    log: VecDeque<Change>,
    log_start: u64,
    /// How far it has copied the other relay's.
    copied: Place,
    /// The place of the log from which all copied changes are from that register.
    copied_since: u64,
    /// Whether it has had all of those once.
    pub is_copied: bool,
    /// Until then no ticket runs out, and no seat is forgotten.
    next_sweep: Mono,
    /// At most so many devices miss this relay's answers.
    missing: u32,
    /// Whether most of its devices said, at the last sweep, that this relay doesn't answer them.
    pub is_unreached: bool,
    pub witnesses: Witnesses,
}

fn has_lasted((first_s, last_s): (u32, u32)) -> bool {
    first_s + MISSING_S <= last_s
}

impl Register {
    pub fn new(feeder: FeederId, id: u32) -> Self {
        let (seats, sums, covers, log, copied) = Default::default();
        Self {
            feeder,
            id,
            rank: 0,
            rounds: 0,
            seats,
            sums,
            table: None,
            has_new_table: false,
            covers,
            log,
            log_start: 0,
            copied,
            copied_since: 0,
            encoded: None,
            missing: 0,
            next_sweep: Mono(0),
            is_unreached: false,
            witnesses: Witnesses::default(),
            is_copied: false,
        }
    }

    pub fn sums(&self) -> &Claims {
        &self.sums.claims
    }

    /// Up and down.
    pub fn stores(&self) -> &[Stores; 2] {
        &self.sums.stores
    }

    pub fn rating_w(&self) -> u32 {
        self.sums.rating_w
    }

    pub fn set_rating_w(&mut self, rating_w: u32) {
        if self.sums.rating_w != rating_w {
            self.seats.iter().for_each(|seat| self.sums.count(&seat.get(), -1));
            self.sums.set_rating_w(rating_w);
            self.seats.iter().for_each(|seat| self.sums.count(&seat.get(), 1));
            self.encoded = None;
        }
    }

    #[inline(always)]
    fn seat(&self, seat: SeatId) -> Option<Seat> {
        self.seats.get(seat as usize).map(Stored::get)
    }

    fn log_end(&self) -> u64 {
        self.log_start + self.log.len() as u64
    }

    pub fn has_ticket(&self, seat: SeatId) -> bool {
        self.seat(seat).is_some_and(|it| it.until.is_some())
    }

    /// The seats that have a claim, with their devices.
    pub fn claimants(&self) -> impl Iterator<Item = (SeatId, DeviceId)> {
        let claimed =
            self.seats.iter().map(Stored::get).filter(|it| it.until.is_some() && it.entry.claim.is_some());
        claimed.map(|it| (it.entry.seat, it.entry.device))
    }

    #[inline]
    pub fn prefetch(&self, seat: SeatId) {
        prefetch_at(&self.seats, seat as usize);
    }

    /// Brings the first seats of an [`Self::excerpt`] into the cache.
    pub fn preload_unread(&self, ask: &Ask) {
        let unread = self.log.range(self.log.len() - self.unread(ask) as usize..).take(PRELOADED_SEATS);
        let is_from_asker = |change: &&Change| change.is_copied() && ask.asker == self.copied.register;
        unread.filter(|it| !is_from_asker(it)).for_each(|it| preload(&self.seats[it.seat() as usize]));
    }

    /// Brings what the first of these words will change into the cache.
    pub fn preload_for(&self, words: &Words) {
        if !words.is_empty() {
            preload(&*self.sums.stores);
            self.log.back().inspect(|it| preload(*it));
        }
        words
            .iter()
            .take(PRELOADED_SEATS)
            .flat_map(|it| self.seats.get(it.entry.seat as usize))
            .for_each(preload);
    }

    pub fn has_left(&self, seat: SeatId, device: DeviceId) -> bool {
        self.seat(seat).is_some_and(|it| it.is_left && it.entry.device == device)
    }

    /// Returns whether it is new.
    pub fn set_table(&mut self, table: &Arc<SeatTable>) -> bool {
        if self.table.replace(table.clone()).is_some_and(|it| Arc::ptr_eq(&it, table)) {
            return false;
        }
        for stored in &mut self.seats {
            let seat = &mut stored.get();
            let is_held = table.holder(seat.entry.seat) == Some(seat.entry.device);
            // A restore can undo a move.
            if seat.is_left && is_held {
                self.sums.count(seat, -1);
                seat.is_left = false;
                self.sums.count(seat, 1);
                stored.set(seat);
            }
        }
        // The sweep forgets the lapsed seats that have ended.
        (self.next_sweep, self.has_new_table) = (Mono(0), true);
        self.encoded = None;
        true
    }

    /// Takes what a hello to this relay says.
    pub fn enter(&mut self, now: Mono, entry: Entry) {
        self.merge(now, Word { entry, ..Word::default() }, false);
    }

    /// Ends the claim of a device that has left this seat, and has dropped its tickets.
    pub fn release(&mut self, now: Mono, seat: SeatId, device: DeviceId) {
        if let Some(Seat { entry, .. }) = self.seat(seat).filter(|it| it.entry.device == device) {
            self.enter(now, Entry { claim: None, is_joining: true, life_ms: 0, ..entry });
        }
    }

    fn merge(&mut self, now: Mono, Word { mut entry, age_ms, mut former_claim }: Word, mut is_copied: bool) {
        if entry.claim.is_some() && self.has_left(entry.seat, entry.device) {
            // The other relay has yet to learn of the move, and has given a ticket for this claim.
            (former_claim, entry.is_joining, is_copied) = (entry.claim.take(), false, false);
        }
        self.witnesses.on_hello(self.rank, &entry);
        if self.seats.len() <= entry.seat as usize {
            self.make_room(entry.seat);
        }
        let seat = &mut self.seats[entry.seat as usize].get();
        let kept_until = now + Claims::ABSENCE.saturating_sub(Duration::from_millis(age_ms.into()));
        let ticket_until = (entry.life_ms > 0).then(|| now + Duration::from_millis(entry.life_ms.into()));
        let is_news = seat.is_outdated_by(&entry, kept_until);
        self.sums.count(seat, -1);
        if is_news {
            let now_s = (now.0 / 1_000_000) as u32;
            let last = seat.entry.claim.filter(|_| seat.entry.device == entry.device);
            seat.missing = entry.missed[self.rank].then(|| (seat.missing.map_or(now_s, |it| it.0), now_s));
            let joins = entry.is_joining && ticket_until.is_some() && now_s >= seat.joined_until_s;
            if let Some(claim) = entry.claim.filter(|_| joins) {
                self.sums.claims.joined += headroom(&claim, 1);
                seat.joined_until_s = now_s + u32::from(MAX_HOLD_MS) / 1000;
            }
            // A device that says that it is joining has no ticket that a command counts.
            let former_claim = former_claim.or(last).filter(|_| !entry.is_joining);
            (seat.is_left, seat.kept_until) = (entry.claim.is_none(), Some(kept_until));
            seat.entry = Entry { claim: entry.claim.or(former_claim), ..entry };
        }
        seat.until = seat.until.max(ticket_until);
        seat.missing = seat.missing.filter(|_| seat.until.is_some());
        self.sums.count(seat, 1);
        self.encoded = None;
        self.next_sweep = self.next_sweep.min(seat.next_change());
        self.missing += u32::from(seat.missing.is_some_and(has_lasted));
        if is_news || !is_copied {
            seat.logged = self.log_end() as u32;
            self.log.push_back(Change::new(entry.seat, is_copied));
        }
        self.seats[entry.seat as usize].set(seat);
    }

    /// It grows to the size of its table and no further, since a register is most of a relay's memory.
    #[cold]
    fn make_room(&mut self, seat: SeatId) {
        let wanted = seat as usize + 1;
        if self.seats.capacity() < wanted {
            let enrolled = self.table.as_ref().map_or(0, |table| table.seats() as usize);
            let most = if enrolled >= wanted { enrolled } else { wanted + wanted / 8 };
            self.seats.reserve_exact(most.min(2 * wanted) - self.seats.len());
        }
        self.seats.resize(wanted, Stored::default());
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

    pub fn covers(&self, now: Mono) -> Covers {
        let good = self.covers.iter().filter(|(_, until)| now < *until);
        good.map(|&(cover, until)| Cover { life_ms: life_ms(now, until), ..cover }).collect()
    }

    pub fn make_return(&mut self, now: Mono) -> Return {
        self.rounds += 1;
        let claims = self.encoded.get_or_insert_with(|| self.sums.claims.into()).clone();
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

    /// How many places of the log the asker has yet to read.
    pub fn unread(&self, Ask { copied: from, .. }: &Ask) -> u64 {
        let read = if from.register == self.id { from.position.saturating_sub(self.log_start) } else { 0 };
        (self.log.len() as u64).saturating_sub(read)
    }

    /// What the asker lacks, with the `covers` that go with the log's end. Each place of the log that is looked at takes one of `room`.
    pub fn excerpt(
        &self,
        now: Mono,
        ask @ Ask { asker, .. }: Ask,
        covers: Covers,
        room: &mut usize,
    ) -> Excerpt {
        let end = self.log_end();
        let start = end - self.unread(&ask);
        let next = end.min(start + *room as u64);
        *room -= (next - start) as usize;
        let unsent = self.log.range((start - self.log_start) as usize..(next - self.log_start) as usize);
        let known_from =
            if asker != 0 && asker == self.copied.register { self.copied_since } else { u64::MAX };
        let mut lacked = Vec::with_capacity(unsent.len());
        for (change, position) in unsent.zip(start..) {
            if !(change.is_copied() && position >= known_from) {
                self.prefetch(change.seat());
                lacked.push((change.seat(), position as u32));
            }
        }
        let words = lacked
            .into_iter()
            .filter_map(|(seat, position)| self.seat(seat).filter(|it| it.logged == position)?.word(now));
        Excerpt {
            feeder: self.feeder,
            asker,
            words: words.collect(),
            until: Place { register: self.id, position: next },
            covers: (next == end).then_some(covers),
            is_copied: self.is_copied,
        }
    }

    /// The same with only the seats that have a ticket, and without ages. Only those seats take `room`.
    pub fn changes(&self, now: Mono, mut ask: Ask, room: &mut usize) -> Changes {
        let mut entries = Vec::new();
        loop {
            let Excerpt { feeder, asker, words, until, covers, .. } =
                self.excerpt(now, ask, self.covers(now), &mut { *room });
            let before = entries.len();
            entries.extend(words.iter().map(|it| it.entry).filter(|it| it.life_ms > 0));
            *room -= entries.len() - before;
            if covers.is_some() || *room == 0 {
                return Changes { feeder, asker, entries, until, covers };
            }
            ask.copied = until;
        }
    }

    /// As much of that as fits a datagram. A whole register is too much to be copied so.
    pub fn brief_changes(&self, now: Mono, ask: Ask) -> Option<Changes> {
        let mut room = Changes::most_entries(self.covers.len());
        (ask.copied.register == self.id).then(|| self.changes(now, ask, &mut room))
    }

    /// Takes the other relay's changes. They are as good as new once its whole register has been copied.
    pub fn on_changes(
        &mut self,
        now: Mono,
        Changes { feeder, asker, entries, until, covers }: Changes,
        newcomers: &mut Vec<(DeviceId, nordlicht_wire::Seat)>,
    ) {
        let age_ms = if self.is_copied { 0 } else { UNKNOWN_AGE_MS };
        let words = entries.into_iter().map(|entry| Word { entry, age_ms, former_claim: None }).collect();
        self.on_excerpt(now, Excerpt { feeder, asker, words, until, covers, is_copied: true }, newcomers);
    }

    pub fn on_excerpt(
        &mut self,
        now: Mono,
        excerpt: Excerpt,
        newcomers: &mut Vec<(DeviceId, nordlicht_wire::Seat)>,
    ) {
        // An answer to an earlier register leaves out what that one had.
        if excerpt.asker != self.id {
            return;
        }
        excerpt.words.iter().for_each(|word| self.prefetch(word.entry.seat));
        if self.copied.register != excerpt.until.register {
            self.copied_since = self.log_end();
        }
        for word @ Word { entry, .. } in excerpt.words.iter() {
            let known = self.seat(entry.seat).filter(|it| it.until.is_some());
            if entry.life_ms > 0 && known.is_none_or(|it| it.entry.device != entry.device) {
                newcomers
                    .push((entry.device, nordlicht_wire::Seat { feeder: self.feeder, index: entry.seat }));
            }
            self.merge(now, word, true);
        }
        self.is_copied |= excerpt.covers.is_some();
        for cover in excerpt.covers.into_iter().flatten() {
            self.cover(cover, now + Duration::from_millis(cover.life_ms.into()));
        }
        self.copied = excerpt.until;
    }

    /// Gives back the room of the seats whose tickets have run out, and forgets those that have long been silent.
    pub fn sweep(&mut self, now: Mono) {
        self.covers.retain(|(_, until)| now < *until);
        let may_be_unreached = self.is_unreached || 2 * self.missing > self.sums.claims.seats;
        if now < self.next_sweep && !may_be_unreached && self.log.len() <= LOGGED_EACH * self.seats.len() {
            return;
        }
        self.next_sweep = Mono(u64::MAX);
        let (now_s, mut missing) = ((now.0 / 1_000_000) as u32, 0);
        for stored in &mut self.seats {
            let seat = &mut stored.get();
            let Entry { seat: index, device, .. } = seat.entry;
            let has_ended = || self.table.as_ref().is_some_and(|it| it.holder(index) != Some(device));
            let is_lapsed = seat.until.is_none() && seat.kept_until.is_some();
            if now >= seat.next_change() || is_lapsed && self.has_new_table && has_ended() {
                self.sums.count(seat, -1);
                (seat.until, seat.missing, self.encoded) = (None, None, None);
                seat.kept_until.take_if(|until| now >= *until || seat.is_left || has_ended());
                self.sums.count(seat, 1);
                stored.set(seat);
            }
            let lasts = |span: (u32, u32)| has_lasted(span) && now_s <= span.1 + MISSING_S;
            missing += u32::from(seat.missing.is_some_and(lasts));
            self.next_sweep = self.next_sweep.min(seat.next_change());
        }
        self.is_unreached = 2 * missing > self.sums.claims.seats;
        (self.missing, self.has_new_table) = (missing, false);
        self.trim_log();
    }

    /// A silent seat would hold the log's start for ten minutes. So it is logged anew when the log has grown long.
    fn trim_log(&mut self) {
        let most = LOGGED_EACH * self.seats.len();
        let longest = if self.log.len() > most { most / 2 } else { most };
        while let Some(&change) = self.log.front() {
            let (end, seat) = (self.log_end(), &mut self.seats[change.seat() as usize]);
            if seat.logged == self.log_start as u32 && seat.get().kept_until.is_some() {
                if self.log.len() <= longest {
                    break;
                }
                seat.logged = end as u32;
                let is_copied = change.is_copied() && self.log_start >= self.copied_since;
                self.log.push_back(Change::new(change.seat(), is_copied));
            }
            self.log.pop_front();
            self.log_start += 1;
        }
    }
}
