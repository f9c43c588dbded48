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

use super::latest::{Latest, add, only_if};

/// With a rating up to this, no seat adds over 2^21 to any sum, so those fit in 32 bits.
pub const MOST_RATING_W: u32 = Values::MAX_POWER_W.cast_unsigned();

/// What [`place`] has made of a seat: the seat is unheard although its reading is fresh, or it is left to the rule
/// because a figure is beyond the rating.
pub const OVERTAKEN: u8 = 1;
pub const LEFT: u8 = 2;

const HAS_HELLO: i32 = 1;
const HAS_TICKET: i32 = 2;
const LACKS_ACKS: i32 = 4;
const IS_JOINING: i32 = 8;
/// With a ticket, these two bits have the meter.
const SLOW: i32 = 16;
const SLOWER: i32 = 32;
const IS_OVERSIZED: i32 = 64;
const BASELINE_SHIFT: u32 = 8;
const _: () = assert!(Values::MAX_POWER_W <= i32::MAX >> BASELINE_SHIFT);

/// A seat's hello as [`place`] reads it. The default is none.
#[derive(Clone, Copy, Default)]
#[repr(C, align(16))]
pub struct PackedHello {
    /// The low bits of the hello's time, on the register's clock.
    greeted_ms: u32,
    /// The flags, and above them the baseline.
    flags: i32,
    /// These count only with a ticket.
    up_w: i32,
    down_w: i32,
}

impl PackedHello {
    /// `is_oversized` says that the seat's baseline is beyond the rating.
    #[inline(always)]
    pub fn new(hello: Option<Hello>, greeted_ms: u32, is_oversized: bool) -> Self {
        if is_oversized || hello.is_some_and(|it| it.baseline_w.abs() > MOST_RATING_W.into()) {
            return Self { flags: IS_OVERSIZED, ..Self::default() };
        }
        let Some(hello) = hello else { return Self::default() };
        let meter = match hello.meter {
            Meter::Quick => 0,
            Meter::Slow => SLOW,
            Meter::Slower => SLOWER,
        };
        let state = only_if(hello.lacks_acks, LACKS_ACKS) | only_if(hello.is_joining, IS_JOINING);
        let flags = HAS_HELLO | only_if(hello.has_ticket, HAS_TICKET | meter | state);
        let Headroom { up_w, down_w } = hello.headroom;
        let flags = flags | (hello.baseline_w as i32) << BASELINE_SHIFT;
        Self { greeted_ms, flags, up_w: up_w as i32, down_w: down_w as i32 }
    }
}

/// At most [`SUMMED_AT_ONCE`](super::latest::SUMMED_AT_ONCE) seats, and the low bits of the time on either clock.
#[derive(Clone, Copy)]
pub struct Unusual<'a> {
    pub latest: &'a [Latest],
    pub hellos: &'a [PackedHello],
    pub now_ms: u32,
    pub register_ms: u32,
    pub most_w: u32,
}

/// Places the seats whose mark is not 0, which must have a device. Each mark becomes 0, [`OVERTAKEN`] or [`LEFT`].
/// Returns how many of the placed seats have a word and are not heard.
pub fn place(seats: Unusual, marks: &mut [u8], Load { joined, idle, .. }: &mut Load) -> u32 {
    let sums = sum(seats, marks);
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
fn sum(seats: Unusual, marks: &mut [u8]) -> Sums {
    let (Unusual { latest, hellos, now_ms, register_ms, most_w }, mut sums) = (seats, Sums::default());
    for ((&latest, &PackedHello { greeted_ms, flags, up_w, down_w }), mark) in
        latest.iter().zip(hellos).zip(marks)
    {
        let is_plain = (latest.power_w().unsigned_abs() <= most_w) & (flags & IS_OVERSIZED == 0);
        let (is_placed, is_left) = ((*mark != 0) & is_plain, (*mark != 0) & !is_plain);
        // A seat without a reading and a hello adds nothing.
        let (flags, read) =
            (only_if(is_placed, flags), latest.with_reading_if(is_placed).read(now_ms, most_w));
        let (has_hello, has_ticket) = (flags & HAS_HELLO != 0, flags & HAS_TICKET != 0);
        let (lacks_acks, votes) = (flags & LACKS_ACKS != 0, has_ticket & (flags & (SLOW | SLOWER) == 0));
        let age_ms = register_ms.wrapping_sub(greeted_ms).cast_signed().max(0);
        let (greeted_ms, greeted_w) =
            (if has_hello { age_ms } else { i32::MAX - LATER_MS }, flags >> BASELINE_SHIFT);
        let awaited_ms = if flags & SLOW != 0 {
            const { awaited_ms(Meter::Slow) }
        } else {
            const { awaited_ms(Meter::Slower) }
        };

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
        let is_awaited = has_ticket & !votes & (read.age_ms < awaited_ms);
        let is_telling = !is_heard & (tells | is_awaited);
        let is_quiet = !is_heard & !is_telling & votes & (read.age_ms.min(greeted_ms) < QUIET_MS);
        let is_gone = !is_heard & !is_telling & !is_quiet;
        let is_idle = is_telling & is_awaited & !lacks_acks & !has_joined & !read.holds_command;

        *mark = (only_if(is_fresh & !is_heard, OVERTAKEN.into()) | only_if(is_left, LEFT.into())) as u8;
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
