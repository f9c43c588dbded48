//! Joins a feeder's two sources seat by seat: the readings that its gateway hears, and the hellos that its relays hear.
//!
//! **Invariant:** every seat is in exactly one sum of a load, by its newest word. A seat is heard, or in one [`Part`].
//! Gateways and the controller's seeded model both call this rule. `journal/join-by-seat.md` says why it is so.

use nordlicht_wire::Meter;
use serde::{Deserialize, Serialize};

use crate::message::census::Claims;
use crate::message::control::Load;
use crate::message::power::Headroom;

/// A device is heard while its newest reading is younger than this.
pub const HEARD_MS: i32 = Load::HEARD_MS as i32;
/// A hello is later than a reading only by this much. Less may be a difference of their paths.
pub const LATER_MS: i32 = 600;
/// A device that lacks acks greets again within this time.
pub const TELLING_MS: i32 = 4000;
/// A device that runs has told its relays that it lacks acks within this time of its last word.
pub const QUIET_MS: i32 = 6500;
/// A device that has just lost its links still holds its command, and a load that shows the end takes a round more.
pub const FADING_MS: i32 = 2600;
/// A reading or hello of this age is forgotten.
pub const FORGOTTEN_MS: i32 = Claims::ABSENCE.as_millis() as i32;

/// A seat's newest reading.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub age_ms: i32,
    pub power_w: i64,
    pub holds_command: bool,
    /// By the seat's last report, if it has one.
    pub baseline_w: Option<i64>,
    /// The reading names that report. Otherwise the baseline may have changed since.
    pub is_current: bool,
}

/// A seat's newest hello.
#[derive(Clone, Copy, Debug)]
pub struct Hello {
    pub age_ms: i32,
    pub baseline_w: i64,
    pub headroom: Headroom,
    pub meter: Meter,
    pub lacks_acks: bool,
    /// The device says so, or has just booted, or had no ticket. It acts on the first command that counts this claim.
    pub is_joining: bool,
    /// The device may push by this claim.
    pub has_ticket: bool,
}

/// What a gateway's copy of the relays' register adds to a load. Pairs of watts are towards the limits on drawing and
/// on feeding in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joined {
    /// The copy is whole and fresh, and the gateway has had time to hear every device that runs.
    pub is_whole: bool,
    /// The load is from a gateway of 0.5.1, which has no copy. `quiet` has all its silent seats, with or without a ticket.
    pub is_unjoined: bool,
    /// The copy's own sums, by which a controller sees what the census has gained since: the seats with a ticket,
    /// their headroom, and the demand by hellos alone.
    pub seats: u32,
    pub counted: Headroom,
    pub claimed_w: [i64; 2],
    /// The demand that gone or ticketless seats have beyond their hellos. Only the gateway knows it.
    pub unclaimed_w: [i64; 2],
    /// What devices say that they draw and feed in, where that is beyond their feeder's rating and in no other sum.
    pub oversized_w: [i64; 2],
    /// The heard and telling seats that vote.
    pub voters: u32,
    /// The claims of the heard seats that hold a command and have no current report.
    pub unsure: Headroom,
    /// Baseline less power of those seats, by their hellos.
    pub unsure_delivered_w: i64,
    /// The last power of the seats that have fallen silent within a command's hold.
    pub fading_w: i64,
    /// The telling seats that are taken to run only because their slow meters are not overdue.
    pub awaited: u32,
    /// Seats that run: their hellos say so, or their slow meters are not overdue.
    pub telling: Part,
    /// Seats that have been silent too briefly for a hello to be due. Votes show what share of them runs.
    pub quiet: Part,
    /// Seats that may be off, offline or mute.
    pub gone: Part,
}

/// Seats that are not heard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Those that have a ticket, and their claims.
    pub seats: u32,
    pub headroom: Headroom,
    /// What all would draw, and feed in, if left alone.
    pub demand_w: [i64; 2],
}

/// For how long a device that doesn't vote may run without any sign of it. Its next reading may be lost, it misses
/// the ack after 1 s, and its hello is in the census 0.7 s later.
#[inline]
pub const fn awaited_ms(meter: Meter) -> i32 {
    meter.gap_ms() as i32 + 1700
}

impl Hello {
    #[inline]
    fn votes(&self) -> bool {
        self.has_ticket && self.meter == Meter::Quick
    }

    /// A device without a ticket may be off, so it counts only towards the limit that it adds to.
    #[inline]
    fn claimed_w(&self) -> [i64; 2] {
        if self.has_ticket { [self.baseline_w, -self.baseline_w] } else { sides(self.baseline_w) }
    }
}

/// What a seat would draw if left alone, by its newest word. A power under orders is the last resort.
#[inline(always)]
pub fn demand_w(reading: Option<&Reading>, hello: Option<&Hello>) -> i64 {
    let Some(reading) = reading else { return hello.map_or(0, |it| it.baseline_w) };
    let is_sure = reading.is_current || !reading.holds_command;
    match hello {
        Some(hello) if !is_sure || hello.age_ms <= reading.age_ms => hello.baseline_w,
        _ => reading.baseline_w.filter(|_| reading.holds_command).unwrap_or(reading.power_w),
    }
}

