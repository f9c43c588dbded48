//! [`Joined::place`](nordlicht_core::loads::join::Joined::place) for many seats at once.
//!
//! An overloaded gateway hears few of its devices, and the rule would take each of the others by itself, ten times a second.
//! That would make the overload worse. So this is the rule without branches, which the compiler vectorises. The tests compare the two.

use multiversion::multiversion;
use nordlicht_core::loads::join::{
    FADING_MS, HEARD_MS, Hello, LATER_MS, Part, QUIET_MS, TELLING_MS, awaited_ms,
};
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::Headroom;
use nordlicht_wire::{Meter, Values};

use super::latest::{Latest, SUMMED_AT_ONCE, add, only_if};

/// With a rating up to this, no seat adds over 2^21 to any sum, so those fit in 32 bits.
pub const MOST_RATING_W: u32 = Values::MAX_POWER_W.cast_unsigned();

const HAS_HELLO: i32 = 1;
const HAS_TICKET: i32 = 2;
const LACKS_ACKS: i32 = 4;
const VOTES: i32 = 8;
const IS_JOINING: i32 = 16;
/// The bits from here on are for how long a slow meter is [awaited](awaited_ms).
const AWAITED_SHIFT: u32 = 5;

/// Seats that have a device, and no figure beyond the rating.
pub struct Unusual {
    count: usize,
    latest: [Latest; SUMMED_AT_ONCE],
    /// Of their hellos: the flags, the age, the baseline, and the headroom up and down.
    hellos: [[i32; SUMMED_AT_ONCE]; 5],
}

impl Default for Unusual {
    fn default() -> Self {
        Self { count: 0, latest: [Latest::default(); _], hellos: [[0; _]; _] }
    }
}

impl Unusual {
    #[inline(always)]
    pub fn push(&mut self, latest: Latest, hello: Option<Hello>) {
        let hello = hello.map_or([0, i32::MAX - LATER_MS, 0, 0, 0], |it| {
            let ticket = match it.meter {
                Meter::Quick => VOTES,
                slow => awaited_ms(slow) << AWAITED_SHIFT,
            };
            let ticket = only_if(
                it.has_ticket,
                HAS_TICKET | ticket | only_if(it.lacks_acks, LACKS_ACKS) | only_if(it.is_joining, IS_JOINING),
            );
            let Headroom { up_w, down_w } = it.headroom;
            [HAS_HELLO | ticket, it.age_ms, it.baseline_w as i32, up_w as i32, down_w as i32]
        });
        self.latest[self.count] = latest;
        self.hellos.iter_mut().zip(hello).for_each(|(column, it)| column[self.count] = it);
        self.count += 1;
    }

    /// Places the seats and forgets them. Returns how many have a word and are not heard. `overtaken` gets a 1 for each that
    /// is unheard although its reading is fresh.
    pub fn place(
        &mut self,
        now_ms: u32,
        most_w: u32,
        Load { joined, idle, .. }: &mut Load,
        overtaken: &mut [u8],
    ) -> u32 {
        let sums = sum(self, now_ms, most_w, &mut overtaken[..self.count]);
        self.count = 0;
        let headroom = |[up_w, down_w]: [i32; 2]| Headroom { up_w: up_w.into(), down_w: down_w.into() };
        for (part, [seats, up_w, down_w, draw_w, feed_w]) in
            [&mut joined.telling, &mut joined.quiet, &mut joined.gone].into_iter().zip(sums.parts)
        {
            let demand_w = [draw_w, feed_w].map(i64::from);
            *part += Part { seats: seats.cast_unsigned(), headroom: headroom([up_w, down_w]), demand_w };
        }
        (0..2).for_each(|side| joined.unclaimed_w[side] += i64::from(sums.unclaimed_w[side]));
        *idle += headroom(sums.idle);
        joined.unsure += headroom(sums.unsure);
        joined.unsure_delivered_w += i64::from(sums.unsure_delivered_w);
        joined.fading_w += i64::from(sums.fading_w);
        joined.awaited += sums.awaited.cast_unsigned();
        joined.voters -= sums.silent_voters.cast_unsigned();
        sums.unheard.cast_unsigned()
    }
}

#[derive(Default)]
struct Sums {
    unheard: i32,
    silent_voters: i32,
    awaited: i32,
    fading_w: i32,
    unsure_delivered_w: i32,
    unsure: [i32; 2],
    idle: [i32; 2],
    unclaimed_w: [i32; 2],
    /// For the telling, the quiet and the gone: the figures of a [`Part`].
    parts: [[i32; 5]; 3],
}

