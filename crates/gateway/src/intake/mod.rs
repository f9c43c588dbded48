//! An owner's intake for one feeder: its seats, and what they have sent since the last commit.

mod acks;
pub mod admission;
mod batches;
mod coming;
mod contacts;
mod next_keys;
mod old;
mod pace;
pub mod pool;
mod readings;
mod rejects;
mod repeats;
mod reports;
pub mod seats;
mod sieve;
mod slot;
mod stirred;
pub mod summaries;
#[cfg(test)]
mod tests;
pub mod turn;

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;

use nordlicht_core::ClusterTime;
use nordlicht_core::message::query::Cause;
use nordlicht_core::roster::SeatTable;
use nordlicht_store::{Cell, Row};
use nordlicht_wire::{
    FeederId, Join, Key, LiveBatch, MasterKeys, Reading, ReadingHead, SeatId, Values, Window,
};

pub use self::acks::Closing;
use self::acks::Note;
pub use self::coming::ComingSeats;
use self::contacts::Contacts;
use self::next_keys::NextKeys;
pub use self::old::Limits;
use self::old::Old;
use self::pace::Pace;
use self::stirred::Stirred;
use self::summaries::Summaries;
use crate::counters::Counters;
use crate::feeder::Ledger;
use crate::intake::admission::{Quota, shed};
use crate::intake::pool::Worker;
use crate::intake::seats::vouching::Vouched;
use crate::live::headroom::Headrooms;

/// How far back a bundle's source is looked for among those already noted.
const SOURCES_SEARCHED: usize = 64;
/// A seat is loaded from memory while this many frames before it are opened.
const LOOK_AHEAD: usize = 12;

/// One device's state. Its counts run from one commit to the next.
#[derive(Clone, Copy)]
#[repr(C, align(32))]
struct SeatState {
    key: Key,
    /// The slots to ack to `source`: see [`acks::LiveBit`].
    slots: u32,
    source: u32,
    dense: bool,
    /// Where its last live ack goes, or went in the commit before.
    sender: Option<Sender>,
    quota: Quota,
    /// Its enrolment ends, so each reading's window has to be checked against it.
    ends: bool,
}

impl SeatState {
    fn is_at_rest(&self) -> bool {
        (self.slots, self.sender, self.quota) == Default::default()
    }

    /// A device that doesn't sample sends an old reading in the place of each new one. One of those in a commit is taken
    /// as if it were live. Without its ack, the device would hear of no turn, and look for another gateway.
    #[inline]
    fn takes_stand_in(&self, head: &ReadingHead, lane: Limits) -> bool {
        self.sender.is_none()
            && self.quota.batches == 0
            && (!lane.is_late || head.time_ms < lane.resent_before_ms)
    }
}

const _: () = assert!(size_of::<SeatState>() == 32);

/// A hash of an address. If two devices with one id share it, the one that loses every slot hears of that 5 s later.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Sender(NonZeroU16);

impl Sender {
    fn of(from: SocketAddr) -> Self {
        let ip = match from.ip() {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => (ip.to_bits() ^ ip.to_bits() >> 64) as u64,
        };
        let hash = (ip.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 48) as u16 ^ from.port();
        Self(NonZeroU16::new(hash).unwrap_or(NonZeroU16::MAX))
    }
}

/// What one source has sent for one feeder in one piece.
pub struct Run<'a> {
    pub feeder: FeederId,
    pub from: SocketAddr,
    pub frames: Frames<'a>,
}

#[derive(Clone, Copy)]
pub enum Frames<'a> {
    /// Consecutive readings in a train of datagrams, and the headroom reports among them.
    Single(&'a [[u8; Reading::LEN]]),
    /// Consecutive live batches.
    Live(&'a [[u8; LiveBatch::LEN]]),
    /// One device's old readings.
    Batch(&'a [u8]),
}

impl Frames<'_> {
    /// That of the first frame, by its clear header.
    #[inline]
    fn seat(self) -> usize {
        let frame = match self {
            Self::Single(frames) => frames.as_flattened(),
            Self::Live(frames) => frames.as_flattened(),
            Self::Batch(frame) => frame,
        };
        nordlicht_wire::Kind::Reading.seat(frame).map_or(0, |seat| seat.index as usize)
    }

    /// About how many readings they hold.
    pub fn count(self) -> usize {
        match self {
            Self::Single(frames) => frames.len(),
            Self::Live(frames) => frames.iter().map(LiveBatch::count_of).sum(),
            Self::Batch(frame) => nordlicht_wire::Batch::count_of(frame),
        }
    }
}

/// What an intake needs to take frames.
pub struct Context<'a> {
    pub time: ClusterTime,
    /// Otherwise the time may be far behind.
    pub time_is_sure: bool,
    /// And every node keeps a reading without a frequency out of means and medians.
    pub takes_no_frequency: bool,
    pub vouched: &'a Vouched,
    pub table: &'a SeatTable,
    pub ledger: &'a mut Ledger,
    /// The thread has just had time to spare.
    pub has_rested: bool,
    pub lane: Limits,
    pub worker: &'a mut Worker,
    /// Those of the feeder that the worker takes next.
    pub coming: ComingSeats<'a>,
}

