//! Sums seats into a load, and [joins](nordlicht_core::loads::join) each with its hello.
//!
//! One vectorised pass adds up the readings, and gives each seat a kind. A seat is looked at by itself only if its hello
//! wants that kind. So in calm, and in a storm that only delays acks, the join costs a test of one byte for each seat.

use std::ops::Range;

use nordlicht_core::ClusterTime;
use nordlicht_core::loads::join::{
    FADING_MS, FORGOTTEN_MS, HEARD_MS, Hello, Joined, QUIET_MS, Reading, demand_w,
};
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::Headroom;
use nordlicht_store::seats_of;
use nordlicht_wire::SeatId;

use super::latest::{Latest, SUMMED_AT_ONCE, heard_among};
use super::register::Register;
use super::unusual::{self, LEFT, MOST_RATING_W, OVERTAKEN, PackedHello, Unusual};

const CHUNK: usize = SUMMED_AT_ONCE;
const BLOCK: usize = u64::BITS as usize;
/// From so many wanted seats in a chunk on, they are placed together.
const MANY: u32 = 64;

/// A feeder's seats at one time. `latest` and the register have equally many.
#[derive(Clone, Copy)]
pub struct Seats<'a> {
    pub latest: &'a [Latest],
    pub register: &'a Register,
    pub time: ClusterTime,
    /// The most that one device is believed.
    pub most_w: u32,
    /// The seats that have a device at this time, in order. Any other has a demand only while it is heard.
    pub taken: &'a [Range<SeatId>],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sum {
    pub load: Load,
    /// How many seats have a reading or a hello, and are not heard.
    pub unheard: u32,
}

