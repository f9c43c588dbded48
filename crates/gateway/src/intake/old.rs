//! A feeder's old readings. They wait here for the [lane](crate::gateway), which takes many at a time. So the ledger's
//! bits stay in the cache, and each window gets one full plane.
//!
//! A frame is authenticated before it waits, so a forged one takes no room. Nothing else knows of a waiting reading: to the
//! ledger, the acks and the copy it is still on its way.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;

use nordlicht_core::message::query::Cause;
use nordlicht_runtime::prefetch_all;
use nordlicht_store::{Block, Cell};
use nordlicht_wire::{
    Batch, Credit, FeederId, Interval, Kind, MAX_AHEAD_MS, Reading, ReadingHead, Seat, SeatId, Stretch,
    Window,
};

use super::acks::{LiveBit, Note, bit};
use super::admission::{Admission, MOST_BATCHES, Wanted};
use super::readings::Taking;
use super::repeats::Repeats;
use super::summaries::{Sum, print};
use super::turn::Turn;
use super::{Context, Intake, Sender, row};
use crate::counters::Counters;
use crate::feeder::Ledger;

/// A frame's seat and readings are loaded from memory while so many before it are taken.
const FRAMES_AHEAD: usize = 3;

/// What the lane asks of each feeder's queue.
#[derive(Clone, Copy, Default)]
pub struct Limits {
    /// Too many old readings wait, of all feeders together. Only a feeder in its turn may queue more than its ration.
    pub is_full: bool,
    /// The thread is behind with urgent work, so live readings may have grown old in its sockets.
    pub is_late: bool,
    /// No reading that was sampled before this has grown old there, so its device has sent it as an old one.
    pub resent_before_ms: u64,
    /// A step takes no further frame once it has so many readings.
    pub step: usize,
}

/// What is left of a frame's header, and where its readings are in the step.
struct Frame {
    from: SocketAddr,
    seat: SeatId,
    boot: u32,
    report: u8,
    cells: Range<u32>,
}

impl Frame {
    fn cells_in<'a>(&self, step: &'a [Cell]) -> &'a [Cell] {
        &step[self.cells.start as usize..self.cells.end as usize]
    }

    fn reading(&self, feeder: FeederId, cell: Cell) -> Reading {
        let (seat, boot, report) = (Seat { feeder, index: self.seat }, self.boot, self.report);
        let time_ms = cell.window().start_ms() + u64::from(cell.offset_ms());
        Reading {
            head: ReadingHead { seat, time_ms, interval: cell.interval(), boot, report },
            values: cell.values(),
        }
    }
}

/// The readings that are taken together.
struct Step {
    frames: Vec<Frame>,
    cells: Vec<Cell>,
}

#[derive(Default)]
pub struct Old {
    steps: VecDeque<Step>,
    /// The readings in those, in all and by seat. The list is empty while none waits.
    queued: usize,
    by_seat: Vec<u16>,
    pub turn: Turn,
    pub repeats: Repeats,
    pub taken: Taken,
}

/// What the lane has taken for the next commit. As with the intake's cells, the ledger has only its bits.
#[derive(Default)]
pub struct Taken {
    pub blocks: Vec<Block>,
    pub(super) notes: Vec<Note>,
    pub(super) sums: Vec<Sum>,
    pub readings: u64,
}

impl Taken {
    /// Claims and notes the first of a frame's `cells`, while they are new, valid, in the `plain` windows, and in one ack
    /// and stretch. Returns how many those are.
    #[inline(always)]
    fn claim(
        &mut self,
        cells: &[Cell],
        plain: &Range<Window>,
        source: u32,
        (ledger, seats): (&mut Ledger, usize),
        takes_no_frequency: bool,
    ) -> usize {
        let (seat, first, interval) = (cells[0].seat(), cells[0].window(), cells[0].interval());
        let (stretch, dense) = (Stretch::of(first), interval == Interval::Ms200);
        let windows = first.max(plain.start)..stretch.windows().end.min(plain.end);
        let (mut slots, mut prints, mut count) = (0, 0u32, 0);
        for cell in cells {
            let (row, slot) = (cell.row(), cell.slot());
            let new = bit(dense, row.window.0.wrapping_sub(first.0), slot);
            if new == 0 || !windows.contains(&row.window) || !row.values.is_valid() || row.values.is_carried {
                break;
            }
            if !takes_no_frequency && row.values.frequency().is_none() {
                break;
            }
            let claims = ledger.claims_at(row.window, (slot, interval), seats, true);
            let Some(mut claims) = claims.filter(|it| it.is_free(seat)) else { break };
            claims.claim(seat);
            (slots, prints, count) = (slots | new, prints.wrapping_add(print(&row)), count + 1);
        }
        if count > 0 {
            Note::of((seat, source), (first, slots, dense), prints).add_to(&mut self.notes);
            self.sums.push(Sum::of((stretch, seat), prints, count));
        }
        count as usize
    }
}

