//! Makes authentic readings part of the next commit. What one slot's readings share is looked up once.

use std::net::SocketAddr;

use nordlicht_runtime::prefetch_at;
use nordlicht_store::{Cell, Row};
use nordlicht_wire::{Key, MAX_AHEAD_MS, Reading, ReadingHead, SeatId, Values, Window};

use super::acks::{LiveBit, Note, note};
use super::{Context, Intake, LOOK_AHEAD, SeatState, Sender};
use crate::feeder::Claims;
use crate::live::{Latest, MAX_SEATS, Paired};

/// What is known of readings before they are taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Known {
    /// They are sampled at a usual time, and may not be opened yet. So they can't make the ledger grow, and a seat whose
    /// enrolment ends takes none.
    UsualTime,
    /// They are authentic, and [admitted](super::admission::Admission::sort).
    Admitted,
}

/// What a reading's header says beyond its slot.
#[derive(Clone, Copy)]
#[repr(C, packed(2))]
pub struct Sample {
    pub seat: SeatId,
    offset_ms: u8,
    report: u8,
}

impl Sample {
    /// Its window starts at `window_ms`.
    #[inline(always)]
    pub fn of(head: &ReadingHead, window_ms: u64) -> Self {
        Self { seat: head.seat.index, offset_ms: (head.time_ms - window_ms) as u8, report: head.report }
    }
}

/// One slot of one window, for up to [`Paired::MOST`] readings at one interval from one source.
pub struct Slot<'a> {
    first: ReadingHead,
    window: Window,
    window_ms: u64,
    known: Known,
    takes_carried: bool,
    takes_no_frequency: bool,
    live: LiveBit,
    source: u32,
    sender: Sender,
    latest_ms: u64,
    claims: Claims<'a>,
    seat_states: &'a mut [SeatState],
    latest: &'a mut [Latest],
    sources: &'a [SocketAddr],
    late: &'a mut Vec<Note>,
    cells: Vec<Cell>,
    paired: &'a mut Paired,
    count: usize,
}

impl Intake {
    /// Lets `take` add readings to the slot of `first`, and returns how many it has. `None` if the ledger has no room.
    #[inline(always)]
    pub(super) fn fill_slot(
        &mut self,
        (first, known): (&ReadingHead, Known),
        (source, sender): (u32, Sender),
        Context { time, ledger, worker, takes_carried, takes_no_frequency, .. }: &mut Context<'_>,
        take: impl FnOnce(&mut Slot<'_>),
    ) -> Option<usize> {
        let (window, interval, seats) = (first.window(), first.interval, self.seat_states.len());
        let mut slot = Slot {
            claims: ledger.claims(first, seats, known == Known::Admitted)?,
            first: *first,
            window,
            window_ms: window.start_ms(),
            known,
            takes_carried: *takes_carried,
            takes_no_frequency: *takes_no_frequency,
            live: LiveBit::of(self.first, first),
            source,
            sender,
            latest_ms: time.window().end_ms() + MAX_AHEAD_MS,
            seat_states: &mut self.seat_states,
            latest: self.headrooms.seats(seats),
            sources: &self.sources,
            late: &mut self.late,
            cells: std::mem::take(&mut self.cells),
            paired: &mut worker.paired,
            count: 0,
        };
        take(&mut slot);
        let Slot { cells, count, .. } = slot;
        self.headrooms.dormant.wake(cells.iter().rev().take(count).map(|cell| cell.seat()));
        self.cells = cells;
        self.headrooms.add((window, interval), time.window(), &worker.paired, count);
        Some(count)
    }
}

impl Slot<'_> {
    /// Starts loading all that [`Self::key`] and [`Self::accept`] need of a seat.
    #[inline(always)]
    pub fn warm(&self, seat: SeatId) {
        prefetch_at(self.seat_states, seat as usize);
        prefetch_at(self.latest, seat as usize);
    }

    /// Any key will do for a seat that doesn't exist, since its readings are not accepted.
    #[inline(always)]
    pub fn key(&self, seat: SeatId) -> &Key {
        self.seat_states.get(seat as usize).map_or(&Key([0; _]), |it| &it.key)
    }

    /// Takes an authentic reading of this slot. False if it is invalid, or as with [`Self::accept_valid`].
    #[inline(always)]
    pub fn accept(&mut self, Reading { head, values }: &Reading) -> bool {
        values.is_valid() && self.accept_valid(Sample::of(head, self.window_ms), *values)
    }

    /// False if the seat has a reading for this slot already, or has another interval in this window.
    #[inline(always)]
    pub fn accept_valid(&mut self, Sample { seat, offset_ms, report }: Sample, values: Values) -> bool {
        let Self { first, window, live: LiveBit { dense, bit }, source, .. } = *self;
        let (seat, interval) = (seat % MAX_SEATS, first.interval);
        let Some(seat_state) = self.seat_states.get_mut(seat as usize) else { return false };
        if !self.claims.is_free(seat) || seat_state.ends && self.known == Known::UsualTime {
            return false;
        }
        if values.is_carried && !self.takes_carried
            || values.frequency().is_none() && !self.takes_no_frequency
        {
            return false;
        }

        self.claims.claim(seat);
        let row = Row { window, seat, offset_ms, interval, values };
        prefetch_at(&self.cells, self.cells.len() + LOOK_AHEAD);
        self.cells.push(row.into());
        let head = ReadingHead { time_ms: self.window_ms + u64::from(offset_ms), report, ..first };
        self.paired.set(self.count, self.latest[seat as usize].on_reading(&head, &values, self.latest_ms));
        self.count += 1;
        // Each of two devices with one id must get only the acks of its own readings.
        let is_alone = (seat_state.slots == 0) | (seat_state.dense == dense) & (seat_state.source == source)
            || seat_state.dense == dense
                && self.sources[seat_state.source as usize] == self.sources[source as usize];
        if bit != 0 && is_alone {
            (seat_state.slots, seat_state.dense) = (seat_state.slots | bit, dense);
            (seat_state.source, seat_state.sender) = (source, Some(self.sender));
        } else {
            note(self.late, &self.cells[self.cells.len() - 1].row(), source, dense);
        }
        true
    }
}
