//! The readings that flooding devices send again.
//!
//! Each reading is sealed once and then kept, so a replay costs only its copies on the way to the kernel. A burst crosses
//! its link as one entry of a wheel, and takes its frames when it arrives.

use arrayvec::ArrayVec;
use nordlicht_device::Path;
use nordlicht_runtime::prefetch_all;
use nordlicht_wire::{Key, Reading};

use super::repeats::Sealed;
use super::{Frame, Network, UP_BYTES};
use crate::wheel::Wheel;

/// A longer burst goes round a device's kept readings more than once.
const MOST_KEPT: usize = 32;
/// How many bursts ahead their frames are fetched.
const AHEAD: usize = 4;

/// The different readings that one device has last sent.
#[derive(Default)]
pub struct Kept {
    frames: Vec<Sealed>,
    /// The low bits of their sample times, so that a look needs no frame.
    times: [u32; MOST_KEPT],
    /// The one that has been kept the longest, once there is no more room.
    next: u8,
}

impl Kept {
    /// Keeps each reading unless it has done so already, and gives up the oldest beyond `room`. It seals the new ones together.
    #[inline]
    pub fn keep(&mut self, readings: impl Iterator<Item = Reading>, key: &Key, room: usize) {
        let room = room.clamp(1, MOST_KEPT);
        let (mut drafts, mut places) =
            (ArrayVec::<Sealed, MOST_KEPT>::new(), ArrayVec::<u8, MOST_KEPT>::new());
        let seal = |frames: &mut [Sealed], drafts: &mut ArrayVec<Sealed, _>, places: &mut ArrayVec<u8, _>| {
            nordlicht_cipher::seal_all(drafts, &[*key; MOST_KEPT][..places.len()]);
            places
                .drain(..)
                .zip(drafts.drain(..))
                .for_each(|(place, frame)| frames[usize::from(place)] = frame);
        };
        for reading in readings {
            let Some(place) = self.place_for(reading.head.time_ms as u32, room) else { continue };
            if drafts.is_full() {
                seal(&mut self.frames, &mut drafts, &mut places);
            }
            drafts.push(reading.draft());
            places.push(place);
        }
        seal(&mut self.frames, &mut drafts, &mut places);
    }

    /// `None` if the reading with this time is kept already.
    #[inline]
    fn place_for(&mut self, time: u32, room: usize) -> Option<u8> {
        // Without an early end, the compiler compares several at once.
        if self.times[..self.frames.len()].iter().fold(false, |is_kept, &kept| is_kept | (kept == time)) {
            return None;
        }
        let mut place = self.frames.len() as u8;
        if self.frames.len() < room {
            self.frames.reserve_exact(room - self.frames.len());
            self.frames.push([0; _]);
        } else {
            (place, self.next) = (self.next, (self.next + 1) % place);
        }
        self.times[usize::from(place)] = time;
        Some(place)
    }

    /// So many frames, in stretches that lie end to end.
    #[inline]
    pub fn burst(&self, count: usize) -> impl Iterator<Item = &[Sealed]> {
        let kept = self.frames.len();
        let starts = (0..if kept == 0 { 0 } else { count }).step_by(kept.max(1));
        starts.map(move |start| &self.frames[..kept.min(count - start)])
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }
}

#[derive(Clone, Copy)]
pub(super) struct Burst {
    way: Frame<0>,
    count: u32,
}

pub struct Replays {
    /// By home, up to the last that has flooded: its place in `kept`, or 0. Few homes flood, and new memory stalls a shard.
    places: Vec<u32>,
    /// The first is nobody's.
    kept: Vec<Kept>,
    pub(super) wheel: Wheel<Burst>,
}

impl Replays {
    pub fn new(now_us: u64) -> Self {
        Self { places: Vec::new(), kept: vec![Kept::default()], wheel: Wheel::new(now_us) }
    }

    #[inline]
    pub fn kept(&mut self, home: u32) -> &mut Kept {
        if self.place(home) == 0 {
            self.add(home);
        }
        let place = self.place(home);
        &mut self.kept[place]
    }

