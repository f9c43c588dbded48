//! From a block back to rows.

use nordlicht_wire::{Interval, Seat, State, Values, WINDOW_MS, phase_ms};

use super::history::{History, Previous};
use super::varint::Input;
use super::{Block, Columns, Damage, column, plane};
use crate::Row;

impl Block {
    /// Appends the rows in the order of (window, slot, seat), or on damage nothing.
    pub fn rows(&self, out: &mut Vec<Row>) -> Result<(), Damage> {
        let before = out.len();
        self.decode(out).inspect_err(|_| out.truncate(before))
    }

    fn columns(&self) -> Result<Columns, Damage> {
        let mut input = Input(&self.bytes[self.planes.end..]);
        let (all, first) = (self.readings as usize, input.varint()?);
        let later = all.checked_sub(first).ok_or(Damage::Malformed)?;
        let mut columns = Columns::default();
        column::read(&mut input, all, &mut columns.timing)?;
        column::read(&mut input, all, &mut columns.frequency)?;
        column::read(&mut input, first, &mut columns.power)?;
        column::read(&mut input, first, &mut columns.state)?;
        column::read(&mut input, later, &mut columns.power_change)?;
        column::read(&mut input, later, &mut columns.state_change)?;
        if input.0.is_empty() { Ok(columns) } else { Err(Damage::Malformed) }
    }

    fn decode(&self, out: &mut Vec<Row>) -> Result<(), Damage> {
        let columns = self.columns()?;
        let mut all = columns.timing.iter().zip(&columns.frequency);
        let mut first = columns.power.iter().zip(&columns.state);
        let mut later = columns.power_change.iter().zip(&columns.state_change);
        let mut history = History::default();
        history.reset(self.readings as usize);
        out.reserve(self.readings as usize);
        for plane in self.planes() {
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
                    let values = Values { power_w, frequency_mhz: frequency as u16, state: State(state) };
                    *previous = Previous::new(seat, values);

                    let interval = Interval::from_bits(timing as u8);
                    if plane.slot >> interval as u8 != 0 {
                        return Err(Damage::Malformed);
                    }
                    let phase = phase_ms(Seat { feeder: self.feeder, index: seat });
                    let offset_ms = interval.offset_ms(phase, plane.slot) ^ (timing >> 2) as u8;
                    if u64::from(offset_ms) >= WINDOW_MS || interval.slot(offset_ms) != plane.slot {
                        return Err(Damage::Malformed);
                    }
                    out.push(Row { window: plane.window, seat, offset_ms, interval, values });
                }
            }
        }
        Ok(())
    }
}
