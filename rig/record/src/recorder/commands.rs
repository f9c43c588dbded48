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

impl Obedience {
    /// [`Commands::followed`], for a loop that has the rows at hand.
    #[inline(always)]
    pub fn followed(&self, rows: &mut [Command], now: Micros) {
        if let Some(command) = rows.get_mut(self.last as usize) {
            command.last_followed_us = command.last_followed_us.max(now);
        }
    }
}

type Key = (RegionId, u64, u64, FeederId, FeederId, i16, i16);

#[derive(Default)]
pub struct Commands {
    rows: Vec<Command>,
    index: FxHashMap<Key, u32>,
    /// By region: the command last looked up. Devices apply one command in long runs.
    recent: Vec<Option<(CommandHead, u32)>>,
    /// By step of [`SHIFT_STEP`], region and activation. A device's changes count at their own time, however late told.
    shifts: FxHashMap<(Micros, RegionId, Option<i16>), i64>,
    reversions: FxHashMap<(Micros, FeederId, bool), u64>,
}

impl Commands {
    pub fn new(regions: RegionId, watches: &[Watch]) -> Self {
        let mut commands = Self { recent: vec![None; regions.into()], ..Self::default() };
        watches.iter().for_each(|watch| commands.count(watch, 0, 1));
        commands
    }

    pub fn last(&self, watch: &Watch) -> Option<&Command> {
        self.rows.get(watch.obedience.last as usize)
    }

    #[inline(always)]
    pub fn activation(&self, watch: &Watch) -> Option<i16> {
        self.last(watch).filter(|_| watch.obedience.following).map(|command| command.activation)
    }

    /// Adds devices to the owed ones on the activation of `watch`, or removes them.
    #[inline]
    pub fn count(&mut self, watch: &Watch, at: Micros, change: i64) {
        *self.shifts.entry((at / SHIFT_STEP, watch.region, self.activation(watch))).or_default() += change;
    }

    #[inline(always)]
    fn change(&mut self, watch: &mut Watch, at: Micros, (last, following): (u32, bool), devices: u32) {
        let before = *watch;
        (watch.obedience.last, watch.obedience.following) = (last, following);
        if watch.timed() && self.activation(&before) != self.activation(watch) {
            self.count(&before, at, -i64::from(devices));
            self.count(watch, at, devices.into());
        }
    }

    pub fn release(&mut self, watch: &mut Watch, at: Micros) {
        self.change(watch, at, (watch.obedience.last, false), 1);
    }

    /// A device is seen to follow its last command.
    #[inline(always)]
    pub fn followed(&mut self, watch: &Watch, now: Micros) {
        watch.obedience.followed(&mut self.rows, now);
    }

    #[inline(always)]
    pub fn rows(&mut self) -> &mut [Command] {
        &mut self.rows
    }

    /// A device that followed a command is seen not to.
    pub fn revert(&mut self, watch: &mut Watch, now: Micros) {
        // It was looked at up to a window late, and can't have outlasted the others by much.
        let at = now.min(self.rows[watch.obedience.last as usize].last_followed_us + REVERSION_STEP);
        let key = (at / REVERSION_STEP * REVERSION_STEP, watch.feeder_id, watch.owed());
        *self.reversions.entry(key).or_default() += 1;
        self.release(watch, now);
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
        self.change(watch, now, (index, true), devices);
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

    pub fn finish(self, part: &mut Part) {
        let shift = |((step, region, activation), change)| {
            (change != 0).then_some(Shift {
                at_us: step * SHIFT_STEP + SHIFT_STEP / 2,
                region,
                activation,
                change,
            })
        };
        part.shifts = self.shifts.into_iter().filter_map(shift).collect();
        part.shifts.sort_unstable_by_key(|row| (row.at_us, row.region, row.activation));
        part.commands = self.rows;
        let row = |((at_us, feeder, owed), devices)| Reversion { at_us, feeder, owed, devices };
        part.reversions = self.reversions.into_iter().map(row).collect();
        part.reversions.sort_unstable_by_key(|row| (row.at_us, row.feeder, row.owed));
    }
}
