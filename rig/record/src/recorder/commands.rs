//! Follows which command each device is on: every distinct command, the shifts between them, and reversions.

use std::ops::RangeInclusive;

use nordlicht_wire::{CommandHead, FeederId, RegionId};
use rustc_hash::FxHashMap;

use super::{Obeyed, Watch};
use crate::devices::{Command, Reversion, Shift};
use crate::{MILLISECOND, Micros, Part};

const SHIFT_STEP: Micros = 4 * MILLISECOND;
/// A command counts the shifts of so many steps itself, which is longer than a renewal takes.
const MOST_STEPS: usize = 128;
const REVERSION_STEP: Micros = 10 * MILLISECOND;
pub const NONE: u32 = u32::MAX;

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
    /// The row of the command that it follows, if it has applied no higher one. Otherwise [`NONE`].
    #[inline(always)]
    pub fn highest_followed(&self) -> u32 {
        if self.following && self.last == self.highest { self.last } else { NONE }
    }

    #[inline(always)]
    pub fn following_highest(row: u32, order: i16) -> Self {
        Self { last: row, highest: row, order, following: true }
    }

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
    pub(super) row: u32,
    pub response: i16,
}

pub struct Row {
    command: Command,
    /// By step of [`SHIFT_STEP`] from `first_step` on: how many timed devices came to the command, less those that left it.
    changes: Vec<i32>,
    first_step: u64,
}

/// By step of [`SHIFT_STEP`], region and activation. A device's changes count at their own time, however late told.
type Shifts = FxHashMap<(u64, RegionId, Option<i16>), i64>;

impl Row {
    /// So many devices have applied it, between these two times.
    #[inline(always)]
    fn applied(&mut self, devices: u32, first: Micros, last: Micros) {
        let command = &mut self.command;
        command.applied += u64::from(devices);
        command.first_applied_us = command.first_applied_us.min(first);
        command.last_applied_us = command.last_applied_us.max(last);
        command.last_followed_us = command.last_followed_us.max(last);
    }

    /// `None` if the row doesn't count all of these steps itself.
    #[inline(always)]
    fn changes_in(&mut self, steps: &RangeInclusive<u64>) -> Option<&mut [i32]> {
        let (first, last) = (
            steps.start().checked_sub(self.first_step)? as usize,
            steps.end().checked_sub(self.first_step)? as usize,
        );
        if last >= self.changes.len() && last < MOST_STEPS {
            std::hint::cold_path();
            self.changes.resize((last + 1).next_multiple_of(32), 0);
        }
        self.changes.get_mut(first..=last).filter(|changes| !changes.is_empty())
    }

    #[inline(always)]
    fn shift(&mut self, step: u64, change: i32, others: &mut Shifts) {
        let Command { region, activation, .. } = self.command;
        match self.changes_in(&(step..=step)) {
            Some(changes) => changes[0] += change,
            None => *others.entry((step, region, Some(activation))).or_default() += i64::from(change),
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

    #[inline(always)]
    pub fn applied(
        &mut self,
        watch: &mut Watch,
        Obeyed { command: Listing { row: index, .. }, now_us, order }: Obeyed,
    ) {
        let (now, timed) = (now_us as Micros, i32::from(watch.timed()));
        if watch.obedience.following {
            self.rows[watch.obedience.last as usize].shift(step_of(now), -timed, &mut self.shifts);
        } else {
            self.count(watch, now, (-timed).into());
        }
        let rises = self.rises(watch.obedience.highest, index);
        let row = &mut self.rows[index as usize];
        row.shift(step_of(now), timed, &mut self.shifts);
        row.applied(1, now, now);
        row.command.out_of_order += u64::from(!rises);
        let highest = if rises { index } else { watch.obedience.highest };
        watch.obedience = Obedience { last: index, highest, order, following: true };
    }

    #[inline(always)]
    fn rises(&self, from: u32, to: u32) -> bool {
        let fence = |row: u32| self.rows.get(row as usize).map(|row| (row.command.epoch, row.command.seq));
        fence(to) > fence(from)
    }

    /// Timed devices that followed their highest command, in the row `from`, have applied another: those whose times since
    /// `start` are not negative. False if they must be counted one by one.
    #[inline(always)]
    pub fn moved<const N: usize>(
        &mut self,
        from: u32,
        to: Listing,
        start: Micros,
        after_us: &[i32; N],
    ) -> bool {
        let first_us = after_us.iter().fold(u32::MAX, |first_us, &us| first_us.min(us as u32));
        let last_us = after_us.iter().fold(0, |last_us, &us| last_us.max(us));
        let (first, last) = (start + Micros::from(first_us), start + Micros::from(last_us));
        let (steps, rises) = (step_of(first)..=step_of(last), self.rises(from, to.row));
        let Ok([left, row]) = self.rows.get_disjoint_mut([from as usize, to.row as usize]) else {
            return false;
        };
        let (true, Some(losses), Some(gains)) = (rises, left.changes_in(&steps), row.changes_in(&steps))
        else {
            return false;
        };
        // Each of the other lanes counts in a place of its own beyond the steps, so that none waits for another's sum.
        const { assert!(MOST_STEPS + N <= 256) };
        let (first_step_us, mut places) = (first_us.wrapping_sub((first % SHIFT_STEP) as u32), [0; N]);
        for (lane, (place, &us)) in places.iter_mut().zip(after_us).enumerate() {
            let step = (us as u32).wrapping_sub(first_step_us) / SHIFT_STEP as u32;
            *place = std::hint::select_unpredictable(us >= 0, step as u8, (MOST_STEPS + lane) as u8);
        }
        let (mut counts, mut devices) = ([0u8; 256], 0);
        places.into_iter().for_each(|place| counts[usize::from(place)] += 1);
        for ((loss, gain), &count) in losses.iter_mut().zip(gains).zip(&counts) {
            (*loss, *gain, devices) =
                (*loss - i32::from(count), *gain + i32::from(count), devices + u32::from(count));
        }
        left.command.last_followed_us = left.command.last_followed_us.max(last);
        row.applied(devices, first, last);
        true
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
