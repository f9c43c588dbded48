//! Makes authentic readings part of the next commit. What one slot's readings share is looked up once.

use nordlicht_runtime::prefetch_at;
use nordlicht_store::{Cell, Row};
use nordlicht_wire::{Interval, Key, MAX_AHEAD_MS, Reading, ReadingHead, SeatId, Values, Window};

use super::acks::{LiveBit, note};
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
    interval: Interval,
    window: Window,
    window_ms: u64,
    known: Known,
    takes_no_frequency: bool,
    claims: Claims<'a>,
    seat_states: &'a [SeatState],
    cells: Vec<Cell>,
    /// The report that each new cell's reading names.
    reports: &'a mut [u8; Paired::MOST],
    count: usize,
}

impl Intake {
    /// Lets `take` add readings to the slot of `first`, and returns how many it has. `None` if the ledger has no room.
    #[inline(always)]
    pub(super) fn fill_slot(
        &mut self,
        (first, known): (&ReadingHead, Known),
        (source, sender): (u32, Sender),
        Context { time, ledger, worker, takes_no_frequency, .. }: &mut Context<'_>,
        take: impl FnOnce(&mut Slot<'_>),
    ) -> Option<usize> {
        let (window, interval, seats) = (first.window(), first.interval, self.seat_states.len());
        let mut slot = Slot {
            claims: ledger.claims(first, seats, known == Known::Admitted)?,
            interval,
            window,
            window_ms: window.start_ms(),
            known,
            takes_no_frequency: *takes_no_frequency,
            seat_states: &self.seat_states,
            cells: std::mem::take(&mut self.cells),
            reports: &mut worker.reports.0,
            count: 0,
        };
        take(&mut slot);
        let Slot { cells, count, .. } = slot;
        // Three short loops keep their values in registers, and one long loop would not.
        let new = &cells[cells.len() - count..];
        let latest_ms = time.window().end_ms() + MAX_AHEAD_MS;
        pair((new, &worker.reports.0), (first, latest_ms), self.headrooms.seats(seats), &mut worker.paired);
        self.owe_acks(new, LiveBit::of(self.first, first), (source, sender));
        self.headrooms.dormant.wake(new.iter().map(|cell| cell.seat()));
        self.cells = cells;
        self.headrooms.add((window, interval), time.window(), &worker.paired, count);
        Some(count)
    }

    #[inline(never)]
    fn owe_acks(&mut self, cells: &[Cell], LiveBit { dense, bit }: LiveBit, (source, sender): (u32, Sender)) {
        let (seat_states, sources) = (&mut self.seat_states[..], &self.sources[..]);
        for cell in cells {
            let seat_state = &mut seat_states[cell.seat() as usize];
            // Each of two devices with one id must get only the acks of its own readings.
            let is_alone = (seat_state.slots == 0)
                | (seat_state.dense == dense) & (seat_state.source == source)
                || seat_state.dense == dense
                    && sources[seat_state.source as usize] == sources[source as usize];
            if bit != 0 && is_alone {
                (seat_state.slots, seat_state.dense) = (seat_state.slots | bit, dense);
                (seat_state.source, seat_state.sender) = (source, Some(sender));
            } else {
                note(&mut self.late, &cell.row(), source, dense);
            }
        }
    }
}

/// Room for the editions of the reports that one slot's readings name.
pub struct NamedReports([u8; Paired::MOST]);

impl Default for NamedReports {
    fn default() -> Self {
        Self([0; _])
    }
}

/// Makes each of a slot's new readings its seat's newest, and pairs it with the seat's report.
#[inline(never)]
fn pair(
    (cells, reports): (&[Cell], &[u8; Paired::MOST]),
    (first, latest_ms): (&ReadingHead, u64),
    latest: &mut [Latest],
    paired: &mut Paired,
) {
    let window_ms = first.window().start_ms();
    for (index, (&report, cell)) in reports.iter().zip(cells).enumerate() {
        let head = ReadingHead { time_ms: window_ms + u64::from(cell.offset_ms()), report, ..*first };
        paired.set(index, latest[cell.seat() as usize].on_reading(&head, &cell.values(), latest_ms));
    }
}

impl Slot<'_> {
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
        let (seat, Self { window, interval, .. }) = (seat % MAX_SEATS, &*self);
        let row = Row { window: *window, seat, offset_ms, interval: *interval, values };
        let Some(seat_state) = self.seat_states.get(seat as usize) else { return false };
        if !self.claims.is_free(seat) || seat_state.ends && self.known == Known::UsualTime {
            return false;
        }
        if values.frequency().is_none() && !self.takes_no_frequency {
            return false;
        }

        self.claims.claim(seat);
        prefetch_at(&self.cells, self.cells.len() + LOOK_AHEAD);
        self.cells.push(row.into());
        self.reports[self.count] = report;
        self.count += 1;
        true
    }
}
