//! The frames for gateways that are on their way to one concentrator, or have reached it and wait for their bundle.
//!
//! Nobody sees them before their bundle leaves. So they are handed to the bundler only then, and the readings among
//! them are sealed, all at once. That costs a fraction of doing so for each as it arrives.

use nordlicht_runtime::prefetch_all;
use nordlicht_wire::{Key, Reading};

use crate::wheel::Tick;

/// For one gateway. Further frames travel on the wheel.
const MAX_QUEUED: usize = 1 << 16;

type Bytes = [u8; Reading::LEN];

/// A reading, or a headroom report, which is as long and must keep its place among them.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Short {
    bytes: Bytes,
    /// Which of the concentrator's links it is on.
    link: u16,
    /// The low bits of the tick at which it has crossed.
    arrives: u32,
    /// If not, it is a reading in the clear, to be sealed with `key`.
    is_sealed: bool,
    key: Key,
}

/// Any other frame.
#[derive(Clone, Copy)]
struct Other {
    arrives: Tick,
    link: u16,
    len: u16,
    /// How many times it is sent, back to back.
    copies: u8,
}

#[derive(Clone, Copy)]
pub enum Sent<'a> {
    Reading(&'a Reading, &'a Key),
    Sealed(&'a [u8]),
}

/// What every sweep uses, and so finds in the cache.
#[derive(Default)]
pub struct Buffers {
    shorts: Vec<Short>,
    /// These three never shrink. A sweep fills their start with the short frames that have arrived, and with the places of
    /// those that have not.
    arrived: Vec<Bytes>,
    keys: Vec<Key>,
    kept: Vec<u32>,
    /// Those of them that were sealed already, with their places.
    sealed: Vec<(usize, Bytes)>,
}

/// The frames for one gateway, in the order of sending.
pub struct Lane {
    pub server: u16,
    /// The earliest arrival among them, or [`Tick::MAX`].
    first: Tick,
    /// When its last bundle left.
    swept: Tick,
    shorts: Vec<Short>,
    others: Vec<Other>,
    /// Those of `others`, end to end.
    bytes: Vec<u8>,
}

#[derive(Default)]
pub struct Inflow {
    /// The first is the one that has been in use the longest.
    pub lanes: Vec<Lane>,
    /// When bundles last left.
    pub swept: Tick,
    is_full: bool,
}

impl Inflow {
    #[inline(always)]
    pub fn has_room(&self) -> bool {
        !self.is_full
    }

    /// Returns the lane's [`Lane::first`].
    #[inline(always)]
    pub fn push(&mut self, tick: Tick, (link, server): (u16, u16), sent: Sent, copies: u8) -> Tick {
        let lane = self.lane(server);
        match sent {
            Sent::Reading(reading, key) => {
                (0..copies).for_each(|_| lane.push_reading(tick, link, reading, key))
            }
            Sent::Sealed(bytes) => lane.push_sealed(tick, link, bytes, copies),
        }
        lane.first.max(lane.swept)
    }

    /// For a few frames, after a look at [`Self::has_room`].
    #[inline(always)]
    pub fn lane(&mut self, server: u16) -> &mut Lane {
        let place =
            self.lanes.iter().position(|lane| lane.server == server).unwrap_or_else(|| self.open(server));
        let lane = &mut self.lanes[place];
        self.is_full |= lane.shorts.len() + lane.others.len() >= MAX_QUEUED;
        lane
    }

    #[cold]
    fn open(&mut self, server: u16) -> usize {
        let (shorts, others, bytes) = Default::default();
        self.lanes.push(Lane { server, first: Tick::MAX, swept: self.swept, shorts, others, bytes });
        self.lanes.len() - 1
    }

    /// Starts to load what [`Self::trade_memory`] copies.
    pub fn prefetch(&self) {
        self.lanes.first().inspect(|lane| prefetch_all(&lane.shorts[..]));
    }

