//! From a block back to rows.

use nordlicht_wire::{Interval, Seat, SeatId, State, Values, WINDOW_MS, phase_ms};

use super::fingerprint::Hasher;
use super::history::{History, Previous};
use super::varint::Input;
use super::{Block, Columns, Damage, column, plane};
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
        let mut columns = Columns::default();
        self.read_columns(&mut columns)?;
        let mut all = columns.timing.iter().zip(&columns.frequency);
        let mut first = columns.power.iter().zip(&columns.state);
        let mut later = columns.power_change.iter().zip(&columns.state_change);
        let mut history = History::default();
        history.reset(self.readings as usize);
        let mut history = history.places();
        for plane in self.planes() {
            let place = plane.place();
            for (word, bits) in plane.words() {
                for seat in plane::seats_of(word, bits) {
                    let (&timing, &frequency) = all.next().ok_or(Damage::Malformed)?;
                    let previous = history.at(seat);
                    let (power_w, state) = if previous.is_of(seat) {
                        let (&power, &state) = later.next().ok_or(Damage::Malformed)?;
                        (previous.power_w.wrapping_add(power), previous.state().0 ^ state as u8)
                    } else {
                        let (&power, &state) = first.next().ok_or(Damage::Malformed)?;
                        (power, state as u8)
                    };
                    let values = Values::new(power_w, frequency as u16, State(state));
                    *previous = Previous::new(seat, values);
                    check_timing(Seat { feeder: self.feeder, index: seat }, place, timing as u16)?;
                    visit(place, seat, timing as u16, values);
                }
            }
        }
        Ok(())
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
