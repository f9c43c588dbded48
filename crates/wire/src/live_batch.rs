//! Up to a second of a device's new readings under one tag.

use crate::bytes::{Reader, Writer};
use crate::frame::{open_body, seal_draft, sized};
use crate::{HEADER, Interval, Key, Kind, Reading, ReadingHead, Rejected, TAG, Values, WINDOW_MS};

const VALUES: usize = 6;

/// Device to gateway: an authentic live batch. Its readings are 200 ms apart, and name one headroom report.
///
/// Its header is that of its newest reading, so a gateway can shed a replay unopened. Its body is one block of the
/// cipher, so it costs as much to open as a single reading. A short one is padded, so that bundles make even trains.
pub struct LiveBatch {
    newest: ReadingHead,
    count: usize,
    body: [[u8; VALUES]; Self::MAX],
}

impl LiveBatch {
    pub const LEN: usize = HEADER + Self::MAX * VALUES + TAG;
    /// The most readings in one. The fewest are two.
    pub const MAX: usize = 5;
    /// A reading waits on its device for at most so many windows.
    pub const WAIT_WINDOWS: u64 = Self::MAX as u64 - 1;
    pub const WAIT_MS: u64 = Self::WAIT_WINDOWS * WINDOW_MS;

    /// Seals as many of the first `readings` as fit, and returns the frame with their number. `None` unless two do.
    #[inline]
    pub fn seal(readings: impl IntoIterator<Item = Reading>, key: &Key) -> Option<([u8; Self::LEN], usize)> {
        let (mut frame, mut newest, mut count) = ([0; Self::LEN], None::<ReadingHead>, 0);
        for Reading { head, values } in readings.into_iter().take(Self::MAX) {
            let follows =
                newest.is_none_or(|it| head == ReadingHead { time_ms: it.time_ms + WINDOW_MS, ..it });
            if !follows || head.interval != Interval::Ms200 {
                break;
            }
            Writer(&mut frame[HEADER + count * VALUES..]).uint::<VALUES>(values.bits());
            (newest, count) = (Some(head), count + 1);
        }
        let newest = newest.filter(|_| count >= 2)?;
        let first = Kind::LiveBatch as u8 | (count as u8 - 2) | (newest.report & 3) << 2;
        newest.write(Writer(&mut frame).uint::<1>(first));
        seal_draft(&mut frame, key);
        Some((frame, count))
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let (frame, mut body) = (sized(Kind::LiveBatch, frame)?, [[0; VALUES]; Self::MAX]);
        let (newest, count) = (Self::newest_of(frame), Self::count_of(frame));
        open_body(key, frame, body.as_flattened_mut())?;
        (newest.time_ms >= Self::WAIT_MS).then_some(Self { newest, count, body }).ok_or(Rejected::Malformed)
    }

    /// The oldest first.
    #[inline(always)]
    pub fn readings(&self) -> impl ExactSizeIterator<Item = Reading> + '_ {
        let oldest_ms = self.newest.time_ms - (self.count as u64 - 1) * WINDOW_MS;
        self.body[..self.count].iter().enumerate().map(move |(step, values)| Reading {
            head: ReadingHead { time_ms: oldest_ms + step as u64 * WINDOW_MS, ..self.newest },
            values: Values::read(&mut Reader(values)),
        })
    }

    /// The header of its newest reading, not yet authenticated.
    #[inline(always)]
    pub fn newest_of(frame: &[u8; Self::LEN]) -> ReadingHead {
        ReadingHead { interval: Interval::Ms200, ..ReadingHead::read(frame) }
    }

    /// How many readings the clear header announces.
    #[inline(always)]
    pub fn count_of(frame: &[u8; Self::LEN]) -> usize {
        2 + usize::from(frame[0] & 3)
    }

    /// The live batches at the start of a bundle that name the same feeder.
    #[inline]
    pub fn run(bundle: &[u8]) -> &[[u8; Self::LEN]] {
        let frames = bundle.as_chunks::<{ Self::LEN }>().0;
        let belongs =
            |it: &&[u8; Self::LEN]| it[0] & 0xF0 == Kind::LiveBatch as u8 && it[1..3] == bundle[1..3];
        &frames[..frames.iter().take_while(belongs).count()]
    }
}
