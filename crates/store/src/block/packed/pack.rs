//! From the blocks of one feeder and one span to a packed block.

use nordlicht_core::Totals;
use nordlicht_core::frequency::Spread;
use nordlicht_core::totals::Planes;
use nordlicht_wire::Values;

use super::by_seat::BySeat;
use super::series::{Coder, Content, PLACES, Series, any};
use super::table::Table;
use super::{LARGE, SMALL, WindowTotals};
use crate::block::group::{Lanes, Work, perform};
use crate::block::{CHECKSUM, plane, varint};
use crate::{Block, Encoder};

/// With fewer, series are so short that an ordinary block is smaller, unless it has few readings.
const FEWEST_PLANES: usize = 4;
/// From so many readings in a plane on, totals add under 4% to a block.
const LARGE_PLANE: usize = 500;
/// With fewer seats of a word that have every plane, it is quicker to pick each one's readings out.
const FEWEST_TO_TURN: u32 = 24;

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
    /// By window: the devices whose readings have two intervals.
    conflicts: Vec<u32>,
    series: Box<Series>,
    content: Box<Content>,
    by_seat: BySeat,
    coder: Box<Coder>,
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
        perform(WriteSeries(self, is_large));
        if is_large {
            let (totals, mut len) =
                (postcard::to_stdvec(&perform(AddUp(self))).expect("plain data encodes"), Vec::new());
            varint::put(&mut len, totals.len() as u64);
            self.out.splice(totals_at..totals_at, len.into_iter().chain(totals));
        }
        let checksum = crc32c::crc32c(&self.out[CHECKSUM.end..]);
        self.out[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
        Packed { bytes: &self.out, readings: readings as u32, fingerprint: self.table.fingerprint }
    }
}

/// With whether the block is large.
struct WriteSeries<'a>(&'a mut Packer, bool);

impl Work for WriteSeries<'_> {
    type Outcome = ();

    #[inline(always)]
    fn with(self, lanes: impl Lanes) {
        let Self(Packer { table, conflicts, series, content, by_seat, coder, out, .. }, is_large) = self;
        conflicts.clear();
        conflicts.resize(PLACES / 8, 0);
        let mut next_word = 0;
        for (at, &word) in table.words.iter().enumerate() {
            let (seats, whole) = table.seats(at);
            varint::put(out, (word - next_word).into());
            out.extend(seats.to_le_bytes());
            next_word = word + 1;
            let length = out.len()..out.len() + if is_large { 4 } else { 0 };
            out.resize(length.end, 0);
            let turned = if whole.count_ones() >= FEWEST_TO_TURN { whole } else { 0 };
            if turned != 0 {
                by_seat.turn(lanes, table.rows(at));
            }
            for seat in plane::seats_of(0, seats).map(|seat| seat as usize) {
                table.series(at, seat, whole >> seat & 1 == 1, series);
                let columns @ [.., timings] = match turned >> seat & 1 {
                    1 => by_seat.of(seat),
                    _ => table.content(at, seat, series, content),
                };
                coder.write(lanes, series, columns, out);
                if series.is_timed && any(timings, series.len, |timing| timing ^ timings[0]) & 3 != 0 {
                    count_conflicts(series.times(coder, timings), conflicts);
                }
            }
            if is_large {
                coder.forget_planes();
                let bytes = (out.len() - length.end) as u32;
                out[length].copy_from_slice(&bytes.to_le_bytes());
            }
        }
    }
}

/// The sums are those of the log's planes. The medians are found anew.
struct AddUp<'a>(&'a Packer);

impl Work for AddUp<'_> {
    type Outcome = WindowTotals;

    #[inline(always)]
    fn with(self, lanes: impl Lanes) -> WindowTotals {
        let (Packer { table, conflicts, .. }, mut all) = (self.0, WindowTotals::new());
        let (mut mhz, mut first) = (Vec::new(), 0);
        for window in table.planes.chunk_by(|a, b| a.0 / 8 == b.0 / 8) {
            let (mut planes, index) = (Planes::default(), window[0].0 / 8);
            for (position, &(place, mut totals)) in (first..).zip(window) {
                table.frequencies(lanes, position, &mut mhz);
                totals.breakdown.spread = Spread::of_new(&mhz, totals.readings);
                planes.add(place as u8 % 8, totals);
            }
            let totals = planes.totals(table.devices(first..first + window.len()));
            all.push((index as u8, Totals { conflicts: conflicts[usize::from(index)], ..totals }));
            first += window.len();
        }
        all
    }
}

fn mean_mhz(totals: &Totals) -> u16 {
    let count = u64::from(totals.with_frequency());
    (totals.frequency_sum_mhz + count / 2).checked_div(count).map_or(Values::NO_FREQUENCY, |mhz| mhz as u16)
}

fn count_conflicts(times: impl Iterator<Item = (u16, u16)>, conflicts: &mut [u32]) {
    // The last reading's window, and a bit for each interval that the seat has had in it.
    let (mut last, mut intervals) = (u16::MAX, 0u8);
    for (place, timing) in times {
        let known = if std::mem::replace(&mut last, place / 8) == place / 8 { intervals } else { 0 };
        intervals = known | 1 << (timing & 3);
        conflicts[usize::from(last)] += u32::from(known.is_power_of_two() && intervals != known);
    }
}