impl Seats<'_> {
    pub fn sum_all(&self) -> Sum {
        self.sum::<MANY>((self.latest, self.register.hellos().0, self.register.wanted()), |place| {
            place as SeatId
        })
    }

    /// As if all others were usual seats that add nothing. The seats are in order.
    pub fn sum_some(&self, seats: &[SeatId]) -> Sum {
        fn pick<T: Copy>(all: &[T], seats: &[SeatId]) -> Vec<T> {
            seats.iter().map(|seat| all[*seat as usize]).collect()
        }
        let (latest, hellos) = (pick(self.latest, seats), pick(self.register.hellos().0, seats));
        self.sum::<MANY>((&latest, &hellos, &pick(self.register.wanted(), seats)), |place| seats[place])
    }

    fn sum<const TOGETHER_FROM: u32>(
        &self,
        (all, hellos, wanted): (&[Latest], &[PackedHello], &[u8]),
        seat_at: impl Fn(usize) -> SeatId,
    ) -> Sum {
        assert_eq!(all.len(), wanted.len(), "the register has every seat");
        let load = Load { time: self.time, joined: self.register.sums(), ..Load::default() };
        let (now_ms, mut sum, mut ages_ms) = (self.time.ms() as u32, Sum { load, unheard: 0 }, 0);
        for first in (0..all.len()).step_by(CHUNK) {
            let (end, mut marks) = ((first + CHUNK).min(all.len()), [0; CHUNK]);
            let latest = &all[first..end];
            let mut heard = heard_among(latest, now_ms, self.most_w, &mut marks);
            marks.iter_mut().zip(&wanted[first..end]).for_each(|(kind, wanted)| *kind &= wanted);
            let chunk = (latest, &hellos[first..end]);
            if self.place_marked::<TOGETHER_FROM>(chunk, |place| seat_at(first + place), &mut marks, &mut sum)
            {
                let sifted = latest.iter().zip(marks).map(|(it, mark)| it.with_reading_if(mark != OVERTAKEN));
                heard = heard_among(&Vec::from_iter(sifted), now_ms, self.most_w, &mut marks);
            }
            ages_ms += heard.add_to(&mut sum.load);
        }
        sum.load.age_ms = ages_ms.checked_div(sum.load.devices.into()).unwrap_or(0) as u16;
        sum
    }

    /// Places a chunk's seats whose mark is not 0. Returns whether any mark has become [`OVERTAKEN`]. Mostly none has.
    #[inline(always)]
    fn place_marked<const TOGETHER_FROM: u32>(
        &self,
        (latest, hellos): (&[Latest], &[PackedHello]),
        seat_at: impl Fn(usize) -> SeatId,
        marks: &mut [u8; CHUNK],
        Sum { load, unheard }: &mut Sum,
    ) -> bool {
        let mut left = Places::of(marks, u8::MAX);
        if left.count() == 0 {
            return false;
        }
        if left.count() >= TOGETHER_FROM && self.most_w <= MOST_RATING_W {
            let mut vacant = Places::default();
            if !self.are_taken(seat_at(0)..seat_at(latest.len() - 1) + 1) {
                let is_vacant = |place: &usize| !self.are_taken(seat_at(*place)..seat_at(*place) + 1);
                for place in left.iter().filter(is_vacant) {
                    marks[place] = 0;
                    vacant.0[place / BLOCK] |= 1 << (place % BLOCK);
                }
            }
            let (now_ms, register_ms) = (self.time.ms() as u32, self.register.hellos().1);
            let seats = Unusual { latest, hellos, now_ms, register_ms, most_w: self.most_w };
            *unheard += unusual::place(seats, marks, load);
            vacant.iter().for_each(|place| marks[place] = LEFT);
            left = Places::of(marks, LEFT);
        }
        left.iter().for_each(|place| self.register.preload(seat_at(place)));
        for place in left.iter() {
            let is_unheard = self.place(seat_at(place), &mut load.joined, &mut load.idle) == Some(false);
            let is_fresh = latest[place].read_ms_ago(self.time).is_some_and(|it| it < HEARD_MS);
            marks[place] = if is_unheard && is_fresh { OVERTAKEN } else { 0 };
            *unheard += u32::from(is_unheard);
        }
        marks.iter().fold(0, |any, mark| any | mark) & OVERTAKEN != 0
    }

    /// [Places](Joined::place) a seat. Returns whether it is heard, unless it has no word.
    #[inline(always)]
    fn place(&self, seat: SeatId, joined: &mut Joined, idle: &mut Headroom) -> Option<bool> {
        let (reading, hello) = self.words(seat);
        if reading.is_none() && hello.is_none() {
            return None;
        }
        let is_heard = joined.place(reading.as_ref(), hello.as_ref(), 1, idle);
        if let Some(reading) = reading {
            let stated_w = i64::from(self.latest[seat as usize].power_w());
            let (read_w, greeted_w) = (stated_w - reading.power_w, self.register.oversized_w(seat));
            if read_w != 0 || greeted_w != 0 {
                // The larger of its two figures beyond the rating counts, less what another sum has of the seat.
                let counted_w =
                    if is_heard { reading.power_w } else { demand_w(Some(&reading), hello.as_ref()) };
                for (sum_w, sign) in joined.oversized_w.iter_mut().zip([1, -1]) {
                    let [read_w, greeted_w, counted_w] =
                        [read_w, greeted_w, counted_w].map(|it| (sign * it).max(0));
                    *sum_w += (read_w.max(greeted_w) - counted_w).max(0) - greeted_w;
                }
            }
        }
        Some(is_heard)
    }

    #[inline(always)]
    fn words(&self, seat: SeatId) -> (Option<Reading>, Option<Hello>) {
        let (reading, hello) =
            (self.latest[seat as usize].reading(self.time, self.most_w), self.register.hello(seat));
        if self.are_taken(seat..seat + 1) {
            return (reading, hello);
        }
        (reading.filter(|it| it.age_ms < HEARD_MS), hello.map(|it| Hello { baseline_w: 0, ..it }))
    }

    /// Whether one run of taken seats has them all.
    #[inline(always)]
    fn are_taken(&self, Range { start, end }: Range<SeatId>) -> bool {
        let next = if self.taken.len() == 1 { 0 } else { self.taken.partition_point(|it| it.end <= start) };
        self.taken.get(next).is_some_and(|it| it.start <= start && end <= it.end)
    }

    /// For how long time alone leaves a seat in the part that it is in, if that is [`Joined::gone`] or none. Otherwise 0.
    pub fn steady_ms(&self, seat: SeatId) -> u64 {
        let read_ms = self.latest[seat as usize].read_ms_ago(self.time).filter(|it| *it < FORGOTTEN_MS);
        let hello = self.register.hello(seat);
        // A seat without a ticket is gone once it is not heard.
        let settled_ms = if hello.is_some_and(|it| it.has_ticket) { QUIET_MS } else { FADING_MS };
        if read_ms.is_some_and(|it| it < settled_ms) || hello.is_some_and(|it| it.age_ms < settled_ms) {
            return 0;
        }
        read_ms.map_or(u64::MAX, |age_ms| (FORGOTTEN_MS - age_ms) as u64)
    }

    /// Puts a seat that is [steady](Self::steady_ms) in its part. Returns whether it has any word.
    pub fn place_steady(&self, seat: SeatId, joined: &mut Joined) -> bool {
        let is_heard = self.place(seat, joined, &mut Headroom::default());
        assert_ne!(is_heard, Some(true), "seat {seat} is not steady");
        is_heard.is_some()
    }
}

/// A bit for each place in a chunk.
#[derive(Clone, Copy, Default)]
struct Places([u64; CHUNK / BLOCK]);

