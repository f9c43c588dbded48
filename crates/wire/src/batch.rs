//! Many old readings of one device under one tag.

use crate::bytes::{Reader, Writer};
use crate::frame::{open_body, seal_draft};
use crate::{HEADER, Interval, Key, Kind, MAX_DATAGRAM, Reading, ReadingHead, Rejected, Seat, TAG, Values};

const TIME: usize = 6;
const ENTRY: usize = 8;
/// Where the header has the number of readings.
const COUNT_AT: usize = 14;

/// Device to gateway: an authentic batch.
pub struct Batch {
    pub seat: Seat,
    /// The boot count, and then a counter that rises within a boot. They are the nonce.
    pub number: (u32, u32),
    pub interval: Interval,
    count: usize,
    body: [u8; TIME + Self::MAX * ENTRY],
}

impl Batch {
    /// The most readings in one.
    pub const MAX: usize = 120;

    /// Seals as many of `readings` as fit, and returns the frame with their number. Those that fit share the first one's
    /// seat and interval, and are at most 65 s younger. `None` if there is no reading.
    pub fn seal<'b>(
        counter: u32,
        readings: impl IntoIterator<Item = Reading>,
        key: &Key,
        buffer: &'b mut [u8; MAX_DATAGRAM],
    ) -> Option<(&'b [u8], usize)> {
        let mut readings = readings.into_iter().peekable();
        let first = readings.peek()?.head;
        let entries = readings.take(Self::MAX).map_while(|Reading { head, values }| {
            let after_ms = u16::try_from(head.time_ms.checked_sub(first.time_ms)?).ok()?;
            ((head.seat, head.interval) == (first.seat, first.interval)).then_some((after_ms, values))
        });
        let (mut writer, mut count) = (Writer(buffer), 0);
        writer.uint::<1>(Kind::Batch as u8 | first.interval as u8).seat(first.seat);
        writer.uint::<4>(first.boot).uint::<4>(counter).uint::<2>(0u8).uint::<TIME>(first.time_ms);
        for (after_ms, values) in entries {
            writer.uint::<2>(after_ms).uint::<6>(values.bits());
            count += 1;
        }
        buffer[COUNT_AT] = count as u8;
        let frame = &mut buffer[..Self::len(count)];
        seal_draft(frame, key);
        Some((frame, count))
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        if Self::len_of(frame) != Some(frame.len()) || frame[0] & 0xF0 != Kind::Batch as u8 {
            return Err(Rejected::Malformed);
        }
        let mut head = Reader(frame);
        let (interval, seat, number) =
            (Interval::from_bits(head.u8()), head.seat(), (head.u32(), head.u32()));
        let mut batch = Self { seat, number, interval, count: head.u8().into(), body: [0; _] };
        open_body(key, frame, &mut batch.body[..frame.len() - HEADER - TAG])?;
        Ok(batch)
    }

    /// They name no headroom report.
    pub fn readings(&self) -> impl ExactSizeIterator<Item = Reading> + '_ {
        let Self { seat, interval, number: (boot, _), .. } = *self;
        let first_ms = Reader(&self.body).uint::<TIME>();
        self.body[TIME..].as_chunks::<ENTRY>().0[..self.count].iter().map(move |entry| {
            let mut entry = Reader(entry);
            let head =
                ReadingHead { seat, time_ms: first_ms + u64::from(entry.u16()), interval, boot, report: 0 };
            Reading { head, values: Values::read(&mut entry) }
        })
    }

    /// How many readings the clear header announces.
    #[inline]
    pub fn count_of(frame: &[u8]) -> usize {
        frame.get(COUNT_AT).map_or(0, |&count| count.into())
    }

    /// The length of the batch that starts `bytes`, by its clear header.
    #[inline]
    pub(crate) fn len_of(bytes: &[u8]) -> Option<usize> {
        let count = Self::count_of(bytes);
        (1..=Self::MAX).contains(&count).then(|| Self::len(count))
    }

    /// That of a batch of so many readings.
    pub const fn len(count: usize) -> usize {
        HEADER + TIME + count * ENTRY + TAG
    }
}
