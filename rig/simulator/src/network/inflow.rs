//! The readings that are on their way to one concentrator, or have reached it and wait for their bundle.
//!
//! Nobody sees a reading before its bundle leaves. So they are sealed and handed to the bundler only then, all
//! at once, which costs a fraction of doing so for each as it arrives.

use nordlicht_runtime::prefetch_bytes;
use nordlicht_wire::{Interval, Key, Reading, ReadingHead, Seat, State, Values};

use crate::wheel::Tick;

/// Further readings travel on the wheel.
const MAX_QUEUED: usize = 1 << 16;
const READ_AHEAD: usize = 16 * 64;

/// A reading in three words, with what else is needed to send it.
#[derive(Clone, Copy)]
pub struct Queued {
    /// The key that its device gave with it.
    pub key: Key,
    words: [u64; 3],
    /// The low bits of the tick at which it has crossed.
    arrives: u32,
    /// Which of the concentrator's links it is on.
    pub link: u16,
    pub server: u16,
}

impl Queued {
    #[inline(always)]
    pub fn new(
        (Reading { head, values }, &key): (&Reading, &Key),
        link: u16,
        server: u16,
        copies: u8,
    ) -> Self {
        let words = [
            head.time_ms << 16 | u64::from(head.seat.feeder),
            u64::from(head.boot) << 32
                | u64::from(head.seat.index << 8)
                | u64::from(head.report << 2)
                | head.interval as u64,
            u64::from(values.power_w.cast_unsigned()) << 32
                | u64::from(values.frequency_mhz) << 16
                | u64::from(values.state.0) << 8
                | u64::from(copies),
        ];
        Self { key, words, arrives: 0, link, server }
    }

    #[inline(always)]
    pub fn reading(&self) -> Reading {
        let [when, who, what] = self.words;
        let (seat, interval) =
            (Seat { feeder: when as u16, index: who as u32 >> 8 }, Interval::from_bits(who as u8));
        let (power_w, frequency_mhz, state) =
            ((what >> 32) as i32, (what >> 16) as u16, State((what >> 8) as u8));
        Reading {
            head: ReadingHead {
                seat,
                time_ms: when >> 16,
                interval,
                boot: (who >> 32) as u32,
                report: who as u8 >> 2,
            },
            values: Values { power_w, frequency_mhz, state },
        }
    }

    /// How many times it is sent, back to back.
    #[inline]
    pub fn copies(&self) -> u8 {
        self.words[2] as u8
    }
}

pub struct Inflow {
    /// In the order of sending.
    queued: Vec<Queued>,
    /// The earliest arrival among them.
    first: Tick,
    /// The most by which an arrival has been put off since the last bundle left, because its sample was late.
    pub put_off: Tick,
}

impl Default for Inflow {
    fn default() -> Self {
        Self { queued: Vec::new(), first: Tick::MAX, put_off: 0 }
    }
}

impl Inflow {
    #[inline]
    pub fn has_room(&self) -> bool {
        self.queued.len() < MAX_QUEUED
    }

    #[inline]
    pub fn first(&self) -> Option<Tick> {
        (!self.queued.is_empty()).then_some(self.first)
    }

    #[inline]
    pub fn prefetch(&self) {
        self.queued.last().into_iter().for_each(|last| prefetch_bytes(last, 0..3 * 64));
    }

    #[inline(always)]
    pub fn push(&mut self, tick: Tick, reading: Queued) {
        self.first = self.first.min(tick);
        self.queued.push(Queued { arrives: tick as u32, ..reading });
        prefetch_bytes(&self.queued[self.queued.len() - 1], 3 * 64..3 * 64 + 1);
    }

    /// Moves the readings that have arrived by `now` into `room`, and returns them.
    pub fn take<'a>(&mut self, now: Tick, room: &'a mut Vec<Queued>) -> &'a [Queued] {
        if room.len() < self.queued.len() {
            room.clone_from(&self.queued);
        }
        self.queued.first().into_iter().for_each(|first| prefetch_bytes(first, 0..READ_AHEAD));
        let (mut taken, mut left, mut next) = (0, 0, i32::MAX);
        // Which way a reading goes is a toss-up, so it is written to both places and not branched on.
        for index in 0..self.queued.len() {
            prefetch_bytes(&self.queued[index], READ_AHEAD..READ_AHEAD + 1);
            let reading = self.queued[index];
            let wait = reading.arrives.wrapping_sub(now as u32).cast_signed();
            (room[taken], self.queued[left]) = (reading, reading);
            (taken, left) = (taken + usize::from(wait <= 0), left + usize::from(wait > 0));
            next = next.min(std::hint::select_unpredictable(wait > 0, wait, i32::MAX));
        }
        self.queued.truncate(left);
        self.first = now + next as Tick;
        &room[..taken]
    }

    /// Gives up every reading, each with the tick of its arrival.
    pub fn drain(&mut self) -> impl Iterator<Item = (Tick, Queued)> {
        let first = std::mem::replace(&mut self.first, Tick::MAX);
        let tick = move |reading: &Queued| first + Tick::from(reading.arrives.wrapping_sub(first as u32));
        self.queued.drain(..).map(move |reading| (tick(&reading), reading))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readings_come_out_in_order_and_never_early() {
        let (mut inflow, mut arrived, start) = (Inflow::default(), Vec::new(), u64::from(u32::MAX) - 10);
        let head = Reading::head_of(&std::array::from_fn(|index| 0xF0 - index as u8));
        let reading =
            Reading { head, values: Values { power_w: -7, frequency_mhz: 50_001, state: State(0x84) } };
        for (link, after) in (0..).zip([20, 9, 70, 8, 21]) {
            let queued = Queued::new((&reading, &Key([0; 16])), link, 0, 200);
            assert_eq!((queued.reading(), queued.copies()), (reading, 200));
            inflow.push(start + after, queued);
        }
        let mut take = |after| {
            let links = inflow.take(start + after, &mut arrived).iter().map(|reading| reading.link).collect();
            (links, inflow.first().map(|tick| tick - start))
        };
        assert_eq!(take(7), (vec![], Some(8)));
        assert_eq!(take(20), (vec![0, 1, 3], Some(21)));
        let rest: Vec<_> = inflow.drain().map(|(tick, reading)| (tick - start, reading.link)).collect();
        assert_eq!((rest, inflow.first()), (vec![(70, 2), (21, 4)], None));
    }
}