impl Joined {
    /// Adds the hello of so many `seats` to the copy's own sums, or with a `sign` of -1 takes it out.
    /// The hello's watts are those of all the seats together.
    #[inline]
    pub fn count(&mut self, hello: &Hello, seats: u32, sign: i32) {
        let (seats, times) = (sign * seats as i32, i64::from(sign));
        add(&mut self.claimed_w, hello.claimed_w().map(|watts| times * watts));
        if hello.has_ticket {
            self.seats = self.seats.strict_add_signed(seats);
            self.voters = self.voters.strict_add_signed(seats * i32::from(hello.votes()));
            self.counted +=
                Headroom { up_w: times * hello.headroom.up_w, down_w: times * hello.headroom.down_w };
        }
    }

    /// Puts so many `seats` in their part, after [`Self::count`] has had their hello. Returns true instead if they are
    /// heard: the caller then adds the reading to the load. Neither word may be older than [`FORGOTTEN_MS`].
    ///
    /// A slow meter whose last reading held no command holds none until a newer word. Its demand is then among the
    /// telling seats', and its headroom goes to the load's `idle`.
    ///
    /// The usual seat changes nothing here, so a gateway passes it over. It has a ticket and a reading under
    /// [`HEARD_MS`] old, or [`LATER_MS`] if it lacks acks or is joining, and holds no command or has a current report.
    #[inline(always)]
    pub fn place(
        &mut self,
        reading: Option<&Reading>,
        hello: Option<&Hello>,
        seats: u32,
        idle: &mut Headroom,
    ) -> bool {
        let ticket = hello.filter(|it| it.has_ticket);
        let (read_ms, greeted_ms) =
            (reading.map_or(i32::MAX, |it| it.age_ms), hello.map_or(i32::MAX - LATER_MS, |it| it.age_ms));
        let has_greeted_since = greeted_ms + LATER_MS < read_ms;
        let lacks_acks = ticket.is_some_and(|it| it.lacks_acks);
        let (demand_w, claimed_w) = (sides(demand_w(reading, hello)), hello.map_or([0; 2], Hello::claimed_w));
        let unclaimed_w = [(demand_w[0] - claimed_w[0]).max(0), (demand_w[1] - claimed_w[1]).max(0)];

        let (votes, slow) = (ticket.is_some_and(Hello::votes), ticket.filter(|it| !it.votes()));
        let was_idle = reading.is_some_and(|it| !it.holds_command);
        // The ticket of that hello is counted a moment later, and the next reading may be seconds away.
        let has_joined =
            was_idle && slow.is_some_and(|it| it.is_joining) && LATER_MS.max(greeted_ms - LATER_MS) < read_ms;

        let is_overtaken = lacks_acks && has_greeted_since || has_joined;
        if let Some(reading) = reading.filter(|_| read_ms < HEARD_MS && !is_overtaken) {
            match ticket {
                None => add(&mut self.unclaimed_w, unclaimed_w),
                Some(hello) if reading.holds_command && !reading.is_current => {
                    self.unsure += hello.headroom;
                    self.unsure_delivered_w += hello.baseline_w - reading.power_w;
                }
                Some(_) => {}
            }
            return true;
        }

        self.fading_w += reading.filter(|_| read_ms < FADING_MS).map_or(0, |it| it.power_w);
        let tells = (lacks_acks || slow.is_some()) && has_greeted_since && greeted_ms < TELLING_MS;
        let is_awaited = slow.is_some_and(|it| read_ms < awaited_ms(it.meter));
        if let Some(ticket) = ticket
            && is_awaited
            && !lacks_acks
            && !has_joined
            && was_idle
        {
            add(&mut self.telling.demand_w, demand_w);
            *idle += ticket.headroom;
            return false;
        }
        let part = if tells || is_awaited {
            self.awaited += seats * u32::from(is_awaited && !lacks_acks);
            &mut self.telling
        } else if votes && read_ms.min(greeted_ms) < QUIET_MS {
            self.voters -= seats;
            &mut self.quiet
        } else {
            self.voters -= seats * u32::from(votes);
            add(&mut self.unclaimed_w, unclaimed_w);
            &mut self.gone
        };
        add(&mut part.demand_w, demand_w);
        if let Some(ticket) = ticket {
            part.seats += seats;
            part.headroom += ticket.headroom;
        }
        false
    }

    /// What all seats that are not heard would draw, and feed in.
    pub fn unheard_w(&self) -> [i64; 2] {
        [0, 1].map(|side| [self.telling, self.quiet, self.gone].iter().map(|it| it.demand_w[side]).sum())
    }

