//! An owner's desk for one feeder: its seats, and what they have sent since the last commit.

mod acks;
mod contacts;
mod readings;
mod rejects;
mod sharing;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::net::SocketAddr;

use nordlicht_core::ClusterTime;
use nordlicht_core::message::query::Cause;
use nordlicht_core::roster::SeatTable;
use nordlicht_store::Row;
use nordlicht_wire::{
    FeederId, HeadroomReport, Join, Key, MasterKey, Reading, ReadingHead, Rejected, SeatId, Values, Window,
};

use self::acks::Note;
use self::contacts::Contacts;
use self::sharing::LiveFrames;
use crate::admission::{Quota, shed};
use crate::counters::Counters;
use crate::crew::Hand;
use crate::headroom::Headrooms;
use crate::ledger::Ledger;
use crate::live::Tally;
use crate::vetting::{Suspect, Trust};

/// How far back a bundle's source is looked for among those already noted.
const SOURCES_SEARCHED: usize = 64;
/// A seat is loaded from memory while this many frames before it are opened.
const LOOK_AHEAD: usize = 12;

/// One device's state. Its counts run from one commit to the next.
#[derive(Clone, Copy)]
#[repr(C, align(32))]
struct Chair {
    key: Key,
    /// The slots to ack, from the desk's `first` window on.
    slots: u32,
    source: u32,
    quota: Quota,
    /// Its enrolment ends, so each reading's window has to be checked against it.
    ends: bool,
    live: LiveFrames,
}

const _: () = assert!(size_of::<Chair>() == 32);

/// Consecutive readings of one feeder in one train of datagrams, and the headroom reports among them.
pub struct Run<'a> {
    pub feeder: FeederId,
    pub from: SocketAddr,
    pub frames: &'a [[u8; Reading::LEN]],
}

/// What a desk needs to take frames.
pub struct Context<'a> {
    pub time: ClusterTime,
    /// Otherwise the time may be far behind.
    pub time_is_sure: bool,
    pub trust: Trust<'a>,
    pub table: &'a SeatTable,
    pub ledger: &'a mut Ledger,
    pub credit: u8,
    /// Datagrams are queueing, so hardly anything but new readings is worth opening.
    pub hurried: bool,
    pub tally: &'a mut Tally,
    pub hand: &'a mut Hand,
}

/// One owned feeder: its seats, and the readings taken since its last commit.
pub struct Desk {
    feeder: FeederId,
    chairs: Vec<Chair>,
    /// The last start of an enrolment. Earlier readings have to be checked against their own.
    all_enrolled_from: Window,
    first: Window,
    pub rows: Vec<Row>,
    /// New readings since the last report.
    pub accepted: u32,
    sources: Vec<SocketAddr>,
    late: Vec<Note>,
    repeats: Vec<Note>,
    /// Duplicates, or so it seems, that have to be looked up in the log.
    pub suspects: Vec<Suspect>,
    /// Those that turned out to be other readings.
    rivals: Vec<Note>,
    /// The seats that two devices use.
    shared: BTreeSet<SeatId>,
    joins: usize,
    pub headrooms: Headrooms,
    pub contacts: Contacts,
}

impl Desk {
    pub fn new(feeder: FeederId, now: Window) -> Self {
        let (chairs, rows, accepted, sources, late, repeats, suspects, rivals, joins) = Default::default();
        Self {
            feeder,
            chairs,
            all_enrolled_from: Window(0),
            first: now.minus(1),
            rows,
            accepted,
            sources,
            late,
            repeats,
            suspects,
            rivals,
            shared: BTreeSet::new(),
            joins,
            headrooms: Headrooms::default(),
            contacts: Contacts::new(now),
        }
    }

    /// Adds the table's new seats, and notes when enrolments start and end.
    pub fn enrol(&mut self, table: &SeatTable, master: &MasterKey) {
        self.chairs.reserve_exact((table.seats() as usize).saturating_sub(self.chairs.len()));
        for (seats, term) in table.terms() {
            let ends = !term.is_open();
            self.all_enrolled_from = self.all_enrolled_from.max(term.from);
            for (seat, device) in seats.filter_map(|seat| Some((seat, table.device(seat)?))) {
                if let Some(chair) = self.chairs.get_mut(seat as usize) {
                    chair.ends = ends;
                    continue;
                }
                let key = master.device_key(device);
                let (slots, source, quota, live) = Default::default();
                self.chairs.push(Chair { key, slots, source, quota, ends, live });
            }
        }
    }

    pub fn seats(&self) -> usize {
        self.chairs.len()
    }

    /// The key with which to answer a join, if it is genuine and the device has not found its owner anyway.
    pub fn admit_join(&mut self, seat: SeatId, frame: &[u8], counters: &mut Counters) -> Option<Key> {
        // More joins than seats are a flood. Devices that it crowds out learn their route from a relay.
        self.joins += 1;
        if self.joins > self.chairs.len() + 16 {
            return shed(&mut counters.shed_joins);
        }
        let Some(chair) = self.chairs.get_mut(seat as usize) else {
            return shed(&mut counters.rejected_unknown_seat);
        };
        if chair.quota.answers > 0 || chair.slots != 0 {
            return shed(&mut counters.shed_joins);
        }
        if Join::open(frame, &chair.key).is_err() {
            self.contacts.on_refused(seat, Cause::WrongKey);
            return shed(&mut counters.rejected_forged);
        }
        chair.quota.answers = 1;
        Some(chair.key)
    }

    pub fn take_headroom(&mut self, seat: SeatId, frame: &[u8], counters: &mut Counters) {
        let seats = self.chairs.len();
        *match self.chairs.get(seat as usize) {
            None => &mut counters.rejected_unknown_seat,
            Some(_) if !self.headrooms.admit(seat as usize, seats) => &mut counters.shed_headroom_reports,
            Some(chair) => match HeadroomReport::open(frame, &chair.key) {
                Ok(report) if self.headrooms.on_report(&report, seats) => &mut counters.headroom_reports,
                Ok(_) => &mut counters.shed_headroom_reports,
                Err(Rejected::Forged) => &mut counters.rejected_forged,
                Err(Rejected::Malformed) => &mut counters.rejected_malformed,
            },
        } += 1;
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
