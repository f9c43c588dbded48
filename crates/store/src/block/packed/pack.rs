//! From the blocks of one feeder and one span to a packed block.

use multiversion::multiversion;
use nordlicht_core::Totals;
use nordlicht_core::frequency::Spread;
use nordlicht_core::totals::Planes;
use nordlicht_wire::Values;

use super::series::{Coder, PLACES, Series};
use super::table::Table;
use super::{LARGE, SMALL, WindowTotals};
use crate::block::{CHECKSUM, plane, varint};
use crate::{Block, Encoder};

/// With fewer, series are so short that an ordinary block is smaller, unless it has few readings.
const FEWEST_PLANES: usize = 4;
/// From so many readings in a plane on, totals add under 4% to a block.
const LARGE_PLANE: usize = 500;

pub struct Packed<'a> {
    pub bytes: &'a [u8],
    pub readings: u32,
    /// Taken from the blocks that went in, so that unpacking can be held against it.
    pub fingerprint: u64,
}

/// Keeps its buffers between blocks.
#[derive(Default)]
pub struct Packer {
    table: Table,
    /// By window: the readings beyond each device's first, and the devices whose readings have two intervals.
    crowded: Vec<(u32, u32)>,
    series: Box<Series>,
    coder: Coder,
    encoder: Encoder,
    out: Vec<u8>,
}

impl Packer {
    /// The bytes depend only on the set of readings.
    /// Blocks that don't decode are left out, and added to `undecodable`.
    pub fn pack(&mut self, blocks: &[Block], undecodable: &mut Vec<Block>) -> Option<Packed<'_>> {
        if self.take(blocks) {
            return Some(self.write(&blocks[0]));
        }
        let mut rows = Vec::new();
        undecodable.extend(blocks.iter().filter(|block| block.rows(&mut rows).is_err()).cloned());
        let united = self.encoder.encode(blocks.first().filter(|_| !rows.is_empty())?.feeder(), &rows);
        if self.take(std::slice::from_ref(&united)) {
            return Some(self.write(&united));
        }
        self.out = united.bytes().to_vec();
        Some(Packed { bytes: &self.out, readings: united.readings(), fingerprint: united.fingerprint() })
    }

    /// Whether the blocks decode, and can be packed as they are.
    fn take(&mut self, blocks: &[Block]) -> bool {
        self.table.lay_out(blocks)
            && (self.table.planes.len() >= FEWEST_PLANES || (1..64).contains(&self.table.readings()))
            && blocks.iter().all(|block| self.table.fill(block).is_ok())
    }

    /// Packs the table, which is of this block's feeder and span.
    fn write(&mut self, any: &Block) -> Packed<'_> {
        let planes =
            Vec::from_iter(self.table.planes.iter().map(|(place, totals)| (*place, mean_mhz(totals))));
        let readings = self.table.readings();
        let is_large = readings >= LARGE_PLANE * planes.len();
        self.coder.start(&planes);
        self.out.clear();
        self.out.extend([if is_large { LARGE } else { SMALL }, [0; 4]].as_flattened());
        varint::put(&mut self.out, any.feeder().into());
        varint::put(&mut self.out, any.span().0);
        let totals_at = self.out.len();
        varint::put(&mut self.out, planes.len() as u64);
        let mut last = (0, 0);
        for &(place, mhz) in &planes {
            varint::put(&mut self.out, u64::from(place - last.0));
            varint::put_signed(&mut self.out, i64::from(mhz) - i64::from(last.1));
            last = (place, mhz);
        }
        write_series(self, is_large);
        if is_large {
            let (totals, mut len) =
                (postcard::to_stdvec(&totals(self)).expect("plain data encodes"), Vec::new());
            varint::put(&mut len, totals.len() as u64);
            self.out.splice(totals_at..totals_at, len.into_iter().chain(totals));
        }
        let checksum = crc32c::crc32c(&self.out[CHECKSUM.end..]);
        self.out[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
        Packed { bytes: &self.out, readings: readings as u32, fingerprint: self.table.fingerprint }
    }
}

#[multiversion(targets = "simd")]
fn write_series(packer: &mut Packer, is_large: bool) {
    let Packer { table, crowded, series, coder, out, .. } = packer;
    crowded.clear();
    crowded.resize(PLACES / 8, (0, 0));
    let (has_later_slots, mut next_word) = (table.planes.iter().any(|(place, _)| place % 8 > 0), 0);
    for (at, &word) in table.words.iter().enumerate() {
        let (seats, whole) = table.seats(at);
        varint::put(out, (word - next_word).into());
        out.extend(seats.to_le_bytes());
        next_word = word + 1;
        let length = out.len()..out.len() + if is_large { 4 } else { 0 };
        out.resize(length.end, 0);
        for seat in plane::seats_of(0, seats) {
            table.series(at, seat as usize, whole >> seat & 1 == 1, series);
            coder.write(series, out);
            if has_later_slots {
                count_crowded(series, coder, crowded);
            }
        }
        if is_large {
            coder.forget_planes();
            let bytes = (out.len() - length.end) as u32;
            out[length].copy_from_slice(&bytes.to_le_bytes());
        }
    }
}

/// The sums are those of the log's planes. The medians are found anew.
#[multiversion(targets = "simd")]
fn totals(packer: &Packer) -> WindowTotals {
    let (mut all, mut mhz, mut position) = (WindowTotals::new(), Vec::new(), 0);
    for window in packer.table.planes.chunk_by(|a, b| a.0 / 8 == b.0 / 8) {
        let mut planes = Planes::default();
        for &(place, mut totals) in window {
            packer.table.frequencies(position, &mut mhz);
            totals.breakdown.spread = Spread::of_new(&mhz, totals.readings);
            planes.add(place as u8 % 8, totals);
            position += 1;
        }
        let (further, conflicts) = packer.crowded[usize::from(window[0].0 / 8)];
        let totals = Totals { conflicts, ..planes.totals(planes.sums().readings - further) };
        all.push(((window[0].0 / 8) as u8, totals));
    }
    all
}

fn mean_mhz(totals: &Totals) -> u16 {
    let count = u64::from(totals.with_frequency());
    (totals.frequency_sum_mhz + count / 2).checked_div(count).map_or(Values::NO_FREQUENCY, |mhz| mhz as u16)
}

fn count_crowded(series: &Series, coder: &Coder, crowded: &mut [(u32, u32)]) {
    // The last reading's window, and a bit for each interval that the seat has had in it.
    let (mut last, mut intervals) = (u16::MAX, 0u8);
    for (place, timing, _) in series.readings(coder) {
        let known = if std::mem::replace(&mut last, place / 8) == place / 8 { intervals } else { 0 };
        intervals = known | 1 << (timing & 3);
        let (further, conflicts) = &mut crowded[usize::from(last)];
        *further += u32::from(known != 0);
        *conflicts += u32::from(known.is_power_of_two() && intervals != known);
    }
}
