//! The frames for gateways that are on their way to one concentrator, or have reached it and wait for their bundle.
//!
//! Nobody sees them before their bundle leaves. So they are handed to the bundler only then, and the readings among
//! them are sealed, all at once. That costs a fraction of doing so for each as it arrives.

use nordlicht_wire::{Key, Reading};

use crate::wheel::Tick;

/// Between two sweeps. Further frames travel on the wheel.
const MAX_QUEUED: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Queued {
    /// The low bits of the tick at which it has crossed.
    arrives: u32,
    /// Which of the concentrator's links it is on.
    pub link: u16,
    pub len: u16,
    /// How many times it is sent, back to back.
    pub copies: u8,
    /// It is a reading in the clear, with its device's key in the place of its tag.
    is_draft: bool,
}

#[derive(Clone, Copy)]
pub enum Sent<'a> {
    Reading(&'a Reading, &'a Key),
    Sealed(&'a [u8]),
}

/// Frames end to end, in the order of sending.
#[derive(Default)]
pub struct Buffer {
    bytes: Vec<u8>,
    frames: Vec<Queued>,
}

/// The frames for one gateway.
pub struct Lane {
    pub server: u16,
    /// The earliest arrival among them.
    first: Tick,
    buffer: Buffer,
}

#[derive(Default)]
pub struct Inflow {
    /// The first is the one that has been in use the longest.
    pub lanes: Vec<Lane>,
    /// When bundles last left. A frame that would have been among them, had it been sent on time, arrives then.
    pub swept: Tick,
    /// The most by which that has put off an arrival since.
    put_off: Tick,
    pushed: usize,
}

impl Inflow {
    #[inline(always)]
    pub fn has_room(&self) -> bool {
        self.pushed < MAX_QUEUED
    }

    /// Returns when it arrives.
    #[inline(always)]
    pub fn push(&mut self, tick: Tick, (link, server): (u16, u16), sent: Sent, copies: u8) -> Tick {
        self.put_off = self.put_off.max(self.swept.saturating_sub(tick));
        self.pushed += 1;
        let tick = tick.max(self.swept);
        let place =
            self.lanes.iter().position(|lane| lane.server == server).unwrap_or_else(|| self.open(server));
        let Lane { first, buffer: Buffer { bytes, frames }, .. } = &mut self.lanes[place];
        let start = bytes.len();
        match sent {
            Sent::Sealed(frame) => bytes.extend_from_slice(frame),
            Sent::Reading(reading, key) => {
                bytes.extend_from_slice(&[0; Reading::LEN]);
                let frame = bytes.last_chunk_mut().expect("it has just been added");
                reading.draft_into(frame);
                *frame.last_chunk_mut().expect("a tag is as long as a key") = key.0;
            }
        }
        let (len, is_draft) = ((bytes.len() - start) as u16, matches!(sent, Sent::Reading(..)));
        frames.push(Queued { arrives: tick as u32, link, len, copies, is_draft });
        *first = tick.min(*first);
        tick
    }

    #[cold]
    fn open(&mut self, server: u16) -> usize {
        self.lanes.push(Lane { server, first: Tick::MAX, buffer: Buffer::default() });
        self.lanes.len() - 1
    }

    /// Moves the first lane's frames into the memory of `other`, which gets the lane's. A sweep thereby fills a buffer
    /// that is in the cache, and a second call gives that back.
    pub fn trade_memory(&mut self, other: &mut Buffer) {
        let Some(Lane { buffer, .. }) = self.lanes.first_mut() else { return };
        other.bytes.clone_from(&buffer.bytes);
        other.frames.clone_from(&buffer.frames);
        std::mem::swap(buffer, other);
    }

    /// Returns the most by which an arrival was put off, and forgets the gateways that devices no longer send to.
    pub fn end_sweep(&mut self, now: Tick) -> Tick {
        if self.lanes.len() > 1 {
            self.lanes.retain(|lane| lane.first().is_some());
        }
        (self.swept, self.pushed) = (now, 0);
        std::mem::take(&mut self.put_off)
    }
}

impl Lane {
    #[inline]
    pub fn first(&self) -> Option<Tick> {
        (!self.buffer.frames.is_empty()).then_some(self.first)
    }

