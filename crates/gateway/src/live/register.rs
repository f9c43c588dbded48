//! An owner's copy of its feeder's register: each seat's newest hello, as either relay has it.
//!
//! Its times are of the gateway's own clock, since relays state only ages. It keeps a hello even if both relays forget it.

use nordlicht_core::loads::join::{FORGOTTEN_MS, Hello, Joined};
use nordlicht_core::message::census::{Entry, Word};
use nordlicht_core::message::power::Headroom;
use nordlicht_core::message::words::Words;
use nordlicht_core::roster::SeatTable;
use nordlicht_core::{Mono, belief};
use nordlicht_runtime::{prefetch_all, prefetch_at, preload};
use nordlicht_wire::{DeviceId, Meter, SeatId};

use super::latest::{AGED, MAX_SEATS, UNREAD, UNUSUAL, USUAL};
use super::unusual::PackedHello;

/// For each kind of hello, the kinds of seat that [`Joined::place`] must see.
const WITHOUT_HELLO: u8 = UNUSUAL | USUAL;
const WITHOUT_TICKET: u8 = UNREAD | UNUSUAL | USUAL;
const WITHOUT_ACKS: u8 = UNREAD | UNUSUAL | AGED;
const WITH_BOTH: u8 = UNREAD | UNUSUAL;
/// No seat is of the last kind. That bit tells this hello from one that lacks acks.
const SLOW_AND_JOINING: u8 = UNREAD | UNUSUAL | AGED | 1 << 7;
/// Tickets end at most this late, as on a relay.
const SWEEP_EVERY_MS: u64 = 1000;

#[derive(Clone, Copy, Default)]
struct Seat {
    device: DeviceId,
    /// The hello's boot count and counter.
    number: (u32, u32),
    baseline_w: i32,
    sides_w: [u32; 2],
    /// The low bits of the hello's time, and of the end of the seat's last ticket.
    greeted_ms: u32,
    until_ms: u32,
    meter: Meter,
    lacks_acks: bool,
    is_joining: bool,
    /// False before the first hello, and once the last is forgotten.
    is_known: bool,
    has_ticket: bool,
    /// The device knows that it has moved or is revoked.
    has_left: bool,
    /// The roster has the device on this seat, with no end.
    is_held: bool,
}

impl Seat {
    fn age_ms(&self, now_ms: u64) -> i32 {
        (now_ms as u32).wrapping_sub(self.greeted_ms).cast_signed().max(0)
    }

    fn life_ms(&self, now_ms: u64) -> u32 {
        if self.has_ticket {
            self.until_ms.wrapping_sub(now_ms as u32).cast_signed().max(0) as u32
        } else {
            0
        }
    }

    /// Until its ticket ends, or else until it is forgotten.
    fn steady_ms(&self, now_ms: u64) -> u64 {
        let left_ms = (FORGOTTEN_MS - self.age_ms(now_ms)).max(0) as u32;
        if self.has_ticket { self.life_ms(now_ms) } else { left_ms }.into()
    }

    fn oversized_w(&self, rating_w: u32) -> i64 {
        if self.counts() && self.baseline_w.unsigned_abs() > rating_w { self.baseline_w.into() } else { 0 }
    }

    fn counts(&self) -> bool {
        self.is_known && !self.has_left && (self.has_ticket || self.is_held)
    }

    #[inline(always)]
    fn hello(&self, now_ms: u64, rating_w: u32) -> Option<Hello> {
        let is_believed = belief::allows(rating_w, self.baseline_w, self.sides_w);
        if !self.counts() || !is_believed && self.baseline_w.unsigned_abs() > rating_w {
            return None;
        }
        Some(Hello {
            age_ms: self.age_ms(now_ms),
            baseline_w: self.baseline_w.into(),
            headroom: Headroom { up_w: self.sides_w[0].into(), down_w: self.sides_w[1].into() },
            meter: self.meter,
            lacks_acks: self.lacks_acks,
            is_joining: self.is_joining,
            has_ticket: self.has_ticket && is_believed,
        })
    }

