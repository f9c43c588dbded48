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
use super::unusual::{MOST_RATING_W, Unusual};

/// So many kinds are tested at once.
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
        self.sum(self.latest, self.register.wanted(), |place| place as SeatId)
    }

    /// As if all others were usual seats that add nothing.
    pub fn sum_some(&self, seats: &[SeatId]) -> Sum {
        let latest = Vec::from_iter(seats.iter().map(|seat| self.latest[*seat as usize]));
        let wanted = Vec::from_iter(seats.iter().map(|seat| self.register.wanted()[*seat as usize]));
        self.sum(&latest, &wanted, |place| seats[place])
    }

    fn sum(&self, latest: &[Latest], wanted: &[u8], seat_at: impl Fn(usize) -> SeatId) -> Sum {
        assert_eq!(latest.len(), wanted.len(), "the register has every seat");
        let mut load = Load { time: self.time, joined: self.register.sums(), ..Load::default() };
        let (now_ms, mut kinds, mut ages_ms, mut unheard) =
            (self.time.ms() as u32, [0; SUMMED_AT_ONCE], 0, 0);
        // The seats of a chunk that are placed together, and their places in it.
        let mut unusual: Option<Box<(Unusual, Vec<usize>)>> = None;
        let chunks = latest.chunks(SUMMED_AT_ONCE).zip(wanted.chunks(SUMMED_AT_ONCE));
        for (first, (latest, wanted)) in (0..).step_by(SUMMED_AT_ONCE).zip(chunks) {
            let mut heard = heard_among(latest, now_ms, self.most_w, &mut kinds);
            // The chunk without the fresh readings that a later hello has overtaken. Mostly there are none.
            let mut sifted: Option<Vec<Latest>> = None;
            let mut sift =
                |place: usize| sifted.get_or_insert_with(|| latest.to_vec())[place] = Latest::default();
            let mut all_bits = [0; SUMMED_AT_ONCE / BLOCK];
            for (bits, (kinds, wanted)) in
                all_bits.iter_mut().zip(kinds.chunks(BLOCK).zip(wanted.chunks(BLOCK)))
            {
                *bits = wanted_among(kinds, wanted);
            }
            let are_many = all_bits.iter().map(|it| it.count_ones()).sum::<u32>() >= MANY
                && self.most_w <= MOST_RATING_W;
            let mut together = are_many.then(|| unusual.get_or_insert_default());
            let wanted = || all_bits.into_iter().enumerate().flat_map(|(block, bits)| seats_of(block, bits));
            if !are_many {
                wanted().for_each(|place| self.register.preload(seat_at(first + place as usize)));
            }
            for place in wanted() {
                let (place, seat) = (place as usize, seat_at(first + place as usize));
                if let Some((unusual, places)) =
                    together.as_deref_mut().filter(|_| self.is_plain(seat)).map(|it| &mut **it)
                {
                    unusual.push(latest[place], self.register.hello(seat));
                    places.push(place);
                } else if self.place(seat, &mut load.joined, &mut load.idle) == Some(false) {
                    unheard += 1;
                    if latest[place].read_ms_ago(self.time).is_some_and(|it| it < HEARD_MS) {
                        sift(place);
                    }
                }
            }
            if let Some((unusual, places)) = together.map(|it| &mut **it) {
                unheard += unusual.place(now_ms, self.most_w, &mut load, &mut kinds);
                if kinds[..places.len()].contains(&1) {
                    places.iter().zip(kinds).filter(|(_, it)| *it == 1).for_each(|(place, _)| sift(*place));
                }
                places.clear();
            }
            if let Some(sifted) = sifted {
                heard = heard_among(&sifted, now_ms, self.most_w, &mut kinds);
            }
            ages_ms += heard.add_to(&mut load);
        }
        load.age_ms = ages_ms.checked_div(load.devices.into()).unwrap_or(0) as u16;
        Sum { load, unheard }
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
        if self.is_taken(seat) {
            return (reading, hello);
        }
        (reading.filter(|it| it.age_ms < HEARD_MS), hello.map(|it| Hello { baseline_w: 0, ..it }))
    }

    #[inline(always)]
    fn is_taken(&self, seat: SeatId) -> bool {
        let next = if self.taken.len() == 1 { 0 } else { self.taken.partition_point(|it| it.end <= seat) };
        self.taken.get(next).is_some_and(|it| it.contains(&seat))
    }

    /// Whether [`Unusual`] can place it.
    #[inline(always)]
    fn is_plain(&self, seat: SeatId) -> bool {
        self.latest[seat as usize].power_w().unsigned_abs() <= self.most_w
            && self.register.oversized_w(seat) == 0
            && self.is_taken(seat)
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

/// A bit for each of up to 64 seats that is of a wanted kind.
#[inline(always)]
fn wanted_among(kinds: &[u8], wanted: &[u8]) -> u64 {
    let both = || kinds.iter().zip(wanted).map(|(kind, wanted)| kind & wanted);
    if both().fold(0, |any, it| any | it) == 0 {
        return 0;
    }
    both().enumerate().fold(0, |bits, (place, it)| bits | u64::from(it != 0) << place)
}