    /// Moves the first lane's short frames into the memory of `buffers`, which get the lane's. A sweep thereby fills
    /// memory that is in the cache, and a second call gives that back.
    pub fn trade_memory(&mut self, buffers: &mut Buffers) {
        let Some(Lane { shorts, .. }) = self.lanes.first_mut() else { return };
        buffers.shorts.clone_from(shorts);
        std::mem::swap(shorts, &mut buffers.shorts);
    }

    /// Forgets the gateways that devices no longer send to.
    pub fn end_sweep(&mut self, now: Tick) {
        if self.lanes.len() > 1 {
            self.lanes.retain(|lane| lane.first().is_some());
        }
        (self.swept, self.is_full) = (now, false);
    }
}

impl Lane {
    #[inline(always)]
    pub fn push_reading(&mut self, tick: Tick, link: u16, reading: &Reading, key: &Key) {
        let draft = Short { bytes: [0; _], link, arrives: tick as u32, is_sealed: false, key: *key };
        self.shorts.push(draft);
        reading.draft_into(&mut self.shorts.last_mut().expect("it has just been added").bytes);
        self.first = self.first.min(tick);
    }

    fn push_sealed(&mut self, tick: Tick, link: u16, frame: &[u8], copies: u8) {
        if let Some(&bytes) = frame.as_array() {
            let short = Short { bytes, link, arrives: tick as u32, is_sealed: true, key: Key([0; _]) };
            self.shorts.extend(std::iter::repeat_n(short, copies.into()));
        } else {
            self.others.push(Other { arrives: tick, link, len: frame.len() as u16, copies });
            self.bytes.extend_from_slice(frame);
        }
        self.first = self.first.min(tick);
    }

    /// When the frame arrives that opens its next bundle. One that would have been in the last bundle, had it been sent
    /// on time, arrives as that leaves.
    #[inline]
    pub fn first(&self) -> Option<Tick> {
        (self.first != Tick::MAX).then_some(self.first.max(self.swept))
    }

    /// By how much that has put the arrival off.
    pub fn put_off(&self) -> Tick {
        self.swept.saturating_sub(self.first)
    }

    /// Gives up the frames that have arrived by `now`. `heard` is shown each header with its link, some a sweep early.
    /// `arrived` gets the frames sealed, in runs of one length, with that length and the number of copies.
    #[inline(always)]
    pub fn take(
        &mut self,
        now: Tick,
        buffers: &mut Buffers,
        mut heard: impl FnMut(u16, &[u8]),
        mut arrived: impl FnMut(&[u8], usize, u8),
    ) {
        (self.first, self.swept) = (Tick::MAX, now);
        arrived(self.take_shorts(now, buffers, &mut heard).as_flattened(), Reading::LEN, 1);
        let (mut start, mut kept_bytes) = (0, 0);
        self.others.retain(|&Other { arrives, link, len, copies }| {
            let place = start..start + usize::from(len);
            start = place.end;
            if arrives <= now {
                heard(link, &self.bytes[place.clone()]);
                arrived(&self.bytes[place], len.into(), copies);
            } else {
                self.bytes.copy_within(place, kept_bytes);
                (kept_bytes, self.first) = (kept_bytes + usize::from(len), self.first.min(arrives));
            }
            arrives > now
        });
        self.bytes.truncate(kept_bytes);
    }

