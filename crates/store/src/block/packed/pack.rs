//! From the blocks of one feeder and one span to a packed block.

use nordlicht_wire::{FeederId, Seat, SeatId};

use super::series::{Coder, PLACES};
use super::{MAGIC_AND_VERSION, Sample};
use crate::block::fingerprint::Hasher;
use crate::block::{CHECKSUM, decode, plane, varint};
use crate::{Block, Damage, Encoder, Span};

/// With fewer, series are so short that an ordinary block is smaller, unless it has few readings.
const FEWEST_PLANES: usize = 4;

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

/// Keeps its buffers between blocks.
#[derive(Default)]
pub struct Packer {
    samples: Vec<Sample>,
    runs: Vec<Run>,
    fingerprint: u64,
    /// By place: the count of readings, and the sum of their frequencies.
    sums: Vec<(u64, u64)>,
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

        let planes = (0..).zip(&self.sums).filter(|(_, (count, _))| *count > 0);
        let planes: Vec<_> =
            planes.map(|(place, (count, sum))| (place, ((sum + count / 2) / count) as u16)).collect();
        if !slots_are_single || planes.len() < FEWEST_PLANES && self.samples.len() >= 64 {
            self.out = self.ordinary(first.feeder(), first.span()).bytes().to_vec();
            return Some(self.packed());
        }
        self.coder.start(planes.iter().copied());
        self.out.clear();
        self.out.extend([MAGIC_AND_VERSION, [0; 4]].as_flattened());
        for field in [first.feeder().into(), first.span().0, planes.len() as u64] {
            varint::put(&mut self.out, field);
        }
        let mut last = (0, 0);
        for &(place, mhz) in &planes {
            varint::put(&mut self.out, u64::from(place - last.0));
            varint::put_signed(&mut self.out, i64::from(mhz) - i64::from(last.1));
            last = (place, mhz);
        }
        self.write_series(planes.len());
        let checksum = crc32c::crc32c(&self.out[CHECKSUM.end..]);
        self.out[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
        Some(self.packed())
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
        self.sums.clear();
        self.sums.resize(PLACES, (0, 0));
        self.fingerprint = 0;
        blocks.iter().enumerate().try_for_each(|(position, block)| self.take(block).map_err(|_| position))
    }

    fn take(&mut self, block: &Block) -> Result<(), Damage> {
        let mut start = self.samples.len() as u32;
        for plane in block.planes() {
            let place = plane.place();
            for (word, seats) in plane.words() {
                self.runs.push(Run { word: word as u32, place, start, seats });
                start += seats.count_ones();
            }
            let sums = &mut self.sums[usize::from(place)];
            *sums = (sums.0 + u64::from(plane.totals.readings), sums.1 + plane.totals.frequency_sum_mhz);
        }
        let (hasher, mut fingerprint) = (Hasher::new(block.feeder(), block.span()), self.fingerprint);
        self.samples.reserve(block.readings() as usize);
        block.visit(|place, seat, timing, values| {
            fingerprint = fingerprint.wrapping_add(hasher.of(place, seat, timing, values));
            self.samples.push(Sample { values, timing, place });
        })?;
        self.fingerprint = fingerprint;
        Ok(())
    }

    /// False if a seat has two samples in one place, equal or not.
    fn sort(&mut self) -> bool {
        let key = |run: &Run| u64::from(run.word) << 16 | u64::from(run.place);
        self.runs.sort_unstable_by_key(key);
        self.runs.chunk_by(|a, b| key(a) == key(b)).all(|runs| {
            runs.iter().try_fold(0, |seen, run| (seen & run.seats == 0).then_some(seen | run.seats)).is_some()
        })
    }

    fn write_series(&mut self, planes: usize) {
        self.series.resize(self.series.len().max(64 * planes), Sample::default());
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
            for seat in plane::seats_of(0, seats).map(|seat: SeatId| seat as usize) {
                self.coder.write(&series[seat * planes..ends[seat]], &mut self.out);
            }
        }
    }
}
