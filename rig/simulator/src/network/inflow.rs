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
    /// The high half of its first byte.
    kind: u8,
    /// How many times it is sent, back to back.
    copies: u8,
}

#[derive(Clone, Copy)]
pub enum Sent<'a> {
    Reading(&'a Reading, &'a Key),
    Sealed(&'a [u8]),
}

/// The short frames of the bundle that a sweep sends. Every sweep uses the same memory, and so finds that in the cache.
#[derive(Default)]
pub struct Leaving {
    /// Those that have arrived by then belong in it.
    until: Tick,
    /// These two never shrink. The bundle has the first `count`.
    frames: Vec<Bytes>,
    keys: Vec<Key>,
    count: usize,
    /// Those of them that were sealed already, with their places.
    sealed: Vec<(usize, Bytes)>,
}

impl Leaving {
    /// The places of so many more frames.
    #[inline(always)]
    fn room(&mut self, more: usize) -> impl Iterator<Item = (&mut Bytes, &mut Key)> {
        let end = self.count + more;
        if self.frames.len() < end {
            self.frames.resize(2 * end, [0; _]);
            self.keys.resize(2 * end, Key([0; _]));
        }
        self.frames[self.count..end].iter_mut().zip(&mut self.keys[self.count..end])
    }

    #[inline(always)]
    fn add(&mut self, short: &Short) {
        if short.is_sealed {
            self.sealed.push((self.count, short.bytes));
        }
        self.room(1).for_each(|(frame, key)| (*frame, *key) = (short.bytes, short.key));
        self.count += 1;
    }

    /// Empties it.
    fn seal(&mut self) -> &[Bytes] {
        let frames = &mut self.frames[..std::mem::take(&mut self.count)];
        nordlicht_cipher::seal_all(frames, &self.keys[..frames.len()]);
        self.sealed.drain(..).for_each(|(place, bytes)| frames[place] = bytes);
        frames
    }
}

