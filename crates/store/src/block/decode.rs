//! From a block back to rows.

use std::hint::select_unpredictable;
use std::ops::Range;

use multiversion::multiversion;
use nordlicht_wire::{FeederId, Interval, Seat, SeatId, State, Values, WINDOW_MS, Window, phase_ms};

use super::fingerprint::Hasher;
use super::history::{History, Previous};
use super::varint::Input;
use super::{Block, Cell, Columns, Damage, column, plane};
use crate::{Row, Span};

/// A timing has 2 bits of interval, 8 of offset, and this one. Release 0.5.0 takes a block that has it for damaged.
pub(super) const CARRIED: u16 = 1 << 10;
const TIMINGS: u16 = CARRIED << 1;

impl Block {
    /// Appends the rows in the order of the planes and their seats, or on damage nothing.
    pub fn rows(&self, out: &mut Vec<Row>) -> Result<(), Damage> {
        out.reserve(self.readings as usize);
        self.chosen_rows(|_| true, out)
    }

    /// The same for the `chosen` seats.
    pub(super) fn chosen_rows(
        &self,
        chosen: impl Fn(SeatId) -> bool,
        out: &mut Vec<Row>,
    ) -> Result<(), Damage> {
        let (before, seat) = (out.len(), |index| Seat { feeder: self.feeder, index });
        self.visit(|place, index, timing, values| {
            if chosen(index) {
                out.push(row(self.span, place, seat(index), timing, values));
            }
        })
        .inspect_err(|_| out.truncate(before))
    }

    /// For each reading in the position of one of `others`: the index of that one, and whether the two are the same.
    /// `others` are sorted. Values are decoded only if there is one. Damage vouches for nothing.
    pub fn compare<T>(&self, others: &[T], row_of: impl Fn(&T) -> &Row) -> Vec<(usize, bool)> {
        let (mut met, mut before) = (Vec::new(), 0);
        for plane in self.planes() {
            let start = |slot| others.partition_point(|it| row_of(it).position() < (plane.window, slot, 0));
            let (mut next, end) = (start(plane.slot), start(plane.slot + 1));
            for (rank, seat) in (before..).zip(plane.seats()) {
                if next == end {
                    break;
                }
                if row_of(&others[next]).seat < seat {
                    next += others[next..end].partition_point(|it| row_of(it).seat < seat);
                }
                while next < end && row_of(&others[next]).seat == seat {
                    met.push((rank, next));
                    next += 1;
                }
            }
            before += plane.totals.readings;
        }
        if met.is_empty() {
            return Vec::new();
        }
        let (mut met, mut rank, mut found) = (met.into_iter().peekable(), 0, Vec::new());
        let decoded = self.visit(|place, index, timing, values| {
            while let Some((_, other)) = met.next_if(|(at, _)| *at == rank) {
                let own = row(self.span, place, Seat { feeder: self.feeder, index }, timing, values);
                found.push((other, own == *row_of(&others[other])));
            }
            rank += 1;
        });
        decoded.map_or(Vec::new(), |()| found)
    }

    /// Each row's interval, or none if all are 200 ms. It reads one column, which is a byte for 64 others.
    pub fn intervals(&self) -> Vec<Interval> {
        let (mut input, mut timing) = (Input(&self.bytes[self.planes.end..]), Vec::new());
        if input.varint::<usize>().is_err() || column::is_zero(input, self.readings as usize) {
            return Vec::new();
        }
        let read = column::read(&mut input, self.readings as usize, &mut timing);
        if read.is_err() || timing.iter().fold(0, |all, timing| all | timing) & 3 == 0 {
            return Vec::new();
        }
        timing.iter().map(|timing| Interval::from_bits(*timing as u8)).collect()
    }

    /// Each row's.
    pub(crate) fn fingerprints(&self) -> Result<Vec<u64>, Damage> {
        let (hasher, mut all) =
            (Hasher::new(self.feeder, self.span), Vec::with_capacity(self.readings as usize));
        self.visit(|place, seat, timing, values| all.push(hasher.of(place, seat, timing, values)))?;
        Ok(all)
    }

