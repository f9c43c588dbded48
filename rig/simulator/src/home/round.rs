//! Wakes a few homes together, in stages.
//!
//! Each stage is a short loop that does one thing for all of them, so the processor overlaps their work, and what they
//! share is looked up once. Every wake goes this way, if need be in a round of one.

use arrayvec::ArrayVec;
use nordlicht_device::DeviceTime;
use nordlicht_record::Sample;
use nordlicht_runtime::{prefetch_at, prefetch_bytes};
use nordlicht_wire::{Reading, Values};

use super::{Home, World, acks, measuring, obeying, reporting, sampling};
use crate::network::{Plan, Reader};

/// The homes of this round and of the next fit the first-level cache.
pub const ROUND: usize = 16;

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

    /// Starts to load one of the halves of all that a round touches of a home.
    #[inline(always)]
    pub fn fetch(&mut self, world: &World, index: u32, half: Half) {
        const MIDDLE: usize = size_of::<Home>() / 2 / 64 * 64;
        match half {
            Half::First => {
                prefetch_bytes(self.at(index), 0..MIDDLE);
                prefetch_at(&world.network.lines, index as usize);
            }
            Half::Second => {
                prefetch_bytes(self.at(index), MIDDLE..size_of::<Home>());
                if let Some(recorder) = &world.recorder {
                    prefetch_at(recorder.states(), index as usize);
                    prefetch_at(recorder.clocks(), index as usize);
                }
            }
        }
    }
}

/// A home is far out of the cache by its next visit. Two stages each fetch half of the next round's as they go, since the
/// processor stalls if it is asked for many lines at once.
#[derive(Clone, Copy)]
pub enum Half {
    First,
    Second,
}

/// What a visit has yet to do.
#[derive(Clone, Copy, PartialEq)]
pub enum Task {
    Wake,
    /// The device is early, and needs only another alarm.
    Plan,
    /// Its drill is over.
    Nothing,
}

/// One wake of one home.
#[derive(Clone, Copy)]
pub struct Visit {
    pub index: u32,
    pub task: Task,
    /// The time at which it counts as made, and by how much that is late.
    pub at_us: u64,
    pub late_us: u64,
    /// The time for which the sample was scheduled, and the same on the device's clock.
    pub due_us: u64,
    pub due: DeviceTime,
    /// What the meter shows then, and the power that truly flows.
    pub values: Option<Values>,
    pub true_power_w: i32,
}

impl Visit {
    #[inline(always)]
    pub fn new(index: u32, at_us: u64, late_us: u64) -> Self {
        let (due_us, due, values, true_power_w) = Default::default();
        Self { index, task: Task::Wake, at_us, late_us, due_us, due, values, true_power_w }
    }

    /// What the record is told of a reading that it has taken, by an honest meter and until the reading is sent.
    #[inline(always)]
    pub fn sample(&self, reading: Reading) -> Sample {
        let Self { index: device, due_us: scheduled_us, at_us: now_us, true_power_w, .. } = *self;
        Sample { device, reading, scheduled_us, now_us, honest: true, arrives_us: None, true_power_w }
    }
}

/// What the visits of a round share.
pub struct Round<'a> {
    /// The real time. A visit that makes up for a nap counts as made before it.
    pub now_us: u64,
    /// The homes to fetch meanwhile.
    pub next: &'a [u32],
    /// It gets those that nap again through a sample that is already due.
    pub behind: &'a mut Vec<u32>,
}

impl Round<'_> {
    /// No home may have two of the `visits`.
    pub fn play(mut self, homes: &mut Homes, world: &mut World, known: &mut Reader, visits: &mut [Visit]) {
        obeying::read_commands(homes.borrow(), world, known, visits);
        acks::read(homes.borrow(), world, visits);
        measuring::measure(homes.borrow(), world, visits, self.next);
        let (mut plans, mut others) = (Few::new(), Few::new());
        reporting::wake_plainly(homes.borrow(), world, visits, self.next, (&mut plans, &mut others));
        if !others.is_empty() {
            sampling::wake_fully(homes.borrow(), world, &others, self.now_us, &mut plans);
        }
        self.plan(homes.borrow(), world, &plans);
    }

    #[inline(never)]
    fn plan(&mut self, mut homes: Homes, world: &mut World, plans: &[Plan]) {
        let mut awake = Few::new();
        world.network.nap_all(plans, |plan| awake.push(*plan));
        awake.iter().for_each(|plan| homes.at(plan.home).push_alarm(world, plan));
        for plan in plans.iter().filter(|plan| plan.due_us <= self.now_us) {
            self.behind.push(plan.home);
        }
    }
}