/// One owned feeder: its seats, and the readings taken since its last commit.
pub struct Intake {
    feeder: FeederId,
    seat_states: Vec<SeatState>,
    /// The last start of an enrolment. Earlier readings have to be checked against their own.
    all_enrolled_from: Window,
    first: Window,
    /// The new readings, in the order of arrival.
    pub cells: Vec<Cell>,
    /// New readings since the last report, and those of them that were not live.
    pub accepted: u32,
    pub backlog: u32,
    stirred: Stirred,
    /// By seat: the sum of the prints of the readings that its next live ack will name, as of the last commit.
    fingerprints: Vec<u32>,
    pub old: Old,
    /// The duplicates that were opened since the last commit.
    duplicates: usize,
    allows_batches: bool,
    sources: Vec<SocketAddr>,
    late: Vec<Note>,
    pub pace: Pace,
    pub summaries: Summaries,
    /// Disputed duplicates that the log has, and those whose slot has another reading.
    repeats: Vec<Note>,
    rivals: Vec<Note>,
    joins: usize,
    pub headrooms: Headrooms,
    pub contacts: Contacts,
    pub next_keys: NextKeys,
}

impl Intake {
    pub fn new(feeder: FeederId, now: Window) -> Self {
        let (seat_states, cells, accepted, sources, late, repeats, rivals, joins) = Default::default();
        Self {
            feeder,
            seat_states,
            all_enrolled_from: Window(0),
            first: now.minus(1),
            cells,
            accepted,
            backlog: 0,
            stirred: Stirred::default(),
            fingerprints: Vec::new(),
            old: Old::default(),
            duplicates: 0,
            allows_batches: false,
            sources,
            late,
            pace: Pace::new(feeder),
            repeats,
            summaries: Summaries::new(now),
            rivals,
            joins,
            headrooms: Headrooms::default(),
            contacts: Contacts::new(now),
            next_keys: NextKeys::default(),
        }
    }

    /// Adds the table's new seats, and notes when enrolments start and end.
    pub fn enrol(&mut self, table: &SeatTable, master: &MasterKeys) {
        self.seat_states.reserve_exact((table.seats() as usize).saturating_sub(self.seat_states.len()));
        for (seats, term) in table.terms() {
            let ends = !term.is_open();
            self.all_enrolled_from = self.all_enrolled_from.max(term.from);
            for (seat, device) in seats.filter_map(|seat| Some((seat, table.device(seat)?))) {
                if let Some(seat_state) = self.seat_states.get_mut(seat as usize) {
                    seat_state.ends = ends;
                    continue;
                }
                let key = master.current.device_key(device);
                self.next_keys.keys.extend(master.next.as_ref().map(|next| next.device_key(device)));
                let (slots, source, dense, sender, quota) = Default::default();
                self.seat_states.push(SeatState { key, slots, source, dense, sender, quota, ends });
            }
        }
        self.next_keys.ended = table.ended().filter(|_| master.next.is_some()).collect();
        self.stirred.make_room(self.seats());
        self.fingerprints.resize(self.seats(), 0);
        self.old.turn.on_enrolled(self.seats());
    }

    pub fn seats(&self) -> usize {
        self.seat_states.len()
    }

    /// Each [`Self::key`] would otherwise wait for memory as long as deriving it takes.
    #[inline(never)]
    pub fn preload_keys(&self, frames: &[[u8; Reading::LEN]]) {
        let seats = frames.iter().map(|frame| Reading::head_of(frame).seat.index as usize);
        seats.filter_map(|seat| self.seat_states.get(seat)).for_each(nordlicht_runtime::preload);
    }

    pub fn key(&self, seat: SeatId) -> Option<Key> {
        self.seat_states.get(seat as usize).map(|it| it.key)
    }

    /// Whether the ledger has bits that only the next commit will save.
    pub fn has_uncommitted(&self) -> bool {
        !self.cells.is_empty() || self.old.taken.readings > 0
    }

    /// Whether over a second has passed since the last commit.
    pub fn has_paused(&self, now: Window) -> bool {
        now > self.first.plus(6)
    }

    /// The key with which to answer a join, if it is genuine and within the seat's quota. A device whose readings
    /// arrive joins too: to learn its relays, or to try its concentrator again.
    pub fn admit_join(&mut self, seat: SeatId, frame: &[u8], counters: &mut Counters) -> Option<Key> {
        // More joins than seats are a flood. Devices that it crowds out learn their route from a relay.
        self.joins += 1;
        if self.joins > self.seat_states.len() + 16 {
            return shed(&mut counters.shed_joins);
        }
        let Some(seat_state) = self.seat_states.get_mut(seat as usize) else {
            return shed(&mut counters.rejected_unknown_seat);
        };
        if seat_state.quota.answers > 0 {
            return shed(&mut counters.shed_joins);
        }
        if self.next_keys.open(seat, &mut seat_state.key, |key| Join::open(frame, key)).is_err() {
            self.contacts.on_refused(seat, Cause::WrongKey);
            return shed(&mut counters.rejected_forged);
        }
        seat_state.quota.answers = 1;
        self.stirred.add(seat);
        Some(seat_state.key)
    }

    fn source(&mut self, from: SocketAddr, bundled: bool) -> u32 {
        let searched = if bundled { SOURCES_SEARCHED } else { 1 };
        let back = self.sources.iter().rev().take(searched).position(|source| *source == from);
        if back.is_none() {
            self.sources.push(from);
        }
        (self.sources.len() - 1 - back.unwrap_or(0)) as u32
    }
}

#[inline(always)]
fn row(head: &ReadingHead, values: Values) -> Row {
    let (window, offset_ms) = (head.window(), head.offset_ms());
    Row { window, seat: head.seat.index, offset_ms, interval: head.interval, values }
}
