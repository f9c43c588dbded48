//! Follows which command each device is on: every distinct command, the shifts between them, and reversions.

use nordlicht_wire::{CommandHead, FeederId, RegionId};
use rustc_hash::FxHashMap;

use super::{Applied, Watch};
use crate::devices::{Command, Reversion, Shift};
use crate::{MILLISECOND, Micros, Part};

const SHIFT_STEP: Micros = 4 * MILLISECOND;
const REVERSION_STEP: Micros = 10 * MILLISECOND;
const NONE: u32 = u32::MAX;

/// One device's commands, as indices into the rows.
#[derive(Clone, Copy, PartialEq)]
#[repr(C)]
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

type Key = (RegionId, u64, u64, FeederId, FeederId, i16, i16);

#[derive(Default)]
pub struct Commands {
    rows: Vec<Command>,
    index: FxHashMap<Key, u32>,
    /// By region: the command last looked up. Devices apply one command in long runs.
    recent: Vec<Option<(CommandHead, u32)>>,
    /// The changes since `changes_from`.
    changes: FxHashMap<(RegionId, Option<i16>), i64>,
    /// A run of like changes that is not yet among them: a region, from and to, and the devices.
    run: ((RegionId, Option<i16>, Option<i16>), i64),
    changes_from: Option<Micros>,
    shifts: Vec<Shift>,
    reversions: FxHashMap<(Micros, FeederId, bool), u64>,
}

impl Commands {
    pub fn new(regions: RegionId, watches: &[Watch]) -> Self {
        let mut commands = Self { recent: vec![None; regions.into()], ..Self::default() };
        watches.iter().for_each(|watch| commands.count(watch, 1));
        commands
    }

    pub fn last(&self, watch: &Watch) -> Option<&Command> {
        self.rows.get(watch.obedience.last as usize)
    }

    #[inline(always)]
    fn activation(&self, watch: &Watch) -> Option<i16> {
        self.last(watch).filter(|_| watch.obedience.following).map(|command| command.activation)
    }

    /// Adds a device to the owed ones on its activation, or with -1 removes it.
    #[inline]
    pub fn count(&mut self, watch: &Watch, change: i64) {
        *self.changes.entry((watch.region, self.activation(watch))).or_default() += change;
    }

    #[inline(always)]
    fn change(&mut self, watch: &mut Watch, last: u32, following: bool, devices: u32) {
        let before = self.activation(watch);
        (watch.obedience.last, watch.obedience.following) = (last, following);
        let change = (watch.region, before, self.activation(watch));
        if watch.timed() && change.1 != change.2 {
            if self.run.0 != change {
                self.end_run();
            }
            self.run = (change, self.run.1 + i64::from(devices));
        }
    }

    #[inline(never)]
    fn end_run(&mut self) {
        let ((region, from, to), devices) = std::mem::take(&mut self.run);
        *self.changes.entry((region, from)).or_default() -= devices;
        *self.changes.entry((region, to)).or_default() += devices;
    }

    pub fn release(&mut self, watch: &mut Watch) {
        self.change(watch, watch.obedience.last, false, 1);
    }

    /// A device is seen to follow its last command.
    #[inline(always)]
    pub fn followed(&mut self, watch: &Watch, now: Micros) {
        if let Some(command) = self.rows.get_mut(watch.obedience.last as usize) {
            command.last_followed_us = command.last_followed_us.max(now);
        }
    }

    /// A device that followed a command is seen not to.
    pub fn revert(&mut self, watch: &mut Watch, now: Micros) {
        // It was looked at up to a window late, and can't have outlasted the others by much.
        let at = now.min(self.rows[watch.obedience.last as usize].last_followed_us + REVERSION_STEP);
        let key = (at / REVERSION_STEP * REVERSION_STEP, watch.feeder_id, watch.owed());
        *self.reversions.entry(key).or_default() += 1;
        self.release(watch);
    }

    /// `watch` stands for so many devices.
    #[inline(always)]
    pub fn applied(&mut self, watch: &mut Watch, applied: &Applied<'_>, devices: u32) {
        let (now, fence) = (applied.now_us as Micros, applied.head.fence);
        let index = match self.recent[usize::from(watch.region)] {
            Some((head, index)) if head == *applied.head => index,
            _ => self.look_up(watch.region, applied),
        };
        let highest = self.rows.get(watch.obedience.highest as usize);
        let rising = highest.is_none_or(|highest| (fence.epoch.0, fence.seq) > (highest.epoch, highest.seq));
        if rising {
            watch.obedience.highest = index;
        }
        let command = &mut self.rows[index as usize];
        command.applied += u64::from(devices);
        command.out_of_order += u64::from(!rising) * u64::from(devices);
        command.received_us = command.received_us.min(applied.received_us as Micros);
        command.first_applied_us = command.first_applied_us.min(now);
        command.last_applied_us = command.last_applied_us.max(now);
        command.last_followed_us = command.last_followed_us.max(now);
        watch.obedience.order = applied.order;
        self.change(watch, index, true, devices);
    }

    #[inline(never)]
    fn look_up(&mut self, region: RegionId, applied: &Applied<'_>) -> u32 {
        let CommandHead { fence, first_feeder, last_feeder, response: activation, boost, hold_ms, .. } =
            *applied.head;
        let key = (region, fence.epoch.0, fence.seq, first_feeder, last_feeder, activation, boost);
        let index = *self.index.entry(key).or_insert_with(|| {
            self.rows.push(Command {
                region,
                epoch: fence.epoch.0,
                seq: fence.seq,
                first_feeder,
                last_feeder,
                activation,
                boost,
                hold_ms,
                disarms: applied.head.classes == 0,
                received_us: applied.received_us as Micros,
                first_applied_us: applied.now_us as Micros,
                ..Command::default()
            });
            self.rows.len() as u32 - 1
        });
        self.recent[usize::from(region)] = Some((*applied.head, index));
        index
    }

    pub fn tick(&mut self, now: Micros) {
        let from = *self.changes_from.get_or_insert(now);
        if now - from >= SHIFT_STEP {
            self.flush(from.midpoint(now));
            self.changes_from = Some(now);
        }
    }

    fn flush(&mut self, at_us: Micros) {
        self.end_run();
        let changes = self.changes.drain().filter(|(_, change)| *change != 0);
        self.shifts.extend(changes.map(|((region, activation), change)| Shift {
            at_us,
            region,
            activation,
            change,
        }));
    }

    pub fn finish(mut self, part: &mut Part) {
        self.flush(self.changes_from.unwrap_or(part.summary.ended_us));
        part.shifts = self.shifts;
        part.commands = self.rows;
        let row = |((at_us, feeder, owed), devices)| Reversion { at_us, feeder, owed, devices };
        part.reversions = self.reversions.into_iter().map(row).collect();
        part.reversions.sort_unstable_by_key(|row| (row.at_us, row.feeder, row.owed));
    }
}