#[multiversion(targets = "simd")]
fn sum(seats: &Unusual, now_ms: u32, most_w: u32, overtaken: &mut [u8]) -> Sums {
    let mut sums = Sums::default();
    for index in 0..overtaken.len().min(SUMMED_AT_ONCE) {
        let [flags, greeted_ms, greeted_w, up_w, down_w] = &seats.hellos;
        let (flags, greeted_ms, greeted_w) = (flags[index], greeted_ms[index], greeted_w[index]);
        let (up_w, down_w, read) = (up_w[index], down_w[index], seats.latest[index].read(now_ms, most_w));
        let (has_hello, has_ticket) = (flags & HAS_HELLO != 0, flags & HAS_TICKET != 0);
        let (lacks_acks, votes) = (flags & LACKS_ACKS != 0, flags & VOTES != 0);

        let has_greeted_since = greeted_ms.wrapping_add(LATER_MS) < read.age_ms;
        let goes_by_hello = has_hello & (read.is_unsure | (greeted_ms <= read.age_ms));
        let demand_w = if goes_by_hello { greeted_w } else { read.demand_w };
        let (draw_w, feed_w) = (demand_w.max(0), demand_w.wrapping_neg().max(0));
        let least_w = only_if(has_ticket, i32::MIN);
        let (claimed_draw_w, claimed_feed_w) =
            (greeted_w.max(least_w), greeted_w.wrapping_neg().max(least_w));

        let is_fresh = read.age_ms < HEARD_MS;
        let has_joined = (flags & IS_JOINING != 0)
            & !votes
            & !read.holds_command
            & (LATER_MS.max(greeted_ms.wrapping_sub(LATER_MS)) < read.age_ms);
        let is_heard = is_fresh & !(lacks_acks & has_greeted_since) & !has_joined;
        let tells = (lacks_acks | has_ticket & !votes) & has_greeted_since & (greeted_ms < TELLING_MS);
        let is_awaited = has_ticket & !votes & (read.age_ms < flags >> AWAITED_SHIFT);
        let is_telling = !is_heard & (tells | is_awaited);
        let is_quiet = !is_heard & !is_telling & votes & (read.age_ms.min(greeted_ms) < QUIET_MS);
        let is_gone = !is_heard & !is_telling & !is_quiet;
        let is_idle = is_telling & is_awaited & !lacks_acks & !has_joined & !read.holds_command;

        overtaken[index] = u8::from(is_fresh & !is_heard);
        add(&mut sums.unheard, !is_heard & (has_hello | (read.age_ms != i32::MAX)), 1);
        add(&mut sums.silent_voters, (is_quiet | is_gone) & votes, 1);
        add(&mut sums.awaited, is_telling & is_awaited & !lacks_acks & !is_idle, 1);
        add(&mut sums.idle[0], is_idle, up_w);
        add(&mut sums.idle[1], is_idle, down_w);
        add(&mut sums.fading_w, !is_heard & (read.age_ms < FADING_MS), read.power_w);
        let is_unsure = is_heard & has_ticket & read.is_unsure;
        add(&mut sums.unsure_delivered_w, is_unsure, greeted_w.wrapping_sub(read.power_w));
        add(&mut sums.unsure[0], is_unsure, up_w);
        add(&mut sums.unsure[1], is_unsure, down_w);
        let is_unclaimed = is_gone | is_heard & !has_ticket;
        add(&mut sums.unclaimed_w[0], is_unclaimed, draw_w.wrapping_sub(claimed_draw_w).max(0));
        add(&mut sums.unclaimed_w[1], is_unclaimed, feed_w.wrapping_sub(claimed_feed_w).max(0));
        let [telling, quiet, gone] = &mut sums.parts;
        let place = |[seats, up, down, draw, feed]: &mut [i32; 5], is_in: bool| {
            let may_obey = is_in & has_ticket & !is_idle;
            add(seats, may_obey, 1);
            add(up, may_obey, up_w);
            add(down, may_obey, down_w);
            add(draw, is_in, draw_w);
            add(feed, is_in, feed_w);
        };
        place(telling, is_telling);
        place(quiet, is_quiet);
        place(gone, is_gone);
    }
    sums
}