    /// With a word that was made at `made_ms` or later.
    fn merged(self, Word { entry, age_ms, former_claim }: &Word, made_ms: u64) -> Self {
        let Entry { device, hello: number, lacks_acks, is_joining, life_ms, .. } = *entry;
        // A device that has left knows of no other seat while its hellos say that no relay answers.
        let claim = entry.claim.or(former_claim.filter(|_| entry.missed == [true; 2]));
        let is_news = if !self.is_known || life_ms > 0 && !self.has_ticket {
            true
        } else if self.device == device {
            self.number < number || self.number == number && claim.is_none()
        } else {
            // A restore can give a seat to another device.
            life_ms > 0 || i64::from(*age_ms) < self.age_ms(made_ms).into()
        };
        let life_ms = life_ms.max(self.life_ms(made_ms));
        let ticket =
            Self { has_ticket: life_ms > 0, until_ms: (made_ms as u32).wrapping_add(life_ms), ..self };
        if !is_news {
            return ticket;
        }
        let (has_left, claim) = (claim.is_none(), claim.unwrap_or_default());
        Self {
            device,
            number,
            baseline_w: claim.baseline_w,
            sides_w: [claim.up_w, claim.down_w],
            greeted_ms: (made_ms as u32).wrapping_sub((*age_ms).min(FORGOTTEN_MS as u32)),
            meter: claim.meter,
            lacks_acks,
            is_joining: is_joining || !self.has_ticket || self.number.0 != number.0,
            is_known: true,
            has_left,
            ..ticket
        }
    }
}

/// Call [`Self::tick`] before each load.
#[derive(Default)]
pub struct Register {
    seats: Vec<Seat>,
    /// By seat: the kinds at which a load must look at it, such as [`WITH_BOTH`].
    wanted: Vec<u8>,
    /// By seat too, for loads that look at many.
    hellos: Vec<PackedHello>,
    /// What [`Joined::count`] has made of all hellos.
    sums: Joined,
    now_ms: u64,
    next_sweep_ms: u64,
    /// The feeder's rating and the revision of its table, as of the last sweep.
    terms: (u32, u64),
}

/// A relay may have a newer table, with more seats.
fn is_held(table: &SeatTable, seat: SeatId, device: DeviceId) -> bool {
    seat >= table.seats() || table.holder(seat) == Some(device)
}

impl Register {
    pub fn sums(&self) -> Joined {
        self.sums
    }

    pub fn wanted(&self) -> &[u8] {
        &self.wanted
    }

    /// Each seat's hello, and the low bits of the time that their ages count to.
    pub fn hellos(&self) -> (&[PackedHello], u32) {
        (&self.hellos, self.now_ms as u32)
    }

    /// Whether the seat's hello lacks acks or has no ticket. Only such a hello can be far later than its last reading.
    #[inline]
    pub fn is_cut_off(&self, seat: SeatId) -> bool {
        matches!(self.wanted[seat as usize], WITHOUT_ACKS | WITHOUT_TICKET)
    }

    pub fn has_cut_off(&self) -> bool {
        self.wanted.iter().fold(false, |any, it| any | matches!(*it, WITHOUT_ACKS | WITHOUT_TICKET))
    }

    #[inline(always)]
    pub fn preload(&self, seat: SeatId) {
        self.seats.get(seat as usize).into_iter().for_each(preload);
    }

    #[inline(always)]
    pub fn hello(&self, seat: SeatId) -> Option<Hello> {
        self.seats.get(seat as usize)?.hello(self.now_ms, self.terms.0)
    }

    /// The baseline of the seat's hello if that is beyond the rating, and else 0. [`Self::sums`] has it.
    #[inline(always)]
    pub fn oversized_w(&self, seat: SeatId) -> i64 {
        self.seats[seat as usize].oversized_w(self.terms.0)
    }

