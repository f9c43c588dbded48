//! From the blocks of one feeder and one span to a packed block.

use std::ops::Range;

use nordlicht_core::Totals;
use nordlicht_core::frequency::Spread;
use nordlicht_core::totals::Planes;
use nordlicht_wire::{FeederId, Seat, SeatId};

use super::series::{Coder, PLACES};
use super::{LARGE, SMALL, Sample, WindowTotals};
use crate::block::{CHECKSUM, decode, plane, varint};
use crate::{Block, Damage, Encoder, Span};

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

/// The readings that one plane of one block has of 64 seats.
#[derive(Clone, Copy)]
struct Run {
    word: u32,
    place: u16,
    /// Where they start among the samples.
    start: u32,
    seats: u64,
}

/// One plane of one block.
struct Part {
    place: u16,
    samples: Range<usize>,
    totals: Totals,
}

/// Keeps its buffers between blocks.
#[derive(Default)]
pub struct Packer {
    samples: Vec<Sample>,
    runs: Vec<Run>,
    fingerprint: u64,
    parts: Vec<Part>,
    /// By window: the readings beyond each device's first, and the devices whose readings have two intervals.
    crowded: Vec<(u32, u32)>,
    /// The series of 64 seats, which fit the processor's nearest cache.
    series: Vec<Sample>,
    coder: Coder,
    encoder: Encoder,
    out: Vec<u8>,
}

impl Packer {
    /// The bytes depend only on the set of readings.
    /// Blocks that don't decode are left out, and added to `undecodable`.
    pub fn pack(&mut self, blocks: &[Block], undecodable: &mut Vec<Block>) -> Option<Packed<'_>> {
        let mut good = blocks.to_vec();
        while let Some(bad) = self.take_all(&good).err() {
            undecodable.push(good.remove(bad));
        }
        let first = good.first().filter(|_| !self.samples.is_empty())?;
        let mut slots_are_single = self.sort();
        if !slots_are_single {
            let united = self.ordinary(first.feeder(), first.span());
            self.take_all(&[united]).expect("it has just been encoded");
            slots_are_single = self.sort();
        }

        let planes = Vec::from_iter(self.planes().map(|parts| (parts[0].place, mean_mhz(parts))));
        if !slots_are_single || planes.len() < FEWEST_PLANES && self.samples.len() >= 64 {
            self.out = self.ordinary(first.feeder(), first.span()).bytes().to_vec();
            return Some(self.packed());
        }
        self.coder.start(planes.iter().copied());
        self.out.clear();
        let is_large = self.samples.len() >= LARGE_PLANE * planes.len();
        self.out.extend([if is_large { LARGE } else { SMALL }, [0; 4]].as_flattened());
        varint::put(&mut self.out, first.feeder().into());
        varint::put(&mut self.out, first.span().0);
        let totals_at = self.out.len();
        varint::put(&mut self.out, planes.len() as u64);
        let mut last = (0, 0);
        for &(place, mhz) in &planes {
            varint::put(&mut self.out, u64::from(place - last.0));
            varint::put_signed(&mut self.out, i64::from(mhz) - i64::from(last.1));
            last = (place, mhz);
        }
        self.write_series(planes.len(), is_large);
        if is_large {
            let (totals, mut len) =
                (postcard::to_stdvec(&self.totals()).expect("plain data encodes"), Vec::new());
            varint::put(&mut len, totals.len() as u64);
            self.out.splice(totals_at..totals_at, len.into_iter().chain(totals));
        }
        let checksum = crc32c::crc32c(&self.out[CHECKSUM.end..]);
        self.out[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
        Some(self.packed())
    }

    fn planes(&self) -> impl Iterator<Item = &[Part]> {
        self.parts.chunk_by(|a, b| a.place == b.place)
    }

    /// Sums add up over a plane's parts. Medians don't, so they are found anew.
    fn totals(&self) -> WindowTotals {
        let mut mhz = Vec::new();
        let of_window = |window: &[Part]| {
            let mut planes = Planes::default();
            for parts in window.chunk_by(|a, b| a.place == b.place) {
                let mut totals = Totals::default();
                mhz.clear();
                for part in parts {
                    totals += part.totals;
                    mhz.extend(self.samples[part.samples.clone()].iter().map(|it| it.values.frequency_mhz));
                }
                totals.breakdown.spread = Spread::of(&mhz);
                planes.add(parts[0].place as u8 % 8, totals);
            }
            let position = window[0].place / 8;
            let (further, conflicts) = self.crowded[usize::from(position)];
            (position as u8, Totals { conflicts, ..planes.totals(planes.sums().readings - further) })
        };
        self.parts.chunk_by(|a, b| a.place / 8 == b.place / 8).map(of_window).collect()
    }