impl Old {
    pub fn queued(&self) -> usize {
        self.queued
    }

    /// Whether the lane has work here. While devices have a credit, only a full step is worth its planes.
    pub fn has_a_step(&self, step: usize) -> bool {
        self.queued > 0 && (self.turn.credit() == Credit(0) || self.queued >= step)
    }

    /// Whether another frame of this seat may wait. The first half of the queue's limit is for any seat, and each has its
    /// own share beyond that. So a device that ignores its credit can't take its neighbours' room.
    #[inline]
    pub fn has_room(&self, seat: SeatId, seats: usize, lane: Limits) -> bool {
        if lane.is_full && !self.turn.is_under_way() {
            return self.queued < self.turn.ration();
        }
        let limit = self.turn.limit();
        let own = || self.by_seat.get(seat as usize).map_or(0, |count| usize::from(*count));
        2 * self.queued < limit || own() * seats < limit
    }

    /// The same for a frame that was sent live. While the thread is late, its readings cost less if they come again in a batch.
    #[inline]
    pub fn has_room_for_late(&self, seat: SeatId, seats: usize, lane: Limits) -> bool {
        !self.sheds_late(lane) && self.has_room(seat, seats, lane)
    }

    /// Whether such frames are shed whatever their seat.
    #[inline]
    pub fn sheds_late(&self, lane: Limits) -> bool {
        lane.is_late && self.queued >= self.turn.ration()
    }

    /// Takes a frame's readings, which are at least one.
    #[inline]
    fn push(&mut self, from: SocketAddr, [seats, most]: [usize; 2], readings: impl Iterator<Item = Reading>) {
        let step = match self.steps.back_mut() {
            Some(step) if step.cells.len() < most => step,
            _ => {
                let readings = most.min(self.turn.expected());
                let (frames, cells) =
                    (Vec::with_capacity(readings / 8), Vec::with_capacity(readings + Batch::MAX));
                self.steps.push_back_mut(Step { frames, cells })
            }
        };
        let (start, mut boot, mut report) = (step.cells.len(), 0, 0);
        step.cells.extend(readings.map(|Reading { head, values }| {
            (boot, report) = (head.boot, head.report);
            Cell::from(row(&head, values))
        }));
        let (first, count) = (step.cells[start], step.cells.len() - start);
        let (seat, cells) = (first.seat(), start as u32..step.cells.len() as u32);
        step.frames.push(Frame { from, seat, boot, report, cells });
        self.by_seat.resize(seats, 0);
        self.by_seat[seat as usize] = self.by_seat[seat as usize].saturating_add(count as u16);
        self.queued += count;
        self.turn.on_arrived(count, first.window());
    }

    fn pop(&mut self) -> Option<Step> {
        let step = self.steps.pop_front()?;
        self.queued -= step.cells.len();
        self.turn.on_taken(step.cells.len());
        if self.queued == 0 {
            self.by_seat = Vec::new();
        } else {
            for Frame { seat, cells, .. } in &step.frames {
                self.by_seat[*seat as usize] =
                    self.by_seat[*seat as usize].saturating_sub(cells.len() as u16);
            }
        }
        Some(step)
    }
}

impl Intake {
    /// Has the authentic readings of one frame wait. They must be dated in the past, and be at least one.
    #[inline]
    pub(super) fn queue_old(
        &mut self,
        from: SocketAddr,
        readings: impl Iterator<Item = Reading>,
        context: &mut Context<'_>,
    ) {
        let before = self.old.queued;
        self.old.push(from, [self.seat_states.len(), context.lane.step], readings);
        context.worker.counters.backlog_queued += (self.old.queued - before) as u64;
    }