    pub(super) fn read_columns(&self, columns: &mut Columns) -> Result<(), Damage> {
        let mut input = Input(&self.bytes[self.planes.end..]);
        let (all, first) = (self.readings as usize, input.varint()?);
        let later = all.checked_sub(first).ok_or(Damage::Malformed)?;
        column::read(&mut input, all, &mut columns.timing)?;
        column::read(&mut input, all, &mut columns.frequency)?;
        column::read(&mut input, first, &mut columns.power)?;
        column::read(&mut input, first, &mut columns.state)?;
        column::read(&mut input, later, &mut columns.power_change)?;
        column::read(&mut input, later, &mut columns.state_change)?;
        if input.0.is_empty() { Ok(()) } else { Err(Damage::Malformed) }
    }

    /// Passes on each reading's place, seat, timing and values, in the order of the rows.
    #[inline]
    pub(super) fn visit(&self, mut visit: impl FnMut(u16, SeatId, u16, Values)) -> Result<(), Damage> {
        let mut decoder = Decoder::default();
        decoder.read(self)?;
        for (place, range) in self.places() {
            decoder.readings(range).for_each(|(seat, timing, values)| visit(place, seat, timing, values));
        }
        Ok(())
    }

    /// Each plane's place, and where its readings are among the block's.
    fn places(&self) -> impl Iterator<Item = (u16, Range<usize>)> {
        self.planes().scan(0, |end, plane| {
            let start = std::mem::replace(end, *end + plane.totals.readings as usize);
            Some((plane.place(), start..*end))
        })
    }
}

/// Keeps its buffers between blocks.
#[derive(Default)]
pub struct Decoder {
    columns: Columns,
    history: History,
    /// Each reading's seat, state and power, in the order of the rows.
    resolved: Vec<Previous>,
    cells: Vec<Cell>,
}

impl Decoder {
    /// Passes on the rows of each plane in turn, or on damage nothing. It is several times as quick as [`Block::rows`].
    pub fn each_plane(&mut self, block: &Block, mut take: impl FnMut(Window, &[Cell])) -> Result<(), Damage> {
        self.read(block)?;
        let mut cells = std::mem::take(&mut self.cells);
        for (place, range) in block.places() {
            cells.resize(cells.len().max(range.len()), Cell::default());
            let cells = &mut cells[..range.len()];
            fill_cells(self, (block.feeder, block.span, place), range, cells);
            take(block.span.windows().start.plus((place / 8).into()), cells);
        }
        self.cells = cells;
        Ok(())
    }

    fn read(&mut self, block: &Block) -> Result<(), Damage> {
        block.read_columns(&mut self.columns)?;
        self.resolve(block)?;
        for (place, range) in block.places() {
            if place % 8 > 0 || !self.is_on_schedule(range.clone()) {
                let seat = |index| Seat { feeder: block.feeder, index };
                self.readings(range)
                    .try_for_each(|(index, timing, _)| check_timing(seat(index), place, timing))?;
            }
        }
        Ok(())
    }

