//! Live batches: which feeders may send them, and how they become readings.

use nordlicht_core::message::control::Load;
use nordlicht_core::message::query::Cause;
use nordlicht_wire::LiveBatch;

use super::{Context, Intake, LOOK_AHEAD};
use crate::intake::readings::Taking;

/// A feeder stops batching above the first share of its limit, and starts again under the second. Its load is then
/// exact by the time that a limit binds, unless it jumps there, and jumps are sent at once.
const NEAR_LIMIT: [f64; 2] = [0.8, 0.7];
/// A device may keep a change of so many watts to itself, however little it draws.
const UNTOLD_W: u64 = 50;

impl Intake {
    /// Decides whether its acks allow batches. It has a `limit_w` only if its region's settings do.
    pub fn allow_batches(&mut self, load: &Load, limit_w: Option<u64>) {
        let (silent, share) = (&load.silent, NEAR_LIMIT[usize::from(!self.allows_batches)]);
        let [most_w, least_w] = [load.power_w + silent.draw_w as i64, load.power_w - silent.feed_w as i64];
        let worst_w = most_w.max(-least_w) as u64 + UNTOLD_W * u64::from(load.devices);
        self.allows_batches = limit_w.is_some_and(|limit_w| (worst_w as f64) < share * limit_w as f64);
        if self.allows_batches {
            self.headrooms.expect_batches(load.time.window());
        }
    }

    /// A device sends a live batch only once. So one whose newest slot is taken is a replay, or from a second device with
    /// that id, which stops batching for want of acks.
    #[inline(never)]
    pub(super) fn take_live_batches(
        &mut self,
        frames: &[[u8; LiveBatch::LEN]],
        taking: &mut Taking<'_>,
        context: &mut Context<'_>,
    ) {
        let warm = |intake: &Self, frame| {
            intake.warm_seat(&LiveBatch::newest_of(frame));
            intake.headrooms.warm(LiveBatch::newest_of(frame).seat.index as usize);
        };
        frames.iter().take(LOOK_AHEAD).for_each(|frame| warm(self, frame));
        for (index, frame) in frames.iter().enumerate() {
            frames.get(index + LOOK_AHEAD).into_iter().for_each(|later| warm(self, later));
            let counters = &mut context.worker.counters;
            let (newest, count) = (LiveBatch::newest_of(frame), LiveBatch::count_of(frame) as u64);
            let seat = newest.seat.index as usize;
            let Some(seat_state) = self.seat_states.get_mut(seat) else {
                counters.rejected_unknown_seat += 1;
                continue;
            };
            if context.ledger.holds(&newest) {
                counters.shed_duplicates += 1;
            } else if !taking.admission.has_time_for(&newest) {
                counters.shed_backlog += count;
            } else if let Ok(batch) =
                self.next_keys.open(newest.seat.index, &mut seat_state.key, |key| LiveBatch::open(frame, key))
            {
                self.headrooms.expect_batches(context.time.window());
                batch.readings().for_each(|reading| self.take_live(&reading, taking, context));
            } else {
                counters.rejected_forged += 1;
                self.contacts.on_refused(newest.seat.index, Cause::WrongKey);
            }
        }
    }
}