    /// Whether any seat has a ticket, or has a demand and is not heard.
    pub fn has_any(&self) -> bool {
        self.seats > 0 || [self.quiet, self.gone] != [Part::default(); 2]
    }
}

impl std::ops::AddAssign for Part {
    fn add_assign(&mut self, other: Self) {
        self.seats += other.seats;
        self.headroom += other.headroom;
        add(&mut self.demand_w, other.demand_w);
    }
}

/// What a demand draws, and feeds in.
#[inline]
fn sides(watts: i64) -> [i64; 2] {
    [watts.max(0), (-watts).max(0)]
}

#[inline]
fn add(sums: &mut [i64; 2], more: [i64; 2]) {
    *sums = [sums[0] + more[0], sums[1] + more[1]];
}

#[cfg(test)]
mod tests {
    use super::*;

    type Change = fn(&mut Hello);

    /// The part of a device that last read 1 kW and last claimed 2 kW, with its demand there.
    fn part(read_ms: Option<i32>, greeted_ms: i32, change: Change) -> (&'static str, i64) {
        let reading = read_ms.map(|age_ms| Reading {
            age_ms,
            power_w: 1000,
            holds_command: false,
            baseline_w: None,
            is_current: false,
        });
        let (headroom, meter) = (Headroom::default(), Meter::Quick);
        let mut hello = Hello {
            age_ms: greeted_ms,
            baseline_w: 2000,
            headroom,
            meter,
            lacks_acks: false,
            is_joining: false,
            has_ticket: true,
        };
        change(&mut hello);
        let mut joined = Joined::default();
        joined.count(&hello, 1, 1);
        let heard_w =
            1000 * i64::from(joined.place(reading.as_ref(), Some(&hello), 1, &mut Headroom::default()));
        let [telling_w, quiet_w, gone_w] =
            [joined.telling, joined.quiet, joined.gone].map(|it| it.demand_w[0]);
        let mut parts =
            vec![("heard", heard_w), ("telling", telling_w), ("quiet", quiet_w), ("gone", gone_w)];
        parts.retain(|it| it.1 != 0);
        assert_eq!(parts.len(), 1, "{parts:?}");
        assert_eq!(joined.voters, u32::from(hello.votes() && quiet_w + gone_w == 0));
        parts[0]
    }

    #[test]
    fn a_seat_is_in_one_part_by_its_newest_word() {
        let (usual, unacked): (Change, Change) = (|_| (), |it| it.lacks_acks = true);
        assert_eq!(part(Some(1699), 0, usual), ("heard", 1000));
        assert_eq!(part(Some(600), 0, unacked), ("heard", 1000));
        assert_eq!(part(Some(601), 0, unacked), ("telling", 2000));
        assert_eq!(part(None, 3999, unacked), ("telling", 2000));
        assert_eq!(part(None, 4000, unacked), ("quiet", 2000));
        assert_eq!(part(Some(1700), 9000, usual), ("quiet", 1000));
        assert_eq!(part(Some(9000), 6499, usual), ("quiet", 2000));
        assert_eq!(part(Some(6500), 9000, usual), ("gone", 1000));
        assert_eq!(part(Some(1700), 0, |it| it.has_ticket = false), ("gone", 2000));
    }

    #[test]
    fn between_two_readings_a_slow_meter_holds_no_command_unless_the_last_did_or_it_has_joined_since() {
        let (headroom, meter) = (Headroom { up_w: 3000, down_w: 0 }, Meter::Slower);
        for (age_ms, holds_command, is_joining, greeted_ms, obeys) in [
            (2000, true, false, 9000, true),
            (2000, false, false, 9000, false),
            (2000, false, false, 100, false),
            (2000, false, true, 2300, true),
            (700, false, true, 100, true),
            (2000, false, true, 9000, false),
        ] {
            let reading = Reading { age_ms, power_w: 0, holds_command, baseline_w: None, is_current: false };
            let (lacks_acks, has_ticket) = (false, true);
            let hello = Hello {
                age_ms: greeted_ms,
                baseline_w: 0,
                headroom,
                meter,
                lacks_acks,
                is_joining,
                has_ticket,
            };
            let (mut joined, mut idle) = (Joined::default(), Headroom::default());
            assert!(!joined.place(Some(&reading), Some(&hello), 1, &mut idle));
            let expected = if obeys { [3000, 0] } else { [0, 3000] };
            assert_eq!([joined.telling.headroom.up_w, idle.up_w], expected, "{reading:?} {hello:?}");
        }
    }

    #[test]
    fn a_slow_meter_is_overdue_only_once_it_could_have_told_its_relays() {
        let (slow, slower): (Change, Change) = (|it| it.meter = Meter::Slow, |it| it.meter = Meter::Slower);
        let parts = [(2899, slow), (2900, slow), (4299, slower), (4300, slower)];
        let parts = parts.map(|(read_ms, meter)| part(Some(read_ms), 9000, meter).0);
        assert_eq!(parts, ["telling", "gone", "telling", "gone"]);
    }
}