    #[inline(always)]
    fn arrival(first: Tick, frame: &Queued) -> Tick {
        first + Tick::from(frame.arrives.wrapping_sub(first as u32))
    }

    /// Gives up the frames that have arrived by `now`, sealed, in runs that are alike in length and copies.
    #[inline]
    pub fn take(&mut self, now: Tick, mut arrived: impl FnMut(&[Queued], &[u8])) {
        let (Buffer { bytes, frames }, first) =
            (&mut self.buffer, std::mem::replace(&mut self.first, Tick::MAX));
        let (mut next, mut start, mut kept, mut kept_bytes) = (0, 0, 0, 0);
        while let Some(&one) = frames.get(next) {
            let len = usize::from(one.len);
            let joins = |it: &&Queued| {
                Self::arrival(first, it) <= now && (it.len, it.copies) == (one.len, one.copies)
            };
            let count = frames[next..].iter().take_while(joins).count();
            if count == 0 {
                self.first = self.first.min(Self::arrival(first, &one));
                bytes.copy_within(start..start + len, kept_bytes);
                (frames[kept], kept, kept_bytes) = (one, kept + 1, kept_bytes + len);
            } else {
                let (run, bytes) = (&frames[next..next + count], &mut bytes[start..start + count * len]);
                run.iter().zip(bytes.chunks_exact_mut(len)).for_each(|(frame, bytes)| seal(frame, bytes));
                arrived(run, bytes);
            }
            (next, start) = (next + count.max(1), start + count.max(1) * len);
        }
        frames.truncate(kept);
        bytes.truncate(kept_bytes);
    }

    /// Gives up every frame, sealed, with the tick of its arrival.
    pub fn drain(mut self, mut each: impl FnMut(Tick, &Queued, &[u8])) {
        let mut rest = &mut self.buffer.bytes[..];
        for frame in &self.buffer.frames {
            let bytes = rest.split_off_mut(..frame.len.into()).expect("every frame has its bytes");
            seal(frame, bytes);
            each(Self::arrival(self.first, frame), frame, bytes);
        }
    }
}

#[inline(always)]
fn seal(frame: &Queued, bytes: &mut [u8]) {
    if let Some(draft) = bytes.as_mut_array::<{ Reading::LEN }>().filter(|_| frame.is_draft) {
        let key = Key(*draft.last_chunk().expect("a tag is as long as a key"));
        Reading::seal_draft(draft, &key);
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{State, Values};

    use super::*;

    #[test]
    fn frames_come_out_sealed_in_order_and_never_early() {
        let (mut inflow, start, key) = (Inflow::default(), u64::from(u32::MAX) - 10, Key([5; 16]));
        let head = Reading::head_of(&std::array::from_fn(|index| 0xF0 - index as u8));
        let reading = Reading { head, values: Values::new(-7, 50_001, State(0x84)) };
        let expected = |link: u16| if link % 3 == 1 { vec![9; 32] } else { reading.seal(&key).to_vec() };
        for (link, after) in (0..).zip([20, 9, 70, 8, 21]) {
            let sent = if link % 3 == 1 { Sent::Sealed(&[9; 32]) } else { Sent::Reading(&reading, &key) };
            inflow.push(start + after, (link, 0), sent, 1);
        }
        inflow.trade_memory(&mut Buffer::default());
        let mut lane = inflow.lanes.remove(0);
        let mut take = |after| {
            let mut links = Vec::new();
            lane.take(start + after, |run, bytes| {
                assert_eq!(bytes, run.iter().flat_map(|frame| expected(frame.link)).collect::<Vec<_>>());
                links.extend(run.iter().map(|frame| frame.link));
            });
            (links, lane.first().map(|tick| tick - start))
        };
        assert_eq!(take(7), (vec![], Some(8)));
        assert_eq!(take(20), (vec![0, 1, 3], Some(21)));
        let mut rest = Vec::new();
        lane.drain(|tick, _, bytes| rest.push((tick - start, bytes.to_vec())));
        assert_eq!(rest, [(70, expected(2)), (21, expected(4))]);
    }
}