    #[inline(always)]
    fn take_shorts<'a>(
        &mut self,
        now: Tick,
        Buffers { arrived, keys, kept, sealed, .. }: &'a mut Buffers,
        mut heard: impl FnMut(u16, &[u8]),
    ) -> &'a [Bytes] {
        let shorts = &mut self.shorts[..];
        if arrived.len() < shorts.len() {
            arrived.resize(shorts.len(), [0; _]);
            keys.resize(shorts.len(), Key([0; _]));
            kept.resize(shorts.len(), 0);
        }
        let (arrived, keys, kept, mut count) = (&mut arrived[..], &mut keys[..], &mut kept[..], 0);
        let wait = |short: &Short| short.arrives.wrapping_sub(now as u32);
        // Whether a frame has arrived is a toss-up, so each is noted both ways.
        for (place, short) in shorts.iter().enumerate() {
            let has_arrived = wait(short).cast_signed() <= 0;
            arrived[count] = short.bytes;
            keys[count] = short.key;
            kept[place - count] = place as u32;
            heard(short.link, &short.bytes);
            if short.is_sealed && has_arrived {
                sealed.push((count, short.bytes));
            }
            count += usize::from(has_arrived);
        }
        let kept = &kept[..shorts.len() - count];
        for (to, &from) in kept.iter().enumerate() {
            self.first = self.first.min(now + Tick::from(wait(&shorts[from as usize])));
            shorts[to] = shorts[from as usize];
        }
        self.shorts.truncate(kept.len());
        nordlicht_cipher::seal_all(&mut arrived[..count], &keys[..count]);
        sealed.drain(..).for_each(|(place, bytes)| arrived[place] = bytes);
        &arrived[..count]
    }

    /// Gives up every frame, sealed, with the tick of its arrival, its link and the number of its copies.
    pub fn drain(self, mut each: impl FnMut(Tick, (u16, u8), &[u8])) {
        for Short { mut bytes, link, arrives, is_sealed, key } in self.shorts {
            if !is_sealed {
                Reading::seal_draft(&mut bytes, &key);
            }
            let tick = self.first + Tick::from(arrives.wrapping_sub(self.first as u32));
            each(tick.max(self.swept), (link, 1), &bytes);
        }
        let mut rest = &self.bytes[..];
        for Other { arrives, link, len, copies } in self.others {
            let bytes = rest.split_off(..len.into()).expect("every frame has its bytes");
            each(arrives.max(self.swept), (link, copies), bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{State, Values};

    use super::*;

    #[test]
    fn frames_come_out_sealed_in_order_and_never_early() {
        let (mut inflow, start, buffers) =
            (Inflow::default(), u64::from(u32::MAX) - 10, &mut Buffers::default());
        let head = Reading::head_of(&std::array::from_fn(|index| 0xF0 - index as u8));
        let reading = Reading { head, values: Values::new(-7, 50_001, State(0x84)) };
        let key = |link: u16| Key([link as u8; 16]);
        let frame = |link: u16| match link {
            1 | 4 => vec![link as u8; 32],
            5 | 7 => vec![link as u8; Reading::LEN],
            _ => reading.seal(&key(link)).to_vec(),
        };
        for (link, after) in (0..).zip([20, 9, 70, 8, 21, 12, 10, 30]) {
            let (bytes, key) = (frame(link), key(link));
            let sent = if [1, 4, 5, 7].contains(&link) {
                Sent::Sealed(&bytes)
            } else {
                Sent::Reading(&reading, &key)
            };
            inflow.push(start + after, (link, 0), sent, 1);
        }
        inflow.trade_memory(buffers);
        let mut lane = inflow.lanes.remove(0);
        let mut take = |after| {
            let mut all = Vec::new();
            lane.take(
                start + after,
                buffers,
                |_, _| {},
                |bytes, len, _| all.extend(bytes.chunks(len).map(Vec::from)),
            );
            (all, lane.first().map(|tick| tick - start))
        };
        assert_eq!(take(7), (vec![], Some(8)));
        assert_eq!(take(20), ([0, 3, 5, 6, 1].map(frame).to_vec(), Some(21)));
        let mut rest = Vec::new();
        lane.drain(|tick, _, bytes| rest.push((tick - start, bytes.to_vec())));
        assert_eq!(rest, [(70, frame(2)), (30, frame(7)), (21, frame(4))]);
    }

    #[test]
    fn a_frame_that_has_missed_its_bundle_opens_the_next_and_counts_as_late() {
        let (mut inflow, buffers) = (Inflow::default(), &mut Buffers::default());
        inflow.lane(0).take(100, buffers, |_, _| {}, |_, _, _| {});
        assert_eq!(inflow.push(93, (0, 0), Sent::Sealed(&[1; 32]), 1), 100);
        assert_eq!((inflow.lane(0).first(), inflow.lane(0).put_off()), (Some(100), 7));
    }
}
