//! Follows which command each device is on: every distinct command, the shifts between them, and reversions.

use nordlicht_wire::{CommandHead, FeederId, RegionId};
use rustc_hash::FxHashMap;

use super::{Obeyed, Watch};
use crate::devices::{Command, Reversion, Shift};
use crate::{MILLISECOND, Micros, Part};

const SHIFT_STEP: Micros = 4 * MILLISECOND;
/// A command counts the shifts of so many steps itself, which is longer than a renewal takes.
const MOST_STEPS: usize = 128;
const REVERSION_STEP: Micros = 10 * MILLISECOND;
const NONE: u32 = u32::MAX;

/// One device's commands, as indices into the rows.
#[derive(Clone, Copy)]
pub struct Obedience {
    last: u32,
    /// The highest (epoch, seq) that it ever applied. It outlives the device's reboots.
    highest: u32,
    pub order: i16,
    pub following: bool,
}

impl Default for Obedience {
    fn default() -> Self {
        Self { last: NONE, highest: NONE, following: false, order: 0 }
    }
}

impl Obedience {
    /// [`Commands::followed`], for a loop that has the rows at hand.
    #[inline(always)]
    pub fn followed(&self, rows: &mut [Row], now: Micros) {
        if let Some(Row { command, .. }) = rows.get_mut(self.last as usize) {
            command.last_followed_us = command.last_followed_us.max(now);
        }
    }
}

/// A command that devices may apply.
#[derive(Clone, Copy, Default)]
pub struct Listing {
    row: u32,
    pub(super) response: i16,
}

impl Listing {
    /// For a simulator that keeps no record.
    pub fn unrecorded(head: &CommandHead) -> Self {
        Self { row: NONE, response: head.response }
    }
}

/// A size that is a power of two is quicker to index.
#[repr(align(128))]
pub struct Row {
    command: Command,
    /// By step of [`SHIFT_STEP`] from `first_step` on: how many timed devices came to the command, less those that left it.
    changes: Vec<i32>,
    first_step: u64,
}

/// By step of [`SHIFT_STEP`], region and activation. A device's changes count at their own time, however late told.
type Shifts = FxHashMap<(u64, RegionId, Option<i16>), i64>;

impl Row {
    #[inline(always)]
    fn fence(&self) -> u128 {
        u128::from(self.command.epoch) << 64 | u128::from(self.command.seq)
    }

    #[inline(always)]
    fn shift(&mut self, step: u64, change: i32, others: &mut Shifts) {
        match self.changes.get_mut(step.wrapping_sub(self.first_step) as usize) {
            Some(sum) => *sum += change,
            None => self.shift_beyond(step, change, others),
        }
    }

    #[cold]
    fn shift_beyond(&mut self, step: u64, change: i32, others: &mut Shifts) {
        let place = step.wrapping_sub(self.first_step) as usize;
        if place < MOST_STEPS {
            self.changes.resize((place + 1).next_multiple_of(32), 0);
            self.changes[place] += change;
        } else {
            *others.entry((step, self.command.region, Some(self.command.activation))).or_default() +=
                i64::from(change);
        }
    }
}

#[inline(always)]
fn step_of(at: Micros) -> u64 {
    at as u64 / SHIFT_STEP as u64
}

type Key = (RegionId, u64, u64, FeederId, FeederId, i16, i16);

#[derive(Default)]
pub struct Commands {
    rows: Vec<Row>,
    index: FxHashMap<Key, u32>,
    /// Those that the rows don't count.
    shifts: Shifts,
    reversions: FxHashMap<(Micros, FeederId, bool), u64>,
}

impl Commands {
    pub fn new(watches: &[Watch]) -> Self {
        let mut commands = Self::default();
        watches.iter().for_each(|watch| commands.count(watch, 0, 1));
        commands
    }

    pub fn last(&self, watch: &Watch) -> Option<&Command> {
        self.rows.get(watch.obedience.last as usize).map(|row| &row.command)
    }

    /// Adds devices to the owed ones on the activation of `watch`, or removes them.
    #[inline(never)]
    pub fn count(&mut self, watch: &Watch, at: Micros, change: i64) {
        let activation =
            self.last(watch).filter(|_| watch.obedience.following).map(|command| command.activation);
        *self.shifts.entry((step_of(at), watch.region, activation)).or_default() += change;
    }

    pub fn release(&mut self, watch: &mut Watch, at: Micros) {
        let timed = i64::from(watch.timed());
        self.count(watch, at, -timed);
        watch.obedience.following = false;
        self.count(watch, at, timed);
    }