    #[cold]
    fn add(&mut self, home: u32) {
        self.places.resize(self.places.len().max(home as usize + 1), 0);
        self.places[home as usize] = self.kept.len() as u32;
        self.kept.push(Kept::default());
    }

    #[inline]
    fn place(&self, home: u32) -> usize {
        self.places.get(home as usize).map_or(0, |&place| place as usize)
    }

    pub fn forget(&mut self, home: u32) {
        let place = self.place(home);
        self.kept[place] = Kept::default();
    }

    #[inline]
    pub fn prefetch_times(&self, home: u32) {
        prefetch_all(&self.kept[self.place(home)]);
    }

    #[inline]
    pub fn prefetch(&self, home: u32) {
        prefetch_all(&self.kept[self.place(home)].frames[..]);
    }
}

impl Network {
    /// Sends `count` of a device's kept readings, back to back. They share one draw of the link's delay and loss.
    pub fn send_replays(&mut self, sent_us: u64, home: u32, path: Path<'_>, count: usize) {
        let Some(way) = self.way_of_readings(home, path) else { return };
        let (line, burst) = (&mut self.lines[home as usize], Burst { way, count: count as u32 });
        self.trips.cross(line.link, &mut line.last_up, sent_us, |arrival| {
            self.up.replays.wheel.push(arrival.tick, burst)
        });
    }

    /// Takes bursts of up to `most` frames off their wheel. Returns how late they were, and how many frames they had.
    pub(super) fn carry_replays(&mut self, now_us: u64, most: usize) -> Option<(u64, usize)> {
        let (late_us, due) = self.up.replays.wheel.take(now_us, most.div_ceil(MOST_KEPT))?;
        let due = due.to_vec();
        for burst in &due {
            self.up.replays.prefetch_times(burst.way.home);
            prefetch_all(&self.lines[burst.way.home as usize]);
        }
        due.iter().take(AHEAD).for_each(|burst| self.up.replays.prefetch(burst.way.home));
        for (place, &Burst { way, count }) in due.iter().enumerate() {
            due.get(place + AHEAD).inspect(|later| self.up.replays.prefetch(later.way.home));
            let kept = std::mem::take(self.up.replays.kept(way.home));
            let concentrator = self.exchange.concentrators.get(usize::from(way.concentrator));
            let is_undisturbed = !way.news && concentrator.is_some_and(|it| it.faults.is_empty());
            for frames in kept.burst(count as usize) {
                if is_undisturbed {
                    self.sort_readings(now_us, &way, frames);
                } else {
                    frames.iter().for_each(|frame| self.pass_on(now_us, &way.with::<UP_BYTES>(frame)));
                }
            }
            *self.up.replays.kept(way.home) = kept;
        }
        Some((late_us, due.iter().map(|burst| burst.count as usize).sum()))
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Interval, ReadingHead, Seat, Values};

    use super::*;

    #[test]
    fn a_burst_has_as_many_different_readings_as_the_device_has_sent_and_is_always_whole() {
        let (mut kept, key, seat) = (Kept::default(), Key([3; 16]), Seat { feeder: 1, index: 2 });
        let mut burst_after = |times_ms: &[u64]| {
            let head = |time_ms| ReadingHead { seat, time_ms, interval: Interval::Ms200, boot: 1, report: 0 };
            kept.keep(
                times_ms.iter().map(|&time_ms| Reading { head: head(time_ms), values: Values::default() }),
                &key,
                5,
            );
            Vec::from_iter(kept.burst(5).flatten().map(|it| Reading::open(it, &key).unwrap().head.time_ms))
        };
        assert_eq!(burst_after(&[]), [0; 0]);
        assert_eq!(burst_after(&[1, 2, 1]), [1, 2, 1, 2, 1]);
        assert_eq!(burst_after(&[2, 3, 4, 5]), [1, 2, 3, 4, 5]);
        assert_eq!(burst_after(&[5, 6, 7]), [6, 7, 3, 4, 5]);
        assert_eq!(burst_after(&Vec::from_iter(8..=50)), [46, 47, 48, 49, 50]);
    }
}
