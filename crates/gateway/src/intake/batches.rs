//! Live batches: which feeders may send them, and how they become readings.

use nordlicht_core::message::control::Load;
use nordlicht_core::message::query::Cause;
use nordlicht_wire::{LiveBatch, Reading};

use super::{Context, Intake, LOOK_AHEAD};
use crate::intake::admission::Admission;

/// A feeder stops batching above the first share of its limit, and starts again under the second. Its load is then
/// exact by the time that a limit binds, unless it jumps there, and jumps are sent at once.
const NEAR_LIMIT: [f64; 2] = [0.8, 0.7];
/// A device may keep a change of so many watts to itself, however little it draws.
const UNTOLD_W: u64 = 50;

/// The readings of a run of live batches, by their window's remainder. One window's are taken in one go.
pub type Unbatched = [Vec<Reading>; 8];

impl Intake {
    /// Decides whether its acks allow batches. It has a `limit_w` only if its region's settings do.
    pub fn allow_batches(&mut self, load: &Load, limit_w: Option<u64>) {
        let ([draw_w, feed_w], share) =
            (load.joined.unheard_w(), NEAR_LIMIT[usize::from(!self.allows_batches)]);
        let [most_w, least_w] = [load.power_w + draw_w, load.power_w - feed_w];
        let worst_w = most_w.max(-least_w) as u64 + UNTOLD_W * u64::from(load.devices);
        self.allows_batches = limit_w.is_some_and(|limit_w| (worst_w as f64) < share * limit_w as f64);
        if self.allows_batches {
            self.headrooms.expect_batches(load.time.window());
        }
    }

    /// A device sends a live batch only once. So one whose newest slot is taken is a replay, or from a second device with
    /// that id, which stops batching for want of acks.
    #[inline(never)]
    pub(super) fn unbatch(
        &mut self,
        frames: &[[u8; LiveBatch::LEN]],
        admission: &Admission<'_>,
        Context { time, ledger, worker, lane, .. }: &mut Context<'_>,
        unbatched: &mut Unbatched,
    ) {
        let (counters, seats) = (&mut worker.counters, self.seat_states.len());
        for (index, frame) in frames.iter().enumerate() {
            frames
                .get(index + LOOK_AHEAD)
                .inspect(|later| self.warm_seat(LiveBatch::newest_of(later).seat.index as usize));
            let (newest, count) = (LiveBatch::newest_of(frame), LiveBatch::count_of(frame) as u64);
            let seat = newest.seat.index as usize;
            let Some(seat_state) = self.seat_states.get_mut(seat) else {
                counters.rejected_unknown_seat += 1;
                continue;
            };
            if ledger.holds(&newest) {
                counters.shed_duplicates += 1;
            } else if !admission.is_live(&newest)
                && !self.old.has_room_for_late(newest.seat.index, seats, *lane)
            {
                counters.shed_backlog += count;
            } else if let Ok(batch) =
                self.next_keys.open(newest.seat.index, &mut seat_state.key, |key| LiveBatch::open(frame, key))
            {
                let oldest = newest.window().0 + 1 - count;
                for (window, reading) in (oldest as usize..).zip(batch.readings()) {
                    unbatched[window % unbatched.len()].push(reading);
                }
                self.headrooms.expect_batches(time.window());
            } else {
                counters.rejected_forged += 1;
                self.contacts.on_refused(newest.seat.index, Cause::WrongKey);
            }
        }
    }
}