    /// A device is seen to follow its last command.
    #[inline(always)]
    pub fn followed(&mut self, watch: &Watch, now: Micros) {
        watch.obedience.followed(&mut self.rows, now);
    }

    #[inline(always)]
    pub fn rows(&mut self) -> &mut [Row] {
        &mut self.rows
    }

    /// A device that followed a command is seen not to.
    pub fn revert(&mut self, watch: &mut Watch, now: Micros) {
        // It was looked at up to a window late, and can't have outlasted the others by much.
        let at = now.min(self.rows[watch.obedience.last as usize].command.last_followed_us + REVERSION_STEP);
        let key = (at / REVERSION_STEP * REVERSION_STEP, watch.feeder_id, watch.owed());
        *self.reversions.entry(key).or_default() += 1;
        self.release(watch, now);
    }

    /// A device has applied these commands, one after another. Before each but the first, it was following the last.
    #[inline(always)]
    pub fn applied(&mut self, watch: &mut Watch, was_following: bool, all: &[Obeyed]) {
        let (Some(first), Some(newest)) = (all.first(), all.last()) else { return };
        let timed = i32::from(watch.timed());
        let mut followed = watch.obedience.last;
        if !watch.obedience.following {
            std::hint::cold_path();
            self.count(watch, first.now_us as Micros, (-timed).into());
            if was_following {
                self.followed(watch, first.now_us as Micros);
            }
            followed = NONE;
        }
        let (rows, mut highest) = (&mut self.rows[..], watch.obedience.highest);
        let mut fence = rows.get(highest as usize).map_or(0, Row::fence);
        for &Obeyed { command: Listing { row: index, .. }, now_us, .. } in all {
            let (now, step) = (now_us as Micros, step_of(now_us as Micros));
            if let Some(left) = rows.get_mut(followed as usize) {
                left.command.last_followed_us = left.command.last_followed_us.max(now);
                left.shift(step, -timed, &mut self.shifts);
            }
            let row = &mut rows[index as usize];
            row.shift(step, timed, &mut self.shifts);
            let command = &mut row.command;
            command.applied += 1;
            if now < command.first_applied_us || now > command.last_applied_us {
                std::hint::cold_path();
                command.first_applied_us = command.first_applied_us.min(now);
                command.last_applied_us = command.last_applied_us.max(now);
                command.last_followed_us = command.last_followed_us.max(now);
            }
            if row.fence() > fence || highest == NONE {
                (fence, highest) = (row.fence(), index);
            } else {
                std::hint::cold_path();
                row.command.out_of_order += 1;
            }
            followed = index;
        }
        watch.obedience = Obedience { last: followed, highest, order: newest.order, following: true };
    }

    pub fn list(&mut self, region: RegionId, head: &CommandHead, received: Micros) -> Listing {
        let CommandHead { fence, first_feeder, last_feeder, response: activation, boost, hold_ms, .. } =
            *head;
        let key = (region, fence.epoch.0, fence.seq, first_feeder, last_feeder, activation, boost);
        let row = *self.index.entry(key).or_insert_with(|| {
            let command = Command {
                region,
                epoch: fence.epoch.0,
                seq: fence.seq,
                first_feeder,
                last_feeder,
                activation,
                boost,
                hold_ms,
                disarms: head.classes == 0,
                received_us: received,
                first_applied_us: Micros::MAX,
                ..Command::default()
            };
            self.rows.push(Row { command, changes: Vec::new(), first_step: step_of(received) });
            self.rows.len() as u32 - 1
        });
        let command = &mut self.rows[row as usize].command;
        command.received_us = command.received_us.min(received);
        Listing { row, response: activation }
    }

    pub fn finish(mut self, part: &mut Part) {
        for Row { command, changes, first_step } in
            self.rows.into_iter().filter(|row| row.command.applied > 0)
        {
            for (step, change) in (first_step..).zip(changes).filter(|&(_, change)| change != 0) {
                *self.shifts.entry((step, command.region, Some(command.activation))).or_default() +=
                    i64::from(change);
            }
            part.commands.push(command);
        }
        let shift = |((step, region, activation), change)| {
            let at_us = step as Micros * SHIFT_STEP + SHIFT_STEP / 2;
            (change != 0).then_some(Shift { at_us, region, activation, change })
        };
        part.shifts = self.shifts.into_iter().filter_map(shift).collect();
        part.shifts.sort_unstable_by_key(|row| (row.at_us, row.region, row.activation));
        let row = |((at_us, feeder, owed), devices)| Reversion { at_us, feeder, owed, devices };
        part.reversions = self.reversions.into_iter().map(row).collect();
        part.reversions.sort_unstable_by_key(|row| (row.at_us, row.feeder, row.owed));
    }
}