impl Places {
    /// Those whose mark has any of these `bits`. No mark has its highest bit set.
    #[inline(always)]
    fn of(marks: &[u8; CHUNK], bits: u8) -> Self {
        const ONES: u64 = u64::MAX / 0xFF;
        let mut places = Self::default();
        for (index, eight) in marks.as_chunks().0.iter().enumerate() {
            let highest =
                ((u64::from_le_bytes(*eight) & (ONES * u64::from(bits))) + ONES * 0x7F) & (ONES * 0x80);
            // The product has the highest bit of each of the eight bytes in its own highest byte.
            places.0[index / 8] |= highest.wrapping_mul(0x0002_0408_1020_4081) >> 56 << (index % 8 * 8);
        }
        places
    }

    fn count(self) -> u32 {
        self.0.iter().map(|it| it.count_ones()).sum()
    }

    fn iter(self) -> impl Iterator<Item = usize> {
        self.0.into_iter().enumerate().flat_map(|(block, bits)| seats_of(block, bits)).map(|it| it as usize)
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::message::census::{Entry, Word};
    use nordlicht_core::{Mono, Roster};
    use nordlicht_wire::{Claim, Meter};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const SEATS: SeatId = 1100;
    /// The low bits of both clocks have just wrapped.
    const NOW_MS: u64 = (400 << 32) + 700;
    const REGISTER_MS: u64 = (1 << 32) + 2000;

    fn any_seat(rng: &mut SmallRng) -> Latest {
        let (most_w, oldest_ms) =
            ([3000, 30_000, 1_000_000][rng.random_range(0..3)], [2000, 9000][rng.random_range(0..2)]);
        let report = rng.random::<u32>() & 0x83FF_0303 & if rng.random() { 0x03FF_FFFF } else { 0xFF };
        let reading = rng.random_range(-most_w..most_w) << 11
            | rng.random_range(0..1 << 10)
            | i32::from(rng.random_bool(0.9)) << 10;
        let time_ms = (NOW_MS + 100 - rng.random_range(0..oldest_ms)) as u32;
        Latest::from_words([rng.random::<u32>() & 0x0FFF_0FFF, report, reading.cast_unsigned(), time_ms])
    }

    fn any_word(rng: &mut SmallRng, seat: SeatId) -> Word {
        let most_w = [3000, 30_000, 9_000_000][rng.random_range(0..3)];
        let [up_w, down_w] = [(); 2].map(|()| rng.random_range(0..most_w as u32));
        let (baseline_w, meter) = (rng.random_range(-most_w..most_w), Meter::from_bits(rng.random()));
        let entry = Entry {
            seat,
            device: seat,
            hello: (1, rng.random()),
            claim: Some(Claim { baseline_w, up_w, down_w, meter, ..Claim::default() }),
            lacks_acks: rng.random(),
            is_joining: rng.random(),
            life_ms: if rng.random_bool(0.8) { 9000 } else { 0 },
            ..Entry::default()
        };
        Word { entry, age_ms: rng.random_range(0..8000), former_claim: None }
    }

    #[test]
    fn seats_that_are_placed_together_add_what_they_do_one_by_one() {
        let (roster, now) = (Roster::numbered(&[SEATS], 1), Mono(REGISTER_MS * 1000));
        for seed in 0..60 {
            let (rng, table) = (&mut SmallRng::seed_from_u64(seed), roster.table(0).unwrap());
            let most_w = [5000, 100_000, MOST_RATING_W][seed as usize % 3];
            let (latest, mut register) =
                (Vec::from_iter((0..SEATS).map(|_| any_seat(rng))), Register::default());
            register.make_room(latest.len());
            for _ in 0..2 {
                let words = (0..SEATS).map(|seat| any_word(rng, seat)).filter(|it| it.entry.hello.1 % 3 > 0);
                register.on_words(now, &words.collect(), table);
            }
            register.tick(now, table, most_w, |_| {});
            let taken = [0..rng.random_range(1..600), 600..601, rng.random_range(602..900)..SEATS];
            let time = ClusterTime(NOW_MS * 1000);
            let seats = Seats { latest: &latest, register: &register, time, most_w, taken: &taken };
            let all = (&latest[..], register.hellos().0, register.wanted());
            let one_by_one = seats.sum::<{ u32::MAX }>(all, |place| place as SeatId);
            assert!(one_by_one.unheard > 100 && one_by_one.load.devices > 100, "{one_by_one:?}");
            assert_eq!(seats.sum_all(), one_by_one, "seed {seed}");
        }
    }

    #[test]
    fn places_are_those_of_the_marks_that_have_a_bit() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for bits in [u8::MAX, LEFT].repeat(50) {
            let marks = std::array::from_fn(|_| rng.random_range(0..128) * u8::from(rng.random::<bool>()));
            assert!(Places::of(&marks, bits).iter().eq((0..CHUNK).filter(|it| marks[*it] & bits != 0)));
        }
    }
}