    /// Takes a batch if it is authentic and there is room for it.
    #[inline(never)]
    pub(super) fn open_batch(&mut self, frame: &[u8], taking: &mut Taking<'_>, context: &mut Context<'_>) {
        let Some(Seat { index: seat, .. }) = Kind::Batch.seat(frame) else { return };
        let (seats, counters) = (self.seat_states.len(), &mut context.worker.counters);
        let Some(seat_state) = self.seat_states.get_mut(seat as usize) else {
            counters.rejected_unknown_seat += 1;
            return;
        };
        if seat_state.quota.batches == MOST_BATCHES {
            counters.shed_over_credit += Batch::count_of(frame) as u64;
        } else if !self.old.has_room(seat, seats, context.lane) {
            counters.shed_backlog += Batch::count_of(frame) as u64;
        } else if let Ok(batch) =
            &self.next_keys.open(seat, &mut seat_state.key, |key| Batch::open(frame, key))
        {
            seat_state.quota.batches += 1;
            self.stirred.add(seat);
            self.take_batch(batch, taking, context);
        } else {
            self.contacts.on_refused(seat, Cause::WrongKey);
            counters.rejected_forged += 1;
        }
    }

    /// Has a batch's old readings wait, and takes the others.
    #[inline(always)]
    fn take_batch(&mut self, batch: &Batch, taking: &mut Taking<'_>, context: &mut Context<'_>) {
        let (from, admission) = (self.sources[taking.source as usize], taking.admission);
        let live = batch.readings().filter(|it| admission.is_live(&it.head)).count();
        if live == 0 {
            return self.queue_old(from, batch.readings(), context);
        } else if live < batch.readings().len() {
            self.queue_old(from, batch.readings().filter(|it| !admission.is_live(&it.head)), context);
        }
        for reading in batch.readings().filter(|it| admission.is_live(&it.head)) {
            self.take_opened(&reading, taking, context);
        }
    }

    /// Makes one step of the waiting readings part of the next commit. Returns how many that step had.
    #[inline(never)]
    pub fn take_old(&mut self, context: &mut Context<'_>) -> usize {
        let Some(Step { mut frames, cells }) = self.old.pop() else { return 0 };
        // One ack then covers all of a seat's frames.
        frames.sort_unstable_by_key(|it| u64::from(it.seat) << 32 | u64::from(it.cells.start));
        let admission =
            Admission::new(context.time, context.time_is_sure, Wanted::ALL, context.table, context.vouched);
        // A younger reading may still share a live ack, or add to a window of power, so it goes the way of live ones.
        let plain = admission.plain(self.all_enrolled_from..self.first.minus(LiveBit::WINDOWS_BEFORE));
        let (seats, latest_ms) = (self.seat_states.len(), context.time.window().end_ms() + MAX_AHEAD_MS);
        let taking = &mut Taking::of_old(admission, Sender::of(frames[0].from));
        let (mut new, cells_before) = (std::mem::take(&mut context.worker.old_cells), self.cells.len());
        new.clear();
        for (index, frame) in frames.iter().enumerate() {
            if let Some(later) = frames.get(index + FRAMES_AHEAD) {
                self.warm_seat(later.seat as usize);
                prefetch_all(later.cells_in(&cells));
            }
            (taking.source, taking.sender) = (self.source(frame.from, true), Sender::of(frame.from));
            let (seat, mut rest, new_before) = (frame.seat, frame.cells_in(&cells), new.len());
            let plain =
                if self.seat_states[seat as usize].ends { Window(0)..Window(0) } else { plain.clone() };
            while let Some(&first) = rest.first() {
                let count = self.old.taken.claim(
                    rest,
                    &plain,
                    taking.source,
                    (context.ledger, seats),
                    context.takes_no_frequency,
                );
                if count == 0 {
                    self.take_opened(&frame.reading(self.feeder, first), taking, context);
                }
                new.extend_from_slice(&rest[..count]);
                rest = &rest[count.max(1)..];
            }
            if let Some(&newest) = new[new_before..].last() {
                let Reading { head, values } = frame.reading(self.feeder, newest);
                self.headrooms.seats(seats)[seat as usize].on_reading(&head, &values, latest_ms);
                self.headrooms.dormant.wake([seat].into_iter());
            }
        }
        self.old.taken.blocks.extend(context.worker.encoder.encode_cells(self.feeder, &mut new));
        self.old.taken.readings += new.len() as u64;
        let Counters { frames_opened, backlog_accepted, backlog_in_bulk, .. } = &mut context.worker.counters;
        [frames_opened, backlog_accepted, backlog_in_bulk].into_iter().for_each(|it| *it += new.len() as u64);
        let accepted = (new.len() + self.cells.len() - cells_before) as u32;
        (self.accepted, self.backlog) = (self.accepted + accepted, self.backlog + accepted);
        context.worker.old_cells = new;
        cells.len()
    }
}