    /// Adds each change to the seat's previous reading.
    #[inline(never)]
    fn resolve(&mut self, block: &Block) -> Result<(), Damage> {
        let Columns { power, state, power_change, state_change, .. } = &mut self.columns;
        let (all, stated_firsts) = (block.readings as usize, power.len());
        // Whether a seat is new is too scattered to predict, so the loop reads both forms and keeps one.
        for column in [&mut *power, state, power_change, state_change] {
            column.resize(all, 0);
        }
        let [power, state, power_change, state_change] =
            [power, state, power_change, state_change].map(|column| &column[..all]);
        self.history.reset(all);
        self.resolved.resize(all, Previous::new(0, Values::default()));
        let (mut history, resolved) = (self.history.places(), &mut self.resolved[..all]);
        let (mut done, mut firsts) = (0, 0);
        for plane in block.planes() {
            for (word, bits) in plane.words() {
                for seat in plane::seats_of(word, bits) {
                    let (previous, later) = (history.at(seat), done - firsts);
                    let is_first = !previous.is_of(seat);
                    let changed_w = previous.power_w.wrapping_add(power_change[later]);
                    let changed_state = i32::from(previous.state().0) ^ state_change[later];
                    let power_w = select_unpredictable(is_first, power[firsts], changed_w);
                    let state = select_unpredictable(is_first, state[firsts], changed_state);
                    *previous = Previous::new(seat, Values::new(power_w, 0, State(state as u8)));
                    resolved[done] = *previous;
                    (done, firsts) = (done + 1, firsts + usize::from(is_first));
                }
            }
        }
        if firsts == stated_firsts { Ok(()) } else { Err(Damage::Malformed) }
    }

    /// Whether these readings are all at 200 ms, at their seats' own offsets, and not carried.
    #[inline(always)]
    fn is_on_schedule(&self, range: Range<usize>) -> bool {
        self.columns.timing[range].iter().fold(0, |any, timing| any | timing) == 0
    }

    /// The seat, the timing and the values of each.
    #[inline(always)]
    fn readings(&self, range: Range<usize>) -> impl Iterator<Item = (SeatId, u16, Values)> {
        let others = self.columns.timing[range.clone()].iter().zip(&self.columns.frequency[range.clone()]);
        self.resolved[range].iter().zip(others).map(|(resolved, (&timing, &frequency))| {
            (
                resolved.seat(),
                timing as u16,
                Values::new(resolved.power_w, frequency as u16, resolved.state()),
            )
        })
    }
}

/// Takes the readings of one plane.
#[multiversion(targets = "simd")]
fn fill_cells(decoder: &Decoder, of: (FeederId, Span, u16), range: Range<usize>, cells: &mut [Cell]) {
    let ((feeder, span, place), is_on_schedule) = (of, decoder.is_on_schedule(range.clone()));
    let readings = cells.iter_mut().zip(decoder.readings(range));
    if is_on_schedule {
        // With a constant timing, the compiler vectorises the loop.
        let window = span.windows().start.plus((place / 8).into());
        for (cell, (seat, _, values)) in readings {
            let offset_ms = phase_ms(Seat { feeder, index: seat });
            *cell = Row { window, seat, offset_ms, interval: Interval::Ms200, values }.into();
        }
    } else {
        for (cell, (index, timing, values)) in readings {
            *cell = row(span, place, Seat { feeder, index }, timing, values).into();
        }
    }
}

#[inline]
pub(super) fn check_timing(seat: Seat, place: u16, timing: u16) -> Result<(), Damage> {
    let (interval, slot) = (Interval::from_bits(timing as u8), place as u8 % 8);
    let is_in_slot = |offset_ms| u64::from(offset_ms) < WINDOW_MS && interval.slot(offset_ms) == slot;
    let is_sound = slot >> interval as u8 == 0
        && (timing < 4 || timing < TIMINGS && is_in_slot(offset_ms(seat, slot, timing)));
    if is_sound { Ok(()) } else { Err(Damage::Malformed) }
}

#[inline]
fn offset_ms(seat: Seat, slot: u8, timing: u16) -> u8 {
    Interval::from_bits(timing as u8).offset_ms(phase_ms(seat), slot) ^ (timing >> 2) as u8
}

/// `timing` has passed [`check_timing`].
#[inline]
pub(super) fn row(span: Span, place: u16, seat: Seat, timing: u16, values: Values) -> Row {
    let (window, offset_ms) =
        (span.windows().start.plus((place / 8).into()), offset_ms(seat, place as u8 % 8, timing));
    let values = Values { is_carried: timing & CARRIED != 0, ..values };
    Row { window, seat: seat.index, offset_ms, interval: Interval::from_bits(timing as u8), values }
}