/// The frames for one gateway, in the order of sending.
pub struct Lane {
    pub server: u16,
    /// The earliest arrival among them, or [`Tick::MAX`].
    first: Tick,
    /// When its last bundle left.
    swept: Tick,
    /// While a sweep [fills its bundle](Self::begin_bundle).
    leaving: Option<Box<Leaving>>,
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
        let (leaving, shorts, others, bytes) = Default::default();
        self.lanes.push(Lane { server, first: Tick::MAX, swept: self.swept, leaving, shorts, others, bytes });
        self.lanes.len() - 1
    }

    /// Starts to load what a sweep begins with.
    pub fn prefetch(&self) {
        self.lanes.first().inspect(|lane| prefetch_all(&lane.shorts[..]));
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
        self.push_readings(1, [(tick, link, reading, key)].into_iter());
    }

    /// At most `most`, each with the tick of its arrival and its link.
    #[inline(always)]
    pub fn push_readings<'a>(
        &mut self,
        most: usize,
        all: impl Iterator<Item = (Tick, u16, &'a Reading, &'a Key)>,
    ) {
        let none = &mut Leaving::default();
        let (leaving, most) = self.leaving.as_deref_mut().map_or((none, 0), |leaving| (leaving, most));
        let (until, mut first, mut count) = (leaving.until, self.first, leaving.count);
        let mut room = leaving.room(most);
        for (tick, link, reading, key) in all {
            first = first.min(tick);
            let draft = if tick <= until
                && let Some((draft, its_key)) = room.next()
            {
                (*its_key, count) = (*key, count + 1);
                draft
            } else {
                std::hint::cold_path();
                let short = Short { bytes: [0; _], link, arrives: tick as u32, is_sealed: false, key: *key };
                &mut self.shorts.push_mut(short).bytes
            };
            reading.draft_into(draft);
        }
        drop(room);
        (self.first, leaving.count) = (first, count);
    }

    fn push_sealed(&mut self, tick: Tick, link: u16, frame: &[u8], copies: u8) {
        if let Some(&bytes) = frame.as_array() {
            let short = Short { bytes, link, arrives: tick as u32, is_sealed: true, key: Key([0; _]) };
            match self.leaving.as_mut().filter(|leaving| tick <= leaving.until) {
                Some(leaving) => (0..copies).for_each(|_| leaving.add(&short)),
                None => self.shorts.extend(std::iter::repeat_n(short, copies.into())),
            }
        } else {
            self.others.push(Other {
                arrives: tick,
                link,
                len: frame.len() as u16,
                kind: frame[0] & 0xF0,
                copies,
            });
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

    pub fn is_leaving(&self) -> bool {
        self.leaving.is_some()
    }

    /// By how much that has put the arrival off.
    pub fn put_off(&self) -> Tick {
        self.swept.saturating_sub(self.first)
    }

    /// Its bundle is about to leave with the frames that have arrived by `now`. Those that are still pushed go straight into that.
    pub fn begin_bundle(&mut self, now: Tick, mut leaving: Box<Leaving>) {
        leaving.until = now;
        self.shorts.retain(|short| {
            let has_arrived = short.arrives.wrapping_sub(now as u32).cast_signed() <= 0;
            if has_arrived {
                leaving.add(short);
            }
            !has_arrived
        });
        self.leaving = Some(leaving);
    }

    /// Gives up the frames of a bundle that has been begun, and returns its memory. `arrived` gets them sealed, in runs of one
    /// kind and length, with that length and the number of copies.
    #[inline(always)]
    pub fn end_bundle(&mut self, mut arrived: impl FnMut(&[u8], usize, u8)) -> Option<Box<Leaving>> {
        let mut leaving = self.leaving.take()?;
        let now = leaving.until;
        arrived(leaving.seal().as_flattened(), Reading::LEN, 1);
        let wait = self.shorts.iter().map(|short| short.arrives.wrapping_sub(now as u32)).min();
        (self.first, self.swept) = (wait.map_or(Tick::MAX, |wait| now + Tick::from(wait)), now);
        if !self.others.is_empty() {
            self.take_others(now, arrived);
        }
        Some(leaving)
    }

    #[inline(never)]
    fn take_others(&mut self, now: Tick, mut arrived: impl FnMut(&[u8], usize, u8)) {
        let (mut start, mut kept_bytes) = (0, 0);
        let is_like = |a: &Other, b: &Other| {
            (a.kind, a.len, a.arrives <= now) == (b.kind, b.len, b.arrives <= now) && a.copies | b.copies == 1
        };
        for run in self.others.chunk_by(is_like) {
            let place = start..start + run.len() * usize::from(run[0].len);
            start = place.end;
            if run[0].arrives <= now {
                arrived(&self.bytes[place], run[0].len.into(), run[0].copies);
            } else {
                self.bytes.copy_within(place.clone(), kept_bytes);
                kept_bytes += place.len();
            }
        }
        self.bytes.truncate(kept_bytes);
        self.others.retain(|other| other.arrives > now);
        self.first = self.others.iter().map(|other| other.arrives).fold(self.first, Tick::min);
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
        for Other { arrives, link, len, copies, .. } in self.others {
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
        let (mut inflow, start) = (Inflow::default(), u64::from(u32::MAX) - 10);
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
        let mut lane = inflow.lanes.remove(0);
        let mut take = |after| {
            let mut all = Vec::new();
            lane.begin_bundle(start + after, Box::default());
            if after == 20 {
                // These two are sent while the bundle is filled, and only the first is in time for it.
                lane.push_reading(start + 20, 8, &reading, &key(8));
                lane.push_reading(start + 22, 9, &reading, &key(9));
            }
            lane.end_bundle(|bytes, len, _| all.extend(bytes.chunks(len).map(Vec::from)));
            (all, lane.first().map(|tick| tick - start))
        };
        assert_eq!(take(7), (vec![], Some(8)));
        assert_eq!(take(20), ([0, 3, 5, 6, 8, 1].map(frame).to_vec(), Some(21)));
        let mut rest = Vec::new();
        lane.drain(|tick, _, bytes| rest.push((tick - start, bytes.to_vec())));
        assert_eq!(rest, [(70, frame(2)), (30, frame(7)), (22, frame(9)), (21, frame(4))]);
    }

    #[test]
    fn a_frame_that_has_missed_its_bundle_opens_the_next_and_counts_as_late() {
        let mut inflow = Inflow::default();
        inflow.lane(0).begin_bundle(100, Box::default());
        inflow.lane(0).end_bundle(|_, _, _| {});
        assert_eq!(inflow.push(93, (0, 0), Sent::Sealed(&[1; 32]), 1), 100);
        assert_eq!((inflow.lane(0).first(), inflow.lane(0).put_off()), (Some(100), 7));
    }
}