    fn packed(&self) -> Packed<'_> {
        Packed { bytes: &self.out, readings: self.samples.len() as u32, fingerprint: self.fingerprint }
    }

    fn ordinary(&mut self, feeder: FeederId, span: Span) -> Block {
        let rows = self.runs.iter().flat_map(|run| {
            let samples =
                plane::seats_of(run.word as usize, run.seats).zip(&self.samples[run.start as usize..]);
            samples
                .map(|(index, it)| decode::row(span, it.place, Seat { feeder, index }, it.timing, it.values))
        });
        self.encoder.encode(feeder, &Vec::from_iter(rows))
    }

    /// Fails with the position of a block that doesn't decode.
    fn take_all(&mut self, blocks: &[Block]) -> Result<(), usize> {
        self.samples.clear();
        self.runs.clear();
        self.parts.clear();
        self.fingerprint = 0;
        blocks.iter().enumerate().try_for_each(|(position, block)| self.take(block).map_err(|_| position))
    }

    fn take(&mut self, block: &Block) -> Result<(), Damage> {
        let mut start = self.samples.len() as u32;
        for plane in block.planes() {
            let (place, first) = (plane.place(), start as usize);
            for (word, seats) in plane.words() {
                self.runs.push(Run { word: word as u32, place, start, seats });
                start += seats.count_ones();
            }
            self.parts.push(Part { place, samples: first..start as usize, totals: plane.totals });
            self.fingerprint = self.fingerprint.wrapping_add(plane.fingerprint);
        }
        self.samples.reserve(block.readings() as usize);
        block.visit(|place, _, timing, values| self.samples.push(Sample { values, timing, place }))
    }

    /// False if a seat has two samples in one place, equal or not.
    fn sort(&mut self) -> bool {
        let key = |run: &Run| u64::from(run.word) << 16 | u64::from(run.place);
        self.runs.sort_unstable_by_key(key);
        self.parts.sort_by_key(|part| part.place);
        self.runs.chunk_by(|a, b| key(a) == key(b)).all(|runs| {
            runs.iter().try_fold(0, |seen, run| (seen & run.seats == 0).then_some(seen | run.seats)).is_some()
        })
    }

    fn write_series(&mut self, planes: usize, is_large: bool) {
        self.series.resize(self.series.len().max(64 * planes), Sample::default());
        self.crowded.clear();
        self.crowded.resize(PLACES / 8, (0, 0));
        let has_later_slots = self.parts.iter().any(|part| part.place % 8 > 0);
        let (series, mut next_word) = (&mut self.series[..], 0);
        for runs in self.runs.chunk_by(|a, b| a.word == b.word) {
            let (mut ends, mut seats) = (std::array::from_fn::<_, 64, _>(|seat| seat * planes), 0);
            for run in runs {
                seats |= run.seats;
                for (seat, sample) in plane::seats_of(0, run.seats).zip(&self.samples[run.start as usize..]) {
                    let end = &mut ends[seat as usize % 64];
                    series[*end] = *sample;
                    *end += 1;
                }
            }
            varint::put(&mut self.out, (runs[0].word - next_word).into());
            self.out.extend(seats.to_le_bytes());
            next_word = runs[0].word + 1;
            let length = self.out.len()..self.out.len() + if is_large { 4 } else { 0 };
            self.out.resize(length.end, 0);
            for seat in plane::seats_of(0, seats).map(|seat: SeatId| seat as usize) {
                let samples = &series[seat * planes..ends[seat]];
                self.coder.write(samples, &mut self.out);
                if has_later_slots {
                    count_crowded(samples, &mut self.crowded);
                }
            }
            if is_large {
                self.coder.forget_planes();
                let bytes = (self.out.len() - length.end) as u32;
                self.out[length].copy_from_slice(&bytes.to_le_bytes());
            }
        }
    }
}

fn mean_mhz(parts: &[Part]) -> u16 {
    let count: u64 = parts.iter().map(|part| u64::from(part.totals.readings)).sum();
    let sum: u64 = parts.iter().map(|part| part.totals.frequency_sum_mhz).sum();
    ((sum + count / 2) / count) as u16
}

/// Takes one seat's series.
fn count_crowded(samples: &[Sample], crowded: &mut [(u32, u32)]) {
    for window in samples.chunk_by(|a, b| a.place / 8 == b.place / 8) {
        let (further, conflicts) = &mut crowded[usize::from(window[0].place / 8)];
        *further += window.len() as u32 - 1;
        *conflicts += u32::from(window.iter().any(|it| (it.timing ^ window[0].timing) & 3 != 0));
    }
}
