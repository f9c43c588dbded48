//! Wakes a few homes together, in stages.
//!
//! Each stage is a short loop that does one thing for all of them, so the processor overlaps their work, and what they
//! share is looked up once. Every wake goes this way, if need be in a round of one.

use std::ops::Range;
use std::slice::Iter;

use arrayvec::ArrayVec;
use nordlicht_record::Recorder;
use nordlicht_runtime::{prefetch_at, prefetch_bytes};

use super::obeying::Reader;
use super::{Home, World, acks, obeying, reporting};
use crate::network::Line;
use crate::wheel::{TICK_US, tick_after};

/// The homes of a round fit the first-level cache.
pub const ROUND: usize = 32;

pub type Few<T> = ArrayVec<T, ROUND>;

/// A shard's homes, or a part of them, by their indices in the shard.
pub struct Homes<'a> {
    all: &'a mut [Home],
    first: u32,
}

impl<'a> Homes<'a> {
    pub fn all(all: &'a mut [Home]) -> Self {
        Self { all, first: 0 }
    }

    pub fn one(home: &'a mut Home, index: u32) -> Self {
        Self { all: std::slice::from_mut(home), first: index }
    }

    /// The same as a local value, which a loop can keep in registers.
    #[inline(always)]
    pub fn borrow(&mut self) -> Homes<'_> {
        Homes { all: self.all, first: self.first }
    }

    #[inline(always)]
    pub fn at(&mut self, index: u32) -> &mut Home {
        &mut self.all[index.wrapping_sub(self.first) as usize]
    }

    /// Starts to load all that a round touches of a home, which is far out of the cache by its next visit.
    #[inline(always)]
    pub fn fetch(&mut self, lines: &[Line], recorder: &Option<Recorder>, index: u32) {
        prefetch_bytes(self.at(index), 0..size_of::<Home>());
        prefetch_at(lines, index as usize);
        recorder.iter().for_each(|recorder| Self::fetch_record(recorder, index));
    }

    /// Starts to load some bytes of the `next` home, if there is one.
    #[inline(always)]
    pub fn fetch_next(&self, next: &mut Iter<u32>, bytes: Range<usize>) {
        if let Some(home) =
            next.next().and_then(|index| self.all.get(index.wrapping_sub(self.first) as usize))
        {
            prefetch_bytes(home, bytes);
        }
    }

    #[inline(always)]
    pub fn fetch_rest(&self, mut rest: Iter<u32>, bytes: Range<usize>) {
        (0..rest.len()).for_each(|_| self.fetch_next(&mut rest, bytes.clone()));
    }

    #[inline(always)]
    pub fn fetch_record(recorder: &Recorder, index: u32) {
        prefetch_at(recorder.states(), index as usize);
        prefetch_at(recorder.clocks(), index as usize);
    }
}

/// One wake of one home.
#[derive(Clone, Copy)]
pub struct Visit {
    pub index: u32,
    /// The time at which it counts as made, and by how much that is late.
    pub at_us: u64,
    pub late_us: u64,
}

impl Visit {
    #[inline(always)]
    pub fn new(index: u32, at_us: u64, late_us: u64) -> Self {
        Self { index, at_us, late_us }
    }

    /// For a sample that was due during a nap. It counts as `late_us` late, or less if that would be after `now_us`.
    #[inline(always)]
    pub fn after_nap(index: u32, due_us: u64, (now_us, late_us): (u64, u64)) -> Self {
        let at_us = now_us.min(due_us + late_us);
        Self::new(index, at_us, at_us - due_us)
    }
}

/// What the visits of a round share.
pub struct Round<'a> {
    /// The real time. A visit that makes up for a nap counts as made before it.
    pub now_us: u64,
    /// The homes to fetch meanwhile.
    pub next: &'a [u32],
    pub behind: &'a mut Behind,
}

/// The homes whose next samples were already due when a round had made up for their naps.
#[derive(Default)]
pub struct Behind {
    pub all: Vec<u32>,
    /// Those of them that are not quiet. They nap only until their sweep has ended.
    pub restless: Vec<u32>,
}

impl Round<'_> {
    /// No home may have two of the `visits`.
    pub fn play(mut self, homes: &mut Homes, world: &mut World, reader: &mut Reader, visits: &[Visit]) {
        obeying::read_commands(homes.borrow(), world, reader, visits);
        acks::read(homes.borrow(), world, visits);
        reporting::report(homes.borrow(), world, visits, &mut self);
    }

    /// Lets a device that has just been woken nap, or sets its alarm.
    #[inline(always)]
    pub fn plan(&mut self, home: &mut Home, world: &mut World, index: u32, at_us: u64) {
        let due_us = home.set_alarm(world, index, at_us);
        if due_us <= self.now_us {
            // A sweep that makes up for a nap also takes the next sample, which an alarm would keep out of its bundle.
            let is_passed = at_us < self.now_us && tick_after(due_us) <= self.now_us / TICK_US;
            if is_passed && !world.network.naps.has(index) && world.network.nap(index, due_us) {
                home.household.alarm = home.household.alarm.wrapping_add(1);
                self.behind.restless.push(index);
            }
            self.behind.all.push(index);
        }
    }
}