    pub fn make_room(&mut self, seats: usize) {
        if self.seats.len() < seats {
            self.seats.resize(seats, Seat::default());
            self.wanted.resize(seats, WITHOUT_HELLO);
            self.hellos.resize(seats, PackedHello::default());
        }
    }

    /// Starts loading what [`Self::on_words`] will need.
    pub fn warm(&self, words: &Words) {
        for seat in words.iter().map(|word| word.entry.seat as usize) {
            self.seats.get(seat).inspect(|it| prefetch_all(*it));
            prefetch_at(&self.wanted, seat);
            prefetch_at(&self.hellos, seat);
        }
    }

    /// Takes a relay's words, which it made after it was `asked`.
    pub fn on_words(&mut self, asked: Mono, words: &Words, table: &SeatTable) {
        let asked_ms = asked.0 / 1000;
        for word in words.iter().filter(|it| it.entry.seat < MAX_SEATS) {
            let index = word.entry.seat;
            self.make_room(index as usize + 1);
            let seat = self.seats[index as usize].merged(&word, asked_ms);
            self.count(index, -1);
            self.seats[index as usize] = Seat { is_held: is_held(table, index, seat.device), ..seat };
            self.count(index, 1);
            self.next_sweep_ms = self.next_sweep_ms.min(asked_ms + seat.steady_ms(asked_ms));
        }
    }

    /// Ends tickets, forgets old hellos and follows the roster. `changed` hears of each seat that this may change.
    pub fn tick(&mut self, now: Mono, table: &SeatTable, rating_w: u32, mut changed: impl FnMut(SeatId)) {
        let (now_ms, terms) = (now.0 / 1000, (rating_w, table.revision()));
        self.now_ms = now_ms;
        if std::mem::replace(&mut self.terms, terms) != terms {
            self.sums = Joined::default();
            for index in 0..self.seats.len() as SeatId {
                let seat = &mut self.seats[index as usize];
                seat.is_held = is_held(table, index, seat.device);
                self.count(index, 1);
                changed(index);
            }
        }
        if now_ms < self.next_sweep_ms {
            return;
        }
        let mut steady_ms = FORGOTTEN_MS as u64;
        for index in 0..self.seats.len() {
            while self.seats[index].is_known && self.seats[index].steady_ms(now_ms) == 0 {
                self.count(index as SeatId, -1);
                let seat = &mut self.seats[index];
                seat.is_known = std::mem::take(&mut seat.has_ticket);
                self.count(index as SeatId, 1);
                changed(index as SeatId);
            }
            if self.seats[index].is_known {
                steady_ms = steady_ms.min(self.seats[index].steady_ms(now_ms));
            }
        }
        self.next_sweep_ms = now_ms + steady_ms.max(SWEEP_EVERY_MS);
    }

    /// Adds a seat to the sums, or with a `sign` of -1 takes it out.
    fn count(&mut self, index: SeatId, sign: i32) {
        let (seat, hello) = (&self.seats[index as usize], self.hello(index));
        self.wanted[index as usize] = match hello {
            None => WITHOUT_HELLO,
            Some(Hello { has_ticket: false, .. }) => WITHOUT_TICKET,
            Some(Hello { lacks_acks: true, .. }) => WITHOUT_ACKS,
            Some(Hello { is_joining: true, meter: Meter::Slow | Meter::Slower, .. }) => SLOW_AND_JOINING,
            Some(_) => WITH_BOTH,
        };
        if let Some(hello) = hello {
            self.sums.count(&hello, 1, sign);
        }
        let oversized_w = seat.oversized_w(self.terms.0);
        self.hellos[index as usize] = PackedHello::new(hello, seat.greeted_ms, oversized_w != 0);
        self.sums.oversized_w[usize::from(oversized_w < 0)] += i64::from(sign) * oversized_w.abs();
    }
}
